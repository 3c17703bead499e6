//! Speculative execution, as in MapReduce (Dean and Ghemawat, OSDI 2004), and attempt timeouts.
//!
//! An attempt that takes several times the stage's mean is a straggler. It gets a speculative attempt on an
//! idle worker, and the first to finish is accepted. A range can legitimately be far larger than the rest, so
//! an attempt is cancelled only at a much later timeout, which allows for all the data of its batch.
//!
//! The job waits less if it knows why an attempt is slow: its worker is weak, or reads its split from another. It also waits
//! less for a recomputation, because every reader may be waiting with it.

use std::time::Duration;

use crate::execution::{Execution, STRAGGLER_FACTOR, State};
use crate::graph::TaskGraph;
use crate::ids::{TaskId, WorkerIdx};
use crate::job::{JobInfo, time_for};
use crate::reduce_side;
use crate::retry::{FailureCause, RetryTracker};
use crate::work::StepBudget;

/// An attempt must exceed [`STRAGGLER_FACTOR`] times its expected time by this much to be a straggler.
const STRAGGLER_MARGIN: Duration = Duration::from_secs(1);
/// No attempt is a straggler before this, whatever is known of it.
const MIN_TIME_TO_RACE: Duration = Duration::from_millis(400);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// Before any task of a stage has ended, the expected time is estimated from these.
const DEFAULT_TASK_TIME: Duration = Duration::from_secs(2);
const DEFAULT_BYTES_PER_SECOND: u64 = 16 << 20;
/// A fragment that spreads a hot value can take this many times as long for a byte as a whole task.
const FRAGMENT_SLOWDOWN: u64 = 3;
/// An attempt's timeout is the sum of this minimum, this factor times the stage's mean, and the time to read
/// its input at this rate.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_FACTOR: u32 = 20;
const MIN_BYTES_PER_SECOND: u64 = 4 << 20;
/// The link to an object store may be far slower than that, and the worker itself ends a download that is silent.
const MIN_DOWNLOAD_BYTES_PER_SECOND: u64 = 16 << 10;

#[derive(Default)]
pub struct SlowAttempts {
    /// The attempts that have timed out, each with how long it has run.
    pub timed_out: Vec<(TaskId, WorkerIdx, Duration)>,
    pub stragglers: Vec<(TaskId, WorkerIdx)>,
}

pub fn find_slow_attempts(
    job: &JobInfo,
    execution: &Execution,
    retries: &RetryTracker,
    now: Duration,
) -> SlowAttempts {
    let graph = &execution.graph;
    let mut slow = SlowAttempts::default();
    for (task, worker, attempt) in execution.attempts.iter() {
        let elapsed = now.saturating_sub(attempt.started);
        if elapsed < MIN_TIME_TO_RACE || attempt.is_waiting() {
            continue;
        }
        // Until a task has ended, the expected time takes a search of the input's files.
        if graph[task.stage].metrics.mean_task_s().is_none()
            && elapsed <= DEFAULT_TASK_TIME * STRAGGLER_FACTOR
        {
            continue;
        }
        // A queued attempt must also wait for the one before it.
        let tasks = if attempt.is_queued { 2 } else { 1 };
        let expected = expected_time(job, graph, task) * tasks;
        let stage = &graph[task.stage];
        let threshold = match stage.metrics.mean_task_time() {
            Some(_) if is_handicapped(execution, task, worker) => expected,
            Some(_) if stage.metrics.was_accepted(task.index) => expected * STRAGGLER_FACTOR,
            _ => expected * STRAGGLER_FACTOR + STRAGGLER_MARGIN,
        };
        if elapsed > MIN_ATTEMPT_TIMEOUT && elapsed > timeout(job, graph, retries, task) * tasks {
            slow.timed_out.push((task, worker, elapsed));
        } else if elapsed > threshold * (1 << attempt.speculations.min(16)) && graph.has_inputs(task) {
            slow.stragglers.push((task, worker));
        }
    }
    slow
}

fn is_handicapped(execution: &Execution, task: TaskId, worker: WorkerIdx) -> bool {
    let is_map = execution.graph[task.stage].is_map();
    execution.speed(worker).is_weak_at(!is_map)
        || (is_map && !execution.workers[worker].is_in(task.stage, execution.graph.group_of(task)))
}

/// Pins a speculative attempt for each straggler to an idle worker, as far as there are any, or ahead of an owner's merges.
pub fn speculate(
    execution: &mut Execution,
    retries: &RetryTracker,
    stragglers: &[(TaskId, WorkerIdx)],
    now: Duration,
) {
    if stragglers.is_empty() {
        return;
    }
    let workers = &execution.workers;
    let attempts = &execution.attempts;
    // A stalled reader gives up its slot to a task that is pinned to its worker.
    let has_stalled = |worker| attempts.tasks_on(worker).any(|task| attempts.get(task, worker).is_stalled());
    let is_free = |&worker: &WorkerIdx| {
        (workers[worker].is_idle() || has_stalled(worker)) && workers[worker].pinned.is_empty()
    };
    let mut free: Vec<WorkerIdx> = workers.usable().filter(is_free).collect();
    let budget = StepBudget::begin();
    for &(task, slow) in stragglers.iter().take_while(|_| !budget.is_spent()) {
        let running: Vec<WorkerIdx> = execution.attempts.workers_running(task).collect();
        let youngest = running.iter().max_by_key(|&&worker| execution.attempts.get(task, worker).sequence);
        if running.len() >= MAX_CONCURRENT_ATTEMPTS || youngest != Some(&slow) {
            continue;
        }
        if let Some(holder) = merging_holder(execution, task, &running) {
            free.retain(|&worker| worker != holder);
            execution.pin_speculative(task, slow, holder, now);
            continue;
        }
        let group = execution.graph.group_of(task);
        let candidates = (0..free.len()).filter(|&at| !running.contains(&free[at]));
        let is_remote =
            |&at: &usize| !task.is_fragment() && !execution.workers[free[at]].is_in(task.stage, group);
        let is_weak =
            |&at: &usize| execution.speed(free[at]).is_weak_at(!execution.graph[task.stage].is_map());
        let Some(at) =
            candidates.min_by_key(|at| (is_remote(at), is_weak(at), !execution.workers[free[*at]].is_idle()))
        else {
            continue;
        };
        // Delay scheduling: a remote attempt reads all its input over the network, so wait for a local worker that is not weak.
        let waited = now.saturating_sub(execution.attempts.get(task, slow).started);
        // There is none to wait for if all holders are excluded. Then only some workers may reach one, and each try takes a timeout.
        let seeks_a_link = execution.graph[task.stage].groups[group].slots() == 0
            && retries.failures(task).iter().any(|failure| failure.cause == FailureCause::InputUnavailable);
        if !seeks_a_link && (is_remote(&at) || is_weak(&at)) && waited < execution.absence_timeout() * 2 {
            continue;
        }
        execution.pin_speculative(task, slow, free.swap_remove(at), now);
    }
}

/// Returns the fastest holder of a split that has only merges left to run, if the split feeds a reduce-side merge. That leaves no
/// worker idle until its last wave, for which every owner then waits.
fn merging_holder(execution: &Execution, task: TaskId, running: &[WorkerIdx]) -> Option<WorkerIdx> {
    let State { graph, workers, attempts, .. } = execution.state();
    let consumer = graph[task.stage].node().consumer.filter(|_| graph[task.stage].is_map())?;
    if !reduce_side::stays_with_owners(graph, consumer) {
        return None;
    }
    let is_merging = |&worker: &WorkerIdx| {
        attempts.runs_stage(worker, consumer)
            && workers[worker].is_usable()
            && workers[worker].pinned.is_empty()
            && !running.contains(&worker)
            && execution.backlog(worker, task.stage) == 0.0
    };
    let holders = graph[task.stage].groups[graph.group_of(task)].workers().filter(is_merging);
    holders.max_by(|&a, &b| execution.speed(a).at(false).total_cmp(&execution.speed(b).at(false)))
}

/// Returns the workers whose attempts at a task have run far longer than the successful one, which took
/// `elapsed`. Each comes with its attempt's start time.
pub fn stalled_attempts(
    execution: &Execution,
    task: TaskId,
    elapsed: Duration,
    now: Duration,
) -> Vec<(WorkerIdx, Duration)> {
    let is_stalled = |&worker: &WorkerIdx| {
        let attempt = execution.attempts.get(task, worker);
        !attempt.is_queued && now > attempt.started + elapsed * STRAGGLER_FACTOR + STRAGGLER_MARGIN
    };
    execution
        .attempts
        .workers_running(task)
        .filter(is_stalled)
        .map(|worker| (worker, execution.attempts.get(task, worker).started))
        .collect()
}

pub fn expected_time(job: &JobInfo, graph: &TaskGraph, task: TaskId) -> Duration {
    let stage = &graph[task.stage];
    if task.is_fragment() {
        let bytes = graph.input_bytes(task).saturating_mul(FRAGMENT_SLOWDOWN);
        let usual = expected_time(job, graph, task.parent());
        let scale = bytes as f64 / graph.input_bytes(task.parent()).max(1) as f64;
        return usual.mul_f64(scale.clamp(1.0, f64::from(stage.shape().ranges)));
    }
    stage.metrics.mean_task_time().unwrap_or_else(|| {
        let bytes = max_input_bytes(job, graph, task) / u64::from(stage.shape().width);
        DEFAULT_TASK_TIME + time_for(bytes, DEFAULT_BYTES_PER_SECOND)
    })
}

/// Returns an attempt's timeout, which doubles each time that its task times out.
fn timeout(job: &JobInfo, graph: &TaskGraph, retries: &RetryTracker, task: TaskId) -> Duration {
    let mean = graph[task.stage].metrics.mean_task_time().unwrap_or_default();
    // A map task or a join multiplies its rows as the whole job does. The input of any other task has been multiplied already.
    let (stage, node) = (&graph[task.stage], graph[task.stage].node());
    let may_join = !stage.is_merge() && (node.producers.len() > 1 || !node.broadcasts.is_empty());
    let factor = if stage.is_map() || may_join { job.plan.work_factor.max(1) } else { 1 };
    let bytes = max_input_bytes(job, graph, task);
    let mut reading = time_for(bytes.saturating_mul(factor.into()), MIN_BYTES_PER_SECOND);
    if job.may_read_objects(graph, task) {
        reading += time_for(bytes, MIN_DOWNLOAD_BYTES_PER_SECOND);
    }
    (MIN_ATTEMPT_TIMEOUT * job.timeout_factor + mean * TIMEOUT_FACTOR + reading)
        * (1 << retries.timeouts(task).min(8))
}

fn max_input_bytes(job: &JobInfo, graph: &TaskGraph, task: TaskId) -> u64 {
    let batch = graph[task.stage].batch_of(task.index);
    batch.map_or_else(|| job.split_bytes(graph, task), |batch| batch.bytes)
}
