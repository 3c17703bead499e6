//! Detecting an input that is over its task's limit, without asking for all the sizes first.

use tidewater_types::ByteCount;

/// Projects the size of a whole input from the sources that have answered so far.
pub struct SizeProjection {
    pub limit: ByteCount,
    runs: usize,
    runs_seen: usize,
    bytes_seen: u64,
}

impl SizeProjection {
    /// Runs differ in size, so the sources that have answered count as at least this share of them.
    const MIN_SHARE_SEEN: f64 = 0.25;

    pub fn new(limit: ByteCount, runs: usize) -> Self {
        Self { limit, runs, runs_seen: 0, bytes_seen: 0 }
    }

    pub fn add_source(&mut self, runs: usize, bytes: u64) {
        self.runs_seen += runs;
        self.bytes_seen = self.bytes_seen.saturating_add(bytes);
    }

    pub fn is_over_limit(&self) -> bool {
        let share_seen = (self.runs_seen as f64 / self.runs.max(1) as f64).clamp(Self::MIN_SHARE_SEEN, 1.0);
        self.bytes_seen as f64 > self.limit.0 as f64 * share_seen
    }
}
