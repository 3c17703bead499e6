//! The runs that are in the spill store.
//!
//! The store is no holder, because readers never go to it. A *saved* run is one that any worker with the store can become a
//! holder of, and an *opened* run is one whose present holder serves it from there.

use std::collections::BTreeSet;

use crate::containers::BitSet;
use crate::ids::TaskId;

/// Both marks are of a task's last accepted run.
#[derive(Debug, Default)]
pub struct SavedRuns {
    saved: TaskSet,
    opened: TaskSet,
}

impl SavedRuns {
    pub fn is_saved(&self, task: TaskId) -> bool {
        self.saved.contains(task)
    }

    pub fn is_opened(&self, task: TaskId) -> bool {
        self.opened.contains(task)
    }

    pub fn mark_saved(&mut self, task: TaskId) {
        self.saved.insert(task);
    }

    pub fn mark_opened(&mut self, task: TaskId) {
        self.opened.insert(task);
    }

    pub fn forget(&mut self, task: TaskId) {
        self.saved.remove(task);
        self.opened.remove(task);
    }

    /// Call this when a task gets a holder, which may be of the run that it had before.
    pub(super) fn accepted(&mut self, task: TaskId, is_same_run: bool) {
        if is_same_run { self.opened.remove(task) } else { self.forget(task) }
    }
}

#[derive(Debug, Default)]
struct TaskSet {
    /// By stage.
    whole: Vec<BitSet>,
    fragments: BTreeSet<TaskId>,
}

impl TaskSet {
    fn contains(&self, task: TaskId) -> bool {
        match task.is_fragment() {
            true => self.fragments.contains(&task),
            false => self.whole.get(task.stage).is_some_and(|stage| stage.contains(task.index)),
        }
    }

    fn insert(&mut self, task: TaskId) {
        if task.is_fragment() {
            self.fragments.insert(task);
        } else {
            self.whole.resize_with(self.whole.len().max(task.stage + 1), BitSet::default);
            self.whole[task.stage].insert(task.index);
        }
    }

    fn remove(&mut self, task: TaskId) {
        if task.is_fragment() {
            self.fragments.remove(&task);
        } else if let Some(stage) = self.whole.get_mut(task.stage) {
            stage.remove(task.index);
        }
    }
}
