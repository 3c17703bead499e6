//! The bucket logs that the runs of one stage share, and their eviction to disk.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use tidewater_memory::MemoryReservation;
use tidewater_spill_store::{BlobWriter, JobFolder};
use tidewater_sys::{DirectFile, PagePool, PagePoolReservation, align_up};
use tidewater_types::{JobId, PassId, StageId};

use super::log::BucketLog;
use crate::file::RunFile;

/// A log is evicted ahead of longer ones only if it is worth a disk read.
const MIN_EARLY_EVICTION_BYTES: u64 = 64 << 10;

/// Memory for an index, which cannot be evicted.
#[derive(Debug)]
pub(crate) struct IndexReservation {
    pub(super) _share: MemoryReservation,
    pub(super) _bytes: PagePoolReservation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunOwner {
    pub job: JobId,
    /// The stage whose runs may share a group.
    pub stage: StageId,
    /// The runs of a pass are freed before those of the next.
    pub pass: Option<PassId>,
}

/// Runs with the same buckets, which share one log for each bucket. The group's memory and files are freed
/// with its last run. The bytes of a run that is dropped earlier stay in the logs, and are skipped.
#[derive(Debug)]
pub(crate) struct RunGroup {
    pub owner: Option<RunOwner>,
    pub buckets: Range<u32>,
    pub pool: Arc<PagePool>,
    pub(super) largest_spill_bytes: AtomicUsize,
    logs: Box<[Mutex<BucketLog>]>,
    index_memory: Mutex<Vec<IndexReservation>>,
    /// The path from which the names of the eviction files are derived.
    path: PathBuf,
    store: OnceLock<Arc<JobFolder>>,
    /// The bucket at which the next eviction to the store starts.
    next_to_store: AtomicU32,
    runs: AtomicU32,
    files: AtomicU32,
    unreported_bytes: AtomicU64,
}

/// Some resident bytes at the start of a bucket's log.
pub(super) struct Victim {
    bucket: u32,
    bytes: Range<u64>,
    last_turn: usize,
}

impl Victim {
    fn size(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

pub(super) fn total_size(victims: &[Victim]) -> u64 {
    victims.iter().map(Victim::size).sum()
}

impl RunGroup {
    pub const INDEX_BYTES_PER_BUCKET: usize = 2 * size_of::<Mutex<BucketLog>>();

    pub fn new(
        owner: Option<RunOwner>,
        buckets: Range<u32>,
        pool: Arc<PagePool>,
        path: PathBuf,
        reservation: IndexReservation,
    ) -> Self {
        Self {
            owner,
            logs: buckets.clone().map(|_| Mutex::default()).collect(),
            buckets,
            pool,
            largest_spill_bytes: AtomicUsize::new(0),
            index_memory: Mutex::new(vec![reservation]),
            path,
            store: OnceLock::new(),
            next_to_store: AtomicU32::new(0),
            runs: AtomicU32::new(0),
            files: AtomicU32::new(0),
            unreported_bytes: AtomicU64::new(0),
        }
    }

    pub fn set_store(&self, store: &Arc<JobFolder>) {
        self.store.get_or_init(|| store.clone());
    }

    pub fn has_overflowed(&self) -> bool {
        self.next_to_store.load(Relaxed) > 0
    }

    pub fn is_shared(&self) -> bool {
        self.owner.is_some()
    }

    /// Returns the number that identifies a new run in the logs.
    pub fn add_run(&self) -> u32 {
        self.runs.fetch_add(1, Relaxed)
    }

    pub fn hold(&self, reservation: IndexReservation) {
        self.index_memory.lock().push(reservation);
    }

    pub fn log(&self, bucket: u32) -> MutexGuard<'_, BucketLog> {
        self.logs[(bucket - self.buckets.start) as usize].lock()
    }

    /// Returns the bytes that have been written to disk since the last call.
    pub fn take_evicted_bytes(&self) -> u64 {
        self.unreported_bytes.swap(0, Relaxed)
    }

    /// Returns the bytes that each log could evict, as `evictable` selects them.
    pub(super) fn victims(&self, evictable: fn(&BucketLog) -> Range<u64>) -> Vec<Victim> {
        let victims = self.buckets.clone().map(|bucket| {
            let log = self.log(bucket);
            Victim { bucket, bytes: evictable(&log), last_turn: log.last_turn() }
        });
        victims.filter(|victim| victim.size() > 0).collect()
    }

    /// Writes the best of `victims`, up to about `max_bytes`, to a new file. The logs stay open to writers and
    /// readers meanwhile, and are unchanged if this fails. Only one thread may evict at a time.
    ///
    /// Each batch has a file of its own because a write that extends a file makes its readers wait.
    pub(super) fn evict(
        &self,
        mut victims: Vec<Victim>,
        max_bytes: u64,
        buffer: &mut [u8],
        is_unwanted: impl Fn() -> bool + Send + Sync + 'static,
    ) -> io::Result<()> {
        let turn =
            |victim: &Victim| if victim.size() >= MIN_EARLY_EVICTION_BYTES { victim.last_turn } else { 0 };
        let overflow =
            self.store.get().and_then(|store| store.overflow(&self.path, 2 * max_bytes, is_unwanted));
        let next = self.next_to_store.load(Relaxed);
        match overflow {
            // A request to the store must serve many buckets, so they are taken in turn. Those are also the longest logs.
            Some(_) => victims.sort_unstable_by_key(|victim| victim.bucket.wrapping_sub(next)),
            None => victims.sort_unstable_by_key(|victim| Reverse((turn(victim), victim.size()))),
        }
        let mut total = 0;
        victims.retain_mut(|victim| {
            let is_taken = total < max_bytes;
            victim.bytes.end = victim.bytes.end.min(victim.bytes.start + max_bytes);
            total += victim.size();
            is_taken
        });
        if let Some(last) = victims.last().filter(|_| overflow.is_some()) {
            self.next_to_store.store(last.bucket + 1, Relaxed);
        }
        victims.sort_unstable_by_key(|victim| victim.bucket);
        let file = Arc::new(match overflow {
            Some(writer) => self.write_blob(&victims, writer, buffer)?,
            None => self.write_file(&victims, buffer)?,
        });

        let mut file_offset = 0;
        for victim in victims {
            self.log(victim.bucket).mark_evicted(&self.pool, victim.bytes.end, file.clone(), file_offset);
            file_offset += victim.size();
        }
        self.unreported_bytes.fetch_add(align_up(file_offset), Relaxed);
        Ok(())
    }

    fn write_file(&self, victims: &[Victim], buffer: &mut [u8]) -> io::Result<RunFile> {
        let path = self.path.with_extension(format!("evicted-{}.run", self.files.fetch_add(1, Relaxed)));
        let file = RunFile::new(path.clone());
        let written = DirectFile::create(&path).and_then(|writer| self.write(victims, &writer, buffer));
        written
            .and_then(|()| file.open())
            .map_err(|error| io::Error::other(format!("could not write {}: {error}", path.display())))?;
        Ok(file)
    }

    /// Any error is that of an outage, so that the writers wait for the store or turn to the disk.
    fn write_blob(
        &self,
        victims: &[Victim],
        mut writer: BlobWriter,
        buffer: &mut [u8],
    ) -> io::Result<RunFile> {
        let outage = |error| io::Error::new(io::ErrorKind::ResourceBusy, error);
        for Victim { bucket, bytes, .. } in victims {
            for position in bytes.clone().step_by(buffer.len()) {
                let count = buffer.len().min((bytes.end - position) as usize);
                self.log(*bucket).copy(&self.pool, position, &mut buffer[..count]);
                writer.append(&buffer[..count]).map_err(outage)?;
            }
        }
        writer.finish(total_size(victims)).map(RunFile::in_store).map_err(outage)
    }

    fn write(&self, victims: &[Victim], file: &DirectFile, buffer: &mut [u8]) -> io::Result<()> {
        let mut filled = 0;
        let mut written = 0;
        for Victim { bucket, bytes, .. } in victims {
            let mut position = bytes.start;
            while position < bytes.end {
                let count = (buffer.len() - filled).min((bytes.end - position) as usize);
                self.log(*bucket).copy(&self.pool, position, &mut buffer[filled..][..count]);
                position += count as u64;
                filled += count;
                if filled == buffer.len() {
                    file.write_temporary(written, buffer)?;
                    written += std::mem::take(&mut filled) as u64;
                }
            }
        }
        let last = &mut buffer[..align_up(filled as u64) as usize];
        last[filled..].fill(0);
        file.write_temporary(written, last)
    }

    /// Moves the group's pages below the pool's limit, as far as there are free pages there.
    pub(super) fn compact(&self) {
        self.logs.iter().for_each(|log| self.pool.relocate(log.lock().pages_mut()));
    }
}

impl Drop for RunGroup {
    fn drop(&mut self) {
        self.logs.iter_mut().for_each(|log| self.pool.free(log.get_mut().pages_mut().drain(..)));
    }
}
