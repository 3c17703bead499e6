//! Judges the commits that a Delta table has had since a statement began.

use delta_kernel::snapshot::SnapshotRef;
use serde_json::Value;
use tidewater_types::{Cause, Failure};

use super::partition_set::PartitionSet;
use super::read::actions_of;
use super::{DeltaCommit, DeltaWriter};
use crate::commit::TableHistory;

impl DeltaWriter {
    /// Moves on to the latest version, unless that would hide a conflict with any commit but the one with this id.
    pub fn after_own_commit(self, id: &str) -> Result<Self, Failure> {
        let latest = self.reopened()?;
        let is_harmless = |version: i64| {
            actions_of(&self.table, version as u64).any(|action| action["txn"]["appId"] == id)
                || !self.removes_files && latest.is_passable_append(version as u64)
        };
        let can_move =
            !self.is_replaced_by(&latest) && (self.next_version()..latest.next_version()).all(is_harmless);
        Ok(if can_move { latest } else { self })
    }

    /// Whether a statement that has read an earlier version may commit after this one.
    pub(super) fn is_passable_append(&self, version: u64) -> bool {
        let level =
            self.snapshot.as_ref().and_then(|it| it.metadata_configuration().get("delta.isolationLevel"));
        let mut is_blind = false;
        for action in actions_of(&self.table, version) {
            if ["remove", "metaData", "protocol"].iter().any(|kind| action.get(kind).is_some()) {
                return false;
            }
            is_blind |= is_blind_append(&action["commitInfo"]);
        }
        is_blind && !level.is_some_and(|level| level.eq_ignore_ascii_case("Serializable"))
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
            let actions = Vec::from_iter(actions_of(&self.table, version));
            let time_ms = actions.iter().find_map(|action| action["commitInfo"]["timestamp"].as_u64());
            if actions.is_empty() || time_ms.is_some_and(|time_ms| time_ms < submitted_ms) {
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
