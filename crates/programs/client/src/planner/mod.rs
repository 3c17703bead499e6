//! Runs a query's client-side work in a child process, with limits on its memory and its time.
//!
//! Planning evaluates the user's expressions: it folds constants, prunes partitions and filters a sample. So
//! does a `tiny` statement, which runs there. One call of a function may run for hours,
//! allocate without bound or abort, and a thread cannot be killed. A [`Planner`] therefore sends each step to
//! a child process, and dropping the step's future kills that process.
//!
//! The child keeps the query's expressions and its list of files between steps, so the parent never holds
//! them. It reads local files and S3 itself. It has no connection to the cluster, so it asks its parent for
//! the bytes of cluster tables. The module `child` is its side, `session` holds its statement, and `process` is the parent's.

mod change;
mod child;
mod compaction;
mod lake_reads;
mod parameters;
mod partitions;
mod pool;
mod process;
mod protocol;
mod session;
mod tail_cache;
mod text_tables;
mod tiny;
mod unsampled;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tidewater_datasource::{AllowedPaths, FileOpener, decode_schema};
use tidewater_sql::{SessionNames, SparkSession, StatementSummary, Step};
use tidewater_types::{ByteCount, Failure, FailureKind};
use tokio::sync::Mutex;
use tokio::time::timeout;

pub(crate) use self::change::ChangeEffect;
pub use self::child::main as planner_main;
pub use self::parameters::{ParameterMessage, bind_parameters};
pub use self::pool::PlannerPool;
use self::process::PlannerProcess;
pub use self::protocol::Explanation;
pub(crate) use self::protocol::{
    BindRequest, BoundStatement, JobRequest, PlannerProgress, StoredTable, TableSource,
};
use self::protocol::{PlannerStep, decode_batch};
use crate::Result;
use tidewater_control::protocol::InputFingerprint;

/// When this is the program's only argument, the program must call [`planner_main`].
pub const PLANNER_ARGUMENT: &str = "planner";
/// Planning reads large CSV files completely, so its timeout grows by one second for each of these.
const CSV_BYTES_PER_SECOND: u64 = 10 << 20;

#[derive(Clone, Copy, Debug)]
pub struct PlannerLimits {
    /// The limit for all steps together. Waits between steps, such as for the leader or a reader, do not
    /// count.
    pub timeout: Duration,
    pub memory: ByteCount,
}

/// Plans one query. Clones share the process and the limits, and the process ends when the last clone is
/// dropped, or goes back to its pool.
#[derive(Clone)]
pub struct Planner {
    limits: PlannerLimits,
    pool: Option<PlannerPool>,
    state: Arc<Mutex<PlannerState>>,
}

struct PlannerState {
    /// This is `None` before the first step, and after a step that was interrupted.
    idle: Option<PlannerProcess>,
    time_left: Duration,
    /// The statement's own limit, once that has replaced the planning timeout.
    time_limit_s: Option<u32>,
    /// Opens the files of a cluster table for the child.
    table_files: Option<Arc<dyn FileOpener>>,
    pool: Option<PlannerPool>,
}

impl Drop for PlannerState {
    fn drop(&mut self) {
        if let Some((pool, process)) = self.pool.as_ref().zip(self.idle.take()) {
            pool.give_back(process);
        }
    }
}

impl Planner {
    pub fn new(limits: PlannerLimits) -> Self {
        Self::with_pool(limits, None)
    }

    fn with_pool(limits: PlannerLimits, pool: Option<PlannerPool>) -> Self {
        let state = PlannerState {
            idle: None,
            time_left: limits.timeout,
            time_limit_s: None,
            table_files: None,
            pool: pool.clone(),
        };
        Self { limits, pool, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns a planner with the same limits, and with no statement.
    pub(crate) fn renewed(&self) -> Self {
        Self::with_pool(self.limits, self.pool.clone())
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.limits.timeout
    }

    pub(crate) async fn summarize(&self, sql: &str, names: SessionNames) -> Result<StatementSummary> {
        self.run(PlannerStep::Summarize { sql: sql.into(), names }).await
    }

    pub(crate) async fn expand(
        &self,
        sql: String,
        names: SessionNames,
        definitions: Vec<(String, tidewater_types::Definition)>,
    ) -> Result<String> {
        self.run(PlannerStep::Expand { sql, names, definitions }).await
    }

    /// Respells a statement of the Spark dialect, if there is a `session`.
    pub async fn translate(&self, sql: String, session: Option<&SparkSession>) -> Result<Step> {
        let Some(session) = session.cloned() else { return Ok(Step { sql, ..Step::default() }) };
        self.run(PlannerStep::Translate { sql, session }).await
    }

    /// Calls [`SparkSession::translate_script`] in the child, and returns the session as the script leaves it.
    pub async fn translate_script(
        &self,
        script: String,
        session: SparkSession,
    ) -> Result<(Vec<Step>, SparkSession)> {
        self.run(PlannerStep::TranslateScript { script, session }).await
    }

    /// Returns how many values a statement with placeholders takes.
    pub async fn count_parameters(&self, sql: String) -> Result<usize> {
        self.run(PlannerStep::CountParameters { sql }).await
    }

    /// Calls [`bind_parameters`] in the child.
    pub async fn bind_parameters(&self, sql: String, messages: Vec<ParameterMessage>) -> Result<String> {
        self.run(PlannerStep::BindParameters { sql, messages }).await
    }

    /// Returns the columns of the table at a path.
    pub(crate) async fn describe_path(&self, path: &str, allowed: &AllowedPaths) -> Result<SchemaRef> {
        let schema: Bytes =
            self.run(PlannerStep::DescribePath { path: path.into(), allowed: allowed.clone() }).await?;
        Ok(decode_schema(&schema)?)
    }

    pub(crate) async fn read_stored_files_with(&self, opener: Arc<dyn FileOpener>) {
        self.state.lock().await.table_files = Some(opener);
    }

    /// Opens a statement's tables and plans it. The steps below work on that statement.
    /// Lists a table now, for the next [`Self::bind`], which reports any failure.
    pub(crate) async fn open_target(&self, path: &str, allowed: &AllowedPaths) -> Result<()> {
        self.run(PlannerStep::OpenTarget { path: path.into(), allowed: allowed.clone() }).await
    }

    pub(crate) async fn bind(&self, request: BindRequest) -> Result<BoundStatement> {
        let bound: BoundStatement = self.run(PlannerStep::Bind(request.into())).await?;
        self.extend_timeout_for(bound.csv_size, CSV_BYTES_PER_SECOND).await;
        Ok(bound)
    }

    /// If the table at this position and path reads `output`, fingerprints its other files.
    pub(crate) async fn fingerprint_outside(
        &self,
        table: usize,
        path: &str,
        output: &str,
    ) -> Result<Option<InputFingerprint>> {
        self.run(PlannerStep::FingerprintOutside { table, path: path.into(), output: output.into() }).await
    }

    pub(crate) async fn explain(&self, request: JobRequest) -> Result<Explanation> {
        self.run(PlannerStep::Explain(request.into())).await
    }

    pub(crate) async fn advance(&self, request: JobRequest) -> Result<PlannerProgress> {
        self.run(PlannerStep::Advance(request.into())).await
    }

    /// Returns whether later jobs read the result, as a table that follows the statement's own.
    pub(crate) async fn add_result(&self, result: StoredTable) -> Result<bool> {
        self.run(PlannerStep::AddResult(result)).await
    }

    pub(crate) async fn change_effect(&self) -> Result<ChangeEffect> {
        self.run(PlannerStep::ChangeEffect).await
    }

    /// Returns the latest version of its lake table, if the statement would read the same rows there.
    pub(crate) async fn revalidate_change(&self) -> Result<Option<tidewater_datasource::LakeVersion>> {
        self.run(PlannerStep::RevalidateChange).await
    }

    /// Returns the next batch of the statement's rows, or `None` after the last.
    pub(crate) async fn next_rows(&self) -> Result<Option<RecordBatch>> {
        let rows: Option<Bytes> = self.run(PlannerStep::NextRows).await?;
        Ok(rows.map(|rows| decode_batch(&rows)).transpose()?)
    }

    /// Gives a tiny statement, which is about to run, the time that its job would have had.
    pub(crate) async fn set_time_limit(&self, seconds: u32) {
        let mut state = self.state.lock().await;
        state.time_left = Duration::from_secs(seconds.into());
        state.time_limit_s = Some(seconds);
    }

    async fn extend_timeout_for(&self, input: ByteCount, bytes_per_second: u64) {
        let mut state = self.state.lock().await;
        state.time_left = state.time_left.saturating_add(Duration::from_secs(input.0 / bytes_per_second));
    }

    async fn run<T: DeserializeOwned>(&self, step: PlannerStep) -> Result<T> {
        let mut state = self.state.lock().await;
        // This future owns the process while it works, so that dropping the future kills it.
        let idle = state.idle.take().or_else(|| self.pool.as_ref()?.take());
        let mut process = idle.map_or_else(|| PlannerProcess::start(self.limits.memory), Ok)?;
        let started = Instant::now();
        let reply = timeout(state.time_left, process.run(step, state.table_files.clone())).await;
        state.time_left = state.time_left.saturating_sub(started.elapsed());
        let reply = reply.map_err(|_| self.timed_out(state.time_limit_s))??;
        state.idle = Some(process);
        let outcome: Result<T, Failure> = tidewater_types::FileList::sharing(&reply)
            .map_err(|error| Failure::internal(format!("the planner's reply cannot be read: {error}")))?;
        Ok(outcome?)
    }

    fn timed_out(&self, time_limit_s: Option<u32>) -> Failure {
        if let Some(seconds) = time_limit_s {
            return Failure::new(
                FailureKind::Faults,
                format!("the statement did not end within its bound of {seconds} s"),
            );
        }
        let message = format!(
            "planning timed out after {:?}. Outside the workers, a query lists its input, evaluates its expressions on \
             constants and on a sample, and runs if it is tiny: simplify those, or raise \
             --planning-timeout",
            self.limits.timeout
        );
        Failure::new(FailureKind::Refused, message)
    }
}
