//! One stage's tasks, and the run batches that connect them to the previous stage.
//!
//! Merge and reduce stages have the same structure. A *run batch* (here just "batch") is a list of tasks of
//! the previous stage. It has `width` tasks of its own, each of which reads one slice of the hash space from
//! all of those tasks' runs. A merge stage closes a batch whenever it is full. A reduce stage has one batch
//! for each part of the previous level, which closes when it covers the whole input.
//!
//! A task joins one batch, when it is first accepted, and never leaves it. Batches are therefore disjoint. A
//! lost run is recomputed from the same inputs, so the job can always reach an exact cover.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{self as model, ByteCount, Failure, HashRanges, JobPlan};

use super::locality::LocalityGroup;
use super::reduce_side::ReduceSideMerge;
use crate::containers::BitSet;
use crate::metrics::StageMetrics;
use crate::workers::WorkerIdx;

/// These limits are above what any cluster needs. They keep a malformed plan from exhausting the leader's
/// memory.
const MAX_RANGES: u32 = 1 << 20;
const MAX_STAGES: usize = 32;
/// A job may have one task for this many bytes of the leader's memory cap. A task's records take about 28
/// bytes.
const CAP_BYTES_PER_TASK: u64 = 128;
const NO_BATCH: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId {
    pub stage: usize,
    pub index: u32,
    /// Zero for a whole task. The fragments of one that has been split are numbered from one.
    pub fragment: u16,
}

impl TaskId {
    pub fn whole(stage: usize, index: u32) -> Self {
        Self { stage, index, fragment: 0 }
    }

    pub fn is_fragment(self) -> bool {
        self.fragment > 0
    }

    /// The whole task, which is the task itself unless it is a fragment.
    pub fn parent(self) -> Self {
        Self::whole(self.stage, self.index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskState {
    /// Its run is lost, but every task that reads the run is already done.
    Unneeded,
    /// Its batch is still open, or one of the batch's runs is lost.
    Blocked,
    /// It waits in one of its locality group's queues.
    Ready,
    /// It is to be retried, and waits for its backoff to end or for the worker that it is pinned to.
    Held,
    Running,
    /// It has been split, and some of its fragments are yet to be done.
    Split,
    Done,
}

impl TaskState {
    fn is_wanted(self) -> bool {
        !matches!(self, Self::Unneeded | Self::Done)
    }

    /// Whether the task is running, or could be.
    pub fn is_runnable(self) -> bool {
        matches!(self, Self::Ready | Self::Held | Self::Running)
    }
}

/// The eight bytes that are stored for every task. All fields but `state` describe the accepted attempt.
#[derive(Clone, Copy, Debug)]
pub struct TaskRecord {
    pub serial: u32,
    /// How many terms before this leader's the attempt was started.
    pub age: u8,
    pub holder: WorkerIdx,
    pub state: TaskState,
}

impl TaskRecord {
    pub const BLOCKED: Self = Self { serial: 0, age: 0, holder: 0, state: TaskState::Blocked };
}

#[derive(Debug, Default)]
pub struct RunBatch {
    /// The part of the level before that it reads. Zero in an exchange's first stage.
    pub part: u32,
    pub group: u32,
    /// The source set that its inputs came from.
    pub source_set: u16,
    pub inputs: Vec<u32>,
    pub pieces: u32,
    pub closed: bool,
    /// The number of its inputs that are not done.
    pub missing: u32,
    /// The number of its own tasks that are needed and not done.
    pub wanted: u32,
    /// The size of its inputs' runs.
    pub bytes: u64,
}

#[derive(Debug)]
pub struct StageState {
    pub kind: model::StageKind,
    /// The ranges and the pieces of its exchange.
    pub ranges: u32,
    pub pieces: u32,
    /// Into how many slices its tasks cut the hash space, and how many of those one batch has.
    pub parts: u32,
    pub width: u32,
    pub fan_in: u32,
    pub batch_pieces: u32,
    pub is_splittable: bool,
    /// Present in the merge level of a reduce-side merge.
    pub(super) reduce_side: Option<ReduceSideMerge>,
    /// If an exchange's parts are unequal: the first range of each, and then the end. They are the slices of its
    /// merge stage, and the batches of its reduce stage, whose `width` is then only their mean.
    part_bounds: Option<Arc<[u32]>>,
    pub records: Vec<TaskRecord>,
    /// For each task, the batch of the next stage that it has joined.
    readers: Vec<u32>,
    pub batches: Vec<RunBatch>,
    /// For each part of the level before, the pieces that are in some batch.
    pub batched: Vec<u32>,
    pub groups: Vec<LocalityGroup>,
    /// In the map stage, the first split of each span of input that is stored together, and its group.
    pub split_groups: Vec<(u32, u32)>,
    /// The tasks that have been started at least once, and those that have been accepted at least once.
    pub started: BitSet,
    pub accepted_once: BitSet,
    pub done: u32,
    pub metrics: StageMetrics,
}

impl StageState {
    pub fn from_plan(plan: &JobPlan, splits: u32, cap: ByteCount) -> Result<Vec<Self>, Failure> {
        check_shape(plan)?;
        check_task_count(plan, splits, cap)?;
        let mut stages = vec![Self::new(model::StageKind::Map, plan.exchanges[0].ranges, splits, 1, 1)];
        stages[0].add_tasks(splits);
        let mut pieces = splits;
        for (exchange, exchange_plan) in plan.exchanges.iter().enumerate() {
            let mut before = 1;
            for (level, merge) in exchange_plan.merges.iter().enumerate() {
                let kind = model::StageKind::Merge { exchange, level };
                let stage = Self::new(kind, exchange_plan.ranges, pieces, merge.parts, before);
                let fan_in = merge.fan_in.max(1);
                stages.push(Self {
                    fan_in,
                    batch_pieces: merge.batch_pieces,
                    is_splittable: exchange_plan.is_splittable,
                    reduce_side: ReduceSideMerge::of(exchange_plan),
                    ..stage
                });
                before = merge.parts;
            }
            let kind = model::StageKind::Reduce { exchange };
            let mut reduce = Self::new(kind, exchange_plan.ranges, pieces, exchange_plan.ranges, before);
            (0..before).for_each(|part| _ = reduce.add_batch(part, part, 0));
            stages.push(Self { is_splittable: exchange_plan.is_splittable, ..reduce });
            pieces = exchange_plan.ranges;
        }
        Ok(stages)
    }

    fn new(kind: model::StageKind, ranges: u32, pieces: u32, parts: u32, parts_before: u32) -> Self {
        Self {
            kind,
            ranges,
            pieces,
            parts,
            width: parts / parts_before,
            fan_in: u32::MAX,
            batch_pieces: pieces,
            is_splittable: false,
            reduce_side: None,
            part_bounds: None,
            records: Vec::new(),
            readers: Vec::new(),
            batches: Vec::new(),
            batched: vec![0; parts_before as usize],
            groups: Vec::new(),
            split_groups: Vec::new(),
            started: BitSet::default(),
            accepted_once: BitSet::default(),
            done: 0,
            metrics: StageMetrics::default(),
        }
    }

    fn add_tasks(&mut self, count: u32) {
        let total = self.records.len() + count as usize;
        self.records.resize(total, TaskRecord::BLOCKED);
        self.readers.resize(total, NO_BATCH);
    }

    pub fn add_batch(&mut self, part: u32, group: u32, source_set: usize) -> u32 {
        self.batches.push(RunBatch {
            part,
            group,
            source_set: source_set as u16,
            wanted: self.width,
            ..RunBatch::default()
        });
        self.add_tasks(self.width);
        self.batches.len() as u32 - 1
    }

    pub fn is_map(&self) -> bool {
        self.kind == model::StageKind::Map
    }

    pub fn is_merge(&self) -> bool {
        matches!(self.kind, model::StageKind::Merge { .. })
    }

    pub fn tasks(&self) -> Range<u32> {
        0..self.records.len() as u32
    }

    pub fn state(&self, task: u32) -> TaskState {
        self.records[task as usize].state
    }

    /// Changes a task's state. Nothing else does, so the counters always agree with the records.
    pub fn set_state(&mut self, task: u32, new: TaskState) {
        let old = std::mem::replace(&mut self.records[task as usize].state, new);
        let shift = |count: &mut u32, counts: fn(TaskState) -> bool| {
            *count = *count + u32::from(counts(new)) - u32::from(counts(old));
        };
        shift(&mut self.done, |state| state == TaskState::Done);
        if old == TaskState::Ready || new == TaskState::Ready {
            let group = self.group_of(task);
            shift(&mut self.groups[group].ready, |state| state == TaskState::Ready);
        }
        if !self.is_map() {
            let batch = self.batch_number(task) as usize;
            let batch = &mut self.batches[batch];
            shift(&mut batch.wanted, TaskState::is_wanted);
            if let Some(reduce_side) = &mut self.reduce_side {
                shift(reduce_side.running_mut(batch.source_set), |state| state == TaskState::Running);
            }
        }
    }

    /// The batch that a task reads. Map tasks have none.
    pub fn batch_of(&self, task: u32) -> Option<&RunBatch> {
        self.batches.get(self.batch_number(task) as usize)
    }

    pub fn batch_number(&self, task: u32) -> u32 {
        match self.part_bounds.as_ref().filter(|_| !self.is_merge()) {
            Some(bounds) => bounds.partition_point(|&first| first <= task) as u32 - 1,
            None => task / self.width,
        }
    }

    pub fn tasks_of(&self, batch: u32) -> Range<u32> {
        match self.part_bounds.as_ref().filter(|_| !self.is_merge()) {
            Some(bounds) => bounds[batch as usize]..bounds[batch as usize + 1],
            None => batch * self.width..(batch + 1) * self.width,
        }
    }

    /// Makes the parts unequal. This must happen before any of the stage's tasks is queued.
    pub(super) fn set_part_bounds(&mut self, bounds: Arc<[u32]>) {
        self.part_bounds = Some(bounds);
        for batch in 0..self.batches.len() {
            let wanted = self.tasks_of(batch as u32).filter(|&task| self.state(task).is_wanted()).count();
            self.batches[batch].wanted = wanted as u32;
        }
    }

    /// The share of its batch's runs that a task reads, if their records are spread evenly.
    pub fn input_bytes(&self, task: u32) -> u64 {
        let Some(batch) = self.batch_of(task) else { return 0 };
        let batch_ranges = match self.is_merge() {
            true => self.ranges_per_batch(),
            false => self.tasks_of(batch.part).len() as u32,
        };
        (u128::from(batch.bytes) * u128::from(self.ranges_of(task).count()) / u128::from(batch_ranges)) as u64
    }

    /// In a merge stage, the size of one part of the level before.
    pub fn ranges_per_batch(&self) -> u32 {
        self.ranges / self.parts * self.width
    }

    pub fn reader_of(&self, task: u32) -> Option<u32> {
        Some(self.readers[task as usize]).filter(|&batch| batch != NO_BATCH)
    }

    pub fn set_reader(&mut self, task: u32, batch: u32) {
        let old = std::mem::replace(&mut self.readers[task as usize], batch);
        assert_eq!(old, NO_BATCH, "a task joins one batch");
    }

    pub fn group_of(&self, task: u32) -> usize {
        match self.batch_of(task) {
            Some(batch) => batch.group as usize,
            None => self.split_groups[self.span_of(task)].1 as usize,
        }
    }

    fn span_of(&self, split: u32) -> usize {
        self.split_groups.partition_point(|&(first, _)| first <= split) - 1
    }

    /// Which of this stage's slices of the hash space a task reads.
    fn part_of(&self, task: u32) -> u32 {
        match self.kind {
            model::StageKind::Map => 0,
            model::StageKind::Merge { .. } => {
                self.batch_of(task).map_or(0, |it| it.part) * self.width + task % self.width
            }
            model::StageKind::Reduce { .. } => task,
        }
    }

    pub fn ranges_of(&self, task: u32) -> HashRanges {
        self.ranges_of_part(self.part_of(task))
    }

    fn ranges_of_part(&self, part: u32) -> HashRanges {
        let first_range = |part: u32| match self.part_bounds.as_ref().filter(|_| self.is_merge()) {
            Some(bounds) => bounds[part as usize],
            None => part * (self.ranges / self.parts),
        };
        HashRanges { start: first_range(part), end: first_range(part + 1) }
    }

    /// Returns the part that consists of exactly these ranges, if there is one.
    pub fn part_with_ranges(&self, ranges: HashRanges) -> Option<u32> {
        let part = match self.part_bounds.as_ref().filter(|_| self.is_merge()) {
            Some(bounds) => bounds.binary_search(&ranges.start).ok()? as u32,
            None => ranges.start / (self.ranges / self.parts),
        };
        (part < self.parts && self.ranges_of_part(part) == ranges).then_some(part)
    }

    /// How many pieces a task's run covers, for its readers.
    pub fn pieces_of(&self, task: u32) -> u32 {
        self.batch_of(task).filter(|_| self.is_merge()).map_or(1, |batch| batch.pieces)
    }
}

fn check_task_count(plan: &JobPlan, splits: u32, cap: ByteCount) -> Result<(), Failure> {
    let mut tasks = u64::from(splits);
    let mut pieces = u64::from(splits);
    for exchange_plan in &plan.exchanges {
        let merges = |level: &model::MergeLevel| {
            pieces.div_ceil(level.batch_pieces.max(1).into()) * u64::from(level.parts)
        };
        tasks += exchange_plan.merges.iter().map(merges).sum::<u64>() + u64::from(exchange_plan.ranges);
        pieces = exchange_plan.ranges.into();
    }
    let limit = cap.0 / CAP_BYTES_PER_TASK;
    if tasks > limit {
        return Err(Failure::invalid(format!(
            "the job has {tasks} tasks, and a leader of {cap} has room for {limit}: use a larger --split-size"
        )));
    }
    Ok(())
}

fn check_shape(plan: &JobPlan) -> Result<(), Failure> {
    let divides = |exchange_plan: &model::Exchange| {
        let parts = exchange_plan.merges.iter().map(|level| level.parts).chain([exchange_plan.ranges]);
        let mut steps = parts.scan(1, |before, parts| Some((std::mem::replace(before, parts), parts)));
        exchange_plan.ranges <= MAX_RANGES
            && steps.all(|(before, parts)| parts > 0 && parts.is_multiple_of(before))
    };
    if plan.exchanges.is_empty() || plan.stages().count() > MAX_STAGES {
        return Err(Failure::invalid(format!("a plan needs an exchange, and at most {MAX_STAGES} stages")));
    }
    if plan
        .exchanges
        .iter()
        .any(|exchange_plan| exchange_plan.is_reduce_side_merge && exchange_plan.merges.len() != 1)
    {
        return Err(Failure::invalid("a reduce-side merge must have exactly one merge level"));
    }
    match plan.exchanges.iter().find(|exchange_plan| !divides(exchange_plan)) {
        Some(exchange_plan) => Err(Failure::invalid(format!(
            "exchange '{}' must have at most {MAX_RANGES} ranges, which each level's parts divide",
            exchange_plan.name
        ))),
        None => Ok(()),
    }
}
