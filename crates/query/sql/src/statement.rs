//! What a statement does, and the tables that it is planned against.

use arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use tidewater_types::{Alteration, ByteCount, CharColumn, NameChange, TableDescription, TableOperation};

use crate::change::{ChangeStep, PartitionField};
use crate::declared::DeclaredType;
use crate::resolve::{SchemaName, SessionNames};
use crate::shown::Shown;

/// What can be known about a statement without looking at any table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementSummary {
    pub explain: ExplainMode,
    pub kind: StatementKind,
    /// The [keys](crate::TableRef) of the tables that it reads, each once and in the case that the statement has.
    pub tables: Vec<String>,
    /// The keys of those tables, and of the one that it changes, which it names with the default schema.
    pub named_in_public: Vec<String>,
    /// The keys of the tables that it names with another catalog than the cluster's.
    pub named_in_catalogs: Vec<String>,
    /// Whether the table that it changes is among those only for its columns, as in a plain INSERT.
    pub lists_unread_target: bool,
    /// Whether it calls `partitions(t)`.
    pub lists_partitions: bool,
    /// The functions that it calls and that can only be macros.
    pub calls: Vec<String>,
    /// Whether it creates a temporary table or view.
    pub is_temporary: bool,
    /// For each column that a CREATE TABLE declares, what its stored type may fail to say.
    pub declared_types: Vec<Option<DeclaredType>>,
    /// The PARTITIONED BY of a CREATE TABLE, or the PARTITION of an overwrite that [replaces partitions](StatementKind::Change).
    pub partition_by: Vec<PartitionField>,
    /// In the Spark dialect, the PARTITION of an overwrite or a TRUNCATE, which the caller must compare with the table's own.
    pub partition_clause: crate::PartitionClause,
    /// The comments and the properties of a new table, or the comments of new columns.
    pub description: TableDescription,
    /// The USING of a CREATE TABLE: `delta` or `iceberg`.
    pub format: Option<String>,
    pub location: Option<String>,
    /// The names of the columns that an ALTER TABLE adds.
    pub added_columns: Vec<String>,
    /// What follows `CREATE OR REPLACE TABLE` in a statement that leaves the same rows as this [alteration](StatementKind::Alter) does.
    pub rewrite: Option<String>,
    /// The same for a session outside UTC. It is planned in UTC too, so it gives each new TIMESTAMP its zone explicitly.
    pub rewrite_outside_utc: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExplainMode {
    No,
    /// Show the plan, and run nothing.
    Plan,
    /// Run the query, and show the plan with what was measured.
    Analyze,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StatementKind {
    Query,
    /// Lists the columns of a table or a query.
    Describe,
    Show(Shown),
    /// Chooses the schema for the rest of a script.
    Use(SchemaName),
    /// Sets the zone for the rest of a script.
    SetTimeZone(String),
    CreateTable {
        name: String,
        if_exists: IfExists,
    },
    /// The table is also among the [`StatementSummary::tables`].
    Insert {
        name: String,
        columns: TargetColumns,
    },
    /// See [`crate::change`]. The table is also among the [`StatementSummary::tables`].
    Change {
        name: String,
        operation: TableOperation,
        /// Whether it applies to every file, whatever rows that has.
        takes_all_files: bool,
        /// Whether it is a MERGE that updates rows from their matches.
        updates_matches: bool,
        /// Whether it is an overwrite of the partitions that its rows are in.
        replaces_partitions: bool,
        /// The length of its shortest list of columns to insert, or 0 if a value is DEFAULT.
        listed_columns: Option<usize>,
    },
    /// Its result has any columns that it adds or widens, and no rows.
    Alter {
        name: String,
        alteration: Alteration,
    },
    Vacuum {
        name: String,
        retain_s: Option<u64>,
    },
    DropTable {
        name: String,
        must_exist: bool,
    },
    /// It `is_optional` if it has IF EXISTS or IF NOT EXISTS.
    Define {
        change: NameChange,
        is_optional: bool,
    },
    /// Like [`Self::Define`], for a name in an attached catalog.
    DefineInCatalog {
        change: NameChange,
        is_optional: bool,
    },
}

/// The columns of a table that an INSERT's values go to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TargetColumns {
    All,
    Listed(Vec<String>),
    /// Those that have the names of the query's columns.
    ByName,
}

impl TargetColumns {
    /// The fewest that may get a value, unless all do.
    pub fn count(&self) -> Option<usize> {
        match self {
            Self::All => None,
            Self::Listed(names) => Some(names.len()),
            Self::ByName => Some(0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfExists {
    Fail,
    Replace,
    DoNothing,
}

impl StatementKind {
    /// Whether it only changes the cluster's catalog, and so has neither rows nor a job.
    pub fn only_changes_names(&self) -> bool {
        matches!(self, Self::DropTable { .. } | Self::Define { .. })
    }

    /// The table that the statement changes, if any.
    pub fn target(&self) -> Option<&str> {
        match self {
            Self::CreateTable { name, .. }
            | Self::Insert { name, .. }
            | Self::Change { name, .. }
            | Self::Alter { name, .. }
            | Self::Vacuum { name, .. }
            | Self::DefineInCatalog { change: NameChange { name, .. }, .. }
            | Self::Define { change: NameChange { name, .. }, .. }
            | Self::DropTable { name, .. } => Some(name),
            Self::Query | Self::Describe | Self::Show(_) | Self::Use(_) | Self::SetTimeZone(_) => None,
        }
    }
}

/// What a statement is planned against.
#[derive(Clone, Debug, Default)]
pub struct PlanningCatalog {
    /// The session in which it was summarized.
    pub names: SessionNames,
    /// One entry for each of [`StatementSummary::tables`], in that order.
    pub tables: Vec<TableInfo>,
    /// The rows of `partitions(t)`, by the name of `t`.
    pub partitions: Vec<(String, arrow::array::RecordBatch)>,
    /// The rows of each call of [`LISTED_ROWS`](crate::LISTED_ROWS), by its argument.
    pub listed_rows: Vec<(String, arrow::array::RecordBatch)>,
    /// The session's time zone. `None` means UTC.
    pub time_zone: Option<String>,
    /// Whether only the columns of the result are wanted.
    pub only_describes: bool,
    /// What `now()` gives, if the statement is planned more than once.
    pub now: Option<std::time::SystemTime>,
    /// Which of its queries is planned, if the statement is a change.
    pub step: ChangeStep,
}

#[derive(Clone, Debug)]
pub struct TableInfo {
    pub name: String,
    pub schema: SchemaRef,
    /// The size of its files.
    pub size: ByteCount,
    /// The number of its rows, or a good estimate, if that is known without reading them.
    pub rows: Option<u64>,
    pub char_columns: Vec<CharColumn>,
    /// The columns that fail every statement which reads them, as when their types conflict between files.
    pub refused_columns: Vec<String>,
    /// The partition columns of plain files. A filter on them keeps a scan from the files whose values may not fit their types.
    pub guarding_columns: Vec<String>,
    /// The columns of a text file whose fields a function of text gets as they are written.
    pub spellings: std::collections::HashMap<String, tidewater_types::Spelling>,
}
