//! The client's side of `cluster init`.
//!
//! The client asks every worker which cluster it belongs to. If none belongs to any, it asks the one whose address
//! sorts first to found one. The workers agree on that among themselves, and the client keeps no state that matters,
//! so it may be killed at any point, and several may run at once.
//!
//! The `--peers` of the listed workers are asked too, and are founders as well. Otherwise a short list would found a
//! cluster that they can never join, or a second cluster beside theirs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::StreamExt;
use tidewater_control::protocol::{
    Affiliation, AffiliationState, ClientReply, ClientRequest, ClusterStatus, FoundingRequest,
    MAX_MESSAGE_BYTES, MIN_MEMBERS_TO_RESIZE, WorkerLiveness,
};
use tidewater_rpc::{Dialer, NetError};
use tidewater_types::{ClusterId, Failure, FailureKind};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Client, Error, Result, unexpected_reply};

const MAX_CONCURRENT_REQUESTS: usize = 64;
/// A worker that has not answered within this time is asked again in the next round.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// The outcome of [`Client::init`].
pub struct InitializedCluster {
    /// This is false if a worker already belonged to a cluster.
    pub is_new: bool,
    pub status: ClusterStatus,
}

impl Client {
    /// Founds a cluster from the workers at these addresses, unless one of them already belongs to a cluster. Returns
    /// once the cluster has a leader and its founders are up, which must be within `limit`.
    ///
    /// Every peer of these workers must answer too, except those in `without`, which the operator knows to have no cluster.
    pub async fn init(
        &self,
        addresses: &[String],
        without: &[String],
        is_temporary: bool,
        limit: Duration,
    ) -> Result<InitializedCluster> {
        let began = Instant::now();
        let mut survey = Survey::new(&self.leader.dialer, addresses, without);
        let Ok(founded) = timeout(limit, survey.found(self.cluster_id(), is_temporary)).await else {
            return Err(Error::FoundingUnfinished { limit, detail: survey.obstacle });
        };
        let is_new = founded?;
        loop {
            let status = self.cluster().await?;
            // A cluster that another client has just founded has workers that are joining, and an old one may have dead ones.
            let awaited = status.members().find(|worker| match worker.state {
                WorkerLiveness::Up => false,
                WorkerLiveness::Joining => true,
                WorkerLiveness::Down => is_new,
            });
            match awaited {
                Some(_) if timeout_at(began + limit, pause(began)).await.is_ok() => {}
                Some(worker) if is_new => {
                    let detail = format!("it was founded, but {} is not up", worker.member.address);
                    return Err(Error::FoundingUnfinished { limit, detail });
                }
                _ => return Ok(InitializedCluster { is_new, status }),
            }
        }
    }
}

struct Survey<'a> {
    dialer: &'a Dialer,
    /// The addresses to ask. The first `listed` are the user's, and the rest are peers of workers that answered.
    addresses: Vec<String>,
    listed: usize,
    /// The peers that may stay silent.
    without: &'a [String],
    answers: HashMap<String, Affiliation>,
    /// What is being waited for, for the message at a timeout.
    obstacle: String,
}

impl<'a> Survey<'a> {
    fn new(dialer: &'a Dialer, addresses: &[String], without: &'a [String]) -> Self {
        Self {
            dialer,
            without,
            addresses: addresses.to_vec(),
            listed: addresses.len(),
            answers: HashMap::new(),
            obstacle: "not every worker answered".into(),
        }
    }

    /// Returns once some worker is a member, and says whether this client asked for that.
    async fn found(&mut self, pinned: Option<ClusterId>, is_temporary: bool) -> Result<bool> {
        let began = Instant::now();
        let mut has_asked = false;
        let mut was_refused = false;
        loop {
            self.ask_silent_workers().await?;
            if self.has_member() {
                return Ok(has_asked);
            }
            if let Some(founders) = self.founders() {
                match self.check_all_free(pinned) {
                    Err(refusal) if was_refused => return Err(refusal.into()),
                    // Another client may have founded the awaited cluster between two of the answers.
                    Err(_) => was_refused = true,
                    Ok(()) => {
                        has_asked = true;
                        if self.ask_to_found(FoundingRequest { founders, is_temporary }).await? {
                            return Ok(true);
                        }
                    }
                }
                // A worker may have joined a cluster, or stopped, since it answered.
                self.answers.clear();
            }
            pause(began).await;
        }
    }

    fn has_member(&self) -> bool {
        self.answers.values().any(|answer| matches!(answer.state, AffiliationState::Member(_)))
    }

    fn silent(&self) -> impl Iterator<Item = &String> {
        self.addresses.iter().filter(|address| !self.answers.contains_key(*address))
    }

    fn have_listed_answered(&self) -> bool {
        self.addresses[..self.listed].iter().all(|address| self.answers.contains_key(address))
    }

    /// Asks once each worker that has not answered, including the peers that the answers name.
    async fn ask_silent_workers(&mut self) -> Result<()> {
        let mut unasked = Vec::from_iter(self.silent().cloned());
        while !unasked.is_empty() {
            let dialer = self.dialer;
            let asking = unasked.into_iter().map(|address| async move {
                (ask(dialer, &address, &ClientRequest::Affiliation).await, address)
            });
            let mut answers = futures::stream::iter(asking).buffer_unordered(MAX_CONCURRENT_REQUESTS);
            while let Some((answer, address)) = answers.next().await {
                match answer? {
                    Ok(answer) => _ = self.answers.insert(address, answer),
                    Err(why) if self.addresses[..self.listed].contains(&address) => {
                        self.obstacle = format!("{address}: {why}")
                    }
                    Err(_) if self.without.contains(&address) => {}
                    Err(why) => {
                        self.obstacle = format!(
                            "{address}, which a worker has among its --peers: {why}. It may belong to a cluster already, so \
                             start it. If it has never had a cluster, you can name it with --without. If it has one, that \
                             founds a second cluster, and the tables saved in one of them will be lost"
                        )
                    }
                }
            }
            unasked = self.unknown_peers();
            self.addresses.extend(unasked.iter().cloned());
        }
        Ok(())
    }

    /// Returns none while a listed worker is silent, because a peer may be that worker under another name.
    fn unknown_peers(&self) -> Vec<String> {
        if self.has_member() || !self.have_listed_answered() {
            return Vec::new();
        }
        let advertised = self.answers.values().map(|answer| &answer.address);
        let mut known: HashSet<_> = self.addresses.iter().chain(advertised).collect();
        self.in_order().flat_map(|answer| &answer.peers).filter(|peer| known.insert(peer)).cloned().collect()
    }

    /// Returns the answers of the possible founders.
    fn in_order(&self) -> impl Iterator<Item = &Affiliation> {
        let answers = self.addresses.iter().filter_map(|address| self.answers.get(address));
        answers.filter(|answer| answer.state != AffiliationState::Elastic)
    }

    /// Returns the founders, once enough have answered. A silent peer may be the last member of an earlier cluster, so
    /// it is left to join later only on the operator's word, and only if the cluster will be large enough to admit it.
    fn founders(&mut self) -> Option<Vec<String>> {
        if !self.have_listed_answered() || self.silent().any(|peer| !self.without.contains(peer)) {
            return None;
        }
        let mut seen = HashSet::new();
        let advertised = self.in_order().map(|answer| &answer.address);
        let founders = Vec::from_iter(advertised.filter(|address| seen.insert(*address)).cloned());
        let Some(peer) = self.silent().next().filter(|_| founders.len() < MIN_MEMBERS_TO_RESIZE) else {
            return Some(founders);
        };
        self.obstacle =
            format!("{peer} does not answer, and could never join a cluster of fewer than three workers");
        None
    }

    fn check_all_free(&self, pinned: Option<ClusterId>) -> Result<(), Failure> {
        for Affiliation { address, state, .. } in self.in_order() {
            if let AffiliationState::Awaiting(cluster) = state {
                let message = format!(
                    "nothing was founded, because {address} waits to join cluster {cluster}. Start that cluster's other \
                     workers. To found a new one in its place, stop all its workers, and start the new ones with empty \
                     folders and without --cluster-id"
                );
                return Err(Failure::new(FailureKind::Refused, message));
            }
        }
        pinned.map_or(Ok(()), |cluster| {
            Err(Failure::invalid(format!(
                "none of these workers belongs to cluster {cluster}. To found a new one, remove --cluster-id"
            )))
        })
    }

    /// Repeats the request for a while, and returns whether the first founder has become a member.
    async fn ask_to_found(&mut self, request: FoundingRequest) -> Result<bool> {
        let founders = self.answers.iter().filter(|(_, answer)| answer.state != AffiliationState::Elastic);
        let first = founders.min_by_key(|(_, answer)| &answer.address);
        let (address, _) = first
            .ok_or_else(|| Failure::invalid("a cluster needs at least one worker that is not elastic"))?;
        self.obstacle = format!(
            "{address} has not heard from every other founder. They must reach each other at the addresses that they \
             advertise, and no `cluster init` with other addresses may be running"
        );
        let request = ClientRequest::Found(request);
        let began = Instant::now();
        while began.elapsed() < ANSWER_TIMEOUT {
            if let Ok(Affiliation { state: AffiliationState::Member(_), .. }) =
                ask(self.dialer, address, &request).await?
            {
                return Ok(true);
            }
            pause(began).await;
        }
        Ok(false)
    }
}

/// The inner error says why the worker did not answer, which may be only that it has not started yet.
async fn ask(dialer: &Dialer, address: &str, request: &ClientRequest) -> Result<Result<Affiliation, String>> {
    let exchange = async {
        let (mut connection, _) = dialer.connect_to_any_cluster(address).await?;
        connection.send_message(request).await?;
        connection.receive_message(MAX_MESSAGE_BYTES).await
    };
    match timeout(ANSWER_TIMEOUT, exchange).await {
        Ok(Ok(ClientReply::Affiliation(answer))) => Ok(Ok(answer)),
        Ok(Ok(ClientReply::Refused(failure))) => Err(failure.into()),
        Ok(Ok(_)) => Err(unexpected_reply()),
        Ok(Err(NetError { kind, .. })) if kind.is_mismatch() => {
            Err(Failure::invalid(format!("cannot talk to {address}: {kind}")).into())
        }
        Ok(Err(error)) => Ok(Err(error.kind.to_string())),
        Err(_) => Ok(Err("it does not answer".into())),
    }
}

/// Polling is fast at first, because `run` waits for it, and slows down for workers that start late.
async fn pause(began: Instant) {
    sleep((began.elapsed() / 20).clamp(Duration::from_millis(1), Duration::from_millis(200))).await;
}
