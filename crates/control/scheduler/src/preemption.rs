//! Preemption. A ready task that finds no free slot takes the slot of the youngest attempt with a lower
//! priority.
//!
//! An attempt that lacks an input has a lower priority than any ready task. It holds its slot's memory, so it cannot lend
//! the slot and keep its progress, unless its worker has [extra slots](crate::extra_slots). But most such readers still have other input to read, and some end without the lost one. So
//! a recomputation gets the slots that become free, and the readers that have done least give up theirs only for as long as
//! that saves the others more time in stalls than it throws away. An attempt that
//! is working yields only to another job, and only while its own job has more than its share of the slots. The oldest
//! attempts, which make up that share, yield at most once for each task. So every job has attempts that finish.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::WorkerId;

use crate::containers::BitSet;
use crate::execution::{Execution, State};
use crate::extra_slots;
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::work::{self, StepBudget};

/// A reader that has not stalled is expected to spend this share of a recomputation's time stalled.
const STALL_RISK: f64 = 0.15;
/// A slot that changes to another stage and back loses about this much to cold caches and new pages.
const SWITCH_TIME: Duration = Duration::from_millis(250);

/// Preempts attempts that wait for lost input, in favour of this job's own ready tasks.
pub fn preempt_waiting_readers(execution: &mut Execution, now: Duration) {
    let waiting = execution.attempts.iter().filter(|(.., attempt)| attempt.is_waiting());
    let mut waiting = Vec::from_iter(waiting.map(|(task, worker, attempt)| WaitingReader {
        task,
        worker,
        worked: attempt.time_worked(now),
        stall: if attempt.is_stalled() { 1.0 } else { STALL_RISK },
        is_kept: extra_slots::is_worth_keeping(attempt, &execution.workers[worker], now),
    }));
    if waiting.is_empty() {
        return;
    }
    waiting.sort_by_key(|it| it.worked);
    let timeout = execution.absence_timeout();
    let budget = StepBudget::begin();
    // An extra slot stands in for each of these readers' own, so preempting them would gain nothing.
    let mut kept = vec![0usize; execution.workers.all().len()];
    for it in waiting.iter_mut().rev().filter(|it| it.is_kept) {
        let kept = &mut kept[usize::from(it.worker)];
        it.is_kept = *kept < extra_slots::dependable(execution, it.worker);
        *kept += usize::from(it.is_kept);
    }
    for demand in demand(execution, now) {
        // The next tick goes on where this has stopped.
        if budget.is_spent() {
            return;
        }
        work::count(waiting.len());
        let mut free_slots: usize =
            demand.workers.iter().map(|&worker| free_slots(execution, worker, timeout, now)).sum();
        for &worker in &demand.workers {
            if free_slots >= demand.ready {
                break;
            }
            let kept = std::mem::take(&mut kept[usize::from(worker)]);
            if let free @ 1.. = kept.saturating_sub(execution.attempts.extras_on(worker)) {
                free_slots += free;
                execution.wake_for_extra_slots(worker);
            }
        }
        let workers = BitSet::from_iter(demand.workers.iter().map(|&worker| worker.into()));
        let is_candidate = |it: &WaitingReader| !it.is_kept && workers.contains(it.worker.into());
        let candidates = waiting.iter().filter(|it| is_candidate(it)).map(|it| (it.worked, it.stall));
        let count = demand.worth_preempting(free_slots, waiting.iter().map(|it| it.stall).sum(), candidates);
        for it in waiting.extract_if(.., |it| is_candidate(it)).take(count).take_while(|_| !budget.is_spent())
        {
            preempt(execution, it.task, it.worker, now);
        }
    }
}

struct WaitingReader {
    task: TaskId,
    worker: WorkerIdx,
    worked: Duration,
    /// The share of a recomputation's time for which it is expected to stall.
    stall: f64,
    is_kept: bool,
}

/// Some ready tasks that the same workers could run.
#[derive(Default)]
struct Demand {
    workers: Vec<WorkerIdx>,
    ready: usize,
    /// How many tasks like them are running, and about how long each takes, if that is known.
    running: usize,
    task_time: Option<Duration>,
}

impl Demand {
    /// Returns how many of the `candidates` to preempt. Each comes with how long it has worked, in ascending order, and with
    /// its part of the `stalled` readers. This minimizes the sum of the work that is thrown away and of the others' stalls.
    fn worth_preempting(
        &self,
        free_slots: usize,
        mut stalled: f64,
        candidates: impl Iterator<Item = (Duration, f64)>,
    ) -> usize {
        let candidates = candidates.take(self.ready.saturating_sub(free_slots));
        let Some(task_time) = self.task_time.filter(|time| !time.is_zero()) else {
            return candidates.count();
        };
        let mut thrown_away_s = 0.0;
        let candidates = candidates.map(|(worked, stall)| (worked + SWITCH_TIME.min(task_time), stall));
        let costs = [(Duration::ZERO, 0.0)].into_iter().chain(candidates).enumerate().map(
            |(count, (lost, stall))| {
                thrown_away_s += lost.as_secs_f64();
                stalled -= stall;
                let waves = (self.ready + self.running) as f64 / (free_slots + self.running + count) as f64;
                (count, thrown_away_s + stalled * waves * task_time.as_secs_f64())
            },
        );
        costs.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(count, _)| count)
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
    let attempts = &execution.attempts;
    let working = attempts.iter().filter(|(.., attempt)| !attempt.is_queued && !attempt.is_waiting());
    let mut sequences = Vec::from_iter(working.map(|(.., attempt)| attempt.sequence));
    sequences.sort_unstable();
    let may_yield = |&(task, worker): &(TaskId, WorkerIdx)| {
        let attempt = attempts.get(task, worker);
        let is_spare = |&first_spare: &u64| attempt.sequence >= first_spare || !yielded.contains(&task);
        !attempt.is_queued
            && !attempt.is_extra
            && (attempt.is_waiting() || sequences.get(share).is_some_and(is_spare))
    };
    let workers = workers.iter().filter_map(|&worker| execution.workers.find(worker));
    let victim = workers
        .flat_map(|worker| attempts.tasks_on(worker).map(move |task| (task, worker)))
        .filter(may_yield)
        .max_by_key(|&(task, worker)| {
            (attempts.get(task, worker).is_waiting(), attempts.get(task, worker).started)
        });
    let Some((task, worker)) = victim else { return false };
    yielded.insert(task);
    preempt(execution, task, worker, now);
    true
}

fn demand(execution: &Execution, now: Duration) -> Vec<Demand> {
    let State { graph, workers, attempts, .. } = execution.state();
    let timeout = execution.absence_timeout();
    let mut demand = Vec::new();
    let is_running = execution.wait.is_none();
    for (stage, tasks) in graph.stages().iter().enumerate().filter(|_| is_running) {
        for (number, group) in tasks.groups.iter().enumerate().filter(|(_, group)| group.ready() > 0) {
            let needs_help = group.workers().all(|worker| workers[worker].is_absent(now, timeout));
            let members: Vec<_> =
                if needs_help { workers.all().collect() } else { group.workers().collect() };
            let running = members.iter().flat_map(|&worker| {
                let own = attempts
                    .tasks_on(worker)
                    .filter(|&task| task.stage == stage && graph.group_of(task) == number);
                own.map(move |task| attempts.get(task, worker)).filter(|it| !it.is_queued && !it.is_waiting())
            });
            let worked = Vec::from_iter(running.map(|attempt| attempt.time_worked(now)));
            // If all of those are slow or hung, the ready tasks must not wait for their slots.
            let shortest = worked.iter().copied().min().unwrap_or_default();
            let task_time = tasks.metrics.mean_task_time().map(|mean| mean.max(shortest));
            demand.push(Demand {
                workers: members,
                ready: group.ready() as usize,
                running: worked.len(),
                task_time,
            });
        }
    }
    let fragments = graph.fragments().ready().len();
    if fragments > 0 && is_running {
        demand.push(Demand { workers: workers.all().collect(), ready: fragments, ..Demand::default() });
    }
    for worker in workers.all().filter(|&worker| !workers[worker].pinned.is_empty()) {
        demand.push(Demand {
            workers: vec![worker],
            ready: workers[worker].pinned.len(),
            ..Demand::default()
        });
    }
    demand
}

fn free_slots(execution: &Execution, worker: WorkerIdx, absence_timeout: Duration, now: Duration) -> usize {
    let running = execution.attempts.count_on(worker) - execution.attempts.extras_on(worker);
    let worker = &execution.workers[worker];
    let is_absent = worker.is_absent(now, absence_timeout);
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
    let State { graph, workers, .. } = execution.state();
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
        !info.pinned.is_empty()
            || (execution.wait.is_none() && (has_fragments || info.memberships().iter().any(has_task)))
    };
    workers.usable().filter(is_wanted).map(|worker| workers[worker].id).collect()
}
