//! The free space that replicas must leave.
//!
//! Replicas stay until a log entry drops their table. If they filled the disk, that entry could not be written. The result of
//! a query is a replica too. It may take a part of the reserve, so that tables which fill the disk can still be queried.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_memory::DiskReserve;
use tidewater_sys::DiskSpace;
use tidewater_types::{ByteCount, JobId};

pub(crate) struct SpaceGuard {
    folder: PathBuf,
    reserve: DiskReserve,
    /// The size of the writes in progress, which the file system may not count yet.
    writing: AtomicU64,
    /// The open jobs that save no table.
    queries: Mutex<BTreeSet<JobId>>,
}

impl SpaceGuard {
    pub fn new(folder: PathBuf, reserve: DiskReserve) -> Self {
        Self { folder, reserve, writing: AtomicU64::new(0), queries: Mutex::default() }
    }

    pub fn set_queries(&self, queries: BTreeSet<JobId>) {
        *self.queries.lock() = queries;
    }

    /// Fails unless this many bytes fit beside the reserve. `job` is the one that writes them, and is `None` for repair. It
    /// blocks.
    pub fn check(&self, job: Option<JobId>, bytes: u64) -> io::Result<()> {
        self.check_on(tidewater_sys::disk_space(&self.folder)?, job, bytes)
    }

    fn check_on(&self, disk: DiskSpace, job: Option<JobId>, bytes: u64) -> io::Result<()> {
        let size = ByteCount(disk.size_bytes);
        let is_query = job.is_some_and(|job| self.queries.lock().contains(&job));
        let reserve =
            if is_query { self.reserve.left_by_queries(size) } else { self.reserve.on_disk_of(size) };
        if disk.free_bytes < bytes.saturating_add(reserve.0) {
            let message = format!("its disk is full, apart from the {reserve} that are kept for the log");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Performs a write of this many bytes, if they fit. It blocks.
    pub fn write(
        &self,
        job: Option<JobId>,
        bytes: u64,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let others = self.writing.fetch_add(bytes, Ordering::Relaxed);
        let outcome = self.check(job, others + bytes).and_then(|()| write());
        self.writing.fetch_sub(bytes, Ordering::Relaxed);
        outcome
    }
}

#[test]
fn only_a_query_may_take_a_part_of_the_reserve() {
    let guard = SpaceGuard::new(PathBuf::new(), DiskReserve(ByteCount(300)));
    guard.set_queries([JobId(1)].into());
    let disk = DiskSpace { free_bytes: 290, size_bytes: 1000 };
    assert!(guard.check_on(disk, Some(JobId(1)), 90).is_ok());
    assert!(guard.check_on(disk, Some(JobId(1)), 91).is_err());
    assert!(guard.check_on(disk, Some(JobId(2)), 1).is_err());
    assert!(guard.check_on(disk, None, 1).is_err());
}
