//! Finds new holders for the files of workers that are dead, draining, or unable to keep a copy.
//!
//! A holder whose own copy is missing or corrupt fetches it again by itself, and the leader hears of it
//! only if that fails. Here the leader only plans moves and confirms them. The targets do the copying,
//! at a pace that yields to jobs. A holder is struck off only in the entry that adds its replacement.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidewater_scheduler::ReplicaPlacement;
use tidewater_types::{ByteCount, FileId, WorkerId};

use super::jobs::Jobs;
use super::links::Links;
use super::rebalance::Rebalancer;
use crate::catalog::{Command, File, FileAt, MOST_COPIES, Move, Table};
use crate::context::Context;
use crate::protocol::Version;

/// While a file has two other copies, a dead holder has this long to come back with its own.
const WAIT_FOR_THE_DEAD: Duration = Duration::from_secs(10);
/// One that stopped in good order is being restarted, perhaps with its machine, and has longer. So does one that
/// died during a job, while that job runs: the disks that repair would read are those that the job waits for.
const WAIT_FOR_THE_STOPPED: Duration = Duration::from_secs(300);
/// A move whose target has failed to fetch the file is given to another after this long.
const RETRY_MOVE_AFTER: Duration = Duration::from_secs(5);
/// And one whose target has said nothing, after this long.
const LONGEST_MOVE: Duration = Duration::from_secs(600);
const MOST_MOVES_IN_ENTRY: usize = 1024;
const MOST_MOVES_TO_WORKER: usize = 32;
/// A failed search for a target looks at every worker, so a survey gives up after this many.
const MOST_FAILED_SEARCHES: usize = 64;
/// Copies leave this much of a disk for the log and for runs.
pub(super) const DISK_RESERVE: ByteCount = ByteCount::mib(16);

pub(super) struct Repair {
    has_changed: bool,
    received: Vec<(FileId, Version)>,
    /// When this leader first saw the moves that were planned at each version.
    planned_at: BTreeMap<Version, Duration>,
    /// Until this entry is applied, a survey would plan from holders and moves that are out of date.
    proposed: Version,
    /// The catalog's version when each worker was last lost. Jobs that were accepted by then were running.
    lost_at: BTreeMap<WorkerId, Version>,
    rebalancer: Rebalancer,
}

/// What the leader knows of one file's copies.
struct Health {
    /// Holders that have their copy and are staying.
    sound: Vec<WorkerId>,
    /// Counts draining holders too.
    readable: usize,
    wanted: usize,
}

impl Repair {
    pub fn new() -> Self {
        Self {
            has_changed: true,
            received: Vec::new(),
            planned_at: BTreeMap::new(),
            proposed: Version(0),
            lost_at: BTreeMap::new(),
            rebalancer: Rebalancer::default(),
        }
    }

    pub fn worker_lost(&mut self, cx: &Context, worker: WorkerId) {
        self.lost_at.retain(|&worker, _| cx.catalog.members.get(worker).is_some());
        self.lost_at.insert(worker, cx.catalog.version);
        self.look_again();
    }

    pub fn look_again(&mut self) {
        self.has_changed = true;
    }

    pub fn received(&mut self, file: FileId, planned: Version) {
        self.received.push((file, planned));
    }

    pub fn survey(&mut self, cx: &mut Context, links: &Links, placement: &ReplicaPlacement) {
        if cx.catalog.version < self.proposed {
            return;
        }
        // A target that has died since it spoke must not take a living holder's place.
        let tables = &cx.catalog.tables;
        self.received.retain(|&(file, _)| tables.move_of(file).is_some_and(|it| links.has_copy(it.to, file)));
        if mem::take(&mut self.has_changed) {
            self.propose_moves(cx, links, placement);
        }
        // This comes last. A move that was planned from a file's old holders could give two replicas one label.
        let finished = self.received.len().min(MOST_MOVES_IN_ENTRY * 8);
        if finished > 0
            && let Some(version) = cx.propose(&Command::FinishMoves(self.received[..finished].to_vec()))
        {
            self.received.drain(..finished);
            self.proposed = version;
        }
    }

    fn propose_moves(&mut self, cx: &mut Context, links: &Links, placement: &ReplicaPlacement) {
        let mut moves = self.plan(cx, links, placement);
        // Planning marks a change again for as long as any file lacks a replica.
        if !self.has_changed && cx.catalog.jobs.all_open().next().is_none() {
            moves = self.rebalancer.plan(cx, links, placement);
        }
        if !moves.is_empty() {
            tracing::info!(files = moves.len(), "planning copies");
            self.proposed = cx.propose(&Command::PlanMoves(moves)).unwrap_or(self.proposed);
        }
    }

    fn plan(&mut self, cx: &Context, links: &Links, placement: &ReplicaPlacement) -> Vec<Move> {
        let tables = &cx.catalog.tables;
        let mut load: BTreeMap<WorkerId, usize> = BTreeMap::new();
        let earlier = mem::take(&mut self.planned_at);
        for (_, planned) in tables.moves() {
            *load.entry(planned.to).or_default() += 1;
            self.planned_at
                .insert(planned.planned, earlier.get(&planned.planned).copied().unwrap_or(cx.awake));
        }
        let (mut urgent, mut others) = (Vec::new(), Vec::new());
        for (at, table, file) in tables.files() {
            let health = Health::of(cx, links, placement, table, file);
            if health.sound.len() >= health.wanted {
                continue;
            }
            self.has_changed = true;
            let needy = if health.readable < 2 { &mut urgent } else { &mut others };
            if needy.len() < MOST_MOVES_IN_ENTRY
                && self.is_due(cx, links, file, &health)
                && !self.is_moving(cx, links, file, &health)
            {
                needy.push((at, file, health));
            }
        }
        let mut moves = Vec::new();
        for needy in [urgent, others] {
            let mut failures = 0;
            for (at, file, health) in needy {
                let has_time = |worker| load.get(&worker).is_none_or(|&count| count < MOST_MOVES_TO_WORKER);
                match health.choose_move(cx, links, placement, (at, file), has_time) {
                    Some(chosen) => {
                        *load.entry(chosen.to).or_default() += 1;
                        moves.push(chosen);
                    }
                    None if failures == MOST_FAILED_SEARCHES => break,
                    None => failures += 1,
                }
            }
        }
        moves
    }

    fn is_due(&self, cx: &Context, links: &Links, file: &File, health: &Health) -> bool {
        let interrupted_a_job = |holder| {
            let lost_at = self.lost_at.get(&holder);
            lost_at.is_some_and(|&at| cx.catalog.jobs.all_open().any(|job| job.accepted <= at))
        };
        let wait = |holder| match links.has_stopped(holder) || interrupted_a_job(holder) {
            true => WAIT_FOR_THE_STOPPED,
            false => WAIT_FOR_THE_DEAD,
        };
        let just_died = |holder| links.down_since(holder).is_some_and(|at| cx.awake - at < wait(holder));
        let may_return = file.holders().filter(|&holder| just_died(holder)).count();
        health.readable == 1 || (health.readable > 1 && health.sound.len() + may_return < health.wanted)
    }

    /// Whether the file has a move that adds a replica, and that may still be expected to finish.
    fn is_moving(&self, cx: &Context, links: &Links, file: &File, health: &Health) -> bool {
        let adds_a_replica = |planned: &&Move| planned.from.is_none_or(|from| !health.sound.contains(&from));
        cx.catalog.tables.move_of(file.id).filter(adds_a_replica).is_some_and(|planned| {
            let age = self.planned_at.get(&planned.planned).map_or(Duration::ZERO, |&at| cx.awake - at);
            age < if links.has_copy(planned.to, file.id) { LONGEST_MOVE } else { RETRY_MOVE_AFTER }
        })
    }
}

impl Health {
    fn of(cx: &Context, links: &Links, placement: &ReplicaPlacement, table: &Table, file: &File) -> Self {
        let mut sound: Vec<_> = file.holders().filter(|&holder| links.has_copy(holder, file.id)).collect();
        let readable = sound.len();
        sound.retain(|&holder| !cx.catalog.members.is_draining(holder));
        Self {
            sound,
            readable,
            wanted: usize::from(table.copies).min(placement.failure_domain_count()).clamp(1, MOST_COPIES),
        }
    }

    fn choose_move(
        &self,
        cx: &Context,
        links: &Links,
        placement: &ReplicaPlacement,
        (at, file): (FileAt, &File),
        has_time: impl Fn(WorkerId) -> bool,
    ) -> Option<Move> {
        let usable = |worker| {
            let has_room = links.get(worker).is_some_and(|link| {
                link.is_staying() && !link.lacks(file.id) && link.vitals.free_disk > file.size + DISK_RESERVE
            });
            has_room && !file.is_held_by(worker) && has_time(worker)
        };
        let to = placement.choose(&self.sound, self.sound.len() + 1, file.id.0, usable).pop()?;
        let label = |worker| cx.catalog.members.get(worker).map(|member| &member.failure_domain);
        let unsound = || file.holders().filter(|holder| !self.sound.contains(holder));
        let is_full = file.holders().count() >= self.wanted;
        let least_use =
            || unsound().min_by_key(|&holder| links.has_copy(holder, file.id)).filter(|_| is_full);
        let from = unsound().find(|&holder| label(holder) == label(to)).or_else(least_use);
        Some(Move { file: at, from, to, planned: Version::default() })
    }
}

/// Asks for each draining worker to be removed once no file, job or upload needs it. Consensus then
/// waits until the rest can do without its vote.
pub(super) fn finish_drains(cx: &mut Context, links: &Links, jobs: &Jobs, placement: &ReplicaPlacement) {
    let (members, tables) = (&cx.catalog.members, &cx.catalog.tables);
    let may_leave = |&(worker, since): &(WorkerId, Version)| {
        let is_missed = |(_, table, file): (FileAt, &Table, &File)| {
            file.is_held_by(worker) && !is_lost(links, file) && {
                let health = Health::of(cx, links, placement, table, file);
                health.sound.len() < health.wanted
            }
        };
        cx.catalog.jobs.oldest_upload().is_none_or(|began| began > since)
            && !jobs.need(worker)
            && !tables.files().any(is_missed)
    };
    let leaving: Vec<_> = members.draining().filter(may_leave).collect();
    for (worker, _) in leaving {
        // If it is refused, the next round of chores tries again.
        let _ = cx.consensus.remove(cx.now, worker);
    }
}

/// Whether every holder is up and has said that it has no sound copy and cannot fetch one.
fn is_lost(links: &Links, file: &File) -> bool {
    file.holders().all(|holder| links.get(holder).is_some_and(|link| link.lacks(file.id)))
}
