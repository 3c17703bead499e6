//! Locality groups: the workers that are close to a set of tasks, and the queues in which those tasks wait.
//!
//! | Stage  | A group is                                    | A task waits                           |
//! |--------|-----------------------------------------------|----------------------------------------|
//! | map    | the workers with replicas of some files       | in the queue of one of them            |
//! | merge  | a row of the grid                             | in the queue of the owner of its slice |
//! | reduce | a column: the holders of a part's merged runs | in the shared queue                    |
//!
//! Deletion from a queue is lazy. A task that stops being ready stays in its queue, and is skipped when
//! it reaches the front. Every ready task is in at least one queue of its group.

use super::{StageState, TaskState};
use crate::containers::TaskQueue;
use crate::workers::WorkerIdx;

#[derive(Debug, Default)]
pub struct LocalityGroup {
    /// The part of the previous level that its batches read.
    pub part: u32,
    pub members: Vec<MemberQueue>,
    /// In a merge stage, for each slice of a batch: the member that merges it, and the group of the next
    /// stage that reads the result.
    pub owners: Vec<u32>,
    pub next_groups: Vec<u32>,
    /// For each source set, the batch that its newly accepted runs join.
    pub open_batches: Vec<Option<u32>>,
    /// Tasks whose runs were lost, and which other tasks are waiting for.
    pub recovery: TaskQueue,
    /// Tasks that belong to no member in particular.
    pub shared: TaskQueue,
    pub ready: u32,
    pub running: u32,
    /// The task slots of its usable members.
    pub slots: u32,
    /// The task slots of the non-members that have been assigned to run its tasks remotely.
    pub remote_slots: u32,
}

#[derive(Debug)]
pub struct MemberQueue {
    pub worker: WorkerIdx,
    pub queue: TaskQueue,
}

/// A worker's position in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    pub stage: u8,
    pub group: u32,
    pub member: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum QueueKind {
    Recovery,
    Member(u32),
    Shared,
}

impl LocalityGroup {
    pub fn workers(&self) -> impl Iterator<Item = WorkerIdx> + '_ {
        self.members.iter().map(|member| member.worker)
    }

    pub fn queue(&mut self, kind: QueueKind) -> &mut TaskQueue {
        match kind {
            QueueKind::Recovery => &mut self.recovery,
            QueueKind::Member(member) => &mut self.members[member as usize].queue,
            QueueKind::Shared => &mut self.shared,
        }
    }

    pub fn tasks_per_slot(&self) -> f64 {
        f64::from(self.ready) / f64::from(self.slots + self.remote_slots).max(0.5)
    }

    /// Returns the member with the longest queue, of those that satisfy `allowed`.
    pub fn busiest_member(&self, allowed: impl Fn(&MemberQueue) -> bool) -> Option<u32> {
        let members =
            (0..).zip(&self.members).filter(|(_, member)| member.queue.len() > 0 && allowed(member));
        members.max_by_key(|(_, member)| member.queue.len()).map(|(index, _)| index)
    }
}

impl StageState {
    /// The groups and source sets that have an open batch.
    pub fn open_batches(&self) -> impl Iterator<Item = (usize, usize)> + '_ {
        self.groups.iter().enumerate().flat_map(|(row, group)| {
            group.open_batches.iter().enumerate().filter_map(move |(set, batch)| batch.map(|_| (row, set)))
        })
    }

    pub fn pop(&mut self, group: usize, kind: QueueKind) -> Option<u32> {
        let mut queue = std::mem::take(self.groups[group].queue(kind));
        let task = queue.pop(|task| self.state(task) == TaskState::Ready && self.group_of(task) == group);
        *self.groups[group].queue(kind) = queue;
        task
    }

    /// Takes a ready task from any of a group's queues.
    pub fn pop_any(&mut self, group: usize) -> Option<u32> {
        let mut task = self.pop(group, QueueKind::Recovery).or_else(|| self.pop(group, QueueKind::Shared));
        while task.is_none() {
            task = self.pop(group, QueueKind::Member(self.groups[group].busiest_member(|_| true)?));
        }
        task
    }
}
