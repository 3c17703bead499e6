//! Putting a run together from the spills of a [`crate::RunWriter`].
//!
//! The writer and the builder may be in different processes. A task writes its spills to the run's file
//! itself, and tells the worker, which serves the run and outlives the task, where they are.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_machine::{ALIGN, Allowance, HUGE_PAGE, Pages, Reservation};
use tidewater_model::{Failure, TaskError};

use crate::block::Seal;
use crate::partition::Buckets;
use crate::run::{Data, Index, Run, RunFile, Spill};

/// Receives the spills of one run, in order.
pub trait SpillSink {
    /// Asks for memory in which to keep the next spill, which is at most `bytes` long. If the answer is
    /// true, the spill's blocks follow through [`SpillSink::append`]. If not, they go to the run's file.
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError>;

    fn append(&mut self, blocks: &[u8]) -> Result<(), TaskError>;

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError>;
}

impl<S: SpillSink + ?Sized> SpillSink for Box<S> {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        (**self).reserve_memory(bytes)
    }

    fn append(&mut self, blocks: &[u8]) -> Result<(), TaskError> {
        (**self).append(blocks)
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        (**self).finish_spill(spill)
    }
}

/// Describes a spill whose bytes have all been appended or written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpillSummary {
    /// Where it starts in the run's file, unless it is kept in memory.
    pub file_offset: Option<u64>,
    /// Where each bucket's blocks end. The same index is stored after the last block.
    pub bucket_ends: Vec<u32>,
    pub rows: u64,
    /// What its rows take when they are packed and not compressed.
    pub packed_bytes: u64,
}

/// The memory that a worker's runs share. What does not fit stays on disk.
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

/// Owns the run's file from the start, so the file is removed even if its writer is killed.
pub struct RunBuilder {
    run: Run,
    memory: RunMemory,
    file: Arc<RunFile>,
    in_memory: Option<MemorySpill>,
}

struct MemorySpill {
    pages: Pages,
    filled: usize,
    reservation: Reservation,
}

impl RunBuilder {
    pub fn new(path: PathBuf, seal: Seal, buckets: Buckets, memory: RunMemory) -> Self {
        let run = Run { seal, buckets, rows: 0, packed_bytes: 0, spills: Vec::new() };
        Self { run, memory, file: Arc::new(RunFile::new(path)), in_memory: None }
    }

    /// Runs are not fsynced, because one that is lost is recomputed.
    pub fn finish(self) -> Run {
        self.run
    }

    fn take_data(&mut self, file_offset: Option<u64>, size: u64) -> io::Result<Option<Data>> {
        Ok(match (file_offset, self.in_memory.take()) {
            (Some(offset), None) => {
                self.file.open()?;
                Some(Data::File(self.file.clone(), offset))
            }
            (None, Some(MemorySpill { pages, filled, mut reservation })) if filled as u64 >= size => {
                let page = if pages.len() >= HUGE_PAGE { HUGE_PAGE } else { ALIGN };
                reservation.shrink_to(filled.next_multiple_of(page));
                Some(Data::Memory(Arc::new((pages, reservation))))
            }
            _ => None,
        })
    }
}

fn inconsistent() -> TaskError {
    Failure::internal("a task's spill does not match its description").into()
}

impl SpillSink for RunBuilder {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        let reservation = self.memory.data.try_reserve(bytes.next_multiple_of(ALIGN));
        self.in_memory = reservation.map(|reservation| MemorySpill {
            pages: Pages::sparse_huge(bytes),
            filled: 0,
            reservation,
        });
        Ok(self.in_memory.is_some())
    }

    fn append(&mut self, blocks: &[u8]) -> Result<(), TaskError> {
        let spill = self.in_memory.as_mut().ok_or_else(inconsistent)?;
        let end = spill.filled + blocks.len();
        spill.pages.get_mut(spill.filled..end).ok_or_else(inconsistent)?.copy_from_slice(blocks);
        spill.filled = end;
        Ok(())
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        let SpillSummary { file_offset, bucket_ends, rows, packed_bytes } = spill;
        if bucket_ends.len() != self.run.buckets.span.len() || !bucket_ends.is_sorted() {
            return Err(inconsistent());
        }
        let size = bucket_ends.last().map_or(0, |&end| u64::from(end));
        let data = self.take_data(file_offset, size);
        let data = data.map_err(|error| TaskError::Local(format!("could not open a run: {error}")))?;
        let index = match self.memory.indexes.try_reserve(size_of_val(&bucket_ends[..]) + size_of::<Spill>())
        {
            Some(reservation) => Index::Held(bucket_ends.into(), reservation),
            None => Index::Stored,
        };
        self.run.spills.push(Spill { data: data.ok_or_else(inconsistent)?, index, size });
        self.run.rows += rows;
        self.run.packed_bytes += packed_bytes;
        Ok(())
    }
}
