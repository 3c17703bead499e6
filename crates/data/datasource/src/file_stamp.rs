//! Notices a local file that has been replaced by one of the same size and modification time.
//!
//! As in Git's index, a file is also identified by its inode and its change time, which no program can set. A process
//! that shares the client's mounts requires both. Any other may have its own copy, or see the file through a mount with
//! other inode numbers. It requires that neither the file nor the way to it has changed since the listing.
//!
//! `chmod`, `chown` and `ln` set the change time too, and `stat` cannot tell them from `cp -p`. Only the file's bytes can,
//! so a new change time fails the job unless the stamp has a digest of them. See journal/file-stamps.md.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, Metadata};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use tidewater_fileio::FileOpener;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::{ByteCount, Cause, Failure, FileStamp, InputFile, TaskError};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::InputTable;
use crate::parallel::parallel_map_with;
use crate::read_files::retry_local;

/// The client reads at most this much of a job's input for digests.
const MAX_DIGESTED_BYTES: ByteCount = ByteCount::mib(1024);
const MAX_DIGESTED_FILES: usize = 10_000;
const DIGEST_READ_BYTES: u64 = 256 << 10;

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
    /// Only its change time differs. That may be a `chmod`, or a write whose modification time was put back.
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
            digest: 0,
        }
    }
}

/// The top bit is set, so that it is never zero and always takes the same number of bytes in a list.
fn short_hash(values: [u64; 2]) -> u16 {
    xxh3_64(values.map(u64::to_le_bytes).as_flattened()) as u16 | 1 << 15
}

pub(crate) fn changed_ns(metadata: &Metadata) -> i64 {
    metadata.ctime().wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec())
}

/// Gives the local files of a job their digests, unless they are too large or too many.
pub fn add_digests(tables: &mut [InputTable], open: &dyn FileOpener) -> Result<(), Failure> {
    let is_stamped = |file: &InputFile| file.stamp != FileStamp::default();
    let mut distinct = HashMap::new();
    for file in tables.iter().flat_map(|table| table.files.iter()).filter(is_stamped) {
        distinct.insert((file.name(), file.stamp.changed_ns), file.clone());
        if distinct.len() > MAX_DIGESTED_FILES {
            return Ok(());
        }
    }
    let (keys, files): (Vec<_>, Vec<_>) = distinct.into_iter().unzip();
    if files.iter().map(|file| file.size).sum::<ByteCount>() > MAX_DIGESTED_BYTES {
        return Ok(());
    }
    let digest_of = |file: &InputFile, (): &mut ()| {
        let attempt = || open.open(file).and_then(|it| digest(file.size.0, |bytes, to| it.read(bytes, to)));
        retry_local(attempt).map_err(TaskError::into_client_failure)
    };
    let digests: HashMap<_, _> = keys.into_iter().zip(parallel_map_with(&files, || (), digest_of)?).collect();
    let with_digest = |mut file: InputFile| {
        if is_stamped(&file) {
            file.stamp.digest = digests[&(file.name(), file.stamp.changed_ns)];
        }
        file
    };
    for table in tables.iter_mut().filter(|_| !digests.is_empty()) {
        table.files = table.files.iter().map(with_digest).collect();
    }
    Ok(())
}

/// It is never zero.
pub(crate) fn digest<E>(
    size: u64,
    read: impl Fn(Range<u64>, &mut [u8]) -> Result<Range<usize>, E>,
) -> Result<u64, E> {
    let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&(0..DIGEST_READ_BYTES)));
    let mut hasher = Xxh3::new();
    for start in (0..size).step_by(DIGEST_READ_BYTES as usize) {
        let filled = read(start..size.min(start + DIGEST_READ_BYTES), &mut buffer)?;
        hasher.update(&buffer[filled]);
    }
    Ok(hasher.digest().max(1))
}

/// Compares a file that has just been opened at `path` with its listing.
pub(crate) fn check(listed: &FileStamp, path: &Path, file: &Metadata) -> Result<(), Change> {
    let has_same_inode = file.ino() as u32 == listed.inode;
    let has_same_time = changed_ns(file) == listed.changed_ns;
    // This must be learnt from the first file, also if that is the listed one itself.
    let listed_ns = (listed.mounts != *MOUNTS).then(|| by_own_clock(listed.listed_ns));
    let is_unchanged_copy = |listed_ns| {
        (has_same_time || changed_ns(file) < listed_ns)
            && !is_redirected_since(path, listed_ns, has_same_time)
    };
    if has_same_inode && has_same_time || listed_ns.is_some_and(is_unchanged_copy) {
        return Ok(());
    }
    Err(if has_same_inode { Change::Touched } else { Change::Replaced })
}

/// The time of a listing, or the time at which this process first heard of it, if the client's clock is so far ahead that this is earlier.
fn by_own_clock(listed_ns: i64) -> i64 {
    const MAX_REMEMBERED: usize = 4096;
    static FIRST_HEARD: Mutex<BTreeMap<i64, i64>> = Mutex::new(BTreeMap::new());
    let ListingTime(now_ns) = ListingTime::default();
    let mut first_heard = FIRST_HEARD.lock();
    if now_ns < listed_ns {
        first_heard.entry(listed_ns).or_insert(now_ns);
    }
    let time_ns = first_heard.get(&listed_ns).copied().unwrap_or(listed_ns);
    if first_heard.len() > MAX_REMEMBERED {
        first_heard.pop_first();
    }
    time_ns
}

/// Whether a link in the path is new, or a folder in it may have been renamed. Either can bring an older file in.
///
/// A rename sets the change times of the folder and of its parent. New entries in both do so too, and set their modification
/// times. They may hide a rename, so they are an excuse only for a file that `has_listed_time`.
fn is_redirected_since(path: &Path, time_ns: i64, has_listed_time: bool) -> bool {
    let if_new = |step: Metadata| (changed_ns(&step) >= time_ns).then_some(step);
    let is_redirected = |path: &Path| {
        let Some(step) = path.symlink_metadata().ok().and_then(if_new) else { return false };
        let is_excused = has_listed_time && changed_ns(&step) == crate::modified_ns(&step);
        let parent = path.parent().and_then(|parent| parent.metadata().ok()).and_then(if_new);
        step.is_symlink() || step.is_dir() && !is_excused && parent.is_some_and(|it| it.dev() == step.dev())
    };
    let real = path.canonicalize().unwrap_or_default();
    path.ancestors().chain(real.ancestors()).any(is_redirected)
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
            // Each copy needs a change time of its own.
            std::thread::sleep(Duration::from_millis(30));
        }
        symlink("copy", at("t")).unwrap();
        let stamp = ListingTime::default().stamp(&at("original/a").metadata().unwrap());
        // The clock of file times advances in ticks of up to 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        change(&at);
        check(&FileStamp { mounts: !stamp.mounts, ..stamp }, &at("t/a"), &at("t/a").metadata().unwrap())
    }

    /// Only the clocks tell this replacement from a copy that was made just before the listing. See journal/file-stamps.md.
    #[test]
    #[should_panic = "the replacement passed"]
    fn expected_failure_a_replaced_copy_is_noticed_if_the_clients_clock_is_ahead() {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        [&original, &copy].iter().for_each(|path| fs::write(path, "1").unwrap());
        let ahead = ListingTime(ListingTime::default().0 + Duration::from_secs(3600).as_nanos() as i64);
        let stamp = ahead.stamp(&original.metadata().unwrap());
        fs::write(&copy, "2").unwrap();
        let outcome = check(&FileStamp { mounts: !stamp.mounts, ..stamp }, &copy, &copy.metadata().unwrap());
        assert!(outcome.is_err(), "the replacement passed");
    }

    #[test]
    fn a_process_reads_one_version_of_a_copy_although_the_clients_clock_is_ahead() {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        [&original, &copy].iter().for_each(|path| fs::write(path, "1").unwrap());
        let ahead = ListingTime(ListingTime::default().0 + Duration::from_secs(3600).as_nanos() as i64);
        let stamp = FileStamp { mounts: !*MOUNTS, ..ahead.stamp(&original.metadata().unwrap()) };
        assert_eq!(check(&stamp, &copy, &copy.metadata().unwrap()), Ok(()));
        // The clock of file times lags by up to a tick.
        let heard_ns = ListingTime::default().0;
        while changed_ns(&copy.metadata().unwrap()) <= heard_ns {
            fs::write(&copy, "2").unwrap();
        }
        assert!(check(&stamp, &copy, &copy.metadata().unwrap()).is_err());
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
        let swapped_and_marked = check_copy(|at| {
            fs::rename(at("copy"), at("old")).unwrap();
            fs::rename(at("other"), at("copy")).unwrap();
            fs::write(at("copy/_SUCCESS"), "").unwrap();
        });
        assert!(swapped_and_marked.is_err());
        let relinked = check_copy(|at| {
            fs::remove_file(at("t")).unwrap();
            symlink("other", at("t")).unwrap();
        });
        assert!(swapped.is_err() && relinked.is_err());
    }
}
