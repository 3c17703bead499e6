//! A *preset* is a row layout that the plan fixes for one record kind, from a sample.
//!
//! All writers then give a record the same body, so a row can move from one buffer to another without being
//! decoded. A preset is fitted to the bulk of the sample. A record that does not fit it, such as one with an
//! outlier or a string, is an *exception*. It travels in an adaptive layout in separate blocks, and does not slow
//! the other records.

use std::ops::Range;
use std::sync::Arc;
use tidewater_sys::vectorized;

use serde::{Deserialize, Serialize};
use tidewater_vector::{ValueRange, sum_other_terms};

use crate::fit::{MIN_CLASSES_SAVING_BITS, choose_classes};
use crate::layout::{
    BodyLayout, CLASS_BITS, FieldEncoding, FrameOfReference, HASH_HALF_BITS, MAX_CLASSED_FIELDS, MAX_WINDOWS,
    WINDOW_SLACK_BITS, mask, width_of,
};
use crate::words::WordLayout;
use crate::{ColumnVector, ColumnarBatch, Permutation, RecordKindId, hash_vectors, rows_where};

const MAX_SAMPLE_ROWS: usize = 8 << 10;
/// The cost of an exception in bytes and time, expressed in bits.
const EXCEPTION_BITS: usize = 600;
/// Frames are tried that leave out these fractions of the sample.
const TRIM_DIVISORS: [usize; 4] = [usize::MAX, 1024, 256, 64];
/// There is no preset if over this fraction of the sample has strings.
const STRING_ROWS_DIVISOR: usize = 32;
/// This many consecutive rows are used to find a vector's step, and how much it varies locally.
const LOCAL_SAMPLE_ROWS: usize = 64;
/// A vector is windowed if neighbouring rows need this many fewer bits than the whole sample.
const MIN_DRIFT_BITS: u8 = 6;

/// The most bits that the classes and the windows may take together, so that the head is shorter than a word.
const MAX_SHARED_HEAD_BITS: usize = 63 - HASH_HALF_BITS;

/// The serializable part of a [`Preset`], which is stored in the plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PresetFields(Vec<FieldEncoding>);

#[derive(Debug)]
pub struct Preset {
    pub(crate) body: Arc<BodyLayout>,
    /// The vectors that route a record, with the seed of their hash.
    pub(crate) routing: Range<usize>,
    pub(crate) seed: u64,
    /// The routing vector whose field holds the hash, with its frame.
    hashed: (usize, FrameOfReference),
    /// Present if its rows are whole words.
    pub(crate) words: Option<WordLayout>,
}

impl Preset {
    /// Validates the fields, which come from a client.
    pub fn new(PresetFields(fields): &PresetFields, routing: Range<usize>, seed: u64) -> Option<Self> {
        let hashed =
            fields.get(routing.clone())?.iter().zip(routing.clone()).find_map(|(field, vector)| {
                if let FieldEncoding::Hashed(frame) = *field { Some((vector, frame)) } else { None }
            })?;
        let is_valid = |(vector, field): (usize, &FieldEncoding)| match field {
            FieldEncoding::Hashed(_) => vector == hashed.0,
            FieldEncoding::Constant(_) | FieldEncoding::Fixed(_) => true,
            FieldEncoding::Length(_) => false,
            _ => !routing.contains(&vector),
        };
        let body = BodyLayout::new(fields).filter(|_| fields.iter().enumerate().all(is_valid))?;
        let window_bits: usize = body.windowed().map(|(_, width)| usize::from(width)).sum();
        let has_room =
            body.windowed().count() <= MAX_WINDOWS && body.class_bits + window_bits <= MAX_SHARED_HEAD_BITS;
        has_room.then(|| Self { body: body.into(), routing, seed, hashed, words: None })
    }

    /// The same preset with rows of whole words, unless they would be very long. Records keep their hashes.
    pub fn in_words(self) -> Self {
        match WordLayout::new(&self.body) {
            Some((words, body)) => Self { body: body.into(), words: Some(words), ..self },
            None => self,
        }
    }

    /// Replaces `hashes` with those that route the kind's records, whether or not they fit the preset. Each depends
    /// only on its record's routing vectors.
    ///
    /// A hash of the other routing vectors is added to the hashed vector's number, as in a round of a Feistel cipher,
    /// and the sum is permuted. So a decoder that has the others can compute the number from the hash.
    pub fn hash(&self, batch: &ColumnarBatch, hashes: &mut Vec<u64>) {
        let (vector, frame) = self.hashed;
        let vectors = &batch.vectors[self.routing.clone()];
        let words = batch.vectors[vector].words(batch.rows);
        let mut quotients = Vec::new();
        let (values, base) = frame.numbers(words.inner().typed_data(), &mut quotients);
        let permutation = Permutation::new(self.seed, frame.width);
        let unused_bits = 64 - frame.width;
        self.sum_other_terms(vectors, batch.rows, hashes);
        let union = vectorized!(&mut hashes[..], |hashes| {
            let mut union = 0;
            for (hash, number) in hashes.iter_mut().zip(values.iter().map(|value| value.wrapping_sub(base))) {
                *hash = permutation.apply(number.wrapping_add(*hash >> unused_bits)) << unused_bits;
                union |= number;
            }
            union
        });
        let max = mask(frame.width.into());
        if union > max {
            let outside = rows_where(values, batch.rows, |value| value.wrapping_sub(base) > max);
            let outside = outside.expect("at most every row");
            let vectors: Vec<_> = vectors.iter().map(|vector| vector.take(&outside)).collect();
            let mut plain = Vec::new();
            hash_vectors(&vectors, outside.len(), self.seed, &mut plain);
            outside.iter().zip(plain).for_each(|(&row, hash)| hashes[row as usize] = hash);
        }
    }

    /// Gives the part of each row's hash that comes from the routing vectors other than the hashed one.
    pub(crate) fn sum_other_terms(&self, routing: &[ColumnVector], rows: usize, sums: &mut Vec<u64>) {
        sum_other_terms(routing, self.hashed.0 - self.routing.start, rows, self.seed, sums);
    }
}

/// What the writers and the readers of an exchange's runs know from the plan.
#[derive(Clone, Debug, Default)]
pub struct Codebook {
    pub presets: Vec<(RecordKindId, Arc<Preset>)>,
    /// Whether a writer uses width classes in its adaptive layouts. They save bytes and cost time.
    pub uses_classes: bool,
}

impl Codebook {
    pub fn preset(&self, kind: RecordKindId) -> Option<&Arc<Preset>> {
        self.presets.iter().find(|(id, _)| *id == kind).map(|(_, preset)| preset)
    }
}

/// A field for one vector, and what the sample costs in it.
#[derive(Clone, Copy)]
struct Candidate {
    field: FieldEncoding,
    bits: usize,
}

impl PresetFields {
    /// The length of a row [in words](Preset::in_words), if it has that form.
    pub fn word_row_bytes(&self) -> Option<usize> {
        Some(8 * WordLayout::new(&BodyLayout::new(&self.0)?)?.0.row_words)
    }

    /// Takes the fields of the `routing` vectors from another preset, so that both give a record the same hash.
    pub fn routed_like(mut self, other: &Self, routing: Range<usize>) -> Option<Self> {
        self.0.get_mut(routing.clone())?.copy_from_slice(other.0.get(routing)?);
        Some(self)
    }

    /// Each batch of the sample must hold consecutive input rows. Returns `None` if too many rows have strings, or if
    /// the routing vectors are constant.
    pub fn learn(sample: &[ColumnarBatch], routing: Range<usize>, uses_classes: bool) -> Option<Self> {
        let rows: usize = sample.iter().map(|batch| batch.rows).sum();
        let every = rows.div_ceil(MAX_SAMPLE_ROWS).max(1);
        // A fixed stride would see only some of the values of a vector that repeats with a short period.
        let scatter = Permutation::new(0, 64);
        let is_picked =
            move |row: &usize| ((scatter.apply(*row as u64) >> 32) as usize).is_multiple_of(every);
        let all = sample.iter().flat_map(|batch| (0..batch.rows).map(move |row| (batch, row)));
        let picked: Vec<_> = all.enumerate().filter(|(at, _)| is_picked(at)).map(|(_, row)| row).collect();
        let picked = || picked.iter().copied();
        let has_string = |(batch, row): &(&ColumnarBatch, usize)| {
            batch.vectors.iter().any(|vector| !vector.string(*row).is_empty())
        };
        if picked().len() == 0 || picked().filter(has_string).count() * STRING_ROWS_DIVISOR > picked().count()
        {
            return None;
        }
        let mut fields: Vec<FieldEncoding> = Vec::new();
        // The vectors that later ones may be aliases of.
        let mut varying: Vec<(usize, Vec<i64>)> = Vec::new();
        for vector in 0..sample[0].vectors.len() {
            if sample.iter().all(|batch| batch.vectors[vector].is_zero()) {
                fields.push(FieldEncoding::ZERO);
                continue;
            }
            let words: Vec<_> = picked().map(|(batch, row)| batch.vectors[vector].word(row)).collect();
            let classed = fields.iter().filter(|field| field.class_widths().is_some()).count();
            let uses_classes = uses_classes && classed < MAX_CLASSED_FIELDS && !routing.contains(&vector);
            let mut best = best_frame(&words, uses_classes);
            let has_window =
                fields.iter().filter(is_windowed).count() < MAX_WINDOWS && !routing.contains(&vector);
            let windowed = has_window.then(|| windowed(sample, vector, &words)).flatten();
            let alias = alias(&words, &varying).filter(|_| !routing.contains(&vector));
            for other in windowed.into_iter().chain(alias) {
                best = std::cmp::min_by_key(best, other, |candidate| candidate.bits);
            }
            if !matches!(best.field, FieldEncoding::Constant(_) | FieldEncoding::Alias(_)) {
                varying.push((vector, words));
            }
            fields.push(best.field);
        }
        let widest = fields[routing].iter_mut().max_by_key(|field| field.fixed_width())?;
        let FieldEncoding::Fixed(frame) = *widest else { return None };
        let frame = FrameOfReference { width: frame.width.max(HASH_HALF_BITS as u8), ..frame };
        *widest = FieldEncoding::Hashed(if frame.is_valid() { frame } else { FrameOfReference::FULL });
        fit_head_in_word(&mut fields);
        Some(Self(fields))
    }
}

fn is_windowed(field: &&FieldEncoding) -> bool {
    matches!(field, FieldEncoding::Windowed(..))
}

/// Moves low bits of the windowed fields to the body, until the head fits one word whatever its windows are.
fn fit_head_in_word(fields: &mut [FieldEncoding]) {
    let class_bits = CLASS_BITS * fields.iter().filter(|field| field.class_widths().is_some()).count();
    let share = (MAX_SHARED_HEAD_BITS - class_bits) / fields.iter().filter(is_windowed).count().max(1);
    for field in fields {
        if let FieldEncoding::Windowed(FrameOfReference { width, .. }, low_bits) = field {
            *low_bits = width.saturating_sub(share as u8).max(1);
        }
    }
}

fn median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(middle).1)
}

/// Ranges that hold all or nearly all of the words, with how many each leaves out.
fn ranges(words: &[i64]) -> Vec<(ValueRange, usize)> {
    let mut sorted = words.to_vec();
    sorted.sort_unstable();
    let middle = sorted[sorted.len() / 2];
    let usual_step =
        median(words.chunks(LOCAL_SAMPLE_ROWS).map(|words| ValueRange::of(words).step).collect());
    let mut steps = vec![ValueRange::of(words).step, usual_step.unwrap_or(0), 0];
    steps.dedup();
    let mut ranges = Vec::new();
    for step in steps {
        sorted.retain(|word| word.abs_diff(middle).is_multiple_of(step));
        for left_out in TRIM_DIVISORS.map(|divisor| sorted.len() / divisor) {
            let ends = sorted.iter().zip(&sorted[sorted.len() - 1 - left_out..]);
            let (&min, &max) = ends.min_by_key(|(min, max)| max.abs_diff(**min)).expect("the middle word");
            ranges.push((ValueRange { min, max, step }, words.len() - sorted.len() + left_out));
        }
    }
    ranges
}

/// The cheapest field that is a constant, or has one frame for all writers.
fn best_frame(words: &[i64], uses_classes: bool) -> Candidate {
    let rows = words.len();
    let mut candidates = Vec::new();
    for (range, left_out) in ranges(words) {
        let Some(frame) = range.frame(0, true) else {
            candidates.push(Candidate {
                field: FieldEncoding::Constant(range.min),
                bits: left_out * EXCEPTION_BITS,
            });
            continue;
        };
        let numbers = frame.numbers_of(words);
        let exceptions =
            EXCEPTION_BITS * numbers.iter().filter(|&&number| number > mask(frame.width.into())).count();
        candidates.push(Candidate {
            field: FieldEncoding::Fixed(frame),
            bits: exceptions + rows * usize::from(frame.width),
        });
        if uses_classes && exceptions < rows * 64 {
            // The most frequent word is often the minimum, and then takes no bits.
            for frame in [frame, FrameOfReference { base: range.min, ..frame }] {
                let numbers = frame.numbers_of(words);
                let exceptions =
                    EXCEPTION_BITS * numbers.iter().filter(|&&number| width_of(number) > frame.width).count();
                let (widths, bits) = choose_classes(numbers.into_iter(), rows, frame.width);
                let bits = bits + exceptions + rows * MIN_CLASSES_SAVING_BITS;
                candidates.push(Candidate { field: FieldEncoding::VariableWidth(frame, widths), bits });
            }
        }
    }
    candidates.into_iter().min_by_key(|candidate| candidate.bits).expect("at least one range")
}

fn windowed(sample: &[ColumnarBatch], vector: usize, words: &[i64]) -> Option<Candidate> {
    let cost = |(range, left_out): &(ValueRange, usize)| {
        range.frame(0, true).map_or(0, |frame| usize::from(frame.width)) * words.len()
            + left_out * EXCEPTION_BITS
    };
    let (range, left_out) = ranges(words).into_iter().min_by_key(cost)?;
    let frame = range.frame(WINDOW_SLACK_BITS, false).filter(|frame| frame.width < 64)?;
    let local_width = |batch: &ColumnarBatch| {
        let words: Vec<_> =
            (0..batch.rows.min(LOCAL_SAMPLE_ROWS)).map(|row| batch.vectors[vector].word(row)).collect();
        let local = ValueRange::of(&words);
        width_of(local.max.abs_diff(local.min) / frame.step)
    };
    let width =
        median(sample.iter().filter(|batch| batch.rows >= LOCAL_SAMPLE_ROWS).map(local_width).collect())?;
    let bits = usize::from(width + MIN_DRIFT_BITS) * words.len() + left_out * EXCEPTION_BITS;
    Some(Candidate { field: FieldEncoding::Windowed(frame, 0), bits })
}

fn alias(words: &[i64], earlier: &[(usize, Vec<i64>)]) -> Option<Candidate> {
    let candidate = |(vector, others): &(usize, Vec<i64>)| {
        let differences = words.iter().zip(others).filter(|(word, other)| word != other);
        // Counting stops once there are so many exceptions that an alias cannot be the cheapest encoding.
        let exceptions = differences.take(words.len() * 64 / EXCEPTION_BITS + 2).count();
        Candidate { field: FieldEncoding::Alias(*vector), bits: exceptions * EXCEPTION_BITS }
    };
    earlier.iter().map(candidate).min_by_key(|candidate| candidate.bits)
}
