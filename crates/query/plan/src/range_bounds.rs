//! Where a sorted result is divided among tasks.
//!
//! The sample's groups are finished as if they were whole, and their sort keys are cut into equal parts.
//! That is even for an order by keys. For one by counts or sums it is not, as the sample's are too small,
//! and one task may get most rows. Wherever the dividers lie, the ranges are in order end to end.

use tidewater_aggregate::{ColumnarBatch, Combiner, EncodedInput, Grouping, RecordKind};
use tidewater_sql::{GroupEvaluator, AggregateQuery};

/// The start of a sort key divides rows as well as all of it, unless many share that start.
const MAX_BOUND_BYTES: usize = 128;
const COMBINER_BYTES: usize = 32 << 20;

/// The starts of the sort keys of a sample's groups, in order.
#[derive(Default)]
pub struct SortKeys(Vec<Vec<u8>>);

impl SortKeys {
    /// There are none if the query skips or limits rows, since only one task could count those.
    pub fn of(query: &AggregateQuery, grouping: &Grouping, sample: &[EncodedInput]) -> Self {
        if !query.is_ordered() || query.limit().is_some() || query.offset() > 0 {
            return Self::default();
        }
        let Ok(evaluator) = GroupEvaluator::new(query) else { return Self::default() };
        let mut all = Vec::new();
        for set in 0..grouping.sets() {
            // What fails on part of a group may not on the whole, so failures are for the job to find.
            let mut finish = |_, groups: ColumnarBatch| {
                let (keys, aggregates) = grouping.finish(set, &groups)?;
                for finished in evaluator.slices(set, groups.rows, keys, aggregates) {
                    let keys = finished?.sort_keys;
                    let keys = keys.iter().flatten().flatten();
                    all.extend(keys.map(|key| key[..key.len().min(MAX_BOUND_BYTES)].to_vec()));
                }
                Ok(())
            };
            let kind = grouping.id(RecordKind::Partials { set });
            let mut combiner = Combiner::new(grouping, COMBINER_BYTES, 0.0);
            let added =
                sample.iter().try_for_each(|rows| combiner.add(kind, &rows.partials(set), &mut finish));
            _ = added.and_then(|()| combiner.flush(&mut finish));
        }
        all.sort_unstable();
        Self(all)
    }

    /// The most ranges that they can tell apart.
    pub fn max_ranges(&self) -> u32 {
        self.0.len().max(1) as u32
    }

    /// The least key of each range but the first.
    pub fn range_bounds(&self, ranges: u32) -> Vec<Vec<u8>> {
        let ranges = ranges as usize;
        (1..ranges).map(|range| self.0[range * self.0.len() / ranges].clone()).collect()
    }
}
