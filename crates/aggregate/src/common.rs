//! The commonest words of a key, so that a compressed run can name each in a few bits.

use hashbrown::HashMap;

/// The plan goes to every worker, and each doubling of this would save only about one more bit a row.
const MOST_WORDS: usize = 1024;
/// A dictionary must save this many bits a row, to pay for being looked up.
const LEAST_SAVING: usize = 4;

/// A word's code is its hash, so finding it takes one load. Of two words with one hash, the rarer has no code.
#[derive(Debug)]
pub struct CommonWords {
    by_code: Box<[i64]>,
    shift: u32,
}

impl CommonWords {
    /// The words of a sample that are worth a code, the commonest first.
    pub(crate) fn learn(sample: &[i64]) -> Vec<i64> {
        let mut counts: HashMap<i64, usize> = HashMap::new();
        sample.iter().for_each(|&word| *counts.entry(word).or_default() += 1);
        let mut counts: Vec<_> = counts.into_iter().filter(|(_, count)| *count > 2).collect();
        counts.sort_unstable_by_key(|&(word, count)| (std::cmp::Reverse(count), word));
        let words: Vec<_> = counts.iter().take(MOST_WORDS).map(|(word, _)| *word).collect();
        let (Some(common), Some(least), Some(most)) =
            (Self::new(&words), sample.iter().min(), sample.iter().max())
        else {
            return Vec::new();
        };
        let has_code = |word: &i64| common.word(common.code(*word)) == *word;
        let saving = (most.abs_diff(*least).max(1).ilog2() as usize + 1).saturating_sub(common.bits());
        let pays =
            sample.iter().filter(|word| has_code(word)).count() * saving >= (1 + LEAST_SAVING) * sample.len();
        if pays { words } else { Vec::new() }
    }

    /// From its words, the commonest first.
    pub fn new(words: &[i64]) -> Option<Self> {
        let codes = (4 * words.len()).next_power_of_two().clamp(2, 2 * MOST_WORDS);
        let mut common = Self { by_code: vec![*words.first()?; codes].into(), shift: 64 - codes.ilog2() };
        for &word in words.iter().rev() {
            common.by_code[common.code(word) as usize] = word;
        }
        Some(common)
    }

    /// The width of a code.
    pub fn bits(&self) -> usize {
        64 - self.shift as usize
    }

    /// The only code that this word could have. It has it if [`CommonWords::word`] gives the word back.
    #[inline]
    pub fn code(&self, word: i64) -> u64 {
        (word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift
    }

    #[inline]
    pub fn word(&self, code: u64) -> i64 {
        self.by_code[code as usize]
    }
}
