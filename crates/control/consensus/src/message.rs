//! The messages of the replicated log, and their encoding.
//!
//! Messages are sent to addresses, because a worker with an empty disk has no id. Any message may be lost,
//! delayed or duplicated. Payloads follow the header without being copied, so an entry that is sent to a
//! thousand peers is in memory once.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, Build, FormatError, FormatVersion};
use tidewater_types::{ClusterId, Member, WorkerId};

use crate::epoch::RecoveryEpoch;
use crate::membership::IncarnationId;
use crate::state::{ContinuityClaim, Entry, LogPosition, NodeIdentity, Snapshot};

/// The size limit of an encoded message. Only a snapshot can come near it.
pub const MAX_CONSENSUS_MESSAGE_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct Transmit {
    /// The receiver's address.
    pub to: String,
    pub message: ConsensusMessage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsensusMessage {
    pub(crate) reply_to: String,
    pub(crate) body: MessageBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum MessageBody {
    /// Asks to be admitted. With an `identity`, it asks for an existing member's details to be updated.
    JoinRequest(Box<JoinRequest>),
    /// Asks for another join request, to be sent to `at`. The token proves that the request is recent.
    JoinChallenge {
        at: String,
        token: Option<JoinToken>,
    },
    JoinAccepted {
        incarnation: IncarnationId,
        identity: NodeIdentity,
    },
    /// Answers a recovery query that was meant for `id`, when that worker no longer runs at this address.
    NotAMember {
        round: u64,
        id: WorkerId,
    },
    Peer {
        cluster: ClusterId,
        from: WorkerId,
        to: WorkerId,
        payload: PeerMessage,
    },
    /// Answers a join request from a build that does not support the cluster version.
    JoinRefused {
        incarnation: IncarnationId,
        cluster_version: FormatVersion,
    },
    /// Answers a join request that would add a member to a cluster that is full, or whose size is fixed.
    CannotGrow {
        incarnation: IncarnationId,
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub member: Member,
    pub incarnation: IncarnationId,
    pub identity: Option<NodeIdentity>,
    /// The only cluster that a worker without an identity may join, if it has belonged to one.
    pub former_cluster: Option<ClusterId>,
    pub token: Option<JoinToken>,
    pub build: Build,
}

/// A join request with this token was made after the process `issuer` had seen `last_id` admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JoinToken {
    pub issuer: IncarnationId,
    pub last_id: WorkerId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Raft(RaftMessage),
    /// Tells the leader that the sender may have lost entries that it acknowledged, so it must be probed
    /// again.
    ResetProgress {
        term: u64,
    },
    /// Asks the receiver to start an election, because it is more likely to win than the sender.
    Campaign,
    /// Tells the receiver that its id has been removed from the membership.
    Removed,
    /// The sender has restarted, and asks the receiver to run a recovery query for it.
    RecoveryRequest(Requester),
    RecoveryQuery(RecoveryQuery),
    RecoveryResponse {
        round: u64,
        response: RecoveryResponse,
        /// The sender's crash vector. It is empty if the coordinator's is the same.
        crash_vector: Bytes,
    },
    RecoveryResult {
        incarnation: IncarnationId,
        result: RecoveryResult,
        /// The coordinator's crash vector, with all the responses merged into it.
        crash_vector: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecoveryQuery {
    pub round: u64,
    pub commit: LogPosition,
    /// Whether workers that are recovering should send their requests to this coordinator.
    pub invite: bool,
    /// The epochs that the receiver must make durable before it responds.
    pub new_epochs: Bytes,
    /// The checksum of the sender's crash vector, including `new_epochs`.
    pub crash_vector_checksum: u64,
}

/// What is known about whether a worker remembers its earlier votes and entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecoveryStatus {
    /// The worker may have forgotten anything.
    Unknown,
    /// The worker's log is the last one that its machine wrote.
    Claimed(ContinuityClaim),
    Recovered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Requester {
    pub incarnation: IncarnationId,
    /// Whether every vote and acknowledgement from before the restart has expired.
    pub has_waited_out_votes: bool,
    pub status: RecoveryStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecoveryResponse {
    pub term: u64,
    pub last: LogPosition,
    pub membership_version: u64,
    pub status: RecoveryStatus,
    /// How long this process has been running without being the leader. It is `None` at the leader.
    pub following_for: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecoveryResult {
    ClaimConfirmed,
    ClaimRejected,
    /// Upper bounds on the term and the log position that the requester can have forgotten.
    Bounds {
        term: u64,
        min_position: LogPosition,
        /// The `min_position` that the smallest sufficient set of responses would have produced.
        fallback_position: LogPosition,
        /// The epoch that was recorded for the requester, if it had no claim.
        epoch: Option<RecoveryEpoch>,
    },
}

/// The kinds of Raft message that a peer may send. On the wire, a kind is its index in this list.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    at: LogPosition,
    commit: LogPosition,
    /// For a rejection, Raft's hint of where the two logs may agree.
    reject: Option<u64>,
    context: Bytes,
    entries: Vec<Entry>,
    snapshot: Option<Box<Snapshot>>,
}

impl RaftMessage {
    pub fn from_raft(mut message: eraftpb::Message) -> Option<Self> {
        let snapshot = message.snapshot.take().map(|snapshot| {
            let at = LogPosition { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
            Box::new(Snapshot { at, data: snapshot.data })
        });
        Some(Self {
            kind: KINDS.iter().position(|kind| *kind == message.msg_type)? as u8,
            term: message.term,
            at: LogPosition { term: message.log_term, index: message.index },
            commit: LogPosition { term: message.commit_term, index: message.commit },
            reject: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(Entry::from).collect(),
            context: message.context,
            snapshot,
        })
    }

    /// Returns `None` for a message that no correct peer would send, because `raft-rs` might panic on it.
    pub fn into_raft(self, from: WorkerId, to: WorkerId) -> Option<eraftpb::Message> {
        let msg_type = *KINDS.get(usize::from(self.kind))?;
        let follows = |(offset, entry): (u64, &Entry)| {
            self.at.index.checked_add(offset) == Some(entry.at.index) && entry.at.term != 0
        };
        let is_valid = (1..u64::MAX).contains(&self.term)
            && (msg_type != MessageType::MsgAppend || self.at.term != 0)
            && (msg_type == MessageType::MsgSnapshot) == self.snapshot.is_some()
            && (1..).zip(&self.entries).all(follows);
        let mut message = eraftpb::Message {
            msg_type,
            from: from.0,
            to: to.0,
            term: self.term,
            log_term: self.at.term,
            index: self.at.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or(0),
            context: self.context,
            entries: self.entries.into_iter().map(Into::into).collect(),
            ..Default::default()
        };
        if let Some(snapshot) = self.snapshot {
            let (membership, _) = snapshot.unpack()?;
            message.set_snapshot(crate::log::to_raft(&snapshot));
            message.mut_snapshot().mut_metadata().set_conf_state(membership.to_raft());
        }
        is_valid.then_some(message)
    }
}

impl ConsensusMessage {
    /// The worker that this is meant for, unless it is for whichever is at an address.
    pub fn addressee(&self) -> Option<(ClusterId, WorkerId)> {
        match self.body {
            MessageBody::Peer { cluster, to, .. } => Some((cluster, to)),
            _ => None,
        }
    }

    /// Returns the parts of one frame: a small header, and payloads that are shared and not copied.
    pub fn encode(&self, version: FormatVersion) -> Result<Vec<Bytes>, FormatError> {
        let mut bare = self.clone();
        let mut parts: Vec<Bytes> = bare.payloads().map(mem::take).collect();
        let lengths: Vec<usize> = parts.iter().map(Bytes::len).collect();
        parts.insert(0, format::encode(version, &(bare, lengths))?.into());
        Ok(parts)
    }

    pub fn decode(frame: Bytes) -> Result<Self, FormatError> {
        let ((mut message, lengths), rest) = format::decode_prefix::<(Self, Vec<usize>)>(&frame)?;
        let mut rest = frame.slice_ref(rest);
        let mut lengths = lengths.into_iter();
        for payload in message.payloads() {
            let length =
                lengths.next().filter(|length| *length <= rest.len()).ok_or(FormatError::Malformed)?;
            *payload = rest.split_to(length);
        }
        if rest.is_empty() { Ok(message) } else { Err(FormatError::Malformed) }
    }

    fn payloads(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let (raft, crash_vector) = match &mut self.body {
            MessageBody::Peer { payload: PeerMessage::Raft(raft), .. } => (Some(raft), None),
            MessageBody::Peer { payload: PeerMessage::RecoveryQuery(query), .. } => {
                (None, Some(&mut query.new_epochs))
            }
            MessageBody::Peer {
                payload:
                    PeerMessage::RecoveryResponse { crash_vector, .. }
                    | PeerMessage::RecoveryResult { crash_vector, .. },
                ..
            } => (None, Some(crash_vector)),
            _ => (None, None),
        };
        let of_raft = raft.into_iter().flat_map(|RaftMessage { entries, snapshot, .. }| {
            let entries = entries.iter_mut().map(|entry| &mut entry.data);
            entries.chain(snapshot.iter_mut().map(|snapshot| &mut snapshot.data))
        });
        of_raft.chain(crash_vector)
    }
}

#[cfg(feature = "forgery")]
impl ConsensusMessage {
    /// Builds the acknowledgement that a follower would send for this message. The simulator uses it to
    /// inject a bug.
    pub fn forge_acknowledgement(self, reply_to: String) -> Option<Self> {
        let MessageBody::Peer { cluster, from, to, payload: PeerMessage::Raft(mut raft) } = self.body else {
            return None;
        };
        // In `KINDS`, the response to an append or a heartbeat directly follows it.
        raft.kind = [0, 2].contains(&raft.kind).then_some(raft.kind + 1)?;
        raft.at.index += mem::take(&mut raft.entries).len() as u64;
        Some(Self {
            reply_to,
            body: MessageBody::Peer { cluster, from: to, to: from, payload: PeerMessage::Raft(raft) },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(data: Bytes) -> ConsensusMessage {
        let entry = Entry { at: LogPosition { term: 2, index: 8 }, is_membership_change: false, data };
        let entries = vec![entry.into()].into();
        let raft = eraftpb::Message { msg_type: MessageType::MsgAppend, entries, ..Default::default() };
        let payload = PeerMessage::Raft(RaftMessage::from_raft(raft).unwrap());
        let body = MessageBody::Peer { cluster: ClusterId(1), from: WorkerId(1), to: WorkerId(2), payload };
        ConsensusMessage { reply_to: "here".into(), body }
    }

    #[test]
    fn a_payload_is_shared_and_not_copied() {
        let data = Bytes::from(vec![7; 200_000]);
        let message = append(data.clone());
        let parts = message.encode(FormatVersion::NEWEST).unwrap();
        assert!(parts[0].len() < 64);
        assert_eq!(parts[1].as_ptr(), data.as_ptr());
        assert_eq!(ConsensusMessage::decode(parts.concat().into()), Ok(message));
    }

    #[test]
    fn damaged_frames_never_panic() {
        let frame = append("a command".into()).encode(FormatVersion::NEWEST).unwrap().concat();
        for at in 0..frame.len() {
            assert_eq!(ConsensusMessage::decode(frame[..at].to_vec().into()), Err(FormatError::Malformed));
            for byte in 0..=255 {
                let mut damaged = frame.clone();
                damaged[at] = byte;
                let _ = ConsensusMessage::decode(damaged.into());
            }
        }
    }
}
