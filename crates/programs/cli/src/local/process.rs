//! Knowing whether a worker's process runs, without trusting a recorded pid.
//!
//! A local worker holds a POSIX lock on a file of its own for as long as it lives, and the kernel says
//! who holds a lock. So nothing goes stale after a crash or a reboot, and a pid that has passed to
//! another program is never signalled.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{self, FlockType, Pid, PidfdFlags, Signal};

/// Takes the lock until the file is closed or the process ends.
pub fn lock_exclusive(lock: &Path) -> io::Result<File> {
    let file = File::options().append(true).create(true).open(lock)?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
    Ok(file)
}

/// Takes a lock that many may hold at once. [`holder`] then gives any one of them.
pub fn lock_shared(lock: &Path) -> io::Result<File> {
    let file = File::options().read(true).append(true).create(true).open(lock)?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
    Ok(file)
}

pub fn holder(lock: &Path) -> Option<Pid> {
    process::fcntl_getlk(File::open(lock).ok()?, &FlockType::WriteLock.into()).ok()??.pid
}

/// Whether a signal such as SIGSTOP has stopped the process.
pub fn is_paused(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("State:\tT"))
}

/// Kills the lock's holder, frozen or not, and gives a handle to it.
pub fn kill_holder(lock: &Path) -> io::Result<Option<OwnedFd>> {
    let Some(pid) = holder(lock) else { return Ok(None) };
    // The handle names one process for good. If that pid holds the lock still, it is the right one.
    let Some(handle) = open_pidfd(pid)?.filter(|_| holder(lock) == Some(pid)) else { return Ok(None) };
    match process::pidfd_send_signal(&handle, Signal::KILL) {
        Ok(()) | Err(Errno::SRCH) => Ok(Some(handle)),
        Err(error) => Err(error.into()),
    }
}

/// Says whether the process was gone within `timeout`. It loses its lock before its port and folder.
pub fn wait_for_exit(handle: &OwnedFd, timeout: Duration) -> io::Result<bool> {
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(handle, PollFlags::IN)], Some(&timeout)))? > 0)
}

pub fn open_pidfd(pid: Pid) -> io::Result<Option<OwnedFd>> {
    match process::pidfd_open(pid, PidfdFlags::empty()) {
        // Older kernels say that a process which is just being reaped is invalid, and a pid may have passed
        // to another process's thread.
        Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => Ok(None),
        opened => Ok(Some(opened?)),
    }
}

/// Has the kernel kill this process when `parent` ends, however it ends.
pub fn die_with(parent: i32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if process::getppid() != Pid::from_raw(parent) {
        return Err(io::Error::other("the process that started this one has ended"));
    }
    Ok(())
}
