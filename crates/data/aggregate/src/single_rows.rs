//! Packs the measures of a record that stands for one input row, so that each argument travels once, as its value.
//!
//! Such a record's sum, minimum and maximum of an argument all follow from the value and its NULL flag. An argument with a FILTER
//! has the same value as the one without, so it needs only its flag. The value takes the place of one state, the other states become
//! zero, and the count of rows becomes [`MARKER`]. So packed records keep their vectors, and a reader may mix them with others.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use tidewater_vector::MARKER;

use crate::ColumnVector;
use crate::merge::MergeOp;
use crate::ordinal::{self, StorageClass};
use crate::state::{Column, StatePart};
use crate::sum::{Sum, float};

#[derive(Debug)]
pub struct SingleRows {
    values: Vec<SharedValue>,
    /// How many states a record with measures has at least.
    measures: usize,
}

/// Some arguments that are equal wherever they are not NULL.
#[derive(Debug)]
struct SharedValue {
    /// The first holds the packed value, and has a sum if any has.
    arguments: Vec<Argument>,
    /// This is set for floats with a sum. Their value is a word, or else a scaled integer and its residual, as in the sum.
    float_type: Option<DataType>,
}

/// The positions of one argument's states.
#[derive(Debug)]
struct Argument {
    nulls: usize,
    sum: Option<usize>,
    extremes: Vec<(usize, MergeOp)>,
}

impl Argument {
    fn of(column: &Column) -> Option<Self> {
        let data_type = column.field.data_type();
        let start = |part| column.vectors_of(part).map(|vectors| vectors.start);
        let sum = start(StatePart::Sum).filter(|_| !matches!(Sum::of(data_type), Sum::Long { .. }));
        let extremes = [(StatePart::Min, MergeOp::Min), (StatePart::Max, MergeOp::Max)];
        let extremes = Vec::from_iter(extremes.into_iter().filter_map(|(part, op)| Some((start(part)?, op))));
        let has_value =
            ordinal::class(data_type) != StorageClass::Bytes && (sum.is_some() || !extremes.is_empty());
        Some(Self { nulls: start(StatePart::Nulls).filter(|_| has_value)?, sum, extremes })
    }
}

impl SingleRows {
    /// Columns with the same number in `sources` are equal wherever they are not NULL. One beyond its end is like no other.
    pub fn new(columns: &[Column], sources: &[usize], measures: usize) -> Self {
        let mut arguments = Vec::from_iter(columns.iter().enumerate().filter_map(|(at, column)| {
            let source = sources
                .get(at)
                .copied()
                .filter(|&it| columns[it].field.data_type() == column.field.data_type());
            Some((source.unwrap_or(at), Argument::of(column)?))
        }));
        arguments.sort_by_key(|(source, argument)| (*source, argument.sum.is_none()));
        let mut values: Vec<SharedValue> = Vec::new();
        let mut last_source = None;
        for (source, argument) in arguments {
            if last_source.replace(source) != Some(source) {
                let data_type = columns[source].field.data_type();
                let float_type =
                    (data_type.is_floating() && argument.sum.is_some()).then(|| data_type.clone());
                values.push(SharedValue { arguments: Vec::new(), float_type });
            }
            values.last_mut().expect("just added").arguments.push(argument);
        }
        // A lone sum of integers already is its value.
        values.retain(|it| {
            it.float_type.is_some() || it.arguments.len() > 1 || !it.arguments[0].extremes.is_empty()
        });
        Self { values, measures }
    }

    /// Whether records with this many states can be packed.
    pub fn can_pack(&self, states: usize) -> bool {
        !self.values.is_empty() && states >= self.measures
    }

    /// Packs the `states` of some records. Unless a record's measures are those of one row, unpacking gives it others.
    pub fn pack(&self, states: &mut [ColumnVector], rows: usize) {
        states[0] = ColumnVector::Constant(MARKER);
        self.values.iter().for_each(|value| value.pack(states, rows));
    }

    /// Returns the vectors of some records with their states, which start at `first`, in the form that adds up.
    pub fn unpacked<'a>(
        &self,
        vectors: &'a [ColumnVector],
        first: usize,
        rows: usize,
    ) -> Cow<'a, [ColumnVector]> {
        let are_others = match vectors.get(first).filter(|_| self.can_pack(vectors.len() - first)) {
            Some(ColumnVector::Constant(MARKER)) => ColumnVector::ZERO,
            Some(ColumnVector::Words(counts)) if counts.contains(&MARKER) => {
                counts.iter().map(|&count| i64::from(count != MARKER)).collect()
            }
            _ => return Cow::Borrowed(vectors),
        };
        let mut unpacked = vectors.to_vec();
        let states = &mut unpacked[first..];
        let mut set = |at: usize, state| states[at] = choose(&are_others, &vectors[first + at], &state, rows);
        set(0, ColumnVector::Constant(1));
        self.values.iter().for_each(|value| value.unpack(&vectors[first..], &are_others, rows, &mut set));
        Cow::Owned(unpacked)
    }
}

impl SharedValue {
    /// The states that hold the packed value.
    fn places(&self) -> Vec<usize> {
        match (self.arguments[0].sum, &self.float_type) {
            (Some(sum), Some(_)) => vec![sum, sum + float::SCALED, sum + float::RESIDUAL],
            (Some(sum), None) => vec![sum],
            (None, _) => vec![self.arguments[0].extremes[0].0],
        }
    }

    /// One argument's value, with a vector for each of the places. It is zero for NULL.
    fn value_of(&self, argument: &Argument, states: &[ColumnVector], rows: usize) -> [ColumnVector; 3] {
        let word = match (argument.sum, &self.float_type) {
            (Some(sum), Some(data_type)) => {
                let sum = &states[sum..][..float::VECTORS];
                let word = float::unscaled_value(sum, rows)
                    .map_or(ColumnVector::ZERO, |it| ordinal::float_words(data_type, &it));
                let [integers, residuals] = [&sum[float::SCALED], &sum[float::RESIDUAL]];
                return [
                    word,
                    integers.clone(),
                    float::with_predictions(integers, residuals, rows, i64::wrapping_sub),
                ];
            }
            (Some(sum), None) => states[sum].clone(),
            (None, _) => {
                choose(&states[argument.nulls], &ColumnVector::ZERO, &states[argument.extremes[0].0], rows)
            }
        };
        [word, ColumnVector::ZERO, ColumnVector::ZERO]
    }

    fn pack(&self, states: &mut [ColumnVector], rows: usize) {
        let (first, others) = self.arguments.split_first().expect("at least one");
        let mut value = self.value_of(first, states, rows);
        let mut nulls = states[first.nulls].clone();
        for other in others {
            if !nulls.is_zero() {
                for (value, other) in value.iter_mut().zip(self.value_of(other, states, rows)) {
                    *value = choose(&nulls, &other, value, rows);
                }
                nulls = choose(&nulls, &states[other.nulls], &ColumnVector::ZERO, rows);
            }
        }
        // What is never added, such as a time, is often far from zero. A NULL then copies a neighbour, to keep the field narrow.
        if first.sum.is_none()
            && !nulls.is_zero()
            && let Some(row) = (0..rows).find(|&row| nulls.word(row) == 0)
        {
            value[0] = choose(&nulls, &ColumnVector::Constant(value[0].word(row)), &value[0], rows);
        }
        let sum_vectors = if self.float_type.is_some() { float::VECTORS } else { 1 };
        for argument in &self.arguments {
            let sum = argument.sum.into_iter().flat_map(|sum| sum..sum + sum_vectors);
            sum.chain(argument.extremes.iter().map(|(at, _)| *at))
                .for_each(|at| states[at] = ColumnVector::ZERO);
        }
        self.places().into_iter().zip(value).for_each(|(at, vector)| states[at] = vector);
    }

    /// Gives `set` each state of the packed rows. It ignores the rows that `are_others`.
    fn unpack(
        &self,
        states: &[ColumnVector],
        are_others: &ColumnVector,
        rows: usize,
        set: &mut impl FnMut(usize, ColumnVector),
    ) {
        let places = self.places();
        let (mut word, mut sum) = (states[places[0]].clone(), vec![states[places[0]].clone()]);
        if let Some(data_type) = &self.float_type {
            let [unscaled, integers, differences] =
                [0, 1, 2].map(|at| choose(are_others, &ColumnVector::ZERO, &states[places[at]], rows));
            let unscaled =
                (!unscaled.is_zero()).then(|| ordinal::floats_of(data_type, &unscaled.words(rows)));
            if !integers.is_zero() && self.arguments.iter().any(|argument| !argument.extremes.is_empty()) {
                let mut values = float::scaled_values(&integers, &differences, rows);
                values
                    .iter_mut()
                    .zip(unscaled.iter().flatten())
                    .for_each(|(value, unscaled)| *value += unscaled);
                word = ordinal::float_words(data_type, &values);
            }
            sum = float::split(unscaled.unwrap_or_default());
            sum[float::RESIDUAL] = float::with_predictions(&integers, &differences, rows, i64::wrapping_add);
            sum[float::SCALED] = integers;
        }
        for argument in &self.arguments {
            let nulls = &states[argument.nulls];
            // The value is zero already where the only argument is NULL.
            let zeroed = if self.arguments.len() == 1 { &ColumnVector::ZERO } else { nulls };
            for (at, state) in argument.sum.into_iter().flat_map(|first| (first..).zip(&sum)) {
                set(at, choose(zeroed, &ColumnVector::ZERO, state, rows));
            }
            for &(at, op) in &argument.extremes {
                set(at, choose(nulls, &ColumnVector::Constant(op.identity()), &word, rows));
            }
        }
    }
}

/// Takes the rows whose flags are set from `flagged`, and the rest from `other`.
fn choose(flags: &ColumnVector, flagged: &ColumnVector, other: &ColumnVector, rows: usize) -> ColumnVector {
    use ColumnVector::{Bytes, Constant, Words};
    fn blend(
        flags: &[i64],
        flagged: impl Iterator<Item = i64>,
        other: impl Iterator<Item = i64>,
    ) -> ColumnVector {
        flags.iter().zip(flagged.zip(other)).map(|(&flag, (a, b))| if flag == 0 { b } else { a }).collect()
    }
    let repeated = |word: i64| (0..rows).map(move |_| word);
    match (flags, flagged, other) {
        (Constant(0), ..) => other.clone(),
        (Constant(_) | Bytes(_), ..) => flagged.clone(),
        (_, Constant(a), Constant(b)) if a == b => other.clone(),
        (Words(flags), Bytes(_), _) | (Words(flags), _, Bytes(_)) => ColumnVector::strings(
            (0..rows).map(|row| if flags[row] == 0 { other } else { flagged }.string(row)),
        ),
        (Words(flags), Constant(a), Constant(b)) => blend(flags, repeated(*a), repeated(*b)),
        (Words(flags), Constant(a), Words(b)) => blend(flags, repeated(*a), b.iter().copied()),
        (Words(flags), Words(a), Constant(b)) => blend(flags, a.iter().copied(), repeated(*b)),
        (Words(flags), Words(a), Words(b)) => blend(flags, a.iter().copied(), b.iter().copied()),
    }
}
