//! Validation of an aggregation's physical plan.
//!
//! A plan comes from a client, so each worker checks it before running any of its tasks. A plan that passes may
//! still give its own job a useless answer, but it cannot harm the worker.

use tidewater_memory::TaskBudget;
use tidewater_types::{ByteCount, Exchange, Failure, ensure_valid};

use crate::aggregation::{AggregationPlan, DistinctRoute, ExchangeKind, ExchangeSpec};

/// A task keeps a few words for each bucket that it fills.
const TASK_BYTES_PER_BUCKET: u64 = 128;

impl AggregationPlan {
    /// `shapes` are the exchanges of the job that belong to this aggregation.
    pub(crate) fn check(&self, shapes: &[Exchange], task_memory: ByteCount) -> Result<(), Failure> {
        let dictionaries = (self.key_dictionaries.len(), self.argument_dictionaries.len());
        let columns = (self.query.keys().len(), self.query.arguments().len());
        ensure_valid(dictionaries == columns, "its dictionaries do not match its columns")?;
        let carries = |column: usize| matches!(self.routes.get(column), Some(DistinctRoute::ByValue { .. }));
        let has_routes = self.routes.len() == self.grouping().distinct_columns()
            && self.measure_carrier.is_none_or(carries);
        ensure_valid(has_routes, "its routes do not match its DISTINCT columns")?;
        let is_in_range = self.budget.available >= TaskBudget::MIN
            && (0.0..=1.0).contains(&self.hot_share)
            && self.input_columns <= u32::MAX as usize;
        ensure_valid(is_in_range, "a setting is out of range")?;

        let kinds = [
            (!self.routes.is_empty()).then_some(ExchangeKind::Distinct),
            Some(ExchangeKind::Group),
            self.query.is_ordered().then_some(ExchangeKind::Order),
        ];
        let are_as_needed =
            self.exchanges.iter().map(|exchange| exchange.kind).eq(kinds.into_iter().flatten());
        ensure_valid(are_as_needed, "its exchanges do not fit its query")?;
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
            let buckets = shape
                .ranges
                .checked_mul(per_range)
                .and_then(|count| count.checked_mul(sub_buckets))
                .unwrap_or(0);
            let parts = shape.merges.last().map_or(1, |level| level.parts);
            let merged = shape.merges.len().checked_sub(1).map_or(1, |level| shape.level_buckets(level));
            let fits = u64::from(merged.max(buckets / parts)) <= task_memory.0 / TASK_BYTES_PER_BUCKET;
            ensure_valid(buckets > 0 && fits, "an exchange has no buckets, or too many for a worker")?;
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
