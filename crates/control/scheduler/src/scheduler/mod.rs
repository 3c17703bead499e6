//! [`JobScheduler`], which receives a job's events and passes each one to the parts that it concerns.
//!
//! This file has the job's life: its start, its ticks and its end.

mod attempts;
mod reports;
mod workers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{
    AttemptId, ByteCount, CoverageReport, Failure, FailureKind, FileId, JobId, JobPlan, JobSplits, Member,
    TableManifest, TaskKey, WorkerId,
};

use crate::action::SchedulerAction;
use crate::balance::LoadBalancer;
use crate::copies::Copier;
use crate::crashes::CrashRecord;
use crate::execution::adoption::Adoption;
use crate::execution::layout::GridLayout;
use crate::execution::{Execution, batching, layout, lineage, transitions};
use crate::faults::FaultTracker;
use crate::graph::{MemoryLimits, StageShape, TaskGraph};
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::metrics::JobMetrics;
use crate::passes::DiskSpace;
use crate::reduce_side::Relief;
use crate::remapping::Remapper;
use crate::restoring::ReplicaRestorer;
use crate::result::ResultTracker;
use crate::result_room::ResultRoom;
use crate::runs::InvariantChecks;
use crate::slow::SlowExclusions;
use crate::waiting::Waiter;
use crate::work::StepBudget;
use crate::{preemption, redirects};

/// The parts of a tick. Each may look at every attempt or run, so a very large job takes several ticks for them all.
const REVIEWS: [fn(&mut JobScheduler, Duration); 10] = [
    JobScheduler::review_attempts,
    JobScheduler::make_room,
    |it, now| it.remapper.tick(&mut it.execution, now),
    |it, now| it.copier.tick(&mut it.execution, now),
    |it, now| it.restorer.start_fetches(&mut it.execution, &mut it.result, now),
    |it, now| redirects::update_all(&mut it.execution, now),
    |it, now| preemption::preempt_waiting_readers(&mut it.execution, now),
    JobScheduler::review_owners,
    JobScheduler::review_idle_workers,
    |it, now| it.metrics.update_progress(&it.job, &it.execution, now),
];
/// A small job is not held up by a large one.
const MIN_OPERATIONS_PER_TICK: u64 = StepBudget::OPERATIONS / 32;
/// Steady losses may use up every tick's budget.
const MAX_TICKS_WITHOUT_REVIEW: u32 = 10;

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
    relief: Relief,
    remapper: Remapper,
    copier: Copier,
    space: DiskSpace,
    result_room: ResultRoom,
    waiter: Waiter,
    faults: FaultTracker,
    slow: SlowExclusions,
    result: ResultTracker,
    restorer: ReplicaRestorer,
    metrics: JobMetrics,
    /// The tasks that have given up a slot to another job.
    yielded: BTreeSet<TaskId>,
    /// The time that does not count towards the bound.
    extension: Duration,
    next_review: usize,
    ticks_without_review: u32,
    checks: InvariantChecks,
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
        let graph = TaskGraph::new(shapes.unwrap_or_default());
        let limits = MemoryLimits::of(&members);
        let last_stage = graph.stage_count().saturating_sub(1);
        let mut scheduler = Self {
            execution: Execution::new(&job.plan, graph, term, limits.cached_sources),
            layout: GridLayout::default(),
            adoption: Adoption::default(),
            balancer: LoadBalancer::default(),
            relief: Relief::default(),
            remapper: Remapper::default(),
            copier: Copier::new(limits.copies),
            space: DiskSpace::new(term),
            result_room: ResultRoom::default(),
            waiter: Waiter::default(),
            faults: FaultTracker::new(job.clone()),
            slow: SlowExclusions::default(),
            result: ResultTracker::new(&job.plan.destination, last_stage, StageShape::max_files(&members)),
            restorer: ReplicaRestorer::default(),
            metrics: JobMetrics::new(&job.plan.inputs),
            yielded: BTreeSet::new(),
            extension: Duration::ZERO,
            next_review: 0,
            ticks_without_review: 0,
            checks: InvariantChecks::default(),
            job,
            outcome,
        };
        transitions::expect_members(&mut scheduler.execution, members.len());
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

    /// Returns the part of that estimate which even the smallest job has.
    pub fn min_size(workers: usize) -> ByteCount {
        StageShape::min_memory(workers)
    }

    /// Returns the time after which the scheduler fails the job.
    pub fn time_bound(&self) -> Duration {
        self.job.timeout
    }

    /// Leaves out of the time bound the `total` time that the job has lost to other jobs.
    pub fn extend_time_bound(&mut self, total: Duration) {
        self.extension = total;
    }

    /// Records the end of a [`SchedulerAction::CopyRun`], or of saving or opening a run.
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

    /// Says how much disk and memory the job's runs and files could take now. Until the first call, there is no limit.
    pub fn offer_space(&mut self, space: ByteCount) {
        self.space.offer(space);
    }

    /// Says how much space the job could have in all if the others ended, and what absent members and deletions will add to it.
    pub fn set_max_space(&mut self, at_hand: ByteCount, awaited: ByteCount) {
        self.space.set_max_space(at_hand, awaited);
    }

    /// Says which absent members are expected back, and how much space is missing for only a while. Call it with every tick.
    pub fn set_awaited(
        &mut self,
        members: impl IntoIterator<Item = WorkerId>,
        space: ByteCount,
        now: Duration,
    ) {
        let members = members.into_iter().filter_map(|id| self.execution.workers.find(id)).collect();
        self.waiter.set_awaited(&mut self.execution, members, now);
        self.space.set_returning(space);
    }

    /// Returns whether the job cannot end without absent members or their space, and so leaves their work undone.
    pub fn is_waiting(&self) -> bool {
        self.execution.wait.is_some()
    }

    /// Returns about how much space the job's runs and files take.
    pub fn held_space(&self) -> ByteCount {
        self.space.held()
    }

    /// The part of [`Self::held_space`] that the job gives back at its end, whatever it saves.
    pub fn held_runs(&self) -> ByteCount {
        let files = self.result.stored_bytes(0..self.execution.graph.stage_count());
        ByteCount(self.held_space().0.saturating_sub(files.0))
    }

    /// The files that the job counts on, of its result and of its materialized edges.
    pub fn files(&self) -> impl Iterator<Item = &tidewater_types::StoredFile> {
        self.result.all_files()
    }

    /// Gives the job the ledger's latest figures, by which it places replicas.
    pub fn set_replica_rooms(&mut self, rooms: Arc<crate::ReplicaRooms>) {
        self.result.rooms = rooms;
    }

    /// Says whether a holder of an input file is expected back. Meanwhile, failures to read the file use up no retries.
    pub fn set_file_awaited(&mut self, file: FileId, is_awaited: bool) {
        match is_awaited {
            true => self.faults.awaited_files.insert(file),
            false => self.faults.awaited_files.remove(&file),
        };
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
        self.tick_within(StepBudget::begin(), now);
    }

    /// Like [`Self::tick`], but leaves to the next ticks the reviews for which `budget` has no room.
    pub fn tick_within(&mut self, budget: StepBudget, now: Duration) {
        self.start(now);
        if self.outcome.is_some() {
            return;
        }
        if self.metrics.receipt(&self.job, &self.execution.graph).is_some() {
            return self.await_replicas(now);
        }
        let own = StepBudget::begin();
        self.review_wait(now);
        self.ticks_without_review += 1;
        let may_wait = |ticks| budget.is_spent() && ticks <= MAX_TICKS_WITHOUT_REVIEW;
        // The next step settles the losses, when it polls the actions.
        if may_wait(self.ticks_without_review) && !self.execution.is_settled() {
            return;
        }
        lineage::settle(&mut self.execution);
        for _ in 0..REVIEWS.len() {
            if may_wait(self.ticks_without_review) && own.used() > MIN_OPERATIONS_PER_TICK {
                break;
            }
            REVIEWS[self.next_review](self, now);
            (self.next_review, self.ticks_without_review) = ((self.next_review + 1) % REVIEWS.len(), 0);
            if self.outcome.is_some() {
                return;
            }
        }
        if let Err(failure) =
            self.result.check_stall(&self.execution.workers, now).and(self.result.check_count())
        {
            self.fail(failure);
        }
        if self.is_overdue(now) {
            let seconds = self.job.timeout.as_secs();
            let cause = self.faults.describe_delay(&self.execution, now);
            let message = format!("the job did not end within its bound of {seconds} s: {cause}");
            self.fail(Failure::new(FailureKind::Faults, message));
        }
    }

    /// Returns whether any task is waiting only for a slot.
    pub fn has_ready_tasks(&self) -> bool {
        !self.is_waiting() && self.execution.graph.has_ready_tasks(self.open_stages())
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

    /// Panics if the record of the job's runs is inconsistent. It is meant for simulations, which call it after every event.
    pub fn assert_invariants(&mut self) {
        let execution = &self.execution;
        if self.checks.is_due(
            execution.runs(),
            &execution.graph,
            &execution.workers,
            execution.worker_changes,
        ) {
            execution.runs().assert_invariants(&execution.graph, &execution.workers);
            if execution.is_settled() {
                execution.runs().assert_no_spare_is_dead(&execution.workers);
            }
            execution.workers.assert_totals();
        }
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
            execution.record_disruption();
        }
        self.layout.form_groups(&self.job, execution, &self.adoption, now);
        self.adoption.keep_disjoint_batches(execution, now);
        batching::start(execution, now);
        layout::distribute_splits(&self.job, execution);
        self.adoption.resume_attempts(execution, now);
        self.review_wait(now);
        self.assign_retries(now);
        self.finish_if_complete();
    }

    fn review_attempts(&mut self, now: Duration) {
        if let Err(failure) = self.faults.tick(&mut self.execution, now) {
            return self.fail_after_faults(failure);
        }
        self.adoption.resume_attempts(&mut self.execution, now);
        self.assign_retries(now);
        let has_spare_disk = self.space.has_spare(&self.execution.graph);
        batching::close_idle_batches(&mut self.execution, has_spare_disk, now);
    }

    fn review_wait(&mut self, now: Duration) {
        let room = self.space.room(&self.execution, &self.result);
        let age = now.saturating_sub(self.job.created);
        let time_left = (self.job.timeout + self.extension).saturating_sub(age);
        let wait = self.waiter.review(&mut self.execution, room, (age, time_left), now);
        if self.is_waiting() && wait.is_none() {
            self.space.wait_ended(&self.execution, &self.result);
        }
        if self.is_waiting() != wait.is_some() {
            self.faults.disks_freed(now);
        }
        self.execution.set_wait(wait, now);
    }

    fn is_overdue(&self, now: Duration) -> bool {
        now > self.job.created + self.job.timeout + self.extension
    }

    /// This is the whole tick of a save whose tasks are all done. It never fails for a replica that it can do without.
    fn await_replicas(&mut self, now: Duration) {
        self.restorer.start_fetches(&mut self.execution, &mut self.result, now);
        if self.is_overdue(now) {
            self.restorer.stop_waiting();
        }
        self.finish_if_complete();
    }

    fn review_owners(&mut self, now: Duration) {
        let room = self.space.room_for_repeats(&self.execution.graph);
        self.relief.review(&mut self.execution, room, now);
    }

    fn review_idle_workers(&mut self, now: Duration) {
        let open_stages = self.open_stages();
        self.balancer.rebalance(&mut self.execution, open_stages, now);
        if !self.execution.graph.fragments().ready().is_empty()
            || redirects::startable_tasks(&self.execution, open_stages).flatten().next().is_some()
        {
            self.execution.wake_idle(usize::MAX, now);
        }
    }

    fn fail_after_faults(&mut self, failure: Failure) {
        self.fail(self.space.with_sizes(failure, &self.execution.graph, &self.result));
    }

    fn make_room(&mut self, now: Duration) {
        if self.is_waiting() {
            return;
        }
        let room = self.space.check_room_for_files(&self.execution, &self.result);
        if let Err(failure) = room.and(self.space.check_projected_files(&self.execution.graph, &self.result))
        {
            return self.fail(failure);
        }
        self.result
            .set_short_of_space(self.space.is_reserved_for_result(&self.execution.graph, &self.result));
        self.result_room.review(&mut self.execution, self.result.replicas_wanted(), now);
        let deleted = self.space.review(&mut self.execution, &self.result, now);
        if !deleted.is_empty() {
            self.copier.runs_deleted(&deleted);
            self.faults.disks_freed(now);
            if let Err(failure) = self.space.check_time_of_passes(&self.execution, self.job.timeout) {
                self.fail(failure);
            }
        }
    }

    fn assign_retries(&mut self, now: Duration) {
        let open_stages = self.open_stages();
        self.faults.assign_retries(&mut self.execution, open_stages, now);
    }

    fn finish_if_complete(&mut self) {
        if self.restorer.delays_end() {
            return;
        }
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
