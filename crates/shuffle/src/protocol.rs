//! What a reader asks, and what a holder answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{AttemptId, Coverage, JobId, StageId, TaskError, WorkerId};

/// On any message. The longest name some thousands of runs or buckets.
pub const MESSAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by a `Result<Description, Lost>`.
    Describe(Selection),
    /// Some of the selection's bytes, taken run by run and spill by spill.
    ///
    /// Answered by a `Result<Vec<Piece>, Lost>`, and then the bytes, in frames. An empty frame says
    /// that the rest could not be read, and is followed by a [`Lost`].
    Transfer(Selection, Range<u64>),
    /// Frames follow, to be written to a file, until an empty one.
    Keep(std::path::PathBuf),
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
