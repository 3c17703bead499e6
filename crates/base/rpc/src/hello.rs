//! The hello exchange, with which every connection starts.
//!
//! The connecting end sends its identity and the id of the worker that it wants. The listener always answers with
//! its own identity, and closes the connection if it is not that worker. Both ends apply the same check, so the
//! connecting end can report why it was refused. The magic bytes and the version must keep their positions in all
//! future versions.
//!
//! With credentials, only a *preface* is sent in clear text. It holds the magic bytes, the version, and a flag that
//! announces TLS. The hellos follow the TLS handshake. Neither end ever falls back to clear text.

use std::io;

use bytes::{Buf, BufMut};
use tidewater_types::WorkerId;
use tokio::sync::Semaphore;

use crate::contention::grace_expired_under_contention;
use crate::socket::Transport;
use crate::tls::{self, TlsSession};
use crate::{ClusterId, Credentials, NO_WORKER, NetErrorKind, PeerIdentity, Service};

const MAGIC: [u8; 6] = *b"TIDEWR";
/// Raise this with any change to any message between processes.
const VERSION: u16 = 8;
/// A preface is the magic bytes, the version and a kind. The kind is a [`Service`] if the rest of a hello follows,
/// and otherwise one of the two constants below.
const PREFACE_BYTES: usize = 9;
const SECURED: u8 = 0x80;
/// The response to a client that has requested a service that is only for workers.
const FORBIDDEN: u8 = 0x81;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub service: Service,
    pub from: PeerIdentity,
    /// This is [`NO_WORKER`] if any worker at the address is acceptable.
    pub to: WorkerId,
}

impl Hello {
    /// Checks that the listener is the one that this hello asks for.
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
        let from =
            PeerIdentity { cluster: ClusterId(rest.get_u64_le()), worker: WorkerId(rest.get_u64_le()) };
        Ok(Self { service, from, to: WorkerId(rest.get_u64_le()) })
    }

    /// Performs the connecting end's half of the exchange, and returns the listener's identity.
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

    /// Performs the listener's half of the exchange, and returns the hello of an accepted peer. A TLS handshake
    /// holds one of `handshake_permits`.
    pub async fn accept(
        stream: &mut Transport,
        me: impl Fn() -> PeerIdentity,
        credentials: Option<&Credentials>,
        handshake_permits: &Semaphore,
    ) -> Result<Self, NetErrorKind> {
        let answer = || Self { service: Service::Client, from: me(), to: NO_WORKER };
        let kind = match (read_preface(stream).await, credentials) {
            (Ok(SECURED), Some(credentials)) => {
                // The future is boxed, so that a peer that has sent nothing yet takes little memory.
                Box::pin(secure(stream, credentials, handshake_permits)).await?;
                read_preface(stream).await?
            }
            (Ok(SECURED), None) => {
                return refuse(stream, &answer().encode(), NetErrorKind::CredentialsRequired).await;
            }
            (Ok(_), Some(_)) => {
                return refuse(stream, &preface(SECURED), NetErrorKind::PeerHasNoCredentials).await;
            }
            (Err(version @ NetErrorKind::VersionMismatch { .. }), Some(_)) => {
                return refuse(stream, &preface(SECURED), version).await;
            }
            (Err(version @ NetErrorKind::VersionMismatch { .. }), None) => {
                return refuse(stream, &answer().encode(), version).await;
            }
            (kind, _) => kind?,
        };
        let (hello, answer) = (Self::read(stream, kind).await?, answer());
        let is_for_clients = matches!(hello.service, Service::Client | Service::Store | Service::Export)
            && hello.from.worker == NO_WORKER;
        if !is_for_clients && stream.tls.as_ref().is_some_and(|tls| !tls.is_with_worker) {
            return refuse(stream, &preface(FORBIDDEN), NetErrorKind::Forbidden).await;
        }
        stream.write_all(&answer.encode()).await?;
        hello.check(answer.from)?;
        stream.configure(hello.service)?;
        Ok(hello)
    }
}

async fn secure(
    stream: &mut Transport,
    credentials: &Credentials,
    handshake_permits: &Semaphore,
) -> Result<(), NetErrorKind> {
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

/// Sends a reply from which the peer can tell why it is refused, and returns the error.
async fn refuse<T>(
    stream: &mut Transport,
    reply: &[u8],
    error_kind: NetErrorKind,
) -> Result<T, NetErrorKind> {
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

/// Reads a preface and returns its kind. Another version's preface may be shorter, so the version is checked as
/// soon as it has arrived.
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

/// Reads `BYTES` bytes, and calls `validate` with the bytes received so far after each read.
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
