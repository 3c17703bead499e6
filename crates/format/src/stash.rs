//! Bytes that are written once and then read at random: in memory if they fit, or else in a file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use tidewater_model::TaskError;

use crate::budget::{Budget, Granted};
use crate::trouble::{Result, Trouble, corrupt};

/// A small read from the file takes this much. A large dictionary mostly holds values that occur
/// once, in the order of their rows, so the next read tends to follow the last.
const NEARBY_BYTES: usize = 512;

pub(crate) enum Stash {
    Memory { bytes: Vec<u8>, _granted: Granted },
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
        if let Some(granted) = budget.ask(size) {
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
