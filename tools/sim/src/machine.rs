//! A machine, its disk, and the worker's process on it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidewater_consensus::{Config, Consensus, Saved, Write, WriteId};
use tidewater_control::{Action, Control, CrashCause, Event, Ticket, Vitals};
use tidewater_types::{AttemptId, ByteCount, FileId, JobId, Member, Resource, RunRedirect, WorkerId};

use crate::engine::{Errand, Run};
use crate::marker::Marker;
use crate::world::{Call, Happening, World};
use crate::{Bug, Promise};

/// How long the kernel may leave unsynced data in memory.
const WRITE_BACK: Duration = Duration::from_secs(30);

/// One life of one machine's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pid {
    pub at: usize,
    boot: u64,
}

pub struct Machine {
    pub member: Member,
    pub process: Option<Process>,
    pub disk: Disk,
    pub marker: Marker,
    /// The last write that a process was told is durable.
    pub reported_write: Option<WriteId>,
    /// Whether any process has been allowed to vote since this was last cleared.
    pub may_have_voted: bool,
    /// Its disk lacks something that its worker has acted on, and no survey has made up for that yet.
    pub is_disk_old: bool,
    /// With no process, it still refuses connections unless it is off.
    pub is_off: bool,
    /// It was drained or destroyed, and nothing starts it again.
    pub is_gone: bool,
    /// How many faults of each kind it has at present.
    pub hung: u32,
    pub full: u32,
    pub slow: u32,
    /// The resource that works at a tenth of its rate at present.
    pub slow_resource: Option<Resource>,
    /// How its last process ended, if the next one can tell that it crashed, and whether in a data thread.
    pub crash: Option<(CrashCause, bool)>,
    /// What a power cut would put back, if it came before the given time.
    unsynced: Vec<(Duration, Undo)>,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<Saved>,
    pub files: BTreeMap<FileId, FileCopy>,
    pub crash_note: Option<Bytes>,
}

#[derive(Clone, Copy)]
pub struct FileCopy {
    pub owner: JobId,
    pub is_sound: bool,
}

enum Undo {
    Log(Option<Saved>),
    File(FileId, Option<FileCopy>),
}

pub struct Process {
    pub control: Control,
    pid: Pid,
    started: Duration,
    alarm: Duration,
    /// While it is paused, what has been waiting for it.
    pub paused: Option<Vec<Happening>>,
    /// The requests that it owes a reply, with when each came.
    pub tickets: BTreeMap<Ticket, (Call, Duration)>,
    pub writing: Option<Write>,
    /// With whether each has been called off.
    pub attempts: BTreeMap<(JobId, AttemptId), Rc<Cell<bool>>>,
    pub runs: BTreeMap<(JobId, AttemptId), Run>,
    pub dead: BTreeSet<WorkerId>,
    pub relocated: BTreeMap<FileId, Vec<WorkerId>>,
    /// The moves that each attempt has been told of and has not yet applied.
    pub redirects: BTreeMap<(JobId, AttemptId), Vec<Arc<[RunRedirect]>>>,
}

impl World {
    /// Gives its address.
    pub fn add_machine(&mut self) -> usize {
        let at = self.machines.len();
        let (memory, cores) = if self.chance(0.25) { (512, 3) } else { (64, 1) };
        let label = self.scenario.racks.map_or(at, |racks| at % racks).to_string();
        self.machines.push(Machine {
            member: Member {
                id: WorkerId(0),
                address: at.to_string(),
                failure_domain: label,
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
        self.machines[pid.at].process.as_mut().expect("a process's scripts end with it")
    }

    pub fn consensus(&self, at: usize) -> Option<&Consensus> {
        Some(self.machines[at].process.as_ref()?.control.consensus())
    }

    /// The one with the latest term, if several think that they lead.
    pub fn leader(&self) -> Option<(usize, &Consensus)> {
        let all = (0..self.machines.len()).filter_map(|at| Some((at, self.consensus(at)?)));
        all.filter(|(_, it)| it.leader().is_some() && it.leader() == it.id()).max_by_key(|(_, it)| it.term())
    }

    /// Whether a machine is a full member, by its own account and on its own disk.
    pub fn is_seated(&self, at: usize) -> bool {
        self.machines[at].process.as_ref().is_some_and(|process| {
            let (consensus, roster) = (process.control.consensus(), process.control.consensus().roster());
            let votes = roster.is_settled() && consensus.id().is_some_and(|id| roster.is_voter(id));
            votes && consensus.is_caught_up() && process.writing.is_none()
        })
    }

    /// Does nothing if it is running, or gone for good.
    pub fn start(&mut self, at: usize) {
        if self.machines[at].process.is_some() || self.machines[at].is_gone {
            return;
        }
        self.trace(format_args!("machine {at} starts"));
        let pid = Pid { at, boot: self.random.random() };
        // A founder always has the same flags. Anyone else is told of the machines before it.
        let peers = (0..at.max(self.scenario.workers)).map(|peer| peer.to_string()).collect();
        let mut config = Config::new(self.machines[at].member.clone(), peers, pid.boot);
        config.trust_disk = self.has_bug(Bug::OldDiskVotes);
        config.is_log_current = self.confirm_log(at);
        if let Some(Bug::ClaimUnchecked(check)) = self.scenario.bug {
            config.omitted_check = Some(check);
        }
        config.compact_after = ByteCount::kib([1, 8, 512][self.random.random_range(0..3)]);
        let crash_note = self.recover_crash_note(at);
        let machine = &mut self.machines[at];
        let mut control = Control::new(config, machine.disk.log.clone(), Duration::ZERO);
        for (&file, copy) in &machine.disk.files {
            control.handle(Duration::ZERO, Event::FileStored { file, owner: copy.owner });
        }
        crash_note.into_iter().for_each(|found| control.handle(Duration::ZERO, found));
        machine.is_off = false;
        machine.process = Some(Process {
            control,
            pid,
            started: self.now,
            alarm: Duration::MAX,
            paused: None,
            tickets: BTreeMap::new(),
            writing: None,
            attempts: BTreeMap::new(),
            runs: BTreeMap::new(),
            dead: BTreeSet::new(),
            relocated: BTreeMap::new(),
            redirects: BTreeMap::new(),
        });
        self.errands.push((pid, Errand::Scrub));
        if self.scenario.slow_resources.is_some() {
            self.errands.push((pid, Errand::MeasureLoad));
        }
        self.tell_vitals(at);
    }

    /// A write that was under way may or may not have reached the disk.
    pub fn kill(&mut self, at: usize) {
        self.resume(at);
        let Some(process) = self.machines[at].process.take() else { return };
        let Some(write) = process.writing else { return };
        let has_reached_log = self.chance(0.5);
        self.mark_interrupted_write(at, write.id(), has_reached_log);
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
        for (id, _) in old.files.into_iter().filter(|(_, copy)| copy.is_sound) {
            if !self.has_sound_copy(at, id) {
                self.note_harm(id);
            }
        }
    }

    pub fn resume(&mut self, at: usize) {
        let backlog = self.machines[at].process.as_mut().and_then(|process| process.paused.take());
        backlog.into_iter().flatten().for_each(|happening| self.schedule(Duration::ZERO, happening));
    }

    pub fn write_log(&mut self, at: usize, write: Write) {
        let is_synced = !self.has_bug(Bug::LogNotSynced);
        let machine = &mut self.machines[at];
        if !is_synced && machine.disk.log.is_some() {
            machine.unsynced.push((self.now + WRITE_BACK / 6, Undo::Log(machine.disk.log.clone())));
        }
        machine.disk.log = Some(Saved::after(machine.disk.log.take(), write));
    }

    pub fn store_file(&mut self, at: usize, file: FileId, owner: JobId) {
        if self.has_bug(Bug::CopyNotSynced) {
            self.machines[at].unsynced.push((self.now + WRITE_BACK, Undo::File(file, None)));
        }
        self.machines[at].disk.files.insert(file, FileCopy { owner, is_sound: true });
        self.tell(at, Event::FileStored { file, owner });
    }

    /// Deletions are not synced, so a power cut brings the file back.
    pub fn delete_file(&mut self, at: usize, file: FileId) {
        let machine = &mut self.machines[at];
        if let Some(copy) = machine.disk.files.remove(&file) {
            machine.unsynced.push((self.now + WRITE_BACK, Undo::File(file, Some(copy))));
        }
        self.tell(at, Event::FileGone(file));
    }

    pub fn has_sound_copy(&self, at: usize, file: FileId) -> bool {
        self.machines[at].disk.files.get(&file).is_some_and(|copy| copy.is_sound)
    }

    pub fn tell_vitals(&mut self, at: usize) {
        let free_disk = ByteCount::mib(if self.machines[at].full > 0 { 0 } else { 10_000 });
        self.tell(at, Event::Vitals(Vitals { free_disk, peak_rss: ByteCount::mib(40), ..Vitals::default() }));
    }

    pub fn ring_alarm(&mut self, pid: Pid) {
        let now = self.now;
        if self.pid(pid.at) == Some(pid) && self.process(pid).alarm <= now {
            self.process(pid).alarm = Duration::MAX;
            self.tell(pid.at, Event::Timeout);
        }
    }

    /// Gives a running process an event, and does all that it then asks.
    pub fn tell(&mut self, at: usize, event: Event) {
        let now = self.now;
        let Some(process) = &mut self.machines[at].process else { return };
        let leadership = |it: &Consensus| (it.term(), it.leader());
        let (pid, before) = (process.pid, leadership(process.control.consensus()));
        process.control.handle(now - process.started, event);
        while let Some(action) = self.process(pid).control.poll_action() {
            if let Action::Retired { drained } = action {
                return self.retire(at, drained);
            } else if let Action::Stop = action {
                self.note("workers stopped", at);
                return self.kill(at);
            }
            self.perform(pid, action);
        }
        let process = self.process(pid);
        let (id, after) = (process.control.consensus().id(), leadership(process.control.consensus()));
        // A timer that is always due must not stop the clock.
        let due = (process.started + process.control.poll_timeout()).max(now + Duration::from_micros(100));
        if due < process.alarm {
            process.alarm = due;
            self.schedule(due - now, Happening::Timeout(pid));
        }
        self.check_trust(at);
        if after != before && after.1.is_some() && after.1 == id {
            self.elections.push((now, at));
            self.note("elections", format_args!("machine {at} leads term {}", after.0));
        }
    }

    fn perform(&mut self, pid: Pid, action: Action) {
        let keeps_runs = self.has_bug(Bug::RunsKept);
        let process = self.process(pid);
        match action {
            Action::Send { to, message } => self.send(pid.at, to.parse().expect("an address"), &message),
            Action::Write(write) => {
                assert!(process.writing.replace(write).is_none(), "one write at a time");
                self.errands.push((pid, Errand::WriteLog));
            }
            Action::Reply { ticket, reply } => {
                let (call, _) = process.tickets.remove(&ticket).expect("one reply to a request");
                self.carry(pid.at, || Happening::Reply { call, reply: Box::new(reply.clone()) });
            }
            Action::Start { plan, task, .. } => {
                let cancel = Rc::<Cell<bool>>::default();
                let is_new = process.attempts.insert((task.job, task.attempt), cancel.clone()).is_none();
                let count = process.attempts.len();
                if !is_new || count > self.machines[pid.at].member.slots() as usize {
                    self.violate(Promise::Once, format!("machine {} was given too many attempts", pid.at));
                }
                self.errands.push((pid, Errand::Attempt { plan, task, cancel }));
            }
            Action::Cancel { job, attempt } => {
                _ = process.attempts.get(&(job, attempt)).map(|it| it.set(true))
            }
            Action::Redirect { job, attempt, moves } => {
                process.redirects.entry((job, attempt)).or_default().push(moves)
            }
            Action::DropRun { job, attempt } => _ = process.runs.remove(&(job, attempt)),
            Action::DropJob(job) => process.runs.retain(|(of, _), _| *of != job || keeps_runs),
            Action::Fetch(file) => self.errands.push((pid, Errand::Fetch(file))),
            Action::Probe(probe) => self.errands.push((pid, Errand::Probe(probe))),
            Action::DeleteFiles(files) => self.errands.push((pid, Errand::Delete(files))),
            Action::SaveCrashNote(note) => self.machines[pid.at].disk.crash_note = note,
            Action::Relocated(holders) => process.relocated = holders,
            Action::Liveness { worker, alive: true } => _ = process.dead.remove(&worker),
            Action::Liveness { worker, alive: false } => {
                process.dead.insert(worker);
                self.check_death(worker);
            }
            Action::Joined { id, .. } => {
                self.trace(format_args!("machine {} is {id}", pid.at));
                if self.homes.insert(id, pid.at).is_some_and(|earlier| earlier != pid.at) {
                    self.violate(Promise::Once, format!("{id} was given to two machines"));
                }
            }
            Action::Roster(_) | Action::Stop | Action::Retired { .. } => {}
        }
    }

    /// A drained machine is taken away with whatever it holds. Any other joins again.
    fn retire(&mut self, at: usize, drained: bool) {
        self.note(if drained { "workers drained" } else { "workers dismissed" }, at);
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
