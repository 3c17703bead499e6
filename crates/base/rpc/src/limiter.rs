//! What keeps a crowd of callers from filling a worker's memory or its log, or shutting others out.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use crate::{IncomingConnection, Connection};

/// How long a caller may keep something scarce from others who wait for it.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Ends once the grace is over and one of these has no permits left, which is so whenever somebody waits.
pub(crate) async fn grace_expired_under_contention(contended: &[&Semaphore]) {
    sleep(GRACE_PERIOD).await;
    while contended.iter().all(|permits| permits.available_permits() > 0) {
        sleep(GRACE_PERIOD).await;
    }
}

/// When a connection last did anything, as a place in the order of all such events.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastActive(Arc<AtomicU64>);

impl LastActive {
    pub fn record_progress(&self) {
        static EVENTS: AtomicU64 = AtomicU64::new(0);
        self.0.store(EVENTS.fetch_add(1, Relaxed), Relaxed);
    }
}

/// Room for a number of connections. One more takes the seat of whichever has been quiet for longest,
/// so idle callers keep nobody out. Every caller is ready to find its connection closed.
pub struct ConnectionLimiter {
    max_connections: usize,
    taken: Mutex<Vec<(LastActive, AbortHandle)>>,
}

impl ConnectionLimiter {
    pub fn new(max_connections: usize) -> Self {
        Self { max_connections, taken: Mutex::default() }
    }

    /// Serves the caller on this runtime, until that is over or its seat is needed.
    pub fn admit<F>(&self, incoming: IncomingConnection, runtime: &Handle, serve: impl FnOnce(Connection) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _inside = runtime.enter();
        let connection = match incoming.open() {
            Ok(connection) => connection,
            Err(error) => return tracing::warn!(%error, "could not take a connection"),
        };
        let mut taken = self.taken.lock();
        taken.retain(|(_, task)| !task.is_finished());
        if taken.len() >= self.max_connections
            && let Some(idlest) = (0..taken.len()).min_by_key(|&at| taken[at].0.0.load(Relaxed))
        {
            taken.swap_remove(idlest).1.abort();
            static WARNING: LogThrottle = LogThrottle::new();
            if WARNING.should_log() {
                tracing::warn!(service = ?connection.service(), "too many callers: dropping the quietest");
            }
        }
        taken.push((connection.activity(), runtime.spawn(serve(connection)).abort_handle()));
    }
}

/// For a warning that others can cause as often as they like.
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
