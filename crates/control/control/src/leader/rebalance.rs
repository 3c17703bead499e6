//! Moves replicas to workers that hold far less than their share of a table.
//!
//! Map tasks run where their input is, so a worker with no replicas leaves its share of the map to the others.
//! That is the state of a worker that is new, that has lost its disk, or that came back after repair had replaced it.
//!
//! A replica moves first if the file's other holders are in one of the target's copysets. In that way a
//! worker that comes back gets its own files again, and the copysets that repair added disappear. Each new
//! copyset is one more way to lose a file, so other replicas move only if the target would otherwise remain
//! underloaded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::WorkerId;

use super::sessions::Sessions;
use crate::catalog::{FileRef, ReplicaMove, TableFile, TableVersion};
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

/// A worker with less than this share of the mean is filled up to the mean.
const UNDERLOADED_PERCENT: u64 = 60;
/// No holder gives up so much that it falls below this share.
const MIN_DONOR_PERCENT: u64 = 90;
/// The limit on moves in progress to one worker. The next constant limits the targets of one pass.
const MAX_MOVES_TO_WORKER: usize = 64;
const MAX_TARGETS: usize = 8;

#[derive(Default)]
pub(super) struct Rebalancer {
    /// The workers that are being filled, for each version of a table.
    targets: BTreeSet<(CatalogVersion, WorkerId)>,
    /// Those for which no move was found. They are skipped until a pass has had time for all the others.
    fruitless: BTreeSet<(CatalogVersion, WorkerId)>,
}

/// How much of one table each worker holds, as if the planned moves had finished.
struct TableLoad<'a> {
    cx: &'a ControlContext,
    sessions: &'a Sessions,
    version: CatalogVersion,
    table: &'a TableVersion,
    bytes: BTreeMap<WorkerId, u64>,
    mean: u64,
}

impl Rebalancer {
    /// Call this only while every file has all its replicas. These moves are then carried out like those of
    /// repair.
    pub fn plan(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        placement: &ReplicaPlacement,
    ) -> Vec<ReplicaMove> {
        let tables = &cx.catalog.tables;
        let mut incoming = BTreeMap::<WorkerId, usize>::new();
        tables.moves().for_each(|(_, planned)| *incoming.entry(planned.to).or_default() += 1);
        let earlier = std::mem::take(&mut self.targets);
        let mut moves: Vec<ReplicaMove> = Vec::new();
        let mut passes = 0;
        for (version, table) in tables.names().filter_map(|(_, it)| Some((it, tables.get(it)?))) {
            let mut load = TableLoad::of(cx, sessions, version, table);
            let targets: Vec<_> = load.underloaded(|worker| earlier.contains(&(version, worker))).collect();
            for target in targets {
                self.targets.insert((version, target));
                let under_way = incoming.entry(target).or_default();
                if passes < MAX_TARGETS
                    && *under_way <= MAX_MOVES_TO_WORKER / 2
                    && !self.fruitless.contains(&(version, target))
                {
                    let planned = load.fill(target, placement, MAX_MOVES_TO_WORKER - *under_way, &moves);
                    passes += 1;
                    self.fruitless.extend(planned.is_empty().then_some((version, target)));
                    *under_way += planned.len();
                    moves.extend(planned);
                }
            }
        }
        if passes < MAX_TARGETS {
            self.fruitless.clear();
        }
        moves
    }

    pub fn has_untried_targets(&self) -> bool {
        !self.fruitless.is_empty()
    }
}

impl<'a> TableLoad<'a> {
    fn of(
        cx: &'a ControlContext,
        sessions: &'a Sessions,
        version: CatalogVersion,
        table: &'a TableVersion,
    ) -> Self {
        let is_active = |id: &WorkerId| sessions.get(*id).is_some_and(|session| session.is_active());
        let workers = cx.catalog.members.active().map(|member| member.id).filter(is_active);
        let mut bytes: BTreeMap<WorkerId, u64> = workers.map(|worker| (worker, 0)).collect();
        for file in &table.files {
            let planned = cx.catalog.tables.move_of(file.id).filter(|it| bytes.contains_key(&it.to));
            let active = file.holders().filter(|&holder| planned.is_none_or(|it| it.from != Some(holder)));
            for holder in active.chain(planned.map(|it| it.to)) {
                bytes.entry(holder).and_modify(|held| *held += file.size.0);
            }
        }
        let mean = bytes.values().sum::<u64>() / bytes.len().max(1) as u64;
        Self { cx, sessions, version, table, bytes, mean }
    }

    /// Returns the workers to fill. A table with only a few files per worker cannot be balanced, and is left
    /// alone.
    fn underloaded(&self, is_being_filled: impl Fn(WorkerId) -> bool) -> impl Iterator<Item = WorkerId> {
        const MIN_REPLICAS_PER_WORKER: usize = 4;
        let is_large = self.table.files.len() * usize::from(self.table.replicas)
            >= MIN_REPLICAS_PER_WORKER * self.bytes.len();
        self.bytes.iter().filter_map(move |(&worker, &held)| {
            let percent = if is_being_filled(worker) { 100 } else { UNDERLOADED_PERCENT };
            (is_large && 100 * held < percent * self.mean).then_some(worker)
        })
    }

    /// Plans up to `limit` moves to `target`, of files that are not among the `planned`.
    fn fill(
        &mut self,
        target: WorkerId,
        placement: &ReplicaPlacement,
        limit: usize,
        planned: &[ReplicaMove],
    ) -> Vec<ReplicaMove> {
        let Some(session) = self.sessions.get(target) else { return Vec::new() };
        let copysets = placement.partners(target);
        let shared = |file: &TableFile, partners: &[WorkerId]| {
            file.holders().filter(|it| partners.contains(it)).count()
        };
        let is_free = |at: FileRef, file: &TableFile| {
            self.cx.catalog.tables.move_of(file.id).is_none() && planned.iter().all(|it| it.file != at)
        };
        let files = (0..).zip(&self.table.files);
        let mut candidates: Vec<(FileRef, &TableFile, &[WorkerId])> = files
            .filter_map(|(position, file)| {
                let nearest = copysets.iter().max_by_key(|partners| shared(file, partners))?;
                Some((FileRef { version: self.version, position }, file, &nearest[..]))
            })
            .filter(|&(at, file, _)| !file.is_held_by(target) && is_free(at, file))
            .collect();
        let is_on_a_copyset = |file: &TableFile| {
            let sets = file.holders().take(1).flat_map(|first| placement.partners(first));
            sets.into_iter().any(|partners| shared(file, &partners) + 1 == file.holders().count())
        };
        candidates.sort_by_cached_key(|&(_, file, partners)| {
            (Reverse(shared(file, partners)), is_on_a_copyset(file))
        });

        // Half of the free disk is left for runs.
        let mut room = (session.resources.free_disk.0 / 2).min(session.room_for_replicas().0);
        let mut moves: Vec<ReplicaMove> = Vec::new();
        let suited = candidates.iter().filter(|(_, file, partners)| shared(file, partners) > 0);
        let suited = suited.map(|&(at, file, partners)| (at, file, partners, 100));
        let any = candidates.iter().map(|&(at, file, _)| (at, file, &[][..], UNDERLOADED_PERCENT));
        for (at, file, partners, goal_percent) in suited.chain(any) {
            if moves.len() == limit || 100 * self.bytes[&target] >= goal_percent * self.mean {
                break;
            }
            if moves.iter().any(|it| it.file == at) {
                continue;
            }
            if let Some(from) = self.donor(file, target, partners).filter(|_| file.size.0 <= room) {
                self.bytes.entry(from).and_modify(|held| *held -= file.size.0);
                self.bytes.entry(target).and_modify(|held| *held += file.size.0);
                room -= file.size.0;
                moves.push(ReplicaMove {
                    file: at,
                    from: Some(from),
                    to: target,
                    planned: CatalogVersion::default(),
                });
            }
        }
        moves
    }

    /// Chooses the holder outside the copyset that gives up its replica. The donor must remain fuller than
    /// the target, so moves cannot form a cycle.
    fn donor(&self, file: &TableFile, target: WorkerId, partners: &[WorkerId]) -> Option<WorkerId> {
        let domain = |worker| self.cx.catalog.members.get(worker).map(|member| &member.failure_domain);
        let can_give = |&donor: &WorkerId| {
            let left = self.bytes.get(&donor).map_or(0, |held| held.saturating_sub(file.size.0));
            let others = || file.holders().filter(move |&holder| holder != donor);
            100 * left >= MIN_DONOR_PERCENT * self.mean
                && left >= self.bytes[&target] + file.size.0
                && others().all(|holder| domain(holder) != domain(target))
                && !partners.contains(&donor)
        };
        file.holders().filter(can_give).max_by_key(|donor| self.bytes[donor])
    }
}
