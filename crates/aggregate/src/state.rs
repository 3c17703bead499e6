//! A group's state: which lanes a query's aggregates need, and how each is combined and finished.
//!
//! The first lane counts rows. Then come the *measures*, which every row adds to. Last come the lanes
//! of each DISTINCT column, which a row adds to only if its value is new to the group.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::Field;
use tidewater_model::{Aggregate, Failure, Function};

use crate::extremes::{GREATEST_STRING, LEAST_STRING, StringExtremes};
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

/// Merges the second state into the first, in place. Or else it writes a state that takes the first one's place to
/// the vector, which starts empty. Neither state is empty.
pub type Merge = fn(&mut [u8], &[u8], &mut Vec<u8>);

/// A state that the engine only stores and moves, as a byte string, and how two of them become one.
#[derive(Debug)]
pub struct Opaque {
    /// It must be associative and commutative, since states meet in any order.
    pub merge: Merge,
    /// The most that a merged state takes, unless it is no longer than the longer of the two that made it.
    pub max_bytes: usize,
}

impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for Opaque {}

impl Op {
    /// For lanes that count rows, which never wrap.
    const COUNT: Self = Self::Add { carry: 0 };

    pub fn holds_strings(self) -> bool {
        matches!(self, Self::Opaque(_))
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    /// NULLs are counted, and not values, so that a column without any costs no lane.
    Nulls,
    Sum,
    Min,
    Max,
    DistinctCount,
    DistinctSum,
}

impl Part {
    /// The parts that an aggregate is finished from: what counts its values, and what holds them.
    fn needed_by(aggregate: &Aggregate) -> (Self, Option<Self>) {
        match (aggregate.function, aggregate.distinct) {
            (Function::Min, _) => (Self::Nulls, Some(Self::Min)),
            (Function::Max, _) => (Self::Nulls, Some(Self::Max)),
            (Function::Count, false) => (Self::Nulls, None),
            (Function::Count, true) => (Self::DistinctCount, None),
            (Function::Sum | Function::Avg, false) => (Self::Nulls, Some(Self::Sum)),
            (Function::Sum | Function::Avg, true) => (Self::DistinctCount, Some(Self::DistinctSum)),
        }
    }

    fn is_distinct(self) -> bool {
        matches!(self, Self::DistinctCount | Self::DistinctSum)
    }

    fn ops(self, field: &Field) -> Vec<Op> {
        let strings = ordinal::class(field.data_type()) == Class::Bytes;
        let sum = Sum::of(field.data_type());
        match self {
            Self::Nulls | Self::DistinctCount => vec![Op::COUNT],
            Self::Sum | Self::DistinctSum => sum.ops(),
            Self::Min if strings => vec![Op::Min, Op::Opaque(&LEAST_STRING)],
            Self::Max if strings => vec![Op::Max, Op::Opaque(&GREATEST_STRING)],
            Self::Min => vec![Op::Min],
            Self::Max => vec![Op::Max],
        }
    }
}

/// How many lanes a group's state has, those that stay zero among them.
pub fn state_lanes(arguments: &[Field], aggregates: &[Aggregate]) -> usize {
    States::new(arguments, &vec![Dictionary::default(); arguments.len()], aggregates).ops.len()
}

#[derive(Debug)]
pub struct States {
    arguments: Vec<Field>,
    aggregates: Vec<Aggregate>,
    /// Each argument's parts with their lanes, in the order of the lanes.
    parts: Vec<(usize, Part, Range<usize>)>,
    /// For each argument that is a string whose minimum or maximum is wanted.
    extremes: Vec<Option<StringExtremes>>,
    pub ops: Arc<[Op]>,
}

impl States {
    pub fn new(arguments: &[Field], dictionaries: &[Dictionary], aggregates: &[Aggregate]) -> Self {
        let mut needed = Vec::new();
        for aggregate in aggregates {
            let (count, values) = Part::needed_by(aggregate);
            let parts = [count].into_iter().chain(values);
            needed.extend(parts.filter_map(|part| Some((aggregate.argument?, part))));
        }
        needed.sort_by_key(|&(argument, part)| (part.is_distinct(), argument, part as u8));
        needed.dedup();
        let (mut ops, mut parts) = (vec![Op::COUNT], Vec::new());
        let mut extremes = Vec::from_iter(arguments.iter().map(|_| None));
        for (argument, part) in needed {
            let first = ops.len();
            ops.extend(part.ops(&arguments[argument]));
            parts.push((argument, part, first..ops.len()));
            if ops[first..].iter().any(|op| op.holds_strings()) {
                let new = || StringExtremes::new(arguments[argument].clone(), &dictionaries[argument]);
                extremes[argument].get_or_insert_with(new);
            }
        }
        Self {
            arguments: arguments.to_vec(),
            aggregates: aggregates.to_vec(),
            parts,
            extremes,
            ops: ops.into(),
        }
    }

    fn lanes_of(&self, argument: usize, part: Part) -> Option<Range<usize>> {
        self.parts.iter().find(|entry| (entry.0, entry.1) == (argument, part)).map(|entry| entry.2.clone())
    }

    /// The arguments that are counted once per value, each with its lanes: a count, then any sum.
    pub fn distinct_columns(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.parts.iter().filter(|(_, part, _)| *part == Part::DistinctCount).map(|(argument, _, count)| {
            let end = self.lanes_of(*argument, Part::DistinctSum).map_or(count.end, |sum| sum.end);
            (*argument, count.start..end)
        })
    }

    /// At most how many lanes the sums of these input rows take.
    pub fn sum_lanes(&self, arguments: &[ArrayRef]) -> usize {
        let sums = self.parts.iter().filter(|(_, part, _)| matches!(part, Part::Sum | Part::DistinctSum));
        sums.map(|&(at, ..)| Sum::of(self.arguments[at].data_type()).lanes_for(&arguments[at])).sum()
    }

    /// Appends the measures of input rows, each row a group of its own. Each argument has a recoding.
    pub fn encode(
        &self,
        arguments: &[ArrayRef],
        recodings: &mut [Recoding],
        lanes: &mut Vec<Lane>,
    ) -> Result<(), Failure> {
        lanes.push(Lane::Constant(1));
        let mut words = None;
        let mut strings = None;
        for (argument, part, at) in self.parts.iter().filter(|(_, part, _)| !part.is_distinct()) {
            let (field, array) = (&self.arguments[*argument], &arguments[*argument]);
            let nulls = ordinal::nulls(array);
            let op = self.ops[at.start];
            match (part, &self.extremes[*argument]) {
                (Part::Nulls, _) => {
                    lanes.push(null_flags(nulls.as_ref()));
                    words = None;
                    strings = None;
                }
                (Part::Sum, _) => Sum::of(field.data_type()).encode(field, array, lanes)?,
                (_, Some(extremes)) => {
                    let coded = strings
                        .take()
                        .map_or_else(|| extremes.encode(array, &mut recodings[*argument]), Ok)?;
                    lanes.extend(extremes.lanes(&coded, op));
                    strings = Some(coded);
                }
                (_, None) => {
                    // Converted once, so that `min(x)` and `max(x)` share a lane and travel as one.
                    let shared = words.take().map_or_else(|| ordinal::words(field, array), Ok)?;
                    words = Some(shared.clone());
                    lanes.push(fill_nulls(shared, nulls.as_ref(), op.identity()));
                }
            }
        }
        Ok(())
    }

    /// The aggregates' results, from the states of complete groups.
    pub fn finish(&self, lanes: &[Lane], rows: usize) -> Result<Vec<ArrayRef>, Failure> {
        self.aggregates.iter().map(|aggregate| self.finish_one(aggregate, lanes, rows)).collect()
    }

    fn finish_one(&self, aggregate: &Aggregate, lanes: &[Lane], rows: usize) -> Result<ArrayRef, Failure> {
        let all = lanes[0].words(rows);
        let Some(argument) = aggregate.argument else { return Ok(Arc::new(Int64Array::new(all, None))) };
        let lanes_of = |part| &lanes[self.lanes_of(argument, part).expect("a part that was placed")];
        let (count, values) = Part::needed_by(aggregate);
        let counts = match (count, &lanes_of(count)[0]) {
            (Part::Nulls, Lane::Constant(0)) => all,
            (Part::Nulls, nulls) => {
                all.iter().zip(&nulls.words(rows)).map(|(all, nulls)| all - nulls).collect()
            }
            (_, distinct) => distinct.words(rows),
        };
        let Some(values) = values.map(lanes_of) else { return Ok(Arc::new(Int64Array::new(counts, None))) };
        let data_type = self.arguments[argument].data_type();
        Ok(match (aggregate.function, &self.extremes[argument]) {
            (Function::Sum, _) => Sum::of(data_type).total(&aggregate.name, values, &counts)?,
            (Function::Avg, _) => Sum::of(data_type).mean(values, &counts),
            (Function::Min, Some(extremes)) => extremes.finish(values, rows, Op::Min),
            (_, Some(extremes)) => extremes.finish(values, rows, Op::Max),
            _ => ordinal::from_words(
                data_type,
                &values[0].words(rows),
                valid_where(rows, |row| counts[row] > 0),
            ),
        })
    }
}
