//! Serves inbound connections.
//!
//! The control thread reads control messages from peers and requests from clients, and queues them for the driver.
//! Data connections move to the data runtime right after the hello.
//!
//! Remote processes decide how much they send, so all memory that they can make this worker use is accounted for.
//! The number of connections is limited. Large frames, and large replies that wait to be read, reserve memory from
//! [`WorkerBudget::frames`]. A request that would not fit there once decoded borrows a slot's memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::MAX_CONSENSUS_MESSAGE_BYTES;
use tidewater_control::ControlMessage;
use tidewater_control::protocol::{ClientReply, ClientRequest, MAX_MESSAGE_BYTES};
use tidewater_executor::ExecutorPool;
use tidewater_memory::{ConnectionLimits, WorkerBudget};
use tidewater_rpc::{
    Connection, ConnectionLimiter, IncomingConnection, LogThrottle, NO_WORKER, NetError, NetErrorKind,
    SMALL_FRAME_BYTES, Service,
};
use tidewater_storage::ReplicaStore;
use tidewater_sys::process;
use tidewater_types::format::{self, FormatError, decode_untrusted};
use tidewater_types::{ByteCount, Failure, Member, WorkerId};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, mpsc, oneshot};

use crate::export::ExportService;

/// When this many messages wait for the driver, reading stops and TCP applies backpressure.
const MAX_QUEUED: usize = 128;

/// A request takes about this many times its encoded size while it is decoded and copied into the log.
const REQUEST_GROWTH: usize = 8;

/// A larger frame is rare, so a small worker can afford to unmap its code to make room for one.
const HUGE_FRAME_BYTES: usize = 256 << 10;

/// A cancelled task ends well within this time. An export is not cancelled, and must not hold up a new leader.
const EXECUTOR_STOP_TIMEOUT: Duration = Duration::from_millis(200);

// A snapshot holds the catalog's tables, the open jobs' plans, and under 1 MiB of other state.
const _: () = assert!(
    WorkerBudget::MAX_CATALOG_SIZE.0 + WorkerBudget::CLIENT_FRAMES.0 + (1 << 20)
        <= MAX_CONSENSUS_MESSAGE_BYTES as u64
);

#[allow(clippy::large_enum_variant, reason = "it is boxed in the queue")]
pub(crate) enum Inbound {
    Peer(PeerFrame),
    Client(ClientRequest, oneshot::Sender<ClientReply>),
    /// A health check. The reply is the reason why this worker is not ready, if there is one.
    Probe(oneshot::Sender<Option<&'static str>>),
}

/// A peer's message. It waits in its encoded form, because that is the size which it has reserved. Decoded, a report of
/// runs takes four times as much, and every worker sends those to a new leader at once.
pub(crate) struct PeerFrame {
    bytes: Bytes,
    malformed: Arc<Notify>,
    _memory: SemaphorePermit<'static>,
}

impl PeerFrame {
    /// Passes the message to `handle`, and then ends the reservation. A malformed one closes its connection.
    pub fn deliver(self, handle: impl FnOnce(ControlMessage)) {
        match ControlMessage::decode(self.bytes) {
            Ok(message) => handle(message),
            Err(_) => self.malformed.notify_one(),
        }
    }
}

pub(crate) struct Server {
    inbound: mpsc::Sender<Box<Inbound>>,
    executors: Arc<ExecutorPool>,
    store: Arc<ReplicaStore>,
    exports: ExportService,
    data_runtime: Handle,
    /// Each kind of connection has its own limit, so that one kind cannot evict another.
    peer_limiter: ConnectionLimiter,
    elastic_peer_limiter: ConnectionLimiter,
    data_limiter: ConnectionLimiter,
    client_limiter: ConnectionLimiter,
    client_data_limiter: ConnectionLimiter,
    frame_memory_bytes: usize,
    cap: ByteCount,
    must_unmap_code: bool,
    /// One permit for each byte, shared by all connections. A client must first get the same number from one of the
    /// next two semaphores, which are smaller, so some memory always remains for peers.
    frame_memory: Semaphore,
    request_memory: Semaphore,
    reply_memory: Semaphore,
}

impl Server {
    /// The server is leaked, because it lives as long as the process.
    pub fn new(
        me: &Member,
        executors: Arc<ExecutorPool>,
        store: Arc<ReplicaStore>,
        exports: ExportService,
        data_runtime: Handle,
    ) -> (&'static Self, mpsc::Receiver<Box<Inbound>>) {
        let cap = me.memory;
        let (inbound, queued) = mpsc::channel(MAX_QUEUED);
        let budget = WorkerBudget::new(cap, 1);
        let frame_memory = budget.frames.as_usize();
        let limits = ConnectionLimits::for_cap(cap);
        let server = Self {
            inbound,
            executors,
            store,
            exports,
            data_runtime,
            peer_limiter: ConnectionLimiter::new(limits.peers),
            elastic_peer_limiter: ConnectionLimiter::new(limits.elastic_peers),
            data_limiter: ConnectionLimiter::new(limits.peer_data),
            client_limiter: ConnectionLimiter::new(limits.clients),
            client_data_limiter: ConnectionLimiter::new(limits.client_data),
            frame_memory_bytes: frame_memory,
            cap,
            must_unmap_code: budget.must_unmap_code,
            frame_memory: Semaphore::new(frame_memory),
            request_memory: Semaphore::new(MAX_MESSAGE_BYTES),
            reply_memory: Semaphore::new(WorkerBudget::CLIENT_REPLIES.as_usize()),
        };
        (Box::leak(Box::new(server)), queued)
    }

    pub fn inbound(&self) -> mpsc::Sender<Box<Inbound>> {
        self.inbound.clone()
    }

    /// Stops the executors of a worker that has begun to lead a large cluster, and so will get no tasks. The reports of all
    /// the other workers need that memory, so large frames wait until it is free.
    pub fn make_room_to_lead(&'static self) {
        let held = self.frame_memory.try_acquire_many(self.frame_memory.available_permits() as u32);
        tokio::spawn(async move {
            drop(tokio::time::timeout(EXECUTOR_STOP_TIMEOUT, self.executors.stop_executors()).await);
            drop(held);
        });
    }

    pub fn limiter_for(&self, service: Service, peer: WorkerId) -> &ConnectionLimiter {
        match service {
            Service::Control if peer.is_elastic() => &self.elastic_peer_limiter,
            Service::Control => &self.peer_limiter,
            Service::Client => &self.client_limiter,
            _ if peer == NO_WORKER => &self.client_data_limiter,
            _ => &self.data_limiter,
        }
    }

    /// Starts serving a connection. Call it on the control thread.
    pub fn admit(&'static self, incoming: IncomingConnection) {
        let here = &Handle::current();
        let data = &self.data_runtime;
        match incoming.service() {
            Service::Control => spawn_on(here, incoming, |it| log_errors(self.serve_peer(it))),
            Service::Client => spawn_on(here, incoming, |it| log_errors(self.serve_client(it))),
            Service::Shuffle => spawn_on(data, incoming, |it| self.executors.serve(it)),
            Service::Store => spawn_on(data, incoming, |it| self.store.serve(it)),
            Service::Export => spawn_on(data, incoming, |it| log_errors(self.exports.serve(it))),
        }
    }

    async fn serve_peer(&'static self, mut connection: Connection) -> Result<(), NetError> {
        let malformed = Arc::new(Notify::new());
        tokio::select! {
            biased;
            outcome = self.queue_frames(&mut connection, &malformed) => outcome,
            () = malformed.notified() => Err(net_error(FormatError::Malformed.into())),
        }
    }

    async fn queue_frames(
        &'static self,
        connection: &mut Connection,
        malformed: &Arc<Notify>,
    ) -> Result<(), NetError> {
        while let Some(size) =
            connection.next_length(MAX_CONSENSUS_MESSAGE_BYTES.min(self.frame_memory_bytes)).await?
        {
            let frame_memory = connection.reserve_memory(&self.frame_memory, size).await?;
            self.make_room_for(size);
            let bytes = connection.receive_reserved(size, &[&self.frame_memory]).await?;
            let frame = PeerFrame { bytes, malformed: malformed.clone(), _memory: frame_memory };
            let _ = self.inbound.send(Box::new(Inbound::Peer(frame))).await;
        }
        Ok(())
    }

    async fn serve_client(&self, mut connection: Connection) -> Result<(), NetError> {
        while let Some(size) = connection.next_length(MAX_MESSAGE_BYTES).await? {
            // The future is boxed, so that an idle client takes little memory.
            let Some(reply) = Box::pin(self.handle_request(&mut connection, size)).await? else { break };
            // Waiting for a reservation would keep the reply in memory anyway, so the connection is closed and the
            // client retries.
            let permits = if reply.len() > SMALL_FRAME_BYTES {
                reply.len().min(WorkerBudget::CLIENT_REPLIES.as_usize()) as u32
            } else {
                0
            };
            let frame_memory = [&self.reply_memory, &self.frame_memory]
                .map(|frame_memory| frame_memory.try_acquire_many(permits));
            if frame_memory.iter().any(Result::is_err) {
                return Err(net_error(NetErrorKind::TooSlow));
            }
            connection.send(&[&reply]).await?;
        }
        Ok(())
    }

    /// Reads a request of `size` bytes, passes it to the driver, and returns the encoded reply.
    async fn handle_request(
        &self,
        connection: &mut Connection,
        size: usize,
    ) -> Result<Option<Vec<u8>>, NetError> {
        let decoded_size = if size > SMALL_FRAME_BYTES { size * REQUEST_GROWTH } else { 0 };
        let _share =
            connection.reserve_memory(&self.request_memory, decoded_size.min(MAX_MESSAGE_BYTES)).await?;
        let _frame_memory =
            connection.reserve_memory(&self.frame_memory, decoded_size.min(MAX_MESSAGE_BYTES)).await?;
        self.make_room_for(size);
        let frame = connection.receive_reserved(size, &[&self.request_memory, &self.frame_memory]).await?;
        // A valid request is mostly strings and long integers, so it has at most one value for every two bytes.
        let decode_limit = ByteCount((2 * REQUEST_GROWTH * size.max(SMALL_FRAME_BYTES)) as u64);
        let light = (decoded_size <= MAX_MESSAGE_BYTES).then(|| decode_untrusted(&frame, decode_limit));
        let light = light.filter(|decoded| !matches!(decoded, Err(FormatError::LimitExceeded)));
        let is_heavy = light.is_none();
        let _grant = tokio::select! {
            biased;
            grant = self.executors.slot_memory().claim(is_heavy.into()) => grant,
            () = connection.closed() => return Ok(None),
            () = tokio::time::sleep(tidewater_rpc::IO_TIMEOUT) => return Ok(None),
        };
        let reply = match light
            .unwrap_or_else(|| decode_untrusted(&frame, WorkerBudget::max_request_size(self.cap)))
        {
            Ok(request) => {
                drop(frame);
                let (reply_to, reply) = oneshot::channel();
                let _ = self.inbound.send(Box::new(Inbound::Client(request, reply_to))).await;
                // The control plane answers every request in bounded time.
                reply.await.ok()
            }
            Err(_) => {
                let why = format!("the request is malformed, or lists too much for a worker of {}", self.cap);
                Some(ClientReply::Refused(Failure::invalid(why)))
            }
        };
        if is_heavy {
            process::release_free_memory();
        }
        let too_old = |error| {
            let why = format!("the reply cannot be sent to this client, because {error}: upgrade the client");
            format::encode_oldest(&ClientReply::Refused(Failure::invalid(why)))
        };
        Ok(reply.map(|reply| format::encode(connection.version(), &reply).unwrap_or_else(too_old)))
    }

    fn make_room_for(&self, frame_bytes: usize) {
        if self.must_unmap_code && frame_bytes > HUGE_FRAME_BYTES {
            process::release_program_text();
        }
    }
}

fn spawn_on<F>(runtime: &Handle, incoming: IncomingConnection, serve: impl FnOnce(Connection) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let _inside = runtime.enter();
    match incoming.open() {
        Ok(connection) => drop(runtime.spawn(serve(connection))),
        Err(error) => tracing::warn!(%error, "could not open an accepted connection"),
    }
}

fn net_error(net_error: NetErrorKind) -> NetError {
    NetError { peer: NO_WORKER, kind: net_error }
}

/// Logs the error that ends a connection. This is not an `async fn`, whose future would store the argument twice.
fn log_errors(serving: impl Future<Output = Result<(), NetError>>) -> impl Future<Output = ()> {
    static WARNING: LogThrottle = LogThrottle::new();
    let serving = Box::pin(serving);
    async {
        match serving.await {
            Err(NetError { kind: NetErrorKind::Closed | NetErrorKind::Io(_), .. }) | Ok(()) => {}
            Err(error) if WARNING.should_log() => {
                tracing::warn!(%error, "closed a connection after an error")
            }
            Err(error) => tracing::debug!(%error, "closed a connection after an error"),
        }
    }
}
