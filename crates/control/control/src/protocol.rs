//! The protocol between clients and the leader.
//!
//! Each request gets one reply. Only the leader serves requests, except the two of `cluster init`. Any other worker answers
//! [`ClientReply::NotLeader`] at once, and so does a leader that is deposed while a request waits. After that
//! reply, as after a timeout, the outcome of a change is unknown. Every request is safe to retry.

use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use tidewater_consensus::{Affiliation, AffiliationState, FoundingRequest, MIN_MEMBERS_TO_RESIZE};
use tidewater_memory::WorkerBudget;
use tidewater_types::format::{Build, FormatError, FormatVersion, OptionalSince, Since};
use tidewater_types::{
    Alert, ByteCount, Cause, Definition, Failure, FailureKind, IoLimits, JobId, JobMetadata, JobPlan,
    JobReport, JobState, Member, NameChange, NameScope, QuorumRisk, SaveMode, Slowdown, Statement,
    TableManifest, TableState, WorkerId, abbreviated,
};

pub use crate::catalog::WriteFilterPiece;
pub use crate::fingerprint::{
    BoundInputs, BoundRequest, InputDetails, InputFingerprint, IntendedExport, RequestFingerprint,
};
pub use crate::names::{CatalogEntry, CatalogExcerpt, NameLookup, is_same_name};
pub use crate::request_steps::{
    ClaimRequest, ClaimState, ClaimStep, Decision, FirstTry, MAX_FIRST_SEEN_BYTES, MAX_STAGED_BYTES,
    PublicationRequest, PublicationStep, RequestPhase, RequestRecord, RequestState, closed_request,
    outdated_writer,
};
pub use crate::version::CatalogVersion;

/// How long an open version or an upload survives after its latest [`ClientRequest::Renew`] or
/// [`ClientRequest::Upload`]. A client should renew about five times in this period.
pub const LEASE_DURATION: Duration = Duration::from_secs(15);

/// The longest time that the leader holds a [`ClientRequest::Watch`] while the job is open.
pub const WATCH_TIMEOUT: Duration = Duration::from_millis(200);
/// After this long, the leader tells the client to try again, although the request's log entry may still commit.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// How many outcomes of jobs without a request id, uploads and changes of names the cluster remembers. Each takes a log entry.
pub const MAX_OTHER_OUTCOMES: usize = 4096;

/// No request or reply is larger than this when encoded.
pub const MAX_MESSAGE_BYTES: usize = WorkerBudget::CLIENT_FRAMES.0 as usize;

/// A job with a larger plan is always logged.
pub const MAX_UNLOGGED_PLAN_SIZE: ByteCount = ByteCount::kib(64);

/// The longest name of a [`Statement`]'s table or output that the cluster keeps.
pub const MAX_DESTINATION_BYTES: usize = 255;

/// Identifies one reader of one version. The client draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReaderId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "whatever queues a request boxes it")]
pub enum ClientRequest {
    /// Returns [`ClientReply::Cluster`].
    Cluster,
    /// Returns [`ClientReply::Done`] once the job is accepted, now or earlier, whatever its outcome. It is
    /// refused if a request with another [`RequestFingerprint`] has the same id.
    Submit(JobSubmission),
    /// Returns [`ClientReply::Job`] at once.
    Job(JobId),
    /// Returns [`ClientReply::Job`] as soon as the job has ended, or after [`WATCH_TIMEOUT`]. The report lists
    /// workers only once the job has ended.
    Watch(JobId),
    /// Returns [`ClientReply::Jobs`].
    Jobs,
    /// Cancels a job, and returns [`ClientReply::Job`] once it has ended. It may have succeeded first.
    Cancel(JobId),
    /// Returns [`ClientReply::Tables`].
    Tables,
    /// Returns [`ClientReply::Opened`]. The version's files stay while `reader` renews its lease.
    Open { what: ReadTarget, reader: ReaderId },
    /// Returns [`ClientReply::Done`], or [`ClientReply::NotFound`] if the lease ran out and the files may be gone.
    Renew { version: CatalogVersion, reader: ReaderId },
    /// Ends a lease early. Returns [`ClientReply::Done`].
    Close { version: CatalogVersion, reader: ReaderId },
    /// Releases a job's unnamed result, which otherwise expires. Returns [`ClientReply::Done`].
    Release(JobId),
    /// Returns [`ClientReply::Done`], or [`ClientReply::NotFound`]. `id` is drawn at random and `as_of` is as in
    /// [`JobSubmission::as_of`], so that a repeat cannot drop a newer table of the same name.
    DropTable { id: JobId, name: String, as_of: CatalogVersion },
    /// Begins or renews an upload, and returns [`ClientReply::Copysets`] for the files numbered from
    /// `first_file` on. The client must store no file under `id` before the first such reply.
    Upload(UploadRequest),
    /// Makes an upload's files a table. Returns [`ClientReply::Done`].
    Publish {
        id: JobId,
        name: Option<String>,
        manifest: TableManifest,
        mode: SaveMode,
        #[serde(with = "OptionalSince::<13>")]
        scope: NameScope,
    },
    /// Abandons an upload before its lease expires. Returns [`ClientReply::Done`].
    Abandon(JobId),
    /// Moves a worker's replicas away, lets its tasks end, and then removes it. Returns [`ClientReply::Done`]
    /// once the drain has begun. It is complete when the worker is no longer in [`ClusterStatus::workers`].
    Drain(WorkerId),
    /// Removes a dead worker permanently. Returns [`ClientReply::Done`].
    Remove(WorkerId),
    /// Returns [`ClientReply::Jobs`] at once, for monitoring. The leader does not confirm its term with a
    /// majority first, so the reply may come from a leader that has just been deposed.
    JobsUnconfirmed,
    /// Asks whether this request has been accepted before, and submits nothing. Returns [`ClientReply::Done`] if
    /// it has, [`ClientReply::NotFound`] if the id is not known, and a refusal if another request has the id.
    CheckRetry { id: JobId, fingerprint: RequestFingerprint },
    /// Returns [`ClientReply::SaveConfirmed`] once every table published so far would be recoverable after the loss
    /// of any one machine. Send it after a job or an upload has saved a table, before telling anyone so.
    ConfirmSave,
    /// Ends an upgrade by raising the cluster version, which cannot be undone. Returns [`ClientReply::Done`], or a
    /// refusal unless every member supports the version.
    Finalize(FormatVersion),
    /// Returns [`ClientReply::Fingerprint`] with the fingerprint of the request that became this job. It returns
    /// [`ClientReply::NotFound`] if the job is not known, or has no request id.
    Fingerprint(JobId),
    /// Records how far a statement has got, and renews its client's lease on it. Returns [`ClientReply::Done`].
    RecordStatement(Box<Statement>),
    /// Returns [`ClientReply::Statement`] for the id of a statement or of one of its jobs.
    Statement(JobId),
    /// Returns [`ClientReply::Overview`] at once, as [`ClientRequest::JobsUnconfirmed`] does.
    Overview,
    /// Ends the alerts that name this job. Returns [`ClientReply::Done`].
    DismissAlerts(JobId),
    /// Returns [`ClientReply::Affiliation`] from any worker.
    Affiliation,
    /// Asks a worker that belongs to no cluster to found one. Returns [`ClientReply::Affiliation`] at once.
    Found(FoundingRequest),
    /// Like [`ClientRequest::Submit`], for a small query whose plan lists its files. The leader may run it without a log
    /// entry or replicas. Any fault may then make the cluster forget the job or its result, and the client must start again.
    SubmitQuery(JobSubmission),
    /// Returns [`ClientReply::Definitions`] with those that have one of these names, in any case, or else with all.
    Definitions(Option<Vec<String>>),
    /// Returns [`ClientReply::Done`]. It returns [`ClientReply::NotFound`] if the name to define is in use, or another is not.
    ChangeName(Box<NameRequest>),
    /// Renews the lease on a schema of temporary tables. Returns [`ClientReply::Done`].
    KeepSchema(String),
    /// Returns [`ClientReply::Resolved`] with all that these names may mean, at one version of the catalog.
    #[serde(serialize_with = "Since::<13>::variant")]
    Resolve(NameLookup),
    /// Returns [`ClientReply::Done`], or a refusal as each [`ClaimStep`] says.
    #[serde(serialize_with = "Since::<13>::variant")]
    Claim(Box<ClaimRequest>),
    /// Returns [`ClientReply::RequestState`] for an id that comes from a request id.
    #[serde(serialize_with = "Since::<13>::variant")]
    RequestState(JobId),
    /// Makes the cluster refuse request ids that have saved tables in a recovered one. Returns [`ClientReply::Done`].
    #[serde(serialize_with = "Since::<13>::variant")]
    InheritWrites(WriteFilterPiece),
    /// Returns [`ClientReply::RequestState`] as the step has left it. It is refused if the id is closed.
    #[serde(serialize_with = "Since::<15>::variant")]
    Publication(Box<PublicationRequest>),
}

/// `id` and `as_of` are as in [`ClientRequest::DropTable`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameRequest {
    pub id: JobId,
    pub as_of: CatalogVersion,
    pub change: NameChange,
    /// That of the name which a table or a view gets.
    #[serde(with = "OptionalSince::<13>")]
    pub scope: NameScope,
    /// The request whose last step this is. The change confirms it, and is left out if it is confirmed already. Older versions
    /// have no record of a request to confirm.
    #[serde(with = "OptionalSince::<15>")]
    pub finishes: Option<JobId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientReply {
    /// Retry at the address `leader`. If there is none, retry at any worker after a short delay.
    NotLeader {
        leader: Option<String>,
        /// This worker has restarted, and may not vote until more workers have compared logs with it.
        is_recovering: bool,
    },
    /// This attempt changed nothing. An earlier one that got no answer still may.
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
        /// The number of replicas that each file is meant to have, or zero if that is unknown.
        #[serde(with = "OptionalSince::<15>")]
        replicas: u8,
    },
    Copysets(Vec<Vec<WorkerId>>),
    SaveConfirmed(Option<QuorumRisk>),
    Fingerprint(RequestFingerprint),
    Statement(Option<Box<Statement>>),
    Overview(Overview),
    Affiliation(Affiliation),
    /// Answers [`ClientRequest::Open`] for a result that has no replicas. It stays for a lease, or until it is released.
    UnloggedResult(TableManifest),
    Definitions(Vec<(String, Definition)>),
    #[serde(serialize_with = "Since::<13>::variant")]
    Resolved(CatalogExcerpt),
    #[serde(serialize_with = "Since::<13>::variant")]
    RequestState(RequestState),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// The jobs, and then an entry for each statement that has none among them.
    pub jobs: Vec<JobSummary>,
    /// Oldest first.
    pub alerts: Vec<Alert>,
    /// The statements whose missed deadlines and other failures an operator has dismissed.
    #[serde(with = "OptionalSince::<14>")]
    pub dismissed: Vec<JobId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSubmission {
    pub id: JobId,
    /// Present if `id` was derived from a request id. Such ids are remembered apart from the others,
    /// so that a stream of small queries cannot push them out.
    pub fingerprint: Option<Box<RequestFingerprint>>,
    /// The value of [`ClusterStatus::as_of`] from before the first try. Every retry must use the same value.
    /// If the cluster has forgotten any job accepted since then, it refuses, because that job may be this
    /// one.
    pub as_of: CatalogVersion,
    /// For each of [`JobPlan::all_inputs`], the version of the cluster table that it reads, if it reads one. The job
    /// pins these versions. If such an input lists no files, the catalog fills them in. Further entries name
    /// versions that earlier jobs of the statement read.
    pub reads: Vec<Option<CatalogVersion>>,
    pub plan: JobPlan,
    pub metadata: JobMetadata,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTarget {
    Table(String),
    /// The result of a job or an upload, whether or not it has a name.
    Result(JobId),
    /// A table as it was when its name was resolved, whatever has become of that name.
    #[serde(serialize_with = "Since::<13>::variant")]
    State(TableState),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadRequest {
    /// The client draws this at random. It owns the uploaded files, as a job owns its result.
    pub id: JobId,
    /// As in [`JobSubmission::as_of`].
    pub as_of: CatalogVersion,
    pub replicas: u8,
    /// The approximate size of one replica of the whole table, which is checked against free disk.
    pub size: ByteCount,
    pub first_file: u64,
    /// How many copysets to return. The limit is 4,096, and 0 only renews the lease.
    pub files: u32,
    /// The size of each of those files, or zero if it is not known.
    #[serde(with = "tidewater_types::format::OptionalSince::<15>")]
    pub file_size: ByteCount,
    /// The workers that have failed to take a file of this upload.
    #[serde(with = "tidewater_types::format::OptionalSince::<15>")]
    pub failed: Vec<WorkerId>,
}

impl UploadRequest {
    /// Returns the request that begins an upload, and renews its lease.
    pub fn new(id: JobId, as_of: CatalogVersion, replicas: u8, size: ByteCount) -> Self {
        Self {
            id,
            as_of,
            replicas,
            size,
            first_file: 0,
            files: 0,
            file_size: ByteCount(0),
            failed: Vec::new(),
        }
    }
}

/// The cluster as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: WorkerId,
    pub term: u64,
    pub as_of: CatalogVersion,
    pub cluster_version: FormatVersion,
    /// The members, then the live elastic workers, and then those that have lately died or stopped.
    pub workers: Vec<WorkerStatus>,
}

impl ClusterStatus {
    pub fn members(&self) -> impl Iterator<Item = &WorkerStatus> {
        self.workers.iter().filter(|worker| !worker.member.id.is_elastic())
    }

    /// The newest format version that any member supports.
    pub fn newest_version(&self) -> FormatVersion {
        self.members().map(|worker| worker.build.formats.newest).fold(self.cluster_version, Ord::max)
    }

    pub fn quorum_risk(&self) -> Option<QuorumRisk> {
        QuorumRisk::find(self.members().map(|worker| &worker.member))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub member: Member,
    /// The build that the worker ran when it last started.
    pub build: Build,
    pub state: WorkerLiveness,
    pub draining: bool,
    pub free_disk: ByteCount,
    pub peak_rss: ByteCount,
    pub rss: ByteCount,
    /// The size of the file system that holds the worker's data folder.
    pub disk_size: ByteCount,
    pub io_limits: IoLimits,
    /// The number of attempts that are running or queued on the worker.
    pub attempts: u32,
    /// Whether the worker has fallen silent, so that jobs have begun to redo its work.
    pub suspected: bool,
    /// This is set if the worker has been found slow, and so gets no tasks.
    pub slowness: Option<Slowdown>,
    /// This is set if a job excludes the worker although it is alive, or did so recently.
    pub exclusion: Option<ExclusionStatus>,
    /// How long ago this leader declared the worker dead.
    pub down_for: Option<Duration>,
    #[serde(with = "tidewater_types::format::OptionalSince::<14>")]
    pub spill_store: tidewater_types::SpillStoreUse,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExclusionStatus {
    pub job: JobId,
    pub reason: String,
    /// How long ago the exclusion was last in force. It ends with its job.
    pub ago: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerLiveness {
    /// The worker takes tasks, and votes if it is a member.
    Up,
    /// The worker is catching up, or a new leader has not heard from it yet.
    Joining,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSummary {
    pub id: JobId,
    pub state: JobState,
    pub progress: f64,
    pub seconds: f64,
    /// The start of the SQL text.
    pub sql: String,
    /// The table that the job saves.
    pub table: Option<String>,
    pub metadata: JobMetadata,
    /// Whether it is open and only adds files to that table, which conflicts with no change.
    #[serde(with = "OptionalSince::<13>")]
    pub is_append: bool,
}

impl JobSummary {
    /// Replaces the job's own state and progress with those that users are shown.
    pub fn displayed(mut self) -> Self {
        if let Some(statement) = &self.metadata.statement {
            (self.state, self.progress) = statement.displayed(self.state, self.progress);
        }
        self
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub name: String,
    pub version: CatalogVersion,
    pub rows: u64,
    pub bytes: ByteCount,
    pub files: u32,
    /// The fewest replicas that any file of the table has on workers that are up.
    pub copies: u32,
}

impl TableSummary {
    pub fn state(&self) -> TableState {
        TableState { version: self.version.0, files: self.files }
    }
}

/// The refusal of a request that the leader's version, or the cluster's, cannot hold.
pub fn needs_upgrade(error: FormatError) -> Failure {
    let advice = "upgrade every worker, and then run `tidewater cluster finalize`";
    Failure::new(
        FailureKind::Refused,
        format!("the request is too new for this cluster, because {error}: {advice}"),
    )
}

/// The refusal of a [`SaveMode::Create`].
pub fn table_exists(name: &str) -> Failure {
    Failure::invalid(format!("the table \"{name}\" exists already")).because(Cause::Exists)
}

/// The failure of a change to a table that another has overtaken. It may be run again.
pub fn change_conflict(name: &str) -> Failure {
    let message = format!(
        "the table \"{name}\" was changed by another statement meanwhile, so this one changed nothing"
    );
    Failure::data(message).because(Cause::Conflict)
}

/// Returns as much of a job's SQL or of its request id as job lists show.
pub fn listed(text: &str) -> String {
    const MAX_LISTED_BYTES: usize = 120;
    abbreviated(text, MAX_LISTED_BYTES)
}

/// The failure of a [`ClientRequest::SubmitQuery`] that should run again through the log.
pub fn lost_query(reason: impl std::fmt::Display) -> Failure {
    Failure::new(FailureKind::Faults, format!("the cluster has lost the query: {reason}"))
        .because(Cause::QueryLost)
}
