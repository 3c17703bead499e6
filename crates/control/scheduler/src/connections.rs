//! Which workers have read from which, for the job's report.

use crate::containers::BitSet;
use crate::ids::WorkerIdx;

/// A set of ordered pairs of workers: for each reader, the workers that it reads from.
#[derive(Debug, Default)]
pub struct ConnectionSet {
    /// Each set starts with the reader itself, which is not counted.
    sources: Vec<BitSet>,
    count: u64,
}

impl ConnectionSet {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, reader: WorkerIdx, sources: &BitSet) {
        self.count += u64::from(self.sources_of(reader).union_with(sources));
    }

    fn sources_of(&mut self, reader: WorkerIdx) -> &mut BitSet {
        while self.sources.len() <= usize::from(reader) {
            self.sources.push(BitSet::from_iter([self.sources.len() as u32]));
        }
        &mut self.sources[usize::from(reader)]
    }
}
