//! When runs are saved in the spill store, and which workers serve the saved runs of those that are gone.
//!
//! A run that is worth a copy is saved instead, since that outlasts any number of losses. All other runs are *written through*
//! only if the operator asks, or once the job has lost so many workers that it is likely to lose more.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::{AttemptId, SpillStoreUse};

use crate::execution::{Execution, lineage};
use crate::ids::WorkerIdx;

/// A job writes through once it has lost one worker in this many. See journal/spill-store.md.
const WORKERS_PER_LOSS: u32 = 8;
const MIN_LOSSES: u32 = 2;
/// A holder gives up opened runs once it has this many times the mean number of runs.
const MAX_IMBALANCE: f64 = 1.5;

pub fn has_lost_many(execution: &Execution) -> bool {
    let lost = execution.losses.total;
    lost >= MIN_LOSSES && lost * WORKERS_PER_LOSS >= execution.workers.usable().count() as u32
}

/// Whether all the needed runs of this holder are to be saved.
pub fn writes_through(execution: &Execution, holder: WorkerIdx, has_lost_many: bool) -> bool {
    match execution.saving_of(holder) {
        SpillStoreUse::None => false,
        SpillStoreUse::WhenNeeded => has_lost_many,
        SpillStoreUse::WriteThrough => true,
    }
}

/// Recomputes the runs that their new holders could not open. Any other failures in the list are ignored.
pub fn recompute_unopened(
    execution: &mut Execution,
    failed: &BTreeSet<(WorkerIdx, AttemptId)>,
    now: Duration,
) {
    let runs = execution.runs();
    let is_unopened =
        |&(task, holder, run): &_| runs.saved.is_opened(task) && failed.contains(&(holder, run));
    let tasks = Vec::from_iter(runs.accepted_runs().filter(is_unopened).map(|(task, ..)| task));
    lineage::delete(execution, tasks, now);
}

/// Moves opened runs to the workers that have fewer. After a mass loss the survivors open them all, and their links would
/// otherwise carry every byte, however many workers arrive.
pub fn spread_opened_runs(execution: &mut Execution, now: Duration) {
    let runs = execution.runs();
    let able = Vec::from_iter(execution.workers.all().filter(|&it| execution.can_open_runs(it)));
    let mean = f64::from(able.iter().map(|&it| runs.count_on(it)).sum::<u32>()) / able.len().max(1) as f64;
    let max = (MAX_IMBALANCE * mean).ceil() as u32;
    let crowded = Vec::from_iter(able.into_iter().filter(|&it| runs.count_on(it) > max));
    if crowded.is_empty() {
        return;
    }
    let movable = Vec::from_iter(runs.accepted_runs().filter(|&(task, holder, _)| {
        runs.saved.is_opened(task)
            && crowded.binary_search(&holder).is_ok()
            && execution.graph.is_needed(task)
    }));
    for (task, holder, _) in movable {
        if f64::from(execution.runs().count_on(holder)) > mean.ceil() {
            lineage::retire(execution, task, now);
        }
    }
}
