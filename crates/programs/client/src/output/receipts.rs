//! Hidden files in the root of an output folder, which say what each job has published there.
//!
//! ```text
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST]           empty: the job's export has finished
//! .tidewater-written-by-job-ID[.DIGEST-DIGEST].pending   the job's [`SwapProgress`], until then
//! ```
//!
//! A finished receipt is empty because some readers skip empty files, but not hidden ones. In an output that does not
//! replace partitions it is an empty folder, because such an output is often read by a glob of all its files.
//!
//! A client records the swaps that it intends before it makes any. If it is killed, the next client to lock the folder
//! finds out which of them were made, before it can replace their files. So a partition counts as finished exactly if
//! its swap has happened.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_sys::sync_folder;

use super::owner::{Digests, Owner, format_digests, parse_digests};
use crate::{Error, Result};

const PREFIX: &str = ".tidewater-written-by-";
const PENDING_SUFFIX: &str = ".pending";

#[derive(Clone, Debug)]
struct Receipt {
    path: PathBuf,
    owner: String,
    digests: Option<Digests>,
    is_finished: bool,
}

/// The receipts that a folder had when it was listed.
#[derive(Clone, Debug)]
pub(super) struct Receipts {
    folder: PathBuf,
    receipts: Vec<Receipt>,
    /// Whether it had anything but finished receipts.
    pub has_contents: bool,
}

/// Each map goes from a partition's folder, relative to the table, to the name of one of the job's files in it.
#[derive(Default, Serialize, Deserialize)]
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
    File::create(folder.join(finished_name(owner)))?.sync_all()
}

/// Like [`create_finished`], for an output that does not replace partitions.
pub(super) fn create_finished_folder(folder: &Path, owner: &Owner) -> io::Result<()> {
    fs::create_dir(folder.join(finished_name(owner)))
}

impl Receipts {
    /// A missing folder has none.
    pub fn list(folder: &Path) -> io::Result<Self> {
        let mut found = Self { folder: folder.into(), receipts: Vec::new(), has_contents: false };
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(found),
            entries => entries?,
        };
        for entry in entries {
            let receipt = Receipt::parse(entry?.path());
            found.has_contents |= !receipt.as_ref().is_some_and(|it| it.is_finished);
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

    /// Removes the receipts of a folder whose files have been deleted, so that a new folder can take its place.
    pub fn remove_if_alone(&self) -> io::Result<()> {
        if self.has_contents { Ok(()) } else { self.receipts.iter().try_for_each(|it| remove(&it.path)) }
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
            if progress.finished.is_empty() { remove(path) } else { progress.write(path, scratch) }
        };
        let mut pending = self.receipts.iter().filter(|receipt| !receipt.is_finished);
        pending
            .try_for_each(|receipt| settle(&receipt.path).map_err(|error| Error::local(&receipt.path, error)))
    }

    /// The file that has the owner's [`SwapProgress`]. It need not exist.
    pub fn pending_path(&self, owner: &Owner) -> PathBuf {
        match self.of(owner).find(|receipt| !receipt.is_finished) {
            Some(receipt) => receipt.path.clone(),
            None => self.folder.join(finished_name(owner) + PENDING_SUFFIX),
        }
    }

    /// Records that all of the owner's swaps are durable.
    pub fn finish(&self, owner: &Owner) -> io::Result<()> {
        create_finished(&self.folder, owner)?;
        sync_folder(&self.folder)?;
        remove(&self.pending_path(owner))
    }
}

impl SwapProgress {
    pub fn read(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    /// Replaces the file atomically and durably.
    pub fn write(&self, path: &Path, scratch: &Path) -> io::Result<()> {
        let temporary = scratch.join(PENDING_SUFFIX);
        let mut file = File::create(&temporary)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(temporary, path)?;
        sync_folder(path.parent().expect("it is in the table"))
    }

    /// Returns whether the job has published this partition, and something else has replaced or deleted it since.
    pub fn is_superseded(&self, table: &Path, partition: &Path) -> io::Result<bool> {
        let Some(file) = self.finished.get(partition) else { return Ok(false) };
        Ok(!table.join(partition).join(file).try_exists()?)
    }

    pub fn intend(&mut self, partition: &Path, file: &Path) {
        self.intended.insert(partition.into(), file.into());
    }
}

fn remove(path: &Path) -> io::Result<()> {
    let removed = if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) };
    removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
