//! From text to a [`Query`](crate::Query). This runs in the client only.
//!
//! DataFusion parses the statement, and plans and types each scalar expression. The clauses are put
//! together here, since a query has only one shape:
//!
//! 1. `syntax` finds the chain of SELECTs down to the table, and refuses all else.
//! 2. `scope` resolves names, and folds the inner SELECTs into expressions over the table.
//! 3. `select` reads the outermost SELECT's clauses.
//! 4. `aggregation` cuts each expression where grouping happens.
//! 5. `lower` coerces the parts on both sides, and turns them into plain data.

mod aggregation;
mod context;
mod lower;
mod scope;
mod select;
mod syntax;
mod types;

use arrow::datatypes::Schema;
use datafusion_common::Result;
use tidewater_model::Failure;

use crate::Statement;
use crate::compile::cause;

/// The one table that a statement reads, spelled as it is there.
pub fn table_name(sql: &str) -> Result<String, Failure> {
    invalid(syntax::parse(sql).map(|syntax| syntax.table))
}

/// Plans a statement over a table with this schema.
pub fn plan(sql: &str, schema: &Schema) -> Result<Statement, Failure> {
    invalid(syntax::parse(sql).and_then(|syntax| {
        let context = context::Context::new();
        let mut scope = scope::Scope::of_table(&context, schema)?;
        for inner in &syntax.inner {
            scope = scope.through(inner)?;
        }
        let scope = scope.entered_by(&syntax.outer)?;
        let clauses = select::Clauses::read(&scope, &syntax)?;
        Ok(Statement { explain: syntax.explain, query: aggregation::cut(&scope, clauses)? })
    }))
}

fn invalid<T>(result: Result<T>) -> Result<T, Failure> {
    result.map_err(|error| Failure::invalid(cause(&error)))
}
