//! The client's steps that give a request id one outcome, and what it shows of a request whose id no job has.
//!
//! Each attempt has a record, which is soon evicted and speaks only for that attempt. The request's claim speaks for all
//! attempts, and is kept for as long as a job's outcome. A request has failed only if its id is closed, or its job has failed.

use std::sync::Arc;

use tidewater_control::protocol::{
    ClaimRequest, ClaimState, ClaimStep, ClientReply, ClientRequest, Decision, RequestState, closed_request,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{JobId, JobState, Statement, StatementOutcome, StatementReport, StatementState};

use crate::error::{Error, Result, no_job, unexpected_reply};
use crate::leader::LeaderClient;
use crate::{Client, JobIdentity, StatementTracker, request_label};

/// Whether `id` is that of an attempt at a request that ends in its client, so that no job will have it.
fn is_attempt_without_job(statement: &Statement, id: JobId) -> bool {
    statement.id == id
        && !statement.jobs.contains(&id)
        && statement.claim != Some(id)
        && statement.request_id.as_deref().is_some_and(|request| JobIdentity::new(Some(request)).id != id)
}

/// An attempt's right to publish an export, for which it asks the cluster at the last moment.
#[derive(Clone)]
pub(crate) struct ExportClaim {
    leader: Arc<LeaderClient>,
    request: ClaimRequest,
}

impl ExportClaim {
    /// An upgrade may be finalized while the job runs, so the cluster's version is read only now.
    pub async fn pass(&self) -> Result<()> {
        let ClientReply::Cluster(cluster) = self.leader.call(&ClientRequest::Cluster).await? else {
            return Err(unexpected_reply());
        };
        if cluster.cluster_version < FormatVersion::V14 {
            return Ok(());
        }
        self.leader.call(&ClientRequest::Claim(self.request.into())).await.map(drop)
    }
}

impl Client {
    /// Returns the report that users are shown for a job, or for a statement that has no job with its id.
    pub async fn statement_report(&self, id: JobId) -> Result<StatementReport> {
        let is_shown = |statement: &Statement| {
            statement.jobs.is_empty()
                || statement.claim == Some(id) && !statement.jobs.contains(&id)
                || is_attempt_without_job(statement, id)
                || statement.id == id && (!statement.has_ended() || statement.has_lost_race)
                || !statement.jobs.contains(&id) && matches!(statement.state, StatementState::Unknown(_))
        };
        let mut job = self.find_job(id).await?;
        let statement = self.statement_with_claim(id).await?;
        if job.is_none() && statement.as_ref().is_some_and(|it| it.jobs.contains(&id)) {
            // It may have been accepted between the two requests.
            job = self.find_job(id).await?;
        }
        match (job, statement) {
            (Some(report), statement) => Ok(StatementReport::new(report, statement.as_deref())),
            (None, Some(statement)) if is_shown(&statement) => Ok(StatementReport::without_job(&statement)),
            (None, _) => Err(no_job(id)),
        }
    }

    /// Like [`Client::statement`], but with the outcome of the whole request, and not that of its latest attempt.
    pub async fn statement_with_claim(&self, id: JobId) -> Result<Option<Box<Statement>>> {
        let record = self.statement(id).await?;
        if record.as_ref().is_some_and(|it| it.state == StatementState::Succeeded) {
            return Ok(record);
        }
        let claim = record.as_ref().and_then(|it| it.claim).unwrap_or(id);
        let RequestState { claim: claim_state, is_closed, .. } = self.request_state(claim).await?;
        let writes = |it: &Statement| it.claim.is_some() && (it.table.is_some() || it.output.is_some());
        let state = match record.as_deref().map(|it| (it, it.outcome())) {
            // The job has been accepted since, or its record is gone.
            None if (is_closed || claim_state.is_some()) && self.find_job(id).await?.is_some() => {
                return self.statement(id).await;
            }
            Some((_, Some(StatementOutcome::NotApplied(_)))) if is_closed => return Ok(record),
            // Its client is about to say why it has closed the id.
            Some((_, None)) => return Ok(record),
            _ if is_closed => StatementState::Failed(closed_request()),
            _ if claim_state == Some(ClaimState::Committed) => StatementState::Succeeded,
            Some((it, Some(StatementOutcome::NotApplied(failure))))
                if writes(it)
                    && (claim == it.id || claim_state.is_some())
                    && !self.has_failed_job(claim).await? =>
            {
                StatementState::Unknown(format!(
                    "an attempt has failed, and the request id is still open: {failure}"
                ))
            }
            None if claim_state.is_some() => StatementState::Unknown(
                "an attempt at this request has begun, and has not reported its end".into(),
            ),
            _ => return Ok(record),
        };
        Ok(Some(Box::new(match record {
            Some(record) => Statement { state, ..*record },
            None => Statement { claim: Some(id), ..Statement::new(id, state) },
        })))
    }

    /// Closes the id of a request that waits for a client, and cancels the jobs of the statement that has this id or
    /// job. Returns `None` if there is no such request, if its last job is running, or if it has begun to publish.
    pub async fn cancel_claim(&self, id: JobId) -> Result<Option<StatementReport>> {
        let record = self.statement(id).await?;
        let claim = record.as_ref().and_then(|it| it.claim).unwrap_or(id);
        let can_close = self.has_format_14().await?;
        let step = if can_close { ClaimStep::Decide(Decision::Cancel) } else { ClaimStep::Cancel };
        match self.claim(ClaimRequest { id: claim, attempt: 0, step }).await {
            Err(Error::Failed(_)) => return Ok(None),
            revoked => revoked?,
        };
        // From here on, no attempt that had begun can move the request to another id.
        let (id, claim) = (self.latest_id(id).await?, self.latest_id(claim).await?);
        let state = self.request_state(claim).await?;
        if !state.is_closed && (can_close || state.claim != Some(ClaimState::Revoked)) {
            return Ok(None);
        }
        let jobs = self.statement(id).await?.map(|it| it.jobs).unwrap_or_default();
        for job in self.jobs().await?.iter().filter(|job| !job.state.has_ended() && jobs.contains(&job.id)) {
            self.leader.call(&ClientRequest::Cancel(job.id)).await?;
        }
        self.statement_report(id).await.map(Some)
    }

    /// Returns the id that stands for the request now. See [`RequestState::successor`].
    pub async fn latest_id(&self, id: JobId) -> Result<JobId> {
        Ok(self.request_state(id).await?.successor.unwrap_or(id))
    }

    pub async fn request_state(&self, id: JobId) -> Result<RequestState> {
        match self.leader.call(&ClientRequest::RequestState(id)).await? {
            ClientReply::RequestState(state) => Ok(state),
            _ => Err(unexpected_reply()),
        }
    }

    /// Returns the listed statements that have this request id. Each attempt at a change to a lake table is one of its own.
    pub async fn attempts(&self, request_id: &str) -> Result<Vec<Statement>> {
        let statements = self.overview().await?.jobs.into_iter().filter_map(|job| job.metadata.statement);
        let label = Some(request_label(request_id));
        Ok(statements.filter(|it| it.request_id == label).map(|it| *it).collect())
    }

    /// Returns the id of a request's job. If it has none, this is the id of its most successful attempt at a lake table.
    pub async fn id_of_request(&self, request_id: &str) -> Result<JobId> {
        let id = self.latest_id(JobIdentity::new(Some(request_id)).id).await?;
        if self.find_job(id).await?.is_some() {
            return Ok(id);
        }
        let ranked =
            self.attempts(request_id).await?.into_iter().filter(|it| it.output.is_some()).filter_map(|it| {
                match it.outcome() {
                    Some(StatementOutcome::Applied) => Some((0, it.id)),
                    None => Some((1, it.id)),
                    Some(StatementOutcome::Unknown(_)) => Some((2, it.id)),
                    Some(StatementOutcome::NotApplied(_)) => None,
                }
            });
        let is_committed = self.request_state(id).await?.claim == Some(ClaimState::Committed);
        Ok(ranked.min().filter(|&(rank, _)| rank == 0 || !is_committed).map_or(id, |(_, id)| id))
    }

    pub(crate) async fn claim(&self, request: ClaimRequest) -> Result<()> {
        self.leader.call(&ClientRequest::Claim(request.into())).await.map(drop)
    }

    /// Only then can it close ids, keep bound requests, and restart a request whose input was touched.
    pub async fn has_format_14(&self) -> Result<bool> {
        Ok(self.cluster().await?.cluster_version >= FormatVersion::V14)
    }

    /// Returns false if the cluster's version has no such step. No command then says that an open request has failed.
    async fn decide(&self, id: JobId, own: &StatementTracker, decision: Decision) -> Result<bool> {
        let request = ClaimRequest { id, attempt: own.attempt(), step: ClaimStep::Decide(decision) };
        if !self.has_format_14().await? {
            return Ok(false);
        }
        self.claim(request).await.map(|()| true)
    }

    /// Makes this client's next export pass the claim of job `id`.
    pub fn require_claim_for_export(&self, id: JobId, own: &StatementTracker) {
        let request = ClaimRequest { id, attempt: own.attempt(), step: ClaimStep::Decide(Decision::Export) };
        self.record.require(ExportClaim { leader: self.leader.clone(), request });
    }

    /// Spares an export the work that its claim would refuse at the end.
    pub async fn check_open(&self, id: JobId) -> Result<()> {
        if self.request_state(id).await?.is_closed { Err(closed_request().into()) } else { Ok(()) }
    }

    /// See [`Decision::Leave`].
    pub async fn leave_request(&self, id: JobId, own: &StatementTracker) -> Result<()> {
        if !self.decide(id, own, Decision::Leave).await? && own.has_claimed() {
            let step = ClaimStep::GiveUp { launched: None };
            if let Err(unknown @ Error::NoMajority { .. }) =
                self.claim(ClaimRequest { id, attempt: own.attempt(), step }).await
            {
                return Err(unknown);
            }
        }
        Ok(())
    }

    /// See [`Decision::Close`]. Returns false if the cluster cannot close ids, because its upgrade is not finalized.
    pub async fn close_request(&self, id: JobId, own: &StatementTracker, has_result: bool) -> Result<bool> {
        let is_closed = self.decide(id, own, Decision::Close { has_result }).await?;
        if !is_closed {
            self.leave_request(id, own).await?;
        }
        Ok(is_closed)
    }

    pub async fn is_closed(&self, id: JobId) -> Result<bool> {
        Ok(self.request_state(id).await?.is_closed)
    }

    /// Whether an attempt that has claimed the id may have committed, or may yet.
    pub async fn is_claimed(&self, id: JobId) -> Result<bool> {
        Ok(matches!(self.request_state(id).await?.claim, Some(ClaimState::Open | ClaimState::Committed)))
    }

    /// Whether the job with this id has failed, and has no successor.
    pub async fn has_failed_job(&self, id: JobId) -> Result<bool> {
        let has_failed = self.find_job(id).await?.is_some_and(|job| job.state == JobState::Failed);
        Ok(has_failed && self.latest_id(id).await? == id)
    }
}
