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
fn width_lookup(widths: [u8; CLASSES]) -> impl Fn(u64) -> u64 {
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
        self.stride = rows.next_multiple_of(COLUMN_GAP) + COLUMN_GAP;
        // A variable-width field always accesses at least two words, so there are spare columns.
        self.words.resize(self.words.len().max(self.stride * (self.row_words + 2)), 0);
        self.position_bounds = (layout.classed_start(), layout.classed_start());
        self.classed_fields = 0;
    }

    /// Resets the chunk to `rows` rows whose bits are all zero.
    pub fn clear(&mut self, layout: &RowLayout, rows: usize) {
        self.reshape(layout, rows);
        self.words[..self.stride * self.row_words].fill(0);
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

    /// Packs the next variable-width field, whose numbers are `values` minus `base`. With `RANKED`, the first
    /// classes hold `ranks`, and only the last holds numbers. Returns the bitwise OR of everything that was
    /// stored. A row whose number is too wide is left with unspecified bits.
    pub fn put_classed<const RANKED: bool>(
        &mut self,
        widths: [u8; CLASSES],
        values: &[u64],
        base: u64,
        ranks: &[u64],
    ) -> u64 {
        vectorized!(self, |chunk| {
            let (class_at, span) = chunk.next_classed(widths);
            let [a, b, c, _] = widths.map(|width| mask(width.into()));
            let width_of = width_lookup(widths);
            let Self { words, stride, positions, .. } = chunk;
            let inputs = || {
                values.iter().zip(ranks).map(|(value, &rank)| {
                    let number = value.wrapping_sub(base);
                    let key = if RANKED { rank } else { number };
                    (key, if key > c { number } else { key })
                })
            };
            let part = |number, position: u64, start: u64| {
                shift_left(number, position.wrapping_sub(start))
                    | shift_right(number, start.wrapping_sub(position))
            };
            for word in span.clone().skip(2) {
                for ((out, (_, number)), position) in
                    words[word * *stride..].iter_mut().zip(inputs()).zip(&*positions)
                {
                    *out |= part(number, position & POSITION_MASK, 64 * word as u64);
                }
            }
            let start = 64 * span.start as u64;
            let (first, second) = words[span.start * *stride..].split_at_mut(*stride);
            let mut union = 0;
            for (((first, second), state), (key, number)) in
                first.iter_mut().zip(second).zip(positions).zip(inputs())
            {
                let position = *state & POSITION_MASK;
                let class = u64::from(key > a) + u64::from(key > b) + u64::from(key > c);
                *first |= shift_left(number, position.wrapping_sub(start));
                *second |= part(number, position, start + 64);
                *state += (class << (POSITION_BITS + class_at)) + width_of(class);
                union |= number;
            }
            union
        })
    }

    /// Unpacks the next variable-width field, and appends its numbers plus `base` to `values`. With `RANKED`, a
    /// row in one of the first classes gets zero there, and its number goes to `ranks`, where the other rows have
    /// zero.
    pub fn get_classed<const RANKED: bool>(
        &mut self,
        widths: [u8; CLASSES],
        base: u64,
        values: &mut Vec<u64>,
        ranks: &mut Vec<u64>,
    ) {
        vectorized!(self, |chunk| {
            let (class_at, span) = chunk.next_classed(widths);
            let width_of = width_lookup(widths);
            let Self { words, stride, rows, positions, .. } = chunk;
            let (words, stride, rows) = (&words[..], *stride, *rows);
            let column = move |word: usize| &words[word * stride..][..rows];
            let filled = values.len();
            values.resize(filled + rows, 0);
            ranks.resize(rows, 0);
            let (values, ranks, positions) =
                (&mut values[filled..][..rows], &mut ranks[..rows], &mut positions[..rows]);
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
                let has_rank = u64::from(RANKED && class != LAST_CLASS as u64).wrapping_neg();
                values[row] = number.wrapping_add(base) & !has_rank;
                if RANKED {
                    ranks[row] = number & has_rank;
                }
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

    /// Moves up to `max_rows` rows, which have no strings, from the front of a block.
    pub fn load(&mut self, block: &mut RowBlock, max_rows: usize) -> Result<(), CorruptBlock> {
        let (layout, bytes) = (&**block.layout, block.rows);
        self.reshape(layout, max_rows.min(Self::capacity(layout)).min(bytes.len()));
        let start = layout.classed_start() + 7;
        let end = match &layout.body.classed_bits[..] {
            [] => {
                let length = layout.max_row_bytes();
                self.walk(bytes, move |_, _| length)
            }
            [low] => {
                // Each row's offset depends on the previous row's length, so the table holds bytes to keep that
                // chain short.
                let extra = &mut [0; 256];
                extra.iter_mut().zip(low).for_each(|(bytes, bits)| *bytes = (bits + start as u16 % 8) / 8);
                let extra = &*extra;
                let whole = start / 8;
                self.walk(bytes, move |first, _| whole + usize::from(extra[usize::from(first)]))
            }
            [low, high, ..] => self.walk(bytes, move |first, second| {
                (start + usize::from(low[usize::from(first)]) + usize::from(high[usize::from(second)])) / 8
            }),
        };
        block.rows = bytes.get(end..).ok_or(TRUNCATED)?;
        Ok(())
    }

    /// Loads rows until it is full or the bytes end, and returns where the last row ends.
    #[inline(always)]
    fn walk(&mut self, bytes: &[u8], length: impl Fn(u8, u8) -> usize + Copy) -> usize {
        let (mut row, mut at) = match self.row_words {
            1 => self.walk_words::<1>(bytes, length),
            2 => self.walk_words::<2>(bytes, length),
            3 => self.walk_words::<3>(bytes, length),
            4 => self.walk_words::<4>(bytes, length),
            5 => self.walk_words::<5>(bytes, length),
            6 => self.walk_words::<6>(bytes, length),
            _ => (0, 0),
        };
        while row < self.rows && at < bytes.len() {
            for word in 0..self.row_words {
                self.words[word * self.stride + row] = word_at(bytes, at + 8 * word);
            }
            at += length(self.words[row] as u8, (self.words[row] >> 8) as u8);
            row += 1;
        }
        self.rows = row;
        at
    }

    /// Stops at the first row whose words would reach beyond the bytes. Returns that row, and its start.
    #[inline(never)]
    fn walk_words<const WORDS: usize>(
        &mut self,
        bytes: &[u8],
        length: impl Fn(u8, u8) -> usize,
    ) -> (usize, usize) {
        let rows = self.rows;
        let mut columns = self.words.chunks_exact_mut(self.stride);
        let mut columns: [_; WORDS] = std::array::from_fn(|_| &mut columns.next().expect("shaped")[..rows]);
        let Some(last) = bytes.len().checked_sub(8 * WORDS) else { return (0, 0) };
        let mut at = 0;
        for row in 0..rows {
            if at > last {
                return (row, at);
            }
            prefetch(bytes, at + READ_AHEAD_BYTES);
            let words = bytes[at..][..8 * WORDS].as_chunks().0;
            at += length(words[0][0], words[0][1]);
            columns.iter_mut().zip(words).for_each(|(column, word)| column[row] = u64::from_le_bytes(*word));
        }
        (rows, at)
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
