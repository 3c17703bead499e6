//! A cache of the sources that the tasks of a batch read, which are computed once for the whole batch.
//!
//! Listing a batch's runs takes time in proportion to their number. Without the cache, the leader's work
//! would grow with the product of the runs and the ranges.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{AttemptId, Coverage, RunSource, SourceList, WorkerId};

use crate::containers::BitSet;
use crate::graph::InputSpan;
use crate::ids::WorkerIdx;
use crate::work;

const SORTING_OPERATIONS: usize = 6;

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
        work::count(runs.len() * SORTING_OPERATIONS);
        runs.sort_unstable_by_key(|&(holder, run)| {
            u128::from(holder) << 64 | u128::from(run.term) << 32 | u128::from(run.serial)
        });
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

/// A stage, a batch, and the span of its inputs if a fragment reads only some.
pub type InputsKey = (usize, u32, Option<InputSpan>);

/// A first-in, first-out cache. It holds about `max_entries` sources and spans of coverage, and always the latest list.
#[derive(Debug, Default)]
pub struct BatchInputsCache {
    /// Each list, with its key in `order`.
    lists: BTreeMap<InputsKey, (u64, Arc<BatchInputs>)>,
    order: BTreeMap<u64, InputsKey>,
    entries: usize,
    max_entries: usize,
}

impl BatchInputsCache {
    pub fn new(max_entries: usize) -> Self {
        Self { max_entries, ..Self::default() }
    }

    pub fn get(&self, key: InputsKey) -> Option<&Arc<BatchInputs>> {
        self.lists.get(&key).map(|(_, inputs)| inputs)
    }

    pub fn insert(&mut self, key: InputsKey, inputs: Arc<BatchInputs>) {
        self.entries += inputs.entries();
        while self.entries > self.max_entries
            && let Some((_, oldest)) = self.order.pop_first()
        {
            self.entries -= self.lists.remove(&oldest).map_or(0, |(_, inputs)| inputs.entries());
        }
        let position = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.order.insert(position, key);
        self.lists.insert(key, (position, inputs));
    }

    /// Forgets all the lists of a batch.
    pub fn remove(&mut self, stage: usize, batch: u32) {
        let keys = (stage, batch, None)..(stage, batch + 1, None);
        for (_, (position, inputs)) in self.lists.extract_if(keys, |_, _| true) {
            self.order.remove(&position);
            self.entries -= inputs.entries();
        }
    }
}
