//! Spilling a full buffer to the end of a run.

use std::borrow::Cow;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use tidewater_record::{
    BATCH_ROWS, BlockCodec, BucketBuffer, Buckets, ColumnarBatch, HashPartitioner, RecordKindId, RowBlock,
    all_rows_where,
};
use tidewater_sys::{ALIGN, DirectFile, HUGE_PAGE, PageBuffer, align_down, align_up};
use tidewater_types::{Pass, TaskError};

use crate::block::{CHECKSUM_BYTES, ChecksumSeed, HEADER_BYTES};
use crate::builder::{RunBuilder, SpillSink, SpillSummary};
use crate::memory::RunMemory;
use crate::run::Run;

/// A block is closed at this size, so that it stays in the processor's cache and a reader needs little room.
const BLOCK_BYTES: usize = 64 << 10;
/// Rows of words take about half of this once they are packed, and each doubling of their block saves a bit of each.
const WORD_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;
/// Blocks are written out at this size. Even with the block that exceeds it, a write fits in one huge page.
const WRITE_BYTES: usize = HUGE_PAGE - WORD_BLOCK_BYTES - BLOCK_BYTES;

/// Which blocks a writer turns into the dense form of a [`BlockCodec`]. That costs time at both ends.
#[derive(Clone, Copy)]
enum SortedBlocks {
    /// A task that reads its own run back can then tell from its size what fits the buffer.
    None,
    OfWords,
    All,
}

/// Turns a [`HashPartitioner`]'s records into blocks, and writes them to the run's file or gives them to the sink.
pub struct RunWriter<S> {
    checksum_seed: ChecksumSeed,
    output: SpillOutput<S>,
    /// How many of the buffer's buckets make one bucket of the run.
    sub_buckets: u32,
    codec: BlockCodec,
    sorted: SortedBlocks,
    pass: Option<Arc<Pass>>,
    has_spilled: bool,
}

struct SpillOutput<S> {
    sink: S,
    path: PathBuf,
    /// The file is created at the first spill that does not fit in memory.
    file: Option<DirectFile>,
    file_bytes: u64,
}

/// The bytes of a spill that have been assembled, but not yet sent to the sink or the file.
struct SpillStaging<'s, S> {
    checksum_seed: ChecksumSeed,
    bytes: PageBuffer,
    filled: usize,
    /// They are sent when this many are filled.
    write_bytes: usize,
    /// Bytes of the spill that came before these.
    written: u64,
    /// Where each finished bucket ends, and how many of those the sink has been told of.
    bucket_ends: Vec<u32>,
    reported_ends: usize,
    output: &'s mut SpillOutput<S>,
    is_in_memory: bool,
}

impl<S: SpillSink> RunWriter<S> {
    pub fn new(path: PathBuf, checksum_seed: ChecksumSeed, sink: S) -> Self {
        Self {
            checksum_seed,
            output: SpillOutput { sink, path, file: None, file_bytes: 0 },
            sub_buckets: 1,
            codec: BlockCodec::default(),
            sorted: SortedBlocks::None,
            pass: None,
            has_spilled: false,
        }
    }

    /// Configures the writer for a buffer whose buckets are this many times finer than the run's. Each block
    /// then names its sub-bucket, but the run's index lists only whole buckets, and so stays small.
    pub fn with_sub_buckets(self, sub_buckets: u32) -> Self {
        Self { sub_buckets, ..self }
    }

    /// Sorts and packs the blocks of rows of words, and optionally all others, which saves about ten bits of each of their rows.
    pub fn with_sorted_blocks(self, sorts_all: bool) -> Self {
        Self { sorted: if sorts_all { SortedBlocks::All } else { SortedBlocks::OfWords }, ..self }
    }

    pub fn with_pass(self, pass: Option<Arc<Pass>>) -> Self {
        Self { pass, ..self }
    }

    /// Returns whether each hash belongs to the run's pass, if it has one.
    pub fn are_in_pass(&self, hashes: &[u64]) -> Option<Vec<bool>> {
        let pass = self.pass.as_deref()?;
        let ranges = Buckets::all(pass.all_ranges);
        Some(hashes.iter().map(|&hash| pass.keeps(ranges.bucket_of(hash))).collect())
    }

    /// Returns the records that belong to the run's pass, and removes the others' hashes.
    pub fn select<'a>(&self, batch: &'a ColumnarBatch, hashes: &mut Vec<u64>) -> Cow<'a, ColumnarBatch> {
        let Some(is_kept) = self.are_in_pass(hashes) else { return Cow::Borrowed(batch) };
        let rows = all_rows_where(&is_kept, |is_kept| is_kept);
        *hashes = rows.iter().map(|&row| hashes[row as usize]).collect();
        Cow::Owned(batch.take(&rows))
    }

    /// Returns how many bytes have been written to the run's file.
    pub fn file_bytes(&self) -> u64 {
        self.output.file_bytes
    }

    pub fn has_spilled(&self) -> bool {
        self.has_spilled
    }

    /// Adds records to the buffer, each in the bucket of its hash, and spills whenever it fills.
    pub fn add(
        &mut self,
        partitioner: &mut HashPartitioner,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
    ) -> Result<(), TaskError> {
        let mut steps = batch.chunks(BATCH_ROWS).zip(hashes.chunks(BATCH_ROWS));
        steps.try_for_each(|(step, hashes)| {
            partitioner.push(kind, &step, hashes, &mut |full| self.write(full))
        })
    }

    /// As [`Self::add`], for those of the chosen records that belong to the run's pass.
    pub fn add_chosen(
        &mut self,
        partitioner: &mut HashPartitioner,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        is_chosen: &[bool],
    ) -> Result<(), TaskError> {
        let mut is_kept = self.are_in_pass(hashes);
        is_kept.iter_mut().flatten().zip(is_chosen).for_each(|(is_kept, is_chosen)| *is_kept &= is_chosen);
        partitioner.push_chosen(kind, batch, hashes, is_kept.as_deref().unwrap_or(is_chosen), &mut |full| {
            self.write(full)
        })
    }

    /// As [`HashPartitioner::forward`], spilling whenever the buffer fills.
    pub fn forward(&mut self, partitioner: &mut HashPartitioner, block: RowBlock) -> Result<bool, TaskError> {
        partitioner.forward(block, &mut |full| self.write(full))
    }

    /// Moves everything in the buffer to the run.
    pub fn spill(&mut self, partitioner: &mut HashPartitioner) -> Result<(), TaskError> {
        self.write(&partitioner.buffer)?;
        partitioner.buffer.clear();
        Ok(())
    }

    fn write(&mut self, buffer: &BucketBuffer) -> Result<(), TaskError> {
        let sizes = buffer.block_sizes();
        if sizes.count == 0 {
            return Ok(());
        }
        let all_extents = sizes.bytes + sizes.count * (HEADER_BYTES + CHECKSUM_BYTES);
        let largest_extent = sizes.largest + HEADER_BYTES + CHECKSUM_BYTES;
        let buckets = buffer.buckets().span.clone();
        let index_bytes = size_of::<u32>() * (buckets.len() / self.sub_buckets as usize) + CHECKSUM_BYTES;
        let max_bytes = all_extents + index_bytes;

        let is_in_memory = self.output.sink.reserve_memory(max_bytes)?;
        let file_offset = (!is_in_memory).then_some(self.output.file_bytes);
        // Long records make the writes start earlier, so that staging several takes no more memory than staging one.
        let write_bytes =
            (WRITE_BYTES + BLOCK_BYTES).saturating_sub(largest_extent).clamp(BLOCK_BYTES, WRITE_BYTES);
        // The last block before a write starts under `write_bytes`, and ends with an extent of any size.
        let room = max_bytes.min(write_bytes + WORD_BLOCK_BYTES + largest_extent + index_bytes);
        let bytes = PageBuffer::huge(if room > HUGE_PAGE / 2 { room.max(HUGE_PAGE) } else { room });
        let output = &mut self.output;
        let mut staging = SpillStaging {
            checksum_seed: self.checksum_seed,
            bytes,
            filled: 0,
            write_bytes,
            written: 0,
            bucket_ends: Vec::new(),
            reported_ends: 0,
            output,
            is_in_memory,
        };

        for bucket in buckets {
            staging.add_bucket(buffer.blocks(bucket), &mut self.codec, self.sorted)?;
            if (bucket + 1).is_multiple_of(self.sub_buckets) {
                staging.bucket_ends.push(staging.position() as u32);
            }
        }
        let bucket_ends = staging.finish()?;
        self.output.sink.finish_spill(SpillSummary {
            file_offset,
            bucket_ends,
            rows: buffer.rows(),
            packed_bytes: buffer.mixed_bytes(),
        })?;
        self.has_spilled = true;
        Ok(())
    }

    pub fn into_sink(self) -> S {
        self.output.sink
    }
}

impl RunWriter<RunBuilder> {
    /// A writer for a run that is read in the same process.
    pub fn local(path: PathBuf, checksum_seed: ChecksumSeed, buckets: Buckets, memory: RunMemory) -> Self {
        Self::new(path.clone(), checksum_seed, RunBuilder::new(path, checksum_seed, buckets, memory))
    }

    pub fn finish(self) -> Run {
        self.into_sink().finish()
    }
}

impl<S> SpillOutput<S> {
    fn append_to_file(&mut self, pages: &[u8]) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(DirectFile::create(&self.path)?),
        };
        file.write_temporary(self.file_bytes, pages)?;
        self.file_bytes += pages.len() as u64;
        Ok(())
    }
}

impl<S: SpillSink> SpillStaging<'_, S> {
    fn position(&self) -> u64 {
        self.written + self.filled as u64
    }

    fn add(&mut self, bytes: &[u8]) {
        self.bytes[self.filled..][..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }

    /// Joins one bucket's extents into blocks.
    fn add_bucket<'a>(
        &mut self,
        extents: impl Iterator<Item = RowBlock<'a>>,
        codec: &mut BlockCodec,
        sorted: SortedBlocks,
    ) -> Result<(), TaskError> {
        let mut extents = extents.peekable();
        while let Some(first) = extents.next() {
            let start = self.filled;
            self.filled += HEADER_BYTES;
            self.add(first.layout.serialized());
            let first_row = self.filled;
            self.add(first.rows);
            let belongs = |next: &RowBlock| next.kind == first.kind && Rc::ptr_eq(next.layout, first.layout);
            let block_bytes = if first.layout.has_words() { WORD_BLOCK_BYTES } else { BLOCK_BYTES };
            while let Some(next) = extents.next_if(|next| self.filled - start < block_bytes && belongs(next))
            {
                self.add(next.rows);
            }
            let sorts = match sorted {
                SortedBlocks::None => false,
                SortedBlocks::OfWords => first.layout.has_words(),
                SortedBlocks::All => true,
            };
            let sorted =
                if sorts { codec.pack(first.layout, &self.bytes[first_row..self.filled]) } else { None };
            if let Some(sorted) = sorted {
                self.filled = first_row;
                self.add(sorted);
            }
            self.filled += CHECKSUM_BYTES;
            let block = &mut self.bytes[start..self.filled];
            self.checksum_seed.finish_block(block, first.bucket, first.kind, sorted.is_some());
            if self.filled >= self.write_bytes {
                self.write(align_down(self.filled as u64) as usize)?;
            }
        }
        Ok(())
    }

    /// Adds the index after the last block, and passes on all that is left. Returns the index.
    fn finish(mut self) -> Result<Vec<u32>, TaskError> {
        let start = self.filled;
        for bucket in 0..self.bucket_ends.len() {
            self.add(&self.bucket_ends[bucket].to_le_bytes());
        }
        self.add(&self.checksum_seed.checksum(&self.bytes[start..self.filled]));
        let end = align_up(self.filled as u64) as usize;
        self.bytes[self.filled..end].fill(0);
        self.write(end).map(|()| self.bucket_ends)
    }

    /// Sends the first `bytes`, which must be whole pages, to the sink or the file.
    fn write(&mut self, bytes: usize) -> Result<(), TaskError> {
        debug_assert!(bytes.is_multiple_of(ALIGN));
        let pages = &self.bytes[..bytes];
        if self.is_in_memory {
            let appended =
                self.bucket_ends.partition_point(|&end| u64::from(end) <= self.written + bytes as u64);
            self.output.sink.append(pages, &self.bucket_ends[self.reported_ends..appended])?;
            self.reported_ends = appended;
        } else if let Err(error) = self.output.append_to_file(pages) {
            return Err(TaskError::Local(format!("could not write {}: {error}", self.output.path.display())));
        }
        let rest = bytes.min(self.filled)..self.filled;
        self.bytes.copy_within(rest.clone(), 0);
        self.filled = rest.len();
        self.written += bytes as u64;
        Ok(())
    }
}
