//! Spilling a full buffer to the end of a run.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tidewater_aggregate::{BATCH_ROWS, Batch, StreamId};
use tidewater_machine::{Allowance, HUGE_PAGE, Pages, align_down, align_up};
use tidewater_model::{ByteCount, Failure, TaskError};

use crate::block::{Block, CHECKSUM_BYTES, HEADER_BYTES, Seal};
use crate::partition::{Buckets, Partitioner};
use crate::run::{Data, Index, Run, RunFile, Spill};

/// A block is closed at this size, so that a reader needs little room for one.
pub(crate) const BLOCK_BYTES: usize = 32 << 10;
/// With the block that passes it, a write stays within one huge page.
const WRITE_BYTES: usize = HUGE_PAGE - 4 * BLOCK_BYTES;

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

pub struct RunWriter {
    run: Run,
    path: PathBuf,
    memory: RunMemory,
    /// Made at the first spill that does not fit in memory.
    file: Option<Arc<RunFile>>,
    file_bytes: u64,
    pub sort_by: crate::SortBy,
}

/// Some buckets of a buffer, on their way to their owner.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Parcel {
    pub buckets: std::ops::Range<u32>,
    pub ends: Vec<u32>,
    pub rows: u64,
    pub bytes: Vec<u8>,
}

impl Parcel {
    pub fn of(buffer: &Partitioner, buckets: std::ops::Range<u32>, seal: Seal) -> Self {
        let layouts = buffer.written_layouts();
        let rows = buffer.rows() * buckets.len() as u64 / buffer.buckets().span.len() as u64;
        let most = buckets
            .clone()
            .flat_map(|bucket| buffer.extents(bucket))
            .map(|(_, rows)| rows.padded.len())
            .sum::<usize>();
        let (mut bytes, mut ends) = (Vec::with_capacity(most + 256 * buckets.len()), vec![0]);
        for bucket in buckets.clone() {
            let mut extents = buffer.extents(bucket).peekable();
            while let Some(&(layout, Block { stream, .. })) = extents.peek() {
                let start = bytes.len();
                bytes.extend([0; HEADER_BYTES]);
                bytes.extend_from_slice(&layouts[layout as usize]);
                while let Some((_, rows)) =
                    extents.next_if(|(next, _)| *next == layout && bytes.len() < start + BLOCK_BYTES)
                {
                    bytes.extend_from_slice(rows.rows());
                }
                bytes.extend([0; CHECKSUM_BYTES]);
                seal.close(&mut bytes[start..], bucket, stream);
            }
            ends.push(bytes.len() as u32);
        }
        Self { buckets, ends, rows, bytes }
    }
}

/// The bytes of a spill that have been put together and not yet written.
pub(crate) struct Staging {
    pub bytes: Pages,
    pub filled: usize,
    /// Bytes of the spill that came before these.
    written: u64,
    /// With none, the whole spill stays here.
    file: Option<(Arc<RunFile>, u64)>,
}

impl RunWriter {
    pub fn new(path: PathBuf, seal: Seal, buckets: Buckets, memory: RunMemory) -> Self {
        Self {
            run: Run { seal, buckets, rows: 0, spills: Vec::new() },
            path,
            memory,
            file: None,
            file_bytes: 0,
            sort_by: Vec::new(),
        }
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
        let (seal, sort_by) = (self.run.seal, self.sort_by.clone());
        self.stage(most_bytes, buffer.rows(), |staging, bucket| match sort_by.is_empty() {
            true => staging.add_bucket(bucket, buffer.extents(bucket), &layouts, seal),
            false => crate::sorted::add_bucket(
                staging,
                &buffer.extents(bucket).collect::<Vec<_>>(),
                &layouts,
                seal,
                &sort_by,
            ),
        })?;
        buffer.clear();
        Ok(())
    }

    pub fn merge(&mut self, parcels: &[Parcel]) -> io::Result<()> {
        let (bytes, rows) =
            parcels.iter().fold((0, 0), |sum, parcel| (sum.0 + parcel.bytes.len(), sum.1 + parcel.rows));
        self.stage(bytes, rows, |staging, bucket| {
            parcels.iter().try_for_each(|parcel| {
                let ends = &parcel.ends[(bucket - parcel.buckets.start) as usize..];
                staging.add(&parcel.bytes[ends[0] as usize..ends[1] as usize]);
                staging.write_if_full()
            })
        })
    }

    pub fn add_columns(
        &mut self,
        buffer: &mut crate::Columns,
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
                self.spill_columns(buffer)?;
            }
        }
        Ok(())
    }

    pub fn spill_columns(&mut self, buffer: &mut crate::Columns) -> Result<(), TaskError> {
        let seal = self.run.seal;
        let spilled = self.stage(buffer.most_bytes() + 64, buffer.rows, |staging, bucket| {
            buffer.write_bucket(staging, bucket, seal)
        });
        buffer.clear();
        spilled.map_err(|error| TaskError::Local(error.to_string()))
    }

    fn stage(
        &mut self,
        most_bytes: usize,
        rows: u64,
        mut add_bucket: impl FnMut(&mut Staging, u32) -> io::Result<()>,
    ) -> io::Result<()> {
        let index_bytes = 4 * self.run.buckets.span.len();
        let kept = self.memory.data.try_reserve(align_up(most_bytes as u64) as usize);
        let file = if kept.is_some() { None } else { Some((self.file()?, self.file_bytes)) };
        // Only the pages that are touched count, and when writing that is about `WRITE_BYTES`.
        let room = most_bytes + index_bytes + CHECKSUM_BYTES;
        let fills_a_page = file.is_some() && room > HUGE_PAGE / 2;
        let bytes = Pages::sparse_huge(if fills_a_page { room.max(HUGE_PAGE) } else { room });
        let mut staging = Staging { bytes, filled: 0, written: 0, file };

        let mut ends = Vec::with_capacity(self.run.buckets.span.len());
        for bucket in self.run.buckets.span.clone() {
            add_bucket(&mut staging, bucket)?;
            ends.push(staging.position() as u32);
        }
        let size = staging.position();
        let index = match self.memory.indexes.try_reserve(index_bytes + size_of::<Spill>()) {
            Some(reservation) => Index::Held(ends.into(), reservation),
            None => staging.add_index(&ends, self.run.seal),
        };
        let data = match kept {
            Some(reservation) => Data::Memory(Arc::new((staging.bytes, reservation))),
            None => {
                staging.write(align_up(staging.filled as u64) as usize)?;
                let data = Data::File(self.file()?, self.file_bytes);
                self.file_bytes += staging.written;
                data
            }
        };
        self.run.spills.push(Spill { data, index, size });
        self.run.rows += rows;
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

    pub fn add_block(
        &mut self,
        bucket: u32,
        stream: StreamId,
        layout: &[u8],
        seal: Seal,
        body: impl FnOnce(&mut Self),
    ) -> io::Result<()> {
        let start = self.filled;
        self.filled += HEADER_BYTES;
        self.add(layout);
        body(self);
        self.filled += CHECKSUM_BYTES;
        seal.close(&mut self.bytes[start..self.filled], bucket, stream);
        self.write_if_full()
    }

    fn write_if_full(&mut self) -> io::Result<()> {
        if self.filled >= WRITE_BYTES { self.write(align_down(self.filled as u64) as usize) } else { Ok(()) }
    }

    #[inline]
    pub fn add(&mut self, bytes: &[u8]) {
        self.bytes[self.filled..][..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }

    /// Joins extents with the same layout into blocks.
    pub fn add_bucket<'a>(
        &mut self,
        bucket: u32,
        extents: impl Iterator<Item = (u32, Block<'a>)>,
        layouts: &[Vec<u8>],
        seal: Seal,
    ) -> io::Result<()> {
        let mut extents = extents.peekable();
        while let Some(&(layout, Block { stream, .. })) = extents.peek() {
            let start = self.filled;
            self.filled += HEADER_BYTES;
            self.add(&layouts[layout as usize]);
            let full = self.filled + BLOCK_BYTES;
            while let Some((_, rows)) = extents.next_if(|(next, _)| *next == layout && self.filled < full) {
                self.add(rows.rows());
            }
            self.filled += CHECKSUM_BYTES;
            seal.close(&mut self.bytes[start..self.filled], bucket, stream);
            if self.filled >= WRITE_BYTES {
                self.write(align_down(self.filled as u64) as usize)?;
            }
        }
        Ok(())
    }

    fn add_index(&mut self, ends: &[u32], seal: Seal) -> Index {
        let start = self.filled;
        ends.iter().for_each(|end| self.add(&end.to_le_bytes()));
        self.add(&seal.checksum(&self.bytes[start..self.filled]));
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
