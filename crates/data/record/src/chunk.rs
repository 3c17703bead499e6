//! A few hundred encoded rows, transposed: the first word of every row, then the second word of every row, and so
//! on.
//!
//! In that form, packing or unpacking a field is a loop over arrays, which the compiler vectorizes. That holds
//! even if the field's position differs from row to row, because AVX2 and NEON can shift each element by its own
//! count. So the codec needs neither `PEXT` and `PDEP` nor intrinsics.

use std::ops::Range;

use tidewater_sys::{prefetch, vectorized};

use crate::layout::{CLASS_BITS, CLASSES, LAST_CLASS, RowLayout, mask};
use crate::{CorruptBlock, RowBlock};

/// These limits keep the words and the temporary columns in the L1 cache.
const MAX_ROWS: usize = 256;
const MAX_WORDS: usize = 8 << 10;
const MIN_ROWS: usize = 8;
/// Keeps the columns from falling in the same sets of the cache.
const COLUMN_GAP: usize = 8;
const POSITION_BITS: usize = 32;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;
/// A scan of encoded rows prefetches this many bytes ahead.
const READ_AHEAD_BYTES: usize = 512;
pub const TRUNCATED: CorruptBlock = CorruptBlock("a block ends within a row");

#[derive(Default)]
pub struct RowChunk {
    words: Vec<u64>,
    stride: usize,
    pub row_words: usize,
    pub rows: usize,
    /// For each row, the bit offset of its next variable-width field. An encoder collects the classes in the high
    /// half.
    positions: Vec<u64>,
    /// The least and the greatest that a position can be.
    position_bounds: (usize, usize),
    classed_fields: usize,
}

/// Unlike `<<`, this gives zero for a count of 64 or more, as the vector instruction does.
#[inline(always)]
fn shift_left(word: u64, count: u64) -> u64 {
    if count < 64 { word << count } else { 0 }
}

#[inline(always)]
fn shift_right(word: u64, count: u64) -> u64 {
    if count < 64 { word >> count } else { 0 }
}

/// Looks a class's width up with a shift, which vectorizes.
#[inline(always)]
pub fn width_lookup(widths: [u8; CLASSES]) -> impl Fn(u64) -> u64 {
    let packed = u64::from(u32::from_le_bytes(widths));
    move |class| packed >> (class * 8) & 0xff
}

/// The eight bytes from `at`, which must all exist.
#[inline(always)]
pub fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// The eight bytes from `at`, with zeros for any beyond the end.
#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

impl RowChunk {
    /// How many rows of a layout it holds.
    pub fn capacity(layout: &RowLayout) -> usize {
        (MAX_WORDS / layout.max_row_bytes().div_ceil(8)).clamp(MIN_ROWS, MAX_ROWS)
    }

    fn reshape(&mut self, layout: &RowLayout, rows: usize) {
        self.row_words = layout.max_row_bytes().div_ceil(8);
        self.rows = rows;
        self.stride = Self::capacity(layout).next_multiple_of(COLUMN_GAP) + COLUMN_GAP;
        // A variable-width field always accesses at least two words, so there are spare columns.
        self.words.resize(self.words.len().max(self.stride * (self.row_words + 2)), 0);
        self.position_bounds = (layout.classed_start(), layout.classed_start());
        self.classed_fields = 0;
    }

    /// Resets the chunk to `rows` rows whose bits are all zero.
    pub fn clear(&mut self, layout: &RowLayout, rows: usize) {
        self.reshape(layout, rows);
        self.words
            .chunks_exact_mut(self.stride)
            .take(self.row_words)
            .for_each(|column| column[..rows].fill(0));
    }

    /// One word of every row.
    #[inline(always)]
    pub fn column(&self, word: usize) -> &[u64] {
        &self.words[word * self.stride..][..self.rows]
    }

    /// Stores the low `width` bits of `number(value)` at bit `at` of each row. Returns the bitwise OR of the
    /// numbers, from which the caller can tell whether any was too wide.
    pub fn put(&mut self, at: usize, width: usize, values: &[u64], number: impl Fn(u64) -> u64) -> u64 {
        vectorized!(self, |chunk| {
            let (shift, mask) = (at % 64, mask(width));
            let (first, rest) = chunk.words[at / 64 * chunk.stride..].split_at_mut(chunk.stride);
            let mut union = 0;
            if shift + width <= 64 {
                for (word, &value) in first.iter_mut().zip(values) {
                    *word |= (number(value) & mask) << shift;
                    union |= number(value);
                }
            } else {
                for ((word, next), &value) in first.iter_mut().zip(rest).zip(values) {
                    *word |= number(value) << shift;
                    *next |= (number(value) & mask) >> (64 - shift);
                    union |= number(value);
                }
            }
            union
        })
    }

    /// Appends `value(head, bits)` for each row, where `head` is its first word and `bits` are its `width` bits
    /// from `at`.
    pub fn get(&self, at: usize, width: usize, values: &mut Vec<u64>, value: impl Fn(u64, u64) -> u64) {
        let (shift, mask) = (at % 64, mask(width));
        let filled = values.len();
        values.resize(filled + self.rows, 0);
        vectorized!(&mut values[filled..], |values| {
            let rows = values.iter_mut().zip(self.column(0)).zip(self.column(at / 64));
            if shift + width <= 64 {
                for ((out, &head), word) in rows {
                    *out = value(head, word >> shift & mask);
                }
            } else {
                for (((out, &head), word), next) in rows.zip(self.column(at / 64 + 1)) {
                    *out = value(head, (word >> shift | next << (64 - shift)) & mask);
                }
            }
        })
    }

    /// Advances to the next variable-width field. Returns the bit offset of its class, and the words that it may
    /// lie in.
    fn next_classed(&mut self, widths: [u8; CLASSES]) -> (usize, Range<usize>) {
        let (least, greatest) = self.position_bounds;
        if self.classed_fields == 0 {
            self.positions.clear();
            self.positions.resize(self.rows, least as u64);
        }
        self.position_bounds = (least + usize::from(widths[0]), greatest + usize::from(widths[LAST_CLASS]));
        self.classed_fields += 1;
        (CLASS_BITS * (self.classed_fields - 1), least / 64..self.position_bounds.1.div_ceil(64))
    }

    /// Packs the next variable-width field, whose numbers are `values` minus `base`. Returns the bitwise OR of the
    /// numbers. A row whose number is too wide is left with unspecified bits.
    pub fn put_classed(&mut self, widths: [u8; CLASSES], values: &[u64], base: u64) -> u64 {
        vectorized!(self, |chunk| {
            let (class_at, span) = chunk.next_classed(widths);
            let [a, b, c, _] = widths.map(|width| mask(width.into()));
            let width_of = width_lookup(widths);
            let Self { words, stride, positions, .. } = chunk;
            let inputs = || values.iter().map(|value| value.wrapping_sub(base));
            let part = |number, position: u64, start: u64| {
                shift_left(number, position.wrapping_sub(start))
                    | shift_right(number, start.wrapping_sub(position))
            };
            for word in span.clone().skip(2) {
                for ((out, number), position) in
                    words[word * *stride..].iter_mut().zip(inputs()).zip(&*positions)
                {
                    *out |= part(number, position & POSITION_MASK, 64 * word as u64);
                }
            }
            let start = 64 * span.start as u64;
            let (first, second) = words[span.start * *stride..].split_at_mut(*stride);
            let mut union = 0;
            for (((first, second), state), number) in
                first.iter_mut().zip(second).zip(positions).zip(inputs())
            {
                let position = *state & POSITION_MASK;
                let class = u64::from(number > a) + u64::from(number > b) + u64::from(number > c);
                *first |= shift_left(number, position.wrapping_sub(start));
                *second |= part(number, position, start + 64);
                *state += (class << (POSITION_BITS + class_at)) + width_of(class);
                union |= number;
            }
            union
        })
    }

    /// Unpacks the next variable-width field, and appends its numbers plus `base` to `values`.
    pub fn get_classed(&mut self, widths: [u8; CLASSES], base: u64, values: &mut Vec<u64>) {
        vectorized!(self, |chunk| {
            let (class_at, span) = chunk.next_classed(widths);
            let width_of = width_lookup(widths);
            let Self { words, stride, rows, positions, .. } = chunk;
            let (words, stride, rows) = (&words[..], *stride, *rows);
            let column = move |word: usize| &words[word * stride..][..rows];
            let filled = values.len();
            values.resize(filled + rows, 0);
            let (values, positions) = (&mut values[filled..][..rows], &mut positions[..rows]);
            let part = |word, position: u64, start: u64| {
                shift_right(word, position.wrapping_sub(start))
                    | shift_left(word, start.wrapping_sub(position))
            };
            for word in span.clone().skip(2) {
                let column = column(word);
                (0..rows).for_each(|row| values[row] |= part(column[row], positions[row], 64 * word as u64));
            }
            let start = 64 * span.start as u64;
            let (heads, first, second) = (column(0), column(span.start), column(span.start + 1));
            for row in 0..rows {
                let position = positions[row];
                let class = heads[row] >> class_at & mask(CLASS_BITS);
                let bits = shift_right(first[row], position.wrapping_sub(start))
                    | part(second[row], position, start + 64);
                let number = (values[row] | bits) & !shift_left(u64::MAX, width_of(class));
                values[row] = number.wrapping_add(base);
                positions[row] = position + width_of(class);
            }
        })
    }

    /// Completes the rows, and replaces `lengths` with the bytes of each, without strings.
    #[inline(never)]
    pub fn finish(&mut self, layout: &RowLayout, lengths: &mut Vec<u32>) {
        lengths.clear();
        if self.classed_fields == 0 {
            return lengths.resize(self.rows, layout.max_row_bytes() as u32);
        }
        let Self { words, positions, .. } = self;
        words.iter_mut().zip(&*positions).for_each(|(head, state)| *head |= state >> POSITION_BITS);
        lengths.extend(positions.iter().map(|&end| (end + 7) as u32 >> 3));
    }

    /// Moves up to `max_rows` rows, which have no strings, from the fronts of some blocks that share a layout.
    ///
    /// A row's start depends on the length of the row before it, which takes two dependent loads to learn. So two blocks
    /// are walked at once, and their rows are interleaved.
    pub fn load(&mut self, blocks: &mut [RowBlock], max_rows: usize) -> Result<(), CorruptBlock> {
        let layout = &**blocks[0].layout;
        let bytes = blocks.iter().map(|block| block.rows.len()).sum();
        self.reshape(layout, max_rows.min(Self::capacity(layout)).min(bytes));
        if layout.has_words() {
            return self.load_words(blocks);
        }
        let mut blocks = blocks.iter_mut().map(|block| &mut block.rows).filter(|rows| !rows.is_empty());
        let mut current = blocks.next();
        let mut row = 0;
        while let Some(mut ending) = current.take().filter(|_| row < self.rows) {
            if let Some(mut other) = blocks.next() {
                row = self.walk(layout, [&mut *ending, &mut *other], row);
                if other.len() < ending.len() {
                    std::mem::swap(&mut ending, &mut other);
                }
                current = Some(other);
            } else {
                row = self.walk(layout, [&mut *ending], row);
            }
            while row < self.rows && !ending.is_empty() {
                for word in 0..self.row_words {
                    self.words[word * self.stride + row] = word_at(ending, 8 * word);
                }
                *ending = ending.get(layout.row_bytes()(self.words[row])..).ok_or(TRUNCATED)?;
                row += 1;
            }
        }
        self.rows = row;
        Ok(())
    }

    #[inline(never)]
    fn load_words(&mut self, blocks: &mut [RowBlock]) -> Result<(), CorruptBlock> {
        let (row_bytes, mut row) = (8 * self.row_words, 0);
        for block in blocks {
            if !block.rows.len().is_multiple_of(row_bytes) {
                return Err(TRUNCATED);
            }
            let count = (block.rows.len() / row_bytes).min(self.rows - row);
            let words = block.rows.split_off(..count * row_bytes).expect("whole rows").as_chunks().0;
            let load = match self.row_words {
                2 => Self::transpose::<2>,
                3 => Self::transpose::<3>,
                4 => Self::transpose::<4>,
                _ => Self::transpose_any,
            };
            // The next chunk takes the rows that follow.
            (0..block.rows.len().min(count * row_bytes)).step_by(64).for_each(|at| prefetch(block.rows, at));
            load(self, words, row);
            row += count;
        }
        self.rows = row;
        Ok(())
    }

    fn transpose<const WORDS: usize>(&mut self, words: &[[u8; 8]], first_row: usize) {
        let rows = words.as_chunks::<WORDS>().0;
        for (word, column) in self.words.chunks_exact_mut(self.stride).take(WORDS).enumerate() {
            column[first_row..]
                .iter_mut()
                .zip(rows)
                .for_each(|(out, row)| *out = u64::from_le_bytes(row[word]));
        }
    }

    fn transpose_any(&mut self, words: &[[u8; 8]], first_row: usize) {
        for (word, column) in self.words.chunks_exact_mut(self.stride).take(self.row_words).enumerate() {
            let rows = words.chunks_exact(self.row_words);
            column[first_row..]
                .iter_mut()
                .zip(rows)
                .for_each(|(out, row)| *out = u64::from_le_bytes(row[word]));
        }
    }

    /// Loads a row of each stream in turn, from `row` on, and returns the next row. It stops when the chunk is nearly
    /// full, or when the words of a row would reach beyond its stream.
    fn walk<const STREAMS: usize>(
        &mut self,
        layout: &RowLayout,
        streams: [&mut &[u8]; STREAMS],
        row: usize,
    ) -> usize {
        let walk = match self.row_words {
            1 => Self::walk_words::<STREAMS, 1>,
            2 => Self::walk_words::<STREAMS, 2>,
            3 => Self::walk_words::<STREAMS, 3>,
            4 => Self::walk_words::<STREAMS, 4>,
            5 => Self::walk_words::<STREAMS, 5>,
            6 => Self::walk_words::<STREAMS, 6>,
            _ => return row,
        };
        walk(self, layout, streams, row)
    }

    #[inline(never)]
    #[expect(unsafe_code)]
    fn walk_words<const STREAMS: usize, const WORDS: usize>(
        &mut self,
        layout: &RowLayout,
        streams: [&mut &[u8]; STREAMS],
        mut row: usize,
    ) -> usize {
        /// Rows of so few words have this stride, which leaves the loop enough registers.
        const STRIDE: usize = MAX_ROWS + COLUMN_GAP;
        assert_eq!(self.stride, STRIDE);
        assert!(layout.max_row_bytes() <= 8 * WORDS);
        let columns: &mut [[u64; STRIDE]; WORDS] =
            self.words.as_chunks_mut().0.first_chunk_mut().expect("shaped");
        let row_bytes = layout.row_bytes();
        let mut rests: [&[u8]; STREAMS] = std::array::from_fn(|stream| *streams[stream]);
        loop {
            let turns = rests
                .iter()
                .map(|rest| rest.len() / (8 * WORDS))
                .fold((self.rows - row) / STREAMS, usize::min);
            if turns == 0 {
                break;
            }
            let mut starts = rests.map(<[u8]>::as_ptr);
            for _ in 0..turns {
                for (start, rest) in starts.iter_mut().zip(rests) {
                    // SAFETY: no row is longer than these words, and the stream has that many bytes for each turn.
                    let words = unsafe { start.cast::<[[u8; 8]; WORDS]>().read() }.map(u64::from_le_bytes);
                    prefetch(rest, start.addr() - rest.as_ptr().addr() + READ_AHEAD_BYTES);
                    *start = start.wrapping_add(row_bytes(words[0]));
                    columns.iter_mut().zip(words).for_each(|(column, word)| column[row % MAX_ROWS] = word);
                    row += 1;
                }
            }
            for (rest, start) in rests.iter_mut().zip(starts) {
                *rest = &rest[start.addr() - rest.as_ptr().addr()..];
            }
        }
        streams.into_iter().zip(rests).for_each(|(stream, rest)| *stream = rest);
        row
    }

    /// Like [`RowChunk::load`] for rows with strings, but also stops once the strings reach `max_string_bytes`.
    /// `starts` receives the offset of each row's strings in the original block. Returns the total bytes of the
    /// strings.
    #[inline(never)]
    pub fn load_with_strings(
        &mut self,
        block: &mut RowBlock,
        max_rows: usize,
        max_string_bytes: usize,
        starts: &mut Vec<usize>,
    ) -> Result<usize, CorruptBlock> {
        let (layout, bytes) = (&**block.layout, block.rows);
        self.reshape(layout, max_rows.min(Self::capacity(layout)).min(bytes.len()));
        let row_bytes = layout.max_row_bytes();
        let length = |at: usize, (bit, width): (usize, usize)| {
            (word_at(bytes, at + bit / 8) >> (bit % 8) & mask(width)) as usize
        };
        let (&first, others) = layout.body.lengths.split_first().expect("a layout with strings");
        let mut at = 0;
        let mut string_bytes = 0;
        starts.clear();
        for _ in 0..self.rows {
            if at >= bytes.len() || string_bytes >= max_string_bytes {
                break;
            }
            prefetch(bytes, at + READ_AHEAD_BYTES);
            let strings = others.iter().fold(length(at, first), |sum, &other| sum + length(at, other));
            starts.push(at + row_bytes);
            string_bytes += strings;
            at += row_bytes + strings;
        }
        for (word, column) in self.words.chunks_exact_mut(self.stride).take(self.row_words).enumerate() {
            for (out, start) in column.iter_mut().zip(&*starts) {
                *out = word_at(bytes, start - row_bytes + 8 * word);
            }
        }
        self.rows = starts.len();
        block.rows = bytes.get(at..).ok_or(TRUNCATED)?;
        Ok(string_bytes)
    }
}
