//! The shape of each exchange: its ranges, levels and fan-in, by a model of what each costs.
//!
//! Another level sends every byte again. In return, each worker talks to fewer peers, in larger
//! transfers, read from larger blocks, and what can be combined shrinks on the way.

use tidewater_model::{ByteCount, Exchange, Level};

use crate::strategy::Flow;
use crate::{Overrides, Purpose};

pub const MOST_LEVELS: u32 = 16;
/// The planner itself considers no more than this.
const PLANNED_LEVELS: u32 = 3;
/// Each peer costs a worker sockets and their buffers, so it has at most one for this much of its cap.
const MEMORY_PER_PEER: u64 = 256 << 10;

/// Work is cut much finer than a piece for each slot, so that fast workers can take more, and so that
/// what a dead one did is redone by many.
const SPLITS_PER_SLOT: u64 = 24;
const RANGES_PER_SLOT: f64 = 20.0;
/// Each range of the result is a file to fsync and to name in the log, so a large cluster has few a slot.
const RESULT_RANGES_PER_SLOT: f64 = 3.0;
const FEW_RESULT_RANGES: f64 = 128.0;
/// Less than this is not worth a task.
const SMALLEST_TASK_BYTES: u64 = 8 << 20;
/// A merge task reads about this much.
const MERGE_BYTES: f64 = (80 << 20) as f64;
/// A disk that reads less than this at a time is slower than one more pass over the data.
const SMALLEST_BLOCK: f64 = (16 << 10) as f64;
/// Buckets differ in size, and estimates are off, so one is meant to fill this share of its room.
const FILL: f64 = 0.85;
/// One more pass can sort a bucket that is this many times too large.
const FILLS_PER_PASS: f64 = 16.0;

// What things cost, fitted to one-core VMs. Only their ratios matter: see journal/cost-model.md.

/// To write a byte, read it, send it and take it in.
const BYTE_S: f64 = 13e-9;
/// To write a byte and read it back, for a reducer that must sort its range again.
const PASS_BYTE_S: f64 = 1.5e-9;
const READ_S: f64 = 25e-6;
/// To ask a source for a transfer.
const SOURCE_S: f64 = 2e-3;
/// For the leader to name one run to one task. It does this alone.
const LISTING_S: f64 = 200e-9;
/// To start a level's tasks and wait for the last.
const LEVEL_S: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub struct Cluster {
    pub workers: u32,
    pub slots: u32,
    /// The smallest worker's cap.
    pub memory: ByteCount,
}

impl Cluster {
    pub fn split_size(self, input: ByteCount, task_memory: ByteCount) -> ByteCount {
        const MOST_SPLITS_PER_SLOT: u64 = 400;
        let per_slot = input.0 / u64::from(self.slots);
        // Short tasks let small jobs in between them.
        let largest = task_memory.0.max(128 << 20).max(per_slot / MOST_SPLITS_PER_SLOT);
        ByteCount((per_slot / SPLITS_PER_SLOT).clamp(SMALLEST_TASK_BYTES, largest))
    }

    /// The least fan-in with which this many levels reach every worker.
    fn least_fan_in(self, levels: u32) -> u32 {
        (2..)
            .find(|fan_in: &u32| fan_in.saturating_pow(levels) >= self.workers)
            .expect("one that is large enough")
    }

    /// A fan-in a little over the least, that leaves few workers over for a ragged last row.
    fn fan_in_for(self, levels: u32) -> u32 {
        let least = self.least_fan_in(levels);
        (least..=least + least / 4).min_by_key(|fan_in| self.workers % fan_in).expect("at least one")
    }
}

pub struct Shaped<'a> {
    pub flow: &'a Flow,
    pub exchange: Exchange,
    pub buckets_per_range: u32,
    /// Whether a bucket is meant to fit its reducer's memory.
    pub is_one_pass: bool,
    /// What each level reads, the reduce last.
    pub level_bytes: Vec<f64>,
    pub seconds: f64,
    /// The levels that were considered, each with its modelled time. Empty if the user chose.
    pub considered: Vec<(u32, f64)>,
}

impl Shaped<'_> {
    pub fn bytes_written(&self) -> f64 {
        self.level_bytes.iter().sum()
    }
}

pub fn exchanges(flows: &[Flow], cluster: Cluster, splits: u32, overrides: Overrides) -> Vec<Shaped<'_>> {
    let (mut pieces, mut grid) = (splits, None);
    let choose = |flow| {
        let shaped = choose(flow, cluster, pieces, grid, overrides);
        pieces = shaped.exchange.ranges;
        grid = Some(shaped.exchange.levels()).filter(|&levels| levels > 1 && pieces >= cluster.workers);
        shaped
    };
    flows.iter().map(choose).collect()
}

/// After an exchange on a `grid` of some levels, the next keeps to it, and so to its connections.
fn choose(flow: &Flow, cluster: Cluster, pieces: u32, grid: Option<u32>, overrides: Overrides) -> Shaped<'_> {
    let with = |levels, fan_in: Option<u32>| {
        shape(flow, cluster, pieces, levels, fan_in.unwrap_or(cluster.fan_in_for(levels)))
    };
    match (overrides.levels, overrides.fan_in) {
        _ if flow.purpose == Purpose::Order => with(1, None),
        (Some(levels), fan_in) => with(levels, fan_in),
        (None, Some(fan_in)) => {
            let levels = (1..MOST_LEVELS).find(|&levels| cluster.least_fan_in(levels) <= fan_in);
            with(levels.unwrap_or(MOST_LEVELS), Some(fan_in))
        }
        (None, None) => {
            let peers = |levels| cluster.least_fan_in(levels).min(pieces);
            let is_allowed = |&levels: &u32| {
                grid.map_or(u64::from(peers(levels)) <= cluster.memory.0 / MEMORY_PER_PEER, |grid| {
                    levels == grid
                })
            };
            let candidates: Vec<_> = (1..=PLANNED_LEVELS.min(cluster.workers.ilog2()).max(1))
                .filter(is_allowed)
                .map(|levels| with(levels, None))
                .collect();
            let considered =
                candidates.iter().map(|shaped| (shaped.exchange.levels(), shaped.seconds)).collect();
            let best = candidates.into_iter().min_by(|a, b| a.seconds.total_cmp(&b.seconds));
            Shaped { considered, ..best.unwrap_or_else(|| with(PLANNED_LEVELS, None)) }
        }
    }
}

fn shape(flow: &Flow, cluster: Cluster, pieces: u32, levels: u32, fan_in: u32) -> Shaped<'_> {
    let (workers, slots) = (f64::from(cluster.workers), f64::from(cluster.slots));
    let mut bytes = flow.bytes(pieces.into(), flow.producer.combiner as f64);
    let least_bytes =
        if levels == 1 { bytes } else { flow.bytes(workers / f64::from(fan_in), f64::INFINITY).min(bytes) };
    let sources = (workers / f64::from(fan_in).powi(levels as i32 - 1)).clamp(1.0, pieces.into());
    let wanted_ranges = ranges_for(flow, cluster, least_bytes, sources);

    let (mut merges, mut level_bytes, mut seconds) = (Vec::new(), Vec::new(), 0.0);
    let (mut parts, mut row, mut runs, mut buffer) = (1, 1.0, f64::from(pieces), flow.producer.buffer as f64);
    let mut cost = |bytes: f64, tasks: f64, sources: f64, blocks: f64| {
        level_bytes.push(bytes);
        seconds += LEVEL_S
            + (bytes * BYTE_S + tasks * sources * SOURCE_S) / tasks.min(slots)
            + blocks * READ_S / slots;
    };
    for _ in 1..levels {
        let ways = fan_in.min(wanted_ranges.min(cluster.workers).div_ceil(parts));
        let blocks = (bytes / buffer).max(runs) * f64::from(ways);
        parts *= ways;
        row = (row * f64::from(fan_in)).min(workers);
        let rows = workers / row;
        let waves = (bytes / (rows * f64::from(parts) * MERGE_BYTES))
            .clamp(1.0, SPLITS_PER_SLOT as f64 * slots / workers)
            .round();
        let batch_pieces = (f64::from(pieces) / (rows * waves)).ceil() as u32;
        merges.push(Level { parts, fan_in, batch_pieces });
        runs = rows * waves * f64::from(parts);
        cost(bytes, runs, fan_in.into(), blocks);
        bytes = flow.bytes(rows * waves, flow.merger.combiner as f64 * f64::from(parts)).min(bytes);
        buffer = flow.merger.buffer as f64;
    }

    let ranges = wanted_ranges.next_multiple_of(parts);
    let (fills, ways) = (flow.fills() / FILL / f64::from(ranges), f64::from(ranges / parts));
    let spill = buffer.min(bytes / runs);
    let is_one_pass = fills <= 1.0 || ways * fills.ceil() <= spill / SMALLEST_BLOCK;
    let buckets_per_range = if is_one_pass { fills } else { fills / FILLS_PER_PASS }.ceil().max(1.0);
    cost(
        bytes,
        ranges.into(),
        sources * buckets_per_range,
        (bytes / buffer).max(runs) * ways * buckets_per_range,
    );
    seconds += runs * ways * LISTING_S + if is_one_pass { 0.0 } else { bytes * PASS_BYTE_S / slots };
    let name = match flow.purpose {
        Purpose::Distinct => "distinct",
        Purpose::Group => "group",
        Purpose::Order => "order",
    };
    let exchange = Exchange { name: name.into(), ranges, merges };
    Shaped {
        flow,
        exchange,
        buckets_per_range: buckets_per_range as u32,
        is_one_pass,
        level_bytes,
        seconds,
        considered: Vec::new(),
    }
}

fn ranges_for(flow: &Flow, cluster: Cluster, bytes: f64, sources: f64) -> u32 {
    if flow.purpose == Purpose::Order {
        return 1;
    }
    // Small tasks make small runs, whose blocks are small whatever the memory.
    let smallest = (SMALLEST_TASK_BYTES as f64).min(flow.reducer.table.max(flow.reducer.rows) as f64);
    let (tasks, slots) = ((bytes / smallest).ceil().max(1.0), f64::from(cluster.slots));
    if tasks <= slots {
        return tasks as u32;
    }
    // The tasks on each slot grow only as the root of the data, since each adds to every source's reads.
    let most = match flow.purpose {
        Purpose::Group => (FEW_RESULT_RANGES / slots).floor().clamp(RESULT_RANGES_PER_SLOT, RANGES_PER_SLOT),
        _ => RANGES_PER_SLOT,
    };
    // One more range for each slot costs a request to every source, and shortens the stage's last task.
    let affordable = (bytes / slots * BYTE_S / (sources * SOURCE_S)).sqrt().max(1.0);
    let per_slot = (tasks / slots).sqrt().mul_add(1.7, -0.7).min(affordable).round().min(most);
    (per_slot * slots) as u32
}
