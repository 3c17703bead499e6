//! How formats 13 and 14 kept the request ids of statements that had begun, and that no job had yet.
//!
//! This decides what old log entries do, and serves a cluster until it is finalized, so it must never change. Format 15
//! moves all of it into [records](super::requests).
//!
//! An attempt that has begun may commit only while the claim lists it as live, so forgetting one revokes it. So does
//! [closing the id](super::old_outcomes). Version 13 could not close an id. Its clients revoked the attempts whose processes were
//! older than a failure.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, FailureKind, JobId, LeaderTime, Statement, StatementState};

use super::Catalog;
use super::old_outcomes::MAX_NAMED_OUTCOMES;
use crate::fingerprint::RequestText;
use crate::protocol::{ClaimRequest, ClaimState, ClaimStep, RequestFingerprint};

const MAX_ATTEMPTS: usize = 16;
const MAX_REVOCATIONS: usize = 1024;
/// Stands for the attempts that had begun to commit when the claim ran out of room. It never gives up.
const FORGOTTEN_ATTEMPTS: u64 = u64::MAX;

/// Both queues have their oldest entry first.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claims {
    pub(super) claims: VecDeque<Claim>,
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
pub(super) struct Claim {
    pub id: JobId,
    /// The input is left out, since a retry may read newer rows as long as nothing has been committed.
    pub text: RequestText,
    pub attempts: Vec<(u64, AttemptState)>,
    /// Whether a client has confirmed that the lake table has the change.
    pub is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum AttemptState {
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
        self.find(id).map_or(Ok(()), |claim| claim.text.check_same(request.text()))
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

    pub(super) fn pass(&mut self, id: JobId, successor: JobId) {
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
    /// Checks a job's submitter against the claim.
    pub(super) fn check_old_claim(&self, statement: &Statement) -> Result<(), Failure> {
        let has_begun =
            statement.has_claimed || self.claims.was_revoked_since(statement.id, statement.launched);
        self.claims.check_not_revoked(statement.id, statement.attempt, has_begun)
    }

    pub(super) fn old_claim(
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
