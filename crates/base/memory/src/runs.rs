//! The division of a worker's memory for runs. `tidewater_run::RunMemory` explains how that memory is used.

/// Divides [`WorkerBudget::runs`](crate::WorkerBudget::runs).
#[derive(Clone, Copy, Debug)]
pub struct RunBudget {
    bytes: usize,
}

impl RunBudget {
    /// Blocks are stored in pages of this size. The last page of each bucket of a stage is partly empty.
    pub const PAGE_BYTES: usize = 4 << 10;
    /// The size of the index entry that locates one spill's blocks in one bucket.
    pub const INDEX_BYTES_PER_BLOCK: usize = 16;

    pub fn new(bytes: usize) -> Self {
        Self { bytes }
    }

    /// Returns the size of the buffer through which blocks are evicted to disk.
    pub fn write_buffer(self) -> usize {
        (self.bytes / 16).clamp(Self::PAGE_BYTES, 4 << 20)
    }

    /// Returns the bytes that blocks and indexes share. The write buffer and the lists of pages take the rest.
    pub fn pool(self) -> usize {
        self.bytes.saturating_sub(self.write_buffer() + self.bytes / 256)
    }

    pub fn max_indexes(self) -> usize {
        self.bytes / 2
    }

    /// Returns the bytes that one eviction writes. A writer that finds the memory full waits for one eviction.
    pub fn eviction_batch(self) -> usize {
        (self.bytes / 64).clamp((self.bytes / 2).min(4 << 20), 64 << 20)
    }

    /// Returns how much of `limit` to keep free, so that the `expected` bytes of the next spills need not wait for an eviction.
    pub fn headroom(limit: usize, expected: usize) -> usize {
        expected.clamp(limit / 64, limit / 2)
    }

    /// Decides whether a spill goes to a pool that has `free` of `limit` bytes left. Otherwise its task writes it
    /// to disk.
    ///
    /// A spill that does not fit is worth evicting other blocks for if merging it in memory makes later reads at
    /// least four times larger, and if the partly empty pages of its buckets waste little.
    pub fn admits(limit: usize, free: usize, spill: usize, buckets: usize) -> bool {
        let last_pages = buckets * Self::PAGE_BYTES;
        spill + last_pages <= free || (spill <= limit / 2 && last_pages <= limit / 4)
    }

    /// Estimates for the planner how large the read of one bucket is, on a worker that holds `spills` spills of
    /// `spill` bytes each.
    pub fn read_size(self, spills: f64, spill: f64, buckets: f64) -> f64 {
        let indexes = (spills * buckets * Self::INDEX_BYTES_PER_BLOCK as f64) as usize;
        let limit = self.pool().saturating_sub(indexes);
        let are_merged =
            indexes <= self.max_indexes() && Self::admits(limit, 0, spill as usize, buckets as usize);
        (if are_merged { (2.0 * limit as f64).min(spills * spill).max(spill) } else { spill }) / buckets
    }
}
