//! The events in the simulator's queue, and the operations that a process can request.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_types::{
    AttemptId, FileId, JobId, JobPlan, ResourceProbe, StoredFile, TaskDescription, WorkerId,
};

/// Identifies one incarnation of one machine's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pid {
    pub at: usize,
    pub incarnation: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SimTaskId(pub u64);

/// One try of one request, with the task that waits for its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call(pub SimTaskId, pub u64);

pub enum SimEvent {
    Wake(SimTaskId, Option<Pid>),
    Timeout(Pid),
    Frame { to: usize, frame: Bytes },
    Request { to: usize, call: Call, request: Box<ClientRequest> },
    Reply { call: Call, reply: Box<ClientReply> },
}

pub enum Operation {
    WriteLog,
    Attempt {
        plan: Arc<JobPlan>,
        task: Box<TaskDescription>,
        cancel: Rc<Cell<bool>>,
    },
    Fetch(StoredFile),
    CheckRuns(JobId, Vec<AttemptId>),
    CopyRun(JobId, AttemptId, WorkerId),
    SaveRun(tidewater_control::SavedRun),
    OpenRun(tidewater_control::SavedRun),
    VerifyReplica(FileId),
    Rebuild(StoredFile),
    Delete(Vec<FileId>),
    /// Verifies the replicas periodically, for as long as the process lives.
    Scrub,
    /// Measures the load, for as long as the process lives.
    MeasureLoad,
    Probe(ResourceProbe),
    CheckLinks(Vec<WorkerId>),
}
