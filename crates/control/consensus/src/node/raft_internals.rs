//! Every place where this crate changes the state of `raft-rs` other than through `RawNode`'s methods.
//!
//! Check each of these when upgrading the library. `tests/log` covers them all. The crate also relies on the
//! following behaviour of `raft-rs` 0.7:
//!
//! - A node that is never ticked never campaigns or forgets its leader. Only a leader is ticked, and `election`
//!   has the other timers. With `check_quorum`, a follower therefore ignores vote requests while it has a leader.
//! - Messages may be edited on their way in and out. A heartbeat's commit index is lowered to what this process
//!   has acknowledged. A recovering worker's acknowledgements are lowered to its commit index, and its heartbeat
//!   responses lose their ReadIndex context.
//! - A snapshot is reported as delivered as soon as it is sent. A lost one is found by the next rejected append.
//! - A configuration change is not decoded from its entry. The entry's context holds our own change, from which
//!   each worker derives the same `ConfChangeV2`. A step for id 0 is ignored.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{INVALID_ID, RawNode, StateRole};
use tidewater_types::WorkerId;

use crate::log::Log;
use crate::state::LogPosition;

pub(super) trait RaftInternals {
    /// Makes a follower forget its leader, so that it considers vote requests again. `raft-rs` would do this on its
    /// own election timeout. It affects only liveness.
    fn forget_leader(&mut self);

    /// Makes a leader or a candidate a follower in the same term, and keeps its vote. `raft-rs` does the same when
    /// CheckQuorum fails. We also do it when a vote or an entry expires, and when the leader has been removed.
    fn step_down(&mut self);

    /// Moves a recovered worker to the greatest term in which it may have voted, and uses up its vote there. It
    /// cannot know whom it voted for, so it records a vote for itself, which it never requests or counts.
    fn act_as_having_voted_in(&mut self, term: u64);

    /// At the leader, forgets what a follower has acknowledged, and probes its log again. `raft-rs` never lowers a
    /// follower's `matched` index, and a follower with an old disk would panic on a commit index beyond its log.
    /// The leader's own commit index never decreases, so this affects no committed entry.
    fn reset_progress(&mut self, follower: WorkerId);

    /// At a follower, commits up to a position that another worker has applied, if this log has the same entry.
    /// By the log matching property, all the earlier entries are then the same too.
    fn commit_to(&mut self, position: LogPosition);

    /// Does the same as `RawNode::propose`, which takes a `Vec` and so would copy the command.
    fn propose_shared(&mut self, command: Bytes) -> raft::Result<()>;
}

impl RaftInternals for RawNode<Log> {
    fn forget_leader(&mut self) {
        assert_eq!(self.raft.state, StateRole::Follower);
        self.raft.leader_id = INVALID_ID;
    }

    fn step_down(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, INVALID_ID);
    }

    fn act_as_having_voted_in(&mut self, term: u64) {
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
        if term == self.raft.term && self.raft.vote == INVALID_ID {
            self.raft.vote = self.raft.id;
        }
    }

    fn reset_progress(&mut self, follower: WorkerId) {
        assert_eq!(self.raft.state, StateRole::Leader);
        let last_index = self.raft.raft_log.last_index();
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last_index + 1;
            self.raft.send_append(follower.0);
        }
    }

    fn commit_to(&mut self, position: LogPosition) {
        assert_eq!(self.raft.state, StateRole::Follower);
        // `raft-rs` reports term 0 for an index beyond the log, so that term would match a missing entry.
        if position.term != 0 {
            self.raft.raft_log.maybe_commit(position.index, position.term);
        }
    }

    fn propose_shared(&mut self, command: Bytes) -> raft::Result<()> {
        let entries = vec![Entry { data: command, ..Entry::default() }].into();
        self.raft.step(Message { msg_type: MessageType::MsgPropose, entries, ..Message::default() })
    }
}
