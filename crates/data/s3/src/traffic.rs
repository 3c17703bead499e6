//! Counts what this process reads from stores, for a job's report.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_types::{ByteCount, StoreTraffic};

static REQUESTS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_request() {
    REQUESTS.fetch_add(1, Relaxed);
}

pub(crate) fn count_bytes(bytes: usize) {
    BYTES.fetch_add(bytes as u64, Relaxed);
}

/// Returns the traffic since the last call.
pub fn take_traffic() -> StoreTraffic {
    StoreTraffic { requests: REQUESTS.swap(0, Relaxed), bytes: ByteCount(BYTES.swap(0, Relaxed)) }
}
