//! Preemption. A ready task that finds no free slot takes the slot of the youngest attempt with a lower
//! priority.
//!
//! An attempt that is only waiting for lost input has a lower priority than any ready task. An attempt that
//! is working yields only to a job that has no working attempt, and only if its own job has another, or
//! a few times to a small job. Every job therefore has an attempt that is allowed to finish.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_types::WorkerId;

use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};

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

/// Preempts an attempt on one of `workers` in favour of another job that has no working attempt. Returns
/// whether it found one.
pub fn yield_slot(execution: &mut Execution, workers: &[WorkerId], may_be_last: bool, now: Duration) -> bool {
    let has_spare_attempt = may_be_last || execution.working_attempts().nth(1).is_some();
    let workers = workers.iter().filter_map(|&worker| execution.workers.find(worker));
    let victim = workers
        .flat_map(|worker| execution.attempts.tasks_on(worker).map(move |task| (task, worker)))
        .filter(|&(task, worker)| !execution.attempts.get(task, worker).is_queued)
        .filter(|&(task, _)| has_spare_attempt || !execution.graph.has_inputs(task))
        .max_by_key(|&(task, worker)| {
            (!execution.graph.has_inputs(task), execution.attempts.get(task, worker).started)
        });
    victim.inspect(|&(task, worker)| preempt(execution, task, worker, now)).is_some()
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

/// Returns the workers that could start one of the job's tasks if they had a free slot. The list is empty
/// while any of the job's attempts can make progress.
pub fn wanted_workers(execution: &Execution, open_stages: usize) -> Vec<WorkerId> {
    let Execution { graph, workers, .. } = execution;
    if execution.working_attempts().next().is_some() {
        return Vec::new();
    }
    let stages = &graph.stages()[..open_stages];
    let group = stages.iter().flat_map(|stage| &stage.groups).find(|group| group.ready() > 0);
    let has_fragments = graph.fragments().ready().first().is_some_and(|task| task.stage < stages.len());
    let members = group.into_iter().flat_map(|group| group.workers()).map(|worker| &workers[worker]);
    let others = workers.iter().filter(|worker| has_fragments || !worker.pinned.is_empty());
    members.chain(others).filter(|worker| worker.is_usable()).map(|worker| worker.id).collect()
}
