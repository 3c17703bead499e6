//! Hidden folders in the root of an output folder, which say what each job has published there.
//!
//! ```text
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER/           empty: the job's export has finished
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.pending/   release 0.2.1 was interrupted in the job's swaps
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].NUMBER.emptied/   the job's rows were deleted with all others
//! .tidewater-written-by-job-ID.NUMBER.delta/                     the job has committed to a Delta table here
//! .tidewater-written-by-job-ID.NUMBER.overwrite/                 the job has overwritten the whole folder
//! ```
//!
//! They hold no files, because Polars and DuckDB's globs take even a hidden file for Parquet. In S3 only a Delta table has
//! receipts. They are objects with the same names, in the folder [`S3_FOLDER`] of its root.
//!
//! While a job replaces partitions, its pending receipt is in the [intent record](super::intent).
//!
//! **A job that has a receipt never writes to the folder again**, so the receipts stay when the folder is emptied or overwritten. Their
//! numbers give the order of the jobs' writes. Only that of an overwrite goes with the next one, since no request id can repeat such a job.

use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidewater_datasource::{INTENT_RECORD, RECEIPT_PREFIX, recorded_paths};
use tidewater_s3::{S3Error, S3ErrorKind, S3Url};
use tidewater_sys::sync_folder;

use super::owner::{Digests, Owner, format_digests, parse_digests};
use super::permit::published_before;
use super::staging::StagingFolder;
use crate::Result;

/// One folder holds them all, so that the first page of a listing of the root still has the log.
const S3_FOLDER: &str = ".tidewater-written-by-jobs";
const PENDING_SUFFIX: &str = ".pending";
const EMPTIED_SUFFIX: &str = ".emptied";
const DELTA_SUFFIX: &str = ".delta";
const OVERWRITE_SUFFIX: &str = ".overwrite";
/// In a pending receipt of release 0.2.1, this folder names a file of each new partition.
const INTENDED: &str = "intended";
const FIRST_NUMBER: u64 = 1;
/// The number of a job whose receipt was added when other jobs may have followed it.
const UNKNOWN_NUMBER: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Pending,
    Finished,
    /// Finished, by a statement that has overwritten the whole folder.
    Overwrite,
    Emptied,
    /// It matters only once the table's log is gone, so an export of plain files treats it like `Emptied`.
    Delta,
}

impl State {
    /// Whether the job's rows may be among the plain files that the folder has now.
    fn is_current(self) -> bool {
        self == Self::Pending || self.is_finished()
    }

    fn is_finished(self) -> bool {
        matches!(self, Self::Finished | Self::Overwrite)
    }
}

#[derive(Clone, Debug)]
struct Receipt {
    owner: String,
    digests: Option<Digests>,
    number: u64,
    state: State,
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
    pub has_partitions: bool,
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
            (OVERWRITE_SUFFIX, State::Overwrite),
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
            State::Overwrite => OVERWRITE_SUFFIX,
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

/// Like [`create_first`], for a folder that overwrites another.
pub(super) fn create_for_overwrite(folder: &Path, owner: &Owner) -> io::Result<()> {
    fs::create_dir(folder.join(Receipt::new(owner, FIRST_NUMBER, State::Overwrite).name()))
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
    match table.join(S3_FOLDER).join(&receipt.name()).create(&owner.name) {
        Err(error) if error.kind != S3ErrorKind::Rejected => Err(error),
        _ => Ok(()),
    }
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
            found.has_partitions |= name.contains('=');
            found.receipts.extend(receipt);
        }
        Ok(found)
    }

    /// Lists the receipts of a Delta table in S3.
    pub fn list_in_s3(table: &S3Url) -> Result<Self, S3Error> {
        let objects = table.join(S3_FOLDER).list()?;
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
        let next = || self.all().map(|it| it.number + 1).max().unwrap_or(FIRST_NUMBER);
        self.of(owner).next().map_or_else(next, |receipt| receipt.number)
    }

    pub fn has_any(&self, owner: &Owner) -> bool {
        self.of(owner).next().is_some()
    }

    /// Whether nothing shows that this has been a folder of plain files before.
    pub fn is_new_folder(&self) -> bool {
        !self.has_contents && self.all().all(|receipt| receipt.state == State::Delta)
    }

    pub fn has_finished(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| receipt.state.is_finished())
    }

    /// Like [`Self::has_finished`], but a folder whose files have all been deleted does not count.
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

    /// Whether the intent record is the owner's.
    pub fn is_replacing(&self, owner: &Owner) -> bool {
        self.intended.iter().any(|it| it.owner == owner.name)
    }

    /// See [`Owner::has_lasting_digest`].
    pub fn has_lasting_digest(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| {
            receipt.state == State::Finished && owner.has_lasting_digest(receipt.digests, u64::MAX)
        })
    }

    /// Returns whether the owner has nothing left to write here. It fails if the owner has written here, and its rows are gone with
    /// all others.
    pub fn has_published(&self, owner: &Owner, has_rows: bool) -> Result<bool> {
        if self.has_data {
            self.check_request(owner)?;
        }
        // Release 0.2.1 let later jobs pass an interrupted one.
        let is_overtaken = |own: &Receipt| self.receipts.iter().any(|it| it.number > own.number);
        if self.of(owner).all(|own| own.state == State::Pending && self.has_data && !is_overtaken(own)) {
            Ok(false)
        } else if self.is_complete(owner) || !has_rows {
            Ok(true)
        } else {
            Err(published_before(&self.folder.display()))
        }
    }

    /// Records that the folder's rows have all been deleted. The caller holds its lock.
    pub fn record_emptied(self, withdraws_intent: bool, scratch: &StagingFolder) -> io::Result<()> {
        let intended = self.intended.iter().filter(|_| withdraws_intent);
        let stale = Vec::from_iter(self.receipts.iter().chain(intended).filter(|it| it.state.is_current()));
        // The folder must never be empty, or another client could rename a new one over it, and get past the lock.
        stale.iter().try_for_each(|it| fs::create_dir_all(self.path(&it.emptied())))?;
        sync_folder(&self.folder)?;
        stale.iter().try_for_each(|it| scratch.discard(&self.path(it)))?;
        if withdraws_intent { scratch.discard(&self.folder.join(INTENT_RECORD)) } else { Ok(()) }
    }

    /// Durably copies the receipts to the owner's new folder, which is to take this one's place. The caller holds this one's lock.
    pub fn copy_to(&self, successor: &Path, owner: &Owner) -> io::Result<()> {
        if self.all().next().is_none() {
            return Ok(());
        }
        let staged = Self::list(successor)?;
        for own in &staged.receipts {
            fs::rename(
                staged.path(own),
                staged.path(&Receipt { number: self.number(owner), ..own.clone() }),
            )?;
        }
        let is_superseded = |it: &Receipt| it.state == State::Overwrite && !staged.receipts.is_empty();
        for receipt in self.all().filter(|it| !is_superseded(it)) {
            let is_confirmed = self.has_data && receipt.state.is_finished();
            fs::create_dir_all(staged.path(&if is_confirmed { receipt.clone() } else { receipt.emptied() }))?;
        }
        sync_folder(successor)
    }

    /// Removes the receipts of a folder that has no contents.
    pub fn remove(&self) -> io::Result<()> {
        self.receipts.iter().try_for_each(|receipt| if_found(fs::remove_dir(self.path(receipt))).map(drop))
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
        for earlier in self.receipts.iter().filter(|it| !it.state.is_finished()) {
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
    Ok(if_found(fs::read_dir(folder).and_then(Iterator::collect))?.unwrap_or_default())
}

/// Only "not found" means absent.
pub(super) fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
