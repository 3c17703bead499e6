//! What the leader asks of a worker, and what it hears back.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, ByteCount, Coverage, Fragment, HotKeyTracker, JobId, HashRanges, RunSet, StageKind, StageId, StoredFile,
    WorkerId,
};

/// One attempt at one task.
///
/// What a task computes is a pure function of the plan, `stage`, `ranges`, `fragment` and `covers`. Any
/// attempt can therefore stand in for any other, even for a reader that has already used part of the other.
///
/// | Stage  | `ranges`              | `covers`     | Its run covers, for its readers |
/// |--------|-----------------------|--------------|---------------------------------|
/// | map    | all                   | one split    | that split                      |
/// | merge  | one part of its level | its batch    | its batch, in that part only    |
/// | reduce | one                   | every piece  | its range, as one piece         |
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskDescription {
    pub job: JobId,
    pub attempt: AttemptId,
    pub stage: StageId,
    pub ranges: HashRanges,
    /// Present if this is only part of a task that has been split.
    pub fragment: Option<Fragment>,
    pub coverage: Coverage,
    /// The runs to read. Together they must cover `covers`, each piece once.
    pub sources: SourceList,
    /// An estimate of what the sources hold for this task.
    pub input_bytes: ByteCount,
    /// If they hold more than this, the attempt ends with [`crate::TaskError::Oversize`].
    pub max_input_bytes: Option<ByteCount>,
    /// In the last stage, the other workers that must each have fsynced a copy of the result's files.
    pub replica_targets: Vec<WorkerId>,
}

impl TaskDescription {
    /// The stage that sealed its sources. A map task has none.
    pub fn input_stage(&self) -> StageId {
        match self.fragment {
            Some(Fragment::Reduce(..)) => self.stage,
            _ => StageId(self.stage.0 - 1),
        }
    }

    /// What its run covers for its readers, if it has read `covers`. `kind` is its stage in the plan.
    pub fn output_coverage(&self, kind: StageKind, coverage: &Coverage) -> Coverage {
        match (&self.fragment, kind) {
            (Some(Fragment::Reduce(partitioning, buckets)), _) => {
                Coverage::partial(self.ranges.start, *partitioning, buckets.clone())
            }
            (None, StageKind::Reduce { .. }) => Coverage::span(self.ranges.iter()),
            _ => coverage.clone(),
        }
    }

    pub fn key(&self) -> TaskKey {
        let split = self.coverage.iter().next().filter(|_| self.stage == StageId(0));
        TaskKey { stage: self.stage, position: split.unwrap_or(self.ranges.start) }
    }
}

/// Names a task of a job in the same way under every leader. Each leader chooses its own batches, so the
/// merges of one part of a level share a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskKey {
    pub stage: StageId,
    /// The split of a map task, and the first range of any other.
    pub position: u32,
}

/// A task's sources, in the order in which to ask them. The tasks of a batch share one list, and each starts
/// at another place in it, so that they do not all ask the same source first.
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

    pub fn get(&self, position: usize) -> &RunSource {
        &self.list[self.first.wrapping_add(position) % self.len()]
    }

    pub fn iter(&self) -> impl Iterator<Item = &RunSource> {
        (0..self.len()).map(|position| self.get(position))
    }

    /// The same input, with each run that has moved replaced by its new ones.
    pub fn redirected(&self, redirects: &[RunRedirect]) -> Self {
        let mut by_old_run = BTreeMap::<AttemptId, Vec<&RunRedirect>>::new();
        redirects
            .iter()
            .filter(|redirect| redirect.old != redirect.new)
            .for_each(|redirect| by_old_run.entry(redirect.old).or_default().push(redirect));
        let mut new_runs = BTreeMap::<WorkerId, Vec<AttemptId>>::new();
        let mut list = Vec::new();
        for source in self.iter() {
            for redirect in source.runs.iter().filter_map(|run| by_old_run.get(&run)).flatten() {
                new_runs.entry(redirect.holder).or_default().push(redirect.new);
            }
            let runs: RunSet = source.runs.iter().filter(|run| !by_old_run.contains_key(run)).collect();
            list.extend((!runs.is_empty()).then_some(RunSource { holder: source.holder, runs }));
        }
        list.extend(
            new_runs.into_iter().map(|(holder, runs)| RunSource { holder, runs: runs.into_iter().collect() }),
        );
        Self::new(list.into(), 0)
    }
}

/// A lost run has been recomputed, as the run `new` on `holder`. A task that was split meanwhile has one
/// move for each of its fragments, all in the same list. If `new` is `old`, the run has been found again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRedirect {
    pub old: AttemptId,
    pub new: AttemptId,
    pub holder: WorkerId,
}

/// Runs that one worker holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSource {
    pub holder: WorkerId,
    pub runs: RunSet,
}

/// An attempt's finished work. Its worker keeps this until the job ends, to tell a new leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOutput {
    pub attempt: AttemptId,
    pub stage: StageId,
    pub ranges: HashRanges,
    pub fragment: Option<Fragment>,
    /// What was in fact read, by the runs' own word and not the task's.
    pub coverage: Coverage,
    /// Empty but for the last stage, where a task with no rows may also have none.
    pub files: Vec<StoredFile>,
    pub stats: TaskStats,
}

impl TaskOutput {
    /// The report of an attempt at `task` that has read `covers`.
    pub fn new(task: &TaskDescription, coverage: Coverage, files: Vec<StoredFile>, stats: TaskStats) -> Self {
        let TaskDescription { attempt, stage, ranges, .. } = *task;
        Self { attempt, stage, ranges, fragment: task.fragment.clone(), coverage: coverage, files, stats }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskStats {
    /// Rows that a map task read, before the filter.
    pub input_rows: u64,
    /// Row groups that it had no need to read.
    pub pruned_row_groups: u64,
    /// Rows that a map task let through its filter.
    pub kept_rows: u64,
    /// For a task that finishes groups, the sum of their row counts, before HAVING. Over a job, it
    /// must come to `kept_rows` for each grouping set.
    pub grouped_rows: u64,
    /// The largest of those groups.
    pub hot_keys: HotKeyTracker,
    /// The size of the run that it sealed.
    pub run_bytes: ByteCount,
    /// Everything that it wrote to its disk, other than the result, and what its worker has evicted of the job's
    /// runs since the job's last attempt there ended.
    pub spilled_bytes: ByteCount,
    /// Shuffle data that came from other workers.
    pub received_bytes: ByteCount,
    /// The sizes of its transfers from other workers, each rounded by [`TaskStats::count_transfer`],
    /// with how many there were of that size.
    pub transfers: Vec<(ByteCount, u32)>,
}

impl TaskStats {
    /// Notes one transfer. Its size is rounded down to five significant bits, which keeps the list
    /// short and a median within 6%.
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
