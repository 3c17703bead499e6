//! What the scheduler asks its caller to do.

use tidewater_types::{AttemptId, Redirect, StoredFile, WorkerId};

/// An action that the caller must carry out for the scheduler.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchedulerAction {
    /// This worker was refused a task, and may now get one: call [`JobScheduler::next_task`](crate::JobScheduler::next_task) again.
    Wake(WorkerId),
    /// Cancel this attempt. The scheduler has already forgotten it, so its end need not be reported.
    Cancel(WorkerId, AttemptId),
    /// Pass this notice of a loss to an attempt.
    Redirect(WorkerId, AttemptId, Redirect),
    /// Have `target` copy a run from `holder`, and then call [`crate::JobScheduler::copy_ended`].
    CopyRun { run: AttemptId, holder: WorkerId, target: WorkerId },
    /// Have a holder save its run in the spill store, and then call [`crate::JobScheduler::copy_ended`].
    SaveRun(WorkerId, AttemptId),
    /// Have the worker serve a saved run, and then call [`crate::JobScheduler::copy_ended`].
    OpenRun(WorkerId, AttemptId),
    /// Have the worker fetch a replica of this file, and then call [`crate::JobScheduler::fetch_ended`].
    FetchFile(WorkerId, Box<StoredFile>),
    /// Delete this attempt's run and the record of it. This action never names a file of the result.
    DropRun(WorkerId, AttemptId),
    /// Have the worker read all its runs of the job, and then call [`crate::JobScheduler::runs_checked`].
    CheckRuns(WorkerId),
}
