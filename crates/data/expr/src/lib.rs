//! Scalar expressions and queries as serializable values, and their evaluation.
//!
//! The client's SQL front end produces a [`relation`]al plan, whose parts are all that a worker receives. Resident code
//! counts against the memory cap, so workers never run a parser or a planner. They build an evaluator for each
//! end of an [`AggregateQuery`]:
//!
//! ```text
//! columns -> RowEvaluator -> keys, arguments -> (aggregation) -> keys, aggregates -> GroupEvaluator -> result
//!            WHERE, FILTER                                                           HAVING, SELECT, ORDER BY
//! ```
//!
//! Both are pure functions of the query and their input, so every attempt computes the same values. They
//! [`compile`] each [`ScalarExpr`] to DataFusion's physical expressions, and keep it within a memory [`budget`].
//! `docs/reference/sql.md` describes the semantics.

mod branchless_case;
pub mod budget;
mod casts;
pub mod compile;
mod cursor;
pub mod date_patterns;
mod decimal_words;
mod engine;
mod evaluate;
mod fails;
mod far_times;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod footprint;
pub mod functions;
mod guards;
mod instants;
pub mod kernels;
mod lambda;
mod like;
mod pruning;
mod query;
mod ranks;
pub mod regex;
pub mod relation;
mod scalar;
mod short_circuit;
mod string_conditions;
mod top_k;
pub mod types;
mod validate;
mod zones;

pub use casts::intervals::parse_interval;
pub use casts::numbers::{decimal_to_float, float_to_decimal};
pub use casts::to_text;
pub use engine::Engine;
pub use evaluate::{
    EvaluatedRows, GroupEvaluator, ResultRows, RowEvaluator, is_failure_to_compute, to_logical,
};
pub use fails::FAILS;
pub use footprint::ExpressionFootprint;
pub use like::with_backslash_escapes;
pub use pruning::PruningPredicate;
pub use query::{AggregateQuery, ColumnDef, MAX_GROUPING_SETS, NamedExpr, SortKey, schema_of};
pub use ranks::{MAX_RANKED_VALUES, Percentile, RankSelection};
pub use relation::TableRead;
pub use scalar::{Literal, Operation, ScalarExpr, SerializedType};
pub use top_k::TopKFilter;
