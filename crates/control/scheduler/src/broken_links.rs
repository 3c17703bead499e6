//! When a job wants all links checked, and which workers it gives up for those that are found broken.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::WorkerIdx;
use crate::workers::Workers;

/// The links on which a job's attempts have timed out.
#[derive(Debug, Default)]
pub struct LinkTimeouts {
    /// The workers that are at one end of all of them. It is `None` before the first.
    common_ends: Option<Vec<WorkerIdx>>,
    pub wants_check: bool,
    /// The links that the latest check found broken, including those of excluded workers.
    pub checked: Vec<(WorkerIdx, WorkerIdx)>,
}

impl LinkTimeouts {
    /// Returns how many of each worker's links to usable workers the latest check found broken.
    pub fn broken_to_usable(&self, workers: &Workers) -> BTreeMap<WorkerIdx, usize> {
        let mut counts = BTreeMap::new();
        for (worker, other) in self.checked.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            *counts.entry(worker).or_default() += usize::from(workers[other].is_usable());
        }
        counts
    }

    /// Timeouts that one worker explains need no check, because excluding that worker ends them.
    pub fn record(&mut self, ends: [WorkerIdx; 2]) {
        let common_ends = self.common_ends.get_or_insert_with(|| ends.into());
        common_ends.retain(|end| ends.contains(end));
        self.wants_check |= common_ends.is_empty();
    }
}

/// Returns a few workers that are at one end of every link, each with the number of links that it accounts for. This is
/// the greedy approximation of a minimum vertex cover.
pub fn cover(links: impl Iterator<Item = (WorkerIdx, WorkerIdx)>) -> Vec<(WorkerIdx, usize)> {
    let mut neighbours = BTreeMap::<WorkerIdx, BTreeSet<WorkerIdx>>::new();
    for (caller, peer) in links {
        neighbours.entry(caller).or_default().insert(peer);
        neighbours.entry(peer).or_default().insert(caller);
    }
    let mut cover = Vec::new();
    while let Some((&worst, _)) = neighbours.iter().max_by_key(|(_, others)| others.len())
        && let Some(others) = neighbours.remove(&worst).filter(|others| !others.is_empty())
    {
        for &other in &others {
            neighbours.entry(other).and_modify(|theirs| _ = theirs.remove(&worst));
        }
        cover.push((worst, others.len()));
    }
    cover
}
