//! What is true of a [`RunTable`] between any two events.

use super::RunTable;
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::{WorkerState, Workers};

/// A check reads the record of every task and worker. A job with more than this is not checked at every change, but at regular ones.
const RECORDS_READ_PER_CHANGE: usize = 256;

/// Decides when to check, so that a simulation's time does not grow with the square of its jobs' sizes.
#[derive(Debug, Default)]
pub struct InvariantChecks {
    latest: StateVersion,
    unchecked_changes: usize,
}

impl InvariantChecks {
    pub fn is_due(
        &mut self,
        runs: &RunTable,
        graph: &TaskGraph,
        workers: &Workers,
        worker_changes: u64,
    ) -> bool {
        let version = runs.version(graph, worker_changes);
        if version == self.latest {
            return false;
        }
        self.latest = version;
        self.unchecked_changes += 1;
        let records =
            workers.all().len() + graph.stages().iter().map(|stage| stage.tasks().len()).sum::<usize>();
        let is_due = self.unchecked_changes * RECORDS_READ_PER_CHANGE >= records;
        if is_due {
            self.unchecked_changes = 0;
        }
        is_due
    }
}

/// The counters that move with everything that the invariants read. Most events, such as heartbeats, move none.
#[derive(Debug, Default, PartialEq, Eq)]
struct StateVersion {
    run_changes: u64,
    spares: usize,
    worker_changes: u64,
    done_tasks: u32,
    batches: usize,
}

impl RunTable {
    fn version(&self, graph: &TaskGraph, worker_changes: u64) -> StateVersion {
        StateVersion {
            run_changes: self.changes,
            spares: self.spares.len(),
            worker_changes,
            done_tasks: graph.stages().iter().map(|stage| stage.done()).sum(),
            batches: graph.stages().iter().map(|stage| stage.batches().len()).sum(),
        }
    }

    /// Panics unless the table agrees with itself, the tasks and the workers. It reads every record.
    pub fn assert_invariants(&self, graph: &TaskGraph, workers: &Workers) {
        self.assert_locations(workers);
        for stage in 0..graph.stage_count() {
            for whole in graph[stage].tasks().map(|index| TaskId::whole(stage, index)) {
                self.assert_output(graph, whole);
            }
            assert_batches(graph, stage);
        }
        for fragment in graph.fragments().split_tasks().flat_map(|task| graph.fragments().of(task)) {
            self.assert_output(graph, fragment);
        }
    }

    fn assert_output(&self, graph: &TaskGraph, task: TaskId) {
        let has_output = graph.state(task) == TaskState::Done && !graph.fragments().is_split(task);
        assert_eq!(self.accepted(task).is_some(), has_output, "{task:?} has output exactly while it is done");
    }

    fn assert_locations(&self, workers: &Workers) {
        let mut counts = vec![0; workers.all().len()];
        self.accepted_runs().for_each(|(_, holder, _)| counts[usize::from(holder)] += 1);
        for (worker, count) in workers.all().zip(counts) {
            assert_eq!(self.count_on(worker), count, "the runs of worker {worker} are counted");
            assert!(count == 0 || workers[worker].state().serves_runs(), "holder {worker} can be read");
        }
        assert_eq!(self.spares.holders().count(), self.spares.len(), "the spare holders are counted");
        let is_away = |&it: &WorkerIdx| !workers[it].state().serves_runs();
        assert!(self.suspended.keys().all(is_away), "only a worker that cannot be read has suspended runs");
    }

    pub fn assert_no_spare_is_dead(&self, workers: &Workers) {
        let mut holders = self.spares.holders().chain(self.suspended.keys().copied());
        assert!(holders.all(|it| workers[it].state() != WorkerState::Dead), "no spare holder is dead");
    }
}

/// No run is read by two batches, and each batch knows what it covers and how much of that is lost.
fn assert_batches(graph: &TaskGraph, stage: usize) {
    for (batch, number) in graph[stage].batches().iter().zip(0..) {
        let (mut pieces, mut missing) = (0, 0);
        for input in batch.inputs.iter().map(|&input| graph.input_task(stage, input)) {
            assert_eq!(graph[input.stage].reader_of(input.index), Some(number), "{input:?} is in one batch");
            pieces += graph[input.stage].pieces_of(input.index);
            missing += u32::from(graph.state(input) != TaskState::Done);
        }
        assert_eq!(
            (batch.pieces, batch.missing),
            (pieces, missing),
            "batch {number} of stage {stage} adds up"
        );
    }
}
