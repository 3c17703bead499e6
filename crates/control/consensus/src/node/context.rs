//! The state that all the parts of a node share: `raft-rs`, the membership, the time and the outgoing queues.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use raft::{INVALID_ID, RawNode, StateRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, Member, WorkerId};

use super::write_queue::WriteQueue;
use crate::log::Log;
use crate::membership::{IncarnationId, Membership, MembershipChange};
use crate::message::{ConsensusMessage, MessageBody, PeerMessage, Transmit};
use crate::state::{HardState, LogPosition, NodeIdentity, PersistentState};
use crate::{ConsensusConfig, ConsensusEvent, MAX_COMMAND_BYTES};

pub(super) const TICK: Duration = Duration::from_millis(100);
pub(super) const HEARTBEAT_TICKS: u32 = 5;
const ELECTION_TICKS: u32 = 20;
/// A follower forgets its leader after this much silence. The `election` module may replace it sooner.
pub(super) const ELECTION_TIMEOUT: Duration = TICK.saturating_mul(ELECTION_TICKS);
/// A candidate that has not won within this time of asking for votes steps down, and so does a leader that has not
/// committed an entry. So nobody can use a vote or an acknowledgement that is older than this. Recovery relies on that.
pub(super) const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);
/// How many addresses are kept for senders that are not in this worker's membership, which may be out of
/// date.
const MAX_UNKNOWN_PEERS: usize = 64;
const MAX_APPEND_BYTES: u64 = 128 << 10;
const MAX_APPENDS_IN_FLIGHT: usize = 8;

pub(crate) struct RaftContext {
    pub config: ConsensusConfig,
    pub identity: NodeIdentity,
    pub now: Duration,
    pub random: SmallRng,
    pub raw_node: RawNode<Log>,
    /// The membership as of `applied`.
    pub membership: Arc<Membership>,
    pub applied: LogPosition,
    pub is_busy: bool,
    pub catalog_size: ByteCount,
    pub(super) write_queue: WriteQueue,
    pub outbox: Vec<Transmit>,
    pub events: Vec<ConsensusEvent>,
    unknown_peers: BTreeMap<WorkerId, String>,
    /// The members whose latest message came from another address than their record has. Only a leader can correct a
    /// record, and its election may need those members.
    moved_peers: BTreeMap<WorkerId, AddressChange>,
}

struct AddressChange {
    recorded: String,
    current: String,
}

impl RaftContext {
    pub(super) fn new(
        mut config: ConsensusConfig,
        state: PersistentState,
        membership: Membership,
        now: Duration,
    ) -> Self {
        let PersistentState { identity, hard_state, claim, snapshot, entries, .. } = state;
        config.me.id = identity.id;
        let settings = raft::Config {
            id: identity.id.0,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            election_tick: ELECTION_TICKS as usize,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            max_uncommitted_size: MAX_COMMAND_BYTES as u64,
            ..Default::default()
        };
        let membership = Arc::new(membership);
        let applied = snapshot.at;
        let log = Log::new(hard_state, snapshot, membership.clone(), entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        // An invalid claim stays on disk until the next write. That is safe, because the restart marker cannot
        // match the log before then.
        let claim = claim.filter(|_| config.is_log_current);
        Self {
            write_queue: WriteQueue::new(hard_state, claim, IncarnationId(config.seed)),
            random: SmallRng::seed_from_u64(!config.seed),
            raw_node: RawNode::new(&settings, log, &logger)
                .expect("the settings and the membership are valid"),
            config,
            identity,
            now,
            membership,
            applied,
            is_busy: false,
            catalog_size: ByteCount(0),
            outbox: Vec::new(),
            events: vec![ConsensusEvent::Joined(identity.id)],
            unknown_peers: BTreeMap::new(),
            moved_peers: BTreeMap::new(),
        }
    }

    pub fn id(&self) -> WorkerId {
        self.identity.id
    }

    pub fn incarnation(&self) -> IncarnationId {
        IncarnationId(self.config.seed)
    }

    pub fn role(&self) -> StateRole {
        self.raw_node.raft.state
    }

    pub fn term(&self) -> u64 {
        self.raw_node.raft.term
    }

    pub fn last(&self) -> LogPosition {
        let log = &self.raw_node.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    pub fn hard_state(&self) -> HardState {
        let raft = &self.raw_node.raft;
        HardState { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed }
    }

    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.write_queue.oldest_wait(now) >= QUORUM_TIMEOUT
    }

    pub fn has_leader(&self) -> bool {
        self.raw_node.raft.leader_id != INVALID_ID
    }

    /// Whether this worker leads, and has applied everything that earlier leaders committed.
    pub fn is_leading(&self) -> bool {
        self.role() == StateRole::Leader && self.applied.term == self.term()
    }

    pub fn is_durable_voter(&self) -> bool {
        self.membership.is_voter(self.id())
            && self.membership.is_stable()
            && self.write_queue.holds_commit(self.membership.version())
    }

    pub fn is_sole_member(&self) -> bool {
        self.membership.records().map(|record| record.member.id).eq([self.id()])
    }

    pub fn members_holding(&self, index: u64) -> impl Iterator<Item = &Member> {
        let is_applied = self.is_leading() && index <= self.applied.index;
        let progress = self.raw_node.raft.prs();
        self.membership.members().filter(move |member| {
            is_applied && progress.get(member.id.0).is_some_and(|progress| progress.matched >= index)
        })
    }

    /// Asks an allowed voter that holds every committed entry to take over at once.
    pub fn transfer_leadership(&mut self, reason: &str, is_allowed: impl Fn(WorkerId) -> bool) {
        let raft = &self.raw_node.raft;
        let is_eligible = |id: &WorkerId| {
            let progress =
                raft.prs().get(id.0).filter(|_| *id != self.identity.id && self.membership.is_voter(*id));
            progress
                .is_some_and(|progress| progress.recent_active && progress.matched >= raft.raft_log.committed)
        };
        let successor = self
            .membership
            .members()
            .map(|member| member.id)
            .filter(|id| is_eligible(id) && is_allowed(*id))
            .choose(&mut self.random);
        if let (Some(successor), None) = (successor, raft.lead_transferee) {
            tracing::info!(%successor, reason, "handing the leadership over");
            self.raw_node.transfer_leader(successor.0);
        }
    }

    pub fn has_outdated_resources(&self) -> bool {
        let me = &self.config.me;
        self.membership.member(me.id).is_some_and(|listed| have_other_resources(listed, me))
            || self.membership.build(me.id).is_some_and(|listed| listed != self.config.build)
    }

    pub fn has_unapplied_resources(&self, id: WorkerId) -> bool {
        let Some(listed) = self.membership.member(id) else { return false };
        let differs = |new: &Member| new.id == id && have_other_resources(new, listed);
        let unapplied = self.raw_node.store().entries_from(self.applied.index + 1);
        unapplied.filter(|entry| entry.is_membership_change).any(|entry| {
            matches!(MembershipChange::decode(&entry.data), MembershipChange::EnterJoint { records, .. }
                if records.iter().any(|record| differs(&record.member)))
        })
    }

    /// Whether the log, as far as it is applied, has a version in which this build does no work. A leader then raises it.
    pub fn awaits_migration(&self) -> bool {
        self.stored_version() < self.cluster_version()
    }

    /// The version to store. It stays behind until the migration, so that an older release can still read the log.
    pub fn stored_version(&self) -> FormatVersion {
        if self.membership.is_empty() { self.cluster_version() } else { self.membership.cluster_version() }
    }

    /// The version to work in. Without a membership, or before the migration, it is the oldest that this build supports.
    pub fn cluster_version(&self) -> FormatVersion {
        self.membership.cluster_version().max(self.config.build.formats.oldest)
    }

    /// Keeps the address of a sender that the membership does not list there, so that it can be answered.
    pub fn remember_address(&mut self, peer: WorkerId, address: String) {
        match self.membership.record(peer).map(|record| &record.member.address) {
            Some(recorded) if *recorded == address => _ = self.moved_peers.remove(&peer),
            Some(recorded) => {
                self.moved_peers.retain(|&id, _| self.membership.record(id).is_some());
                self.moved_peers.insert(peer, AddressChange { recorded: recorded.clone(), current: address });
            }
            None => {
                if self.unknown_peers.len() >= MAX_UNKNOWN_PEERS {
                    self.unknown_peers.pop_first();
                }
                self.unknown_peers.insert(peer, address);
            }
        }
    }

    /// Returns the current addresses of at most `count` random members that have moved.
    pub fn sample_moved_peers(&mut self, except: WorkerId, count: usize) -> Vec<String> {
        let others = self.moved_peers.iter().filter(|&(&id, _)| id != except);
        let chosen = others.choose_multiple(&mut self.random, count);
        chosen.into_iter().map(|(_, change)| change.current.clone()).collect()
    }

    pub fn send(&mut self, to: WorkerId, payload: PeerMessage) {
        if let Some(transmit) = self.address(to, payload) {
            self.enqueue(transmit, false);
        }
    }

    /// Sends a message after all pending writes, even at a leader.
    pub fn send_when_durable(&mut self, to: WorkerId, payload: PeerMessage) {
        if let Some(transmit) = self.address(to, payload) {
            self.write_queue.send_when_durable(transmit, &mut self.outbox);
        }
    }

    pub fn send_to(&mut self, address: String, body: MessageBody) {
        self.enqueue(self.transmit(address, body), false);
    }

    /// Tells a worker that it has been removed, once that removal is durable on this disk.
    pub fn notify_removed(&mut self, id: WorkerId, address: String) {
        let transmit = self.transmit(address, self.body(id, PeerMessage::Removed));
        self.write_queue.send_when_durable(transmit, &mut self.outbox);
    }

    pub fn address(&self, to: WorkerId, payload: PeerMessage) -> Option<Transmit> {
        Some(self.transmit(self.current_address(to)?.clone(), self.body(to, payload)))
    }

    pub fn current_address(&self, peer: WorkerId) -> Option<&String> {
        let recorded = self.membership.record(peer).map(|record| &record.member.address);
        let moved = self.moved_peers.get(&peer).filter(|change| Some(&change.recorded) == recorded);
        moved.map(|change| &change.current).or(recorded).or(self.unknown_peers.get(&peer))
    }

    pub fn has_moved(&self) -> bool {
        self.membership.member(self.id()).is_some_and(|listed| listed.address != self.config.me.address)
    }

    pub fn knows_of_outdated_address(&self) -> bool {
        let is_outdated = |(&id, change): (&WorkerId, &AddressChange)| {
            self.membership.member(id).is_some_and(|listed| listed.address == change.recorded)
        };
        self.has_moved() || self.moved_peers.iter().any(is_outdated)
    }

    /// Holds a message until the state that it depends on is durable. A leader's messages depend only on its
    /// term, because it may replicate entries while it writes them (section 10.2.1 of Ongaro's dissertation).
    pub fn enqueue(&mut self, transmit: Transmit, needs_only_term: bool) {
        if (needs_only_term || self.role() == StateRole::Leader) && self.write_queue.holds_term(self.term()) {
            self.outbox.push(transmit);
        } else {
            self.write_queue.send_when_durable(transmit, &mut self.outbox);
        }
    }

    pub fn body(&self, to: WorkerId, payload: PeerMessage) -> MessageBody {
        MessageBody::Peer { cluster: self.identity.cluster, from: self.id(), to, payload }
    }

    fn transmit(&self, to: String, body: MessageBody) -> Transmit {
        Transmit { to, message: ConsensusMessage { reply_to: self.config.me.address.clone(), body } }
    }
}

/// Whether two records differ in what a running job copies from them when the worker comes up.
fn have_other_resources(a: &Member, b: &Member) -> bool {
    (a.memory, a.cores, &a.failure_domain) != (b.memory, b.cores, &b.failure_domain)
}
