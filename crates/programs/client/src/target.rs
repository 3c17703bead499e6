//! The cluster table that a statement changes.

use tidewater_control::protocol::CatalogVersion;
use tidewater_sql::{IfExists, StatementKind};
use tidewater_types::{Cause, Failure, NameScope, SaveMode};

use crate::{Client, Error, Result, no_table};

pub(crate) struct TargetTable {
    /// It is spelled as in the catalog, if the table exists in any case.
    pub name: String,
    pub scope: NameScope,
    pub version: Option<CatalogVersion>,
}

impl TargetTable {
    pub fn save_mode(&self, kind: &StatementKind) -> SaveMode {
        match kind {
            StatementKind::Insert { .. } => SaveMode::Append { version: self.version.unwrap_or_default().0 },
            StatementKind::CreateTable { if_exists: IfExists::Replace, .. } => SaveMode::Replace,
            _ => SaveMode::Create,
        }
    }

    /// Carries out a statement that needs no rows, and says what happened. Returns `None` if it does need rows.
    /// The catalog checks again whether the table exists when those are published.
    pub async fn apply_without_rows(&self, kind: &StatementKind, client: &Client) -> Result<Option<String>> {
        let name = &self.name;
        let unchanged = match (kind, self.version) {
            (StatementKind::DropTable { must_exist: false, .. }, None) => {
                format!("There is no table {name} to drop.")
            }
            (StatementKind::DropTable { .. }, None) => return Err(no_table(name)),
            (StatementKind::DropTable { must_exist, .. }, _) => match client.drop_table(name).await {
                // Another client has dropped it since it was looked up.
                Err(Error::Failed(failure)) if !must_exist && failure.cause == Cause::Missing => {
                    format!("There is no table {name} to drop.")
                }
                dropped => return dropped.map(|()| Some(format!("Dropped {name}."))),
            },
            (StatementKind::CreateTable { if_exists: IfExists::DoNothing, .. }, Some(_)) => {
                format!("The table {name} exists, so nothing ran.")
            }
            (StatementKind::CreateTable { if_exists: IfExists::Fail, .. }, Some(_)) => {
                let message =
                    format!("the table \"{name}\" exists already: use CREATE OR REPLACE TABLE to replace it");
                return Err(Failure::invalid(message).for_now().into());
            }
            _ => return Ok(None),
        };
        // What it has found may be the work of an earlier try, which could not confirm it.
        client.confirm_save().await.map(|_| Some(unchanged))
    }
}

/// Returns the mode to send with a save of `table`. An unnamed result has no condition.
pub(crate) fn mode_to_send(table: Option<&str>, mode: SaveMode) -> SaveMode {
    if table.is_some() { mode } else { SaveMode::Replace }
}
