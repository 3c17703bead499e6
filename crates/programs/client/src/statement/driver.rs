//! The loop that takes a statement to its end, for every program that runs SQL.
//!
//! A statement starts again only if it is known not to have been applied: its error is a [`Failure`], and the client's
//! [`PublicationRecord`](crate::PublicationRecord) has no change that was sent. The failure's cause then says whether
//! another try can help.

use tidewater_control::protocol::{ClaimRequest, ClaimStep};
use tidewater_sql::{ExplainMode, IfExists, StatementKind};
use tidewater_types::{Cause, Failure, JobId, OutputDestination};

use super::{CheckedQuery, LastStep, QueryStep};
use crate::error::no_job;
use crate::request_claim::RequestClaim;
use crate::{Client, Error, JobOptions, PreparedJob, PublicationState, Result, StatementTracker};

/// The program for which a statement runs. It shows progress, knows when to cancel, and delivers the result.
#[expect(async_fn_in_trait, reason = "each caller knows whether its own futures are `Send`")]
pub trait Frontend {
    type Outcome;
    type Error: From<Error>;

    /// Returns `None` if the error leaves the outcome unknown.
    fn failure_in(error: &Self::Error) -> Option<&Failure>;

    fn tracker(&self) -> &StatementTracker;

    /// Runs work that the user may cancel, except while it waits for the outcome of a change that it has sent.
    async fn interruptible<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T, Self::Error>;

    /// Like [`Self::interruptible`], for work that is mostly planning.
    async fn planning<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T, Self::Error> {
        self.interruptible(work).await
    }

    /// Comes before the first step of each try. It returns an outcome if no step is needed.
    async fn begin(&mut self, query: &mut CheckedQuery) -> Result<Option<Self::Outcome>, Self::Error>;

    /// Returns the job's id once it has succeeded.
    async fn run_intermediate_job(
        &mut self,
        query: &CheckedQuery,
        job: PreparedJob,
    ) -> Result<JobId, Self::Error>;

    async fn finish(
        &mut self,
        query: &mut CheckedQuery,
        step: LastStep,
    ) -> Result<Self::Outcome, Self::Error>;

    /// Returns false if the program cannot start again, as when it has printed rows.
    async fn prepare_restart(&mut self, query: &CheckedQuery, failure: &Failure)
    -> Result<bool, Self::Error>;
}

impl CheckedQuery {
    /// Runs a statement that has been bound. The frontend must note a job's save in the client's record.
    pub async fn run<F: Frontend>(
        &mut self,
        client: &Client,
        options: &JobOptions,
        frontend: &mut F,
    ) -> Result<F::Outcome, F::Error> {
        loop {
            let error = match self.try_once(client, options, frontend).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            };
            let (Some(failure), PublicationState::NothingSent) =
                (F::failure_in(&error), client.record.state())
            else {
                return Err(error);
            };
            if failure.cause == Cause::Exists && self.target.is_some() && self.accepts_existing_table() {
                frontend.interruptible(client.confirm_save()).await?;
                let text = "Another client has just created the table, so nothing was saved.";
                return self.finish(LastStep::Done(text.into()), client, options, frontend).await;
            }
            if !self.can_restart_after(failure) || !frontend.prepare_restart(self, failure).await? {
                return Err(error);
            }
            if failure.cause == Cause::Conflict {
                frontend.tracker().set_lost_race();
            }
            self.identity.id = frontend.tracker().claim().unwrap_or(self.identity.id);
            frontend.planning(self.restart(client, failure)).await?;
        }
    }

    async fn try_once<F: Frontend>(
        &mut self,
        client: &Client,
        options: &JobOptions,
        frontend: &mut F,
    ) -> Result<F::Outcome, F::Error> {
        // A retry that only follows another attempt's swap may come to start again, so it must be known by then.
        if self.swapped_snapshot().is_some() && self.explain_mode() != ExplainMode::Plan {
            self.claim_request_id(client, options, frontend).await?;
        }
        if let Some(outcome) = frontend.begin(self).await? {
            return Ok(outcome);
        }
        if self.lake_path.is_some() {
            self.claim_request_id(client, options, frontend).await?;
            frontend.interruptible(self.give_way_in_lake(client, frontend.tracker())).await?;
        }
        let last = loop {
            let job = match frontend.planning(self.advance(client, options)).await? {
                QueryStep::IntermediateJob(job) => job.of_statement(frontend.tracker(), true),
                QueryStep::Last(last) => break last,
            };
            self.claim_request_id(client, options, frontend).await?;
            let id = frontend.run_intermediate_job(self, job).await?;
            if !self.identity.repeatable && self.lake_path.is_some() {
                // Without a request id, it is this job's record that orders the commit against a cancellation.
                self.claim = Some(client.claim_of(id, frontend.tracker()));
            }
            frontend.interruptible(self.add_result(client, id)).await?;
            // A cancellation must not come between a commit and its report.
            if let Some(text) = self.outcome_in_lake() {
                break LastStep::Done(text);
            }
        };
        self.finish(last, client, options, frontend).await
    }

    async fn finish<F: Frontend>(
        &mut self,
        last: LastStep,
        client: &Client,
        options: &JobOptions,
        frontend: &mut F,
    ) -> Result<F::Outcome, F::Error> {
        let has_sent_nothing =
            matches!(last, LastStep::Done(_)) && client.record.state() == PublicationState::NothingSent;
        let has_found_table = has_sent_nothing && self.accepts_existing_table();
        let has_inserted_nothing = matches!(self.kind(), StatementKind::Insert { .. })
            && matches!(&last, LastStep::Saved { manifest, .. } if manifest.rows() == 0);
        let keeps_rows = has_inserted_nothing || self.is_restated_alteration();
        frontend.tracker().set_affected_rows(self.changed_rows().or(keeps_rows.then_some(0)));
        if has_found_table || self.has_left_lake_rows() {
            frontend.tracker().set_done_before();
        }
        let is_recorded = has_sent_nothing
            && self.lake_path.is_some()
            && self.identity.repeatable
            && frontend.interruptible(self.record_nothing_to_do()).await?;
        if has_found_table && self.identity.repeatable && !is_recorded {
            frontend.interruptible(self.submit_empty_job(client, options, frontend.tracker())).await?;
        }
        frontend.finish(self, last).await
    }

    /// A statement that is one job needs no claim, since the cluster records the id with that job. An attempt claims only
    /// once, however often it starts again, since it could otherwise undo its revocation.
    async fn claim_request_id<F: Frontend>(
        &mut self,
        client: &Client,
        options: &JobOptions,
        frontend: &F,
    ) -> Result<(), F::Error> {
        if self.identity.repeatable && self.claim.is_none() {
            let saves_table = self.destination(options).table.is_some() || self.lake_path.is_some();
            let step = ClaimStep::Begin { request: self.fingerprint(options), saves_table, launched: None };
            let claim = ClaimRequest { id: self.identity.id, attempt: frontend.tracker().attempt(), step };
            frontend.interruptible(client.claim(claim)).await?;
            frontend.tracker().set_claimed();
            let claim = client.claim_of(self.identity.id, frontend.tracker());
            self.claim = Some(RequestClaim { step_of_format_14: ClaimStep::Commit, ..claim });
        }
        Ok(())
    }

    pub(super) fn accepts_existing_table(&self) -> bool {
        matches!(self.kind(), StatementKind::CreateTable { if_exists: IfExists::DoNothing, .. })
    }

    /// Gives a request that has nothing to do a job, since a retry might otherwise find something. The request has that
    /// job's outcome, and so has not succeeded while the job can be cancelled.
    async fn submit_empty_job(
        &self,
        client: &Client,
        options: &JobOptions,
        tracker: &StatementTracker,
    ) -> Result<()> {
        let sql = "SELECT 1 AS n LIMIT 0".into();
        let mut empty = Self::check(sql, self.environment.clone(), self.planner.renewed()).await?;
        empty.require_job();
        let destination = OutputDestination::new(None, options.destination.replicas);
        let step = empty.advance(client, &JobOptions { destination, overrides: Default::default() }).await?;
        let QueryStep::Last(LastStep::FinalJob(mut job)) = step else { unreachable!("the query is one job") };
        job.plan.sql.clone_from(&self.sql);
        job.fingerprint = self.fingerprint_to_record(options);
        job.of_statement(tracker, false)
            .submit(client, self.identity, |_| {}, std::future::pending())
            .await?;
        loop {
            let report = client.watch(self.identity.id).await?.ok_or_else(|| no_job(self.identity.id))?;
            if report.state.has_ended() {
                return report.error.map_or(Ok(()), |failure| Err(failure.into()));
            }
        }
    }
}
