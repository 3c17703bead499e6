//! Failed and stalled attempts.
//!
//! A failure counts against both its task, in [`crate::retry`], and the workers involved, in
//! [`crate::exclusion`]. Whichever reaches its limit first is taken to be the cause. What a failure is evidence
//! of follows from the kind of its error.

use std::time::Duration;

use tidewater_types::{AttemptId, Failure, FailureKind, TaskError, TaskKey, WorkerId};

use crate::exclusion::{Evidence, Exclusion, LinkFailure};
use crate::graph::{TaskId, TaskState};
use crate::retry::{FailureCause, MAX_TASK_FAILURES, TaskFailure, backoff};
use crate::workers::{WorkerIdx, WorkerState};
use crate::{CrashRecord, JobScheduler, speculation, splitting};

/// A task's retries are meant to span a fixed time, so an attempt that waited this long for its input counts
/// as several failures.
const LONG_WAIT_FOR_INPUT: Duration = Duration::from_secs(10);
const FAILURES_PER_LONG_WAIT: usize = 4;

impl JobScheduler {
    /// Records a failed attempt. Report an attempt that never reached its worker as [`TaskError::Cancelled`].
    pub fn attempt_failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {
        let Some(index) = self.find_if_running(worker) else { return };
        let Some(task) = self.execution.task_of(index, attempt) else { return };
        let error = match error {
            // The worker may have restarted with less memory than the plan was made for.
            TaskError::Fatal(failure) | TaskError::Crashed(failure)
                if failure.kind != FailureKind::Internal
                    && self.execution.workers.has_less_memory_than_most(index) =>
            {
                TaskError::UnsuitableWorker(failure)
            }
            error => error,
        };
        if let TaskError::Crashed(cause) = &error {
            let crash =
                CrashRecord { worker, id: attempt.serial.into(), cause: cause.clone(), is_conclusive: true };
            self.count_crash(self.execution.graph.key_of(task), crash);
        }
        let started = self.execution.end_attempt(task, index, now).started;
        self.handle_error(task, index, error, started, now);
    }

    /// Records that a worker crashed while it ran this task. The task's running attempts are restarted,
    /// because they may be on that worker or share a worker with another job. It is safe to repeat a report.
    pub fn task_crashed(&mut self, key: TaskKey, crash: CrashRecord, now: Duration) {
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

    /// Records a crash, fails the job if the task has crashed too often, and returns whether the crash was
    /// new.
    fn count_crash(&mut self, key: TaskKey, crash: CrashRecord) -> bool {
        let is_new = self.crashes.record(key, crash);
        let cluster_size = self.execution.workers.all().count();
        if let Some(failure) = self.crashes.failure(key, &self.describe_task(key), cluster_size) {
            self.fail(failure);
        }
        is_new
    }

    /// The part of a tick that deals with slow attempts and with workers that fail or do not ask for tasks.
    pub(crate) fn check_health(&mut self, now: Duration) {
        while let Some(exclusion) = self.exclusions.check_links(&self.execution.workers, now) {
            self.exclude(exclusion, now);
        }
        let excluded = self.exclusions.current().map(|(worker, ..)| worker);
        if let Err(failure) = self.retries.check_progress(&self.execution.workers, excluded, now) {
            return self.fail(failure);
        }
        self.end_exclusions(now);
        let slow = speculation::find_slow_attempts(&self.job, &self.execution, &self.retries, now);
        for (task, worker, elapsed) in slow.timed_out {
            // An earlier timeout may have excluded this worker, and so cancelled the attempt.
            if self.execution.is_running_on(task, worker) {
                self.execution.cancel(task, worker, now);
                let error = format!("it had not ended after {} s", elapsed.as_secs());
                self.retry(task, worker, FailureCause::TimedOut, &error, now);
                if self.has_timed_a_task(task.stage) {
                    self.count_worker_failure(worker, now - elapsed, &error, now);
                }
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

    /// Handles the error of an attempt that began at `started`, and that has already been ended.
    pub(crate) fn handle_error(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        error: TaskError,
        started: Duration,
        now: Duration,
    ) {
        let message = error.to_string();
        match error {
            TaskError::Fatal(failure) => self.fail(failure),
            TaskError::UnsuitableWorker(failure) => {
                self.handle_unfit_worker(task, worker, failure, now);
                // Tasks may be long, so a worker that can run none does not wait for one of them to succeed.
                if self.has_timed_a_task(task.stage)
                    || self.execution.workers.has_less_memory_than_most(worker)
                {
                    self.count_worker_failure(worker, started, &message, now);
                }
            }
            TaskError::Cancelled => self.execution.requeue_if_stopped(task, now),
            TaskError::InputTooLarge { bytes_by_holder, received }
                if splitting::max_input_bytes(&self.execution, task).is_some() =>
            {
                self.split_oversize_task(task, worker, &bytes_by_holder, received, now)
            }
            TaskError::Crashed(_) | TaskError::Local(_) | TaskError::InputTooLarge { .. } => {
                self.execution.workers[worker].back_off(now);
                self.retries.record_local_error(worker, &message, now);
                self.retry(task, worker, FailureCause::Other, &message, now);
                self.count_worker_failure(worker, started, &message, now);
            }
            TaskError::RunLost { holder, run, .. } => {
                self.handle_lost_run(task, worker, holder, run, message, now)
            }
            TaskError::Peer { peer, .. } | TaskError::Unresponsive { peer, .. } => {
                let Some(peer) = self.execution.workers.find(peer) else {
                    return self.retry(task, worker, FailureCause::Other, &message, now);
                };
                if !self.execution.workers[peer].state.serves_runs() && !self.execution.graph.has_inputs(task)
                {
                    return self.execution.requeue_if_stopped(task, now);
                }
                self.execution.workers[worker].back_off(now);
                self.retry(task, worker, FailureCause::Unreachable(peer), &message, now);
                let is_timeout = matches!(error, TaskError::Unresponsive { .. });
                self.count_link_failure(LinkFailure {
                    caller: worker,
                    peer,
                    at: now,
                    is_timeout,
                    error: message,
                });
            }
            TaskError::FileUnreadable { .. } | TaskError::ObjectStoreOutage(_) => {
                self.execution.workers[worker].back_off(now);
                let expected = speculation::expected_time(&self.job, &self.execution.graph, task);
                let has_waited = now >= started + expected + LONG_WAIT_FOR_INPUT;
                for _ in 0..if has_waited { FAILURES_PER_LONG_WAIT } else { 1 } {
                    self.retry(task, worker, FailureCause::InputUnavailable, &message, now);
                }
            }
        }
    }

    /// Returns whether any task of a stage has finished. Until then, failing to finish one says nothing about
    /// a worker.
    fn has_timed_a_task(&self, stage: usize) -> bool {
        self.execution.graph[stage].metrics.mean_task_time().is_some()
    }

    /// Offers a task that one worker cannot run to the others. If one of them runs it, those that could not
    /// are excluded. The job fails if every usable worker has tried and they are a majority, or if the task
    /// reaches its limit of failures.
    fn handle_unfit_worker(&mut self, task: TaskId, worker: WorkerIdx, failure: Failure, now: Duration) {
        if self.retries.failures(task).is_empty() {
            self.execution.workers[worker].back_off(now);
        }
        let failures =
            self.retries.record(task, TaskFailure { worker, cause: FailureCause::Unfit(failure.clone()) });
        let workers = &self.execution.workers;
        let unfit = self.retries.unfit_workers(task);
        let have_all_tried = workers.usable().all(|other| unfit.contains_key(&other));
        let is_majority = 2 * unfit.len() > workers.iter().filter(|it| it.failure_domain.is_some()).count();
        if (have_all_tried && is_majority) || failures >= MAX_TASK_FAILURES {
            let ids: Vec<_> = unfit.keys().map(|&other| workers[other].id.to_string()).collect();
            return self.fail(Failure::new(failure.kind, format!("{failure} (tried on {})", ids.join(", "))));
        }
        self.hold_for_retry(task, if have_all_tried { now + backoff(failures) } else { now });
    }

    /// Excludes the workers that could not run a task that has now succeeded on `worker`.
    pub(crate) fn exclude_unfit_workers(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        let id = self.execution.workers[worker].id;
        let exclusion = |(unfit, failure)| Exclusion {
            worker: unfit,
            state: WorkerState::Excluded,
            reason: format!("it cannot run a task that {id} can: {failure}"),
            evidence: Evidence::Unfit,
        };
        let unfit = self.retries.unfit_workers(task).into_iter().filter(|&(unfit, _)| unfit != worker);
        for exclusion in unfit.map(exclusion).collect::<Vec<_>>() {
            self.exclude(exclusion, now);
        }
    }

    fn handle_lost_run(
        &mut self,
        task: TaskId,
        reader: WorkerIdx,
        holder: WorkerId,
        run: AttemptId,
        error: String,
        now: Duration,
    ) {
        match self.find_input(task, holder, run) {
            Some((input, holder)) => {
                self.execution.drop_run(holder, run);
                self.execution.invalidate(input, now);
                self.retry(input, holder, FailureCause::RunLost, &error, now);
                self.execution.requeue_if_stopped(task, now);
                self.count_link_failure(LinkFailure {
                    caller: reader,
                    peer: holder,
                    at: now,
                    is_timeout: false,
                    error,
                });
            }
            None if !self.execution.graph.has_inputs(task) => self.execution.requeue_if_stopped(task, now),
            None => self.retry(task, reader, FailureCause::Other, &error, now),
        }
    }

    /// Returns the input task of `reader` that produced this run, and the run's holder.
    fn find_input(&self, reader: TaskId, holder: WorkerId, run: AttemptId) -> Option<(TaskId, WorkerIdx)> {
        let holder = self.execution.workers.find(holder)?;
        let graph = &self.execution.graph;
        let input = graph.input_runs(reader).find(|&input| graph.accepted(input) == Some((holder, run)))?;
        Some((input, holder))
    }

    /// Counts a failure against a task, and either holds the task for a retry or fails the job.
    fn retry(&mut self, task: TaskId, worker: WorkerIdx, cause: FailureCause, error: &str, now: Duration) {
        let failures = self.retries.record(task, TaskFailure { worker, cause });
        if failures >= MAX_TASK_FAILURES {
            let worker = self.execution.workers[worker].id;
            let task = self.job.describe(&self.execution.graph, task);
            let message = format!("{task} failed {failures} times, last on {worker}: {error}");
            return self.fail(Failure::new(FailureKind::Faults, message));
        }
        self.hold_for_retry(task, now + backoff(failures - 1));
    }

    fn hold_for_retry(&mut self, task: TaskId, until: Duration) {
        let is_runnable = matches!(self.execution.graph.state(task), TaskState::Running | TaskState::Ready);
        if is_runnable && self.execution.workers_running(task).next().is_none() {
            self.retries.hold(&mut self.execution, task, until);
        }
    }

    pub(crate) fn count_worker_failure(
        &mut self,
        worker: WorkerIdx,
        started: Duration,
        error: &str,
        now: Duration,
    ) {
        if let Some(exclusion) = self.exclusions.record_failure(worker, started, error, now) {
            self.exclude(exclusion, now);
        }
    }

    /// A failure to reach a worker that is known to be lost says nothing about the caller.
    fn count_link_failure(&mut self, failure: LinkFailure) {
        if self.execution.workers[failure.peer].state.serves_runs() {
            self.exclusions.record_link_failure(failure);
        }
    }
}
