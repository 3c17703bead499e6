//! Finds the rows of a batch that have the same key and the same value, with a branch-free hash table.
//!
//! An ordinary hash table branches on whether a row is new to it, which the processor cannot predict. Here a slot
//! holds the lowest row number that has reached it, and an empty slot is higher than any. So a row takes the
//! minimum of its slot and itself, and compares itself with that row: a new row finds itself, and a duplicate
//! finds the first of its kind. Only a collision takes a branch, and probes the next slot.

use arrow::array::BinaryArray;
use wide::i16x16;

use crate::{ColumnVector, hash_vectors, random_seed};

/// Row numbers and slot numbers take 16 bits, so that the slots stay in the first-level cache.
const MAX_SLOTS: usize = 1 << 16;
const MAX_ROWS: usize = MAX_SLOTS / 2;
const SLOTS_PER_ROW: usize = 4;
const EMPTY: u16 = u16::MAX;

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
        let Varying { vectors, words, strings } = Varying::of(values);
        let word = if words.len() == 1 && strings.is_empty() {
            vectors[0].clone()
        } else {
            hash_vectors(&vectors, rows, self.seed, &mut self.hashes);
            let hashes = &self.hashes[..rows];
            let are_equal =
                |one, other| have_same_words(&words, one, other) && have_same_strings(&strings, one, other);
            self.table.classify(rows, |row| hashes[row], are_equal);
            self.table.found.first_of.iter().map(|&first| i64::from(first)).collect()
        };
        // The hash of a single word is a bijection.
        hash_vectors(&[word], rows, !self.seed, &mut self.values);
    }

    pub fn find(&mut self, key: &[ColumnVector]) -> &Duplicates {
        let Varying { vectors, words, strings } = Varying::of(key);
        let values = &self.values[..];
        let rows = values.len();
        if let (&[keys], []) = (&words[..], &strings[..]) {
            let keys = &keys[..rows];
            let multiplier = self.multiplier;
            let hash =
                move |row: usize| values[row].wrapping_add((keys[row] as u64).wrapping_mul(multiplier));
            let are_equal =
                move |one: usize, other: usize| values[one] == values[other] && keys[one] == keys[other];
            return self.table.classify(rows, hash, are_equal);
        }
        hash_vectors(&vectors, rows, self.seed, &mut self.hashes);
        self.hashes.iter_mut().zip(values).for_each(|(hash, &value)| *hash = hash.wrapping_add(value));
        let hashes = &self.hashes[..rows];
        // If two keys are equal then so are their hashes, so these sums are equal only if the values are too.
        let are_equal = |one: usize, other: usize| {
            hashes[one] == hashes[other]
                && have_same_words(&words, one, other)
                && have_same_strings(&strings, one, other)
        };
        self.table.classify(rows, |row| hashes[row], are_equal)
    }
}

/// The vectors that are not constant, as one list and also split into words and strings.
#[derive(Default)]
struct Varying<'a> {
    vectors: Vec<ColumnVector>,
    words: Vec<&'a [i64]>,
    strings: Vec<&'a BinaryArray>,
}

impl<'a> Varying<'a> {
    fn of(vectors: &'a [ColumnVector]) -> Self {
        let mut varying = Self::default();
        for vector in vectors {
            match vector {
                ColumnVector::Constant(_) => continue,
                ColumnVector::Words(words) => varying.words.push(words),
                ColumnVector::Bytes(strings) => varying.strings.push(strings),
            }
            varying.vectors.push(vector.clone());
        }
        varying
    }
}

#[inline(always)]
fn have_same_words(vectors: &[&[i64]], one: usize, other: usize) -> bool {
    vectors.iter().all(|words| words[one] == words[other])
}

#[inline(always)]
fn have_same_strings(vectors: &[&BinaryArray], one: usize, other: usize) -> bool {
    // If a dictionary has missed only a few strings, most are empty, and `==` would call `memcmp` even for those.
    let are_equal = |a: &[u8], b: &[u8]| a.len() == b.len() && (a.is_empty() || a == b);
    vectors.iter().all(|strings| are_equal(strings.value(one), strings.value(other)))
}

/// A hash table of row numbers, probed linearly.
struct FirstRows {
    slots: Box<[u16; MAX_SLOTS]>,
    found: Duplicates,
}

impl FirstRows {
    #[inline(always)]
    fn classify(
        &mut self,
        rows: usize,
        hash: impl Fn(usize) -> u64,
        are_equal: impl Fn(usize, usize) -> bool,
    ) -> &Duplicates {
        let used_slots = (rows * SLOTS_PER_ROW).next_power_of_two().clamp(2, MAX_SLOTS);
        let shift = u64::BITS - used_slots.ilog2();
        let slots = &mut *self.slots;
        slots[..used_slots].fill(EMPTY);
        self.found.first_of.resize(rows, 0);
        let first_of = &mut self.found.first_of[..rows];
        for (row, first_of) in first_of.iter_mut().enumerate() {
            let mut at = (hash(row) >> shift) as u16;
            let mut first = claim(&mut slots[usize::from(at)], row);
            while !are_equal(row, first) {
                at = at.wrapping_add(1) & (used_slots - 1) as u16;
                first = claim(&mut slots[usize::from(at)], row);
            }
            *first_of = first as u16;
        }
        list_firsts(first_of, &mut self.found.firsts);
        &self.found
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
            kinds in [0..6u8, 0..6u8, 0..6u8, 0..6u8, 0..6u8],
            key_vectors in 0..5usize,
        ) {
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
