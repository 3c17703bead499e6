//! Turns SQL text into an [`AggregateQuery`](tidewater_expr::AggregateQuery). This runs in the client only.
//!
//! DataFusion parses the statement, and plans each scalar expression. The clauses are put
//! together here, since a query has only one shape:
//!
//! 1. `syntax` finds the chain of SELECTs down to the table, and refuses all else.
//! 2. `scope` resolves names, and folds the inner SELECTs into expressions over the table.
//! 3. `select` reads the outermost SELECT's clauses.
//! 4. `aggregation` cuts each expression where grouping happens.
//! 5. `lower` turns the expressions on both sides into plain data, with Spark's types and meanings. `rules`
//!    has the tables of types, `coerce` the casts, `operators` the operators and `dialect` the functions.

mod aggregation;
mod coerce;
mod context;
mod dialect;
mod lower;
mod operators;
mod parameters;
mod precedence;
mod rules;
mod scope;
mod select;
mod selection;
mod statement;
mod syntax;
mod typed;

use std::panic::resume_unwind;
use std::thread;

use arrow::datatypes::Schema;
use datafusion_common::{Result, not_impl_err, plan_datafusion_err};
use tidewater_types::Failure;

pub use self::parameters::Placeholders;
pub use self::selection::Selection;
pub use self::statement::{ExplainMode, JobStatement};
pub use self::syntax::{CATALOG, SCHEMA};
use tidewater_expr::compile::root_cause;

/// The stack is large enough to copy and drop the deepest tree that the longest query can produce.
pub const PLANNING_STACK_BYTES: usize = 256 << 20;
const NO_TABLE: &str = "the query names no table: add FROM";
const NO_AGGREGATE: &str = "a query that does not aggregate; add GROUP BY, an aggregate or DISTINCT";

/// What it takes to answer a statement.
pub enum StatementPlan {
    Job(JobStatement),
    Selection(Selection),
}

/// The one table that a statement reads, spelled as it is there.
pub fn table_name(sql: &str) -> Result<String, Failure> {
    any_table_name(sql)?.ok_or_else(|| Failure::invalid(NO_TABLE))
}

/// As [`table_name`], for a statement that may have no FROM.
pub fn any_table_name(sql: &str) -> Result<Option<String>, Failure> {
    with_planning_stack(|| Ok(syntax::parse(sql)?.table))
}

/// Plans a job's statement over a table with this schema.
pub fn plan(sql: &str, schema: &Schema) -> Result<JobStatement, Failure> {
    with_planning_stack(|| match read(sql, schema)? {
        StatementPlan::Job(statement) => Ok(statement),
        StatementPlan::Selection(_) => not_impl_err!("{NO_AGGREGATE}"),
    })
}

/// As [`plan`], for a statement that may only pick rows.
pub fn plan_statement(sql: &str, schema: &Schema) -> Result<StatementPlan, Failure> {
    with_planning_stack(|| read(sql, schema))
}

fn read(sql: &str, schema: &Schema) -> Result<StatementPlan> {
    let syntax = syntax::parse(sql)?;
    let context = context::Context::new();
    let mut scope = scope::Scope::of_table(&context, schema)?;
    for inner in &syntax.inner {
        scope = scope.through(inner)?;
    }
    let scope = scope.entered_by(&syntax.outer)?;
    let clauses = select::Clauses::read(&scope, &syntax)?;
    match (clauses.aggregates, syntax.explain) {
        (true, _) if syntax.table.is_none() => Err(plan_datafusion_err!("{NO_TABLE}")),
        (true, explain) => {
            Ok(StatementPlan::Job(JobStatement { explain, query: aggregation::split(&scope, clauses)? }))
        }
        (false, _) if !clauses.order.is_empty() => not_impl_err!("ORDER BY in {NO_AGGREGATE}"),
        (false, ExplainMode::No) => {
            Ok(StatementPlan::Selection(Selection(aggregation::split(&scope, clauses)?)))
        }
        (false, _) => not_impl_err!("EXPLAIN of {NO_AGGREGATE}"),
    }
}

fn with_planning_stack<T: Send>(planning: impl FnOnce() -> Result<T> + Send) -> Result<T, Failure> {
    thread::scope(|scope| {
        let planner = thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn_scoped(scope, planning);
        let planner =
            planner.map_err(|error| Failure::internal(format!("cannot start the planner: {error}")))?;
        let planned = planner.join().unwrap_or_else(|panic| resume_unwind(panic));
        planned.map_err(|error| Failure::invalid(root_cause(&error)))
    })
}
