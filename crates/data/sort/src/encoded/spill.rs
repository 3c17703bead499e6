//! Sorted rows on disk, in blocks of one size that each end in a checksum.
//!
//! The file has no name, so it is gone when it is dropped, and after a crash too.

use std::io;
use std::path::Path;

use tidewater_sys::{BlockChecksums, DirectFile, PageBuffer};

use super::row::{HEADER_BYTES, OwnedSortRow, SortRow, lengths};

const CHECKSUM_BYTES: usize = 8;

pub struct SortSpill {
    file: DirectFile,
    checksums: BlockChecksums,
    block_bytes: usize,
    rows: u64,
}

pub struct SpillWriter {
    spill: SortSpill,
    block: PageBuffer,
    filled: usize,
    offset: u64,
}

impl SpillWriter {
    pub fn new(temp_dir: &Path, block_bytes: usize) -> io::Result<Self> {
        let name = tempfile::Builder::new().prefix("sort-").tempfile_in(temp_dir)?.into_temp_path();
        let block = PageBuffer::new(block_bytes);
        let spill = SortSpill {
            file: DirectFile::create(&name)?,
            checksums: BlockChecksums::for_new_file(),
            block_bytes: block.len(),
            rows: 0,
        };
        name.close()?;
        Ok(Self { spill, block, filled: 0, offset: 0 })
    }

    pub fn push(&mut self, row: SortRow) -> io::Result<()> {
        self.spill.rows += 1;
        for mut part in [&row.header(), row.key, row.payload] {
            while !part.is_empty() {
                if self.remaining() == 0 {
                    self.write_block()?;
                }
                let (now, later) = part.split_at(part.len().min(self.remaining()));
                self.block[self.filled..][..now.len()].copy_from_slice(now);
                self.filled += now.len();
                part = later;
            }
        }
        Ok(())
    }

    /// Returns the spill and its size in bytes.
    pub fn finish(mut self) -> io::Result<(SortSpill, u64)> {
        self.write_block()?;
        Ok((self.spill, self.offset))
    }

    fn remaining(&self) -> usize {
        self.block.len() - CHECKSUM_BYTES - self.filled
    }

    fn write_block(&mut self) -> io::Result<()> {
        let (data, trailer) = self.block.split_last_chunk_mut().expect("a block is at least a page");
        *trailer = self.spill.checksums.compute(self.offset, data).to_le_bytes();
        self.spill.file.write_temporary(self.offset, &self.block)?;
        self.offset += self.block.len() as u64;
        self.filled = 0;
        Ok(())
    }
}

pub struct SpillReader {
    /// The spill's `rows` field counts the rows that are still unread.
    spill: SortSpill,
    block: PageBuffer,
    taken: usize,
    offset: u64,
}

impl SpillReader {
    pub fn new(spill: SortSpill) -> Self {
        let block = PageBuffer::new(spill.block_bytes);
        Self { taken: block.len() - CHECKSUM_BYTES, block, spill, offset: 0 }
    }

    /// Reads the next row into `row`. Returns false at the end.
    pub fn read(&mut self, row: &mut OwnedSortRow) -> io::Result<bool> {
        if self.spill.rows == 0 {
            return Ok(false);
        }
        self.spill.rows -= 1;
        let mut header = [0; HEADER_BYTES];
        self.fill(&mut header)?;
        let (key_bytes, payload_bytes) = lengths(&header);
        for (part, bytes) in [(&mut row.key, key_bytes), (&mut row.payload, payload_bytes)] {
            part.clear();
            part.reserve_exact(bytes);
            part.resize(bytes, 0);
            self.fill(part)?;
        }
        Ok(true)
    }

    fn fill(&mut self, mut part: &mut [u8]) -> io::Result<()> {
        let data_bytes = self.block.len() - CHECKSUM_BYTES;
        while !part.is_empty() {
            if self.taken == data_bytes {
                self.read_block()?;
            }
            let (now, later) = part.split_at_mut(part.len().min(data_bytes - self.taken));
            now.copy_from_slice(&self.block[self.taken..][..now.len()]);
            self.taken += now.len();
            part = later;
        }
        Ok(())
    }

    fn read_block(&mut self) -> io::Result<()> {
        let end = self.offset + self.block.len() as u64;
        self.spill.file.read(self.offset..end, &mut self.block)?;
        let (data, trailer) = self.block.split_last_chunk().expect("a block is at least a page");
        self.spill.checksums.verify(self.offset, data, u64::from_le_bytes(*trailer))?;
        (self.offset, self.taken) = (end, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_is_an_error() {
        let temp_dir = tempfile::tempdir().unwrap();
        let mut writer = SpillWriter::new(temp_dir.path(), 4096).unwrap();
        writer.push(SortRow { key: &[1; 3000], payload: &[2; 3000] }).unwrap();
        let (spill, _) = writer.finish().unwrap();
        let mut block = PageBuffer::new(4096);
        spill.file.read(4096..8192, &mut block).unwrap();
        block[10] ^= 1;
        spill.file.write_temporary(4096, &block).unwrap();
        let error = SpillReader::new(spill).read(&mut OwnedSortRow::default()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
