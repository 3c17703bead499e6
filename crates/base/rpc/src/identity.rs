//! Who is at each end of a connection, and what the connection is for.

use serde::{Deserialize, Serialize};
use tidewater_types::{ClusterId, WorkerId};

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

/// The identity of one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerIdentity {
    pub cluster: ClusterId,
    pub worker: WorkerId,
}

impl PeerIdentity {
    pub const UNKNOWN: Self = Self { cluster: ClusterId(0), worker: NO_WORKER };
}
