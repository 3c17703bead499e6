//! Redirecting readers, so that they keep their progress while a lost input is recomputed.
//!
//! All attempts at a task produce the same rows, so a reader can take some buckets from one attempt's run and
//! the rest from another's. When a run is lost, the running attempts that read it therefore *wait* instead of
//! failing. Once their batch has all its inputs again, each of them is redirected to the new runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, RunRedirect};

use crate::graph::TaskGraph;
use crate::ids::TaskId;
use crate::workers::Workers;

#[derive(Debug, Default)]
pub struct WaitingReaders {
    /// The batches that have waiting attempts, by stage and batch number.
    batches: BTreeMap<(usize, u32), WaitingBatch>,
}

#[derive(Debug)]
pub struct WaitingBatch {
    pub since: Duration,
    /// Each lost input, and the run that the batch's attempts know it by.
    lost_inputs: BTreeMap<TaskId, AttemptId>,
}

impl WaitingReaders {
    pub fn batches(&self) -> impl Iterator<Item = (usize, u32)> + '_ {
        self.batches.keys().copied()
    }

    pub fn suspend(&mut self, stage: usize, batch: u32, now: Duration) {
        self.batches
            .entry((stage, batch))
            .or_insert(WaitingBatch { since: now, lost_inputs: BTreeMap::new() });
    }

    /// If the batch is suspended, records which of `input`'s runs its attempts were told to read.
    pub fn record_lost_input(&mut self, stage: usize, batch: u32, input: TaskId, run: AttemptId) {
        if let Some(waiting) = self.batches.get_mut(&(stage, batch)) {
            waiting.lost_inputs.entry(input).or_insert(run);
        }
    }

    pub fn resume(&mut self, stage: usize, batch: u32) -> Option<WaitingBatch> {
        self.batches.remove(&(stage, batch))
    }
}

impl WaitingBatch {
    /// Returns the runs that replace the lost ones. An input that has been split since is replaced by several.
    pub fn redirects(&self, graph: &TaskGraph, workers: &Workers) -> Arc<[RunRedirect]> {
        let lost = self.lost_inputs.iter();
        let outputs =
            lost.flat_map(|(&input, &old)| graph.fragments().outputs(input).map(move |output| (output, old)));
        let redirects = outputs.filter_map(|(output, old)| {
            let (holder, new) = graph.accepted(output)?;
            Some(RunRedirect { old, new, holder: workers[holder].id })
        });
        redirects.collect()
    }
}
