//! Every rule in which a reduce-side merge differs from a grid. The rest of the scheduler asks here.
//!
//! Its merge level is a grid with a single row. Each worker *owns* one part: it runs that part's merges, so
//! the part's reduce tasks find their input on its own disk. Work that leaves its owner crosses the network
//! twice, so it cannot be evened out afterwards. The parts are instead sized by their owners' speeds, just before
//! the first merge. The merged runs name their ranges, so a new leader learns the sizes from them.
//!
//! The workers are also divided into *source sets*, and a batch takes runs from one set only. A merge therefore
//! asks few sources for much each, and a lost source holds up only its own set's batches.

mod bounds;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{Exchange, HashRanges};

use super::{MemberQueue, Membership, QueueKind, StageState, TaskGraph, TaskId};
use crate::containers::{TaskQueue, splitmix64};
use crate::workers::{WorkerIdx, Workers};

const MAX_SOURCE_SETS: u32 = 256;
/// A source set serves at most this many times its share of the slots while there is other work.
const MAX_OVERSUBSCRIPTION: f64 = 1.5;
/// A worker's speed is judged from at least this many tasks, whose runs are within this factor of the mean.
const MIN_TIMED_TASKS: u32 = 3;
const MAX_RUN_OVER_MEAN: u64 = 2;
/// A slot is taken to be at most this much faster or slower than the median, whatever was measured.
const MAX_SPEED_DIFFERENCE: f64 = 0.5;

/// The state of the merge level of a reduce-side merge.
#[derive(Debug)]
pub struct ReduceSideMerge {
    /// For each source set, the running tasks that read from it.
    running_by_source_set: Vec<u32>,
    /// The buckets of the runs that it reads. Each part is made of whole ones.
    buckets: u32,
    /// Each worker's throughput in the previous stage. This is `None` once the parts have been sized.
    speeds: Option<BTreeMap<WorkerIdx, Throughput>>,
}

#[derive(Debug, Default)]
struct Throughput {
    tasks: u32,
    run_bytes: f64,
    time: Duration,
}

impl ReduceSideMerge {
    pub(super) fn of(exchange: &Exchange) -> Option<Self> {
        let level = exchange.merges.first().filter(|_| exchange.is_reduce_side_merge)?;
        let source_sets = level.parts.div_ceil(level.fan_in.max(1)).min(MAX_SOURCE_SETS);
        let buckets = exchange.level_buckets(0);
        let speeds = (buckets > level.parts).then(BTreeMap::new);
        Some(Self { running_by_source_set: vec![0; source_sets as usize], buckets, speeds })
    }

    pub(super) fn running_mut(&mut self, source_set: u16) -> &mut u32 {
        &mut self.running_by_source_set[usize::from(source_set)]
    }
}

impl StageState {
    /// Returns the number of source sets, which is one unless this is a reduce-side merge.
    pub fn source_sets(&self) -> usize {
        self.reduce_side.as_ref().map_or(1, |it| it.running_by_source_set.len())
    }

    pub fn source_set_of(&self, holder: WorkerIdx) -> usize {
        usize::from(holder) % self.source_sets()
    }

    /// Returns the number of rows into which a subgrid of this many workers is divided.
    pub fn rows_for(&self, subgrid: usize) -> usize {
        match self.reduce_side {
            Some(_) => 1,
            // Rounding down makes rows a little long. In a row that is too short, some would own two slices.
            None if self.is_merge() && self.width > 1 => (subgrid / self.fan_in as usize).max(1),
            None => subgrid.div_ceil(self.fan_in as usize).max(1),
        }
    }

    /// For each slice of a merge stage, the position of its owner in a row.
    pub fn owners_in(&self, row: usize, adopted: impl Iterator<Item = (HashRanges, WorkerIdx)>) -> Vec<u32> {
        let members = &self.groups[row].members;
        if self.reduce_side.is_none() {
            let owner = |slice| (slice + row as u32) % self.width % members.len().max(1) as u32;
            return (0..self.width).map(owner).collect();
        }
        let adopted = adopted.filter_map(|(ranges, holder)| Some((self.part_with_ranges(ranges)?, holder)));
        assign_parts(self.width, members, adopted)
    }

    /// Takes one of a member's own merges.
    ///
    /// An owner takes the one whose sources have the fewest readers. Without this, all workers would read from
    /// the same set at once, and use only its share of the network. With `can_wait`, it takes none whose sources
    /// are busy enough already.
    pub fn pop_own_merge(&mut self, membership: Membership, can_wait: bool) -> Option<u32> {
        let own = QueueKind::Member(membership.member);
        if self.reduce_side.is_none() {
            return self.pop(membership.group as usize, own);
        }
        let ready: Vec<u32> = std::iter::from_fn(|| self.pop(0, own)).collect();
        let running = &self.reduce_side.as_ref()?.running_by_source_set;
        let readers = |task| self.batch_of(task).map_or(0, |batch| running[usize::from(batch.source_set)]);
        let max_readers = f64::from(self.groups[0].slots) / running.len() as f64 * MAX_OVERSUBSCRIPTION;
        let best = ready.iter().copied().min_by_key(|&task| (readers(task), splitmix64(task.into())));
        let best = best.filter(|&task| !can_wait || f64::from(readers(task)) < max_readers);
        let mut rest = TaskQueue::default();
        ready.into_iter().filter(|&task| Some(task) != best).for_each(|task| rest.push(task));
        *self.groups[0].queue(own) = rest;
        best
    }
}

impl TaskGraph {
    /// Whether a stage's tasks leave their owner only if it is absent. Elsewhere they send their rows a second
    /// time, which costs the owner about as much as reducing them.
    pub fn stays_with_owners(&self, stage: usize) -> bool {
        self[stage].reduce_side.is_some() || (stage > 0 && self[stage - 1].reduce_side.is_some())
    }

    /// Whether a part's merged runs are mostly not with its owner, because its merges were split. Any worker can
    /// then reduce it as cheaply as the owner.
    pub fn has_moved_from_owner(&self, stage: usize, part: usize) -> bool {
        let follows_merges = stage > 0 && self[stage - 1].reduce_side.is_some();
        let Some(batch) = self[stage].batches.get(part).filter(|_| follows_merges) else { return false };
        let split = batch.inputs.iter().filter(|&&merge| self.is_split(TaskId::whole(stage - 1, merge)));
        2 * split.count() > batch.inputs.len()
    }

    /// Each batch is a task for every worker, so none is closed early while the stage before has tasks to start.
    pub fn keeps_batches_open(&self, stage: usize) -> bool {
        self[stage].reduce_side.is_some() && self[stage - 1].groups.iter().any(|group| group.ready > 0)
    }

    /// Whether the tasks of the stage before go ahead of this stage's merges, because so few are left.
    ///
    /// Every owner waits for the last wave. A worker that ran its merges before the last few map tasks, which
    /// may have no other replica after a loss, would delay the whole job by as long as those merges take.
    pub fn awaits_last_wave(&self, stage: usize) -> bool {
        let producers = &self[stage - 1];
        self[stage].reduce_side.is_some()
            && producers.tasks().end - producers.done < self[stage].groups[0].slots
    }

    /// Records how fast a worker produced a run, if that can still affect the size of its part.
    pub fn record_speed(&mut self, task: TaskId, worker: WorkerIdx, run_bytes: u64, elapsed: Duration) {
        let mean = self[task.stage].metrics.mean_run_bytes();
        let is_typical = run_bytes / MAX_RUN_OVER_MEAN <= mean && mean / MAX_RUN_OVER_MEAN <= run_bytes;
        let reader = self.stages.get_mut(task.stage + 1).and_then(|stage| stage.reduce_side.as_mut());
        if let Some(speeds) = reader.and_then(|it| it.speeds.as_mut()).filter(|_| is_typical) {
            let speed = speeds.entry(worker).or_default();
            speed.tasks += 1;
            speed.run_bytes += run_bytes as f64;
            speed.time += elapsed;
        }
    }

    /// Call this before a stage's batch closes. The first call gives each owner a part in proportion to its speed.
    pub fn size_parts(&mut self, stage: usize, workers: &Workers) {
        let Some(state) = &mut self[stage].reduce_side else { return };
        let Some(speeds) = state.speeds.take() else { return };
        let buckets = state.buckets;
        let timed = speeds
            .into_iter()
            .filter(|(_, it)| it.tasks >= MIN_TIMED_TASKS && it.run_bytes > 0.0 && !it.time.is_zero());
        let rates: BTreeMap<WorkerIdx, f64> =
            timed.map(|(worker, it)| (worker, it.run_bytes / it.time.as_secs_f64())).collect();
        let mut sorted: Vec<f64> = rates.values().copied().collect();
        sorted.sort_by(f64::total_cmp);
        let row = &self[stage].groups[0];
        let weight = |&owner: &u32| {
            let owner = row.members.get(owner as usize).map(|member| member.worker);
            owner.filter(|&owner| workers[owner].is_usable()).map_or(0.0, |owner| {
                let speed = rates.get(&owner).map_or(1.0, |rate| rate / sorted[sorted.len() / 2]);
                speed.clamp(1.0 - MAX_SPEED_DIFFERENCE, 1.0 + MAX_SPEED_DIFFERENCE)
                    * f64::from(workers[owner].slots)
            })
        };
        let weights: Vec<f64> = row.owners.iter().map(weight).collect();
        self.set_parts(stage, buckets, bounds::in_proportion(buckets, &weights));
    }

    /// Gives a stage the parts that an earlier leader chose, if it has left merged runs for these ranges.
    pub fn restore_parts(&mut self, stage: usize, runs: impl Iterator<Item = HashRanges>) {
        let StageState { ranges, parts, reduce_side: Some(ref mut state), .. } = self[stage] else { return };
        let buckets = state.buckets;
        let width = ranges / buckets;
        let aligned = runs.filter(|run| run.start.is_multiple_of(width) && run.end.is_multiple_of(width));
        let mut runs = aligned.map(|run| run.start / width..run.end / width).peekable();
        if runs.peek().is_some()
            && state.speeds.take().is_some()
            && let Some(bounds) = bounds::including(buckets, parts, runs)
        {
            self.set_parts(stage, buckets, bounds);
        }
    }

    fn set_parts(&mut self, stage: usize, buckets: u32, bounds: Vec<u32>) {
        let width = self[stage].ranges / buckets;
        let bounds: Arc<[u32]> = bounds.into_iter().map(|bucket| bucket * width).collect();
        self[stage].set_part_bounds(bounds.clone());
        self[stage + 1].set_part_bounds(bounds);
    }
}

/// For each part, the position in `members` of its owner. A part with none gets a position past the end.
///
/// `adopted` has the part and the holder of each merged run from an earlier leader. A worker that holds most
/// of a part keeps it, so that those runs need not cross the network again.
fn assign_parts(
    parts: u32,
    members: &[MemberQueue],
    adopted: impl Iterator<Item = (u32, WorkerIdx)>,
) -> Vec<u32> {
    let mut runs_held = BTreeMap::<(u32, WorkerIdx), u32>::new();
    adopted.for_each(|run| *runs_held.entry(run).or_default() += 1);
    let mut claims: Vec<_> = runs_held.into_iter().collect();
    claims.sort_by_key(|&(_, count)| Reverse(count));

    let no_owner = members.len() as u32;
    let mut free: BTreeMap<WorkerIdx, u32> = members.iter().map(|member| member.worker).zip(0..).collect();
    let mut owners = vec![no_owner; parts as usize];
    for ((part, holder), _) in claims {
        if owners[part as usize] == no_owner {
            owners[part as usize] = free.remove(&holder).unwrap_or(no_owner);
        }
    }
    let mut free: Vec<u32> = free.into_values().collect();
    free.sort_unstable();
    for (owner, member) in owners.iter_mut().filter(|owner| **owner == no_owner).zip(free) {
        *owner = member;
    }
    owners
}
