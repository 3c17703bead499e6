//! How a worker uses its memory for runs. `tidewater_run::RunMemory` explains the mechanism.

/// Divides [`MemoryPlan::runs`](crate::MemoryPlan::runs).
#[derive(Clone, Copy, Debug)]
pub struct RunBudget {
    bytes: usize,
}

impl RunBudget {
    /// Blocks are kept in pages of this size. Each bucket of a stage has one that is partly empty.
    pub const PAGE_BYTES: usize = 4 << 10;
    /// What it takes to find one spill's blocks in one bucket.
    pub const INDEX_BYTES_PER_BLOCK: usize = 16;

    pub fn new(bytes: usize) -> Self {
        Self { bytes }
    }

    /// The buffer through which blocks are evicted.
    pub fn write_buffer(self) -> usize {
        (self.bytes / 16).clamp(Self::PAGE_BYTES, 4 << 20)
    }

    /// What blocks and indexes share. The rest is the write buffer, and the lists of pages.
    pub fn pool(self) -> usize {
        self.bytes.saturating_sub(self.write_buffer() + self.bytes / 256)
    }

    pub fn max_indexes(self) -> usize {
        self.bytes / 2
    }

    /// What one eviction writes. A writer that finds memory full waits for this much.
    pub fn eviction_batch(self) -> usize {
        (self.bytes / 64).clamp((self.bytes / 2).min(4 << 20), 64 << 20)
    }

    /// What is kept free of `limit` bytes, so that spills of this size seldom wait for an eviction.
    pub fn headroom(limit: usize, spill: usize) -> usize {
        (2 * spill).clamp(limit / 64, limit / 8)
    }

    /// Whether a spill is kept in memory that has `free` of `limit` bytes. If not, its task writes it to disk.
    ///
    /// It is worth evicting other blocks for if merging makes its reads at least four times as large, and its
    /// buckets' partly empty pages waste little.
    pub fn admits(limit: usize, free: usize, spill: usize, buckets: usize) -> bool {
        let last_pages = buckets * Self::PAGE_BYTES;
        spill + last_pages <= free || (spill <= limit / 2 && last_pages <= limit / 4)
    }

    /// For the planner: the size of a read of one bucket, on a worker that holds this many spills of this size.
    pub fn read_size(self, spills: f64, spill: f64, buckets: f64) -> f64 {
        let indexes = (spills * buckets) as usize * Self::INDEX_BYTES_PER_BLOCK;
        let limit = self.pool().saturating_sub(indexes);
        let are_merged =
            indexes <= self.max_indexes() && Self::admits(limit, 0, spill as usize, buckets as usize);
        (if are_merged { (2.0 * limit as f64).min(spills * spill).max(spill) } else { spill }) / buckets
    }
}
