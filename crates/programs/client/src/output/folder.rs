//! Output to a local or shared folder, which is [staged](super::staging) under a hidden name. Every write to a plain folder ends here.
//!
//! | The folder | Is published by |
//! |---|---|
//! | Is missing or empty | One rename |
//! | Has only receipts, or is overwritten | One exchange, under its lock |
//! | Has partitions replaced | A [`Replacement`], under its lock |

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::{CWD, RenameFlags};
use rustix::io::Errno;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::INTENT_RECORD;
use tidewater_export::StagedFile;
use tidewater_sql::TextFormat;
use tidewater_sys::sync_folder;
use tidewater_types::{Cause, Failure};

use super::baseline::FolderState;
use super::enclosing::EnclosingTables;
use super::overwrite::{changed_while_read, check_overwritable};
use super::owner::{Delivery, OutputRequest, Owner};
use super::partitions::{self, Partitions};
use super::past_partitions::PastPartitions;
use super::permit::Permit;
use super::receipts::{self, Receipts, TableLock, entries_of, if_found};
use super::replace::{DELETION_DELAY, Replacement, check_unchanged};
use super::staging::{self, StagingFolder, is_mount_point};
use super::tasks::OutputLayout;
use super::{access, intent, seal, text_files};
use crate::{Error, Result};

/// How long an attempt whose ticket has been taken over waits for the other attempt's receipt.
const MAX_TAKEOVER_WAIT: Duration = Duration::from_secs(10);
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a write removes from its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Replaces {
    /// The folder must be new or empty.
    Nothing,
    /// The partitions that the result has rows for.
    Partitions,
    Everything,
}

/// An output folder that was available when it was checked. The check leaves nothing behind, so neither does a job
/// that fails or is killed.
#[derive(Clone, Debug)]
pub(super) struct LocalFolder {
    path: PathBuf,
    pub owner: Owner,
    replaces: Replaces,
    enclosing: EnclosingTables,
    /// What the folder held when it was checked.
    receipts: Receipts,
    is_sealed: bool,
    /// The files that a folder to be overwritten had when it was checked, and whether the result is computed from them.
    overwritten: Option<FolderState>,
    is_read: bool,
    /// The nearest folder above it that existed when it was checked, and that one's inode.
    parent: (PathBuf, u64),
    /// If the rows are to become one file of text, its format and its time zone.
    pub text: Option<(TextFormat, String)>,
}

impl LocalFolder {
    /// This also finishes a replacement that was interrupted there.
    pub fn check(given: &Path, owner: Owner, replaces: Replaces) -> Result<Self> {
        let refuse = |why: &str| Failure::invalid(format!("the output folder {} {why}", given.display()));
        let unusable = |error: io::Error| {
            Failure::unusable_path(&error, refuse(&format!("cannot be used: {error}")).message).for_now()
        };
        let path = resolve(given, replaces).map_err(unusable)?;
        if path.components().as_path().ancestors().any(|it| it.is_symlink() && !it.exists()) {
            return Err(refuse("is behind a link to a missing folder: create that folder").for_now().into());
        }
        // Every check below would look at another place than the one that is written once that folder has been created.
        if path.ancestors().any(|it| it.ends_with("..") && !it.exists()) {
            return Err(refuse("has .. after a folder that does not exist").into());
        }
        if replaces == Replaces::Everything {
            check_overwritable(&path, &path)?;
        }
        let enclosing = EnclosingTables::of(given, &path).map_err(unusable)?;
        enclosing.finish_replacements()?;
        if path.join(INTENT_RECORD).try_exists().map_err(unusable)? {
            lock(&path).and_then(|lock| intent::finish_if_interrupted(&lock)).map_err(unusable)?;
        }
        let receipts = Receipts::list(&path).map_err(unusable)?;
        let is_sealed = seal::is_intact(&path, &owner);
        if receipts.has_contents
            && replaces == Replaces::Nothing
            && !is_sealed
            && !receipts.is_complete(&owner)
        {
            return Err(refuse("is not empty: remove it, or choose another").because(Cause::Exists).into());
        }
        let parent = path.ancestors().skip(1).find(|folder| folder.exists()).unwrap_or(&path);
        tempfile::tempfile_in(parent).map_err(unusable)?;
        if let Some(inside) = if_found(path.symlink_metadata()).map_err(unusable)?
            && (inside.dev() != parent.metadata().map_err(unusable)?.dev() || is_mount_point(CWD, &path))
        {
            return Err(
                refuse("is a mount point, which cannot be replaced at once: name a folder in it").into()
            );
        }
        if (replaces == Replaces::Partitions || replaces == Replaces::Everything && receipts.has_contents)
            && let Err(error) = partitions::probe_exchange(parent)
        {
            return Err(partitions::failed_probe(
                given,
                "its file system cannot exchange two folders",
                &error,
            )
            .into());
        }
        let overwritten = (replaces == Replaces::Everything).then(|| FolderState::of(&path));
        let overwritten = overwritten.transpose().map_err(unusable)?;
        Ok(Self {
            parent: (parent.into(), parent.metadata().map_err(unusable)?.ino()),
            path,
            owner,
            replaces,
            enclosing,
            receipts,
            is_sealed,
            overwritten,
            is_read: false,
            text: None,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The rows are staged beside the output, so they go with a folder above it that is overwritten. Returns that folder if it has been.
    pub fn replaced_parent(&self) -> Option<&Path> {
        let (folder, inode) = &self.parent;
        if_found(folder.metadata()).is_ok_and(|now| now.is_none_or(|it| it.ino() != *inode)).then_some(folder)
    }

    /// Whether nothing shows that this has been a folder of plain files before.
    pub fn is_new(&self) -> bool {
        self.receipts.is_new_folder()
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

    /// Call this if the result is computed from this folder. An overwrite then fails if the folder has changed. A replacement of
    /// partitions is refused, since its swaps cannot be undone once they have begun.
    pub fn expect_unchanged(&mut self) -> Result<()> {
        let message = format!(
            "the statement reads {}, so it cannot replace that folder's partitions: what others write meanwhile would \
             be lost. Use a Delta table (--output-format delta), or write to another folder",
            self.path.display()
        );
        self.is_read = true;
        if self.replaces != Replaces::Partitions || self.is_complete() {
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
        let list = || Partitions::list(&self.path, layout.partition_fields());
        (self.replaces == Replaces::Partitions).then(list).transpose()
    }

    pub fn stage(&self) -> Result<StagingFolder> {
        let parent = self.path.parent().unwrap_or(&self.path);
        staging::remove_abandoned(parent);
        StagingFolder::beside(&self.path).map_err(|error| Error::local(parent, error))
    }

    /// Moves the accepted files to where [`Self::commit`] expects them, with their receipt and their rights.
    pub fn prepare(&self, staging: &StagingFolder, files: &[StagedFile]) -> Result<()> {
        let failed = |error| Error::local(&self.path, error);
        let output = &staging.output();
        staging.gather(files).map_err(failed)?;
        if let Some((format, zone)) = &self.text {
            let parquet = staging.unused_path();
            fs::rename(output, &parquet).map_err(failed)?;
            text_files::convert(&parquet, output, format, zone)?;
        }
        self.make_publishable(output, files).map_err(failed)
    }

    fn make_publishable(&self, output: &Path, files: &[StagedFile]) -> io::Result<()> {
        let partitions = partitions_of(files);
        // A reader of several partitions notices their exchange only by a new receipt.
        if self.replaces == Replaces::Everything && (!partitions.is_empty() || self.receipts.has_partitions) {
            receipts::create_for_overwrite(output, &self.owner)?;
        } else if self.replaces == Replaces::Partitions || self.owner.digests().is_some() {
            receipts::create_first(output, &self.owner)?;
        } else if self.owner.delivery != Delivery::Unlogged
            && seal::apply(output, &self.owner).is_err()
            && self.owner.delivery != Delivery::First
        {
            // NFS may have no extended attributes, and it is the late deliveries that are repeated.
            receipts::create_first(output, &self.owner)?;
        }
        access::copy_rights_and_owner(&self.path, output)?;
        if self.is_new() && !partitions.is_empty() {
            PastPartitions::none().store(partitions.into_iter(), output)?;
        }
        sync_folder(output)
    }

    /// Publishes what [`Self::prepare`] has prepared. After [`Error::Failed`], nothing has changed.
    pub fn commit(
        &self,
        mut staging: StagingFolder,
        files: &[StagedFile],
        layout: &OutputLayout,
        permit: &mut Permit,
    ) -> Result<()> {
        let is_unfinished = || Ok(Receipts::list(&self.path)?.is_replacing(&self.owner));
        let permitted = staging.obtain_permit(&self.path, is_unfinished, permit);
        let outcome = match permitted.and_then(|()| self.publish(&staging, files, layout)) {
            Err(refusal @ (Error::Failed(_) | Error::AlreadyPublished(_))) => {
                let started = Instant::now();
                let mut is_published = self.is_published_by_another(files);
                while matches!(is_published, Ok(false))
                    && staging.is_revoked()
                    && started.elapsed() < MAX_TAKEOVER_WAIT
                {
                    thread::sleep(TAKEOVER_POLL_INTERVAL);
                    is_published = self.is_published_by_another(files);
                }
                if matches!(is_published, Ok(true)) { Ok(()) } else { Err(refusal) }
            }
            outcome => outcome,
        };
        staging.release_tickets(&outcome);
        outcome
    }

    fn publish(&self, staging: &StagingFolder, files: &[StagedFile], layout: &OutputLayout) -> Result<()> {
        self.enclosing.finish_replacements()?;
        self.enclosing.forget_past_partitions()?;
        if self.fill_vacancy(staging, files)? {
            return Ok(());
        }
        let locks = if self.replaces == Replaces::Nothing { Vec::new() } else { self.enclosing.lock()? };
        let has_replaced = match self.replaces {
            Replaces::Partitions => {
                Replacement { table: &self.path, owner: &self.owner, staging, layout, files }.publish()?
            }
            Replaces::Nothing | Replaces::Everything => self.exchange(staging, files)?,
        };
        drop(locks);
        if has_replaced {
            thread::sleep(DELETION_DELAY);
        }
        Ok(())
    }

    /// Renames the new folder into place. Returns false if anything but an empty folder is there.
    fn fill_vacancy(&self, staging: &StagingFolder, files: &[StagedFile]) -> Result<bool> {
        let target = &self.path;
        let failed = |error| Error::local(target, error);
        if target.is_symlink() || !entries_of(target).map_err(failed)?.is_empty() {
            return Ok(false);
        }
        self.check_replaced()?;
        if self.replaces == Replaces::Partitions {
            check_unchanged(target, &self.owner, &Receipts::default(), &partitions_of(files))?;
        }
        let ready = staging.intact_output().map_err(failed)?;
        match fs::rename(&ready, target) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(false),
            renamed => self.conclude(renamed, &ready, staging).map(|()| true),
        }
    }

    /// Puts the new folder in the place of the old one, whose receipts it takes over in the same step. Returns whether the old one had files.
    fn exchange(&self, staging: &StagingFolder, files: &[StagedFile]) -> Result<bool> {
        let Self { path: target, owner, .. } = self;
        let failed = |error| Error::local(target, error);
        let output = staging.output();
        let is_probed = self.replaces == Replaces::Everything && self.receipts.has_contents;
        let probed = if is_probed { Ok(()) } else { partitions::probe_exchange(staging.path()) };
        let can_exchange = match probed {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => false,
            probed => probed.map(|()| true).map_err(failed)?,
        };
        // Nothing is ever replaced on a file system without exchanges, which may have no locks either.
        let lock = can_exchange.then(|| lock(target)).transpose().map_err(failed)?;
        lock.iter().try_for_each(|it| intent::finish_if_interrupted(it).map(drop)).map_err(failed)?;
        let receipts = Receipts::list(target).map_err(failed)?;
        if receipts.has_published(owner, !files.is_empty())? {
            return Ok(false);
        }
        // A relative link leads elsewhere once its folder has moved. What it leads to is not deleted.
        let own_files = |folder: &Path| {
            let is_compared = self.is_read && self.overwritten.is_some();
            is_compared.then(|| FolderState::without_following_links(folder)).transpose().map_err(failed)
        };
        let checked = own_files(target)?;
        self.check_replaced()?;
        receipts.copy_to(&output, owner).map_err(failed)?;
        if !receipts.is_new_folder() {
            PastPartitions::forget(&output).map_err(failed)?;
        }
        if !can_exchange {
            if receipts.has_contents {
                return Err(failed(Errno::NOTEMPTY.into()));
            }
            let ready = staging.intact_output().map_err(failed)?;
            receipts.remove().map_err(failed)?;
            return self.conclude(fs::rename(&ready, target), &ready, staging).map(|()| false);
        }
        // The new folder is locked too, until the exchange can no longer be undone.
        let _new_lock = TableLock::acquire(&output).map_err(failed)?;
        let ready = staging.intact_output().map_err(failed)?;
        let exchange = || partitions::rename(&ready, target, RenameFlags::EXCHANGE);
        exchange().map_err(failed)?;
        // Other programs take no lock, and what one of them has just written must not be deleted.
        let check_again = || match own_files(&ready)? == checked {
            true => self.check_deletable(&ready),
            false => Err(changed_while_read(target).into()),
        };
        if !ready.is_symlink()
            && let Err(refusal) = check_again()
        {
            if let Err(error) = exchange() {
                return Err(Error::OutputUnknown(format!("{refusal}. {}: {error}", target.display())));
            }
            return self.conclude(Ok(()), &ready, staging).and(Err(refusal));
        }
        self.conclude(Ok(()), &ready, staging).map(|()| receipts.has_data)
    }

    /// Fails unless the new folder may take the place of what the output has now.
    fn check_replaced(&self) -> Result<()> {
        let now = || FolderState::of(&self.path).map_err(|error| Error::local(&self.path, error));
        match &self.overwritten {
            Some(first) if self.is_read && *first != now()? => Err(changed_while_read(&self.path).into()),
            _ => self.check_deletable(&self.path),
        }
    }

    /// Fails unless the whole of `old` may be deleted. That is the output, or what has just been moved out of its place.
    fn check_deletable(&self, old: &Path) -> Result<()> {
        let failed = |error| Error::local(&self.path, error);
        match &self.overwritten {
            Some(_) => Ok(check_overwritable(old, &self.path)?),
            None if self.replaces == Replaces::Nothing
                && Receipts::list(old).map_err(failed)?.has_contents =>
            {
                Err(failed(Errno::NOTEMPTY.into()))
            }
            None => Ok(()),
        }
    }

    /// Makes the rename of `ready` durable, or says what its failure means.
    fn conclude(&self, renamed: io::Result<()>, ready: &Path, staging: &StagingFolder) -> Result<()> {
        let target = &self.path;
        match renamed {
            Ok(()) => {
                target.parent().map_or(Ok(()), sync_folder).map_err(|error| Error::unknown(target, error))
            }
            // A network file system can report an error for a rename that its server has made.
            Err(error) if !ready.exists() && !staging.is_revoked() => Err(Error::unknown(target, error)),
            Err(error) => Err(Error::local(target, error)),
        }
    }

    /// Whether another attempt at the same job was quicker.
    fn is_published_by_another(&self, files: &[StagedFile]) -> Result<bool> {
        let Self { path: target, owner, .. } = self;
        let receipts = Receipts::list(target).map_err(|error| Error::local(target, error))?;
        if receipts.has_published(owner, !files.is_empty())? {
            return Ok(true);
        }
        // Without a request id there is no receipt, but the names of a job's files are its own.
        let has_files = self.replaces == Replaces::Nothing
            && owner.delivery != Delivery::Unlogged
            && !files.is_empty()
            && files.iter().all(|it| target.join(&it.path).is_file());
        Ok(has_files || seal::is_intact(target, owner))
    }
}

/// Resolves the links in an output's path, since a rename would replace a link instead of the folder that it leads to. An overwrite
/// is to do just that, as in Spark.
fn resolve(given: &Path, replaces: Replaces) -> io::Result<PathBuf> {
    let absolute = path::absolute(given)?;
    match (absolute.parent(), absolute.file_name()) {
        (Some(parent), Some(name)) if replaces == Replaces::Everything => {
            Ok(resolve(parent, Replaces::Nothing)?.join(name))
        }
        _ => Ok(if_found(absolute.canonicalize())?.unwrap_or(absolute)),
    }
}

/// Locks the folder that a path leads to. Its last part may be a link, which another client may be about to replace.
fn lock(path: &Path) -> io::Result<TableLock> {
    loop {
        let lock = TableLock::acquire(&path.canonicalize()?)?;
        if lock.table() == path.canonicalize()? {
            return Ok(lock);
        }
    }
}

fn partitions_of(files: &[StagedFile]) -> BTreeSet<&Path> {
    let partitioned = files.iter().filter(|file| !file.partition.is_empty());
    partitioned.filter_map(|file| Path::new(&file.path).parent()).collect()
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

    fn check(root: &TempDir) -> Result<LocalFolder> {
        LocalFolder::check(&root.path().join("out"), Owner::new("job 1".into()), Replaces::Nothing)
    }

    fn stage(root: &TempDir) -> StagingFolder {
        check(root).unwrap().stage().unwrap()
    }

    fn commit(target: &LocalFolder, staging: StagingFolder, files: &[StagedFile]) -> Result<()> {
        let layout = OutputLayout { schema: Schema::empty(), partition_columns: Vec::new() };
        target.prepare(&staging, files)?;
        target.commit(staging, files, &layout, &mut Permit::default())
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
        assert!(check(&root).unwrap_err().to_string().contains("is not empty"));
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
