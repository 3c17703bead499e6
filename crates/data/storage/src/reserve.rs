//! The free space that replicas must leave.
//!
//! Replicas stay until a log entry drops their table. If they filled the disk, that entry could not be written. The result of
//! a query is a replica too. It may take a part of the reserve, so that tables which fill the disk can still be queried.
//!
//! Inodes have a reserve too. A disk that is into it counts as being as far into the reserve of bytes, here and in what its worker reports.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_memory::DiskReserve;
use tidewater_sys::DiskSpace;
use tidewater_types::{ByteCount, JobId};

/// The reserve is this many inodes, or a quarter of all if that is less.
const RESERVED_INODES: u64 = 1024;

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
        self.check_on(self.measure()?, job, bytes)
    }

    /// It blocks.
    pub fn measure(&self) -> io::Result<DiskSpace> {
        tidewater_sys::disk_space(&self.folder).map(|disk| self.counting_inodes(disk))
    }

    fn counting_inodes(&self, mut disk: DiskSpace) -> DiskSpace {
        let reserved = reserved_inodes(disk);
        if disk.free_inodes < reserved {
            let reserve = self.reserve.on_disk_of(ByteCount(disk.size_bytes));
            disk.free_bytes = disk.free_bytes.min(reserve.0 / reserved * disk.free_inodes);
        }
        disk
    }

    fn check_on(&self, disk: DiskSpace, job: Option<JobId>, bytes: u64) -> io::Result<()> {
        let size = ByteCount(disk.size_bytes);
        let is_query = job.is_some_and(|job| self.queries.lock().contains(&job));
        let reserve =
            if is_query { self.reserve.left_by_queries(size) } else { self.reserve.on_disk_of(size) };
        if disk.free_bytes < bytes.saturating_add(reserve.0) {
            let message = match disk.free_inodes < reserved_inodes(disk) {
                true => "its disk is full, apart from the inodes that are kept for the log".into(),
                false => format!("its disk is full, apart from the {reserve} that are kept for the log"),
            };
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

fn reserved_inodes(disk: DiskSpace) -> u64 {
    RESERVED_INODES.min(disk.inodes / 4)
}

#[test]
fn the_last_inodes_are_kept_for_queries_and_the_log() {
    let guard = SpaceGuard::new(PathBuf::new(), DiskReserve(ByteCount(3000)));
    guard.set_queries([JobId(1)].into());
    let may_write = |free_inodes, inodes| {
        let disk =
            guard.counting_inodes(DiskSpace { free_bytes: 90_000, size_bytes: 100_000, free_inodes, inodes });
        [JobId(1), JobId(2)].map(|job| guard.check_on(disk, Some(job), 1).is_ok())
    };
    assert_eq!([100, 99, 60].map(|free| may_write(free, 400)), [[true, true], [true, false], [false, false]]);
    assert_eq!(may_write(0, 0), [true, true]);
}

#[test]
fn only_a_query_may_take_a_part_of_the_reserve() {
    let guard = SpaceGuard::new(PathBuf::new(), DiskReserve(ByteCount(300)));
    guard.set_queries([JobId(1)].into());
    let disk = DiskSpace { free_bytes: 290, size_bytes: 1000, ..DiskSpace::default() };
    assert!(guard.check_on(disk, Some(JobId(1)), 90).is_ok());
    assert!(guard.check_on(disk, Some(JobId(1)), 91).is_err());
    assert!(guard.check_on(disk, Some(JobId(2)), 1).is_err());
    assert!(guard.check_on(disk, None, 1).is_err());
}
