//! The limits of a worker's link and disk, as an operator states them for the planner's cost model.

use serde::{Deserialize, Serialize};

use crate::ByteCount;

/// A limit that the operator has not stated is `None`. It defaults to that of an ordinary server, with a link of 10
/// Gbit/s and a SATA SSD.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoLimits {
    /// The limit applies to each direction separately.
    pub link_bytes_per_s: Option<u64>,
    /// The limit applies to reads and to writes separately.
    pub disk_bytes_per_s: Option<u64>,
    pub disk_operations_per_s: Option<u64>,
}

impl IoLimits {
    pub fn link(self) -> ByteCount {
        ByteCount(self.link_bytes_per_s.unwrap_or(1_250_000_000).max(1))
    }

    pub fn disk(self) -> ByteCount {
        ByteCount(self.disk_bytes_per_s.unwrap_or(500_000_000).max(1))
    }

    pub fn iops(self) -> u64 {
        self.disk_operations_per_s.unwrap_or(50_000).max(1)
    }

    /// Fills in the missing limits from `other`.
    pub fn or(self, other: Self) -> Self {
        Self {
            link_bytes_per_s: self.link_bytes_per_s.or(other.link_bytes_per_s),
            disk_bytes_per_s: self.disk_bytes_per_s.or(other.disk_bytes_per_s),
            disk_operations_per_s: self.disk_operations_per_s.or(other.disk_operations_per_s),
        }
    }

    /// Returns the median of each limit over the workers that state it.
    pub fn median(workers: &[Self]) -> Self {
        let median = |speed: fn(&Self) -> Option<u64>| {
            let mut known: Vec<u64> = workers.iter().filter_map(speed).collect();
            known.sort_unstable();
            known.get(known.len() / 2).copied()
        };
        Self {
            link_bytes_per_s: median(|worker| worker.link_bytes_per_s),
            disk_bytes_per_s: median(|worker| worker.disk_bytes_per_s),
            disk_operations_per_s: median(|worker| worker.disk_operations_per_s),
        }
    }
}
