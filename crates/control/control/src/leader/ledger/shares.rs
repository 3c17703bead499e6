//! How much of all tables each member should hold.
//!
//! Map tasks run where their input is, so the shares are equal as far as the disks allow. A disk that would be left with under two
//! thirds of the usual free fraction gets less, and the others share the rest.

use std::collections::BTreeMap;

use tidewater_types::WorkerId;

use super::Ledger;

/// This is well above the half at which a disk is tight, so rebalancing makes none so.
const KEPT_OF_FREE_FRACTION: f64 = 2.0 / 3.0;

impl Ledger {
    pub fn shares(&self) -> BTreeMap<WorkerId, u64> {
        let fill = 1.0 - KEPT_OF_FREE_FRACTION * self.free_fraction();
        let limits = self.disks.iter().flat_map(|disk| {
            let limit = (fill * disk.capacity() as f64 / disk.takers.len() as f64) as u64;
            disk.takers.iter().map(move |&worker| (limit, worker))
        });
        let mut limits = Vec::from_iter(limits);
        limits.sort_unstable();
        let mut left: u64 = limits.iter().map(|&(_, worker)| self.stored(worker).0).sum();
        let workers_left = (1..=limits.len() as u64).rev();
        let shares = limits.into_iter().zip(workers_left).map(|((limit, worker), workers)| {
            let share = limit.min(left / workers);
            left -= share;
            (worker, share)
        });
        shares.collect()
    }
}
