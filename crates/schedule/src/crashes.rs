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

use tidewater_model::{StageId, TaskKey, WorkerId};

use crate::Schedule;
use crate::stage::{State, TaskId};
use crate::workers::Who;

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
    crashed: BTreeMap<TaskKey, BTreeSet<Who>>,
    /// Those of the tasks above that have not succeeded since.
    suspects: BTreeSet<TaskKey>,
    /// Whether a suspect is running or waiting for a worker, as of the last tick or crash.
    is_retrying_suspect: bool,
    unexplained: BTreeMap<TaskId, UnexplainedLosses>,
}

/// The workers that disappeared while they ran one task, and have not come back.
#[derive(Debug, Default)]
struct UnexplainedLosses {
    workers: BTreeSet<Who>,
    backoff_until: Duration,
}

impl CrashTracker {
    pub fn has_crashed(&self, key: TaskKey, worker: Who) -> bool {
        self.crashed.get(&key).is_some_and(|workers| workers.contains(&worker))
    }

    pub fn allows_new_tasks(&self) -> bool {
        !self.is_retrying_suspect
    }

    pub fn task_succeeded(&mut self, task: TaskId, key: TaskKey) {
        self.suspects.remove(&key);
        self.unexplained.remove(&task);
    }

    fn backoff_until(&self, task: TaskId) -> Duration {
        self.unexplained.get(&task).map_or(Duration::ZERO, |losses| losses.backoff_until)
    }

    fn record_loss(&mut self, task: TaskId, key: TaskKey, worker: Who, now: Duration) {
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

    /// Returns the tasks whose backoff has been cut short, with the time at which each now ends.
    fn record_return(&mut self, worker: Who, now: Duration) -> Vec<(Duration, TaskId)> {
        let soon = now + CRASH_REPORT_DELAY;
        let mut released = Vec::new();
        for (&task, losses) in &mut self.unexplained {
            if losses.workers.remove(&worker) && losses.workers.len() < 2 && losses.backoff_until > soon {
                losses.backoff_until = soon;
                released.push((soon, task));
            }
        }
        released
    }
}

impl Schedule {
    /// A worker has reported that it crashed while it ran this task. Running attempts at the task are
    /// started again, so that the caller can isolate them. Repeats are safe.
    pub fn task_crashed(&mut self, key: TaskKey, worker: WorkerId, now: Duration) {
        let Some(who) = self.heed(worker) else { return };
        if !self.crashes.crashed.entry(key).or_default().insert(who) {
            return;
        }
        self.crashes.suspects.insert(key);
        for task in self.tasks_with_key(key) {
            self.cancel_all(task, now);
            self.restart_if_stopped(task, now);
        }
        self.retry_suspects_first(now);
    }

    /// Takes each ready task that has crashed a worker out of its queue, and assigns it like a retry.
    pub(crate) fn retry_suspects_first(&mut self, now: Duration) {
        if !self.started || self.crashes.crashed.is_empty() {
            return;
        }
        let suspects: Vec<_> =
            self.crashes.suspects.iter().flat_map(|&key| self.tasks_with_key(key)).collect();
        let is_runnable =
            |&task: &TaskId| matches!(self.state(task), State::Ready | State::Held | State::Running);
        self.crashes.is_retrying_suspect = suspects.iter().any(is_runnable);
        for task in suspects {
            if self.state(task) == State::Ready {
                self.stages[task.stage].set_state(task.index, State::Held);
                self.retries.insert((now, task));
            }
        }
        self.send_retries(now);
    }

    /// Call this before [`Schedule::worker_suspected`] and [`Schedule::worker_lost`], with the time of
    /// the worker's last message. Repeats are safe.
    pub fn worker_fell_silent(&mut self, worker: WorkerId, last_heard: Duration, now: Duration) {
        let Some(who) = self.heed(worker) else { return };
        for &(_, task) in &self.workers[who].attempts {
            if self.attempts[&(task, who)].was_running_by(last_heard + MAX_HEARTBEAT_GAP) {
                self.crashes.record_loss(task, self.key_of(task), who, now);
            }
        }
    }

    /// What to call the task with this key in a message.
    pub fn describe_task(&self, key: TaskKey) -> String {
        let task = self.tasks_with_key(key).first().copied();
        task.map_or_else(|| format!("a task of stage {}", key.stage.0), |task| self.describe(task))
    }

    /// One task, except in a merge stage. In the other stages a task's index is its key's position.
    fn tasks_with_key(&self, key: TaskKey) -> Vec<TaskId> {
        let number = usize::from(key.stage.0);
        let Some(stage) = self.stages.get(number) else { return Vec::new() };
        let mut candidates = stage.tasks();
        if !stage.is_merge() {
            candidates = key.position..candidates.end.min(key.position.saturating_add(1));
        }
        candidates
            .map(|index| TaskId { stage: number, index })
            .filter(|&task| self.key_of(task) == key)
            .collect()
    }

    pub(crate) fn key_of(&self, task: TaskId) -> TaskKey {
        let stage = &self.stages[task.stage];
        let position = if stage.is_map() { task.index } else { stage.ranges_of(task.index).start };
        TaskKey { stage: StageId(task.stage as u8), position }
    }

    pub(crate) fn worker_returned(&mut self, who: Who, now: Duration) {
        let released = self.crashes.record_return(who, now);
        self.retries.extend(released);
    }

    /// Sets a chosen task aside if it must wait or go to another worker, and returns whether it did.
    pub(crate) fn defer_if_risky(&mut self, task: TaskId, who: Who, now: Duration) -> bool {
        let key = self.key_of(task);
        let has_crashed = |worker| self.crashes.has_crashed(key, worker);
        let must_move = has_crashed(who) && !self.workers.usable().all(has_crashed);
        let backoff_until = self.crashes.backoff_until(task);
        if !must_move && now >= backoff_until {
            return false;
        }
        // A speculative attempt is simply not started.
        if self.state(task) != State::Running {
            self.stages[task.stage].set_state(task.index, State::Held);
            self.retries.insert((now.max(backoff_until), task));
        }
        true
    }
}
