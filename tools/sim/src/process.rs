//! The life of a worker's process: starting and killing it, delivering its events, and carrying out its actions.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use tidewater_consensus::{Consensus, ConsensusConfig, LogWrite, PersistentState};
use tidewater_control::{CallId, ControlAction, ControlEvent, ControlMessage, ControlPlane, WorkerResources};
use tidewater_types::{ByteCount, FileId, JobId, Member, WorkerId};

use crate::event::{Operation, Pid, SimEvent, SimTaskId};
use crate::machine::{Disk, Machine, Process, StoredReplica, Undo};
use crate::marker::{Marker, SlotUpdate};
use crate::world::World;
use crate::{InjectedBug, Invariant};

/// How long the kernel may leave unsynced data in memory.
const WRITE_BACK: Duration = Duration::from_secs(30);

pub enum Reachability {
    Open(usize),
    Silent,
    Refused,
}

impl World {
    /// Returns what happens when a machine, or a client if `from` is `None`, requests data from a worker.
    pub fn reachability(&self, from: Option<usize>, worker: WorkerId) -> Reachability {
        let Some(&to) = self.machine_of.get(&worker) else { return Reachability::Refused };
        let machine = &self.machines[to];
        let is_cut = from.is_some_and(|from| self.network.is_cut(from, to) || self.network.is_cut(to, from));
        match &machine.process {
            _ if is_cut || machine.is_off => Reachability::Silent,
            Some(process) if process.paused.is_some() => Reachability::Silent,
            Some(process) if process.control.consensus().id() != Some(worker) => Reachability::Refused,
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
                return Some((id, owner.is_some_and(|pid| self.pid(pid.at) != Some(pid))));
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
        let (memory, cores) = if self.chance(0.25) { (512, 3) } else { (64, 1) };
        let failure_domain = self.scenario.racks.map_or(at, |racks| at % racks).to_string();
        self.machines.push(Machine {
            member: Member {
                id: WorkerId(0),
                address: at.to_string(),
                failure_domain,
                memory: ByteCount::mib(memory),
                cores,
            },
            process: None,
            disk: Disk::default(),
            marker: Marker::default(),
            reported_write: None,
            may_have_voted: false,
            is_disk_old: false,
            is_off: true,
            is_gone: false,
            hung: 0,
            full: 0,
            slow: 0,
            slow_resource: None,
            crash: None,
            unsynced: Vec::new(),
        });
        at
    }

    pub fn pid(&self, at: usize) -> Option<Pid> {
        self.machines[at].process.as_ref().map(|process| process.pid)
    }

    pub fn process(&mut self, pid: Pid) -> &mut Process {
        self.machines[pid.at].process.as_mut().expect("the tasks of a process end with it")
    }

    pub fn consensus(&self, at: usize) -> Option<&Consensus> {
        Some(self.machines[at].process.as_ref()?.control.consensus())
    }

    /// Returns the leader with the latest term, if several believe that they lead.
    pub fn leader(&self) -> Option<(usize, &Consensus)> {
        let all = (0..self.machines.len()).filter_map(|at| Some((at, self.consensus(at)?)));
        all.filter(|(_, it)| it.leader().is_some() && it.leader() == it.id()).max_by_key(|(_, it)| it.term())
    }

    /// Whether a machine is a voter that has caught up, both in its own view and on its own disk.
    pub fn is_full_member(&self, at: usize) -> bool {
        self.machines[at].process.as_ref().is_some_and(|process| {
            let (consensus, membership) =
                (process.control.consensus(), process.control.consensus().membership());
            let votes = membership.is_stable() && consensus.id().is_some_and(|id| membership.is_voter(id));
            votes && consensus.is_caught_up() && process.writing.is_none()
        })
    }

    /// Starts a process, unless one is running or the machine is gone.
    pub fn start(&mut self, at: usize) {
        if self.machines[at].process.is_some() || self.machines[at].is_gone {
            return;
        }
        self.trace(format_args!("machine {at} starts"));
        let pid = Pid { at, incarnation: self.random.random() };
        // A founder always has the same peers. A later machine lists all the machines before it.
        let peers = (0..at.max(self.scenario.workers)).map(|peer| peer.to_string()).collect();
        let mut config = ConsensusConfig::new(self.machines[at].member.clone(), peers, pid.incarnation);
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
        let mut control = ControlPlane::new(config, machine.disk.log.clone(), Duration::ZERO);
        for (&file, copy) in &machine.disk.files {
            control.handle(Duration::ZERO, ControlEvent::FileStored { file, owner: copy.owner });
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
            activities: BTreeMap::new(),
            runs: BTreeMap::new(),
            dead: BTreeSet::new(),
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
        let Some(write) = process.writing else { return };
        let has_reached_log = self.chance(0.5);
        let update =
            [SlotUpdate::NotStarted, SlotUpdate::Torn, SlotUpdate::Complete][self.random.random_range(0..3)];
        self.machines[at].marker.record_interrupted_write(write.id(), has_reached_log, update);
        if update == SlotUpdate::Torn {
            self.count("restart markers torn", at);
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
        for (_, undo) in machine.unsynced.drain(..).rev().take_while(|(until, _)| self.now < *until) {
            match undo {
                Undo::Log(log) => machine.disk.log = log,
                Undo::File(id, Some(copy)) => _ = machine.disk.files.entry(id).or_insert(copy),
                Undo::File(id, None) => _ = machine.disk.files.remove(&id),
            }
        }
    }

    /// The machine must have no process.
    pub fn swap_disk(&mut self, at: usize, disk: Disk) {
        self.machines[at].unsynced.clear();
        let old = std::mem::replace(&mut self.machines[at].disk, disk);
        for (id, _) in old.files.into_iter().filter(|(_, copy)| copy.is_intact) {
            if !self.has_intact_replica(at, id) {
                self.record_replica_loss(id);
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
        if self.has_bug(InjectedBug::CopyNotSynced) {
            self.machines[at].unsynced.push((self.now + WRITE_BACK, Undo::File(file, None)));
        }
        self.machines[at].disk.files.insert(file, StoredReplica { owner, is_intact: true });
        self.deliver(at, ControlEvent::FileStored { file, owner });
    }

    /// Deletions are not synced, so a power cut brings the file back.
    pub fn delete_file(&mut self, at: usize, file: FileId) {
        let machine = &mut self.machines[at];
        if let Some(copy) = machine.disk.files.remove(&file) {
            machine.unsynced.push((self.now + WRITE_BACK, Undo::File(file, Some(copy))));
            if copy.is_intact {
                self.record_deletion(file);
            }
        }
        self.deliver(at, ControlEvent::FileDeleted(file));
    }

    pub fn has_intact_replica(&self, at: usize, file: FileId) -> bool {
        self.machines[at].disk.files.get(&file).is_some_and(|copy| copy.is_intact)
    }

    pub fn report_resources(&mut self, at: usize) {
        let free_disk = ByteCount::mib(if self.machines[at].full > 0 { 0 } else { 10_000 });
        self.deliver(
            at,
            ControlEvent::Resources(WorkerResources {
                device: at as u64,
                free_disk,
                peak_rss: ByteCount::mib(40),
                ..WorkerResources::default()
            }),
        );
    }

    pub fn fire_timer(&mut self, pid: Pid) {
        let now = self.now;
        if self.pid(pid.at) == Some(pid) && self.process(pid).timer <= now {
            self.process(pid).timer = Duration::MAX;
            self.deliver(pid.at, ControlEvent::Timeout);
        }
    }

    /// Delivers an event to a running process, and carries out all the actions that follow.
    pub fn deliver(&mut self, at: usize, event: ControlEvent) {
        let now = self.now;
        let Some(process) = &mut self.machines[at].process else { return };
        let leadership = |it: &Consensus| (it.term(), it.leader());
        let (pid, before) = (process.pid, leadership(process.control.consensus()));
        process.control.handle(now - process.started, event);
        while let Some(action) = self.process(pid).control.poll_action() {
            if let ControlAction::Removed { drained } = action {
                return self.retire(at, drained);
            } else if let ControlAction::Stop = action {
                self.count("workers stopped", at);
                return self.kill(at);
            }
            self.perform(pid, action);
        }
        let process = self.process(pid);
        let (id, after) = (process.control.consensus().id(), leadership(process.control.consensus()));
        // A timer that is always due must not stop the clock.
        let due = (process.started + process.control.poll_timeout()).max(now + Duration::from_micros(100));
        if due < process.timer {
            process.timer = due;
            self.schedule(due - now, SimEvent::Timeout(pid));
        }
        self.check_voting_eligibility(at);
        if after != before && after.1.is_some() && after.1 == id {
            self.elections.push((now, at));
            self.count("elections", format_args!("machine {at} leads term {}", after.0));
        }
    }

    fn perform(&mut self, pid: Pid, action: ControlAction) {
        let keeps_runs = self.has_bug(InjectedBug::RunsKept);
        let process = self.process(pid);
        match action {
            ControlAction::Send { to, message } => {
                self.send(pid.at, to.parse().expect("an address"), &message)
            }
            ControlAction::WriteLog(write) => {
                assert!(process.writing.replace(write).is_none(), "one write at a time");
                self.operations.push((pid, Operation::WriteLog));
            }
            ControlAction::Reply { call_id, reply } => {
                let (call, _) = process.call_ids.remove(&call_id).expect("one reply to a request");
                self.transmit(pid.at, || SimEvent::Reply { call, reply: Box::new(reply.clone()) });
            }
            ControlAction::StartAttempt { plan, task, .. } => {
                let cancel = Rc::<Cell<bool>>::default();
                let is_new = process.attempts.insert((task.job, task.attempt), cancel.clone()).is_none();
                let count = process.attempts.len();
                if !is_new || count > tidewater_memory::slots(&self.machines[pid.at].member) as usize {
                    self.violate(
                        Invariant::AtMostOnce,
                        format!("machine {} was given too many attempts", pid.at),
                    );
                }
                self.operations.push((pid, Operation::Attempt { plan, task, cancel }));
            }
            ControlAction::CancelAttempt { job, attempt } => {
                _ = process.attempts.get(&(job, attempt)).map(|it| it.set(true))
            }
            ControlAction::Redirect { job, attempt, moves } => {
                process.redirects.entry((job, attempt)).or_default().push(moves)
            }
            ControlAction::DropRun { job, attempt } => _ = process.runs.remove(&(job, attempt)),
            ControlAction::DropJob(job) => process.runs.retain(|(of, _), _| *of != job || keeps_runs),
            ControlAction::FetchReplica(file) => self.operations.push((pid, Operation::Fetch(file))),
            ControlAction::Probe(probe) => self.operations.push((pid, Operation::Probe(probe))),
            ControlAction::DeleteFiles(files) => self.operations.push((pid, Operation::Delete(files))),
            ControlAction::SaveCrashNote(count) => self.machines[pid.at].disk.crash_note = count,
            ControlAction::UpdateFileLocations(holders) => process.relocated = holders,
            ControlAction::Liveness { worker, alive: true } => _ = process.dead.remove(&worker),
            ControlAction::Liveness { worker, alive: false } => {
                process.dead.insert(worker);
                self.check_death(worker);
            }
            ControlAction::Joined { id, .. } => {
                self.trace(format_args!("machine {} is {id}", pid.at));
                if self.machine_of.insert(id, pid.at).is_some_and(|earlier| earlier != pid.at) {
                    self.violate(Invariant::AtMostOnce, format!("{id} was given to two machines"));
                }
            }
            ControlAction::Membership(_) | ControlAction::Stop | ControlAction::Removed { .. } => {}
        }
    }

    /// Handles a worker's removal. A drained machine is taken away with its data, and any other machine
    /// rejoins.
    fn retire(&mut self, at: usize, drained: bool) {
        self.count(if drained { "workers drained" } else { "workers removed" }, at);
        self.kill(at);
        let machine = &mut self.machines[at];
        machine.disk.log = None;
        machine.unsynced.clear();
        if drained {
            machine.is_gone = true;
            machine.disk.files.clear();
        }
        self.start(at);
    }
}
