//! The event loop. It delivers events to the workers' processes in the order of virtual time, and carries out
//! their actions on the machines and the network.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_consensus::{Consensus, ConsensusConfig, LogWrite, PersistentState};
use tidewater_control::protocol::ClientReply;
use tidewater_control::{
    CallId, ControlAction, ControlEvent, ControlMessage, ControlPlane, ReplayedCatalog, WorkerResources,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, FileId, JobId, Member, WorkerId};

use crate::checks::Checker;
use crate::event::{Call, Operation, Pid, SimEvent, SimTaskId};
use crate::fault_state::{FaultState, Silence};
use crate::history::{FileRecord, History};
use crate::machine::{Disk, Machines, Process, StoredReplica, Undo};
use crate::marker::{Marker, SlotUpdate};
use crate::network::{MAX_DELAY_MS, Network, forge_acknowledgement};
use crate::recorder::Recorder;
use crate::workload::Content;
use crate::{FaultProfile, InjectedBug, Invariant, Scenario};

/// How long the kernel may leave unsynced data in memory.
const WRITE_BACK: Duration = Duration::from_secs(30);

pub enum Reachability {
    Open(usize),
    Silent,
    Refused,
}

pub struct World {
    pub scenario: Scenario,
    pub now: Duration,
    pub random: SmallRng,
    pub machines: Machines,
    pub spill_store: crate::spill_store::SpillStore,
    /// The machine of every worker id that was ever assigned.
    pub machine_of: BTreeMap<WorkerId, usize>,
    pub network: Network,
    pub faults: FaultState,
    pub history: History,
    /// The calls that clients still wait on, with any reply that has come.
    pub calls: BTreeMap<Call, Option<ClientReply>>,
    pub busy_clients: usize,
    pub jobs_have_ended: bool,
    /// One for each stage beyond those of the longest chain, and for each elastic worker that nothing replaced.
    pub deadline_extensions: u32,
    /// The operations that processes have requested, and that the executor has yet to start.
    pub operations: Vec<(Pid, Operation)>,
    /// The task that is being polled, and its process.
    pub running: (SimTaskId, Option<Pid>),
    pub recorder: Recorder,
    queue: BTreeMap<(Duration, u64), SimEvent>,
    serial: u64,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(!scenario.seed),
            spill_store: Default::default(),
            machines: Machines::default(),
            machine_of: BTreeMap::new(),
            network: Network::default(),
            faults: FaultState::default(),
            history: History::default(),
            calls: BTreeMap::new(),
            busy_clients: 0,
            jobs_have_ended: false,
            deadline_extensions: 0,
            operations: Vec::new(),
            running: Default::default(),
            recorder: Recorder::new(scenario.trace),
            queue: BTreeMap::new(),
            serial: 0,
        }
    }

    pub fn schedule(&mut self, after: Duration, sim_event: SimEvent) {
        let serial = self.next_serial();
        self.queue.insert((self.now + after, serial), sim_event);
    }

    /// Removes the next event from the queue, and advances the clock to it.
    fn next_event(&mut self) -> SimEvent {
        let ((now, _), event) = self.queue.pop_first().expect("the driver always has a pending timer");
        self.now = now;
        self.recorder.advance_to(now);
        if self.faults.active > 0 {
            self.faults.last_active = Some(now);
        }
        event
    }

    fn send(&mut self, from: usize, to: usize, message: &ControlMessage) {
        let frame = Bytes::from(
            message.encode(FormatVersion::NEWEST).expect("the newest version holds any message").concat(),
        );
        self.recorder.fingerprint(&frame);
        if !self.network.is_cut(from, to) {
            self.transmit(from + to, || SimEvent::Frame { to, frame: frame.clone() });
        } else if self.has_bug(InjectedBug::StaleLeaderCommits)
            && let Some(frame) = forge_acknowledgement(&frame, to)
        {
            self.schedule(Duration::from_millis(1), SimEvent::Frame { to: from, frame });
        }
    }

    /// Schedules an arrival once, twice or not at all. Returns the number of arrivals.
    pub fn transmit(&mut self, path: usize, arrival: impl Fn() -> SimEvent) -> usize {
        let fault_rate = self.network.fault_rate;
        let count = usize::from(!self.chance(fault_rate)) + usize::from(self.chance(fault_rate));
        for _ in 0..count {
            let usual = Duration::from_micros(100 + path as u64 * 317 % 1500);
            let longest = if self.chance(0.5) { MAX_DELAY_MS } else { 100 };
            let delay = if self.chance(fault_rate) { self.millis(1..longest) } else { usual };
            self.schedule(delay, arrival());
        }
        count
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.random.random_range(range.start * 1000..range.end * 1000))
    }

    pub fn has_bug(&self, bug: InjectedBug) -> bool {
        self.scenario.bug == Some(bug)
    }

    pub fn checker(&mut self) -> Checker<'_> {
        Checker {
            may_have_lost_majority: self.may_have_lost_majority(),
            now: self.now,
            machines: &self.machines,
            history: &mut self.history,
            recorder: &mut self.recorder,
        }
    }

    pub fn new_file(&mut self, owner: JobId, content: Content, range: Option<u32>) -> FileId {
        let id = FileId(self.random.random());
        self.history.files.insert(
            id,
            FileRecord { owner, content, range, losses: 0, fewest_left: usize::MAX, lost_at: Vec::new() },
        );
        id
    }

    /// Returns what happens when a machine, or a client if `from` is `None`, requests data from a worker.
    pub fn reachability(&self, from: Option<usize>, worker: WorkerId) -> Reachability {
        let Some(&to) = self.machine_of.get(&worker) else { return Reachability::Refused };
        let machine = &self.machines[to];
        let is_cut = from.is_some_and(|from| self.network.is_cut(from, to) || self.network.is_cut(to, from));
        match &machine.process {
            _ if is_cut || machine.is_off => Reachability::Silent,
            Some(process) if process.paused.is_some() => Reachability::Silent,
            Some(process) if process.control.id() != Some(worker) => Reachability::Refused,
            Some(_) if machine.hung > 0 => Reachability::Silent,
            Some(_) => Reachability::Open(to),
            None => Reachability::Refused,
        }
    }

    /// Advances to the next event. Returns the task that it wakes, if any, and whether that task's process is
    /// gone.
    pub fn step(&mut self) -> Option<(SimTaskId, bool)> {
        let sim_event = self.next_event();
        let place = match sim_event {
            SimEvent::Wake(_, Some(pid)) | SimEvent::Timeout(pid) => Some(pid.at),
            SimEvent::Frame { to, .. } | SimEvent::Request { to, .. } => Some(to),
            SimEvent::Wake(_, None) | SimEvent::Reply { .. } => None,
        };
        if let Some(backlog) = place.and_then(|at| self.machines[at].process.as_mut()?.paused.as_mut()) {
            backlog.push(sim_event);
            return None;
        }
        match sim_event {
            SimEvent::Wake(id, owner) => {
                self.running = (id, owner);
                return Some((id, owner.is_some_and(|pid| self.machines.pid(pid.at) != Some(pid))));
            }
            SimEvent::Timeout(pid) => self.fire_timer(pid),
            SimEvent::Frame { to, frame } => {
                self.deliver(
                    to,
                    ControlEvent::Message(ControlMessage::decode(frame).expect("frames are never damaged")),
                );
            }
            SimEvent::Request { to, call, request } => {
                let call_id = CallId(self.next_serial());
                self.machines[to].process.as_mut()?.call_ids.insert(call_id, (call, self.now));
                self.deliver(to, ControlEvent::Request { call_id, request: *request });
            }
            SimEvent::Reply { call, reply } => {
                self.calls.get_mut(&call)?.get_or_insert(*reply);
                self.schedule(Duration::ZERO, SimEvent::Wake(call.0, None));
            }
        }
        None
    }

    /// Adds a machine, and returns its address.
    pub fn add_machine(&mut self) -> usize {
        let at = self.machines.len();
        // The memory of the smallest member limits the fleet.
        let (memory, cores) =
            if self.chance(0.25) || self.scenario.elastic > 2100 { (512, 3) } else { (64, 1) };
        let memory = if self.scenario.has_large_workers { 512 * u64::from(cores) } else { memory };
        let failure_domain = self.scenario.racks.map_or(at, |racks| at % racks).to_string();
        self.machines.add(Member {
            id: WorkerId(0),
            address: at.to_string(),
            failure_domain,
            memory: ByteCount::mib(memory),
            cores,
        });
        at
    }

    /// Starts a process, unless one is running or the machine is gone.
    pub fn start(&mut self, at: usize) {
        self.start_with_seed(at, None);
    }

    /// `seed` is the address that a removed worker passes to the process that replaces it.
    fn start_with_seed(&mut self, at: usize, seed: Option<String>) {
        if self.machines[at].process.is_some() || self.machines[at].is_gone {
            return;
        }
        self.recorder.trace(format_args!("machine {at} starts"));
        let pid = Pid { at, incarnation: self.random.random() };
        // A founder always has the same peers. A later machine lists all the members before it.
        let is_elastic = self.machines[at].member.id.is_elastic();
        let listed = if is_elastic { self.machines.len() } else { at.max(self.scenario.workers) };
        let peers = (0..listed).filter(|&peer| !self.machines[peer].member.id.is_elastic());
        let peers = peers.map(|peer| peer.to_string()).chain(seed).collect();
        let mut config = ConsensusConfig::new(self.machines[at].member.clone(), peers, pid.incarnation);
        if self.scenario.has_format_14 {
            config.build.formats.newest = FormatVersion::V14;
        }
        config.replaces_lost_disk = !self.scenario.has_wary_operator
            || self.machines[at].is_disk_declared_lost
            || self.has_bug(InjectedBug::EmptyFolderVouches);
        config.trust_disk = self.has_bug(InjectedBug::OldDiskVotes);
        let last_write = self.machines[at].disk.log.as_ref().map(PersistentState::last_write);
        config.is_log_current =
            last_write.is_some_and(|write| self.machines[at].marker.confirm(write, self.scenario.bug));
        if let Some(InjectedBug::ClaimUnchecked(check)) = self.scenario.bug {
            config.omitted_check = Some(check);
        }
        config.snapshot_threshold = ByteCount::kib([1, 8, 512][self.random.random_range(0..3)]);
        let crash_note = self.recover_crash_note(at);
        let machine = &mut self.machines[at];
        let mut control = match is_elastic {
            true => ControlPlane::elastic(config, Duration::ZERO),
            false => ControlPlane::new(config, machine.disk.log.clone(), Duration::ZERO),
        };
        for (&file, replica) in &machine.disk.files {
            control.handle(Duration::ZERO, ControlEvent::FileStored { file, owner: replica.owner });
        }
        let runs = std::mem::take(&mut machine.left_runs);
        for (&(job, attempt), run) in &runs {
            self.recorder
                .count("runs kept through a restart", format_args!("{job} {attempt} on machine {at}"));
            let accepted = machine.accepted[&(job, attempt)];
            control
                .handle(Duration::ZERO, ControlEvent::RunFound { job, accepted, output: run.output.clone() });
        }
        crash_note.into_iter().for_each(|found| control.handle(Duration::ZERO, found));
        machine.is_off = false;
        machine.process = Some(Process {
            control,
            pid,
            started: self.now,
            timer: Duration::MAX,
            paused: None,
            call_ids: BTreeMap::new(),
            writing: None,
            attempts: BTreeMap::new(),
            extras: BTreeSet::new(),
            activities: BTreeMap::new(),
            runs,
            transient_files: BTreeMap::new(),
            dead: BTreeSet::new(),
            membership: None,
            elastic_peers: Default::default(),
            relocated: BTreeMap::new(),
            redirects: BTreeMap::new(),
        });
        self.operations.push((pid, Operation::Scrub));
        if self.scenario.slow_resources.is_some() {
            self.operations.push((pid, Operation::MeasureLoad));
        }
        self.report_resources(at);
    }

    /// A write that was under way may or may not have reached the disk.
    pub fn kill(&mut self, at: usize) {
        self.resume(at);
        let Some(process) = self.machines[at].process.take() else { return };
        self.machines[at].transfer_time = self.scenario.transfer_time_after_restart;
        if self.scenario.keeps_runs_through_restarts && !self.machines[at].member.id.is_elastic() {
            // The others were in its memory.
            self.machines[at].left_runs =
                process.runs.into_iter().filter(|((_, run), _)| run.serial % 5 != 0).collect();
        }
        let Some(write) = process.writing else { return };
        let has_reached_log = self.chance(0.5);
        let update =
            [SlotUpdate::NotStarted, SlotUpdate::Torn, SlotUpdate::Complete][self.random.random_range(0..3)];
        self.machines[at].marker.record_interrupted_write(write.id(), has_reached_log, update);
        if update == SlotUpdate::Torn {
            self.recorder.count("restart markers torn", at);
        }
        if has_reached_log {
            self.write_log(at, write);
        }
    }

    pub fn cut_power(&mut self, at: usize) {
        self.kill(at);
        let machine = &mut self.machines[at];
        machine.is_off = true;
        machine.marker = Marker::default();
        machine.crash = None;
        machine.left_runs.clear();
        for (_, undo) in machine.unsynced.drain(..).rev().take_while(|(until, _)| self.now < *until) {
            match undo {
                Undo::Log(log) => machine.disk.log = log,
                Undo::File(id, Some(replica)) => _ = machine.disk.files.entry(id).or_insert(replica),
                Undo::File(id, None) => _ = machine.disk.files.remove(&id),
            }
        }
    }

    /// The machine must have no process.
    pub fn swap_disk(&mut self, at: usize, disk: Disk) {
        self.machines[at].unsynced.clear();
        let old = std::mem::replace(&mut self.machines[at].disk, disk);
        for (id, _) in old.files.into_iter().filter(|(_, replica)| replica.is_intact) {
            if !self.machines.has_intact_replica(at, id) {
                self.checker().record_replica_loss(id);
            }
        }
    }

    pub fn resume(&mut self, at: usize) {
        let backlog = self.machines[at].process.as_mut().and_then(|process| process.paused.take());
        backlog.into_iter().flatten().for_each(|sim_event| self.schedule(Duration::ZERO, sim_event));
    }

    pub fn write_log(&mut self, at: usize, write: LogWrite) {
        let is_synced = !self.has_bug(InjectedBug::LogNotSynced);
        let machine = &mut self.machines[at];
        if !is_synced && machine.disk.log.is_some() {
            machine.unsynced.push((self.now + WRITE_BACK / 6, Undo::Log(machine.disk.log.clone())));
        }
        machine.disk.log = Some(PersistentState::after(machine.disk.log.take(), write));
    }

    pub fn store_file(&mut self, at: usize, file: FileId, owner: JobId) {
        if self.machines[at].member.id.is_elastic() {
            self.recorder.violate(Invariant::Saved, format!("machine {at} is elastic, and was given {file}"));
        }
        if self.has_bug(InjectedBug::ReplicaNotSynced) {
            self.machines[at].unsynced.push((self.now + WRITE_BACK, Undo::File(file, None)));
        }
        self.machines[at].disk.files.insert(file, StoredReplica { owner, is_intact: true });
        self.deliver(at, ControlEvent::FileStored { file, owner });
    }

    /// Deletions are not synced, so a power cut brings the file back.
    pub fn delete_file(&mut self, at: usize, file: FileId) {
        let machine = &mut self.machines[at];
        if let Some(replica) = machine.disk.files.remove(&file) {
            machine.unsynced.push((self.now + WRITE_BACK, Undo::File(file, Some(replica))));
            if machine.disk.files.is_empty() {
                // The store fsyncs its folder when that becomes empty.
                machine.unsynced.retain(|(_, undo)| !matches!(undo, Undo::File(..)));
            }
            if replica.is_intact {
                self.checker().record_deletion(file);
            }
        }
        self.deliver(at, ControlEvent::FileDeleted(file));
    }

    pub fn report_resources(&mut self, at: usize) {
        let usual = if self.scenario.has_tight_disk && at == 0 { 30 } else { 10_000 };
        let free_disk = ByteCount::mib(if self.machines[at].full > 0 { 0 } else { usual });
        self.deliver(
            at,
            ControlEvent::Resources(WorkerResources {
                device: at as u64,
                free_disk,
                peak_rss: ByteCount::mib(40),
                store: self.spill_store.current_use(self.scenario.spill_store),
                ..WorkerResources::default()
            }),
        );
    }

    fn fire_timer(&mut self, pid: Pid) {
        let now = self.now;
        if self.machines.pid(pid.at) == Some(pid) && self.machines.process(pid).timer <= now {
            self.machines.process(pid).timer = Duration::MAX;
            self.deliver(pid.at, ControlEvent::Timeout);
        }
    }

    /// Delivers an event to a running process, and carries out all the actions that follow.
    pub fn deliver(&mut self, at: usize, event: ControlEvent) {
        let now = self.now;
        let Some(process) = &mut self.machines[at].process else { return };
        let leadership = |it: &Consensus| (it.term(), it.leader());
        let pid = process.pid;
        let before = leadership(process.control.consensus());
        process.control.handle(now - process.started, event);
        while let Some(action) = self.machines.process(pid).control.poll_action() {
            if let ControlAction::Removed { drained, informant } = action {
                return self.retire(at, drained, informant);
            } else if let ControlAction::Stop = action {
                self.recorder.count("workers stopped", at);
                return self.kill(at);
            }
            let is_refused = matches!(action, ControlAction::JoinRefused(_));
            self.perform(pid, action);
            if is_refused {
                return self.kill(at);
            }
        }
        let process = self.machines.process(pid);
        process.control.assert_invariants();
        let id = process.control.consensus().id();
        let after = leadership(process.control.consensus());
        // A timer that is always due must not stop the clock.
        let due = (process.started + process.control.poll_timeout()).max(now + Duration::from_micros(100));
        if due < process.timer {
            process.timer = due;
            self.schedule(due - now, SimEvent::Timeout(pid));
        }
        self.check_voting_eligibility(at);
        if after != before && after.1.is_some() && after.1 == id {
            self.recorder.count("elections", format_args!("machine {at} leads term {}", after.0));
        }
    }

    fn perform(&mut self, pid: Pid, action: ControlAction) {
        let keeps_runs = self.has_bug(InjectedBug::RunsKept);
        let process = self.machines.process(pid);
        match action {
            ControlAction::Send { to, message } => {
                self.send(pid.at, to.parse().expect("an address"), &message)
            }
            ControlAction::WriteLog(write) => {
                assert!(process.writing.replace(write).is_none(), "one write at a time");
                self.operations.push((pid, Operation::WriteLog));
            }
            // The request that founds the cluster has no client.
            ControlAction::Reply { reply: ClientReply::Affiliation(_), .. } => {}
            ControlAction::Reply { call_id, reply } => {
                let (call, _) = process.call_ids.remove(&call_id).expect("one reply to a request");
                self.transmit(pid.at, || SimEvent::Reply { call, reply: Box::new(reply.clone()) });
            }
            ControlAction::StartAttempt { plan, task, accepted, is_extra, .. } => {
                let cancel = Rc::<Cell<bool>>::default();
                let is_new = process.attempts.insert((task.job, task.attempt), cancel.clone()).is_none();
                process.extras.extend(is_extra.then_some((task.job, task.attempt)));
                let extras = process.extras.len();
                let count = process.attempts.len() - extras;
                let Member { memory, cores, .. } = self.machines[pid.at].member;
                let budget = tidewater_memory::WorkerBudget::new(memory, cores);
                if is_extra {
                    self.recorder.count("attempts in extra slots", task.attempt);
                }
                if !is_new
                    || count > budget.slots as usize
                    || extras > tidewater_control::ExtraSlots::of(&budget).count as usize
                {
                    self.recorder.violate(
                        Invariant::AtMostOnce,
                        format!("machine {} was given too many attempts", pid.at),
                    );
                }
                if let Some(write) = self.history.writes.get_mut(&task.job) {
                    write.record_plan(&plan);
                }
                self.machines[pid.at].accepted.insert((task.job, task.attempt), accepted);
                self.operations.push((pid, Operation::Attempt { plan, task: task.into(), cancel }));
            }
            ControlAction::CancelAttempt { job, attempt } => {
                _ = process.attempts.get(&(job, attempt)).map(|it| it.set(true))
            }
            ControlAction::Redirect { job, attempt, redirect } => {
                process.redirects.entry((job, attempt)).or_default().push(redirect)
            }
            ControlAction::CopyRun { job, accepted, run, holder } => {
                self.machines[pid.at].accepted.insert((job, run), accepted);
                self.operations.push((pid, Operation::CopyRun(job, run, holder)))
            }
            ControlAction::SaveRun(run) => self.operations.push((pid, Operation::SaveRun(run))),
            ControlAction::OpenRun(saved) => {
                self.machines[pid.at].accepted.insert((saved.job, saved.run), saved.accepted);
                self.operations.push((pid, Operation::OpenRun(saved)))
            }
            ControlAction::SweepStore { version, open } => self.spill_store.sweep(version, &open),
            ControlAction::DropRun { job, attempt } => _ = process.runs.remove(&(job, attempt)),
            ControlAction::DropJob(job) => {
                process.runs.retain(|(of, _), _| *of != job || keeps_runs);
                process.transient_files.retain(|_, of| *of != job);
            }
            ControlAction::FetchReplica(file) => self.operations.push((pid, Operation::Fetch(file))),
            ControlAction::CheckRuns { job, runs } => {
                self.operations.push((pid, Operation::CheckRuns(job, runs)))
            }
            ControlAction::VerifyReplica { file, .. } => {
                self.operations.push((pid, Operation::VerifyReplica(file)))
            }
            ControlAction::RebuildReplica(file) => self.operations.push((pid, Operation::Rebuild(file))),
            ControlAction::Probe(probe) => self.operations.push((pid, Operation::Probe(probe))),
            ControlAction::CheckLinks(peers) => self.operations.push((pid, Operation::CheckLinks(peers))),
            ControlAction::DeleteFiles(files) => {
                let owner = files.first().map(|file| self.history.files[file].owner);
                if process.attempts.keys().any(|&(job, _)| Some(job) == owner) {
                    self.recorder.count("files discarded during their jobs", files[0]);
                }
                self.operations.push((pid, Operation::Delete(files)))
            }
            ControlAction::SaveCrashNote(count) => self.machines[pid.at].disk.crash_note = count,
            ControlAction::AnnounceSuccessor { .. } => {}
            ControlAction::UpdateFileLocations(holders) => process.relocated = holders,
            ControlAction::UpdateQueries(_) => {}
            ControlAction::Liveness { worker, alive: true } => _ = process.dead.remove(&worker),
            ControlAction::Liveness { worker, alive: false } => {
                process.dead.insert(worker);
                self.check_death(worker);
            }
            ControlAction::Joined { id, .. } => {
                self.recorder.trace(format_args!("machine {} is {id}", pid.at));
                if self.machine_of.insert(id, pid.at).is_some_and(|earlier| earlier != pid.at) {
                    self.recorder.violate(Invariant::AtMostOnce, format!("{id} was given to two machines"));
                }
            }
            ControlAction::Diverged => unreachable!("no backup is of a cluster of one that has grown since"),
            ControlAction::Unsupported(_) => unreachable!("every build supports the cluster version"),
            ControlAction::JoinRefused(reason) => {
                let is_one_too_many =
                    self.scenario.elastic > 2048 && self.machines[pid.at].member.id.is_elastic();
                assert!(is_one_too_many, "a join was refused: {reason}");
                self.recorder.count("joins refused", reason);
                self.machines[pid.at].is_gone = true;
            }
            ControlAction::PeersFound(peers) => process.elastic_peers.record(&peers, self.now),
            ControlAction::Membership(membership) => process.membership = Some(membership),
            ControlAction::Stop | ControlAction::Removed { .. } => {}
        }
    }

    /// Handles a worker's removal. A drained machine is taken away with its data, and any other machine
    /// rejoins.
    fn retire(&mut self, at: usize, drained: bool, informant: Option<String>) {
        self.recorder.count(if drained { "workers drained" } else { "workers removed" }, at);
        // The drain of a worker that is down ends once the cluster has no table, and nobody can empty its folder.
        let id = self.machines[at].process.as_ref().and_then(|it| it.control.consensus().id());
        let leader = self.machines.leader().and_then(|(leader, _)| self.machines[leader].process.as_ref());
        let was_down = leader.zip(id).is_some_and(|(leader, id)| leader.dead.contains(&id));
        self.kill(at);
        let mut files = self.machines[at].disk.files.keys().copied();
        let leaked = drained.then(|| files.find(|&file| !was_down || self.is_in_table(file))).flatten();
        let machine = &mut self.machines[at];
        machine.disk.log = None;
        machine.unsynced.clear();
        if drained {
            machine.is_gone = true;
            if let Some(file) = leaked {
                self.recorder
                    .violate(Invariant::NoLeaks, format!("machine {at} was drained, and left with {file}"));
            }
        }
        self.start_with_seed(at, informant);
    }

    /// Whether the most up-to-date log on any disk lists this file.
    pub fn is_in_table(&self, file: FileId) -> bool {
        let logs = self.machines.iter().filter_map(|machine| machine.disk.log.as_ref());
        let newest = logs.max_by_key(|log| log.last_term_and_index());
        newest.is_some_and(|log| ReplayedCatalog::new(log, u64::MAX).files().any(|listed| listed == file))
    }

    /// Whether a majority may have been unavailable, in which case a refusal or a failure is allowed.
    pub fn may_have_lost_majority(&self) -> bool {
        self.scenario.profile == FaultProfile::MajorityFaults && !self.faults.are_over
    }

    /// Whether a fault may have kept this worker from answering the machine of a `leader` since `time`.
    pub fn was_silenced_since(&self, worker: WorkerId, leader: Option<usize>, time: Duration) -> bool {
        let at = self.machine_of[&worker];
        self.scenario.poison.is_some()
            || self.faults.silences.iter().any(|Silence { silenced, towards, ended }| {
                let is_felt =
                    towards.as_ref().zip(leader).is_none_or(|(deaf, leader)| deaf.contains(&leader));
                is_felt && silenced.contains(&at) && ended.is_none_or(|ended| ended > time)
            })
    }

    /// If the only faults are permanent losses, no other worker may be declared dead.
    fn check_death(&mut self, worker: WorkerId) {
        let is_clear = matches!(self.scenario.profile, FaultProfile::NoFaults | FaultProfile::BadNight);
        if is_clear && self.scenario.poison.is_none() && !self.machines[self.machine_of[&worker]].is_gone {
            self.recorder.violate(Invariant::Ends, format!("{worker} is healthy, and was declared dead"));
        }
    }

    /// Returns the crash note that the previous process left, as an event for the new one.
    fn recover_crash_note(&mut self, at: usize) -> Option<ControlEvent> {
        let machine = &mut self.machines[at];
        let crash = machine.crash.take();
        let cause = crash.map(|it| it.0);
        let in_data_thread = crash.is_some_and(|it| it.1);
        Some(ControlEvent::CrashNoteFound { note: machine.disk.crash_note.take()?, cause, in_data_thread })
    }

    /// Returns whether the replica is intact. Its holder learns of corruption only through such a read.
    pub fn read_replica(&mut self, at: usize, file: FileId) -> bool {
        if self.machines[at].process.as_ref().is_some_and(|it| it.transient_files.contains_key(&file)) {
            return true;
        }
        let is_intact = self.machines.has_intact_replica(at, file);
        if !is_intact && self.machines[at].disk.files.contains_key(&file) {
            self.deliver(at, ControlEvent::FileDamaged(file));
        }
        is_intact
    }

    /// Checks that a worker with an old disk has not resumed its epoch. It is called whenever a process has
    /// acted.
    fn check_voting_eligibility(&mut self, at: usize) {
        let Some(consensus) =
            self.machines.consensus(at).filter(|it| it.id().is_some() && !it.is_recovering())
        else {
            return;
        };
        let has_resumed = consensus.has_resumed();
        let machine = &mut self.machines[at];
        machine.may_have_voted = true;
        if std::mem::take(&mut machine.is_disk_old) && has_resumed {
            self.recorder.violate(
                Invariant::Saved,
                format!("machine {at} has an old disk, and may vote as if it had not"),
            );
        }
    }
}
