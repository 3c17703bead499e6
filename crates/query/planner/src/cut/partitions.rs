//! Sorts a result by the partitions of its output, if each task would otherwise write a little to very many of them.
//!
//! A sort, unlike a hash, can divide a hot partition among tasks, since its bounds include the other columns.

use std::collections::HashSet;

use tidewater_batch::hash_rows;
use tidewater_expr::relation::{Relation, SortColumn, SortSpec};
use tidewater_physical_plan::{PARTITION_SORT, Source};

use super::Cutter;
use super::flow::Flow;
use crate::input_sample::max_row_bytes;

/// Even a small task can keep the first number of files open, and none keeps more than the second.
const FEW_PARTITIONS: f64 = 16.0;
const MANY_PARTITIONS: f64 = 128.0;
/// A smaller result is exported by one task, which gives each partition one file.
const MIN_RESULT_BYTES: f64 = (64 << 20) as f64;
/// Between those numbers, each slot must have this much for each partition, or its files would be tiny.
const MIN_BYTES_PER_SLOT_AND_PARTITION: f64 = (16 << 20) as f64;
/// An exchange limits the size of a row more tightly than a file does. For a long row that the sample misses, the statement runs again
/// without this sort.
const MAX_ROW_BYTES: usize = 16 << 10;

impl Cutter<'_> {
    pub(super) fn sort_by_partition(&mut self, result: Flow) -> Flow {
        let (query, keys) = (self.request.query, self.request.partition_columns);
        // These two may have an order to keep.
        if matches!(query.nodes[query.root()].relation, Relation::Sort { .. } | Relation::Aggregate { .. })
            || keys.is_empty()
            || keys.iter().any(|&key| key >= result.columns.len())
            || result.bytes() < MIN_RESULT_BYTES
            || max_row_bytes(&result.sample.batches) > MAX_ROW_BYTES
        {
            return result;
        }
        let partitions = interleaved_partitions(&result, keys);
        let bytes_per_slot = result.bytes() / f64::from(self.cluster.slots);
        if partitions <= FEW_PARTITIONS
            || partitions <= MANY_PARTITIONS
                && bytes_per_slot / partitions >= MIN_BYTES_PER_SLOT_AND_PARTITION
        {
            return result;
        }
        let order = keys.iter().map(|&column| SortColumn { column, descending: false, nulls_first: true });
        let spec =
            SortSpec { order: order.collect(), limit: None, offset: 0, kept_columns: result.columns.len() };
        let earlier = self.job.exchanges.len();
        let sorted = self.sort(result, &spec);
        self.job.exchanges[earlier..].iter_mut().for_each(|it| it.name = PARTITION_SORT);
        sorted
    }
}

/// How many partitions a task meets among neighbouring rows. A scan keeps the order of its files, and an exchange mixes all rows.
fn interleaved_partitions(flow: &Flow, keys: &[usize]) -> f64 {
    let mut all = HashSet::new();
    let mut of_pieces = Vec::new();
    flow.sample.for_each_piece(&flow.columns, keys, usize::MAX, |rows| {
        let own = HashSet::<u64>::from_iter(hash_rows(&rows, 0));
        of_pieces.push(own.len());
        all.extend(own);
    });
    of_pieces.sort_unstable();
    match flow.branches.iter().all(|branch| matches!(branch.source, Source::Table(_))) {
        true => of_pieces.get(of_pieces.len() / 2).map_or(0.0, |&median| median as f64),
        false => all.len() as f64,
    }
}
