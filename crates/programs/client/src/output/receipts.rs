//! Hidden folders in the root of an output folder, which say what each job has published there.
//!
//! ```text
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST]/           empty: the job's export has finished
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].pending/   the job's [`SwapProgress`], until then
//!     intended/PARTITION/FILE/
//!     finished/PARTITION/FILE/
//! .tidewater-emptied-since-job-ID/                        the job's rows were deleted with all others
//!     overtaken/                                          a new job has written here since
//! ```
//!
//! They hold no files, because Polars and DuckDB's globs take even a hidden file for Parquet.
//!
//! A client records the swaps that it intends before it makes any. If it is killed, the next client to lock the folder
//! finds out which of them were made, before it can replace their files. So a partition counts as finished exactly if
//! its swap has happened.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::RenameFlags;
use tidewater_sys::sync_folder;

use super::owner::{Digests, Owner, format_digests, parse_digests};
use super::partitions::rename;
use crate::{Error, Result};

const PREFIX: &str = ".tidewater-written-by-";
const PENDING_SUFFIX: &str = ".pending";
const EMPTIED_PREFIX: &str = ".tidewater-emptied-since-";
const OVERTAKEN: &str = "overtaken";
const INTENDED: &str = "intended";
const FINISHED: &str = "finished";

#[derive(Clone, Debug)]
struct Receipt {
    path: PathBuf,
    owner: String,
    digests: Option<Digests>,
    is_finished: bool,
}

/// The receipts that a folder had when it was listed.
#[derive(Clone, Debug, Default)]
pub(super) struct Receipts {
    folder: PathBuf,
    receipts: Vec<Receipt>,
    /// The markers of the jobs that have not written again since the folder was emptied.
    emptied: Vec<PathBuf>,
    /// Whether it had anything but finished receipts and those markers.
    pub has_contents: bool,
    /// Whether it had anything that readers do not skip. Otherwise the rows that its receipts describe are gone.
    pub has_data: bool,
}

/// Each map goes from a partition's folder, relative to the table, to the name of one of the job's files in it.
#[derive(Default)]
pub(super) struct SwapProgress {
    finished: BTreeMap<PathBuf, PathBuf>,
    intended: BTreeMap<PathBuf, PathBuf>,
}

impl Receipt {
    fn parse(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?.strip_prefix(PREFIX)?;
        let stem = name.strip_suffix(PENDING_SUFFIX).unwrap_or(name);
        let (owner, digests) = match stem.split_once('.') {
            Some((owner, digests)) => (owner, Some(parse_digests(digests, '-')?)),
            None => (stem, None),
        };
        Some(Self { owner: owner.replace('-', " "), digests, is_finished: stem == name, path })
    }
}

fn finished_name(owner: &Owner) -> String {
    let digests = owner.digests().map(|digests| format!(".{}", format_digests(digests, '-')));
    format!("{PREFIX}{}{}", owner.name.replace(' ', "-"), digests.unwrap_or_default())
}

/// Creates the receipt of a finished export. The caller syncs the folder.
pub(super) fn create_finished(folder: &Path, owner: &Owner) -> io::Result<()> {
    fs::create_dir(folder.join(finished_name(owner)))
}

impl Receipts {
    /// A missing folder has none.
    pub fn list(folder: &Path) -> io::Result<Self> {
        let mut found = Self { folder: folder.into(), ..Self::default() };
        for entry in entries_of(folder)? {
            if entry.file_name().to_string_lossy().starts_with(EMPTIED_PREFIX) {
                found.emptied.push(entry.path());
                continue;
            }
            let receipt = Receipt::parse(entry.path());
            found.has_contents |= !receipt.as_ref().is_some_and(|it| it.is_finished);
            found.has_data |= !entry.file_name().to_string_lossy().starts_with(['.', '_']);
            found.receipts.extend(receipt);
        }
        Ok(found)
    }

    fn of<'a>(&'a self, owner: &'a Owner) -> impl Iterator<Item = &'a Receipt> {
        self.receipts.iter().filter(|receipt| receipt.owner == owner.name)
    }

    pub fn has_finished(&self, owner: &Owner) -> bool {
        self.of(owner).any(|receipt| receipt.is_finished)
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
        self.of(owner).try_for_each(|receipt| owner.check(&place, receipt.digests))
    }

    /// See [`Owner::has_lasting_digest`].
    pub fn has_lasting_digest(&self, owner: &Owner) -> bool {
        self.of(owner)
            .any(|receipt| receipt.is_finished && owner.has_lasting_digest(receipt.digests, u64::MAX))
    }

    /// Removes the receipts of a folder whose files have been deleted, so that the owner's new folder, `successor`, can
    /// take its place. That folder records that it has overtaken the other jobs.
    pub fn remove_if_alone(&self, owner: &Owner, successor: &Path) -> io::Result<()> {
        if self.has_contents {
            return Ok(());
        }
        let own = self.emptied_path(&owner.name);
        let markers = self.receipts.iter().map(|receipt| self.emptied_path(&receipt.owner));
        for marker in markers.chain(self.emptied.iter().cloned()).filter(|marker| *marker != own) {
            let marker = successor.join(marker.file_name().expect("a marker has a name"));
            fs::create_dir_all(marker.join(OVERTAKEN))?;
            sync_folder(&marker)?;
            sync_folder(successor)?;
        }
        self.emptied.iter().try_for_each(|marker| ignore_missing(fs::remove_dir_all(marker)))?;
        self.receipts.iter().try_for_each(|receipt| ignore_missing(fs::remove_dir(&receipt.path)))
    }

    /// Removes the receipts of a folder whose partitions have all been deleted, so that each job can write its own
    /// again. The caller holds the folder's lock.
    pub fn discard_if_emptied(&mut self, owner: &Owner, scratch: &Path) -> io::Result<()> {
        if self.has_data {
            return Ok(());
        }
        let stale = std::mem::take(&mut self.receipts);
        for receipt in stale.iter().filter(|it| it.is_finished || it.owner != owner.name) {
            let marker = self.emptied_path(&receipt.owner);
            fs::create_dir_all(&marker)?;
            self.emptied.push(marker);
        }
        // If the folder became empty, another client could rename a new one over it, and so get past the lock.
        let pending = self.pending_path(owner);
        SwapProgress::default().write(&pending, scratch)?;
        stale.iter().filter(|it| it.path != pending).try_for_each(|it| discard(&it.path, scratch))
    }

    fn emptied_path(&self, owner_name: &str) -> PathBuf {
        self.folder.join(format!("{EMPTIED_PREFIX}{}", owner_name.replace(' ', "-")))
    }

    /// Returns whether the owner wrote before the folder was emptied, and a new job has written since.
    pub fn is_overtaken(&self, owner: &Owner) -> io::Result<bool> {
        self.emptied_path(&owner.name).join(OVERTAKEN).try_exists()
    }

    /// If the owner is new here, records that it follows the jobs from before the folder was emptied. The caller holds
    /// the folder's lock.
    pub fn overtake_emptied(&self, owner: &Owner) -> io::Result<()> {
        if self.emptied.contains(&self.emptied_path(&owner.name)) {
            return Ok(());
        }
        for marker in &self.emptied {
            fs::create_dir_all(marker.join(OVERTAKEN))?;
            sync_folder(marker)?;
        }
        Ok(())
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
            if progress.finished.is_empty() { discard(path, scratch) } else { progress.write(path, scratch) }
        };
        let mut pending = self.receipts.iter().filter(|receipt| !receipt.is_finished);
        pending
            .try_for_each(|receipt| settle(&receipt.path).map_err(|error| Error::local(&receipt.path, error)))
    }

    /// The folder that has the owner's [`SwapProgress`]. It need not exist.
    pub fn pending_path(&self, owner: &Owner) -> PathBuf {
        match self.of(owner).find(|receipt| !receipt.is_finished) {
            Some(receipt) => receipt.path.clone(),
            None => self.folder.join(finished_name(owner) + PENDING_SUFFIX),
        }
    }

    /// Records that all of the owner's swaps are durable.
    pub fn finish(&self, owner: &Owner, scratch: &Path) -> io::Result<()> {
        create_finished(&self.folder, owner)?;
        sync_folder(&self.folder)?;
        discard(&self.emptied_path(&owner.name), scratch)?;
        discard(&self.pending_path(owner), scratch)
    }
}

impl SwapProgress {
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(Self { finished: read_swaps(&path.join(FINISHED))?, intended: read_swaps(&path.join(INTENDED))? })
    }

    /// Replaces the folder atomically and durably.
    pub fn write(&self, path: &Path, scratch: &Path) -> io::Result<()> {
        let temporary = unused_path(scratch);
        let mut folders = BTreeSet::from([temporary.clone()]);
        for (name, swaps) in [(FINISHED, &self.finished), (INTENDED, &self.intended)] {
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
