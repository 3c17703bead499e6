//! Waves, in which a reduce task reads its input while the producers are still running.
//!
//! ```text
//! early runs ──► wave ──► checkpoint ──► wave ──► checkpoint ──► last wave ──► the task's output
//!                         later runs ──►          the rest   ──►
//! ```
//!
//! A *checkpoint* is a run of one range that stands for all the runs which its wave has covered, and is far smaller. It is only a
//! cache. The task's output is the same whether it reads a checkpoint or those runs.

use serde::{Deserialize, Serialize};

use crate::ByteCount;

/// Lets the leader run the reduce tasks of a direct exchange in waves. When it does so depends on the real sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WavePlan {
    /// The memory of each worker for the checkpoints and for the runs that no wave has read yet.
    pub memory: ByteCount,
    /// A range has a radix partition for each this much of its whole input.
    pub partition_size: ByteCount,
    /// Whether there are waves even if no core is idle, and when the checkpoints have outgrown the memory.
    pub is_forced: bool,
}

/// Describes an attempt that reads a checkpoint, or writes one, or both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// About how many radix partitions the range has. Each wave has as many as the checkpoint that it reads.
    pub partitions: u32,
    /// Whether it writes the task's output, and not a checkpoint.
    pub is_last: bool,
}
