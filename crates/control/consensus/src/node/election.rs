//! Election timers, which decide when this worker campaigns.
//!
//! A candidate sends a message to every worker, so in a large cluster only one should campaign at a time.
//! Each worker waits for a random part of a window that grows with the cluster. The first campaign then
//! starts about as soon among a thousand workers as among three, whichever workers have died.
//!
//! If only a bare majority is alive, only the longest log can win, and that worker's own timer may be minutes
//! away. So a pre-candidate that is not winning asks a worker that rejected it to campaign.
//!
//! While jobs are open, the leader sends heartbeats twice as often, and followers use half the timeout. A
//! follower does so only if recent heartbeats were on time, and an election needs a majority of such
//! followers. So an overloaded leader or network gets the full [`ELECTION_TIMEOUT`] again.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use tidewater_types::WorkerId;

use super::{ELECTION_TIMEOUT, QUORUM_TIMEOUT, RaftNode};
use crate::message::PeerMessage;
use crate::state::LogPosition;

/// The election timeout while jobs are open and heartbeats are on time.
const BUSY_TIMEOUT: Duration = Duration::from_secs(1);
/// After a gap this long between heartbeats, [`BUSY_TIMEOUT`] is not used for [`CAUTION_PERIOD`].
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
const CAUTION_PERIOD: Duration = Duration::from_secs(30);
const WINDOW_PER_WORKER: Duration = Duration::from_millis(200);
/// An extra delay, so that the timeouts of workers that received the last heartbeat slightly later expire
/// too.
const ELECTION_MARGIN: Duration = Duration::from_millis(100);
/// How long a candidate is given to win. It doubles with each term that has no leader, because votes wait for
/// disks that may be slow.
const BASE_CANDIDATE_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a rejected pre-candidate waits to win anyway, before it asks the rejecter to campaign.
const REJECTION_DELAY: Duration = Duration::from_millis(150);

pub(super) struct Election {
    campaign_at: Duration,
    /// When a message from a leader last arrived.
    leader_heard_at: Duration,
    leader_term: u64,
    last_leader: Option<WorkerId>,
    /// After the leader has been silent for this long, this worker votes to replace it.
    timeout: Duration,
    cautious_until: Duration,
    /// The term in which this worker is a candidate, and when it became one.
    candidacy: Option<(u64, Duration)>,
    rejecter: Option<(WorkerId, Duration)>,
}

impl Election {
    pub fn new(term: u64) -> Self {
        Self {
            campaign_at: Duration::ZERO,
            leader_heard_at: Duration::ZERO,
            leader_term: term,
            last_leader: None,
            timeout: ELECTION_TIMEOUT,
            cautious_until: Duration::ZERO,
            candidacy: None,
            rejecter: None,
        }
    }
}

impl RaftNode {
    pub(super) fn election_deadline(&self) -> Duration {
        let lease = self.has_leader().then_some(self.election.leader_heard_at + ELECTION_TIMEOUT);
        let rejection = self.election.rejecter.map(|(_, at)| at);
        lease.into_iter().chain(rejection).fold(self.election.campaign_at, Duration::min)
    }

    pub(super) fn has_leader(&self) -> bool {
        self.raw_node.raft.leader_id != INVALID_ID
    }

    pub(super) fn expire_election(&mut self) {
        if self.role() == StateRole::Follower && self.now >= self.election.leader_heard_at + ELECTION_TIMEOUT
        {
            self.raw_node.raft.leader_id = INVALID_ID;
        }
        if self.election.candidacy.is_some_and(|(_, since)| self.now >= since + QUORUM_TIMEOUT) {
            self.step_down();
        }
    }

    pub(super) fn sync_candidacy(&mut self) {
        if self.role() != StateRole::Candidate {
            self.election.candidacy = None;
        } else if self.election.candidacy.is_none_or(|(term, _)| term != self.term()) {
            self.election.candidacy = Some((self.term(), self.now));
            self.election.rejecter = None;
            self.postpone_campaign();
        }
    }

    pub(super) fn record_leader_contact(&mut self) {
        if self.election.last_leader.is_some() && self.now >= self.election.leader_heard_at + LATE_HEARTBEAT {
            self.election.cautious_until = self.now + CAUTION_PERIOD;
        }
        self.election.last_leader = self.has_leader().then_some(WorkerId(self.raw_node.raft.leader_id));
        self.election.leader_heard_at = self.now;
        self.election.leader_term = self.term();
        self.election.rejecter = None;
        let uses_busy_timeout = self.is_busy && self.now >= self.election.cautious_until;
        self.election.timeout = if uses_busy_timeout { BUSY_TIMEOUT } else { ELECTION_TIMEOUT };
        self.campaign_after(self.election.timeout + ELECTION_MARGIN);
    }

    /// Returns the last leader other than this worker, if it has been silent for the election timeout.
    pub fn silent_leader(&self) -> Option<WorkerId> {
        self.election
            .last_leader
            .filter(|_| self.now >= self.election.leader_heard_at + self.election.timeout)
    }

    /// After granting a vote, this worker postpones its own campaign so that the candidate has time to win.
    pub(super) fn record_vote(&mut self, answer: &Message) {
        let is_vote = [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse];
        if is_vote.contains(&answer.msg_type) && !answer.reject {
            self.postpone_campaign();
        }
    }

    pub(super) fn record_rejection(&mut self, rejecter: WorkerId) {
        if self.role() == StateRole::PreCandidate {
            self.election.rejecter.get_or_insert((rejecter, self.now + REJECTION_DELAY));
        }
    }

    /// Returns whether this vote request may be passed to Raft.
    pub(super) fn consider_candidate(&mut self, request: &Message) -> bool {
        // A follower keeps a silent leader until a candidate appears, because that leader may still receive
        // from it.
        if self.role() == StateRole::Follower && self.silent_leader().is_some() {
            self.raw_node.raft.leader_id = INVALID_ID;
        }
        let admitted =
            self.eligibility.allows_voting_for(LogPosition { term: request.log_term, index: request.index });
        if !admitted && !self.has_leader() {
            self.request_recovery(WorkerId(request.from));
        }
        admitted
    }

    /// `raft-rs` requires a new leader's whole log to be durable. A worker with a stalled disk could not lead
    /// anyway.
    pub(super) fn may_campaign(&self) -> bool {
        self.raw_node.raft.promotable()
            && self.write_queue.is_idle()
            && self.eligibility.allows_voting_for(self.last())
    }

    pub(super) fn handle_campaign_request(&mut self) {
        if !self.has_leader() && self.role() != StateRole::Candidate {
            self.election.campaign_at = self.now;
        }
    }

    pub(super) fn campaign_if_due(&mut self) {
        if let Some((rejecter, _)) = self.election.rejecter.take_if(|(_, at)| *at <= self.now) {
            self.send(rejecter, PeerMessage::Campaign);
        }
        if self.role() == StateRole::Leader || self.now < self.election.campaign_at {
            return;
        }
        if !self.write_queue.is_idle() {
            self.election.campaign_at = self.now
                + Duration::from_millis(10)
                    .max(self.write_queue.oldest_wait(self.now) / 2)
                    .min(ELECTION_TIMEOUT);
            return;
        }
        self.postpone_campaign();
        if self.may_campaign() {
            self.raw_node.campaign().expect("Raft never refuses to campaign");
        } else {
            // If this worker has been removed, the answers to this query also tell it so.
            self.coordinate_recovery();
        }
    }

    /// Sets the first timer after a start. It is short, because all workers may have started together.
    pub(super) fn campaign_soon(&mut self) {
        self.campaign_after(Duration::ZERO);
        if self.membership.voter_sets().flatten().eq([&self.id()]) {
            self.election.campaign_at = self.now;
        }
    }

    pub(super) fn postpone_campaign(&mut self) {
        let doublings = self.term().saturating_sub(self.election.leader_term).min(5);
        self.campaign_after((BASE_CANDIDATE_TIMEOUT * (1 << doublings)).min(QUORUM_TIMEOUT));
    }

    fn campaign_after(&mut self, wait: Duration) {
        let window = WINDOW_PER_WORKER * self.membership.len().max(2) as u32;
        self.election.campaign_at = self.now + wait + self.random.random_range(Duration::ZERO..window);
    }
}
