//! What a reader asks, and what a holder answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{AttemptId, Coverage, JobId, StageId, TaskError, WorkerId};

/// On any message. The longest name some thousands of runs or buckets.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by a `Result<Description, Lost>`.
    Describe(Selection),
    /// Some of the selection's bytes, taken run by run and spill by spill.
    ///
    /// Answered by a `Result<Vec<Piece>, Lost>`, then the bytes without frames, and then a
    /// `Result<(), Lost>` that says whether they could all be read.
    Transfer(Selection, Range<u64>),
}

/// Some buckets of some runs, which `stage` sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub job: JobId,
    pub stage: StageId,
    pub runs: Vec<AttemptId>,
    pub buckets: Range<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Description {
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
pub struct Piece {
    pub run: AttemptId,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Lost {
    pub run: AttemptId,
    pub detail: String,
}

impl Lost {
    pub fn new(run: AttemptId, detail: impl ToString) -> Self {
        Self { run, detail: detail.to_string() }
    }

    pub fn on(self, holder: WorkerId) -> TaskError {
        TaskError::RunLost { holder, run: self.run, detail: self.detail }
    }
}
