//! Which workers read from which, and how many more such pairs the job can afford.
//!
//! The grid exists to keep pairs few, and work that leaves its place in the grid adds some. Recovery
//! may always do so. Stealing, which only saves time, may do so while the budget lasts.

use crate::compact::Bits;
use crate::workers::Who;

/// At 800 workers this is a tenth of all pairs. Up to 80 workers it is no limit at all.
const PEERS_PER_WORKER: u64 = 80;
/// How much of what the grid leaves over may go to stealing. The rest is for recovery.
const SPARE_PERCENT: u64 = 20;
const SPARE_PERCENT_AFTER_LOSS: u64 = 65;

/// A set of ordered pairs: for each reader, the workers that it reads from, itself among them.
#[derive(Debug, Default)]
pub struct Pairs {
    sources: Vec<Bits>,
    count: u64,
}

impl Pairs {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn link(&mut self, reader: Who, sources: &Bits) {
        self.count += u64::from(self.row(reader).absorb(sources));
    }

    /// How many pairs [`Pairs::link`] would add.
    pub fn cost(&mut self, reader: Who, sources: &Bits) -> u32 {
        self.row(reader).lacks(sources)
    }

    fn row(&mut self, reader: Who) -> &mut Bits {
        while self.sources.len() <= usize::from(reader) {
            self.sources.push(Bits::from_iter([self.sources.len() as u32]));
        }
        &mut self.sources[usize::from(reader)]
    }
}

#[derive(Debug, Default)]
pub struct Budget {
    /// The pairs that have been used, and those that the grid is going to use.
    pub planned: Pairs,
    grid: u64,
    spare: u64,
}

impl Budget {
    /// Sets the limit, once the grid's own pairs have been planned.
    pub fn fix(&mut self, workers: usize) {
        self.grid = self.planned.count();
        self.spare = (PEERS_PER_WORKER * workers as u64).saturating_sub(self.grid).max(self.grid / 5);
    }

    /// Most of what is spare is kept for after a loss, when it buys far more time.
    pub fn affords(&self, pairs: u32, after_loss: bool) -> bool {
        let percent = if after_loss { SPARE_PERCENT_AFTER_LOSS } else { SPARE_PERCENT };
        pairs == 0 || self.planned.count() + u64::from(pairs) <= self.grid + self.spare * percent / 100
    }
}
