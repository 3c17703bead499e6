//! What a worker's surroundings tell it, and what it asks of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Membership, LogWrite};
use tidewater_types::{
    AttemptId, ByteCount, FileId, JobId, JobPlan, WorkerLoad, ResourceProbe, RunRedirect, TaskOutput, StoredFile, TaskDescription, TaskError,
    WorkerId,
};

use crate::crash::CrashCause;
use crate::message::{ControlMessage, WorkerResources};
use crate::protocol::{ClientReply, ClientRequest};

/// Pairs a request with its reply. The driver numbers them as it likes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

#[derive(Debug)]
pub enum ControlEvent {
    /// The time that [`crate::ControlPlane::poll_timeout`] gave has come.
    Timeout,
    /// More messages have arrived than the caller has yet been able to hand over.
    Backlog,
    Message(ControlMessage),
    /// The last [`ControlAction::WriteLog`] is fsynced.
    LogWritten,
    Request {
        call_id: CallId,
        request: ClientRequest,
    },
    /// Owed once for each [`ControlAction::StartAttempt`], even if the attempt was cancelled.
    AttemptEnded {
        job: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    },
    /// A file is fsynced on this disk: found at the start, written, sent or fetched. `owner` is the job
    /// or upload that made it.
    FileStored {
        file: FileId,
        owner: JobId,
    },
    /// A stored file has failed its checksums. It stays until it is fetched again or deleted.
    FileCorrupted(FileId),
    /// A file has been deleted, or has vanished.
    FileDeleted(FileId),
    /// Owed once for each [`ControlAction::FetchReplica`], after [`ControlEvent::FileStored`] if it worked.
    FetchEnded(FileId),
    Resources(WorkerResources),
    /// The measurements of the window that has just ended.
    Load(WorkerLoad),
    /// Owed once for each [`ControlAction::Probe`], in the unit of its measure's throughput.
    ProbeEnded {
        rate: u64,
    },
    /// The previous process left this as its latest [`ControlAction::SaveCrashNote`]. Give it before any message.
    CrashNoteFound {
        note: Bytes,
        /// None unless the process is known to have crashed.
        cause: Option<CrashCause>,
        /// The thread that crashed serves other workers, so a task elsewhere may have been the cause.
        in_data_thread: bool,
    },
    /// The process is to end, and to be started again. [`ControlAction::Stop`] comes within a second of `grace`.
    Stop {
        grace: Duration,
    },
}

#[derive(Debug)]
pub enum ControlAction {
    /// To an address. Best effort: it may be lost, late or repeated.
    Send {
        to: String,
        message: ControlMessage,
    },
    /// Make this durable in the log, and then give [`ControlEvent::LogWritten`].
    WriteLog(LogWrite),
    /// Comes once for each [`ControlEvent::Request`], in bounded time.
    Reply {
        call_id: CallId,
        reply: ClientReply,
    },
    /// Run an attempt now. No more are under way at once than the worker has slots.
    StartAttempt {
        plan: Arc<JobPlan>,
        /// The size of all the plans that this worker holds, for which the attempt must leave room.
        plans: ByteCount,
        task: TaskDescription,
    },
    /// Keep this for the next process in place of the last note, without fsync. It comes before the
    /// [`ControlAction::StartAttempt`] of what it lists.
    SaveCrashNote(Option<Bytes>),
    CancelAttempt {
        job: JobId,
        attempt: AttemptId,
    },
    /// Some runs that a running attempt reads were lost, and have been recomputed.
    Redirect {
        job: JobId,
        attempt: AttemptId,
        moves: Arc<[RunRedirect]>,
    },
    DropRun {
        job: JobId,
        attempt: AttemptId,
    },
    /// Delete all of a job's runs. It comes again if an attempt of the job ends afterwards.
    DropJob(JobId),
    /// Copy a file to this disk from its `holders`, in place of any corrupt copy. One at a time.
    FetchReplica(StoredFile),
    /// Saturate a resource for a moment, and give [`ControlEvent::ProbeEnded`].
    Probe(ResourceProbe),
    /// Delete these stored files, and give [`ControlEvent::FileDeleted`] for each.
    DeleteFiles(Vec<FileId>),
    /// Where the input files of this worker's jobs now are, for all that have moved since their job was
    /// planned. The plan cannot be corrected instead, because its splits depend on its holders.
    UpdateFileLocations(BTreeMap<FileId, Vec<WorkerId>>),
    /// This worker's id, and its cluster's. It comes once, before any task or fetch.
    Joined {
        id: WorkerId,
        cluster: u64,
    },
    /// The members have changed. A worker that has left is dead for good.
    Membership(Arc<Membership>),
    /// The leader has declared a worker dead, or has heard from it again. Data transfers with a dead
    /// worker should end at once, but [`ControlAction::Send`] must still try to reach it.
    Liveness {
        worker: WorkerId,
        alive: bool,
    },
    /// After [`ControlEvent::Stop`], there is nothing more to wait for.
    Stop,
    /// This worker is no longer a member. Unless it has drained, it was removed or replaced in its
    /// absence, and may join again under a fresh id.
    Removed {
        drained: bool,
    },
}
