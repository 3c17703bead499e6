//! The tables and settings that a statement is planned with.

use arrow::datatypes::SchemaRef;
use tidewater_datasource::AllowedPaths;

use crate::table_names::find_path;
use crate::{Client, Planner, Result, TableSnapshot};

/// What a statement may refer to, apart from the cluster's tables.
#[derive(Clone)]
pub struct QueryEnvironment {
    /// Tables by name and path. They hide any cluster table of the same name.
    pub paths: Vec<(String, String)>,
    /// Where those tables' files may be.
    pub allowed: AllowedPaths,
    /// The zone in which timestamps are read and written. `None` means UTC.
    pub time_zone: Option<String>,
}

impl QueryEnvironment {
    /// For a user who may read whatever this process can.
    pub fn unrestricted(paths: Vec<(String, String)>) -> Self {
        Self { paths, allowed: AllowedPaths::unrestricted(), time_zone: None }
    }

    /// The text that identifies a request. The zone changes its meaning as much as the SQL does.
    pub(crate) fn request_text(&self, sql: &str) -> String {
        format!("{}{}", self.time_zone.as_deref().unwrap_or_default(), sql.trim())
    }

    /// Returns the columns of a table of either kind.
    pub async fn table_schema(&self, client: &Client, name: &str, planner: &Planner) -> Result<SchemaRef> {
        if let Some(path) = find_path(&self.paths, name)? {
            return planner.describe_path(path, &self.allowed).await;
        }
        let snapshot = TableSnapshot::open_for_sql(client, name).await?;
        let schema = snapshot.schema();
        snapshot.close().await;
        Ok(schema)
    }
}
