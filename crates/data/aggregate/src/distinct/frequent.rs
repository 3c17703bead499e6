//! Remembers which groups have had each frequent value, while the rows of a partition that is too large arrive in parts.
//!
//! Such a partition nearly always consists of a few values. Each of those that the first part shows gets one bit for each
//! [position](super::packing) of each set. Any other pair of a group and a value must go through a hash table.

use super::SetRows;
use super::duplicates::DuplicateFinder;
use super::packing::{KeyPacking, fair_shares};
use super::placement::filter;
use crate::ColumnarBatch;

/// A frequent value has at least this fraction of the first part.
const MIN_SHARE_DIVISOR: usize = 64;
/// The bitmaps are short enough for this many values to have them.
const MIN_VALUES: usize = 2;

pub struct FrequentValues {
    values: ColumnarBatch,
    /// The first bit of each set among those of one value, followed by their total.
    set_starts: Vec<usize>,
    seen: Vec<u64>,
}

impl FrequentValues {
    /// Chooses among the `values` of the first part. The `packings` must not change before the last.
    pub fn new(
        values: &ColumnarBatch,
        finder: &mut DuplicateFinder,
        packings: &[KeyPacking],
        memory: usize,
    ) -> Self {
        let demands = Vec::from_iter(packings.iter().map(|packing| packing.positions));
        let mut set_starts = vec![0];
        for (set, bits) in fair_shares(&demands, 8 * memory / MIN_VALUES).into_iter().enumerate() {
            set_starts.push(set_starts[set] + bits);
        }
        let value_bits = set_starts[packings.len()];
        let mut counts = vec![0; values.rows];
        for &first in finder.find_values(&values.vectors, values.rows).first_of {
            counts[usize::from(first)] += 1;
        }
        let is_frequent = |row: &u32| counts[*row as usize] * MIN_SHARE_DIVISOR >= values.rows;
        let mut chosen = Vec::from_iter((0..values.rows as u32).filter(is_frequent));
        chosen.sort_by_key(|&row| std::cmp::Reverse(counts[row as usize]));
        chosen.truncate(8 * memory / value_bits.max(1));
        chosen.sort_unstable();
        Self {
            values: values.take(&chosen),
            set_starts,
            seen: vec![0; (chosen.len() * value_bits).div_ceil(64)],
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.seen[..])
    }

    /// Returns a number for each row. That of a frequent value is its place among them, and any other is higher.
    pub fn numbers_of(&self, values: ColumnarBatch, finder: &mut DuplicateFinder) -> Vec<u16> {
        let both = ColumnarBatch::concat(&[self.values.clone(), values]);
        finder.find_values(&both.vectors, both.rows).first_of[self.values.rows..].to_vec()
    }

    /// Of the first rows of a part's classes, returns those that no earlier part had, and those of which that is unknown.
    pub fn sift(&mut self, rows: &SetRows, numbers: &[u16]) -> [Vec<u32>; 2] {
        let (start, value_bits) = (self.set_starts[rows.set], self.set_starts[self.set_starts.len() - 1]);
        let places = rows.packed.places((self.set_starts[rows.set + 1] - start) as u32, 0, 1);
        let has_bit = |row: u32| {
            (places[row as usize] != u32::MAX) & (usize::from(numbers[row as usize]) < self.values.rows)
        };
        let unknown = filter(&rows.first_rows, |row| !has_bit(row));
        let is_new = |row: u32| {
            let bit = usize::from(numbers[row as usize]) * value_bits + start + places[row as usize] as usize;
            let before = self.seen[bit / 64];
            self.seen[bit / 64] |= 1 << (bit % 64);
            before >> (bit % 64) & 1 == 0
        };
        [filter(&filter(&rows.first_rows, has_bit), is_new), unknown]
    }
}
