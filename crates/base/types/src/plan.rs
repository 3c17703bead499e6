//! A job's plan, as the scheduler sees it. The plan is fixed before the job starts, and is the same for every
//! attempt.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ByteCount, HotKeyTracker, JobInput, StagePlan, WavePlan};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPlan {
    pub sql: String,
    /// The name of the executor's extension that runs the tasks, if the job is not a query. `physical_plan` then holds
    /// that extension's own parameters.
    pub extension: Option<String>,
    /// Each stage comes after those that it reads, and the last writes the result.
    pub stages: Vec<StagePlan>,
    /// The inputs that the stages scan, in the order of those stages.
    pub inputs: Vec<JobInput>,
    /// The inputs that any task may read whole: the dimension tables of joins.
    pub side_inputs: Vec<JobInput>,
    /// The exchanges, in the order of the stages that reduce them.
    pub exchanges: Vec<Exchange>,
    /// The serialized physical plan, which only the executors decode.
    pub physical_plan: Bytes,
    /// The result's Arrow schema, which is stored in its manifest.
    pub result_schema: Bytes,
    pub destination: OutputDestination,
    /// About how many times the job processes each input row.
    pub work_factor: u32,
    /// The job fails if it runs for longer than this. Without it, the leader takes [`JobPlan::default_time_limit`].
    pub time_limit_s: Option<u32>,
    /// An estimate of the job's peak disk usage, summed over the cluster.
    pub peak_disk: ByteCount,
    /// The most that the other open jobs' plans may take while this job is open. They reduce its tasks' memory.
    pub room_for_plans: ByteCount,
    pub estimates: PlanEstimates,
}

/// Estimates from the planner's sample, which are shown to users while the job runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanEstimates {
    /// The number of rows that pass the filter.
    pub rows: u64,
    pub hot_keys: HotKeyTracker,
    /// The output of `EXPLAIN` for this plan.
    pub explanation: String,
    /// The job's expected time.
    #[serde(with = "crate::format::OptionalSince::<12>")]
    pub time_ms: u64,
}

impl PlanEstimates {
    /// Lowers a job's progress if it is ahead of the expected time. Early progress comes from the map stage alone, which
    /// says nothing of a slow network. The estimate counts for less as more of the job has been measured.
    pub fn corrected_progress(&self, measured: f64, elapsed_s: f64) -> f64 {
        let total_s = measured * elapsed_s + (1.0 - measured * measured) * self.time_ms as f64 / 1e3;
        measured.min(elapsed_s / total_s)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDestination {
    /// The table to save to. Without one, the result is kept under the job's id until it is fetched.
    pub table: Option<String>,
    /// The number of replicas of each file. A cluster with fewer failure domains stores one replica in each. The
    /// leader sets it to zero for a job that it does not log, whose files stay with their writers and are not fsynced.
    pub replicas: u8,
    pub mode: SaveMode,
    /// What a [`SaveMode::Swap`] removes.
    #[serde(with = "crate::format::Since::<12>")]
    pub removed_files: FilePositions,
    #[serde(with = "crate::format::OptionalSince::<13>")]
    pub scope: crate::NameScope,
    /// The fewest and the most rows that a change may write, by the counts of its earlier jobs. The leader commits no other result.
    #[serde(with = "crate::format::OptionalSince::<13>")]
    pub expected_rows: Option<(u64, u64)>,
    /// Whether a [`SaveMode::Create`] whose name is taken when it commits succeeds, and saves nothing.
    #[serde(with = "crate::format::OptionalSince::<13>")]
    pub accepts_existing: bool,
    /// Whether the result only lists the files of a direct output.
    #[serde(with = "crate::format::OptionalSince::<13>")]
    pub is_direct: bool,
    /// Whether its client starts again after a conflict. The job's request id then passes to a successor.
    #[serde(with = "crate::format::OptionalSince::<13>")]
    pub may_restart: bool,
}

impl OutputDestination {
    /// A destination that replaces any table of that name.
    pub fn new(table: Option<String>, replicas: u8) -> Self {
        Self {
            table,
            replicas,
            mode: SaveMode::Replace,
            removed_files: FilePositions::default(),
            scope: Default::default(),
            expected_rows: None,
            accepts_existing: false,
            is_direct: false,
            may_restart: false,
        }
    }
}

/// What a save does about a table that exists. It is checked when the save commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveMode {
    #[default]
    Replace,
    /// The save fails if the table exists.
    Create,
    /// The files are added to the table. The save fails unless the table is still the one that was published at
    /// this catalog version, whose columns the files have.
    Append { version: u64 },
    /// The table is replaced by rows that were computed from it. The save fails unless the table is still as it was
    /// read, because it would otherwise undo a change that has been confirmed.
    #[serde(serialize_with = "crate::format::Since::<11>::variant")]
    ReplaceUnchanged(TableState),
    /// The files take the place of some of the table's, in a new version. The save fails unless the table has had only
    /// inserts since it was read, whose files are kept.
    #[serde(serialize_with = "crate::format::Since::<12>::variant")]
    Swap(TableState),
}

/// Some of a cluster table's files, as a bit for each position in its manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePositions(Vec<u8>);

impl FilePositions {
    pub fn contains(&self, position: u32) -> bool {
        self.0.get(position as usize / 8).is_some_and(|byte| byte & 1 << (position % 8) != 0)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Whether it has no room and no bit for a position beyond this many files.
    pub fn is_within(&self, files: u32) -> bool {
        self.0.len() <= files.div_ceil(8) as usize
            && !(files..files.saturating_add(8)).any(|position| self.contains(position))
    }
}

impl FromIterator<u32> for FilePositions {
    fn from_iter<I: IntoIterator<Item = u32>>(positions: I) -> Self {
        let mut bytes = Vec::new();
        for position in positions {
            bytes.resize(bytes.len().max(position as usize / 8 + 1), 0);
            bytes[position as usize / 8] |= 1 << (position % 8);
        }
        Self(bytes)
    }
}

/// Identifies the rows of a cluster table. An insert keeps the table's version, and adds files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableState {
    /// The catalog version at which the table was published.
    pub version: u64,
    pub files: u32,
}

impl TableState {
    /// Fails unless the table `name`, which was read in this state, is still in it.
    pub fn check_unchanged(self, name: &str, current: Option<Self>) -> Result<(), crate::Failure> {
        let change = match current {
            Some(current) if current == self => return Ok(()),
            Some(current) if current.version == self.version => "had rows inserted",
            _ => "was dropped or replaced",
        };
        Err(crate::Failure::invalid(format!(
            "the table \"{name}\" {change} after this statement read it, and replacing it would undo that change. \
             Nothing was saved: run the statement again"
        )))
    }
}

/// A repartitioning that brings each range of a hash space from all tasks of its producers to one reduce task.
///
/// - Without merge levels, it is a direct shuffle.
/// - With one range, it is an aggregation tree.
/// - With many ranges and a level of about √N parts for N workers, it is a grid.
/// - With a level of one part for each worker, it is a reduce-side merge, as in Hadoop. Each worker fetches its
///   part while the previous stage is still running, and later reduces it from its own disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// The name under which users see the reduce stage: "distinct", "group" or "order".
    pub name: String,
    /// The number of reduce tasks, which is a multiple of every level's `parts`.
    pub ranges: u32,
    pub merges: Vec<MergeLevel>,
    /// A reduce-side merge has exactly one merge level, and each record crosses the network once.
    pub is_reduce_side_merge: bool,
    /// Whether its tasks can be split into [`crate::Fragment`]s, which requires that records are routed by a hash.
    pub is_splittable: bool,
    pub waves: Option<WavePlan>,
}

/// A level of merge tasks. Each task reads one part of a batch of runs, and writes one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeLevel {
    /// The number of parts into which this level divides the hash space. It is a multiple of the previous level's.
    pub parts: u32,
    /// A merge reads from about this many workers. In a grid, that is the length of a row.
    pub fan_in: u32,
    /// A batch is complete when its runs cover about this many pieces, or when no more runs are expected.
    pub batch_pieces: u32,
}

impl MergeLevel {
    /// Returns about how many tasks it has, if its exchange's input consists of this many pieces.
    pub fn task_count(&self, pieces: u32) -> u64 {
        u64::from(pieces.div_ceil(self.batch_pieces.max(1))) * u64::from(self.parts)
    }
}

impl Exchange {
    /// A [pass](crate::Pass) has at least about one in this many of the ranges.
    pub const MAX_PASSES: u32 = 32;

    /// The leader can make the parts of a reduce-side merge unequal, in steps of this fraction of an equal part.
    pub const BUCKETS_PER_UNEQUAL_PART: u32 = 4;

    /// Returns the number of buckets in the runs that a merge level reads. A part is normally one bucket. In a
    /// reduce-side merge it is several, if the number of ranges allows that.
    pub fn level_buckets(&self, level: usize) -> u32 {
        let parts = self.merges[level].parts;
        let finer = parts.saturating_mul(Self::BUCKETS_PER_UNEQUAL_PART);
        if self.is_reduce_side_merge && self.ranges.is_multiple_of(finer) { finer } else { parts }
    }

    /// Returns how many times a record may cross the network.
    pub fn levels(&self) -> u32 {
        self.merges.len() as u32 + u32::from(!self.is_reduce_side_merge)
    }
}

impl JobPlan {
    /// The inputs, followed by the side inputs.
    pub fn all_inputs(&self) -> impl Iterator<Item = &JobInput> {
        self.inputs.iter().chain(&self.side_inputs)
    }

    pub fn all_inputs_mut(&mut self) -> impl Iterator<Item = &mut JobInput> {
        self.inputs.iter_mut().chain(&mut self.side_inputs)
    }

    /// Fifteen minutes, plus a second for each MiB that one of this many workers has to process.
    pub fn default_time_limit(&self, workers: usize) -> Duration {
        const MIN_SECONDS: u64 = 15 * 60;
        /// This is about eight years, so no sum of durations can overflow.
        const MAX_SECONDS: u64 = 1 << 28;
        let work =
            (self.input_size().0 / workers.max(1) as u64).saturating_mul(self.work_factor.max(1).into());
        Duration::from_secs(MIN_SECONDS + (work >> 20).min(MAX_SECONDS))
    }

    /// The total size of the inputs that the map tasks read.
    pub fn input_size(&self) -> ByteCount {
        self.inputs.iter().map(JobInput::size).sum()
    }
}

#[test]
fn progress_follows_the_estimate_until_most_of_the_job_has_been_measured() {
    let expecting = |time_ms| PlanEstimates { time_ms, ..PlanEstimates::default() };
    assert!((0.04..0.06).contains(&expecting(22_000).corrected_progress(0.36, 1.0)));
    assert!(expecting(30_000).corrected_progress(0.99, 10.0) > 0.9);
    assert_eq!(expecting(22_000).corrected_progress(0.36, 60.0), 0.36);
    assert_eq!(expecting(0).corrected_progress(0.0, 0.0), 0.0);
}
