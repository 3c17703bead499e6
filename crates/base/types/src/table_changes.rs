//! What statements say about a table, apart from its rows. None of this is stored, or sent to a worker.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// What a statement does to a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableOperation {
    Create,
    /// Gives the table other columns and other rows, or creates it.
    Replace,
    /// Applies an [`Alteration`], and writes no rows.
    Alter,
    Insert,
    Overwrite,
    Delete,
    Update,
    Merge,
    Optimize,
}

/// A table's comments and properties.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDescription {
    pub comment: Option<String>,
    pub properties: BTreeMap<String, String>,
    /// By the column's name, in lower case.
    pub column_comments: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Alteration {
    /// The columns are those of the statement's result.
    AddColumns,
    /// The column's name and its new type are those of the statement's result.
    WidenColumn,
    RenameColumn {
        from: String,
        to: String,
    },
    DropColumns {
        names: Vec<String>,
        must_exist: bool,
    },
    /// Without a column, it is the table's own comment.
    Comment {
        column: Option<String>,
        text: Option<String>,
    },
    SetProperties(BTreeMap<String, String>),
    UnsetProperties {
        keys: Vec<String>,
        must_exist: bool,
    },
    /// Gives the table the columns and the rows that it had then.
    Restore(Moment),
    Drop {
        must_exist: bool,
    },
}

/// A point in a lake table's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    /// A version of Delta, or the id of a snapshot of Iceberg, or one of its tags or branches.
    Version(String),
    /// The text of a timestamp.
    Time(String),
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Version(version) => write!(f, "VERSION AS OF {version}"),
            Self::Time(time) => write!(f, "TIMESTAMP AS OF {time}"),
        }
    }
}
