//! Finds the current leader and sends it requests.
//!
//! A paused worker accepts connections and then sends nothing, so a client cannot tell it from a slow one.
//! The client therefore never waits on a single worker. A search for the leader probes several workers at
//! once. When the leader is slow to answer, a search runs concurrently, and the request is sent again only if
//! that search finds a different leader.
//!
//! Every request is idempotent, so a retry needs no knowledge of what happened to an earlier attempt. A refusal is
//! different: it is final only if no earlier attempt can still take effect. An attempt is *in doubt* if it was sent and
//! got no answer, because it may still be in the network, or if the leader gave up waiting for its log entry. After a
//! prompt [`ClientReply::NotLeader`] it is not. Either nothing was proposed, or the proposer was deposed, and the next
//! leader settles its entries before it refuses anything. That holds only while the cluster remembers their outcomes, so
//! the attempt is in doubt after all if the log has grown by [`MAX_OTHER_OUTCOMES`] entries before the refusal.

use std::collections::HashSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_control::protocol::{
    CatalogVersion, ClientReply, ClientRequest, ClusterStatus, MAX_MESSAGE_BYTES, MAX_OTHER_OUTCOMES,
    REQUEST_TIMEOUT, WATCH_TIMEOUT, WorkerLiveness, needs_upgrade,
};
use tidewater_rpc::{Connection, Credentials, Dialer, NO_WORKER, NetError, NetErrorKind, PeerIdentity};
use tidewater_types::format::FormatError;
use tidewater_types::{ByteCount, Cause, ClusterId, Failure, FailureKind};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::binding::ClusterBinding;
use crate::{Error, Result};

/// The number of workers that each round of a search probes.
const PROBES_PER_ROUND: usize = 4;
/// The maximum number of unanswered probes in one search.
const MAX_PENDING_PROBES: usize = 128;
/// The delay between rounds starts at the first value, and doubles up to the second.
const SEARCH_BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];
/// When the leader has been silent for this long, the client asks the other workers whether it still leads.
const LEADER_RECHECK_DELAY: Duration = WATCH_TIMEOUT.saturating_mul(3);
/// The list of members is fetched again when it is this old, so that some of them still run when the leader is lost.
const MAX_MEMBER_LIST_AGE: Duration = Duration::from_secs(10);
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_CONNECTIONS: usize = 48;
/// How long to wait for the handshake of a seed address that is not a member of the cluster that answered.
const UNKNOWN_ADDRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long to wait for a seed address that is a member. A silent member is probably dead or paused, and this
/// wait delays every command.
const MEMBER_ADDRESS_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

pub(crate) struct LeaderClient {
    pub dialer: Dialer,
    leader_timeout: Duration,
    state: Mutex<LeaderState>,
    binding: watch::Sender<ClusterBinding>,
    address_check: OnceCell<Result<(), Failure>>,
    /// Receives the reason when all the first workers probed have rejected this client's version or
    /// credentials.
    rejection: watch::Sender<Failure>,
}

#[derive(Default)]
struct LeaderState {
    /// The seed addresses, followed by the other members.
    addresses: Vec<String>,
    seeds: usize,
    members_listed_at: Option<Instant>,
    /// The length of the log at that time.
    as_of: CatalogVersion,
    /// The position in `addresses` of the next worker to probe.
    next: usize,
    leader: Option<String>,
    idle: Vec<(String, Connection)>,
    /// When the first request since the leader's latest answer was made.
    unanswered_since: Option<Instant>,
    /// The most recent error, which is reported if the request times out.
    last_error: Option<String>,
    /// Whether any worker has accepted a connection. Until then, no request can have had an effect.
    has_connected: bool,
    refused_by: HashSet<String>,
    /// A worker that last answered that it has restarted and may not vote yet.
    is_recovering: Option<String>,
}

impl LeaderState {
    /// Returns `None` if it is time for a search, which then begins with the leader.
    fn remembered_leader(&mut self) -> Option<String> {
        if self.members_listed_at.take_if(|at| at.elapsed() > MAX_MEMBER_LIST_AGE).is_some() {
            let position = self.addresses.iter().position(|it| Some(it) == self.leader.as_ref());
            self.next = position.unwrap_or(self.next);
            return None;
        }
        self.leader.clone()
    }

    fn describe_failure(&mut self) -> String {
        match &self.is_recovering {
            Some(address) => format!(
                "{address} has restarted, and may not vote until more workers have compared logs with it: start \
                 the workers that are down, with their data folders. If you cannot, there are two ways on, and either \
                 can lose saved tables if a running worker's folder is an old copy or was damaged: restart {address} \
                 once with --trust-disk, or start an empty worker with --replace-lost-disk at the address of every \
                 member whose folder is lost"
            ),
            None => self.last_error.take().unwrap_or_else(|| "no worker answered".into()),
        }
    }
}

/// Whether the cluster may have forgotten by `now` the outcome of a request that it accepted after `since`.
pub(crate) fn may_have_forgotten(since: CatalogVersion, now: CatalogVersion) -> bool {
    now.0.saturating_sub(since.0) >= MAX_OTHER_OUTCOMES as u64
}

/// Sleeps in steps, so that a pause of this process uses up only one of them. The cluster is not to blame for such time.
async fn sleep_while_running(time: Duration) {
    const STEPS: u32 = 10;
    for _ in 0..STEPS {
        sleep(time / STEPS).await;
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
        let state = Mutex::new(LeaderState { seeds: addresses.len(), addresses, ..LeaderState::default() });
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

    /// Checks once that the seed addresses belong to one cluster. A foreign worker that appears later is
    /// ignored.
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

    /// Returns when a leader has been found, and each seed address has answered or timed out.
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

    /// Returns the leader's reply. A refusal becomes an error.
    pub async fn call(&self, request: &ClientRequest) -> Result<ClientReply> {
        // Starting in doubt saves the work of finding out.
        self.call_noting_doubt(request, &mut true).await
    }

    /// Like [`LeaderClient::call`], for a request whose refusal must mean that nothing changes.
    pub async fn change(&self, request: &ClientRequest) -> Result<ClientReply> {
        let mut is_in_doubt = false;
        match self.call_noting_doubt(request, &mut is_in_doubt).await {
            Err(Error::Failed(refusal)) if is_in_doubt && refusal.cause != Cause::UploadGivenUp => {
                Err(Error::RetryRefused(refusal))
            }
            outcome => outcome,
        }
    }

    /// Sets `is_in_doubt` if an attempt before the answered one may still take effect.
    pub async fn call_noting_doubt(
        &self,
        request: &ClientRequest,
        is_in_doubt: &mut bool,
    ) -> Result<ClientReply> {
        let size = postcard::experimental::serialized_size(request).unwrap_or_default();
        if size > MAX_MESSAGE_BYTES {
            let size = ByteCount(size as u64);
            let max = ByteCount(MAX_MESSAGE_BYTES as u64);
            let message = format!(
                "the plan and its list of files take {size}, and {max} is the most: use a smaller query, or fewer, larger files"
            );
            return Err(Failure::new(FailureKind::Refused, message).into());
        }
        let mut rejection = self.rejection.subscribe();
        self.state.lock().unanswered_since.get_or_insert_with(Instant::now);
        let outcome = tokio::select! {
            reply = self.retry_until_answered(request, is_in_doubt) => {
                self.state.lock().unanswered_since = None;
                Ok(reply)
            }
            () = sleep_while_running(self.leader_timeout) => Err(()),
            Ok(()) = rejection.changed() => Ok(ClientReply::Refused(rejection.borrow().clone())),
        };
        match outcome {
            Ok(ClientReply::Refused(failure)) => Err(failure.into()),
            Ok(reply) => Ok(reply),
            Err(_) if let Some(failure) = self.binding.borrow().pin_not_found() => Err(failure.into()),
            Err(_) => Err(self.no_majority()),
        }
    }

    /// Like [`LeaderClient::call`], but the time for which earlier requests have gone unanswered counts towards the timeout.
    pub async fn call_within_outage(&self, request: &ClientRequest) -> Result<ClientReply> {
        let mut call = std::pin::pin!(self.call(request));
        loop {
            if let Ok(outcome) = timeout(OUTAGE_CHECK_INTERVAL, &mut call).await {
                return outcome;
            }
            let since = self.state.lock().unanswered_since;
            if since.is_some_and(|since| since.elapsed() > self.leader_timeout) {
                return Err(self.no_majority());
            }
        }
    }

    fn no_majority(&self) -> Error {
        Error::NoMajority {
            leader_timeout: self.leader_timeout,
            detail: self.state.lock().describe_failure(),
        }
    }

    /// Sends a request that only saves the cluster a timeout, and so is not worth waiting for an election.
    pub async fn send_best_effort(&self, request: &ClientRequest) {
        let _ = timeout(LEADER_RECHECK_DELAY, self.retry_until_answered(request, &mut false)).await;
    }

    pub async fn is_answering(&self, address: &str) -> bool {
        timeout(2 * LEADER_RECHECK_DELAY, self.send(address, &ClientRequest::Cluster, &mut false))
            .await
            .is_ok_and(|answer| answer.is_ok())
    }

    /// Sets `is_in_doubt` if an attempt before the answered one may still take effect.
    async fn retry_until_answered(&self, request: &ClientRequest, is_in_doubt: &mut bool) -> ClientReply {
        if let Err(failure) = self.check_addresses().await {
            return ClientReply::Refused(failure);
        }
        let mut first_redirected = None;
        loop {
            let remembered = self.state.lock().remembered_leader();
            let address = match remembered {
                Some(address) => address,
                None => match self.find_leader().await {
                    (_, cluster) if matches!(request, ClientRequest::Cluster) => {
                        return ClientReply::Cluster(cluster);
                    }
                    (address, _) => address,
                },
            };
            let started = Instant::now();
            let as_of = self.state.lock().as_of;
            let mut was_sent = false;
            let answer = tokio::select! {
                answer = self.exchange(&address, request, &mut was_sent) => Some(answer),
                () = self.wait_for_new_leader(&address) => None,
            };
            let was_answered = answer.is_some();
            match answer {
                // The margin allows for clocks that run at different rates.
                Some(Ok(ClientReply::NotLeader { .. })) => {
                    first_redirected.get_or_insert(as_of);
                    *is_in_doubt |= started.elapsed() > REQUEST_TIMEOUT / 2
                }
                Some(Ok(refusal @ ClientReply::Refused(_)))
                    if !*is_in_doubt && let Some(since) = first_redirected =>
                {
                    if let Ok(ClientReply::Cluster(cluster)) =
                        self.exchange(&address, &ClientRequest::Cluster, &mut false).await
                    {
                        *is_in_doubt = may_have_forgotten(since, cluster.as_of);
                        return refusal;
                    }
                }
                Some(Ok(reply)) => return reply,
                // The request was never sent, and no other try could be.
                Some(Err(NetError {
                    kind: NetErrorKind::Format(error @ FormatError::NeedsNewerVersion(_)),
                    ..
                })) => return ClientReply::Refused(needs_upgrade(error)),
                Some(Err(_)) | None => *is_in_doubt |= was_sent,
            }
            if was_answered {
                self.state.lock().leader = None;
                sleep(SEARCH_BACKOFF[0]).await;
            }
        }
    }

    /// Returns when a worker other than the one at `address` is found to be the leader.
    async fn wait_for_new_leader(&self, address: &str) {
        loop {
            sleep(LEADER_RECHECK_DELAY).await;
            if self.find_leader().await.0 != address {
                return;
            }
        }
    }

    /// Probes workers until one answers as the leader. The caller must apply a timeout.
    async fn find_leader(&self) -> (String, ClusterStatus) {
        let probe = |address: String| async move {
            (self.exchange(&address, &ClientRequest::Cluster, &mut false).await, address)
        };
        let mut probes = FuturesUnordered::new();
        let mut waiting = HashSet::new();
        let mut backoff = SEARCH_BACKOFF[0];
        loop {
            let mut wanted = self.next_addresses();
            // Each worker is probed once a round. Otherwise two workers that name each other as leader would
            // cause a busy loop.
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

    /// Sends one request to one worker, and records what the answer says about the cluster.
    async fn exchange(
        &self,
        address: &str,
        request: &ClientRequest,
        was_sent: &mut bool,
    ) -> Result<ClientReply, NetError> {
        let answer = self.send(address, request, was_sent).await;
        self.state.lock().is_recovering.take_if(|is_recovering| is_recovering == address);
        match &answer {
            Ok(ClientReply::NotLeader { is_recovering: true, .. }) => {
                self.state.lock().is_recovering = Some(address.into())
            }
            Ok(ClientReply::Cluster(cluster)) => self.update_members(cluster),
            Ok(ClientReply::NotLeader { .. }) => {
                self.state.lock().last_error = Some(format!("{address} is not leading"))
            }
            Ok(_) => self.state.lock().last_error = None,
            Err(error) => self.state.lock().last_error = Some(format!("{address}: {}", error.kind)),
        }
        answer
    }

    /// Sets `was_sent` as soon as the request may have left this process.
    async fn send(
        &self,
        address: &str,
        request: &ClientRequest,
        was_sent: &mut bool,
    ) -> Result<ClientReply, NetError> {
        let idle = {
            let idle = &mut self.state.lock().idle;
            // Sending on a connection that the worker has closed would put the request in doubt for no reason.
            idle.retain_mut(|(_, connection)| connection.closed().now_or_never().is_none());
            idle.iter().rposition(|(to, _)| to == address).map(|at| idle.remove(at).1)
        };
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.connect(address).await?,
        };
        *was_sent = true;
        let reply = async {
            connection.send_message(request).await?;
            connection.receive_message(MAX_MESSAGE_BYTES).await
        };
        let reply = reply.await;
        let idle = &mut self.state.lock().idle;
        // Whatever has broken this connection has probably broken the others too, and each would take as long to show it.
        let reply = reply.inspect_err(|_| idle.retain(|(to, _)| to != address))?;
        if idle.len() == MAX_IDLE_CONNECTIONS {
            idle.remove(0);
        }
        idle.push((address.into(), connection));
        Ok(reply)
    }

    /// Opens a connection. A mismatch of version or credentials is permanent, so it fails the request without
    /// waiting for the timeout. Several workers must report it, because another program may have taken one
    /// worker's address.
    async fn connect(&self, address: &str) -> Result<Connection, NetError> {
        let outcome = self.dialer.connect_to_any_cluster(address).await;
        let mut state = self.state.lock();
        state.has_connected |= outcome.is_ok();
        if let Err(NetError { kind: error, .. }) = &outcome
            && error.is_mismatch()
            && !state.has_connected
        {
            state.refused_by.insert(address.into());
            if state.refused_by.len() >= state.addresses.len().min(PROBES_PER_ROUND) {
                self.rejection.send_replace(Failure::invalid(format!("cannot talk to {address}: {error}")));
            }
        }
        drop(state);
        let (connection, worker) = outcome?;
        self.check_cluster(address, worker.cluster)
            .map_err(|error| NetError { peer: NO_WORKER, kind: error })?;
        Ok(connection)
    }

    /// Rejects a worker of another cluster. It also rejects one that has not joined a cluster, because that
    /// worker may join any cluster while the connection is idle.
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

    /// Updates the dialer's list of members. Marking a worker as dead also aborts any transfer with it.
    fn update_members(&self, cluster: &ClusterStatus) {
        let mut state = self.state.lock();
        let seeds = state.seeds;
        state.addresses.truncate(seeds);
        state.members_listed_at = Some(Instant::now());
        state.as_of = cluster.as_of;
        let old: HashSet<_> = state.addresses.iter().cloned().collect();
        state.last_error = None;
        self.dialer.retire_elastic_workers_except(&cluster.workers.iter().map(|it| it.member.id).collect());
        for worker in &cluster.workers {
            let member = &worker.member;
            self.dialer.set_address(member.id, &member.address);
            self.dialer.set_dead(member.id, worker.state == WorkerLiveness::Down);
            // Elastic workers are too many and too short-lived to be worth asking who leads.
            if !member.id.is_elastic() && !old.contains(&member.address) {
                state.addresses.push(member.address.clone());
            }
        }
    }
}

#[tokio::test]
async fn a_client_notes_how_long_the_log_is() {
    let client = LeaderClient::new(Vec::new(), None, Duration::ZERO, None);
    let as_of = CatalogVersion(10 * MAX_OTHER_OUTCOMES as u64);
    let (leader, cluster_version) = (NO_WORKER, Default::default());
    client.update_members(&ClusterStatus { leader, term: 1, as_of, cluster_version, workers: Vec::new() });
    assert!(!may_have_forgotten(client.state.lock().as_of, as_of));
}
