//! Queues of outbound control messages.
//!
//! Sending never blocks. Each address has a queue and a task that drains it into one connection, which is opened on
//! demand and closed when idle. The control plane tolerates the loss of any message, so the queue for a frozen or
//! dead peer is bounded and drops messages.
//!
//! A name may lead to the wrong worker for a while. So only a message that names the worker at the other end keeps a
//! connection open. Any other connection is soon closed, and the name is looked up again.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_control::{ControlEvent, ControlMessage};
use tidewater_rpc::{
    Connection, Dialer, LogThrottle, NO_WORKER, NetError, NetErrorKind, PeerIdentity, Service,
};
use tidewater_types::WorkerId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::threads::{EventSender, send_event};

const MAX_QUEUED: usize = 256;
/// A message of this age has been sent again or has become useless.
const MESSAGE_TTL: Duration = Duration::from_secs(2);
/// This exceeds the heartbeat interval, and is short enough that the many connections of an election close soon
/// after it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel repeats a lost SYN after 1, 3 and 7 s. A new attempt notices a repaired network sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The lifetime of a connection to another worker than its messages name. They are still sent, because a worker that has
/// replaced a member answers recovery queries for it.
const MISDIRECTED_LIFETIME: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

struct PeerQueue {
    messages: VecDeque<(Instant, Box<ControlMessage>)>,
    enqueued: Arc<Notify>,
}

#[derive(Clone)]
pub(crate) struct Outbox {
    /// An address has an entry exactly as long as its task runs.
    queues: Arc<Mutex<HashMap<Arc<str>, PeerQueue>>>,
    /// This dialer names no cluster, because it must also reach workers with empty disks. Each message names its
    /// recipient.
    dialer: Dialer,
    events: EventSender,
}

impl Outbox {
    /// The connections of `data` give way when these messages are late.
    pub fn new(data: &Dialer, events: EventSender) -> Self {
        Self { queues: Arc::default(), dialer: data.anonymous(), events }
    }

    pub fn introduce_as(&self, worker: WorkerId) {
        self.dialer.set_identity(PeerIdentity { worker, ..PeerIdentity::UNKNOWN });
    }

    pub fn send(&self, address: &str, message: ControlMessage) {
        let mut queues = self.queues.lock();
        if !queues.contains_key(address) {
            let address = Arc::<str>::from(address);
            let enqueued = Arc::new(Notify::new());
            queues
                .insert(address.clone(), PeerQueue { messages: VecDeque::new(), enqueued: enqueued.clone() });
            tokio::spawn(self.clone().deliver(address, enqueued));
        }
        let queue = queues.get_mut(address).expect("put there above");
        let now = Instant::now();
        while queue.messages.pop_front_if(|(since, _)| now - *since > MESSAGE_TTL).is_some() {}
        if queue.messages.len() < MAX_QUEUED {
            queue.messages.push_back((now, Box::new(message)));
            queue.enqueued.notify_one();
        }
    }

    async fn deliver(self, address: Arc<str>, enqueued: Arc<Notify>) {
        loop {
            // The future is boxed because it is larger than the rest of this task, and short-lived.
            let connecting = Box::pin(self.dialer.connect_and_identify(&address, Service::Control));
            let outcome = match tokio::time::timeout(CONNECT_TIMEOUT, connecting).await {
                Ok(Ok((mut connection, peer))) => {
                    send_event(&self.events, ControlEvent::PeerAnswered(peer.cluster, peer.worker));
                    self.drain(&mut connection, peer, &address, &enqueued).await
                }
                Ok(Err(error)) => Err(error),
                Err(_) => Err(NetError { peer: NO_WORKER, kind: NetErrorKind::TimedOut(CONNECT_TIMEOUT) }),
            };
            if let Err(error) = outcome {
                static WARNING: LogThrottle = LogThrottle::new();
                let is_permanent = error.kind.is_mismatch() || matches!(error.kind, NetErrorKind::Format(_));
                if is_permanent && WARNING.should_log() {
                    tracing::warn!(%address, %error, "cannot talk to a peer");
                }
                tracing::debug!(%address, %error, "lost messages to a peer");
                self.with_messages(&address, VecDeque::clear);
                sleep(RECONNECT_DELAY).await;
            }
            let mut queues = self.queues.lock();
            if queues[&address].messages.is_empty() {
                queues.remove(&address);
                return;
            }
        }
    }

    /// Sends until the connection is idle or misdirected, or the peer has closed it.
    async fn drain(
        &self,
        connection: &mut Connection,
        peer: PeerIdentity,
        address: &str,
        enqueued: &Notify,
    ) -> Result<(), NetError> {
        let mut confirmed = Instant::now();
        let mut lifetime = IDLE_TIMEOUT;
        loop {
            while let Some((_, message)) = self.with_messages(address, VecDeque::pop_front) {
                match message.addressee() {
                    Some(to) if to == (peer.cluster, peer.worker) => {
                        (confirmed, lifetime) = (Instant::now(), IDLE_TIMEOUT)
                    }
                    Some(_) => lifetime = MISDIRECTED_LIFETIME,
                    None => {}
                }
                let parts = message
                    .encode(connection.version())
                    .map_err(|error| NetError { peer: NO_WORKER, kind: error.into() })?;
                connection.send(&parts.iter().map(|part| &part[..]).collect::<Vec<_>>()).await?;
            }
            tokio::select! {
                biased;
                () = connection.closed() => return Ok(()),
                () = sleep_until(confirmed + lifetime) => return Ok(()),
                () = enqueued.notified() => {}
            }
        }
    }

    fn with_messages<T>(
        &self,
        address: &str,
        act: impl FnOnce(&mut VecDeque<(Instant, Box<ControlMessage>)>) -> T,
    ) -> T {
        act(&mut self.queues.lock().get_mut(address).expect("its task is running").messages)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_consensus::ConsensusConfig;
    use tidewater_control::{ControlAction, ControlPlane};
    use tidewater_rpc::RpcListener;
    use tidewater_types::{ByteCount, Member};
    use tokio::sync::mpsc;

    use super::*;

    /// Returns the first message that a worker with an empty disk sends.
    fn join_request() -> ControlMessage {
        let me = Member {
            id: NO_WORKER,
            address: "a:1".into(),
            failure_domain: "a".into(),
            memory: ByteCount::mib(64),
            cores: 1,
        };
        let mut control =
            ControlPlane::new(ConsensusConfig::new(me, vec!["b:1".into()], 1), None, Duration::ZERO);
        let mut actions = std::iter::from_fn(|| control.poll_action());
        actions
            .find_map(
                |action| if let ControlAction::Send { message, .. } = action { Some(message) } else { None },
            )
            .unwrap()
    }

    #[tokio::test]
    async fn a_frozen_peer_costs_a_bounded_queue_and_is_reached_when_it_wakes() {
        let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.address().unwrap().to_string();
        let outbox = Outbox::new(&Dialer::new(PeerIdentity::UNKNOWN, None), mpsc::unbounded_channel().0);
        for _ in 0..10 * MAX_QUEUED {
            outbox.send(&address, join_request());
            tokio::task::yield_now().await;
        }
        assert!(outbox.with_messages(&address, |messages| messages.len()) <= MAX_QUEUED);

        let (arrived, mut connections) = mpsc::unbounded_channel();
        let dialer = Dialer::new(PeerIdentity::UNKNOWN, None);
        tokio::spawn(listener.serve(dialer, move |incoming| arrived.send(incoming).unwrap()));
        let repeat = async {
            loop {
                outbox.send(&address, join_request());
                sleep(Duration::from_millis(10)).await;
            }
        };
        // Each connection is dropped after one message, as by a peer that restarts.
        let receive = async {
            let mut received = 0;
            while received < 3 {
                if let Ok(frame) = connections.recv().await.unwrap().open().unwrap().receive(1 << 10).await {
                    assert!(ControlMessage::decode(frame).is_ok());
                    received += 1;
                }
            }
        };
        tokio::select! {
            () = repeat => {}
            () = receive => {}
        }
    }
}
