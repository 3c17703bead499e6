//! Keeps slow peers from holding shared resources, and noisy peers from flooding the log.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// The time for which a peer may hold a resource that others are waiting for.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Completes when the grace period has passed and one of these semaphores has no permits. That is always the case
/// while another task waits for it.
pub(crate) async fn grace_expired_under_contention(contended: &[&Semaphore]) {
    sleep(GRACE_PERIOD).await;
    while contended.iter().all(|permits| permits.available_permits() > 0) {
        sleep(GRACE_PERIOD).await;
    }
}

/// Limits the rate of a warning that remote peers can trigger at will.
#[derive(Default)]
pub struct LogThrottle(Mutex<Option<Instant>>);

impl LogThrottle {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    pub fn should_log(&self) -> bool {
        let mut last = self.0.lock();
        let is_due = last.is_none_or(|last| last.elapsed() > LOG_INTERVAL);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}
