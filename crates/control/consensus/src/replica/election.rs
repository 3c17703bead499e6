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
//! them. So a leader or a network that is overloaded gets the full [`LEASE`] again.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use tidewater_types::WorkerId;

use super::{EXPIRY, LEASE, Replica};
use crate::message::Says;
use crate::saved::Position;

/// The election timeout while work waits on the leader, and heartbeats are on time.
const BUSY_TIMEOUT: Duration = Duration::from_secs(1);
/// After a gap this long between heartbeats, [`BUSY_TIMEOUT`] is not used for [`CAUTION_PERIOD`].
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
const CAUTION_PERIOD: Duration = Duration::from_secs(30);
const WINDOW_PER_WORKER: Duration = Duration::from_millis(200);
/// Lets the leases of workers that heard the last heartbeat a little later run out too.
const LEASE_MARGIN: Duration = Duration::from_millis(100);
/// The time left to a candidate. It doubles with each term that passes without a leader, since the
/// disks that votes wait for may be slow.
const FIRST_TURN: Duration = Duration::from_millis(400);
/// How long a candidate that has been refused waits to see whether it wins all the same.
const REFUSAL_PATIENCE: Duration = Duration::from_millis(150);

pub(super) struct Election {
    stand_at: Duration,
    /// When a leader was last heard, and its term.
    led_at: Duration,
    led_term: u64,
    last_leader: Option<WorkerId>,
    /// After this much silence, this worker helps to replace that leader.
    timeout: Duration,
    cautious_until: Duration,
    /// The term in which this worker is a candidate, and since when.
    candidacy: Option<(u64, Duration)>,
    refuser: Option<(WorkerId, Duration)>,
}

impl Election {
    pub fn new(term: u64) -> Self {
        Self {
            stand_at: Duration::ZERO,
            led_at: Duration::ZERO,
            led_term: term,
            last_leader: None,
            timeout: LEASE,
            cautious_until: Duration::ZERO,
            candidacy: None,
            refuser: None,
        }
    }
}

impl Replica {
    pub(super) fn election_timeout(&self) -> Duration {
        let lease = self.has_leader().then_some(self.election.led_at + LEASE);
        let refusal = self.election.refuser.map(|(_, at)| at);
        lease.into_iter().chain(refusal).fold(self.election.stand_at, Duration::min)
    }

    pub(super) fn has_leader(&self) -> bool {
        self.node.raft.leader_id != INVALID_ID
    }

    pub(super) fn expire_election(&mut self) {
        if self.role() == StateRole::Follower && self.now >= self.election.led_at + LEASE {
            self.node.raft.leader_id = INVALID_ID;
        }
        if self.election.candidacy.is_some_and(|(_, since)| self.now >= since + EXPIRY) {
            self.stand_down();
        }
    }

    pub(super) fn note_candidacy(&mut self) {
        if self.role() != StateRole::Candidate {
            self.election.candidacy = None;
        } else if self.election.candidacy.is_none_or(|(term, _)| term != self.term()) {
            self.election.candidacy = Some((self.term(), self.now));
            self.election.refuser = None;
            self.wait_a_turn();
        }
    }

    pub(super) fn note_leader(&mut self) {
        if self.election.last_leader.is_some() && self.now >= self.election.led_at + LATE_HEARTBEAT {
            self.election.cautious_until = self.now + CAUTION_PERIOD;
        }
        self.election.last_leader = self.has_leader().then_some(WorkerId(self.node.raft.leader_id));
        self.election.led_at = self.now;
        self.election.led_term = self.term();
        self.election.refuser = None;
        let is_hurried = self.is_busy && self.now >= self.election.cautious_until;
        self.election.timeout = if is_hurried { BUSY_TIMEOUT } else { LEASE };
        self.stand_after(self.election.timeout + LEASE_MARGIN);
    }

    /// The last other worker that was heard leading, if it has since been silent for the election timeout.
    pub fn silent_leader(&self) -> Option<WorkerId> {
        self.election.last_leader.filter(|_| self.now >= self.election.led_at + self.election.timeout)
    }

    /// A worker that has just backed a candidate leaves it the time to win.
    pub(super) fn note_vote(&mut self, answer: &Message) {
        let is_vote = [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse];
        if is_vote.contains(&answer.msg_type) && !answer.reject {
            self.wait_a_turn();
        }
    }

    pub(super) fn note_refusal(&mut self, refuser: WorkerId) {
        if self.role() == StateRole::PreCandidate {
            self.election.refuser.get_or_insert((refuser, self.now + REFUSAL_PATIENCE));
        }
    }

    /// Says whether Raft may see this request for a vote.
    pub(super) fn consider_candidate(&mut self, request: &Message) -> bool {
        // Until a candidate turns up, a worker keeps reporting to a leader that it has only stopped hearing.
        if self.role() == StateRole::Follower && self.silent_leader().is_some() {
            self.node.raft.leader_id = INVALID_ID;
        }
        let admitted = self.trust.admits(Position { term: request.log_term, index: request.index });
        if !admitted && !self.has_leader() {
            self.ask(WorkerId(request.from));
        }
        admitted
    }

    /// Raft requires a new leader's whole log to be durable, and a stalled disk could not lead anyway.
    pub(super) fn may_stand(&self) -> bool {
        self.node.raft.promotable() && self.disk.is_idle() && self.trust.admits(self.last())
    }

    pub(super) fn hear_stand(&mut self) {
        if !self.has_leader() && self.role() != StateRole::Candidate {
            self.election.stand_at = self.now;
        }
    }

    pub(super) fn stand_if_due(&mut self) {
        if let Some((refuser, _)) = self.election.refuser.take_if(|(_, at)| *at <= self.now) {
            self.send(refuser, Says::Stand);
        }
        if self.role() == StateRole::Leader || self.now < self.election.stand_at {
            return;
        }
        if !self.disk.is_idle() {
            self.election.stand_at =
                self.now + Duration::from_millis(10).max(self.disk.waited(self.now) / 2).min(LEASE);
            return;
        }
        self.wait_a_turn();
        if self.may_stand() {
            self.node.campaign().expect("Raft never refuses to campaign");
        } else {
            // If it is waiting in vain because it was removed, this is also how it finds out.
            self.survey_for_all();
        }
    }

    /// At a start, a leader may be about to be heard, or everyone may have started together.
    pub(super) fn stand_soon(&mut self) {
        self.stand_after(Duration::ZERO);
        if self.roster.electorates().flatten().eq([&self.id()]) {
            self.election.stand_at = self.now;
        }
    }

    pub(super) fn wait_a_turn(&mut self) {
        let doublings = self.term().saturating_sub(self.election.led_term).min(5);
        self.stand_after((FIRST_TURN * (1 << doublings)).min(EXPIRY));
    }

    fn stand_after(&mut self, wait: Duration) {
        let window = WINDOW_PER_WORKER * self.roster.len().max(2) as u32;
        self.election.stand_at = self.now + wait + self.random.random_range(Duration::ZERO..window);
    }
}
