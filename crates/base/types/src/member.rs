//! The description of a worker that the replicated log holds.

use serde::{Deserialize, Serialize};

use crate::{ByteCount, WorkerId};

/// In a cluster of at least this size, the leader only coordinates and runs no tasks.
pub const MIN_WORKERS_FOR_DEDICATED_LEADER: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: WorkerId,
    /// Where peers and clients reach it, as `host:port`.
    pub address: String,
    /// The machine or rack of the worker. Two replicas of a file never share a failure domain.
    pub failure_domain: String,
    /// The memory cap, which covers the worker and its executors.
    pub memory: ByteCount,
    pub cores: u32,
}

impl Member {
    /// Returns the address without its port.
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}
