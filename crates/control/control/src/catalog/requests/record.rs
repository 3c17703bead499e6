//! The record of one request, and the only moves that it can make.
//!
//! | From | To | When |
//! |---|---|---|
//! | Open | Publishing | An attempt has staged its write, and is allowed to publish it |
//! | Publishing | Open | Every attempt that was allowed to has said that it published nothing |
//! | Open, Publishing | Published | An attempt has published, has found the receipt, or had nothing to do |
//! | Open | Closed | Its last job has failed, or a command is about to say that the request has |
//!
//! An attempt that dies stays listed, because it may only be paused.

use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, JobId};

use crate::catalog::jobs::RememberedOutcome;
use crate::fingerprint::RequestText;
use crate::protocol::{CatalogVersion, RequestPhase, RequestRecord, closed_request};

const MAX_ATTEMPTS_PER_ROLE: usize = 16;
/// Stands for attempts whose numbers are not known. It never leaves.
pub(super) const UNKNOWN_ATTEMPT: u64 = u64::MAX;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub phase: RequestPhase,
    /// The input is left out, since a retry may read newer rows as long as no job has the id.
    pub text: Option<RequestText>,
    /// The ended jobs that have had the id, or one to which it has passed.
    pub jobs: Vec<RememberedOutcome>,
    /// Oldest first.
    attempts: Vec<(u64, Role)>,
    pub first_seen: Option<Box<FirstSeen>>,
    staged: Option<Box<[u8]>>,
    /// Whether an operator has given up waiting for its publication, so that it may age like a published one.
    pub is_dismissed: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FirstSeen {
    pub at: CatalogVersion,
    pub bytes: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Role {
    /// It works towards a commit or a job of its own, or would start again if the request's job lost a race.
    Running,
    Publishing,
    /// It may write the result to another output than the request's own, or has.
    Copying,
}

impl Record {
    pub fn shown(&self) -> RequestRecord {
        RequestRecord {
            phase: self.phase,
            first_seen: self.first_seen.as_ref().map(|it| it.bytes.to_vec().into()),
            staged: self.staged.as_ref().map(|it| it.to_vec().into()),
        }
    }

    /// Whether it must stay, however many others follow.
    pub fn is_held(&self) -> bool {
        self.phase == RequestPhase::Publishing && !self.is_dismissed
    }

    pub fn has_any(&self, role: Role) -> bool {
        self.attempts.iter().any(|it| it.1 == role)
    }

    pub fn has(&self, attempt: u64, role: Role) -> bool {
        self.attempts.contains(&(attempt, role))
    }

    /// Whether no attempt has left a trace that keeps another request from having the id.
    pub fn is_blank(&self) -> bool {
        self.phase == RequestPhase::Open && self.jobs.is_empty() && self.attempts.is_empty()
    }

    pub fn has_job(&self, id: JobId) -> bool {
        self.jobs.iter().any(|job| job.id == id)
    }

    /// Whether a repeat would write a table again. A request that no job has had is a change to a lake table.
    pub fn is_write(&self) -> bool {
        match self.jobs.is_empty() {
            true => matches!(self.phase, RequestPhase::Publishing | RequestPhase::Published),
            false => self.jobs.iter().any(|job| !job.is_read && job.outcome.is_ok()),
        }
    }

    pub fn check_not_closed(&self) -> Result<(), Failure> {
        if self.phase == RequestPhase::Closed { Err(closed_request()) } else { Ok(()) }
    }

    /// An attempt that is pushed out can no longer begin to publish. One that may have is never lost track of.
    pub fn add(&mut self, attempt: u64, role: Role) {
        if self.has(attempt, role) {
            return;
        }
        self.attempts.push((attempt, role));
        let is_counted = |it: &(u64, Role)| it.1 == role && it.0 != UNKNOWN_ATTEMPT;
        if self.attempts.iter().filter(|it| is_counted(it)).count() > MAX_ATTEMPTS_PER_ROLE
            && let Some(oldest) = self.attempts.iter().position(is_counted)
        {
            self.attempts.remove(oldest);
            if role != Role::Running {
                self.add(UNKNOWN_ATTEMPT, role);
            }
        }
    }

    pub fn stop_running_attempts(&mut self) {
        self.attempts.retain(|it| it.1 != Role::Running);
    }

    /// Lets the attempt publish what `staged` names, unless the request is bound to another write than that or `replaces`.
    pub fn allow(&mut self, attempt: u64, staged: &[u8], replaces: Option<&[u8]>) {
        let is_allowed = match self.phase {
            RequestPhase::Open => true,
            RequestPhase::Publishing => {
                [Some(staged), replaces].contains(&Some(self.staged.as_deref().unwrap_or_default()))
                    || self.attempts.iter().all(|&(other, role)| role != Role::Publishing || other == attempt)
            }
            RequestPhase::Published | RequestPhase::Closed => false,
        };
        if is_allowed {
            self.phase = RequestPhase::Publishing;
            self.staged = Some(staged.into());
            self.add(attempt, Role::Publishing);
        }
    }

    /// The attempt has published nothing, and never will.
    pub fn leave(&mut self, attempt: u64) {
        self.attempts.retain(|it| it.0 != attempt || it.0 == UNKNOWN_ATTEMPT);
        if self.phase == RequestPhase::Publishing && !self.has_any(Role::Publishing) {
            self.phase = RequestPhase::Open;
            self.staged = None;
        }
        if self.is_blank() {
            self.text = None;
        }
    }

    pub fn confirm(&mut self) -> Result<(), Failure> {
        self.check_not_closed().map(|()| self.end_as(RequestPhase::Published))
    }

    pub fn close(&mut self) -> Result<(), Failure> {
        match self.phase {
            RequestPhase::Published => Err(Failure::data("another attempt at this request has published")),
            phase if phase == RequestPhase::Publishing || self.has_any(Role::Copying) => {
                Err(Failure::data("another attempt at this request has begun to publish"))
            }
            _ => {
                self.end_as(RequestPhase::Closed);
                Ok(())
            }
        }
    }

    pub fn end_as(&mut self, phase: RequestPhase) {
        self.phase = phase;
        self.attempts = Vec::new();
        self.first_seen = None;
    }
}
