//! The accept loop of one port. gRPC runs over HTTP/2, so both ports share this code and its limits.
//!
//! A connection is unauthenticated until one of its requests has carried a token. When the port has too
//! many such connections, the oldest is closed. So idle or slow connections, as in a Slowloris attack,
//! cannot lock clients out or interrupt a query. A request with a token gets its user as an extension.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::future::{Either, lazy};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tidewater_types::{Failure, FailureKind};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::{Users, flight};

const MAX_UNAUTHENTICATED: usize = 256;
/// A new connection has this long to authenticate before it can be closed for another, so a crowd that arrives at once
/// only waits.
const AUTHENTICATION_GRACE: Duration = Duration::from_millis(100);
/// How long a peer has to begin, to finish a request's headers, or to answer a ping.
const PEER_TIMEOUT: Duration = Duration::from_secs(20);
/// A client whose machine has vanished never closes its connection, so HTTP/2 pings detect it.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// How long running requests may continue after the gateway is told to stop.
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// `accept` fails when file descriptors run out, and an immediate retry would fail too.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Anyone can make each connection hold this many requests with headers of this size, so their product must be small.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    /// Further connections wait to be accepted.
    connections: usize,
    requests: u32,
    header_bytes: u32,
    /// A request without the token gets `refusal` if it has at least this many headers. Each takes about 200 bytes.
    refused_headers: usize,
    refusal: fn() -> Response,
}

impl ConnectionLimits {
    /// A driver runs many queries on one connection. The size is the usual limit of gRPC. Every call needs the token.
    pub const FLIGHT: Self = Self {
        connections: 4096,
        requests: 64,
        header_bytes: 8 << 10,
        refused_headers: 0,
        refusal: flight::refusal,
    };
    /// A browser sends the cookies of every port of the host, and queues any further requests. It keeps at most 180
    /// cookies for a host, and may send each as a header.
    pub const WEB: Self = Self {
        connections: 512,
        requests: 4,
        header_bytes: 32 << 10,
        refused_headers: 256,
        refusal: || StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response(),
    };
}

pub struct GatewayListener {
    socket: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
}

/// The state that is needed to serve one connection.
struct ConnectionState {
    router: Router,
    limits: ConnectionLimits,
    users: Users,
    is_authenticated: Arc<AtomicBool>,
    /// When the sender is dropped, the connection accepts no new requests.
    stopping: watch::Receiver<()>,
}

impl GatewayListener {
    pub async fn bind(address: SocketAddr, tls: Option<ServerConfig>) -> Result<Self, Failure> {
        let refuse = |error: std::io::Error| {
            // A busy port may soon be free, and a supervisor does not restart after a wrong setting.
            let is_busy = error.kind() == std::io::ErrorKind::AddrInUse;
            let kind = if is_busy { FailureKind::Refused } else { FailureKind::Invalid };
            Failure::new(kind, format!("cannot listen on {address}: {error}"))
        };
        let socket = TcpListener::bind(address).await.map_err(refuse)?;
        let tls = tls.map(|mut config| {
            config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            Arc::new(config).into()
        });
        Ok(Self { address: socket.local_addr().map_err(refuse)?, socket, tls })
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Returns the bound address, which has the real port even if port 0 was requested.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// After `stop` the port closes, but its connections take further requests until `drain` completes.
    pub(crate) async fn serve(
        self,
        router: Router,
        limits: ConnectionLimits,
        users: &Users,
        stop: impl Future<Output = ()>,
        drain: impl Future<Output = ()>,
    ) {
        let mut stop = pin!(stop);
        let mut connections = JoinSet::new();
        let stopping = watch::Sender::new(());
        let mut unauthenticated = VecDeque::<(Arc<AtomicBool>, AbortHandle, Instant)>::new();
        let max_connections =
            limits.connections.min(tidewater_sys::process::open_file_limit() / 4).max(MAX_UNAUTHENTICATED);
        loop {
            unauthenticated
                .retain(|(is_authenticated, task, _)| !is_authenticated.load(Relaxed) && !task.is_finished());
            let is_full =
                connections.len() >= max_connections || unauthenticated.len() >= MAX_UNAUTHENTICATED;
            let eviction =
                unauthenticated.front().filter(|_| is_full).map(|(.., since)| *since + AUTHENTICATION_GRACE);
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                () = sleep_until(eviction.unwrap_or_else(Instant::now)), if eviction.is_some() => {
                    let oldest = unauthenticated.pop_front().filter(|(is_authenticated, ..)| !is_authenticated.load(Relaxed));
                    oldest.inspect(|(_, task, _)| task.abort());
                }
                accepted = self.socket.accept(), if !is_full => match accepted {
                    Ok((stream, _)) => {
                        let is_authenticated = Arc::<AtomicBool>::default();
                        let state = ConnectionState {
                            router: router.clone(),
                            limits,
                            users: users.clone(),
                            is_authenticated: is_authenticated.clone(),
                            stopping: stopping.subscribe(),
                        };
                        let task = connections.spawn(handshake(stream, self.tls.clone(), state));
                        unauthenticated.push_back((is_authenticated, task, Instant::now()));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
        drop(self.socket);
        let closing = async {
            drain.await;
            drop(stopping);
            while connections.join_next().await.is_some() {}
        };
        let _ = timeout(SHUTDOWN_GRACE_PERIOD, closing).await;
        connections.shutdown().await;
    }
}

async fn handshake(stream: TcpStream, tls: Option<TlsAcceptor>, mut state: ConnectionState) {
    if stream.set_nodelay(true).is_err() || timeout(PEER_TIMEOUT, stream.readable()).await.is_err() {
        return;
    }
    let Some(tls) = tls else { return serve_connection(stream, state).await };
    let accepted = tokio::select! {
        accepted = timeout(PEER_TIMEOUT, tls.accept(stream)) => accepted,
        // It has no request that the gateway could owe an answer.
        _ = state.stopping.changed() => return,
    };
    match accepted.unwrap_or_else(|late| Err(late.into())) {
        Ok(stream) => serve_connection(stream, state).await,
        Err(error) => tracing::debug!(%error, "a handshake failed"),
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    state: ConnectionState,
) {
    let ConnectionState { router, limits, users, is_authenticated, mut stopping } = state;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        let user = users.authenticate(request.headers());
        let has_token = user.map(|user| request.extensions_mut().insert(user)).is_some();
        is_authenticated.fetch_or(has_token, Relaxed);
        // The router would keep the request until its task runs, and a flood starts thousands of tasks at once.
        if !has_token && request.headers().len() >= limits.refused_headers {
            return Either::Left(lazy(move |_| Ok((limits.refusal)())));
        }
        Either::Right(router.call(request))
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(PEER_TIMEOUT)
        .max_buf_size(limits.header_bytes as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PEER_TIMEOUT)
        .max_concurrent_streams(limits.requests)
        .max_header_list_size(limits.header_bytes);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let outcome = tokio::select! {
        outcome = &mut connection => outcome,
        _ = stopping.changed() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "a connection ended badly");
    }
}
