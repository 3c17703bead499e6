//! A hybrid hash join of every kind, in fixed memory (DeWitt et al., 1984).
//!
//! ```text
//! HashJoin --builder--> Builder --finish--> BuildSide --HashJoin::prober--> Prober --push, finish--> batches
//! ```
//!
//! A build side that fits is one hash table, and probe rows stream past it. One that does not fit is partitioned to
//! disk by the hash of its key. Some partitions stay in memory, and the probe rows of the others are spilled too. Each
//! spilled pair is then joined in the same way, with a new seed. A partition that hashing cannot divide is joined by a
//! block nested loop.
//!
//! A [`BuildSide`] never changes, so the tasks of a broadcast join can share one. Either input can be the build side.
//! The output is the same multiset of rows for any order of the input and any budget, but its order is not.

mod bloom;
mod build;
mod index;
mod matcher;
mod nested_loop;
mod output;
mod partitions;
mod plan;
mod probe;
mod table;

pub use build::{BuildSide, Builder};
pub use plan::{HashJoin, Part, Side};
pub use probe::Prober;
