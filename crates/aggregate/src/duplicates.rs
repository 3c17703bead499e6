//! Finding the rows of a batch that have the same key and the same value.
//!
//! A hash table would mispredict a branch for most rows that are new to it. So every row first writes its
//! position to a direct-mapped array, and then compares itself with the row that wrote there last. Equal
//! rows share a slot, so either all of them match that row, or none does. Only the few that do not go through
//! a hash table.

use hashbrown::HashTable;

use crate::{Batch, Lane, hash_lanes, random_seed};

/// Positions and slots take 16 bits, to stay in the first-level cache.
const MAX_ROWS: usize = 1 << 16;
const SLOTS_PER_ROW: usize = 4;

/// Divides a batch's rows into classes of equal ones, each with one row as its representative.
#[derive(Default)]
pub struct Duplicates {
    /// For each row, its class's representative.
    pub representative_of: Vec<u16>,
    pub representatives: Vec<u32>,
}

pub struct DuplicateFinder {
    seed: u64,
    /// Random and odd, for multiply-shift hashing of a key of one word.
    multiplier: u64,
    values: Vec<Lane>,
    value_hashes: Vec<u64>,
    /// It is never cleared, since a slot is read only by a row that has written to it.
    last_rows: Box<[u16; MAX_ROWS]>,
    /// The rows whose slot was taken by a different row.
    displaced: Vec<u32>,
    hashes: Vec<u64>,
    found: Duplicates,
}

fn varying(lanes: &[Lane]) -> impl Iterator<Item = Lane> {
    lanes.iter().filter(|lane| !matches!(lane, Lane::Constant(_))).cloned()
}

fn are_equal(lanes: &[Lane], one: usize, other: usize) -> bool {
    lanes.iter().all(|lane| match lane {
        Lane::Words(words) => words[one] == words[other],
        _ => lane.string(one) == lane.string(other),
    })
}

impl DuplicateFinder {
    pub fn new() -> Self {
        Self {
            seed: random_seed(),
            multiplier: random_seed() | 1,
            values: Vec::new(),
            value_hashes: Vec::new(),
            last_rows: vec![0; MAX_ROWS].try_into().expect("the same length"),
            displaced: Vec::new(),
            hashes: Vec::new(),
            found: Duplicates::default(),
        }
    }

    /// Starts on a batch, whose values are the same for all its keys.
    pub fn set_values(&mut self, values: &[Lane], rows: usize) {
        assert!(rows <= MAX_ROWS, "a batch of {rows} rows is too large to count");
        self.values = varying(values).collect();
        hash_lanes(&self.values, rows, !self.seed, &mut self.value_hashes);
    }

    /// Lets go of the batch.
    pub fn clear(&mut self) {
        self.values.clear();
    }

    pub fn find(&mut self, key: &[Lane]) -> &Duplicates {
        let rows = self.value_hashes.len();
        let mut lanes: Vec<_> = varying(key).collect();
        if let [Lane::Words(words)] = &lanes[..] {
            let multiplier = self.multiplier;
            self.write_slots(words.iter().map(|&word| (word as u64).wrapping_mul(multiplier)));
        } else {
            let mut hashes = std::mem::take(&mut self.hashes);
            hash_lanes(&lanes, rows, self.seed, &mut hashes);
            self.write_slots(hashes.iter().copied());
            self.hashes = hashes;
        }
        lanes.extend_from_slice(&self.values);
        match &lanes[..] {
            [Lane::Words(a)] => self.match_words([a]),
            [Lane::Words(a), Lane::Words(b)] => self.match_words([a, b]),
            [Lane::Words(a), Lane::Words(b), Lane::Words(c)] => self.match_words([a, b, c]),
            [Lane::Words(a), Lane::Words(b), Lane::Words(c), Lane::Words(d)] => {
                self.match_words([a, b, c, d])
            }
            lanes => self.match_rows(rows, |one, other| are_equal(lanes, one, other)),
        }
        self.match_displaced(&Batch { rows, lanes });
        &self.found
    }

    /// Leaves each row's slot where its representative will be.
    #[inline(never)]
    fn write_slots(&mut self, key_hashes: impl Iterator<Item = u64>) {
        let rows = self.value_hashes.len();
        let shift = 64 - (rows * SLOTS_PER_ROW).next_power_of_two().clamp(2, MAX_ROWS).ilog2();
        let last_rows = &mut *self.last_rows;
        self.found.representative_of.resize(rows, 0);
        let hashes = self.value_hashes.iter().zip(key_hashes);
        for (row, ((value, key), slot)) in hashes.zip(&mut self.found.representative_of).enumerate() {
            *slot = (value.wrapping_add(key) >> shift) as u16;
            last_rows[usize::from(*slot)] = row as u16;
        }
    }

    #[inline(never)]
    fn match_words<const LANES: usize>(&mut self, lanes: [&[i64]; LANES]) {
        // With one length, they need one bounds check.
        let rows = self.found.representative_of.len();
        let lanes = lanes.map(|words| &words[..rows]);
        self.match_rows(rows, |one, other| {
            lanes.iter().fold(0, |bits, words| bits | words[one] ^ words[other]) == 0
        });
    }

    #[inline(always)]
    fn match_rows(&mut self, rows: usize, are_equal: impl Fn(usize, usize) -> bool) {
        let Duplicates { representative_of, representatives } = &mut self.found;
        representatives.resize(rows, 0);
        self.displaced.resize(rows, 0);
        let last_rows = &*self.last_rows;
        let slots = &mut representative_of[..rows];
        let listed = &mut representatives[..rows];
        let displaced = &mut self.displaced[..rows];
        let mut listed_count = 0;
        let mut displaced_count = 0;
        for row in 0..rows {
            let last = last_rows[usize::from(slots[row])];
            slots[row] = last;
            // With no branch, as one would go either way at random.
            listed[listed_count] = row as u32;
            listed_count += usize::from(usize::from(last) == row);
            displaced[displaced_count] = row as u32;
            displaced_count += usize::from(!are_equal(row, last.into()));
        }
        representatives.truncate(listed_count);
        self.displaced.truncate(displaced_count);
    }

    #[inline(never)]
    fn match_displaced(&mut self, batch: &Batch) {
        let displaced = batch.take(&self.displaced);
        hash_lanes(&displaced.lanes, displaced.rows, self.seed, &mut self.hashes);
        // The table takes a position from a hash's low bits, which are not its best.
        let hash = |&at: &u16| self.hashes[usize::from(at)].rotate_left(32);
        let mut table = HashTable::with_capacity(displaced.rows);
        for (at, &row) in (0..=u16::MAX).zip(&self.displaced) {
            let is_equal = |&other: &u16| are_equal(&displaced.lanes, at.into(), other.into());
            let first = table.entry(hash(&at), is_equal, hash).or_insert_with(|| {
                self.found.representatives.push(row);
                at
            });
            self.found.representative_of[row as usize] = self.displaced[usize::from(*first.get())] as u16;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    /// The same numbers as a lane of each kind.
    fn lane(kind: u8, numbers: impl ExactSizeIterator<Item = u16>) -> Lane {
        match kind {
            0 => Lane::Constant(7),
            1 => Lane::strings(Vec::from_iter(numbers.map(|n| n.to_string())).iter().map(String::as_bytes)),
            2 => numbers.map(|number| i64::from(number) << 48).collect(),
            _ => numbers.map(i64::from).collect(),
        }
    }

    proptest! {
        #[test]
        fn each_class_of_equal_rows_has_one_representative(
            numbers in prop::collection::vec([0..3u16, 0..2u16, 0..9u16, 0..2u16, 0..200u16], 1..3000),
            kinds in [0..6u8, 0..6u8, 0..6u8, 0..6u8, 0..6u8],
            key_lanes in 0..4usize,
        ) {
            let lanes: Vec<_> = (0..5).map(|at| lane(kinds[at], numbers.iter().map(|row| row[at]))).collect();
            let record = |row: usize| Vec::from_iter((0..5).map(|at| (kinds[at] > 0).then_some(numbers[row][at])));
            let mut finder = DuplicateFinder::new();
            finder.set_values(&lanes[key_lanes..], numbers.len());
            // What one key leaves in the slots must not affect the next.
            finder.find(&[]);
            let found = finder.find(&lanes[..key_lanes]);
            let classes: HashSet<_> = (0..numbers.len()).map(record).collect();
            let listed: HashSet<_> = found.representatives.iter().copied().collect();
            prop_assert_eq!(found.representatives.len(), classes.len());
            for (row, &representative) in found.representative_of.iter().enumerate() {
                prop_assert!(listed.contains(&representative.into()));
                prop_assert_eq!(record(row), record(representative.into()));
            }
        }
    }
}
