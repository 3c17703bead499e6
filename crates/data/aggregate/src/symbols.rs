//! Compresses strings that follow no template, with a table of symbols (FSST, Boncz et al., 2020).
//!
//! The table is fixed in the plan, so two strings have equal codes only if they are equal. Nothing is decompressed before a
//! group is finished. Codes that fit a few words are hashed, compared and sent as integers are.

use std::sync::{Arc, OnceLock};

use arrow::buffer::ScalarBuffer;
use fsst::{Compressor, CompressorBuilder, ESCAPE_CODE, Symbol};
use serde::{Deserialize, Serialize};
use tidewater_vector::mask;

const MAX_SYMBOLS: usize = 255;
const MAX_WORDS: usize = 6;
/// At most this fraction of the rows may be too long for the words, because each leaves the fast paths.
const LONG_ROWS_DIVISOR: usize = 200;
/// Codes that do not become words are worth their time only if they are at most this share of their strings.
const MAX_SIZE_SHARE: f64 = 0.75;

#[derive(Clone, Serialize, Deserialize)]
pub struct Symbols {
    /// Each has up to eight bytes, the first of them lowest.
    symbols: Vec<u64>,
    /// How many words a string's codes get.
    words: u8,
    #[serde(skip)]
    compressor: Arc<OnceLock<Compressor>>,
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

/// The codes of some strings, end to end.
pub struct Codes {
    /// They are followed by enough zeros to read any string's words.
    bytes: Vec<u8>,
    /// It starts with a zero.
    offsets: Vec<u64>,
}

impl Codes {
    pub fn of(&self, string: usize) -> &[u8] {
        &self.bytes[self.offsets[string] as usize..self.offsets[string + 1] as usize]
    }

    /// Whether a string's first `words` words hold its codes. Those are complemented, so that the zeros after them show where they
    /// end: the only code that becomes zero is the escape, and that is never last. An escaped byte may be, though.
    pub fn fits(&self, string: usize, words: usize) -> bool {
        let codes = self.of(string);
        codes.len() <= 8 * words && codes.last() != Some(&ESCAPE_CODE)
    }

    #[inline]
    pub fn word(&self, string: usize, word: usize) -> i64 {
        let start = self.offsets[string] as usize + 8 * word;
        let length = (self.offsets[string + 1] as usize).saturating_sub(start).min(8);
        let bytes = self.bytes[start..].first_chunk().expect("zeros follow the codes");
        (!u64::from_le_bytes(*bytes) & mask(8 * length)) as i64
    }
}

impl Symbols {
    /// About what the compressor's tables take.
    pub const MEMORY: usize = 170 << 10;

    /// Learns from those of a sample's `rows` that no dictionary has. Returns `None` if it would gain too little.
    pub fn learn(strings: Vec<&[u8]>, rows: usize) -> Option<Self> {
        let symbols = Compressor::train(&strings).symbol_table().iter().map(|it| it.to_u64()).collect();
        let learnt = Self { symbols, words: 0, compressor: Arc::default() };
        let codes = learnt.compress(&strings);
        let bytes: usize = strings.iter().map(|string| string.len()).sum();
        let are_enough = |&words: &usize| {
            (0..strings.len()).filter(|&string| !codes.fits(string, words)).count() * LONG_ROWS_DIVISOR
                <= rows
        };
        // A hash table gives every key all the words, so they must not be far longer than the usual string.
        let are_few = |&words: &usize| 8 * (words - 1) * strings.len() <= bytes / 2 * 3;
        match (1..=MAX_WORDS).find(are_enough).filter(are_few) {
            Some(words) => Some(Self { words: words as u8, ..learnt }),
            None => (codes.bytes.len() as f64 <= MAX_SIZE_SHARE * bytes as f64).then_some(learnt),
        }
    }

    pub fn words(&self) -> usize {
        MAX_WORDS.min(self.words.into())
    }

    /// Builds its tables on the first call. Any list of symbols is valid.
    pub fn compressor(&self) -> &Compressor {
        self.compressor.get_or_init(|| {
            let mut builder = CompressorBuilder::new();
            for symbol in self.symbols.iter().take(MAX_SYMBOLS) {
                let symbol = Symbol::from_slice(&symbol.to_le_bytes());
                builder.insert(symbol, symbol.len());
            }
            builder.build()
        })
    }

    pub fn compress(&self, strings: &[&[u8]]) -> Codes {
        let mut codes = Codes { bytes: Vec::new(), offsets: vec![0] };
        let Codes { bytes, offsets } = &mut codes;
        self.compressor().compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(strings, bytes, offsets);
        bytes.extend([0; 8 * MAX_WORDS]);
        codes
    }

    /// Appends the string that has these codes.
    pub fn decompress(&self, codes: &[u8], string: &mut Vec<u8>) {
        let decompressor = self.compressor().decompressor();
        string.reserve(decompressor.max_decompression_capacity(codes) + size_of::<Symbol>());
        let length = decompressor.decompress_into(codes, string.spare_capacity_mut());
        // SAFETY: the call has written this many bytes of the spare capacity. A vector for each string would take longer than decoding it.
        unsafe { string.set_len(string.len() + length) };
    }

    /// Appends the string whose codes are in one row of `words`.
    pub fn decompress_words(&self, words: &[ScalarBuffer<i64>], row: usize, string: &mut Vec<u8>) {
        let mut codes = [[0; 8]; MAX_WORDS];
        let mut length = 0;
        for (at, (codes, words)) in codes.iter_mut().zip(words).enumerate() {
            *codes = (!words[row]).to_le_bytes();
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
            let symbols = Symbols { symbols: symbols.iter().map(word).collect(), words: 3, compressor: Arc::default() };
            let strings = Vec::from_iter(strings.iter().map(Vec::as_slice));
            let codes = symbols.compress(&strings);
            for (at, &string) in strings.iter().enumerate() {
                let alone = symbols.compress(&[string]);
                prop_assert_eq!(alone.of(0), codes.of(at));
                let mut restored = Vec::new();
                match codes.fits(at, 3) {
                    true => symbols.decompress_words(&[0, 1, 2].map(|word| vec![codes.word(at, word)].into()), 0, &mut restored),
                    false => symbols.decompress(codes.of(at), &mut restored),
                }
                prop_assert_eq!(restored, string);
            }
        }
    }
}
