//! Turning small reads into large requests.
//!
//! A blob holds adjacent buckets, and tasks take ranges in order, so the neighbours of the bytes that one reader wants are soon
//! wanted by others. The first read of a *chunk* fetches all of it, and the chunk stays until every byte has been read once.
//! Unlike a cache, this cannot thrash: a chunk is not dropped for another while it is being read, and a read that finds no room
//! fetches only its own bytes.
//!
//! The memory is borrowed from that for runs, in the background, and only while chunks are being read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fmt, io};

use parking_lot::Mutex;
use tidewater_sys::{PageBuffer, PagePoolReservation};

pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
const LOAN_STEPS: usize = 8;
/// What nobody has read for this long belongs to readers that have been lost, or that will come much later.
const MAX_IDLE: Duration = Duration::from_secs(120);
/// The memory is given back after this long without any read.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// This bounds the records of chunks that are read without being held.
const MAX_CHUNKS: usize = 16 << 10;

type Lender = Box<dyn Fn(usize) -> Option<PagePoolReservation> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId {
    pub blob: u64,
    pub chunk: u64,
}

pub(crate) struct ReadAhead {
    max_bytes: usize,
    lender: OnceLock<Lender>,
    is_borrowing: AtomicBool,
    held_bytes: Arc<AtomicUsize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    chunks: BTreeMap<ChunkId, Chunk>,
    loans: Vec<PagePoolReservation>,
    last_read: Option<Instant>,
}

/// A chunk of which some bytes have been read.
struct Chunk {
    unread_bytes: usize,
    last_read: Instant,
    /// Its lock is held while it is fetched.
    content: Option<Arc<Mutex<Content>>>,
}

struct Content {
    pages: PageBuffer,
    is_fetched: bool,
    held_bytes: Arc<AtomicUsize>,
}

impl Drop for Content {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.pages.len(), Relaxed);
    }
}

impl ReadAhead {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            max_bytes,
            lender: OnceLock::new(),
            is_borrowing: AtomicBool::new(false),
            held_bytes: Arc::default(),
            state: Mutex::default(),
        })
    }

    pub fn set_lender(&self, lender: Lender) {
        self.lender.get_or_init(|| lender);
    }

    pub fn has(&self, id: ChunkId) -> bool {
        let content = self.state.lock().chunks.get(&id).and_then(|chunk| chunk.content.clone());
        content.is_some_and(|content| content.try_lock().is_some_and(|it| it.is_fetched))
    }

    /// Fills `buffer` with the bytes from `offset` on, which are all in the chunk that has these `bytes` of its blob.
    pub fn read(
        self: &Arc<Self>,
        id: ChunkId,
        bytes: Range<u64>,
        offset: u64,
        buffer: &mut [u8],
        fetch: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let length = (bytes.end - bytes.start) as usize;
        let Some(content) = self.record_read(id, length, buffer.len()) else { return fetch(offset, buffer) };
        let mut content = content.lock();
        if !content.is_fetched {
            fetch(bytes.start, &mut content.pages[..length])?;
            content.is_fetched = true;
        }
        buffer.copy_from_slice(&content.pages[(offset - bytes.start) as usize..][..buffer.len()]);
        Ok(())
    }

    /// Returns the chunk's content, if it has one or is worth one.
    fn record_read(
        self: &Arc<Self>,
        id: ChunkId,
        length: usize,
        count: usize,
    ) -> Option<Arc<Mutex<Content>>> {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.last_read = Some(now);
        let room = (state.loans.len() * self.step()).saturating_sub(self.held_bytes.load(Relaxed));
        let mut chunk =
            state.chunks.remove(&id).unwrap_or(Chunk { unread_bytes: length, last_read: now, content: None });
        let is_mostly_unread = 2 * chunk.unread_bytes > length;
        chunk.unread_bytes = chunk.unread_bytes.saturating_sub(count);
        chunk.last_read = now;
        if chunk.content.is_none() && chunk.unread_bytes > 0 && is_mostly_unread {
            if room >= CHUNK_BYTES as usize {
                let pages = PageBuffer::new(length);
                self.held_bytes.fetch_add(pages.len(), Relaxed);
                let content = Content { pages, is_fetched: false, held_bytes: self.held_bytes.clone() };
                chunk.content = Some(Arc::new(Mutex::new(content)));
            }
            if room < self.step() && state.loans.len() < LOAN_STEPS {
                self.borrow_more();
            }
        }
        let content = chunk.content.clone();
        if chunk.unread_bytes > 0 && (content.is_some() || state.chunks.len() < MAX_CHUNKS) {
            state.chunks.insert(id, chunk);
        }
        content
    }

    fn step(&self) -> usize {
        self.max_bytes / LOAN_STEPS
    }

    /// A loan may wait for an eviction, which no reader should.
    fn borrow_more(self: &Arc<Self>) {
        let this = self.clone();
        let borrow = move || {
            let loan = this.lender.get().and_then(|lend| lend(this.step()));
            this.state.lock().loans.extend(loan);
            this.is_borrowing.store(false, Relaxed);
        };
        if !self.is_borrowing.swap(true, Relaxed) && std::thread::Builder::new().spawn(borrow).is_err() {
            self.is_borrowing.store(false, Relaxed);
        }
    }

    pub fn forget(&self, blob: u64) {
        let all = ChunkId { blob, chunk: 0 }..=ChunkId { blob, chunk: u64::MAX };
        self.state.lock().chunks.extract_if(all, |_, _| true).for_each(drop);
    }

    pub fn release_if_idle(&self) {
        let mut state = self.state.lock();
        state.chunks.retain(|_, chunk| chunk.last_read.elapsed() < MAX_IDLE);
        if self.held_bytes.load(Relaxed) == 0 && state.last_read.is_some_and(|at| at.elapsed() > MAX_PAUSE) {
            state.loans.clear();
        }
    }
}

impl fmt::Debug for ReadAhead {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ReadAhead").field("held_bytes", &self.held_bytes).finish_non_exhaustive()
    }
}
