//! Notices a local file that has been replaced by one of the same size and modification time.
//!
//! As in Git's index, a file is also identified by its inode and its change time, which no program can set. A process
//! that shares the client's mounts requires both. Any other may have its own copy, or see the file through a mount with
//! other inode numbers. It requires that neither the file nor the way to it has changed since the listing.
//!
//! `chmod`, `chown` and `ln` set the change time too. So the same inode may have a new one if its mode, owner or number
//! of links is new as well. journal/file-stamps.md says what that lets through.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use tidewater_types::{Cause, Failure, FileStamp};
use xxhash_rust::xxh3::xxh3_64;

/// Identifies the kernel, the mount namespace and the root folder, which together decide what a path means.
static MOUNTS: LazyLock<u32> = LazyLock::new(|| {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok();
    let inodes =
        ["/proc/self/ns/mnt", "/"].map(|path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino())));
    xxh3_64(format!("{boot_id:?}{inodes:?}").as_bytes()) as u32
});

/// How a file differs from the one that was listed.
#[derive(Debug, PartialEq)]
pub(crate) enum Change {
    Replaced,
    /// Only its change time differs. That may be a `chmod` to the same mode, or a write whose modification time was put back.
    Touched,
}

impl Change {
    pub fn of(self, path: &str) -> Failure {
        let changed = format!("{path} changed while the job was running");
        match self {
            Self::Replaced => Failure::data(changed),
            Self::Touched => {
                Failure::data(format!("{changed}, if perhaps only in its owner, permissions or links"))
                    .because(Cause::FileTouched)
            }
        }
    }
}

/// The start of a listing, which all of its files share so that a list of them packs well.
#[derive(Clone, Copy)]
pub(crate) struct ListingTime(i64);

impl Default for ListingTime {
    fn default() -> Self {
        Self(UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64)
    }
}

impl ListingTime {
    pub fn stamp(self, file: &Metadata) -> FileStamp {
        FileStamp {
            mounts: *MOUNTS,
            listed_ns: self.0,
            changed_ns: changed_ns(file),
            inode: file.ino() as u32,
            created: file.created().map_or(0, |time| {
                let since_epoch = time.duration_since(UNIX_EPOCH).unwrap_or_default();
                short_hash([since_epoch.as_secs(), since_epoch.subsec_nanos().into()])
            }),
            mode_and_links: short_hash([file.mode().into(), file.nlink()]),
            owner: short_hash([file.uid().into(), file.gid().into()]),
        }
    }
}

/// The top bit is set, so that it is never zero and always takes the same number of bytes in a list.
fn short_hash(values: [u64; 2]) -> u16 {
    xxh3_64(values.map(u64::to_le_bytes).as_flattened()) as u16 | 1 << 15
}

fn changed_ns(metadata: &Metadata) -> i64 {
    metadata.ctime().wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec())
}

/// Whether both are stamps of one file, and differ in something that accounts for a new change time.
fn has_new_attributes(before: &FileStamp, now: &FileStamp) -> bool {
    let is_recreated = before.created != now.created && before.created != 0 && now.created != 0;
    // A container or another machine may have other numbers for the same owner.
    let has_new_owner = before.mounts == now.mounts && before.owner != now.owner;
    before.inode == now.inode
        && !is_recreated
        && (before.mode_and_links != now.mode_and_links || has_new_owner)
}

/// Compares an open file with its stamp from the last check, and updates that. So a `chmod` excuses no later write.
pub(crate) fn check_open(last: &mut FileStamp, file: &Metadata) -> Result<(), Change> {
    if changed_ns(file) == last.changed_ns {
        return Ok(());
    }
    let now = ListingTime(last.listed_ns).stamp(file);
    if file.nlink() == 0 {
        return Err(Change::Replaced);
    } else if !has_new_attributes(last, &now) {
        return Err(Change::Touched);
    }
    *last = now;
    Ok(())
}

/// Compares a file that has just been opened at `path` with its listing.
pub(crate) fn check(listed: &FileStamp, path: &Path, file: &Metadata) -> Result<(), Change> {
    let has_same_inode = file.ino() as u32 == listed.inode;
    let has_same_time = changed_ns(file) == listed.changed_ns;
    let is_unchanged_copy = || {
        listed.mounts != *MOUNTS
            && (has_same_time || changed_ns(file) < listed.listed_ns)
            && !is_redirected_since(path, listed.listed_ns)
    };
    let is_explained = || has_new_attributes(listed, &ListingTime(listed.listed_ns).stamp(file));
    if has_same_inode && has_same_time || is_explained() || is_unchanged_copy() {
        return Ok(());
    }
    Err(if has_same_inode { Change::Touched } else { Change::Replaced })
}

/// Whether a link in the path is new, or a folder in it may have been renamed. Either can bring an older file in.
fn is_redirected_since(path: &Path, time_ns: i64) -> bool {
    // Adding a file to a folder sets both of the folder's times, and renaming the folder only its change time.
    let is_new = |step: Metadata| {
        changed_ns(&step) >= time_ns
            && (step.is_symlink() || step.is_dir() && changed_ns(&step) != crate::modified_ns(&step))
    };
    let real = path.canonicalize().unwrap_or_default();
    let steps = path.ancestors().chain(real.ancestors()).filter(|step| step.parent().is_some());
    steps.filter_map(|step| step.symlink_metadata().ok()).any(is_new)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::time::Duration;

    use super::*;

    /// Lists a file as another machine would, makes the change to this machine's copy, and checks that copy.
    fn check_copy(change: impl FnOnce(&dyn Fn(&str) -> std::path::PathBuf)) -> Result<(), Change> {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        for folder in ["original", "copy", "other"] {
            fs::create_dir(at(folder)).unwrap();
            fs::write(at(folder).join("a"), "1").unwrap();
        }
        symlink("copy", at("t")).unwrap();
        let stamp = ListingTime::default().stamp(&at("original/a").metadata().unwrap());
        // The clock of file times advances in ticks of up to 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        change(&at);
        check(&FileStamp { mounts: !stamp.mounts, ..stamp }, &at("t/a"), &at("t/a").metadata().unwrap())
    }

    #[test]
    fn a_new_link_excuses_neither_another_file_nor_a_later_write_to_an_open_one() {
        let root = tempfile::tempdir().unwrap();
        let [path, link] = ["a", "link"].map(|name| root.path().join(name));
        let after = |change: &dyn Fn() -> std::io::Result<()>| {
            std::thread::sleep(Duration::from_millis(30));
            change().and_then(|()| path.metadata()).unwrap()
        };
        let mut stamp = ListingTime::default().stamp(&after(&|| fs::write(&path, "1")));
        let linked = after(&|| fs::hard_link(&path, &link));
        assert_eq!(check(&stamp, &path, &linked), Ok(()));
        assert_eq!(check(&FileStamp { mounts: !stamp.mounts, ..stamp }, &path, &linked), Ok(()));
        assert!(check(&FileStamp { inode: !stamp.inode, ..stamp }, &path, &linked).is_err());
        let reused_inode = FileStamp { created: 2, mode_and_links: 0, ..stamp };
        assert!(!has_new_attributes(&FileStamp { created: 1, ..stamp }, &reused_inode));
        assert_eq!(check_open(&mut stamp, &linked), Ok(()));
        assert_eq!(check_open(&mut stamp, &after(&|| fs::write(&path, "2"))), Err(Change::Touched));
    }

    #[test]
    fn a_copy_on_another_machine_must_be_older_than_the_listing() {
        assert_eq!(check_copy(|_| ()), Ok(()));
        assert_eq!(check_copy(|at| fs::write(at("copy/new"), "2").unwrap()), Ok(()));
        assert!(check_copy(|at| fs::write(at("copy/a"), "2").unwrap()).is_err());
        assert!(check_copy(|at| fs::rename(at("other/a"), at("copy/a")).unwrap()).is_err());
        let swapped = check_copy(|at| {
            fs::rename(at("copy"), at("old")).unwrap();
            fs::rename(at("other"), at("copy")).unwrap();
        });
        let relinked = check_copy(|at| {
            fs::remove_file(at("t")).unwrap();
            symlink("other", at("t")).unwrap();
        });
        assert!(swapped.is_err() && relinked.is_err());
    }
}
