//! Merge: one part of several workers' runs becomes one run, sorted more finely.
//!
//! This is the inner node of a tree and the first hop of a grid alike. It combines what it can in its
//! memory and passes the rest on, so it is never held up by a range that is too large.

use tidewater_aggregate::{Batch, StreamId};
use tidewater_model::{TaskError, TaskStats};
use tidewater_plan::Shares;

use crate::attempt::{Attempt, Made};
use crate::outlet::Outlet;

pub fn run(attempt: &Attempt, exchange: usize, level: usize) -> Result<Made, TaskError> {
    let job = attempt.job;
    let shares = Shares::merge(&job.program, job.program.exchanges[exchange].0);
    let survey = attempt.survey(exchange, level)?;
    let spans = [survey.buckets.clone()];
    let mut reader = survey.read(&spans, shares.input, job.longest_block);

    let mut outlet = Outlet::new(attempt, exchange, level + 1, Some(attempt.task.ranges), shares);
    let mut pass_on = |id: StreamId, batch: Batch| outlet.add(job.grouping.stream(id), &batch);
    let mut stats = TaskStats::default();
    attempt.read_batches(exchange, &mut reader, &spans[0], &mut stats, &mut pass_on)?;
    Ok(Made { covers: survey.covers(), run: Some(outlet.finish()?), files: Vec::new(), stats })
}
