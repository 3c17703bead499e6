//! What a worker's surroundings tell it, and what it asks of them.

use std::sync::Arc;

use tidewater_model::{
    AttemptId, ByteCount, FileId, JobId, JobPlan, Member, Sealed, StoredFile, Task, TaskError, WorkerId,
};

use crate::message::Message;
use crate::protocol::{Reply, Request};

/// Pairs a request with its reply. The driver numbers them as it likes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A worker's room, as last measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Vitals {
    pub free_disk: ByteCount,
    pub peak_rss: ByteCount,
}

#[derive(Debug)]
pub enum Event {
    /// Due every [`crate::TICK`]. Ticks that were missed must not be made up.
    Tick,
    Message {
        from: WorkerId,
        message: Message,
    },
    Request {
        ticket: Ticket,
        request: Request,
    },
    /// Owed once for each [`Action::Start`], even if the attempt was called off.
    AttemptEnded {
        job: JobId,
        attempt: AttemptId,
        result: Result<Sealed, TaskError>,
    },
    /// A file is whole and fsynced on this disk. `owner` is the job or upload that made it, and is not
    /// known for a file that was fetched, or found at the start.
    FileStored {
        file: FileId,
        owner: Option<JobId>,
    },
    /// A file has been deleted, or was found to be missing or corrupt.
    FileGone(FileId),
    /// Owed once for each [`Action::Fetch`], after [`Event::FileStored`] if it worked.
    FetchEnded(FileId),
    Vitals(Vitals),
}

#[derive(Debug)]
pub enum Action {
    /// Best effort: it may be lost, late or repeated.
    Send {
        to: WorkerId,
        message: Message,
    },
    /// Comes once for each [`Event::Request`], in bounded time.
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// Run an attempt now. No more are under way at once than the worker has slots.
    Start {
        plan: Arc<JobPlan>,
        task: Task,
    },
    Cancel {
        job: JobId,
        attempt: AttemptId,
    },
    DropRun {
        job: JobId,
        attempt: AttemptId,
    },
    /// Delete all of a job's runs. It comes again if an attempt of the job ends afterwards.
    DropJob(JobId),
    /// Copy a file to this disk from its `holders`, in place of any corrupt copy. One at a time.
    Fetch(StoredFile),
    /// Delete these stored files, and give [`Event::FileGone`] for each.
    DeleteFiles(Vec<FileId>),
    /// A member to know the address of. It counts as alive.
    MemberAdded(Member),
    /// It is dead for good.
    MemberRemoved(WorkerId),
    /// The leader has declared a worker dead, or has heard from it again. Data transfers with a dead
    /// worker should end at once, but [`Action::Send`] must still try to reach it.
    Liveness {
        worker: WorkerId,
        alive: bool,
    },
    /// This worker is no longer a member. Unless it has drained, it was removed or replaced in its
    /// absence, and may join again under a fresh id.
    Retired { drained: bool },
}
