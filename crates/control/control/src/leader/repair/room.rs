//! How much of each disk one pass of repair may give to new replicas.
//!
//! A third replica is worth less than the jobs and the saves that its space would allow. So a copy that is not urgent leaves the
//! running jobs what they were admitted with, and a part of the disk for later ones. If the replicas of holders that may yet
//! return would take over half of all the room, as a rack's do on full disks, each disk gives them only a quarter of its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, WorkerId};

use crate::catalog::TableFile;
use crate::context::ControlContext;
use crate::leader::absences::Absences;
use crate::leader::sessions::Sessions;

/// A copy that is not urgent always leaves one part in this many of a disk, besides its reserve.
const PARTS_OF_A_DISK: u64 = 64;
/// The room that a rationed disk keeps for each byte that stands in.
const LEFT_PER_STAND_IN: u64 = 3;
/// Holders that return and go again are not all missed at once, so a ration outlasts its cause by this time.
const RATION_LINGERS: Duration = Duration::from_secs(3);
/// A worker has measured its disk and reported it within this time.
const MEASURING_TIME: Duration = Duration::from_secs(2);

/// Why a file needs another replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// It has one replica left, or is endangered.
    Urgent,
    /// An operator has asked for its holder to leave, and was told that its replicas fit.
    Drain,
    Routine,
}

/// The workers of one machine may share a disk.
type DiskId<'a> = (&'a str, u64);

#[derive(Default)]
struct Disk {
    room: u64,
    /// The bytes of the moves to it, which it may not have reported as used.
    arriving: u64,
    standing_in: u64,
}

/// The copies that have just finished, and that their targets may not have reported as used space.
#[derive(Default)]
pub(super) struct Arrivals(VecDeque<(Duration, BTreeMap<WorkerId, u64>)>);

impl Arrivals {
    /// Call this before the moves of these files are finished.
    pub fn record(&mut self, cx: &ControlContext, files: impl Iterator<Item = FileId>) {
        self.0.retain(|&(at, _)| cx.uptime < at + MEASURING_TIME);
        let mut bytes = BTreeMap::new();
        for planned in files.filter_map(|file| cx.catalog.tables.move_of(file)) {
            *bytes.entry(planned.to).or_default() +=
                cx.catalog.tables.file(planned.file).map_or(0, |it| it.size.0);
        }
        self.0.push_back((cx.uptime, bytes));
    }

    fn on(&self, cx: &ControlContext, worker: WorkerId) -> u64 {
        let recent = self.0.iter().filter(|&&(at, _)| cx.uptime < at + MEASURING_TIME);
        recent.filter_map(|(_, bytes)| bytes.get(&worker)).sum()
    }
}

pub(super) struct Room<'a> {
    cx: &'a ControlContext,
    sessions: &'a Sessions,
    disks: BTreeMap<DiskId<'a>, Disk>,
    /// Each disk's share of what the running jobs have yet to write.
    for_jobs: u64,
    is_rationed: bool,
}

impl<'a> Room<'a> {
    /// Holders that may return are still listed for the bytes in `awaited`, besides those that moves are replacing.
    pub fn new(
        cx: &'a ControlContext,
        sessions: &'a Sessions,
        absences: &Absences,
        standing_in: &BTreeMap<WorkerId, ByteCount>,
        awaited: ByteCount,
        arrivals: &Arrivals,
        reserved: ByteCount,
    ) -> Self {
        let mut room = Self { cx, sessions, disks: BTreeMap::new(), for_jobs: 0, is_rationed: false };
        // A member that is only suspected still has its session, but its disk takes nothing.
        for member in cx.catalog.members.active().filter(|member| !absences.contains(member.id)) {
            if let Some(disk) = room.disk(member.id) {
                disk.room = sessions
                    .get(member.id)
                    .filter(|it| it.is_active())
                    .map_or(disk.room, |it| it.room_for_replicas().0);
                disk.arriving += arrivals.on(cx, member.id);
                disk.standing_in += standing_in.get(&member.id).map_or(0, |bytes| bytes.0);
            }
        }
        let elastic = cx.roster.len();
        room.for_jobs = reserved.0 / (room.disks.len() + elastic).max(1) as u64;
        for (id, planned) in cx.catalog.tables.moves() {
            // A move that keeps failing may stay for ever, and takes no space.
            let is_copy =
                |file: &&TableFile| sessions.has_replica(planned.to, id) && !file.is_held_by(planned.to);
            if let Some((file, disk)) =
                cx.catalog.tables.file(planned.file).filter(is_copy).zip(room.disk(planned.to))
            {
                disk.arriving += file.size.0;
            }
        }
        let standing_in: u64 = room.disks.values().map(|disk| disk.standing_in).sum();
        let free = room
            .disks
            .values()
            .map(|disk| disk.room.saturating_sub(disk.arriving))
            .fold(0, u64::saturating_add);
        room.is_rationed = free.saturating_sub(awaited.0) < standing_in + awaited.0;
        room
    }

    /// Keeps up a ration until this time, and extends that if this pass needs one.
    pub fn keep_rationing(&mut self, until: &mut Duration) {
        if self.is_rationed {
            *until = self.cx.uptime + RATION_LINGERS;
        }
        self.is_rationed = self.cx.uptime < *until;
    }

    /// A file fits if it is smaller than this.
    pub fn of(&self, worker: WorkerId, need: Need) -> ByteCount {
        let Some(session) = self.sessions.get(worker).filter(|session| session.is_active()) else {
            return ByteCount(0);
        };
        let whole = session.room_for_replicas();
        let disk = self.id_of(worker).and_then(|id| self.disks.get(&id)).filter(|_| need == Need::Routine);
        let Some(Disk { arriving, standing_in, .. }) = disk else { return whole };
        let rationed = if self.is_rationed { LEFT_PER_STAND_IN * standing_in } else { 0 };
        let for_later = (session.resources.disk_size.0 / PARTS_OF_A_DISK).max(rationed);
        ByteCount(whole.0.saturating_sub(*arriving).saturating_sub(self.for_jobs.max(for_later)))
    }

    pub fn take(&mut self, worker: WorkerId, size: ByteCount, is_stand_in: bool) {
        if let Some(disk) = self.disk(worker) {
            disk.arriving += size.0;
            disk.standing_in += if is_stand_in { size.0 } else { 0 };
        }
    }

    fn disk(&mut self, worker: WorkerId) -> Option<&mut Disk> {
        let id = self.id_of(worker)?;
        Some(self.disks.entry(id).or_default())
    }

    fn id_of(&self, worker: WorkerId) -> Option<DiskId<'a>> {
        Some((self.cx.catalog.members.get(worker)?.host(), self.sessions.get(worker)?.resources.device))
    }
}
