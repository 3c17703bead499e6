//! A worker, as the rest of the cluster knows it.

use serde::{Deserialize, Serialize};

use crate::{ByteCount, WorkerBudget, WorkerId};

/// In a cluster of this many, the leader has enough to do, and takes no tasks.
pub const MIN_WORKERS_FOR_DEDICATED_LEADER: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: WorkerId,
    /// Where peers and clients reach it, as `host:port`.
    pub address: String,
    /// Its failure domain: a machine or a rack. Two copies of a file never share one.
    pub failure_domain: String,
    /// The cap on the whole process.
    pub memory: ByteCount,
    pub cores: u32,
}

impl Member {
    /// How many tasks it runs at once.
    pub fn slots(&self) -> u32 {
        WorkerBudget::new(self.memory, self.cores).slots
    }
}
