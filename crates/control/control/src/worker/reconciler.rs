//! Reconciles this disk with the catalog. It fetches the replicas that the worker should hold, and deletes
//! the rest.
//!
//! The leader never commands the deletion of a table's replica, because a command can arrive late. Each worker decides for itself, by one
//! rule: **a replica of a table's file is deleted only after the file's holders have verified theirs.** Until then it is
//! kept even if it is corrupt, because its other pages may be the last. A drain needs no rule of its own. The leader moves
//! the worker's replicas, which makes them surplus, and the drain ends when the folder is empty.
//!
//! A file that no table has is deleted once the job or upload that created it has ended. The catalog can tell that only
//! if it has reached a version that the leader confirmed as current *after the file was seen here*. Whatever creates a
//! file is in the log before the file is written, so such a catalog knows of it, however old this disk is. Only the files of a
//! save's redone tasks can go sooner, when the leader names them as strays.
//!
//! If the holders cannot verify a file, the worker offers its surplus replica to repair, which may list it again. A
//! corrupt one is first rebuilt from the pages that are intact on any worker. A move's target always fetches the file,
//! which only reads the replica if an intact one is here already.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_memory::FileMap;
use tidewater_types::{ByteCount, FileId, JobId, StoredFile, WorkerId};

use super::file_queue::{FileQueue, QueuedFile};
use super::verifier::Verifier;
use crate::catalog::{TableFile, TableVersion};
use crate::channel::Channel;
use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::message::{OwnedFiles, WorkerEvent};
use crate::protocol::CatalogVersion;

/// A sweep visits every file in the catalog, so changes that come close together share one sweep.
const SWEEP_INTERVAL: Duration = Duration::from_millis(300);
const MAX_REPORTED_FILES: usize = 4096;
/// A surplus is verified ahead of the jobs while the free disk is less than this many times its size, since they need its space.
const FREE_DISK_PER_SURPLUS: u64 = 32;

#[derive(Default)]
pub(crate) struct ReplicaReconciler {
    files: FileMap<HeldReplica>,
    arrivals: Arrivals,
    has_changed: bool,
    next_sweep: Duration,
    /// The listed replicas to fetch, and the corrupt surplus ones to rebuild.
    fetches: FileQueue,
    /// The running fetches of [`crate::message::WorkerCommand::FetchFile`].
    fetches_for_jobs: BTreeMap<FileId, JobId>,
    /// See [`crate::message::WorkerCommand::Hurry`].
    endangered: BTreeSet<FileId>,
    /// The files that are being moved here, and whose fetch has succeeded.
    fetched: BTreeSet<FileId>,
    /// The files that came here in place of a dead holder, with that holder, until the others have verified theirs.
    replaced: BTreeMap<FileId, WorkerId>,
    /// The files whose other holders must verify theirs. This runs beside any fetch, so repair never waits for it.
    verifications: FileQueue,
    pub(super) verifier: Verifier,
    /// The files that have been verified since the last sweep. A verification counts for only one sweep.
    verified: BTreeSet<FileId>,
    pub(super) free_disk: ByteCount,
    /// See [`crate::message::WorkerResources::surplus_disk`].
    pub(super) surplus: ByteCount,
    /// What the leader has been told in this session.
    reported: ReplicaReport,
}

struct HeldReplica {
    owner: JobId,
    /// See [`Arrivals`].
    arrival: u64,
    is_intact: bool,
    state: ReplicaState,
}

/// What a replica is to the catalog, as of the last sweep.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplicaState {
    /// No table has the file.
    Unreferenced,
    /// A table lists this worker as a holder of the file, or as the target of its move.
    Listed,
    /// A table has the file, and lists only other workers.
    Surplus,
    Deleting,
}

/// Numbers the files as they arrive, and tracks which of them the catalog is new enough to know of.
#[derive(Default)]
struct Arrivals {
    latest: u64,
    known: u64,
    is_query_pending: bool,
    /// The leader's answer: a catalog of this version knows of the arrivals up to this one.
    answer: Option<(CatalogVersion, u64)>,
}

#[derive(Default)]
struct ReplicaReport {
    missing: Vec<FileId>,
    received: BTreeSet<(FileId, CatalogVersion)>,
    unlisted: Vec<FileId>,
    unverified_for: Vec<WorkerId>,
    is_drained: bool,
}

impl ReplicaReconciler {
    pub(super) fn new(incarnation: u64) -> Self {
        Self { verifier: Verifier::new(incarnation), ..Self::default() }
    }

    pub fn stored(&mut self, file: FileId, owner: JobId) {
        // The deletion has yet to happen, and will remove this replica too.
        if self.state_of(file) == Some(ReplicaState::Deleting) {
            return;
        }
        self.arrivals.latest += 1;
        let state = ReplicaState::Unreferenced;
        self.files.insert(file, HeldReplica { owner, arrival: self.arrivals.latest, is_intact: true, state });
        self.has_changed = true;
    }

    pub fn replica_count(&self) -> usize {
        self.files.len()
    }

    pub fn damaged(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|local| local.is_intact = false);
        self.has_changed = true;
    }

    pub fn gone(&mut self, file: FileId) {
        self.files.remove(&file);
        self.has_changed = true;
    }

    pub(super) fn fetch_for_job(&mut self, cx: &mut ControlContext, job: JobId, file: StoredFile) {
        if !self.fetches.is_running(file.id) && self.fetches_for_jobs.insert(file.id, job).is_none() {
            cx.act(ControlAction::FetchReplica(file));
        }
    }

    pub(super) fn fetch_ended(
        &mut self,
        cx: &ControlContext,
        events: &mut Channel<WorkerEvent>,
        file: FileId,
        has_succeeded: bool,
    ) {
        let has_succeeded = has_succeeded && self.has(file);
        if let Some(job) = self.fetches_for_jobs.remove(&file) {
            events.push(WorkerEvent::FetchEnded { job, file, has_succeeded });
        }
        if self.fetches.ended(file, has_succeeded, cx.now) && has_succeeded {
            self.fetched.insert(file);
        }
        self.has_changed = true;
    }

    fn verification_ended(&mut self, cx: &ControlContext, file: FileId, are_intact: bool) {
        if self.verifications.ended(file, are_intact, cx.now)
            && are_intact
            && self.replaced.remove(&file).is_none()
        {
            self.verified.insert(file);
        }
        self.has_changed = true;
    }

    /// Returns the files of an open job, the oldest ones if they are very many.
    pub(super) fn files_of(&self, owner: JobId) -> OwnedFiles {
        let owned = self.files.iter().filter(|(_, local)| local.owner == owner);
        let mut owned = Vec::from_iter(owned.map(|(&file, local)| (local.arrival, file)));
        owned.sort_unstable();
        OwnedFiles { owner, files: owned.iter().take(MAX_REPORTED_FILES).map(|&(_, file)| file).collect() }
    }

    /// Deletes files of an open job. An earlier job may have had its id, so any that a table has are kept.
    pub(super) fn discard(&mut self, cx: &mut ControlContext, OwnedFiles { owner, files }: OwnedFiles) {
        let mut strays = BTreeSet::from_iter(files.into_iter().filter(|_| cx.catalog.jobs.is_open(owner)));
        cx.catalog.tables.files().for_each(|(_, _, file)| _ = strays.remove(&file.id));
        strays.retain(|file| {
            let local = self
                .files
                .get_mut(file)
                .filter(|it| it.owner == owner && it.state == ReplicaState::Unreferenced);
            local.map(|local| local.state = ReplicaState::Deleting).is_some()
        });
        if !strays.is_empty() {
            cx.act(ControlAction::DeleteFiles(Vec::from_iter(strays)));
        }
    }

    pub(super) fn hurry(&mut self, files: Vec<FileId>) {
        self.endangered = BTreeSet::from_iter(files);
        self.has_changed = true;
    }

    pub(super) fn mark_dirty(&mut self) {
        self.has_changed = true;
    }

    /// Reports the missing replicas at once, so that the leader knows them when it hears that the worker is ready.
    pub(super) fn begin_session(
        &mut self,
        cx: &ControlContext,
        events: &mut Channel<WorkerEvent>,
        down: &BTreeSet<WorkerId>,
    ) {
        self.arrivals.is_query_pending = false;
        self.has_changed = true;
        self.reported = ReplicaReport::default();
        // No sweep runs between sessions, so these may be old.
        self.verified.clear();
        self.verifier.begin_session();
        let ReplicaReport { missing, unverified_for, .. } = self.sweep(cx, down);
        self.report(ReplicaReport { missing, unverified_for, ..ReplicaReport::default() }, events);
    }

    pub(super) fn handle_current_version(&mut self, query_id: u64, version: CatalogVersion) {
        self.arrivals.is_query_pending = false;
        self.arrivals.answer = Some((version, query_id));
    }

    pub(super) fn tick(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        down: &BTreeSet<WorkerId>,
    ) {
        if let Some((_, known)) = self.arrivals.answer.take_if(|(version, _)| *version <= cx.catalog.version)
        {
            self.arrivals.known = known;
            self.has_changed = true;
        }
        let has_retries = self.fetches.has_failures() || self.verifications.has_failures();
        let is_hurried = self.fetches.is_idle()
            && self.endangered.iter().any(|&file| {
                is_target(cx, file) && self.needs_fetch(cx, file) && !self.fetches.has_failed(file)
            });
        if cx.now < self.next_sweep && !is_hurried || !(mem::take(&mut self.has_changed) || has_retries) {
            return;
        }
        self.next_sweep = cx.now + SWEEP_INTERVAL;
        let report = self.sweep(cx, down);
        self.report(report, events);
        self.collect_garbage(cx, events);
    }

    /// Starts the next fetch and the next verification. The catalog may have changed since they were queued, and a swap
    /// may have put another file in their place.
    pub(super) fn start_next(&mut self, cx: &mut ControlContext, down: &BTreeSet<WorkerId>) {
        while let Some(queued @ QueuedFile { id, at, .. }) = self.fetches.pop(cx) {
            let Some(file) = cx.catalog.tables.file(at).filter(|it| it.id == id && self.needs_fetch(cx, id))
            else {
                continue;
            };
            let mut stored = file.stored();
            stored.holders.retain(|&holder| holder != cx.me);
            let action = match self.state_of(id) {
                // The end of that fetch causes another sweep.
                _ if self.fetches_for_jobs.contains_key(&id) => continue,
                _ if is_listed(cx, file) => ControlAction::FetchReplica(stored),
                Some(ReplicaState::Surplus) => ControlAction::RebuildReplica(stored),
                _ => continue,
            };
            self.fetches.start(queued, file.size, cx.now);
            cx.act(action);
        }
        if let Some((file, are_intact)) = self.verifier.take_outcome(cx, down) {
            self.verification_ended(cx, file, are_intact);
        }
        while let Some(queued @ QueuedFile { id, at, .. }) = self.verifications.pop(cx) {
            if let Some((table, file)) = cx.catalog.tables.get(at.version).zip(cx.catalog.tables.file(at))
                && file.id == id
                && (self.replaced.contains_key(&id)
                    || !is_listed(cx, file) && has_enough_holders(cx, table, file, down))
            {
                let stored = StoredFile { holders: live_holders(cx, file, down).collect(), ..file.stored() };
                self.verifications.start(queued, file.size, cx.now);
                self.verifier.ask_holders(stored);
            }
        }
    }

    fn state_of(&self, file: FileId) -> Option<ReplicaState> {
        self.files.get(&file).map(|local| local.state)
    }

    pub(super) fn has(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|local| local.is_intact && local.state != ReplicaState::Deleting)
    }

    /// A file that is being deleted is fetched only afterwards, because the deletion could remove the new replica. A
    /// move's source must not be given up for a replica that was here already, and that no one has read.
    fn needs_fetch(&self, cx: &ControlContext, file: FileId) -> bool {
        self.files.get(&file).is_none_or(|local| {
            local.state != ReplicaState::Deleting
                && (!local.is_intact || (is_target(cx, file) && !self.fetched.contains(&file)))
        })
    }

    /// Gives every replica its state, refills the queues, and returns what the leader should know.
    fn sweep(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) -> ReplicaReport {
        for local in self.files.values_mut().filter(|local| local.state != ReplicaState::Deleting) {
            local.state = ReplicaState::Unreferenced;
        }
        self.fetched.retain(|&file| is_target(cx, file));
        self.fetches.begin_refill();
        self.verifications.begin_refill();
        let missing = self.sweep_listed(cx, down);
        let unlisted = self.sweep_surplus(cx, down);
        let unverified_for = self.sweep_replaced(cx, down);
        self.fetches.end_refill();
        self.verifications.end_refill();
        let moves =
            cx.catalog.tables.moves().filter(|&(file, _)| self.fetched.contains(&file) && self.has(file));
        let received = moves.map(|(file, planned)| (file, planned.planned)).collect();
        let is_drained = cx.catalog.members.is_draining(cx.me)
            && self.files.is_empty()
            && self.fetches.is_idle()
            && !self.fetches.has_untried()
            && self.fetches_for_jobs.is_empty();
        ReplicaReport { missing, received, unlisted, unverified_for, is_drained }
    }

    /// Queues the listed files that need a fetch. Returns those to report as missing, sorted.
    fn sweep_listed(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) -> Vec<FileId> {
        let mut unfetchable = Vec::new();
        let mut first_absent = BTreeMap::new();
        let mut absent = Vec::new();
        for (at, _, file) in cx.catalog.tables.files().filter(|(_, _, file)| is_listed(cx, file)) {
            match self.files.get_mut(&file.id) {
                Some(local) if local.state != ReplicaState::Deleting => local.state = ReplicaState::Listed,
                // A move's target is not reported before it has tried, because the leader would give up on the move.
                None if file.is_held_by(cx.me) => {
                    first_absent.entry(at.version).or_insert(file.id);
                    push_bounded(&mut absent, file.id);
                }
                _ => {}
            }
            if !self.needs_fetch(cx, file.id) {
                continue;
            }
            let sources = live_holders(cx, file, down).count();
            let is_here = self.has(file.id);
            // A move may have been planned just before a drain, and its file would arrive after the worker has said that it is empty.
            let is_refused = cx.catalog.members.is_draining(cx.me) && !file.is_held_by(cx.me);
            let can_try = sources > 0 && !is_refused || is_here;
            if can_try {
                let is_urgent = sources < 2 || is_here || self.endangered.contains(&file.id);
                let sole_source = live_holders(cx, file, down).next().filter(|_| sources == 1);
                self.fetches.push(QueuedFile { id: file.id, at, is_urgent, sole_source }, cx.now);
            }
            if !can_try || self.fetches.has_failed(file.id) {
                push_bounded(&mut unfetchable, file.id);
            }
        }
        // One file of each table comes before the others, so that a report of limited size leaves out no table.
        let mut missing = BTreeSet::new();
        for file in unfetchable.into_iter().chain(first_absent.into_values()).chain(absent) {
            if missing.len() < MAX_REPORTED_FILES {
                missing.insert(file);
            }
        }
        Vec::from_iter(missing)
    }

    /// Queues the verification of the surplus replicas. Returns those to offer to repair, sorted.
    fn sweep_surplus(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) -> Vec<FileId> {
        let mut offered = Vec::new();
        self.surplus = ByteCount(0);
        if self.files.values().all(|local| local.state != ReplicaState::Unreferenced) {
            return offered;
        }
        // Many targets fetch a draining worker's files at once, and it has them verified one by one.
        let is_draining = cx.catalog.members.is_draining(cx.me);
        let surplus = cx
            .catalog
            .tables
            .files()
            .filter(|(_, _, file)| self.state_of(file.id) == Some(ReplicaState::Unreferenced));
        let surplus: ByteCount = surplus.map(|(_, _, file)| file.size).sum();
        let is_urgent = is_draining || surplus.0.saturating_mul(FREE_DISK_PER_SURPLUS) > self.free_disk.0;
        for (at, table, file) in cx.catalog.tables.files() {
            let id = file.id;
            let local = self.files.get_mut(&id).filter(|local| local.state == ReplicaState::Unreferenced);
            let Some(local) = local else { continue };
            local.state = ReplicaState::Surplus;
            let can_verify = has_enough_holders(cx, table, file, down);
            if !can_verify {
                self.verified.remove(&id);
            } else if local.arrival <= self.arrivals.known && !self.verified.contains(&id) {
                self.verifications.push(QueuedFile::new(id, at, is_urgent), cx.now);
            }
            if !can_verify || self.verifications.has_failed(id) {
                match local.is_intact {
                    true => push_bounded(&mut offered, id),
                    false => self.fetches.push(QueuedFile::new(id, at, false), cx.now),
                }
            } else {
                self.surplus += file.size;
            }
        }
        offered.sort_unstable();
        offered
    }

    /// Queues the verification of the files that replace a dead member's. Returns those members, which must stay for now.
    fn sweep_replaced(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) -> Vec<WorkerId> {
        let source_of = |&file: &FileId| Some((file, cx.catalog.tables.move_of(file)?.from?));
        self.replaced.extend(self.fetched.iter().filter_map(source_of));
        let is_held = |file: &FileId| self.files.get(file).is_some_and(|it| it.state == ReplicaState::Listed);
        // A verification that began for this purpose must not count as that of a surplus replica.
        self.replaced.retain(|file, dead| {
            down.contains(dead) && is_held(file) || self.verifications.is_running(*file)
        });
        if !self.replaced.is_empty() {
            for (at, _, file) in cx.catalog.tables.files() {
                if file.is_held_by(cx.me) && self.replaced.contains_key(&file.id) {
                    self.verifications.push(QueuedFile::new(file.id, at, false), cx.now);
                }
            }
        }
        Vec::from_iter(BTreeSet::from_iter(self.replaced.values().copied()))
    }

    fn report(&mut self, report: ReplicaReport, events: &mut Channel<WorkerEvent>) {
        // This comes first, because the leader discards the report of a move whose file it still takes to be missing.
        if report.missing != self.reported.missing {
            events.push(WorkerEvent::MissingReplicas(report.missing.clone()));
        }
        if report.unverified_for != self.reported.unverified_for {
            events.push(WorkerEvent::UnverifiedFor(report.unverified_for.clone()));
        }
        for &(file, planned) in report.received.difference(&self.reported.received) {
            events.push(WorkerEvent::Received { file, planned });
        }
        if report.unlisted != self.reported.unlisted {
            events.push(WorkerEvent::UnlistedReplicas(report.unlisted.clone()));
        }
        if report.is_drained != self.reported.is_drained {
            events.push(WorkerEvent::Drained(report.is_drained));
        }
        self.reported = report;
    }

    fn collect_garbage(&mut self, cx: &mut ControlContext, events: &mut Channel<WorkerEvent>) {
        let verified = mem::take(&mut self.verified);
        // A file that is verified and not deleted now must be queued again.
        self.has_changed |= !verified.is_empty();
        // A removal takes this worker off every list of holders, although nothing has been moved.
        if cx.catalog.members.get(cx.me).is_none() {
            return;
        }
        let mut garbage = Vec::new();
        let mut needs_version = false;
        for (&file, local) in self.files.iter_mut() {
            let is_garbage = match local.state {
                ReplicaState::Listed | ReplicaState::Deleting => continue,
                _ if self.fetches.is_running(file) || cx.catalog.jobs.is_open(local.owner) => continue,
                ReplicaState::Surplus => verified.contains(&file),
                ReplicaState::Unreferenced => true,
            };
            if local.arrival > self.arrivals.known {
                needs_version = true;
            } else if is_garbage {
                local.state = ReplicaState::Deleting;
                garbage.push(file);
            }
        }
        let arrivals = &mut self.arrivals;
        if needs_version && arrivals.answer.is_none() && !mem::replace(&mut arrivals.is_query_pending, true) {
            events.push(WorkerEvent::VersionQuery { query_id: arrivals.latest });
        }
        if !garbage.is_empty() {
            garbage.sort_unstable();
            cx.act(ControlAction::DeleteFiles(garbage));
        }
    }
}

fn push_bounded(files: &mut Vec<FileId>, file: FileId) {
    if files.len() < MAX_REPORTED_FILES {
        files.push(file);
    }
}

fn is_listed(cx: &ControlContext, file: &TableFile) -> bool {
    file.is_held_by(cx.me) || is_target(cx, file.id)
}

fn is_target(cx: &ControlContext, file: FileId) -> bool {
    cx.catalog.tables.move_of(file).is_some_and(|planned| planned.to == cx.me)
}

/// Returns the other holders of the file that are up.
fn live_holders(
    cx: &ControlContext,
    file: &TableFile,
    down: &BTreeSet<WorkerId>,
) -> impl Iterator<Item = WorkerId> {
    file.holders().filter(|holder| *holder != cx.me && !down.contains(holder))
}

/// Whether the holders that are up would keep the file saved without this worker. A stand-in may share the failure domain of another.
fn has_enough_holders(
    cx: &ControlContext,
    table: &TableVersion,
    file: &TableFile,
    down: &BTreeSet<WorkerId>,
) -> bool {
    let (members, needed) = (&cx.catalog.members, table.fewest_replicas());
    let domains = members.one_per_domain(live_holders(cx, file, down)).count();
    live_holders(cx, file, down).count() >= needed
        && (domains >= needed || domains >= members.active_domains())
}
