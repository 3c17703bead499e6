//! Grouping accepted runs into their consumer's batches, and queueing the tasks of each batch that is complete.
//!
//! A merge stage starts while its producers are still running. Its batch closes when it is full, when the
//! exchange's whole input is in some batch, when its row expects no more input, or when its row idles while it waits for the last.

use std::time::Duration;

use tidewater_types::ByteCount;

use crate::execution::{Execution, State, materialized};
use crate::graph::{RunBatch, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::WorkerInfo;
use crate::{redirects, reduce_side};

/// A batch closes early only if one in this many of its row's slots is idle, and at most one in this many pieces is yet to come.
const SLOTS_PER_IDLE_SLOT: u32 = 4;
const PIECES_PER_LATE_PIECE: u32 = 6;
/// A full batch must be at most this many times as large, and each of its merges must have this much to read.
const MAX_FULL_OVER_EARLY: u32 = 4;
const MIN_EARLY_MERGE_BYTES: ByteCount = ByteCount::mib(2);

/// Lets later stages read the output of a task that has just been accepted.
pub fn publish_run(execution: &mut Execution, task: TaskId, run_bytes: u64, now: Duration) {
    if task.is_fragment() {
        return publish_fragment(execution, task, now);
    }
    let Some(consumer) = execution.graph[task.stage].node().consumer else {
        if execution.graph[task.stage].is_complete() {
            materialized::release_readers(execution, task.stage, now);
        }
        return;
    };
    let Some(batch) = execution.graph[task.stage].reader_of(task.index) else {
        return add_to_open_batch(execution, task, run_bytes, now);
    };
    execution.state.graph[consumer].mark_input_restored(batch);
    if execution.graph[consumer].batch(batch).missing == 0 {
        redirects::update_batch(execution, consumer, batch, now);
    }
    release_batch(execution, consumer, batch, now);
}

/// Call this when a fragment is done. It may complete a step, or the task.
fn publish_fragment(execution: &mut Execution, fragment: TaskId, now: Duration) {
    let task = fragment.parent();
    if execution.graph.fragments().is_repartition(fragment) {
        if execution.graph.fragments().is_first_step_done(task) {
            execution.update_fragments(task, now);
        }
    } else if let Some(run_bytes) = execution.graph.fragments().completed_bytes(task) {
        execution.mark_split_done(fragment);
        execution.update_fragments(task, now);
        publish_run(execution, task, run_bytes, now);
    }
}

fn add_to_open_batch(execution: &mut Execution, task: TaskId, run_bytes: u64, now: Duration) {
    let next = execution.graph.consumer(task.stage);
    let group = reading_group(execution, task);
    let holder = execution.runs().last_holder(task);
    let stage = &mut execution.state.graph[next];
    let part = stage.groups[group].part();
    let set = stage.shape().source_set_of(holder);
    let batch = stage.open_batch(group, set);
    execution.state.graph.join_batch(task, batch, run_bytes);
    let stage = &execution.graph[next];
    if stage.is_fully_batched(part) {
        let open: Vec<_> =
            stage.open_batches().filter(|&(row, _)| stage.groups[row].part() == part).collect();
        open.into_iter().for_each(|(row, set)| close_batch(execution, next, row, set, now));
    } else if stage.batch(batch).pieces >= stage.shape().batch_pieces
        || expects_no_input(execution, next, group, set)
    {
        close_batch(execution, next, group, set, now);
    }
}

/// Returns the group that reads a task's run. The run of a map or reduce task is read by its holder's
/// row. A merged run goes to the group that the grid assigns, whichever worker produced it.
fn reading_group(execution: &Execution, task: TaskId) -> usize {
    let stage = &execution.graph[task.stage];
    if stage.is_merge() {
        let group = &stage.groups[stage.group_of(task.index)];
        return group.next_group((task.index % stage.shape().width) as usize);
    }
    nearest_group(execution, execution.runs().last_holder(task), execution.graph.consumer(task.stage), 0)
}

/// Returns the worker's own group for one part of the previous level, or else any group for that part.
pub fn nearest_group(execution: &Execution, worker: WorkerIdx, stage: usize, part: u32) -> usize {
    let groups = &execution.graph[stage].groups;
    let mut own = execution.workers[worker].memberships_in(stage).map(|membership| membership.group as usize);
    own.find(|&group| groups[group].part() == part).unwrap_or_else(|| {
        let first = groups.partition_point(|group| group.part() < part);
        first + usize::from(worker) % (groups.partition_point(|group| group.part() <= part) - first)
    })
}

/// Whether no worker in one source set of a first-level row is running a task of a producer, or has one left to run.
fn expects_no_input(execution: &Execution, stage: usize, row: usize, set: usize) -> bool {
    let readers = &execution.graph[stage];
    let is_producing =
        |worker| readers.node().producers.iter().any(|&producer| has_work_in(execution, worker, producer));
    let mut sources =
        readers.groups[row].workers().filter(|&worker| readers.shape().source_set_of(worker) == set);
    let is_first_level = readers.is_merge() && execution.graph.level_before(stage).is_none();
    execution.has_started
        && is_first_level
        && !sources.any(is_producing)
        && !reduce_side::keeps_batches_open(&execution.graph, stage)
}

fn has_work_in(execution: &Execution, worker: WorkerIdx, stage: usize) -> bool {
    let tasks = &execution.graph[stage];
    let has_tasks_left = |group: u32| match tasks.batches().get(group as usize) {
        Some(column) => column.wanted > tasks.groups[group as usize].running(),
        None => tasks.groups[group as usize].ready() > 0,
    };
    let is_running = execution.attempts.runs_stage(worker, stage);
    let worker = &execution.workers[worker];
    is_running || (worker.is_usable() && worker.memberships_in(stage).any(|it| has_tasks_left(it.group)))
}

/// Whether a row has idle slots near the end of its input, and should merge what a batch has so far. Otherwise the whole batch
/// would wait for its last run, and the job would then wait for the batch.
fn can_use_idle_slots(execution: &Execution, stage: usize, row: usize, set: usize) -> bool {
    let (readers, group) = (&execution.graph[stage], &execution.graph[stage].groups[row]);
    let is_worth_merging = |batch: &RunBatch| {
        batch.pieces >= readers.shape().batch_pieces.div_ceil(MAX_FULL_OVER_EARLY)
            && batch.bytes / u64::from(readers.shape().width) >= MIN_EARLY_MERGE_BYTES.0
    };
    let idle = group.workers().map(|worker| &execution.workers[worker]).filter(|worker| worker.is_idle());
    readers.is_merge()
        && readers.unbatched_pieces(group.part()) <= readers.node().pieces / PIECES_PER_LATE_PIECE
        && group.open_batch(set).is_some_and(|batch| is_worth_merging(readers.batch(batch)))
        && idle.map(WorkerInfo::usable_slots).sum::<u32>() * SLOTS_PER_IDLE_SLOT >= group.slots().max(1)
}

/// Closes the batches that expect no more input, or should not wait for it. Accepting a run does not catch every case, because other
/// workers may take the last tasks of a row's members.
///
/// Smaller batches combine fewer rows, so none closes early unless the job `has_spare_disk`.
pub fn close_idle_batches(execution: &mut Execution, has_spare_disk: bool, now: Duration) {
    for stage in 0..execution.graph.stage_count() {
        for (row, set) in execution.graph[stage].open_batches().collect::<Vec<_>>() {
            if expects_no_input(execution, stage, row, set)
                || (has_spare_disk && can_use_idle_slots(execution, stage, row, set))
            {
                close_batch(execution, stage, row, set, now);
            }
        }
    }
}

fn close_batch(execution: &mut Execution, stage: usize, group: usize, set: usize, now: Duration) {
    let Some(number) = execution.state.graph[stage].groups[group].take_open_batch(set) else { return };
    let State { part_sizer, graph, workers, speeds, wait, awaited, .. } = &mut execution.state;
    part_sizer.size_parts(graph, stage, workers, speeds, |owner| wait.is_some() && awaited.contains(&owner));
    execution.state.graph[stage].close_batch(number);
    release_batch(execution, stage, number, now);
}

/// Queues a batch's blocked tasks, if all the runs that they read exist.
fn release_batch(execution: &mut Execution, stage: usize, number: u32, now: Duration) {
    let batch = execution.graph[stage].batch(number);
    if execution.has_started && batch.closed && batch.missing == 0 && batch.wanted > 0 {
        let group = batch.group as usize;
        for index in execution.graph[stage].shape().tasks_of(number) {
            match execution.graph[stage].state(index) {
                TaskState::Blocked => execution.enqueue(TaskId::whole(stage, index)),
                TaskState::Split => execution.update_fragments(TaskId::whole(stage, index), now),
                _ => {}
            }
        }
        execution.wake_group(stage, group, now);
    }
}

/// Batches the adopted runs that are in no batch yet, and queues every task that can run. The locality
/// groups must have been formed.
pub fn start(execution: &mut Execution, now: Duration) {
    for stage in Vec::from_iter(execution.graph.stages_with_runs()) {
        for index in execution.graph[stage].tasks() {
            let tasks = &execution.graph[stage];
            if tasks.state(index) == TaskState::Done && tasks.reader_of(index).is_none() {
                publish_run(execution, TaskId::whole(stage, index), tasks.metrics.mean_run_bytes(), now);
            }
        }
    }
    execution.state.has_started = true;
    (0..execution.graph.stage_count()).rev().for_each(|stage| enqueue_stage(execution, stage, now));
}

/// Queues a stage's tasks. Only a merge can be skipped as unneeded, because the rows of every other task
/// must be counted for the receipt.
fn enqueue_stage(execution: &mut Execution, stage: usize, now: Duration) {
    for index in execution.graph[stage].tasks() {
        let task = TaskId::whole(stage, index);
        if execution.graph.state(task) == TaskState::Done {
            continue;
        }
        if execution.graph[stage].is_merge() && !execution.graph.is_needed(task) {
            execution.state.graph.set_state(task, TaskState::Unneeded);
        } else if execution.graph[stage].batch_of(index).is_none_or(|it| it.closed && it.missing == 0) {
            execution.enqueue(task);
        } else {
            execution.state.graph.set_state(task, TaskState::Blocked);
        }
    }
    (0..execution.graph[stage].groups.len()).for_each(|group| execution.wake_group(stage, group, now));
}
