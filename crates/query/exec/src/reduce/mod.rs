//! The reduce tasks of an aggregation, each of which reads one range from all the runs of an exchange.

mod context;
mod distinct;
mod external_aggregate;
mod group;
mod order;
mod ranks;

use tidewater_batch::Sink;
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::ExchangeKind;
use tidewater_types::{Fragment, TaskError, TaskStats};

use self::context::ReduceContext;
use crate::context::AggregationTask;
use crate::services::InputStats;

/// Reduces one of its exchanges into the next.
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
        _ => group::send_to_order(reduce, &mut stats),
    }?;
    Ok(stats)
}

/// Reduces its last exchange, and passes the result's rows to `sink`.
pub fn emit_result(
    attempt: &AggregationTask,
    exchange: usize,
    input: &InputStats,
    budget: OperatorBudgets,
    stats: &mut TaskStats,
    sink: &mut Sink,
) -> Result<(), TaskError> {
    let reduce = ReduceContext { attempt, exchange, budget, input };
    match attempt.aggregation.physical.exchanges[exchange].kind {
        ExchangeKind::Order => order::run(reduce, sink),
        _ => group::run(reduce, stats, sink),
    }
}
