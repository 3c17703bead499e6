//! Recording what has been seen of tasks and workers. None of this changes the state of either.

use std::time::Duration;

use tidewater_types::{AttemptId, ByteCount, TaskStats, WorkerId};

use super::{Execution, State};
use crate::capacity::Weakness;
use crate::containers::BitSet;
use crate::graph::StageMetrics;
use crate::ids::{TaskId, WorkerIdx};
use crate::reduce_side;

impl Execution {
    pub fn stage_metrics(&mut self, stage: usize) -> &mut StageMetrics {
        &mut self.state.graph[stage].metrics
    }

    /// See [`crate::graph::TaskGraph::count_acceptance`].
    pub fn count_acceptance(&mut self, task: TaskId, run_bytes: u64) -> bool {
        self.state.graph.count_acceptance(task, run_bytes)
    }

    pub fn record_traffic(&mut self, stage: usize, worker: WorkerIdx, stats: &TaskStats) {
        self.stage_metrics(stage).record_traffic(stats);
        self.state.workers[worker].record_traffic(stats);
    }

    pub fn record_stall(&mut self, worker: WorkerIdx, attempt: AttemptId, now: Duration) {
        self.state.attempts.record_stall(worker, attempt, now);
    }

    pub fn record_pace(&mut self, task: TaskId, worker: WorkerIdx, run_bytes: u64, time: Duration) {
        let State { graph, speeds, .. } = &mut self.state;
        speeds.record_run(graph, task, worker, run_bytes, time);
        if let Some(usual) = reduce_side::usual_time_at_owner(graph, task) {
            speeds.record_recent(worker, usual, time);
        }
    }

    pub fn record_pace_as_owner(&mut self, worker: WorkerIdx, pace: f64) {
        self.state.speeds.record_pace_as_owner(worker, pace);
    }

    pub fn set_spared(&mut self, spared: BitSet) {
        self.state.spared = spared;
    }

    pub fn record_overtaken(&mut self, task: TaskId, worker: WorkerIdx, time: Duration) {
        self.state.speeds.record_overtaken(&self.state.graph, task, worker, time);
    }

    pub fn set_weak_workers(&mut self, weak: impl Iterator<Item = (WorkerId, Weakness)>) {
        let known = weak.filter_map(|(id, it)| Some((self.workers.find(id)?, it))).collect();
        self.state.speeds.set_known(known);
    }

    pub fn record_request(&mut self, worker: WorkerIdx, is_queued: bool, got_task: bool, now: Duration) {
        self.state.workers.record_request(worker, is_queued, got_task, now);
    }

    /// Records what a worker got for an extra slot.
    pub fn record_extra_request(&mut self, worker: WorkerIdx, task: Option<TaskId>, open_stages: usize) {
        match task {
            Some(task) => self.state.attempts.mark_extra(task, worker),
            None if self.graph.has_ready_tasks(open_stages) => {
                self.state.workers[worker].extra_refused_at = Some(self.worker_changes)
            }
            None => {}
        }
    }

    pub fn give_up_extra_slots(&mut self, worker: WorkerIdx) {
        self.state.workers[worker].extra_slots = Default::default();
    }

    pub fn back_off(&mut self, worker: WorkerIdx, now: Duration) {
        self.state.workers[worker].back_off(now);
    }

    pub fn reset_backoff(&mut self, worker: WorkerIdx) {
        self.state.workers[worker].reset_backoff();
    }

    pub fn set_free_disk(&mut self, worker: WorkerIdx, bytes: ByteCount) {
        self.state.workers[worker].disk.set_free(bytes);
    }

    pub fn set_disk_workers(&mut self, worker: WorkerIdx, all: &[WorkerId]) {
        self.state.workers[worker].disk.set_workers(all);
    }

    pub fn record_written(&mut self, worker: WorkerIdx, run_bytes: ByteCount) {
        self.state.workers[worker].disk.record_run(run_bytes);
    }

    pub fn record_full_disk(&mut self, worker: WorkerIdx, now: Duration) {
        self.state.workers[worker].filled_disk_at = Some(now);
    }

    pub fn record_repeated_losses(&mut self, worker: WorkerIdx) {
        self.state.workers[worker].mark_lost_repeatedly();
    }

    pub fn inherit_losses(&mut self, ages: Vec<Duration>, now: Duration) {
        self.state.losses.inherit(ages, now);
    }

    pub fn record_disruption(&mut self) {
        self.state.workers.record_disruption();
    }
}
