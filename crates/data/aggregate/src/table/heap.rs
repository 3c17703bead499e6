//! The string storage of a group table. A group refers to a string by one word, with the offset in the high half
//! and the length in the low half.

use tidewater_sys::{PageBuffer, prefetch};

use crate::merge::Merge;

pub struct StringHeap {
    bytes: PageBuffer,
    used: usize,
    /// Where a merge writes a state that replaces the one it was given.
    replacement: Vec<u8>,
}

pub fn length_of(word: i64) -> usize {
    word as u32 as usize
}

fn start_of(word: i64) -> usize {
    (word >> 32) as usize
}

fn word_for(start: usize, length: usize) -> i64 {
    (start as i64) << 32 | length as i64
}

impl StringHeap {
    pub fn new() -> Self {
        Self { bytes: PageBuffer::empty(), used: 0, replacement: Vec::new() }
    }

    pub fn used(&self) -> usize {
        self.used
    }

    pub fn capacity(&self) -> usize {
        self.bytes.len()
    }

    pub fn grow(&mut self, capacity: usize) {
        self.bytes.resize(capacity);
    }

    #[inline]
    fn reserve(&mut self, bytes: usize) {
        if self.used + bytes > self.capacity() {
            self.grow(self.used + bytes.max(self.used / 16));
        }
    }

    pub fn clear(&mut self) {
        self.used = 0;
    }

    /// Stores a string, and returns the word that refers to it. That word is zero for an empty string.
    #[inline]
    pub fn push(&mut self, string: &[u8]) -> i64 {
        if string.is_empty() {
            return 0;
        }
        let start = self.used;
        self.used += string.len();
        self.bytes[start..self.used].copy_from_slice(string);
        word_for(start, string.len())
    }

    #[inline]
    pub fn get(&self, word: i64) -> &[u8] {
        &self.bytes[start_of(word)..][..length_of(word)]
    }

    #[inline]
    pub fn holds(&self, word: i64, string: &[u8]) -> bool {
        length_of(word) == string.len() && (string.is_empty() || self.get(word) == string)
    }

    #[inline]
    pub fn prefetch(&self, word: i64) {
        prefetch(&self.bytes, start_of(word));
        prefetch(&self.bytes, start_of(word) + length_of(word).saturating_sub(1));
    }

    /// Merges a state into the one that `word` names, and returns the word of the result. A state that grows moves
    /// to the end of the heap, and its old place is unused until the table is drained.
    #[inline]
    pub fn merge(&mut self, word: i64, other: &[u8], merge: Merge) -> i64 {
        if word == 0 {
            self.reserve(other.len());
            return self.push(other);
        }
        let mut start = start_of(word);
        self.replacement.clear();
        merge(&mut self.bytes[start..][..length_of(word)], other, &mut self.replacement);
        let length = self.replacement.len();
        if length == 0 {
            return word;
        }
        if length > length_of(word) {
            self.reserve(length);
            start = self.used;
            self.used += length;
        }
        self.bytes[start..][..length].copy_from_slice(&self.replacement);
        word_for(start, length)
    }
}
