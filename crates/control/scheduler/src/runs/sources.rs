//! Where a task finds its input.

use std::sync::Arc;

use tidewater_types::{AttemptId, Coverage};

use super::{BatchInputs, RunTable, coverage};
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::Workers;

impl RunTable {
    /// Returns the sources and the coverage that a task reads. [`Self::runs_to_read`] must have a list for it.
    pub fn inputs_of(&mut self, graph: &TaskGraph, workers: &Workers, task: TaskId) -> Arc<BatchInputs> {
        let width = graph[task.stage].shape().width;
        if let Some(cached) = self.cached_inputs(graph, task) {
            return cached.clone();
        }
        let runs = self.runs_to_read(graph, task).expect("a task that can run has a run for each input");
        let inputs =
            Arc::new(BatchInputs::new(runs, coverage::of_task(graph, task), |worker| workers[worker].id));
        if width > 1 && !task.is_fragment() && graph.has_inputs(task) {
            self.batch_inputs.insert(
                task.stage,
                graph[task.stage].shape().batch_number(task.index),
                inputs.clone(),
            );
        }
        inputs
    }

    /// Returns the runs that a task reads, with their holders. A stale run stands for an input that is being recomputed.
    /// There is no list if an input has never had a run under this leader.
    pub fn runs_to_read(&self, graph: &TaskGraph, task: TaskId) -> Option<Vec<(WorkerIdx, AttemptId)>> {
        self.runs_of(graph, task, graph.direct_inputs(task))
    }

    /// The same for some of the task's inputs.
    pub fn runs_of(
        &self,
        graph: &TaskGraph,
        task: TaskId,
        inputs: Vec<TaskId>,
    ) -> Option<Vec<(WorkerIdx, AttemptId)>> {
        let stale = self.stale.get(&(task.stage, graph[task.stage].shape().batch_number(task.index)));
        let stale_run = |input| stale.filter(|_| graph.state(input) != TaskState::Done)?.run_of(input);
        let mut runs = Vec::new();
        for input in inputs {
            if let Some(run) = stale_run(input) {
                runs.push(run);
                continue;
            }
            // A split reduce task has no outputs until its first step is done.
            graph.fragments().outputs(input).next()?;
            for output in graph.fragments().outputs(input) {
                runs.push(self.accepted(output).or_else(|| stale_run(output))?);
            }
        }
        Some(runs)
    }

    pub fn coverage(&self, graph: &TaskGraph, task: TaskId) -> Coverage {
        self.cached_inputs(graph, task)
            .map_or_else(|| coverage::of_task(graph, task), |inputs| inputs.coverage.clone())
    }

    fn cached_inputs(&self, graph: &TaskGraph, task: TaskId) -> Option<&Arc<BatchInputs>> {
        let batch = graph[task.stage].shape().batch_number(task.index);
        self.batch_inputs.get(task.stage, batch).filter(|_| !task.is_fragment())
    }

    /// Forgets the list of a batch's sources, once all its tasks are done.
    pub fn release_sources(&mut self, stage: usize, batch: u32) {
        self.batch_inputs.remove(stage, batch);
    }
}
