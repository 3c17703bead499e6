//! The layout of a group's state: which vectors a query's aggregates need, and how each is merged and finished.
//!
//! The first vector counts rows. It is followed by the *measures*, which every row updates. Last come the vectors
//! of each DISTINCT column, which a row updates only if its value is new to the group.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Field};
use tidewater_types::Failure;

use crate::extremes::{MAX_STRING, MIN_STRING, StringExtremes};
use crate::function::{AggregateExpr, Argument, Derived, Input, Opaque, State};
use crate::key::{DictionaryRemap, fill_nulls, null_flags, valid_where};
use crate::ordinal::{self, StorageClass};
use crate::sum::Sum;
use crate::{ColumnVector, KeyDictionary};

/// How two values of a state vector are merged. Each operation is associative and commutative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeOp {
    /// Addition. On overflow, `carry` is added to the next vector, or subtracted from it if the sum fell.
    Add {
        carry: i64,
    },
    Min,
    Max,
    /// A vector of byte strings with their own merge function. An empty string means that there is no state.
    Opaque(&'static Opaque),
}

impl MergeOp {
    /// For vectors that count rows, which never wrap.
    const COUNT: Self = Self::Add { carry: 0 };

    /// Whether its states are the input's own strings, whose length only the memory cap limits.
    pub fn holds_strings(self) -> bool {
        matches!(self, Self::Opaque(opaque) if opaque.max_bytes == 0)
    }

    /// How large merging can make an opaque state.
    pub fn max_bytes(self) -> usize {
        if let Self::Opaque(opaque) = self { opaque.max_bytes } else { 0 }
    }

    /// The value that changes nothing.
    pub fn identity(self) -> i64 {
        match self {
            Self::Min => i64::MAX,
            Self::Max => i64::MIN,
            Self::Add { .. } | Self::Opaque(_) => 0,
        }
    }
}

/// The vectors that hold one state of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StatePart {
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
    fn needed_for(state: State, distinct: bool, field: &Field) -> Vec<Self> {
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

    fn is_distinct(self) -> bool {
        matches!(self, Self::DistinctCount | Self::DistinctSum)
    }

    fn ops(self, field: &Field) -> Vec<MergeOp> {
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

/// How large a group's state can be.
pub struct StateSize {
    /// This includes the vectors that stay zero.
    pub vectors: usize,
    pub opaque_bytes: usize,
}

impl StateSize {
    pub fn of(arguments: &[Field], aggregates: &[AggregateExpr]) -> Self {
        let ops = StateLayout::new(arguments, &[], aggregates).ops;
        Self { vectors: ops.len(), opaque_bytes: ops.iter().map(|op| op.max_bytes()).sum() }
    }
}

#[derive(Debug)]
pub struct StateLayout {
    aggregates: Vec<AggregateExpr>,
    /// The query's arguments, and then what its aggregates derive from them.
    columns: Vec<Column>,
    pub ops: Arc<[MergeOp]>,
}

#[derive(Debug)]
struct Column {
    field: Field,
    /// The column's function and its arguments, or `None` if the column is itself an argument.
    derivation: Option<(&'static Derived, Vec<usize>)>,
    /// Each part with its vectors, in the order in which they were first needed.
    parts: Vec<(StatePart, Range<usize>)>,
    /// This is set for a string column whose minimum or maximum is needed.
    extremes: Option<StringExtremes>,
}

impl Column {
    fn new(field: Field, derivation: Option<(&'static Derived, Vec<usize>)>) -> Self {
        Self { field, derivation, parts: Vec::new(), extremes: None }
    }

    fn vectors_of(&self, part: StatePart) -> Option<Range<usize>> {
        self.parts.iter().find(|(known, _)| *known == part).map(|(_, vectors)| vectors.clone())
    }

    /// Appends the measures of input rows, each row a group of its own.
    fn encode(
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
fn position_of(columns: &[Column], aggregate: &AggregateExpr, input: Input) -> Option<usize> {
    match input {
        Input::Argument(at) => Some(aggregate.arguments[at]),
        Input::Derived(derived) => columns.iter().position(|column| {
            let derivation = column.derivation.as_ref();
            derivation
                .is_some_and(|(known, from)| std::ptr::eq(*known, derived) && *from == aggregate.arguments)
        }),
    }
}

impl StateLayout {
    /// An argument beyond the end of `dictionaries` has none.
    pub fn new(arguments: &[Field], dictionaries: &[KeyDictionary], aggregates: &[AggregateExpr]) -> Self {
        let mut columns = Vec::from_iter(arguments.iter().map(|field| Column::new(field.clone(), None)));
        let mut needed = Vec::new();
        for aggregate in aggregates {
            for state in aggregate.states(arguments) {
                let (State::Count(input)
                | State::Sum(input)
                | State::Min(input)
                | State::Max(input)
                | State::Opaque(input, _)) = state;
                let known = position_of(&columns, aggregate, input);
                if let (None, Input::Derived(derived)) = (known, input) {
                    let field = Field::new(&aggregate.name, derived.data_type.clone(), true);
                    columns.push(Column::new(field, Some((derived, aggregate.arguments.clone()))));
                }
                let at = known.unwrap_or(columns.len() - 1);
                let parts = StatePart::needed_for(state, aggregate.distinct, &columns[at].field);
                needed.extend(parts.into_iter().map(|part| (at, part)));
            }
        }
        needed.sort_by_key(|&(at, part)| (part.is_distinct(), at));
        let mut ops = vec![MergeOp::COUNT];
        for (at, part) in needed {
            let column = &mut columns[at];
            if column.vectors_of(part).is_some() {
                continue;
            }
            let first = ops.len();
            ops.extend(part.ops(&column.field));
            column.parts.push((part, first..ops.len()));
            if matches!(part, StatePart::Min | StatePart::Max)
                && ops[first..].iter().any(|op| op.holds_strings())
            {
                let dictionary = dictionaries.get(at).cloned().unwrap_or_default();
                column.extremes.get_or_insert_with(|| StringExtremes::new(column.field.clone(), &dictionary));
            }
        }
        Self { aggregates: aggregates.to_vec(), columns, ops: ops.into() }
    }

    /// Returns the fields of the arguments, followed by those of the derived columns.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.columns.iter().map(|column| &column.field)
    }

    /// The arguments that are counted once per value, each with its vectors: a count, then any sum.
    pub fn distinct_columns(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.columns.iter().enumerate().filter_map(|(argument, column)| {
            let count = column.vectors_of(StatePart::DistinctCount)?;
            Some((
                argument,
                count.start..column.vectors_of(StatePart::DistinctSum).map_or(count.end, |sum| sum.end),
            ))
        })
    }

    /// The arguments of some rows, followed by the columns that are derived from them.
    pub fn with_derived(&self, arguments: &[ArrayRef]) -> Result<Vec<ArrayRef>, Failure> {
        let argument = |&at: &usize| Argument { field: &self.columns[at].field, array: &arguments[at] };
        let array = |(at, column): (usize, &Column)| match &column.derivation {
            None => Ok(arguments[at].clone()),
            Some((derived, from)) => (derived.compute)(&Vec::from_iter(from.iter().map(argument))),
        };
        self.columns.iter().enumerate().map(array).collect()
    }

    /// Appends the measures of input rows, each row a group of its own. Each column has an array and a remap.
    pub fn encode(
        &self,
        arrays: &[ArrayRef],
        remaps: &mut [DictionaryRemap],
        vectors: &mut Vec<ColumnVector>,
    ) -> Result<(), Failure> {
        vectors.push(ColumnVector::Constant(1));
        for ((column, array), remap) in self.columns.iter().zip(arrays).zip(remaps) {
            column.encode(array, remap, vectors)?;
        }
        Ok(())
    }

    /// The aggregates' results, from the states of complete groups.
    pub fn finish(&self, vectors: &[ColumnVector], rows: usize) -> Result<Vec<ArrayRef>, Failure> {
        let finish = |aggregate: &AggregateExpr| {
            aggregate.function.finish(&CompleteGroups {
                columns: &self.columns,
                aggregate,
                vectors,
                groups: rows,
            })
        };
        self.aggregates.iter().map(finish).collect()
    }
}

/// The states of some complete groups, as one aggregate reads them. Each method gives one value for each group.
pub struct CompleteGroups<'a> {
    columns: &'a [Column],
    aggregate: &'a AggregateExpr,
    vectors: &'a [ColumnVector],
    groups: usize,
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
        if self.aggregate.distinct {
            return self.vectors_of(input, StatePart::DistinctCount)[0].words(self.groups);
        }
        self.values(input)
    }

    /// Returns a declared [`State::Sum`], as a DECIMAL of 38 digits or, for floats, as the nearest DOUBLE.
    pub fn sum(&self, input: Input) -> Result<ArrayRef, Failure> {
        let (sum, limbs) = self.limbs(input);
        sum.total(&self.aggregate.name, limbs, &self.count(input))
    }

    /// Returns the DOUBLE that is nearest to a declared [`State::Sum`] divided by its count.
    pub fn mean(&self, input: Input) -> ArrayRef {
        let (sum, limbs) = self.limbs(input);
        sum.mean(limbs, &self.count(input))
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
        &self.columns[position_of(self.columns, self.aggregate, input).expect("a declared input")]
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
        let part = if self.aggregate.distinct { StatePart::DistinctSum } else { StatePart::Sum };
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
