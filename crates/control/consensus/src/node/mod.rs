//! A worker that has an id. It wraps `raft-rs`, and checks the messages that enter and leave it.
//!
//! `raft-rs` is ticked only while it leads. Every other timer is kept here and drawn from the seed, so that
//! no behaviour depends on the library's own random numbers.
//!
//! The node routes each input to the part that owns the relevant state, and processes Raft's `Ready`. The parts
//! share a `RaftContext`. `raft_internals` lists everything that is changed inside the library.

mod announcement;
mod context;
mod departures;
mod election;
mod eligibility;
mod flow_control;
mod leader;
mod raft_internals;
mod reconfiguration;
mod recovery;
mod write_queue;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, SnapshotStatus, StateRole};
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, Member, WorkerId};

use self::context::RaftContext;
use self::departures::RemovalInquiry;
use self::election::ElectionTimer;
use self::eligibility::VotingEligibility;
use self::flow_control::Payload;
use self::leader::Leadership;
use self::raft_internals::RaftInternals;
use self::reconfiguration::RecordUpdater;
use self::recovery::Recovery;
use crate::epoch::{CrashVector, RecoveryEpoch};
use crate::log::{self, Log};
use crate::membership::MembershipChange;
use crate::message::{ConsensusMessage, MessageBody, PeerMessage, RaftMessage};
use crate::state::{Entry, LogPosition, PersistentState, Snapshot};
use crate::{ConsensusConfig, ConsensusError, ConsensusEvent, LogWrite, Output, ReadId};

pub(crate) struct RaftNode {
    pub cx: RaftContext,
    applied_bytes_since_snapshot: usize,
    /// The term and index of the latest acknowledgement that this process sent.
    acknowledged: LogPosition,
    /// The term and leader of the latest [`ConsensusEvent::Leader`].
    announced: (u64, Option<WorkerId>),
    is_removed: bool,
    /// Whether the cluster version is one that this build does not support. Nothing is applied any more.
    is_unsupported: bool,
    election: ElectionTimer,
    leadership: Option<Leadership>,
    recovery: Recovery,
    record_updater: RecordUpdater,
    removal_inquiry: RemovalInquiry,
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
        node.cx.write_queue.rewrite(now);
        node
    }

    pub fn restart(
        config: ConsensusConfig,
        state: PersistentState,
        now: Duration,
        output: &mut Output,
    ) -> Self {
        let claim = state.claim.filter(|_| config.is_log_current);
        let mut node =
            Self::new(config, state, VotingEligibility::Recovering { started: now, claim }, now, output);
        if node.cx.config.trust_disk {
            node.recovery.trust_disk(&mut node.cx);
        }
        node.recovery.announce_trusted_epoch(&mut node.cx);
        node
    }

    fn new(
        config: ConsensusConfig,
        state: PersistentState,
        eligibility: VotingEligibility,
        now: Duration,
        output: &mut Output,
    ) -> Self {
        let (membership, state_bytes) = state.snapshot.unpack().unwrap_or_default();
        let mut crash_vector = CrashVector::default();
        crash_vector.merge(&state.crash_vector, &membership);
        let mut node = Self {
            election: ElectionTimer::new(state.hard_state.term),
            leadership: None,
            record_updater: RecordUpdater::new(now, eligibility.has_unconfirmed_claim()),
            removal_inquiry: RemovalInquiry::new(now),
            recovery: Recovery::new(eligibility, crash_vector, now),
            cx: RaftContext::new(config, state, membership, now),
            applied_bytes_since_snapshot: 0,
            acknowledged: LogPosition::default(),
            announced: (0, None),
            is_removed: false,
            is_unsupported: false,
        };
        node.announce_snapshot(state_bytes);
        node.process_ready(output);
        node.election.campaign_soon(&mut node.cx);
        node
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.eligibility.is_recovering()
    }

    pub fn has_resumed(&self) -> bool {
        self.recovery.eligibility.has_resumed()
    }

    pub fn silent_leader(&self) -> Option<WorkerId> {
        self.election.silent_leader(&self.cx)
    }

    pub fn propose(&mut self, command: Bytes) -> Result<u64, ConsensusError> {
        self.leadership.as_ref().ok_or(ConsensusError::NotLeader)?.propose(&mut self.cx, command)
    }

    pub fn read(&mut self) -> Result<ReadId, ConsensusError> {
        Ok(self.leadership.as_mut().ok_or(ConsensusError::NotLeader)?.reads.request())
    }

    pub fn remove(&mut self, id: WorkerId) -> Result<(), ConsensusError> {
        self.leadership.as_mut().ok_or(ConsensusError::NotLeader)?.pending_changes.remove(id);
        Ok(())
    }

    pub fn cancel_removal(&mut self, id: WorkerId) -> Result<bool, ConsensusError> {
        Ok(self
            .leadership
            .as_mut()
            .ok_or(ConsensusError::NotLeader)?
            .pending_changes
            .cancel_removal(&self.cx, id))
    }

    pub fn departing(&self) -> impl Iterator<Item = &Member> {
        self.leadership.iter().flat_map(|leadership| leadership.departures.departing())
    }

    pub fn finalize(&mut self, version: FormatVersion) -> Result<(), ConsensusError> {
        self.leadership.as_mut().ok_or(ConsensusError::NotLeader)?.pending_changes.finalize(version);
        Ok(())
    }

    pub fn leadership(&self) -> (u64, Option<WorkerId>) {
        self.announced
    }

    pub fn is_caught_up(&self) -> bool {
        self.announced.1.is_some()
            && self.cx.applied.term == self.cx.term()
            && self.recovery.eligibility.allows_voting_for(self.cx.last())
    }

    pub fn poll_timeout(&self) -> Duration {
        let role = self
            .leadership
            .as_ref()
            .map_or_else(|| self.election.poll_timeout(&self.cx), Leadership::poll_timeout);
        self.recovery
            .poll_timeout()
            .into_iter()
            .chain(self.record_updater.poll_timeout(&self.cx))
            .chain(self.removal_inquiry.poll_timeout(&self.cx))
            .fold(role, Duration::min)
    }

    /// This runs before every input, so that an expired vote or entry is never used, even after a long pause.
    pub fn advance_clock(&mut self, now: Duration) {
        self.cx.now = self.cx.now.max(now);
        if self.leadership.as_ref().is_some_and(|leadership| leadership.has_expired(self.cx.now)) {
            tracing::warn!("stepping down, since an entry was not committed in time");
            self.step_down();
        }
        self.election.expire_leader(&mut self.cx);
        if self.election.has_candidacy_expired(self.cx.now) {
            self.step_down();
        }
        self.recovery.eligibility.apply_fallback_if_due(&self.cx);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance_clock(now);
        if self.leadership.as_mut().is_some_and(|leadership| leadership.handle_timeout(&mut self.cx)) {
            self.step_down();
        }
        if self.election.handle_timeout(&mut self.cx) {
            self.removal_inquiry.postpone(self.cx.now);
            if self.may_campaign() {
                self.cx.raw_node.campaign().expect("Raft never refuses to campaign");
            } else {
                // If this worker has been removed, the answers to this query also tell it so.
                self.recovery.coordinate(&mut self.cx, &mut self.election);
            }
        }
        self.recovery.advance(&mut self.cx, &mut self.election);
        self.record_updater.handle_timeout(&mut self.cx);
        self.removal_inquiry.handle_timeout(&mut self.cx);
    }

    pub fn handle_message(&mut self, now: Duration, ConsensusMessage { reply_to, body }: ConsensusMessage) {
        self.advance_clock(now);
        match body {
            MessageBody::JoinRequest(request) => {
                reconfiguration::handle_join_request(
                    &mut self.cx,
                    self.leadership.as_mut(),
                    &reply_to,
                    *request,
                );
            }
            MessageBody::JoinChallenge { at, token } => {
                reconfiguration::send_join_request(&mut self.cx, at, token)
            }
            MessageBody::JoinRefused { incarnation, cluster_version }
                if incarnation == self.cx.incarnation() =>
            {
                self.check_version(cluster_version)
            }
            MessageBody::CannotGrow { incarnation, reason }
                if incarnation == self.cx.incarnation() && self.cx.has_outdated_resources() =>
            {
                self.cx.events.push(ConsensusEvent::CannotGrow(reason))
            }
            MessageBody::JoinAccepted { .. }
            | MessageBody::JoinRefused { .. }
            | MessageBody::CannotGrow { .. } => {}
            MessageBody::NotAMember { round, id } => {
                self.recovery.handle_response(&mut self.cx, &mut self.election, id, round, None, &[])
            }
            MessageBody::Peer { cluster, .. } if cluster != self.cx.identity.cluster => {}
            MessageBody::Peer { from, payload, .. }
                if self.cx.membership.has_removed(from) && payload != PeerMessage::Removed =>
            {
                let departures = self.leadership.as_mut().map(|leadership| &mut leadership.departures);
                departures::handle_call(&mut self.cx, departures, from, reply_to);
            }
            MessageBody::Peer { from, .. }
                if from > self.cx.membership.last_id() && self.may_lead_alone() =>
            {
                self.handle_unknown_member()
            }
            MessageBody::Peer { from, to, payload, .. } if to == self.cx.id() && from != to => {
                self.handle_peer_message(from, reply_to, payload)
            }
            MessageBody::Peer { to, payload: PeerMessage::RecoveryQuery(query), .. } => {
                recovery::handle_query_for_other(&mut self.cx, reply_to, to, &query)
            }
            MessageBody::Peer { .. } => {}
        }
    }

    /// Whether this worker is its own log's only member, and leads or is about to elect itself.
    fn may_lead_alone(&self) -> bool {
        self.cx.is_sole_member()
            && self.recovery.eligibility.allows_voting_for(self.cx.last())
            && (self.cx.role() == StateRole::Leader || !self.cx.has_leader())
    }

    /// A sole leader has applied every admission of its history, so a member that it does not know is from another
    /// history, and this log is a copy from before release 0.2 grew the cluster. It cannot simply follow that member's
    /// leader: the entries that it has committed alone may have the terms and indexes of others, and Raft would keep them.
    ///
    /// Until it leads, the admission may be among the entries that it has not applied, so it ignores the member.
    fn handle_unknown_member(&mut self) {
        if self.cx.is_leading() && !self.is_removed {
            self.is_removed = true;
            self.cx.events.push(ConsensusEvent::Diverged);
        }
    }

    fn handle_peer_message(&mut self, from: WorkerId, reply_to: String, payload: PeerMessage) {
        if payload == PeerMessage::Removed && !std::mem::replace(&mut self.is_removed, true) {
            self.cx.events.push(ConsensusEvent::Removed { informant: reply_to.clone() });
        }
        self.cx.remember_address(from, reply_to);
        match payload {
            PeerMessage::Removed => {}

            PeerMessage::Raft(message) => {
                if let Some(message) = message.into_raft(from, self.cx.id()) {
                    self.handle_raft_message(message);
                }
            }
            PeerMessage::ResetProgress { term } => {
                if self.cx.role() == StateRole::Leader && term == self.cx.term() {
                    self.cx.raw_node.reset_progress(from);
                }
            }
            PeerMessage::Campaign => self.election.handle_campaign_request(&self.cx),
            PeerMessage::RecoveryRequest(requester) => {
                self.recovery.handle_request(&mut self.cx, &mut self.election, from, requester)
            }
            PeerMessage::RecoveryQuery(query) => {
                self.recovery.handle_query(&mut self.cx, &mut self.election, from, query)
            }
            PeerMessage::RecoveryResponse { round, response, crash_vector } => self.recovery.handle_response(
                &mut self.cx,
                &mut self.election,
                from,
                round,
                Some(response),
                &crash_vector,
            ),
            PeerMessage::RecoveryResult { incarnation, result, crash_vector } => {
                self.recovery.handle_result(&mut self.cx, incarnation, result, &crash_vector)
            }
        }
    }

    fn handle_raft_message(&mut self, mut message: eraftpb::Message) {
        let kind = message.msg_type;
        let from = WorkerId(message.from);
        let term = message.term;
        let from_leader = term >= self.cx.term()
            && matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot);
        let admitted = match kind {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => self.consider_candidate(&message),
            MessageType::MsgTimeoutNow => self.may_campaign(),
            MessageType::MsgAppendResponse => term > self.cx.term() || message.index <= self.cx.last().index,
            // Entries must not accumulate in memory behind a stalled disk.
            MessageType::MsgAppend | MessageType::MsgSnapshot => !self.cx.write_queue.is_full(),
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
            self.cx.send(from, PeerMessage::ResetProgress { term });
        }
        if kind == MessageType::MsgRequestPreVoteResponse && message.reject {
            self.election.record_rejection(&self.cx, from);
        }
        if let (MessageType::MsgAppendResponse, Some(leadership)) = (kind, &mut self.leadership) {
            leadership.flow_control.acknowledge(from, message.index);
        }
        // `step` fails only for a response from a worker that Raft does not know.
        let _ = self.cx.raw_node.step(message);
        if from_leader {
            self.election.record_leader_contact(&mut self.cx);
            if self.is_recovering() {
                self.recovery.request(&mut self.cx, from);
            }
        }
    }

    /// Returns whether this vote request may be passed to Raft.
    fn consider_candidate(&mut self, request: &eraftpb::Message) -> bool {
        // A follower keeps a silent leader until a candidate appears, because that leader may still receive from it.
        if self.cx.role() == StateRole::Follower && self.silent_leader().is_some() {
            self.cx.raw_node.forget_leader();
        }
        let last = LogPosition { term: request.log_term, index: request.index };
        let is_allowed = self.recovery.eligibility.allows_voting_for(last);
        if !is_allowed && !self.cx.has_leader() {
            self.recovery.request(&mut self.cx, WorkerId(request.from));
        }
        is_allowed
    }

    /// `raft-rs` requires a new leader's whole log to be durable. A worker with a stalled disk could not lead anyway.
    fn may_campaign(&self) -> bool {
        self.cx.raw_node.raft.promotable()
            && self.cx.write_queue.is_idle()
            && self.recovery.eligibility.allows_voting_for(self.cx.last())
    }

    pub fn step_down(&mut self) {
        self.cx.raw_node.step_down();
        self.sync_role();
    }

    /// Brings the election timer and the leader's state in line with the role that Raft has now.
    fn sync_role(&mut self) {
        self.election.sync_candidacy(&mut self.cx);
        let term = (self.cx.role() == StateRole::Leader).then_some(self.cx.term());
        if self.leadership.take_if(|leadership| Some(leadership.term) != term).is_some() {
            self.recovery.following_since = self.cx.now;
            self.election.record_leader_contact(&mut self.cx);
        }
        if let (Some(term), None) = (term, &self.leadership) {
            self.leadership = Some(Leadership::new(term, self.cx.now));
            reconfiguration::notify_learners(&mut self.cx);
        }
    }

    pub fn poll_write(&mut self) -> Option<LogWrite> {
        let hard_state = self.cx.hard_state();
        let is_caught_up = self.recovery.eligibility.allows_voting_for(self.cx.last());
        self.cx.write_queue.start_write(
            self.cx.stored_version(),
            self.cx.identity,
            hard_state,
            self.cx.raw_node.store(),
            &self.recovery.crash_vector,
            is_caught_up,
        )
    }

    pub fn handle_written(&mut self, now: Duration) {
        self.advance_clock(now);
        let held_term = self.cx.write_queue.holds_term(self.cx.term());
        let ready = self.cx.write_queue.finish_write(&mut self.cx.outbox);
        if !held_term && self.cx.write_queue.holds_term(self.cx.term()) {
            self.election.record_durable_term(&self.cx);
        }
        self.cx.raw_node.on_persist_ready(ready);
    }

    /// Processes every `Ready` that the latest input has produced.
    pub fn process_ready(&mut self, output: &mut Output) {
        loop {
            self.sync_role();
            if let Some(leadership) = &mut self.leadership {
                leadership.advance(&mut self.cx);
            }
            if !self.cx.raw_node.has_ready() {
                break;
            }
            self.take_ready();
        }
        let released =
            self.leadership.as_mut().map(|leadership| leadership.flow_control.release(self.cx.now));
        released.into_iter().flatten().for_each(|transmit| self.cx.enqueue(transmit, false));
        if !self.recovery.eligibility.has_unconfirmed_claim() {
            self.record_updater.stop_deferring(&mut self.cx);
        }
        let claim = self.recovery.eligibility.claim(&self.cx);
        self.cx.write_queue.record_claim(self.cx.now, claim);
        self.report_applied();
        self.announce_leader();
        if let Some(leadership) = &mut self.leadership {
            leadership.reads.announce(&mut self.cx);
        }
        output.transmits.extend(self.cx.outbox.drain(..));
        output.events.extend(self.cx.events.drain(..));
    }

    fn take_ready(&mut self) {
        let mut ready = self.cx.raw_node.ready();
        let hard_state = self.cx.hard_state();
        self.cx.write_queue.record_hard_state(self.cx.now, hard_state);
        if !ready.snapshot().is_empty() {
            self.install(ready.snapshot());
        }
        for entry in ready.entries() {
            self.cx.write_queue.record_entry(self.cx.now, &entry.into());
            self.cx.raw_node.mut_store().append(entry.into());
        }
        let mut messages = ready.take_messages();
        messages.append(&mut ready.take_persisted_messages());
        let committed = ready.take_committed_entries();
        let reads = ready.take_read_states();
        let number = ready.number();
        self.cx.raw_node.advance_append_async(ready);
        if self.cx.write_queue.record_ready(number) {
            self.cx.raw_node.on_persist_ready(number);
        }
        messages.into_iter().for_each(|message| self.send_raft(message));
        committed.iter().for_each(|entry| self.apply(entry.into()));
        if let Some(leadership) = &mut self.leadership {
            reads.iter().for_each(|read| leadership.reads.confirm(read));
        }
        self.report_applied();
    }

    fn install(&mut self, snapshot: &eraftpb::Snapshot) {
        let at = LogPosition { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
        let snapshot = Snapshot { at, data: snapshot.data.clone() };
        let (membership, state_bytes) = snapshot.unpack().expect("the snapshot was validated on arrival");
        self.cx.membership = Arc::new(membership);
        self.cx.applied = at;
        self.applied_bytes_since_snapshot = 0;
        *self.cx.raw_node.mut_store() =
            Log::new(self.cx.hard_state(), snapshot, self.cx.membership.clone(), Vec::new());
        self.cx.write_queue.rewrite(self.cx.now);
        self.announce_snapshot(state_bytes);
    }

    fn announce_snapshot(&mut self, state_bytes: Bytes) {
        if self.cx.applied.index > 1 {
            self.cx.events.push(ConsensusEvent::Restore(state_bytes));
        }
        if !self.cx.membership.is_empty() {
            self.cx.events.push(ConsensusEvent::Membership(self.cx.membership.clone()));
        }
    }

    /// An operator may start an old build just as an upgrade is finalized, or on a disk that missed that entry.
    fn check_version(&mut self, cluster_version: FormatVersion) {
        if !self.cx.config.build.formats.contains(cluster_version) && !self.is_unsupported {
            self.is_unsupported = true;
            self.cx.events.push(ConsensusEvent::Unsupported(cluster_version));
        }
    }

    fn apply(&mut self, entry: Entry) {
        let change = (entry.is_membership_change && !self.is_unsupported)
            .then(|| MembershipChange::decode(&entry.data));
        // Only a raised version is checked. An older one is expected, because the log of an upgraded worker
        // may begin before the last finalization.
        if let Some(MembershipChange::EnterJoint { cluster_version, .. }) = change
            && cluster_version > self.cx.cluster_version()
        {
            self.check_version(cluster_version);
        }
        if self.is_unsupported {
            return;
        }
        self.cx.applied = entry.at;
        self.applied_bytes_since_snapshot += log::memory_size(&entry);
        if let Some(change) = change {
            let change = Arc::make_mut(&mut self.cx.membership).apply(entry.at.index, change);
            self.cx
                .raw_node
                .apply_conf_change(&change)
                .expect("the leader made the change for this membership");
            // A worker may be elected after its removal was proposed, and `raft-rs` would keep it as the
            // leader.
            if self.cx.membership.has_removed(self.cx.id()) && self.cx.role() != StateRole::Follower {
                self.step_down();
            }
            // Persist the commit index, so that after a restart this worker does not wait for removed voters.
            self.cx.write_queue.record_commit(self.cx.now, entry.at.index);
            self.cx.events.push(ConsensusEvent::Membership(self.cx.membership.clone()));
        } else if !entry.data.is_empty() {
            self.cx.events.push(ConsensusEvent::Committed { index: entry.at.index, command: entry.data });
        }
    }

    /// A snapshot is applied at once, but `raft-rs` may be told so only after the snapshot is durable.
    fn report_applied(&mut self) {
        if self.cx.applied.index <= self.cx.raw_node.raft.raft_log.persisted {
            self.cx.raw_node.advance_apply_to(self.cx.applied.index);
        }
    }

    /// There is no leader for the caller before the migration, so it serves no request and opens no session.
    fn announce_leader(&mut self) {
        let leader = Some(WorkerId(self.cx.raw_node.raft.leader_id))
            .filter(|_| !self.cx.awaits_migration())
            .filter(|leader| leader.0 != INVALID_ID && (*leader != self.cx.id() || self.cx.is_leading()));
        if self.announced != (self.cx.term(), leader) {
            self.announced = (self.cx.term(), leader);
            self.cx.events.push(ConsensusEvent::Leader { term: self.cx.term(), leader });
            leader.into_iter().for_each(|leader| self.record_updater.request_at(&mut self.cx, leader));
        }
    }

    pub fn wants_snapshot(&self, obsolete: ByteCount) -> bool {
        let log = self.cx.raw_node.store();
        let current = log.latest_snapshot().data.len().saturating_sub(obsolete.as_usize());
        let threshold = self.cx.config.snapshot_threshold.as_usize().max(current);
        let reclaimable = self.applied_bytes_since_snapshot + obsolete.as_usize();
        self.cx.applied.index > log.latest_snapshot().at.index
            && !self.cx.awaits_migration()
            && (reclaimable > threshold || log.snapshot_lacks_learner())
    }

    pub fn compact(&mut self, state_bytes: &[u8]) -> Bytes {
        let snapshot = Snapshot::pack(self.cx.applied, &self.cx.membership, state_bytes);
        let data = snapshot.data.clone();
        let for_learner = self.cx.raw_node.store().snapshot_lacks_learner();
        self.cx.raw_node.mut_store().compact(
            snapshot,
            self.cx.membership.clone(),
            self.cx.config.snapshot_threshold.as_usize() / 2,
        );
        self.applied_bytes_since_snapshot = 0;
        self.cx.write_queue.rewrite(self.cx.now);
        if for_learner {
            self.cx.raw_node.ping();
        }
        data
    }

    fn send_raft(&mut self, mut message: eraftpb::Message) {
        let kind = message.msg_type;
        let to = WorkerId(message.to);
        if kind == MessageType::MsgAppendResponse && !message.reject {
            self.acknowledged =
                self.acknowledged.max(LogPosition { term: message.term, index: message.index });
        }
        if kind == MessageType::MsgSnapshot {
            // If the snapshot is lost, the peer rejects the next append, and Raft sends the snapshot again.
            self.cx.raw_node.report_snapshot(to.0, SnapshotStatus::Finish);
        }
        self.election.record_vote(&mut self.cx, &message);
        self.recovery.eligibility.withhold_support_while_recovering(&mut message);
        let size = Payload::of(&message);
        let payload = RaftMessage::from_raft(message).map(PeerMessage::Raft);
        let mut transmit = payload.and_then(|payload| self.cx.address(to, payload));
        if let (Some(size), Some(leadership)) = (size, &mut self.leadership) {
            transmit = transmit.and_then(|transmit| leadership.flow_control.admit(size, transmit));
        }
        let Some(transmit) = transmit else { return };
        // A heartbeat response depends only on the term. It skips the write queue, so a slow disk does not
        // look like a death.
        let needs_only_term =
            kind == MessageType::MsgHeartbeatResponse && !self.cx.is_disk_stalled(self.cx.now);
        self.cx.enqueue(transmit, needs_only_term);
    }
}
