//! Merge: one part of several workers' runs becomes one run, sorted more finely.
//!
//! This is the inner node of a tree, the first hop of a grid, and the only hop of a reduce-side merge. It combines what it can in its
//! memory and passes the rest on, so it is never held up by a range that is too large.

use tidewater_types::{TaskError, TaskStats};

use crate::attempt::Attempt;
use crate::input::ExchangeReader;
use crate::outlet::Outlet;

pub fn run(attempt: &Attempt, exchange: usize, level: usize) -> Result<TaskStats, TaskError> {
    let job = attempt.job;
    let shares = job.program.merge_shares(job.program.exchanges[exchange].purpose);
    let spans = [job.buckets(exchange, level, Some(attempt.task.ranges)).span];
    let mut reader = ExchangeReader::new(attempt, exchange, level, &spans, shares.input)?;

    let mut outlet = Outlet::new(attempt, exchange, level + 1, Some(attempt.task.ranges), shares)?;
    outlet.add_span(&mut reader, &spans[0])?;
    outlet.finish()?;
    Ok(TaskStats::default())
}
