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

mod guards;
mod branchless_case;
mod casts;
mod validate;
mod compile;
mod evaluate;
mod footprint;
mod functions;
mod kernels;
mod like;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod plan;
mod query;
mod regex;
mod budget;
mod scalar;
mod selection;
mod short_circuit;
mod pruning;
mod string_conditions;

pub use evaluate::{ResultRows, GroupEvaluator, RowEvaluator, EvaluatedRows};
pub use footprint::ExpressionFootprint;
pub use plan::{
    CATALOG, PLANNING_STACK_BYTES, Placeholders, StatementPlan, SCHEMA, any_table_name, plan, plan_statement,
    table_name,
};
pub use query::{ExplainMode, AggregateQuery, JobStatement};
pub use selection::Selection;
pub use pruning::PruningPredicate;
