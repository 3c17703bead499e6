//! A planned statement.

use serde::{Deserialize, Serialize};
use tidewater_expr::AggregateQuery;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatement {
    pub explain: ExplainMode,
    pub query: AggregateQuery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExplainMode {
    No,
    /// Show the plan, and run nothing.
    Plan,
    /// Run the query, and show the plan with what was measured.
    Analyze,
}
