//! Mutual TLS 1.3 on a connection.
//!
//! tokio-rustls performs every handshake, and normally carries the session too. Such a *standard* session keeps
//! buffers, and a small worker in a large cluster has thousands of connections. So a worker has a
//! [limit](crate::Credentials::with_max_standard_sessions) on them, and moves each further session to the [`compact`] record
//! layer after the handshake. The two ends of a connection decide independently. `journal/standard-tls.md` has the
//! measurements.

pub mod compact;

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use self::compact::CompactSession;
use crate::credentials::{Certificates, is_worker, worker_name};

/// An upper bound on the memory of a standard session: its state, an inbound record before and after decryption, and
/// the send buffer.
pub const MAX_STANDARD_SESSION_BYTES: usize = (48 << 10) + SEND_BUFFER_BYTES;
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// A peer may send this much before it has authenticated. With our own certificates, a handshake takes about 1 KiB.
const MAX_HANDSHAKE_BYTES: usize = 6 << 10;

pub(crate) struct StandardSession {
    pub stream: TlsStream<LimitedSocket>,
    /// Counts the session against its worker's limit.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl StandardSession {
    pub async fn connect(
        tcp: TcpStream,
        certificates: &Certificates,
        is_data: bool,
    ) -> io::Result<Box<Self>> {
        let connector = TlsConnector::from(certificates.client_config(is_data));
        Ok(Self::authenticated(connector.connect(worker_name(), LimitedSocket::new(tcp)).await?.into()))
    }

    pub async fn accept(tcp: TcpStream, certificates: &Certificates) -> io::Result<Box<Self>> {
        let acceptor = TlsAcceptor::from(certificates.server_config());
        Ok(Self::authenticated(acceptor.accept(LimitedSocket::new(tcp)).await?.into()))
    }

    fn authenticated(mut stream: TlsStream<LimitedSocket>) -> Box<Self> {
        stream.get_mut().0.readable_bytes = usize::MAX;
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES)),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES)),
        }
        Box::new(Self { stream, permit: None })
    }

    pub fn is_peer_a_worker(&self) -> bool {
        self.stream.get_ref().1.peer_certificates().is_some_and(is_worker)
    }

    /// Whether no plaintext is waiting to be read, and no ciphertext to be sent.
    pub fn is_idle(&self) -> bool {
        let state = self.stream.get_ref().1;
        state.wants_read() && !state.wants_write()
    }

    /// Call it before this end has sent any data, and while the peer is waiting for it. A peer that is not waiting loses
    /// the bytes that rustls has buffered, and its next record fails to decrypt.
    pub fn into_compact(self, max_sent: usize, max_received: usize) -> io::Result<CompactSession> {
        if !self.is_idle() {
            return Err(io::Error::other("the peer sent data before the hello was complete"));
        }
        let (socket, tls) = match self.stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        CompactSession::new(socket.tcp, tls, max_sent, max_received)
    }
}

/// A socket that limits how much can be read from it. rustls would buffer 64 KiB for each unauthenticated peer.
pub(crate) struct LimitedSocket {
    pub tcp: TcpStream,
    readable_bytes: usize,
}

impl LimitedSocket {
    fn new(tcp: TcpStream) -> Self {
        Self { tcp, readable_bytes: MAX_HANDSHAKE_BYTES }
    }
}

impl AsyncRead for LimitedSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let filled_before = buffer.filled().len();
        ready!(Pin::new(&mut self.tcp).poll_read(cx, buffer))?;
        let left = self.readable_bytes.checked_sub(buffer.filled().len() - filled_before);
        self.readable_bytes = left.ok_or_else(|| io::Error::other("the TLS handshake is too long"))?;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LimitedSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
