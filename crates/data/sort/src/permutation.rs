//! Sorts rows in memory, without moving them until they are read.
//!
//! A row's place in the order is a sequence of *digits*: for each column, whether it is NULL, and then those of its value.

use std::ops::Range;

use tidewater_batch::{
    Column, Order, PageVec, RowSizes, Rows, RowsBuilder, SizeLimit, Strings, Value, Workspace, match_values,
};

use crate::keys::RowOrder;
use crate::radix;
use crate::top::TopFilter;

/// A row's word, its scratch word, and its share of the list of ties.
const ROW_OVERHEAD_BYTES: usize = 20;
const MIN_RADIX_ROWS: usize = 16;
const MAX_EAGER_DIGITS: u32 = 4;
/// Another digit is not read for so few bits.
const MAX_UNUSED_BITS: u32 = 3;

/// Sorted rows, and how many have been read.
pub struct SortedBuffer {
    rows: Rows,
    sizes: RowSizes,
    order: PageVec<u32>,
    /// The part of `order` that has yet to be read.
    unread: Range<usize>,
}

#[derive(Clone, Copy, Default)]
struct DigitPosition {
    /// A position in [`RowOrder::columns`].
    column: u32,
    digit: u32,
}

struct Permuter<'a> {
    rows: &'a Rows,
    order: &'a RowOrder,
    /// The low bits of a word hold the number of its row.
    row_bits: u32,
}

impl SortedBuffer {
    /// The memory for collecting and sorting some rows.
    pub fn memory_for(rows: usize, bytes: usize) -> usize {
        RowsBuilder::memory_for(bytes) + rows * ROW_OVERHEAD_BYTES
    }

    pub fn new(rows: Rows, order: &RowOrder) -> Self {
        let row_bits = rows.count.next_power_of_two().ilog2();
        let order = Permuter { rows: &rows, order, row_bits }.sort();
        Self { sizes: RowSizes::of(&rows.columns), unread: 0..rows.count, rows, order }
    }

    /// No row may have been read yet.
    pub fn filter(&mut self, filter: &mut TopFilter, workspace: &Workspace) {
        self.unread.end = filter.apply(&self.rows, &mut self.order, workspace);
    }

    pub fn next_rows(&mut self, limit: SizeLimit) -> Option<Rows> {
        let rest = &self.order[self.unread.clone()];
        let piece = self.sizes.pieces(rest.len(), limit, |at| rest[at] as usize).next()?;
        self.unread.start += piece.len();
        Some(self.rows.take(&rest[piece]))
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.bytes() + size_of_val(&self.order[..])
    }
}

impl Permuter<'_> {
    fn sort(&self) -> PageVec<u32> {
        let mut words = PageVec::with_len(self.rows.count);
        words.iter_mut().zip(0..).for_each(|(word, row)| *word = row);
        let mut scratch = PageVec::with_len(self.rows.count);
        let mut ties = vec![(0..self.rows.count as u32, DigitPosition::default())];
        while let Some((Range { start, end }, position)) = ties.pop() {
            let words = &mut words[start as usize..end as usize];
            if words.len() < 2 {
                continue;
            }
            let scratch = &mut scratch[..words.len()];
            let position = self.pack(words, scratch, position);
            radix::sort(words, scratch, self.row_bits);
            if position.column as usize == self.order.columns.len() {
                continue;
            }
            let mut start = start;
            for tie in words.chunk_by_mut(|a, b| (a ^ b) >> self.row_bits == 0) {
                match tie.len() {
                    1 => {}
                    ..MIN_RADIX_ROWS => self.sort_few(tie, position),
                    rows => ties.push((start..start + rows as u32, position)),
                }
                start += tie.len() as u32;
            }
        }
        drop(scratch);
        let mut order = PageVec::with_len(words.len());
        order.iter_mut().zip(words.iter()).for_each(|(row, &word)| *row = self.row_of(word) as u32);
        order
    }

    #[inline(always)]
    fn row_of(&self, word: u64) -> usize {
        word as usize & ((1 << self.row_bits) - 1)
    }

    /// Sorts by one whole digit at a time.
    fn sort_few(&self, words: &mut [u64], mut position: DigitPosition) {
        let digits = &mut [0; MIN_RADIX_ROWS][..words.len()];
        while let Some(next) = self.load_next(position, words, digits) {
            position = next;
            if digits.iter().all(|&digit| digit == digits[0]) {
                continue;
            }
            for end in 1..words.len() {
                let moved = (digits[end], words[end]);
                let mut at = end;
                while at > 0 && digits[at - 1] > moved.0 {
                    (digits[at], words[at]) = (digits[at - 1], words[at - 1]);
                    at -= 1;
                }
                (digits[at], words[at]) = moved;
            }
            let mut start = 0;
            for tie in digits.chunk_by(u64::eq) {
                if tie.len() > 1 {
                    self.sort_few(&mut words[start..][..tie.len()], position);
                }
                start += tie.len();
            }
            return;
        }
    }

    /// Reads the digit at `position` of each word's row, and returns the position after it. It is `None` at the end.
    #[inline(always)]
    fn load_next(&self, position: DigitPosition, words: &[u64], digits: &mut [u64]) -> Option<DigitPosition> {
        let &(column, order) = self.order.columns.get(position.column as usize)?;
        let column = &self.rows.columns[column];
        let digit = position.digit.max(column.nulls.is_none().into());
        Some(match self.load(column, order, digit as usize, words, digits) {
            true => DigitPosition { digit: digit + 1, ..position },
            false => DigitPosition { column: position.column + 1, digit: 0 },
        })
    }

    /// Fills the high bits of the words with the digits from `position` on. Returns the first that did not fit whole.
    fn pack(&self, words: &mut [u64], digits: &mut [u64], mut position: DigitPosition) -> DigitPosition {
        let mut free_bits = u64::BITS - self.row_bits;
        // With this few free bits, so few rows are likely to tie that reading another column for all does not pay.
        let enough = free_bits.saturating_sub(words.len().max(1).ilog2() + 2);
        words.iter_mut().for_each(|word| *word = self.row_of(*word) as u64);
        while free_bits
            > if (position.column as usize) < self.order.key_count { MAX_UNUSED_BITS } else { enough }
            && let Some(next) = self.load_next(position, words, digits)
        {
            let (least, greatest, differing) =
                digits.iter().fold((u64::MAX, 0, 0), |(least, greatest, differing), &digit| {
                    (digit.min(least), digit.max(greatest), differing | (digit ^ digits[0]))
                });
            if differing != 0 {
                let all_bits = (greatest - least).ilog2() + 1;
                let needed_bits = all_bits - differing.trailing_zeros();
                let bits = needed_bits.min(free_bits);
                free_bits -= bits;
                for (word, digit) in words.iter_mut().zip(&*digits) {
                    *word |= (digit - least) >> (all_bits - bits) << (self.row_bits + free_bits);
                }
                if bits < needed_bits {
                    break;
                }
            }
            position = next;
            // The rest of a long string is read only for the rows that still tie, and so never for NULLs.
            if position.digit > MAX_EAGER_DIGITS && free_bits < u64::BITS - self.row_bits {
                break;
            }
        }
        position
    }

    /// Reads one digit of each word's row. Returns whether any of the rows has another in this column.
    fn load(&self, column: &Column, order: Order, digit: usize, words: &[u64], digits: &mut [u64]) -> bool {
        fn digits_of<T: Value>(_: &[T], order: Order) -> usize {
            T::digits(order.is_bitwise)
        }
        let rows = || words.iter().map(|&word| self.row_of(word));
        let Some(digit) = digit.checked_sub(1) else {
            digits
                .iter_mut()
                .zip(rows())
                .for_each(|(to, row)| *to = (column.is_null(row) != order.nulls_first).into());
            return true;
        };
        // A NULL takes the digit of some value, so that it does not widen their range.
        let Some(stand_in) = rows().find(|&row| !column.is_null(row)) else {
            digits.fill(0);
            return false;
        };
        let flip = if order.descending { u64::MAX } else { 0 };
        #[inline(always)]
        fn fill(
            digits: &mut [u64],
            rows: impl Iterator<Item = usize>,
            column: &Column,
            stand_in: usize,
            of: impl Fn(usize) -> u64,
        ) {
            let places = digits.iter_mut().zip(rows);
            match &column.nulls {
                None => places.for_each(|(to, row)| *to = of(row)),
                Some(nulls) => {
                    places.for_each(|(to, row)| *to = of(if nulls.is_null(row) { stand_in } else { row }))
                }
            }
        }
        match_values!(&column.values,
            numbers => {
                let numbers = &numbers[..];
                fill(digits, rows(), column, stand_in, |row| numbers[row].digit(digit) ^ flip);
                digit + 1 < digits_of(numbers, order)
            },
            strings => {
                fill(digits, rows(), column, stand_in, |row| strings.digit(row, digit) ^ flip);
                digits.iter().any(|digit| Strings::goes_on_after(digit ^ flip))
            },
        )
    }
}
