//! Pipelines: the filters, projections and joins that rows pass through on their way to an aggregation.
//!
//! Each operator pushes its output into the next in pieces of bounded size, so a join that multiplies its rows needs
//! no more memory than one that does not. The planner runs the same code on its sample.

mod dimensions;
mod join;
mod join_table;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use tidewater_expr::{Dimension, JoinKind, Pipeline, RowEvaluator, RowOperator};
use tidewater_types::{Failure, TaskError};

pub(crate) use self::dimensions::open_scan;
pub use self::dimensions::{DimensionTables, LoadProgress, SideInputs};
use self::join::HashJoin;
pub use self::join_table::JoinTable;

/// Receives a pipeline's output. A batch without rows may lack columns too. It is a sign of progress, which an
/// operator gives after each piece of work that produced nothing.
pub type RowSink<'a> = dyn FnMut(&RecordBatch) -> Result<(), TaskError> + 'a;

pub struct PipelineEvaluator {
    operators: Vec<Operator>,
}

enum Operator {
    Project(Box<RowEvaluator>),
    Join(Box<HashJoin>),
}

impl PipelineEvaluator {
    /// `tables` must hold each dimension that the pipeline joins.
    pub fn new(
        pipeline: &Pipeline,
        dimensions: &[Dimension],
        tables: &DimensionTables,
    ) -> Result<Self, Failure> {
        let mut columns = pipeline.columns.clone();
        let mut operators = Vec::new();
        for operator in &pipeline.operators {
            operators.push(match operator {
                RowOperator::Project { filter, outputs } => {
                    Operator::Project(RowEvaluator::projecting(&columns, filter.as_ref(), outputs)?.into())
                }
                RowOperator::Join(join) => {
                    let dimension = &dimensions[join.dimension];
                    Operator::Join(
                        HashJoin::new(join, &columns, dimension, tables.get(join.dimension))?.into(),
                    )
                }
            });
            columns = operator.output_columns(columns, dimensions);
        }
        Ok(Self { operators })
    }

    /// An evaluator that drops no rows, for a planner whose sample the real pipeline rejects entirely.
    pub fn unfiltered(
        pipeline: &Pipeline,
        dimensions: &[Dimension],
        tables: &DimensionTables,
    ) -> Result<Self, Failure> {
        let mut pipeline = pipeline.clone();
        for operator in &mut pipeline.operators {
            match operator {
                RowOperator::Project { filter, .. } => *filter = None,
                RowOperator::Join(join) if join.kind == JoinKind::Inner => join.kind = JoinKind::Left,
                RowOperator::Join(_) => {}
            }
        }
        Self::new(&pipeline, dimensions, tables)
    }

    /// The evaluator whose filter reads the pipeline's input, if there is one. `next` reads the pipeline's output.
    pub(crate) fn first_filter<'a>(&'a self, next: &'a RowEvaluator) -> Option<&'a RowEvaluator> {
        match self.operators.first() {
            None => Some(next),
            Some(Operator::Project(evaluator)) => Some(evaluator),
            Some(Operator::Join(_)) => None,
        }
    }

    pub fn push(&self, batch: &RecordBatch, sink: &mut RowSink) -> Result<(), TaskError> {
        push_through(&self.operators, batch, sink)
    }
}

fn push_through(operators: &[Operator], batch: &RecordBatch, sink: &mut RowSink) -> Result<(), TaskError> {
    let Some((first, rest)) = operators.split_first().filter(|_| batch.num_rows() > 0) else {
        return sink(batch);
    };
    match first {
        Operator::Project(evaluator) => evaluator.slices(batch).try_for_each(|rows| {
            let rows = rows?;
            push_through(rest, &batch_of(rows.count, rows.keys), sink)
        }),
        Operator::Join(join) => join.probe(batch, &mut |joined| push_through(rest, joined, sink)),
    }
}

/// Evaluators find columns by position, and accept any of their physical types. So the batch has no names.
fn batch_of(rows: usize, columns: Vec<ArrayRef>) -> RecordBatch {
    let fields: Vec<_> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
        .expect("every column has that many rows")
}
