//! What a task needs to read or write an exchange, whatever its records mean.

use tidewater_memory::TaskBudget;
use tidewater_record::Codebook;
use tidewater_run::Buckets;
use tidewater_types::{Exchange, HashRanges, Partitioning};

/// An exchange has one *level* for each of its merges, and the reduce is its last.
pub struct ExchangeContext {
    pub shape: Exchange,
    pub buckets_per_range: u32,
    /// The number of sub-buckets in each bucket of the producers' runs, and of the last merge level's.
    pub producer_sub_buckets: u32,
    pub merged_sub_buckets: u32,
    pub codebook: Codebook,
    pub sorts_blocks: bool,
    /// No valid block is longer than this, whichever worker wrote it.
    pub max_block_bytes: usize,
    /// If there is one, the last bucket of each range has [a sample](crate::rows::missed_keys) of its rows.
    pub sampled_window: Option<tidewater_expr::relation::WindowSpec>,
}

impl ExchangeContext {
    /// An exchange without sub-buckets or compression. `budget` is the one that the plan gives to each task.
    pub fn new(shape: &Exchange, buckets_per_range: u32, budget: TaskBudget) -> Self {
        Self {
            shape: shape.clone(),
            buckets_per_range,
            producer_sub_buckets: 1,
            merged_sub_buckets: 1,
            codebook: Codebook { presets: Default::default(), uses_classes: false },
            sorts_blocks: false,
            sampled_window: None,
            max_block_bytes: 4 * budget.max_record() + (256 << 10),
        }
    }

    pub fn reduce_level(&self) -> usize {
        self.shape.merges.len()
    }

    /// The buckets in which some ranges reach one level.
    pub fn buckets(&self, level: usize, ranges: Option<HashRanges>) -> Buckets {
        let shape = &self.shape;
        let of = match level < self.reduce_level() {
            true => shape.level_buckets(level),
            false => shape.ranges * self.buckets_per_range,
        };
        let bucket = |range: u32| (u64::from(range) * u64::from(of) / u64::from(shape.ranges)) as u32;
        Buckets { span: ranges.map_or(0..of, |ranges| bucket(ranges.start)..bucket(ranges.end)), of }
    }

    /// The new buckets of a range that is split. If its values are spread, the buckets divide a new hash space.
    pub fn split_buckets(&self, range: HashRanges, partitioning: Partitioning) -> Buckets {
        let whole = match partitioning.spreads_values {
            true => Buckets::all(1),
            false => Buckets { span: range.iter(), of: self.shape.ranges },
        };
        whole.subdivided(partitioning.buckets)
    }

    /// The number of sub-buckets in each bucket of a level.
    pub fn sub_buckets(&self, level: usize) -> u32 {
        match level {
            0 => self.producer_sub_buckets,
            _ if level == self.reduce_level() => self.merged_sub_buckets,
            _ => 1,
        }
    }

    /// The codebook for reading any run, and for writing a run that stays on this worker.
    pub fn local_codebook(&self) -> Codebook {
        Codebook { uses_classes: false, ..self.codebook.clone() }
    }

    /// The codebook for writing the runs that reach one level.
    pub fn output_codebook(&self, level: usize) -> Codebook {
        if self.stays_local(level) { self.local_codebook() } else { self.codebook.clone() }
    }

    /// Whether the blocks that reach one level are sorted.
    pub fn sorts_blocks(&self, level: usize) -> bool {
        self.sorts_blocks && !self.stays_local(level)
    }

    /// The output of a reduce-side merge never crosses the network, so it is not compressed.
    fn stays_local(&self, level: usize) -> bool {
        level > 0 && self.shape.is_reduce_side_merge
    }
}
