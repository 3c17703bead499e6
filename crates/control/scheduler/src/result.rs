//! The files of the result and of materialized edges: where their replicas go, and whether enough of those are alive.
//!
//! Both kinds get the same number of replicas. The result needs two to survive, and a materialized file needs one.
//! A result that is not saved needs only one while the live members are a majority and all in one failure domain.
//! Elastic workers write such files, but hold only those of a job that wants no replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidewater_types::{
    ByteCount, Failure, FailureKind, FileId, MaterializedInput, OutputDestination, StageNode, StoredFile,
    WorkerId,
};

use crate::exclusion::ExclusionTracker;
use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};
use crate::placement::ReplicaPlacement;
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
    pub is_short_of_space: bool,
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
            placement: None,
            has_two_domains: false,
            has_two_live_domains: false,
            has_live_majority: false,
            needs_two_domains: None,
            stalled_since: None,
            attempts: BTreeMap::new(),
        }
    }

    pub fn replicas_wanted(&self) -> usize {
        self.replicas_wanted
    }

    /// The files of the result.
    pub fn iter(&self) -> impl Iterator<Item = &StoredFile> {
        self.files_of(self.last_stage, 0..u32::MAX)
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
        if has_enough && !files.is_empty() {
            files.shrink_to_fit();
            self.files.insert(task, files);
        }
        has_enough
    }

    /// Chooses the workers that get a replica besides the writer. It prefers usable workers whose links are not weak, and whose
    /// disks have room for `bytes`. If they are in too few failure domains, workers that were excluded for restarting make up the
    /// number. Any live worker takes the second replica, even one whose disk is known to be full.
    pub fn choose_replicas(
        &mut self,
        execution: &Execution,
        exclusions: &ExclusionTracker,
        writer: WorkerIdx,
        bytes: ByteCount,
        now: Duration,
    ) -> Vec<WorkerId> {
        let workers = &execution.workers;
        // A worker takes its copysets in turn, so they hold equal shares and a retry gets another one.
        let attempts = self.attempts.entry(writer).or_default();
        let serial = u64::from(writer) + *attempts;
        *attempts += 1;
        let placement = self.placement.get_or_insert_with(|| placement_of(workers));
        let mut holders = Vec::from_iter(Some(workers[writer].id).filter(|id| !id.is_elastic()));
        let local_replicas = holders.len();
        let mut add = |replicas: usize, admits: &dyn Fn(WorkerIdx) -> bool| {
            let usable = |id| workers.find(id).is_some_and(admits);
            holders.extend(placement.choose(&holders, replicas, serial, usable));
        };
        let has_room = |it: &WorkerInfo| {
            it.is_usable() && !it.is_disk_full(now) && it.disk.free().is_none_or(|free| free > bytes)
        };
        let wanted = if self.is_short_of_space { self.replicas_wanted.min(2) } else { self.replicas_wanted };
        let is_weak = |it| execution.speed(it).has_weak_link() || execution.speeds.was_weak_as_owner(it);
        add(wanted, &|it| has_room(&workers[it]) && !is_weak(it));
        add(wanted, &|it| has_room(&workers[it]));
        add(wanted, &|it| workers[it].is_usable() && workers[it].filled_disk_at.is_none());
        add(wanted, &|worker| exclusions.may_have_recovered(workers, worker));
        add(wanted.min(2), &|worker| workers[worker].is_usable());
        add(wanted.min(2), &|worker| is_live_member(&workers[worker]));
        holders.split_off(local_replicas)
    }

    pub fn lacking_replicas(&self) -> impl Iterator<Item = &StoredFile> {
        self.iter().filter(|file| file.holders.len() < self.replicas_wanted)
    }

    /// Chooses a usable worker that `admits` accepts, in a failure domain that has no replica of the file.
    pub fn choose_new_holder(
        &mut self,
        workers: &Workers,
        file: &StoredFile,
        admits: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let placement = self.placement.get_or_insert_with(|| placement_of(workers));
        let usable = |id| admits(id) && workers.find(id).is_some_and(|worker| workers[worker].is_usable());
        placement.choose(&file.holders, file.holders.len() + 1, file.id.0, usable).pop()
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
