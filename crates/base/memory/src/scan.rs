//! The division of a map task's [input budget](crate::OperatorBudgets::input) within a scan.

/// A smaller budget could not hold a decompressor's window.
const MIN_BYTES: usize = 6 << 20;
const MAX_BATCH_BYTES: usize = 2 << 20;
const MAX_DECODE_AHEAD_BYTES: usize = 128 << 10;
const MAX_READ_SLAB_BYTES: usize = 16 << 20;
/// A worker whose scans have at least this budget can also afford some page cache.
const MIN_BYTES_FOR_PAGE_CACHE: usize = 32 << 20;

/// Limits on a scan's uses of memory. They overlap, so memory that one use leaves free is available to the others.
#[derive(Clone, Copy, Debug)]
pub struct ScanBudget {
    pub total: usize,
}

impl ScanBudget {
    pub fn new(bytes: usize) -> Self {
        Self { total: bytes.max(MIN_BYTES) }
    }

    /// Returns the target size of a batch, which is reserved when the scan starts.
    pub fn batch(self) -> usize {
        (self.total / 10).min(MAX_BATCH_BYTES)
    }

    /// Returns the limit for data that could be spilled instead: dictionaries and buffered pages.
    pub fn spillable(self) -> usize {
        self.total / 2
    }

    /// Returns the part of that limit for buffered pages, which are far cheaper to spill than a dictionary.
    pub fn buffered_pages(self) -> usize {
        self.total / 4
    }

    /// Returns pairs of the headroom for data that cannot spill and the size of the read-ahead. A scan starts with
    /// the first pair, and moves to the next when an allocation is refused.
    pub fn headroom_and_read_ahead(self) -> [(usize, usize); 3] {
        [(self.total / 4, self.total / 5), (self.total / 2, self.total / 8), (self.total - self.batch(), 0)]
    }

    /// Returns the read-ahead size of a scan whose decoders need little memory.
    pub fn read_slab(self) -> usize {
        (self.total / 20 * 9).min(MAX_READ_SLAB_BYTES)
    }

    /// Returns how far each column may decode beyond its batch. The bytes come out of [the dictionaries'
    /// budget](crate::OperatorBudgets::dictionaries).
    pub fn decode_ahead(dictionaries: usize, columns: usize) -> usize {
        (dictionaries / 2 / columns.max(1)).min(MAX_DECODE_AHEAD_BYTES)
    }

    pub fn may_use_page_cache(self) -> bool {
        self.total >= MIN_BYTES_FOR_PAGE_CACHE
    }
}
