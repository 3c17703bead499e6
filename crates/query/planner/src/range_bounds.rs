//! Range partitioning for ORDER BY, with bounds taken from the sample (as in Spark's `RangePartitioner`).
//!
//! The sample's groups are finalised as if they were complete, and their sort keys are cut into equal parts. The
//! parts are even when the order is by grouping keys. When it is by counts or sums, the sample's values are too
//! small, and one task may get most of the rows. The result is correctly ordered wherever the bounds lie.

use tidewater_aggregate::{EncodedInput, Grouping};
use tidewater_expr::relation::SortColumn;
use tidewater_expr::{AggregateQuery, ColumnDef, schema_of};
use tidewater_sort::RowOrder;

use crate::groups::finish_groups;
use crate::input_sample::RowSample;

/// A prefix of a sort key is as good a bound as the whole key, unless many keys share it.
const MAX_BOUND_BYTES: usize = 128;
/// Every executor holds the bounds of all ranges, so they may take only about this much.
const MAX_TOTAL_BYTES: usize = 256 << 10;

/// The prefixes of the sort keys of a sample's groups, in order.
#[derive(Default)]
pub struct SortKeys(Vec<Vec<u8>>);

impl SortKeys {
    /// A query with LIMIT or OFFSET gets no keys, because a single task must count its rows.
    pub fn of(query: &AggregateQuery, grouping: &Grouping, sample: &[EncodedInput]) -> Self {
        if !query.is_ordered() || query.limit().is_some() || query.offset() > 0 {
            return Self::default();
        }
        let mut all = Vec::new();
        finish_groups(query, grouping, sample, |rows| {
            let keys = rows.sort_keys.iter().flatten().flatten();
            all.extend(keys.map(|key| key[..key.len().min(MAX_BOUND_BYTES)].to_vec()));
        });
        all.sort_unstable();
        Self(all)
    }

    /// The keys of plain rows include the tie-breaker, so they can divide rows whose `order` columns are equal.
    pub fn of_rows(sample: &RowSample, columns: &[ColumnDef], order: &[SortColumn]) -> Self {
        let order = RowOrder::new(&schema_of(columns), order);
        let mut all = Vec::new();
        sample.for_each_piece(columns, &Vec::from_iter(0..columns.len()), usize::MAX, |rows| {
            all.extend((0..rows.count).map(|row| order.bound_at(&rows, row)));
        });
        Self::of_bounds(all)
    }

    pub fn of_bounds(mut all: Vec<Vec<u8>>) -> Self {
        all.iter_mut().for_each(|key| key.truncate(MAX_BOUND_BYTES));
        all.sort_unstable();
        Self(all)
    }

    /// The largest number of ranges that these keys can separate.
    pub fn max_ranges(&self) -> u32 {
        let bytes: usize = self.0.iter().map(|key| key.len() + size_of_val(key)).sum();
        (self.0.len() * MAX_TOTAL_BYTES / bytes.max(MAX_TOTAL_BYTES)).max(1) as u32
    }

    /// The lowest key of each range except the first.
    pub fn range_bounds(&self, ranges: u32) -> Vec<Vec<u8>> {
        let ranges = ranges as usize;
        (1..ranges).filter_map(|range| self.0.get(range * self.0.len() / ranges).cloned()).collect()
    }
}
