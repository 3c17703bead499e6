//! Relieving the owners that get through their parts far more slowly than the others.
//!
//! Parts are sized by the pace of the map. That says little about a machine's network, and nothing about a machine that slows
//! down later. Taking some of its tasks gains nothing, because serving a merged row costs its owner as much as reducing it. So
//! such an owner loses its whole part, and the others merge that again from the runs of the map.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::execution::{Execution, State, lineage};
use crate::graph::StageState;
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::WorkerState;

/// The owners are compared each time that the median one has merged this share of its part.
const STEP: f32 = 1.0 / 8.0;
/// With fewer merges in a part, chance decides who lags, and each merge that is repeated adds much to the job.
const MIN_MERGES_PER_PART: u32 = 20;
/// With fewer parts, excluding one healthy owner by mistake costs too much: 12% of a job on 33 workers.
const MIN_PARTS_COMPARED: u32 = 128;
/// A comparison covers two steps, and at least this much time, so that a pause or one slow source decides nothing.
const MIN_TIME_COMPARED: Duration = Duration::from_secs(3);
/// An owner lags if it has advanced by less than this share of the median one's advance.
const MAX_LAGGING_SPEED: f32 = 0.4;
/// It must also be this far behind. A healthy owner that waits for two slow sources in a row can fall one step behind.
const MIN_LAG: f32 = 2.0 * STEP;
/// A laggard is excluded for this many times the time compared, which outlasts the exchange.
const EXCLUSION_FACTOR: u32 = 16;
/// If more than one owner in this many lags, they are probably waiting for the same sources, and none is excluded.
const PARTS_PER_LAGGARD: usize = 10;
/// That is more likely once the median owner is reducing, and so waits for no source.
const PARTS_PER_LATE_LAGGARD: usize = 20;
/// A worker is excluded only from among this many of its kind. Fewer members may all be needed for the result's replicas.
const MIN_OWNERS: usize = 32;
/// Reducing a part takes about this share of the time of merging it.
const REDUCE_OVER_MERGE: f32 = 0.5;
/// A part is merged again only if more than this share of it has yet to be reduced.
const MIN_UNREDUCED_SHARE: f32 = 0.4;
/// A review reads the record of every merge.
const REVIEW_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub struct Laggards {
    /// The steps of each merge stage, oldest first.
    steps: BTreeMap<usize, Vec<Progress>>,
    excluded_until: BTreeMap<WorkerIdx, Duration>,
    next_review: Duration,
}

#[derive(Debug)]
struct Progress {
    /// The share of its part that each usable owner has merged, plus the weighted share that it has reduced.
    done: BTreeMap<WorkerIdx, f32>,
    median: f32,
    at: Duration,
}

impl Laggards {
    /// Returns the owners that must get no tasks.
    pub fn iter(&self) -> impl Iterator<Item = WorkerIdx> {
        self.excluded_until.keys().copied()
    }

    pub fn review(&mut self, execution: &mut Execution, now: Duration) {
        if execution.has_started && now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            self.excluded_until.retain(|_, until| now < *until);
            for stage in 0..execution.graph.stage_count() {
                let graph = &execution.graph;
                if !graph[stage].shape().is_reduce_side || (graph[stage].shape().width as usize) < MIN_OWNERS
                {
                    continue;
                }
                let reduce = &graph[graph.consumer(stage)];
                // A pass merges only some of the parts.
                if reduce.is_complete() || reduce.pass.is_some() {
                    self.steps.remove(&stage);
                } else if graph[stage].done() > 0 {
                    self.compare_owners(execution, stage, now);
                    merge_again_elsewhere(execution, stage, now);
                }
            }
        }
    }

    fn compare_owners(&mut self, execution: &Execution, stage: usize, now: Duration) {
        let shape = execution.graph[stage].shape();
        let merges_per_part = shape.node.pieces.div_ceil(shape.batch_pieces.max(1));
        if shape.width < MIN_PARTS_COMPARED || merges_per_part < MIN_MERGES_PER_PART {
            return;
        }
        let latest = Progress::of(execution, stage, now);
        let steps = self.steps.entry(stage).or_default();
        // After a loss, some owners wait for a source, and some merge the lost parts before they reduce their own.
        let lacks_input = execution.graph[stage].batches().iter().any(|it| it.missing > 0 && it.wanted > 0);
        if lacks_input || (execution.workers.has_lost_any() && latest.median >= 1.0) {
            return steps.clear();
        }
        if steps.last().is_some_and(|last| latest.median < last.median + STEP) {
            return;
        }
        if let Some(start) = steps.iter().rev().skip(1).find(|step| now >= step.at + MIN_TIME_COMPARED) {
            let parts_each = if latest.median < 1.0 { PARTS_PER_LAGGARD } else { PARTS_PER_LATE_LAGGARD };
            let max_excluded = execution.graph[stage].shape().width as usize / parts_each;
            let is_elastic = |owner: WorkerIdx| execution.workers[owner].id.is_elastic();
            let lagging = latest.lagging_since(start);
            let are_few = self.excluded_until.len() + lagging.len() <= max_excluded;
            for owner in lagging {
                let alike = latest.done.keys().filter(|&&other| is_elastic(other) == is_elastic(owner));
                if are_few && alike.count() >= MIN_OWNERS {
                    self.excluded_until.insert(owner, now + (now - start.at) * EXCLUSION_FACTOR);
                }
            }
        }
        steps.push(latest);
    }
}

/// Has the others merge again what excluded workers have merged, unless most of it has been reduced. The map's runs come from
/// the whole cluster at once, whereas the merged ones would all come from one machine.
fn merge_again_elsewhere(execution: &mut Execution, stage: usize, now: Duration) {
    let State { graph, workers, .. } = execution.state();
    let (merges, reduce) = (&graph[stage], &graph[graph.consumer(stage)]);
    let is_worthwhile = |&task: &TaskId| {
        execution
            .runs()
            .accepted(task)
            .is_some_and(|(holder, _)| workers[holder].state() == WorkerState::Excluded)
            && merges.batch_of(task.index).is_some_and(|batch| batch.missing == 0)
            && merges
                .reader_of(task.index)
                .is_some_and(|part| unreduced_share(reduce, part) > MIN_UNREDUCED_SHARE)
    };
    let tasks = merges.tasks().map(|index| TaskId::whole(stage, index));
    for task in Vec::from_iter(tasks.filter(is_worthwhile)) {
        lineage::retire(execution, task, now);
    }
}

/// Returns each part that has a usable owner, with that owner.
fn owners(execution: &Execution, stage: usize) -> impl Iterator<Item = (u32, WorkerIdx)> {
    let parts = 0..execution.graph[stage].shape().width;
    parts.filter_map(move |part| Some((part, execution.owner_of(TaskId::whole(stage, part))?.1)))
}

fn unreduced_share(reduce: &StageState, part: u32) -> f32 {
    reduce.batch(part).wanted as f32 / reduce.shape().tasks_of(part).len().max(1) as f32
}

impl Progress {
    fn of(execution: &Execution, stage: usize, at: Duration) -> Self {
        let merges = &execution.graph[stage];
        let parts = merges.shape().width;
        let done = BTreeMap::from_iter(owners(execution, stage).map(|(part, owner)| {
            let tasks = (part..merges.tasks().end).step_by(parts as usize);
            let done = tasks.filter(|&task| merges.metrics.was_accepted(task));
            let pieces: u32 = done.map(|task| merges.pieces_of(task)).sum();
            let reduced = 1.0 - unreduced_share(&execution.graph[execution.graph.consumer(stage)], part);
            (owner, pieces as f32 / merges.node().pieces as f32 + reduced * REDUCE_OVER_MERGE)
        }));
        let mut shares = Vec::from_iter(done.values().copied());
        shares.sort_by(f32::total_cmp);
        Self { median: shares.get(shares.len() / 2).copied().unwrap_or(0.0), done, at }
    }

    fn lagging_since(&self, start: &Self) -> Vec<WorkerIdx> {
        let min_advance = (self.median - start.median) * MAX_LAGGING_SPEED;
        let lags = |owner: &WorkerIdx| {
            start.done.get(owner).is_some_and(|before| self.done[owner] - before < min_advance)
                && self.done[owner] < self.median - MIN_LAG
        };
        self.done.keys().copied().filter(lags).collect()
    }
}
