//! The external merge sort (Knuth, TAOCP volume 3, section 5.4).
//!
//! Rows collect in a buffer, which is sorted and spilled when it is full. Whenever a fan-in of spills have been
//! through the same number of merges, they are merged again, so few files are ever open.
//!
//! With a limit of k, the k-th row of any sorted buffer is a *threshold*. No row at or beyond it can be among the
//! first k, so such rows are dropped on arrival. A small limit therefore costs about one comparison for each row.

use std::io;
use std::path::{Path, PathBuf};

use arrow::array::{Array, BinaryArray, BinaryBuilder};
use tidewater_sys::{ALIGN, align_down};
use tidewater_types::{ByteCount, Failure, TaskError};

use super::buffer::SortBuffer;
use super::merge::KWayMerge;
use super::row::{OwnedSortRow, SortRow};
use super::spill::{SortSpill, SpillWriter};

const MIN_MEMORY: usize = 64 << 10;
const MAX_BLOCK_BYTES: usize = 1 << 20;
const MAX_FAN_IN: usize = 64;
/// Below this many rows, updating the threshold costs more than it saves.
const MIN_ROWS_TO_PRUNE: usize = 1024;
/// A row may take the memory divided by this. A merge holds two rows, besides the threshold and the batch that it
/// fills.
const ROW_SHARE: usize = 5;

pub struct ExternalSorter<'a> {
    report_progress: Box<dyn Fn() + 'a>,
    limit: usize,
    memory: usize,
    max_row_bytes: usize,
    temp_dir: PathBuf,
    buffer: SortBuffer,
    threshold: Option<OwnedSortRow>,
    /// Each spill, with the number of merges that it has been through. Those with the fewest come last.
    spills: Vec<(u32, SortSpill)>,
    max_key_bytes: usize,
    max_payload_bytes: usize,
    spilled_bytes: u64,
}

impl<'a> ExternalSorter<'a> {
    /// Keeps the first `limit` rows, which is a query's offset plus its limit. Spills go in `temp_dir`.
    /// A merge takes a time that grows with all rows so far, so it calls `report_progress` for each block.
    pub fn new(limit: Option<u64>, memory: usize, temp_dir: &Path, report_progress: impl Fn() + 'a) -> Self {
        let memory = memory.max(MIN_MEMORY);
        Self {
            report_progress: Box::new(report_progress),
            limit: limit.map_or(usize::MAX, |limit| limit as usize),
            memory,
            max_row_bytes: memory / ROW_SHARE,
            temp_dir: temp_dir.into(),
            buffer: new_buffer(memory),
            threshold: None,
            spills: Vec::new(),
            max_key_bytes: 0,
            max_payload_bytes: 0,
            spilled_bytes: 0,
        }
    }

    /// Accepts rows of this size, even if they exceed their share of the memory. The caller must have set memory aside
    /// for the copies of such rows.
    pub fn with_room_for_rows_of(self, bytes: usize) -> Self {
        Self { max_row_bytes: self.max_row_bytes.max(bytes), ..self }
    }

    /// No row with a greater key than this can be among the first.
    pub fn threshold_key(&self) -> Option<&[u8]> {
        self.threshold.as_ref().map(|threshold| threshold.row().key)
    }

    /// Whether each of these rows is small enough to be pushed.
    pub fn accepts(&self, keys: &BinaryArray, payloads: &BinaryArray) -> bool {
        rows(keys, payloads).all(|row| row.bytes() <= self.max_row_bytes)
    }

    pub fn push(&mut self, keys: &BinaryArray, payloads: &BinaryArray) -> Result<(), TaskError> {
        for row in rows(keys, payloads) {
            if self.limit == 0 || self.threshold.as_ref().is_some_and(|threshold| row >= threshold.row()) {
                continue;
            }
            self.check_row_size(row)?;
            if self.buffer.len() >= self.limit.saturating_mul(2).max(MIN_ROWS_TO_PRUNE) {
                self.sort();
                self.buffer.compact();
            }
            if !self.buffer.can_fit(row) && self.buffer.len() > 0 {
                self.spill().map_err(disk_error)?;
            }
            self.buffer.push(row);
        }
        Ok(())
    }

    /// The rows in order, as small batches of keys and payloads.
    pub fn finish(mut self) -> Result<SortedBatches, TaskError> {
        let remaining_rows = self.limit;
        let batch_bytes = block_bytes(self.memory);
        if self.spills.is_empty() {
            self.buffer.sort(self.limit);
            return Ok(SortedBatches {
                source: SortedRows::Memory(self.buffer, 0),
                remaining_rows,
                batch_bytes,
                spilled_bytes: 0,
            });
        }
        let merge = self.last_merge().map_err(disk_error)?;
        Ok(SortedBatches {
            source: SortedRows::Disk(merge),
            remaining_rows,
            batch_bytes,
            spilled_bytes: self.spilled_bytes,
        })
    }

    fn check_row_size(&mut self, row: SortRow) -> Result<(), Failure> {
        if row.bytes() > self.max_row_bytes {
            return Err(Failure::data(format!(
                "a row of the result takes {} with its sort key, but the memory cap leaves room to sort rows of {}: \
                 raise --memory, or leave out ORDER BY and LIMIT",
                ByteCount(row.bytes() as u64),
                ByteCount(self.max_row_bytes as u64),
            )));
        }
        self.max_key_bytes = self.max_key_bytes.max(row.key.len());
        self.max_payload_bytes = self.max_payload_bytes.max(row.payload.len());
        Ok(())
    }

    fn sort(&mut self) {
        self.buffer.sort(self.limit);
        if let Some(last) = self.buffer.row(self.limit - 1)
            && self.threshold.as_ref().is_none_or(|threshold| last < threshold.row())
        {
            self.threshold = Some(last.into());
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        self.sort();
        let mut writer = SpillWriter::new(&self.temp_dir, block_bytes(self.memory))?;
        (0..).map_while(|position| self.buffer.row(position)).try_for_each(|row| writer.push(row))?;
        // A new buffer takes no memory until it is used, which leaves all of it to the merges.
        self.buffer = new_buffer(self.memory);
        self.add_spill(0, writer)?;
        (self.report_progress)();
        let fan_in = self.fan_in();
        while let Some(first) = self.spills.len().checked_sub(fan_in)
            && self.spills[first].0 == self.spills[first + fan_in - 1].0
        {
            self.merge_last(fan_in)?;
        }
        Ok(())
    }

    fn last_merge(&mut self) -> io::Result<KWayMerge> {
        self.spill()?;
        let fan_in = self.fan_in();
        while self.spills.len() > fan_in {
            self.merge_last(fan_in.min(self.spills.len() - fan_in + 1))?;
        }
        KWayMerge::new(self.spills.drain(..).map(|(_, spill)| spill))
    }

    fn merge_last(&mut self, count: usize) -> io::Result<()> {
        let first = self.spills.len() - count;
        let merges = self.spills[first].0 + 1;
        let mut merge = KWayMerge::new(self.spills.drain(first..).map(|(_, spill)| spill))?;
        let mut writer = SpillWriter::new(&self.temp_dir, block_bytes(self.memory))?;
        let mut unreported_bytes = 0;
        for _ in 0..self.limit {
            let Some(row) = merge.first() else { break };
            unreported_bytes += row.bytes();
            if unreported_bytes >= block_bytes(self.memory) {
                (self.report_progress)();
                unreported_bytes = 0;
            }
            writer.push(row)?;
            merge.advance()?;
        }
        self.add_spill(merges, writer)
    }

    fn add_spill(&mut self, merges: u32, writer: SpillWriter) -> io::Result<()> {
        let (spill, bytes) = writer.finish()?;
        self.spills.push((merges, spill));
        self.spilled_bytes += bytes;
        Ok(())
    }

    /// Each input needs a block and a row. The output and the threshold each need no more than that.
    fn fan_in(&self) -> usize {
        let each = block_bytes(self.memory) + self.max_key_bytes + self.max_payload_bytes;
        (self.memory / each).saturating_sub(2).clamp(2, MAX_FAN_IN)
    }
}

fn rows<'a>(keys: &'a BinaryArray, payloads: &'a BinaryArray) -> impl Iterator<Item = SortRow<'a>> {
    (0..keys.len()).map(|at| SortRow { key: keys.value(at), payload: payloads.value(at) })
}

fn block_bytes(memory: usize) -> usize {
    (align_down(memory as u64 / 32) as usize).clamp(ALIGN, MAX_BLOCK_BYTES)
}

/// The buffer leaves memory for an outgoing block or batch, and for the threshold or that batch's last row.
fn new_buffer(memory: usize) -> SortBuffer {
    SortBuffer::new(memory - memory / ROW_SHARE - 2 * block_bytes(memory))
}

fn disk_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot sort on this worker's disk: {error}"))
}

pub struct SortedBatches {
    source: SortedRows,
    remaining_rows: usize,
    batch_bytes: usize,
    spilled_bytes: u64,
}

enum SortedRows {
    /// The sorted buffer, and the position of the next row.
    Memory(SortBuffer, usize),
    Disk(KWayMerge),
}

impl SortedBatches {
    /// The bytes that the sort wrote to disk, over all passes.
    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes
    }
}

impl Iterator for SortedBatches {
    type Item = Result<(BinaryArray, BinaryArray), TaskError>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut keys = BinaryBuilder::new();
        let mut payloads = BinaryBuilder::new();
        let mut bytes = 0;
        while self.remaining_rows > 0 && bytes < self.batch_bytes {
            let row = match &self.source {
                SortedRows::Memory(buffer, position) => buffer.row(*position),
                SortedRows::Disk(merge) => merge.first(),
            };
            let Some(row) = row else { break };
            keys.append_value(row.key);
            payloads.append_value(row.payload);
            bytes += row.bytes();
            self.remaining_rows -= 1;
            match &mut self.source {
                SortedRows::Memory(_, position) => *position += 1,
                SortedRows::Disk(merge) => {
                    if let Err(error) = merge.advance() {
                        self.remaining_rows = 0;
                        return Some(Err(disk_error(error)));
                    }
                }
            }
        }
        (bytes > 0).then(|| Ok((keys.finish(), payloads.finish())))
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
            assert!(sorter.spills.len() < 40);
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
        assert!(reports.get() > spilled_bytes / 2 / block_bytes(MIN_MEMORY), "{}", reports.get());
    }

    #[test]
    fn a_row_too_large_fails_the_job() {
        let mut sorter = ExternalSorter::new(None, MIN_MEMORY, Path::new("unused"), || {});
        let large = BinaryArray::from_iter_values([vec![0; MIN_MEMORY / 4]]);
        let error = sorter.push(&large, &large).unwrap_err();
        assert!(matches!(error, TaskError::Fatal(failure) if failure.message.contains("--memory")));
    }
}
