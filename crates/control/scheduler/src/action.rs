//! What the scheduler asks its caller to do.

use std::sync::Arc;

use tidewater_types::{AttemptId, RunRedirect, WorkerId};

/// An action that the caller must carry out for the scheduler.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchedulerAction {
    /// This worker was refused a task, and may now get one: call [`JobScheduler::next_task`](crate::JobScheduler::next_task) again.
    Wake(WorkerId),
    /// Cancel this attempt. The scheduler has already forgotten it, so its end need not be reported.
    Cancel(WorkerId, AttemptId),
    /// Tell this attempt which recomputed runs replace its lost input. An empty list is sent first, at the
    /// time of the loss, and tells the attempt to wait for the replacements.
    Redirect(WorkerId, AttemptId, Arc<[RunRedirect]>),
    /// Delete this attempt's run and the record of it. This action never names a file of the result.
    DropRun(WorkerId, AttemptId),
    /// Have the worker read all its runs of the job, and then call [`crate::JobScheduler::runs_checked`].
    CheckRuns(WorkerId),
}
