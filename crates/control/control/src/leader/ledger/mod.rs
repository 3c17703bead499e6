//! The ledger of disk space, on which jobs, saves, uploads, repair and rebalancing all draw.
//!
//! It has one account for each disk, however many workers share that. An account starts from the free space that those have reported,
//! which is up to two seconds old, and takes off the replicas that have been promised to the disk since. It is derived again from the
//! catalog and the heartbeats twice a second, so a new leader inherits nothing and an error does not last.
//!
//! Each [`Need`] leaves room for those that matter more:
//!
//! | A replica that is | Leaves |
//! |---|---|
//! | Urgent | The reserve of the log |
//! | Uploaded, saved or drained | The replicas that are on their way, too |
//! | Routine | What the running jobs have yet to write too, and at least a 64th of the disk |
//! | A stand-in | What the runs of recent jobs took too, and three quarters of the room if the absent replicas would take over half of it |

mod holdings;
mod shares;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_scheduler::{Fit, Rating, ReplicaRoom, ReplicaRooms};
use tidewater_types::{ByteCount, WorkerId};

pub(super) use self::holdings::Holdings;
use self::holdings::Retired;
use super::absences::Absences;
use super::sessions::Sessions;
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

/// A routine copy always leaves one part in this many of a disk, besides its reserve.
const PARTS_OF_A_DISK: u64 = 64;
/// The room that a rationed disk keeps for each byte that stands in.
const LEFT_PER_STAND_IN: u64 = 3;
/// Holders that return and go again are not all missed at once, so a ration outlasts its cause by this time.
const RATION_LINGERS: Duration = Duration::from_secs(3);
/// A worker has measured its disk and reported it within this time.
const MEASURING_TIME: Duration = Duration::from_secs(2);
/// The runs of a job are expected to be needed again for one to two such periods.
const DEMAND_PERIOD: Duration = Duration::from_secs(300);

/// Why a file needs another replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// It has one replica left, or is endangered.
    Urgent,
    /// An operator has asked for its holder to leave, and was told that its replicas fit.
    Drain,
    Routine,
    /// It lacks only holders that may return.
    StandIn,
}

/// What the running jobs ask of the disks, summed over the cluster.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub unwritten: ByteCount,
    /// What they have written, and the part of it that is runs.
    pub held: ByteCount,
    pub runs: ByteCount,
}

pub(super) struct RoomForJobs {
    pub free: ByteCount,
    /// What will be free too once surplus replicas and dropped tables are gone, and the absent members are back.
    pub awaited: ByteCount,
}

#[derive(Default)]
pub(super) struct Ledger {
    disks: Vec<Disk>,
    disk_of: BTreeMap<WorkerId, usize>,
    holdings: Holdings,
    retired: Retired,
    /// The replicas that have just been placed or copied, and that their holders may not have reported as used space.
    unmeasured: VecDeque<(Duration, BTreeMap<WorkerId, u64>)>,
    unwritten_per_worker: u64,
    /// The most that runs have taken in the last period and in the present one, which has this number.
    peak_runs: ([u64; 2], u64),
    workers: u64,
    rationed_until: Duration,
    is_rationed: bool,
    is_calm: bool,
    rooms: Arc<ReplicaRooms>,
}

#[derive(Default)]
struct Disk {
    /// All its workers that are up, and those of them that are members, present and active.
    workers: Vec<WorkerId>,
    takers: Vec<WorkerId>,
    size: u64,
    /// What replicas may take, as last reported.
    room: u64,
    promised: u64,
    is_overdrawn: bool,
    /// The size of its replicas of named tables, and of the others, which will go.
    stored: u64,
    passing: u64,
    standing_in: u64,
}

impl Disk {
    fn free(&self) -> u64 {
        self.room.saturating_sub(self.promised)
    }

    /// What the named tables could have of it.
    fn capacity(&self) -> u64 {
        self.free().saturating_add(self.stored).saturating_add(self.passing)
    }
}

impl Ledger {
    /// Call this before [`Self::review`] if files, their holders or the absences have changed.
    pub fn set_holdings(&mut self, holdings: Holdings) {
        self.holdings = holdings;
    }

    /// Derives every account again.
    pub fn review(&mut self, cx: &ControlContext, sessions: &Sessions, absences: &Absences, demand: Demand) {
        self.unmeasured.retain(|&(at, _)| cx.uptime < at + MEASURING_TIME);
        self.disks =
            Vec::from_iter(sessions.disks(cx).into_iter().map(|it| self.open(sessions, absences, it)));
        let workers =
            self.disks.iter().enumerate().flat_map(|(at, disk)| disk.workers.iter().map(move |&it| (it, at)));
        self.disk_of = workers.collect();
        for (id, planned) in cx.catalog.tables.moves() {
            // A move that keeps failing may stay for ever, and takes no space.
            let file = cx.catalog.tables.file(planned.file);
            let copied =
                file.filter(|file| sessions.has_replica(planned.to, id) && !file.is_held_by(planned.to));
            self.take(planned.to, copied.map_or(ByteCount(0), |file| file.size), Need::Routine);
        }
        self.workers =
            self.disk_of.keys().filter(|&&worker| !absences.contains(worker)).count().max(1) as u64;
        self.record_demand(cx.uptime, demand);

        let free = self.sum(Disk::free);
        self.is_calm =
            demand.unwritten.0.saturating_add(demand.held.0) <= free / self.workers / PARTS_OF_A_DISK;
        let awaited = self.holdings.awaited.0;
        if free.saturating_sub(awaited) < self.sum(|disk| disk.standing_in).saturating_add(awaited) {
            self.rationed_until = cx.uptime + RATION_LINGERS;
        }
        self.is_rationed = cx.uptime < self.rationed_until;
        let tight_below = self.free_fraction() / 2.0;
        let lines = self.disks.iter().flat_map(|disk| {
            let is_tight =
                (disk.free().saturating_add(disk.passing) as f64) < tight_below * disk.capacity() as f64;
            disk.takers.iter().map(move |&worker| (worker, ByteCount(disk.free()), is_tight))
        });
        let lines = lines.map(|(worker, free, is_tight)| {
            let (stored, is_slow) = (self.stored(worker), sessions.slow.get(worker).is_some());
            (worker, ReplicaRoom { free, stored, is_tight, is_slow })
        });
        self.rooms = Arc::new(ReplicaRooms::new(lines.collect()));
    }

    fn open(&self, sessions: &Sessions, absences: &Absences, workers: Vec<WorkerId>) -> Disk {
        let mut disk = Disk { room: u64::MAX, ..Disk::default() };
        for (&worker, session) in workers.iter().filter_map(|it| Some((it, sessions.get(*it)?))) {
            let held = self.holdings.of_worker(worker);
            disk.promised += self.unmeasured.iter().filter_map(|(_, bytes)| bytes.get(&worker)).sum::<u64>();
            disk.stored += held.stored;
            disk.passing += held.passing.saturating_add(session.resources.surplus_disk.0);
            disk.standing_in += held.standing_in;
            if session.is_active()
                && session.has_measured()
                && !worker.is_elastic()
                && !absences.contains(worker)
            {
                disk.takers.push(worker);
                disk.size = session.resources.disk_size.0;
                disk.room = disk.room.min(session.room_for_replicas().0);
            }
        }
        let room = if disk.takers.is_empty() { 0 } else { disk.room };
        Disk { workers, room, ..disk }
    }

    fn record_demand(&mut self, now: Duration, demand: Demand) {
        self.unwritten_per_worker = demand.unwritten.0 / self.workers;
        let (peaks, period) = &mut self.peak_runs;
        let present = now.as_secs() / DEMAND_PERIOD.as_secs();
        if std::mem::replace(period, present) != present {
            *peaks = [peaks[1], 0];
        }
        peaks[1] = peaks[1].max(demand.runs.0);
    }

    /// Sums over the disks that can take replicas.
    fn sum(&self, figure: impl Fn(&Disk) -> u64) -> u64 {
        self.disks.iter().filter(|disk| !disk.takers.is_empty()).map(figure).fold(0, u64::saturating_add)
    }

    /// The fraction of the cluster's capacity that no named table has.
    fn free_fraction(&self) -> f64 {
        1.0 - self.sum(|disk| disk.stored) as f64 / self.sum(Disk::capacity).max(1) as f64
    }

    fn disk(&self, worker: WorkerId) -> Option<&Disk> {
        self.disk_of.get(&worker).map(|&at| &self.disks[at])
    }

    /// Returns a number that the workers of one disk have in common.
    pub fn disk_number(&self, worker: WorkerId) -> Option<usize> {
        self.disk_of.get(&worker).copied()
    }

    /// The size of the worker's replicas of named tables, as if the planned moves had finished.
    pub fn stored(&self, worker: WorkerId) -> ByteCount {
        ByteCount(self.holdings.of_worker(worker).stored)
    }

    pub fn rooms(&self) -> &Arc<ReplicaRooms> {
        &self.rooms
    }

    /// The members whose disks have less than half of the usual free fraction.
    pub fn tight(&self) -> BTreeSet<WorkerId> {
        let takers = self.disks.iter().flat_map(|disk| &disk.takers).copied();
        takers.filter(|&worker| self.rooms.get(worker).is_some_and(|room| room.is_tight)).collect()
    }

    /// Whether the running jobs take too little to make a disk seem tight.
    pub fn is_calm(&self) -> bool {
        self.is_calm
    }

    pub fn is_rationed(&self) -> bool {
        self.is_rationed
    }

    /// A copy may go to this worker if it is smaller than this.
    pub fn room(&self, worker: WorkerId, need: Need) -> ByteCount {
        let Some(disk) = self.disk(worker).filter(|disk| disk.takers.contains(&worker)) else {
            return ByteCount(0);
        };
        let of_disk = |per_worker: u64| per_worker.saturating_mul(disk.workers.len() as u64);
        let for_jobs = of_disk(self.unwritten_per_worker).max(disk.size / PARTS_OF_A_DISK);
        let [earlier, later] = self.peak_runs.0;
        let ration = if self.is_rationed { LEFT_PER_STAND_IN * disk.standing_in } else { 0 };
        ByteCount(match need {
            // The promises may be to throttled copies, which must not hold these up. So one in each pass goes beyond them.
            Need::Urgent if !disk.is_overdrawn => disk.room,
            Need::Urgent | Need::Drain => disk.free(),
            Need::Routine => disk.free().saturating_sub(for_jobs),
            Need::StandIn => disk
                .free()
                .saturating_sub(for_jobs.max(ration).max(of_disk(earlier.max(later) / self.workers))),
        })
    }

    /// Rates a worker as the target of a copy, unless it has no room for that.
    pub fn rate_for_copy(&self, worker: WorkerId, size: ByteCount, need: Need) -> Option<Rating> {
        let (line, disk) =
            self.rooms.get(worker).zip(self.disk(worker)).filter(|_| self.room(worker, need) > size)?;
        let line = ReplicaRoom { free: ByteCount(disk.free().max(1)), stored: self.stored(worker), ..line };
        let takes_from_jobs = self.room(worker, Need::Routine) <= size;
        let rating = line.rate(size, self.rooms.mean_stored(ByteCount(0)));
        Some(rating.at_best(if takes_from_jobs { Fit::Tight } else { Fit::Ample }))
    }

    /// Rates a worker for a file of an upload whose files take `total` in all. An upload spreads its own files by taking turns.
    pub fn rate_for_upload(
        &self,
        sessions: &Sessions,
        worker: WorkerId,
        size: ByteCount,
        total: ByteCount,
    ) -> Option<Rating> {
        // This may be newer than the account, and a worker that has just arrived has none.
        let room = sessions.get(worker).filter(|session| session.is_active())?.room_for_replicas();
        let unpromised = room.0.saturating_sub(self.disk(worker).map_or(0, |disk| disk.promised));
        let line = ReplicaRoom {
            free: ByteCount(unpromised.max(1)),
            is_slow: sessions.slow.get(worker).is_some(),
            ..self.rooms.get(worker).unwrap_or(ReplicaRoom::UNKNOWN)
        };
        let rate = |size| line.rate(size, self.rooms.mean_stored(ByteCount(0)));
        let rating = Rating { crowding: rate(total).crowding, ..rate(size) };
        (room.0 > 0).then(|| rating.at_best(if room > size { Fit::Ample } else { Fit::Full }))
    }

    /// Records a move that is being planned.
    pub fn plan_copy(&mut self, worker: WorkerId, size: ByteCount, need: Need) {
        self.holdings.add(worker, size);
        self.take(worker, size, need);
    }

    fn take(&mut self, worker: WorkerId, size: ByteCount, need: Need) {
        if let Some(&at) = self.disk_of.get(&worker) {
            let disk = &mut self.disks[at];
            disk.promised = disk.promised.saturating_add(size.0);
            disk.is_overdrawn |= need == Need::Urgent && disk.promised >= disk.room;
            disk.standing_in += if need == Need::StandIn { size.0 } else { 0 };
        }
    }

    /// Records a replica that no move names, and that the worker's next reports will show.
    pub fn expect(&mut self, worker: WorkerId, size: ByteCount, now: Duration) {
        if self.unmeasured.back().is_none_or(|&(at, _)| now > at + MEASURING_TIME / 8) {
            self.unmeasured.push_back((now, BTreeMap::new()));
        }
        // A client states the size of its upload.
        let size = ByteCount(size.0.min(self.disk(worker).map_or(0, |disk| disk.room)));
        *self.unmeasured.back_mut().expect("one was pushed").1.entry(worker).or_default() += size.0;
        self.take(worker, size, Need::Routine);
    }

    /// Call this at every tick.
    pub fn track_retired(&mut self, cx: &ControlContext, is_used: impl Fn(CatalogVersion) -> bool) {
        self.retired.track(cx, is_used);
    }

    /// Returns the space that jobs may take on the workers that are up, by their latest reports.
    pub fn free_for_jobs(&self, cx: &ControlContext, sessions: &Sessions) -> ByteCount {
        let free = reported_free(cx, sessions)
            .map(|(worker, free)| free.saturating_sub(self.disk(worker).map_or(0, |disk| disk.promised)));
        ByteCount(free.fold(0, u64::saturating_add))
    }

    /// Returns the most that they could take after a short wait. A promise may have been counted twice, so none is taken off.
    pub fn reclaimable(&self, cx: &ControlContext, sessions: &Sessions) -> ByteCount {
        ByteCount(
            reported_free(cx, sessions)
                .map(|(_, free)| free)
                .fold(surplus(cx, sessions), u64::saturating_add),
        )
    }

    /// The running jobs have `held` already.
    pub fn room_for_jobs(&self, cx: &ControlContext, sessions: &Sessions, held: ByteCount) -> RoomForJobs {
        let free = self.free_for_jobs(cx, sessions);
        // The members that are down may return with as much room as the others have.
        let members = cx.catalog.members.count();
        let present = members.saturating_sub(sessions.liveness.probably_dead().count()).max(1);
        let absent =
            free.0.saturating_add(held.0) as f64 * members.saturating_sub(present) as f64 / present as f64;
        let awaited = [self.retired.bytes(), surplus(cx, sessions), absent as u64];
        RoomForJobs { free, awaited: ByteCount(awaited.into_iter().fold(0, u64::saturating_add)) }
    }
}

/// Returns one worker of each disk, and the free space that it has reported.
fn reported_free(cx: &ControlContext, sessions: &Sessions) -> impl Iterator<Item = (WorkerId, u64)> {
    let firsts = sessions.disks(cx).into_iter().map(|workers| workers[0]);
    firsts.filter_map(|worker| Some((worker, sessions.get(worker)?.disk_for_queries().0)))
}

/// The size of the replicas that their workers are about to delete, because others hold those files.
fn surplus(cx: &ControlContext, sessions: &Sessions) -> u64 {
    let reported = cx.catalog.members.active().filter_map(|member| sessions.get(member.id));
    reported.map(|session| session.resources.surplus_disk.0).fold(0, u64::saturating_add)
}
