//! Who is at each end of a connection, and what the connection is for.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;

/// The id of a client, and of a worker that has not been assigned an id yet.
pub const NO_WORKER: WorkerId = WorkerId(0);

/// The purpose of a connection. Control traffic never shares a connection with data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    Control,
    Client,
    Shuffle,
    Store,
    Export,
}

impl Service {
    pub(crate) const ALL: [Self; 5] = [Self::Control, Self::Client, Self::Shuffle, Self::Store, Self::Export];

    /// Data connections are subject to the rate limit, and fail when the peer is declared dead.
    pub(crate) fn is_data(self) -> bool {
        matches!(self, Self::Shuffle | Self::Store | Self::Export)
    }
}

/// Identifies a cluster. It is chosen at random when the cluster is founded. Zero means that it is not known yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u64::from_str_radix(text, 16).ok().filter(|&id| id != 0);
        id.map(Self).ok_or("a cluster's id is 16 hexadecimal digits, as `cluster status` shows it")
    }
}

/// The identity of one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerIdentity {
    pub cluster: ClusterId,
    pub worker: WorkerId,
}

impl PeerIdentity {
    pub const UNKNOWN: Self = Self { cluster: ClusterId(0), worker: NO_WORKER };
}
