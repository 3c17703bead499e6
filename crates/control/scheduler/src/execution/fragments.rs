//! Lineage inside a split task: which of its fragments can run, and when the task is done.
//!
//! Its first step is ready, waits and is redirected just as the whole task would be. Its second step is short,
//! and simply starts again if it loses an input.

use std::time::Duration;

use super::Execution;
use crate::graph::{SplitPlan, TaskId, TaskState};
use crate::workers::WorkerIdx;

impl Execution {
    /// Replaces a task that is needed and not done by its fragments.
    pub fn split(&mut self, task: TaskId, plan: SplitPlan, now: Duration) {
        self.cancel_all(task, now);
        self.graph.split(task, plan);
        self.update_fragments(task, now);
    }

    /// Call this when a fragment is done. It may complete a step, or the task.
    pub(super) fn publish_fragment(&mut self, fragment: TaskId, now: Duration) {
        let task = fragment.parent();
        if self.graph.is_repartition(fragment) {
            if self.graph.is_first_step_done(task) {
                self.update_fragments(task, now);
            }
        } else if let Some(run_bytes) = self.graph.completed_bytes(task) {
            // The last fragment's holder decides which row of a grid reads them all.
            self.graph[task.stage].records[task.index as usize].holder = self.graph.record(fragment).holder;
            self.set_done(task);
            self.update_fragments(task, now);
            self.publish_run(task, run_bytes, now);
        }
    }

    /// Brings the states of a task's fragments into line with its own state and with their inputs.
    pub(super) fn update_fragments(&mut self, task: TaskId, now: Duration) {
        let is_needed = self.graph.state(task) == TaskState::Split;
        for fragment in self.graph.fragments(task) {
            let has_inputs = self.graph.has_inputs(fragment);
            let state = match self.graph.state(fragment) {
                TaskState::Done => continue,
                _ if !is_needed => TaskState::Unneeded,
                TaskState::Running if has_inputs || !self.graph.is_second_step(fragment) => continue,
                _ if !has_inputs => TaskState::Blocked,
                TaskState::Held => continue,
                _ => TaskState::Ready,
            };
            self.cancel_all(fragment, now);
            self.graph.set_state(fragment, state);
        }
        self.wake_for_fragments(now);
    }

    /// Wakes the idle workers, any of which may run a fragment. Those that have received the fewest bytes go
    /// first.
    pub fn wake_for_fragments(&mut self, now: Duration) {
        if !self.graph.ready_fragments().is_empty() {
            let mut idle: Vec<WorkerIdx> =
                self.workers.usable().filter(|&it| self.workers[it].idle).collect();
            idle.sort_by_key(|&worker| self.workers[worker].received);
            idle.into_iter().for_each(|worker| self.wake(worker, now));
        }
    }
}
