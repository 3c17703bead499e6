//! One port's connections. gRPC is HTTP/2, so both ports are served alike, and under the same limits.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tidewater_model::Failure;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// On each port. Any more wait to be accepted. Both ports together stay within 1,024 open files.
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
}

impl Listener {
    pub async fn bind(address: SocketAddr) -> Result<Self, Failure> {
        let refuse = |error| Failure::invalid(format!("cannot listen on {address}: {error}"));
        let socket = TcpListener::bind(address).await.map_err(refuse)?;
        Ok(Self { address: socket.local_addr().map_err(refuse)?, socket })
    }

    /// With the port that was chosen, if 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) async fn serve(self, router: Router, stop: impl Future<Output = ()>) {
        let (mut stop, mut connections) = (pin!(stop), JoinSet::new());
        let stopping = watch::Sender::new(());
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                accepted = self.socket.accept(), if connections.len() < MOST_CONNECTIONS => match accepted {
                    Ok((stream, _)) => drop(connections.spawn(converse(stream, router.clone(), stopping.subscribe()))),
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

/// Serves one connection. Once `stopping` has lost its sender, no new request is taken.
async fn converse(stream: TcpStream, router: Router, mut stopping: watch::Receiver<()>) {
    if stream.set_nodelay(true).is_err() || timeout(PATIENCE, stream.readable()).await.is_err() {
        return;
    }
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MOST_HEADER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_GAP)
        .keep_alive_timeout(PATIENCE)
        .max_concurrent_streams(MOST_REQUESTS_PER_CONNECTION)
        .max_header_list_size(MOST_HEADER_BYTES as u32);
    let mut connection =
        pin!(builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)));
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
