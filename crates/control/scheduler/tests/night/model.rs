//! A model of the processor time that the nightly rollup takes on one-core machines.
//!
//! Time moves in small steps. A task uses its own worker's core. As it proceeds, it adds the cost of sending
//! its input to the *serving backlog* of each worker that it reads from. A worker works off its backlog
//! before it runs its own task, and a reader waits for any source that is dead or whose backlog is too long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    AttemptId, ByteCount, Coverage, Exchange, FileLocation, Fragment, InputFile, JobId, JobPlan, JobReport,
    Member, OngoingAttempt, Redirect, SourceList, StageKind, TaskDescription, TaskError, TaskOutput,
    TaskStats, WorkerId,
};

use crate::common::{exchange, member, plan, succeed, table};

const STEP_S: f64 = 0.01;
const STEPS_PER_TICK: u32 = 10;
const ROWS_PER_WORKER: u64 = 48_000_000;
const INPUT_BYTES_PER_ROW: u64 = 29;
const WIRE_BYTES_PER_ROW: f64 = 24.0;
/// A range that spreads its values leaves this share of its rows as pairs, and each row takes this much longer.
const PAIRS_PER_ROW: f64 = 0.3;
const SPREAD_ROW_S: f64 = 200e-9;
/// Costs are in seconds of an average core. Each byte on the wire costs this much at each end.
const WIRE_BYTE_S: f64 = 5e-9;
const RUN_READ_S: f64 = 40e-6;
const TASK_S: f64 = 3e-3;
/// Task threads run at a lower priority, which leaves serving this much of a busy core.
const SERVING_SHARE: f64 = 0.9;
/// A copy takes this much of a core at each end, while the backlogs there allow.
const COPYING_SHARE: f64 = 0.3;
/// A reader proceeds while its source's backlog is below this, which models the socket buffers.
const MAX_BACKLOG_S: f64 = 0.05;
const ELECTION_S: f64 = 2.5;

/// Costs in seconds of an average core. The cost of a request is paid at each end.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    map_row_s: f64,
    merge_row_s: f64,
    reduce_row_s: f64,
    request_s: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct NightModel {
    pub workers: u32,
    /// The parts and the fan-in of both exchanges. With 0, they are direct.
    pub parts: u32,
    /// For each worker: splits, and the ranges of each exchange.
    pub splits: u32,
    pub ranges: [f64; 2],
    /// Into how many batches a row's share of each exchange is cut.
    pub batches: [u32; 2],
    /// The fastest machine's speed over the slowest's.
    pub spread: f64,
    /// How many machines are weak, and how fast their processors are.
    pub weak: (usize, f64),
    /// When they become weak.
    pub weak_from_s: f64,
    /// So many workers share a host, with its speed and its failure domain.
    pub workers_per_host: usize,
    /// The mean time after which a host's neighbours change, and with them its speed.
    pub mean_spell_s: Option<f64>,
    /// By up to this share, a task takes more or less time than its rows explain.
    pub jitter: f64,
    /// The workers that join once the job has been planned.
    pub newcomers: u32,
    /// When the leader is lost. Its workers are not, unless a [`Loss`] says so.
    pub leader_lost_s: Option<f64>,
    /// The share of rows that goes on to the second exchange.
    pub reduction: f64,
    /// The share of those that is left once its merges have combined them.
    pub merged_share: f64,
    /// If above 0, the first exchange is a reduce-side merge with this many source sets.
    pub source_sets: u32,
    pub is_splittable: bool,
    /// Whether every worker can read the input as cheaply, as from an object store. Otherwise it is a cluster table.
    pub has_external_input: bool,
    /// If not, every copy of a run fails.
    pub can_copy: bool,
    /// The share of the rows that have one DISTINCT value, which the planner has missed.
    pub hot_share: f64,
    pub costs: Costs,
    /// How long after a loss the worker is suspected, and declared dead.
    pub suspected_s: f64,
    pub noticed_s: f64,
    pub seed: u64,
}

/// One worker's loss, in seconds from the start.
#[derive(Clone, Copy)]
pub struct Loss {
    pub at_s: f64,
    /// When it gives notice, and when an empty worker takes its place.
    pub notice_s: Option<f64>,
    pub replaced_s: Option<f64>,
}

pub struct NightResult {
    pub seconds: f64,
    pub report: JobReport,
    /// The most by which progress differed from the share of the time that had passed.
    pub progress_error: f64,
    /// The mean time for which a worker had a task.
    pub busy_s: f64,
    /// The owners that had lost their parts by the end.
    pub late_owners: Vec<WorkerId>,
    /// For each stage, how many attempts at whole tasks the workers were given.
    pub attempts: BTreeMap<u16, u32>,
}

/// A run's rows, which are spread evenly over so many ranges, and its hot rows, which are all in range 0.
#[derive(Clone, Copy)]
struct Run {
    rows: f64,
    ranges: u32,
    hot_rows: f64,
}

struct SimAttempt {
    task: TaskDescription,
    /// The error that the attempt reports if its input is too large.
    oversize: Option<TaskError>,
    stats: TaskStats,
    elapsed_s: f64,
    own_s: f64,
    sources: Vec<(usize, f64)>,
    left: f64,
}

struct SimCopy {
    run: AttemptId,
    holder: usize,
    target: usize,
    /// What it will still cost at each end.
    left_s: f64,
}

#[derive(Default)]
struct Machine {
    speed: f64,
    /// Its speed while its host has the usual neighbours.
    usual_speed: f64,
    is_dead: bool,
    attempts: VecDeque<SimAttempt>,
    outputs: BTreeMap<AttemptId, TaskOutput>,
}

struct Cluster {
    plan: Arc<JobPlan>,
    members: Vec<Member>,
    scheduler: JobScheduler,
    has_leader: bool,
    /// It is apart from `random`, so that the hosts behave alike under any schedule.
    weather: StdRng,
    random: StdRng,
    machines: Vec<Machine>,
    serving_backlog_s: Vec<f64>,
    night: NightModel,
    runs: BTreeMap<AttemptId, Run>,
    coverage: BTreeMap<AttemptId, Coverage>,
    copies: Vec<SimCopy>,
    attempts: BTreeMap<u16, u32>,
    busy_s: f64,
    splits_per_file: u32,
    now: Duration,
}

impl NightModel {
    pub fn new(workers: u32, seed: u64) -> Self {
        let parts = if workers <= 250 { 0 } else { workers.isqrt() };
        Self {
            workers,
            parts,
            splits: 24,
            ranges: [20.0, 3.0],
            batches: [16, 3],
            spread: 2.0,
            weak: (0, 1.0),
            weak_from_s: 0.0,
            workers_per_host: 1,
            mean_spell_s: None,
            jitter: 0.1,
            newcomers: 0,
            leader_lost_s: None,
            reduction: 0.1,
            merged_share: 1.0,
            source_sets: 0,
            is_splittable: false,
            has_external_input: false,
            can_copy: true,
            hot_share: 0.0,
            costs: Costs { map_row_s: 70e-9, merge_row_s: 25e-9, reduce_row_s: 100e-9, request_s: 200e-6 },
            suspected_s: f64::INFINITY,
            noticed_s: 3.0,
            seed,
        }
    }

    /// The planner's shapes for workers of 64 MiB, with costs fitted to the stages of such nights on 188 and
    /// on 800 workers.
    pub fn as_planned(workers: u32, seed: u64) -> Self {
        let costs = Costs { map_row_s: 140e-9, merge_row_s: 80e-9, reduce_row_s: 150e-9, request_s: 1e-3 };
        let night = Self { is_splittable: true, costs, suspected_s: 1.0, ..Self::new(workers, seed) };
        let waves = (1600 / workers).clamp(1, 6);
        match workers <= 250 {
            true => Self { ranges: [(1128.0 / f64::from(workers)).clamp(6.0, 12.0), 1.0], ..night },
            false => Self { source_sets: 36 / waves, ranges: [20.0, 1.0], batches: [36, 1], ..night },
        }
    }

    /// Four workers on each of many shared hosts, with the plan and the costs of such a night on 800 workers. Its merges wait
    /// for their sources, which counts as their own time.
    pub fn on_shared_hosts(workers: u32, seed: u64) -> Self {
        let night = Self::as_planned(800, seed);
        Self {
            workers,
            source_sets: 22,
            ranges: [20.0, 1.0],
            batches: [22, 2],
            costs: Costs { merge_row_s: 200e-9, ..night.costs },
            spread: 1.6,
            workers_per_host: 4,
            mean_spell_s: Some(40.0),
            jitter: 0.4,
            reduction: 0.15,
            merged_share: 0.25,
            ..night
        }
    }

    /// `loss` is how many workers go silent, and when.
    pub fn run(&self, loss: Option<(usize, f64)>) -> NightResult {
        let (count, at_s) = loss.unwrap_or_default();
        self.run_with(&vec![Loss { at_s, notice_s: None, replaced_s: None }; count])
    }

    /// Each loss strikes another host, until all have had their turn.
    pub fn run_with(&self, losses: &[Loss]) -> NightResult {
        let mut cluster = self.cluster();
        let hosts = self.workers as usize / self.workers_per_host;
        let victims =
            sample(&mut StdRng::seed_from_u64(self.seed), hosts, losses.len().min(hosts)).into_vec();
        let (mut progress, mut reports) = (Vec::new(), Vec::new());
        (0..cluster.machines.len()).for_each(|worker| cluster.request_tasks(worker));
        for step in 1.. {
            cluster.now = Duration::from_secs_f64(f64::from(step) * STEP_S);
            for (&victim, &loss) in victims.iter().cycle().zip(losses) {
                let workers = victim * self.workers_per_host..(victim + 1) * self.workers_per_host;
                workers.for_each(|worker| cluster.advance_loss(worker, loss, step));
            }
            cluster.change_speeds();
            cluster.advance_election();
            if cluster.now.as_secs_f64() >= self.weak_from_s {
                cluster.machines[..self.weak.0].iter_mut().for_each(|machine| machine.speed = self.weak.1);
            }
            cluster.end_copies();
            // Reports arrive a step late, so a worker with nothing queued idles for a round trip.
            for (worker, attempt) in std::mem::replace(&mut reports, cluster.work()) {
                cluster.report(worker, attempt);
            }
            if !cluster.has_leader {
                continue;
            }
            if step % STEPS_PER_TICK == 0 {
                cluster.scheduler.set_slow_workers(&[], cluster.now);
                cluster.scheduler.tick(cluster.now);
                progress.push(cluster.scheduler.progress());
            }
            cluster.apply_actions();
            if let Some(outcome) = cluster.scheduler.outcome() {
                outcome.as_ref().expect("the attempt succeeds");
                break;
            }
        }
        let errors =
            (1..).zip(&progress).map(|(tick, at)| (at - f64::from(tick) / progress.len() as f64).abs());
        let progress_error = errors.fold(0.0, f64::max);
        NightResult {
            seconds: cluster.now.as_secs_f64(),
            report: cluster.scheduler.report(),
            progress_error,
            late_owners: cluster.scheduler.late_owners().collect(),
            attempts: cluster.attempts,
            busy_s: cluster.busy_s / f64::from(self.workers),
        }
    }

    fn host_of(&self, worker: u64) -> u64 {
        worker / self.workers_per_host as u64
    }

    fn cluster(&self) -> Cluster {
        let mut random = StdRng::seed_from_u64(self.seed);
        let members: Vec<_> =
            (0..(self.workers + self.newcomers).into()).map(|id| member(id, self.host_of(id), 1)).collect();
        let split_size = ByteCount(ROWS_PER_WORKER * INPUT_BYTES_PER_ROW / u64::from(self.splits));
        let splits_per_file = self.splits / 12;
        let mut input = table(
            &members[..self.workers as usize],
            (self.workers * 12).into(),
            splits_per_file.into(),
            split_size,
        );
        if self.has_external_input {
            let location = || FileLocation::Path { path: "scans".into(), modified_ns: 0 };
            input.files = input.files.iter().map(|file| InputFile { location: location(), ..file }).collect();
        }
        let mut pieces = self.workers * self.splits;
        let exchanges = (0..2).map(|at| {
            let is_reduce_side = at == 0 && self.source_sets > 0;
            let parts = if is_reduce_side { self.workers } else { self.parts.max(1) };
            let fan_in = if is_reduce_side { parts.div_ceil(self.source_sets) } else { parts };
            let ranges = (self.ranges[at] * f64::from(self.workers / parts)).round().max(1.0) as u32 * parts;
            let batch_pieces =
                std::mem::replace(&mut pieces, ranges).div_ceil(self.workers / parts * self.batches[at]);
            let shape = exchange(ranges, &[(parts, fan_in, batch_pieces)][..usize::from(parts > 1)]);
            Exchange { is_reduce_side_merge: is_reduce_side, is_splittable: self.is_splittable, ..shape }
        });
        let plan = Arc::new(plan(input, exchanges.collect()));
        let slowest = 2.0 / (1.0 + self.spread);
        let hosts = members.chunks(self.workers_per_host);
        let speeds = hosts.flat_map(|host| vec![random.random_range(slowest..=2.0 - slowest); host.len()]);
        let machines =
            speeds.map(|speed| Machine { speed, usual_speed: speed, ..Machine::default() }).collect();
        Cluster {
            scheduler: JobScheduler::new(JobId(self.seed), 1, plan.clone(), &members, Duration::ZERO),
            has_leader: true,
            weather: StdRng::seed_from_u64(!self.seed),
            machines,
            serving_backlog_s: vec![0.0; members.len()],
            members,
            night: *self,
            runs: BTreeMap::new(),
            coverage: BTreeMap::new(),
            copies: Vec::new(),
            attempts: BTreeMap::new(),
            busy_s: 0.0,
            now: Duration::ZERO,
            splits_per_file,
            plan,
            random,
        }
    }
}

fn wire_bytes(rows: f64) -> ByteCount {
    ByteCount((rows * WIRE_BYTES_PER_ROW) as u64)
}

impl Cluster {
    /// Of the hosts whose neighbours change, most stay within a tenth of their usual speed, and one in twenty falls to 0.4 to 0.7.
    fn change_speeds(&mut self) {
        let Some(mean_spell_s) = self.night.mean_spell_s else { return };
        for host in self.machines.chunks_mut(self.night.workers_per_host) {
            if self.weather.random_bool(STEP_S / mean_spell_s) {
                let range = match self.weather.random_range(0..20) {
                    0 => 0.4..0.7,
                    1..4 => 0.7..0.9,
                    _ => 0.9..1.1,
                };
                let factor = self.weather.random_range(range);
                host.iter_mut().for_each(|machine| machine.speed = machine.usual_speed * factor);
            }
        }
    }

    /// The new leader knows only what the live workers hold and run.
    fn advance_election(&mut self) {
        let Some(lost_s) = self.night.leader_lost_s else { return };
        let has_leader = !(lost_s..lost_s + ELECTION_S).contains(&self.now.as_secs_f64());
        if std::mem::replace(&mut self.has_leader, has_leader) || !has_leader {
            return;
        }
        self.scheduler =
            JobScheduler::new(JobId(self.night.seed), 2, self.plan.clone(), &self.members, self.now);
        for (id, machine) in (0..).map(WorkerId).zip(&self.machines) {
            if machine.is_dead {
                self.scheduler.worker_lost(id, self.now);
                continue;
            }
            machine.outputs.values().for_each(|output| self.scheduler.adopt(id, output.clone(), self.now));
        }
        for worker in 0..self.machines.len() {
            let can_go_on =
                |it: &SimAttempt| it.sources.iter().all(|&(source, _)| !self.machines[source].is_dead);
            let first = self.machines[worker].attempts.front().filter(|it| can_go_on(it));
            let ongoing = first.and_then(|it| OngoingAttempt::of(&it.task));
            self.machines[worker].attempts.truncate(usize::from(ongoing.is_some()));
            ongoing.into_iter().for_each(|it| self.scheduler.resume(WorkerId(worker as u64), it, self.now));
        }
        (0..self.machines.len()).for_each(|worker| self.request_tasks(worker));
    }

    fn report(&mut self, worker: usize, SimAttempt { task, oversize, mut stats, elapsed_s, .. }: SimAttempt) {
        let (id, attempt) = (WorkerId(worker as u64), task.attempt);
        // Only a new leader needs a worker's own timing.
        stats.milliseconds = self.night.leader_lost_s.map_or(0, |_| (elapsed_s * 1e3) as u32);
        let outcome = oversize.map_or_else(|| Ok(succeed(id, task, stats)), Err);
        if let (Ok(output), Some(_)) = (&outcome, self.night.leader_lost_s) {
            self.machines[worker].outputs.insert(attempt, output.clone());
        }
        match outcome {
            _ if !self.has_leader => return,
            Ok(output) => self.scheduler.attempt_succeeded(id, output, self.now),
            Err(error) => self.scheduler.attempt_failed(id, attempt, error, self.now),
        }
        self.request_tasks(worker);
    }

    fn apply_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action() {
            match action {
                SchedulerAction::Wake(worker) => self.request_tasks(worker.0 as usize),
                SchedulerAction::Cancel(worker, id) => {
                    self.machines[worker.0 as usize].attempts.retain(|attempt| attempt.task.attempt != id);
                    self.request_tasks(worker.0 as usize);
                }
                SchedulerAction::Redirect(worker, id, redirect) => {
                    self.redirect(worker.0 as usize, id, &redirect)
                }
                SchedulerAction::SaveRun(..) | SchedulerAction::OpenRun(..) => {
                    panic!("no worker has a store")
                }
                SchedulerAction::CopyRun { run, target, .. } if !self.night.can_copy => {
                    self.scheduler.copy_ended(target, run, false, self.now)
                }
                SchedulerAction::CopyRun { run, holder, target } => {
                    let Run { rows, hot_rows, .. } = self.runs[&run];
                    let cost_s =
                        self.night.costs.request_s + wire_bytes(rows + hot_rows).0 as f64 * WIRE_BYTE_S;
                    let [holder, target] = [holder, target].map(|worker| worker.0 as usize);
                    self.copies.push(SimCopy { run, holder, target, left_s: cost_s });
                }
                SchedulerAction::FetchFile(target, file) => {
                    self.scheduler.fetch_ended(target, file.id, !self.machines[target.0 as usize].is_dead)
                }
                SchedulerAction::DropRun(worker, run) => {
                    _ = self.machines[worker.0 as usize].outputs.remove(&run)
                }
                SchedulerAction::CheckRuns(_) => {}
            }
        }
    }

    fn advance_loss(&mut self, victim: usize, loss: Loss, step: u32) {
        let id = WorkerId(victim as u64);
        let has_come = |at_s: f64, step: u32| step > 0 && f64::from(step) * STEP_S >= at_s;
        let is_now = |at_s: f64| has_come(at_s, step) && !has_come(at_s, step - 1);
        let is_away = loss.replaced_s.is_none_or(|at_s| !has_come(at_s, step));
        if loss.notice_s.is_some_and(is_now) {
            self.scheduler.worker_leaving(id, self.now);
        }
        self.machines[victim].is_dead |= is_now(loss.at_s);
        if is_away && is_now(loss.at_s + self.night.suspected_s) {
            self.scheduler.worker_suspected(id, self.now);
        }
        if is_away && is_now(loss.at_s + self.night.noticed_s) {
            self.scheduler.worker_lost(id, self.now);
        }
        if loss.replaced_s.is_some_and(is_now) {
            let Machine { speed, usual_speed, .. } = self.machines[victim];
            self.machines[victim] = Machine { speed, usual_speed, ..Machine::default() };
            self.scheduler.worker_lost(id, self.now);
            self.scheduler.worker_up(&self.members[victim], self.now);
        }
    }

    fn end_copies(&mut self) {
        for mut copy in std::mem::take(&mut self.copies) {
            let ends = [copy.holder, copy.target];
            let has_failed = ends.iter().any(|&end| self.machines[end].is_dead);
            if ends.iter().all(|&end| self.serving_backlog_s[end] <= MAX_BACKLOG_S / 2.0) {
                ends.iter()
                    .for_each(|&end| self.serving_backlog_s[end] += copy.left_s.min(COPYING_SHARE * STEP_S));
                copy.left_s -= COPYING_SHARE * STEP_S;
            }
            match has_failed || copy.left_s <= 0.0 {
                true => {
                    self.scheduler.copy_ended(WorkerId(copy.target as u64), copy.run, !has_failed, self.now)
                }
                false => self.copies.push(copy),
            }
        }
    }

    fn redirect(&mut self, worker: usize, id: AttemptId, redirect: &Redirect) {
        let Some(position) = self.machines[worker].attempts.iter().position(|it| it.task.attempt == id)
        else {
            return;
        };
        let SimAttempt { mut task, left, elapsed_s, .. } =
            self.machines[worker].attempts.remove(position).expect("just found");
        match redirect {
            Redirect::Moved(moves) => task.sources = task.sources.redirected(moves),
            Redirect::Skip(holders) => {
                let (lost, kept): (Vec<_>, _) =
                    task.sources.iter().cloned().partition(|it| holders.contains(&it.holder));
                let lost =
                    Vec::from_iter(lost.iter().flat_map(|it| it.runs.iter()).map(|run| &self.coverage[&run]));
                let lost = Coverage::disjoint_union(lost).expect("sources do not overlap");
                let read = task.coverage.iter().filter(|&piece| !lost.contains(piece)).collect();
                task.coverage = Coverage::from_pieces(read).expect("each piece is there once");
                task.sources = SourceList::new(kept.into(), 0);
            }
            Redirect::DropTarget(target) => task.replica_targets.retain(|other| other != target),
            Redirect::Wait(_) => self.scheduler.attempt_stalled(WorkerId(worker as u64), id, self.now),
        }
        let attempt = SimAttempt { left, elapsed_s, ..self.estimate_cost(worker, task) };
        self.machines[worker].attempts.insert(position, attempt);
    }

    fn request_tasks(&mut self, worker: usize) {
        while let attempts @ (0 | 1) = self.machines[worker].attempts.len()
            && let Some(task) = self.scheduler.next_task(WorkerId(worker as u64), attempts == 1, self.now)
        {
            *self.attempts.entry(task.stage.0).or_default() += u32::from(task.fragment.is_none());
            let attempt = self.estimate_cost(worker, task);
            self.machines[worker].attempts.push_back(attempt);
        }
    }

    fn estimate_cost(&mut self, worker: usize, task: TaskDescription) -> SimAttempt {
        let mut attempt = SimAttempt {
            task,
            oversize: None,
            stats: TaskStats::default(),
            elapsed_s: 0.0,
            own_s: TASK_S,
            sources: Vec::new(),
            left: 1.0,
        };
        let stage = self.plan.stage(attempt.task.stage);
        let input = if stage == StageKind::Map {
            self.read_split(worker, &mut attempt)
        } else {
            self.read_runs(worker, &mut attempt)
        };
        if attempt.oversize.is_some() {
            return attempt;
        }
        let costs = self.night.costs;
        let rows = input.rows + input.hot_rows;
        let evenly = |rows, ranges| Run { rows, ranges, hot_rows: 0.0 };
        let (row_s, made) = match (stage, &attempt.task.fragment) {
            (StageKind::Map, _) => (costs.map_row_s, input),
            (StageKind::Merge { exchange: 1, .. }, _) => {
                (costs.merge_row_s, Run { rows: input.rows * self.night.merged_share, ..input })
            }
            (StageKind::Merge { .. }, _) => (costs.merge_row_s, input),
            (_, Some(Fragment::Repartition(it))) if it.spreads_values => {
                (SPREAD_ROW_S, evenly(rows * PAIRS_PER_ROW, 1))
            }
            (_, Some(Fragment::Repartition(_))) => (costs.merge_row_s, evenly(rows, 1)),
            (StageKind::Reduce { .. }, _) => {
                (costs.reduce_row_s, evenly(rows * self.night.reduction, self.plan.exchanges[1].ranges))
            }
        };
        self.runs.insert(attempt.task.attempt, made);
        self.coverage
            .insert(attempt.task.attempt, attempt.task.output_coverage(stage, &attempt.task.coverage));
        attempt.stats.run_bytes = wire_bytes(made.rows + made.hot_rows);
        let jitter = 1.0 - self.night.jitter..1.0 + self.night.jitter;
        attempt.own_s = (attempt.own_s + rows * row_s) * self.random.random_range(jitter);
        attempt
    }

    fn read_split(&self, worker: usize, attempt: &mut SimAttempt) -> Run {
        let (input, split) = (&self.plan.inputs[0], attempt.task.coverage.iter().next().expect("a split"));
        let file = input.files.get(split / self.splits_per_file);
        let holders = || file.holders().iter().map(|id| id.0 as usize);
        if !self.night.has_external_input && holders().all(|holder| holder != worker) {
            let wire_s = input.split_size.0 as f64 * WIRE_BYTE_S;
            attempt
                .sources
                .extend(holders().find(|&it| !self.machines[it].is_dead).map(|holder| (holder, wire_s)));
            attempt.own_s += wire_s;
        }
        let rows = (input.split_size.0 / INPUT_BYTES_PER_ROW) as f64;
        let hot_rows = rows * self.night.hot_share;
        Run { rows: rows - hot_rows, ranges: attempt.task.ranges.count(), hot_rows }
    }

    fn read_runs(&self, worker: usize, attempt: &mut SimAttempt) -> Run {
        let task = &attempt.task;
        let ranges = match &task.fragment {
            Some(Fragment::Reduce(it, buckets)) => buckets.len() as f64 / f64::from(it.buckets),
            _ => f64::from(task.ranges.count()),
        };
        let mut input = Run { rows: 0.0, ranges: task.ranges.count(), hot_rows: 0.0 };
        let mut bytes_by_holder = Vec::new();
        for source in task.sources.iter() {
            let runs = || source.runs.iter().map(|run| self.runs[&run]);
            let rows: f64 = runs().map(|run| run.rows * ranges / f64::from(run.ranges)).sum();
            let hot_rows: f64 = runs().filter(|_| task.ranges.start == 0).map(|run| run.hot_rows).sum();
            input.rows += rows;
            input.hot_rows += hot_rows;
            bytes_by_holder.push((source.holder, wire_bytes(rows + hot_rows)));
        }
        let is_oversize =
            task.max_input_bytes.is_some_and(|limit| wire_bytes(input.rows + input.hot_rows) > limit);
        for (source, &(_, bytes)) in task.sources.iter().zip(&bytes_by_holder) {
            let bytes = if is_oversize { ByteCount(0) } else { bytes };
            let mut wire_s = 0.0;
            if source.holder.0 as usize != worker {
                attempt.stats.record_transfer(bytes);
                wire_s = self.night.costs.request_s + bytes.0 as f64 * WIRE_BYTE_S;
            }
            attempt.sources.push((source.holder.0 as usize, wire_s + RUN_READ_S * source.runs.len() as f64));
            attempt.own_s += wire_s;
        }
        attempt.oversize = is_oversize.then_some(TaskError::InputTooLarge {
            bytes_by_holder,
            received: ByteCount(0),
            guide: Default::default(),
        });
        input
    }

    /// Advances every core by one step, and returns the attempts that ended in it.
    fn work(&mut self) -> Vec<(usize, SimAttempt)> {
        let is_stuck: Vec<bool> = self
            .machines
            .iter()
            .zip(&self.serving_backlog_s)
            .map(|(it, &backlog_s)| it.is_dead || backlog_s > MAX_BACKLOG_S)
            .collect();
        let mut ended = Vec::new();
        for (worker, machine) in self.machines.iter_mut().enumerate().filter(|(_, machine)| !machine.is_dead)
        {
            let share = if machine.attempts.is_empty() { 1.0 } else { SERVING_SHARE };
            self.busy_s += if machine.attempts.is_empty() { 0.0 } else { STEP_S };
            machine.attempts.front_mut().into_iter().for_each(|attempt| attempt.elapsed_s += STEP_S);
            let served_s = self.serving_backlog_s[worker].min(machine.speed * STEP_S * share);
            self.serving_backlog_s[worker] -= served_s;
            let mut free_s = machine.speed * STEP_S - served_s;
            while free_s > 0.0
                && let Some(attempt) = machine.attempts.front_mut()
                && !attempt.sources.iter().any(|&(source, _)| is_stuck[source])
            {
                let done = free_s / attempt.own_s;
                attempt.sources.iter().for_each(|&(source, cost_s)| {
                    self.serving_backlog_s[source] += cost_s * done.min(attempt.left)
                });
                free_s -= attempt.own_s * attempt.left;
                attempt.left -= done;
                ended.extend(
                    machine
                        .attempts
                        .pop_front_if(|attempt| attempt.left <= 0.0)
                        .map(|attempt| (worker, attempt)),
                );
            }
            self.serving_backlog_s[worker] = (self.serving_backlog_s[worker] - free_s.max(0.0)).max(0.0);
        }
        ended
    }
}

impl NightResult {
    /// The bytes that the busiest worker received, over the median worker's.
    pub fn receive_skew(&self) -> f64 {
        let mut received: Vec<_> = self.report.workers.iter().map(|worker| worker.received_bytes.0).collect();
        received.sort_unstable();
        received[received.len() - 1] as f64 / received[received.len() / 2] as f64
    }

    /// How many more attempts the workers were given than a stage has tasks.
    pub fn repeats(&self, stage: u16) -> u32 {
        self.attempts[&stage].saturating_sub(self.report.stages[usize::from(stage)].tasks)
    }

    pub fn reread_fraction(&self) -> f64 {
        self.report.redone.input_bytes.0 as f64 / self.report.input.bytes.0 as f64
    }
}
