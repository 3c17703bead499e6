//! A few workers, a network that takes a millisecond, and tasks that only take time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::{Config, Saved, Write};
use tidewater_control::protocol::Reply;
use tidewater_control::{Action, Control, Event, Message, Ticket, Vitals};
use tidewater_types::{
    AttemptId, ByteCount, FileId, JobId, JobPlan, Member, TaskOutput, StageKind, StoredFile, TaskDescription, TaskError,
    TaskStats, WorkerId,
};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const FREE_DISK: ByteCount = ByteCount::mib(1000);

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<Saved>,
    /// With each one's owner, and whether it is sound.
    pub files: BTreeMap<FileId, (JobId, bool)>,
}

#[derive(Default)]
pub struct Machine {
    pub control: Option<Control>,
    pub id: Option<WorkerId>,
    pub disk: Disk,
    pub runs: BTreeSet<(JobId, AttemptId)>,
    pub thinks_dead: BTreeSet<WorkerId>,
    pub relocated: BTreeMap<FileId, Vec<WorkerId>>,
    pub retired: Option<bool>,
    /// What is due waits until it wakes.
    pub is_paused: bool,
    /// Messages to it are lost.
    pub is_deaf: bool,
    /// Its log cannot be written while it holds runs.
    pub is_full: bool,
    /// When all that it has sent will have left.
    link_free_at: Duration,
    due: BTreeMap<(Duration, u64), Due>,
}

enum Due {
    Event(Box<Event>),
    Write(Write),
    Attempt(TaskDescription, StageKind, bool),
}

#[derive(Default)]
pub struct World {
    pub now: Duration,
    pub machines: Vec<Machine>,
    pub replies: BTreeMap<Ticket, Reply>,
    /// Every attempt that has been started, and every death that any machine has been told of.
    pub started: Vec<TaskDescription>,
    pub deaths: Vec<(usize, WorkerId)>,
    /// Every so many messages, one is lost and the next comes twice, the second time late.
    pub mishap_every: Option<u64>,
    /// How much longer each fetch takes than on an idle disk.
    pub fetch_delay: Duration,
    /// Whether a cancelled attempt stops at once. Otherwise it runs to its end.
    pub cancels_at_once: bool,
    pub bytes_sent: usize,
    /// How long each byte holds up its sender's link, and the longest that any message has waited for one.
    pub byte_time: Duration,
    pub longest_wait: Duration,
    founders: usize,
    serial: u64,
    messages: u64,
}

impl World {
    pub fn new(workers: usize) -> Self {
        let mut world = Self { founders: workers, ..Self::default() };
        (0..workers).for_each(|_| _ = world.add());
        world.until(10 * SECOND, |world| world.leader().is_some());
        world.wait_until_up(workers);
        world
    }

    pub fn add(&mut self) -> usize {
        self.machines.push(Machine::default());
        self.restart(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn crash(&mut self, at: usize) {
        self.machines[at] = Machine { disk: self.machines[at].disk.clone(), ..Machine::default() };
    }

    /// Spares the leader.
    pub fn crash_two_holders(&mut self, file: FileId) {
        let holds =
            |&at: &usize| self.machines[at].disk.files.contains_key(&file) && self.leader() != Some(at);
        let holders: Vec<_> = (0..self.machines.len()).filter(holds).take(2).collect();
        holders.into_iter().for_each(|at| self.crash(at));
    }

    pub fn restart(&mut self, at: usize) {
        self.crash(at);
        let (address, label) = (address_of(at), format!("machine {at}"));
        let me = Member { id: WorkerId(0), address, failure_domain: label, memory: ByteCount::mib(64), cores: 1 };
        let mut config = Config::new(me, (0..self.founders).map(address_of).collect(), self.fresh());
        config.compact_after = ByteCount::kib(2);
        let Disk { log, files } = self.machines[at].disk.clone();
        let mut control = Control::new(config, log, self.now);
        control.handle(
            self.now,
            Event::Vitals(Vitals {
                device: at as u64,
                free_disk: FREE_DISK,
                peak_rss: ByteCount::mib(30),
                ..Vitals::default()
            }),
        );
        for (file, (owner, _)) in files {
            control.handle(self.now, Event::FileStored { file, owner });
        }
        self.machines[at].control = Some(control);
    }

    pub fn fresh(&mut self) -> u64 {
        self.serial += 1;
        self.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn leader(&self) -> Option<usize> {
        let leads = |machine: &Machine| {
            let consensus = machine.control.as_ref().filter(|_| !machine.is_paused)?.consensus();
            (consensus.leader()? == consensus.id()?).then_some(consensus.term())
        };
        let leaders =
            self.machines.iter().enumerate().filter_map(|(at, machine)| Some((leads(machine)?, at)));
        leaders.max().map(|(_, at)| at)
    }

    pub fn follower(&self) -> usize {
        (self.leader().unwrap() + 1) % self.machines.len()
    }

    pub fn id(&self, at: usize) -> WorkerId {
        self.machines[at].disk.log.as_ref().unwrap().id()
    }

    pub fn place_of(&self, id: WorkerId) -> usize {
        self.machines.iter().position(|it| it.disk.log.as_ref().is_some_and(|log| log.id() == id)).unwrap()
    }

    /// The running machines with a sound copy.
    pub fn copies(&self, file: FileId) -> usize {
        let has = |it: &&Machine| it.control.is_some() && it.disk.files.get(&file).is_some_and(|held| held.1);
        self.machines.iter().filter(has).count()
    }

    pub fn files(&self) -> usize {
        self.machines.iter().map(|machine| machine.disk.files.len()).sum()
    }

    pub fn store(&mut self, at: usize, file: FileId, owner: JobId) {
        self.machines[at].disk.files.insert(file, (owner, true));
        self.give(at, Event::FileStored { file, owner });
    }

    pub fn give(&mut self, at: usize, event: Event) {
        self.plan(at, Duration::ZERO, Due::Event(event.into()));
    }

    pub fn pass(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.step());
    }

    /// Gives the time that it took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, mut is_so: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !is_so(self) {
            assert!(self.now - start < limit, "not so after {limit:?}");
            self.step();
        }
        self.now - start
    }

    fn plan(&mut self, at: usize, after: Duration, due: Due) {
        self.serial += 1;
        if self.machines[at].control.is_some() {
            self.machines[at].due.insert((self.now + after, self.serial), due);
        }
    }

    fn step(&mut self) {
        self.now += MS;
        for at in 0..self.machines.len() {
            let Some(mut control) = ({
                let Machine { control, is_paused, .. } = &mut self.machines[at];
                control.take_if(|_| !*is_paused)
            }) else {
                continue;
            };
            if control.poll_timeout() <= self.now {
                control.handle(self.now, Event::Timeout);
            }
            while let Some(first) = self.machines[at].due.first_entry().filter(|it| it.key().0 <= self.now) {
                let due = first.remove();
                let machine = &self.machines[at];
                if matches!(due, Due::Write(_)) && machine.is_full && !machine.runs.is_empty() {
                    self.plan(at, 100 * MS, due);
                    continue;
                }
                let event = self.carry_out(at, due);
                control.handle(self.now, event);
            }
            let actions: Vec<_> = std::iter::from_fn(|| control.poll_action()).collect();
            self.machines[at].control = Some(control);
            actions.into_iter().for_each(|action| self.act(at, action));
        }
    }

    fn carry_out(&mut self, at: usize, due: Due) -> Event {
        match due {
            Due::Event(event) => *event,
            Due::Write(write) => {
                let log = &mut self.machines[at].disk.log;
                *log = Some(Saved::after(log.take(), write));
                Event::Written
            }
            Due::Attempt(task, stage, is_last) => {
                let result = self.attempt(at, &task, stage, is_last);
                Event::AttemptEnded { job: task.job, attempt: task.attempt, result }
            }
        }
    }

    /// Each split has one row, and they all fall in range 0.
    fn attempt(&mut self, at: usize, task: &TaskDescription, stage: StageKind, is_last: bool) -> Result<TaskOutput, TaskError> {
        for peer in task.sources.iter().map(|source| source.holder).chain(task.replica_targets.iter().copied()) {
            let machine = self.machines.iter().enumerate().find(|(_, machine)| machine.id == Some(peer));
            if machine.is_none_or(|(place, it)| place != at && (it.control.is_none() || it.is_paused)) {
                return Err(TaskError::Peer { peer, detail: "silent".into() });
            }
        }
        for source in task.sources.iter() {
            let runs = &self.machines[self.place_of(source.holder)].runs;
            if let Some(run) = source.runs.iter().find(|&run| !runs.contains(&(task.job, run))) {
                return Err(TaskError::RunLost { holder: source.holder, run, detail: "gone".into() });
            }
        }
        let mut stats = TaskStats { kept_rows: u64::from(stage == StageKind::Map), ..TaskStats::default() };
        stats.received_bytes = ByteCount::mib(task.sources.len() as u64);
        let mut files = Vec::new();
        if is_last {
            stats.grouped_rows = if task.ranges.start == 0 { task.coverage.count().into() } else { 0 };
            let holders: Vec<_> = [self.id(at)].into_iter().chain(task.replica_targets.iter().copied()).collect();
            let id = FileId(self.fresh());
            for &holder in &holders {
                let place = self.place_of(holder);
                self.machines[place].disk.files.insert(id, (task.job, true));
                let stored = Due::Event(Event::FileStored { file: id, owner: task.job }.into());
                self.serial += 1;
                self.machines[place].due.insert((self.now, self.serial), stored);
            }
            files.push(StoredFile { id, size: ByteCount(100), rows: 1, holders });
        }
        self.machines[at].runs.insert((task.job, task.attempt));
        Ok(TaskOutput::new(task, task.coverage.clone(), files, stats))
    }

    fn act(&mut self, at: usize, action: Action) {
        let machine = &mut self.machines[at];
        match action {
            Action::Send { to, message } => self.send(at, to["host:".len()..].parse().unwrap(), &message),
            Action::Write(write) => self.plan(at, MS, Due::Write(write)),
            Action::Reply { ticket, reply } => assert!(self.replies.insert(ticket, reply).is_none()),
            Action::Start { plan, task, .. } => {
                assert!(!machine.due.values().any(|due| matches!(due, Due::Attempt(..))), "one slot");
                self.started.push(task.clone());
                let stage = plan.stage(task.stage);
                self.plan(at, task_time(&plan), Due::Attempt(task, stage, plan.is_last(stage)));
            }
            Action::Redirect { job, attempt, moves } => {
                for due in machine.due.values_mut() {
                    if let Due::Attempt(task, ..) = due
                        && (task.job, task.attempt) == (job, attempt)
                    {
                        task.sources = task.sources.redirected(&moves);
                    }
                }
            }
            Action::Cancel { job, attempt } if self.cancels_at_once => {
                let is_it = |due: &Due| matches!(due, Due::Attempt(task, ..) if (task.job, task.attempt) == (job, attempt));
                if machine.due.extract_if(.., |_, due| is_it(due)).count() > 0 {
                    let ended = Event::AttemptEnded { job, attempt, result: Err(TaskError::Cancelled) };
                    self.plan(at, MS, Due::Event(ended.into()));
                }
            }
            Action::DropRun { job, attempt } => _ = machine.runs.remove(&(job, attempt)),
            Action::DropJob(job) => machine.runs.retain(|run| run.0 != job),
            Action::Fetch(file) => self.fetch(at, &file),
            Action::DeleteFiles(files) => {
                machine.disk.files.retain(|file, _| !files.contains(file));
                files.into_iter().for_each(|file| self.give(at, Event::FileGone(file)));
            }
            Action::Relocated(files) => machine.relocated = files,
            Action::Joined { id, .. } => machine.id = Some(id),
            Action::Liveness { worker, alive: true } => _ = machine.thinks_dead.remove(&worker),
            Action::Liveness { worker, alive: false } => {
                machine.thinks_dead.insert(worker);
                self.deaths.push((at, worker));
            }
            Action::Retired { drained } => (machine.retired, machine.control) = (Some(drained), None),
            Action::Stop => self.crash(at),
            Action::Cancel { .. } | Action::Probe(_) | Action::Roster(_) | Action::SaveCrashNote(_) => {}
        }
    }

    fn send(&mut self, from: usize, to: usize, message: &Message) {
        self.messages += 1;
        let bytes: usize = message.encode().iter().map(|part| part.len()).sum();
        let free_at = &mut self.machines[from].link_free_at;
        *free_at = self.now.max(*free_at) + self.byte_time * bytes as u32;
        let wait = *free_at - self.now;
        (self.bytes_sent, self.longest_wait) = (self.bytes_sent + bytes, self.longest_wait.max(wait));
        let delays: &[u32] = match self.mishap_every.map(|every| self.messages % every) {
            _ if self.machines.get(to).is_none_or(|machine| machine.is_deaf) => &[],
            Some(0) => &[],
            Some(1) => &[1, 700],
            _ => &[1],
        };
        for &delay in delays {
            let message = Message::decode(message.encode().concat().into()).unwrap();
            self.plan(to, wait + delay * MS, Due::Event(Event::Message(message).into()));
        }
    }

    fn fetch(&mut self, at: usize, file: &StoredFile) {
        let holders = self.machines.iter().filter(|it| it.id.is_some_and(|id| file.holders.contains(&id)));
        let mut copies =
            holders.filter(|it| it.control.is_some()).filter_map(|it| it.disk.files.get(&file.id));
        if let Some(&(owner, _)) = copies.find(|held| held.1) {
            self.store(at, file.id, owner);
        }
        self.plan(at, 10 * MS + self.fetch_delay, Due::Event(Event::FetchEnded(file.id).into()));
    }
}

fn address_of(at: usize) -> String {
    format!("host:{at}")
}

/// A plan's text is how many milliseconds each of its tasks takes.
fn task_time(plan: &JobPlan) -> Duration {
    plan.sql.parse::<u32>().unwrap() * MS
}
