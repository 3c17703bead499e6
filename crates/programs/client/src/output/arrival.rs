//! When a file or a folder came to its place in a plain table, whoever put it there and however old it was.

use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{XattrFlags, getxattr, setxattr};
use tidewater_datasource::is_exported_file_name;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::partitions::visible_children;
use crate::unix_ms;

/// Holds a digest of a partition's files and place. It is apart from the partition's label, which release 0.3.1 must still parse.
const FILES_ATTRIBUTE: &str = "user.tidewater.files";
/// Holds a digest of the place of the table or a folder above partitions, and a time at which it was there.
const SINCE_ATTRIBUTE: &str = "user.tidewater.since";
/// Holds the time at which a partition was put in its place.
const SETTLED_ATTRIBUTE: &str = "user.tidewater.settled";
/// Setting that attribute is itself a change, a moment later.
const SETTLING_MS: u64 = 250;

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
    folders_above(place).try_fold(own_ms, |latest, folder| Ok(latest.max(in_place_since_ms(table, folder)?)))
}

/// Call this before `place` is probed or replaced, which changes the time of the folder above it as a move would.
pub(super) fn record_folders_above(table: &Path, place: &Path) {
    for folder in folders_above(place) {
        if let (Ok(digest), Ok(since_ms)) = (digest_of_place(table, folder), in_place_since_ms(table, folder))
        {
            let record = [digest.to_le_bytes(), since_ms.to_le_bytes()];
            // Without the record, a late delivery is at worst refused.
            _ = setxattr(table.join(folder), SINCE_ATTRIBUTE, record.as_flattened(), XattrFlags::empty());
        }
    }
}

fn folders_above(place: &Path) -> impl Iterator<Item = &Path> {
    place.ancestors().skip(1)
}

fn in_place_since_ms(table: &Path, folder: &Path) -> io::Result<u64> {
    let (path, mut record) = (table.join(folder), [[0; 8]; 2]);
    let is_recorded = getxattr(&path, SINCE_ATTRIBUTE, record.as_flattened_mut()).is_ok();
    match is_recorded && record[0] == digest_of_place(table, folder)?.to_le_bytes() {
        true => Ok(u64::from_le_bytes(record[1])),
        false => changed_ms(&path.symlink_metadata()?),
    }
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
