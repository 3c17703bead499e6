//! Replaces the most frequent words of a key by their frequency ranks, for the whole job.
//!
//! A rank takes few bits in an encoded row, and is its group's position in an array. The map looks each word up once,
//! and only a finished group's key is converted back.
//!
//! The conversion is a permutation of all words, so no flag has to tell ranks from other words. It first subtracts a
//! base, so that the other words follow the ranks. Then each common word takes the place of its rank, and an uncommon
//! word that was in such a place takes one that a common word has left.

use std::sync::{Arc, OnceLock};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tidewater_sys::{PageBuffer, look_up, vectorized};
use tidewater_types::format::Since;
use tidewater_vector::{ValueRange, width_of};

/// Ranks must save this many bits a row to be worth sending and looking up.
const MIN_SAVING_BITS: i64 = 5;
const MIN_SLOTS_PER_WORD: usize = 3;
/// With so many slots, a word is hardly ever lost to another. A short list can afford that.
const AMPLE_SLOTS_PER_WORD: usize = 32;
const MAX_AMPLE_SLOTS: usize = 4 << 10;
/// No rank is this high.
const EMPTY: i64 = -1;
const MAX_WORDS: usize = 1 << 20;
/// Up to this fraction of a sample's different words, at each end, may be outliers that do not move the base.
const OUTLIERS_DIVISOR: usize = 256;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// What the plan holds of a key's ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommonWords {
    /// The most frequent first.
    words: Vec<i64>,
    /// Hardly any word is below this.
    base: i64,
    /// Further words, each as its difference from the one before. Equally frequent words are in order, so these are short.
    #[serde(with = "Since::<14>")]
    steps: Vec<i64>,
    /// A plan is copied and checked many times, and only encoding and decoding need these tables.
    #[serde(skip)]
    ranks: Arc<OnceLock<Option<Ranks>>>,
}

impl CommonWords {
    /// Ranks the words that occur `min_count` times in a `sample`, other than in its part `held_out`. A burst of one word counts once.
    pub fn learn_many(sample: &[i64], held_out: &[i64], min_count: i32, max_words: usize) -> Option<Self> {
        /// If the different words are at most this fraction of the sample, even the rarest costs little, and gets a rank.
        const FEW_WORDS_DIVISOR: usize = 64;
        let mut counts = count_bursts(sample, held_out);
        let min_count = if counts.len() * FEW_WORDS_DIVISOR <= sample.len() { i32::MIN } else { min_count };
        let base = ValueRange {
            step: 1,
            ..ValueRange::of(&inliers(counts.iter().map(|&(word, _)| word).collect())?)
        };
        let base = base.frame(0, true).map_or(base.min, |frame| frame.base);
        counts.retain(|&(_, count)| count >= min_count);
        counts.sort_unstable_by_key(|&(word, count)| (std::cmp::Reverse(count), word));
        counts.truncate(max_words);
        let steps = counts.windows(2).map(|pair| pair[1].0.wrapping_sub(pair[0].0)).collect();
        Some(Self { words: vec![counts.first()?.0], base, steps, ranks: Arc::default() })
    }

    pub fn count(&self) -> usize {
        self.words.len() + self.steps.len()
    }

    pub fn truncate(&mut self, max_words: usize) {
        if max_words < self.count() {
            self.ranks = Arc::default();
        }
        self.words.truncate(max_words);
        self.steps.truncate(max_words - self.words.len());
    }

    /// Returns `None` unless there is a valid number of words.
    pub fn ranks(&self) -> Option<&Ranks> {
        self.ranks.get_or_init(|| Ranks::new(self)).as_ref()
    }

    fn iter(&self) -> impl Iterator<Item = i64> {
        let further = self.steps.iter().scan(self.words.last().copied().unwrap_or(0), |word, step| {
            *word = word.wrapping_add(*step);
            Some(*word)
        });
        self.words.iter().copied().chain(further)
    }

    /// Returns `None` if ranks would save too little.
    pub fn learn(sample: &[i64], max_words: usize) -> Option<Self> {
        let mut counts: HashMap<i64, i64> = HashMap::new();
        sample.iter().for_each(|&word| *counts.entry(word).or_default() += 1);
        let range = ValueRange::of(&inliers(counts.keys().copied().collect())?);
        let plain_bits = i64::from(range.frame(0, true)?.width) * sample.len() as i64;
        let frame = ValueRange { step: 1, ..range }.frame(0, true)?;

        let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 1));
        counts.sort_unstable_by_key(|&(word, count)| (std::cmp::Reverse(count), word));
        counts.truncate(max_words);
        // One occurrence of each word is discounted, because the word was chosen for being in the sample.
        let saving = |(rank, (_, count)): (u64, &(i64, i64))| {
            (count - 1) * i64::from(frame.width.saturating_sub(width_of(rank)))
        };
        let bits = (i64::from(frame.width) + MIN_SAVING_BITS) * sample.len() as i64
            - (0..).zip(&counts).map(saving).sum::<i64>();
        let words = counts.into_iter().map(|(word, _)| word).collect();
        (bits <= plain_bits).then_some(Self {
            words,
            base: frame.base,
            steps: Vec::new(),
            ranks: Arc::default(),
        })
    }
}

/// Counts each word's bursts in `added`, less those in `subtracted`. Each thread takes the words of some hashes.
fn count_bursts(added: &[i64], subtracted: &[i64]) -> Vec<(i64, i32)> {
    const THREAD_BITS: u32 = 2;
    const CHUNK_WORDS: usize = 1024;
    let count_part = |part: u64| {
        let (mut counts, mut own) = (HashMap::<i64, i32>::new(), [0; CHUNK_WORDS]);
        for (words, change) in [(added, 1), (subtracted, -1)] {
            let mut previous = words.first().map_or(0, |first| !first);
            for chunk in words.chunks(CHUNK_WORDS) {
                // A branch on the hash would be mispredicted.
                let mut filled = 0;
                for &word in chunk {
                    let is_own = (word as u64).wrapping_mul(MULTIPLIER) >> (u64::BITS - THREAD_BITS) == part;
                    own[filled] = word;
                    filled += usize::from(is_own & (word != std::mem::replace(&mut previous, word)));
                }
                own[..filled].iter().for_each(|&word| *counts.entry(word).or_default() += change);
            }
        }
        Vec::from_iter(counts)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..1 << THREAD_BITS).map(|part| scope.spawn(move || count_part(part))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a panic ends the process")).collect()
    })
}

/// Leaves out the few words that are far from all the others.
fn inliers(mut words: Vec<i64>) -> Option<Vec<i64>> {
    let last = words.len().checked_sub(1)?;
    let low = *words.select_nth_unstable(last / OUTLIERS_DIVISOR).1;
    let high = *words.select_nth_unstable(last - last / OUTLIERS_DIVISOR).1;
    let reach = high.abs_diff(low);
    words.retain(|word| {
        (low.saturating_sub_unsigned(reach)..=high.saturating_add_unsigned(reach)).contains(word)
    });
    Some(words)
}

/// The permutation. An *offset* is a word minus the base, and a *code* is what the word is converted to.
pub struct Ranks {
    base: i64,
    /// The offset of each rank.
    offsets: Vec<i64>,
    /// A word can be in only one pair of slots, so that a lookup has no branch. If three words share a pair, the rarest gets no rank. The
    /// hash is a bijection whose high bits choose the pair. So a slot has room for the other bits, which confirm the word, above its rank.
    slots: PageBuffer,
    /// The code of each uncommon word whose offset is a rank, by that offset.
    displaced: Vec<i64>,
    /// The inverse of `displaced`: the offset of the uncommon word that took each rank's old place.
    successors: Vec<u32>,
}

impl std::fmt::Debug for Ranks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ranks", self.count())
    }
}

impl Ranks {
    /// Returns `None` unless there is a valid number of words. They need not differ.
    pub fn new(common: &CommonWords) -> Option<Self> {
        let words = Some(common.count()).filter(|count| (1..=MAX_WORDS).contains(count))?;
        let slots = (MIN_SLOTS_PER_WORD * words).max((AMPLE_SLOTS_PER_WORD * words).min(MAX_AMPLE_SLOTS));
        let mut table = PageBuffer::huge(size_of::<i64>() * slots.next_power_of_two());
        table.words_mut().fill(EMPTY);
        let pairs = table.words_mut().as_chunks_mut().0;
        let mut offsets = Vec::with_capacity(words);
        for offset in common.iter().map(|word| word.wrapping_sub(common.base)) {
            let (pair, confirmation) = pair_of(offset, pairs.len());
            let is_new = rank_in(pairs[pair], confirmation) >= offsets.len() as u64;
            if let Some(slot) = pairs[pair].iter_mut().find(|slot| **slot == EMPTY && is_new) {
                *slot = (confirmation | offsets.len() as u64) as i64;
                offsets.push(offset);
            }
        }
        let count = offsets.len();
        let mut ranks = Self {
            base: common.base,
            offsets,
            slots: table,
            displaced: vec![0; count],
            successors: vec![0; count],
        };
        let homeless = Vec::from_iter((0..count).filter(|&offset| ranks.find(offset as i64).is_none()));
        let vacated = ranks.offsets.iter().enumerate().filter(|(_, offset)| **offset as usize >= count);
        for (offset, (rank, &place)) in homeless.into_iter().zip(vacated) {
            ranks.displaced[offset] = place;
            ranks.successors[rank] = offset as u32;
        }
        Some(ranks)
    }

    pub fn count(&self) -> usize {
        self.offsets.len()
    }

    fn find(&self, offset: i64) -> Option<usize> {
        let pairs = self.slots.words().as_chunks().0;
        let (pair, confirmation) = pair_of(offset, pairs.len());
        Some(rank_in(pairs[pair], confirmation) as usize).filter(|&rank| rank < self.count())
    }

    pub fn encode(&self, words: &[i64]) -> Vec<i64> {
        let (base, offsets, pairs) = (self.base, &self.offsets[..], self.slots.words().as_chunks::<2>().0);
        let mut positions = vec![0; words.len()];
        vectorized!(
            &mut positions[..],
            |positions| for (position, word) in positions.iter_mut().zip(words) {
                *position = pair_of(word.wrapping_sub(base), pairs.len()).0 as u32;
            }
        );
        let found = look_up(pairs, &positions, |position| position as usize, |_, pair| pair);
        let (found, mut codes) = (&found[..], vec![0; words.len()]);
        let least_uncommon = vectorized!(&mut codes[..], |codes| {
            let mut least_uncommon = u64::MAX;
            for ((code, word), &pair) in codes.iter_mut().zip(words).zip(found) {
                let offset = word.wrapping_sub(base);
                let rank = rank_in(pair, pair_of(offset, pairs.len()).1);
                let is_common = -i64::from(rank < offsets.len() as u64);
                *code = rank as i64 & is_common | offset & !is_common;
                least_uncommon = least_uncommon.min((offset | is_common) as u64);
            }
            least_uncommon
        });
        if least_uncommon < offsets.len() as u64 {
            for (code, word) in codes.iter_mut().zip(words) {
                let offset = word.wrapping_sub(base);
                let is_taken = offsets[(offset as usize).min(offsets.len() - 1)] != offset;
                if (*code == offset) & ((offset as usize) < offsets.len()) & is_taken {
                    *code = self.displaced[offset as usize];
                }
            }
        }
        codes
    }

    pub fn decode(&self, codes: &[i64]) -> Vec<i64> {
        let offset = |code: i64| match self.offsets.get(code as usize) {
            Some(&offset) => offset,
            None => self.find(code).map_or(code, |rank| self.successors[rank].into()),
        };
        codes.iter().map(|&code| offset(code).wrapping_add(self.base)).collect()
    }
}

/// Returns an offset's pair of slots, and the bits that confirm it there. `pairs` is a power of two.
#[inline(always)]
fn pair_of(offset: i64, pairs: usize) -> (usize, u64) {
    let hash = (offset as u64).wrapping_mul(MULTIPLIER);
    ((hash >> (u64::BITS - pairs.trailing_zeros())) as usize, hash << pairs.trailing_zeros())
}

/// Returns a number above all ranks if neither slot is confirmed.
#[inline(always)]
fn rank_in([first, second]: [i64; 2], confirmation: u64) -> u64 {
    (first as u64 ^ confirmation).min(second as u64 ^ confirmation)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_word_comes_back_whatever_the_common_words_are(
            common in prop::collection::vec(prop_oneof![-20..200i64, any::<i64>()], 1..100),
            base in prop_oneof![-30..30i64, any::<i64>()],
            others: Vec<i64>,
            others_steps in prop::collection::vec(-9..9i64, 0..30),
        ) {
            let words = Vec::from_iter(common.iter().copied().chain(-50..250).chain(others));
            let ranks = Ranks::new(&CommonWords { words: common, base, steps: others_steps, ranks: Arc::default() }).unwrap();
            let codes = ranks.encode(&words);
            prop_assert_eq!(codes[0], 0);
            prop_assert_eq!(&ranks.decode(&codes), &words);
            prop_assert_eq!(Vec::from_iter(words.iter().map(|&word| ranks.encode(&[word])[0])), codes);
        }
    }

    #[test]
    fn only_a_skewed_key_with_wide_words_gets_ranks() {
        let learn = |word: fn(i64) -> i64| CommonWords::learn(&Vec::from_iter((0..10_000).map(word)), 100);
        assert!(learn(|row| row % 50).is_none());
        assert!(learn(|row| row % 50 * 3_600_000).is_none());
        assert!(learn(|row| row * row).is_none());
        assert!(learn(|_| 7).is_none());
        assert!(CommonWords::learn(&[], 100).is_none());

        let word =
            |row| if row == 0 { i64::MIN } else { (1 << 50) + if row % 2 == 0 { 77 } else { row * row } };
        let ranks = Ranks::new(&learn(word).unwrap()).unwrap();
        assert_eq!(ranks.encode(&[word(2)]), [0]);
        assert!((0..1 << 27).contains(&ranks.encode(&[word(9999)])[0]), "an outlier has moved the base");
    }
}
