//! Whether a job is losing one worker after another, and how fast.

use std::time::Duration;

/// Losses that are closer than this are recovered from together.
const MIN_GAP_BETWEEN_LOSSES: Duration = Duration::from_millis(300);
/// A series of losses is over after this many times its mean gap without one.
const QUIET_GAPS: u32 = 3;
/// Two losses may be chance.
const MIN_STEADY_LOSSES: u32 = 3;
/// However slow a series is, its losses are no longer steady after this long without one.
const MAX_STEADY_GAP: Duration = Duration::from_secs(300);

/// The latest losses of workers, as far back as they have followed each other without a long break.
#[derive(Debug, Default)]
pub struct LossSeries {
    count: u32,
    first: Duration,
    last: Duration,
    /// This includes the earlier series.
    pub total: u32,
    /// By how much `first` and `last` are ahead of the leader's clock.
    lead: Duration,
}

impl LossSeries {
    pub fn record(&mut self, now: Duration) {
        self.record_at(now + self.lead);
    }

    fn record_at(&mut self, now: Duration) {
        self.total += 1;
        if self.count == 0 || (self.count > 1 && self.mean_gap_at(now).is_none()) {
            *self = Self { count: 1, first: now, last: now, ..*self };
        } else if now >= self.last + MIN_GAP_BETWEEN_LOSSES {
            self.count += 1;
            self.last = now;
        }
    }

    /// Begins with the losses that earlier leaders saw this long ago. This leader's clock may be younger than they are.
    pub fn inherit(&mut self, mut ages: Vec<Duration>, now: Duration) {
        ages.sort_unstable_by(|a, b| b.cmp(a));
        self.lead = ages.first().copied().unwrap_or_default();
        ages.into_iter().for_each(|age| self.record_at(now + self.lead - age));
    }

    /// Returns the mean time between the losses, unless the series is over or has only one.
    pub fn mean_gap(&self, now: Duration) -> Option<Duration> {
        self.mean_gap_at(now + self.lead)
    }

    fn mean_gap_at(&self, now: Duration) -> Option<Duration> {
        let mean_gap = (self.last - self.first).checked_div(self.count.saturating_sub(1))?;
        (now <= self.last + mean_gap * QUIET_GAPS).then_some(mean_gap)
    }

    /// Whether the losses are many and recent enough to be worth making other jobs wait.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.count >= MIN_STEADY_LOSSES
            && self.mean_gap(now).is_some()
            && now + self.lead <= self.last + MAX_STEADY_GAP
    }

    /// Returns how many more losses to expect.
    pub fn expected(&self, now: Duration) -> u32 {
        self.mean_gap(now).map_or(0, |_| self.count - 1)
    }
}

#[test]
fn losses_are_steady_from_the_third_until_a_bounded_time_after_the_last() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    let mut series = LossSeries::default();
    let steady_after = [0, 20, 40].map(|at| {
        series.record(minutes(at));
        series.is_steady(minutes(at + 1))
    });
    assert_eq!(steady_after, [false, false, true]);
    assert!(!series.is_steady(minutes(46)));
}

#[test]
fn a_new_leader_continues_the_series_of_the_last() {
    let mut series = LossSeries::default();
    series.inherit([10, 30, 20].map(Duration::from_secs).into(), Duration::from_secs(1));
    assert_eq!((series.total, series.expected(Duration::from_secs(2))), (3, 2));
    assert_eq!(series.expected(Duration::from_secs(22)), 0);
}
