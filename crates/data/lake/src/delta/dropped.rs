//! A dropped Delta table is one that a commit has emptied and marked.
//!
//! It stays dropped until CREATE or RESTORE removes the mark. Other engines see an empty table, and keep the mark in their commits.
//! If one of them adds rows, the table is in use again, since hiding it would lose those.

use delta_kernel::scan::StatsOptions;
use delta_kernel::snapshot::SnapshotRef;
use tidewater_types::Failure;

use super::DeltaWriter;
use super::engine::DeltaEngine;

/// The property that marks the table. Its value is the version that has set it.
pub(super) const DROPPED: &str = "tidewater.droppedInVersion";

impl DeltaEngine {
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
                if action.get("add").is_some() {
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

    pub(super) fn check_not_dropped(&self) -> Result<(), Failure> {
        match self.is_dropped {
            true => Err(self.refuse("has been dropped: create it again with CREATE TABLE, or use RESTORE")),
            false => Ok(()),
        }
    }
}
