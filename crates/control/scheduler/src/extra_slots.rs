//! Extra slots, in which a worker recomputes lost runs beside the readers that wait for them.
//!
//! A waiting reader needs its memory but hardly its core. So a worker that has much memory for runs borrows some of that for
//! another task, and the reader keeps its progress. The loan evicts runs to the disk, so a reader that has done less than that
//! costs is [preempted](crate::preemption) instead.

use std::time::Duration;

use tidewater_memory::WorkerBudget;

use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};

/// The rate at which a worker is assumed to evict runs.
const EVICTED_BYTES_PER_S: f64 = 250e6;

/// How many extra slots a worker has, and what it costs to fill them.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExtraSlots {
    pub count: u32,
    eviction_time: Duration,
}

impl ExtraSlots {
    /// They take at most half of the runs' memory, since the rest may be indexes.
    pub fn of(budget: &WorkerBudget) -> Self {
        let count = (budget.runs.0 / 2 / budget.task.0).min(budget.slots.into());
        let eviction_time = Duration::from_secs_f64((count * budget.task.0) as f64 / EVICTED_BYTES_PER_S);
        Self { count: count as u32, eviction_time }
    }
}

/// Returns the readers on a worker for each of which it may fill an extra slot.
fn paused_readers(execution: &Execution, worker: WorkerIdx, now: Duration) -> impl Iterator<Item = TaskId> {
    let ExtraSlots { count, eviction_time } = execution.workers[worker].extra_slots;
    let is_worth_keeping = move |&task: &TaskId| {
        let attempt = execution.attempts.get(task, worker);
        attempt.is_waiting() && !attempt.is_extra && attempt.time_worked(now) >= eviction_time
    };
    let tasks = execution.attempts.tasks_on(worker).filter(is_worth_keeping);
    tasks.take(if execution.workers[worker].is_usable() { count as usize } else { 0 })
}

/// Returns how many more attempts a worker may start in extra slots.
pub fn free(execution: &Execution, worker: WorkerIdx, now: Duration) -> usize {
    paused_readers(execution, worker, now).count().saturating_sub(execution.attempts.extras_on(worker))
}

/// Whether a ready task can count on this worker's extra slots. Some tasks go only to idle workers, so after a refusal it cannot.
pub fn are_dependable(execution: &Execution, worker: WorkerIdx) -> bool {
    execution.workers[worker].extra_refused_at != Some(execution.worker_changes)
}

/// Whether an extra slot stands in for this reader's, so that preempting it would gain nothing.
pub fn stands_in_for(execution: &Execution, task: TaskId, worker: WorkerIdx, now: Duration) -> bool {
    are_dependable(execution, worker) && paused_readers(execution, worker, now).any(|it| it == task)
}
