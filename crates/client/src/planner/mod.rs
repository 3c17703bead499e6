//! Planning in a child process, so that it can be timed out and cancelled.
//!
//! Planning evaluates a user's expressions: it folds constants, prunes folders and filters a sample. One call
//! of a function may run for hours, or abort, and a thread cannot be stopped. So a [`Planner`] sends each step
//! to a child process, and dropping the step's future kills that process.
//!
//! The child reads local files and S3 itself. It has no connection to the cluster, so it asks its parent for
//! the bytes of cluster tables. `child` is its side, and `process` is the parent's.

mod child;
mod process;
mod protocol;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::Schema;
use serde::de::DeserializeOwned;
use tidewater_format::{Allowed, Open, Source, encode_schema};
use tidewater_model::{Failure, FailureKind, Format};
use tidewater_plan::Planned;
use tidewater_sql::{Reading, Statement};
use tokio::sync::Mutex;
use tokio::time::timeout;

pub use self::child::main as planner_main;
use self::process::PlannerProcess;
pub(crate) use self::protocol::JobRequest;
use self::protocol::{PinnedSource, Step};
use crate::{InputState, Result};

/// When this is the program's only argument, the program must call [`planner_main`].
pub const PLANNER_ARGUMENT: &str = "planner";
/// Planning reads large CSV files from end to end, so it gets another second for each so many bytes of them.
const CSV_BYTES_PER_SECOND: u64 = 10 << 20;

/// Plans one query. Clones share the process and the time limit, and the process ends with the last of them.
#[derive(Clone)]
pub struct Planner {
    timeout: Duration,
    state: Arc<Mutex<State>>,
}

struct State {
    /// None before the first step, and after a step that was interrupted.
    idle: Option<PlannerProcess>,
    time_left: Duration,
}

impl Planner {
    /// `timeout` bounds the time of all steps together. Waits between them, as for the leader, do not count.
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, state: Arc::new(Mutex::new(State { idle: None, time_left: timeout })) }
    }

    /// As [`tidewater_sql::any_table_name`].
    pub async fn any_table_name(&self, sql: &str) -> Result<Option<String>> {
        self.run(Step::AnyTableName { sql: sql.into() }, None).await
    }

    /// As [`tidewater_sql::plan_reading`].
    pub async fn plan_reading(&self, sql: &str, schema: &Schema) -> Result<Reading> {
        self.run(Step::PlanReading { sql: sql.into(), schema: encode_schema(schema).into() }, None).await
    }

    pub(crate) async fn table_name(&self, sql: &str) -> Result<String> {
        self.run(Step::TableName { sql: sql.into() }, None).await
    }

    pub(crate) async fn plan_statement(&self, sql: &str, schema: &Schema) -> Result<Statement> {
        self.run(Step::PlanStatement { sql: sql.into(), schema: encode_schema(schema).into() }, None).await
    }

    /// Lists a path's files and finds their columns.
    pub(crate) async fn pin(&self, path: &str, allowed: &Allowed) -> Result<Source> {
        let step = Step::Pin { path: path.into(), allowed: allowed.clone() };
        let source: PinnedSource = self.run(step, None).await?;
        Ok(source.try_into()?)
    }

    /// As [`Planner::pin`], but also checks the statement, and leaves out the files that it rules out.
    pub(crate) async fn bind_path(
        &self,
        sql: &str,
        path: &str,
        allowed: &Allowed,
    ) -> Result<(Source, Statement, InputState)> {
        let step = Step::BindPath { sql: sql.into(), path: path.into(), allowed: allowed.clone() };
        let (source, statement, state): (PinnedSource, _, _) = self.run(step, None).await?;
        Ok((source.try_into()?, statement, state))
    }

    /// Samples the input and plans the job. `table_files` is needed if the input is a cluster table.
    pub(crate) async fn plan_job(
        &self,
        request: JobRequest,
        source: Source,
        table_files: Option<Arc<dyn Open>>,
    ) -> Result<Planned> {
        if source.format == Format::Csv {
            let bytes: u64 = source.files.iter().map(|file| file.size.0).sum();
            let mut state = self.state.lock().await;
            state.time_left =
                state.time_left.saturating_add(Duration::from_secs(bytes / CSV_BYTES_PER_SECOND));
        }
        self.run(Step::PlanJob(Box::new(request), source.into()), table_files).await
    }

    async fn run<T: DeserializeOwned>(&self, step: Step, table_files: Option<Arc<dyn Open>>) -> Result<T> {
        let mut state = self.state.lock().await;
        // This future owns the process while it works, so that dropping the future kills it.
        let mut process = state.idle.take().map_or_else(PlannerProcess::start, Ok)?;
        let started = Instant::now();
        let reply = timeout(state.time_left, process.run(step, table_files)).await;
        state.time_left = state.time_left.saturating_sub(started.elapsed());
        let reply = reply.map_err(|_| self.timed_out())??;
        state.idle = Some(process);
        let outcome: Result<T, Failure> = postcard::from_bytes(&reply)
            .map_err(|error| Failure::internal(format!("the planner's reply cannot be read: {error}")))?;
        Ok(outcome?)
    }

    fn timed_out(&self) -> Failure {
        let message = format!(
            "planning timed out after {:?}, and no job was submitted. Planning lists the input, and evaluates the \
             query's expressions on constants and on a sample: simplify them, or raise --planning-timeout",
            self.timeout
        );
        Failure::new(FailureKind::Refused, message)
    }
}
