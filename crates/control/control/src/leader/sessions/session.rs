//! What the leader knows about one process of one worker.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_memory::DiskReserve;
use tidewater_types::format::Build;
use tidewater_types::{AttemptId, ByteCount, FileId, JobId, WorkerId};

use super::congestion::Lateness;
use crate::channel::Channel;
use crate::message::{SessionId, ShutdownUrgency, WorkerCommand, WorkerResources};
use crate::repeated_sources::RepeatedSources;

/// Replicas leave at least this much of a disk free for the log and for runs.
const DISK_RESERVE: ByteCount = ByteCount::mib(16);

pub(in crate::leader) struct Session {
    pub session_id: SessionId,
    pub(super) incarnation: u64,
    /// The worker's previous incarnation, whose heartbeats may still arrive.
    pub(super) previous_incarnation: Option<u64>,
    pub(super) channel: Channel<WorkerCommand>,
    pub sources: RepeatedSources,
    /// The memory that the unacknowledged commands take.
    pub(super) memory_size: usize,
    pub(super) last_heartbeat_at: Duration,
    pub(super) heartbeat_interval: Duration,
    /// Whether a peer has failed to connect to the worker since its last heartbeat.
    pub(super) has_refused: bool,
    pub(super) lateness: Lateness,
    pub(super) phase: SessionPhase,
    /// The latest replica check that the worker has answered, or that began before this session.
    pub last_replica_check: u64,
    /// See [`crate::message::WorkerEvent::UnverifiedFor`].
    pub unverified_for: Vec<WorkerId>,
    pub votes: bool,
    /// Whether the worker runs another build than the leader, and so takes no part in computing its jobs.
    pub(super) has_other_build: bool,
    pub build: Build,
    /// It is `None` until a heartbeat of this session has arrived.
    pub source_hash: Option<u64>,
    pub(super) stop: Option<ShutdownUrgency>,
    /// The replica check that was sent to all members after this one had begun to stop.
    pub stop_check: Option<u64>,
    pub resources: WorkerResources,
    /// Whether it has had a usable spill store in this session.
    pub(super) has_store: bool,
    pub(super) disk_reserve: DiskReserve,
    /// The attempts that were started or resumed in this session and have not ended.
    pub attempts: BTreeSet<(JobId, AttemptId)>,
    /// Those of them that are in extra slots.
    pub extras: BTreeSet<(JobId, AttemptId)>,
    /// The cancelled attempts from an earlier session that still occupy slots.
    pub stopping: BTreeSet<(JobId, AttemptId)>,
    /// The files that the worker should hold and does not, sorted by id.
    pub(super) missing: Vec<FileId>,
    /// The latest [`crate::message::WorkerEvent::Drained`].
    pub(super) is_drained: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SessionPhase {
    /// The worker's heartbeats arrive, but it has not yet shown that it receives commands.
    Opening,
    /// The worker is reporting the output that it holds.
    Syncing,
    Ready,
}

impl Session {
    /// The free disk, less what is kept for the log.
    pub fn disk_for_queries(&self) -> ByteCount {
        let reserve = self.disk_reserve.left_by_queries(self.resources.disk_size);
        ByteCount(self.resources.free_disk.0.saturating_sub(reserve.0))
    }

    pub fn has_measured(&self) -> bool {
        WorkerResources { surplus_disk: ByteCount(0), ..self.resources } != WorkerResources::default()
    }

    pub fn is_up(&self) -> bool {
        self.phase > SessionPhase::Opening
    }

    pub fn is_ready(&self) -> bool {
        self.phase == SessionPhase::Ready
    }

    /// Whether the worker is ready and not stopping, so that it may be given new replicas.
    pub fn is_active(&self) -> bool {
        self.is_ready() && self.stop.is_none()
    }

    pub fn is_late(&self) -> bool {
        self.lateness.is_late()
    }

    /// Returns the free space that the worker's store lets replicas take.
    pub fn room_for_replicas(&self) -> ByteCount {
        let reserve = self.disk_reserve.on_disk_of(self.resources.disk_size).max(DISK_RESERVE);
        ByteCount(self.resources.free_disk.0.saturating_sub(reserve.0))
    }

    pub fn is_missing(&self, file: FileId) -> bool {
        self.missing.binary_search(&file).is_ok()
    }

    pub fn is_drained(&self) -> bool {
        self.is_drained
    }
}
