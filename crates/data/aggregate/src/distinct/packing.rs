//! Packs whole column vectors into bytes. A checkpoint is rewritten in every wave, so this takes one load and one store for a word.
//!
//! A vector's words are stored as their differences from the least, each in one of two numbers of bytes. One byte before every
//! eight words says which, unless they are equal. So ranks are short even though other keys lie between them.

use arrow::array::BinaryArray;
use arrow::buffer::OffsetBuffer;
use tidewater_sys::vectorized;

use crate::ColumnVector;

const CONSTANT: u8 = 0;
const WORDS: u8 = 1;
const STRINGS: u8 = 2;
const WORD_BYTES: usize = size_of::<u64>();
/// The shorter length is chosen from this many words.
const SAMPLE_WORDS: usize = 64;

pub struct Packer<'a>(pub &'a mut Vec<u8>);

impl Packer<'_> {
    pub fn number(&mut self, number: u64) {
        self.0.extend(number.to_le_bytes());
    }

    pub fn vectors(&mut self, vectors: &[ColumnVector], rows: usize) {
        self.number((vectors.len() as u64) << 32 | rows as u64);
        for vector in vectors {
            match vector {
                ColumnVector::Words(words) => {
                    self.0.push(WORDS);
                    self.words(words);
                }
                ColumnVector::Bytes(strings) if vector.string_bytes() > 0 => {
                    self.0.push(STRINGS);
                    self.words(&Vec::from_iter(strings.offsets().lengths().map(|length| length as i64)));
                    self.0.extend_from_slice(
                        &strings.values()[strings.offsets()[0] as usize..][..vector.string_bytes()],
                    );
                }
                constant => {
                    self.0.push(CONSTANT);
                    self.number(constant.word(0) as u64);
                }
            }
        }
    }

    fn words(&mut self, words: &[i64]) {
        let (least, greatest) = vectorized!(&mut (), |_nothing| {
            words
                .iter()
                .fold((i64::MAX, i64::MIN), |(least, greatest), &word| (least.min(word), greatest.max(word)))
        });
        let long = length_of(greatest.abs_diff(least));
        let mut counts = [0; WORD_BYTES + 1];
        words.iter().take(SAMPLE_WORDS).for_each(|word| counts[length_of(word.abs_diff(least))] += 1);
        let saving = |&short: &usize| counts[..=short].iter().sum::<usize>() * (long - short);
        // Words of one length are faster, and need no flags.
        let short =
            (0..long).max_by_key(saving).filter(|short| saving(short) > SAMPLE_WORDS / 4).unwrap_or(long);
        self.number(least as u64);
        self.0.extend([short as u8, long as u8]);

        let mut end = self.0.len();
        self.0.resize(end + words.len().div_ceil(8) * (1 + 8 * long) + WORD_BYTES, 0);
        let (bytes, max_short) = (&mut self.0[..], mask(short));
        if short == long {
            for word in words {
                bytes[end..end + WORD_BYTES].copy_from_slice(&word.wrapping_sub(least).to_le_bytes());
                end += long;
            }
            return self.0.truncate(end);
        }
        let (eights, rest) = words.as_chunks::<8>();
        let last = (!rest.is_empty()).then(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&least)));
        for eight in eights.iter().chain(&last) {
            let differences = eight.map(|word| word.wrapping_sub(least) as u64);
            let flags = (0..8).fold(0, |flags, bit| flags | u8::from(differences[bit] > max_short) << bit);
            // The compiler would otherwise choose each length with a branch, which cannot be predicted.
            let flags = std::hint::black_box(flags);
            bytes[end] = flags;
            end += 1;
            for (bit, difference) in differences.iter().enumerate() {
                bytes[end..end + WORD_BYTES].copy_from_slice(&difference.to_le_bytes());
                end += [short, long][usize::from(flags >> bit & 1)];
            }
        }
        self.0.truncate(end);
    }

    /// Packs ascending numbers as a bitmap.
    pub fn ascending(&mut self, numbers: &[u32]) {
        let mut rest = numbers;
        for word in 0..numbers.last().map_or(0, |last| last / 64 + 1) {
            let count = rest[..rest.len().min(64)].iter().filter(|&number| number / 64 == word).count();
            self.number(rest[..count].iter().fold(0, |bits, number| bits | 1 << (number % 64)));
            rest = &rest[count..];
        }
    }

    /// A word is loaded whole, however few of its bytes are stored.
    pub fn finish(mut self) {
        self.number(0);
    }
}

/// Each method returns `None` if the bytes end too soon.
pub struct Unpacker<'a>(pub &'a [u8]);

impl Unpacker<'_> {
    fn bytes<const COUNT: usize>(&mut self) -> Option<[u8; COUNT]> {
        self.0.split_off(..COUNT)?.try_into().ok()
    }

    pub fn number(&mut self) -> Option<u64> {
        self.bytes().map(u64::from_le_bytes)
    }

    /// Returns the vectors and their rows.
    pub fn vectors(&mut self) -> Option<(Vec<ColumnVector>, usize)> {
        let header = self.number()?;
        let rows = header as u32 as usize;
        let vectors = (0..header >> 32).map(|_| match self.bytes()? {
            [WORDS] => Some(ColumnVector::Words(self.words(rows)?.into())),
            [STRINGS] => {
                let offsets =
                    OffsetBuffer::<i32>::from_lengths(self.words(rows)?.iter().map(|&it| it as usize));
                let strings = self.0.split_off(..offsets[rows] as usize)?;
                Some(ColumnVector::Bytes(BinaryArray::new(offsets, strings.into(), None)))
            }
            _ => Some(ColumnVector::Constant(self.number()? as i64)),
        });
        Some((vectors.collect::<Option<_>>()?, rows))
    }

    fn words(&mut self, rows: usize) -> Option<Vec<i64>> {
        let least = self.number()?;
        let lengths = self.bytes::<2>()?.map(usize::from);
        let masks = lengths.map(mask);
        let bytes = self.0;
        let load = |at: usize, mask: u64| {
            let stored = u64::from_le_bytes(bytes.get(at..at + WORD_BYTES)?.try_into().ok()?);
            Some((stored & mask).wrapping_add(least) as i64)
        };
        if lengths[0] == lengths[1] {
            self.0 = bytes.get(rows * lengths[0]..).filter(|rest| rest.len() >= WORD_BYTES)?;
            return Some(
                (0..rows).map(|row| load(row * lengths[0], masks[0]).expect("a word follows")).collect(),
            );
        }
        let mut words = vec![0; rows.next_multiple_of(8)];
        let mut at = 0;
        for eight in words.as_chunks_mut::<8>().0 {
            let flags = *bytes.get(at)?;
            at += 1;
            for (bit, word) in eight.iter_mut().enumerate() {
                let class = usize::from(flags >> bit & 1);
                *word = load(at, masks[class])?;
                at += lengths[class];
            }
        }
        self.0 = bytes.get(at..)?;
        words.truncate(rows);
        Some(words)
    }

    /// Returns `count` ascending numbers, which end with `last`.
    pub fn ascending(&mut self, count: usize, last: usize) -> Option<Vec<u32>> {
        let mut numbers = Vec::with_capacity(count);
        for first in (0..=last as u32).step_by(64) {
            let mut bits = self.number()?;
            numbers.extend((0..bits.count_ones()).map(|_| {
                let number = first + bits.trailing_zeros();
                bits &= bits - 1;
                number
            }));
        }
        Some(numbers)
    }
}

fn length_of(number: u64) -> usize {
    WORD_BYTES - number.leading_zeros() as usize / 8
}

fn mask(length: usize) -> u64 {
    !u64::MAX.unbounded_shl(8 * length as u32)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_vector_comes_back(rows in prop::collection::vec((0..3i64, any::<i64>(), 0..64u32, ".{0,3}"), 1..200)) {
            let vectors = [
                rows.iter().map(|row| row.0).collect(),
                rows.iter().map(|row| row.1 >> row.2).collect(),
                rows.iter().map(|row| (row.1 as u64 >> row.2.max(1)) as i64).collect(),
                ColumnVector::strings(rows.iter().map(|row| row.3.as_bytes())),
                ColumnVector::Constant(rows[0].1),
            ];
            let mut bytes = Vec::new();
            let mut packer = Packer(&mut bytes);
            packer.vectors(&vectors, rows.len());
            packer.finish();
            let (unpacked, count) = Unpacker(&bytes).vectors().unwrap();
            prop_assert_eq!((unpacked.len(), count), (vectors.len(), rows.len()));
            for (after, before) in unpacked.iter().zip(&vectors) {
                prop_assert!((0..count).all(|row| (after.word(row), after.string(row)) == (before.word(row), before.string(row))));
            }
        }
    }
}
