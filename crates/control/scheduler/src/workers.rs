//! The state of each worker, as one job sees it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use tidewater_types::{AttemptId, ByteCount, WorkerId};

use crate::graph::{Membership, TaskId};
use crate::retry::backoff;

/// A worker's index in [`Workers`], small enough to store for every task.
pub type WorkerIdx = u16;

/// What a job may use a worker for. Each state allows less than the one before it.
///
/// | State | Gets tasks and replicas | Keeps its attempts | Its runs are read | Its replicas count |
/// |---|---|---|---|---|
/// | `Up` | yes | yes | yes | yes |
/// | `Draining` | | yes | yes | yes |
/// | `Excluded` | | | yes | yes |
/// | `Unreachable` | | | | yes |
/// | `Dead` | | | | |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkerState {
    Up,
    /// The worker is leaving or stopping, or it leads a large cluster.
    Draining,
    /// The worker is slow, keeps failing, or cannot run tasks that other workers can.
    Excluded,
    /// The worker is silent, or readers cannot fetch from it. Its runs are recomputed, but not deleted.
    Unreachable,
    Dead,
}

impl WorkerState {
    pub fn takes_tasks(self) -> bool {
        self == Self::Up
    }

    pub fn keeps_attempts(self) -> bool {
        self <= Self::Draining
    }

    pub fn serves_runs(self) -> bool {
        self <= Self::Excluded
    }

    pub fn holds_replicas(self) -> bool {
        self <= Self::Unreachable
    }
}

/// A task that only one chosen worker may take: a retry, or a speculative attempt.
#[derive(Clone, Copy, Debug)]
pub struct PinnedTask {
    pub task: TaskId,
    pub is_speculative: bool,
}

#[derive(Debug)]
pub struct Worker {
    pub id: WorkerId,
    /// This is `None` for a worker that the job knows only as a holder of input, and not as a member.
    pub failure_domain: Option<String>,
    pub slots: u32,
    pub memory: ByteCount,
    pub state: WorkerState,
    /// The state that it returns to when it is no longer excluded or unreachable.
    pub normal_state: WorkerState,
    /// A job suspects each worker at most once.
    pub has_been_suspected: bool,
    /// The runs that it held when it became unreachable, which are taken back if it returns.
    pub unreachable_runs: Vec<(TaskId, AttemptId)>,
    consecutive_failures: usize,
    backoff_until: Duration,
    /// The locality groups that it belongs to, sorted by stage.
    pub memberships: Vec<Membership>,
    /// The stage and the group, not its own, that it has been assigned to help.
    pub remote_group: Option<(usize, usize)>,
    pub pinned: VecDeque<PinnedTask>,
    pub attempts: Vec<(AttemptId, TaskId)>,
    /// How many accepted runs it holds.
    pub runs: u32,
    /// How many attempts it has been given that write the result.
    pub result_attempts: u64,
    /// It has a free slot, was refused a task, and has not been woken since.
    pub idle: bool,
    /// When it last asked for a task or was woken.
    pub seen_at: Duration,
    pub spilled: ByteCount,
    pub received: ByteCount,
}

impl Worker {
    pub fn is_usable(&self) -> bool {
        self.state.takes_tasks()
    }

    pub fn can_take_task(&self, now: Duration) -> bool {
        self.is_usable() && now >= self.backoff_until
    }

    /// Returns whether the worker should have asked for a task by now. It may be hung, or busy with another
    /// job.
    pub fn is_absent(&self, now: Duration, timeout: Duration) -> bool {
        !self.is_usable() || (!self.idle && now > self.seen_at + timeout)
    }

    /// Without a backoff, a worker that fails at once would fail every task in its queues within moments.
    pub fn back_off(&mut self, now: Duration) {
        self.backoff_until = now + backoff(self.consecutive_failures);
        self.consecutive_failures += 1;
    }

    pub fn reset_backoff(&mut self) {
        self.consecutive_failures = 0;
    }

    pub fn consecutive_failures(&self) -> usize {
        self.consecutive_failures
    }

    pub fn memberships_in(&self, stage: usize) -> impl Iterator<Item = Membership> + '_ {
        let first = self.memberships.partition_point(|membership| usize::from(membership.stage) < stage);
        self.memberships[first..].iter().copied().take_while(move |it| usize::from(it.stage) == stage)
    }

    pub fn is_in(&self, stage: usize, group: usize) -> bool {
        self.memberships_in(stage).any(|membership| membership.group as usize == group)
    }

    pub fn runs_stage(&self, stage: usize) -> bool {
        self.attempts.iter().any(|(_, task)| task.stage == stage)
    }
}

/// Every worker that the job has heard of. None is ever removed.
#[derive(Debug, Default)]
pub struct Workers {
    list: Vec<Worker>,
    indexes: BTreeMap<WorkerId, WorkerIdx>,
    /// The workers that have died since the job started, and those that are unreachable because they are
    /// silent.
    pub lost: Vec<WorkerId>,
    pub suspects: Vec<WorkerId>,
}

impl Workers {
    pub fn find(&self, id: WorkerId) -> Option<WorkerIdx> {
        self.indexes.get(&id).copied()
    }

    /// Returns a worker's index, and adds it as `Dead` if it is new. Returns `None` if the indexes have run
    /// out.
    pub fn find_or_add(&mut self, id: WorkerId, now: Duration) -> Option<WorkerIdx> {
        if let Some(index) = self.find(id) {
            return Some(index);
        }
        let index = WorkerIdx::try_from(self.list.len()).ok().filter(|&index| index < WorkerIdx::MAX)?;
        self.indexes.insert(id, index);
        self.list.push(Worker {
            id,
            failure_domain: None,
            slots: 1,
            memory: ByteCount(0),
            state: WorkerState::Dead,
            normal_state: WorkerState::Up,
            has_been_suspected: false,
            unreachable_runs: Vec::new(),
            consecutive_failures: 0,
            backoff_until: Duration::ZERO,
            memberships: Vec::new(),
            remote_group: None,
            pinned: VecDeque::new(),
            attempts: Vec::new(),
            runs: 0,
            result_attempts: 0,
            idle: false,
            seen_at: now,
            spilled: ByteCount(0),
            received: ByteCount(0),
        });
        Some(index)
    }

    pub fn all(&self) -> Range<WorkerIdx> {
        0..self.list.len() as WorkerIdx
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        self.list.iter()
    }

    /// Returns the workers that may take tasks, in the order of their ids.
    pub fn usable(&self) -> impl Iterator<Item = WorkerIdx> + '_ {
        self.indexes.values().copied().filter(|&index| self[index].is_usable())
    }

    pub fn any_usable_besides(&self, worker: WorkerIdx) -> bool {
        self.usable().any(|other| other != worker)
    }

    pub fn has_less_memory_than_most(&self, worker: WorkerIdx) -> bool {
        let members = || self.iter().filter(|other| other.failure_domain.is_some());
        2 * members().filter(|other| other.memory > self[worker].memory).count() >= members().count()
    }

    /// Returns whether the workers that satisfy `counts` are in more than one failure domain.
    pub fn span_failure_domains(&self, counts: impl Fn(&Worker) -> bool) -> bool {
        let mut domain_names =
            self.iter().filter(|worker| counts(worker)).filter_map(|worker| worker.failure_domain.as_ref());
        domain_names.next().is_some_and(|first| domain_names.any(|failure_domain| failure_domain != first))
    }
}

impl Index<WorkerIdx> for Workers {
    type Output = Worker;

    fn index(&self, worker: WorkerIdx) -> &Worker {
        &self.list[usize::from(worker)]
    }
}

impl IndexMut<WorkerIdx> for Workers {
    fn index_mut(&mut self, worker: WorkerIdx) -> &mut Worker {
        &mut self.list[usize::from(worker)]
    }
}
