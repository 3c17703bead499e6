//! The byte stream under a connection, which is either plain TCP or TLS, and its socket options.
//!
//! Every method is cancellation safe: dropping its future loses no bytes.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::BufMut;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::Service;
use crate::tls::{CONTROL_RECORD_BYTES, DATA_RECORD_BYTES, TlsSession};

/// Socket buffers count against a cgroup's memory. `TCP_NOTSENT_LOWAT` limits the bytes that wait for a slow peer,
/// without limiting the bytes in flight to a distant one.
const UNSENT_DATA_BYTES: u32 = 256 << 10;
const UNSENT_OTHER_BYTES: u32 = 16 << 10;

/// After a network partition, TCP's exponential backoff would keep a connection silent for about as long as the
/// partition lasted. So control connections time out instead, and are opened again.
const CONTROL_USER_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Transport<Tcp = TcpStream> {
    pub tcp: Tcp,
    pub tls: Option<Box<TlsSession>>,
}

/// A transport that is being moved from one runtime to another.
pub(crate) type DetachedTransport = Transport<std::net::TcpStream>;

impl DetachedTransport {
    pub fn attach(self) -> io::Result<Transport> {
        Ok(Transport { tcp: TcpStream::from_std(self.tcp)?, tls: self.tls })
    }
}

impl Transport {
    pub fn plain(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self { tcp, tls: None })
    }

    pub fn detach(self) -> io::Result<DetachedTransport> {
        Ok(Transport { tcp: self.tcp.into_std()?, tls: self.tls })
    }

    pub fn configure(&mut self, service: Service) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.record_bytes = if service.is_data() { DATA_RECORD_BYTES } else { CONTROL_RECORD_BYTES };
        }
        let socket = SockRef::from(&self.tcp);
        if service == Service::Control {
            socket.set_tcp_user_timeout(Some(CONTROL_USER_TIMEOUT))?;
        }
        socket.set_tcp_notsent_lowat(if service.is_data() { UNSENT_DATA_BYTES } else { UNSENT_OTHER_BYTES })
    }

    pub fn is_reusable(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.is_reusable())
    }

    /// Returns 0 only at the end of the stream.
    pub fn read(&mut self, mut out: impl BufMut) -> impl Future<Output = io::Result<usize>> {
        poll_fn(move |cx| match &mut self.tls {
            Some(tls) => tls.poll_read(cx, &mut self.tcp, &mut out),
            None => pin!(self.tcp.read_buf(&mut out)).poll(cx),
        })
    }

    /// Accepts some of the bytes. They are guaranteed to be sent only after the next write or flush.
    pub fn write(&mut self, parts: &[IoSlice<'_>]) -> impl Future<Output = io::Result<usize>> {
        poll_fn(move |cx| match &mut self.tls {
            Some(tls) => tls.poll_write(cx, &mut self.tcp, parts),
            None => Pin::new(&mut self.tcp).poll_write_vectored(cx, parts),
        })
    }

    pub fn flush(&mut self) -> impl Future<Output = io::Result<()>> {
        poll_fn(move |cx| match &mut self.tls {
            Some(tls) => tls.poll_flush(cx, &mut self.tcp),
            None => Ok(()).into(),
        })
    }

    pub async fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            bytes = &bytes[self.write(&[IoSlice::new(bytes)]).await?..];
        }
        self.flush().await
    }

    pub async fn writable(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.tcp.writable().await
    }

    /// Completes when the peer closes the connection or sends anything.
    pub async fn wait_for_input(&self) {
        if !self.tls.as_ref().is_some_and(|tls| tls.has_unread()) {
            let _ = self.tcp.peek(&mut [0]).await;
        }
    }
}

impl<Tcp: std::fmt::Debug> std::fmt::Debug for Transport<Tcp> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.tcp.fmt(f)
    }
}
