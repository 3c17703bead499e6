//! The hello exchange, with which every connection starts.
//!
//! The connecting end sends its identity and the id of the worker that it wants. The listener always answers with
//! its own identity, and closes the connection if it is not that worker. Both ends apply the same check, so the
//! connecting end can report why it was refused. Each end also sends its range of format versions, and the
//! connection uses the newest that they share. The layout of a hello must stay the same in all future versions.
//!
//! With credentials, a connection starts with only a *preface*. It holds the magic bytes, the versions, and the method
//! of authentication, which is TLS or a local key. The hellos follow the authentication. Neither end ever falls back to
//! another method.

use std::io;

use bytes::{Buf, BufMut};
use tidewater_types::format::{FormatVersion, VersionRange};
use tidewater_types::{ClusterId, WorkerId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use crate::contention::grace_expired_under_contention;
use crate::credentials::Certificates;
use crate::credentials::local_key::{LocalKey, Nonce, Proof, random};
use crate::limiter::ConnectionPermit;
use crate::socket::{Side, Transport};
use crate::tls::StandardSession;
use crate::{ConnectionLimiter, Credentials, NO_WORKER, NetErrorKind, PeerIdentity, Service};

const MAGIC: [u8; 6] = *b"TIDEWR";
/// A preface is the magic bytes, the newest and the oldest format version of its sender, and a kind. The kind is a
/// [`Service`] if the rest of a hello follows, and otherwise one of the constants below.
const PREFACE_BYTES: usize = 9;
const SECURED: u8 = 0x80;
/// The response to a client that has requested a service that is only for workers.
const FORBIDDEN: u8 = 0x81;
/// A nonce follows, and in the listener's answer a proof too.
const LOCAL_KEY: u8 = 0x82;
/// The response of a listener that is at its limit of connections.
const BUSY: u8 = 0x83;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub service: Service,
    pub from: PeerIdentity,
    /// This is [`NO_WORKER`] if any worker at the address is acceptable.
    pub to: WorkerId,
}

/// The outcome of a hello exchange.
#[derive(Debug)]
pub(crate) struct Established {
    pub transport: Transport,
    /// The other end's hello.
    pub hello: Hello,
    pub version: FormatVersion,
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
    async fn read(stream: &mut (impl AsyncRead + Unpin), kind: u8) -> Result<Self, NetErrorKind> {
        let service = match kind {
            SECURED | LOCAL_KEY => return Err(other_method(kind)),
            BUSY => return Err(NetErrorKind::Busy),
            FORBIDDEN => return Err(NetErrorKind::Forbidden),
            _ => *Service::ALL.get(usize::from(kind)).ok_or(NetErrorKind::BadProtocol)?,
        };
        let mut rest = &read_array::<24>(stream).await?[..];
        let from =
            PeerIdentity { cluster: ClusterId(rest.get_u64_le()), worker: WorkerId(rest.get_u64_le()) };
        Ok(Self { service, from, to: WorkerId(rest.get_u64_le()) })
    }

    /// Performs the connecting end's half of the exchange.
    pub async fn connect(
        &self,
        mut tcp: TcpStream,
        credentials: Option<&Credentials>,
    ) -> Result<Established, NetErrorKind> {
        tcp.set_nodelay(true)?;
        let mut message = self.encode();
        let transport = match credentials {
            Some(Credentials::Tls(certificates)) => {
                send(&mut tcp, &preface(SECURED)).await?;
                expect_preface(&mut tcp, SECURED).await?;
                Transport::Tls(
                    Box::pin(StandardSession::connect(tcp, certificates, self.service.is_data())).await?,
                )
            }
            Some(Credentials::Local(key)) => {
                message = [&Box::pin(challenge_listener(&mut tcp, key)).await?[..], &message].concat();
                Transport::Plain(tcp)
            }
            None => Transport::Plain(tcp),
        };
        let mut transport = transport.configure(self.service, Side::Dialer, credentials)?;
        send(&mut transport, &message).await?;
        let (kind, version) = read_preface(&mut transport).await?;
        let hello = Self::read(&mut transport, kind).await?;
        self.check(hello.from).map(|()| Established { transport, hello, version })
    }

    /// Performs the listener's half of the exchange. A TLS handshake holds one of `handshake_permits`.
    pub async fn accept(
        tcp: TcpStream,
        me: impl Fn() -> PeerIdentity,
        credentials: Option<&Credentials>,
        handshake_permits: &Semaphore,
        limiter_for: impl Fn(Service, WorkerId) -> Option<&'static ConnectionLimiter>,
    ) -> Result<(Established, Option<ConnectionPermit>), NetErrorKind> {
        tcp.set_nodelay(true)?;
        let Established { transport, hello, version } =
            Self::authenticate(tcp, &me, credentials, handshake_permits).await?;
        let mut transport = transport.configure(hello.service, Side::Listener, credentials)?;
        let me = me();
        let checked = hello.check(me);
        let limiter = limiter_for(hello.service, hello.from.worker).filter(|_| checked.is_ok());
        let permit = limiter.and_then(ConnectionLimiter::try_admit);
        if limiter.is_some() && permit.is_none() {
            send(&mut transport, &preface(BUSY)).await?;
            return Err(NetErrorKind::Busy);
        }
        send(&mut transport, &Self::of_listener(me).encode()).await?;
        checked.map(|()| (Established { transport, hello, version }, permit))
    }

    /// Reads the hello of a dialer that has proved itself. The hello is not answered yet.
    async fn authenticate(
        mut tcp: TcpStream,
        me: impl Fn() -> PeerIdentity,
        credentials: Option<&Credentials>,
        handshake_permits: &Semaphore,
    ) -> Result<Established, NetErrorKind> {
        let refusal = match (read_preface(&mut tcp).await, credentials) {
            (Ok((SECURED, _)), Some(Credentials::Tls(certificates))) => {
                send(&mut tcp, &preface(SECURED)).await?;
                tcp.peek(&mut [0]).await?;
                let _permit = handshake_permits.acquire().await.map_err(io::Error::other)?;
                let contended = [handshake_permits];
                return tokio::select! {
                    biased;
                    // The future is boxed, so that a peer that has sent nothing yet takes little memory.
                    accepted = Box::pin(Self::accept_tls(tcp, certificates)) => accepted,
                    () = grace_expired_under_contention(&contended) => Err(NetErrorKind::TooSlow),
                };
            }
            (Ok((LOCAL_KEY, _)), Some(Credentials::Local(key))) => {
                challenge_dialer(&mut tcp, key).await?;
                let preface = read_preface(&mut tcp).await?;
                return Self::accept_plain(tcp, preface).await;
            }
            (Ok((kind @ (SECURED | LOCAL_KEY), _)), None) | (Ok((kind, _)), Some(_)) => other_method(kind),
            (Ok(preface), None) => return Self::accept_plain(tcp, preface).await,
            (Err(mismatch @ NetErrorKind::VersionMismatch { .. }), _) => mismatch,
            (Err(error), _) => return Err(error),
        };
        // The reply shows the peer this worker's versions, and how it authenticates.
        match credentials {
            Some(Credentials::Tls(_)) => send(&mut tcp, &preface(SECURED)).await?,
            Some(Credentials::Local(_)) => send(&mut tcp, &preface(LOCAL_KEY)).await?,
            None => send(&mut tcp, &Self::of_listener(me()).encode()).await?,
        }
        Err(refusal)
    }

    async fn accept_plain(
        mut tcp: TcpStream,
        (kind, version): (u8, FormatVersion),
    ) -> Result<Established, NetErrorKind> {
        let hello = Self::read(&mut tcp, kind).await?;
        Ok(Established { transport: Transport::Plain(tcp), hello, version })
    }

    async fn accept_tls(tcp: TcpStream, certificates: &Certificates) -> Result<Established, NetErrorKind> {
        let mut tls = StandardSession::accept(tcp, certificates).await?;
        let (kind, version) = read_preface(&mut tls.stream).await?;
        let hello = Self::read(&mut tls.stream, kind).await?;
        let is_for_clients = matches!(hello.service, Service::Client | Service::Store | Service::Export)
            && hello.from.worker == NO_WORKER;
        if !is_for_clients && !tls.is_peer_a_worker() {
            send(&mut tls.stream, &preface(FORBIDDEN)).await?;
            return Err(NetErrorKind::Forbidden);
        }
        Ok(Established { transport: Transport::Tls(tls), hello, version })
    }

    /// Only the identity matters in a listener's hello.
    fn of_listener(me: PeerIdentity) -> Self {
        Self { service: Service::Client, from: me, to: NO_WORKER }
    }
}

/// Checks that the listener has the key, and returns this end's proof.
async fn challenge_listener(tcp: &mut TcpStream, key: &LocalKey) -> Result<Proof, NetErrorKind> {
    let nonce: Nonce = random()?;
    send(tcp, &[&preface(LOCAL_KEY)[..], &nonce].concat()).await?;
    expect_preface(tcp, LOCAL_KEY).await?;
    let nonces = [nonce, read_array(tcp).await?];
    let proofs = key.proofs(tcp, Side::Dialer, nonces)?;
    proofs.verify(read_array(tcp).await?).map(|()| proofs.ours)
}

/// Proves that this end has the key, and checks that the dialer has it. The dialer's preface has been read.
async fn challenge_dialer(tcp: &mut TcpStream, key: &LocalKey) -> Result<(), NetErrorKind> {
    let nonce: Nonce = random()?;
    let nonces = [read_array(tcp).await?, nonce];
    let proofs = key.proofs(tcp, Side::Listener, nonces)?;
    send(tcp, &[&preface(LOCAL_KEY)[..], &nonce, &proofs.ours].concat()).await?;
    proofs.verify(read_array(tcp).await?)
}

async fn expect_preface(tcp: &mut TcpStream, method: u8) -> Result<(), NetErrorKind> {
    let (kind, _) = read_preface(tcp).await?;
    if kind == method { Ok(()) } else { Err(other_method(kind)) }
}

/// Returns the error for a peer whose first preface shows that it does not authenticate as this end does.
fn other_method(kind: u8) -> NetErrorKind {
    match kind {
        SECURED => NetErrorKind::CredentialsRequired,
        LOCAL_KEY => NetErrorKind::LocalKeyRequired,
        _ => NetErrorKind::PeerHasNoCredentials,
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

fn preface(kind: u8) -> [u8; PREFACE_BYTES] {
    let mut bytes = [0; PREFACE_BYTES];
    let mut rest = &mut bytes[..];
    rest.put_slice(&MAGIC);
    rest.put_slice(&[FormatVersion::NEWEST.0, FormatVersion::OLDEST.0]);
    rest.put_u8(kind);
    bytes
}

/// Reads a preface, and returns its kind and the version to use. An early build's preface is shorter, so the versions
/// are checked as soon as they have arrived.
async fn read_preface(stream: &mut (impl AsyncRead + Unpin)) -> Result<(u8, FormatVersion), NetErrorKind> {
    let validate = |bytes: &[u8]| bytes.get(..PREFACE_BYTES - 1).map(negotiate).transpose().map(drop);
    let [prefix @ .., kind] = read_exactly::<PREFACE_BYTES>(stream, validate).await?;
    Ok((kind, negotiate(&prefix)?))
}

fn negotiate(prefix: &[u8]) -> Result<FormatVersion, NetErrorKind> {
    let Some(&[newest, oldest]) = prefix.strip_prefix(&MAGIC) else { return Err(NetErrorKind::BadProtocol) };
    let theirs = VersionRange { oldest: FormatVersion(oldest), newest: FormatVersion(newest) };
    let ours = VersionRange::CURRENT;
    ours.negotiate(theirs).ok_or(NetErrorKind::VersionMismatch { theirs, ours })
}

async fn read_array<const BYTES: usize>(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<[u8; BYTES], NetErrorKind> {
    read_exactly(stream, |_| Ok(())).await
}

/// Reads `BYTES` bytes, and calls `validate` with the bytes received so far after each read.
async fn read_exactly<const BYTES: usize>(
    stream: &mut (impl AsyncRead + Unpin),
    validate: impl Fn(&[u8]) -> Result<(), NetErrorKind>,
) -> Result<[u8; BYTES], NetErrorKind> {
    let mut bytes = [0; BYTES];
    let mut filled = 0;
    while filled < BYTES {
        match stream.read(&mut bytes[filled..]).await? {
            0 => return Err(NetErrorKind::Closed),
            count => filled += count,
        }
        validate(&bytes[..filled])?;
    }
    Ok(bytes)
}

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("handshake", |formats| {
        let from = PeerIdentity { cluster: ClusterId(1), worker: WorkerId(2) };
        for service in Service::ALL {
            let mut hello = Hello { service, from, to: WorkerId(3) }.encode();
            // The range of versions moves with each release.
            hello[MAGIC.len()..PREFACE_BYTES - 1].fill(0);
            formats.add_bytes(&format!("hello-{service:?}"), &hello);
        }
        formats.add_bytes("other-kinds", &[SECURED, FORBIDDEN]);
    });
}
