//! The Spark dialect. There is still one grammar, one binder and one plan.
//!
//! 1. A [`SparkSession`] carries out a script's SET, and respells each other statement as Tidewater spells it:
//!    `lexer` reads Spark's strings and comments, and `statements`, `tables` and `inserts` its statements.
//!    The new text starts with a mark that names
//!    its [`Dialect`]. So a request id, a job's report and a prepared statement all have the dialect, and need no field for it.
//! 2. After parsing, `rewrite` makes Spark's defaults explicit, and refuses each function that `functions` does not list.
//!    `accepted` then refuses any syntax that it does not list.
//! 3. The binder and the rules of types read [`Dialect::current`]. `rules` has those that differ from the default dialect's.
//!
//! A view's query has a mark of its own, so one statement can have parts in several dialects.

mod accepted;
mod column_names;
mod dialect;
mod folders;
mod functions;
mod ignored;
mod inserts;
mod lexer;
mod needs;
mod partition_clause;
mod picks;
mod rewrite;
pub(crate) mod rules;
mod session;
mod settings;
mod statements;
mod tables;
pub(crate) mod view_columns;

pub(crate) use self::accepted::check_syntax;
pub use self::dialect::with_time_zone;
pub(crate) use self::dialect::{Dialect, IN_DIALECT, QUERY_MARK, time_zone_of_view};
pub use self::folders::{
    AS_REMEMBERED, Compression, CsvFormat, CsvSource, Export, PartitionValue, Replaced, TextFormat,
    read_with_rules_of, unambiguous, with_rules_of,
};
pub use self::functions::spark_function_names;
pub use self::lexer::{is_complete_spark_script, spark_statements_of};
pub use self::needs::Needs;
pub use self::partition_clause::PartitionClause;
pub(crate) use self::picks::{KEEPS_SIGNS, ORDER_OF_INPUT};
pub(crate) use self::rewrite::rewrite;
pub use self::session::{SparkSession, Step, Target};
pub use self::tables::{PARTITION_PROPERTY, STAYS_LAST};
pub use self::view_columns::SparkView;
