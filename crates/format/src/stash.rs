//! Bytes that are written once and then read at random: in memory if they fit, or else in a file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tidewater_machine::Reservation;
use tidewater_model::TaskError;

use crate::budget::{Budget, Granted};
use crate::trouble::{Result, Trouble, corrupt};

/// A small read from the file takes this much, since the next tends to follow it.
const NEARBY_BYTES: usize = 512;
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

/// A file with no name, so not even a crash leaves it behind.
pub(crate) struct Spill {
    file: BufWriter<File>,
    size: usize,
    nearby: Vec<u8>,
    nearby_offset: usize,
}

impl Stash {
    /// For no more than `size` bytes.
    pub fn new(size: usize, budget: &Budget) -> Result<Self> {
        if let Some(granted) = budget.ask_to_stash(size) {
            return Ok(Self::Memory { bytes: Vec::with_capacity(size), _granted: granted });
        }
        let file = BufWriter::new(tempfile::tempfile_in(&budget.spill_folder).map_err(no_disk)?);
        Ok(Self::Disk(Spill { file, size: 0, nearby: Vec::new(), nearby_offset: 0 }))
    }

    pub fn append(&mut self, more: &[u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Self::Disk(spill) => {
                spill.size += spill.file.write_all(more).map(|()| more.len()).map_err(no_disk)?
            }
        }
        Ok(())
    }

    pub fn read(&mut self, offset: usize, out: &mut [u8]) -> Result<()> {
        match self {
            Self::Memory { bytes, .. } if offset + out.len() <= bytes.len() => {
                out.copy_from_slice(&bytes[offset..offset + out.len()]);
                Ok(())
            }
            Self::Disk(spill) if offset + out.len() <= spill.size => spill.read(offset, out).map_err(no_disk),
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
            self.file.flush()?;
            if out.len() > NEARBY_BYTES {
                return self.file.get_ref().read_exact_at(out, offset as u64);
            }
            self.nearby.resize(NEARBY_BYTES.min(self.size - offset), 0);
            self.nearby_offset = offset;
            self.file.get_ref().read_exact_at(&mut self.nearby, offset as u64)?;
        }
        out.copy_from_slice(&self.nearby[offset - self.nearby_offset..][..out.len()]);
        Ok(())
    }
}

fn no_disk(error: io::Error) -> Trouble {
    TaskError::Local(format!("cannot spill a large page of input: {error}")).into()
}
