//! A *blob*: an immutable sequence of bytes, stored as parts of one size that are sent at the same time.
//!
//! Each part is masked with a key that only it has. The seed of a run's checksums is not unique across jobs and clusters, but
//! an object that was written under any other name unmasks to noise, which fails them. The mask keeps no secret.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use tidewater_s3::Patience;
use tidewater_sys::{CancellationToken, PageBuffer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fault::StoreFault;
use crate::health::{Access, MAX_OUTAGE};
use crate::job::JobFolder;
use crate::location::RequestError;
use crate::read_ahead::{CHUNK_BYTES, ChunkId};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// All that another worker needs to read a blob.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlobId {
    /// It is random and starts the name, which spreads the requests over the store's partitions.
    nonce: u64,
    term: u32,
    part_bytes: u64,
    /// The bytes that readers will each take once. What follows them, such as an index, is never read ahead.
    pub data_bytes: u64,
}

impl BlobId {
    fn part_name(&self, part: u64) -> String {
        format!("{:016x}-{}.{part}", self.nonce, self.term)
    }

    /// Masks or unmasks the bytes that start at this offset of a part.
    fn mask(&self, part: u64, offset: u64, bytes: &mut [u8]) {
        let key = xxh3_64_with_seed(&part.to_le_bytes(), self.nonce).rotate_right(8 * (offset % 8) as u32);
        let (words, rest) = bytes.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = (u64::from_le_bytes(*word) ^ key).to_le_bytes());
        rest.iter_mut().zip(key.to_le_bytes()).for_each(|(byte, key)| *byte ^= key);
    }
}

#[derive(Debug)]
pub struct Blob {
    folder: Arc<JobFolder>,
    id: BlobId,
    /// How many parts this worker has written. They are deleted with the blob, unless it is kept.
    written_parts: u64,
    is_kept: AtomicBool,
    /// When this worker began to write it.
    written: Option<Instant>,
}

impl Blob {
    /// Refers to a blob that some worker has kept.
    pub fn open(folder: Arc<JobFolder>, id: BlobId) -> Self {
        Self { folder, id, written_parts: 0, is_kept: AtomicBool::new(true), written: None }
    }

    /// Leaves the blob in the store until its job ends.
    pub fn keep(&self) -> BlobId {
        self.is_kept.store(true, Relaxed);
        self.id
    }

    /// Counts it against the store that these bytes are missing or wrong.
    pub fn record_loss(&self) {
        self.written.into_iter().for_each(|written| self.folder.store.record_loss(written));
    }

    /// Whether [`Self::read`] would probably need no request for these bytes.
    pub fn has_read_ahead(&self, bytes: &Range<u64>) -> bool {
        let mut chunks = bytes.start / CHUNK_BYTES..bytes.end.div_ceil(CHUNK_BYTES);
        chunks.all(|chunk| self.folder.store.read_ahead.has(ChunkId { blob: self.id.nonce, chunk }))
    }

    /// Fills `buffer` with the bytes from `offset` on. They are not checked.
    pub fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let chunk = offset / CHUNK_BYTES;
            let start = chunk * CHUNK_BYTES;
            let count = buffer.len().min((start + CHUNK_BYTES - offset) as usize);
            let piece = buffer.split_off_mut(..count).expect("within the buffer");
            let end = self.id.data_bytes.min(start + CHUNK_BYTES);
            if offset + count as u64 <= end {
                let id = ChunkId { blob: self.id.nonce, chunk };
                let fetch = |offset, buffer: &mut [u8]| self.fetch(offset, buffer);
                self.folder.store.read_ahead.read(id, start..end, offset, piece, fetch)?;
            } else {
                self.fetch(offset, piece)?;
            }
            offset += count as u64;
        }
        Ok(())
    }

    /// Reads bytes of one chunk. A part is a whole number of those.
    fn fetch(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let part = offset / self.id.part_bytes;
        let offset = offset % self.id.part_bytes;
        let count = self.folder.read(&self.id.part_name(part), offset, buffer).inspect_err(|error| {
            if error.kind() == ErrorKind::NotFound {
                self.record_loss();
            }
        })?;
        if count < buffer.len() {
            self.record_loss();
            return Err(StoreFault::error(ErrorKind::UnexpectedEof, "has cut an object short"));
        }
        self.id.mask(part, offset, buffer);
        Ok(())
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        let store = &self.folder.store;
        store.read_ahead.forget(self.id.nonce);
        if !self.is_kept.load(Relaxed) {
            let names = (0..self.written_parts).map(|part| self.id.part_name(part));
            store.cleanup.delete(&self.folder.location, names);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WritePolicy {
    WaitForStore,
    FailFast,
}

impl WritePolicy {
    /// Other writers' successes can end each outage, so the wait has a bound of its own.
    fn waits_after(self, error: &io::Error, since: Instant) -> bool {
        self == Self::WaitForStore
            && error.kind() == ErrorKind::ResourceBusy
            && since.elapsed() < 2 * MAX_OUTAGE
    }
}

/// Writes a blob. If it is dropped unfinished, its parts are deleted.
pub struct BlobWriter {
    blob: Blob,
    policy: WritePolicy,
    filling: Option<PartBuffer>,
    is_unwanted: Box<dyn Fn() -> bool + Send + Sync>,
    uploads: Uploads,
    bytes: u64,
}

/// The parts of one blob that are being sent. Their threads stop trying once this is dropped.
struct Uploads {
    count: usize,
    ended: Sender<io::Result<()>>,
    outcomes: Receiver<io::Result<()>>,
    abandoned: CancellationToken,
}

impl Drop for Uploads {
    fn drop(&mut self) {
        self.abandoned.cancel();
    }
}

impl BlobWriter {
    pub(crate) fn new(
        folder: Arc<JobFolder>,
        policy: WritePolicy,
        is_unwanted: Box<dyn Fn() -> bool + Send + Sync>,
    ) -> Self {
        let part_bytes = (folder.store.budget.part_bytes as u64).next_multiple_of(CHUNK_BYTES);
        let id = BlobId { nonce: rand::random(), term: folder.term(), part_bytes, data_bytes: 0 };
        let blob = Blob {
            folder,
            id,
            written_parts: 0,
            is_kept: AtomicBool::new(false),
            written: Some(Instant::now()),
        };
        let (ended, outcomes) = mpsc::channel();
        let uploads = Uploads { count: 0, ended, outcomes, abandoned: CancellationToken::default() };
        Self { blob, policy, filling: None, is_unwanted, uploads, bytes: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// This blocks while all of the worker's buffers for parts are in use.
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut part = self.filling.take().map_or_else(|| self.new_part(), Ok)?;
            let count = bytes.len().min(part.pages.len() - part.filled);
            part.pages[part.filled..][..count].copy_from_slice(&bytes[..count]);
            part.filled += count;
            self.bytes += count as u64;
            bytes = &bytes[count..];
            match part.filled == part.pages.len() {
                true => self.send(part)?,
                false => self.filling = Some(part),
            }
        }
        Ok(())
    }

    /// Waits until the store has all the bytes. See [`BlobId::data_bytes`].
    pub fn finish(mut self, data_bytes: u64) -> io::Result<Blob> {
        self.filling.take().map_or(Ok(()), |part| self.send(part))?;
        while self.uploads.count > 0 {
            self.check(RETRY_DELAY)?;
        }
        self.blob.id.data_bytes = data_bytes;
        Ok(self.blob)
    }

    /// Fails if a part has, or if the blob is no longer wanted. It waits this long for a part to end.
    fn check(&mut self, timeout: Duration) -> io::Result<()> {
        if (self.is_unwanted)() {
            return Err(io::Error::other("its run is no longer wanted"));
        }
        let Ok(outcome) = self.uploads.outcomes.recv_timeout(timeout) else { return Ok(()) };
        self.uploads.count -= 1;
        outcome
    }

    fn new_part(&mut self) -> io::Result<PartBuffer> {
        let store = self.blob.folder.store.clone();
        let (bytes, mut failed) = (self.blob.id.part_bytes as usize, None);
        loop {
            self.check(Duration::ZERO)?;
            let outcome = store.admit(Access::Write).and_then(|()| match store.uploads.take(bytes) {
                None if store.uploads.are_stuck() && !store.is_writing() => {
                    let stuck = |_: Patience| {
                        Err(RequestError::Unavailable("earlier writes have never ended".into()))
                    };
                    store.request(Access::Write, bytes, stuck)
                }
                part => Ok(part),
            });
            match outcome {
                Ok(Some(part)) => return Ok(part),
                Ok(None) => {}
                Err(error) if self.policy.waits_after(&error, *failed.get_or_insert_with(Instant::now)) => {
                    std::thread::sleep(RETRY_DELAY)
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn send(&mut self, mut part: PartBuffer) -> io::Result<()> {
        let Blob { id, written_parts: number, .. } = self.blob;
        let (folder, policy) = (self.blob.folder.clone(), self.policy);
        let (ended, abandoned) = (self.uploads.ended.clone(), self.uploads.abandoned.clone());
        let put = move || {
            id.mask(number, 0, &mut part.pages[..part.filled]);
            let (content, name) = (Bytes::from_owner(part), id.part_name(number));
            let mut failed = None;
            let outcome = loop {
                match folder.put(&name, content.clone()) {
                    Err(error)
                        if !abandoned.is_cancelled()
                            && policy.waits_after(&error, *failed.get_or_insert_with(Instant::now)) =>
                    {
                        std::thread::sleep(RETRY_DELAY)
                    }
                    outcome => break outcome,
                }
            };
            drop(content);
            if ended.send(outcome).is_err() {
                // It may have arrived after the blob's other parts were deleted.
                folder.store.cleanup.delete(&folder.location, [name].into_iter());
            }
        };
        self.blob.written_parts += 1;
        std::thread::Builder::new().name("upload".into()).spawn(put)?;
        self.uploads.count += 1;
        Ok(())
    }
}

/// Limits the parts that a worker is filling or sending.
#[derive(Debug)]
pub(crate) struct UploadBuffers {
    free: Mutex<usize>,
    released: Condvar,
    last_taken: Mutex<Instant>,
}

/// It counts against the limit until the last request that refers to it has ended, even one that timed out.
struct PartBuffer {
    pages: PageBuffer,
    filled: usize,
    limit: Arc<UploadBuffers>,
}

impl UploadBuffers {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self {
            free: Mutex::new(count),
            released: Condvar::new(),
            last_taken: Mutex::new(Instant::now()),
        })
    }

    /// Whether every writer would have given its buffer up by now. A call to a mount that hangs keeps it for ever.
    fn are_stuck(&self) -> bool {
        self.last_taken.lock().elapsed() > 2 * MAX_OUTAGE
    }

    /// Waits only a short while.
    fn take(self: &Arc<Self>, bytes: usize) -> Option<PartBuffer> {
        let mut free = self.free.lock();
        self.released.wait_while_for(&mut free, |free| *free == 0, RETRY_DELAY);
        *free = free.checked_sub(1)?;
        *self.last_taken.lock() = Instant::now();
        Some(PartBuffer { pages: PageBuffer::huge(bytes), filled: 0, limit: self.clone() })
    }
}

impl AsRef<[u8]> for PartBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.pages[..self.filled]
    }
}

impl Drop for PartBuffer {
    fn drop(&mut self) {
        self.pages = PageBuffer::empty();
        *self.limit.free.lock() += 1;
        self.limit.released.notify_one();
    }
}

#[test]
fn a_writer_does_not_wait_for_buffers_that_hung_calls_keep() {
    let root = tempfile::tempdir().unwrap();
    let store = crate::tests::connect(root.path()).unwrap();
    let _kept = Vec::from_iter(std::iter::from_fn(|| store.uploads.take(1 << 20)));
    *store.uploads.last_taken.lock() -= 3 * MAX_OUTAGE;
    let folder = store.open_job(tidewater_types::ClusterId(1), tidewater_types::JobId(2), 5, 3);
    assert!(folder.copy().append(b"run").unwrap_err().to_string().contains("never ended"));
}
