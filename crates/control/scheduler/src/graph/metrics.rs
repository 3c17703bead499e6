//! Counts and times of one stage's tasks, for the scheduling policies and for the report.

use std::time::Duration;

use tidewater_types::{ByteCount, StageReport, TaskReport, TaskStats, WorkerId};

use crate::containers::BitSet;

const MAX_SLOWEST_TASKS: usize = 3;

#[derive(Debug, Default)]
pub struct StageMetrics {
    /// The tasks that have been started at least once, and those that have been accepted at least once.
    started_tasks: BitSet,
    accepted_tasks: BitSet,
    /// The number of those accepted tasks, the pieces that they cover (in a merge, once for each range), and the size of their runs.
    accepted: u32,
    pieces: u64,
    run_bytes: u64,
    rows: u64,
    first_starts: u32,
    redone: u32,
    passes: u32,
    spilled: ByteCount,
    received: ByteCount,
    /// The attempts that have been timed, and how long they took together.
    timed: u32,
    total_time: Duration,
    /// The longest of those attempts, longest first, with their tasks and workers.
    slowest: Vec<(Duration, u32, WorkerId)>,
    started: Option<Duration>,
    ended: Duration,
}

impl StageMetrics {
    pub(super) fn was_started(&self, task: u32) -> bool {
        self.started_tasks.contains(task)
    }

    /// Marks a task as started, by this leader or an earlier one.
    pub fn mark_started(&mut self, task: u32) {
        self.started_tasks.insert(task);
    }

    /// Records the start of an attempt, and whether it is its task's first, or repeats work that failed or was lost.
    pub fn record_start(&mut self, is_first: bool, is_redone: bool, now: Duration) {
        self.started.get_or_insert(now);
        self.first_starts += u32::from(is_first);
        self.redone += u32::from(is_redone);
    }

    pub fn first_and_repeated_starts(&self) -> (u32, u32) {
        (self.first_starts, self.redone)
    }

    pub fn record_pass(&mut self) {
        self.passes += 1;
    }

    /// Records that the next attempt at each task repeats no work, because it is for another pass.
    pub fn forget_starts(&mut self) {
        self.started_tasks = BitSet::default();
    }

    pub(super) fn record_acceptance(&mut self, task: u32, pieces: u64, run_bytes: u64) -> bool {
        let is_first = self.accepted_tasks.insert(task);
        if is_first {
            self.accepted += 1;
            self.pieces += pieces;
            self.run_bytes = self.run_bytes.saturating_add(run_bytes);
        }
        is_first
    }

    /// Each kind of task counts the rows that it reads under another name.
    pub fn record_rows(&mut self, stats: &TaskStats) {
        let counts =
            [stats.received.rows, stats.grouped_rows, stats.input_rows, stats.routed_rows, stats.sent.rows];
        self.rows = self.rows.saturating_add(counts.into_iter().find(|&rows| rows > 0).unwrap_or(0));
    }

    pub fn record_traffic(&mut self, stats: &TaskStats) {
        self.spilled += stats.spilled_bytes;
        self.received += stats.received_bytes;
    }

    pub fn record_task_time(&mut self, task: u32, worker: WorkerId, elapsed: Duration, now: Duration) {
        self.record_end(task, worker, elapsed, now);
        self.add_to_mean(elapsed);
    }

    /// Counts an attempt's duration in the mean, and nowhere else. It may have run under an earlier leader.
    pub fn add_to_mean(&mut self, elapsed: Duration) {
        self.timed += 1;
        self.total_time += elapsed;
    }

    /// Leaves the duration out of the mean. That of a fragment says nothing about the stage's whole tasks.
    pub fn record_end(&mut self, task: u32, worker: WorkerId, elapsed: Duration, now: Duration) {
        let rank = self.slowest.partition_point(|&(other, ..)| other >= elapsed);
        self.slowest.insert(rank, (elapsed, task, worker));
        self.slowest.truncate(MAX_SLOWEST_TASKS);
        self.ended = now;
    }

    /// Returns whether a task has ever been accepted, even if its run has been lost since.
    pub fn was_accepted(&self, task: u32) -> bool {
        self.accepted_tasks.contains(task)
    }

    pub fn accepted(&self) -> u32 {
        self.accepted
    }

    pub fn pieces(&self) -> u64 {
        self.pieces
    }

    pub fn run_bytes(&self) -> u64 {
        self.run_bytes
    }

    pub fn received(&self) -> ByteCount {
        self.received
    }

    /// Fills in the measured fields of a report, with times counted from `origin`. `describe` is given each of the
    /// slowest attempts.
    pub fn report(
        &self,
        origin: Duration,
        describe: impl Fn(&(Duration, u32, WorkerId)) -> TaskReport,
    ) -> StageReport {
        let seconds = |time: Duration| time.saturating_sub(origin).as_secs_f64();
        StageReport {
            done: self.accepted,
            rows: self.rows,
            redone: self.redone,
            checkpoints: 0,
            passes: self.passes,
            started_s: self.started.map_or(0.0, seconds),
            ended_s: seconds(self.ended),
            run_bytes: ByteCount(self.run_bytes),
            spilled_bytes: self.spilled,
            received_bytes: self.received,
            mean_task_s: self.mean_task_time().unwrap_or_default().as_secs_f64(),
            slowest_tasks: self.slowest.iter().map(describe).collect(),
            ..StageReport::default()
        }
    }

    pub fn mean_task_time(&self) -> Option<Duration> {
        self.total_time.checked_div(self.timed)
    }

    /// The same without the cost of dividing a duration.
    pub fn mean_task_s(&self) -> Option<f64> {
        (self.timed > 0).then(|| self.total_time.as_secs_f64() / f64::from(self.timed))
    }

    pub fn mean_run_bytes(&self) -> u64 {
        self.run_bytes / u64::from(self.accepted.max(1))
    }
}
