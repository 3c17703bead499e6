//! What workers say to each other about the log.
//!
//! Messages go to addresses, since a worker with an empty disk has no id. Any may be lost, late or
//! repeated. Payloads follow the header as they are, so one entry sent to a thousand peers is in
//! memory once.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use tidewater_types::{Member, WorkerId};

use crate::incarnation::{Claim, Incarnation};
use crate::roster::Boot;
use crate::saved::{ClusterId, Entry, Identity, Position, Snapshot};

/// The largest encoded message. Only a snapshot can come near it.
pub const MAX_MESSAGE: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct Transmit {
    /// An address.
    pub to: String,
    pub message: Message,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) reply_to: String,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Asks for a seat, or with an `identity` for its details to be brought up to date.
    Knock(Box<Knock>),
    /// Asks for a knock that is known to be recent, to be sent to `at`.
    Challenge {
        at: String,
        token: Option<Token>,
    },
    Welcome {
        boot: Boot,
        identity: Identity,
    },
    /// The answer to a survey from an address at which `seat` no longer is.
    Vacant {
        round: u64,
        seat: WorkerId,
    },
    Peer {
        cluster: ClusterId,
        from: WorkerId,
        to: WorkerId,
        says: Says,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Knock {
    pub member: Member,
    pub boot: Boot,
    pub identity: Option<Identity>,
    /// The only cluster that a worker without an identity may join, if it has belonged to one.
    pub former_cluster: Option<ClusterId>,
    pub token: Option<Token>,
}

/// A knock that carries this was made after the process `issuer` had seen `last_id` admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token {
    pub issuer: Boot,
    pub last_id: WorkerId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Says {
    Raft(RaftMessage),
    /// To a leader: I may not hold what you think I do, so find out again.
    Forgot {
        term: u64,
    },
    /// You are better placed than I am to be elected.
    Stand,
    /// Your id is no longer in the roster.
    Removed,
    /// I have restarted: please survey the cluster for me.
    Ask(Asker),
    Survey(Survey),
    Report {
        round: u64,
        report: Report,
        /// All that the sender knows, or none if the surveyor knows the same.
        incarnations: Bytes,
    },
    Verdict {
        boot: Boot,
        verdict: Verdict,
        /// All that the survey found.
        incarnations: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub round: u64,
    pub commit: Position,
    /// Whoever needs a survey may ask the sender for one.
    pub invite: bool,
    /// To be recorded before the answer is sent.
    pub new_incarnations: Bytes,
    /// Of all the incarnations that the sender knows, the new ones included.
    pub incarnations_checksum: u64,
}

/// What is known of a worker's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It may have forgotten anything.
    Unknown,
    /// Its log is the last one that its machine wrote.
    Claimed(Claim),
    Proven,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Asker {
    pub boot: Boot,
    /// Whether every vote and acknowledgement from before its restart has expired.
    pub aged: bool,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Position,
    pub roster_version: u64,
    pub standing: Standing,
    /// For how long this process has been running without leading. None while it leads.
    pub following_for: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    ClaimConfirmed,
    ClaimRejected,
    /// The most that the asker can have forgotten.
    Bounds {
        term: u64,
        floor: Position,
        /// The floor that the fewest answers that suffice would have given.
        least_floor: Position,
        /// What was recorded for it, if its standing was unknown.
        incarnation: Option<Incarnation>,
    },
}

/// The kinds of Raft message that may come from a peer. A message's kind is its position here.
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
    at: Position,
    commit: Position,
    /// For a refusal, where the logs might agree.
    reject: Option<u64>,
    context: Bytes,
    entries: Vec<Entry>,
    snapshot: Option<Box<Snapshot>>,
}

impl RaftMessage {
    pub fn from_raft(mut message: eraftpb::Message) -> Option<Self> {
        let snapshot = message.snapshot.take().map(|snapshot| {
            let at = Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
            Box::new(Snapshot { at, data: snapshot.data })
        });
        Some(Self {
            kind: KINDS.iter().position(|kind| *kind == message.msg_type)? as u8,
            term: message.term,
            at: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(Entry::from).collect(),
            context: message.context,
            snapshot,
        })
    }

    /// Gives nothing for a message that no peer would send, since Raft might panic on it.
    pub fn into_raft(self, from: WorkerId, to: WorkerId) -> Option<eraftpb::Message> {
        let msg_type = *KINDS.get(usize::from(self.kind))?;
        let follows = |(offset, entry): (u64, &Entry)| {
            self.at.index.checked_add(offset) == Some(entry.at.index) && entry.at.term != 0
        };
        let sound = (1..u64::MAX).contains(&self.term)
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
            let (roster, _) = snapshot.unpack()?;
            message.set_snapshot(crate::log::for_raft(&snapshot));
            message.mut_snapshot().mut_metadata().set_conf_state(roster.for_raft());
        }
        sound.then_some(message)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a consensus message is malformed")]
pub struct BadMessage;

impl Message {
    /// The parts of one frame: a small header, and payloads that are shared and not copied.
    pub fn encode(&self) -> Vec<Bytes> {
        let mut bare = self.clone();
        let mut parts: Vec<Bytes> = bare.payloads().map(mem::take).collect();
        let lengths: Vec<usize> = parts.iter().map(Bytes::len).collect();
        parts.insert(0, postcard::to_stdvec(&(bare, lengths)).expect("a message is plain data").into());
        parts
    }

    pub fn decode(frame: Bytes) -> Result<Self, BadMessage> {
        let ((mut message, lengths), rest) =
            postcard::take_from_bytes::<(Self, Vec<usize>)>(&frame).map_err(|_| BadMessage)?;
        let mut rest = frame.slice_ref(rest);
        let mut lengths = lengths.into_iter();
        for payload in message.payloads() {
            let length = lengths.next().filter(|length| *length <= rest.len()).ok_or(BadMessage)?;
            *payload = rest.split_to(length);
        }
        if rest.is_empty() { Ok(message) } else { Err(BadMessage) }
    }

    fn payloads(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let (raft, incarnations) = match &mut self.body {
            Body::Peer { says: Says::Raft(raft), .. } => (Some(raft), None),
            Body::Peer { says: Says::Survey(survey), .. } => (None, Some(&mut survey.new_incarnations)),
            Body::Peer {
                says: Says::Report { incarnations, .. } | Says::Verdict { incarnations, .. },
                ..
            } => (None, Some(incarnations)),
            _ => (None, None),
        };
        let of_raft = raft.into_iter().flat_map(|RaftMessage { entries, snapshot, .. }| {
            let entries = entries.iter_mut().map(|entry| &mut entry.data);
            entries.chain(snapshot.iter_mut().map(|snapshot| &mut snapshot.data))
        });
        of_raft.chain(incarnations)
    }
}

#[cfg(feature = "forgery")]
impl Message {
    /// What a follower would answer if it agreed with this message from a leader.
    pub fn forge_agreement(self, reply_to: String) -> Option<Self> {
        let Body::Peer { cluster, from, to, says: Says::Raft(mut raft) } = self.body else { return None };
        // The answer to an append or a heartbeat is the next kind in the list.
        raft.kind = [0, 2].contains(&raft.kind).then_some(raft.kind + 1)?;
        raft.at.index += mem::take(&mut raft.entries).len() as u64;
        Some(Self { reply_to, body: Body::Peer { cluster, from: to, to: from, says: Says::Raft(raft) } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(data: Bytes) -> Message {
        let entry = Entry { at: Position { term: 2, index: 8 }, alters_roster: false, data };
        let entries = vec![entry.into()].into();
        let raft = eraftpb::Message { msg_type: MessageType::MsgAppend, entries, ..Default::default() };
        let says = Says::Raft(RaftMessage::from_raft(raft).unwrap());
        let body = Body::Peer { cluster: ClusterId(1), from: WorkerId(1), to: WorkerId(2), says };
        Message { reply_to: "here".into(), body }
    }

    #[test]
    fn a_payload_is_shared_and_not_copied() {
        let data = Bytes::from(vec![7; 200_000]);
        let message = append(data.clone());
        let parts = message.encode();
        assert!(parts[0].len() < 64);
        assert_eq!(parts[1].as_ptr(), data.as_ptr());
        assert_eq!(Message::decode(parts.concat().into()), Ok(message));
    }

    #[test]
    fn damaged_frames_never_panic() {
        let frame = append("a command".into()).encode().concat();
        for at in 0..frame.len() {
            assert_eq!(Message::decode(frame[..at].to_vec().into()), Err(BadMessage));
            for byte in 0..=255 {
                let mut damaged = frame.clone();
                damaged[at] = byte;
                let _ = Message::decode(damaged.into());
            }
        }
    }
}
