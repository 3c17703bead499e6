//! The client's steps that give a request id one outcome, and what it shows of a request whose id no job has.
//!
//! Each attempt is a statement, which is soon evicted and speaks only for that attempt. The request's record speaks for all
//! attempts, and lasts as long as its id. A request has failed only if its id is closed, or its job has failed.

use bytes::Bytes;
use tidewater_control::protocol::{
    ClaimRequest, ClaimState, ClaimStep, ClientReply, ClientRequest, Decision, PublicationStep, RequestPhase,
    RequestRecord, RequestState, closed_request,
};
use tidewater_types::{JobId, JobState, Statement, StatementOutcome, StatementReport, StatementState};

use crate::error::{Error, Result, no_job, unexpected_reply};
use crate::request_claim::RequestClaim;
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
        let RequestState { claim: claim_state, is_closed, record: request, .. } =
            self.request_state(claim).await?;
        let is_published = request.is_some_and(|it| it.phase == RequestPhase::Published);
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
            _ if is_published || claim_state == Some(ClaimState::Committed) => StatementState::Succeeded,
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
            // An attempt that has ended before its first job is listed under an id of its own, but shown under the request's.
            None if self.find_job(id).await?.is_none() => {
                let mut listed =
                    self.overview().await?.jobs.into_iter().filter_map(|job| job.metadata.statement);
                let attempt =
                    listed.find(|it| it.claim == Some(id) && matches!(it.state, StatementState::Unknown(_)));
                return Ok(attempt.map(|it| Box::new(Statement { id, jobs: Vec::new(), ..*it })));
            }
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
        let claim = record.map_or(id, |it| it.claim.unwrap_or(it.listed_id()));
        match self.decide(claim, 0, Decision::Cancel).await {
            Err(Error::Failed(_)) => return Ok(None),
            revoked => revoked?,
        };
        // From here on, no attempt that had begun can move the request to another id.
        let (id, claim) = (self.latest_id(id).await?, self.latest_id(claim).await?);
        if !self.is_closed(claim).await? {
            return Ok(None);
        }
        let jobs = self.statement(id).await?.map(|it| it.jobs).unwrap_or_default();
        for job in self.jobs().await?.iter().filter(|job| !job.state.has_ended() && jobs.contains(&job.id)) {
            self.leader.call(&ClientRequest::Cancel(job.id)).await?;
        }
        self.statement_report(id).await.map(Some)
    }

    /// Returns the job that the statement of this one has come to, or to which its request id has passed.
    pub async fn latest_job(&self, id: JobId) -> Result<JobId> {
        let statement = self.statement(id).await?.filter(|it| !it.has_ended());
        self.latest_id(statement.map_or(id, |it| it.listed_id())).await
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

    async fn decide(&self, id: JobId, attempt: u64, decision: Decision) -> Result<()> {
        self.claim(ClaimRequest { id, attempt, step: ClaimStep::Decide(decision) }).await
    }

    /// The claim of an attempt that exports the result of job `id`.
    pub(crate) fn claim_of(&self, id: JobId, own: &StatementTracker) -> RequestClaim {
        RequestClaim {
            leader: self.leader.clone(),
            id,
            attempt: own.attempt(),
            has_request_id: own.claim().is_some(),
            step_of_format_14: ClaimStep::Decide(Decision::Export),
        }
    }

    /// Makes this client's next export ask the record of job `id` before it publishes.
    pub fn require_claim_for_export(&self, id: JobId, own: &StatementTracker) {
        self.record.require(self.claim_of(id, own));
    }

    /// Does so for a client that only follows the job, and so has not given its request id, if it has one.
    pub async fn require_claim_for_followed_export(&self, id: JobId, own: &StatementTracker) -> Result<()> {
        let has_request_id = self.statement(id).await?.is_some_and(|it| it.claim.is_some());
        self.record.require(RequestClaim { has_request_id, ..self.claim_of(id, own) });
        Ok(())
    }

    /// See [`RequestState::record`].
    pub async fn request_record(&self, id: JobId) -> Result<Option<RequestRecord>> {
        Ok(self.request_state(id).await?.record)
    }

    /// Offers a value for [`RequestRecord::first_seen`], and returns the one that the record has from now on.
    pub async fn record_first_seen(
        &self,
        id: JobId,
        own: &StatementTracker,
        seen: Vec<u8>,
    ) -> Result<Option<Bytes>> {
        let record = self.claim_of(id, own).ask(PublicationStep::See(seen.into())).await?;
        Ok(record.and_then(|it| it.first_seen))
    }

    /// Spares an export the work that its claim would refuse at the end.
    pub async fn check_open(&self, id: JobId) -> Result<()> {
        if self.request_state(id).await?.is_closed { Err(closed_request().into()) } else { Ok(()) }
    }

    /// See [`Decision::Leave`].
    pub async fn leave_request(&self, id: JobId, own: &StatementTracker) -> Result<()> {
        self.decide(id, own.attempt(), Decision::Leave).await
    }

    /// See [`Decision::Close`].
    pub async fn close_request(&self, id: JobId, own: &StatementTracker, has_result: bool) -> Result<()> {
        self.decide(id, own.attempt(), Decision::Close { has_result }).await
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
