//! How a worker with an empty disk joins a cluster or founds one.
//!
//! Such a worker cannot know whether it is new or has lost a disk, so it never chooses its own id. It sends
//! join requests to its peers, is redirected to the leader, and is admitted under an id that has never been
//! used.
//!
//! The *founder* is the worker whose address sorts first among its peers. It creates a cluster only after
//! every peer has told this very process that its disk is empty too. A majority would not be enough: a
//! founder that lost its disk, together with peers that had never started, would found a second cluster
//! beside the first.
//!
//! All the founders may have lost their disks while later members kept theirs. Those members call the founders'
//! addresses all the time, even if the founders have been retired. So a worker listens for
//! [`ConsensusConfig::founding_delay`] before it founds a cluster or says that it is empty, and does neither once it has
//! been called. If its peers do not lead it to a cluster, it sends its join requests to the caller too.
//!
//! A worker that has lost only its log still knows its cluster's id. It does not found a cluster or count as
//! empty for a founder. No other cluster admits it, because that cluster would delete its files.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::{ClusterId, Member, WorkerId};

use crate::membership::{IncarnationId, MemberRecord};
use crate::message::{
    ConsensusMessage, JoinRequest, JoinToken, MessageBody, PeerMessage, RecoveryQuery, Transmit,
};
use crate::state::{HardState, LogPosition, NodeIdentity, PersistentState, Snapshot};
use crate::{ConsensusConfig, ConsensusEvent, Membership, Output};

/// Join requests start at this interval, for a quick start, and back off to [`MAX_JOIN_INTERVAL`].
const MIN_JOIN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_JOIN_INTERVAL: Duration = Duration::from_millis(500);
/// A worker prefers the cluster of its peers to one that calls its address, until they have been silent this long.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Bootstrap {
    config: ConsensusConfig,
    random: SmallRng,
    started: Duration,
    next_join_request_at: Duration,
    /// The address to which the latest answer redirected this worker.
    seed_address: Option<String>,
    /// When a member of a cluster last answered a join request, or else when this process started.
    answered_at: Duration,
    /// The address of the latest worker that sent a message for a former member at this address.
    caller: Option<String>,
    /// At the founder, every peer by address, with its record once it has confirmed that its disk is empty.
    founders: Option<BTreeMap<String, Option<MemberRecord>>>,
    record: Option<PersistentState>,
}

impl Bootstrap {
    pub fn new(mut config: ConsensusConfig, now: Duration) -> Self {
        let me = config.me.address.clone();
        if config.peers.is_empty() {
            config.peers.push(me.clone());
        }
        let seed_address = config.peers.iter().min().cloned();
        let is_founder = seed_address.as_ref() == Some(&me) && config.former_cluster.is_none();
        let founders = is_founder.then(|| {
            let mut founders: BTreeMap<_, _> = config.peers.iter().map(|peer| (peer.clone(), None)).collect();
            founders.insert(
                me,
                Some(MemberRecord {
                    member: config.me.clone(),
                    incarnation: IncarnationId(config.seed),
                    build: config.build,
                }),
            );
            founders
        });
        let random = SmallRng::seed_from_u64(config.seed);
        Self {
            config,
            random,
            started: now,
            next_join_request_at: now,
            seed_address,
            answered_at: now,
            caller: None,
            founders,
            record: None,
        }
    }

    pub fn poll_timeout(&self) -> Duration {
        self.next_join_request_at
    }

    pub fn handle_timeout(&mut self, now: Duration, output: &mut Output) {
        if now < self.next_join_request_at {
            return;
        }
        self.next_join_request_at =
            now + ((now - self.started) / 4).clamp(MIN_JOIN_INTERVAL, MAX_JOIN_INTERVAL);
        let random_peer = self
            .config
            .peers
            .choose(&mut self.random)
            .filter(|peer| Some(*peer) != self.seed_address.as_ref());
        let caller = self.caller.as_ref().filter(|&caller| {
            now >= self.answered_at + PEER_TIMEOUT && Some(caller) != self.seed_address.as_ref()
        });
        for seed_address in self
            .seed_address
            .iter()
            .chain(random_peer)
            .chain(caller)
            .filter(|seed_address| **seed_address != self.config.me.address)
        {
            self.send_join_request(seed_address, None, output);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Duration,
        ConsensusMessage { reply_to, body }: ConsensusMessage,
        output: &mut Output,
    ) {
        if let MessageBody::Peer { cluster, .. } = body {
            self.record_call(cluster, &reply_to);
        }
        match body {
            MessageBody::JoinRequest(request)
                if request.identity.is_none() && request.former_cluster.is_none() =>
            {
                self.handle_founder_request(*request, output)
            }
            // Only a founder has admitted nobody yet. It repeats its challenge at this worker's next request.
            MessageBody::JoinChallenge { token: Some(token), .. }
                if token.last_id == WorkerId(0) && !self.may_found(now) => {}
            MessageBody::JoinChallenge { at, token } => {
                self.answered_at = now;
                // A redirect without a token does not come from the leader. To follow a repeated one at once
                // could loop.
                if token.is_some() || self.seed_address.as_ref() != Some(&at) {
                    self.send_join_request(&at, token, output);
                }
                self.seed_address = Some(at);
            }
            MessageBody::JoinAccepted { incarnation, identity }
                if incarnation == self.incarnation() && identity.id.0 != 0 =>
            {
                self.record = Some(PersistentState::new(identity, HardState::default(), Snapshot::default()));
            }
            MessageBody::JoinRefused { incarnation, cluster_version }
                if incarnation == self.incarnation() =>
            {
                output.events.push_back(ConsensusEvent::Unsupported(cluster_version));
            }
            MessageBody::Peer {
                to,
                payload: PeerMessage::RecoveryQuery(RecoveryQuery { round, .. }),
                ..
            } => {
                self.send(&reply_to, MessageBody::NotAMember { round, id: to }, output);
            }
            // The leader may have admitted this process, and its acceptance may have been lost.
            MessageBody::Peer { payload: PeerMessage::Raft(_), .. }
                if self.seed_address.as_ref() == Some(&reply_to) =>
            {
                self.send_join_request(&reply_to, None, output);
            }
            _ => {}
        }
    }

    /// Returns the state to start Raft from, once this worker has been admitted or can found the cluster.
    pub fn take_initial_state(&mut self, now: Duration) -> Option<(ConsensusConfig, PersistentState)> {
        let state =
            self.record.take().or_else(|| self.may_found(now).then(|| self.bootstrap_cluster())?)?;
        Some((self.config.clone(), state))
    }

    fn may_found(&self, now: Duration) -> bool {
        self.caller.is_none() && now >= self.started.saturating_add(self.config.founding_delay)
    }

    fn record_call(&mut self, cluster: ClusterId, caller: &str) {
        if self.config.former_cluster.is_some_and(|own| own != cluster) {
            return;
        }
        if self.caller.replace(caller.into()).is_none() {
            tracing::info!(%cluster, caller, "a running cluster has a member at this address, so this worker founds none");
        }
    }

    fn handle_founder_request(&mut self, request: JoinRequest, output: &mut Output) {
        let token = JoinToken { issuer: self.incarnation(), last_id: WorkerId(0) };
        let Some(slot) = self.founders.as_mut().and_then(|all| all.get_mut(&request.member.address)) else {
            return;
        };
        if request.token == Some(token) {
            *slot = Some(MemberRecord {
                member: request.member,
                incarnation: request.incarnation,
                build: request.build,
            });
        } else if slot.as_ref().is_none_or(|record| record.incarnation != request.incarnation) {
            let challenge =
                MessageBody::JoinChallenge { at: self.config.me.address.clone(), token: Some(token) };
            self.send(&request.member.address, challenge, output);
        }
    }

    fn bootstrap_cluster(&mut self) -> Option<PersistentState> {
        let founders = self.founders.as_mut().filter(|all| all.values().all(Option::is_some))?;
        let listed = self.config.peers.iter().filter_map(|peer| founders.remove(peer).flatten());
        let number = |(id, record): (u64, MemberRecord)| MemberRecord {
            member: Member { id: WorkerId(id), ..record.member },
            ..record
        };
        let records: Vec<MemberRecord> = (1..).zip(listed).map(number).collect();
        let id = records.iter().find(|record| record.member.address == self.config.me.address)?.member.id;
        Some(PersistentState::new(
            NodeIdentity { cluster: ClusterId(self.random.random()), id },
            HardState { term: 1, vote: 0, commit: 1 },
            Snapshot::pack(
                LogPosition { term: 1, index: 1 },
                &Membership::bootstrap_cluster(id, records),
                &[],
            ),
        ))
    }

    fn incarnation(&self) -> IncarnationId {
        IncarnationId(self.config.seed)
    }

    fn send_join_request(&self, seed_address: &str, token: Option<JoinToken>, output: &mut Output) {
        let request = JoinRequest {
            member: self.config.me.clone(),
            incarnation: self.incarnation(),
            identity: None,
            former_cluster: self.config.former_cluster,
            token,
            build: self.config.build,
        };
        self.send(seed_address, MessageBody::JoinRequest(Box::new(request)), output);
    }

    fn send(&self, to: &str, body: MessageBody, output: &mut Output) {
        let message = ConsensusMessage { reply_to: self.config.me.address.clone(), body };
        output.transmits.push_back(Transmit { to: to.to_owned(), message });
    }
}
