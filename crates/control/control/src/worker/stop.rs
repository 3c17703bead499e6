//! How long a worker that has been asked to stop waits to be let go.

use std::time::Duration;

use crate::message::ShutdownUrgency;

/// Once its grace is over, time for the leader to hear so and to tell the others.
const FINAL_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a handover. Past it there is no leader to wait for, as when the whole cluster is stopping.
const NO_LEADER_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Stop {
    grace_ends: Duration,
    /// When it gives up on finding a leader to report to.
    no_leader_deadline: Duration,
    is_acknowledged: bool,
}

impl Stop {
    pub fn new(now: Duration) -> Self {
        Self { grace_ends: Duration::MAX, no_leader_deadline: now + NO_LEADER_TIMEOUT, is_acknowledged: false }
    }

    pub fn shorten(&mut self, now: Duration, grace: Duration) {
        self.grace_ends = self.grace_ends.min(now.saturating_add(grace));
    }

    /// What to tell the leader, in a report that goes now.
    pub fn report(&mut self, now: Duration) -> ShutdownUrgency {
        self.no_leader_deadline = now + NO_LEADER_TIMEOUT;
        if now < self.grace_ends { ShutdownUrgency::WhenIdle } else { ShutdownUrgency::Now }
    }

    pub fn acknowledge(&mut self) {
        self.is_acknowledged = true;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.is_acknowledged || now >= self.no_leader_deadline.min(self.grace_ends.saturating_add(FINAL_HEARTBEAT_TIMEOUT))
    }
}
