//! The events that report a fault: failed attempts, and workers that fall silent, crash, leave or return.
//!
//! A failed attempt counts against both its task, in [`crate::retry`], and the workers involved, in
//! [`crate::exclusion`]. Whichever reaches its limit first is taken to be the cause.
//!
//! Recovery starts before a worker's death is certain. A *suspected* worker is treated as lost: its attempts
//! are cancelled, and its runs are recomputed while their readers wait. But it is not told to drop them,
//! and its replicas of the result still count. If it turns out to be alive, every run that has not been
//! recomputed by then is taken back. A wrong suspicion therefore costs only the cancelled attempts.

use std::time::Duration;

use tidewater_model::{AttemptId, Failure, FailureKind, Member, TaskError, TaskKey, WorkerId};

use crate::exclusion::WorkerFailure;
use crate::graph::{TaskId, TaskState};
use crate::retry::{FailureCause, MAX_TASK_FAILURES, TaskFailure, backoff};
use crate::workers::{Suspicion, Worker, WorkerIdx, WorkerStatus};
use crate::{Crash, Schedule, speculation};

/// An attempt that fails this much later than it should have ended has waited for a network timeout. That
/// is better evidence than several quick failures, and far more costly to repeat, so it counts as several.
const MIN_NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
const FAILURES_PER_NETWORK_TIMEOUT: usize = 4;

impl Schedule {
    /// An attempt that never reached its worker fails with [`TaskError::Cancelled`].
    pub fn failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        let Some(task) = self.execution.task_of(worker, attempt) else { return };
        if let TaskError::Crashed(cause) = &error {
            let (worker, id) = (self.execution.workers[worker].id, attempt.serial.into());
            let crash = Crash { worker, id, cause: cause.clone(), is_conclusive: true };
            self.count_crash(self.execution.graph.key_of(task), crash);
        }
        let expected = speculation::expected_time(&self.job, &self.execution.graph, task);
        let attempt = self.execution.end_attempt(task, worker, now);
        let has_timed_out = now >= attempt.started + expected + MIN_NETWORK_TIMEOUT;
        self.handle_error(task, worker, error, has_timed_out, now);
    }

    /// A worker has joined, has come back after being lost, or no longer drains.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {
        if self.outcome.is_none() {
            self.add_member(member, now);
            self.recompute_unreplicated_results(now);
        }
    }

    /// A worker takes no new tasks or replicas, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if self.execution.workers[worker].status == WorkerStatus::Up {
            self.update_worker(worker, now, |worker| worker.status = WorkerStatus::Draining);
        }
    }

    /// A worker may be dead. Follow this with [`Schedule::worker_lost`] or [`Schedule::worker_cleared`].
    /// Repeats are safe.
    pub fn worker_suspected(&mut self, id: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(id).filter(|_| self.execution.has_started) else { return };
        let workers = &self.execution.workers;
        let is_first_suspicion = matches!(workers[worker].suspicion, Suspicion::Never);
        if is_first_suspicion && !workers[worker].is_unavailable() && workers.any_usable_besides(worker) {
            self.update_worker(worker, now, |worker| worker.suspicion = Suspicion::Active(Vec::new()));
            let runs = self.execution.invalidate_worker(worker, now);
            self.execution.workers[worker].suspicion = Suspicion::Active(runs);
            self.execution.workers.suspects.push(id);
        }
    }

    /// A suspected worker has been heard from, and has not restarted.
    pub fn worker_cleared(&mut self, id: WorkerId, now: Duration) {
        let is_suspected = |&worker: &WorkerIdx| self.execution.workers[worker].suspicion.is_active();
        let Some(worker) = self.find_if_running(id).filter(is_suspected) else { return };
        let mut runs = Vec::new();
        self.update_worker(worker, now, |worker| runs = worker.suspicion.end());
        let execution = &mut self.execution;
        execution.workers.suspects.retain(|&suspect| suspect != id);
        for (task, run) in runs {
            match execution.graph.age_of(run).filter(|_| execution.graph.state(task) != TaskState::Done) {
                Some(age) => {
                    execution.cancel_all(task, now);
                    execution.mark_done(task, worker, run.serial, age);
                    // The run is in a batch already, so its size is not needed.
                    execution.publish_run(task, 0, now);
                }
                None => execution.drop_run(worker, run),
            }
        }
    }

    /// A worker is dead or has restarted: its attempts, its runs and its replicas of the result are gone.
    pub fn worker_lost(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if self.execution.workers[worker].status != WorkerStatus::Down {
            self.update_worker(worker, now, |worker| {
                worker.status = WorkerStatus::Down;
                worker.excluded_until = None;
                worker.suspended_until = None;
            });
            self.abandon_worker(worker, now);
            self.retries.worker_lost(worker);
            self.recompute_unreplicated_results(now);
        }
    }

    /// A worker has crashed while it ran this task. Attempts at the task that began before this was known are
    /// started again, since they may be on that worker or beside another job. Repeats are safe.
    pub fn task_crashed(&mut self, key: TaskKey, crash: Crash, now: Duration) {
        if self.outcome.is_none() && self.count_crash(key, crash) {
            for task in self.execution.graph.tasks_with_key(key) {
                self.execution.cancel_all(task, now);
                self.execution.requeue_if_stopped(task, now);
            }
            if self.execution.has_started {
                self.assign_retries(now);
            }
        }
    }

    /// Forgets the crashes of former members, since a faulty machine that loses its disk joins again under a
    /// new id, and would then count as a second worker.
    pub fn forget_crashes_of_former_members(&mut self, is_member: impl Fn(WorkerId) -> bool) {
        self.crashes.retain_workers(is_member);
    }

    /// Returns whether the crash is news.
    fn count_crash(&mut self, key: TaskKey, crash: Crash) -> bool {
        let is_new = self.crashes.record(key, crash);
        let cluster_size = self.execution.workers.all().count();
        if let Some(failure) = self.crashes.failure(key, &self.describe_task(key), cluster_size) {
            self.fail(failure);
        }
        is_new
    }

    pub(crate) fn add_member(&mut self, member: &Member, now: Duration) {
        let Some(index) = self.execution.workers.find_or_add(member.id, now) else { return };
        let worker = &mut self.execution.workers[index];
        if worker.label.as_ref() != Some(&member.label) {
            worker.label = Some(member.label.clone());
            self.result.labels_changed();
        }
        if worker.status != WorkerStatus::Up || worker.slots != member.slots() {
            self.update_worker(index, now, |worker| {
                worker.status = WorkerStatus::Up;
                worker.slots = member.slots();
            });
        }
    }

    pub(crate) fn recompute_unreplicated_results(&mut self, now: Duration) {
        let stage = self.execution.graph.stage_count().saturating_sub(1);
        for index in self.result.workers_changed(&self.execution.workers) {
            self.execution.invalidate(TaskId { stage, index }, now);
        }
    }

    /// The part of a tick that deals with slow attempts and with workers that fail or do not ask for tasks.
    pub(crate) fn check_health(&mut self, now: Duration) {
        for failure in self.exclusions.take_link_timeouts(now) {
            if let Some(worker) = self.exclusions.faulty_end(&self.execution.workers, failure) {
                self.exclude(worker, now);
            }
        }
        self.end_exclusions(now);
        let slow = speculation::find_slow_attempts(&self.job, &self.execution, &self.retries, now);
        for (task, worker, elapsed) in slow.timed_out {
            // An earlier timeout may have excluded this worker, and so cancelled the attempt.
            if self.execution.is_running_on(task, worker) {
                self.execution.cancel(task, worker, now);
                let error = TaskError::Local(format!("it had not ended after {} s", elapsed.as_secs()));
                self.retry(task, TaskFailure { worker, cause: FailureCause::TimedOut }, &error, now);
                self.count_stall(worker, now);
            }
        }
        speculation::speculate(&mut self.execution, &slow.stragglers, now);
        let absence_timeout = self.execution.absence_timeout();
        for worker in self.execution.workers.all() {
            if self.execution.workers[worker].is_absent(now, absence_timeout) {
                self.execution.clear_remote_group(worker);
                self.retries.unpin_all(&mut self.execution.workers[worker], now);
            }
        }
    }

    /// The attempt has already been ended.
    pub(crate) fn handle_error(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        error: TaskError,
        has_timed_out: bool,
        now: Duration,
    ) {
        let failure = |cause| TaskFailure { worker, cause };
        match &error {
            TaskError::Fatal(failure) => self.fail(failure.clone()),
            TaskError::Cancelled => self.execution.requeue_if_stopped(task, now),
            TaskError::Crashed(_) | TaskError::Local(_) | TaskError::Oversize { .. } => {
                self.retry_after_local_error(task, failure(FailureCause::Other), &error, now)
            }
            TaskError::RunLost { holder, run, .. } => match self.find_input(task, *holder, *run) {
                Some((input, holder)) => {
                    self.execution.drop_run(holder, *run);
                    self.execution.invalidate(input, now);
                    self.retry(
                        input,
                        TaskFailure { worker: holder, cause: FailureCause::RunLost },
                        &error,
                        now,
                    );
                    self.execution.requeue_if_stopped(task, now);
                    self.count_worker_failure(holder, now);
                }
                None if !self.execution.graph.has_inputs(task) => {
                    self.execution.requeue_if_stopped(task, now)
                }
                None => self.retry(task, failure(FailureCause::Other), &error, now),
            },
            TaskError::Peer { peer, .. } | TaskError::Unresponsive { peer, .. }
                if self.is_explained_by_a_loss(task, *peer) =>
            {
                self.execution.requeue_if_stopped(task, now)
            }
            TaskError::Peer { peer, .. } | TaskError::Unresponsive { peer, .. } => {
                let peer = self.execution.workers.find(*peer);
                let cause = peer.map_or(FailureCause::Other, FailureCause::Unreachable);
                self.execution.workers[worker].back_off(now);
                self.retry(task, failure(cause), &error, now);
                let link = WorkerFailure { worker, peer: peer.filter(|&peer| peer != worker) };
                self.count_failure(link, matches!(error, TaskError::Unresponsive { .. }), now);
            }
            TaskError::FileUnreadable { .. } | TaskError::Outage(_) => {
                self.execution.workers[worker].back_off(now);
                for _ in 0..if has_timed_out { FAILURES_PER_NETWORK_TIMEOUT } else { 1 } {
                    self.retry(task, failure(FailureCause::InputUnavailable), &error, now);
                }
            }
        }
    }

    /// Whether an attempt that could not reach `peer` was waiting for that worker's runs to be recomputed.
    fn is_explained_by_a_loss(&self, task: TaskId, peer: WorkerId) -> bool {
        let workers = &self.execution.workers;
        !self.execution.graph.has_inputs(task)
            && workers.find(peer).is_some_and(|peer| workers[peer].is_unavailable())
    }

    /// The input task of `reader` that made this run, and its holder.
    fn find_input(&self, reader: TaskId, holder: WorkerId, run: AttemptId) -> Option<(TaskId, WorkerIdx)> {
        let holder = self.execution.workers.find(holder)?;
        let graph = &self.execution.graph;
        let input = graph.inputs(reader).find(|&input| graph.accepted(input) == Some((holder, run)))?;
        Some((input, holder))
    }

    fn retry_after_local_error(
        &mut self,
        task: TaskId,
        failure: TaskFailure,
        error: &TaskError,
        now: Duration,
    ) {
        self.execution.workers[failure.worker].back_off(now);
        self.retry(task, failure, error, now);
        self.count_worker_failure(failure.worker, now);
    }

    /// Counts a failure against a task, and either holds the task for a retry or fails the job.
    fn retry(&mut self, task: TaskId, failure: TaskFailure, error: &TaskError, now: Duration) {
        let failures = self.retries.record(task, failure);
        if failures >= MAX_TASK_FAILURES {
            let worker = self.execution.workers[failure.worker].id;
            let task = self.job.describe(&self.execution.graph, task);
            let message = format!("{task} failed {failures} times, last on {worker}: {error}");
            return self.fail(Failure::new(FailureKind::Faults, message));
        }
        let is_runnable = matches!(self.execution.graph.state(task), TaskState::Running | TaskState::Ready);
        if is_runnable && self.execution.runners(task).next().is_none() {
            self.retries.hold(&mut self.execution, task, now + backoff(failures - 1));
        }
    }

    /// The last usable worker is never suspended.
    pub(crate) fn count_stall(&mut self, worker: WorkerIdx, now: Duration) {
        if self.exclusions.has_had_link_timeout() {
            return self.count_worker_failure(worker, now);
        }
        let workers = &self.execution.workers;
        if self.exclusions.record_stall(worker)
            && workers[worker].is_usable()
            && workers.any_usable_besides(worker)
        {
            let until = now + self.exclusions.begin_exclusion(worker);
            self.update_worker(worker, now, |worker| worker.suspended_until = Some(until));
        }
    }

    fn count_worker_failure(&mut self, worker: WorkerIdx, now: Duration) {
        self.count_failure(WorkerFailure { worker, peer: None }, false, now);
    }

    fn count_failure(&mut self, failure: WorkerFailure, is_link_timeout: bool, now: Duration) {
        if let Some(worker) = self.exclusions.record(&self.execution.workers, failure, is_link_timeout, now) {
            self.exclude(worker, now);
        }
    }

    /// The last usable worker is never excluded.
    fn exclude(&mut self, worker: WorkerIdx, now: Duration) {
        if self.execution.workers.any_usable_besides(worker) {
            let until = now + self.exclusions.begin_exclusion(worker);
            self.update_worker(worker, now, |worker| worker.excluded_until = Some(until));
            self.abandon_worker(worker, now);
        }
    }

    /// Uses excluded and suspended workers again when their time is up, or when no other worker is left.
    fn end_exclusions(&mut self, now: Duration) {
        let is_none_usable = self.execution.workers.usable().next().is_none();
        let is_over = |until| is_none_usable || now >= until;
        for worker in self.execution.workers.all() {
            if self.execution.workers[worker].excluded_until.is_some_and(is_over) {
                self.update_worker(worker, now, |worker| worker.excluded_until = None);
            }
            if self.execution.workers[worker].suspended_until.is_some_and(is_over) {
                self.update_worker(worker, now, |worker| worker.suspended_until = None);
            }
        }
    }

    /// Gives up a worker's attempts and runs for good.
    fn abandon_worker(&mut self, worker: WorkerIdx, now: Duration) {
        let execution = &mut self.execution;
        let id = execution.workers[worker].id;
        let mut runs = execution.invalidate_worker(worker, now);
        runs.extend(execution.workers[worker].suspicion.end());
        execution.workers.suspects.retain(|&suspect| suspect != id);
        if execution.workers[worker].status != WorkerStatus::Down {
            runs.into_iter().for_each(|(_, run)| execution.drop_run(worker, run));
        }
        if execution.has_started && !execution.workers.lost.contains(&id) {
            execution.workers.lost.push(id);
        }
        self.adoption.forget_holder(worker);
        self.retries.forget_link_failures(worker);
        self.exclusions.forget(worker);
    }

    /// Makes a change that may affect whether a worker is usable. If it no longer is, the tasks that wait
    /// for it go to the other members of its groups.
    pub(crate) fn update_worker(
        &mut self,
        index: WorkerIdx,
        now: Duration,
        change: impl FnOnce(&mut Worker),
    ) {
        let execution = &mut self.execution;
        execution.clear_remote_group(index);
        let worker = &mut execution.workers[index];
        let usable_slots = |worker: &Worker| if worker.is_usable() { worker.slots } else { 0 };
        let before = usable_slots(worker);
        change(worker);
        let after = usable_slots(worker);
        for membership in worker.memberships.clone() {
            let stage = usize::from(membership.stage);
            let group = &mut execution.graph[stage].groups[membership.group as usize];
            group.slots = group.slots + after - before;
            if after == 0 {
                group.shared.append(std::mem::take(&mut group.members[membership.member as usize].queue));
                execution.wake_group(stage, membership.group as usize, now);
            }
        }
        if after == 0 {
            self.retries.unpin_all(&mut execution.workers[index], now);
        } else if before == 0 && execution.has_started {
            self.layout.add_worker(execution, index);
            execution.workers[index].idle = true;
            execution.wake(index, now);
        }
    }
}
