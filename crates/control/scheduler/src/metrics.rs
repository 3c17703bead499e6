//! Counting what has been done, for the receipt, the report and the progress bar.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{
    self as model, ByteCount, CoverageReport, ExchangeCoverageReport, Failure, HotKeyTracker, InputReport,
    JobInput, JobReport, OutputReport, PrunedReport, RedoneReport, ShuffleReport, StageReport, TaskReport,
    TaskStats, WorkerReport,
};

use crate::connections::ConnectionSet;
use crate::execution::Execution;
use crate::graph::{StageState, TaskGraph, TaskId, TaskState};
use crate::job::JobInfo;
use crate::result::ResultFiles;
use crate::workers::{WorkerIdx, Workers};

/// Until a reduce stage shows by how much it shrinks its data, this ratio is assumed.
const DEFAULT_REDUCTION: f64 = 0.1;
/// Until a stage has been timed, it is assumed to cost this many times as much per byte as the one before.
/// The first stage after the map is also the first to use the network.
const DEFAULT_COST_RATIO: f64 = 1.2;
const DEFAULT_COST_RATIO_AFTER_MAP: f64 = 2.5;
const MAX_SLOWEST_TASKS: usize = 3;

#[derive(Debug, Default)]
pub struct StageMetrics {
    /// The tasks that have been accepted at least once, the pieces that they cover, and their runs' size.
    accepted: u32,
    pieces: u64,
    run_bytes: u64,
    redone: u32,
    spilled: ByteCount,
    received: ByteCount,
    /// The attempts that this leader saw from start to end, and how long they took together.
    timed: u32,
    total_time: Duration,
    /// The longest of those attempts, longest first, with their tasks and workers.
    slowest: Vec<(Duration, u32, WorkerIdx)>,
    started: Option<Duration>,
    ended: Duration,
}

#[derive(Debug, Default)]
pub struct JobMetrics {
    /// The connections that attempts have used.
    pub connections: ConnectionSet,
    kept_rows: u64,
    routed_rows: u64,
    grouped_rows: u64,
    input_rows: u64,
    pruned: PrunedReport,
    hottest: HotKeyTracker,
    input_bytes_started: ByteCount,
    redone: RedoneReport,
    /// How many transfers there were of each size.
    transfers: BTreeMap<ByteCount, u64>,
    progress: f64,
}

impl StageMetrics {
    pub fn record_task_time(&mut self, task: u32, worker: WorkerIdx, elapsed: Duration, now: Duration) {
        let rank = self.slowest.partition_point(|&(other, ..)| other >= elapsed);
        self.slowest.insert(rank, (elapsed, task, worker));
        self.slowest.truncate(MAX_SLOWEST_TASKS);
        self.ended = now;
        self.timed += 1;
        self.total_time += elapsed;
    }

    /// Records that a fragment has ended. Its duration is left out, because it says nothing about the stage's
    /// whole tasks.
    pub fn record_fragment_end(&mut self, now: Duration) {
        self.ended = now;
    }

    pub fn mean_task_time(&self) -> Option<Duration> {
        self.total_time.checked_div(self.timed)
    }

    pub fn mean_run_bytes(&self) -> u64 {
        self.run_bytes / u64::from(self.accepted.max(1))
    }
}

impl StageState {
    /// Counts a task's first acceptance, and returns whether this was the first.
    pub fn count_acceptance(&mut self, task: u32, run_bytes: u64) -> bool {
        let is_first = self.accepted_once.insert(task);
        if is_first {
            self.metrics.accepted += 1;
            self.metrics.pieces += u64::from(self.pieces_of(task));
            self.metrics.run_bytes = self.metrics.run_bytes.saturating_add(run_bytes);
        }
        is_first
    }

    /// Projects the total size of the stage's runs from those that have been accepted.
    pub fn projected_run_bytes(&self) -> f64 {
        if self.metrics.pieces == 0 { 0.0 } else { self.metrics.run_bytes as f64 / self.fraction_done() }
    }

    /// The share of its tasks' work that has been accepted at least once.
    fn fraction_done(&self) -> f64 {
        let all = match self.is_merge() {
            true => f64::from(self.pieces) * f64::from(self.parts),
            false => f64::from(self.tasks().end),
        };
        self.metrics.pieces as f64 / all
    }
}

impl JobMetrics {
    pub fn new(inputs: &[JobInput]) -> Self {
        let mut pruned = PrunedReport::default();
        for input in inputs {
            pruned.files = pruned.files.saturating_add(input.partition_columns.pruned_files);
            pruned.file_bytes += input.partition_columns.pruned_bytes;
        }
        Self { pruned, ..Self::default() }
    }

    pub fn progress(&self) -> f64 {
        self.progress
    }

    pub fn input_bytes_started(&self) -> ByteCount {
        self.input_bytes_started
    }

    pub fn speculative_attempts(&self) -> u64 {
        self.redone.speculative_attempts
    }

    /// Counts the start of an attempt. Call this before the attempt changes its task's state.
    pub fn count_start(&mut self, job: &JobInfo, graph: &mut TaskGraph, task: TaskId, now: Duration) {
        let is_speculative = graph.state(task) == TaskState::Running;
        let bytes = ByteCount(if task.stage == 0 { job.split_bytes(task.index) } else { 0 });
        self.input_bytes_started += bytes;
        graph[task.stage].metrics.started.get_or_insert(now);
        if is_speculative || graph.was_started(task) {
            graph[task.stage].metrics.redone += u32::from(!is_speculative);
            self.redone.input_bytes += bytes;
            self.redone.tasks += u64::from(!is_speculative);
            self.redone.speculative_attempts += u64::from(is_speculative);
        }
    }

    /// Counts an accepted attempt. Rows are counted only at a task's first acceptance, since all its attempts
    /// have the same rows.
    pub fn count_accepted(
        &mut self,
        execution: &mut Execution,
        task: TaskId,
        worker: WorkerIdx,
        stats: &TaskStats,
    ) {
        self.count_traffic(execution, task.stage, worker, stats);
        let graph = &mut execution.graph;
        let was_whole_accepted = graph[task.stage].accepted_once.contains(task.index);
        let is_first = match task.is_fragment() {
            true => graph.count_fragment_acceptance(task, stats.run_bytes.0) && !was_whole_accepted,
            false => graph[task.stage].count_acceptance(task.index, stats.run_bytes.0),
        };
        if is_first {
            self.input_rows = self.input_rows.saturating_add(stats.input_rows);
            self.pruned.row_groups = self.pruned.row_groups.saturating_add(stats.pruned_row_groups);
            self.kept_rows = self.kept_rows.saturating_add(stats.kept_rows);
            self.routed_rows = self.routed_rows.saturating_add(stats.routed_rows);
            self.grouped_rows = self.grouped_rows.saturating_add(stats.grouped_rows);
            self.hottest.merge(&stats.hot_keys);
        }
    }

    pub fn count_traffic(
        &mut self,
        execution: &mut Execution,
        stage: usize,
        worker: WorkerIdx,
        stats: &TaskStats,
    ) {
        let metrics = &mut execution.graph[stage].metrics;
        metrics.spilled += stats.spilled_bytes;
        metrics.received += stats.received_bytes;
        let worker = &mut execution.workers[worker];
        worker.spilled += stats.spilled_bytes;
        worker.received += stats.received_bytes;
        for &(size, count) in &stats.transfers {
            *self.transfers.entry(size).or_default() += u64::from(count);
        }
    }

    /// Weighs each stage by the time that its tasks take, or until that is known, by the bytes that it reads.
    pub fn update_progress(&mut self, job: &JobInfo, graph: &TaskGraph) {
        let mut done = 0.0;
        let mut all = 0.0;
        let mut bytes = job.input_size.0.max(1) as f64;
        let mut cost_per_byte = 1e-8;
        for (number, stage) in graph.stages().iter().enumerate() {
            let metrics = &stage.metrics;
            let fraction = stage.fraction_done();
            cost_per_byte = match metrics.mean_task_time().filter(|time| !time.is_zero()) {
                Some(time) if fraction > 0.0 => {
                    time.as_secs_f64() * f64::from(metrics.accepted) / fraction / bytes
                }
                _ if number == 1 => cost_per_byte * DEFAULT_COST_RATIO_AFTER_MAP,
                _ => cost_per_byte * DEFAULT_COST_RATIO,
            };
            done += cost_per_byte * bytes * fraction;
            all += cost_per_byte * bytes;
            bytes = match fraction > 0.0 {
                true => (metrics.run_bytes as f64 / fraction).max(1.0),
                false if stage.is_map() || stage.is_merge() => bytes,
                false => bytes * DEFAULT_REDUCTION,
            };
        }
        self.progress = self.progress.max(0.99 * done / all);
    }

    /// The proof that a job is complete, or None if it is not yet.
    ///
    /// Every accepted reduce task has been checked to cover each piece once. What is left to check is that
    /// every range has such a task, and that the rows add up.
    pub fn receipt(&self, job: &JobInfo, graph: &TaskGraph) -> Option<Result<CoverageReport, Failure>> {
        let last = graph.stages().last()?;
        let mut fixed = graph.stages().iter().filter(|stage| !stage.is_merge());
        if last.done < last.ranges || fixed.any(|stage| stage.metrics.accepted < stage.tasks().end) {
            return None;
        }
        let exchanges = graph.stages().iter().filter_map(|stage| match stage.kind {
            model::StageKind::Reduce { exchange } => Some(ExchangeCoverageReport {
                name: job.plan.exchanges[exchange].name.clone(),
                ranges: stage.metrics.accepted,
                pieces: stage.pieces,
            }),
            _ => None,
        });
        let Self { kept_rows, routed_rows, grouped_rows, .. } = *self;
        Some(
            CoverageReport { exchanges: exchanges.collect(), kept_rows, routed_rows, grouped_rows }.checked(),
        )
    }

    /// A suspected worker counts as lost only if the job has ended without it.
    pub fn redone(&self, workers: &Workers, has_ended: bool) -> RedoneReport {
        let suspects = workers.suspects.iter().filter(|it| has_ended && !workers.lost.contains(it));
        let lost_workers = workers.lost.iter().chain(suspects).map(ToString::to_string).collect();
        RedoneReport { lost_workers, ..self.redone.clone() }
    }

    /// Builds the report, except for `progress` and `redone`, which depend on the job's outcome.
    pub fn report(
        &self,
        job: &JobInfo,
        execution: &Execution,
        result: &ResultFiles,
        receipt: Option<&CoverageReport>,
    ) -> JobReport {
        let members = execution.workers.iter().filter(|worker| worker.failure_domain.is_some());
        let workers = members.map(|worker| WorkerReport {
            id: worker.id.to_string(),
            spilled_bytes: worker.spilled,
            received_bytes: worker.received,
            ..WorkerReport::default()
        });
        let plan = &job.plan;
        JobReport {
            id: job.id.to_string(),
            input: InputReport { rows: self.input_rows, bytes: job.input_size, pruned: self.pruned },
            output: OutputReport {
                rows: result.iter().map(|file| file.rows).sum(),
                bytes: result.iter().map(|file| file.size).sum(),
                copies: result.iter().map(|file| file.holders.len() as u32).min().unwrap_or(0),
            },
            shuffle: self.shuffle_report(job, execution),
            stages: (0..execution.graph.stage_count())
                .map(|stage| stage_report(job, execution, stage))
                .collect(),
            workers: workers.collect(),
            hot_keys: match receipt {
                Some(_) => self.hottest.report(self.kept_rows, true),
                None => plan.estimates.hot_keys.report(plan.estimates.rows, false),
            },
            coverage: receipt.cloned(),
            plan: plan.estimates.explanation.clone(),
            sql: plan.sql[..plan.sql.floor_char_boundary(JobReport::MAX_SQL_BYTES)].into(),
            ..JobReport::default()
        }
    }

    fn shuffle_report(&self, job: &JobInfo, execution: &Execution) -> ShuffleReport {
        let first = job.plan.exchanges.first();
        let transfers: u64 = self.transfers.values().sum();
        let mut so_far = 0;
        let median = self.transfers.iter().find(|&(_, count)| {
            so_far += count;
            2 * so_far > transfers
        });
        let all_workers = || execution.workers.usable().count() as u32;
        ShuffleReport {
            levels: first.map_or(0, |exchange| exchange.levels()),
            fan_in: first
                .filter(|exchange| !exchange.is_reduce_side_merge)
                .and_then(|exchange| exchange.merges.first())
                .map_or_else(all_workers, |level| level.fan_in),
            bytes: execution.graph.stages().iter().map(|stage| stage.metrics.received).sum(),
            connections: self.connections.count(),
            transfers,
            median_transfer_bytes: median.map_or(ByteCount(0), |(&size, _)| size),
        }
    }
}

fn stage_report(job: &JobInfo, Execution { graph, workers, .. }: &Execution, number: usize) -> StageReport {
    let stage = &graph[number];
    let split_tasks = || graph.split_tasks().filter(|task| task.stage == number);
    let metrics = &stage.metrics;
    let seconds = |time: Duration| time.saturating_sub(job.created).as_secs_f64();
    let batches_to_come =
        stage.batched.iter().map(|batched| (stage.pieces - batched).div_ceil(stage.batch_pieces.max(1)));
    let to_come = if stage.is_merge() { batches_to_come.sum::<u32>().saturating_mul(stage.width) } else { 0 };
    let task_report = |&(elapsed, task, worker): &(Duration, u32, WorkerIdx)| TaskReport {
        input: if stage.is_map() { format!("split {task}") } else { stage.ranges_of(task).to_string() },
        worker: workers[worker].id.to_string(),
        seconds: elapsed.as_secs_f64(),
    };
    StageReport {
        name: job.plan.stage_name(stage.kind),
        tasks: stage.tasks().end.saturating_add(to_come),
        done: metrics.accepted,
        running: stage.groups.iter().map(|group| group.running).sum(),
        redone: metrics.redone,
        split: split_tasks().count() as u32,
        fragments: split_tasks().flat_map(|task| graph.fragments(task)).count() as u32,
        parts: stage.parts,
        fan_in: stage.is_merge().then_some(stage.fan_in),
        started_s: metrics.started.map_or(0.0, seconds),
        ended_s: seconds(metrics.ended),
        run_bytes: ByteCount(metrics.run_bytes),
        spilled_bytes: metrics.spilled,
        received_bytes: metrics.received,
        mean_task_s: metrics.mean_task_time().unwrap_or_default().as_secs_f64(),
        slowest_tasks: metrics.slowest.iter().map(task_report).collect(),
    }
}
