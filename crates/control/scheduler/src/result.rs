//! The files of the result and of materialized edges: where their replicas go, and whether enough of those are alive.
//!
//! Both kinds get the same number of replicas. The result needs two to survive, and a materialized file needs one.
//! A result that is not saved needs only one while the live members are a majority and all in one failure domain.
//! Elastic workers write such files, but hold only those of a job that wants no replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{
    ByteCount, Failure, FailureKind, FileId, MaterializedInput, OutputDestination, StageNode, StoredFile,
    WorkerId,
};

use crate::exclusion::ExclusionTracker;
use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};
use crate::placement::ReplicaPlacement;
use crate::rooms::{Fit, Rating, ReplicaRoom, ReplicaRooms};
use crate::workers::{WorkerInfo, Workers};

/// How long a job waits for workers to come back, when those that are left cannot finish it.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct ResultTracker {
    files: BTreeMap<TaskId, Vec<StoredFile>>,
    /// The stage that writes the result.
    last_stage: usize,
    max_files: usize,
    replicas_wanted: usize,
    /// Whether new files get at most two replicas.
    is_short_of_space: bool,
    has_been_short_of_space: bool,
    is_saved: bool,
    /// This is rebuilt on first use after a worker's failure domain has changed.
    placement: Option<ReplicaPlacement>,
    /// Whether there are two failure domains among all the workers, and among those that are alive.
    has_two_domains: bool,
    has_two_live_domains: bool,
    has_live_majority: bool,
    /// If set, this overrides `has_two_domains`. The job's workers include those that have left the cluster, and lack
    /// those that have joined it but are not up yet.
    needs_two_domains: Option<bool>,
    stalled_since: Option<Duration>,
    /// How many attempts at the result each worker has been given.
    attempts: BTreeMap<WorkerIdx, u64>,
    pub rooms: Arc<ReplicaRooms>,
    placed: Placed,
}

/// The replicas of a table that the job has placed, which the ledger counts only after the commit.
#[derive(Debug, Default)]
struct Placed {
    /// How many attempts each worker was to hold the files of, and the sum of those.
    counts: BTreeMap<WorkerId, u64>,
    total: u64,
    /// The tasks that have finished, and the size of their files.
    tasks: u64,
    bytes: u64,
}

/// Where one attempt's files go.
#[derive(Debug, Default)]
pub struct ReplicaTargets {
    pub others: Vec<WorkerId>,
    pub skips_writer: bool,
}

impl ResultTracker {
    /// A table always gets at least two replicas, whatever the plan says.
    pub fn new(destination: &OutputDestination, last_stage: usize, max_files: usize) -> Self {
        Self {
            last_stage,
            max_files,
            files: BTreeMap::new(),
            replicas_wanted: usize::from(destination.replicas)
                .max(2 * usize::from(destination.table.is_some())),
            is_saved: destination.table.is_some(),
            is_short_of_space: false,
            has_been_short_of_space: false,
            placement: None,
            has_two_domains: false,
            has_two_live_domains: false,
            has_live_majority: false,
            needs_two_domains: None,
            stalled_since: None,
            attempts: BTreeMap::new(),
            rooms: Arc::default(),
            placed: Placed::default(),
        }
    }

    pub fn replicas_wanted(&self) -> usize {
        self.replicas_wanted
    }

    pub fn set_short_of_space(&mut self, is_short: bool) {
        self.is_short_of_space = is_short;
        self.has_been_short_of_space |= is_short;
    }

    /// The files of the result.
    pub fn iter(&self) -> impl Iterator<Item = &StoredFile> {
        self.files_of(self.last_stage, 0..u32::MAX)
    }

    pub fn all_files(&self) -> impl Iterator<Item = &StoredFile> {
        self.files.values().flatten()
    }

    fn files_of(&self, stage: usize, tasks: Range<u32>) -> impl Iterator<Item = &StoredFile> {
        let tasks = TaskId::whole(stage, tasks.start)..TaskId::whole(stage, tasks.end);
        self.files.range(tasks).flat_map(|(_, files)| files)
    }

    /// The size of all the replicas of some stages' files.
    pub fn stored_bytes(&self, stages: Range<usize>) -> ByteCount {
        let files = stages.flat_map(|stage| self.files_of(stage, 0..u32::MAX));
        files.map(|file| ByteCount(file.size.0.saturating_mul(file.holders.len() as u64))).sum()
    }

    /// The size of a task's files in the fewest replicas that the job would accept.
    pub fn required_bytes(&self, task: TaskId) -> ByteCount {
        let bytes: ByteCount =
            self.files_of(task.stage, task.index..task.index + 1).map(|file| file.size).sum();
        if self.needs_two_replicas() && task.stage == self.last_stage { bytes + bytes } else { bytes }
    }

    /// Returns the files that the task with this index reads.
    pub fn input_of(&self, stage: &StageNode, index: u32) -> MaterializedInput {
        let scanned = stage.scanned.into_iter().flat_map(|stage| self.files_of(stage, index..index + 1));
        let whole = |&stage: &usize| self.files_of(stage, 0..u32::MAX).cloned().collect();
        MaterializedInput {
            scanned: scanned.cloned().collect(),
            broadcasts: stage.broadcasts.iter().map(whole).collect(),
        }
    }

    pub fn is_holder(&self, worker: WorkerId) -> bool {
        self.files.values().flatten().any(|file| file.holders.contains(&worker))
    }

    /// Removes the files that a job without replicas has on this worker, and returns their tasks.
    pub fn remove_unreplicated(&mut self, worker: WorkerId) -> Vec<TaskId> {
        if self.replicas_wanted > 0 {
            return Vec::new();
        }
        let lost = self.files.extract_if(.., |_, files| files.iter().any(|file| file.holders == [worker]));
        lost.map(|(task, _)| task).collect()
    }

    /// Removes a file together with the others of its task, and returns that task. It is `None` if no task wrote it.
    pub fn remove(&mut self, file: FileId) -> Option<TaskId> {
        let mut found = self.files.extract_if(.., |_, files| files.iter().any(|it| it.id == file));
        found.next().map(|(task, _)| task)
    }

    /// Whether a task of the last stage could make enough replicas now.
    pub fn can_replicate(&self) -> bool {
        !self.needs_two_replicas() || self.has_two_live_domains
    }

    fn needs_two_replicas(&self) -> bool {
        // A majority can run alone for ever. With fewer, the others are about to return or the leader to lose its office.
        let does_without = !self.is_saved && self.has_live_majority && !self.has_two_live_domains;
        self.replicas_wanted > 1 && !does_without && self.needs_two_domains.unwrap_or(self.has_two_domains)
    }

    /// Returns whether that has changed, in which case [`Self::workers_changed`] must follow.
    pub fn set_needs_two_domains(&mut self, needs_two: Option<bool>) -> bool {
        mem::replace(&mut self.needs_two_domains, needs_two) != needs_two
    }

    pub fn failure_domains_changed(&mut self) {
        self.placement = None;
    }

    /// Call this whenever a worker comes or goes. It removes the files that no longer have enough
    /// replicas, and returns their tasks.
    pub fn workers_changed(&mut self, workers: &Workers) -> Vec<TaskId> {
        let members = || workers.members().filter(|it| !it.id.is_elastic());
        self.has_two_domains = workers.span_failure_domains(|it| !it.id.is_elastic());
        self.has_two_live_domains = workers.span_failure_domains(is_live_member);
        self.has_live_majority = 2 * members().filter(|it| is_live_member(it)).count() > members().count();
        let needs_two = self.needs_two_replicas();
        let lost = self.files.extract_if(.., |task, files| {
            !retain_live_replicas(workers, files, needs_two && task.stage == self.last_stage)
        });
        lost.map(|(task, _)| task).collect()
    }

    /// Keeps a task's files if each has enough live replicas, and returns whether it did.
    pub fn add(&mut self, workers: &Workers, task: TaskId, mut files: Vec<StoredFile>) -> bool {
        let has_enough = retain_live_replicas(
            workers,
            &mut files,
            self.needs_two_replicas() && task.stage == self.last_stage,
        );
        if task.stage == self.last_stage {
            self.placed.tasks += 1;
            self.placed.bytes += files.iter().map(|file| file.size.0).sum::<u64>();
        }
        if has_enough && !files.is_empty() {
            files.shrink_to_fit();
            self.files.insert(task, files);
        }
        has_enough
    }

    /// Chooses the holders of the files of a task whose input has this size.
    pub fn choose_replicas(
        &mut self,
        execution: &Execution,
        exclusions: &ExclusionTracker,
        (task, writer): (TaskId, WorkerIdx),
        input: ByteCount,
        now: Duration,
    ) -> ReplicaTargets {
        let workers = &execution.workers;
        let wanted = if self.is_short_of_space { self.replicas_wanted.min(2) } else { self.replicas_wanted };
        if wanted == 0 {
            return ReplicaTargets::default();
        }
        // A worker takes its copysets in turn, so they hold equal shares and a retry gets another one.
        let attempts = self.attempts.entry(writer).or_default();
        let serial = u64::from(writer) + *attempts;
        *attempts += 1;
        let placement = self.placement.get_or_insert_with(|| placement_of(workers));
        let is_table = self.is_saved && task.stage == self.last_stage;
        let typical =
            self.placed.bytes.checked_div(self.placed.tasks).filter(|_| task.stage == self.last_stage);
        let size = typical.map_or(input, ByteCount).max(ByteCount(1));
        let mean = self.rooms.mean_stored(ByteCount(self.placed.total.saturating_mul(size.0)));
        let rate = |id| {
            let (at, worker) = workers.find(id).map(|at| (at, &workers[at]))?;
            let listed = self.rooms.get(id);
            let mut room = listed.unwrap_or(ReplicaRoom::UNKNOWN);
            let placed = self.placed.counts.get(&id).map_or(0, |count| count.saturating_mul(size.0));
            let stored = listed.filter(|_| is_table).map_or(0, |it| it.stored.0.saturating_add(placed));
            room.stored = ByteCount(stored);
            // The files of a query may take a part of the reserve, which the ledger's figure leaves out.
            let for_queries = worker.disk.free().unwrap_or(room.free);
            room.free = if self.is_saved { room.free.min(for_queries) } else { for_queries };
            let is_weak = execution.speed(at).has_weak_link() || execution.speeds.was_weak_as_owner(at);
            room.is_slow = at != writer && (room.is_slow || is_weak);
            let rating = room.rate(size, mean);
            let has_failed =
                worker.is_disk_full(now) || worker.filled_disk_at.is_some() && rating.fit >= Fit::Scant;
            match worker.is_usable() {
                true if has_failed => Some(Fit::Full.into()),
                true => Some(rating),
                false if exclusions.may_have_recovered(workers, at) => Some(rating.at_best(Fit::Unreliable)),
                false => is_live_member(worker).then_some(Fit::Excluded.into()),
            }
        };
        let writer = workers[writer].id;
        let mut others = placement.place(&[], Some(writer), wanted, serial, rate);
        for &holder in others.iter().filter(|&&id| is_table && self.rooms.get(id).is_some()) {
            *self.placed.counts.entry(holder).or_default() += 1;
            self.placed.total += 1;
        }
        let skips_writer = !others.is_empty() && !others.contains(&writer);
        others.retain(|&holder| holder != writer);
        ReplicaTargets { others, skips_writer }
    }

    pub fn lacking_replicas(&self) -> impl Iterator<Item = &StoredFile> {
        self.iter().filter(|file| file.holders.len() < self.replicas_wanted)
    }

    /// Returns those of a task's files that lack a replica of a table, although neither workers nor space are short.
    pub fn needlessly_short_files(&mut self, workers: &Workers, task: TaskId) -> Vec<FileId> {
        let matters = self.is_saved && task.stage == self.last_stage && !self.has_been_short_of_space;
        let files = self.files.get(&task).filter(|_| matters).into_iter().flatten();
        let mut short = Vec::from_iter(files.filter(|it| it.holders.len() < self.replicas_wanted).cloned());
        let rooms = self.rooms.clone();
        short.retain(|file| {
            let has_room = |id| {
                rooms.get(id).is_none_or(|room| room.free > file.size)
                    && workers.find(id).is_some_and(|it| workers[it].filled_disk_at.is_none())
            };
            self.choose_new_holder(workers, file, has_room).is_some()
        });
        short.iter().map(|file| file.id).collect()
    }

    /// Chooses a usable worker that `admits` accepts, in a failure domain that has no replica of the file.
    pub fn choose_new_holder(
        &mut self,
        workers: &Workers,
        file: &StoredFile,
        admits: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let placement = self.placement.get_or_insert_with(|| placement_of(workers));
        let mean = self.rooms.mean_stored(ByteCount(0));
        let rate = |id| -> Option<Rating> {
            let is_usable = admits(id) && workers.find(id).is_some_and(|worker| workers[worker].is_usable());
            is_usable.then(|| self.rooms.get(id).unwrap_or(ReplicaRoom::UNKNOWN).rate(file.size, mean))
        };
        placement.place(&file.holders, None, file.holders.len() + 1, file.id.0, rate).pop()
    }

    /// Records that a live worker has fsynced a replica.
    pub fn add_holder(&mut self, file: FileId, holder: WorkerId) {
        let lacking =
            self.files.values_mut().flatten().filter(|it| it.id == file && !it.holders.contains(&holder));
        lacking.for_each(|file| file.holders.push(holder));
    }

    /// Records that a live worker lacks these files. [`Self::workers_changed`] must follow.
    pub fn remove_holder(&mut self, lost: &BTreeSet<FileId>, holder: WorkerId) {
        let files = self.files.values_mut().flatten().filter(|file| lost.contains(&file.id));
        files.for_each(|file| file.holders.retain(|&it| it != holder));
    }

    pub fn check_count(&self) -> Result<(), Failure> {
        if self.files.values().map(Vec::len).sum::<usize>() <= self.max_files {
            return Ok(());
        }
        Err(Failure::data(format!(
            "the job has written more than the {} files for which the leader has memory: use a larger --split-size, or give \
             the members more memory",
            self.max_files
        )))
    }

    /// Fails once the remaining workers have been unable to finish the result for too long.
    pub fn check_stall(&mut self, workers: &Workers, now: Duration) -> Result<(), Failure> {
        let cause = if workers.usable().next().is_none() {
            "no worker could take its tasks"
        } else if !self.can_replicate() {
            "its result needs a second copy, and the live workers were all in one failure domain"
        } else {
            self.stalled_since = None;
            return Ok(());
        };
        if now < *self.stalled_since.get_or_insert(now) + STALL_TIMEOUT {
            return Ok(());
        }
        let message = format!("the job was abandoned after {} s in which {cause}", STALL_TIMEOUT.as_secs());
        Err(Failure::new(FailureKind::Faults, message))
    }
}

fn placement_of(workers: &Workers) -> ReplicaPlacement {
    let members = workers.iter().filter(|it| !it.id.is_elastic());
    ReplicaPlacement::from_failure_domains(
        members.filter_map(|it| Some((it.id, it.failure_domain()?))).collect(),
    )
}

fn is_live_member(worker: &WorkerInfo) -> bool {
    worker.state().holds_replicas() && !worker.id.is_elastic()
}

/// Removes dead holders from the files, and returns whether each file is still in enough failure domains.
fn retain_live_replicas(workers: &Workers, files: &mut [StoredFile], needs_two: bool) -> bool {
    let alive = |id: WorkerId| {
        workers.find(id).map(|worker| &workers[worker]).filter(|it| it.state().holds_replicas())
    };
    files.iter_mut().all(|file| {
        file.holders.retain(|&id| alive(id).is_some());
        let domain_names: BTreeSet<_> =
            file.holders.iter().filter_map(|&id| alive(id)?.failure_domain()).collect();
        domain_names.len() > usize::from(needs_two)
    })
}
