//! The commands in the replicated log. Every build must give a command the same effect, so a change to what one
//! does needs a new command, in a new format version.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, OptionalSince, Since};
use tidewater_types::{
    ByteCount, Failure, FailureKind, FileId, JobId, JobMetadata, JobReport, JobState, LeaderTime, NameScope,
    OutputDestination, OutputReport, RedoneReport, SaveMode, Statement, WorkerId,
};

use super::ReplicaMove;
use crate::crash::CrashReport;
use crate::protocol::{
    CatalogVersion, ClaimRequest, NameRequest, PublicationRequest, RequestFingerprint, WriteFilterPiece,
};

/// Clients retry their requests, so every command must be idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatalogCommand {
    Drain(WorkerId),
    /// Accepts a job. Its `plan` field is empty, and the chunk completes the staged plan.
    Accept(Box<NewJob>, CommandChunk),
    /// Stores part of a long plan or file list ahead of the entry that uses it.
    StageChunk {
        id: JobId,
        chunk: CommandChunk,
    },
    End {
        id: JobId,
        ending: JobCompletion,
    },
    BeginUpload {
        id: JobId,
        as_of: CatalogVersion,
        replicas: u8,
    },
    Publish {
        id: JobId,
        /// An unnamed table is kept like an unnamed result, until it is released.
        name: Option<String>,
        schema: Bytes,
        files: CommandChunk,
        mode: SaveMode,
        #[serde(with = "OptionalSince::<13>")]
        scope: NameScope,
    },
    /// Abandons an upload, or a plan that has only partly arrived.
    Abandon(JobId),
    Drop {
        id: JobId,
        name: String,
        as_of: CatalogVersion,
    },
    /// Retires a job's unnamed result.
    Release(JobId),
    /// Lets the files of retired versions be deleted, unless a job has pinned them in the meantime.
    Purge(Vec<CatalogVersion>),
    PlanMoves(Vec<ReplicaMove>),
    /// Each file has reached the target of the move that was planned at the given version.
    FinishMoves(Vec<(FileId, CatalogVersion)>),
    /// Records the work that an open job has redone so far. Only the job's report uses it.
    RecordRedone {
        id: JobId,
        redone: RedoneReport,
    },
    /// Adds a crash to the history of each open job that the worker was running a task of.
    RecordCrash {
        worker: WorkerId,
        report: CrashReport,
    },
    /// Records how long each open job has taken so far, so that its time limit survives restarts.
    RecordAges(Vec<(JobId, Duration)>),
    /// Records that these open jobs have left the queue, each with the age at which it fails.
    #[serde(serialize_with = "Since::<11>::variant")]
    RecordStarts(Vec<(JobId, Duration)>),
    #[serde(serialize_with = "Since::<12>::variant")]
    RecordStatement(Box<Statement>),
    #[serde(serialize_with = "Since::<12>::variant")]
    DismissAlertsOf(JobId),
    #[serde(serialize_with = "Since::<12>::variant")]
    ChangeName(Box<NameRequest>),
    #[serde(serialize_with = "Since::<13>::variant")]
    Claim(Box<(ClaimRequest, LeaderTime)>),
    #[serde(serialize_with = "Since::<13>::variant")]
    InheritWrites(WriteFilterPiece),
    /// Records that members outside the split failure domains know of this many splits.
    #[serde(serialize_with = "Since::<13>::variant")]
    ForgetSplitDomains(u64),
    #[serde(serialize_with = "Since::<15>::variant")]
    Publication(Box<PublicationRequest>),
    /// Replaces [`super::Catalog::unread`].
    #[serde(serialize_with = "Since::<15>::variant")]
    RecordUnread(Vec<(CatalogVersion, Duration)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NewJob {
    pub id: JobId,
    pub fingerprint: Option<Box<RequestFingerprint>>,
    pub as_of: CatalogVersion,
    pub reads: Vec<Option<CatalogVersion>>,
    /// The start of the SQL text, for job lists.
    pub sql: String,
    pub metadata: JobMetadata,
    pub destination: OutputDestination,
    pub disk: ByteCount,
    /// See [`tidewater_types::JobPlan::room_for_plans`].
    pub room_for_plans: ByteCount,
    /// The plan stays encoded until a worker gets one of its tasks.
    pub plan: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobCompletion {
    /// On success, the result's schema and the last chunk of its packed file list.
    pub result: Result<(Bytes, CommandChunk), FailureKind>,
    pub progress: f64,
    pub seconds: f64,
    pub output: OutputReport,
    /// The encoded report. It takes the SQL text and about 300 bytes, and in a small cluster 10 to 20 bytes
    /// per worker.
    pub report: Bytes,
}

impl JobCompletion {
    /// The job still succeeds, but none of its files are kept.
    pub(super) fn discard_output(&mut self) {
        self.output = OutputReport::default();
        let report = JobReport { output: OutputReport::default(), ..crate::decode_from_log(&self.report) };
        self.report = encode_like(&self.report, &report);
    }

    /// Turns the completion of a job that succeeded into one that failed.
    pub(super) fn fail(&mut self, failure: Failure) {
        self.result = Err(failure.kind);
        self.output = OutputReport::default();
        let report = JobReport {
            state: JobState::Failed,
            error: Some(failure),
            output: OutputReport::default(),
            coverage: None,
            ..crate::decode_from_log(&self.report)
        };
        self.report = encode_like(&self.report, &report);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommandChunk {
    /// How many of the bytes staged so far are kept. `bytes` follows them.
    pub kept: u32,
    pub bytes: Bytes,
}

impl CommandChunk {
    /// Returns `None` if the staged bytes that this chunk continues have been abandoned.
    pub(super) fn add_to(self, staged: Option<Bytes>) -> Option<Bytes> {
        Some([staged.unwrap_or_default().get(..self.kept as usize)?, &self.bytes].concat().into())
    }
}

impl CatalogCommand {
    pub(super) fn touches_files(&self) -> bool {
        !matches!(
            self,
            Self::Accept(..)
                | Self::BeginUpload { .. }
                | Self::RecordRedone { .. }
                | Self::StageChunk { .. }
                | Self::RecordCrash { .. }
                | Self::RecordAges(_)
                | Self::RecordStarts(_)
                | Self::RecordUnread(_)
                | Self::RecordStatement(_)
                | Self::DismissAlertsOf(_)
                | Self::Claim(..)
                | Self::Publication(_)
                | Self::InheritWrites(_)
                | Self::ForgetSplitDomains(_)
        )
    }
}

/// Encodes a changed value in the version of the original, so that every build produces the same bytes.
pub(super) fn encode_like(original: &[u8], changed: &impl Serialize) -> Bytes {
    crate::encode_for_log(format::version_of(original).expect("the original has been decoded"), changed)
}
