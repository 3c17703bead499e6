//! What the formats keep of waves, in which releases up to 0.3.1 could run a reduce task.
//!
//! Stored plans and those releases' messages must still decode. A plan with waves runs as a direct exchange.
//! See journal/counting-in-waves.md.

use serde::{Deserialize, Serialize};

use crate::ByteCount;

/// An earlier release's request for waves, which is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WavePlan {
    /// The memory of each worker for the checkpoints and for the runs that no wave has read yet.
    pub memory: ByteCount,
    /// A range has a radix partition for each this much of its whole input.
    pub partition_size: ByteCount,
    /// Whether there are waves even if no core is idle, and when the checkpoints have outgrown the memory.
    pub is_forced: bool,
}

/// Marks an earlier release's attempt that reads or writes a checkpoint. This build refuses to run one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// About how many radix partitions the range has. Each wave has as many as the checkpoint that it reads.
    pub partitions: u32,
    /// Whether it writes the task's output, and not a checkpoint.
    pub is_last: bool,
}
