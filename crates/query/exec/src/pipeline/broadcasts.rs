//! Loads the build sides of broadcast joins, and keeps them for the job's later tasks.
//!
//! Each executor reads them from files that the job has pinned. A loaded table is therefore only a cache: losing it loses
//! nothing, and every attempt joins the same rows. One that is larger than the planner expected takes memory from the
//! task's buffers, and beyond that it spills.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_batch::Sink;
use tidewater_datasource::ScanOutput;
use tidewater_expr::relation::batch_of_values;
use tidewater_join::BuildSide;
use tidewater_physical_plan::{Branch, Source};
use tidewater_types::{InputSplits, TaskError};

use super::key_bounds::KeyBounds;
use super::{Pipeline, compile_join};
use crate::context::TaskContext;
use crate::materialized;
use crate::scan::TableScan;

/// A prober derives the size of its batches from its memory. With this much, they have their full size.
const FULL_BATCH_MEMORY: usize = 16 << 20;

pub type LoadedBroadcasts = BTreeMap<usize, LoadedBroadcast>;

#[derive(Clone)]
pub struct LoadedBroadcast {
    pub(super) built: Arc<BuildSide>,
    pub(super) bounds: Vec<KeyBounds>,
    /// If it has spilled, this includes the buffers for joining what is on disk.
    memory: usize,
}

#[derive(Default)]
pub struct BroadcastCache(LoadedBroadcasts);

/// Loads broadcasts for one task.
#[derive(Clone, Copy)]
struct Loader<'a> {
    attempt: &'a TaskContext<'a>,
}

impl LoadedBroadcast {
    pub(super) fn probe_memory(&self) -> usize {
        if self.built.is_spilled() { self.memory } else { FULL_BATCH_MEMORY }
    }
}

impl BroadcastCache {
    pub fn memory_bytes(&self) -> usize {
        memory_of(&self.0)
    }

    /// Drops those that are not `needed`, unless all together fit in what the plan has `reserved`.
    pub fn evict(&mut self, needed: &[usize], reserved: usize) {
        if self.memory_bytes() > reserved {
            self.0.retain(|at, _| needed.contains(at));
        }
    }

    /// Returns the broadcasts that a branch probes.
    pub fn load(&mut self, attempt: &TaskContext, branch: &Branch) -> Result<LoadedBroadcasts, TaskError> {
        let physical = &attempt.job.physical;
        let reserved = physical.broadcast_bytes.as_usize();
        let needed = Vec::from_iter(branch.joins());
        let room = (physical.budget.available.as_usize() + reserved) / 2;
        if !needed.iter().all(|at| self.0.contains_key(at)) {
            self.evict(&needed, room / 8);
            Loader { attempt }.load_all(branch, &mut self.0, room)?;
        }
        self.evict(&needed, reserved);
        Ok(self.0.clone())
    }
}

fn memory_of(loaded: &LoadedBroadcasts) -> usize {
    loaded.values().map(|it| it.memory).sum()
}

impl Loader<'_> {
    /// Adds those that a branch probes to `loaded`, which may then take `room` bytes in all.
    fn load_all(self, branch: &Branch, loaded: &mut LoadedBroadcasts, room: usize) -> Result<(), TaskError> {
        let missing = Vec::from_iter(branch.joins().filter(|at| !loaded.contains_key(at)));
        for (later, &at) in (0..missing.len()).rev().zip(&missing) {
            let left = room.saturating_sub(memory_of(loaded));
            loaded.insert(at, self.load(at, left - left / 4 * later / (later + 1))?);
        }
        Ok(())
    }

    fn load(self, position: usize, room: usize) -> Result<LoadedBroadcast, TaskError> {
        let broadcast = &self.attempt.job.physical.broadcasts[position];
        let mut inner = LoadedBroadcasts::new();
        broadcast.branches.iter().try_for_each(|branch| self.load_all(branch, &mut inner, room / 2))?;
        let workspace = self.attempt.workspace(room.saturating_sub(memory_of(&inner)));
        let mut builder = compile_join(&broadcast.join)?.builder(&workspace);
        if let Some(bytes) = broadcast.filter_bytes {
            builder = builder.approximate(bytes.as_usize());
        }
        let mut bounds = KeyBounds::of(&broadcast.join);
        let add = &mut |batch: &_| {
            bounds.iter_mut().try_for_each(|key| key.add(batch, workspace.batch_limit()))?;
            builder.push(batch)
        };
        for branch in &broadcast.branches {
            let mut pipeline = Pipeline::new(self.attempt, branch, &inner, &workspace.with_memory(room / 8))?;
            self.read(branch, &mut pipeline, add)?;
            pipeline.finish(add)?;
        }
        let built = builder.finish()?;
        let memory = if built.is_spilled() { workspace.memory() } else { built.memory_bytes() };
        bounds.retain(KeyBounds::is_small);
        Ok(LoadedBroadcast { built, bounds, memory })
    }

    /// Passes all the rows of a branch's source to its pipeline.
    fn read(self, branch: &Branch, pipeline: &mut Pipeline, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { attempt } = self;
        let budget = attempt.job.broadcast_scan_budget(branch.columns.len());
        match &branch.source {
            Source::Values(rows) => pipeline.push(&batch_of_values(&branch.columns, rows)?, sink),
            &Source::Materialized(writer) => {
                let files = attempt.broadcast_files(writer)?;
                materialized::read(attempt, files, &branch.columns, budget, &mut |it| pipeline.push(it, sink))
            }
            &Source::Table(input) => {
                let input = &attempt.job.plan.side_inputs[input];
                let splits = InputSplits::new(input);
                let scan = TableScan { attempt, branch, aggregation: None, budget };
                (0..splits.count()).try_for_each(|split| {
                    let mut scan = scan.open(input, splits.get(input, split), pipeline);
                    while let Some(scanned) = scan.next_filtered(None) {
                        attempt.report_progress();
                        if let ScanOutput::Rows(batch) = scanned? {
                            pipeline.push(&batch, sink)?;
                        }
                    }
                    Ok(())
                })
            }
            Source::Exchange(_) => unreachable!("in a valid plan, only a stage reads an exchange"),
        }
    }
}
