//! Finds the table that a name in SQL refers to.

use arrow::datatypes::SchemaRef;
use tidewater_control::protocol::ReadTarget;

use crate::table_names::{find, find_path};
use crate::{Client, Planner, QueryEnvironment, Result, TableSnapshot};

impl Client {
    /// Returns the columns of a table of either kind.
    pub async fn table_schema(
        &self,
        name: &str,
        environment: &QueryEnvironment,
        planner: &Planner,
    ) -> Result<SchemaRef> {
        if let Some(path) = find_path(&environment.paths, name)? {
            return planner.describe_path(path, &environment.allowed).await;
        }
        let snapshot = self.open_for_sql(name).await?;
        let schema = snapshot.schema();
        snapshot.close().await;
        Ok(schema)
    }

    /// Opens the cluster table with this exact name, or else the only one that has it in another case.
    pub(crate) async fn open_for_sql(&self, table: &str) -> Result<TableSnapshot> {
        if let Some(snapshot) = self.try_open(ReadTarget::Table(table.into())).await? {
            return Ok(snapshot);
        }
        let tables = self.tables().await?;
        let name = find(&tables, table, |summary| &summary.name)?.map_or(table, |summary| &summary.name);
        self.open(ReadTarget::Table(name.into())).await
    }
}
