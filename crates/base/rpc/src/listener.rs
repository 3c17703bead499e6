//! Accepts connections on a worker's port.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tidewater_types::WorkerId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::hello::{Established, Hello};
use crate::limiter::ConnectionPermit;
use crate::{Connection, ConnectionLimiter, Dialer, IO_TIMEOUT, LogThrottle, NetErrorKind, Service};

/// After an election, every worker of the largest cluster may connect at once.
const BACKLOG: i32 = 4096;

/// The limit on connections that have not sent a hello yet. At the limit the oldest is closed, so silent peers can
/// neither exhaust memory nor block others.
const MAX_PENDING_HELLOS: usize = 1024;

/// The limit on concurrent TLS handshakes. The other connections wait, and their data stays in the socket buffers.
const MAX_HANDSHAKES: usize = 128;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct RpcListener(std::net::TcpListener);

/// A connection that has completed the hello exchange. It can be opened on any runtime.
#[derive(Debug)]
pub struct IncomingConnection {
    established: Established,
    permit: Option<ConnectionPermit>,
    dialer: Dialer,
}

impl RpcListener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // A restarted worker must get its port back while its old connections linger.
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(Self(socket.into()))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Answers hellos under the dialer's identity, and passes each accepted connection to `admit`. It runs until it
    /// is dropped.
    pub async fn serve(
        self,
        dialer: Dialer,
        admit: impl Fn(IncomingConnection) + Send + Sync + 'static,
    ) -> io::Result<()> {
        self.serve_within_limits(dialer, |_, _| None, admit).await
    }

    /// Like [`Self::serve`], but counts each connection against the limiter for its service and its peer.
    pub async fn serve_within_limits(
        self,
        dialer: Dialer,
        limiter_for: impl Fn(Service, WorkerId) -> Option<&'static ConnectionLimiter> + Copy + Send + 'static,
        admit: impl Fn(IncomingConnection) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let listener = TcpListener::from_std(self.0)?;
        let admit = Arc::new(admit);
        let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        let mut pending = VecDeque::<JoinHandle<()>>::new();
        loop {
            let (stream, caller) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            pending.retain(|hello_exchange| !hello_exchange.is_finished());
            if pending.len() == MAX_PENDING_HELLOS {
                pending.pop_front().inspect(|oldest| oldest.abort());
            }
            let dialer = dialer.clone();
            let admit = admit.clone();
            let handshake_permits = handshake_permits.clone();
            pending.push_back(tokio::spawn(async move {
                static WARNING: LogThrottle = LogThrottle::new();
                match accept_hello(stream, dialer, &handshake_permits, limiter_for).await {
                    Ok(incoming) => admit(incoming),
                    Err(error_kind) if error_kind.is_mismatch() && WARNING.should_log() => {
                        tracing::warn!(%caller, %error_kind, "refused a connection")
                    }
                    Err(error_kind) => tracing::debug!(%caller, %error_kind, "refused a connection"),
                }
            }));
        }
    }
}

async fn accept_hello(
    tcp: TcpStream,
    dialer: Dialer,
    handshake_permits: &Semaphore,
    limiter_for: impl Fn(Service, WorkerId) -> Option<&'static ConnectionLimiter>,
) -> Result<IncomingConnection, NetErrorKind> {
    let accepting =
        Hello::accept(tcp, || dialer.identity(), dialer.credentials(), handshake_permits, limiter_for);
    let (established, permit) =
        timeout(IO_TIMEOUT, accepting).await.unwrap_or(Err(NetErrorKind::TimedOut(IO_TIMEOUT)))?;
    Ok(IncomingConnection { established, permit, dialer })
}

impl IncomingConnection {
    pub fn service(&self) -> Service {
        self.established.hello.service
    }

    pub fn peer(&self) -> WorkerId {
        self.established.hello.from.worker
    }

    /// Registers the connection with the current runtime.
    pub fn open(mut self) -> io::Result<Connection> {
        self.established.transport.move_to_current_runtime()?;
        Ok(self.dialer.wrap(self.service(), self.established, self.permit))
    }
}
