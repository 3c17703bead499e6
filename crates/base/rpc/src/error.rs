//! Network errors.

use std::io;
use std::time::Duration;

use tidewater_types::format::{FormatError, VersionRange};
use tidewater_types::{TaskError, WorkerId};

use crate::NO_WORKER;

/// The failure of a call. The connection cannot be used afterwards.
#[derive(Debug, thiserror::Error)]
pub struct NetError {
    /// The other end, or [`NO_WORKER`] if that is a client or is not known.
    pub peer: WorkerId,
    pub kind: NetErrorKind,
}

#[derive(Debug, thiserror::Error)]
pub enum NetErrorKind {
    #[error("it is not a member of the cluster")]
    UnknownPeer,
    #[error("it has been declared dead")]
    PeerDead,
    #[error("it made no progress in {0:.1?}")]
    TimedOut(Duration),
    #[error("it closed the connection")]
    Closed,
    #[error("it is not a Tidewater worker")]
    BadProtocol,
    #[error(
        "it speaks {theirs} of the protocol, and this program speaks {ours}: upgrade the older of the two"
    )]
    VersionMismatch { theirs: VersionRange, ours: VersionRange },
    #[error("it uses certificates, and this program has none: give it the cluster's with --credentials")]
    CredentialsRequired,
    #[error(
        "it requires a local cluster's key: give that cluster's folder with --cluster, or the `local-keys` in it with --credentials"
    )]
    LocalKeyRequired,
    #[error("it does not have this local cluster's key")]
    WrongLocalKey,
    #[error("it has no credentials, and this program requires them")]
    PeerHasNoCredentials,
    #[error("the two ends do not trust each other's credentials, which must be of one set ({0})")]
    Untrusted(Box<rustls::Error>),
    #[error("a client's credentials were used for what only a worker may do")]
    Forbidden,
    #[error("it was too slow while others waited")]
    TooSlow,
    #[error("it has too many connections")]
    Busy,
    #[error("it belongs to another cluster")]
    WrongCluster,
    #[error(
        "it has not joined a cluster. If its data folder is rightly empty and there is none yet, see `tidewater cluster init`"
    )]
    NotJoined,
    #[error("another worker now has its address")]
    WrongWorker,
    #[error("a frame of {size} bytes is over the limit of {limit}")]
    FrameTooLarge { size: usize, limit: usize },
    #[error("a message was corrupted on its way")]
    CorruptFrame,
    #[error("a message could not be exchanged: {0}")]
    Format(#[from] FormatError),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for NetErrorKind {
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

impl NetErrorKind {
    /// Whether the two ends are configured incompatibly, so that a retry cannot help.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::VersionMismatch { .. }
                | Self::CredentialsRequired
                | Self::LocalKeyRequired
                | Self::WrongLocalKey
                | Self::PeerHasNoCredentials
                | Self::Untrusted(_)
                | Self::Forbidden
        )
    }

    pub(crate) fn with(self, peer: WorkerId) -> NetError {
        NetError { peer, kind: self }
    }
}

impl std::fmt::Display for NetError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.peer {
            NO_WORKER => write!(f, "{}", self.kind),
            peer => write!(f, "{peer}: {}", self.kind),
        }
    }
}

impl From<NetError> for TaskError {
    fn from(error: NetError) -> Self {
        let peer = error.peer;
        let detail = error.kind.to_string();
        match error.kind {
            NetErrorKind::TimedOut(_) => Self::Unresponsive { peer, detail },
            _ => Self::Peer { peer, detail },
        }
    }
}
