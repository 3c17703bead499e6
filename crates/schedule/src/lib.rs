//! One job's task graph, as the leader keeps it. No I/O and no clock: `now` is always given.
#![allow(unused_variables, dead_code)]

mod placement;

use std::sync::Arc;
use std::time::Duration;

pub use placement::Placement;
use tidewater_model::{
    AttemptId, Failure, FileId, JobId, JobPlan, JobReport, Manifest, Member, Receipt, Sealed, Task,
    TaskError, WorkerId,
};

/// Something for the caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// This worker was refused a task, and may now have one: ask again.
    Wake(WorkerId),
    /// Stop this attempt. It has already been written off, and its end need not be reported.
    Cancel(WorkerId, AttemptId),
    /// Delete this attempt's run, and forget its sealed work.
    Drop(WorkerId, AttemptId),
}

/// A job whose coverage adds up, ready to commit.
#[derive(Clone, Debug, PartialEq)]
pub struct Finished {
    pub manifest: Manifest,
    pub receipt: Receipt,
}

pub struct Schedule {}

impl Schedule {
    /// `members` are the workers that are up.
    pub fn new<'a>(
        job: JobId,
        term: u32,
        plan: Arc<JobPlan>,
        members: impl IntoIterator<Item = &'a Member>,
        now: Duration,
    ) -> Self {
        Self {}
    }

    /// The longest that a job of this plan runs under one leader before it is failed.
    pub fn time_bound(&self) -> Duration {
        Duration::MAX
    }

    /// Keeps work that was sealed under an earlier leader.
    pub fn adopt(&mut self, worker: WorkerId, sealed: Sealed, now: Duration) {}

    /// A task for a worker. `queued` says that its slots are all busy, so that the task would wait.
    pub fn next_task(&mut self, worker: WorkerId, queued: bool, now: Duration) -> Option<Task> {
        None
    }

    pub fn sealed(&mut self, worker: WorkerId, sealed: Sealed, now: Duration) {}

    pub fn failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {}

    /// A worker has joined, or come back with no runs.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {}

    /// A worker takes no new tasks or copies, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {}

    /// A worker is dead or has restarted: its attempts and runs are gone.
    pub fn worker_lost(&mut self, worker: WorkerId, now: Duration) {}

    /// Whether a worker still runs an attempt or holds a run that the job may need.
    pub fn uses(&self, worker: WorkerId) -> bool {
        false
    }

    /// Repair has changed who holds a file of the input.
    pub fn file_moved(&mut self, file: FileId, holders: &[WorkerId], now: Duration) {}

    /// Checks deadlines and looks for stragglers. Call it about every 100 ms.
    pub fn tick(&mut self, now: Duration) {}

    pub fn poll_order(&mut self) -> Option<Order> {
        None
    }

    /// From 0 to 1, never falling.
    pub fn progress(&self) -> f64 {
        0.0
    }

    /// All but `error`, `state`, `seconds` and the workers' `peak_rss_bytes`.
    pub fn report(&self) -> JobReport {
        JobReport::default()
    }

    pub fn outcome(&self) -> Option<&Result<Finished, Failure>> {
        None
    }
}
