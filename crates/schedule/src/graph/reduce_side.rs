//! What is particular to a reduce-side merge.
//!
//! Its merge level is a grid with a single row. Each worker *owns* one part: it runs that part's merges, so
//! the part's reduce tasks find their input on its own disk. The workers are also divided into *source sets*,
//! and a batch takes runs from one set only. A merge therefore asks few sources for much each, and a lost
//! source holds up only its own set's batches.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{MemberQueue, QueueKind, Stage};
use crate::compact::{TaskQueue, mix};
use crate::workers::WorkerIdx;

/// A source set serves at most this many times its share of the slots while there is other work.
const MAX_OVERSUBSCRIPTION: f64 = 1.5;

/// For each part, the position in `members` of its owner. A part with none gets a position past the end.
///
/// `adopted` has the part and the holder of each merged run from an earlier leader. A worker that holds most
/// of a part keeps it, so that those runs need not cross the network again.
pub fn assign_parts(
    parts: u32,
    members: &[MemberQueue],
    adopted: impl Iterator<Item = (u32, WorkerIdx)>,
) -> Vec<u32> {
    let mut runs_held = BTreeMap::<(u32, WorkerIdx), u32>::new();
    adopted.for_each(|run| *runs_held.entry(run).or_default() += 1);
    let mut claims: Vec<_> = runs_held.into_iter().collect();
    claims.sort_by_key(|&(_, count)| Reverse(count));

    let unowned = members.len() as u32;
    let mut free: BTreeMap<WorkerIdx, u32> = members.iter().map(|member| member.worker).zip(0..).collect();
    let mut owners = vec![unowned; parts as usize];
    for ((part, holder), _) in claims {
        if owners[part as usize] == unowned {
            owners[part as usize] = free.remove(&holder).unwrap_or(unowned);
        }
    }
    let mut free: Vec<u32> = free.into_values().collect();
    free.sort_unstable();
    for (owner, member) in owners.iter_mut().filter(|owner| **owner == unowned).zip(free) {
        *owner = member;
    }
    owners
}

impl Stage {
    pub fn source_sets(&self) -> usize {
        self.running_by_source_set.len()
    }

    pub fn source_set_of(&self, holder: WorkerIdx) -> usize {
        usize::from(holder) % self.source_sets()
    }

    /// Takes the owner's ready merge whose sources have the fewest readers. Without this, all workers would
    /// read from the same set at once, and use only its share of the network. With `can_wait`, it takes none
    /// whose sources are busy enough already.
    pub fn pop_least_contended(&mut self, owner: u32, can_wait: bool) -> Option<u32> {
        let ready: Vec<u32> = std::iter::from_fn(|| self.pop(0, QueueKind::Member(owner))).collect();
        let readers = |task: u32| {
            self.batch_of(task).map_or(0, |batch| self.running_by_source_set[usize::from(batch.source_set)])
        };
        let max_readers = f64::from(self.groups[0].slots) / self.source_sets() as f64 * MAX_OVERSUBSCRIPTION;
        let best = ready.iter().copied().min_by_key(|&task| (readers(task), mix(task.into())));
        let best = best.filter(|&task| !can_wait || f64::from(readers(task)) < max_readers);
        let mut rest = TaskQueue::default();
        ready.into_iter().filter(|&task| Some(task) != best).for_each(|task| rest.push(task));
        *self.groups[0].queue(QueueKind::Member(owner)) = rest;
        best
    }
}
