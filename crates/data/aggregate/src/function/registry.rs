//! The list of aggregate functions, and the references to them that a plan holds.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arrow::datatypes::{DataType, Field};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::bitmap::Bitmap;
use super::boolean::BooleanAggregate;
use super::collect::Collect;
use super::moments::{Divisor, Moment};
use super::{AggregateFunction, ParameterType, approx_count_distinct, arg_extreme, count, extreme, sum};
use crate::state::{Input, State};

static FUNCTIONS: &[&dyn AggregateFunction] = &[
    &approx_count_distinct::ApproxCountDistinct,
    &arg_extreme::ArgExtreme::Max,
    &arg_extreme::ArgExtreme::MaxBy,
    &arg_extreme::ArgExtreme::Min,
    &arg_extreme::ArgExtreme::MinBy,
    &Bitmap::Construct,
    &Bitmap::ConstructSparse,
    &Bitmap::CountSparse,
    &Bitmap::Or,
    &BooleanAggregate::And,
    &BooleanAggregate::CountIf,
    &BooleanAggregate::Or,
    &Collect::All,
    &Collect::Distinct,
    &count::Count,
    &count::CountRows,
    &extreme::Max,
    &extreme::Min,
    &Moment::Correlation,
    &Moment::Covariance(Divisor::Population),
    &Moment::Covariance(Divisor::Sample),
    &Moment::StandardDeviation(Divisor::Population),
    &Moment::StandardDeviation(Divisor::Sample),
    &Moment::Variance(Divisor::Population),
    &Moment::Variance(Divisor::Sample),
    &sum::Avg,
    &sum::SumFunction,
];

/// What DISTINCT does to a function, which follows from its states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DistinctEffect {
    /// Duplicates do not change its result.
    None,
    /// It counts and sums its only argument, and the engine can do that once for each value.
    Deduplicates,
    Unsupported,
}

/// One of `FUNCTIONS`. It travels in a plan as its name.
#[derive(Clone, Copy)]
pub struct AggregateFunctionRef(&'static dyn AggregateFunction);

impl AggregateFunctionRef {
    /// `count(*)`.
    pub const COUNT_ROWS: Self = Self(&count::CountRows);
    pub const COUNT: Self = Self(&count::Count);
    pub const COLLECT_ALL: Self = Self(&Collect::All);
    pub const COLLECT_DISTINCT: Self = Self(&Collect::Distinct);
    pub const MIN_BY: Self = Self(&arg_extreme::ArgExtreme::MinBy);
    pub const MAX_BY: Self = Self(&arg_extreme::ArgExtreme::MaxBy);
    pub const MAX: Self = Self(&extreme::Max);
    pub const SUM: Self = Self(&sum::SumFunction);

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
                ParameterType::Boolean => *field.data_type() == DataType::Boolean,
                ParameterType::Binary => *field.data_type() == DataType::Binary,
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
