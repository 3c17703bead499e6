//! Finds the rows of a batch that have the same key and the same value, with a branch-free hash table.
//!
//! An ordinary hash table branches on whether a row is new to it, which the processor cannot predict. Here a slot
//! holds the lowest row number that has reached it, and an empty slot is higher than any. So a row takes the
//! minimum of its slot and itself, and compares itself with that row: a new row finds itself, and a duplicate
//! finds the first of its kind. Only a collision takes a branch, and probes the next slot.
//!
//! A *sparse* vector, such as a flag for rare NULLs or the strings that a dictionary missed, is zero in nearly all
//! rows. The other rows are classified separately, so that the vector costs time only for them.

use std::ops::Range;

use arrow::array::BinaryArray;
use wide::i16x16;

use crate::{ColumnVector, hash_vectors, random_seed};

/// Row numbers and slot numbers take 16 bits, so that the slots stay in the first-level cache.
const MAX_SLOTS: usize = 1 << 16;
const MAX_ROWS: usize = MAX_SLOTS / 2;
const SLOTS_PER_ROW: usize = 4;
const EMPTY: u16 = u16::MAX;
/// A vector is sparse if at most this fraction of its rows is not zero.
const SPARSE_DIVISOR: usize = 32;

/// A batch's rows, divided into classes of equal ones.
#[derive(Default)]
pub struct Duplicates {
    /// For each row, the first row of its class.
    pub first_of: Vec<u16>,
    /// The first row of each class, in ascending order.
    pub firsts: Vec<u32>,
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
        let slots = vec![EMPTY; MAX_SLOTS].try_into().expect("the same length");
        Self {
            seed: random_seed(),
            multiplier: random_seed() | 1,
            values: Vec::new(),
            hashes: Vec::new(),
            table: FirstRows { slots, found: Duplicates::default() },
        }
    }

    /// Starts a new batch. The values are the same for every grouping set, so wide values are compared only once,
    /// here.
    pub fn set_values(&mut self, values: &[ColumnVector], rows: usize) {
        assert!(rows <= MAX_ROWS, "a batch of {rows} rows is too large to count");
        let vectors = Vectors::of(values, rows);
        let word = if vectors.is_one_word() && vectors.rare_rows.is_empty() {
            vectors.dense[0].clone()
        } else {
            hash_vectors(&vectors.dense, rows, self.seed, &mut self.hashes);
            let hashes = &self.hashes[..rows];
            let found = self.table.classify(
                &vectors,
                |row| hashes[row],
                |one, other| vectors.have_same_dense(one, other),
            );
            found.first_of.iter().map(|&first| i64::from(first)).collect()
        };
        // The hash of a single word is a bijection.
        hash_vectors(&[word], rows, !self.seed, &mut self.values);
    }

    pub fn find(&mut self, key: &[ColumnVector]) -> &Duplicates {
        let values = &self.values[..];
        let rows = values.len();
        let vectors = Vectors::of(key, rows);
        if vectors.is_one_word() {
            let keys = &vectors.words[0][..rows];
            let multiplier = self.multiplier;
            let hash =
                move |row: usize| values[row].wrapping_add((keys[row] as u64).wrapping_mul(multiplier));
            let are_equal =
                move |one: usize, other: usize| values[one] == values[other] && keys[one] == keys[other];
            self.table.classify(&vectors, hash, are_equal);
        } else {
            hash_vectors(&vectors.dense, rows, self.seed, &mut self.hashes);
            self.hashes.iter_mut().zip(values).for_each(|(hash, &value)| *hash = hash.wrapping_add(value));
            let hashes = &self.hashes[..rows];
            // If two keys are equal then so are their hashes, so these sums are equal only if the values are too.
            let are_equal = |one: usize, other: usize| {
                hashes[one] == hashes[other] && vectors.have_same_dense(one, other)
            };
            self.table.classify(&vectors, |row| hashes[row], are_equal);
        }
        let found = &mut self.table.found;
        list_firsts(&found.first_of, &mut found.firsts);
        found
    }
}

/// The vectors of a key or a value that are not constant.
#[derive(Default)]
struct Vectors<'a> {
    rows: usize,
    /// The vectors that are not sparse. `words` and `strings` hold the same vectors, divided by type.
    dense: Vec<ColumnVector>,
    words: Vec<&'a [i64]>,
    strings: Vec<&'a BinaryArray>,
    sparse: Vec<&'a ColumnVector>,
    /// The rows in which any sparse vector is not zero, in ascending order.
    rare_rows: Vec<u32>,
}

impl<'a> Vectors<'a> {
    fn of(all: &'a [ColumnVector], rows: usize) -> Self {
        let mut vectors = Self { rows, ..Self::default() };
        for vector in all.iter().filter(|vector| !matches!(vector, ColumnVector::Constant(_))) {
            if let Some(rare_rows) = vector.nonzero_rows(rows / SPARSE_DIVISOR) {
                vectors.sparse.push(vector);
                vectors.rare_rows.extend(rare_rows);
                continue;
            }
            match vector {
                ColumnVector::Bytes(strings) => vectors.strings.push(strings),
                ColumnVector::Words(words) => vectors.words.push(words),
                ColumnVector::Constant(_) => unreachable!("constants were left out"),
            }
            vectors.dense.push(vector.clone());
        }
        vectors.rare_rows.sort_unstable();
        vectors.rare_rows.dedup();
        vectors
    }

    fn is_one_word(&self) -> bool {
        self.words.len() == 1 && self.strings.is_empty()
    }

    #[inline(always)]
    fn have_same_dense(&self, one: usize, other: usize) -> bool {
        // `==` would call `memcmp` even for empty strings.
        let are_equal = |a: &[u8], b: &[u8]| a.len() == b.len() && (a.is_empty() || a == b);
        self.words.iter().all(|words| words[one] == words[other])
            && self.strings.iter().all(|strings| are_equal(strings.value(one), strings.value(other)))
    }

    fn have_same_sparse(&self, one: usize, other: usize) -> bool {
        let cell = |vector: &'a ColumnVector, row| (vector.word(row), vector.string(row));
        self.sparse.iter().all(|vector| cell(vector, one) == cell(vector, other))
    }
}

/// A hash table of row numbers, probed linearly.
struct FirstRows {
    slots: Box<[u16; MAX_SLOTS]>,
    found: Duplicates,
}

impl FirstRows {
    /// Finds, for each row, the first row that is equal to it. `hash` and `are_equal` need to consider only
    /// the dense vectors.
    #[inline(always)]
    fn classify(
        &mut self,
        vectors: &Vectors,
        hash: impl Fn(usize) -> u64,
        are_equal: impl Fn(usize, usize) -> bool,
    ) -> &Duplicates {
        let rare_rows = || vectors.rare_rows.iter().map(|&row| row as usize);
        let starts = [0].into_iter().chain(rare_rows().map(|row| row + 1));
        let usual = starts.zip(rare_rows().chain([vectors.rows])).map(|(start, end)| start..end);
        self.found.first_of.resize(vectors.rows, 0);
        self.classify_among(vectors.rows, usual, &hash, &are_equal);
        let are_equal = |one, other| are_equal(one, other) && vectors.have_same_sparse(one, other);
        self.classify_among(rare_rows().len(), rare_rows().map(|row| row..row + 1), &hash, are_equal);
        &self.found
    }

    /// `ranges` must be in ascending order, and hold at most `rows` rows.
    #[inline(always)]
    fn classify_among(
        &mut self,
        rows: usize,
        ranges: impl Iterator<Item = Range<usize>>,
        hash: impl Fn(usize) -> u64,
        are_equal: impl Fn(usize, usize) -> bool,
    ) {
        let used_slots = (rows * SLOTS_PER_ROW).next_power_of_two().clamp(2, MAX_SLOTS);
        let shift = u64::BITS - used_slots.ilog2();
        let slots = &mut *self.slots;
        slots[..used_slots].fill(EMPTY);
        for range in ranges {
            for (row, first_of) in range.clone().zip(&mut self.found.first_of[range]) {
                let mut at = (hash(row) >> shift) as u16;
                let mut first = claim(&mut slots[usize::from(at)], row);
                while !are_equal(row, first) {
                    at = at.wrapping_add(1) & (used_slots - 1) as u16;
                    first = claim(&mut slots[usize::from(at)], row);
                }
                *first_of = first as u16;
            }
        }
    }
}

/// Returns the first row to have reached a slot, which may be this one.
#[inline(always)]
fn claim(slot: &mut u16, row: usize) -> usize {
    let first = usize::from(*slot).min(row);
    *slot = first as u16;
    first
}

/// Lists the rows that are the first of their class. A SIMD comparison tests 16 rows at a time.
fn list_firsts(first_of: &[u16], firsts: &mut Vec<u32>) {
    const BLOCK: usize = 16;
    firsts.clear();
    let (blocks, rest) = first_of.as_chunks::<BLOCK>();
    let mut rows = i16x16::from(std::array::from_fn(|row| row as i16));
    for (start, blocks) in (0..).step_by(4 * BLOCK).zip(blocks.chunks(4)) {
        let mut flags = 0u64;
        for (at, block) in blocks.iter().enumerate() {
            flags |= u64::from(i16x16::from(block.map(|first| first as i16)).simd_eq(rows).to_bitmask())
                << (at * BLOCK);
            rows += i16x16::splat(BLOCK as i16);
        }
        firsts.extend((0..flags.count_ones()).map(|_| {
            let row = start + flags.trailing_zeros();
            flags &= flags - 1;
            row
        }));
    }
    let rest = (first_of.len() - rest.len()..).zip(rest);
    firsts.extend(rest.filter(|&(row, &first)| usize::from(first) == row).map(|(row, _)| row as u32));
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
            prop_assert_eq!(&found.firsts, &firsts);
        }
    }
}
