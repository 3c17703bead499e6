//! Limiting the damage that one task can do to the workers that run it.
//!
//! The caller decides when a task has crashed too many workers, from the replicated log. This module
//! only decides where and when such a task runs again:
//!
//! - A task that is known to have crashed a worker goes to a different one. Otherwise one faulty machine
//!   could not be told from one faulty task. The job starts no new task until it has ended, or a job
//!   whose every task is at fault would crash a worker with each of them before it repeated any.
//! - A worker that disappears is no evidence against its tasks, so that never fails a job. But a task
//!   that has been running on several workers that disappeared and have not come back waits, with
//!   exponential backoff. That gives their supervisors time to restart them, so that they can say what
//!   happened, and it limits how many workers the task can take down if they never do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_model::TaskKey;

use crate::execution::Execution;
use crate::graph::{TaskId, TaskState};
use crate::retry::RetryTracker;
use crate::workers::WorkerIdx;

/// The wait after a task's second lost worker. It doubles with each further one.
const MIN_BACKOFF: Duration = Duration::from_secs(5);
/// Time for the crash report of a worker that has just come back to reach the log.
const CRASH_REPORT_DELAY: Duration = Duration::from_millis(500);
/// A live worker is heard from more often than this. An attempt that was handed out later than this
/// after the worker's last message went to a worker that was already gone.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(600);

#[derive(Debug, Default)]
pub struct CrashTracker {
    /// The workers that reported a crash while they ran each task.
    crashed: BTreeMap<TaskKey, BTreeSet<WorkerIdx>>,
    /// Those of the tasks above that have not succeeded since.
    suspects: BTreeSet<TaskKey>,
    /// Whether a suspect is running or waiting for a worker, as of the last tick or crash.
    is_retrying_suspect: bool,
    unexplained: BTreeMap<TaskId, UnexplainedLosses>,
}

/// The workers that disappeared while they ran one task, and have not come back.
#[derive(Debug, Default)]
struct UnexplainedLosses {
    workers: BTreeSet<WorkerIdx>,
    backoff_until: Duration,
}

impl CrashTracker {
    pub fn has_crashed(&self, key: TaskKey, worker: WorkerIdx) -> bool {
        self.crashed.get(&key).is_some_and(|workers| workers.contains(&worker))
    }

    pub fn allows_new_tasks(&self) -> bool {
        !self.is_retrying_suspect
    }

    /// Returns whether the crash is news.
    pub fn record_crash(&mut self, key: TaskKey, worker: WorkerIdx) -> bool {
        let is_new = self.crashed.entry(key).or_default().insert(worker);
        if is_new {
            self.suspects.insert(key);
        }
        is_new
    }

    pub fn task_succeeded(&mut self, task: TaskId, key: TaskKey) {
        self.suspects.remove(&key);
        self.unexplained.remove(&task);
    }

    /// Turns each ready task that has crashed a worker into a retry. Returns whether any task ever has.
    pub fn hold_suspects(
        &mut self,
        execution: &mut Execution,
        retries: &mut RetryTracker,
        now: Duration,
    ) -> bool {
        let suspects: Vec<_> =
            self.suspects.iter().flat_map(|&key| execution.graph.tasks_with_key(key)).collect();
        self.is_retrying_suspect = suspects.iter().any(|&task| execution.graph.state(task).has_its_inputs());
        for task in suspects {
            if execution.graph.state(task) == TaskState::Ready {
                retries.hold(execution, task, now);
            }
        }
        !self.crashed.is_empty()
    }

    /// The time until which a chosen task must be held instead, if it may not start on this worker now.
    pub fn deferral(
        &self,
        execution: &Execution,
        task: TaskId,
        worker: WorkerIdx,
        now: Duration,
    ) -> Option<Duration> {
        let key = execution.graph.key_of(task);
        let has_crashed = |worker| self.has_crashed(key, worker);
        let must_move = has_crashed(worker) && !execution.workers.usable().all(has_crashed);
        let backoff_until = self.unexplained.get(&task).map_or(Duration::ZERO, |it| it.backoff_until);
        (must_move || now < backoff_until).then_some(now.max(backoff_until))
    }

    pub fn worker_fell_silent(
        &mut self,
        execution: &Execution,
        worker: WorkerIdx,
        last_heard: Duration,
        now: Duration,
    ) {
        for &(_, task) in &execution.workers[worker].attempts {
            let attempt = execution.attempt(task, worker);
            if !attempt.is_queued && attempt.started <= last_heard + MAX_HEARTBEAT_GAP {
                self.record_loss(task, execution.graph.key_of(task), worker, now);
            }
        }
    }

    fn record_loss(&mut self, task: TaskId, key: TaskKey, worker: WorkerIdx, now: Duration) {
        let losses = self.unexplained.entry(task).or_default();
        if !losses.workers.insert(worker) {
            return;
        }
        let count =
            self.crashed.get(&key).map_or(losses.workers.len(), |it| it.union(&losses.workers).count());
        if let Some(doublings) = count.checked_sub(2) {
            losses.backoff_until = now + MIN_BACKOFF * (1 << doublings.min(16));
        }
    }

    /// Cuts short the backoff of the tasks that were waiting for this worker to come back.
    pub fn worker_returned(&mut self, retries: &mut RetryTracker, worker: WorkerIdx, now: Duration) {
        let soon = now + CRASH_REPORT_DELAY;
        for (&task, losses) in &mut self.unexplained {
            if losses.workers.remove(&worker) && losses.workers.len() < 2 && losses.backoff_until > soon {
                losses.backoff_until = soon;
                retries.retry_at(soon, task);
            }
        }
    }
}
