//! The links on which workers have not answered each other, and which workers a job gives up to avoid them.
//!
//! Either end of a link may be at fault, so the one with more broken links is blamed. A worker that was blamed wrongly is used
//! again once the other ends of all its links have been given up. A link that has timed out only once, and whose ends have
//! no other broken link, is simply tried again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::ids::WorkerIdx;

/// A worker is given up once the links that it would account for have failed this often. A failed check is enough.
const MIN_FAILURES: u32 = 2;
/// A link is forgotten after this long, unless one of its ends has been given up.
const WINDOW: Duration = Duration::from_secs(120);
/// Excluding a source suspends its readers, which may be about to report other unresponsive peers.
const BATCHING: Duration = Duration::from_secs(1);
/// This bounds the leader's memory, and the time to find a cover.
const MAX_CHECKED_LINKS: usize = 32 << 10;

/// The caller, and then the peer that did not answer it.
pub type Link = (WorkerIdx, WorkerIdx);

#[derive(Debug, Default)]
pub struct BrokenLinks {
    /// How often each link has failed, and when it last did.
    links: BTreeMap<Link, (u32, Duration)>,
    /// When to choose the workers again.
    review_at: Option<Duration>,
    /// The workers that are at one end of every timeout. It is `None` before the first.
    common_ends: Option<Vec<WorkerIdx>>,
    pub wants_check: bool,
}

/// A worker to give up.
pub struct Culprit {
    pub worker: WorkerIdx,
    /// The number of peers to which it has broken links.
    pub links: usize,
    /// Whether others cannot reach it. Otherwise its runs can still be read.
    pub is_unreachable: bool,
}

impl BrokenLinks {
    /// Timeouts that one worker explains need no check, because excluding that worker ends them.
    pub fn record_timeout(&mut self, link: Link, now: Duration) {
        self.record(link, 1, now);
        self.review_at.get_or_insert(now + BATCHING);
        let common_ends = self.common_ends.get_or_insert_with(|| vec![link.0, link.1]);
        common_ends.retain(|&end| has_end(link, end));
        self.wants_check |= common_ends.is_empty();
    }

    pub fn record_check(&mut self, broken: impl Iterator<Item = Link>, now: Duration) {
        let room = MAX_CHECKED_LINKS.saturating_sub(self.links.len());
        broken.take(room).for_each(|link| self.record(link, MIN_FAILURES, now));
        self.review_at = Some(now);
    }

    fn record(&mut self, link: Link, failures: u32, now: Duration) {
        let (count, last) = self.links.entry(link).or_default();
        *count += failures;
        *last = now;
    }

    /// Records that an attempt which began at `started` has reached some peers.
    pub fn record_success(
        &mut self,
        caller: WorkerIdx,
        started: Duration,
        reached: impl Fn(WorkerIdx) -> bool,
    ) {
        let own = (caller, 0)..=(caller, WorkerIdx::MAX);
        self.links.extract_if(own, |&(_, peer), &mut (_, at)| at <= started && reached(peer)).for_each(drop);
    }

    pub fn forget(&mut self, worker: WorkerIdx) {
        self.links.retain(|&link, _| !has_end(link, worker));
    }

    /// Returns how many of each worker's broken links lead to workers that are in use.
    pub fn count_by_worker(&self, is_in_use: impl Fn(WorkerIdx) -> bool) -> BTreeMap<WorkerIdx, usize> {
        let mut counts = BTreeMap::new();
        for (worker, other) in self.links.keys().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            *counts.entry(worker).or_default() += usize::from(is_in_use(other));
        }
        counts
    }

    /// If there is new evidence, returns a few workers that are at one end of every link that `matters` and keeps failing.
    /// This is a vertex cover. It is extended greedily from the workers that are given up already, and then made minimal.
    pub fn review(
        &mut self,
        matters: impl Fn(Link) -> bool,
        is_given_up: impl Fn(WorkerIdx) -> bool,
        now: Duration,
    ) -> Option<Vec<Culprit>> {
        self.review_at.take_if(|at| now >= *at)?;
        self.links.retain(|&(caller, peer), (_, at)| {
            now < *at + WINDOW || is_given_up(caller) || is_given_up(peer)
        });
        let mut neighbours = BTreeMap::<WorkerIdx, BTreeMap<WorkerIdx, u32>>::new();
        let mut unreachable = BTreeSet::new();
        for (&(caller, peer), &(failures, _)) in self.links.iter().filter(|(link, _)| matters(**link)) {
            *neighbours.entry(caller).or_default().entry(peer).or_default() += failures;
            *neighbours.entry(peer).or_default().entry(caller).or_default() += failures;
            unreachable.insert(peer);
        }
        let mut worst_last = Vec::from_iter(neighbours.keys().copied());
        worst_last.sort_by_key(|worker| (neighbours[worker].len(), unreachable.contains(worker)));
        let mut cover = BTreeSet::from_iter(neighbours.keys().copied().filter(|&worker| is_given_up(worker)));
        let is_needed = |cover: &BTreeSet<_>, worker| {
            neighbours[&worker].keys().any(|&it| it == worker || !cover.contains(&it))
        };
        for &worker in worst_last.iter().rev() {
            if is_needed(&cover, worker) && neighbours[&worker].values().sum::<u32>() >= MIN_FAILURES {
                cover.insert(worker);
            }
        }
        for worker in worst_last {
            if !is_needed(&cover, worker) {
                cover.remove(&worker);
            }
        }
        let culprit = |&worker: &WorkerIdx| {
            let mut in_use =
                neighbours[&worker].keys().filter(|&&other| other == worker || !cover.contains(&other));
            let is_unreachable = in_use.any(|&caller| self.links.contains_key(&(caller, worker)));
            Culprit { worker, links: neighbours[&worker].len(), is_unreachable }
        };
        Some(cover.iter().map(culprit).collect())
    }
}

fn has_end((caller, peer): Link, worker: WorkerIdx) -> bool {
    caller == worker || peer == worker
}
