//! A buffer that is written once and then read at random. It is in memory if it fits, and otherwise in a file.

use std::io::{self, Write};
use std::ops::Range;

use tidewater_memory::MemoryReservation;
use tidewater_sys::ScratchFile;
use tidewater_types::TaskError;

use crate::error::{Result, ScanError, corrupt};
use crate::memory::{ScanMemory, SpillableReservation};

/// Copying a gap of this size costs about as much as one more read.
const MAX_GATHER_GAP: usize = 8 << 10;
const MAX_GATHER_BYTES: usize = 64 << 10;
/// The memory that a buffer takes even in a file: what has yet to be written, and the cache.
const SPILL_BYTES: usize = ScratchFile::BUFFER_BYTES + 2 * ScratchFile::READ_UNIT;

/// A range of a buffer, and its offset in the output of [`SpillableBuffer::gather`].
pub struct GatherRange {
    pub from: Range<usize>,
    pub to: usize,
}

pub enum SpillableBuffer {
    Memory { bytes: Vec<u8>, _reservation: (Option<SpillableReservation>, MemoryReservation) },
    Disk(Spill),
}

pub struct Spill {
    file: ScratchFile,
    /// Caches the blocks around the last small read, because the next read tends to follow it.
    cache: Vec<u8>,
    cache_offset: usize,
    _reservation: MemoryReservation,
}

impl SpillableBuffer {
    /// Creates a buffer for at most `size` bytes.
    pub fn new(size: usize, budget: &ScanMemory) -> Result<Self> {
        let in_memory = |_reservation| Self::Memory { bytes: Vec::with_capacity(size), _reservation };
        if let Some((spillable, page)) = budget.try_reserve_page(size) {
            return Ok(in_memory((Some(spillable), page)));
        }
        let reservation = budget.reserve(size.min(SPILL_BYTES), "a buffer for yet another column")?;
        if size <= SPILL_BYTES {
            return Ok(in_memory((None, reservation)));
        }
        let file = ScratchFile::create_in(&budget.spill_dir).map_err(disk_error)?;
        Ok(Self::Disk(Spill { file, cache: Vec::new(), cache_offset: 0, _reservation: reservation }))
    }

    pub fn append(&mut self, more: &[u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Self::Disk(spill) => spill.file.write_all(more).map_err(disk_error)?,
        }
        Ok(())
    }

    pub fn read(&mut self, offset: usize, out: &mut [u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } if offset + out.len() <= bytes.len() => {
                out.copy_from_slice(&bytes[offset..offset + out.len()]);
                Ok(())
            }
            Self::Disk(spill) if offset + out.len() <= spill.file.size() as usize => {
                spill.read(offset, out).map_err(disk_error)
            }
            _ => Err(corrupt("a page is shorter than it says")),
        }
    }

    /// Reads many ranges, with one read for those that are close together. Both their starts and their ends must
    /// ascend.
    pub fn gather(&mut self, mut ranges: &[GatherRange], out: &mut [u8]) -> Result<()> {
        let mut scratch = Vec::new();
        while let [first, ..] = ranges {
            let start = first.from.start;
            let is_near = |pair: &&[GatherRange]| {
                pair[1].from.start <= pair[0].from.end + MAX_GATHER_GAP
                    && pair[1].from.end <= start + MAX_GATHER_BYTES
            };
            let (near, rest) = ranges.split_at(1 + ranges.windows(2).take_while(is_near).count());
            ranges = rest;
            let [_, .., last] = near else {
                self.read(start, &mut out[first.to..][..first.from.len()])?;
                continue;
            };
            scratch.resize(last.from.end - start, 0);
            self.read(start, &mut scratch)?;
            for GatherRange { from, to } in near {
                out[*to..][..from.len()].copy_from_slice(&scratch[from.start - start..from.end - start]);
            }
        }
        Ok(())
    }
}

impl Spill {
    fn read(&mut self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        if offset < self.cache_offset || offset + out.len() > self.cache_offset + self.cache.len() {
            const UNIT: usize = ScratchFile::READ_UNIT;
            if out.len() > UNIT {
                return self.file.read_exact_at(out, offset as u64);
            }
            let start = offset / UNIT * UNIT;
            let end = (offset + out.len()).next_multiple_of(UNIT).min(self.file.size() as usize);
            // A read that fails leaves nothing cached.
            let mut blocks = std::mem::take(&mut self.cache);
            blocks.resize(end - start, 0);
            self.file.read_exact_at(&mut blocks, start as u64)?;
            self.cache = blocks;
            self.cache_offset = start;
        }
        out.copy_from_slice(&self.cache[offset - self.cache_offset..][..out.len()]);
        Ok(())
    }
}

fn disk_error(error: io::Error) -> ScanError {
    TaskError::Local(format!("cannot keep a large page of input on this worker's disk: {error}")).into()
}
