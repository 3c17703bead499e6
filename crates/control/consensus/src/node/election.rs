//! When to stand for election.
//!
//! A candidate speaks to everyone, so in a large cluster only one should stand at a time. Each
//! worker waits a random share of a window that grows with the cluster: the first to stand then does
//! so about as soon among a thousand as among three, and whichever workers have died.
//!
//! With a bare majority alive, only the longest log can win, and its own turn may be minutes away.
//! So a candidate that is getting nowhere asks a worker that refused it to stand.
//!
//! While work waits on the leader, it sends heartbeats twice as often, and is replaced after half the silence.
//! That applies only at workers whose heartbeats have lately been on time, and an election takes a majority of
//! them. So a leader or a network that is overloaded gets the full [`ELECTION_TIMEOUT`] again.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use tidewater_types::WorkerId;

use super::{QUORUM_TIMEOUT, ELECTION_TIMEOUT, RaftNode};
use crate::message::PeerMessage;
use crate::state::LogPosition;

/// The election timeout while work waits on the leader, and heartbeats are on time.
const BUSY_TIMEOUT: Duration = Duration::from_secs(1);
/// After a gap this long between heartbeats, [`BUSY_TIMEOUT`] is not used for [`CAUTION_PERIOD`].
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
const CAUTION_PERIOD: Duration = Duration::from_secs(30);
const WINDOW_PER_WORKER: Duration = Duration::from_millis(200);
/// Lets the leases of workers that heard the last heartbeat a little later run out too.
const ELECTION_MARGIN: Duration = Duration::from_millis(100);
/// The time left to a candidate. It doubles with each term that passes without a leader, since the
/// disks that votes wait for may be slow.
const BASE_CANDIDATE_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a candidate that has been refused waits to see whether it wins all the same.
const REJECTION_DELAY: Duration = Duration::from_millis(150);

pub(super) struct Election {
    campaign_at: Duration,
    /// When a leader was last heard, and its term.
    leader_heard_at: Duration,
    leader_term: u64,
    last_leader: Option<WorkerId>,
    /// After this much silence, this worker helps to replace that leader.
    timeout: Duration,
    cautious_until: Duration,
    /// The term in which this worker is a candidate, and since when.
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
        if self.role() == StateRole::Follower && self.now >= self.election.leader_heard_at + ELECTION_TIMEOUT {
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

    /// The last other worker that was heard leading, if it has since been silent for the election timeout.
    pub fn silent_leader(&self) -> Option<WorkerId> {
        self.election.last_leader.filter(|_| self.now >= self.election.leader_heard_at + self.election.timeout)
    }

    /// A worker that has just backed a candidate leaves it the time to win.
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

    /// Says whether Raft may see this request for a vote.
    pub(super) fn consider_candidate(&mut self, request: &Message) -> bool {
        // Until a candidate turns up, a worker keeps reporting to a leader that it has only stopped hearing.
        if self.role() == StateRole::Follower && self.silent_leader().is_some() {
            self.raw_node.raft.leader_id = INVALID_ID;
        }
        let admitted = self.eligibility.allows_voting_for(LogPosition { term: request.log_term, index: request.index });
        if !admitted && !self.has_leader() {
            self.request_recovery(WorkerId(request.from));
        }
        admitted
    }

    /// Raft requires a new leader's whole log to be durable, and a stalled disk could not lead anyway.
    pub(super) fn may_campaign(&self) -> bool {
        self.raw_node.raft.promotable() && self.write_queue.is_idle() && self.eligibility.allows_voting_for(self.last())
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
            self.election.campaign_at =
                self.now + Duration::from_millis(10).max(self.write_queue.oldest_wait(self.now) / 2).min(ELECTION_TIMEOUT);
            return;
        }
        self.postpone_campaign();
        if self.may_campaign() {
            self.raw_node.campaign().expect("Raft never refuses to campaign");
        } else {
            // If it is waiting in vain because it was removed, this is also how it finds out.
            self.coordinate_recovery();
        }
    }

    /// At a start, a leader may be about to be heard, or everyone may have started together.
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
