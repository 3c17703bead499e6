//! Executes a statement until its rows are ready to be read.
//!
//! Each aggregation is a job. The statement's rows are either the files of its last job's result, or come from
//! its planner process. So the gateway itself evaluates no expression.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::FutureExt;
use tidewater_client::{
    CheckedQuery, Client, Error, ExplainMode, JobIdentity, JobOptions, LocalResult, PlanningTarget,
    PreparedJob, QueryStep, ReadTarget, Result, StatementKind, StatementTracker, TableSnapshot,
};
use tidewater_types::{Failure, FailureKind, JobId, JobReport, JobState, OutputDestination};
use tokio::runtime::Handle;

use super::caller::{Caller, StatementCall, only_reads};
use super::turns::Turn;
use crate::Gateway;

/// With three replicas, a download survives the loss of any two workers.
const RESULT_REPLICAS: u8 = 3;

pub enum QueryResult {
    Stored(Box<TableSnapshot>),
    /// The statement keeps the inputs of the rows open.
    Local(LocalResult, Box<CheckedQuery>),
    /// The text of EXPLAIN.
    Text(String),
    /// The number of rows that a statement wrote to a table.
    Updated(u64),
}

/// Tracks a query's current job, so that the job can be cancelled or released when the query ends.
pub struct JobGuard {
    name: JobIdentity,
    /// The last known state. It is `None` until the job may have been accepted.
    state: Option<JobState>,
    is_cleaned_up: bool,
}

/// Parses a statement, and refuses one that this caller may not run. Dropping the future stops the planning.
async fn check(gateway: &Gateway, caller: &Caller, sql: String) -> Result<CheckedQuery> {
    let query = CheckedQuery::check(sql, gateway.environment.clone(), gateway.planners.planner()).await?;
    if let StatementKind::SetTimeZone(_) = query.kind() {
        return Err(Failure::invalid("the gateway keeps no sessions: start it with --time-zone").into());
    }
    if !caller.user.may_write && !only_reads(query.kind()) {
        let whose = caller.user.name.as_ref().map(|name| format!(" for {name}")).unwrap_or_default();
        return Err(Failure::invalid(format!("this gateway is read-only{whose}")).into());
    }
    Ok(query)
}

/// Returns the columns of a statement's result, and runs nothing. One that changes a table has none, which is
/// how JDBC recognizes an update. An INSERT or a change of rows is given a column that it never returns, so that JDBC sends a single one
/// as a query. As an update it could not be told from a batch, and would be refused.
pub async fn describe(gateway: &Gateway, caller: &Caller, sql: String) -> Result<SchemaRef> {
    let mut query = check(gateway, caller, sql).await?;
    query.bind(Some(&gateway.client)).await?;
    let schema = match query.explain_mode() {
        ExplainMode::No
            if matches!(query.kind(), StatementKind::Insert { .. } | StatementKind::Change { .. }) =>
        {
            Ok(Schema::new(vec![Field::new("inserted", DataType::Int64, true)]).into())
        }
        ExplainMode::No if query.kind().target().is_some() => Ok(Schema::empty().into()),
        ExplainMode::No => query.result_schema(),
        _ => Ok(text_schema()),
    };
    query.close().await;
    schema
}

/// Returns early when `abandoned` completes, except during a submission. If that were dropped half way, the
/// cancellation could overtake it. It sets `tracked` if the cluster should hear of the statement's outcome.
pub async fn execute(
    gateway: &Gateway,
    mut call: StatementCall,
    job: &mut JobGuard,
    turn: &mut Turn,
    tracked: &mut Option<StatementTracker>,
    abandoned: impl Future<Output = ()>,
) -> Result<QueryResult> {
    let client = &gateway.client;
    let mut abandoned = std::pin::pin!(abandoned);
    let mut final_job = JobIdentity::new(None);
    let mut tracker = StatementTracker::new(final_job, None, None, None)
        .for_user(call.caller.user.name.as_deref(), call.caller.priority);
    tracker.set_sql(&call.sql);
    // A statement that is refused is listed too.
    *tracked = Some(tracker.clone());
    let mut query =
        cancellable(&mut abandoned, check(gateway, &call.caller, std::mem::take(&mut call.sql))).await?;
    call.check(query.kind(), query.explain_mode())?;
    // Connection pools send `SELECT 1` all day, and it must not need the cluster.
    *tracked = (query.has_tables() && query.explain_mode() != ExplainMode::Plan).then(|| tracker.clone());
    let bound = cancellable(&mut abandoned, query.bind(Some(client))).await;
    tracker.set_table(query.written_table());
    bound?;
    query.allow_unlogged_job();
    let destination = OutputDestination::new(None, RESULT_REPLICAS);
    let options = JobOptions { destination, overrides: Default::default() };
    let explain = query.explain_mode();
    let mut text = Vec::new();
    if explain != ExplainMode::No {
        let explain = async { query.explain(PlanningTarget::of(client).await?, &options).await };
        text.push(cancellable(&mut abandoned, explain).await?.text);
    }
    if explain == ExplainMode::Plan {
        query.close().await;
        return Ok(QueryResult::Text(text.concat()));
    }
    let is_update = query.kind().target().is_some();
    if query.has_jobs() {
        *tracked = Some(tracker.clone());
    } else if tracked.is_some() {
        tracker.start(client);
    }
    let written_rows = loop {
        let step = match cancellable(&mut abandoned, query.advance(client, &options)).await {
            Err(Error::Failed(failure)) if query.was_created_meanwhile(&failure) => break 0,
            Err(Error::Failed(failure)) if query.can_restart_after(&failure) => {
                cancellable(&mut abandoned, query.restart(client, &failure)).await?;
                continue;
            }
            step => step?,
        };
        let (prepared, is_final) = match step {
            QueryStep::IntermediateJob(prepared) => (prepared, false),
            QueryStep::FinalJob(prepared) => (prepared, true),
            QueryStep::Saved { rows, .. } => break rows,
            QueryStep::Done(_) => break 0,
            QueryStep::Rows(rows) if explain == ExplainMode::No => {
                return Ok(QueryResult::Local(rows, query.into()));
            }
            QueryStep::Rows(rows) => {
                text.push(cancellable(&mut abandoned, rows.analyze()).await?);
                break 0;
            }
        };
        let changes_table = is_final && is_update;
        if is_final {
            job.name = final_job;
        }
        if is_final && only_reads(query.kind()) {
            query.release_planner();
        }
        let prepared = prepared.of_statement(&tracker, !changes_table);
        let mut outcome = job.run(client, prepared, changes_table, turn, &mut abandoned).await;
        if outcome.is_ok() && explain == ExplainMode::No && is_final && !is_update {
            match TableSnapshot::open(client, ReadTarget::Result(job.name.id)).await {
                Ok(result) => return Ok(QueryResult::Stored(result.into())),
                Err(error) => outcome = Err(error),
            }
        }
        let report = match outcome {
            Err(Error::Failed(failure)) if query.was_created_meanwhile(&failure) => break 0,
            Err(Error::Failed(failure)) if query.can_restart_after(&failure) => {
                cancellable(&mut abandoned, turn.resume().map(Ok)).await?;
                std::mem::replace(job, JobGuard::new()).end(client).await;
                final_job = JobIdentity::new(None);
                tracker = tracked.insert(tracker.restarted(client, final_job.id).await).clone();
                cancellable(&mut abandoned, query.restart(client, &failure)).await?;
                continue;
            }
            report => report?,
        };
        if explain != ExplainMode::No {
            text.push((gateway.describe)(&report));
        }
        if is_final {
            if is_update {
                // A saved table is not a result to release.
                *job = JobGuard::new();
                client.confirm_save().await?;
            }
            break report.output.rows;
        }
        match query.add_result(client, job.name.id).await {
            Err(Error::Failed(failure)) if query.can_restart_after(&failure) => {
                cancellable(&mut abandoned, query.restart(client, &failure)).await?
            }
            outcome => outcome?,
        }
        *job = JobGuard::new();
    };
    let written_rows = query.changed_rows().unwrap_or(written_rows);
    query.close().await;
    Ok(if explain == ExplainMode::No {
        QueryResult::Updated(written_rows)
    } else {
        QueryResult::Text(text.join("\n"))
    })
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

impl JobGuard {
    pub fn new() -> Self {
        Self { name: JobIdentity::new(None), state: None, is_cleaned_up: false }
    }

    /// None for a query that has made no job.
    pub fn id(&self) -> Option<JobId> {
        self.state.map(|_| self.name.id)
    }

    /// Submits the job unless the query has been abandoned, and follows it until either of them ends.
    async fn run(
        &mut self,
        client: &Client,
        prepared: PreparedJob,
        changes_table: bool,
        turn: &mut Turn,
        mut abandoned: impl Future<Output = ()> + Unpin,
    ) -> Result<JobReport> {
        cancellable(&mut abandoned, async { Ok(()) }).await?;
        self.state = Some(JobState::Queued);
        let id = self.name.id;
        let mut has_waited = false;
        let on_wait = |_| {
            if !std::mem::replace(&mut has_waited, true) {
                tracing::info!(job = %id, "the queue is full, so the job waits for room");
            }
        };
        prepared.submit(client, self.name, on_wait, &mut abandoned).await?;
        tracing::info!(job = %self.name.id, "job submitted for a Flight SQL client");
        cancellable(abandoned, turn.follow(self.follow(client, changes_table))).await
    }

    /// The cluster bounds every job's time, and the client each wait for the leader.
    async fn follow(&mut self, client: &Client, changes_table: bool) -> Result<JobReport> {
        let id = self.name.id;
        loop {
            let forgotten = || match changes_table {
                true => Error::CommitUnknown(format!("the cluster has forgotten job {id}")),
                false => tidewater_client::lost_query(format!("no leader knows of job {id}")).into(),
            };
            let report = client.watch(id).await?.ok_or_else(forgotten)?;
            self.state = Some(report.state);
            match (&report.error, report.state) {
                (Some(cause), _) => {
                    return Err(cause.reworded(format!("job {id} failed: {cause}")).into());
                }
                (None, JobState::Succeeded) => return Ok(report),
                (None, _) => {}
            }
        }
    }

    pub fn needs_cleanup(&self) -> bool {
        self.state.is_some() && !self.is_cleaned_up
    }

    /// Cancels the job if it is running, and releases its result if it has one. That needs a majority, so the caller
    /// should retry while [`Self::needs_cleanup`] holds.
    pub async fn end(&mut self, client: &Client) {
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
        match ending.await {
            Err(error @ Error::NoMajority { .. }) => {
                tracing::warn!(job = %self.name.id, %error, "the job could not be cancelled or released yet")
            }
            _ => self.is_cleaned_up = true,
        }
    }
}

impl QueryResult {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Stored(snapshot) => snapshot.schema(),
            Self::Local(rows, _) => rows.schema.clone(),
            Self::Text(_) => text_schema(),
            Self::Updated(_) => Schema::empty().into(),
        }
    }

    /// The number of rows that the result has or that were written, if that is known.
    pub fn rows(&self) -> Option<u64> {
        match self {
            Self::Stored(snapshot) => Some(snapshot.manifest().rows()),
            Self::Updated(rows) => Some(*rows),
            Self::Local(..) | Self::Text(_) => None,
        }
    }

    /// Blocks while it reads, and holds one batch at a time. A local plan stops at once when `abandoned` ends.
    pub fn read(
        &self,
        abandoned: impl Future<Output = ()>,
        mut emit: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let schema_mismatch =
            |error: arrow::error::ArrowError| Error::from(Failure::internal(error.to_string()));
        match self {
            Self::Stored(snapshot) => snapshot.batches().try_for_each(|batch| emit(batch?)),
            Self::Local(rows, _) => {
                let mut abandoned = std::pin::pin!(abandoned);
                while let Some(batch) =
                    Handle::current().block_on(cancellable(&mut abandoned, rows.next()))?
                {
                    emit(batch)?;
                }
                Ok(())
            }
            Self::Updated(_) => Ok(()),
            Self::Text(text) => {
                let lines = Arc::new(StringArray::from_iter_values(text.lines().collect::<Vec<_>>()));
                emit(RecordBatch::try_new(text_schema(), vec![lines]).map_err(schema_mismatch)?)
            }
        }
    }

    pub async fn close(self) {
        match self {
            Self::Stored(snapshot) => snapshot.close().await,
            Self::Local(_, query) => query.close().await,
            Self::Text(_) | Self::Updated(_) => {}
        }
    }
}

/// A row for each line.
fn text_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("plan", DataType::Utf8, false)]))
}
