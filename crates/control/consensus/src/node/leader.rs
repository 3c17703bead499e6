//! The leader's role: proposals, linearizable reads, and stepping down.
//!
//! Reads use the ReadIndex protocol (section 6.4 of Ongaro's dissertation), in batches. A leader steps down
//! when a majority is silent (Raft's CheckQuorum) or when an entry is not committed in time. It transfers
//! leadership when its own disk falls behind the others'.
//!
//! An entry that arrives during a write waits for that write and then for its own. If two writes take so long that it
//! would expire, the leader takes one command at a time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::{ReadState, StateRole};

use super::context::{HEARTBEAT_TICKS, QUORUM_TIMEOUT, RaftContext, TICK};
use super::departures::Departures;
use super::flow_control::FlowControl;
use super::raft_internals::RaftInternals;
use super::reconfiguration::{self, PendingChanges};
use crate::{ConsensusError, ConsensusEvent, MAX_COMMAND_BYTES, ReadId};

/// A leader transfers leadership if a write takes this long while the followers commit without it.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(3);
/// An entry can wait for two writes of this length, and still be committed within [`QUORUM_TIMEOUT`].
const MAX_PIPELINED_WRITE_TIME: Duration = Duration::from_millis(3500);
/// A ReadIndex round sends a message to every worker, so rounds are spaced by this much per worker.
const READ_GAP_PER_WORKER: Duration = Duration::from_micros(100);
const MAX_UNCOMMITTED_ENTRIES: u64 = 4096;

/// The state that a leader has for one term.
pub(super) struct Leadership {
    pub term: u64,
    tick_at: Duration,
    /// The log's last index and the time, for each append that has not been committed yet.
    uncommitted: VecDeque<(u64, Duration)>,
    /// Whether an entry of this term has been committed within [`MAX_PIPELINED_WRITE_TIME`].
    may_pipeline: bool,
    pub reads: ReadIndexQueue,
    pub pending_changes: PendingChanges,
    pub departures: Departures,
    pub flow_control: FlowControl,
}

/// One ReadIndex round runs at a time. It serves every read that was requested before it began.
pub(super) struct ReadIndexQueue {
    requested: ReadId,
    begun: ReadId,
    /// The last confirmed read, and the index that must be applied before it is answered.
    confirmed: Option<(ReadId, u64)>,
    answered: ReadId,
    begin_at: Duration,
}

impl Leadership {
    pub fn new(term: u64, now: Duration) -> Self {
        Self {
            term,
            tick_at: now + TICK,
            uncommitted: VecDeque::new(),
            may_pipeline: false,
            reads: ReadIndexQueue::new(term),
            pending_changes: PendingChanges::default(),
            departures: Departures::default(),
            flow_control: FlowControl::default(),
        }
    }

    pub fn poll_timeout(&self) -> Duration {
        if self.reads.are_waiting_to_begin() { self.tick_at.min(self.reads.begin_at) } else { self.tick_at }
    }

    /// Starts the membership change or the read that the latest input has made possible.
    pub fn advance(&mut self, cx: &mut RaftContext) {
        self.departures.advance(cx);
        if cx.is_leading() {
            reconfiguration::leave_joint_consensus(cx);
            if cx.awaits_migration() {
                self.pending_changes.propose(cx);
            }
            self.reads.begin_round(cx);
        }
        let log = &cx.raw_node.raft.raft_log;
        if self.uncommitted.back().map_or(log.committed, |(index, _)| *index) < log.last_index() {
            self.uncommitted.push_back((log.last_index(), cx.now));
        }
        while let Some((_, since)) = self.uncommitted.pop_front_if(|(index, _)| *index <= log.committed) {
            self.may_pipeline |= cx.now - since <= MAX_PIPELINED_WRITE_TIME;
        }
    }

    /// Appends a command to the log, and returns its index.
    pub fn propose(&self, cx: &mut RaftContext, command: Bytes) -> Result<u64, ConsensusError> {
        let limit = if self.may_pipeline { MAX_UNCOMMITTED_ENTRIES } else { 1 };
        if command.len() > MAX_COMMAND_BYTES || cx.last().index - cx.applied.index >= limit {
            return Err(ConsensusError::Busy);
        }
        cx.raw_node.propose_shared(command).map_err(|_| ConsensusError::Busy)?;
        Ok(cx.last().index)
    }

    /// Whether an entry has been uncommitted for so long that the leader must step down.
    pub fn has_expired(&self, now: Duration) -> bool {
        self.uncommitted.front().is_some_and(|(_, since)| now >= *since + QUORUM_TIMEOUT)
    }

    /// Ticks Raft if that is due. Returns whether the leader must step down because its disk has stalled.
    #[must_use]
    pub fn handle_timeout(&mut self, cx: &mut RaftContext) -> bool {
        if cx.now < self.tick_at {
            return false;
        }
        // Missed ticks are skipped, because peers would have had no time to answer them.
        self.tick_at = (self.tick_at + TICK).max(cx.now + TICK / 2);
        cx.raw_node.tick();
        if cx.is_busy && cx.raw_node.raft.heartbeat_elapsed() == HEARTBEAT_TICKS as usize / 2 {
            cx.raw_node.ping();
        }
        if cx.role() != StateRole::Leader {
            tracing::warn!("stepping down, since no majority has answered");
        }
        if cx.is_disk_stalled(cx.now) {
            tracing::warn!("stepping down, since its disk has stalled");
            return true;
        }
        let log = &cx.raw_node.raft.raft_log;
        if cx.write_queue.oldest_wait(cx.now) >= SLOW_DISK_TIMEOUT && log.committed > log.persisted {
            cx.transfer_leadership("its disk is slow", |_| true);
        } else if cx.is_leading() {
            self.pending_changes.propose(cx);
        }
        false
    }
}

impl ReadIndexQueue {
    fn new(term: u64) -> Self {
        // Read ids include the term, so a late response from an earlier term cannot confirm a read.
        let first = ReadId(term << 32);
        Self { requested: first, begun: first, confirmed: None, answered: first, begin_at: Duration::ZERO }
    }

    pub fn request(&mut self) -> ReadId {
        self.requested.0 += 1;
        self.requested
    }

    pub fn confirm(&mut self, read: &ReadState) {
        if read.request_ctx == self.begun.0.to_le_bytes() {
            self.confirmed = Some((self.begun, read.index));
        }
    }

    /// Announces the confirmed reads, once their index has been applied.
    pub fn announce(&mut self, cx: &mut RaftContext) {
        if let Some((id, _)) = self.confirmed.take_if(|(_, index)| *index <= cx.applied.index) {
            self.answered = id;
            cx.events.push(ConsensusEvent::ReadConfirmed(id));
        }
    }

    fn are_waiting_to_begin(&self) -> bool {
        self.requested > self.begun && self.begun == self.answered
    }

    fn begin_round(&mut self, cx: &mut RaftContext) {
        if self.are_waiting_to_begin() && cx.now >= self.begin_at {
            self.begun = self.requested;
            self.begin_at = cx.now + READ_GAP_PER_WORKER * (cx.membership.len() as u32 - 1);
            cx.raw_node.read_index(self.begun.0.to_le_bytes().to_vec());
        }
    }
}
