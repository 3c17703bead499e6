//! A machine, its disk, and the worker's process on it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{LogWrite, PersistentState, WriteId};
use tidewater_control::{CallId, ControlPlane, CrashCause};
use tidewater_types::{
    AttemptId, Coverage, FileId, HashRanges, JobId, Member, Resource, RunRedirect, WorkerId,
};

use crate::event::{Call, Pid, SimEvent};
use crate::marker::Marker;
use crate::workload::Content;

pub struct Machine {
    pub member: Member,
    pub process: Option<Process>,
    pub disk: Disk,
    pub marker: Marker,
    /// The last write that a process was told is durable.
    pub reported_write: Option<WriteId>,
    /// Whether any process has been allowed to vote since this was last cleared.
    pub may_have_voted: bool,
    /// Whether the disk lacks something that its worker has acted on, and no recovery query has made up for
    /// that yet.
    pub is_disk_old: bool,
    /// A machine without a process refuses connections. One that is off does not answer at all.
    pub is_off: bool,
    /// Whether the machine was drained or destroyed, so that nothing starts it again.
    pub is_gone: bool,
    /// This field and the next two count the faults of each kind that the machine has now.
    pub hung: u32,
    pub full: u32,
    pub slow: u32,
    /// The resource that works at a tenth of its rate at present.
    pub slow_resource: Option<Resource>,
    /// The cause of the last process's crash, if the next process can see it, and whether it was in a data
    /// thread.
    pub crash: Option<(CrashCause, bool)>,
    /// The changes that a power cut would undo, each until the given time.
    pub unsynced: Vec<(Duration, Undo)>,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<PersistentState>,
    pub files: BTreeMap<FileId, StoredReplica>,
    pub crash_note: Option<Bytes>,
}

#[derive(Clone, Copy)]
pub struct StoredReplica {
    pub owner: JobId,
    pub is_intact: bool,
}

pub enum Undo {
    Log(Option<PersistentState>),
    File(FileId, Option<StoredReplica>),
}

pub struct Process {
    pub control: ControlPlane,
    pub pid: Pid,
    pub started: Duration,
    pub timer: Duration,
    /// While the process is paused, the events that are waiting for it.
    pub paused: Option<Vec<SimEvent>>,
    /// The requests that the process has not answered, each with its arrival time.
    pub call_ids: BTreeMap<CallId, (Call, Duration)>,
    pub writing: Option<LogWrite>,
    /// The running attempts, each with its cancellation flag.
    pub attempts: BTreeMap<(JobId, AttemptId), Rc<Cell<bool>>>,
    pub activities: BTreeMap<(JobId, AttemptId), Activity>,
    pub runs: BTreeMap<(JobId, AttemptId), Run>,
    pub dead: BTreeSet<WorkerId>,
    pub relocated: BTreeMap<FileId, Vec<WorkerId>>,
    /// The moves that each attempt has been told of and has not yet applied.
    pub redirects: BTreeMap<(JobId, AttemptId), Vec<Arc<[RunRedirect]>>>,
}

/// What a running attempt uses, apart from its own machine.
pub struct Activity {
    /// The other machines that it reads from or sends replicas to.
    pub peers: Vec<usize>,
}

pub struct Run {
    pub ranges: HashRanges,
    pub covers: Coverage,
    pub content: Content,
}
