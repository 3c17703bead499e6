//! Passes, in which an exchange that is too large for the disks carries only some of its ranges at a time.

use serde::{Deserialize, Serialize};

/// No two passes of a job have the same id, under any leaders. A run of one pass cannot be read in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassId {
    pub term: u32,
    pub serial: u32,
}

/// The ranges whose records an exchange's producers keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub id: PassId,
    /// The number of ranges in the exchange, and a bit for each.
    pub all_ranges: u32,
    kept: Vec<u8>,
}

impl Pass {
    pub fn new(id: PassId, all_ranges: u32, ranges: &[u32]) -> Self {
        let mut kept = vec![0; all_ranges.div_ceil(8) as usize];
        ranges.iter().for_each(|range| kept[*range as usize / 8] |= 1 << (range % 8));
        Self { id, all_ranges, kept }
    }

    #[inline]
    pub fn keeps(&self, range: u32) -> bool {
        self.kept.get(range as usize / 8).is_some_and(|bits| bits >> (range % 8) & 1 == 1)
    }

    /// The share of the exchange's ranges that it keeps.
    pub fn share(&self) -> f64 {
        f64::from(self.kept.iter().map(|bits| bits.count_ones()).sum::<u32>()) / f64::from(self.all_ranges)
    }
}
