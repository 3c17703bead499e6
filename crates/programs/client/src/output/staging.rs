//! The hidden folder next to an output in which its files are written, and the removal of those that killed clients left.
//!
//! ```text
//! PARENT/.tidewater-staged-…/attempt-…          the files of all attempts, their checksums, and whatever is to be deleted
//! PARENT/.tidewater-staged-…/output/            those of the accepted attempts, moved here just before the rename
//! PARENT/.tidewater-staged-…/ready/             the same folder, once the cluster may have its [ticket](super::permit)
//! PARENT/.tidewater-staged-…/revoked/           the same folder, once it can no longer be published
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

use super::permit::{Permit, Ticket};
use super::receipts::{entries_of, if_found};
use super::{access, intent};
use crate::{Error, Result};

const OUTPUT: &str = "output";
const READY: &str = "ready";
const REVOKED: &str = "revoked";
pub(super) const REPLACING: &str = "replacing";
/// The end of the name of every staging folder but those of release 0.2.0.
const SUFFIX: &str = "-checksummed";

/// A lock on a folder may be seen only by the machine that took it, so a live client also refreshes the folder's time.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(60);
/// A job's own folder outlives its client, as the job does. Each new file refreshes its time.
const JOB_SUFFIX: &str = "-job-checksummed";
const MIN_ABANDONED_JOB_AGE: Duration = Duration::from_secs(3600);
/// An empty folder [`REVOKED`] stays for this long, so that a retry can tell that the files were never published.
const MIN_ABANDONED_TICKET_AGE: Duration = Duration::from_secs(7 * 24 * 3600);
/// The tasks of a job that has just ended may still add files.
const MAX_REMOVAL_ATTEMPTS: usize = 10;
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_REMOVED_LEVELS: usize = 256;

/// It is removed when this is dropped, unless an intent record needs it.
pub(super) struct StagingFolder {
    path: PathBuf,
    /// The open folder. Its lock distinguishes it from a folder that a killed client left.
    folder: File,
    /// The random number in its name.
    number: u64,
    is_kept: bool,
    /// The path and the inode of the output, once it is complete.
    output: Option<(PathBuf, u64)>,
    /// Whether the cluster may have a ticket that names this folder, for a request that is not known to be published.
    has_ticket: bool,
    /// The staging folders of the attempts whose tickets this one has taken over.
    taken_over: Vec<PathBuf>,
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
        let number = rand::random();
        fs::create_dir_all(parent)?;
        let created = access::create_staging(output, |permissions| {
            tempfile::Builder::new()
                .prefix(&name_of(number, suffix))
                .rand_bytes(0)
                .permissions(permissions)
                .tempdir_in(parent)
        })?;
        let folder = File::open(created.path())?;
        // If the file system does not support locks, no other client can lock the folder to remove it either.
        let _ = folder.try_lock();
        let refresher = keep_fresh(File::open(created.path())?);
        Ok(Self {
            path: created.keep(),
            folder,
            number,
            is_kept: false,
            has_ticket: false,
            taken_over: Vec::new(),
            output: None,
            _refresher: refresher,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn output(&self) -> PathBuf {
        self.output.as_ref().map_or_else(|| self.path.join(OUTPUT), |(path, _)| path.clone())
    }

    pub fn unused_path(&self) -> PathBuf {
        self.path.join(StagedData::file_name(rand::random()))
    }

    /// Removes a folder in one step, if it exists, by moving it here.
    pub fn discard(&self, path: &Path) -> io::Result<()> {
        match fs::rename(path, self.unused_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.try_exists()? => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether an intent record names this folder, or may.
    pub fn is_needed(&self) -> bool {
        !matches!(table_that_needs(&self.folder, &self.path), Ok(None))
    }

    /// Gets the permit to publish the output, which is complete and durable, at `target`. Every way to publish renames that folder.
    /// `is_unfinished` says whether the target has an intent record of the same request, whose own files may be lost.
    pub fn obtain_permit(
        &mut self,
        target: &Path,
        is_unfinished: impl Fn() -> io::Result<bool>,
        permit: &mut Permit,
    ) -> Result<()> {
        let failed = |error| Error::local(target, error);
        let mut output = self.output();
        let inode = output.metadata().map_err(failed)?.ino();
        if permit.is_recorded() {
            output = self.path.join(READY);
            fs::rename(self.output(), &output).map_err(failed)?;
            // A ticket that is lost in a power cut only refuses a later delivery. Without a request id, the job can run again.
            if permit.has_request_id() {
                self.path.ancestors().take(2).try_for_each(sync_folder).map_err(failed)?;
            }
        }
        self.output = Some((output, inode));
        let mut taken_over = Vec::new();
        let outcome = permit.obtain(&target.display(), [self.number, inode], |earlier| {
            let path = self.path.with_file_name(name_of(earlier.folder, SUFFIX));
            taken_over.push(path.clone());
            Ok(revoke(&path, earlier).map_err(failed)? || is_unfinished().map_err(failed)?)
        });
        self.taken_over = taken_over;
        self.has_ticket =
            permit.is_recorded() && !matches!(outcome, Err(Error::Failed(_) | Error::AlreadyPublished(_)));
        outcome
    }

    /// Call this just before the rename that publishes the output. If that was revoked, a write to its path may have made another.
    pub fn intact_output(&self) -> io::Result<PathBuf> {
        match &self.output {
            Some((path, inode)) if path.metadata()?.ino() == *inode => Ok(path.clone()),
            _ => Err(ErrorKind::NotFound.into()),
        }
    }

    /// Whether another attempt has taken this one's ticket over.
    pub fn is_revoked(&self) -> bool {
        self.path.join(REVOKED).exists()
    }

    /// Keeps only the tickets that a retry may look for after this outcome. The cluster drops that of an only attempt which has failed.
    pub fn release_tickets(&mut self, outcome: &Result<()>) {
        match outcome {
            Ok(()) => {
                self.has_ticket = false;
                self.taken_over.iter().for_each(|path| _ = remove_unless_in_use(path, |_| Duration::ZERO));
            }
            Err(Error::Failed(_)) if self.taken_over.is_empty() && !self.is_revoked() => {
                self.has_ticket = false
            }
            Err(_) => {}
        }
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
            let _ = remove_staging_folder(&self.folder, &self.path, self.has_ticket);
        }
    }
}

/// Keeps the attempt whose staging folder this is from ever publishing. Returns false if it may have done so. An exchange leaves the
/// old folder under the staged one's name, so only the inode tells.
fn revoke(path: &Path, ticket: Ticket) -> io::Result<bool> {
    let Some(folder) = if_found(open_real_folder(CWD, path))? else { return Ok(false) };
    let is_staged = |name: &str| {
        let found = if_found(open_real_folder(&folder, name.as_ref()).and_then(|it| it.metadata()))?;
        io::Result::Ok(found.is_some_and(|it| it.ino() == ticket.inode))
    };
    if is_staged(READY)? {
        if_found(renameat(&folder, READY, &folder, REVOKED).map_err(io::Error::from))?;
        folder.sync_all()?;
    }
    is_staged(REVOKED)
}

fn name_of(number: u64, suffix: &str) -> String {
    format!("{STAGING_PREFIX}{number:016x}{suffix}")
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
fn remove_staging_folder(folder: &File, path: &Path, keeps_ticket: bool) -> io::Result<()> {
    // A second `ready` has been made by a write to the first one's path, and is no ticket.
    let names = names_in(folder)?;
    if names.contains(&READY.into()) && !names.contains(&REVOKED.into()) {
        renameat(folder, READY, folder, REVOKED)?;
    }
    let mut has_kept_ticket = false;
    for mut name in names_in(folder)? {
        if name == REVOKED
            && keeps_ticket
            && let Ok(ticket) = open_real_folder(folder, name.as_ref())
        {
            has_kept_ticket = true;
            names_in(&ticket)?
                .iter()
                .try_for_each(|name| remove_entry(folder, &ticket, name, MAX_REMOVED_LEVELS))?;
            continue;
        } else if name == OUTPUT {
            name = StagedData::file_name(rand::random()).into();
            renameat(folder, OUTPUT, folder, &name)?;
        }
        remove_entry(folder, folder, &name, MAX_REMOVED_LEVELS)?;
    }
    if has_kept_ticket { Ok(()) } else { fs::remove_dir(path) }
}

/// Removes a folder from [`StagingFolder::for_job`] that is not private. Errors are ignored.
pub(super) fn remove_for_job(path: &Path) {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if name.starts_with(STAGING_PREFIX)
        && name.ends_with(JOB_SUFFIX)
        && let Ok(folder) = open_real_folder(CWD, path)
    {
        let is_removed = |_| remove_staging_folder(&folder, path, false).is_ok();
        _ = (0..MAX_REMOVAL_ATTEMPTS).any(is_removed);
    }
}

/// Removes the staging folders that killed clients left in `parent`. Errors are ignored.
pub(super) fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
            let is_of_job = entry.file_name().to_string_lossy().ends_with(JOB_SUFFIX);
            let _ = remove_unless_in_use(&entry.path(), |has_ticket| match (has_ticket, is_of_job) {
                (true, _) => MIN_ABANDONED_TICKET_AGE,
                (_, true) => MIN_ABANDONED_JOB_AGE,
                _ => MIN_ABANDONED_AGE,
            });
        }
    }
}

/// `min_age` gives the age from which the files are removed, and if it is given true, that from which a ticket is.
fn remove_unless_in_use(path: &Path, min_age: impl Fn(bool) -> Duration) -> io::Result<()> {
    let folder = open_real_folder(CWD, path)?;
    let age = folder.metadata()?.modified()?.elapsed().unwrap_or_default();
    // The lock comes first, since a stalled owner could otherwise commit and be killed after the listing.
    if age < min_age(false) || folder.try_lock().is_err() {
        return Ok(());
    }
    // A user may have put other files there. Release 0.2.1 did too, if it rewrote a folder from itself, and the staged
    // partitions may then be the only copy of their rows. Release 0.2.0 left no sign of that.
    let is_ours =
        |name: &str| [OUTPUT, REPLACING, READY, REVOKED].contains(&name) || name.starts_with(ATTEMPT_PREFIX);
    let names = names_in(&folder)?;
    if !names.iter().all(|name| is_ours(&name.to_string_lossy()))
        || !path.to_string_lossy().ends_with(SUFFIX) && has_partitioned_rows(&path.join(OUTPUT))?
    {
        return Ok(());
    }
    if let Some(table) = table_that_needs(&folder, path)?
        && !intent::finish_own_replacement(&table)?
    {
        return Ok(());
    }
    // If a folder above it has been moved meanwhile, the table's record was looked for in the wrong place.
    if names.contains(&REPLACING.into()) && path.symlink_metadata()?.ino() != folder.metadata()?.ino() {
        return Ok(());
    }
    remove_staging_folder(&folder, path, age < min_age(true))
}

fn has_partitioned_rows(output: &Path) -> io::Result<bool> {
    let mut folders = vec![output.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in entries_of(&folder)? {
            let kind = entry.file_type()?;
            if kind.is_file() && folder != output {
                return Ok(true);
            } else if kind.is_dir() && entry.file_name().as_bytes().contains(&b'=') {
                folders.push(entry.path());
            }
        }
    }
    Ok(false)
}
