//! The record that commits a replacement of partitions. Once it exists, the replacement only ever moves forward.
//!
//! ```text
//! PARENT/TABLE/.tidewater-replacing/RECEIPT.pending/                   the receipt to leave at the end
//! PARENT/TABLE/.tidewater-replacing/STAGING/PARTITION/FILE.CHECKSUM/   each new file
//! PARENT/TABLE/.tidewater-replacing/old-DIGEST/                        the old files of each partition
//! PARENT/STAGING/replacing/TABLE/PARTITION/FILE                        the new partition, and after its swap the old one
//! ```
//!
//! The record has only empty folders, because Polars and DuckDB's globs take even a hidden file for Parquet. It says what
//! each partition must hold, and not which steps have been taken, so finishing it twice is harmless. Whoever locks the
//! table finishes it before doing anything else, and so does a query that finds it. Other programs take no lock, so nobody
//! finishes it once one of them has changed a partition that is still to be swapped, or has removed a new file.
//!
//! Each partition is swapped by one `renameat2(RENAME_EXCHANGE)`, so its path always leads to a whole version of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use rustix::fs::RenameFlags;
use tidewater_datasource::{INTENT_RECORD, recorded_paths};
use tidewater_export::STAGING_PREFIX;
use tidewater_sys::sync_folder;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::baseline::digest_of_files;
use super::checksums;
use super::partitions::{rename, visible_children};
use super::past_partitions::PastPartitions;
use super::receipts::{Receipts, TableLock, entries_of, if_found};
use super::staging::{REPLACING, StagingFolder};

const OLD_PREFIX: &str = "old-";

/// The checksums of a partition's files, by their names.
pub(super) type PartitionFiles = BTreeMap<String, u64>;

pub(super) struct Intent {
    pub table: PathBuf,
    /// The name of the staging folder.
    pub staging: OsString,
    /// The new partitions, by their folders relative to the table.
    pub partitions: BTreeMap<PathBuf, PartitionFiles>,
    /// The names that a stored record has for the old files. One of release 0.4.0 has none, so its swaps are never continued.
    old_files: BTreeSet<String>,
}

/// What is left of a replacement that cannot be finished. Its record stays until another replacement has all of these partitions.
#[derive(Default)]
pub(super) struct Remainder {
    pub partitions: Vec<PathBuf>,
    /// One that another program has changed. If there is none, the new files are lost or damaged.
    pub changed: Option<PathBuf>,
    /// Whether its record does not say what the partitions held, so that each counts as changed.
    pub is_of_old_release: bool,
}

impl Remainder {
    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }
}

/// Finishes the table's replacement, if one was interrupted.
pub(super) fn roll_forward(lock: &TableLock, scratch: &StagingFolder) -> io::Result<Remainder> {
    let receipts = Receipts::list(lock.table())?;
    if !receipts.has_data {
        // If it has had rows, old or new, they have been deleted since, and no others must come back.
        let is_untouched = Intent::read(lock.table())?.map(|it| it.is_untouched()).transpose()? == Some(true);
        receipts.record_emptied(!is_untouched, scratch)?;
    }
    resume(lock, scratch)
}

/// Like [`roll_forward`], but changes nothing if the table has no record.
pub(super) fn finish_if_interrupted(lock: &TableLock) -> io::Result<Remainder> {
    match lock.table().join(INTENT_RECORD).try_exists()? {
        true => roll_forward(lock, &StagingFolder::beside(lock.table())?),
        false => Ok(Remainder::default()),
    }
}

/// Like [`finish_if_interrupted`], for a client that nobody has asked to write to the table. It follows no other user's record, and none
/// whose partitions anyone has changed since, as in a rollback by hand. It fails if the table is locked. Returns whether the record has gone.
pub(crate) fn finish_own_replacement(table: &Path) -> io::Result<bool> {
    let lock = TableLock::try_acquire(&table.canonicalize()?)?;
    let Some(intent) = Intent::read(lock.table())? else { return Ok(true) };
    let record = table.join(INTENT_RECORD);
    Ok(record.symlink_metadata()?.uid() == rustix::process::geteuid().as_raw()
        && (intent.partitions.is_empty() || !intent.old_files.is_empty())
        && intent.is_all_due_or_swapped()?
        && finish_if_interrupted(&lock)?.is_empty())
}

/// Like [`roll_forward`], for whoever has held the lock since the record's commit. It knows that a table without partitions
/// has not been emptied meanwhile.
pub(super) fn resume(lock: &TableLock, scratch: &StagingFolder) -> io::Result<Remainder> {
    let Some(intent) = Intent::read(lock.table())? else { return Ok(Remainder::default()) };
    // Anyone who may write next to the table could create a folder with the name of one that has been removed.
    let owner_of = |path: PathBuf| if_found(path.symlink_metadata().map(|it| it.uid()));
    let has_staging = owner_of(intent.table.with_file_name(&intent.staging))?
        == owner_of(intent.table.join(INTENT_RECORD))?;
    let (mut due, mut swapped) = (Vec::new(), Vec::new());
    let mut left = Remainder { is_of_old_release: intent.old_files.is_empty(), ..Remainder::default() };
    for (partition, files) in &intent.partitions {
        if has_staging && holds_exactly(&intent.staged().join(partition), files)? {
            due.push(partition.clone());
        } else if has_names(&intent.table.join(partition), files)? {
            swapped.push((partition, files));
        } else {
            left.partitions.push(partition.clone());
            // It may be written again only if it still has its old files and was never swapped, or if that changes no row.
            let was_swapped = has_staging
                && intent.staged().try_exists()?
                && !intent.staged().join(partition).try_exists()?;
            let is_untouched = !was_swapped && intent.has_old_files(partition)?;
            if !is_untouched && !has_same_bytes(&intent.table.join(partition), files)? {
                left.changed = Some(partition.clone());
            }
        }
    }
    // A retry then writes all its partitions again, and so would undo any change to these.
    for (partition, files) in swapped.into_iter().filter(|_| !left.partitions.is_empty()) {
        if !holds_exactly(&intent.table.join(partition), files)? {
            left.changed = Some(partition.clone());
        }
    }
    for partition in &due {
        if !intent.has_old_files(partition)? {
            left.changed = Some(partition.clone());
            left.partitions.extend(due);
            return Ok(left);
        }
    }
    intent.remember_partitions()?;
    due.iter().try_for_each(|partition| intent.swap(partition))?;
    intent.sync_swaps()?;
    if left.is_empty() {
        intent.finish(scratch)?;
    }
    Ok(left)
}

impl Intent {
    pub fn new(table: &Path, staging: OsString) -> Self {
        Self { table: table.into(), staging, partitions: BTreeMap::new(), old_files: BTreeSet::new() }
    }

    fn read(table: &Path) -> io::Result<Option<Self>> {
        let record = table.join(INTENT_RECORD);
        if !record.try_exists()? {
            return Ok(None);
        }
        let damaged =
            || io::Error::other(format!("{} is damaged: remove it, and repeat its export", record.display()));
        let entries = entries_of(&record)?;
        let names = || entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
        let staging = OsString::from(names().find(|it| it.starts_with(STAGING_PREFIX)).ok_or_else(damaged)?);
        let old_files = names().filter(|it| it.starts_with(OLD_PREFIX)).collect();
        let mut partitions = BTreeMap::<PathBuf, PartitionFiles>::new();
        for path in recorded_paths(&record.join(&staging))? {
            let mut add = || {
                let (name, checksum) = path.file_name()?.to_str()?.rsplit_once('.')?;
                let files = partitions.entry(path.parent()?.into()).or_default();
                Some(files.insert(name.into(), u64::from_str_radix(checksum, 16).ok()?))
            };
            add().ok_or_else(damaged)?;
        }
        Ok(Some(Self { table: table.into(), staging, partitions, old_files }))
    }

    /// The folder that has the new partitions, at the paths that they get in the table.
    pub fn staged(&self) -> PathBuf {
        self.table
            .with_file_name(&self.staging)
            .join(REPLACING)
            .join(self.table.file_name().unwrap_or_default())
    }

    /// Whether a partition is still to be swapped, and nobody has changed it.
    fn is_due(&self, partition: &Path) -> io::Result<bool> {
        Ok(has_only(&self.staged().join(partition), &self.partitions[partition])?
            && self.has_old_files(partition)?)
    }

    fn is_untouched(&self) -> io::Result<bool> {
        self.partitions.keys().try_fold(true, |all, partition| Ok(all && self.is_due(partition)?))
    }

    fn is_all_due_or_swapped(&self) -> io::Result<bool> {
        self.partitions.iter().try_fold(true, |all, (partition, files)| {
            Ok(all && (self.is_due(partition)? || has_names(&self.table.join(partition), files)?))
        })
    }

    fn has_old_files(&self, partition: &Path) -> io::Result<bool> {
        Ok(self.old_files.contains(&self.name_of_old_files(partition)?))
    }

    /// Names the files that a swap would take out of the table. One with a new file's name has that file's rows.
    fn name_of_old_files(&self, partition: &Path) -> io::Result<String> {
        let is_new = |name: &str| self.partitions[partition].contains_key(name);
        let digest = digest_of_files(&self.table.join(partition), is_new)?;
        Ok(format!(
            "{OLD_PREFIX}{:016x}",
            xxh3_64_with_seed(partition.as_os_str().as_encoded_bytes(), digest.into())
        ))
    }

    /// Makes the staged partitions durable, and writes the record in the folder that they have left, so that the commit uses
    /// up the attempt's ticket. Returns its path, for [`Self::commit`].
    pub fn prepare(&self, receipts: &[String], staging: &StagingFolder) -> io::Result<PathBuf> {
        let draft = staging.output();
        entries_of(&draft)?.iter().try_for_each(|entry| staging.discard(&entry.path()))?;
        let user = staging.path().metadata()?.uid();
        if draft.metadata()?.uid() != user {
            chown(&draft, Some(user), None)?;
        }
        let mut leaves = Vec::from_iter(receipts.iter().map(|name| draft.join(name)));
        leaves.extend([draft.join(&self.staging), self.staged()]);
        for (partition, files) in &self.partitions {
            leaves.push(draft.join(self.name_of_old_files(partition)?));
            let folder = draft.join(&self.staging).join(partition);
            leaves
                .extend(files.iter().map(|(name, checksum)| folder.join(format!("{name}.{checksum:016x}"))));
        }
        leaves.iter().try_for_each(fs::create_dir_all)?;
        // Whoever may write to the table may have to remove the record.
        super::access::copy_rights(&self.table, &draft, |mode| mode)?;
        leaves.extend(self.partitions.keys().map(|partition| self.staged().join(partition)));
        sync_parents(leaves, self.table.parent().unwrap_or(&self.table))?;
        staging.intact_output()
    }

    /// Moves the record into the table, in the place of any that it supersedes.
    pub fn commit(&self, draft: &Path) -> io::Result<()> {
        move_or_exchange(draft, &self.table.join(INTENT_RECORD))
    }

    /// Carries out a record that has just been committed.
    pub fn apply(&self, scratch: &StagingFolder) -> io::Result<()> {
        self.remember_partitions()?;
        sync_folder(&self.table)?;
        self.partitions.keys().try_for_each(|partition| self.swap(partition))?;
        self.sync_swaps()?;
        self.finish(scratch)
    }

    /// This follows the commit, or the retry of an attempt that died before it would take them for another request's.
    fn remember_partitions(&self) -> io::Result<()> {
        let mut absent = Vec::new();
        for partition in self.partitions.keys() {
            absent.extend(visible_children(&self.table.join(partition))?.is_empty().then_some(&**partition));
        }
        PastPartitions::add(&self.table, absent.into_iter())
    }

    fn swap(&self, partition: &Path) -> io::Result<()> {
        let target = self.table.join(partition);
        fs::create_dir_all(target.parent().expect("it is in the table"))?;
        move_or_exchange(&self.staged().join(partition), &target)
    }

    fn sync_swaps(&self) -> io::Result<()> {
        let mut swapped = Vec::new();
        for partition in self.partitions.keys().map(|partition| self.table.join(partition)) {
            swapped.extend(partition.try_exists()?.then_some(partition));
        }
        sync_parents(swapped, &self.table)
    }

    /// Readers rely on the receipts being there before the record has gone.
    fn finish(&self, scratch: &StagingFolder) -> io::Result<()> {
        Receipts::list(&self.table)?.finish(|partition| self.partitions.contains_key(partition), scratch)?;
        scratch.discard(&self.table.join(INTENT_RECORD))?;
        sync_folder(&self.table)
    }
}

fn move_or_exchange(from: &Path, to: &Path) -> io::Result<()> {
    rename(
        from,
        to,
        if if_found(to.symlink_metadata())?.is_some() {
            RenameFlags::EXCHANGE
        } else {
            RenameFlags::NOREPLACE
        },
    )
}

/// Syncs the folders above these paths, up to `root`.
fn sync_parents(paths: Vec<PathBuf>, root: &Path) -> io::Result<()> {
    let parents =
        paths.iter().flat_map(|path| path.ancestors().skip(1).take_while(|it| it.starts_with(root)));
    BTreeSet::from_iter(parents).into_iter().try_for_each(sync_folder)
}

/// A file's name determines its rows. Another program may have added more files since the swap.
fn has_names(partition: &Path, files: &PartitionFiles) -> io::Result<bool> {
    Ok(visible_children(partition)?.iter().filter(|(name, _)| files.contains_key(name)).count()
        == files.len())
}

pub(super) fn has_only(partition: &Path, files: &PartitionFiles) -> io::Result<bool> {
    Ok(visible_children(partition)?.len() == files.len() && has_names(partition, files)?)
}

/// Whether the partition has just these files, under any names.
fn has_same_bytes(partition: &Path, files: &PartitionFiles) -> io::Result<bool> {
    let children = visible_children(partition)?;
    let found = children.iter().map(|(_, path)| checksums::of_file(path).ok());
    Ok(children.len() == files.len()
        && BTreeSet::from_iter(found) == files.values().copied().map(Some).collect())
}

fn holds_exactly(partition: &Path, files: &PartitionFiles) -> io::Result<bool> {
    if partition.is_symlink() || !has_only(partition, files)? {
        return Ok(false);
    }
    for (name, &checksum) in files {
        let path = partition.join(name);
        let is_intact = path.symlink_metadata()?.is_file()
            && match checksums::of_file(&path) {
                // The file belongs to the workers' user, who need not let the client read it.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => true,
                found => found? == checksum,
            };
        if !is_intact {
            return Ok(false);
        }
    }
    Ok(true)
}
