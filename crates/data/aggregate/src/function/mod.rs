//! Aggregate functions. To add one, implement [`AggregateFunction`] in a file of its own and list it in
//! [`registry`].
//!
//! A function does not update groups itself. It declares the [`State`]s that it needs, and computes its result from
//! them once a group is complete. The engine stores, combines, spills and shuffles the states, and functions that
//! declare the same state of the same input share it, as `sum(x)` and `avg(x)` do.
//!
//! - Counts, sums and extremes are updated by SIMD vectors, and sums are exact.
//! - A [`Derived`](crate::state::Derived) input is computed from all of a row's arguments, so a function can keep the sum of a product or
//!   the maximum of a pair. A constant parameter reaches the end as the maximum of its argument.
//! - An [`Opaque`](crate::merge::Opaque) state is a byte string of bounded size with its own merge, such as a sketch.
//!
//! A state that grows with its group limits the size of that group, so only [`collect`] has one, whose result grows too. Percentiles
//! and modes are planned as a grouping by their value instead, in the `sql` crate.

mod approx_count_distinct;
mod arg_extreme;
pub mod bitmap;
mod boolean;
pub mod collect;
mod count;
mod extreme;
mod moments;
pub mod moving;
pub mod registry;
mod sum;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use tidewater_types::Failure;

use crate::state::{CompleteGroups, State};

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

    /// The size of each result, if it is large even when the states are small. Such a function cannot be used in a window.
    fn padded_bytes(&self) -> usize {
        0
    }

    fn states(&self, arguments: &[DataType]) -> Vec<State>;

    /// One result for each group. It may read only the states that it has declared.
    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterType {
    Any,
    Boolean,
    Binary,
    /// The planner casts a boolean to a number.
    Number,
}
