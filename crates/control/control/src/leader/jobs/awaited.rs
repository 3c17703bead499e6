//! The absent members that a job expects back.

use std::time::Duration;

use tidewater_types::{FileId, JobId, WorkerId};

use super::running::RunningJob;
use crate::context::ControlContext;
use crate::leader::sessions::{Session, Sessions};

/// A job waits for a member until that has been away for this long.
const MAX_ABSENCE: Duration = Duration::from_secs(90);

/// Returns the members that are silent, or have only just gone away and are not yet back with their runs.
pub(super) fn recently_absent(cx: &ControlContext, sessions: &Sessions) -> Vec<WorkerId> {
    let members = cx.catalog.members.iter().map(|member| member.id);
    members.filter(|&id| sessions.suspects.contains(id) || has_just_gone(cx, sessions, id)).collect()
}

/// Each leader times an absence anew, so the job's own record of the loss limits the wait too.
pub(super) fn is_expected(
    cx: &ControlContext,
    sessions: &Sessions,
    id: JobId,
    job: &RunningJob,
    absent: WorkerId,
) -> bool {
    sessions.suspects.contains(absent)
        || cx.age(id).as_secs_f64() < job.latest_loss_s(absent) + MAX_ABSENCE.as_secs_f64()
}

/// Whether a holder of this input file has only just gone away.
pub(super) fn is_holder_expected(
    cx: &ControlContext,
    sessions: &Sessions,
    id: JobId,
    job: &RunningJob,
    file: FileId,
) -> bool {
    let is_expected =
        |holder| has_just_gone(cx, sessions, holder) && is_expected(cx, sessions, id, job, holder);
    let versions = cx.open_job(id).into_iter().flat_map(|open| open.job.reads.iter().flatten());
    let mut files = versions.flat_map(|&version| cx.catalog.tables.files_of(version));
    files.find(|it| it.id == file).is_some_and(|it| it.holders().any(is_expected))
}

fn has_just_gone(cx: &ControlContext, sessions: &Sessions, member: WorkerId) -> bool {
    !sessions.get(member).is_some_and(Session::is_ready)
        && sessions.liveness.down_since(member).is_none_or(|since| cx.uptime < since + MAX_ABSENCE)
}
