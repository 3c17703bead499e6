//! A group's state: which lanes a query's aggregates need, and how each is combined and finished.
//!
//! The first lane counts rows. Then come the *measures*, which every row adds to. Last come the lanes
//! of each DISTINCT column, which a row adds to only if its value is new to the group.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Field};
use tidewater_types::Failure;

use crate::extremes::{GREATEST_STRING, LEAST_STRING, StringExtremes};
use crate::function::{Aggregate, Argument, Derived, Input, Opaque, State};
use crate::key::{Recoding, fill_nulls, null_flags, valid_where};
use crate::ordinal::{self, Class};
use crate::sum::Sum;
use crate::{Dictionary, Lane};

/// How two values of a lane become one. Each is associative and commutative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// A sum that wraps gives `carry` to the next lane, or takes it.
    Add {
        carry: i64,
    },
    Min,
    Max,
    /// A lane of strings, in which an empty one stands for no state.
    Opaque(&'static Opaque),
}

impl Op {
    /// For lanes that count rows, which never wrap.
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

/// The lanes that hold one state of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    /// NULLs are counted, and not values, so that a column without any costs no lane.
    Nulls,
    Sum,
    Min,
    Max,
    Opaque(&'static Opaque),
    DistinctCount,
    DistinctSum,
}

impl Part {
    /// A sum or an extreme of words is NULL if it has no values, so it also needs their count.
    fn needed_for(state: State, distinct: bool, field: &Field) -> Vec<Self> {
        let are_strings = ordinal::class(field.data_type()) == Class::Bytes;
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

    fn ops(self, field: &Field) -> Vec<Op> {
        let are_strings = ordinal::class(field.data_type()) == Class::Bytes;
        match self {
            Self::Nulls | Self::DistinctCount => vec![Op::COUNT],
            Self::Sum | Self::DistinctSum => Sum::of(field.data_type()).ops(),
            Self::Min if are_strings => vec![Op::Min, Op::Opaque(&LEAST_STRING)],
            Self::Max if are_strings => vec![Op::Max, Op::Opaque(&GREATEST_STRING)],
            Self::Min => vec![Op::Min],
            Self::Max => vec![Op::Max],
            Self::Opaque(opaque) => vec![Op::Opaque(opaque)],
        }
    }
}

/// How large a group's state can be.
pub struct StateSize {
    /// Those that stay zero are among them.
    pub lanes: usize,
    pub opaque_bytes: usize,
}

impl StateSize {
    pub fn of(arguments: &[Field], aggregates: &[Aggregate]) -> Self {
        let ops = States::new(arguments, &[], aggregates).ops;
        Self { lanes: ops.len(), opaque_bytes: ops.iter().map(|op| op.max_bytes()).sum() }
    }
}

#[derive(Debug)]
pub struct States {
    aggregates: Vec<Aggregate>,
    /// The query's arguments, and then what its aggregates derive from them.
    columns: Vec<Column>,
    pub ops: Arc<[Op]>,
}

#[derive(Debug)]
struct Column {
    field: Field,
    /// How it is computed and from which arguments, unless it is an argument itself.
    derivation: Option<(&'static Derived, Vec<usize>)>,
    /// Each part with its lanes, in the order in which they were first needed.
    parts: Vec<(Part, Range<usize>)>,
    /// For strings whose minimum or maximum is wanted.
    extremes: Option<StringExtremes>,
}

impl Column {
    fn new(field: Field, derivation: Option<(&'static Derived, Vec<usize>)>) -> Self {
        Self { field, derivation, parts: Vec::new(), extremes: None }
    }

    fn lanes_of(&self, part: Part) -> Option<Range<usize>> {
        self.parts.iter().find(|(known, _)| *known == part).map(|(_, lanes)| lanes.clone())
    }

    /// Appends the measures of input rows, each row a group of its own.
    fn encode(
        &self,
        array: &dyn Array,
        recoding: &mut Recoding,
        lanes: &mut Vec<Lane>,
    ) -> Result<(), Failure> {
        let field = &self.field;
        let nulls = ordinal::nulls(array);
        // These are converted once, so that `min(x)` and `max(x)` share a lane and travel as one.
        let strings = self.extremes.as_ref().map(|extremes| extremes.encode(array, recoding)).transpose()?;
        let mut words = None;
        for (part, _) in &self.parts {
            match part {
                Part::Nulls => lanes.push(null_flags(nulls.as_ref())),
                Part::Sum => Sum::of(field.data_type()).encode(field, array, lanes)?,
                Part::Min | Part::Max => {
                    let op = if *part == Part::Min { Op::Min } else { Op::Max };
                    if let Some((extremes, coded)) = self.extremes.as_ref().zip(strings.as_ref()) {
                        lanes.extend(extremes.lanes(coded, op));
                        continue;
                    }
                    let shared = words.take().map_or_else(|| ordinal::words(field, array), Ok)?;
                    words = Some(shared.clone());
                    lanes.push(fill_nulls(shared, nulls.as_ref(), op.identity()));
                }
                Part::Opaque(_) => {
                    let states = ordinal::strings(array);
                    lanes.push(match nulls {
                        None => Lane::Bytes(states),
                        Some(_) => Lane::strings(states.iter().map(Option::unwrap_or_default)),
                    });
                }
                Part::DistinctCount | Part::DistinctSum => {}
            }
        }
        Ok(())
    }
}

/// The position of an aggregate's input among the columns, if it is there.
fn position_of(columns: &[Column], aggregate: &Aggregate, input: Input) -> Option<usize> {
    match input {
        Input::Argument(at) => Some(aggregate.arguments[at]),
        Input::Derived(derived) => columns.iter().position(|column| {
            let derivation = column.derivation.as_ref();
            derivation
                .is_some_and(|(known, from)| std::ptr::eq(*known, derived) && *from == aggregate.arguments)
        }),
    }
}

impl States {
    /// An argument beyond the end of `dictionaries` has none.
    pub fn new(arguments: &[Field], dictionaries: &[Dictionary], aggregates: &[Aggregate]) -> Self {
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
                let parts = Part::needed_for(state, aggregate.distinct, &columns[at].field);
                needed.extend(parts.into_iter().map(|part| (at, part)));
            }
        }
        needed.sort_by_key(|&(at, part)| (part.is_distinct(), at));
        let mut ops = vec![Op::COUNT];
        for (at, part) in needed {
            let column = &mut columns[at];
            if column.lanes_of(part).is_some() {
                continue;
            }
            let first = ops.len();
            ops.extend(part.ops(&column.field));
            column.parts.push((part, first..ops.len()));
            if matches!(part, Part::Min | Part::Max) && ops[first..].iter().any(|op| op.holds_strings()) {
                let dictionary = dictionaries.get(at).cloned().unwrap_or_default();
                column.extremes.get_or_insert_with(|| StringExtremes::new(column.field.clone(), &dictionary));
            }
        }
        Self { aggregates: aggregates.to_vec(), columns, ops: ops.into() }
    }

    /// Of the arguments, and then of the derived columns.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.columns.iter().map(|column| &column.field)
    }

    /// The arguments that are counted once per value, each with its lanes: a count, then any sum.
    pub fn distinct_columns(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.columns.iter().enumerate().filter_map(|(argument, column)| {
            let count = column.lanes_of(Part::DistinctCount)?;
            Some((argument, count.start..column.lanes_of(Part::DistinctSum).map_or(count.end, |sum| sum.end)))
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

    /// Appends the measures of input rows, each row a group of its own. Each column has an array and a recoding.
    pub fn encode(
        &self,
        arrays: &[ArrayRef],
        recodings: &mut [Recoding],
        lanes: &mut Vec<Lane>,
    ) -> Result<(), Failure> {
        lanes.push(Lane::Constant(1));
        for ((column, array), recoding) in self.columns.iter().zip(arrays).zip(recodings) {
            column.encode(array, recoding, lanes)?;
        }
        Ok(())
    }

    /// The aggregates' results, from the states of complete groups.
    pub fn finish(&self, lanes: &[Lane], rows: usize) -> Result<Vec<ArrayRef>, Failure> {
        let finish = |aggregate: &Aggregate| {
            aggregate.function.finish(&Groups { columns: &self.columns, aggregate, lanes, groups: rows })
        };
        self.aggregates.iter().map(finish).collect()
    }
}

/// The states of some complete groups, as one aggregate reads them. Each method gives one value for each group.
pub struct Groups<'a> {
    columns: &'a [Column],
    aggregate: &'a Aggregate,
    lanes: &'a [Lane],
    groups: usize,
}

impl Groups<'_> {
    pub fn argument_type(&self, position: usize) -> &DataType {
        self.column(Input::Argument(position)).field.data_type()
    }

    /// The input rows of each group. Every group counts those.
    pub fn rows(&self) -> ScalarBuffer<i64> {
        self.lanes[0].words(self.groups)
    }

    /// From a [`State::Count`] or a [`State::Sum`].
    pub fn count(&self, input: Input) -> ScalarBuffer<i64> {
        if self.aggregate.distinct {
            return self.lanes_of(input, Part::DistinctCount)[0].words(self.groups);
        }
        self.values(input)
    }

    /// From a [`State::Sum`]: a DECIMAL of 38 digits, or for floats the nearest DOUBLE.
    pub fn sum(&self, input: Input) -> Result<ArrayRef, Failure> {
        let (sum, limbs) = self.limbs(input);
        sum.total(&self.aggregate.name, limbs, &self.count(input))
    }

    /// From a [`State::Sum`]: the DOUBLE that is nearest to the exact sum over the count.
    pub fn mean(&self, input: Input) -> ArrayRef {
        let (sum, limbs) = self.limbs(input);
        sum.mean(limbs, &self.count(input))
    }

    pub fn min(&self, input: Input) -> ArrayRef {
        self.extreme(input, Part::Min, Op::Min)
    }

    pub fn max(&self, input: Input) -> ArrayRef {
        self.extreme(input, Part::Max, Op::Max)
    }

    /// A group that has no value has an empty state.
    pub fn opaque(&self, input: Input, opaque: &'static Opaque) -> impl Iterator<Item = &[u8]> {
        let lane = &self.lanes_of(input, Part::Opaque(opaque))[0];
        (0..self.groups).map(|group| lane.string(group))
    }

    fn column(&self, input: Input) -> &Column {
        &self.columns[position_of(self.columns, self.aggregate, input).expect("a declared input")]
    }

    fn lanes_of(&self, input: Input, part: Part) -> &[Lane] {
        &self.lanes[self.column(input).lanes_of(part).expect("a declared state")]
    }

    /// The rows in which the input is not NULL.
    fn values(&self, input: Input) -> ScalarBuffer<i64> {
        match &self.lanes_of(input, Part::Nulls)[0] {
            Lane::Constant(0) => self.rows(),
            nulls => {
                self.rows().iter().zip(&nulls.words(self.groups)).map(|(rows, nulls)| rows - nulls).collect()
            }
        }
    }

    fn limbs(&self, input: Input) -> (Sum, &[Lane]) {
        let part = if self.aggregate.distinct { Part::DistinctSum } else { Part::Sum };
        (Sum::of(self.column(input).field.data_type()), self.lanes_of(input, part))
    }

    fn extreme(&self, input: Input, part: Part, op: Op) -> ArrayRef {
        let column = self.column(input);
        let lanes = self.lanes_of(input, part);
        if let Some(extremes) = &column.extremes {
            return extremes.finish(lanes, self.groups, op);
        }
        let values = self.values(input);
        let nulls = valid_where(self.groups, |group| values[group] > 0);
        ordinal::from_words(column.field.data_type(), &lanes[0].words(self.groups), nulls)
    }
}
