//! The control plane of one worker, as a state machine that does no I/O and reads no clock.
//!
//! [`ControlEvent`]s and the time go in, and [`ControlAction`]s come out. The worker's process drives it with
//! real sockets, disks and threads, and the simulator with virtual ones, so both run the same logic.
//!
//! - `catalog` is the replicated state, and the only state here that survives a restart.
//! - `worker` is the role that every process has. It runs attempts and keeps replicas.
//! - `leader` is the role that one process also has, for one term. It is built from the catalog and from the
//!   workers' reports, and is dropped as a whole, so nothing leaks from one term into the next.
//! - An *elastic* worker has only the worker role, and no log. `job_copies` holds what the leader tells it instead.
//! - `crash` collects the evidence by which a task that crashes workers fails its job.
//! - `message` and `channel` carry the traffic between the two roles, and [`protocol`] is the client
//!   protocol.
//!
//! Work that can be done at once never waits for a tick. Ticks are only for deadlines and cleanup.

mod catalog;
mod channel;
mod context;
mod crash;
mod event;
mod fingerprint;
#[cfg(test)]
mod golden;
mod history;
mod job_copies;
mod known_jobs;
mod leader;
mod message;
mod names;
pub mod protocol;
mod recent_joins;
mod repeated_sources;
mod replay;
mod request_steps;
mod version;
mod worker;

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tidewater_consensus::{Consensus, ConsensusConfig, ConsensusEvent, PersistentState};
use tidewater_memory::{ConnectionLimits, WorkerBudget};
use tidewater_types::format::{self, FormatVersion};
use tidewater_types::{ByteCount, ClusterId, WorkerId};

use crate::catalog::CatalogChange;
use crate::context::ControlContext;
pub use tidewater_scheduler::ExtraSlots;

pub use crate::crash::CrashCause;
pub use crate::event::{CallId, ControlAction, ControlEvent, LINK_CHECK_TIMEOUT};
use crate::leader::Leader;
pub use crate::message::{ControlMessage, SavedRun, WorkerResources};
use crate::message::{ElasticMessage, Envelope, MessageKind, SessionMessage};
use crate::protocol::{Affiliation, AffiliationState, CatalogVersion, ClientReply, ClientRequest};
pub use crate::replay::ReplayedCatalog;
use crate::worker::{Lease, Worker};

const TICK: Duration = Duration::from_millis(100);
/// A follower's queues keep room for this many entries. A campaign or a trusted disk sends a message to every member, and
/// in a large cluster that would leave megabytes of empty queues, which the tasks need.
const FOLLOWER_QUEUE_CAPACITY: usize = 64;

pub struct ControlPlane {
    cx: ControlContext,
    worker: Worker,
    leader: Option<Leader>,
    has_restarted: bool,
    memory_cap: ByteCount,
    next_tick: Duration,
    last_tick_uptime: Duration,
    /// Whether this worker was draining. It is kept after the worker leaves the catalog, to report why it was
    /// removed.
    draining: bool,
    /// The size of the plans in the log's latest snapshot.
    plans_in_snapshot: ByteCount,
}

impl ControlPlane {
    /// Before polling, deliver [`ControlEvent::FileStored`] for each file on the disk, and
    /// [`ControlEvent::Resources`].
    pub fn new(config: ConsensusConfig, saved: Option<PersistentState>, now: Duration) -> Self {
        Self {
            has_restarted: saved.is_some(),
            memory_cap: config.me.memory,
            worker: Worker::new(config.seed, &config.me),
            cx: ControlContext::new(config.build, Consensus::new(config, saved, now), now),
            leader: None,
            next_tick: now + TICK,
            last_tick_uptime: Duration::ZERO,
            draining: false,
            plans_in_snapshot: ByteCount(0),
        }
    }

    /// Creates the control plane of an elastic worker. It joins the cluster of `config.peers`.
    pub fn elastic(mut config: ConsensusConfig, now: Duration) -> Self {
        config.me.id = WorkerId::elastic(&config.me.address);
        let lease = Lease::new(config.me.clone(), std::mem::take(&mut config.peers), config.former_cluster);
        let mut plane = Self::new(config, None, now);
        plane.cx.me = lease.me.id;
        plane.worker.lease = Some(lease);
        plane
    }

    /// Returns this worker's id, once it has joined a cluster.
    pub fn id(&self) -> Option<WorkerId> {
        let has_joined = self.cx.cluster != ClusterId::default();
        self.cx.consensus.id().or(has_joined.then_some(self.cx.me))
    }

    /// Returns the size of the cluster if this worker leads it, and otherwise zero.
    pub fn workers_led(&self) -> usize {
        self.leader.as_ref().map_or(0, |_| self.cx.worker_count())
    }

    /// Tells this program apart from others of the same release. Only workers with equal hashes share a job's tasks.
    pub fn with_source_hash(mut self, source_hash: u64) -> Self {
        self.cx.source_hash = source_hash;
        self
    }

    /// Deliver all the waiting events before polling, so that their effects are batched into fewer messages.
    pub fn handle(&mut self, now: Duration, event: ControlEvent) {
        self.cx.advance(now);
        let cx = &mut self.cx;
        match event {
            ControlEvent::Timeout => self.handle_timeout(),
            ControlEvent::Message(ControlMessage(MessageKind::Elastic(message))) => {
                self.handle_elastic_message(message)
            }
            // They are meant for a member that had this address.
            ControlEvent::Message(ControlMessage(MessageKind::Consensus(_))) if cx.me.is_elastic() => {}
            ControlEvent::Request {
                call_id,
                request: ClientRequest::Affiliation | ClientRequest::Found(_),
            } if cx.me.is_elastic() => {
                let affiliation =
                    Affiliation { state: AffiliationState::Elastic, ..cx.consensus.affiliation() };
                cx.reply(call_id, ClientReply::Affiliation(affiliation))
            }
            ControlEvent::Message(ControlMessage(MessageKind::Consensus(message))) => {
                cx.consensus.handle_message(cx.now, message)
            }
            ControlEvent::Message(ControlMessage(MessageKind::Session(envelope))) => self.deliver(envelope),
            ControlEvent::Backlog => self.leader.iter_mut().for_each(Leader::record_backlog),
            ControlEvent::PeerAnswered(cluster, worker) => {
                if let Some(leader) = self.leader.as_mut().filter(|_| cluster == cx.cluster) {
                    leader.record_answer(cx, worker);
                }
            }
            ControlEvent::LogWritten => cx.consensus.handle_written(cx.now),
            ControlEvent::Request { call_id, request: ClientRequest::Affiliation } => {
                cx.reply(call_id, ClientReply::Affiliation(cx.consensus.affiliation()))
            }
            ControlEvent::Request { call_id, request: ClientRequest::Found(request) } => {
                if let Err(refusal) =
                    ConnectionLimits::check_cluster_size(self.memory_cap, request.founders.len(), 0)
                {
                    return cx.reply(call_id, ClientReply::Refused(refusal));
                }
                cx.consensus.found(cx.now, request);
                cx.reply(call_id, ClientReply::Affiliation(cx.consensus.affiliation()))
            }
            ControlEvent::Request { call_id, request } => match &mut self.leader {
                Some(leader) => leader.handle_request(cx, call_id, request),
                None => cx.redirect(call_id),
            },
            ControlEvent::AttemptEnded { job, attempt, result } => {
                self.worker.attempt_ended(cx, job, attempt, result)
            }
            ControlEvent::InputLost { job, attempt, error } => {
                self.worker.report_lost_input(job, attempt, error)
            }
            ControlEvent::AttemptStalled { job, attempt } => self.worker.report_stall(job, attempt),
            ControlEvent::RunFound { job, accepted, output } => self.worker.run_found(job, accepted, output),
            ControlEvent::RunsChecked { job, lost } => self.worker.report_checked_runs(job, lost),
            ControlEvent::FileStored { file, owner } => self.worker.reconciler.stored(file, owner),
            ControlEvent::FileDamaged(file) => self.worker.reconciler.damaged(file),
            ControlEvent::FileDeleted(file) => self.worker.reconciler.gone(file),
            ControlEvent::FetchEnded { file, has_succeeded } => {
                self.worker.fetch_ended(cx, file, has_succeeded)
            }
            ControlEvent::VerificationEnded { are_intact, .. } => self.worker.verification_ended(are_intact),
            ControlEvent::CrashNoteFound { note, cause, in_data_thread } => {
                self.worker.recover_crash_note(&note, cause, in_data_thread)
            }
            ControlEvent::CopyEnded { job, run, output } => self.worker.copy_ended(cx, job, run, output),
            ControlEvent::SaveEnded { job, run, has_succeeded } => {
                self.worker.save_ended(job, run, has_succeeded)
            }
            ControlEvent::Resources(resources) => self.worker.resources = resources,
            ControlEvent::Load(load) => self.worker.record_load(load),
            ControlEvent::ProbeEnded { rate } => self.worker.record_probe(rate),
            ControlEvent::SilentPeers(peers) => self.worker.report_silent_peers(peers),
            ControlEvent::LookUpPeers { peers, is_urgent } => self.worker.look_up_peers(peers, is_urgent),
            ControlEvent::Stop { grace } => self.worker.begin_stop(cx, grace),
        }
        // A deposed leader role must be dropped before it can act on the next event.
        self.drain_log_events();
    }

    /// Panics if a running job's record of its runs is inconsistent. It is meant for simulations.
    pub fn assert_invariants(&mut self) {
        self.leader.iter_mut().for_each(Leader::assert_invariants);
    }

    /// Returns the next action. `None` ends a *step*.
    pub fn poll_action(&mut self) -> Option<ControlAction> {
        if self.cx.actions.is_empty() {
            self.run_until_idle();
        }
        let action = self.cx.actions.pop_front();
        if let (None, Some(leader)) = (&action, &mut self.leader) {
            leader.end_step();
        }
        action
    }

    /// Returns when [`ControlEvent::Timeout`] is next due. That is at once if the last step left requests to serve.
    pub fn poll_timeout(&self) -> Duration {
        if self.leader.as_ref().is_some_and(Leader::has_requests_to_serve) {
            return self.cx.now;
        }
        if self.cx.me.is_elastic() {
            return self.next_tick;
        }
        self.next_tick.min(self.cx.consensus.poll_timeout())
    }

    /// Returns this worker's view of the replicated log.
    pub fn consensus(&self) -> &Consensus {
        &self.cx.consensus
    }

    /// Returns why this worker cannot be relied on to vote now, or `None` if it can. An elastic worker needs only a session.
    pub fn not_ready_reason(&self) -> Option<&'static str> {
        let consensus = &self.cx.consensus;
        if self.id().is_none() {
            Some("it has not joined a cluster yet")
        } else if self.worker.is_stopping() {
            Some("it is stopping")
        } else if consensus.is_disk_stalled(self.cx.now) {
            Some("its disk has stalled")
        } else if self.cx.leader.is_none() {
            Some("it knows of no leader")
        } else if self.cx.me.is_elastic() {
            (!self.worker.is_in_session(&self.cx)).then_some("the leader has not admitted it yet")
        } else if !consensus.is_caught_up()
            || consensus.has_outdated_resources()
            || !consensus.membership().is_voter(self.cx.me)
            || !self.worker.votes()
        {
            Some("it is catching up")
        } else {
            None
        }
    }

    fn handle_timeout(&mut self) {
        if !self.cx.me.is_elastic() {
            self.cx.consensus.handle_timeout(self.cx.now);
        }
        if self.cx.now < self.next_tick {
            return;
        }
        self.drain_log_events();
        let elapsed = self.cx.uptime - self.last_tick_uptime;
        (self.next_tick, self.last_tick_uptime) = (self.cx.now + TICK, self.cx.uptime);
        self.worker.tick(&mut self.cx, elapsed);
        if !self.worker.down.iter().any(|&id| self.cx.consensus.membership().member(id).is_some()) {
            self.cx.recent_joins.expire(self.cx.uptime);
        }
        if let Some(leader) = &mut self.leader {
            self.cx.consensus.set_catalog_size(self.cx.catalog.footprint());
            leader.tick(&mut self.cx, elapsed);
        } else {
            self.cx.consensus.shrink_queues(FOLLOWER_QUEUE_CAPACITY);
            self.cx.actions.shrink_to(FOLLOWER_QUEUE_CAPACITY);
        }
    }

    fn deliver(&mut self, Envelope { cluster, from, to, term, body }: Envelope) {
        let cx = &mut self.cx;
        if from.is_elastic() && cluster == cx.cluster {
            self.worker.record_seeker(from);
        }
        match (body, &mut self.leader) {
            _ if (cluster, to, term) != (cx.cluster, cx.me, cx.term) => {}
            (SessionMessage::CommandBatch(commands), _) => self.worker.handle_commands(cx, commands),
            (SessionMessage::Heartbeat(report), Some(leader)) => leader.handle_heartbeat(cx, from, report),
            (SessionMessage::Heartbeat(_), None) => {}
            (SessionMessage::ShutdownAck { incarnation }, _) => self.worker.handle_shutdown_ack(incarnation),
        }
    }

    fn handle_elastic_message(&mut self, message: ElasticMessage) {
        let cx = &mut self.cx;
        match message {
            ElasticMessage::FindLeader { reply_to } => {
                self.worker.record_seeker(WorkerId::elastic(&reply_to));
                if let Some(leader) = cx.leader.and_then(|id| cx.worker(id)).cloned() {
                    let answer =
                        ElasticMessage::Leader { cluster: cx.cluster, term: cx.term, leader: Some(leader) };
                    cx.send_outside_session(reply_to, answer);
                }
            }
            ElasticMessage::Leader { cluster, term, leader } => self.worker.follow(cx, cluster, term, leader),
            ElasticMessage::Refused { incarnation, reason } => {
                self.worker.handle_refusal(cx, incarnation, reason)
            }
            ElasticMessage::PlanRequest { part, reply_to } => {
                self.worker.plans.handle_request(cx, part, reply_to)
            }
            ElasticMessage::PlanChunk { part, bytes } => self.worker.plans.handle_chunk(cx, part, &bytes),
        }
    }

    /// Runs both roles until they have no more messages for each other.
    fn run_until_idle(&mut self) {
        loop {
            self.drain_log_events();
            if let Some(leader) = &mut self.leader {
                leader.flush(&mut self.cx);
            }
            self.worker.flush(&mut self.cx);
            if !self.drain_log_events() && self.cx.loopback.is_empty() {
                break;
            }
            while let Some(envelope) = self.cx.loopback.pop_front() {
                self.deliver(envelope);
            }
        }
        let cx = &mut self.cx;
        cx.consensus.set_busy(cx.known_jobs().count() > 0);
        let version = cx.consensus.cluster_version();
        // Large plans take memory from the tasks only while their jobs are open, so the snapshot must not keep them longer.
        let plans = cx.catalog.jobs.plan_bytes();
        let obsolete = match WorkerBudget::are_plans_charged(self.plans_in_snapshot) {
            true => ByteCount(self.plans_in_snapshot.0.saturating_sub(plans.0)),
            false => ByteCount(0),
        };
        let snapshot = cx.consensus.compact_if_due(cx.now, obsolete, || {
            self.plans_in_snapshot = plans;
            encode_for_log(version, &cx.catalog)
        });
        if let Some(snapshot) = snapshot {
            cx.catalog.tables.share_schemas(CatalogVersion(0), &snapshot);
        }
        while let Some(transmit) = cx.consensus.poll_transmit() {
            cx.act(ControlAction::Send {
                to: transmit.to,
                message: ControlMessage(MessageKind::Consensus(transmit.message)),
            });
        }
        cx.actions.extend(cx.consensus.poll_write().map(ControlAction::WriteLog));
    }

    /// Returns whether there were any events.
    fn drain_log_events(&mut self) -> bool {
        let mut any = false;
        while let Some(event) = self.cx.consensus.poll_event() {
            self.handle_log_event(event);
            any = true;
        }
        any
    }

    fn handle_log_event(&mut self, event: ConsensusEvent) {
        let cx = &mut self.cx;
        match event {
            ConsensusEvent::Joined(id) => {
                (cx.me, cx.cluster) = (id, cx.consensus.cluster().unwrap_or_default());
                cx.act(ControlAction::Joined { id, cluster: cx.cluster });
            }
            ConsensusEvent::Restore(snapshot) => {
                cx.catalog = decode_from_log(&snapshot);
                cx.catalog.tables.share_schemas(CatalogVersion(0), &snapshot);
                self.plans_in_snapshot = cx.catalog.jobs.plan_bytes();
                cx.update_job_clocks();
                self.draining |= cx.catalog.members.is_draining(cx.me);
                self.worker.catalog_replaced(cx);
            }
            ConsensusEvent::Committed { index, command } => self.apply(CatalogVersion(index), &command),
            ConsensusEvent::Membership(membership) => {
                cx.recent_joins.set_membership(cx.uptime, &membership);
                // Until its first session, a restarted worker applies entries of unknown age.
                if self.has_restarted && !self.worker.has_had_session() {
                    cx.recent_joins.clear();
                }
                cx.catalog.set_membership(membership.clone());
                self.worker.membership_changed();
                cx.act(ControlAction::Membership(membership));
                if let Some(leader) = &mut self.leader {
                    leader.membership_changed(cx);
                }
            }
            ConsensusEvent::Leader { term, leader } => self.set_leader(term, leader),
            ConsensusEvent::ReadConfirmed(read) => {
                if let Some(leader) = &mut self.leader {
                    leader.confirmed(cx, read);
                }
            }
            ConsensusEvent::Removed { informant } => {
                self.set_leader(self.cx.term, None);
                // One that was down when it was removed still has its replicas, and joins again to have them verified.
                let drained = self.draining && self.worker.reconciler.replica_count() == 0;
                self.cx.act(ControlAction::Removed { drained, informant: Some(informant) });
            }
            ConsensusEvent::Diverged => {
                self.set_leader(self.cx.term, None);
                self.cx.act(ControlAction::Diverged);
            }
            ConsensusEvent::CannotGrow(reason) => cx.act(ControlAction::JoinRefused(reason)),
            ConsensusEvent::Unsupported(version) => cx.act(ControlAction::Unsupported(version)),
        }
    }

    fn apply(&mut self, at: CatalogVersion, command: &Bytes) {
        let cx = &mut self.cx;
        let mut changes = Vec::new();
        let reply = cx.catalog.apply(at, decode_from_log(command), &mut changes);
        cx.catalog.tables.share_schemas(at, command);
        for change in &changes {
            match *change {
                CatalogChange::JobAccepted(_) | CatalogChange::JobEnded(_) | CatalogChange::JobsAged => {
                    cx.update_job_clocks()
                }
                CatalogChange::Draining(id) => self.draining |= id == cx.me,
                CatalogChange::Files | CatalogChange::FileMoved { .. } | CatalogChange::CrashLogged(_) => {}
            }
            if let Some(leader) = &mut self.leader {
                leader.catalog_changed(cx, change);
            }
            self.worker.catalog_changed(cx, change);
        }
        if let Some(leader) = &mut self.leader {
            leader.applied(cx, at, reply);
        }
    }

    fn set_leader(&mut self, term: u64, leader: Option<WorkerId>) {
        let cx = &mut self.cx;
        if (term, leader) == (cx.term, cx.leader) {
            return;
        }
        let earlier_term = cx.term;
        cx.set_leader(term, leader);
        if let Some(deposed) = self.leader.take() {
            tracing::info!(term = earlier_term, "no longer leading");
            deposed.step_down(cx, earlier_term);
            cx.forget_proposals();
            cx.unlogged = Default::default();
        }
        if leader == Some(cx.me) {
            tracing::info!(term, "leading");
            cx.consensus.set_catalog_size(cx.catalog.footprint());
            let elastic_workers = self.worker.expected_elastic_workers(cx);
            self.leader = Some(Leader::new(cx, &self.worker.down, &self.worker.silent, elastic_workers));
        }
        self.worker.leader_changed();
    }
}

/// Encodes a value that was decoded from the log, or that this worker has made for a cluster of this version.
fn encode_for_log(version: FormatVersion, value: &impl Serialize) -> Bytes {
    format::encode(version, value).expect("a new feature is used only once the cluster version has it").into()
}

/// The log is checksummed, and consensus delivers nothing beyond a cluster version that this build does not support. A
/// worker that skipped an entry would diverge from the others, so one that cannot decode an entry must stop.
fn decode_from_log<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    format::decode(bytes).expect("the log has a version that this build supports")
}

#[test]
fn a_follower_frees_the_queue_that_a_burst_has_filled() {
    const BURST: u64 = 4000;
    let me = tidewater_types::Member {
        id: WorkerId(0),
        address: "a:1".into(),
        failure_domain: "a".into(),
        memory: ByteCount::mib(64),
        cores: 1,
    };
    let mut control =
        ControlPlane::new(ConsensusConfig::new(me, vec!["b:1".into()], 1), None, Duration::ZERO);
    for call_id in (0..BURST).map(CallId) {
        control
            .handle(Duration::ZERO, ControlEvent::Request { call_id, request: ClientRequest::Affiliation });
    }
    control.handle(TICK, ControlEvent::Timeout);
    let actions = std::iter::from_fn(|| control.poll_action());
    assert_eq!(actions.filter(|it| matches!(it, ControlAction::Reply { .. })).count() as u64, BURST);

    control.handle(2 * TICK, ControlEvent::Timeout);
    assert!(control.cx.actions.capacity() <= FOLLOWER_QUEUE_CAPACITY);
}
