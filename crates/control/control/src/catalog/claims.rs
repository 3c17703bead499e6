//! The request ids of statements that have begun, and that no job has yet.
//!
//! A change runs several jobs, of which only the last has the request's id. A change to a lake table has no such job at
//! all. So each attempt claims the id first, and no different request can use it from then on.
//!
//! **An attempt that has begun may commit only while the claim lists it as live,** so forgetting one revokes it. So does
//! [closing the id](super::outcomes), which also stops the attempts that have not begun. Version 13 cannot close an id. Its
//! clients revoke the attempts whose processes are older than a failure, and those steps remain for them and for old logs.
//!
//! A job's outcome never changes. So if the last job loses a race at its commit, or an input file is touched, the claim
//! passes to a *successor* id, under which the request starts again. Outputs still know the request by its first id.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, FailureKind, JobId, LeaderTime, Statement, StatementState};

use super::Catalog;
use super::jobs::MAX_NAMED_OUTCOMES;
use crate::fingerprint::RequestText;
use crate::protocol::{ClaimRequest, ClaimState, ClaimStep, RequestFingerprint, RequestState};

const MAX_ATTEMPTS: usize = 16;
const MAX_REVOCATIONS: usize = 1024;
/// Stands for the attempts that had begun to commit when the claim ran out of room. It never gives up.
const FORGOTTEN_ATTEMPTS: u64 = u64::MAX;

/// Both queues have their oldest entry first.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claims {
    claims: VecDeque<Claim>,
    /// When each id was last given up or cancelled. This outlasts the claim, and needs none.
    revocations: VecDeque<Revocation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Revocation {
    id: JobId,
    at: LeaderTime,
    /// Whether it came from an attempt that the previous revocation had kept from beginning. Two such in a row are refused,
    /// or overlapping retries could fail each other for ever.
    is_secondary: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    id: JobId,
    /// The input is left out, since a retry may read newer rows as long as nothing has been committed.
    text: RequestText,
    attempts: Vec<(u64, AttemptState)>,
    /// Whether a client has confirmed that the lake table has the change.
    is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum AttemptState {
    Running,
    Revoked,
    /// It may have sent a commit to a lake table, and so can no longer be stopped.
    Committing,
}

impl Claims {
    fn find(&self, id: JobId) -> Option<&Claim> {
        self.claims.iter().rfind(|claim| claim.id == id)
    }

    fn find_mut(&mut self, id: JobId) -> Option<&mut Claim> {
        self.claims.iter_mut().rfind(|claim| claim.id == id)
    }

    pub fn has(&self, id: JobId) -> bool {
        self.find(id).is_some()
    }

    /// Fails if a different request has claimed the id.
    pub(super) fn check_request(&self, id: JobId, request: &RequestFingerprint) -> Result<(), Failure> {
        match self.find(id).and_then(|claim| claim.text.difference_to(request.text())) {
            Some(difference) => Err(Failure::invalid(format!(
                "the request id already belongs to a statement that {difference}. That statement may have changed its \
                 table, or may yet. Use a new request id only if this request should run in addition to it"
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn state(&self, id: JobId) -> Option<ClaimState> {
        let claim = self.find(id)?;
        Some(if claim.is_committed {
            ClaimState::Committed
        } else if claim.attempts.iter().all(|&(_, state)| state == AttemptState::Revoked) {
            ClaimState::Revoked
        } else {
            ClaimState::Open
        })
    }

    pub(super) fn was_revoked_since(&self, id: JobId, launched: Option<LeaderTime>) -> bool {
        launched.is_some_and(|launched| self.revocations.iter().any(|it| it.id == id && launched < it.at))
    }

    pub(super) fn check_not_revoked(&self, id: JobId, attempt: u64, has_begun: bool) -> Result<(), Failure> {
        let listed = self.find(id).and_then(|claim| claim.attempts.iter().find(|it| it.0 == attempt));
        if listed.map_or(has_begun, |&(_, state)| state == AttemptState::Revoked) {
            let message = "another attempt with this request id has reported a failure meanwhile or taken this one's place, or the request was cancelled, so this one changed nothing";
            return Err(Failure::new(FailureKind::Cancelled, message));
        }
        Ok(())
    }

    /// Keeps a success for longer than the statement's own record stays.
    pub(super) fn record(&mut self, statement: &Statement) {
        if statement.state == StatementState::Succeeded
            && statement.output.is_some()
            && let Some(claim) = statement.claim.and_then(|id| self.find_mut(id))
        {
            claim.is_committed = true;
        }
    }

    fn pass(&mut self, id: JobId, successor: JobId) {
        if let Some(claim) = self.find_mut(id) {
            claim.id = successor;
        }
    }

    pub(super) fn remove(&mut self, id: JobId) {
        self.claims.retain(|claim| claim.id != id);
    }

    pub(super) fn begin(&mut self, id: JobId, attempt: u64, text: RequestText) {
        if !self.has(id) {
            if self.claims.len() == MAX_NAMED_OUTCOMES {
                self.claims.pop_front();
            }
            self.claims.push_back(Claim { id, text, attempts: Vec::new(), is_committed: false });
        }
        self.advance(id, attempt, AttemptState::Running);
    }

    /// No attempt goes back to running, since a request may arrive late.
    fn advance(&mut self, id: JobId, attempt: u64, state: AttemptState) {
        let Some(Claim { attempts, .. }) = self.find_mut(id) else { return };
        match attempts.iter_mut().find(|(known, _)| *known == attempt) {
            Some((_, known @ AttemptState::Running)) => *known = state,
            Some(_) => {}
            None => attempts.push((attempt, state)),
        }
        if attempts.len() > MAX_ATTEMPTS {
            let oldest = |wanted| attempts[..MAX_ATTEMPTS].iter().position(|&(_, state)| state == wanted);
            match oldest(AttemptState::Revoked).or(oldest(AttemptState::Running)) {
                Some(oldest) => _ = attempts.remove(oldest),
                None => _ = attempts.splice(..2, [(FORGOTTEN_ATTEMPTS, AttemptState::Committing)]),
            }
        }
    }

    /// The id is free for another request again if no attempt is left.
    pub(super) fn leave(&mut self, id: JobId, attempt: u64) {
        if let Some(claim) = self.find_mut(id) {
            claim.attempts.retain(|&(known, _)| known != attempt);
            if claim.attempts.is_empty() && !claim.is_committed {
                self.remove(id);
            }
        }
    }

    pub(super) fn revoke_attempts(&mut self, id: JobId) -> Result<(), Failure> {
        if let Some(Claim { attempts, is_committed, .. }) = self.find_mut(id) {
            if *is_committed || attempts.iter().any(|&(_, state)| state == AttemptState::Committing) {
                return Err(Failure::data("another attempt with the same request id has begun to commit"));
            }
            attempts.iter_mut().for_each(|(_, state)| *state = AttemptState::Revoked);
        }
        Ok(())
    }

    fn revoke(&mut self, revocation @ Revocation { id, .. }: Revocation) -> Result<(), Failure> {
        self.revoke_attempts(id)?;
        self.revocations.retain(|it| it.id != id);
        if self.revocations.len() == MAX_REVOCATIONS {
            self.revocations.pop_front();
        }
        self.revocations.push_back(revocation);
        Ok(())
    }

    /// The id is free again if no other attempt is left.
    fn give_up(
        &mut self,
        attempt: u64,
        revocation @ Revocation { id, .. }: Revocation,
    ) -> Result<(), Failure> {
        if revocation.is_secondary && self.revocations.iter().any(|it| it.id == id && it.is_secondary) {
            return Err(Failure::data("a later attempt with the same request id may be starting"));
        }
        let Some(Claim { attempts, .. }) = self.find_mut(id) else { return self.revoke(revocation) };
        attempts.retain(|&(known, _)| known != attempt);
        let was_last = attempts.is_empty();
        self.revoke(revocation)?;
        if was_last {
            self.remove(id);
        }
        Ok(())
    }
}

impl Catalog {
    pub fn request_state(&self, id: JobId) -> RequestState {
        let first_id = self.jobs.first_id(id);
        RequestState {
            claim: self.claims.state(id),
            may_be_old_export: self.jobs.may_be_old_export(first_id),
            successor: self.jobs.successor(id),
            first_try: self.jobs.first_try(id),
            answered_at: None,
            is_closed: self.outcomes.is_closed(id),
            first_id: (first_id != id).then_some(first_id),
        }
    }

    /// Lets the request of a job that is about to fail start again, unless it has no attempt left.
    pub(super) fn pass_to_successor(&mut self, id: JobId) {
        if self.claims.state(id) == Some(ClaimState::Open) {
            let successor = self.jobs.pass_request_id(id);
            self.claims.pass(id, successor);
            self.statements.pass(id, successor, &mut self.jobs);
        }
    }

    pub(super) fn claim(
        &mut self,
        ClaimRequest { id, attempt, step }: ClaimRequest,
        at: LeaderTime,
    ) -> Result<(), Failure> {
        match step {
            ClaimStep::Begin { request, saves_table, launched } => {
                if !self.check_retry(id, Some(&request))? {
                    if saves_table {
                        self.jobs.check_never_saved(id)?;
                    }
                    self.claims.check_not_revoked(
                        id,
                        attempt,
                        self.claims.was_revoked_since(id, launched),
                    )?;
                    self.claims.begin(id, attempt, request.text());
                } else {
                    // It follows another attempt's job, and starts again if that loses a race.
                    self.claims.advance(id, attempt, AttemptState::Running);
                }
                Ok(())
            }
            ClaimStep::Decide(decision) => self.decide(id, attempt, decision),
            ClaimStep::Commit => {
                self.outcomes.check_open(id)?;
                self.claims.check_not_revoked(id, attempt, true)?;
                self.claims.advance(id, attempt, AttemptState::Committing);
                Ok(())
            }
            ClaimStep::GiveUp { .. }
                if self.jobs.is_open(id)
                    || self.jobs.outcome(id) == Some(Ok(()))
                    || self.jobs.successor(id).is_some() =>
            {
                Err(Failure::data(format!("job {id} has the same request id")))
            }
            ClaimStep::GiveUp { launched } => {
                if !self.claims.has(id) && !self.jobs.knows(id) {
                    self.jobs.check_never_saved(id)?;
                }
                let is_secondary = self.claims.was_revoked_since(id, launched);
                self.claims.give_up(attempt, Revocation { id, at, is_secondary })
            }
            ClaimStep::Cancel => {
                let id = self.jobs.successor(id).unwrap_or(id);
                self.claims.revoke(Revocation { id, at, is_secondary: false })
            }
        }
    }
}
