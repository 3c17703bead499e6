//! A token bucket that limits the rate of a worker's data in one direction.
//!
//! A connection acquires bytes before it transfers them, one slice at a time, in first-come order. All connections
//! therefore share the rate evenly, and together never exceed it. A small message is counted too, but skips a short
//! queue, as it would on a link with fair queueing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_types::ByteCount;
use tokio::time::{Instant, sleep_until};

/// The bucket holds this much unused time, which compensates for timers that fire late.
const BURST: Duration = Duration::from_millis(20);
/// A request involves several such messages, each of which would otherwise wait behind a slice of every transfer.
const SMALL_MESSAGE_BYTES: usize = 512;
const MAX_SKIPPED_WAIT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct RateLimiter {
    bytes_per_s: u64,
    /// The time at which all acquired bytes have been used up at the limited rate.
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

/// Counts one connection's bytes in one direction, and applies the [`RateLimiter`] if there is one.
#[derive(Debug)]
pub(crate) struct TrafficMeter {
    limiter: Option<Arc<RateLimiter>>,
    credit: usize,
    /// The total of all data connections in this direction. It is `None` for a control connection.
    total: Option<Arc<AtomicU64>>,
}

impl TrafficMeter {
    pub fn new(limiter: Option<Arc<RateLimiter>>, total: Option<Arc<AtomicU64>>) -> Self {
        Self { limiter, credit: 0, total }
    }

    /// Waits until some of the wanted bytes may be transferred. It returns their number and the time that it
    /// waited.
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
