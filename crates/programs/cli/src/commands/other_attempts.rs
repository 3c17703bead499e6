//! Keeps a command that fails from saying that nothing was published, if another attempt at its request got further.
//!
//! Exit codes 1, 2 and 3 let a script use a new request id, which would then publish a second time. What is found here
//! only ever makes the outcome unknown. Success is left to a retry, which compares the whole request.

use std::time::Duration;

use tidewater_client::{
    Client, JobIdentity, JobSummary, OutputLocation, OutputRequest, PublicationRecord, PublicationState,
    RequestFingerprint, StatementTracker, request_label,
};
use tidewater_types::{Cause, Failure, FailureKind, JobId, JobState, Statement, StatementOutcome};
use tokio::time::timeout;

use super::monitor::JobMonitor;
use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;

/// The output's storage may hang, and may be why the command has failed.
const MAX_OUTPUT_CHECK_TIME: Duration = Duration::from_secs(10);

/// The places where another attempt at a request shows.
pub struct OtherAttempts<'a> {
    pub monitor: &'a JobMonitor,
    /// The cluster, with the request id. It is `None` if only the output is shared with other attempts.
    pub cluster: Option<(Result<Client>, &'a str)>,
    /// The request, if the cluster did not know it when this attempt began.
    pub new_request: Option<RequestFingerprint>,
    pub tracker: &'a StatementTracker,
    /// The cluster's record of the request from before this attempt's jobs, which take that record over.
    pub earlier: Option<&'a Statement>,
}

impl OtherAttempts<'_> {
    /// Returns the error with which the command ends.
    pub async fn consider(self, error: Error, interrupts: &Interrupts) -> Error {
        if matches!(error, Error::Unknown(_) | Error::NotExported(_))
            || PUBLICATION.close() != PublicationState::NothingSent
        {
            return error;
        }
        if let Error::Failed(failure) = &error
            && self.monitor.has_partly_written_output()
        {
            return Error::Unknown(format!(
                "{failure}.\nAn earlier attempt with this id has left the output half replaced"
            ));
        }
        // A retry would meet the same failure and the same output, so the message must not ask for one.
        if let Error::Failed(failure) = &error
            && self.monitor.was_written_before()
        {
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
        // A bad argument and a reused request id stay refused, unless this very request has been accepted meanwhile.
        let is_invalid = matches!(error, Error::Failed(Failure { kind: FailureKind::Invalid, .. }));
        let is_old_save = matches!(error, Error::Failed(Failure { cause: Cause::SavedLongAgo, .. }));
        if is_old_save || is_invalid && self.new_request.is_none() && !self.tracker.has_claimed() {
            return error;
        }
        let only = self.new_request.filter(|_| is_invalid);
        // A failure that lies in the data would stop a silent attempt too, and would meet every retry.
        let is_lasting =
            matches!(error, Error::Failed(Failure { kind: FailureKind::Data | FailureKind::Internal, .. }));
        match interrupts.until_second(self.find(only, is_lasting)).await {
            Ok(Some(found)) => {
                Error::Unknown(format!("{error}.\nHowever, {found}, so repeat this command for the outcome"))
            }
            Err(Error::Unknown(cause)) => Error::Unknown(format!(
                "{error}.\nWhether another attempt at this request has published is not known: {cause}"
            )),
            Err(old @ Error::Failed(Failure { cause: Cause::SavedLongAgo, .. })) => old,
            _ => error,
        }
    }

    /// Describes an attempt that has published, or may yet. It must be for the request `only`, if that is given.
    async fn find(self, only: Option<RequestFingerprint>, is_lasting: bool) -> Result<Option<String>> {
        let is_written = timeout(MAX_OUTPUT_CHECK_TIME, is_written(self.monitor, only)).await;
        if matches!(is_written, Ok(Ok(true))) {
            return Ok(Some("the output has been written under this request id, wholly or in part".into()));
        }
        // The outcome of the final job is that of every attempt, unless it has lost a race.
        let report = self.monitor.report();
        let is_final =
            report.state.has_ended() && report.error.as_ref().is_none_or(|it| it.cause != Cause::Conflict);
        let Some((client, request_id)) = self.cluster.filter(|_| !is_final) else {
            return Ok(None);
        };
        let client = client?;
        let id = client.latest_id(JobIdentity::new(Some(request_id)).id).await?;
        // An attempt that is only paused must not commit once this one has reported a failure.
        let give_up = async || match client.give_up_request(id, self.tracker).await {
            Err(tidewater_client::Error::Failed(too_late)) if too_late.cause != Cause::SavedLongAgo => {
                Ok(Some(too_late.message))
            }
            given_up => given_up.map(|()| None),
        };
        // An attempt has no fingerprint before its final job. Such attempts are listed first, as they come first.
        let listed = match only {
            Some(fingerprint) if !client.recognize(id, fingerprint).await? => return Ok(give_up().await?),
            Some(_) => Vec::new(),
            None => [client.attempts(request_id).await?, Vec::from_iter(self.earlier.cloned())].concat(),
        };
        let mut attempts = Vec::new();
        let is_revoked = client.is_revoked(id).await?;
        for attempt in
            listed.into_iter().filter(|it| !(self.tracker.is_own(it) || is_revoked && it.has_claimed))
        {
            // An attempt whose latest job has failed gets no further.
            if client.find_job(attempt.listed_id()).await?.is_none_or(|job| job.state != JobState::Failed) {
                attempts.push(attempt);
            }
        }
        let open = if only.is_none() { open_job(client.jobs().await?, request_id) } else { None };
        let describe = |attempt: &Statement| match attempt.outcome() {
            None => Some("another attempt with the same request id is still running".into()),
            Some(StatementOutcome::Applied) if attempt.output.is_some() => {
                Some("another attempt with the same request id has succeeded".into())
            }
            Some(StatementOutcome::Unknown(_)) if !is_lasting && !attempt.jobs.is_empty() => {
                Some("another attempt with the same request id has an unknown outcome".into())
            }
            _ => None,
        };
        let is_running = |job| format!("job {job} has the same request id and is still running");
        Ok(match client.find_job(id).await?.map(|report| report.state) {
            Some(JobState::Succeeded) => Some(format!("job {id} has the same request id and has succeeded")),
            Some(JobState::Failed) => None,
            Some(JobState::Queued | JobState::Running) => Some(is_running(id)),
            None => match open.map(is_running).or_else(|| attempts.iter().find_map(describe)) {
                None => give_up().await?,
                found => found,
            },
        })
    }
}

async fn is_written(monitor: &JobMonitor, only: Option<RequestFingerprint>) -> Result<bool> {
    let Some((options, owner)) = monitor.output_with_owner() else { return Ok(false) };
    let mut output = OutputLocation::check(options, owner, PublicationRecord::default()).await?;
    if let Some(fingerprint) = only {
        output.bind_to_request(OutputRequest::New(fingerprint))?;
    }
    Ok(output.is_complete() || output.is_partly_written())
}

fn open_job(jobs: Vec<JobSummary>, request_id: &str) -> Option<JobId> {
    let label = Some(request_label(request_id));
    jobs.iter().find(|job| !job.state.has_ended() && job.metadata.request_id == label).map(|job| job.id)
}
