//! Enforces [`SaveMode::ReplaceUnchanged`] in a cluster whose log cannot hold it yet.
//!
//! Only the leader proposes entries. So if it waits until none that may change the table is on its way, it can check
//! the condition itself, and log a plain replacement.

use std::borrow::Cow;

use tidewater_types::format::FormatVersion;
use tidewater_types::{Failure, SaveMode};

use crate::context::ControlContext;
use crate::protocol::JobSubmission;

/// Returns the mode for an entry that is proposed now, or `None` if the save must wait for earlier entries.
pub(super) fn mode_to_log(
    cx: &ControlContext,
    table: Option<&str>,
    mode: SaveMode,
) -> Result<Option<SaveMode>, Failure> {
    if !matches!(mode, SaveMode::ReplaceUnchanged(_)) || cx.consensus.cluster_version() >= FormatVersion::V11
    {
        return Ok(Some(mode));
    }
    cx.catalog.tables.check_save(table, mode)?;
    Ok((!table.is_some_and(|table| cx.has_pending_change(table))).then_some(SaveMode::Replace))
}

/// As [`mode_to_log`], for a job. One that reads its own destination gets the condition even if its client stated none.
pub(super) fn submission_to_log<'a>(
    cx: &ControlContext,
    submission: &'a JobSubmission,
) -> Result<Option<Cow<'a, JobSubmission>>, Failure> {
    let destination = &submission.plan.destination;
    let read = match destination.mode {
        SaveMode::ReplaceUnchanged(read) => Some(read),
        _ => cx.catalog.replaced_input(destination, &submission.reads),
    };
    let Some(read) = read.filter(|_| cx.consensus.cluster_version() < FormatVersion::V11) else {
        return Ok(Some(Cow::Borrowed(submission)));
    };
    let mode = mode_to_log(cx, destination.table.as_deref(), SaveMode::ReplaceUnchanged(read))?;
    Ok(mode.map(|_| Cow::Owned(submission.for_log_of_version_10(read))))
}
