//! The PARTITION clause of a statement that deletes rows. A mistake in it would delete others, so it must fit its table.

use serde::{Deserialize, Serialize};
use tidewater_types::Failure;

use super::lexer::Kind;
use super::statements::{Outcome, Reader, unsupported};

/// The columns that the clause names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionClause {
    pub with_values: Vec<String>,
    pub without_values: Vec<String>,
    /// Whether only the partitions that the query has rows for are replaced.
    pub is_dynamic: bool,
    /// An overwrite must name all the partition columns, and TRUNCATE need not.
    pub is_of_overwrite: bool,
}

impl PartitionClause {
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        self.with_values.iter().chain(&self.without_values)
    }

    /// Applies Spark's rules for a table that is no lake's. It takes that table's partition columns, in their order.
    pub fn check(&self, partition_columns: &[String]) -> Result<(), Failure> {
        let level =
            |name: &String| partition_columns.iter().position(|it| it.to_lowercase() == name.to_lowercase());
        let problem = if let Some(name) = self.columns().find(|it| level(it).is_none()) {
            format!("names {name}, which is no partition column")
        } else if !self.is_of_overwrite || self.columns().count() == 0 {
            return Ok(());
        } else if self.columns().count() != partition_columns.len() {
            "must name every partition column".into()
        } else if self.with_values.iter().any(|it| level(it) >= Some(self.with_values.len())) {
            "may give values only to the first partition columns".into()
        } else {
            return Ok(());
        };
        Err(Failure::invalid(match partition_columns {
            [] => format!("PARTITION {problem}: the table was not made with PARTITIONED BY"),
            _ => {
                format!("PARTITION {problem}: the table is partitioned by ({})", partition_columns.join(", "))
            }
        }))
    }
}

impl Reader<'_> {
    /// Reads a PARTITION clause, if one is next. Returns each column, with the SQL of its value if it has one.
    pub(super) fn partition_entries(&mut self) -> Outcome<Vec<(String, Option<String>)>> {
        let mut entries = Vec::<(String, _)>::new();
        for mut entry in if self.takes("PARTITION") { self.list()? } else { Vec::new() } {
            let name = entry.name()?;
            if entries.iter().any(|it| it.0.to_lowercase() == name.to_lowercase()) {
                return Err(Failure::invalid(format!("PARTITION names {name} twice")));
            }
            let value = entry.takes("=").then(|| entry.literal()).transpose()?;
            entry.end()?;
            entries.push((name, value));
        }
        Ok(entries)
    }

    /// Takes all that is left. Without its quotes, the date 2027-01-02 would be the number 2024.
    fn literal(&mut self) -> Outcome<String> {
        let is_text = |token: &super::lexer::Token| matches!(token.kind, Kind::Text(_));
        let is_literal = match self.rest {
            [] => false,
            texts if texts.iter().all(is_text) => true,
            [only] => {
                only.is_number() || only.is_any("null true false") || matches!(only.kind, Kind::Parameter(_))
            }
            [first, second] if second.is_number() => first.is_any("- $"),
            [first, second] => {
                first.is_any("date timestamp timestamp_ntz timestamp_ltz x") && is_text(second)
            }
            _ => false,
        };
        let sql = self.remainder()?;
        if is_literal {
            Ok(sql)
        } else {
            unsupported(format!("in PARTITION, the value {sql}, which is no literal,"))
        }
    }
}
