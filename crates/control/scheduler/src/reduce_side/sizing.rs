//! Sizing the parts of a reduce-side merge by the speeds and the free disk of their owners.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{HashRanges, JobPlan, StageKind};

use super::bounds::{self, Share};
use crate::capacity::Speeds;
use crate::graph::{StageState, TaskGraph};
use crate::ids::WorkerIdx;
use crate::workers::Workers;

/// A slot is taken to be at most this many times as fast as the typical one, whatever was measured.
const MAX_SPEED: f64 = 1.25;
/// A slow owner's part shrinks by more than its speed, because every merge waits for it to serve its runs meanwhile.
const SLOW_OWNER_EXPONENT: f64 = 1.5;
/// A part may take this share of the room that the map will leave on its owner's disk. The rest is for the later stages.
const MAX_FILL: f64 = 0.8;

/// Sizes the parts of each of a job's reduce-side merges, once.
#[derive(Debug)]
pub struct PartSizer {
    /// The merge stages whose parts have not been sized yet, each with the buckets of the runs that it reads. A part is made of whole ones.
    pending: BTreeMap<usize, u32>,
}

impl PartSizer {
    pub fn new(plan: &JobPlan, graph: &TaskGraph) -> Self {
        let pending =
            graph.stages().iter().map(StageState::shape).enumerate().filter_map(|(stage, shape)| {
                let StageKind::Merge { exchange, .. } = shape.node.kind else { return None };
                let buckets = plan.exchanges[exchange].level_buckets(0);
                (shape.is_reduce_side && buckets > shape.parts).then_some((stage, buckets))
            });
        Self { pending: pending.collect() }
    }

    /// Call this before a stage's batch closes. The first call gives each owner a part in proportion to its speed, as far as its disk has room.
    pub fn size_parts(
        &mut self,
        graph: &mut TaskGraph,
        stage: usize,
        workers: &Workers,
        speeds: &Speeds,
        is_waited_for: impl Fn(WorkerIdx) -> bool,
    ) {
        let Some(buckets) = self.pending.remove(&stage) else { return };
        let row = &graph[stage].groups[0];
        let all_bytes: f64 = graph.producers(stage).map(StageState::projected_run_bytes).sum();
        let made_bytes: f64 = graph.producers(stage).map(|it| it.metrics.run_bytes() as f64).sum();
        let in_pass = graph[graph.consumer(stage)].pass_share();
        let bucket_bytes = (all_bytes * in_pass / f64::from(buckets)).max(1.0);
        let unmade_per_slot = (all_bytes - made_bytes) * in_pass / f64::from(row.slots().max(1));
        let share = |&owner: &u32| {
            let Some(owner) = row.members().get(owner as usize).map(|it| it.worker) else {
                return Share { weight: 0.0, room: 0.0 };
            };
            let speed = speeds.of(graph, owner).at(true).min(MAX_SPEED);
            let slots = f64::from(if is_waited_for(owner) {
                workers[owner].slots()
            } else {
                workers[owner].usable_slots()
            });
            let room = workers[owner].disk.room().filter(|_| !workers[owner].store.is_usable());
            let room =
                room.map_or(f64::INFINITY, |it| (it as f64 - unmade_per_slot * slots * speed).max(0.0));
            Share {
                weight: speed.min(speed.powf(SLOW_OWNER_EXPONENT)) * slots,
                room: if slots > 0.0 { room * MAX_FILL / bucket_bytes } else { 0.0 },
            }
        };
        let shares = Vec::from_iter(row.owners().iter().map(share));
        set_parts(graph, stage, buckets, bounds::in_proportion(buckets, &shares));
    }

    /// Gives a stage the parts that an earlier leader chose, if that leader left merged runs for these ranges.
    pub fn restore_parts(
        &mut self,
        graph: &mut TaskGraph,
        stage: usize,
        runs: impl Iterator<Item = HashRanges>,
    ) {
        let Some(&buckets) = self.pending.get(&stage) else { return };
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
