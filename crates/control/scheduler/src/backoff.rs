//! Exponential backoff, for tasks and for workers that fail.

use std::time::Duration;

const MIN_BACKOFF: Duration = Duration::from_millis(25);
pub const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Returns the delay that follows this many earlier failures.
pub fn backoff(failures: usize) -> Duration {
    MAX_BACKOFF.min(MIN_BACKOFF * (1 << failures.min(16)))
}
