//! Declared deaths that turn out to be wrong, by which a leader finds that its own link is at fault.
//!
//! On a link that loses packets or is saturated, each connection stalls now and then, and the leader declares the worker at
//! its other end dead. Most connections work at any moment, so Raft never replaces such a leader.
//!
//! Such stalls come at random times. Workers that fall silent together, as a rack does, have met one fault of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::WorkerId;

/// How long a false death counts against the leader.
const FALSE_DEATH_RETENTION: Duration = Duration::from_secs(3600);
/// Deaths that are declared within this time are one *incident*.
const INCIDENT_TIME: Duration = Duration::from_secs(1);
/// This many incidents are enough, however many workers each has had.
const MANY_INCIDENTS: usize = 8;

#[derive(Default)]
pub(super) struct FalseDeaths {
    /// When the latest incident began.
    incident: Option<Duration>,
    /// The incarnation that was declared dead and its incident, for each worker that has not returned.
    declared: BTreeMap<WorkerId, (u64, Duration)>,
    /// The incident after which each worker last returned without having restarted.
    refuted: BTreeMap<WorkerId, Duration>,
}

impl FalseDeaths {
    pub fn record_death(&mut self, worker: WorkerId, incarnation: u64, now: Duration) {
        self.incident.take_if(|began| now >= *began + INCIDENT_TIME);
        self.declared.insert(worker, (incarnation, *self.incident.get_or_insert(now)));
    }

    pub fn record_return(&mut self, worker: WorkerId, incarnation: u64) {
        if let Some((_, incident)) = self.declared.remove(&worker).filter(|&(dead, _)| dead == incarnation) {
            self.refuted.insert(worker, incident);
        }
    }

    pub fn retain_workers(&mut self, keep: impl Fn(WorkerId) -> bool) {
        self.declared.retain(|&worker, _| keep(worker));
        self.refuted.retain(|&worker, _| keep(worker));
    }

    /// Whether most live workers have recently been declared dead by mistake, and not in a few large incidents. `live` lists
    /// those that are not dead now.
    ///
    /// With a lower threshold, a minority that keeps pausing would unseat every leader.
    pub fn affect_most(&self, live: impl Iterator<Item = WorkerId>, now: Duration) -> bool {
        let is_recent = |&at: &Duration| now < at + FALSE_DEATH_RETENTION;
        let recent = || self.refuted.values().filter(|at| is_recent(at));
        let affected = recent().count();
        let unaffected = live.filter(|worker| !self.refuted.get(worker).is_some_and(is_recent));
        affected > 0
            && affected > unaffected.count()
            && BTreeSet::from_iter(recent()).len() >= MANY_INCIDENTS.min(affected / 2 + 1)
    }
}
