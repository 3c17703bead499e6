//! The in-memory sort buffer. Rows are stored back to back, and only an index of them is sorted.

use tidewater_sys::{PageBuffer, prefetch};

use super::row::SortRow;

/// The index may be copied as it doubles, so each entry is charged three times over.
const ENTRY_BYTES: usize = 3 * size_of::<SortEntry>();
/// The split of the memory between rows and index is not known in advance, so the rows' part grows in this many
/// steps.
const GROWTH_STEPS: usize = 32;
/// How many leading bytes of the keys are searched for positions at which all keys agree.
const SEARCHED_BYTES: usize = 64;
/// With fewer rows than this, whole keys are compared, and prefixes are not used.
const MIN_ROWS_FOR_PREFIXES: usize = 32;
/// Sorted rows are scattered over the buffer, so reading one starts to load the row this far after it.
const PREFETCH_DISTANCE: usize = 16;

pub struct SortBuffer {
    bytes: PageBuffer,
    filled: usize,
    /// The highest value that `filled` has had. Those pages are resident.
    peak_filled: usize,
    /// The memory limit for `bytes` and `entries` together.
    memory: usize,
    entries: Vec<SortEntry>,
    peak_entries: usize,
}

#[derive(Clone, Copy)]
struct SortEntry {
    /// During a sort, the key's bytes at the first positions where keys differ. They decide most comparisons
    /// without a cache miss.
    prefix: u64,
    offset: usize,
}

impl SortBuffer {
    pub fn new(memory: usize) -> Self {
        Self {
            bytes: PageBuffer::empty(),
            filled: 0,
            peak_filled: 0,
            memory,
            entries: Vec::new(),
            peak_entries: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn row(&self, position: usize) -> Option<SortRow<'_>> {
        let bytes = &self.bytes[..];
        if let Some(later) = self.entries.get(position.saturating_add(PREFETCH_DISTANCE)) {
            prefetch(bytes, later.offset);
        }
        self.entries.get(position).map(|entry| entry.row(bytes))
    }

    pub fn can_fit(&self, row: SortRow) -> bool {
        let index_bytes = self.peak_entries.max(self.len() + 1) * ENTRY_BYTES;
        self.peak_filled.max(self.filled + row.bytes()) + index_bytes <= self.memory
    }

    /// Adds a row, which must fit unless it is the only one.
    pub fn push(&mut self, row: SortRow) {
        let end = self.filled + row.bytes();
        if end > self.bytes.len() {
            self.bytes.resize(end.next_multiple_of((self.memory / GROWTH_STEPS).max(1)));
        }
        self.entries.push(SortEntry { prefix: 0, offset: self.filled });
        for part in [&row.header(), row.key, row.payload] {
            self.bytes[self.filled..][..part.len()].copy_from_slice(part);
            self.filled += part.len();
        }
        self.peak_filled = self.peak_filled.max(self.filled);
        self.peak_entries = self.peak_entries.max(self.len());
    }

    /// Sorts the rows, and keeps the first `limit`.
    pub fn sort(&mut self, limit: usize) {
        let bytes = &self.bytes[..];
        if limit < self.entries.len() {
            set_prefixes(bytes, &mut self.entries);
            let order = |a: &SortEntry, b: &SortEntry| {
                a.prefix.cmp(&b.prefix).then_with(|| a.row(bytes).cmp(&b.row(bytes)))
            };
            self.entries.select_nth_unstable_by(limit, order);
            self.entries.truncate(limit);
        }
        sort_entries(bytes, &mut self.entries);
    }

    /// Reclaims the space of dropped rows. The rows are no longer sorted afterwards.
    pub fn compact(&mut self) {
        self.entries.sort_unstable_by_key(|entry| entry.offset);
        self.filled = 0;
        for entry in &mut self.entries {
            let bytes = SortRow::at(&self.bytes[entry.offset..]).bytes();
            self.bytes.copy_within(entry.offset..entry.offset + bytes, self.filled);
            entry.offset = self.filled;
            self.filled += bytes;
        }
    }
}

impl SortEntry {
    fn row<'a>(&self, bytes: &'a [u8]) -> SortRow<'a> {
        SortRow::at(&bytes[self.offset..])
    }
}

/// Sorts by prefix alone, which needs no branches, and then sorts each run of equal prefixes by its later bytes.
fn sort_entries(bytes: &[u8], entries: &mut [SortEntry]) {
    set_prefixes(bytes, entries);
    entries.sort_unstable_by_key(|entry| entry.prefix);
    let worth_prefixes = MIN_ROWS_FOR_PREFIXES..entries.len();
    for ties in entries.chunk_by_mut(|a, b| a.prefix == b.prefix).filter(|ties| ties.len() > 1) {
        if worth_prefixes.contains(&ties.len()) {
            sort_entries(bytes, ties);
        } else {
            ties.sort_unstable_by_key(|entry| entry.row(bytes));
        }
    }
}

/// Most bytes of a sort key, such as NULL markers and the high bytes of numbers, are the same in every row, so the
/// prefixes skip those.
fn set_prefixes(bytes: &[u8], entries: &mut [SortEntry]) {
    let Some(first) = entries.first().map(|entry| entry.row(bytes).key) else { return };
    let mut differences = [0; SEARCHED_BYTES];
    let mut min_len = usize::MAX;
    for key in entries.iter().map(|entry| entry.row(bytes).key) {
        differences.iter_mut().zip(first.iter().zip(key)).for_each(|(bits, (a, b))| *bits |= a ^ b);
        min_len = min_len.min(key.len());
    }
    let differs = |&at: &usize| at >= min_len || differences.get(at) != Some(&0);
    let positions: Vec<usize> = (0..).filter(differs).take(size_of::<u64>()).collect();
    for entry in entries {
        let key = entry.row(bytes).key;
        entry.prefix =
            positions.iter().fold(0, |prefix, &at| prefix << 8 | u64::from(*key.get(at).unwrap_or(&0)));
    }
}
