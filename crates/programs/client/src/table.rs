//! An open external table or cluster table, for reading its schema or selecting its rows without a job.

use arrow::datatypes::SchemaRef;
use tidewater_datasource::AllowedPaths;
use tidewater_types::ByteCount;

use crate::table_names::find_path;
use crate::{Client, Planner, Result, TableSnapshot};

pub enum TableHandle {
    /// The planner process that opened the table holds its list of files.
    External {
        schema: SchemaRef,
        size: ByteCount,
    },
    Stored(Box<TableSnapshot>),
}

impl Client {
    /// Opens the table that SQL means by this name. `paths` is as in [`crate::CheckedQuery::check`].
    pub async fn table(
        &self,
        name: &str,
        paths: &[(String, String)],
        allowed: &AllowedPaths,
        planner: &Planner,
    ) -> Result<TableHandle> {
        let Some(path) = find_path(paths, name)? else {
            return Ok(TableHandle::Stored(self.open_for_sql(name).await?.into()));
        };
        let (schema, size) = planner.open_path(path, allowed).await?;
        Ok(TableHandle::External { schema, size })
    }
}

impl Planner {
    /// Starts the selection that was described, over the table that it names. [`Planner::next_rows`] then
    /// returns its rows.
    pub async fn select(&self, table: Option<&TableHandle>) -> Result<()> {
        let size = match table {
            None => ByteCount(0),
            Some(TableHandle::External { size, .. }) => *size,
            Some(TableHandle::Stored(snapshot)) => {
                snapshot.open_in(self).await?;
                ByteCount(snapshot.manifest().files.iter().map(|file| file.size.0).sum())
            }
        };
        self.start_selection(size).await
    }
}

impl TableHandle {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::External { schema, .. } => schema.clone(),
            Self::Stored(snapshot) => snapshot.schema(),
        }
    }

    pub async fn close(self) {
        if let Self::Stored(snapshot) = self {
            snapshot.close().await;
        }
    }
}
