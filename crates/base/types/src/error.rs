//! Errors that are sent between processes. Each variant says whether a retry can help.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};

use crate::format::OptionalSince;
use crate::{AttemptId, ByteCount, Cause, FileId, WorkerId};

/// The reason why a job or a command failed. The message is for the user, and names the file, column or worker.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The arguments or the SQL are invalid. Nothing ran.
    Invalid,
    /// The cluster lacks a resource, such as disk space. Nothing ran.
    Refused,
    /// The input is corrupt, has changed, or holds a value that the query cannot process.
    Data,
    /// Faults exhausted the job's retries or its time limit, or destroyed every replica of an input file.
    Faults,
    Cancelled,
    /// One of Tidewater's own consistency checks failed, such as the coverage check.
    Internal,
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), cause: Cause::Other }
    }

    pub fn because(self, cause: Cause) -> Self {
        Self { cause, ..self }
    }

    /// Marks a refusal as one for the present state of an input or a destination, unless it has a closer cause.
    pub fn for_now(self) -> Self {
        let is_plain_refusal = self.kind == FailureKind::Invalid && self.cause == Cause::Other;
        if is_plain_refusal { self.because(Cause::Circumstance) } else { self }
    }

    /// Whether this is a refusal whose cause can go away, so that the same request may then run.
    pub fn may_pass(&self) -> bool {
        self.kind == FailureKind::Invalid
            && matches!(
                self.cause,
                Cause::Circumstance | Cause::Exists | Cause::Missing | Cause::VersionPurged
            )
    }

    /// The same failure with another message, which usually quotes this one.
    pub fn reworded(&self, message: impl Into<String>) -> Self {
        Self { message: message.into(), ..*self }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Invalid, message)
    }

    /// A path that the user gave cannot be used. That is a bad argument, unless its disk is full.
    pub fn unusable_path(error: &io::Error, message: impl Into<String>) -> Self {
        let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        Self::new(if is_full { FailureKind::Refused } else { FailureKind::Invalid }, message)
    }

    pub fn data(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Data, message)
    }

    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(FailureKind::Internal, message)
    }

    /// Whether an object store has refused the caller's keys or permissions, as it may for a while when those change. The
    /// message tells, so that this also holds for the failures of workers of the previous release.
    pub fn is_refusal_by_store(&self) -> bool {
        let reason = self.message.split_once(" was refused (").map_or("", |(_, reason)| reason);
        ["400", "401", "403", "no credentials are set"].iter().any(|start| reason.starts_with(start))
    }

    /// Whether a task with a larger budget might not have failed. Every such message has one of these phrases.
    pub fn is_lack_of_memory(&self) -> bool {
        ["the memory cap", "memory that a task may use"].iter().any(|phrase| self.message.contains(phrase))
    }
}

/// Checks one rule of a plan, which comes from a client and cannot be trusted. `problem` describes the violation.
pub fn ensure_valid(holds: bool, problem: &str) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(Failure::invalid(format!("the plan is malformed: {problem}"))) }
}

/// The reason why an attempt produced no output. The scheduler chooses its reaction by the variant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TaskError {
    /// Every attempt would fail in the same way, so the job fails.
    #[error(transparent)]
    Fatal(#[from] Failure),
    /// This worker cannot run the task, but another might. The input is missing here, appears to have changed, or
    /// is outside the allowed paths. The job fails only if other workers report the same.
    #[error(transparent)]
    UnsuitableWorker(Failure),
    /// The holder responded, but the run is missing or corrupt, so it must be recomputed.
    #[error("run {run} on {holder} is lost: {detail}")]
    RunLost {
        holder: WorkerId,
        run: AttemptId,
        detail: String,
        /// Whether the spill store has lost it, and not its holder.
        #[serde(with = "OptionalSince::<15>")]
        is_in_store: bool,
    },
    /// A peer refused or closed a connection, or could not store a replica. Either end may be at fault, and the
    /// fault may be transient.
    #[error("{peer} could not be reached: {detail}")]
    Peer { peer: WorkerId, detail: String },
    /// No holder of a table's file returned valid data.
    #[error("no replica of file {file} could be read: {detail}")]
    FileUnreadable { file: FileId, detail: String },
    /// A fault of the attempt's own machine, such as a full disk. A retry on another worker may succeed.
    #[error("{0}")]
    Local(String),
    #[error("the attempt was cancelled")]
    Cancelled,
    /// S3 returned no valid response in time. Such an outage usually affects every worker, and is transient.
    /// The flag says that it was the spill store, and not a job's input or output.
    #[error("{0}")]
    ObjectStoreOutage(String, #[serde(with = "OptionalSince::<15>")] bool),
    /// The input exceeds the task's limit, so the leader should split the task. This is not a fault. The attempt
    /// had already `received` part of its input.
    #[error("the task's input is larger than its limit")]
    InputTooLarge {
        bytes_by_holder: Vec<(WorkerId, ByteCount)>,
        received: ByteCount,
        /// It becomes the [`guide`](crate::TaskDescription::guide) of the task's fragments.
        #[serde(with = "crate::format::OptionalSince::<15>")]
        guide: bytes::Bytes,
    },
    /// The executor died. The task is blamed only if that also happens on another machine.
    #[error(transparent)]
    Crashed(Failure),
    /// A peer answered neither a request nor a ping, or reported that its disk hangs. Queueing cannot explain
    /// either.
    #[error("{peer} does not respond: {detail}")]
    Unresponsive { peer: WorkerId, detail: String },
}

impl TaskError {
    /// Returns the worker whose disk was full, if that is why an attempt on `worker` failed.
    pub fn full_disk(&self, worker: WorkerId) -> Option<WorkerId> {
        const ENOSPC: i32 = 28;
        let (worker, detail) = match self {
            Self::Local(detail) => (worker, detail),
            Self::Peer { peer, detail } => (*peer, detail),
            _ => return None,
        };
        // The kernel refuses a write, or the worker does so first to keep room for its log.
        let causes = [&std::io::Error::from_raw_os_error(ENOSPC).to_string(), "disk is full"];
        causes.iter().any(|cause| detail.contains(cause)).then_some(worker)
    }

    /// Whether the spill store has lost or changed a run, or has not taken one.
    pub fn is_fault_of_spill_store(&self) -> bool {
        matches!(self, Self::RunLost { is_in_store: true, .. } | Self::ObjectStoreOutage(_, true))
    }

    /// The cause of a job's failure, if it ends with this error.
    pub fn cause(&self) -> Cause {
        match self {
            Self::Fatal(failure) | Self::UnsuitableWorker(failure) | Self::Crashed(failure) => failure.cause,
            Self::FileUnreadable { file, .. } => Cause::FileUnreadable(*file),
            _ => Cause::Other,
        }
    }

    /// Converts an error in a client, which has no other worker to retry the work on.
    pub fn into_client_failure(self) -> Failure {
        match self {
            Self::Fatal(failure) | Self::UnsuitableWorker(failure) => failure,
            Self::Cancelled => Failure::new(FailureKind::Cancelled, "cancelled"),
            fault => Failure::new(FailureKind::Faults, fault.to_string()).because(fault.cause()),
        }
    }
}
