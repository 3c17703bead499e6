//! Recovery queries, which find out what restarted workers may have forgotten.
//!
//! The protocol follows the recovery protocol of Viewstamped Replication (Liskov and Cowling, 2012, section
//! 4.3). A coordinator asks every worker for its term, the end of its log, and its crash vector.
//!
//! A worker's [claim](crate::epoch) to have forgotten nothing is confirmed by a plain majority of workers
//! that have forgotten nothing either, including itself.
//!
//! A worker with no claim needs a *recovery quorum*. Every majority that the worker was ever part of must
//! have a member among the responders that remembers it, and no such majority may still be forming. That
//! takes either:
//!
//! - a response from every worker, where an address that now has an empty disk counts as a response; or
//! - responses from [`TOLERATED_STALE_DISKS`] more voters than it takes to intersect every majority, all sent
//!   after the worker's earlier votes and acknowledgements have expired (see [`QUORUM_TIMEOUT`]).
//!
//! The second rule means a majority plus one of an odd number of voters, and a majority of an even number. So
//! in a cluster of three, a worker that reboots while another is down cannot vote until that one returns (an
//! empty disk will do), or until the operator passes `--trust-disk`.
//!
//! One coordinator serves all requesters. It is the leader if there is one, and otherwise the worker whose
//! election timer fires first. So recovery from a power cut costs a few messages per worker, not per pair of
//! workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use raft::StateRole;
use rand::Rng;
use tidewater_types::WorkerId;

use super::{QUORUM_TIMEOUT, RaftNode};
use crate::ClaimCheck;
use crate::epoch::{ContinuityClaim, CrashVector, RecoveryEpoch};
use crate::message::{
    PeerMessage, RecoveryQuery, RecoveryResponse, RecoveryResult, RecoveryStatus, Requester,
};
use crate::state::LogPosition;

/// How many responders may themselves have old disks. Each response beyond the quorum tolerates one more.
const TOLERATED_STALE_DISKS: usize = 1;
/// How long a round waits for all responses before it decides with those that it has.
const ROUND_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a round stays open if it has too few responses.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
const MAX_REQUESTERS: usize = 4096;

#[derive(Default)]
pub(super) struct RecoveryCoordinator {
    /// The requests that arrived after the current round began, and so must wait for the next.
    waiting: BTreeMap<WorkerId, Requester>,
    round: Option<RecoveryRound>,
    /// When this worker may next send a recovery request.
    next_request_at: Duration,
}

struct RecoveryRound {
    id: u64,
    began: Duration,
    decide_at: Duration,
    /// The requesters that have no result yet.
    requesters: BTreeMap<WorkerId, Requester>,
    /// The epochs that every responder was told to record, for the requesters that have no claim.
    new_epochs: BTreeMap<WorkerId, RecoveryEpoch>,
    /// The responses. One is `None` if the member's address answered that the member is no longer there.
    answers: BTreeMap<WorkerId, Option<RecoveryResponse>>,
    /// Whether any responder may have been the leader since the round began.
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
    /// A recovered worker also asks if its `min_position` blocks an election. That position may be an
    /// uncommitted entry on a worker that has since died, and any later result is just as safe.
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

    /// Runs a round in place of a campaign, when this worker's election timer fires and it may not campaign.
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
            .map(|(&id, requester)| {
                (id, self.crash_vector.propose(id, requester.incarnation, &self.membership))
            })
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
        // The longest log may belong to a learner that does not know yet that its promotion was committed.
        if self.role() == StateRole::Follower && commit.term != 0 {
            self.raw_node.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.merge_crash_vector(&new_epochs);
        let knows_the_same = self.crash_vector.checksum() == crash_vector_checksum;
        let crash_vector = if knows_the_same { Bytes::new() } else { self.crash_vector.encoded().clone() };
        self.send_when_durable(
            coordinator,
            PeerMessage::RecoveryResponse { round, response: self.response(), crash_vector },
        );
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
            round.may_have_leader |=
                response.is_some_and(|it| it.following_for < Some(self.now - round.began));
            self.merge_crash_vector(crash_vector);
            self.advance_recovery();
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        // A round expires, because a responder may since have restarted, recovered, and lost the epochs that
        // it recorded.
        if let Some(mut round) =
            self.recovery.round.take().filter(|round| self.now < round.began + QUORUM_TIMEOUT)
        {
            let records = || self.membership.records().map(|record| record.member.id);
            let is_complete =
                round.answers.len() >= records().len() && records().all(|id| round.answers.contains_key(&id));
            if !is_complete && self.now < round.decide_at {
                self.recovery.round = Some(round);
            } else if !self.decide_round(&mut round, is_complete)
                && self.now < round.began + MAX_ROUND_DURATION
            {
                round.decide_at = self.now + ROUND_TIMEOUT;
                self.recovery.round = Some(round);
            }
        }
        if self.recovery.round.is_none() && !self.recovery.waiting.is_empty() && !self.membership.is_empty() {
            self.begin_round(false);
        }
    }

    /// Sends the results that the responses allow. Returns whether the round is over.
    fn decide_round(&mut self, round: &mut RecoveryRound, is_complete: bool) -> bool {
        // If a responder has a newer membership, majorities may have formed among voters that this worker
        // does not know.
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
                (RecoveryStatus::Claimed(claim), _) if self.is_claim_invalid(id, claim) => {
                    Some(RecoveryResult::ClaimRejected)
                }
                (RecoveryStatus::Claimed(claim), _) => (can_confirm
                    && claim.membership_version <= self.membership.version())
                .then_some(RecoveryResult::ClaimConfirmed),
                // A responder knew of a greater epoch. The next round proposes one that exceeds it.
                _ if epoch.is_some_and(|it| it != self.crash_vector.latest(id)) => None,
                (_, Some((term, min_position, fallback_position)))
                    if is_complete || requester.has_waited_out_votes =>
                {
                    // A leader could still use the requester's old acknowledgement to commit an entry that
                    // few hold now.
                    let fallback_position = if requester.has_waited_out_votes || !round.may_have_leader {
                        fallback_position
                    } else {
                        min_position
                    };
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
                false => self.send_when_durable(
                    id,
                    PeerMessage::RecoveryResult { incarnation: requester.incarnation, result, crash_vector },
                ),
            }
        }
        // If there is no leader, the worker with the longest log should campaign once no requester is
        // waiting.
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

    /// This is false for a sole voter. It needs every member's response, because it may have promoted some of
    /// them.
    fn holds_for_every_voter_set(&self, condition: impl Fn(&BTreeSet<WorkerId>) -> bool) -> bool {
        self.membership.voter_sets().any(|voters| voters.len() > 1)
            && self.membership.voter_sets().all(condition)
    }

    /// Whether a majority has responded in which each worker remembers every epoch that it has recorded.
    ///
    /// Workers with claims may confirm each other. If some of those claims were invalid, another of these
    /// workers would know of the first one that became so.
    fn has_reliable_majority(&self, round: &RecoveryRound) -> bool {
        let is_reliable = |id: &&WorkerId| match round.answers.get(id).copied().flatten().map(|it| it.status)
        {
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

    /// Returns the greatest term, the longest log, and the longest log of the recovery quorum with the
    /// shortest logs.
    fn bounds(&self, round: &RecoveryRound) -> (u64, LogPosition, LogPosition) {
        let term = round.responses().map(|(_, response)| response.term).max().unwrap_or(0);
        let min_position =
            self.voter_responses(round).map(|(_, response)| response.last).max().unwrap_or_default();
        let fallback_position = |voters| {
            let mut ends: Vec<_> = round.responses_of(voters).map(|response| response.last).collect();
            ends.sort_unstable();
            ends.get(recovery_quorum(voters) - 1).copied().unwrap_or(min_position)
        };
        (
            term,
            min_position,
            self.membership.voter_sets().map(fallback_position).max().unwrap_or(min_position),
        )
    }

    /// Learners are left out, because they cannot campaign and so candidates must not be required to match
    /// their logs.
    fn voter_responses(&self, round: &RecoveryRound) -> impl Iterator<Item = (WorkerId, RecoveryResponse)> {
        round.responses().filter(|(id, _)| self.membership.voter_sets().any(|voters| voters.contains(id)))
    }
}
