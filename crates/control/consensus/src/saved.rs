//! What a worker keeps on its disk: who it is, what it has promised, a snapshot and the log after it.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;

use crate::Roster;
use crate::incarnation::Claim;
use crate::roster::Boot;

/// Drawn by the founder, so that two clusters that reuse addresses never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub id: WorkerId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// A place in a log. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub at: Position,
    /// Whether `data` is a change to the roster. If not it is a command, or empty to open a term.
    pub alters_roster: bool,
    pub data: Bytes,
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let alters_roster = entry.entry_type != EntryType::EntryNormal;
        let data = if alters_roster { &entry.context } else { &entry.data };
        Self { at: Position { term: entry.term, index: entry.index }, alters_roster, data: data.clone() }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { at, alters_roster, data }: Entry) -> Self {
        let entry = Self { term: at.term, index: at.index, ..Self::default() };
        match alters_roster {
            true => Self { entry_type: EntryType::EntryConfChangeV2, context: data, ..entry },
            false => Self { data, ..entry },
        }
    }
}

/// The roster and then the caller's state, in one buffer that the disk and every peer share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub at: Position,
    pub data: Bytes,
}

impl Snapshot {
    pub fn pack(at: Position, roster: &Roster, state: &[u8]) -> Self {
        let roster = postcard::to_stdvec(roster).expect("a roster is plain data");
        Self { at, data: [&roster, state].concat().into() }
    }

    /// Gives nothing for the empty snapshot of a worker that has yet to be sent one.
    pub fn unpack(&self) -> Option<(Roster, Bytes)> {
        let (roster, state) = postcard::take_from_bytes::<Roster>(&self.data).ok()?;
        roster.is_sound().then(|| (roster, self.data.slice_ref(state)))
    }
}

/// Tells one write from every other, and so one state of a log from every other.
///
/// To be able to set [`crate::Config::is_log_current`], keep two of these in the machine's memory, outside the
/// process. Set the *pending* one before each write, and the *durable* one after it but before it is reported.
/// A log is current if it ends with either. If one is torn by a kill, the other still matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub(crate) boot: Boot,
    pub(crate) serial: u64,
}

/// One change to the disk, to be made whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub(crate) id: WriteId,
    pub(crate) identity: Identity,
    pub(crate) ballot: Ballot,
    pub(crate) claim: Option<Claim>,
    /// None if they have not changed.
    pub(crate) incarnations: Option<Bytes>,
    pub(crate) snapshot: Option<Snapshot>,
    /// These replace any at or after the first one's index.
    pub(crate) entries: Vec<Entry>,
}

impl Write {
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
pub struct Saved {
    pub(crate) last_write: WriteId,
    pub(crate) identity: Identity,
    pub(crate) ballot: Ballot,
    pub(crate) claim: Option<Claim>,
    pub(crate) incarnations: Bytes,
    pub(crate) snapshot: Snapshot,
    pub(crate) entries: Vec<Entry>,
}

impl Saved {
    /// What a disk that held `before` holds after `write`.
    pub fn after(before: Option<Self>, write: Write) -> Self {
        let Write { id: last_write, identity, ballot, claim, incarnations, snapshot, entries: appended } =
            write;
        let incarnations =
            incarnations.or_else(|| Some(before.as_ref()?.incarnations.clone())).unwrap_or_default();
        let (snapshot, mut entries) = match (snapshot, before) {
            (None, Some(before)) => (before.snapshot, before.entries),
            (snapshot, _) => (snapshot.unwrap_or_default(), Vec::new()),
        };
        if let Some(first) = appended.first() {
            entries.truncate(entries.partition_point(|entry| entry.at.index < first.at.index));
        }
        entries.extend(appended);
        Self { last_write, identity, ballot, claim, incarnations, snapshot, entries }
    }

    /// What a worker starts from when it has just been given its id.
    pub(crate) fn new(identity: Identity, ballot: Ballot, snapshot: Snapshot) -> Self {
        let last_write = WriteId::default();
        Self {
            last_write,
            identity,
            ballot,
            claim: None,
            incarnations: Bytes::new(),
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
