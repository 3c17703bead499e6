//! A replicated log in which every worker votes, for clusters of one worker to a thousand.
//!
//! The algorithm is Raft (Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm", 2014),
//! as implemented by `raft-rs`. This crate adds what a cluster of whole machines needs around it:
//!
//! - `bootstrap`: a worker with an empty disk joins a cluster, always under a new id.
//! - `founding`: workers with empty disks found a cluster, but only when an operator asks them to.
//! - `node::reconfiguration`: the leader admits, promotes and removes workers in batches.
//! - `node::election`: election timers that keep elections short and cheap at any cluster size.
//! - `node::recovery`: a restarted worker finds out what its disk may have lost before it votes.
//! - `epoch`: if only the process restarted, a plain majority is enough for that recovery.
//! - `node::leader`: proposals, linearizable reads, and the conditions on which a leader steps down.
//! - `node::flow_control`: large entries go to a few followers at a time, so they do not delay heartbeats.
//!
//! The crate does no I/O and reads no clock. Messages, the time and completed writes go in through
//! `handle_*`. Messages, writes and events come out through `poll_*`. The same inputs always produce the same
//! outputs.
//!
//! It does not forward proposals, serve reads at followers, or tolerate Byzantine peers.

mod bootstrap;
mod epoch;
mod founding;
mod log;
mod membership;
mod message;
mod node;
mod replay;
mod state;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{ByteCount, ClusterId, Member, WorkerId};

use bootstrap::Bootstrap;
pub use founding::{Affiliation, AffiliationState, FoundingRequest};
pub use membership::{MIN_MEMBERS_TO_RESIZE, Membership};
pub use message::{ConsensusMessage, MAX_CONSENSUS_MESSAGE_BYTES, Transmit};
use node::RaftNode;
pub use state::{LogWrite, PersistentState, WriteId};

/// The limit on one command, and on the total size of the uncommitted commands.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    /// This worker. The id in it is ignored, because the cluster assigns ids.
    pub me: Member,
    /// The addresses to send join requests to.
    pub peers: Vec<String>,
    /// The cluster that a worker with no log belonged to, if its disk or its operator says so. Such a
    /// worker joins only that cluster, and never takes part in founding one.
    pub former_cluster: Option<ClusterId>,
    /// The random seed. It must differ at every start, because it is also the id of this incarnation.
    pub seed: u64,
    /// The operator asserts that the disk is not an old copy, so the worker may vote without a recovery
    /// query.
    pub trust_disk: bool,
    /// The operator asserts that the log of the member that had this address is gone for good. A worker with no log
    /// then answers recovery queries in that member's place.
    pub replaces_lost_disk: bool,
    /// The restart marker shows that the log ends with the last write that was reported durable on this
    /// machine, or with the write that followed it.
    pub is_log_current: bool,
    #[cfg(feature = "forgery")]
    pub omitted_check: Option<ClaimCheck>,
    /// The log is compacted into a snapshot once its entries and the obsolete part of the last snapshot are together
    /// larger than both this and the rest of that snapshot.
    pub snapshot_threshold: ByteCount,
    pub build: Build,
}

impl ConsensusConfig {
    pub fn new(me: Member, peers: Vec<String>, seed: u64) -> Self {
        Self {
            me,
            peers,
            former_cluster: None,
            seed,
            trust_disk: false,
            replaces_lost_disk: false,
            is_log_current: false,
            #[cfg(feature = "forgery")]
            omitted_check: None,
            snapshot_threshold: ByteCount::kib(512),
            build: Build::CURRENT,
        }
    }

    fn is_check_enabled(&self, _check: ClaimCheck) -> bool {
        #[cfg(feature = "forgery")]
        if self.omitted_check == Some(_check) {
            return false;
        }
        true
    }
}

/// The reasons for which a restarted worker's claim to have forgotten nothing is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimCheck {
    LaterEpoch,
    ChangedMembership,
}

#[derive(Clone, Debug)]
pub enum ConsensusEvent {
    /// This is always the first event. It carries this worker's id, which was read from its disk or newly
    /// assigned.
    Joined(WorkerId),
    /// The caller must replace its state with this snapshot. A new cluster's empty state is never delivered.
    Restore(Bytes),
    /// The next committed command. After a restart, the commands since the last snapshot are delivered again.
    Committed { index: u64, command: Bytes },
    /// The membership as of this point in the log.
    Membership(Arc<Membership>),
    /// The term or the leader has changed. If the leader is this worker, every command of earlier terms has
    /// been delivered. Pending reads are dropped, and pending proposals may or may not be committed.
    Leader { term: u64, leader: Option<WorkerId> },
    /// This read and all earlier ones may be answered from the current state.
    ReadConfirmed(ReadId),
    /// This id has been removed permanently. The worker can rejoin only with an empty log.
    Removed {
        /// The address of the member that said so.
        informant: String,
    },
    /// This worker has led alone from a copy of its log that was made before release 0.2 grew its cluster. The process
    /// must stop at once. The worker can rejoin only with an empty log.
    Diverged,
    /// The cluster that this worker asked to join is full, has fewer than [`MIN_MEMBERS_TO_RESIZE`] members, or needs more
    /// memory than this worker has. The text says which.
    CannotGrow(String),
    /// The cluster has this format version, which this build does not support. The process must stop. No entry from
    /// that point of the log on is delivered.
    Unsupported(FormatVersion),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    #[error("this worker does not lead the cluster")]
    NotLeader,
    /// A retry may succeed, unless the command is larger than [`MAX_COMMAND_BYTES`].
    #[error("the replicated log is busy")]
    Busy,
}

/// One worker's instance of the replicated log. After any call, poll it until it returns nothing.
pub struct Consensus {
    phase: Lifecycle,
    output: Output,
}

enum Lifecycle {
    Bootstrap(Box<Bootstrap>),
    Joined(Box<RaftNode>),
}

#[derive(Default)]
struct Output {
    transmits: VecDeque<Transmit>,
    events: VecDeque<ConsensusEvent>,
}

impl Consensus {
    /// `state` is what the disk holds, or `None` if the disk is empty.
    pub fn new(config: ConsensusConfig, state: Option<PersistentState>, now: Duration) -> Self {
        let mut output = Output::default();
        let phase = match state {
            Some(state) => Lifecycle::Joined(Box::new(RaftNode::restart(config, state, now, &mut output))),
            None => Lifecycle::Bootstrap(Box::new(Bootstrap::new(config, now))),
        };
        let mut consensus = Self { phase, output };
        consensus.handle_timeout(now);
        consensus
    }

    pub fn handle_message(&mut self, now: Duration, message: ConsensusMessage) {
        match &mut self.phase {
            Lifecycle::Bootstrap(bootstrap) => bootstrap.handle_message(now, message, &mut self.output),
            Lifecycle::Joined(node) => node.handle_message(now, message),
        }
        self.process_ready(now);
    }

    /// Runs the timers that are due. It may be called at any time, and must be called by
    /// [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Duration) {
        match &mut self.phase {
            Lifecycle::Bootstrap(bootstrap) => bootstrap.handle_timeout(now, &mut self.output),
            Lifecycle::Joined(node) => node.handle_timeout(now),
        }
        self.process_ready(now);
    }

    /// Reports that the last [`LogWrite`] is durable. The caller must retry a failed write, and never report
    /// it.
    pub fn handle_written(&mut self, now: Duration) {
        if let Lifecycle::Joined(node) = &mut self.phase {
            node.handle_written(now);
        }
        self.process_ready(now);
    }

    /// Begins to found a cluster, if this worker is one of the founders and belongs to no cluster. Call it at the founder
    /// whose address sorts first, and repeat the call until that worker is a member.
    pub fn found(&mut self, now: Duration, request: FoundingRequest) {
        if let Lifecycle::Bootstrap(bootstrap) = &mut self.phase {
            bootstrap.found(now, request);
        }
        self.process_ready(now);
    }

    pub fn affiliation(&self) -> Affiliation {
        let (config, state) = match &self.phase {
            Lifecycle::Bootstrap(bootstrap) => (&bootstrap.config, bootstrap.state()),
            Lifecycle::Joined(node) => (&node.cx.config, AffiliationState::Member(node.cx.identity.cluster)),
        };
        Affiliation { address: config.me.address.clone(), peers: config.peers.clone(), state }
    }

    /// Appends a command to the log. Returns the index that the command will have if it is committed.
    pub fn propose(&mut self, now: Duration, command: Bytes) -> Result<u64, ConsensusError> {
        self.as_leader(now, |node| node.propose(command))
    }

    /// Appends an empty entry and returns its index. A worker stores the commit index with each write, so a
    /// disk that holds this entry also records that all the entries applied so far are committed.
    pub fn propose_barrier(&mut self, now: Duration) -> Result<u64, ConsensusError> {
        self.propose(now, Bytes::new())
    }

    /// At the leader, returns the members that have fsynced the entry at `index`. It is empty until that
    /// entry is applied.
    pub fn members_holding(&self, index: u64) -> impl Iterator<Item = &Member> {
        self.node().into_iter().flat_map(move |node| node.cx.members_holding(index))
    }

    /// Starts a linearizable read, which will see everything that any leader has committed so far.
    pub fn read(&mut self, now: Duration) -> Result<ReadId, ConsensusError> {
        self.as_leader(now, RaftNode::read)
    }

    /// Removes a worker as soon as the others have a quorum without it, and are not too few. The request does not
    /// survive a change of leader. A leader that is asked to remove itself transfers leadership instead.
    pub fn remove(&mut self, now: Duration, id: WorkerId) -> Result<(), ConsensusError> {
        self.as_leader(now, |node| node.remove(id))
    }

    /// Withdraws any request to remove a worker, and returns whether it is now sure to stay. It is not while a change of
    /// the membership is under way, because that change may be its removal.
    pub fn cancel_removal(&mut self, now: Duration, id: WorkerId) -> bool {
        self.as_leader(now, |node| node.cancel_removal(id)).unwrap_or(false)
    }

    /// At the leader, returns the workers that are no longer members, but whose votes an election might still need.
    pub fn departing(&self) -> impl Iterator<Item = &Member> {
        self.node().into_iter().flat_map(RaftNode::departing)
    }

    /// Raises the cluster version, if every member supports `version`. Repeat the call until the membership shows it.
    pub fn finalize(&mut self, now: Duration, version: FormatVersion) -> Result<(), ConsensusError> {
        self.as_leader(now, |node| node.finalize(version))
    }

    /// Tries to transfer leadership to a worker that `is_allowed` accepts. Repeat the call while this worker
    /// leads.
    pub fn transfer_leadership(
        &mut self,
        now: Duration,
        reason: &str,
        is_allowed: impl Fn(WorkerId) -> bool,
    ) -> Result<(), ConsensusError> {
        self.as_leader(now, |node| {
            node.cx.transfer_leadership(reason, is_allowed);
            Ok(())
        })
    }

    /// Makes a leader a follower. Unlike a transfer, this needs no message, but the others first wait for their election timeout.
    pub fn step_down(&mut self, now: Duration) {
        // An error means that this worker no longer leads, which is the goal.
        let _ = self.as_leader(now, |node| {
            node.step_down();
            Ok(())
        });
    }

    /// Sets whether jobs depend on the leader, in which case a silent leader is replaced sooner. Every worker
    /// should derive this from the replicated state, so that all of them agree.
    pub fn set_busy(&mut self, is_busy: bool) {
        if let Lifecycle::Joined(node) = &mut self.phase {
            node.cx.is_busy = is_busy;
        }
    }

    /// Sets how much memory the replicated state takes. A leader refuses a worker whose cap is too small for that.
    pub fn set_catalog_size(&mut self, size: ByteCount) {
        if let Lifecycle::Joined(node) = &mut self.phase {
            node.cx.catalog_size = size;
        }
    }

    /// At a newly elected leader, returns the previous leader if its silence caused the election.
    pub fn silent_predecessor(&self) -> Option<WorkerId> {
        self.node()?.silent_leader()
    }

    /// Takes a snapshot if one is needed. `encode` must return the state with every event so far applied.
    /// `obsolete` is how much of the latest snapshot holds data that the state has dropped since.
    ///
    /// Returns the new snapshot, which contains the encoded state. The log keeps that buffer until the next one.
    pub fn compact_if_due(
        &mut self,
        now: Duration,
        obsolete: ByteCount,
        encode: impl FnOnce() -> Bytes,
    ) -> Option<Bytes> {
        if let Lifecycle::Joined(node) = &mut self.phase
            && self.output.events.is_empty()
            && node.wants_snapshot(obsolete)
        {
            let snapshot = node.compact(&encode());
            self.process_ready(now);
            return Some(snapshot);
        }
        None
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.output.transmits.pop_front()
    }

    /// Returns nothing while a write is in progress. The changes made in the meantime share the next write.
    pub fn poll_write(&mut self) -> Option<LogWrite> {
        match &mut self.phase {
            Lifecycle::Bootstrap(_) => None,
            Lifecycle::Joined(node) => node.poll_write(),
        }
    }

    pub fn poll_event(&mut self) -> Option<ConsensusEvent> {
        self.output.events.pop_front()
    }

    /// Frees the room for more than `messages` in each outgoing queue. No queued message is dropped.
    pub fn shrink_queues(&mut self, messages: usize) {
        self.output.transmits.shrink_to(messages);
        self.output.events.shrink_to(messages);
        if let Lifecycle::Joined(node) = &mut self.phase {
            node.cx.outbox.shrink_to(messages);
            node.cx.events.shrink_to(messages);
        }
    }

    pub fn poll_timeout(&self) -> Duration {
        match &self.phase {
            Lifecycle::Bootstrap(bootstrap) => bootstrap.poll_timeout(),
            Lifecycle::Joined(node) => node.poll_timeout(),
        }
    }

    pub fn id(&self) -> Option<WorkerId> {
        self.node().map(|node| node.cx.id())
    }

    /// The cluster's id, which the founder drew at random. It is known as soon as this worker's id is.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.node().map(|node| node.cx.identity.cluster)
    }

    pub fn term(&self) -> u64 {
        self.node().map_or(0, |node| node.leadership().0)
    }

    pub fn leader(&self) -> Option<WorkerId> {
        self.node()?.leadership().1
    }

    pub fn membership(&self) -> &Arc<Membership> {
        self.node().map_or(Membership::empty(), |node| &node.cx.membership)
    }

    /// Whether this worker has a leader, and holds every entry that its disk may have lost.
    pub fn is_caught_up(&self) -> bool {
        self.node().is_some_and(RaftNode::is_caught_up)
    }

    /// Whether this worker is a voter, and would know after a power cut that the change which made it one has ended. Until
    /// then, an election may still need a majority of the earlier voters.
    pub fn is_durable_voter(&self) -> bool {
        self.node().is_some_and(|node| node.cx.is_durable_voter())
    }

    /// The format version of everything that this worker writes to the log. It may be ahead of the events that have
    /// not been polled yet.
    pub fn cluster_version(&self) -> FormatVersion {
        self.node().map_or(FormatVersion::OLDEST, |node| node.cx.cluster_version())
    }

    /// Whether this worker restarted with other memory, cores, failure domain or build than the membership lists for it.
    pub fn has_outdated_resources(&self) -> bool {
        self.node().is_some_and(|node| node.cx.has_outdated_resources())
    }

    /// Whether an entry that this worker has not applied yet changes a member's memory, cores or failure domain. Even a
    /// leader applies an entry only once it is on its own disk, so its followers may do so first.
    pub fn has_unapplied_resources(&self, id: WorkerId) -> bool {
        self.node().is_some_and(|node| node.cx.has_unapplied_resources(id))
    }

    /// Whether this worker, or a member that it has heard from, is at another address than the membership lists.
    pub fn knows_of_outdated_address(&self) -> bool {
        self.node().is_some_and(|node| node.cx.knows_of_outdated_address())
    }

    /// Whether this worker has restarted, and too few peers have answered to show what its disk may have
    /// lost.
    pub fn is_recovering(&self) -> bool {
        self.node().is_some_and(RaftNode::is_recovering)
    }

    /// Whether this worker has restarted, and may vote because a majority confirmed that it forgot nothing.
    pub fn has_resumed(&self) -> bool {
        self.node().is_some_and(RaftNode::has_resumed)
    }

    /// Whether a write has been pending for so long that this worker has stopped following the log.
    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.node().is_some_and(|node| node.cx.is_disk_stalled(now))
    }

    fn node(&self) -> Option<&RaftNode> {
        match &self.phase {
            Lifecycle::Bootstrap(_) => None,
            Lifecycle::Joined(node) => Some(node),
        }
    }

    fn as_leader<T>(
        &mut self,
        now: Duration,
        act: impl FnOnce(&mut RaftNode) -> Result<T, ConsensusError>,
    ) -> Result<T, ConsensusError> {
        let Lifecycle::Joined(node) = &mut self.phase else { return Err(ConsensusError::NotLeader) };
        node.advance_clock(now);
        let result = if node.cx.is_leading() { act(node) } else { Err(ConsensusError::NotLeader) };
        self.process_ready(now);
        result
    }

    fn process_ready(&mut self, now: Duration) {
        if let Lifecycle::Bootstrap(bootstrap) = &mut self.phase
            && let Some((config, state)) = bootstrap.take_initial_state(now)
        {
            self.phase = Lifecycle::Joined(Box::new(RaftNode::fresh(config, state, now, &mut self.output)));
        }
        if let Lifecycle::Joined(node) = &mut self.phase {
            node.process_ready(&mut self.output);
        }
    }
}

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check_stored("consensus", |formats| {
        if formats.is_spoken() {
            formats.add::<(ConsensusMessage, Vec<usize>)>("message");
        }
        formats.add::<LogWrite>("log-record");
        formats.add::<Membership>("snapshot");
        formats.add::<membership::MembershipChange>("entry");
        formats.add::<Vec<(WorkerId, epoch::RecoveryEpoch)>>("crash-vector");
    });
}
