//! Re-replication of the files whose holders are dead, draining, unable to keep a replica, or in one failure
//! domain.
//!
//! A holder whose own replica is missing or corrupt fetches it again by itself. It tells the leader of a missing
//! one at once, and of a corrupt one only if the fetch fails. The leader only plans moves and confirms them. The
//! targets copy the data, throttled while jobs run. A holder is removed only by the log entry that adds its
//! replacement.
//!
//! A file that [absences](super::absences) have left two replicas short is *endangered*. It is copied at once and at full
//! speed, without waiting to see whether those holders are dead.
//!
//! Other copies leave [room] for jobs and saves. Those for a holder that returns are [undone](stand_ins).
//!
//! A worker may hold a replica that the catalog does not list, as when it returns under a new id. If no listed holder can
//! be read, the leader plans a move to that worker, which copies nothing because the data is already there. In the same
//! way, a draining holder whose replica is one too many is taken off the list by a move to a holder that stays.

mod room;
mod stand_ins;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{ByteCount, FileId, WorkerId};

use self::room::{Arrivals, Need, Room};
use self::stand_ins::StandIns;
use super::absences::Absences;
use super::graceful_shutdown::is_about_to_vanish;
use super::rebalance::Rebalancer;
use super::sessions::{Session, Sessions};
use crate::catalog::{CatalogCommand, ReplicaMove, TableFile, TableVersion};
use crate::context::ControlContext;
use crate::message::WorkerCommand;
use crate::protocol::CatalogVersion;

/// While a file has two other replicas, repair waits this long for a dead holder to return.
const DEAD_WORKER_REPAIR_DELAY: Duration = Duration::from_secs(10);
/// Repair waits longer for a worker that shut down gracefully, because it is being restarted, perhaps with
/// its machine. The same applies to a worker that died during a job that is still running, because repair
/// would compete with that job for the same disks.
const STOPPED_WORKER_REPAIR_DELAY: Duration = Duration::from_secs(300);
/// A move whose target has failed to fetch the file is planned again after this long.
const MOVE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A move whose target has reported nothing is planned again after this long.
const MOVE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_MOVES_IN_ENTRY: usize = 1024;
const MAX_MOVES_TO_WORKER: usize = 32;
/// The limit while a target finishes half that many between two passes, and so waits for the leader most of the time. A few
/// members that hold the results of thousands of elastic workers have very many small files.
const MAX_MOVES_TO_FAST_WORKER: usize = 256;
/// Urgent moves may exceed either limit by this many, so that they never wait for throttled ones.
const EXTRA_URGENT_MOVES: usize = 16;
/// A search for a target fails if the pass has already filled the workers that could take the file. It then visits
/// every worker, so a pass stops after this many failures.
const MAX_FAILED_SEARCHES: usize = 64;
/// With fewer live failure domains than this, a file keeps its dead holders listed, in case they return.
const MIN_DOMAINS_AFTER_DEATHS: usize = 3;

pub(super) struct Repair {
    has_changed: bool,
    received: Vec<(FileId, CatalogVersion)>,
    max_moves_to_worker: usize,
    /// When this leader first saw the moves that were planned at each version.
    planned_at: BTreeMap<CatalogVersion, Duration>,
    /// No pass runs until this entry is applied, because it would plan from stale holders and moves.
    proposed: CatalogVersion,
    /// The catalog version at which each worker was last lost. Jobs that were accepted by then were running.
    lost_at: BTreeMap<WorkerId, CatalogVersion>,
    /// The replicas that each worker has reported holding without being listed for them, sorted.
    unlisted: BTreeMap<WorkerId, Vec<FileId>>,
    /// The dead members for which no file waits any longer.
    given_up: BTreeSet<WorkerId>,
    absences: Absences,
    /// The endangered files of the current pass, by the targets of their moves.
    hurried: BTreeMap<WorkerId, Vec<FileId>>,
    stand_ins: StandIns,
    rationed_until: Duration,
    arrivals: Arrivals,
    rebalancer: Rebalancer,
}

/// What the leader knows about one file's replicas.
struct ReplicaHealth {
    /// One holder in each failure domain that has its replica and is expected to stay. Holders come to share a domain
    /// when a worker restarts in another one.
    intact: Vec<WorkerId>,
    /// The number of failure domains with a readable replica, including those on draining holders.
    readable: usize,
    wanted: usize,
    is_endangered: bool,
    is_drained: bool,
}

/// The workers that can take a move, by failure domain. The domains and their workers have the most free disk first.
struct Targets<'a>(Vec<(&'a String, Vec<(ByteCount, WorkerId)>)>);

impl Repair {
    pub fn new() -> Self {
        Self {
            has_changed: true,
            received: Vec::new(),
            max_moves_to_worker: MAX_MOVES_TO_WORKER,
            planned_at: BTreeMap::new(),
            proposed: CatalogVersion(0),
            lost_at: BTreeMap::new(),
            unlisted: BTreeMap::new(),
            given_up: BTreeSet::new(),
            absences: Absences::default(),
            hurried: BTreeMap::new(),
            stand_ins: StandIns::default(),
            rationed_until: Duration::ZERO,
            arrivals: Arrivals::default(),
            rebalancer: Rebalancer::default(),
        }
    }

    pub fn worker_lost(&mut self, cx: &ControlContext, worker: WorkerId) {
        self.lost_at.retain(|&worker, _| cx.catalog.members.get(worker).is_some());
        self.lost_at.insert(worker, cx.catalog.version);
        self.set_unlisted(worker, Vec::new());
    }

    pub fn set_unlisted(&mut self, worker: WorkerId, files: Vec<FileId>) {
        self.unlisted.insert(worker, files);
        self.unlisted.retain(|_, files| !files.is_empty());
        self.mark_dirty();
    }

    pub fn set_given_up(&mut self, workers: &BTreeSet<WorkerId>) {
        self.has_changed |= self.given_up != *workers;
        self.given_up.clone_from(workers);
    }

    /// Call this at every tick. Returns whether a further member is absent, so that a pass is due now.
    pub fn review_absences(&mut self, cx: &ControlContext, sessions: &Sessions) -> bool {
        let earlier = mem::replace(&mut self.absences, Absences::of(cx, sessions, &self.given_up));
        // Whether a stopping member's files are about to vanish depends on every heartbeat.
        self.has_changed |=
            self.absences != earlier || sessions.stopping().any(|(worker, _)| !worker.is_elastic());
        self.absences.has_more_than(&earlier)
    }

    fn unlisted_holder(&self, file: FileId) -> Option<WorkerId> {
        self.unlisted.iter().find(|(_, files)| files.binary_search(&file).is_ok()).map(|(&worker, _)| worker)
    }

    pub fn mark_dirty(&mut self) {
        self.has_changed = true;
    }

    pub fn received(&mut self, file: FileId, planned: CatalogVersion) {
        self.received.push((file, planned));
    }

    /// The running jobs have yet to write `reserved`.
    pub fn run_pass(
        &mut self,
        cx: &mut ControlContext,
        sessions: &mut Sessions,
        placement: &ReplicaPlacement,
        reserved: ByteCount,
    ) {
        if cx.catalog.version < self.proposed {
            return;
        }
        // A target that has died since it reported must not replace a live holder.
        let tables = &cx.catalog.tables;
        self.received
            .retain(|&(file, _)| tables.move_of(file).is_some_and(|it| sessions.has_replica(it.to, file)));
        let mut finished_by = BTreeMap::<WorkerId, usize>::new();
        for planned in self.received.iter().filter_map(|&(file, _)| tables.move_of(file)) {
            *finished_by.entry(planned.to).or_default() += 1;
        }
        if let Some(most) = finished_by.into_values().max() {
            // A move can take two passes to come round, so each pass may see only half of them.
            self.max_moves_to_worker =
                if 2 * most < MAX_MOVES_TO_WORKER { MAX_MOVES_TO_WORKER } else { MAX_MOVES_TO_FAST_WORKER };
        }
        if mem::take(&mut self.has_changed) {
            self.propose_moves(cx, sessions, placement, reserved);
        }
        for (target, files) in mem::take(&mut self.hurried) {
            sessions.send(target, WorkerCommand::Hurry(files));
        }
        // Moves are finished after planning. Otherwise a move planned from a file's old holders could put two
        // replicas in one failure domain.
        let finished = self.received.len().min(MAX_MOVES_IN_ENTRY * 8);
        if finished > 0
            && let Some(version) =
                cx.propose(&CatalogCommand::FinishMoves(self.received[..finished].to_vec()))
        {
            self.arrivals.record(cx, self.received.drain(..finished).map(|(file, _)| file));
            self.proposed = version;
        }
    }

    fn propose_moves(
        &mut self,
        cx: &mut ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
        reserved: ByteCount,
    ) {
        let mut moves = self.plan(cx, sessions, placement, reserved);
        // `plan` sets `has_changed` again while any file lacks a replica, so rebalancing waits for repair.
        if !self.has_changed && cx.catalog.jobs.all_open().next().is_none() {
            moves = self.rebalancer.plan(cx, sessions, placement);
            self.has_changed = self.rebalancer.has_untried_targets();
        }
        if !moves.is_empty() {
            moves.iter_mut().for_each(|it| it.planned = cx.catalog.version);
            tracing::info!(files = moves.len(), "planning replica moves");
            self.proposed = cx.propose(&CatalogCommand::PlanMoves(moves)).unwrap_or(self.proposed);
        }
    }

    fn plan(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
        reserved: ByteCount,
    ) -> Vec<ReplicaMove> {
        let tables = &cx.catalog.tables;
        let mut load: BTreeMap<WorkerId, usize> = BTreeMap::new();
        let earlier = mem::take(&mut self.planned_at);
        for (file, planned) in tables.moves() {
            // A move whose target cannot fetch the file may stay for ever, and must not keep other files from it.
            if !sessions.get(planned.to).is_some_and(|session| session.is_missing(file)) {
                *load.entry(planned.to).or_default() += 1;
            }
            // An earlier leader may have planned it.
            if let Some(absent) = planned.from.filter(|&from| self.absences.contains(from)) {
                self.stand_ins.record(file, planned.to, absent);
            }
            self.planned_at
                .insert(planned.planned, earlier.get(&planned.planned).copied().unwrap_or(cx.uptime));
        }
        let members = &cx.catalog.members;
        let may_return = |holder| {
            members.get(holder).is_some() && !members.is_draining(holder) && !self.given_up.contains(&holder)
        };
        let standing_in = self.stand_ins.review(cx, may_return);
        let awaited_of = |file: &TableFile| {
            let replaced = tables.move_of(file.id).and_then(|planned| planned.from);
            let is_awaited = |&holder: &WorkerId| {
                self.absences.contains(holder) && may_return(holder) && Some(holder) != replaced
            };
            ByteCount(file.size.0.saturating_mul(file.holders().filter(is_awaited).count() as u64))
        };
        let awaited = tables.files().map(|(_, _, file)| awaited_of(file)).sum();
        let mut room =
            Room::new(cx, sessions, &self.absences, &standing_in, awaited, &self.arrivals, reserved);
        room.keep_rationing(&mut self.rationed_until);
        let targets = [Need::Urgent, Need::Drain, Need::Routine].map(|need| {
            let has_time = |worker| self.has_time(&load, worker, need == Need::Urgent);
            Targets::of(cx, |worker| Some(room.of(worker, need)).filter(|_| has_time(worker)))
        });
        let is_back =
            |holder| !self.absences.contains(holder) && sessions.get(holder).is_some_and(Session::is_active);
        let mut urgent = Vec::new();
        let mut others = Vec::new();
        let mut moves = Vec::new();
        let domains = self.staying_domains(cx, placement);
        for (at, table, file) in tables.files() {
            let health =
                ReplicaHealth::of(cx, sessions, &self.absences, table.wanted_replicas(domains), file);
            if health.intact.len() >= health.wanted {
                let is_leaving =
                    |holder| cx.catalog.members.is_draining(holder) || self.given_up.contains(&holder);
                if let Some(from) = health.redundant_holder(table, file, is_leaving) {
                    self.has_changed = true;
                    if moves.len() < MAX_MOVES_IN_ENTRY && !self.is_moving(cx, sessions, file, &health) {
                        let planned = CatalogVersion::default();
                        moves.push(ReplicaMove { file: at, from: Some(from), to: health.intact[0], planned });
                    }
                } else if let Some(planned) = tables.move_of(file.id).filter(|it| !file.is_held_by(it.to))
                    && moves.len() < MAX_MOVES_IN_ENTRY
                    && (members.is_draining(planned.to) || self.stand_ins.give_up(sessions, file.id, planned))
                {
                    // Its target would go on fetching for ever, and so never be drained.
                    self.has_changed = true;
                    moves.push(ReplicaMove { from: None, to: health.intact[0], ..*planned });
                } else if let Some(undoing) = self.stand_ins.undo(cx, sessions, at, file, is_back)
                    && file.holders().all(is_back)
                {
                    self.has_changed = true;
                    moves.extend((moves.len() < MAX_MOVES_IN_ENTRY).then_some(undoing));
                }
                continue;
            }
            self.has_changed = true;
            if let Some(planned) = tables.move_of(file.id).filter(|_| health.is_endangered) {
                self.hurried.entry(planned.to).or_default().push(file.id);
            }
            let under_replicated = if health.is_urgent() { &mut urgent } else { &mut others };
            let targets = &targets[health.need() as usize];
            if under_replicated.len() < MAX_MOVES_IN_ENTRY
                && self.is_due(cx, sessions, file, &health)
                && !self.is_moving(cx, sessions, file, &health)
                && (health.readable == 0 || targets.can_take(cx, sessions, file, &health))
            {
                under_replicated.push((at, file, health));
            }
        }
        for under_replicated in [urgent, others] {
            let mut failures = 0;
            for (at, file, health) in under_replicated {
                let is_free = |worker| {
                    self.has_time(&load, worker, health.is_urgent())
                        && room.of(worker, health.need()) > file.size
                };
                let target = match health.readable {
                    0 => self.unlisted_holder(file.id),
                    _ => health.choose_target(cx, sessions, placement, file, is_free),
                };
                match target {
                    Some(to) => {
                        *load.entry(to).or_default() += 1;
                        if health.is_endangered {
                            self.hurried.entry(to).or_default().push(file.id);
                        }
                        let from = health.replaced_holder(cx, sessions, file, to);
                        let absent = from.filter(|&from| self.absences.contains(from) && may_return(from));
                        absent.inspect(|&absent| self.stand_ins.record(file.id, to, absent));
                        room.take(to, file.size, absent.is_some());
                        moves.push(ReplicaMove { file: at, from, to, planned: CatalogVersion::default() });
                    }
                    None if failures == MAX_FAILED_SEARCHES => break,
                    None => failures += 1,
                }
            }
        }
        moves
    }

    /// Returns the number of failure domains over which each file is to be spread, at most.
    fn staying_domains(&self, cx: &ControlContext, placement: &ReplicaPlacement) -> usize {
        let staying = cx.catalog.members.active().filter(|member| !self.given_up.contains(&member.id));
        let domains = BTreeSet::from_iter(staying.map(|member| &member.failure_domain)).len();
        domains.max(MIN_DOMAINS_AFTER_DEATHS).min(placement.failure_domain_count())
    }

    fn has_time(&self, load: &BTreeMap<WorkerId, usize>, worker: WorkerId, is_urgent: bool) -> bool {
        let limit = self.max_moves_to_worker + if is_urgent { EXTRA_URGENT_MOVES } else { 0 };
        !self.absences.contains(worker) && load.get(&worker).is_none_or(|&count| count < limit)
    }

    fn is_due(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        file: &TableFile,
        health: &ReplicaHealth,
    ) -> bool {
        let interrupted_a_job = |holder| {
            let lost_at = self.lost_at.get(&holder);
            lost_at.is_some_and(|&at| cx.catalog.jobs.all_open().any(|job| job.accepted <= at))
        };
        let wait = |holder| match sessions.liveness.has_stopped(holder) || interrupted_a_job(holder) {
            true => STOPPED_WORKER_REPAIR_DELAY,
            false => DEAD_WORKER_REPAIR_DELAY,
        };
        let just_died =
            |holder| sessions.liveness.down_since(holder).is_some_and(|at| cx.uptime - at < wait(holder));
        let may_return =
            file.holders().filter(|holder| just_died(*holder) && !self.given_up.contains(holder)).count();
        match health.readable {
            0 => self.unlisted_holder(file.id).is_some(),
            1 => true,
            _ if health.is_endangered || self.absences.are_widespread => true,
            _ => health.intact.len() + may_return < health.wanted,
        }
    }

    /// Whether the file has a move that adds a replica, and that may still be expected to finish.
    fn is_moving(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        file: &TableFile,
        health: &ReplicaHealth,
    ) -> bool {
        let adds_a_replica = |planned: &&ReplicaMove| {
            planned.from.map_or(!file.is_held_by(planned.to), |from| !health.intact.contains(&from))
        };
        cx.catalog.tables.move_of(file.id).filter(adds_a_replica).is_some_and(|planned| {
            let age = self.planned_at.get(&planned.planned).map_or(Duration::ZERO, |&at| cx.uptime - at);
            let timeout =
                if sessions.has_replica(planned.to, file.id) { MOVE_TIMEOUT } else { MOVE_RETRY_DELAY };
            let needs_copy = health.readable > 0 && health.intact.len() < health.wanted;
            age < timeout && !(needs_copy && self.absences.contains(planned.to))
        })
    }
}

impl<'a> Targets<'a> {
    fn of(cx: &'a ControlContext, room_of: impl Fn(WorkerId) -> Option<ByteCount>) -> Self {
        let mut by_domain = BTreeMap::<_, Vec<_>>::new();
        for member in cx.catalog.members.active() {
            if let Some(room) = room_of(member.id) {
                by_domain.entry(&member.failure_domain).or_default().push((room, member.id));
            }
        }
        let mut domains = Vec::from_iter(by_domain);
        domains.iter_mut().for_each(|(_, workers)| workers.sort_by_key(|&worker| Reverse(worker)));
        domains.sort_by_key(|(_, workers)| Reverse(workers[0]));
        Self(domains)
    }

    /// Whether any worker can take a further replica of the file. This takes only a few steps even if none can, so a
    /// pass can skip any number of such files and still reach the others.
    fn can_take(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        file: &TableFile,
        health: &ReplicaHealth,
    ) -> bool {
        let has_room = |&(room, _): &(ByteCount, WorkerId)| room > file.size;
        let has_replica = |domain: &String| {
            let mut holders = health.intact.iter().filter_map(|&holder| cx.catalog.members.get(holder));
            holders.any(|holder| holder.failure_domain == *domain)
        };
        self.0
            .iter()
            .take_while(|(_, workers)| has_room(&workers[0]))
            .filter(|(domain, _)| !has_replica(domain))
            .flat_map(|(_, workers)| workers.iter().copied().take_while(has_room))
            .any(|(_, worker)| can_receive(sessions, worker, file))
    }
}

fn can_receive(sessions: &Sessions, worker: WorkerId, file: &TableFile) -> bool {
    !file.is_held_by(worker) && sessions.get(worker).is_some_and(|session| !session.is_missing(file.id))
}

impl ReplicaHealth {
    fn of(
        cx: &ControlContext,
        sessions: &Sessions,
        absences: &Absences,
        wanted: usize,
        file: &TableFile,
    ) -> Self {
        let members = &cx.catalog.members;
        let readable: Vec<_> =
            file.holders().filter(|&holder| sessions.has_replica(holder, file.id)).collect();
        let vanishes = is_about_to_vanish(sessions, file);
        let present = readable.iter().filter(|&&holder| !absences.contains(holder)).count();
        let is_endangered =
            vanishes || present + 2 <= wanted && file.holders().any(|holder| absences.contains(holder));
        let expects_no_return = is_endangered || absences.are_widespread;
        let leaves = |holder| {
            vanishes || members.is_draining(holder) || expects_no_return && absences.contains(holder)
        };
        let staying = readable.iter().copied().filter(|&holder| !leaves(holder));
        Self {
            intact: members.one_per_domain(staying).collect(),
            readable: members.one_per_domain(readable.into_iter()).count(),
            wanted,
            is_endangered,
            is_drained: file.holders().any(|holder| members.is_draining(holder)),
        }
    }

    fn is_urgent(&self) -> bool {
        self.is_endangered || self.readable < 2 || self.intact.is_empty()
    }

    fn need(&self) -> Need {
        match (self.is_urgent(), self.is_drained) {
            (true, _) => Need::Urgent,
            (false, true) => Need::Drain,
            (false, false) => Need::Routine,
        }
    }

    /// Returns a holder that is leaving, if the members that stay have all the replicas that they can hold.
    fn redundant_holder(
        &self,
        table: &TableVersion,
        file: &TableFile,
        is_leaving: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let needed = self.wanted.max(table.fewest_replicas());
        file.holders().find(|&holder| is_leaving(holder) && self.intact.len() >= needed)
    }

    /// After a target has failed, the members take turns in the order of their ids, so each is tried before any is tried again.
    fn choose_target(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
        file: &TableFile,
        is_free: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let usable = |worker| can_receive(sessions, worker, file) && is_free(worker);
        let has_failed = |&target: &WorkerId| sessions.get(target).is_some_and(|it| it.is_missing(file.id));
        let Some(failed) = cx.catalog.tables.move_of(file.id).map(|it| it.to).filter(has_failed) else {
            return placement.choose(&self.intact, self.intact.len() + 1, file.id.0, usable).pop();
        };
        let members = &cx.catalog.members;
        let taken =
            Vec::from_iter(self.intact.iter().filter_map(|&id| Some(&members.get(id)?.failure_domain)));
        let others = members.active().filter(|it| !taken.contains(&&it.failure_domain) && usable(it.id));
        others.map(|member| member.id).min_by_key(|&id| (id < failed, id))
    }

    /// Returns the holder that `to` replaces: one in the same failure domain, or else the least useful of a full set.
    fn replaced_holder(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        file: &TableFile,
        to: WorkerId,
    ) -> Option<WorkerId> {
        let domain = |worker| cx.catalog.members.get(worker).map(|member| &member.failure_domain);
        let not_intact = || file.holders().filter(|holder| !self.intact.contains(holder));
        let is_full = file.holders().count() >= self.wanted;
        let least_useful =
            || not_intact().min_by_key(|&holder| sessions.has_replica(holder, file.id)).filter(|_| is_full);
        not_intact().find(|&holder| domain(holder) == domain(to)).or_else(least_useful)
    }
}
