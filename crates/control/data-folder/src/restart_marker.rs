//! The restart marker, which holds the ids of the log's latest writes. It is in tmpfs, so it survives a restart of
//! the process but not a reboot.
//!
//! If a restarted worker's log ends with one of those writes, its data folder has not been rolled back. [`WriteId`]
//! describes the protocol. A missing or outdated marker is always safe, and only makes the worker ask more peers
//! before it votes. A forged or restored marker would be unsafe. So the marker is kept only in tmpfs, in a folder
//! that only this user can write, and it includes the kernel's boot id.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use tidewater_consensus::WriteId;
use tidewater_types::{ClusterId, WorkerId};

pub const DEFAULT_RUNTIME_DIR: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;
const SLOT_BYTES: usize = 16;
const DURABLE_OFFSET: u64 = 0;
const PENDING_OFFSET: u64 = SLOT_BYTES as u64;

pub(crate) struct RestartMarker {
    file: File,
    boot_id: Vec<u8>,
}

impl RestartMarker {
    /// Returns `None` and logs a warning if there is no safe place for the marker.
    pub fn open(runtime_dir: &Path, cluster: ClusterId, worker: WorkerId) -> Option<Self> {
        let open = || {
            let folder = open_private_folder(&private_folder(runtime_dir))?;
            let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let file =
                rustix::fs::openat(folder, format!("{cluster}-{worker}"), flags, Mode::RUSR | Mode::WUSR)?;
            // With its page allocated, no later write can fail for lack of room.
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 2 * SLOT_BYTES as u64)?;
            io::Result::Ok(Self { file: file.into(), boot_id: fs::read("/proc/sys/kernel/random/boot_id")? })
        };
        open()
            .inspect_err(|error| {
                tracing::warn!(
                    "could not keep a restart marker in {}: {error}. If this worker restarts while only a bare \
                     majority is up, the cluster will wait for another worker. Give --runtime-dir a folder in tmpfs",
                    private_folder(runtime_dir).display()
                )
            })
            .ok()
    }

    /// Whether `last_write` is the last write that this machine made to the log. If it is, earlier writes are no
    /// longer confirmed.
    pub fn confirm(&self, last_write: WriteId) -> bool {
        let mut slots = [[0; SLOT_BYTES]; 2];
        let is_current = self.file.read_exact_at(slots.as_flattened_mut(), 0).is_ok()
            && slots.contains(&self.encode(last_write));
        if is_current {
            self.set_durable(last_write);
        }
        is_current
    }

    pub fn set_pending(&self, write: WriteId) {
        self.set(PENDING_OFFSET, write);
    }

    pub fn set_durable(&self, write: WriteId) {
        self.set(DURABLE_OFFSET, write);
    }

    /// A failure panics, because continuing would leave a marker that confirms an outdated log.
    fn set(&self, offset: u64, write: WriteId) {
        self.file
            .write_all_at(&self.encode(write), offset)
            .expect("an allocated page of tmpfs can be written");
    }

    fn encode(&self, write: WriteId) -> [u8; SLOT_BYTES] {
        let bytes = postcard::to_extend(&write, self.boot_id.clone()).expect("an id is plain data");
        xxhash_rust::xxh3::xxh3_128(&bytes).to_le_bytes()
    }
}

/// Removes the markers of a cluster's workers, as a reboot would.
pub fn remove_restart_markers(runtime_dir: &Path, cluster: ClusterId) {
    let Ok(folder) = open_private_folder(&private_folder(runtime_dir)) else { return };
    let prefix = format!("{cluster}-");
    for entry in rustix::fs::Dir::read_from(&folder).into_iter().flatten().flatten() {
        if entry.file_name().to_bytes().starts_with(prefix.as_bytes()) {
            let _ = rustix::fs::unlinkat(&folder, entry.file_name(), rustix::fs::AtFlags::empty());
        }
    }
}

fn private_folder(runtime_dir: &Path) -> PathBuf {
    runtime_dir.join(format!("tidewater-{}", rustix::process::geteuid().as_raw()))
}

/// Another user may have created the folder, so it is checked after it is opened, and accessed only through that
/// descriptor.
fn open_private_folder(path: &Path) -> io::Result<OwnedFd> {
    let _ = rustix::fs::mkdir(path, Mode::RWXU);
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = rustix::fs::open(path, flags, Mode::empty())?;
    let status = rustix::fs::fstat(&folder)?;
    let is_shared = Mode::from_raw_mode(status.st_mode).intersects(Mode::WGRP | Mode::WOTH);
    if status.st_uid != rustix::process::geteuid().as_raw() || is_shared {
        return Err(io::Error::other("another user can write there"));
    }
    if rustix::fs::fstatfs(&folder)?.f_type as u64 != TMPFS_MAGIC {
        return Err(io::Error::other("it is not in tmpfs"));
    }
    Ok(folder)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn open(runtime_dir: &Path) -> Option<RestartMarker> {
        RestartMarker::open(runtime_dir, ClusterId(1), WorkerId(2))
    }

    fn write_id(serial: u8) -> WriteId {
        postcard::from_bytes(&[7, serial]).unwrap()
    }

    #[test]
    fn only_the_last_write_or_the_one_under_way_is_confirmed() {
        let runtime_dir = tempfile::tempdir_in(DEFAULT_RUNTIME_DIR).unwrap();
        let reopen = || open(runtime_dir.path()).unwrap();
        assert!(!reopen().confirm(write_id(1)));
        reopen().set_durable(write_id(1));
        reopen().set_pending(write_id(2));
        assert!(!reopen().confirm(write_id(0)));
        assert!(reopen().confirm(write_id(1)));
        assert!(reopen().confirm(write_id(2)));
        assert!(!reopen().confirm(write_id(1)), "a process may have acted on the later write");
        remove_restart_markers(runtime_dir.path(), ClusterId(1));
        assert!(!reopen().confirm(write_id(2)));
    }

    #[test]
    fn a_folder_that_others_control_is_not_used() {
        let runtime_dir = tempfile::tempdir_in(DEFAULT_RUNTIME_DIR).unwrap();
        let folder = private_folder(runtime_dir.path());
        symlink(runtime_dir.path(), &folder).unwrap();
        assert!(open(runtime_dir.path()).is_none());
        fs::remove_file(&folder).unwrap();
        assert!(open(runtime_dir.path()).is_some());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(open(runtime_dir.path()).is_none());
    }
}
