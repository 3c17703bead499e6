//! Sharing the slots between pools of jobs. [`super::sharing`] divides each pool's share among its jobs.
//!
//! A *pool* is the running jobs of one priority and one [`Lane`]. The priorities that have jobs divide the slots by their
//! weights, and the lanes divide each priority's part.
//!
//! A share is seldom a whole number of slots, and may be far less than one. So each pool has a *credit* of the slot time
//! that it was owed and did not get, as in deficit round robin. The credit is worth two slots at most. More would make
//! all the slots of a large cluster swing between the pools.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::Priority;

/// The least part of the slots for a priority that has jobs.
const MIN_PRIORITY_SHARE: f64 = 0.05;
/// A pool's credit or debt is limited to what its share, up to one slot, is worth in this time.
const MAX_CREDIT_S: f64 = 1.0;
/// Long jobs with less than a slot may wait this long to pay for one long task.
const MAX_DEBT_S: f64 = 30.0;
/// This much credit counts as one slot.
const CREDIT_PER_SLOT_S: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PoolId {
    pub priority: Priority,
    pub lane: Lane,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Short,
    /// The jobs that are about to miss their deadlines.
    Urgent,
    Long,
}

#[derive(Clone, Default)]
pub(super) struct Pools {
    pools: BTreeMap<PoolId, Pool>,
    updated_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Pool {
    has_jobs: bool,
    /// A pool without jobs keeps its last share, and pays its debt with that.
    share: f64,
    attempts: f64,
    credit_s: f64,
}

impl Pool {
    fn usage(&self) -> f64 {
        (self.attempts - self.credit_s / CREDIT_PER_SLOT_S) / self.share
    }
}

fn weight_of(priority: Priority) -> f64 {
    match priority {
        Priority::Low => 1.0,
        Priority::Normal => 8.0,
        Priority::High => 64.0,
    }
}

impl Pools {
    /// Settles the time since the last call, and divides the slots anew. `jobs` has the pool and the attempts of each job.
    pub fn update(&mut self, jobs: impl Iterator<Item = (PoolId, usize)>, slots: u32, now: Duration) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        for (id, pool) in &mut self.pools {
            let limit = MAX_CREDIT_S * pool.share.min(1.0);
            let max_debt =
                if id.lane != Lane::Short && pool.share < 1.0 { MAX_DEBT_S * pool.share } else { limit };
            pool.credit_s =
                (pool.credit_s + (pool.share - pool.attempts) * elapsed_s).clamp(-max_debt, limit);
            pool.has_jobs = false;
            pool.attempts = 0.0;
        }
        for (id, attempts) in jobs {
            let pool = self.pools.entry(id).or_default();
            pool.has_jobs = true;
            pool.attempts += attempts as f64;
        }
        let active = Vec::from_iter(self.pools.iter().filter(|(_, pool)| pool.has_jobs).map(|(&id, _)| id));
        for (&id, pool) in self.pools.iter_mut().filter(|(_, pool)| pool.has_jobs) {
            pool.share = f64::from(slots) * priority_share(id.priority, &active) * lane_share(id, &active);
        }
    }

    /// The slots that a pool is owed. Like the methods below, it is for a pool that had jobs at the last update.
    pub fn share(&self, id: PoolId) -> f64 {
        self.pools[&id].share
    }

    /// A free slot goes to the pool with the lowest rank.
    pub fn rank(&self, id: PoolId) -> i64 {
        (self.pools[&id].usage() * 1e6) as i64
    }

    pub fn count_attempts(&mut self, id: PoolId, change: f64) {
        self.pools.entry(id).and_modify(|pool| pool.attempts += change);
    }

    /// Whether one pool may preempt an attempt of another. For a part of a slot, that is worthwhile only if the slot will
    /// soon be given back. A short job's attempt ends soon by itself.
    pub fn may_preempt(&self, claimant: PoolId, victim: PoolId) -> bool {
        let own = self.pools[&claimant];
        let theirs = self.pools[&victim];
        let owed = match claimant.lane {
            Lane::Short => own.share.ceil(),
            _ if own.share < 1.0 => own.share.round(),
            _ => own.share.floor(),
        };
        victim.lane != Lane::Short
            && own.attempts < owed
            && theirs.attempts > theirs.share
            && own.usage() < Pool { attempts: theirs.attempts - 1.0, ..theirs }.usage()
    }
}

fn priority_share(priority: Priority, active: &[PoolId]) -> f64 {
    let present = || Priority::ALL.into_iter().filter(|&it| active.iter().any(|id| id.priority == it));
    let total: f64 = present().map(weight_of).sum();
    let share = |priority| (weight_of(priority) / total).max(MIN_PRIORITY_SHARE);
    match present().max() == Some(priority) {
        true => 1.0 - present().filter(|&lower| lower < priority).map(share).sum::<f64>(),
        false => share(priority),
    }
}

/// Urgent jobs take the place of the long ones, which keep only a little.
fn lane_share(id: PoolId, active: &[PoolId]) -> f64 {
    let has_urgent = active.contains(&PoolId { lane: Lane::Urgent, ..id });
    let weight = |lane| match lane {
        Lane::Short => 8.0,
        Lane::Long if has_urgent => 1.0,
        Lane::Long | Lane::Urgent => 16.0,
    };
    let siblings = active.iter().filter(|other| other.priority == id.priority);
    weight(id.lane) / siblings.map(|other| weight(other.lane)).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each priority's part of the slot time, if all of them always have tasks of 20 ms ready.
    fn parts_of(slots: usize) -> [f64; 3] {
        const STEPS: usize = 20_000;
        let ids = Priority::ALL.map(|priority| PoolId { priority, lane: Lane::Long });
        let mut pools = Pools::default();
        let mut holders = std::collections::VecDeque::new();
        let mut parts = [0.0; 3];
        for step in 0..STEPS {
            holders.truncate(slots - 1);
            let jobs = ids.map(|id| (id, holders.iter().filter(|&&holder| holder == id).count()));
            pools.update(
                jobs.into_iter(),
                slots as u32,
                Duration::from_millis(20) * step as u32 / slots as u32,
            );
            let winner = ids.into_iter().min_by_key(|&id| pools.rank(id)).unwrap();
            pools.count_attempts(winner, 1.0);
            holders.push_front(winner);
            parts[winner.priority as usize] += 1.0 / STEPS as f64;
        }
        parts
    }

    #[test]
    fn priorities_get_their_shares_of_any_number_of_slots() {
        for slots in [1, 2, 6, 100] {
            let parts = parts_of(slots);
            let errors = parts.iter().zip([0.05, 0.11, 0.84]).map(|(part, share)| (part - share).abs());
            assert!(errors.fold(0.0, f64::max) < 0.01, "{parts:?} of {slots} slots");
        }
    }
}
