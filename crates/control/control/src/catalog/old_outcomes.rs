//! How format 14 gave each request id one outcome, and how the formats up to it kept the outcomes of jobs with such ids.
//!
//! This decides what old log entries do, and serves a cluster until it is finalized, so it must never change. Format 15
//! moves all of it into [records](super::requests), because each of these queues forgot its part of a request by itself.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, Failure, FailureKind, JobId, Statement, StatementState};

use super::jobs::RememberedOutcome;
use super::{Catalog, Jobs};
use crate::protocol::Decision;

pub(super) const MAX_NAMED_OUTCOMES: usize = 8192;
const MAX_OLDER_WRITES: usize = 1024;

/// Both queues have their oldest entry first.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    pub(super) closed: VecDeque<JobId>,
    /// The attempts that may publish an export, or have. One whose client died stays, since it might only be paused. One
    /// that succeeded stays, since its statement's record is forgotten much sooner than its job.
    pub(super) exporting: VecDeque<(JobId, u64)>,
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

impl Jobs {
    /// If the end of this job would push out the outcome of an export, keeps the export's id.
    pub(super) fn keep_oldest_export(&mut self, ending: JobId, filter_size: ByteCount) {
        if self.named.len() == MAX_NAMED_OUTCOMES
            && self.open(ending).is_some_and(|open| open.job.fingerprint.is_some())
            && let Some(oldest) = self.named.front()
            && !self.is_write(oldest)
            && !self.without_export.contains(&oldest.id)
        {
            self.past_exports.add(oldest.id, filter_size);
        }
    }

    /// If the next outcome with a request id would push out that of a write, moves the write to safety.
    pub(super) fn keep_oldest_write(&mut self, filter_size: ByteCount) {
        if self.named.len() < MAX_NAMED_OUTCOMES
            || !self.named.front().is_some_and(|oldest| self.is_write(oldest))
        {
            return;
        }
        if self.older_writes.len() == MAX_OLDER_WRITES
            && let Some(oldest) = self.older_writes.pop_front()
        {
            self.past_writes.add(oldest.id, filter_size);
            self.forget(&oldest);
        }
        self.older_writes.extend(self.named.pop_front());
    }

    /// A retry finds a successor's write only through the ids before it.
    pub(super) fn is_write(&self, entry: &RememberedOutcome) -> bool {
        !entry.is_read && (entry.outcome.is_ok() || self.restarted.contains(&entry.id))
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
                self.old_close(id)?;
            }
            Decision::Cancel => self.old_cancel(id)?,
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

    fn old_close(&mut self, id: JobId) -> Result<(), Failure> {
        self.outcomes.check_not_exporting(id)?;
        self.claims.revoke_attempts(id)?;
        remember(&mut self.outcomes.closed, id);
        Ok(())
    }

    /// Leaves the id open if there is nothing to stop, as after a delivery.
    fn old_cancel(&mut self, id: JobId) -> Result<(), Failure> {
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
            self.old_close(id)?;
            let cancelled = Failure::new(FailureKind::Cancelled, "the statement was cancelled");
            self.statements.fail_request(id, &cancelled);
        }
        Ok(())
    }
}
