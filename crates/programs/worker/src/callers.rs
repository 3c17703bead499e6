//! Connections that others make to this worker.
//!
//! Peers' control messages and clients' requests are read on the control thread and queued for the
//! driver. Data connections move to the data runtime as soon as they have said hello.
//!
//! Callers decide how much they send, so all that they can make this worker hold is counted. Connections
//! take seats. Large frames, and large replies that wait to be read, take room in [`MemoryPlan::frames`].
//! A request so large that it would not fit there once decoded claims a slot's memory.

use std::sync::Arc;

use tidewater_consensus::MAX_MESSAGE;
use tidewater_control::Message;
use tidewater_control::protocol::{MOST_MESSAGE_BYTES, Reply, Request};
use tidewater_executor::ExecutorPool;
use tidewater_rpc::{
    Arrival, Connection, NOBODY, NetError, SMALL_FRAME_BYTES, Seats, Seldom, Service, Trouble,
};
use tidewater_storage::Store;
use tidewater_sys::process;
use tidewater_types::{ByteCount, ConnectionLimits, Failure, MemoryPlan, TOO_MUCH, decode_untrusted};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};

/// When this many wait for the driver, callers are read no further and TCP holds them back.
const MOST_QUEUED: usize = 128;

/// Decoded, and copied on its way to the log, a request takes about this many times its size.
const REQUEST_GROWTH: usize = 8;

// A snapshot has the tables, the open jobs' plans, and under 1 MiB of all else.
const _: () =
    assert!(MemoryPlan::MAX_TABLES.0 + MemoryPlan::CLIENT_FRAMES.0 + (1 << 20) <= MAX_MESSAGE as u64);

pub(crate) enum Call {
    /// With the room that it takes until the driver has it.
    Peer(Message, SemaphorePermit<'static>),
    Client(Request, oneshot::Sender<Reply>),
    /// Answered with the reason that this worker is not ready, if there is one.
    Probe(oneshot::Sender<Option<&'static str>>),
}

pub(crate) struct Callers {
    calls: mpsc::Sender<Box<Call>>,
    executors: Arc<ExecutorPool>,
    store: Arc<Store>,
    data_runtime: Handle,
    /// Each kind of connection has its own, so that none can crowd another out.
    peer_seats: Seats,
    data_seats: Seats,
    client_seats: Seats,
    client_data_seats: Seats,
    room_bytes: usize,
    cap: ByteCount,
    /// A permit for each byte, for all callers. Clients first need as many of one of the next two, so
    /// they always leave some for the peers.
    room: Semaphore,
    request_room: Semaphore,
    reply_room: Semaphore,
}

impl Callers {
    /// It lasts as long as the process.
    pub fn new(
        cap: ByteCount,
        executors: Arc<ExecutorPool>,
        store: Arc<Store>,
        data_runtime: Handle,
    ) -> (&'static Self, mpsc::Receiver<Box<Call>>) {
        let (calls, queued) = mpsc::channel(MOST_QUEUED);
        let room = MemoryPlan::divide(cap, 1).frames.as_usize();
        let limits = ConnectionLimits::for_cap(cap);
        let callers = Self {
            calls,
            executors,
            store,
            data_runtime,
            peer_seats: Seats::new(limits.peers),
            data_seats: Seats::new(limits.peer_data),
            client_seats: Seats::new(limits.clients),
            client_data_seats: Seats::new(limits.client_data),
            room_bytes: room,
            cap,
            room: Semaphore::new(room),
            request_room: Semaphore::new(MOST_MESSAGE_BYTES),
            reply_room: Semaphore::new(MemoryPlan::CLIENT_REPLIES.as_usize()),
        };
        (Box::leak(Box::new(callers)), queued)
    }

    pub fn calls(&self) -> mpsc::Sender<Box<Call>> {
        self.calls.clone()
    }

    /// Call it on the control thread.
    pub fn admit(&'static self, arrival: Arrival) {
        let (here, data) = (&Handle::current(), &self.data_runtime);
        let data_seats = if arrival.peer() == NOBODY { &self.client_data_seats } else { &self.data_seats };
        match arrival.service() {
            Service::Control => self.peer_seats.admit(arrival, here, |it| warn(self.hear_peer(it))),
            Service::Client => self.client_seats.admit(arrival, here, |it| warn(self.serve_client(it))),
            Service::Shuffle => data_seats.admit(arrival, data, |it| self.executors.serve(it)),
            Service::Store => data_seats.admit(arrival, data, |it| self.store.serve(it)),
        }
    }

    async fn hear_peer(&'static self, mut connection: Connection) -> Result<(), NetError> {
        while let Some(size) = connection.next_length(MAX_MESSAGE.min(self.room_bytes)).await? {
            let room = connection.take_room(&self.room, size).await?;
            make_way_for(size);
            let frame = connection.receive_holding(size, &[&self.room]).await?;
            let call = Message::decode(frame).map(|message| Box::new(Call::Peer(message, room)));
            let _ =
                self.calls.send(call.ok_or(trouble(postcard::Error::DeserializeBadEncoding.into()))?).await;
        }
        Ok(())
    }

    async fn serve_client(&self, mut connection: Connection) -> Result<(), NetError> {
        while let Some(size) = connection.next_length(MOST_MESSAGE_BYTES).await? {
            // Boxed, so that a client that asks nothing costs little.
            let Some(reply) = Box::pin(self.ask_driver(&mut connection, size)).await? else { break };
            // Waiting for room would keep the reply in memory all the same. The client asks again.
            let permits = if reply.len() > SMALL_FRAME_BYTES {
                reply.len().min(MemoryPlan::CLIENT_REPLIES.as_usize()) as u32
            } else {
                0
            };
            let room = [&self.reply_room, &self.room].map(|room| room.try_acquire_many(permits));
            if room.iter().any(Result::is_err) {
                return Err(trouble(Trouble::Slow));
            }
            connection.send(&[&reply]).await?;
        }
        Ok(())
    }

    /// Reads a request of this size, and gives the encoded reply.
    async fn ask_driver(
        &self,
        connection: &mut Connection,
        size: usize,
    ) -> Result<Option<Vec<u8>>, NetError> {
        let grown = if size > SMALL_FRAME_BYTES { size * REQUEST_GROWTH } else { 0 };
        let _share = connection.take_room(&self.request_room, grown.min(MOST_MESSAGE_BYTES)).await?;
        let _room = connection.take_room(&self.room, grown.min(MOST_MESSAGE_BYTES)).await?;
        make_way_for(size);
        let frame = connection.receive_holding(size, &[&self.request_room, &self.room]).await?;
        // Most of a sound request is strings and long numbers, so it has at most a value for every two bytes.
        let in_room = ByteCount((2 * REQUEST_GROWTH * size.max(SMALL_FRAME_BYTES)) as u64);
        let light = (grown <= MOST_MESSAGE_BYTES).then(|| decode_untrusted(&frame, in_room));
        let light = light.filter(|decoded| !matches!(decoded, Err(TOO_MUCH)));
        let is_heavy = light.is_none();
        let _grant = tokio::select! {
            biased;
            grant = self.executors.slot_memory().claim(is_heavy.into()) => grant,
            () = connection.hung_up() => return Ok(None),
            () = tokio::time::sleep(tidewater_rpc::PATIENCE) => return Ok(None),
        };
        let reply = match light
            .unwrap_or_else(|| decode_untrusted(&frame, MemoryPlan::largest_request(self.cap)))
        {
            Ok(request) => {
                drop(frame);
                let (reply_to, reply) = oneshot::channel();
                let _ = self.calls.send(Box::new(Call::Client(request, reply_to))).await;
                // The control plane answers every request in bounded time.
                reply.await.ok()
            }
            Err(_) => {
                let why = format!("the request is malformed, or lists too much for a worker of {}", self.cap);
                Some(Reply::Refused(Failure::invalid(why)))
            }
        };
        if is_heavy {
            process::release_free_memory();
        }
        Ok(reply.map(|reply| postcard::to_stdvec(&reply).expect("plain data")))
    }
}

/// A frame this large is rare, and the code that has been run and left behind is some megabytes.
fn make_way_for(frame_bytes: usize) {
    if frame_bytes > 256 << 10 {
        process::release_program_text();
    }
}

fn trouble(trouble: Trouble) -> NetError {
    NetError { peer: NOBODY, trouble }
}

/// Not an `async fn`, which would hold its argument twice over.
fn warn(serving: impl Future<Output = Result<(), NetError>>) -> impl Future<Output = ()> {
    static WARNING: Seldom = Seldom::new();
    let serving = Box::pin(serving);
    async {
        match serving.await {
            Err(NetError { trouble: Trouble::Closed | Trouble::Io(_), .. }) | Ok(()) => {}
            Err(error) if WARNING.is_due() => tracing::warn!(%error, "dropped a caller"),
            Err(error) => tracing::debug!(%error, "dropped a caller"),
        }
    }
}
