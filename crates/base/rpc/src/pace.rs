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
pub(crate) struct Pace {
    bytes_per_s: u64,
    /// When everything that has been paid for may have moved.
    paid_until: Mutex<Instant>,
}

impl Pace {
    pub fn new(rate: ByteCount) -> Arc<Self> {
        Arc::new(Self { bytes_per_s: rate.0.max(1), paid_until: Mutex::new(Instant::now()) })
    }

    async fn pay(&self, wanted: usize) -> usize {
        let slice = (self.bytes_per_s / 100).clamp(1 << 10, 1 << 20) as usize;
        let bytes = wanted.min(slice);
        let now = Instant::now();
        let due = {
            let mut paid_until = self.paid_until.lock();
            let start = (*paid_until).max(now.checked_sub(BURST).unwrap_or(now));
            *paid_until = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
            *paid_until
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
pub(crate) struct Meter {
    pace: Option<Arc<Pace>>,
    credit: usize,
    /// The bytes of all the data connections in this direction, if this is one of them.
    total: Option<Arc<AtomicU64>>,
}

impl Meter {
    pub fn new(pace: Option<Arc<Pace>>, total: Option<Arc<AtomicU64>>) -> Self {
        Self { pace, credit: 0, total }
    }

    /// Waits until some of the wanted bytes may move, and says how many, and how long it waited.
    pub async fn allow(&mut self, wanted: usize) -> (usize, Duration) {
        let Some(pace) = &self.pace else { return (wanted, Duration::ZERO) };
        let asked = Instant::now();
        if self.credit == 0 {
            self.credit = pace.pay(wanted).await;
        }
        (wanted.min(self.credit), asked.elapsed())
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit = self.credit.saturating_sub(bytes);
        if let Some(total) = &self.total {
            total.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }
}
