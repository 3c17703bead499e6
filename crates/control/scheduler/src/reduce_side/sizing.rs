//! Sizing the parts of a reduce-side merge by the speeds of their owners.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{HashRanges, JobPlan, StageKind};

use super::bounds;
use crate::graph::{StageState, TaskGraph};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::Workers;

/// A worker's speed is judged from at least this many tasks, whose runs are within this factor of the mean.
const MIN_TIMED_TASKS: u32 = 3;
const MAX_RUN_OVER_MEAN: u64 = 2;
/// A slot is taken to be at most this much faster or slower than the median, whatever was measured.
const MAX_SPEED_DIFFERENCE: f64 = 0.5;

/// Sizes the parts of each of a job's reduce-side merges, once.
#[derive(Debug)]
pub struct PartSizer {
    /// The merge stages whose parts have not been sized yet.
    pending: BTreeMap<usize, UnsizedParts>,
}

#[derive(Debug)]
struct UnsizedParts {
    /// The buckets of the runs that the stage reads. Each part is made of whole ones.
    buckets: u32,
    /// Each worker's throughput in the stage's first producer.
    throughputs: BTreeMap<WorkerIdx, Throughput>,
}

#[derive(Debug, Default)]
struct Throughput {
    tasks: u32,
    run_bytes: f64,
    time: Duration,
}

impl PartSizer {
    pub fn new(plan: &JobPlan, graph: &TaskGraph) -> Self {
        let pending =
            graph.stages().iter().map(StageState::shape).enumerate().filter_map(|(stage, shape)| {
                let StageKind::Merge { exchange, .. } = shape.node.kind else { return None };
                let buckets = plan.exchanges[exchange].level_buckets(0);
                let parts = UnsizedParts { buckets, throughputs: BTreeMap::new() };
                (shape.is_reduce_side && buckets > shape.parts).then_some((stage, parts))
            });
        Self { pending: pending.collect() }
    }

    /// Records how fast a worker produced a run, if that can still affect the size of its part.
    pub fn record_speed(
        &mut self,
        graph: &TaskGraph,
        task: TaskId,
        worker: WorkerIdx,
        run_bytes: u64,
        elapsed: Duration,
    ) {
        let mean = graph[task.stage].metrics.mean_run_bytes();
        let is_typical = run_bytes / MAX_RUN_OVER_MEAN <= mean && mean / MAX_RUN_OVER_MEAN <= run_bytes;
        // The rates of different stages cannot be compared, so only the first producer's count.
        let node = graph[task.stage].node();
        let consumer = node.consumer.filter(|_| is_typical && node.first_piece == 0);
        if let Some(parts) = consumer.and_then(|consumer| self.pending.get_mut(&consumer)) {
            let speed = parts.throughputs.entry(worker).or_default();
            speed.tasks += 1;
            speed.run_bytes += run_bytes as f64;
            speed.time += elapsed;
        }
    }

    /// Call this before a stage's batch closes. The first call gives each owner a part in proportion to its speed.
    pub fn size_parts(&mut self, graph: &mut TaskGraph, stage: usize, workers: &Workers) {
        let Some(UnsizedParts { buckets, throughputs }) = self.pending.remove(&stage) else { return };
        let timed = throughputs
            .into_iter()
            .filter(|(_, it)| it.tasks >= MIN_TIMED_TASKS && it.run_bytes > 0.0 && !it.time.is_zero());
        let rates: BTreeMap<WorkerIdx, f64> =
            timed.map(|(worker, it)| (worker, it.run_bytes / it.time.as_secs_f64())).collect();
        let mut sorted: Vec<f64> = rates.values().copied().collect();
        sorted.sort_by(f64::total_cmp);
        let row = &graph[stage].groups[0];
        let weight = |&owner: &u32| {
            row.members().get(owner as usize).map_or(0.0, |owner| {
                let speed = rates.get(&owner.worker).map_or(1.0, |rate| rate / sorted[sorted.len() / 2]);
                speed.clamp(1.0 - MAX_SPEED_DIFFERENCE, 1.0 + MAX_SPEED_DIFFERENCE)
                    * f64::from(workers[owner.worker].usable_slots())
            })
        };
        let weights: Vec<f64> = row.owners().iter().map(weight).collect();
        set_parts(graph, stage, buckets, bounds::in_proportion(buckets, &weights));
    }

    /// Gives a stage the parts that an earlier leader chose, if that leader left merged runs for these ranges.
    pub fn restore_parts(
        &mut self,
        graph: &mut TaskGraph,
        stage: usize,
        runs: impl Iterator<Item = HashRanges>,
    ) {
        let Some(&UnsizedParts { buckets, .. }) = self.pending.get(&stage) else { return };
        let shape = graph[stage].shape();
        let width = shape.ranges / buckets;
        let aligned = runs.filter(|run| run.start.is_multiple_of(width) && run.end.is_multiple_of(width));
        let mut runs = aligned.map(|run| run.start / width..run.end / width).peekable();
        if runs.peek().is_some() {
            self.pending.remove(&stage);
            if let Some(bounds) = bounds::including(buckets, shape.parts, runs) {
                set_parts(graph, stage, buckets, bounds);
            }
        }
    }
}

/// The parts are the slices of the merge stage, and the batches of the reduce stage after it.
fn set_parts(graph: &mut TaskGraph, stage: usize, buckets: u32, bounds: Vec<u32>) {
    let width = graph[stage].shape().ranges / buckets;
    let bounds: Arc<[u32]> = bounds.into_iter().map(|bucket| bucket * width).collect();
    graph[stage].set_part_bounds(bounds.clone());
    let reduce = graph.consumer(stage);
    graph[reduce].set_part_bounds(bounds);
}
