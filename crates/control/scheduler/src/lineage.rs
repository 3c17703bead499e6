//! Recovery by lineage: recomputing lost runs from the same inputs.
//!
//! A task is needed while the batch that reads its run has a task that is needed and not done. A lost run
//! is therefore recomputed only if something still has to read it, or at the moment when a later loss makes
//! that so. Accepted runs are kept until the job ends, because nothing that was computed from them is
//! replicated before the result is.

use std::time::Duration;

use tidewater_types::AttemptId;

use crate::execution::Execution;
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::{materialized, preemption};

/// Cancels a worker's attempts and those that write replicas to it, recomputes the runs that it held, and
/// returns those runs.
pub fn invalidate_worker(
    execution: &mut Execution,
    worker: WorkerIdx,
    now: Duration,
) -> Vec<(TaskId, AttemptId)> {
    let cancelled = execution.cancel_attempts_involving(worker, now);
    let runs = execution.graph.runs_held_by(worker);
    runs.iter().for_each(|&(task, _)| invalidate(execution, task, now));
    cancelled.into_iter().for_each(|task| execution.requeue_if_stopped(task, now));
    preemption::preempt_waiting_readers(execution, now);
    runs
}

/// Deletes and recomputes every run that a task reads.
pub fn invalidate_inputs(execution: &mut Execution, reader: TaskId, now: Duration) {
    for input in execution.graph.input_runs(reader).collect::<Vec<_>>() {
        if let Some((holder, run)) = execution.graph.accepted(input) {
            execution.drop_run(holder, run);
            invalidate(execution, input, now);
        }
    }
}

/// Forgets a task's accepted output, suspends its readers, and recomputes it if it is needed.
pub fn invalidate(execution: &mut Execution, task: TaskId, now: Duration) {
    let whole = task.parent();
    let was_done = execution.graph.state(whole) == TaskState::Done;
    let was_readable = execution.graph.writes_files(task) && execution.graph[task.stage].is_complete();
    let Some(run) = execution.mark_lost(task) else { return };
    if was_readable {
        materialized::block_readers(execution, task.stage, now);
    }
    if execution.graph.fragments().is_repartition(task) {
        return execution.update_fragments(whole, now);
    }
    if let Some(number) = execution.graph[task.stage].reader_of(task.index) {
        let stage = execution.graph.consumer(task.stage);
        if was_done {
            execution.graph[stage].mark_input_missing(number);
        }
        execution.suspend_batch(stage, number, task, run, now);
    }
    if was_done {
        execution.graph.set_state(whole, TaskState::Unneeded);
        if execution.graph.is_needed(whole) {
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
    let is_split = execution.graph.fragments().is_split(task);
    execution.graph.set_state(task, if is_split { TaskState::Split } else { TaskState::Blocked });
    match execution.graph[task.stage].batch_of(task.index) {
        // If another task of the batch were needed already, its lost inputs would be too.
        Some(batch) if batch.missing > 0 && batch.wanted == 1 => {
            let is_lost = |&input: &TaskId| execution.graph.state(input) == TaskState::Unneeded;
            let lost: Vec<_> = execution.graph.inputs(task).filter(is_lost).collect();
            lost.into_iter().for_each(|input| recompute(execution, input, now));
        }
        Some(batch) if batch.missing > 0 || !batch.closed => {}
        _ if execution.has_started && !is_split => execution.requeue(task, now),
        _ => {}
    }
    if is_split {
        execution.update_fragments(task, now);
    }
}
