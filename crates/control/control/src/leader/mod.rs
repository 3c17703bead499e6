//! The leader role, which one worker has for one term.
//!
//! A new leader knows only the catalog, so it starts with a *sync*. Every live worker sends a heartbeat as
//! soon as it learns of the election, and reports the task output that it holds. The sync ends when all have
//! done so, or after a short timeout. It does not wait for a silent predecessor, or for workers that the
//! predecessor had declared dead. Output that is reported later is still adopted.
//!
//! An event costs the leader work only for the workers that it concerns. Only a tick, the start of a job and
//! a membership change visit every worker.

mod absences;
mod chunked_proposal;
mod confirm_save;
mod departures;
mod drain;
mod graceful_shutdown;
mod healing;
mod inherited_readers;
mod jobs;
mod leases;
mod ledger;
mod placement;
mod rebalance;
mod repair;
mod replica_check;
mod reports;
mod requests;
mod sessions;
mod slow;
mod store_sweeps;
mod strays;
mod unlogged;
mod upgrade;
mod waiting;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::ReadId;

use tidewater_scheduler::StepBudget;
use tidewater_types::{MIN_WORKERS_FOR_DEDICATED_LEADER, Resource, TaskError, WorkerId};

use self::departures::Departures;
use self::healing::Healing;
use self::jobs::JobManager;
use self::leases::Leases;
use self::placement::PlacementCache;
use self::repair::Repair;
use self::requests::RequestHandler;
use self::sessions::{HeartbeatOutcome, Sessions};
use self::strays::Strays;
use self::waiting::PendingRequests;
use crate::catalog::CatalogChange;
use crate::context::ControlContext;
use crate::event::CallId;
use crate::message::{
    ElasticCommand, ElasticMessage, Heartbeat, OwnedFiles, SessionId, Verification, WorkerCommand,
    WorkerEvent,
};
use crate::protocol::{CatalogVersion, ClientReply, ClientRequest};

const SYNC_TIMEOUT: Duration = Duration::from_millis(300);
const SYNC_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(1);
/// Elastic workers take no part in the election, and must first find its winner. Idle ones look for it later.
const BUSY_ELASTIC_SYNC_TIMEOUT: Duration = Duration::from_millis(400);
const ELASTIC_SYNC_TIMEOUT: Duration = Duration::from_millis(1200);
const SYNC_TIMEOUT_PER_ELASTIC_WORKER: Duration = Duration::from_micros(500);
/// Clients and tasks call the addresses in the membership, so a sync waits this much longer for those to be corrected.
const ADDRESS_UPDATE_TIMEOUT: Duration = Duration::from_secs(5);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Leader {
    sync_deadline: Option<Duration>,
    /// The members that were alive under the previous leader, and have neither reported nor been declared
    /// dead.
    expected: BTreeSet<WorkerId>,
    sessions: Sessions,
    jobs: JobManager,
    leases: Leases,
    repair: Repair,
    strays: Strays,
    healing: Healing,
    departures: Departures,
    split_review: confirm_save::SplitReview,
    store_sweeps: store_sweeps::StoreSweeps,
    waiting: PendingRequests,
    placement: PlacementCache,
    /// The workers' queries for the current catalog version that wait for the next ReadIndex round. All share
    /// one round.
    version_queries: Vec<VersionQuery>,
    confirming: Option<(ReadId, Vec<VersionQuery>)>,
    next_maintenance: Duration,
}

struct VersionQuery {
    worker: WorkerId,
    session_id: SessionId,
    query_id: u64,
}

impl Leader {
    /// `down` holds the workers that the previous leader had declared dead, and `silent` those that it was about to.
    pub fn new(
        cx: &ControlContext,
        down: &BTreeSet<WorkerId>,
        silent: &BTreeSet<WorkerId>,
        elastic_workers: u32,
    ) -> Self {
        let mut sync_deadline =
            cx.uptime + SYNC_TIMEOUT + SYNC_TIMEOUT_PER_MEMBER * cx.catalog.members.count() as u32;
        if elastic_workers > 0 {
            let is_busy = cx.catalog.jobs.all_open().next().is_some();
            sync_deadline += if is_busy { BUSY_ELASTIC_SYNC_TIMEOUT } else { ELASTIC_SYNC_TIMEOUT };
            sync_deadline += SYNC_TIMEOUT_PER_ELASTIC_WORKER * elastic_workers;
        }
        Self {
            sync_deadline: Some(sync_deadline),
            expected: cx
                .catalog
                .members
                .iter()
                .map(|member| member.id)
                .filter(|id| !down.contains(id))
                .collect(),
            sessions: Sessions::new(cx, sync_deadline, down, silent, elastic_workers),
            jobs: JobManager::default(),
            leases: Leases::new(cx),
            repair: Repair::new(),
            strays: Strays::default(),
            healing: Healing::default(),
            departures: Departures::default(),
            split_review: Default::default(),
            store_sweeps: Default::default(),
            waiting: PendingRequests::default(),

            version_queries: Vec::new(),
            confirming: None,
            placement: PlacementCache::default(),
            next_maintenance: cx.uptime,
        }
    }

    pub fn handle_heartbeat(&mut self, cx: &mut ControlContext, worker: WorkerId, heartbeat: Heartbeat) {
        let session_id = heartbeat.session_id;
        let is_stopping = heartbeat.stopping.is_some();
        let health = heartbeat.health.as_deref().copied().unwrap_or_default();
        match self.sessions.handle_heartbeat(cx, worker, heartbeat) {
            HeartbeatOutcome::Nothing => {}
            HeartbeatOutcome::Restarted(session) => self.handle_session_lost(cx, worker, &session),
            HeartbeatOutcome::Events { is_first, events } => {
                self.sessions.record_health(cx, worker, is_first, health);
                if is_first {
                    self.expected.remove(&worker);
                    self.jobs.worker_up(cx, &self.sessions, worker);
                    self.repair.mark_dirty();
                }
                events.into_iter().for_each(|event| self.handle_worker_event(cx, worker, session_id, event));
            }
        }
        if is_stopping {
            self.jobs.worker_leaving(cx, worker);
        }
    }

    pub fn handle_request(&mut self, cx: &mut ControlContext, call_id: CallId, request: ClientRequest) {
        self.waiting.add(cx, call_id, request);
    }

    /// Whether requests, or the schedulers' work, wait for the next step.
    pub fn has_requests_to_serve(&self) -> bool {
        self.waiting.has_backlog() || self.jobs.has_backlog()
    }

    /// Call this once the driver has taken all the actions of a step.
    pub fn end_step(&mut self) {
        self.waiting.end_step();
        self.jobs.end_step();
    }

    /// Answers the requests that waited for the log entry at `version`.
    pub fn applied(&mut self, cx: &mut ControlContext, version: CatalogVersion, reply: ClientReply) {
        let (waiting, mut handler) = self.clients();
        waiting.applied(cx, &mut handler, version, reply);
    }

    /// Ends the role that this worker had in `term`.
    pub fn step_down(self, cx: &mut ControlContext, term: u64) {
        self.waiting.redirect_all(cx);
        for worker in mem::take(&mut cx.roster).into_values() {
            cx.send_outside_session(
                worker.address,
                ElasticMessage::Leader { cluster: cx.cluster, term, leader: None },
            );
        }
    }

    pub fn record_answer(&mut self, cx: &ControlContext, worker: WorkerId) {
        self.sessions.liveness.record_answer(worker, cx.uptime);
    }

    pub fn record_backlog(&mut self) {
        self.sessions.has_backlog = true;
    }

    pub fn assert_invariants(&mut self) {
        self.jobs.assert_invariants();
    }

    pub fn catalog_changed(&mut self, cx: &mut ControlContext, change: &CatalogChange) {
        match change {
            CatalogChange::JobAccepted(id) => {
                tracing::info!(job = %id, "job accepted");
                self.jobs.mark_queue_dirty();
            }
            CatalogChange::JobEnded(id) => {
                reports::log_end(cx, *id);
                self.jobs.ended(cx, &self.sessions, *id);
                self.waiting.job_ended(cx, *id);
                if !cx.unlogged.has_result(*id) {
                    self.sessions.job_ended(*id);
                    self.repair.mark_dirty();
                }
            }
            CatalogChange::Draining(worker) => {
                self.placement.invalidate();
                self.jobs.worker_leaving(cx, *worker);
                self.jobs.membership_changed(cx);
            }
            CatalogChange::CrashLogged(id) => self.jobs.crash_logged(cx, *id),
            CatalogChange::JobsAged => {}
            CatalogChange::Files => self.repair.mark_dirty(),
            CatalogChange::FileMoved { file, holders } => {
                self.sessions.briefings.file_moved(cx, *file, holders);
                self.jobs.file_moved(cx, *file, holders)
            }
        }
    }

    pub fn membership_changed(&mut self, cx: &mut ControlContext) {
        self.placement.invalidate();
        self.repair.mark_dirty();
        self.jobs.membership_changed(cx);
        for (worker, session) in self.sessions.sync_membership(cx) {
            self.handle_session_lost(cx, worker, &session);
        }
    }

    /// Handles a majority's confirmation that this worker still led after `read` was requested.
    pub fn confirmed(&mut self, cx: &mut ControlContext, read: ReadId) {
        let answerable = self.confirming.take_if(|(round, _)| *round <= read);
        for VersionQuery { worker, session_id, query_id } in
            answerable.into_iter().flat_map(|(_, asked)| asked)
        {
            if self.sessions.get(worker).is_some_and(|session| session.session_id == session_id) {
                self.sessions
                    .send(worker, WorkerCommand::CurrentVersion { query_id, version: cx.catalog.version });
            }
        }
        self.waiting.confirm_reads(cx, read);
    }

    pub fn tick(&mut self, cx: &mut ControlContext, elapsed: Duration) {
        let budget = StepBudget::begin();
        // Workers that died with the previous leader have no session to close, but their replicas need repair
        // too.
        if self.sessions.liveness.awaits_anyone() {
            self.repair.mark_dirty();
        }
        for (worker, session) in self.sessions.tick(cx, elapsed) {
            self.handle_session_lost(cx, worker, &session);
        }
        while !budget.is_spent()
            && let Some((worker, session)) = self.sessions.close_dead_elastic(cx)
        {
            self.handle_session_lost(cx, worker, &session);
        }
        for worker in
            self.expected.extract_if(.., |&worker| self.sessions.liveness.down_since(worker).is_some())
        {
            self.jobs.worker_missed(cx, worker);
        }
        if self.confirming.is_none() && !self.version_queries.is_empty() {
            self.confirming = cx.confirm().map(|round| (round, mem::take(&mut self.version_queries)));
        }
        self.store_sweeps.tick(cx, &mut self.sessions);
        self.waiting.answer_removals(cx);
        let (waiting, mut handler) = self.clients();
        waiting.answer_overdue(cx, &mut handler);
        if self.sessions.congestion.must_step_down(cx.uptime) {
            return cx.consensus.step_down(cx.now);
        }
        if self.sync_deadline.is_some() {
            return;
        }
        for worker in graceful_shutdown::releasable(cx, &mut self.sessions, &self.jobs) {
            if let Some(session) = self.sessions.release_stopping(cx, worker) {
                self.handle_session_lost(cx, worker, &session);
            }
        }
        self.jobs.sync_suspects(cx, &mut self.sessions);
        self.jobs.check_links(cx, &mut self.sessions);
        self.review_slow_workers(cx);
        self.sessions.ledger.track_retired(cx, |version| self.leases.is_used(cx, version));
        self.jobs.tick(cx, &self.sessions, budget);
        let has_new_absence = self.repair.review_absences(cx, &self.sessions);
        let is_maintenance_due = has_new_absence || cx.uptime >= self.next_maintenance;
        if is_maintenance_due {
            self.next_maintenance = cx.uptime + MAINTENANCE_INTERVAL;
            upgrade::follow_most_workers(cx, &self.sessions);
            self.sessions.announce_silences(cx, &self.expected);
            self.sessions.announce_elastic_workers(cx);
            self.leases.expire(cx);
            self.split_review.advance(cx);
            self.healing.give_up(cx, &self.sessions);
            self.repair.set_given_up(cx, &self.sessions, &self.healing.given_up);
            self.repair.review_ledger(cx, &mut self.sessions, self.jobs.demand());
            self.jobs.set_replica_rooms(&self.sessions);
            self.strays.review(cx, &mut self.sessions, &self.jobs);
            // A move names its file by a position, which a purge may change. Repair goes first, so purges cannot starve it.
            if cx.catalog.version >= cx.last_purge {
                let placement = self.placement.get(cx);
                self.repair.run_pass(cx, &mut self.sessions, placement);
                self.leases.expire_versions(cx);
            }
        }
        if is_maintenance_due || self.departures.has_requests() || self.waiting.removals().next().is_some() {
            self.departures.review(
                cx,
                &self.sessions,
                &self.jobs,
                &self.healing.given_up,
                self.waiting.removals(),
            );
        }
    }

    /// Assigns tasks, ends the jobs that are done, and sends the pending commands.
    pub fn flush(&mut self, cx: &mut ControlContext) {
        let is_over = |until: &mut Duration| match cx.consensus.knows_of_outdated_address() {
            true => cx.uptime >= *until + ADDRESS_UPDATE_TIMEOUT,
            false => cx.uptime >= *until || self.sessions.are_all_ready(),
        };
        if self.sync_deadline.take_if(is_over).is_some() {
            tracing::info!("synced with the workers, and starts to assign tasks");
            self.sessions.announce_silences(cx, &self.expected);
            self.jobs.end_sync(cx, &self.sessions);
            self.jobs.review_coordinators(cx, &self.sessions);
            self.jobs.sync_slow_workers(cx, &self.sessions);
            // Start the jobs first, so that waiting clients see their real progress and not that of a new
            // job.
            self.jobs.tick(cx, &self.sessions, StepBudget::begin());
            self.jobs.advance(cx, &mut self.sessions);
        }
        if self.sync_deadline.is_none() {
            self.jobs.review_coordinators(cx, &self.sessions);
            self.serve_and_schedule(cx);
            let (waiting, mut handler) = self.clients();
            waiting.publish_uploads(cx, &mut handler);
            self.waiting.answer_barriers(cx, &self.sessions);
        }
        self.sessions.flush(cx);
    }

    fn serve_and_schedule(&mut self, cx: &mut ControlContext) {
        loop {
            let (waiting, mut handler) = self.clients();
            waiting.serve_turns(cx, &mut handler);
            self.jobs.advance(cx, &mut self.sessions);
            cx.unlogged.released.drain(..).for_each(|job| self.sessions.job_ended(job));
            if cx.unlogged.changes.is_empty() {
                return;
            }
            cx.update_job_clocks();
            mem::take(&mut cx.unlogged.changes).iter().for_each(|change| self.catalog_changed(cx, change));
        }
    }

    fn clients(&mut self) -> (&mut PendingRequests, RequestHandler<'_>) {
        let Self { waiting, sessions, jobs, leases, placement, .. } = self;
        (waiting, RequestHandler { sessions, jobs, leases, placement })
    }

    fn review_slow_workers(&mut self, cx: &mut ControlContext) {
        for (worker, command) in self.sessions.slow.review(cx.uptime) {
            self.sessions.send(worker, command);
        }
        self.jobs.sync_slow_workers(cx, &self.sessions);
        let sessions = &self.sessions;
        let has_bad_link = sessions.congestion.is_giving_way() || sessions.is_own_link_unreliable(cx);
        // A leader without tasks has a slow link only through the other workers of its machine, which its own messages slow
        // down. Those messages would follow the leadership to any other machine.
        let has_tasks = cx.worker_count() < MIN_WORKERS_FOR_DEDICATED_LEADER;
        let is_slow =
            sessions.slow.get(cx.me).is_some_and(|it| has_tasks || it.metric.resource() != Resource::Link);
        if is_slow || has_bad_link {
            let reason = if is_slow { "it is slow" } else { "its link keeps stalling" };
            let is_eligible = |id| {
                sessions.is_active_voter(id)
                    && sessions.slow.get(id).is_none()
                    && !cx.catalog.members.is_draining(id)
            };
            // An error means that this worker no longer leads, which is the goal.
            let _ = cx.consensus.transfer_leadership(cx.now, reason, is_eligible);
        }
    }

    fn handle_worker_event(
        &mut self,
        cx: &mut ControlContext,
        worker: WorkerId,
        session_id: SessionId,
        event: WorkerEvent,
    ) {
        if let WorkerEvent::Crashed(report) = &event {
            self.clients().1.give_up_unlogged_suspects(cx, report);
        }
        match event {
            WorkerEvent::ExistingOutput { job, accepted, output } => {
                if cx.catalog.jobs.open(job).is_some_and(|open| open.accepted == accepted) {
                    self.jobs.adopt(cx, &self.sessions, worker, job, Arc::unwrap_or_clone(output));
                }
            }
            WorkerEvent::ExistingPass(report) => {
                let (job, accepted, writer, pass) = *report;
                self.jobs.adopt_pass(cx, &self.sessions, worker, (job, accepted), writer, &pass);
            }
            WorkerEvent::History { job, counts, timeline, stage_counts } => {
                if worker.is_elastic() {
                    self.sessions.record_kept_job(cx, worker, job);
                }
                self.jobs.merge_history(job, counts, stage_counts, timeline)
            }
            WorkerEvent::LookUpPeers(peers) => {
                let found =
                    peers.into_iter().map(|peer| (peer, cx.worker(peer).map(|it| it.address.clone())));
                self.sessions.send(worker, WorkerCommand::PeersFound(found.collect()));
            }
            WorkerEvent::Continues(offer) => {
                let (job, accepted, ongoing) = *offer;
                self.jobs.resume(cx, &mut self.sessions, worker, (job, accepted), ongoing);
            }
            WorkerEvent::Ready { stopping } => {
                self.sessions.set_ready(worker, stopping);
                self.jobs.offer(worker);
                self.repair.mark_dirty();
            }
            WorkerEvent::Ended { job, attempt, result } => {
                let Some(session) = self.sessions.get_mut(worker) else { return };
                session.extras.remove(&(job, attempt));
                if !session.stopping.remove(&(job, attempt)) && session.attempts.remove(&(job, attempt)) {
                    self.jobs.attempt_ended(
                        cx,
                        &self.sessions,
                        worker,
                        job,
                        attempt,
                        result.map(Arc::unwrap_or_clone),
                    );
                }
                self.jobs.offer(worker);
            }
            WorkerEvent::InputLost { job, attempt, error: TaskError::Peer { peer, .. } } => {
                self.sessions.record_refusal(peer);
                self.jobs.source_refused(cx, worker, job, attempt, peer)
            }
            WorkerEvent::InputLost { job, attempt, error } => {
                self.jobs.input_lost(cx, worker, job, attempt, &error)
            }
            WorkerEvent::Stalled(job, attempt) => self.jobs.attempt_stalled(cx, worker, job, attempt),
            WorkerEvent::FetchEnded { job, file, has_succeeded } => {
                self.jobs.fetch_ended(worker, job, file, has_succeeded)
            }
            WorkerEvent::CopyEnded { job, run, has_succeeded } => {
                self.jobs.copy_ended(cx, worker, job, run, has_succeeded)
            }
            WorkerEvent::RunsChecked { job, lost } => self.jobs.runs_checked(cx, worker, job, &lost),
            WorkerEvent::FilesAbsent(OwnedFiles { owner, files }) => {
                tracing::warn!(job = %owner, %worker, files = files.len(), "has lost replicas of a table that is being saved");
                let absent = files.into_iter().collect();
                self.jobs.files_absent(cx, worker, owner, &absent);
                self.waiting.files_absent(worker, owner, &absent);
            }
            WorkerEvent::FilesHeld(files) => self.strays.listed(worker, session_id, files),
            WorkerEvent::Verification(message) => self
                .sessions
                .send(message.peer, WorkerCommand::Verification(Verification { peer: worker, ..message })),
            WorkerEvent::ReplicaCheckAck(number) => self
                .sessions
                .get_mut(worker)
                .into_iter()
                .for_each(|session| session.last_replica_check = number),
            WorkerEvent::VersionQuery { query_id } => {
                self.version_queries.push(VersionQuery { worker, session_id, query_id })
            }
            WorkerEvent::Received { file, planned } => self.repair.received(file, planned),
            WorkerEvent::UnlistedReplicas(files) => self.repair.set_unlisted(worker, files),
            WorkerEvent::SilentPeers(peers) => self.jobs.link_check.record(worker, peers),
            WorkerEvent::Crashed(report) if worker.is_elastic() && report.is_logged(&cx.catalog) => self
                .sessions
                .send(worker, WorkerCommand::Elastic(ElasticCommand::CrashLogged(report.incarnation))),
            WorkerEvent::Crashed(report) => self.jobs.crash_reports.add(cx, worker, report),
            WorkerEvent::UnverifiedFor(dead) => {
                if let Some(session) = self.sessions.get_mut(worker) {
                    session.unverified_for = dead;
                }
            }
            WorkerEvent::Drained(is_drained) => self.sessions.set_drained(worker, is_drained),
            WorkerEvent::MissingReplicas(files) => {
                self.sessions.set_missing(worker, files);
                self.repair.mark_dirty();
            }
        }
    }

    /// Handles the end of a worker's session. Jobs lose every attempt and run that the worker had.
    fn handle_session_lost(&mut self, cx: &ControlContext, worker: WorkerId, session: &sessions::Session) {
        self.repair.worker_lost(worker);
        if session.is_up() {
            self.jobs.worker_lost(cx, worker, session);
        }
    }
}
