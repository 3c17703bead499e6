//! The reduce tasks, each of which reads one range from all the runs of an exchange.

mod distinct;
mod external_aggregate;
mod group;
mod order;
mod result;

use std::ops::Range;

use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::ExchangeKind;
use tidewater_types::{Fragment, TaskError, TaskStats};

use crate::context::TaskContext;
use crate::reader::ShuffleReader;
use crate::services::InputStats;

pub fn run(attempt: &TaskContext, exchange: usize) -> Result<TaskStats, TaskError> {
    let aggregation = attempt.aggregation;
    let kind = aggregation.physical.exchanges[exchange].kind;
    let input = attempt.input_stats(exchange)?;
    let budget = match attempt.task.fragment {
        Some(Fragment::Reduce(partitioning, _))
            if partitioning.spreads_values && kind == ExchangeKind::Distinct =>
        {
            aggregation.physical.budget.distinct(false)
        }
        _ => aggregation.physical.reduce_budget(kind),
    };
    let reduce = ReduceContext { attempt, exchange, budget, input: &input };
    let mut stats = TaskStats::default();
    match kind {
        ExchangeKind::Distinct => distinct::run(reduce),
        ExchangeKind::Group => group::run(reduce, &mut stats),
        ExchangeKind::Order => order::run(reduce),
    }?;
    Ok(stats)
}

#[derive(Clone, Copy)]
struct ReduceContext<'a> {
    attempt: &'a TaskContext<'a>,
    exchange: usize,
    budget: OperatorBudgets,
    input: &'a InputStats,
}

impl<'a> ReduceContext<'a> {
    /// The range's buckets, joined into spans of up to `bytes`. Each span is finished before the next.
    fn spans(&self, bytes: usize) -> Vec<Range<u32>> {
        tidewater_run::coalesce_buckets(self.input.buckets.start, &self.input.packed_sizes, bytes as u64)
    }

    fn read(&self, spans: &[Range<u32>]) -> Result<ShuffleReader<'a>, TaskError> {
        let level = self.attempt.aggregation.shapes[self.exchange].merges.len();
        ShuffleReader::new(self.attempt, self.exchange, level, spans, self.budget.input)
    }
}
