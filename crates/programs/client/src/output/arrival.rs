//! When a file or a folder came to its path, whoever put it there and however old it was. See `journal/late-retries.md`.
//!
//! A move changes a folder's change time, and both times of the folder that receives it. It does not change its own modification
//! time. So a folder whose two times differ has been moved, and no later than its holder last changed. A new entry in the folder erases
//! that trace, so Tidewater records it in an attribute before it makes one.

use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{env, io, thread};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, XattrFlags, getxattr, setxattr, utimensat};
use rustix::io::Errno;
use tidewater_datasource::is_exported_file_name;
use tidewater_lake::delta::LOG_FOLDER;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::partitions::visible_children;
use super::staging::is_mount_point;
use crate::unix_ms;

/// Holds a digest of a partition's files and place. It is apart from the partition's label, which release 0.3.1 must still parse.
const FILES_ATTRIBUTE: &str = "user.tidewater.files";
/// Holds a digest of the place of a folder above partitions, and a time at which it was there.
const SINCE_ATTRIBUTE: &str = "user.tidewater.since";
/// Holds the time at which a partition was put in its place.
const SETTLED_ATTRIBUTE: &str = "user.tidewater.settled";
/// Setting that attribute is itself a change, a moment later.
const SETTLING_MS: u64 = 250;
/// Linux follows at most 40 in a path, but one link can be met on several ways.
const MAX_LINKS: usize = 1000;

/// When a folder came to its place in the folder that holds it.
struct Arrival {
    /// The last move of which there is a trace, or else its creation.
    known_ms: u64,
    /// The last move that cannot be ruled out.
    latest_ms: u64,
    needs_record: bool,
}

/// `mv`, `cp -p` and `rsync -a` keep a file's modification time, but nothing can keep its change time.
pub(super) fn changed_ms(file: &Metadata) -> io::Result<u64> {
    let changed_ms = u64::try_from(file.ctime() * 1000 + file.ctime_nsec() / 1_000_000).unwrap_or_default();
    Ok(changed_ms.max(unix_ms(file.modified()?)))
}

/// Whether a file came to the partition after `record` did.
pub(super) fn has_files_after(partition: &Path, record: &Path) -> io::Result<bool> {
    let came = |path: &Path| path.symlink_metadata().map(|it| (it.ctime(), it.ctime_nsec()));
    let recorded = came(record)?;
    visible_children(partition)?
        .iter()
        .try_fold(false, |found, (_, path)| Ok(found || came(path)? > recorded))
}

/// The latest time at which the partition at `place` may have come. Moving a folder changes the times of nothing in it.
pub(super) fn folder_came_ms(table: &Path, place: &Path) -> io::Result<u64> {
    let own_ms = changed_ms(&table.join(place).symlink_metadata()?)?;
    folders_above(place).try_fold(own_ms, |latest, folder| Ok(latest.max(arrival(table, folder)?.latest_ms)))
}

/// The last time at which a folder above `place`, in the table or outside it, is known to have been moved or created.
pub(super) fn moved_above_ms(table: &Path, place: &Path) -> io::Result<u64> {
    folders_above(place)
        .try_fold(moved_ms(table)?, |last, folder| Ok(last.max(arrival(table, folder)?.known_ms)))
}

/// The last time at which this folder or one above it is known to have been moved or created. Its path has no links. What lies above
/// its mount point is left out, since a new container has new folders there.
pub(super) fn moved_ms(folder: &Path) -> io::Result<u64> {
    let mut mounted = folder.ancestors().take_while(|it| !is_mount_point(CWD, it));
    mounted.try_fold(0, |last, folder| Ok(last.max(arrival(folder, Path::new(""))?.known_ms)))
}

/// The latest time at which a table may have come to its path, which has no links.
pub(super) fn table_came_ms(table: &Path) -> io::Result<u64> {
    Ok(moved_ms(table)?.max(arrival(table, Path::new(""))?.latest_ms))
}

/// The last time at which a link on this path was made, or came to its place. A link cannot be changed in any other way.
pub(super) fn relinked_ms(path: &Path) -> io::Result<u64> {
    let mut last_ms = 0;
    let mut unchecked = vec![as_the_shell_sees_it(path)?];
    for _ in 0..MAX_LINKS {
        let Some(path) = unchecked.pop() else { return Ok(last_ms) };
        for link in PathBuf::from_iter(path.components()).ancestors().filter(|it| it.is_symlink()) {
            let holder = link.parent().unwrap_or(link).canonicalize()?;
            last_ms = last_ms.max(changed_ms(&link.symlink_metadata()?)?).max(moved_ms(&holder)?);
            unchecked.push(holder.join(link.read_link()?));
        }
    }
    Err(Errno::LOOP.into())
}

/// After `cd` through a link, only `PWD` has that link.
fn as_the_shell_sees_it(path: &Path) -> io::Result<PathBuf> {
    let is_current =
        |it: &PathBuf| it.canonicalize().is_ok_and(|it| env::current_dir().is_ok_and(|own| own == it));
    std::path::absolute(
        env::var_os("PWD").map(PathBuf::from).filter(is_current).unwrap_or_default().join(path),
    )
}

/// Call this before `place` is probed or replaced, which changes the time of the folder above it as a move would.
pub(super) fn record_folders_above(table: &Path, place: &Path) {
    folders_above(place).for_each(|folder| record_arrival(table, folder));
}

/// Call this before a table's own folder gains or loses an entry.
pub(super) fn record_table(table: &Path) {
    record_arrival(table, Path::new(""));
    record_if_moved(&table.join(LOG_FOLDER));
}

/// Call this before any folder gains or loses an entry. If it is missing, it is about to become an entry of one above it.
pub(super) fn record_before_change(folder: &Path) {
    match folder.ancestors().find_map(|it| it.canonicalize().ok()) {
        Some(table) if table.join(LOG_FOLDER).exists() => record_table(&table),
        Some(folder) => record_if_moved(&folder),
        None => {}
    }
}

fn record_if_moved(folder: &Path) {
    if folder.metadata().is_ok_and(|it| shows_move(&it)) {
        record_arrival(folder, Path::new(""));
    }
}

/// Errors are ignored. Without the record of a table or a folder in it, a late delivery is at worst refused.
fn record_arrival(table: &Path, folder: &Path) {
    let path = table.join(folder);
    if let Ok(Arrival { latest_ms, needs_record: true, .. }) = arrival(table, folder)
        && let Ok(digest) = digest_of_place(table, folder)
    {
        let record = [digest.to_le_bytes(), latest_ms.to_le_bytes()];
        // Setting an attribute looks like a move, until the two times are equal again.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        _ = setxattr(&path, SINCE_ATTRIBUTE, record.as_flattened(), XattrFlags::empty())
            .and_then(|()| utimensat(CWD, &path, &times, AtFlags::empty()));
    }
}

fn folders_above(place: &Path) -> impl Iterator<Item = &Path> {
    place.ancestors().skip(1)
}

/// `chmod` and `chown` leave the same trace.
fn shows_move(folder: &Metadata) -> bool {
    (folder.ctime(), folder.ctime_nsec()) != (folder.mtime(), folder.mtime_nsec())
}

fn arrival(table: &Path, folder: &Path) -> io::Result<Arrival> {
    let path = PathBuf::from_iter(table.join(folder).components());
    let Some(holder) = path.parent().filter(|_| !is_mount_point(CWD, &path)) else {
        return Ok(Arrival { known_ms: 0, latest_ms: 0, needs_record: false });
    };
    let mut own = path.symlink_metadata()?;
    let mut record = [[0; 8]; 2];
    let has_record = getxattr(&path, SINCE_ATTRIBUTE, record.as_flattened_mut()).is_ok();
    let is_recorded_here = has_record && record[0] == digest_of_place(table, folder)?.to_le_bytes();
    if is_recorded_here && shows_move(&own) {
        // Another client may be between the two steps of its record.
        let age_ms = unix_ms(SystemTime::now()).saturating_sub(changed_ms(&own)?);
        thread::sleep(Duration::from_millis(SETTLING_MS.saturating_sub(age_ms)));
        own = path.symlink_metadata()?;
        _ = getxattr(&path, SINCE_ATTRIBUTE, record.as_flattened_mut());
    }
    let created_ms = own.created().map_or(0, unix_ms);
    let latest_ms = changed_ms(&own)?.min(changed_ms(&holder.metadata()?)?);
    Ok(if shows_move(&own) || own.is_symlink() || has_record && !is_recorded_here {
        Arrival { known_ms: latest_ms, latest_ms, needs_record: !own.is_symlink() }
    } else if has_record {
        let since_ms = u64::from_le_bytes(record[1]).max(created_ms);
        Arrival { known_ms: since_ms, latest_ms: since_ms, needs_record: false }
    } else {
        Arrival { known_ms: created_ms, latest_ms, needs_record: true }
    })
}

/// Records the files of the folder `partition`, which is to become `place` below `table`.
pub(super) fn record_files(partition: &Path, table: &Path, place: &Path) -> io::Result<()> {
    let digest = digest_of_files(partition, table, place)?;
    setxattr(partition, FILES_ATTRIBUTE, &digest.to_le_bytes(), XattrFlags::empty())?;
    record_settled(partition);
    Ok(())
}

/// Call this after a partition with recorded files has been moved. Without it, the record no longer counts.
pub(super) fn record_settled(partition: &Path) {
    _ = setxattr(
        partition,
        SETTLED_ATTRIBUTE,
        &unix_ms(SystemTime::now()).to_le_bytes(),
        XattrFlags::empty(),
    );
}

/// Whether the partition has its recorded files, and has not been taken away and put back.
pub(super) fn has_recorded_files(table: &Path, place: &Path) -> bool {
    let partition = table.join(place);
    let recorded = |name| {
        let mut bytes = [0; 8];
        getxattr(&partition, name, &mut bytes[..]).ok().map(|_| u64::from_le_bytes(bytes))
    };
    let changed_ms = partition.symlink_metadata().and_then(|it| changed_ms(&it));
    recorded(SETTLED_ATTRIBUTE)
        .is_some_and(|at| changed_ms.is_ok_and(|it| it <= at.saturating_add(SETTLING_MS)))
        && digest_of_files(&partition, table, place).is_ok_and(|it| Some(it) == recorded(FILES_ATTRIBUTE))
}

/// Covers the names, sizes and times of the files that are named like an export's, and where they belong.
fn digest_of_files(partition: &Path, table: &Path, place: &Path) -> io::Result<u64> {
    let mut digest = digest_of_place(table, place)?;
    for (name, path) in visible_children(partition)?.iter().filter(|(name, _)| is_exported_file_name(name)) {
        let file = path.symlink_metadata()?;
        let described = format!("{name}/{}/{}", file.mtime(), file.mtime_nsec());
        digest ^= xxh3_64_with_seed(described.as_bytes(), file.len());
    }
    Ok(digest)
}

/// The table may not exist yet, and has other paths on other machines. So it is known by its name and the folder that holds it.
fn digest_of_place(table: &Path, place: &Path) -> io::Result<u64> {
    let holder = table.parent().unwrap_or(table).metadata()?.ino();
    let place = Path::new(table.file_name().unwrap_or_default()).join(place);
    Ok(xxh3_64_with_seed(place.as_os_str().as_bytes(), holder))
}
