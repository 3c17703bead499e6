//! How a worker with an empty disk joins a cluster.
//!
//! Such a worker cannot know whether it is new or has lost a disk, so it never chooses its own id. It sends
//! join requests to its peers, is redirected to the leader, and is admitted under an id that has never been
//! used.
//!
//! A cluster calls the addresses of its members all the time. So if its peers do not lead the worker to a cluster, it
//! sends its join requests to such a caller too. If there is no cluster, it waits to be [a founder](crate::founding).
//!
//! A worker that has lost only its log still knows its cluster's id. It is never a founder, and no other cluster admits
//! it, because that cluster would delete its files.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::{ClusterId, WorkerId};

use crate::founding::{AffiliationState, FoundingAttempt, FoundingRequest, PLEDGE_DURATION};
use crate::membership::{IncarnationId, MemberRecord};
use crate::message::{
    ConsensusMessage, JoinRequest, JoinToken, MessageBody, PeerMessage, RecoveryQuery, Transmit,
};
use crate::state::{HardState, PersistentState, Snapshot};
use crate::{ConsensusConfig, ConsensusEvent, Output};

/// Join requests start at this interval, for a quick start, and back off to [`MAX_JOIN_INTERVAL`].
const MIN_JOIN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_JOIN_INTERVAL: Duration = Duration::from_millis(500);
/// A worker prefers the cluster of its peers to one that calls its address, until they have been silent this long.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Bootstrap {
    pub config: ConsensusConfig,
    random: SmallRng,
    started: Duration,
    next_join_request_at: Duration,
    /// The address to which the latest answer redirected this worker.
    seed_address: Option<String>,
    /// When a member of a cluster last answered a join request, or else when this process started.
    answered_at: Duration,
    /// The address and the cluster of the latest worker that sent a message for a former member at this address.
    caller: Option<(String, ClusterId)>,
    /// The founding that this worker was asked to carry out.
    attempt: Option<FoundingAttempt>,
    /// The address of the founder that this worker has pledged to, and when the pledge ends.
    pledge: Option<(String, Duration)>,
    record: Option<PersistentState>,
}

impl Bootstrap {
    pub fn new(config: ConsensusConfig, now: Duration) -> Self {
        let seed_address = config.peers.iter().min().cloned();
        let random = SmallRng::seed_from_u64(config.seed);
        Self {
            config,
            random,
            started: now,
            next_join_request_at: now,
            seed_address,
            answered_at: now,
            caller: None,
            attempt: None,
            pledge: None,
            record: None,
        }
    }

    pub fn state(&self) -> AffiliationState {
        let cluster = self.config.former_cluster.or(self.caller.as_ref().map(|&(_, cluster)| cluster));
        cluster.map_or(AffiliationState::Free, AffiliationState::Awaiting)
    }

    pub fn found(&mut self, now: Duration, request: FoundingRequest) {
        self.expire(now);
        let is_idle =
            self.state() == AffiliationState::Free && self.attempt.is_none() && self.pledge.is_none();
        if is_idle && request.founders.contains(&self.config.me.address) {
            let mut attempt = FoundingAttempt::new(request, self.config.seed ^ now.as_nanos() as u64, now);
            attempt.record_pledge(MemberRecord {
                member: self.config.me.clone(),
                incarnation: self.incarnation(),
                build: self.config.build,
            });
            self.attempt = Some(attempt);
            // The next timeout challenges the others, and must not wait for the end of a long backoff.
            self.next_join_request_at =
                self.next_join_request_at.min(self.started + MIN_JOIN_INTERVAL).max(now);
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
        let caller = self.caller.as_ref().map(|(caller, _)| caller).filter(|&caller| {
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
        for founder in self.attempt.iter().flat_map(FoundingAttempt::silent_founders) {
            self.challenge(founder, output);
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
            // Only a founder has admitted nobody yet.
            MessageBody::JoinChallenge { at, token: Some(token) } if token.last_id == WorkerId(0) => {
                self.pledge_to(now, at, token, output)
            }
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
            MessageBody::CannotGrow { incarnation, reason } if incarnation == self.incarnation() => {
                output.events.push_back(ConsensusEvent::CannotGrow(reason));
            }
            // An empty folder proves nothing, because the member's volume may only be unmounted.
            MessageBody::Peer {
                to,
                payload: PeerMessage::RecoveryQuery(RecoveryQuery { round, .. }),
                ..
            } if self.config.replaces_lost_disk => {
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
        self.expire(now);
        let state = self.record.take().or_else(|| {
            let attempt = self.attempt.take_if(|attempt| attempt.silent_founders().next().is_none())?;
            Some(attempt.into_state(ClusterId(self.random.random()), &self.config.me.address))
        })?;
        Some((self.config.clone(), state))
    }

    fn expire(&mut self, now: Duration) {
        self.attempt.take_if(|attempt| attempt.expires_at <= now);
        self.pledge.take_if(|(_, until)| *until <= now);
    }

    fn pledge_to(&mut self, now: Duration, founder: String, token: JoinToken, output: &mut Output) {
        self.expire(now);
        if self.state() != AffiliationState::Free
            || self.pledge.as_ref().is_some_and(|(to, _)| *to != founder)
        {
            return;
        }
        // The challenger's address sorts before this one, so two founders never give way to each other.
        self.attempt = None;
        self.send_join_request(&founder, Some(token), output);
        self.pledge = Some((founder.clone(), now + PLEDGE_DURATION));
        self.seed_address = Some(founder);
        self.answered_at = now;
    }

    fn record_call(&mut self, cluster: ClusterId, caller: &str) {
        if self.config.former_cluster.is_some_and(|own| own != cluster) {
            return;
        }
        self.attempt = None;
        if self.caller.replace((caller.into(), cluster)).is_none() {
            tracing::info!(%cluster, caller, "a running cluster has a member at this address");
        }
    }

    fn handle_founder_request(&mut self, request: JoinRequest, output: &mut Output) {
        let Some(attempt) = &mut self.attempt else { return };
        let JoinRequest { member, incarnation, build, token, .. } = request;
        if token == Some(attempt.token) {
            attempt.record_pledge(MemberRecord { member, incarnation, build });
        } else if attempt.awaits(&member.address, incarnation) {
            self.challenge(&member.address, output);
        }
    }

    fn challenge(&self, founder: &str, output: &mut Output) {
        let token = self.attempt.as_ref().map(|attempt| attempt.token);
        self.send(founder, MessageBody::JoinChallenge { at: self.config.me.address.clone(), token }, output);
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
