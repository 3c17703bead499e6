//! One small value that all children of a process share, and that outlives each of them.
//!
//! A worker's executors keep their keys for S3 here. It is an anonymous file in memory, so it is never on a disk.

use std::fs::{File, TryLockError};
use std::io::{Seek, SeekFrom};
use std::os::fd::{AsRawFd, FromRawFd};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::child;

const DESCRIPTOR_VARIABLE: &str = "TIDEWATER_INTERNAL_CACHE_FD";
const MAX_VALUE_BYTES: usize = 64 << 10;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

static INHERITED: LazyLock<Option<File>> = LazyLock::new(|| {
    // SAFETY: the name is a valid C string.
    let descriptor = unsafe { libc::memfd_create(c"sibling-cache".as_ptr(), 0) };
    // SAFETY: the descriptor was just opened, and nothing else owns it.
    (descriptor >= 0).then(|| unsafe { File::from_raw_fd(descriptor) })
});

pub(crate) fn pass_to(command: &mut Command) {
    if let Some(file) = &*INHERITED {
        command.env(DESCRIPTOR_VARIABLE, file.as_raw_fd().to_string());
    }
}

/// Exclusive access to the value, until this is dropped or its process dies.
pub struct SiblingCache(File);

impl SiblingCache {
    /// Returns `None` if this process is no child, or if a sibling holds the lock for all of `timeout`.
    pub async fn lock(timeout: Duration) -> Option<Self> {
        let path = format!("/proc/self/fd/{}", std::env::var(DESCRIPTOR_VARIABLE).ok()?);
        std::fs::read_link(&path)
            .ok()
            .filter(|it| it.to_string_lossy().starts_with("/memfd:sibling-cache"))?;
        // A lock on the inherited descriptor would belong to all siblings at once.
        let file = File::options().read(true).write(true).open(path).ok()?;
        let started = Instant::now();
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if started.elapsed() < timeout => {}
                outcome => return outcome.ok().map(|()| Self(file)),
            }
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
    }

    pub fn get<T: DeserializeOwned>(&mut self) -> Option<T> {
        self.0.seek(SeekFrom::Start(0)).and_then(|_| child::receive(&mut self.0, MAX_VALUE_BYTES)).ok()
    }

    /// A failure is ignored, since each sibling can make the value itself.
    pub fn set<T: Serialize>(&mut self, value: &T) {
        let _ = self.0.seek(SeekFrom::Start(0)).and_then(|_| child::send(&mut self.0, value));
    }
}
