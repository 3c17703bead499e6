//! Load balancing: evening out the tasks between locality groups, and the bytes between workers.
//!
//! A worker that has run out of tasks may be assigned to another group, as a *remote worker*. It then reads
//! its input over the network, at a cost to the group's members. So remote workers go only
//! where they shorten the job, or where no member is left to run the tasks.

use std::time::Duration;

use tidewater_types::ByteCount;

use crate::execution::Execution;
use crate::graph::{LocalityGroup, TaskGraph};
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::{capacity, reduce_side};

/// Sending a split can cost its holder as much as mapping it. So a split is read remotely only if every
/// holder needs longer for the tasks that it has left than this many usual tasks take.
const MIN_BACKLOG_FOR_REMOTE_MAP: f64 = 4.0;
/// With less than this left, a column's own members start its last tasks about as soon as a remote worker.
const MIN_BACKLOG_FOR_REMOTE_REDUCE: f64 = 0.5;
/// A row that has lost most of its members gets remote workers if each of its slots has more merges waiting than this.
const MIN_BACKLOG_FOR_REMOTE_MERGE: f64 = 4.0;
/// A fast worker stops reducing when it has received this many times what the median worker will.
const MAX_RECEIVED_OVER_MEDIAN: f64 = 1.35;
/// While the median is below this, an uneven share costs nothing that is worth waiting for.
const MIN_BYTES_TO_BALANCE: ByteCount = ByteCount::mib(8);

#[derive(Debug, Default)]
pub struct LoadBalancer {
    /// The bytes that the median worker has received for each slot, as of the last tick.
    median_received: u64,
    /// The stage and the group of each part that has ready tasks and has lost its owner, as of the last tick.
    orphaned: Vec<(usize, usize)>,
}

/// A group that could use remote workers.
struct OverloadedGroup {
    stage: usize,
    group: usize,
    is_open: bool,
}

impl LoadBalancer {
    /// Assigns idle workers to the overloaded groups of the first `open_stages` stages, and wakes every
    /// idle worker that has something to do.
    pub fn rebalance(&mut self, execution: &mut Execution, open_stages: usize, now: Duration) {
        if execution.wait.is_some() {
            return wake_workers_with_tasks(execution, now);
        }
        let mut overloaded = Vec::new();
        for stage in 0..open_stages {
            for group in 0..execution.graph[stage].groups.len() {
                if needs_remote_workers(execution, stage, group, now) {
                    let is_open = is_open_to_all(execution, stage, group, now);
                    overloaded.push(OverloadedGroup { stage, group, is_open });
                }
            }
        }
        let is_orphaned = |it: &&OverloadedGroup| {
            (execution.workers.has_lost_any()
                || reduce_side::is_disowned(&execution.graph, it.stage, it.group))
                && reduce_side::is_orphaned(&execution.graph, execution.runs(), it.stage, it.group)
        };
        self.orphaned = overloaded.iter().filter(is_orphaned).map(|it| (it.stage, it.group)).collect();
        let workers = &execution.workers;
        // Every owner of a reduce-side merge waits for the last map task, so that comes before its own merges.
        let graph = &execution.graph;
        let feeds_owners = |&stage: &usize| {
            graph[stage].is_map() && reduce_side::stays_with_owners(graph, graph.consumer(stage))
        };
        let maps: Vec<_> = graph.stages_with_runs().filter(feeds_owners).collect();
        let can_postpone_merges =
            |worker| !maps.is_empty() && maps.iter().all(|&map| execution.backlog(worker, map) == 0.0);
        let is_free = |&worker: &WorkerIdx| {
            (workers[worker].is_idle() || can_postpone_merges(worker))
                && workers[worker].remote_group().is_none()
        };
        let mut free: Vec<WorkerIdx> = workers.usable().filter(is_free).collect();
        while !free.is_empty()
            && let Some(worst) = most_overloaded(&execution.graph, &overloaded)
        {
            if !Self::assign_remote_worker(execution, &overloaded[worst], &mut free, now) {
                overloaded.swap_remove(worst);
            }
        }
        wake_workers_with_tasks(execution, now);
        self.median_received = median_received(execution);
    }

    /// Returns the stage and the group of a part that has lost its owner, and has a ready task. Any worker may take it.
    pub fn orphaned_part(&self, graph: &TaskGraph, open_stages: usize) -> Option<(usize, usize)> {
        self.orphaned
            .iter()
            .copied()
            .find(|&(stage, group)| stage < open_stages && graph[stage].groups[group].ready() > 0)
    }

    /// Assigns one of the free workers to a group, and returns whether any was eligible.
    fn assign_remote_worker(
        execution: &mut Execution,
        overloaded: &OverloadedGroup,
        free: &mut Vec<WorkerIdx>,
        now: Duration,
    ) -> bool {
        let &OverloadedGroup { stage, group, is_open } = overloaded;
        let target = &execution.graph[stage].groups[group];
        // Its members must serve whatever is read, so more remote workers would gain nothing.
        let is_map = execution.graph[stage].is_map();
        let is_full = !is_map && !is_open && target.remote_slots() >= target.slots();
        if is_full
            || target.ready() <= target.remote_slots()
            || !needs_remote_workers(execution, stage, group, now)
        {
            return false;
        }
        let is_eligible = |worker| {
            !execution.workers[worker].is_in(stage, group)
                && !execution.leaves_to_helpers(worker, stage, now)
                && (is_map || execution.workers[worker].is_idle())
                && (is_open || has_finished_stage(execution, worker, stage))
        };
        let Some(at) = free.iter().position(|&worker| is_eligible(worker)) else { return false };
        let worker = free.swap_remove(at);
        execution.assign_remote_group(worker, stage, group);
        true
    }

    /// Whether one more range would put a worker too far above the median in bytes received.
    pub fn exceeds_receive_limit(
        &self,
        execution: &Execution,
        worker: WorkerIdx,
        membership: GroupMembership,
    ) -> bool {
        let running = execution.attempts.count_on(worker);
        let worker = &execution.workers[worker];
        let stage = &execution.graph[usize::from(membership.stage)];
        let group = execution.graph.group(membership);
        if stage.is_map() || group.running() == 0 || self.median_received < MIN_BYTES_TO_BALANCE.0 {
            return false;
        }
        let range_bytes = stage.input_bytes(stage.shape().tasks_of(membership.group).start) as f64;
        let median = self.median_received as f64 + range_bytes * (group.tasks_per_slot() + 1.0);
        let own = worker.received().0 as f64 + range_bytes * (running + 1) as f64;
        own / f64::from(worker.slots()) > median * MAX_RECEIVED_OVER_MEDIAN
    }
}

/// Takes a task from the group that a remote worker has been assigned to.
///
/// A worker that is helping a column already has connections to it, so it stays until that column has no
/// tasks left. In a map stage, and around a reduce-side merge, every remote task has its own cost, so the
/// need for help is checked again for each task.
pub fn take_remote_task(
    execution: &mut Execution,
    worker: WorkerIdx,
    open_stages: usize,
    now: Duration,
) -> Option<TaskId> {
    let (stage, group) = execution.workers[worker].remote_group()?;
    execution.clear_remote_group(worker);
    let stays = match stage {
        _ if execution.graph[stage].is_map() || reduce_side::stays_with_owners(&execution.graph, stage) => {
            stage < open_stages && needs_remote_workers(execution, stage, group, now)
        }
        _ => stage < open_stages && !is_throttled(execution, stage, group),
    };
    let task = stays.then(|| execution.pop_any(stage, group))??;
    execution.assign_remote_group(worker, stage, group);
    Some(task)
}

/// Returns whether a column must start no more tasks. It is limited to a third of its slots while a member is
/// recomputing a map task. A worker serves its readers before it runs its own task, so the readers could
/// otherwise starve a task that another column is waiting for.
pub fn is_throttled(execution: &Execution, stage: usize, group: usize) -> bool {
    let tasks = &execution.graph[stage];
    let column = &tasks.groups[group];
    let is_recomputed_map = |task: TaskId| {
        let stage = &execution.graph[task.stage];
        stage.is_map() && stage.reader_of(task.index).is_some()
    };
    !(tasks.is_map() || tasks.is_merge())
        && (0..stage)
            .any(|other| execution.graph[other].is_map() && execution.attempts.is_stage_running(other))
        && 3 * column.running() > column.slots()
        && column.workers().any(|worker| execution.attempts.tasks_on(worker).any(is_recomputed_map))
}

fn most_overloaded(graph: &TaskGraph, groups: &[OverloadedGroup]) -> Option<usize> {
    let backlog = |at: usize| graph[groups[at].stage].groups[groups[at].group].tasks_per_slot();
    (0..groups.len()).max_by(|&a, &b| backlog(a).total_cmp(&backlog(b)))
}

fn wake_workers_with_tasks(execution: &mut Execution, now: Duration) {
    for index in execution.workers.all() {
        let worker = &execution.workers[index];
        let is_assigned = worker.remote_group().is_some() || !worker.pinned.is_empty();
        let has_ready_tasks = |&membership: &GroupMembership| execution.graph.group(membership).ready() > 0;
        if worker.is_idle() && (is_assigned || worker.memberships().iter().any(has_ready_tasks)) {
            execution.wake(index, now);
        }
    }
}

/// Whether a worker's own columns have no task left to start, not even one that is blocked now.
fn has_finished_stage(execution: &Execution, worker: WorkerIdx, stage: usize) -> bool {
    let tasks = &execution.graph[stage];
    let is_finished =
        |group: usize| tasks.batches().get(group).is_none_or(|it| it.wanted <= tasks.groups[group].running());
    execution.workers[worker].memberships_in(stage).all(|membership| is_finished(membership.group as usize))
}

fn needs_remote_workers(execution: &Execution, stage: usize, group: usize, now: Duration) -> bool {
    let tasks = &execution.graph[stage];
    let target = &tasks.groups[group];
    if target.ready() == 0 || is_throttled(execution, stage, group) {
        return false;
    }
    let is_behind = |worker| {
        !execution.workers[worker].is_usable()
            || execution.backlog(worker, stage) * map_slowdown(execution, stage, worker, now)
                > MIN_BACKLOG_FOR_REMOTE_MAP
    };
    let is_overloaded = match tasks.is_map() {
        true => target.workers().all(is_behind),
        false if tasks.is_merge() => {
            target.tasks_per_slot() > MIN_BACKLOG_FOR_REMOTE_MERGE && has_lost_most_members(execution, target)
        }
        false => target.tasks_per_slot() > MIN_BACKLOG_FOR_REMOTE_REDUCE,
    };
    let leaves_owner = || {
        !tasks.is_merge()
            && target.workers().all(|owner| capacity::is_far_behind(execution, owner, target.ready()))
    };
    (is_overloaded && (!reduce_side::stays_with_owners(&execution.graph, stage) || leaves_owner()))
        || is_open_to_all(execution, stage, group, now)
}

fn has_lost_most_members(execution: &Execution, group: &LocalityGroup) -> bool {
    let usable = group.workers().filter(|&worker| execution.workers[worker].is_usable()).count();
    2 * usable < group.members().len()
}

/// How many times longer than usual a worker's current map task has taken so far, and at least one. A worker
/// serves its readers before it runs its own task, so one that has many readers maps slowly.
fn map_slowdown(execution: &Execution, stage: usize, worker: WorkerIdx, now: Duration) -> f64 {
    let usual = execution.graph[stage].metrics.mean_task_time().filter(|usual| !usual.is_zero());
    let tasks = execution.attempts.tasks_on(worker);
    let started = tasks
        .filter(|task| task.stage == stage)
        .map(|task| execution.attempts.get(task, worker).started)
        .min();
    let ratio = |(usual, started)| now.saturating_sub(started).div_duration_f64(usual);
    usual.zip(started).map_or(1.0, ratio).max(1.0)
}

/// Whether no member is present, or the members are no closer to the input than other workers.
fn is_open_to_all(execution: &Execution, stage: usize, group: usize, now: Duration) -> bool {
    let timeout = execution.absence_timeout();
    reduce_side::has_moved_from_owner(&execution.graph, execution.runs(), stage, group)
        || execution.graph[stage].groups[group]
            .workers()
            .all(|worker| execution.workers[worker].is_absent(now, timeout))
}

/// Weak workers are meant to receive less, so they do not count.
fn median_received(execution: &Execution) -> u64 {
    let workers = &execution.workers;
    let per_slot = |worker| workers[worker].received().0 / u64::from(workers[worker].slots());
    let mut shares: Vec<u64> =
        workers.usable().filter(|&it| !execution.speed(it).is_weak_at(true)).map(per_slot).collect();
    let middle = shares.len() / 2;
    if shares.is_empty() { 0 } else { *shares.select_nth_unstable(middle).1 }
}
