//! Preemption. A ready task that finds no free slot takes the slot of the youngest attempt with a lower
//! priority.
//!
//! An attempt that is only waiting for lost input has a lower priority than any ready task. An attempt that
//! is working yields only to another job, and only while its own job has more than its share of the slots. The oldest
//! attempts, which make up that share, yield at most once for each task. So every job has attempts that finish.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::WorkerId;

use crate::execution::Execution;
use crate::ids::{GroupMembership, TaskId, WorkerIdx};

/// Preempts attempts that wait for lost input, in favour of this job's own ready tasks.
pub fn preempt_waiting_readers(execution: &mut Execution, now: Duration) {
    let mut waiting: Vec<_> = execution.waiting_attempts().collect();
    if waiting.is_empty() {
        return;
    }
    waiting.sort_by_key(|&(task, worker)| Reverse(execution.attempts.get(task, worker).sequence));
    for (workers, ready_tasks) in demand(execution, now) {
        let free_slots: usize = workers.iter().map(|&worker| free_slots(execution, worker, now)).sum();
        let candidates = waiting.extract_if(.., |(_, worker)| workers.binary_search(worker).is_ok());
        for (task, worker) in candidates.take(ready_tasks.saturating_sub(free_slots)) {
            preempt(execution, task, worker, now);
        }
    }
}

/// Preempts an attempt on one of `workers` in favour of another job, but keeps `share` working attempts. Returns
/// whether it found one. `yielded` has the tasks that have been preempted so before.
pub fn yield_slot(
    execution: &mut Execution,
    yielded: &mut BTreeSet<TaskId>,
    workers: &[WorkerId],
    share: usize,
    now: Duration,
) -> bool {
    let Execution { graph, attempts, .. } = &*execution;
    let working = attempts.iter().filter(|&(task, _, attempt)| !attempt.is_queued && graph.has_inputs(task));
    let mut sequences = Vec::from_iter(working.map(|(.., attempt)| attempt.sequence));
    sequences.sort_unstable();
    let may_yield = |&(task, worker): &(TaskId, WorkerIdx)| {
        let attempt = attempts.get(task, worker);
        let is_spare = |&first_spare: &u64| attempt.sequence >= first_spare || !yielded.contains(&task);
        !attempt.is_queued && (!graph.has_inputs(task) || sequences.get(share).is_some_and(is_spare))
    };
    let workers = workers.iter().filter_map(|&worker| execution.workers.find(worker));
    let victim = workers
        .flat_map(|worker| attempts.tasks_on(worker).map(move |task| (task, worker)))
        .filter(may_yield)
        .max_by_key(|&(task, worker)| (!graph.has_inputs(task), attempts.get(task, worker).started));
    let Some((task, worker)) = victim else { return false };
    yielded.insert(task);
    preempt(execution, task, worker, now);
    true
}

/// Returns sorted lists of workers, each with the number of ready tasks that those workers could run.
fn demand(execution: &Execution, now: Duration) -> Vec<(Vec<WorkerIdx>, usize)> {
    let timeout = execution.absence_timeout();
    let groups =
        execution.graph.stages().iter().flat_map(|stage| &stage.groups).filter(|group| group.ready() > 0);
    let queued = groups.map(|group| {
        let needs_help = group.workers().all(|worker| execution.workers[worker].is_absent(now, timeout));
        let mut workers: Vec<_> =
            if needs_help { execution.workers.all().collect() } else { group.workers().collect() };
        workers.sort_unstable();
        (workers, group.ready() as usize)
    });
    let pinned = execution.workers.all().map(|worker| (worker, execution.workers[worker].pinned.len()));
    let fragments = Some(execution.graph.fragments().ready().len()).filter(|&count| count > 0);
    queued
        .chain(fragments.map(|count| (execution.workers.all().collect(), count)))
        .chain(pinned.filter(|&(_, tasks)| tasks > 0).map(|(worker, tasks)| (vec![worker], tasks)))
        .collect()
}

fn free_slots(execution: &Execution, worker: WorkerIdx, now: Duration) -> usize {
    let running = execution.attempts.count_on(worker);
    let worker = &execution.workers[worker];
    let is_absent = worker.is_absent(now, execution.absence_timeout());
    if is_absent { 0 } else { (worker.slots() as usize).saturating_sub(running) }
}

/// Cancels and requeues an attempt. The worker's queued attempts are cancelled too, or one of them would
/// take the slot.
fn preempt(execution: &mut Execution, task: TaskId, worker: WorkerIdx, now: Duration) {
    let others = execution.attempts.tasks_on(worker);
    let queued: Vec<_> = others.filter(|&other| execution.attempts.get(other, worker).is_queued).collect();
    for task in queued.into_iter().chain([task]) {
        execution.cancel(task, worker, now);
        execution.requeue_if_stopped(task, now);
    }
}

/// Returns the workers on which the job wants another slot. The list is empty while `share` of its attempts can make
/// progress.
pub fn wanted_workers(execution: &Execution, open_stages: usize, share: usize) -> Vec<WorkerId> {
    let Execution { graph, workers, .. } = execution;
    if execution.working_attempts().count() >= share {
        return Vec::new();
    }
    let has_fragments = graph.fragments().ready().first().is_some_and(|task| task.stage < open_stages);
    let is_wanted = |&worker: &WorkerIdx| {
        // A merge is left to the owner of its slice.
        let has_task = |&membership: &GroupMembership| {
            let stage = usize::from(membership.stage);
            let group = graph.group(membership);
            stage < open_stages
                && group.ready() > 0
                && (!graph[stage].is_merge() || group.has_tasks_for(membership.member))
        };
        let info = &workers[worker];
        has_fragments || !info.pinned.is_empty() || info.memberships().iter().any(has_task)
    };
    workers.usable().filter(is_wanted).map(|worker| workers[worker].id).collect()
}
