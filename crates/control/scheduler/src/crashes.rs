//! Crash tracking. A task that has crashed on two workers fails its job.
//!
//! It makes no difference whether the task took down its executor or the whole worker. One crash may be the
//! machine's fault, for example bad memory, so the task is retried on another worker, ahead of other tasks.
//! A worker that merely disappears is no evidence against its tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{Failure, TaskKey, WorkerId};

use crate::execution::Execution;
use crate::graph::TaskState;

const MAX_CRASHED_WORKERS: usize = 2;

/// One crash of a process that was running a task.
#[derive(Clone, Debug)]
pub struct CrashRecord {
    pub worker: WorkerId,
    /// Distinguishes this crash from the worker's others, so that a repeated report counts once.
    pub id: u64,
    pub cause: Failure,
    /// Whether no other job can have caused the crash. A job fails only if at least one of its crashes is
    /// conclusive.
    pub is_conclusive: bool,
}

#[derive(Debug, Default)]
pub struct CrashTracker {
    crashes: BTreeMap<TaskKey, Vec<CrashRecord>>,
}

impl CrashTracker {
    pub fn has_crashed(&self, key: TaskKey, worker: WorkerId) -> bool {
        self.crashes.get(&key).is_some_and(|crashes| crashes.iter().any(|crash| crash.worker == worker))
    }

    /// Records a crash, and returns whether it was new.
    pub fn record(&mut self, key: TaskKey, crash: CrashRecord) -> bool {
        let crashes = self.crashes.entry(key).or_default();
        let is_new = !crashes.iter().any(|known| (known.worker, known.id) == (crash.worker, crash.id));
        crashes.extend(is_new.then_some(crash));
        is_new
    }

    pub fn retain_workers(&mut self, keep: impl Fn(WorkerId) -> bool) {
        self.crashes.values_mut().for_each(|crashes| crashes.retain(|crash| keep(crash.worker)));
    }

    /// Returns the failure that ends the job, if this task has crashed too often. In a cluster of one worker,
    /// two crashes on that worker are enough.
    pub fn failure(&self, key: TaskKey, task_name: &str, cluster_size: usize) -> Option<Failure> {
        let crashes = self.crashes.get(&key).filter(|crashes| crashes.len() >= MAX_CRASHED_WORKERS)?;
        let conclusive = crashes.iter().rfind(|crash| crash.is_conclusive)?;
        let workers: BTreeSet<_> = crashes.iter().map(|crash| crash.worker.to_string()).collect();
        let causes: BTreeSet<_> = crashes.iter().map(|crash| crash.cause.to_string()).collect();
        (workers.len() >= MAX_CRASHED_WORKERS.min(cluster_size)).then(|| {
            let workers = Vec::from_iter(workers).join(" and ");
            let causes = Vec::from_iter(causes).join(", and ");
            let count = crashes.len();
            let message =
                format!("{task_name} crashed {count} times on {workers}, and is not tried again: {causes}");
            Failure::new(conclusive.cause.kind, message)
        })
    }

    /// Turns each ready task that has crashed into a retry, which goes ahead of other tasks. Otherwise a job
    /// whose every task is at fault would crash a worker with each of them before it repeated any.
    pub fn retry_first(&self, execution: &mut Execution, now: Duration) {
        for &key in self.crashes.keys() {
            for task in execution.graph.tasks_with_key(key) {
                if execution.graph.state(task) == TaskState::Ready {
                    execution.hold(task, now);
                }
            }
        }
    }

    /// Returns whether this worker has crashed while the retry of some crashed task is still pending. Until
    /// that retry shows whether the job is at fault, the worker takes only retries. The other workers carry
    /// on.
    pub fn awaits_retry(&self, execution: &Execution, worker: WorkerId) -> bool {
        let graph = &execution.graph;
        let is_pending =
            |&key| graph.tasks_with_key(key).into_iter().any(|task| graph.state(task).is_runnable());
        self.crashes.keys().any(|&key| self.has_crashed(key, worker)) && self.crashes.keys().any(is_pending)
    }

    /// Whether a task has crashed on this worker, and some usable worker has yet to try it.
    pub fn must_move(&self, execution: &Execution, key: TaskKey, worker: WorkerId) -> bool {
        self.has_crashed(key, worker)
            && !execution.workers.usable().all(|other| self.has_crashed(key, execution.workers[other].id))
    }
}
