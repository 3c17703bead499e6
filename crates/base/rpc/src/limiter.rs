//! The limit on inbound connections, which keeps many peers from exhausting a worker's memory.
//!
//! At the limit, callers take turns. A connection can be *evicted* only between two requests, and only after its
//! minimum lifetime. A new one evicts the connection that has been idle longest. If none can be evicted, the caller is
//! told that the worker is busy, and backs off. The next connection that finishes a request then waits to be evicted, so peers
//! that never pause cannot keep the others out. Every peer must tolerate a connection that closes between requests.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::{Backoff, LogThrottle};

/// This leaves a caller time to send its first request, and limits the rate of handshakes under overload.
const MIN_LIFETIME: Duration = Duration::from_secs(1);

pub struct ConnectionLimiter {
    max_connections: usize,
    admitted: Mutex<Vec<Weak<Admitted>>>,
    needs_room: Arc<AtomicBool>,
}

/// Counts a connection against its limit until this is dropped or evicted.
#[derive(Clone, Debug)]
pub(crate) struct ConnectionPermit(Arc<Admitted>);

#[derive(Debug)]
struct Admitted {
    evictable_from: Instant,
    state: Mutex<State>,
    evicted: Notify,
    /// Whether the next connection that finishes a request must make room for a caller that was refused.
    needs_room: Arc<AtomicBool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Active,
    IdleSince(Instant),
    Evicted,
}

impl ConnectionLimiter {
    pub fn new(max_connections: usize) -> Self {
        Self { max_connections, admitted: Mutex::default(), needs_room: Arc::default() }
    }

    pub(crate) fn try_admit(&self) -> Option<ConnectionPermit> {
        let now = Instant::now();
        let mut admitted = self.admitted.lock();
        // The whole fleet connects after an election, so most admissions must not visit every connection.
        if admitted.len() >= admitted.capacity().min(self.max_connections) {
            admitted.retain(|connection| connection.strong_count() > 0);
        }
        if admitted.len() >= self.max_connections && !evict_one(&mut admitted, now) {
            static WARNING: LogThrottle = LogThrottle::new();
            if WARNING.should_log() {
                tracing::warn!(limit = self.max_connections, "too many connections: new callers must wait");
            }
            // Idle connections will soon be old enough to evict, and are the better choice if there are many.
            let active =
                admitted.iter().filter_map(Weak::upgrade).filter(|it| *it.state.lock() == State::Active);
            self.needs_room.store(2 * active.count() > admitted.len(), Relaxed);
            return None;
        }
        let connection = Arc::new(Admitted {
            evictable_from: now + MIN_LIFETIME,
            state: Mutex::new(State::Active),
            evicted: Notify::new(),
            needs_room: self.needs_room.clone(),
        });
        admitted.push(Arc::downgrade(&connection));
        Some(ConnectionPermit(connection))
    }
}

/// Returns whether a connection could be evicted.
fn evict_one(admitted: &mut Vec<Weak<Admitted>>, now: Instant) -> bool {
    let evictable = admitted.iter().enumerate().filter_map(|(at, connection)| {
        let connection = connection.upgrade().filter(|it| it.evictable_from <= now)?;
        let State::IdleSince(since) = *connection.state.lock() else { return None };
        Some((since, at, connection))
    });
    let Some((_, at, idlest)) = evictable.min_by_key(|&(since, ..)| since) else { return false };
    let mut state = idlest.state.lock();
    // Its own thread may have received a request in the meantime.
    if *state == State::Active {
        return false;
    }
    *state = State::Evicted;
    idlest.evicted.notify_one();
    admitted.swap_remove(at);
    true
}

impl ConnectionPermit {
    /// Marks the connection as idle. If a caller needs room, this also gives that caller time to evict it. Closing the
    /// connection at once would not do, because its own peer would be the first to connect again.
    pub async fn begin_idle(&self) {
        let Admitted { evictable_from, state, needs_room, .. } = &*self.0;
        let now = Instant::now();
        *state.lock() = State::IdleSince(now);
        if *evictable_from <= now && needs_room.load(Relaxed) && needs_room.swap(false, Relaxed) {
            sleep(Backoff::MAX_WAIT).await;
        }
    }

    pub async fn evicted(&self) {
        self.0.evicted.notified().await
    }

    /// Protects the connection for the length of a request. Returns false if it has been evicted already.
    pub fn begin_request(&self) -> bool {
        std::mem::replace(&mut *self.0.state.lock(), State::Active) != State::Evicted
    }
}
