//! Follows one job to its end and delivers its result. `run`, `job wait` and `demo` share this.

mod delivery;
mod output;
mod report_file;
mod spool;

use std::time::Duration;

use tidewater_client::{
    CheckedQuery, Client, JobIdentity, OutputLocation, OutputRequest, PendingPublication, PreparedJob,
    unix_ms,
};
use tidewater_types::{
    Failure, FailureKind, JobId, JobReport, JobState, Statement, StatementOutcome, StatementReport,
};
use tokio::time::timeout;

use self::report_file::{check_report_path, overwrite, within_limit};
use super::outcome::state_after;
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
    /// The id by which outputs know the job. That of a successor is its request's first.
    first_id: JobId,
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
    /// The report of another client's statement that has no job with this id.
    report_without_job: Option<StatementReport>,
    /// The report of the last job that ran before the statement's last step.
    intermediate_report: Option<JobReport>,
    /// Whether this client has listed the job's input itself, after it checked the output.
    has_listed_input: bool,
    may_be_unlogged: bool,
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
            first_id: id,
            delivery,
            output: None,
            request: None,
            report,
            statement: None,
            has_unconfirmed_save: false,
            pending_save: None,
            has_final_job: true,
            report_without_job: None,
            intermediate_report: None,
            has_listed_input: false,
            may_be_unlogged: false,
        };
        monitor.delivery.report.as_deref().map_or(Ok(()), |path| within_limit(path, check_report_path))?;
        // This also replaces an earlier job's report, which must not be mistaken for this job's.
        monitor.write_report()?;
        Ok(monitor)
    }

    /// Follows the job to which the request id has passed. The output stays as it was checked, before the input was listed.
    pub fn pass_to(&mut self, successor: JobId) -> Result<()> {
        let next = Self::without_output(successor, self.delivery.clone())?;
        *self = Self { first_id: self.first_id, output: self.output.take(), ..next };
        Ok(())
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

    pub fn report(&self) -> &JobReport {
        &self.report
    }

    pub fn statement_report(&self) -> StatementReport {
        let of_job = || StatementReport::new(self.report.clone(), self.statement.as_deref());
        self.report_without_job.clone().unwrap_or_else(of_job)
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
                let shown = self.report_without_job.insert(StatementReport::without_job(&statement));
                self.report = shown.report.clone();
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

    /// Whether the job may have a result that is still to be delivered, after [`run_job`](super::run::run_job) has ended so.
    pub fn may_need_delivery(&self, outcome: &Result<()>) -> bool {
        let was_refused = matches!(outcome, Err(Error::Failed(_))) && self.report.state == JobState::Queued;
        outcome.is_err() && !was_refused && self.report.state != JobState::Failed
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
        let error = match (error, &self.output) {
            (Error::Failed(failure), Some(output)) => output.explain(failure).into(),
            (error, _) => error,
        };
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
        let Some(path) = &self.delivery.report else { return Ok(()) };
        let text =
            serde_json::to_string_pretty(&self.statement_report()).map_err(std::io::Error::from)? + "\n";
        within_limit(path, move |path| Ok(overwrite(path, &text).map_err(invalid_path(path))?))
    }
}
