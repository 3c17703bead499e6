//! Lets a result that is delivered late replace partitions only if no commit has changed them since its request began.
//!
//! Equal files would not show that, since a RESTORE brings back the very files that the request saw. So the commits in between are read.

use delta_kernel::snapshot::SnapshotRef;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::partition_set::PartitionSet;
use super::read::uuid_of;
use super::{DeltaCommit, DeltaWriter};

/// One version of one table. A cluster stores this, so its layout never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableState {
    uuid: String,
    version: u64,
    /// Of that version's commit, if the log has it. If the last commits are deleted, others get their numbers.
    digest: Option<u64>,
}

pub struct LateDelivery {
    /// The table as the request first saw it. Without this, no commit may ever have had the partitions.
    pub since: Option<TableState>,
    pub refusal: Failure,
}

impl DeltaWriter {
    /// Returns `None` if there is no table.
    pub fn latest_state(&self) -> Result<Option<TableState>, Failure> {
        self.table.latest_snapshot()?.map(|latest| self.state_at(&latest, latest.version())).transpose()
    }

    fn state_at(&self, latest: &SnapshotRef, version: u64) -> Result<TableState, Failure> {
        let add = |digest, action: Result<Value, Failure>| {
            Ok(xxh3_64_with_seed(identity_of(&action?).as_bytes(), digest))
        };
        let digest = self.table.actions_if_kept(version)?.map(|mut it| it.try_fold(0, add));
        Ok(TableState {
            uuid: uuid_of(latest),
            version,
            digest: digest.transpose().map_err(|it: Failure| it)?,
        })
    }

    /// `self` is the table's latest version. `has_files` says whether that has any in the commit's partitions.
    pub(super) fn check_late_delivery(&self, commit: &DeltaCommit, has_files: bool) -> Result<(), Failure> {
        let Some(LateDelivery { since, refusal }) = commit.late.as_ref().filter(|_| !commit.files.is_empty())
        else {
            return Ok(());
        };
        let is_unchanged = match (since, &self.snapshot) {
            (_, None) => since.is_none(),
            (None, Some(latest)) => !has_files && self.has_spared(latest, 0, commit)?,
            (Some(first), Some(latest)) => {
                first.version <= latest.version()
                    && *first == self.state_at(latest, first.version)?
                    && self.has_spared(latest, first.version + 1, commit)?
            }
        };
        if is_unchanged { Ok(()) } else { Err(refusal.clone()) }
    }

    /// Whether the log shows that no version from `first` on has changed the rows of the commit's partitions.
    fn has_spared(&self, latest: &SnapshotRef, first: u64, commit: &DeltaCommit) -> Result<bool, Failure> {
        let failure = |error| self.table.failure(error);
        let replaced = PartitionSet::of_commit(latest, commit).map_err(failure)?;
        let is_replaced = |file: &Value| {
            // A removal need not name its partition.
            let Some(values) = file["partitionValues"].as_object().filter(|it| !it.is_empty()) else {
                return Ok(true);
            };
            let values =
                values.iter().filter_map(|(name, value)| Some((name.clone(), value.as_str()?.to_owned())));
            replaced.contains(&values.collect()).map_err(failure)
        };
        for version in first..=latest.version() {
            let Some(actions) = self.table.actions_if_kept(version)? else { return Ok(false) };
            for action in actions {
                let action = action?;
                let file = action.get("add").or(action.get("remove")).filter(|it| it["dataChange"] != false);
                // These keep the table's id, and yet make it another table.
                let operation = action["commitInfo"]["operation"].as_str().unwrap_or_default();
                let is_redefined = operation.contains("REPLACE") || operation == "DROP TABLE";
                if is_redefined && first > 0 || file.map_or(Ok(false), is_replaced)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

/// What tells a commit from another with its number. It leaves out whatever a later release could parse or print in another way.
fn identity_of(action: &Value) -> String {
    let texts = [
        &action["add"]["path"],
        &action["remove"]["path"],
        &action["txn"]["appId"],
        &action["commitInfo"]["txnId"],
    ];
    texts.map(|it| it.as_str().unwrap_or_default()).join("\n")
        + &action["commitInfo"]["timestamp"].as_i64().unwrap_or_default().to_string()
}
