//! Emptying a worker that has given notice. Its runs are moved or recomputed, whichever is faster.
//!
//! Moving takes no slot, so it is tried first, and that measures its rate. If the rest would then take long, other workers
//! recompute map runs from one end of the list while the moves go on from the other. The worker serves its runs meanwhile.

use std::time::Duration;

use crate::execution::Execution;
use crate::graph::TaskGraph;
use crate::ids::{TaskId, WorkerIdx};

/// Nothing is recomputed to save less time than this.
const MIN_MOVING_TIME_S: f64 = 1.0;

#[derive(Debug)]
pub struct Departure {
    since: Duration,
    moved_bytes: f64,
    /// The slot time of the tasks that have been given to others to recompute.
    recomputing_s: f64,
}

pub fn run_bytes(graph: &TaskGraph, task: TaskId) -> f64 {
    graph[task.stage].metrics.mean_run_bytes().max(1) as f64
}

/// Call this for a worker that has more runs than are worth moving. The runs that it is still making would be recomputed too.
pub fn restart_maps_elsewhere(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    let graph = &execution.graph;
    let makes_run = |&task: &TaskId| graph[task.stage].is_map() && !graph.writes_files(task);
    for task in Vec::from_iter(execution.attempts.tasks_on(worker).filter(makes_run)) {
        execution.cancel(task, worker, now);
        execution.requeue_if_stopped(task, now);
    }
}

impl Departure {
    pub fn new(now: Duration) -> Self {
        Self { since: now, moved_bytes: 0.0, recomputing_s: 0.0 }
    }

    pub fn record_move(&mut self, graph: &TaskGraph, task: TaskId) {
        self.moved_bytes += run_bytes(graph, task);
    }

    /// Takes from `unmoved` the tasks that `slots` slots would recompute before the moves reached them.
    pub fn take_faster_to_recompute(
        &mut self,
        graph: &TaskGraph,
        unmoved: &mut Vec<TaskId>,
        bytes_in_flight: f64,
        slots: f64,
        now: Duration,
    ) -> Vec<TaskId> {
        let seconds_per_byte =
            now.saturating_sub(self.since).as_secs_f64() / (self.moved_bytes + bytes_in_flight).max(1.0);
        let mut bytes_left: f64 = unmoved.iter().map(|&task| run_bytes(graph, task)).sum();
        let is_faster = |&mut task: &mut TaskId| {
            let stage = &graph[task.stage];
            let Some(task_time) = stage.metrics.mean_task_time().filter(|_| stage.is_map()) else {
                return false;
            };
            let task_s = task_time.as_secs_f64();
            let recomputing_s = ((self.recomputing_s + task_s) / slots).max(task_s);
            let is_faster = bytes_left * seconds_per_byte > recomputing_s.max(MIN_MOVING_TIME_S);
            if is_faster {
                self.recomputing_s += task_s;
                bytes_left -= run_bytes(graph, task);
            }
            is_faster
        };
        unmoved.extract_if(.., is_faster).collect()
    }
}
