//! DELETE, TRUNCATE, UPDATE, MERGE, INSERT OVERWRITE and OPTIMIZE, as ordinary queries over some of a table's files.
//!
//! Each of them is a special case of MERGE, and `syntax` reduces it to one [`Change`]. A DELETE, for one, has no source,
//! and a clause for the rows that no source row matches. `queries` then writes the query of each [`ChangeStep`].
//!
//! The queries read three tables that the caller provides. They have the target's columns, and fewer and fewer of its
//! files: [`ALL_FILES`], [`MATCHED_FILES`] and [`AFFECTED_FILES`]. Nothing here depends on the kind of the table.

mod queries;
mod syntax;

use datafusion_sql::sqlparser::ast;
use serde::{Deserialize, Serialize};

pub(crate) use self::queries::column_type;
pub(crate) use self::syntax::{column_name, is_by_name, partition_field, respell};
use crate::bind::RelationName;
use crate::spark::PartitionClause;
use crate::statement::TargetColumns;

pub const ALL_FILES: &str = "all files of the target";
/// The files with a row that a source row matches.
pub const MATCHED_FILES: &str = "matched files of the target";
/// The files that are replaced.
pub const AFFECTED_FILES: &str = "affected files of the target";
/// If the catalog has this table, it is the result of [`ChangeStep::Source`], and gives the rows of the subquery that has this alias.
pub const STORED_SOURCE: &str = "stored source of the merge";
/// A BIGINT that [`ALL_FILES`] and [`MATCHED_FILES`] have too: the caller's number for the row's file.
pub const FILE_COLUMN: &str = "tidewater file";
/// Under this key, a column of [`AFFECTED_FILES`] has the `CHAR(n)` or `VARCHAR(n)` to which only its writer fits a value.
pub const STORED_LENGTH_KEY: &str = "tidewater.stored_length";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ChangeStep {
    /// The rows of the source of a MERGE, or of an overwrite of partitions.
    Source,
    /// Counts rows in [`ALL_FILES`]. Its columns are a file, a [`Tally`] and a count.
    Find,
    /// Goes on counting for a MERGE, in [`MATCHED_FILES`].
    Count,
    /// The rows that take the place of [`AFFECTED_FILES`].
    #[default]
    Rewrite,
}

/// What is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// Pairs of a target row and a source row that match, and to which no clause applies.
    IdlePairs,
    /// Such pairs to which a clause applies.
    Pairs,
    /// The target rows of those pairs. If there are fewer of these, a row would be updated twice.
    MatchedRows,
    /// Target rows without a match, to which a clause applies.
    UnmatchedRows,
    /// Source rows to insert. Their file is NULL.
    InsertedRows,
}

/// One entry of PARTITIONED BY.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionField {
    pub column: String,
    /// As Iceberg spells it: `identity`, `day` or `bucket[16]`.
    pub transform: String,
}

pub struct Change {
    /// The name by which expressions refer to the target.
    alias: RelationName,
    source: Option<Source>,
    /// In each list, the first clause whose condition holds applies.
    matched: Vec<Clause>,
    unmatched: Vec<Clause>,
    inserts: Vec<Clause>,
    /// The rows that INSERT OVERWRITE adds.
    new_rows: Option<NewRows>,
    /// The values in its PARTITION, which must read no column of the target.
    partition_values: Vec<ast::Expr>,
    pub partition_clause: PartitionClause,
}

struct Source {
    table: ast::TableFactor,
    alias: RelationName,
    on: ast::Expr,
}

struct Clause {
    condition: ast::Expr,
    /// `None` deletes the row.
    values: Option<Values>,
}

enum Values {
    Named(Vec<(String, ast::Expr)>),
    Positional(Vec<ast::Expr>),
    /// Each column gets the source's column of its name.
    FromSource,
}

struct NewRows {
    query: ast::Query,
    columns: TargetColumns,
    /// The columns in PARTITION that have values.
    partition: Vec<(String, ast::Expr)>,
    /// The others. If there are any, only the rows are replaced that have the same values of these as some new row.
    dynamic_partition: Vec<String>,
}
