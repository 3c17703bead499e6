//! Random job plans of every shape, and the reference result of each.

use std::iter::Sum;
use std::ops::{Add, Range};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use tidewater_types::format::encode_oldest;
use tidewater_types::{
    ByteCount, Exchange, FileLocation, FileSlice, InputFile, InputFormat, JobInput, JobPlan, JobSplits,
    MergeLevel, OutputDestination, Partitioning, Split, StagePlan, StageSink, StageSource, TableManifest,
    TaskDescription,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::random_stages::random_stages;

pub const FILE_SIZE: ByteCount = ByteCount::mib(8);
pub const SMALL_JOB_DISK: ByteCount = ByteCount::mib(100);
pub const REPLICAS: u8 = 3;
/// No plan but a random graph has more stages than this, with its merge levels.
pub const MAX_CHAIN_STAGES: usize = 7;

/// What a run or a file holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub sum: u64,
    pub rows: u64,
}

impl Add for Content {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sum: self.sum.wrapping_add(other.sum), rows: self.rows + other.rows }
    }
}

impl Sum for Content {
    fn sum<I: Iterator<Item = Self>>(contents: I) -> Self {
        contents.fold(Self::default(), Add::add)
    }
}

impl Content {
    /// Returns the output of one of `ranges` reduce tasks, given everything that went into its exchange.
    pub fn reduce(self, range: u32, ranges: u32) -> Self {
        let rows = (self.rows + u64::from(range)) / u64::from(ranges);
        Self { sum: xxh3_64_with_seed(&range.to_le_bytes(), self.sum), rows }
    }

    /// Returns a task's output once it has also read a broadcast.
    pub fn join(self, broadcast: Self) -> Self {
        Self { sum: xxh3_64_with_seed(&broadcast.sum.to_le_bytes(), self.sum), ..self }
    }

    /// The part of a reduced range that lies in some buckets. Parts add up to the whole only if they have each
    /// bucket of one partitioning once.
    pub fn in_buckets(self, partitioning: Partitioning, buckets: &Range<u32>) -> Self {
        let before = |bucket: u32| match bucket {
            0 => Self::default(),
            _ if bucket == partitioning.buckets => self,
            _ => Self {
                sum: xxh3_64_with_seed(format!("{partitioning:?} {bucket}").as_bytes(), self.sum),
                rows: self.rows * u64::from(bucket) / u64::from(partitioning.buckets),
            },
        };
        let start = before(buckets.start);
        let end = before(buckets.end);
        Self { sum: end.sum.wrapping_sub(start.sum), rows: end.rows - start.rows }
    }
}

/// Returns the output of a map task. It depends on the result's schema, which differs for every submission.
pub fn map(plan: &JobPlan, (input, slices): &(usize, Split)) -> Content {
    let read = |slice: &FileSlice| {
        let place = (*input as u64) << 56 | u64::from(slice.file) << 40 | slice.bytes.start;
        let sum = xxh3_64_with_seed(&place.to_le_bytes(), xxh3_64(&plan.result_schema));
        Content { sum, rows: sum % 1000 }
    };
    slices.iter().map(read).sum()
}

/// The contents of the result's files, in order.
pub fn reference(plan: &JobPlan) -> Vec<Content> {
    outputs_of(plan, plan.stages.len() - 1)
}

/// Returns the output of each task of one of the plan's stages.
fn outputs_of(plan: &JobPlan, position: usize) -> Vec<Content> {
    let stage = &plan.stages[position];
    let total = |other| outputs_of(plan, other).into_iter().sum::<Content>();
    let outputs = match stage.source.clone() {
        StageSource::Inputs(own) => {
            let splits = JobSplits::new(&plan.inputs);
            splits.of_inputs(own).map(|split| map(plan, &splits.get(&plan.inputs, split))).collect()
        }
        StageSource::Exchange(own) => {
            let producers =
                (0..position).filter(|&other| plan.stages[other].sink == StageSink::Exchange(own));
            let all: Content = producers.map(total).sum();
            let ranges = plan.exchanges[own].ranges;
            (0..ranges).map(|range| all.reduce(range, ranges)).collect()
        }
        StageSource::Materialized(other) => outputs_of(plan, other),
        StageSource::Generated { tasks } => (0..tasks).map(|task| generate(plan, task)).collect(),
    };
    let broadcasts: Vec<_> = stage.broadcasts.iter().copied().map(total).collect();
    outputs.into_iter().map(|output| broadcasts.iter().copied().fold(output, Content::join)).collect()
}

pub fn generate(plan: &JobPlan, task: u32) -> Content {
    Content { sum: xxh3_64_with_seed(&plan.result_schema, task.into()), rows: 1 }
}

/// Gives a job over shared files a random graph of stages.
pub fn make_graph(random: &mut SmallRng, workers: u32, plan: &mut JobPlan) {
    let input = plan.inputs.remove(0);
    plan.exchanges.clear();
    plan.stages = random_stages(random);
    for stage in &plan.stages {
        match &stage.source {
            StageSource::Inputs(own) => plan.inputs.resize(own.end, input.clone()),
            StageSource::Exchange(_) => plan.exchanges.push(exchange(random, workers)),
            StageSource::Materialized(_) | StageSource::Generated { .. } => {}
        }
    }
}

/// Makes the input of a job over shared files this many times as long.
pub fn lengthen(plan: &mut JobPlan, times: u64) {
    let longer = |file: InputFile| InputFile { size: ByteCount(file.size.0 * times), ..file };
    plan.inputs[0].files = plan.inputs[0].files.iter().map(longer).collect();
}

/// Half of the jobs get tasks that are long enough to be split for idle slots. Half of the reduce-side merges get
/// parts that can be unequal, and batches large enough that speeds are known before the first.
pub fn allow_splitting(random: &mut SmallRng, plan: &mut JobPlan) {
    plan.exchanges.iter_mut().for_each(|exchange| exchange.is_splittable = true);
    if let Some(first) = plan.exchanges.first_mut()
        && first.is_reduce_side_merge
        && random.random_bool(0.5)
    {
        first.ranges = first.merges[0].parts * Exchange::BUCKETS_PER_UNEQUAL_PART;
        first.merges[0].batch_pieces *= 3;
        if plan.inputs.first().is_some_and(|input| input.files.iter().all(|file| file.holders().is_empty())) {
            lengthen(plan, 3);
        }
    }
    if random.random_bool(0.5) {
        plan.physical_plan = encode_oldest(&random.random_range(50..90u8)).into();
    }
}

/// The size of a task's input, if it is one of the few slices of its stage that are oversize. The limit
/// changes with the cluster, so now and then a later attempt finds another task oversize too.
pub fn oversize_bytes(plan: &JobPlan, task: &TaskDescription, workers: usize) -> Option<ByteCount> {
    let slice = u64::from(task.stage.0) << 32 | u64::from(task.ranges.start);
    let draw = xxh3_64_with_seed(&slice.to_le_bytes(), xxh3_64(&plan.result_schema));
    let is_hit = |draw: u64| draw.is_multiple_of(4 + workers as u64 / 2);
    let attempt_draw = xxh3_64_with_seed(&task.attempt.serial.to_le_bytes(), draw);
    (is_hit(draw) || is_hit(attempt_draw)).then(|| ByteCount::mib(1 + (draw >> 61)))
}

pub fn task_time(plan: &JobPlan) -> Duration {
    Duration::from_millis(u64::from(plan.physical_plan[1]) * 10)
}

/// A job over `table`, or with none over files that every worker can read.
pub fn plan(
    random: &mut SmallRng,
    workers: usize,
    table: Option<&TableManifest>,
    save_as: Option<String>,
) -> JobPlan {
    let size = if random.random_bool(0.2) { 1 } else { workers as u32 };
    let files = match table {
        Some(manifest) => (manifest.files.iter())
            .map(|file| (FileLocation::Stored { id: file.id, holders: file.holders.clone() }, file.size))
            .collect(),
        None => {
            let path = FileLocation::Path { path: "scans.parquet".into(), modified_ns: 0 };
            vec![(path, ByteCount(FILE_SIZE.0 * u64::from(random.random_range(1..=2 * size))))]
        }
    };
    let files = files.into_iter().map(|(location, size)| InputFile::new(location, size));
    let exchanges: Vec<_> = (0..random.random_range(1..=2)).map(|_| exchange(random, size)).collect();
    JobPlan {
        stages: StagePlan::chain(1, exchanges.len()),
        sql: "SELECT 1".into(),
        inputs: vec![JobInput::new(InputFormat::Parquet, files.collect(), ByteCount(FILE_SIZE.0 / 2))],
        side_inputs: Vec::new(),
        exchanges,
        extension: None,
        physical_plan: encode_oldest(&random.random_range(2..60u8)).into(),
        result_schema: Bytes::new(),
        estimates: Default::default(),
        destination: OutputDestination::new(save_as, REPLICAS),
        work_factor: random.random_range(1..=3),
        time_limit_s: None,
        room_for_plans: ByteCount::mib(4),
        peak_disk: if random.random_bool(0.2) {
            ByteCount::mib(6_000 * workers as u64)
        } else {
            SMALL_JOB_DISK
        },
    }
}

/// A direct shuffle, a tree, a grid, or a grid of two levels.
fn exchange(random: &mut SmallRng, workers: u32) -> Exchange {
    let side = workers.isqrt().max(2);
    let shape = random.random_range(0..4);
    let mut level =
        |parts| MergeLevel { parts, fan_in: side, batch_pieces: random.random_range(2..=4) * side };
    let (ranges, merges) = match shape {
        0 if workers <= 200 => (workers + 1, vec![]),
        1 => (1, vec![level(1), level(1)]),
        2 => (2 * side, vec![level(2), level(2 * side)]),
        _ => (side * side, vec![level(side)]),
    };
    Exchange {
        name: "group".into(),
        ranges,
        merges,
        is_reduce_side_merge: false,
        is_splittable: false,
        waves: None,
    }
}

/// It may be planned for one worker fewer than there are, as when the leader takes no tasks.
pub fn reduce_side_merge(random: &mut SmallRng, workers: u32) -> Exchange {
    let parts = workers - random.random_range(0..=1);
    let fan_in = random.random_range(parts.div_ceil(4)..=parts);
    let merges = vec![MergeLevel { parts, fan_in, batch_pieces: random.random_range(1..=3) * fan_in }];
    Exchange {
        name: "group".into(),
        ranges: parts * random.random_range(1..=3),
        merges,
        is_reduce_side_merge: true,
        is_splittable: false,
        waves: None,
    }
}
