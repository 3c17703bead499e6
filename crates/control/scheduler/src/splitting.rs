//! Deciding when to split a task, and into how many fragments. Spark's adaptive execution splits skewed
//! partitions for the same reasons. A task is split in three cases:
//!
//! - **It is oversize.** Each task is given a limit on its input. It learns its exact size from its sources, and
//!   reports `InputTooLarge` if that is over the limit. So a job with no skew sends the leader no sizes at all.
//! - **It would end long after the rest of its stage,** as when a few ranges are recomputed after a late loss, or when it
//!   belongs to the part of a lost owner. A fragment cannot be split again, so a range that may have a hot key is measured first.
//! - **It is a merge that has ended without its lost inputs.** What it has read is one fragment, and the rest another.
//!
//! A split needs no entry in the replicated log, because nothing outside the task depends on it: the next stage
//! reads all of a task's fragments or none. A new leader drops the fragments that it finds, and decides again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{ByteCount, Coverage, Partitioning, WorkerId};

use crate::containers::splitmix64;
use crate::execution::Execution;
use crate::graph::{InputRun, SecondStep, SplitPlan, TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::reduce_side;
use crate::runs::coverage;
use crate::work;

/// A reduce task may exceed the usual size by this much of a slot's *share*: the bytes that each slot
/// receives in the job's largest exchange.
const MAX_EXCESS_OF_SHARE: f64 = 0.1;
/// A worker runs all the merges of its slice, so their excesses add up. Each is limited against the mean.
const MAX_MERGE_OVER_MEAN: f64 = 1.2;
/// Smaller tasks end too soon to be worth splitting.
const MIN_OVERSIZE_REDUCE: ByteCount = ByteCount::mib(4);
const MIN_OVERSIZE_MERGE: ByteCount = ByteCount::mib(1);
/// Below this share, the planner means a job to have fewer tasks than slots.
const MIN_SHARE_TO_DIVIDE_EVENLY: ByteCount = ByteCount::mib(12);
const FRAGMENTS_PER_SHARE: f64 = 32.0;
const MIN_FRAGMENT_BYTES: ByteCount = ByteCount::mib(1);
/// A fragment of the second step reads about this much from each of its sources, or more.
const MIN_TRANSFER_BYTES: ByteCount = ByteCount::kib(256);
/// These limits apply to one step of one task.
const MAX_FRAGMENTS_PER_SLOT: u32 = 4;
const MAX_FRAGMENTS: u32 = 4096;
/// A fragment of the second step finishes one bucket before the next, so it needs several.
const BUCKETS_PER_FRAGMENT: u32 = 16;
const MAX_BUCKETS: u32 = 4096;
/// Buckets are numbered through the whole exchange, and a reduce task may divide them further.
const MAX_BUCKETS_IN_EXCHANGE: u32 = 1 << 24;

/// Two steps double a task's work, so fewer fragments than this would save little time.
const MIN_FRAGMENTS_FOR_IDLE_SLOTS: u32 = 4;
const MAX_FRAGMENTS_FOR_IDLE_SLOTS: u32 = 16;
/// A merge has no second step, in which each fragment would read from all the others.
const MAX_MERGE_FRAGMENTS_FOR_IDLE_SLOTS: u32 = 48;
/// Each fragment costs the leader as much as a task. A stage that has split this many does not use more idle slots that way.
const MAX_SPLIT_TASKS_PER_STAGE: usize = 1024;
/// A task is split if each slot has less than this much of a task left to do in the stage.
const MAX_WORK_LEFT_PER_SLOT: f64 = 0.7;
const MIN_FRAGMENT_TIME: Duration = Duration::from_millis(100);
/// A task that is split in two steps takes up to this share of its usual time.
const TIME_OF_TWO_STEPS: f64 = 0.7;

/// Returns the input size above which an attempt must report `InputTooLarge`, or `None` if the task cannot be
/// split.
pub fn max_input_bytes(execution: &Execution, task: TaskId) -> Option<ByteCount> {
    let limit = oversize_threshold(execution, task)?;
    Some(if execution.planned_splits.contains_key(&task) { ByteCount(0) } else { limit })
}

fn oversize_threshold(execution: &Execution, task: TaskId) -> Option<ByteCount> {
    let graph = &execution.graph;
    let stage = &graph[task.stage];
    if task.is_fragment() || !stage.shape().is_splittable {
        return None;
    }
    if stage.is_merge() {
        let limit = graph.input_bytes(task) as f64 * MAX_MERGE_OVER_MEAN;
        return Some(ByteCount(limit as u64).max(MIN_OVERSIZE_MERGE));
    }
    stage.batch_of(task.index).filter(|batch| batch.closed)?;
    let mean = mean_range_bytes(graph, task.stage);
    let share = bytes_per_slot(execution);
    // With far fewer ranges than slots, even a range of the mean size may be too much for one worker.
    let slots = execution.usable_slots();
    let usual = match 2 * stage.shape().ranges < slots && share >= MIN_SHARE_TO_DIVIDE_EVENLY.0 as f64 {
        true => (mean * f64::from(stage.shape().ranges) / f64::from(slots)).max(share * MAX_EXCESS_OF_SHARE),
        false => mean,
    };
    Some(ByteCount((usual + share * MAX_EXCESS_OF_SHARE) as u64).max(MIN_OVERSIZE_REDUCE))
}

/// Splits a task whose attempt has reported `InputTooLarge`. All of its inputs must be done.
pub fn split_oversize(
    execution: &mut Execution,
    task: TaskId,
    bytes_by_holder: &[(WorkerId, ByteCount)],
    guide: Bytes,
    now: Duration,
) {
    let measured: ByteCount = bytes_by_holder.iter().map(|&(_, bytes)| bytes).sum();
    if let Some(count) = execution.take_planned_split(task)
        && oversize_threshold(execution, task).is_some_and(|threshold| measured <= threshold)
    {
        return split_evenly(execution, task, count, now);
    }
    let graph = &execution.graph;
    let inputs = ordered_inputs(execution, task);
    let sizes = input_sizes(execution, &inputs, bytes_by_holder);
    let fragment_bytes = (bytes_per_slot(execution) / FRAGMENTS_PER_SHARE).max(MIN_FRAGMENT_BYTES.0 as f64);
    let slots = execution.usable_slots();
    let max_fragments = slots.saturating_mul(MAX_FRAGMENTS_PER_SLOT).min(MAX_FRAGMENTS);
    let bytes: f64 = sizes.iter().sum();
    let count = ((bytes / fragment_bytes).ceil() as u32).clamp(1, max_fragments);
    let first_step = divide(&sizes, count);
    let sources = u64::from(slots).min(first_step.len() as u64);
    // A range that is no larger than the others has no hot value. A stage's only range may have one.
    let spreads_values = graph[task.stage].shape().ranges == 1
        || bytes > mean_range_bytes(graph, task.stage) + bytes_per_slot(execution) * MAX_EXCESS_OF_SHARE;
    let second_step = (!graph[task.stage].is_merge()).then(|| SecondStep {
        partitioning: partitioning(graph, task, count, spreads_values),
        fragment_bytes: (fragment_bytes as u64).max(sources * MIN_TRANSFER_BYTES.0),
        max_fragments,
    });
    execution.split(task, SplitPlan { inputs, first_step, second_step, guide }, now);
}

/// Splits a merge into a fragment that covers `read` and one for the rest, and returns the first. There is none unless
/// `read` is exactly the coverage of some of its inputs.
pub fn split_off_unread(
    execution: &mut Execution,
    task: TaskId,
    read: &Coverage,
    now: Duration,
) -> Option<TaskId> {
    let graph = &execution.graph;
    let is_read = |&input: &TaskId| {
        coverage::of_inputs(graph, &[input]).iter().next().is_some_and(|it| read.contains(it))
    };
    let mut inputs = Vec::from_iter(graph.inputs(task));
    inputs.sort_by_key(|&input| execution.runs().last_holder(input));
    let (first, second): (Vec<_>, Vec<_>) = inputs.into_iter().partition(is_read);
    if first.is_empty() || second.is_empty() || coverage::of_inputs(graph, &first) != *read {
        return None;
    }
    let inputs = Arc::from_iter(first.iter().chain(&second).map(|&input| InputRun::of(input)));
    let inputs = graph.shared_inputs(task).filter(|shared| *shared == inputs).unwrap_or(inputs);
    let bytes_each = graph.input_bytes(task) / inputs.len() as u64;
    let spans = [0..first.len() as u32, first.len() as u32..inputs.len() as u32];
    let first_step = spans.map(|span| (span.clone(), span.len() as u64 * bytes_each)).into();
    execution.split(task, SplitPlan { inputs, first_step, second_step: None, guide: Bytes::new() }, now);
    execution.graph.fragments().of(task).next()
}

/// Splits a task that is about to start, if enough slots would otherwise be idle. Returns whether it did. A range of
/// unknown size is not split yet: the attempt that starts only measures it.
pub fn split_for_idle_slots(execution: &mut Execution, task: TaskId, now: Duration) -> bool {
    execution.take_planned_split(task);
    let Some(count) = fragments_for_idle_slots(execution, task, now) else { return false };
    let stage = &execution.graph[task.stage];
    if !stage.is_merge() && !stage.metrics.was_accepted(task.index) {
        execution.plan_split(task, count);
        return false;
    }
    split_evenly(execution, task, count, now);
    true
}

fn split_evenly(execution: &mut Execution, task: TaskId, count: u32, now: Duration) {
    let graph = &execution.graph;
    let inputs = ordered_inputs(execution, task);
    let bytes = graph.input_bytes(task);
    let first_step = divide_evenly(inputs.len() as u32, bytes, count);
    let partitioning = partitioning(graph, task, count, false);
    let second_step = SecondStep { partitioning, fragment_bytes: 1, max_fragments: count };
    let second_step = (!graph[task.stage].is_merge()).then_some(second_step);
    execution.split(task, SplitPlan { inputs, first_step, second_step, guide: Bytes::new() }, now);
}

fn fragments_for_idle_slots(execution: &mut Execution, task: TaskId, now: Duration) -> Option<u32> {
    let graph = &execution.graph;
    let stage = &graph[task.stage];
    if task.is_fragment() || !stage.shape().is_splittable || graph.state(task) != TaskState::Ready {
        return None;
    }
    if graph.fragments().shares_left(task.stage).nth(MAX_SPLIT_TASKS_PER_STAGE).is_some() {
        return None;
    }
    // Any loss during two steps costs a fragment, whose inputs are then needed again. A whole task needs each input only once.
    let task_time = stage.metrics.mean_task_time().filter(|_| !stage.is_merge()).unwrap_or_default();
    let is_loss_due =
        execution.losses.mean_gap(now).is_some_and(|gap| gap < task_time.mul_f64(TIME_OF_TWO_STEPS));
    if is_loss_due {
        return None;
    }
    let worthwhile = |count: u32| Some(count).filter(|&count| count >= MIN_FRAGMENTS_FOR_IDLE_SLOTS);
    let by_size = worthwhile(match stage.metrics.mean_task_time() {
        Some(time) => time.div_duration_f64(MIN_FRAGMENT_TIME) as u32,
        None => (graph.input_bytes(task) / MIN_FRAGMENT_BYTES.0) as u32,
    })?;
    let by_slots = (slots_for_orphan(execution, task).and_then(worthwhile))
        .or_else(|| slots_about_to_be_idle(execution, task, now))
        .or_else(|| idle_slots(execution, task).and_then(worthwhile))?;
    // Sending a row can cost as much as reducing it, so a few holders would be as slow as the whole task.
    let by_holders = worthwhile(execution.inputs_of(task).source_count() as u32)?;
    let is_merge = execution.graph[task.stage].is_merge();
    let limit = if is_merge { MAX_MERGE_FRAGMENTS_FOR_IDLE_SLOTS } else { MAX_FRAGMENTS_FOR_IDLE_SLOTS };
    Some(by_size.min(by_slots).min(by_holders).min(limit))
}

/// If a task's part has lost its owner, returns the slots that there are for each such task of the stage. Every other
/// worker has a part of its own, so one that took a whole task would end that much later than the rest.
fn slots_for_orphan(execution: &Execution, task: TaskId) -> Option<u32> {
    let stage = &execution.graph[task.stage];
    if !execution.workers.has_lost_any() || !reduce_side::stays_with_owners(&execution.graph, task.stage) {
        return None;
    }
    let orphans = if stage.is_merge() {
        let is_orphan = |index: u32| {
            stage.metrics.was_accepted(index)
                || execution.owner_of(TaskId::whole(task.stage, index)).is_none()
        };
        let batch =
            is_orphan(task.index).then(|| stage.shape().tasks_of(stage.shape().batch_number(task.index)))?;
        let in_batch =
            batch.filter(|&index| stage.state(index).is_wanted() && is_orphan(index)).count() as u32;
        in_batch * (stage.expected_tasks() / stage.shape().width)
    } else {
        let is_orphan =
            |part: usize| reduce_side::is_orphaned(&execution.graph, execution.runs(), task.stage, part);
        let parts = is_orphan(stage.group_of(task.index)).then_some(0..stage.batches().len())?;
        parts
            .filter(|&part| is_orphan(part))
            .map(|part| stage.shape().tasks_of(part as u32).len() as u32)
            .sum()
    };
    execution.usable_slots().checked_div(orphans)
}

/// If a task would start when the rest of its stage is nearly done, returns the slots that there will be for it. A task that has
/// an owner is split only after a loss, because the parts were sized to end together.
fn slots_about_to_be_idle(execution: &Execution, task: TaskId, now: Duration) -> Option<u32> {
    let graph = &execution.graph;
    let stage = &graph[task.stage];
    let mean = stage.metrics.mean_task_time().filter(|_| {
        execution.workers.has_lost_any()
            || (!stage.is_merge() && !reduce_side::stays_with_owners(graph, task.stage))
    })?;
    let wanted = stage.batches().iter().map(|batch| batch.wanted).sum::<u32>() + stage.expected_tasks()
        - stage.tasks().end;
    let slots = execution.usable_slots();
    // Most of a stage's tasks are ruled out here, without a look at every attempt.
    if wanted > 3 * slots
        || f64::from(min_unstarted(execution, task.stage)) >= MAX_WORK_LEFT_PER_SLOT * f64::from(slots)
    {
        return None;
    }
    let running = execution.attempts.of_stage(task.stage);
    let running = running.filter(|(other, _, attempt)| !other.is_fragment() && !attempt.is_queued);
    let running = running.map(|(.., it)| 1.0 - it.time_worked(now).div_duration_f64(mean).min(1.0));
    let split =
        graph.fragments().shares_left(task.stage).filter(|&(it, _)| graph.state(it) == TaskState::Split);
    let started = Vec::from_iter(running.chain(split.map(|(_, share)| share)));
    let unstarted = wanted.saturating_sub(started.len() as u32).max(1);
    let work_left = f64::from(unstarted) + started.iter().sum::<f64>();
    (work_left < MAX_WORK_LEFT_PER_SLOT * f64::from(slots))
        .then(|| (slots / unstarted).max(MIN_FRAGMENTS_FOR_IDLE_SLOTS))
}

/// Returns the slots that are idle now, for each reduce task that could use them.
fn idle_slots(execution: &Execution, task: TaskId) -> Option<u32> {
    let graph = &execution.graph;
    let stage = &graph[task.stage];
    stage.metrics.mean_task_time().filter(|_| !stage.is_merge())?;
    if min_unstarted(execution, task.stage) > execution.usable_slots() / MIN_FRAGMENTS_FOR_IDLE_SLOTS {
        return None;
    }
    // An attempt that waits for a lost input gives up its slot when that is needed.
    let busy = execution.working_attempts().count() + graph.fragments().ready().len();
    let idle = execution.usable_slots().saturating_sub(busy as u32);
    if idle < MIN_FRAGMENTS_FOR_IDLE_SLOTS {
        return None;
    }
    let ready: u32 = graph.stages().iter().flat_map(|stage| &stage.groups).map(|group| group.ready()).sum();
    // The stage's other tasks will want slots too, even if they cannot start yet.
    let is_whole_task_of_stage = |&other: &TaskId| other.stage == task.stage && !other.is_fragment();
    let split = graph.fragments().split_tasks().filter(|&other| graph.state(other) == TaskState::Split);
    let started = execution.working_attempts().chain(split).filter(is_whole_task_of_stage).count() as u32;
    let unstarted = stage.batches().iter().map(|batch| batch.wanted).sum::<u32>().saturating_sub(started);
    Some(idle / ready.max(unstarted))
}

/// Returns a lower bound on the number of a stage's tasks that have yet to start.
fn min_unstarted(execution: &Execution, stage: usize) -> u32 {
    execution.graph[stage].groups.iter().map(|group| group.ready()).sum()
}

fn bytes_per_slot(execution: &Execution) -> f64 {
    let graph = &execution.graph;
    let producers = graph.stages_with_runs().map(|stage| &graph[stage]).filter(|stage| !stage.is_merge());
    producers.map(|stage| stage.projected_run_bytes()).fold(0.0, f64::max)
        / f64::from(execution.usable_slots())
}

fn mean_range_bytes(graph: &TaskGraph, stage: usize) -> f64 {
    graph.producers(stage).map(|producer| producer.projected_run_bytes()).sum::<f64>()
        / f64::from(graph[stage].shape().ranges)
}

fn partitioning(graph: &TaskGraph, task: TaskId, fragments: u32, spreads_values: bool) -> Partitioning {
    let ranges = if spreads_values { 1 } else { graph[task.stage].shape().ranges };
    let buckets = (fragments * BUCKETS_PER_FRAGMENT).min(MAX_BUCKETS).min(MAX_BUCKETS_IN_EXCHANGE / ranges);
    Partitioning { buckets, spreads_values }
}

/// Returns a task's inputs sorted by holder, so that each fragment reads from few sources. One holder's
/// inputs are shuffled, because a hot value is often in consecutive splits.
fn ordered_inputs(execution: &Execution, task: TaskId) -> Arc<[InputRun]> {
    let graph = &execution.graph;
    graph.shared_inputs(task).unwrap_or_else(|| {
        let mut inputs: Vec<TaskId> = graph.input_runs(task).collect();
        work::count(inputs.len() * work::TREE_OPERATION);
        inputs.sort_by_cached_key(|&input| {
            (execution.runs().last_holder(input), splitmix64(input.index.into()))
        });
        inputs.into_iter().map(InputRun::of).collect()
    })
}

/// Divides each holder's bytes evenly among its runs.
fn input_sizes(
    execution: &Execution,
    inputs: &[InputRun],
    bytes_by_holder: &[(WorkerId, ByteCount)],
) -> Vec<f64> {
    let holder_of = |input: &InputRun| execution.runs().last_holder(input.task());
    let mut holders = BTreeMap::<WorkerIdx, (ByteCount, u32)>::new();
    inputs.iter().for_each(|input| holders.entry(holder_of(input)).or_default().1 += 1);
    for &(id, bytes) in bytes_by_holder {
        if let Some((total, _)) = execution.workers.find(id).and_then(|holder| holders.get_mut(&holder)) {
            *total += bytes;
        }
    }
    let size = |&(bytes, runs): &(ByteCount, u32)| (bytes.0 as f64 / f64::from(runs)).max(1.0);
    inputs.iter().map(|input| size(&holders[&holder_of(input)])).collect()
}

/// Cuts a list into at most `count` non-empty spans of about equal size, and returns each with its size. The
/// spans are shuffled, or the fragments that run together would all read from the same few holders.
fn divide(sizes: &[f64], count: u32) -> Vec<(Range<u32>, u64)> {
    work::count(sizes.len() * 4);
    let span_size = (sizes.iter().sum::<f64>() / f64::from(count)).max(1.0);
    let mut spans = BTreeMap::<u32, (Range<u32>, u64)>::new();
    let mut before = 0.0;
    for (position, &size) in (0..).zip(sizes) {
        let number = (((before + size / 2.0) / span_size) as u32).min(count - 1);
        let (span, bytes) = spans.entry(number).or_insert((position..position, 0));
        span.end = position + 1;
        *bytes = bytes.saturating_add(size as u64);
        before += size;
    }
    let mut spans: Vec<_> = spans.into_values().collect();
    spans.sort_by_key(|(span, _)| splitmix64(span.start.into()));
    spans
}

/// The same for a list of `len` entries of one size, without a look at each.
fn divide_evenly(len: u32, bytes: u64, count: u32) -> Vec<(Range<u32>, u64)> {
    let count = u64::from(count.min(len));
    let start = |span: u64| ((2 * span * u64::from(len) + count - 1) / (2 * count)) as u32;
    let spans = (0..count).map(|span| start(span)..start(span + 1));
    let mut spans =
        Vec::from_iter(spans.map(|span| (span.clone(), bytes / u64::from(len) * span.len() as u64)));
    spans.sort_by_key(|(span, _)| splitmix64(span.start.into()));
    spans
}
