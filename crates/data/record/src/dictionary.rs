//! Dictionary encoding for the most frequent words of a key. An encoded row stores such a word as its frequency
//! rank.

use std::sync::Arc;
use tidewater_sys::vectorized;

use hashbrown::HashMap;

/// A dictionary must save this many bits a row to be worth sending and looking up.
const MIN_SAVING_BITS: usize = 5;
const MIN_SLOTS_PER_WORD: usize = 3;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A direct-mapped table, so a lookup has no branch. If two words share a slot, the rarer one is not found.
///
/// A word's hash is a bijection. Its top bits choose the slot, which holds the rest of the hash and then the rank
/// (quotienting). So one load both finds a rank and shows whether it is this word's.
#[derive(Clone, Debug)]
pub struct WordDictionary {
    /// Padded to a power of two.
    by_rank: Arc<[u64]>,
    slots: Arc<[u64]>,
}

impl WordDictionary {
    /// Returns the words of a sample that are worth a rank, the most frequent first.
    pub fn learn(sample: &[i64], max_words: usize) -> Vec<i64> {
        let (Some(min), Some(max)) = (sample.iter().min(), sample.iter().max()) else { return Vec::new() };
        let mut counts: HashMap<i64, usize> = HashMap::new();
        sample.iter().for_each(|&word| *counts.entry(word).or_default() += 1);
        let mut counts: Vec<_> = counts.into_iter().filter(|(_, count)| *count > 1).collect();
        counts.sort_unstable_by_key(|&(word, count)| (std::cmp::Reverse(count), word));
        counts.truncate(max_words);

        let width = |number: u64| (u64::BITS - number.leading_zeros()) as usize;
        let word_width = width(max.abs_diff(*min));
        // One occurrence of each word is discounted, because the word was chosen for being in the sample.
        let saving =
            |(rank, (_, count)): (u64, &(i64, usize))| (count - 1) * word_width.saturating_sub(width(rank));
        let pays = (0..).zip(&counts).map(saving).sum::<usize>() >= MIN_SAVING_BITS * sample.len();
        if pays { counts.into_iter().map(|(word, _)| word).collect() } else { Vec::new() }
    }

    /// Builds a dictionary from its words, which are in descending order of frequency.
    pub fn new(words: &[i64]) -> Option<Self> {
        u16::try_from(words.len()).ok().filter(|&count| count > 0)?;
        let count = (MIN_SLOTS_PER_WORD * words.len()).next_power_of_two();
        let mut slots = vec![count as u64 - 1; count];
        let mut by_rank: Vec<_> = words.iter().map(|&word| word as u64).collect();
        for (rank, word) in by_rank.iter().enumerate().rev() {
            let hash = word.wrapping_mul(MULTIPLIER);
            slots[(hash >> (64 - count.ilog2())) as usize] = hash << count.ilog2() | rank as u64;
        }
        by_rank.resize(words.len().next_power_of_two(), 0);
        Some(Self { by_rank: by_rank.into(), slots: slots.into() })
    }

    /// Every rank fits in this many bits.
    pub(crate) fn rank_bits(&self) -> u8 {
        self.by_rank.len().ilog2() as u8
    }

    /// Replaces `found` with the rank of each word, or with a number that is too wide to be one.
    pub(crate) fn find_ranks(&self, words: &[u64], found: &mut Vec<u64>) {
        found.resize(words.len(), 0);
        let slots = &self.slots[..];
        vectorized!(&mut found[..], |found| {
            let last = slots.len().checked_sub(1).expect("a power of two");
            let slot_bits = slots.len().ilog2();
            for (rank, word) in found.iter_mut().zip(words) {
                let rotated = word.wrapping_mul(MULTIPLIER).rotate_left(slot_bits);
                *rank = slots[rotated as usize & last] ^ rotated & !(last as u64);
            }
        })
    }

    /// Adds the word of each rank to `sums`. A rank that is out of range, as in a forged block, wraps around.
    pub(crate) fn add_words(&self, ranks: &[u64], sums: &mut [u64]) {
        let by_rank = &self.by_rank[..];
        vectorized!(sums, |sums| {
            let last = by_rank.len().checked_sub(1).expect("a power of two");
            for (sum, &rank) in sums.iter_mut().zip(ranks) {
                *sum = sum.wrapping_add(by_rank[rank as usize & last]);
            }
        })
    }

    pub(crate) fn most_frequent(&self) -> u64 {
        self.by_rank[0]
    }
}
