//! What a reader asks, and what a holder answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_types::{AttemptId, Coverage, JobId, RunSet, StageId, TaskError, WorkerId};

/// On any message. The longest name some thousands of runs or buckets.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum ShuffleRequest {
    /// Answered by a `Result<SelectionStats, ServeError>`.
    Describe(RunSelection),
    /// Some of the selection's bytes, taken run by run and spill by spill.
    ///
    /// Answered by a `Result<TransferHeader, ServeError>`, then the bytes without frames, and then a
    /// `Result<(), ServeError>` that says whether they could all be read.
    Transfer(RunSelection, TransferExtent),
    /// Followed by frames of zeros, and answered by more of them.
    Probe { upload_bytes: u32, download_bytes: u32 },
}

/// Which of a selection's bytes a transfer is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferExtent {
    Bytes(Range<u64>),
    /// All of them, or none if there are more than this. The header then includes the runs' coverage.
    AllIfAtMost(u64),
}

impl TransferExtent {
    pub fn start(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.start,
            Self::AllIfAtMost(_) => 0,
        }
    }

    /// The size of a transfer from a selection of this size.
    pub fn body_bytes(&self, selection_bytes: u64) -> u64 {
        match *self {
            Self::Bytes(ref bytes) => bytes.end.saturating_sub(bytes.start),
            Self::AllIfAtMost(limit) if selection_bytes <= limit => selection_bytes,
            Self::AllIfAtMost(_) => 0,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TransferHeader {
    pub segments: Vec<RunSegment>,
    /// The size of the whole selection.
    pub selection_bytes: u64,
    /// What each run covers, for [`TransferExtent::AllIfAtMost`].
    pub covers: Vec<Coverage>,
}

impl TransferHeader {
    pub fn body_bytes(&self) -> u64 {
        self.segments.iter().fold(0, |sum, segment| sum.saturating_add(segment.bytes))
    }
}

/// Some buckets of some runs, which `stage` sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunSelection {
    pub job: JobId,
    pub stage: StageId,
    pub runs: RunSet,
    pub buckets: Range<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SelectionStats {
    /// What each run covers.
    pub covers: Vec<Coverage>,
    /// Of each bucket, over all the runs.
    pub sizes: Vec<u64>,
    /// Estimates, from each run's figures for a byte.
    pub rows: u64,
    pub packed_bytes: u64,
}

/// Consecutive bytes of a transfer that come from one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunSegment {
    pub run: AttemptId,
    pub bytes: u64,
}

/// Why a holder cannot give what it was asked for.
#[derive(Debug, Serialize, Deserialize)]
pub enum ServeError {
    Run { run: AttemptId, detail: String },
    DiskHung,
}

impl ServeError {
    pub fn new(run: AttemptId, detail: impl ToString) -> Self {
        Self::Run { run, detail: detail.to_string() }
    }

    pub fn into_task_error(self, holder: WorkerId) -> TaskError {
        match self {
            Self::Run { run, detail } => TaskError::RunLost { holder, run, detail },
            Self::DiskHung => TaskError::Unresponsive { peer: holder, detail: "its disk hangs".into() },
        }
    }
}
