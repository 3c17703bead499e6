//! Counting what has been done, for the receipt, the report and the progress bar.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{
    ByteCount, CoverageReport, ExchangeCoverageReport, Failure, HotKeyTracker, InputReport, JobInput,
    JobReport, OutputReport, PrunedReport, RedoneReport, RowTally, ShuffleReport, StageKind, StageReport,
    StageSource, StoreTraffic, TaskReport, TaskStats, WorkerId, WorkerReport,
};

use crate::connections::ConnectionSet;
use crate::execution::Execution;
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::reduce_side;
use crate::result::ResultTracker;
use crate::workers::Workers;

/// Until a reduce stage shows by how much it shrinks its data, this ratio is assumed.
const DEFAULT_REDUCTION: f64 = 0.1;
/// Until a stage has been timed, it is assumed to cost this many times as much per byte as the one before.
/// The first stage after the map is also the first to use the network.
const DEFAULT_COST_RATIO: f64 = 1.2;
const DEFAULT_COST_RATIO_AFTER_MAP: f64 = 2.5;
/// The cost of the map stage before it has been timed. Only its ratio to the other stages matters.
const DEFAULT_SECONDS_PER_BYTE: f64 = 1e-8;
const MAX_UNFINISHED_PROGRESS: f64 = 0.99;

#[derive(Debug, Default)]
pub struct JobMetrics {
    /// The connections that attempts have used.
    pub connections: ConnectionSet,
    kept_rows: u64,
    routed_rows: u64,
    grouped_rows: u64,
    /// For each exchange, the plain rows that its producers have sent and those that its reducers have read.
    tallies: BTreeMap<usize, (RowTally, RowTally)>,
    input_rows: u64,
    pruned: PrunedReport,
    object_store: StoreTraffic,
    hottest: HotKeyTracker,
    input_bytes_started: ByteCount,
    /// The fragments that have started, apart from the first of each task.
    pub further_fragments: u64,
    redone: RedoneReport,
    /// How many transfers there were of each size.
    transfers: BTreeMap<ByteCount, u64>,
    progress: f64,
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
    pub fn count_start(&mut self, job: &JobInfo, execution: &mut Execution, task: TaskId, now: Duration) {
        let graph = &execution.graph;
        let is_speculative = graph.state(task) == TaskState::Running
            || (graph.was_started(task)
                && reduce_side::is_repeated_for_relief(graph, execution.runs(), task));
        let bytes = ByteCount(if graph[task.stage].node().first_split.is_some() {
            job.split_bytes(graph, task)
        } else {
            0
        });
        self.input_bytes_started += bytes;
        let is_repeat = is_speculative || graph.was_started(task);
        let is_first =
            !is_repeat && !task.is_fragment() && !graph[task.stage].metrics.was_accepted(task.index);
        execution.stage_metrics(task.stage).record_start(is_first, is_repeat && !is_speculative, now);
        self.further_fragments += u64::from(!is_repeat && task.fragment > 1);
        if is_repeat {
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
        if execution.count_acceptance(task, stats.run_bytes.0) {
            self.input_rows = self.input_rows.saturating_add(stats.input_rows);
            self.pruned.row_groups = self.pruned.row_groups.saturating_add(stats.pruned_row_groups);
            self.kept_rows = self.kept_rows.saturating_add(stats.kept_rows);
            self.routed_rows = self.routed_rows.saturating_add(stats.routed_rows);
            self.grouped_rows = self.grouped_rows.saturating_add(stats.grouped_rows);
            self.hottest.merge(&stats.hot_keys);
            execution.stage_metrics(task.stage).record_rows(stats);
            let node = execution.graph[task.stage].node();
            if let StageKind::Reduce { exchange } = node.kind {
                self.tallies.entry(exchange).or_default().1 += stats.received;
            }
            if let Some(StageKind::Reduce { exchange } | StageKind::Merge { exchange, .. }) =
                node.consumer.map(|consumer| execution.graph[consumer].node().kind)
            {
                self.tallies.entry(exchange).or_default().0 += stats.sent;
            }
        }
    }

    pub fn count_traffic(
        &mut self,
        execution: &mut Execution,
        stage: usize,
        worker: WorkerIdx,
        stats: &TaskStats,
    ) {
        execution.record_traffic(stage, worker, stats);
        self.object_store.requests = self.object_store.requests.saturating_add(stats.object_store.requests);
        self.object_store.bytes += stats.object_store.bytes;
        for &(size, count) in &stats.transfers {
            *self.transfers.entry(size).or_default() += u64::from(count);
        }
    }

    /// Weighs each stage by the time that its tasks take, or until that is known, by the bytes that it reads.
    pub fn update_progress(&mut self, job: &JobInfo, execution: &Execution, now: Duration) {
        let graph = &execution.graph;
        let mut done = 0.0;
        let mut all = 0.0;
        // The size of each stage's output, and its cost for each byte of its input.
        let mut estimates: Vec<(f64, f64)> = Vec::new();
        for (number, stage) in graph.stages().iter().enumerate() {
            let node = stage.node();
            let inputs = || node.producers.iter().chain(&node.scanned).map(|&input| estimates[input]);
            let bytes = match &job.plan.stages[node.position].source {
                StageSource::Inputs(own) => {
                    job.plan.inputs[own.clone()].iter().map(|it| it.size().0 as f64).sum()
                }
                _ => inputs().map(|(bytes, _)| bytes).sum::<f64>(),
            };
            let bytes = bytes.max(1.0);
            let cost_before = inputs().next().map_or(DEFAULT_SECONDS_PER_BYTE, |(_, cost)| cost);
            let follows_map = node.producers.first().is_some_and(|&producer| graph[producer].is_map());
            let metrics = &stage.metrics;
            let fraction = stage.fraction_done();
            let cost_per_byte = match metrics.mean_task_time().filter(|time| !time.is_zero()) {
                Some(time) if fraction > 0.0 => {
                    time.as_secs_f64() * f64::from(metrics.accepted()) / fraction / bytes
                }
                _ if follows_map => cost_before * DEFAULT_COST_RATIO_AFTER_MAP,
                _ => cost_before * DEFAULT_COST_RATIO,
            };
            let tasks = f64::from(stage.expected_tasks().max(1));
            let under_way = running_tasks_done(execution, number, cost_per_byte * bytes / tasks, now) / tasks;
            done += cost_per_byte * bytes * (fraction + under_way).min(1.0);
            all += cost_per_byte * bytes;
            let output_bytes = match fraction > 0.0 {
                true => (metrics.run_bytes() as f64 / fraction).max(1.0),
                false if stage.is_map() || stage.is_merge() => bytes,
                false => bytes * DEFAULT_REDUCTION,
            };
            estimates.push((output_bytes, cost_per_byte));
        }
        self.progress = self.progress.max(MAX_UNFINISHED_PROGRESS * done / all);
    }

    /// The proof that a job is complete, or None if it is not yet.
    ///
    /// Every accepted reduce task has been checked to cover each piece once. What is left to check is that
    /// every range has such a task, and that the rows add up.
    pub fn receipt(&self, job: &JobInfo, graph: &TaskGraph) -> Option<Result<CoverageReport, Failure>> {
        let last = graph.stages().last()?;
        let mut fixed = graph.stages().iter().filter(|stage| !stage.is_merge());
        if !last.is_complete() || fixed.any(|stage| stage.metrics.accepted() < stage.tasks().end) {
            return None;
        }
        let exchanges = graph.stages().iter().filter_map(|stage| match stage.node().kind {
            StageKind::Reduce { exchange } => Some(ExchangeCoverageReport {
                name: job.plan.exchanges[exchange].name.clone(),
                ranges: stage.metrics.accepted(),
                pieces: stage.node().pieces,
            }),
            _ => None,
        });
        let Self { kept_rows, routed_rows, grouped_rows, .. } = *self;
        let tallied = self.tallies.iter().try_for_each(|(&exchange, &(sent, received))| {
            sent.check_received(received, &job.plan.exchanges[exchange].name)
        });
        let report = CoverageReport { exchanges: exchanges.collect(), kept_rows, routed_rows, grouped_rows };
        Some(tallied.and_then(|()| report.checked()))
    }

    /// A suspected worker counts as lost only if the job has ended without it.
    pub fn redone(&self, workers: &Workers, has_ended: bool) -> RedoneReport {
        let lost_workers =
            workers.lost(has_ended).take(RedoneReport::MAX_LOST_WORKERS).map(ToString::to_string).collect();
        let silent_workers = workers.interrupted().map(ToString::to_string).collect();
        RedoneReport { lost_workers, silent_workers, ..self.redone.clone() }
    }

    /// Builds the report, except for `progress` and `redone`, which depend on the job's outcome.
    pub fn report(
        &self,
        job: &JobInfo,
        execution: &Execution,
        result: &ResultTracker,
        receipt: Option<&CoverageReport>,
    ) -> JobReport {
        let members = execution.workers.iter().filter(|worker| worker.failure_domain().is_some());
        let workers = members.map(|worker| WorkerReport {
            id: worker.id.to_string(),
            spilled_bytes: worker.spilled(),
            received_bytes: worker.received(),
            ..WorkerReport::default()
        });
        let plan = &job.plan;
        JobReport {
            id: job.id.to_string(),
            input: InputReport {
                rows: self.input_rows,
                bytes: job.input_size,
                pruned: self.pruned,
                object_store: self.object_store,
            },
            output: OutputReport {
                rows: result.iter().map(|file| file.rows).sum(),
                bytes: result.iter().map(|file| file.size).sum(),
                copies: result.iter().map(|file| file.holders.len() as u32).min().unwrap_or(0),
            },
            shuffle: self.shuffle_report(job, execution),
            stages: (0..execution.graph.stage_count())
                .map(|stage| stage_report(job, &execution.graph, stage))
                .collect(),
            workers: workers.collect(),
            hot_keys: match receipt {
                Some(_) => self.hottest.report(self.kept_rows, true),
                None => plan.estimates.hot_keys.report(plan.estimates.rows, false),
            },
            coverage: receipt.cloned(),
            plan: plan.estimates.explanation.clone(),
            sql: tidewater_types::abbreviated(&plan.sql, JobReport::MAX_SQL_BYTES),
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
            fan_in: first.and_then(reduce_side::reported_fan_in).unwrap_or_else(all_workers),
            bytes: execution.graph.stages().iter().map(|stage| stage.metrics.received()).sum(),
            connections: self.connections.count(),
            transfers,
            median_transfer_bytes: median.map_or(ByteCount(0), |(&size, _)| size),
        }
    }
}

/// Estimates how many tasks' worth of work a stage's running attempts have done, so that progress does not stand still
/// within a wave. An attempt that takes longer than `task_s` approaches its end ever more slowly.
fn running_tasks_done(execution: &Execution, stage: usize, task_s: f64, now: Duration) -> f64 {
    if !execution.attempts.is_stage_running(stage) {
        return 0.0;
    }
    let metrics = &execution.graph[stage].metrics;
    // Until a task has ended, its time is only a guess.
    let max_part = if metrics.mean_task_time().is_some() { 0.9 } else { 0.5 };
    let is_new_work =
        |task: TaskId| task.stage == stage && !task.is_fragment() && !metrics.was_accepted(task.index);
    let attempts = execution.attempts.iter().filter(|&(task, ..)| is_new_work(task));
    let worked = attempts.filter(|(.., it)| !it.is_queued).map(|(.., it)| it.time_worked(now).as_secs_f64());
    worked.map(|worked_s| max_part * worked_s / worked_s.hypot(max_part * task_s)).sum()
}

fn stage_report(job: &JobInfo, graph: &TaskGraph, number: usize) -> StageReport {
    let stage = &graph[number];
    let node = stage.node();
    let split_tasks = || graph.fragments().split_tasks().filter(|task| task.stage == number);
    let task_report = |&(elapsed, task, worker): &(Duration, u32, WorkerId)| TaskReport {
        input: if stage.is_map() { format!("split {task}") } else { stage.ranges_of(task).to_string() },
        worker: worker.to_string(),
        seconds: elapsed.as_secs_f64(),
    };
    StageReport {
        name: node.name.clone(),
        inputs: node
            .producers
            .iter()
            .chain(&node.scanned)
            .chain(&node.broadcasts)
            .map(|&it| it as u32)
            .collect(),
        tasks: stage.expected_tasks(),
        running: stage.groups.iter().map(|group| group.running()).sum(),
        split: split_tasks().count() as u32,
        fragments: split_tasks().flat_map(|task| graph.fragments().of(task)).count() as u32,
        parts: stage.shape().parts,
        fan_in: stage.is_merge().then_some(stage.shape().fan_in),
        ..stage.metrics.report(job.created, task_report)
    }
}
