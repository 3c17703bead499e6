//! Failed and stalled attempts.
//!
//! A failure counts against both its task, in [`crate::retry`], and the workers involved, in
//! [`crate::exclusion`]. Whichever reaches its limit first is taken to be the cause. The kind of an error
//! determines what it is evidence of.
//!
//! A method that returns a [`Failure`] has found that the job must fail.

mod inputs;
mod refusals;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, Failure, FailureKind, FileId, TaskError, TaskKey, WorkerId};

use self::refusals::Refusals;
use crate::backoff::backoff;
use crate::crashes::{CrashRecord, CrashTracker};
use crate::exclusion::{ExclusionTracker, Symptom};
use crate::execution::{Execution, RunningAttempt};
use crate::full_disks::FullDisks;
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::retry::{FailureCause, MAX_TASK_FAILURES, RetryTracker, TaskFailure};
use crate::run_checks::RunChecks;
use crate::speculation;

/// An attempt that has failed, and has already been ended.
pub struct FailedAttempt {
    pub task: TaskId,
    pub worker: WorkerIdx,
    pub started: Duration,
}

/// A job's history of failures, and the retries and exclusions that follow from it.
#[derive(Debug)]
pub struct FaultTracker {
    job: Arc<JobInfo>,
    retries: RetryTracker,
    pub exclusions: ExclusionTracker,
    /// The input files that have a holder which is expected back.
    pub awaited_files: BTreeSet<FileId>,
    crashes: CrashTracker,
    full_disks: FullDisks,
    run_checks: RunChecks,
    refusals: Refusals,
    failed_by_store: BTreeSet<TaskId>,
    /// For each task, the live workers that could not serve it a run.
    holders_of_lost_inputs: BTreeMap<TaskId, BTreeSet<WorkerIdx>>,
    /// The latest attempt that failed or timed out, and why.
    last_failure: Option<(TaskId, WorkerIdx, String)>,
}

impl FaultTracker {
    pub fn new(job: Arc<JobInfo>) -> Self {
        Self {
            exclusions: ExclusionTracker::new(job.created),
            job,
            retries: RetryTracker::default(),
            awaited_files: BTreeSet::new(),
            crashes: CrashTracker::default(),
            full_disks: FullDisks::default(),
            run_checks: RunChecks::default(),
            refusals: Refusals::default(),
            failed_by_store: BTreeSet::new(),
            holders_of_lost_inputs: BTreeMap::new(),
            last_failure: None,
        }
    }

    /// Records that an attempt at this task has met a full disk.
    pub fn disk_filled(&mut self, task: TaskId) {
        self.retries.record_full_disk(task);
    }

    /// Records that the disks which were full may have room now.
    pub fn disks_freed(&mut self, now: Duration) {
        self.retries.forget_full_disks();
        self.full_disks.room_made(now);
    }

    pub fn retries(&self) -> &RetryTracker {
        &self.retries
    }

    pub fn crashes(&self) -> &CrashTracker {
        &self.crashes
    }

    /// Explains as far as possible why the job has reached its time bound.
    pub fn describe_delay(&self, execution: &Execution, now: Duration) -> String {
        let name = |task, worker: WorkerIdx| {
            format!("{} on {}", self.job.describe(&execution.graph, task), execution.workers[worker].id)
        };
        let mut text = match execution.attempts.iter().min_by_key(|(.., attempt)| attempt.started) {
            Some((task, worker, attempt)) => {
                let seconds = now.saturating_sub(attempt.started).as_secs();
                format!("{} had been running for {seconds} s", name(task, worker))
            }
            None => "none of its tasks had a slot".into(),
        };
        if execution.wait.is_some() {
            text += &format!(". It was waiting for {} absent members", execution.awaited.len());
        }
        if let losses @ 2.. = execution.losses.total {
            text += &format!(". Workers were lost {losses} times, and their work had to be redone");
        }
        if let Some((task, worker, error)) = &self.last_failure {
            text += &format!(". The last to fail was {}: {error}", name(task.parent(), *worker));
        }
        text
    }

    /// Handles the error that a worker has reported for its attempt `id`.
    pub fn attempt_failed(
        &mut self,
        execution: &mut Execution,
        id: AttemptId,
        failed: &FailedAttempt,
        error: TaskError,
        now: Duration,
    ) -> Result<(), Failure> {
        let &FailedAttempt { task, worker, .. } = failed;
        let has_less_memory = || execution.workers.has_less_memory_than_most(worker);
        let message = error.to_string();
        let full_disk = error.full_disk(execution.workers[worker].id);
        if error != TaskError::Cancelled {
            self.last_failure = Some((task, worker, message.clone()));
        }
        match error {
            // The worker may have restarted with less memory than the plan was made for.
            TaskError::Fatal(failure) | TaskError::Crashed(failure)
                if failure.kind != FailureKind::Internal && has_less_memory() =>
            {
                self.handle_unsuitable_worker(execution, failed, failure, now)
            }
            TaskError::UnsuitableWorker(ref failure) if failure.is_refusal_by_store() => self
                .handle_unavailable_input(execution, failed, &error, now)
                .map_err(|last| failure.reworded(last.message)),
            TaskError::UnsuitableWorker(failure) => {
                self.handle_unsuitable_worker(execution, failed, failure, now)
            }
            TaskError::Fatal(failure) => Err(failure),
            TaskError::Cancelled => {
                execution.requeue_if_stopped(task, now);
                Ok(())
            }
            TaskError::Crashed(cause) => {
                let worker = execution.workers[worker].id;
                let crash = CrashRecord { worker, id: id.serial.into(), cause, is_conclusive: true };
                self.count_crash(execution, execution.graph.key_of(task), crash)?;
                self.handle_local_error(execution, failed, &message, now)
            }
            // Room is on its way, so this uses up no retry.
            _ if full_disk.is_some() && execution.wait.is_some() => {
                execution.back_off(worker, now);
                execution.requeue_if_stopped(task, now);
                Ok(())
            }
            TaskError::Local(_) if full_disk.is_some() => {
                execution.back_off(worker, now);
                self.full_disks.filled(execution, worker, now);
                self.retries.record_local_error(worker, &message, now);
                self.retry(execution, task, worker, FailureCause::Other, &message, now)
            }
            TaskError::Local(_) | TaskError::InputTooLarge { .. } => {
                self.handle_local_error(execution, failed, &message, now)
            }
            TaskError::RunLost { .. } => {
                if let Some(holder) = self.input_lost(execution, task, worker, &error, now)? {
                    self.retries.record_lost_input(task, worker);
                    self.discard_doubtful_inputs(execution, task, holder, now);
                } else if execution.graph.has_inputs(task) {
                    return self.retry(execution, task, worker, FailureCause::Other, &message, now);
                }
                execution.requeue_if_stopped(task, now);
                Ok(())
            }
            // The link works, and so does the caller. The retry sends its replicas elsewhere.
            TaskError::Peer { .. } if full_disk.is_some() => {
                self.retry(execution, task, worker, FailureCause::Other, &message, now)
            }
            TaskError::Peer { peer, .. } => {
                self.handle_link_error(execution, failed, peer, Symptom::Refusal, message, now)
            }
            TaskError::Unresponsive { peer, .. } => {
                self.handle_link_error(execution, failed, peer, Symptom::Timeout, message, now)
            }
            TaskError::FileUnreadable { .. } | TaskError::ObjectStoreOutage(..) => self
                .handle_unavailable_input(execution, failed, &error, now)
                .map_err(|failure| failure.because(error.cause())),
        }
    }

    /// Records a crash of a whole worker, and restarts the task's attempts. Returns whether the crash was new.
    pub fn task_crashed(
        &mut self,
        execution: &mut Execution,
        key: TaskKey,
        crash: CrashRecord,
        now: Duration,
    ) -> Result<bool, Failure> {
        if !self.count_crash(execution, key, crash)? {
            return Ok(false);
        }
        for task in execution.graph.tasks_with_key(key) {
            execution.cancel_all(task, now);
            execution.requeue_if_stopped(task, now);
        }
        Ok(true)
    }

    pub fn forget_crashes_of_former_members(&mut self, is_member: impl Fn(WorkerId) -> bool) {
        self.crashes.retain_workers(is_member);
    }

    /// Records that an attempt has ended without error, which clears its worker and the links that it used.
    pub fn attempt_succeeded(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        worker: WorkerIdx,
        attempt: &RunningAttempt,
    ) {
        execution.reset_backoff(worker);
        self.full_disks.attempt_succeeded(worker, attempt.started);
        let inputs = execution.graph.has_inputs(task).then(|| execution.inputs_of(task));
        let reached = |peer: WorkerIdx| {
            inputs.as_ref().is_some_and(|inputs| inputs.holders.contains(peer.into()))
                || attempt.replicas.contains(&execution.workers[peer].id)
        };
        self.exclusions.record_success(worker, attempt.started, reached);
    }

    /// Records that a task's output from `worker` has been accepted, and excludes the workers that could not run it.
    pub fn task_accepted(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        worker: WorkerIdx,
        is_recomputation: bool,
        now: Duration,
    ) {
        let id = execution.workers[worker].id;
        let mut unsuitable = self.retries.unsuitable_workers(task);
        unsuitable.remove(&worker);
        for (&other, failure) in &unsuitable {
            self.exclusions.record(
                Symptom::Unsuitable,
                other,
                None,
                &format!("that {id} can: {failure}"),
                now,
            );
        }
        if !unsuitable.is_empty() {
            self.exclusions.review(execution, now);
        }
        self.retries.task_succeeded(task);
        self.refusals.task_accepted(task, worker, now);
        if !is_recomputation {
            self.retries.record_progress();
        }
    }

    /// Forgets the failures that the death of a worker explains.
    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        self.exclusions.worker_lost(worker);
        self.retries.forget_link_failures(worker);
        self.retries.worker_lost(worker);
        self.run_checks.worker_lost(worker);
        self.refusals.worker_lost(worker);
        self.holders_of_lost_inputs.values_mut().for_each(|holders| _ = holders.remove(&worker));
    }

    /// Pins the retries that are due to workers. Tasks beyond the first `open_stages` stages wait.
    pub fn assign_retries(&mut self, execution: &mut Execution, open_stages: usize, now: Duration) {
        self.crashes.retry_first(execution, now);
        self.retries.assign_due(execution, &self.crashes, open_stages, now);
        self.retries.spread_after_outage(execution, &self.crashes, now);
    }

    /// Deals with broken links, slow attempts, and workers that keep failing or do not ask for tasks.
    pub fn tick(&mut self, execution: &mut Execution, now: Duration) -> Result<(), Failure> {
        self.exclusions.review_if_due(execution, now);
        let excluded = self.exclusions.current().map(|(worker, ..)| worker);
        let excluded = excluded.chain(self.full_disks.paused(execution));
        // Most of the workers that are in use may be failing only because those that have recovered are still excluded.
        if let Err(failure) = self.retries.check_progress(&execution.workers, excluded, now)
            && !self.exclusions.pardon_once(now)
        {
            return Err(failure);
        }
        self.full_disks.tick(execution, now);
        self.exclusions.end_exclusions(execution, now);
        let slow = speculation::find_slow_attempts(&self.job, execution, &self.retries, now);
        for (task, worker, elapsed) in slow.timed_out {
            // An earlier timeout may have excluded this worker, and so cancelled the attempt.
            if execution.attempts.is_running_on(task, worker) {
                execution.cancel(task, worker, now);
                let error = format!("it had not ended after {} s", elapsed.as_secs());
                self.last_failure = Some((task, worker, error.clone()));
                self.retry(execution, task, worker, FailureCause::TimedOut, &error, now)?;
                if has_timed_a_task(execution, task.stage) {
                    self.count_worker_failure(execution, worker, now - elapsed, &error, now);
                }
            }
        }
        if execution.wait.is_none() {
            speculation::speculate(execution, &self.retries, &slow.stragglers, now);
        }
        let absence_timeout = execution.absence_timeout();
        for worker in execution.workers.all() {
            if execution.workers[worker].is_absent(now, absence_timeout) {
                execution.clear_remote_group(worker);
                execution.unpin_all(worker, now);
            }
        }
        Ok(())
    }

    /// Handles an error that is the fault of either the task or its own worker.
    pub fn handle_local_error(
        &mut self,
        execution: &mut Execution,
        failed: &FailedAttempt,
        error: &str,
        now: Duration,
    ) -> Result<(), Failure> {
        let &FailedAttempt { task, worker, started } = failed;
        execution.back_off(worker, now);
        self.retries.record_local_error(worker, error, now);
        self.retry(execution, task, worker, FailureCause::Other, error, now)?;
        self.count_worker_failure(execution, worker, started, error, now);
        Ok(())
    }

    /// Offers a task that one worker cannot run to the others. If one of them runs it, those that could not are
    /// excluded. The job fails if every usable worker has tried and they are a majority, or if the task reaches its
    /// limit of failures.
    fn handle_unsuitable_worker(
        &mut self,
        execution: &mut Execution,
        failed: &FailedAttempt,
        failure: Failure,
        now: Duration,
    ) -> Result<(), Failure> {
        let &FailedAttempt { task, worker, started } = failed;
        if self.retries.failures(task).is_empty() {
            execution.back_off(worker, now);
        }
        let failures = self
            .retries
            .record(task, TaskFailure { worker, cause: FailureCause::Unsuitable(failure.clone()) });
        let workers = &execution.workers;
        let unsuitable = self.retries.unsuitable_workers(task);
        let have_all_tried = workers.usable().all(|other| unsuitable.contains_key(&other));
        let is_majority = 2 * unsuitable.len() > workers.members().count();
        if (have_all_tried && is_majority) || failures >= MAX_TASK_FAILURES {
            let ids: Vec<_> = unsuitable.keys().map(|&other| workers[other].id.to_string()).collect();
            return Err(failure.reworded(format!("{failure} (tried on {})", ids.join(", "))));
        }
        hold_for_retry(execution, task, if have_all_tried { now + backoff(failures) } else { now });
        // Tasks may be long, so a worker that can run none does not wait for one of them to succeed.
        if has_timed_a_task(execution, task.stage) || execution.workers.has_less_memory_than_most(worker) {
            let error = TaskError::UnsuitableWorker(failure).to_string();
            self.count_worker_failure(execution, worker, started, &error, now);
        }
        Ok(())
    }

    fn handle_link_error(
        &mut self,
        execution: &mut Execution,
        failed: &FailedAttempt,
        peer: WorkerId,
        symptom: Symptom,
        error: String,
        now: Duration,
    ) -> Result<(), Failure> {
        let &FailedAttempt { task, worker, .. } = failed;
        let Some(peer) = execution.workers.find(peer) else {
            return self.retry(execution, task, worker, FailureCause::Other, &error, now);
        };
        if !execution.workers[peer].state().serves_runs() && !execution.graph.has_inputs(task) {
            execution.requeue_if_stopped(task, now);
            return Ok(());
        }
        execution.back_off(worker, now);
        self.retry(execution, task, worker, FailureCause::Unreachable(peer), &error, now)?;
        // A failure to reach a worker that is known to be lost says nothing about the caller.
        if execution.workers[peer].state().serves_runs() {
            self.exclusions.record(symptom, worker, Some(peer), &error, now);
        }
        Ok(())
    }

    /// Counts a failure against a task, and holds the task for a retry.
    fn retry(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        worker: WorkerIdx,
        cause: FailureCause,
        error: &str,
        now: Duration,
    ) -> Result<(), Failure> {
        let backoff = self.count_failure(execution, task, worker, cause, error, now)?;
        hold_for_retry(execution, task, now + backoff);
        Ok(())
    }

    /// Returns the backoff before the task's next attempt.
    fn count_failure(
        &mut self,
        execution: &Execution,
        task: TaskId,
        worker: WorkerIdx,
        cause: FailureCause,
        error: &str,
        now: Duration,
    ) -> Result<Duration, Failure> {
        self.exclusions
            .take_new()
            .into_iter()
            .for_each(|excluded| self.retries.forget_link_failures(excluded));
        let failures = self.retries.record(task, TaskFailure { worker, cause });
        if failures >= MAX_TASK_FAILURES {
            let worker = execution.workers[worker].id;
            let task = self.job.describe(&execution.graph, task);
            let message = format!("{task} failed {failures} times, last on {worker}: {error}");
            return Err(Failure::new(FailureKind::Faults, message));
        }
        // Only half of the workers can be excluded. Those that are may have recovered, and readmitting them
        // makes room to exclude the worker that is failing now.
        if failures == MAX_TASK_FAILURES / 2 {
            self.exclusions.pardon_once(now);
        }
        Ok(backoff(failures - 1))
    }

    /// Records a crash, and returns whether it was new.
    fn count_crash(
        &mut self,
        execution: &Execution,
        key: TaskKey,
        crash: CrashRecord,
    ) -> Result<bool, Failure> {
        let is_new = self.crashes.record(key, crash);
        let name = match execution.graph.tasks_with_key(key).first() {
            Some(&task) => self.job.describe(&execution.graph, task),
            None => format!("a task of stage {}", key.stage.0),
        };
        self.crashes.failure(key, &name, execution.workers.all().count()).map_or(Ok(is_new), Err)
    }

    /// Counts a failed or stalled attempt, which began at `started`, against its worker.
    pub fn count_worker_failure(
        &mut self,
        execution: &mut Execution,
        worker: WorkerIdx,
        started: Duration,
        error: &str,
        now: Duration,
    ) {
        self.exclusions.record_failure(worker, started, error, now);
        self.exclusions.review_if_due(execution, now);
    }
}

/// Returns whether any task of a stage has finished. Until then, failing to finish one says nothing about
/// a worker.
fn has_timed_a_task(execution: &Execution, stage: usize) -> bool {
    execution.graph[stage].metrics.mean_task_time().is_some()
}

fn hold_for_retry(execution: &mut Execution, task: TaskId, until: Duration) {
    let is_runnable = matches!(execution.graph.state(task), TaskState::Running | TaskState::Ready);
    if is_runnable && execution.attempts.workers_running(task).next().is_none() {
        execution.hold(task, until);
    }
}
