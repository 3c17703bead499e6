//! How a scan divides its memory, and what it does with things that do not fit.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use tidewater_machine::{Allowance, Reservation};
use tidewater_model::{ByteCount, TaskError};

use crate::trouble::{Result, Trouble, corrupt};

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
    /// The part of `all` that may go to things that could be on disk, so that they starve no others.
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
            optional: Allowance::new(total / 5 * 2),
            spill_folder: std::env::temp_dir().into(),
        }
    }

    /// For the client, which looks at a little of many files.
    pub fn for_a_glance() -> Self {
        Self { read_ahead: 1 << 20, ..Self::new(32 << 20) }
    }

    pub fn reserve(&self, bytes: usize, what: &'static str) -> Result<Reservation> {
        self.all.try_reserve(bytes).ok_or_else(|| self.too_large(bytes, what))
    }

    pub fn too_large(&self, bytes: usize, what: &'static str) -> Trouble {
        Trouble::TooLarge { what, size: ByteCount(bytes as u64), room: ByteCount(self.total as u64) }
    }

    /// For something that can be put on disk if the answer is no.
    pub fn ask(&self, bytes: usize) -> Option<Granted> {
        Some([self.optional.try_reserve(bytes)?, self.all.try_reserve(bytes)?])
    }
}

pub(crate) type Granted = [Reservation; 2];

/// Bytes that are written once and then read at random: in memory if they fit, or else in a file.
/// The file has no name, so not even a crash leaves it behind.
pub(crate) enum Stash {
    Memory { bytes: Vec<u8>, _granted: Granted },
    Disk(BufWriter<File>),
}

impl Stash {
    /// For no more than `size` bytes.
    pub fn new(size: usize, budget: &Budget) -> Result<Self> {
        Ok(match budget.ask(size) {
            Some(granted) => Self::Memory { bytes: Vec::with_capacity(size), _granted: granted },
            None => Self::Disk(BufWriter::new(tempfile::tempfile_in(&budget.spill_folder).map_err(no_disk)?)),
        })
    }

    pub fn append(&mut self, more: &[u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Self::Disk(file) => file.write_all(more).map_err(no_disk)?,
        }
        Ok(())
    }

    pub fn read(&mut self, offset: usize, out: &mut [u8]) -> Result<()> {
        let missing = || corrupt("a page is shorter than it says");
        match self {
            Self::Memory { bytes, .. } => {
                out.copy_from_slice(bytes.get(offset..offset + out.len()).ok_or_else(missing)?);
                Ok(())
            }
            Self::Disk(file) => {
                file.flush().map_err(no_disk)?;
                file.get_ref().read_exact_at(out, offset as u64).map_err(|error| match error.kind() {
                    io::ErrorKind::UnexpectedEof => missing(),
                    _ => no_disk(error),
                })
            }
        }
    }
}

fn no_disk(error: io::Error) -> Trouble {
    TaskError::Local(format!("cannot spill a large page of input: {error}")).into()
}
