//! How a scan divides its memory.

use std::path::Path;
use std::sync::Arc;

use tidewater_machine::{Allowance, Reservation};
use tidewater_model::ByteCount;

use crate::trouble::{Result, Trouble};

/// The rows of a batch, unless they are wide. Its columns then stay in the second-level cache.
pub(crate) const BATCH_ROWS: usize = 4096;
/// With less, a decompressor's window would not fit.
const SMALLEST: usize = 6 << 20;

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
        }
    }

    /// For the client, which looks at a little of many files.
    pub fn for_a_glance() -> Self {
        Self { read_ahead: 1 << 20, optional: Allowance::new(3 << 20), ..Self::new(32 << 20) }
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
