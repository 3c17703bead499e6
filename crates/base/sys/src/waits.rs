//! What this process has waited for while it moved shuffle data. A worker logs the totals after each attempt, and
//! `bench/timeline.py` adds them up.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// Requests overlap, so only the waits of a slot add up to a share of its time.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// A slot waits for the sizes of its input.
    Sizes,
    /// A slot waits for a transfer, and has no buffer with which to request another.
    Window,
    /// A slot waits for a transfer, and has nothing left to request.
    LastTransfers,
    /// A request waits for a new connection.
    Connection,
    /// A request waits for its first byte. That includes the wait for a connection.
    Answer,
    /// A request waits for the rest of its bytes.
    Body,
    /// A source waits for a buffer to read a chunk into.
    SourceBuffer,
    /// A source reads a chunk.
    SourceDisk,
    /// A source waits until its socket has taken a chunk.
    SourceLink,
}

/// The number of waits of each kind, and their microseconds.
static TOTALS: [[AtomicU64; 2]; Wait::ALL.len()] =
    [const { [const { AtomicU64::new(0) }; 2] }; Wait::ALL.len()];

impl Wait {
    const ALL: [Self; 9] = [
        Self::Sizes,
        Self::Window,
        Self::LastTransfers,
        Self::Connection,
        Self::Answer,
        Self::Body,
        Self::SourceBuffer,
        Self::SourceDisk,
        Self::SourceLink,
    ];

    /// The wait lasts until the timer is dropped.
    #[must_use]
    pub fn start(self) -> WaitTimer {
        WaitTimer(self, Instant::now())
    }

    pub async fn time<T>(self, work: impl Future<Output = T>) -> T {
        let _timer = self.start();
        work.await
    }
}

pub struct WaitTimer(Wait, Instant);

impl Drop for WaitTimer {
    fn drop(&mut self) {
        let [count, micros] = &TOTALS[self.0 as usize];
        count.fetch_add(1, Relaxed);
        micros.fetch_add(self.1.elapsed().as_micros() as u64, Relaxed);
    }
}

/// The waits that have ended since the last [`Waits::take`]. Each kind is shown as `KIND=COUNT/MICROSECONDS`.
pub struct Waits([[u64; 2]; Wait::ALL.len()]);

impl Waits {
    pub fn take() -> Self {
        Self(TOTALS.each_ref().map(|kind| kind.each_ref().map(|total| total.swap(0, Relaxed))))
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut seen = Wait::ALL.iter().zip(self.0).filter(|(_, [count, _])| *count > 0);
        seen.try_for_each(|(kind, [count, micros])| write!(f, "{kind:?}={count}/{micros} "))
    }
}
