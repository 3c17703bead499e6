//! The window operator: it sorts its input, and then computes every call for one chunk of rows after another.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use tidewater_batch::{Column, RowSizes, Rows, Sink, SizeLimit, Value, Workspace, batch_of};
use tidewater_expr::relation::{FrameBound, Ranking, SortColumn, WindowSpec};
use tidewater_expr::{ColumnDef, schema_of};
use tidewater_sort::{Boundaries, Sorter};
use tidewater_types::{Failure, TaskError, ensure_valid};

use crate::bounds::{Bound, Chunk};
use crate::buffer::RowBuffer;
use crate::function::{self, Evaluator, Frames, Results};

/// About what a call holds for each row of a chunk: its frame, its arguments and its result.
const CALL_BYTES_PER_ROW: usize = 64;

pub struct Window<'a> {
    spec: WindowSpec,
    schema: SchemaRef,
    workspace: Workspace<'a>,
    sorter: Sorter<'a>,
}

struct Call<'a> {
    evaluator: Box<dyn Evaluator + 'a>,
    data_type: DataType,
    /// Positions among the bounds.
    start: usize,
    end: usize,
}

struct Evaluation<'a> {
    schema: SchemaRef,
    limit: SizeLimit,
    buffer: RowBuffer<'a>,
    /// Calls share the bounds that they have in common.
    bounds: Vec<Bound>,
    calls: Vec<Call<'a>>,
}

impl<'a> Window<'a> {
    pub fn new(spec: &WindowSpec, input: &[ColumnDef], workspace: &Workspace<'a>) -> Result<Self, Failure> {
        ensure_valid(spec.fits(input), "a window does not fit its columns")?;
        let schema = schema_of(input);
        let partition =
            spec.partition.iter().map(|&column| SortColumn { column, descending: false, nulls_first: true });
        let keys = Vec::from_iter(partition.chain(spec.order.iter().copied()));
        let memory = workspace.memory() / 4 * 3 - memory_of_calls(spec, workspace);
        let mut sorter = Sorter::new(schema.clone(), &keys, &workspace.with_memory(memory))?;
        let numbers_rows = spec.top.is_some_and(|top| top.ranking == Ranking::RowNumber);
        if !numbers_rows && !spec.calls.iter().any(function::tells_peers_apart) {
            sorter = sorter.without_tie_breaker();
        }
        if let Some(top) = spec.top {
            sorter = sorter.with_top(spec.partition.len(), top);
        }
        Ok(Self { spec: spec.clone(), schema, workspace: workspace.clone(), sorter })
    }

    /// A batch without rows may lack columns too.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        self.sorter.push(batch)
    }

    /// The output is the same multiset of rows for any order of the input and any budget.
    pub fn finish(self, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { spec, schema, workspace, sorter } = self;
        let mut sorted = sorter.finish()?;
        if spec.calls.is_empty() {
            return sorted.try_for_each(|batch| sink(&batch?));
        }
        let mut limit = workspace.batch_limit();
        limit.rows = (workspace.memory() / 16 / CALL_BYTES_PER_ROW / spec.calls.len()).clamp(1, limit.rows);
        let call_memory = memory_of_calls(&spec, &workspace);
        let buffer_memory = (workspace.memory() / 6 * 5 - call_memory).saturating_sub(sorted.memory_bytes());
        let keys = spec.partition.iter().copied().chain(spec.order.iter().map(|key| key.column));
        let mut boundaries = Boundaries::new(keys.collect(), spec.partition.len());
        let buffer = RowBuffer::new(workspace.with_memory(buffer_memory), move || {
            let Some(mut rows) = sorted.next_rows(limit)? else { return Ok(None) };
            rows.columns.push(Column::new(boundaries.marks(&rows), None));
            Ok(Some(rows))
        });
        let mut evaluation = Evaluation { schema, limit, buffer, bounds: Vec::new(), calls: Vec::new() };
        let sorting_calls = spec.calls.iter().filter(|call| function::sorts_values(call)).count();
        evaluation.add_calls(&spec, &workspace.with_memory(call_memory / sorting_calls.max(1)))?;
        evaluation.run(sink)
    }
}

fn memory_of_calls(spec: &WindowSpec, workspace: &Workspace) -> usize {
    if spec.calls.iter().any(function::sorts_values) { workspace.memory() / 4 } else { 0 }
}

impl<'a> Evaluation<'a> {
    fn add_calls(&mut self, spec: &WindowSpec, workspace: &Workspace<'a>) -> Result<(), TaskError> {
        for call in &spec.calls {
            let (frame, evaluator) = function::compile(call, &self.schema, &mut self.buffer, workspace)?;
            let start = self.add_bound(spec, frame.start, false);
            let end = self.add_bound(spec, frame.end, true);
            self.calls.push(Call { evaluator, data_type: call.column.data_type.0.clone(), start, end });
        }
        Ok(())
    }

    fn add_bound(&mut self, spec: &WindowSpec, bound: FrameBound, is_end: bool) -> usize {
        self.bounds.iter().position(|known| known.bound == bound && known.is_end == is_end).unwrap_or_else(
            || {
                self.bounds.push(Bound::new(bound, is_end, self.schema.fields().len(), spec.order.first()));
                self.bounds.len() - 1
            },
        )
    }

    fn run(mut self, sink: &mut Sink) -> Result<(), TaskError> {
        let mut start = 0;
        while let Some(mut rows) = self.buffer.chunk_at(start)?.map(|(_, rows)| rows.clone()) {
            let marks = rows.columns.pop().expect("the marks come last");
            let chunk = Chunk { start, rows: &rows, marks: u8::unwrap(&marks.values) };
            self.bounds.iter_mut().try_for_each(|bound| bound.advance(&chunk, &mut self.buffer))?;
            start += rows.count as u64;
            let mut first_needed = self.bounds.iter().filter_map(Bound::first_needed).fold(start, u64::min);
            let mut results = Vec::new();
            for call in &mut self.calls {
                let frames = Frames {
                    starts: &self.bounds[call.start].positions,
                    ends: &self.bounds[call.end].positions,
                };
                results.push(call.evaluator.evaluate(&chunk, frames, &mut self.buffer)?);
                first_needed = first_needed.min(call.evaluator.first_needed(frames.last()));
            }
            self.emit(rows, results, sink)?;
            self.buffer.release_before(first_needed);
        }
        Ok(())
    }

    fn emit(&mut self, rows: Rows, results: Vec<Results>, sink: &mut Sink) -> Result<(), TaskError> {
        let mut lengths = Vec::new();
        for (results, call) in results.iter().zip(&self.calls) {
            if let (Results::OfRows(gather), DataType::Utf8 | DataType::Binary) = (results, &call.data_type) {
                lengths.resize(rows.count, 0);
                gather.add_lengths(&mut lengths, &mut self.buffer)?;
            }
        }
        let input = rows.into_batch(&self.schema);
        for piece in
            RowSizes::cut(input.num_rows(), self.limit, lengths.is_empty().then_some(0), |row| lengths[row])
        {
            let slice = |array: &ArrayRef| array.slice(piece.start, piece.len());
            let mut columns = Vec::from_iter(input.columns().iter().map(slice));
            for (results, call) in results.iter().zip(&self.calls) {
                columns.push(match results {
                    Results::Values(values) => values.slice(piece.clone()).into_array(&call.data_type),
                    Results::OfRows(gather) => {
                        gather.values(piece.clone(), &call.data_type, &mut self.buffer)?
                    }
                });
            }
            sink(&batch_of(piece.len(), columns))?;
        }
        Ok(())
    }
}
