//! The running attempts, indexed by task and by worker.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_types::{AttemptId, Redirect, WorkerId};

use super::attempt_ids::AttemptIds;
use crate::ids::{TaskId, WorkerIdx};
use crate::work;

/// Starting or ending an attempt changes several trees, and sends a message.
const OPERATIONS_PER_ATTEMPT: usize = 256;

#[derive(Debug)]
pub struct RunningAttempt {
    pub id: AttemptId,
    /// The order in which attempts were started. Their ids do not show that order.
    pub sequence: u64,
    /// The locality group that counts it as running.
    pub(super) group: usize,
    /// If it writes files, the other workers that get a replica of its files.
    pub replicas: Vec<WorkerId>,
    /// Whether it waits behind another attempt. If so, `started` is reset when one of its worker's attempts
    /// ends.
    pub is_queued: bool,
    /// Whether it runs in an [extra slot](crate::extra_slots).
    pub is_extra: bool,
    pub started: Duration,
    /// How many speculative attempts it has caused. Each doubles the wait for the next.
    pub speculations: u32,
    /// Whether it has been told to end without some of its input.
    pub may_skip: bool,
    is_waiting: bool,
    stalled_since: Option<Duration>,
}

impl RunningAttempt {
    /// How long it has run, apart from its stalls.
    pub fn time_worked(&self, now: Duration) -> Duration {
        self.stalled_since.unwrap_or(now).saturating_sub(self.started)
    }

    /// Whether it has been told to wait for lost input. It may still be reading other input, or need no more.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Whether it can do nothing until that input is back.
    pub fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }
}

#[derive(Debug)]
pub struct Attempts {
    by_task: BTreeMap<(TaskId, WorkerIdx), RunningAttempt>,
    /// Each worker's attempts, oldest first.
    by_worker: Vec<Vec<(AttemptId, TaskId)>>,
    /// How many of those are in extra slots.
    extras: BTreeMap<WorkerIdx, usize>,
    started: u64,
    ids: AttemptIds,
}

fn entry<'a>(
    (&(task, worker), attempt): (&(TaskId, WorkerIdx), &'a RunningAttempt),
) -> (TaskId, WorkerIdx, &'a RunningAttempt) {
    work::count(work::TREE_OPERATION);
    (task, worker, attempt)
}

impl Attempts {
    pub(super) fn new(term: u32) -> Self {
        Self {
            by_task: BTreeMap::new(),
            by_worker: Vec::new(),
            extras: BTreeMap::new(),
            started: 0,
            ids: AttemptIds::new(term),
        }
    }

    /// Returns how many attempts have ever been started.
    pub fn started(&self) -> u64 {
        self.started
    }

    /// Returns the running attempts, sorted by task.
    pub fn iter(&self) -> impl Iterator<Item = (TaskId, WorkerIdx, &RunningAttempt)> {
        self.by_task.iter().map(entry)
    }

    pub fn of_stage(&self, stage: usize) -> impl Iterator<Item = (TaskId, WorkerIdx, &RunningAttempt)> {
        self.by_task.range((TaskId::whole(stage, 0), 0)..(TaskId::whole(stage + 1, 0), 0)).map(entry)
    }

    pub fn get(&self, task: TaskId, worker: WorkerIdx) -> &RunningAttempt {
        work::count(work::TREE_OPERATION);
        &self.by_task[&(task, worker)]
    }

    pub fn is_running_on(&self, task: TaskId, worker: WorkerIdx) -> bool {
        self.by_task.contains_key(&(task, worker))
    }

    /// Returns the workers that have an attempt at a task.
    pub fn workers_running(&self, task: TaskId) -> impl Iterator<Item = WorkerIdx> + '_ {
        self.by_task.range((task, 0)..=(task, WorkerIdx::MAX)).map(|(&(_, worker), _)| worker)
    }

    /// Returns the attempts at a range of tasks.
    pub(super) fn at_tasks(&self, tasks: Range<TaskId>) -> impl Iterator<Item = (TaskId, WorkerIdx)> + '_ {
        self.by_task.range((tasks.start, 0)..(tasks.end, 0)).map(|(&key, _)| key)
    }

    /// Returns the tasks of a worker's attempts, oldest first.
    pub fn tasks_on(&self, worker: WorkerIdx) -> impl ExactSizeIterator<Item = TaskId> + '_ {
        self.of_worker(worker).iter().map(|&(_, task)| task)
    }

    pub fn count_on(&self, worker: WorkerIdx) -> usize {
        self.of_worker(worker).len()
    }

    pub fn extras_on(&self, worker: WorkerIdx) -> usize {
        self.extras.get(&worker).copied().unwrap_or(0)
    }

    pub(super) fn mark_extra(&mut self, task: TaskId, worker: WorkerIdx) {
        self.by_task.entry((task, worker)).and_modify(|attempt| attempt.is_extra = true);
        *self.extras.entry(worker).or_default() += 1;
    }

    pub fn is_stage_running(&self, stage: usize) -> bool {
        self.at_tasks(TaskId::whole(stage, 0)..TaskId::whole(stage + 1, 0)).next().is_some()
    }

    pub fn runs_stage(&self, worker: WorkerIdx, stage: usize) -> bool {
        self.tasks_on(worker).any(|task| task.stage == stage)
    }

    pub fn task_of(&self, worker: WorkerIdx, attempt: AttemptId) -> Option<TaskId> {
        self.of_worker(worker).iter().find(|(id, _)| *id == attempt).map(|&(_, task)| task)
    }

    pub fn count_speculation(&mut self, task: TaskId, worker: WorkerIdx) {
        self.by_task.entry((task, worker)).and_modify(|attempt| attempt.speculations += 1);
    }

    pub fn record_stall(&mut self, worker: WorkerIdx, id: AttemptId, now: Duration) {
        let attempt = self.task_of(worker, id).and_then(|task| self.by_task.get_mut(&(task, worker)));
        if let Some(attempt) = attempt.filter(|attempt| attempt.is_waiting) {
            attempt.stalled_since.get_or_insert(now);
        }
    }

    pub(super) fn record_redirect(
        &mut self,
        task: TaskId,
        worker: WorkerIdx,
        redirect: &Redirect,
        now: Duration,
    ) {
        let attempt = self.by_task.get_mut(&(task, worker)).expect("only a running attempt is redirected");
        match redirect {
            Redirect::Wait(_) => attempt.is_waiting = true,
            Redirect::DropTarget(target) => attempt.replicas.retain(|other| other != target),
            Redirect::Skip(_) | Redirect::Moved(_) => {
                attempt.may_skip |= matches!(redirect, Redirect::Skip(_));
                attempt.is_waiting = false;
                // The wait must not make it look like a straggler, or count in the stage's mean time.
                let wait = now.saturating_sub(attempt.stalled_since.take().unwrap_or(now));
                attempt.started = now.min(attempt.started + wait);
            }
        }
    }

    /// Counts a new attempt, and returns its id.
    pub(super) fn next_id(&mut self, task: TaskId, worker: WorkerIdx) -> AttemptId {
        self.started += 1;
        self.ids.next(worker, task.stage)
    }

    pub(super) fn start(
        &mut self,
        (task, worker): (TaskId, WorkerIdx),
        id: AttemptId,
        group: usize,
        replicas: Vec<WorkerId>,
        is_queued: bool,
        now: Duration,
    ) {
        let attempt = RunningAttempt {
            id,
            sequence: self.started,
            group,
            replicas,
            is_queued,
            is_extra: false,
            started: now,
            speculations: 0,
            may_skip: false,
            is_waiting: false,
            stalled_since: None,
        };
        work::count(OPERATIONS_PER_ATTEMPT);
        let earlier = self.by_task.insert((task, worker), attempt);
        assert!(earlier.is_none(), "a worker has at most one attempt at a task");
        self.by_worker.resize(self.by_worker.len().max(usize::from(worker) + 1), Vec::new());
        self.by_worker[usize::from(worker)].push((id, task));
    }

    /// Removes an attempt. If it had a slot, the worker's oldest queued attempt starts now.
    pub(super) fn end(&mut self, task: TaskId, worker: WorkerIdx, now: Duration) -> RunningAttempt {
        work::count(OPERATIONS_PER_ATTEMPT);
        let attempt = self.by_task.remove(&(task, worker)).expect("only a running attempt is ended");
        self.extras.entry(worker).and_modify(|count| *count -= usize::from(attempt.is_extra));
        let others = &mut self.by_worker[usize::from(worker)];
        others.retain(|&(id, _)| id != attempt.id);
        for &(_, other) in others.iter().filter(|_| !attempt.is_queued && !attempt.is_extra) {
            if let Some(next) = self.by_task.get_mut(&(other, worker)).filter(|next| next.is_queued) {
                next.is_queued = false;
                next.started = now;
                break;
            }
        }
        attempt
    }

    fn of_worker(&self, worker: WorkerIdx) -> &[(AttemptId, TaskId)] {
        self.by_worker.get(usize::from(worker)).map_or(&[], Vec::as_slice)
    }
}
