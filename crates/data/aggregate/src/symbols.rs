//! Compresses strings that follow no template, with a table of symbols (FSST, Boncz et al., 2020).
//!
//! The table is fixed in the plan, so two strings have equal codes only if they are equal. Nothing is decompressed before a
//! group is finished. Codes that fit a few words are hashed, compared and sent as integers are.
//!
//! Compressing takes about 60 ns a string. So strings that would take as many words either way are packed as they are, without
//! the prefix that they share.

use std::sync::{Arc, OnceLock};

use arrow::buffer::ScalarBuffer;
use fsst::{Compressor, CompressorBuilder, ESCAPE_CODE, Symbol};
use serde::{Deserialize, Serialize};
use tidewater_vector::mask;

use crate::template::{Packed, load};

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
    /// This is set if strings are not compressed: the symbol that they all start with, or zero.
    prefix: Option<u64>,
    /// How many words a string's codes get.
    words: u8,
    #[serde(skip)]
    compressor: Arc<OnceLock<Compressor>>,
}

impl PartialEq for Symbols {
    fn eq(&self, other: &Self) -> bool {
        (&self.symbols, self.prefix, self.words) == (&other.symbols, other.prefix, other.words)
    }
}

impl std::fmt::Debug for Symbols {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} symbols, {} words", self.symbols.len(), self.words)
    }
}

/// The codes of some strings, end to end.
pub struct Codes {
    bytes: Vec<u8>,
    /// It starts with a zero.
    offsets: Vec<u64>,
}

impl Codes {
    pub fn get(&self, string: usize) -> &[u8] {
        &self.bytes[self.offsets[string] as usize..self.offsets[string + 1] as usize]
    }

    fn spans(&self) -> impl Iterator<Item = (usize, usize)> + Clone {
        self.offsets.windows(2).map(|ends| (ends[0] as usize, (ends[1] - ends[0]) as usize))
    }
}

fn length_of(symbol: u64) -> usize {
    8 - symbol.leading_zeros() as usize / 8
}

/// The bytes that all these strings start with. Digits at its end are left out, because they may be those of a counter.
fn shared_prefix(strings: &[&[u8]]) -> u64 {
    let first = strings.first().copied().unwrap_or_default();
    let is_shared = |&at: &usize| {
        strings.iter().all(|string| string.get(at).is_some_and(|&byte| byte == first[at] && byte != 0))
    };
    let shared = &first[..(0..8).take_while(is_shared).count()];
    shared
        .iter()
        .rev()
        .skip_while(|byte| byte.is_ascii_digit())
        .fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// Packs the `bytes` of each span into words, followed by zeros. Each byte is XORed with `flipped`, and the last may not become zero.
fn pack_bytes(
    bytes: &[u8],
    spans: impl Iterator<Item = (usize, usize)> + Clone,
    words: usize,
    flipped: u8,
) -> Packed {
    let word = |word: usize| {
        let of_span = |(start, length): (usize, usize)| {
            let text = load(bytes, start + 8 * word).swap_bytes() ^ u64::from_le_bytes([flipped; 8]);
            (text & mask(8 * length.saturating_sub(8 * word).min(8))) as i64
        };
        spans.clone().map(of_span).collect()
    };
    let mismatch = |(start, length): (usize, usize)| {
        u64::from(length > 8 * words || length > 0 && bytes[start + length - 1] == flipped)
    };
    Packed { words: (0..words).map(word).collect(), mismatches: spans.map(mismatch).collect() }
}

impl Symbols {
    /// About what the compressor's tables take.
    pub const MEMORY: usize = 170 << 10;

    /// Learns from those of a sample's `rows` that no dictionary has. Returns `None` if it would gain too little.
    pub fn learn(strings: Vec<&[u8]>, rows: usize) -> Option<Self> {
        let bytes: usize = strings.iter().map(|string| string.len()).sum();
        let words_for = |lengths: Vec<usize>| {
            let are_enough = |&words: &usize| {
                lengths.iter().filter(|&&length| length > 8 * words).count() * LONG_ROWS_DIVISOR <= rows
            };
            // A hash table gives every key all the words, so they must not be far longer than the usual string.
            let are_few = |&words: &usize| 8 * (words - 1) * strings.len() <= bytes / 2 * 3;
            (1..=MAX_WORDS).find(are_enough).filter(are_few).map(|words| words as u8)
        };
        let symbols = Compressor::train(&strings).symbol_table().iter().map(|it| it.to_u64()).collect();
        let learnt = Self { symbols, prefix: None, words: 0, compressor: Arc::default() };
        let codes = learnt.compress(&strings);
        let prefix = shared_prefix(&strings);
        let plain_words = words_for(strings.iter().map(|string| string.len() - length_of(prefix)).collect());
        match (words_for(codes.spans().map(|(_, length)| length).collect()), plain_words) {
            (words, Some(plain)) if words.is_none_or(|words| plain <= words) => Some(Self {
                symbols: Vec::new(),
                prefix: Some(prefix),
                words: plain,
                compressor: Arc::default(),
            }),
            (Some(words), _) => Some(Self { words, ..learnt }),
            (None, _) => (codes.bytes.len() as f64 <= MAX_SIZE_SHARE * bytes as f64).then_some(learnt),
        }
    }

    pub fn words(&self) -> usize {
        MAX_WORDS.min(self.words.into())
    }

    pub fn compresses(&self) -> bool {
        self.prefix.is_none()
    }

    /// Packs the strings of `bytes` that have these starts and lengths.
    pub fn pack(&self, bytes: &[u8], strings: impl Iterator<Item = (usize, usize)>) -> Packed {
        let spans = Vec::from_iter(strings);
        if self.words() == 0 {
            return Packed { words: Vec::new(), mismatches: vec![1; spans.len()] };
        }
        let Some(prefix) = self.prefix else {
            let codes = self
                .compress(&Vec::from_iter(spans.iter().map(|&(start, length)| &bytes[start..][..length])));
            // The escape is the one code that is never last.
            return pack_bytes(&codes.bytes, codes.spans(), self.words(), ESCAPE_CODE);
        };
        let skipped = length_of(prefix);
        let rests = spans.iter().map(|&(start, length)| (start + skipped, length.saturating_sub(skipped)));
        let mut packed = pack_bytes(bytes, rests, self.words(), 0);
        for (mismatch, &(start, length)) in packed.mismatches.iter_mut().zip(&spans) {
            *mismatch |= load(bytes, start).swap_bytes() & mask(8 * skipped.min(length)) ^ prefix;
        }
        packed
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

    /// Appends the string that is packed into one row of `words`.
    pub fn decompress_words(&self, words: &[ScalarBuffer<i64>], row: usize, string: &mut Vec<u8>) {
        let mut codes = [[0; 8]; MAX_WORDS];
        let mut length = 0;
        for (at, (codes, words)) in codes.iter_mut().zip(words).enumerate() {
            *codes = if self.compresses() { !words[row] } else { words[row] }.to_le_bytes();
            length =
                if words[row] == 0 { length } else { 8 * (at + 1) - words[row].leading_zeros() as usize / 8 };
        }
        let codes = &codes.as_flattened()[..length];
        match self.prefix {
            Some(prefix) => string.extend(prefix.to_le_bytes()[..length_of(prefix)].iter().chain(codes)),
            None => self.decompress(codes, string),
        }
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
            prefix in prop::option::of(prop::sample::select(vec![0, 0x61, 0x6161, 0x6100])),
            strings in prop::collection::vec(string(), 1..40),
        ) {
            let word = |symbol: &Vec<u8>| symbol.iter().take(symbol.len() % 9).fold(0, |word, &byte| word << 8 | u64::from(byte));
            let symbols = Symbols { symbols: symbols.iter().map(word).collect(), prefix, words: 3, compressor: Arc::default() };
            let spans = strings.iter().scan(0, |end, it| Some((std::mem::replace(end, *end + it.len()), it.len())));
            let Packed { words, mismatches } = symbols.pack(&strings.concat(), spans);
            let words = Vec::from_iter(words.into_iter().map(ScalarBuffer::from));
            for (row, string) in strings.iter().enumerate() {
                let alone = symbols.pack(string, [(0, string.len())].into_iter());
                prop_assert_eq!(alone.mismatches[0] == 0, mismatches[row] == 0);
                prop_assert_eq!(alone.words.concat(), Vec::from_iter(words.iter().map(|words| words[row])));
                let mut restored = Vec::new();
                match mismatches[row] {
                    0 => symbols.decompress_words(&words, row, &mut restored),
                    _ => symbols.decompress(symbols.compress(&[string]).get(0), &mut restored),
                }
                prop_assert_eq!(&restored, string);
            }
        }
    }

    #[test]
    fn strings_are_compressed_only_if_that_saves_a_word() {
        let learn = |string: fn(u64) -> String| {
            let strings = Vec::from_iter(
                (0..2000u64).map(|n| string(n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (n % 9))),
            );
            let learnt =
                Symbols::learn(strings.iter().map(String::as_bytes).collect(), strings.len()).unwrap();
            (learnt.prefix, learnt.words)
        };
        assert_eq!(learn(|n| format!("id-20{:x}", n >> 8)), (Some(u64::from_le_bytes(*b"id-\0\0\0\0\0")), 2));
        assert_eq!(learn(|n| format!("{}@mail.example.org", n >> 48)), (None, 1));
    }
}
