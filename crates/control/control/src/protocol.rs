//! What clients ask, and what they are told.
//!
//! Each request gets one reply. Only the leader serves; any other worker answers
//! [`ClientReply::NotLeader`] at once, and so does a leader that loses its place while a request waits.
//! That reply, like silence, leaves a change's outcome unknown. Every request may be sent again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_types::{
    ByteCount, Failure, JobId, JobMetadata, JobPlan, JobReport, JobState, TableManifest, Member, WorkerBudget,
    QuorumRisk, Slowdown, IoLimits, WorkerId,
};

pub use crate::fingerprint::{RequestFingerprint, InputFingerprint};

/// How long an open version or an upload outlives its latest [`ClientRequest::Renew`] or
/// [`ClientRequest::Upload`]. Renew about five times as often.
pub const LEASE_DURATION: Duration = Duration::from_secs(15);

/// The longest that [`ClientRequest::Watch`] is held while its job goes on.
pub const WATCH_TIMEOUT: Duration = Duration::from_millis(200);

/// No request or reply is larger than this when encoded.
pub const MAX_MESSAGE_BYTES: usize = WorkerBudget::CLIENT_FRAMES.0 as usize;

/// A position in the replicated log. It names the version of a table that was published there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CatalogVersion(pub u64);

/// One reader of one version. The client draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReaderId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "whatever queues a request boxes it")]
pub enum ClientRequest {
    /// Gives [`ClientReply::Cluster`].
    Cluster,
    /// Gives [`ClientReply::Done`] once the job is accepted, now or earlier, whatever has become of it. It is
    /// refused if a request with another [`RequestFingerprint`] has the id.
    Submit(JobSubmission),
    /// Gives [`ClientReply::Job`] at once.
    Job(JobId),
    /// Gives [`ClientReply::Job`] as soon as the job has ended, or after [`WATCH_TIMEOUT`]. The report lists
    /// workers only once the job has ended.
    Watch(JobId),
    /// Gives [`ClientReply::Jobs`].
    Jobs,
    /// Gives [`ClientReply::Job`] once the job has ended, which it may have done by succeeding.
    Cancel(JobId),
    /// Gives [`ClientReply::Tables`].
    Tables,
    /// Gives [`ClientReply::Opened`]. The version's files stay while `reader` renews its lease.
    Open { what: ReadTarget, reader: ReaderId },
    /// Gives [`ClientReply::Done`], or [`ClientReply::NotFound`] if the lease ran out and the files may be gone.
    Renew { version: CatalogVersion, reader: ReaderId },
    /// Ends a lease early. Gives [`ClientReply::Done`].
    Close { version: CatalogVersion, reader: ReaderId },
    /// Lets go of a job's unnamed result, which otherwise expires. Gives [`ClientReply::Done`].
    Release(JobId),
    /// Gives [`ClientReply::Done`], or [`ClientReply::NotFound`]. `id` is drawn at random and `as_of` is as in
    /// [`JobSubmission::as_of`], so that a repeat cannot drop a newer table of the same name.
    DropTable { id: JobId, name: String, as_of: CatalogVersion },
    /// Begins or renews an upload, and gives [`ClientReply::Copysets`] for the files numbered from
    /// `first_file` on. Store no file under `id` before the first such reply.
    Upload(UploadRequest),
    /// Makes an upload's files a table. Gives [`ClientReply::Done`].
    Publish { id: JobId, name: String, manifest: TableManifest },
    /// Gives up an upload early. Gives [`ClientReply::Done`].
    Abandon(JobId),
    /// Moves a worker's copies away, lets its tasks end, and then removes it. Gives [`ClientReply::Done`]
    /// once that has begun; it is over when the worker is no longer in [`ClusterStatus::workers`].
    Drain(WorkerId),
    /// Removes a dead worker for good. Gives [`ClientReply::Done`].
    Remove(WorkerId),
    /// Gives [`ClientReply::Jobs`] at once, for monitoring. It costs no round of messages to every worker, and
    /// so may come from a leader that was deposed a moment ago.
    JobsUnconfirmed,
    /// Asks whether this request has been accepted before, and submits nothing. Gives [`ClientReply::Done`] if
    /// it has, [`ClientReply::NotFound`] if the id is not known, and a refusal if another request has the id.
    CheckRetry { id: JobId, fingerprint: RequestFingerprint },
    /// Gives [`ClientReply::SaveConfirmed`] once every table published so far would be recoverable after the loss
    /// of any one machine. Send it after a job or an upload has saved a table, before telling anyone so.
    ConfirmSave,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientReply {
    /// Ask this address, or with none, ask anyone again in a moment.
    NotLeader {
        leader: Option<String>,
        /// This worker has restarted, and may not vote until more workers have compared logs with it.
        is_recovering: bool,
    },
    /// Nothing was changed.
    Refused(Failure),
    /// No such job, table, result or worker, at some moment after the request was sent.
    NotFound,
    Done,
    Cluster(ClusterStatus),
    Job(Box<JobReport>),
    /// Oldest first.
    Jobs(Vec<JobSummary>),
    Tables(Vec<TableSummary>),
    /// Each file's holders are listed with those that are up first.
    Opened {
        version: CatalogVersion,
        manifest: TableManifest,
    },
    Copysets(Vec<Vec<WorkerId>>),
    SaveConfirmed(Option<QuorumRisk>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSubmission {
    pub id: JobId,
    /// Present if `id` was derived from a request id. Such ids are remembered apart from the others,
    /// so that a stream of small queries cannot push them out.
    pub fingerprint: Option<Box<RequestFingerprint>>,
    /// From [`ClusterStatus::as_of`], asked before the first try and the same in every retry. If the
    /// cluster has forgotten any job accepted since, it refuses, because that job may be this one.
    pub as_of: CatalogVersion,
    /// The version of the table that the plan reads, which must still be open. The job pins it.
    /// To read all of it, list no files in the plan: every worker knows them, and the log is spared.
    pub reads: Option<CatalogVersion>,
    pub plan: JobPlan,
    pub label: JobMetadata,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTarget {
    Table(String),
    /// What a job or an upload produced, named or not.
    Result(JobId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadRequest {
    /// Drawn at random. It takes a job's place as the owner of the files.
    pub id: JobId,
    /// As in [`JobSubmission::as_of`].
    pub as_of: CatalogVersion,
    pub copies: u8,
    /// About the size of one copy of the whole table, to check against free disk.
    pub size: ByteCount,
    pub first_file: u64,
    /// How many copysets to give: at most 4,096, and none for a mere renewal.
    pub files: u32,
}

/// The cluster as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: WorkerId,
    pub term: u64,
    pub as_of: CatalogVersion,
    pub workers: Vec<WorkerStatus>,
}

impl ClusterStatus {
    pub fn quorum_risk(&self) -> Option<QuorumRisk> {
        QuorumRisk::find(self.workers.iter().map(|worker| &worker.member))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub member: Member,
    pub state: WorkerState,
    pub draining: bool,
    pub free_disk: ByteCount,
    pub peak_rss: ByteCount,
    pub rss: ByteCount,
    /// Of the file system that holds its data folder.
    pub disk_size: ByteCount,
    pub speeds: IoLimits,
    /// Attempts that it is running, or has waiting.
    pub attempts: u32,
    /// It has fallen silent, and jobs have begun to do without it.
    pub suspected: bool,
    /// It has been found slow, and gets no tasks.
    pub slowness: Option<Slowdown>,
    /// A job does without it although it is alive, or did so lately.
    pub exclusion: Option<ExclusionStatus>,
    /// How long ago this leader declared it dead.
    pub down_for: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExclusionStatus {
    pub job: JobId,
    pub reason: String,
    /// How long ago it was last in force. It ends with its job.
    pub ago: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerState {
    /// It votes and takes work.
    Up,
    /// It is catching up, or a new leader has not heard from it yet.
    Joining,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSummary {
    pub id: JobId,
    pub state: JobState,
    pub progress: f64,
    pub seconds: f64,
    /// The start of its text.
    pub sql: String,
    /// The table that it saves.
    pub table: Option<String>,
    pub label: JobMetadata,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub name: String,
    pub version: CatalogVersion,
    pub rows: u64,
    pub bytes: ByteCount,
    pub files: u32,
    /// The fewest copies that any of its files has on workers that are not down.
    pub copies: u32,
}
