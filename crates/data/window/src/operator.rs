//! The window operator: it sorts its input, and then computes every call for one chunk of rows after another.

use std::ops::Range;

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
use crate::segments::{Carry, Outside, Segmentation, Terms, with_explicit_frames};

/// About what a call holds for each row of a chunk: its frame, its arguments and its result.
const CALL_BYTES_PER_ROW: usize = 64;

pub struct Window<'a> {
    spec: WindowSpec,
    schema: SchemaRef,
    workspace: Workspace<'a>,
    sorter: Sorter<'a>,
    outside: Outside,
    /// The positions of the rows that are not copies from other segments.
    own_rows: Range<u64>,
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
    own_rows: Range<u64>,
}

impl<'a> Window<'a> {
    pub fn new(spec: &WindowSpec, input: &[ColumnDef], workspace: &Workspace<'a>) -> Result<Self, Failure> {
        Self::with_ties_ordered(false, spec, input, workspace)
    }

    /// A window for the rows of one segment, and for their carries.
    pub fn for_segment(
        spec: &WindowSpec,
        input: &[ColumnDef],
        workspace: &Workspace<'a>,
    ) -> Result<Self, Failure> {
        ensure_valid(spec.fits(input), "a window does not fit its columns")?;
        // A copy is told from the segment's own rows only by its place in the order.
        let has_copies_of_peers =
            Segmentation::of(spec, &schema_of(input)).is_some_and(|it| it.copies_peers());
        Self::with_ties_ordered(has_copies_of_peers, spec, input, workspace)
    }

    fn with_ties_ordered(
        always: bool,
        spec: &WindowSpec,
        input: &[ColumnDef],
        workspace: &Workspace<'a>,
    ) -> Result<Self, Failure> {
        ensure_valid(spec.fits(input), "a window does not fit its columns")?;
        let schema = schema_of(input);
        let keys = sort_keys(spec);
        let memory = workspace.memory() / 4 * 3 - memory_of_calls(spec, workspace);
        let mut sorter = Sorter::new(schema.clone(), &keys, &workspace.with_memory(memory))?;
        let numbers_rows = spec.top.is_some_and(|top| top.ranking == Ranking::RowNumber);
        if !always && !numbers_rows && !spec.calls.iter().any(function::tells_peers_apart) {
            sorter = sorter.without_tie_breaker();
        }
        if let Some(top) = spec.top {
            sorter = sorter.with_top(spec.partition.len(), top);
        }
        let spec = with_explicit_frames(spec);
        let outside = Outside::nothing(&spec.calls, &schema, &Rows::empty(&schema)?)?;
        Ok(Self { spec, outside, own_rows: 0..0, schema, workspace: workspace.clone(), sorter })
    }

    /// A batch without rows may lack columns too.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        self.own_rows.end += batch.num_rows() as u64;
        self.sorter.push(batch)
    }

    /// Adds what a [`CarryWriter`](crate::CarryWriter) has sent to a window [for a segment](Self::for_segment).
    pub fn push_carry(&mut self, carry: Carry, rows: Rows) -> Result<(), TaskError> {
        let totals = match carry {
            Carry::EarlierRows | Carry::EarlierTotals => &mut self.outside.earlier,
            Carry::LaterRows | Carry::LaterTotals => &mut self.outside.later,
        };
        if let Carry::EarlierTotals | Carry::LaterTotals = carry {
            for (total, column) in totals.iter_mut().zip(&rows.columns) {
                (0..rows.count).for_each(|row| total.merge_encoded(column.strings().get(row)));
            }
            return Ok(());
        }
        for (total, call) in totals.iter_mut().zip(&self.spec.calls) {
            let terms = Terms::of(call, &self.schema, &rows)?;
            (0..rows.count).for_each(|row| terms.change(total, row, -1));
        }
        let shift = if carry == Carry::EarlierRows { rows.count as u64 } else { 0 };
        self.own_rows = self.own_rows.start + shift..self.own_rows.end + shift;
        self.sorter.push_rows(rows)
    }

    /// The output is the same multiset of rows for any order of the input and any budget.
    pub fn finish(self, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { spec, schema, workspace, sorter, outside, own_rows } = self;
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
        let mut evaluation =
            Evaluation { schema, limit, buffer, bounds: Vec::new(), calls: Vec::new(), own_rows };
        let sorting_calls = spec.calls.iter().filter(|call| function::sorts_values(call)).count();
        evaluation.add_calls(&spec, &outside, &workspace.with_memory(call_memory / sorting_calls.max(1)))?;
        evaluation.run(sink)
    }
}

pub(crate) fn sort_keys(spec: &WindowSpec) -> Vec<SortColumn> {
    let partition =
        spec.partition.iter().map(|&column| SortColumn { column, descending: false, nulls_first: true });
    partition.chain(spec.order.iter().copied()).collect()
}

fn memory_of_calls(spec: &WindowSpec, workspace: &Workspace) -> usize {
    if spec.calls.iter().any(function::sorts_values) { workspace.memory() / 4 } else { 0 }
}

impl<'a> Evaluation<'a> {
    fn add_calls(
        &mut self,
        spec: &WindowSpec,
        outside: &Outside,
        workspace: &Workspace<'a>,
    ) -> Result<(), TaskError> {
        for (call, outside) in spec.calls.iter().zip(outside.earlier.iter().zip(&outside.later)) {
            let (frame, evaluator) =
                function::compile(call, &self.schema, outside.into(), &mut self.buffer, workspace)?;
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
            let place = |position: u64| (position.saturating_sub(chunk.start) as usize).min(rows.count);
            let own = place(self.own_rows.start)..place(self.own_rows.end);
            self.emit(rows, own, results, sink)?;
            self.buffer.release_before(first_needed);
        }
        Ok(())
    }

    fn emit(
        &mut self,
        rows: Rows,
        own: Range<usize>,
        results: Vec<Results>,
        sink: &mut Sink,
    ) -> Result<(), TaskError> {
        let mut lengths = Vec::new();
        for (results, call) in results.iter().zip(&self.calls) {
            let has_lengths =
                matches!(call.data_type, DataType::Utf8 | DataType::Binary) || call.data_type.is_nested();
            if let (Results::OfRows(gather), true) = (results, has_lengths) {
                lengths.resize(rows.count, 0);
                gather.add_lengths(&mut lengths, &mut self.buffer)?;
            }
        }
        let input = rows.into_batch(&self.schema);
        for piece in RowSizes::cut(own.len(), self.limit, lengths.is_empty().then_some(0), |row| {
            lengths[own.start + row]
        }) {
            let piece = own.start + piece.start..own.start + piece.end;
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
