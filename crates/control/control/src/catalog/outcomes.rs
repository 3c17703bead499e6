//! Gives each request id one outcome: it is either published, or closed for good.
//!
//! The catalog itself publishes a save. A client publishes an export or a change to a lake table, and asks first. So the
//! log orders every publication against every failure:
//!
//! | Step | Comes before | Is refused if |
//! |---|---|---|
//! | [`Decision::Export`], [`ClaimStep::Commit`], or the job with the id | A publication | The id is closed |
//! | [`Decision::Close`], [`Decision::Cancel`] | Saying that the request has failed | Another attempt may be publishing |
//!
//! A job that fails closes its id too, since its outcome never changes. No clock is involved, so it does not matter when
//! an attempt was started, how long it was paused, or which leader it reaches.
//!
//! [`ClaimStep::Commit`]: crate::protocol::ClaimStep::Commit

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, FailureKind, JobId, Statement, StatementState};

use super::Catalog;
use super::jobs::MAX_NAMED_OUTCOMES;
use crate::protocol::Decision;

/// Both queues have their oldest entry first.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    closed: VecDeque<JobId>,
    /// The attempts that may publish an export, or have. One whose client died stays, since it might only be paused. One
    /// that succeeded stays, since its statement's record is forgotten much sooner than its job.
    exporting: VecDeque<(JobId, u64)>,
}

impl Outcomes {
    pub fn is_closed(&self, id: JobId) -> bool {
        self.closed.contains(&id)
    }

    pub(super) fn check_open(&self, id: JobId) -> Result<(), Failure> {
        if self.is_closed(id) { Err(crate::protocol::closed_request()) } else { Ok(()) }
    }

    /// Whether this is the certain failure of an attempt that was exporting.
    pub fn ends_export(&self, told: &Statement) -> bool {
        matches!(told.state, StatementState::Failed(_))
            && self.exporting.iter().any(|it| it.1 == told.attempt)
    }

    pub(super) fn record(&mut self, told: &Statement) {
        if self.ends_export(told) {
            self.end_export(told.attempt);
        }
    }

    fn end_export(&mut self, attempt: u64) {
        self.exporting.retain(|it| it.1 != attempt);
    }

    fn check_not_exporting(&self, id: JobId) -> Result<(), Failure> {
        match self.exporting.iter().any(|it| it.0 == id) {
            true => Err(Failure::data("another attempt at this request has begun to publish")),
            false => Ok(()),
        }
    }
}

fn remember<T: PartialEq>(queue: &mut VecDeque<T>, entry: T) {
    if !queue.contains(&entry) {
        if queue.len() == MAX_NAMED_OUTCOMES {
            queue.pop_front();
        }
        queue.push_back(entry);
    }
}

impl Catalog {
    /// The exports from before format 14 may be publishing without having asked, so their ids can never be closed.
    pub(super) fn keep_earlier_exports_open(&mut self) {
        const UNKNOWN_ATTEMPT: u64 = u64::MAX;
        for statement in self.statements.iter().filter(|it| it.output.is_some()) {
            remember(
                &mut self.outcomes.exporting,
                (statement.claim.unwrap_or(statement.id), UNKNOWN_ATTEMPT),
            );
        }
    }

    pub(super) fn decide(&mut self, id: JobId, attempt: u64, decision: Decision) -> Result<(), Failure> {
        let id = self.jobs.successor(id).unwrap_or(id);
        match decision {
            Decision::Export => {
                self.outcomes.check_open(id)?;
                remember(&mut self.outcomes.exporting, (id, attempt));
            }
            Decision::Leave => self.leave(id, attempt)?,
            Decision::Close { has_result } => {
                self.leave(id, attempt)?;
                if self.jobs.is_open(id) {
                    return Err(Failure::data(format!(
                        "job {id} has the same request id and is still running"
                    )));
                } else if self.jobs.outcome(id) == Some(Ok(())) && !has_result {
                    return Err(Failure::data(format!("job {id} has the same request id and has succeeded")));
                }
                self.close(id)?;
            }
            Decision::Cancel => self.cancel(id)?,
        }
        Ok(())
    }

    /// Fails if the request has saved a table too long ago to be remembered, which the attempt must then say.
    fn leave(&mut self, id: JobId, attempt: u64) -> Result<(), Failure> {
        let is_known = self.claims.has(id) || self.jobs.knows(id) || self.outcomes.is_closed(id);
        self.outcomes.end_export(attempt);
        self.claims.leave(id, attempt);
        if is_known { Ok(()) } else { self.jobs.check_never_saved(id) }
    }

    fn close(&mut self, id: JobId) -> Result<(), Failure> {
        self.outcomes.check_not_exporting(id)?;
        self.claims.revoke_attempts(id)?;
        remember(&mut self.outcomes.closed, id);
        Ok(())
    }

    /// Leaves the id open if there is nothing to stop, as after a delivery.
    fn cancel(&mut self, id: JobId) -> Result<(), Failure> {
        if self.jobs.is_open(id) {
            // The job decides the outcome, but it must not start again.
            return self.claims.revoke_attempts(id);
        }
        let mut records = self.statements.of_request(id).peekable();
        let has_work_left = match self.jobs.outcome(id) {
            Some(Ok(())) => records.any(|it| {
                it.id == id
                    && it.table.is_none()
                    && it.output.is_some()
                    && it.state != StatementState::Succeeded
            }),
            Some(Err(_)) => false,
            None => {
                (self.claims.has(id) || records.peek().is_some_and(|it| it.claim.is_some()))
                    && records.all(|it| it.state != StatementState::Succeeded)
                    && self.jobs.check_never_saved(id).is_ok()
            }
        };
        drop(records);
        if has_work_left {
            self.close(id)?;
            let cancelled = Failure::new(FailureKind::Cancelled, "the statement was cancelled");
            self.statements.fail_request(id, &cancelled);
        }
        Ok(())
    }
}
