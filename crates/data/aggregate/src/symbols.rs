//! Compresses strings that follow no template, with a table of symbols (FSST, Boncz et al., 2020).
//!
//! The table is fixed in the plan, so two strings have equal codes only if they are equal. Nothing is decompressed before a
//! group is finished. Codes that fit a few words are hashed, compared and sent as integers are.
//!
//! The library chooses the symbols. Its encoder takes about 100 ns for a short string, so this module has its own.

use std::hint::select_unpredictable;
use std::sync::{Arc, OnceLock};

use arrow::buffer::ScalarBuffer;
use serde::{Deserialize, Serialize};
use tidewater_vector::mask;

use crate::template::{Packed, load};

/// The code of a byte that starts no symbol. The byte follows it. The symbols have the other codes.
const ESCAPE: u8 = 0;
const NOT_ESCAPE: u16 = 1;
const MAX_SYMBOLS: usize = 255;
const MAX_WORDS: usize = 6;
/// At most this fraction of the rows may be too long for the words, because each leaves the fast paths.
const LONG_ROWS_DIVISOR: usize = 200;
/// Codes that do not become words are worth their time only if they are at most this share of their strings.
const MAX_SIZE_SHARE: f64 = 0.75;
const SLOT_BITS: u32 = 11;
const MULTIPLIER: u32 = 0x9e37_79b1;
const MULTIPLIERS_TRIED: u32 = 64;
/// This many strings are packed together, and take as long as the longest of them.
const STEP_STRINGS: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Symbols {
    /// Each has up to eight bytes, the first of them lowest.
    symbols: Vec<u64>,
    /// How many words a string's codes get.
    words: u8,
    #[serde(skip)]
    tables: Arc<OnceLock<Tables>>,
}

impl PartialEq for Symbols {
    fn eq(&self, other: &Self) -> bool {
        (&self.symbols, self.words) == (&other.symbols, other.words)
    }
}

impl std::fmt::Debug for Symbols {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} symbols, {} words", self.symbols.len(), self.words)
    }
}

/// What finds the symbol that a text starts with. A *match* is a code in the low byte, and the symbol's length in the high.
/// It is zero if there is no such symbol.
struct Tables {
    /// The best match of one byte or two, by the text's first two.
    short: Box<[u16; 1 << 16]>,
    /// A longer symbol and its match, by the hash of its first three bytes.
    long: Box<[(u64, u16); 1 << SLOT_BITS]>,
    multiplier: u32,
}

fn length_of(symbol: u64) -> usize {
    (8 - symbol.leading_zeros() as usize / 8).max(1)
}

#[inline(always)]
fn slot_of(text: u64, multiplier: u32) -> usize {
    (((text as u32) << 8).wrapping_mul(multiplier) >> (u32::BITS - SLOT_BITS)) as usize
}

impl Tables {
    /// Any list of symbols is valid.
    fn new(symbols: &[u64]) -> Self {
        let of_length = |lengths: std::ops::RangeInclusive<usize>| {
            let coded = symbols
                .iter()
                .zip(1..=MAX_SYMBOLS as u16)
                .filter(move |(symbol, _)| lengths.contains(&length_of(**symbol)));
            coded.map(|(&symbol, code)| (symbol, (length_of(symbol) as u16) << 8 | code))
        };
        let mut singles = [0; 256];
        of_length(1..=1).for_each(|(symbol, found)| singles[symbol as usize] = found);
        let mut short = singles.repeat(256);
        of_length(2..=2).for_each(|(symbol, found)| short[symbol as usize] = found);
        let collisions = |&multiplier: &u32| {
            let mut is_used = [false; 1 << SLOT_BITS];
            of_length(3..=8)
                .filter(|&(symbol, _)| std::mem::replace(&mut is_used[slot_of(symbol, multiplier)], true))
                .count()
        };
        let multiplier = (1..=MULTIPLIERS_TRIED)
            .map(|power| MULTIPLIER.wrapping_pow(power))
            .min_by_key(collisions)
            .expect("some");
        // No text matches an empty slot, whose length is zero.
        let mut long = vec![(u64::MAX, 0); 1 << SLOT_BITS];
        of_length(3..=8).for_each(|entry| long[slot_of(entry.0, multiplier)] = entry);
        Self {
            short: short.try_into().expect("the same length"),
            long: long.try_into().expect("the same length"),
            multiplier,
        }
    }

    /// Returns the next code of the string that has the `bytes` in `read..end`, as a match. It is zero at the end. Bytes past that
    /// read as zeros, in which no symbol of several bytes ends.
    #[inline(always)]
    fn next(&self, bytes: &[u8], read: usize, end: usize, previous: u16) -> u16 {
        let text = load(bytes, read).swap_bytes() & mask(8 * (end - read).min(8));
        let (symbol, long) = self.long[slot_of(text, self.multiplier)];
        let is_long = text & mask(8 * usize::from(long >> 8 & 15)) == symbol;
        let found = select_unpredictable(is_long, long, self.short[usize::from(text as u16)]);
        let found = select_unpredictable(previous == ESCAPE.into(), 1 << 8 | u16::from(text as u8), found);
        select_unpredictable(read < end, found, 0)
    }
}

impl Symbols {
    /// About what its tables take.
    pub const MEMORY: usize = 170 << 10;

    /// Learns from those of a sample's `rows` that no dictionary has. Returns `None` if it would gain too little.
    pub fn learn(strings: Vec<&[u8]>, rows: usize) -> Option<Self> {
        let symbols = fsst::Compressor::train(&strings).symbol_table().iter().map(|it| it.to_u64()).collect();
        let learnt = Self { symbols, words: 0, tables: Arc::default() };
        let bytes: usize = strings.iter().map(|string| string.len()).sum();
        let length_of_codes = |string: &&[u8]| {
            let mut codes = Vec::new();
            learnt.compress(string, &mut codes);
            codes.len()
        };
        let lengths = Vec::from_iter(strings.iter().map(length_of_codes));
        let are_enough = |&words: &usize| {
            lengths.iter().filter(|&&length| length > 8 * words).count() * LONG_ROWS_DIVISOR <= rows
        };
        // A hash table gives every key all the words, so they must not be far longer than the usual string.
        let are_few = |&words: &usize| 8 * (words - 1) * strings.len() <= bytes / 2 * 3;
        match (1..=MAX_WORDS).find(are_enough).filter(are_few) {
            Some(words) => Some(Self { words: words as u8, ..learnt }),
            None => (lengths.iter().sum::<usize>() as f64 <= MAX_SIZE_SHARE * bytes as f64).then_some(learnt),
        }
    }

    pub fn words(&self) -> usize {
        MAX_WORDS.min(self.words.into())
    }

    pub fn build_tables(&self) {
        self.tables();
    }

    fn tables(&self) -> &Tables {
        self.tables.get_or_init(|| Tables::new(&self.symbols))
    }

    /// Appends a string's codes.
    pub fn compress(&self, string: &[u8], codes: &mut Vec<u8>) {
        let tables = self.tables();
        let mut read = 0;
        let mut found = NOT_ESCAPE;
        while read < string.len() {
            found = tables.next(string, read, string.len(), found);
            codes.push(found as u8);
            read += usize::from(found >> 8);
        }
    }

    /// Packs the codes of the strings of `bytes` that have these starts and lengths into words. The zeros after the codes show
    /// where they end, so a string is a mismatch if it ends in a zero, as well as if it has too many.
    ///
    /// Each round takes one code from every string of a step. So no lookup waits for another, and neither a branch nor the address
    /// of a store depends on the text.
    pub fn pack(&self, bytes: &[u8], strings: impl Iterator<Item = (usize, usize)>) -> Packed {
        let tables = self.tables();
        let (mut reads, ends): (Vec<_>, Vec<_>) =
            strings.map(|(start, length)| (start, start + length)).unzip();
        let ends_in_zero = |(&start, &end): (&usize, &usize)| u64::from(start < end && bytes[end - 1] == 0);
        let mut mismatches = Vec::from_iter(reads.iter().zip(&ends).map(ends_in_zero));
        let mut words = vec![vec![0; ends.len()]; self.words()];
        for (step, (reads, ends)) in reads.chunks_mut(STEP_STRINGS).zip(ends.chunks(STEP_STRINGS)).enumerate()
        {
            let mut matches = [NOT_ESCAPE; STEP_STRINGS];
            for round in 0..8 * words.len() {
                let words = &mut words[round / 8][step * STEP_STRINGS..];
                let mut unread = 0;
                for (((read, &end), found), word) in reads.iter_mut().zip(ends).zip(&mut matches).zip(words) {
                    *found = tables.next(bytes, *read, end, *found);
                    *word |= i64::from(*found as u8) << (round % 8 * 8);
                    *read += usize::from(*found >> 8);
                    unread |= end - *read;
                }
                if unread == 0 {
                    break;
                }
            }
        }
        for (mismatch, (read, end)) in mismatches.iter_mut().zip(reads.iter().zip(&ends)) {
            *mismatch |= (end - read) as u64;
        }
        Packed { words, mismatches }
    }

    /// Appends the string that has these codes.
    pub fn decompress(&self, codes: &[u8], string: &mut Vec<u8>) {
        let mut codes = codes.iter();
        while let Some(&code) = codes.next() {
            if code == ESCAPE {
                string.extend(codes.next());
                continue;
            }
            let symbol = self.symbols[usize::from(code) - 1];
            let end = string.len() + length_of(symbol);
            string.extend_from_slice(&symbol.to_le_bytes());
            string.truncate(end);
        }
    }

    /// Appends the string whose codes are in one row of `words`.
    pub fn decompress_words(&self, words: &[ScalarBuffer<i64>], row: usize, string: &mut Vec<u8>) {
        let mut codes = [[0; 8]; MAX_WORDS];
        let mut length = 0;
        for (at, (codes, words)) in codes.iter_mut().zip(words).enumerate() {
            *codes = words[row].to_le_bytes();
            length =
                if words[row] == 0 { length } else { 8 * (at + 1) - words[row].leading_zeros() as usize / 8 };
        }
        self.decompress(&codes.as_flattened()[..length], string);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn string() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 0, b'a', b'a', b'b', 1, 254, 255]), 0..30)
    }

    proptest! {
        #[test]
        fn a_string_has_the_same_codes_in_any_batch_and_comes_back_whatever_the_symbols(
            symbols in prop::collection::vec(string(), 0..300),
            strings in prop::collection::vec(string(), 1..40),
        ) {
            let word = |symbol: &Vec<u8>| symbol.iter().take(symbol.len() % 9).fold(0, |word, &byte| word << 8 | u64::from(byte));
            let symbols = Symbols { symbols: symbols.iter().map(word).collect(), words: 3, tables: Arc::default() };
            let spans = strings.iter().scan(0, |end, it| Some((std::mem::replace(end, *end + it.len()), it.len())));
            let Packed { words, mismatches } = symbols.pack(&strings.concat(), spans);
            let words = Vec::from_iter(words.into_iter().map(ScalarBuffer::from));
            for (row, string) in strings.iter().enumerate() {
                let alone = symbols.pack(string, [(0, string.len())].into_iter());
                prop_assert_eq!(alone.mismatches[0], mismatches[row]);
                prop_assert_eq!(alone.words.concat(), Vec::from_iter(words.iter().map(|words| words[row])));
                let mut restored = Vec::new();
                match mismatches[row] {
                    0 => symbols.decompress_words(&words, row, &mut restored),
                    _ => {
                        let mut codes = Vec::new();
                        symbols.compress(string, &mut codes);
                        symbols.decompress(&codes, &mut restored);
                    }
                }
                prop_assert_eq!(&restored, string);
            }
        }
    }
}
