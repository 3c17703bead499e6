//! The attempts in this worker's slots, and the output that it holds: its own, and its copies of other workers' runs.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use tidewater_memory::WorkerBudget;
use tidewater_scheduler::ExtraSlots;
use tidewater_types::{
    AttemptId, JobId, JobPlan, Member, OngoingAttempt, Pass, Redirect, StageId, TaskDescription, TaskError,
    TaskKey, TaskOutput, WorkerId,
};

use crate::channel::Channel;
use crate::context::ControlContext;
use crate::crash::Suspect;
use crate::event::ControlAction;
use crate::history::{AttemptCounts, CountsByStage, StageCounts, Timeline};
use crate::message::{SavedRun, WorkerEvent};
use crate::protocol::CatalogVersion;

pub(super) struct LocalAttempts {
    slots: usize,
    extra_slots: usize,
    /// Jobs are planned to leave fewer on each worker, but the loss of elastic workers may leave a few with all the tasks.
    max_outputs: usize,
    /// The attempts that wait for a slot, or for the plan of their job. The leader sends one more
    /// attempt than there are slots.
    waiting: VecDeque<WaitingAttempt>,
    /// Each of these occupies a slot until the driver reports its end, even if it was cancelled.
    running: BTreeMap<(JobId, AttemptId), LocalAttempt>,
    jobs: BTreeMap<JobId, LocalJob>,
    /// The runs that an earlier process has left, until the first session shows whether their jobs are still open.
    found: BTreeMap<JobId, Vec<(CatalogVersion, TaskOutput)>>,
    /// The runs that are being copied to this worker, each with the version at which its job was accepted.
    copying: BTreeMap<(JobId, AttemptId), CatalogVersion>,
    /// The runs that were opened before this worker had their job's plan.
    opened_early: Vec<(JobId, TaskOutput)>,
    relocations_are_stale: bool,
    has_relocations: bool,
}

struct WaitingAttempt {
    task: Arc<TaskDescription>,
    accepted: CatalogVersion,
    stage_counts: StageCounts,
    /// The attempt of the same job that may read ahead for this one, and whose slot this one should get.
    predecessor: Option<AttemptId>,
    redirects: Vec<Redirect>,
    is_extra: bool,
}

struct LocalAttempt {
    status: AttemptStatus,
    key: TaskKey,
    accepted: CatalogVersion,
    /// Present if another leader could continue it.
    ongoing: Option<OngoingAttempt>,
    /// Whether it waits for a redirect that only its present leader knows it owes, or has been asked for.
    is_waiting: bool,
    is_extra: bool,
}

impl LocalAttempt {
    fn follow(&mut self, redirect: &Redirect) {
        match redirect {
            Redirect::Wait(_) => self.is_waiting = true,
            Redirect::Moved(_) => self.is_waiting = false,
            Redirect::Skip(_) => self.ongoing = None,
            Redirect::DropTarget(target) => {
                self.ongoing.iter_mut().for_each(|it| it.replica_targets.retain(|other| other != target))
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum AttemptStatus {
    Active,
    Cancelled,
}

/// An open job that this worker has had a task or a copy of.
struct LocalJob {
    accepted: CatalogVersion,
    plan: Arc<JobPlan>,
    counts: AttemptCounts,
    stage_counts: CountsByStage,
    timeline: Timeline,
    /// The successful attempts. They are kept until the job ends, because a new leader rebuilds the job from
    /// them.
    outputs: BTreeMap<AttemptId, Arc<TaskOutput>>,
    /// The latest pass that each stage has written for here.
    passes: BTreeMap<StageId, Arc<Pass>>,
}

impl LocalAttempts {
    pub fn new(me: &Member) -> Self {
        Self {
            slots: tidewater_memory::slots(me) as usize,
            extra_slots: ExtraSlots::of(&WorkerBudget::new(me.memory, me.cores)).count as usize,
            max_outputs: WorkerBudget::max_finished_tasks(me.memory, 1) as usize / 4 * 5,
            waiting: VecDeque::new(),
            running: BTreeMap::new(),
            jobs: BTreeMap::new(),
            found: BTreeMap::new(),
            copying: BTreeMap::new(),
            opened_early: Vec::new(),
            relocations_are_stale: false,
            has_relocations: false,
        }
    }

    /// Reports the output that this worker holds, and the attempts that a new leader may continue. It cancels the others.
    pub fn begin_session(&mut self, cx: &mut ControlContext, events: &mut Channel<WorkerEvent>) {
        self.waiting.clear();
        // The leader will announce the end only of the jobs that an elastic worker reports here.
        cx.job_copies.retain(|job| cx.me.is_elastic() && self.jobs.contains_key(&job));
        self.drop_ended_jobs(cx);
        self.resume_found_jobs(cx);
        for (&job, LocalJob { accepted, outputs, passes, counts, stage_counts, timeline, .. }) in &self.jobs {
            for (&stage, pass) in passes {
                let running = self
                    .running
                    .iter()
                    .filter(|(key, it)| key.0 == job && it.status == AttemptStatus::Active);
                let mut written = running.filter_map(|(_, it)| it.ongoing.as_ref()?.passes[1]);
                if outputs.values().any(|it| it.pass == Some(pass.id)) || written.any(|id| id == pass.id) {
                    events.push(WorkerEvent::ExistingPass(Box::new((
                        job,
                        *accepted,
                        stage,
                        Pass::clone(pass),
                    ))));
                }
            }
            for output in outputs.values().cloned() {
                events.push(WorkerEvent::ExistingOutput { job, accepted: *accepted, output });
            }
            events.push(WorkerEvent::History {
                job,
                counts: *counts,
                timeline: timeline.clone(),
                stage_counts: stage_counts.clone(),
            });
        }
        let mut offered = Vec::new();
        for (&(job, attempt), running) in &self.running {
            if let Some(ongoing) = &running.ongoing
                && running.status == AttemptStatus::Active
                && !running.is_waiting
                && u64::from(attempt.term) < cx.term
            {
                events.push(WorkerEvent::Continues(Box::new((job, running.accepted, ongoing.clone()))));
                offered.push((job, attempt));
            }
        }
        self.cancel_running(cx, |key| !offered.contains(&key));
        events.push(WorkerEvent::Ready { stopping: self.running.keys().copied().collect() });
    }

    pub fn run_found(&mut self, job: JobId, accepted: CatalogVersion, output: TaskOutput) {
        self.found.entry(job).or_default().push((accepted, output));
    }

    /// Two jobs of the same id have attempts of the same ids, so one run of an earlier job spoils them all.
    fn resume_found_jobs(&mut self, cx: &mut ControlContext) {
        for (id, runs) in mem::take(&mut self.found) {
            let (accepted, _) = runs[0];
            if runs.iter().all(|run| run.0 == accepted) && self.plan(cx, id, accepted).is_ok() {
                let outputs = runs.into_iter().map(|(_, output)| (output.attempt, Arc::new(output)));
                self.jobs.entry(id).and_modify(|job| job.outputs.extend(outputs));
            } else {
                cx.act(ControlAction::DropJob(id));
            }
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub fn enqueue(
        &mut self,
        task: Arc<TaskDescription>,
        accepted: CatalogVersion,
        counts: AttemptCounts,
        stage_counts: StageCounts,
        is_extra: bool,
    ) {
        self.jobs.entry(task.job).and_modify(|job| job.counts = counts);
        self.waiting.push_back(WaitingAttempt {
            task,
            accepted,
            stage_counts,
            predecessor: None,
            redirects: Vec::new(),
            is_extra,
        });
    }

    /// The tasks that would be suspected if this process crashed now.
    pub fn suspects(&self) -> Vec<Suspect> {
        let running = self.running.iter();
        running.map(|(&(job, _), it)| Suspect { job, accepted: it.accepted, task: it.key }).collect()
    }

    /// Takes the next attempt that has a slot of its kind, and may start.
    fn pop_startable(&mut self, cx: &ControlContext) -> Option<WaitingAttempt> {
        let at =
            [(false, self.slots), (true, self.extra_slots)].into_iter().find_map(|(is_extra, slots)| {
                let at = self.waiting.iter().position(|it| it.is_extra == is_extra)?;
                let WaitingAttempt { task, accepted, .. } = &self.waiting[at];
                let may_start = self.running.values().filter(|it| it.is_extra == is_extra).count() < slots
                    && !self.is_isolating(cx, task)
                    && cx.known_jobs().has_caught_up_with(task.job, *accepted);
                may_start.then_some(at)
            })?;
        self.waiting.remove(at)
    }

    /// Whether an attempt must wait, because it would run beside another job's attempt and one of the
    /// two tasks is suspected of crashing a worker.
    fn is_isolating(&self, cx: &ControlContext, task: &TaskDescription) -> bool {
        let is_suspect = |job, key| cx.known_jobs().is_crash_suspect(job, key);
        let mut others = self.running.iter().filter(|((job, _), _)| *job != task.job);
        others.any(|(&(job, _), other)| is_suspect(job, other.key) || is_suspect(task.job, task.key()))
    }

    /// Fills the free slots, and returns the actions that start those attempts.
    pub fn start(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        replicas: usize,
    ) -> Vec<ControlAction> {
        for (job, output) in mem::take(&mut self.opened_early) {
            self.copy_ended(cx, events, job, output.attempt, Some(output));
        }
        let mut starting = Vec::new();
        while let Some(WaitingAttempt { task, accepted, stage_counts, redirects, is_extra, .. }) =
            self.pop_startable(cx)
        {
            let finished = self.jobs.values().map(|job| job.outputs.len()).sum();
            let plan = match finished < self.max_outputs {
                true => self.plan(cx, task.job, accepted),
                false => Err(TaskError::Local(format!(
                    "it has no memory for the records of more than {finished} finished tasks: add workers"
                ))),
            };
            match plan {
                Ok(plan) => {
                    let mut attempt = LocalAttempt {
                        status: AttemptStatus::Active,
                        key: task.key(),
                        accepted,
                        ongoing: OngoingAttempt::of(&task).filter(|_| !is_extra),
                        is_waiting: false,
                        is_extra,
                    };
                    redirects.iter().for_each(|redirect| attempt.follow(redirect));
                    self.running.insert((task.job, task.attempt), attempt);
                    self.jobs.entry(task.job).and_modify(|job| {
                        job.timeline.record_activity(task.stage, cx.age(task.job));
                        job.stage_counts.record(task.stage, stage_counts);
                        job.passes.extend(task.output_pass.clone().map(|pass| (task.stage, pass)));
                    });
                    let plans = cx.known_jobs().plan_bytes()
                        + WorkerBudget::replicas_as_plans(replicas)
                        + WorkerBudget::finished_tasks_as_plans(finished);
                    let TaskDescription { job, attempt, .. } = *task;
                    starting.push(ControlAction::StartAttempt {
                        plan,
                        plans,
                        tables: cx.catalog.tables.footprint(0),
                        accepted,
                        task: Arc::unwrap_or_clone(task),
                        is_extra,
                    });
                    starting.extend(redirects.into_iter().map(|redirect| ControlAction::Redirect {
                        job,
                        attempt,
                        redirect,
                    }));
                }
                Err(error) => events.push(WorkerEvent::Ended {
                    job: task.job,
                    attempt: task.attempt,
                    result: Err(error),
                }),
            }
        }
        if mem::take(&mut self.relocations_are_stale) {
            self.relocate(cx);
        }
        self.pair_waiting_attempts(&mut starting);
        starting
    }

    /// Names each waiting attempt to the oldest running attempt of its job that has no successor yet.
    fn pair_waiting_attempts(&mut self, actions: &mut Vec<ControlAction>) {
        for at in 0..self.waiting.len() {
            let WaitingAttempt { task, predecessor: None, is_extra: false, .. } = &self.waiting[at] else {
                continue;
            };
            let is_free = |&(&(job, attempt), running): &(&_, &LocalAttempt)| {
                job == task.job && !running.is_extra && self.successor_of(job, attempt).is_none()
            };
            if let Some((&(job, attempt), _)) = self.running.iter().find(is_free) {
                actions.push(ControlAction::AnnounceSuccessor { job, attempt, next: task.clone() });
                self.waiting[at].predecessor = Some(attempt);
            }
        }
    }

    fn successor_of(&self, job: JobId, attempt: AttemptId) -> Option<usize> {
        self.waiting.iter().position(|it| it.task.job == job && it.predecessor == Some(attempt))
    }

    pub fn ended(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        job: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    ) {
        let Some(LocalAttempt { status, .. }) = self.running.remove(&(job, attempt)) else { return };
        if let Some(at) = self.successor_of(job, attempt) {
            self.waiting.make_contiguous()[..=at].rotate_right(1);
        }
        let result = match (self.jobs.get_mut(&job), status) {
            (Some(open), AttemptStatus::Active) => result.map(Arc::new).inspect(|output| {
                open.timeline.record_activity(output.stage, cx.age(job));
                open.outputs.insert(attempt, output.clone());
            }),
            (Some(_), AttemptStatus::Cancelled) => {
                cx.act(ControlAction::DropRun { job, attempt });
                Err(TaskError::Cancelled)
            }
            (None, _) => {
                cx.act(ControlAction::DropJob(job));
                Err(TaskError::Cancelled)
            }
        };
        events.push(WorkerEvent::Ended { job, attempt, result });
    }

    pub fn cancel(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        job: JobId,
        attempt: AttemptId,
    ) {
        let waiting = self.waiting.iter().position(|it| (it.task.job, it.task.attempt) == (job, attempt));
        if waiting.and_then(|at| self.waiting.remove(at)).is_some() {
            events.push(WorkerEvent::Ended { job, attempt, result: Err(TaskError::Cancelled) });
        }
        self.cancel_running(cx, |key| key == (job, attempt));
    }

    pub fn redirect(&mut self, cx: &mut ControlContext, job: JobId, attempt: AttemptId, redirect: Redirect) {
        self.running.entry((job, attempt)).and_modify(|running| running.follow(&redirect));
        match self.waiting.iter_mut().find(|it| (it.task.job, it.task.attempt) == (job, attempt)) {
            Some(waiting) => waiting.redirects.push(redirect),
            None => cx.act(ControlAction::Redirect { job, attempt, redirect }),
        }
    }

    pub fn input_lost(&mut self, job: JobId, attempt: AttemptId) {
        self.running.entry((job, attempt)).and_modify(|running| running.is_waiting = true);
    }

    pub fn copy_run(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        (job, accepted): (JobId, CatalogVersion),
        run: AttemptId,
        holder: WorkerId,
    ) {
        let is_open = self.plan(cx, job, accepted).is_ok();
        if !is_open || self.jobs[&job].outputs.contains_key(&run) {
            events.push(WorkerEvent::CopyEnded { job, run, has_succeeded: is_open });
        } else if let Entry::Vacant(entry) = self.copying.entry((job, run)) {
            entry.insert(accepted);
            cx.act(ControlAction::CopyRun { job, accepted, run, holder });
        }
    }

    /// Readers are on their way, so this does not wait for the job's plan. The leader needs no word of a run that is here.
    pub fn open_run(&mut self, cx: &mut ControlContext, saved: SavedRun) {
        let SavedRun { job, accepted, run } = saved;
        let is_held =
            self.jobs.get(&job).is_some_and(|it| it.accepted == accepted && it.outputs.contains_key(&run));
        if !is_held && let Entry::Vacant(entry) = self.copying.entry((job, run)) {
            entry.insert(accepted);
            cx.act(ControlAction::OpenRun(saved));
        }
    }

    pub fn copy_ended(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        job: JobId,
        run: AttemptId,
        output: Option<TaskOutput>,
    ) {
        let Some(&accepted) = self.copying.get(&(job, run)) else { return };
        if output.is_some() && !self.jobs.contains_key(&job) {
            if !cx.known_jobs().has_caught_up_with(job, accepted) {
                return self.opened_early.extend(output.map(|output| (job, output)));
            }
            let _ = self.plan(cx, job, accepted);
        }
        self.copying.remove(&(job, run));
        let mut has_succeeded = false;
        match self.jobs.get_mut(&job) {
            Some(open) if open.accepted == accepted => {
                has_succeeded = output.is_some();
                open.outputs.extend(output.map(|output| (run, Arc::new(output))));
            }
            _ => cx.act(ControlAction::DropRun { job, attempt: run }),
        }
        events.push(WorkerEvent::CopyEnded { job, run, has_succeeded });
    }

    /// Returns the job's successful attempts that wrote no file. The leader ignores any that have no run either.
    pub fn runs_of(&self, job: JobId) -> Vec<AttemptId> {
        let outputs = self.jobs.get(&job).into_iter().flat_map(|open| open.outputs.values());
        outputs.filter(|output| output.files.is_empty()).map(|output| output.attempt).collect()
    }

    pub fn drop_run(&mut self, cx: &mut ControlContext, job: JobId, attempt: AttemptId) {
        if self.jobs.get_mut(&job).and_then(|open| open.outputs.remove(&attempt)).is_some() {
            cx.act(ControlAction::DropRun { job, attempt });
        }
    }

    /// A job ends here through the catalog and not through a command, so a worker that missed the end still
    /// cleans up.
    pub fn drop_ended_jobs(&mut self, cx: &mut ControlContext) {
        let has_ended = |&id: &JobId, job: &mut LocalJob| cx.known_jobs().plan(id, job.accepted).is_none();
        let ended: Vec<JobId> = self.jobs.extract_if(.., has_ended).map(|(id, _)| id).collect();
        for id in ended {
            self.cancel_running(cx, |(job, _)| job == id);
            cx.act(ControlAction::DropJob(id));
            self.relocations_are_stale |= self.has_relocations;
        }
    }

    /// Drops every job, and returns whether there were any. This is used when the log cannot be written: the
    /// worker will not learn that the jobs have ended, and their runs may be what fills the disk.
    pub fn drop_all_jobs(&mut self, cx: &mut ControlContext) -> bool {
        cx.actions.extend(mem::take(&mut self.found).into_keys().map(ControlAction::DropJob));
        if self.jobs.is_empty() {
            return false;
        }
        self.waiting.clear();
        self.cancel_running(cx, |_| true);
        cx.actions.extend(mem::take(&mut self.jobs).into_keys().map(ControlAction::DropJob));
        true
    }

    pub fn files_moved(&mut self) {
        self.relocations_are_stale = true;
    }

    fn cancel_running(&mut self, cx: &mut ControlContext, chosen: impl Fn((JobId, AttemptId)) -> bool) {
        for (&(job, attempt), running) in self.running.iter_mut().filter(|(key, _)| chosen(**key)) {
            if mem::replace(&mut running.status, AttemptStatus::Cancelled) == AttemptStatus::Active {
                cx.act(ControlAction::CancelAttempt { job, attempt });
            }
        }
    }

    fn plan(
        &mut self,
        cx: &ControlContext,
        id: JobId,
        accepted: CatalogVersion,
    ) -> Result<Arc<JobPlan>, TaskError> {
        let encoded = cx.known_jobs().plan(id, accepted).ok_or(TaskError::Cancelled)?;
        if let Some(job) = self.jobs.get(&id) {
            return Ok(job.plan.clone());
        }
        let plan: Arc<JobPlan> = Arc::new(crate::decode_from_log(encoded));
        self.relocations_are_stale |= !cx.known_jobs().moved_files(id, &plan).is_empty();
        self.jobs.insert(
            id,
            LocalJob {
                accepted,
                plan: plan.clone(),
                counts: AttemptCounts::default(),
                stage_counts: CountsByStage::default(),
                timeline: Timeline::default(),
                outputs: BTreeMap::new(),
                passes: BTreeMap::new(),
            },
        );
        Ok(plan)
    }

    fn relocate(&mut self, cx: &mut ControlContext) {
        let mut moved = BTreeMap::new();
        moved.extend(self.jobs.iter().flat_map(|(&id, job)| cx.known_jobs().moved_files(id, &job.plan)));
        if mem::replace(&mut self.has_relocations, !moved.is_empty()) || !moved.is_empty() {
            cx.act(ControlAction::UpdateFileLocations(moved));
        }
    }
}
