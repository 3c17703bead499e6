//! Makes the leader of a large cluster take its messages in batches, as a network card coalesces interrupts.
//!
//! Heartbeats arrive evenly spread, so each would wake the control thread by itself. Waking up, with cold caches, costs
//! more than the heartbeat does.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// A smaller cluster's leader has processor time to spare, and its short queries would notice the delay.
const MIN_WORKERS: u32 = 1024;
const DELAY_PER_WORKER: Duration = Duration::from_micros(3);
const MAX_DELAY: Duration = Duration::from_millis(8);

static WORKERS: AtomicU32 = AtomicU32::new(0);

pub(crate) fn set_worker_count(workers: usize) {
    WORKERS.store(workers as u32, Relaxed);
}

/// The control thread calls this when it has nothing left to do.
pub(crate) fn delay_next_poll() {
    let workers = WORKERS.load(Relaxed);
    if workers >= MIN_WORKERS {
        std::thread::sleep((DELAY_PER_WORKER * workers).min(MAX_DELAY));
    }
}
