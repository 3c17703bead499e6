//! Telling a worker's silence from the congestion of the leader's own link.
//!
//! A worker that dies does not delay the others. So if a death is due while most of the other workers have been late
//! too, the leader cannot judge it, and gives way. Its successor hears the worker if it is alive. If several leaders
//! in a row have not lasted, every link may be congested, so the leader stays and waits longer for the worker.

use std::time::Duration;

use tidewater_types::WorkerId;

use super::BACKLOG_SLOWDOWN;
use super::liveness::DEATH_TIMEOUT;
use super::suspicion::SUSPICION_TIMEOUT;

/// A worker that is this late may be dying too, and so says nothing about the leader's link.
const OVERDUE_DELAY: Duration = Duration::from_secs(2);
/// How long a worker counts as late after it was.
const LATENESS_RETENTION: Duration = Duration::from_secs(5);
/// A transfer of the leadership has to cross the congested link. If it takes this long, the leader steps down without
/// one, so that it never shows a silent worker as alive for 5 s.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a leader that cannot give way lets a worker be silent while most are late. It is the bound for a leader that is behind.
const CONGESTED_DEATH_TIMEOUT: Duration = DEATH_TIMEOUT.saturating_mul(BACKLOG_SLOWDOWN);

/// How late one worker's heartbeats or acknowledgements are.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    delay: Duration,
    last_late_at: Option<Duration>,
}

#[derive(Default)]
pub(in crate::leader) struct Congestion {
    /// Whether a death is due while most workers are late.
    is_congested: bool,
    giving_way_since: Option<Duration>,
}

impl Lateness {
    pub fn record(&mut self, delay: Duration, now: Duration) {
        self.delay = delay;
        if self.is_late() {
            self.last_late_at = Some(now);
        }
    }

    pub fn is_late(self) -> bool {
        self.delay >= SUSPICION_TIMEOUT
    }

    pub fn is_death_due(self) -> bool {
        self.delay >= DEATH_TIMEOUT
    }
}

impl Congestion {
    /// `others` has an item for each session but the leader's own.
    pub(super) fn review(
        &mut self,
        others: impl Iterator<Item = (WorkerId, Lateness)> + Clone,
        may_give_way: bool,
        now: Duration,
    ) {
        // Any share of the elastic workers may vanish at once, so only the members say something about the link.
        let members = others.clone().filter(|(worker, _)| !worker.is_elastic()).map(|(_, lateness)| lateness);
        self.is_congested =
            others.clone().any(|(_, lateness)| lateness.is_death_due()) && are_most_late(members, now);
        let gives_way = self.is_congested && may_give_way;
        if gives_way && self.giving_way_since.is_none() {
            tracing::warn!("most workers are late, so this leader's link may be congested, and it gives way");
        }
        self.giving_way_since = gives_way.then(|| self.giving_way_since.unwrap_or(now));
    }

    pub(super) fn is_dead(&self, worker: Lateness) -> bool {
        let timeout = if self.is_congested { CONGESTED_DEATH_TIMEOUT } else { DEATH_TIMEOUT };
        worker.delay >= timeout && !self.is_giving_way()
    }

    /// Whether the leader must transfer its leadership, and declare no death meanwhile.
    pub fn is_giving_way(&self) -> bool {
        self.giving_way_since.is_some()
    }

    pub fn must_step_down(&self, now: Duration) -> bool {
        self.giving_way_since.is_some_and(|since| now >= since + TRANSFER_TIMEOUT)
    }
}

/// No fault of a minority makes this true.
fn are_most_late(others: impl Iterator<Item = Lateness> + Clone, now: Duration) -> bool {
    let overdue = others.clone().filter(|it| it.delay >= OVERDUE_DELAY).count();
    let heard = others.clone().count() - overdue;
    let punctual = others.filter(|it| it.last_late_at.is_none_or(|at| now >= at + LATENESS_RETENTION));
    2 * punctual.count() < heard || heard + 1 < overdue
}
