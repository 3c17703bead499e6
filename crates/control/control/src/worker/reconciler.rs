//! Reconciles this disk with the catalog. It fetches the replicas that the worker should hold, and deletes
//! the rest.
//!
//! The leader never commands a deletion, because a command can arrive late. Each worker decides for itself,
//! and deletes a file only when all of these conditions hold:
//!
//! 1. Its catalog has reached a version that the leader confirmed as current *after the file was seen here*.
//!    Whatever creates a file is in the log before the file is written. So the catalog now knows of it,
//!    however old this disk is and however far its log had lagged.
//! 2. The job or upload that created the file has ended, so it can never publish the file.
//! 3. No version of any table lists this worker as a holder of the file, or as the target of its move.
//! 4. If a table has the file, two of its holders are up. A worker that returns under a new id is not listed
//!    as a holder of anything, but its replica may be the last one. The worker reports such a replica, so
//!    that repair can list it again.
//! 5. If a table has the file, this worker has just read every page of it from its holders. If that read fails, the
//!    worker keeps even a corrupt replica, and reports an intact one in the same way. A replica that this worker's
//!    own drain has moved needs no such read, because the drain would end without waiting for it.
//! 6. This worker is still a member. Its removal takes it off every list of holders, although nothing has been moved.
//!
//! A later move may send the same file here again. The file is then fetched anew after the deletion has
//! finished, and only then is it reported as received. A replica that was here before its move is fetched too, which
//! only verifies it if it is intact.
//!
//! A corrupt replica that is kept for condition 4 or 5 is rebuilt from the pages that are intact on any worker. Only then
//! is it reported, so that it never takes a holder's place while it is corrupt.
//!
//! A drain waits until the worker has deleted its surplus replicas. One that must be kept for another condition than the
//! fifth is only read from its holders, since that condition may hold for ever. So is a replica that the drain does not
//! move, because the other holders are enough. A file that was created during the drain needs no such read, because its
//! holders have just written it. Otherwise a steady flow of results would keep the drain from ending.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{iter, mem};

use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, FileId, JobId, WorkerId};

use super::surplus::SurplusQueue;
use crate::catalog::{Catalog, FileRef, TableFile, TableVersion};
use crate::channel::Channel;
use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::message::WorkerEvent;
use crate::protocol::CatalogVersion;

/// A sweep visits every file in the catalog, so changes that come close together share one sweep.
const SWEEP_INTERVAL: Duration = Duration::from_millis(300);
pub(super) const FETCH_RETRY_DELAY: Duration = Duration::from_secs(5);
/// While jobs run and two other replicas are up, the next fetch waits this many times as long as the last one
/// took.
const THROTTLE_FACTOR: u32 = 9;
/// The wait is no longer than the file would take at this rate. On a busy disk, a small fetch spends nearly
/// all of its time in a queue, which takes nothing from the jobs.
const MIN_THROTTLED_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(30);
pub(super) const MAX_QUEUED_FETCHES: usize = 256;
const MAX_REPORTED_FILES: usize = 4096;

#[derive(Default)]
pub(crate) struct ReplicaReconciler {
    files: BTreeMap<FileId, HeldReplica>,
    arrivals: u64,
    is_query_pending: bool,
    has_changed: bool,
    next_sweep: Duration,
    /// The files to fetch, with the most urgent last.
    to_fetch: Vec<FileRef>,
    /// The file that is being fetched, its size, and when the fetch began.
    fetching: Option<(FileId, ByteCount, Duration)>,
    throttled_until: Duration,
    /// The files that should be here and could not be fetched, each with the time of the next try.
    missing: BTreeMap<FileId, Duration>,
    /// Some of the files that the catalog counts as held here, and that have yet to be fetched. The first of each table
    /// comes before all others, so that a report of limited size leaves out no table.
    absent: Vec<FileId>,
    /// The files that are being moved here, and whose fetch has succeeded.
    fetched: BTreeSet<FileId>,
    verifier: SurplusQueue,
    rebuilder: SurplusQueue,
    reported_missing: Vec<FileId>,
    reported_lost: Vec<FileId>,
    reported_unlisted: Vec<FileId>,
    reported_received: BTreeSet<(FileId, CatalogVersion)>,
    reported_settled: bool,
}

struct HeldReplica {
    owner: JobId,
    state: FileState,
    is_intact: bool,
    /// Whether it is damaged for good, and not by an error that may pass.
    is_corrupt: bool,
    /// Whether the catalog lists this worker as a holder or a move's target. Each sweep recomputes it.
    is_listed: bool,
    /// Whether a table has this file and fewer than two of its holders are up. Each sweep recomputes it.
    is_under_replicated: bool,
    /// Whether a table has this file. Each sweep recomputes it for the replicas that are not listed.
    is_in_table: bool,
    /// Whether this worker was a draining holder when the catalog last listed the replica. A move's target does not count,
    /// because a move can be given up although no other worker has read the file.
    is_drained: bool,
    /// Whether the file has been read from its holders, or written to them, during this worker's drain.
    /// It never permits a deletion.
    is_served: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileState {
    /// The file arrived with this sequence number, and the catalog may be too old to know of it.
    New(u64),
    /// A catalog of this version or later knows whether the file is needed.
    Confirmed(CatalogVersion),
    Deleting,
}

impl HeldReplica {
    /// A file that is being deleted is fetched only afterwards, because the deletion could remove the new
    /// replica.
    fn needs_fetch(&self) -> bool {
        !self.is_intact && self.state != FileState::Deleting
    }

    /// Whether the file must be read from its holders before this replica is deleted.
    fn needs_verification(&self) -> bool {
        self.is_in_table && !self.is_drained
    }

    /// Whether the catalog or an open job gives a reason to keep the replica.
    fn is_needed(&self, catalog: &Catalog) -> bool {
        self.is_listed || self.is_under_replicated || catalog.jobs.is_open(self.owner)
    }
}

impl ReplicaReconciler {
    pub fn stored(&mut self, file: FileId, owner: JobId, is_during_drain: bool) {
        // The deletion has yet to happen, and will remove this replica too.
        if self.files.get(&file).is_some_and(|local| local.state == FileState::Deleting) {
            return;
        }
        // Anything but a fetch or a rebuild is a new file, which its other holders are writing too.
        let is_new = !self.files.contains_key(&file)
            && self.fetching.is_none_or(|(fetching, ..)| fetching != file)
            && !self.rebuilder.is_running(file);
        self.arrivals += 1;
        self.files.insert(
            file,
            HeldReplica {
                owner,
                state: FileState::New(self.arrivals),
                is_intact: true,
                is_corrupt: false,
                is_listed: false,
                is_under_replicated: false,
                is_in_table: false,
                is_drained: false,
                is_served: is_during_drain && is_new,
            },
        );
        self.has_changed = true;
    }

    pub(super) fn replica_count(&self) -> usize {
        self.files.len()
    }

    pub fn damaged(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|local| local.is_intact = false);
        self.has_changed = true;
    }

    pub fn corrupted(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|local| local.is_corrupt = true);
        self.damaged(file);
    }

    pub fn gone(&mut self, file: FileId) {
        self.files.remove(&file);
        self.has_changed = true;
    }

    pub fn fetch_ended(&mut self, cx: &ControlContext, file: FileId, has_succeeded: bool) {
        let Some((_, size, since)) = self.fetching.take_if(|(fetching, ..)| *fetching == file) else {
            return;
        };
        self.throttled_until = cx.now + throttle_delay(size, cx.now - since);
        if has_succeeded && self.has(file) {
            self.fetched.insert(file);
        } else {
            self.missing.insert(file, cx.now + FETCH_RETRY_DELAY);
        }
        self.has_changed = true;
    }

    pub fn verification_ended(&mut self, cx: &ControlContext, file: FileId, is_readable: bool) {
        self.verifier.ended(cx.now, file, is_readable);
        self.has_changed = true;
    }

    pub fn rebuild_ended(&mut self, cx: &ControlContext, file: FileId) {
        self.rebuilder.ended(cx.now, file, self.has(file));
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
        (self.is_query_pending, self.has_changed) = (false, true);
        self.reported_missing.clear();
        self.reported_lost.clear();
        self.reported_unlisted.clear();
        self.reported_received.clear();
        self.reported_settled = false;
        self.compare(cx, down);
        self.report_missing(events);
    }

    pub(super) fn handle_current_version(&mut self, query_id: u64, version: CatalogVersion) {
        (self.is_query_pending, self.has_changed) = (false, true);
        for local in self.files.values_mut() {
            if matches!(local.state, FileState::New(arrival) if arrival <= query_id) {
                local.state = FileState::Confirmed(version);
            }
        }
    }

    pub(super) fn tick(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        down: &BTreeSet<WorkerId>,
    ) {
        let has_retries =
            !self.missing.is_empty() || self.verifier.has_retries() || self.rebuilder.has_retries();
        let is_awaited = !self.reported_settled && reports_to_drain(cx);
        if cx.now < self.next_sweep || (!mem::take(&mut self.has_changed) && !has_retries && !is_awaited) {
            return;
        }
        self.next_sweep = cx.now + SWEEP_INTERVAL;
        self.compare(cx, down);
        self.mark_under_replicated(cx, down);
        let verified = self.verify_surplus(cx);
        self.report_changes(cx, events);
        self.report_settled(cx, events);
        self.collect_garbage(cx, events, &verified);
        self.queue_rebuilds(cx);
    }

    pub(super) fn fetch_next(&mut self, cx: &mut ControlContext, down: &BTreeSet<WorkerId>) {
        self.verifier.start_next(cx, ControlAction::VerifyHolders);
        self.rebuilder.start_next(cx, ControlAction::RebuildReplica);
        while self.fetching.is_none()
            && let Some(&at) = self.to_fetch.last()
        {
            let is_missing = |file: &&TableFile| {
                is_listed(cx, file) && self.files.get(&file.id).is_none_or(HeldReplica::needs_fetch)
                    || self.is_unverified(cx, file.id)
            };
            if let Some(file) = cx.catalog.tables.file(at).filter(is_missing) {
                let jobs_run = cx.catalog.jobs.all_open().next().is_some();
                if jobs_run && cx.now < self.throttled_until && sources(cx, file, down) >= 2 {
                    return;
                }
                let mut stored = file.stored();
                stored.holders.retain(|&holder| holder != cx.me);
                self.fetching = Some((file.id, stored.size, cx.now));
                cx.act(ControlAction::FetchReplica(stored));
            }
            self.to_fetch.pop();
        }
    }

    fn has(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|local| local.is_intact && local.state != FileState::Deleting)
    }

    /// Whether a move's file was here already. The move's source must not be given up for a replica that no one has read.
    fn is_unverified(&self, cx: &ControlContext, file: FileId) -> bool {
        is_target(cx, file) && self.has(file) && !self.fetched.contains(&file)
    }

    /// Marks the files that should be here, and queues those of them that are not.
    fn compare(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) {
        self.files.values_mut().for_each(|local| local.is_listed = false);
        self.fetched.retain(|&file| is_target(cx, file));
        let earlier_missing = mem::take(&mut self.missing);
        let mut urgent = Vec::new();
        let mut others = Vec::new();
        let mut first_absent = BTreeMap::new();
        let mut absent = Vec::new();
        let is_draining = cx.catalog.members.is_draining(cx.me);
        for (at, table, file) in cx.catalog.tables.files().filter(|(_, _, file)| is_listed(cx, file)) {
            let retry_at = earlier_missing.get(&file.id).copied();
            let is_due = retry_at.is_none_or(|at| at <= cx.now);
            if let Some(local) = self.files.get_mut(&file.id) {
                (local.is_listed, local.is_drained) = (true, is_draining && file.is_held_by(cx.me));
                if !local.needs_fetch() {
                    if self.is_unverified(cx, file.id) {
                        self.missing.extend(retry_at.map(|at| (file.id, at)));
                        if is_due && urgent.len() < MAX_QUEUED_FETCHES {
                            urgent.push(at);
                        }
                    }
                    continue;
                }
            }
            // A move's target is left out, because the leader would give up on the move. So is a damaged replica, because
            // its intact pages may be needed, and a drain does not wait for a file that all holders report. But a drain
            // that moves nothing would count on that replica, and end before its fetch.
            if file.is_held_by(cx.me)
                && (!self.files.contains_key(&file.id) || is_left_to_this_holder(cx, table, file))
            {
                first_absent.entry(at.version).or_insert(file.id);
                if absent.len() < MAX_REPORTED_FILES {
                    absent.push(file.id);
                }
            }
            let sources = sources(cx, file, down);
            self.missing.extend(retry_at.or((sources == 0).then_some(cx.now)).map(|at| (file.id, at)));
            let queue = if sources < 2 { &mut urgent } else { &mut others };
            if sources > 0 && is_due && queue.len() < MAX_QUEUED_FETCHES {
                queue.push(at);
            }
        }
        others.append(&mut urgent);
        self.to_fetch = others;
        self.absent = first_absent.into_values().chain(absent).collect();
    }

    /// Returns the files to report as missing, sorted. Those that could not be fetched take precedence.
    fn missing_report(&self) -> Vec<FileId> {
        let mut report = BTreeSet::new();
        for &file in self.missing.keys().chain(&self.absent) {
            if report.len() == MAX_REPORTED_FILES {
                break;
            }
            report.insert(file);
        }
        Vec::from_iter(report)
    }

    fn report_missing(&mut self, events: &mut Channel<WorkerEvent>) {
        let missing = self.missing_report();
        if missing != self.reported_missing {
            self.reported_missing.clone_from(&missing);
            events.push(WorkerEvent::MissingReplicas(missing));
        }
    }

    /// Tells the leader which missing replicas this worker's drain need not wait for.
    fn report_lost(&mut self, cx: &ControlContext, events: &mut Channel<WorkerEvent>) {
        if !reports_to_drain(cx) {
            return;
        }
        let is_lost = |file: &FileId| self.files.get(file).is_none_or(|local| local.is_corrupt);
        let lost: Vec<_> = self.reported_missing.iter().copied().filter(is_lost).collect();
        if lost != self.reported_lost {
            self.reported_lost.clone_from(&lost);
            events.push(WorkerEvent::LostReplicas(lost));
        }
    }

    /// Tells the leader whether this worker's drain must still wait for one of its replicas.
    fn report_settled(&mut self, cx: &ControlContext, events: &mut Channel<WorkerEvent>) {
        if !reports_to_drain(cx) {
            return;
        }
        let is_settled = |(&file, local): (&FileId, &HeldReplica)| {
            // A move's target does not rebuild its replica.
            let is_useless = local.is_corrupt && (local.is_listed || self.rebuilder.has_failed(file));
            // A replica that is yet to be moved counts too, because it has nowhere to go once another worker leaves.
            let is_held = local.is_listed && local.is_drained;
            !(local.needs_verification() || is_held)
                || local.state == FileState::Deleting
                || (local.is_served && local.is_needed(&cx.catalog))
                || is_useless
        };
        let are_settled = self.files.iter().all(is_settled);
        if mem::replace(&mut self.reported_settled, are_settled) != are_settled {
            events.push(WorkerEvent::SurplusSettled(are_settled));
        }
    }

    fn mark_under_replicated(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) {
        self.files.values_mut().for_each(|local| local.is_under_replicated = false);
        if self.files.values().all(|local| local.is_listed) {
            return;
        }
        for (_, _, file) in cx.catalog.tables.files().filter(|(_, _, file)| sources(cx, file, down) < 2) {
            self.files.entry(file.id).and_modify(|local| local.is_under_replicated = true);
        }
    }

    /// Marks the unlisted replicas of tables' files, queues their verification, and returns those that have passed it.
    fn verify_surplus(&mut self, cx: &ControlContext) -> BTreeSet<FileId> {
        self.files.values_mut().for_each(|local| local.is_in_table = false);
        let is_leaving = reports_to_drain(cx);
        if !is_leaving && self.files.values().all(|local| local.is_listed) {
            return self.verifier.sweep(cx.now, iter::empty());
        }
        let domains = is_leaving.then(|| cx.catalog.members.active_domains());
        let surplus = cx.catalog.tables.files().filter_map(|(at, table, file)| {
            let local = self.files.get_mut(&file.id)?;
            local.is_in_table = true;
            let is_known =
                matches!(local.state, FileState::Confirmed(version) if version <= cx.catalog.version);
            let is_due = if local.is_needed(&cx.catalog) { is_leaving && !local.is_served } else { is_known };
            let is_unmoved = || domains.is_some_and(|domains| has_nowhere_to_go(cx, table, file, domains));
            (is_due && (local.needs_verification() || is_unmoved())).then_some((file.id, at))
        });
        let verified = self.verifier.sweep(cx.now, surplus);
        for &file in &verified {
            self.files.entry(file).and_modify(|local| local.is_served = is_leaving);
        }
        verified
    }

    /// Queues the unlisted replicas that would be reported if they were not damaged. A bad sector counts too.
    fn queue_rebuilds(&mut self, cx: &ControlContext) {
        let needs_rebuild = |file: FileId, local: &HeldReplica| {
            !local.is_intact
                && !local.is_listed
                && local.state != FileState::Deleting
                && (local.is_under_replicated || self.verifier.has_failed(file))
        };
        let is_any_needed = self.files.iter().any(|(&file, local)| needs_rebuild(file, local));
        let files =
            cx.catalog.tables.files().take_while(|_| is_any_needed).map(|(at, _, file)| (file.id, at));
        let corrupt =
            files.filter(|&(file, _)| self.files.get(&file).is_some_and(|local| needs_rebuild(file, local)));
        self.rebuilder.sweep(cx.now, corrupt);
    }

    fn report_changes(&mut self, cx: &ControlContext, events: &mut Channel<WorkerEvent>) {
        // This comes first, because the leader discards the report of a move whose file it still takes to be missing.
        self.report_missing(events);
        let moves =
            cx.catalog.tables.moves().filter(|&(file, planned)| {
                planned.to == cx.me && self.has(file) && self.fetched.contains(&file)
            });
        let received: BTreeSet<_> = moves.map(|(file, planned)| (file, planned.planned)).collect();
        for &(file, planned) in received.difference(&self.reported_received) {
            events.push(WorkerEvent::Received { file, planned });
        }
        self.reported_received = received;
        self.report_lost(cx, events);
        let kept = self.files.iter().filter(|&(&file, local)| {
            !local.is_listed && (local.is_under_replicated || self.verifier.has_failed(file))
        });
        let unlisted: Vec<FileId> =
            kept.map(|(&file, _)| file).filter(|&file| self.has(file)).take(MAX_REPORTED_FILES).collect();
        if unlisted != self.reported_unlisted {
            self.reported_unlisted.clone_from(&unlisted);
            events.push(WorkerEvent::UnlistedReplicas(unlisted));
        }
    }

    fn collect_garbage(
        &mut self,
        cx: &mut ControlContext,
        events: &mut Channel<WorkerEvent>,
        verified: &BTreeSet<FileId>,
    ) {
        let mut garbage = Vec::new();
        let mut needs_version = false;
        let has_left = cx.catalog.members.get(cx.me).is_none();
        for (&file, local) in &mut self.files {
            let is_being_fetched = self.fetching.is_some_and(|(fetching, ..)| fetching == file);
            if is_being_fetched || self.rebuilder.is_running(file) || local.is_needed(&cx.catalog) {
                continue;
            }
            match local.state {
                FileState::New(_) => needs_version = true,
                FileState::Confirmed(version) if version > cx.catalog.version => self.has_changed = true,
                FileState::Confirmed(_) if has_left => {}
                FileState::Confirmed(_) if local.needs_verification() && !verified.contains(&file) => {}
                FileState::Confirmed(_) => {
                    local.state = FileState::Deleting;
                    garbage.push(file);
                }
                FileState::Deleting => {}
            }
        }
        if needs_version && !mem::replace(&mut self.is_query_pending, true) {
            events.push(WorkerEvent::VersionQuery { query_id: self.arrivals });
        }
        if !garbage.is_empty() {
            cx.act(ControlAction::DeleteFiles(garbage));
        }
    }
}

/// Returns how long to wait after a transfer of this size that took this long.
pub(super) fn throttle_delay(size: ByteCount, took: Duration) -> Duration {
    let longest =
        MAX_THROTTLE_DELAY.min(Duration::from_secs_f64(size.0 as f64 / MIN_THROTTLED_BYTES_PER_SECOND));
    (took * THROTTLE_FACTOR).min(longest)
}

/// Whether this worker is draining, and the cluster's version has the events that a drain waits for.
fn reports_to_drain(cx: &ControlContext) -> bool {
    cx.catalog.members.is_draining(cx.me) && cx.consensus.cluster_version() >= FormatVersion::V11
}

/// Whether this worker is a holder of a file that no drain needs to move, in a cluster of this many failure domains.
fn has_nowhere_to_go(cx: &ControlContext, table: &TableVersion, file: &TableFile, domains: usize) -> bool {
    let members = &cx.catalog.members;
    let staying = members.one_per_domain(file.holders().filter(|&holder| !members.is_draining(holder)));
    file.is_held_by(cx.me) && staying.count() >= table.wanted_replicas(domains)
}

/// Whether this holder stays, and another one can leave without a move of the file.
fn is_left_to_this_holder(cx: &ControlContext, table: &TableVersion, file: &TableFile) -> bool {
    let members = &cx.catalog.members;
    !members.is_draining(cx.me)
        && file.holders().any(|holder| members.is_draining(holder))
        && has_nowhere_to_go(cx, table, file, members.active_domains())
}

fn is_listed(cx: &ControlContext, file: &TableFile) -> bool {
    file.is_held_by(cx.me) || is_target(cx, file.id)
}

fn is_target(cx: &ControlContext, file: FileId) -> bool {
    cx.catalog.tables.move_of(file).is_some_and(|planned| planned.to == cx.me)
}

/// Returns how many other holders of the file are up.
fn sources(cx: &ControlContext, file: &TableFile, down: &BTreeSet<WorkerId>) -> usize {
    file.holders().filter(|holder| *holder != cx.me && !down.contains(holder)).count()
}
