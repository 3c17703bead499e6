//! Output to a local or shared folder, which is staged under a hidden name and published by an atomic rename.
//!
//! ```text
//! PARENT/.tidewater-staged-XXXXXX/attempt-…   the files of all attempts, and their checksums
//! PARENT/.tidewater-staged-XXXXXX/output/     those of the accepted attempts, moved here just before the rename
//! PARENT/.tidewater-staged-XXXXXX/swaps-1     see [`late_files`]
//! PARENT/.tidewater-staged-XXXXXX/result-1    see [`staged_result`]
//! ```

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Component, Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, SystemTime};

use arrow::datatypes::Field;
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, RenameFlags, StatxAttributes, StatxFlags};
use rustix::fs::{openat, renameat, statx, unlinkat};
use rustix::io::Errno;
use tempfile::TempDir;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_export::{ATTEMPT_PREFIX, CHECKSUMMED_SUFFIX, STAGING_PREFIX, StagedData, StagedFile};
use tidewater_sys::sync_folder;
use tidewater_types::Failure;

use super::change_time::FolderState;
use super::owner::{OutputRequest, Owner};
use super::receipts::{self, Receipts, SwapProgress};
use super::staged_result::{self, StagedResult};
use super::{access, checksums, late_files, partitions};
use crate::{Error, PublicationRecord, Result};

pub(super) const OUTPUT: &str = "output";

/// A lock on a folder may be seen only by the machine that took it, so a live client also refreshes the folder's time.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(60);
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_REMOVED_LEVELS: usize = 256;

/// An output folder that was available when it was checked. The check leaves nothing behind, so neither does a job
/// that fails or is killed.
#[derive(Clone, Debug)]
pub(super) struct LocalFolder {
    path: PathBuf,
    owner: Owner,
    replaces_partitions: bool,
    /// What the folder held when it was checked.
    receipts: Receipts,
    /// These are kept because a command asks for them after a failure, when the storage may hang.
    is_partly_written: bool,
    is_half_rewritten: bool,
    /// Its state when it was checked, if its partitions may be replaced.
    pub checked: Option<Box<FolderState>>,
    /// Whether the result is computed from the folder, and replaces partitions of it.
    pub replaces_own_input: bool,
}

/// A hidden folder next to the output. It is removed when this is dropped.
pub(super) struct StagingFolder {
    folder: TempDir,
    /// The open folder. Its lock distinguishes it from a folder that a killed client left.
    _lock: File,
    /// Dropping this ends the thread that refreshes the folder's time.
    _refresher: mpsc::Sender<()>,
    target: LocalFolder,
}

impl LocalFolder {
    /// `replaced_levels` is the number of partition columns, if partitions are to be replaced.
    pub fn check(given: &Path, owner: Owner, replaced_levels: Option<usize>) -> Result<Self, Failure> {
        let replaces_partitions = replaced_levels.is_some();
        let refuse = |why: &str| Failure::invalid(format!("the output folder {} {why}", given.display()));
        let unusable = |error: io::Error| refuse(&format!("cannot be used: {error}"));
        // A rename would replace a symbolic link instead of the folder that it points to.
        let path = given.canonicalize().or_else(|_| path::absolute(given)).map_err(unusable)?;
        let receipts = Receipts::list(&path).map_err(unusable)?;
        if receipts.has_contents && !replaces_partitions && !receipts.is_complete(&owner) {
            return Err(refuse("is not empty: remove it, or choose another"));
        }
        let parent = path.ancestors().skip(1).find(|folder| folder.exists()).unwrap_or(&path);
        let scratch = tempfile::tempfile_in(parent).map_err(unusable)?;
        if let (Ok(inside), Ok(outside)) = (path.metadata(), parent.metadata())
            && inside.dev() != outside.dev()
        {
            return Err(refuse("is a mount point, which cannot be replaced at once: name a folder in it"));
        }
        if replaces_partitions && let Err(error) = partitions::probe_exchange(parent) {
            let why = format!("its file system cannot exchange two folders ({error})");
            return Err(partitions::not_atomic(&given.display(), &why));
        }
        if replaces_partitions {
            partitions::check_not_table_format([path.as_path()])?;
            late_files::recover_if_idle(&path).map_err(unusable)?;
        }
        let checked = replaced_levels.map(|levels| FolderState::now(&path, levels, &scratch).map(Box::new));
        let checked = checked.transpose().map_err(unusable)?;
        let is_partly_written = receipts.is_partly_written(&owner);
        Ok(Self {
            path,
            owner,
            replaces_partitions,
            receipts,
            is_partly_written,
            is_half_rewritten: false,
            checked,
            replaces_own_input: false,
        })
    }

    /// Returns whether a client that was killed has swapped some of the owner's partitions. The rest must then be in the
    /// state with which that client compared them.
    pub fn resume_swaps(&mut self) -> Result<bool> {
        let pending = self.receipts.pending_path(&self.owner);
        let progress = SwapProgress::read(&pending).map_err(|error| Error::local(&self.path, error))?;
        let Some(state) = progress.checked(&self.path).filter(|_| progress.has_begun(&self.path)) else {
            return Ok(false);
        };
        self.checked = Some(Box::new(state));
        Ok(true)
    }

    /// See [`super::OutputLocation::finish_rewrite`].
    pub fn finish_rewrite(mut self, record: &PublicationRecord) -> Result<()> {
        let table = self.path.clone();
        let failed = |error| Error::local(&table, error);
        // Only the lock says that the attempt has ended, and so can neither make nor undo another swap.
        let lock = receipts::lock(&table).map_err(failed)?;
        let receipts = Receipts::list(&table).map_err(failed)?;
        if receipts.has_data && receipts.has_lasting_digest(&self.owner) {
            return record.publish(|| Ok(()));
        }
        let progress = SwapProgress::read(&receipts.pending_path(&self.owner)).map_err(failed)?;
        let digests = receipts.half_rewritten_with(&self.owner).filter(|_| receipts.has_data);
        let (Some(digests), Some(state)) = (digests, progress.checked(&table)) else {
            return Err(failed(io::Error::other("it has no rewrite that can be continued")));
        };
        self.owner.resume(digests);
        let result = StagedResult::of(&table, &progress).map_err(failed)?;
        let columns = result.columns().map_err(failed)?;
        let mut staging = self.stage()?;
        let is_left = |partition: &Path| !progress.has_swapped(&table, partition);
        let files = result.copy_to(staging.path(), is_left).map_err(failed)?;
        checksums::verify(staging.path(), &files)?;
        let output = staging.gather(&files).map_err(failed)?;
        let owner = &staging.target.owner;
        let outcome = record.publish(|| {
            partitions::replace_under(lock, &table, &output, &files, &columns, owner, Some(&state))
        });
        staging.keep_if_needed(outcome)
    }

    pub fn is_complete(&self) -> bool {
        self.receipts.is_complete(&self.owner)
    }

    pub fn is_half_rewritten(&self) -> bool {
        self.is_half_rewritten
    }

    pub fn is_partly_written(&self) -> bool {
        self.is_partly_written
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.owner.bind(request);
        if self.receipts.has_data { self.receipts.check_request(&self.owner) } else { Ok(()) }
    }

    /// See [`super::OutputLocation::bind_to_own_reader`].
    pub fn bind_to_own_reader(&mut self, without_output: RequestFingerprint) -> bool {
        self.owner.set_lasting_digest(without_output);
        self.is_half_rewritten = self.receipts.is_half_rewritten(&self.owner);
        self.is_complete() && self.receipts.has_lasting_digest(&self.owner)
    }

    /// Checks that any files which the folder has are partitioned by these columns. Returns the positions of those whose
    /// folders name times without an offset.
    pub fn check_partitioning(&self, columns: &[Field]) -> Result<BTreeSet<usize>, Failure> {
        if !self.replaces_partitions {
            return Ok(BTreeSet::new());
        }
        Ok(partitions::levels_without_offsets(&partitions::list(&self.path, columns)?))
    }

    pub fn stage(self) -> Result<StagingFolder> {
        let parent = self.path.parent().unwrap_or(&self.path).to_owned();
        remove_abandoned(&parent);
        let stage = || {
            fs::create_dir_all(&parent)?;
            let folder = access::create_staging(&self.path, |permissions| {
                tempfile::Builder::new()
                    .prefix(STAGING_PREFIX)
                    .suffix(CHECKSUMMED_SUFFIX)
                    .permissions(permissions)
                    .tempdir_in(&parent)
            })?;
            let lock = File::open(folder.path())?;
            // If the file system does not support locks, no other client can lock the folder to remove it either.
            let _ = lock.try_lock();
            let refresher = keep_fresh(File::open(folder.path())?);
            Ok(StagingFolder { folder, _lock: lock, _refresher: refresher, target: self })
        };
        stage().map_err(|error| Error::local(&parent, error))
    }
}

impl StagingFolder {
    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// Publishes the files. If the output has filled in the meantime and is not to be replaced, this fails and changes
    /// nothing.
    pub fn commit(mut self, files: &[StagedFile], columns: &[Field]) -> Result<()> {
        let LocalFolder { path: target, owner, replaces_partitions, .. } = &self.target;
        let failed = |error| Error::local(target, error);
        let output = self.gather(files).map_err(failed)?;
        let unchanged_since = self.target.checked.as_deref().filter(|_| self.target.replaces_own_input);
        // The rename replaces an empty or missing folder without any other check.
        if let Some(state) = unchanged_since
            && (!target.exists() || fs::read_dir(target).is_ok_and(|mut entries| entries.next().is_none()))
            && partitions::any_has_vanished(target, state, files, columns)
        {
            return Err(super::changed_meanwhile(target).into());
        }
        let renamed = match fs::rename(&output, target) {
            Err(error) if !replaces_partitions && error.kind() == ErrorKind::DirectoryNotEmpty => {
                self.replace_emptied(&output, files)?
            }
            renamed => renamed,
        };
        match renamed {
            Ok(()) => {
                target.parent().map_or(Ok(()), sync_folder).map_err(|error| Error::unknown(target, error))
            }
            Err(error) if *replaces_partitions && error.kind() == ErrorKind::DirectoryNotEmpty => {
                let outcome = partitions::replace(target, &output, files, columns, owner, unchanged_since);
                self.keep_if_needed(outcome)
            }
            // A network file system can report an error for a rename that its server has made.
            Err(error) if !output.exists() => Err(Error::unknown(target, error)),
            Err(error) => match Receipts::list(target) {
                // Another attempt at the same job was quicker.
                Ok(receipts) if receipts.has_finished(owner) && (receipts.has_data || files.is_empty()) => {
                    receipts.check_request(owner)
                }
                _ => Err(failed(error)),
            },
        }
    }

    /// After swaps that have failed, the folder may hold files of other programs, or partitions that the table lacks.
    fn keep_if_needed(&mut self, outcome: Result<()>) -> Result<()> {
        if let Err(error) = &outcome {
            let may_have_late_files =
                !matches!(error, Error::Failed(_)) && self.path().join(late_files::RECORD).exists();
            if may_have_late_files || staged_result::is_needed(self.path()) {
                self.folder.disable_cleanup(true);
            } else {
                // After a kill, a file that is missing from the staged output would pass for one that was swapped.
                let renamed = fs::rename(
                    self.path().join(OUTPUT),
                    self.path().join(StagedData::file_name(rand::random())),
                );
                if renamed.is_err() && self.path().join(staged_result::RECORD).exists() {
                    self.folder.disable_cleanup(true);
                }
            }
        }
        // A mount that was made after the check has moved here with its partition. A later export stops at it.
        if partitions::mount_point_below(self.path()).is_some() {
            self.folder.disable_cleanup(true);
        }
        outcome
    }

    /// Puts `output` in the place of a folder that has nothing but receipts, which it takes over in the same step. The
    /// inner result is that of the rename.
    fn replace_emptied(&self, output: &Path, files: &[StagedFile]) -> Result<io::Result<()>> {
        let LocalFolder { path: target, owner, .. } = &self.target;
        let failed = |error| Error::local(target, error);
        let not_empty = || Ok(Err(Errno::NOTEMPTY.into()));
        let lock = receipts::lock(target);
        let receipts = Receipts::list(target).map_err(failed)?;
        if receipts.has_contents {
            return not_empty();
        }
        match partitions::probe_exchange(self.path()) {
            // No partition is ever replaced on such a file system, so the order of the jobs is not needed.
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
                receipts.remove().map_err(failed)?;
                return Ok(fs::rename(output, target));
            }
            probed => probed.map_err(failed)?,
        }
        let _lock = lock.map_err(failed)?;
        let partitioned = files.iter().filter(|file| !file.partition.is_empty());
        let folders = partitioned.filter_map(|file| Some(output.join(Path::new(&file.path).parent()?)));
        receipts.copy_to(output, owner, &folders.collect()).map_err(failed)?;
        // The new folder is locked too, until the exchange can no longer be undone.
        let _new_lock = receipts::lock(output).map_err(failed)?;
        let exchange = || partitions::rename(output, target, RenameFlags::EXCHANGE);
        exchange().map_err(failed)?;
        // Other programs take no lock, and what one of them has just written must not be deleted.
        if Receipts::list(output).is_ok_and(|old| !old.has_contents) {
            return Ok(Ok(()));
        }
        exchange().map_err(|error| Error::unknown(target, error))?;
        not_empty()
    }

    /// Moves the accepted files to their paths under a new folder, and returns that folder once it is durable.
    fn gather(&self, files: &[StagedFile]) -> io::Result<PathBuf> {
        let output = self.path().join(OUTPUT);
        let mut folders = BTreeSet::from([output.clone()]);
        fs::create_dir(&output)?;
        for file in files {
            let is_inside = Path::new(&file.path).components().all(|it| matches!(it, Component::Normal(_)));
            let (StagedData::File { attempt }, true) = (&file.data, is_inside) else {
                return Err(io::Error::other(format!("{} was not staged in this folder", file.path)));
            };
            let path = output.join(&file.path);
            let parent = path.parent().expect("it is under the output");
            // If another client has removed the output, creating it again would publish only the remaining files.
            let missing = Vec::from_iter(parent.ancestors().take_while(|folder| !folders.contains(*folder)));
            for folder in missing.into_iter().rev() {
                fs::create_dir(folder)?;
                folders.insert(folder.into());
            }
            fs::rename(self.path().join(StagedData::file_name(*attempt)), &path)?;
            if path.metadata()?.len() != file.size.0 {
                return Err(io::Error::other(format!(
                    "{} does not have the size that was written",
                    file.path
                )));
            }
        }
        let LocalFolder { owner, replaces_partitions, .. } = &self.target;
        if *replaces_partitions || owner.digests().is_some() {
            receipts::create_first(&output, owner)?;
        }
        access::copy_rights_and_owner(&self.target.path, &output)?;
        folders.iter().try_for_each(|folder| sync_folder(folder))?;
        Ok(output)
    }
}

fn keep_fresh(folder: File) -> mpsc::Sender<()> {
    let (refresher, stopped) = mpsc::channel();
    std::thread::spawn(move || {
        while stopped.recv_timeout(REFRESH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let _ = folder.set_modified(SystemTime::now());
        }
    });
    refresher
}

/// Fails for a link, which could lead to any folder, and for a pipe, which would block.
pub(super) fn open_real_folder(parent: impl AsFd, path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, path, flags, Mode::empty())?.into())
}

/// Linux tells this from version 5.8 on.
pub(super) fn is_mount_point(parent: impl AsFd, path: &Path) -> bool {
    statx(parent, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT, StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn names_in(folder: &File) -> io::Result<Vec<OsString>> {
    let names =
        Dir::read_from(folder)?.map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).into()));
    let mut names = names.collect::<io::Result<Vec<OsString>>>()?;
    names.retain(|name| name != "." && name != "..");
    Ok(names)
}

/// Removes a file, a link, or a folder with all that it holds. Another user could nest folders until the stack overflows,
/// so what lies too deep is moved up into `staging`, for the next export.
fn remove_entry(staging: &File, parent: &File, name: &OsStr, levels_left: usize) -> io::Result<()> {
    let mut flags = AtFlags::empty();
    if let Ok(folder) = open_real_folder(parent, name.as_ref())
        && !is_mount_point(&folder, Path::new("."))
    {
        if levels_left == 0 {
            return Ok(renameat(parent, name, staging, StagedData::file_name(rand::random()))?);
        }
        names_in(&folder)?
            .iter()
            .try_for_each(|name| remove_entry(staging, &folder, name, levels_left - 1))?;
        flags = AtFlags::REMOVEDIR;
    }
    Ok(unlinkat(parent, name, flags)?)
}

/// The folder's owner may only have stalled. So its output is renamed before anything in it is deleted, and the owner
/// then either has published all of it, or fails. The folder is open, since a link may have taken its name by now.
fn empty_staging_folder(folder: &File) -> io::Result<()> {
    for mut name in names_in(folder)? {
        if name == OUTPUT {
            name = StagedData::file_name(rand::random()).into();
            renameat(folder, OUTPUT, folder, &name)?;
        }
        remove_entry(folder, folder, &name, MAX_REMOVED_LEVELS)?;
    }
    Ok(())
}

/// Removes the staging folders that killed clients left in `parent`. Errors are ignored.
fn remove_abandoned(parent: &Path) {
    let remove = |path: PathBuf| -> io::Result<()> {
        let folder = open_real_folder(CWD, &path)?;
        let opened = folder.metadata()?;
        let age = opened.modified()?.elapsed().unwrap_or_default();
        // The lock comes first, since a stalled owner could otherwise swap and be killed after the listing.
        if age <= MIN_ABANDONED_AGE || folder.try_lock_shared().is_err() {
            return Ok(());
        }
        // A user may have put other files there, or have given a folder of their own a similar name.
        let is_ours = |name: &str| match name {
            late_files::RECORD => late_files::is_spent(&path),
            staged_result::RECORD => !staged_result::is_needed(&path),
            _ => name == OUTPUT || name.starts_with(ATTEMPT_PREFIX),
        };
        let names = names_in(&folder)?;
        let holds_only_ours = names.iter().all(|name| is_ours(&name.to_string_lossy()));
        // The records were read by their paths, and a record that has been moved away seems not to be needed.
        let identity = |it: &fs::Metadata| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec());
        let has_record = names.iter().any(|name| name == late_files::RECORD || name == staged_result::RECORD);
        if has_record && identity(&path.symlink_metadata()?) != identity(&opened) {
            return Ok(());
        }
        if holds_only_ours && folder.try_lock().is_ok() {
            empty_staging_folder(&folder)?;
            fs::remove_dir(&path)?;
        }
        Ok(())
    };
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
            let _ = remove(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tidewater_types::ByteCount;

    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    fn check(root: &TempDir) -> Result<LocalFolder, Failure> {
        LocalFolder::check(&root.path().join("out"), Owner::new("job 1".into()), None)
    }

    fn stage(root: &TempDir) -> StagingFolder {
        check(root).unwrap().stage().unwrap()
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
        staging.commit(&[accepted], &[]).unwrap();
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
            staging.commit(&[], &[]).unwrap();
            assert_eq!(output.metadata().unwrap().mode() & 0o777, of_output);
        }
    }

    #[test]
    fn a_worker_cannot_name_a_path_outside_the_output() {
        let root = tempfile::tempdir().unwrap();
        let staging = stage(&root);
        let outside = attempt(&staging, 1, "../../outside");
        assert!(staging.commit(&[outside], &[]).is_err() && names(root.path()).is_empty());
    }

    #[test]
    fn what_a_killed_client_staged_is_removed_but_not_what_a_slow_one_did() {
        let root = tempfile::tempdir().unwrap();
        let slow = stage(&root);
        let abandoned = stage(&root).folder.keep();
        for folder in [slow.path(), &abandoned] {
            File::open(folder).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        stage(&root);
        assert!(slow.path().exists() && !abandoned.exists());
    }

    #[test]
    fn what_a_killed_rewrite_staged_is_removed_unless_it_has_a_late_file() {
        for (is_swapped, is_late, is_recovered) in
            [(false, false, false), (true, false, false), (true, true, false), (true, true, true)]
        {
            let root = tempfile::tempdir().unwrap();
            let staging = root.path().join(format!("{STAGING_PREFIX}killed"));
            let table = root.path().join("table");
            let (partition, staged) = (table.join("k=1"), staging.join("output/k=1"));
            fs::create_dir_all(partition.join("old")).unwrap();
            fs::create_dir_all(staged.join("new")).unwrap();
            let swap = late_files::CheckedSwap::list(&table, &staged, &partition).unwrap();
            late_files::record(&table, &staging, &[swap]).unwrap();
            if is_late {
                fs::write(partition.join("late"), "").unwrap();
            }
            if is_swapped {
                partitions::rename(&staged, &partition, RenameFlags::EXCHANGE).unwrap();
            }
            File::open(&staging).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            if is_recovered {
                late_files::recover(&table).unwrap();
            }
            stage(&root);
            assert_eq!(staging.exists(), is_late && !is_recovered);
            assert_eq!(partition.join("late").exists(), is_recovered);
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
        let ours = attempt(&staging, 1, "ours");
        fs::create_dir(&output).unwrap();
        fs::write(output.join("theirs"), "").unwrap();
        assert!(staging.commit(&[ours], &[]).is_err());
        assert_eq!((names(root.path()), names(&output)), (vec!["out".into()], vec!["theirs".into()]));
    }
}
