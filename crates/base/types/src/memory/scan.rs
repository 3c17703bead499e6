//! How a scan divides a map task's [`Shares::input`](crate::Shares::input).

/// With less, a decompressor's window would not fit.
const MIN_BYTES: usize = 6 << 20;
const MAX_BATCH_BYTES: usize = 2 << 20;
const MAX_DECODE_AHEAD_BYTES: usize = 128 << 10;
const MAX_READ_SLAB_BYTES: usize = 16 << 20;
/// A worker whose scans have this much can also spare some page cache.
const MIN_BYTES_FOR_PAGE_CACHE: usize = 32 << 20;

/// These are limits, not a partition: whatever one use leaves is free for the others.
#[derive(Clone, Copy, Debug)]
pub struct ScanBudget {
    pub total: usize,
}

impl ScanBudget {
    pub fn new(bytes: usize) -> Self {
        Self { total: bytes.max(MIN_BYTES) }
    }

    /// What a batch should stay within. It is set aside from the start.
    pub fn batch(self) -> usize {
        (self.total / 10).min(MAX_BATCH_BYTES)
    }

    /// The most for things that could be on disk instead, which are dictionaries and stashed pages.
    pub fn spillable(self) -> usize {
        self.total / 2
    }

    /// The most of that for stashed pages, which cost far less on disk than a dictionary does.
    pub fn buffered_pages(self) -> usize {
        self.total / 4
    }

    /// Pairs of what is kept free for things that cannot spill, and what is read ahead. A scan starts with the
    /// first, and moves to a later one when an allocation is refused.
    pub fn headroom_and_read_ahead(self) -> [(usize, usize); 3] {
        [(self.total / 4, self.total / 5), (self.total / 2, self.total / 8), (self.total - self.batch(), 0)]
    }

    /// The read-ahead of a scan whose decoding needs little memory.
    pub fn read_slab(self) -> usize {
        (self.total / 20 * 9).min(MAX_READ_SLAB_BYTES)
    }

    /// What each column may decode beyond its batch, out of [`Shares::dictionaries`](crate::Shares::dictionaries).
    pub fn decode_ahead(dictionaries: usize, columns: usize) -> usize {
        (dictionaries / 2 / columns.max(1)).min(MAX_DECODE_AHEAD_BYTES)
    }

    pub fn may_use_page_cache(self) -> bool {
        self.total >= MIN_BYTES_FOR_PAGE_CACHE
    }
}
