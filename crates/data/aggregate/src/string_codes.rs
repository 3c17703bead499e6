//! Finds the code of a string in a key's dictionary.
//!
//! Every row group looks its own dictionary up, by when this table has left the cache. So it is as small as it can be:
//! an index of entry numbers, over strings that lie end to end.

use std::hash::BuildHasher;

use arrow::array::{Array, BinaryArray};
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};

use tidewater_vector::all_rows_where;

use crate::key::{FIRST_ENTRY, LITERAL};
use crate::random_seed;
use crate::template::Packed;

#[derive(Debug)]
pub struct StringCodes {
    strings: BinaryArray,
    index: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

impl StringCodes {
    pub fn new(entries: &[Bytes]) -> Self {
        let strings = BinaryArray::from_iter_values(entries);
        let hasher = DefaultHashBuilder::default();
        let hash = |&entry: &u32| hasher.hash_one(strings.value(entry as usize));
        let mut index = HashTable::with_capacity(entries.len());
        for entry in 0..entries.len() as u32 {
            index.insert_unique(hash(&entry), entry, hash);
        }
        Self { strings, index, hasher }
    }

    /// Returns [`LITERAL`] for a string that is not in the dictionary.
    #[inline]
    pub fn of(&self, string: &[u8]) -> i64 {
        let is_equal = |&entry: &u32| self.strings.value(entry as usize) == string;
        self.index
            .find(self.hasher.hash_one(string), is_equal)
            .map_or(LITERAL, |&entry| FIRST_ENTRY + i64::from(entry))
    }

    pub fn of_all(&self, strings: &BinaryArray) -> Vec<i64> {
        if self.index.is_empty() {
            return vec![LITERAL; strings.len()];
        }
        (0..strings.len()).map(|row| self.of(strings.value(row))).collect()
    }
}

/// Finds the codes of packed strings by their words, in a direct-mapped table that needs no branch.
#[derive(Debug)]
pub struct PackedCodes {
    /// Each word of each entry. An entry that is not packed has no slot.
    words: Vec<Vec<i64>>,
    /// The commonest entry with each hash, or [`Self::EMPTY`]. [`Self::SHARED`] is set if another has that hash too.
    slots: Vec<u32>,
    multiplier: u64,
}

impl PackedCodes {
    const SLOTS_PER_ENTRY: usize = 4;
    const SHARED: u32 = 1 << 31;
    const EMPTY: u32 = Self::SHARED - 1;

    pub fn new(entries: Packed) -> Self {
        let slots = vec![Self::EMPTY; Self::SLOTS_PER_ENTRY * entries.mismatches.len()];
        let mut codes = Self { words: Vec::new(), slots, multiplier: random_seed() | 1 };
        for (entry, slot) in
            codes.slots_of(&entries).into_iter().enumerate().filter(|(at, _)| entries.mismatches[*at] == 0)
        {
            let slot = &mut codes.slots[slot as usize];
            *slot = if *slot == Self::EMPTY { entry as u32 } else { *slot | Self::SHARED };
        }
        Self { words: entries.words, ..codes }
    }

    fn slots_of(&self, strings: &Packed) -> Vec<u64> {
        let mut hashes = vec![0u64; strings.mismatches.len()];
        for words in &strings.words {
            for (hash, &word) in hashes.iter_mut().zip(words) {
                *hash = (hash.rotate_left(32) ^ word as u64).wrapping_mul(self.multiplier);
            }
        }
        hashes.iter_mut().for_each(|hash| *hash = ((*hash >> 32) * self.slots.len() as u64) >> 32);
        hashes
    }

    /// `code_of` is asked about the rows that the words leave in doubt.
    pub fn of_all(&self, strings: &Packed, code_of: impl Fn(usize) -> i64) -> Vec<i64> {
        if self.slots.is_empty() {
            return vec![LITERAL; strings.mismatches.len()];
        }
        let slots = Vec::from_iter(self.slots_of(strings).into_iter().map(|slot| self.slots[slot as usize]));
        let mut differences = Vec::from_iter(slots.iter().map(|&slot| i64::from(slot == Self::EMPTY)));
        for (words, of_entries) in strings.words.iter().zip(&self.words) {
            for ((difference, word), slot) in differences.iter_mut().zip(words).zip(&slots) {
                *difference |= word ^ of_entries[((slot & Self::EMPTY) as usize).min(of_entries.len() - 1)];
            }
        }
        const DOUBTED: i64 = -1;
        let code = |((&slot, difference), &mismatch): ((&u32, i64), &u64)| {
            let missed = if slot >= Self::SHARED { DOUBTED } else { LITERAL };
            let code = if difference == 0 { FIRST_ENTRY + i64::from(slot & Self::EMPTY) } else { missed };
            if mismatch == 0 { code } else { DOUBTED }
        };
        let mut codes = Vec::from_iter(slots.iter().zip(differences).zip(&strings.mismatches).map(code));
        for row in all_rows_where(&codes, |code| code == DOUBTED) {
            codes[row as usize] = code_of(row as usize);
        }
        codes
    }
}
