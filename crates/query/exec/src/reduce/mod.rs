//! The reduce tasks, each of which reads one range from all the runs of an exchange.

mod context;
mod distinct;
mod external_aggregate;
mod group;
mod order;
mod ranks;
mod result;

use tidewater_physical_plan::ExchangeKind;
use tidewater_types::{Fragment, TaskError, TaskStats};

use self::context::ReduceContext;
use crate::context::AggregationTask;

pub fn run(attempt: &AggregationTask, exchange: usize) -> Result<TaskStats, TaskError> {
    let aggregation = attempt.aggregation;
    let kind = aggregation.physical.exchanges[exchange].kind;
    let input = attempt.input_stats(&aggregation.exchanges[exchange])?;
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
