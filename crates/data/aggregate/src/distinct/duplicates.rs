//! Finds the rows of a batch that have the same key and the same value, without a branch that is hard to predict.
//!
//! An ordinary hash table branches on whether a row is new to it, and each lookup may have to wait for the insert before
//! it. Here one loop only writes: from the last row to the first, each stores its number in the slot of its hash. A
//! second loop only reads: each row compares itself with the row in its slot. A new row finds itself, and a duplicate
//! finds the first of its class. The few classes that lost their slot to another go through a further round, with
//! other bits of their hashes. No slot is read before it is written, so none is ever cleared.

use tidewater_sys::vectorized;
use tidewater_vector::all_rows_where;

use crate::{ColumnVector, hash_vectors, random_seed};

/// Row numbers take 16 bits, so that the slots stay in the first-level cache.
pub const MAX_ROWS: usize = 1 << 15;
const SLOT_BITS: u32 = 14;

/// A batch's rows, divided into classes of equal ones.
#[derive(Clone, Copy)]
pub struct Classes<'a> {
    /// For each row, the first row of its class.
    pub first_of: &'a [u16],
}

impl Classes<'_> {
    /// The first row of each class, in ascending order.
    pub fn first_rows(self) -> Vec<u32> {
        let rows = self.first_of.iter().zip(0..self.first_of.len() as u16);
        all_rows_where(&Vec::from_iter(rows.map(|(&first, row)| first == row)), |is_first| is_first)
    }
}

pub struct DuplicateFinder {
    /// The seed and the multiplier are random, so that no input can be chosen to collide.
    seed: u64,
    /// An odd multiplier, for multiply-shift hashing of a key of one word.
    multiplier: u64,
    /// For each row, a hash of its value that no different value shares.
    values: Vec<u64>,
    hashes: Vec<u64>,
    table: FirstRows,
}

impl DuplicateFinder {
    pub fn new() -> Self {
        let slots = vec![0; 1 << SLOT_BITS].try_into().expect("the same length");
        Self {
            seed: random_seed(),
            multiplier: random_seed() | 1,
            values: Vec::new(),
            hashes: Vec::new(),
            table: FirstRows {
                slots,
                first_of: Vec::new(),
                multiplier: random_seed() | 1,
                losers: Default::default(),
            },
        }
    }

    /// Starts a new batch. The values are the same for every grouping set, so wide values are compared only once,
    /// here.
    pub fn set_values(&mut self, values: &[ColumnVector], rows: usize) {
        assert!(rows <= MAX_ROWS, "a batch of {rows} rows is too large to count");
        let word = match &varying(values)[..] {
            [word @ ColumnVector::Words(_)] => word.clone(),
            values => {
                hash_vectors(values, rows, self.seed, &mut self.hashes);
                self.table.classify(&self.hashes, values).iter().map(|&first| i64::from(first)).collect()
            }
        };
        // The hash of a single word is a bijection.
        hash_vectors(&[word], rows, !self.seed, &mut self.values);
    }

    /// Classifies a batch's rows by their value alone.
    pub fn find_values(&mut self, values: &[ColumnVector], rows: usize) -> Classes<'_> {
        assert!(rows <= MAX_ROWS, "a batch of {rows} rows is too large to count");
        let values = varying(values);
        hash_vectors(&values, rows, self.seed, &mut self.hashes);
        // The hash of a single word is a bijection.
        let first_of = match &values[..] {
            [ColumnVector::Words(_)] => self.table.classify(&self.hashes, &[]),
            values => self.table.classify(&self.hashes, values),
        };
        Classes { first_of }
    }

    /// Classifies the rows by their key and value.
    pub fn find(&mut self, key: &[ColumnVector]) -> Classes<'_> {
        let values = &self.values[..];
        let key = varying(key);
        if let [ColumnVector::Words(words)] = &key[..] {
            let (words, multiplier) = (&words[..], self.multiplier);
            self.hashes.resize(values.len(), 0);
            vectorized!(&mut self.hashes[..], |hashes| {
                for ((hash, value), &word) in hashes.iter_mut().zip(values).zip(words) {
                    *hash = value.wrapping_add((word as u64).wrapping_mul(multiplier));
                }
            });
        } else {
            hash_vectors(&key, values.len(), self.seed, &mut self.hashes);
            self.hashes.iter_mut().zip(values).for_each(|(hash, &value)| *hash = hash.wrapping_add(value));
        }
        // If two keys are equal, then these sums are equal only if the values are too.
        Classes { first_of: self.table.classify(&self.hashes, &key) }
    }
}

fn varying(vectors: &[ColumnVector]) -> Vec<ColumnVector> {
    vectors.iter().filter(|vector| !matches!(vector, ColumnVector::Constant(_))).cloned().collect()
}

/// A direct-mapped table of row numbers.
struct FirstRows {
    slots: Box<[u16; 1 << SLOT_BITS]>,
    first_of: Vec<u16>,
    /// Each further round multiplies the hashes by this odd number once more.
    multiplier: u64,
    /// The rows of this round, and those that are left for the next.
    losers: [Vec<u16>; 2],
}

impl FirstRows {
    /// Finds, for each row, the first row that has the same hash and the same `vectors`.
    fn classify(&mut self, hashes: &[u64], vectors: &[ColumnVector]) -> &[u16] {
        use ColumnVector::Words;
        let rows = hashes.len();
        self.first_of.resize(rows, 0);
        // The usual keys get loops of their own, with no inner loop.
        match vectors {
            [] => self.classify_words(hashes, []),
            [Words(a)] => self.classify_words(hashes, [&a[..rows]]),
            [Words(a), Words(b)] => self.classify_words(hashes, [&a[..rows], &b[..rows]]),
            [Words(a), Words(b), Words(c)] => {
                self.classify_words(hashes, [&a[..rows], &b[..rows], &c[..rows]])
            }
            _ => self.classify_by(hashes, |one, other| {
                vectors.iter().all(|vector| match vector {
                    Words(words) => words[one] == words[other],
                    strings => {
                        // `==` would call `memcmp` even for empty strings.
                        let (a, b) = (strings.string(one), strings.string(other));
                        a.len() == b.len() && (a.is_empty() || a == b)
                    }
                })
            }),
        }
        &self.first_of
    }

    #[inline(never)]
    fn classify_words<const VECTORS: usize>(&mut self, hashes: &[u64], vectors: [&[i64]; VECTORS]) {
        assert!(vectors.iter().all(|words| words.len() == hashes.len()));
        self.classify_by(hashes, move |one, other| vectors.iter().all(|words| words[one] == words[other]))
    }

    #[inline(always)]
    fn classify_by(&mut self, hashes: &[u64], are_equal: impl Fn(usize, usize) -> bool + Copy) {
        let [mut rows, mut losers] = std::mem::take(&mut self.losers);
        self.round(0..hashes.len(), hashes, 1, are_equal, &mut losers);
        // A class wins or loses as a whole, and at least one wins each round.
        let mut multiplier = 1u64;
        while !losers.is_empty() {
            std::mem::swap(&mut rows, &mut losers);
            multiplier = multiplier.wrapping_mul(self.multiplier);
            self.round(rows.iter().map(|&row| row.into()), hashes, multiplier, are_equal, &mut losers);
        }
        self.losers = [rows, losers];
    }

    /// `rows` must be in ascending order. Replaces `losers` with those whose class is still unknown.
    #[inline(always)]
    fn round(
        &mut self,
        rows: impl DoubleEndedIterator<Item = usize> + ExactSizeIterator + Clone,
        hashes: &[u64],
        multiplier: u64,
        are_equal: impl Fn(usize, usize) -> bool,
        losers: &mut Vec<u16>,
    ) {
        losers.resize(rows.len(), 0);
        let (slots, first_of, room) = (&mut *self.slots, &mut self.first_of[..hashes.len()], &mut losers[..]);
        let slot = |row: usize| (hashes[row].wrapping_mul(multiplier) >> (u64::BITS - SLOT_BITS)) as usize;
        rows.clone().rev().for_each(|row| slots[slot(row)] = row as u16);
        let mut lost = 0;
        for row in rows {
            let first = usize::from(slots[slot(row)]);
            first_of[row] = first as u16;
            if hashes[first] != hashes[row] || !are_equal(first, row) {
                std::hint::cold_path();
                room[lost] = row as u16;
                lost += 1;
            }
        }
        losers.truncate(lost);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;

    use super::*;

    /// The same numbers as a vector of each kind.
    fn vector(kind: u8, numbers: impl ExactSizeIterator<Item = u16>) -> ColumnVector {
        match kind {
            0 => ColumnVector::Constant(7),
            1 => ColumnVector::strings(
                Vec::from_iter(numbers.map(|n| "x".repeat(n.into()))).iter().map(String::as_bytes),
            ),
            2 => numbers.map(|number| i64::from(number) << 48).collect(),
            _ => numbers.map(i64::from).collect(),
        }
    }

    proptest! {
        #[test]
        fn every_row_finds_the_first_that_is_equal_to_it(
            numbers in prop::collection::vec([0..3u16, 0..2u16, 0..9u16, 0..2u16, 0..200u16], 1..3000),
            sparse in any::<[bool; 5]>(),
            kinds in [0..6u8, 0..6u8, 0..6u8, 0..6u8, 0..6u8],
            key_vectors in 0..5usize,
        ) {
            let mut numbers = numbers;
            for (row, numbers) in numbers.iter_mut().enumerate() {
                (0..5).filter(|&at| sparse[at] && row % (40 + at / 3) > 0).for_each(|at| numbers[at] = 0);
            }
            let vectors: Vec<_> = (0..5).map(|at| vector(kinds[at], numbers.iter().map(|row| row[at]))).collect();
            let record = |row: usize| Vec::from_iter((0..5).map(|at| (kinds[at] > 0).then_some(numbers[row][at])));
            let mut finder = DuplicateFinder::new();
            finder.set_values(&vectors[key_vectors..], numbers.len());
            // What one key leaves in the slots must not affect the next.
            finder.find(&[]);
            let found = finder.find(&vectors[..key_vectors]);
            let mut firsts = HashMap::new();
            for (row, &first) in found.first_of.iter().enumerate() {
                prop_assert_eq!(*firsts.entry(record(row)).or_insert(row as u32), u32::from(first));
            }
            let mut firsts = Vec::from_iter(firsts.into_values());
            firsts.sort_unstable();
            prop_assert_eq!(found.first_rows(), firsts);
        }
    }
}
