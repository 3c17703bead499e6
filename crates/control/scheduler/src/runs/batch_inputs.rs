//! A cache of the sources that the tasks of a batch read, which are computed once for the whole batch.
//!
//! Listing a batch's runs takes time in proportion to their number. Without the cache, the leader's work
//! would grow with the product of the runs and the ranges.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_types::{AttemptId, Coverage, RunSource, SourceList, WorkerId};

use crate::containers::BitSet;
use crate::ids::WorkerIdx;

/// The cache holds about this many sources and spans of coverage, and always the latest batch.
const MAX_CACHED_ENTRIES: usize = 24 << 10;

#[derive(Debug)]
pub struct BatchInputs {
    /// The sources, sorted by their workers' indexes.
    sources: Arc<[RunSource]>,
    pub holders: BitSet,
    pub coverage: Coverage,
}

impl BatchInputs {
    pub fn new(
        mut runs: Vec<(WorkerIdx, AttemptId)>,
        coverage: Coverage,
        id_of: impl Fn(WorkerIdx) -> WorkerId,
    ) -> Self {
        runs.sort_unstable();
        let by_holder = || runs.chunk_by(|a, b| a.0 == b.0);
        let source = |runs: &[(WorkerIdx, AttemptId)]| RunSource {
            holder: id_of(runs[0].0),
            runs: runs.iter().map(|&(_, run)| run).collect(),
        };
        let holders = by_holder().map(|runs| runs[0].0.into()).collect();
        Self { sources: by_holder().map(source).collect(), holders, coverage }
    }

    /// Returns the sources rotated to start after `reader`, so that readers do not all ask the same source
    /// first.
    pub fn sources_for(&self, reader: WorkerIdx) -> SourceList {
        SourceList::new(self.sources.clone(), self.holders.count_up_to(reader.into()))
    }

    pub fn source_count(&self) -> usize {
        self.sources.len()
    }

    fn entries(&self) -> usize {
        // A source takes about as much memory as eight spans.
        self.sources.len() + self.coverage.span_count() / 8
    }
}

/// A first-in, first-out cache, keyed by stage and batch.
#[derive(Debug, Default)]
pub struct BatchInputsCache {
    batches: VecDeque<((usize, u32), Arc<BatchInputs>)>,
    entries: usize,
}

impl BatchInputsCache {
    pub fn get(&self, stage: usize, batch: u32) -> Option<&Arc<BatchInputs>> {
        self.batches.iter().rev().find(|(key, _)| *key == (stage, batch)).map(|(_, inputs)| inputs)
    }

    pub fn insert(&mut self, stage: usize, batch: u32, inputs: Arc<BatchInputs>) {
        self.entries += inputs.entries();
        while self.entries > MAX_CACHED_ENTRIES
            && let Some((_, oldest)) = self.batches.pop_front()
        {
            self.entries -= oldest.entries();
        }
        self.batches.push_back(((stage, batch), inputs));
    }

    /// Call this when one of the batch's inputs is lost, or when all its tasks are done.
    pub fn remove(&mut self, stage: usize, batch: u32) {
        let position = self.batches.iter().position(|(key, _)| *key == (stage, batch));
        if let Some((_, inputs)) = position.and_then(|position| self.batches.remove(position)) {
            self.entries -= inputs.entries();
        }
    }
}
