//! The leader's session with each worker, and the cluster's single view of which workers are dead.
//!
//! Every member either has a session, is still awaited, or is down. Only this module moves a worker between
//! those states. It broadcasts the changes of one tick in one command.

mod liveness;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_types::{AttemptId, ByteCount, FileId, JobId, Member, WorkerId};

use self::liveness::{DEATH_TIMEOUT, DEATH_TIMEOUT_AFTER_SYNC};
use super::slow::SlowWorkers;
use crate::channel::Channel;
use crate::context::ControlContext;
use crate::message::{
    CommandBatch, Heartbeat, SessionId, SessionMessage, ShutdownUrgency, WorkerCommand, WorkerEvent,
    WorkerResources,
};

/// When a stage begins, every worker is sent a task at once, and each task may list thousands of runs. No
/// more tasks are assigned while this many bytes are unacknowledged.
const MAX_UNACKNOWLEDGED_BYTES: usize = 3 << 20;

#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<WorkerId, Session>,
    /// The members that have not reported yet, each with the time at which it is declared dead.
    awaited: BTreeMap<WorkerId, Duration>,
    /// The awaited members that the previous leader had declared dead. Others see them as dead until they
    /// report.
    presumed_dead: BTreeSet<WorkerId>,
    /// The previous leader, if its silence caused the election.
    predecessor: Option<WorkerId>,
    /// The dead members, each with the time at which it was declared dead.
    down: BTreeMap<WorkerId, Duration>,
    /// The dead members that shut down gracefully, and are expected to return.
    stopped: BTreeSet<WorkerId>,
    /// The dead members that have sent a heartbeat. They are declared alive together at the next tick.
    returning: BTreeMap<WorkerId, u64>,
    /// Whether the driver has reported undelivered messages since the last tick.
    pub has_backlog: bool,
    pub slow: SlowWorkers,
    suspects: BTreeSet<WorkerId>,
    suspicion_cooldown_until: Duration,
    /// The workers to which a batch must be sent.
    due: BTreeSet<WorkerId>,
    sessions_opened: u64,
    replica_checks: u64,
    ready: usize,
    /// The sum of `memory_size` over all sessions.
    memory_size: usize,
}

pub(super) struct Session {
    pub session_id: SessionId,
    incarnation: u64,
    /// The worker's previous incarnation, whose heartbeats may still arrive.
    previous_incarnation: Option<u64>,
    channel: Channel<WorkerCommand>,
    /// The memory that the unacknowledged commands take.
    memory_size: usize,
    last_heartbeat_at: Duration,
    phase: Phase,
    /// The latest replica check that the worker has answered, or that began before this session.
    pub last_replica_check: u64,
    pub votes: bool,
    stop: Option<ShutdownUrgency>,
    pub resources: WorkerResources,
    /// The attempts that were started in this session and have not ended.
    pub attempts: BTreeSet<(JobId, AttemptId)>,
    /// The cancelled attempts from an earlier session that still occupy slots.
    pub stopping: BTreeSet<(JobId, AttemptId)>,
    /// The files that the worker should hold and cannot fetch, sorted by id.
    missing: Vec<FileId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// The worker's heartbeats arrive, but it has not yet shown that it receives commands.
    Opening,
    /// The worker is reporting the output that it holds.
    Syncing,
    Ready,
}

pub(super) enum HeartbeatOutcome {
    Nothing,
    /// The worker has restarted. This is the session of its previous process.
    Restarted(Box<Session>),
    Events {
        is_first: bool,
        events: Vec<WorkerEvent>,
    },
}

impl Session {
    pub fn is_up(&self) -> bool {
        self.phase > Phase::Opening
    }

    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Ready
    }

    /// Whether the worker is ready and not stopping, so that it may be given new replicas.
    pub fn is_active(&self) -> bool {
        self.is_ready() && self.stop.is_none()
    }

    pub fn is_missing(&self, file: FileId) -> bool {
        self.missing.binary_search(&file).is_ok()
    }
}

impl Sessions {
    pub fn new(cx: &ControlContext, sync_deadline: Duration, down: &BTreeSet<WorkerId>) -> Self {
        let awaited =
            cx.catalog.members.iter().map(|member| (member.id, sync_deadline + DEATH_TIMEOUT_AFTER_SYNC));
        let presumed_dead = down.iter().copied().filter(|&id| cx.catalog.members.get(id).is_some()).collect();
        Self {
            awaited: awaited.collect(),
            presumed_dead,
            predecessor: cx.consensus.silent_predecessor(),
            ..Self::default()
        }
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Session> {
        self.sessions.get(&worker)
    }

    pub fn get_mut(&mut self, worker: WorkerId) -> Option<&mut Session> {
        self.sessions.get_mut(&worker)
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
        !self.down.contains_key(&holder) && self.get(holder).is_none_or(|session| !session.is_missing(file))
    }

    /// Whether some member has neither been heard from nor declared dead.
    pub fn awaits_anyone(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn has_room_for_tasks(&self) -> bool {
        self.memory_size < MAX_UNACKNOWLEDGED_BYTES
    }

    /// Whether every member has finished its sync, apart from those that are probably dead.
    pub fn are_all_ready(&self) -> bool {
        let is_probably_dead =
            |&worker| self.presumed_dead.contains(&worker) || self.predecessor == Some(worker);
        self.ready == self.sessions.len() && self.awaited.keys().all(is_probably_dead)
    }

    pub fn free_disk(&self, cx: &ControlContext) -> ByteCount {
        let disk = |member: &Member| Some(self.get(member.id).filter(|session| session.is_up())?.resources);
        let disks = cx.catalog.members.active().filter_map(|member| {
            let host = member.address.rsplit_once(':').map_or(&*member.address, |(host, _)| host);
            disk(member).map(|resources| ((host, resources.device), resources.free_disk.0))
        });
        ByteCount(disks.collect::<BTreeMap<_, _>>().into_values().fold(0, u64::saturating_add))
    }

    pub fn send(&mut self, worker: WorkerId, command: WorkerCommand) {
        if let Some(session) = self.sessions.get_mut(&worker) {
            let memory_size = command.memory_size();
            (session.memory_size, self.memory_size) =
                (session.memory_size + memory_size, self.memory_size + memory_size);
            session.channel.push(command);
            self.due.insert(worker);
        }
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
            (session.phase, session.stopping) = (Phase::Ready, stopping.into_iter().collect());
            self.ready += 1;
        }
    }

    pub fn set_missing(&mut self, worker: WorkerId, files: Vec<FileId>) {
        if let Some(session) = self.sessions.get_mut(&worker) {
            session.missing = files;
        }
    }

    pub fn handle_heartbeat(
        &mut self,
        cx: &mut ControlContext,
        worker: WorkerId,
        report: Heartbeat,
    ) -> HeartbeatOutcome {
        let Some(session) = self.sessions.get_mut(&worker) else {
            if self.awaited.remove(&worker).is_some() {
                if self.presumed_dead.contains(&worker) {
                    self.declare(cx, [(worker, true)].into());
                }
                self.open(cx, worker, report.incarnation, None);
            } else if report.stopping.is_some() {
                cx.send(worker, SessionMessage::ShutdownAck { incarnation: report.incarnation });
            } else if self.down.contains_key(&worker) {
                self.returning.insert(worker, report.incarnation);
            }
            return HeartbeatOutcome::Nothing;
        };
        if session.incarnation != report.incarnation {
            if session.previous_incarnation == Some(report.incarnation) && session.is_up() {
                return HeartbeatOutcome::Nothing;
            }
            tracing::warn!(%worker, "restarted");
            let previous_incarnation = Some(session.incarnation);
            let ended = self.close(worker);
            self.open(cx, worker, report.incarnation, previous_incarnation);
            return ended
                .map_or(HeartbeatOutcome::Nothing, |session| HeartbeatOutcome::Restarted(Box::new(session)));
        }
        (session.last_heartbeat_at, session.votes, session.resources) =
            (cx.uptime, report.votes, report.resources);
        session.stop = session.stop.max(report.stopping);
        if report.session_id != session.session_id {
            return HeartbeatOutcome::Nothing;
        }
        let is_first = session.phase == Phase::Opening;
        session.phase = session.phase.max(Phase::Syncing);
        let events = session.channel.receive(report.batch);
        let left = session.channel.unacknowledged().map(WorkerCommand::memory_size).sum();
        self.memory_size -= mem::replace(&mut session.memory_size, left) - left;
        // A syncing worker is acknowledged at once, because it cannot send more than one window until then.
        if session.channel.has_unsent() || (!session.is_ready() && !events.is_empty()) {
            self.due.insert(worker);
        }
        HeartbeatOutcome::Events { is_first, events }
    }

    /// Applies a membership change, and returns the sessions of the workers that have left.
    pub fn sync_membership(&mut self, cx: &ControlContext) -> Vec<(WorkerId, Session)> {
        let members = &cx.catalog.members;
        self.awaited.retain(|&worker, _| members.get(worker).is_some());
        self.down.retain(|&worker, _| members.get(worker).is_some());
        self.stopped.retain(|&worker| members.get(worker).is_some());
        self.presumed_dead.retain(|&worker| members.get(worker).is_some());
        self.returning.retain(|&worker, _| members.get(worker).is_some());
        for id in members.iter().map(|member| member.id) {
            if !self.sessions.contains_key(&id) && !self.down.contains_key(&id) {
                self.awaited.entry(id).or_insert(cx.uptime + DEATH_TIMEOUT);
            }
        }
        let left: Vec<_> = self.sessions.keys().copied().filter(|&id| members.get(id).is_none()).collect();
        left.into_iter().filter_map(|worker| Some((worker, self.close(worker)?))).collect()
    }

    pub fn flush(&mut self, cx: &mut ControlContext) {
        while let Some(worker) = self.due.pop_first() {
            let Some(session) = self.sessions.get_mut(&worker) else { continue };
            let commands = CommandBatch {
                session_id: session.session_id,
                incarnation: session.incarnation,
                batch: session.channel.next_batch(),
            };
            cx.send(worker, SessionMessage::CommandBatch(commands));
            if session.channel.has_unsent() {
                self.due.insert(worker);
            }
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
        let session = Session {
            session_id: SessionId { term: cx.term, serial: self.sessions_opened },
            incarnation,
            previous_incarnation,
            channel: Channel::new(),
            memory_size: 0,
            last_heartbeat_at: cx.uptime,
            phase: Phase::Opening,
            last_replica_check: self.replica_checks,
            votes: false,
            stop: None,
            resources: WorkerResources::default(),
            attempts: BTreeSet::new(),
            stopping: BTreeSet::new(),
            missing: Vec::new(),
        };
        self.sessions.insert(worker, session);
        self.send(
            worker,
            WorkerCommand::Open { down: self.down.keys().chain(&self.presumed_dead).copied().collect() },
        );
    }

    fn close(&mut self, worker: WorkerId) -> Option<Session> {
        let session = self.sessions.remove(&worker)?;
        self.ready -= usize::from(session.is_ready());
        self.memory_size -= session.memory_size;
        self.suspects.remove(&worker);
        self.slow.end_session(worker);
        Some(session)
    }
}
