//! A register-blocked Bloom filter (Lang et al., 2019): each key sets four bits of one word, so a test is one load.

use tidewater_batch::PageVec;
use tidewater_sys::prefetch;

const PREFETCH_ROWS: usize = 32;

pub struct BloomFilter(PageVec<u64>);

impl BloomFilter {
    pub fn new(bytes: usize) -> Self {
        Self(PageVec::filled(0, bytes / size_of::<u64>() + 1))
    }

    pub fn insert(&mut self, hashes: &[u64]) {
        let words = &mut self.0[..];
        for (at, &hash) in hashes.iter().enumerate() {
            prefetch(words, place(hashes[(at + PREFETCH_ROWS).min(hashes.len() - 1)], words));
            words[place(hash, words)] |= bits(hash);
        }
    }

    /// Gives 1 for each hash that may have been inserted, and 0 for the others.
    pub fn test(&self, hashes: &[u64]) -> Vec<u8> {
        let words = &self.0[..];
        let test = |(at, &hash): (usize, &u64)| {
            prefetch(words, place(hashes[(at + PREFETCH_ROWS).min(hashes.len() - 1)], words));
            u8::from(bits(hash) & !words[place(hash, words)] == 0)
        };
        hashes.iter().enumerate().map(test).collect()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[inline(always)]
fn place(hash: u64, words: &[u64]) -> usize {
    ((hash >> 32) as usize * words.len()) >> 32
}

#[inline(always)]
fn bits(hash: u64) -> u64 {
    (0..4).fold(0, |bits, number| bits | 1 << (hash >> (6 * number) & 63))
}
