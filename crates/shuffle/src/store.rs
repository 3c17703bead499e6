//! The runs that this worker has sealed, and reading them for others.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_machine::{DiskUse, Pages, Slab};
use tidewater_model::{AttemptId, Coverage, JobId, StageId};
use tidewater_net::PATIENCE;
use tidewater_run::{Run, Stretch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::protocol::{Description, Extent, Header, Lost, MAX_MESSAGE_BYTES, Piece, Selection};

const CHUNK_BYTES: usize = 384 << 10;

#[derive(Debug)]
pub struct HeldRun {
    pub run: Run,
    pub stage: StageId,
    pub covers: Coverage,
}

pub struct RunStore {
    runs: Mutex<BTreeMap<(JobId, AttemptId), Arc<HeldRun>>>,
    /// However many readers ask at once, they take turns with these buffers.
    turns: Arc<Semaphore>,
    spare: Mutex<Vec<Pages>>,
    slab: Slab,
    /// For the bytes of requests that are still arriving.
    pub(crate) request_room: Semaphore,
}

/// What is left to read of a transfer.
#[derive(Default)]
pub(crate) struct Unread(VecDeque<(AttemptId, Stretch)>);

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, stretch)| stretch.bytes()).sum()
    }

    pub fn advance(&mut self, mut bytes: u64) {
        while let Some((_, whole)) = self.0.pop_front_if(|(_, stretch)| stretch.bytes() <= bytes) {
            bytes -= whole.bytes();
        }
        if let Some((_, stretch)) = self.0.front_mut() {
            stretch.narrow(bytes..stretch.bytes());
        }
    }

    fn truncate(&mut self, mut bytes: u64) {
        self.0.retain_mut(|(_, stretch)| {
            stretch.narrow(0..stretch.bytes().min(bytes));
            bytes -= stretch.bytes();
            stretch.bytes() > 0
        });
    }

    fn pieces(&self) -> Vec<Piece> {
        let mut pieces = Vec::<Piece>::new();
        for (run, stretch) in &self.0 {
            match pieces.last_mut() {
                Some(piece) if piece.run == *run => piece.bytes += stretch.bytes(),
                _ => pieces.push(Piece { run: *run, bytes: stretch.bytes() }),
            }
        }
        pieces
    }

    /// As much from the front as fits one chunk. A stretch that would fit the next chunk whole is not cut.
    fn front(&self) -> (Vec<AttemptId>, Vec<Stretch>) {
        let mut room = CHUNK_BYTES;
        let fitting = self.0.iter().enumerate().map_while(|(position, (run, stretch))| {
            let front =
                (position == 0 || stretch.room() <= room).then(|| stretch.clone().split_front(room))?;
            room -= front.room();
            Some((*run, front))
        });
        fitting.unzip()
    }
}

/// Some bytes of a transfer, in a borrowed buffer.
pub(crate) struct Chunk {
    store: Arc<RunStore>,
    buffer: Option<Pages>,
    filled: Vec<Range<usize>>,
    _turn: OwnedSemaphorePermit,
}

impl Chunk {
    pub fn parts(&self) -> Vec<&[u8]> {
        let buffer = self.buffer.as_ref().expect("held until dropped");
        self.filled.iter().map(|part| &buffer[part.clone()]).collect()
    }

    fn fill(&mut self, runs: &[AttemptId], stretches: &[Stretch]) -> Result<(), Lost> {
        let buffer = self.buffer.as_mut().expect("held until dropped");
        self.filled =
            Stretch::read_all(stretches, buffer).map_err(|(at, error)| Lost::new(runs[at], error))?;
        Ok(())
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.store.spare.lock().extend(self.buffer.take());
    }
}

impl RunStore {
    /// Serves in `memory` bytes.
    pub fn new(memory: usize) -> Arc<Self> {
        let turns = Arc::new(Semaphore::new((memory / CHUNK_BYTES).max(2)));
        Arc::new(Self {
            runs: Mutex::default(),
            turns,
            spare: Mutex::default(),
            slab: Slab::new(memory),
            request_room: Semaphore::new(MAX_MESSAGE_BYTES),
        })
    }

    pub fn insert(&self, job: JobId, attempt: AttemptId, run: HeldRun) {
        self.runs.lock().insert((job, attempt), Arc::new(run));
    }

    /// Forgets those of a job's runs that `is_dropped` picks, and removes their files. It blocks.
    pub fn remove(&self, job: JobId, is_dropped: impl Fn(AttemptId) -> bool) {
        let dropped: Vec<_> =
            self.runs.lock().extract_if(.., |key, _| key.0 == job && is_dropped(key.1)).collect();
        // Outside the lock, since removing a file may wait for the disk.
        drop(dropped);
    }

    fn select(&self, selection: &Selection) -> Result<Vec<(AttemptId, Arc<HeldRun>)>, Lost> {
        let (runs, wanted) = (self.runs.lock(), &selection.buckets);
        let find = |(position, attempt): (usize, AttemptId)| {
            let held = runs
                .get(&(selection.job, attempt))
                .ok_or_else(|| Lost::new(attempt, "it is not held here"))?;
            // A short request can repeat long spans of runs, and the answer's memory grows with each.
            if position >= runs.len() {
                return Err(Lost::new(attempt, "the request names some runs more than once"));
            }
            let has = &held.run.buckets.span;
            if held.stage != selection.stage
                || wanted.is_empty()
                || wanted.start < has.start
                || has.end < wanted.end
            {
                return Err(Lost::new(attempt, "it is of another stage or range"));
            }
            Ok((attempt, held.clone()))
        };
        selection.runs.iter().enumerate().map(find).collect()
    }

    pub(crate) async fn describe(self: Arc<Self>, selection: Selection) -> Result<Description, Lost> {
        on_disk_thread(move || {
            let runs = self.select(&selection)?;
            let buckets = if runs.is_empty() { 0 } else { selection.buckets.len() };
            let (mut sizes, mut covers, mut rows, mut packed) = (vec![0; buckets], Vec::new(), 0.0, 0.0);
            for (attempt, held) in runs {
                let before: u64 = sizes.iter().sum();
                held.run
                    .add_sizes(&selection.buckets, &mut sizes)
                    .map_err(|error| Lost::new(attempt, error))?;
                let share = (sizes.iter().sum::<u64>() - before) as f64 / held.run.bytes().max(1) as f64;
                rows += share * held.run.rows as f64;
                packed += share * held.run.packed_bytes as f64;
                covers.push(held.covers.clone());
            }
            Ok(Description { covers, sizes, rows: rows.ceil() as u64, packed_bytes: packed.ceil() as u64 })
        })
        .await
    }

    /// Finds some of a selection's bytes.
    pub(crate) async fn locate(
        self: Arc<Self>,
        selection: Selection,
        extent: Extent,
    ) -> Result<(Header, Unread), Lost> {
        on_disk_thread(move || {
            let runs = self.select(&selection)?;
            let mut unread = Unread::default();
            for (run, held) in &runs {
                let stretches =
                    held.run.stretches(&selection.buckets).map_err(|error| Lost::new(*run, error))?;
                unread.0.extend(stretches.into_iter().map(|stretch| (*run, stretch)));
            }
            let selection_bytes = unread.bytes();
            unread.advance(extent.start());
            unread.truncate(extent.body_bytes(selection_bytes));
            let covers = match extent {
                Extent::Bytes(_) => Vec::new(),
                Extent::AllIfAtMost(_) => runs.iter().map(|(_, held)| held.covers.clone()).collect(),
            };
            Ok((Header { pieces: unread.pieces(), selection_bytes, covers }, unread))
        })
        .await
    }

    /// Reads a transfer for a task on this worker. What is in memory is copied just once.
    pub(crate) async fn read_into(
        self: &Arc<Self>,
        mut unread: Unread,
        mut buffer: &mut [u8],
    ) -> Result<(), Lost> {
        let mut copy = |bytes: &[u8]| {
            buffer.split_off_mut(..bytes.len()).expect("no more than was requested").copy_from_slice(bytes);
            bytes.len() as u64
        };
        while let Some((_, stretch)) = unread.0.front() {
            let copied = match stretch.in_memory() {
                Some(bytes) => copy(bytes),
                None => self.read_front(&unread).await?.parts().into_iter().map(&mut copy).sum(),
            };
            unread.advance(copied);
        }
        Ok(())
    }

    /// Reads the next bytes of a transfer, once a buffer is free.
    pub(crate) async fn read_front(self: &Arc<Self>, unread: &Unread) -> Result<Chunk, Lost> {
        let turn = unless_disk_hangs(self.turns.clone().acquire_owned()).await?.expect("never closed");
        let buffer = self
            .spare
            .lock()
            .pop()
            .or_else(|| self.slab.cut(CHUNK_BYTES))
            .unwrap_or_else(|| Pages::new(CHUNK_BYTES));
        let mut chunk = Chunk { store: self.clone(), buffer: Some(buffer), filled: Vec::new(), _turn: turn };
        let (runs, stretches) = unread.front();
        on_disk_thread(move || chunk.fill(&runs, &stretches).map(|()| chunk)).await
    }
}

async fn on_disk_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Lost> + Send + 'static,
) -> Result<T, Lost> {
    match unless_disk_hangs(tokio::task::spawn_blocking(work)).await? {
        Ok(outcome) => outcome,
        // A panic ends the process, so this is the runtime shutting down, and taking us with it.
        Err(_) => std::future::pending().await,
    }
}

/// Waiting for a buffer or in the disk's queue is not a fault, however long it takes. The disk hangs only if it
/// is busy and completes nothing at all.
async fn unless_disk_hangs<T>(work: impl Future<Output = T>) -> Result<T, Lost> {
    let mut work = std::pin::pin!(work);
    loop {
        let before = DiskUse::of_this_process();
        if let Ok(outcome) = timeout(PATIENCE, &mut work).await {
            return Ok(outcome);
        }
        let after = DiskUse::of_this_process();
        if after.bytes == before.bytes && after.busy >= before.busy + PATIENCE / 2 {
            return Err(Lost::DiskHangs);
        }
    }
}
