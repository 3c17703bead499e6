//! Hash partitioning: sorts records into buckets in one pass, without comparisons.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_types::TaskError;

use crate::encode::RowEncoder;
use crate::forward::RowForwarder;
use crate::scatter::scatter;
use crate::words::{self, WordEncoder};
use crate::{BucketBuffer, Codebook, ColumnarBatch, RecordKindId, RowBlock, all_rows_where};

/// Some consecutive buckets of a hash space that is cut into `of` equal ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buckets {
    pub span: Range<u32>,
    pub of: u32,
}

impl Buckets {
    pub fn all(of: u32) -> Self {
        Self { span: 0..of, of }
    }

    /// The same part of the hash space, with each bucket cut into `count` equal ones.
    pub fn subdivided(&self, count: u32) -> Self {
        Self { span: self.span.start * count..self.span.end * count, of: self.of * count }
    }

    /// The bucket that a hash falls in. Cutting each bucket into equal parts moves no boundary.
    #[inline(always)]
    pub fn bucket_of(&self, hash: u64) -> u32 {
        (((hash >> 32) * u64::from(self.of)) >> 32) as u32
    }

    /// The least hash that falls in this bucket.
    pub fn min_hash(&self, bucket: u32) -> u64 {
        (u64::from(bucket) << 32).div_ceil(self.of.into()) << 32
    }
}

/// A function that takes all the rows of a full buffer. The buffer is cleared afterwards.
pub type SpillFn<'a> = &'a mut dyn FnMut(&BucketBuffer) -> Result<(), TaskError>;

/// Encodes each record straight into its bucket of a buffer.
pub struct HashPartitioner {
    encoder: RowEncoder,
    words: WordEncoder,
    pub buffer: BucketBuffer,
    padded: Vec<u8>,
    targets: Vec<u32>,
}

impl HashPartitioner {
    pub fn new(buckets: Buckets, memory: usize, codebook: Codebook) -> Self {
        let encoder = RowEncoder::new(codebook, buckets.of, buckets.span.len());
        Self {
            encoder,
            words: WordEncoder::default(),
            buffer: BucketBuffer::new(buckets, memory),
            padded: Vec::new(),
            targets: Vec::new(),
        }
    }

    pub fn codebook(&self) -> &Codebook {
        self.encoder.codebook()
    }

    /// Fits new layouts to the next records. A layout only widens, which is wasteful if they are quite unlike the earlier ones.
    pub fn forget_layouts(&mut self) {
        self.encoder.forget_layouts();
    }

    /// Clears the buffer, and changes its buckets.
    pub fn reset(&mut self, buckets: Buckets) {
        self.encoder.set_buckets(buckets.of, buckets.span.len());
        self.buffer.reset(buckets);
    }

    /// Adds records, each to the bucket of its hash. If their kind has a preset, the hashes must be those of
    /// [`Preset::hash`](crate::Preset::hash), since they may be stored in the place of a vector.
    pub fn push(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        spill: SpillFn,
    ) -> Result<(), TaskError> {
        if batch.rows == 0 {
            return Ok(());
        }
        if self.encoder.word_layout(kind, batch).is_some() {
            return self.push_chosen(kind, batch, hashes, &vec![true; batch.rows], spill);
        }
        self.encoder.encode(kind, batch, hashes, &mut |rows| {
            scatter(&rows, &mut self.buffer, &mut self.targets, spill)
        })
    }

    /// Like [`Self::push`] for some of a batch's records. Rows of words are encoded without a copy of the batch.
    pub fn push_chosen(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        is_chosen: &[bool],
        spill: SpillFn,
    ) -> Result<(), TaskError> {
        let take =
            |rows: &[u32]| (batch.take(rows), Vec::from_iter(rows.iter().map(|&row| hashes[row as usize])));
        let Some(layout) = self.encoder.word_layout(kind, batch) else {
            let (batch, hashes) = take(&all_rows_where(is_chosen, |is_chosen| is_chosen));
            return self.push(kind, &batch, &hashes, spill);
        };
        let exceptions =
            self.words.push((kind, layout), (batch, hashes), is_chosen, &mut self.buffer, spill)?;
        if exceptions.is_empty() {
            return Ok(());
        }
        let (batch, hashes) = take(&exceptions);
        self.encoder.encode_fitted(kind, &batch, &hashes, &mut |rows| {
            scatter(&rows, &mut self.buffer, &mut self.targets, spill)
        })
    }

    /// Adds the rows of a block without decoding them. Returns false, having added none, unless the block is in the
    /// layout of a preset.
    pub fn forward(&mut self, block: RowBlock, spill: SpillFn) -> Result<bool, TaskError> {
        let Some(target) = self.encoder.layout_for(&block) else { return Ok(false) };
        if target.has_words() {
            return words::forward(block, target, &mut self.buffer, spill).map(|()| true);
        }
        let mut source = RowForwarder::new(block, target, self.buffer.buckets().clone(), &mut self.padded);
        let rows = block.rows.len() / block.layout.max_row_bytes() + 1;
        self.buffer.fill(block.kind, target, rows, &mut source, spill)?;
        Ok(true)
    }
}
