//! Bytes that are written once and then read at random: in memory if they fit, or else in a file.

use std::io::{self, Write};
use std::ops::Range;

use tidewater_sys::{Reservation, ScratchFile};
use tidewater_types::TaskError;

use crate::budget::{Budget, Granted};
use crate::trouble::{Result, Trouble, corrupt};

/// Copying a gap of this size costs about as much as one more read.
const WIDEST_GAP: usize = 8 << 10;
const LONGEST_GATHER: usize = 64 << 10;

/// Some bytes of a stash, and where in the output they belong.
pub(crate) struct Piece {
    pub from: Range<usize>,
    pub to: usize,
}

pub(crate) enum Stash {
    Memory { bytes: Vec<u8>, _granted: (Granted, Reservation) },
    Disk(Spill),
}

pub(crate) struct Spill {
    file: ScratchFile,
    /// The blocks around the last small read, since the next tends to follow it.
    nearby: Vec<u8>,
    nearby_offset: usize,
}

impl Stash {
    /// For no more than `size` bytes.
    pub fn new(size: usize, budget: &Budget) -> Result<Self> {
        if let Some(granted) = budget.ask_to_stash(size) {
            return Ok(Self::Memory { bytes: Vec::with_capacity(size), _granted: granted });
        }
        let file = ScratchFile::create_in(&budget.spill_folder).map_err(no_disk)?;
        Ok(Self::Disk(Spill { file, nearby: Vec::new(), nearby_offset: 0 }))
    }

    pub fn append(&mut self, more: &[u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Self::Disk(spill) => spill.file.write_all(more).map_err(no_disk)?,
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
                spill.read(offset, out).map_err(no_disk)
            }
            _ => Err(corrupt("a page is shorter than it says")),
        }
    }

    /// Reads many pieces, and those that are near each other at once. Their ends must be in order, as
    /// well as their starts.
    pub fn gather(&mut self, mut pieces: &[Piece], out: &mut [u8]) -> Result<()> {
        let mut stretch = Vec::new();
        while let [first, ..] = pieces {
            let start = first.from.start;
            let is_near = |pair: &&[Piece]| {
                pair[1].from.start <= pair[0].from.end + WIDEST_GAP
                    && pair[1].from.end <= start + LONGEST_GATHER
            };
            let (near, rest) = pieces.split_at(1 + pieces.windows(2).take_while(is_near).count());
            pieces = rest;
            let [_, .., last] = near else {
                self.read(start, &mut out[first.to..][..first.from.len()])?;
                continue;
            };
            stretch.resize(last.from.end - start, 0);
            self.read(start, &mut stretch)?;
            for Piece { from, to } in near {
                out[*to..][..from.len()].copy_from_slice(&stretch[from.start - start..from.end - start]);
            }
        }
        Ok(())
    }
}

impl Spill {
    fn read(&mut self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        if offset < self.nearby_offset || offset + out.len() > self.nearby_offset + self.nearby.len() {
            const UNIT: usize = ScratchFile::READ_UNIT;
            if out.len() > UNIT {
                return self.file.read_exact_at(out, offset as u64);
            }
            let start = offset / UNIT * UNIT;
            let end = (offset + out.len()).next_multiple_of(UNIT).min(self.file.size() as usize);
            // A read that fails leaves nothing cached.
            let mut blocks = std::mem::take(&mut self.nearby);
            blocks.resize(end - start, 0);
            self.file.read_exact_at(&mut blocks, start as u64)?;
            self.nearby = blocks;
            self.nearby_offset = start;
        }
        out.copy_from_slice(&self.nearby[offset - self.nearby_offset..][..out.len()]);
        Ok(())
    }
}

fn no_disk(error: io::Error) -> Trouble {
    TaskError::Local(format!("cannot keep a large page of input on this worker's disk: {error}")).into()
}
