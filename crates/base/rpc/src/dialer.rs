//! Opens outbound connections, and pools them for later calls.

use std::collections::{HashMap, HashSet, VecDeque};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tidewater_sys::Wait;
use tidewater_types::{ByteCount, WorkerId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::IDLE_TIMEOUT;
use crate::directory::{Directory, wait_until_dead};
use crate::hello::{Established, Hello};
use crate::limiter::ConnectionPermit;
use crate::link_queue::{LinkQueue, LinkUser};
use crate::lookup::{AskLeader, PeerLookups};
use crate::rate_limit::{RateLimiter, TrafficMeter};
use crate::watchdog::{MAX_QUEUE_TIME, Ping, Watchdog};
use crate::{
    Backoff, Connection, Credentials, IO_TIMEOUT, NO_WORKER, NetError, NetErrorKind, PeerIdentity, Service,
};

/// The pool should hold a connection to every source. Readers visit their sources in a cycle, so a smaller pool would
/// evict each connection just before its next use.
const MIN_POOL_LIMIT: usize = 1280;

/// This is shorter than the server's idle timeout, so a pooled connection is rarely found closed.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(IDLE_TIMEOUT.as_secs() / 2);

/// Elastic workers come and go, so their addresses are forgotten when there are this many. No fleet is as large.
const MAX_ADDRESSES: usize = 14_000;

const PING_RETRY_DELAY: Duration = Duration::from_secs(1);

/// This process's network endpoint: its identity, its peers' addresses and its connection pool. Clones share them.
///
/// A connection belongs to the tokio runtime that opened it, so [`Dialer::call`] and [`Dialer::release`] must
/// always be used from the same runtime.
#[derive(Clone, Debug)]
pub struct Dialer(Arc<DialerState>);

/// Idle connections, with the oldest first.
type Pool = VecDeque<(Instant, Box<Connection>)>;

#[derive(Debug)]
struct DialerState {
    directory: watch::Sender<Directory>,
    pool: Mutex<Pool>,
    pool_limit: AtomicUsize,
    /// The outbound limiter and the inbound limiter.
    rate_limiters: [Option<Arc<RateLimiter>>; 2],
    link: Arc<LinkQueue>,
    credentials: Option<Credentials>,
    /// When a listener last answered that it is busy.
    last_busy: Mutex<Option<Instant>>,
    /// Only a worker has this. A client learns of elastic workers from the cluster's status.
    lookups: OnceLock<PeerLookups>,
}

impl Dialer {
    /// `rate` limits the data bytes per second in each direction. A client passes [`PeerIdentity::UNKNOWN`] as
    /// `me`.
    pub fn new(me: PeerIdentity, rate: Option<ByteCount>) -> Self {
        Self::with_credentials(me, rate, None)
    }

    /// With credentials, every outbound and inbound connection is authenticated.
    pub fn with_credentials(
        me: PeerIdentity,
        rate: Option<ByteCount>,
        credentials: Option<Credentials>,
    ) -> Self {
        let directory = watch::Sender::new(Directory { me, addresses: HashMap::new(), dead: HashSet::new() });
        Self(Arc::new(DialerState {
            directory,
            pool: Mutex::default(),
            pool_limit: MIN_POOL_LIMIT.into(),
            last_busy: Mutex::default(),
            lookups: OnceLock::new(),
            rate_limiters: [(); 2].map(|()| rate.map(RateLimiter::new)),
            link: Arc::default(),
            credentials,
        }))
    }

    /// Lets a worker that has the memory for it pool more connections.
    pub fn raise_pool_limit(&self, connections: usize) {
        self.0.pool_limit.fetch_max(connections, Ordering::Relaxed);
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.0.credentials.as_ref()
    }

    /// Returns the bytes sent on all data connections so far.
    pub fn sent_bytes(&self) -> u64 {
        self.0.link.totals[0].load(Ordering::Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.0.link.totals[1].load(Ordering::Relaxed)
    }

    /// Whether a peer has lately been at its limit of connections.
    pub fn sees_overload(&self) -> bool {
        self.0.last_busy.lock().is_some_and(|at| at.elapsed() < Backoff::MAX_WAIT)
    }

    pub fn worker_id(&self) -> WorkerId {
        self.identity().worker
    }

    pub fn identity(&self) -> PeerIdentity {
        self.0.directory.borrow().me
    }

    pub fn set_identity(&self, me: PeerIdentity) {
        self.0.directory.send_modify(|directory| directory.me = me);
        self.0.pool.lock().clear();
    }

    pub fn address(&self, worker: WorkerId) -> Option<String> {
        self.0.directory.borrow().addresses.get(&worker).map(|address| address.to_string())
    }

    /// Returns the members in the directory that are not marked dead, in no particular order.
    pub fn live_members(&self) -> Vec<WorkerId> {
        let directory = self.0.directory.borrow();
        directory
            .addresses
            .keys()
            .copied()
            .filter(|worker| !worker.is_elastic() && !directory.dead.contains(worker))
            .collect()
    }

    pub fn set_address(&self, worker: WorkerId, address: &str) {
        // No task waits for an address, so there is no need to notify the watchers.
        self.0.directory.send_if_modified(|directory| {
            directory.addresses.insert(worker, address.into());
            false
        });
    }

    /// Lets this dialer ask about elastic peers. The answers must be passed to [`Self::record_lookup`].
    pub fn enable_lookups(&self, ask_leader: AskLeader) {
        self.0.lookups.get_or_init(|| PeerLookups::new(ask_leader));
    }

    /// Asks for the unknown addresses among these peers in one message, before each would be asked for by itself.
    pub fn prefetch_addresses(&self, peers: impl Iterator<Item = WorkerId>) {
        let directory = self.0.directory.borrow();
        let unknown =
            peers.filter(|peer| peer.is_elastic() && !directory.addresses.contains_key(peer)).collect();
        drop(directory);
        if let Some(lookups) = self.0.lookups.get() {
            lookups.ask(unknown, true);
        }
    }

    /// Records the leader's answer about an elastic peer. One that has no address is dead.
    pub fn record_lookup(&self, peer: WorkerId, address: Option<&str>) {
        self.0.directory.send_if_modified(|Directory { addresses, .. }| {
            if addresses.len() >= MAX_ADDRESSES {
                addresses.retain(|worker, _| !worker.is_elastic());
            }
            match address {
                Some(address) => addresses.insert(peer, address.into()),
                None => addresses.remove(&peer),
            };
            false
        });
        if address.is_none() {
            self.0.pool.lock().retain(|(_, connection)| connection.peer() != peer);
        }
        if let Some(lookups) = self.0.lookups.get() {
            lookups.answer(peer, address.is_some());
        }
    }

    /// While a worker is marked dead, all data calls to or from it fail immediately, including those in progress.
    pub fn set_dead(&self, worker: WorkerId, dead: bool) {
        let died = self.0.directory.send_if_modified(|directory| {
            if !dead {
                directory.dead.remove(&worker);
            }
            dead && directory.dead.insert(worker)
        });
        if died {
            self.0.pool.lock().retain(|(_, connection)| connection.peer() != worker);
        }
    }

    /// Marks the elastic workers that are no longer `listed` as dead, and forgets those that were marked already.
    pub fn retire_elastic_workers_except(&self, listed: &HashSet<WorkerId>) {
        self.0.directory.send_if_modified(|Directory { addresses, dead, .. }| {
            let is_gone = |worker: &WorkerId| worker.is_elastic() && !listed.contains(worker);
            addresses.retain(|worker, _| !(is_gone(worker) && dead.remove(worker)));
            let known_deaths = dead.len();
            dead.extend(addresses.keys().copied().filter(is_gone));
            dead.len() > known_deaths
        });
    }

    pub fn dead_workers(&self) -> HashSet<WorkerId> {
        self.0.directory.borrow().dead.clone()
    }

    /// Returns a dialer with its own pool and a copy of the directory, in which no worker is marked dead.
    pub fn ignoring_deaths(&self) -> Self {
        let directory = self.0.directory.borrow();
        let addresses = directory.addresses.clone();
        self.on_same_link(Directory { me: directory.me, addresses, dead: HashSet::new() })
    }

    /// Returns a dialer with its own pool, which has no identity yet and knows no addresses.
    pub fn anonymous(&self) -> Self {
        self.on_same_link(Directory {
            me: PeerIdentity::UNKNOWN,
            addresses: HashMap::new(),
            dead: HashSet::new(),
        })
    }

    fn on_same_link(&self, directory: Directory) -> Self {
        Self(Arc::new(DialerState {
            directory: watch::Sender::new(directory),
            pool: Mutex::default(),
            pool_limit: MIN_POOL_LIMIT.into(),
            last_busy: Mutex::default(),
            lookups: OnceLock::new(),
            rate_limiters: self.0.rate_limiters.clone(),
            link: self.0.link.clone(),
            credentials: self.0.credentials.clone(),
        }))
    }

    /// Sends a request on a pooled or new connection, and waits for the first byte of the response.
    ///
    /// A pooled connection may have been closed by the peer. The request is then repeated on a new connection, so
    /// it must be idempotent. Read the whole response, and then call [`Dialer::release`].
    pub async fn call<T: Serialize + ?Sized>(
        &self,
        peer: WorkerId,
        service: Service,
        request: &T,
    ) -> Result<Connection, NetError> {
        // Each try looks in the pool again, because a busy peer may have admitted another caller of this process.
        self.retry_while_busy(|| async {
            if let Some(pooled) = self.take_pooled(peer, service) {
                match send_request(pooled, request).await {
                    Err(NetError { kind: NetErrorKind::Closed | NetErrorKind::Io(_), .. }) => {}
                    outcome => return outcome,
                }
            }
            let timer = (service == Service::Shuffle).then(|| Wait::Connection.start());
            let connection = self.dial_worker(peer, service).await?;
            drop(timer);
            send_request(connection, request).await
        })
        .await
    }

    /// Pools a connection for a call that is about to be made, unless there is one. A failure is left for that call to meet.
    pub async fn connect_ahead(&self, peer: WorkerId, service: Service) {
        let is_pooled = pooled_position(&mut self.0.pool.lock(), peer, service).is_some();
        if !is_pooled && let Ok(connection) = self.dial_worker(peer, service).await {
            self.release(connection);
        }
    }

    /// Returns a connection to the pool, unless it was left in the middle of a frame.
    pub fn release(&self, mut connection: Connection) {
        if connection.is_clean() {
            connection.set_timeout(IO_TIMEOUT);
            let mut pool = self.0.pool.lock();
            if pool.len() >= self.0.pool_limit.load(Ordering::Relaxed) {
                pool.pop_front();
            }
            pool.push_back((Instant::now(), Box::new(connection)));
        }
    }

    fn take_pooled(&self, peer: WorkerId, service: Service) -> Option<Connection> {
        let mut pool = self.0.pool.lock();
        let at = pooled_position(&mut pool, peer, service)?;
        pool.remove(at).map(|(_, connection)| *connection)
    }

    /// Makes a new connection to a worker in the directory.
    pub async fn connect(&self, peer: WorkerId, service: Service) -> Result<Connection, NetError> {
        self.retry_while_busy(|| self.dial_worker(peer, service)).await
    }

    /// Makes a new connection to whichever worker listens at `host:port`.
    pub async fn connect_to(&self, address: &str, service: Service) -> Result<Connection, NetError> {
        Ok(self.connect_and_identify(address, service).await?.0)
    }

    /// Like [`Self::connect_to`], but also returns who has answered.
    pub async fn connect_and_identify(
        &self,
        address: &str,
        service: Service,
    ) -> Result<(Connection, PeerIdentity), NetError> {
        let hello = Hello { service, from: self.identity(), to: NO_WORKER };
        self.retry_while_busy(|| self.dial(address, hello)).await
    }

    /// Connects as a client to a worker of any cluster, and returns that worker's identity for the caller to check.
    pub async fn connect_to_any_cluster(
        &self,
        address: &str,
    ) -> Result<(Connection, PeerIdentity), NetError> {
        let hello = Hello { service: Service::Client, from: PeerIdentity::UNKNOWN, to: NO_WORKER };
        self.retry_while_busy(|| self.dial(address, hello)).await
    }

    /// Waits for a listener that is at its limit of connections, for as long as a call would wait in its queue.
    async fn retry_while_busy<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, NetError>
    where
        F: Future<Output = Result<T, NetError>>,
    {
        let mut backoff = Backoff::default();
        loop {
            match attempt().await {
                Err(NetError { kind: NetErrorKind::Busy, .. }) if !backoff.has_lasted(MAX_QUEUE_TIME) => {}
                outcome => return outcome,
            }
            *self.0.last_busy.lock() = Some(Instant::now());
            backoff.wait().await;
        }
    }

    async fn dial_worker(&self, peer: WorkerId, service: Service) -> Result<Connection, NetError> {
        if let Some(lookups) =
            self.0.lookups.get().filter(|_| peer.is_elastic() && self.address(peer).is_none())
        {
            match Box::pin(timeout(IO_TIMEOUT, lookups.is_alive(peer, true))).await {
                Ok(true) => {}
                Ok(false) => return Err(NetErrorKind::PeerDead.with(peer)),
                Err(_) => return Err(NetErrorKind::UnknownPeer.with(peer)),
            }
        }
        let address = self.address(peer).ok_or(NetErrorKind::UnknownPeer.with(peer))?;
        Ok(self.dial(&address, Hello { service, from: self.identity(), to: peer }).await?.0)
    }

    async fn dial(&self, address: &str, hello: Hello) -> Result<(Connection, PeerIdentity), NetError> {
        let Hello { service, to, .. } = hello;
        let hello_exchange = async {
            let tcp = crate::addresses::connect(address, service, self.0.link.first_window()).await?;
            let established = hello.connect(tcp, self.credentials()).await?;
            let listener = established.hello.from;
            Ok((self.wrap(service, established, None), listener))
        };
        let mut directory = self.watch_for(service);
        let outcome = tokio::select! {
            biased;
            () = wait_until_dead(&mut directory, to) => Err(NetErrorKind::PeerDead),
            result = hello_exchange => result,
            () = self.0.clone().elastic_death(to) => Err(NetErrorKind::PeerDead),
            () = sleep(IO_TIMEOUT) => Err(NetErrorKind::TimedOut(IO_TIMEOUT)),
        };
        outcome.map_err(|error_kind| error_kind.with(to))
    }

    pub(crate) fn wrap(
        &self,
        service: Service,
        established: Established,
        permit: Option<ConnectionPermit>,
    ) -> Connection {
        let Established { transport, hello, version } = established;
        let peer = hello.from.worker;
        let meters = [0, 1].map(|direction| match service.is_data() {
            true => TrafficMeter::new(
                self.0.rate_limiters[direction].clone(),
                Some(self.0.link.totals[direction].clone()),
            ),
            false => TrafficMeter::new(None, None),
        });
        let pinger =
            (service.is_data() && peer != NO_WORKER).then(|| Arc::downgrade(&self.0) as Weak<dyn Ping>);
        let watchdog =
            Watchdog::new(peer, service, transport.tcp().as_raw_fd(), self.watch_for(service), pinger);
        Connection::new(transport, version, watchdog, meters, LinkUser::new(service, &self.0.link), permit)
    }

    /// Completes when the peer has answered the hello on a new data connection. The caller must apply a timeout.
    pub fn ping(&self, peer: WorkerId) -> impl Future<Output = ()> + Send + use<> {
        self.0.clone().ping(peer, Service::Shuffle)
    }

    /// Only data connections watch for deaths. Control messages must reach a dead worker, so that it can rejoin.
    fn watch_for(&self, service: Service) -> Option<watch::Receiver<Directory>> {
        service.is_data().then(|| self.0.directory.subscribe())
    }
}

impl Ping for DialerState {
    fn ping(self: Arc<Self>, peer: WorkerId, service: Service) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(async move {
            let dialer = Dialer(self);
            while dialer
                .dial_worker(peer, service)
                .await
                .is_err_and(|error| !matches!(error.kind, NetErrorKind::Busy))
            {
                sleep(PING_RETRY_DELAY).await;
            }
        })
    }

    fn elastic_death(self: Arc<Self>, peer: WorkerId) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(async move {
            match self.lookups.get().filter(|_| peer.is_elastic()) {
                Some(lookups) => lookups.until_dead(peer).await,
                None => std::future::pending().await,
            }
        })
    }
}

/// Drops the connections that have been idle too long, and finds the newest one to a peer.
fn pooled_position(pool: &mut Pool, peer: WorkerId, service: Service) -> Option<usize> {
    while pool.pop_front_if(|(since, _)| since.elapsed() > POOL_IDLE_TIMEOUT).is_some() {}
    pool.iter().rposition(|(_, pooled)| (pooled.peer(), pooled.service()) == (peer, service))
}

async fn send_request<T: Serialize + ?Sized>(
    mut connection: Connection,
    request: &T,
) -> Result<Connection, NetError> {
    connection.send_message(request).await?;
    connection.readable().await?;
    Ok(connection)
}
