//! Getting a request to the leader, whoever that is by now.
//!
//! A frozen worker accepts connections and then says nothing, so silence cannot be told from slowness.
//! No step here therefore waits on one worker. A search asks several at once, and a request that is
//! slow to be answered has a search run beside it: it moves only if another leader turns up.
//!
//! Every request may be repeated, so nothing has to be known about the fate of an earlier try.

use std::collections::HashSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_control::protocol::{ClusterStatus, MAX_MESSAGE_BYTES, ClientReply, ClientRequest, WATCH_TIMEOUT, WorkerState};
use tidewater_rpc::{ClusterId, Connection, Credentials, Dialer, PeerIdentity, NO_WORKER, NetError, NetErrorKind};
use tidewater_types::{ByteCount, Failure, FailureKind};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::binding::ClusterBinding;
use crate::{Error, Result};

/// How many workers each round of a search asks.
const PROBES_PER_ROUND: usize = 4;
/// How many silent workers a search waits on at most.
const MAX_PENDING_PROBES: usize = 128;
/// The gap between rounds doubles from the first of these to the second.
const SEARCH_BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];
/// After this much silence from the leader, the others are asked whether it still leads.
const LEADER_RECHECK_DELAY: Duration = WATCH_TIMEOUT.saturating_mul(3);
const MAX_IDLE_CONNECTIONS: usize = 8;
/// How long a silent address is given to name its cluster, if the cluster that did answer does not list it.
const UNKNOWN_ADDRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// The same if it does list it. The worker is then most likely dead or frozen, and delays every command.
const MEMBER_ADDRESS_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

pub(crate) struct LeaderClient {
    pub dialer: Dialer,
    leader_timeout: Duration,
    state: Mutex<LeaderState>,
    binding: watch::Sender<ClusterBinding>,
    address_check: OnceCell<Result<(), Failure>>,
    /// Told why, whenever the first workers asked have all refused this client for what it is.
    rejection: watch::Sender<Failure>,
}

#[derive(Default)]
struct LeaderState {
    /// Those that the user gave, and every member heard of since.
    addresses: Vec<String>,
    /// Searches go round the addresses from here.
    next: usize,
    leader: Option<String>,
    idle: Vec<(String, Connection)>,
    /// What went wrong most recently, for the message if patience runs out.
    last_error: Option<String>,
    /// Until some worker has let this client in, no request can have had an effect.
    has_connected: bool,
    refused_by: HashSet<String>,
    /// A worker whose last word was that it has restarted and may not vote yet.
    is_recovering: Option<String>,
}

impl LeaderState {
    fn describe_failure(&mut self) -> String {
        match &self.is_recovering {
            Some(address) => format!(
                "{address} has restarted, and may not vote until more workers have compared logs with it: start \
                 a worker that is down, with its data folder or an empty one, or if the folder of {address} \
                 is surely not an old copy, restart that worker once with --trust-disk"
            ),
            None => self.last_error.take().unwrap_or_else(|| "no worker answered".into()),
        }
    }
}

impl LeaderClient {
    pub fn new(
        addresses: Vec<String>,
        pinned: Option<ClusterId>,
        leader_timeout: Duration,
        credentials: Option<Credentials>,
    ) -> Self {
        let binding = watch::Sender::new(ClusterBinding::new(&addresses, pinned));
        let state = Mutex::new(LeaderState { addresses, ..LeaderState::default() });
        let dialer = Dialer::with_credentials(
            PeerIdentity { cluster: pinned.unwrap_or_default(), worker: NO_WORKER },
            None,
            credentials,
        );
        Self {
            dialer,
            leader_timeout,
            state,
            binding,
            address_check: OnceCell::new(),
            rejection: watch::Sender::new(Failure::invalid("")),
        }
    }

    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.binding.borrow().id()
    }

    /// The outcome stands for the client's life. Later, a worker of another cluster is only passed over.
    pub async fn check_addresses(&self) -> Result<(), Failure> {
        let check = || async {
            let mut binding = self.binding.subscribe();
            tokio::select! {
                _ = binding.wait_for(|binding| binding.mismatch().is_some()) => {}
                () = self.probe_addresses() => {}
            }
            self.binding.borrow().mismatch().map_or(Ok(()), Err)
        };
        self.address_check.get_or_init(check).await.clone()
    }

    /// Ends when a leader has been found, and each given address has answered or has had its time.
    async fn probe_addresses(&self) {
        let member_deadline = Instant::now() + MEMBER_ADDRESS_TIMEOUT;
        let addresses = self.binding.borrow().addresses_to_compare();
        let pending = watch::Sender::new(addresses.iter().cloned().collect::<HashSet<_>>());
        let handshake = async |address: String| {
            let _ = timeout(UNKNOWN_ADDRESS_TIMEOUT, self.connect(&address)).await;
            pending.send_modify(|pending| _ = pending.remove(&address));
        };
        let handshakes = async {
            futures::stream::iter(addresses).for_each_concurrent(MAX_CONCURRENT_HANDSHAKES, handshake).await;
            std::future::pending().await
        };
        let enough_answers = async {
            let (_, cluster) = self.find_leader().await;
            let members: HashSet<_> =
                cluster.workers.into_iter().map(|worker| worker.member.address).collect();
            let mut pending = pending.subscribe();
            let _ = pending.wait_for(|pending| pending.is_subset(&members)).await;
            let _ = timeout_at(member_deadline, pending.wait_for(HashSet::is_empty)).await;
        };
        tokio::select! {
            () = handshakes => {}
            () = enough_answers => {}
        }
    }

    /// Gives the leader's reply. A refusal is an error.
    pub async fn call(&self, request: &ClientRequest) -> Result<ClientReply> {
        let size = postcard::experimental::serialized_size(request).unwrap_or_default();
        if size > MAX_MESSAGE_BYTES {
            let (size, max) = (ByteCount(size as u64), ByteCount(MAX_MESSAGE_BYTES as u64));
            let message =
                format!("the list of files takes {size}, and {max} is the most: use fewer, larger files");
            return Err(Failure::new(FailureKind::Refused, message).into());
        }
        let mut rejection = self.rejection.subscribe();
        let outcome = tokio::select! {
            outcome = timeout(self.leader_timeout, self.retry_until_answered(request)) => outcome,
            Ok(()) = rejection.changed() => Ok(ClientReply::Refused(rejection.borrow().clone())),
        };
        match outcome {
            Ok(ClientReply::Refused(failure)) => Err(failure.into()),
            Ok(reply) => Ok(reply),
            Err(_) if let Some(failure) = self.binding.borrow().pin_not_found() => Err(failure.into()),
            Err(_) => Err(Error::NoMajority { leader_timeout: self.leader_timeout, detail: self.state.lock().describe_failure() }),
        }
    }

    /// Sends a request that only spares the cluster a wait, and so is not worth an election's delay.
    pub async fn send_best_effort(&self, request: &ClientRequest) {
        let _ = timeout(LEADER_RECHECK_DELAY, self.retry_until_answered(request)).await;
    }

    pub async fn is_answering(&self, address: &str) -> bool {
        timeout(2 * LEADER_RECHECK_DELAY, self.send(address, &ClientRequest::Cluster)).await.is_ok_and(|answer| answer.is_ok())
    }

    async fn retry_until_answered(&self, request: &ClientRequest) -> ClientReply {
        if let Err(failure) = self.check_addresses().await {
            return ClientReply::Refused(failure);
        }
        loop {
            let remembered = self.state.lock().leader.clone();
            let address = match remembered {
                Some(address) => address,
                None => match self.find_leader().await {
                    (_, cluster) if matches!(request, ClientRequest::Cluster) => return ClientReply::Cluster(cluster),
                    (address, _) => address,
                },
            };
            tokio::select! {
                answer = self.exchange(&address, request) => match answer {
                    Ok(ClientReply::NotLeader { .. }) | Err(_) => {
                        self.state.lock().leader = None;
                        sleep(SEARCH_BACKOFF[0]).await;
                    }
                    Ok(reply) => return reply,
                },
                () = self.wait_for_new_leader(&address) => {}
            }
        }
    }

    /// Ends when some other worker is found to lead.
    async fn wait_for_new_leader(&self, address: &str) {
        loop {
            sleep(LEADER_RECHECK_DELAY).await;
            if self.find_leader().await.0 != address {
                return;
            }
        }
    }

    /// Asks around until a worker answers as the leader. The caller bounds the wait.
    async fn find_leader(&self) -> (String, ClusterStatus) {
        let probe =
            |address: String| async move { (self.exchange(&address, &ClientRequest::Cluster).await, address) };
        let mut probes = FuturesUnordered::new();
        let mut waiting = HashSet::new();
        let mut backoff = SEARCH_BACKOFF[0];
        loop {
            let mut wanted = self.next_addresses();
            // A worker is asked once a round, or two that name each other would keep this spinning.
            let mut asked = HashSet::new();
            let round_ends = Instant::now() + backoff;
            backoff = (backoff * 2).min(SEARCH_BACKOFF[1]);
            if waiting.len() >= MAX_PENDING_PROBES {
                probes.clear();
                waiting.clear();
            }
            loop {
                for address in wanted.drain(..) {
                    if asked.insert(address.clone()) && waiting.insert(address.clone()) {
                        probes.push(probe(address));
                    }
                }
                let (answer, address) = tokio::select! {
                    Some(answered) = probes.next() => answered,
                    () = sleep_until(round_ends) => break,
                };
                waiting.remove(&address);
                match answer {
                    Ok(ClientReply::Cluster(cluster)) => {
                        self.state.lock().leader = Some(address.clone());
                        return (address, cluster);
                    }
                    Ok(ClientReply::NotLeader { leader, .. }) => wanted.extend(leader),
                    _ => {}
                }
            }
        }
    }

    fn next_addresses(&self) -> Vec<String> {
        let mut state = self.state.lock();
        let start = state.next % state.addresses.len().max(1);
        state.next = start + PROBES_PER_ROUND;
        state.addresses.iter().cycle().skip(start).take(PROBES_PER_ROUND).cloned().collect()
    }

    /// One request to one worker, noting whatever its answer teaches.
    async fn exchange(&self, address: &str, request: &ClientRequest) -> Result<ClientReply, NetError> {
        let answer = self.send(address, request).await;
        self.state.lock().is_recovering.take_if(|is_recovering| is_recovering == address);
        match &answer {
            Ok(ClientReply::NotLeader { is_recovering: true, .. }) => self.state.lock().is_recovering = Some(address.into()),
            Ok(ClientReply::Cluster(cluster)) => self.update_members(cluster),
            Ok(ClientReply::NotLeader { .. }) => {
                self.state.lock().last_error = Some(format!("{address} is not leading"))
            }
            Ok(_) => self.state.lock().last_error = None,
            Err(error) => self.state.lock().last_error = Some(format!("{address}: {}", error.kind)),
        }
        answer
    }

    async fn send(&self, address: &str, request: &ClientRequest) -> Result<ClientReply, NetError> {
        let idle = {
            let idle = &mut self.state.lock().idle;
            idle.iter().rposition(|(to, _)| to == address).map(|at| idle.remove(at).1)
        };
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.connect(address).await?,
        };
        connection.send_message(request).await?;
        let reply = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        let idle = &mut self.state.lock().idle;
        if idle.len() == MAX_IDLE_CONNECTIONS {
            idle.remove(0);
        }
        idle.push((address.into(), connection));
        Ok(reply)
    }

    /// Another version or other credentials will not pass with time, so that is said at once. One worker's
    /// word is not enough, since another program may have taken its address.
    async fn connect(&self, address: &str) -> Result<Connection, NetError> {
        let outcome = self.dialer.connect_to_any_cluster(address).await;
        let mut state = self.state.lock();
        state.has_connected |= outcome.is_ok();
        if let Err(NetError { kind: trouble, .. }) = &outcome
            && trouble.is_mismatch()
            && !state.has_connected
        {
            state.refused_by.insert(address.into());
            if state.refused_by.len() >= state.addresses.len().min(PROBES_PER_ROUND) {
                self.rejection.send_replace(Failure::invalid(format!("cannot talk to {address}: {trouble}")));
            }
        }
        drop(state);
        let (connection, worker) = outcome?;
        self.check_cluster(address, worker.cluster).map_err(|trouble| NetError { peer: NO_WORKER, kind: trouble })?;
        Ok(connection)
    }

    /// A worker that has no cluster yet is refused too, because it may join any while its connection is idle.
    fn check_cluster(&self, address: &str, cluster: ClusterId) -> Result<(), NetErrorKind> {
        if cluster == ClusterId::default() {
            return Err(NetErrorKind::NotJoined);
        }
        let mut is_ours = false;
        self.binding.send_modify(|binding| {
            if binding.id().is_none() {
                // From now on the handshake of every data connection checks the cluster as well.
                self.dialer.set_identity(PeerIdentity { cluster, worker: NO_WORKER });
            }
            is_ours = binding.observe(address, cluster);
        });
        if is_ours { Ok(()) } else { Err(NetErrorKind::WrongCluster) }
    }

    /// Keeps the dialer's directory current, which also ends any transfer with a worker that has died.
    fn update_members(&self, cluster: &ClusterStatus) {
        let mut state = self.state.lock();
        let old: HashSet<_> = state.addresses.iter().cloned().collect();
        state.last_error = None;
        for worker in &cluster.workers {
            let member = &worker.member;
            self.dialer.set_address(member.id, &member.address);
            self.dialer.set_dead(member.id, worker.state == WorkerState::Down);
            if !old.contains(&member.address) {
                state.addresses.push(member.address.clone());
            }
        }
    }
}
