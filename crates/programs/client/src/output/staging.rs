//! The hidden folder next to an output in which its files are written, and the removal of those that killed clients left.
//!
//! ```text
//! PARENT/.tidewater-staged-…/attempt-…          the files of all attempts, their checksums, and whatever is to be deleted
//! PARENT/.tidewater-staged-…/output/            those of the accepted attempts, moved here just before the rename
//! PARENT/.tidewater-staged-…/replacing/TABLE/   the partitions of an intent record of PARENT/TABLE
//! ```

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, StatxAttributes, StatxFlags};
use rustix::fs::{openat, renameat, statx, unlinkat};
use tidewater_datasource::INTENT_RECORD;
use tidewater_export::{ATTEMPT_PREFIX, STAGING_PREFIX, StagedData, StagedFile};
use tidewater_sys::sync_folder;

use super::receipts::TableLock;
use super::{access, arrival, intent};

const OUTPUT: &str = "output";
pub(super) const REPLACING: &str = "replacing";
/// The end of the name of every staging folder but those of release 0.2.0.
const SUFFIX: &str = "-checksummed";

/// A lock on a folder may be seen only by the machine that took it, so a live client also refreshes the folder's time.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(60);
/// A job's own folder outlives its client, as the job does. Each new file refreshes its time.
const JOB_SUFFIX: &str = "-job-checksummed";
const MIN_ABANDONED_JOB_AGE: Duration = Duration::from_secs(3600);
/// The tasks of a job that has just ended may still add files.
const MAX_REMOVAL_ATTEMPTS: usize = 10;
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_REMOVED_LEVELS: usize = 256;

/// It is removed when this is dropped, unless an intent record needs it.
pub(super) struct StagingFolder {
    path: PathBuf,
    /// The open folder. Its lock distinguishes it from a folder that a killed client left.
    folder: File,
    is_kept: bool,
    /// Dropping this ends the thread that refreshes the folder's time.
    _refresher: mpsc::Sender<()>,
}

impl StagingFolder {
    pub fn beside(output: &Path) -> io::Result<Self> {
        Self::create(output, SUFFIX)
    }

    /// The folder in which a job's tasks stage their files. `is_private` says that no other client will need it.
    pub fn for_job(output: &Path, is_private: bool) -> io::Result<Self> {
        Self::create(output, if is_private { SUFFIX } else { JOB_SUFFIX })
    }

    pub fn keep(mut self) {
        self.is_kept = true;
    }

    fn create(output: &Path, suffix: &str) -> io::Result<Self> {
        let parent = output.parent().unwrap_or(output);
        arrival::record_before_change(parent);
        fs::create_dir_all(parent)?;
        let created = access::create_staging(output, |permissions| {
            tempfile::Builder::new()
                .prefix(STAGING_PREFIX)
                .suffix(suffix)
                .permissions(permissions)
                .tempdir_in(parent)
        })?;
        let folder = File::open(created.path())?;
        // If the file system does not support locks, no other client can lock the folder to remove it either.
        let _ = folder.try_lock();
        let refresher = keep_fresh(File::open(created.path())?);
        Ok(Self { path: created.keep(), folder, is_kept: false, _refresher: refresher })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn output(&self) -> PathBuf {
        self.path.join(OUTPUT)
    }

    pub fn unused_path(&self) -> PathBuf {
        self.path.join(StagedData::file_name(rand::random()))
    }

    /// Removes a folder in one step, if it exists, by moving it here.
    pub fn discard(&self, path: &Path) -> io::Result<()> {
        match fs::rename(path, self.unused_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.exists() => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether an intent record names this folder, or may.
    pub fn is_needed(&self) -> bool {
        !matches!(table_that_needs(&self.folder, &self.path), Ok(None))
    }

    /// Moves the accepted files to their paths under [`Self::output`]. The caller syncs that folder itself.
    pub fn gather(&self, files: &[StagedFile]) -> io::Result<()> {
        let output = self.output();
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
        folders.iter().skip(1).try_for_each(|folder| sync_folder(folder))
    }
}

impl Drop for StagingFolder {
    fn drop(&mut self) {
        if !self.is_kept && !self.is_needed() {
            let _ = empty_staging_folder(&self.folder).and_then(|()| fs::remove_dir(&self.path));
        }
    }
}

/// Returns the table whose intent record names the staging folder that is open as `folder`.
fn table_that_needs(folder: &File, path: &Path) -> io::Result<Option<PathBuf>> {
    let names = match open_real_folder(folder, REPLACING.as_ref()) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        tables => names_in(&tables?)?,
    };
    let Some(table) = names.first().map(|name| path.with_file_name(name)) else { return Ok(None) };
    let is_named = table.join(INTENT_RECORD).join(path.file_name().unwrap_or_default()).try_exists()?;
    Ok(is_named.then_some(table))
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
fn open_real_folder(parent: impl AsFd, path: &Path) -> io::Result<File> {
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

/// Removes a folder from [`StagingFolder::for_job`] that is not private. Errors are ignored.
pub(super) fn remove_for_job(path: &Path) {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if name.starts_with(STAGING_PREFIX)
        && name.ends_with(JOB_SUFFIX)
        && let Ok(folder) = open_real_folder(CWD, path)
    {
        let is_removed = |_| empty_staging_folder(&folder).and_then(|()| fs::remove_dir(path)).is_ok();
        _ = (0..MAX_REMOVAL_ATTEMPTS).any(is_removed);
    }
}

/// Removes the staging folders that killed clients left in `parent`. Errors are ignored.
pub(super) fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
            let _ = remove_if_abandoned(&entry.path());
        }
    }
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let folder = open_real_folder(CWD, path)?;
    let age = folder.metadata()?.modified()?.elapsed().unwrap_or_default();
    let min_age =
        if path.to_string_lossy().ends_with(JOB_SUFFIX) { MIN_ABANDONED_JOB_AGE } else { MIN_ABANDONED_AGE };
    // The lock comes first, since a stalled owner could otherwise commit and be killed after the listing.
    if age <= min_age || folder.try_lock().is_err() {
        return Ok(());
    }
    // A user may have put other files there. Release 0.2.1 did too, if it rewrote a folder from itself, and the staged
    // partitions may then be the only copy of their rows. Release 0.2.0 left no sign of that.
    let is_ours = |name: &str| name == OUTPUT || name == REPLACING || name.starts_with(ATTEMPT_PREFIX);
    let names = names_in(&folder)?;
    if !names.iter().all(|name| is_ours(&name.to_string_lossy()))
        || !path.to_string_lossy().ends_with(SUFFIX) && has_partitioned_rows(&path.join(OUTPUT))
    {
        return Ok(());
    }
    if let Some(table) = table_that_needs(&folder, path)? {
        // Nobody has asked this client to write to that table, so it follows no other user's record.
        if table.join(INTENT_RECORD).symlink_metadata()?.uid() != rustix::process::geteuid().as_raw()
            || !intent::roll_forward(&TableLock::try_acquire(&table)?, &StagingFolder::beside(&table)?)?
                .is_empty()
        {
            return Ok(());
        }
    }
    // If a folder above it has been moved meanwhile, the table's record was looked for in the wrong place.
    if names.contains(&REPLACING.into()) && path.symlink_metadata()?.ino() != folder.metadata()?.ino() {
        return Ok(());
    }
    empty_staging_folder(&folder)?;
    fs::remove_dir(path)
}

fn has_partitioned_rows(output: &Path) -> bool {
    let mut folders = vec![output.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            match entry.file_type() {
                Ok(kind) if kind.is_file() && folder != output => return true,
                Ok(kind) if kind.is_dir() && entry.file_name().as_bytes().contains(&b'=') => {
                    folders.push(entry.path())
                }
                _ => {}
            }
        }
    }
    false
}
