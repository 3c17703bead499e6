//! Output to a local or shared folder, which is [staged](super::staging) under a hidden name. A new folder is published by
//! one atomic rename, and partitions of an existing one by a [`Replacement`].

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};

use rustix::fs::{CWD, RenameFlags};
use rustix::io::Errno;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::INTENT_RECORD;
use tidewater_export::StagedFile;
use tidewater_sys::sync_folder;
use tidewater_types::{Cause, Failure};

use super::owner::{OutputRequest, Owner};
use super::partitions::{self, Partitions};
use super::receipts::{self, Receipts, TableLock};
use super::replace::Replacement;
use super::staging::{self, StagingFolder, is_mount_point};
use super::tasks::OutputLayout;
use super::{access, arrival, intent, seal};
use crate::{Error, Result};

/// An output folder that was available when it was checked. The check leaves nothing behind, so neither does a job
/// that fails or is killed.
#[derive(Clone, Debug)]
pub(super) struct LocalFolder {
    path: PathBuf,
    pub owner: Owner,
    replaces_partitions: bool,
    /// What the folder held when it was checked.
    receipts: Receipts,
    is_sealed: bool,
}

impl LocalFolder {
    /// This also finishes a replacement that was interrupted there.
    pub fn check(given: &Path, owner: Owner, replaces_partitions: bool) -> Result<Self, Failure> {
        let refuse = |why: &str| Failure::invalid(format!("the output folder {} {why}", given.display()));
        let unusable = |error: io::Error| {
            Failure::unusable_path(&error, refuse(&format!("cannot be used: {error}")).message)
        };
        // A rename would replace a symbolic link instead of the folder that it points to.
        let path = given.canonicalize().or_else(|_| path::absolute(given)).map_err(unusable)?;
        if path.components().as_path().ancestors().any(|it| it.is_symlink() && !it.exists()) {
            return Err(refuse("is behind a link to a missing folder: create that folder"));
        }
        // Every check below would look at another place than the one that is written once that folder has been created.
        if path.ancestors().any(|it| it.ends_with("..") && !it.exists()) {
            return Err(refuse("has .. after a folder that does not exist"));
        }
        if path.join(INTENT_RECORD).exists() {
            let lock = TableLock::acquire(&path).map_err(unusable)?;
            intent::roll_forward(&lock, &StagingFolder::beside(&path).map_err(unusable)?)
                .map_err(unusable)?;
        }
        let receipts = Receipts::list(&path).map_err(unusable)?;
        let is_sealed = seal::is_intact(&path, &owner);
        if receipts.has_contents && !replaces_partitions && !is_sealed && !receipts.is_complete(&owner) {
            return Err(refuse("is not empty: remove it, or choose another").because(Cause::Exists));
        }
        let parent = path.ancestors().skip(1).find(|folder| folder.exists()).unwrap_or(&path);
        arrival::record_before_change(parent);
        tempfile::tempfile_in(parent).map_err(unusable)?;
        if let (Ok(inside), Ok(outside)) = (path.metadata(), parent.metadata())
            && (inside.dev() != outside.dev() || is_mount_point(CWD, &path))
        {
            return Err(refuse("is a mount point, which cannot be replaced at once: name a folder in it"));
        }
        if replaces_partitions && let Err(error) = partitions::probe_exchange(parent) {
            return Err(partitions::failed_probe(
                given,
                "its file system cannot exchange two folders",
                &error,
            ));
        }
        Ok(Self { path, owner, replaces_partitions, receipts, is_sealed })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether nothing shows that this has been a folder of plain files before.
    pub fn is_new(&self) -> bool {
        !self.receipts.has_contents && !self.receipts.has_any_of_plain_files()
    }

    pub fn is_complete(&self) -> bool {
        self.is_sealed || self.receipts.is_complete(&self.owner)
    }

    pub fn is_partly_written(&self) -> bool {
        self.receipts.is_partly_written(&self.owner)
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.owner.bind(request);
        if self.receipts.has_data { self.receipts.check_request(&self.owner) } else { Ok(()) }
    }

    /// See [`super::OutputLocation::bind_to_own_reader`].
    pub fn bind_to_own_reader(&mut self, without_output: RequestFingerprint) -> bool {
        self.owner.set_lasting_digest(without_output);
        self.is_complete() && self.receipts.has_lasting_digest(&self.owner)
    }

    /// Refuses a result that is computed from this folder. No file system swaps a folder on condition that it is
    /// unchanged, so the swap could erase what another program has written since it was read.
    pub fn refuse_rewrite(&self) -> Result<()> {
        let message = format!(
            "the statement reads {}, so it cannot replace that folder's partitions: what others write meanwhile would \
             be lost. Use a Delta table (--output-format delta), or write to another folder",
            self.path.display()
        );
        if self.is_complete() {
            Ok(())
        } else if self.is_partly_written() {
            Err(Error::OutputUnknown(format!(
                "an earlier attempt with this id has left it half replaced, and {message}"
            )))
        } else {
            Err(Failure::invalid(message).into())
        }
    }

    /// Lists the partitions that the result may replace, and checks that they have its partition columns.
    pub fn existing_partitions(&self, layout: &OutputLayout) -> Result<Option<Partitions<'_>>, Failure> {
        self.replaces_partitions.then(|| Partitions::list(&self.path, layout.partition_fields())).transpose()
    }

    pub fn stage(&self) -> Result<StagingFolder> {
        let parent = self.path.parent().unwrap_or(&self.path);
        staging::remove_abandoned(parent);
        StagingFolder::beside(&self.path).map_err(|error| Error::local(parent, error))
    }

    /// Publishes the files. If the output has filled in the meantime and is not to be replaced, this fails and changes
    /// nothing.
    pub fn commit(&self, staging: StagingFolder, files: &[StagedFile], layout: &OutputLayout) -> Result<()> {
        let Self { path: target, owner, replaces_partitions, .. } = self;
        let failed = |error| Error::local(target, error);
        let output = staging.output();
        staging.gather(files).and_then(|()| self.make_publishable(&output, files)).map_err(failed)?;
        let renamed = match self.rename_into_place(&output, files) {
            Err(_) if output.exists() && seal::is_intact(target, owner) => Ok(()),
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && *replaces_partitions => {
                return Replacement { table: target, owner, staging: &staging, layout, files }.publish();
            }
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {
                self.replace_emptied(&staging, files)?
            }
            renamed => renamed,
        };
        match renamed {
            Ok(()) => {
                target.parent().map_or(Ok(()), sync_folder).map_err(|error| Error::unknown(target, error))
            }
            // A network file system can report an error for a rename that its server has made.
            Err(error) if !output.exists() => Err(Error::unknown(target, error)),
            Err(error) => match Receipts::list(target) {
                // Another attempt at the same job was quicker.
                Ok(receipts) if receipts.has_finished(owner) && (receipts.has_data || files.is_empty()) => {
                    receipts.check_request(owner)
                }
                // Without a request id there is no receipt, but the names of a job's files are its own.
                _ if owner.order.is_some()
                    && !files.is_empty()
                    && files.iter().all(|it| target.join(&it.path).is_file()) =>
                {
                    Ok(())
                }
                _ => Err(failed(error)),
            },
        }
    }

    fn rename_into_place(&self, output: &Path, files: &[StagedFile]) -> io::Result<()> {
        // Until it is recorded, another replacement would take this move for a rollback.
        let _lock = self.replaces_partitions.then(|| TableLock::acquire(output));
        fs::rename(output, &self.path).inspect(|()| self.record_arrival(files))
    }

    /// Records that the partitions came with their table, which has just been published.
    fn record_arrival(&self, files: &[StagedFile]) {
        if self.replaces_partitions {
            for place in partition_folders(Path::new(""), files) {
                arrival::record_folders_above(&self.path, &place);
                arrival::record_settled(&self.path.join(place));
            }
        }
    }

    /// Gives the gathered output its labels, its receipt and its rights.
    fn make_publishable(&self, output: &Path, files: &[StagedFile]) -> io::Result<()> {
        if let Some(order) = self.owner.order.filter(|_| self.replaces_partitions) {
            for place in partition_folders(Path::new(""), files) {
                order.label(&output.join(&place), &self.path, &place);
            }
        }
        if self.replaces_partitions || self.owner.digests().is_some() {
            receipts::create_first(output, &self.owner)?;
        } else if self.owner.order.is_some()
            && seal::apply(output, &self.owner).is_err()
            && self.owner.late.is_some()
        {
            // NFS may have no extended attributes, and it is the late deliveries that are repeated.
            receipts::create_first(output, &self.owner)?;
        }
        access::copy_rights_and_owner(&self.path, output)?;
        sync_folder(output)
    }

    /// Puts `output` in the place of a folder that has nothing but receipts, which it takes over in the same step. The
    /// inner result is that of the rename.
    fn replace_emptied(&self, staging: &StagingFolder, files: &[StagedFile]) -> Result<io::Result<()>> {
        let Self { path: target, owner, .. } = self;
        let output = &staging.output();
        let failed = |error| Error::local(target, error);
        let not_empty = || Ok(Err(Errno::NOTEMPTY.into()));
        let lock = TableLock::acquire(target);
        let receipts = Receipts::list(target).map_err(failed)?;
        if receipts.has_contents {
            return not_empty();
        }
        match partitions::probe_exchange(staging.path()) {
            // No partition is ever replaced on such a file system, so the order of the jobs is not needed.
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
                receipts.remove().map_err(failed)?;
                return Ok(fs::rename(output, target));
            }
            probed => probed.map_err(failed)?,
        }
        let _lock = lock.map_err(failed)?;
        receipts.copy_to(output, owner, &partition_folders(output, files)).map_err(failed)?;
        // The new folder is locked too, until the exchange can no longer be undone.
        let _new_lock = TableLock::acquire(output).map_err(failed)?;
        let exchange = || partitions::rename(output, target, RenameFlags::EXCHANGE);
        exchange().map_err(failed)?;
        // Other programs take no lock, and what one of them has just written must not be deleted.
        if Receipts::list(output).is_ok_and(|old| !old.has_contents) {
            self.record_arrival(files);
            return Ok(Ok(()));
        }
        exchange().map_err(|error| Error::unknown(target, error))?;
        not_empty()
    }
}

fn partition_folders(output: &Path, files: &[StagedFile]) -> BTreeSet<PathBuf> {
    let partitioned = files.iter().filter(|file| !file.partition.is_empty());
    partitioned.filter_map(|file| Some(output.join(Path::new(&file.path).parent()?))).collect()
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::PermissionsExt;

    use arrow::datatypes::Schema;
    use tempfile::TempDir;
    use tidewater_export::{STAGING_PREFIX, StagedData};
    use tidewater_types::ByteCount;

    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    fn check(root: &TempDir) -> Result<LocalFolder, Failure> {
        LocalFolder::check(&root.path().join("out"), Owner::new("job 1".into()), false)
    }

    fn stage(root: &TempDir) -> StagingFolder {
        check(root).unwrap().stage().unwrap()
    }

    fn commit(target: &LocalFolder, staging: StagingFolder, files: &[StagedFile]) -> Result<()> {
        target.commit(
            staging,
            files,
            &OutputLayout { schema: Schema::empty(), partition_columns: Vec::new() },
        )
    }

    fn attempt(staging: &StagingFolder, attempt: u64, path: &str) -> StagedFile {
        fs::write(staging.path().join(StagedData::file_name(attempt)), "rows").unwrap();
        let data = StagedData::File { attempt };
        StagedFile { path: path.into(), partition: Vec::new(), rows: 1, size: ByteCount(4), data }
    }

    #[test]
    fn only_accepted_attempts_appear_and_only_when_committed() {
        let root = tempfile::tempdir().unwrap();
        attempt(&stage(&root), 1, "dropped");
        assert!(names(root.path()).is_empty());

        let staging = stage(&root);
        attempt(&staging, 1, "given-up");
        let accepted = attempt(&staging, 2, "accepted");
        commit(&check(&root).unwrap(), staging, &[accepted]).unwrap();
        assert_eq!(names(root.path()), ["out"]);
        assert_eq!(names(&root.path().join("out")), ["accepted"]);
        assert!(check(&root).unwrap_err().message.contains("is not empty"));
    }

    #[test]
    fn those_who_may_only_read_an_output_cannot_enter_its_staging_folder() {
        for (of_output, of_staging) in [(0o755, 0o744), (0o775, 0o774), (0o750, 0o740), (0o777, 0o777)] {
            let root = tempfile::tempdir().unwrap();
            let output = root.path().join("out");
            fs::create_dir(&output).unwrap();
            fs::set_permissions(&output, fs::Permissions::from_mode(of_output)).unwrap();
            let staging = stage(&root);
            assert_eq!(staging.path().metadata().unwrap().mode() & 0o777, of_staging);
            commit(&check(&root).unwrap(), staging, &[]).unwrap();
            assert_eq!(output.metadata().unwrap().mode() & 0o777, of_output);
        }
    }

    #[test]
    fn a_worker_cannot_name_a_path_outside_the_output() {
        let root = tempfile::tempdir().unwrap();
        let staging = stage(&root);
        let outside = attempt(&staging, 1, "../../outside");
        assert!(
            commit(&check(&root).unwrap(), staging, &[outside]).is_err() && names(root.path()).is_empty()
        );
    }

    #[test]
    fn what_a_killed_client_staged_is_removed_but_not_what_a_slow_one_did() {
        let root = tempfile::tempdir().unwrap();
        let slow = stage(&root);
        let abandoned = root.path().join(format!("{STAGING_PREFIX}killed"));
        fs::rename(stage(&root).path(), &abandoned).unwrap();
        for folder in [slow.path(), &abandoned] {
            File::open(folder).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        stage(&root);
        assert!(slow.path().exists() && !abandoned.exists());
    }

    #[test]
    fn what_an_older_release_staged_is_kept_if_it_may_be_the_only_copy() {
        let cases = [
            ("a-checksummed", "attempt-1", false),
            ("a-checksummed", "swaps-1", true),
            ("a-checksummed", "result-1", true),
            ("a", "attempt-1", true),
        ];
        for (name, other_file, is_kept) in cases {
            let root = tempfile::tempdir().unwrap();
            let staging = root.path().join(format!("{STAGING_PREFIX}{name}"));
            let rows = staging.join("output/k=1/j=1/part.parquet");
            fs::create_dir_all(rows.parent().unwrap()).unwrap();
            fs::write(&rows, "rows").unwrap();
            fs::write(staging.join(other_file), "").unwrap();
            File::open(&staging).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            stage(&root);
            assert_eq!(rows.exists(), is_kept, "{name} with {other_file}");
        }
    }

    #[test]
    fn a_folder_that_is_only_named_like_a_staged_one_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        let theirs = root.path().join(format!("{STAGING_PREFIX}backup"));
        fs::create_dir(&theirs).unwrap();
        fs::write(theirs.join("notes"), "precious").unwrap();
        File::open(&theirs).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        stage(&root);
        assert_eq!(names(&theirs), ["notes"]);
    }

    #[test]
    fn a_folder_that_fills_in_the_meantime_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        let output = root.path().join("out");
        let staging = stage(&root);
        let target = check(&root).unwrap();
        let ours = attempt(&staging, 1, "ours");
        fs::create_dir(&output).unwrap();
        fs::write(output.join("theirs"), "").unwrap();
        assert!(commit(&target, staging, &[ours]).is_err());
        assert_eq!((names(root.path()), names(&output)), (vec!["out".into()], vec!["theirs".into()]));
    }
}
