//! The state that every scheduling policy acts on: tasks, workers, and the attempts that join them.
//!
//! Attempts are started and ended only here, which keeps these true:
//!
//! - A running attempt is listed by its worker, and is counted by its task's locality group.
//! - A worker has at most one attempt at a task.
//! - An attempt that the scheduler itself ends is cancelled with a [`SchedulerAction`].

mod attempt_ids;
mod batch_inputs;
mod fragments;
mod lineage;
mod preemption;
mod waiting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, Coverage, WorkerId};

use self::attempt_ids::AttemptIds;
use self::batch_inputs::{BatchInputs, BatchInputsCache};
use self::waiting::WaitingReaders;
use crate::SchedulerAction;
use crate::graph::{TaskGraph, TaskId, TaskState};
use crate::speculation::{MIN_ABSENCE_TIMEOUT, STRAGGLER_FACTOR};
use crate::workers::{WorkerIdx, Workers};

#[derive(Debug)]
pub struct RunningAttempt {
    pub id: AttemptId,
    /// The order in which attempts were started. Their ids do not show that order.
    pub sequence: u64,
    group: usize,
    /// In the last stage, the other workers that get a replica of its files.
    pub replicas: Vec<WorkerId>,
    /// Whether it waits behind another attempt. If so, `started` is reset when one of its worker's attempts
    /// ends.
    pub is_queued: bool,
    pub started: Duration,
    /// How many speculative attempts it has caused. Each doubles the wait for the next.
    pub speculations: u32,
}

#[derive(Debug)]
pub struct Execution {
    pub graph: TaskGraph,
    pub workers: Workers,
    /// Until the scheduler has started there are no locality groups, so no task can be queued.
    pub has_started: bool,
    attempts: BTreeMap<(TaskId, WorkerIdx), RunningAttempt>,
    attempts_started: u64,
    attempt_ids: AttemptIds,
    batch_inputs: BatchInputsCache,
    waiting: WaitingReaders,
    actions: VecDeque<SchedulerAction>,
}

impl Execution {
    pub fn new(graph: TaskGraph, term: u32) -> Self {
        Self {
            graph,
            workers: Workers::default(),
            has_started: false,
            attempts: BTreeMap::new(),
            attempts_started: 0,
            attempt_ids: AttemptIds::new(term),
            batch_inputs: BatchInputsCache::default(),
            waiting: WaitingReaders::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<SchedulerAction> {
        self.actions.pop_front()
    }

    pub fn attempts_started(&self) -> u64 {
        self.attempts_started
    }

    /// Returns the running attempts, sorted by task.
    pub fn attempts(&self) -> impl Iterator<Item = (TaskId, WorkerIdx, &RunningAttempt)> {
        self.attempts.iter().map(|(&(task, worker), attempt)| (task, worker, attempt))
    }

    pub fn attempt(&self, task: TaskId, worker: WorkerIdx) -> &RunningAttempt {
        &self.attempts[&(task, worker)]
    }

    pub fn is_running_on(&self, task: TaskId, worker: WorkerIdx) -> bool {
        self.attempts.contains_key(&(task, worker))
    }

    pub fn task_of(&self, worker: WorkerIdx, attempt: AttemptId) -> Option<TaskId> {
        self.workers[worker].attempts.iter().find(|(id, _)| *id == attempt).map(|&(_, task)| task)
    }

    /// The workers that have an attempt at a task.
    pub fn workers_running(&self, task: TaskId) -> impl Iterator<Item = WorkerIdx> + '_ {
        self.attempts.range((task, 0)..=(task, WorkerIdx::MAX)).map(|(&(_, worker), _)| worker)
    }

    /// Returns the sources and the coverage that a task reads. All of its inputs must be done.
    pub fn inputs_of(&mut self, task: TaskId) -> Arc<BatchInputs> {
        let width = self.graph[task.stage].width;
        if let Some(cached) = self.cached_inputs(task) {
            return cached.clone();
        }
        let accepted = |input| self.graph.accepted(input).expect("a task that can run has its inputs");
        let runs = self.graph.input_runs(task).map(accepted).collect();
        let inputs =
            Arc::new(BatchInputs::new(runs, self.graph.covers(task), |worker| self.workers[worker].id));
        if task.stage > 0 && width > 1 && !task.is_fragment() {
            self.batch_inputs.insert(
                task.stage,
                self.graph[task.stage].batch_number(task.index),
                inputs.clone(),
            );
        }
        inputs
    }

    pub fn covers(&self, task: TaskId) -> Coverage {
        self.cached_inputs(task).map_or_else(|| self.graph.covers(task), |inputs| inputs.covers.clone())
    }

    fn cached_inputs(&self, task: TaskId) -> Option<&Arc<BatchInputs>> {
        let batch = self.graph[task.stage].batch_number(task.index);
        self.batch_inputs.get(task.stage, batch).filter(|_| !task.is_fragment())
    }

    /// The task slots of the usable workers, and at least one.
    pub fn usable_slots(&self) -> u32 {
        self.workers.iter().filter(|worker| worker.is_usable()).map(|worker| worker.slots).sum::<u32>().max(1)
    }

    pub fn start_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        replicas: Vec<WorkerId>,
        is_queued: bool,
        now: Duration,
    ) -> AttemptId {
        self.attempts_started += 1;
        let id = self.attempt_ids.next(worker, task.stage);
        self.graph.set_state(task, TaskState::Running);
        if !is_queued {
            self.graph.mark_started(task);
        }
        let group = self.graph.group_of(task);
        self.graph[task.stage].groups[group].running += 1;
        let attempt = RunningAttempt {
            id,
            sequence: self.attempts_started,
            group,
            replicas,
            is_queued,
            started: now,
            speculations: 0,
        };
        let earlier = self.attempts.insert((task, worker), attempt);
        assert!(earlier.is_none(), "a worker has at most one attempt at a task");
        self.workers[worker].attempts.push((id, task));
        id
    }

    pub fn count_speculation(&mut self, task: TaskId, worker: WorkerIdx) {
        self.attempts.entry((task, worker)).and_modify(|attempt| attempt.speculations += 1);
    }

    /// Forgets a running attempt. The caller must then update its task's state.
    pub fn end_attempt(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) -> RunningAttempt {
        let attempt = self.attempts.remove(&(task, worker)).expect("a running attempt");
        self.graph[task.stage].groups[attempt.group].running -= 1;
        self.workers[worker].attempts.retain(|&(id, _)| id != attempt.id);
        for &(_, other) in self.workers[worker].attempts.iter().filter(|_| !attempt.is_queued) {
            if let Some(next) = self.attempts.get_mut(&(other, worker)).filter(|next| next.is_queued) {
                next.is_queued = false;
                next.started = now;
                self.graph.mark_started(other);
            }
        }
        attempt
    }

    pub fn cancel(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        let attempt = self.end_attempt(task, worker, now);
        self.actions.push_back(SchedulerAction::Cancel(self.workers[worker].id, attempt.id));
    }

    pub fn cancel_all(&mut self, task: TaskId, now: Duration) {
        let running: Vec<_> = self.workers_running(task).collect();
        running.into_iter().for_each(|worker| self.cancel(task, worker, now));
    }

    /// Cancels the attempts that run on a worker or send it a replica. The caller must requeue their tasks.
    pub fn cancel_attempts_involving(&mut self, worker: WorkerIdx, now: Duration) -> Vec<TaskId> {
        let id = self.workers[worker].id;
        let involved = self
            .attempts()
            .filter(|(_, worker_running, it)| *worker_running == worker || it.replicas.contains(&id));
        let involved: Vec<_> = involved.map(|(task, worker_running, _)| (task, worker_running)).collect();
        involved.iter().for_each(|&(task, worker_running)| self.cancel(task, worker_running, now));
        involved.into_iter().map(|(task, _)| task).collect()
    }

    /// Queues a task again if its last attempt has ended through no fault of its own.
    pub fn requeue_if_stopped(&mut self, task: TaskId, now: Duration) {
        if self.graph.state(task) == TaskState::Running && self.workers_running(task).next().is_none() {
            self.requeue(task, now);
        }
    }

    pub fn drop_run(&mut self, holder: WorkerIdx, run: AttemptId) {
        self.actions.push_back(SchedulerAction::DropRun(self.workers[holder].id, run));
    }

    /// Tells the caller to request a task for an idle worker again.
    pub fn wake(&mut self, worker: WorkerIdx, now: Duration) {
        let worker = &mut self.workers[worker];
        if worker.idle && worker.can_take_task(now) {
            worker.idle = false;
            worker.seen_at = now;
            self.actions.push_back(SchedulerAction::Wake(worker.id));
        }
    }

    pub fn wake_group(&mut self, stage: usize, group: usize, now: Duration) {
        if self.graph[stage].groups[group].ready > 0 {
            for member in 0..self.graph[stage].groups[group].members.len() {
                self.wake(self.graph[stage].groups[group].members[member].worker, now);
            }
        }
    }

    /// Assigns a worker to help a group that it is not a member of.
    pub fn assign_remote_group(&mut self, worker: WorkerIdx, stage: usize, group: usize) {
        let earlier = self.workers[worker].remote_group.replace((stage, group));
        assert!(earlier.is_none(), "a worker helps at most one group");
        self.graph[stage].groups[group].remote_slots += self.workers[worker].slots;
    }

    pub fn clear_remote_group(&mut self, worker: WorkerIdx) {
        if let Some((stage, group)) = self.workers[worker].remote_group.take() {
            self.graph[stage].groups[group].remote_slots -= self.workers[worker].slots;
        }
    }

    /// How many more tasks of a stage each of a worker's slots can expect to run.
    pub fn backlog(&self, worker: WorkerIdx, stage: usize) -> f64 {
        let memberships = self.workers[worker].memberships_in(stage);
        memberships.map(|membership| self.graph.group(membership).tasks_per_slot()).sum()
    }

    /// How long a worker may go without asking for a task before its tasks are given to others.
    pub fn absence_timeout(&self) -> Duration {
        let longest = self.graph.stages().iter().filter_map(|stage| stage.metrics.mean_task_time()).max();
        MIN_ABSENCE_TIMEOUT.max(longest.unwrap_or_default() * STRAGGLER_FACTOR)
    }
}
