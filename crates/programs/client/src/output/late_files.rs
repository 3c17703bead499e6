//! Keeps the files that other programs add to a partition between its last check and its swap. They take no lock.
//!
//! Such a file ends up in the old partition, in the staging folder, and is moved back. In case the client is killed
//! first, it writes a record into the staging folder before its swaps. No export removes such a folder while it has a late
//! file. The next client to replace partitions of that table moves the files, and then removes the record.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, RenameFlags, unlinkat};
use serde::{Deserialize, Serialize};
use tidewater_export::STAGING_PREFIX;
use tidewater_sys::sync_folder;

use super::folder::open_real_folder;
use super::partitions::rename;
use super::staged_result::read_record;

/// It holds the table's name and a list of [`CheckedSwap`], in postcard. Another layout needs another name.
pub(super) const RECORD: &str = "swaps-1";

type Names = BTreeSet<OsString>;

/// A partition and its replacement, before their swap. The paths are relative to the folder that holds the table.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckedSwap {
    staged: OsString,
    partition: OsString,
    old: Listing,
    new: Listing,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    inode: u64,
    names: Names,
}

impl Listing {
    fn of(folder: &Path) -> io::Result<Self> {
        let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        Ok(Self { inode: folder.metadata()?.ino(), names })
    }

    fn data(&self) -> impl Iterator<Item = &OsString> {
        self.names.iter().filter(|name| is_data(name))
    }
}

fn is_data(name: &OsString) -> bool {
    !name.to_string_lossy().starts_with(['.', '_'])
}

fn parent_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl CheckedSwap {
    pub fn list(table: &Path, staged: &Path, partition: &Path) -> io::Result<Self> {
        let relative = |path: &Path| path.strip_prefix(parent_of(table)).unwrap_or(path).into();
        let (old, new) = (Listing::of(partition)?, Listing::of(staged)?);
        Ok(Self { staged: relative(staged), partition: relative(partition), old, new })
    }

    /// If the swap has happened, moves what was added to the old partition to the new one. It fails if the new one may
    /// already have those rows. `is_delayed` says that others have had the time to miss them, and to write them again.
    fn move_late_files(&self, table: &Path, is_delayed: bool) -> io::Result<()> {
        let [from, to] = [&self.staged, &self.partition].map(|path| parent_of(table).join(path));
        // A copy of the folder has another inode, and may still have late files.
        let is_old = |it: &Listing| {
            it.inode == self.old.inode || it.inode != self.new.inode && it.names != self.new.names
        };
        let Some(old) = if_present(Listing::of(&from))?.filter(is_old) else { return Ok(()) };
        let late = Vec::from_iter(old.names.difference(&self.old.names));
        if late.is_empty() {
            return Ok(());
        }
        // A new name may be that of a file that was renamed or compacted, whose rows the query has read.
        let mut is_safe = old.inode == self.old.inode && self.old.data().all(|name| old.names.contains(name));
        if is_delayed {
            // A partition that is missing may only have been moved.
            let new = if_present(Listing::of(&to))?;
            is_safe &= new.is_some_and(|new| new.inode == self.new.inode && new.data().eq(self.new.data()));
        }
        if is_safe {
            for name in late {
                rename(&from.join(name), &to.join(name), RenameFlags::NOREPLACE)?;
                sync_folder(&to)?;
            }
        } else if let Some(name) = late.into_iter().find(|name| is_data(name)) {
            return Err(io::Error::other(format!(
                "another program wrote {} while {} was being replaced, and that partition may or may not have its \
                 rows. If it lacks them, move the file there. Otherwise delete the file",
                from.join(name).display(),
                to.display()
            )));
        }
        Ok(())
    }
}

/// Moves the late files of swaps that this client has just made.
pub(super) fn keep(table: &Path, swaps: &[CheckedSwap]) -> io::Result<()> {
    move_all(table, swaps, false)
}

/// A failure in one partition does not hold up the others.
fn move_all(table: &Path, swaps: &[CheckedSwap], is_delayed: bool) -> io::Result<()> {
    Vec::from_iter(swaps.iter().map(|swap| swap.move_late_files(table, is_delayed))).into_iter().collect()
}

/// Durably records the swaps in the staging folder.
pub(super) fn record(table: &Path, staging: &Path, swaps: &[CheckedSwap]) -> io::Result<()> {
    if swaps.is_empty() {
        return Ok(());
    }
    let record = (table.file_name().unwrap_or_default(), swaps);
    let mut file = File::create_new(staging.join(RECORD))?;
    file.write_all(&postcard::to_allocvec(&record).map_err(io::Error::other)?)?;
    file.sync_all()?;
    sync_folder(staging)?;
    sync_folder(parent_of(staging))
}

/// Like [`recover`], unless the table is missing, or another client has its lock.
pub(super) fn recover_if_idle(table: &Path) -> io::Result<()> {
    let Ok(lock) = File::open(table) else { return Ok(()) };
    if abandoned(table).next().is_some()
        && lock.try_lock().is_ok()
        && lock.metadata()?.ino() == table.metadata()?.ino()
    {
        recover(table)?;
    }
    Ok(())
}

/// Moves the late files that killed clients have left. The caller holds the table's lock.
pub(super) fn recover(table: &Path) -> io::Result<()> {
    for (staging, swaps) in abandoned(table) {
        move_all(table, &swaps, true)?;
        // The folder's age says when it may be removed, and another export may be removing it now.
        let Some(staging) = if_present(open_real_folder(CWD, &staging))? else { continue };
        let time = staging.metadata().and_then(|it| it.modified());
        if_present(unlinkat(&staging, RECORD, AtFlags::empty()).map_err(io::Error::from))?;
        let _ = time.and_then(|time| staging.set_modified(time));
    }
    Ok(())
}

/// Whether the staging folder has a record whose client has ended, and certainly no late file. The record may be any
/// user's: without it the folder would be removed too, so a forgery gains nothing.
pub(super) fn is_spent(staging: &Path) -> bool {
    let has_no_late_file = |swap: &CheckedSwap| {
        let old = if_present(Listing::of(&parent_of(staging).join(&swap.staged)));
        old.is_ok_and(|old| {
            old.is_none_or(|it| it.names.is_subset(&swap.old.names) || it.names == swap.new.names)
        })
    };
    read_abandoned(staging).is_some_and(|(_, swaps)| swaps.iter().all(has_no_late_file))
}

/// The staging folders of this table whose clients have ended, and their records.
fn abandoned(table: &Path) -> impl Iterator<Item = (PathBuf, Vec<CheckedSwap>)> {
    let entries = fs::read_dir(parent_of(table)).into_iter().flatten().flatten();
    let staging = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX));
    staging.filter_map(move |entry| {
        // Anyone who may write next to the table could forge a record, and have files moved into the table.
        let record = entry.path().join(RECORD).symlink_metadata().ok();
        record.filter(|it| it.uid() == rustix::process::geteuid().as_raw())?;
        let (name, swaps) = read_abandoned(&entry.path())?;
        (table.file_name() == Some(&name)).then(|| (entry.path(), swaps))
    })
}

/// Reads the record of a client that has ended.
fn read_abandoned(staging: &Path) -> Option<(OsString, Vec<CheckedSwap>)> {
    open_real_folder(CWD, staging).ok()?.try_lock_shared().ok()?;
    // A client that did not finish its record has swapped nothing.
    Some(postcard::from_bytes(&read_record(&staging.join(RECORD)).ok()?.0).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAGED: &str = ".tidewater-staged-1/output/k=1";

    /// Kills a rewrite between two steps of another program. Returns whether the next client goes on, and the files
    /// that the partition then has.
    fn recover_after(before: fn(&Path), is_swapped: bool, after: fn(&Path)) -> (bool, String) {
        let root = tempfile::tempdir().unwrap();
        let [table, partition, staged] = ["t", "t/k=1", STAGED].map(|it| root.path().join(it));
        let staging = parent_of(parent_of(&staged));
        for (folder, name) in [(&partition, "old"), (&staged, "new")] {
            fs::create_dir_all(folder).unwrap();
            fs::write(folder.join(name), "").unwrap();
        }
        record(&table, staging, &[CheckedSwap::list(&table, &staged, &partition).unwrap()]).unwrap();
        before(&partition);
        if is_swapped {
            rename(&staged, &partition, RenameFlags::EXCHANGE).unwrap();
        }
        after(&partition);
        recover(&root.path().join("other")).unwrap();
        let goes_on = recover(&table).is_ok();
        assert_eq!(staging.join(RECORD).exists(), !goes_on);
        let names = Listing::of(&partition).unwrap().names;
        (goes_on, Vec::from_iter(names.iter().map(|it| it.to_str().unwrap())).join(" "))
    }

    fn add(partition: &Path) {
        fs::write(partition.join("late"), "").unwrap();
    }

    fn replace(partition: &Path) {
        fs::remove_dir_all(partition).unwrap();
        fs::create_dir(partition).unwrap();
        fs::write(partition.join("newer"), "").unwrap();
    }

    #[test]
    fn a_late_file_is_moved_back_only_if_its_rows_cannot_be_there() {
        let add_again = |it: &Path| fs::write(it.join("again"), "").unwrap();
        let rename_old = |it: &Path| fs::rename(it.join("old"), it.join("renamed")).unwrap();
        assert_eq!(recover_after(add, true, |_| ()), (true, "late new".into()));
        assert_eq!(recover_after(add, false, |_| ()), (true, "late old".into()));
        assert_eq!(recover_after(|_| (), true, replace), (true, "newer".into()));
        assert_eq!(recover_after(add, true, replace), (false, "newer".into()));
        assert_eq!(recover_after(add, true, add_again), (false, "again new".into()));
        assert_eq!(recover_after(rename_old, true, |_| ()), (false, "new".into()));
    }
}
