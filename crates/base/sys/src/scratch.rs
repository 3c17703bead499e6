//! Temporary files whose every byte is verified when it is read back.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Blocks are small, so that a random read of one value has few other bytes to verify.
const BLOCK_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 8;
const BLOCK_DATA_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
/// Full blocks are written once they add up to this.
const WRITE_BYTES: usize = 8 << 10;
const MAX_BLOCKS_PER_READ: usize = 256;

/// Checksums for the blocks of one temporary file. They depend on the file and on the block's position, so
/// a write that was lost or misdirected is caught as well as a flipped bit.
#[derive(Clone, Copy, Debug)]
pub struct BlockChecksums {
    seed: u64,
}

impl BlockChecksums {
    pub fn for_new_file() -> Self {
        Self { seed: RandomState::new().hash_one(()) }
    }

    pub fn compute(self, position: u64, block: &[u8]) -> u64 {
        xxh3_64_with_seed(block, self.seed.wrapping_add(position))
    }

    pub fn verify(self, position: u64, block: &[u8], expected: u64) -> io::Result<()> {
        if self.compute(position, block) == expected {
            return Ok(());
        }
        let message = format!("the block at byte {position} of a temporary file fails its checksum");
        Err(io::Error::new(ErrorKind::InvalidData, message))
    }
}

/// An append-only file that supports random reads. It has no name, so even a crash does not leave it behind.
#[derive(Debug)]
pub struct ScratchFile {
    file: File,
    checksums: BlockChecksums,
    written_blocks: u64,
    /// The blocks that have not been written yet, in their on-disk form. The last one may be incomplete.
    pending: Vec<u8>,
}

impl ScratchFile {
    /// Reads of this size, at multiples of it, are the cheapest.
    pub const READ_UNIT: usize = BLOCK_DATA_BYTES;
    /// The memory that an open file takes.
    pub const BUFFER_BYTES: usize = WRITE_BYTES;

    pub fn create_in(folder: &Path) -> io::Result<Self> {
        Ok(Self {
            file: tempfile::tempfile_in(folder)?,
            checksums: BlockChecksums::for_new_file(),
            written_blocks: 0,
            pending: Vec::with_capacity(WRITE_BYTES),
        })
    }

    /// The number of bytes that have been appended.
    pub fn size(&self) -> u64 {
        let pending_bytes = self.pending.len() - self.pending.len() / BLOCK_BYTES * CHECKSUM_BYTES;
        self.written_blocks * BLOCK_DATA_BYTES as u64 + pending_bytes as u64
    }

    /// Bytes that have changed on the disk give [`ErrorKind::InvalidData`].
    pub fn read_exact_at(&self, mut out: &mut [u8], offset: u64) -> io::Result<()> {
        if offset.saturating_add(out.len() as u64) > self.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut next_block = offset / BLOCK_DATA_BYTES as u64;
        let mut skipped = (offset % BLOCK_DATA_BYTES as u64) as usize;
        let mut buffer = Vec::new();
        while !out.is_empty() {
            let count = (skipped + out.len()).div_ceil(BLOCK_DATA_BYTES).min(MAX_BLOCKS_PER_READ);
            for block in self.blocks(next_block, count, &mut buffer)?.chunks(BLOCK_BYTES) {
                let data = &block[skipped..block.len().min(BLOCK_DATA_BYTES)];
                let (part, rest) = out.split_at_mut(out.len().min(data.len()));
                part.copy_from_slice(&data[..part.len()]);
                out = rest;
                skipped = 0;
                next_block += 1;
            }
        }
        Ok(())
    }

    /// Returns between one and `count` verified blocks, starting with block number `first`.
    fn blocks<'a>(&'a self, first: u64, count: usize, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        if let Some(index) = first.checked_sub(self.written_blocks) {
            let rest = &self.pending[index as usize * BLOCK_BYTES..];
            return Ok(&rest[..rest.len().min(count * BLOCK_BYTES)]);
        }
        let start = first * BLOCK_BYTES as u64;
        buffer.resize((self.written_blocks - first).min(count as u64) as usize * BLOCK_BYTES, 0);
        self.file.read_exact_at(buffer, start)?;
        for (position, block) in (start..).step_by(BLOCK_BYTES).zip(buffer.chunks(BLOCK_BYTES)) {
            let (data, checksum) = block.split_last_chunk().expect("a block ends in a checksum");
            self.checksums.verify(position, data, u64::from_le_bytes(*checksum))?;
        }
        Ok(buffer)
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.len() == WRITE_BYTES {
            self.file.write_all_at(&self.pending, self.written_blocks * BLOCK_BYTES as u64)?;
            self.written_blocks += (WRITE_BYTES / BLOCK_BYTES) as u64;
            self.pending.clear();
        }
        let block_start = self.pending.len() / BLOCK_BYTES * BLOCK_BYTES;
        let room = block_start + BLOCK_DATA_BYTES - self.pending.len();
        let count = bytes.len().min(room);
        self.pending.extend_from_slice(&bytes[..count]);
        if count == room {
            let position = self.written_blocks * BLOCK_BYTES as u64 + block_start as u64;
            let checksum = self.checksums.compute(position, &self.pending[block_start..]);
            self.pending.extend_from_slice(&checksum.to_le_bytes());
        }
        Ok(count)
    }

    /// Reads see everything that has been appended, so there is nothing to do.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled(size: usize) -> (ScratchFile, Vec<u8>) {
        let bytes: Vec<u8> = (0..size).map(|n| (n % 251) as u8).collect();
        let mut file = ScratchFile::create_in(&std::env::temp_dir()).unwrap();
        bytes.chunks(777).for_each(|piece| file.write_all(piece).unwrap());
        (file, bytes)
    }

    #[test]
    fn any_range_reads_back_as_it_was_written() {
        for size in [0, 1, 503, 504, 505, 16 * 504, 16 * 504 + 1, 300_000] {
            let (file, bytes) = filled(size);
            assert_eq!(file.size(), size as u64);
            for start in (0..=size).step_by(1 + size / 97) {
                for length in [0, 1, 504, 9000, size].map(|length| length.min(size - start)) {
                    let mut out = vec![0; length];
                    file.read_exact_at(&mut out, start as u64).unwrap();
                    assert_eq!(out, bytes[start..start + length]);
                }
            }
            assert!(file.read_exact_at(&mut [0], size as u64).is_err());
        }
    }

    #[test]
    fn a_change_to_any_byte_on_the_disk_is_an_error() {
        let (file, mut bytes) = filled(10_000);
        for position in 0..WRITE_BYTES as u64 {
            let mut byte = [0];
            file.file.read_exact_at(&mut byte, position).unwrap();
            file.file.write_all_at(&[byte[0] ^ 4], position).unwrap();
            assert_eq!(file.read_exact_at(&mut bytes, 0).unwrap_err().kind(), ErrorKind::InvalidData);
            file.file.write_all_at(&byte, position).unwrap();
        }
    }

    #[test]
    fn a_valid_block_from_another_position_or_file_is_an_error() {
        for (is_other_file, from) in [(false, BLOCK_BYTES), (true, 0)] {
            let (file, mut bytes) = filled(10_000);
            let (other, _) = filled(10_000);
            let mut block = [0; BLOCK_BYTES];
            let source = if is_other_file { &other } else { &file };
            source.file.read_exact_at(&mut block, from as u64).unwrap();
            file.file.write_all_at(&block, 0).unwrap();
            assert_eq!(file.read_exact_at(&mut bytes, 0).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
