//! How a stage divides the hash space among its tasks, and the checks on the plan from which that follows.

use std::ops::Range;
use std::sync::Arc;

use tidewater_memory::WorkerBudget;
use tidewater_types::{
    ByteCount, Exchange, Failure, HashRanges, JobInput, JobPlan, JobSplits, Member, MergeLevel, StageKind,
    StageNode, StageSink, ensure_valid,
};

use crate::ids::WorkerIdx;
use crate::reduce_side;

/// These limits are above what any cluster needs. They keep a malformed plan from exhausting the leader's
/// memory.
const MAX_RANGES: u32 = 1 << 20;
/// A job's inputs and its grid may take this fraction of the leader's memory cap, at these sizes.
const LAYOUT_SHARE_OF_CAP: u64 = 8;
const BYTES_PER_INPUT: u64 = 512;
const BYTES_PER_GROUP: u64 = 512;
const BYTES_PER_GROUP_MEMBER: u64 = 96;
/// A task's records take about this much, and so does an input file, or a name in one of an input's lists.
const BYTES_PER_ENTRY: u64 = 32;
/// A run takes this much more while it is lost, or while it has two copies. All of a job's runs may be lost at once.
const BYTES_PER_RUN: u64 = 64;
/// Every scheduler has a record and the copysets of each worker, whether or not the job uses it.
const BYTES_PER_WORKER: u64 = 512;
const BYTES_PER_STAGE: u64 = 4096;
const BYTES_PER_MAP_GROUP: u64 = 768;
/// A file that a task has written takes about this much, and so does a running attempt.
const BYTES_PER_FILE_OR_ATTEMPT: u64 = 256;
/// A job's files may take this fraction of the leader's cap. That is more files than the catalog could hold.
const FILES_SHARE_OF_CAP: u64 = 3;
/// A report has a copy of an exchange's name for each of its stages.
const MAX_NAME_BYTES: usize = 255;
const MAX_SOURCE_SETS: u32 = 256;

/// The limits on those parts of a scheduler that it can do without. They grow with the leader's cap.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimits {
    /// The entries of the cached lists of sources.
    pub cached_sources: usize,
    /// The copies of runs. Runs that are accepted after that many get none.
    pub copies: usize,
}

impl MemoryLimits {
    const AT_64_MIB: usize = 24 << 10;

    pub fn of(members: &[&Member]) -> Self {
        let scale = (cap_of_leader(members).0 / ByteCount::mib(64).0).max(1) as usize;
        Self { cached_sources: Self::AT_64_MIB * scale.min(16), copies: Self::AT_64_MIB * scale }
    }
}

/// The geometry of a stage. It is fixed by the plan, except that the parts of a reduce-side merge are sized later.
#[derive(Debug)]
pub struct StageShape {
    pub node: StageNode,
    /// The number of ranges in the exchange that it reads. A map has that of the exchange that it writes, or one.
    pub ranges: u32,
    /// Into how many slices its tasks cut the hash space, and how many of those one batch has.
    pub parts: u32,
    pub width: u32,
    pub fan_in: u32,
    /// A batch is closed when it covers this many pieces.
    pub batch_pieces: u32,
    pub is_splittable: bool,
    /// Whether this is the merge level of a reduce-side merge. Only [`crate::reduce_side`] acts on it.
    pub is_reduce_side: bool,
    /// The workers are divided into this many *source sets*, and a batch takes runs from only one of them.
    pub source_sets: usize,
    /// If an exchange's parts are unequal: the first range of each, and then the end. They are the slices of its
    /// merge stage, and the batches of its reduce stage, whose `width` is then only their mean.
    part_bounds: Option<Arc<[u32]>>,
}

impl StageShape {
    /// Returns the shape of each of a plan's stages. It refuses a plan that is malformed, or whose tasks and
    /// locality groups would not fit in a leader. Any of the `members` may become the leader.
    pub fn from_plan(plan: &JobPlan, splits: &JobSplits, members: &[&Member]) -> Result<Vec<Self>, Failure> {
        let cap = cap_of_leader(members);
        check_shape(plan)?;
        let nodes = StageNode::all(plan, splits)?;
        let shapes: Vec<_> = nodes.into_iter().map(|node| Self::of(plan, node)).collect();
        check_task_count(Self::task_count(plan, &shapes), cap)?;
        check_layout_size(plan, &shapes, members.len(), cap)?;
        Ok(shapes)
    }

    /// Estimates the memory of a job's inputs, tasks and locality groups, given the `shapes` of all its stages.
    pub fn estimate_memory(plan: &JobPlan, shapes: &[Self], workers: usize, map_groups: usize) -> ByteCount {
        let entries = Self::task_count(plan, shapes) + plan.all_inputs().map(count_entries).sum::<u64>();
        let groups = layout_bytes(plan, shapes, workers) + map_groups as u64 * BYTES_PER_MAP_GROUP;
        let tasks_of = |is_chosen: fn(&StageNode) -> bool| -> u64 {
            shapes.iter().map(|it| &it.node).filter(|it| is_chosen(it)).map(|it| it.task_count(plan)).sum()
        };
        let files = tasks_of(|stage| stage.consumer.is_none());
        let attempts = tasks_of(|_| true).min(2 * workers as u64);
        // Each worker that reads runs has a bit for every other.
        let readers = tasks_of(|stage| stage.kind != StageKind::Map).min(workers as u64);
        Self::min_memory(workers)
            + ByteCount(
                entries * BYTES_PER_ENTRY
                    + tasks_of(|stage| stage.consumer.is_some()) * BYTES_PER_RUN
                    + groups
                    + shapes.len() as u64 * BYTES_PER_STAGE
                    + (files + attempts) * BYTES_PER_FILE_OR_ATTEMPT
                    + readers * workers as u64 / 8,
            )
    }

    /// Returns how many files a job may write. Its plan does not tell, because a task without rows writes none.
    pub fn max_files(members: &[&Member]) -> usize {
        (cap_of_leader(members).0 / FILES_SHARE_OF_CAP / BYTES_PER_FILE_OR_ATTEMPT) as usize
    }

    pub fn min_memory(workers: usize) -> ByteCount {
        ByteCount(workers as u64 * BYTES_PER_WORKER)
    }

    pub fn task_count(plan: &JobPlan, shapes: &[Self]) -> u64 {
        shapes.iter().map(|shape| shape.node.task_count(plan)).sum()
    }

    fn of(plan: &JobPlan, node: StageNode) -> Self {
        let (exchange, level) = match (node.kind, plan.stages[node.position].sink) {
            (StageKind::Map, StageSink::Exchange(next)) => {
                return Self::new(node, plan.exchanges[next].ranges, 1, 1);
            }
            (StageKind::Map, StageSink::Files) => return Self::new(node, 1, 1, 1),
            (StageKind::Merge { exchange, level }, _) => (exchange, level),
            (StageKind::Reduce { exchange }, _) => (exchange, plan.exchanges[exchange].merges.len()),
        };
        let Exchange { ranges, ref merges, is_splittable, is_reduce_side_merge: is_reduce_side, .. } =
            plan.exchanges[exchange];
        let parts_before = merges[..level].last().map_or(1, |before| before.parts);
        let Some(&MergeLevel { parts, fan_in, batch_pieces }) = merges.get(level) else {
            return Self { is_splittable, ..Self::new(node, ranges, ranges, parts_before) };
        };
        let fan_in = fan_in.max(1);
        let source_sets =
            if is_reduce_side { parts.div_ceil(fan_in).min(MAX_SOURCE_SETS) as usize } else { 1 };
        let merge = Self::new(node, ranges, parts, parts_before);
        Self { fan_in, batch_pieces, is_splittable, is_reduce_side, source_sets, ..merge }
    }

    fn new(node: StageNode, ranges: u32, parts: u32, parts_before: u32) -> Self {
        Self {
            batch_pieces: node.pieces,
            node,
            ranges,
            parts,
            width: parts / parts_before,
            fan_in: u32::MAX,
            is_splittable: false,
            is_reduce_side: false,
            source_sets: 1,
            part_bounds: None,
        }
    }

    pub fn is_merge(&self) -> bool {
        self.node.is_merge()
    }

    /// Returns the number of parts in the previous level, which is one in an exchange's first stage.
    pub fn parts_before(&self) -> u32 {
        self.parts / self.width
    }

    /// Returns the number of rows into which a subgrid of this many workers is divided.
    pub fn row_count(&self, workers: usize) -> usize {
        reduce_side::row_count(self).unwrap_or(match self.is_merge() && self.width > 1 {
            // Rounding down makes rows a little long. In a row that is too short, some members would own two slices.
            true => (workers / self.fan_in as usize).max(1),
            false => workers.div_ceil(self.fan_in as usize).max(1),
        })
    }

    pub fn source_set_of(&self, holder: WorkerIdx) -> usize {
        usize::from(holder) % self.source_sets
    }

    pub fn batch_number(&self, task: u32) -> u32 {
        match self.batch_bounds() {
            Some(bounds) => bounds.partition_point(|&first| first <= task) as u32 - 1,
            None => task / self.width,
        }
    }

    pub fn tasks_of(&self, batch: u32) -> Range<u32> {
        match self.batch_bounds() {
            Some(bounds) => bounds[batch as usize]..bounds[batch as usize + 1],
            None => batch * self.width..(batch + 1) * self.width,
        }
    }

    /// In a merge stage, the size of one part of the level before.
    pub fn ranges_per_batch(&self) -> u32 {
        self.ranges / self.parts * self.width
    }

    pub fn ranges_of_part(&self, part: u32) -> HashRanges {
        let first_range = |part: u32| match self.slice_bounds() {
            Some(bounds) => bounds[part as usize],
            None => part * (self.ranges / self.parts),
        };
        HashRanges { start: first_range(part), end: first_range(part + 1) }
    }

    /// Returns the part that consists of exactly these ranges, if there is one.
    pub fn part_with_ranges(&self, ranges: HashRanges) -> Option<u32> {
        let part = match self.slice_bounds() {
            Some(bounds) => bounds.binary_search(&ranges.start).ok()? as u32,
            None => ranges.start / (self.ranges / self.parts),
        };
        (part < self.parts && self.ranges_of_part(part) == ranges).then_some(part)
    }

    pub(super) fn set_part_bounds(&mut self, bounds: Arc<[u32]>) {
        self.part_bounds = Some(bounds);
    }

    fn batch_bounds(&self) -> Option<&[u32]> {
        self.part_bounds.as_deref().filter(|_| !self.is_merge())
    }

    fn slice_bounds(&self) -> Option<&[u32]> {
        self.part_bounds.as_deref().filter(|_| self.is_merge())
    }
}

fn count_entries(JobInput { files, partition_columns, options, .. }: &JobInput) -> u64 {
    let physical_names =
        options.column_mapping.iter().flat_map(|column| column.physical_names.iter().flatten());
    let names = partition_columns.names.len()
        + options.stated_columns.len()
        + options.csv.column_names.len()
        + options.values.notations.len();
    (files.len() + names + 2 * options.column_mapping.len() + physical_names.count()) as u64
}

fn cap_of_leader(members: &[&Member]) -> ByteCount {
    let possible_leaders = members.iter().filter(|member| !member.id.is_elastic());
    possible_leaders.map(|member| member.memory).min().unwrap_or_default().max(WorkerBudget::MIN_CAP)
}

fn check_task_count(tasks: u64, cap: ByteCount) -> Result<(), Failure> {
    let limit = WorkerBudget::max_scheduled_tasks(cap);
    if tasks > limit {
        return Err(Failure::invalid(format!(
            "the job has {tasks} tasks, and a leader of {cap} has room for {limit}: use a larger --split-size"
        )));
    }
    Ok(())
}

/// Counts the groups that [`crate::execution::layout`] would form. Each part of a level has a subgrid in the next stage, with
/// one member from each row.
fn layout_bytes(plan: &JobPlan, shapes: &[StageShape], workers: usize) -> u64 {
    let mut bytes = plan.all_inputs().count() as u64 * BYTES_PER_INPUT;
    let mut subgrid_size = workers;
    for shape in &shapes[1..] {
        let rows = shape.row_count(subgrid_size);
        let per_subgrid = rows as u64 * BYTES_PER_GROUP + subgrid_size as u64 * BYTES_PER_GROUP_MEMBER;
        bytes += u64::from(shape.parts_before()) * per_subgrid;
        subgrid_size = if shape.is_merge() { rows } else { workers };
    }
    bytes
}

fn check_layout_size(
    plan: &JobPlan,
    shapes: &[StageShape],
    workers: usize,
    cap: ByteCount,
) -> Result<(), Failure> {
    if layout_bytes(plan, shapes, workers) > cap.0 / LAYOUT_SHARE_OF_CAP {
        return Err(Failure::invalid(format!(
            "the plan has too many parts or inputs for {workers} workers and a leader of {cap}"
        )));
    }
    Ok(())
}

fn check_shape(plan: &JobPlan) -> Result<(), Failure> {
    let has_short_name = |exchange_plan: &Exchange| exchange_plan.name.len() <= MAX_NAME_BYTES;
    ensure_valid(plan.exchanges.iter().all(has_short_name), "an exchange's name is too long")?;
    let divides = |exchange_plan: &Exchange| {
        let parts = exchange_plan.merges.iter().map(|level| level.parts).chain([exchange_plan.ranges]);
        let mut steps = parts.scan(1, |before, parts| Some((std::mem::replace(before, parts), parts)));
        exchange_plan.ranges <= MAX_RANGES
            && steps.all(|(before, parts)| parts > 0 && parts.is_multiple_of(before))
    };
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
