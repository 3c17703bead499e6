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

    /// Call this once the commit after `read` has been stored. Returns why it does not count, unless it is shown to.
    pub(super) fn find_stray_commit(&self, read: &SnapshotRef, record: CommitRecord) -> Option<Failure> {
        self.look_for_stray_commit(read, record).unwrap_or_else(|failure| {
            Some(Failure::data(format!(
                "it was stored, but the log could not be read to confirm it: {failure}"
            )))
        })
    }

    fn look_for_stray_commit(
        &self,
        read: &SnapshotRef,
        record: CommitRecord,
    ) -> Result<Option<Failure>, Failure> {
        let storage = self.engine.storage_handler();
        let url_of =
            |name: String| self.url.join(&format!("{LOG_FOLDER}/{name}")).expect("the name is plain");
        let (previous, own) = (read.version(), read.version() + 1);
        // In S3, a listing has finer times than a request for one object.
        let identity =
            |file: &FileMeta| (file.size, file.last_modified / if self.is_in_s3() { 1000 } else { 1 });
        let was = read.log_segment().listed.latest_commit_file.as_ref().map(|it| identity(&it.location));
        let is = storage.head(&url_of(format!("{previous:020}.json"))).ok().map(|it| identity(&it));
        if is.is_some() && is == was {
            return Ok(None);
        }
        let listed = storage.list_from(&url_of(format!("{previous:020}")));
        let files =
            listed.and_then(Iterator::collect::<Result<Vec<_>, _>>).map_err(|error| self.failure(error))?;
        let version_of =
            |file: &FileMeta| file.location.path_segments()?.next_back()?.split_once('.')?.0.parse().ok();
        let versions = Vec::<u64>::from_iter(files.iter().filter_map(version_of));
        // With nothing just before it, no engine can read the commit, and so none has built on it.
        let follows_gap = versions == [own];
        let other = match versions.contains(&previous) {
            true => Some(self.snapshot_at(previous)?),
            false if follows_gap || versions.is_empty() => None,
            false => self.latest_snapshot()?,
        };
        if !follows_gap && other.is_none_or(|it| uuid_of(&it) == uuid_of(read)) {
            return Ok(None);
        }
        // The table may also have been moved just after the commit, and its successor may have one of its own there.
        if !(follows_gap || versions.contains(&previous))
            || !matches!(self.has_recorded(own, record), Ok(true))
        {
            return Ok(Some(Failure::data(format!(
                "the Delta table {} was moved or removed, and may have taken this commit with it",
                self.name
            ))));
        }
        let advice = if !follows_gap {
            // Another writer may already have built on it, so it stays.
            format!("It is version {own} of the new table: RESTORE that to version {previous}")
        } else if storage.delete(&url_of(format!("{own:020}.json"))).is_ok() {
            "It has been taken back".into()
        } else {
            format!("Delete {LOG_FOLDER}/{own:020}.json there")
        };
        Ok(Some(Failure::data(format!(
            "the Delta table {} was removed just before this commit. {advice}",
            self.name
        ))))
    }
}
