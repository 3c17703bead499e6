//! The shape of each exchange: its topology, ranges and fan-in, chosen by a model of what each costs.
//!
//! | Topology          | Network hops | Requests for each pair of workers | Best when                          |
//! |-------------------|--------------|-----------------------------------|------------------------------------|
//! | direct            | one          | one for each range and bucket     | a reducer's buckets fit its memory |
//! | reduce-side merge | one          | one to six                        | workers are many, or small         |
//! | grid or tree      | two or more  | none, for most pairs              | there is little data for each pair |
//!
//! A reduce-side merge costs one more pass over the local disk, which a direct exchange needs as well when
//! its buckets are too large. Another hop sends every byte again, but what can be combined shrinks on the way.

use std::fmt;

use tidewater_memory::RunBudget;
use tidewater_physical_plan::{ExchangeKind, ExchangeSpec};
use tidewater_types::{ByteCount, Exchange, MergeLevel};

use crate::cost::{ClusterModel, CostEstimate, Load};
use crate::overrides::{MAX_LEVELS, PlanOverrides};
use crate::split_size::{MIN_TASK_BYTES, SPLITS_PER_SLOT};
use crate::strategy::ExchangeFlow;

/// The planner considers no more levels than this, unless the user asks for them.
const MAX_AUTOMATIC_LEVELS: u32 = 3;
/// Each peer costs a worker two connections, so it has at most one peer for this much of its cap.
const MEMORY_PER_PEER: u64 = 48 << 10;

/// A slot gets many ranges for the same reasons as [`SPLITS_PER_SLOT`].
const RANGES_PER_SLOT: f64 = 20.0;
/// Each range of the result is a file to fsync and to record in the log, so a large cluster has few ranges per
/// slot.
const RESULT_RANGES_PER_SLOT: f64 = 3.0;
const FEW_RESULT_RANGES: f64 = 128.0;
/// However few workers a job is planned for, its ranges are small enough to occupy those that join later.
const MAX_RANGE_BYTES: f64 = (4u64 << 30) as f64;
const MAX_RANGES_FOR_SIZE: u32 = 16_384;
/// This allows for the two sides of a join.
const MIN_BUFFER_BYTES_PER_BUCKET: f64 = 256.0;
/// Finishing this many groups pays for a task, however small their partials are.
const GROUPS_PER_TASK: f64 = 100_000.0;
/// A request costs about as much as fetching and reducing this many bytes.
const REQUEST_COST_BYTES: f64 = (150 << 10) as f64;
/// A task that counts distinct values sets up its cache of groups, and sends all of them on. That costs about as much as this
/// many bytes. It matters only after a reduce-side merge, since other tasks pay more for their requests.
const DISTINCT_TASK_COST_BYTES: f64 = (16 << 20) as f64;
/// A merge task of a grid reads about this much.
const MERGE_BYTES: f64 = (80 << 20) as f64;
/// Reads smaller than this make the disk slower than one more pass over the data would.
const MIN_READ_BYTES: f64 = (16 << 10) as f64;
/// A worker that merges its spills makes large reads anyway, but a block smaller than this is slow to encode and
/// decode.
const MIN_BLOCK_BYTES: f64 = (1 << 10) as f64;
/// Buckets differ in size and estimates have errors, so a bucket is planned to fill only this share of its budget.
const TARGET_FILL: f64 = 0.85;
/// A bucket of groups is planned to fill only this share, where that makes no block or read too small.
const TABLE_FILL: f64 = 0.4;
/// One more pass can sort a bucket that is this many times too large.
const FILLS_PER_PASS: f64 = 16.0;

/// A reduce-side merge fetches from each source in waves. More waves start the network sooner, as long as
/// each transfer is at least this large.
const MIN_WAVE_TRANSFER_BYTES: f64 = (700 << 10) as f64;
const MAX_WAVES: f64 = 6.0;
/// The tasks of a reduce-side merge fill their buffers about this many times. Short tasks are redone quickly, and
/// in parallel.
const BUFFERS_PER_MERGE: f64 = 1.7;
const MIN_SOURCES_PER_MERGE: u32 = 4;
/// This many bytes of packed rows can be joined or sorted within the processor's cache.
const CACHED_PARTITION_BYTES: f64 = (384 << 10) as f64;
/// The distinct values of this many bytes of rows can be counted within the processor's cache.
const SUB_BUCKET_BYTES: f64 = (192 << 10) as f64;
const SUB_BUCKET_ROWS: f64 = 8192.0;
/// The smallest share of a merge's buffer for one sub-bucket. Smaller blocks would be mostly headers.
const MIN_SUB_BUCKET_BLOCK_BYTES: f64 = (3 << 10) as f64;

/// The leader's time to list one source for one task. This work is not parallel.
const LISTING_S: f64 = 100e-9;
/// The time to start a stage's tasks and to learn that the last has finished.
const STAGE_S: f64 = 0.1;
/// Slots become idle one by one at the end of a stage, so it ends this many task times later than a perfect
/// division would.
const TAIL_TASKS: f64 = 0.7;
/// In a reduce-side merge, each worker keeps a fixed part that only roughly fits its speed. Its stages therefore
/// take this many times as long.
const FIXED_SHARE_SLOWDOWN: f64 = 1.15;

/// Stages that run at the same time: a map or a reduce, and the merges that read its runs.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub load: Load,
    /// The number of map or reduce tasks.
    pub tasks: u32,
}

impl Phase {
    fn seconds(self, cluster: ClusterModel) -> f64 {
        let tasks = f64::from(self.tasks);
        let waves = tasks / f64::from(cluster.slots);
        let tail = if waves > 1.0 { TAIL_TASKS / waves } else { 0.0 };
        STAGE_S + cluster.seconds(self.load, tasks) * (1.0 + tail)
    }
}

impl ClusterModel {
    /// The smallest fan-in with which this many levels reach every worker.
    fn min_fan_in(self, levels: u32) -> u32 {
        (2..)
            .find(|fan_in: &u32| fan_in.saturating_pow(levels) >= self.workers)
            .expect("one that is large enough")
    }

    /// A fan-in slightly above the smallest, chosen to leave few workers in the grid's incomplete last row.
    fn fan_in_for(self, levels: u32) -> u32 {
        let min = self.min_fan_in(levels);
        (min..=min + min / 4).min_by_key(|fan_in| self.workers % fan_in).expect("at least one")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topology {
    Direct,
    ReduceSideMerge,
    /// A grid or a tree, with at least two levels.
    Levels(u32),
}

impl Topology {
    fn levels(self) -> u32 {
        match self {
            Self::Direct | Self::ReduceSideMerge => 1,
            Self::Levels(levels) => levels,
        }
    }
}

impl fmt::Display for Topology {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Direct => write!(f, "direct"),
            Self::ReduceSideMerge => write!(f, "reduce-side merge"),
            Self::Levels(levels) => write!(f, "{levels} levels"),
        }
    }
}

pub struct PlannedExchange<'a> {
    pub flow: &'a ExchangeFlow,
    pub topology: Topology,
    pub exchange: Exchange,
    pub spec: ExchangeSpec,
    /// Whether a bucket is meant to fit its reducer's memory.
    pub is_one_pass: bool,
    /// How much of a bucket a source reads from its disk at a time, if the runs do not all fit in memory.
    pub disk_read_size: Option<ByteCount>,
    /// The bytes that each level reads. The reduce is the last level.
    pub level_bytes: Vec<f64>,
    /// The bytes that the exchange writes to the disks.
    pub stored_bytes: f64,
    /// The phase that writes its runs and merges them, and the phase that reduces them.
    producer: Phase,
    pub reducer: Phase,
    /// Time that the loads of those phases do not account for.
    overhead_s: f64,
    /// The topologies that were compared, each with its modelled time.
    pub considered: Vec<(Topology, f64)>,
    /// Whether the user's options ruled out some topologies.
    pub is_overridden: bool,
}

impl PlannedExchange<'_> {
    pub fn seconds(&self, cluster: ClusterModel) -> f64 {
        self.producer.seconds(cluster) + self.reducer.seconds(cluster) + self.overhead_s
    }
}

/// Chooses the topology of each exchange in turn.
pub fn exchanges(
    flows: &[ExchangeFlow],
    cluster: ClusterModel,
    map: Phase,
    overrides: PlanOverrides,
) -> Vec<PlannedExchange<'_>> {
    let mut producer = map;
    let choose = |flow| {
        let planned = ExchangePlanner { flow, cluster, producer }.choose(overrides);
        producer = planned.reducer;
        planned
    };
    flows.iter().map(choose).collect()
}

/// Each stage is part of the producer of the exchange that it writes, unless it is one of the `file_writers`.
pub fn estimate(
    exchanges: &[PlannedExchange],
    file_writers: &[Phase],
    cluster: ClusterModel,
) -> CostEstimate {
    let phases = || exchanges.iter().map(|planned| planned.producer).chain(file_writers.iter().copied());
    let overhead_s: f64 = exchanges.iter().map(|planned| planned.overhead_s).sum();
    let total = phases().fold(Load::default(), |sum, phase| sum + phase.load);
    let seconds = |phase: Phase| Phase { load: phase.load.for_estimate(), ..phase }.seconds(cluster);
    CostEstimate {
        seconds: overhead_s + phases().map(seconds).sum::<f64>(),
        network_bytes: total.network_bytes as u64,
        spilled_bytes: total.written_bytes as u64,
    }
}

/// Plans one exchange, whose input is one run from each task of `producer`.
#[derive(Clone, Copy)]
struct ExchangePlanner<'a> {
    flow: &'a ExchangeFlow,
    cluster: ClusterModel,
    producer: Phase,
}

/// The runs that one level of an exchange reads.
#[derive(Clone, Copy)]
struct RunEstimate {
    count: f64,
    records: f64,
    bytes: f64,
    /// The size after compression, on the disk and on the network.
    stored_bytes: f64,
    /// The buffer of the tasks that wrote them, and so the size of their spills.
    buffer: f64,
}

impl RunEstimate {
    fn spills(self) -> f64 {
        (self.bytes / self.buffer).max(self.count)
    }
}

impl<'a> ExchangePlanner<'a> {
    fn choose(self, overrides: PlanOverrides) -> PlannedExchange<'a> {
        let fan_in = |levels| overrides.fan_in.unwrap_or(self.cluster.fan_in_for(levels));
        let build = |topology| match topology {
            Topology::ReduceSideMerge => self.reduce_side_merge(),
            Topology::Direct => self.levels(topology, self.cluster.workers, false),
            Topology::Levels(levels) => self.levels(topology, fan_in(levels), false),
        };
        let candidates: Vec<_> = self.candidates(overrides).into_iter().map(build).collect();
        let seconds = |planned: &PlannedExchange| planned.seconds(self.cluster);
        let considered = candidates.iter().map(|planned| (planned.topology, seconds(planned))).collect();
        let best = candidates.into_iter().min_by(|a, b| seconds(a).total_cmp(&seconds(b)));
        let mut best = best.expect("there is always a candidate");
        // The model counts the cost of more waves and not their gain, so they are added once the topology is chosen.
        if let (Topology::Levels(levels), ExchangeKind::Group) = (best.topology, self.flow.kind) {
            best = self.levels(best.topology, fan_in(levels), true);
        }
        let is_overridden =
            overrides.levels.is_some() || overrides.fan_in.is_some() || overrides.merge_on_reducers.is_some();
        PlannedExchange { considered, is_overridden, ..best }
    }

    fn candidates(self, overrides: PlanOverrides) -> Vec<Topology> {
        let Self { flow, cluster, producer: Phase { tasks: pieces, .. } } = self;
        // A reduce-side merge pays only if each worker's part is large enough for a task.
        let is_large =
            cluster.workers > 1 && self.input().bytes >= (MIN_TASK_BYTES * u64::from(cluster.workers)) as f64;
        let with_levels = |levels| match (levels, overrides.merge_on_reducers) {
            (1, Some(true)) => vec![Topology::ReduceSideMerge],
            (1, None) if is_large => {
                vec![Topology::Direct, Topology::ReduceSideMerge]
            }
            (1, _) => vec![Topology::Direct],
            _ => vec![Topology::Levels(levels)],
        };
        match (overrides.levels, overrides.fan_in) {
            // A sort with fewer ranges than workers is direct. Merging would need a range for each worker,
            // and cannot combine rows that are to be sorted.
            _ if flow.max_ranges < cluster.workers.max(2) => vec![Topology::Direct],
            (Some(levels), _) => with_levels(levels),
            (None, Some(fan_in)) => {
                let levels = (1..MAX_LEVELS).find(|&levels| cluster.min_fan_in(levels) <= fan_in);
                with_levels(levels.unwrap_or(MAX_LEVELS))
            }
            (None, None) if overrides.merge_on_reducers == Some(true) => with_levels(1),
            (None, None) => {
                let peers = |levels| u64::from(cluster.min_fan_in(levels).min(pieces));
                let max_levels = MAX_AUTOMATIC_LEVELS.min(cluster.workers.ilog2()).max(1);
                let fits = |&levels: &u32| {
                    levels == max_levels || peers(levels) <= cluster.memory.0 / MEMORY_PER_PEER
                };
                (1..=max_levels).filter(fits).flat_map(with_levels).collect()
            }
        }
    }

    fn input(self) -> RunEstimate {
        let flow = self.flow;
        let count = f64::from(self.producer.tasks);
        let combiner = flow.producer.combiner as f64;
        let bytes = flow.bytes(count, combiner);
        let stored_bytes = bytes * flow.compression_ratio(count);
        let records = flow.records(count, combiner);
        RunEstimate { count, records, bytes, stored_bytes, buffer: flow.producer.buffer as f64 }
    }

    /// The producer's load, with that of combining its records and writing them as `input`.
    fn produce(self, input: RunEstimate) -> Load {
        let measures = Load::add_common_measures(self.flow.compact_rows().fold(0.0, f64::max));
        self.producer.load + measures + Load::aggregate(self.flow.combinable_records()) + self.write(input)
    }

    /// The load of packing the rows of a compact shuffle into runs of this many buckets. Each form has its own blocks.
    fn pack(self, runs: RunEstimate, buckets: f64) -> Load {
        let forms = if self.flow.is_compact { 1 + self.flow.compact_rows().count() } else { 0 };
        Load::pack(self.flow.compact_rows().sum(), forms as f64 * runs.spills() * buckets)
    }

    fn write(self, runs: RunEstimate) -> Load {
        let spilled = runs.stored_bytes * self.cluster.spilled_share(runs.stored_bytes);
        Load::encode(runs.records, runs.stored_bytes) + Load::disk_write(spilled)
    }

    /// The size of a read of one bucket of `runs`, if each run has this many buckets.
    fn read_size(self, runs: RunEstimate, buckets: f64) -> f64 {
        let spills_each = runs.spills() / f64::from(self.cluster.workers);
        let budget = RunBudget::new(self.cluster.run_memory.as_usize());
        budget.read_size(spills_each, runs.stored_bytes / runs.spills(), buckets)
    }

    /// The same size, or `None` if the runs all stay in memory.
    fn disk_read_size(self, runs: RunEstimate, buckets: f64) -> Option<ByteCount> {
        (self.cluster.spilled_share(runs.stored_bytes) > 0.0)
            .then(|| ByteCount(self.read_size(runs, buckets) as u64))
    }

    /// The load of reading and decoding runs, each of which has this many buckets.
    fn read(self, runs: RunEstimate, buckets: f64) -> Load {
        let spilled = runs.stored_bytes * self.cluster.spilled_share(runs.stored_bytes);
        Load::decode(runs.records, runs.stored_bytes)
            + Load::disk_read(spilled, spilled / self.read_size(runs, buckets).max(1.0))
    }

    /// The work of reduce tasks on the records that they have read. Buckets that do not fit are spilled again.
    fn reduce(self, runs: RunEstimate, is_one_pass: bool) -> Load {
        // A task does not pack what it spills for itself.
        let bytes = if self.flow.is_compact { runs.bytes } else { runs.stored_bytes };
        let second_pass = Load::disk_write(bytes) + Load::disk_read(bytes, 0.0);
        Load::aggregate(runs.records) + if is_one_pass { Load::default() } else { second_pass }
    }

    /// Plans a direct exchange, a grid or a tree.
    fn levels(self, topology: Topology, fan_in: u32, shortens_tail: bool) -> PlannedExchange<'a> {
        let Self { flow, cluster, producer: Phase { tasks: pieces, .. } } = self;
        let levels = topology.levels();
        let workers = f64::from(cluster.workers);
        let slots = f64::from(cluster.slots);
        let mut runs = self.input();
        let min_bytes = match levels {
            1 => runs.bytes,
            _ => flow.bytes(workers / f64::from(fan_in), f64::INFINITY).min(runs.bytes),
        };
        let sources = (workers / f64::from(fan_in).powi(levels as i32 - 1)).clamp(1.0, pieces.into());
        let wanted_ranges = self.ranges_for(min_bytes, sources * REQUEST_COST_BYTES);

        let mut merges = Vec::new();
        let mut level_bytes = Vec::new();
        let mut stored_bytes = runs.stored_bytes;
        let mut load = self.produce(runs);
        let mut parts = 1;
        let mut row_length = 1.0;
        for _ in 1..levels {
            let ways = fan_in.min(wanted_ranges.min(cluster.workers).div_ceil(parts));
            parts *= ways;
            row_length = (row_length * f64::from(fan_in)).min(workers);
            let rows = workers / row_length;
            let most_waves = SPLITS_PER_SLOT as f64 * slots / workers;
            let waves = (runs.bytes / (rows * f64::from(parts) * MERGE_BYTES)).clamp(1.0, most_waves);
            let waves = match shortens_tail && merges.is_empty() {
                true => self.waves_for_short_tail(runs, rows, parts, fan_in).clamp(waves, most_waves),
                false => waves,
            };
            let waves = (waves / cluster.merge_scale).max(1.0).round();
            merges.push(MergeLevel {
                parts,
                fan_in,
                batch_pieces: (f64::from(pieces) / (rows * waves)).ceil() as u32,
            });
            let tasks = rows * waves * f64::from(parts);
            level_bytes.push(runs.bytes);
            load = load
                + self.pack(runs, ways.into())
                + self.read(runs, ways.into())
                + Load::unpack(flow.compact_rows().sum())
                + cluster.fetch(runs.stored_bytes, tasks * f64::from(fan_in));
            runs = self.merged(runs, rows * waves, parts);
            load = load + self.write(runs);
            stored_bytes += runs.stored_bytes;
        }

        let ranges = self.ranges_in_parts(self.ranges_of_full_buckets(wanted_ranges, runs), parts);
        let ways = f64::from(ranges / parts);
        let (buckets_per_range, is_one_pass) = self.buckets_for(runs, ranges, parts);
        let buckets = f64::from(buckets_per_range);
        load = load + self.pack(runs, ways * buckets);
        level_bytes.push(runs.bytes);
        let listed_sources = f64::from(ranges) * sources;
        let reduce = self.read(runs, ways * buckets)
            + cluster.fetch(runs.stored_bytes, listed_sources * buckets)
            + self.reduce(runs, is_one_pass);
        let overhead_s = listed_sources * LISTING_S + STAGE_S * merges.len() as f64;
        let exchange = Exchange {
            name: flow.kind.name().into(),
            ranges,
            merges,
            is_reduce_side_merge: false,
            is_splittable: flow.kind.is_splittable(),
            waves: None,
        };
        let spec = ExchangeSpec { kind: flow.kind, buckets_per_range, sub_buckets: 1 };
        let considered = Vec::new();
        PlannedExchange {
            flow,
            topology,
            exchange,
            spec,
            is_one_pass,
            disk_read_size: self.disk_read_size(runs, ways * buckets),
            level_bytes,
            stored_bytes,
            producer: Phase { load, tasks: pieces },
            reducer: Phase { load: reduce, tasks: ranges },
            overhead_s,
            considered,
            is_overridden: false,
        }
    }

    /// A grid's merges run beside their producers, but the job then waits for each row's last. More waves shorten that one, and
    /// cost requests and combining. A wave has at least one run of each of the row's slots.
    fn waves_for_short_tail(self, runs: RunEstimate, rows: f64, parts: u32, fan_in: u32) -> f64 {
        let cost = |&waves: &u32| {
            let waves = f64::from(waves);
            let bytes = runs.bytes / waves + self.merged(runs, rows * waves, parts).bytes;
            bytes / (rows * f64::from(parts)) + waves * f64::from(fan_in) * REQUEST_COST_BYTES
        };
        let most = (self.producer.tasks / self.cluster.slots).min(SPLITS_PER_SLOT as u32);
        (1..=most).min_by(|a, b| cost(a).total_cmp(&cost(b))).map_or(1.0, f64::from)
    }

    /// Rounds to a multiple of `parts`: down, if a few more ranges would take the slots one more round.
    fn ranges_in_parts(self, ranges: u32, parts: u32) -> u32 {
        let (fewer, more) = (ranges / parts * parts, ranges.next_multiple_of(parts));
        let adds_round = more.div_ceil(self.cluster.slots) > ranges.div_ceil(self.cluster.slots);
        if adds_round && fewer >= ranges - ranges / 8 { fewer } else { more }
    }

    /// Each worker owns one part. The sources are divided into sets, and each merge task fetches one wave
    /// of one set's runs. Source sets make the tasks small without adding requests.
    fn reduce_side_merge(self) -> PlannedExchange<'a> {
        let Self { flow, cluster, producer: Phase { tasks: pieces, .. } } = self;
        let parts = cluster.workers;
        let workers = f64::from(cluster.workers);
        let slots = f64::from(cluster.slots);
        let input = self.input();
        // The rows of a compact shuffle are padded in memory.
        let sent_bytes = if flow.is_compact { input.stored_bytes } else { input.bytes };
        let waves = (sent_bytes / workers / workers / MIN_WAVE_TRANSFER_BYTES).clamp(1.0, MAX_WAVES).floor();
        let wanted_batches =
            input.bytes / workers / (flow.merger.buffer as f64 * BUFFERS_PER_MERGE * cluster.merge_scale);
        let batches = wanted_batches.max(slots / workers).max(waves);
        let source_sets = ((batches / waves).round() as u32).clamp(1, (parts / MIN_SOURCES_PER_MERGE).max(1));
        // With too few workers for more source sets, more waves keep the tasks small.
        let batches = f64::from(source_sets) * waves.max((batches / f64::from(source_sets)).round());
        let fan_in = parts.div_ceil(source_sets);
        let level = MergeLevel { parts, fan_in, batch_pieces: (f64::from(pieces) / batches).ceil() as u32 };

        let merged = self.merged(input, batches, parts);
        let wanted_ranges = self.ranges_for(merged.bytes, REQUEST_COST_BYTES);
        // With enough ranges, the leader can size each part by its owner's speed.
        let finer = parts * Exchange::BUCKETS_PER_UNEQUAL_PART;
        let ranges = match (wanted_ranges >= finer, flow.kind) {
            (false, _) => wanted_ranges.next_multiple_of(parts),
            (true, ExchangeKind::Distinct) => {
                self.ranges_for(merged.bytes, DISTINCT_TASK_COST_BYTES).next_multiple_of(finer)
            }
            (true, _) => wanted_ranges.next_multiple_of(finer),
        };
        let (buckets_per_range, is_one_pass) = self.buckets_for(merged, ranges, parts);
        // A reducer cuts a compact block, which is sorted, into partitions with a few copies. Sub-buckets would only shorten it.
        let presorts = is_one_pass && !flow.is_compact;
        let sub_buckets = if presorts { self.sub_buckets_for(ranges * buckets_per_range, parts) } else { 1 };

        let exchange = Exchange {
            name: flow.kind.name().into(),
            ranges,
            merges: vec![level],
            is_reduce_side_merge: true,
            is_splittable: flow.kind.is_splittable(),
            waves: None,
        };

        // Merged runs are written and read by one worker. Those of a compact shuffle are smaller on its disk than this, but both
        // tasks move their rows as whole words.
        let merged = RunEstimate { stored_bytes: merged.bytes, ..merged };
        let requests = batches * workers * f64::from(fan_in);
        let buckets_per_part = f64::from(ranges / parts * buckets_per_range);
        let load = self.produce(input)
            + self.pack(input, exchange.level_buckets(0).into())
            + self.read(input, workers)
            + Load::unpack(flow.compact_rows().sum())
            + cluster.fetch(input.stored_bytes, requests)
            + self.write(merged)
            + self.pack(merged, buckets_per_part);
        let producer = Phase { load, tasks: pieces };
        let load = self.read(merged, buckets_per_part) + self.reduce(merged, is_one_pass);
        let reducer = Phase { load, tasks: ranges };
        let even_s = producer.seconds(cluster) + reducer.seconds(cluster);
        // A part's only merge cannot begin until all of its input has been produced.
        let serial_s = if batches > 1.0 { 0.0 } else { cluster.seconds(self.produce(input), slots) };
        let overhead_s = requests * LISTING_S + STAGE_S + serial_s + even_s * (FIXED_SHARE_SLOWDOWN - 1.0);
        PlannedExchange {
            flow,
            topology: Topology::ReduceSideMerge,
            exchange,
            spec: ExchangeSpec { kind: flow.kind, buckets_per_range, sub_buckets },
            is_one_pass,
            disk_read_size: self.disk_read_size(merged, buckets_per_part),
            level_bytes: vec![input.bytes, merged.bytes],
            stored_bytes: input.stored_bytes + merged.stored_bytes,
            producer,
            reducer,
            overhead_s,
            considered: Vec::new(),
            is_overridden: false,
        }
    }

    /// The output of a merge level that reads `runs`, and has this many batches and parts.
    fn merged(self, runs: RunEstimate, batches: f64, parts: u32) -> RunEstimate {
        let merger = self.flow.merger;
        let bytes = self.flow.bytes(batches, merger.combiner as f64 * f64::from(parts)).min(runs.bytes);
        let share = bytes / runs.bytes.max(1.0);
        RunEstimate {
            count: batches * f64::from(parts),
            records: runs.records * share,
            bytes,
            stored_bytes: runs.stored_bytes * share,
            buffer: merger.buffer as f64,
        }
    }

    /// Adds a few ranges if each then needs one bucket fewer. Every bucket is a disk read in every spill.
    fn ranges_of_full_buckets(self, ranges: u32, runs: RunEstimate) -> u32 {
        let buckets = self.flow.memory_fills() / TARGET_FILL;
        let per_range = (buckets / f64::from(ranges)).floor();
        if self.flow.kind != ExchangeKind::Distinct
            || per_range < 1.0
            || self.cluster.spilled_share(runs.stored_bytes) == 0.0
        {
            return ranges;
        }
        let more = ((buckets / per_range).ceil() as u32).next_multiple_of(self.cluster.slots);
        if more <= ranges + ranges / 5 { more } else { ranges }
    }

    /// The buckets in each range, and whether one fits a reducer's memory. It does not if buckets that small
    /// would make the reads of `runs` too small.
    fn buckets_for(self, runs: RunEstimate, ranges: u32, parts: u32) -> (u32, bool) {
        let memory_fills = self.flow.memory_fills() / TARGET_FILL / f64::from(ranges);
        let buckets = f64::from(ranges / parts) * memory_fills.ceil();
        let packed_read = self.read_size(runs, buckets) * runs.bytes / runs.stored_bytes;
        let block = runs.bytes / runs.spills() / buckets;
        let is_one_pass = memory_fills <= 1.0 || packed_read >= MIN_READ_BYTES && block >= MIN_BLOCK_BYTES;
        let buckets = if is_one_pass { memory_fills } else { memory_fills / FILLS_PER_PASS };
        let finer = match self.flow.kind {
            ExchangeKind::Group if is_one_pass => self.buckets_for_tables(runs, ranges, parts),
            _ => self.buckets_for_cache(runs, ranges, parts),
        };
        // An estimate may be absurdly high, and the plan must still be valid.
        let most = (runs.buffer / MIN_BUFFER_BYTES_PER_BUCKET / f64::from(ranges / parts)).floor();
        (buckets.ceil().max(finer).min(most).max(1.0) as u32, is_one_pass)
    }

    /// Hash tables grow by doubling, and those of a bucket's grouping sets compete for memory. So a bucket that nearly fills
    /// it spills. A range gets buckets that fill far less, while their blocks and reads stay large enough.
    fn buckets_for_tables(self, runs: RunEstimate, ranges: u32, parts: u32) -> f64 {
        let wanted = (self.flow.memory_fills() / f64::from(ranges) / TABLE_FILL).ceil();
        let ways = f64::from(ranges / parts);
        let by_blocks = runs.bytes / runs.spills() / ways / MIN_BLOCK_BYTES / self.flow.parts.len() as f64;
        let by_reads = self.disk_read_size(runs, ways).map_or(wanted, |size| size.0 as f64 / MIN_READ_BYTES);
        wanted.min(by_blocks.min(by_reads).floor())
    }

    /// Plain rows are joined or sorted about twice as fast if those that are held fit the processor's cache. So a range has
    /// as many buckets as that takes, while its blocks, reads and requests stay large enough to cost little.
    fn buckets_for_cache(self, runs: RunEstimate, ranges: u32, parts: u32) -> f64 {
        let (ExchangeKind::Rows, [held, ..]) = (self.flow.kind, &self.flow.parts[..]) else { return 1.0 };
        let wanted = held.records * held.record_bytes / CACHED_PARTITION_BYTES / f64::from(ranges);
        let ways = f64::from(ranges / parts);
        let by_blocks = runs.bytes / runs.spills() / ways / (4.0 * MIN_BLOCK_BYTES);
        let by_reads = self.read_size(runs, ways) / (4.0 * MIN_READ_BYTES);
        let by_requests =
            runs.bytes / f64::from(ranges) / f64::from(self.cluster.workers) / REQUEST_COST_BYTES;
        wanted.min(by_blocks.min(by_reads).min(by_requests) / self.flow.parts.len() as f64).floor()
    }

    /// The number of sub-buckets into which a merge must sort each of `buckets`, so that the reducer can count
    /// distinct values without sorting again. It is one if there are no such rows, or if the merge's buffer is too
    /// small.
    fn sub_buckets_for(self, buckets: u32, parts: u32) -> u32 {
        let rows = self
            .flow
            .parts
            .iter()
            .filter(|part| part.key_stats.is_none() && self.flow.kind == ExchangeKind::Distinct);
        let wanted: f64 = rows
            .map(|part| part.records * (part.record_bytes / SUB_BUCKET_BYTES).max(1.0 / SUB_BUCKET_ROWS))
            .sum();
        let sub_buckets = (wanted / f64::from(buckets)).ceil().max(1.0);
        let block_bytes = self.flow.merger.buffer as f64 / (sub_buckets * f64::from(buckets / parts));
        if block_bytes >= MIN_SUB_BUCKET_BLOCK_BYTES { sub_buckets as u32 } else { 1 }
    }

    /// No pass can divide a range, so one range with its task's spills and output must fit one worker's disk.
    fn ranges_for(self, bytes: f64, task_cost_bytes: f64) -> u32 {
        const RANGES_PER_DISK: f64 = 4.0;
        const MIN_RANGE_BYTES: f64 = (2 << 20) as f64;
        if let Some(largest) = self.cluster.max_range_from_store(bytes) {
            let for_store = ((bytes / largest) as u32).min(self.flow.max_ranges);
            return self.fastest_ranges_for(bytes, task_cost_bytes).max(for_store);
        }
        let largest = self.cluster.free_disk.map_or(f64::MAX, |free| free.0 as f64 / RANGES_PER_DISK);
        let for_disk = (bytes / largest.max(MIN_RANGE_BYTES)) as u32;
        // Even that many passes could not fit more ranges of this size.
        let most = Exchange::MAX_PASSES * self.cluster.workers * RANGES_PER_DISK as u32;
        let for_size = ((bytes / MAX_RANGE_BYTES) as u32).min(MAX_RANGES_FOR_SIZE);
        self.fastest_ranges_for(bytes, task_cost_bytes)
            .max(for_disk.min(most).max(for_size).min(self.flow.max_ranges))
    }

    fn fastest_ranges_for(self, bytes: f64, task_cost_bytes: f64) -> u32 {
        let Self { flow, cluster, .. } = self;
        // Small tasks make small runs, whose blocks are small whatever the memory.
        let smallest = (MIN_TASK_BYTES as f64).min(flow.reducer.table.max(flow.reducer.rows) as f64);
        let slots = f64::from(cluster.slots);
        let tasks = (bytes / smallest).max((flow.feared_groups / GROUPS_PER_TASK).min(slots)).ceil().max(1.0);
        if tasks <= slots {
            return (tasks as u32).min(flow.max_ranges);
        }
        // The number of tasks per slot grows only as the square root of the data, because each adds to every
        // source's reads.
        let max = match flow.is_final {
            true => (FEW_RESULT_RANGES / slots).floor().clamp(RESULT_RANGES_PER_SLOT, RANGES_PER_SLOT),
            false => RANGES_PER_SLOT,
        };
        // One more range for each slot costs one more task, with a request to every source, and shortens the stage's last task.
        let affordable = (bytes / slots / task_cost_bytes).sqrt().max(1.0);
        let per_slot = (tasks / slots).sqrt().mul_add(1.7, -0.7).min(affordable).round().min(max);
        ((per_slot * slots) as u32).min(flow.max_ranges)
    }
}

#[cfg(test)]
mod tests;
