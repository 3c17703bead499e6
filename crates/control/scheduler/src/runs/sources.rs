//! Where a task finds its input.
//!
//! Listing a batch's runs takes time for each, so the list is cached, and stays so while lost runs are recomputed. A task that starts
//! meanwhile is then in the same position as one that was running at the loss, and gets the same redirects.

use std::sync::Arc;

use tidewater_types::{AttemptId, Coverage};

use super::batch_inputs::InputsKey;
use super::{BatchInputs, RunTable, coverage};
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::Workers;

impl RunTable {
    /// Returns the sources and the coverage that a task reads. There are none if an input has never had a run under this leader.
    pub fn inputs_of(
        &mut self,
        graph: &TaskGraph,
        workers: &Workers,
        task: TaskId,
    ) -> Option<Arc<BatchInputs>> {
        let key = cache_key(graph, task);
        if let Some(cached) = key.and_then(|key| self.batch_inputs.get(key)) {
            return Some(cached.clone());
        }
        let runs = self.runs_to_read(graph, task)?;
        let inputs =
            Arc::new(BatchInputs::new(runs, coverage::of_task(graph, task), |worker| workers[worker].id));
        // A merge leaves out what it is told is lost, so it must not be given a run that has been replaced.
        if let Some(key) = key.filter(|_| !graph[task.stage].is_merge() || graph.has_inputs(task)) {
            self.batch_inputs.insert(key, inputs.clone());
        }
        Some(inputs)
    }

    /// Returns the runs that a task reads, with their holders. A stale run stands for an input that is being recomputed.
    fn runs_to_read(&self, graph: &TaskGraph, task: TaskId) -> Option<Vec<(WorkerIdx, AttemptId)>> {
        let stale = self.stale.get(&(task.stage, graph[task.stage].shape().batch_number(task.index)));
        let stale_run = |input| stale.filter(|_| graph.state(input) != TaskState::Done)?.run_of(input);
        let mut runs = Vec::new();
        for input in graph.direct_inputs(task) {
            if let Some(run) = self.accepted(input).or_else(|| stale_run(input)) {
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
        let cached = cache_key(graph, task).and_then(|key| self.batch_inputs.get(key));
        cached.map_or_else(|| coverage::of_task(graph, task), |inputs| inputs.coverage.clone())
    }

    /// Forgets the lists of a batch's sources, once all its tasks are done.
    pub fn release_sources(&mut self, stage: usize, batch: u32) {
        self.batch_inputs.remove(stage, batch);
    }
}

/// Returns a key if other tasks are likely to read the same runs.
fn cache_key(graph: &TaskGraph, task: TaskId) -> Option<InputsKey> {
    let stage = &graph[task.stage];
    let is_own = task.is_fragment() && (stage.is_merge() || graph.fragments().is_second_step(task));
    let span = || task.is_fragment().then(|| graph.fragments().input_span(task));
    (stage.shape().width > 1 && !is_own).then(|| (task.stage, stage.shape().batch_number(task.index), span()))
}
