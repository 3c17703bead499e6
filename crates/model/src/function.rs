//! The aggregate functions.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Gives a 64-bit integer.
    Count,
    /// Gives DECIMAL(38, 0) for integers, DECIMAL(38, s) for decimals, and DOUBLE for floats.
    Sum,
    Min,
    Max,
    /// Gives DOUBLE: the exact sum over the count, rounded once.
    Avg,
}

/// One aggregate of a query. A FILTER has already been folded into its argument, as NULLs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: Function,
    /// A position among the query's arguments. Only `count(*)` has none.
    pub argument: Option<usize>,
    pub distinct: bool,
    /// As the user wrote it, for messages.
    pub name: String,
}
