//! One port's connections. gRPC is HTTP/2, so both ports are served alike, and under the same limits.
//!
//! Anyone can connect, so a connection is a stranger's until it has carried the token. When the port is full,
//! the oldest stranger makes way: silent or slow ones keep nobody out, and cut off no query.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tidewater_types::Failure;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::Token;

/// On each port. Once all have shown the token, any more wait to be accepted.
/// Both ports together stay within 1,024 open files.
const MOST_CONNECTIONS: usize = 256;
const MOST_REQUESTS_PER_CONNECTION: u32 = 64;
const MOST_HEADER_BYTES: usize = 32 << 10;
/// How long a peer has to begin, to finish a request's headers, or to answer a ping.
const PATIENCE: Duration = Duration::from_secs(20);
/// A client whose machine has vanished closes nothing, and is found out by a ping.
const PING_GAP: Duration = Duration::from_secs(10);
/// How long requests may go on once the gateway is told to stop.
const GRACE: Duration = Duration::from_secs(10);
/// Accepting fails when files run out, and would fail again at once.
const ACCEPT_RETRY_GAP: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
}

/// What serves one connection.
struct Conversation {
    router: Router,
    token: Token,
    has_shown_token: Arc<AtomicBool>,
    /// Once this has lost its sender, no new request is taken.
    stopping: watch::Receiver<()>,
}

impl Listener {
    pub async fn bind(address: SocketAddr, tls: Option<ServerConfig>) -> Result<Self, Failure> {
        let refuse = |error| Failure::invalid(format!("cannot listen on {address}: {error}"));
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

    /// With the port that was chosen, if 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) async fn serve(self, router: Router, token: &Token, stop: impl Future<Output = ()>) {
        let (mut stop, mut connections) = (pin!(stop), JoinSet::new());
        let stopping = watch::Sender::new(());
        let mut strangers = VecDeque::<(Arc<AtomicBool>, AbortHandle)>::new();
        loop {
            strangers.retain(|(has_shown_token, task)| !has_shown_token.load(Relaxed) && !task.is_finished());
            if connections.len() == MOST_CONNECTIONS
                && let Some((_, oldest)) = strangers.pop_front()
            {
                oldest.abort();
            }
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                accepted = self.socket.accept(), if connections.len() < MOST_CONNECTIONS => match accepted {
                    Ok((stream, _)) => {
                        let has_shown_token = Arc::<AtomicBool>::default();
                        let conversation = Conversation {
                            router: router.clone(),
                            token: token.clone(),
                            has_shown_token: has_shown_token.clone(),
                            stopping: stopping.subscribe(),
                        };
                        strangers.push_back((has_shown_token, connections.spawn(begin(stream, self.tls.clone(), conversation))));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_GAP).await;
                    }
                },
            }
        }
        drop((self.socket, stopping));
        let _ = timeout(GRACE, async { while connections.join_next().await.is_some() {} }).await;
        connections.shutdown().await;
    }
}

async fn begin(stream: TcpStream, tls: Option<TlsAcceptor>, conversation: Conversation) {
    if stream.set_nodelay(true).is_err() || timeout(PATIENCE, stream.readable()).await.is_err() {
        return;
    }
    let Some(tls) = tls else { return converse(stream, conversation).await };
    match timeout(PATIENCE, tls.accept(stream)).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(stream) => converse(stream, conversation).await,
        Err(error) => tracing::debug!(%error, "a handshake failed"),
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static, conversation: Conversation) {
    let Conversation { router, token, has_shown_token, mut stopping } = conversation;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request: hyper::Request<Incoming>| {
        has_shown_token.fetch_or(token.admits(request.headers()), Relaxed);
        router.call(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MOST_HEADER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_GAP)
        .keep_alive_timeout(PATIENCE)
        .max_concurrent_streams(MOST_REQUESTS_PER_CONNECTION)
        .max_header_list_size(MOST_HEADER_BYTES as u32);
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
