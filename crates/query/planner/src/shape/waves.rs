//! A direct exchange whose reduce tasks run in [waves](tidewater_types::Wave).
//!
//! Most of their work then overlaps the producers', and no run is read back. In return all runs are written, and every wave
//! rewrites its checkpoint and sends requests to every source. So waves need cores that wait for a disk, and memory for the checkpoints.

use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::AggregationPlan;
use tidewater_types::{ByteCount, WavePlan};

use super::{ExchangePlanner, LISTING_S, PlannedExchange, TARGET_FILL, Topology};
use crate::cost::Load;
use crate::overrides::PlanOverrides;
use crate::sample::{KeyStats, SampleStats};
use crate::strategy::RecordFlow;

/// Each range has a partial of nearly every common group, and requests of its own in every wave, so there are few.
const RANGES_PER_SLOT: u32 = 4;
/// A table's capacity grows in steps, so it takes about this many times the size of its groups.
const TABLE_GROWTH: f64 = 1.3;
/// A wave's rows of one partition, together with the pairs that it has seen, fit the processor's cache.
const PARTITION_ROWS: f64 = (16 << 10) as f64;
/// The rest of the memory for runs takes the spills that are arriving, and the new checkpoints of running waves.
const USABLE_SHARE: f64 = 0.9;
/// The leader aims for about this many waves, of which the last is half as large as the others.
const WAVES: f64 = 6.0;
const LAST_WAVE_SHARE: f64 = 0.1;
/// Slots that are divided between the producers and the waves keep neither the disk nor the cores always busy.
const SHARED_SLOTS_SLOWDOWN: f64 = 0.05;
/// The time for one core to unpack, compare and pack one byte of seen pairs.
const SEEN_BYTE_S: f64 = 2.5e-9;

/// An estimate of what an exchange's checkpoints hold at the end.
#[derive(Clone, Debug)]
pub struct CheckpointFlow {
    pub(super) seen_bytes: f64,
    pub(super) partials: Vec<RecordFlow>,
    pub(super) budget: OperatorBudgets,
}

impl CheckpointFlow {
    pub fn estimate(
        physical: &AggregationPlan,
        sample: &SampleStats,
        partials: &[RecordFlow],
    ) -> Option<Self> {
        let seen = sample
            .columns
            .iter()
            .map(|column| column.distinct_values(sample.rows) * column.without_measures.row_bytes);
        physical.can_count_in_waves().then(|| Self {
            seen_bytes: seen.sum(),
            partials: partials.into(),
            budget: physical.budget.wave(),
        })
    }

    /// Adds up a `size` for each partial of one of this many ranges.
    fn of_range(&self, ranges: u32, size: impl Fn(&RecordFlow, KeyStats) -> f64) -> f64 {
        let total = |part: &RecordFlow| {
            part.key_stats.map(|keys| keys.distinct_in(part.records / f64::from(ranges)) * size(part, keys))
        };
        self.partials.iter().filter_map(total).sum()
    }
}

impl<'a> ExchangePlanner<'a> {
    fn checkpoints(self) -> &'a CheckpointFlow {
        self.flow.checkpoints.as_ref().expect("waves were a candidate")
    }

    /// Replaces some candidates by waves, if those were asked for and can be had.
    pub(super) fn with_waves(self, candidates: Vec<Topology>, overrides: PlanOverrides) -> Vec<Topology> {
        let are_possible = self.flow.checkpoints.is_some() && candidates.contains(&Topology::Direct);
        if are_possible && overrides.waves == Some(true) { vec![Topology::Waves] } else { candidates }
    }

    /// Returns a number of ranges whose partials fit a task's table, and which is at most the `usual` one.
    pub(super) fn ranges_in_waves(self, usual: u32) -> u32 {
        let checkpoints = self.checkpoints();
        let fits = |&ranges: &u32| {
            TABLE_GROWTH * checkpoints.of_range(ranges, |_, keys| keys.table_bytes)
                <= TARGET_FILL * checkpoints.budget.table as f64
        };
        let candidates = (RANGES_PER_SLOT..).map(|per_slot| per_slot * self.cluster.slots);
        candidates.take_while(|&ranges| ranges < usual).find(fits).unwrap_or(usual)
    }

    pub(super) fn in_waves(self, is_forced: bool) -> PlannedExchange<'a> {
        let (cluster, checkpoints, runs) = (self.cluster, self.checkpoints(), self.input());
        let mut planned = self.levels(Topology::Waves, cluster.workers);
        planned.exchange.waves = Some(WavePlan {
            memory: ByteCount((cluster.run_memory.0 as f64 * USABLE_SHARE) as u64),
            partition_size: ByteCount((PARTITION_ROWS * (runs.stored_bytes / runs.records).max(1.0)) as u64),
            is_forced,
        });
        // A wave's spans are sums of buckets, and fill their memory better if those are small.
        planned.spec.buckets_per_range *= 2;
        let ranges = planned.exchange.ranges;
        let partials = f64::from(ranges) * checkpoints.of_range(ranges, |_, _| 1.0);
        let partial_bytes = f64::from(ranges)
            * checkpoints.of_range(ranges, |part, _| part.record_bytes * part.compression_ratio);
        let held = checkpoints.seen_bytes + partial_bytes;
        let spans = ((held + runs.bytes / WAVES) / checkpoints.budget.max_span() as f64).max(ranges.into());
        let requests = (spans + f64::from(ranges)) * f64::from(cluster.workers);
        let each_wave = Load::cpu(checkpoints.seen_bytes * SEEN_BYTE_S)
            + Load::decode(partials, partial_bytes)
            + Load::aggregate(partials)
            + Load::encode(partials, partial_bytes);
        let each_wave = each_wave + cluster.fetch(0.0, requests);
        let counting = Load::decode(runs.records, runs.stored_bytes)
            + Load::aggregate(runs.records)
            + cluster.fetch(runs.stored_bytes, 0.0);
        // Waves end when the checkpoints fill the memory, and the rest of the runs is read back.
        let late = cluster.spilled_share(held);
        let last = late.max(LAST_WAVE_SHARE);
        let displaced = cluster.spilled_share(runs.stored_bytes + held) * (runs.stored_bytes + held)
            - cluster.spilled_share(runs.stored_bytes) * runs.stored_bytes;
        planned.producer.load = self.produce(runs)
            + Load::disk_write(displaced)
            + counting * (1.0 - last)
            + each_wave * (WAVES - 1.0);
        planned.reducer.load = counting * last + each_wave + Load::disk_read(runs.stored_bytes * late, 0.0);
        planned.overhead_s = WAVES * f64::from(ranges) * f64::from(cluster.workers) * LISTING_S;
        planned.overhead_s += planned.producer.seconds(cluster) * SHARED_SLOTS_SLOWDOWN;
        planned
    }
}
