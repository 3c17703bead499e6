//! A [`Sorter`] of keys and payloads.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray};
use arrow::datatypes::{DataType, Field, Schema};
use tidewater_batch::{Workspace, batch_of};
use tidewater_expr::relation::SortColumn;
use tidewater_types::{ByteCount, Failure, TaskError};

use crate::{Sorted, Sorter};

const MIN_MEMORY: usize = 64 << 10;
/// A row may take the memory divided by this, because a merge holds several copies of it.
const ROW_SHARE: usize = 5;

pub struct ExternalSorter<'a> {
    sorter: Sorter<'a>,
    workspace: Workspace<'a>,
    max_row_bytes: usize,
}

/// The rows in order, as batches of keys and payloads.
pub struct SortedBatches<'a> {
    sorted: Sorted<'a>,
    workspace: Workspace<'a>,
}

impl<'a> ExternalSorter<'a> {
    /// Keeps the first `limit` rows, which is a query's offset plus its limit. Spills go in `temp_dir`.
    pub fn new(limit: Option<u64>, memory: usize, temp_dir: &Path, report_progress: impl Fn() + 'a) -> Self {
        let workspace = Workspace::new(memory.max(MIN_MEMORY), temp_dir, report_progress);
        let schema = Schema::new(vec![Field::new("", DataType::Binary, true); 2]).into();
        let key = SortColumn { column: 0, descending: false, nulls_first: true };
        let mut sorter = Sorter::new(schema, &[key], &workspace).expect("bytes can be sorted");
        if let Some(limit) = limit {
            sorter = sorter.with_limit(limit);
        }
        Self { sorter, workspace, max_row_bytes: memory.max(MIN_MEMORY) / ROW_SHARE }
    }

    /// Accepts rows of this size, even if they exceed their share of the memory. The caller must have set memory aside
    /// for the copies of such rows.
    pub fn with_room_for_rows_of(self, bytes: usize) -> Self {
        Self { max_row_bytes: self.max_row_bytes.max(bytes), ..self }
    }

    /// No row with a greater key than this can be among the first.
    pub fn threshold_key(&self) -> Option<&[u8]> {
        self.sorter.thresholds().map(|rows| rows.columns[0].strings().get(0))
    }

    /// Whether each of these rows is small enough to be pushed.
    pub fn accepts(&self, keys: &BinaryArray, payloads: &BinaryArray) -> bool {
        largest_row(keys, payloads) <= self.max_row_bytes
    }

    pub fn push(&mut self, keys: &BinaryArray, payloads: &BinaryArray) -> Result<(), TaskError> {
        if !self.accepts(keys, payloads) {
            return Err(Failure::data(format!(
                "a row of the result takes {} with its sort key, but the memory cap leaves room to sort rows of {}: \
                 raise --memory, or leave out ORDER BY and LIMIT",
                ByteCount(largest_row(keys, payloads) as u64),
                ByteCount(self.max_row_bytes as u64),
            ))
            .into());
        }
        self.sorter.push(&batch_of(keys.len(), vec![Arc::new(keys.clone()), Arc::new(payloads.clone())]))
    }

    pub fn finish(self) -> Result<SortedBatches<'a>, TaskError> {
        Ok(SortedBatches { sorted: self.sorter.finish()?, workspace: self.workspace })
    }
}

fn largest_row(keys: &BinaryArray, payloads: &BinaryArray) -> usize {
    (0..keys.len()).map(|row| keys.value(row).len() + payloads.value(row).len()).max().unwrap_or(0)
}

impl SortedBatches<'_> {
    pub fn spilled_bytes(&self) -> u64 {
        self.workspace.spilled_bytes()
    }
}

impl Iterator for SortedBatches<'_> {
    type Item = Result<(BinaryArray, BinaryArray), TaskError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.sorted.next()?.map(|rows| [0, 1].map(|at| rows.column(at).as_binary().clone()).into()))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    type Pair = (Vec<u8>, Vec<u8>);

    /// Sorts with the minimum memory, compares the result with a plain sort, and returns the bytes spilled.
    fn check(mut rows: Vec<Pair>, limit: Option<u64>) -> u64 {
        let temp_dir = tempfile::tempdir().unwrap();
        let mut sorter = ExternalSorter::new(limit, MIN_MEMORY, temp_dir.path(), || {});
        for batch in rows.chunks(100) {
            let keys = BinaryArray::from_iter_values(batch.iter().map(|row| &row.0));
            sorter.push(&keys, &BinaryArray::from_iter_values(batch.iter().map(|row| &row.1))).unwrap();
        }
        assert_eq!(temp_dir.path().read_dir().unwrap().count(), 0);
        let mut sorted = sorter.finish().unwrap();
        let mut found: Vec<Pair> = Vec::new();
        for batch in &mut sorted {
            let (keys, payloads) = batch.unwrap();
            found.extend(
                keys.iter()
                    .zip(&payloads)
                    .map(|(key, payload)| (key.unwrap().into(), payload.unwrap().into())),
            );
        }
        rows.sort();
        rows.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
        assert!(found == rows, "with limit {limit:?}");
        sorted.spilled_bytes()
    }

    fn random_rows(random: &mut StdRng, count: usize, max_len: usize) -> Vec<Pair> {
        let mut bytes = || (0..random.random_range(0..=max_len)).map(|_| random.random_range(0..3)).collect();
        (0..count).map(|_| (bytes(), bytes())).collect()
    }

    #[test]
    fn agrees_with_a_plain_sort() {
        let mut random = StdRng::seed_from_u64(1);
        for (count, max_len) in [(0, 0), (3000, 0), (3000, 2), (30_000, 12), (3000, 300), (200, 6000)] {
            for limit in [None, Some(0), Some(1), Some(10), Some(700), Some(2999), Some(1 << 40)] {
                let mut rows = random_rows(&mut random, count, max_len);
                check(rows.clone(), limit);
                // Descending order is the worst case, because every row passes the threshold.
                rows.sort_by(|a, b| b.cmp(a));
                check(rows, limit);
            }
        }
    }

    #[test]
    fn a_small_limit_hardly_spills() {
        let rows = random_rows(&mut StdRng::seed_from_u64(2), 100_000, 12);
        assert!(check(rows.clone(), Some(10)) < 20_000);
        assert!(check(rows, None) > 2 * 2_000_000, "it takes more than one pass");
    }

    #[test]
    fn every_merge_pass_reports_progress() {
        let temp_dir = tempfile::tempdir().unwrap();
        let reports = std::cell::Cell::new(0);
        let mut sorter =
            ExternalSorter::new(None, MIN_MEMORY, temp_dir.path(), || reports.set(reports.get() + 1));
        let keys = BinaryArray::from_iter_values((0..400_000u32).map(u32::to_le_bytes));
        sorter.push(&keys, &keys).unwrap();
        let spilled_bytes = sorter.finish().unwrap().spilled_bytes() as usize;
        // All but the first pass are merges, and there are at least two of them.
        assert!(reports.get() > spilled_bytes / 2 / (MIN_MEMORY / 4), "{}", reports.get());
    }

    #[test]
    fn a_row_too_large_fails_the_job() {
        let mut sorter = ExternalSorter::new(None, MIN_MEMORY, Path::new("unused"), || {});
        let large = BinaryArray::from_iter_values([vec![0; MIN_MEMORY / 4]]);
        let error = sorter.push(&large, &large).unwrap_err();
        assert!(matches!(error, TaskError::Fatal(failure) if failure.message.contains("--memory")));
    }
}
