//! How a scan divides its memory.

use std::path::Path;
use std::sync::Arc;

use tidewater_machine::{Allowance, HUGE_PAGE, Pages, Reservation, Slab};
use tidewater_model::ByteCount;

use crate::trouble::{Result, Trouble};

/// The rows of a batch, unless they are wide. Its columns then stay in the second-level cache.
pub(crate) const BATCH_ROWS: usize = 4096;
/// With less, a decompressor's window would not fit.
const SMALLEST: usize = 6 << 20;
const LARGEST_SLAB: usize = 16 << 20;
/// Clearing huge pages for less than this costs more than they save.
const SMALLEST_SLICE: u64 = 4 << 20;

/// One scan's memory. Clones share it.
#[derive(Clone)]
pub(crate) struct Budget {
    /// What all lanes together should ask for.
    pub read_ahead: usize,
    /// What a batch should stay within. It is set aside from the start.
    pub batch: usize,
    total: usize,
    all: Allowance,
    /// The part of `all` that may go to things that could be on disk instead.
    optional: Allowance,
    pub spill_folder: Arc<Path>,
    slab: Option<(Slab, Arc<Reservation>)>,
    /// Whether a slice that is begun will be read to its end.
    reads_on: bool,
}

impl Budget {
    pub fn new(memory: usize) -> Self {
        let total = memory.max(SMALLEST);
        let batch = (total / 10).min(2 << 20);
        Self {
            read_ahead: total / 5,
            batch,
            total,
            all: Allowance::new(total - batch),
            optional: Allowance::new(total / 2),
            spill_folder: std::env::temp_dir().into(),
            slab: None,
            reads_on: true,
        }
    }

    /// For the client, which looks at a little of many files.
    pub fn for_a_glance() -> Self {
        Self {
            read_ahead: 1 << 20,
            reads_on: false,
            optional: Allowance::new(3 << 20),
            ..Self::new(32 << 20)
        }
    }

    /// For a slice of this size whose decoding needs little memory: about twice the read-ahead, on
    /// huge pages. The disk then moves it a third faster.
    pub fn reading_faster(&self, slice_bytes: u64) -> Self {
        let useful =
            if !self.reads_on || slice_bytes < SMALLEST_SLICE { 0 } else { 1 << slice_bytes.ilog2() };
        let bytes = (self.total / 20 * 9 / HUGE_PAGE * HUGE_PAGE).min(LARGEST_SLAB).min(useful);
        let Some(reserved) = self.all.try_reserve(bytes).filter(|_| bytes > 0) else {
            return self.clone();
        };
        Self {
            read_ahead: bytes - bytes / 16,
            slab: Some((Slab::new(bytes), reserved.into())),
            ..self.clone()
        }
    }

    /// For a far file, whose speed is what is asked for at once, over the time that an answer takes.
    pub fn reading_far(&self) -> Self {
        Self { read_ahead: 2 * self.read_ahead, ..self.clone() }
    }

    /// A buffer for reading the input into.
    pub fn buffer(&self, bytes: usize) -> Result<(Pages, Option<Reservation>)> {
        match self.slab.as_ref().and_then(|(slab, _)| slab.cut(bytes)) {
            Some(pages) => Ok((pages, None)),
            None => {
                Ok((Pages::new(bytes), Some(self.reserve(bytes, "a read buffer for yet another column")?)))
            }
        }
    }

    pub fn reserve(&self, bytes: usize, what: &'static str) -> Result<Reservation> {
        self.all.try_reserve(bytes).ok_or_else(|| self.too_large(bytes, what))
    }

    pub fn too_large(&self, bytes: usize, what: &'static str) -> Trouble {
        Trouble::TooLarge { what, size: ByteCount(bytes as u64), room: ByteCount(self.total as u64) }
    }

    /// For something that can be put on disk if the answer is no. A quarter of the memory is never
    /// given this way, but kept for what cannot: a decompressor's window, or one long value.
    pub fn ask(&self, bytes: usize) -> Option<Granted> {
        let _kept = self.all.try_reserve(self.total / 4)?;
        Some([self.optional.try_reserve(bytes)?, self.all.try_reserve(bytes)?])
    }
}

pub(crate) type Granted = [Reservation; 2];
