//! Preemption. A ready task that finds no free slot takes the slot of the youngest attempt with a lower
//! priority.
//!
//! An attempt that is only waiting for lost input has a lower priority than any ready task. An attempt that
//! is working yields only to a job that has no working attempt, and only if its own job has another. Every
//! job therefore always has an attempt that is allowed to finish.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::Execution;
use crate::graph::TaskId;
use crate::workers::WorkerIdx;

impl Execution {
    /// Preempts attempts that wait for lost input, in favour of this job's own ready tasks.
    pub fn preempt_waiting_readers(&mut self, now: Duration) {
        let mut waiting: Vec<_> = self.waiting_attempts().collect();
        if waiting.is_empty() {
            return;
        }
        waiting.sort_by_key(|&(task, worker)| Reverse(self.attempt(task, worker).sequence));
        for (workers, ready_tasks) in self.demand(now) {
            let free_slots: usize = workers.iter().map(|&worker| self.free_slots(worker, now)).sum();
            let candidates = waiting.extract_if(.., |(_, worker)| workers.binary_search(worker).is_ok());
            for (task, worker) in candidates.take(ready_tasks.saturating_sub(free_slots)) {
                self.preempt(task, worker, now);
            }
        }
    }

    /// Preempts an attempt on one of `workers` in favour of another job that has no working attempt. Returns
    /// whether it found one.
    pub fn yield_slot(&mut self, workers: &[WorkerId], now: Duration) -> bool {
        let has_spare_attempt = self.working_attempts().nth(1).is_some();
        let workers = workers.iter().filter_map(|&worker| self.workers.find(worker));
        let victim = workers
            .flat_map(|worker| self.workers[worker].attempts.iter().map(move |&(_, task)| (task, worker)))
            .filter(|&(task, worker)| !self.attempt(task, worker).is_queued)
            .filter(|&(task, _)| has_spare_attempt || !self.graph.has_inputs(task))
            .max_by_key(|&(task, worker)| (!self.graph.has_inputs(task), self.attempt(task, worker).started));
        victim.inspect(|&(task, worker)| self.preempt(task, worker, now)).is_some()
    }

    /// The tasks of the attempts that have a slot and all their input.
    pub fn working_attempts(&self) -> impl Iterator<Item = TaskId> + '_ {
        let running = self.attempts().filter(|(.., attempt)| !attempt.is_queued);
        running.map(|(task, ..)| task).filter(|&task| self.graph.has_inputs(task))
    }

    /// Returns sorted lists of workers, each with the number of ready tasks that those workers could run.
    fn demand(&self, now: Duration) -> Vec<(Vec<WorkerIdx>, usize)> {
        let timeout = self.absence_timeout();
        let groups =
            self.graph.stages().iter().flat_map(|stage| &stage.groups).filter(|group| group.ready > 0);
        let queued = groups.map(|group| {
            let needs_help = group.workers().all(|worker| self.workers[worker].is_absent(now, timeout));
            let mut workers: Vec<_> =
                if needs_help { self.workers.all().collect() } else { group.workers().collect() };
            workers.sort_unstable();
            (workers, group.ready as usize)
        });
        let pinned = self.workers.all().map(|worker| (worker, self.workers[worker].pinned.len()));
        let fragments = Some(self.graph.ready_fragments().len()).filter(|&count| count > 0);
        queued
            .chain(fragments.map(|count| (self.workers.all().collect(), count)))
            .chain(pinned.filter(|&(_, tasks)| tasks > 0).map(|(worker, tasks)| (vec![worker], tasks)))
            .collect()
    }

    fn free_slots(&self, worker: WorkerIdx, now: Duration) -> usize {
        let worker = &self.workers[worker];
        let is_absent = worker.is_absent(now, self.absence_timeout());
        if is_absent { 0 } else { (worker.slots as usize).saturating_sub(worker.attempts.len()) }
    }

    /// Cancels and requeues an attempt. The worker's queued attempts are cancelled too, or one of them would
    /// take the slot.
    fn preempt(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        let others = self.workers[worker].attempts.iter().map(|&(_, other)| other);
        let queued: Vec<_> = others.filter(|&other| self.attempt(other, worker).is_queued).collect();
        for task in queued.into_iter().chain([task]) {
            self.cancel(task, worker, now);
            self.requeue_if_stopped(task, now);
        }
    }
}
