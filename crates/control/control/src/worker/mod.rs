//! The worker role, which every process has. It carries out the leader's commands and reports events.

mod attempts;
mod crashes;
mod file_queue;
mod lease;
mod plan_transfers;
mod reconciler;
mod stop;
mod verifier;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{
    AttemptId, ClusterId, FileId, JobId, Member, TaskError, TaskOutput, WorkerId, WorkerLoad,
};

use self::attempts::LocalAttempts;
use self::crashes::CrashReporter;
pub(crate) use self::lease::Lease;
use self::plan_transfers::PlanTransfers;
use self::reconciler::ReplicaReconciler;
use self::stop::Stop;
use crate::catalog::CatalogChange;
use crate::channel::{Batch, Channel};
use crate::context::ControlContext;
use crate::crash::CrashCause;
use crate::event::ControlAction;
use crate::message::{
    CommandBatch, ElasticCommand, HealthReport, Heartbeat, SessionId, SessionMessage, WorkerCommand,
    WorkerEvent, WorkerResources,
};
use crate::protocol::CatalogVersion;
use crate::repeated_sources::RepeatedSources;

/// The heartbeat interval of an idle worker. Six consecutive heartbeats must be lost for it to be declared
/// dead.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const URGENT_PAUSE_PERCENT: u8 = 50;
const MAX_REPORTED_RUNS: usize = 4096;
const MAX_SEEKERS: usize = 4096;

pub(crate) struct Worker {
    incarnation: u64,
    session_id: SessionId,
    channel: Channel<WorkerEvent>,
    sources: RepeatedSources,
    next_heartbeat: Duration,
    /// The heartbeat interval while the worker has a job. The leader chooses it.
    busy_interval: Duration,
    votes: bool,
    stop: Option<Stop>,
    /// Only an elastic worker has one.
    pub lease: Option<Lease>,
    /// Whether an operator has drained this elastic worker.
    is_drained: bool,
    /// See [`CommandBatch::elastic_workers`].
    elastic_workers: u32,
    /// The elastic workers that have looked for a leader here, until this process has a session and is told their number.
    seekers: BTreeSet<WorkerId>,
    /// The elastic peers to ask the leader about.
    lookups: BTreeSet<WorkerId>,
    pub plans: PlanTransfers,
    /// The members that the latest leader has declared dead.
    pub down: BTreeSet<WorkerId>,
    /// The members that had fallen silent under the latest leader.
    pub silent: BTreeSet<WorkerId>,
    attempts: LocalAttempts,
    crashes: CrashReporter,
    pub reconciler: ReplicaReconciler,
    health: HealthReport,
    pub resources: WorkerResources,
}

impl Worker {
    pub fn new(incarnation: u64, me: &Member) -> Self {
        Self {
            incarnation,
            session_id: SessionId::default(),
            channel: Channel::new(),
            sources: RepeatedSources::default(),
            next_heartbeat: Duration::ZERO,
            busy_interval: HEARTBEAT_INTERVAL,
            votes: false,
            stop: None,
            lease: None,
            is_drained: false,
            elastic_workers: 0,
            seekers: BTreeSet::new(),
            lookups: BTreeSet::new(),
            plans: PlanTransfers::default(),
            down: BTreeSet::new(),
            silent: BTreeSet::new(),
            attempts: LocalAttempts::new(me),
            crashes: CrashReporter::new(incarnation),
            reconciler: ReplicaReconciler::new(incarnation),
            health: HealthReport::default(),
            resources: WorkerResources::default(),
        }
    }

    pub fn handle_commands(&mut self, cx: &mut ControlContext, commands: CommandBatch) {
        if commands.incarnation != self.incarnation || commands.session_id < self.session_id {
            return;
        }
        self.elastic_workers = commands.elastic_workers;
        self.seekers.clear();
        self.lease.iter_mut().for_each(|lease| lease.renew(cx.uptime, commands.elastic_workers));
        if commands.session_id > self.session_id {
            (self.session_id, self.channel) = (commands.session_id, Channel::new());
            self.crashes.begin_session(&mut self.channel);
            self.reconciler.begin_session(cx, &mut self.channel, &self.down);
            self.attempts.begin_session(cx, &mut self.channel);
        }
        for command in self.channel.receive(commands.batch) {
            match command {
                WorkerCommand::Open { down } => {
                    self.silent.clear();
                    let revived: Vec<_> = self.down.iter().filter(|id| !down.contains(id)).copied().collect();
                    revived.into_iter().for_each(|worker| self.set_alive(cx, worker, true));
                    down.iter().for_each(|&worker| self.set_alive(cx, worker, false));
                }
                WorkerCommand::Liveness { changes } => {
                    changes.iter().for_each(|&(worker, alive)| self.set_alive(cx, worker, alive));
                }
                WorkerCommand::Run {
                    mut task,
                    repeats_sources,
                    accepted,
                    counts,
                    heartbeat_interval,
                    is_extra,
                    stage_counts,
                } => {
                    self.busy_interval = heartbeat_interval.min(HEARTBEAT_INTERVAL);
                    self.sources.restore(&mut Arc::make_mut(&mut task).sources, repeats_sources);
                    self.attempts.enqueue(task, accepted, counts, stage_counts, is_extra)
                }
                WorkerCommand::Cancel(job, attempt) => {
                    self.attempts.cancel(cx, &mut self.channel, job, attempt)
                }
                WorkerCommand::Redirect(job, attempt, mut redirect) => {
                    self.sources.restore_moves(&mut redirect);
                    self.attempts.redirect(cx, job, attempt, redirect)
                }
                WorkerCommand::CopyRun { job, accepted, run, holder } => {
                    self.attempts.copy_run(cx, &mut self.channel, (job, accepted), run, holder)
                }
                WorkerCommand::SaveRun(run) => cx.act(ControlAction::SaveRun(run)),
                WorkerCommand::OpenRun(run) => self.attempts.open_run(cx, run),
                WorkerCommand::SweepStore(sweep) => {
                    cx.act(ControlAction::SweepStore { version: sweep.version, open: sweep.open })
                }
                WorkerCommand::Drop(job, attempt) => self.attempts.drop_run(cx, job, attempt),
                WorkerCommand::CheckRuns(job) => {
                    cx.act(ControlAction::CheckRuns { job, runs: self.attempts.runs_of(job) })
                }
                WorkerCommand::CheckFiles(mut check) => {
                    check.files.retain(|&file| !self.reconciler.has(file));
                    if !check.files.is_empty() {
                        self.channel.push(WorkerEvent::FilesAbsent(check));
                    }
                }
                WorkerCommand::ListFiles(job) => {
                    self.channel.push(WorkerEvent::FilesHeld(self.reconciler.files_of(job)))
                }
                WorkerCommand::DiscardFiles(strays) => self.reconciler.discard(cx, strays),
                WorkerCommand::Verification(message) => self.reconciler.verifier.handle_message(message),
                WorkerCommand::ReplicaCheck(number) => {
                    self.channel.push(WorkerEvent::ReplicaCheckAck(number))
                }
                WorkerCommand::Silent(workers) => self.silent = workers.iter().copied().collect(),
                WorkerCommand::CheckLinks(peers) => cx.act(ControlAction::CheckLinks(peers)),
                WorkerCommand::Slow(slowness) => self.health.slowness = slowness,
                WorkerCommand::Probe(probe) => cx.act(ControlAction::Probe(probe)),
                WorkerCommand::FetchFile(job, file) => self.reconciler.fetch_for_job(cx, job, *file),
                WorkerCommand::Hurry(files) => self.reconciler.hurry(files),
                WorkerCommand::CurrentVersion { query_id, version } => {
                    self.reconciler.handle_current_version(query_id, version)
                }
                WorkerCommand::PeersFound(peers) => cx.act(ControlAction::PeersFound(peers)),
                WorkerCommand::Elastic(command) if self.lease.is_some() => {
                    self.handle_elastic_command(cx, command)
                }
                WorkerCommand::Elastic(_) => {}
                WorkerCommand::Job(brief) => {
                    cx.job_copies.insert(&brief, cx.now);
                    update_queries(cx);
                    // It may replace an earlier job of the same id.
                    self.attempts.drop_ended_jobs(cx);
                    self.attempts.files_moved();
                    if !cx.known_jobs().has_caught_up_with(brief.id, brief.accepted) {
                        self.plans.fetch(cx, &brief, &self.down);
                    }
                }
                WorkerCommand::JobUpdate(update) => {
                    cx.job_copies.update(Arc::unwrap_or_clone(update));
                    self.attempts.files_moved();
                }
                WorkerCommand::JobEnded(ended) => {
                    cx.job_copies.retain(|job| job != ended);
                    self.attempts.drop_ended_jobs(cx);
                }
            }
        }
    }

    fn handle_elastic_command(&mut self, cx: &mut ControlContext, command: ElasticCommand) {
        match command {
            ElasticCommand::Membership(membership) => {
                cx.catalog.set_membership(membership.clone());
                cx.act(ControlAction::Membership(membership));
            }
            ElasticCommand::CrashLogged(incarnation) => self.crashes.forget(incarnation),
            ElasticCommand::Drain => {
                self.is_drained = true;
                self.begin_stop(cx, Duration::MAX);
            }
        }
    }

    /// Handles another worker's word on who leads. A member goes by its log instead.
    pub fn follow(&mut self, cx: &mut ControlContext, cluster: ClusterId, term: u64, leader: Option<Member>) {
        if self.lease.as_mut().is_some_and(|lease| lease.follow(cx, cluster, term, leader)) {
            self.leader_changed();
        }
    }

    /// Records that an elastic worker has asked this member who leads, or has taken it for the leader.
    pub fn record_seeker(&mut self, worker: WorkerId) {
        if !self.has_had_session() && self.seekers.len() < MAX_SEEKERS {
            self.seekers.insert(worker);
        }
    }

    /// Returns how many elastic workers this member must wait for if it becomes the leader. Their number is not logged, so
    /// after a restart it knows only of those that it has heard from, which may have attempts and runs of the open jobs.
    pub fn expected_elastic_workers(&self, cx: &ControlContext) -> u32 {
        let is_busy = cx.catalog.jobs.all_open().next().is_some();
        self.elastic_workers.max(if is_busy { self.seekers.len() as u32 } else { 0 })
    }

    pub fn handle_refusal(&self, cx: &mut ControlContext, incarnation: u64, reason: String) {
        // A late refusal must not end a worker that has been admitted since.
        if incarnation == self.incarnation && self.session_id == SessionId::default() {
            cx.act(ControlAction::JoinRefused(reason));
        }
    }

    pub fn look_up_peers(&mut self, peers: Vec<WorkerId>, is_urgent: bool) {
        self.lookups.extend(peers);
        if is_urgent {
            self.next_heartbeat = Duration::ZERO;
        }
    }

    pub fn attempt_ended(
        &mut self,
        cx: &mut ControlContext,
        job: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    ) {
        self.attempts.ended(cx, &mut self.channel, job, attempt, result);
    }

    pub fn copy_ended(
        &mut self,
        cx: &mut ControlContext,
        job: JobId,
        run: AttemptId,
        output: Option<TaskOutput>,
    ) {
        self.attempts.copy_ended(cx, &mut self.channel, job, run, output);
    }

    pub fn save_ended(&mut self, job: JobId, run: AttemptId, has_succeeded: bool) {
        self.channel.push(WorkerEvent::CopyEnded { job, run, has_succeeded });
    }

    pub fn report_lost_input(&mut self, job: JobId, attempt: AttemptId, error: TaskError) {
        self.attempts.input_lost(job, attempt);
        self.channel.push(WorkerEvent::InputLost { job, attempt, error });
    }

    pub fn run_found(&mut self, job: JobId, accepted: CatalogVersion, output: TaskOutput) {
        self.attempts.run_found(job, accepted, output);
    }

    pub fn fetch_ended(&mut self, cx: &ControlContext, file: FileId, has_succeeded: bool) {
        self.reconciler.fetch_ended(cx, &mut self.channel, file, has_succeeded);
    }

    pub fn verification_ended(&mut self, are_intact: bool) {
        self.reconciler.verifier.driver_task_ended(&mut self.channel, are_intact);
    }

    pub fn report_stall(&mut self, job: JobId, attempt: AttemptId) {
        self.channel.push(WorkerEvent::Stalled(job, attempt));
    }

    pub fn report_checked_runs(&mut self, job: JobId, mut lost: Vec<AttemptId>) {
        lost.truncate(MAX_REPORTED_RUNS);
        self.channel.push(WorkerEvent::RunsChecked { job, lost });
    }

    pub fn report_silent_peers(&mut self, peers: Vec<WorkerId>) {
        self.channel.push(WorkerEvent::SilentPeers(peers));
    }

    pub fn record_probe(&mut self, rate: u64) {
        self.health.probed_rate = Some(rate);
        self.next_heartbeat = Duration::ZERO;
    }

    /// A worker that keeps being paused may miss its next heartbeat, so it reports that at once.
    pub fn record_load(&mut self, load: WorkerLoad) {
        self.health.load = Some(load);
        if load.pauses.busy_percent >= URGENT_PAUSE_PERCENT {
            self.next_heartbeat = Duration::ZERO;
        }
    }

    pub fn recover_crash_note(&mut self, note: &[u8], cause: Option<CrashCause>, in_data_thread: bool) {
        self.crashes.recover(note, cause, in_data_thread);
    }

    pub fn catalog_changed(&mut self, cx: &mut ControlContext, change: &CatalogChange) {
        match change {
            CatalogChange::JobAccepted(_) => {
                self.plans.answer_early_requests(cx);
                update_queries(cx);
            }
            CatalogChange::JobEnded(job) => {
                if cx.catalog.jobs.outcome(*job).is_some_and(|outcome| outcome.is_err()) {
                    self.crashes.job_failed(cx.now);
                }
                self.attempts.drop_ended_jobs(cx);
                update_queries(cx);
            }
            CatalogChange::FileMoved { .. } => self.attempts.files_moved(),
            CatalogChange::Files | CatalogChange::Draining(_) => self.reconciler.mark_dirty(),
            CatalogChange::CrashLogged(_) | CatalogChange::JobsAged => {}
        }
    }

    pub fn catalog_replaced(&mut self, cx: &mut ControlContext) {
        self.attempts.drop_ended_jobs(cx);
        self.attempts.files_moved();
        self.reconciler.mark_dirty();
        update_queries(cx);
    }

    pub fn membership_changed(&mut self) {
        self.reconciler.mark_dirty();
    }

    pub fn leader_changed(&mut self) {
        self.next_heartbeat = Duration::ZERO;
    }

    /// Begins a graceful shutdown. A worker that has never had a session can stop at once.
    pub fn begin_stop(&mut self, cx: &mut ControlContext, grace: Duration) {
        let stop = self.stop.get_or_insert(Stop::new(cx.now));
        stop.shorten(cx.now, grace);
        if self.session_id == SessionId::default() {
            stop.acknowledge();
        }
        self.next_heartbeat = Duration::ZERO;
    }

    /// See [`Heartbeat::votes`].
    pub fn votes(&self) -> bool {
        self.votes
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn handle_shutdown_ack(&mut self, incarnation: u64) {
        self.stop.iter_mut().filter(|_| incarnation == self.incarnation).for_each(Stop::acknowledge);
    }

    pub fn tick(&mut self, cx: &mut ControlContext, elapsed: Duration) {
        if self.stop.as_ref().is_some_and(|stop| stop.is_due(cx.now)) {
            cx.act(if self.is_drained {
                ControlAction::Removed { drained: true, informant: None }
            } else {
                ControlAction::Stop
            });
        }
        self.plans.tick(cx, &self.down);
        if cx.consensus.is_disk_stalled(cx.now) && self.attempts.drop_all_jobs(cx) {
            // A new incarnation tells the leader that this worker has lost its runs.
            (self.incarnation, self.session_id) = (self.incarnation.wrapping_add(1), SessionId::default());
        }
        if !self.is_in_session(cx) {
            // A new leader's sync is short, so ask for a session at every tick.
            self.next_heartbeat = Duration::ZERO;
            return;
        }
        self.reconciler.free_disk = self.resources.free_disk;
        self.reconciler.tick(cx, &mut self.channel, &self.down);
        if self.channel.tick(elapsed) {
            self.next_heartbeat = Duration::ZERO;
        }
    }

    /// Starts the attempts that can start, and sends a heartbeat if one is due or there are new events.
    pub fn flush(&mut self, cx: &mut ControlContext) {
        let starting = self.attempts.start(cx, &mut self.channel, self.reconciler.replica_count());
        self.crashes.update(cx, self.attempts.suspects());
        cx.actions.extend(starting);
        self.reconciler.start_next(cx, &self.down);
        if self.is_in_session(cx) {
            self.reconciler.verifier.advance(cx, &mut self.channel);
        }
        if !self.votes && cx.consensus.is_durable_voter() {
            (self.votes, self.next_heartbeat) = (true, Duration::ZERO);
        }
        if let Some(lease) = &mut self.lease {
            lease.search(cx);
        }
        // A worker with a stalled disk sends no heartbeats, so that its work is reassigned. Nor does one that
        // restarted with other resources, failure domain or build, until its record is updated: its tasks would be sized,
        // and its replicas placed, by the old one.
        let is_eligible = cx.consensus.is_caught_up()
            && !cx.consensus.has_outdated_resources()
            && !cx.consensus.is_disk_stalled(cx.now);
        let Some(leader) = cx.leader.filter(|_| is_eligible || self.lease.is_some()) else { return };
        let in_session = self.is_in_session(cx);
        while cx.now >= self.next_heartbeat || (in_session && self.channel.has_unsent()) {
            let interval = if self.attempts.has_jobs() { self.busy_interval } else { HEARTBEAT_INTERVAL };
            self.next_heartbeat = cx.now + interval;
            if in_session && !self.lookups.is_empty() {
                self.channel.push(WorkerEvent::LookUpPeers(Vec::from_iter(mem::take(&mut self.lookups))));
            }
            let is_busy = self.attempts.has_jobs();
            let batch = if in_session { self.channel.next_batch() } else { Batch::default() };
            let report = Heartbeat {
                session_id: self.session_id,
                incarnation: self.incarnation,
                build: cx.build,
                source_hash: cx.source_hash,
                interval,
                votes: self.votes,
                stopping: self.stop.as_mut().map(|stop| stop.report(cx.now)),
                resources: WorkerResources { surplus_disk: self.reconciler.surplus, ..self.resources },
                health: self.take_health_report(),
                lease_request: self
                    .lease
                    .as_mut()
                    .and_then(|lease| lease.request(cx.uptime, in_session, is_busy)),
                batch,
            };
            cx.send(leader, SessionMessage::Heartbeat(report));
        }
    }

    /// Each measurement is reported once. The slow status is repeated, so that it survives a change of
    /// leader.
    fn take_health_report(&mut self) -> Option<Box<HealthReport>> {
        let report = self.health;
        self.health = HealthReport { slowness: report.slowness, ..HealthReport::default() };
        (report != HealthReport::default()).then(|| Box::new(report))
    }

    pub fn has_had_session(&self) -> bool {
        self.session_id != SessionId::default()
    }

    pub fn is_in_session(&self, cx: &ControlContext) -> bool {
        cx.leader.is_some() && self.session_id.term == cx.term
    }

    fn set_alive(&mut self, cx: &mut ControlContext, worker: WorkerId, alive: bool) {
        let changed =
            worker != cx.me && if alive { self.down.remove(&worker) } else { self.down.insert(worker) };
        if changed {
            self.reconciler.mark_dirty();
            cx.act(ControlAction::Liveness { worker, alive });
        }
    }
}

fn update_queries(cx: &mut ControlContext) {
    let queries = cx.catalog.jobs.all_open().filter(|open| open.job.destination.table.is_none());
    cx.act(ControlAction::UpdateQueries(
        queries.map(|open| open.job.id).chain(cx.job_copies.ids()).collect(),
    ));
}
