//! How well a worker suits a new replica, by what the leader's ledger says of its disk.

use std::collections::BTreeMap;

use tidewater_types::{ByteCount, WorkerId};

/// One step of crowding is this fraction of the mean, and one file.
const CROWDING_FRACTION: u64 = 32;

/// The best comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    #[default]
    Ample,
    /// The file fits, but the disk is much fuller than most.
    Tight,
    Slow,
    /// The file may not fit.
    Scant,
    /// The worker has lately restarted, or failed to take replicas.
    Unreliable,
    Full,
    /// The worker is alive, but is to be given nothing.
    Excluded,
}

impl Fit {
    /// Such a worker gets a replica only if the file would otherwise have fewer than two.
    pub fn is_last_resort(self) -> bool {
        self >= Self::Full
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rating {
    pub fit: Fit,
    /// By how many steps it holds more than the mean. That only decides between copysets.
    pub crowding: u8,
}

impl From<Fit> for Rating {
    fn from(fit: Fit) -> Self {
        Self { fit, crowding: 0 }
    }
}

impl Rating {
    pub fn at_best(self, fit: Fit) -> Self {
        Self { fit: self.fit.max(fit), ..self }
    }
}

/// One member's line in the ledger.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaRoom {
    /// What replicas may still take of its disk, which other workers may share.
    pub free: ByteCount,
    /// The size of its own replicas of tables.
    pub stored: ByteCount,
    pub is_tight: bool,
    pub is_slow: bool,
}

impl ReplicaRoom {
    /// A worker that has yet to measure its disk.
    pub const UNKNOWN: Self =
        Self { free: ByteCount(u64::MAX), stored: ByteCount(0), is_tight: false, is_slow: false };

    /// Rates it for a file of this size, if the members store `mean` on average.
    pub fn rate(self, size: ByteCount, mean: ByteCount) -> Rating {
        let fit = match self {
            Self { free: ByteCount(0), .. } => Fit::Full,
            Self { free, .. } if free <= size => Fit::Scant,
            Self { is_slow: true, .. } => Fit::Slow,
            Self { is_tight: true, .. } => Fit::Tight,
            _ => Fit::Ample,
        };
        let step = (mean.0 / CROWDING_FRACTION).saturating_add(size.0).max(1);
        Rating { fit, crowding: (self.stored.0.saturating_sub(mean.0) / step).try_into().unwrap_or(u8::MAX) }
    }
}

/// The ledger's lines for all the members that are up, as of one moment.
#[derive(Debug, Default)]
pub struct ReplicaRooms {
    rooms: BTreeMap<WorkerId, ReplicaRoom>,
    stored: ByteCount,
}

impl ReplicaRooms {
    pub fn new(rooms: BTreeMap<WorkerId, ReplicaRoom>) -> Self {
        Self { stored: rooms.values().map(|room| room.stored).sum(), rooms }
    }

    pub fn get(&self, worker: WorkerId) -> Option<ReplicaRoom> {
        self.rooms.get(&worker).copied()
    }

    /// Returns what a member would store on average, if the members stored `more` besides.
    pub fn mean_stored(&self, more: ByteCount) -> ByteCount {
        ByteCount(self.stored.0.saturating_add(more.0) / self.rooms.len().max(1) as u64)
    }
}
