//! The *spare* holders of runs: workers that have a copy.

use std::collections::BTreeMap;

use tidewater_types::AttemptId;

use crate::ids::{TaskId, WorkerIdx};
use crate::work;
use crate::workers::Workers;

/// Neighbouring tasks share a list, which takes under half the memory of a map with an entry for each.
const TASKS_PER_LIST: u32 = 32;

#[derive(Debug, Default)]
pub struct SpareHolders {
    /// By stage, and by the first task of the list.
    lists: BTreeMap<(usize, u32), Vec<Spare>>,
    len: usize,
}

#[derive(Debug)]
struct Spare {
    index: u32,
    fragment: u16,
    holder: WorkerIdx,
    run: AttemptId,
}

impl Spare {
    fn is_of(&self, task: TaskId) -> bool {
        (self.index, self.fragment) == (task.index, task.fragment)
    }
}

fn list_of(task: TaskId) -> (usize, u32) {
    (task.stage, task.index - task.index % TASKS_PER_LIST)
}

impl SpareHolders {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn holders(&self) -> impl Iterator<Item = WorkerIdx> {
        self.lists.values().flatten().map(|spare| spare.holder)
    }

    pub fn of(&self, task: TaskId) -> impl Iterator<Item = WorkerIdx> {
        work::count(work::TREE_OPERATION);
        let list = self.lists.get(&list_of(task)).into_iter().flatten();
        list.filter(move |spare| spare.is_of(task)).map(|spare| spare.holder)
    }

    pub fn insert(&mut self, task: TaskId, holder: WorkerIdx, run: AttemptId) {
        self.remove(task, holder);
        let spare = Spare { index: task.index, fragment: task.fragment, holder, run };
        self.lists.entry(list_of(task)).or_default().push(spare);
        self.len += 1;
    }

    fn remove(&mut self, task: TaskId, holder: WorkerIdx) -> Option<AttemptId> {
        let list = self.lists.get_mut(&list_of(task))?;
        let spare = list.extract_if(.., |spare| spare.is_of(task) && spare.holder == holder).next()?;
        self.len -= 1;
        Some(spare.run)
    }

    /// Removes and returns the healthiest of a task's spare holders that can be read.
    pub fn take_readable(&mut self, task: TaskId, workers: &Workers) -> Option<(WorkerIdx, AttemptId)> {
        let readable = self.of(task).filter(|&holder| workers[holder].state().serves_runs());
        let holder = readable.min_by_key(|&holder| workers[holder].state())?;
        Some((holder, self.remove(task, holder)?))
    }

    /// Removes and returns all the spare holders of a stage's runs.
    pub fn take_of_stage(&mut self, stage: usize) -> Vec<(WorkerIdx, AttemptId)> {
        let lists = self.lists.extract_if((stage, 0)..(stage + 1, 0), |_, _| true);
        let held = Vec::from_iter(lists.flat_map(|(_, list)| list).map(|spare| (spare.holder, spare.run)));
        self.len -= held.len();
        held
    }

    /// Removes and returns all the runs of which a worker is a spare holder.
    pub fn take_held_by(&mut self, worker: WorkerIdx) -> Vec<(TaskId, AttemptId)> {
        let held = self.lists.iter_mut().flat_map(|(&(stage, _), list)| {
            let own = list.extract_if(.., |spare| spare.holder == worker);
            own.map(move |Spare { index, fragment, run, .. }| (TaskId { stage, index, fragment }, run))
        });
        let held = Vec::from_iter(held);
        work::count(self.len);
        self.len -= held.len();
        held
    }

    pub fn retain_holders(&mut self, is_kept: impl Fn(WorkerIdx) -> bool) {
        self.lists.values_mut().for_each(|list| list.retain(|spare| is_kept(spare.holder)));
        self.len = self.lists.values().map(Vec::len).sum();
    }
}
