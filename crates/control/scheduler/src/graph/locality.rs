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

use std::ops::Range;

use crate::containers::TaskQueue;
use crate::ids::WorkerIdx;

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

/// The locality group of each split of the map stage. Consecutive splits that are stored together form a *span*.
#[derive(Debug, Default)]
pub struct SplitGroups {
    /// The first split and the group of each span.
    spans: Vec<(u32, u32)>,
    /// The group for input that no worker stores, if there is any. Every worker is a member of it.
    pub external: Option<usize>,
}

impl SplitGroups {
    pub fn set_spans(&mut self, mut spans: Vec<(u32, u32)>) {
        spans.shrink_to_fit();
        self.spans = spans;
    }

    pub(super) fn group_of(&self, split: u32) -> usize {
        self.spans[self.spans.partition_point(|&(first, _)| first <= split) - 1].1 as usize
    }

    pub(super) fn splits_of(&self, span: usize, split_count: u32) -> Range<u32> {
        self.spans[span].0..self.spans.get(span + 1).map_or(split_count, |next| next.0)
    }

    pub(super) fn set_group(&mut self, span: usize, group: u32) {
        self.spans[span].1 = group;
    }
}
