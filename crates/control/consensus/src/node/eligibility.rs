//! Whether this worker may vote, and how a restarted worker regains that right.
//!
//! An old copy of a disk passes every checksum, so a restarted worker cannot trust its own. It may have voted
//! or acknowledged entries that it no longer knows of. Until a [recovery query](super::recovery) returns a
//! result, the worker follows the log but counts in no quorum: it does not vote or campaign, and its
//! responses count towards no commit and no read.
//!
//! The result either confirms the worker's [claim](crate::epoch) to have forgotten nothing, or bounds what it
//! can have forgotten. In the second case the worker acts as if it had voted in the greatest term that the
//! query found, and had held the longest log. The end of that log is its `min_position`: it votes for no
//! shorter log.

use std::time::Duration;

use raft::INVALID_ID;
use raft::eraftpb::{Message, MessageType};
use tidewater_types::WorkerId;

use super::{QUORUM_TIMEOUT, RaftNode};
use crate::epoch::{ContinuityClaim, RecoveryEpoch};
use crate::membership::IncarnationId;
use crate::message::{RecoveryResult, RecoveryStatus, Requester};
use crate::state::LogPosition;

pub(super) enum VotingEligibility {
    Recovering { started: Duration, claim: Option<ContinuityClaim> },
    Recovered(RecoveredState),
}

#[derive(Default)]
pub(super) struct RecoveredState {
    epoch: RecoveryEpoch,
    min_position: LogPosition,
    /// A lower `min_position`, and the time from which it applies if there is still no leader. `min_position`
    /// may be an uncommitted entry whose holders have since died, leaving too few workers for another query.
    fallback: Option<(LogPosition, Duration)>,
    /// Whether this process continues the epoch of an earlier one.
    is_resumed: bool,
}

impl VotingEligibility {
    pub fn recovered(epoch: RecoveryEpoch) -> Self {
        Self::Recovered(RecoveredState { epoch, ..RecoveredState::default() })
    }

    /// Whether a log that ends at `last` is known to hold every entry that this worker helped to commit.
    pub fn allows_voting_for(&self, last: LogPosition) -> bool {
        matches!(self, Self::Recovered(recovered) if last >= recovered.min_position)
    }
}

impl RaftNode {
    pub fn is_recovering(&self) -> bool {
        matches!(self.eligibility, VotingEligibility::Recovering { .. })
    }

    pub fn has_resumed(&self) -> bool {
        matches!(self.eligibility, VotingEligibility::Recovered(RecoveredState { is_resumed: true, .. }))
    }

    /// Limits a recovering worker's acknowledgements to committed entries. That is safe, and enough to catch
    /// up.
    pub(super) fn withhold_support_while_recovering(&self, answer: &mut Message) {
        match answer.msg_type {
            _ if !self.is_recovering() => {}
            MessageType::MsgAppendResponse if !answer.reject => {
                answer.index = answer.index.min(answer.commit)
            }
            MessageType::MsgHeartbeatResponse => answer.context.clear(),
            _ => {}
        }
    }

    /// Returns what the next process may claim, if the restart marker shows that its log is current.
    pub(super) fn claim(&self) -> Option<ContinuityClaim> {
        match self.eligibility {
            VotingEligibility::Recovering { claim, .. } => claim,
            VotingEligibility::Recovered(RecoveredState { epoch, min_position, .. }) => {
                Some(ContinuityClaim { epoch, membership_version: self.membership.version(), min_position })
            }
        }
    }

    pub(super) fn requester(&self) -> Requester {
        let (has_waited_out_votes, status) = match self.eligibility {
            VotingEligibility::Recovering { started, claim } => (
                self.now >= started + QUORUM_TIMEOUT,
                claim.map_or(RecoveryStatus::Unknown, RecoveryStatus::Claimed),
            ),
            VotingEligibility::Recovered(_) => (true, RecoveryStatus::Recovered),
        };
        Requester { incarnation: self.incarnation(), has_waited_out_votes, status }
    }

    pub(super) fn handle_recovery_result(
        &mut self,
        incarnation: IncarnationId,
        result: RecoveryResult,
        crash_vector: &[u8],
    ) {
        if incarnation != self.incarnation() {
            return;
        }
        // An old disk has also lost the epochs that it recorded for other workers.
        self.merge_crash_vector(crash_vector);
        match (&mut self.eligibility, result) {
            (VotingEligibility::Recovering { claim, .. }, RecoveryResult::ClaimRejected) => *claim = None,
            (
                &mut VotingEligibility::Recovering {
                    claim: Some(ContinuityClaim { epoch, min_position, .. }),
                    ..
                },
                RecoveryResult::ClaimConfirmed,
            ) => {
                self.eligibility = VotingEligibility::Recovered(RecoveredState {
                    epoch,
                    min_position,
                    fallback: None,
                    is_resumed: true,
                });
            }
            (
                VotingEligibility::Recovering { .. },
                RecoveryResult::Bounds { term, min_position, fallback_position, epoch: Some(epoch) },
            ) => {
                let fallback = Some((fallback_position, self.now + QUORUM_TIMEOUT));
                self.eligibility = VotingEligibility::Recovered(RecoveredState {
                    epoch,
                    min_position,
                    fallback,
                    is_resumed: false,
                });
                self.act_as_having_voted_in(term);
            }
            (VotingEligibility::Recovered(recovered), RecoveryResult::Bounds { min_position, epoch, .. }) => {
                recovered.min_position = recovered.min_position.min(min_position);
                recovered.epoch = recovered.epoch.max(epoch.unwrap_or_default());
            }
            _ => {}
        }
    }

    fn act_as_having_voted_in(&mut self, term: u64) {
        if term > self.term() {
            self.raw_node.raft.become_follower(term, INVALID_ID);
        }
        if term == self.term() && self.raw_node.raft.vote == INVALID_ID {
            self.raw_node.raft.vote = self.id().0;
        }
    }

    pub(super) fn apply_fallback_if_due(&mut self) {
        if !self.has_leader()
            && let VotingEligibility::Recovered(recovered) = &mut self.eligibility
            && let Some((min_position, _)) = recovered.fallback.take_if(|(_, at)| *at <= self.now)
        {
            recovered.min_position = recovered.min_position.min(min_position);
        }
    }

    pub(super) fn merge_crash_vector(&mut self, encoded: &[u8]) {
        if self.crash_vector.merge(encoded, &self.membership) {
            self.write_queue.record_crash_vector(self.now);
        }
    }

    pub(super) fn request_recovery_if_needed(&mut self, leader: WorkerId) {
        if self.is_recovering() {
            self.request_recovery(leader);
        }
    }
}
