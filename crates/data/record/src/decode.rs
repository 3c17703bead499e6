//! Decodes rows into column vectors, and collects the rows of many blocks into one batch.

use std::rc::Rc;

use tidewater_types::TaskError;

use crate::chunk::RowChunk;
use crate::layout::{FieldEncoding, FrameOfReference, mask};
use crate::{
    BatchSink, ColumnVector, ColumnarBatch, CorruptBlock, Permutation, RecordKindId, RowBlock, RowLayout,
    copy_string,
};

/// Each chunk looks at all the blocks that it may be loaded from, so they are limited.
const MAX_ALIKE_BLOCKS: usize = 16;
const MIXED_VECTOR: CorruptBlock = CorruptBlock("a vector holds both words and strings");

/// Collects decoded rows of one kind, up to a limit. A vector that is a constant or an alias in every block stays
/// one.
pub struct RowDecoder {
    vectors: Vec<VectorBuilder>,
    rows: usize,
    string_bytes: usize,
    max_rows: usize,
    /// A limit on the batch's words, and again on its strings.
    max_bytes: usize,
    kind: RecordKindId,
    chunk: RowChunk,
    /// The vectors that the current block appends values to.
    growing: Vec<usize>,
    numbers: Vec<u64>,
    /// Where the next string of each of the chunk's rows starts.
    string_starts: Vec<usize>,
}

enum VectorBuilder {
    Constant(i64),
    Alias(usize),
    Words(Vec<u64>),
    /// The offsets start with a zero, as Arrow's do.
    Bytes {
        offsets: Vec<i32>,
        bytes: Vec<u8>,
    },
}

impl RowDecoder {
    pub fn new(max_rows: usize, max_bytes: usize) -> Self {
        Self {
            vectors: Vec::new(),
            rows: 0,
            string_bytes: 0,
            max_rows,
            max_bytes,
            kind: RecordKindId(0),
            chunk: RowChunk::default(),
            growing: Vec::new(),
            numbers: Vec::new(),
            string_starts: Vec::new(),
        }
    }

    /// Gathers a block of any kind, and emits each batch that is full or whose kind has ended.
    pub fn feed(&mut self, mut block: RowBlock, emit: BatchSink) -> Result<(), TaskError> {
        if block.kind != self.kind {
            self.flush(emit)?;
            self.kind = block.kind;
        }
        loop {
            self.gather(&mut block)?;
            if block.is_empty() {
                return Ok(());
            }
            self.flush(emit)?;
        }
    }

    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        self.take().map_or(Ok(()), |batch| emit(self.kind, batch))
    }

    /// Moves rows from the front of `block`, until it is empty or the batch is full.
    pub fn gather(&mut self, block: &mut RowBlock) -> Result<(), CorruptBlock> {
        self.gather_alike(std::slice::from_mut(block))
    }

    /// Moves rows from some blocks, in no particular order. Returns false if the batch is full before they are all empty.
    pub fn gather_all(&mut self, blocks: &mut [RowBlock]) -> Result<bool, CorruptBlock> {
        let are_alike = |a: &RowBlock, b: &RowBlock| {
            Rc::ptr_eq(a.layout, b.layout) && a.bucket == b.bucket && !a.layout.has_strings()
        };
        for alike in blocks.chunk_by_mut(are_alike).flat_map(|alike| alike.chunks_mut(MAX_ALIKE_BLOCKS)) {
            self.gather_alike(alike)?;
        }
        Ok(blocks.iter().all(RowBlock::is_empty))
    }

    /// The blocks share their layout and their bucket. If they have strings, there is only one.
    fn gather_alike(&mut self, blocks: &mut [RowBlock]) -> Result<(), CorruptBlock> {
        let layout = &**blocks[0].layout;
        let full = (self.max_bytes / (8 * layout.body.used_vectors.max(1))).clamp(1, self.max_rows);
        let mut is_first = true;
        while !blocks.iter().all(RowBlock::is_empty) && self.rows < full && self.string_bytes < self.max_bytes
        {
            if std::mem::take(&mut is_first) {
                self.set_layout(layout)?;
            }
            let whole = blocks[0];
            if layout.has_strings() {
                let room = self.max_bytes - self.string_bytes;
                self.string_bytes += self.chunk.load_with_strings(
                    &mut blocks[0],
                    full - self.rows,
                    room,
                    &mut self.string_starts,
                )?;
            } else {
                self.chunk.load(blocks, full - self.rows)?;
            }
            self.append_chunk(&whole, full)?;
            self.rows += self.chunk.rows;
        }
        Ok(())
    }

    /// Finds the vectors that a layout's rows append values to. A sum of doubles has many that stay constant.
    fn set_layout(&mut self, layout: &RowLayout) -> Result<(), CorruptBlock> {
        let fields = &layout.body.fields;
        if self.rows == 0 {
            self.vectors.clear();
            self.vectors.extend(fields.iter().map(|(field, _)| VectorBuilder::starting_with(*field)));
        } else if self.vectors.len() != fields.len() {
            return Err(CorruptBlock("blocks of one kind differ in their vectors"));
        }
        let is_growing = |&vector: &usize| match (fields[vector].0, &self.vectors[vector]) {
            (FieldEncoding::Constant(word), VectorBuilder::Constant(held)) => word != *held,
            (FieldEncoding::Alias(alias), VectorBuilder::Alias(held)) => alias != *held,
            _ => true,
        };
        self.growing.clear();
        self.growing.extend((0..fields.len()).filter(is_growing));
        Ok(())
    }

    /// Appends the chunk's rows, which came from the front of `block`, to vectors that will reach `full` rows.
    fn append_chunk(&mut self, block: &RowBlock, full: usize) -> Result<(), CorruptBlock> {
        for index in 0..self.growing.len() {
            let vector = self.growing[index];
            if let (FieldEncoding::Length(_), _) | (FieldEncoding::ZERO, VectorBuilder::Bytes { .. }) =
                (block.layout.body.fields[vector].0, &self.vectors[vector])
            {
                self.append_strings(vector, block, full)?;
                continue;
            }
            let mut words = self.take_words(vector, full)?;
            self.append_words(vector, block, &mut words)?;
            self.vectors[vector] = VectorBuilder::Words(words);
        }
        Ok(())
    }

    /// Takes the words collected so far for a vector, with room for `full` rows, expanding a constant or an alias.
    fn take_words(&mut self, vector: usize, full: usize) -> Result<Vec<u64>, CorruptBlock> {
        let mut source = vector;
        while let VectorBuilder::Alias(alias) = self.vectors[source] {
            source = alias;
        }
        let mut words = match &mut self.vectors[vector] {
            VectorBuilder::Words(words) => std::mem::take(words),
            _ => Vec::new(),
        };
        words.reserve_exact(full - words.len());
        match &self.vectors[source] {
            VectorBuilder::Words(_) if source == vector => {}
            VectorBuilder::Words(others) => words.extend_from_slice(&others[..self.rows]),
            VectorBuilder::Constant(word) => words.resize(self.rows, *word as u64),
            _ => return Err(MIXED_VECTOR),
        }
        Ok(words)
    }

    fn append_words(
        &mut self,
        vector: usize,
        block: &RowBlock,
        words: &mut Vec<u64>,
    ) -> Result<(), CorruptBlock> {
        let Self { chunk, numbers, .. } = self;
        let layout = &**block.layout;
        let (field, at) = layout.body.fields[vector];
        let at = layout.body_start + at;
        match field {
            FieldEncoding::Constant(word) => words.resize(self.rows + chunk.rows, word as u64),
            FieldEncoding::Alias(alias) => match &self.vectors[alias] {
                VectorBuilder::Words(others) => words.extend_from_slice(&others[self.rows..]),
                VectorBuilder::Constant(word) => words.resize(self.rows + chunk.rows, *word as u64),
                _ => return Err(MIXED_VECTOR),
            },
            FieldEncoding::Fixed(frame) => append_fixed(chunk, at, frame, words),
            FieldEncoding::Windowed(frame, low_bits) => {
                let (window, window_at) = layout.window_of(vector);
                let mask = mask(window.width.into());
                let base = frame.early_base().wrapping_add(window.start << low_bits);
                let word = move |head: u64, low: u64| {
                    ((head >> window_at & mask) << low_bits | low).wrapping_add(base)
                };
                chunk.get(at, low_bits.into(), words, word);
                frame.scale(&mut words[self.rows..]);
            }
            FieldEncoding::VariableWidth(frame, [a, b, c]) => {
                chunk.get_classed([a, b, c, frame.width], frame.early_base(), words);
                frame.scale(&mut words[self.rows..]);
            }
            FieldEncoding::Hashed(frame) => append_hashed(chunk, block, at, frame, words, numbers),
            FieldEncoding::Length(_) => unreachable!("a vector holds words or strings, never both"),
        }
        Ok(())
    }

    fn append_strings(&mut self, vector: usize, block: &RowBlock, full: usize) -> Result<(), CorruptBlock> {
        if let VectorBuilder::Constant(0) = self.vectors[vector] {
            let mut offsets = Vec::with_capacity(1 + full);
            offsets.resize(1 + self.rows, 0);
            self.vectors[vector] = VectorBuilder::Bytes { offsets, bytes: Vec::new() };
        }
        let VectorBuilder::Bytes { offsets, bytes } = &mut self.vectors[vector] else {
            return Err(MIXED_VECTOR);
        };
        let (FieldEncoding::Length(width), at) = block.layout.body.fields[vector] else {
            offsets.resize(offsets.len() + self.chunk.rows, bytes.len() as i32);
            return Ok(());
        };
        self.numbers.clear();
        self.chunk.get(at, width.into(), &mut self.numbers, |_, length| length);
        let first = offsets.len() - 1;
        let mut end = bytes.len();
        offsets.extend(self.numbers.iter().map(|&length| {
            end += length as usize;
            end as i32
        }));
        bytes.resize(end, 0);
        // A row's strings are in the order of their vectors, so each vector advances every row's offset.
        for (ends, start) in offsets[first..].windows(2).zip(&mut self.string_starts) {
            let string = &mut bytes[ends[0] as usize..ends[1] as usize];
            copy_string(&block.rows[*start..][..string.len()], string);
            *start += string.len();
        }
        Ok(())
    }

    /// The rows gathered so far, if there are any.
    pub fn take(&mut self) -> Option<ColumnarBatch> {
        let rows = std::mem::take(&mut self.rows);
        self.string_bytes = 0;
        let mut vectors: Vec<ColumnVector> = Vec::with_capacity(self.vectors.len());
        for vector in self.vectors.drain(..) {
            vectors.push(match vector {
                VectorBuilder::Constant(word) => ColumnVector::Constant(word),
                VectorBuilder::Alias(alias) => vectors[alias].clone(),
                VectorBuilder::Words(words) => ColumnVector::from_bits(words),
                VectorBuilder::Bytes { offsets, bytes } => ColumnVector::from_offsets(offsets, bytes),
            });
        }
        (rows > 0).then_some(ColumnarBatch { rows, vectors })
    }
}

impl VectorBuilder {
    fn starting_with(field: FieldEncoding) -> Self {
        match field {
            FieldEncoding::Constant(word) => Self::Constant(word),
            FieldEncoding::Alias(alias) => Self::Alias(alias),
            FieldEncoding::Length(_) => Self::Constant(0),
            _ => Self::Words(Vec::new()),
        }
    }
}

fn append_fixed(chunk: &RowChunk, at: usize, frame: FrameOfReference, words: &mut Vec<u64>) {
    let filled = words.len();
    let base = frame.early_base();
    chunk.get(at, frame.width.into(), words, move |_, number| number.wrapping_add(base));
    frame.scale(&mut words[filled..]);
}

/// Inverts [`Preset::hash`](crate::Preset::hash). `sums` is scratch space.
fn append_hashed(
    chunk: &RowChunk,
    block: &RowBlock,
    at: usize,
    frame: FrameOfReference,
    words: &mut Vec<u64>,
    sums: &mut Vec<u64>,
) {
    let layout = &**block.layout;
    let preset = layout.preset.as_ref().expect("a layout with such a field has a preset");
    let routing = &layout.body.fields[preset.routing.clone()];
    let is_alone = routing.iter().filter(|(field, _)| *field != FieldEncoding::ZERO).count() == 1;
    let upper = layout.upper_hash(block.bucket);
    let permutation = Permutation::new(preset.seed, frame.width);
    let lower_bits = FieldEncoding::Hashed(frame).fixed_width();
    let base = if is_alone { frame.early_base() } else { 0 };
    let filled = words.len();
    chunk.get(at, lower_bits, words, move |head, lower| {
        permutation.invert(u64::from(upper(head)) << lower_bits | lower).wrapping_add(base)
    });
    if !is_alone {
        let decode = |&(field, at): &(FieldEncoding, usize)| match field {
            FieldEncoding::Constant(word) => ColumnVector::Constant(word),
            FieldEncoding::Fixed(frame) => {
                let mut words = Vec::new();
                append_fixed(chunk, layout.body_start + at, frame, &mut words);
                ColumnVector::from_bits(words)
            }
            _ => ColumnVector::ZERO,
        };
        preset.sum_other_terms(&Vec::from_iter(routing.iter().map(decode)), chunk.rows, sums);
        let (base, mask) = (frame.early_base(), mask(frame.width.into()));
        for (word, sum) in words[filled..].iter_mut().zip(&*sums) {
            *word = (word.wrapping_sub(sum >> (64 - frame.width)) & mask).wrapping_add(base);
        }
    }
    frame.scale(&mut words[filled..]);
}
