//! The SQL front end, and the evaluation of scalar expressions. Grouping and aggregate functions are
//! elsewhere.
//!
//! The client turns SQL text into an [`AggregateQuery`] with [`plan`]. That is a small serializable value,
//! and it is all that a worker receives. Resident code counts against the memory cap, so workers never run
//! the parser or the planner. They build an evaluator for each end of the job:
//!
//! ```text
//! columns -> RowEvaluator -> keys, arguments -> (the engine) -> keys, aggregates -> GroupEvaluator -> result
//!            WHERE, FILTER                                                          HAVING, SELECT, ORDER BY
//! ```
//!
//! Both are pure functions of the query and their input, so every attempt computes the same values.
//! `docs/sql.md` describes the dialect.

mod branchless_case;
mod budget;
mod casts;
mod compile;
mod evaluate;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod footprint;
mod functions;
mod guards;
mod kernels;
mod like;
mod plan;
mod pruning;
mod query;
mod regex;
mod scalar;
mod selection;
mod short_circuit;
mod string_conditions;
mod validate;

pub use evaluate::{EvaluatedRows, GroupEvaluator, ResultRows, RowEvaluator};
pub use footprint::ExpressionFootprint;
pub use plan::{
    CATALOG, PLANNING_STACK_BYTES, Placeholders, SCHEMA, StatementPlan, any_table_name, plan, plan_statement,
    table_name,
};
pub use pruning::PruningPredicate;
pub use query::{AggregateQuery, ExplainMode, JobStatement};
pub use selection::Selection;
