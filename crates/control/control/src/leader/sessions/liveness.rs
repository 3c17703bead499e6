//! The members that have no session: those that are still awaited, and those that have been declared dead.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_types::WorkerId;

use crate::context::ControlContext;

/// A worker is declared dead when it has sent nothing, or acknowledged nothing, for this long.
pub(super) const DEATH_TIMEOUT: Duration = Duration::from_secs(3);
/// The election has already used much of [`DEATH_TIMEOUT`], so a new leader waits only this long after its
/// sync. If the worker was merely late, its output is still adopted when it reports.
const DEATH_TIMEOUT_AFTER_SYNC: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(in crate::leader) struct Liveness {
    /// The members that have not reported yet, each with the time at which it is declared dead.
    awaited: BTreeMap<WorkerId, Duration>,
    /// The awaited members whose process has answered this leader's call.
    answered: BTreeSet<WorkerId>,
    /// The awaited members that the previous leader had declared dead. Others see them as dead until they
    /// report.
    presumed_dead: BTreeSet<WorkerId>,
    /// The members that had fallen silent under the previous leader. Clients see them as dead until they
    /// report. Workers and jobs do not, so one that was only late keeps its runs.
    silent: BTreeSet<WorkerId>,
    /// The previous leader, if its silence caused the election.
    predecessor: Option<WorkerId>,
    /// The dead members, each with the time at which it was declared dead.
    down: BTreeMap<WorkerId, Duration>,
    /// The dead members that shut down gracefully, and are expected to return.
    stopped: BTreeSet<WorkerId>,
    /// The dead members that have sent a heartbeat. They are declared alive together at the next tick.
    returning: BTreeMap<WorkerId, u64>,
}

impl Liveness {
    /// `down` holds the workers that the previous leader had declared dead.
    pub(super) fn new(
        cx: &ControlContext,
        sync_deadline: Duration,
        down: &BTreeSet<WorkerId>,
        silent: &BTreeSet<WorkerId>,
    ) -> Self {
        let members = &cx.catalog.members;
        Self {
            awaited: members
                .iter()
                .map(|member| (member.id, sync_deadline + DEATH_TIMEOUT_AFTER_SYNC))
                .collect(),
            presumed_dead: down.iter().copied().filter(|&id| members.get(id).is_some()).collect(),
            silent: silent.clone(),
            predecessor: cx.consensus.silent_predecessor(),
            ..Self::default()
        }
    }

    /// Whether workers and clients are told that this worker is dead.
    pub fn is_reported_dead(&self, worker: WorkerId) -> bool {
        self.down.contains_key(&worker) || self.presumed_dead.contains(&worker)
    }

    /// Whether a worker fell silent under the previous leader, and has not reported to this one.
    pub fn is_still_silent(&self, worker: WorkerId) -> bool {
        self.silent.contains(&worker) && self.awaits(worker)
    }

    pub(super) fn awaits(&self, worker: WorkerId) -> bool {
        self.awaited.contains_key(&worker)
    }

    pub fn down_since(&self, worker: WorkerId) -> Option<Duration> {
        self.down.get(&worker).copied()
    }

    pub fn all_down(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.down.keys().copied()
    }

    /// Returns the dead members, and those that fell silent under the previous leader and have not reported to this one.
    pub fn probably_dead(&self) -> impl Iterator<Item = WorkerId> {
        let silent = self.silent.iter().chain(&self.predecessor).copied();
        self.reported_dead().chain(silent.filter(|&worker| self.awaits(worker)))
    }

    pub fn has_stopped(&self, worker: WorkerId) -> bool {
        self.stopped.contains(&worker)
    }

    /// Whether some member has neither been heard from nor declared dead.
    pub fn awaits_anyone(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether every awaited member is probably dead.
    pub(super) fn awaits_only_the_dead(&self) -> bool {
        self.awaited
            .keys()
            .all(|&worker| self.presumed_dead.contains(&worker) || self.predecessor == Some(worker))
    }

    pub(super) fn reported_dead(&self) -> impl Iterator<Item = WorkerId> {
        self.down.keys().chain(&self.presumed_dead).copied()
    }

    /// Returns whether the worker was awaited.
    pub(super) fn stop_awaiting(&mut self, worker: WorkerId) -> bool {
        self.awaited.remove(&worker).is_some()
    }

    /// Gives a member that is still awaited the whole timeout again.
    pub(super) fn extend_wait(&mut self, worker: WorkerId, now: Duration) {
        self.awaited.entry(worker).and_modify(|deadline| *deadline = now + DEATH_TIMEOUT);
    }

    /// A member needs several more round trips to report, which a distant one cannot make within a new leader's short wait.
    /// So its silence is counted from its first answer.
    pub fn record_answer(&mut self, worker: WorkerId, now: Duration) {
        if self.awaits(worker)
            && !self.silent.contains(&worker)
            && !self.is_reported_dead(worker)
            && self.answered.insert(worker)
        {
            self.extend_wait(worker, now);
        }
    }

    /// Returns the awaited members whose time has run out.
    pub(super) fn take_overdue(&mut self, now: Duration) -> Vec<WorkerId> {
        self.awaited.extract_if(.., |_, deadline| now >= *deadline).map(|(worker, _)| worker).collect()
    }

    /// Records a heartbeat from a worker that may have been declared dead.
    pub(super) fn record_return(&mut self, worker: WorkerId, incarnation: u64) {
        if self.down.contains_key(&worker) {
            self.returning.insert(worker, incarnation);
        }
    }

    pub(super) fn is_anyone_returning(&self) -> bool {
        !self.returning.is_empty()
    }

    pub(super) fn take_returning(&mut self) -> BTreeMap<WorkerId, u64> {
        mem::take(&mut self.returning)
    }

    pub(super) fn mark_stopped(&mut self, worker: WorkerId) {
        self.stopped.insert(worker);
    }

    pub(super) fn set_alive(&mut self, worker: WorkerId, is_alive: bool, now: Duration) {
        self.presumed_dead.remove(&worker);
        if is_alive {
            tracing::info!(%worker, "heard from again");
            self.down.remove(&worker);
            self.stopped.remove(&worker);
            return;
        }
        self.down.insert(worker, now);
        if self.has_stopped(worker) {
            tracing::info!(%worker, "has stopped");
        } else {
            tracing::warn!(%worker, "declared dead");
        }
    }

    /// Forgets the workers that have left, and awaits those that have joined.
    pub(super) fn sync_membership(&mut self, cx: &ControlContext, has_session: impl Fn(WorkerId) -> bool) {
        let is_member = |worker: &WorkerId| cx.catalog.members.get(*worker).is_some();
        self.awaited.retain(|worker, _| is_member(worker));
        self.down.retain(|worker, _| is_member(worker));
        self.stopped.retain(is_member);
        self.answered.retain(is_member);
        self.presumed_dead.retain(is_member);
        self.returning.retain(|worker, _| is_member(worker));
        for id in cx.catalog.members.iter().map(|member| member.id) {
            if !has_session(id) && !self.down.contains_key(&id) {
                self.awaited.entry(id).or_insert(cx.uptime + DEATH_TIMEOUT);
            }
        }
    }
}
