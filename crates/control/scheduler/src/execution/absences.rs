//! Recording which members are expected back, and beginning and ending a [wait](crate::waiting) for them.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Execution;
use crate::graph::{LocalityGroup, QueueKind};
use crate::ids::{TaskId, WorkerIdx};
use crate::waiting::Wait;

impl Execution {
    pub fn set_awaited(&mut self, awaited: BTreeSet<WorkerIdx>) {
        self.state.awaited = awaited;
    }

    /// Whether a split can be read only once an absent holder has returned.
    pub fn lacks_holders(&self, task: TaskId) -> bool {
        self.is_away(&self.graph[task.stage].groups[self.graph.group_of(task)])
    }

    pub fn is_away(&self, holders: &LocalityGroup) -> bool {
        holders.slots() == 0
            && holders.workers().all(|it| !self.workers[it].state().serves_runs())
            && holders.workers().any(|it| self.awaited.contains(&it))
    }

    pub fn set_wait(&mut self, wait: Option<Wait>, now: Duration) {
        if std::mem::replace(&mut self.state.wait, wait) == wait {
            return;
        }
        if wait.is_none() {
            self.return_merges_to_owners();
            // If all have returned with their runs, the parts are as even as they were, and splitting them would only cost.
            let mut batches = self.graph.stages().iter().flat_map(|stage| stage.batches());
            if self.awaited.is_empty() && batches.all(|batch| batch.missing == 0) {
                self.state.workers.forget_disruption();
            }
        }
        self.wake_idle(usize::MAX, now);
    }

    /// An absent owner's merges were left to all. Their rows would cross the network twice.
    fn return_merges_to_owners(&mut self) {
        for stage in Vec::from_iter((0..self.graph.stage_count()).filter(|&it| self.graph[it].is_merge())) {
            for group in 0..self.graph[stage].groups.len() {
                let shared = Vec::from_iter(std::iter::from_fn(|| self.pop(stage, group, QueueKind::Shared)));
                shared.into_iter().for_each(|task| self.enqueue(task));
            }
        }
    }

    /// Ends the backoff of every held task.
    pub fn hasten_retries(&mut self, now: Duration) {
        let later = self.held.split_off(&(now, TaskId::whole(0, 0)));
        self.held.extend(later.into_iter().map(|(_, task)| (now, task)));
    }
}
