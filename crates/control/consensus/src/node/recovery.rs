//! Finding out what restarted workers may have forgotten.
//!
//! A survey asks everyone for their term, the end of their log, and the incarnations that they know of.
//!
//! A worker's [claim](crate::epoch) to have forgotten nothing is confirmed by a plain majority, itself
//! included, of workers that have forgotten nothing either.
//!
//! A worker with no claim needs a *recovery quorum*. Every majority that it was ever part of must have a truthful
//! member among those who answer, and none may still be forming. That takes either:
//!
//! - an answer from every worker, where an address that now holds an empty disk has answered; or
//! - answers from [`TOLERATED_STALE_DISKS`] more voters than it takes to meet every majority, all given after
//!   the worker's earlier votes and acknowledgements have expired (see [`QUORUM_TIMEOUT`]).
//!
//! The second rule is a majority and one more of an odd number of voters, and a majority of an even
//! number. So of three workers, one whose machine reboots while another is down cannot vote until that one
//! is back, even if with an empty disk, or until the operator vouches for it.
//!
//! One worker surveys for all who ask it: the leader if there is one, else whoever's turn it is to
//! stand. After a power cut that costs a few messages for each worker, not for each pair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use raft::StateRole;
use rand::Rng;
use tidewater_types::WorkerId;

use super::{QUORUM_TIMEOUT, RaftNode};
use crate::ClaimCheck;
use crate::epoch::{ContinuityClaim, RecoveryEpoch, CrashVector};
use crate::message::{Requester, RecoveryResponse, PeerMessage, RecoveryStatus, RecoveryQuery, RecoveryResult};
use crate::state::LogPosition;

/// How many of those who answer may have old disks, at the least. Each further answer adds one.
const TOLERATED_STALE_DISKS: usize = 1;
/// How long a survey waits for the last answers, and the least time between one worker's requests.
const ROUND_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it waits if it has too few.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
const MAX_REQUESTERS: usize = 4096;

#[derive(Default)]
pub(super) struct RecoveryCoordinator {
    /// Those who asked since the round began, and so must wait for the next.
    waiting: BTreeMap<WorkerId, Requester>,
    round: Option<RecoveryRound>,
    /// When this worker may next ask another.
    next_request_at: Duration,
}

struct RecoveryRound {
    id: u64,
    began: Duration,
    decide_at: Duration,
    /// Those who have had no verdict yet.
    requesters: BTreeMap<WorkerId, Requester>,
    /// What everyone was told to record for the askers that have no claim.
    new_epochs: BTreeMap<WorkerId, RecoveryEpoch>,
    /// With no report where the seat's address has lost its disk.
    answers: BTreeMap<WorkerId, Option<RecoveryResponse>>,
    /// Whether any of those who answered may have led since the round began.
    may_have_leader: bool,
}

impl RecoveryRound {
    fn responses(&self) -> impl Iterator<Item = (WorkerId, RecoveryResponse)> {
        self.answers.iter().filter_map(|(id, response)| Some((*id, (*response)?)))
    }

    fn responses_of(&self, voters: &BTreeSet<WorkerId>) -> impl Iterator<Item = RecoveryResponse> {
        voters.iter().filter_map(|id| *self.answers.get(id)?)
    }
}

impl RecoveryCoordinator {
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.round.as_ref().map(|round| round.decide_at)
    }
}

fn recovery_quorum(voters: &BTreeSet<WorkerId>) -> usize {
    (voters.len().div_ceil(2) + TOLERATED_STALE_DISKS).min(voters.len())
}

impl RaftNode {
    /// A worker with a floor asks too, if it keeps an election from being won: the floor may be an
    /// entry that was never committed, on a worker that has since died. Any later verdict is as good.
    pub(super) fn request_recovery(&mut self, coordinator: WorkerId) {
        if self.now >= self.recovery.next_request_at {
            self.recovery.next_request_at = self.now + ROUND_TIMEOUT / 2;
            self.send(coordinator, PeerMessage::RecoveryRequest(self.requester()));
        }
    }

    pub(super) fn handle_recovery_request(&mut self, from: WorkerId, requester: Requester) {
        if self.recovery.waiting.len() < MAX_REQUESTERS {
            self.recovery.waiting.insert(from, requester);
        }
        self.advance_recovery();
    }

    /// Takes this worker's turn, when it cannot stand for election.
    pub(super) fn coordinate_recovery(&mut self) {
        if self.recovery.round.is_none() && !self.membership.is_empty() {
            self.begin_round(true);
            self.advance_recovery();
        }
    }

    fn begin_round(&mut self, invite: bool) {
        let mut requesters = std::mem::take(&mut self.recovery.waiting);
        if !self.eligibility.allows_voting_for(self.last()) {
            requesters.insert(self.id(), self.requester());
        }
        let new_epochs = requesters
            .iter()
            .filter(|(_, requester)| requester.status == RecoveryStatus::Unknown)
            .map(|(&id, requester)| (id, self.crash_vector.propose(id, requester.incarnation, &self.membership)))
            .collect();
        let encoded = CrashVector::encode(&new_epochs);
        self.merge_crash_vector(&encoded);
        let query = RecoveryQuery {
            round: self.random.random(),
            commit: self.applied,
            invite,
            new_epochs: encoded,
            crash_vector_checksum: self.crash_vector.checksum(),
        };
        self.recovery.round = Some(RecoveryRound {
            id: query.round,
            began: self.now,
            decide_at: self.now + ROUND_TIMEOUT,
            requesters,
            new_epochs,
            answers: [(self.id(), Some(self.response()))].into(),
            may_have_leader: self.role() == StateRole::Leader,
        });
        let (membership, me) = (self.membership.clone(), self.id());
        for peer in membership.records().map(|record| record.member.id).filter(|peer| *peer != me) {
            self.send(peer, PeerMessage::RecoveryQuery(query.clone()));
        }
    }

    fn response(&self) -> RecoveryResponse {
        RecoveryResponse {
            term: self.term(),
            last: self.last(),
            membership_version: self.membership.version(),
            status: self.requester().status,
            following_for: (self.role() != StateRole::Leader).then(|| self.now - self.following_since),
        }
    }

    pub(super) fn handle_recovery_query(&mut self, coordinator: WorkerId, query: RecoveryQuery) {
        let RecoveryQuery { round, commit, invite, new_epochs, crash_vector_checksum } = query;
        // The longest log may belong to a worker that has yet to hear that its promotion was committed.
        if self.role() == StateRole::Follower && commit.term != 0 {
            self.raw_node.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.merge_crash_vector(&new_epochs);
        let knows_the_same = self.crash_vector.checksum() == crash_vector_checksum;
        let crash_vector = if knows_the_same { Bytes::new() } else { self.crash_vector.encoded().clone() };
        self.send_when_durable(coordinator, PeerMessage::RecoveryResponse { round, response: self.response(), crash_vector });
        if !self.has_leader() && !self.eligibility.allows_voting_for(self.last()) {
            self.postpone_campaign();
            if invite {
                self.request_recovery(coordinator);
            }
        }
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        from: WorkerId,
        id: u64,
        response: Option<RecoveryResponse>,
        crash_vector: &[u8],
    ) {
        if let Some(round) = self.recovery.round.as_mut().filter(|round| round.id == id)
            && self.membership.record(from).is_some()
        {
            round.answers.entry(from).or_insert(response);
            round.may_have_leader |= response.is_some_and(|it| it.following_for < Some(self.now - round.began));
            self.merge_crash_vector(crash_vector);
            self.advance_recovery();
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        // A record in an older round may have been forgotten by a worker that has recovered since.
        if let Some(mut round) = self.recovery.round.take().filter(|round| self.now < round.began + QUORUM_TIMEOUT) {
            let records = || self.membership.records().map(|record| record.member.id);
            let is_complete =
                round.answers.len() >= records().len() && records().all(|id| round.answers.contains_key(&id));
            if !is_complete && self.now < round.decide_at {
                self.recovery.round = Some(round);
            } else if !self.decide_round(&mut round, is_complete) && self.now < round.began + MAX_ROUND_DURATION {
                round.decide_at = self.now + ROUND_TIMEOUT;
                self.recovery.round = Some(round);
            }
        }
        if self.recovery.round.is_none() && !self.recovery.waiting.is_empty() && !self.membership.is_empty() {
            self.begin_round(false);
        }
    }

    /// Gives the verdicts that the answers allow. Returns whether the round is over.
    fn decide_round(&mut self, round: &mut RecoveryRound, is_complete: bool) -> bool {
        // Majorities may have formed among voters that this worker has not heard of.
        let best_informed = round.responses().max_by_key(|(_, response)| response.membership_version);
        if let Some((id, _)) =
            best_informed.filter(|(_, response)| response.membership_version > self.membership.version())
        {
            self.send(id, PeerMessage::Campaign);
            return true;
        }
        let has_recovery_quorum = is_complete
            || self.holds_for_every_voter_set(|voters| {
                round.responses_of(voters).count() >= recovery_quorum(voters)
            });
        let can_confirm = has_recovery_quorum || self.has_reliable_majority(round);
        let bounds = has_recovery_quorum.then(|| self.bounds(round));
        let mut has_served = false;
        for (id, requester) in std::mem::take(&mut round.requesters) {
            let epoch = round.new_epochs.get(&id).copied();
            let result = match (requester.status, bounds) {
                (RecoveryStatus::Claimed(claim), _) if self.is_claim_invalid(id, claim) => Some(RecoveryResult::ClaimRejected),
                (RecoveryStatus::Claimed(claim), _) => (can_confirm
                    && claim.membership_version <= self.membership.version())
                .then_some(RecoveryResult::ClaimConfirmed),
                // Somebody knew of a greater incarnation, which the next round's will exceed.
                _ if epoch.is_some_and(|it| it != self.crash_vector.latest(id)) => None,
                (_, Some((term, min_position, fallback_position))) if is_complete || requester.has_waited_out_votes => {
                    // A leader could still commit, with the asker's old acknowledgement, what few hold now.
                    let fallback_position = if requester.has_waited_out_votes || !round.may_have_leader { fallback_position } else { min_position };
                    Some(RecoveryResult::Bounds { term, min_position, fallback_position, epoch })
                }
                _ => None,
            };
            let Some(result) = result else {
                round.requesters.insert(id, requester);
                continue;
            };
            has_served |= result != RecoveryResult::ClaimRejected;
            let crash_vector = self.crash_vector.encoded().clone();
            match id == self.id() {
                true => self.handle_recovery_result(requester.incarnation, result, &[]),
                false => {
                    self.send_when_durable(id, PeerMessage::RecoveryResult { incarnation: requester.incarnation, result, crash_vector })
                }
            }
        }
        // With no leader, the longest log should stand as soon as nobody is left waiting.
        if has_served && !self.has_leader() && self.recovery.waiting.is_empty() {
            let longest =
                self.voter_responses(round).max_by_key(|(id, response)| (response.last, *id == self.id()));
            match longest {
                Some((id, _)) if id != self.id() => self.send(id, PeerMessage::Campaign),
                _ => self.handle_campaign_request(),
            }
        }
        has_recovery_quorum || round.requesters.is_empty()
    }

    /// A sole voter has nobody to check its disk but the workers that it may since have promoted.
    fn holds_for_every_voter_set(&self, condition: impl Fn(&BTreeSet<WorkerId>) -> bool) -> bool {
        self.membership.voter_sets().any(|voters| voters.len() > 1) && self.membership.voter_sets().all(condition)
    }

    /// Whether a majority has answered that remembers every incarnation that it has recorded.
    ///
    /// Workers with claims may vouch for each other. If the claims of some had lapsed, the first to lapse would
    /// be known to another of them.
    fn has_reliable_majority(&self, round: &RecoveryRound) -> bool {
        let is_reliable =
            |id: &&WorkerId| match round.answers.get(id).copied().flatten().map(|it| it.status) {
                Some(RecoveryStatus::Recovered) => true,
                Some(RecoveryStatus::Claimed(claim)) => !self.is_claim_invalid(**id, claim),
                Some(RecoveryStatus::Unknown) | None => false,
            };
        self.holds_for_every_voter_set(|voters| 2 * voters.iter().filter(is_reliable).count() > voters.len())
    }

    fn is_claim_invalid(&self, worker: WorkerId, claim: ContinuityClaim) -> bool {
        let is_superseded = self.crash_vector.latest(worker) > claim.epoch;
        let has_membership_changed = self.membership.version() > claim.membership_version;
        (is_superseded && self.config.is_check_enabled(ClaimCheck::LaterEpoch))
            || (has_membership_changed && self.config.is_check_enabled(ClaimCheck::ChangedMembership))
    }

    /// The greatest term, the longest log, and the longest log in the recovery quorum with the shortest ones.
    fn bounds(&self, round: &RecoveryRound) -> (u64, LogPosition, LogPosition) {
        let term = round.responses().map(|(_, response)| response.term).max().unwrap_or(0);
        let min_position = self.voter_responses(round).map(|(_, response)| response.last).max().unwrap_or_default();
        let fallback_position = |voters| {
            let mut ends: Vec<_> = round.responses_of(voters).map(|response| response.last).collect();
            ends.sort_unstable();
            ends.get(recovery_quorum(voters) - 1).copied().unwrap_or(min_position)
        };
        (term, min_position, self.membership.voter_sets().map(fallback_position).max().unwrap_or(min_position))
    }

    /// A log that could not stand for election must not be one that candidates have to match.
    fn voter_responses(&self, round: &RecoveryRound) -> impl Iterator<Item = (WorkerId, RecoveryResponse)> {
        round.responses().filter(|(id, _)| self.membership.voter_sets().any(|voters| voters.contains(id)))
    }
}
