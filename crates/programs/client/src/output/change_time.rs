//! Tells whether a partition's folder has changed since some moment, by the file system's own clock.
//!
//! Unlike a modification time, an inode's change time cannot be set, and a rename advances it too. But it does not
//! advance that of anything below, so the folders above a partition are compared by their inodes.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// The clock of a local file system ticks every few milliseconds, and that of an old one every second.
const MAX_POLLS: usize = 2000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Stands for a folder that did not exist.
const NO_INODE: u64 = 0;

/// The state of a partitioned folder at some moment.
#[derive(Clone, Debug)]
pub(super) struct FolderState {
    time: ChangeTime,
    /// The device and the inode of each partition of the innermost level, and of each folder that holds such partitions.
    folders: HashMap<PathBuf, (u64, u64)>,
}

impl FolderState {
    /// `scratch` is a file on the same file system, and `levels` is the number of partition columns.
    pub fn now(table: &Path, levels: usize, scratch: &File) -> io::Result<Self> {
        let time = ChangeTime::next(scratch)?;
        // A parent that cannot be read is left out, and so counts as changed.
        let children = |folders: &[PathBuf]| {
            Vec::from_iter(
                folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path()),
            )
        };
        let parents = (1..levels).fold(vec![table.to_owned()], |folders, _| children(&folders));
        let folders = children(&parents).into_iter().chain(parents);
        let folders = folders.filter_map(|path| inode(&path).map(|inode| (path, inode)));
        Ok(Self { time, folders: folders.collect() })
    }

    /// Describes the state of a partition or of the folder that holds it, as `SECONDS.NANOSECONDS.INODE`.
    pub fn describe(&self, folder: &Path) -> String {
        let inode = self.folders.get(folder).map_or(NO_INODE, |&(_, inode)| inode);
        format!("{}.{}.{inode}", self.time.seconds, self.time.nanoseconds)
    }

    /// Restores a state from the descriptions of folders, whose paths are relative to the table.
    pub fn restore(table: &Path, descriptions: &BTreeMap<PathBuf, PathBuf>) -> Option<Self> {
        // A device's number can change with a reboot, and no partition on another device than the table's can be swapped.
        let (device, _) = inode(table)?;
        let mut times = Vec::new();
        let mut folders = HashMap::new();
        for (folder, description) in descriptions {
            let mut fields = description.to_str()?.split('.');
            let seconds = fields.next()?.parse().ok()?;
            times.push(ChangeTime { seconds, nanoseconds: fields.next()?.parse().ok()? });
            folders.insert(table.join(folder), (device, fields.next()?.parse().ok()?));
        }
        Some(Self { time: times.into_iter().min()?, folders })
    }

    /// The folders that have been removed or renamed since.
    pub fn vanished(&self) -> impl Iterator<Item = &Path> {
        let existed = self.folders.iter().filter(|(_, (_, inode))| *inode != NO_INODE);
        existed.map(|(path, _)| path.as_path()).filter(|path| !path.exists())
    }

    /// Whether a partition that exists has changed since.
    pub fn precedes_change_of(&self, partition: &Path) -> io::Result<bool> {
        let is_same = |parent: &Path| self.folders.get(parent).is_some_and(|&old| inode(parent) == Some(old));
        Ok(!partition.parent().is_some_and(is_same) || self.time.precedes_change_of(partition)?)
    }
}

fn inode(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ChangeTime {
    seconds: i64,
    nanoseconds: i64,
}

impl ChangeTime {
    fn of(metadata: Metadata) -> Self {
        Self { seconds: metadata.ctime(), nanoseconds: metadata.ctime_nsec() }
    }

    /// Waits for the next tick of the clock, so that changes before this call are older, and those after it are not.
    fn next(scratch: &File) -> io::Result<Self> {
        let touch =
            || scratch.set_modified(SystemTime::now()).and_then(|()| scratch.metadata()).map(Self::of);
        let first = touch()?;
        for _ in 0..MAX_POLLS {
            let now = touch()?;
            if now != first {
                return Ok(now);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(first)
    }

    /// Whether the folder or a file in it has changed since this time.
    fn precedes_change_of(self, folder: &Path) -> io::Result<bool> {
        let mut latest = Self::of(folder.metadata()?);
        for entry in fs::read_dir(folder)? {
            latest = latest.max(Self::of(entry?.metadata()?));
        }
        Ok(latest >= self)
    }
}

#[test]
fn a_partition_changes_with_a_folder_above_it_but_not_with_one_beside_it() {
    let root = tempfile::tempdir().unwrap();
    let path = |name: &str| root.path().join(name);
    for folder in ["table/a=1/b=1", "table/a=2/b=1", "newer/b=1"] {
        fs::create_dir_all(path(folder)).unwrap();
    }
    let state = FolderState::now(&path("table"), 2, &tempfile::tempfile_in(&root).unwrap()).unwrap();
    fs::create_dir(path("table/a=1/b=2")).unwrap();
    fs::rename(path("table/a=2"), path("old")).unwrap();
    fs::rename(path("newer"), path("table/a=2")).unwrap();
    let has_changed = |name| state.precedes_change_of(&path(name)).unwrap();
    assert_eq!(["table/a=1/b=1", "table/a=1/b=2", "table/a=2/b=1"].map(has_changed), [false, true, true]);
}
