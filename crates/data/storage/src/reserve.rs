//! The free space that no replica may take.
//!
//! Replicas stay until a log entry drops their table. If they filled the disk, that entry could not be written.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_memory::DiskReserve;
use tidewater_types::ByteCount;

pub(crate) struct SpaceGuard {
    folder: PathBuf,
    reserve: DiskReserve,
    /// The size of the writes in progress, which the file system may not count yet.
    writing: AtomicU64,
}

impl SpaceGuard {
    pub fn new(folder: PathBuf, reserve: DiskReserve) -> Self {
        Self { folder, reserve, writing: AtomicU64::new(0) }
    }

    /// Fails unless this many bytes fit beside the reserve. It blocks.
    pub fn check(&self, bytes: u64) -> io::Result<()> {
        let disk = tidewater_sys::disk_space(&self.folder)?;
        let reserve = self.reserve.on_disk_of(ByteCount(disk.size_bytes));
        if disk.free_bytes < bytes.saturating_add(reserve.0) {
            let message = format!("its disk is full, apart from the {reserve} that are kept for the log");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Performs a write of this many bytes, if they fit. It blocks.
    pub fn write(&self, bytes: u64, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let others = self.writing.fetch_add(bytes, Ordering::Relaxed);
        let outcome = self.check(others + bytes).and_then(|()| write());
        self.writing.fetch_sub(bytes, Ordering::Relaxed);
        outcome
    }
}
