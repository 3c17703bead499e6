//! The states that an aggregate function can declare, how input rows become states, and how a function reads them.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Field};
use tidewater_types::Failure;

use crate::ColumnVector;
use crate::extremes::{MAX_STRING, MIN_STRING, StringExtremes};
use crate::key::{DictionaryRemap, fill_nulls, null_flags, valid_where};
use crate::merge::{MergeOp, Opaque};
use crate::ordinal::{self, StorageClass};
use crate::sum::{FloatSums, Sum};

/// What a group keeps of one input. Every state skips the rows in which its input is NULL.
#[derive(Clone, Copy, Debug)]
pub enum State {
    Count(Input),
    /// The input must be a number.
    Sum(Input),
    Min(Input),
    Max(Input),
    /// The input is of type `Binary`, and holds the state of a group of just that row.
    Opaque(Input, &'static Opaque),
}

#[derive(Clone, Copy, Debug)]
pub enum Input {
    /// A position among the function's arguments.
    Argument(usize),
    Derived(&'static Derived),
}

/// A column that is computed from a function's arguments. It must be a `static`, since its address identifies it.
#[derive(Debug)]
pub struct Derived {
    pub data_type: DataType,
    /// It must give NULL where all of the arguments are NULL, since that is how a FILTER drops a row.
    pub compute: fn(&[Argument]) -> Result<ArrayRef, Failure>,
}

/// One argument's values for a batch of rows. An array of strings may be dictionary-encoded.
#[derive(Clone, Copy)]
pub struct Argument<'a> {
    pub field: &'a Field,
    pub array: &'a dyn Array,
    /// The most that one string of a group may take.
    pub max_bytes: usize,
}

/// The vectors that hold one state of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatePart {
    /// The count of NULLs. Counting those in place of values leaves the vector zero for a column that has none.
    Nulls,
    Sum,
    Min,
    Max,
    Opaque(&'static Opaque),
    DistinctCount,
    DistinctSum,
}

impl StatePart {
    /// A sum or an extreme of words is NULL if it has no values, so it also needs their count.
    pub fn needed_for(state: State, distinct: bool, field: &Field) -> Vec<Self> {
        let are_strings = ordinal::class(field.data_type()) == StorageClass::Bytes;
        match state {
            State::Count(_) if distinct => vec![Self::DistinctCount],
            State::Count(_) => vec![Self::Nulls],
            State::Sum(_) if distinct => vec![Self::DistinctCount, Self::DistinctSum],
            State::Sum(_) => vec![Self::Nulls, Self::Sum],
            State::Min(_) if are_strings => vec![Self::Min],
            State::Max(_) if are_strings => vec![Self::Max],
            State::Min(_) => vec![Self::Nulls, Self::Min],
            State::Max(_) => vec![Self::Nulls, Self::Max],
            State::Opaque(_, opaque) => vec![Self::Opaque(opaque)],
        }
    }

    pub fn is_distinct(self) -> bool {
        matches!(self, Self::DistinctCount | Self::DistinctSum)
    }

    pub fn ops(self, field: &Field) -> Vec<MergeOp> {
        let are_strings = ordinal::class(field.data_type()) == StorageClass::Bytes;
        match self {
            Self::Nulls | Self::DistinctCount => vec![MergeOp::COUNT],
            Self::Sum | Self::DistinctSum => Sum::of(field.data_type()).ops(),
            Self::Min if are_strings => vec![MergeOp::Min, MergeOp::Opaque(&MIN_STRING)],
            Self::Max if are_strings => vec![MergeOp::Max, MergeOp::Opaque(&MAX_STRING)],
            Self::Min => vec![MergeOp::Min],
            Self::Max => vec![MergeOp::Max],
            Self::Opaque(opaque) => vec![MergeOp::Opaque(opaque)],
        }
    }
}

#[derive(Debug)]
pub struct Column {
    pub field: Field,
    /// The column's function and its arguments, or `None` if the column is itself an argument.
    pub derivation: Option<(&'static Derived, Vec<usize>)>,
    /// Each part with its vectors, in the order in which they were first needed.
    pub parts: Vec<(StatePart, Range<usize>)>,
    /// This is set for a string column whose minimum or maximum is needed.
    pub extremes: Option<StringExtremes>,
}

impl Column {
    pub fn new(field: Field, derivation: Option<(&'static Derived, Vec<usize>)>) -> Self {
        Self { field, derivation, parts: Vec::new(), extremes: None }
    }

    pub fn vectors_of(&self, part: StatePart) -> Option<Range<usize>> {
        self.parts.iter().find(|(known, _)| *known == part).map(|(_, vectors)| vectors.clone())
    }

    /// Appends the measures of input rows, each row a group of its own.
    pub fn encode(
        &self,
        array: &dyn Array,
        remap: &mut DictionaryRemap,
        vectors: &mut Vec<ColumnVector>,
    ) -> Result<(), Failure> {
        let field = &self.field;
        let nulls = ordinal::nulls(array);
        // These are converted once, so that `min(x)` and `max(x)` share a vector and travel as one.
        let strings = self.extremes.as_ref().map(|extremes| extremes.encode(array, remap)).transpose()?;
        let mut words = None;
        for (part, _) in &self.parts {
            match part {
                StatePart::Nulls => vectors.push(null_flags(nulls.as_ref())),
                StatePart::Sum => Sum::of(field.data_type()).encode(field, array, vectors)?,
                StatePart::Min | StatePart::Max => {
                    let op = if *part == StatePart::Min { MergeOp::Min } else { MergeOp::Max };
                    if let Some((extremes, coded)) = self.extremes.as_ref().zip(strings.as_ref()) {
                        vectors.extend(extremes.vectors(coded, op));
                        continue;
                    }
                    let shared = words.take().map_or_else(|| ordinal::words(field, array), Ok)?;
                    words = Some(shared.clone());
                    vectors.push(fill_nulls(shared, nulls.as_ref(), op.identity()));
                }
                StatePart::Opaque(_) => {
                    let states = ordinal::strings(array);
                    vectors.push(match nulls {
                        None => ColumnVector::Bytes(states),
                        Some(_) => ColumnVector::strings(states.iter().map(Option::unwrap_or_default)),
                    });
                }
                StatePart::DistinctCount | StatePart::DistinctSum => {}
            }
        }
        Ok(())
    }
}

/// The position of an aggregate's input among the columns, if it is there.
pub fn position_of(columns: &[Column], arguments: &[usize], input: Input) -> Option<usize> {
    match input {
        Input::Argument(at) => Some(arguments[at]),
        Input::Derived(derived) => columns.iter().position(|column| {
            let derivation = column.derivation.as_ref();
            derivation.is_some_and(|(known, from)| std::ptr::eq(*known, derived) && *from == arguments)
        }),
    }
}

/// The states of some complete groups, as one aggregate reads them. Each method gives one value for each group.
pub struct CompleteGroups<'a> {
    pub columns: &'a [Column],
    /// The aggregate's text, the positions of its arguments, and whether it has DISTINCT.
    pub name: &'a str,
    pub arguments: &'a [usize],
    pub distinct: bool,
    pub vectors: &'a [ColumnVector],
    pub groups: usize,
}

impl CompleteGroups<'_> {
    pub fn argument_type(&self, position: usize) -> &DataType {
        self.column(Input::Argument(position)).field.data_type()
    }

    /// Returns the number of input rows in each group.
    pub fn rows(&self) -> ScalarBuffer<i64> {
        self.vectors[0].words(self.groups)
    }

    /// Returns the count of values. The function must have declared a [`State::Count`] or a [`State::Sum`].
    pub fn count(&self, input: Input) -> ScalarBuffer<i64> {
        if self.distinct {
            return self.vectors_of(input, StatePart::DistinctCount)[0].words(self.groups);
        }
        self.values(input)
    }

    /// Returns a declared [`State::Sum`], as a DECIMAL of 38 digits or, for floats, as the nearest DOUBLE.
    pub fn sum(&self, input: Input) -> Result<ArrayRef, Failure> {
        let (sum, limbs) = self.limbs(input);
        sum.total(self.name, limbs, &self.count(input))
    }

    /// Returns the DOUBLE that is nearest to a declared [`State::Sum`] divided by its count.
    pub fn mean(&self, input: Input) -> ArrayRef {
        let (sum, limbs) = self.limbs(input);
        sum.mean(limbs, &self.count(input))
    }

    /// Returns a declared [`State::Sum`] of floats without rounding it.
    pub fn float_sums(&self, input: Input) -> FloatSums {
        let (sum, limbs) = self.limbs(input);
        assert_eq!(sum, Sum::Float, "the input is not a float");
        FloatSums::new(limbs, self.groups)
    }

    pub fn min(&self, input: Input) -> ArrayRef {
        self.extreme(input, StatePart::Min, MergeOp::Min)
    }

    pub fn max(&self, input: Input) -> ArrayRef {
        self.extreme(input, StatePart::Max, MergeOp::Max)
    }

    /// A group that has no value has an empty state.
    pub fn opaque(&self, input: Input, opaque: &'static Opaque) -> impl Iterator<Item = &[u8]> {
        let vector = &self.vectors_of(input, StatePart::Opaque(opaque))[0];
        (0..self.groups).map(|group| vector.string(group))
    }

    fn column(&self, input: Input) -> &Column {
        &self.columns[position_of(self.columns, self.arguments, input).expect("a declared input")]
    }

    fn vectors_of(&self, input: Input, part: StatePart) -> &[ColumnVector] {
        &self.vectors[self.column(input).vectors_of(part).expect("a declared state")]
    }

    /// Counts the rows in which the input is not NULL.
    fn values(&self, input: Input) -> ScalarBuffer<i64> {
        match &self.vectors_of(input, StatePart::Nulls)[0] {
            ColumnVector::Constant(0) => self.rows(),
            nulls => {
                self.rows().iter().zip(&nulls.words(self.groups)).map(|(rows, nulls)| rows - nulls).collect()
            }
        }
    }

    fn limbs(&self, input: Input) -> (Sum, &[ColumnVector]) {
        let part = if self.distinct { StatePart::DistinctSum } else { StatePart::Sum };
        (Sum::of(self.column(input).field.data_type()), self.vectors_of(input, part))
    }

    fn extreme(&self, input: Input, part: StatePart, op: MergeOp) -> ArrayRef {
        let column = self.column(input);
        let vectors = self.vectors_of(input, part);
        if let Some(extremes) = &column.extremes {
            return extremes.finish(vectors, self.groups, op);
        }
        let values = self.values(input);
        let nulls = valid_where(self.groups, |group| values[group] > 0);
        ordinal::from_words(column.field.data_type(), &vectors[0].words(self.groups), nulls)
    }
}
