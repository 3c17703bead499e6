//! Strings of one fixed pattern, packed into words without loss.
//!
//! Ids are often text that is really a number: a UUID, a hash, `C-000012345`. A *template* says which
//! positions of such a string are constant and which hold decimal or hexadecimal digits. A string that
//! matches is just the value of its digits, so a UUID takes two words, and is hashed, compared and sent as
//! integers are. Two strings that match have equal words only if they are equal.
//!
//! Strings are converted up to eight bytes at a time, with arithmetic on all the bytes of a word (SWAR).

use arrow::buffer::ScalarBuffer;
use serde::{Deserialize, Serialize};
use tidewater_sys::{prefetch, vectorized};

const MAX_LENGTH: usize = 128;
/// Enough for a SHA-256 digest.
const MAX_WORDS: usize = 4;
/// A position takes the narrowest class that this share of the sample's strings have there.
const MIN_POSITION_SHARE: f64 = 0.98;
/// Each segment reads the same strings, so this many are converted at a time, and stay in the first-level cache.
const STEP_STRINGS: usize = 128;
/// A one in every byte.
const ONES: u64 = u64::MAX / 0xff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatternByte {
    Constant(u8),
    Digit(Alphabet),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Alphabet {
    Decimal,
    LowerHex,
    UpperHex,
}

impl Alphabet {
    const ALL: [Self; 3] = [Self::Decimal, Self::LowerHex, Self::UpperHex];

    fn digits(self) -> &'static [u8] {
        match self {
            Self::Decimal => b"0123456789",
            Self::LowerHex => b"0123456789abcdef",
            Self::UpperHex => b"0123456789ABCDEF",
        }
    }
}

/// Learns the pattern of the strings that have the most frequent length, if there is one. `strings` has no
/// duplicates.
pub fn learn(strings: &[&[u8]]) -> Option<Vec<PatternByte>> {
    let with_length = |length: usize| strings.iter().filter(move |string| string.len() == length);
    let mut lengths = [0usize; MAX_LENGTH + 1];
    strings.iter().filter(|string| string.len() <= MAX_LENGTH).for_each(|string| lengths[string.len()] += 1);
    let length = (0..=MAX_LENGTH).max_by_key(|&length| lengths[length])?;
    let mut counts = vec![[0usize; 256]; length];
    for string in with_length(length) {
        counts.iter_mut().zip(*string).for_each(|(counts, &byte)| counts[usize::from(byte)] += 1);
    }
    let position = |counts: &[usize; 256]| {
        let is_enough = |bytes: &[u8]| {
            let count: usize = bytes.iter().map(|&byte| counts[usize::from(byte)]).sum();
            count as f64 >= MIN_POSITION_SHARE * lengths[length] as f64
        };
        let constant = (0..=u8::MAX).find(|&byte| is_enough(&[byte])).map(PatternByte::Constant);
        constant
            .or_else(|| Alphabet::ALL.into_iter().find(|it| is_enough(it.digits())).map(PatternByte::Digit))
    };
    let mut pattern = counts.iter().map(position).collect::<Option<Vec<_>>>()?;
    generalize(&mut pattern);
    Some(pattern)
}

/// The high digits of a counter vary less in a sample than in the whole input. So adjacent digits all get
/// the widest alphabet among them, and constant digits before the first number become part of it.
fn generalize(pattern: &mut [PatternByte]) {
    let alphabet = |position: &PatternByte| match *position {
        PatternByte::Digit(alphabet) => Some(alphabet),
        PatternByte::Constant(_) => None,
    };
    for run in pattern.chunk_by_mut(|a, b| alphabet(a).and(alphabet(b)).is_some()) {
        if let Some(widest) = run.iter().filter_map(alphabet).max() {
            run.fill(PatternByte::Digit(widest));
        }
    }
    let Some((first, alphabet)) = pattern.iter().enumerate().find_map(|(at, it)| Some((at, alphabet(it)?)))
    else {
        return;
    };
    let size = |pattern: &[PatternByte]| Template::new(pattern).map(|it| (it.words(), it.is_short()));
    let size_before = size(pattern);
    for at in (0..first).rev() {
        let constant = std::mem::replace(&mut pattern[at], PatternByte::Digit(alphabet));
        let is_digit = matches!(constant, PatternByte::Constant(byte) if alphabet.digits().contains(&byte));
        if !is_digit || size(pattern) != size_before {
            pattern[at] = constant;
            return;
        }
    }
}

/// A pattern, prepared for converting strings.
#[derive(Debug)]
pub struct Template {
    length: usize,
    /// The segments whose digits make up each word, the most significant first.
    words: Vec<Vec<Segment>>,
}

/// At most eight consecutive positions: some constants, and then some digits of one alphabet.
#[derive(Clone, Copy, Debug)]
struct Segment {
    start: usize,
    length: usize,
    /// The segment's bytes as a big-endian number, with zeros for its digits.
    constants: u64,
    digits: u32,
    alphabet: Alphabet,
}

/// The words of packed strings. They are unspecified for a string that does not match.
pub struct Packed {
    pub words: Vec<Vec<i64>>,
    /// Zero for each string that matches.
    pub mismatches: Vec<u64>,
}

impl Template {
    /// Returns `None` for a pattern that is empty or too large. Any other pattern is valid.
    pub fn new(pattern: &[PatternByte]) -> Option<Self> {
        if !(1..=MAX_LENGTH).contains(&pattern.len()) {
            return None;
        }
        let mut words = vec![Vec::new()];
        let mut start = 0;
        while start < pattern.len() {
            let segment = Segment::at(pattern, start);
            start += segment.length;
            let word = words.last_mut().expect("at least one");
            if values_of(word) * u128::from(segment.values()) <= 1 << 64 {
                word.push(segment);
            } else {
                words.push(vec![segment]);
            }
        }
        (words.len() <= MAX_WORDS).then_some(Self { length: pattern.len(), words })
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn words(&self) -> usize {
        self.words.len()
    }

    /// Whether a string is a single word that is never negative.
    pub fn is_short(&self) -> bool {
        matches!(&self.words[..], [word] if values_of(word) <= 1 << 63)
    }

    /// Packs the strings of `bytes` that have these starts and lengths.
    pub fn pack(&self, bytes: &[u8], strings: impl Iterator<Item = (usize, usize)>) -> Packed {
        let (starts, mut mismatches): (Vec<_>, Vec<_>) =
            strings.map(|(start, length)| (start, (length ^ self.length) as u64)).unzip();
        let mut words = vec![vec![0; starts.len()]; self.words.len()];
        let mut texts = [0; STEP_STRINGS];
        for first in (0..starts.len()).step_by(STEP_STRINGS) {
            let step = first..starts.len().min(first + STEP_STRINGS);
            // The strings of a large dictionary are read in no order.
            for &start in starts[step.end..].iter().take(STEP_STRINGS) {
                prefetch(bytes, start);
                prefetch(bytes, start + self.length - 1);
            }
            for (segments, words) in self.words.iter().zip(&mut words) {
                for segment in segments {
                    let texts = &mut texts[..step.len()];
                    texts
                        .iter_mut()
                        .zip(&starts[first..])
                        .for_each(|(text, start)| *text = load(bytes, start + segment.start));
                    let (words, mismatches) = (&mut words[step.clone()], &mut mismatches[step.clone()]);
                    match segment.alphabet {
                        Alphabet::Decimal => segment.pack::<10, b'a'>(texts, words, mismatches),
                        Alphabet::LowerHex => segment.pack::<16, b'a'>(texts, words, mismatches),
                        Alphabet::UpperHex => segment.pack::<16, b'A'>(texts, words, mismatches),
                    }
                }
            }
        }
        Packed { words, mismatches }
    }

    /// The strings that have these words, one after another.
    pub fn unpack(&self, words: &[ScalarBuffer<i64>]) -> Vec<u8> {
        assert_eq!(words.len(), self.words.len());
        let mut bytes = vec![0; words[0].len() * self.length];
        for (segments, words) in self.words.iter().zip(words) {
            let mut rest = Vec::from_iter(words.iter().map(|&word| word as u64));
            for segment in segments.iter().rev() {
                let strings = bytes.chunks_exact_mut(self.length);
                match segment.alphabet {
                    Alphabet::Decimal => segment.unpack::<10>(&mut rest, strings),
                    Alphabet::LowerHex | Alphabet::UpperHex => segment.unpack::<16>(&mut rest, strings),
                }
            }
        }
        bytes
    }
}

/// How many different values these segments can have together.
fn values_of(segments: &[Segment]) -> u128 {
    segments.iter().map(|segment| u128::from(segment.values())).product()
}

/// The eight bytes from `start` as a big-endian number, with zeros past the end.
#[inline(always)]
pub fn load(bytes: &[u8], start: usize) -> u64 {
    #[cold]
    fn padded(rest: &[u8]) -> [u8; 8] {
        std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0))
    }
    let whole = bytes.get(start..start + 8).and_then(|whole| whole.try_into().ok());
    u64::from_be_bytes(whole.unwrap_or_else(|| padded(bytes.get(start..).unwrap_or_default())))
}

impl Segment {
    /// The longest segment that begins at `start`.
    fn at(pattern: &[PatternByte], start: usize) -> Self {
        let mut segment = Self { start, length: 0, constants: 0, digits: 0, alphabet: Alphabet::Decimal };
        for &position in pattern[start..].iter().take(8) {
            let byte = match position {
                PatternByte::Constant(byte) if segment.digits == 0 => byte,
                PatternByte::Digit(alphabet) if segment.digits == 0 || alphabet == segment.alphabet => {
                    segment.alphabet = alphabet;
                    segment.digits += 1;
                    0
                }
                _ => break,
            };
            segment.constants = segment.constants << 8 | u64::from(byte);
            segment.length += 1;
        }
        segment
    }

    fn values(self) -> u64 {
        (self.alphabet.digits().len() as u64).pow(self.digits)
    }

    /// Appends the digits of each text to its word. `TEN` is the character for the digit after nine.
    ///
    /// Every byte is turned into some digit, and the text matches if writing the digits out gives it back.
    fn pack<const RADIX: u64, const TEN: u8>(self, texts: &[u64], words: &mut [i64], mismatches: &mut [u64]) {
        let digit_mask = u64::MAX.unbounded_shr(64 - 8 * self.digits);
        let shift = 64 - 8 * self.length;
        let values = self.values() as i64;
        vectorized!(words, |words| for ((text, word), mismatch) in texts.iter().zip(words).zip(mismatches) {
            let text = text >> shift;
            let digits = ((text & (0x0f * ONES)) + 9 * (text >> 6 & ONES)) & (0x0f * ONES) & digit_mask;
            let letters = (digits + 6 * ONES) >> 4 & ONES;
            let written = digits + u64::from(b'0') * ONES + letters * u64::from(TEN - b'0' - 10);
            *mismatch |= (written & digit_mask | self.constants) ^ text;
            *mismatch |= if RADIX == 10 { letters } else { 0 };

            let pairs = (digits >> 8 & 0x00ff_00ff_00ff_00ff) * RADIX + (digits & 0x00ff_00ff_00ff_00ff);
            let fours = (pairs >> 16 & 0xffff_0000_ffff) * RADIX.pow(2) + (pairs & 0xffff_0000_ffff);
            let number = (fours >> 32) * RADIX.pow(4) + (fours & 0xffff_ffff);
            *word = word.wrapping_mul(values).wrapping_add(number as i64);
        })
    }

    /// Takes the segment's digits off the end of each word, and writes the segment into each string.
    fn unpack<'a, const RADIX: u64>(self, words: &mut [u64], strings: impl Iterator<Item = &'a mut [u8]>) {
        let constants = &self.constants.to_be_bytes()[8 - self.length..8 - self.digits as usize];
        let alphabet = &self.alphabet.digits()[..RADIX as usize];
        for (word, string) in words.iter_mut().zip(strings) {
            let (prefix, digits) = string[self.start..][..self.length].split_at_mut(constants.len());
            prefix.iter_mut().zip(constants).for_each(|(byte, constant)| *byte = *constant);
            for digit in digits.iter_mut().rev() {
                *digit = alphabet[(*word % RADIX) as usize];
                *word /= RADIX;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pattern(text: &str) -> Vec<PatternByte> {
        let position = |byte| match byte {
            b'#' => PatternByte::Digit(Alphabet::Decimal),
            b'x' => PatternByte::Digit(Alphabet::LowerHex),
            b'X' => PatternByte::Digit(Alphabet::UpperHex),
            other => PatternByte::Constant(other),
        };
        text.bytes().map(position).collect()
    }

    #[track_caller]
    fn check_learns(string: impl Fn(u64) -> String, expected: Option<&str>) {
        let strings = Vec::from_iter((1..500u64).map(|n| string(n.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
        assert_eq!(learn(&Vec::from_iter(strings.iter().map(String::as_bytes))), expected.map(pattern));
    }

    #[test]
    fn patterns_are_learnt_with_room_for_a_counter_to_grow() {
        check_learns(|n| format!("C-{:09}", n % 1000), Some("C-#########"));
        check_learns(|n| format!("1Z{:016X}", n >> 1), Some("1ZXXXXXXXXXXXXXXXX"));
        check_learns(|n| format!("{:04x}-4{:03x}", n >> 48, n & 0xfff), Some("xxxx-4xxx"));
        check_learns(|n| format!("{:024}", n % 1000), Some("000000##################"));
        check_learns(|n| format!("id-{}", char::from(b'a' + (n % 26) as u8)), None);
    }

    #[test]
    fn any_uuid_is_two_words() {
        assert_eq!(Template::new(&pattern("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx")).unwrap().words(), 2);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]
        #[test]
        fn exactly_the_strings_that_match_are_packed_and_they_come_back(
            text in "(#{1,12}|x{1,12}|X{1,12}|[-a0é]{1,10}){1,5}",
            choices in prop::collection::vec(any::<u8>(), MAX_LENGTH),
            changed: prop::sample::Index,
        ) {
            let pattern = pattern(&text);
            let Some(template) = Template::new(&pattern) else { return Ok(()) };
            let allowed = |position: &PatternByte| match *position {
                PatternByte::Constant(byte) => vec![byte],
                PatternByte::Digit(alphabet) => alphabet.digits().to_vec(),
            };
            let pick = |(allowed, choice): (Vec<u8>, u8)| allowed[usize::from(choice) % allowed.len()];
            let matching = Vec::from_iter(pattern.iter().map(allowed).zip(choices).map(pick));
            // The string with every possible byte at one of its positions.
            let at = changed.index(pattern.len());
            let strings = Vec::from_iter((0..=u8::MAX).map(|byte| [&matching[..at], &[byte], &matching[at + 1..]].concat()));
            let length = pattern.len();
            let packed = template.pack(&strings.concat(), (0..strings.len()).map(|row| (row * length, length)));
            let unpacked = template.unpack(&Vec::from_iter(packed.words.into_iter().map(ScalarBuffer::from)));
            for (row, string) in strings.iter().enumerate() {
                prop_assert_eq!(packed.mismatches[row] == 0, allowed(&pattern[at]).contains(&string[at]));
                prop_assert!(packed.mismatches[row] != 0 || unpacked[row * length..][..length] == **string);
            }
            let cut = template.pack(&[&matching[..], b"0"].concat(), [(0, length - 1), (0, length + 1)].into_iter());
            prop_assert!(!cut.mismatches.contains(&0));
        }
    }
}
