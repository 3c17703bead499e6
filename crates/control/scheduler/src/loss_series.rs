//! Whether a job is losing one worker after another, and how fast.

use std::time::Duration;

/// Losses that are closer than this are recovered from together.
const MIN_GAP_BETWEEN_LOSSES: Duration = Duration::from_millis(300);
/// A series of losses is over after this many times its mean gap without one.
const QUIET_GAPS: u32 = 3;

/// The latest losses of workers, as far back as they have followed each other without a long break.
#[derive(Debug, Default)]
pub struct LossSeries {
    count: u32,
    first: Duration,
    last: Duration,
    /// This includes the earlier series.
    pub total: u32,
}

impl LossSeries {
    pub fn record(&mut self, now: Duration) {
        self.total += 1;
        if self.count == 0 || (self.count > 1 && self.expected(now) == 0) {
            *self = Self { count: 1, first: now, last: now, total: self.total };
        } else if now >= self.last + MIN_GAP_BETWEEN_LOSSES {
            self.count += 1;
            self.last = now;
        }
    }

    /// Returns the mean time between the losses, unless the series is over or has only one.
    pub fn mean_gap(&self, now: Duration) -> Option<Duration> {
        let mean_gap = (self.last - self.first).checked_div(self.count.saturating_sub(1))?;
        (now <= self.last + mean_gap * QUIET_GAPS).then_some(mean_gap)
    }

    /// Returns how many more losses to expect.
    pub fn expected(&self, now: Duration) -> u32 {
        self.mean_gap(now).map_or(0, |_| self.count - 1)
    }
}
