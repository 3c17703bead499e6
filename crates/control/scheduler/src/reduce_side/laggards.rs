//! Finding the owners that merge their parts far more slowly than the others.
//!
//! Parts are sized by the pace of the map. That says little about a machine's network, and nothing about a machine that slows
//! down later. Help at the end comes too late, because serving a merged row costs its owner as much as reducing it. So such
//! an owner must lose its whole part while it has merged little of it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};

/// The owners are compared each time that the median one has merged this share of its part.
const STEP: f32 = 1.0 / 8.0;
/// A comparison covers two steps, and at least this much time, so that a pause or one slow source decides nothing.
const MIN_TIME_COMPARED: Duration = Duration::from_secs(3);
/// An owner lags if it has advanced by less than this share of the median one's advance, and is a step behind it.
const MAX_LAGGING_SPEED: f32 = 0.4;
/// A laggard is excluded for this many times the time compared, which outlasts the exchange.
const EXCLUSION_FACTOR: u32 = 8;
/// A part without an owner crosses the network twice, so at most one in this many loses its owner.
const PARTS_PER_LAGGARD: usize = 10;
/// A worker is excluded only from among this many of its kind. Fewer members may all be needed for the result's replicas.
const MIN_OWNERS: usize = 32;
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
    /// The share of its part that each usable owner has merged.
    merged: BTreeMap<WorkerIdx, f32>,
    median: f32,
    at: Duration,
}

impl Laggards {
    /// Returns the owners that must get no tasks.
    pub fn iter(&self) -> impl Iterator<Item = WorkerIdx> {
        self.excluded_until.keys().copied()
    }

    pub fn review(&mut self, execution: &Execution, now: Duration) {
        let graph = &execution.graph;
        if execution.has_started && now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            self.excluded_until.retain(|_, until| now < *until);
            for stage in (0..graph.stage_count()).filter(|&stage| graph[stage].shape().is_reduce_side) {
                let reduce = &graph[graph.consumer(stage)];
                // A pass merges only some of the parts.
                if reduce.is_complete() || reduce.pass.is_some() {
                    self.steps.remove(&stage);
                } else if graph[stage].done() > 0 {
                    self.compare_owners(execution, stage, now);
                }
            }
        }
    }

    fn compare_owners(&mut self, execution: &Execution, stage: usize, now: Duration) {
        let latest = Progress::of(execution, stage, now);
        let steps = self.steps.entry(stage).or_default();
        if steps.last().is_some_and(|last| latest.median < last.median + STEP) {
            return;
        }
        if let Some(start) = steps.iter().rev().skip(1).find(|step| now >= step.at + MIN_TIME_COMPARED) {
            let max_excluded = execution.graph[stage].shape().width as usize / PARTS_PER_LAGGARD;
            let is_elastic = |owner: WorkerIdx| execution.workers[owner].id.is_elastic();
            for owner in latest.lagging_since(start) {
                let alike = latest.merged.keys().filter(|&&other| is_elastic(other) == is_elastic(owner));
                if self.excluded_until.len() < max_excluded && alike.count() >= MIN_OWNERS {
                    self.excluded_until.insert(owner, now + (now - start.at) * EXCLUSION_FACTOR);
                }
            }
        }
        steps.push(latest);
    }
}

impl Progress {
    fn of(execution: &Execution, stage: usize, at: Duration) -> Self {
        let merges = &execution.graph[stage];
        let parts = merges.shape().width;
        let merged = BTreeMap::from_iter((0..parts).filter_map(|part| {
            let (_, owner) = execution.owner_of(TaskId::whole(stage, part))?;
            let tasks = (part..merges.tasks().end).step_by(parts as usize);
            let done = tasks.filter(|&task| merges.metrics.was_accepted(task));
            let pieces: u32 = done.map(|task| merges.pieces_of(task)).sum();
            Some((owner, pieces as f32 / merges.node().pieces as f32))
        }));
        let mut shares = Vec::from_iter(merged.values().copied());
        shares.sort_by(f32::total_cmp);
        Self { median: shares.get(shares.len() / 2).copied().unwrap_or(0.0), merged, at }
    }

    /// Returns the owners that lag, the furthest behind first.
    fn lagging_since(&self, start: &Self) -> Vec<WorkerIdx> {
        let min_advance = (self.median - start.median) * MAX_LAGGING_SPEED;
        let lags = |owner: &WorkerIdx| {
            start.merged.get(owner).is_some_and(|before| self.merged[owner] - before < min_advance)
                && self.merged[owner] < self.median - STEP
        };
        let mut lagging = Vec::from_iter(self.merged.keys().copied().filter(lags));
        lagging.sort_by(|a, b| self.merged[a].total_cmp(&self.merged[b]));
        lagging
    }
}
