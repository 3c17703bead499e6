//! A worker that has an id. It wraps `raft-rs`, and checks the messages that enter and leave it.
//!
//! `raft-rs` is ticked only while it leads. Every other timer is kept here and drawn from the seed, so that
//! no behaviour depends on the library's own random numbers.

mod election;
mod eligibility;
mod flow_control;
mod leader;
mod reconfiguration;
mod recovery;
mod write_queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidewater_types::WorkerId;

use self::election::Election;
use self::eligibility::VotingEligibility;
use self::flow_control::Payload;
use self::leader::Leadership;
use self::recovery::RecoveryCoordinator;
use self::write_queue::WriteQueue;
use crate::epoch::{CrashVector, RecoveryEpoch};
use crate::log::{self, Log};
use crate::membership::{IncarnationId, MembershipChange};
use crate::message::{ConsensusMessage, MessageBody, PeerMessage, RaftMessage, RecoveryQuery, Transmit};
use crate::state::{Entry, HardState, LogPosition, NodeIdentity, PersistentState, Snapshot};
use crate::{ConsensusConfig, ConsensusEvent, LogWrite, MAX_COMMAND_BYTES, Membership, Output};

const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT_TICKS: u32 = 5;
const ELECTION_TICKS: u32 = 20;
/// A follower forgets its leader after this much silence. The `election` module may replace it sooner.
const ELECTION_TIMEOUT: Duration = TICK.saturating_mul(ELECTION_TICKS);
/// A candidate that has not won within this time steps down, and so does a leader that has not committed an
/// entry. So nobody can use a vote or an acknowledgement that is older than this. Recovery relies on that.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);
/// How many addresses are kept for senders that are not in this worker's membership, which may be out of
/// date.
const MAX_UNKNOWN_PEERS: usize = 64;

pub(crate) struct RaftNode {
    config: ConsensusConfig,
    identity: NodeIdentity,
    now: Duration,
    random: SmallRng,
    raw_node: RawNode<Log>,
    /// The membership as of `applied`.
    membership: Arc<Membership>,
    applied: LogPosition,
    applied_bytes_since_snapshot: usize,
    /// The term and index of the latest acknowledgement that this process sent.
    acknowledged: LogPosition,
    /// The term and leader of the latest [`ConsensusEvent::Leader`].
    announced: (u64, Option<WorkerId>),
    unknown_peers: BTreeMap<WorkerId, String>,
    outbox: Vec<Transmit>,
    is_removed: bool,
    pub is_busy: bool,
    events: Vec<ConsensusEvent>,
    write_queue: WriteQueue,
    election: Election,
    leadership: Option<Leadership>,
    eligibility: VotingEligibility,
    crash_vector: CrashVector,
    recovery: RecoveryCoordinator,
    /// When this process started, or last stopped leading.
    following_since: Duration,
    /// When this worker may next ask the leader to update its member record.
    next_join_request_at: Duration,
}

impl RaftNode {
    /// Starts a worker whose id was assigned to this process, so it cannot have forgotten anything.
    pub fn fresh(
        config: ConsensusConfig,
        state: PersistentState,
        now: Duration,
        output: &mut Output,
    ) -> Self {
        let mut node =
            Self::new(config, state, VotingEligibility::recovered(RecoveryEpoch::default()), now, output);
        node.write_queue.rewrite(now);
        node
    }

    pub fn restart(
        config: ConsensusConfig,
        state: PersistentState,
        now: Duration,
        output: &mut Output,
    ) -> Self {
        let eligibility = if config.trust_disk {
            VotingEligibility::recovered(state.claim.map(|claim| claim.epoch).unwrap_or_default())
        } else {
            VotingEligibility::Recovering {
                started: now,
                claim: state.claim.filter(|_| config.is_log_current),
            }
        };
        Self::new(config, state, eligibility, now, output)
    }

    fn new(
        mut config: ConsensusConfig,
        state: PersistentState,
        eligibility: VotingEligibility,
        now: Duration,
        output: &mut Output,
    ) -> Self {
        let PersistentState { last_write: _, identity, hard_state, claim, crash_vector, snapshot, entries } =
            state;
        config.me.id = identity.id;
        let settings = raft::Config {
            id: identity.id.0,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            election_tick: ELECTION_TICKS as usize,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: 128 << 10,
            max_inflight_msgs: 8,
            max_uncommitted_size: MAX_COMMAND_BYTES as u64,
            ..Default::default()
        };
        let (membership, state_bytes) = snapshot.unpack().unwrap_or_default();
        let (membership, applied) = (Arc::new(membership), snapshot.at);
        let log = Log::new(hard_state, snapshot, membership.clone(), entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        // An invalid claim stays on disk until the next write. That is safe, because the restart marker
        // cannot match the log before then.
        let claim = claim.filter(|_| config.is_log_current);
        let mut node = Self {
            write_queue: WriteQueue::new(hard_state, claim, IncarnationId(config.seed)),
            random: SmallRng::seed_from_u64(!config.seed),
            raw_node: RawNode::new(&settings, log, &logger)
                .expect("the settings and the membership are valid"),
            config,
            identity,
            now,
            membership,
            applied,
            applied_bytes_since_snapshot: 0,
            acknowledged: LogPosition::default(),
            announced: (0, None),
            unknown_peers: BTreeMap::new(),
            outbox: Vec::new(),
            is_removed: false,
            is_busy: false,
            events: vec![ConsensusEvent::Joined(identity.id)],
            election: Election::new(hard_state.term),
            leadership: None,
            eligibility,
            crash_vector: CrashVector::default(),
            recovery: RecoveryCoordinator::default(),
            following_since: now,
            next_join_request_at: now,
        };
        node.crash_vector.merge(&crash_vector, &node.membership);
        node.announce_snapshot(state_bytes);
        node.process_ready(output);
        node.campaign_soon();
        node
    }

    pub fn id(&self) -> WorkerId {
        self.identity.id
    }

    pub fn cluster(&self) -> u64 {
        self.identity.cluster.0
    }

    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn leadership(&self) -> (u64, Option<WorkerId>) {
        self.announced
    }

    pub fn is_caught_up(&self) -> bool {
        self.announced.1.is_some()
            && self.applied.term == self.term()
            && self.eligibility.allows_voting_for(self.last())
    }

    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.write_queue.oldest_wait(now) >= QUORUM_TIMEOUT
    }

    pub fn poll_timeout(&self) -> Duration {
        let role =
            self.leadership.as_ref().map_or_else(|| self.election_deadline(), Leadership::poll_timeout);
        self.recovery.poll_timeout().into_iter().chain(self.join_request_deadline()).fold(role, Duration::min)
    }

    /// This runs before every input, so that an expired vote or entry is never used, even after a long pause.
    pub fn advance_clock(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.expire_leadership();
        self.expire_election();
        self.apply_fallback_if_due();
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance_clock(now);
        self.tick_leader();
        self.campaign_if_due();
        self.advance_recovery();
        self.update_own_record();
    }

    pub fn handle_message(&mut self, now: Duration, ConsensusMessage { reply_to, body }: ConsensusMessage) {
        self.advance_clock(now);
        match body {
            MessageBody::JoinRequest(request) => self.handle_join_request(*request),
            MessageBody::JoinChallenge { at, token } => self.send_join_request(at, token),
            MessageBody::JoinAccepted { .. } => {}
            MessageBody::NotAMember { round, id } => self.handle_recovery_response(id, round, None, &[]),
            MessageBody::Peer { cluster, .. } if cluster != self.identity.cluster => {}
            MessageBody::Peer { from, payload, .. }
                if self.membership.has_removed(from) && payload != PeerMessage::Removed =>
            {
                self.notify_removed(from, reply_to);
            }
            MessageBody::Peer { from, to, payload, .. } if to == self.id() && from != to => {
                self.handle_peer_message(from, reply_to, payload)
            }
            MessageBody::Peer {
                to,
                payload: PeerMessage::RecoveryQuery(RecoveryQuery { round, .. }),
                ..
            } => {
                self.send_to(reply_to, MessageBody::NotAMember { round, id: to });
            }
            MessageBody::Peer { .. } => {}
        }
    }

    fn handle_peer_message(&mut self, from: WorkerId, reply_to: String, payload: PeerMessage) {
        if self.membership.record(from).is_none() {
            if self.unknown_peers.len() >= MAX_UNKNOWN_PEERS {
                self.unknown_peers.pop_first();
            }
            self.unknown_peers.insert(from, reply_to);
        }
        match payload {
            PeerMessage::Removed if !self.is_removed => {
                self.is_removed = true;
                self.events.push(ConsensusEvent::Removed);
            }
            PeerMessage::Removed => {}

            PeerMessage::Raft(message) => {
                if let Some(message) = message.into_raft(from, self.id()) {
                    self.handle_raft_message(message);
                }
            }
            PeerMessage::ResetProgress { term } => self.handle_reset_progress(from, term),
            PeerMessage::Campaign => self.handle_campaign_request(),
            PeerMessage::RecoveryRequest(requester) => self.handle_recovery_request(from, requester),
            PeerMessage::RecoveryQuery(query) => self.handle_recovery_query(from, query),
            PeerMessage::RecoveryResponse { round, response, crash_vector } => {
                self.handle_recovery_response(from, round, Some(response), &crash_vector)
            }
            PeerMessage::RecoveryResult { incarnation, result, crash_vector } => {
                self.handle_recovery_result(incarnation, result, &crash_vector)
            }
        }
    }

    fn handle_raft_message(&mut self, mut message: eraftpb::Message) {
        let (kind, from, term) = (message.msg_type, WorkerId(message.from), message.term);
        let from_leader = term >= self.term()
            && matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot);
        let admitted = match kind {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => self.consider_candidate(&message),
            MessageType::MsgTimeoutNow => self.may_campaign(),
            MessageType::MsgAppendResponse => term > self.term() || message.index <= self.last().index,
            // Entries must not accumulate in memory behind a stalled disk.
            MessageType::MsgAppend | MessageType::MsgSnapshot => !self.write_queue.is_full(),
            _ => true,
        };
        if !admitted {
            return;
        }
        // A heartbeat's commit index relies on what this id has acknowledged. An old disk may lack those
        // entries, or hold others at the same indexes. So commit only what this process has itself
        // acknowledged.
        let held = if self.acknowledged.term == term { self.acknowledged.index } else { 0 };
        if kind == MessageType::MsgHeartbeat && message.commit > held {
            message.commit = held;
            self.send(from, PeerMessage::ResetProgress { term });
        }
        if kind == MessageType::MsgRequestPreVoteResponse && message.reject {
            self.record_rejection(from);
        }
        if let (MessageType::MsgAppendResponse, Some(leadership)) = (kind, &mut self.leadership) {
            leadership.flow_control.acknowledge(from, message.index);
        }
        // `step` fails only for a response from a worker that Raft does not know.
        let _ = self.raw_node.step(message);
        if from_leader {
            self.record_leader_contact();
            self.request_recovery_if_needed(from);
        }
    }

    pub fn poll_write(&mut self) -> Option<LogWrite> {
        let hard_state = self.hard_state();
        self.write_queue.start_write(self.identity, hard_state, self.raw_node.store(), &self.crash_vector)
    }

    pub fn handle_written(&mut self, now: Duration) {
        self.advance_clock(now);
        let ready = self.write_queue.finish_write(&mut self.outbox);
        self.raw_node.on_persist_ready(ready);
    }

    /// Processes every `Ready` that the latest input has produced.
    pub fn process_ready(&mut self, output: &mut Output) {
        loop {
            self.sync_role();
            self.advance_leadership();
            if !self.raw_node.has_ready() {
                break;
            }
            self.take_ready();
        }
        let released = self.leadership.as_mut().map(|leadership| leadership.flow_control.release(self.now));
        released.into_iter().flatten().for_each(|transmit| self.enqueue(transmit, false));
        self.write_queue.record_claim(self.now, self.claim());
        self.report_applied();
        self.announce_leader();
        self.announce_reads();
        output.transmits.extend(self.outbox.drain(..));
        output.events.extend(self.events.drain(..));
    }

    fn take_ready(&mut self) {
        let mut ready = self.raw_node.ready();
        let hard_state = self.hard_state();
        self.write_queue.record_hard_state(self.now, hard_state);
        if !ready.snapshot().is_empty() {
            self.install(ready.snapshot());
        }
        for entry in ready.entries() {
            self.write_queue.record_entry(self.now, &entry.into());
            self.raw_node.mut_store().append(entry.into());
        }
        let mut messages = ready.take_messages();
        messages.append(&mut ready.take_persisted_messages());
        let (committed, reads, number) =
            (ready.take_committed_entries(), ready.take_read_states(), ready.number());
        self.raw_node.advance_append_async(ready);
        if self.write_queue.record_ready(number) {
            self.raw_node.on_persist_ready(number);
        }
        messages.into_iter().for_each(|message| self.send_raft(message));
        committed.iter().for_each(|entry| self.apply(entry.into()));
        reads.iter().for_each(|read| self.confirm_read(read));
        self.report_applied();
    }

    fn install(&mut self, snapshot: &eraftpb::Snapshot) {
        let at = LogPosition { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
        let snapshot = Snapshot { at, data: snapshot.data.clone() };
        let (membership, state_bytes) = snapshot.unpack().expect("the snapshot was validated on arrival");
        (self.membership, self.applied, self.applied_bytes_since_snapshot) = (Arc::new(membership), at, 0);
        *self.raw_node.mut_store() =
            Log::new(self.hard_state(), snapshot, self.membership.clone(), Vec::new());
        self.write_queue.rewrite(self.now);
        self.announce_snapshot(state_bytes);
    }

    fn announce_snapshot(&mut self, state_bytes: Bytes) {
        if self.applied.index > 1 {
            self.events.push(ConsensusEvent::Restore(state_bytes));
        }
        if !self.membership.is_empty() {
            self.events.push(ConsensusEvent::Membership(self.membership.clone()));
        }
    }

    fn apply(&mut self, entry: Entry) {
        self.applied = entry.at;
        self.applied_bytes_since_snapshot += log::memory_size(&entry);
        if entry.is_membership_change {
            let change: MembershipChange =
                postcard::from_bytes(&entry.data).expect("a leader encoded the change");
            let change = Arc::make_mut(&mut self.membership).apply(entry.at.index, change);
            self.raw_node.apply_conf_change(&change).expect("the leader made the change for this membership");
            // A worker may be elected after its removal was proposed, and `raft-rs` would keep it as the
            // leader.
            if self.membership.has_removed(self.id()) && self.role() != StateRole::Follower {
                self.step_down();
            }
            // Persist the commit index, so that after a restart this worker does not wait for removed voters.
            self.write_queue.record_commit(self.now, entry.at.index);
            self.events.push(ConsensusEvent::Membership(self.membership.clone()));
        } else if !entry.data.is_empty() {
            self.events.push(ConsensusEvent::Committed { index: entry.at.index, command: entry.data });
        }
    }

    /// A snapshot is applied at once, but `raft-rs` may be told so only after the snapshot is durable.
    fn report_applied(&mut self) {
        if self.applied.index <= self.raw_node.raft.raft_log.persisted {
            self.raw_node.advance_apply_to(self.applied.index);
        }
    }

    fn announce_leader(&mut self) {
        let leader = Some(WorkerId(self.raw_node.raft.leader_id))
            .filter(|leader| leader.0 != INVALID_ID && (*leader != self.id() || self.is_leading()));
        if self.announced != (self.term(), leader) {
            self.announced = (self.term(), leader);
            self.events.push(ConsensusEvent::Leader { term: self.term(), leader });
            leader.into_iter().for_each(|leader| self.update_own_record_at(leader));
        }
    }

    pub fn wants_snapshot(&self) -> bool {
        let log = self.raw_node.store();
        let threshold = self.config.snapshot_threshold.as_usize().max(log.latest_snapshot().data.len());
        self.applied.index > log.latest_snapshot().at.index
            && (self.applied_bytes_since_snapshot > threshold || log.snapshot_lacks_learner())
    }

    pub fn compact(&mut self, state_bytes: &[u8]) {
        let snapshot = Snapshot::pack(self.applied, &self.membership, state_bytes);
        let for_learner = self.raw_node.store().snapshot_lacks_learner();
        self.raw_node.mut_store().compact(
            snapshot,
            self.membership.clone(),
            self.config.snapshot_threshold.as_usize() / 2,
        );
        self.applied_bytes_since_snapshot = 0;
        self.write_queue.rewrite(self.now);
        if for_learner {
            self.raw_node.ping();
        }
    }

    fn send_raft(&mut self, mut message: eraftpb::Message) {
        let (kind, to) = (message.msg_type, WorkerId(message.to));
        if kind == MessageType::MsgAppendResponse && !message.reject {
            self.acknowledged =
                self.acknowledged.max(LogPosition { term: message.term, index: message.index });
        }
        if kind == MessageType::MsgSnapshot {
            // If the snapshot is lost, the peer rejects the next append, and Raft sends the snapshot again.
            self.raw_node.report_snapshot(to.0, SnapshotStatus::Finish);
        }
        self.record_vote(&message);
        self.withhold_support_while_recovering(&mut message);
        let size = Payload::of(&message);
        let payload = RaftMessage::from_raft(message).map(PeerMessage::Raft);
        let mut transmit = payload.and_then(|payload| self.address(to, payload));
        if let (Some(size), Some(leadership)) = (size, &mut self.leadership) {
            transmit = transmit.and_then(|transmit| leadership.flow_control.admit(size, transmit));
        }
        let Some(transmit) = transmit else { return };
        // A heartbeat response depends only on the term. It skips the write queue, so a slow disk does not
        // look like a death.
        let needs_only_term = kind == MessageType::MsgHeartbeatResponse && !self.is_disk_stalled(self.now);
        self.enqueue(transmit, needs_only_term);
    }

    fn send(&mut self, to: WorkerId, payload: PeerMessage) {
        if let Some(transmit) = self.address(to, payload) {
            self.enqueue(transmit, false);
        }
    }

    /// Sends a message after all pending writes, even at a leader.
    fn send_when_durable(&mut self, to: WorkerId, payload: PeerMessage) {
        if let Some(transmit) = self.address(to, payload) {
            self.write_queue.send_when_durable(transmit, &mut self.outbox);
        }
    }

    fn address(&self, to: WorkerId, payload: PeerMessage) -> Option<Transmit> {
        let address = self
            .membership
            .record(to)
            .map(|record| &record.member.address)
            .or(self.unknown_peers.get(&to))?;
        Some(self.transmit(address.clone(), self.body(to, payload)))
    }

    fn body(&self, to: WorkerId, payload: PeerMessage) -> MessageBody {
        MessageBody::Peer { cluster: self.identity.cluster, from: self.id(), to, payload }
    }

    fn send_to(&mut self, address: String, body: MessageBody) {
        self.enqueue(self.transmit(address, body), false);
    }

    fn transmit(&self, to: String, body: MessageBody) -> Transmit {
        Transmit { to, message: ConsensusMessage { reply_to: self.config.me.address.clone(), body } }
    }

    /// Holds a message until the state that it depends on is durable. A leader's messages depend only on its
    /// term, because it may replicate entries while it writes them (section 10.2.1 of Ongaro's dissertation).
    fn enqueue(&mut self, transmit: Transmit, needs_only_term: bool) {
        if (needs_only_term || self.role() == StateRole::Leader) && self.write_queue.holds_term(self.term()) {
            self.outbox.push(transmit);
        } else {
            self.write_queue.send_when_durable(transmit, &mut self.outbox);
        }
    }

    fn incarnation(&self) -> IncarnationId {
        IncarnationId(self.config.seed)
    }

    fn role(&self) -> StateRole {
        self.raw_node.raft.state
    }

    fn term(&self) -> u64 {
        self.raw_node.raft.term
    }

    fn last(&self) -> LogPosition {
        let log = &self.raw_node.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    fn hard_state(&self) -> HardState {
        let raft = &self.raw_node.raft;
        HardState { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed }
    }

    fn step_down(&mut self) {
        let term = self.term();
        self.raw_node.raft.become_follower(term, INVALID_ID);
        self.sync_role();
    }
}
