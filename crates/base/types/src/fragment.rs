//! The tasks into which the leader splits a task that is too large for one worker.
//!
//! ```text
//! merge    its sources ──► k merges of some sources each
//! reduce   its sources ──► k repartitions of some sources each ──► m reduces of some buckets each
//! ```
//!
//! For every bucket of the next level, the fragments' runs together hold what the whole task's run would.
//! A reader may therefore read either, and a split changes nothing outside its own task.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What part of a split task one attempt computes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fragment {
    /// Merges some of a merge task's sources.
    Merge,
    /// Sorts a reduce task's range, from some of its sources, into new buckets.
    Repartition(Partitioning),
    /// Reduces these of the new buckets, from all the repartitioned runs.
    Reduce(Partitioning, Range<u32>),
}

/// How the records of a split range are sorted into new buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partitioning {
    pub buckets: u32,
    /// Whether even the records of one value go to many buckets, which takes more work for each record.
    /// If not, the buckets only divide the range's hashes more finely.
    pub spreads_values: bool,
}
