//! Declared deaths that turn out to be wrong, by which a leader finds that its own link is at fault.
//!
//! On a link that loses packets or is saturated, each connection stalls now and then, and the leader declares the worker at
//! its other end dead. Most connections work at any moment, so Raft never replaces such a leader.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::WorkerId;

/// How long a false death counts against the leader.
const FALSE_DEATH_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct FalseDeaths {
    /// The incarnation that was declared dead, for each worker that has not returned.
    declared: BTreeMap<WorkerId, u64>,
    /// When each worker last returned without having restarted.
    refuted_at: BTreeMap<WorkerId, Duration>,
}

impl FalseDeaths {
    pub fn record_death(&mut self, worker: WorkerId, incarnation: u64) {
        self.declared.insert(worker, incarnation);
    }

    pub fn record_return(&mut self, worker: WorkerId, incarnation: u64, now: Duration) {
        if self.declared.remove(&worker) == Some(incarnation) {
            self.refuted_at.insert(worker, now);
        }
    }

    pub fn retain_workers(&mut self, keep: impl Fn(WorkerId) -> bool) {
        self.declared.retain(|&worker, _| keep(worker));
        self.refuted_at.retain(|&worker, _| keep(worker));
    }

    /// Whether most live workers have recently been declared dead by mistake. `live` lists those that are not dead now.
    ///
    /// With a lower threshold, a minority that keeps pausing would unseat every leader.
    pub fn affect_most(&self, live: impl Iterator<Item = WorkerId>, now: Duration) -> bool {
        let is_recent = |&at: &Duration| now < at + FALSE_DEATH_RETENTION;
        let affected = self.refuted_at.values().filter(|at| is_recent(at)).count();
        let unaffected = live.filter(|worker| !self.refuted_at.get(worker).is_some_and(is_recent));
        affected > 0 && affected > unaffected.count()
    }
}
