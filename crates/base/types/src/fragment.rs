//! Fragments, the smaller tasks into which the leader splits an oversized task while the job runs.
//!
//! ```text
//! merge    its sources ──► k merges of some sources each
//! reduce   its sources ──► k repartitions of some sources each ──► m reduces of some buckets each
//! ```
//!
//! For every bucket of the next level, the fragments' runs together hold the same records as the original task's
//! run would. A reader can therefore use either, and splitting a task affects no other task.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The part of a split task that one attempt computes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fragment {
    /// Merges some of a merge task's sources.
    Merge,
    /// Repartitions a reduce task's range into new buckets, reading only some of its sources.
    Repartition(Partitioning),
    /// Reduces the given new buckets, reading all the repartitioned runs.
    Reduce(Partitioning, Range<u32>),
}

/// Describes how the records of a split range are assigned to new buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partitioning {
    pub buckets: u32,
    /// Whether the records of a single hot value are spread over many buckets, which costs more for each record.
    /// Otherwise the buckets only divide the range's hashes more finely.
    pub spreads_values: bool,
}
