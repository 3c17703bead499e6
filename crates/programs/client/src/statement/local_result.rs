//! The result of a tiny statement, which needs no job.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tokio::runtime::Handle;

use crate::{Planner, Result};

/// The rows that the planner process computes, as they are read.
pub struct LocalResult {
    pub schema: SchemaRef,
    pub(super) planner: Planner,
}

impl LocalResult {
    pub async fn next(&self) -> Result<Option<RecordBatch>> {
        self.planner.next_rows().await
    }

    /// Computes the rows and discards them. Returns the line that EXPLAIN ANALYZE prints for them.
    pub async fn analyze(&self) -> Result<String> {
        let started = std::time::Instant::now();
        let mut rows = 0;
        while let Some(batch) = self.next().await? {
            rows += batch.num_rows();
        }
        Ok(Self::analysis(rows as u64, started))
    }

    /// The line that EXPLAIN ANALYZE prints for rows that have just been computed.
    pub fn analysis(rows: u64, started: std::time::Instant) -> String {
        format!("Rows computed in the client: {rows}, in {:.2} s", started.elapsed().as_secs_f64())
    }

    /// The iterator blocks, so it must be driven outside the runtime's own threads.
    pub fn batches(self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let runtime = Handle::current();
        std::iter::from_fn(move || runtime.block_on(self.next()).transpose())
    }
}
