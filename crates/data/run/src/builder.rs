//! Putting a run together from the spills of a [`crate::RunWriter`].
//!
//! The writer and the builder may be in different processes, since the worker serves the run and outlives the task.
//! A spill goes to the worker's [`RunMemory`] if that admits it. If not, the task writes it to the run's file itself,
//! and tells the worker where it is. If the disk is short of room too, the worker passes the spill on to the spill store.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_record::Buckets;
use tidewater_spill_store::{BlobWriter, JobFolder};
use tidewater_sys::ALIGN;
use tidewater_types::{Failure, JobId, PassId, StageId, TaskError};

use crate::block::ChecksumSeed;
use crate::file::RunFile;
use crate::memory::{OpenWriter, RunMemory, RunOwner};
use crate::run::{FileSpill, Run};

/// Receives the spills of one run, in order.
pub trait SpillSink {
    /// Asks for memory in which to keep the next spill, which is at most `bytes` long. If the answer is
    /// true, the spill's blocks follow through [`SpillSink::append`]. If not, they go to the run's file.
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError>;

    /// Takes the spill's next bytes, which may be cut anywhere. `bucket_ends` has the offset in the spill of the end
    /// of each further bucket that ends within or at the end of these bytes. Whatever follows the last bucket is ignored.
    fn append(&mut self, blocks: &[u8], bucket_ends: &[u32]) -> Result<(), TaskError>;

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError>;
}

impl<S: SpillSink + ?Sized> SpillSink for Box<S> {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        (**self).reserve_memory(bytes)
    }

    fn append(&mut self, blocks: &[u8], bucket_ends: &[u32]) -> Result<(), TaskError> {
        (**self).append(blocks, bucket_ends)
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        (**self).finish_spill(spill)
    }
}

/// Describes a spill whose bytes have all been appended or written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpillSummary {
    /// The spill's offset in the run's file, or `None` if it is kept in memory.
    pub file_offset: Option<u64>,
    /// Where each bucket's blocks end. The same index is stored after the last block.
    pub bucket_ends: Vec<u32>,
    pub rows: u64,
    /// An estimate of the memory that its rows will take in a reader's buffer.
    pub packed_bytes: u64,
}

/// Builds a [`Run`] from spills. It owns the run's file from the start, so the file is removed even if its
/// writer is killed.
pub struct RunBuilder {
    pub(crate) run: Run,
    memory: RunMemory,
    writer: Option<OpenWriter>,
    incoming: Option<IncomingSpill>,
    store: Option<Arc<JobFolder>>,
    /// A spill that is being sent to the store.
    overflowing: Option<BlobWriter>,
}

/// A spill that is being appended to the logs of the run's group.
struct IncomingSpill {
    max_bytes: u64,
    received: u64,
    /// The bucket that the next byte belongs to, and where in the spill it starts.
    bucket: u32,
    bucket_start: u64,
}

impl RunBuilder {
    pub fn new(path: PathBuf, checksum_seed: ChecksumSeed, buckets: Buckets, memory: RunMemory) -> Self {
        let file = Arc::new(RunFile::new(path));
        let run = Run {
            checksum_seed,
            buckets,
            rows: 0,
            packed_bytes: 0,
            bytes: 0,
            file,
            file_spills: Vec::new(),
            group: None,
        };
        Self { run, memory, writer: None, incoming: None, store: None, overflowing: None }
    }

    /// Lets the run overflow to the spill store.
    pub fn with_store(self, store: Option<Arc<JobFolder>>) -> Self {
        Self { store, ..self }
    }

    /// Lets the run share bucket logs with the stage's other runs, which will be read together with it.
    pub fn with_stage(self, job: JobId, stage: StageId, pass: Option<PassId>) -> Self {
        Self { writer: Some(self.memory.open_writer(RunOwner { job, stage, pass })), ..self }
    }

    /// Returns the finished run. Runs are not fsynced, because a lost run is recomputed.
    pub fn finish(self) -> Run {
        self.run
    }

    fn add_file_spill(&mut self, offset: u64, size: u64, bucket_ends: Vec<u32>) -> Result<(), TaskError> {
        self.run.file.open().map_err(|error| TaskError::Local(format!("could not open a run: {error}")))?;
        let end = offset.checked_add(size).ok_or_else(inconsistent)?;
        self.add_spill(self.run.file.clone(), offset..end, bucket_ends);
        Ok(())
    }

    pub(crate) fn add_spill(&mut self, file: Arc<RunFile>, bytes: Range<u64>, bucket_ends: Vec<u32>) {
        let reservation = self.memory.reserve_index(size_of_val(&bucket_ends[..]) + size_of::<FileSpill>());
        let index = reservation.map(|reservation| (bucket_ends.into(), reservation));
        self.run.file_spills.push(FileSpill { file, bytes, index });
    }
}

fn not_stored(error: std::io::Error) -> TaskError {
    TaskError::ObjectStoreOutage(format!("could not write to the spill store: {error}"), true)
}

fn inconsistent() -> TaskError {
    Failure::internal("a task's spill does not match its description").into()
}

impl SpillSink for RunBuilder {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        if self.incoming.is_some() || self.overflowing.is_some() {
            return Err(inconsistent());
        }
        let Run { buckets, file, group, .. } = &mut self.run;
        let current = group.as_ref().map(|(group, _)| group);
        let owner = self.writer.as_ref().map(|writer| writer.owner);
        let Some(admitted) = self.memory.admit(bytes, current, owner, &buckets.span, &file.path) else {
            let cancel = self.memory.cancellation().clone();
            let overflow = |store: &Arc<JobFolder>| {
                store.overflow(&file.path, bytes as u64, move || cancel.is_cancelled())
            };
            self.overflowing = self.store.as_ref().and_then(overflow);
            return Ok(self.overflowing.is_some());
        };
        self.store.iter().for_each(|store| admitted.set_store(store));
        group.get_or_insert_with(|| (admitted.clone(), admitted.add_run()));
        self.incoming = Some(IncomingSpill {
            max_bytes: bytes.next_multiple_of(ALIGN) as u64,
            received: 0,
            bucket: buckets.span.start,
            bucket_start: 0,
        });
        Ok(true)
    }

    fn append(&mut self, mut blocks: &[u8], bucket_ends: &[u32]) -> Result<(), TaskError> {
        if let Some(writer) = &mut self.overflowing {
            return writer.append(blocks).map_err(not_stored);
        }
        let (Some(spill), Some((group, number))) = (&mut self.incoming, &self.run.group) else {
            return Err(inconsistent());
        };
        let buckets_left = (group.buckets.end - spill.bucket) as usize;
        if spill.received + blocks.len() as u64 > spill.max_bytes || bucket_ends.len() > buckets_left {
            return Err(inconsistent());
        }
        // What follows the last of the ends is the start of the next bucket, or else the stored index.
        let ends = bucket_ends.iter().map(|&end| Some(u64::from(end))).chain([None]);
        for end in ends.take(buckets_left) {
            let bytes = match end {
                Some(end) => {
                    end.checked_sub(spill.received).and_then(|count| blocks.split_off(..count as usize))
                }
                None => Some(blocks),
            };
            let bytes = bytes.ok_or_else(inconsistent)?;
            self.memory
                .append((group, *number), spill.bucket, bytes, spill.received > spill.bucket_start)
                .map_err(|error| match error.kind() {
                    std::io::ErrorKind::ResourceBusy => not_stored(error),
                    _ => TaskError::Local(error.to_string()),
                })?;
            spill.received += bytes.len() as u64;
            if end.is_some() {
                spill.bucket += 1;
                spill.bucket_start = spill.received;
            }
        }
        self.memory.evict_ahead();
        Ok(())
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        let SpillSummary { file_offset, bucket_ends, rows, packed_bytes } = spill;
        let buckets = &self.run.buckets.span;
        if bucket_ends.len() != buckets.len() || !bucket_ends.is_sorted() {
            return Err(inconsistent());
        }
        let size = bucket_ends.last().map_or(0, |&end| u64::from(end));
        match (file_offset, self.incoming.take(), self.overflowing.take()) {
            (Some(offset), None, None) => self.add_file_spill(offset, size, bucket_ends)?,
            (None, None, Some(writer)) if writer.bytes() > size => {
                let file = RunFile::in_store(writer.finish(size).map_err(not_stored)?);
                self.add_spill(Arc::new(file), 0..size, bucket_ends)
            }
            (None, Some(incoming), None) if (incoming.bucket, incoming.received) == (buckets.end, size) => {
                self.run.group.iter().for_each(|(group, _)| self.memory.record_spill(group, size as usize))
            }
            _ => return Err(inconsistent()),
        }
        self.run.bytes += size;
        self.run.rows += rows;
        self.run.packed_bytes += packed_bytes;
        Ok(())
    }
}
