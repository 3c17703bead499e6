//! The runs that this worker holds, and reading them on behalf of readers.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_rpc::IO_TIMEOUT;
use tidewater_run::{BlockChecker, Run, RunSlice};
use tidewater_sys::{ALIGN, DiskStats, PageBuffer, Slab, Wait};
use tidewater_types::{AttemptId, Coverage, JobId, RunTag};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::protocol::{
    MAX_MESSAGE_BYTES, RunSegment, RunSelection, SelectionStats, ServeError, TransferExtent, TransferHeader,
};
use crate::saved::SavedRuns;

/// A chunk is the largest disk read. It is made as large as possible while there are still enough buffers to
/// keep the disk busy.
const MIN_CHUNK_BYTES: usize = 512 << 10;
const MAX_CHUNK_BYTES: usize = 1 << 20;
const TARGET_CHUNK_COUNT: usize = 32;

#[derive(Debug)]
pub struct StoredRun {
    pub run: Run,
    pub tag: RunTag,
    pub coverage: Coverage,
    /// The encoded output of the run's attempt. A worker that copies the run reports this to a new leader.
    pub output: Box<[u8]>,
}

pub struct RunStore {
    runs: Mutex<BTreeMap<(JobId, AttemptId), Arc<StoredRun>>>,
    /// Limits the buffers in use, however many readers ask at once.
    buffer_permits: Arc<Semaphore>,
    chunk_bytes: usize,
    free_buffers: Mutex<Vec<PageBuffer>>,
    slab: Slab,
    /// Limits the bytes of requests that are still arriving.
    pub(crate) request_byte_permits: Semaphore,
    /// Incoming copies borrow at most half of the buffers, or two workers could wait for each other to serve.
    pub(crate) copy_permits: Semaphore,
    pub(crate) saved: SavedRuns,
}

/// The slices of a transfer that have not been read yet.
pub(crate) struct PendingSlices(VecDeque<(AttemptId, RunSlice)>);

impl PendingSlices {
    pub fn of_run(run: AttemptId, slices: impl IntoIterator<Item = RunSlice>) -> Self {
        Self(slices.into_iter().filter(|slice| slice.bytes() > 0).map(|slice| (run, slice)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, slice)| slice.bytes()).sum()
    }

    pub fn advance(&mut self, mut bytes: u64) {
        while let Some((_, whole)) = self.0.pop_front_if(|(_, slice)| slice.bytes() <= bytes) {
            bytes -= whole.bytes();
        }
        if let Some((_, slice)) = self.0.front_mut() {
            slice.narrow(bytes..slice.bytes());
        }
    }

    fn truncate(&mut self, mut bytes: u64) {
        self.0.retain_mut(|(_, slice)| {
            slice.narrow(0..slice.bytes().min(bytes));
            bytes -= slice.bytes();
            slice.bytes() > 0
        });
        self.0.shrink_to_fit();
    }

    fn segments(&self) -> Vec<RunSegment> {
        let mut segments = Vec::<RunSegment>::new();
        for (run, slice) in &self.0 {
            match segments.last_mut() {
                Some(segment) if segment.run == *run => {
                    segment.bytes += slice.bytes();
                    segment.is_from_store |= slice.is_in_store();
                }
                _ => segments.push(RunSegment {
                    run: *run,
                    bytes: slice.bytes(),
                    is_from_store: slice.is_in_store(),
                }),
            }
        }
        segments
    }

    /// Returns enough slices from the front to fill a buffer of this size.
    fn front(&self, buffer_bytes: usize) -> Self {
        let mut bytes = 0;
        let is_needed = |(_, slice): &&(AttemptId, RunSlice)| {
            let start = bytes;
            bytes += slice.bytes();
            start <= buffer_bytes as u64
        };
        Self(self.0.iter().take_while(is_needed).cloned().collect())
    }
}

/// Some bytes of a transfer, in a borrowed buffer.
pub(crate) struct Chunk {
    store: Arc<RunStore>,
    buffer: Option<PageBuffer>,
    filled: Vec<Range<usize>>,
    _permit: OwnedSemaphorePermit,
}

impl Chunk {
    pub fn buffer(&mut self) -> &mut [u8] {
        self.buffer.as_mut().expect("held until dropped")
    }

    pub fn parts(&self) -> Vec<&[u8]> {
        let buffer = self.buffer.as_ref().expect("held until dropped");
        self.filled.iter().map(|part| &buffer[part.clone()]).collect()
    }

    fn fill(&mut self, PendingSlices(slices): &PendingSlices) -> Result<(), ServeError> {
        let buffer = self.buffer.as_mut().expect("held until dropped");
        self.filled = RunSlice::read_front(slices.iter().map(|(_, slice)| slice), buffer)
            .map_err(|(at, error)| ServeError::unreadable(slices[at].0, error))?;
        Ok(())
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.store.free_buffers.lock().extend(self.buffer.take());
    }
}

impl RunStore {
    /// Creates a store whose serving buffers take `memory` bytes.
    pub fn new(memory: usize) -> Arc<Self> {
        let chunk_bytes =
            (memory / TARGET_CHUNK_COUNT / ALIGN * ALIGN).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        let buffer_permits = Arc::new(Semaphore::new((memory / chunk_bytes).max(2)));
        Arc::new(Self {
            runs: Mutex::default(),
            saved: SavedRuns::new(),
            copy_permits: Semaphore::new(buffer_permits.available_permits() / 2),
            buffer_permits,
            chunk_bytes,
            free_buffers: Mutex::default(),
            slab: Slab::new(memory),
            request_byte_permits: Semaphore::new(MAX_MESSAGE_BYTES),
        })
    }

    pub fn insert(&self, job: JobId, attempt: AttemptId, run: StoredRun) {
        self.runs.lock().insert((job, attempt), Arc::new(run));
    }

    pub(crate) fn get(&self, job: JobId, run: AttemptId) -> Result<Arc<StoredRun>, ServeError> {
        self.runs.lock().get(&(job, run)).cloned().ok_or_else(|| ServeError::new(run, "it is not held here"))
    }

    /// Removes those of a job's runs that `is_dropped` selects, and deletes their files. This may block on
    /// the disk.
    pub fn remove(&self, job: JobId, is_dropped: impl Fn(AttemptId) -> bool) {
        let dropped: Vec<_> =
            self.runs.lock().extract_if(.., |key, _| key.0 == job && is_dropped(key.1)).collect();
        self.saved.forget(job, is_dropped);
        // The runs are dropped outside the lock, because removing a file may wait for the disk.
        drop(dropped);
    }

    /// Reads these runs, and returns those that are corrupt, unreadable or not held here.
    pub async fn find_lost(self: &Arc<Self>, job: JobId, runs: Vec<AttemptId>) -> Vec<AttemptId> {
        let mut lost = Vec::new();
        for run in runs {
            match self.check(job, run).await {
                Ok(()) => {}
                Err(ServeError::Run { .. } | ServeError::Store { .. }) => lost.push(run),
                Err(ServeError::DiskHung | ServeError::Pending { .. }) => break,
            }
        }
        lost
    }

    async fn check(self: &Arc<Self>, job: JobId, run: AttemptId) -> Result<(), ServeError> {
        let stored = self.get(job, run)?;
        let mut checker = BlockChecker::new(stored.run.checksum_seed);
        let buckets = stored.run.buckets.span.clone();
        let slices =
            on_disk_thread(move || look_up(&[(run, stored)], |runs| Run::slices(runs, &buckets))).await?;
        let mut pending = PendingSlices::of_run(run, slices.into_iter().map(|(_, slice)| slice));
        while !pending.is_empty() {
            for part in self.read_front(&pending).await?.parts() {
                checker.feed(part).map_err(|corrupt| {
                    pending.0.front().iter().for_each(|(_, slice)| slice.record_loss());
                    ServeError::new(run, corrupt.0)
                })?;
                pending.advance(part.len() as u64);
            }
        }
        checker.end().map_err(|corrupt| ServeError::new(run, corrupt.0))
    }

    fn select(&self, selection: &RunSelection) -> Result<Vec<(AttemptId, Arc<StoredRun>)>, ServeError> {
        let (runs, wanted) = (self.runs.lock(), &selection.buckets);
        let find = |(position, attempt): (usize, AttemptId)| {
            let stored = runs
                .get(&(selection.job, attempt))
                .ok_or_else(|| self.saved.not_held(selection.job, attempt))?;
            // A short request can repeat long spans of runs, and the answer's memory grows with each.
            if position >= runs.len() {
                return Err(ServeError::new(attempt, "the request names some runs more than once"));
            }
            let has = &stored.run.buckets.span;
            if stored.tag != selection.tag
                || wanted.is_empty()
                || wanted.start < has.start
                || has.end < wanted.end
            {
                return Err(ServeError::new(attempt, "it belongs to another stage or range"));
            }
            Ok((attempt, stored.clone()))
        };
        selection.runs.iter().enumerate().map(find).collect()
    }

    pub(crate) async fn describe(
        self: Arc<Self>,
        selection: RunSelection,
    ) -> Result<SelectionStats, ServeError> {
        with_indexes(self.select(&selection)?, move |runs| {
            let buckets = if runs.is_empty() { 0..0 } else { selection.buckets };
            let sizes = look_up(&runs, |runs| Run::sizes(runs, &buckets))?;
            let estimate = |total: fn(&Run) -> u64| {
                let share = |((_, stored), &bytes): (&(_, Arc<StoredRun>), &u64)| {
                    bytes as f64 / stored.run.bytes().max(1) as f64 * total(&stored.run) as f64
                };
                runs.iter().zip(&sizes.by_run).map(share).sum::<f64>().ceil() as u64
            };
            Ok(SelectionStats {
                coverage: runs.iter().map(|(_, stored)| stored.coverage.clone()).collect(),
                rows: estimate(|run| run.rows),
                packed_bytes: estimate(|run| run.packed_bytes),
                sizes: sizes.by_bucket,
            })
        })
        .await
    }

    /// Finds some of a selection's bytes.
    pub(crate) async fn locate(
        self: Arc<Self>,
        selection: RunSelection,
        extent: TransferExtent,
    ) -> Result<(TransferHeader, PendingSlices), ServeError> {
        with_indexes(self.select(&selection)?, move |runs| {
            let slices = look_up(&runs, |runs| Run::slices(runs, &selection.buckets))?;
            let mut pending =
                PendingSlices(slices.into_iter().map(|(at, slice)| (runs[at].0, slice)).collect());
            let selection_bytes = pending.bytes();
            pending.advance(extent.start());
            pending.truncate(extent.body_bytes(selection_bytes));
            let coverage = match extent {
                TransferExtent::Bytes(_) => Vec::new(),
                TransferExtent::AllIfAtMost(_) => {
                    runs.iter().map(|(_, stored)| stored.coverage.clone()).collect()
                }
            };
            Ok((TransferHeader { segments: pending.segments(), selection_bytes, coverage }, pending))
        })
        .await
    }

    /// Reads a transfer for a task on this worker. What is in memory is copied just once.
    pub(crate) async fn read_into(
        self: &Arc<Self>,
        mut pending: PendingSlices,
        mut buffer: &mut [u8],
    ) -> Result<(), ServeError> {
        while let Some((_, slice)) = pending.0.front() {
            let mut copied = 0;
            if let Some(count) = slice.copy_if_resident(buffer) {
                copied = count;
            } else {
                for part in self.read_front(&pending).await?.parts() {
                    buffer[copied..][..part.len()].copy_from_slice(part);
                    copied += part.len();
                }
            }
            assert!(copied > 0, "the buffer has room for all that was requested");
            buffer = &mut buffer[copied..];
            pending.advance(copied as u64);
        }
        Ok(())
    }

    /// Reads the next bytes of a transfer, once a buffer is free.
    pub(crate) async fn read_front(self: &Arc<Self>, pending: &PendingSlices) -> Result<Chunk, ServeError> {
        let mut chunk = Wait::SourceBuffer.time(self.empty_chunk()).await?;
        let _timer = Wait::SourceDisk.start();
        let front = pending.front(self.chunk_bytes);
        on_disk_thread(move || chunk.fill(&front).map(|()| chunk)).await
    }

    /// Waits until a buffer is free.
    pub(crate) async fn empty_chunk(self: &Arc<Self>) -> Result<Chunk, ServeError> {
        let permit =
            unless_disk_hangs(self.buffer_permits.clone().acquire_owned()).await?.expect("never closed");
        let buffer = self
            .free_buffers
            .lock()
            .pop()
            .or_else(|| self.slab.allocate(self.chunk_bytes))
            .unwrap_or_else(|| PageBuffer::new(self.chunk_bytes));
        Ok(Chunk { store: self.clone(), buffer: Some(buffer), filled: Vec::new(), _permit: permit })
    }
}

/// Runs `work`, which queries the indexes of `runs`. Changing threads costs more than that, unless it reads the disk.
async fn with_indexes<T: Send + 'static>(
    runs: Vec<(AttemptId, Arc<StoredRun>)>,
    work: impl FnOnce(Vec<(AttemptId, Arc<StoredRun>)>) -> Result<T, ServeError> + Send + 'static,
) -> Result<T, ServeError> {
    match runs.iter().any(|(_, stored)| stored.run.has_index_on_disk()) {
        true => on_disk_thread(move || work(runs)).await,
        false => work(runs),
    }
}

/// Queries the runs' indexes, and names the run if its index cannot be read.
fn look_up<T>(
    runs: &[(AttemptId, Arc<StoredRun>)],
    lookup: impl FnOnce(&[&Run]) -> Result<T, (usize, io::Error)>,
) -> Result<T, ServeError> {
    lookup(&Vec::from_iter(runs.iter().map(|(_, stored)| &stored.run)))
        .map_err(|(at, error)| ServeError::unreadable(runs[at].0, error))
}

pub(crate) async fn on_disk_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ServeError> + Send + 'static,
) -> Result<T, ServeError> {
    match unless_disk_hangs(tokio::task::spawn_blocking(work)).await? {
        Ok(outcome) => outcome,
        // A panic ends the process, so this error means that the runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Waits for `work`, unless the disk is hung. Waiting for a buffer or in the disk's queue is not a fault,
/// however long it takes. The disk is hung only if it is busy and completes nothing at all.
async fn unless_disk_hangs<T>(work: impl Future<Output = T>) -> Result<T, ServeError> {
    let mut work = std::pin::pin!(work);
    loop {
        let before = DiskStats::current();
        if let Ok(outcome) = timeout(IO_TIMEOUT, &mut work).await {
            return Ok(outcome);
        }
        let after = DiskStats::current();
        if after.bytes == before.bytes && after.busy >= before.busy + IO_TIMEOUT / 2 {
            return Err(ServeError::DiskHung);
        }
    }
}
