//! The log's entries. A change to their encoding, or to the catalog's, needs a new format number in
//! the `node` crate's `log_file`.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::{
    ByteCount, OutputDestination, FailureKind, FileId, InputFile, JobId, JobMetadata, JobPlan, FileLocation, OutputReport,
    RedoneReport, WorkerId,
};

use super::{TableFile, ReplicaMove, TableVersion};
use crate::crash::CrashReport;
use crate::protocol::{RequestFingerprint, CatalogVersion};

/// Clients repeat themselves, so each of these must be harmless the second time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatalogCommand {
    Drain(WorkerId),
    /// The job's own `plan` is empty, and the instalment completes it.
    Accept(NewJob, Chunk),
    /// Part of a long plan or list of files, ahead of the entry that uses it.
    StageChunk {
        id: JobId,
        chunk: Chunk,
    },
    End {
        id: JobId,
        ending: JobCompletion,
    },
    BeginUpload {
        id: JobId,
        as_of: CatalogVersion,
        copies: u8,
    },
    Publish {
        id: JobId,
        name: String,
        schema: Bytes,
        files: Chunk,
    },
    /// Gives up an upload, or a plan that has only partly arrived.
    Abandon(JobId),
    Drop {
        id: JobId,
        name: String,
        as_of: CatalogVersion,
    },
    /// Retires a job's unnamed result.
    Release(JobId),
    /// Lets the files of retired versions be deleted, unless a job has pinned them meanwhile.
    Purge(Vec<CatalogVersion>),
    PlanMoves(Vec<ReplicaMove>),
    /// Each file has reached the target of the move that was planned at that version.
    FinishMoves(Vec<(FileId, CatalogVersion)>),
    /// All that an open job has had to do again so far. It is only for the job's report.
    RecordRedone {
        id: JobId,
        redone: RedoneReport,
    },
    /// Adds a crash to the history of each open job that the worker was running a task of.
    RecordCrash {
        worker: WorkerId,
        report: CrashReport,
    },
    /// How long each open job has taken so far, so that its time bound outlives restarts.
    RecordAges(Vec<(JobId, Duration)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NewJob {
    pub id: JobId,
    pub fingerprint: Option<Box<RequestFingerprint>>,
    pub as_of: CatalogVersion,
    pub reads: Option<CatalogVersion>,
    /// The start of its text, for lists.
    pub sql: String,
    pub label: JobMetadata,
    pub destination: OutputDestination,
    pub disk: ByteCount,
    /// Left encoded until a worker has a task of it.
    pub plan: Bytes,
}

impl NewJob {
    /// Fills in a plan that lists no files. Splits depend on who holds the files, and holders change, so
    /// every worker must do this at the same place in the log.
    pub(super) fn list_files(&mut self, table: &TableVersion) {
        let mut plan: JobPlan = crate::decode_from_log(&self.plan);
        if plan.input.files.is_empty() {
            let input = |file: &TableFile| InputFile {
                location: FileLocation::Stored { id: file.id, holders: file.holders().collect() },
                size: file.size,
                split_offsets: Vec::new(),
            };
            plan.input.files = table.files.iter().map(input).collect();
            self.plan = crate::encode(&plan);
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobCompletion {
    /// The result's schema, and the rest of its packed list of files.
    pub result: Result<(Bytes, Chunk), FailureKind>,
    pub progress: f64,
    pub seconds: f64,
    pub output: OutputReport,
    /// Encoded: its SQL and about 300 bytes, and in a small cluster 10 to 20 for each worker.
    pub report: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// How many of the bytes sent so far still stand.
    pub kept: u32,
    pub bytes: Bytes,
}

impl Chunk {
    /// Gives nothing if what it follows on from has been given up meanwhile.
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
        )
    }
}
