//! Hidden folders in the root of an output folder, which say what each job has published there.
//!
//! ```text
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER/           empty: the job's export has finished
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.pending/   release 0.2.1 was interrupted in the job's swaps
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.emptied/   the job's rows were deleted with all others
//! .tidewater-written-by-job-ID.NUMBER.delta/                     the job has committed to a Delta table here
//! PARTITION/.tidewater-rerun-NUMBER/                             such a job has written this partition again
//! ```
//!
//! They hold no files, because Polars and DuckDB's globs take even a hidden file for Parquet. In S3 only a Delta table has
//! receipts. They are objects with the same names, in the folder [`S3_FOLDER`] of its root.
//!
//! While a job replaces partitions, its pending receipt is in the [intent record](super::intent).
//!
//! Jobs are numbered in the order of their first writes, and **a job keeps its number for as long as the folder exists**.
//! A job that writes again after the folder was emptied is a *rerun*. It replaces a partition only if the partition
//! itself says that a rerun with no higher number wrote it. Any other partition is newer than the emptying, and so than
//! the job.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidewater_datasource::{INTENT_RECORD, RECEIPT_PREFIX, recorded_paths};
use tidewater_s3::{S3Error, S3ErrorKind, S3Url};
use tidewater_sys::sync_folder;

use super::order::PartitionAge;
use super::owner::{Digests, Owner, format_digests, parse_digests};
use super::staging::StagingFolder;
use crate::Result;

/// One folder holds them all, so that the first page of a listing of the root still has the log.
const S3_FOLDER: &str = ".tidewater-written-by-jobs";
const PENDING_SUFFIX: &str = ".pending";
const EMPTIED_SUFFIX: &str = ".emptied";
const DELTA_SUFFIX: &str = ".delta";
const RERUN_PREFIX: &str = ".tidewater-rerun-";
/// In a pending receipt of release 0.2.1, this folder names a file of each new partition.
const INTENDED: &str = "intended";
const FIRST_NUMBER: u64 = 1;
/// The number of a job whose receipt was added when other jobs may have followed it.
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

/// A job that writes to the folder again: after it was emptied, or after others have followed its unfinished attempt.
pub(super) struct Rerun {
    number: u64,
    /// It is false if another request has reused the job's id.
    is_same_request: bool,
}

/// The receipts that a folder had when it was listed.
#[derive(Clone, Debug, Default)]
pub(super) struct Receipts {
    folder: PathBuf,
    receipts: Vec<Receipt>,
    /// Those in the intent record.
    intended: Vec<Receipt>,
    /// Whether it had a pending receipt, or anything but receipts.
    pub has_contents: bool,
    /// Whether it had anything that readers do not skip. Otherwise the rows that its receipts describe are gone.
    pub has_data: bool,
}

/// Only the holder of a folder's lock changes its receipts or its partitions, or puts another folder in its place.
pub(super) struct TableLock {
    table: PathBuf,
    _folder: File,
}

impl Receipt {
    fn new(owner: &Owner, number: u64, state: State) -> Self {
        Self { owner: owner.name.clone(), digests: owner.digests(), number, state }
    }

    fn parse(name: &str) -> Option<Self> {
        let name = name.strip_prefix(RECEIPT_PREFIX)?;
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
        format!("{RECEIPT_PREFIX}{owner}{}.{}{suffix}", digests.unwrap_or_default(), self.number)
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

impl TableLock {
    pub fn acquire(table: &Path) -> io::Result<Self> {
        Self::with(table, File::lock)
    }

    /// Fails instead of waiting.
    pub fn try_acquire(table: &Path) -> io::Result<Self> {
        Self::with(table, |folder| Ok(folder.try_lock()?))
    }

    fn with(table: &Path, lock: impl Fn(&File) -> io::Result<()>) -> io::Result<Self> {
        loop {
            let folder = File::open(table)?;
            lock(&folder)?;
            if folder.metadata()?.ino() == table.metadata()?.ino() {
                return Ok(Self { table: table.into(), _folder: folder });
            }
        }
    }

    pub fn table(&self) -> &Path {
        &self.table
    }
}

impl Rerun {
    /// Durably records the job's number in a staged partition, with which the record is then swapped.
    pub fn label(&self, partition: &Path) -> io::Result<()> {
        fs::create_dir(partition.join(format!("{RERUN_PREFIX}{}", self.number)))?;
        sync_folder(partition)
    }

    pub fn age_of(&self, partition: &Path) -> io::Result<PartitionAge> {
        if !partition.try_exists()? {
            return Ok(PartitionAge::NotNewer);
        }
        let number =
            |entry: &DirEntry| entry.file_name().to_str()?.strip_prefix(RERUN_PREFIX)?.parse::<u64>().ok();
        let entries = entries_of(partition)?;
        let record = entries.iter().find(|it| number(it).is_some());
        if record.map_or(Ok(false), |it| super::arrival::has_files_after(partition, &it.path()))? {
            return Ok(PartitionAge::Unknown);
        }
        Ok(match record.and_then(number) {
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
        // A receipt moves from the record to the root, so a reader without the lock misses none in this order.
        let intended = entries_of(&folder.join(INTENT_RECORD))?;
        found.intended.extend(intended.iter().filter_map(|it| Receipt::parse(it.file_name().to_str()?)));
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

    fn all(&self) -> impl Iterator<Item = &Receipt> {
        self.receipts.iter().chain(&self.intended)
    }

    fn of<'a>(&'a self, owner: &'a Owner) -> impl Iterator<Item = &'a Receipt> {
        self.all().filter(|receipt| receipt.owner == owner.name)
    }

    /// The owner's number, which is the next one if it has not written here.
    fn number(&self, owner: &Owner) -> u64 {
        let next = || match &owner.late {
            Some(late) if late.was_superseded() => UNKNOWN_NUMBER,
            _ => self.all().map(|it| it.number + 1).max().unwrap_or(FIRST_NUMBER),
        };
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

    pub fn has_any_of_plain_files(&self) -> bool {
        self.all().any(|receipt| receipt.state != State::Delta)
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
        current.try_for_each(|receipt| owner.check(&place, receipt.digests))
    }

    /// Whether an attempt under the owner's name, for whichever request, may have made a swap without finishing.
    pub fn is_partly_written(&self, owner: &Owner) -> bool {
        self.has_data && !self.has_finished(owner) && self.of(owner).any(|it| it.state == State::Pending)
    }

    /// See [`Owner::has_lasting_digest`].
    pub fn has_lasting_digest(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| {
            receipt.state == State::Finished && owner.has_lasting_digest(receipt.digests, u64::MAX)
        })
    }

    pub fn rerun(&self, owner: &Owner) -> Option<Rerun> {
        let is_overtaken =
            |own: &Receipt| self.receipts.iter().any(|it| it.number > own.number && it.state.is_current());
        let mut own = self.receipts.iter().filter(|it| it.owner == owner.name);
        let receipt = own.find(|it| !it.state.is_current() || is_overtaken(it))?;
        // Its rows are gone, so it may write in another way. It has to, if other reruns have filled the folder first.
        let is_same_request = owner.in_any_mode().check(&self.folder.display(), receipt.digests).is_ok();
        Some(Rerun { number: receipt.number, is_same_request })
    }

    /// If the folder's partitions have all been deleted, lets each job write its own again. The caller holds the
    /// folder's lock.
    pub fn record_if_emptied(self, scratch: &StagingFolder) -> io::Result<()> {
        if self.has_data {
            return Ok(());
        }
        let stale = Vec::from_iter(self.all().filter(|it| it.state.is_current()));
        // The folder must never be empty, or another client could rename a new one over it, and get past the lock.
        stale.iter().try_for_each(|it| fs::create_dir_all(self.path(&it.emptied())))?;
        sync_folder(&self.folder)?;
        stale.iter().try_for_each(|it| scratch.discard(&self.path(it)))?;
        scratch.discard(&self.folder.join(INTENT_RECORD))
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

    /// Names the receipts for the owner's intent record. They include those of the record that it supersedes.
    pub fn pending_with(&self, owner: &Owner) -> Vec<String> {
        let own = Receipt::new(owner, self.number(owner), State::Pending);
        self.intended.iter().filter(|it| it.owner != owner.name).chain([&own]).map(Receipt::name).collect()
    }

    /// Records that the intent record's swaps, of the partitions that `is_replaced` selects, are durable.
    pub fn finish(&self, is_replaced: impl Fn(&Path) -> bool, scratch: &StagingFolder) -> io::Result<()> {
        for receipt in &self.intended {
            fs::create_dir_all(self.path(&Receipt { state: State::Finished, ..receipt.clone() }))?;
        }
        sync_folder(&self.folder)?;
        for earlier in self.receipts.iter().filter(|it| it.state != State::Finished) {
            if self.intended.iter().any(|it| it.owner == earlier.owner) {
                scratch.discard(&self.path(earlier))?;
            } else if earlier.state == State::Pending {
                strike_partitions(&self.path(earlier).join(INTENDED), &is_replaced)?;
            }
        }
        Ok(())
    }
}

/// Takes partitions off the list of an interrupted export of release 0.2.1, so that readers no longer miss its files there.
fn strike_partitions(list: &Path, is_replaced: impl Fn(&Path) -> bool) -> io::Result<()> {
    for file in recorded_paths(list)?.iter().filter(|file| file.parent().is_some_and(&is_replaced)) {
        // This ends at the first folder that has other entries.
        let _ = file.ancestors().try_for_each(|folder| fs::remove_dir(list.join(folder)));
    }
    Ok(())
}

/// A missing folder has none.
pub(super) fn entries_of(folder: &Path) -> io::Result<Vec<DirEntry>> {
    ignore_missing(fs::read_dir(folder).and_then(Iterator::collect))
}

fn ignore_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn ignore_refusal<T: Default>(outcome: Result<T, S3Error>) -> Result<T, S3Error> {
    outcome
        .or_else(|error| if error.kind == S3ErrorKind::Unavailable { Err(error) } else { Ok(T::default()) })
}
