//! The limit on inbound connections, which keeps many peers from exhausting a worker's memory.

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use crate::watchdog::LastActive;
use crate::{Connection, IncomingConnection, LogThrottle};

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
            && let Some(idlest) = (0..taken.len()).min_by_key(|&at| taken[at].0.sequence_number())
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
