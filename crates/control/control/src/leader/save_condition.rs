//! Enforces [`SaveMode::ReplaceUnchanged`] in a cluster whose log cannot hold it yet.
//!
//! Only the leader proposes entries. So if it waits until none that may change the table is on its way, it can check
//! the condition itself, and log a plain replacement.

use tidewater_types::format::FormatVersion;
use tidewater_types::{Failure, SaveMode};

use crate::context::ControlContext;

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
