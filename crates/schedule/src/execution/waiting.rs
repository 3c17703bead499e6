//! Readers that keep their progress while a lost input is recomputed.
//!
//! Any attempt at a task can stand in for any other, even for a reader that has already used part of the
//! other. So when a run is lost, the running attempts that read it are left to *wait*. Once their batch has
//! all its inputs again, each is redirected to the new runs.
//!
//! Waiting attempts fill slots that the recomputation needs. As many as that takes are preempted, youngest
//! first. If the recomputation still gets no slot, perhaps because another job's readers have it, all of
//! them are. While the job has other tasks to run, an attempt also waits no longer than it would take to
//! redo its work, so waiting never costs more than twice what the better choice would have.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_model::{AttemptId, RunMove, WorkerId};

use super::Execution;
use crate::SchedulerAction;
use crate::graph::{TaskId, TaskState};
use crate::workers::WorkerIdx;

/// How long attempts may wait while no other attempt of the job is running in an earlier stage.
const RECOVERY_START_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct WaitingReaders {
    /// By stage and batch.
    batches: BTreeMap<(usize, u32), WaitingBatch>,
    stalled_since: Option<Duration>,
}

#[derive(Debug)]
struct WaitingBatch {
    since: Duration,
    /// Each lost input, and the run that the batch's attempts know it by.
    lost_inputs: BTreeMap<u32, AttemptId>,
}

impl Execution {
    /// Call this when a batch has lost `run`, which is the output of task `input` of the previous stage.
    pub(super) fn suspend_batch(
        &mut self,
        stage: usize,
        batch: u32,
        input: u32,
        run: AttemptId,
        now: Duration,
    ) {
        if self.graph[stage].batches[batch as usize].missing == 1 {
            for index in self.graph[stage].tasks_of(batch) {
                let task = TaskId { stage, index };
                let queued: Vec<_> =
                    self.runners(task).filter(|&worker| self.attempt(task, worker).is_queued).collect();
                queued.into_iter().for_each(|worker| self.cancel(task, worker, now));
                for worker in self.runners(task).collect::<Vec<_>>() {
                    self.redirect(task, worker, Arc::default());
                }
                if self.runners(task).next().is_some() {
                    let waiting = WaitingBatch { since: now, lost_inputs: BTreeMap::new() };
                    self.waiting.batches.entry((stage, batch)).or_insert(waiting);
                } else if self.graph.state(task).has_its_inputs() {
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
        let moves = waiting.lost_inputs.into_iter().filter_map(|(index, old)| {
            let (holder, new) = self.graph.accepted(TaskId { stage: stage - 1, index })?;
            Some(RunMove { old, new, holder: self.workers[holder].id })
        });
        let moves: Arc<[RunMove]> = moves.collect();
        for (task, worker) in self.attempts_of_batch(stage, batch).collect::<Vec<_>>() {
            let attempt = self.attempts.get_mut(&(task, worker)).expect("it was just listed");
            // The wait must not make it look like a straggler, or count in the stage's mean time.
            attempt.started = now.min(attempt.started + now.saturating_sub(waiting.since));
            self.redirect(task, worker, moves.clone());
        }
    }

    fn redirect(&mut self, task: TaskId, worker: WorkerIdx, moves: Arc<[RunMove]>) {
        let attempt = self.attempt(task, worker).id;
        self.actions.push_back(SchedulerAction::Redirect(self.workers[worker].id, attempt, moves));
    }

    fn attempts_of_batch(&self, stage: usize, batch: u32) -> impl Iterator<Item = (TaskId, WorkerIdx)> + '_ {
        let tasks = self.graph[stage].tasks_of(batch);
        let first = (TaskId { stage, index: tasks.start }, 0);
        let end = (TaskId { stage, index: tasks.end }, 0);
        self.attempts.range(first..end).map(|(&key, _)| key)
    }

    /// Frees slots for the tasks that waiting attempts need.
    pub fn make_room_for_recovery(&mut self, now: Duration) {
        self.preempt_long_waits(now);
        let batches = self.waiting.batches.keys();
        let mut waiting: Vec<_> =
            batches.flat_map(|&(stage, batch)| self.attempts_of_batch(stage, batch)).collect();
        let Some(last_stage) = waiting.iter().map(|(task, _)| task.stage).max() else {
            self.waiting.stalled_since = None;
            return;
        };
        waiting.sort_by_key(|&(task, worker)| Reverse(self.attempt(task, worker).sequence));
        for stage in 0..last_stage {
            for group in 0..self.graph[stage].groups.len() {
                let is_member =
                    |&mut (_, worker): &mut (TaskId, WorkerIdx)| self.workers[worker].is_in(stage, group);
                let count = self.slots_lacking(stage, group);
                let preempted: Vec<_> = waiting.extract_if(.., is_member).take(count).collect();
                preempted.into_iter().for_each(|(task, worker)| self.preempt(task, worker, now));
            }
        }
        let is_recovering =
            |(task, ..): (TaskId, _, _)| task.stage < last_stage && self.graph.has_inputs(task);
        if self.attempts().any(is_recovering) {
            self.waiting.stalled_since = None;
        } else if now >= *self.waiting.stalled_since.get_or_insert(now) + RECOVERY_START_TIMEOUT {
            waiting.into_iter().for_each(|(task, worker)| self.preempt(task, worker, now));
        }
    }

    fn preempt_long_waits(&mut self, now: Duration) {
        let mut groups = self.graph.stages().iter().flat_map(|stage| &stage.groups);
        if self.waiting.batches.is_empty() || !groups.any(|group| group.ready > 0) {
            return;
        }
        let mut overdue = Vec::new();
        for (&(stage, batch), waiting) in &self.waiting.batches {
            let whole_task = self.graph[stage].metrics.mean_task_time().unwrap_or(Duration::MAX);
            overdue.extend(self.attempts_of_batch(stage, batch).filter(|&(task, worker)| {
                let invested = waiting.since.saturating_sub(self.attempt(task, worker).started);
                now > waiting.since + invested.min(whole_task)
            }));
        }
        overdue.into_iter().for_each(|(task, worker)| self.preempt(task, worker, now));
    }

    pub fn has_waiting_attempt(&self, worker: WorkerIdx) -> bool {
        self.workers[worker].attempts.iter().any(|&(_, task)| !self.graph.has_inputs(task))
    }

    /// How many of a group's tasks to recompute have no free slot among its members.
    fn slots_lacking(&self, stage: usize, group: usize) -> usize {
        let group = &self.graph[stage].groups[group];
        let tasks = group.recovery.len().min(group.ready) as usize;
        if tasks == 0 {
            return 0;
        }
        let members = group.workers().map(|worker| &self.workers[worker]).filter(|worker| worker.is_usable());
        tasks.saturating_sub(
            members.map(|worker| (worker.slots as usize).saturating_sub(worker.attempts.len())).sum(),
        )
    }

    /// Cancels an attempt through no fault of its own.
    fn preempt(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        self.cancel(task, worker, now);
        self.requeue_if_stopped(task, now);
    }

    /// Frees a slot on whichever of `workers` would lose the least work.
    pub fn preempt_youngest(&mut self, workers: &[WorkerId], now: Duration) {
        let workers = workers.iter().filter_map(|&worker| self.workers.find(worker));
        let attempts = workers
            .flat_map(|worker| self.workers[worker].attempts.iter().map(move |&(_, task)| (task, worker)));
        let running = attempts.filter(|&(task, worker)| !self.attempt(task, worker).is_queued);
        let Some((task, worker)) = running.max_by_key(|&(task, worker)| self.attempt(task, worker).started)
        else {
            return;
        };
        // Or one of these would take the slot.
        for (_, queued) in self.workers[worker].attempts.clone() {
            if self.attempt(queued, worker).is_queued {
                self.preempt(queued, worker, now);
            }
        }
        self.preempt(task, worker, now);
    }
}
