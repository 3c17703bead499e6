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

use raft::eraftpb::{Message, MessageType};

use super::context::{QUORUM_TIMEOUT, RaftContext};
use super::raft_internals::RaftInternals;
use crate::epoch::RecoveryEpoch;
use crate::message::{RecoveryResult, RecoveryStatus, Requester};

use crate::state::{ContinuityClaim, LogPosition};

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

    pub fn is_recovering(&self) -> bool {
        matches!(self, Self::Recovering { .. })
    }

    pub fn has_unconfirmed_claim(&self) -> bool {
        matches!(self, Self::Recovering { claim: Some(_), .. })
    }

    pub fn has_resumed(&self) -> bool {
        matches!(self, Self::Recovered(RecoveredState { is_resumed: true, .. }))
    }

    /// Limits a recovering worker's acknowledgements to committed entries. That is safe, and enough to catch
    /// up.
    pub fn withhold_support_while_recovering(&self, answer: &mut Message) {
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
    pub fn claim(&self, cx: &RaftContext) -> Option<ContinuityClaim> {
        match *self {
            Self::Recovering { claim, .. } => claim,
            Self::Recovered(RecoveredState { epoch, min_position, .. }) => {
                Some(ContinuityClaim { epoch, membership_version: cx.membership.version(), min_position })
            }
        }
    }

    pub fn requester(&self, cx: &RaftContext) -> Requester {
        let (has_waited_out_votes, status) = match *self {
            Self::Recovering { started, claim } => (
                cx.now >= started + QUORUM_TIMEOUT,
                claim.map_or(RecoveryStatus::Unknown, RecoveryStatus::Claimed),
            ),
            Self::Recovered(_) => (true, RecoveryStatus::Recovered),
        };
        Requester { incarnation: cx.incarnation(), has_waited_out_votes, status }
    }

    pub fn apply_result(&mut self, cx: &mut RaftContext, result: RecoveryResult) {
        match (&mut *self, result) {
            (Self::Recovering { claim, .. }, RecoveryResult::ClaimRejected) => *claim = None,
            (
                &mut Self::Recovering { claim: Some(ContinuityClaim { epoch, min_position, .. }), .. },
                RecoveryResult::ClaimConfirmed,
            ) => {
                *self =
                    Self::Recovered(RecoveredState { epoch, min_position, fallback: None, is_resumed: true });
            }
            (
                Self::Recovering { .. },
                RecoveryResult::Bounds { term, min_position, fallback_position, epoch: Some(epoch) },
            ) => {
                let fallback = Some((fallback_position, cx.now + QUORUM_TIMEOUT));
                *self = Self::Recovered(RecoveredState { epoch, min_position, fallback, is_resumed: false });
                cx.raw_node.act_as_having_voted_in(term);
            }
            (Self::Recovered(recovered), RecoveryResult::Bounds { min_position, epoch, .. }) => {
                recovered.min_position = recovered.min_position.min(min_position);
                recovered.epoch = recovered.epoch.max(epoch.unwrap_or_default());
            }
            _ => {}
        }
    }

    pub fn apply_fallback_if_due(&mut self, cx: &RaftContext) {
        if !cx.has_leader()
            && let Self::Recovered(recovered) = self
            && let Some((min_position, _)) = recovered.fallback.take_if(|(_, at)| *at <= cx.now)
        {
            recovered.min_position = recovered.min_position.min(min_position);
        }
    }
}
