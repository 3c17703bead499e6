//! Keeping a scan within its [`ScanBudget`].

use std::path::Path;
use std::sync::Arc;

use tidewater_sys::{MemoryPool, HUGE_PAGE, PageBuffer, MemoryReservation, Slab};
use tidewater_types::{ByteCount, ScanBudget};

use crate::error::{Result, ScanError};

/// The rows of a batch, unless they are wide. Its columns then stay in the second-level cache.
pub(crate) const BATCH_ROWS: usize = 4096;
/// Clearing huge pages for less than this costs more than they save.
const MIN_SLAB_SLICE_BYTES: u64 = 4 << 20;

/// One scan's memory. Clones share it.
#[derive(Clone)]
pub(crate) struct ScanMemory {
    /// What all lanes together should ask for.
    pub read_ahead: usize,
    /// What a batch should stay within. It is set aside from the start.
    pub batch: usize,
    /// What each column may decode beyond its batch, if its dictionary is on disk. It too is set aside.
    pub decode_ahead: usize,
    limits: ScanBudget,
    /// The part of `all` that is never given to things that could be on disk instead.
    headroom: usize,
    all: MemoryPool,
    /// The part of `all` that may go to things that could be on disk instead.
    spillable: MemoryPool,
    /// The part of `spillable` that stashes may take. On disk they cost far less than a dictionary does,
    /// since most are read in order.
    spillable_pages: MemoryPool,
    pub spill_dir: Arc<Path>,
    slab: Option<(Slab, Arc<MemoryReservation>)>,
    /// Whether a slice that is begun will be read to its end.
    pub reads_to_end: bool,
}

impl ScanMemory {
    pub fn new(memory: usize) -> Self {
        let limits = ScanBudget::new(memory);
        let [(headroom, read_ahead), ..] = limits.headroom_and_read_ahead();
        Self {
            read_ahead,
            batch: limits.batch(),
            decode_ahead: 0,
            limits,
            headroom,
            all: MemoryPool::new(limits.total - limits.batch()),
            spillable: MemoryPool::new(limits.spillable()),
            spillable_pages: MemoryPool::new(limits.buffered_pages()),
            spill_dir: std::env::temp_dir().into(),
            slab: None,
            reads_to_end: true,
        }
    }

    /// Adds memory for the dictionaries of so many columns. Nothing may have been reserved yet.
    pub fn add_dictionary_memory(&mut self, bytes: usize, columns: usize) {
        self.decode_ahead = ScanBudget::decode_ahead(bytes, columns);
        let bytes = bytes - self.decode_ahead * columns;
        self.all = MemoryPool::new(self.limits.total - self.batch + bytes);
        self.spillable = MemoryPool::new(self.limits.spillable() + bytes);
    }

    /// For the client, which looks at a little of many files.
    pub fn for_sampling() -> Self {
        Self {
            read_ahead: 1 << 20,
            reads_to_end: false,
            spillable: MemoryPool::new(3 << 20),
            ..Self::new(32 << 20)
        }
    }

    /// Whether the machine can spare some page cache, for bytes that need then never reach its disk.
    pub fn may_use_page_cache(&self) -> bool {
        self.limits.may_use_page_cache()
    }

    /// For a slice of this size whose decoding needs little memory: about twice the read-ahead, on
    /// huge pages. The disk then moves it a third faster.
    pub fn with_read_slab(&self, slice_bytes: u64) -> Self {
        let useful =
            if !self.reads_to_end || slice_bytes < MIN_SLAB_SLICE_BYTES { 0 } else { 1 << slice_bytes.ilog2() };
        let bytes = (self.limits.read_slab() / HUGE_PAGE * HUGE_PAGE).min(useful);
        let Some(reserved) = self.all.try_reserve(bytes).filter(|_| bytes > 0) else {
            return self.clone();
        };
        Self {
            read_ahead: bytes - bytes / 16,
            slab: Some((Slab::new(bytes), reserved.into())),
            ..self.clone()
        }
    }

    /// The same memory, with more of it kept free for a reservation of `bytes` that was refused. Less is
    /// read ahead and more goes to disk, so a scan is slower. Returns `None` if that cannot help.
    pub fn with_headroom_for(&self, bytes: usize) -> Option<Self> {
        let steps = self.limits.headroom_and_read_ahead();
        let (headroom, read_ahead) = steps.into_iter().find(|&(step, _)| step > self.headroom.max(bytes))?;
        Some(Self { headroom, read_ahead, ..self.clone() })
    }

    /// A buffer for reading the input into.
    pub fn buffer(&self, bytes: usize) -> Result<(PageBuffer, Option<MemoryReservation>)> {
        match self.slab.as_ref().and_then(|(slab, _)| slab.allocate(bytes)) {
            Some(pages) => Ok((pages, None)),
            None => {
                Ok((PageBuffer::new(bytes), Some(self.reserve(bytes, "a read buffer for yet another column")?)))
            }
        }
    }

    pub fn reserve(&self, bytes: usize, what: &'static str) -> Result<MemoryReservation> {
        self.all.try_reserve(bytes).ok_or_else(|| self.too_large(bytes, what))
    }

    pub fn too_large(&self, bytes: usize, what: &'static str) -> ScanError {
        ScanError::TooLarge { what, size: ByteCount(bytes as u64), limit: ByteCount(self.limits.total as u64) }
    }

    /// For something that can be put on disk if the answer is no. The headroom, at first a quarter of the
    /// memory, is never given this way, but kept for what cannot: a decompressor's window, or one long value.
    pub fn try_reserve_spillable(&self, bytes: usize) -> Option<SpillableReservation> {
        let _kept = self.all.try_reserve(self.headroom)?;
        Some([self.spillable.try_reserve(bytes)?, self.all.try_reserve(bytes)?])
    }

    /// As [`ScanMemory::try_reserve_spillable`], but leaving room for dictionaries.
    pub fn try_reserve_page(&self, bytes: usize) -> Option<(SpillableReservation, MemoryReservation)> {
        self.try_reserve_spillable(bytes).zip(self.spillable_pages.try_reserve(bytes))
    }
}

pub(crate) type SpillableReservation = [MemoryReservation; 2];
