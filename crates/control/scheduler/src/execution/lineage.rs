//! Lineage: grouping accepted runs into the next stage's batches, and recomputing lost runs.
//!
//! A task is needed while the batch that reads its run has a task that is needed and not done. A lost run
//! is therefore recomputed only if something still has to read it, or at the moment when a later loss makes
//! that so. Accepted runs are kept until the job ends, because nothing that was computed from them is
//! replicated before the result is.

use std::time::Duration;

use tidewater_types::AttemptId;

use super::Execution;
use crate::graph::{QueueKind, TaskId, TaskState};
use crate::workers::WorkerIdx;

impl Execution {
    /// Records an attempt as the accepted one. `age` is how many terms ago it was started.
    pub fn mark_done(&mut self, task: TaskId, holder: WorkerIdx, serial: u32, age: u8) {
        self.workers[holder].runs += u32::from(!self.graph.writes_result(task));
        self.graph.set_attempt(task, holder, serial, age);
        self.set_done(task);
    }

    pub(super) fn set_done(&mut self, task: TaskId) {
        self.graph.set_state(task, TaskState::Done);
        let stage = &mut self.graph[task.stage];
        stage.started.insert(task.index);
        if stage.batch_of(task.index).is_some_and(|batch| batch.wanted == 0) {
            self.batch_inputs.remove(task.stage, stage.batch_number(task.index));
        }
    }

    /// Lets the next stage read the run of a task that has just been accepted.
    pub fn publish_run(&mut self, task: TaskId, run_bytes: u64, now: Duration) {
        if task.is_fragment() {
            return self.publish_fragment(task, now);
        }
        if self.graph.is_last(task.stage) {
            return;
        }
        let Some(batch) = self.graph[task.stage].reader_of(task.index) else {
            return self.add_to_open_batch(task, run_bytes, now);
        };
        self.graph[task.stage + 1].batches[batch as usize].missing -= 1;
        if self.graph[task.stage + 1].batches[batch as usize].missing == 0 {
            self.resume_batch(task.stage + 1, batch, now);
        }
        self.release_batch(task.stage + 1, batch, now);
    }

    fn add_to_open_batch(&mut self, task: TaskId, run_bytes: u64, now: Duration) {
        let next = task.stage + 1;
        let group = self.reading_group(task);
        let holder = self.graph[task.stage].records[task.index as usize].holder;
        let stage = &mut self.graph[next];
        let part = stage.groups[group].part;
        let set = stage.source_set_of(holder);
        let batch =
            stage.groups[group].open_batches[set].unwrap_or_else(|| stage.add_batch(part, group as u32, set));
        stage.groups[group].open_batches[set] = Some(batch);
        self.graph.join_batch(task, batch, run_bytes);
        let stage = &self.graph[next];
        if stage.batched[part as usize] == stage.pieces {
            let open: Vec<_> =
                stage.open_batches().filter(|&(row, _)| stage.groups[row].part == part).collect();
            open.into_iter().for_each(|(row, set)| self.close_batch(next, row, set, now));
        } else if stage.batches[batch as usize].pieces >= stage.batch_pieces
            || self.expects_no_input(next, group, set)
        {
            self.close_batch(next, group, set, now);
        }
    }

    /// Returns the group that reads a task's run. The run of a map or reduce task is read by its holder's
    /// row. A merged run goes to the group that the grid assigns, whichever worker produced it.
    fn reading_group(&self, task: TaskId) -> usize {
        let stage = &self.graph[task.stage];
        if stage.is_merge() {
            let group = &stage.groups[stage.group_of(task.index)];
            return group.next_groups[(task.index % stage.width) as usize] as usize;
        }
        self.nearest_group(stage.records[task.index as usize].holder, task.stage + 1, 0)
    }

    /// Returns the worker's own group for one part of the previous level, or else any group for that part.
    pub fn nearest_group(&self, worker: WorkerIdx, stage: usize, part: u32) -> usize {
        let groups = &self.graph[stage].groups;
        let mut own = self.workers[worker].memberships_in(stage).map(|membership| membership.group as usize);
        own.find(|&group| groups[group].part == part).unwrap_or_else(|| {
            let first = groups.partition_point(|group| group.part < part);
            first + usize::from(worker) % (groups.partition_point(|group| group.part <= part) - first)
        })
    }

    /// Whether no worker in one source set of a first-level row is running a task of the previous stage, or
    /// has one left to run.
    fn expects_no_input(&self, stage: usize, row: usize, set: usize) -> bool {
        let producers = &self.graph[stage - 1];
        let has_tasks_left = |group: u32| match producers.batches.get(group as usize) {
            Some(column) => column.wanted > producers.groups[group as usize].running,
            None => producers.groups[group as usize].ready > 0,
        };
        let is_producing = |worker: WorkerIdx| {
            let worker = &self.workers[worker];
            worker.runs_stage(stage - 1)
                || (worker.is_usable() && worker.memberships_in(stage - 1).any(|it| has_tasks_left(it.group)))
        };
        let readers = &self.graph[stage];
        let mut sources =
            readers.groups[row].workers().filter(|&worker| readers.source_set_of(worker) == set);
        let is_first_level = readers.is_merge() && !producers.is_merge();
        self.has_started
            && is_first_level
            && !sources.any(is_producing)
            && !self.graph.keeps_batches_open(stage)
    }

    /// Closes the batches that expect no more input. Accepting a run does not catch every case, because other
    /// workers may take the last tasks of a row's members.
    pub fn close_idle_batches(&mut self, now: Duration) {
        for stage in 1..self.graph.stage_count() {
            for (row, set) in self.graph[stage].open_batches().collect::<Vec<_>>() {
                if self.expects_no_input(stage, row, set) {
                    self.close_batch(stage, row, set, now);
                }
            }
        }
    }

    fn close_batch(&mut self, stage: usize, group: usize, set: usize, now: Duration) {
        let Some(number) = self.graph[stage].groups[group].open_batches[set].take() else { return };
        self.graph.size_parts(stage, &self.workers);
        let batch = &mut self.graph[stage].batches[number as usize];
        batch.closed = true;
        batch.inputs.shrink_to_fit();
        self.release_batch(stage, number, now);
    }

    /// Queues a batch's blocked tasks, if all the runs that they read exist.
    fn release_batch(&mut self, stage: usize, number: u32, now: Duration) {
        let batch = &self.graph[stage].batches[number as usize];
        if self.has_started && batch.closed && batch.missing == 0 && batch.wanted > 0 {
            let group = batch.group as usize;
            for index in self.graph[stage].tasks_of(number) {
                match self.graph[stage].state(index) {
                    TaskState::Blocked => self.enqueue(TaskId::whole(stage, index)),
                    TaskState::Split => self.update_fragments(TaskId::whole(stage, index), now),
                    _ => {}
                }
            }
            self.wake_group(stage, group, now);
        }
    }

    /// Batches the adopted runs that are in no batch yet, and queues every task that can run. The locality
    /// groups must have been formed.
    pub fn start(&mut self, now: Duration) {
        for stage in self.graph.stages_with_runs() {
            for index in self.graph[stage].tasks() {
                let tasks = &self.graph[stage];
                if tasks.state(index) == TaskState::Done && tasks.reader_of(index).is_none() {
                    self.publish_run(TaskId::whole(stage, index), tasks.metrics.mean_run_bytes(), now);
                }
            }
        }
        self.has_started = true;
        (0..self.graph.stage_count()).rev().for_each(|stage| self.enqueue_stage(stage, now));
    }

    /// Queues a stage's tasks. Only a merge can be skipped as unneeded, because the rows of every other task
    /// must be counted for the receipt.
    fn enqueue_stage(&mut self, stage: usize, now: Duration) {
        for index in self.graph[stage].tasks() {
            let task = TaskId::whole(stage, index);
            if self.graph.state(task) == TaskState::Done {
                continue;
            }
            if self.graph[stage].is_merge() && !self.graph.is_needed(task) {
                self.graph.set_state(task, TaskState::Unneeded);
            } else if self.graph[stage].batch_of(index).is_none_or(|it| it.closed && it.missing == 0) {
                self.enqueue(task);
            } else {
                self.graph.set_state(task, TaskState::Blocked);
            }
        }
        (0..self.graph[stage].groups.len()).for_each(|group| self.wake_group(stage, group, now));
    }

    /// Queues a task, or blocks it if an input is missing. The caller must wake the task's group.
    fn enqueue(&mut self, task: TaskId) {
        if !self.graph.has_inputs(task) {
            return self.graph.set_state(task, TaskState::Blocked);
        }
        self.graph.set_state(task, TaskState::Ready);
        if task.is_fragment() {
            return;
        }
        let stage = &mut self.graph[task.stage];
        let is_recomputation = stage.accepted_once.contains(task.index);
        let slice = task.index % stage.width;
        let group = stage.group_of(task.index);
        let group = &mut stage.groups[group];
        let is_usable = |&member: &u32| {
            group.members.get(member as usize).is_some_and(|member| self.workers[member.worker].is_usable())
        };
        let kind = match group.owners.get(slice as usize).copied().filter(is_usable) {
            _ if is_recomputation => QueueKind::Recovery,
            Some(member) => QueueKind::Member(member),
            None => QueueKind::Shared,
        };
        group.queue(kind).push(task.index);
    }

    pub(super) fn requeue(&mut self, task: TaskId, now: Duration) {
        self.enqueue(task);
        match task.is_fragment() {
            true => self.wake_for_fragments(now),
            false => self.wake_group(task.stage, self.graph.group_of(task), now),
        }
    }

    /// Cancels a worker's attempts and those that write replicas to it, recomputes the runs that it held, and
    /// returns those runs.
    pub fn invalidate_worker(&mut self, worker: WorkerIdx, now: Duration) -> Vec<(TaskId, AttemptId)> {
        let cancelled = self.cancel_attempts_involving(worker, now);
        let runs = self.graph.runs_held_by(worker);
        runs.iter().for_each(|&(task, _)| self.invalidate(task, now));
        cancelled.into_iter().for_each(|task| self.requeue_if_stopped(task, now));
        self.preempt_waiting_readers(now);
        runs
    }

    /// Forgets a task's accepted output, suspends its readers, and recomputes it if it is needed.
    pub fn invalidate(&mut self, task: TaskId, now: Duration) {
        let Some((holder, run)) = self.graph.accepted(task) else { return };
        self.workers[holder].runs -= u32::from(!self.graph.writes_result(task));
        let whole = task.parent();
        let was_done = self.graph.state(whole) == TaskState::Done;
        self.graph.set_state(task, TaskState::Unneeded);
        if self.graph.is_repartition(task) {
            return self.update_fragments(whole, now);
        }
        if let Some(number) = self.graph[task.stage].reader_of(task.index) {
            let stage = task.stage + 1;
            self.graph[stage].batches[number as usize].missing += u32::from(was_done);
            self.batch_inputs.remove(stage, number);
            self.suspend_batch(stage, number, task, run, now);
        }
        if was_done {
            self.graph.set_state(whole, TaskState::Unneeded);
            if self.graph.is_needed(whole) {
                self.recompute(whole, now);
            }
        }
        if task.is_fragment() {
            self.update_fragments(whole, now);
        }
    }

    /// Schedules a lost task again, together with its lost inputs. A split task recomputes only its lost
    /// fragments.
    fn recompute(&mut self, task: TaskId, now: Duration) {
        let is_split = self.graph.is_split(task);
        self.graph.set_state(task, if is_split { TaskState::Split } else { TaskState::Blocked });
        match self.graph[task.stage].batch_of(task.index) {
            // If another task of the batch were needed already, its lost inputs would be too.
            Some(batch) if batch.missing > 0 && batch.wanted == 1 => {
                let is_lost = |&input: &TaskId| self.graph.state(input) == TaskState::Unneeded;
                let lost: Vec<_> = self.graph.inputs(task).filter(is_lost).collect();
                lost.into_iter().for_each(|input| self.recompute(input, now));
            }
            Some(batch) if batch.missing > 0 || !batch.closed => {}
            _ if self.has_started && !is_split => self.requeue(task, now),
            _ => {}
        }
        if is_split {
            self.update_fragments(task, now);
        }
    }
}
