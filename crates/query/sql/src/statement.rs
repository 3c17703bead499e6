//! What a statement does, and the tables that it is planned against.

use arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, CharColumn, NameChange, TableOperation};

use crate::change::{ChangeStep, PartitionField};
use crate::declared::DeclaredType;

/// What can be known about a statement without looking at any table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementSummary {
    pub explain: ExplainMode,
    pub kind: StatementKind,
    /// The [keys](crate::TableRef) of the tables that it reads, each once and in the case that the statement has.
    pub tables: Vec<String>,
    /// The keys of those tables, and of the one that it changes, which it names with the default schema.
    pub named_in_public: Vec<String>,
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
    /// The PARTITIONED BY of a CREATE TABLE.
    pub partition_by: Vec<PartitionField>,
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
    ShowTables,
    /// Sets the zone for the rest of a script.
    SetTimeZone(String),
    CreateTable {
        name: String,
        if_exists: IfExists,
    },
    /// The table is also among the [`StatementSummary::tables`]. `columns` is empty if the statement names none.
    Insert {
        name: String,
        columns: Vec<String>,
    },
    /// See [`crate::change`]. The table is also among the [`StatementSummary::tables`].
    Change {
        name: String,
        operation: TableOperation,
        /// Whether it applies to every file, whatever rows that has.
        takes_all_files: bool,
        /// Whether it is a MERGE that updates rows from their matches.
        updates_matches: bool,
        /// The length of its shortest list of columns to insert, or 0 if a value is DEFAULT.
        listed_columns: Option<usize>,
    },
    /// Its result has the new columns, and no rows.
    AddColumns {
        name: String,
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
            | Self::AddColumns { name }
            | Self::Define { change: NameChange { name, .. }, .. }
            | Self::DropTable { name, .. } => Some(name),
            Self::Query | Self::Describe | Self::ShowTables | Self::SetTimeZone(_) => None,
        }
    }
}

/// What a statement is planned against.
#[derive(Clone, Debug, Default)]
pub struct PlanningCatalog {
    /// One entry for each of [`StatementSummary::tables`], in that order.
    pub tables: Vec<TableInfo>,
    /// The rows of `partitions(t)`, by the name of `t`.
    pub partitions: Vec<(String, arrow::array::RecordBatch)>,
    /// The rows of each call of [`LISTED_ROWS`](crate::LISTED_ROWS), by its argument.
    pub listed_rows: Vec<(String, arrow::array::RecordBatch)>,
    /// The names that SHOW TABLES lists.
    pub listing: Vec<String>,
    /// The session's time zone. `None` means UTC.
    pub time_zone: Option<String>,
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
    /// The columns of a text file whose fields a function of text gets as they are written.
    pub spellings: std::collections::HashMap<String, tidewater_types::Spelling>,
}
