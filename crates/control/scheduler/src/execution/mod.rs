//! The state that every scheduling policy acts on: tasks, workers, and the attempts that join them.
//!
//! Only this module and those within it change that state. A policy reads [`State`], and calls an operation.
//!
//! Attempts are started and ended only here, which keeps these true:
//!
//! - A running attempt is counted by its task's locality group.
//! - A worker has at most one attempt at a task.
//! - An attempt that the scheduler itself ends is cancelled with a [`SchedulerAction`].

mod absences;
pub mod adoption;
mod attempt_ids;
mod attempts;
pub mod batching;
pub mod layout;
pub mod lineage;
pub mod materialized;
mod observations;
mod queues;
mod saving;
pub mod transitions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, JobPlan, OngoingAttempt, Pass, Redirect, StoredFile, WorkerId};

pub use self::attempts::{Attempts, RunningAttempt};
pub use self::saving::StorePolicy;
use crate::action::SchedulerAction;
use crate::capacity::{Speed, Speeds};
use crate::containers::BitSet;
use crate::graph::{QueueKind, SplitPlan, TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::loss_series::LossSeries;
use crate::reduce_side::{self, PartSizer};
use crate::runs::{BatchInputs, RunTable, Staleness};
use crate::waiting::Wait;
use crate::workers::Workers;

/// A straggler has taken this many times the expected time. Machines differ twofold.
pub const STRAGGLER_FACTOR: u32 = 3;
/// This is longer than the leader takes to declare a silent worker dead, which is the better remedy.
pub const MIN_ABSENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each worker that is woken asks for a task, so waking a whole fleet for every fragment would saturate the leader.
const MIN_WOKEN_FOR_FRAGMENTS: usize = 64;

/// What every module may read. [`Execution`] lends it out, but never mutably.
#[derive(Debug)]
pub struct State {
    pub graph: TaskGraph,
    pub workers: Workers,
    pub attempts: Attempts,
    pub speeds: Speeds,
    pub part_sizer: PartSizer,
    pub losses: LossSeries,
    /// The tasks that will be split for idle slots once their input has been measured, and into how many fragments.
    pub planned_splits: BTreeMap<TaskId, u32>,
    /// The workers that are too late or too slow to take on the work of a part that has no owner.
    pub spared: BitSet,
    pub store_policy: StorePolicy,
    /// The absent members that are expected back.
    pub awaited: BTreeSet<WorkerIdx>,
    /// Present while the job [waits](crate::waiting) for absent members.
    pub wait: Option<Wait>,
    /// How often a worker has changed its state.
    pub worker_changes: u64,
    /// Until the scheduler has started there are no locality groups, so no task can be queued.
    pub has_started: bool,
}

#[derive(Debug)]
pub struct Execution {
    state: State,
    /// Held tasks, by the time at which their backoff ends. Every held task is here or pinned to a worker.
    held: BTreeSet<(Duration, TaskId)>,
    /// Only this module and [`lineage`] change it.
    runs: RunTable,
    /// When workers were lost, if [`lineage::settle`] has not run since.
    unsettled_at: Option<Duration>,
    openers: saving::Openers,
    actions: VecDeque<SchedulerAction>,
}

impl Deref for Execution {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Execution {
    pub fn new(plan: &JobPlan, graph: TaskGraph, term: u32, max_cached_sources: usize) -> Self {
        let state = State {
            part_sizer: PartSizer::new(plan, &graph),
            graph,
            workers: Workers::default(),
            speeds: Speeds::default(),
            attempts: Attempts::new(term),
            planned_splits: BTreeMap::new(),
            spared: BitSet::default(),
            store_policy: StorePolicy::Saves,
            awaited: BTreeSet::new(),
            wait: None,
            has_started: false,
            worker_changes: 0,
            losses: LossSeries::default(),
        };
        Self {
            state,
            held: BTreeSet::new(),
            runs: RunTable::new(term, max_cached_sources),
            unsettled_at: None,
            openers: Default::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<SchedulerAction> {
        lineage::settle(self);
        self.actions.pop_front()
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled_at.is_none()
    }

    /// See [`RunTable::inputs_of`].
    pub fn try_inputs_of(&mut self, task: TaskId) -> Option<Arc<BatchInputs>> {
        self.runs.inputs_of(&self.state.graph, &self.state.workers, task)
    }

    pub fn inputs_of(&mut self, task: TaskId) -> Arc<BatchInputs> {
        self.try_inputs_of(task).expect("a task that can run has a run for each input")
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn runs(&self) -> &RunTable {
        &self.runs
    }

    /// The task slots of the usable workers, and at least one.
    pub fn usable_slots(&self) -> u32 {
        self.state.workers.usable_slots().max(1)
    }

    pub fn start_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        replicas: Vec<WorkerId>,
        is_queued: bool,
        now: Duration,
    ) -> AttemptId {
        let id = self.state.attempts.next_id(task, worker);
        self.add_attempt(task, worker, id, replicas, is_queued, now);
        id
    }

    /// Records an attempt that this leader or an earlier one has started.
    pub fn add_attempt(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        id: AttemptId,
        replicas: Vec<WorkerId>,
        is_queued: bool,
        now: Duration,
    ) {
        self.state.graph.set_state(task, TaskState::Running);
        self.state.workers[worker].has_been_used = true;
        if !is_queued {
            self.state.graph.mark_started(task);
        }
        let group = self.state.graph.group_of(task);
        self.state.graph[task.stage].groups[group].attempt_started();
        self.state.attempts.start((task, worker), id, group, replicas, is_queued, now);
    }

    /// Cancels an attempt of an earlier leader that has not been added.
    pub fn decline_attempt(&mut self, worker: WorkerId, attempt: AttemptId) {
        self.actions.push_back(SchedulerAction::Cancel(worker, attempt));
    }

    /// Tells such an attempt to go on without its unusable replica targets. Returns false if that would leave one replica.
    pub fn drop_unusable_targets(&mut self, worker: WorkerIdx, ongoing: &mut OngoingAttempt) -> bool {
        let workers = &self.state.workers;
        let is_unusable = |id: &mut WorkerId| workers.find(*id).is_none_or(|it| !workers[it].is_usable());
        let dropped = Vec::from_iter(ongoing.replica_targets.extract_if(.., is_unusable));
        let owner = workers[worker].id;
        let has_enough =
            dropped.is_empty() || ongoing.replica_targets.len() + usize::from(!owner.is_elastic()) >= 2;
        for target in dropped.into_iter().filter(|_| has_enough) {
            self.actions.push_back(SchedulerAction::Redirect(
                owner,
                ongoing.attempt,
                Redirect::DropTarget(target),
            ));
        }
        has_enough
    }

    /// Forgets a running attempt. The caller must then update its task's state.
    pub fn end_attempt(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) -> RunningAttempt {
        let attempt = self.state.attempts.end(task, worker, now);
        self.state.graph[task.stage].groups[attempt.group].attempt_ended();
        if !attempt.is_queued {
            // An attempt that was queued behind it now has a slot.
            let with_slots = self
                .state
                .attempts
                .tasks_on(worker)
                .filter(|&other| !self.state.attempts.get(other, worker).is_queued);
            with_slots.for_each(|other| self.state.graph.mark_started(other));
        }
        attempt
    }

    pub fn cancel(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) {
        let attempt = self.end_attempt(task, worker, now);
        // A very slow owner may never finish a task before another worker does.
        let time = attempt.time_worked(now);
        let usual = reduce_side::usual_time_at_owner(&self.graph, task);
        if let Some(usual) =
            usual.filter(|&usual| time > usual && !attempt.is_queued && !attempt.is_waiting())
        {
            self.state.speeds.record_recent(worker, usual, time);
        }
        self.actions.push_back(SchedulerAction::Cancel(self.state.workers[worker].id, attempt.id));
    }

    pub fn cancel_all(&mut self, task: TaskId, now: Duration) {
        let running: Vec<_> = self.state.attempts.workers_running(task).collect();
        running.into_iter().for_each(|worker| self.cancel(task, worker, now));
    }

    /// Cancels the attempts that run on a worker. One that sends it a replica goes on without it if that leaves two
    /// replicas, and is cancelled otherwise. The caller must requeue the tasks that are returned.
    pub fn cancel_attempts_involving(&mut self, worker: WorkerIdx, now: Duration) -> Vec<TaskId> {
        let id = self.state.workers[worker].id;
        let mut involved = Vec::from_iter(self.attempts.tasks_on(worker).map(|task| (task, worker)));
        involved.extend(self.attempts_replicating_to(id).filter(|&(_, owner)| owner != worker));
        involved.sort_unstable();
        let mut cancelled = Vec::new();
        for (task, owner) in involved {
            let targets = self
                .state
                .attempts
                .get(task, owner)
                .replicas
                .iter()
                .filter_map(|&it| self.state.workers.find(it));
            let others =
                targets.filter(|&target| target != worker && self.state.workers[target].is_usable()).count();
            if owner != worker && others + usize::from(!self.state.workers[owner].id.is_elastic()) >= 2 {
                self.redirect(task, owner, Redirect::DropTarget(id), now);
            } else {
                self.cancel(task, owner, now);
                cancelled.push(task);
            }
        }
        cancelled
    }

    /// Returns the attempts that send a replica to this worker.
    pub fn attempts_replicating_to(&self, target: WorkerId) -> impl Iterator<Item = (TaskId, WorkerIdx)> {
        let may_replicate =
            move |&stage: &usize| !target.is_elastic() && self.graph[stage].node().consumer.is_none();
        let attempts = (0..self.graph.stage_count())
            .filter(may_replicate)
            .flat_map(|stage| self.attempts.of_stage(stage));
        attempts.filter(move |(.., it)| it.replicas.contains(&target)).map(|(task, owner, _)| (task, owner))
    }

    /// Queues a task again if its last attempt has ended through no fault of its own.
    pub fn requeue_if_stopped(&mut self, task: TaskId, now: Duration) {
        if self.state.graph.state(task) == TaskState::Running
            && self.state.attempts.workers_running(task).next().is_none()
        {
            self.requeue(task, now);
        }
    }

    /// Records an attempt as the accepted one.
    pub fn mark_done(&mut self, task: TaskId, holder: WorkerIdx, run: AttemptId) {
        self.runs.accept(&self.state.graph, task, holder, run);
        self.state.workers[holder].has_been_used = true;
        self.set_done(task);
    }

    /// Records that a split task is done with this fragment.
    pub fn mark_split_done(&mut self, last: TaskId) {
        self.runs.accept_split(&self.state.graph, last);
        self.set_done(last.parent());
    }

    fn set_done(&mut self, task: TaskId) {
        self.state.graph.set_state(task, TaskState::Done);
        let stage = &mut self.state.graph[task.stage];
        stage.metrics.mark_started(task.index);
        if stage.batch_of(task.index).is_some_and(|batch| batch.wanted == 0) {
            self.runs.release_sources(task.stage, stage.shape().batch_number(task.index));
        }
    }

    /// Queues a task, or blocks it if an input is missing. The caller must wake the task's group.
    pub fn enqueue(&mut self, task: TaskId) {
        if !self.state.graph.has_inputs(task) {
            return self.state.graph.set_state(task, TaskState::Blocked);
        }
        self.state.graph.set_state(task, TaskState::Ready);
        if task.is_fragment() {
            return;
        }
        let kind = match self.owner_of(task) {
            _ if self.state.graph[task.stage].metrics.was_accepted(task.index)
                && self.state.graph.was_started(task) =>
            {
                QueueKind::Recovery
            }
            Some((member, _)) => QueueKind::Member(member),
            None => QueueKind::Shared,
        };
        let group = self.state.graph.group_of(task);
        self.state.graph[task.stage].groups[group].queue(kind).push(task.index);
    }

    /// Returns the owner of a merge's slice, with its position in the group, if it is usable.
    pub fn owner_of(&self, task: TaskId) -> Option<(u32, WorkerIdx)> {
        let stage = &self.state.graph[task.stage];
        let group = &stage.groups[stage.group_of(task.index)];
        let member = *group.owners().get((task.index % stage.shape().width) as usize)?;
        let worker = group.members().get(member as usize)?.worker;
        self.state.workers[worker].is_usable().then_some((member, worker))
    }

    /// Takes a part of a reduce-side merge from its owner, which keeps only the ranges that it has begun.
    pub fn disown(&mut self, stage: usize, part: u32, now: Duration) {
        let Some((_, owner)) = self.owner_of(TaskId::whole(stage, part)) else { return };
        self.state.graph[stage].groups[0].disown(part as usize);
        let reduce = self.graph.consumer(stage);
        let is_given_up = |&task: &TaskId| {
            task.stage == stage || (task.stage == reduce && self.attempts.get(task, owner).is_queued)
        };
        for task in Vec::from_iter(self.attempts.tasks_on(owner).filter(is_given_up)) {
            self.cancel(task, owner, now);
            self.requeue_if_stopped(task, now);
        }
        self.wake_group(stage, 0, now);
    }

    pub fn requeue(&mut self, task: TaskId, now: Duration) {
        self.enqueue(task);
        match task.is_fragment() {
            true => self.wake_for_fragments(now),
            false => self.wake_group(task.stage, self.state.graph.group_of(task), now),
        }
    }

    /// Forgets the accepted attempt at a task. The caller must give the task another holder, or decide whether to recompute
    /// it, and must then redirect the readers.
    fn mark_stale(&mut self, task: TaskId, staleness: Staleness) {
        self.runs.lose(&self.state.graph, task, staleness);
        self.state.graph.set_state(task, TaskState::Unneeded);
    }

    pub fn holds_runs(&self, worker: WorkerIdx) -> bool {
        self.runs.count_on(worker) > 0
    }

    pub fn speed(&self, worker: WorkerIdx) -> Speed {
        self.state.speeds.of(&self.state.graph, worker)
    }

    /// Whether the job would lose an attempt or a run with this worker.
    pub fn depends_on(&self, worker: WorkerIdx) -> bool {
        self.holds_runs(worker)
            || self.serves_stale_runs(worker)
            || self.state.attempts.count_on(worker) > 0
            || self.state.workers.is_suspected(worker)
    }

    /// Whether attempts may still read a run of this worker that has been moved, or is being recomputed.
    fn serves_stale_runs(&self, worker: WorkerIdx) -> bool {
        let is_wanted = |stage: usize, batch| self.state.graph[stage].batch(batch).wanted > 0;
        self.runs
            .stale()
            .iter()
            .any(|(&(stage, batch), stale)| is_wanted(stage, batch) && stale.is_read_from(worker))
    }

    /// Takes a task out of its queue, to be pinned to a worker at the given time.
    pub fn hold(&mut self, task: TaskId, until: Duration) {
        if !self.state.graph.has_inputs(task) {
            return self.state.graph.set_state(task, TaskState::Blocked);
        }
        self.state.graph.set_state(task, TaskState::Held);
        self.held.insert((until, task));
    }

    /// Takes a held task whose backoff is over. The caller must pin it or hold it again.
    pub fn pop_due(&mut self, now: Duration) -> Option<TaskId> {
        while self.held.first().is_some_and(|&(due, _)| due <= now) {
            let (_, task) = self.held.pop_first()?;
            if self.state.graph.state(task) == TaskState::Held {
                return Some(task);
            }
        }
        None
    }

    /// Takes back the retries that were pinned to a worker. Its speculative attempts are dropped.
    pub fn unpin_all(&mut self, worker: WorkerIdx, now: Duration) {
        let pinned = std::mem::take(&mut self.state.workers[worker].pinned);
        self.held.extend(pinned.into_iter().filter(|it| !it.is_speculative).map(|it| (now, it.task)));
    }

    /// Notes that a task will be split into `count` fragments once its input has been measured.
    pub fn plan_split(&mut self, task: TaskId, count: u32) {
        self.state.planned_splits.insert(task, count);
    }

    pub fn take_planned_split(&mut self, task: TaskId) -> Option<u32> {
        self.state.planned_splits.remove(&task)
    }

    /// Begins a pass of a reduce stage's exchange. The caller must delete the runs of the pass before.
    pub fn begin_pass(&mut self, reducer: usize, pass: Pass) {
        self.state.graph[reducer].pass = Some(Arc::new(pass));
        self.stage_metrics(reducer).record_pass();
    }

    /// Replaces a task that is needed and not done by its fragments.
    pub fn split(&mut self, task: TaskId, plan: SplitPlan, now: Duration) {
        self.cancel_all(task, now);
        self.state.graph.split(task, plan);
        self.update_fragments(task, now);
    }

    /// Brings the states of a task's fragments into line with its own state and with their inputs.
    ///
    /// The first step waits and is redirected just as the whole task would be. The second step is short, and simply
    /// starts again if it loses an input.
    pub fn update_fragments(&mut self, task: TaskId, now: Duration) {
        let is_needed = self.state.graph.state(task) == TaskState::Split;
        for fragment in self.state.graph.fragments().of(task) {
            let has_inputs = self.state.graph.has_inputs(fragment);
            let state = match self.state.graph.state(fragment) {
                TaskState::Done => continue,
                _ if !is_needed => TaskState::Unneeded,
                TaskState::Running
                    if has_inputs || !self.state.graph.fragments().is_second_step(fragment) =>
                {
                    continue;
                }
                _ if !has_inputs => TaskState::Blocked,
                TaskState::Held => continue,
                _ => TaskState::Ready,
            };
            self.cancel_all(fragment, now);
            self.state.graph.set_state(fragment, state);
        }
        self.wake_for_fragments(now);
    }

    /// Wakes enough idle workers for the ready fragments, since any worker may run one. Those that refuse are made up for at the next tick.
    pub fn wake_for_fragments(&mut self, now: Duration) {
        let ready = self.graph.fragments().ready().len();
        if ready > 0 {
            self.wake_idle(ready.max(MIN_WOKEN_FOR_FRAGMENTS), now);
        }
    }

    /// Wakes up to `count` idle workers. Those that have received the fewest bytes go first.
    pub fn wake_idle(&mut self, count: usize, now: Duration) {
        if !self.workers.has_idle() {
            return;
        }
        let idle = self.workers.usable().filter(|&it| self.workers[it].is_idle());
        let mut idle = Vec::from_iter(idle.map(|it| (self.workers[it].received(), self.workers[it].id, it)));
        if count < idle.len() {
            idle.select_nth_unstable(count);
            idle.truncate(count);
        }
        idle.sort_unstable();
        idle.into_iter().for_each(|(.., worker)| self.wake(worker, now));
    }

    /// Takes the tasks of a batch that lacks an input out of their queues.
    pub fn block_batch(&mut self, stage: usize, batch: u32) {
        for index in self.state.graph[stage].shape().tasks_of(batch) {
            let whole = TaskId::whole(stage, index);
            match self.graph.state(whole) {
                TaskState::Ready | TaskState::Held => self.state.graph.set_state(whole, TaskState::Blocked),
                TaskState::Running => self.block_if_stopped(whole),
                TaskState::Split => {
                    self.graph.fragments().first_step(whole).for_each(|it| self.block_if_stopped(it))
                }
                _ => {}
            }
        }
    }

    fn block_if_stopped(&mut self, task: TaskId) {
        if self.graph.state(task).is_runnable() && self.attempts.workers_running(task).next().is_none() {
            self.state.graph.set_state(task, TaskState::Blocked);
        }
    }

    pub fn redirect(&mut self, task: TaskId, worker: WorkerIdx, redirect: Redirect, now: Duration) {
        self.state.attempts.record_redirect(task, worker, &redirect, now);
        let attempt = self.state.attempts.get(task, worker).id;
        self.actions.push_back(SchedulerAction::Redirect(self.state.workers[worker].id, attempt, redirect));
    }

    /// Returns the attempts that read a batch's inputs, which those of a second step do not.
    pub fn attempts_of_batch(
        &self,
        stage: usize,
        batch: u32,
    ) -> impl Iterator<Item = (TaskId, WorkerIdx)> + '_ {
        let tasks = self.state.graph[stage].shape().tasks_of(batch);
        let attempts =
            self.state.attempts.at_tasks(TaskId::whole(stage, tasks.start)..TaskId::whole(stage, tasks.end));
        attempts.filter(|&(task, _)| !self.state.graph.fragments().is_second_step(task))
    }

    pub fn has_waiting_attempt(&self, worker: WorkerIdx) -> bool {
        self.state.attempts.tasks_on(worker).any(|task| self.state.attempts.get(task, worker).is_waiting())
    }

    /// The tasks of the attempts that have a slot, and do not wait for lost input.
    pub fn working_attempts(&self) -> impl Iterator<Item = TaskId> + '_ {
        let running =
            self.state.attempts.iter().filter(|(.., attempt)| !attempt.is_queued && !attempt.is_waiting());
        running.map(|(task, ..)| task)
    }

    pub fn drop_run(&mut self, holder: WorkerIdx, run: AttemptId) {
        self.actions.push_back(SchedulerAction::DropRun(self.state.workers[holder].id, run));
    }

    pub fn copy_run(&mut self, run: AttemptId, holder: WorkerIdx, target: WorkerIdx) {
        let action = SchedulerAction::CopyRun {
            run,
            holder: self.state.workers[holder].id,
            target: self.state.workers[target].id,
        };
        self.actions.push_back(action);
    }

    pub fn fetch_file(&mut self, target: WorkerId, file: StoredFile) {
        self.actions.push_back(SchedulerAction::FetchFile(target, file.into()));
    }

    pub fn check_runs(&mut self, holder: WorkerIdx) {
        self.actions.push_back(SchedulerAction::CheckRuns(self.state.workers[holder].id));
    }

    /// Tells the caller to request a task for an idle worker again.
    pub fn wake(&mut self, worker: WorkerIdx, now: Duration) {
        if self.state.workers.wake(worker, now) {
            self.actions.push_back(SchedulerAction::Wake(self.state.workers[worker].id));
        }
    }

    /// Tells the caller to request tasks for a worker that is not idle, but has extra slots.
    pub fn wake_for_extra_slots(&mut self, worker: WorkerIdx) {
        self.actions.push_back(SchedulerAction::Wake(self.state.workers[worker].id));
    }

    pub fn wake_group(&mut self, stage: usize, group: usize, now: Duration) {
        if self.workers.has_idle() && self.graph[stage].groups[group].ready() > 0 {
            for member in 0..self.state.graph[stage].groups[group].members().len() {
                self.wake(self.state.graph[stage].groups[group].members()[member].worker, now);
            }
        }
    }

    /// Assigns a worker to help a group that it is not a member of.
    pub fn assign_remote_group(&mut self, worker: WorkerIdx, stage: usize, group: usize) {
        let earlier = self.state.workers[worker].replace_remote_group(Some((stage, group)));
        assert!(earlier.is_none(), "a worker helps at most one group");
        self.state.graph[stage].groups[group].add_helper(self.state.workers[worker].slots());
    }

    pub fn clear_remote_group(&mut self, worker: WorkerIdx) {
        if let Some((stage, group)) = self.state.workers[worker].replace_remote_group(None) {
            self.state.graph[stage].groups[group].remove_helper(self.state.workers[worker].slots());
        }
    }

    /// How many more tasks of a stage each of a worker's slots can expect to run.
    pub fn backlog(&self, worker: WorkerIdx, stage: usize) -> f64 {
        let memberships = self.state.workers[worker].memberships_in(stage);
        memberships.map(|membership| self.state.graph.group(membership).tasks_per_slot()).sum()
    }

    /// How long a worker may go without asking for a task before its tasks are given to others.
    pub fn absence_timeout(&self) -> Duration {
        let longest =
            self.state.graph.stages().iter().filter_map(|stage| stage.metrics.mean_task_time()).max();
        MIN_ABSENCE_TIMEOUT.max(longest.unwrap_or_default() * STRAGGLER_FACTOR)
    }
}
