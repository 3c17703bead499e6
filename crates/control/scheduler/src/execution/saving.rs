//! Recording which runs are [saved](crate::runs::SavedRuns) in the spill store, and having workers open them.

use std::collections::VecDeque;

use tidewater_types::{AttemptId, SpillStoreUse};

use super::Execution;
use crate::action::SchedulerAction;
use crate::ids::{TaskId, WorkerIdx};

/// A mass loss moves many runs, so only this many workers are compared for each.
const CANDIDATES_PER_RUN: usize = 8;

/// What a job uses its workers' spill store for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StorePolicy {
    Saves,
    OnlyOverflows,
    GivenUp,
}

/// The workers that can open runs.
#[derive(Debug, Default)]
pub(super) struct Openers {
    in_turn: VecDeque<WorkerIdx>,
    /// [`super::State::worker_changes`] when they were listed.
    as_of: Option<u64>,
}

impl Execution {
    pub fn set_store_use(&mut self, worker: WorkerIdx, store: SpillStoreUse) {
        let store = if self.store_policy == StorePolicy::GivenUp { SpillStoreUse::None } else { store };
        let before = std::mem::replace(&mut self.state.workers[worker].store, store);
        self.state.worker_changes += u64::from(before != store);
    }

    pub fn restrict_store(&mut self, policy: StorePolicy) {
        self.state.store_policy = self.store_policy.max(policy);
        self.workers.all().for_each(|worker| self.set_store_use(worker, self.workers[worker].store));
    }

    /// Returns how a worker uses the store for saving the job's runs.
    pub fn saving_of(&self, worker: WorkerIdx) -> SpillStoreUse {
        if self.store_policy == StorePolicy::Saves { self.workers[worker].store } else { SpillStoreUse::None }
    }

    pub fn save_run(&mut self, holder: WorkerIdx, run: AttemptId) {
        self.actions.push_back(SchedulerAction::SaveRun(self.state.workers[holder].id, run));
    }

    pub fn run_saved(&mut self, task: TaskId, run: AttemptId) {
        if self.runs.accepted(task).is_some_and(|(_, accepted)| accepted == run) {
            self.runs.saved.mark_saved(task);
        }
    }

    /// Whether a worker may be asked to open saved runs.
    pub fn can_open_runs(&self, worker: WorkerIdx) -> bool {
        let worker = &self.state.workers[worker];
        worker.is_usable() && worker.store.is_usable() && !worker.is_leaving()
    }

    /// Makes a worker with few runs the holder of a run that has just lost its own, if that run is saved. Readers
    /// may be sent there at once, because the worker has them wait until it has opened the run.
    pub(super) fn open_if_saved(&mut self, task: TaskId) -> bool {
        if !self.runs.saved.is_saved(task) {
            return false;
        }
        let former = self.runs.last_holder(task);
        if self.openers.as_of != Some(self.state.worker_changes) {
            self.openers.as_of = Some(self.state.worker_changes);
            self.openers.in_turn = self.state.workers.all().filter(|&it| self.can_open_runs(it)).collect();
        }
        let in_turn = &mut self.openers.in_turn;
        let count = in_turn.len().min(CANDIDATES_PER_RUN);
        let candidates = in_turn.iter().take(count).copied().filter(|&it| it != former);
        let Some(holder) = candidates.min_by_key(|&it| self.runs.count_on(it)) else { return false };
        in_turn.rotate_left(count);
        let run = self.runs.last_accepted(task);
        self.actions.push_back(SchedulerAction::OpenRun(self.state.workers[holder].id, run));
        self.mark_done(task, holder, run);
        self.runs.saved.mark_opened(task);
        true
    }
}
