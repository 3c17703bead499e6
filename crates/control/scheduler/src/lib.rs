//! The scheduler of one job, which runs on the leader. It decides which worker runs each task, and what to
//! recompute after a fault. It does the work of Spark's `DAGScheduler` and `TaskSetManager`, and recovers by
//! lineage as they do (Zaharia et al., NSDI 2012).
//!
//! There is no I/O and no clock here. Events come in as calls that carry `now`, and tasks and
//! [`SchedulerAction`]s go out, so the same calls always give the same answers. Failure detection, messages
//! and sharing slots between jobs are left to the caller.
//!
//! - One attempt at each task is accepted, and only if it covers exactly what was asked for.
//! - An accepted run joins one *run batch* of the next stage and never leaves it, so no row is counted twice.
//! - A lost run is recomputed only while something needs it, from the same inputs, and before other tasks.
//! - Retries have a limit, every attempt has a timeout, and the job has a [`JobScheduler::time_bound`].
//! - A job succeeds only when each range covers all its input once, the rows add up, and the result has its
//!   replicas.
//!
//! [`JobScheduler`] only passes events to its parts, here, in `faults` and in `transitions`. No part refers back to it.
//!
//! | Module | Owns or decides |
//! |---|---|
//! | `job` | The plan and the time bound, which never change |
//! | `graph`, `workers` | Each task's state and queue; each worker's state, and what that allows |
//! | `execution` | Both of those, the running attempts, and lineage. The parts below act on it |
//! | `layout` | Which workers are in which locality group |
//! | `adoption` | Which runs from earlier leaders are kept |
//! | `dispatch` | Which task a worker gets next, with work stealing |
//! | `balance` | Which workers help other groups |
//! | `speculation` | Speculative attempts and timeouts |
//! | `splitting` | When a task is split into fragments, for its size or to use idle slots |
//! | `slow` | Doing without slow workers, and whether to fetch or recompute their runs |
//! | `retry`, `exclusion`, `crashes` | The failure history of tasks, of workers, and of tasks that crash workers |
//! | `result` | The result's files and their replicas |
//! | `metrics` | The counts for the receipt, the report and the progress bar |

mod adoption;
mod balance;
mod connections;
mod containers;
mod crashes;
mod dispatch;
mod exclusion;
mod execution;
mod faults;
mod graph;
mod job;
mod layout;
mod metrics;
mod placement;
mod result;
mod retry;
mod slow;
mod speculation;
mod splitting;
mod transitions;
mod workers;

use std::sync::Arc;
use std::time::Duration;

pub use placement::ReplicaPlacement;
use tidewater_memory::WorkerBudget;
use tidewater_types::{
    AttemptId, ByteCount, CoverageReport, Failure, FailureKind, FileId, JobId, JobPlan, JobReport, Member,
    RedoneReport, RunRedirect, StageId, TableManifest, TaskDescription, TaskError, TaskKey, TaskOutput,
    TaskStats, WorkerId,
};

use crate::adoption::{Adoption, AdoptionDecision};
use crate::balance::LoadBalancer;
pub use crate::crashes::CrashRecord;
use crate::crashes::CrashTracker;
use crate::dispatch::Dispatcher;
use crate::exclusion::ExclusionTracker;
use crate::execution::Execution;
use crate::graph::{StageState, TaskGraph, TaskId, TaskState};
use crate::job::JobInfo;
use crate::layout::GroupLayout;
use crate::metrics::JobMetrics;
use crate::result::ResultFiles;
use crate::retry::RetryTracker;
use crate::slow::SlowWorkers;
use crate::workers::WorkerIdx;

/// An action that the caller must carry out for the scheduler.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchedulerAction {
    /// This worker was refused a task, and may now get one: call [`JobScheduler::next_task`] again.
    Wake(WorkerId),
    /// Cancel this attempt. The scheduler has already forgotten it, so its end need not be reported.
    Cancel(WorkerId, AttemptId),
    /// Tell this attempt which recomputed runs replace its lost input. An empty list is sent first, at the
    /// time of the loss, and tells the attempt to wait for the replacements.
    Redirect(WorkerId, AttemptId, Arc<[RunRedirect]>),
    /// Delete this attempt's run and the record of it. This action never names a file of the result.
    DropRun(WorkerId, AttemptId),
}

/// The result of a job that has passed every check and is ready to commit.
#[derive(Clone, Debug, PartialEq)]
pub struct CompletedJob {
    pub manifest: TableManifest,
    pub receipt: CoverageReport,
}

/// Schedules the tasks of one job during one leader's term.
///
/// The scheduler *starts* at the first call of [`JobScheduler::next_task`] or [`JobScheduler::tick`]. Until
/// then it only collects what it is told about workers and about runs from earlier terms.
#[derive(Debug)]
pub struct JobScheduler {
    job: JobInfo,
    execution: Execution,
    layout: GroupLayout,
    adoption: Adoption,
    balancer: LoadBalancer,
    retries: RetryTracker,
    exclusions: ExclusionTracker,
    slow: SlowWorkers,
    crashes: CrashTracker,
    result: ResultFiles,
    metrics: JobMetrics,
    outcome: Option<Result<CompletedJob, Failure>>,
}

impl JobScheduler {
    /// Creates a scheduler. Pass every member, and then call [`JobScheduler::worker_lost`] for those that are
    /// down. Dead members still determine the copysets, and whether the result needs two failure domains.
    pub fn new<'a>(
        id: JobId,
        term: u32,
        plan: Arc<JobPlan>,
        members: impl IntoIterator<Item = &'a Member>,
        now: Duration,
    ) -> Self {
        let members: Vec<_> = members.into_iter().collect();
        let job = JobInfo::new(id, plan, members.len(), now);
        // Any member may become the leader, so the task records must fit in the smallest memory cap.
        let cap = members.iter().map(|member| member.memory).min().unwrap_or_default();
        let (stages, outcome) =
            match StageState::from_plan(&job.plan, job.splits.count(), cap.max(WorkerBudget::MIN_CAP)) {
                Ok(stages) => (stages, None),
                Err(failure) => (Vec::new(), Some(Err(failure))),
            };
        let mut schedule = Self {
            execution: Execution::new(TaskGraph::new(stages, term), term),
            layout: GroupLayout::default(),
            adoption: Adoption::default(),
            balancer: LoadBalancer::default(),
            retries: RetryTracker::default(),
            exclusions: ExclusionTracker::default(),
            slow: SlowWorkers::default(),
            crashes: CrashTracker::default(),
            result: ResultFiles::new(&job.plan.destination),
            metrics: JobMetrics::new(&job.plan.inputs),
            job,
            outcome,
        };
        members.into_iter().for_each(|member| schedule.add_member(member, now));
        schedule.recompute_unreplicated_results(now);
        schedule
    }

    /// Returns the time after which the scheduler fails the job: 15 minutes, plus one second for each MiB of
    /// input per worker and grouping set.
    pub fn time_bound(&self) -> Duration {
        self.job.timeout
    }

    /// Adopts output that a worker finished under an earlier leader, if it matches a task. A merged run that
    /// is reported after the scheduler has started seldom matches, because its inputs are in new batches by
    /// then.
    pub fn adopt(&mut self, worker: WorkerId, sealed: TaskOutput, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        match self.adoption.consider(&self.execution, worker, &sealed) {
            AdoptionDecision::Ignore => {}
            AdoptionDecision::Candidate => {
                self.metrics.count_traffic(&mut self.execution, sealed.stage.0.into(), worker, &sealed.stats)
            }
            AdoptionDecision::Accept(task) => self.accept(task, worker, sealed, now),
            AdoptionDecision::Drop => self.execution.drop_run(worker, sealed.attempt),
        }
    }

    /// Returns the next task for a worker. `is_queued` says that all of the worker's slots are busy, so the
    /// task would wait behind a running one.
    ///
    /// After `None`, ask again when one of the worker's attempts ends, or on [`SchedulerAction::Wake`].
    pub fn next_task(&mut self, worker: WorkerId, is_queued: bool, now: Duration) -> Option<TaskDescription> {
        self.start(now);
        let index = self.find_if_running(worker)?;
        let can_take_task = self.execution.workers[index].can_take_task(now);
        let mut task = can_take_task.then(|| self.choose_task(index, is_queued, now)).flatten();
        while let Some(whole) = task
            && splitting::split_for_idle_slots(&mut self.execution, whole, now)
        {
            self.metrics.count_start(&self.job, &mut self.execution.graph, whole, now);
            self.execution.graph.mark_started(whole);
            task = self.choose_task(index, is_queued, now);
        }
        let worker = &mut self.execution.workers[index];
        if !is_queued || task.is_some() {
            worker.seen_at = now;
        }
        worker.idle = !is_queued && task.is_none();
        Some(self.start_attempt(task?, index, is_queued, now))
    }

    /// Records a successful attempt. It is safe to repeat a report, and to report an attempt that was
    /// cancelled or belongs to another term.
    pub fn attempt_succeeded(&mut self, worker: WorkerId, sealed: TaskOutput, now: Duration) {
        let Some(index) = self.find_if_running(worker) else { return };
        match self.execution.task_of(index, sealed.attempt) {
            Some(task) => self.complete_attempt(task, index, sealed, now),
            None => self.adopt(worker, sealed, now),
        }
    }

    /// Returns whether a worker is running an attempt, or holds a run or a replica that the job may still
    /// need.
    pub fn needs_worker(&self, id: WorkerId) -> bool {
        let Some(worker) = self.find_if_running(id) else { return false };
        let worker = &self.execution.workers[worker];
        worker.runs > 0
            || !worker.attempts.is_empty()
            || self.execution.workers.suspects.contains(&id)
            || self.execution.attempts().any(|(.., attempt)| attempt.replicas.contains(&id))
            || self.result.iter().any(|file| file.holders.contains(&id))
    }

    /// Records that repair has changed the holders of a file. A file that is not in the input is ignored.
    pub fn file_moved(&mut self, file: FileId, holders: &[WorkerId], now: Duration) {
        if !holders.is_empty() {
            self.layout.file_moved(&self.job, &mut self.execution, file, holders, now);
        }
    }

    /// Checks timeouts, and assigns retries, speculative attempts and remote workers. Call it about every
    /// 100 ms.
    pub fn tick(&mut self, now: Duration) {
        self.start(now);
        if self.outcome.is_some() {
            return;
        }
        self.check_health(now);
        self.assign_retries(now);
        self.execution.close_idle_batches(now);
        self.execution.preempt_waiting_readers(now);
        let open_stages = self.open_stages();
        self.balancer.rebalance(&mut self.execution, open_stages, now);
        self.execution.wake_for_fragments(now);
        self.metrics.update_progress(&self.job, &self.execution.graph);
        if let Err(failure) = self.result.check_stall(&self.execution.workers, now) {
            self.fail(failure);
        }
        if now > self.job.created + self.job.timeout {
            let message = format!("the job did not end within its bound of {} s", self.job.timeout.as_secs());
            self.fail(Failure::new(FailureKind::Faults, message));
        }
    }

    /// Returns the workers that could start one of the job's tasks if they had a free slot. The list is empty
    /// while any of the job's attempts can make progress.
    pub fn wanted_workers(&self) -> Vec<WorkerId> {
        let Execution { graph, workers, .. } = &self.execution;
        if self.outcome.is_some() || self.execution.working_attempts().next().is_some() {
            return Vec::new();
        }
        let stages = &graph.stages()[..self.open_stages()];
        let group = stages.iter().flat_map(|stage| &stage.groups).find(|group| group.ready > 0);
        let has_fragments = graph.ready_fragments().first().is_some_and(|task| task.stage < stages.len());
        let members = group.into_iter().flat_map(|group| group.workers()).map(|worker| &workers[worker]);
        let others = workers.iter().filter(|worker| has_fragments || !worker.pinned.is_empty());
        members.chain(others).filter(|worker| worker.is_usable()).map(|worker| worker.id).collect()
    }

    /// Preempts an attempt on one of `workers` for a job that has no slot, and returns whether it found one.
    pub fn yield_slot(&mut self, workers: &[WorkerId], now: Duration) -> bool {
        self.outcome.is_none() && self.execution.yield_slot(workers, now)
    }

    /// Returns the next pending action. The caller must drain the actions after every other call.
    pub fn poll_action(&mut self) -> Option<SchedulerAction> {
        self.execution.poll_action()
    }

    /// Returns the job's outcome once it has ended. Only [`JobScheduler::update_uncommitted`] can change an
    /// outcome. The caller is responsible for dropping all of the job's attempts and runs.
    pub fn outcome(&self) -> Option<&Result<CompletedJob, Failure>> {
        self.outcome.as_ref()
    }

    /// Applies `change` even if the job has succeeded, for a caller that has not committed the result yet.
    /// The success stands unless `change` leaves a file with too few replicas.
    pub fn update_uncommitted(&mut self, change: impl FnOnce(&mut Self)) {
        let had_succeeded = self.outcome.take_if(|outcome| outcome.is_ok()).is_some();
        change(self);
        if had_succeeded {
            self.finish_if_complete();
        }
    }

    /// Returns a fraction that grows roughly in step with time. It never falls, and is 1 only after success.
    pub fn progress(&self) -> f64 {
        if matches!(self.outcome, Some(Ok(_))) { 1.0 } else { self.metrics.progress() }
    }

    /// Returns the input size of all map attempts that this scheduler has started, including repeated ones.
    pub fn input_bytes_started(&self) -> ByteCount {
        self.metrics.input_bytes_started()
    }

    /// Returns how many attempts this scheduler has started, including speculative ones.
    pub fn attempts_started(&self) -> u64 {
        self.execution.attempts_started()
    }

    pub fn speculative_attempts_started(&self) -> u64 {
        self.metrics.speculative_attempts()
    }

    pub fn redone(&self) -> RedoneReport {
        self.metrics.redone(&self.execution.workers, self.outcome.is_some())
    }

    /// Returns the job's report. The caller fills in `state`, `error`, `seconds`, `timed_from_s` and the
    /// workers' `peak_rss_bytes`.
    pub fn report(&self) -> JobReport {
        let receipt = self.outcome.as_ref().and_then(|outcome| Some(&outcome.as_ref().ok()?.receipt));
        let report = self.metrics.report(&self.job, &self.execution, &self.result, receipt);
        let excluded_workers = self.exclusions.history().to_vec();
        JobReport { progress: self.progress(), redone: self.redone(), excluded_workers, ..report }
    }

    /// Returns the name by which messages refer to the task with this key.
    fn describe_task(&self, key: TaskKey) -> String {
        let graph = &self.execution.graph;
        match graph.tasks_with_key(key).first() {
            Some(&task) => self.job.describe(graph, task),
            None => format!("a task of stage {}", key.stage.0),
        }
    }

    /// Returns the worker's index, unless the worker is unknown or the job has ended.
    fn find_if_running(&self, worker: WorkerId) -> Option<WorkerIdx> {
        self.execution.workers.find(worker).filter(|_| self.outcome.is_none())
    }

    /// Returns how many stages may start tasks. The last stage waits while its files could not be replicated.
    fn open_stages(&self) -> usize {
        self.execution.graph.stage_count() - usize::from(!self.result.can_replicate())
    }

    /// Forms the locality groups from the workers that are usable now, and queues what is left to do.
    fn start(&mut self, now: Duration) {
        if self.execution.has_started || self.outcome.is_some() {
            return;
        }
        let execution = &mut self.execution;
        self.layout.form_groups(&self.job, execution, &self.adoption, now);
        self.adoption.keep_disjoint_batches(execution);
        execution.start(now);
        layout::distribute_splits(&self.job, execution);
        self.assign_retries(now);
        self.finish_if_complete();
    }

    fn assign_retries(&mut self, now: Duration) {
        let open_stages = self.open_stages();
        self.crashes.retry_first(&mut self.execution, &mut self.retries, now);
        self.retries.assign_due(&mut self.execution, &self.crashes, open_stages, now);
    }

    fn choose_task(&mut self, worker: WorkerIdx, is_queued: bool, now: Duration) -> Option<TaskId> {
        let open_stages = self.open_stages();
        let takes_only_retries =
            self.crashes.awaits_retry(&self.execution, self.execution.workers[worker].id);
        loop {
            let mut dispatcher = Dispatcher {
                execution: &mut self.execution,
                balancer: &mut self.balancer,
                worker,
                open_stages,
                now,
            };
            let task = match (takes_only_retries, is_queued) {
                (false, false) => dispatcher.take_for_free_slot()?,
                (false, true) => dispatcher.take_for_queue()?,
                (true, false) => dispatcher.take_pinned()?,
                (true, true) => return None,
            };
            let execution = &mut self.execution;
            if !self.crashes.must_move(execution, execution.graph.key_of(task), execution.workers[worker].id)
            {
                return Some(task);
            }
            // A speculative attempt is simply not started.
            if execution.graph.state(task) != TaskState::Running {
                self.retries.hold(execution, task, now);
            }
        }
    }

    fn start_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        is_queued: bool,
        now: Duration,
    ) -> TaskDescription {
        let execution = &mut self.execution;
        let mut copies = Vec::new();
        if execution.graph.writes_result(task) {
            // A worker takes its copysets in turn, so they hold equal shares and a retry gets another one.
            let serial = u64::from(worker) + execution.workers[worker].result_attempts;
            execution.workers[worker].result_attempts += 1;
            copies = self.result.choose_replicas(&execution.workers, worker, serial);
        }
        let inputs = execution.inputs_of(task);
        self.metrics.connections.add(worker, &inputs.holders);
        self.metrics.count_start(&self.job, &mut execution.graph, task, now);
        TaskDescription {
            job: self.job.id,
            attempt: execution.start_attempt(task, worker, copies.clone(), is_queued, now),
            stage: StageId(task.stage as u8),
            ranges: execution.graph[task.stage].ranges_of(task.index),
            fragment: execution.graph.describe_fragment(task),
            coverage: inputs.covers.clone(),
            sources: inputs.sources_for(worker),
            input_bytes: ByteCount(execution.graph.input_bytes(task)),
            max_input_bytes: splitting::max_input_bytes(execution, task),
            replica_targets: copies,
        }
    }

    /// Handles the output of a running attempt. Output that is not exactly what was asked for fails the job.
    fn complete_attempt(&mut self, task: TaskId, worker: WorkerIdx, sealed: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        let attempt = execution.end_attempt(task, worker, now);
        let ranges = execution.graph[task.stage].ranges_of(task.index);
        let covers = execution.covers(task);
        let is_same_task = usize::from(sealed.stage.0) == task.stage
            && sealed.fragment == execution.graph.describe_fragment(task);
        if !is_same_task || sealed.ranges != ranges || sealed.coverage != covers {
            let message = format!(
                "{} on {} was to cover {covers} in {ranges}, but covers {} in {}",
                self.job.describe(&execution.graph, task),
                execution.workers[worker].id,
                sealed.coverage,
                sealed.ranges
            );
            return self.fail(Failure::internal(message));
        }
        let elapsed = now.saturating_sub(attempt.started);
        let metrics = &mut execution.graph[task.stage].metrics;
        match task.is_fragment() {
            true => metrics.record_fragment_end(now),
            false => metrics.record_task_time(task.index, worker, elapsed, now),
        }
        execution.graph.record_speed(task, worker, sealed.stats.run_bytes.0, elapsed);
        let stalled = speculation::stalled_attempts(execution, task, elapsed, now);
        execution.workers[worker].reset_backoff();
        let inputs = execution.graph.has_inputs(task).then(|| execution.inputs_of(task));
        let reached = |peer: WorkerIdx| {
            inputs.as_ref().is_some_and(|inputs| inputs.holders.contains(peer.into()))
                || attempt.replicas.contains(&execution.workers[peer].id)
        };
        self.exclusions.record_success(worker, attempt.started, reached);
        self.accept(task, worker, sealed, now);
        if self.execution.graph.state(task) == TaskState::Running {
            let error = TaskError::Local("its result has too few copies".into());
            self.handle_error(task, worker, error, attempt.started, now);
        }
        for (other, started) in stalled {
            self.count_worker_failure(other, started, "another worker ran its task far faster", now);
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
        now: Duration,
    ) {
        let execution = &mut self.execution;
        let traffic = TaskStats { received_bytes, ..TaskStats::default() };
        self.metrics.count_traffic(execution, task.stage, worker, &traffic);
        match execution.graph.has_inputs(task) {
            true => splitting::split_oversize(execution, task, bytes_by_holder, now),
            false => execution.requeue_if_stopped(task, now),
        }
    }

    /// Accepts an attempt's output, unless it is part of the result and has already lost too many replicas.
    fn accept(&mut self, task: TaskId, worker: WorkerIdx, sealed: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        let Some(age) = execution.graph.age_of(sealed.attempt) else { return };
        if execution.graph.writes_result(task) && !self.result.add(&execution.workers, task, sealed.files) {
            return;
        }
        let is_recomputation = execution.graph[task.stage].accepted_once.contains(task.index);
        execution.cancel_all(task, now);
        execution.mark_done(task, worker, sealed.attempt.serial, age);
        self.metrics.count_accepted(execution, task, worker, &sealed.stats);
        if execution.has_started {
            execution.publish_run(task, sealed.stats.run_bytes.0, now);
            if is_recomputation {
                execution.preempt_waiting_readers(now);
            }
        }
        self.exclude_unfit_workers(task, worker, now);
        self.retries.task_succeeded(task);
        if !is_recomputation {
            self.retries.record_progress();
        }
        if self.execution.has_started {
            self.finish_if_complete();
        }
    }

    fn finish_if_complete(&mut self) {
        let Some(receipt) = self.metrics.receipt(&self.job, &self.execution.graph) else { return };
        let manifest = || TableManifest {
            schema: self.job.plan.result_schema.clone(),
            files: self.result.iter().cloned().collect(),
        };
        self.outcome.get_or_insert(receipt.map(|receipt| CompletedJob { manifest: manifest(), receipt }));
    }

    fn fail(&mut self, failure: Failure) {
        self.outcome.get_or_insert(Err(failure));
    }
}
