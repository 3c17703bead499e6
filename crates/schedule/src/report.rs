//! Counting what has been done, for the receipt, the report and the progress bar.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_model::{
    ByteCount, Hottest, Input, InputReport, JobReport, OutputReport, PrunedReport, RedoneReport,
    ShuffleReport, StageReport, TaskStats, WorkerReport,
};

use crate::Schedule;
use crate::stage::{Stage, State, TaskId};
use crate::workers::Who;

/// Until a reduce stage shows how much it shrinks its data, this is assumed.
const GUESSED_REDUCTION: f64 = 0.1;
/// Until a stage has been timed, it is taken to cost this much more per byte than the one before.
/// The first after the map is also the first to pay for the network.
const GUESSED_COST_RATIO: f64 = 1.2;
const GUESSED_COST_RATIO_AFTER_MAP: f64 = 2.5;

#[derive(Debug, Default)]
pub struct Tally {
    /// Tasks that have been accepted at least once, the pieces that they cover, and their runs' size.
    pub counted: u32,
    pieces: u64,
    run_bytes: u64,
    redone: u32,
    spilled: ByteCount,
    received: ByteCount,
    /// Attempts that this leader saw from start to end, and how long they took together.
    timed: u32,
    busy: Duration,
    started: Option<Duration>,
    ended: Duration,
}

#[derive(Debug, Default)]
pub struct Totals {
    pub kept_rows: u64,
    pub grouped_rows: u64,
    input_rows: u64,
    pruned: PrunedReport,
    hottest: Hottest,
    /// The input of every map attempt that this schedule has begun.
    input_begun: ByteCount,
    redone: RedoneReport,
    /// How many transfers there were of each size.
    transfers: BTreeMap<ByteCount, u64>,
}

impl Totals {
    pub fn new(input: &Input) -> Self {
        let (files, file_bytes) = (input.folders.pruned_files, input.folders.pruned_bytes);
        Self { pruned: PrunedReport { files, file_bytes, row_groups: 0 }, ..Self::default() }
    }
}

impl Tally {
    pub fn time(&mut self, took: Duration) {
        self.timed += 1;
        self.busy += took;
    }

    pub fn usual_time(&self) -> Option<Duration> {
        self.busy.checked_div(self.timed)
    }

    pub fn mean_run_bytes(&self) -> u64 {
        self.run_bytes / u64::from(self.counted.max(1))
    }
}

impl Stage {
    /// The share of its tasks' work that has been accepted at least once.
    fn fraction(&self) -> f64 {
        let all = match self.is_merge() {
            true => f64::from(self.pieces) * f64::from(self.parts),
            false => f64::from(self.tasks().end),
        };
        self.tally.pieces as f64 / all
    }
}

impl Schedule {
    pub(crate) fn split_bytes(&self, split: u32) -> u64 {
        self.splits
            .get(&self.plan.input, split)
            .iter()
            .map(|it| it.bytes.end.saturating_sub(it.bytes.start))
            .sum()
    }

    /// What to call a task in a message.
    pub(crate) fn describe(&self, task: TaskId) -> String {
        let stage = &self.stages[task.stage];
        let slices = stage.is_map().then(|| self.splits.get(&self.plan.input, task.index));
        let subject = match slices.iter().flatten().next() {
            Some(slice) => self.plan.input.files.get(slice.file).name(),
            None => stage.ranges_of(task.index).to_string(),
        };
        format!("the {} task for {subject}", self.plan.stage_name(stage.kind))
    }

    pub(crate) fn count_start(&mut self, task: TaskId, now: Duration) {
        let is_backup = self.state(task) == State::Running;
        let bytes = ByteCount(if task.stage == 0 { self.split_bytes(task.index) } else { 0 });
        self.totals.input_begun += bytes;
        let stage = &mut self.stages[task.stage];
        stage.tally.started.get_or_insert(now);
        if !stage.tried.insert(task.index) {
            stage.tally.redone += u32::from(!is_backup);
            let redone = &mut self.totals.redone;
            redone.input_bytes += bytes;
            redone.tasks += u64::from(!is_backup);
            redone.backup_attempts += u64::from(is_backup);
        }
    }

    /// Rows are counted at a task's first acceptance only. Every attempt at it has the same.
    pub(crate) fn count_sealed(&mut self, task: TaskId, who: Who, stats: &TaskStats, now: Duration) {
        self.count_traffic(task.stage, who, stats);
        self.stages[task.stage].tally.ended = now;
        if self.count_task(task, stats.run_bytes.0) {
            let totals = &mut self.totals;
            totals.input_rows = totals.input_rows.saturating_add(stats.input_rows);
            totals.pruned.row_groups = totals.pruned.row_groups.saturating_add(stats.pruned_row_groups);
            totals.kept_rows = totals.kept_rows.saturating_add(stats.kept_rows);
            totals.grouped_rows = totals.grouped_rows.saturating_add(stats.grouped_rows);
            totals.hottest.add(&stats.hottest);
        }
    }

    /// Whether this is the task's first acceptance.
    pub(crate) fn count_task(&mut self, task: TaskId, run_bytes: u64) -> bool {
        let stage = &mut self.stages[task.stage];
        let is_first = stage.counted.insert(task.index);
        if is_first {
            stage.tally.counted += 1;
            stage.tally.pieces += u64::from(stage.pieces_of(task.index));
            stage.tally.run_bytes = stage.tally.run_bytes.saturating_add(run_bytes);
        }
        is_first
    }

    pub(crate) fn count_traffic(&mut self, stage: usize, who: Who, stats: &TaskStats) {
        let (tally, worker) = (&mut self.stages[stage].tally, &mut self.workers[who]);
        tally.spilled += stats.spilled_bytes;
        tally.received += stats.received_bytes;
        worker.spilled += stats.spilled_bytes;
        worker.received += stats.received_bytes;
        for &(size, count) in &stats.transfers {
            *self.totals.transfers.entry(size).or_default() += u64::from(count);
        }
    }

    /// Weighs each stage by the time that its tasks take, or until that is known, by the bytes it reads.
    pub(crate) fn measure_progress(&mut self) {
        let (mut done, mut all) = (0.0, 0.0);
        let (mut bytes, mut cost_per_byte) = (self.input_size.0.max(1) as f64, 1e-8);
        for (number, stage) in self.stages.iter().enumerate() {
            let (tally, fraction) = (&stage.tally, stage.fraction());
            cost_per_byte = match tally.usual_time().filter(|time| !time.is_zero()) {
                Some(time) if fraction > 0.0 => {
                    time.as_secs_f64() * f64::from(tally.counted) / fraction / bytes
                }
                _ if number == 1 => cost_per_byte * GUESSED_COST_RATIO_AFTER_MAP,
                _ => cost_per_byte * GUESSED_COST_RATIO,
            };
            done += cost_per_byte * bytes * fraction;
            all += cost_per_byte * bytes;
            bytes = match fraction > 0.0 {
                true => (tally.run_bytes as f64 / fraction).max(1.0),
                false if stage.is_map() || stage.is_merge() => bytes,
                false => bytes * GUESSED_REDUCTION,
            };
        }
        self.progress = self.progress.max(0.99 * done / all);
    }

    /// From 0 to 1, roughly in step with time. It never falls, and is 1 only for a job that succeeded.
    pub fn progress(&self) -> f64 {
        if matches!(self.outcome, Some(Ok(_))) { 1.0 } else { self.progress }
    }

    /// The input of every map attempt that this schedule has begun, first or not.
    pub fn input_begun(&self) -> ByteCount {
        self.totals.input_begun
    }

    pub fn redone(&self) -> RedoneReport {
        // A suspect counts as lost only if the job has ended without it.
        let suspects = self.suspects.iter().filter(|it| self.outcome.is_some() && !self.lost.contains(it));
        let lost_workers = self.lost.iter().chain(suspects).map(ToString::to_string).collect();
        RedoneReport { lost_workers, ..self.totals.redone.clone() }
    }

    /// All but `state`, `error`, `seconds`, `timed_from_s` and the workers' `peak_rss_bytes`.
    pub fn report(&self) -> JobReport {
        let files = || self.results.values().flatten();
        let finished = self.outcome.as_ref().and_then(|outcome| outcome.as_ref().ok());
        let workers =
            self.workers.iter().filter(|worker| worker.label.is_some()).map(|worker| WorkerReport {
                id: worker.id.to_string(),
                spilled_bytes: worker.spilled,
                received_bytes: worker.received,
                ..WorkerReport::default()
            });
        JobReport {
            id: self.job.to_string(),
            progress: self.progress(),
            input: InputReport {
                rows: self.totals.input_rows,
                bytes: self.input_size,
                pruned: self.totals.pruned,
            },
            output: OutputReport {
                rows: files().map(|file| file.rows).sum(),
                bytes: files().map(|file| file.size).sum(),
                copies: files().map(|file| file.holders.len() as u32).min().unwrap_or(0),
            },
            redone: self.redone(),
            shuffle: self.shuffle_report(),
            stages: self.stages.iter().map(|stage| self.stage_report(stage)).collect(),
            workers: workers.collect(),
            hot_keys: match finished {
                Some(_) => self.totals.hottest.report(self.totals.kept_rows, true),
                None => self.plan.expected.hottest.report(self.plan.expected.rows, false),
            },
            coverage: finished.map(|finished| finished.receipt.clone()),
            sql: self.plan.sql[..self.plan.sql.floor_char_boundary(JobReport::MOST_SQL_BYTES)].into(),
            ..JobReport::default()
        }
    }

    fn shuffle_report(&self) -> ShuffleReport {
        let first = self.plan.exchanges.first();
        let transfers: u64 = self.totals.transfers.values().sum();
        let mut so_far = 0;
        let median = self.totals.transfers.iter().find(|&(_, count)| {
            so_far += count;
            2 * so_far > transfers
        });
        let flat = || self.workers.usable().count() as u32;
        ShuffleReport {
            levels: first.map_or(0, |exchange| exchange.levels()),
            fan_in: first
                .and_then(|exchange| exchange.merges.first())
                .map_or_else(flat, |level| level.fan_in),
            bytes: self.stages.iter().map(|stage| stage.tally.received).sum(),
            connections: self.connections.count(),
            transfers,
            median_transfer_bytes: median.map_or(ByteCount(0), |(&size, _)| size),
        }
    }

    fn stage_report(&self, stage: &Stage) -> StageReport {
        let tally = &stage.tally;
        let seconds = |time: Duration| time.saturating_sub(self.created).as_secs_f64();
        let unpooled =
            stage.pooled.iter().map(|pooled| (stage.pieces - pooled).div_ceil(stage.batch_pieces.max(1)));
        let to_come = if stage.is_merge() { unpooled.sum::<u32>().saturating_mul(stage.width) } else { 0 };
        StageReport {
            name: self.plan.stage_name(stage.kind),
            tasks: stage.tasks().end.saturating_add(to_come),
            done: tally.counted,
            running: stage.crews.iter().map(|crew| crew.running).sum(),
            redone: tally.redone,
            parts: stage.parts,
            fan_in: stage.is_merge().then_some(stage.fan_in),
            started_s: tally.started.map_or(0.0, seconds),
            ended_s: seconds(tally.ended),
            run_bytes: ByteCount(tally.run_bytes),
            spilled_bytes: tally.spilled,
            received_bytes: tally.received,
        }
    }
}
