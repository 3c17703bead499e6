//! A job's report. The field names are those of the JSON that `--report` and `job show` write.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ByteCount, Failure, JobPlan, Resource};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    #[default]
    Queued,
    Running,
    Succeeded,
    Failed,
}

impl JobState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobReport {
    pub id: String,
    pub state: JobState,
    /// From 0 to 1, roughly in step with time.
    pub progress: f64,
    pub seconds: f64,
    pub error: Option<Failure>,
    pub input: InputReport,
    pub output: OutputReport,
    pub redone: RedoneReport,
    pub shuffle: ShuffleReport,
    pub stages: Vec<StageReport>,
    pub workers: Vec<WorkerReport>,
    /// The workers that were slow at some time while it ran.
    pub slow_workers: Vec<SlowWorkerReport>,
    /// The living workers that it did without for other reasons. Dead ones are in `redone`.
    pub excluded_workers: Vec<ExcludedWorkerReport>,
    /// The groups with the most rows, hottest first.
    pub hot_keys: Vec<HotKey>,
    /// Present once the job has succeeded.
    pub coverage: Option<CoverageReport>,
    /// Its text, or the first [`JobReport::MOST_SQL_BYTES`] of it.
    pub sql: String,
    /// What `EXPLAIN` says of it, or the first [`JobReport::MAX_PLAN_BYTES`] of that.
    pub plan: String,
    /// When it left the queue, in seconds from its acceptance. A new leader goes by the earliest task that any
    /// worker remembers.
    pub timed_from_s: f64,
    /// When its present leader took it over from another, in seconds from its acceptance.
    pub taken_over_at_s: Option<f64>,
    /// It ended so many jobs ago that only its state, its output and the kind of its error are known.
    pub forgotten: bool,
}

impl JobReport {
    pub const MAX_SQL_BYTES: usize = 2048;
    pub const MAX_PLAN_BYTES: usize = 4096;
    /// Before this share of the work is done, a guess at the time left would mislead.
    const MIN_PROGRESS_FOR_ESTIMATE: f64 = 0.03;

    /// A guess, while it runs.
    pub fn seconds_left(&self) -> Option<f64> {
        let can_estimate = self.state == JobState::Running && self.progress >= Self::MIN_PROGRESS_FOR_ESTIMATE;
        can_estimate.then(|| self.seconds * (1.0 - self.progress) / self.progress)
    }
}

/// What a client says of its job, for people. The cluster has no wall clock, and acts on none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobMetadata {
    pub request_id: Option<String>,
    /// In milliseconds since 1970 by the client's clock, as is `due_ms`.
    pub submitted_ms: u64,
    pub due_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputReport {
    /// Those that were read.
    pub rows: u64,
    /// Of the files that were opened.
    pub bytes: ByteCount,
    pub pruned: PrunedReport,
}

/// What was not read, because no row of it could pass the filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PrunedReport {
    /// By the names of their folders.
    pub files: u64,
    pub file_bytes: ByteCount,
    /// By their statistics, in the other files.
    pub row_groups: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputReport {
    pub rows: u64,
    pub bytes: ByteCount,
    /// The fewest copies that any file has.
    pub copies: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RedoneReport {
    /// Input that was read more than once, by recovery or by backup attempts.
    pub input_bytes: ByteCount,
    pub tasks: u64,
    pub speculative_attempts: u64,
    /// Those that died, restarted or fell silent.
    pub lost_workers: Vec<String>,
    /// When the job gave each up for lost, in seconds from its acceptance. Some are given up only at its end.
    pub lost_at_s: BTreeMap<String, f64>,
}

impl RedoneReport {
    pub fn add(&mut self, mut later: Self) {
        self.input_bytes += later.input_bytes;
        self.tasks += later.tasks;
        self.speculative_attempts += later.speculative_attempts;
        later.lost_workers.retain(|worker| !self.lost_workers.contains(worker));
        self.lost_workers.append(&mut later.lost_workers);
        self.lost_at_s.append(&mut later.lost_at_s);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShuffleReport {
    /// Of the first exchange, as is `fan_in`.
    pub levels: u32,
    pub fan_in: u32,
    /// What crossed between workers, in all exchanges.
    pub bytes: ByteCount,
    /// Ordered pairs of workers between which shuffle data flowed.
    pub connections: u64,
    pub transfers: u64,
    pub median_transfer_bytes: ByteCount,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    pub name: String,
    pub tasks: u32,
    pub done: u32,
    pub running: u32,
    /// How many of its tasks were started again, because an attempt or a run was lost.
    pub redone: u32,
    /// How many were split during the job, and into how many fragments in all.
    pub split: u32,
    pub fragments: u32,
    /// Its tasks cut the hash space into this many parts: one for a map or a tree, a row's length for a grid.
    pub parts: u32,
    /// About how many workers one task of a merge level reads from.
    pub fan_in: Option<u32>,
    /// When its first task started and its latest was sealed, in seconds from [`JobReport::timed_from_s`].
    pub started_s: f64,
    pub ended_s: f64,
    pub run_bytes: ByteCount,
    pub spilled_bytes: ByteCount,
    pub received_bytes: ByteCount,
    /// Of the attempts that succeeded under the latest leader, as are the slowest.
    pub mean_task_s: f64,
    pub slowest_tasks: Vec<TaskReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskReport {
    /// Its split, or its ranges.
    pub input: String,
    pub worker: String,
    pub seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerReport {
    pub id: String,
    pub peak_rss_bytes: ByteCount,
    pub spilled_bytes: ByteCount,
    pub received_bytes: ByteCount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowWorkerReport {
    pub id: String,
    pub resource: Resource,
    /// The resource's rate as a share of that of the other workers.
    pub relative_rate: f64,
    /// When the job began to do without it, in seconds from the job's acceptance.
    pub at_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExcludedWorkerReport {
    pub id: String,
    pub reason: String,
    /// If not, it only got no more tasks.
    pub are_runs_recomputed: bool,
    /// In seconds from the job's acceptance.
    pub at_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HotKey {
    /// As in `depot=HUB`. A long one is cut short.
    pub key: String,
    pub rows: u64,
    /// Of the rows that pass the filter, from 0 to 1.
    pub share: f64,
    /// Until the job has succeeded, these are estimates from the planner's sample.
    pub exact: bool,
}

/// What was checked before the job was committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoverageReport {
    pub exchanges: Vec<ExchangeCoverageReport>,
    pub kept_rows: u64,
    pub grouping_sets: u32,
    /// Equal to `kept_rows` times `grouping_sets`.
    pub grouped_rows: u64,
}

impl CoverageReport {
    /// Fails unless every row that the map kept is in one group of each grouping set.
    pub fn check(
        plan: &JobPlan,
        exchanges: Vec<ExchangeCoverageReport>,
        kept_rows: u64,
        grouped_rows: u64,
    ) -> Result<Self, Failure> {
        let grouping_sets = plan.grouping_sets;
        if kept_rows.checked_mul(grouping_sets.into()) != Some(grouped_rows) {
            return Err(Failure::internal(format!(
                "the rows do not add up: {kept_rows} were kept for each of {grouping_sets} grouping sets, but \
                 {grouped_rows} were grouped"
            )));
        }
        Ok(Self { exchanges, kept_rows, grouping_sets, grouped_rows })
    }
}

/// Each of `ranges` ranges covered each of `pieces` pieces exactly once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeCoverageReport {
    pub name: String,
    pub ranges: u32,
    pub pieces: u32,
}
