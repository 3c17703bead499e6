//! Redirecting readers, so that they keep their progress while a lost input is recomputed.
//!
//! All attempts at a task produce the same rows, so a reader can take some buckets from one attempt's run and
//! the rest from another's. When a run is lost, the running attempts that read it therefore *wait* instead of
//! failing. Once their batch has all its inputs again, each of them is redirected to the new runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, RunRedirect};

use super::Execution;
use crate::SchedulerAction;
use crate::graph::{TaskId, TaskState};
use crate::workers::WorkerIdx;

#[derive(Debug, Default)]
pub struct WaitingReaders {
    /// The batches that have waiting attempts, by stage and batch number.
    batches: BTreeMap<(usize, u32), WaitingBatch>,
}

#[derive(Debug)]
struct WaitingBatch {
    since: Duration,
    /// Each lost input, and the run that the batch's attempts know it by.
    lost_inputs: BTreeMap<TaskId, AttemptId>,
}

impl Execution {
    /// Call this when a batch has lost `run`, which is the output of `input`.
    pub(super) fn suspend_batch(
        &mut self,
        stage: usize,
        batch: u32,
        input: TaskId,
        run: AttemptId,
        now: Duration,
    ) {
        if self.graph[stage].batches[batch as usize].missing == 1 {
            let tasks = self.graph[stage].tasks_of(batch).map(|index| TaskId::whole(stage, index));
            for task in tasks.flat_map(|task| self.graph.first_step(task)).collect::<Vec<_>>() {
                let queued: Vec<_> = self
                    .workers_running(task)
                    .filter(|&worker| self.attempt(task, worker).is_queued)
                    .collect();
                queued.into_iter().for_each(|worker| self.cancel(task, worker, now));
                for worker in self.workers_running(task).collect::<Vec<_>>() {
                    self.redirect(task, worker, Arc::default());
                }
                if self.workers_running(task).next().is_some() {
                    let waiting = WaitingBatch { since: now, lost_inputs: BTreeMap::new() };
                    self.waiting.batches.entry((stage, batch)).or_insert(waiting);
                } else if self.graph.state(task).is_runnable() {
                    self.graph.set_state(task, TaskState::Blocked);
                }
            }
        }
        if let Some(waiting) = self.waiting.batches.get_mut(&(stage, batch)) {
            waiting.lost_inputs.entry(input).or_insert(run);
        }
    }

    /// Call this when a batch has all its inputs again.
    pub(super) fn resume_batch(&mut self, stage: usize, batch: u32, now: Duration) {
        let Some(waiting) = self.waiting.batches.remove(&(stage, batch)) else { return };
        let lost = waiting.lost_inputs.into_iter();
        let outputs =
            lost.flat_map(|(input, old)| self.graph.outputs(input).map(move |output| (output, old)));
        let moves = outputs.filter_map(|(output, old)| {
            let (holder, new) = self.graph.accepted(output)?;
            Some(RunRedirect { old, new, holder: self.workers[holder].id })
        });
        let moves: Arc<[RunRedirect]> = moves.collect();
        for (task, worker) in self.attempts_of_batch(stage, batch).collect::<Vec<_>>() {
            let attempt = self.attempts.get_mut(&(task, worker)).expect("it was just listed");
            // The wait must not make it look like a straggler, or count in the stage's mean time.
            attempt.started = now.min(attempt.started + now.saturating_sub(waiting.since));
            self.redirect(task, worker, moves.clone());
        }
    }

    fn redirect(&mut self, task: TaskId, worker: WorkerIdx, moves: Arc<[RunRedirect]>) {
        let attempt = self.attempt(task, worker).id;
        self.actions.push_back(SchedulerAction::Redirect(self.workers[worker].id, attempt, moves));
    }

    fn attempts_of_batch(&self, stage: usize, batch: u32) -> impl Iterator<Item = (TaskId, WorkerIdx)> + '_ {
        let tasks = self.graph[stage].tasks_of(batch);
        let first = (TaskId::whole(stage, tasks.start), 0);
        let end = (TaskId::whole(stage, tasks.end), 0);
        self.attempts
            .range(first..end)
            .map(|(&key, _)| key)
            .filter(|&(task, _)| !self.graph.is_second_step(task))
    }

    pub(super) fn waiting_attempts(&self) -> impl Iterator<Item = (TaskId, WorkerIdx)> + '_ {
        self.waiting.batches.keys().flat_map(|&(stage, batch)| self.attempts_of_batch(stage, batch))
    }

    pub fn has_waiting_attempt(&self, worker: WorkerIdx) -> bool {
        self.workers[worker].attempts.iter().any(|&(_, task)| !self.graph.has_inputs(task))
    }
}
