//! The byte stream under a connection, which is either plain TCP or TLS, and its socket options.
//!
//! Every method is cancellation safe: dropping its future loses no bytes.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use crate::credentials::SMALL_RECORD_BYTES;
use crate::tls::StandardSession;
use crate::tls::compact::{CompactSession, MAX_RECORD_BYTES};
use crate::{Credentials, Service};

/// Socket buffers count against a cgroup's memory. `TCP_NOTSENT_LOWAT` limits the bytes that wait for a slow peer,
/// without limiting the bytes in flight to a distant one.
const UNSENT_DATA_BYTES: u32 = 256 << 10;
const UNSENT_OTHER_BYTES: u32 = 16 << 10;

/// After a network partition, TCP's exponential backoff would keep a connection silent for about as long as the
/// partition lasted. So control connections time out instead, and are opened again.
const CONTROL_USER_TIMEOUT: Duration = Duration::from_secs(3);
/// This is just above the usual delay of an acknowledgement.
const CONTROL_RETRANSMISSION_TIME: Duration = Duration::from_millis(50);

/// A data connection that waits for an answer sends nothing else, and so would not notice that it has died. It cannot have a
/// user timeout, which also ends a connection whose reader is only slow.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(3))
    .with_retries(10);

/// A client that waits for the leader sends nothing either. A probe draws a reset if only the other end has been closed.
/// Unanswered probes end nothing before the request's own timeout.
const CLIENT_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(3))
    .with_interval(Duration::from_secs(1))
    .with_retries(120);

pub(crate) enum Transport {
    Plain(TcpStream),
    Tls(Box<StandardSession>),
    CompactTls(Box<CompactSession>),
}

/// The end of a connection that this process has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Side {
    Dialer,
    Listener,
}

impl Transport {
    pub fn tcp(&self) -> &TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => &tls.stream.get_ref().0.tcp,
            Self::CompactTls(tls) => &tls.tcp,
        }
    }

    /// Registers the socket with the current runtime, in place of the one that accepted it.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let moved = TcpStream::from_std(self.tcp().as_fd().try_clone_to_owned()?.into())?;
        match self {
            Self::Plain(tcp) => *tcp = moved,
            Self::Tls(tls) => tls.stream.get_mut().0.tcp = moved,
            Self::CompactTls(tls) => tls.tcp = moved,
        }
        Ok(())
    }

    /// Sets the socket's options, and chooses the TLS record layer. Call it before anything is sent over TLS.
    pub fn configure(
        self,
        service: Service,
        side: Side,
        credentials: Option<&Credentials>,
    ) -> io::Result<Self> {
        let socket = SockRef::from(self.tcp());
        if service == Service::Control {
            configure_control(self.tcp())?;
        } else if service.is_data() {
            socket.set_tcp_keepalive(&KEEPALIVE)?;
        } else if side == Side::Dialer {
            socket.set_tcp_keepalive(&CLIENT_KEEPALIVE)?;
        }
        socket.set_tcp_notsent_lowat(if service.is_data() {
            UNSENT_DATA_BYTES
        } else {
            UNSENT_OTHER_BYTES
        })?;
        let (mut tls, certificates) = match (self, credentials) {
            (Self::Tls(tls), Some(Credentials::Tls(certificates))) => (tls, certificates),
            (plain, _) => return Ok(plain),
        };
        tls.permit = certificates.standard_sessions.clone().try_acquire_owned().ok();
        if tls.permit.is_some() {
            return Ok(Self::Tls(tls));
        }
        let max_sent = if service.is_data() { MAX_RECORD_BYTES } else { SMALL_RECORD_BYTES };
        // A standard listener fixes its record size before it learns the service, so it may send large records.
        let max_received = if side == Side::Dialer { MAX_RECORD_BYTES } else { max_sent };
        Ok(Self::CompactTls(tls.into_compact(max_sent, max_received)?.into()))
    }

    pub fn is_reusable(&self) -> bool {
        match self {
            Self::Plain(_) => true,
            Self::Tls(tls) => tls.is_idle(),
            Self::CompactTls(tls) => tls.is_reusable(),
        }
    }

    pub async fn writable(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.tcp().writable().await
    }

    /// Completes when the peer closes the connection or sends anything.
    pub async fn wait_for_input(&mut self) {
        match self {
            Self::Tls(tls) => drop(tls.stream.fill_buf().await),
            Self::CompactTls(tls) if tls.has_unread() => {}
            _ => drop(self.tcp().peek(&mut [0]).await),
        }
    }
}

pub(crate) fn configure_control(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // A full queue drops heartbeats too, and with exponential backoff four losses in a row would be a death.
    // Linear timeouts never apply under BBR. A kernel without these options still works.
    let _ = socket.set_tcp_congestion(b"reno");
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    tidewater_sys::set_min_retransmission_time(socket.as_raw_fd(), CONTROL_RETRANSMISSION_TIME);
    socket.set_tcp_user_timeout(Some(CONTROL_USER_TIMEOUT))
}

impl AsyncRead for Transport {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Plain(tcp) => Pin::new(tcp).poll_read(cx, buffer),
            Self::Tls(tls) => Pin::new(&mut tls.stream).poll_read(cx, buffer),
            Self::CompactTls(tls) => tls.poll_read(cx, buffer).map_ok(drop),
        }
    }
}

impl AsyncWrite for Transport {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Self::Plain(tcp) => Pin::new(tcp).poll_write_vectored(cx, parts),
            Self::Tls(tls) => Pin::new(&mut tls.stream).poll_write_vectored(cx, parts),
            Self::CompactTls(tls) => tls.poll_write(cx, parts),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Plain(_) => Poll::Ready(Ok(())),
            Self::Tls(tls) => Pin::new(&mut tls.stream).poll_flush(cx),
            Self::CompactTls(tls) => tls.poll_flush(cx),
        }
    }

    /// A connection is closed by dropping it, so this only flushes.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.tcp().fmt(f)
    }
}
