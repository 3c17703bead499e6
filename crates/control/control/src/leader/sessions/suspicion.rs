//! The first stage of failure detection. A worker that has been silent for a short time becomes a *suspect*, and jobs
//! start to redo its work before it is declared dead.
//!
//! Every task that reads from a lost worker stands still until it is suspected. So busy workers send heartbeats as often as
//! the leader can afford, and are suspected after missing a few.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::WorkerId;

/// After at most this much silence, jobs start to redo a worker's tasks. Unlike a declared death, that is cheap to
/// undo.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// A worker is suspected sooner if it has missed this many heartbeats, and this much more time has passed.
const MISSED_HEARTBEATS: u32 = 3;
const DELIVERY_TIME: Duration = Duration::from_millis(200);
/// Busy workers send about this many heartbeats a second together, within these limits on their interval.
const HEARTBEATS_PER_SECOND: u32 = 2000;
const MIN_BUSY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(300);
/// If more than one worker in this many is late at once, the leader or the network is the more likely cause.
const WORKERS_PER_LATE_WORKER: usize = 3;
/// A worker is late after this share of the silence that makes it a suspect.
const LATE_SHARE: f64 = 0.7;
/// After a wrong suspicion, workers are suspected only at the full timeout for this long.
const PATIENCE: Duration = Duration::from_secs(300);
/// If even the full timeout was too short, no worker is suspected for this long.
const SUSPICION_COOLDOWN: Duration = Duration::from_secs(10);

pub(in crate::leader) fn busy_heartbeat_interval(workers: usize) -> Duration {
    (Duration::from_secs(workers as u64) / HEARTBEATS_PER_SECOND).clamp(MIN_BUSY_INTERVAL, MAX_BUSY_INTERVAL)
}

/// The time since a worker's last heartbeat, and the time within which it meant to send the next.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    pub worker: WorkerId,
    pub lasted: Duration,
    pub interval: Duration,
    /// Whether it has also refused a peer's connections. One late heartbeat is then enough.
    pub has_refused: bool,
}

#[derive(Default)]
pub(in crate::leader) struct Suspects {
    /// Each suspect, and how long it had been silent at the last review.
    workers: BTreeMap<WorkerId, Duration>,
    patient_until: Duration,
    cooldown_until: Duration,
}

impl Suspects {
    pub fn contains(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker)
    }

    /// Returns each suspect, and whether it has been silent for the full timeout.
    pub fn iter(&self) -> impl Iterator<Item = (WorkerId, bool)> {
        self.workers.iter().map(|(&worker, &lasted)| (worker, lasted >= SUSPICION_TIMEOUT))
    }

    pub(super) fn remove(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }

    /// Updates the suspects, and returns those that are no longer silent. `silences` says how long each ready worker
    /// has been silent.
    pub(super) fn review(
        &mut self,
        silences: impl Iterator<Item = Silence> + Clone,
        session_count: usize,
        now: Duration,
    ) -> Vec<WorkerId> {
        let is_patient = now < self.patient_until;
        let timeout = |silence: &Silence| match is_patient {
            true => SUSPICION_TIMEOUT,
            false if silence.has_refused => silence.interval * 3 / 2,
            false => SUSPICION_TIMEOUT.min(silence.interval * MISSED_HEARTBEATS + DELIVERY_TIME),
        };
        let is_still_silent =
            |it: &Silence| self.workers.get(&it.worker).is_some_and(|&before| it.lasted >= before);
        let silent = silences.clone().filter(|it| it.lasted >= timeout(it) || is_still_silent(it));
        let mut silent = BTreeMap::from_iter(silent.map(|it| (it.worker, it.lasted)));
        let mut cleared = Vec::new();
        for (&worker, &lasted) in self.workers.iter().filter(|(worker, _)| !silent.contains_key(worker)) {
            tracing::info!(%worker, "was wrongly suspected");
            cleared.push(worker);
            self.patient_until = now + PATIENCE;
            if lasted >= SUSPICION_TIMEOUT {
                self.cooldown_until = now + SUSPICION_COOLDOWN;
            }
        }
        let late = silences.filter(|it| it.lasted >= timeout(it).mul_f64(LATE_SHARE)).count();
        if late > session_count.div_ceil(WORKERS_PER_LATE_WORKER) || now < self.cooldown_until {
            silent.retain(|worker, _| self.workers.contains_key(worker));
        }
        for worker in silent.keys().filter(|worker| !self.workers.contains_key(worker)) {
            tracing::info!(%worker, "is suspected");
        }
        self.workers = silent;
        cleared
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reviews nine busy workers, of which the first few are silent, and returns how many are then suspected.
    fn review(suspects: &mut Suspects, silent: u64, silent_ms: u64, now_s: u64) -> usize {
        let silence = move |id| Silence {
            worker: WorkerId(id),
            lasted: Duration::from_millis(if id < silent { silent_ms } else { 50 }),
            interval: busy_heartbeat_interval(9),
            has_refused: false,
        };
        suspects.review((0..9).map(silence), 9, Duration::from_secs(now_s));
        suspects.iter().count()
    }

    #[test]
    fn each_wrong_suspicion_makes_the_leader_more_patient() {
        let mut suspects = Suspects::default();
        let steps = [(400, 0), (500, 1), (0, 0), (900, 0), (1000, 1), (0, 0), (2000, 0)];
        for (now_s, (silent_ms, suspected)) in (0..).zip(steps) {
            assert_eq!(review(&mut suspects, 1, silent_ms, now_s), suspected, "at {now_s} s");
        }
    }

    #[test]
    fn a_worker_that_refuses_connections_is_suspected_once_a_heartbeat_is_late() {
        for (silent_ms, suspected) in [(100, 0), (200, 1)] {
            let mut suspects = Suspects::default();
            let lasted = Duration::from_millis(silent_ms);
            let silence =
                Silence { worker: WorkerId(1), lasted, interval: MIN_BUSY_INTERVAL, has_refused: true };
            suspects.review([silence].into_iter(), 9, Duration::ZERO);
            assert_eq!(suspects.iter().count(), suspected);
        }
    }

    #[test]
    fn at_most_a_third_of_the_workers_are_suspected() {
        assert_eq!(review(&mut Suspects::default(), 3, 600, 0), 3);
        assert_eq!(review(&mut Suspects::default(), 4, 600, 0), 0);
    }
}
