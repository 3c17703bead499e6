//! How fast a worker's link and disk are, for the planner's cost model.

use serde::{Deserialize, Serialize};

/// A speed that is not known is `None`, and the planner then assumes that it is not the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speeds {
    /// In each direction.
    pub link_bytes_per_s: Option<u64>,
    /// For large sequential writes.
    pub disk_bytes_per_s: Option<u64>,
    /// For small random reads, many at once.
    pub disk_reads_per_s: Option<u64>,
}

impl Speeds {
    /// The median of each speed over the workers that know it. One slow worker does not change the plan.
    pub fn median(workers: &[Self]) -> Self {
        let median = |speed: fn(&Self) -> Option<u64>| {
            let mut known: Vec<u64> = workers.iter().filter_map(speed).collect();
            known.sort_unstable();
            known.get(known.len() / 2).copied()
        };
        Self {
            link_bytes_per_s: median(|worker| worker.link_bytes_per_s),
            disk_bytes_per_s: median(|worker| worker.disk_bytes_per_s),
            disk_reads_per_s: median(|worker| worker.disk_reads_per_s),
        }
    }
}
