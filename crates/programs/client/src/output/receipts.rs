//! Hidden folders in the root of an output folder, which say what each job has published there.
//!
//! ```text
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER/           empty: the job's export has finished
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.pending/   the job's [`SwapProgress`], until then
//!     intended/PARTITION/FILE/
//!     finished/PARTITION/FILE/
//!     checked/FOLDER/STATE/                                      if the query reads the folder: its [`FolderState`]
//!     staged/STAGING/DIGEST/                                     and if it has a request id: see [`super::staged_result`]
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.emptied/   the job's rows were deleted with all others
//! .tidewater-written-by-job-ID.NUMBER.delta/                     the job has committed to a Delta table here
//! PARTITION/.tidewater-rerun-NUMBER/                             such a job has written this partition again
//! ```
//!
//! They hold no files, because Polars and DuckDB's globs take even a hidden file for Parquet. In S3 only a Delta table has
//! receipts. They are objects with the same names, in the folder [`S3_FOLDER`] of its root.
//!
//! A client records the swaps that it intends before it makes any. If it is killed, the next client to lock the folder
//! finds out which of them were made, before it can replace their files. So a partition counts as finished exactly if
//! its swap has happened.
//!
//! Jobs are numbered in the order of their first writes, and **a job keeps its number for as long as the folder exists**.
//! A job that writes again after the folder was emptied is a *rerun*. It replaces a partition only if the partition
//! itself says that a rerun with no higher number wrote it. Any other partition is newer than the emptying, and so than
//! the job.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::RenameFlags;
use tidewater_s3::{S3Error, S3ErrorKind, S3Url};
use tidewater_sys::sync_folder;

use super::change_time::FolderState;
use super::owner::{Digests, Owner, format_digests, parse_digests};
use super::partitions::rename;
use super::staged_result::StagedResult;
use crate::{Error, Result};

pub(crate) const PREFIX: &str = ".tidewater-written-by-";
/// One folder holds them all, so that the first page of a listing of the root still has the log.
const S3_FOLDER: &str = ".tidewater-written-by-jobs";
const PENDING_SUFFIX: &str = ".pending";
const EMPTIED_SUFFIX: &str = ".emptied";
const DELTA_SUFFIX: &str = ".delta";
const RERUN_PREFIX: &str = ".tidewater-rerun-";
const INTENDED: &str = "intended";
const FINISHED: &str = "finished";
const CHECKED: &str = "checked";
const STAGED: &str = "staged";
const FIRST_NUMBER: u64 = 1;
/// The number of a Delta commit whose receipt was added later, when other jobs may have followed it.
const UNKNOWN_NUMBER: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Pending,
    Finished,
    Emptied,
    /// It matters only once the table's log is gone, so an export of plain files treats it like `Emptied`.
    Delta,
}

impl State {
    /// Whether the job's rows may be among the plain files that the folder has now.
    fn is_current(self) -> bool {
        matches!(self, Self::Pending | Self::Finished)
    }
}

#[derive(Clone, Debug)]
struct Receipt {
    owner: String,
    digests: Option<Digests>,
    number: u64,
    state: State,
}

/// A job that wrote to the folder before it was emptied, and has not finished writing there again.
pub(super) struct Rerun {
    number: u64,
    /// It is false if another request has reused the job's id.
    is_same_request: bool,
}

/// How an existing partition compares with a rerun.
pub(super) enum PartitionAge {
    /// The job itself or an earlier one wrote it.
    NotNewer,
    /// A later job has written it again, so the rerun has nothing left to do there.
    Superseded,
    /// It may be newer.
    Unknown,
}

/// The receipts that a folder had when it was listed.
#[derive(Clone, Debug, Default)]
pub(super) struct Receipts {
    folder: PathBuf,
    receipts: Vec<Receipt>,
    /// Whether it had a pending receipt, or anything but receipts.
    pub has_contents: bool,
    /// Whether it had anything that readers do not skip. Otherwise the rows that its receipts describe are gone.
    pub has_data: bool,
}

/// The first two maps go from a partition's folder, relative to the table, to the name of one of the job's files in it.
#[derive(Default)]
pub(super) struct SwapProgress {
    finished: BTreeMap<PathBuf, PathBuf>,
    intended: BTreeMap<PathBuf, PathBuf>,
    /// See [`FolderState::describe`].
    checked: BTreeMap<PathBuf, PathBuf>,
    /// The name of the staging folder that has the intended partitions, and the digest of its list of files.
    staged: BTreeMap<PathBuf, PathBuf>,
}

impl Receipt {
    fn new(owner: &Owner, number: u64, state: State) -> Self {
        Self { owner: owner.name.clone(), digests: owner.digests(), number, state }
    }

    fn parse(name: &str) -> Option<Self> {
        let name = name.strip_prefix(PREFIX)?;
        let suffixes = [
            (PENDING_SUFFIX, State::Pending),
            (EMPTIED_SUFFIX, State::Emptied),
            (DELTA_SUFFIX, State::Delta),
        ];
        let (stem, state) = suffixes
            .into_iter()
            .find_map(|(suffix, state)| Some((name.strip_suffix(suffix)?, state)))
            .unwrap_or((name, State::Finished));
        let (job, number) = stem.rsplit_once('.')?;
        let (owner, digests) = match job.split_once('.') {
            Some((owner, digests)) => (owner, Some(parse_digests(digests, '-')?)),
            None => (job, None),
        };
        Some(Self { owner: owner.replace('-', " "), digests, number: number.parse().ok()?, state })
    }

    fn name(&self) -> String {
        let owner = self.owner.replace(' ', "-");
        let digests = self.digests.map(|digests| format!(".{}", format_digests(digests, '-')));
        let suffix = match self.state {
            State::Pending => PENDING_SUFFIX,
            State::Finished => "",
            State::Emptied => EMPTIED_SUFFIX,
            State::Delta => DELTA_SUFFIX,
        };
        format!("{PREFIX}{owner}{}.{}{suffix}", digests.unwrap_or_default(), self.number)
    }

    fn emptied(&self) -> Self {
        Self { state: State::Emptied, ..self.clone() }
    }
}

/// Creates the receipt of a finished export in a new folder. The caller syncs the folder.
pub(super) fn create_first(folder: &Path, owner: &Owner) -> io::Result<()> {
    fs::create_dir(folder.join(Receipt::new(owner, FIRST_NUMBER, State::Finished).name()))
}

/// Durably records that the owner has committed to the Delta table in a folder, unless it has a receipt there. This takes
/// no lock, because no plain files are exported to a table, and equal numbers do no harm.
pub(super) fn record_delta_commit(folder: &Path, owner: &Owner, is_late: bool) -> io::Result<()> {
    let receipts = Receipts::list(folder)?;
    let Some(receipt) = receipts.missing_delta_receipt(owner, is_late) else { return Ok(()) };
    match fs::create_dir(receipts.path(&receipt)) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync_folder(folder),
    }
}

/// Like [`record_delta_commit`], for a table in S3. Credentials that may not write receipts leave none.
pub(super) fn record_delta_commit_in_s3(table: &S3Url, owner: &Owner, is_late: bool) -> Result<(), S3Error> {
    let Some(receipt) = Receipts::list_in_s3(table)?.missing_delta_receipt(owner, is_late) else {
        return Ok(());
    };
    ignore_refusal(table.join(S3_FOLDER).join(&receipt.name()).create(&owner.name)).map(drop)
}

/// Locks the folder that has this path. Only the holder of the lock changes its receipts, or puts another in its place.
pub(super) fn lock(folder: &Path) -> io::Result<File> {
    loop {
        let lock = File::open(folder)?;
        lock.lock()?;
        if lock.metadata()?.ino() == folder.metadata()?.ino() {
            return Ok(lock);
        }
    }
}

impl Rerun {
    /// Durably records the job's number in a staged partition, with which the record is then swapped.
    pub fn label(&self, partition: &Path) -> io::Result<()> {
        fs::create_dir(partition.join(format!("{RERUN_PREFIX}{}", self.number)))?;
        sync_folder(partition)
    }

    pub fn age_of(&self, partition: &Path) -> io::Result<PartitionAge> {
        let number =
            |entry: &DirEntry| entry.file_name().to_str()?.strip_prefix(RERUN_PREFIX)?.parse::<u64>().ok();
        Ok(match entries_of(partition)?.iter().find_map(number) {
            Some(number) if [number, self.number].contains(&UNKNOWN_NUMBER) => PartitionAge::Unknown,
            Some(number) if number <= self.number => PartitionAge::NotNewer,
            Some(_) if self.is_same_request => PartitionAge::Superseded,
            _ => PartitionAge::Unknown,
        })
    }
}

impl Receipts {
    /// A missing folder has none.
    pub fn list(folder: &Path) -> io::Result<Self> {
        let mut found = Self { folder: folder.into(), ..Self::default() };
        for entry in entries_of(folder)? {
            let name = entry.file_name().to_string_lossy().into_owned();
            let receipt = Receipt::parse(&name);
            found.has_contents |= receipt.as_ref().is_none_or(|it| it.state == State::Pending);
            found.has_data |= !name.starts_with(['.', '_']);
            found.receipts.extend(receipt);
        }
        Ok(found)
    }

    /// Lists the receipts of a Delta table in S3. Credentials that may not list them find none.
    pub fn list_in_s3(table: &S3Url) -> Result<Self, S3Error> {
        let objects = ignore_refusal(table.join(S3_FOLDER).list())?;
        let receipts = objects.iter().filter_map(|object| Receipt::parse(object.url.name())).collect();
        Ok(Self { receipts, ..Self::default() })
    }

    fn missing_delta_receipt(&self, owner: &Owner, is_late: bool) -> Option<Receipt> {
        let number = if is_late { UNKNOWN_NUMBER } else { self.number(owner) };
        (!self.has_any(owner)).then(|| Receipt { digests: None, ..Receipt::new(owner, number, State::Delta) })
    }

    fn path(&self, receipt: &Receipt) -> PathBuf {
        self.folder.join(receipt.name())
    }

    fn of<'a>(&'a self, owner: &'a Owner) -> impl Iterator<Item = &'a Receipt> {
        self.receipts.iter().filter(|receipt| receipt.owner == owner.name)
    }

    /// The owner's number, which is the next one if it has not written here.
    fn number(&self, owner: &Owner) -> u64 {
        let next = || self.receipts.iter().map(|it| it.number + 1).max().unwrap_or(FIRST_NUMBER);
        self.of(owner).next().map_or_else(next, |receipt| receipt.number)
    }

    pub fn has_any(&self, owner: &Owner) -> bool {
        self.of(owner).next().is_some()
    }

    /// Names the jobs that are known to have written here before the owner first did. It is empty if the owner never has.
    pub fn jobs_before(&self, owner: &Owner) -> impl Iterator<Item = &str> {
        let own = self.of(owner).map(|it| it.number).filter(|&number| number != UNKNOWN_NUMBER).min();
        let earlier = FIRST_NUMBER..own.unwrap_or(FIRST_NUMBER);
        self.receipts.iter().filter(move |it| earlier.contains(&it.number)).map(|it| it.owner.as_str())
    }

    pub fn has_written_plain_files(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| receipt.state != State::Delta)
    }

    pub fn has_finished(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| receipt.state == State::Finished)
    }

    /// Like [`Self::has_finished`], but a folder whose files have all been deleted is written again.
    pub fn is_complete(&self, owner: &Owner) -> bool {
        self.has_data && self.has_finished(owner)
    }

    /// Refuses a folder that a different request has written to under the owner's name.
    pub fn check_request(&self, owner: &Owner) -> Result<()> {
        let place = format!("the output folder {}", self.folder.display());
        if self.has_lasting_digest(owner) {
            return Ok(());
        }
        let mut current = self.of(owner).filter(|receipt| receipt.state.is_current());
        let outcome = current.try_for_each(|receipt| owner.check(&place, receipt.digests));
        if outcome.is_err() && self.is_half_rewritten(owner) {
            return Err(Error::OutputUnknown(format!(
                "{place} may be half rewritten: an earlier attempt at this request was interrupted after it had \
                 replaced some or all of its partitions, and the query reads them. Do not repeat it with a new request \
                 id, which would apply it twice there. If a cluster still has the job's result, `job wait --request-id` \
                 with the same output options replaces the rest. Otherwise restore the folder, or rewrite only the \
                 rest: {} names a file for each partition, and those that have their file were replaced",
                self.pending_path(owner).display()
            )));
        }
        outcome
    }

    /// Whether the owner's request reads this folder, and an attempt at it has made a swap without finishing.
    pub fn is_half_rewritten(&self, owner: &Owner) -> bool {
        self.half_rewritten_with(owner).is_some()
    }

    /// If [`Self::is_half_rewritten`], returns the digests that the attempt has recorded.
    pub fn half_rewritten_with(&self, owner: &Owner) -> Option<Digests> {
        let found = self.of(owner).find(|receipt| {
            receipt.state == State::Pending
                && owner.has_lasting_digest(receipt.digests, u64::MAX)
                && SwapProgress::read(&self.path(receipt)).is_ok_and(|it| it.has_begun(&self.folder))
        });
        found?.digests
    }

    /// Whether an attempt under the owner's name, for whichever request, has made a swap without finishing.
    pub fn is_partly_written(&self, owner: &Owner) -> bool {
        !self.has_finished(owner)
            && self.has_data
            && SwapProgress::read(&self.pending_path(owner)).is_ok_and(|it| it.has_begun(&self.folder))
    }

    /// See [`Owner::has_lasting_digest`].
    pub fn has_lasting_digest(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| {
            receipt.state == State::Finished && owner.has_lasting_digest(receipt.digests, u64::MAX)
        })
    }

    pub fn rerun(&self, owner: &Owner) -> Option<Rerun> {
        let receipt = self.of(owner).find(|receipt| !receipt.state.is_current())?;
        let is_same_request = owner.check(&self.folder.display(), receipt.digests).is_ok();
        Some(Rerun { number: receipt.number, is_same_request })
    }

    /// If the folder's partitions have all been deleted, lets each job write its own again. The caller holds the
    /// folder's lock.
    pub fn record_if_emptied(&mut self, scratch: &Path) -> io::Result<()> {
        if self.has_data {
            return Ok(());
        }
        let stale = Vec::from_iter(self.receipts.iter().filter(|it| it.state.is_current()));
        // The folder must never be empty, or another client could rename a new one over it, and get past the lock.
        stale.iter().try_for_each(|it| fs::create_dir_all(self.path(&it.emptied())))?;
        sync_folder(&self.folder)?;
        stale.iter().try_for_each(|it| discard(&self.path(it), scratch))?;
        *self = Self::list(&self.folder)?;
        Ok(())
    }

    /// Durably copies the receipts of an emptied folder to the owner's new folder, which has these partitions and is to
    /// take its place. The caller holds the old folder's lock.
    pub fn copy_to(&self, successor: &Path, owner: &Owner, partitions: &BTreeSet<PathBuf>) -> io::Result<()> {
        let number = self.number(owner);
        let staged = Self::list(successor)?;
        for own in &staged.receipts {
            fs::remove_dir(staged.path(own))?;
            fs::create_dir(staged.path(&Receipt { number, ..own.clone() }))?;
        }
        for receipt in self.receipts.iter().filter(|it| it.owner != owner.name || staged.receipts.is_empty())
        {
            fs::create_dir_all(staged.path(&receipt.emptied()))?;
        }
        if self.has_any(owner) {
            let rerun = Rerun { number, is_same_request: true };
            partitions.iter().try_for_each(|partition| rerun.label(partition))?;
        }
        sync_folder(successor)
    }

    /// Removes the receipts of a folder that has no contents.
    pub fn remove(&self) -> io::Result<()> {
        self.receipts.iter().try_for_each(|receipt| ignore_missing(fs::remove_dir(self.path(receipt))))
    }

    /// Records which of the intended swaps of any job have happened. The caller holds the folder's lock, so their
    /// clients have ended. `scratch` is a folder on the same file system.
    pub fn settle(&self, scratch: &Path) -> Result<()> {
        let settle = |path: &Path| {
            let mut progress = SwapProgress::read(path)?;
            if progress.intended.is_empty() {
                return Ok(());
            }
            for (partition, file) in std::mem::take(&mut progress.intended) {
                if self.folder.join(&partition).join(&file).try_exists()? {
                    partition.ancestors().skip(1).try_for_each(|it| sync_folder(&self.folder.join(it)))?;
                    progress.finished.insert(partition, file);
                }
            }
            if progress.has_begun(&self.folder) {
                progress.write(path, scratch)
            } else {
                discard(path, scratch)
            }
        };
        let pending = self.receipts.iter().filter(|receipt| receipt.state == State::Pending);
        let mut paths = pending.map(|receipt| self.path(receipt));
        paths.try_for_each(|path| settle(&path).map_err(|error| Error::local(&path, error)))
    }

    /// The folder that has the owner's [`SwapProgress`]. It need not exist.
    pub fn pending_path(&self, owner: &Owner) -> PathBuf {
        match self.of(owner).find(|receipt| receipt.state == State::Pending) {
            Some(receipt) => self.path(receipt),
            None => self.path(&Receipt::new(owner, self.number(owner), State::Pending)),
        }
    }

    /// Records that all of the owner's swaps are durable.
    pub fn finish(&self, owner: &Owner, scratch: &Path) -> io::Result<()> {
        fs::create_dir(self.path(&Receipt::new(owner, self.number(owner), State::Finished)))?;
        sync_folder(&self.folder)?;
        discard(&self.pending_path(owner), scratch)?;
        self.of(owner).try_for_each(|receipt| discard(&self.path(receipt), scratch))
    }
}

impl SwapProgress {
    pub fn read(path: &Path) -> io::Result<Self> {
        // Swaps only ever move from the first list to the second, so a reader without the lock misses none.
        let intended = read_swaps(&path.join(INTENDED))?;
        let finished = read_swaps(&path.join(FINISHED))?;
        Ok(Self {
            intended,
            finished,
            checked: read_swaps(&path.join(CHECKED))?,
            staged: read_swaps(&path.join(STAGED))?,
        })
    }

    /// Replaces the folder atomically and durably.
    pub fn write(&self, path: &Path, scratch: &Path) -> io::Result<()> {
        let temporary = unused_path(scratch);
        let mut folders = BTreeSet::from([temporary.clone()]);
        for (name, swaps) in [
            (FINISHED, &self.finished),
            (INTENDED, &self.intended),
            (CHECKED, &self.checked),
            (STAGED, &self.staged),
        ] {
            for (partition, file) in swaps {
                let swap = temporary.join(name).join(partition).join(file);
                folders.extend(swap.ancestors().take_while(|it| *it != temporary).map(PathBuf::from));
            }
        }
        // A folder sorts before those in it.
        folders.iter().try_for_each(fs::create_dir)?;
        folders.iter().try_for_each(|folder| sync_folder(folder))?;
        let flags = if path.try_exists()? { RenameFlags::EXCHANGE } else { RenameFlags::NOREPLACE };
        rename(&temporary, path, flags)?;
        sync_folder(path.parent().expect("it is in the table"))
    }

    /// Returns whether the job has published this partition, and something else has replaced or deleted it since.
    pub fn is_superseded(&self, table: &Path, partition: &Path) -> io::Result<bool> {
        let Some(file) = self.finished.get(partition) else { return Ok(false) };
        Ok(!table.join(partition).join(file).try_exists()?)
    }

    /// Whether the job has made a swap, or may have.
    pub fn has_begun(&self, table: &Path) -> bool {
        if self
            .finished
            .keys()
            .chain(self.intended.keys())
            .any(|partition| self.has_swapped(table, partition))
        {
            return true;
        }
        // Another program may have replaced every partition that it swapped.
        match StagedResult::of(table, self) {
            Ok(result) => result.lacks_a_file(),
            Err(error) => error.kind() == ErrorKind::PermissionDenied,
        }
    }

    pub fn has_swapped(&self, table: &Path, partition: &Path) -> bool {
        self.has_published(partition)
            || self.intended.get(partition).is_some_and(|file| table.join(partition).join(file).exists())
    }

    pub fn staging(&self) -> Option<(&Path, &Path)> {
        self.staged.first_key_value().map(|(name, digest)| (name.as_path(), digest.as_path()))
    }

    pub fn set_staging(&mut self, name_and_digest: Option<(PathBuf, PathBuf)>) {
        self.staged = name_and_digest.into_iter().collect();
    }

    /// Records that the intended partitions were read in this state.
    pub fn set_checked(&mut self, table: &Path, state: &FolderState) {
        for folder in self.intended.keys().flat_map(|partition| partition.ancestors().take(2)) {
            self.checked.insert(folder.into(), state.describe(&table.join(folder)).into());
        }
    }

    pub fn checked(&self, table: &Path) -> Option<FolderState> {
        FolderState::restore(table, &self.checked)
    }

    pub fn has_published(&self, partition: &Path) -> bool {
        self.finished.contains_key(partition)
    }

    pub fn intend(&mut self, partition: &Path, file: &Path) {
        self.intended.insert(partition.into(), file.into());
    }
}

/// Reads the folders `PARTITION/FILE` below `root`.
fn read_swaps(root: &Path) -> io::Result<BTreeMap<PathBuf, PathBuf>> {
    let mut swaps = BTreeMap::new();
    let mut unvisited = vec![PathBuf::new()];
    while let Some(folder) = unvisited.pop() {
        let entries = entries_of(&root.join(&folder))?;
        if entries.is_empty()
            && let (Some(partition), Some(file)) = (folder.parent(), folder.file_name())
        {
            swaps.insert(partition.into(), file.into());
        }
        unvisited.extend(entries.iter().map(|entry| folder.join(entry.file_name())));
    }
    Ok(swaps)
}

/// A missing folder has none.
fn entries_of(folder: &Path) -> io::Result<Vec<DirEntry>> {
    ignore_missing(fs::read_dir(folder).and_then(Iterator::collect))
}

/// Removes a receipt in one step, by moving it to `scratch`.
fn discard(path: &Path, scratch: &Path) -> io::Result<()> {
    ignore_missing(fs::rename(path, unused_path(scratch)))
}

fn unused_path(scratch: &Path) -> PathBuf {
    scratch.join(format!(".{:016x}", rand::random::<u64>()))
}

fn ignore_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn ignore_refusal<T: Default>(outcome: Result<T, S3Error>) -> Result<T, S3Error> {
    outcome
        .or_else(|error| if error.kind == S3ErrorKind::Unavailable { Err(error) } else { Ok(T::default()) })
}
