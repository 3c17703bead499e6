//! Reduce: one range of every run, brought to its end.

mod complete;
mod distinct;
mod group;
mod order;
mod result;

use std::ops::Range;

use tidewater_plan::{Purpose, Shares};
use tidewater_types::{Fragment, TaskError, TaskStats};

use crate::attempt::Attempt;
use crate::input::ExchangeReader;
use crate::services::InputStats;

pub fn run(attempt: &Attempt, exchange: usize) -> Result<TaskStats, TaskError> {
    let job = attempt.job;
    let purpose = job.program.exchanges[exchange].purpose;
    let input = attempt.input_stats(exchange)?;
    let shares = match attempt.task.fragment {
        Some(Fragment::Reduce(partitioning, _)) if partitioning.spreads_values => {
            job.program.budget.distinct(false)
        }
        _ => job.program.reduce_shares(purpose),
    };
    let reduce = Reduce { attempt, exchange, shares, input: &input };
    let mut stats = TaskStats::default();
    match purpose {
        Purpose::Distinct => distinct::run(reduce),
        Purpose::Group => group::run(reduce, &mut stats),
        Purpose::Order => order::run(reduce),
    }?;
    Ok(stats)
}

#[derive(Clone, Copy)]
struct Reduce<'a> {
    attempt: &'a Attempt<'a>,
    exchange: usize,
    shares: Shares,
    input: &'a InputStats,
}

impl<'a> Reduce<'a> {
    /// The range's buckets, joined into spans of up to `bytes`. Each span is finished before the next.
    fn spans(&self, bytes: usize) -> Vec<Range<u32>> {
        tidewater_run::spans(self.input.buckets.start, &self.input.packed_sizes, bytes as u64)
    }

    fn read(&self, spans: &[Range<u32>]) -> Result<ExchangeReader<'a>, TaskError> {
        let level = self.attempt.job.plan.exchanges[self.exchange].merges.len();
        ExchangeReader::new(self.attempt, self.exchange, level, spans, self.shares.input)
    }
}
