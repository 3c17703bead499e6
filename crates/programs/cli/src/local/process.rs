//! Finds and signals a local worker's process without trusting a recorded pid.
//!
//! A local worker holds a POSIX lock on its own file for as long as it lives, and the kernel reports which
//! process holds a lock. Nothing is therefore stale after a crash or a reboot, and a pid that has been reused
//! by another program is never signaled.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{self, FlockType, Pid, PidfdFlags, Signal};

/// Takes an exclusive lock, which lasts until the file is closed or the process ends.
pub fn lock_exclusive(lock: &Path) -> io::Result<File> {
    let file = File::options().append(true).create(true).open(lock)?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
    Ok(file)
}

/// Takes a shared lock. [`holder`] then returns any one of its holders.
pub fn lock_shared(lock: &Path) -> io::Result<File> {
    let file = File::options().read(true).append(true).create(true).open(lock)?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
    Ok(file)
}

pub fn holder(lock: &Path) -> Option<Pid> {
    process::fcntl_getlk(File::open(lock).ok()?, &FlockType::WriteLock.into()).ok()??.pid
}

/// Returns whether a signal such as SIGSTOP has stopped the process.
pub fn is_paused(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("State:\tT"))
}

/// Kills the lock's holder, even if it is paused, and returns a pidfd for it.
pub fn kill_holder(lock: &Path) -> io::Result<Option<OwnedFd>> {
    let Some(pid) = holder(lock) else { return Ok(None) };
    // A pidfd always refers to one process. If that pid still holds the lock, it is the right process.
    let Some(handle) = open_pidfd(pid)?.filter(|_| holder(lock) == Some(pid)) else { return Ok(None) };
    match process::pidfd_send_signal(&handle, Signal::KILL) {
        Ok(()) | Err(Errno::SRCH) => Ok(Some(handle)),
        Err(error) => Err(error.into()),
    }
}

/// Returns whether the process exited within `timeout`. A process loses its lock before its port and its
/// folder, so the lock alone does not show that.
pub fn wait_for_exit(handle: &OwnedFd, timeout: Duration) -> io::Result<bool> {
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(handle, PollFlags::IN)], Some(&timeout)))? > 0)
}

pub fn open_pidfd(pid: Pid) -> io::Result<Option<OwnedFd>> {
    match process::pidfd_open(pid, PidfdFlags::empty()) {
        // Older kernels report a process that is being reaped as invalid, and a pid may have been reused by
        // another process's thread.
        Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => Ok(None),
        opened => Ok(Some(opened?)),
    }
}

/// Makes the kernel kill this process when `parent` exits for any reason.
pub fn die_with(parent: i32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if process::getppid() != Pid::from_raw(parent) {
        return Err(io::Error::other("the process that started this one has ended"));
    }
    Ok(())
}
