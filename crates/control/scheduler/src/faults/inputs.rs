//! Failures to read input: runs that a live worker has lost, and files or object stores that cannot be reached.

use std::time::Duration;

use tidewater_types::{AttemptId, Failure, FailureKind, TaskError, WorkerId};

use super::{FailedAttempt, FaultTracker, hold_for_retry};
use crate::exclusion::Symptom;
use crate::execution::{Execution, StorePolicy, lineage};
use crate::ids::{TaskId, WorkerIdx};
use crate::retry::FailureCause;
use crate::speculation;

/// A task's retries are meant to span a fixed time, so an attempt that waited this long for its input counts
/// as several failures.
const LONG_WAIT_FOR_INPUT: Duration = Duration::from_secs(10);

const FAILURES_PER_LONG_WAIT: usize = 4;

/// How long a task waits for an object store or for the holders of a file, however many attempts that takes.
const MAX_OUTAGE: Duration = Duration::from_secs(300);

/// A task that waits for the holders of a file pauses for half of its wait so far, up to this. Thousands may be waiting.
const MAX_PAUSE_FOR_HOLDERS: Duration = Duration::from_secs(10);

/// An attempt finds only one lost run. Once a task has found them on this many live workers, the loss is probably
/// widespread, and recomputing all of its inputs at once is faster than finding the rest one by one.
const MAX_HOLDERS_OF_LOST_INPUTS: usize = 8;

/// A job bears with a spill store until it has redone one task in this many.
const TASKS_PER_REDONE_FOR_STORE: u64 = 4;

impl FaultTracker {
    /// Records that a file which a task could not read is computed again. That failure no longer counts against the task.
    pub fn input_replaced(&mut self, task: TaskId) {
        self.retries.forget_unreadable_input(task);
    }

    /// A run that its holder cannot serve is recomputed. The failure counts against that run's task, and not the
    /// reader, unless the holder keeps losing the runs of other tasks too.
    ///
    /// Returns the run's holder, if the run was still one of the task's inputs.
    pub fn input_lost(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        worker: WorkerIdx,
        error: &TaskError,
        now: Duration,
    ) -> Result<Option<WorkerIdx>, Failure> {
        let &TaskError::RunLost { holder, run, .. } = error else { return Ok(None) };
        let Some((input, holder)) = find_input(execution, task, holder, run) else { return Ok(None) };
        let is_fault_of_store = error.is_fault_of_spill_store();
        let error = error.to_string();
        lineage::delete(execution, vec![input], now);
        if is_fault_of_store {
            self.last_failure = Some((task, worker, error));
            self.store_failed(execution, input);
            self.run_checks.request(execution, holder, now);
            return Ok(Some(holder));
        }
        let earlier_holders = self.exclusions.holders_of_lost_runs();
        if !earlier_holders.is_empty() {
            earlier_holders
                .into_iter()
                .chain([holder])
                .for_each(|it| self.run_checks.request(execution, it, now));
        }
        if self.exclusions.keeps_losing_runs(holder, now) {
            self.retries.forget_lost_runs(holder);
        } else {
            self.retry(execution, input, holder, FailureCause::RunLost, &error, now)?;
        }
        self.exclusions.record(Symptom::LostRun(input), worker, Some(holder), &error, now);
        Ok(Some(holder))
    }

    /// Records that the spill store has lost a task's run, or has not taken it. That counts against no worker and no task. The job
    /// does without the store once that has failed the same task twice, and much of the job's work has been done again.
    pub fn store_failed(&mut self, execution: &mut Execution, task: TaskId) {
        let stages = execution.graph.stages().iter();
        let (first, redone) = (stages.map(|stage| stage.metrics.first_and_repeated_starts()))
            .fold((0, 0), |sum, it| (sum.0 + u64::from(it.0), sum.1 + u64::from(it.1)));
        if !self.failed_by_store.insert(task) && redone * TASKS_PER_REDONE_FOR_STORE >= first {
            execution.restrict_store(StorePolicy::GivenUp);
        }
    }

    /// Recomputes the runs that their holder has found lost. Its earlier losses were then not their tasks' fault either.
    pub fn runs_checked(
        &mut self,
        execution: &mut Execution,
        holder: WorkerIdx,
        lost: &[AttemptId],
        now: Duration,
    ) {
        if !lost.is_empty() {
            self.retries.forget_lost_runs(holder);
        }
        self.run_checks.ended(execution, holder, lost, now);
    }

    /// Recomputes all the inputs of a task whose attempt has failed for a lost one, if many more are probably lost.
    pub(super) fn discard_doubtful_inputs(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        holder: WorkerIdx,
        now: Duration,
    ) {
        let holders = self.holders_of_lost_inputs.entry(task).or_default();
        holders.insert(holder);
        // If most workers keep losing runs, the first would be lost again before the last had been recomputed.
        if holders.len() >= MAX_HOLDERS_OF_LOST_INPUTS
            && !self.exclusions.are_losses_widespread(&execution.workers)
        {
            holders.clear();
            lineage::invalidate_inputs(execution, task, now);
        }
    }

    pub(super) fn handle_unavailable_input(
        &mut self,
        execution: &mut Execution,
        failed: &FailedAttempt,
        error: &TaskError,
        now: Duration,
    ) -> Result<(), Failure> {
        let &FailedAttempt { task, worker, started } = failed;
        execution.back_off(worker, now);
        if error.is_fault_of_spill_store() {
            self.store_failed(execution, task);
        }
        if matches!(error, TaskError::UnsuitableWorker(_)) && self.refusals.record(failed, now) {
            self.exclusions.record(
                Symptom::Unsuitable,
                worker,
                None,
                &format!("that others can: {error}"),
                now,
            );
            self.exclusions.review(execution, now);
        }
        let (is_outage, max_pause) = match error {
            TaskError::FileUnreadable { file, .. } => {
                (self.awaited_files.contains(file), MAX_PAUSE_FOR_HOLDERS)
            }
            // A store that refuses what it has served will probably serve it again. Otherwise the keys may be wrong.
            TaskError::UnsuitableWorker(_) => {
                (execution.graph[task.stage].metrics.accepted() > 0, Duration::ZERO)
            }
            _ => (true, Duration::ZERO),
        };
        let error = &error.to_string();
        if is_outage {
            let outage = self.retries.record_outage(task, now);
            if outage < MAX_OUTAGE {
                let backoff =
                    self.count_failure(execution, task, worker, FailureCause::InputUnavailable, error, now)?;
                hold_for_retry(execution, task, now + (outage / 2).min(max_pause).max(backoff));
                return Ok(());
            }
            let task = self.job.describe(&execution.graph, task);
            let message = format!(
                "{task} failed for {} s, last on {}: {error}",
                outage.as_secs(),
                execution.workers[worker].id
            );
            return Err(Failure::new(FailureKind::Faults, message));
        }
        let expected = speculation::expected_time(&self.job, &execution.graph, task);
        let has_waited = now >= started + expected + LONG_WAIT_FOR_INPUT;
        let failures = if has_waited {
            FAILURES_PER_LONG_WAIT
        } else if self.retries.has_met_outage(task) {
            // The holders have had their time. Silent ones hold up each attempt, which must not lengthen the rest.
            FAILURES_PER_LONG_WAIT.min(1 + now.saturating_sub(started).as_secs() as usize)
        } else {
            1
        };
        (0..failures)
            .try_for_each(|_| self.retry(execution, task, worker, FailureCause::InputUnavailable, error, now))
    }
}

/// Returns the input task of `reader` that produced this run, and the run's holder.
fn find_input(
    execution: &Execution,
    reader: TaskId,
    holder: WorkerId,
    run: AttemptId,
) -> Option<(TaskId, WorkerIdx)> {
    let holder = execution.workers.find(holder)?;
    let graph = &execution.graph;
    let input =
        graph.input_runs(reader).find(|&input| execution.runs().accepted(input) == Some((holder, run)))?;
    Some((input, holder))
}
