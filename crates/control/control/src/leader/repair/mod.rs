//! Re-replication of the files whose holders are dead, draining, unable to keep a replica, or in one failure
//! domain.
//!
//! A holder whose own replica is missing or corrupt fetches it again by itself. It tells the leader of a missing
//! one at once, and of a corrupt one only if the fetch fails. The leader only plans moves and confirms them. The
//! targets copy the data, throttled while jobs run, into the room that [the ledger](super::ledger) allows. A holder is removed only
//! by the log entry that adds its replacement, or while the file has all its replicas without it.
//!
//! A file that [absences](super::absences) have left two replicas short is *endangered*. It is copied at once and at full
//! speed, without waiting to see whether those holders are dead.
//!
//! A holder that may return stays listed beside the replica that *stands in* for it. If it does return, the file has a holder too many,
//! and the newest is dropped. So any leader can undo a repair from the catalog alone, and nothing is copied back.
//!
//! A worker may hold a replica that the catalog does not list, as when it returns under a new id. If no listed holder can
//! be read, the leader plans a move to that worker, which copies nothing because the data is already there. In the same
//! way, a holder that is one too many is taken off the list by a move to a holder that stays.

mod health;
mod pass;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{FileId, WorkerId};

use self::health::Survey;
use self::pass::{Pass, Plan};
use self::stalls::Stalls;
use super::absences::Absences;
use super::ledger::{Demand, Holdings, Ledger};
use super::rebalance::Rebalancer;
use super::sessions::Sessions;
use crate::catalog::{CatalogCommand, ReplicaMove};
use crate::context::ControlContext;
use crate::message::WorkerCommand;
use crate::protocol::CatalogVersion;

const MAX_MOVES_IN_ENTRY: usize = 1024;
const MAX_MOVES_TO_WORKER: usize = 32;
/// The limit while a target finishes half that many between two passes, and so waits for the leader most of the time. A few
/// members that hold the results of thousands of elastic workers have very many small files.
const MAX_MOVES_TO_FAST_WORKER: usize = 256;

pub(super) struct Repair {
    has_changed: bool,
    received: Vec<(FileId, CatalogVersion)>,
    /// No pass runs until this entry is applied, because it would plan from stale holders and moves.
    proposed: CatalogVersion,
    /// The dead members for which no file waits any longer.
    given_up: BTreeSet<WorkerId>,
    absences: Absences,
    progress: Progress,
    rebalancer: Rebalancer,
}

/// What this leader has learnt of the moves and their targets.
#[derive(Default)]
struct Progress {
    max_moves_to_worker: usize,
    /// When it first saw the moves that were planned at each version.
    first_seen: BTreeMap<CatalogVersion, Duration>,
    /// The replicas that each worker has reported holding without being listed for them, sorted.
    unlisted: BTreeMap<WorkerId, Vec<FileId>>,
    /// The files whose moves replace a holder that may return, and are called off if it does.
    displacing: BTreeSet<FileId>,
    stalls: Stalls,
}

impl Progress {
    fn review(&mut self, cx: &ControlContext) {
        let versions = cx.catalog.tables.moves().map(|(_, planned)| planned);
        self.first_seen = versions.map(|it| (it.planned, self.planned_at(it, cx.uptime))).collect();
        self.displacing.retain(|&file| cx.catalog.tables.move_of(file).is_some());
        self.stalls.expire(cx);
    }

    fn planned_at(&self, planned: &ReplicaMove, now: Duration) -> Duration {
        self.first_seen.get(&planned.planned).copied().unwrap_or(now)
    }

    fn unlisted_holders(&self, file: FileId) -> impl Iterator<Item = WorkerId> {
        let holding = self.unlisted.iter().filter(move |(_, files)| files.binary_search(&file).is_ok());
        holding.map(|(&worker, _)| worker)
    }
}

impl Repair {
    pub fn new() -> Self {
        Self {
            has_changed: true,
            received: Vec::new(),
            proposed: CatalogVersion(0),
            given_up: BTreeSet::new(),
            absences: Absences::default(),
            progress: Progress { max_moves_to_worker: MAX_MOVES_TO_WORKER, ..Progress::default() },
            rebalancer: Rebalancer::default(),
        }
    }

    pub fn worker_lost(&mut self, worker: WorkerId) {
        self.set_unlisted(worker, Vec::new());
    }

    pub fn set_unlisted(&mut self, worker: WorkerId, files: Vec<FileId>) {
        self.progress.unlisted.insert(worker, files);
        self.progress.unlisted.retain(|_, files| !files.is_empty());
        self.mark_dirty();
    }

    pub fn set_given_up(&mut self, cx: &ControlContext, sessions: &Sessions, workers: &BTreeSet<WorkerId>) {
        if self.given_up != *workers {
            self.given_up.clone_from(workers);
            self.review_absences(cx, sessions);
        }
    }

    /// Call this at every tick. Returns whether a further member is absent, so that a pass is due now.
    pub fn review_absences(&mut self, cx: &ControlContext, sessions: &Sessions) -> bool {
        let earlier = mem::replace(&mut self.absences, Absences::of(cx, sessions, &self.given_up));
        // Whether a stopping member's files are about to vanish depends on every heartbeat.
        self.has_changed |=
            self.absences != earlier || sessions.stopping().any(|(worker, _)| !worker.is_elastic());
        self.absences.has_more_than(&earlier)
    }

    pub fn mark_dirty(&mut self) {
        self.has_changed = true;
    }

    pub fn received(&mut self, file: FileId, planned: CatalogVersion) {
        self.received.push((file, planned));
    }

    /// Brings the ledger up to date. Call this before each pass.
    pub fn review_ledger(&mut self, cx: &ControlContext, sessions: &mut Sessions, demand: Demand) {
        let mut ledger = mem::take(&mut sessions.ledger);
        if self.has_changed {
            ledger.set_holdings(Holdings::of(cx, &self.absences));
        }
        ledger.review(cx, sessions, &self.absences, demand);
        self.has_changed |= self.rebalancer.review_pressure(cx, &ledger);
        sessions.ledger = ledger;
    }

    pub fn run_pass(
        &mut self,
        cx: &mut ControlContext,
        sessions: &mut Sessions,
        placement: &ReplicaPlacement,
    ) {
        if cx.catalog.version < self.proposed {
            return;
        }
        let mut ledger = mem::take(&mut sessions.ledger);
        self.review_received(cx, sessions);
        if mem::take(&mut self.has_changed) {
            let Plan { moves, immediate, hurried, .. } = self.plan(cx, sessions, placement, &mut ledger);
            self.propose_moves(cx, moves, &immediate);
            hurried
                .into_iter()
                .for_each(|(target, files)| sessions.send(target, WorkerCommand::Hurry(files)));
        }
        // Moves are finished after planning. Otherwise a move planned from a file's old holders could put two
        // replicas in one failure domain.
        let finished = self.received.len().min(MAX_MOVES_IN_ENTRY * 8);
        if finished > 0
            && let Some(version) =
                cx.propose(&CatalogCommand::FinishMoves(self.received[..finished].to_vec()))
        {
            let tables = &cx.catalog.tables;
            for planned in self.received.drain(..finished).filter_map(|(file, _)| tables.move_of(file)) {
                let copied = tables.file(planned.file).filter(|file| !file.is_held_by(planned.to));
                copied.inspect(|file| ledger.expect(planned.to, file.size, cx.uptime));
            }
            self.proposed = version;
        }
        sessions.ledger = ledger;
    }

    fn review_received(&mut self, cx: &ControlContext, sessions: &Sessions) {
        // A target that has died since it reported must not replace a live holder.
        let tables = &cx.catalog.tables;
        self.received
            .retain(|&(file, _)| tables.move_of(file).is_some_and(|it| sessions.has_replica(it.to, file)));
        let mut finished_by = BTreeMap::<WorkerId, usize>::new();
        for planned in self.received.iter().filter_map(|&(file, _)| tables.move_of(file)) {
            *finished_by.entry(planned.to).or_default() += 1;
        }
        finished_by.keys().for_each(|&target| self.progress.stalls.finished(target, cx.uptime));
        if let Some(most) = finished_by.into_values().max() {
            // A move can take two passes to come round, so each pass may see only half of them.
            self.progress.max_moves_to_worker =
                if 2 * most < MAX_MOVES_TO_WORKER { MAX_MOVES_TO_WORKER } else { MAX_MOVES_TO_FAST_WORKER };
        }
    }

    fn plan(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
        ledger: &mut Ledger,
    ) -> Plan {
        self.progress.review(cx);
        let survey = Survey { cx, sessions, absences: &self.absences };
        let mut plan = Pass::plan(survey, placement, ledger, &mut self.progress);
        self.has_changed = plan.has_flaws;
        self.rebalancer.fill_on_return(&plan.displaced);
        // A file for which no disk has room does not hold up rebalancing, which may make that room.
        if !plan.is_busy && !self.absences.may_any_return() && cx.catalog.jobs.all_open().next().is_none() {
            plan.moves = self.rebalancer.plan(cx, sessions, placement, ledger);
            self.has_changed |= self.rebalancer.has_untried_targets();
        }
        plan
    }

    fn propose_moves(&mut self, cx: &mut ControlContext, mut moves: Vec<ReplicaMove>, immediate: &[FileId]) {
        if moves.is_empty() {
            return;
        }
        moves.iter_mut().for_each(|it| it.planned = cx.catalog.version);
        tracing::info!(files = moves.len(), needless = immediate.len(), "planning replica moves");
        let Some(planned) = cx.propose(&CatalogCommand::PlanMoves(moves)) else { return };
        self.proposed = planned;
        if !immediate.is_empty() {
            let finished = immediate.iter().map(|&file| (file, planned)).collect();
            self.proposed = cx.propose(&CatalogCommand::FinishMoves(finished)).unwrap_or(planned);
        }
    }
}
