//! Reduce: one range of every run, brought to its end.

mod complete;
mod distinct;
mod group;
mod order;
mod result;

use std::ops::Range;

use tidewater_model::{TaskError, TaskStats};
use tidewater_plan::{Purpose, Shares};

use tidewater_shuffle::{Reader, Survey};

use crate::attempt::{Attempt, Made};

pub fn run(attempt: &Attempt, exchange: usize) -> Result<Made, TaskError> {
    let job = attempt.job;
    let purpose = job.program.exchanges[exchange].0;
    let survey = attempt.survey(exchange, job.plan.exchanges[exchange].merges.len())?;
    let reduce = Reduce { attempt, exchange, shares: Shares::reduce(&job.program, purpose), survey: &survey };
    let mut made =
        Made { covers: survey.covers(), run: None, files: Vec::new(), stats: TaskStats::default() };
    match purpose {
        Purpose::Distinct => distinct::run(reduce, &mut made),
        Purpose::Group => group::run(reduce, &mut made),
        Purpose::Order => order::run(reduce, &mut made),
    }?;
    Ok(made)
}

#[derive(Clone, Copy)]
struct Reduce<'a> {
    attempt: &'a Attempt<'a>,
    exchange: usize,
    shares: Shares,
    survey: &'a Survey,
}

impl Reduce<'_> {
    /// The range's buckets, joined into spans of up to `bytes`. Each span is finished before the next.
    fn spans(&self, bytes: usize) -> Vec<Range<u32>> {
        tidewater_run::spans(self.survey.buckets.start, &self.survey.sizes, bytes as u64)
    }

    fn read<'s>(&'s self, spans: &'s [Range<u32>]) -> Reader<'s> {
        self.survey.read(spans, self.shares.input, self.attempt.job.longest_block)
    }
}
