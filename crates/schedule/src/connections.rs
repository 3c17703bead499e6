//! Which workers read from which, and how many more such connections the job can afford.
//!
//! The grid exists to keep connections few, and a task that runs outside its locality group adds some.
//! Recovery may always do so. Work stealing only saves time, so it may do so only while the budget lasts.

use crate::compact::BitSet;
use crate::graph::{TaskGraph, TaskId};
use crate::workers::{WorkerIdx, Workers};

/// At 800 workers this is a tenth of all pairs. Up to 80 workers it is no limit at all.
const MAX_PEERS_PER_WORKER: u64 = 80;
/// How much of what the grid leaves over may go to work stealing. The rest is for recovery.
const SPARE_PERCENT: u64 = 20;
const SPARE_PERCENT_AFTER_LOSS: u64 = 65;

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
        self.count += u64::from(self.sources_of(reader).absorb(sources));
    }

    /// How many connections [`Self::add`] would add.
    pub fn cost(&mut self, reader: WorkerIdx, sources: &BitSet) -> u32 {
        self.sources_of(reader).lacks(sources)
    }

    fn sources_of(&mut self, reader: WorkerIdx) -> &mut BitSet {
        while self.sources.len() <= usize::from(reader) {
            self.sources.push(BitSet::from_iter([self.sources.len() as u32]));
        }
        &mut self.sources[usize::from(reader)]
    }
}

#[derive(Debug, Default)]
pub struct ConnectionBudget {
    /// The connections that have been used, and those that the grid is going to use.
    pub planned: ConnectionSet,
    grid: u64,
    spare: u64,
}

impl ConnectionBudget {
    /// Plans the connections that are needed if every task stays in its group, and sets the limit from them.
    pub fn for_grid(graph: &TaskGraph, workers: usize) -> Self {
        let mut planned = ConnectionSet::default();
        (1..graph.stage_count()).for_each(|stage| plan_stage(&mut planned, graph, stage, workers));
        let grid = planned.count();
        let spare = (MAX_PEERS_PER_WORKER * workers as u64).saturating_sub(grid).max(grid / 5);
        Self { planned, grid, spare }
    }

    /// Most of the spare connections are kept for after a loss, when they save far more time.
    pub fn affords(&self, connections: u32, workers: &Workers) -> bool {
        let percent = if workers.has_had_a_loss() { SPARE_PERCENT_AFTER_LOSS } else { SPARE_PERCENT };
        connections == 0
            || self.planned.count() + u64::from(connections) <= self.grid + self.spare * percent / 100
    }

    /// Records the connections of an attempt. If it is a merge that does not run on the owner of its slice,
    /// that includes those which the next stage will need to read its run.
    pub fn charge(&mut self, graph: &TaskGraph, task: TaskId, reader: WorkerIdx, holders: &BitSet) {
        self.planned.add(reader, holders);
        let stage = &graph[task.stage];
        let group = &stage.groups[stage.group_of(task.index)];
        let slice = (task.index % stage.width) as usize;
        let owner =
            group.owners.get(slice).map(|&member| group.members.get(member as usize).map(|it| it.worker));
        if owner.is_some_and(|owner| owner != Some(reader)) {
            let itself = BitSet::from_iter([reader.into()]);
            for next in graph[task.stage + 1].groups[group.next_groups[slice] as usize].workers() {
                self.planned.add(next, &itself);
            }
        }
    }
}

fn plan_stage(planned: &mut ConnectionSet, graph: &TaskGraph, stage: usize, workers: usize) {
    let producers = &graph[stage - 1];
    let readers = &graph[stage];
    let mut sources = vec![BitSet::default(); readers.groups.len()];
    if producers.is_merge() {
        for group in &producers.groups {
            for (&owner, &next) in group.owners.iter().zip(&group.next_groups) {
                if let Some(owner) = group.members.get(owner as usize) {
                    sources[next as usize].insert(owner.worker.into());
                }
            }
        }
    } else {
        sources = readers.groups.iter().map(|group| group.workers().map(u32::from).collect()).collect();
    }
    // With few ranges most workers never reduce, and it is not yet known which will.
    let all_reduce = !readers.is_merge() && 2 * readers.ranges as usize >= workers;
    for (group, sources) in readers.groups.iter().zip(&sources) {
        let owners = group.owners.iter().filter_map(|&owner| group.members.get(owner as usize));
        for member in owners.chain(group.members.iter().filter(|_| all_reduce)) {
            planned.add(member.worker, sources);
        }
    }
}
