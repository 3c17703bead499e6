//! The first bytes in each direction.
//!
//! The caller says who it is and whom it wants. The listener always answers with who it is, and
//! hangs up if that is not who was wanted. Both ends apply the same check, so the caller can say
//! why it was refused. The magic and the version must stay where they are in every later version.
//!
//! With credentials, only a preface goes in the clear: the magic, the version, and that TLS follows.
//! The hellos come after the handshake. Neither end ever falls back to doing without.

use std::str::FromStr;
use std::{fmt, io};

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;
use tokio::sync::Semaphore;

use crate::limiter::grace_expired_under_contention;
use crate::socket::Transport;
use crate::tls::{self, TlsSession};
use crate::{Credentials, Dialer, NetErrorKind};

const MAGIC: [u8; 6] = *b"TIDEWR";
/// Raise this with any change to any message between processes.
const VERSION: u16 = 8;
/// The magic, the version, and a kind: a [`Service`] if the rest of a hello follows, or one of those below.
const PREFACE_BYTES: usize = 9;
const SECURED: u8 = 0x80;
/// The answer to a client that has asked for what only workers may.
const FORBIDDEN: u8 = 0x81;

/// The id of a client, and of a worker that has yet to be given one.
pub const NO_WORKER: WorkerId = WorkerId(0);

/// What a connection is for. Control traffic never shares a connection with data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    Control,
    Client,
    Shuffle,
    Store,
}

impl Service {
    const ALL: [Self; 4] = [Self::Control, Self::Client, Self::Shuffle, Self::Store];

    /// Data is held to the worker's rate, and is not sent to the dead.
    pub(crate) fn is_data(self) -> bool {
        matches!(self, Self::Shuffle | Self::Store)
    }
}

/// Drawn at random when a cluster is founded. Zero stands for one that is not yet known.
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

/// Who is at one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerIdentity {
    pub cluster: ClusterId,
    pub worker: WorkerId,
}

impl PeerIdentity {
    pub const UNKNOWN: Self = Self { cluster: ClusterId(0), worker: NO_WORKER };
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub service: Service,
    pub from: PeerIdentity,
    /// [`NOBODY`] if whoever listens at the address will do.
    pub to: WorkerId,
}

impl Hello {
    /// Whether this call may go ahead with the listener that it has reached.
    fn check(&self, listener: PeerIdentity) -> Result<(), NetErrorKind> {
        if self.from.cluster != ClusterId(0) && self.from.cluster != listener.cluster {
            return Err(if listener == PeerIdentity::UNKNOWN {
                NetErrorKind::WrongWorker
            } else {
                NetErrorKind::WrongCluster
            });
        }
        if self.to != NO_WORKER && self.to != listener.worker {
            return Err(NetErrorKind::WrongWorker);
        }
        Ok(())
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = preface(self.service as u8).to_vec();
        bytes.put_u64_le(self.from.cluster.0);
        bytes.put_u64_le(self.from.worker.0);
        bytes.put_u64_le(self.to.0);
        bytes
    }

    /// Reads what follows a preface of this kind.
    async fn read(stream: &mut Transport, kind: u8) -> Result<Self, NetErrorKind> {
        let service = match kind {
            SECURED => return Err(NetErrorKind::CredentialsRequired),
            FORBIDDEN => return Err(NetErrorKind::Forbidden),
            _ => *Service::ALL.get(usize::from(kind)).ok_or(NetErrorKind::BadProtocol)?,
        };
        let mut rest = &read_exactly::<24>(stream, |_| Ok(())).await?[..];
        let from = PeerIdentity { cluster: ClusterId(rest.get_u64_le()), worker: WorkerId(rest.get_u64_le()) };
        Ok(Self { service, from, to: WorkerId(rest.get_u64_le()) })
    }

    /// The caller's half. Gives who has answered.
    pub async fn connect(
        &self,
        stream: &mut Transport,
        credentials: Option<&Credentials>,
    ) -> Result<PeerIdentity, NetErrorKind> {
        if let Some(credentials) = credentials {
            let mut tls = credentials.client_session()?;
            tls::send_pending(&mut tls, &mut stream.tcp, &preface(SECURED)).await?;
            if read_preface(stream).await? != SECURED {
                return Err(NetErrorKind::PeerHasNoCredentials);
            }
            tls::handshake(&mut tls, &mut stream.tcp).await?;
            stream.tls = Some(TlsSession::new(*tls)?);
        }
        stream.configure(self.service)?;
        stream.write_all(&self.encode()).await?;
        let kind = read_preface(stream).await?;
        let listener = Self::read(stream, kind).await?.from;
        self.check(listener).map(|()| listener)
    }

    /// The listener's half. Gives the hello of a caller who may go ahead. A handshake takes one of `turns`.
    pub async fn accept(stream: &mut Transport, dialer: &Dialer, handshake_permits: &Semaphore) -> Result<Self, NetErrorKind> {
        let answer = || Self { service: Service::Client, from: dialer.identity(), to: NO_WORKER };
        let kind = match (read_preface(stream).await, dialer.credentials()) {
            (Ok(SECURED), Some(credentials)) => {
                // Boxed, so that a caller who has yet to speak costs less.
                Box::pin(secure(stream, credentials, handshake_permits)).await?;
                read_preface(stream).await?
            }
            (Ok(SECURED), None) => return refuse(stream, &answer().encode(), NetErrorKind::CredentialsRequired).await,
            (Ok(_), Some(_)) => return refuse(stream, &preface(SECURED), NetErrorKind::PeerHasNoCredentials).await,
            (Err(version @ NetErrorKind::VersionMismatch { .. }), Some(_)) => {
                return refuse(stream, &preface(SECURED), version).await;
            }
            (Err(version @ NetErrorKind::VersionMismatch { .. }), None) => {
                return refuse(stream, &answer().encode(), version).await;
            }
            (kind, _) => kind?,
        };
        let (hello, answer) = (Self::read(stream, kind).await?, answer());
        let is_for_clients =
            matches!(hello.service, Service::Client | Service::Store) && hello.from.worker == NO_WORKER;
        if !is_for_clients && stream.tls.as_ref().is_some_and(|tls| !tls.is_with_worker) {
            return refuse(stream, &preface(FORBIDDEN), NetErrorKind::Forbidden).await;
        }
        stream.write_all(&answer.encode()).await?;
        hello.check(answer.from)?;
        stream.configure(hello.service)?;
        Ok(hello)
    }
}

async fn secure(stream: &mut Transport, credentials: &Credentials, handshake_permits: &Semaphore) -> Result<(), NetErrorKind> {
    stream.wait_for_input().await;
    let _permit = handshake_permits.acquire().await.map_err(io::Error::other)?;
    let (mut tls, contended) = (credentials.server_session()?, [handshake_permits]);
    stream.write_all(&preface(SECURED)).await?;
    tokio::select! {
        biased;
        result = tls::handshake(&mut tls, &mut stream.tcp) => result?,
        () = grace_expired_under_contention(&contended) => return Err(NetErrorKind::TooSlow),
    }
    stream.tls = Some(TlsSession::new(*tls)?);
    Ok(())
}

/// Sends the words from which the caller can tell what is wrong.
async fn refuse<T>(stream: &mut Transport, reply: &[u8], error_kind: NetErrorKind) -> Result<T, NetErrorKind> {
    stream.write_all(reply).await?;
    Err(error_kind)
}

fn preface(kind: u8) -> [u8; PREFACE_BYTES] {
    let mut bytes = [0; PREFACE_BYTES];
    let mut rest = &mut bytes[..];
    rest.put_slice(&MAGIC);
    rest.put_u16_le(VERSION);
    rest.put_u8(kind);
    bytes
}

/// Gives its kind. Another version's may be shorter than ours, so it is judged before waiting for more.
async fn read_preface(stream: &mut Transport) -> Result<u8, NetErrorKind> {
    let validate = |bytes: &[u8]| {
        let Some(prefix) = bytes.get(..PREFACE_BYTES - 1) else { return Ok(()) };
        match prefix.strip_prefix(&MAGIC).ok_or(NetErrorKind::BadProtocol)?.get_u16_le() {
            VERSION => Ok(()),
            theirs => Err(NetErrorKind::VersionMismatch { theirs, ours: VERSION }),
        }
    };
    Ok(read_exactly::<PREFACE_BYTES>(stream, validate).await?[PREFACE_BYTES - 1])
}

/// `judge` sees what has come so far, each time that more has.
async fn read_exactly<const BYTES: usize>(
    stream: &mut Transport,
    validate: impl Fn(&[u8]) -> Result<(), NetErrorKind>,
) -> Result<[u8; BYTES], NetErrorKind> {
    let (mut bytes, mut filled) = ([0; BYTES], 0);
    while filled < BYTES {
        match stream.read(&mut bytes[filled..]).await? {
            0 => return Err(NetErrorKind::Closed),
            count => filled += count,
        }
        validate(&bytes[..filled])?;
    }
    Ok(bytes)
}
