//! Each task's failures, its backoff, and the choice of the worker that retries it.
//!
//! A task that fails wherever it goes fails the job. Failures that a lost or excluded worker explains are
//! forgotten, so no number of machine losses can use up a task's retries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{Failure, FailureKind};

use crate::backoff::MAX_BACKOFF;
use crate::containers::splitmix64;
use crate::crashes::CrashTracker;
use crate::execution::Execution;
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::work::StepBudget;
use crate::workers::Workers;

/// With the backoff between them, this many failures take about 20 s, which is enough for a restart or a
/// repair.
pub const MAX_TASK_FAILURES: usize = 24;
/// A job fails if most workers report local errors within one window, and the errors outnumber both those
/// workers and the successes by this ratio.
const FAILURE_WINDOW: Duration = Duration::from_secs(20);
const MAX_FAILURE_RATIO: usize = 3;
/// This many retries stay in the task's locality group. After that every other one may leave it, since
/// the whole group can be at fault.
const LOCAL_RETRIES: usize = 3;
/// A task moves once it has found this many of its inputs lost on one worker, because that reader may be at fault.
const LOST_INPUTS_PER_READER: usize = 2;

#[derive(Debug)]
pub struct TaskFailure {
    pub worker: WorkerIdx,
    pub cause: FailureCause,
}

#[derive(Debug, PartialEq, Eq)]
pub enum FailureCause {
    /// The worker could not reach this peer.
    Unreachable(WorkerIdx),
    /// The worker no longer had the task's run when a reader asked for it.
    RunLost,
    /// No replica of the input, or no object store, could be read.
    InputUnavailable,
    /// The worker said that it cannot run the task, though another may.
    Unsuitable(Failure),
    TimedOut,
    Other,
}

/// The local errors of the current window. When most workers' disks are full, the failures spread over many
/// tasks and the retries wait for the few healthy workers, so no single task reaches its own limit.
#[derive(Debug)]
struct FailureWindow {
    since: Duration,
    /// The workers that reported errors, each with the time of its latest.
    workers: BTreeMap<WorkerIdx, Duration>,
    failures: usize,
    /// Tasks that have succeeded for the first time.
    successes: usize,
    last_error: String,
}

#[derive(Debug, Default)]
pub struct RetryTracker {
    window: Option<FailureWindow>,
    failures: BTreeMap<TaskId, Vec<TaskFailure>>,
    /// For each task, how often each worker that ran it has found an input lost or corrupt.
    lost_inputs: BTreeMap<TaskId, BTreeMap<WorkerIdx, usize>>,
    lost_before: BTreeSet<WorkerIdx>,
    /// The tasks that have met a full disk since runs were last deleted.
    short_of_disk: BTreeSet<TaskId>,
    /// When each task first failed in the present outage of its input.
    outages: BTreeMap<TaskId, Duration>,
    /// The retries that have been taken from their workers' queues since their tasks last succeeded.
    moved: BTreeSet<TaskId>,
}

impl RetryTracker {
    pub fn failures(&self, task: TaskId) -> &[TaskFailure] {
        self.failures.get(&task).map_or(&[], Vec::as_slice)
    }

    /// Whether another worker has failed to read the task's input too, or there is none that could try.
    pub fn confirms_unreadable_input(&self, workers: &Workers, task: TaskId, reader: WorkerIdx) -> bool {
        let agrees = |it: &TaskFailure| it.cause == FailureCause::InputUnavailable && it.worker != reader;
        self.failures(task).iter().any(agrees) || workers.usable().all(|worker| worker == reader)
    }

    /// Records a failure that an outage explains, and returns how long that has lasted. The oldest such failures are
    /// forgotten, so that they leave the task half of its retries.
    pub fn record_outage(&mut self, task: TaskId, now: Duration) -> Duration {
        if let Some(failures) = self.failures.get_mut(&task) {
            let excess = failures.len().saturating_sub(MAX_TASK_FAILURES / 2);
            failures
                .extract_if(.., |it| it.cause == FailureCause::InputUnavailable)
                .take(excess)
                .for_each(drop);
        }
        now.saturating_sub(*self.outages.entry(task).or_insert(now))
    }

    pub fn has_met_outage(&self, task: TaskId) -> bool {
        self.outages.contains_key(&task)
    }

    pub fn forget_unreadable_input(&mut self, task: TaskId) {
        self.outages.remove(&task);
        self.failures
            .entry(task)
            .and_modify(|all| all.retain(|it| it.cause != FailureCause::InputUnavailable));
    }

    pub fn timeouts(&self, task: TaskId) -> usize {
        self.failures(task).iter().filter(|failure| failure.cause == FailureCause::TimedOut).count()
    }

    /// The workers that have said that they cannot run a task, and why.
    pub fn unsuitable_workers(&self, task: TaskId) -> BTreeMap<WorkerIdx, &Failure> {
        let unsuitable = self.failures(task).iter().filter_map(|failure| match &failure.cause {
            FailureCause::Unsuitable(reason) => Some((failure.worker, reason)),
            _ => None,
        });
        unsuitable.collect()
    }

    /// Returns how many failures the task now has.
    pub fn record(&mut self, task: TaskId, failure: TaskFailure) -> usize {
        let failures = self.failures.entry(task).or_default();
        failures.push(failure);
        failures.len()
    }

    pub fn record_full_disk(&mut self, task: TaskId) {
        self.short_of_disk.insert(task);
    }

    /// Forgets the failures of the tasks that were short of disk, now that the job has made room. A job that can make no
    /// more still runs out of retries.
    pub fn forget_full_disks(&mut self) {
        for task in std::mem::take(&mut self.short_of_disk) {
            self.failures.remove(&task);
            self.window = None;
        }
    }

    pub fn record_lost_input(&mut self, task: TaskId, reader: WorkerIdx) {
        *self.lost_inputs.entry(task).or_default().entry(reader).or_default() += 1;
    }

    /// How many turns a worker has had at a task in which it only found inputs lost.
    pub fn failed_turns(&self, task: TaskId, reader: WorkerIdx) -> usize {
        let lost = self.lost_inputs.get(&task).and_then(|readers| readers.get(&reader));
        lost.map_or(0, |lost| lost / LOST_INPUTS_PER_READER)
    }

    pub fn record_local_error(&mut self, worker: WorkerIdx, error: &str, now: Duration) {
        let window = self.window.get_or_insert_with(|| FailureWindow {
            since: now,
            workers: BTreeMap::new(),
            failures: 0,
            successes: 0,
            last_error: String::new(),
        });
        window.workers.insert(worker, now);
        window.failures += 1;
        error.clone_into(&mut window.last_error);
    }

    pub fn record_progress(&mut self) {
        self.window.iter_mut().for_each(|window| window.successes += 1);
    }

    /// Fails if most workers have kept failing, or are `excluded` for it, while the job made little progress.
    pub fn check_progress(
        &mut self,
        workers: &Workers,
        excluded: impl Iterator<Item = WorkerIdx>,
        now: Duration,
    ) -> Result<(), Failure> {
        let Some(window) = self.window.take_if(|window| now >= window.since + FAILURE_WINDOW) else {
            return Ok(());
        };
        let is_persistent = window.failures >= MAX_FAILURE_RATIO * window.successes.max(window.workers.len());
        // A worker that failed only early in the window may have recovered, and so may one that is excluded. So most
        // of the workers that still get tasks must be failing now.
        let excluded: BTreeSet<_> = excluded.collect();
        let is_still_failing = |&(worker, &at): &(&WorkerIdx, &Duration)| {
            now < at + FAILURE_WINDOW / 2 && !excluded.contains(worker)
        };
        let still_failing = window.workers.iter().filter(is_still_failing).count();
        let failing = still_failing + excluded.len();
        let members = workers.members().count();
        if is_persistent && 2 * still_failing > members.saturating_sub(excluded.len()) {
            let message =
                format!("tasks keep failing on {failing} of {members} workers: {}", window.last_error);
            return Err(Failure::new(FailureKind::Faults, message));
        }
        Ok(())
    }

    /// Pins each task whose backoff is over to the worker that is least likely to fail it again. Tasks
    /// beyond the first `open_stages` stages wait.
    pub fn assign_due(
        &self,
        execution: &mut Execution,
        crashes: &CrashTracker,
        open_stages: usize,
        now: Duration,
    ) {
        // Choosing a worker looks at them all, and an outage fails every task at once.
        let budget = StepBudget::begin();
        while !budget.is_spent()
            && let Some(task) = execution.pop_due(now)
        {
            match self.choose_worker(execution, crashes, task, now).filter(|_| task.stage < open_stages) {
                Some(worker) => execution.pin_retry(task, worker),
                None => execution.hold(task, now + MAX_BACKOFF),
            }
        }
    }

    /// Gives idle workers the retries that an outage has left waiting for a busy one. Each retry goes where it has failed least,
    /// which may be the same worker for all. A task moves only once, since the idle worker may still be cut off from the input.
    pub fn spread_after_outage(&mut self, execution: &mut Execution, crashes: &CrashTracker, now: Duration) {
        let workers = &execution.workers;
        if self.outages.is_empty() || !workers.has_idle() {
            return;
        }
        let is_free = |&it: &WorkerIdx| {
            workers[it].is_idle() && workers[it].can_take_task(now) && workers[it].pinned.is_empty()
        };
        let free_slots =
            |it: WorkerIdx| (workers[it].slots() as usize).saturating_sub(execution.attempts.count_on(it));
        let mut slots = Vec::from_iter(
            workers.usable().filter(is_free).flat_map(|it| std::iter::repeat_n(it, free_slots(it))),
        );
        // A success since its last failure shows that the outage is over.
        let is_busy = |&it: &WorkerIdx| workers[it].consecutive_failures() == 0 && free_slots(it) == 0;
        let waiting = workers
            .usable()
            .filter(is_busy)
            .flat_map(|it| workers[it].pinned.iter().map(move |pinned| (it, pinned.task)));
        let has_met_only_outage = |task: TaskId| {
            self.outages.contains_key(&task)
                && !self.moved.contains(&task)
                && execution.graph.state(task) == TaskState::Held
                && self.failures(task).iter().all(|it| it.cause == FailureCause::InputUnavailable)
        };
        let waiting =
            Vec::from_iter(waiting.filter(|&(_, task)| has_met_only_outage(task)).take(slots.len()));
        for (owner, task) in waiting {
            let (key, group) = (execution.graph.key_of(task), execution.graph.group_of(task));
            let is_suitable = |&it: &WorkerIdx| {
                execution.workers[it].is_in(task.stage, group)
                    && !crashes.has_crashed(key, execution.workers[it].id)
            };
            if let Some(at) = slots.iter().rposition(is_suitable) {
                self.moved.insert(task);
                execution.move_pinned(task, owner, slots.swap_remove(at), now);
            }
        }
    }

    fn choose_worker(
        &self,
        execution: &Execution,
        crashes: &CrashTracker,
        task: TaskId,
        now: Duration,
    ) -> Option<WorkerIdx> {
        let failures = self.failures(task);
        let unsuitable = self.unsuitable_workers(task);
        let group = execution.graph.group_of(task);
        let key = execution.graph.key_of(task);
        let absence_timeout = execution.absence_timeout();
        let prefers_local = failures.len() < LOCAL_RETRIES || failures.len().is_multiple_of(2);
        let salt = splitmix64(u64::from(task.index) << 8 | failures.len() as u64);
        execution.workers.usable().min_by_key(|&index| {
            let worker = &execution.workers[index];
            let is_known_to_fail = crashes.has_crashed(key, worker.id) || unsuitable.contains_key(&index);
            let is_absent = worker.is_absent(now, absence_timeout);
            let is_remote = prefers_local && !worker.is_in(task.stage, group);
            let failures_there = failures.iter().filter(|failure| failure.worker == index).count();
            let load = worker.pinned.len() + worker.consecutive_failures();
            (
                is_known_to_fail,
                is_absent,
                self.failed_turns(task, index),
                is_remote,
                failures_there,
                load,
                splitmix64(salt ^ u64::from(index)),
            )
        })
    }

    /// Forgets a task's failures to read its input, since its success shows that the outage is over.
    pub fn task_succeeded(&mut self, task: TaskId) {
        self.lost_inputs.remove(&task);
        self.outages.remove(&task);
        self.moved.remove(&task);
        if let Some(failures) = self.failures.get_mut(&task) {
            failures.retain(|failure| {
                !matches!(failure.cause, FailureCause::InputUnavailable | FailureCause::Unsuitable(_))
            });
        }
    }

    /// Forgets the failures that a broken link to or from this worker explains.
    pub fn forget_link_failures(&mut self, worker: WorkerIdx) {
        self.forget(
            |it| matches!(it.cause, FailureCause::Unreachable(peer) if peer == worker || it.worker == worker),
        );
    }

    /// Forgets the losses of runs on a worker that keeps losing them, whichever task made them.
    pub fn forget_lost_runs(&mut self, holder: WorkerIdx) {
        self.forget(|it| it.worker == holder && it.cause == FailureCause::RunLost);
    }

    /// Forgets the failures that the loss of a worker explains: its missing runs, and the errors that it
    /// reported while its machine was going down.
    ///
    /// The latter are forgotten only at its first loss. A worker whose disk is full drops its runs, which
    /// looks like a restart, and a job that keeps filling every disk must still run out of retries.
    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        let is_first_loss = self.lost_before.insert(worker);
        self.forget(|it| {
            it.worker == worker
                && (is_first_loss || matches!(it.cause, FailureCause::RunLost | FailureCause::Unsuitable(_)))
        });
    }

    fn forget(&mut self, is_explained: impl Fn(&TaskFailure) -> bool) {
        self.failures.retain(|_, failures| {
            failures.retain(|failure| !is_explained(failure));
            !failures.is_empty()
        });
    }
}
