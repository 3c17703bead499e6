//! Judges the commits that a Delta table has had since a statement began.

use serde_json::Value;
use tidewater_types::Failure;

use super::DeltaWriter;
use crate::commit::TableHistory;

impl DeltaWriter {
    /// Moves on to the latest version, unless that would hide a conflict with any commit but the one with this id.
    pub fn after_own_commit(self, id: &str) -> Result<Self, Failure> {
        let latest = self.reopened()?;
        if self.is_replaced_by(&latest) {
            return Ok(self);
        }
        for version in self.next_version() as u64..latest.next_version() as u64 {
            let is_own = self.table.find_action(version, |action| action["txn"]["appId"] == id)?.is_some();
            if !is_own && !latest.is_passable(version, !self.removes_files)? {
                return Ok(self);
            }
        }
        Ok(latest)
    }

    /// Whether a statement that has read an earlier version may commit after this one. Any may if this one changes nothing, as
    /// those of VACUUM do not.
    pub(super) fn is_passable(&self, version: u64, passes_appends: bool) -> Result<bool, Failure> {
        let Some(actions) = self.table.actions_if_kept(version)? else { return Ok(false) };
        let level =
            self.snapshot.as_ref().and_then(|it| it.metadata_configuration().get("delta.isolationLevel"));
        let is_serializable = level.is_some_and(|level| level.eq_ignore_ascii_case("Serializable"));
        let mut is_blind = false;
        let mut has_files = false;
        for action in actions {
            let action = action?;
            if ["remove", "metaData", "protocol"].iter().any(|kind| action.get(kind).is_some()) {
                return Ok(false);
            }
            is_blind |= is_blind_append(&action["commitInfo"]);
            has_files |= action.get("add").is_some();
        }
        Ok(!has_files || passes_appends && is_blind && !is_serializable)
    }

    /// Whether this version gives the table a new definition without keeping its rows, even if it had none to remove.
    pub(super) fn may_replace_table(&self, version: u64) -> Result<bool, Failure> {
        let Some(actions) = self.table.actions_if_kept(version)? else { return Ok(true) };
        let (mut redefines, mut empties) = (false, false);
        for action in actions {
            let action = action?;
            let info = &action["commitInfo"];
            let operation = info["operation"].as_str().unwrap_or_default();
            redefines |= action.get("metaData").is_some();
            empties |= action.get("remove").is_some()
                || info["operationParameters"]["mode"] == "Overwrite"
                || operation != "REPLACE COLUMNS"
                    && ["CREATE", "REPLACE", "RESTORE", "CLONE"].iter().any(|it| operation.starts_with(it));
        }
        Ok(redefines && empties)
    }
}

/// delta-rs does not say whether an append is blind. Its appends take their rows from outside the table.
fn is_blind_append(commit_info: &Value) -> bool {
    commit_info["isBlindAppend"].as_bool().unwrap_or(commit_info["operationParameters"]["mode"] == "Append")
}
