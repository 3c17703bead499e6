//! How long a worker that has been asked to stop waits to be let go.

use std::time::Duration;

use crate::message::Stopping;

/// Once its grace is over, time for the leader to hear so and to tell the others.
const LAST_WORDS: Duration = Duration::from_secs(1);
/// Longer than a handover. Past it there is no leader to wait for, as when the whole cluster is stopping.
const LONGEST_UNHEARD: Duration = Duration::from_secs(3);

pub(super) struct Stop {
    grace_ends: Duration,
    /// When it gives up on finding a leader to report to.
    alone_at: Duration,
    was_let_go: bool,
}

impl Stop {
    pub fn new(now: Duration) -> Self {
        Self { grace_ends: Duration::MAX, alone_at: now + LONGEST_UNHEARD, was_let_go: false }
    }

    pub fn shorten(&mut self, now: Duration, grace: Duration) {
        self.grace_ends = self.grace_ends.min(now.saturating_add(grace));
    }

    /// What to tell the leader, in a report that goes now.
    pub fn report(&mut self, now: Duration) -> Stopping {
        self.alone_at = now + LONGEST_UNHEARD;
        if now < self.grace_ends { Stopping::WhenSpared } else { Stopping::Now }
    }

    pub fn let_go(&mut self) {
        self.was_let_go = true;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.was_let_go || now >= self.alone_at.min(self.grace_ends.saturating_add(LAST_WORDS))
    }
}
