//! An attempt's life: choosing and describing it, and checking and accepting its output.

use std::time::Duration;

use tidewater_types::{
    AttemptId, ByteCount, Failure, OngoingAttempt, Pass, RunConsumer, StageId, TaskDescription, TaskError,
    TaskOutput, TaskStats, WorkerId,
};

use super::JobScheduler;
use crate::dispatch::{Dispatcher, Slot};
use crate::execution::adoption::AdoptionDecision;
use crate::execution::{RunningAttempt, StorePolicy, batching, lineage};
use crate::faults::FailedAttempt;
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::result::ReplicaTargets;
use crate::workers::WorkerState;
use crate::{extra_slots, preemption, redirects, speculation, splitting, work};

/// Even a refused request looks at a worker's groups in every stage.
const OPERATIONS_PER_REQUEST: usize = 256;

impl JobScheduler {
    /// Adopts output that a worker holds from before its present session, if it matches a task. A merged run of an
    /// earlier leader that is reported after the scheduler has started seldom matches, because its inputs are in new
    /// batches by then.
    pub fn adopt(&mut self, worker: WorkerId, output: TaskOutput, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.consider_output(worker, output, true, now);
    }

    /// Says that a worker holds runs which `writer` wrote for this pass of an earlier leader. It must precede their [`Self::adopt`].
    pub fn adopt_pass(&mut self, writer: StageId, pass: &Pass) {
        let (graph, writer) = (&self.execution.graph, usize::from(writer.0));
        if self.execution.has_started || self.outcome.is_some() || writer >= graph.stage_count() {
            return;
        }
        // The runs of an exchange must all be of one pass, or all be whole.
        let reducer = graph.reducer_after(writer);
        let mut writers = (0..graph.stage_count()).filter(|&stage| graph.reducer_after(stage) == reducer);
        let has_runs = writers
            .any(|it| graph[it].metrics.accepted() > 0 || self.adoption.merged_runs(it).next().is_some());
        if let Some(reducer) = reducer.filter(|_| !has_runs) {
            self.space.adopt_pass(&mut self.execution, reducer, pass);
        }
    }

    /// Continues an attempt that an earlier leader has started, or cancels it. Either way, report its end as usual.
    pub fn resume(&mut self, worker: WorkerId, ongoing: OngoingAttempt, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else {
            return self.execution.decline_attempt(worker, ongoing.attempt);
        };
        self.adoption.add_attempt(worker, ongoing);
        if self.execution.has_started {
            self.adoption.resume_attempts(&mut self.execution, now);
        }
    }

    /// Returns the next task for a worker. `is_queued` says that all of the worker's slots are busy, so the
    /// task would wait behind a running one.
    ///
    /// After `None`, ask again when one of the worker's attempts ends, or on [`crate::SchedulerAction::Wake`].
    pub fn next_task(&mut self, worker: WorkerId, is_queued: bool, now: Duration) -> Option<TaskDescription> {
        work::count(OPERATIONS_PER_REQUEST);
        self.start(now);
        lineage::settle(&mut self.execution);
        let index = self.execution.workers.find(worker)?;
        // A job that has succeeded still records who is idle, because a loss before its commit makes it run again.
        let can_take_task = self.outcome.is_none() && self.execution.workers[index].can_take_task(now);
        let slot = if is_queued { Slot::Queued } else { Slot::Free };
        let task = can_take_task.then(|| self.choose_and_split(index, slot, now)).flatten();
        self.execution.record_request(index, is_queued, task.is_some(), now);
        Some(self.start_attempt(task?, index, is_queued, now))
    }

    /// Returns a task for one of a worker's [`crate::ExtraSlots`]. Ask whenever [`Self::next_task`] has filled its other slots.
    pub fn next_extra_task(&mut self, worker: WorkerId, now: Duration) -> Option<TaskDescription> {
        let has_room = |&it: &WorkerIdx| extra_slots::free(&self.execution, it, now) > 0;
        let index = self.find_if_running(worker).filter(has_room)?;
        work::count(OPERATIONS_PER_REQUEST);
        lineage::settle(&mut self.execution);
        let can_take_task = self.execution.workers[index].can_take_task(now);
        let task = can_take_task.then(|| self.choose_and_split(index, Slot::Extra, now)).flatten();
        let description = task.map(|task| self.start_attempt(task, index, false, now));
        let open_stages = self.open_stages();
        self.execution.record_extra_request(index, task, open_stages);
        description
    }

    fn choose_and_split(&mut self, worker: WorkerIdx, slot: Slot, now: Duration) -> Option<TaskId> {
        loop {
            let task = self.choose_task(worker, slot, now)?;
            if self.execution.wait.is_some()
                || !splitting::split_for_idle_slots(&mut self.execution, task, now)
            {
                return Some(task);
            }
            self.metrics.count_start(&self.job, &mut self.execution, task, now);
            self.execution.stage_metrics(task.stage).mark_started(task.index);
        }
    }

    /// Records a successful attempt. It is safe to repeat a report, and to report an attempt that was
    /// cancelled or belongs to another term.
    pub fn attempt_succeeded(&mut self, worker: WorkerId, output: TaskOutput, now: Duration) {
        let Some(index) = self.find_if_running(worker) else { return };
        self.adoption.attempt_ended(output.attempt);
        match self.execution.attempts.task_of(index, output.attempt) {
            Some(task) => self.complete_attempt(task, index, output, now),
            None => self.consider_output(index, output, false, now),
        }
    }

    /// Records a failed attempt. Report an attempt that never reached its worker as [`TaskError::Cancelled`].
    pub fn attempt_failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.adoption.attempt_ended(attempt);
        let Some(task) = self.execution.attempts.task_of(worker, attempt) else { return };
        let RunningAttempt { started, is_extra, .. } = self.execution.end_attempt(task, worker, now);
        // This is how a worker says that it could not borrow the memory.
        if is_extra && error == TaskError::Cancelled {
            self.execution.give_up_extra_slots(worker);
        }
        if let TaskError::InputTooLarge { bytes_by_holder, received, guide } = &error
            && splitting::max_input_bytes(&self.execution, task).is_some()
        {
            return self.split_oversize_task(task, worker, bytes_by_holder, *received, guide, now);
        }
        if let TaskError::FileUnreadable { file, .. } = error
            && self.faults.retries().confirms_unreadable_input(&self.execution.workers, task, worker)
            && let Some(writer) = self.result.remove(file)
        {
            self.faults.input_replaced(task);
            lineage::invalidate(&mut self.execution, [writer], now);
            return self.execution.requeue_if_stopped(task, now);
        }
        if let Some(full) =
            error.full_disk(self.execution.workers[worker].id).and_then(|id| self.execution.workers.find(id))
        {
            self.space.disk_filled(task, full);
            self.execution.record_full_disk(full, now);
            self.faults.disk_filled(task);
        }
        let failed = FailedAttempt { task, worker, started };
        if let Err(failure) = self.faults.attempt_failed(&mut self.execution, attempt, &failed, error, now) {
            self.fail_after_faults(failure);
        }
    }

    /// Records a [`TaskError::RunLost`] of an attempt that is still running. It keeps what it has read, and is
    /// redirected once the run has been recomputed. It is safe to repeat a report.
    pub fn input_lost(&mut self, worker: WorkerId, attempt: AttemptId, error: &TaskError, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        let Some(task) = self.execution.attempts.task_of(worker, attempt) else { return };
        if let Err(failure) = self.faults.input_lost(&mut self.execution, task, worker, error, now) {
            self.fail(failure);
        }
    }

    /// Records that a running attempt cannot reach a source. If that was lost with an earlier leader, nobody knows which runs it
    /// had, so no redirect can come. The attempt is then cancelled, because the recomputation needs its slot.
    pub fn source_refused(&mut self, worker: WorkerId, attempt: AttemptId, source: WorkerId, now: Duration) {
        let Some(index) = self.find_if_running(worker) else { return };
        let execution = &mut self.execution;
        let workers = &execution.workers;
        let was_lost_before = workers.find(source).is_none_or(|it| workers[it].state() == WorkerState::Dead)
            && workers.lost(false).all(|&it| it != source);
        if !was_lost_before || execution.runs().age_of(attempt) == Some(0) {
            return;
        }
        if let Some(task) = execution.attempts.task_of(index, attempt) {
            execution.cancel(task, index, now);
            execution.requeue_if_stopped(task, now);
        } else {
            self.adoption.attempt_ended(attempt);
            execution.decline_attempt(worker, attempt);
        }
    }

    /// Records that an attempt which waits for lost input has done all that it can without it.
    pub fn attempt_stalled(&mut self, worker: WorkerId, attempt: AttemptId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.execution.record_stall(worker, attempt, now);
    }

    /// Handles output that belongs to no running attempt.
    fn consider_output(&mut self, worker: WorkerIdx, output: TaskOutput, is_held: bool, now: Duration) {
        // An earlier release's checkpoint can look like its task's output.
        if output.is_checkpoint() {
            return self.execution.drop_run(worker, output.attempt);
        }
        let stage = usize::from(output.stage.0);
        if output.pass != self.execution.graph.output_pass(stage, &output.fragment).map(|pass| pass.id) {
            return self.execution.drop_run(worker, output.attempt);
        }
        let decision = self.adoption.consider(&self.execution, worker, &output, is_held);
        if matches!(decision, AdoptionDecision::Candidate | AdoptionDecision::Accept(_))
            && output.stats.milliseconds > 0
        {
            self.execution
                .stage_metrics(stage)
                .add_to_mean(Duration::from_millis(output.stats.milliseconds.into()));
        }
        match decision {
            AdoptionDecision::Ignore => {}
            AdoptionDecision::Candidate => {
                self.metrics.count_traffic(&mut self.execution, stage, worker, &output.stats)
            }
            AdoptionDecision::Accept(task) => self.accept(task, worker, output, now),
            AdoptionDecision::AddHolder(task) => {
                lineage::add_holder(&mut self.execution, task, worker, output.attempt, now)
            }
            AdoptionDecision::Drop => self.execution.drop_run(worker, output.attempt),
        }
    }

    fn choose_task(&mut self, worker: WorkerIdx, slot: Slot, now: Duration) -> Option<TaskId> {
        let open_stages = self.open_stages();
        let reads_objects =
            self.job.plan.inputs.iter().any(|it| it.stored_list.is_some() || it.files.has_objects());
        let mut dispatcher = Dispatcher {
            execution: &mut self.execution,
            balancer: &self.balancer,
            worker,
            open_stages,
            reads_objects,
            now,
        };
        dispatcher.take(self.faults.crashes(), self.faults.retries(), slot)
    }

    fn start_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        is_queued: bool,
        now: Duration,
    ) -> TaskDescription {
        let execution = &mut self.execution;
        let mut replicas = ReplicaTargets::default();
        if execution.graph.writes_files(task) {
            let bytes = ByteCount(execution.graph.input_bytes(task));
            replicas =
                self.result.choose_replicas(execution, &self.faults.exclusions, (task, worker), bytes, now);
        }
        let inputs = execution.inputs_of(task);
        self.metrics.connections.add(worker, &inputs.holders);
        self.metrics.count_start(&self.job, execution, task, now);
        let attempt = execution.start_attempt(task, worker, replicas.others.clone(), is_queued, now);
        let node = execution.graph[task.stage].node();
        let fragment = execution.graph.fragments().describe(task);
        let description = TaskDescription {
            input_pass: execution.graph.input_pass(task.stage).map(|pass| pass.id),
            output_pass: execution.graph.output_pass(task.stage, &fragment).cloned(),
            materialized: self.result.input_of(node, task.index),
            consumer: node
                .consumer
                .map(|stage| RunConsumer { stage: StageId(stage as u16), first_piece: node.first_piece }),
            job: self.job.id,
            attempt,
            stage: StageId(task.stage as u16),
            ranges: execution.graph[task.stage].ranges_of(task.index),
            fragment,
            wave: None,
            coverage: inputs.coverage.clone(),
            sources: inputs.sources_for(worker),
            input_bytes: ByteCount(execution.graph.input_bytes(task)),
            max_input_bytes: splitting::max_input_bytes(execution, task)
                .filter(|_| execution.graph.has_inputs(task)),
            replica_targets: replicas.others,
            skips_local_replica: replicas.skips_writer,
            avoids_store: execution.store_policy == StorePolicy::GivenUp,
            guide: execution.graph.fragments().guide(task),
        };
        redirects::attempt_started(execution, task, worker, now);
        description
    }

    /// Handles the output of a running attempt. Output that is not exactly what was asked for fails the job.
    fn complete_attempt(&mut self, mut task: TaskId, worker: WorkerIdx, output: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        let attempt = execution.end_attempt(task, worker, now);
        let ranges = execution.graph[task.stage].ranges_of(task.index);
        let coverage = execution.runs().coverage(&execution.graph, task);
        let is_same_task = usize::from(output.stage.0) == task.stage
            && output.fragment == execution.graph.fragments().describe(task)
            && output.pass == execution.graph.output_pass(task.stage, &output.fragment).map(|pass| pass.id);
        let is_partial = output.coverage != coverage;
        if !is_same_task || output.ranges != ranges || (is_partial && !attempt.may_skip) {
            let message = format!(
                "{} on {} was to cover {coverage} in {ranges}, but covers {} in {}",
                self.job.describe(&execution.graph, task),
                execution.workers[worker].id,
                output.coverage,
                output.ranges
            );
            return self.fail(Failure::internal(message));
        }
        execution.record_written(worker, output.stats.run_bytes);
        let mut elapsed = now.saturating_sub(attempt.started);
        if execution.runs().age_of(attempt.id) != Some(0) {
            elapsed = elapsed.max(Duration::from_millis(output.stats.milliseconds.into()));
        }
        let id = execution.workers[worker].id;
        let metrics = execution.stage_metrics(task.stage);
        match task.is_fragment() {
            true => metrics.record_end(task.index, id, elapsed, now),
            false => metrics.record_task_time(task.index, id, elapsed, now),
        }
        // A remote read says nothing about its worker's speed, and nor does a task that has shared a core.
        let group = execution.graph.group_of(task);
        if execution.workers[worker].is_in(task.stage, group) && !attempt.is_extra {
            execution.record_pace(task, worker, output.stats.run_bytes.0, elapsed);
        }
        let stalled = speculation::stalled_attempts(execution, task, elapsed, now);
        self.faults.attempt_succeeded(execution, task, worker, &attempt);
        if is_partial {
            let Some(fragment) = splitting::split_off_unread(execution, task, &output.coverage, now) else {
                execution.drop_run(worker, output.attempt);
                return execution.requeue_if_stopped(task, now);
            };
            task = fragment;
        }
        self.accept(task, worker, output, now);
        if self.execution.graph.state(task) == TaskState::Running {
            let failed = FailedAttempt { task, worker, started: attempt.started };
            let error = "its result has too few replicas";
            if let Err(failure) = self.faults.handle_local_error(&mut self.execution, &failed, error, now) {
                self.fail_after_faults(failure);
            }
        }
        for (other, started) in stalled {
            if self.execution.workers[other].is_in(task.stage, group) {
                self.execution.record_overtaken(task, other, now - started);
            }
            self.faults.count_worker_failure(
                &mut self.execution,
                other,
                started,
                "another worker ran its task far faster",
                now,
            );
        }
    }

    /// Splits a task whose attempt found its input too large. If the task has lost an input meanwhile, it is
    /// requeued instead, and its next attempt measures the input again.
    fn split_oversize_task(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        bytes_by_holder: &[(WorkerId, ByteCount)],
        received_bytes: ByteCount,
        guide: &bytes::Bytes,
        now: Duration,
    ) {
        let execution = &mut self.execution;
        let traffic = TaskStats { received_bytes, ..TaskStats::default() };
        self.metrics.count_traffic(execution, task.stage, worker, &traffic);
        match execution.graph.has_inputs(task) {
            true => splitting::split_oversize(execution, task, bytes_by_holder, guide.clone(), now),
            false => execution.requeue_if_stopped(task, now),
        }
    }

    /// Accepts an attempt's output, unless it is part of the result and has already lost too many replicas.
    fn accept(&mut self, task: TaskId, worker: WorkerIdx, mut output: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        if execution.runs().age_of(output.attempt).is_none() {
            return;
        }
        if let Some(pass) = execution.graph.output_pass(task.stage, &output.fragment) {
            output.stats.run_bytes = ByteCount((output.stats.run_bytes.0 as f64 / pass.share()) as u64);
        }
        // Later stages are sized from materialized files just as from runs.
        if task.stage + 1 < execution.graph.stage_count() {
            output.stats.run_bytes += output.files.iter().map(|file| file.size).sum();
        }
        if execution.graph.writes_files(task) && !self.result.add(&execution.workers, task, output.files) {
            return;
        }
        let is_recomputation = execution.graph[task.stage].metrics.was_accepted(task.index);
        self.yielded.remove(&task);
        self.waiter.task_accepted(execution, task);
        execution.cancel_all(task, now);
        execution.mark_done(task, worker, output.attempt);
        self.metrics.count_accepted(execution, task, worker, &output.stats);
        if execution.has_started {
            batching::publish_run(execution, task, output.stats.run_bytes.0, now);
            self.adoption.resume_attempts(execution, now);
            // Until a batch has all its runs again, no further task is ready.
            let graph = &execution.graph;
            let batch = graph[task.stage].reader_of(task.index).filter(|_| !task.is_fragment());
            if is_recomputation
                && batch.is_none_or(|it| graph[graph.consumer(task.stage)].batch(it).missing == 0)
            {
                preemption::preempt_waiting_readers(execution, now);
            }
        }
        self.copier.task_accepted(&self.job, execution, task, &output.stats, now);
        self.faults.task_accepted(execution, task, worker, is_recomputation, now);
        if self.execution.has_started {
            self.restorer.files_written(&self.execution.workers, &mut self.result, task);
            self.finish_if_complete();
        }
    }
}
