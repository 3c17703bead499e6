//! Runs a query's client-side work in a child process, with limits on its memory and its time.
//!
//! Planning evaluates the user's expressions: it folds constants, prunes partitions and filters a sample. A
//! query that only selects rows does so too, and needs no job. One call of a function may run for hours,
//! allocate without bound or abort, and a thread cannot be killed. A [`Planner`] therefore sends each step to
//! a child process, and dropping the step's future kills that process.
//!
//! The child keeps the query's expressions and its list of files between steps, so the parent never holds
//! them. It reads local files and S3 itself. It has no connection to the cluster, so it asks its parent for
//! the bytes of cluster tables. The module `child` is its side, and `process` is the parent's.

mod child;
mod process;
mod protocol;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tidewater_datasource::{AllowedPaths, FileOpener, InputTable, decode_schema, encode_schema};
use tidewater_planner::PlannedJob;
use tidewater_types::{ByteCount, Failure, FailureKind};
use tokio::sync::Mutex;
use tokio::time::timeout;

pub use self::child::main as planner_main;
use self::process::PlannerProcess;
pub use self::protocol::StatementKind;
pub(crate) use self::protocol::{BoundStatement, JobRequest};
use self::protocol::{PlannerStep, decode_batch};
use crate::Result;

/// When this is the program's only argument, the program must call [`planner_main`].
pub const PLANNER_ARGUMENT: &str = "planner";
/// Planning reads large CSV files completely, so its timeout grows by one second for each of these.
const CSV_BYTES_PER_SECOND: u64 = 10 << 20;
/// The timeout of a query that only selects rows grows in the same way with the size of its table.
const SELECTED_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct PlannerLimits {
    /// The limit for all steps together. Waits between steps, such as for the leader or a reader, do not
    /// count.
    pub timeout: Duration,
    pub memory: ByteCount,
}

/// Plans one query. Clones share the process and the limits, and the process ends when the last clone is
/// dropped.
#[derive(Clone)]
pub struct Planner {
    limits: PlannerLimits,
    state: Arc<Mutex<State>>,
}

struct State {
    /// This is `None` before the first step, and after a step that was interrupted.
    idle: Option<PlannerProcess>,
    time_left: Duration,
    /// Opens the files of a cluster table for the child.
    table_files: Option<Arc<dyn FileOpener>>,
}

impl Planner {
    pub fn new(limits: PlannerLimits) -> Self {
        let state = State { idle: None, time_left: limits.timeout, table_files: None };
        Self { limits, state: Arc::new(Mutex::new(state)) }
    }

    /// See [`tidewater_sql::any_table_name`].
    pub async fn any_table_name(&self, sql: &str) -> Result<Option<String>> {
        self.run(PlannerStep::AnyTableName { sql: sql.into() }).await
    }

    pub(crate) async fn table_name(&self, sql: &str) -> Result<String> {
        self.run(PlannerStep::TableName { sql: sql.into() }).await
    }

    /// Lists the files at a path and makes them the input. Returns their schema and their total size.
    pub(crate) async fn open_path(
        &self,
        path: &str,
        allowed: &AllowedPaths,
    ) -> Result<(SchemaRef, ByteCount)> {
        let step = PlannerStep::OpenPath { path: path.into(), allowed: allowed.clone() };
        let (schema, size): (Bytes, _) = self.run(step).await?;
        Ok((decode_schema(&schema)?, size))
    }

    /// Makes a cluster table the input.
    pub(crate) async fn open_table(&self, source: InputTable, files: Arc<dyn FileOpener>) -> Result<()> {
        self.state.lock().await.table_files = Some(files);
        self.run(PlannerStep::OpenTable { files: source.files, schema: encode_schema(&source.schema) }).await
    }

    /// Checks a statement of any kind against a table's schema, and returns its kind and its result's schema.
    pub async fn describe(&self, sql: &str, table: &Schema) -> Result<(StatementKind, SchemaRef)> {
        let step = PlannerStep::Describe { sql: sql.into(), schema: encode_schema(table) };
        let (kind, schema): (_, Bytes) = self.run(step).await?;
        Ok((kind, decode_schema(&schema)?))
    }

    /// Starts the [`StatementKind::Selection`] that was described, over the input of this size.
    pub(crate) async fn start_selection(&self, input: ByteCount) -> Result<()> {
        self.extend_timeout_for(input, SELECTED_BYTES_PER_SECOND).await;
        self.run(PlannerStep::StartSelection).await
    }

    /// Returns the selection's next batch, or `None` after the last.
    pub async fn next_rows(&self) -> Result<Option<RecordBatch>> {
        let rows: Option<Bytes> = self.run(PlannerStep::NextRows).await?;
        Ok(rows.map(|rows| decode_batch(&rows)).transpose()?)
    }

    /// Checks a job's statement against the input that was opened.
    pub(crate) async fn bind(&self, sql: &str) -> Result<tidewater_sql::ExplainMode> {
        self.run(PlannerStep::Bind { sql: sql.into() }).await
    }

    /// Combines [`Planner::open_path`] and [`Planner::bind`], and prunes the files that the statement rules
    /// out.
    pub(crate) async fn bind_path(
        &self,
        sql: &str,
        path: &str,
        allowed: &AllowedPaths,
    ) -> Result<BoundStatement> {
        let binding: BoundStatement = self
            .run(PlannerStep::BindPath { sql: sql.into(), path: path.into(), allowed: allowed.clone() })
            .await?;
        self.extend_timeout_for(binding.csv_size, CSV_BYTES_PER_SECOND).await;
        Ok(binding)
    }

    /// Samples the input, and plans the job for the statement that was bound.
    pub(crate) async fn plan_job(&self, request: JobRequest) -> Result<PlannedJob> {
        self.run(PlannerStep::PlanJob(Box::new(request))).await
    }

    async fn extend_timeout_for(&self, input: ByteCount, bytes_per_second: u64) {
        let mut state = self.state.lock().await;
        state.time_left = state.time_left.saturating_add(Duration::from_secs(input.0 / bytes_per_second));
    }

    async fn run<T: DeserializeOwned>(&self, step: PlannerStep) -> Result<T> {
        let mut state = self.state.lock().await;
        let work = if matches!(step, PlannerStep::NextRows) { "the query" } else { "planning" };
        // This future owns the process while it works, so that dropping the future kills it.
        let mut process = state.idle.take().map_or_else(|| PlannerProcess::start(self.limits.memory), Ok)?;
        let started = Instant::now();
        let reply = timeout(state.time_left, process.run(step, state.table_files.clone())).await;
        state.time_left = state.time_left.saturating_sub(started.elapsed());
        let reply = reply.map_err(|_| self.timed_out(work))??;
        state.idle = Some(process);
        let outcome: Result<T, Failure> = postcard::from_bytes(&reply)
            .map_err(|error| Failure::internal(format!("the planner's reply cannot be read: {error}")))?;
        Ok(outcome?)
    }

    fn timed_out(&self, work: &str) -> Failure {
        let message = format!(
            "{work} timed out after {:?}, and no job was submitted. Planning lists the input, and evaluates the \
             query's expressions on constants and on a sample, or on all rows if it does not aggregate: simplify \
             them, or raise --planning-timeout",
            self.limits.timeout
        );
        Failure::new(FailureKind::Refused, message)
    }
}
