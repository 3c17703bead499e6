//! Recovery by lineage: recomputing lost runs from the same inputs.
//!
//! A task is needed while the batch that reads its run has a task that is needed and not done. A lost run
//! is therefore recomputed only if something still has to read it, or at the moment when a later loss makes
//! that so. A run that has another [holder](crate::runs), or is in the spill store, is not lost. Accepted runs are kept until the job ends,
//! because what was computed from them may be lost together with its copy.

use std::time::Duration;

use tidewater_types::AttemptId;

use super::{Execution, batching, materialized};
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::runs::Staleness;
use crate::work::StepBudget;
use crate::{preemption, redirects};

/// Invalidates a worker that cannot be read. Its runs are remembered until it is dead, since it may return.
pub fn suspend_worker(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    let runs = invalidate_worker(execution, worker, now);
    execution.runs.suspend(worker, &runs);
}

/// Cancels a worker's attempts, replaces the runs that it held, and returns those runs. The rest is left to [`settle`].
pub fn invalidate_worker(
    execution: &mut Execution,
    worker: WorkerIdx,
    now: Duration,
) -> Vec<(TaskId, AttemptId)> {
    let cancelled = execution.cancel_attempts_involving(worker, now);
    execution.runs.lose_stale(worker, now);
    let runs = execution.runs().held_by(worker);
    runs.iter().for_each(|&(task, _)| replace(execution, task, Staleness::Lost { at: now }, now));
    cancelled.into_iter().for_each(|task| execution.requeue_if_stopped(task, now));
    execution.unsettled_at = Some(now);
    runs
}

/// Does the part of a recovery that takes time for every reader or run, once for all the workers that were lost together. It must
/// come before the next task is started, the next action is taken, or a worker returns.
pub fn settle(execution: &mut Execution) {
    if let Some(now) = execution.unsettled_at.take() {
        let budget = StepBudget::begin();
        execution.runs.release_spares_of_dead(&execution.state.workers);
        redirects::update_all(execution, now);
        // A later tick preempts too.
        if !budget.is_spent() {
            preemption::preempt_waiting_readers(execution, now);
        }
    }
}

/// Takes back the runs of a worker that can be read again, unless they have been recomputed.
pub fn restore_worker(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    for (task, run) in execution.runs.release_spares_on(worker) {
        add_holder(execution, task, worker, run, now);
    }
}

/// Deletes the `runs` that `writers` made for `reducer`, with all their copies. No attempt may be reading them.
pub fn delete_exchange(
    execution: &mut Execution,
    writers: &[usize],
    reducer: usize,
    runs: Vec<TaskId>,
    now: Duration,
) {
    for &stage in writers {
        for (holder, run) in execution.runs.release_spares_of_stage(stage) {
            execution.drop_run(holder, run);
        }
    }
    delete(execution, runs, now);
    let graph = &execution.state.graph;
    execution.runs.release_stale_inputs(|stage| {
        stage == reducer || (graph[stage].is_merge() && writers.contains(&stage))
    });
}

/// Returns the lost inputs of a batch that have been replaced, if it is time to tell its readers.
pub fn take_replaced(
    execution: &mut Execution,
    stage: usize,
    batch: u32,
    now: Duration,
) -> Option<Vec<(TaskId, AttemptId)>> {
    let attempts = &execution.state.attempts;
    let readers = execution.attempts_of_batch(stage, batch);
    let oldest_reader = execution
        .runs
        .stale()
        .get(&(stage, batch))?
        .has_readable()
        .then(|| readers.map(|(task, worker)| attempts.get(task, worker).sequence).min())
        .flatten();
    execution.runs.release_replaced(
        &execution.state.graph,
        (stage, batch),
        oldest_reader,
        attempts.started(),
        now,
    )
}

/// Deletes and replaces every run that a task reads.
pub fn invalidate_inputs(execution: &mut Execution, reader: TaskId, now: Duration) {
    delete(execution, execution.state.graph.input_runs(reader).collect(), now);
}

/// Deletes the accepted runs of these tasks from their holders, and replaces them.
pub fn delete(execution: &mut Execution, tasks: Vec<TaskId>, now: Duration) {
    tasks.iter().for_each(|&task| execution.runs.saved.forget(task));
    take_from_holders(execution, tasks, now);
}

/// Like [`delete`], but a run that is in the spill store stays there, and another worker opens it.
pub fn take_from_holders(execution: &mut Execution, tasks: Vec<TaskId>, now: Duration) {
    for &task in &tasks {
        if let Some((holder, run)) = execution.runs().accepted(task) {
            execution.drop_run(holder, run);
        }
    }
    invalidate(execution, tasks, now);
}

/// Records that the accepted output of these tasks cannot be read where it is, and tells its readers.
pub fn invalidate(execution: &mut Execution, tasks: impl IntoIterator<Item = TaskId>, now: Duration) {
    let mut tasks = tasks.into_iter().peekable();
    if tasks.peek().is_some() {
        tasks.for_each(|task| replace(execution, task, Staleness::Lost { at: now }, now));
        redirects::update_all(execution, now);
    }
}

/// Replaces the run of a worker that is leaving. Tasks go on reading it until then, and those that have begun finish with it.
pub fn retire(execution: &mut Execution, task: TaskId, now: Duration) {
    replace(execution, task, Staleness::Readable, now);
}

/// Forgets a task's accepted output. Another holder takes over, or else the task is recomputed if it is needed.
fn replace(execution: &mut Execution, task: TaskId, staleness: Staleness, now: Duration) {
    if execution.runs().accepted(task).is_none() {
        return;
    }
    let whole = task.parent();
    let was_done = execution.state.graph.state(whole) == TaskState::Done;
    let was_readable =
        execution.state.graph.writes_files(task) && execution.state.graph[task.stage].is_complete();
    execution.mark_stale(task, staleness);
    if let Some((holder, run)) = execution.runs.release_best_spare(task, &execution.state.workers) {
        return execution.mark_done(task, holder, run);
    }
    if execution.open_if_saved(task) {
        return;
    }
    if was_readable {
        materialized::block_readers(execution, task.stage, now);
    }
    if execution.state.graph.fragments().is_repartition(task) {
        return execution.update_fragments(whole, now);
    }
    if let Some(number) = execution.state.graph[task.stage].reader_of(task.index).filter(|_| was_done) {
        let stage = execution.state.graph.consumer(task.stage);
        execution.state.graph[stage].mark_input_missing(number);
        if execution.state.graph[stage].batch(number).missing == 1 {
            execution.block_batch(stage, number);
        }
    }
    if was_done {
        execution.state.graph.set_state(whole, TaskState::Unneeded);
        if execution.state.graph.is_needed(whole) {
            recompute(execution, whole, now);
        }
    }
    if task.is_fragment() {
        execution.update_fragments(whole, now);
    }
}

/// Schedules a lost task again, together with its lost inputs. A split task recomputes only its lost
/// fragments.
fn recompute(execution: &mut Execution, task: TaskId, now: Duration) {
    let is_split = execution.state.graph.fragments().is_split(task);
    execution.state.graph.set_state(task, if is_split { TaskState::Split } else { TaskState::Blocked });
    match execution.state.graph[task.stage].batch_of(task.index) {
        // If another task of the batch were needed already, its lost inputs would be too.
        Some(batch) if batch.missing > 0 && batch.wanted == 1 => {
            let is_lost = |&input: &TaskId| execution.state.graph.state(input) == TaskState::Unneeded;
            let lost: Vec<_> = execution.state.graph.inputs(task).filter(is_lost).collect();
            lost.into_iter().for_each(|input| recompute(execution, input, now));
        }
        Some(batch) if batch.missing > 0 || !batch.closed => {}
        _ if execution.state.has_started && !is_split => execution.requeue(task, now),
        _ => {}
    }
    if is_split {
        execution.update_fragments(task, now);
    }
}

/// Records that a reachable worker holds a run of a task that has been accepted before. The run is used if the task has
/// none, is spare if it is a copy of the task's run, and is deleted otherwise.
pub fn add_holder(execution: &mut Execution, task: TaskId, holder: WorkerIdx, run: AttemptId, now: Duration) {
    match (execution.runs().accepted(task), execution.runs().age_of(run)) {
        (Some(accepted), _) if accepted == (holder, run) => {}
        (Some((_, accepted)), _) if accepted == run => execution.runs.copy(task, holder, run),
        (None, Some(_)) if execution.state.graph.awaits_output(task) => {
            execution.cancel_all(task, now);
            execution.mark_done(task, holder, run);
            // The run is in a batch already, so its size is not needed.
            batching::publish_run(execution, task, 0, now);
        }
        _ => execution.drop_run(holder, run),
    }
}
