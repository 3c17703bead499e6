//! What a worker keeps on its disk: who it is, what it has promised, a snapshot and the log after it.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;

use crate::Membership;
use crate::epoch::ContinuityClaim;
use crate::membership::IncarnationId;

/// Drawn by the founder, so that two clusters that reuse addresses never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeIdentity {
    pub cluster: ClusterId,
    pub id: WorkerId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// A place in a log. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub at: LogPosition,
    /// Whether `data` is a change to the roster. If not it is a command, or empty to open a term.
    pub is_membership_change: bool,
    pub data: Bytes,
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let is_membership_change = entry.entry_type != EntryType::EntryNormal;
        let data = if is_membership_change { &entry.context } else { &entry.data };
        Self { at: LogPosition { term: entry.term, index: entry.index }, is_membership_change, data: data.clone() }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { at, is_membership_change, data }: Entry) -> Self {
        let entry = Self { term: at.term, index: at.index, ..Self::default() };
        match is_membership_change {
            true => Self { entry_type: EntryType::EntryConfChangeV2, context: data, ..entry },
            false => Self { data, ..entry },
        }
    }
}

/// The roster and then the caller's state, in one buffer that the disk and every peer share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub at: LogPosition,
    pub data: Bytes,
}

impl Snapshot {
    pub fn pack(at: LogPosition, membership: &Membership, state_bytes: &[u8]) -> Self {
        let membership = postcard::to_stdvec(membership).expect("a roster is plain data");
        Self { at, data: [&membership, state_bytes].concat().into() }
    }

    /// Gives nothing for the empty snapshot of a worker that has yet to be sent one.
    pub fn unpack(&self) -> Option<(Membership, Bytes)> {
        let (membership, state_bytes) = postcard::take_from_bytes::<Membership>(&self.data).ok()?;
        membership.is_valid().then(|| (membership, self.data.slice_ref(state_bytes)))
    }
}

/// Tells one write from every other, and so one state of a log from every other.
///
/// To be able to set [`crate::ConsensusConfig::is_log_current`], keep two of these in the machine's memory, outside the
/// process. Set the *pending* one before each write, and the *durable* one after it but before it is reported.
/// A log is current if it ends with either. If one is torn by a kill, the other still matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub(crate) incarnation: IncarnationId,
    pub(crate) serial: u64,
}

/// One change to the disk, to be made whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogWrite {
    pub(crate) id: WriteId,
    pub(crate) identity: NodeIdentity,
    pub(crate) hard_state: HardState,
    pub(crate) claim: Option<ContinuityClaim>,
    /// None if they have not changed.
    pub(crate) crash_vector: Option<Bytes>,
    pub(crate) snapshot: Option<Snapshot>,
    /// These replace any at or after the first one's index.
    pub(crate) entries: Vec<Entry>,
}

impl LogWrite {
    /// Whether this write holds everything, so that all earlier ones can go. The first always does.
    pub fn replaces_all(&self) -> bool {
        self.snapshot.is_some()
    }

    pub fn id(&self) -> WriteId {
        self.id
    }

    pub fn worker(&self) -> WorkerId {
        self.identity.id
    }

    pub fn cluster(&self) -> u64 {
        self.identity.cluster.0
    }
}

/// The sum of a disk's writes. Any prefix of them will do: it is then an old disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PersistentState {
    pub(crate) last_write: WriteId,
    pub(crate) identity: NodeIdentity,
    pub(crate) hard_state: HardState,
    pub(crate) claim: Option<ContinuityClaim>,
    pub(crate) crash_vector: Bytes,
    pub(crate) snapshot: Snapshot,
    pub(crate) entries: Vec<Entry>,
}

impl PersistentState {
    /// What a disk that held `before` holds after `write`.
    pub fn after(before: Option<Self>, write: LogWrite) -> Self {
        let LogWrite { id: last_write, identity, hard_state, claim, crash_vector, snapshot, entries: appended } =
            write;
        let crash_vector =
            crash_vector.or_else(|| Some(before.as_ref()?.crash_vector.clone())).unwrap_or_default();
        let (snapshot, mut entries) = match (snapshot, before) {
            (None, Some(before)) => (before.snapshot, before.entries),
            (snapshot, _) => (snapshot.unwrap_or_default(), Vec::new()),
        };
        if let Some(first) = appended.first() {
            entries.truncate(entries.partition_point(|entry| entry.at.index < first.at.index));
        }
        entries.extend(appended);
        Self { last_write, identity, hard_state, claim, crash_vector, snapshot, entries }
    }

    /// What a worker starts from when it has just been given its id.
    pub(crate) fn new(identity: NodeIdentity, hard_state: HardState, snapshot: Snapshot) -> Self {
        let last_write = WriteId::default();
        Self {
            last_write,
            identity,
            hard_state,
            claim: None,
            crash_vector: Bytes::new(),
            snapshot,
            entries: Vec::new(),
        }
    }

    pub fn last_write(&self) -> WriteId {
        self.last_write
    }

    pub fn id(&self) -> WorkerId {
        self.identity.id
    }

    pub fn cluster(&self) -> u64 {
        self.identity.cluster.0
    }
}
