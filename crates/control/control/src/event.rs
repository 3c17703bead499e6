//! The inputs and the outputs of the control plane. The *driver* is the code that exchanges them with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{LogWrite, Membership};
use tidewater_types::format::FormatVersion;
use tidewater_types::{
    AttemptId, ByteCount, ClusterId, FileId, JobId, JobPlan, Redirect, ResourceProbe, StoredFile,
    TaskDescription, TaskError, TaskOutput, WorkerId, WorkerLoad,
};

use crate::crash::CrashCause;
use crate::message::SavedRun;
use crate::message::{ControlMessage, WorkerResources};
use crate::protocol::{CatalogVersion, ClientReply, ClientRequest};

/// How long a peer has to answer in a [`ControlAction::CheckLinks`]. A reader waits as long for its ping.
pub const LINK_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Pairs a client's request with its reply. The driver chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "an event is handled at once, and never stored")]
pub enum ControlEvent {
    /// The time that [`crate::ControlPlane::poll_timeout`] returned has come.
    Timeout,
    /// The driver has received more messages than it has been able to deliver.
    Backlog,
    /// This worker of this cluster has answered the hello of a new control connection.
    PeerAnswered(ClusterId, WorkerId),
    Message(ControlMessage),
    /// The last [`ControlAction::WriteLog`] is fsynced.
    LogWritten,
    Request {
        call_id: CallId,
        request: ClientRequest,
    },
    /// The driver must send this once for each [`ControlAction::StartAttempt`], even after a cancellation.
    AttemptEnded {
        job: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    },
    /// A running attempt has met a [`TaskError::RunLost`] or a [`TaskError::Peer`], and
    /// waits a few seconds for [`ControlAction::Redirect`].
    InputLost {
        job: JobId,
        attempt: AttemptId,
        error: TaskError,
    },
    /// The driver serves a run that an earlier process made or copied, for the job that was `accepted` at this version.
    /// Deliver this before the first poll.
    RunFound {
        job: JobId,
        accepted: CatalogVersion,
        output: TaskOutput,
    },
    /// An attempt that has been told to wait for lost runs has done all that it can without them.
    AttemptStalled {
        job: JobId,
        attempt: AttemptId,
    },
    /// The driver must send this once for each [`ControlAction::CheckRuns`], with the runs that are corrupt or gone.
    RunsChecked {
        job: JobId,
        lost: Vec<AttemptId>,
    },
    /// The driver must send this once for each [`ControlAction::CopyRun`] and [`ControlAction::OpenRun`]. On success it has
    /// the output of the run's attempt.
    CopyEnded {
        job: JobId,
        run: AttemptId,
        output: Option<TaskOutput>,
    },
    /// The driver must send this once for each [`ControlAction::SaveRun`].
    SaveEnded {
        job: JobId,
        run: AttemptId,
        has_succeeded: bool,
    },
    /// A file is fsynced on this disk. It was found at startup, written, received or fetched. `owner` is the
    /// job or upload that created it.
    FileStored {
        file: FileId,
        owner: JobId,
    },
    /// A stored file has failed its checksums, or could not be read. It stays until it is fetched again or deleted.
    FileDamaged(FileId),
    /// A file has been deleted, or has been found missing.
    FileDeleted(FileId),
    /// The driver must send this once for each [`ControlAction::FetchReplica`] and [`ControlAction::RebuildReplica`]. If
    /// the file was copied, it follows [`ControlEvent::FileStored`].
    FetchEnded {
        file: FileId,
        /// Whether every page of the replica has just been read or copied. A failure need not mark it as damaged.
        has_succeeded: bool,
    },
    /// The driver must send this once for each [`ControlAction::VerifyReplica`].
    VerificationEnded {
        file: FileId,
        are_intact: bool,
    },
    Resources(WorkerResources),
    /// The measurements of the window that has just ended.
    Load(WorkerLoad),
    /// The driver must send this once for each [`ControlAction::Probe`]. `rate` has the unit of the measure's
    /// throughput.
    ProbeEnded {
        rate: u64,
    },
    /// The peers of a [`ControlAction::CheckLinks`] that did not answer. The driver need not send an empty list.
    SilentPeers(Vec<WorkerId>),
    /// Asks the leader where these elastic workers are. [`ControlAction::PeersFound`] follows, unless the session ends
    /// first. A question that is not urgent waits for the next heartbeat.
    LookUpPeers {
        peers: Vec<WorkerId>,
        is_urgent: bool,
    },
    /// The last note that the previous process saved with [`ControlAction::SaveCrashNote`]. Deliver it before
    /// any message.
    CrashNoteFound {
        note: Bytes,
        /// It is `None` unless the process is known to have crashed.
        cause: Option<CrashCause>,
        /// Whether the thread that crashed serves other workers, so that a remote task may have been the
        /// cause.
        in_data_thread: bool,
    },
    /// Begins a graceful shutdown. [`ControlAction::Stop`] follows at most about a second after `grace` has
    /// passed.
    Stop {
        grace: Duration,
    },
}

#[derive(Debug)]
pub enum ControlAction {
    /// Send a message to an address. Delivery is best effort, so it may be lost, delayed or duplicated.
    Send {
        to: String,
        message: ControlMessage,
    },
    /// Make this write durable, and then deliver [`ControlEvent::LogWritten`].
    WriteLog(LogWrite),
    /// Each [`ControlEvent::Request`] gets exactly one reply, in bounded time.
    Reply {
        call_id: CallId,
        reply: ClientReply,
    },
    /// Run an attempt now. The number of running attempts never exceeds the worker's slots, nor that of the extra ones its
    /// [`crate::ExtraSlots`].
    StartAttempt {
        plan: Arc<JobPlan>,
        /// The total size of the plans that this worker holds, and of those that would take as much memory as its
        /// replicas and its finished tasks do. The attempt must leave that much memory free.
        plans: ByteCount,
        /// The size of the catalog's tables. The attempt should leave room for them if it can.
        tables: ByteCount,
        /// See [`ControlEvent::RunFound`].
        accepted: CatalogVersion,
        task: TaskDescription,
        is_extra: bool,
    },
    /// Tell a running attempt which task is likely to get its slot next, so that it can read ahead.
    AnnounceSuccessor {
        job: JobId,
        attempt: AttemptId,
        next: Arc<TaskDescription>,
    },
    /// Replace the crash note, without fsync. This precedes the [`ControlAction::StartAttempt`] of the tasks
    /// that it lists.
    SaveCrashNote(Option<Bytes>),
    CancelAttempt {
        job: JobId,
        attempt: AttemptId,
    },
    /// Pass the leader's notice of a loss to a running attempt.
    Redirect {
        job: JobId,
        attempt: AttemptId,
        redirect: Redirect,
    },
    /// Copy a run from its holder, serve it from then on, and deliver [`ControlEvent::CopyEnded`].
    CopyRun {
        job: JobId,
        accepted: CatalogVersion,
        run: AttemptId,
        holder: WorkerId,
    },
    /// Copy a run to the spill store, and deliver [`ControlEvent::SaveEnded`].
    SaveRun(SavedRun),
    /// Serve a run from the spill store, and deliver [`ControlEvent::CopyEnded`].
    OpenRun(SavedRun),
    /// Delete from the spill store the jobs that were accepted before `version`, but for those that are `open`.
    SweepStore {
        version: CatalogVersion,
        open: Vec<(JobId, CatalogVersion)>,
    },
    DropRun {
        job: JobId,
        attempt: AttemptId,
    },
    /// Delete all of a job's runs. This is repeated if an attempt of the job ends later.
    DropJob(JobId),
    /// Read every block of these runs, and deliver [`ControlEvent::RunsChecked`].
    CheckRuns {
        job: JobId,
        runs: Vec<AttemptId>,
    },
    /// Copy a file to this disk from its `holders`, replacing any corrupt replica. A replica that seems intact is read
    /// first, and kept if it is. Only one fetch runs at a time.
    FetchReplica(StoredFile),
    /// Read every page of this disk's replica, which must have this size, and deliver
    /// [`ControlEvent::VerificationEnded`]. Only one verification runs at a time.
    VerifyReplica {
        file: FileId,
        size: ByteCount,
    },
    /// Replace this disk's corrupt replica if each page is intact on some worker, listed or not. It counts as a fetch.
    RebuildReplica(StoredFile),
    /// Saturate a resource briefly, and then deliver [`ControlEvent::ProbeEnded`].
    Probe(ResourceProbe),
    /// Ping these peers for [`LINK_CHECK_TIMEOUT`], and then deliver [`ControlEvent::SilentPeers`].
    CheckLinks(Vec<WorkerId>),
    /// Delete these stored files, and deliver [`ControlEvent::FileDeleted`] for each.
    DeleteFiles(Vec<FileId>),
    /// The current holders of each input file of this worker's jobs that has moved since its job was planned.
    /// The plan itself cannot be updated, because its splits depend on the holders that it lists.
    UpdateFileLocations(BTreeMap<FileId, Vec<WorkerId>>),
    /// The open jobs that save no table. Their results may be stored on a disk that is too full for tables.
    UpdateQueries(BTreeSet<JobId>),
    /// The ids of this worker and of its cluster. This comes once, before any task or fetch.
    Joined {
        id: WorkerId,
        cluster: ClusterId,
    },
    /// The membership has changed. A worker that has left never returns under the same id.
    Membership(Arc<Membership>),
    /// The leader has declared a member dead, or has heard from it again. Data transfers with a dead
    /// worker should end at once, but [`ControlAction::Send`] must still try to reach it.
    Liveness {
        worker: WorkerId,
        alive: bool,
    },
    /// Answers [`ControlEvent::LookUpPeers`]. A peer that has no address is dead at present.
    PeersFound(Arc<[(WorkerId, Option<String>)]>),
    /// The graceful shutdown that [`ControlEvent::Stop`] began is complete, and the process may exit.
    Stop,
    /// This worker is no longer a member. Unless it has drained, it was removed or replaced in its
    /// absence, and may join again under a fresh id.
    Removed {
        drained: bool,
        /// The address of the member that said so. An elastic worker needs none.
        informant: Option<String>,
    },
    /// The cluster has this format version, which this build does not support. The process must exit.
    Unsupported(FormatVersion),
    /// This worker has led alone from an old copy of its data folder. Its process must quarantine the log and exit.
    Diverged,
    /// The leader does not admit this worker, for this reason. The process must exit.
    JoinRefused(String),
}
