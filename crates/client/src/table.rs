//! A table of either kind, to look at its columns or to read it here without a job.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_format::{Allowed, Open, Paths, Source};
use tidewater_sql::Sieve;

use crate::fetch::read;
use crate::table_names::find_path;
use crate::{Client, Planner, Result, Snapshot};

pub struct Table {
    source: Source,
    open: Arc<dyn Open>,
    /// Keeps a cluster table's files.
    snapshot: Option<Snapshot>,
}

impl Client {
    /// Finds the table that SQL means by this name. `paths` is as in [`crate::Query::check`].
    pub async fn table(
        &self,
        name: &str,
        paths: &[(String, String)],
        allowed: &Allowed,
        planner: &Planner,
    ) -> Result<Table> {
        if let Some(path) = find_path(paths, name)? {
            let open = allowed.clone().guard(Arc::new(Paths));
            return Ok(Table { source: planner.pin(path, allowed).await?, open, snapshot: None });
        }
        let snapshot = self.open_for_sql(name).await?;
        Ok(Table { source: snapshot.source(), open: self.remote.clone(), snapshot: Some(snapshot) })
    }
}

impl Table {
    pub fn schema(&self) -> SchemaRef {
        self.source.schema.clone()
    }

    /// As [`Snapshot::batches`], for some of the columns, and without what the sieve rules out.
    pub fn batches(
        &self,
        columns: SchemaRef,
        sieve: Option<Sieve>,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let mut source = Source { schema: columns.clone(), ..self.source.clone() };
        if let Some(sieve) = &sieve {
            source.prune(&columns, &|extents| sieve.may_pass(extents));
        }
        read(source, sieve, self.open.clone())
    }

    pub async fn close(self) {
        if let Some(snapshot) = self.snapshot {
            snapshot.close().await;
        }
    }
}
