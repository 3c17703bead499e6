//! What workers say to each other.
//!
//! Besides consensus, the only conversation is between the leader and each worker, within a
//! *session*. The leader opens one when it first hears from a worker in its term, when the worker has
//! restarted, and when it returns from the dead. Opening voids all that was under way: the worker
//! calls off its attempts and tells what it has sealed. Within a session, orders and news arrive once
//! and in order, so nothing above this layer thinks about lost or repeated messages.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::{
    AttemptId, ByteCount, FileId, JobId, WorkerLoad, ResourceProbe, RunRedirect, TaskOutput, Slowdown, IoLimits, TaskDescription, TaskError,
    WorkerId,
};

use crate::channel::Batch;
use crate::crash::CrashReport;
use crate::history::{AttemptCounts, Timeline};
use crate::protocol::CatalogVersion;

#[derive(Clone, Debug)]
pub struct ControlMessage(pub(crate) MessageKind);

#[derive(Clone, Debug)]
pub(crate) enum MessageKind {
    Consensus(tidewater_consensus::ConsensusMessage),
    Session(Envelope),
}

const CONSENSUS: &[u8] = b"c";
const SESSION: &[u8] = b"s";

impl ControlMessage {
    /// The parts of one frame. Large ones are shared with the same message to other peers.
    pub fn encode(&self) -> Vec<Bytes> {
        match &self.0 {
            MessageKind::Consensus(message) => [CONSENSUS.into()].into_iter().chain(message.encode()).collect(),
            MessageKind::Session(envelope) => vec![SESSION.into(), crate::encode(envelope)],
        }
    }

    pub fn decode(frame: Bytes) -> Option<Self> {
        let kind = match frame.get(..1)? {
            CONSENSUS => MessageKind::Consensus(tidewater_consensus::ConsensusMessage::decode(frame.slice(1..)).ok()?),
            SESSION => MessageKind::Session(postcard::from_bytes(&frame[1..]).ok()?),
            _ => return None,
        };
        Some(Self(kind))
    }
}

/// It is ignored unless the receiver is `to`, and agrees on the cluster and the term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub cluster: u64,
    pub from: WorkerId,
    pub to: WorkerId,
    pub term: u64,
    pub body: SessionMessage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SessionMessage {
    CommandBatch(CommandBatch),
    Heartbeat(Heartbeat),
    /// The worker whose process drew `incarnation` has been declared dead, as it wished.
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
    /// The life of the worker's process that they are meant for.
    pub incarnation: u64,
    pub batch: Batch<WorkerCommand>,
}

/// A worker's news, and its heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The latest that the worker knows of.
    pub session_id: SessionId,
    /// Drawn when the worker's process starts.
    pub incarnation: u64,
    /// It has seen its own promotion through, and so could vote if the leader died now.
    pub votes: bool,
    pub stopping: Option<ShutdownUrgency>,
    pub resources: WorkerResources,
    /// None if it would be empty, as it is in most reports of a busy worker.
    pub health: Option<Box<HealthReport>>,
    pub batch: Batch<WorkerEvent>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    pub load: Option<WorkerLoad>,
    pub probed_rate: Option<u64>,
    /// The latest [`WorkerCommand::Slow`], from whichever leader.
    pub slowness: Option<Slowdown>,
}

/// When a worker that has been asked to stop wants to be let go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ShutdownUrgency {
    WhenIdle,
    Now,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WorkerCommand {
    /// First in each session: all the workers that are declared dead.
    Open {
        down: Arc<[WorkerId]>,
    },
    Liveness {
        changes: Arc<[(WorkerId, bool)]>,
    },
    /// The worker's catalog may not have reached `accepted` yet.
    Run {
        task: Arc<TaskDescription>,
        accepted: CatalogVersion,
        /// Workers keep this for the next leader.
        counts: AttemptCounts,
    },
    Cancel(JobId, AttemptId),
    Redirect(JobId, AttemptId, Arc<[RunRedirect]>),
    Drop(JobId, AttemptId),
    ReplicaCheck(u64),
    /// Answers [`WorkerEvent::VersionQuery`]: nothing later than `version` was committed when it was asked.
    CurrentVersion {
        query_id: u64,
        version: CatalogVersion,
    },
    /// The worker has been found slow, or with None, is no longer so.
    Slow(Option<Slowdown>),
    Probe(ResourceProbe),
}

impl WorkerCommand {
    /// About how much memory its list of runs takes. Nothing else in an order grows with the job.
    pub fn memory_size(&self) -> usize {
        let Self::Run { task, .. } = self else { return 0 };
        task.sources.iter().map(|source| size_of_val(source) + source.runs.heap_bytes()).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WorkerEvent {
    /// Work from before this session.
    ExistingOutput {
        job: JobId,
        accepted: CatalogVersion,
        sealed: Arc<TaskOutput>,
    },
    /// It follows the job's [`WorkerEvent::ExistingOutput`]. `counts` is from the job's latest [`WorkerCommand::Run`].
    History {
        job: JobId,
        counts: AttemptCounts,
        timeline: Timeline,
    },
    /// Everything has been told. The attempts listed were called off but still fill slots.
    Ready {
        stopping: Vec<(JobId, AttemptId)>,
    },
    /// Comes once for each [`WorkerCommand::Run`], and for each attempt that was stopping.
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
    /// It has fsynced the copy that the move planned at this version asked of it.
    Received {
        file: FileId,
        planned: CatalogVersion,
    },
    /// All the files that it should hold, does not, and has failed to fetch.
    MissingReplicas(Vec<FileId>),
    /// An earlier process of this worker crashed while it ran tasks.
    Crashed(CrashReport),
}

/// A worker's room, as last measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct WorkerResources {
    /// Tells the file systems of one host apart, so that workers which share one do not each count it.
    pub device: u64,
    pub free_disk: ByteCount,
    pub disk_size: ByteCount,
    pub rss: ByteCount,
    pub peak_rss: ByteCount,
    pub speeds: IoLimits,
}
