//! Finds the code of a string in a key's dictionary.
//!
//! Every row group looks its own dictionary up, by when this table has left the cache. So it is as small as it can be:
//! an index of entry numbers, over strings that lie end to end.

use std::hash::BuildHasher;

use arrow::array::{Array, BinaryArray};
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};

use crate::key::{FIRST_ENTRY, LITERAL};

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
