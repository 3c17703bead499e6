//! The in-memory log that `raft-rs` reads through its `Storage` trait. Snapshots keep it short.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb;
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use tidewater_types::WorkerId;

use crate::Membership;
use crate::state::{Entry, HardState, LogPosition, Snapshot};

/// The bytes of memory that an entry takes in addition to its data.
const ENTRY_OVERHEAD: usize = 128;

pub(crate) struct Log {
    /// The hard state at startup, which is the only time that Raft reads it.
    hard_state: HardState,
    snapshot: Snapshot,
    snapshot_membership: Arc<Membership>,
    /// Set when a new learner needs a snapshot, and the latest snapshot does not list it yet.
    snapshot_lacks_learner: Cell<bool>,
    /// The position just before `entries`. It is earlier than the snapshot, so that a follower that is
    /// slightly behind can catch up from entries.
    base: LogPosition,
    entries: VecDeque<Entry>,
}

pub(crate) fn memory_size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

/// The result has no `ConfState`. The receiver rebuilds that from the membership inside the data.
pub(crate) fn to_raft(snapshot: &Snapshot) -> eraftpb::Snapshot {
    let mut result = eraftpb::Snapshot { data: snapshot.data.clone(), ..Default::default() };
    result.mut_metadata().index = snapshot.at.index;
    result.mut_metadata().term = snapshot.at.term;
    result
}

impl Log {
    pub fn new(
        hard_state: HardState,
        snapshot: Snapshot,
        membership: Arc<Membership>,
        entries: Vec<Entry>,
    ) -> Self {
        Self {
            hard_state,
            base: snapshot.at,
            snapshot,
            snapshot_membership: membership,
            snapshot_lacks_learner: Cell::new(false),
            entries: entries.into(),
        }
    }

    pub fn latest_snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn snapshot_lacks_learner(&self) -> bool {
        self.snapshot_lacks_learner.get()
    }

    pub fn entries_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.offset(index)..)
    }

    /// Appends an entry, after dropping any entries at or after its index.
    pub fn append(&mut self, entry: Entry) {
        self.entries.truncate(self.offset(entry.at.index));
        self.entries.push_back(entry);
    }

    /// Installs a snapshot of this log, and keeps up to `tail_bytes` of the entries that it covers.
    pub fn compact(&mut self, snapshot: Snapshot, membership: Arc<Membership>, tail_bytes: usize) {
        let mut covered: usize =
            self.entries.range(..self.offset(snapshot.at.index + 1)).map(memory_size).sum();
        while covered > tail_bytes
            && let Some(entry) = self.entries.pop_front()
        {
            covered -= memory_size(&entry);
            self.base = entry.at;
        }
        self.snapshot = snapshot;
        self.snapshot_membership = membership;
        self.snapshot_lacks_learner.set(false);
    }

    fn offset(&self, index: u64) -> usize {
        (index.saturating_sub(self.base.index + 1) as usize).min(self.entries.len())
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit } = self.hard_state;
        Ok(RaftState::new(
            eraftpb::HardState { term, vote, commit, ..Default::default() },
            self.snapshot_membership.to_raft(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        // Raft requires at least one entry, even if it exceeds the limit.
        let limit = max_size.into().unwrap_or(u64::MAX);
        let mut size = 0;
        let fitting = self.entries_from(low).take_while(|entry| {
            size += memory_size(entry) as u64;
            entry.at.index < high && (size <= limit || entry.at.index == low)
        });
        Ok(fitting.cloned().map(Into::into).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index <= self.base.index {
            return if index == self.base.index {
                Ok(self.base.term)
            } else {
                Err(StorageError::Compacted.into())
            };
        }
        let entry = self.entries.get(self.offset(index));
        entry.map(|entry| entry.at.term).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<eraftpb::Snapshot> {
        // Raft ignores a snapshot whose configuration does not include the receiver.
        if WorkerId(to) > self.snapshot_membership.last_id() {
            self.snapshot_lacks_learner.set(true);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(to_raft(&self.snapshot))
    }
}
