//! One job's task graph, as the leader keeps it: who runs what, and what is redone after a fault.
//!
//! There is no I/O and no clock here. Events come in as calls that carry `now`, and tasks and
//! [`Wish`]es go out, so the same calls always give the same answers. Liveness, messages and sharing
//! slots between jobs are the caller's business.
//!
//! - One attempt at each task is accepted, and only if it is exactly what was asked for.
//! - A run joins one batch, after it is accepted, and stays there. So nothing is counted twice.
//! - Lost work is redone only while something needs it, in the same pieces, and before other work.
//! - Every retry has a limit, every attempt a deadline, and the job a [`Schedule::time_bound`].
//! - A job succeeds only when each range covers each piece once, the rows add up, and the result
//!   has its copies.
//!
//! In reading order: `stage`, `crew` and `workers` are the state; `grid` lays it out; `lineage` and
//! `adopt` decide what is to be done; `dispatch`, `balance` and `pairs` decide where; `attempts`,
//! `blame`, `loss` and `crashes` see it through; `result` and `report` end it.

mod adopt;
mod attempts;
mod balance;
mod blame;
mod compact;
mod crashes;
mod crew;
mod dispatch;
mod grid;
mod lineage;
mod loss;
mod pairs;
mod placement;
mod report;
mod result;
mod stage;
mod workers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use placement::Placement;
use tidewater_model::{
    AttemptId, ByteCount, Failure, FailureKind, FileId, JobId, JobPlan, Manifest, Member, MemoryPlan,
    Receipt, Sealed, Splits, StoredFile, Task, TaskError, WorkerId,
};

use crate::stage::{Stage, TaskId};
use crate::workers::{Standing, Who, Workers};

/// A job gets this long, and the time for each worker to group its share of the input at this rate.
const LEAST_TIME_BOUND: Duration = Duration::from_secs(15 * 60);
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

/// Something for the caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// This worker was refused a task, and may now have one: ask again.
    Wake(WorkerId),
    /// Stop this attempt. It has already been written off, and its end need not be reported.
    Cancel(WorkerId, AttemptId),
    /// Delete this attempt's run, and forget its sealed work. Never given for files of the result.
    Drop(WorkerId, AttemptId),
}

/// A job whose coverage adds up, ready to commit.
#[derive(Clone, Debug, PartialEq)]
pub struct Finished {
    pub manifest: Manifest,
    pub receipt: Receipt,
}

/// It *starts* at the first call of [`Schedule::next_task`] or [`Schedule::tick`]. Until then it only
/// gathers what it is told, about workers and about work from earlier terms.
#[derive(Debug)]
pub struct Schedule {
    job: JobId,
    term: u32,
    plan: Arc<JobPlan>,
    splits: Splits,
    input_size: ByteCount,
    created: Duration,
    time_bound: Duration,
    started: bool,
    /// What waits for the start.
    candidates: adopt::Candidates,
    moved_files: BTreeMap<FileId, Vec<WorkerId>>,

    stages: Vec<Stage>,
    workers: Workers,
    directory: grid::Directory,
    budget: pairs::Budget,
    /// Bytes for each slot, as of the last tick.
    median_received: u64,

    next_serial: u32,
    attempts: BTreeMap<(TaskId, Who), attempts::Attempt>,
    mishaps: BTreeMap<TaskId, Vec<blame::Mishap>>,
    /// Failed tasks, by when their pause ends.
    retries: BTreeSet<(Duration, TaskId)>,
    /// When a reader gave up waiting, and for whom. These have yet to be judged.
    silent_links: Vec<(Duration, Who, Option<Who>)>,
    crashes: crashes::CrashTracker,
    /// Workers whose runs have been given up.
    lost: Vec<WorkerId>,
    suspects: Vec<WorkerId>,
    stranded_since: Option<Duration>,

    /// The result's files, by range.
    results: BTreeMap<u32, Vec<StoredFile>>,
    placement: Option<Placement>,
    domains: result::Domains,

    connections: pairs::Pairs,
    totals: report::Totals,
    progress: f64,
    wishes: VecDeque<Wish>,
    outcome: Option<Result<Finished, Failure>>,
}

impl Schedule {
    /// Give every member, and then call [`Schedule::worker_lost`] for those that are down: they too
    /// count for the copysets, and for whether the result needs two failure domains.
    pub fn new<'a>(
        job: JobId,
        term: u32,
        plan: Arc<JobPlan>,
        members: impl IntoIterator<Item = &'a Member>,
        now: Duration,
    ) -> Self {
        let splits = Splits::of(&plan.input);
        let members: Vec<_> = members.into_iter().collect();
        // Any of them may come to lead.
        let cap = members.iter().map(|member| member.memory).min().unwrap_or_default();
        let (stages, outcome) = match Stage::all(&plan, splits.count(), cap.max(MemoryPlan::SMALLEST_CAP)) {
            Ok(stages) => (stages, None),
            Err(failure) => (Vec::new(), Some(Err(failure))),
        };
        let mut schedule = Self {
            job,
            term,
            input_size: plan.input.size(),
            totals: report::Totals::new(&plan.input),
            plan,
            splits,
            created: now,
            time_bound: LEAST_TIME_BOUND,
            started: false,
            candidates: BTreeMap::new(),
            moved_files: BTreeMap::new(),
            stages,
            workers: Workers::default(),
            directory: grid::Directory::default(),
            budget: pairs::Budget::default(),
            median_received: 0,
            next_serial: 0,
            attempts: BTreeMap::new(),
            mishaps: BTreeMap::new(),
            retries: BTreeSet::new(),
            silent_links: Vec::new(),
            crashes: crashes::CrashTracker::default(),
            lost: Vec::new(),
            suspects: Vec::new(),
            stranded_since: None,
            results: BTreeMap::new(),
            placement: None,
            domains: result::Domains::default(),
            connections: pairs::Pairs::default(),
            progress: 0.0,
            wishes: VecDeque::new(),
            outcome,
        };
        members.into_iter().for_each(|member| schedule.admit(member, now));
        schedule.check_copies(now);
        let share = schedule.input_size.0 / schedule.workers.all().len().max(1) as u64;
        let work = share.saturating_mul(schedule.plan.grouping_sets.max(1).into());
        schedule.time_bound += attempts::time_for(work, SLOWEST_BYTES_PER_SECOND);
        schedule
    }

    /// The longest that this schedule runs before it fails the job: 15 minutes, and a second for each
    /// MiB of input per worker and grouping set.
    pub fn time_bound(&self) -> Duration {
        self.time_bound
    }

    /// Keeps work that was sealed under an earlier leader, as far as it fits. Merged runs that come
    /// after the start seldom do.
    pub fn adopt(&mut self, worker: WorkerId, sealed: Sealed, now: Duration) {
        if let Some(who) = self.heed(worker) {
            self.consider(who, sealed, now);
        }
    }

    /// A task for a worker. `queued` says that its slots are all busy, so that the task would wait.
    ///
    /// After a refusal, ask again when one of the worker's attempts ends, or on [`Wish::Wake`].
    pub fn next_task(&mut self, worker: WorkerId, queued: bool, now: Duration) -> Option<Task> {
        self.start(now);
        let who = self.heed(worker)?;
        let is_fit = self.workers[who].is_usable() && !self.workers[who].record.is_resting(now);
        let task = is_fit.then(|| self.choose(who, queued, now)).flatten();
        if !queued || task.is_some() {
            self.workers[who].seen_at = now;
        }
        self.workers[who].idle = !queued && task.is_none();
        Some(self.begin(task?, who, queued, now))
    }

    /// Repeats, and reports of attempts that were cancelled or belong to other terms, are safe.
    pub fn sealed(&mut self, worker: WorkerId, sealed: Sealed, now: Duration) {
        let Some(who) = self.heed(worker) else { return };
        match self.task_of(who, sealed.attempt) {
            Some(task) => self.complete(task, who, sealed, now),
            None => self.consider(who, sealed, now),
        }
    }

    /// An attempt that never reached its worker fails with [`TaskError::Cancelled`].
    pub fn failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {
        let Some(who) = self.heed(worker) else { return };
        if let Some(task) = self.task_of(who, attempt) {
            let overrun = self.overrun(task, who, now);
            self.end(task, who, now);
            self.handle_error(task, who, error, overrun, now);
        }
    }

    /// A worker has joined, has come back after being lost, or no longer drains.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {
        if self.outcome.is_none() {
            self.admit(member, now);
            self.check_copies(now);
        }
    }

    /// A worker takes no new tasks or copies, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {
        if let Some(who) = self.heed(worker).filter(|&who| self.workers[who].standing == Standing::Up) {
            self.change(who, now, |worker| worker.standing = Standing::Draining);
        }
    }

    /// Whether a worker runs an attempt, or holds a run or a copy that the job may need.
    pub fn uses(&self, worker: WorkerId) -> bool {
        let is_busy = |who| {
            let worker: &workers::Worker = &self.workers[who];
            worker.runs > 0 || !worker.attempts.is_empty() || worker.suspicion.stands()
        };
        let has_copy = || {
            self.attempts.values().any(|attempt| attempt.copies.contains(&worker))
                || self.results.values().flatten().any(|file| file.holders.contains(&worker))
        };
        self.heed(worker).is_some_and(|who| is_busy(who) || has_copy())
    }

    /// Repair has changed who holds a file. One that is not in the input is ignored.
    pub fn file_moved(&mut self, file: FileId, holders: &[WorkerId], now: Duration) {
        match self.started {
            _ if holders.is_empty() => {}
            true => self.rehome(file, holders, now),
            false => _ = self.moved_files.insert(file, holders.to_vec()),
        }
    }

    /// Sends retries, backups and guests, and checks deadlines. Call it about every 100 ms.
    pub fn tick(&mut self, now: Duration) {
        self.start(now);
        if self.outcome.is_some() {
            return;
        }
        self.judge_silent_links(now);
        self.pardon(now);
        self.watch_attempts(now);
        self.relieve_the_absent(now);
        self.retry_suspects_first(now);
        self.send_retries(now);
        self.close_dry_pools(now);
        self.balance(now);
        self.measure_progress();
        self.fail_if_stranded(now);
        if now > self.created + self.time_bound {
            let message = format!("the job did not end within its bound of {} s", self.time_bound.as_secs());
            self.fail(Failure::new(FailureKind::Faults, message));
        }
    }

    /// Drain these after every other call.
    pub fn poll_wish(&mut self) -> Option<Wish> {
        self.wishes.pop_front()
    }

    /// Only [`Schedule::reconsider`] changes one. The caller drops all of the job's attempts and runs.
    pub fn outcome(&self) -> Option<&Result<Finished, Failure>> {
        self.outcome.as_ref()
    }

    /// Tells the schedule something even if it has succeeded, for a caller that has not committed the
    /// result yet. The success stands unless `change` leaves a file with too few copies.
    pub fn reconsider(&mut self, change: impl FnOnce(&mut Self)) {
        let had_succeeded = self.outcome.take_if(|outcome| outcome.is_ok()).is_some();
        change(self);
        if had_succeeded {
            self.finish_if_complete();
        }
    }

    /// The worker, if it is known and the job has not ended.
    fn heed(&self, worker: WorkerId) -> Option<Who> {
        self.workers.find(worker).filter(|_| self.outcome.is_none())
    }

    fn admit(&mut self, member: &Member, now: Duration) {
        let Some(who) = self.workers.find_or_add(member.id, now) else { return };
        self.worker_returned(who, now);
        if self.workers[who].label.as_ref() != Some(&member.label) {
            self.workers[who].label = Some(member.label.clone());
            self.placement = None;
        }
        if (self.workers[who].standing, self.workers[who].slots) != (Standing::Up, member.slots()) {
            self.change(who, now, |worker| (worker.standing, worker.slots) = (Standing::Up, member.slots()));
        }
    }
}
