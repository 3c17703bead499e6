//! The leader's job manager. It decides which jobs run, which job gets a free slot, and when a job ends.
//!
//! Each running job has its own scheduler, which knows nothing of other jobs. [`sharing`] divides the slots.

mod admission;
mod attempts;
mod awaited;
mod completion;
mod coordinators;
mod crashes;
mod crowding;
mod exclusions;
mod link_check;
mod losses;
mod newcomers;
mod pools;
mod queue;
mod running;
mod sharing;
mod waiters;
mod weak_workers;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use tidewater_memory::WorkerBudget;
use tidewater_scheduler::{CompletedJob, JobScheduler, SchedulerAction, StepBudget};
use tidewater_types::{
    ByteCount, Failure, FileId, JobId, JobReport, JobState, Priority, RedoneReport, TaskOutput, WorkerId,
};

use self::admission::Admission;
use self::completion::WorkerLists;
use self::coordinators::Coordinators;
use self::crashes::CrashReports;
use self::exclusions::Exclusions;
use self::link_check::LinkCheck;
use self::losses::LossHistory;
use self::pools::Pools;
use self::running::{RunningJob, RunningJobs, saves};
use self::waiters::Waiters;
use self::weak_workers::WeakWorkers;
use super::ledger::Demand;
use super::sessions::{Session, Sessions};

use crate::catalog::{CatalogCommand, OpenJob, PlanSize};
use crate::context::ControlContext;
use crate::history::{AttemptCounts, CountsByStage, Timeline};
use crate::message::{SavedRun, WorkerCommand};

/// A log entry costs an fsync on every worker, so a job's redone work is recorded at most this often.
const REDONE_RECORD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct JobManager {
    running: RunningJobs,
    /// The jobs whose end has been proposed.
    ending: BTreeSet<JobId>,
    /// The workers that may have a free slot and a task to fill it.
    offers: BTreeSet<WorkerId>,
    queue_has_changed: bool,
    has_synced: bool,
    /// Whether actions or offers have been left for a later step, and whether that was in the present one.
    has_backlog: bool,
    is_step_spent: bool,
    /// The number of workers at the last review, and its outcome.
    coordinators: Option<(usize, Coordinators)>,
    pub worker_lists: WorkerLists,
    pub exclusions: Exclusions,
    pub crash_reports: CrashReports,
    pub link_check: LinkCheck,
    admission: Admission,
    pools: Pools,
    waiters: Waiters,
    losses: LossHistory,
    weak_workers: WeakWorkers,
}

impl JobManager {
    pub fn mark_queue_dirty(&mut self) {
        self.queue_has_changed = true;
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    pub fn end_step(&mut self) {
        self.is_step_spent = false;
    }

    pub fn offer(&mut self, worker: WorkerId) {
        self.offers.insert(worker);
    }

    /// Stops or resumes the members' tasks if the cluster has grown or shrunk. They may be the last workers left.
    pub fn review_coordinators(&mut self, cx: &ControlContext, sessions: &Sessions) {
        if self.coordinators.is_some_and(|(workers, _)| workers == cx.worker_count()) {
            return;
        }
        let present = Coordinators::of(cx);
        let earlier = self.coordinators.replace((cx.worker_count(), present)).map(|(_, earlier)| earlier);
        for id in cx.catalog.members.iter().map(|member| member.id).take_while(|_| earlier != Some(present)) {
            if present.include(cx, id) {
                self.worker_leaving(cx, id);
            } else if sessions.get(id).is_some_and(Session::is_active) && !takes_no_tasks(cx, sessions, id) {
                self.worker_up(cx, sessions, id);
            }
        }
    }

    /// Tells the jobs how many failure domains their results need. Call it also when a member begins to drain.
    pub fn membership_changed(&mut self, cx: &ControlContext) {
        let has_two_domains = cx.catalog.members.span_failure_domains();
        for (&id, job) in &mut self.running {
            let needs_two = match (saves(cx, id), has_two_domains) {
                (true, true) => Some(true),
                // Several workers in one failure domain cannot save, so the job's only hope is another worker.
                (true, false) => (cx.catalog.members.count() == 1).then_some(false),
                (false, true) => None,
                (false, false) => Some(false),
            };
            job.update_schedule(|schedule| schedule.set_needs_two_domains(needs_two, cx.uptime));
        }
        if !has_two_domains {
            // They may be idle, because a result was waiting for a second failure domain.
            self.offers.extend(cx.workers().map(|member| member.id));
        }
    }

    pub fn worker_leaving(&mut self, cx: &ControlContext, worker: WorkerId) {
        self.running.values_mut().for_each(|job| announce_leaving(cx, &mut job.schedule, worker));
    }

    pub fn worker_lost(&mut self, cx: &ControlContext, worker: WorkerId, session: &Session) {
        self.exclusions.forget(worker);
        self.link_check.worker_lost(worker);
        let was_needed = self.running.values().any(|job| job.schedule.needs_worker(worker));
        self.losses.worker_lost(worker, was_needed, cx.worker_count(), cx.uptime);
        for (id, job) in &mut self.running {
            job.attempts =
                job.attempts.saturating_sub(session.attempts.iter().filter(|(of, _)| of == id).count());
            job.update_schedule(|schedule| schedule.worker_lost(worker, cx.uptime));
            job.record_loss(worker, cx.age(*id));
            // The check must start again, because the scheduler has removed this worker from the result's
            // holders.
            job.replica_check = None;
        }
    }

    /// Records the loss of a worker that was alive under the previous leader and never reported to this one.
    pub fn worker_missed(&mut self, cx: &ControlContext, worker: WorkerId) {
        for (&id, job) in &mut self.running {
            job.record_loss(worker, cx.age(id));
            job.inherited.add(RedoneReport { lost_workers: vec![worker.to_string()], ..Default::default() });
        }
    }

    /// Logs the work that each job has redone for lost workers, so that a later leader can report it.
    fn record_redone(&mut self, cx: &mut ControlContext) {
        for (&id, job) in &mut self.running {
            job.timestamp_losses(id, cx.age(id));
            let redone = job.redone();
            let has_changed = cx.catalog.jobs.open(id).is_some_and(|open| open.redone != redone);
            let names_a_worker = !redone.lost_workers.is_empty() || !redone.silent_workers.is_empty();
            if has_changed && names_a_worker && cx.uptime >= job.next_redone_record {
                job.next_redone_record = cx.uptime + REDONE_RECORD_INTERVAL;
                cx.propose(&CatalogCommand::RecordRedone { id, redone });
            }
        }
    }

    pub fn sync_suspects(&mut self, cx: &ControlContext, sessions: &mut Sessions) {
        let cleared = sessions.review_suspects(cx);
        let budget = StepBudget::begin();
        for job in self.running.values_mut() {
            for &worker in &cleared {
                job.update_schedule(|schedule| schedule.worker_cleared(worker, cx.uptime));
            }
            // Those for which there is no time are still suspects at the next tick.
            for (worker, is_overdue) in sessions.suspects.iter().take_while(|_| !budget.is_spent()) {
                if is_overdue || !job.schedule.can_wait_for_suspects() {
                    job.schedule.worker_suspected(worker, cx.uptime);
                }
            }
        }
    }

    /// Has the workers check their links if a job wants that, and passes on what they have found.
    pub fn check_links(&mut self, cx: &ControlContext, sessions: &mut Sessions) {
        if let Some(broken) = self.link_check.finish(cx.uptime) {
            self.running.values_mut().for_each(|job| job.schedule.links_checked(&broken, cx.uptime));
        }
        if self.running.values().any(|job| job.schedule.wants_link_check()) {
            self.link_check.start(cx, sessions);
        }
    }

    pub fn sync_slow_workers(&mut self, cx: &ControlContext, sessions: &Sessions) {
        for (&id, job) in &mut self.running {
            job.sync_slow_workers(cx, sessions, cx.age(id).as_secs_f64());
        }
    }

    /// Handles a new entry in a job's crash history.
    pub fn crash_logged(&mut self, cx: &ControlContext, id: JobId) {
        if let Some((job, open)) = self.running.get_mut(&id).zip(cx.catalog.jobs.open(id)) {
            crashes::replay(cx, open, &mut job.schedule);
        }
    }

    /// Returns whether a new job or upload fits on the disks. If it returns false, the client must ask again.
    pub fn has_disk(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        id: JobId,
        needed: ByteCount,
    ) -> Result<bool, Failure> {
        self.admission.has_disk(cx, sessions, &self.running, id, needed)
    }

    /// Refuses a submission for now if the queue has no room for it. Its client then waits, and asks again.
    pub fn check_turn(
        &mut self,
        cx: &ControlContext,
        id: JobId,
        priority: Priority,
        plan: PlanSize,
    ) -> Result<(), Failure> {
        let must_be_small = self.is_short_of_memory();
        self.waiters.check_turn(cx, id, priority, plan, must_be_small)
    }

    /// Whether a job needs the memory that further plans would take.
    pub fn is_short_of_memory(&self) -> bool {
        self.running.values().any(|job| job.crowding.keeps_large_plans_out())
    }

    /// Drops a job whose end has been committed.
    pub fn ended(&mut self, cx: &ControlContext, sessions: &Sessions, id: JobId) {
        self.admission.job_ended(cx, sessions, &self.running);
        self.running.remove(&id);
        self.exclusions.job_ended(id, |other| self.running.contains_key(&other));
        self.ending.remove(&id);
        self.queue_has_changed = true;
    }

    pub fn file_moved(&mut self, cx: &ControlContext, file: FileId, holders: &[WorkerId]) {
        self.running.values_mut().for_each(|job| job.schedule.file_moved(file, holders, cx.uptime));
    }

    /// Adopts output from an earlier session. Its job was admitted then, so it does not queue again.
    pub fn adopt(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        worker: WorkerId,
        id: JobId,
        output: TaskOutput,
    ) {
        if let Some(open) = cx.catalog.jobs.open(id).filter(|_| sessions.shares_build(worker)) {
            self.start(cx, sessions, open).schedule.adopt(worker, output, cx.uptime);
        }
    }

    /// Marks the workers that have not reported as lost. This waits for the end of the sync, because only its
    /// writer reports a result file, and the file would be discarded if its other holders reported a moment
    /// later.
    pub fn end_sync(&mut self, cx: &ControlContext, sessions: &Sessions) {
        self.has_synced = true;
        for job in self.running.values_mut() {
            for worker in mem::take(&mut job.awaited) {
                if !sessions.get(worker).is_some_and(Session::is_up) {
                    job.schedule.worker_lost(worker, cx.uptime);
                }
            }
        }
    }

    pub fn merge_history(
        &mut self,
        id: JobId,
        counts: AttemptCounts,
        stage_counts: CountsByStage,
        timeline: Timeline,
    ) {
        let Some(job) = self.running.get_mut(&id) else { return };
        job.earlier_timeline.merge_until(timeline, job.timed_from);
        // After this leader has assigned a task, a worker's counts may include this leader's own attempts.
        if job.schedule.attempts_started() == 0 {
            job.earlier_stage_counts.merge(stage_counts);
            if counts.attempts > job.earlier_counts.attempts {
                job.earlier_counts = counts;
            }
        }
    }

    /// Whether any job could lose work if this worker left now.
    pub fn depends_on(&self, worker: WorkerId) -> bool {
        !self.ending.is_empty() || self.running.values().any(|job| job.schedule.needs_worker(worker))
    }

    pub fn progress(&self, cx: &ControlContext, id: JobId) -> (JobState, f64) {
        self.running
            .get(&id)
            .map_or((JobState::Queued, 0.0), |job| (JobState::Running, job.progress(cx.age(id))))
    }

    /// Returns the report of an open job.
    pub fn report(&self, cx: &ControlContext, sessions: &Sessions, id: JobId) -> JobReport {
        let mut report = self.running.get(&id).map(RunningJob::report).unwrap_or_default();
        (report.state, report.progress) = self.progress(cx, id);
        (report.id, report.seconds) = (id.to_string(), cx.age(id).as_secs_f64());
        for worker in &mut report.workers {
            let session = worker.id.parse().ok().and_then(|id| sessions.get(id));
            worker.peak_rss_bytes = session.map(|session| session.resources.peak_rss).unwrap_or_default();
        }
        report
    }

    /// Proposes the end of an open job. Returns whether this end or an earlier one has been proposed.
    pub fn end(
        &mut self,
        cx: &mut ControlContext,
        sessions: &Sessions,
        id: JobId,
        outcome: Result<CompletedJob, Failure>,
    ) -> bool {
        if self.ending.contains(&id) {
            return true;
        }
        // The members may have changed since the job was accepted.
        let domains = if saves(cx, id) { cx.catalog.members.check_failure_domains() } else { Ok(()) };
        let outcome = outcome.and_then(|finished| domains.and_then(|()| completion::fits_in_log(finished)));
        let outcome = outcome.and_then(|finished| completion::check_save(cx, id, finished));
        self.running.get(&id).inspect(|job| self.exclusions.sync(id, &job.schedule, cx.uptime));
        let mut report = self.report(cx, sessions, id);
        self.worker_lists.take_from(id, &mut report);
        if cx.unlogged.jobs.is_open(id) {
            let result = outcome.as_ref().ok().map(|finished| finished.manifest.clone());
            let ending = completion::build(cx, id, report, outcome);
            cx.unlogged.end(id, &ending, result, cx.uptime);
            return self.ending.insert(id);
        }
        let ending = completion::build(cx, id, report, outcome);
        cx.propose(&CatalogCommand::End { id, ending }).is_some() && self.ending.insert(id)
    }

    /// Leaves out the jobs whose end has been proposed. A loss can make their schedulers drop files that the entry still commits.
    pub fn uncommitted_schedules(&self) -> impl Iterator<Item = (JobId, &JobScheduler)> {
        self.running.iter().filter(|(id, _)| !self.ending.contains(id)).map(|(&id, job)| (id, &job.schedule))
    }

    pub fn demand(&self) -> Demand {
        let runs = self.running.values().map(|job| job.schedule.held_runs()).sum();
        let held = self.running.values().map(|job| job.schedule.held_space()).sum();
        Demand { unwritten: admission::reserved_disk(&self.running), held, runs }
    }

    pub fn set_replica_rooms(&mut self, sessions: &Sessions) {
        self.running
            .values_mut()
            .for_each(|job| job.schedule.set_replica_rooms(sessions.ledger.rooms().clone()));
    }

    pub fn tick(&mut self, cx: &mut ControlContext, sessions: &Sessions, budget: StepBudget) {
        self.crash_reports.propose(cx);
        // A job that can start now is not overdue in the queue.
        self.admit(cx, sessions);
        self.release_held_jobs(cx);
        self.introduce_omitted_workers(cx, sessions);
        self.extend_time_bounds(cx);
        self.admission.log_ages(cx);
        self.admission.log_starts(cx, &self.running);
        self.weak_workers.review(cx, sessions, &mut self.running);
        admission::offer_space(cx, sessions, &mut self.running);
        self.running.values_mut().for_each(|job| set_store_uses(cx, sessions, &mut job.schedule));
        self.running.values_mut().for_each(|job| job.schedule.tick_within(budget, cx.uptime));
        self.is_step_spent |= budget.is_spent();
        self.has_backlog |= self.is_step_spent;
        self.running.iter_mut().for_each(|(&id, job)| sharing::choose_lane(job, cx.age(id)));
        sharing::rebalance(&mut self.pools, &mut may_start_tasks(&mut self.running, &self.ending), cx.uptime);
        self.record_redone(cx);
        self.running.iter().for_each(|(&id, job)| self.exclusions.sync(id, &job.schedule, cx.uptime));
        let overdue = cx
            .open_jobs()
            .filter_map(|open| Some((open.job.id, self.admission.overdue(cx, &self.running, open)?)));
        for (id, failure) in overdue.collect::<Vec<_>>() {
            self.end(cx, sessions, id, Err(failure));
        }
    }

    /// Records which jobs have less memory because of the others' plans and finished tasks.
    fn record_crowds(&mut self, cx: &ControlContext) {
        // A bare majority of the workers may have run all of a job's tasks.
        let workers = cx.worker_count() / 2 + 1;
        let records = |job: &RunningJob| {
            WorkerBudget::finished_tasks_as_plans(job.counts().attempts as usize / workers)
        };
        let all = cx.catalog.jobs.plan_bytes()
            + cx.unlogged.plan_bytes()
            + self.running.values().map(records).sum();
        let is_any = WorkerBudget::are_plans_charged(all);
        let Some(worker) = is_any.then(|| crowding::typical_worker(cx)).flatten() else { return };
        for (&id, job) in &mut self.running {
            let own = cx.open_job(id).map_or(0, |open| open.job.plan.len());
            if crowding::is_crowded(worker, ByteCount(own as u64) + records(job), all) {
                job.crowding.record_crowd(cx.uptime);
            }
        }
    }

    /// Lets the held jobs run again. If all the running jobs are held, one of them must try beside the others' plans.
    fn release_held_jobs(&mut self, cx: &ControlContext) {
        let mut is_futile =
            cx.open_jobs().nth(1).is_some() && self.running.values().all(|job| job.crowding.is_held());
        for job in self.running.values_mut().filter(|job| job.crowding.is_held()) {
            // An attempt that is still running has the smaller budget.
            if job.attempts == 0 && job.crowding.release(is_futile, cx.uptime) {
                is_futile = false;
                self.offers.extend(cx.workers().map(|member| member.id));
            }
        }
    }

    /// A job's time bound assumes that it has the whole cluster, so its waits for other jobs count as queueing. The limit of
    /// [`Admission::overdue`] includes them.
    fn extend_time_bounds(&mut self, cx: &ControlContext) {
        let all: usize = self.running.values().map(|job| job.attempts).sum();
        for job in self.running.values_mut() {
            if job.attempts < all && !job.crowding.is_held() && job.schedule.has_ready_tasks() {
                job.time_behind_others += crate::TICK * (all - job.attempts) as u32 / all as u32;
            }
            job.schedule.extend_time_bound(job.time_lost_to_others(cx.uptime));
        }
    }

    /// Admits jobs, assigns tasks to free slots, and ends the jobs that are done.
    pub fn advance(&mut self, cx: &mut ControlContext, sessions: &mut Sessions) {
        if mem::take(&mut self.queue_has_changed) {
            self.admit(cx, sessions);
        }
        if !self.is_step_spent {
            self.assign_tasks(cx, sessions);
        }
        let undecided = self.running.iter_mut().filter(|(id, _)| !self.ending.contains(id));
        let done: Vec<_> =
            undecided.filter_map(|(&id, job)| Some((id, job.outcome(cx, sessions, id)?))).collect();
        for (id, outcome) in done {
            self.end(cx, sessions, id, outcome);
        }
    }

    /// No task is assigned while actions are left, because one of them may cancel what has its slot.
    fn assign_tasks(&mut self, cx: &ControlContext, sessions: &mut Sessions) {
        let budget = StepBudget::begin();
        self.apply_scheduler_actions(cx, sessions, budget);
        sharing::update_pools(&mut self.pools, &may_start_tasks(&mut self.running, &self.ending), cx.uptime);
        while !budget.is_spent()
            && sessions.has_room_for_tasks()
            && let Some(worker) = self.offers.pop_first()
        {
            self.fill(cx, sessions, worker);
            self.apply_scheduler_actions(cx, sessions, budget);
        }
        self.is_step_spent = budget.is_spent();
        self.has_backlog = self.is_step_spent;
    }

    fn admit(&mut self, cx: &ControlContext, sessions: &Sessions) {
        for open in self.admission.queue.startable(cx, sessions, &self.running) {
            self.start(cx, sessions, open);
        }
        self.record_crowds(cx);
    }

    fn start(&mut self, cx: &ControlContext, sessions: &Sessions, open: &OpenJob) -> &mut RunningJob {
        let id = open.job.id;
        self.running.entry(id).or_insert_with(|| {
            tracing::info!(job = %id, request_id = open.job.metadata.request_id, table = open.job.destination.table, "job running");
            let plan = open.plan();
            let mut schedule =
                JobScheduler::new(id, cx.term as u32, plan.clone(), cx.workers(), cx.uptime);
            for (file, holders) in cx.catalog.moved_input(open, &plan) {
                schedule.file_moved(file, &holders, cx.uptime);
            }
            let mut awaited = Vec::new();
            for worker in cx.workers().map(|member| member.id) {
                let is_up = sessions.get(worker).is_some_and(Session::is_up);
                if !is_up && !self.has_synced {
                    awaited.push(worker);
                } else if !is_up {
                    schedule.worker_lost(worker, cx.uptime);
                } else if sessions.is_stopping(worker) || cx.catalog.members.is_draining(worker) {
                    announce_leaving(cx, &mut schedule, worker);
                } else if takes_no_tasks(cx, sessions, worker) {
                    schedule.worker_draining(worker, cx.uptime);
                } else {
                    self.offers.insert(worker);
                }
            }
            let lost_at = open.redone.lost_at_s.values().filter_map(|&at_s| Duration::try_from_secs_f64(at_s).ok());
            schedule.inherit_losses(lost_at.map(|at| cx.age(id).saturating_sub(at)).collect(), cx.uptime);
            self.losses.apply(&mut schedule, cx.worker_count(), cx.uptime);
            schedule.set_weak_workers(self.weak_workers.find(cx, sessions));
            set_store_uses(cx, sessions, &mut schedule);
            // A version of the catalog does not tell an unlogged job's runs from those of the next job of its id.
            if cx.unlogged.jobs.is_open(id) {
                schedule.forbid_saving();
            }
            schedule.set_replica_rooms(sessions.ledger.rooms().clone());
            sessions.disks(cx).iter().for_each(|workers| schedule.set_shared_disk(workers));
            crashes::replay(cx, open, &mut schedule);
            RunningJob::new(cx, sessions, open, &plan, schedule, awaited)
        })
    }

    pub fn assert_invariants(&mut self) {
        self.running.values_mut().for_each(|job| job.schedule.assert_invariants());
    }

    fn apply_scheduler_actions(&mut self, cx: &ControlContext, sessions: &mut Sessions, budget: StepBudget) {
        for (&id, job) in &mut self.running {
            while !budget.is_spent()
                && let Some(action) = job.schedule.poll_action()
            {
                match action {
                    SchedulerAction::Wake(worker) => drop(self.offers.insert(worker)),
                    SchedulerAction::Cancel(worker, attempt) => {
                        sessions.send(worker, WorkerCommand::Cancel(id, attempt))
                    }
                    SchedulerAction::Redirect(worker, attempt, mut redirect) => {
                        let Some(session) = sessions.get_mut(worker) else { continue };
                        budget.charge(
                            session.sources.omit_moves(&mut redirect) * StepBudget::OPERATIONS_PER_ENTRY_SENT,
                        );
                        sessions.send(worker, WorkerCommand::Redirect(id, attempt, redirect))
                    }
                    SchedulerAction::CopyRun { run, holder, target } => {
                        sessions.brief(cx, target, id);
                        sessions.send(
                            target,
                            WorkerCommand::CopyRun { job: id, accepted: job.accepted, run, holder },
                        )
                    }
                    SchedulerAction::SaveRun(holder, run) => sessions.send(
                        holder,
                        WorkerCommand::SaveRun(SavedRun { job: id, accepted: job.accepted, run }),
                    ),
                    SchedulerAction::OpenRun(worker, run) => {
                        sessions.brief(cx, worker, id);
                        sessions.send(
                            worker,
                            WorkerCommand::OpenRun(SavedRun { job: id, accepted: job.accepted, run }),
                        )
                    }
                    SchedulerAction::FetchFile(worker, file) => {
                        sessions.send(worker, WorkerCommand::FetchFile(id, file))
                    }
                    SchedulerAction::CheckRuns(worker) => sessions.send(worker, WorkerCommand::CheckRuns(id)),
                    SchedulerAction::DropRun(worker, attempt) => {
                        sessions.send(worker, WorkerCommand::Drop(id, attempt))
                    }
                }
            }
        }
    }

    /// Fills a worker's slots. A job that runs alone may also queue a task behind each, to hide the round
    /// trip. With several jobs it queues none, because it would delay a small job that needs the next
    /// free slot.
    fn fill(&mut self, cx: &ControlContext, sessions: &mut Sessions, worker: WorkerId) {
        let Some(member) = cx.worker(worker).filter(|_| sessions.shares_build(worker)) else {
            return;
        };
        let slots = tidewater_memory::slots(member) as usize;
        let room = if self.running.len() == 1 { 2 * slots } else { slots };
        let mut jobs = may_start_tasks(&mut self.running, &self.ending);
        while let Some(session) = sessions.get(worker).filter(|session| session.is_ready())
            && let busy = session.attempts.len() + session.stopping.len() - session.extras.len()
            && busy < room
        {
            jobs.sort_by_cached_key(|job| Reverse(sharing::rank(&self.pools, job)));
            let next = loop {
                let Some(job) = jobs.last_mut() else { break None };
                job.schedule.set_free_disk(worker, session.disk_for_queries());
                match job.schedule.next_task(worker, busy >= slots, cx.uptime) {
                    Some(task) => break Some((job, task)),
                    None => jobs.pop(),
                };
            };
            let Some((job, task)) = next else { break };
            self.pools.count_attempts(job.share.pool, 1.0);
            job.assign(cx, sessions, worker, task, false);
        }
        if sessions.get(worker).is_some_and(|session| session.is_ready() && !session.attempts.is_empty()) {
            for job in may_start_tasks(&mut self.running, &self.ending) {
                while let Some(task) = job.schedule.next_extra_task(worker, cx.uptime) {
                    job.assign(cx, sessions, worker, task, true);
                }
            }
        }
    }
}

fn set_store_uses(cx: &ControlContext, sessions: &Sessions, schedule: &mut JobScheduler) {
    for worker in cx.workers().map(|member| member.id) {
        schedule.set_store_use(worker, sessions.get(worker).map(|it| it.resources.store).unwrap_or_default());
    }
}

fn may_start_tasks<'a>(running: &'a mut RunningJobs, ending: &BTreeSet<JobId>) -> Vec<&'a mut RunningJob> {
    let open = running.iter_mut().filter(|(id, _)| !ending.contains(id));
    open.map(|(_, job)| job).filter(|job| !job.crowding.is_held()).collect()
}

/// A leader that is drained keeps its runs, and so stays until its jobs end. Its departure would restart every attempt.
fn announce_leaving(cx: &ControlContext, schedule: &mut JobScheduler, worker: WorkerId) {
    match worker == cx.me {
        true => schedule.worker_draining(worker, cx.uptime),
        false => schedule.worker_leaving(worker, cx.uptime),
    }
}

fn takes_no_tasks(cx: &ControlContext, sessions: &Sessions, worker: WorkerId) -> bool {
    cx.catalog.members.is_draining(worker)
        || !sessions.shares_build(worker)
        || (!worker.is_elastic() && Coordinators::of(cx).include(cx, worker))
}
