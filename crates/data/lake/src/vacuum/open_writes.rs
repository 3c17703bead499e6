//! Keeps VACUUM and a slow write apart.
//!
//! Before VACUUM deletes a file that no version has named, it makes a commit. A write that commits earlier is in its census. A write
//! that commits later has read that commit, and has checked its files afterwards, when they were too old or gone.

use std::collections::{BTreeSet, HashMap};

use tidewater_types::Failure;

use super::files;
use crate::delta::DataFile;
use crate::description::now_ms;

const HOUR_MS: i64 = 3600 * 1000;
/// A younger file that no version has named may belong to a write that is still open.
pub(super) const MIN_ORPHAN_AGE_MS: i64 = 72 * HOUR_MS;
/// The clocks of the two clients may differ by this much.
const MAX_CLOCK_ERROR_MS: i64 = HOUR_MS;

/// Refuses to commit files that VACUUM may delete, or has deleted. Their paths are relative to `root`.
pub(crate) fn check_not_abandoned(root: &str, added: &[DataFile]) -> Result<(), Failure> {
    let mut times = HashMap::new();
    for folder in BTreeSet::from_iter(added.iter().filter_map(|file| Some(file.path.split_once('/')?.0))) {
        files::list(&format!("{root}/{folder}"), &mut |file| {
            times.insert(format!("{folder}/{}", file.path), file.modified_ms);
            Ok(())
        })?;
    }
    let oldest_ms = now_ms() - MIN_ORPHAN_AGE_MS + MAX_CLOCK_ERROR_MS;
    match added.iter().find(|file| times.get(&file.path).is_none_or(|time_ms| *time_ms < oldest_ms)) {
        Some(file) => Err(Failure::data(format!(
            "the new file {root}/{} is gone, or is nearly three days old, so that VACUUM may delete it. The table was not \
             changed. If the write was not that slow, compare the clocks of this machine and of the storage",
            file.path
        ))),
        None => Ok(()),
    }
}
