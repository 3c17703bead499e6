//! Decides what a command may say when its attempt at a request has failed.
//!
//! Exit code 1 lets a script use a new request id, so no attempt with the old one may publish afterwards. The command
//! therefore has the cluster close the id first. If that is refused, or if a retry could get past the failure, the id stays
//! open and the command exits with 4. Success is left to a retry, which compares the whole request.
//!
//! Exit code 2 closes nothing, so it is only for what every attempt would meet: bad SQL, a bad argument, or an id that is
//! another request's. A refusal whose cause can go away, such as late input, exits with 4.

use std::time::Duration;

use tidewater_client::{
    Client, OutputLocation, OutputRequest, PublicationRecord, PublicationState, RequestFingerprint,
    StatementTracker, closed_request,
};
use tidewater_types::{Cause, Failure, FailureKind, JobId, JobState, Statement, StatementOutcome};
use tokio::time::timeout;

use super::monitor::JobMonitor;
use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;

/// The output's storage may hang, and may be why the command has failed.
const MAX_OUTPUT_CHECK_TIME: Duration = Duration::from_secs(10);
const WRITTEN: &str = "the output has been written under this request id, wholly or in part";

/// An attempt at a request that saves, changes or exports something.
pub struct FailedAttempt<'a> {
    pub monitor: &'a JobMonitor,
    pub tracker: &'a StatementTracker,
    /// It is `None` without a standing cluster, when nothing can close the id.
    pub client: Option<Result<Client>>,
    pub id: JobId,
    /// The request, if the cluster did not know it when this attempt began.
    pub new_request: Option<RequestFingerprint>,
}

/// Why a failure is not the request's outcome.
enum Doubt {
    /// A retry may succeed.
    StaysOpen,
    /// No retry is likely to, but the id cannot be closed, for this reason.
    CannotClose(&'static str),
    OtherAttempt(String),
    /// No retry can export the result, and another attempt may have.
    Spent,
    /// The request had failed before this attempt met its refusal.
    Closed,
}

/// The error of an attempt that has published nothing, and whose request id stays open.
pub fn left_open(error: Error) -> Error {
    Error::Unknown(format!(
        "{error}.\nThe request id stays open, so another attempt may still publish: repeat this command with the same id"
    ))
}

/// Whether a failure ends its request. A job's result may have taken hours, so it is given up only if no retry could
/// deliver it.
fn is_final(failure: &Failure, has_result: bool) -> bool {
    match failure.kind {
        _ if failure.may_pass() => false,
        FailureKind::Faults | FailureKind::Refused => false,
        FailureKind::Cancelled => true,
        FailureKind::Invalid | FailureKind::Data | FailureKind::Internal => {
            !has_result || matches!(failure.cause, Cause::ResultGone | Cause::Undeliverable)
        }
    }
}

impl FailedAttempt<'_> {
    /// Returns the error with which the command ends.
    pub async fn conclude(self, error: Error, interrupts: &Interrupts) -> Error {
        let StatementOutcome::NotApplied(failure) = error.outcome() else { return error };
        if self.monitor.has_partly_written_output() {
            return Error::Unknown(format!(
                "{failure}.\nAn earlier attempt with this id has left the output half replaced"
            ));
        }
        // A retry would meet the same failure and the same output, so the message must not ask for one.
        if self.monitor.was_written_before() {
            use FailureKind::{Data, Internal, Invalid};
            if matches!(failure.kind, Data | Internal) || self.monitor.report().state == JobState::Failed {
                return Error::Unknown(format!(
                    "{failure}.\nThe output was written earlier under this request id, and stays. A retry would fail \
                     in the same way, and a new request id would write the output again"
                ));
            } else if failure.kind == Invalid {
                return error;
            }
        }
        match interrupts.until_second(self.settle(&failure)).await {
            Ok(None) => error,
            Ok(Some(Doubt::StaysOpen)) => left_open(self.described(error)),
            Ok(Some(Doubt::Closed)) => {
                let closed = closed_request();
                closed.reworded(format!("{error}.\nAlso, {closed}")).into()
            }
            Ok(Some(Doubt::CannotClose(reason))) => Error::Unknown(format!(
                "{error}.\nThis attempt published nothing, but another still could, since {reason}. End any other attempt \
                 before you use a new request id"
            )),
            Ok(Some(Doubt::OtherAttempt(found))) => {
                Error::Unknown(format!("{error}.\nHowever, {found}, so repeat this command for the outcome"))
            }
            Ok(Some(Doubt::Spent)) => Error::Unknown(format!(
                "{error}.\nThis attempt published nothing, and a retry would fail in the same way. Another attempt at this \
                 request has published, or had begun to, so look at the output before you use a new request id"
            )),
            Err(old @ Error::Failed(Failure { cause: Cause::SavedLongAgo, .. })) => old,
            Err(cause) => Error::Unknown(format!(
                "{error}.\nWhether another attempt at this request has published is not known: {cause}"
            )),
        }
    }

    fn described(&self, error: Error) -> Error {
        match error {
            Error::NotExported(cause) => cause.reworded(format!("only the export failed: {cause}")).into(),
            other => other,
        }
    }

    /// Returns `None` if the failure may be reported as it is.
    async fn settle(&self, failure: &Failure) -> Result<Option<Doubt>> {
        let report = self.monitor.report();
        let has_result = report.state == JobState::Succeeded;
        let is_refusal = failure.kind == FailureKind::Invalid && !has_result && !failure.may_pass();
        // A bad argument, or an id that belongs to another request, makes this command no attempt at all.
        let has_begun = self.new_request.is_some() || self.tracker.has_claimed();
        if failure.cause == Cause::SavedLongAgo || is_refusal && !has_begun {
            return Ok(None);
        }
        // What a different request has written under this id is no reason to doubt a refusal.
        let own = self.monitor.request().filter(|_| has_result).or(self.new_request.map(OutputRequest::New));
        let only = own.filter(|_| failure.kind == FailureKind::Invalid);
        let is_written = matches!(self.is_written(only).await, Ok(true));
        let client = match &self.client {
            Some(Ok(client)) => client,
            Some(Err(cause)) if !is_refusal => return Err(Error::Unknown(cause.to_string())),
            _ if is_written => return Ok(Some(Doubt::OtherAttempt(WRITTEN.into()))),
            _ if is_refusal => return Ok(None),
            _ if is_final(failure, has_result) => {
                return Ok(Some(Doubt::CannotClose("only a standing cluster can close a request id")));
            }
            _ => return Ok(Some(Doubt::StaysOpen)),
        };
        // The outcome of the final job is that of every attempt, unless the request has passed to another job.
        if report.state == JobState::Failed && !is_written && client.has_failed_job(self.id).await? {
            return Ok(None);
        }
        if is_written || is_refusal || !is_final(failure, has_result) {
            if PUBLICATION.state() != PublicationState::Sent {
                client.leave_request(self.id, self.tracker).await?;
            }
            return match (is_written, is_refusal) {
                (true, _) => Ok(Some(Doubt::OtherAttempt(WRITTEN.into()))),
                (_, true) => self.find_other_attempt(client).await,
                _ if failure.may_pass() && client.is_closed(self.id).await? => Ok(Some(Doubt::Closed)),
                _ => Ok(Some(Doubt::StaysOpen)),
            };
        }
        self.close(client, failure, has_result, only).await
    }

    async fn close(
        &self,
        client: &Client,
        failure: &Failure,
        has_result: bool,
        only: Option<OutputRequest>,
    ) -> Result<Option<Doubt>> {
        let is_elsewhere = |it: Box<Statement>| it.output.is_some() && !self.tracker.has_output_of(&it);
        if has_result
            && client.statement(self.id).await?.is_some_and(is_elsewhere)
            && !client.is_closed(self.id).await?
        {
            client.leave_request(self.id, self.tracker).await?;
            return Ok(Some(Doubt::CannotClose(
                "a copy to another output does not settle the job's own export",
            )));
        }
        match client.close_request(self.id, self.tracker, has_result).await {
            Ok(()) => {}
            Err(tidewater_client::Error::Failed(too_late)) if too_late.cause != Cause::SavedLongAgo => {
                let is_spent =
                    has_result && matches!(failure.cause, Cause::ResultGone | Cause::Undeliverable);
                return Ok(Some(if is_spent { Doubt::Spent } else { Doubt::OtherAttempt(too_late.message) }));
            }
            Err(error) => return Err(error.into()),
        }
        // Another attempt may have ended since the first look. From here on, none can publish.
        let is_written = match self.is_written(only).await {
            Ok(is_written) => is_written,
            // The output has refused this request, and still does.
            Err(Error::Failed(refusal)) if [refusal.kind, failure.kind] == [FailureKind::Invalid; 2] => false,
            Err(_) => client.statement(self.id).await?.is_some_and(|it| {
                it.outcome() == Some(StatementOutcome::Applied) && self.tracker.has_output_of(&it)
            }),
        };
        Ok(is_written.then(|| Doubt::OtherAttempt(WRITTEN.into())))
    }

    /// A refusal says that nothing ran, which is not so if another attempt at this very request has begun.
    async fn find_other_attempt(&self, client: &Client) -> Result<Option<Doubt>> {
        let id = client.latest_id(self.id).await?;
        // The claim is read first, since it ends when the job is accepted.
        let is_claimed = client.is_claimed(id).await?;
        let is_accepted = match self.new_request {
            Some(request) => match client.recognize(id, request).await {
                Err(tidewater_client::Error::Failed(_)) => return Ok(None),
                recognized => recognized?,
            },
            None => client.find_job(id).await?.is_some(),
        };
        let may_publish = if is_accepted { !client.has_failed_job(id).await? } else { is_claimed };
        Ok(may_publish
            .then(|| Doubt::OtherAttempt("another attempt with the same request id has begun".into())))
    }

    /// Whether the output has this id's rows, which must be for the request `only` if that is given.
    async fn is_written(&self, only: Option<OutputRequest>) -> Result<bool> {
        let Some((options, owner)) = self.monitor.output_with_owner() else { return Ok(false) };
        let checking = OutputLocation::check(options, owner, PublicationRecord::default());
        let mut output = timeout(MAX_OUTPUT_CHECK_TIME, checking).await.map_err(std::io::Error::from)??;
        only.map_or(Ok(()), |request| output.bind_to_request(request))?;
        Ok(output.is_complete() || output.is_partly_written())
    }
}
