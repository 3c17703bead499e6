//! Rows of whole words, which is how the buffers of a compact shuffle hold a preset's records.
//!
//! ```text
//! row = hash, word, word, ...     every field has its frame's full width, and lies within one word
//! ```
//!
//! All rows have one length, so a row is found, moved or sorted without looking at the rows before it. They are made
//! short only when they leave the buffer, as a [block of columns](crate::columns).

use std::ops::Range;
use std::rc::Rc;

use tidewater_sys::{prefetch, vectorized};
use tidewater_types::TaskError;

use crate::buffer::{Cursor, RowSource, SpaceRequest};
use crate::chunk::{TRUNCATED, word};
use crate::encode::words as words_of;
use crate::layout::{BodyLayout, CLASSES, FieldEncoding, HASH_HALF_BITS, mask};
use crate::scatter::WRONG_RANGE;
use crate::{
    BucketBuffer, Buckets, ColumnVector, ColumnarBatch, CorruptBlock, RecordKindId, RowBlock, RowLayout,
    SpillFn, all_rows_where,
};

/// A preset with longer rows keeps rows of bits.
const MAX_ROW_WORDS: usize = 32;
/// A row's variable-width fields are read with one load, which may start at any bit of a byte.
const MAX_CODE_BITS: usize = 56;
/// The words of this many rows stay in the L1 cache.
const STEP_ROWS: usize = 512;
/// Keeps the columns from falling in the same sets of the cache.
const COLUMN_GAP: usize = 8;
const WRITE_AHEAD_BYTES: usize = 128;
/// A sorted block is copied a run at a time if it has this many rows for each bucket.
const MIN_RUN_ROWS: usize = 16;
const ANY_WORDS: usize = 0;

/// The place of a field in a row.
#[derive(Clone, Copy, Debug)]
pub struct WordField {
    pub word: usize,
    pub shift: u32,
    pub width: u32,
}

/// The fields of a preset's rows, by how a block stores them.
#[derive(Debug)]
pub struct WordLayout {
    pub row_words: usize,
    /// The low bits of the hash that are always zero.
    pub unused_hash_bits: u32,
    pub fixed: Vec<WordField>,
    /// The fields with width classes, in groups of at most [`MAX_CODE_BITS`].
    pub classed: Vec<Vec<(WordField, [u8; CLASSES])>>,
}

/// Turns a hash into a row's first word, and back. That word starts with the upper half, as every preset's head does.
#[inline(always)]
pub fn swap_halves(word: u64) -> u64 {
    word.rotate_left(HASH_HALF_BITS as u32)
}

impl WordLayout {
    /// Places a preset's fields in words. Also returns the same places as an ordinary body, which any decoder can read.
    pub fn new(preset: &BodyLayout) -> Option<(Self, BodyLayout)> {
        use FieldEncoding::{Fixed, Hashed, VariableWidth, Windowed};
        let at_full_width = |&(field, _): &(FieldEncoding, usize)| match field {
            VariableWidth(frame, _) | Windowed(frame, _) => Fixed(frame),
            field => field,
        };
        let mut body = BodyLayout::new(&Vec::from_iter(preset.fields.iter().map(at_full_width)))?;
        let mut layout = Self { row_words: 0, unused_hash_bits: 0, fixed: Vec::new(), classed: Vec::new() };
        let mut used_bits = vec![u64::BITS];
        for ((field, at), (original, _)) in body.fields.iter_mut().zip(&preset.fields) {
            if let Hashed(frame) = field {
                layout.unused_hash_bits = u64::BITS - u32::from(frame.width);
                *at = layout.unused_hash_bits as usize;
            } else if let Fixed(frame) = field {
                let width = u32::from(frame.width);
                let word =
                    used_bits.iter().position(|used| used + width <= u64::BITS).unwrap_or(used_bits.len());
                used_bits.resize(used_bits.len().max(word + 1), 0);
                (used_bits.len() <= MAX_ROW_WORDS).then_some(())?;
                *at = 64 * word + used_bits[word] as usize - HASH_HALF_BITS;
                layout.add(WordField { word, shift: used_bits[word], width }, original.class_widths());
                used_bits[word] += width;
            }
        }
        layout.row_words = used_bits.len();
        body.fixed_bits = 64 * layout.row_words - HASH_HALF_BITS;
        body.max_bits = body.fixed_bits;
        Some((layout, body))
    }

    fn add(&mut self, field: WordField, classes: Option<[u8; CLASSES]>) {
        let Some(classes) = classes.filter(|_| field.width as usize <= MAX_CODE_BITS) else {
            return self.fixed.push(field);
        };
        let has_room = |group: &&mut Vec<(WordField, _)>| {
            group.iter().fold(field.width, |bits, (other, _)| bits + other.width) as usize <= MAX_CODE_BITS
        };
        match self.classed.iter_mut().find(has_room) {
            Some(group) => group.push((field, classes)),
            None => self.classed.push(vec![(field, classes)]),
        }
    }
}

/// Encodes some rows of a batch where they lie. It is faster to compute the words of all rows with SIMD than to copy the chosen
/// ones out first.
#[derive(Default)]
pub struct WordEncoder {
    columns: Vec<[u64; STEP_ROWS + COLUMN_GAP]>,
    /// The rows of the step that are chosen, and that have fitted every field so far.
    is_placed: Vec<bool>,
    quotients: Vec<u64>,
    repeated: [Vec<u64>; 2],
}

impl WordEncoder {
    /// Adds the chosen rows to a buffer. Returns those that do not fit the layout, which are left out.
    pub fn push(
        &mut self,
        (kind, layout): (RecordKindId, &Rc<RowLayout>),
        (batch, hashes): (&ColumnarBatch, &[u64]),
        is_chosen: &[bool],
        buffer: &mut BucketBuffer,
        spill: SpillFn,
    ) -> Result<Vec<u32>, TaskError> {
        self.columns.resize(self.columns.len().max(layout.max_row_bytes() / 8), [0; _]);
        let mut exceptions = Vec::new();
        for (start, is_chosen) in (0..).step_by(STEP_ROWS).zip(is_chosen.chunks(STEP_ROWS)) {
            let rows = start..start + is_chosen.len();
            self.is_placed.clear();
            self.is_placed.extend_from_slice(is_chosen);
            self.columns[0]
                .iter_mut()
                .zip(&hashes[rows.clone()])
                .for_each(|(word, &hash)| *word = swap_halves(hash));
            (0..batch.vectors.len()).for_each(|vector| self.put(layout, batch, vector, &rows));
            let placed = all_rows_where(&self.is_placed, |is_placed| is_placed);
            if self.is_placed != is_chosen {
                let are_missed = Vec::from_iter(is_chosen.iter().zip(&self.is_placed).map(|(a, b)| a != b));
                exceptions.extend(all_rows_where(&are_missed, |it| it).iter().map(|row| start as u32 + row));
            }
            let (columns, placed) = (&self.columns[..], &placed[..]);
            let read = move |row: usize, word: usize, _| columns[word][placed[row] as usize % STEP_ROWS];
            scatter(kind, layout, placed.len(), read, buffer, spill)?;
        }
        Ok(exceptions)
    }

    /// Stores one vector of some rows, and unmarks the rows that do not fit its field.
    fn put(&mut self, layout: &RowLayout, batch: &ColumnarBatch, vector: usize, rows: &Range<usize>) {
        let Self { columns, is_placed, quotients, repeated: [own, other] } = self;
        let (field, at) = layout.body.fields[vector];
        let values = match (field, &batch.vectors[vector]) {
            (FieldEncoding::Constant(expected), ColumnVector::Constant(word)) if *word == expected => return,
            (FieldEncoding::Alias(alias), values) if values.shares_buffer(&batch.vectors[alias]) => return,
            (_, ColumnVector::Bytes(strings)) => {
                let ends = &strings.offsets()[rows.start..=rows.end];
                for (is_placed, (start, end)) in is_placed.iter_mut().zip(ends.iter().zip(&ends[1..])) {
                    *is_placed &= (start == end) & (field == FieldEncoding::ZERO);
                }
                return;
            }
            (_, values) => words_of(values, rows, own),
        };
        match field {
            FieldEncoding::Constant(expected) => unmark_wider(values, expected as u64, 0, is_placed),
            FieldEncoding::Alias(alias) => {
                let pairs = values.iter().zip(words_of(&batch.vectors[alias], rows, other));
                is_placed.iter_mut().zip(pairs).for_each(|(is_placed, (a, b))| *is_placed &= a == b);
            }
            FieldEncoding::Hashed(frame) => {
                let (values, base) = frame.numbers(values, quotients);
                unmark_wider(values, base, mask(frame.width.into()), is_placed);
            }
            FieldEncoding::Fixed(frame) => {
                let (values, base) = frame.numbers(values, quotients);
                let (at, max) = (layout.body_start + at, mask(frame.width.into()));
                let (kept, marks) = (mask(at % 64), &is_placed[..]);
                let union = vectorized!(&mut columns[at / 64][..], |column| {
                    let mut union = 0;
                    for ((word, value), &is_placed) in column.iter_mut().zip(values).zip(marks) {
                        let number = value.wrapping_sub(base);
                        *word = *word & kept | number << (at % 64);
                        union |= if is_placed { number } else { 0 };
                    }
                    union
                });
                if union > max {
                    unmark_wider(values, base, max, is_placed);
                }
            }
            _ => unreachable!("a row of words has no such field"),
        }
    }
}

/// Unmarks the rows whose value is more than `max` above `base`.
fn unmark_wider(values: &[u64], base: u64, max: u64, is_placed: &mut [bool]) {
    vectorized!(is_placed, |is_placed| for (is_placed, value) in is_placed.iter_mut().zip(values) {
        *is_placed &= value.wrapping_sub(base) <= max;
    })
}

/// Copies each row of a block to its bucket. `layout` is the buffer's own copy of the block's.
pub fn forward(
    block: RowBlock,
    layout: &Rc<RowLayout>,
    buffer: &mut BucketBuffer,
    spill: SpillFn,
) -> Result<(), TaskError> {
    if !block.rows.len().is_multiple_of(layout.max_row_bytes()) {
        return Err(TRUNCATED.into());
    }
    let mut runs = RunScatter {
        rows: block.rows,
        row_bytes: layout.max_row_bytes(),
        buckets: buffer.buckets().clone(),
        moved: 0,
    };
    let rows = block.rows.len() / runs.row_bytes;
    let ends = block.rows.get(..8).zip(block.rows.rchunks(runs.row_bytes).next());
    if ends.is_some_and(|(first, last)| {
        runs.bucket_of(last).wrapping_sub(runs.bucket_of(first)) < (rows / MIN_RUN_ROWS) as u32
    }) {
        return buffer.fill(block.kind, layout, rows, &mut runs, spill);
    }
    let words = block.rows.as_chunks().0;
    let read =
        move |row: usize, word: usize, row_words: usize| u64::from_le_bytes(words[row * row_words + word]);
    scatter(block.kind, layout, rows, read, buffer, spill)
}

/// `read` takes a row, the position of one of its words, and the length of a row in words.
fn scatter(
    kind: RecordKindId,
    layout: &Rc<RowLayout>,
    rows: usize,
    read: impl Fn(usize, usize, usize) -> u64 + Copy,
    buffer: &mut BucketBuffer,
    spill: SpillFn,
) -> Result<(), TaskError> {
    let (buckets, row_words) = (buffer.buckets().clone(), layout.max_row_bytes() / 8);
    let mut source = WordScatter { read, buckets, row_words, rows: 0..rows, counted: 0 };
    if rows == 0 { Ok(()) } else { buffer.fill(kind, layout, rows, &mut source, spill) }
}

/// Copies runs of consecutive rows that have the same bucket.
struct RunScatter<'a> {
    rows: &'a [u8],
    row_bytes: usize,
    buckets: Buckets,
    /// The bytes that have been copied and not yet counted.
    moved: usize,
}

impl RunScatter<'_> {
    #[inline(always)]
    fn bucket_of(&self, row: &[u8]) -> u32 {
        self.buckets.bucket_of(swap_halves(word(row, 0)))
    }
}

impl RowSource for RunScatter<'_> {
    #[inline(never)]
    fn place(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        while !self.rows.is_empty() {
            let bucket = self.bucket_of(self.rows);
            let own = bucket.wrapping_sub(self.buckets.span.start) as usize;
            let cursor = cursors.get_mut(own).ok_or(WRONG_RANGE)?;
            let fitting = &self.rows[..self.rows.len().min((cursor.limit - cursor.at) as usize)];
            let rows =
                fitting.chunks_exact(self.row_bytes).take_while(|row| self.bucket_of(row) == bucket).count();
            if rows == 0 {
                return Ok(Some(SpaceRequest { bucket: own, bytes: self.row_bytes }));
            }
            let run = self.rows.split_off(..rows * self.row_bytes).expect("counted rows");
            arena[cursor.at as usize..][..run.len()].copy_from_slice(run);
            cursor.at += run.len() as u32;
            self.moved += run.len();
        }
        Ok(None)
    }

    fn complete(&mut self, _: &mut [u8]) -> (usize, usize) {
        (self.moved / self.row_bytes, std::mem::take(&mut self.moved))
    }
}

struct WordScatter<R> {
    read: R,
    buckets: Buckets,
    row_words: usize,
    /// The rows that have yet to be placed.
    rows: Range<usize>,
    counted: usize,
}

impl<R: Fn(usize, usize, usize) -> u64 + Copy> WordScatter<R> {
    #[inline(never)]
    fn place_words<const WORDS: usize>(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        let row_words = if WORDS == ANY_WORDS { self.row_words } else { WORDS };
        let (read, buckets, bytes) = (self.read, self.buckets.clone(), 8 * row_words);
        for row in self.rows.clone() {
            let bucket =
                buckets.bucket_of(swap_halves(read(row, 0, row_words))).wrapping_sub(buckets.span.start);
            let cursor = cursors.get_mut(bucket as usize).ok_or(WRONG_RANGE)?;
            let at = cursor.at as usize;
            if at + bytes > cursor.limit as usize {
                self.rows.start = row;
                return Ok(Some(SpaceRequest { bucket: bucket as usize, bytes }));
            }
            cursor.at += bytes as u32;
            prefetch(arena, at + WRITE_AHEAD_BYTES);
            for (word, room) in arena[at..at + bytes].as_chunks_mut().0.iter_mut().enumerate() {
                *room = read(row, word, row_words).to_le_bytes();
            }
        }
        self.rows.start = self.rows.end;
        Ok(None)
    }
}

impl<R: Fn(usize, usize, usize) -> u64 + Copy> RowSource for WordScatter<R> {
    fn place(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        let place = match self.row_words {
            2 => Self::place_words::<2>,
            3 => Self::place_words::<3>,
            4 => Self::place_words::<4>,
            5 => Self::place_words::<5>,
            _ => Self::place_words::<ANY_WORDS>,
        };
        place(self, arena, cursors)
    }

    fn complete(&mut self, _: &mut [u8]) -> (usize, usize) {
        let rows = self.rows.start - std::mem::replace(&mut self.counted, self.rows.start);
        (rows, rows * 8 * self.row_words)
    }
}
