//! Forming the locality groups. A map stage's groups follow the replicas of its input, and the other
//! stages' groups are the rows and columns of a grid.
//!
//! An exchange starts with one *subgrid* that has all the workers. Each level divides every subgrid into rows
//! of about `fan_in` workers, and gives each of its parts to one member of each row. The owners of one part,
//! one from each row, form a subgrid of the next level. The subgrids that remain at the end are the columns.
//!
//! Every exchange starts from the same order of workers, so exchanges of the same shape share their
//! connections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{
    FileId, FileLocation, HashRanges, InputFile, JobPlan, StageNode, StageSource, WorkerId,
};

use crate::containers::splitmix64;
use crate::execution::adoption::Adoption;
use crate::execution::{Execution, State};
use crate::graph::{LocalityGroup, StageState, TaskGraph, TaskState};
use crate::ids::{GroupMembership, TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::reduce_side;

/// A plan lists each file's holders, so these limits keep it from making any number of groups. A cluster has about
/// one copyset for each member, and a file has at most four replicas.
const MIN_MAP_GROUP_LIMIT: usize = 2048;
const MAP_GROUPS_PER_MEMBER: usize = 8;
const MAX_HOLDERS: usize = 4;

#[derive(Debug, Default)]
pub struct GridLayout {
    /// Each map stage's group for each set of replica holders. With no holders, every worker is a member.
    map_groups: BTreeMap<(usize, Vec<WorkerIdx>), u32>,
    max_map_groups: usize,
    /// Each file with a stage that scans it and its span of splits there, sorted. It is built when a file first moves, which is rare.
    spans: Vec<(FileId, u16, u32)>,
    /// The files that moved before the groups were formed, with their new holders.
    early_moves: BTreeMap<FileId, Vec<WorkerId>>,
}

#[derive(Clone, Copy)]
struct SubgridMember {
    worker: Option<WorkerIdx>,
    /// The level before, the member's group there, and the slice that it owns.
    from: Option<(usize, usize, usize)>,
}

impl GridLayout {
    /// Forms every stage's groups from the workers that are usable now, and those that the job will have to wait for.
    pub fn form_groups(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        adoption: &Adoption,
        now: Duration,
    ) {
        self.max_map_groups = max_map_groups(execution.workers.members().count());
        let (maps, others): (Vec<_>, Vec<_>) =
            (0..execution.graph.stage_count()).partition(|&stage| execution.graph[stage].is_map());
        for &stage in &maps {
            let mut spans = Vec::new();
            for (task, file) in spans_of(job, execution.graph[stage].node()) {
                let holders = file.as_ref().map_or(&[][..], InputFile::holders);
                spans.push((task, self.map_group(execution, stage, holders, now)));
            }
            execution.state.graph[stage].split_groups.set_spans(spans);
            execution.state.graph[stage].groups.shrink_to_fit();
        }

        let mut order: Vec<WorkerIdx> = execution.workers.usable().collect();
        if !execution.awaited.is_empty() && maps.into_iter().any(|stage| lacks_input(execution, stage)) {
            order
                .extend(execution.awaited.iter().filter(|&&it| !execution.workers[it].state().serves_runs()));
        }
        // Without this, small jobs and the roots of trees would all go to the same few workers.
        let rotation = splitmix64(job.id.0) as usize % order.len().max(1);
        order.rotate_left(rotation);
        let everyone: Vec<_> =
            order.iter().map(|&worker| SubgridMember { worker: Some(worker), from: None }).collect();
        let mut subgrids = Vec::new();
        for stage in others {
            if execution.graph.level_before(stage).is_none() {
                subgrids = vec![everyone.clone()];
            }
            execution.state.part_sizer.restore_parts(
                &mut execution.state.graph,
                stage,
                adoption.merged_runs(stage).map(|(ranges, _)| ranges),
            );
            subgrids = form_stage_groups(execution, adoption, stage, &subgrids);
        }
        order.iter().for_each(|&worker| add_worker(execution, worker));
        for (file, holders) in std::mem::take(&mut self.early_moves) {
            self.reassign_splits(job, execution, file, &holders, now);
        }
    }

    pub fn file_moved(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        file: FileId,
        holders: &[WorkerId],
        now: Duration,
    ) {
        if execution.has_started {
            self.reassign_splits(job, execution, file, holders, now);
        } else {
            self.early_moves.insert(file, holders.to_vec());
        }
    }

    /// Gives a file's splits to the group of its new holders.
    fn reassign_splits(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        file: FileId,
        holders: &[WorkerId],
        now: Duration,
    ) {
        if self.spans.is_empty() {
            self.spans = stored_spans(job, &execution.graph);
        }
        let first = self.spans.partition_point(|&(other, ..)| other < file);
        for at in first..self.spans.partition_point(|&(other, ..)| other <= file) {
            let (_, stage, span) = self.spans[at];
            let group = self.map_group(execution, stage.into(), holders, now);
            execution.state.graph[stage.into()].move_splits(span as usize, group);
        }
    }

    /// Once there are too many groups, the splits of any further set of holders may run on every worker.
    fn map_group(
        &mut self,
        execution: &mut Execution,
        stage: usize,
        holders: &[WorkerId],
        now: Duration,
    ) -> u32 {
        let is_full = self.map_groups.len() >= self.max_map_groups;
        let workers = &mut execution.state.workers;
        let index = |&id| if is_full { workers.find(id) } else { workers.find_or_add(id, now) };
        let mut holders: Vec<WorkerIdx> = holders.iter().take(MAX_HOLDERS).filter_map(index).collect();
        holders.sort_unstable();
        holders.dedup();
        if is_full && !self.map_groups.contains_key(&(stage, holders.clone())) {
            holders.clear();
        }
        if let Some(&group) = self.map_groups.get(&(stage, holders.clone())) {
            return group;
        }
        let group = execution.graph[stage].groups.len();
        execution.state.graph[stage].groups.push(LocalityGroup::default());
        let members = if holders.is_empty() { execution.workers.usable().collect() } else { holders.clone() };
        members.into_iter().for_each(|worker| join_group(execution, worker, stage, group));
        if holders.is_empty() {
            execution.state.graph[stage].split_groups.external = Some(group);
        }
        self.map_groups.insert((stage, holders), group as u32);
        group as u32
    }
}

fn lacks_input(execution: &Execution, stage: usize) -> bool {
    let mut tasks = execution.graph[stage].tasks().map(|index| TaskId::whole(stage, index));
    tasks.any(|task| execution.graph.state(task) != TaskState::Done && execution.lacks_holders(task))
}

/// Yields the first task and the first file of each span of a map stage. One that scans no input is a single span.
fn spans_of<'a>(
    job: &'a JobInfo,
    node: &StageNode,
) -> impl Iterator<Item = (u32, Option<InputFile>)> + use<'a> {
    let splits = node.first_split.map_or(0..0, |first| first..first + node.pieces);
    let whole = splits.is_empty().then_some((0, None));
    let starts = job.splits.starts(&job.plan.inputs, splits.clone());
    starts.map(move |(split, file)| (split - splits.start, file)).chain(whole)
}

fn stored_spans(job: &JobInfo, graph: &TaskGraph) -> Vec<(FileId, u16, u32)> {
    let mut spans = Vec::new();
    for (number, stage) in graph.stages().iter().enumerate() {
        for (span, (_, file)) in (0..).zip(spans_of(job, stage.node())) {
            if let Some(FileLocation::Stored { id, .. }) = file.map(|file| file.location) {
                spans.push((id, number as u16, span));
            }
        }
    }
    spans.sort_unstable();
    spans
}

fn max_map_groups(members: usize) -> usize {
    MIN_MAP_GROUP_LIMIT.max(MAP_GROUPS_PER_MEMBER * members)
}

/// Returns about how many groups a plan's map stages get. A holder that is not a member gets a worker's record, and
/// counts as two groups.
pub fn count_map_groups(plan: &JobPlan, members: usize) -> usize {
    let mut sets = BTreeSet::new();
    for file in plan.inputs.iter().flat_map(|input| input.files.iter()) {
        sets.insert(BTreeSet::from_iter(file.holders().iter().take(MAX_HOLDERS).copied()));
        if sets.len() == max_map_groups(members) {
            break;
        }
    }
    let holders = BTreeSet::from_iter(sets.iter().flatten());
    let maps = plan.stages.iter().filter(|stage| matches!(stage.source, StageSource::Inputs(_))).count();
    (maps * sets.len()).min(max_map_groups(members)) + 2 * holders.len().saturating_sub(members)
}

/// Puts a worker into the smallest row and column of each exchange in which it has none yet.
///
/// The rows of an inner level are for the workers that hold its input. So a later worker joins one only if it never had
/// a worker for each of a batch's tasks, as when the job began while part of the fleet was away. A row that has lost its
/// workers gets remote ones instead.
pub fn add_worker(execution: &mut Execution, worker: WorkerIdx) {
    for stage in 0..execution.graph.stage_count() {
        if let Some(external) = execution.graph[stage].split_groups.external {
            join_group(execution, worker, stage, external);
        }
        let graph = &execution.graph;
        let is_inner_level = graph[stage].is_merge() && graph.level_before(stage).is_some();
        if !graph[stage].is_map() && execution.workers[worker].memberships_in(stage).next().is_none() {
            let groups = &graph[stage].groups;
            let is_short = |group: usize| {
                execution.has_started && groups[group].members().len() < graph[stage].shape().width as usize
            };
            let open = (0..groups.len()).filter(|&group| !is_inner_level || is_short(group));
            let smallest = open.min_by_key(|&group| groups[group].slots());
            smallest.into_iter().for_each(|group| join_group(execution, worker, stage, group));
        }
    }
}

/// Divides each map group's splits among its members in contiguous spans, so that a worker reads on
/// through one file.
pub fn distribute_splits(job: &JobInfo, execution: &mut Execution) {
    let State { graph, workers, .. } = &mut execution.state;
    for stage in 0..graph.stage_count() {
        if graph[stage].is_map() {
            for (number, group) in graph[stage].groups.iter_mut().enumerate() {
                group.distribute(splitmix64(job.id.0 ^ number as u64), |worker| workers[worker].is_usable());
            }
        }
    }
}

/// Forms a stage's groups from one subgrid for each part of the previous level, and returns the subgrids for
/// its own parts.
fn form_stage_groups(
    execution: &mut Execution,
    adoption: &Adoption,
    stage: usize,
    subgrids: &[Vec<SubgridMember>],
) -> Vec<Vec<SubgridMember>> {
    let is_merge = execution.graph[stage].is_merge();
    let width = if is_merge { execution.graph[stage].shape().width as usize } else { 0 };
    let mut next_subgrids = vec![Vec::new(); subgrids.len() * width];
    for (part, subgrid) in subgrids.iter().enumerate() {
        let rows = execution.graph[stage].shape().row_count(subgrid.len());
        for row in 0..rows {
            let group = execution.graph[stage].groups.len();
            let open_batches =
                vec![(!is_merge).then_some(part as u32); execution.graph[stage].shape().source_sets];
            execution.state.graph[stage].groups.push(LocalityGroup::new(part as u32, open_batches));
            for member in &subgrid[row * subgrid.len() / rows..(row + 1) * subgrid.len() / rows] {
                member.worker.into_iter().for_each(|worker| join_group(execution, worker, stage, group));
                if let Some((level, previous, slice)) = member.from {
                    execution.state.graph[level].groups[previous].set_next_group(slice, group);
                }
            }
            let owners =
                is_merge.then(|| slice_owners(&execution.graph[stage], group, adoption.merged_runs(stage)));
            let formed = &mut execution.state.graph[stage].groups[group];
            formed.set_owners(owners.unwrap_or_default());
            for (slice, &owner) in formed.owners().iter().enumerate() {
                let worker = formed.members().get(owner as usize).map(|member| member.worker);
                next_subgrids[part * width + slice]
                    .push(SubgridMember { worker, from: Some((stage, group, slice)) });
            }
        }
    }
    next_subgrids
}

/// Returns the position in a row of the owner of each of a merge stage's slices.
fn slice_owners(
    stage: &StageState,
    row: usize,
    adopted: impl Iterator<Item = (HashRanges, WorkerIdx)>,
) -> Vec<u32> {
    let width = stage.shape().width;
    let members = stage.groups[row].members().len().max(1) as u32;
    reduce_side::owners(stage, adopted)
        .unwrap_or_else(|| (0..width).map(|slice| (slice + row as u32) % width % members).collect())
}

fn join_group(execution: &mut Execution, index: WorkerIdx, stage: usize, group: usize) {
    let worker = &mut execution.state.workers[index];
    if worker.is_in(stage, group) {
        return;
    }
    let member = execution.state.graph[stage].groups[group].add_member(index, worker.usable_slots());
    worker.add_membership(GroupMembership { stage: stage as u16, group: group as u32, member });
}
