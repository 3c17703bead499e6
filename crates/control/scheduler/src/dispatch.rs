//! Choosing a worker's next task.
//!
//! In order of preference:
//!
//! 1. a task that is pinned to it;
//! 2. a lost run to recompute, earliest stage first, since other tasks wait for it;
//! 3. a fragment of a split task, or a reduce task of a lost owner, which any worker may run;
//! 4. a map task of an overloaded worker, if it has been assigned to help and has none of its own;
//! 5. its own merges, so that they keep up with the map;
//! 6. its own map and reduce tasks;
//! 7. a merge stolen from a member of its row that has fallen behind;
//! 8. any other task of the group that it has been assigned to help;
//! 9. a task that may start although an input is missing.
//!
//! Around a reduce-side merge, an owner that is late, slow or short of disk takes no task of another part. A late one's merges of
//! later stages come after its own part, so that the rest of its row can steal them.
//!
//! While the job [waits](crate::waiting) for absent members, a worker takes only the first kind, and at most its own share of the rest.

use std::time::Duration;

use crate::balance::LoadBalancer;
use crate::crashes::CrashTracker;
use crate::execution::{Execution, State};
use crate::graph::{MemberQueue, QueueKind, TaskState};
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::retry::RetryTracker;
use crate::waiting::Wait;
use crate::{balance, capacity, redirects, reduce_side};

/// A task is queued behind a running one only while each slot has this many more tasks to run. Even a worker
/// of half the usual speed then finishes both before the other workers run out of tasks.
const MIN_BACKLOG_TO_QUEUE: f64 = 4.0;
/// A queued split is read ahead, which is worth a somewhat less even end of the stage.
const MIN_BACKLOG_TO_QUEUE_SPLIT: f64 = 2.0;
/// A split of objects that was not queued waits for two requests, while its slot and its link are idle.
const MIN_BACKLOG_TO_QUEUE_OBJECTS: f64 = 1.0;
/// A blocked task has no backoff, and must not use up its retries before the leader has noticed what makes it fail.
const MAX_FAILURES_WITHOUT_BACKOFF: usize = 3;

/// Where a task is to run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Slot {
    Free,
    /// Behind a running task.
    Queued,
    /// See [`crate::extra_slots`].
    Extra,
}

/// One worker's request for a task. A task that it returns has left its queue, and the caller must start
/// it or hold it.
pub struct Dispatcher<'a> {
    pub execution: &'a mut Execution,
    pub balancer: &'a LoadBalancer,
    pub worker: WorkerIdx,
    /// Only the tasks of this many stages may start.
    pub open_stages: usize,
    pub reads_objects: bool,
    pub now: Duration,
}

impl Dispatcher<'_> {
    pub fn take(&mut self, crashes: &CrashTracker, retries: &RetryTracker, slot: Slot) -> Option<TaskId> {
        let id = self.execution.workers[self.worker].id;
        let takes_only_retries = crashes.awaits_retry(self.execution, id);
        loop {
            let task = match (takes_only_retries, slot) {
                (false, Slot::Free) if self.execution.wait.is_some() => self.take_while_waiting()?,
                (false, _) if self.execution.wait.is_some() => return None,
                (false, Slot::Free) => match self.take_for_free_slot() {
                    Some(task) => task,
                    None => return self.take_blocked(crashes, retries),
                },
                (false, Slot::Extra) => self.take_for_free_slot()?,
                (false, Slot::Queued) => self.take_for_queue()?,
                (true, Slot::Free) => self.execution.pop_pinned(self.worker)?,
                (true, _) => return None,
            };
            // A task that is not ready was pinned, so this worker has been chosen for it.
            let needs_another_reader = retries.failed_turns(task, self.worker) > 0
                && self.execution.graph.state(task) == TaskState::Ready;
            if !needs_another_reader
                && !crashes.must_move(self.execution, self.execution.graph.key_of(task), id)
            {
                return Some(task);
            }
            // A speculative attempt is simply not started.
            if self.execution.graph.state(task) != TaskState::Running {
                self.execution.hold(task, self.now);
            }
        }
    }

    fn take_for_free_slot(&mut self) -> Option<TaskId> {
        self.execution
            .pop_pinned(self.worker)
            .or_else(|| {
                (0..self.open_stages)
                    .find_map(|stage| self.execution.pop_recovery(self.worker, stage, self.now))
            })
            .or_else(|| self.take_fragment())
            .or_else(|| self.take_orphan())
            .or_else(|| self.helps_map().then(|| self.take_remote())?)
            .or_else(|| self.take_local(false))
            .or_else(|| (0..self.open_stages).find_map(|stage| self.steal_merge(stage)))
            .or_else(|| self.take_remote())
    }

    fn take_while_waiting(&mut self) -> Option<TaskId> {
        let stages = if self.execution.wait == Some(Wait::OwnShares) { self.open_stages } else { 0 };
        (self.execution.pop_pinned(self.worker))
            .or_else(|| (0..stages).find_map(|stage| self.execution.pop_own_share(self.worker, stage)))
    }

    /// Takes a task that lacks an input. One that has failed on this worker is left for a retry, which chooses its worker.
    fn take_blocked(&mut self, crashes: &CrashTracker, retries: &RetryTracker) -> Option<TaskId> {
        let State { graph, workers, .. } = self.execution.state();
        // A ready task may need a remote worker, and only an idle one is made that.
        if self.execution.runs().stale().is_empty()
            || graph.has_ready_tasks(self.open_stages)
            || self.execution.speed(self.worker).is_weak_at(true)
        {
            return None;
        }
        let is_suitable = |&task: &TaskId| {
            let group = graph.group_of(task);
            let is_local = match self.execution.owner_of(task) {
                _ if task.is_fragment() => true,
                Some((_, owner)) => owner == self.worker,
                None if workers[self.worker].is_in(task.stage, group) => true,
                None => graph[task.stage].groups[group].slots() == 0,
            };
            is_local
                && retries.failed_turns(task, self.worker) == 0
                && retries.failures(task).len() <= MAX_FAILURES_WITHOUT_BACKOFF
                && retries.failures(task).iter().all(|failure| failure.worker != self.worker)
                && !crashes.has_crashed(graph.key_of(task), workers[self.worker].id)
        };
        let batches = redirects::startable_tasks(self.execution, self.open_stages);
        let tasks = Vec::from_iter(batches.filter_map(|mut batch| batch.find(is_suitable)));
        tasks.into_iter().find(|&task| self.execution.try_inputs_of(task).is_some())
    }

    fn take_orphan(&mut self) -> Option<TaskId> {
        let (stage, group) = self.balancer.orphaned_part(&self.execution.graph, self.open_stages)?;
        (!self.execution.leaves_to_helpers(self.worker, stage, self.now))
            .then(|| self.execution.pop_any(stage, group))?
    }

    fn take_remote(&mut self) -> Option<TaskId> {
        balance::take_remote_task(self.execution, self.worker, self.open_stages, self.now)
    }

    /// Whether the worker has been assigned to map other workers' splits, and has none of its own left.
    fn helps_map(&self) -> bool {
        let Self { execution, worker, .. } = self;
        let is_map_without_backlog =
            |stage| execution.graph[stage].is_map() && execution.backlog(*worker, stage) == 0.0;
        execution.workers[*worker].remote_group().is_some_and(|(stage, _)| is_map_without_backlog(stage))
    }

    /// Takes a task to queue behind a running one, which hides the round trip to the leader.
    fn take_for_queue(&mut self) -> Option<TaskId> {
        if self.has_task_that_needs_a_free_slot() || self.execution.has_waiting_attempt(self.worker) {
            return None;
        }
        let attempts = &self.execution.attempts;
        if attempts.tasks_on(self.worker).any(|task| attempts.get(task, self.worker).is_queued) {
            // One task hides the round trip for all the slots. More are only for reading their input ahead.
            let open_stages = self.open_stages;
            let take = |stage: usize| {
                // The readers of merged runs have few sources, or only their own disks.
                let graph = &self.execution.graph;
                let reads_ahead = graph[stage].is_map() || graph.producers(stage).any(|it| !it.is_merge());
                reads_ahead.then(|| self.take_map_or_reduce(stage, true))?
            };
            return (0..open_stages).find_map(take);
        }
        self.take_local(true)
    }

    /// Takes a fragment, up to the worker's fair share. When there are fewer fragments than slots, the first
    /// worker to ask must not fill all of its own slots.
    fn take_fragment(&self) -> Option<TaskId> {
        let ready = self.execution.graph.fragments().ready();
        let fragment = *ready.first().filter(|fragment| fragment.stage < self.open_stages)?;
        if self.execution.leaves_to_helpers(self.worker, fragment.stage, self.now) {
            return None;
        }
        let worker = &self.execution.workers[self.worker];
        let is_working =
            |task: TaskId| task.is_fragment() && !self.execution.attempts.get(task, self.worker).is_waiting();
        let running = self.execution.attempts.tasks_on(self.worker).filter(|&task| is_working(task)).count();
        let share = (ready.len() + running) * worker.slots() as usize;
        let slots = self.execution.usable_slots();
        let others = self.execution.workers.usable();
        let is_left = capacity::leaves_to(
            self.execution,
            self.worker,
            fragment.stage,
            ready.len() as u32,
            others,
            slots,
            self.now,
        );
        (running < share.div_ceil(slots as usize) && !is_left).then_some(fragment)
    }

    /// Returns whether the worker has work that only a free slot takes. A worker that always had a queued
    /// task would never have a free slot, and so would never start that work.
    fn has_task_that_needs_a_free_slot(&self) -> bool {
        let graph = &self.execution.graph;
        let has_one = |&membership: &GroupMembership| {
            let group = graph.group(membership);
            group.has_recomputations()
                || (graph[usize::from(membership.stage)].is_merge() && group.has_shared_tasks())
        };
        let worker = &self.execution.workers[self.worker];
        !worker.pinned.is_empty()
            || self.helps_map()
            || self.balancer.orphaned_part(graph, self.open_stages).is_some()
            || !graph.fragments().ready().is_empty()
            || worker.memberships().iter().any(has_one)
    }

    fn take_local(&mut self, is_queued: bool) -> Option<TaskId> {
        let stages = 0..self.open_stages;
        stages.clone().for_each(|stage| self.execution.shed_what_does_not_fit(self.worker, stage, self.now));
        (stages.clone().find_map(|stage| self.take_merge(stage, true)))
            .or_else(|| stages.clone().find_map(|stage| self.take_map_or_reduce(stage, is_queued)))
            .or_else(|| stages.filter(|_| !is_queued).find_map(|stage| self.take_merge(stage, false)))
    }

    /// Takes one of the worker's own merges. With `can_wait`, a merge whose sources are very busy is left for
    /// later.
    fn take_merge(&mut self, stage: usize, can_wait: bool) -> Option<TaskId> {
        let execution = &*self.execution;
        let has_producers_left = || {
            execution.graph[stage]
                .node()
                .producers
                .iter()
                .any(|&producer| execution.backlog(self.worker, producer) > 0.0)
        };
        if !execution.graph[stage].is_merge()
            || (can_wait && reduce_side::awaits_last_wave(&execution.graph, stage) && has_producers_left())
            || (can_wait && execution.postpones_merges(self.worker, stage))
        {
            return None;
        }
        self.execution.pop_merge(self.worker, stage, can_wait, self.now)
    }

    /// Takes a map or reduce task from the worker's group with the longest backlog, which moves work from
    /// slow groups to fast ones. A tie goes to the group where the worker's own queue is longest. That
    /// spreads its splits evenly over its copysets, so if it dies, each partner has the same share to
    /// recompute.
    fn take_map_or_reduce(&mut self, stage: usize, is_queued: bool) -> Option<TaskId> {
        let execution = &*self.execution;
        if execution.graph[stage].is_merge() {
            return None;
        }
        let backlog = |&membership: &GroupMembership| execution.graph.group(membership).tasks_per_slot();
        let own = |&it: &GroupMembership| execution.graph.group(it).members()[it.member as usize].queue.len();
        let memberships = execution.workers[self.worker].memberships_in(stage);
        let membership =
            memberships.max_by(|a, b| backlog(a).total_cmp(&backlog(b)).then(own(a).cmp(&own(b))))?;
        let has_room = match is_queued {
            true if execution.graph[stage].is_map() && self.reads_objects => {
                execution.backlog(self.worker, stage) >= MIN_BACKLOG_TO_QUEUE_OBJECTS
            }
            true if execution.graph[stage].is_map() => {
                execution.backlog(self.worker, stage) >= MIN_BACKLOG_TO_QUEUE_SPLIT
            }
            true => execution.backlog(self.worker, stage) >= MIN_BACKLOG_TO_QUEUE,
            false => !self.has_fair_share(membership),
        };
        let group = execution.graph.group(membership);
        if !has_room
            || (execution.leaves_to_helpers(self.worker, stage, self.now)
                && reduce_side::is_disowned(&execution.graph, stage, membership.group as usize))
            || capacity::leaves_to(
                execution,
                self.worker,
                stage,
                group.ready(),
                group.workers(),
                group.slots(),
                self.now,
            )
            || self.balancer.exceeds_receive_limit(execution, self.worker, membership)
            || balance::is_throttled(execution, stage, membership.group as usize)
        {
            return None;
        }
        self.execution.pop_or_steal(membership)
    }

    /// Returns whether the worker already runs its share of a group's tasks. When there are fewer ranges than
    /// slots, the first worker to ask must not fill all of its own slots.
    fn has_fair_share(&self, membership: GroupMembership) -> bool {
        let worker = &self.execution.workers[self.worker];
        let stage = usize::from(membership.stage);
        let group = self.execution.graph.group(membership);
        let running =
            self.execution.attempts.tasks_on(self.worker).filter(|task| task.stage == stage).count() as u64;
        let share = u64::from(group.ready() + group.running()) * u64::from(worker.slots());
        self.execution.graph[stage].node().first_split.is_none()
            && running >= share.div_ceil(u64::from(group.slots().max(1))).max(1)
    }

    fn steal_merge(&mut self, stage: usize) -> Option<TaskId> {
        let graph = &self.execution.graph;
        let has_merges = |&membership: &GroupMembership| {
            graph[stage].is_merge()
                && graph.group(membership).ready() > 0
                && !self.execution.leaves_to_helpers(self.worker, stage, self.now)
        };
        let rows: Vec<_> =
            self.execution.workers[self.worker].memberships_in(stage).filter(has_merges).collect();
        rows.into_iter().find_map(|membership| {
            let row = membership.group as usize;
            let victim = self.find_victim(stage, row)?;
            self.execution.pop(stage, row, QueueKind::Member(victim))
        })
    }

    /// Chooses the member of a row to steal from: one that is absent, or else the one with the longest queue.
    fn find_victim(&self, stage: usize, row: usize) -> Option<u32> {
        let State { graph, workers, attempts, .. } = self.execution.state();
        let group = &graph[stage].groups[row];
        let timeout = self.execution.absence_timeout();
        if let Some(absent) =
            group.busiest_member(|member| workers[member.worker].is_absent(self.now, timeout))
        {
            return Some(absent);
        }
        // A member that has only just been woken is about to ask for the task itself.
        let victim = group.busiest_member(|member: &MemberQueue| {
            attempts.count_on(member.worker) > 0 || self.now > workers[member.worker].seen_at()
        });
        victim.filter(|&victim| {
            let MemberQueue { worker: owner, queue } = &group.members()[victim as usize];
            !reduce_side::stays_with_owners(graph, stage)
                || capacity::is_far_behind(self.execution, *owner, queue.len())
        })
    }
}
