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
//! - a response from every worker. A member whose disk an operator has declared lost counts as having responded, as long
//!   as a majority of the voters still have theirs; or
//! - responses from [`TOLERATED_STALE_DISKS`] more voters than it takes to intersect every majority, all sent
//!   after the worker's earlier votes and acknowledgements have expired (see [`QUORUM_TIMEOUT`]).
//!
//! The second rule means a majority plus one of an odd number of voters, and a majority of an even number. So
//! in a cluster of three, a worker that reboots while another is down cannot vote until that one returns, or until the
//! operator passes `--trust-disk` or `--replace-lost-disk`.
//!
//! A sole member is its own recovery quorum, because a cluster of one never grows. Release 0.2 did grow such clusters, so a
//! log in its format waits for the cluster to call, or for `--trust-disk`.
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
use tidewater_types::format::FormatVersion;

use super::announcement::EpochAnnouncement;
use super::context::{QUORUM_TIMEOUT, RaftContext};
use super::election::ElectionTimer;
use super::eligibility::VotingEligibility;
use super::raft_internals::RaftInternals;
use crate::ClaimCheck;
use crate::epoch::{CrashVector, RecoveryEpoch};
use crate::membership::{IncarnationId, Membership};
use crate::message::{
    MessageBody, PeerMessage, RecoveryQuery, RecoveryResponse, RecoveryResult, RecoveryStatus, Requester,
};
use crate::state::{ContinuityClaim, LogPosition};

/// How many responders may themselves have old disks. Each response beyond the quorum tolerates one more.
const TOLERATED_STALE_DISKS: usize = 1;
/// How long a round waits for all responses before it decides with those that it has.
const ROUND_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a round stays open if it has too few responses.
pub(super) const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
const MAX_REQUESTERS: usize = 4096;

/// A worker's three roles in recovery: requester, responder and coordinator.
pub(super) struct Recovery {
    pub eligibility: VotingEligibility,
    pub crash_vector: CrashVector,
    /// When this process started, or last stopped leading.
    pub following_since: Duration,
    announcement: Option<EpochAnnouncement>,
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
    /// Whether a sole member coordinates its own recovery, from a log that release 0.2 may have added members to.
    may_be_sole_copy: bool,
}

/// What a round's responses show, which is the same for all its requesters.
struct RoundFindings {
    /// Whether every member has responded.
    is_complete: bool,
    can_confirm_claims: bool,
    /// It is `None` without a recovery quorum.
    bounds: Option<(u64, LogPosition, LogPosition)>,
}

impl Recovery {
    pub fn new(eligibility: VotingEligibility, crash_vector: CrashVector, now: Duration) -> Self {
        Self {
            eligibility,
            crash_vector,
            following_since: now,
            announcement: None,
            waiting: BTreeMap::new(),
            round: None,
            next_request_at: Duration::ZERO,
        }
    }

    /// Lets this worker vote on the operator's word. It begins a new epoch, because this disk may be a copy of one whose
    /// restart marker is still valid on another machine.
    pub fn trust_disk(&mut self, cx: &mut RaftContext) {
        let epoch = self.crash_vector.propose(cx.id(), cx.incarnation(), &cx.membership).trusted();
        self.merge_crash_vector(cx, &CrashVector::encode(&[(cx.id(), epoch)].into()));
        self.eligibility = VotingEligibility::recovered(epoch);
    }

    /// Call this at every start, because an earlier process may not have reached every member.
    pub fn announce_trusted_epoch(&mut self, cx: &mut RaftContext) {
        if self.crash_vector.latest(cx.id()).follows_trust() && !cx.is_sole_member() {
            self.announcement = Some(EpochAnnouncement::new(cx));
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let repeat_at = self.announcement.iter().map(|announcement| announcement.repeat_at);
        self.round.iter().map(|round| round.decide_at).chain(repeat_at).min()
    }

    /// Applies the result of this worker's own request.
    pub fn handle_result(
        &mut self,
        cx: &mut RaftContext,
        incarnation: IncarnationId,
        result: RecoveryResult,
        crash_vector: &[u8],
    ) {
        if incarnation == cx.incarnation() {
            // An old disk has also lost the epochs that it recorded for other workers.
            self.merge_crash_vector(cx, crash_vector);
            self.eligibility.apply_result(cx, result);
        }
    }

    /// A recovered worker also asks if its `min_position` blocks an election. That position may be an
    /// uncommitted entry on a worker that has since died, and any later result is just as safe.
    pub fn request(&mut self, cx: &mut RaftContext, coordinator: WorkerId) {
        if cx.now >= self.next_request_at {
            self.next_request_at = cx.now + ROUND_TIMEOUT / 2;
            let requester = self.eligibility.requester(cx);
            cx.send(coordinator, PeerMessage::RecoveryRequest(requester));
        }
    }

    pub fn handle_request(
        &mut self,
        cx: &mut RaftContext,
        election: &mut ElectionTimer,
        from: WorkerId,
        requester: Requester,
    ) {
        if self.waiting.len() < MAX_REQUESTERS {
            self.waiting.insert(from, requester);
        }
        self.advance(cx, election);
    }

    /// Runs a round in place of a campaign, when this worker's election timer fires and it may not campaign.
    pub fn coordinate(&mut self, cx: &mut RaftContext, election: &mut ElectionTimer) {
        if self.round.is_none() && !cx.membership.is_empty() {
            self.begin_round(cx, true);
            self.advance(cx, election);
        }
    }

    fn begin_round(&mut self, cx: &mut RaftContext, invite: bool) {
        let mut requesters = std::mem::take(&mut self.waiting);
        if !self.eligibility.allows_voting_for(cx.last()) {
            requesters.insert(cx.id(), self.eligibility.requester(cx));
        }
        let new_epochs: BTreeMap<_, _> = requesters
            .iter()
            .filter(|(_, requester)| requester.status == RecoveryStatus::Unknown)
            .map(|(&id, requester)| {
                (id, self.crash_vector.propose(id, requester.incarnation, &cx.membership))
            })
            .collect();
        let encoded = CrashVector::encode(&new_epochs);
        self.merge_crash_vector(cx, &encoded);
        let query = RecoveryQuery {
            round: cx.random.random(),
            commit: cx.applied,
            invite,
            new_epochs: encoded,
            crash_vector_checksum: self.crash_vector.checksum(),
        };
        let has_no_claim = |own: &Requester| !matches!(own.status, RecoveryStatus::Claimed(_));
        let may_be_sole_copy = cx.is_sole_member()
            && cx.membership.cluster_version() <= FormatVersion::V11
            && requesters.get(&cx.id()).is_some_and(has_no_claim);
        self.round = Some(RecoveryRound {
            may_be_sole_copy,
            id: query.round,
            began: cx.now,
            decide_at: cx.now + ROUND_TIMEOUT,
            requesters,
            new_epochs,
            answers: [(cx.id(), Some(self.response(cx)))].into(),
            may_have_leader: cx.role() == StateRole::Leader,
        });
        let membership = cx.membership.clone();
        let me = cx.id();
        for peer in membership.records().map(|record| record.member.id).filter(|peer| *peer != me) {
            cx.send(peer, PeerMessage::RecoveryQuery(query.clone()));
        }
    }

    fn response(&self, cx: &RaftContext) -> RecoveryResponse {
        RecoveryResponse {
            term: cx.term(),
            last: cx.last(),
            membership_version: cx.membership.version(),
            status: self.eligibility.requester(cx).status,
            following_for: (cx.role() != StateRole::Leader).then(|| cx.now - self.following_since),
        }
    }

    pub fn handle_query(
        &mut self,
        cx: &mut RaftContext,
        election: &mut ElectionTimer,
        coordinator: WorkerId,
        query: RecoveryQuery,
    ) {
        let RecoveryQuery { round, commit, invite, new_epochs, crash_vector_checksum } = query;
        // The longest log may belong to a learner that does not know yet that its promotion was committed.
        if cx.role() == StateRole::Follower {
            cx.raw_node.commit_to(commit);
        }
        self.merge_crash_vector(cx, &new_epochs);
        let knows_the_same = self.crash_vector.checksum() == crash_vector_checksum;
        let crash_vector = if knows_the_same { Bytes::new() } else { self.crash_vector.encoded().clone() };
        let response = self.response(cx);
        cx.send_when_durable(coordinator, PeerMessage::RecoveryResponse { round, response, crash_vector });
        if !cx.has_leader() && !self.eligibility.allows_voting_for(cx.last()) {
            election.postpone_campaign(cx);
            if invite {
                self.request(cx, coordinator);
            }
        }
    }

    pub fn handle_response(
        &mut self,
        cx: &mut RaftContext,
        election: &mut ElectionTimer,
        from: WorkerId,
        id: u64,
        response: Option<RecoveryResponse>,
        crash_vector: &[u8],
    ) {
        if let (Some(announcement), Some(_)) = (&mut self.announcement, response) {
            announcement.handle_response(from, id);
        }
        if let Some(round) = self.round.as_mut().filter(|round| round.id == id)
            && cx.membership.record(from).is_some()
        {
            round.answers.entry(from).or_insert(response);
            round.may_have_leader |= response.is_some_and(|it| it.following_for < Some(cx.now - round.began));
            self.merge_crash_vector(cx, crash_vector);
            self.advance(cx, election);
        }
    }

    pub fn advance(&mut self, cx: &mut RaftContext, election: &mut ElectionTimer) {
        if let Some(announcement) = &mut self.announcement {
            announcement.handle_timeout(cx, &self.crash_vector);
        }
        // A round expires, because a responder may since have restarted, recovered, and lost the epochs that
        // it recorded.
        if let Some(mut round) = self.round.take().filter(|round| cx.now < round.began + QUORUM_TIMEOUT) {
            let records = || cx.membership.records().map(|record| record.member.id);
            let is_complete = round.answers.len() >= records().len()
                && records().all(|id| round.answers.contains_key(&id))
                && !round.may_be_sole_copy;
            if !is_complete && cx.now < round.decide_at {
                self.round = Some(round);
            } else if !self.decide_round(cx, election, &mut round, is_complete)
                && cx.now < round.began + MAX_ROUND_DURATION
            {
                round.decide_at = cx.now + ROUND_TIMEOUT;
                self.round = Some(round);
            }
        }
        if self.round.is_none() && !self.waiting.is_empty() && !cx.membership.is_empty() {
            self.begin_round(cx, false);
        }
    }

    /// Sends the results that the responses allow. Returns whether the round is over.
    fn decide_round(
        &mut self,
        cx: &mut RaftContext,
        election: &mut ElectionTimer,
        round: &mut RecoveryRound,
        is_complete: bool,
    ) -> bool {
        // If a responder has a newer membership, majorities may have formed among voters that this worker
        // does not know.
        let best_informed = round.responses().max_by_key(|(_, response)| response.membership_version);
        if let Some((id, _)) =
            best_informed.filter(|(_, response)| response.membership_version > cx.membership.version())
        {
            cx.send(id, PeerMessage::Campaign);
            return true;
        }
        // If most voters are gone, either nobody can be elected, or the cluster has moved on to a membership that no
        // responder knows. In the second case, the responses bound nothing.
        let is_complete = is_complete && round.has_majority(&cx.membership);
        let has_recovery_quorum = is_complete || round.has_recovery_quorum(&cx.membership);
        let findings = RoundFindings {
            is_complete,
            can_confirm_claims: has_recovery_quorum || round.has_reliable_majority(cx, &self.crash_vector),
            bounds: has_recovery_quorum.then(|| round.bounds(&cx.membership)),
        };
        let mut has_served = false;
        for (id, requester) in std::mem::take(&mut round.requesters) {
            let result = round.result_for(cx, &self.crash_vector, &findings, id, requester);
            let Some(result) = result else {
                round.requesters.insert(id, requester);
                continue;
            };
            has_served |= result != RecoveryResult::ClaimRejected;
            let incarnation = requester.incarnation;
            if id == cx.id() {
                self.handle_result(cx, incarnation, result, &[]);
            } else {
                let crash_vector = self.crash_vector.encoded().clone();
                cx.send_when_durable(id, PeerMessage::RecoveryResult { incarnation, result, crash_vector });
            }
        }
        // If there is no leader, the worker with the longest log should campaign once no requester is
        // waiting.
        if has_served && !cx.has_leader() && self.waiting.is_empty() {
            let longest = round
                .voter_responses(&cx.membership)
                .max_by_key(|(id, response)| (response.last, *id == cx.id()));
            match longest {
                Some((id, _)) if id != cx.id() => cx.send(id, PeerMessage::Campaign),
                _ => election.handle_campaign_request(cx),
            }
        }
        has_recovery_quorum || round.requesters.is_empty()
    }

    fn merge_crash_vector(&mut self, cx: &mut RaftContext, encoded: &[u8]) {
        if self.crash_vector.merge(encoded, &cx.membership) {
            cx.write_queue.record_crash_vector(cx.now);
        }
    }
}

impl RecoveryRound {
    fn responses(&self) -> impl Iterator<Item = (WorkerId, RecoveryResponse)> {
        self.answers.iter().filter_map(|(id, response)| Some((*id, (*response)?)))
    }

    fn responses_of(&self, voters: &BTreeSet<WorkerId>) -> impl Iterator<Item = RecoveryResponse> {
        voters.iter().filter_map(|id| *self.answers.get(id)?)
    }

    /// Returns the result for one requester, or `None` if it must wait for more responses or another round.
    fn result_for(
        &self,
        cx: &RaftContext,
        crash_vector: &CrashVector,
        findings: &RoundFindings,
        id: WorkerId,
        requester: Requester,
    ) -> Option<RecoveryResult> {
        if let RecoveryStatus::Claimed(claim) = requester.status {
            if is_claim_invalid(cx, crash_vector, id, claim) {
                return Some(RecoveryResult::ClaimRejected);
            }
            let is_confirmed =
                findings.can_confirm_claims && claim.membership_version <= cx.membership.version();
            return is_confirmed.then_some(RecoveryResult::ClaimConfirmed);
        }
        let epoch = self.new_epochs.get(&id).copied();
        // A responder knew of a greater epoch. The next round proposes one that exceeds it.
        if epoch.is_some_and(|epoch| epoch != crash_vector.latest(id)) {
            return None;
        }
        let (term, min_position, fallback_position) =
            findings.bounds.filter(|_| findings.is_complete || requester.has_waited_out_votes)?;
        // A leader could still use the requester's old acknowledgement to commit an entry that few hold now.
        let may_fall_back = requester.has_waited_out_votes || !self.may_have_leader;
        let fallback_position = if may_fall_back { fallback_position } else { min_position };
        Some(RecoveryResult::Bounds { term, min_position, fallback_position, epoch })
    }

    fn has_majority(&self, membership: &Membership) -> bool {
        membership.voter_sets().all(|voters| 2 * self.responses_of(voters).count() > voters.len())
    }

    fn has_recovery_quorum(&self, membership: &Membership) -> bool {
        holds_for_every_voter_set(membership, |voters| {
            self.responses_of(voters).count() >= recovery_quorum(voters)
        })
    }

    /// Whether a majority has responded in which each worker remembers every epoch that it has recorded.
    ///
    /// Workers with claims may confirm each other. If some of those claims were invalid, another of these
    /// workers would know of the first one that became so.
    fn has_reliable_majority(&self, cx: &RaftContext, crash_vector: &CrashVector) -> bool {
        let is_reliable = |id: &&WorkerId| match self.answers.get(id).copied().flatten().map(|it| it.status) {
            Some(RecoveryStatus::Recovered) => true,
            Some(RecoveryStatus::Claimed(claim)) => !is_claim_invalid(cx, crash_vector, **id, claim),
            Some(RecoveryStatus::Unknown) | None => false,
        };
        holds_for_every_voter_set(&cx.membership, |voters| {
            2 * voters.iter().filter(is_reliable).count() > voters.len()
        })
    }

    /// Returns the greatest term, the longest log, and the longest log of the recovery quorum with the
    /// shortest logs.
    fn bounds(&self, membership: &Membership) -> (u64, LogPosition, LogPosition) {
        let term = self.responses().map(|(_, response)| response.term).max().unwrap_or(0);
        let min_position =
            self.voter_responses(membership).map(|(_, response)| response.last).max().unwrap_or_default();
        let fallback_position = |voters| {
            let mut ends: Vec<_> = self.responses_of(voters).map(|response| response.last).collect();
            ends.sort_unstable();
            ends.get(recovery_quorum(voters) - 1).copied().unwrap_or(min_position)
        };
        (term, min_position, membership.voter_sets().map(fallback_position).max().unwrap_or(min_position))
    }

    /// Learners are left out, because they cannot campaign and so candidates must not be required to match
    /// their logs.
    fn voter_responses(&self, membership: &Membership) -> impl Iterator<Item = (WorkerId, RecoveryResponse)> {
        self.responses().filter(|(id, _)| membership.voter_sets().any(|voters| voters.contains(id)))
    }
}

/// Answers a query that was meant for another member, which had this worker's address.
///
/// The answer counts as that member's, and says that its log is gone. It is withheld if the member may have moved
/// elsewhere with its log. It is also withheld from a coordinator that lacks this worker's membership, because
/// majorities may have formed among voters that the coordinator does not know, such as this worker. That coordinator
/// recovers through a leader, or through a round of a better informed worker.
pub(super) fn handle_query_for_other(
    cx: &mut RaftContext,
    reply_to: String,
    id: WorkerId,
    query: &RecoveryQuery,
) {
    let has_same_membership = query.commit.index >= cx.membership.version();
    let is_displaced = id <= cx.membership.last_id() && cx.membership.member(id).is_none();
    if cx.membership.is_empty() || (has_same_membership && is_displaced) {
        cx.send_to(reply_to, MessageBody::NotAMember { round: query.round, id });
    }
}

fn recovery_quorum(voters: &BTreeSet<WorkerId>) -> usize {
    (voters.len().div_ceil(2) + TOLERATED_STALE_DISKS).min(voters.len())
}

/// This is false for a sole voter. It needs every member's response, because it may have promoted some of
/// them.
fn holds_for_every_voter_set(
    membership: &Membership,
    condition: impl Fn(&BTreeSet<WorkerId>) -> bool,
) -> bool {
    membership.voter_sets().any(|voters| voters.len() > 1) && membership.voter_sets().all(condition)
}

fn is_claim_invalid(
    cx: &RaftContext,
    crash_vector: &CrashVector,
    worker: WorkerId,
    claim: ContinuityClaim,
) -> bool {
    let is_superseded = crash_vector.latest(worker) > claim.epoch;
    let has_membership_changed = cx.membership.version() > claim.membership_version;
    (is_superseded && cx.config.is_check_enabled(ClaimCheck::LaterEpoch))
        || (has_membership_changed && cx.config.is_check_enabled(ClaimCheck::ChangedMembership))
}
