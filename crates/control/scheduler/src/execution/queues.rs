//! Taking tasks out of their queues, and pinning them to workers. The caller must start or hold a task that it takes.

use std::time::Duration;

use super::Execution;
use crate::graph::{QueueKind, TaskState};
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::workers::PinnedTask;
use crate::{capacity, reduce_side};

impl Execution {
    pub fn pop(&mut self, stage: usize, group: usize, kind: QueueKind) -> Option<TaskId> {
        Some(TaskId::whole(stage, self.state.graph[stage].pop(group, kind)?))
    }

    /// Takes a ready task from any of a group's queues.
    pub fn pop_any(&mut self, stage: usize, group: usize) -> Option<TaskId> {
        Some(TaskId::whole(stage, self.state.graph[stage].pop_any(group)?))
    }

    /// Whether a worker takes no task of this stage that is not of its own part.
    pub fn leaves_to_helpers(&self, worker: WorkerIdx, stage: usize, now: Duration) -> bool {
        reduce_side::stays_with_owners(&self.graph, stage)
            && (self.spared.contains(worker.into()) || capacity::is_short_of_disk(self, worker, stage, now))
    }

    /// Has others run the tasks of a worker's own part for which its disk has no room. It gives up the merges that are ready, or
    /// else the whole part.
    pub fn shed_what_does_not_fit(&mut self, worker: WorkerIdx, stage: usize, now: Duration) {
        let own = self.workers[worker].memberships_in(stage).next();
        let has_tasks = |&it: &GroupMembership| self.graph.group(it).has_tasks_for(it.member);
        let Some(own) = own.filter(|_| reduce_side::stays_with_owners(&self.graph, stage)).filter(has_tasks)
        else {
            return;
        };
        if !capacity::is_short_of_disk(self, worker, stage, now) {
            return;
        }
        match self.graph.level_before(stage) {
            Some(merges)
                if self.owner_of(TaskId::whole(merges, own.group)).is_some_and(|it| it.1 == worker) =>
            {
                self.disown(merges, own.group, now)
            }
            Some(_) => {}
            None => self.state.graph[stage].groups[0].share_tasks_of(own.member),
        }
    }

    /// Whether a worker runs its merges of this stage only when it has nothing else, because others could steal them.
    pub fn postpones_merges(&self, worker: WorkerIdx, stage: usize) -> bool {
        self.spared.contains(worker.into()) && !reduce_side::stays_with_owners(&self.graph, stage)
    }

    /// Takes a task to recompute from one of a worker's groups.
    pub fn pop_recovery(&mut self, worker: WorkerIdx, stage: usize, now: Duration) -> Option<TaskId> {
        if self.leaves_to_helpers(worker, stage, now) {
            return None;
        }
        let tasks = &mut self.state.graph[stage];
        let mut memberships = self.state.workers[worker].memberships_in(stage);
        let index = memberships.find_map(|it| tasks.pop(it.group as usize, QueueKind::Recovery))?;
        Some(TaskId::whole(stage, index))
    }

    /// Takes a merge that a worker owns, or else one that has no owner. See [`reduce_side::pop_own_merge`].
    pub fn pop_merge(
        &mut self,
        worker: WorkerIdx,
        stage: usize,
        can_wait: bool,
        now: Duration,
    ) -> Option<TaskId> {
        let helps = !self.leaves_to_helpers(worker, stage, now);
        let tasks = &mut self.state.graph[stage];
        let index = self.state.workers[worker].memberships_in(stage).find_map(|membership| {
            reduce_side::pop_own_merge(tasks, membership, can_wait)
                .or_else(|| helps.then(|| tasks.pop(membership.group as usize, QueueKind::Shared))?)
        })?;
        Some(TaskId::whole(stage, index))
    }

    /// Takes a task that a worker would run if no other were away: one of its own splits or merges, or a range of its column.
    pub fn pop_own_share(&mut self, worker: WorkerIdx, stage: usize) -> Option<TaskId> {
        let tasks = &mut self.state.graph[stage];
        let is_reduce = !tasks.is_map() && !tasks.is_merge();
        let index = self.state.workers[worker].memberships_in(stage).find_map(|it| match is_reduce {
            true => tasks.pop(it.group as usize, QueueKind::Shared),
            false => reduce_side::pop_own_merge(tasks, it, false),
        })?;
        Some(TaskId::whole(stage, index))
    }

    /// Takes a task from a group. A member whose own queue is empty steals the back half of the longest queue.
    pub fn pop_or_steal(&mut self, membership: GroupMembership) -> Option<TaskId> {
        let (stage, group) = (usize::from(membership.stage), membership.group as usize);
        let own = QueueKind::Member(membership.member);
        while self.graph[stage].groups[group].ready() > 0 {
            let kinds = [own, QueueKind::Shared, QueueKind::Recovery];
            if let Some(task) = kinds.into_iter().find_map(|kind| self.pop(stage, group, kind)) {
                return Some(task);
            }
            let group = &mut self.state.graph[stage].groups[group];
            let victim = group.queue(QueueKind::Member(group.busiest_member(|_| true)?));
            *group.queue(own) = victim.split_off(victim.len().div_ceil(2));
        }
        None
    }

    /// Takes the first of a worker's pinned tasks that can still start there.
    pub fn pop_pinned(&mut self, worker: WorkerIdx) -> Option<TaskId> {
        while let Some(pinned) = self.state.workers[worker].pinned.pop_front() {
            let expected = if pinned.is_speculative { TaskState::Running } else { TaskState::Held };
            if self.graph.state(pinned.task) == expected
                && self.graph.has_inputs(pinned.task)
                && !self.attempts.is_running_on(pinned.task, worker)
            {
                return Some(pinned.task);
            }
        }
        None
    }

    /// Pins a held task ahead of older retries, so that a doomed job soon has one task at its limit.
    pub fn pin_retry(&mut self, task: TaskId, worker: WorkerIdx) {
        self.state.workers[worker].pinned.push_front(PinnedTask { task, is_speculative: false });
    }

    pub fn move_pinned(&mut self, task: TaskId, from: WorkerIdx, to: WorkerIdx, now: Duration) {
        self.state.workers[from].pinned.retain(|pinned| pinned.task != task);
        self.pin_retry(task, to);
        self.wake(to, now);
    }

    /// Takes a ready task out of its queue, and leaves it to one worker.
    pub fn pin_ready(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        self.state.graph.set_state(task, TaskState::Held);
        self.state.workers[worker].pinned.push_back(PinnedTask { task, is_speculative: false });
        self.wake(worker, now);
    }

    /// Has `worker` race the attempt that runs on `slow`.
    pub fn pin_speculative(&mut self, task: TaskId, slow: WorkerIdx, worker: WorkerIdx, now: Duration) {
        self.state.attempts.count_speculation(task, slow);
        self.state.speeds.record_straggler(slow);
        self.state.workers[worker].pinned.push_back(PinnedTask { task, is_speculative: true });
        self.wake(worker, now);
    }
}
