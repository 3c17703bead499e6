//! The worker's side of a graceful shutdown, which decides how long it waits for the leader to release it.

use std::time::Duration;

use crate::message::ShutdownUrgency;

/// After the grace period, this gives the leader time to receive a last heartbeat and tell the other workers.
const FINAL_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// This is longer than a leadership transfer. After it there is no leader to wait for, as when the whole
/// cluster stops.
const NO_LEADER_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Stop {
    grace_ends: Duration,
    /// When the worker stops waiting for a leader to appear.
    no_leader_deadline: Duration,
    is_acknowledged: bool,
}

impl Stop {
    pub fn new(now: Duration) -> Self {
        Self {
            grace_ends: Duration::MAX,
            no_leader_deadline: now + NO_LEADER_TIMEOUT,
            is_acknowledged: false,
        }
    }

    pub fn shorten(&mut self, now: Duration, grace: Duration) {
        self.grace_ends = self.grace_ends.min(now.saturating_add(grace));
    }

    /// Returns the urgency to put in a heartbeat that is being sent now.
    pub fn report(&mut self, now: Duration) -> ShutdownUrgency {
        self.no_leader_deadline = now + NO_LEADER_TIMEOUT;
        if now < self.grace_ends { ShutdownUrgency::WhenIdle } else { ShutdownUrgency::Now }
    }

    pub fn acknowledge(&mut self) {
        self.is_acknowledged = true;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.is_acknowledged
            || now >= self.no_leader_deadline.min(self.grace_ends.saturating_add(FINAL_HEARTBEAT_TIMEOUT))
    }
}
