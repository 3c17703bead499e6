//! The messages between workers.
//!
//! Apart from consensus and [`ElasticMessage`], messages flow only between the leader and each worker, within a *session*. The
//! leader opens one when it first hears from a worker in its term, when the worker has restarted, and when a
//! dead worker returns. In a new session the worker reports the output that it holds. It offers a new leader the
//! attempts that it could continue, and cancels the others. Within a session, commands and events arrive exactly once and in order, so the
//! code above this layer never handles lost or duplicated messages.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Membership;
use tidewater_types::format::{self, Build, FormatError, FormatVersion, OptionalSince, Since};
use tidewater_types::{
    AttemptId, ByteCount, ClusterId, FileId, IoLimits, JobId, Member, OngoingAttempt, Pass, Redirect,
    ResourceProbe, Slowdown, StageId, StoredFile, TaskDescription, TaskError, TaskKey, TaskOutput, WorkerId,
    WorkerLoad,
};

use crate::channel::Batch;
use crate::crash::CrashReport;
use crate::history::{AttemptCounts, CountsByStage, StageCounts, Timeline};
use crate::protocol::CatalogVersion;

#[derive(Clone, Debug)]
pub struct ControlMessage(pub(crate) MessageKind);

#[derive(Clone, Debug)]
pub(crate) enum MessageKind {
    Consensus(tidewater_consensus::ConsensusMessage),
    Session(Envelope),
    Elastic(ElasticMessage),
}

const CONSENSUS: &[u8] = b"c";
const SESSION: &[u8] = b"s";
const ELASTIC: &[u8] = b"e";

impl ControlMessage {
    /// The worker that this is meant for, unless it is for whichever is at an address.
    pub fn addressee(&self) -> Option<(ClusterId, WorkerId)> {
        match &self.0 {
            MessageKind::Consensus(message) => message.addressee(),
            MessageKind::Session(envelope) => Some((envelope.cluster, envelope.to)),
            MessageKind::Elastic(_) => None,
        }
    }

    /// Returns the parts of one frame. Large parts are shared with the copies of this message for other
    /// peers.
    pub fn encode(&self, version: FormatVersion) -> Result<Vec<Bytes>, FormatError> {
        Ok(match &self.0 {
            MessageKind::Consensus(message) => {
                [CONSENSUS.into()].into_iter().chain(message.encode(version)?).collect()
            }
            MessageKind::Session(envelope) => vec![SESSION.into(), format::encode(version, envelope)?.into()],
            MessageKind::Elastic(message) => vec![ELASTIC.into(), format::encode(version, message)?.into()],
        })
    }

    pub fn decode(frame: Bytes) -> Result<Self, FormatError> {
        Ok(Self(match frame.get(..1) {
            Some(CONSENSUS) => {
                MessageKind::Consensus(tidewater_consensus::ConsensusMessage::decode(frame.slice(1..))?)
            }
            Some(SESSION) => MessageKind::Session(format::decode(&frame[1..])?),
            Some(ELASTIC) => MessageKind::Elastic(format::decode(&frame[1..])?),
            _ => return Err(FormatError::Malformed),
        }))
    }
}

/// What an elastic worker asks outside its session, because it has no log, and the answers. It repeats each question
/// until it is answered. Any worker may answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ElasticMessage {
    FindLeader {
        reply_to: String,
    },
    /// With no `leader`, it comes from the leader of this term, which has stepped down.
    Leader {
        cluster: ClusterId,
        term: u64,
        leader: Option<Member>,
    },
    /// The leader does not admit this incarnation.
    Refused {
        incarnation: u64,
        reason: String,
    },
    PlanRequest {
        part: PlanPart,
        reply_to: String,
    },
    PlanChunk {
        part: PlanPart,
        bytes: Bytes,
    },
}

/// A position in the encoded plan of an open job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlanPart {
    pub cluster: ClusterId,
    pub job: JobId,
    pub accepted: CatalogVersion,
    pub offset: usize,
}

/// What a worker is told of a job that is not in its catalog, before its first task of it in a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobBrief {
    pub id: JobId,
    pub accepted: CatalogVersion,
    pub age: Duration,
    pub plan_bytes: usize,
    /// The encoded plan if it is small, and otherwise empty.
    pub plan: Bytes,
    /// The address to ask first for a large plan. The members are asked after it.
    pub plan_source: Option<String>,
}

/// What has changed for a job since it was planned, or since the previous update.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobUpdate {
    pub id: JobId,
    /// Input files, with their new holders.
    pub moved_files: Vec<(FileId, Vec<WorkerId>)>,
    /// The tasks that were running when a worker crashed.
    pub crash_suspects: Vec<TaskKey>,
}

/// The receiver ignores an envelope unless it is the worker `to`, and has the same cluster and term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub cluster: ClusterId,
    pub from: WorkerId,
    pub to: WorkerId,
    pub term: u64,
    pub body: SessionMessage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SessionMessage {
    CommandBatch(CommandBatch),
    Heartbeat(Heartbeat),
    /// The leader has declared this incarnation of a stopping worker dead, so it may exit.
    ShutdownAck {
        incarnation: u64,
    },
}

/// Later sessions compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SessionId {
    pub term: u64,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommandBatch {
    pub session_id: SessionId,
    /// The incarnation of the worker that the commands are meant for.
    pub incarnation: u64,
    /// The number of elastic workers. Members keep it, so that the next leader knows how many to wait for.
    pub elastic_workers: u32,
    pub batch: Batch<WorkerCommand>,
}

/// A worker's heartbeat, which also carries its events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The latest session that the worker knows of.
    pub session_id: SessionId,
    /// A random number that the worker's process draws when it starts.
    pub incarnation: u64,
    pub build: Build,
    /// Tells builds of one release apart. Two such builds always have a format version that holds it.
    #[serde(with = "OptionalSince::<11>")]
    pub source_hash: u64,
    /// The next heartbeat follows within this time.
    pub interval: Duration,
    /// Whether the worker has recorded its own promotion on its disk, and so could vote if the leader died now.
    pub votes: bool,
    pub stopping: Option<ShutdownUrgency>,
    pub resources: WorkerResources,
    /// It is `None` if it would be empty, as in most heartbeats of a busy worker.
    pub health: Option<Box<HealthReport>>,
    /// An elastic worker's record. It asks the leader for an answer, and for a session if the worker has none.
    pub lease_request: Option<Box<Member>>,
    pub batch: Batch<WorkerEvent>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    pub load: Option<WorkerLoad>,
    pub probed_rate: Option<u64>,
    /// The latest [`WorkerCommand::Slow`] that the worker received from any leader.
    pub slowness: Option<Slowdown>,
}

/// When a stopping worker wants the leader to release it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ShutdownUrgency {
    WhenIdle,
    Now,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WorkerCommand {
    /// The first command of each session. It lists all the members that are declared dead.
    Open {
        down: Arc<[WorkerId]>,
    },
    Liveness {
        changes: Arc<[(WorkerId, bool)]>,
    },
    /// Runs a task. The worker's catalog may not have reached the version `accepted` yet.
    Run {
        task: Arc<TaskDescription>,
        /// See [`crate::repeated_sources`].
        repeats_sources: bool,
        accepted: CatalogVersion,
        /// Workers keep this for the next leader.
        counts: AttemptCounts,
        /// How often to send a heartbeat while the worker has a job.
        heartbeat_interval: Duration,
        /// Whether it runs in one of the worker's [`tidewater_scheduler::ExtraSlots`].
        #[serde(with = "Since::<14>")]
        is_extra: bool,
        /// Those of the task's stage, which workers also keep for the next leader.
        #[serde(with = "OptionalSince::<15>")]
        stage_counts: StageCounts,
    },
    Cancel(JobId, AttemptId),
    Redirect(JobId, AttemptId, Redirect),
    Drop(JobId, AttemptId),
    ReplicaCheck(u64),
    /// Answers [`WorkerEvent::VersionQuery`]. Nothing later than `version` was committed when the query was
    /// sent.
    CurrentVersion {
        query_id: u64,
        version: CatalogVersion,
    },
    /// The worker has been found slow. `None` means that it has recovered.
    Slow(Option<Slowdown>),
    Probe(ResourceProbe),
    /// Lists all the members that have fallen silent and are not declared dead yet. Members keep it for the next leader.
    #[serde(serialize_with = "Since::<11>::variant")]
    Silent(Arc<[WorkerId]>),
    /// Asks the worker to ping these peers, and to answer with [`WorkerEvent::SilentPeers`].
    #[serde(serialize_with = "Since::<11>::variant")]
    CheckLinks(Vec<WorkerId>),
    /// Read all the job's runs, and report those that are corrupt or gone.
    CheckRuns(JobId),
    /// Copy a run from its holder. The worker then reports it to later leaders as it does its own.
    CopyRun {
        job: JobId,
        accepted: CatalogVersion,
        run: AttemptId,
        holder: WorkerId,
    },
    /// Answers [`WorkerEvent::LookUpPeers`]. A peer that has no address is dead.
    PeersFound(Arc<[(WorkerId, Option<String>)]>),
    Elastic(ElasticCommand),
    /// This and the next two maintain the worker's [copies](crate::job_copies).
    Job(Arc<JobBrief>),
    JobUpdate(Arc<JobUpdate>),
    JobEnded(JobId),
    /// Lists all the endangered files that are being moved to the worker. It may come before the log has their moves.
    Hurry(Vec<FileId>),
    /// Fetch a replica of a file of this open job's result, or verify the one that is here.
    FetchFile(JobId, Box<StoredFile>),
    /// Asks the worker to report those of these files of which it has no intact replica.
    #[serde(serialize_with = "Since::<13>::variant")]
    CheckFiles(OwnedFiles),
    #[serde(serialize_with = "Since::<13>::variant")]
    Verification(Verification),
    /// Copy a run that is held here to the spill store. [`WorkerEvent::CopyEnded`] answers this and the next.
    #[serde(serialize_with = "Since::<14>::variant")]
    SaveRun(SavedRun),
    /// Serve a run from the spill store. The worker then reports it to later leaders as it does its own.
    #[serde(serialize_with = "Since::<14>::variant")]
    OpenRun(SavedRun),
    /// Sweep the spill store for a leader that cannot.
    #[serde(serialize_with = "Since::<15>::variant")]
    SweepStore(Box<StoreSweep>),
    /// Asks the worker which files of this open job it has. [`WorkerEvent::FilesHeld`] answers it.
    #[serde(serialize_with = "Since::<15>::variant")]
    ListFiles(JobId),
    /// Delete these files, which the worker has listed in this session, and which their job will not commit.
    #[serde(serialize_with = "Since::<15>::variant")]
    DiscardFiles(OwnedFiles),
}

/// The jobs that were accepted before `version` have ended, but for those that are `open`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreSweep {
    pub version: CatalogVersion,
    pub open: Vec<(JobId, CatalogVersion)>,
}

/// Names a run in the spill store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SavedRun {
    pub job: JobId,
    pub accepted: CatalogVersion,
    pub run: AttemptId,
}

/// A message about a replica from one member to another. The leader passes it on, so it needs no link between the two.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Verification {
    /// The recipient in an event, and the sender in a command.
    pub peer: WorkerId,
    /// The member that asks chooses this, and never uses it twice.
    pub ticket: u64,
    pub file: FileId,
    pub step: VerificationStep,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum VerificationStep {
    /// Read every page of the replica, which must have this size.
    Request(ByteCount),
    Intact,
    Failed,
}

/// Some of the files that an open job or upload has stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwnedFiles {
    pub owner: JobId,
    pub files: Vec<FileId>,
}

/// Tells an elastic worker what a member would read in its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ElasticCommand {
    Membership(Arc<Membership>),
    /// The crash of this incarnation need not be reported again.
    CrashLogged(u64),
    /// An operator has drained the worker.
    Drain,
}

impl WorkerCommand {
    /// Estimates the memory that the command's lists take, if they grow with the job.
    pub fn memory_size(&self) -> usize {
        const ENTRY_BYTES: usize = 64;
        /// A file with its list of holders, and its encoding in a message.
        const FILE_BYTES: usize = 160;
        match self {
            Self::Run { task, .. } => {
                let sources =
                    task.sources.iter().map(|source| size_of_val(source) + source.runs.heap_bytes());
                sources.sum::<usize>() + FILE_BYTES * task.materialized.file_count()
            }
            Self::CheckFiles(owned) | Self::DiscardFiles(owned) => size_of_val(&owned.files[..]),
            Self::PeersFound(peers) => ENTRY_BYTES * peers.len(),
            Self::JobUpdate(update) => ENTRY_BYTES * update.moved_files.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WorkerEvent {
    /// The output of an attempt that succeeded before this session.
    ExistingOutput {
        job: JobId,
        accepted: CatalogVersion,
        output: Arc<TaskOutput>,
    },
    /// It follows the job's [`WorkerEvent::ExistingOutput`]. `counts` is from the job's latest [`WorkerCommand::Run`].
    History {
        job: JobId,
        counts: AttemptCounts,
        timeline: Timeline,
        #[serde(with = "OptionalSince::<15>")]
        stage_counts: CountsByStage,
    },
    /// The sync is complete. The listed attempts are from earlier sessions, and still occupy slots.
    Ready {
        stopping: Vec<(JobId, AttemptId)>,
    },
    /// This is sent once for each [`WorkerCommand::Run`], and for each attempt that `Ready` listed.
    Ended {
        job: JobId,
        attempt: AttemptId,
        result: Result<Arc<TaskOutput>, TaskError>,
    },
    /// Answers [`WorkerCommand::ReplicaCheck`].
    ReplicaCheckAck(u64),
    VersionQuery {
        query_id: u64,
    },
    /// The worker has fsynced the replica for the move that was planned at this version.
    Received {
        file: FileId,
        planned: CatalogVersion,
    },
    /// The files that the worker has failed to fetch, and those that it lacks although it is listed as their holder.
    MissingReplicas(Vec<FileId>),
    /// An earlier process of this worker crashed while it ran tasks.
    Crashed(CrashReport),
    /// All the intact replicas that the worker holds without being listed for them, and keeps because their listed
    /// holders could not verify theirs. They are sorted.
    UnlistedReplicas(Vec<FileId>),
    /// The peers of a [`WorkerCommand::CheckLinks`] that did not answer.
    #[serde(serialize_with = "Since::<11>::variant")]
    SilentPeers(Vec<WorkerId>),
    /// Whether the worker is draining, and has no replica left. It is false until reported.
    Drained(bool),
    /// The dead members in whose place the worker holds a file that the other holders have not verified yet.
    UnverifiedFor(Vec<WorkerId>),
    /// Answers [`WorkerCommand::CheckRuns`].
    RunsChecked {
        job: JobId,
        lost: Vec<AttemptId>,
    },
    /// See [`crate::ControlEvent::InputLost`].
    InputLost {
        job: JobId,
        attempt: AttemptId,
        error: TaskError,
    },
    /// See [`crate::ControlEvent::LookUpPeers`].
    LookUpPeers(Vec<WorkerId>),
    /// Answers [`WorkerCommand::CopyRun`].
    CopyEnded {
        job: JobId,
        run: AttemptId,
        has_succeeded: bool,
    },
    /// See [`crate::ControlEvent::AttemptStalled`].
    Stalled(JobId, AttemptId),
    /// Answers [`WorkerCommand::FetchFile`].
    FetchEnded {
        job: JobId,
        file: FileId,
        has_succeeded: bool,
    },
    /// Answers [`WorkerCommand::CheckFiles`], unless the worker has all the files.
    #[serde(serialize_with = "Since::<13>::variant")]
    FilesAbsent(OwnedFiles),
    /// An attempt of an earlier leader is still running. It precedes `Ready`, and the leader either continues or cancels it.
    #[serde(serialize_with = "Since::<13>::variant")]
    Continues(Box<(JobId, CatalogVersion, OngoingAttempt)>),
    #[serde(serialize_with = "Since::<13>::variant")]
    Verification(Verification),
    /// The worker holds runs that this stage has written for this pass. It precedes their [`WorkerEvent::ExistingOutput`].
    #[serde(serialize_with = "Since::<14>::variant")]
    ExistingPass(Box<(JobId, CatalogVersion, StageId, Pass)>),
    #[serde(serialize_with = "Since::<15>::variant")]
    FilesHeld(OwnedFiles),
}

/// A worker's disk and memory, as last measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct WorkerResources {
    /// Identifies the file system, so that one that several workers share is counted once. It is a hash of the
    /// kernel's boot id and the device number, so it is the same in all the containers of one machine.
    pub device: u64,
    pub free_disk: ByteCount,
    pub disk_size: ByteCount,
    pub rss: ByteCount,
    pub peak_rss: ByteCount,
    pub io_limits: IoLimits,
    #[serde(with = "tidewater_types::format::OptionalSince::<14>")]
    pub store: tidewater_types::SpillStoreUse,
    /// The size of its replicas that it will delete as soon as their files' holders have verified theirs.
    #[serde(with = "tidewater_types::format::OptionalSince::<15>")]
    pub surplus_disk: ByteCount,
}
