//! Spilling a full buffer to the end of a run.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tidewater_aggregate::{BATCH_ROWS, Batch, StreamId};
use tidewater_machine::{ALIGN, Allowance, HUGE_PAGE, Pages, align_down, align_up};
use tidewater_model::{ByteCount, Failure, TaskError};

use crate::block::{Block, CHECKSUM_BYTES, HEADER_BYTES, Seal};
use crate::compress::{Codebook, compress};

use crate::partition::{Buckets, Partitioner};
use crate::run::{Data, Index, Run, RunFile, Spill};

/// A block is closed at this size, so that it stays in the processor's cache and a reader needs little room.
const BLOCK_BYTES: usize = 64 << 10;
const BLOCK_ROWS: usize = 4096;
/// With the block that passes it, a write stays within one huge page.
const WRITE_BYTES: usize = HUGE_PAGE - 2 * BLOCK_BYTES;

/// The memory that a worker's runs share. What does not fit goes to the disk.
#[derive(Clone, Debug)]
pub struct RunMemory {
    indexes: Allowance,
    data: Allowance,
}

impl RunMemory {
    pub fn new(bytes: usize) -> Self {
        let indexes = (bytes / 2).min((16 << 20) + bytes / 32);
        Self { indexes: Allowance::new(indexes), data: Allowance::new(bytes - indexes) }
    }
}

pub struct RunWriter<'a> {
    run: Run,
    /// With none, blocks are not compressed.
    codebook: Option<&'a dyn Codebook>,
    path: PathBuf,
    memory: RunMemory,
    /// Made at the first spill that does not fit in memory.
    file: Option<Arc<RunFile>>,
    file_bytes: u64,
}

/// The bytes of a spill that have been put together and not yet written.
struct Staging {
    seal: Seal,
    bytes: Pages,
    filled: usize,
    /// Bytes of the spill that came before these.
    written: u64,
    /// With none, the whole spill stays here.
    file: Option<(Arc<RunFile>, u64)>,
}

impl<'a> RunWriter<'a> {
    pub fn new(path: PathBuf, seal: Seal, buckets: Buckets, memory: RunMemory) -> Self {
        Self {
            run: Run { seal, buckets, rows: 0, packed_bytes: 0, spills: Vec::new() },
            codebook: None,
            path,
            memory,
            file: None,
            file_bytes: 0,
        }
    }

    pub fn compressing(self, codebook: &'a dyn Codebook) -> Self {
        Self { codebook: Some(codebook), ..self }
    }

    /// What has gone to the disk.
    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn has_spilled(&self) -> bool {
        !self.run.spills.is_empty()
    }

    /// Adds records to the buffer, each in the bucket of its hash, and spills whenever it fills.
    pub fn add(
        &mut self,
        buffer: &mut Partitioner,
        stream: StreamId,
        batch: &Batch,
        hashes: &[u64],
    ) -> Result<(), TaskError> {
        let mut done = 0;
        while done < batch.rows {
            let step = batch.slice(done, (batch.rows - done).min(BATCH_ROWS));
            let taken = buffer.push(stream, &step, &hashes[done..]);
            done += taken;
            if taken < step.rows {
                if buffer.rows() == 0 {
                    let room = ByteCount(buffer.capacity() as u64);
                    let cause = format!(
                        "a row of over {room} is too large for the memory cap: give the workers more memory"
                    );
                    return Err(Failure::data(cause).into());
                }
                self.spill(buffer)?;
            }
        }
        Ok(())
    }

    /// Moves everything in the buffer to the run.
    pub fn spill(&mut self, buffer: &mut Partitioner) -> Result<(), TaskError> {
        let spilled = if buffer.rows() > 0 { self.write_spill(buffer) } else { Ok(()) };
        spilled.map_err(|error| TaskError::Local(format!("could not write {}: {error}", self.path.display())))
    }

    fn write_spill(&mut self, buffer: &mut Partitioner) -> io::Result<()> {
        let layouts = buffer.written_layouts();
        let extents = self.run.buckets.span.clone().flat_map(|bucket| buffer.extents(bucket));
        let most_bytes: usize = extents
            .map(|(layout, rows)| HEADER_BYTES + layouts[layout as usize].len() + rows.padded.len())
            .sum();
        let index_bytes = 4 * self.run.buckets.span.len();
        let kept = self.memory.data.try_reserve(align_up(most_bytes as u64) as usize);
        let file = if kept.is_some() { None } else { Some((self.file()?, self.file_bytes)) };
        // Only the pages that are touched count, and when writing that is about `WRITE_BYTES`.
        let room = most_bytes + index_bytes + CHECKSUM_BYTES;
        let fills_a_page = file.is_some() && room > HUGE_PAGE / 2;
        let bytes = Pages::sparse_huge(if fills_a_page { room.max(HUGE_PAGE) } else { room });
        let mut staging = Staging { seal: self.run.seal, bytes, filled: 0, written: 0, file };

        let mut ends = Vec::with_capacity(self.run.buckets.span.len());
        for bucket in self.run.buckets.span.clone() {
            self.run.packed_bytes += staging.add_bucket(buffer.extents(bucket), &layouts, self.codebook)?;
            ends.push(staging.position() as u32);
        }
        let size = staging.position();
        let index = match self.memory.indexes.try_reserve(index_bytes + size_of::<Spill>()) {
            Some(reservation) => Index::Held(ends.into(), reservation),
            None => staging.add_index(&ends),
        };
        let data = match kept {
            Some(mut reservation) => {
                let page = if room >= HUGE_PAGE { HUGE_PAGE } else { ALIGN };
                reservation.shrink_to(staging.filled.next_multiple_of(page));
                Data::Memory(Arc::new((staging.bytes, reservation)))
            }
            None => {
                staging.write(align_up(staging.filled as u64) as usize)?;
                let data = Data::File(self.file()?, self.file_bytes);
                self.file_bytes += staging.written;
                data
            }
        };
        self.run.spills.push(Spill { data, index, size });
        self.run.rows += buffer.rows();
        buffer.clear();
        Ok(())
    }

    fn file(&mut self) -> io::Result<Arc<RunFile>> {
        if self.file.is_none() {
            self.file = Some(Arc::new(RunFile::create(self.path.clone())?));
        }
        Ok(self.file.clone().expect("just made"))
    }

    /// Runs are not fsynced: one that is lost is made again.
    pub fn finish(self) -> Run {
        self.run
    }
}

impl Staging {
    fn position(&self) -> u64 {
        self.written + self.filled as u64
    }

    fn add(&mut self, bytes: &[u8]) {
        self.bytes[self.filled..][..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }

    /// Joins one bucket's extents with the same layout into blocks, and gives the size of their rows.
    fn add_bucket<'a>(
        &mut self,
        extents: impl Iterator<Item = (u32, Block<'a>)>,
        layouts: &[Vec<u8>],
        codebook: Option<&dyn Codebook>,
    ) -> io::Result<u64> {
        let (mut extents, mut packed) = (extents.peekable(), 0);
        while let Some(&(layout, first)) = extents.peek() {
            let (start, layout_bytes) = (self.filled, &layouts[layout as usize]);
            self.filled += HEADER_BYTES;
            self.add(layout_bytes);
            let rows = self.filled;
            let full = rows + BLOCK_BYTES.min(BLOCK_ROWS * first.layout.row_bytes);
            while let Some((_, block)) = extents.next_if(|(next, _)| *next == layout && self.filled < full) {
                self.add(block.rows());
            }
            packed += (self.filled - rows) as u64;
            let joined = Block { padded: &self.bytes[rows..self.filled + CHECKSUM_BYTES], ..first };
            if let Some(compressed) = codebook.and_then(|codebook| compress(joined, codebook))
                && compressed.len() < layout_bytes.len() + joined.rows().len()
            {
                self.filled = start + HEADER_BYTES;
                self.add(&compressed);
            }
            self.filled += CHECKSUM_BYTES;
            self.seal.close(&mut self.bytes[start..self.filled], first.bucket, first.stream);
            if self.filled >= WRITE_BYTES {
                self.write(align_down(self.filled as u64) as usize)?;
            }
        }
        Ok(packed)
    }

    fn add_index(&mut self, ends: &[u32]) -> Index {
        let start = self.filled;
        ends.iter().for_each(|end| self.add(&end.to_le_bytes()));
        self.add(&self.seal.checksum(&self.bytes[start..self.filled]));
        Index::Stored
    }

    /// Writes the first `bytes`, which are whole pages, if there is a file to write them to.
    fn write(&mut self, bytes: usize) -> io::Result<()> {
        let Some((file, start)) = &self.file else { return Ok(()) };
        file.direct.write(start + self.written, &self.bytes[..bytes])?;
        let rest = bytes.min(self.filled)..self.filled;
        self.bytes.copy_within(rest.clone(), 0);
        (self.filled, self.written) = (rest.len(), self.written + bytes as u64);
        Ok(())
    }
}
