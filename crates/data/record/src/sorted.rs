//! A denser form of a block of rows without strings, for a link or a disk that is the bottleneck.
//!
//! ```text
//! sorted block = digit width, bitmap, rows
//! ```
//!
//! The order of a block's rows is arbitrary, so sorting them can save about log2(rows) bits of each row. So
//! the rows are sorted by a *digit*, which is the first few bits after their classes. The digits then ascend,
//! and are stored in about two bits each (Elias-Fano coding): row `i` sets bit `digit + i` of a bitmap. That
//! holds however the digits are distributed. The rows follow without their digits, and without padding
//! between them.

use std::ops::Range;

use wide::u64x4;

use crate::chunk::{TRUNCATED, word};
use crate::layout::{RowLayout, mask};
use crate::{CorruptBlock, RowBlock};

/// A sorted row may start at any bit of a byte, so its classes are shifted by up to seven bits. Removing a
/// digit of at least that width makes room for the shift.
const MIN_DIGIT_BITS: usize = 7;
const MAX_DIGIT_BITS: usize = 12;
/// An entry holds a row's digit, and above that its offset.
const MAX_BLOCK_BYTES: usize = 1 << (32 - MAX_DIGIT_BITS);
/// Rows are copied in pieces of this size, and each piece is read with the byte after it.
const PIECE_BYTES: usize = 32;
const MALFORMED: CorruptBlock = CorruptBlock("a sorted block makes no sense");

/// Converts blocks to their sorted form and back. It holds only scratch space.
#[derive(Default)]
pub struct BlockSorter {
    input: Vec<u8>,
    output: Vec<u8>,
    entries: Vec<u32>,
    sorted: Vec<u32>,
    counts: Vec<u32>,
}

/// What both directions need to know of a block's rows.
#[derive(Clone, Copy)]
struct RowShape<'a> {
    digit_bits: usize,
    class_bits: usize,
    fixed_bits: usize,
    classed_bits: [&'a [u16; 256]; 2],
    /// The whole pieces that hold the longest row, wherever in a byte it starts.
    copied_bytes: usize,
}

impl<'a> RowShape<'a> {
    fn new(layout: &'a RowLayout, digit_bits: usize) -> Option<Self> {
        (MIN_DIGIT_BITS..=max_digit_bits(layout)).contains(&digit_bits).then(|| Self {
            digit_bits,
            class_bits: layout.body.class_bits,
            fixed_bits: layout.classed_start(),
            classed_bits: layout.body.class_tables(),
            copied_bytes: layout.max_row_bytes().next_multiple_of(PIECE_BYTES),
        })
    }

    /// The bits of the row that starts with `head`, with its digit and without padding.
    #[inline(always)]
    fn bits(self, head: u64) -> usize {
        let [low, high] = self.classed_bits;
        self.fixed_bits
            + usize::from(low[head as usize & 0xff])
            + usize::from(high[head as usize >> 8 & 0xff])
    }

    /// This rounds up with a shift, which is faster than `div_ceil`. That matters because each row's offset
    /// depends on the previous row's length.
    #[inline(always)]
    fn bytes(self, head: u64) -> usize {
        (self.bits(head) + 7) >> 3
    }

    fn slack_bytes(self) -> usize {
        self.copied_bytes + 1
    }
}

/// A digit must lie among the bits that every row has.
fn max_digit_bits(layout: &RowLayout) -> usize {
    if layout.has_strings() { 0 } else { MAX_DIGIT_BITS.min(layout.classed_start() - layout.body.class_bits) }
}

/// Fills `to` with the bits of `from` that start at `first_bit`. Of the first word, only the bits in `kept` are
/// copied, and the others are those of `start`.
#[inline(always)]
fn copy_bits(from: &[u8], first_bit: usize, to: &mut [u8], kept: u64, start: u64) {
    let from = &from[first_bit / 8..first_bit / 8 + to.len() + 1];
    let shift = first_bit as u32 % 8;
    let load = |at: usize| u64x4::from(std::array::from_fn(|index| word(from, at + 8 * index)));
    for (index, to) in to.as_chunks_mut::<PIECE_BYTES>().0.iter_mut().enumerate() {
        // The two loads are one byte apart. Once shifted, they have the same bits where they overlap, so an
        // OR joins them.
        let bits = load(PIECE_BYTES * index) >> shift | load(PIECE_BYTES * index + 1) << (8 - shift);
        let edited = bits & u64x4::from([kept, u64::MAX, u64::MAX, u64::MAX]) | u64x4::from([start, 0, 0, 0]);
        let bits = if index == 0 { edited } else { bits };
        to.copy_from_slice(bits.to_array().map(u64::to_le_bytes).as_flattened());
    }
}

fn copy_with_slack(bytes: &[u8], slack_bytes: usize, copy: &mut Vec<u8>) {
    copy.clear();
    copy.extend_from_slice(bytes);
    copy.resize(bytes.len() + slack_bytes, 0);
}

fn grow<T: Clone + Default>(scratch: &mut Vec<T>, length: usize) {
    scratch.resize(scratch.len().max(length), T::default());
}

impl BlockSorter {
    /// Returns the sorted form of some whole rows, or `None` if they have none that is shorter.
    pub fn sort(&mut self, layout: &RowLayout, rows: &[u8]) -> Option<&[u8]> {
        // The bitmap is shortest for its digits if there are about as many digits as rows.
        let estimated_rows = 2 * rows.len() / (layout.min_row_bytes() + layout.max_row_bytes());
        let digit_bits = (estimated_rows * 3 / 2).checked_ilog2()? as usize;
        let shape = RowShape::new(layout, digit_bits.min(max_digit_bits(layout)))
            .filter(|_| rows.len() <= MAX_BLOCK_BYTES)?;
        copy_with_slack(rows, shape.slack_bytes(), &mut self.input);
        grow(&mut self.entries, rows.len() / layout.min_row_bytes());
        let count = self.order_rows(shape, rows.len());

        let first_row = 1 + (count + (1 << shape.digit_bits)).div_ceil(8);
        grow(&mut self.output, first_row + rows.len() + shape.slack_bytes());
        self.output[0] = shape.digit_bits as u8;
        self.output[1..first_row].fill(0);
        let pack = if shape.copied_bytes == PIECE_BYTES { pack::<true> } else { pack::<false> };
        let (bitmap, packed) = self.output[1..].split_at_mut(first_row - 1);
        let end = first_row + pack(shape, &self.input, &self.sorted[..count], bitmap, packed).div_ceil(8);
        Some(&self.output[..end]).filter(|_| end < rows.len())
    }

    /// Puts an entry for each row of the input in `sorted`, by counting sort, and returns their number.
    #[inline(never)]
    fn order_rows(&mut self, shape: RowShape, bytes: usize) -> usize {
        self.counts.clear();
        self.counts.resize(1 << shape.digit_bits, 0);
        let (input, entries, counts) = (&self.input[..], &mut self.entries[..], &mut self.counts[..]);
        let last_digit = counts.len() - 1;
        let mut rows = 0;
        let mut at = 0;
        while at < bytes {
            let head = word(input, at);
            let digit = (head >> shape.class_bits) as usize & last_digit;
            entries[rows] = (at << MAX_DIGIT_BITS | digit) as u32;
            counts[digit] += 1;
            rows += 1;
            at += shape.bytes(head);
        }
        counts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        grow(&mut self.sorted, rows);
        let sorted = &mut self.sorted[..];
        for &entry in &entries[..rows] {
            let next = &mut counts[entry as usize & last_digit];
            sorted[*next as usize] = entry;
            *next += 1;
        }
        rows
    }

    /// Returns an ordinary block with the rows of a sorted one, whose bytes are not trusted.
    pub fn expand<'a>(&'a mut self, block: RowBlock<'a>) -> Result<RowBlock<'a>, CorruptBlock> {
        let (&digit_bits, bytes) = block.rows.split_first().ok_or(MALFORMED)?;
        let shape = RowShape::new(block.layout, digit_bits.into()).ok_or(MALFORMED)?;
        copy_with_slack(bytes, shape.slack_bytes(), &mut self.input);
        let (rows, bitmap_bytes) = self.read_digits(shape, bytes.len())?;
        grow(&mut self.output, bytes.len() + rows * (MAX_DIGIT_BITS + 7).div_ceil(8) + shape.slack_bytes());
        let unpack = if shape.copied_bytes == PIECE_BYTES { unpack::<true> } else { unpack::<false> };
        let bits = 8 * bitmap_bytes..8 * bytes.len();
        let end = unpack(shape, &self.input, bits, &self.entries[..rows], &mut self.output)?;
        Ok(RowBlock { rows: &self.output[..end], ..block })
    }

    /// Puts each row's digit in `entries`. Returns the number of rows, and the bytes of the bitmap, which ends with
    /// the byte that gives it a zero for each possible digit.
    #[inline(never)]
    fn read_digits(&mut self, shape: RowShape, bytes: usize) -> Result<(usize, usize), CorruptBlock> {
        let digits = 1 << shape.digit_bits;
        self.entries.clear();
        for start in (0..8 * bytes).step_by(64) {
            let mut bits = word(&self.input, start / 8);
            let mut rows = self.entries.len();
            let is_last = start + 64 - rows - bits.count_ones() as usize >= digits;
            if is_last {
                let has_all_zeros = |&length: &usize| {
                    start + length - rows - (bits & mask(length)).count_ones() as usize >= digits
                };
                bits &= mask((8..64).step_by(8).find(has_all_zeros).unwrap_or(64));
            }
            self.entries.extend((0..bits.count_ones()).map(|_| {
                let digit = start + bits.trailing_zeros() as usize - rows;
                bits &= bits - 1;
                rows += 1;
                digit as u32
            }));
            if is_last {
                return Ok((rows, (rows + digits).div_ceil(8)));
            }
        }
        Err(TRUNCATED)
    }
}

/// Writes the bitmap and the rows, in the order of `entries`. Returns the bits of the rows.
#[inline(never)]
fn pack<const IS_ONE_PIECE: bool>(
    shape: RowShape,
    input: &[u8],
    entries: &[u32],
    bitmap: &mut [u8],
    output: &mut [u8],
) -> usize {
    let copied_bytes = if IS_ONE_PIECE { PIECE_BYTES } else { shape.copied_bytes };
    let class_mask = mask(shape.class_bits);
    let mut end = 0;
    for (row, &entry) in entries.iter().enumerate() {
        let at = entry as usize >> MAX_DIGIT_BITS;
        let bit = row + (entry as usize & mask(MAX_DIGIT_BITS) as usize);
        bitmap[bit / 8] |= 1 << (bit % 8);
        let head = word(input, at);
        let shift = end % 8;
        let to = &mut output[end / 8..end / 8 + copied_bytes];
        let start = u64::from(to[0]) & !(u64::MAX << shift) | (head & class_mask) << shift;
        copy_bits(input, 8 * at + shape.digit_bits - shift, to, !class_mask << shift, start);
        end += shape.bits(head) - shape.digit_bits;
    }
    end
}

/// Writes a padded row for each digit, from the given bits of the input. Returns their bytes.
#[inline(never)]
fn unpack<const IS_ONE_PIECE: bool>(
    shape: RowShape,
    input: &[u8],
    mut bits: Range<usize>,
    digits: &[u32],
    output: &mut [u8],
) -> Result<usize, CorruptBlock> {
    let copied_bytes = if IS_ONE_PIECE { PIECE_BYTES } else { shape.copied_bytes };
    let class_mask = mask(shape.class_bits);
    let body_mask = !mask(shape.class_bits + shape.digit_bits);
    let mut end = 0;
    for &digit in digits {
        if bits.start > bits.end {
            return Err(TRUNCATED);
        }
        let head = word(input, bits.start / 8) >> (bits.start % 8);
        let start = head & class_mask | u64::from(digit) << shape.class_bits;
        let to = &mut output[end..end + copied_bytes];
        copy_bits(input, bits.start - shape.digit_bits, to, body_mask, start);
        bits.start += shape.bits(head) - shape.digit_bits;
        end += shape.bytes(head);
    }
    if bits.start.div_ceil(8) == bits.end / 8 { Ok(end) } else { Err(TRUNCATED) }
}
