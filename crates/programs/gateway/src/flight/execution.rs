//! Executes a statement until its rows are ready to be read.
//!
//! Each aggregation is a job. The statement's rows are either the files of its last job's result, or come from
//! its planner process. So the gateway itself evaluates no expression.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::FutureExt;
use futures::future::Shared;
use tidewater_client::{
    CheckedQuery, Client, Error, ExplainMode, Frontend, JobIdentity, JobOptions, LastStep, LocalResult,
    PlanningTarget, PreparedJob, PublicationRecord, PublicationState, ReadTarget, Result, StatementKind,
    StatementTracker, Step, TableSnapshot, Target,
};
use tidewater_types::{Failure, FailureKind, JobId, JobReport, JobState, OutputDestination, StatementState};
use tokio::runtime::Handle;

use super::caller::{Caller, StatementCall, only_reads};
use super::status::catching_panics;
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

/// Parses a statement, and refuses one that this caller may not run. Dropping the future stops the planning. It also returns the
/// folder that must be made before the statement is bound, if there is one.
async fn check(gateway: &Gateway, caller: &Caller, sql: String) -> Result<(CheckedQuery, Option<String>)> {
    let planner = gateway.planners.planner();
    let Step { sql, target, .. } = planner.translate(sql, caller.spark.as_deref()).await?;
    let query = CheckedQuery::check(sql, caller.environment(gateway), planner).await?;
    if let StatementKind::SetTimeZone(_) = query.kind() {
        return Err(Failure::invalid("the gateway keeps no sessions: start it with --time-zone").into());
    }
    if let StatementKind::Use(_) = query.kind() {
        return Err(
            Failure::invalid("the gateway keeps no sessions: give each table's catalog and schema").into()
        );
    }
    if !caller.user.may_write && !only_reads(query.kind()) {
        let whose = caller.user.name.as_ref().map(|name| format!(" for {name}")).unwrap_or_default();
        return Err(Failure::invalid(format!("this gateway is read-only{whose}")).into());
    }
    Ok((query, if let Target::NewFolder(location) = target { Some(location) } else { None }))
}

/// Returns the columns of a statement's result, and runs nothing. One that changes a table has none, which is
/// how JDBC recognizes an update. A cumulative one is given a column that it never returns, so that JDBC sends a single one
/// as a query. As an update it could not be told from a batch, and would be refused.
///
/// Drivers prepare each statement before they run it. So a write that fails while `is_preparing` is recorded as failed.
pub async fn describe(
    gateway: &Gateway,
    caller: &Caller,
    sql: String,
    is_preparing: bool,
) -> Result<SchemaRef> {
    let tracker = new_tracker(JobIdentity::new(None), caller, &sql);
    let (mut query, None) = check(gateway, caller, sql).await? else { return Ok(Schema::empty().into()) };
    let bound = query.bind(Some(&gateway.client)).await;
    let would_write =
        caller.has_auto_commit && !only_reads(query.kind()) && query.explain_mode() != ExplainMode::Plan;
    if let Err(Error::Failed(failure)) = &bound
        && is_preparing
        && would_write
    {
        set_destination(&tracker, &query);
        tracker.end(&gateway.client, StatementState::Failed(failure.clone())).await?;
    }
    bound?;
    let schema = match query.explain_mode() {
        ExplainMode::No if query.is_cumulative() => {
            Ok(Schema::new(vec![Field::new("inserted", DataType::Int64, true)]).into())
        }
        ExplainMode::No if query.kind().target().is_some() => Ok(Schema::empty().into()),
        ExplainMode::No => query.result_schema(),
        _ => Ok(text_schema()),
    };
    query.close().await;
    schema
}

fn new_tracker(name: JobIdentity, caller: &Caller, sql: &str) -> StatementTracker {
    let tracker =
        StatementTracker::new(name, None, None, None).for_user(caller.user.name.as_deref(), caller.priority);
    tracker.set_sql(sql);
    tracker
}

fn set_destination(tracker: &StatementTracker, query: &CheckedQuery) {
    match query.changed_path() {
        Some(path) => tracker.set_lake_table(path),
        None => tracker.set_table(query.written_table()),
    }
}

/// Returns early when `abandoned` completes, except during a submission or a commit. If a submission were dropped half
/// way, the cancellation could overtake it. It sets `tracked` if the cluster should hear of the statement's outcome.
pub async fn execute(
    gateway: &Gateway,
    call: StatementCall,
    job: &mut JobGuard,
    turn: &mut Turn,
    tracked: &mut Option<StatementTracker>,
    abandoned: impl Future<Output = ()>,
) -> Result<QueryResult> {
    let record = PublicationRecord::default();
    // The future is large, and each caller that held it would have copies of it on the stack.
    let statement = Box::pin(try_execute(gateway, call, job, turn, tracked, abandoned, record.clone()));
    catching_panics(statement).await.unwrap_or_else(|failure| Err(record.conclude(failure.into())))
}

async fn try_execute(
    gateway: &Gateway,
    mut call: StatementCall,
    job: &mut JobGuard,
    turn: &mut Turn,
    tracked: &mut Option<StatementTracker>,
    abandoned: impl Future<Output = ()>,
    record: PublicationRecord,
) -> Result<QueryResult> {
    let client = &gateway.client.clone().recording_to(record.clone());
    let abandoned = abandoned.shared();
    let final_job = JobIdentity::new(None);
    let tracker = new_tracker(final_job, &call.caller, &call.sql);
    // A statement that is refused is listed too.
    *tracked = Some(tracker.clone());
    let (mut query, new_folder) =
        cancellable(abandoned.clone(), check(gateway, &call.caller, std::mem::take(&mut call.sql))).await?;
    call.check(query.kind(), query.explain_mode())?;
    if let Some(location) = new_folder {
        cancellable(abandoned.clone(), call.caller.environment(gateway).make_table_folder(location)).await?;
    }
    // Connection pools send `SELECT 1` all day, and it must not need the cluster.
    *tracked = (query.has_tables() && query.explain_mode() != ExplainMode::Plan).then(|| tracker.clone());
    let bound = cancellable(abandoned.clone(), query.bind(Some(client))).await;
    set_destination(&tracker, &query);
    bound?;
    if let Err(refusal) = call.check_cumulative(&query) {
        query.close().await;
        return Err(refusal.into());
    }
    let destination = OutputDestination::new(None, RESULT_REPLICAS);
    let options = &JobOptions { destination, overrides: Default::default() };
    let mut steps = Steps {
        gateway,
        client,
        options,
        record,
        abandoned,
        job,
        has_failed_job: false,
        final_job,
        turn,
        tracker,
        tracked,
        text: Vec::new(),
    };
    let result = match Box::pin(query.run(client, options, &mut steps)).await {
        Ok(Ending::LocalRows(rows)) => return Ok(QueryResult::Local(rows, query.into())),
        Ok(Ending::Result(result)) => Ok(result),
        Err(error) => Err(steps.record.conclude(error)),
    };
    query.close().await;
    result
}

/// The gateway's part in running a statement.
struct Steps<'a, A: Future> {
    gateway: &'a Gateway,
    client: &'a Client,
    options: &'a JobOptions,
    record: PublicationRecord,
    abandoned: Shared<A>,
    job: &'a mut JobGuard,
    has_failed_job: bool,
    final_job: JobIdentity,
    turn: &'a mut Turn,
    tracker: StatementTracker,
    tracked: &'a mut Option<StatementTracker>,
    /// The parts of the text of EXPLAIN.
    text: Vec<String>,
}

enum Ending {
    Result(QueryResult),
    /// The statement must stay open until they have been read.
    LocalRows(LocalResult),
}

impl<A: Future<Output = ()>> Steps<'_, A> {
    async fn run_job(
        &mut self,
        query: &CheckedQuery,
        job: PreparedJob,
        changes_table: bool,
    ) -> Result<JobReport> {
        self.has_failed_job = true;
        let record = changes_table.then_some(&self.record);
        let report = self.job.run(self.client, job, record, self.turn, self.abandoned.clone()).await?;
        if query.explain_mode() != ExplainMode::No {
            self.text.push((self.gateway.describe)(&report));
        }
        Ok(report)
    }
}

impl<A: Future<Output = ()>> Frontend for Steps<'_, A> {
    type Outcome = Ending;
    type Error = Error;

    fn failure_in(error: &Error) -> Option<&Failure> {
        if let Error::Failed(failure) = error { Some(failure) } else { None }
    }

    fn tracker(&self) -> &StatementTracker {
        &self.tracker
    }

    async fn interruptible<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        tokio::select! {
            biased;
            () = self.abandoned.clone() => {}
            outcome = &mut work => return outcome,
        }
        match self.record.close() {
            PublicationState::NothingSent => Err(client_gone()),
            PublicationState::Sent | PublicationState::Published => work.await,
        }
    }

    async fn begin(&mut self, query: &mut CheckedQuery) -> Result<Option<Ending>> {
        query.allow_unlogged_job();
        if query.explain_mode() != ExplainMode::No {
            let explain = async { query.explain(PlanningTarget::of(self.client).await?, self.options).await };
            self.text = vec![self.interruptible(explain).await?.text];
        }
        if query.explain_mode() == ExplainMode::Plan {
            return Ok(Some(Ending::Result(QueryResult::Text(self.text.concat()))));
        }
        if query.has_jobs() {
            *self.tracked = Some(self.tracker.clone());
        } else if self.tracked.is_some() {
            self.tracker.start(self.client);
        }
        Ok(None)
    }

    async fn run_intermediate_job(&mut self, query: &CheckedQuery, job: PreparedJob) -> Result<JobId> {
        *self.job = JobGuard::new();
        self.run_job(query, job, false).await?;
        self.has_failed_job = false;
        Ok(self.job.name.id)
    }

    async fn finish(&mut self, query: &mut CheckedQuery, step: LastStep) -> Result<Ending> {
        *self.job = JobGuard::new();
        let is_explained = query.explain_mode() != ExplainMode::No;
        let is_update = query.kind().target().is_some();
        let written_rows = match step {
            LastStep::Done(_) => 0,
            LastStep::Saved { manifest, .. } => manifest.rows(),
            LastStep::Rows(rows) if !is_explained => return Ok(Ending::LocalRows(rows)),
            LastStep::Rows(rows) => {
                let analysis = self.interruptible(rows.analyze()).await?;
                self.text.push(analysis);
                0
            }
            LastStep::FinalJob(job) => {
                self.job.name = self.final_job;
                if only_reads(query.kind()) {
                    query.release_planner();
                }
                let report =
                    self.run_job(query, job.of_statement(&self.tracker, !is_update), is_update).await?;
                if is_update {
                    // A saved table is not a result to release.
                    *self.job = JobGuard::new();
                    self.client.confirm_save().await?;
                } else if !is_explained {
                    let result =
                        TableSnapshot::open(self.client, ReadTarget::Result(self.final_job.id)).await?;
                    return Ok(Ending::Result(QueryResult::Stored(result.into())));
                }
                report.output.rows
            }
        };
        Ok(Ending::Result(match is_explained {
            true => QueryResult::Text(self.text.join("\n")),
            false => QueryResult::Updated(query.changed_rows().unwrap_or(written_rows)),
        }))
    }

    async fn prepare_restart(&mut self, _: &CheckedQuery, _: &Failure) -> Result<bool> {
        if std::mem::take(&mut self.has_failed_job) {
            cancellable(self.abandoned.clone(), self.turn.resume().map(Ok)).await?;
            std::mem::replace(self.job, JobGuard::new()).end(self.client).await;
            self.final_job = JobIdentity::new(None);
            self.tracker = self.tracker.restarted(self.client, self.final_job.id).await;
            *self.tracked = Some(self.tracker.clone());
        }
        Ok(true)
    }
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

    /// Submits the job unless the query has been abandoned, and follows it until either of them ends. A job that changes
    /// a table is noted in `record`.
    async fn run(
        &mut self,
        client: &Client,
        prepared: PreparedJob,
        record: Option<&PublicationRecord>,
        turn: &mut Turn,
        mut abandoned: impl Future<Output = ()> + Unpin,
    ) -> Result<JobReport> {
        cancellable(&mut abandoned, async { Ok(()) }).await?;
        let pending = record.map(PublicationRecord::begin).transpose()?;
        self.state = Some(JobState::Queued);
        let id = self.name.id;
        let mut has_waited = false;
        let on_wait = |_| {
            if !std::mem::replace(&mut has_waited, true) {
                tracing::info!(job = %id, "the queue is full, so the job waits for room");
            }
        };
        let (outcome, is_settled) = match prepared.submit(client, self.name, on_wait, &mut abandoned).await {
            Ok(()) => {
                tracing::info!(job = %id, "job submitted for a Flight SQL client");
                let outcome =
                    cancellable(abandoned, turn.follow(self.follow(client, record.is_some()))).await;
                (outcome, self.state.is_some_and(|state| state.has_ended()))
            }
            Err(refusal @ Error::Failed(_)) => (Err(refusal), true),
            Err(unknown) => (Err(unknown), false),
        };
        if let Some(pending) = pending.filter(|_| is_settled) {
            pending.settle(outcome.is_ok());
        }
        outcome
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
