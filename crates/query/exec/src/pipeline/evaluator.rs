//! Compiles a pipeline's operators, and pushes batches through them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tidewater_expr::{Dimension, JoinKind, Pipeline, RowEvaluator, RowOperator};
use tidewater_types::{Failure, TaskError};

use super::batch::{PipelineSink, batch_of};
use super::join::HashJoin;
use super::join_table::JoinTable;

pub struct PipelineEvaluator {
    operators: Vec<Operator>,
}

enum Operator {
    Project(Box<RowEvaluator>),
    Join(Box<HashJoin>),
}

impl PipelineEvaluator {
    /// `tables` must hold each dimension that the pipeline joins.
    pub(super) fn new(
        pipeline: &Pipeline,
        dimensions: &[Dimension],
        tables: &[Option<Arc<JoinTable>>],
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
                    let table =
                        tables[join.dimension].clone().expect("a dimension is loaded before it is joined");
                    Operator::Join(HashJoin::new(join, &columns, dimension, table)?.into())
                }
            });
            columns = operator.output_columns(columns, dimensions);
        }
        Ok(Self { operators })
    }

    /// Drops the filters, and turns inner joins into left joins.
    pub(super) fn unfiltered(
        pipeline: &Pipeline,
        dimensions: &[Dimension],
        tables: &[Option<Arc<JoinTable>>],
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

    pub fn push(&self, batch: &RecordBatch, sink: &mut PipelineSink) -> Result<(), TaskError> {
        push_through(&self.operators, batch, sink)
    }
}

fn push_through(
    operators: &[Operator],
    batch: &RecordBatch,
    sink: &mut PipelineSink,
) -> Result<(), TaskError> {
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
