//! The leader's session with each worker, and the cluster's single view of which workers are dead.
//!
//! Every member either has a session, is still awaited, or is down. Only this module moves a worker between
//! those states. It broadcasts the changes of one tick in one command. An [elastic] worker has a session or is
//! gone, and the others are not told which.

mod briefings;
mod congestion;
mod elastic;
mod false_deaths;
mod heartbeats;
mod liveness;
mod session;
mod suspicion;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_memory::DiskReserve;
use tidewater_types::{AttemptId, FileId, JobId, WorkerId};

use self::briefings::Briefings;
use self::congestion::{Congestion, Lateness};
use self::elastic::ElasticFleet;
use self::false_deaths::FalseDeaths;
pub(super) use self::heartbeats::HeartbeatOutcome;
use self::liveness::Liveness;
pub(super) use self::session::Session;
use self::session::SessionPhase;
pub(super) use self::suspicion::busy_heartbeat_interval;
use self::suspicion::{SUSPICION_TIMEOUT, Silence, Suspects};
use super::ledger::Ledger;
use super::slow::SlowWorkerDetector;
use crate::channel::Channel;
use crate::context::ControlContext;
use crate::message::{
    CommandBatch, ElasticCommand, HealthReport, SessionId, SessionMessage, ShutdownUrgency, WorkerCommand,
    WorkerResources,
};
use crate::repeated_sources::RepeatedSources;

/// When a stage begins, every worker is sent a task at once, and each task may list thousands of runs. No
/// more tasks are assigned while this many bytes are unacknowledged.
const MAX_UNACKNOWLEDGED_BYTES: usize = 3 << 20;
/// A leader with unread heartbeats may itself cause a silence, so silence then accumulates this many times
/// slower.
const BACKLOG_SLOWDOWN: u32 = 8;

#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<WorkerId, Session>,
    /// Whether the driver has reported undelivered messages since the last tick.
    pub has_backlog: bool,
    pub liveness: Liveness,
    pub elastic: ElasticFleet,
    pub briefings: Briefings,
    /// The latest [`CommandBatch::elastic_workers`] that was sent to all members.
    announced_elastic_workers: u32,
    pub suspects: Suspects,
    pub slow: SlowWorkerDetector,
    pub ledger: Ledger,
    pub congestion: Congestion,
    /// The latest [`WorkerCommand::Silent`].
    silent: Arc<[WorkerId]>,
    false_deaths: FalseDeaths,
    dead_elastic: VecDeque<WorkerId>,
    /// The workers to which a batch must be sent.
    due: BTreeSet<WorkerId>,
    sessions_opened: u64,
    replica_checks: u64,
    ready: usize,
    /// The sum of `memory_size` over all sessions.
    memory_size: usize,
}

impl Sessions {
    pub fn new(
        cx: &ControlContext,
        sync_deadline: Duration,
        down: &BTreeSet<WorkerId>,
        silent: &BTreeSet<WorkerId>,
        elastic_workers: u32,
    ) -> Self {
        // Opening a session clears a worker's list. So this leader passes its own on at once, in case it does not last.
        let inherited = silent.iter().copied().collect();
        Self {
            liveness: Liveness::new(cx, sync_deadline, down, silent),
            silent: inherited,
            elastic: ElasticFleet::new(elastic_workers, sync_deadline),
            ..Self::default()
        }
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Session> {
        self.sessions.get(&worker)
    }

    pub fn get_mut(&mut self, worker: WorkerId) -> Option<&mut Session> {
        self.sessions.get_mut(&worker)
    }

    /// Whether a worker could take over as the leader.
    pub fn is_active_voter(&self, worker: WorkerId) -> bool {
        // A death waits for a leader that gives way, so that leader must not lose time on a worker that may be dead too.
        let is_doubtful =
            |it: Lateness| it.is_death_due() || (it.is_late() && self.congestion.is_giving_way());
        self.get(worker).is_some_and(|it| it.is_active() && it.votes && !is_doubtful(it.lateness))
    }

    /// Whether a worker is known to run the leader's build. Only such a worker gets tasks, or has its output adopted.
    pub fn shares_build(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|session| !session.has_other_build)
    }

    pub fn is_stopping(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|session| session.stop.is_some())
    }

    /// Returns the stopping workers that have finished their sync or can wait no longer.
    pub fn stopping(&self) -> impl Iterator<Item = (WorkerId, ShutdownUrgency)> {
        let urgency = |session: &Session| {
            session.stop.filter(|&stop| session.is_ready() || stop == ShutdownUrgency::Now)
        };
        self.sessions.iter().filter_map(move |(&worker, session)| Some((worker, urgency(session)?)))
    }

    /// Whether a holder's replica is believed to be readable.
    pub fn has_replica(&self, holder: WorkerId, file: FileId) -> bool {
        self.liveness.down_since(holder).is_none()
            && self.get(holder).is_none_or(|session| !session.is_missing(file))
    }

    /// Like [`Self::has_replica`], but false until the holder has said in this session which replicas it lacks.
    pub fn has_confirmed_replica(&self, holder: WorkerId, file: FileId) -> bool {
        self.get(holder).is_some_and(Session::is_ready) && self.has_replica(holder, file)
    }

    /// Returns the workers for which [`Self::has_confirmed_replica`] is false for some file. There are usually none.
    pub fn incomplete_holders(&self, cx: &ControlContext) -> BTreeSet<WorkerId> {
        let is_complete = |session: &Session| session.is_ready() && session.missing.is_empty();
        let members = cx.catalog.members.iter().map(|member| member.id);
        members.filter(|&id| !self.get(id).is_some_and(is_complete)).chain(self.liveness.all_down()).collect()
    }

    /// Whether so many live workers have been declared dead that the cause is probably this leader's link.
    pub fn is_own_link_unreliable(&self, cx: &ControlContext) -> bool {
        let members = cx.catalog.members.iter().map(|member| member.id);
        self.false_deaths.affect_most(members.filter(|&id| !self.liveness.is_reported_dead(id)), cx.uptime)
    }

    pub fn has_room_for_tasks(&self) -> bool {
        self.memory_size < MAX_UNACKNOWLEDGED_BYTES
    }

    /// Whether every worker has finished its sync, apart from those that are probably dead.
    pub fn are_all_ready(&self) -> bool {
        self.ready == self.sessions.len()
            && self.liveness.awaits_only_the_dead()
            && self.elastic.awaited() == 0
    }

    /// Whether some member is about to become usable, or to be declared dead.
    pub fn is_anyone_starting(&self) -> bool {
        self.liveness.awaits_anyone()
            || self.liveness.is_anyone_returning()
            || self.of_members().any(|(_, session)| !session.is_ready() || !session.has_measured())
    }

    /// Returns the workers that are up, grouped by their disks.
    ///
    /// Workers in containers on one machine have different addresses, so a common failure domain counts like a common
    /// host. The id alone is not enough, because virtual machines that are restored from one snapshot share it.
    pub fn disks(&self, cx: &ControlContext) -> Vec<Vec<WorkerId>> {
        let (mut by_host, mut by_domain) = (BTreeMap::new(), BTreeMap::new());
        let mut disks: Vec<Vec<WorkerId>> = Vec::new();
        for member in cx.catalog.members.active().chain(cx.roster.values()) {
            let Some(session) = self.get(member.id).filter(|session| session.is_up()) else { continue };
            let WorkerResources { device, .. } = session.resources;
            let (on_host, in_domain) = ((member.host(), device), (&member.failure_domain, device));
            let disk = by_host.get(&on_host).or(by_domain.get(&in_domain)).copied().unwrap_or(disks.len());
            by_host.insert(on_host, disk);
            by_domain.insert(in_domain, disk);
            match disks.get_mut(disk) {
                Some(workers) => workers.push(member.id),
                None => disks.push(vec![member.id]),
            }
        }
        disks
    }

    pub fn send(&mut self, worker: WorkerId, command: WorkerCommand) {
        if let Some(session) = self.sessions.get_mut(&worker) {
            let memory_size = command.memory_size();
            session.memory_size += memory_size;
            self.memory_size += memory_size;
            session.channel.push(command);
            self.due.insert(worker);
        }
    }

    /// Tells a worker what it cannot read in its log of an open job. This must precede each of its tasks.
    pub fn brief(&mut self, cx: &ControlContext, worker: WorkerId, job: JobId) {
        // A command may have been meant for a worker that is lost by now. Its next session must not count as told.
        let has_session = self.sessions.contains_key(&worker);
        if let Some(open) =
            cx.open_job(job).filter(|_| has_session && (worker.is_elastic() || cx.unlogged.jobs.is_open(job)))
        {
            for command in self.briefings.catch_up(cx, worker, open) {
                self.send(worker, command);
            }
        }
    }

    /// Handles an elastic worker's report that it has kept a job from an earlier session.
    pub fn record_kept_job(&mut self, cx: &ControlContext, worker: WorkerId, job: JobId) {
        match cx.open_job(job) {
            Some(open) => self.briefings.record_holder(cx, worker, open),
            None => self.send(worker, WorkerCommand::JobEnded(job)),
        }
    }

    pub fn job_ended(&mut self, job: JobId) {
        // The lists of many past jobs must not add up.
        for session in self.sessions.values_mut().filter(|session| session.attempts.is_empty()) {
            session.sources = RepeatedSources::default();
        }
        for worker in self.briefings.job_ended(job) {
            self.send(worker, WorkerCommand::JobEnded(job));
        }
    }

    /// Returns the worker whose turn it is to sweep the spill store, unless this leader has a usable one.
    pub fn store_sweeper(&self, cx: &ControlContext, turn: usize) -> Option<WorkerId> {
        let has_own = self.get(cx.me).is_some_and(|own| own.resources.store.is_usable());
        let others = self.sessions.iter().filter(|&(&id, it)| !has_own && id != cx.me && it.has_store);
        let others = Vec::from_iter(others.map(|(&id, _)| id));
        others.get(turn % others.len().max(1)).copied()
    }

    /// Sends a replica check to these workers, and returns its number.
    pub fn start_replica_check(&mut self, workers: impl IntoIterator<Item = WorkerId>) -> u64 {
        self.replica_checks += 1;
        workers
            .into_iter()
            .for_each(|worker| self.send(worker, WorkerCommand::ReplicaCheck(self.replica_checks)));
        self.replica_checks
    }

    pub fn has_answered(&self, worker: WorkerId, replica_check: u64) -> bool {
        self.get(worker).is_some_and(|session| session.is_up() && session.last_replica_check >= replica_check)
    }

    pub fn set_ready(&mut self, worker: WorkerId, stopping: Vec<(JobId, AttemptId)>) {
        if let Some(session) = self.sessions.get_mut(&worker).filter(|session| !session.is_ready()) {
            session.phase = SessionPhase::Ready;
            session.stopping = stopping.into_iter().filter(|it| !session.attempts.contains(it)).collect();
            self.ready += 1;
        }
    }

    pub fn set_missing(&mut self, worker: WorkerId, files: Vec<FileId>) {
        if let Some(session) = self.sessions.get_mut(&worker) {
            session.missing = files;
        }
    }

    pub fn set_drained(&mut self, worker: WorkerId, is_drained: bool) {
        if let Some(session) = self.sessions.get_mut(&worker) {
            session.is_drained = is_drained;
        }
    }

    /// Applies a membership change, and returns the sessions of the workers that have left.
    pub fn sync_membership(&mut self, cx: &ControlContext) -> Vec<(WorkerId, Session)> {
        let members = &cx.catalog.members;
        self.liveness.sync_membership(cx, |worker| self.sessions.contains_key(&worker));
        self.false_deaths.retain_workers(|worker| members.get(worker).is_some());
        for &worker in cx.roster.keys() {
            self.send_membership(cx, worker);
        }
        let left: Vec<_> =
            self.of_members().map(|(id, _)| id).filter(|&id| members.get(id).is_none()).collect();
        left.into_iter().filter_map(|worker| Some((worker, self.close(worker)?))).collect()
    }

    /// Declares silent members dead, and returning ones alive. Returns the sessions that have ended.
    pub fn tick(&mut self, cx: &mut ControlContext, elapsed: Duration) -> Vec<(WorkerId, Session)> {
        // This worker sends no heartbeats until its record has its present build and resources, but it is not dead.
        if cx.consensus.has_outdated_resources() {
            self.liveness.extend_wait(cx.me, cx.uptime);
        }
        self.elastic.expire(cx.uptime);
        let mut dead = self.liveness.take_overdue(cx.uptime);
        let counted = if mem::take(&mut self.has_backlog) { elapsed / BACKLOG_SLOWDOWN } else { elapsed };
        for (&worker, session) in &mut self.sessions {
            session.last_heartbeat_at = cx.uptime.min(session.last_heartbeat_at + (elapsed - counted));
            if session.channel.tick(counted) {
                self.due.insert(worker);
            }
            let delay = (cx.uptime - session.last_heartbeat_at).max(session.channel.stalled());
            session.lateness.record(delay, cx.uptime);
        }
        // If every link is congested, no successor does better, and each change of leader restarts the running attempts.
        let others = self.sessions.iter().filter(|&(&worker, _)| worker != cx.me);
        let others = others.map(|(&worker, session)| (worker, session.lateness));
        self.congestion.review(others, !cx.has_had_many_leaders(), cx.uptime);
        for (&worker, session) in &self.sessions {
            if self.congestion.is_dead(session.lateness) {
                dead.push(worker);
                if !worker.is_elastic() {
                    self.false_deaths.record_death(worker, session.incarnation, cx.uptime);
                }
            }
        }
        self.dead_elastic = dead.extract_if(.., |worker| worker.is_elastic()).collect();
        let ended = dead.iter().filter_map(|&worker| Some((worker, self.close(worker)?))).collect();
        let returning = self.liveness.take_returning();
        let deaths = dead.into_iter().map(|worker| (worker, false));
        self.declare(cx, deaths.chain(returning.keys().map(|&worker| (worker, true))).collect());
        for (worker, incarnation) in returning {
            self.false_deaths.record_return(worker, incarnation);
            self.open(cx, worker, incarnation, None);
        }
        ended
    }

    /// Ends the session of an elastic worker that the last tick found dead. Thousands may die together, and those for which the caller
    /// has no time are found again at the next tick.
    pub fn close_dead_elastic(&mut self, cx: &mut ControlContext) -> Option<(WorkerId, Session)> {
        let worker = self.dead_elastic.pop_front()?;
        let session = self.close(worker)?;
        tracing::warn!(%worker, "declared dead");
        self.elastic.record_departure(cx, worker, session.build);
        Some((worker, session))
    }

    /// Declares a stopping worker dead, and tells it that it may exit. Returns its session.
    pub fn release_stopping(&mut self, cx: &mut ControlContext, worker: WorkerId) -> Option<Session> {
        let session = self.close(worker)?;
        cx.send(worker, SessionMessage::ShutdownAck { incarnation: session.incarnation });
        if worker.is_elastic() {
            tracing::info!(%worker, "has stopped");
            self.elastic.record_departure(cx, worker, session.build);
        } else {
            self.liveness.mark_stopped(worker);
            self.declare(cx, [(worker, false)].into());
        }
        Some(session)
    }

    pub fn record_refusal(&mut self, worker: WorkerId) {
        self.sessions.entry(worker).and_modify(|session| session.has_refused = true);
    }

    /// Updates the suspects, and returns those that are no longer silent.
    pub fn review_suspects(&mut self, cx: &ControlContext) -> Vec<WorkerId> {
        let ready = self.sessions.iter().filter(|(_, session)| session.is_ready());
        let silences = ready.map(|(&worker, session)| Silence {
            worker,
            lasted: cx.uptime - session.last_heartbeat_at,
            has_refused: session.has_refused,
            interval: session.heartbeat_interval,
        });
        self.suspects.review(silences, self.sessions.len(), cx.uptime)
    }

    /// Tells the members how many elastic workers there are, if that has changed.
    pub fn announce_elastic_workers(&mut self, cx: &ControlContext) {
        let count = self.elastic_workers(cx);
        if mem::replace(&mut self.announced_elastic_workers, count) != count {
            self.due.extend(cx.catalog.members.iter().map(|member| member.id));
        }
    }

    fn elastic_workers(&self, cx: &ControlContext) -> u32 {
        (cx.roster.len() + self.elastic.awaited()) as u32
    }

    /// Tells every member which of them have fallen silent, so that a change of leader does not start the timing again.
    ///
    /// `expected` holds the members that were alive under the previous leader. One that has missed this leader's whole
    /// sync counts as silent too, or else it would never be shown as down while each leader lasts less than a second.
    pub fn announce_silences(&mut self, cx: &ControlContext, expected: &BTreeSet<WorkerId>) {
        let is_silent = |session: &Session| cx.uptime - session.last_heartbeat_at >= SUSPICION_TIMEOUT;
        let silent = self.of_members().filter(|(_, session)| is_silent(session)).map(|(worker, _)| worker);
        let unheard = expected.iter().copied().filter(|&id| id != cx.me && self.liveness.awaits(id));
        let silent: Arc<[_]> = silent.chain(unheard).collect();
        // A death has been announced already, and needs no second broadcast.
        let announced = self.silent.iter().filter(|&&worker| self.liveness.down_since(worker).is_none());
        if !announced.eq(silent.iter()) {
            self.silent = silent;
            for member in cx.catalog.members.iter() {
                self.send(member.id, WorkerCommand::Silent(self.silent.clone()));
            }
        }
    }

    /// Passes a worker's measurements to the slow-worker detector. `is_first` says whether they came with the first
    /// heartbeat of its session.
    pub fn record_health(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        is_first: bool,
        report: HealthReport,
    ) {
        let Some((session, member)) = self.sessions.get(&worker).zip(cx.worker(worker)) else {
            return;
        };
        if is_first {
            self.slow.begin_session(
                worker,
                &member.address,
                session.resources.device,
                report.slowness,
                cx.uptime,
            );
        }
        if let Some(load) = report.load {
            self.slow.record_load(worker, load, cx.uptime);
        }
        if let Some(rate) = report.probed_rate {
            self.slow.record_probe(worker, rate);
        }
    }

    pub fn flush(&mut self, cx: &mut ControlContext) {
        let elastic_workers = self.elastic_workers(cx);
        while let Some(worker) = self.due.pop_first() {
            let Some(session) = self.sessions.get_mut(&worker) else { continue };
            let commands = CommandBatch {
                session_id: session.session_id,
                incarnation: session.incarnation,
                elastic_workers,
                batch: session.channel.next_batch(),
            };
            cx.send(worker, SessionMessage::CommandBatch(commands));
            if session.channel.has_unsent() {
                self.due.insert(worker);
            }
        }
    }

    /// Members have lower ids than elastic workers.
    fn of_members(&self) -> impl Iterator<Item = (WorkerId, &Session)> {
        self.sessions.iter().map(|(&id, session)| (id, session)).take_while(|(id, _)| !id.is_elastic())
    }

    fn send_membership(&mut self, cx: &ControlContext, worker: WorkerId) {
        self.send(
            worker,
            WorkerCommand::Elastic(ElasticCommand::Membership(cx.consensus.membership().clone())),
        );
    }

    /// Records the deaths and returns of members, and broadcasts them to every worker.
    fn declare(&mut self, cx: &ControlContext, changes: Arc<[(WorkerId, bool)]>) {
        if changes.is_empty() {
            return;
        }
        for &(worker, is_alive) in changes.iter() {
            self.liveness.set_alive(worker, is_alive, cx.uptime);
        }
        for (&worker, session) in &mut self.sessions {
            session.channel.push(WorkerCommand::Liveness { changes: changes.clone() });
            self.due.insert(worker);
        }
    }

    fn open(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        incarnation: u64,
        previous_incarnation: Option<u64>,
    ) {
        self.sessions_opened += 1;
        let cap = cx.catalog.members.get(worker).map(|member| member.memory).unwrap_or_default();
        let session = Session {
            session_id: SessionId { term: cx.term, serial: self.sessions_opened },
            incarnation,
            previous_incarnation,
            channel: Channel::new(),
            sources: RepeatedSources::default(),
            memory_size: 0,
            last_heartbeat_at: cx.uptime,
            heartbeat_interval: SUSPICION_TIMEOUT,
            has_refused: false,
            lateness: Lateness::default(),
            phase: SessionPhase::Opening,
            last_replica_check: self.replica_checks,
            votes: false,
            has_other_build: true,
            build: cx.build,
            source_hash: None,
            stop: None,
            stop_check: None,
            resources: WorkerResources::default(),
            has_store: false,
            disk_reserve: DiskReserve::for_cap(cap),
            attempts: BTreeSet::new(),
            extras: BTreeSet::new(),
            stopping: BTreeSet::new(),
            missing: Vec::new(),
            unverified_for: Vec::new(),
            is_drained: false,
        };
        self.sessions.insert(worker, session);
        self.send(worker, WorkerCommand::Open { down: self.liveness.reported_dead().collect() });
        if worker.is_elastic() {
            self.send_membership(cx, worker);
        } else if !self.silent.is_empty() {
            self.send(worker, WorkerCommand::Silent(self.silent.clone()));
        }
    }

    fn close(&mut self, worker: WorkerId) -> Option<Session> {
        let session = self.sessions.remove(&worker)?;
        self.ready -= usize::from(session.is_ready());
        self.memory_size -= session.memory_size;
        self.suspects.remove(worker);
        self.slow.end_session(worker);
        self.briefings.session_ended(worker);
        Some(session)
    }
}
