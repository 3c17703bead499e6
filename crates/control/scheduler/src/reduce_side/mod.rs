//! Every rule in which a reduce-side merge differs from a grid. The rest of the scheduler asks here.
//!
//! Its merge level is a grid with a single row. Each worker *owns* one part: it runs that part's merges, so
//! the part's reduce tasks find their input on its own disk. Work that leaves its owner crosses the network
//! twice, so it cannot be evened out afterwards. The parts are instead sized by their owners' speeds and disks, just before
//! the first merge. The merged runs name their ranges, so a new leader learns the sizes from them. An owner that
//! would still end long after the others [loses its part](relief).
//!
//! The workers are also divided into *source sets*, and a batch takes runs from one set only. A merge therefore
//! asks few sources for much each, and a lost source holds up only its own set's batches.

mod bounds;
mod outlook;
mod relief;
mod sizing;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{Exchange, HashRanges};

pub use self::relief::Relief;
pub use self::sizing::PartSizer;
use crate::containers::splitmix64;
use crate::graph::{MemberQueue, QueueKind, StageShape, StageState, TaskGraph};
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::runs::RunTable;

/// A source set serves at most this many times its share of the slots while there is other work.
const MAX_OVERSUBSCRIPTION: f64 = 1.5;

/// Returns the number of rows in a stage, unless the grid's rule applies.
pub fn row_count(shape: &StageShape) -> Option<usize> {
    shape.is_reduce_side.then_some(1)
}

/// Returns the position in the only row of each part's owner, unless the grid's rule applies. `adopted` has the ranges
/// and the holder of each merged run from an earlier leader.
pub fn owners(
    stage: &StageState,
    adopted: impl Iterator<Item = (HashRanges, WorkerIdx)>,
) -> Option<Vec<u32>> {
    let shape = stage.shape();
    let adopted = adopted.filter_map(|(ranges, holder)| Some((shape.part_with_ranges(ranges)?, holder)));
    shape.is_reduce_side.then(|| assign_parts(shape.width, stage.groups[0].members(), adopted))
}

/// Returns the fan-in to report for an exchange, or `None` if each worker reads from all the others.
pub fn reported_fan_in(exchange: &Exchange) -> Option<u32> {
    exchange.merges.first().filter(|_| !exchange.is_reduce_side_merge).map(|level| level.fan_in)
}

/// Takes one of a member's own merges. In a grid, that is simply the first in its queue.
///
/// An owner takes the merge whose sources have the fewest readers. Otherwise all workers would read from the same
/// source set at once, and use only its share of the network. With `can_wait`, it takes no merge whose sources are
/// busy enough already.
pub fn pop_own_merge(stage: &mut StageState, membership: GroupMembership, can_wait: bool) -> Option<u32> {
    let own = QueueKind::Member(membership.member);
    if !stage.shape().is_reduce_side {
        return stage.pop(membership.group as usize, own);
    }
    let ready: Vec<u32> = std::iter::from_fn(|| stage.pop(0, own)).collect();
    let max_readers =
        f64::from(stage.groups[0].slots()) / stage.shape().source_sets as f64 * MAX_OVERSUBSCRIPTION;
    let best =
        ready.iter().copied().min_by_key(|&task| (stage.concurrent_readers(task), splitmix64(task.into())));
    let best = best.filter(|&task| !can_wait || f64::from(stage.concurrent_readers(task)) < max_readers);
    let rest = stage.groups[0].queue(own);
    ready.into_iter().filter(|&task| Some(task) != best).for_each(|task| rest.push(task));
    best
}

/// Whether a stage's tasks leave their owner only if it is absent. Elsewhere they send their rows a second
/// time, which costs the owner about as much as reducing them.
pub fn stays_with_owners(graph: &TaskGraph, stage: usize) -> bool {
    graph[stage].shape().is_reduce_side || follows_owners(graph, stage).is_some()
}

/// Returns the merge stage whose runs this stage reduces, if that is a reduce-side merge.
fn follows_owners(graph: &TaskGraph, stage: usize) -> Option<usize> {
    graph.level_before(stage).filter(|&level| graph[level].shape().is_reduce_side)
}

/// Whether a part's merged runs are mostly not with its owner, because its merges were split or taken from it. Any worker can
/// then reduce it as cheaply as the owner.
pub fn has_moved_from_owner(graph: &TaskGraph, runs: &RunTable, stage: usize, part: usize) -> bool {
    let Some((merges, batch)) = follows_owners(graph, stage).zip(graph[stage].batches().get(part)) else {
        return false;
    };
    if graph[merges].groups[0].is_disowned(part) {
        return true;
    }
    // A merge that has ended without its lost inputs has two fragments, and the large one is with the owner.
    let is_spread = |&&merge: &&u32| {
        let mut fragments = graph.fragments().of(TaskId::whole(merges, merge));
        let is_with_owner = |first| {
            graph[stage].groups[part]
                .workers()
                .any(|it| runs.accepted(first).is_some_and(|(holder, _)| holder == it))
        };
        fragments.next().is_some_and(|first| !is_with_owner(first) || fragments.count() > 1)
    };
    let split = batch.inputs.iter().filter(is_spread);
    2 * split.count() > batch.inputs.len()
}

/// Whether a part that this stage reduces has been taken from its owner.
pub fn is_disowned(graph: &TaskGraph, stage: usize, part: usize) -> bool {
    follows_owners(graph, stage).is_some_and(|merges| graph[merges].groups[0].is_disowned(part))
}

/// Whether a task that has been started before runs again only because its part has been taken from a late owner.
pub fn is_repeated_for_relief(graph: &TaskGraph, runs: &RunTable, task: TaskId) -> bool {
    let merges = &graph[task.stage];
    let is_lost = |batch| {
        let stale = runs.stale().get(&(graph.consumer(task.stage), batch));
        stale.is_some_and(|stale| stale.lost_run_of(task).is_some())
    };
    merges.shape().is_reduce_side
        && merges.groups[0].is_disowned((task.index % merges.shape().width) as usize)
        && !merges.reader_of(task.index).is_some_and(is_lost)
}

/// Returns the usual time of a whole merge, or of a whole range that is read from its owner's disk, once some have been timed.
pub fn usual_time_at_owner(graph: &TaskGraph, task: TaskId) -> Option<Duration> {
    let is_comparable = !task.is_fragment()
        && stays_with_owners(graph, task.stage)
        && !is_disowned(graph, task.stage, graph.group_of(task));
    is_comparable.then(|| graph[task.stage].usual_task_s(task.index))?.map(Duration::from_secs_f64)
}

fn merges_of(merges: &StageState, part: u32) -> impl Iterator<Item = u32> + use<> {
    (part..merges.tasks().end).step_by(merges.shape().width as usize)
}

/// Whether a part that this stage reduces has no owner that holds its runs.
pub fn is_orphaned(graph: &TaskGraph, runs: &RunTable, stage: usize, part: usize) -> bool {
    follows_owners(graph, stage).is_some()
        && (graph[stage].groups[part].slots() == 0 || has_moved_from_owner(graph, runs, stage, part))
}

/// Each batch is a task for every worker, so none is closed early while a producer has tasks to start.
pub fn keeps_batches_open(graph: &TaskGraph, stage: usize) -> bool {
    graph[stage].shape().is_reduce_side
        && graph.producers(stage).flat_map(|producer| &producer.groups).any(|group| group.ready() > 0)
}

/// Whether the tasks of the producers go ahead of this stage's merges, because so few are left.
///
/// Every owner waits for the last wave. A worker that ran its merges before the last few map tasks, which
/// may have no other replica after a loss, would delay the whole job by as long as those merges take.
pub fn awaits_last_wave(graph: &TaskGraph, stage: usize) -> bool {
    let left = graph.producers(stage).map(|producer| producer.tasks().end - producer.done());
    graph[stage].shape().is_reduce_side && left.sum::<u32>() < graph[stage].groups[0].slots()
}

/// For each part, the position in `members` of its owner. Each part with none gets its own position past
/// the end, so that a worker that joins later takes over one of those parts and not all of them.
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

    let no_owner = u32::MAX;
    let mut free: BTreeMap<WorkerIdx, u32> = members.iter().map(|member| member.worker).zip(0..).collect();
    let mut owners = vec![no_owner; parts as usize];
    for ((part, holder), _) in claims {
        if owners[part as usize] == no_owner {
            owners[part as usize] = free.remove(&holder).unwrap_or(no_owner);
        }
    }
    let mut free: Vec<u32> = free.into_values().collect();
    free.sort_unstable();
    let positions = free.into_iter().chain(members.len() as u32..);
    for (owner, member) in owners.iter_mut().filter(|owner| **owner == no_owner).zip(positions) {
        *owner = member;
    }
    owners
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_worker_that_joins_later_owns_one_part() {
        assert_eq!(assign_parts(3, &[], std::iter::empty()), [0, 1, 2]);
    }
}
