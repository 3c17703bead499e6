//! Follows one job to its end and delivers its result. `run`, `job wait` and `demo` share this.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use serde::de::IgnoredAny;
use tidewater_client::InputFingerprint::Files;
use tidewater_client::{
    CheckedQuery, Client, FirstTry, JobIdentity, JobOptions, JobStaging, OutputLocation, OutputOptions,
    OutputRequest, PendingPublication, PreparedJob, PublicationState, ReadTarget, RequestFingerprint,
    TableSnapshot, unix_ms,
};
use tidewater_types::{
    Cause, Failure, FailureKind, JobId, JobReport, JobState, Statement, StatementOutcome, StatementReport,
    TableManifest,
};
use tokio::time::timeout;

use super::outcome::state_after;
use super::{export, print_batches, print_rows, warn_of_quorum_risk};
use crate::args::DeliveryArgs;
use crate::args::deadline::Deadline;
use crate::error::{Error, PUBLICATION, Result, invalid_path, kind_after_job};
use crate::interrupt::Interrupts;
use crate::terminal::progress::{Progress, margin};
use crate::terminal::rows::Format;
use crate::terminal::{events, note};

/// Reports arrive five times a second, so the user is told about a silence of this length.
const SILENCE_WARNING_DELAY: Duration = Duration::from_secs(2);
const STATEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
const QUEUE_NOTE_INTERVAL: Duration = Duration::from_secs(60);

pub struct JobMonitor {
    id: JobId,
    delivery: DeliveryArgs,
    output: Option<OutputLocation>,
    /// The request, once the output has been found to hold no other under its id.
    request: Option<OutputRequest>,
    /// The latest report.
    report: JobReport,
    /// The outcome of the job's statement, if the report must show that in place of the job's own.
    statement: Option<Box<Statement>>,
    /// Whether the job saves a table that is not yet confirmed to survive the loss of a machine.
    has_unconfirmed_save: bool,
    /// The job's save, until the job is known to have ended or to have been refused.
    pending_save: Option<PendingPublication>,
    /// It is false if the statement ends in the client, so that no job has this id.
    has_final_job: bool,
    /// The report of the last job that ran before the statement's last step.
    intermediate_report: Option<JobReport>,
    /// Whether this client has listed the job's input itself, after it checked the output.
    has_listed_input: bool,
    may_be_unlogged: bool,
    was_superseded: AtomicBool,
}

impl JobMonitor {
    /// Checks, before anything runs, that the result and the report can be written.
    pub async fn new(id: JobId, delivery: DeliveryArgs) -> Result<Self> {
        let mut monitor = Self::without_output(id, delivery)?;
        monitor.check_output().await.map_err(|error| monitor.record_failure(error))?;
        Ok(monitor)
    }

    /// Like [`Self::new`], but the caller must call [`Self::check_output`].
    pub fn without_output(id: JobId, delivery: DeliveryArgs) -> Result<Self> {
        let report = JobReport { id: id.to_string(), ..JobReport::default() };
        let monitor = Self {
            id,
            delivery,
            output: None,
            request: None,
            report,
            statement: None,
            has_unconfirmed_save: false,
            pending_save: None,
            has_final_job: true,
            intermediate_report: None,
            has_listed_input: false,
            may_be_unlogged: false,
            was_superseded: AtomicBool::new(false),
        };
        monitor.delivery.report.as_deref().map_or(Ok(()), check_report_path)?;
        // This also replaces an earlier job's report, which must not be mistaken for this job's.
        monitor.write_report()?;
        Ok(monitor)
    }

    pub async fn check_output(&mut self) -> Result<()> {
        if let Some((options, owner)) = self.output_with_owner() {
            self.output = Some(OutputLocation::check(options, owner, PUBLICATION.clone()).await?);
        }
        Ok(())
    }

    /// The output, if there is one, and the name under which the job writes there.
    pub fn output_with_owner(&self) -> Option<(OutputOptions, String)> {
        Some((self.delivery.output_options()?, format!("job {}", self.id)))
    }

    /// Follows another job of the query in the place of one that has failed.
    pub async fn restart(&mut self, id: JobId, query: &CheckedQuery) -> Result<()> {
        let earlier = self.output.clone();
        *self = Self::new(id, std::mem::take(&mut self.delivery)).await?;
        // The earlier statements of a script do not run again.
        if let (Some((output, earlier)), Some(given)) =
            (self.output.as_mut().zip(earlier), self.delivery.output_options())
            && given.replace_partitions
            && query.follows_reader_of(&given.path).await?
        {
            output.backdate_to(earlier, &given.path)?;
        }
        Ok(())
    }

    /// See [`OutputLocation::accept_commit_of`].
    pub async fn accept_commit_of(&mut self, earlier: JobId) -> Result<()> {
        let Some(output) = &mut self.output else { return Ok(()) };
        Ok(output.accept_commit_of(earlier).await?)
    }

    pub fn report(&self) -> &JobReport {
        &self.report
    }

    pub fn statement_report(&self) -> StatementReport {
        StatementReport::new(self.report.clone(), self.statement.as_deref())
    }

    /// Waits until a statement that another client runs has a job with its id. Returns `None` if it ends without one.
    pub async fn await_final_job(&self, client: &Client) -> Result<Option<JobState>> {
        loop {
            let has_ended = client.statement(self.id).await?.is_none_or(|it| it.has_ended());
            let job = client.find_job(self.id).await?;
            if has_ended || job.is_some() {
                return Ok(job.map(|report| report.state));
            }
            tokio::time::sleep(STATEMENT_POLL_INTERVAL).await;
        }
    }

    /// Waits for the outcome of a statement that another client runs, and takes it on.
    pub async fn follow_statement(&mut self, client: &Client) -> Result<()> {
        while let Some(statement) = client.statement_with_claim(self.id).await? {
            if !self.has_final_job {
                self.report = JobReport {
                    state: JobState::Succeeded,
                    ..StatementReport::without_job(&statement).report
                };
            }
            match self.statement.insert(statement).outcome() {
                None => tokio::time::sleep(STATEMENT_POLL_INTERVAL).await,
                Some(StatementOutcome::Applied) => return Ok(()),
                Some(StatementOutcome::NotApplied(failure)) if !self.has_final_job => {
                    return Err(failure.into());
                }
                Some(StatementOutcome::NotApplied(failure)) => return Err(Error::NotExported(failure)),
                Some(StatementOutcome::Unknown(cause)) => return Err(Error::Unknown(cause)),
            }
        }
        match self.statement {
            Some(_) => Err(Error::Unknown("the cluster has forgotten the statement".into())),
            None => Ok(()),
        }
    }

    /// Whether this client exports or prints the result.
    pub fn delivers(&self) -> bool {
        self.delivery.output.is_some() || self.delivery.format.is_some()
    }

    pub fn format(&self) -> Option<Format> {
        self.delivery.format
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.delivery.deadline
    }

    /// Checks that a result with these columns can be written to the output, if there is one.
    pub fn check_schema(&self, schema: &arrow::datatypes::Schema) -> Result<()> {
        Ok(self.output.as_ref().map_or(Ok(()), |output| output.check_schema(schema))?)
    }

    /// See [`OutputLocation::set_time_zone`].
    pub fn set_time_zone(&mut self, zone: Option<&str>) {
        if let Some(output) = &mut self.output {
            output.set_time_zone(zone);
        }
    }

    /// See [`OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.request = None;
        self.output.as_mut().map_or(Ok(()), |output| output.bind_to_request(request))?;
        self.request = Some(request);
        Ok(())
    }

    pub fn request(&self) -> Option<OutputRequest> {
        self.request
    }

    /// Whether the output was complete under the job's id when it was checked.
    pub fn was_written_before(&self) -> bool {
        self.output.as_ref().is_some_and(OutputLocation::is_complete)
    }

    /// Whether the output already had this request's rows, or a later one's. It then makes up for no other's failure.
    pub fn has_found_work_done(&self) -> bool {
        self.was_written_before() || self.was_superseded.load(Ordering::Relaxed)
    }

    /// Returns whether the query reads the output, and an earlier attempt at its request has written there. The cluster
    /// cannot recognize such a retry, because the write has changed its input.
    pub async fn has_written_own_input(
        &mut self,
        query: &CheckedQuery,
        options: &JobOptions,
    ) -> Result<bool> {
        let (Some(output), Some(given)) = (&mut self.output, self.delivery.output_options()) else {
            return Ok(false);
        };
        Ok(query
            .fingerprint_without(&given.path, options)
            .await?
            .is_some_and(|it| output.bind_to_own_reader(it)))
    }

    /// See [`OutputLocation::lacks_expired_result`].
    pub async fn lacks_expired_result(&self, client: &Client) -> Result<bool> {
        let Some(output) = &self.output else { return Ok(false) };
        Ok(output.lacks_expired_result(client, self.id).await?)
    }

    /// See [`OutputLocation::deliver_as`].
    pub fn deliver_as(&mut self, client: &Client, first: FirstTry) {
        self.output.iter_mut().for_each(|output| output.deliver_as(client, first));
    }

    /// See [`OutputLocation::is_partly_written`].
    pub fn has_partly_written_output(&self) -> bool {
        self.output.as_ref().is_some_and(OutputLocation::is_partly_written)
    }

    /// If the query writes to an output that its script reads, keeps it from undoing what others write meanwhile.
    pub async fn protect_own_input(&mut self, query: &CheckedQuery, options: &JobOptions) -> Result<()> {
        self.has_listed_input = true;
        if let (Some(output), Some(given)) = (&mut self.output, self.delivery.output_options())
            && (given.replace_partitions || output.is_delta())
            && (query.fingerprint_without(&given.path, options).await?.is_some()
                || query.follows_reader_of(&given.path).await?)
        {
            match given.replace_partitions {
                true => output.expect_unchanged_partitions()?,
                false => output.expect_only_appends(),
            }
        }
        Ok(())
    }

    /// Binds the output to a job that the cluster has accepted before. `retry` is the request that it has just recognized.
    pub async fn bind_to_accepted_job(
        &mut self,
        client: &Client,
        retry: Option<RequestFingerprint>,
    ) -> Result<()> {
        if self.output.is_none() {
            return Ok(());
        }
        // If one of a retry's tables is empty, the cluster may have compared none of its files.
        self.has_listed_input &= retry.is_some_and(|it| matches!(it.input, Files { .. }));
        let original = client.job_fingerprint(self.id).await?;
        self.bind_to_request(OutputRequest::Accepted { original, retry })
    }

    /// Records that the job saves a table, which [`Self::deliver`] must then confirm.
    pub fn expect_save(&mut self) -> Result<()> {
        self.pending_save = Some(PUBLICATION.begin()?);
        self.expect_possible_save();
        Ok(())
    }

    /// Like [`Self::expect_save`], for a job that is too old for the cluster to say whether it saved a table.
    pub fn expect_possible_save(&mut self) {
        self.has_unconfirmed_save = true;
    }

    fn settle_save(&mut self, is_published: bool) {
        if let Some(pending) = self.pending_save.take() {
            pending.settle(is_published);
        }
    }

    /// `prepared` is `None` if the cluster has accepted the job before. Ctrl-C ends a wait for room in the queue.
    pub async fn submit(
        &mut self,
        client: &Client,
        name: JobIdentity,
        prepared: Option<PreparedJob>,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let Some(prepared) = prepared else { return Ok(()) };
        self.may_be_unlogged = prepared.may_skip_log;
        let mut next_note = Duration::ZERO;
        let on_wait = |waited: Duration| {
            if waited >= next_note {
                next_note = waited + QUEUE_NOTE_INTERVAL;
                note(format!("The queue is full. Waiting for room ({} s so far).", waited.as_secs()));
            }
            self.show_wait(waited);
        };
        let outcome = prepared.submit(client, name, on_wait, interrupts.wait_for(1)).await;
        if let Err(tidewater_client::Error::Failed(_)) = outcome {
            self.settle_save(false);
        }
        Ok(outcome?)
    }

    /// To a program that follows the events, a job that waits for room in the queue is queued.
    fn show_wait(&self, waited: Duration) {
        if events::is_enabled() {
            Progress::new(None).show(&JobReport { seconds: waited.as_secs_f64(), ..self.report.clone() });
        }
    }

    /// See [`PreparedJob::record_origin`].
    pub async fn record_origin(
        &mut self,
        client: &Client,
        name: JobIdentity,
        job: &mut PreparedJob,
    ) -> Result<()> {
        Ok(job.record_origin(client, name, self.output.as_mut().zip(self.delivery.output_options())).await?)
    }

    /// See [`OutputOptions::with_those_of_job`]. If that adds any, the output must be checked again.
    pub async fn adopt_output_options(&mut self, client: &Client) -> Result<()> {
        let Some(given) = self.delivery.output_options() else { return Ok(()) };
        let options = given.clone().with_those_of_job(client, self.id).await?;
        if options != given {
            note("The output is written with the options of the job's own statement.");
            self.delivery.set_output_options(options);
            self.output = None;
        }
        Ok(())
    }

    /// See [`OutputLocation::stage_directly`]. Rows that are also printed must be stored.
    pub async fn stage_directly(
        &self,
        job: &mut PreparedJob,
        is_private: bool,
    ) -> Result<Option<JobStaging>> {
        let Some(output) = self.output.as_ref().filter(|_| self.format().is_none()) else { return Ok(None) };
        Ok(output.stage_directly(job, is_private).await?)
    }

    /// Whether the job may have a result that is still to be delivered, after [`run_job`](super::run::run_job) has ended so.
    pub fn may_need_delivery(&self, outcome: &Result<()>) -> bool {
        let was_refused = matches!(outcome, Err(Error::Failed(_))) && self.report.state == JobState::Queued;
        outcome.is_err() && !was_refused && self.report.state != JobState::Failed
    }

    pub fn has_output(&self) -> bool {
        self.output.is_some()
    }

    pub fn print_nothing(&mut self) {
        self.delivery.format = None;
    }

    pub fn expect_no_final_job(&mut self) {
        self.has_final_job = false;
    }

    pub fn record_intermediate_job(&mut self, report: &JobReport) {
        self.intermediate_report = Some(report.clone());
    }

    /// Completes a statement that ends in the client. Its report is that of its last job, with its own rows.
    pub fn succeed_locally(&mut self, rows: Option<u64>) {
        if let Some(report) = self.intermediate_report.take() {
            self.report = report;
        }
        self.report.state = JobState::Succeeded;
        self.report.error = None;
        self.report.progress = 1.0;
        self.report.output.rows = rows.unwrap_or(self.report.output.rows);
    }

    pub fn print_unless_exported(&mut self, format: Format) {
        if self.output.is_none() {
            self.delivery.format.get_or_insert(format);
        }
    }

    /// Shows an accepted job's progress until it ends. It returns an error if the job failed.
    pub async fn watch(&mut self, client: &Client) -> Result<()> {
        let mut progress = Progress::new(self.delivery.deadline);
        while !self.report.state.has_ended() {
            let mut next = std::pin::pin!(client.watch(self.id));
            let heard = match timeout(SILENCE_WARNING_DELAY, &mut next).await {
                Ok(report) => report?,
                Err(_) => {
                    progress.say("The leader is not answering. Looking for the next one.");
                    next.await?
                }
            };
            let heard = heard.ok_or_else(|| match self.may_be_unlogged {
                true => tidewater_client::lost_query("its leader has changed").into(),
                false => Error::Unknown("the cluster has forgotten the job".into()),
            })?;
            // A new leader may report less progress, because it does not count work that was lost with the
            // old one.
            self.report = JobReport { progress: heard.progress.max(self.report.progress), ..heard };
            progress.show(&self.report);
        }
        if let (Some(deadline), JobState::Succeeded) = (self.delivery.deadline, self.report.state) {
            progress.say(&format!("Against the deadline: {}.", margin(deadline.seconds_left())));
        }
        self.outcome()
    }

    /// Cancels the job. It returns `Ok` only if the job had already succeeded.
    pub async fn cancel(&mut self, client: &Client) -> Result<()> {
        self.report = client.cancel(self.id).await?;
        self.outcome()
    }

    fn outcome(&mut self) -> Result<()> {
        if self.report.state.has_ended() {
            self.settle_save(self.report.state == JobState::Succeeded);
        }
        match (&self.report.error, self.report.state) {
            (None, JobState::Succeeded) => Ok(()),
            (error, _) => {
                let cause = error.clone().unwrap_or_else(|| Failure::internal("no cause was given"));
                Err(cause.reworded(format!("job {} failed: {cause}", self.id)).into())
            }
        }
    }

    pub async fn confirm_save(&mut self, client: &Client, interrupts: &Interrupts) -> Result<()> {
        if self.has_unconfirmed_save {
            warn_of_quorum_risk(interrupts.until_second(client.confirm_save()).await?);
            self.has_unconfirmed_save = false;
        }
        Ok(())
    }

    /// Confirms, exports and prints the result of a successful job, as the options ask.
    pub async fn deliver(&mut self, client: &Client, interrupts: &Interrupts) -> Result<()> {
        self.confirm_save(client, interrupts).await?;
        self.deliver_stored(self.open_result(client), interrupts).await
    }

    async fn open_result(&self, client: &Client) -> tidewater_client::Result<TableSnapshot> {
        match TableSnapshot::open(client, ReadTarget::Result(self.id)).await {
            Err(tidewater_client::Error::Failed(gone))
                if gone.cause == Cause::ResultGone && !self.may_be_unlogged =>
            {
                let advice = "If it is still needed, run the statement again, with a new request id if it has one. That \
                              also repeats any save";
                Err(gone.reworded(format!("{gone}. {advice}")).into())
            }
            opened => opened,
        }
    }

    /// Exports and prints a table that the statement has saved, as far as each was asked for.
    pub async fn deliver_table(
        &self,
        client: &Client,
        table: &str,
        saved: &TableManifest,
        interrupts: &Interrupts,
    ) -> Result<()> {
        self.deliver_stored(TableSnapshot::open_saved(client, table, saved), interrupts).await
    }

    /// Exports and prints rows that are computed in the client.
    pub async fn deliver_rows(
        &mut self,
        schema: SchemaRef,
        batches: impl Iterator<Item = tidewater_client::Result<RecordBatch>> + Send + 'static,
    ) -> Result<()> {
        let rows = Arc::new(AtomicU64::new(0));
        let counter = rows.clone();
        let batches = batches.inspect(move |batch| {
            counter.fetch_add(batch.as_ref().map_or(0, |batch| batch.num_rows() as u64), Ordering::Relaxed);
        });
        match (&self.output, self.delivery.format) {
            (Some(_), Some(_)) => {
                let message =
                    "a tiny query, which runs in the client, cannot have both --output and --format";
                return Err(Failure::invalid(message).into());
            }
            (Some(output), None) => {
                self.note_earlier_write();
                output.write_batches(schema, batches).await?;
                if output.was_superseded() {
                    self.was_superseded.store(true, Ordering::Relaxed);
                    note(super::SUPERSEDED);
                }
            }
            (None, format) => {
                print_batches(schema, batches, format.unwrap_or(Format::Table), usize::MAX).await?
            }
        }
        self.succeed_locally(Some(rows.load(Ordering::Relaxed)));
        Ok(())
    }

    /// Tells the user if the export will be skipped, since they may have deleted some of it and want it back.
    fn note_earlier_write(&self) {
        if self.was_written_before() {
            PUBLICATION.record_published();
            note("The output records that this job has written it before, so nothing is written again.");
        }
    }

    async fn deliver_stored(
        &self,
        open: impl Future<Output = tidewater_client::Result<TableSnapshot>>,
        interrupts: &Interrupts,
    ) -> Result<()> {
        self.note_earlier_write();
        let output = self.output.as_ref().filter(|output| !output.is_complete());
        if output.is_none() && self.delivery.format.is_none() {
            return Ok(());
        }
        let is_saved = PUBLICATION.state() == PublicationState::Published;
        let export_error = |error: Error| match error {
            Error::Failed(cause) if is_saved && output.is_some() => Error::NotExported(cause),
            other => other,
        };
        let delivering = async {
            let snapshot = open.await.map_err(|error| export_error(error.into()))?;
            if let Some(output) = output
                && let Err(error) = self.export_checked(&snapshot, output.clone()).await
            {
                snapshot.close().await;
                return Err(export_error(error));
            }
            if let Some(format) = self.delivery.format {
                print_rows(&snapshot, format, usize::MAX).await?;
            }
            snapshot.close().await;
            Ok::<_, Error>(())
        };
        interrupts.guard(delivering).await
    }

    async fn export_checked(&self, result: &TableSnapshot, mut output: OutputLocation) -> Result<()> {
        let unlisted =
            |given: &OutputOptions| (given.replace_partitions || output.is_delta()) && !self.has_listed_input;
        let protected = match self.delivery.output_options().filter(unlisted) {
            Some(given) => output.protect_input_of(result, &given).await,
            None => Ok(()),
        };
        // A rival that publishes this very result changes the input, or removes the rows.
        let (outcome, may_have_rival) = match protected {
            Ok(()) => (export(result, &output).await, result.is_exported_once()),
            Err(error) => (Err(error.into()), true),
        };
        match outcome {
            Err(Error::Failed(_))
                if may_have_rival && matches!(self.is_written_now(result).await, Ok(true)) =>
            {
                PUBLICATION.record_published();
                Ok(())
            }
            outcome => {
                outcome.map(|was_superseded| self.was_superseded.store(was_superseded, Ordering::Relaxed))
            }
        }
    }

    /// Whether another client has published this job's result since the output was checked.
    async fn is_written_now(&self, result: &TableSnapshot) -> Result<bool> {
        let Some((options, owner)) = self.output_with_owner() else { return Ok(false) };
        if !options.replace_partitions && result.is_published_in(&options.path).await? {
            return Ok(true);
        }
        let mut output = OutputLocation::check(options, owner, Default::default()).await?;
        self.request.map_or(Ok(()), |request| output.bind_to_request(request))?;
        Ok(output.is_complete())
    }

    /// Writes the report, whatever the outcome.
    pub fn finish(mut self, outcome: Result<()>) -> Result<()> {
        match outcome {
            Ok(()) => {
                self.statement.get_or_insert(Box::new(Statement {
                    due_ms: self.delivery.deadline.map(|due| unix_ms(due.into())),
                    updated_ms: unix_ms(std::time::SystemTime::now()),
                    ..Statement::new(self.id, state_after(Ok(&())))
                }));
                self.write_report()
            }
            Err(error) => Err(self.record_failure(error)),
        }
    }

    /// Writes the report of a command that has failed, and returns the error to end it with.
    pub fn record_failure(&mut self, error: Error) -> Error {
        let id = self.id;
        self.statement = Some(Statement::new(id, error.outcome().into()).into());
        if self.report.state == JobState::Queued
            && let Some(report) = self.intermediate_report.take()
        {
            // Only the final job's id can tell a caller whether the statement published anything.
            let id = if self.has_final_job { id.to_string() } else { report.id };
            self.report = JobReport { id, state: JobState::Queued, ..report };
        }
        let error = match error.considering_publication() {
            Error::Unknown(cause) if !self.has_final_job || self.report.state == JobState::Failed => {
                Error::Unknown(cause)
            }
            Error::Unknown(cause)
                if self.report.state == JobState::Succeeded && self.has_unconfirmed_save =>
            {
                Error::Unknown(format!(
                    "job {id} succeeded and {cause}.\n`tidewater job wait {id}` confirms it."
                ))
            }
            Error::Unknown(cause) if self.report.state == JobState::Succeeded => Error::Unknown(format!(
                "job {id} succeeded, but its result may not have been delivered: {cause}"
            )),
            Error::Unknown(cause) => Error::Unknown(format!(
                "{cause}.\nThe outcome of job {id} is unknown. Later, `tidewater job show {id}` will tell it."
            )),
            Error::NotExported(cause) => {
                let done = if self.has_final_job {
                    format!("job {id} succeeded")
                } else {
                    "the table was saved".into()
                };
                let message = format!("{done}, but its result was not delivered: {cause}");
                Error::NotExported(Failure::new(kind_after_job(cause.kind), message))
            }
            Error::Failed(cause) if self.report.state == JobState::Succeeded => {
                let message = format!("job {id} succeeded, but its result was not delivered: {cause}");
                Failure::new(kind_after_job(cause.kind), message).into()
            }
            // The cluster never accepted the job, so the client fills in the report.
            Error::Failed(cause) if self.report.state == JobState::Queued => {
                (self.report.state, self.report.error) = (JobState::Failed, Some(cause.clone()));
                cause.into()
            }
            Error::Io(cause) if self.report.state == JobState::Queued => {
                self.report.state = JobState::Failed;
                self.report.error = Some(Failure::new(FailureKind::Faults, cause.to_string()));
                cause.into()
            }
            other => other,
        };
        if let Err(unwritten) = self.write_report() {
            note(format!("warning: {unwritten}"));
        }
        error
    }

    fn write_report(&self) -> Result<()> {
        let write =
            |path: &Path| overwrite(path, &(serde_json::to_string_pretty(&self.statement_report())? + "\n"));
        Ok(self.delivery.report.as_deref().map_or(Ok(()), |path| write(path).map_err(invalid_path(path)))?)
    }
}

/// Refuses to overwrite a file that has anything but an earlier report, such as the query or its input.
fn check_report_path(path: &Path) -> Result<()> {
    /// Every release has written these keys.
    #[derive(serde::Deserialize)]
    #[expect(dead_code, reason = "only their presence matters")]
    struct Report {
        id: String,
        state: String,
        redone: IgnoredAny,
        shuffle: IgnoredAny,
    }
    // A pipe or a device loses nothing.
    if !path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0) {
        return Ok(());
    }
    // A client that was killed may have left the end of a longer report after its own.
    let text = io::BufReader::new(File::open(path).map_err(invalid_path(path))?);
    let mut values = serde_json::Deserializer::from_reader(text).into_iter::<Report>();
    if matches!((values.next(), values.next()), (Some(Ok(_)), None | Some(Err(_)))) {
        return Ok(());
    }
    let path = path.display();
    Err(Failure::invalid(format!(
        "--report would overwrite {path}, which is not a report: name another file"
    ))
    .into())
}

/// Overwrites a file in place. Truncating it first would wait for the file system's journal, which is busy
/// when workers on the same disk are deleting the job's runs, and that would delay the exit.
fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(text.as_bytes())?;
    if file.metadata()?.len() > text.len() as u64 { file.set_len(text.len() as u64) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_left_of_a_longer_report() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["a long report", "short", "a longer report still"] {
            overwrite(file.path(), text).unwrap();
            assert_eq!(std::fs::read_to_string(file.path()).unwrap(), text);
        }
    }
}
