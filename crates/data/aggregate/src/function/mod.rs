//! Aggregate functions. To add one, implement [`AggregateFunction`] in a file of its own and list it in
//! [`FUNCTIONS`].
//!
//! A function does not update groups itself. It declares the [`State`]s that it needs, and computes its result from
//! them once a group is complete. The engine stores, combines, spills and shuffles the states, and functions that
//! declare the same state of the same input share it, as `sum(x)` and `avg(x)` do.
//!
//! - Counts, sums and extremes are updated by SIMD vectors, and sums are exact.
//! - A [`Derived`] input is computed from all of a row's arguments, so a function can keep the sum of a product or
//!   the maximum of a pair. A constant parameter reaches the end as the maximum of its argument.
//! - An [`Opaque`] state is a byte string of bounded size with its own merge, such as a sketch.
//!
//! A state that grows with its group, as an exact median's would, does not belong here: it could not stay within
//! the memory cap. Such a function must group by its value first.

mod approx_count_distinct;
mod arg_extreme;
mod count;
mod extreme;
mod sum;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{DataType, Field};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater_types::Failure;

use crate::state::CompleteGroups;

static FUNCTIONS: &[&dyn AggregateFunction] = &[
    &approx_count_distinct::ApproxCountDistinct,
    &arg_extreme::ArgExtreme::Max,
    &arg_extreme::ArgExtreme::Min,
    &count::Count,
    &count::CountRows,
    &extreme::Max,
    &extreme::Min,
    &sum::Avg,
    &sum::Sum,
];

/// The methods that take the arguments' types are called only with types that fit the parameters.
pub trait AggregateFunction: Sync {
    /// Its name in SQL and in plans, followed by any synonyms.
    fn names(&self) -> &'static [&'static str];

    fn parameters(&self) -> &'static [ParameterType];

    fn result_type(&self, arguments: &[DataType]) -> DataType;

    /// The type that Spark gives it for arguments of these Spark types, which decides how expressions over it are
    /// typed. With `None`, that follows from the type of its result.
    fn nominal_type(&self, arguments: &[DataType]) -> Option<DataType> {
        Some(self.result_type(arguments))
    }

    fn states(&self, arguments: &[DataType]) -> Vec<State>;

    /// One result for each group. It may read only the states that it has declared.
    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterType {
    Any,
    /// The planner casts a boolean to a number.
    Number,
}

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
}

/// Merges the second state into the first. The function either updates the first state in place, or writes a
/// replacement for it to the third argument, which starts empty. Neither state is empty.
pub type Merge = fn(&mut [u8], &[u8], &mut Vec<u8>);

/// How two byte strings of state become one. It must be a `static`, since its address identifies it.
#[derive(Debug)]
pub struct Opaque {
    /// It must be associative and commutative, since states meet in any order.
    pub merge: Merge,
    /// A merged state takes at most this many bytes, or as many as the longer of its two inputs.
    pub max_bytes: usize,
    /// Whether merging a state with itself changes nothing.
    pub is_idempotent: bool,
}

impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for Opaque {}

/// What DISTINCT does to a function, which follows from its states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DistinctEffect {
    /// Duplicates do not change its result.
    None,
    /// It counts and sums its only argument, and the engine can do that once for each value.
    Deduplicates,
    Unsupported,
}

/// One of [`FUNCTIONS`]. It travels in a plan as its name.
#[derive(Clone, Copy)]
pub struct AggregateFunctionRef(&'static dyn AggregateFunction);

impl AggregateFunctionRef {
    /// `count(*)`.
    pub const COUNT_ROWS: Self = Self(&count::CountRows);
    pub const COUNT: Self = Self(&count::Count);

    pub fn all() -> impl Iterator<Item = Self> {
        FUNCTIONS.iter().map(|&function| Self(function))
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|function| function.names().contains(&name))
    }

    pub fn name(self) -> &'static str {
        self.names()[0]
    }

    pub fn distinct_effect(self, arguments: &[DataType]) -> DistinctEffect {
        let effect_on = |state: State| match state {
            State::Min(_) | State::Max(_) => DistinctEffect::None,
            State::Opaque(_, opaque) if opaque.is_idempotent => DistinctEffect::None,
            State::Count(Input::Argument(_)) | State::Sum(Input::Argument(_)) if arguments.len() == 1 => {
                DistinctEffect::Deduplicates
            }
            State::Count(_) | State::Sum(_) | State::Opaque(..) => DistinctEffect::Unsupported,
        };
        let effects: Vec<_> = self.states(arguments).into_iter().map(effect_on).collect();
        if effects.is_empty() || effects.contains(&DistinctEffect::Unsupported) {
            DistinctEffect::Unsupported
        } else if effects.contains(&DistinctEffect::Deduplicates) {
            DistinctEffect::Deduplicates
        } else {
            DistinctEffect::None
        }
    }
}

impl Deref for AggregateFunctionRef {
    type Target = dyn AggregateFunction;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}

impl PartialEq for AggregateFunctionRef {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for AggregateFunctionRef {}

impl Hash for AggregateFunctionRef {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name().hash(hasher);
    }
}

impl fmt::Debug for AggregateFunctionRef {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.name())
    }
}

impl Serialize for AggregateFunctionRef {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

impl<'de> Deserialize<'de> for AggregateFunctionRef {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        Self::named(&name).ok_or_else(|| de::Error::custom("an unknown aggregate function"))
    }
}

/// One aggregate of a query. A FILTER has already been folded into its arguments, as NULLs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregateExpr {
    pub function: AggregateFunctionRef,
    /// Positions among the query's arguments.
    pub arguments: Vec<usize>,
    /// It is set only for [`DistinctEffect::Deduplicates`].
    pub distinct: bool,
    /// The expression as the user wrote it, for error messages.
    pub name: String,
}

/// Each method takes all of the query's arguments.
impl AggregateExpr {
    /// Returns the result type, or `None` if the planner could not have produced this aggregate.
    pub fn checked_result_type(&self, arguments: &[Field]) -> Option<DataType> {
        let parameters = self.function.parameters();
        let fits = |(&at, parameter): (&usize, &ParameterType)| {
            arguments.get(at).is_some_and(|field| match parameter {
                ParameterType::Any => true,
                ParameterType::Number => field.data_type().is_numeric(),
            })
        };
        if self.arguments.len() != parameters.len() || !self.arguments.iter().zip(parameters).all(fits) {
            return None;
        }
        let types = self.argument_types(arguments);
        let is_supported =
            !self.distinct || self.function.distinct_effect(&types) == DistinctEffect::Deduplicates;
        is_supported.then(|| self.function.result_type(&types))
    }

    /// Whether its records hold its arguments' values, which may be long strings.
    pub fn holds_values(&self, arguments: &[Field]) -> bool {
        self.distinct
            || self.states(arguments).iter().any(|state| matches!(state, State::Min(_) | State::Max(_)))
    }

    /// The arguments whose strings would travel as codes if the plan had a dictionary for them.
    pub fn coded_arguments(&self, arguments: &[Field]) -> Vec<usize> {
        let coded = |state| match state {
            State::Min(Input::Argument(at)) | State::Max(Input::Argument(at)) => Some(self.arguments[at]),
            State::Count(_) | State::Sum(_) if self.distinct => Some(self.arguments[0]),
            State::Count(_) | State::Sum(_) | State::Min(_) | State::Max(_) | State::Opaque(..) => None,
        };
        self.states(arguments).into_iter().filter_map(coded).collect()
    }

    pub(crate) fn states(&self, arguments: &[Field]) -> Vec<State> {
        self.function.states(&self.argument_types(arguments))
    }

    fn argument_types(&self, arguments: &[Field]) -> Vec<DataType> {
        self.arguments.iter().map(|&at| arguments[at].data_type().clone()).collect()
    }
}
