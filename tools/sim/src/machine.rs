//! The machines, each with its disk and its worker's process.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Consensus, LogWrite, Membership, PersistentState, WriteId};
use tidewater_control::protocol::CatalogVersion;
use tidewater_control::{CallId, ControlPlane, CrashCause};
use tidewater_types::{
    AttemptId, Coverage, FileId, HashRanges, JobId, Member, Redirect, Resource, RunTag, TaskOutput, WorkerId,
};

use crate::elastic::ElasticPeers;
use crate::event::{Call, Pid, SimEvent};
use crate::marker::Marker;
use crate::workload::Content;

/// A slow resource is this many times slower than a healthy one.
pub const SLOWDOWN: u64 = 10;
const BASE_RATE: u64 = 1 << 20;

/// Every machine that the cluster has had. A machine's address is its index.
#[derive(Default)]
pub struct Machines(Vec<Machine>);

impl Deref for Machines {
    type Target = [Machine];

    fn deref(&self) -> &[Machine] {
        &self.0
    }
}

impl DerefMut for Machines {
    fn deref_mut(&mut self) -> &mut [Machine] {
        &mut self.0
    }
}

impl Machines {
    pub fn add(&mut self, member: Member) {
        self.0.push(Machine {
            member,
            process: None,
            disk: Disk::default(),
            marker: Marker::default(),
            reported_write: None,
            may_have_voted: false,
            is_disk_old: false,
            is_disk_declared_lost: false,
            is_off: true,
            is_gone: false,
            hung: 0,
            full: 0,
            slow: 0,
            slow_resource: None,
            crash: None,
            unsynced: Vec::new(),
            left_runs: BTreeMap::new(),
            transfer_time: Duration::ZERO,
            accepted: BTreeMap::new(),
        });
    }

    /// Returns the machines of the members.
    pub fn present(&self) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(|&at| !self[at].is_gone && !self[at].member.id.is_elastic())
    }

    pub fn elastic(&self) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(|&at| !self[at].is_gone && self[at].member.id.is_elastic())
    }

    pub fn pid(&self, at: usize) -> Option<Pid> {
        self[at].process.as_ref().map(|process| process.pid)
    }

    pub fn process(&mut self, pid: Pid) -> &mut Process {
        self[pid.at].process.as_mut().expect("the tasks of a process end with it")
    }

    pub fn consensus(&self, at: usize) -> Option<&Consensus> {
        Some(self[at].process.as_ref()?.control.consensus())
    }

    /// Returns the leader with the latest term, if several believe that they lead.
    pub fn leader(&self) -> Option<(usize, &Consensus)> {
        let all = (0..self.len()).filter_map(|at| Some((at, self.consensus(at)?)));
        all.filter(|(_, it)| it.leader().is_some() && it.leader() == it.id()).max_by_key(|(_, it)| it.term())
    }

    /// Whether a machine is a voter that has caught up, both in its own view and on its own disk.
    pub fn is_full_member(&self, at: usize) -> bool {
        self[at].process.as_ref().is_some_and(|process| {
            let consensus = process.control.consensus();
            let membership = process.control.consensus().membership();
            let votes = membership.is_stable() && consensus.id().is_some_and(|id| membership.is_voter(id));
            votes && consensus.is_caught_up() && process.writing.is_none()
        })
    }

    pub fn has_intact_replica(&self, at: usize, file: FileId) -> bool {
        self[at].disk.files.get(&file).is_some_and(|replica| replica.is_intact)
    }

    /// Counts the failure domains in which a file has an intact replica.
    pub fn domains_of(&self, file: FileId) -> usize {
        let holders = (0..self.len()).filter(|&at| self.has_intact_replica(at, file));
        holders.map(|at| &self[at].member.failure_domain).collect::<BTreeSet<_>>().len()
    }

    /// Returns the rate at which a resource can work now. Healthy machines differ twofold.
    pub fn capacity_of(&self, at: usize, resource: Resource) -> u64 {
        let healthy = BASE_RATE * (1 + at as u64 % 2);
        if self[at].slow_resource == Some(resource) { healthy / SLOWDOWN } else { healthy }
    }
}

pub struct Machine {
    pub member: Member,
    pub process: Option<Process>,
    pub disk: Disk,
    pub marker: Marker,
    /// The runs that the last process has left.
    pub left_runs: BTreeMap<(JobId, AttemptId), Run>,
    pub transfer_time: Duration,
    /// The version at which the job of each attempt or copy was accepted.
    pub accepted: BTreeMap<(JobId, AttemptId), CatalogVersion>,
    /// The last write that a process was told is durable.
    pub reported_write: Option<WriteId>,
    /// Whether any process has been allowed to vote since this was last cleared.
    pub may_have_voted: bool,
    /// Whether the disk lacks something that its worker has acted on, and no recovery query has made up for
    /// that yet.
    pub is_disk_old: bool,
    /// Whether the operator starts its worker with `--replace-lost-disk`.
    pub is_disk_declared_lost: bool,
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
    /// Those of them that are in extra slots.
    pub extras: BTreeSet<(JobId, AttemptId)>,
    pub activities: BTreeMap<(JobId, AttemptId), Activity>,
    pub runs: BTreeMap<(JobId, AttemptId), Run>,
    /// The files of unlogged jobs.
    pub transient_files: BTreeMap<FileId, JobId>,
    pub dead: BTreeSet<WorkerId>,
    pub membership: Option<Arc<Membership>>,
    pub elastic_peers: ElasticPeers,
    pub relocated: BTreeMap<FileId, Vec<WorkerId>>,
    /// The moves that each attempt has been told of and has not yet applied.
    pub redirects: BTreeMap<(JobId, AttemptId), Vec<Redirect>>,
}

/// What a running attempt uses, apart from its own machine.
pub struct Activity {
    /// The other machines that it reads from or sends replicas to.
    pub peers: Vec<usize>,
}

#[derive(Clone)]
pub struct Run {
    pub output: TaskOutput,
    pub tag: RunTag,
    pub ranges: HashRanges,
    pub coverage: Coverage,
    pub content: Content,
}
