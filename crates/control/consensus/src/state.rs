//! The state that a worker keeps on disk: its identity, Raft's hard state, a snapshot, and the entries after
//! it.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, FormatVersion};
use tidewater_types::{ClusterId, WorkerId};

use crate::Membership;
use crate::epoch::RecoveryEpoch;
use crate::membership::IncarnationId;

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

/// A term and an index. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub at: LogPosition,
    /// Whether `data` is a membership change. Otherwise it is a command, or is empty for a no-op entry.
    pub is_membership_change: bool,
    pub data: Bytes,
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let is_membership_change = entry.entry_type != EntryType::EntryNormal;
        let data = if is_membership_change { &entry.context } else { &entry.data };
        Self {
            at: LogPosition { term: entry.term, index: entry.index },
            is_membership_change,
            data: data.clone(),
        }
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

/// The encoded membership followed by the caller's state. Log writes and messages share the buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub at: LogPosition,
    pub data: Bytes,
}

impl Snapshot {
    pub fn pack(at: LogPosition, membership: &Membership, state_bytes: &[u8]) -> Self {
        let membership = format::encode(membership.cluster_version(), membership)
            .expect("it was built from entries of that version");
        Self { at, data: [&membership, state_bytes].concat().into() }
    }

    /// Returns `None` for the empty snapshot of a worker that has not received one yet.
    pub fn unpack(&self) -> Option<(Membership, Bytes)> {
        let (membership, state_bytes) = format::decode_prefix::<Membership>(&self.data).ok()?;
        membership.is_valid().then(|| (membership, self.data.slice_ref(state_bytes)))
    }
}

/// What a voter keeps in its log so that its next process can continue the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContinuityClaim {
    pub epoch: RecoveryEpoch,
    /// The claim is valid only for this version of the membership. A majority of a later membership need not
    /// intersect the quorum that recorded a later epoch.
    pub membership_version: u64,
    pub min_position: LogPosition,
}

/// Identifies one write, and so one state of a log.
///
/// To set [`crate::ConsensusConfig::is_log_current`], keep two of these in a *restart marker*, which is in
/// the machine's memory but outside the process. Set the *pending* id before each write. Set the *durable* id
/// after the write, before reporting it. A log is current if it ends with either id. If a kill tears one of
/// them, the other still matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub(crate) incarnation: IncarnationId,
    pub(crate) serial: u64,
}

/// One change to the persistent state. The caller must make it atomically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogWrite {
    /// The cluster version, so that any build which may be a member can read the write.
    #[serde(skip)]
    pub(crate) version: FormatVersion,
    #[serde(skip)]
    pub(crate) is_caught_up: bool,
    pub(crate) id: WriteId,
    pub(crate) identity: NodeIdentity,
    pub(crate) hard_state: HardState,
    pub(crate) claim: Option<ContinuityClaim>,
    /// It is `None` if the crash vector has not changed.
    pub(crate) crash_vector: Option<Bytes>,
    pub(crate) snapshot: Option<Snapshot>,
    /// These replace any stored entries at or after the first one's index.
    pub(crate) entries: Vec<Entry>,
}

impl LogWrite {
    pub fn commit_index(&self) -> u64 {
        self.hard_state.commit
    }

    /// Whether this write holds the whole state, so that earlier writes can be deleted. The first write
    /// always does.
    pub fn replaces_all(&self) -> bool {
        self.snapshot.is_some()
    }

    /// The format version in which the write must be stored.
    pub fn version(&self) -> FormatVersion {
        self.version
    }

    /// Whether the log holds, after this write, every entry that its worker has ever helped to commit.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    pub fn id(&self) -> WriteId {
        self.id
    }

    pub fn worker(&self) -> WorkerId {
        self.identity.id
    }

    pub fn cluster(&self) -> ClusterId {
        self.identity.cluster
    }
}

/// The result of applying a disk's writes in order. Any prefix of the writes is valid, and is treated as an
/// old disk.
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
    /// Returns the state after applying `write` to `before`.
    pub fn after(before: Option<Self>, write: LogWrite) -> Self {
        let LogWrite {
            version: _,
            is_caught_up: _,
            id: last_write,
            identity,
            hard_state,
            claim,
            crash_vector,
            snapshot,
            entries: appended,
        } = write;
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

    /// Returns the initial state of a worker that has just been assigned its id.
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

    pub fn cluster(&self) -> ClusterId {
        self.identity.cluster
    }
}
