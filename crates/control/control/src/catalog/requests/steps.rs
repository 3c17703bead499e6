//! What the steps of clients, and the beginnings and ends of jobs, do to a request's record.
//!
//! | Step | Comes before | Is refused if |
//! |---|---|---|
//! | [`PublicationStep::Publish`], [`PublicationStep::Copy`], or the job with the id | A publication | The id is closed |
//! | [`PublicationStep::Confirm`] | Saying that a request has succeeded without one | The id is closed |
//! | [`Decision::Close`], [`Decision::Cancel`] | Saying that the request has failed | It is publishing or published |

use tidewater_types::format::FormatVersion;
use tidewater_types::{Failure, FailureKind, JobId, Statement, StatementState};

use super::MAX_PUBLISHING;
use super::record::{Record, Role};
use crate::catalog::jobs::RememberedOutcome;
use crate::catalog::{Catalog, Jobs, NewJob, refusal};
use crate::protocol::{
    CatalogVersion, ClaimRequest, ClaimState, ClaimStep, Decision, PublicationRequest, PublicationStep,
    RequestFingerprint, RequestPhase, RequestState, outdated_writer,
};

impl Jobs {
    /// Call this once a job is open. `attempt` is that of the client which has submitted it.
    pub(in crate::catalog) fn record_acceptance(&mut self, id: JobId, attempt: Option<u64>) {
        let Some(NewJob { fingerprint, destination, .. }) = self.open(id).map(|open| &open.job) else {
            return;
        };
        let may_restart = destination.may_restart;
        if let Some(text) = fingerprint.as_deref().map(RequestFingerprint::text) {
            self.note_first_id(id);
            self.change_record(id, |record| {
                record.text = Some(text);
                match attempt.filter(|_| may_restart) {
                    Some(attempt) => record.add(attempt, Role::Running),
                    None if may_restart => {}
                    None => record.stop_running_attempts(),
                }
            });
        }
    }

    /// A job that fails closes its id, unless that has passed to a successor.
    pub(in crate::catalog) fn record_end(&mut self, job: RememberedOutcome) {
        let is_last = self.successor(job.id).is_none();
        self.change_record(job.id, |record| {
            if is_last {
                record.stop_running_attempts();
            }
            if is_last && job.outcome.is_err() {
                // Nothing is published before its job has succeeded, so this is not refused.
                _ = record.close();
            }
            record.jobs.reserve_exact(1);
            record.jobs.push(job);
        });
    }

    pub(in crate::catalog) fn is_publishing(&self, id: JobId) -> bool {
        self.record(id).is_some_and(|record| record.phase == RequestPhase::Publishing)
    }

    pub(in crate::catalog) fn is_published(&self, id: JobId) -> bool {
        self.record(id).is_some_and(|record| record.phase == RequestPhase::Published)
    }

    pub(in crate::catalog) fn is_closed(&self, id: JobId) -> bool {
        self.record(id).is_some_and(|record| record.phase == RequestPhase::Closed)
    }

    pub(in crate::catalog) fn end_publication(&mut self, id: JobId) {
        if self.is_publishing(id) {
            self.change_record(id, |record| record.end_as(RequestPhase::Published));
        }
    }

    /// Whether an attempt is left that would start the request again.
    pub(in crate::catalog) fn has_running_attempt(&self, id: JobId) -> bool {
        self.record(id).is_some_and(|record| record.has_any(Role::Running))
    }

    /// Refuses a request that no job has had, if its id is closed or is another's.
    pub(in crate::catalog) fn check_record(
        &self,
        id: JobId,
        request: &RequestFingerprint,
    ) -> Result<(), Failure> {
        let Some(record) = self.record(id) else { return Ok(()) };
        record.check_not_closed()?;
        record.text.map_or(Ok(()), |text| text.check_same(request.text()))
    }

    /// A request that a client publishes without a job cannot get one, whose failure would close its id.
    pub(in crate::catalog) fn check_may_get_job(&self, id: JobId) -> Result<(), Failure> {
        match self.record(id).map(|record| record.phase) {
            None | Some(RequestPhase::Open) => Ok(()),
            Some(_) => Err(refusal("another attempt with the same request id has ended it, or is about to")),
        }
    }

    /// Whether [`Self::record_outcome`] would have an effect.
    pub fn awaits_outcome(&self, told: &Statement) -> bool {
        let Some(record) = self.record(told.claim.unwrap_or(told.id)) else { return false };
        let is_publisher = record.has(told.attempt, Role::Publishing);
        match told.state {
            // Only a request without a job has no result that an attempt could have copied elsewhere.
            StatementState::Succeeded => {
                is_publisher
                    || matches!(record.phase, RequestPhase::Open | RequestPhase::Publishing)
                        && told.output.is_some()
                        && told.claim.is_some_and(|id| !self.knows(id) && record.jobs.is_empty())
            }
            StatementState::Failed(_) => is_publisher || record.has(told.attempt, Role::Copying),
            _ => false,
        }
    }

    /// An attempt ends its publication with the report of its outcome, which saves a log entry.
    pub(in crate::catalog) fn record_outcome(&mut self, told: &Statement) {
        if self.awaits_outcome(told) {
            self.change_record(told.claim.unwrap_or(told.id), |record| match told.state {
                StatementState::Succeeded => record.confirm().expect("it is not closed"),
                _ => record.leave(told.attempt),
            });
        }
    }

    /// This is only the way out of a full catalog, so dismissing an ordinary alert does not let its record age.
    pub(in crate::catalog) fn dismiss_publication(&mut self, id: JobId) {
        if self.record(id).is_some_and(Record::is_held) && self.check_room_to_publish().is_err() {
            self.change_record(id, |record| record.is_dismissed = true);
        }
    }

    fn check_room_to_publish(&self) -> Result<(), Failure> {
        let mut held =
            self.requests.records.iter().filter(|(_, record)| record.is_held() && record.text.is_some());
        match held.nth(MAX_PUBLISHING - 1) {
            Some((id, _)) => Err(refusal(format!(
                "{MAX_PUBLISHING} requests have begun to publish and never ended, and the cluster has no room for more. \
                 Repeat one of them with its request id, or give it up with `tidewater job dismiss {id}`"
            ))),
            None => Ok(()),
        }
    }

    fn publication_step(&mut self, request: PublicationRequest, at: CatalogVersion) -> Result<(), Failure> {
        let PublicationRequest { id, attempt, has_request_id, step } = request;
        let id = self.latest_id(id);
        let has_result = self.outcome(id) == Some(Ok(()));
        let record = self.record(id);
        record.map_or(Ok(()), Record::check_not_closed)?;
        if let PublicationStep::See(bytes) = &step {
            // A record that began here would hide the filter from the request's next step.
            if record.is_some() || self.check_never_saved(id).is_ok() {
                self.note_first_seen(id, bytes, at);
            }
            return Ok(());
        }
        if record.is_none() && !self.knows(id) && !has_request_id && !self.may_be_old_export(id) {
            // Nobody can name a forgotten job without a request id any more, and so nobody can call it failed.
            return Ok(());
        }
        let phase = record.map_or(RequestPhase::Open, |record| record.phase);
        let is_listed = record.is_some_and(|record| record.has(attempt, Role::Running));
        let may_go_on = match step {
            _ if self.knows(id) => has_result,
            PublicationStep::Publish { .. } => is_listed || phase != RequestPhase::Open,
            PublicationStep::Copy => false,
            PublicationStep::See(_) | PublicationStep::Confirm => true,
        };
        if !may_go_on {
            let message =
                "the cluster no longer lists this attempt at the request, so it has published nothing";
            return Err(Failure::new(FailureKind::Faults, message));
        }
        if matches!(step, PublicationStep::Publish { .. })
            && phase == RequestPhase::Open
            && !self.lacks_request_id(id)
        {
            self.check_room_to_publish()?;
        }
        self.change_record(id, |record| {
            match step {
                PublicationStep::See(_) => {}
                PublicationStep::Publish { staged, replaces } => {
                    record.allow(attempt, &staged, replaces.as_deref())
                }
                PublicationStep::Copy => record.add(attempt, Role::Copying),
                PublicationStep::Confirm => record.confirm()?,
            }
            Ok(())
        })
    }

    /// Fails if the request has written a table too long ago to be remembered, which the attempt must then say.
    fn leave(&mut self, id: JobId, attempt: u64) -> Result<(), Failure> {
        match self.record(id) {
            Some(_) => self.change_record(id, |record| record.leave(attempt)),
            None if self.knows(id) => {}
            None => self.check_never_saved(id)?,
        }
        Ok(())
    }
}

impl Catalog {
    pub fn request_state(&self, id: JobId) -> RequestState {
        let first_id = self.jobs.first_id(id);
        let record = self.jobs.record(id);
        let claim = record.filter(|it| !it.has_job(id)).and_then(|record| match record.phase {
            RequestPhase::Open => record.has_any(Role::Running).then_some(ClaimState::Open),
            RequestPhase::Publishing => Some(ClaimState::Open),
            RequestPhase::Published => Some(ClaimState::Committed),
            RequestPhase::Closed => None,
        });
        RequestState {
            claim: claim.or(self.claims.state(id)),
            may_be_old_export: self.jobs.may_be_old_export(first_id),
            successor: self.jobs.successor(id),
            first_try: self.jobs.first_try(id),
            answered_at: None,
            is_closed: record.is_some_and(|it| it.phase == RequestPhase::Closed)
                || self.outcomes.is_closed(id),
            first_id: (first_id != id).then_some(first_id),
            record: record.map(Record::shown),
        }
    }

    /// Returns the request's state after the step, which tells an attempt whether it may publish.
    pub(in crate::catalog) fn publication_step(
        &mut self,
        request: PublicationRequest,
    ) -> Result<RequestState, Failure> {
        let id = request.id;
        self.jobs.publication_step(request, self.version).map(|()| self.request_state(id))
    }

    pub(in crate::catalog) fn claim(&mut self, request: ClaimRequest) -> Result<(), Failure> {
        let ClaimRequest { id, attempt, step } = request;
        let latest = self.jobs.latest_id(id);
        match step {
            ClaimStep::Begin { request, saves_table, .. } => self.begin(id, attempt, &request, saves_table),
            ClaimStep::Decide(Decision::Leave) => self.jobs.leave(latest, attempt),
            ClaimStep::Decide(Decision::Close { has_result }) => self.close(latest, attempt, has_result),
            ClaimStep::Decide(Decision::Cancel) => self.cancel(latest),
            ClaimStep::Commit
            | ClaimStep::Decide(Decision::Export)
            | ClaimStep::GiveUp { .. }
            | ClaimStep::Cancel => Err(outdated_writer()),
        }
    }

    fn begin(
        &mut self,
        id: JobId,
        attempt: u64,
        request: &RequestFingerprint,
        saves_table: bool,
    ) -> Result<(), Failure> {
        if self.check_retry(id, Some(request))? {
            // It follows another attempt's job, and starts again if that loses a race.
            if self.jobs.open(id).is_some_and(|open| open.job.destination.may_restart) {
                self.jobs.change_record(id, |record| record.add(attempt, Role::Running));
            }
            return Ok(());
        }
        if saves_table && self.jobs.record(id).is_none() {
            self.jobs.check_never_saved(id)?;
        }
        self.jobs.change_record(id, |record| {
            record.text = Some(request.text());
            if record.phase != RequestPhase::Published {
                record.add(attempt, Role::Running);
            }
        });
        Ok(())
    }

    fn close(&mut self, id: JobId, attempt: u64, has_result: bool) -> Result<(), Failure> {
        self.jobs.leave(id, attempt)?;
        if self.jobs.is_open(id) {
            return Err(Failure::data(format!("job {id} has the same request id and is still running")));
        } else if self.jobs.outcome(id) == Some(Ok(())) && !has_result {
            return Err(Failure::data(format!("job {id} has the same request id and has succeeded")));
        }
        self.jobs.change_record(id, Record::close).map(|()| self.statements.settle_request(id))
    }

    /// A statement without a request id is cancelled through the record of its latest job, and then gets no further one.
    pub(in crate::catalog) fn check_not_cancelled(&self, told: &Statement) -> Result<(), Failure> {
        let latest = self.statements.find(told.id).filter(|it| it.claim.is_none()).map(Statement::listed_id);
        match latest.and_then(|job| self.jobs.record(job)) {
            Some(record) if record.phase == RequestPhase::Closed => Err(cancelled()),
            _ => Ok(()),
        }
    }

    /// Leaves the id as it is if there is nothing to stop, as after a delivery.
    fn cancel(&mut self, id: JobId) -> Result<(), Failure> {
        let record = self.jobs.record(id);
        if self.jobs.is_open(id) {
            // The job decides the outcome, but it must not start again.
            if record.is_some() {
                self.jobs.change_record(id, Record::stop_running_attempts);
            }
            return Ok(());
        }
        let has_work_left = match self.jobs.outcome(id) {
            Some(Ok(())) => match self.statements.find(id) {
                Some(it) if it.id == id => {
                    it.table.is_none() && it.output.is_some() && it.state != StatementState::Succeeded
                }
                Some(it) => {
                    it.claim.is_none()
                        && it.listed_id() == id
                        && (it.table.is_some() || it.output.is_some())
                        && it.client_format >= FormatVersion::V15
                        && matches!(it.state, StatementState::InClient | StatementState::Unknown(_))
                }
                None => self.jobs.awaits_export(id),
            },
            Some(Err(_)) => false,
            None => {
                let statements = || self.statements.of_request(id);
                (record.is_some() || statements().any(|it| it.claim.is_some()))
                    && statements().all(|it| it.state != StatementState::Succeeded)
                    && (record.is_some() || self.jobs.check_never_saved(id).is_ok())
            }
        };
        if has_work_left {
            self.jobs.change_record(id, Record::close)?;
            let statement = self.statements.find(id).filter(|it| it.claim.is_none()).map_or(id, |it| it.id);
            self.statements.fail_request(statement, &cancelled());
        }
        Ok(())
    }
}

fn cancelled() -> Failure {
    Failure::new(FailureKind::Cancelled, "the statement was cancelled")
}
