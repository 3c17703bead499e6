//! A limit on the rate of a worker's data, in one direction.
//!
//! Bytes are paid for before they move, a slice at a time, in the order of asking. So however many
//! connections there are, they share the rate evenly and together never get ahead of it. The exception is
//! a small message, which is paid for but need not wait for a short queue, as on a link with fair queueing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_types::ByteCount;
use tokio::time::{Instant, sleep_until};

/// Unused time is kept for this long, which makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(20);
/// A request takes several of these, and each would otherwise wait behind a slice of every transfer.
const SMALL_MESSAGE_BYTES: usize = 512;
const MAX_SKIPPED_WAIT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct RateLimiter {
    bytes_per_s: u64,
    /// When everything that has been paid for may have moved.
    next_free: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(rate: ByteCount) -> Arc<Self> {
        Arc::new(Self { bytes_per_s: rate.0.max(1), next_free: Mutex::new(Instant::now()) })
    }

    async fn acquire(&self, wanted: usize) -> usize {
        let slice = (self.bytes_per_s / 100).clamp(1 << 10, 1 << 20) as usize;
        let bytes = wanted.min(slice);
        let now = Instant::now();
        let due = {
            let mut next_free = self.next_free.lock();
            let start = (*next_free).max(now.checked_sub(BURST).unwrap_or(now));
            *next_free = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
            *next_free
        };
        let may_skip = if wanted <= SMALL_MESSAGE_BYTES { MAX_SKIPPED_WAIT } else { Duration::ZERO };
        if due > now + may_skip {
            sleep_until(due).await;
        }
        bytes
    }
}

/// One connection's account with a [`Pace`], if there is one.
#[derive(Debug)]
pub(crate) struct TrafficMeter {
    limiter: Option<Arc<RateLimiter>>,
    credit: usize,
    /// The bytes of all the data connections in this direction, if this is one of them.
    total: Option<Arc<AtomicU64>>,
}

impl TrafficMeter {
    pub fn new(limiter: Option<Arc<RateLimiter>>, total: Option<Arc<AtomicU64>>) -> Self {
        Self { limiter, credit: 0, total }
    }

    /// Waits until some of the wanted bytes may move, and says how many, and how long it waited.
    pub async fn allow(&mut self, wanted: usize) -> (usize, Duration) {
        let Some(limiter) = &self.limiter else { return (wanted, Duration::ZERO) };
        let asked = Instant::now();
        if self.credit == 0 {
            self.credit = limiter.acquire(wanted).await;
        }
        (wanted.min(self.credit), asked.elapsed())
    }

    pub fn consume(&mut self, bytes: usize) {
        self.credit = self.credit.saturating_sub(bytes);
        if let Some(total) = &self.total {
            total.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }
}
