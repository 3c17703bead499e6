//! Memory accounting for one scan. [`ScanBudget`] has the policy, and this module enforces it.

use std::path::Path;
use std::sync::Arc;

use tidewater_memory::{DownloadBudget, MemoryPool, MemoryReservation, ScanBudget};
use tidewater_sys::{HUGE_PAGE, PageBuffer, Slab};
use tidewater_types::ByteCount;

use crate::download::DownloadWindow;
use crate::error::{Result, ScanError};

/// The number of rows in a batch, unless they are wide. A batch's columns then fit in the L2 cache.
pub const BATCH_ROWS: usize = 4096;
/// For a smaller slice, zeroing huge pages costs more time than they save.
const MIN_SLAB_SLICE_BYTES: u64 = 4 << 20;

/// One scan's memory. Clones share it.
#[derive(Clone)]
pub struct ScanMemory {
    /// The total size of the read-ahead buffers of all range readers.
    pub read_ahead: usize,
    /// The target size of a batch. This memory is set aside when the scan starts.
    pub batch: usize,
    /// The bytes that each column may decode beyond its batch when its dictionary has spilled. These are set aside
    /// too.
    pub decode_ahead: usize,
    limits: ScanBudget,
    /// The part of `all` that is kept for allocations that cannot spill.
    headroom: usize,
    all: MemoryPool,
    /// The part of `all` that spillable allocations may take.
    spillable: MemoryPool,
    /// The part of `spillable` that page buffers may take. Spilling a page costs far less than spilling a dictionary,
    /// because most pages are read in order.
    spillable_pages: MemoryPool,
    pub spill_dir: Arc<Path>,
    slab: Option<(Slab, Arc<MemoryReservation>)>,
    /// Whether the scan reads each slice to its end. A sample stops early, so it reads less ahead.
    pub reads_to_end: bool,
    pub downloads: DownloadWindow,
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
            // The readers of an object leave most of their read-ahead unused.
            downloads: DownloadWindow::new(DownloadBudget::new(read_ahead / 2)),
        }
    }

    /// Adds memory for the dictionaries of `columns` columns. It must be called before anything is reserved.
    pub fn add_dictionary_memory(&mut self, bytes: usize, columns: usize) {
        self.decode_ahead = ScanBudget::decode_ahead(bytes, columns);
        let bytes = bytes - self.decode_ahead * columns;
        self.all = MemoryPool::new(self.limits.total - self.limits.batch() + bytes);
        self.spillable = MemoryPool::new(self.limits.spillable() + bytes);
    }

    /// Returns the limits for the client, which reads a small part of each of many files.
    pub fn for_sampling() -> Self {
        Self {
            read_ahead: 1 << 20,
            reads_to_end: false,
            downloads: DownloadWindow::new(DownloadBudget::for_sampling()),
            spillable: MemoryPool::new(3 << 20),
            ..Self::new(32 << 20)
        }
    }

    /// Makes a sample's limits fit a reader that goes on to the end of a file.
    pub fn read_to_end(&mut self) {
        self.reads_to_end = true;
        self.downloads = DownloadWindow::new(DownloadBudget::new(0));
    }

    /// Whether temporary files may use the page cache, which can save writing them to disk.
    pub fn may_use_page_cache(&self) -> bool {
        self.limits.may_use_page_cache()
    }

    /// Returns limits with about twice the read-ahead, on huge pages, which makes disk reads about a third faster. It
    /// is for slices whose decoding needs little memory.
    pub fn with_read_slab(&self, slice_bytes: u64) -> Self {
        let [(usual_headroom, _), ..] = self.limits.headroom_and_read_ahead();
        let useful =
            if !self.reads_to_end || slice_bytes < MIN_SLAB_SLICE_BYTES || self.headroom > usual_headroom {
                0
            } else {
                1 << slice_bytes.ilog2()
            };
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

    /// Returns the same memory with more headroom, after a reservation of `bytes` was refused. The scan then reads
    /// less ahead and spills more, so it is slower. Returns `None` if more headroom cannot help.
    pub fn with_headroom_for(&self, bytes: usize) -> Option<Self> {
        let steps = self.limits.headroom_and_read_ahead();
        let (headroom, read_ahead) = steps.into_iter().find(|&(step, _)| step > self.headroom.max(bytes))?;
        Some(Self { headroom, read_ahead, ..self.clone() })
    }

    /// Allocates a read buffer, from the slab if there is one.
    pub fn buffer(&self, bytes: usize) -> Result<(PageBuffer, Option<MemoryReservation>)> {
        match self.slab.as_ref().and_then(|(slab, _)| slab.allocate(bytes)) {
            Some(pages) => Ok((pages, None)),
            None => Ok((
                PageBuffer::new(bytes),
                Some(self.reserve(bytes, "a read buffer for yet another column")?),
            )),
        }
    }

    pub fn reserve(&self, bytes: usize, what: &'static str) -> Result<MemoryReservation> {
        self.all.try_reserve(bytes).ok_or_else(|| self.too_large(bytes, what))
    }

    pub fn total(&self) -> usize {
        self.limits.total
    }

    pub fn too_large(&self, bytes: usize, what: &'static str) -> ScanError {
        ScanError::TooLarge {
            what,
            size: ByteCount(bytes as u64),
            limit: ByteCount(self.limits.total as u64),
        }
    }

    /// Reserves memory for something that the caller will spill if this fails. It never takes the headroom, initially
    /// a quarter of the memory, which is kept for a decompressor's window or one long value.
    pub fn try_reserve_spillable(&self, bytes: usize) -> Option<SpillableReservation> {
        let _kept = self.all.try_reserve(self.headroom)?;
        Some([self.spillable.try_reserve(bytes)?, self.all.try_reserve(bytes)?])
    }

    /// Like [`ScanMemory::try_reserve_spillable`], but with a lower limit that leaves memory for dictionaries.
    pub fn try_reserve_page(&self, bytes: usize) -> Option<(SpillableReservation, MemoryReservation)> {
        self.try_reserve_spillable(bytes).zip(self.spillable_pages.try_reserve(bytes))
    }
}

pub type SpillableReservation = [MemoryReservation; 2];
