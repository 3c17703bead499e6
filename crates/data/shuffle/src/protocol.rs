//! The messages between a reader and the worker that holds the runs.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_spill_store::StoreFault;
use tidewater_types::{AttemptId, Coverage, JobId, RunSet, RunTag, TaskError, WorkerId};

/// The limit on the size of any message. The longest ones list some thousands of runs or buckets.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum ShuffleRequest {
    /// Requests the sizes and the coverage of a selection. The response is a `Result<SelectionStats,
    /// ServeError>`.
    Describe(RunSelection),
    /// Requests some of a selection's bytes, in the order of [`tidewater_run::Run::slices`].
    ///
    /// The response is a `Result<TransferHeader, ServeError>`, then the bytes without framing, and then a
    /// `Result<(), ServeError>` that says whether all of them could be read.
    Transfer(RunSelection, TransferExtent),
    /// Measures the link. Frames of zeros follow the request, and the response is more frames of zeros.
    Probe { upload_bytes: u32, download_bytes: u32 },
    /// Requests a whole run. See [`crate::copy`].
    Copy(JobId, AttemptId),
}

/// Which of a selection's bytes a transfer is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferExtent {
    Bytes(Range<u64>),
    /// All the bytes, or none if there are more than this many. The header then includes the runs' coverage.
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
    pub coverage: Vec<Coverage>,
}

impl TransferHeader {
    pub fn body_bytes(&self) -> u64 {
        self.segments.iter().fold(0, |sum, segment| sum.saturating_add(segment.bytes))
    }
}

/// Some buckets of some runs that all have this tag.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunSelection {
    pub job: JobId,
    pub tag: RunTag,
    pub runs: RunSet,
    pub buckets: Range<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SelectionStats {
    /// What each run covers.
    pub coverage: Vec<Coverage>,
    /// The size of each bucket, summed over the runs.
    pub sizes: Vec<u64>,
    /// These two are estimates, which assume that each run's rows are spread evenly over its bytes.
    pub rows: u64,
    pub packed_bytes: u64,
}

/// Consecutive bytes of a transfer that come from one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunSegment {
    pub run: AttemptId,
    pub bytes: u64,
    /// Whether the holder reads some of them from the spill store.
    pub is_from_store: bool,
}

/// The reason why a holder cannot serve a request.
#[derive(Debug, Serialize, Deserialize)]
pub enum ServeError {
    Run {
        run: AttemptId,
        detail: String,
    },
    /// The spill store has lost the run, or has been given up.
    Store {
        run: AttemptId,
        detail: String,
    },
    DiskHung,
    /// The run may yet come from the spill store. It is lost once the reader has asked for this long.
    Pending {
        run: AttemptId,
        detail: String,
        patience: Duration,
        /// Whether the store is failing. Otherwise the run has only not been opened yet.
        is_outage: bool,
    },
}

impl ServeError {
    pub fn new(run: AttemptId, detail: impl ToString) -> Self {
        Self::Run { run, detail: detail.to_string() }
    }

    pub fn unreadable(run: AttemptId, error: std::io::Error) -> Self {
        let detail = error.to_string();
        match crate::saved::is_outage(&error) {
            true => {
                Self::Pending { run, detail, patience: crate::saved::MAX_WAIT_FOR_STORE, is_outage: true }
            }
            false if StoreFault::is(&error) => Self::Store { run, detail },
            false => Self::Run { run, detail },
        }
    }

    pub fn into_task_error(self, holder: WorkerId) -> TaskError {
        let lost = |run, detail, is_in_store| TaskError::RunLost { holder, run, detail, is_in_store };
        match self {
            Self::Run { run, detail } => lost(run, detail, false),
            Self::Store { run, detail } => lost(run, detail, true),
            Self::Pending { run, detail, is_outage, .. } => lost(run, detail, is_outage),
            Self::DiskHung => TaskError::Unresponsive { peer: holder, detail: "its disk hangs".into() },
        }
    }
}
