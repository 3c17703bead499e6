//! The merge task, which turns one part of several workers' runs into one run with finer buckets.
//!
//! It is the inner node of a tree, the first hop of a grid, and the only hop of a reduce-side merge. It combines
//! what fits in its memory and passes the rest on, so an oversized range never holds it up.

use tidewater_types::{TaskError, TaskStats};

use crate::context::AggregationTask;
use crate::reader::ShuffleReader;
use crate::writer::ShuffleWriter;

pub fn run(attempt: &AggregationTask, exchange: usize, level: usize) -> Result<TaskStats, TaskError> {
    let aggregation = attempt.aggregation;
    let kind = aggregation.physical.exchanges[exchange].kind;
    let budget =
        aggregation.physical.merge_budget(kind, attempt.within_unused_memory(aggregation.physical.budget));
    let spans = [aggregation.exchanges[exchange].buckets(level, Some(attempt.task.ranges)).span];
    let mut reader =
        ShuffleReader::new(attempt, &aggregation.exchanges[exchange], level, &spans, budget.input)?;

    let mut output = ShuffleWriter::new(attempt, exchange, level + 1, Some(attempt.task.ranges), budget)?;
    output.add_span(&mut reader, &spans[0])?;
    output.finish()?;
    Ok(TaskStats::default())
}
