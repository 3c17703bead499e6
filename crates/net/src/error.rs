//! Why a call did not go through.

use std::io;
use std::time::Duration;

use tidewater_model::{TaskError, WorkerId};

use crate::NOBODY;

/// After one of these the connection is of no further use.
#[derive(Debug, thiserror::Error)]
pub struct NetError {
    /// The other end, or [`NOBODY`] if that is a client or is not known.
    pub peer: WorkerId,
    pub trouble: Trouble,
}

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error("it is not a member of the cluster")]
    Unknown,
    #[error("it has been declared dead")]
    Dead,
    #[error("it made no progress in {0:.1?}")]
    Silent(Duration),
    #[error("it closed the connection")]
    Closed,
    #[error("it is not a Tidewater worker")]
    Stranger,
    #[error("it speaks version {theirs} of the protocol, and this program speaks version {ours}")]
    Version { theirs: u16, ours: u16 },
    #[error("it belongs to another cluster")]
    OtherCluster,
    #[error("another worker now has its address")]
    OtherWorker,
    #[error("a frame of {size} bytes is over the limit of {limit}")]
    Oversize { size: usize, limit: usize },
    #[error("a message makes no sense: {0}")]
    Malformed(#[from] postcard::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Trouble {
    pub(crate) fn with(self, peer: WorkerId) -> NetError {
        NetError { peer, trouble: self }
    }
}

impl std::fmt::Display for NetError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.peer {
            NOBODY => write!(f, "{}", self.trouble),
            peer => write!(f, "{peer}: {}", self.trouble),
        }
    }
}

impl From<NetError> for TaskError {
    fn from(error: NetError) -> Self {
        Self::Peer { peer: error.peer, detail: error.trouble.to_string() }
    }
}
