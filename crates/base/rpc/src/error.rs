//! Why a call did not go through.

use std::io;
use std::time::Duration;

use tidewater_types::{TaskError, WorkerId};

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
    #[error("it uses credentials, and this program has none: give it the cluster's with --credentials")]
    Locked,
    #[error("it has no credentials, and this program deals only with those who have")]
    Open,
    #[error("the two ends do not trust each other's credentials, which must be of one set ({0})")]
    Untrusted(Box<rustls::Error>),
    #[error("a client's credentials were used for what only a worker may do")]
    Forbidden,
    #[error("it was too slow while others waited")]
    Slow,
    #[error("it belongs to another cluster")]
    OtherCluster,
    #[error("it has not joined a cluster yet")]
    NotJoined,
    #[error("another worker now has its address")]
    OtherWorker,
    #[error("a frame of {size} bytes is over the limit of {limit}")]
    Oversize { size: usize, limit: usize },
    #[error("a message makes no sense: {0}")]
    Malformed(#[from] postcard::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        use rustls::AlertDescription::*;
        use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(
                refusal @ (InvalidCertificate(_)
                | NoCertificatesPresented
                | AlertReceived(
                    BadCertificate | CertificateExpired | CertificateUnknown | DecryptError,
                )
                | AlertReceived(UnknownCA | UnsupportedCertificate)),
            ) => Self::Untrusted(refusal.clone().into()),
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl Trouble {
    /// Whether the two ends cannot work together until somebody changes one of them.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::Version { .. } | Self::Locked | Self::Open | Self::Untrusted(_) | Self::Forbidden
        )
    }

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
        let peer = error.peer;
        let detail = error.trouble.to_string();
        match error.trouble {
            Trouble::Silent(_) => Self::Unresponsive { peer, detail },
            _ => Self::Peer { peer, detail },
        }
    }
}
