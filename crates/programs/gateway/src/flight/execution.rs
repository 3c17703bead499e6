//! Executes a statement until its rows are ready to be read.
//!
//! An aggregation is a job, and its rows are its result's files. A query that only picks rows is
//! answered by its planner process, as the table streams by. So the gateway itself evaluates no expression.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_client::{
    CheckedQuery, Client, Error, ExplainMode, JobIdentity, JobOptions, Planner, PreparedJob, ReadTarget,
    Result, StatementKind, TableHandle, TableSnapshot,
};
use tidewater_types::{Failure, FailureKind, JobId, JobReport, JobState, OutputDestination};
use tokio::runtime::Handle;

use crate::Gateway;

/// With three replicas, a download survives the loss of any two workers.
const RESULT_COPIES: u8 = 3;

/// A statement that has been checked against its table.
pub struct CheckedStatement {
    sql: String,
    kind: StatementKind,
    result: SchemaRef,
    table: Option<TableHandle>,
    planner: Planner,
}

pub enum QueryResult {
    Result(Box<TableSnapshot>),
    Selected {
        planner: Planner,
        schema: SchemaRef,
        table: Option<TableHandle>,
    },
    /// What EXPLAIN says.
    Text(String),
}

/// Tracks a query's job, so that the job can be cancelled or released when the query ends.
pub struct JobGuard {
    name: JobIdentity,
    /// The last known state. It is `None` until the job may have been accepted.
    state: Option<JobState>,
}

impl CheckedStatement {
    /// Dropping the future stops the planning.
    pub async fn new(gateway: &Gateway, sql: String) -> Result<Self> {
        let planner = Planner::new(gateway.planner_limits);
        let table = match planner.any_table_name(&sql).await? {
            Some(name) => {
                Some(gateway.client.table(&name, &gateway.tables, &gateway.allowed, &planner).await?)
            }
            None => None,
        };
        let schema = table.as_ref().map_or_else(|| Schema::empty().into(), TableHandle::schema);
        let (kind, result) = planner.describe(&sql, &schema).await?;
        Ok(Self { sql, kind, result, table, planner })
    }

    /// Gives the result's columns, and runs nothing.
    pub async fn describe(self) -> SchemaRef {
        close(self.table).await;
        match self.kind {
            StatementKind::Selection | StatementKind::Job(ExplainMode::No) => self.result,
            StatementKind::Job(_) => text_schema(),
        }
    }

    /// Returns early when `abandoned` completes, except during the submission. If that were dropped half way,
    /// the cancellation could overtake it.
    pub async fn execute(
        self,
        gateway: &Gateway,
        job: &mut JobGuard,
        abandoned: impl Future<Output = ()>,
    ) -> Result<QueryResult> {
        if self.kind == StatementKind::Selection {
            return Ok(QueryResult::Selected {
                planner: self.planner,
                schema: self.result,
                table: self.table,
            });
        }
        close(self.table).await;
        let (client, mut abandoned) = (&gateway.client, std::pin::pin!(abandoned));
        let prepared = cancellable(&mut abandoned, prepare(gateway, self.sql, self.planner)).await?;
        let (explain, explanation) = (prepared.explain, prepared.explanation().to_string());
        if explain == ExplainMode::Plan {
            return Ok(QueryResult::Text(explanation));
        }
        cancellable(&mut abandoned, async { Ok(()) }).await?;
        job.submit(client, prepared).await?;
        let report = cancellable(&mut abandoned, job.follow(client)).await?;
        Ok(match explain {
            ExplainMode::No => {
                QueryResult::Result(client.open(ReadTarget::Result(job.name.id)).await?.into())
            }
            _ => QueryResult::Text(format!("{explanation}\n{}", (gateway.describe)(&report))),
        })
    }
}

async fn prepare(gateway: &Gateway, sql: String, planner: Planner) -> Result<PreparedJob> {
    let destination = OutputDestination { table: None, replicas: RESULT_COPIES };
    let query =
        CheckedQuery::check_within(sql, gateway.tables.clone(), gateway.allowed.clone(), planner).await?;
    gateway.client.prepare(query, JobOptions { destination, overrides: Default::default() }).await
}

pub async fn cancellable<T>(
    abandoned: impl Future<Output = ()>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        () = abandoned => Err(client_gone()),
        outcome = work => outcome,
    }
}

pub fn client_gone() -> Error {
    Failure::new(FailureKind::Cancelled, "the client has cancelled, or gone away").into()
}

async fn close(table: Option<TableHandle>) {
    if let Some(table) = table {
        table.close().await;
    }
}

impl JobGuard {
    pub fn new() -> Self {
        Self { name: JobIdentity::new(None), state: None }
    }

    /// None for a query that has made no job.
    pub fn id(&self) -> Option<JobId> {
        self.state.map(|_| self.name.id)
    }

    async fn submit(&mut self, client: &Client, prepared: PreparedJob) -> Result<()> {
        self.state = Some(JobState::Queued);
        client.submit(self.name, prepared).await?;
        tracing::info!(job = %self.name.id, "job submitted for a Flight SQL client");
        Ok(())
    }

    /// The cluster bounds every job's time, and the client each wait for the leader.
    async fn follow(&mut self, client: &Client) -> Result<JobReport> {
        let id = self.name.id;
        loop {
            let forgotten =
                || Failure::new(FailureKind::Faults, format!("the cluster has forgotten job {id}"));
            let report = client.watch(id).await?.ok_or_else(forgotten)?;
            self.state = Some(report.state);
            match (&report.error, report.state) {
                (Some(cause), _) => {
                    return Err(Failure::new(cause.kind, format!("job {id} failed: {cause}")).into());
                }
                (None, JobState::Succeeded) => return Ok(report),
                (None, _) => {}
            }
        }
    }

    /// Cancels the job if it is running, and releases its result if it has one. Returns false if no majority
    /// could be reached, in which case the caller should retry.
    pub async fn end(&mut self, client: &Client) -> bool {
        let ending = async {
            if self.state.is_some_and(|state| !state.has_ended()) {
                self.state = Some(client.cancel(self.name.id).await?.state);
            }
            if self.state == Some(JobState::Succeeded) {
                client.release_and_wait(self.name.id).await?;
            }
            Ok(())
        };
        // Any other error means that the cluster has no such job.
        let Err(error @ Error::NoMajority { .. }) = ending.await else { return true };
        tracing::warn!(job = %self.name.id, %error, "the job could not be cancelled or released yet");
        false
    }
}

impl QueryResult {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Result(snapshot) => snapshot.schema(),
            Self::Selected { schema, .. } => schema.clone(),
            Self::Text(_) => text_schema(),
        }
    }

    /// Where that is known beforehand.
    pub fn rows(&self) -> Option<u64> {
        if let Self::Result(snapshot) = self { Some(snapshot.manifest().rows()) } else { None }
    }

    /// Blocks while it reads, and holds one batch at a time. A selection stops at once when `abandoned` ends.
    pub fn read(
        &self,
        abandoned: impl Future<Output = ()>,
        mut emit: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let schema_mismatch =
            |error: arrow::error::ArrowError| Error::from(Failure::internal(error.to_string()));
        match self {
            Self::Result(snapshot) => snapshot.batches().try_for_each(|batch| emit(batch?)),
            Self::Selected { planner, table, .. } => {
                let mut abandoned = std::pin::pin!(abandoned);
                let runtime = Handle::current();
                runtime.block_on(cancellable(&mut abandoned, planner.select(table.as_ref())))?;
                while let Some(batch) = runtime.block_on(cancellable(&mut abandoned, planner.next_rows()))? {
                    emit(batch)?;
                }
                Ok(())
            }
            Self::Text(text) => {
                let lines = Arc::new(StringArray::from_iter_values(text.lines().collect::<Vec<_>>()));
                emit(RecordBatch::try_new(text_schema(), vec![lines]).map_err(schema_mismatch)?)
            }
        }
    }

    pub async fn close(self) {
        match self {
            Self::Result(snapshot) => snapshot.close().await,
            Self::Selected { table, .. } => close(table).await,
            Self::Text(_) => {}
        }
    }
}

/// A row for each line.
fn text_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("plan", DataType::Utf8, false)]))
}
