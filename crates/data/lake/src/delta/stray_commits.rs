//! Notices a commit that has gone into the log of another table.
//!
//! A conditional put shows only that its version was free. If the table's folder was removed while the writer was paused, that is so in
//! the log of its successor too. No storage can make a put depend on another file, so this looks at the version before it afterwards.

use delta_kernel::FileMeta;
use delta_kernel::snapshot::SnapshotRef;
use tidewater_types::Failure;

use super::LOG_FOLDER;
use super::engine::DeltaEngine;
use super::read::uuid_of;
use crate::commit::CommitRecord;

impl DeltaEngine {
    /// Whether the commit of this version has the record.
    pub(super) fn has_recorded(&self, version: u64, record: CommitRecord) -> Result<bool, Failure> {
        for action in self.all_actions(version)? {
            let action = action?;
            if action["txn"]["appId"] == record.id && action["txn"]["version"] == record.digest {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call this once the commit after `read` has been stored. Returns why it does not count, if that can be shown.
    pub(super) fn find_stray_commit(&self, read: &SnapshotRef, record: CommitRecord) -> Option<Failure> {
        let storage = self.engine.storage_handler();
        let url_of = |name: String| self.url.join(&format!("{LOG_FOLDER}/{name}")).ok();
        let (previous, own) = (read.version(), read.version() + 1);
        let own_url = url_of(format!("{own:020}.json"))?;
        // A listing has finer times than a request for one object.
        let identity = |file: &FileMeta| (file.size, file.last_modified / 1000);
        let was = read.log_segment().listed.latest_commit_file.as_ref().map(|it| identity(&it.location));
        let is = storage.head(&url_of(format!("{previous:020}.json"))?).ok().map(|it| identity(&it));
        if is.is_some() && is == was {
            return None;
        }
        // The table may also have been moved just after the commit, and its successor may have one of its own there.
        let if_not_own = || {
            let why = format!(
                "the Delta table {} was moved or removed, and may have taken this commit with it",
                self.name
            );
            (!matches!(self.has_recorded(own, record), Ok(true))).then(|| Failure::data(why))
        };
        let advice = if is.is_some() {
            if uuid_of(&self.snapshot_at(previous).ok()?) == uuid_of(read) {
                return None;
            } else if let Some(unknown) = if_not_own() {
                return Some(unknown);
            }
            // Another writer may already have built on it, so it stays.
            format!("It is version {own} of the new table: RESTORE that to version {previous}")
        } else {
            // With nothing just before it, no engine can read the commit, and so none has built on it.
            let listed = storage.list_from(&url_of(format!("{previous:020}"))?).ok()?;
            let mut files = listed.collect::<Result<Vec<_>, _>>().ok()?;
            let name_of = |file: &FileMeta| file.location.path_segments()?.next_back().map(String::from);
            files.retain(|it| {
                name_of(it).is_some_and(|name| name.starts_with(|it: char| it.is_ascii_digit()))
            });
            let [only] = &files[..] else { return None };
            if name_of(only)? != format!("{own:020}.json") {
                return None;
            } else if let Some(unknown) = if_not_own() {
                return Some(unknown);
            }
            match storage.delete(&own_url) {
                Ok(()) => "It has been taken back".into(),
                Err(_) => format!("Delete {LOG_FOLDER}/{own:020}.json there"),
            }
        };
        Some(Failure::data(format!(
            "the Delta table {} was removed just before this commit. {advice}",
            self.name
        )))
    }
}
