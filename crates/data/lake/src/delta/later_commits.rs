//! Judges the commits that a Delta table has had since a statement began.

use delta_kernel::snapshot::SnapshotRef;
use serde_json::Value;
use tidewater_types::{Cause, Failure};

use super::partition_set::PartitionSet;
use super::{DeltaCommit, DeltaWriter};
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

    /// A deletion of whole files or a RESTORE leaves no newer file, so only the log shows that a late result would undo it.
    pub(super) fn check_no_change_since(
        &self,
        latest: &SnapshotRef,
        commit: &DeltaCommit,
    ) -> Result<(), Failure> {
        let Some(submitted_ms) = commit.submitted_ms else { return Ok(()) };
        let failure = |error| self.table.failure(error);
        let replaced = PartitionSet::of_commit(latest, commit).map_err(failure)?;
        let partition_of = |file: &Value| {
            let values = file["partitionValues"].as_object()?.iter();
            Some(
                values.filter_map(|(name, value)| Some((name.clone(), value.as_str()?.to_owned()))).collect(),
            )
        };
        for version in (0..=latest.version()).rev() {
            let Some(actions) = self.table.actions_if_kept(version)? else { break };
            let actions = actions.collect::<Result<Vec<_>, _>>()?;
            let time_ms = actions.iter().find_map(|action| action["commitInfo"]["timestamp"].as_u64());
            if time_ms.is_some_and(|time_ms| time_ms < submitted_ms) {
                break;
            }
            let files =
                |kind| actions.iter().map(move |action| &action[kind]).filter(|it| it["dataChange"] == true);
            let is_own_write = |action: &Value| {
                action["commitInfo"]["engineInfo"].as_str().is_some_and(|it| it.starts_with("Tidewater/"))
                    && action["commitInfo"]["operation"] != "RESTORE"
            };
            // The files that Tidewater writes have the time of their commit. Restored ones, or another engine's, may be old.
            let (dated, undated): (Vec<_>, Vec<_>) = match actions.iter().any(is_own_write) {
                true => (files("add").collect(), Vec::new()),
                false => (Vec::new(), files("add").collect()),
            };
            let mut rewritten = PartitionSet::new(latest, commit.layout);
            dated
                .into_iter()
                .filter_map(partition_of)
                .try_for_each(|it| rewritten.insert(&it))
                .map_err(failure)?;
            for file in files("remove").chain(undated) {
                let is_undone = match partition_of(file) {
                    Some(it) => {
                        replaced.contains(&it).map_err(failure)?
                            && !rewritten.contains(&it).map_err(failure)?
                    }
                    None => true,
                };
                if is_undone {
                    return Err(self.refuse(&format!(
                        "has been changed since this job began, in version {version}, and the job's result could undo that, \
                         so nothing was written. Only if it should, use a new request id"
                    )).because(Cause::Undeliverable));
                }
            }
        }
        Ok(())
    }
}

/// delta-rs does not say whether an append is blind. Its appends take their rows from outside the table.
fn is_blind_append(commit_info: &Value) -> bool {
    commit_info["isBlindAppend"].as_bool().unwrap_or(commit_info["operationParameters"]["mode"] == "Append")
}
