//! Packs a grouping set's key into as few words as its values need, by mixed radix.
//!
//! A task learns the range of each key vector from its first rows. They arrive in the order of a hash, so they are a fair
//! sample. If the ranges are small, a packed key is its group's position in an array. A key that is outside the ranges, or that
//! has a literal string, is a *misfit*. Packed keys never leave the task, so tasks need not agree on them.

use std::rc::Rc;

use arrow::buffer::ScalarBuffer;
use tidewater_sys::vectorized;
use tidewater_vector::{FrameOfReference, ValueRange, all_rows_where};

use crate::key::FIRST_ENTRY;
use crate::{ColumnVector, ColumnarBatch, Grouping};

pub const MAX_KEY_WORDS: usize = 4;
/// The first word of every misfit. A word of several digits is never negative.
pub const MISFIT: i64 = i64::MIN + 1;
const MAX_WORD_VALUES: u64 = 1 << 63;
/// The most positions that a dense packing has.
const MAX_POSITIONS: u64 = 1 << 22;
/// A range is extended by this fraction at each end, for the values that the first rows lack.
const SLACK_DIVISOR: u64 = 64;
/// What a packing holds for each vector of its key, with the spare capacity of its lists.
const BYTES_PER_VECTOR: usize = 2 * size_of::<(Digit, Option<i64>)>();

/// The range that each vector of the query's keys has had.
pub struct KeyRanges(Vec<ValueRange>);

impl KeyRanges {
    /// `rows` start with the vectors of all keys.
    pub fn of(grouping: &Grouping, rows: &ColumnarBatch) -> Self {
        let range = |vector: &ColumnVector| match vector {
            ColumnVector::Words(words) => ValueRange::of(words),
            other => ValueRange::of(&[other.word(0)]),
        };
        Self(rows.vectors[..grouping.key_vectors()].iter().map(range).collect())
    }

    pub fn widen(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(range, other)| *range = range.join(*other));
    }
}

/// One vector of a key, whose words are `base + digit * step` for the digits below `radix`.
#[derive(Clone, Copy)]
struct Digit {
    vector: usize,
    base: i64,
    step: u64,
    radix: u64,
    /// The digits below this are the key's commonest values.
    common: u64,
}

impl Digit {
    /// `codes` is how many ranks or dictionary codes the vector has.
    fn new(vector: usize, mut range: ValueRange, codes: usize) -> Self {
        let codes = codes as i64;
        if codes > 0 {
            range = ValueRange {
                min: range.min.clamp(0, FIRST_ENTRY.min(codes - 1)),
                max: range.max.max(codes - 1),
                step: 1,
            };
        }
        let step = range.step.max(1);
        let steps = range.max.abs_diff(range.min) / step;
        let above = if range.max < codes { 0 } else { steps / SLACK_DIVISOR };
        let below = u64::try_from(range.min).map_or(above, |min| above.min(min / step));
        let base = range.min.wrapping_sub_unsigned(below * step);
        Self {
            vector,
            base,
            step,
            // Beyond this limit, the quotient of a word that is no multiple of the step could pass for a digit.
            radix: steps.saturating_add(1 + below + above).min(u64::MAX / step),
            common: if codes > 0 { codes.abs_diff(base) } else { 0 },
        }
    }

    /// Adds each row's digit times `stride` to its sum.
    fn add_to(self, sums: &mut [i64], words: &ScalarBuffer<i64>, stride: u64) {
        let mut quotients = Vec::new();
        let frame = FrameOfReference { base: self.base, step: self.step, width: 64 };
        let (values, base) = frame.numbers(words.inner().typed_data(), &mut quotients);
        vectorized!(sums, |sums| for (sum, value) in sums.iter_mut().zip(values) {
            let digit = value.wrapping_sub(base);
            let fits = (digit < self.radix) & (*sum != MISFIT);
            *sum = if fits { sum.wrapping_add_unsigned(digit.wrapping_mul(stride)) } else { MISFIT };
        });
    }
}

/// One word of a packed key.
enum Word {
    /// One vector, unchanged.
    Whole(usize),
    /// The least significant digit comes first.
    Digits(Vec<Digit>),
}

pub struct KeyPacking {
    /// It is empty if the key would need too many words, and then every key is a misfit.
    words: Vec<Word>,
    /// Each vector's word, if it has had only one.
    constants: Vec<Option<i64>>,
    /// Whether every key that fits has a position.
    pub is_dense: bool,
    /// A key has a position if its first word is below this, and its other words are zero. The commonest come first.
    pub positions: usize,
}

/// A batch's keys in one set.
pub struct PackedKeys {
    pub words: Vec<ScalarBuffer<i64>>,
    pub misfits: Vec<u32>,
    /// Whether wider ranges could make some of the misfits fit.
    pub exceeds_ranges: bool,
}

impl KeyPacking {
    /// Returns one for each aggregated set. A CUBE may have thousands, and those beyond the `memory` pack no key.
    pub fn of_each_set(grouping: &Grouping, ranges: &KeyRanges, mut memory: usize) -> Rc<[Self]> {
        let packing = |set| {
            if memory == 0 {
                return Self { words: Vec::new(), constants: Vec::new(), is_dense: false, positions: 0 };
            }
            let packing = Self::new(grouping, set, ranges);
            memory = memory.saturating_sub(packing.constants.len() * BYTES_PER_VECTOR);
            packing
        };
        grouping.aggregated_sets().map(packing).collect()
    }

    fn new(grouping: &Grouping, set: usize, ranges: &KeyRanges) -> Self {
        let mut digits = Vec::new();
        for (vector, (source, codes)) in grouping.codes_of_vectors(set).enumerate() {
            digits.push((codes.is_none(), Digit::new(vector, ranges.0[source], codes.unwrap_or(0))));
        }
        let constants = digits.iter().map(|(_, digit)| (digit.radix == 1).then_some(digit.base)).collect();
        digits.retain(|(_, digit)| digit.radix > 1);
        // The widest key leads, so that its rare values get the last positions. A key's later vectors are zero in its common values.
        digits.sort_by_key(|&(is_later_vector, digit)| (is_later_vector, digit.radix));
        let first_vectors = digits.partition_point(|(is_later_vector, _)| !is_later_vector);
        let digits = Vec::from_iter(digits.into_iter().map(|(_, digit)| digit));
        if values_of(&digits) <= MAX_POSITIONS {
            let positions = values_of(&digits) as usize;
            return Self { words: vec![Word::Digits(digits)], constants, is_dense: true, positions };
        }

        let mut words: Vec<Vec<Digit>> = Vec::new();
        for &digit in &digits {
            match words
                .last_mut()
                .filter(|word| values_of(word).saturating_mul(digit.radix) <= MAX_WORD_VALUES)
            {
                Some(word) => word.push(digit),
                None => words.push(vec![digit]),
            }
        }
        let positions = match digits[..first_vectors].split_last() {
            Some((leading, others)) if first_vectors <= words[0].len() => values_of(others) * leading.common,
            _ => 0,
        };
        let word = |mut digits: Vec<Digit>| {
            let (last, others) = digits.split_last_mut().expect("at least one");
            if others.is_empty() {
                return Word::Whole(last.vector);
            }
            last.radix = (MAX_WORD_VALUES / values_of(others)).min(u64::MAX / last.step);
            Word::Digits(digits)
        };
        let words =
            if words.len() <= MAX_KEY_WORDS { words.into_iter().map(word).collect() } else { Vec::new() };
        Self { words, constants, is_dense: false, positions: positions.min(MAX_POSITIONS) as usize }
    }

    /// How many words a packed key has.
    pub fn words(&self) -> usize {
        self.words.len().max(1)
    }

    pub fn pack(&self, key: &ColumnarBatch) -> PackedKeys {
        let rows = key.rows;
        if self.words.is_empty() {
            let misfits = (0..rows as u32).collect();
            return PackedKeys { words: vec![vec![MISFIT; rows].into()], misfits, exceeds_ranges: false };
        }
        let pack = |word: &Word| match word {
            Word::Whole(vector) => key.vectors[*vector].words(rows),
            Word::Digits(digits) => {
                let mut sums = vec![0; rows];
                for (at, digit) in digits.iter().enumerate() {
                    digit.add_to(&mut sums, &key.vectors[digit.vector].words(rows), values_of(&digits[..at]));
                }
                sums.into()
            }
        };
        let mut words = Vec::from_iter(self.words.iter().map(pack));
        let marked = |words: &[i64]| all_rows_where(words, |word| word == MISFIT);
        let mut misfits = Vec::from_iter(words.iter().flat_map(|words| marked(words)));
        for (vector, constant) in key.vectors.iter().zip(&self.constants) {
            match (vector, *constant) {
                (ColumnVector::Bytes(_), _) | (_, None) => {}
                (ColumnVector::Constant(word), Some(expected)) if *word == expected => {}
                (_, Some(expected)) => {
                    misfits.extend(all_rows_where(&vector.words(rows), |word| word != expected))
                }
            }
        }
        let exceeds_ranges = !misfits.is_empty();
        key.vectors.iter().for_each(|vector| vector.for_each_string(|row, _| misfits.push(row as u32)));
        if !misfits.is_empty() {
            let mut first = Vec::from(words.remove(0));
            misfits.iter().for_each(|&row| first[row as usize] = MISFIT);
            misfits = marked(&first);
            words.insert(0, first.into());
        }
        PackedKeys { words, misfits, exceeds_ranges }
    }

    /// Returns the vectors of some keys. `words_at` gives one word of each packed key.
    pub fn unpack(&self, words_at: impl Fn(usize) -> Vec<i64>) -> Vec<ColumnVector> {
        let mut vectors =
            Vec::from_iter(self.constants.iter().map(|it| ColumnVector::Constant(it.unwrap_or(0))));
        for (at, word) in self.words.iter().enumerate() {
            let mut rest = words_at(at);
            match word {
                Word::Whole(vector) => vectors[*vector] = ColumnVector::Words(rest.into()),
                Word::Digits(digits) => {
                    for &Digit { vector, base, step, radix, .. } in digits {
                        let take_digit = |rest: &mut i64| {
                            let digit = *rest as u64 % radix;
                            *rest = (*rest as u64 / radix) as i64;
                            base.wrapping_add_unsigned(digit * step)
                        };
                        vectors[vector] = rest.iter_mut().map(take_digit).collect();
                    }
                }
            }
        }
        vectors
    }
}

impl PackedKeys {
    /// Gives each row its position if that is below `positions`, and otherwise `positions` plus a hash below `slots`. A misfit,
    /// or a key that has neither, gets `u32::MAX`. `multiplier` must be odd.
    pub fn places(&self, positions: u32, slots: u32, multiplier: u64) -> Vec<u32> {
        let (first, others) = self.words.split_first().expect("at least one");
        let place = move |first: i64, hash: u64, has_others: bool| {
            let slot = (((hash.wrapping_mul(multiplier) >> 32) * u64::from(slots)) >> 32) as u32;
            let cached = if (slots > 0) & (first != MISFIT) { positions + slot } else { u32::MAX };
            if ((first as u64) < u64::from(positions)) & !has_others { first as u32 } else { cached }
        };
        let mut places = vec![0; first.len()];
        let first = &first[..];
        if others.is_empty() {
            vectorized!(&mut places[..], |places| for (at, &word) in places.iter_mut().zip(first) {
                *at = place(word, word as u64, false);
            });
            return places;
        }
        for (row, (at, &word)) in places.iter_mut().zip(first).enumerate() {
            let mix = |hash: u64, words: &ScalarBuffer<i64>| {
                hash.wrapping_mul(multiplier).rotate_left(32) ^ words[row] as u64
            };
            let union = others.iter().fold(0, |union, words| union | words[row]);
            *at = place(word, others.iter().fold(word as u64, mix), union != 0);
        }
        places
    }
}

/// How many values these digits have together.
fn values_of(digits: &[Digit]) -> u64 {
    digits.iter().fold(1, |values, digit| values.saturating_mul(digit.radix))
}

/// Divides `room` so that each demand gets an equal share, and leaves what it does not need to the others.
pub fn fair_shares(demands: &[usize], mut room: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..demands.len());
    order.sort_by_key(|&at| demands[at]);
    let mut shares = vec![0; demands.len()];
    for (done, at) in order.into_iter().enumerate() {
        shares[at] = demands[at].min(room / (demands.len() - done));
        room -= shares[at];
    }
    shares
}
