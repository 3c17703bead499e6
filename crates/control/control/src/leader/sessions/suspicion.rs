//! The first stage of failure detection. A worker that has been silent for a short time becomes a *suspect*, and jobs
//! start to redo its work before it is declared dead.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::WorkerId;

/// After this much silence, jobs start to redo a worker's tasks. Unlike a declared death, that is cheap to
/// undo.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// If more than one worker in this many is late at once, the leader or the network is the more likely cause.
const WORKERS_PER_LATE_WORKER: usize = 16;
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
/// After a wrong suspicion, no worker is suspected for this long.
const SUSPICION_COOLDOWN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::leader) struct Suspects {
    workers: BTreeSet<WorkerId>,
    cooldown_until: Duration,
}

impl Suspects {
    pub fn contains(&self, worker: WorkerId) -> bool {
        self.workers.contains(&worker)
    }

    pub fn iter(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().copied()
    }

    pub(super) fn remove(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }

    /// Updates the suspects, and returns those that are no longer silent. `silences` says how long each ready worker
    /// has been silent.
    pub(super) fn review(
        &mut self,
        silences: impl Iterator<Item = (WorkerId, Duration)> + Clone,
        session_count: usize,
        now: Duration,
    ) -> Vec<WorkerId> {
        let silent_for = |time| silences.clone().filter(move |&(_, silence)| silence >= time);
        let silent: BTreeSet<_> = silent_for(SUSPICION_TIMEOUT).map(|(worker, _)| worker).collect();
        let cleared: Vec<_> = self.workers.extract_if(.., |worker| !silent.contains(worker)).collect();
        for worker in &cleared {
            tracing::info!(%worker, "was wrongly suspected");
            self.cooldown_until = now + SUSPICION_COOLDOWN;
        }
        let are_few = silent_for(LATE_HEARTBEAT).count() <= session_count.div_ceil(WORKERS_PER_LATE_WORKER);
        if are_few && now >= self.cooldown_until {
            for worker in silent.difference(&self.workers) {
                tracing::info!(%worker, "is suspected");
            }
            self.workers = silent;
        }
        cleared
    }
}
