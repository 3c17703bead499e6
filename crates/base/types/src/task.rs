//! The description of a task that the leader sends to a worker, and the output that the worker reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, ByteCount, Coverage, Fragment, HashRanges, HotKeyTracker, JobId, Pass, PassId, RunSet,
    StageId, StageKind, StoredFile, Wave, WorkerId,
};

/// Describes one attempt of one task.
///
/// A task's output is a pure function of the plan, `stage`, `ranges`, `fragment`, `guide`, `coverage` and `output_pass`. Any attempt can
/// therefore replace any other, even for a reader that has already consumed part of the other's run.
///
/// | Stage  | `ranges`              | `coverage`  | Coverage of the run that it writes |
/// |--------|-----------------------|-------------|------------------------------------|
/// | map    | all                   | its number  | that number, as one piece          |
/// | merge  | one part of its level | its batch   | its batch, in that part only       |
/// | reduce | one                   | every piece | its range, as one piece            |
///
/// A piece is numbered from [`RunConsumer::first_piece`], because several stages may write to one exchange.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskDescription {
    pub job: JobId,
    pub attempt: AttemptId,
    pub stage: StageId,
    pub ranges: HashRanges,
    /// Present if this is only part of a task that has been split.
    pub fragment: Option<Fragment>,
    pub wave: Option<Wave>,
    pub coverage: Coverage,
    /// The runs to read. Together they must contain each piece of `coverage` exactly once.
    pub sources: SourceList,
    /// An estimate of what the sources hold for this task.
    pub input_bytes: ByteCount,
    /// If the sources hold more than this, the attempt ends with [`crate::TaskError::InputTooLarge`].
    pub max_input_bytes: Option<ByteCount>,
    pub materialized: MaterializedInput,
    /// Who reads the runs of the task's stage. It is `None` if the stage writes files.
    pub consumer: Option<RunConsumer>,
    /// The passes that the exchanges are in which the task reads and writes, unless they carry all their ranges at once.
    pub input_pass: Option<PassId>,
    pub output_pass: Option<Arc<Pass>>,
    /// If the task writes files, the other workers that must each fsync a replica of them.
    pub replica_targets: Vec<WorkerId>,
    /// Whether the files go only to those, because the worker's own disk is fuller.
    #[serde(with = "crate::format::OptionalSince::<15>")]
    pub skips_local_replica: bool,
    /// Whether its job has given up the spill store, so that its run must not overflow there.
    #[serde(with = "crate::format::OptionalSince::<15>")]
    pub avoids_store: bool,
    /// What all the fragments of a split task must agree on, if anything. Only the executors decode it.
    #[serde(with = "crate::format::Since::<15>")]
    pub guide: bytes::Bytes,
}

/// The files of earlier stages that a task reads. Another attempt may get other files, which have the same rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaterializedInput {
    /// The task's share of [`crate::StageSource::Materialized`].
    pub scanned: Box<[StoredFile]>,
    /// All the files of each of [`crate::StagePlan::broadcasts`].
    pub broadcasts: Box<[Vec<StoredFile>]>,
}

impl TaskDescription {
    /// Whether the worker that runs the task is among the holders of its files, unless those are transient.
    pub fn keeps_replica_on(&self, worker: WorkerId) -> bool {
        !self.skips_local_replica && !worker.is_elastic()
    }
}

impl MaterializedInput {
    pub fn file_count(&self) -> usize {
        self.scanned.len() + self.broadcasts.iter().map(Vec::len).sum::<usize>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunConsumer {
    pub stage: StageId,
    /// See [`crate::StageNode::first_piece`].
    pub first_piece: u32,
}

/// Says which tasks may read a run. Runs with the same tag divide the hash space alike, whichever stage wrote them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunTag {
    InputOf(StageId),
    /// A [`Fragment::Repartition`] of this stage wrote it.
    Repartitioned(StageId),
    InputInPass(StageId, PassId),
}

impl RunTag {
    fn input_of(stage: StageId, pass: Option<PassId>) -> Self {
        pass.map_or(Self::InputOf(stage), |pass| Self::InputInPass(stage, pass))
    }
}

impl TaskDescription {
    /// Returns the tag of the runs that the task reads.
    pub fn input_tag(&self) -> RunTag {
        match self.fragment {
            Some(Fragment::Reduce(..)) => RunTag::Repartitioned(self.stage),
            _ => RunTag::input_of(self.stage, self.input_pass),
        }
    }

    /// Returns the tag of the run that the task writes, or `None` if it writes files.
    pub fn output_tag(&self) -> Option<RunTag> {
        match self.fragment {
            Some(Fragment::Repartition(_)) => Some(RunTag::Repartitioned(self.stage)),
            _ => self.consumer.map(|consumer| RunTag::input_of(consumer.stage, self.output_pass_id())),
        }
    }

    /// Returns the coverage of the task's run, given the `coverage` of what it read and the `kind` of its stage.
    pub fn output_coverage(&self, kind: StageKind, coverage: &Coverage) -> Coverage {
        let piece = |number: u32| self.consumer.map_or(0, |consumer| consumer.first_piece) + number;
        match (&self.fragment, kind) {
            (Some(Fragment::Reduce(partitioning, buckets)), _) => {
                Coverage::partial(piece(self.ranges.start), *partitioning, buckets.clone())
            }
            (None, StageKind::Map | StageKind::Reduce { .. }) => Coverage::one(piece(self.key().position)),
            _ => coverage.clone(),
        }
    }

    pub fn output_pass_id(&self) -> Option<PassId> {
        self.output_pass.as_ref().map(|pass| pass.id)
    }

    pub fn key(&self) -> TaskKey {
        let split = self.coverage.iter().next().filter(|_| self.sources.is_empty());
        TaskKey { stage: self.stage, position: split.unwrap_or(self.ranges.start) }
    }
}

/// What a worker tells a new leader about an attempt that is still running, so that it need not start again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OngoingAttempt {
    pub attempt: AttemptId,
    pub stage: StageId,
    pub ranges: HashRanges,
    pub coverage: Coverage,
    pub replica_targets: Vec<WorkerId>,
    /// The passes that it reads and writes. Only a leader of the worker's own build continues an attempt, so none lacks them.
    #[serde(with = "crate::format::OptionalSince::<15>")]
    pub passes: [Option<PassId>; 2],
}

impl OngoingAttempt {
    /// Fragments are one leader's choice, so no other leader can continue their attempts.
    pub fn of(task: &TaskDescription) -> Option<Self> {
        task.fragment.is_none().then(|| Self {
            passes: [task.input_pass, task.output_pass_id()],
            attempt: task.attempt,
            stage: task.stage,
            ranges: task.ranges,
            coverage: task.coverage.clone(),
            replica_targets: task.replica_targets.clone(),
        })
    }
}

/// Identifies a task of a job in the same way under every leader. Each leader chooses its own batches, so all merge
/// tasks of one part of a level share a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskKey {
    #[serde(with = "stored_stage")]
    pub stage: StageId,
    /// The split of a map task, and the first range of any other.
    pub position: u32,
}

/// Logs and crash notes before format 12 have one byte for a stage.
mod stored_stage {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

    use crate::{StageId, format};

    pub fn serialize<S: Serializer>(stage: &StageId, serializer: S) -> Result<S::Ok, S::Error> {
        if format::has(12) {
            return stage.serialize(serializer);
        }
        u8::try_from(stage.0).map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<StageId, D::Error> {
        if format::has(12) { StageId::deserialize(from) } else { Ok(StageId(u8::deserialize(from)?.into())) }
    }
}

/// A task's sources, in the order in which to fetch them. The tasks of a batch share one list, and each starts at a
/// different position, so that they do not all send their first request to the same worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceList {
    list: Arc<[RunSource]>,
    first: usize,
}

impl SourceList {
    pub fn new(list: Arc<[RunSource]>, first: usize) -> Self {
        Self { list, first }
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn shares_list_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.list, &other.list)
    }

    /// Replaces the list, and keeps the position to start at.
    pub fn set_list_of(&mut self, other: &Self) {
        self.list = other.list.clone();
    }

    pub fn get(&self, position: usize) -> &RunSource {
        &self.list[self.first.wrapping_add(position) % self.len()]
    }

    pub fn iter(&self) -> impl Iterator<Item = &RunSource> {
        (0..self.len()).map(|position| self.get(position))
    }

    /// Returns the same list with each run that has moved replaced by its new runs.
    pub fn redirected(&self, redirects: &[RunRedirect]) -> Self {
        let mut by_old_run = BTreeMap::<AttemptId, Vec<&RunRedirect>>::new();
        redirects.iter().for_each(|redirect| by_old_run.entry(redirect.old).or_default().push(redirect));
        let mut new_runs = BTreeMap::<WorkerId, Vec<AttemptId>>::new();
        let mut list = Vec::new();
        for source in self.iter() {
            let moves_of = |run: AttemptId| {
                by_old_run.get(&run).filter(|moves| (moves[0].new, moves[0].holder) != (run, source.holder))
            };
            for redirect in source.runs.iter().filter_map(moves_of).flatten() {
                new_runs.entry(redirect.holder).or_default().push(redirect.new);
            }
            let runs: RunSet = source.runs.iter().filter(|&run| moves_of(run).is_none()).collect();
            list.extend((!runs.is_empty()).then_some(RunSource { holder: source.holder, runs }));
        }
        list.extend(
            new_runs.into_iter().map(|(holder, runs)| RunSource { holder, runs: runs.into_iter().collect() }),
        );
        Self::new(list.into(), 0)
    }
}

/// The leader's notice to a running attempt that a worker which it reads from or writes to has been lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redirect {
    /// The runs of these holders are being recomputed, so a source that fails is no reason to end. It reads the other sources
    /// meanwhile, and reports when it has stalled. [`Self::Moved`] follows.
    Wait(Arc<[WorkerId]>),
    /// A merge must leave out what it has not read from these holders, unless [`Self::Moved`] comes before it ends. Its
    /// coverage then says what is left for another task. One that cannot do so ends as cancelled.
    Skip(Arc<[WorkerId]>),
    /// These runs replace others. This ends a wait.
    Moved(Arc<[RunRedirect]>),
    /// Its files need no replica on this target. It has another.
    DropTarget(WorkerId),
}

impl Redirect {
    /// A task starts to read if it must wait for at most one run in this many. More could hide that it is oversize.
    pub const RUNS_PER_AWAITED_RUN: usize = 4;
}

/// States that the run `new` on `holder` has the rows of the run `old`. If its task was split meanwhile, one list
/// contains a redirect for each fragment. A copy of a run has the same id as the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRedirect {
    pub old: AttemptId,
    pub new: AttemptId,
    pub holder: WorkerId,
}

/// The runs that a task fetches from one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSource {
    pub holder: WorkerId,
    pub runs: RunSet,
}

/// The output of a successful attempt. Its worker keeps this until the job ends, so it can report it to a new
/// leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOutput {
    pub attempt: AttemptId,
    pub stage: StageId,
    pub ranges: HashRanges,
    pub fragment: Option<Fragment>,
    pub wave: Option<Wave>,
    /// The pass that its run was written for.
    pub pass: Option<PassId>,
    /// The coverage of what was actually read. It comes from the source runs, and is not copied from the task.
    pub coverage: Coverage,
    /// The files that it wrote, if its stage writes files. A task that produced no rows may have none.
    pub files: Vec<StoredFile>,
    pub stats: TaskStats,
}

impl TaskOutput {
    /// Creates the output of an attempt of `task` that has read `coverage`.
    pub fn new(task: &TaskDescription, coverage: Coverage, files: Vec<StoredFile>, stats: TaskStats) -> Self {
        let TaskDescription { attempt, stage, ranges, wave, .. } = *task;
        Self {
            attempt,
            stage,
            ranges,
            fragment: task.fragment.clone(),
            wave,
            pass: task.output_pass_id(),
            coverage,
            files,
            stats,
        }
    }

    pub fn is_checkpoint(&self) -> bool {
        self.wave.is_some_and(|wave| !wave.is_last)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskStats {
    /// The rows that a map task read, before the filter.
    pub input_rows: u64,
    /// The row groups that a map task pruned.
    pub pruned_row_groups: u64,
    /// The rows that passed a map task's filter.
    pub kept_rows: u64,
    /// The rows that the task sent towards groups. A row that belongs to several groups counts once for each.
    pub routed_rows: u64,
    /// The sum of the row counts of the groups that the task completed, before HAVING. Over a whole job, it must equal
    /// the sum of `routed_rows`.
    pub grouped_rows: u64,
    /// The largest of those groups.
    pub hot_keys: HotKeyTracker,
    /// The plain rows that the task wrote to an exchange, and those that it read from one. A merge counts neither.
    pub sent: RowTally,
    pub received: RowTally,
    /// How long the attempt had its slot. A new leader learns from this what the job's tasks cost.
    pub milliseconds: u32,
    /// For how much of that time the task neither ran nor waited for a core.
    pub blocked_milliseconds: u32,
    /// The size of the run that the task wrote.
    pub run_bytes: ByteCount,
    /// The bytes that the task wrote to disk, except for the result. It includes what the worker has evicted of the
    /// job's runs since the job's previous attempt ended there.
    pub spilled_bytes: ByteCount,
    /// Shuffle data that came from other workers.
    pub received_bytes: ByteCount,
    /// A histogram of the sizes of the task's transfers from other workers. See [`TaskStats::record_transfer`].
    pub transfers: Vec<(ByteCount, u32)>,
    /// What its executor has read since its last successful task.
    #[serde(with = "crate::format::OptionalSince::<14>")]
    pub object_store: crate::StoreTraffic,
}

/// A count and a checksum of some rows, which do not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowTally {
    pub rows: u64,
    /// The sum of the rows' hashes.
    pub checksum: u64,
}

impl std::ops::AddAssign for RowTally {
    fn add_assign(&mut self, other: Self) {
        self.rows = self.rows.wrapping_add(other.rows);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl RowTally {
    /// Fails unless a `stage` has `received` exactly these rows, which were sent to it.
    pub fn check_received(self, received: Self, stage: &str) -> Result<(), crate::Failure> {
        if self == received {
            return Ok(());
        }
        Err(crate::Failure::internal(format!(
            "the rows do not add up: {} with the checksum {:x} were sent to the {stage} stage, but it read {} with {:x}",
            self.rows, self.checksum, received.rows, received.checksum
        )))
    }
}

impl TaskStats {
    /// Records one transfer. Its size is rounded down to five significant bits, which keeps the histogram small and
    /// its median within 6% of the true one.
    pub fn record_transfer(&mut self, size: ByteCount) {
        self.received_bytes += size;
        let dropped = size.0.max(1).ilog2().saturating_sub(4);
        let rounded = ByteCount(size.0 >> dropped << dropped);
        match self.transfers.iter_mut().find(|(size, _)| *size == rounded) {
            Some((_, count)) => *count += 1,
            None => self.transfers.push((rounded, 1)),
        }
    }
}
