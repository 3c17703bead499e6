//! The machines: their attempts, their disks, and the copies between them.
//!
//! A reader stalls within one bucket of a lost source, and is slowed by the disks that it shares with other readers.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;
use tidewater_types::{
    AttemptId, ByteCount, FileId, OngoingAttempt, Pass, Redirect, StageId, StoredFile, TaskDescription,
    TaskError, TaskOutput, TaskStats,
};

use super::costs::{Cost, Costs, Sources};
use super::leader::Message;
use super::{SLOTS, STEP_S, id_of, index_of};

const DISK_BYTES_PER_S: f64 = 500e6;
const BUCKETS_PER_RANGE: f64 = 10.0;
/// A copy asks for this share of its holder's disk.
const COPY_SHARE: f64 = 0.4;
/// A reader that lacks a source fails if it hears nothing of that for so long.
const REDIRECT_TIMEOUT_S: f64 = 5.0;
/// It reports the source when it learns of its death.
const REFUSAL_S: f64 = 2.0;
/// An extra slot waits this long for each loan before its own and for that, unless its worker has just had one.
const LOAN_S: f64 = 920e6 / DISK_BYTES_PER_S;
const TASK_OVERHEAD_S: f64 = 0.02;

pub struct Attempt {
    task: TaskDescription,
    sources: Rc<Sources>,
    cost: Cost,
    /// The share of its work that remains, and what will remain when it lacks a source.
    left: f64,
    stalls_at: Option<f64>,
    seconds_in_slot: f64,
    seconds_untold: f64,
    is_waiting: bool,
    has_stalled: bool,
    may_skip: bool,
    /// In an extra slot, how long it has yet to wait for its memory.
    loan_s: Option<f64>,
}

#[derive(Default)]
pub struct Machine {
    pub speed: f64,
    pub is_dead: bool,
    /// Those in extra slots come first. They and the next [`SLOTS`] run.
    pub attempts: Vec<Attempt>,
    /// The last step in which an extra slot had its memory.
    pub last_loan: u64,
    /// What it holds, and the bytes of each run.
    pub outputs: BTreeMap<AttemptId, (TaskOutput, f64)>,
    pub free_disk: f64,
    /// The latest pass that each stage has written for here.
    pub passes: BTreeMap<StageId, Arc<Pass>>,
}

impl Machine {
    pub fn extras(&self) -> usize {
        self.attempts.iter().take_while(|it| it.loan_s.is_some()).count()
    }

    fn running(&mut self) -> impl Iterator<Item = &mut Attempt> {
        let count = SLOTS + self.extras();
        self.attempts.iter_mut().take(count)
    }
}

struct Copy {
    run: AttemptId,
    holder: usize,
    target: usize,
    bytes_left: f64,
}

pub struct Fleet {
    pub machines: Vec<Machine>,
    pub maps: u64,
    pub full_disks: u64,
    pub copies_started: u64,
    /// In slot seconds.
    pub stalled_s: f64,
    pub cancelled_s: f64,
    costs: Costs,
    random: StdRng,
    copies: Vec<Copy>,
    step: u64,
}

impl Fleet {
    pub fn new(costs: Costs, random: StdRng) -> Self {
        let (machines, copies) = Default::default();
        Self {
            machines,
            maps: 0,
            full_disks: 0,
            copies_started: 0,
            stalled_s: 0.0,
            cancelled_s: 0.0,
            costs,
            random,
            copies,
            step: 0,
        }
    }

    pub fn start(&mut self, worker: usize, task: TaskDescription, is_extra: bool) {
        let sources = self.costs.sources(&task.sources);
        let mut cost = self.costs.of(&task, &sources);
        cost.seconds = TASK_OVERHEAD_S + cost.seconds * self.random.random_range(0.9..1.1);
        let machine = &mut self.machines[worker];
        let loans = if machine.last_loan + 1 >= self.step { 0 } else { machine.extras() + 1 };
        let at = if is_extra { 0 } else { machine.attempts.len() };
        machine.attempts.insert(
            at,
            Attempt {
                loan_s: is_extra.then_some(loans as f64 * LOAN_S),
                task,
                sources,
                cost,
                left: 1.0,
                stalls_at: None,
                seconds_in_slot: 0.0,
                seconds_untold: 0.0,
                is_waiting: false,
                has_stalled: false,
                may_skip: false,
            },
        );
    }

    pub fn cancel(&mut self, worker: usize, attempt: AttemptId) {
        for it in self.machines[worker].attempts.extract_if(.., |it| it.task.attempt == attempt) {
            self.cancelled_s += it.cost.seconds * (1.0 - it.left);
        }
    }

    pub fn redirect(&mut self, worker: usize, attempt: AttemptId, redirect: &Redirect) {
        let Some(it) = self.machines[worker].attempts.iter_mut().find(|it| it.task.attempt == attempt) else {
            return;
        };
        match redirect {
            Redirect::Wait(_) => {}
            Redirect::Moved(moves) => it.sources = self.costs.after_moves(&it.sources, moves),
            Redirect::Skip(holders) => {
                it.sources = self.costs.skip(&mut it.task, &it.sources, holders);
                it.cost.written_bytes = self.costs.of(&it.task, &it.sources).written_bytes;
                it.may_skip = true;
            }
            Redirect::DropTarget(target) => return it.task.replica_targets.retain(|other| other != target),
        }
        it.is_waiting = matches!(redirect, Redirect::Wait(_));
        it.has_stalled &= it.is_waiting;
    }

    pub fn copy(&mut self, run: AttemptId, holder: usize, target: usize) {
        let bytes_left = self.machines[holder].outputs.get(&run).map_or(0.0, |it| it.1);
        self.copies_started += 1;
        self.copies.push(Copy { run, holder, target, bytes_left });
    }

    pub fn drop_run(&mut self, worker: usize, run: AttemptId) {
        let machine = &mut self.machines[worker];
        machine.free_disk += machine.outputs.remove(&run).map_or(0.0, |it| it.1);
    }

    /// Returns the attempts that a new leader may continue, and cancels the worker's others.
    pub fn begin_session(&mut self, worker: usize) -> Vec<OngoingAttempt> {
        let mut ongoing = Vec::new();
        let mut cancelled = Vec::new();
        let extras = self.machines[worker].extras();
        for (position, it) in self.machines[worker].attempts.iter().enumerate() {
            let has_slot = (extras..extras + SLOTS).contains(&position);
            match OngoingAttempt::of(&it.task).filter(|_| has_slot && !it.is_waiting && !it.may_skip) {
                Some(attempt) => ongoing.push(attempt),
                None => cancelled.push(it.task.attempt),
            }
        }
        cancelled.into_iter().for_each(|attempt| self.cancel(worker, attempt));
        ongoing
    }

    /// Advances by one step, and returns what the workers report.
    pub fn work(&mut self) -> Vec<Message> {
        self.step += 1;
        let load = self.share_disks();
        let mut messages = Vec::new();
        let mut ended = Vec::new();
        for (worker, machine) in self.machines.iter_mut().enumerate().filter(|it| !it.1.is_dead) {
            let working = machine.running().filter(|it| !it.is_stalled() && it.loan_s <= Some(0.0)).count();
            let speed = machine.speed * SLOTS as f64 / working.max(SLOTS) as f64;
            if machine.attempts.iter().any(|it| it.loan_s.is_some_and(|wait| wait <= 0.0)) {
                machine.last_loan = self.step;
            }
            for it in machine.running() {
                if let Some(wait) = it.loan_s.as_mut().filter(|wait| **wait > 0.0) {
                    *wait -= STEP_S;
                    continue;
                }
                if it.is_stalled() {
                    if it.seconds_untold < REFUSAL_S && it.seconds_untold + STEP_S >= REFUSAL_S {
                        messages.push(Message::Refused(worker, it.task.attempt, it.sources.clone()));
                    }
                    self.stalled_s += STEP_S;
                    it.seconds_untold = if it.is_waiting { 0.0 } else { it.seconds_untold + STEP_S };
                    if it.is_waiting && !std::mem::replace(&mut it.has_stalled, true) {
                        messages.push(Message::Stalled(worker, it.task.attempt));
                    }
                    continue;
                }
                let done = speed / it.sources.slowdown.get() * STEP_S / it.cost.seconds;
                it.left = (it.left - done).max(it.stalls_at.unwrap_or(0.0));
                it.seconds_in_slot += STEP_S;
            }
            let has_ended = |it: &mut Attempt| it.left <= 0.0 || it.seconds_untold > REDIRECT_TIMEOUT_S;
            ended.extend(machine.attempts.extract_if(.., has_ended).map(|it| (worker, it)));
        }
        for (worker, attempt) in ended {
            messages.push(Message::Ended(worker, attempt.task.attempt, self.store(worker, attempt).into()));
        }
        self.advance_copies(&load, &mut messages);
        messages
    }

    /// Sets each list's slowdown, and returns how many times its rate is asked of each disk.
    fn share_disks(&mut self) -> Vec<f64> {
        let is_dead = Vec::from_iter(self.machines.iter().map(|it| it.is_dead));
        let mut lists = Vec::new();
        for machine in self.machines.iter_mut().filter(|it| !it.is_dead) {
            let speed = machine.speed;
            for it in machine.running() {
                let sources = &it.sources;
                if sources.step.replace(self.step) != self.step {
                    sources.demand.set(0.0);
                    sources.lacks_holder.set(sources.holders.iter().any(|&(holder, _)| is_dead[holder]));
                    lists.push(sources.clone());
                }
                let end_of_bucket = (it.left * BUCKETS_PER_RANGE + 1e-6).floor() / BUCKETS_PER_RANGE;
                it.stalls_at =
                    sources.lacks_holder.get().then(|| it.stalls_at.unwrap_or(end_of_bucket.max(0.01)));
                if !it.is_stalled() {
                    sources.demand.update(|demand| demand + it.cost.ranges * speed / it.cost.seconds);
                }
            }
        }
        let mut load = vec![0.0; is_dead.len()];
        for list in &lists {
            list.holders
                .iter()
                .for_each(|&(it, bytes)| load[it] += bytes * list.demand.get() / DISK_BYTES_PER_S);
        }
        self.copies.iter().for_each(|copy| load[copy.holder] += COPY_SHARE);
        for list in &lists {
            let slowed: f64 = list.holders.iter().map(|&(it, bytes)| bytes * load[it].max(1.0)).sum();
            list.slowdown.set((slowed / list.bytes_per_range.max(1.0)).max(1.0));
        }
        load
    }

    /// Writes an attempt's run, or the replicas of its file, unless a disk has no room.
    fn store(&mut self, worker: usize, attempt: Attempt) -> Result<TaskOutput, TaskError> {
        let Attempt { task, sources, cost, seconds_in_slot, left, .. } = attempt;
        if left > 0.0 {
            self.cancelled_s += cost.seconds * (1.0 - left);
            let dead = sources.holders.iter().find(|it| self.machines[it.0].is_dead);
            return Err(dead.map_or(TaskError::Cancelled, |it| TaskError::Peer {
                peer: id_of(it.0),
                detail: "no answer".into(),
            }));
        }
        let (bytes, size) = (cost.written_bytes, ByteCount(cost.written_bytes as u64));
        let writes_file = task.output_tag().is_none();
        let writer = Some(id_of(worker)).filter(|id| !writes_file || task.keeps_replica_on(*id));
        let holders = Vec::from_iter(writer.into_iter().chain(task.replica_targets.iter().copied()));
        if let Some(&full) = holders.iter().find(|&&it| self.machines[index_of(it)].free_disk < bytes) {
            self.full_disks += 1;
            self.cancelled_s += cost.seconds;
            let detail = "its disk is full".into();
            return Err(if Some(full) == writer {
                TaskError::Local(detail)
            } else {
                TaskError::Peer { peer: full, detail }
            });
        }
        holders.iter().for_each(|&it| self.machines[index_of(it)].free_disk -= bytes);
        self.machines[worker].passes.extend(task.output_pass.clone().map(|pass| (task.stage, pass)));
        self.maps += u64::from(self.costs.is_map(&task));
        let stats = TaskStats {
            run_bytes: if writes_file { ByteCount(0) } else { size },
            received_bytes: ByteCount((sources.bytes_per_range * cost.ranges) as u64),
            milliseconds: (seconds_in_slot * 1e3) as u32,
            ..TaskStats::default()
        };
        let id = FileId(u64::from(task.attempt.term) << 32 | u64::from(task.attempt.serial));
        let files = Vec::from_iter(writes_file.then_some(StoredFile { id, size, rows: 1, holders }));
        let output = TaskOutput::new(&task, task.coverage.clone(), files, stats);
        self.machines[worker]
            .outputs
            .insert(task.attempt, (output.clone(), if writes_file { 0.0 } else { bytes }));
        Ok(output)
    }

    fn advance_copies(&mut self, load: &[f64], messages: &mut Vec<Message>) {
        let machines = &mut self.machines;
        self.copies.retain_mut(|Copy { run, holder, target, bytes_left }| {
            *bytes_left -= COPY_SHARE * DISK_BYTES_PER_S * STEP_S / load[*holder].max(1.0);
            let source = machines[*holder].outputs.get(run).filter(|_| !machines[*holder].is_dead);
            let source =
                source.filter(|it| !machines[*target].is_dead && it.1 <= machines[*target].free_disk);
            if source.is_some() && *bytes_left > 0.0 {
                return true;
            }
            messages.push(Message::CopyEnded(*target, *run, source.is_some()));
            if let Some(copy) = source.cloned() {
                machines[*target].free_disk -= copy.1;
                machines[*target].outputs.insert(*run, copy);
            }
            false
        });
    }
}

impl Attempt {
    fn is_stalled(&self) -> bool {
        self.stalls_at.is_some_and(|at| self.left <= at)
    }
}
