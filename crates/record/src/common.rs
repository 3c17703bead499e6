//! The commonest words of a key, so that a compressed run can name each by its rank.

use std::hint::select_unpredictable;

use hashbrown::HashMap;

/// A dictionary must save this many bits a row, to pay for being sent and looked up.
const MIN_SAVING_BITS: usize = 5;
const SLOTS_PER_WORD: usize = 4;

/// A direct-mapped table, so a lookup has no branch. Of two words with one slot, the rarer is not found.
#[derive(Debug)]
pub struct CommonWords {
    by_rank: Box<[i64]>,
    ranks: Box<[u16]>,
    shift: u32,
}

#[inline(always)]
fn slot(word: i64, shift: u32) -> usize {
    ((word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize
}

impl CommonWords {
    pub const NO_RANK: u16 = u16::MAX;

    /// The words of a sample that are worth a rank, the commonest first.
    pub fn learn(sample: &[i64], max_words: usize) -> Vec<i64> {
        let (Some(min), Some(max)) = (sample.iter().min(), sample.iter().max()) else { return Vec::new() };
        let mut counts: HashMap<i64, usize> = HashMap::new();
        sample.iter().for_each(|&word| *counts.entry(word).or_default() += 1);
        let mut counts: Vec<_> = counts.into_iter().filter(|(_, count)| *count > 1).collect();
        counts.sort_unstable_by_key(|&(word, count)| (std::cmp::Reverse(count), word));
        counts.truncate(max_words);

        let width = |number: u64| (u64::BITS - number.leading_zeros()) as usize;
        let word_width = width(max.abs_diff(*min));
        // One sighting of each word is discounted, as the word was chosen for having been seen.
        let saving =
            |(rank, (_, count)): (u64, &(i64, usize))| (count - 1) * word_width.saturating_sub(width(rank));
        let pays = (0..).zip(&counts).map(saving).sum::<usize>() >= MIN_SAVING_BITS * sample.len();
        if pays { counts.into_iter().map(|(word, _)| word).collect() } else { Vec::new() }
    }

    /// From its words, the commonest first.
    pub fn new(words: &[i64]) -> Option<Self> {
        let count = u16::try_from(words.len()).ok().filter(|&count| count > 0)?;
        let slots = (SLOTS_PER_WORD * words.len()).next_power_of_two();
        let mut common =
            Self { by_rank: words.into(), ranks: vec![0; slots].into(), shift: 64 - slots.ilog2() };
        for rank in (0..count).rev() {
            common.ranks[slot(words[usize::from(rank)], common.shift)] = rank;
        }
        Some(common)
    }

    /// Replaces `found` with the rank of each word.
    #[inline]
    pub fn find_ranks(&self, words: impl Iterator<Item = i64>, found: &mut Vec<u16>) {
        let by_rank = &self.by_rank[..];
        let ranks = &self.ranks[..];
        let shift = self.shift;
        found.clear();
        found.extend(words.map(move |word| {
            let rank = ranks[slot(word, shift)];
            select_unpredictable(by_rank[usize::from(rank)] == word, rank, Self::NO_RANK)
        }));
    }

    pub fn by_rank(&self) -> &[i64] {
        &self.by_rank
    }
}
