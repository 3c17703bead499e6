//! Moves replicas to workers that hold far less than their share of all tables, and off disks that are much fuller than most.
//!
//! Map tasks run where their input is, so a worker with no replicas leaves its share of the map to the others.
//! That is the state of a worker that is new, that has lost its disk, or that came back after it was given up.
//!
//! A replica moves to it first if the file's other holders are in one of the target's copysets. In that way a
//! worker that comes back gets its own files again, and the copysets that repair added disappear. Each new
//! copyset is one more way to lose a file, so other replicas move only if the target would otherwise remain
//! underloaded. Files are otherwise taken in the order of their ids, which are random, so it gets its part of each table.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_scheduler::{Fit, ReplicaPlacement};
use tidewater_types::WorkerId;

use super::ledger::{Ledger, Need};
use super::sessions::Sessions;
use crate::catalog::{FileRef, ReplicaMove, TableFile, TableStatus};
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

/// A worker with less than this part of its share is filled up to its share.
const UNDERLOADED_PERCENT: u64 = 60;
/// No holder gives up so much that it falls below this part.
const MIN_DONOR_PERCENT: u64 = 90;
/// With fewer replicas than this for each worker, none is underloaded.
const MIN_REPLICAS_PER_WORKER: usize = 4;
/// The limit on moves in progress to one worker. The next constant limits the targets that one pass fills.
const MAX_MOVES_TO_WORKER: usize = 64;
const MAX_TARGETS: usize = 8;
/// One pass looks for a target for at most this many replicas on tight disks.
const MAX_SHED_FILES: usize = 256;
/// A disk gives up replicas once it has been tight for this long with no large job open, by when runs and earlier moves no longer distort that.
const TIME_UNDER_PRESSURE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Rebalancer {
    /// The workers that are being filled.
    targets: BTreeSet<WorkerId>,
    /// Those for which no move was found. They are skipped until a pass has had time for all the others.
    fruitless: BTreeSet<WorkerId>,
    /// The workers on tight disks, each with the time from which it is to give up replicas.
    tight: BTreeMap<WorkerId, Duration>,
    pressed: BTreeSet<WorkerId>,
    /// Varies the files that successive passes try to shed.
    rounds: usize,
}

/// One pass, and how much each worker would hold after its moves.
struct Balance<'a> {
    cx: &'a ControlContext,
    placement: &'a ReplicaPlacement,
    ledger: &'a mut Ledger,
    shares: BTreeMap<WorkerId, u64>,
    bytes: BTreeMap<WorkerId, u64>,
    incoming: BTreeMap<WorkerId, usize>,
    moves: BTreeMap<(CatalogVersion, u32), ReplicaMove>,
}

impl Rebalancer {
    /// Returns whether a further worker is to give up replicas, so that a pass is due.
    pub fn review_pressure(&mut self, cx: &ControlContext, ledger: &Ledger) -> bool {
        let due = |worker| self.tight.get(&worker).copied().unwrap_or(cx.uptime + TIME_UNDER_PRESSURE);
        self.tight = ledger
            .tight()
            .into_iter()
            .filter(|_| ledger.is_calm())
            .map(|worker| (worker, due(worker)))
            .collect();
        let pressed = self.tight.iter().filter(|&(_, &due)| cx.uptime >= due).map(|(&worker, _)| worker);
        let earlier = std::mem::replace(&mut self.pressed, pressed.collect());
        !self.pressed.is_subset(&earlier)
    }

    /// Has these workers filled up to their shares, even if they lack only a little.
    pub fn fill_on_return(&mut self, workers: &BTreeSet<WorkerId>) {
        self.targets.extend(workers);
    }

    /// These moves are carried out like those of repair. Only files whose holders all have their replicas are moved.
    pub fn plan(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
        ledger: &mut Ledger,
    ) -> Vec<ReplicaMove> {
        let mut incoming = BTreeMap::<WorkerId, usize>::new();
        cx.catalog.tables.moves().for_each(|(_, planned)| *incoming.entry(planned.to).or_default() += 1);
        let mut shares = ledger.shares();
        shares.retain(|&worker, _| !cx.catalog.members.is_draining(worker));
        let bytes = shares.keys().map(|&worker| (worker, ledger.stored(worker).0)).collect();
        let mut balance = Balance { cx, placement, ledger, shares, bytes, incoming, moves: BTreeMap::new() };

        let earlier = std::mem::take(&mut self.targets);
        self.targets = balance.underloaded(|worker| earlier.contains(&worker)).collect();
        let mut filled = 0;
        for &target in &self.targets {
            let has_time =
                balance.incoming.get(&target).is_none_or(|&count| count <= MAX_MOVES_TO_WORKER / 2);
            if filled < MAX_TARGETS && has_time && !self.fruitless.contains(&target) {
                filled += 1;
                let planned = balance.moves.len();
                balance.fill(sessions, target);
                self.fruitless.extend((balance.moves.len() == planned).then_some(target));
            }
        }
        if filled < MAX_TARGETS {
            self.fruitless.clear();
        }
        if balance.moves.is_empty() && !self.pressed.is_empty() {
            self.rounds += 1;
            balance.shed(sessions, &self.pressed, self.rounds);
        }
        if !balance.moves.is_empty() {
            self.tight.clear();
        }
        balance.moves.into_values().collect()
    }

    pub fn has_untried_targets(&self) -> bool {
        !self.fruitless.is_empty()
    }
}

impl<'a> Balance<'a> {
    fn underloaded(&self, is_being_filled: impl Fn(WorkerId) -> bool) -> impl Iterator<Item = WorkerId> {
        let named = self.cx.catalog.tables.iter().filter(|(_, table)| table.status == TableStatus::Named);
        let replicas: usize = named.map(|(_, table)| table.files.len() * usize::from(table.replicas)).sum();
        let can_be_even = replicas >= MIN_REPLICAS_PER_WORKER * self.shares.len();
        self.shares.keys().copied().filter(move |&worker| {
            can_be_even
                && self.is_below(worker, if is_being_filled(worker) { 100 } else { UNDERLOADED_PERCENT })
        })
    }

    fn is_below(&self, worker: WorkerId, percent: u64) -> bool {
        self.bytes[&worker].saturating_mul(100) < self.shares[&worker].saturating_mul(percent)
    }

    /// By how much a worker is over its share.
    fn excess(&self, worker: WorkerId) -> i128 {
        i128::from(self.bytes[&worker]) - i128::from(self.shares[&worker])
    }

    fn movable(&self, sessions: &Sessions) -> impl Iterator<Item = (FileRef, &'a TableFile)> {
        let tables = &self.cx.catalog.tables;
        let is_whole =
            |file: &TableFile| file.holders().all(|it| sessions.has_confirmed_replica(it, file.id));
        let named = tables.files().filter(|(_, table, _)| table.status == TableStatus::Named);
        named.map(|(at, _, file)| (at, file)).filter(move |(at, file)| {
            tables.move_of(file.id).is_none()
                && !self.moves.contains_key(&(at.version, at.position))
                && is_whole(file)
        })
    }

    fn has_room(&self, target: WorkerId, file: &TableFile) -> bool {
        self.incoming.get(&target).is_none_or(|&count| count < MAX_MOVES_TO_WORKER)
            && self
                .ledger
                .rate_for_copy(target, file.size, Need::Routine)
                .is_some_and(|it| it.fit == Fit::Ample)
    }

    fn add_move(&mut self, at: FileRef, file: &TableFile, from: WorkerId, to: WorkerId) {
        self.bytes.entry(from).and_modify(|held| *held = held.saturating_sub(file.size.0));
        self.bytes.entry(to).and_modify(|held| *held += file.size.0);
        *self.incoming.entry(to).or_default() += 1;
        self.ledger.plan_copy(to, file.size, Need::Routine);
        let planned = ReplicaMove { file: at, from: Some(from), to, planned: CatalogVersion::default() };
        self.moves.insert((at.version, at.position), planned);
    }

    fn fill(&mut self, sessions: &Sessions, target: WorkerId) {
        let placement = self.placement;
        let copysets = placement.partners(target);
        let shared = |file: &TableFile, partners: &[WorkerId]| {
            file.holders().filter(|it| partners.contains(it)).count()
        };
        let others = self.movable(sessions).filter(|(_, file)| !file.is_held_by(target));
        let mut candidates = Vec::from_iter(others.filter_map(|(at, file)| {
            Some((at, file, &copysets.iter().max_by_key(|partners| shared(file, partners))?[..]))
        }));
        let is_on_a_copyset = |file: &TableFile| {
            let sets = file.holders().take(1).flat_map(|first| placement.partners(first));
            sets.into_iter().any(|partners| shared(file, &partners) + 1 == file.holders().count())
        };
        candidates.sort_by_cached_key(|&(_, file, partners)| {
            (Reverse(shared(file, partners)), is_on_a_copyset(file), file.id)
        });

        let suited = candidates.iter().filter(|(_, file, partners)| shared(file, partners) > 0);
        let suited = suited.map(|&(at, file, partners)| (at, file, partners, 100));
        let any = candidates.iter().map(|&(at, file, _)| (at, file, &[][..], UNDERLOADED_PERCENT));
        for (at, file, partners, goal_percent) in suited.chain(any) {
            if !self.is_below(target, goal_percent) {
                break;
            }
            if !self.moves.contains_key(&(at.version, at.position))
                && self.has_room(target, file)
                && let Some(from) = self.donor(file, target, partners)
            {
                self.add_move(at, file, from, target);
            }
        }
    }

    /// Chooses the holder outside the copyset that gives up its replica.
    fn donor(&self, file: &TableFile, target: WorkerId, partners: &[WorkerId]) -> Option<WorkerId> {
        let domain = |worker| self.cx.catalog.members.get(worker).map(|member| &member.failure_domain);
        let can_give = |&donor: &WorkerId| {
            let left = self.bytes[&donor].saturating_sub(file.size.0);
            left.saturating_mul(100) >= self.shares[&donor].saturating_mul(MIN_DONOR_PERCENT)
                && self.evens_out(file, donor, target)
                && file.holders().all(|holder| holder == donor || domain(holder) != domain(target))
                && !partners.contains(&donor)
        };
        let present = file.holders().filter(|holder| self.shares.contains_key(holder));
        present.filter(can_give).max_by_key(|&donor| self.excess(donor))
    }

    /// The donor must remain fuller than the target, so moves cannot form a cycle.
    fn evens_out(&self, file: &TableFile, donor: WorkerId, target: WorkerId) -> bool {
        self.excess(donor) - self.excess(target) >= 2 * i128::from(file.size.0)
    }

    /// Places replicas of the `pressed` workers anew, on workers that are below their shares.
    fn shed(&mut self, sessions: &Sessions, pressed: &BTreeSet<WorkerId>, round: usize) {
        let is_donor = |holder: &WorkerId| pressed.contains(holder) && self.shares.contains_key(holder);
        let mut files =
            Vec::from_iter(self.movable(sessions).filter(|(_, file)| file.holders().any(|it| is_donor(&it))));
        files.sort_unstable_by_key(|(_, file)| file.id.0.rotate_left(round as u32));
        for (at, file) in files.into_iter().take(MAX_SHED_FILES) {
            let donors = file.holders().filter(|it| pressed.contains(it) && self.shares.contains_key(it));
            let Some(from) = donors.max_by_key(|&it| self.excess(it)).filter(|&it| self.excess(it) > 0)
            else {
                continue;
            };
            let others = Vec::from_iter(file.holders().filter(|&holder| holder != from));
            let rate = |worker| {
                let is_suited = self.shares.contains_key(&worker)
                    && self.excess(worker) < 0
                    && self.evens_out(file, from, worker)
                    && self.ledger.disk_number(worker) != self.ledger.disk_number(from);
                (is_suited && self.has_room(worker, file)).then(Default::default)
            };
            if let Some(to) = self.placement.place(&others, None, others.len() + 1, file.id.0, rate).pop() {
                self.add_move(at, file, from, to);
            }
        }
    }
}
