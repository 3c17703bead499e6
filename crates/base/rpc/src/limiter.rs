//! Limits that keep many or slow peers from exhausting a worker's memory, flooding its log or blocking other peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use crate::{Connection, IncomingConnection};

/// The time for which a peer may hold a resource that others are waiting for.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Completes when the grace period has passed and one of these semaphores has no permits. That is always the case
/// while another task waits for it.
pub(crate) async fn grace_expired_under_contention(contended: &[&Semaphore]) {
    sleep(GRACE_PERIOD).await;
    while contended.iter().all(|permits| permits.available_permits() > 0) {
        sleep(GRACE_PERIOD).await;
    }
}

/// The time of a connection's last progress, as a sequence number that is shared by all connections.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastActive(Arc<AtomicU64>);

impl LastActive {
    pub fn record_progress(&self) {
        static EVENTS: AtomicU64 = AtomicU64::new(0);
        self.0.store(EVENTS.fetch_add(1, Relaxed), Relaxed);
    }
}

/// Limits the number of connections. At the limit, a new connection evicts the least recently active one, so idle
/// peers cannot block others. Every peer must therefore tolerate a closed connection.
pub struct ConnectionLimiter {
    max_connections: usize,
    taken: Mutex<Vec<(LastActive, AbortHandle)>>,
}

impl ConnectionLimiter {
    pub fn new(max_connections: usize) -> Self {
        Self { max_connections, taken: Mutex::default() }
    }

    /// Serves a connection on `runtime`, until it ends or is evicted.
    pub fn admit<F>(
        &self,
        incoming: IncomingConnection,
        runtime: &Handle,
        serve: impl FnOnce(Connection) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let _inside = runtime.enter();
        let connection = match incoming.open() {
            Ok(connection) => connection,
            Err(error) => return tracing::warn!(%error, "could not open an accepted connection"),
        };
        let mut taken = self.taken.lock();
        taken.retain(|(_, task)| !task.is_finished());
        if taken.len() >= self.max_connections
            && let Some(idlest) = (0..taken.len()).min_by_key(|&at| taken[at].0.0.load(Relaxed))
        {
            taken.swap_remove(idlest).1.abort();
            static WARNING: LogThrottle = LogThrottle::new();
            if WARNING.should_log() {
                tracing::warn!(service = ?connection.service(), "too many connections: closing the least recently active one");
            }
        }
        taken.push((connection.activity(), runtime.spawn(serve(connection)).abort_handle()));
    }
}

/// Limits the rate of a warning that remote peers can trigger at will.
#[derive(Default)]
pub struct LogThrottle(Mutex<Option<Instant>>);

impl LogThrottle {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    pub fn should_log(&self) -> bool {
        let mut last = self.0.lock();
        let is_due = last.is_none_or(|last| last.elapsed() > LOG_INTERVAL);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}
