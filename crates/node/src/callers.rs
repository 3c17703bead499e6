//! Connections that others make to this worker.
//!
//! Peers' control messages and clients' requests are read on the control thread and queued for the
//! driver. Data connections move to the data runtime as soon as they have said hello.

use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_consensus::MAX_MESSAGE;
use tidewater_control::Message;
use tidewater_control::protocol::{MOST_MESSAGE_BYTES, Reply, Request};
use tidewater_engine::Engine;
use tidewater_model::{ByteCount, MemoryPlan};
use tidewater_net::{Arrival, Connection, Service};
use tidewater_store::Store;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};

/// When this many wait for the driver, callers are read no further and TCP holds them back.
const MOST_QUEUED: usize = 128;

/// Each kind of connection has its own limit, so that none can crowd another out.
const MOST_PEERS: usize = 4096;
const MOST_CLIENTS: usize = 1024;
const MOST_DATA: usize = 4096;

pub(crate) enum Call {
    Peer(Message),
    Client(Request, oneshot::Sender<Reply>),
    /// Answered with the reason that this worker is not ready, if there is one.
    Probe(oneshot::Sender<Option<&'static str>>),
}

pub(crate) struct Callers {
    calls: mpsc::Sender<Box<Call>>,
    engine: Arc<Engine>,
    store: Arc<Store>,
    data_runtime: Handle,
    peer_seats: Arc<Semaphore>,
    client_seats: Arc<Semaphore>,
    data_seats: Arc<Semaphore>,
    /// The largest frame from a peer, and the bytes that all large ones may take together.
    peer_frame_bytes: usize,
    peer_room: Semaphore,
    client_room: Semaphore,
}

impl Callers {
    pub fn new(
        cap: ByteCount,
        engine: Arc<Engine>,
        store: Arc<Store>,
        data_runtime: Handle,
    ) -> (Arc<Self>, mpsc::Receiver<Box<Call>>) {
        let (calls, queued) = mpsc::channel(MOST_QUEUED);
        let peer_frame_bytes = MAX_MESSAGE.min(MemoryPlan::peer_frames(cap).as_usize());
        let callers = Self {
            calls,
            engine,
            store,
            data_runtime,
            peer_seats: Arc::new(Semaphore::new(MOST_PEERS)),
            client_seats: Arc::new(Semaphore::new(MOST_CLIENTS)),
            data_seats: Arc::new(Semaphore::new(MOST_DATA)),
            peer_frame_bytes,
            peer_room: Semaphore::new(peer_frame_bytes),
            client_room: Semaphore::new(MOST_MESSAGE_BYTES),
        };
        (Arc::new(callers), queued)
    }

    pub fn calls(&self) -> mpsc::Sender<Box<Call>> {
        self.calls.clone()
    }

    /// Call it on the control thread.
    pub fn admit(self: &Arc<Self>, arrival: Arrival) {
        let service = arrival.service();
        let (seats, runtime) = match service {
            Service::Control => (&self.peer_seats, &Handle::current()),
            Service::Client => (&self.client_seats, &Handle::current()),
            Service::Shuffle | Service::Store => (&self.data_seats, &self.data_runtime),
        };
        let Ok(seat) = seats.clone().try_acquire_owned() else {
            return tracing::warn!(?service, "turned a caller away: there are too many");
        };
        let callers = self.clone();
        runtime.spawn(async move {
            let _seat = seat;
            match arrival.open().map(|connection| callers.serve(connection)) {
                Ok(serving) => serving.await,
                Err(error) => tracing::warn!(?service, %error, "could not take a connection"),
            }
        });
    }

    /// Boxed, so that a connection takes the memory of its own kind and not of the largest.
    fn serve(&self, connection: Connection) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        match connection.service() {
            Service::Control => Box::pin(self.hear_peer(connection)),
            Service::Client => Box::pin(self.serve_client(connection)),
            Service::Shuffle => Box::pin(self.engine.serve(connection)),
            Service::Store => Box::pin(self.store.serve(connection)),
        }
    }

    async fn hear_peer(&self, mut connection: Connection) {
        while let Some((frame, _room)) =
            next_frame(&mut connection, self.peer_frame_bytes, &self.peer_room).await
        {
            let Some(call) = Message::decode(frame).map(|message| Box::new(Call::Peer(message))) else {
                return tracing::warn!("dropped a peer whose message makes no sense");
            };
            let _ = self.calls.send(call).await;
        }
    }

    async fn serve_client(&self, mut connection: Connection) {
        while let Some((frame, room)) =
            next_frame(&mut connection, MOST_MESSAGE_BYTES, &self.client_room).await
        {
            let Ok(request) = postcard::from_bytes(&frame) else {
                return tracing::warn!("dropped a client whose request makes no sense");
            };
            drop(frame);
            let (reply_to, reply) = oneshot::channel();
            let _ = self.calls.send(Box::new(Call::Client(request, reply_to))).await;
            // The control plane answers every request in bounded time.
            let Ok(reply) = reply.await else { return };
            drop(room);
            if connection.send_message(&reply).await.is_err() {
                return;
            }
        }
    }
}

async fn next_frame<'a>(
    connection: &mut Connection,
    limit: usize,
    room: &'a Semaphore,
) -> Option<(Bytes, SemaphorePermit<'a>)> {
    connection
        .next_frame(limit, room)
        .await
        .inspect_err(|error| tracing::warn!(%error, "dropped a caller"))
        .ok()?
}
