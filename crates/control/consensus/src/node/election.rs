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

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;
use tidewater_types::WorkerId;

use super::context::{ELECTION_TIMEOUT, QUORUM_TIMEOUT, RaftContext};
use super::raft_internals::RaftInternals;
use crate::message::PeerMessage;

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
const MAX_TIMEOUT_DOUBLINGS: u64 = 5;
/// A campaign that is due waits for pending writes, and checks them again after at least this long.
const MIN_WRITE_POLL: Duration = Duration::from_millis(10);

pub(super) struct ElectionTimer {
    campaign_at: Duration,
    /// When a message from a leader last arrived.
    leader_heard_at: Duration,
    leader_term: u64,
    last_leader: Option<WorkerId>,
    /// After the leader has been silent for this long, this worker votes to replace it.
    timeout: Duration,
    cautious_until: Duration,
    /// The term in which this worker is a candidate, and a time before which it asked for no vote in that term.
    candidacy: Option<(u64, Duration)>,
    rejecter: Option<(WorkerId, Duration)>,
}

impl ElectionTimer {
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

    pub fn poll_timeout(&self, cx: &RaftContext) -> Duration {
        let lease = cx.has_leader().then_some(self.leader_heard_at + ELECTION_TIMEOUT);
        let rejection = self.rejecter.map(|(_, at)| at);
        lease.into_iter().chain(rejection).fold(self.campaign_at, Duration::min)
    }

    /// Makes a follower forget a leader that has been silent for the full timeout.
    pub fn expire_leader(&self, cx: &mut RaftContext) {
        if cx.role() == StateRole::Follower && cx.now >= self.leader_heard_at + ELECTION_TIMEOUT {
            cx.raw_node.forget_leader();
        }
    }

    pub fn has_candidacy_expired(&self, now: Duration) -> bool {
        self.candidacy.is_some_and(|(_, since)| now >= since + QUORUM_TIMEOUT)
    }

    /// Runs the timers. Returns whether it is this worker's turn to campaign, and if so sets the next turn.
    pub fn handle_timeout(&mut self, cx: &mut RaftContext) -> bool {
        if let Some((rejecter, _)) = self.rejecter.take_if(|(_, at)| *at <= cx.now) {
            cx.send(rejecter, PeerMessage::Campaign);
        }
        if cx.role() == StateRole::Leader || cx.now < self.campaign_at {
            return false;
        }
        if !cx.write_queue.is_idle() {
            let delay = (cx.write_queue.oldest_wait(cx.now) / 2).clamp(MIN_WRITE_POLL, ELECTION_TIMEOUT);
            self.campaign_at = cx.now + delay;
            return false;
        }
        self.postpone_campaign(cx);
        true
    }

    pub fn sync_candidacy(&mut self, cx: &mut RaftContext) {
        if cx.role() != StateRole::Candidate {
            self.candidacy = None;
        } else if self.candidacy.is_none_or(|(term, _)| term != cx.term()) {
            self.candidacy = Some((cx.term(), cx.now));
            self.rejecter = None;
            self.postpone_campaign(cx);
        }
    }

    /// Call this when the current term has become durable. A candidate's vote requests have waited for that, so no vote
    /// can be older. The voters' disks may be as slow as its own, so it also gives them twice as long as that took.
    pub fn record_durable_term(&mut self, cx: &RaftContext) {
        if let Some((_, since)) = self.candidacy.as_mut().filter(|(term, _)| *term == cx.term()) {
            let write_time = cx.now - std::mem::replace(since, cx.now);
            self.campaign_at = self.campaign_at.max(cx.now + (2 * write_time).min(QUORUM_TIMEOUT));
        }
    }

    pub fn record_leader_contact(&mut self, cx: &mut RaftContext) {
        if self.last_leader.is_some() && cx.now >= self.leader_heard_at + LATE_HEARTBEAT {
            self.cautious_until = cx.now + CAUTION_PERIOD;
        }
        self.last_leader = cx.has_leader().then_some(WorkerId(cx.raw_node.raft.leader_id));
        self.leader_heard_at = cx.now;
        self.leader_term = cx.term();
        self.rejecter = None;
        let uses_busy_timeout = cx.is_busy && cx.now >= self.cautious_until;
        self.timeout = if uses_busy_timeout { BUSY_TIMEOUT } else { ELECTION_TIMEOUT };
        self.campaign_after(cx, self.timeout + ELECTION_MARGIN);
    }

    /// Returns the last leader other than this worker, if it has been silent for the election timeout.
    pub fn silent_leader(&self, cx: &RaftContext) -> Option<WorkerId> {
        self.last_leader.filter(|_| cx.now >= self.leader_heard_at + self.timeout)
    }

    /// After granting a vote, this worker postpones its own campaign so that the candidate has time to win.
    pub fn record_vote(&mut self, cx: &mut RaftContext, answer: &Message) {
        let is_vote = [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse];
        if is_vote.contains(&answer.msg_type) && !answer.reject {
            self.postpone_campaign(cx);
        }
    }

    pub fn record_rejection(&mut self, cx: &RaftContext, rejecter: WorkerId) {
        if cx.role() == StateRole::PreCandidate {
            self.rejecter.get_or_insert((rejecter, cx.now + REJECTION_DELAY));
        }
    }

    pub fn handle_campaign_request(&mut self, cx: &RaftContext) {
        if !cx.has_leader() && cx.role() != StateRole::Candidate {
            self.campaign_at = cx.now;
        }
    }

    /// Sets the first timer after a start. It is short, because all workers may have started together.
    pub fn campaign_soon(&mut self, cx: &mut RaftContext) {
        self.campaign_after(cx, Duration::ZERO);
        if cx.membership.voter_sets().flatten().eq([&cx.id()]) {
            self.campaign_at = cx.now;
        }
    }

    pub fn postpone_campaign(&mut self, cx: &mut RaftContext) {
        let doublings = cx.term().saturating_sub(self.leader_term).min(MAX_TIMEOUT_DOUBLINGS);
        self.campaign_after(cx, (BASE_CANDIDATE_TIMEOUT * (1 << doublings)).min(QUORUM_TIMEOUT));
    }

    fn campaign_after(&mut self, cx: &mut RaftContext, wait: Duration) {
        let window = WINDOW_PER_WORKER * cx.membership.len().max(2) as u32;
        self.campaign_at = cx.now + wait + cx.random.random_range(Duration::ZERO..window);
    }
}
