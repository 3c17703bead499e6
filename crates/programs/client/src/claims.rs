//! Follows and cancels a request whose id no job has: one that is in its earlier jobs, or that changes a lake table.
//!
//! Each attempt has a record, which is soon evicted and speaks only for that attempt. The request's claim speaks for all
//! attempts, and is kept for as long as a job's outcome.

use tidewater_control::protocol::{
    ClaimRequest, ClaimState, ClaimStep, ClientReply, ClientRequest, RequestState,
};
use tidewater_types::{
    Failure, FailureKind, JobId, Statement, StatementOutcome, StatementReport, StatementState,
};

use crate::error::{Error, Result, no_job, unexpected_reply};
use crate::{Client, JobIdentity, StatementTracker, request_label};

/// Whether `id` is that of an attempt at a request that ends in its client, so that no job will have it.
fn is_attempt_without_job(statement: &Statement, id: JobId) -> bool {
    statement.id == id
        && !statement.jobs.contains(&id)
        && statement.claim != Some(id)
        && statement.request_id.as_deref().is_some_and(|request| JobIdentity::new(Some(request)).id != id)
}

impl Client {
    /// Returns the report that users are shown for a job, or for a statement that has no job with its id.
    pub async fn statement_report(&self, id: JobId) -> Result<StatementReport> {
        // A request that has failed before its last job has left its id unused, unless that is a successor.
        let is_shown = |statement: &Statement| {
            statement.jobs.is_empty()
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

    /// Like [`Client::statement`], but until the request has its last job or has succeeded, its claim gives the outcome.
    pub async fn statement_with_claim(&self, id: JobId) -> Result<Option<Box<Statement>>> {
        let record = self.statement(id).await?;
        if record.as_ref().is_some_and(|it| it.jobs.contains(&id) || it.state == StatementState::Succeeded) {
            return Ok(record);
        }
        let outcome = record.as_ref().map(|it| it.outcome());
        let state = match (self.request_state(id).await?.claim, outcome) {
            (None, _) | (Some(ClaimState::Open), Some(None)) => return Ok(record),
            (Some(ClaimState::Revoked), Some(Some(StatementOutcome::NotApplied(_)))) => return Ok(record),
            // A revocation does not stop a job that was accepted before it.
            (Some(ClaimState::Revoked), _) if self.find_job(id).await?.is_some() => {
                return self.statement(id).await;
            }
            (Some(ClaimState::Revoked), _) => {
                StatementState::Failed(Failure::new(FailureKind::Cancelled, "the statement was cancelled"))
            }
            (Some(ClaimState::Committed), _) => StatementState::Succeeded,
            (Some(ClaimState::Open), _) => StatementState::Unknown(
                "an attempt at this request has begun, and has not reported its end".into(),
            ),
        };
        Ok(Some(Box::new(match record {
            Some(record) => Statement { state, ..*record },
            None => Statement { claim: Some(id), ..Statement::new(id, state) },
        })))
    }

    /// Keeps all attempts at a claimed request from committing or starting again, and cancels the latest job of the statement
    /// `id`. Returns `None` if there is no such request, or if it has reached its last job or its commit.
    pub async fn cancel_claim(&self, id: JobId) -> Result<Option<StatementReport>> {
        let claim = self.statement(id).await?.filter(|it| it.id == id).and_then(|it| it.claim).unwrap_or(id);
        match self.claim(ClaimRequest { id: claim, attempt: 0, step: ClaimStep::Cancel }).await {
            Err(Error::Failed(_)) => return Ok(None),
            revoked => revoked?,
        };
        // From here on, no attempt that had begun can move the request to another id.
        let id = self.latest_id(id).await?;
        let statement = self.statement_with_claim(id).await?.filter(|it| {
            it.claim.is_some() && !it.jobs.contains(&id) && matches!(it.state, StatementState::Failed(_))
        });
        let Some(statement) = statement else { return Ok(None) };
        if let Some(&job) = statement.jobs.last() {
            self.leader.call(&ClientRequest::Cancel(job)).await?;
        }
        Ok(Some(StatementReport::without_job(&statement)))
    }

    /// Returns the id that stands for the request now. See [`RequestState::successor`].
    pub async fn latest_id(&self, id: JobId) -> Result<JobId> {
        Ok(self.request_state(id).await?.successor.unwrap_or(id))
    }

    pub async fn request_state(&self, id: JobId) -> Result<RequestState> {
        if !self.has_format_13().await? {
            return Ok(RequestState::default());
        }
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

    /// Returns whether the cluster records claims, which it does once it has format version 13.
    pub(crate) async fn claim(&self, request: ClaimRequest) -> Result<bool> {
        if !self.has_format_13().await? {
            return Ok(false);
        }
        self.leader.call(&ClientRequest::Claim(request.into())).await.map(|_| true)
    }

    /// Keeps the other attempts at a request that have begun from committing. It fails if that is too late.
    pub async fn give_up_request(&self, id: JobId, own: &StatementTracker) -> Result<()> {
        let step = ClaimStep::GiveUp { launched: own.launched().filter(|_| !own.has_claimed()) };
        self.claim(ClaimRequest { id, attempt: own.attempt(), step }).await.map(drop)
    }

    /// Whether no attempt that has claimed the id can commit any more.
    pub async fn is_revoked(&self, id: JobId) -> Result<bool> {
        Ok(self.request_state(id).await?.claim == Some(ClaimState::Revoked))
    }
}
