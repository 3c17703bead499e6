//! The one rule about crashes: a task that has crashed on two workers fails its job.
//!
//! It makes no difference whether the task took down its executor or the whole worker. One crash may be the
//! machine's fault, for example bad memory, so the task is retried on another worker, ahead of other tasks.
//! A worker that merely disappears is no evidence against its tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{Failure, TaskKey, WorkerId};

use crate::execution::Execution;
use crate::graph::TaskState;
use crate::retry::RetryTracker;

const MAX_CRASHED_WORKERS: usize = 2;

/// One crash of a process that was running a task.
#[derive(Clone, Debug)]
pub struct CrashRecord {
    pub worker: WorkerId,
    /// Tells this crash from the worker's others, so that a repeated report counts once.
    pub id: u64,
    pub cause: Failure,
    /// No other job can have caused it. At least one of the crashes that fail a job must be conclusive.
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

    /// Returns whether the crash is news.
    pub fn record(&mut self, key: TaskKey, crash: CrashRecord) -> bool {
        let crashes = self.crashes.entry(key).or_default();
        let is_new = !crashes.iter().any(|known| (known.worker, known.id) == (crash.worker, crash.id));
        crashes.extend(is_new.then_some(crash));
        is_new
    }

    pub fn retain_workers(&mut self, keep: impl Fn(WorkerId) -> bool) {
        self.crashes.values_mut().for_each(|crashes| crashes.retain(|crash| keep(crash.worker)));
    }

    /// Why the job must fail for this task, if it must. A cluster's only worker counts twice.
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
    pub fn retry_first(&self, execution: &mut Execution, retries: &mut RetryTracker, now: Duration) {
        for &key in self.crashes.keys() {
            for task in execution.graph.tasks_with_key(key) {
                if execution.graph.state(task) == TaskState::Ready {
                    retries.hold(execution, task, now);
                }
            }
        }
    }

    /// Whether this worker has crashed, and the retry of some crashed task has yet to show whether the job is at
    /// fault. It then takes only retries, while the other workers carry on.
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
