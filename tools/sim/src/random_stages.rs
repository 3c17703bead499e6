//! Random graphs of stages. The scheduler's own tests include this file too.

use rand::Rng;
use tidewater_types::{StagePlan, StageSink, StageSource};

const MAX_DEPTH: u32 = 3;

/// Returns a valid graph. The caller adds the inputs and the exchanges that its sources name.
pub fn random_stages(random: &mut impl Rng) -> Vec<StagePlan> {
    let depth = random.random_range(0..=MAX_DEPTH);
    let mut graph = Graph { random, stages: Vec::new(), inputs: 0, exchanges: 0, materialized: Vec::new() };
    graph.add(depth);
    graph.stages
}

struct Graph<'a, R> {
    random: &'a mut R,
    stages: Vec<StagePlan>,
    inputs: usize,
    exchanges: usize,
    materialized: Vec<usize>,
}

impl<R: Rng> Graph<'_, R> {
    /// Adds a stage that writes files, after all that it reads, and returns its position.
    fn add(&mut self, depth: u32) -> usize {
        let count =
            if depth > 0 && self.random.random_bool(0.4) { self.random.random_range(1..=2) } else { 0 };
        let mut broadcasts: Vec<_> = (0..count).map(|_| self.materialize(depth - 1)).collect();
        broadcasts.sort_unstable();
        broadcasts.dedup();
        let source = self.source(depth);
        self.stages.push(StagePlan { source, broadcasts, sink: StageSink::Files });
        self.stages.len() - 1
    }

    fn source(&mut self, depth: u32) -> StageSource {
        match (depth, self.random.random_bool(0.2)) {
            (0, true) => StageSource::Generated { tasks: self.random.random_range(1..=4) },
            (0, false) => {
                let first = self.inputs;
                self.inputs += self.random.random_range(1..=2);
                StageSource::Inputs(first..self.inputs)
            }
            (_, true) => StageSource::Materialized(self.materialize(depth - 1)),
            (_, false) => {
                let count = self.random.random_range(1..=3);
                let add = |_| {
                    let depth = self.random.random_range(0..depth);
                    self.add(depth)
                };
                for producer in Vec::from_iter((0..count).map(add)) {
                    self.stages[producer].sink = StageSink::Exchange(self.exchanges);
                }
                self.exchanges += 1;
                StageSource::Exchange(self.exchanges - 1)
            }
        }
    }

    /// Returns a materialized stage. It is often one that another stage reads too.
    fn materialize(&mut self, depth: u32) -> usize {
        if !self.materialized.is_empty() && self.random.random_bool(0.5) {
            return self.materialized[self.random.random_range(0..self.materialized.len())];
        }
        let stage = self.add(depth);
        self.materialized.push(stage);
        stage
    }
}
