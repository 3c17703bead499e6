//! The deadline of a connection's current call, which moves as long as the peer makes progress.

use std::io;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewater_sys::unanswered_for;
use tidewater_types::WorkerId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::directory::{Directory, wait_until_dead};
use crate::error::{NetError, NetErrorKind};
use crate::identity::Service;
use crate::rate_limit::TrafficMeter;

/// The default time for which a call waits for progress. The leader declares a worker dead sooner than this, so the
/// timeout expires only if the link between two live workers is cut.
pub const IO_TIMEOUT: Duration = Duration::from_secs(15);

/// A data connection may be silent only because its peer has a long queue. So the peer is pinged this long before
/// the deadline, and a response counts as progress.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings do not prove that the peer will ever serve the call, so they extend a wait only up to this long.
pub(crate) const MAX_QUEUE_TIME: Duration = Duration::from_secs(300);

/// Fewer bytes do not count as progress. Otherwise a peer could hold a connection forever by sending single bytes.
const PROGRESS_BYTES: usize = 16 << 10;

/// Distinguishes a busy peer from an unreachable one.
pub(crate) trait Ping: Send + Sync {
    /// Completes when the peer has answered the hello on a new connection, which needs no buffer, disk or rate limit.
    fn ping(self: Arc<Self>, peer: WorkerId, service: Service) -> Pin<Box<dyn Future<Output = ()> + Send>>;

    /// Completes when the leader answers that this elastic peer is dead.
    fn elastic_death(self: Arc<Self>, peer: WorkerId) -> Pin<Box<dyn Future<Output = ()> + Send>>;
}

/// Ends a wait when the peer dies or stops making progress.
#[derive(Debug)]
pub(crate) struct Watchdog {
    pub peer: WorkerId,
    pub service: Service,
    pub timeout: Duration,
    /// It belongs to the connection that has this watchdog.
    socket: RawFd,
    directory: Option<watch::Receiver<Directory>>,
    /// Only data connections are pinged. The reference is weak because the dialer's pool owns connections.
    pinger: Option<Weak<dyn Ping>>,
    deadline: Instant,
    /// Pings may extend the deadline up to this time.
    queue_deadline: Instant,
    bytes_since_reset: usize,
}

impl Watchdog {
    pub fn new(
        peer: WorkerId,
        service: Service,
        socket: RawFd,
        directory: Option<watch::Receiver<Directory>>,
        pinger: Option<Weak<dyn Ping>>,
    ) -> Self {
        let now = Instant::now();
        Self {
            peer,
            service,
            timeout: IO_TIMEOUT,
            socket,
            directory,
            pinger,
            deadline: now,
            queue_deadline: now,
            bytes_since_reset: 0,
        }
    }

    pub fn reset(&mut self) {
        let now = Instant::now();
        self.deadline = now + self.timeout;
        // A caller that sets a short timeout has an alternative, so pings do not extend its wait.
        self.queue_deadline = if self.timeout < IO_TIMEOUT { now } else { now + MAX_QUEUE_TIME };
        self.bytes_since_reset = 0;
    }

    /// Starts a wait that pings do not extend.
    pub fn idle_for(&mut self, timeout: Duration) {
        self.deadline = Instant::now() + timeout;
        self.queue_deadline = self.deadline;
    }

    pub async fn guard<T>(&mut self, io: impl Future<Output = io::Result<T>>) -> Result<T, NetError> {
        // An idle connection asks the leader nothing, because there may be one for each pair of workers.
        let may_ask = self.peer.is_elastic() && self.deadline < self.queue_deadline;
        let elastic_death = async {
            match self.pinger.as_ref().filter(|_| may_ask).and_then(Weak::upgrade) {
                Some(pinger) => pinger.elastic_death(self.peer).await,
                None => std::future::pending().await,
            }
        };
        let silence = async {
            while let Some(pinger) = self.pinger.as_ref().filter(|_| self.deadline < self.queue_deadline) {
                sleep_until(self.deadline - PING_TIMEOUT).await;
                let Some(pinger) = pinger.upgrade() else { break };
                if timeout_at(self.deadline, pinger.ping(self.peer, self.service)).await.is_err() {
                    break;
                }
                // The peer is there, so a firewall may have forgotten just this connection.
                if unanswered_for(self.socket).is_some_and(|time| time >= IO_TIMEOUT) {
                    return NetErrorKind::Io(io::ErrorKind::TimedOut.into());
                }
                self.deadline = Instant::now() + self.timeout;
            }
            sleep_until(self.deadline).await;
            NetErrorKind::TimedOut(self.timeout)
        };
        let outcome = tokio::select! {
            biased;
            outcome = io => outcome.map_err(NetErrorKind::from),
            () = wait_until_dead(&mut self.directory, self.peer) => Err(NetErrorKind::PeerDead),
            () = elastic_death => Err(NetErrorKind::PeerDead),
            kind = silence => Err(kind),
        };
        outcome.map_err(|kind| kind.with(self.peer))
    }

    /// Performs one read or write under the deadline. It transfers at least one byte, unless the peer has closed.
    pub async fn step(
        &mut self,
        meter: &mut TrafficMeter,
        io: impl Future<Output = io::Result<usize>>,
    ) -> Result<usize, NetError> {
        let moved = self.guard(io).await?;
        meter.consume(moved);
        self.bytes_since_reset += moved;
        if self.bytes_since_reset >= PROGRESS_BYTES {
            self.reset();
        }
        if moved == 0 { Err(NetErrorKind::Closed.with(self.peer)) } else { Ok(moved) }
    }

    /// Waits for the rate limiter. The deadline is extended by that wait, which is not the peer's fault.
    pub async fn allow(&mut self, meter: &mut TrafficMeter, wanted: usize) -> usize {
        let (allowed, waited) = meter.allow(wanted).await;
        self.deadline += waited;
        allowed
    }
}
