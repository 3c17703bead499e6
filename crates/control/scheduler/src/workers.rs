//! The state of each worker, as one job sees it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use tidewater_memory::WorkerBudget;
use tidewater_types::{ByteCount, Member, RedoneReport, TaskStats, WorkerId};

use crate::backoff::backoff;
use crate::disk::Disk;
use crate::extra_slots::ExtraSlots;
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::work;

/// A full disk may be a quota, which the figure of free space does not show. Each try at it wastes an attempt.
const FULL_DISK_MEMORY: Duration = Duration::from_secs(60);

/// What a job may use a worker for. Each state allows less than the one before it.
///
/// | State | Gets tasks and replicas | Keeps its attempts | Its runs are read | Its replicas count |
/// |---|---|---|---|---|
/// | `Up` | yes | yes | yes | yes |
/// | `Full`, `Draining` | | yes | yes | yes |
/// | `Excluded` | | | yes | yes |
/// | `Unreachable` | | | | yes |
/// | `Dead` | | | | |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkerState {
    Up,
    /// Its disk has just refused a write.
    Full,
    /// The worker is leaving or stopping, runs another build than the leader, or leads a large cluster.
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
pub struct WorkerInfo {
    pub id: WorkerId,
    /// The tasks that only this worker may take.
    pub pinned: VecDeque<PinnedTask>,
    /// Whether it has had an attempt or a run of the job.
    pub has_been_used: bool,
    pub disk: Disk,
    /// When its disk last refused one of the job's writes.
    pub filled_disk_at: Option<Duration>,
    pub store: tidewater_types::SpillStoreUse,
    pub extra_slots: ExtraSlots,
    /// The count of workers' changes at which it last got no task for an extra slot, although some were ready.
    pub extra_refused_at: Option<u64>,
    /// This is `None` for a worker that the job knows only as a holder of input, and not as a member.
    failure_domain: Option<String>,
    /// The memory of one task, and then the whole cap.
    memory: (ByteCount, ByteCount),
    slots: u32,
    state: WorkerState,
    /// The state that it returns to when it is no longer excluded or unreachable.
    normal_state: WorkerState,
    is_leaving: bool,
    /// The leader's verdict on it, since it last returned.
    keeps_being_lost: bool,
    availability: Availability,
    /// The locality groups that it belongs to, sorted by stage.
    memberships: Vec<GroupMembership>,
    /// The stage and the group, not its own, that it has been assigned to help.
    remote_group: Option<(usize, usize)>,
    spilled: ByteCount,
    received: ByteCount,
}

/// Whether a worker is asking for tasks, and whether it may have one.
#[derive(Debug, Default)]
struct Availability {
    /// It has a free slot, was refused a task, and has not been woken since.
    is_idle: bool,
    /// When it last asked for a task or was woken.
    seen_at: Duration,
    consecutive_failures: usize,
    backoff_until: Duration,
}

impl WorkerInfo {
    fn new(id: WorkerId, now: Duration) -> Self {
        Self {
            id,
            pinned: VecDeque::new(),
            has_been_used: false,
            disk: Disk::default(),
            filled_disk_at: None,
            store: Default::default(),
            extra_slots: ExtraSlots::default(),
            extra_refused_at: None,
            failure_domain: None,
            memory: Default::default(),
            slots: 1,
            state: WorkerState::Dead,
            normal_state: WorkerState::Up,
            is_leaving: false,
            keeps_being_lost: false,
            availability: Availability { seen_at: now, ..Availability::default() },
            memberships: Vec::new(),
            remote_group: None,
            spilled: ByteCount(0),
            received: ByteCount(0),
        }
    }

    /// Takes the worker's failure domain and memory from the membership list, and ends any drain. Returns whether
    /// its failure domain has changed.
    pub fn update_member(&mut self, member: &Member) -> bool {
        self.memory = tidewater_memory::memory_rank(member);
        self.extra_slots = ExtraSlots::of(&WorkerBudget::new(member.memory, member.cores));
        self.normal_state = WorkerState::Up;
        self.is_leaving = false;
        self.keeps_being_lost = false;
        self.failure_domain.replace(member.failure_domain.clone()).as_ref() != Some(&member.failure_domain)
    }

    pub fn failure_domain(&self) -> Option<&str> {
        self.failure_domain.as_deref()
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn state(&self) -> WorkerState {
        self.state
    }

    pub fn normal_state(&self) -> WorkerState {
        self.normal_state
    }

    pub fn mark_draining(&mut self) {
        self.normal_state = WorkerState::Draining;
    }

    pub fn mark_leaving(&mut self) {
        self.is_leaving = true;
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    pub fn mark_lost_repeatedly(&mut self) {
        self.keeps_being_lost = true;
    }

    /// Whether the job adopts the runs that it has returned with. That cancels their recomputation, and a worker that keeps
    /// being lost may never stay for long enough to serve them.
    pub fn may_return_runs(&self) -> bool {
        self.state.serves_runs() && !self.keeps_being_lost
    }

    /// Returns its slots, or zero if it gets no tasks.
    pub fn usable_slots(&self) -> u32 {
        if self.is_usable() { self.slots } else { 0 }
    }

    /// What it adds to the usable slots, and to the idle workers.
    fn totals(&self) -> (u32, u32) {
        (self.usable_slots(), u32::from(self.is_usable() && self.is_idle()))
    }

    pub fn is_usable(&self) -> bool {
        self.state.takes_tasks()
    }

    /// Whether its disk has refused a write so recently that its figure of free space is not believed.
    pub fn is_disk_full(&self, now: Duration) -> bool {
        self.filled_disk_at.is_some_and(|at| now < at + FULL_DISK_MEMORY)
    }

    pub fn can_take_task(&self, now: Duration) -> bool {
        self.is_usable() && now >= self.availability.backoff_until
    }

    /// Returns whether the worker should have asked for a task by now. It may be hung, or busy with another
    /// job.
    pub fn is_absent(&self, now: Duration, timeout: Duration) -> bool {
        !self.is_usable() || (!self.is_idle() && now > self.availability.seen_at + timeout)
    }

    /// Without a backoff, a worker that fails at once would fail every task in its queues within moments.
    pub fn back_off(&mut self, now: Duration) {
        self.availability.backoff_until = now + backoff(self.availability.consecutive_failures);
        self.availability.consecutive_failures += 1;
    }

    pub fn reset_backoff(&mut self) {
        self.availability.consecutive_failures = 0;
    }

    /// Returns whether it has a free slot, was refused a task, and has not been woken since.
    pub fn is_idle(&self) -> bool {
        self.availability.is_idle
    }

    pub fn seen_at(&self) -> Duration {
        self.availability.seen_at
    }

    pub fn spilled(&self) -> ByteCount {
        self.spilled
    }

    pub fn received(&self) -> ByteCount {
        self.received
    }

    pub fn record_traffic(&mut self, stats: &TaskStats) {
        self.spilled += stats.spilled_bytes;
        self.received += stats.received_bytes;
    }

    pub fn consecutive_failures(&self) -> usize {
        self.availability.consecutive_failures
    }

    pub fn remote_group(&self) -> Option<(usize, usize)> {
        self.remote_group
    }

    /// Returns the previous remote group. The caller must update both groups' counts of remote slots.
    pub fn replace_remote_group(&mut self, group: Option<(usize, usize)>) -> Option<(usize, usize)> {
        std::mem::replace(&mut self.remote_group, group)
    }

    pub fn add_membership(&mut self, membership: GroupMembership) {
        let position = self.memberships.partition_point(|other| other.stage <= membership.stage);
        self.memberships.insert(position, membership);
    }

    pub fn memberships(&self) -> &[GroupMembership] {
        &self.memberships
    }

    pub fn memberships_in(&self, stage: usize) -> impl Iterator<Item = GroupMembership> + '_ {
        let first = self.memberships.partition_point(|membership| usize::from(membership.stage) < stage);
        self.memberships[first..].iter().copied().take_while(move |it| usize::from(it.stage) == stage)
    }

    pub fn is_in(&self, stage: usize, group: usize) -> bool {
        self.memberships_in(stage).any(|membership| membership.group as usize == group)
    }
}

/// The workers that the job has heard of. An elastic one that has gone may give its record to a newcomer.
#[derive(Debug, Default)]
pub struct Workers {
    list: Vec<WorkerInfo>,
    indexes: BTreeMap<WorkerId, WorkerIdx>,
    /// The workers that have died since the job started.
    lost: Vec<WorkerId>,
    /// The workers that are unreachable because they are silent, and all that have been so since they last died.
    suspects: Vec<WorkerId>,
    suspected_before: BTreeSet<WorkerIdx>,
    /// The suspects that had attempts or runs.
    interrupted: BTreeSet<WorkerId>,
    is_disrupted: bool,
    /// The slots of the usable workers, and how many of those workers are idle.
    usable_slots: u32,
    idle: u32,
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
        if self.list.len() == self.list.capacity() {
            // Doubling would take far more than the queue has counted.
            self.reserve(1 + self.list.len() / 16);
        }
        self.list.push(WorkerInfo::new(id, now));
        Some(index)
    }

    pub fn reserve(&mut self, additional: usize) {
        self.list.reserve_exact(additional);
    }

    /// Gives a dead worker's index and groups to another, which the job then takes for that worker after a restart.
    pub fn replace(&mut self, dead: WorkerIdx, id: WorkerId, now: Duration) {
        let old = std::mem::replace(&mut self[dead], WorkerInfo::new(id, now));
        self[dead].memberships = old.memberships;
        self.indexes.remove(&old.id);
        self.indexes.insert(id, dead);
    }

    /// Changes a worker's state, slots or idleness, and keeps the totals.
    fn update(&mut self, worker: WorkerIdx, change: impl FnOnce(&mut WorkerInfo)) {
        let worker = &mut self.list[usize::from(worker)];
        let (slots, idle) = worker.totals();
        change(worker);
        self.usable_slots = self.usable_slots + worker.totals().0 - slots;
        self.idle = self.idle + worker.totals().1 - idle;
    }

    pub fn assert_totals(&self) {
        let sum = self.iter().map(WorkerInfo::totals).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        assert_eq!((self.usable_slots, self.idle), sum, "the usable slots and the idle workers are counted");
    }

    pub fn usable_slots(&self) -> u32 {
        self.usable_slots
    }

    /// Whether any usable worker is idle.
    pub fn has_idle(&self) -> bool {
        self.idle > 0
    }

    /// Only [`crate::execution::transitions`] calls this, because the worker's groups and attempts must follow the change.
    pub fn set_state(&mut self, worker: WorkerIdx, state: WorkerState, slots: u32) {
        self.update(worker, |it| (it.state, it.slots) = (state, slots));
    }

    pub fn mark_idle(&mut self, worker: WorkerIdx) {
        self.update(worker, |it| it.availability.is_idle = true);
    }

    /// Records that a worker asked for a task, for a free slot or for its queue, and whether it got one.
    pub fn record_request(&mut self, worker: WorkerIdx, is_queued: bool, got_task: bool, now: Duration) {
        self.update(worker, |it| {
            if !is_queued || got_task {
                it.availability.seen_at = now;
            }
            it.availability.is_idle = !is_queued && !got_task;
        });
    }

    /// Ends a worker's idleness if it may take a task, and returns whether it did.
    pub fn wake(&mut self, worker: WorkerIdx, now: Duration) -> bool {
        let wakes = self[worker].is_idle() && self[worker].can_take_task(now);
        if wakes {
            self.update(worker, |it| (it.availability.is_idle, it.availability.seen_at) = (false, now));
        }
        wakes
    }

    pub fn all(&self) -> Range<WorkerIdx> {
        0..self.list.len() as WorkerIdx
    }

    pub fn iter(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.list.iter().inspect(|_| work::count(1))
    }

    /// Returns the workers that may take tasks, in the order of their ids.
    pub fn usable(&self) -> impl Iterator<Item = WorkerIdx> + '_ {
        self.indexes.values().copied().filter(|&index| self[index].is_usable())
    }

    pub fn any_usable_besides(&self, worker: WorkerIdx) -> bool {
        self.usable_slots > self[worker].usable_slots()
    }

    /// Returns the workers that the job knows as part of the cluster: the members, whether or not they are alive, and
    /// the live elastic workers.
    pub fn members(&self) -> impl Iterator<Item = &WorkerInfo> {
        let has_left = |worker: &WorkerInfo| worker.id.is_elastic() && worker.state == WorkerState::Dead;
        self.iter().filter(move |worker| worker.failure_domain.is_some() && !has_left(worker))
    }

    /// Either measure can fail a task that most workers can run, because a task may borrow from the rest of the cap.
    pub fn has_less_memory_than_most(&self, worker: WorkerIdx) -> bool {
        let (task, cap) = self[worker].memory;
        let with_more_for_a_task = self.members().filter(|other| other.memory.0 > task).count();
        let with_larger_cap = self.members().filter(|other| other.memory.1 > cap).count();
        2 * with_more_for_a_task.max(with_larger_cap) >= self.members().count()
    }

    /// Makes a worker a suspect, and returns whether it did. A job suspects a worker wrongly at most once.
    pub fn suspect(&mut self, worker: WorkerIdx) -> bool {
        let is_first = self.suspected_before.insert(worker);
        if is_first {
            self.suspects.push(self[worker].id);
        }
        is_first
    }

    pub fn is_suspected(&self, worker: WorkerIdx) -> bool {
        self.suspects.contains(&self[worker].id)
    }

    /// Returns whether the worker was a suspect.
    pub fn clear_suspicion(&mut self, worker: WorkerIdx) -> bool {
        let id = self[worker].id;
        self.suspects.extract_if(.., |suspect| *suspect == id).count() > 0
    }

    pub fn record_interruption(&mut self, worker: WorkerIdx) {
        if self.interrupted.len() < RedoneReport::MAX_LOST_WORKERS {
            self.interrupted.insert(self[worker].id);
        }
    }

    /// Returns the workers whose work was taken from them for a silence that has ended.
    pub fn interrupted(&self) -> impl Iterator<Item = &WorkerId> {
        self.interrupted.iter().filter(|it| !self.suspects.contains(it) && !self.lost.contains(it))
    }

    pub fn record_loss(&mut self, worker: WorkerIdx) {
        self.suspected_before.remove(&worker);
        self.is_disrupted = true;
        let WorkerInfo { id, has_been_used, .. } = self[worker];
        // A fleet's turnover must not grow the jobs that had no task on it.
        let is_listed =
            !id.is_elastic() || (has_been_used && self.lost.len() < RedoneReport::MAX_LOST_WORKERS);
        if is_listed && !self.lost.contains(&id) {
            self.lost.push(id);
        }
    }

    /// Returns the workers that the job has lost. A suspect counts only if the job `has_ended` without it.
    pub fn lost(&self, has_ended: bool) -> impl Iterator<Item = &WorkerId> {
        self.lost.iter().chain(self.suspects.iter().filter(move |it| has_ended && !self.lost.contains(it)))
    }

    /// Whether a worker has died or left since the job started, or may have.
    pub fn has_lost_any(&self) -> bool {
        self.is_disrupted || !self.suspects.is_empty()
    }

    /// Records a change of leader or a worker's departure. Like a loss, either leaves the waves of tasks uneven.
    pub fn record_disruption(&mut self) {
        self.is_disrupted = true;
    }

    pub fn forget_disruption(&mut self) {
        let is_any_dead = self.members().any(|it| it.state == WorkerState::Dead);
        self.is_disrupted = is_any_dead;
    }

    /// Returns whether the workers that satisfy `counts` are in more than one failure domain.
    pub fn span_failure_domains(&self, counts: impl Fn(&WorkerInfo) -> bool) -> bool {
        let mut domain_names =
            self.iter().filter(|worker| counts(worker)).filter_map(|worker| worker.failure_domain.as_ref());
        domain_names.next().is_some_and(|first| domain_names.any(|failure_domain| failure_domain != first))
    }
}

impl Index<WorkerIdx> for Workers {
    type Output = WorkerInfo;

    fn index(&self, worker: WorkerIdx) -> &WorkerInfo {
        work::count(1);
        &self.list[usize::from(worker)]
    }
}

impl IndexMut<WorkerIdx> for Workers {
    fn index_mut(&mut self, worker: WorkerIdx) -> &mut WorkerInfo {
        &mut self.list[usize::from(worker)]
    }
}
