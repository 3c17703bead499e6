//! A replicated log in which every worker votes, from one worker to a thousand.
//!
//! Raft itself is `raft-rs`. This crate adds what a cluster of whole machines needs around it:
//!
//! - `bootstrap`: a worker with an empty disk founds a cluster or joins one, always under a fresh id.
//! - `node::membership`: the leader admits, promotes and removes workers, in batches.
//! - `node::election`: elections that stay quick and quiet at any size.
//! - `node::query`: a restarted worker finds out what its disk may have forgotten.
//! - `epoch`: a restart of only the process needs no more than a majority for that.
//! - `node::leader`: proposals, confirmed reads, and when a leader must give way.
//! - `node::flow_control`: large entries leave a few at a time, so that heartbeats do not wait behind them.
//!
//! There is no I/O and no clock. Messages, time and finished writes go in through `handle_*`;
//! messages, writes and events come out through `poll_*`. The same inputs give the same outputs.
//!
//! Left out: forwarding of proposals, reads at followers, and peers that lie.

mod bootstrap;
mod epoch;
mod log;
mod message;
mod replay;
mod node;
mod membership;
mod state;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{ByteCount, Member, WorkerId};

use bootstrap::Bootstrap;
pub use message::{MalformedMessage, MAX_CONSENSUS_MESSAGE_BYTES, ConsensusMessage, Transmit};
use node::RaftNode;
pub use membership::Membership;
pub use state::{PersistentState, LogWrite, WriteId};

/// The largest command that may be proposed, and the most that may be uncommitted at once.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    /// This worker. Its id is ignored: the cluster gives it one.
    pub me: Member,
    /// Addresses to ask for admission. Workers that are listed in their own `peers` found a cluster
    /// together if every one of them has an empty disk. With none, this worker founds one alone.
    pub peers: Vec<String>,
    /// The cluster that a worker with no log belonged to, if its disk still says so. Such a worker
    /// joins only that cluster, and never takes part in founding one.
    pub former_cluster: Option<u64>,
    /// Must differ at every start, since it also tells this process from earlier ones.
    pub seed: u64,
    /// The operator's word that the disk is not an old copy, so that it may vote without a survey.
    pub trust_disk: bool,
    /// The machine's memory shows that the log ends with the last write that was reported durable here, or with
    /// the one that was under way after it.
    pub is_log_current: bool,
    #[cfg(feature = "forgery")]
    pub omitted_check: Option<ClaimCheck>,
    /// The log is folded into a snapshot once it has outgrown both this and the last snapshot.
    pub snapshot_threshold: ByteCount,
}

impl ConsensusConfig {
    pub fn new(me: Member, peers: Vec<String>, seed: u64) -> Self {
        Self {
            me,
            peers,
            former_cluster: None,
            seed,
            trust_disk: false,
            is_log_current: false,
            #[cfg(feature = "forgery")]
            omitted_check: None,
            snapshot_threshold: ByteCount::kib(512),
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

/// The grounds on which a worker's claim to have forgotten nothing is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimCheck {
    LaterEpoch,
    ChangedMembership,
}

#[derive(Clone, Debug)]
pub enum ConsensusEvent {
    /// The first event: this worker's id, read from its disk or newly given.
    Joined(WorkerId),
    /// The state must be replaced by this snapshot. A new cluster's empty state is never sent.
    Restore(Bytes),
    /// The next command of the log. After a restart, those since the snapshot come again.
    Committed { index: u64, command: Bytes },
    /// The members, as of this point in the log.
    Membership(Arc<Membership>),
    /// If the leader is this worker, every command of earlier terms has been delivered. Reads and
    /// proposals that were under way end here, and the proposals may or may not be committed.
    Leader { term: u64, leader: Option<WorkerId> },
    /// This read and all before it may be answered from the state as it now is.
    ReadConfirmed(ReadId),
    /// This id is out of the cluster for good. To come back, start again with an empty disk.
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    #[error("this worker does not lead the cluster")]
    NotLeader,
    /// Trying again soon can help, unless the command is over [`MAX_COMMAND_BYTES`].
    #[error("the log cannot take this much now")]
    Busy,
}

/// One worker's part in the log. After any call, poll it until it has nothing more to give.
pub struct Consensus {
    phase: Phase,
    output: Output,
}

enum Phase {
    Bootstrap(Box<Bootstrap>),
    Joined(Box<RaftNode>),
}

#[derive(Default)]
struct Output {
    transmits: VecDeque<Transmit>,
    events: VecDeque<ConsensusEvent>,
}

impl Consensus {
    /// `state` is what the disk holds, if anything.
    pub fn new(config: ConsensusConfig, state: Option<PersistentState>, now: Duration) -> Self {
        let mut output = Output::default();
        let phase = match state {
            Some(state) => Phase::Joined(Box::new(RaftNode::restart(config, state, now, &mut output))),
            None => Phase::Bootstrap(Box::new(Bootstrap::new(config, now))),
        };
        let mut consensus = Self { phase, output };
        consensus.handle_timeout(now);
        consensus
    }

    pub fn handle_message(&mut self, now: Duration, message: ConsensusMessage) {
        match &mut self.phase {
            Phase::Bootstrap(bootstrap) => bootstrap.handle_message(message, &mut self.output),
            Phase::Joined(node) => node.handle_message(now, message),
        }
        self.process_ready(now);
    }

    /// Does whatever is due. It may be called at any time, and must be by [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Duration) {
        match &mut self.phase {
            Phase::Bootstrap(bootstrap) => bootstrap.handle_timeout(now, &mut self.output),
            Phase::Joined(node) => node.handle_timeout(now),
        }
        self.process_ready(now);
    }

    /// The last [`LogWrite`] is now durable. One that fails must be tried again, and never reported.
    pub fn handle_written(&mut self, now: Duration) {
        if let Phase::Joined(node) = &mut self.phase {
            node.handle_written(now);
        }
        self.process_ready(now);
    }

    /// Appends a command to the log, and gives the index that it will have if it is committed.
    pub fn propose(&mut self, now: Duration, command: Bytes) -> Result<u64, ConsensusError> {
        self.as_leader(now, |node| node.propose(command))
    }

    /// Appends an empty entry, and gives its index. A worker stores the commit index along with each write,
    /// so a disk that holds this entry also records that all entries applied so far are committed.
    pub fn propose_barrier(&mut self, now: Duration) -> Result<u64, ConsensusError> {
        self.propose(now, Bytes::new())
    }

    /// At the leader, the members that have fsynced the entry at `index`. None are given until it is applied.
    pub fn members_holding(&self, index: u64) -> impl Iterator<Item = &Member> {
        self.node().into_iter().flat_map(move |node| node.members_holding(index))
    }

    /// Starts a read that will see everything committed so far, by this leader or any other.
    pub fn read(&mut self, now: Duration) -> Result<ReadId, ConsensusError> {
        self.as_leader(now, RaftNode::read)
    }

    /// Takes a worker out of the cluster, as soon as the rest can do without it. A new leader must
    /// be asked again. A leader that is asked to remove itself hands over instead.
    pub fn remove(&mut self, now: Duration, id: WorkerId) -> Result<(), ConsensusError> {
        self.as_leader(now, |node| node.remove(id))
    }

    /// Tries to pass the lead to one of the willing. Ask again for as long as this worker leads.
    pub fn transfer_leadership(&mut self, now: Duration, is_allowed: impl Fn(WorkerId) -> bool) -> Result<(), ConsensusError> {
        self.as_leader(now, |node| {
            node.transfer_leadership(is_allowed);
            Ok(())
        })
    }

    /// Says whether work is waiting on the leader, which is then replaced sooner if it falls silent. Every worker
    /// should derive this from the replicated state, so that all agree.
    pub fn set_busy(&mut self, is_busy: bool) {
        if let Phase::Joined(node) = &mut self.phase {
            node.is_busy = is_busy;
        }
    }

    /// At a leader that has just been elected, its predecessor, unless that one handed over.
    pub fn silent_predecessor(&self) -> Option<WorkerId> {
        self.node()?.silent_leader()
    }

    /// Takes a snapshot if one is needed. `encode` gives the state with every event so far applied.
    pub fn compact_if_due(&mut self, now: Duration, encode: impl FnOnce() -> Bytes) {
        if let Phase::Joined(node) = &mut self.phase
            && self.output.events.is_empty()
            && node.wants_snapshot()
        {
            node.compact(&encode());
            self.process_ready(now);
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.output.transmits.pop_front()
    }

    /// Gives nothing while a write is under way. Changes meanwhile go into the next one together.
    pub fn poll_write(&mut self) -> Option<LogWrite> {
        match &mut self.phase {
            Phase::Bootstrap(_) => None,
            Phase::Joined(node) => node.poll_write(),
        }
    }

    pub fn poll_event(&mut self) -> Option<ConsensusEvent> {
        self.output.events.pop_front()
    }

    pub fn poll_timeout(&self) -> Duration {
        match &self.phase {
            Phase::Bootstrap(bootstrap) => bootstrap.poll_timeout(),
            Phase::Joined(node) => node.poll_timeout(),
        }
    }

    pub fn id(&self) -> Option<WorkerId> {
        self.node().map(RaftNode::id)
    }

    /// Drawn when the cluster was founded. It is known as soon as the id is.
    pub fn cluster(&self) -> Option<u64> {
        self.node().map(RaftNode::cluster)
    }

    pub fn term(&self) -> u64 {
        self.node().map_or(0, |node| node.leadership().0)
    }

    pub fn leader(&self) -> Option<WorkerId> {
        self.node()?.leadership().1
    }

    pub fn membership(&self) -> &Arc<Membership> {
        self.node().map_or(Membership::empty(), RaftNode::membership)
    }

    /// Whether this worker has heard from a leader, and holds all that its disk may have forgotten.
    pub fn is_caught_up(&self) -> bool {
        self.node().is_some_and(RaftNode::is_caught_up)
    }

    /// Whether it has restarted with other memory or cores than the roster says, until the leader corrects that.
    pub fn has_outdated_resources(&self) -> bool {
        self.node().is_some_and(RaftNode::has_outdated_resources)
    }

    /// Whether it has restarted, and too few have answered for it to know what its disk may have forgotten.
    pub fn is_recovering(&self) -> bool {
        self.node().is_some_and(RaftNode::is_recovering)
    }

    /// Whether it has restarted, and may vote because a majority has confirmed that it forgot nothing.
    pub fn has_resumed(&self) -> bool {
        self.node().is_some_and(RaftNode::has_resumed)
    }

    /// Whether a write has been waiting so long that this worker has stopped following the log.
    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.node().is_some_and(|node| node.is_disk_stalled(now))
    }

    fn node(&self) -> Option<&RaftNode> {
        match &self.phase {
            Phase::Bootstrap(_) => None,
            Phase::Joined(node) => Some(node),
        }
    }

    fn as_leader<T>(
        &mut self,
        now: Duration,
        act: impl FnOnce(&mut RaftNode) -> Result<T, ConsensusError>,
    ) -> Result<T, ConsensusError> {
        let Phase::Joined(node) = &mut self.phase else { return Err(ConsensusError::NotLeader) };
        node.advance_clock(now);
        let result = if node.is_leading() { act(node) } else { Err(ConsensusError::NotLeader) };
        self.process_ready(now);
        result
    }

    fn process_ready(&mut self, now: Duration) {
        if let Phase::Bootstrap(bootstrap) = &mut self.phase
            && let Some((config, state)) = bootstrap.take_initial_state()
        {
            self.phase = Phase::Joined(Box::new(RaftNode::fresh(config, state, now, &mut self.output)));
        }
        if let Phase::Joined(node) = &mut self.phase {
            node.process_ready(&mut self.output);
        }
    }
}
