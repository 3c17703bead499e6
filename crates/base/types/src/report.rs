//! A job's report. The field names are those of the JSON that `--report` and `job show` write.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::format::OptionalSince;
use crate::{ByteCount, Failure, Priority, Resource, Statement};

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
    /// The workers that were slow at some time during the job.
    pub slow_workers: Vec<SlowWorkerReport>,
    /// The live workers that were excluded for other reasons. Dead workers are listed in `redone`.
    pub excluded_workers: Vec<ExcludedWorkerReport>,
    /// The groups with the most rows, hottest first.
    pub hot_keys: Vec<HotKey>,
    /// Present once the job has succeeded.
    pub coverage: Option<CoverageReport>,
    /// The query, truncated to [`JobReport::MAX_SQL_BYTES`].
    pub sql: String,
    /// The output of `EXPLAIN`, truncated to [`JobReport::MAX_PLAN_BYTES`].
    pub plan: String,
    /// When the job left the queue, in seconds after its acceptance. A new leader infers this from the earliest
    /// task that any worker remembers.
    pub timed_from_s: f64,
    /// When the current leader took the job over from another leader, in seconds after its acceptance.
    pub taken_over_at_s: Option<f64>,
    /// Whether the job is so old that only its state, its output and the kind of its error have been kept.
    pub forgotten: bool,
    /// How many further workers `slow_workers` and `excluded_workers` had no room for.
    #[serde(default, with = "OptionalSince::<15>")]
    pub unlisted_slow_workers: u32,
    #[serde(default, with = "OptionalSince::<15>")]
    pub unlisted_excluded_workers: u32,
}

impl JobReport {
    pub const MAX_SQL_BYTES: usize = 2048;
    pub const MAX_PLAN_BYTES: usize = 4096;
    /// Below this progress, an estimate of the remaining time would be misleading.
    const MIN_PROGRESS_FOR_ESTIMATE: f64 = 0.03;
    /// There is no estimate either once no task has ended for this long, and for twice the time that would be left.
    const MIN_STALL_S: f64 = 5.0;

    /// Estimates the remaining time of a running job. Its time in the queue says nothing of its speed.
    pub fn seconds_left(&self) -> Option<f64> {
        let can_estimate =
            self.state == JobState::Running && self.progress >= Self::MIN_PROGRESS_FOR_ESTIMATE;
        let running_s = (self.seconds - self.timed_from_s).max(0.0);
        let left_s = running_s * (1.0 - self.progress) / self.progress;
        let quiet_s = running_s - self.stages.iter().map(|stage| stage.ended_s).fold(0.0, f64::max);
        let is_stalled = quiet_s > Self::MIN_STALL_S.max(2.0 * left_s);
        (can_estimate && !is_stalled).then_some(left_s)
    }
}

/// Information that a client attaches to its job. It affects when the job runs, and never its result. The cluster uses no
/// wall clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobMetadata {
    pub request_id: Option<String>,
    /// Milliseconds since the Unix epoch by the client's clock. `due_ms` has the same unit.
    pub submitted_ms: u64,
    pub due_ms: Option<u64>,
    /// The statement that the job is a part of.
    #[serde(with = "OptionalSince::<12>")]
    pub statement: Option<Box<Statement>>,
    #[serde(with = "OptionalSince::<12>")]
    pub priority: Priority,
    /// Whose job it is, as its client says.
    #[serde(with = "OptionalSince::<12>")]
    pub user: Option<String>,
    /// The statement's `now()`, in microseconds. It is zero if the request may have been tried before this job.
    #[serde(with = "OptionalSince::<13>")]
    pub now_us: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputReport {
    /// The number of rows that were read.
    pub rows: u64,
    /// The total size of the files that were opened.
    pub bytes: ByteCount,
    pub pruned: PrunedReport,
    #[serde(with = "OptionalSince::<14>")]
    pub object_store: StoreTraffic,
}

/// What tasks have read from an object store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreTraffic {
    /// Retried and hedged requests count too.
    pub requests: u64,
    pub bytes: ByteCount,
}

/// The input that was skipped because none of its rows could pass the filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PrunedReport {
    /// The files that were pruned by their partition columns.
    pub files: u64,
    pub file_bytes: ByteCount,
    /// The row groups of the remaining files that were pruned by their statistics.
    pub row_groups: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputReport {
    pub rows: u64,
    pub bytes: ByteCount,
    /// The smallest number of replicas that any file has.
    pub copies: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RedoneReport {
    /// The input that was read more than once, for recovery or by speculative attempts.
    pub input_bytes: ByteCount,
    pub tasks: u64,
    pub speculative_attempts: u64,
    /// The workers that died, restarted or became unreachable.
    pub lost_workers: Vec<String>,
    /// When each worker was last declared lost, in seconds after the job's acceptance. For some that is the end of the
    /// job.
    pub lost_at_s: BTreeMap<String, f64>,
    /// The workers that were silent for long enough to have their work taken from them, but not to be declared lost.
    #[serde(default, with = "OptionalSince::<15>")]
    pub silent_workers: Vec<String>,
}

impl RedoneReport {
    /// A report goes into the log, and pushes older ones out, so it must not grow with the fleet's turnover.
    pub const MAX_LOST_WORKERS: usize = 256;

    pub fn add(&mut self, mut later: Self) {
        self.input_bytes += later.input_bytes;
        self.tasks += later.tasks;
        self.speculative_attempts += later.speculative_attempts;
        for (list, mut more) in
            [(&mut self.lost_workers, later.lost_workers), (&mut self.silent_workers, later.silent_workers)]
        {
            let known = std::collections::BTreeSet::from_iter(list.iter());
            more.retain(|worker| !known.contains(worker));
            list.append(&mut more);
            list.truncate(Self::MAX_LOST_WORKERS);
        }
        self.lost_at_s.append(&mut later.lost_at_s);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShuffleReport {
    /// `levels` and `fan_in` describe the first exchange.
    pub levels: u32,
    pub fan_in: u32,
    /// The bytes sent between workers, in all exchanges.
    pub bytes: ByteCount,
    /// The number of ordered pairs of workers between which shuffle data flowed.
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
    /// The number of tasks that were started again because an attempt or a run was lost.
    pub redone: u32,
    /// The number of tasks that were split during the job. `fragments` is the total number of their fragments.
    pub split: u32,
    pub fragments: u32,
    /// Zero, except in the report of a job that an earlier release ran in waves.
    #[serde(default, with = "crate::format::OptionalSince::<12>")]
    pub checkpoints: u32,
    /// In how many passes its input was produced, if the disks could not hold all of it at once.
    #[serde(default, with = "crate::format::OptionalSince::<12>")]
    pub passes: u32,
    /// The number of parts into which the stage divides the hash space. It is 1 for a map stage or a tree, and the
    /// length of a row for a grid.
    pub parts: u32,
    /// About how many workers one task of a merge level reads from.
    pub fan_in: Option<u32>,
    /// When the first task started and the latest one finished, in seconds after [`JobReport::timed_from_s`].
    pub started_s: f64,
    pub ended_s: f64,
    pub run_bytes: ByteCount,
    pub spilled_bytes: ByteCount,
    pub received_bytes: ByteCount,
    /// This and `slowest_tasks` consider only the attempts that succeeded under the current leader.
    pub mean_task_s: f64,
    pub slowest_tasks: Vec<TaskReport>,
    /// The positions of the stages that it reads.
    #[serde(with = "OptionalSince::<12>")]
    pub inputs: Vec<u32>,
    /// The rows that its finished tasks have read. A partial aggregate counts as the rows that it stands for.
    #[serde(with = "OptionalSince::<12>")]
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskReport {
    /// The task's split or ranges.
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
    /// When the job excluded the worker, in seconds after the job's acceptance.
    pub at_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExcludedWorkerReport {
    pub id: String,
    pub reason: String,
    /// If this is false, the worker's runs were still read, and it only got no new tasks.
    pub are_runs_recomputed: bool,
    /// When the job excluded the worker, in seconds after the job's acceptance.
    pub at_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HotKey {
    /// The key in the form `depot=HUB`. A long key is truncated.
    pub key: String,
    pub rows: u64,
    /// The group's fraction of the rows that pass the filter, from 0 to 1.
    pub share: f64,
    /// This is false until the job has succeeded, because the figures are estimates from the planner's sample.
    pub exact: bool,
}

/// The checks that the leader made before it committed the job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoverageReport {
    pub exchanges: Vec<ExchangeCoverageReport>,
    /// The input rows that reached the first aggregation.
    pub kept_rows: u64,
    /// The rows that were sent towards groups, once for each grouping set of each aggregation.
    pub routed_rows: u64,
    /// The rows that the completed groups have counted.
    pub grouped_rows: u64,
}

impl CoverageReport {
    /// Fails unless as many rows arrived in groups as were sent towards them.
    pub fn checked(self) -> Result<Self, Failure> {
        let Self { routed_rows, grouped_rows, .. } = self;
        if routed_rows != grouped_rows {
            return Err(Failure::internal(format!(
                "the rows do not add up: {routed_rows} were sent to groups, but {grouped_rows} were grouped"
            )));
        }
        Ok(self)
    }
}

/// States that each of `ranges` ranges covered each of `pieces` pieces exactly once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeCoverageReport {
    pub name: String,
    pub ranges: u32,
    pub pieces: u32,
}

#[test]
fn a_forecast_leaves_out_the_queue_and_is_withheld_while_the_job_stalls() {
    let stages = vec![StageReport { ended_s: 9.0, ..StageReport::default() }];
    let job = JobReport {
        state: JobState::Running,
        progress: 0.5,
        seconds: 70.0,
        timed_from_s: 60.0,
        stages,
        ..JobReport::default()
    };
    assert_eq!(job.seconds_left(), Some(10.0));
    assert_eq!(JobReport { progress: 0.98, seconds: 80.0, ..job }.seconds_left(), None);
}
