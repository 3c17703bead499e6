//! Holding a job whose task lacked memory that other jobs' plans had taken.
//!
//! Every open plan reduces every task's budget, as do the records of finished tasks, which count as plans here. The planner
//! cannot foresee a very large value, so such a failure is not final. The job starts no tasks until the other plans have
//! gone. Meanwhile queued jobs pass it. Only small plans are accepted until it has ended, because any of its other tasks
//! may need the memory too.

use std::time::Duration;

use tidewater_memory::{WorkerBudget, memory_rank};
use tidewater_types::{ByteCount, Member, TaskError, WorkerId};

use crate::context::ControlContext;

/// A smaller reduction than this fraction of a task's budget is not worth waiting for.
const MIN_REDUCTION_SHARE: u64 = 256;
/// The workers learn of a job's end a little later than the leader does.
const RELEASE_DELAY: Duration = Duration::from_secs(1);
/// This is as long as a job may be queued.
const MAX_HOLD: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Crowding {
    /// When other plans last reduced the job's budget, if they have since it started or was released.
    crowded_at: Option<Duration>,
    held_since: Option<Duration>,
    /// The length of the earlier holds.
    held_for: Duration,
    is_last_try: bool,
}

/// Returns the worker that jobs are planned for.
pub(super) fn typical_worker(cx: &ControlContext) -> Option<&Member> {
    let mut members = Vec::from_iter(cx.workers());
    members.sort_by_cached_key(|member| memory_rank(member));
    members.get(members.len() / 2).copied()
}

/// A worker with less memory than most does not fail a job, so its errors are no reason to hold one.
pub(super) fn has_typical_memory(cx: &ControlContext, worker: WorkerId) -> bool {
    cx.worker(worker).map(memory_rank) >= typical_worker(cx).map(memory_rank)
}

/// Whether a task on this worker has less memory beside `all` plans than beside its `own`.
pub(super) fn is_crowded(worker: &Member, own: ByteCount, all: ByteCount) -> bool {
    let task_with = |plans| WorkerBudget::new(worker.memory, worker.cores).reserve_for_plans(plans).task.0;
    task_with(all) < task_with(own) - task_with(own) / MIN_REDUCTION_SHARE
}

impl Crowding {
    pub fn record_crowd(&mut self, now: Duration) {
        self.crowded_at = Some(now);
    }

    pub fn is_held(&self) -> bool {
        self.held_since.is_some()
    }

    pub fn keeps_large_plans_out(&self) -> bool {
        self.is_held() || (!self.held_for.is_zero() && !self.is_last_try)
    }

    /// Whether other jobs' plans may be the cause of an error.
    pub fn may_explain(&self, error: &TaskError) -> bool {
        let lacked_memory = matches!(error, TaskError::Fatal(failure) | TaskError::Crashed(failure) if failure.is_lack_of_memory());
        lacked_memory && self.crowded_at.is_some() && !self.is_last_try
    }

    pub fn hold(&mut self, now: Duration) {
        self.held_since.get_or_insert(now);
    }

    pub fn time_held(&self, now: Duration) -> Duration {
        self.held_for + self.held_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Ends a hold if the other plans have gone, or if waiting `is_futile` or has lasted too long. Returns whether it did.
    pub fn release(&mut self, is_futile: bool, now: Duration) -> bool {
        let has_room = self.crowded_at.is_none_or(|at| now >= at + RELEASE_DELAY);
        let gives_up = self.crowded_at == Some(now) && (is_futile || self.time_held(now) >= MAX_HOLD);
        let is_over = self.is_held() && (has_room || gives_up);
        if is_over {
            *self = Self { held_for: self.time_held(now), is_last_try: gives_up, ..Self::default() };
        }
        is_over
    }
}
