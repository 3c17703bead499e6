//! A simulated cluster on virtual time, whose workers follow the scheduler while faults are injected.
//!
//! The model keeps its own account of what is counted. Each piece has a random value, a merge adds up
//! the values of the runs that it was told to read, and a reduce task hashes its sum into the value of
//! its own piece. A result is exact only if it equals the same sums made directly from the plan.
//! The fragments of a split range get parts of its value, which add up only if they have each bucket once.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_scheduler::{CompletedJob, JobScheduler, ReplicaPlacement, SchedulerAction};
use tidewater_types::{
    AttemptId, ByteCount, Coverage, Failure, FileId, FileLocation, Fragment, JobId, JobPlan, JobSplits,
    Member, OngoingAttempt, Partitioning, Pass, Redirect, SourceList, StageKind, StageNode, StageSink,
    StageSource, StoredFile, TaskDescription, TaskError, TaskOutput, TaskStats, WorkerId,
};

const TICK_MS: u64 = 100;
const DEATH_DETECTION_MS: u64 = 3_000;
const NETWORK_TIMEOUT_MS: u64 = 15_000;

#[derive(Clone, Debug)]
pub enum Fault {
    /// The worker goes silent, or its connections are refused at once.
    Death {
        worker: usize,
        silent: bool,
    },
    Restart(usize),
    Join(Member),
    Drain(usize),
    /// The worker gives notice. It stops when the job no longer needs it, or after this many milliseconds.
    Notice(usize, u64),
    /// The worker is declared dead, and returns with its runs after this many milliseconds.
    FalseDeath(usize, u64),
    /// These workers are silent for this many milliseconds, and are expected back. They keep their runs if the flag is set.
    Absence(Vec<usize>, u64, bool),
    /// Both holders of the run that was copied last restart.
    LossOfRunAndCopy,
    Degrade(usize, Health),
    /// The first worker cannot reach the second. Both still reach the leader.
    CutLink(usize, usize),
    Heal,
    Corruption(usize),
    NewLeader,
    /// The worker is suspected, and is cleared after this many milliseconds if it is alive then.
    Suspicion(usize, u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Healthy,
    /// Its tasks take four times as long, or with `Slow` forty times.
    Weak,
    Slow,
    FullDisk,
    /// Its tasks never end, even when cancelled, and its runs cannot be read.
    HungDisk,
}

#[expect(clippy::large_enum_variant, reason = "most events are reports")]
enum Event {
    Tick,
    Fault(Fault),
    End(usize, AttemptId),
    Report(usize, AttemptId, Result<TaskOutput, TaskError>),
    Declare(usize),
    Clear(usize),
    Return(usize),
    Copied { run: AttemptId, holder: usize, target: usize },
    Leave { worker: usize, deadline_ms: u64 },
    Resume(usize, BTreeMap<AttemptId, (TaskOutput, u64)>),
}

struct Machine {
    member: Member,
    is_alive: bool,
    is_declared: bool,
    is_draining: bool,
    refuses: bool,
    health: Health,
    /// Its attempts. Those beyond its number of slots are queued.
    tasks: Vec<TaskDescription>,
    runs: BTreeMap<AttemptId, (TaskOutput, u64)>,
}

pub struct SimCluster {
    pub scheduler: JobScheduler,
    pub now_ms: u64,
    /// A hash of every task that was handed out.
    pub trace: u64,
    /// Lets a test corrupt what workers report.
    pub tamper: fn(&mut TaskOutput),
    /// Multiplies the time that a task takes.
    pub task_length: u64,
    /// How often a running attempt was redirected from one run to several.
    pub redirects_to_fragments: u32,
    /// The first and the end of the ranges of every merge that was handed out.
    pub merged_ranges: BTreeSet<(u32, u32)>,
    /// Whether a few materialized files have no intact replica.
    pub corrupts_files: bool,
    pub has_oversize_tasks: bool,
    /// The size of the runs of maps and merges. Those of reduce tasks are always 1 MiB.
    pub map_run_bytes: ByteCount,
    pub file_size: ByteCount,
    /// How long a copy takes at least.
    pub copy_ms: u64,
    /// The holder and the target of each copy that has been made.
    pub copies: Vec<[usize; 2]>,
    /// How often a merge was told to end without some sources.
    pub skips: u32,
    /// How often an attempt that had a slot on a live worker was cancelled.
    pub cancellations: u32,
    /// The space that the scheduler is offered, and the real size of all the disks together. With that, no deletion is lost.
    pub offered_space: Option<ByteCount>,
    pub disk_size: Option<ByteCount>,
    /// Whether each offer is less by the runs on the disks, as a real leader's is.
    pub offers_only_free_space: bool,
    /// The size of each worker's disk. The scheduler is then offered what is free on those of the live workers.
    pub own_disk_size: Option<ByteCount>,
    pub full_disk_errors: u32,
    pub space_in_deletion: ByteCount,
    pub repairs: bool,
    awaited: BTreeSet<usize>,
    /// Whether workers offer their running attempts to a new leader.
    pub offers_attempts: bool,
    /// Whether they then drop their queued attempts, as real workers do. Otherwise those run unknown to it.
    pub drops_queued_attempts: bool,
    pub has_late_reports: bool,
    /// The merges that were told to end without some sources. No worker offers those.
    skipping: BTreeSet<AttemptId>,
    plan: Arc<JobPlan>,
    splits: JobSplits,
    stages: Vec<StageNode>,
    term: u32,
    random: StdRng,
    events: BTreeMap<(u64, u64), Event>,
    machines: Vec<Machine>,
    cuts: BTreeSet<(usize, usize)>,
    holders: BTreeMap<FileId, Vec<WorkerId>>,
    progress: f64,
    passes: Vec<Arc<Pass>>,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn rows_of(split: u32) -> u64 {
    hash(split) % 1000
}

/// The part of a range's value that lies in the buckets before `bucket`.
fn value_before(value: u64, partitioning: Partitioning, bucket: u32) -> u64 {
    match bucket {
        0 => 0,
        _ if bucket == partitioning.buckets => value,
        _ => hash((value, partitioning, bucket)),
    }
}

impl SimCluster {
    /// A member's id is its position.
    pub fn new(seed: u64, members: &[Member], plan: JobPlan) -> Self {
        let plan = Arc::new(plan);
        let stored =
            plan.inputs.iter().flat_map(|input| input.files.iter()).filter_map(|file| match &file.location {
                FileLocation::Stored { id, holders } => Some((*id, holders.clone())),
                FileLocation::Path { .. } | FileLocation::Object { .. } => None,
            });
        let mut cluster = Self {
            scheduler: JobScheduler::new(JobId(seed), 1, plan.clone(), members, Duration::ZERO),
            now_ms: 0,
            trace: 0,
            tamper: |_| {},
            task_length: 1,
            redirects_to_fragments: 0,
            merged_ranges: BTreeSet::new(),
            corrupts_files: false,
            has_oversize_tasks: true,
            map_run_bytes: ByteCount::mib(1),
            file_size: ByteCount(1),
            copy_ms: 10,
            copies: Vec::new(),
            skips: 0,
            cancellations: 0,
            offered_space: None,
            disk_size: None,
            offers_only_free_space: false,
            own_disk_size: None,
            full_disk_errors: 0,
            space_in_deletion: ByteCount(0),
            repairs: true,
            awaited: BTreeSet::new(),
            offers_attempts: false,
            drops_queued_attempts: false,
            has_late_reports: true,
            skipping: BTreeSet::new(),
            stages: StageNode::all(&plan, &JobSplits::new(&plan.inputs)).unwrap_or_default(),
            splits: JobSplits::new(&plan.inputs),
            holders: stored.collect(),
            plan,
            term: 1,
            random: StdRng::seed_from_u64(seed),
            events: BTreeMap::new(),
            machines: members.iter().cloned().map(Machine::new).collect(),
            cuts: BTreeSet::new(),
            progress: 0.0,
            passes: Vec::new(),
        };
        cluster.after(0, Event::Tick);
        cluster
    }

    pub fn plan_fault(&mut self, at_ms: u64, fault: Fault) {
        self.after(at_ms, Event::Fault(fault));
    }

    /// Runs the job to its end. One that succeeds is checked to be exact and saved.
    pub fn run(&mut self) -> Result<CompletedJob, Failure> {
        self.run_until(u64::MAX);
        self.scheduler.outcome().expect("it has ended").clone().inspect(|finished| self.check(finished))
    }

    pub fn run_until(&mut self, end_ms: u64) {
        (0..self.machines.len()).for_each(|worker| self.request_tasks(worker));
        loop {
            self.apply_actions();
            if self.scheduler.outcome().is_some() || self.now_ms >= end_ms {
                return;
            }
            let ((at, _), event) = self.events.pop_first().expect("there is always a tick");
            self.now_ms = at;
            self.handle(event);
        }
    }

    pub fn is_alive(&self, worker: usize) -> bool {
        self.machines[worker].is_alive
    }

    pub fn has_lost_input(&self) -> bool {
        self.holders.values().any(|holders| holders.iter().all(|id| !self.machines[id.0 as usize].is_alive))
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    fn after(&mut self, delay_ms: u64, event: Event) {
        self.events.insert((self.now_ms + delay_ms, self.random.random()), event);
    }

    fn handle(&mut self, event: Event) {
        let now = self.now();
        match event {
            Event::Tick => {
                if let Some(space) = self.offered_space {
                    let disks = self.machines.iter().filter(|_| self.offers_only_free_space);
                    let used =
                        disks.flat_map(|it| it.runs.values()).map(|(it, _)| it.stats.run_bytes.0).sum();
                    self.scheduler.offer_space(ByteCount(space.0.saturating_sub(used)));
                }
                let size = self.own_disk_size.unwrap_or_default().0;
                if size > 0 {
                    let live = self.machines.iter().filter(|it| !it.is_declared);
                    self.scheduler
                        .offer_space(live.map(|it| ByteCount(size.saturating_sub(it.run_bytes()))).sum());
                }
                let away = self.awaited.iter().filter(|&&it| self.machines[it].is_declared).count() as u64;
                let awaited = self.awaited.iter().map(|&it| WorkerId(it as u64));
                self.scheduler.set_awaited(awaited, ByteCount(away * size) + self.space_in_deletion, now);
                self.scheduler.tick(now);
                assert!(self.scheduler.progress() >= self.progress && self.scheduler.progress() <= 1.0);
                self.progress = self.scheduler.progress();
                self.after(TICK_MS, Event::Tick);
            }
            Event::Fault(fault) => self.inject(fault),
            Event::End(worker, attempt) => self.end(worker, attempt),
            Event::Report(worker, attempt, result) => {
                if let Err(TaskError::FileUnreadable { file, .. }) = result {
                    let holders = self.holders.get(&file).into_iter().flatten();
                    let is_awaited = holders.into_iter().any(|it| self.awaited.contains(&(it.0 as usize)));
                    self.scheduler.set_file_awaited(file, is_awaited);
                }
                match result {
                    Ok(output) => self.scheduler.attempt_succeeded(WorkerId(worker as u64), output, now),
                    Err(error) => self.scheduler.attempt_failed(WorkerId(worker as u64), attempt, error, now),
                }
                self.apply_actions();
                self.request_tasks(worker);
            }
            Event::Declare(worker) if !self.machines[worker].is_alive => {
                self.machines[worker].is_declared = true;
                self.scheduler.worker_lost(WorkerId(worker as u64), now);
                if self.repairs {
                    self.repair();
                }
            }
            Event::Clear(worker) if self.machines[worker].is_alive => {
                self.scheduler.worker_cleared(WorkerId(worker as u64), now)
            }
            Event::Copied { run, holder, target } => self.copy(run, holder, target),
            Event::Leave { worker, deadline_ms } if self.machines[worker].is_draining => {
                self.scheduler.worker_leaving(WorkerId(worker as u64), now);
                if self.now_ms < deadline_ms && self.scheduler.needs_worker(WorkerId(worker as u64)) {
                    return self.after(TICK_MS, Event::Leave { worker, deadline_ms });
                }
                self.inject(Fault::Death { worker, silent: false });
                self.handle(Event::Declare(worker));
            }
            Event::Resume(worker, runs) => {
                self.awaited.remove(&worker);
                self.handle(Event::Return(worker));
                runs.values().for_each(|(output, _)| {
                    self.scheduler.adopt(WorkerId(worker as u64), output.clone(), now)
                });
                self.machines[worker].runs = runs;
            }
            Event::Declare(_) | Event::Clear(_) | Event::Leave { .. } => {}
            Event::Return(worker) => {
                self.machines[worker] = Machine::new(self.machines[worker].member.clone());
                self.scheduler.worker_lost(WorkerId(worker as u64), now);
                self.scheduler.worker_up(&self.machines[worker].member, now);
            }
        }
    }

    fn inject(&mut self, fault: Fault) {
        match fault {
            Fault::Death { worker, silent } => {
                let machine = &mut self.machines[worker];
                (machine.is_alive, machine.refuses) = (false, !silent);
                machine.tasks.clear();
                machine.runs.clear();
                self.after(DEATH_DETECTION_MS, Event::Declare(worker));
            }
            Fault::Restart(worker) => {
                self.inject(Fault::Death { worker, silent: false });
                let away = self.random.random_range(100..8_000);
                self.after(away, Event::Return(worker));
            }
            Fault::Join(member) => {
                let member = Member { id: WorkerId(self.machines.len() as u64), ..member };
                self.scheduler.worker_up(&member, self.now());
                self.machines.push(Machine::new(member));
            }
            Fault::Drain(worker) => {
                self.machines[worker].is_draining = true;
                self.scheduler.worker_draining(WorkerId(worker as u64), self.now());
            }
            Fault::Notice(worker, notice_ms) => {
                self.machines[worker].is_draining = true;
                self.handle(Event::Leave { worker, deadline_ms: self.now_ms + notice_ms });
            }
            Fault::FalseDeath(worker, away_ms) => {
                let runs = std::mem::take(&mut self.machines[worker].runs);
                self.inject(Fault::Death { worker, silent: true });
                self.handle(Event::Declare(worker));
                self.after(away_ms, Event::Resume(worker, runs));
            }
            Fault::Absence(workers, away_ms, keeps_runs) => {
                for worker in workers {
                    let mut runs = std::mem::take(&mut self.machines[worker].runs);
                    runs.retain(|_, _| keeps_runs);
                    self.awaited.insert(worker);
                    self.inject(Fault::Death { worker, silent: true });
                    self.after(500, Event::Fault(Fault::Suspicion(worker, 0)));
                    self.after(away_ms + hash(worker) % 1_000, Event::Resume(worker, runs));
                }
            }
            Fault::LossOfRunAndCopy => self
                .copies
                .last()
                .copied()
                .into_iter()
                .flatten()
                .for_each(|it| self.inject(Fault::Restart(it))),
            Fault::Degrade(worker, health) => self.machines[worker].health = health,
            Fault::CutLink(from, to) => _ = self.cuts.insert((from, to)),
            Fault::Heal => self.cuts.clear(),
            Fault::Corruption(worker) => {
                self.machines[worker].runs.retain(|_, _| self.random.random_bool(0.7))
            }
            Fault::NewLeader => self.elect(),
            Fault::Suspicion(worker, lasts_ms) => {
                self.scheduler.worker_suspected(WorkerId(worker as u64), self.now());
                self.after(lasts_ms, Event::Clear(worker));
            }
        }
    }

    fn copy(&mut self, run: AttemptId, holder: usize, target: usize) {
        if !self.machines[target].is_alive || self.machines[target].health == Health::HungDisk {
            return;
        }
        let can_copy = self.machines[holder].health != Health::HungDisk
            && self.machines[target].health != Health::FullDisk
            && !self.cuts.contains(&(target, holder));
        let copy = self.machines[holder].runs.get(&run).filter(|_| can_copy).cloned();
        self.scheduler.copy_ended(WorkerId(target as u64), run, copy.is_some(), self.now());
        self.copies.extend(copy.is_some().then_some([holder, target]));
        self.machines[target].runs.extend(copy.map(|copy| (run, copy)));
    }

    fn redirect(&mut self, worker: usize, attempt: AttemptId, redirect: Redirect) {
        let tasks = &mut self.machines[worker].tasks;
        let Some(position) = tasks.iter().position(|task| task.attempt == attempt) else { return };
        let task = &mut tasks[position];
        match redirect {
            Redirect::Wait(_) => {
                return self.scheduler.attempt_stalled(WorkerId(worker as u64), attempt, self.now());
            }
            Redirect::DropTarget(target) => task.replica_targets.retain(|&other| other != target),
            Redirect::Skip(holders) => {
                self.skips += 1;
                self.skipping.insert(attempt);
                let kept = task.sources.iter().filter(|source| !holders.contains(&source.holder));
                task.sources = SourceList::new(kept.cloned().collect(), 0);
            }
            Redirect::Moved(moves) => {
                self.redirects_to_fragments +=
                    u32::from(moves.windows(2).any(|pair| pair[0].old == pair[1].old));
                task.sources = task.sources.redirected(&moves);
            }
        }
        self.start(worker, position);
    }

    fn repair(&mut self) {
        let (now, placement) = (self.now(), ReplicaPlacement::new(self.machines.iter().map(|it| &it.member)));
        let is_alive = |id: WorkerId| self.machines[id.0 as usize].is_alive;
        for (&file, holders) in &mut self.holders {
            if holders.iter().any(|&id| is_alive(id)) && !holders.iter().all(|&id| is_alive(id)) {
                holders.retain(|&id| is_alive(id));
                holders.extend(
                    placement.place(holders, None, 3, file.0, |id| is_alive(id).then(Default::default)),
                );
                self.scheduler.file_moved(file, holders, now);
            }
        }
    }

    /// The old leader's attempts run on, and some workers tell the new one of their runs too late.
    fn elect(&mut self) {
        let now = self.now();
        self.term += 1;
        self.progress = 0.0;
        let members = self.machines.iter().map(|machine| &machine.member);
        self.scheduler = JobScheduler::new(JobId(0), self.term, self.plan.clone(), members, now);
        for machine in self.machines.iter_mut().filter(|_| self.drops_queued_attempts) {
            machine.tasks.truncate(machine.member.cores as usize);
        }
        let mut work = Vec::new();
        for (worker, machine) in self.machines.iter().enumerate() {
            match machine {
                Machine { is_declared: true, .. } => self.scheduler.worker_lost(machine.member.id, now),
                Machine { is_draining: true, .. } => self.scheduler.worker_draining(machine.member.id, now),
                _ => {}
            }
            let running = machine
                .tasks
                .iter()
                .take(machine.member.cores as usize)
                .filter(|it| self.offers_attempts && !self.skipping.contains(&it.attempt));
            for (task, ongoing) in running.filter_map(|task| Some((task, OngoingAttempt::of(task)?))) {
                task.output_pass.iter().for_each(|pass| self.scheduler.adopt_pass(task.stage, pass));
                self.scheduler.resume(machine.member.id, ongoing, now);
            }
            let is_late = self.has_late_reports && self.term > 2 && self.random.random_bool(0.2);
            work.extend(machine.runs.values().map(|(output, _)| (worker, is_late, output.clone())));
        }
        self.holders.iter().for_each(|(&file, holders)| self.scheduler.file_moved(file, holders, now));
        work.shuffle(&mut self.random);
        for (worker, is_late, output) in work {
            match is_late {
                true => self.after(2_000, Event::Report(worker, output.attempt, Ok(output))),
                false => {
                    let pass = self.passes.iter().find(|pass| Some(pass.id) == output.pass);
                    pass.into_iter().for_each(|pass| self.scheduler.adopt_pass(output.stage, pass));
                    self.scheduler.adopt(WorkerId(worker as u64), output, now)
                }
            }
        }
        (0..self.machines.len()).for_each(|worker| self.request_tasks(worker));
    }

    fn apply_actions(&mut self) {
        self.scheduler.assert_invariants();
        while let Some(action) = self.scheduler.poll_action() {
            match action {
                SchedulerAction::Wake(worker) => self.request_tasks(worker.0 as usize),
                SchedulerAction::Cancel(worker, attempt) => {
                    let worker = worker.0 as usize;
                    let Machine { tasks, member, is_alive, .. } = &self.machines[worker];
                    self.cancellations += u32::from(
                        *is_alive && tasks.iter().take(member.cores as usize).any(|it| it.attempt == attempt),
                    );
                    if self.machines[worker].health != Health::HungDisk
                        && self.remove(worker, attempt).is_some()
                    {
                        self.after(1, Event::Report(worker, attempt, Err(TaskError::Cancelled)));
                    }
                }
                SchedulerAction::Redirect(worker, attempt, redirect) => {
                    self.redirect(worker.0 as usize, attempt, redirect)
                }
                SchedulerAction::SaveRun(..) | SchedulerAction::OpenRun(..) => {
                    panic!("no worker has a store")
                }
                SchedulerAction::CopyRun { run, holder, target } => {
                    let copied = Event::Copied { run, holder: holder.0 as usize, target: target.0 as usize };
                    self.after(self.copy_ms + hash(run) % 50, copied);
                }
                SchedulerAction::FetchFile(target, file) => {
                    let machine = &self.machines[target.0 as usize];
                    self.scheduler.fetch_ended(
                        target,
                        file.id,
                        machine.is_alive && machine.health == Health::Healthy,
                    );
                }
                // No job may depend on the answer.
                SchedulerAction::CheckRuns(_) => {}
                SchedulerAction::DropRun(worker, run) => {
                    // The command can be lost with its leader, and the next one then finds the run.
                    if self.random.random_bool(0.5) || self.disk_size.or(self.own_disk_size).is_some() {
                        self.machines[worker.0 as usize].runs.remove(&run);
                    }
                }
            }
        }
    }

    /// A worker asks only when the scheduler says that it should, so a missed wake-up hangs the job.
    fn request_tasks(&mut self, worker: usize) {
        let slots = self.machines[worker].member.cores as usize;
        while self.machines[worker].tasks.len() <= slots {
            let queued = self.machines[worker].tasks.len() == slots;
            let Some(task) = self.scheduler.next_task(WorkerId(worker as u64), queued, self.now()) else {
                return;
            };
            assert!(!self.machines[worker].is_declared && !self.machines[worker].is_draining);
            self.trace = hash((self.trace, worker, task.attempt, task.stage, task.ranges, &task.coverage));
            if matches!(self.plan.stage(task.stage), StageKind::Merge { .. }) {
                self.merged_ranges.insert((task.ranges.start, task.ranges.end));
            }
            self.passes.extend(task.output_pass.clone().filter(|pass| !self.passes.contains(pass)));
            if let Some(pass) = self.passes.iter().find(|pass| Some(pass.id) == task.input_pass) {
                let is_merge = matches!(self.plan.stage(task.stage), StageKind::Merge { .. });
                assert!(
                    is_merge || pass.keeps(task.ranges.start),
                    "a range was reduced in a pass that lacks it"
                );
            }
            self.machines[worker].tasks.push(task);
            if !queued {
                self.start(worker, self.machines[worker].tasks.len() - 1);
            }
        }
    }

    fn start(&mut self, worker: usize, position: usize) {
        let machine = &self.machines[worker];
        let Some(task) = machine.tasks.get(position).filter(|_| machine.is_alive) else { return };
        let usual = self.random.random_range(200..300) * (2 + hash(worker) % 3) / 2 * self.task_length;
        let duration = match (machine.health, self.unreachable(worker, task)) {
            (Health::HungDisk, _) => return,
            (Health::FullDisk, _) => 1,
            (_, Some(peer)) if self.machines[peer].refuses => 1,
            (_, Some(_)) => NETWORK_TIMEOUT_MS,
            (Health::Weak, None) => usual * 4,
            (Health::Slow, None) => usual * 40,
            (Health::Healthy, None) => usual,
        };
        self.after(duration, Event::End(worker, task.attempt));
    }

    fn unreachable(&self, worker: usize, task: &TaskDescription) -> Option<usize> {
        let sources = task.sources.iter().map(|source| (source.holder, false));
        let mut peers = sources.chain(task.replica_targets.iter().map(|&peer| (peer, true)));
        let fails = |&(peer, writes): &(WorkerId, bool)| {
            let machine = &self.machines[peer.0 as usize];
            let is_degraded =
                machine.health == Health::HungDisk || (writes && machine.health == Health::FullDisk);
            !machine.is_alive || is_degraded || self.cuts.contains(&(worker, peer.0 as usize))
        };
        peers.find(fails).map(|(peer, _)| peer.0 as usize)
    }

    fn remove(&mut self, worker: usize, attempt: AttemptId) -> Option<TaskDescription> {
        let machine = &mut self.machines[worker];
        let (position, slots) =
            (machine.tasks.iter().position(|it| it.attempt == attempt)?, machine.member.cores);
        let task = machine.tasks.remove(position);
        if position < slots as usize {
            self.start(worker, slots as usize - 1);
        }
        Some(task)
    }

    fn end(&mut self, worker: usize, attempt: AttemptId) {
        if self.machines[worker].health == Health::HungDisk || !self.machines[worker].is_alive {
            return;
        }
        let Some(task) = self.remove(worker, attempt) else { return };
        let result = self.execute(worker, &task).map(|(mut output, value)| {
            (self.tamper)(&mut output);
            self.machines[worker].runs.insert(attempt, (output.clone(), value));
            output
        });
        self.full_disk_errors +=
            u32::from(result.as_ref().is_err_and(|it| it.full_disk(WorkerId(0)).is_some()));
        let (delay, repeat) = (self.random.random_range(1..20), self.random.random_range(20..5_000));
        if self.random.random_bool(0.05) {
            self.after(repeat, Event::Report(worker, attempt, result.clone()));
        }
        self.after(delay, Event::Report(worker, attempt, result));
    }

    fn execute(&self, worker: usize, task: &TaskDescription) -> Result<(TaskOutput, u64), TaskError> {
        if self.machines[worker].health == Health::FullDisk {
            return Err(TaskError::Local("the disk is full".into()));
        }
        if let Some(peer) = self.unreachable(worker, task) {
            let id = WorkerId(peer as u64);
            return Err(match self.machines[peer].refuses {
                true => TaskError::Peer { peer: id, detail: "connection refused".into() },
                false => TaskError::Unresponsive { peer: id, detail: "no answer".into() },
            });
        }
        let node = &self.stages[usize::from(task.stage.0)];
        let position = task.key().position;
        self.check_size(task)?;
        let is_reduce = matches!(node.kind, StageKind::Reduce { .. });
        let run_bytes = if is_reduce { ByteCount::mib(1) } else { self.map_run_bytes };
        let run_bytes = ByteCount(
            (run_bytes.0 as f64 * task.output_pass.as_ref().map_or(1.0, |pass| pass.share())) as u64,
        );
        let runs = self
            .machines
            .iter()
            .flat_map(|it| it.runs.values())
            .filter(|(output, _)| output.files.is_empty());
        if self.disk_size.is_some_and(|size| {
            task.output_tag().is_some()
                && runs.map(|(it, _)| it.stats.run_bytes).sum::<ByteCount>() + run_bytes > size
        }) {
            return Err(TaskError::Local(std::io::Error::from_raw_os_error(28).to_string()));
        }
        if self.own_disk_size.is_some_and(|size| self.machines[worker].run_bytes() + run_bytes.0 > size.0) {
            return Err(TaskError::Local("the disk is full".into()));
        }
        let mut stats = TaskStats { run_bytes, ..TaskStats::default() };
        let (coverage, mut value) =
            if node.kind == StageKind::Map { self.map(node, task, &mut stats)? } else { self.read(task)? };
        let is_last = usize::from(task.stage.0) + 1 == self.stages.len();
        let is_repartition = matches!(task.fragment, Some(Fragment::Repartition(_)));
        if !node.is_merge() && !is_repartition {
            let broadcasts = task.materialized.broadcasts.iter().map(|files| self.read_files(files));
            // A file's id is its value, so no two stages may have the same values.
            value = hash((value, node.position, position, broadcasts.collect::<Result<Vec<_>, _>>()?));
            let mut first_bucket = 0;
            if let Some(Fragment::Reduce(partitioning, buckets)) = &task.fragment {
                let before = |bucket| value_before(value, *partitioning, bucket);
                value = before(buckets.end).wrapping_sub(before(buckets.start));
                first_bucket = buckets.start;
            }
            if is_last && (position, first_bucket) == (0, 0) {
                stats.grouped_rows =
                    (0..self.splits.count()).map(rows_of).sum::<u64>() * u64::from(self.plan.work_factor);
            }
        }
        let holders = [WorkerId(worker as u64)]
            .into_iter()
            .filter(|&id| task.keeps_replica_on(id))
            .chain(task.replica_targets.iter().copied())
            .collect();
        // The model stores the file's range in its row count, and marks a corrupt file with a size of zero.
        let is_corrupt = self.corrupts_files && !is_last && hash(task.attempt).is_multiple_of(16);
        let size = if is_corrupt { ByteCount(0) } else { self.file_size };
        let file = StoredFile { id: FileId(value), size, rows: position.into(), holders };
        let files = if task.output_tag().is_none() { vec![file] } else { Vec::new() };
        Ok((TaskOutput::new(task, coverage, files, stats), value))
    }

    fn read_files(&self, files: &[StoredFile]) -> Result<u64, TaskError> {
        files.iter().try_fold(0u64, |sum, file| {
            let has_holder = file.holders.iter().any(|holder| self.machines[holder.0 as usize].is_alive);
            match has_holder && file.size.0 > 0 {
                true => Ok(sum.wrapping_add(file.id.0)),
                false => Err(TaskError::FileUnreadable { file: file.id, detail: "no holder gave it".into() }),
            }
        })
    }

    /// A few slices of each stage are oversize, and which they are changes with the leader.
    fn check_size(&self, task: &TaskDescription) -> Result<(), TaskError> {
        let draw = hash((task.stage, task.ranges.start, task.attempt.term / 2));
        if task.max_input_bytes.is_none()
            || !self.has_oversize_tasks
            || !draw.is_multiple_of(2 + self.machines.len() as u64 / 4)
        {
            return Ok(());
        }
        let bytes = ByteCount(ByteCount::mib(1 + hash(draw) % 8).0 / task.sources.len().max(1) as u64);
        let bytes_by_holder: Vec<_> = task.sources.iter().map(|source| (source.holder, bytes)).collect();
        match bytes_by_holder.is_empty() {
            true => Ok(()),
            false => Err(TaskError::InputTooLarge {
                bytes_by_holder,
                received: ByteCount(0),
                guide: Default::default(),
            }),
        }
    }

    fn map(
        &self,
        node: &StageNode,
        task: &TaskDescription,
        stats: &mut TaskStats,
    ) -> Result<(Coverage, u64), TaskError> {
        let Some(split) = node.first_split.map(|first| first + task.key().position) else {
            return Ok((task.coverage.clone(), self.read_files(&task.materialized.scanned)?));
        };
        let (input, slices) = self.splits.get(&self.plan.inputs, split);
        for slice in slices {
            if let FileLocation::Stored { id, .. } = self.plan.inputs[input].files.get(slice.file).location
                && self.holders[&id].iter().all(|holder| !self.machines[holder.0 as usize].is_alive)
            {
                return Err(TaskError::FileUnreadable { file: id, detail: "its holders are dead".into() });
            }
        }
        (stats.input_rows, stats.kept_rows) = (1000, rows_of(split));
        stats.routed_rows = stats.kept_rows * u64::from(self.plan.work_factor);
        Ok((task.coverage.clone(), hash(split)))
    }

    fn read(&self, task: &TaskDescription) -> Result<(Coverage, u64), TaskError> {
        let (mut sets, mut sum) = (Vec::new(), 0u64);
        for (holder, run) in task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run))) {
            let lost = || TaskError::RunLost { holder, run, detail: "not found".into(), is_in_store: false };
            let (output, value) = self.machines[holder.0 as usize].runs.get(&run).ok_or_else(lost)?;
            let producer = &self.stages[usize::from(output.stage.0)];
            assert!(
                output.pass == task.input_pass || output.stage == task.stage,
                "a run of another pass was read"
            );
            match task.fragment {
                Some(Fragment::Reduce(..)) => assert_eq!(output.stage, task.stage),
                _ => assert_eq!(producer.consumer, Some(task.stage.0.into())),
            }
            sets.push(match (producer.kind, &output.fragment) {
                (_, Some(Fragment::Repartition(made))) => {
                    assert!(matches!(&task.fragment, Some(Fragment::Reduce(read, _)) if read == made));
                    assert_eq!(output.ranges, task.ranges);
                    output.coverage.clone()
                }
                (_, Some(Fragment::Reduce(partitioning, buckets))) => Coverage::partial(
                    producer.first_piece + output.ranges.start,
                    *partitioning,
                    buckets.clone(),
                ),
                (StageKind::Reduce { .. }, _) => Coverage::one(producer.first_piece + output.ranges.start),
                (StageKind::Map, _) if output.ranges.contains(task.ranges) => {
                    Coverage::one(producer.first_piece + output.coverage.iter().next().unwrap())
                }
                _ if output.ranges.contains(task.ranges) => output.coverage.clone(),
                _ => panic!("a run of {} was to be read for {}", output.ranges, task.ranges),
            });
            sum = sum.wrapping_add(*value);
        }
        Ok((Coverage::disjoint_union(&sets).expect("sources that do not overlap"), sum))
    }

    /// Returns the value of each task of one of the plan's stages, from the plan alone.
    fn reference(&self, position: usize) -> Vec<u64> {
        let stage = &self.plan.stages[position];
        let total = |position| self.reference(position).into_iter().fold(0, u64::wrapping_add);
        let inputs: Vec<u64> = match stage.source.clone() {
            StageSource::Inputs(own) => self.splits.of_inputs(own).map(hash).collect(),
            StageSource::Materialized(other) => self.reference(other),
            StageSource::Generated { tasks } => vec![0; tasks as usize],
            StageSource::Exchange(own) => {
                let producers =
                    (0..position).filter(|&it| self.plan.stages[it].sink == StageSink::Exchange(own));
                vec![
                    producers.map(total).fold(0, u64::wrapping_add);
                    self.plan.exchanges[own].ranges as usize
                ]
            }
        };
        let broadcasts: Vec<u64> = stage.broadcasts.iter().copied().map(total).collect();
        inputs
            .into_iter()
            .zip(0u32..)
            .map(|(input, task)| hash((input, position, task, &broadcasts)))
            .collect()
    }

    fn check(&self, finished: &CompletedJob) {
        let values = self.reference(self.plan.stages.len() - 1);
        let ranges = finished.manifest.files.chunk_by(|a, b| a.rows == b.rows);
        let saved = ranges.map(|files| files.iter().map(|file| file.id.0).fold(0, u64::wrapping_add));
        assert!(saved.eq(values), "the result is not exact");
        assert_eq!(finished.receipt.kept_rows, (0..self.splits.count()).map(rows_of).sum::<u64>());
        assert_eq!(self.scheduler.report().input.rows, u64::from(self.splits.count()) * 1000);
        let domains: BTreeSet<_> =
            self.machines.iter().map(|machine| &machine.member.failure_domain).collect();
        for file in &finished.manifest.files {
            let holders = || file.holders.iter().map(|id| &self.machines[id.0 as usize]);
            let domains_used: BTreeSet<_> = holders().map(|machine| &machine.member.failure_domain).collect();
            assert!(
                holders().all(|machine| !machine.is_declared) && domains_used.len() == file.holders.len()
            );
            assert!(domains_used.len() >= domains.len().min(2), "{file:?} has too few copies");
        }
    }
}

impl Machine {
    fn run_bytes(&self) -> u64 {
        self.runs.values().filter(|(it, _)| it.files.is_empty()).map(|(it, _)| it.stats.run_bytes.0).sum()
    }

    fn new(member: Member) -> Self {
        Self {
            member,
            is_alive: true,
            is_declared: false,
            is_draining: false,
            refuses: false,
            health: Health::Healthy,
            tasks: Vec::new(),
            runs: BTreeMap::new(),
        }
    }
}
