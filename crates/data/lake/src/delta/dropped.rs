//! A dropped Delta table is one that a commit has emptied and marked.
//!
//! It stays dropped until CREATE or RESTORE removes the mark. Other engines see an empty table, and keep the mark in their commits.
//! If one of them adds rows, the table is in use again, since hiding it would lose those. The commits that show this
//! are cleaned up in time, so our next commit removes the mark. If they go first, nothing shows whether the table is in use, and
//! only CREATE OR REPLACE may take its place.

use std::collections::BTreeSet;
use std::sync::Arc;

use delta_kernel::KernelResult;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::scan::StatsOptions;
use delta_kernel::schema::{DataType, StructField, StructType};
use delta_kernel::snapshot::SnapshotRef;
use tidewater_types::Failure;

use super::DeltaWriter;
use super::definition::Definition;
use super::engine::DeltaEngine;
use super::redefine::as_json;
use super::vacuum::FENCE_ID;

/// The property that marks the table. Its value is the version that has set it.
pub(super) const DROPPED: &str = "tidewater.droppedInVersion";
/// Spark has this version for a transaction id that it has never seen.
pub(super) const NO_TRANSACTION: i64 = -1;

/// For a commit to a table that is not dropped. If that still has the mark, returns its definition without it.
pub(super) fn without_stale_mark(snapshot: &SnapshotRef) -> Option<Definition> {
    snapshot.metadata_configuration().contains_key(DROPPED).then(|| Definition::of(snapshot))
}

impl DeltaEngine {
    /// Returns the transaction ids of other engines. Their loaders skip each batch up to the recorded number, so a new table must
    /// not inherit those. Ours name single requests, which must never run again.
    pub(super) fn transactions_of_others(&self, snapshot: &SnapshotRef) -> KernelResult<BTreeSet<String>> {
        let action = StructType::try_new([StructField::nullable("appId", DataType::STRING)])?;
        let schema = Arc::new(StructType::try_new([StructField::nullable("txn", action)])?);
        let mut ids = BTreeSet::new();
        for batch in snapshot.log_segment().read_actions(&*self.engine, schema)? {
            let actions = as_json(&batch?.actions.try_into_record_batch()?)?;
            let all = actions.iter().filter_map(|action| action["txn"]["appId"].as_str());
            let is_ours = |id: &str| id.starts_with("Tidewater ") || id.starts_with(FENCE_ID);
            ids.extend(all.filter(|id| !is_ours(id)).map(String::from));
        }
        Ok(ids)
    }

    pub(super) fn is_dropped(&self, snapshot: &SnapshotRef) -> Result<bool, Failure> {
        let Some(mark) = snapshot.metadata_configuration().get(DROPPED) else { return Ok(false) };
        let Some(marked) = mark.parse().ok().filter(|it| *it <= snapshot.version()) else { return Ok(false) };
        if self.has_files(snapshot)? {
            return Ok(false);
        }
        let mut is_own_mark = false;
        for version in (marked..=snapshot.version()).rev() {
            let Some(actions) = self.actions_if_kept(version)? else { return Ok(true) };
            for action in actions {
                let action = action?;
                // The commit that added a removed file may be gone.
                if action.get("add").is_some() || version > marked && action.get("remove").is_some() {
                    return Ok(false);
                }
                // A clone has the properties of its source, whose versions are not its own.
                is_own_mark |= version == marked && action["metaData"]["configuration"][DROPPED] == **mark;
            }
        }
        Ok(is_own_mark)
    }

    fn has_files(&self, snapshot: &SnapshotRef) -> Result<bool, Failure> {
        let find = || {
            let scan =
                snapshot.clone().scan_builder().with_stats(StatsOptions::none()).without_row_transforms();
            for batch in scan.build()?.scan_metadata(&*self.engine)? {
                if batch?.visit_scan_files(false, |found, _| *found = true)? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        find().map_err(|error| self.failure(error))
    }
}

impl DeltaWriter {
    pub fn is_dropped(&self) -> bool {
        self.is_dropped
    }

    /// Refuses to take a table for dropped, and so to discard its columns and settings, if it may have been in use since.
    pub fn check_unused_since_drop(&self) -> Result<(), Failure> {
        let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.is_dropped) else { return Ok(()) };
        let marked: u64 = snapshot.metadata_configuration()[DROPPED].parse().expect("it is dropped");
        for version in marked + 1..=snapshot.version() {
            if self.table.actions_if_kept(version)?.is_none() {
                return Err(self.refuse(&format!(
                    "was dropped in version {marked}, but its log no longer shows whether other engines have used it since. To \
                     discard its columns and settings, use CREATE OR REPLACE TABLE. To keep them, unset {DROPPED} in another engine"
                )));
            }
        }
        Ok(())
    }

    pub(super) fn check_not_dropped(&self) -> Result<(), Failure> {
        match self.is_dropped {
            true => Err(self.refuse("has been dropped: create it again with CREATE TABLE, or use RESTORE")),
            false => Ok(()),
        }
    }
}
