//! Extra slots, in which a worker recomputes lost runs beside the readers that wait for them.
//!
//! A waiting reader needs its memory but hardly its core. So a worker that has much memory for runs borrows some of that for
//! another task, and the reader keeps its progress. The loan evicts runs to the disk, so a reader that has done less than that
//! costs is [preempted](crate::preemption) instead.

use std::time::Duration;

use tidewater_memory::WorkerBudget;

use crate::execution::{Execution, RunningAttempt};
use crate::ids::WorkerIdx;
use crate::workers::WorkerInfo;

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

/// Whether an attempt is a waiting reader for which its worker may fill an extra slot.
pub fn is_worth_keeping(attempt: &RunningAttempt, worker: &WorkerInfo, now: Duration) -> bool {
    attempt.is_waiting()
        && !attempt.is_extra
        && worker.is_usable()
        && attempt.time_worked(now) >= worker.extra_slots.eviction_time
}

/// Returns how many more attempts a worker may start in extra slots.
pub fn free(execution: &Execution, worker: WorkerIdx, now: Duration) -> usize {
    let info = &execution.workers[worker];
    if info.extra_slots.count == 0 || execution.runs().stale().is_empty() {
        return 0;
    }
    let attempts = execution.attempts.tasks_on(worker).map(|task| execution.attempts.get(task, worker));
    let readers = attempts.filter(|attempt| is_worth_keeping(attempt, info, now));
    readers.take(info.extra_slots.count as usize).count().saturating_sub(execution.attempts.extras_on(worker))
}

/// Returns how many extra slots a ready task can count on. Some tasks go only to idle workers, so after a refusal there are none.
pub fn dependable(execution: &Execution, worker: WorkerIdx) -> usize {
    let worker = &execution.workers[worker];
    if worker.extra_refused_at == Some(execution.worker_changes) {
        0
    } else {
        worker.extra_slots.count as usize
    }
}
