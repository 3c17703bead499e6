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

const NO_OWNER: u32 = u32::MAX;

#[derive(Debug, Default)]
pub struct LocalityGroup {
    /// The part of the previous level that its batches read.
    part: u32,
    members: Vec<MemberQueue>,
    /// In a merge stage, for each slice of a batch: the member that merges it, and the group of the next
    /// stage that reads the result.
    owners: Vec<u32>,
    next_groups: Vec<u32>,
    /// For each source set, the batch that its newly accepted runs join.
    pub(super) open_batches: Vec<Option<u32>>,
    /// Tasks whose runs were lost, and which other tasks are waiting for.
    recovery: TaskQueue,
    /// Tasks that belong to no member in particular.
    shared: TaskQueue,
    pub(super) ready: u32,
    running: u32,
    /// The task slots of its usable members.
    slots: u32,
    /// The task slots of the non-members that have been assigned to run its tasks remotely.
    remote_slots: u32,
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
    pub fn new(part: u32, open_batches: Vec<Option<u32>>) -> Self {
        Self { part, open_batches, ..Self::default() }
    }

    pub fn part(&self) -> u32 {
        self.part
    }

    pub fn members(&self) -> &[MemberQueue] {
        &self.members
    }

    pub fn owners(&self) -> &[u32] {
        &self.owners
    }

    pub fn ready(&self) -> u32 {
        self.ready
    }

    pub fn running(&self) -> u32 {
        self.running
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn remote_slots(&self) -> u32 {
        self.remote_slots
    }

    /// Returns the new member's position.
    pub fn add_member(&mut self, worker: WorkerIdx, usable_slots: u32) -> u32 {
        // Most groups have one member or three, and a list would begin with room for four.
        self.members.reserve_exact(usize::from(self.members.len() < 3));
        self.members.push(MemberQueue { worker, queue: TaskQueue::default() });
        self.slots += usable_slots;
        self.members.len() as u32 - 1
    }

    /// Records a change in a member's usable slots. One that has none left gives its tasks to the others.
    pub fn resize_member(&mut self, member: u32, slots_before: u32, slots_after: u32) {
        self.slots = self.slots + slots_after - slots_before;
        if slots_after == 0 {
            self.share_tasks_of(member);
        }
    }

    pub fn add_helper(&mut self, slots: u32) {
        self.remote_slots += slots;
    }

    pub fn remove_helper(&mut self, slots: u32) {
        self.remote_slots -= slots;
    }

    pub fn attempt_started(&mut self) {
        self.running += 1;
    }

    pub fn attempt_ended(&mut self) {
        self.running -= 1;
    }

    pub fn set_owners(&mut self, owners: Vec<u32>) {
        self.next_groups = vec![0; owners.len()];
        self.owners = owners;
    }

    /// Leaves a slice without an owner, and gives the tasks that wait for it to all the members.
    pub fn disown(&mut self, slice: usize) {
        let owner = std::mem::replace(&mut self.owners[slice], NO_OWNER);
        self.share_tasks_of(owner);
    }

    /// Gives the tasks that wait for one member to all.
    pub fn share_tasks_of(&mut self, member: u32) {
        if let Some(member) = self.members.get_mut(member as usize) {
            self.shared.append(std::mem::take(&mut member.queue));
        }
    }

    pub fn is_disowned(&self, slice: usize) -> bool {
        self.owners.get(slice) == Some(&NO_OWNER)
    }

    pub fn next_group(&self, slice: usize) -> usize {
        self.next_groups[slice] as usize
    }

    pub fn set_next_group(&mut self, slice: usize, group: usize) {
        self.next_groups[slice] = group as u32;
    }

    pub fn open_batch(&self, source_set: usize) -> Option<u32> {
        self.open_batches[source_set]
    }

    pub fn take_open_batch(&mut self, source_set: usize) -> Option<u32> {
        self.open_batches[source_set].take()
    }

    /// Divides the shared queue among the usable members in contiguous spans. `seed` chooses who gets the first.
    pub fn distribute(&mut self, seed: u64, is_usable: impl Fn(WorkerIdx) -> bool) {
        let mut members: Vec<_> = self.members.iter_mut().filter(|it| is_usable(it.worker)).collect();
        let rotation = seed as usize % members.len().max(1);
        members.rotate_left(rotation);
        while let Some(member) = members.pop() {
            member.queue = self.shared.split_off(self.shared.len() / (members.len() as u32 + 1));
        }
        // This frees the memory of the queue that held them all.
        self.shared = self.shared.split_off(u32::MAX);
    }

    pub fn has_recomputations(&self) -> bool {
        self.recovery.len() > 0
    }

    pub fn has_shared_tasks(&self) -> bool {
        self.shared.len() > 0
    }

    /// Whether a member has a task to take without stealing it from another.
    pub fn has_tasks_for(&self, member: u32) -> bool {
        self.members[member as usize].queue.len() > 0 || self.has_shared_tasks() || self.has_recomputations()
    }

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
