//! Validation of a physical plan.
//!
//! A plan comes from a client, so each worker checks it before running any of its tasks. A plan that passes may
//! still give its own job a useless answer, but it cannot harm the worker.

use tidewater_expr::ColumnDef;
use tidewater_expr::relation::JoinType;
use tidewater_memory::TaskBudget;
use tidewater_types::{ByteCount, Exchange, Failure, JobPlan, StageSink, StageSource, ensure_valid};

use crate::aggregation::{AggregationPlan, DistinctRoute, ExchangeKind, ExchangeSpec};
use crate::job::{ExchangeContent, PhysicalPlan};
use crate::stage::{Branch, Source, have_same_types};

/// A task keeps a few words for each bucket that it fills.
const TASK_BYTES_PER_BUCKET: u64 = 128;

impl PhysicalPlan {
    /// The leader has checked the edges of `plan` already.
    pub(crate) fn check(&self, plan: &JobPlan, task_memory: ByteCount) -> Result<(), Failure> {
        let counts = (self.stages.len(), self.exchanges.len());
        ensure_valid(counts == (plan.stages.len(), plan.exchanges.len()), "its stages do not fit its query")?;
        ensure_valid(self.budget.available >= TaskBudget::MIN, "a setting is out of range")?;
        self.aggregations.iter().try_for_each(|aggregation| aggregation.query.check())?;
        for (exchange, (content, shape)) in self.exchanges.iter().zip(&plan.exchanges).enumerate() {
            match content {
                ExchangeContent::Rows(rows) => rows.check(shape, task_memory)?,
                &ExchangeContent::Aggregation { aggregation, step } => ensure_valid(
                    aggregation < self.aggregations.len()
                        && self.exchanges_of(aggregation).nth(step) == Some(exchange),
                    "its exchanges do not fit its query",
                )?,
            }
        }
        (0..self.broadcasts.len()).try_for_each(|broadcast| self.check_broadcast(plan, broadcast))?;
        (0..self.stages.len()).try_for_each(|stage| self.check_stage(plan, stage))?;
        ensure_valid(self.branches().all(|branch| self.has_source(branch)), "a source lacks its columns")?;
        self.overhead().check_task(task_memory)?;
        self.aggregations.iter().enumerate().try_for_each(|(position, aggregation)| {
            let shapes = Vec::from_iter(self.exchanges_of(position).map(|at| &plan.exchanges[at]));
            aggregation.check(&shapes, task_memory)
        })
    }

    fn check_broadcast(&self, plan: &JobPlan, position: usize) -> Result<(), Failure> {
        let broadcast = &self.broadcasts[position];
        broadcast.join.check()?;
        ensure_valid(broadcast.join.may_copy_build_rows(), "it broadcasts the outer side of a join")?;
        let is_filter = |bytes| {
            broadcast.join.spec.kind == JoinType::Semi
                && bytes <= self.budget.available + self.broadcast_bytes
        };
        ensure_valid(broadcast.filter_bytes.is_none_or(is_filter), "a Bloom filter does not fit its join")?;
        for branch in &broadcast.branches {
            let has_input = match branch.source {
                Source::Table(input) => input < plan.side_inputs.len(),
                Source::Exchange(_) => false,
                Source::Values(_) | Source::Materialized(_) => true,
            };
            ensure_valid(has_input, "its inputs do not match its scans")?;
            let columns = branch.check(&self.broadcasts[..position])?;
            let fits = have_same_types(&columns, broadcast.join.build());
            ensure_valid(fits, "a pipeline does not produce the columns that are read")?;
        }
        Ok(())
    }

    fn check_stage(&self, plan: &JobPlan, position: usize) -> Result<(), Failure> {
        let (stage, edges) = (&self.stages[position], &plan.stages[position]);
        let sources = || stage.branches.iter().map(|branch| &branch.source);
        let sink = match edges.sink {
            StageSink::Exchange(exchange) => Some(&self.exchanges[exchange]),
            StageSink::Files => None,
        };
        let next_step = match edges.source {
            StageSource::Exchange(exchange) => self.next_step(exchange),
            _ => None,
        };
        if next_step.is_some() || matches!(sink, Some(ExchangeContent::Aggregation { step: 1.., .. })) {
            let is_linked = next_step.map(StageSink::Exchange) == Some(edges.sink);
            return ensure_valid(is_linked && stage.branches.is_empty(), "its stages do not fit its query");
        }
        let has_sources = match edges.source {
            StageSource::Inputs(ref inputs) => sources().cloned().eq(inputs.clone().map(Source::Table)),
            StageSource::Exchange(exchange) => sources().eq([&Source::Exchange(exchange)]),
            StageSource::Materialized(other) => sources().eq([&Source::Materialized(other)]),
            StageSource::Generated { tasks } => {
                sources().len() == tasks as usize && sources().all(|it| matches!(it, Source::Values(_)))
            }
        };
        ensure_valid(has_sources, "its inputs do not match its scans")?;
        let outputs = stage.branches.iter().map(|branch| branch.check(&self.broadcasts));
        let outputs = outputs.collect::<Result<Vec<_>, _>>()?;
        let wanted = match sink {
            Some(ExchangeContent::Rows(rows)) => rows.sides.get(stage.side).map(|side| &side.columns),
            Some(&ExchangeContent::Aggregation { aggregation, .. }) => {
                Some(&self.aggregations[aggregation].query.columns)
            }
            None => outputs.first(),
        };
        let fits = wanted.is_some_and(|wanted| outputs.iter().all(|it| have_same_types(it, wanted)));
        ensure_valid(fits, "a pipeline does not produce the columns that are read")
    }

    /// The exchange that follows this one within an aggregation.
    fn next_step(&self, exchange: usize) -> Option<usize> {
        let ExchangeContent::Aggregation { aggregation, step } = self.exchanges[exchange] else {
            return None;
        };
        self.exchanges_of(aggregation).nth(step + 1)
    }

    /// Whether a branch's source produces the columns that the branch declares.
    fn has_source(&self, branch: &Branch) -> bool {
        let produced: Vec<ColumnDef> = match branch.source {
            Source::Table(_) | Source::Values(_) => return true,
            Source::Materialized(stage) => match self.stages.get(stage) {
                Some(found) if !found.branches.is_empty() => self.output_columns(stage),
                _ => return false,
            },
            Source::Exchange(exchange) => match &self.exchanges[exchange] {
                ExchangeContent::Rows(rows) => rows.output_columns(),
                &ExchangeContent::Aggregation { aggregation, .. } => {
                    self.aggregations[aggregation].query.select.iter().map(|it| it.column.clone()).collect()
                }
            },
        };
        have_same_types(&produced, &branch.columns)
    }
}

pub(crate) fn check_buckets(shape: &Exchange, per_range: u32, task_memory: ByteCount) -> Result<(), Failure> {
    let buckets = shape.ranges.checked_mul(per_range).unwrap_or(0);
    let parts = shape.merges.last().map_or(1, |level| level.parts);
    let merged = shape.merges.len().checked_sub(1).map_or(1, |level| shape.level_buckets(level));
    let fits = u64::from(merged.max(buckets / parts)) <= task_memory.0 / TASK_BYTES_PER_BUCKET;
    ensure_valid(buckets > 0 && fits, "an exchange has no buckets, or too many for a worker")
}

impl AggregationPlan {
    /// `shapes` are the exchanges of the job that belong to this aggregation.
    fn check(&self, shapes: &[&Exchange], task_memory: ByteCount) -> Result<(), Failure> {
        let dictionaries = (self.key_dictionaries.len(), self.argument_dictionaries.len());
        let columns = (self.query.keys().len(), self.query.arguments().len());
        ensure_valid(dictionaries == columns, "its dictionaries do not match its columns")?;
        let carries = |column: usize| matches!(self.routes.get(column), Some(DistinctRoute::ByValue { .. }));
        let has_routes = self.routes.len() == self.grouping().distinct_columns()
            && self.measure_carrier.is_none_or(carries);
        let has_common_groups =
            || self.measure_carrier.is_some() && self.grouping().common_groups().is_some();
        ensure_valid(
            self.compact.is_none() || has_common_groups(),
            "its common groups do not fit its query",
        )?;
        ensure_valid(has_routes, "its routes do not match its DISTINCT columns")?;
        let is_in_range = self.budget.available >= TaskBudget::MIN
            && (0.0..=1.0).contains(&self.hot_share)
            && self.input_columns <= u32::MAX as usize;
        ensure_valid(is_in_range, "a setting is out of range")?;

        let are_as_needed = self.exchanges.iter().map(|exchange| exchange.kind).eq(self.exchange_kinds());
        ensure_valid(
            are_as_needed && shapes.len() == self.exchanges.len(),
            "its exchanges do not fit its query",
        )?;
        for (exchange, shape) in self.exchanges.iter().zip(shapes) {
            let ExchangeSpec { kind, buckets_per_range: per_range, sub_buckets } = *exchange;
            let may_subdivide = kind == ExchangeKind::Distinct && shape.is_reduce_side_merge;
            ensure_valid(
                sub_buckets == 1 || may_subdivide,
                "only a reduce-side merge sorts into sub-buckets",
            )?;
            let is_divided = shape.ranges as usize == self.range_bounds.len() + 1 && per_range == 1;
            ensure_valid(
                kind != ExchangeKind::Order || is_divided,
                "its sort tasks do not match its range bounds",
            )?;
            ensure_valid(
                kind != ExchangeKind::Order || !shape.is_splittable,
                "a task that sorts cannot be split",
            )?;
            check_buckets(shape, per_range.saturating_mul(sub_buckets), task_memory)?;
        }
        let first = &shapes[0];
        let reduce_buckets = first.ranges * self.exchanges[0].buckets_per_range;
        let map_buckets = u64::from(first.merges.first().map_or(reduce_buckets, |_| first.level_buckets(0)));
        let max_sub_buckets =
            (task_memory.0 / TASK_BYTES_PER_BUCKET).min(u32::MAX.into()) / map_buckets.max(1);
        let fits = (1..=max_sub_buckets.max(1)).contains(&self.map_sub_buckets.into());
        ensure_valid(fits, "the map has no sub-buckets, or too many for a worker")
    }
}
