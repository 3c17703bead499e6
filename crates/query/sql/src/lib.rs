//! SQL: everything in a query but the grouping and the aggregates themselves.
//!
//! The client turns text into a [`Query`] with [`plan`]. A query is small plain data, and it is all
//! that a worker gets: program text counts against the cap, so workers never touch the parser or
//! the planner. From it they build the two ends of the job:
//!
//! ```text
//! columns -> RowEvaluator -> keys, arguments -> (the engine) -> keys, aggregates -> GroupEvaluator -> result
//!            WHERE, FILTER                                                          HAVING, SELECT, ORDER BY
//! ```
//!
//! Both are pure functions of the query and their input, so every attempt computes the same values.
//! `docs/sql.md` describes the dialect.

mod arguments;
mod blend;
mod casts;
mod check;
mod compile;
mod evaluate;
mod footprint;
mod functions;
mod kernels;
mod like;
#[cfg(feature = "fault-injection")]
mod misbehave;
mod plan;
mod query;
mod regex;
mod room;
mod scalar;
mod selection;
mod short_circuit;
mod sieve;
mod string_conditions;

pub use evaluate::{Finished, GroupEvaluator, RowEvaluator, Rows};
pub use footprint::Footprint;
pub use plan::{
    CATALOG, PLANNING_STACK_BYTES, Placeholders, Reading, SCHEMA, any_table_name, plan, plan_reading,
    table_name,
};
pub use query::{Explain, Query, Statement};
pub use selection::Selection;
pub use sieve::Sieve;
