//! Errors that cross the wire. Each says whether trying again can help.

use serde::{Deserialize, Serialize};

use crate::{AttemptId, ByteCount, FileId, WorkerId};

/// Why a job did not succeed, in words for the user: the cause, and the file, column or worker.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// Bad arguments or SQL. Nothing ran.
    Invalid,
    /// The cluster lacks the room. Nothing ran.
    Refused,
    /// The input is corrupt, has changed, or holds a value that the query cannot take.
    Data,
    /// Faults used up the job's retries or its time, or left no copy of some input.
    Faults,
    Cancelled,
    /// One of Tidewater's own checks failed, such as coverage that does not add up.
    Internal,
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Invalid, message)
    }

    pub fn data(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Data, message)
    }

    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Internal, message)
    }
}

/// For checking a plan, which comes from a client. `flaw` says what is wrong if the rule does not hold.
pub fn ensure_valid(holds: bool, problem: &str) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(Failure::invalid(format!("the plan is malformed: {problem}"))) }
}

/// Why an attempt ended without sealing its work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TaskError {
    /// Every attempt would end the same way, so the job fails.
    #[error(transparent)]
    Fatal(#[from] Failure),
    /// This worker cannot run the task, but another may: its input is missing here, looks changed, or is not
    /// allowed. The job fails only if the other workers agree.
    #[error(transparent)]
    UnsuitableWorker(Failure),
    /// The holder answered, but the run is gone or corrupt. It has to be made again.
    #[error("run {run} on {holder} is lost: {detail}")]
    RunLost { holder: WorkerId, run: AttemptId, detail: String },
    /// A peer refused or broke a connection, or could not take a copy. The fault may lie at either end, and
    /// may have passed.
    #[error("{peer} could not be reached: {detail}")]
    Peer { peer: WorkerId, detail: String },
    /// No holder of a table's file gave a sound copy.
    #[error("no copy of file {file} could be read: {detail}")]
    FileUnreadable { file: FileId, detail: String },
    /// Trouble on the attempt's own machine, such as a full disk. Another worker may do better.
    #[error("{0}")]
    Local(String),
    #[error("the attempt was called off")]
    Cancelled,
    /// S3 gave no sound answer in time. That is likely to be so for every worker, and to pass.
    #[error("{0}")]
    ObjectStoreOutage(String),
    /// The task is handed back to be split, which is no fault. It had `received` some of its input by then.
    #[error("the task's input is larger than its limit")]
    InputTooLarge { bytes_by_holder: Vec<(WorkerId, ByteCount)>, received: ByteCount },
    /// The task's process died. That is the task's fault if it happens on other machines too.
    #[error(transparent)]
    Crashed(Failure),
    /// A peer answered neither a request nor a ping, or said that its disk hangs. No queue explains that.
    #[error("{peer} does not respond: {detail}")]
    Unresponsive { peer: WorkerId, detail: String },
}
