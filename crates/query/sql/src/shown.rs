//! The statements whose rows the client lists, such as SHOW TABLES and DESCRIBE HISTORY.

use serde::{Deserialize, Serialize};

use crate::{LISTED_ROWS, SchemaName};

/// The argument of [`LISTED_ROWS`] under which the caller supplies the rows, as text. Their first column is their position.
pub const SHOWN_ROWS: &str = "shown";

/// A `table` is a [key](crate::TableRef).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shown {
    Catalogs {
        like: Option<String>,
    },
    /// Without levels, `within` is a whole catalog.
    Schemas {
        within: SchemaName,
        like: Option<String>,
    },
    /// Unless a schema has been named or chosen, these are the cluster's tables of all schemas.
    Tables {
        within: Option<SchemaName>,
        like: Option<String>,
    },
    /// All of them, unless there are `keys`.
    Properties {
        table: String,
        keys: Vec<String>,
    },
    Columns {
        table: String,
    },
    History {
        table: String,
        limit: Option<u64>,
    },
    /// What VACUUM would do.
    Vacuum {
        table: String,
        retain_s: Option<u64>,
    },
}

impl Shown {
    /// The name and the type of each.
    pub fn columns(&self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::Catalogs { .. } | Self::Schemas { .. } | Self::Tables { .. } => &[("name", "STRING")],
            Self::Properties { .. } => &[("key", "STRING"), ("value", "STRING")],
            Self::Columns { .. } => {
                &[("column_name", "STRING"), ("data_type", "STRING"), ("comment", "STRING")]
            }
            Self::History { .. } => &[
                ("version", "BIGINT"),
                ("timestamp", "TIMESTAMPTZ"),
                ("operation", "STRING"),
                ("engine", "STRING"),
                ("details", "STRING"),
            ],
            Self::Vacuum { .. } => &[("path", "STRING"), ("bytes", "BIGINT"), ("action", "STRING")],
        }
    }

    pub(crate) fn query(&self) -> String {
        let items =
            self.columns().iter().map(|(name, kind)| format!("CAST(\"{name}\" AS {kind}) AS \"{name}\""));
        let condition = match self {
            // Spark's patterns have `*` and `|`.
            Self::Catalogs { like: Some(like) }
            | Self::Schemas { like: Some(like), .. }
            | Self::Tables { like: Some(like), .. } => {
                let test = |pattern: &str| {
                    format!("name ILIKE '{}'", pattern.trim().replace('*', "%").replace('\'', "''"))
                };
                Vec::from_iter(like.split('|').map(test)).join(" OR ")
            }
            _ => "true".into(),
        };
        format!(
            "SELECT {} FROM {LISTED_ROWS}({SHOWN_ROWS}) WHERE {condition} ORDER BY CAST(\"position\" AS BIGINT)",
            Vec::from_iter(items).join(", ")
        )
    }
}
