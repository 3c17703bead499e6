//! [`JobScheduler`], which receives a job's events and passes each one to the parts that it concerns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{
    AttemptId, ByteCount, CoverageReport, ExcludedWorkerReport, Failure, FailureKind, FileId, JobId, JobPlan,
    JobReport, JobSplits, Member, RedoneReport, RunConsumer, Slowdown, StageId, TableManifest,
    TaskDescription, TaskError, TaskKey, TaskOutput, TaskStats, WorkerId,
};

use crate::action::SchedulerAction;
use crate::adoption::{Adoption, AdoptionDecision};
use crate::balance::LoadBalancer;
use crate::capacity::Weakness;
use crate::copies::Copier;
use crate::crashes::CrashRecord;
use crate::dispatch::Dispatcher;
use crate::execution::Execution;
use crate::faults::{FailedAttempt, FaultTracker};
use crate::graph::{StageShape, TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::layout::GridLayout;
use crate::metrics::JobMetrics;
use crate::passes::DiskSpace;
use crate::remapping::Remapper;
use crate::restoring::ReplicaRestorer;
use crate::result::ResultTracker;
use crate::slow::SlowExclusions;
use crate::{
    batching, holders, layout, lineage, preemption, redirects, speculation, splitting, transitions, waves,
};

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
    job: Arc<JobInfo>,
    execution: Execution,
    layout: GridLayout,
    adoption: Adoption,
    balancer: LoadBalancer,
    remapper: Remapper,
    copier: Copier,
    space: DiskSpace,
    faults: FaultTracker,
    slow: SlowExclusions,
    result: ResultTracker,
    restorer: ReplicaRestorer,
    metrics: JobMetrics,
    /// The tasks that have given up a slot to another job.
    yielded: BTreeSet<TaskId>,
    /// The time that does not count towards the bound.
    extension: Duration,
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
        // The time bound must hold even if every elastic worker is lost.
        let staying = members.iter().filter(|member| !member.id.is_elastic()).count();
        let job = Arc::new(JobInfo::new(id, plan, staying, now));
        let shapes = StageShape::from_plan(&job.plan, &job.splits, &members);
        let outcome = shapes.as_ref().err().cloned().map(Err);
        let graph = TaskGraph::new(shapes.unwrap_or_default(), term);
        let last_stage = graph.stage_count().saturating_sub(1);
        let mut scheduler = Self {
            execution: Execution::new(&job.plan, graph, term),
            layout: GridLayout::default(),
            adoption: Adoption::default(),
            balancer: LoadBalancer::default(),
            remapper: Remapper::default(),
            copier: Copier::default(),
            space: DiskSpace::new(term),
            faults: FaultTracker::new(job.clone()),
            slow: SlowExclusions::default(),
            result: ResultTracker::new(&job.plan.destination, last_stage),
            restorer: ReplicaRestorer::default(),
            metrics: JobMetrics::new(&job.plan.inputs),
            yielded: BTreeSet::new(),
            extension: Duration::ZERO,
            job,
            outcome,
        };
        members.into_iter().for_each(|member| scheduler.add_member(member, now));
        scheduler.recompute_unreplicated_results(now);
        scheduler
    }

    /// Refuses a plan whose job [`Self::new`] would fail at once, because it is malformed or too large.
    pub fn check_plan<'a>(
        plan: &JobPlan,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> Result<(), Failure> {
        let splits = JobSplits::new(&plan.inputs);
        StageShape::from_plan(plan, &splits, &Vec::from_iter(members)).map(drop)
    }

    /// Estimates the memory that a job's scheduler takes, with its decoded plan, and the number of its tasks. Both are zero
    /// if the job would fail at once.
    pub fn estimate_size<'a>(
        plan: &JobPlan,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> (ByteCount, u64) {
        let members = Vec::from_iter(members);
        let splits = JobSplits::new(&plan.inputs);
        let Ok(shapes) = StageShape::from_plan(plan, &splits, &members) else { return (ByteCount(0), 0) };
        let map_groups = layout::count_map_groups(plan, members.len());
        (
            StageShape::estimate_memory(plan, &shapes, members.len(), map_groups),
            StageShape::task_count(plan, &shapes),
        )
    }

    /// Returns the time after which the scheduler fails the job.
    pub fn time_bound(&self) -> Duration {
        self.job.timeout
    }

    /// Leaves out of the time bound the `total` time that the job has lost to other jobs.
    pub fn extend_time_bound(&mut self, total: Duration) {
        self.extension = total;
    }

    /// Adopts output that a worker holds from before its present session, if it matches a task. A merged run of an
    /// earlier leader that is reported after the scheduler has started seldom matches, because its inputs are in new
    /// batches by then.
    pub fn adopt(&mut self, worker: WorkerId, output: TaskOutput, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.consider_output(worker, output, true, now);
    }

    /// Records the end of a [`SchedulerAction::CopyRun`].
    pub fn copy_ended(&mut self, target: WorkerId, run: AttemptId, has_succeeded: bool, now: Duration) {
        let Some(target) = self.find_if_running(target) else { return };
        self.copier.copy_ended(&mut self.execution, target, run, has_succeeded, now);
    }

    /// Records the end of a [`SchedulerAction::FetchFile`].
    pub fn fetch_ended(&mut self, target: WorkerId, file: FileId, has_succeeded: bool) {
        if self.outcome.is_none() && self.restorer.fetch_ended(target, file, has_succeeded) && has_succeeded {
            self.result.add_holder(file, target);
        }
    }

    /// Returns the next task for a worker. `is_queued` says that all of the worker's slots are busy, so the
    /// task would wait behind a running one.
    ///
    /// After `None`, ask again when one of the worker's attempts ends, or on [`SchedulerAction::Wake`].
    pub fn next_task(&mut self, worker: WorkerId, is_queued: bool, now: Duration) -> Option<TaskDescription> {
        self.start(now);
        let index = self.execution.workers.find(worker)?;
        // A job that has succeeded still records who is idle, because a loss before its commit makes it run again.
        let can_take_task = self.outcome.is_none() && self.execution.workers[index].can_take_task(now);
        let mut task = can_take_task.then(|| self.choose_task(index, is_queued, now)).flatten();
        while let Some(whole) = task
            && splitting::split_for_idle_slots(&mut self.execution, whole, now)
        {
            self.metrics.count_start(&self.job, &mut self.execution.graph, whole, now);
            self.execution.graph.mark_started(whole);
            task = self.choose_task(index, is_queued, now);
        }
        self.execution.workers[index].record_request(is_queued, task.is_some(), now);
        let description = self.start_attempt(task?, index, is_queued, now);
        redirects::attempt_started(&mut self.execution, task?, index, now);
        Some(description)
    }

    /// Records a successful attempt. It is safe to repeat a report, and to report an attempt that was
    /// cancelled or belongs to another term.
    pub fn attempt_succeeded(&mut self, worker: WorkerId, output: TaskOutput, now: Duration) {
        let Some(index) = self.find_if_running(worker) else { return };
        match self.execution.attempts.task_of(index, output.attempt) {
            Some(task) => self.complete_attempt(task, index, output, now),
            None => self.consider_output(index, output, false, now),
        }
    }

    /// Records a failed attempt. Report an attempt that never reached its worker as [`TaskError::Cancelled`].
    pub fn attempt_failed(&mut self, worker: WorkerId, attempt: AttemptId, error: TaskError, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        let Some(task) = self.execution.attempts.task_of(worker, attempt) else { return };
        let started = self.execution.end_attempt(task, worker, now).started;
        if let TaskError::InputTooLarge { bytes_by_holder, received } = &error
            && splitting::max_input_bytes(&self.execution, task).is_some()
        {
            return self.split_oversize_task(task, worker, bytes_by_holder, *received, now);
        }
        if let TaskError::RunLost { run, .. } = error
            && waves::run_lost(&mut self.execution, task, run, now)
        {
            return self.execution.requeue_if_stopped(task, now);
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
            self.space.disk_filled(full);
        }
        let failed = FailedAttempt { task, worker, started };
        if let Err(failure) = self.faults.attempt_failed(&mut self.execution, attempt, &failed, error, now) {
            self.fail(failure);
        }
    }

    /// Records a [`TaskError::RunLost`] of an attempt that is still running. It keeps what it has read, and is
    /// redirected once the run has been recomputed. It is safe to repeat a report.
    pub fn input_lost(&mut self, worker: WorkerId, attempt: AttemptId, error: &TaskError, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        let Some(task) = self.execution.attempts.task_of(worker, attempt) else { return };
        if matches!(*error, TaskError::RunLost { run, .. } if waves::run_lost(&mut self.execution, task, run, now))
        {
            return;
        }
        if let Err(failure) = self.faults.input_lost(&mut self.execution, task, worker, error, now) {
            self.fail(failure);
        }
    }

    /// Records that an attempt which waits for lost input has done all that it can without it.
    pub fn attempt_stalled(&mut self, worker: WorkerId, attempt: AttemptId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.execution.attempts.record_stall(worker, attempt, now);
    }

    /// Records the runs that a worker has found corrupt or gone, in answer to [`SchedulerAction::CheckRuns`].
    pub fn runs_checked(&mut self, worker: WorkerId, lost: &[AttemptId], now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.faults.runs_checked(&mut self.execution, worker, lost, now);
    }

    /// Records that a worker crashed while it ran this task. The task's running attempts are restarted, because
    /// they may be on that worker or share a worker with another job. It is safe to repeat a report.
    pub fn task_crashed(&mut self, key: TaskKey, crash: CrashRecord, now: Duration) {
        if self.outcome.is_none() {
            match self.faults.task_crashed(&mut self.execution, key, crash, now) {
                Ok(is_new) if is_new && self.execution.has_started => self.assign_retries(now),
                Ok(_) => {}
                Err(failure) => self.fail(failure),
            }
        }
    }

    /// Forgets the crashes of former members. A faulty machine that loses its disk joins again under a new id, and
    /// would otherwise count as a second worker.
    pub fn forget_crashes_of_former_members(&mut self, is_member: impl Fn(WorkerId) -> bool) {
        self.faults.forget_crashes_of_former_members(is_member);
    }

    /// Records that a worker has joined, has returned after being lost, or has stopped draining.
    pub fn worker_up(&mut self, member: &Member, now: Duration) {
        if self.outcome.is_none() {
            self.add_member(member, now);
            if !member.id.is_elastic() {
                self.recompute_unreplicated_results(now);
                self.restorer.start_fetches(&mut self.execution, &mut self.result, now);
            }
        }
    }

    /// Records whether the result needs two failure domains, now that the cluster's members have changed. With `None`, it
    /// does if the workers that the job has known are in two.
    pub fn set_needs_two_domains(&mut self, needs_two: Option<bool>, now: Duration) {
        if self.outcome.is_none() && self.result.set_needs_two_domains(needs_two) {
            self.recompute_unreplicated_results(now);
        }
    }

    /// Excludes a worker that has returned after repeated losses, if it gets tasks and enough others do. It is safe to
    /// repeat the call.
    pub fn worker_keeps_being_lost(&mut self, worker: WorkerId, until: Duration, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        self.faults.exclusions.exclude_for_restarts(&mut self.execution, worker, until, now);
    }

    /// Records that a worker is draining. It gets no new tasks or replicas, but still serves its runs.
    pub fn worker_draining(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        transitions::drain(&mut self.execution, worker, now);
    }

    /// Records that a worker is about to stop or to leave the cluster. It drains, and its runs are moved or recomputed. It
    /// is safe to repeat the call.
    pub fn worker_leaving(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        transitions::leave(&mut self.execution, worker, now);
    }

    /// Returns whether the job is only mapping, and has more to map. A silent worker then holds up no other, so acting on an
    /// early suspicion could only waste work.
    pub fn can_wait_for_suspects(&self) -> bool {
        let Execution { graph, attempts, .. } = &self.execution;
        let needs_no_peer = |stage: usize| graph[stage].is_map() && graph[stage].node().consumer.is_some();
        (0..graph.stage_count()).all(|stage| needs_no_peer(stage) || !attempts.is_stage_running(stage))
            && self.has_ready_tasks()
    }

    /// Records that a worker may be dead. Follow this with [`JobScheduler::worker_lost`] or
    /// [`JobScheduler::worker_cleared`]. It is safe to repeat the call.
    pub fn worker_suspected(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker).filter(|_| self.execution.has_started) else {
            return;
        };
        transitions::suspect(&mut self.execution, worker, now);
        let tasks = self.result.remove_unreplicated(self.execution.workers[worker].id);
        if !tasks.is_empty() {
            lineage::invalidate(&mut self.execution, tasks, now);
        }
    }

    /// Records that a suspected worker has been heard from, and has not restarted.
    pub fn worker_cleared(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if self.execution.workers.clear_suspicion(worker) {
            let is_excluded = self.faults.exclusions.is_excluded(worker);
            transitions::reinstate(&mut self.execution, worker, is_excluded, now);
        }
    }

    /// Records that a worker is dead or has restarted. Its attempts and its replicas of the result are gone, and so
    /// are its runs unless it returns and has them adopted.
    pub fn worker_lost(&mut self, worker: WorkerId, now: Duration) {
        let Some(worker) = self.find_if_running(worker) else { return };
        if transitions::mark_dead(&mut self.execution, worker, now) {
            self.adoption.forget_holder(worker);
            self.copier.worker_lost(worker);
            self.faults.worker_lost(worker);
            let id = self.execution.workers[worker].id;
            self.restorer.worker_lost(&self.result, id, now);
            if !id.is_elastic() || self.result.is_holder(id) {
                self.recompute_unreplicated_results(now);
            }
        }
    }

    /// Returns whether attempts have timed out on links that no single worker explains. The caller should then have all
    /// workers check their links, and call [`Self::links_checked`].
    pub fn wants_link_check(&self) -> bool {
        self.outcome.is_none() && self.faults.exclusions.wants_link_check()
    }

    /// Records the pairs of live workers that could not reach each other.
    pub fn links_checked(&mut self, broken: &[(WorkerId, WorkerId)], now: Duration) {
        if self.outcome.is_none() {
            let workers = &self.execution.workers;
            let links =
                broken.iter().filter_map(|&(caller, peer)| workers.find(caller).zip(workers.find(peer)));
            self.faults.exclusions.links_checked(links, now);
            self.faults.exclusions.review(&mut self.execution, now);
        }
    }

    /// Says how much disk and memory the job's runs and files could take now. Until the first call, there is no limit.
    pub fn offer_space(&mut self, space: ByteCount) {
        self.space.offer(space);
    }

    /// Sets the complete list of slow workers. Call it before the scheduler starts, and with every tick.
    pub fn set_slow_workers(&mut self, slow: &[(WorkerId, Slowdown)], now: Duration) {
        if self.outcome.is_none() {
            self.slow.update(&self.job, &mut self.execution, &self.faults.exclusions, slow, now);
        }
    }

    /// Sets the complete list of the workers that are known to be slower than most.
    pub fn set_weak_workers(&mut self, weak: impl IntoIterator<Item = (WorkerId, Weakness)>) {
        let Execution { workers, speeds, .. } = &mut self.execution;
        speeds.set_known(weak.into_iter().filter_map(|(id, it)| Some((workers.find(id)?, it))).collect());
    }

    /// Returns the workers that have run this job's tasks far more slowly than most, each with its [`Weakness::pace`].
    pub fn weak_paces(&self) -> impl Iterator<Item = (WorkerId, f64)> {
        let Execution { graph, workers, speeds, .. } = &self.execution;
        speeds.weak_paces(graph).map(|(worker, pace)| (workers[worker].id, pace))
    }

    /// Call this before [`Self::next_task`].
    pub fn set_free_disk(&mut self, worker: WorkerId, bytes: ByteCount) {
        if let Some(worker) = self.execution.workers.find(worker) {
            self.execution.workers[worker].free_disk = Some(bytes);
        }
    }

    /// Returns the live workers that are excluded for their failures. Slow workers are not among them.
    pub fn excluded_workers(&self) -> impl Iterator<Item = (WorkerId, &ExcludedWorkerReport)> {
        let current = self.faults.exclusions.current();
        current.map(|(worker, report)| (self.execution.workers[worker].id, report))
    }

    /// Returns whether most workers keep losing the job's runs. It then ends only if it makes them faster than that.
    pub fn keeps_losing_runs(&self) -> bool {
        self.faults.exclusions.are_losses_widespread(&self.execution.workers)
    }

    /// Returns whether a worker is running an attempt, or holds a run or a replica that the job may still
    /// need. After a success it still needs the result's holders, since no table lists them until the commit.
    pub fn needs_worker(&self, id: WorkerId) -> bool {
        let holds_result = || self.result.is_holder(id);
        let Some(worker) = self.find_if_running(id) else {
            return matches!(self.outcome, Some(Ok(_))) && holds_result();
        };
        self.execution.depends_on(worker)
            || self.execution.attempts.iter().any(|(.., attempt)| attempt.replicas.contains(&id))
            || holds_result()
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
        if let Err(failure) = self.faults.tick(&mut self.execution, now) {
            return self.fail(failure);
        }
        self.assign_retries(now);
        batching::close_idle_batches(&mut self.execution, now);
        self.make_room(now);
        waves::tick(&mut self.execution, now);
        self.remapper.tick(&mut self.execution, now);
        self.copier.tick(&mut self.execution, now);
        self.restorer.start_fetches(&mut self.execution, &mut self.result, now);
        redirects::update_all(&mut self.execution, now);
        preemption::preempt_waiting_readers(&mut self.execution, now);
        let open_stages = self.open_stages();
        self.balancer.rebalance(&mut self.execution, open_stages, now);
        self.execution.wake_for_fragments(now);
        if redirects::startable_tasks(&self.execution, open_stages).flatten().next().is_some() {
            self.execution.wake_all(now);
        }
        self.metrics.update_progress(&self.job, &self.execution, now);
        if let Err(failure) = self.result.check_stall(&self.execution.workers, now) {
            self.fail(failure);
        }
        if now > self.job.created + self.job.timeout + self.extension {
            let seconds = self.job.timeout.as_secs();
            let cause = self.faults.describe_delay(&self.execution, now);
            let message = format!("the job did not end within its bound of {seconds} s: {cause}");
            self.fail(Failure::new(FailureKind::Faults, message));
        }
    }

    /// Returns whether any task is waiting only for a slot.
    pub fn has_ready_tasks(&self) -> bool {
        self.execution.graph.has_ready_tasks(self.open_stages())
    }

    /// Returns about how many tasks are waiting only for slots.
    pub fn ready_tasks(&self) -> usize {
        let groups = self.execution.graph.stages().iter().flat_map(|stage| &stage.groups);
        groups.map(|group| group.ready() as usize).sum()
    }

    /// Returns the slots of the workers that may take the job's tasks.
    pub fn usable_slots(&self) -> u32 {
        self.execution.usable_slots()
    }

    /// Estimates how many tasks the job has in all.
    pub fn expected_tasks(&self) -> u64 {
        self.execution.graph.stages().iter().map(|stage| u64::from(stage.expected_tasks())).sum()
    }

    /// Returns the workers on which the job wants another slot. The list is empty while `share` of its attempts can
    /// make progress.
    pub fn wanted_workers(&self, share: usize) -> Vec<WorkerId> {
        match self.outcome {
            Some(_) => Vec::new(),
            None => preemption::wanted_workers(&self.execution, self.open_stages(), share),
        }
    }

    /// Preempts an attempt on one of `workers` for another job, and returns whether it found one. The job keeps `share`
    /// attempts that can make progress. If that is zero, the caller must limit how often it asks.
    pub fn yield_slot(&mut self, workers: &[WorkerId], share: usize, now: Duration) -> bool {
        self.outcome.is_none()
            && preemption::yield_slot(&mut self.execution, &mut self.yielded, workers, share, now)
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

    /// Returns the progress of a job of this age, corrected by the plan's estimate of its time.
    pub fn progress_at(&self, age: Duration) -> f64 {
        self.job.plan.estimates.corrected_progress(self.progress(), age.as_secs_f64())
    }

    /// Returns the input size of all map attempts that this scheduler has started, including repeated ones.
    pub fn input_bytes_started(&self) -> ByteCount {
        self.metrics.input_bytes_started()
    }

    /// Returns how many attempts this scheduler has started, including speculative ones. The first attempts at all of a
    /// task's fragments count as one.
    pub fn attempts_started(&self) -> u64 {
        self.execution.attempts.started() - self.metrics.further_fragments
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
        let excluded_workers = self.faults.exclusions.history().to_vec();
        JobReport { progress: self.progress(), redone: self.redone(), excluded_workers, ..report }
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
        if execution.graph.stages().iter().any(|stage| stage.metrics.accepted() > 0) {
            execution.workers.record_disruption();
        }
        self.layout.form_groups(&self.job, execution, &self.adoption, now);
        self.adoption.keep_disjoint_batches(execution, now);
        batching::start(execution, now);
        layout::distribute_splits(&self.job, execution);
        self.assign_retries(now);
        self.finish_if_complete();
    }

    /// Handles output that belongs to no running attempt.
    fn consider_output(&mut self, worker: WorkerIdx, output: TaskOutput, is_held: bool, now: Duration) {
        if let Some(wave) = output.wave.filter(|wave| !wave.is_last) {
            return waves::adopt(&mut self.execution, worker, wave, &output, is_held);
        }
        let stage = usize::from(output.stage.0);
        if output.pass != self.execution.graph.output_pass(stage, &output.fragment).map(|pass| pass.id) {
            return self.execution.drop_run(worker, output.attempt);
        }
        let decision = self.adoption.consider(&self.execution, worker, &output, is_held);
        if matches!(decision, AdoptionDecision::Candidate | AdoptionDecision::Accept(_))
            && output.stats.milliseconds > 0
        {
            self.execution.graph[stage]
                .metrics
                .add_to_mean(Duration::from_millis(output.stats.milliseconds.into()));
        }
        match decision {
            AdoptionDecision::Ignore => {}
            AdoptionDecision::Candidate => {
                self.metrics.count_traffic(&mut self.execution, stage, worker, &output.stats)
            }
            AdoptionDecision::Accept(task) => self.accept(task, worker, output, now),
            AdoptionDecision::AddHolder(task) => {
                holders::add(&mut self.execution, task, worker, output.attempt, now)
            }
            AdoptionDecision::Drop => self.execution.drop_run(worker, output.attempt),
        }
    }

    fn choose_task(&mut self, worker: WorkerIdx, is_queued: bool, now: Duration) -> Option<TaskId> {
        let open_stages = self.open_stages();
        let mut dispatcher =
            Dispatcher { execution: &mut self.execution, balancer: &self.balancer, worker, open_stages, now };
        dispatcher.take(self.faults.crashes(), self.faults.retries(), is_queued)
    }

    fn make_room(&mut self, now: Duration) {
        let was_full = self.space.is_full(&self.execution);
        let deleted = self.space.review(&mut self.execution, &self.result, now);
        if !deleted.is_empty() {
            self.copier.runs_deleted(&deleted);
            if was_full {
                self.faults.disks_freed(now);
            }
        }
    }

    fn assign_retries(&mut self, now: Duration) {
        let open_stages = self.open_stages();
        self.faults.assign_retries(&mut self.execution, open_stages, now);
    }

    fn add_member(&mut self, member: &Member, now: Duration) {
        if transitions::add_member(&mut self.execution, member, now) && !member.id.is_elastic() {
            self.result.failure_domains_changed();
        }
    }

    fn recompute_unreplicated_results(&mut self, now: Duration) {
        let tasks = self.result.workers_changed(&self.execution.workers);
        lineage::invalidate(&mut self.execution, tasks, now);
    }

    fn start_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        is_queued: bool,
        now: Duration,
    ) -> TaskDescription {
        let execution = &mut self.execution;
        let mut replicas = Vec::new();
        if execution.graph.writes_files(task) {
            replicas = self.result.choose_replicas(execution, &self.faults.exclusions, worker);
        }
        let inputs = execution.inputs_of(task);
        self.metrics.connections.add(worker, &inputs.holders);
        self.metrics.count_start(&self.job, &mut execution.graph, task, now);
        let node = execution.graph[task.stage].node();
        let fragment = execution.graph.fragments().describe(task);
        TaskDescription {
            input_pass: execution.graph.input_pass(task.stage).map(|pass| pass.id),
            output_pass: execution.graph.output_pass(task.stage, &fragment).cloned(),
            materialized: self.result.input_of(node, task.index),
            consumer: node
                .consumer
                .map(|stage| RunConsumer { stage: StageId(stage as u16), first_piece: node.first_piece }),
            job: self.job.id,
            attempt: execution.start_attempt(task, worker, replicas.clone(), is_queued, now),
            stage: StageId(task.stage as u16),
            ranges: execution.graph[task.stage].ranges_of(task.index),
            fragment,
            wave: execution.attempts.get(task, worker).wave.as_ref().map(|it| it.wave),
            coverage: inputs.coverage.clone(),
            sources: inputs.sources_for(worker),
            input_bytes: ByteCount(execution.graph.input_bytes(task)),
            max_input_bytes: splitting::max_input_bytes(execution, task)
                .filter(|_| execution.graph.has_inputs(task)),
            replica_targets: replicas,
        }
    }

    /// Handles the output of a running attempt. Output that is not exactly what was asked for fails the job.
    fn complete_attempt(&mut self, mut task: TaskId, worker: WorkerIdx, output: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        let attempt = execution.end_attempt(task, worker, now);
        let ranges = execution.graph[task.stage].ranges_of(task.index);
        let coverage = attempt.wave.as_ref().map_or_else(|| execution.coverage(task), |wave| wave.coverage());
        let is_same_task = usize::from(output.stage.0) == task.stage
            && output.wave == attempt.wave.as_ref().map(|it| it.wave)
            && output.fragment == execution.graph.fragments().describe(task);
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
        let elapsed = now.saturating_sub(attempt.started);
        let metrics = &mut execution.graph[task.stage].metrics;
        match task.is_fragment() {
            true => metrics.record_fragment_end(now),
            false => metrics.record_task_time(task.index, worker, elapsed, now),
        }
        execution.speeds.record_run(&execution.graph, task, worker, output.stats.run_bytes.0, elapsed);
        let stalled = speculation::stalled_attempts(execution, task, elapsed, now);
        self.faults.attempt_succeeded(execution, task, worker, &attempt);
        if is_partial {
            let Some(fragment) = splitting::split_off_unread(execution, task, &output.coverage, now) else {
                execution.drop_run(worker, output.attempt);
                return execution.requeue_if_stopped(task, now);
            };
            task = fragment;
        }
        match attempt.wave.filter(|it| !it.wave.is_last) {
            Some(wave) => {
                self.metrics.count_traffic(execution, task.stage, worker, &output.stats);
                waves::wave_ended(execution, task, worker, &wave, &output, now);
                self.faults.task_accepted(execution, task, worker, true, now);
            }
            None => self.accept(task, worker, output, now),
        }
        if self.execution.graph.state(task) == TaskState::Running {
            let failed = FailedAttempt { task, worker, started: attempt.started };
            let error = "its result has too few replicas";
            if let Err(failure) = self.faults.handle_local_error(&mut self.execution, &failed, error, now) {
                self.fail(failure);
            }
        }
        for (other, started) in stalled {
            // A remote read says nothing about its worker.
            if self.execution.workers[other].is_in(task.stage, self.execution.graph.group_of(task)) {
                self.execution.speeds.record_overtaken(&self.execution.graph, task, other, now - started);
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
    fn accept(&mut self, task: TaskId, worker: WorkerIdx, mut output: TaskOutput, now: Duration) {
        let execution = &mut self.execution;
        let Some(age) = execution.graph.age_of(output.attempt) else { return };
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
        execution.cancel_all(task, now);
        execution.mark_done(task, worker, output.attempt.serial, age);
        self.metrics.count_accepted(execution, task, worker, &output.stats);
        if execution.has_started {
            waves::record_waits(execution, task, worker, &output.stats);
            batching::publish_run(execution, task, output.stats.run_bytes.0, now);
            if is_recomputation {
                preemption::preempt_waiting_readers(execution, now);
            }
        }
        self.copier.task_accepted(&self.job, execution, task, &output.stats, now);
        self.faults.task_accepted(execution, task, worker, is_recomputation, now);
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
