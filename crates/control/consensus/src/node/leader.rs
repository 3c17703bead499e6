//! The leader's role: proposals, linearizable reads, and stepping down.
//!
//! Reads use the ReadIndex protocol (section 6.4 of Ongaro's dissertation), in batches. A leader steps down
//! when a majority is silent (Raft's CheckQuorum) or when an entry is not committed in time. It transfers
//! leadership when its own disk falls behind the others'.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{ReadState, StateRole};
use rand::seq::IteratorRandom;
use tidewater_types::{Member, WorkerId};

use super::flow_control::FlowControl;
use super::reconfiguration::PendingChanges;
use super::{HEARTBEAT_TICKS, QUORUM_TIMEOUT, RaftNode, TICK};
use crate::{ConsensusError, ConsensusEvent, MAX_COMMAND_BYTES, ReadId};

/// A leader transfers leadership if a write takes this long while the followers commit without it.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(3);
/// A ReadIndex round sends a message to every worker, so rounds are spaced by this much per worker.
const READ_GAP_PER_WORKER: Duration = Duration::from_micros(100);
const MAX_UNCOMMITTED_ENTRIES: u64 = 4096;

pub(super) struct Leadership {
    term: u64,
    tick_at: Duration,
    /// The log's last index and the time, for each append that has not been committed yet.
    uncommitted: VecDeque<(u64, Duration)>,
    reads: ReadIndexQueue,
    pub pending_changes: PendingChanges,
    pub flow_control: FlowControl,
}

/// One ReadIndex round runs at a time. It serves every read that was requested before it began.
#[derive(Default)]
struct ReadIndexQueue {
    requested: ReadId,
    begun: ReadId,
    /// The last confirmed read, and the index that must be applied before it is answered.
    confirmed: Option<(ReadId, u64)>,
    answered: ReadId,
    begin_at: Duration,
}

impl ReadIndexQueue {
    fn are_waiting_to_begin(&self) -> bool {
        self.requested > self.begun && self.begun == self.answered
    }
}

impl Leadership {
    pub fn poll_timeout(&self) -> Duration {
        if self.reads.are_waiting_to_begin() { self.tick_at.min(self.reads.begin_at) } else { self.tick_at }
    }
}

impl RaftNode {
    /// Whether this worker leads, and has applied everything that earlier leaders committed.
    pub fn is_leading(&self) -> bool {
        self.role() == StateRole::Leader && self.applied.term == self.term()
    }

    pub(super) fn sync_role(&mut self) {
        self.sync_candidacy();
        let term = (self.role() == StateRole::Leader).then_some(self.term());
        if self.leadership.take_if(|leadership| Some(leadership.term) != term).is_some() {
            self.following_since = self.now;
            self.record_leader_contact();
        }
        if let (Some(term), None) = (term, &self.leadership) {
            // Read ids include the term, so a late response from an earlier term cannot confirm a read.
            let first = ReadId(term << 32);
            self.leadership = Some(Leadership {
                term,
                tick_at: self.now + TICK,
                uncommitted: VecDeque::new(),
                reads: ReadIndexQueue {
                    requested: first,
                    begun: first,
                    answered: first,
                    ..ReadIndexQueue::default()
                },
                pending_changes: PendingChanges::default(),
                flow_control: FlowControl::default(),
            });
            self.notify_learners();
        }
    }

    /// Starts the membership change or the read that the latest input has made possible.
    pub(super) fn advance_leadership(&mut self) {
        if self.is_leading() {
            self.leave_joint_consensus();
            self.begin_read();
        }
        let log = &self.raw_node.raft.raft_log;
        let Some(Leadership { uncommitted, .. }) = &mut self.leadership else { return };
        if uncommitted.back().is_none_or(|(index, _)| *index < log.last_index()) {
            uncommitted.push_back((log.last_index(), self.now));
        }
        while uncommitted.pop_front_if(|(index, _)| *index <= log.committed).is_some() {}
    }

    pub(super) fn expire_leadership(&mut self) {
        let oldest = self.leadership.as_ref().and_then(|leadership| leadership.uncommitted.front());
        if oldest.is_some_and(|(_, since)| self.now >= *since + QUORUM_TIMEOUT) {
            self.step_down();
        }
    }

    pub(super) fn tick_leader(&mut self) {
        let Some(leadership) = self.leadership.as_mut().filter(|it| it.tick_at <= self.now) else { return };
        // Missed ticks are skipped, because peers would have had no time to answer them.
        leadership.tick_at = (leadership.tick_at + TICK).max(self.now + TICK / 2);
        self.raw_node.tick();
        if self.is_busy && self.raw_node.raft.heartbeat_elapsed() == HEARTBEAT_TICKS as usize / 2 {
            self.raw_node.ping();
        }
        let (oldest_wait, log) = (self.write_queue.oldest_wait(self.now), &self.raw_node.raft.raft_log);
        if oldest_wait >= QUORUM_TIMEOUT {
            self.step_down();
        } else if oldest_wait >= SLOW_DISK_TIMEOUT && log.committed > log.persisted {
            self.transfer_leadership(|_| true);
        } else if self.is_leading() {
            self.propose_pending_changes();
        }
    }

    /// Asks an allowed voter that holds every committed entry to take over at once.
    pub fn transfer_leadership(&mut self, is_allowed: impl Fn(WorkerId) -> bool) {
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
            self.raw_node.transfer_leader(successor.0);
        }
    }

    pub fn propose(&mut self, command: Bytes) -> Result<u64, ConsensusError> {
        let uncommitted = self.last().index - self.applied.index;
        if command.len() > MAX_COMMAND_BYTES || uncommitted >= MAX_UNCOMMITTED_ENTRIES {
            return Err(ConsensusError::Busy);
        }
        let entries = vec![Entry { data: command, ..Entry::default() }].into();
        let proposal = Message { msg_type: MessageType::MsgPropose, entries, ..Message::default() };
        self.raw_node.raft.step(proposal).map_err(|_| ConsensusError::Busy)?;
        Ok(self.last().index)
    }

    pub fn members_holding(&self, index: u64) -> impl Iterator<Item = &Member> {
        let is_applied = self.is_leading() && index <= self.applied.index;
        let progress = self.raw_node.raft.prs();
        self.membership.members().filter(move |member| {
            is_applied && progress.get(member.id.0).is_some_and(|progress| progress.matched >= index)
        })
    }

    pub fn read(&mut self) -> Result<ReadId, ConsensusError> {
        let reads = &mut self.leadership.as_mut().ok_or(ConsensusError::NotLeader)?.reads;
        reads.requested.0 += 1;
        Ok(reads.requested)
    }

    fn begin_read(&mut self) {
        let Some(Leadership { reads, .. }) = &mut self.leadership else { return };
        if reads.are_waiting_to_begin() && self.now >= reads.begin_at {
            reads.begun = reads.requested;
            reads.begin_at = self.now + READ_GAP_PER_WORKER * (self.membership.len() as u32 - 1);
            self.raw_node.read_index(reads.begun.0.to_le_bytes().to_vec());
        }
    }

    pub(super) fn confirm_read(&mut self, read: &ReadState) {
        if let Some(Leadership { reads, .. }) = &mut self.leadership
            && read.request_ctx == reads.begun.0.to_le_bytes()
        {
            reads.confirmed = Some((reads.begun, read.index));
        }
    }

    pub(super) fn announce_reads(&mut self) {
        if let Some(Leadership { reads, .. }) = &mut self.leadership
            && let Some((id, _)) = reads.confirmed.take_if(|(_, index)| *index <= self.applied.index)
        {
            reads.answered = id;
            self.events.push(ConsensusEvent::ReadConfirmed(id));
        }
    }

    /// `raft-rs` never lowers a follower's `matched` index, so a follower that has lost entries asks for a
    /// reset.
    pub(super) fn handle_reset_progress(&mut self, peer: WorkerId, term: u64) {
        let last = self.last().index;
        if self.role() == StateRole::Leader
            && term == self.term()
            && let Some(progress) = self.raw_node.raft.mut_prs().get_mut(peer.0)
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last + 1;
            self.raw_node.raft.send_append(peer.0);
        }
    }
}
