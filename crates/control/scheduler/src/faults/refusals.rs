//! Telling a worker whose keys are wrong from an object store that refuses every worker for a while.
//!
//! The fault is the worker's if another has run a task that it was refused, and it is still refused afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use super::FailedAttempt;
use crate::ids::{TaskId, WorkerIdx};

/// A worker renews its keys within this time of a refusal.
const TIME_TO_RENEW: Duration = Duration::from_secs(1);

/// By stage and worker, since keys may allow the input and not the output. A success in that stage ends an entry.
#[derive(Debug, Default)]
pub struct Refusals(BTreeMap<(usize, WorkerIdx), Refused>);

#[derive(Debug)]
struct Refused {
    since: Duration,
    tasks: Vec<TaskId>,
    /// When another worker first ran one of them.
    served_at: Option<Duration>,
}

impl Refusals {
    /// Records a refusal, and returns whether its worker is to blame.
    pub fn record(&mut self, failed: &FailedAttempt, now: Duration) -> bool {
        const MAX_TASKS: usize = 16;
        let new = || Refused { since: now, tasks: Vec::new(), served_at: None };
        let refused = self.0.entry((failed.task.stage, failed.worker)).or_insert_with(new);
        refused.tasks.truncate(MAX_TASKS - 1);
        refused.tasks.insert(0, failed.task);
        now >= refused.since + TIME_TO_RENEW && refused.served_at.is_some_and(|at| failed.started >= at)
    }

    pub fn task_accepted(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        self.0.remove(&(task.stage, worker));
        let of_stage = self.0.range_mut((task.stage, 0)..(task.stage + 1, 0)).map(|(_, refused)| refused);
        of_stage.filter(|it| it.tasks.contains(&task)).for_each(|it| _ = it.served_at.get_or_insert(now));
    }

    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        self.0.retain(|&(_, other), _| other != worker);
    }
}
