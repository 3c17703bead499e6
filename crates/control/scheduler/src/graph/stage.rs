//! One stage's tasks, and the run batches that connect them to its producers.
//!
//! Merge and reduce stages have the same structure. A *run batch* (here just "batch") is a list of tasks of
//! the stage's producers. It has `width` tasks of its own, each of which reads one slice of the hash space from
//! all of those tasks' runs. A merge stage closes a batch whenever it is full. A reduce stage has one batch
//! for each part of the previous level, which closes when it covers the whole input.
//!
//! A task joins one batch, when it is first accepted, and never leaves it. Batches are therefore disjoint. A
//! lost run is recomputed from the same inputs, so the job can always reach an exact cover.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{HashRanges, Pass, StageKind, StageNode};

use super::locality::{LocalityGroup, QueueKind, SplitGroups};
use super::metrics::StageMetrics;
use super::shape::StageShape;
use super::task::TaskState;
use crate::work;

const NO_BATCH: u32 = u32::MAX;

#[derive(Debug, Default)]
pub struct RunBatch {
    /// The part of the level before that it reads. Zero in an exchange's first stage.
    pub part: u32,
    pub group: u32,
    /// The source set that its inputs came from.
    pub source_set: u16,
    /// The producers' tasks, each numbered from its stage's [`StageNode::first_piece`].
    pub inputs: Vec<u32>,
    pub pieces: u32,
    pub closed: bool,
    /// The number of its inputs that are not done.
    pub missing: u32,
    /// The number of its own tasks that are needed and not done.
    pub wanted: u32,
    /// The size of its inputs' runs.
    pub bytes: u64,
}

/// The tasks of one stage. Its counters always agree with its states, because only its own methods change either.
#[derive(Debug)]
pub struct StageState {
    pub groups: Vec<LocalityGroup>,
    /// Only a map stage has these. Any other task belongs to the group of its batch.
    pub split_groups: SplitGroups,
    pub metrics: StageMetrics,
    /// The pass that a reduce stage's exchange is in.
    pub pass: Option<Arc<Pass>>,
    shape: StageShape,
    states: Vec<TaskState>,
    /// For each task, the batch of the next stage that it has joined.
    readers: Vec<u32>,
    batches: Vec<RunBatch>,
    /// For each part of the previous level, how many pieces are in some batch.
    batched_pieces: Vec<u32>,
    /// For each source set, how many running tasks read from it.
    running_by_source_set: Vec<u32>,
    done: u32,
}

impl StageState {
    pub fn new(shape: StageShape) -> Self {
        let mut stage = Self {
            groups: Vec::new(),
            split_groups: SplitGroups::default(),
            metrics: StageMetrics::default(),
            pass: None,
            states: Vec::new(),
            readers: Vec::new(),
            batches: Vec::new(),
            batched_pieces: vec![0; shape.parts_before() as usize],
            running_by_source_set: vec![0; shape.source_sets],
            done: 0,
            shape,
        };
        match stage.shape.node.kind {
            StageKind::Map => stage.add_tasks(stage.shape.node.pieces),
            StageKind::Merge { .. } => {}
            StageKind::Reduce { .. } => {
                (0..stage.shape.parts_before()).for_each(|part| _ = stage.add_batch(part, part, 0))
            }
        }
        stage
    }

    pub fn shape(&self) -> &StageShape {
        &self.shape
    }

    pub fn node(&self) -> &StageNode {
        &self.shape.node
    }

    /// Whether all of its tasks are done now. It must not be a merge stage.
    pub fn is_complete(&self) -> bool {
        self.done == self.tasks().end
    }

    fn add_tasks(&mut self, count: u32) {
        let total = self.states.len() + count as usize;
        if total > self.states.capacity() {
            // Doubling would waste up to half of the largest lists that the leader has.
            let additional = count as usize + self.states.len() / 64;
            self.states.reserve_exact(additional);
            self.readers.reserve_exact(additional);
        }
        self.states.resize(total, TaskState::Blocked);
        self.readers.resize(total, NO_BATCH);
    }

    pub fn add_batch(&mut self, part: u32, group: u32, source_set: usize) -> u32 {
        self.batches.push(RunBatch {
            part,
            group,
            source_set: source_set as u16,
            wanted: self.shape.width,
            ..RunBatch::default()
        });
        self.add_tasks(self.shape.width);
        self.batches.len() as u32 - 1
    }

    /// Whether a task must wait for a later pass.
    pub fn is_deferred(&self, task: u32) -> bool {
        self.pass.as_ref().is_some_and(|pass| !pass.keeps(task))
    }

    pub fn pass_share(&self) -> f64 {
        self.pass.as_ref().map_or(1.0, |pass| pass.share())
    }

    pub fn is_map(&self) -> bool {
        self.shape.node.kind == StageKind::Map
    }

    pub fn is_merge(&self) -> bool {
        self.shape.is_merge()
    }

    pub fn tasks(&self) -> Range<u32> {
        0..self.states.len() as u32
    }

    /// Returns how many tasks are done now, which falls when a run is lost.
    pub fn done(&self) -> u32 {
        self.done
    }

    pub fn state(&self, task: u32) -> TaskState {
        work::count(1);
        self.states[task as usize]
    }

    /// Returns those of a batch's tasks that are blocked or split, and are not deferred.
    pub fn blocked_or_split(&self, batch: u32) -> impl Iterator<Item = u32> {
        /// So many states are compared at once.
        const CHUNK: usize = 64;
        let is_chosen = |state: TaskState| (state == TaskState::Blocked) | (state == TaskState::Split);
        let tasks = self.shape.tasks_of(batch);
        let chunks =
            self.states[tasks.start as usize..tasks.end as usize].chunks(CHUNK).zip(tasks.step_by(CHUNK));
        chunks
            .inspect(|_| work::count(1))
            .filter(move |(states, _)| states.iter().fold(false, |any, &state| any | is_chosen(state)))
            .flat_map(|(states, first)| first..first + states.len() as u32)
            .filter(move |&task| is_chosen(self.state(task)) && !self.is_deferred(task))
    }

    /// Changes a task's state. Nothing else does, so the counters always agree with the states.
    pub(super) fn set_state(&mut self, task: u32, new: TaskState) {
        work::count(work::TREE_OPERATION);
        let old = std::mem::replace(&mut self.states[task as usize], new);
        let shift = |count: &mut u32, counts: fn(TaskState) -> bool| {
            *count = *count + u32::from(counts(new)) - u32::from(counts(old));
        };
        shift(&mut self.done, |state| state == TaskState::Done);
        if old == TaskState::Ready || new == TaskState::Ready {
            let group = self.group_of(task);
            shift(&mut self.groups[group].ready, |state| state == TaskState::Ready);
        }
        if !self.is_map() {
            let batch = self.shape.batch_number(task) as usize;
            let batch = &mut self.batches[batch];
            shift(&mut batch.wanted, TaskState::is_wanted);
            shift(&mut self.running_by_source_set[usize::from(batch.source_set)], |state| {
                state == TaskState::Running
            });
        }
    }

    /// The batch that a task reads. Map tasks have none.
    pub fn batch_of(&self, task: u32) -> Option<&RunBatch> {
        self.batches.get(self.shape.batch_number(task) as usize)
    }

    /// Makes the parts unequal. This must happen before any of the stage's tasks is queued.
    pub fn set_part_bounds(&mut self, bounds: Arc<[u32]>) {
        self.shape.set_part_bounds(bounds);
        for batch in 0..self.batches.len() {
            let wanted =
                self.shape.tasks_of(batch as u32).filter(|&task| self.state(task).is_wanted()).count();
            self.batches[batch].wanted = wanted as u32;
        }
    }

    /// The share of its batch's runs that a task reads, if their records are spread evenly.
    pub fn input_bytes(&self, task: u32) -> u64 {
        let Some(batch) = self.batch_of(task) else { return 0 };
        let batch_ranges = match self.is_merge() {
            true => self.shape.ranges_per_batch(),
            false => self.shape.tasks_of(batch.part).len() as u32,
        };
        (u128::from(batch.bytes) * u128::from(self.ranges_of(task).count()) / u128::from(batch_ranges)) as u64
    }

    /// Returns how long the usual slot takes for a task of this one's size, once some have been timed.
    pub fn usual_task_s(&self, task: u32) -> Option<f64> {
        /// A merge spends about this share of the mean time on its requests, however little they bring.
        const FIXED_SHARE: f64 = 0.2;
        let mean_size = self.metrics.pieces() as f64 / f64::from(self.metrics.accepted());
        let scale = if self.metrics.accepted() == 0 { 1.0 } else { self.size_of(task) as f64 / mean_size };
        Some(self.metrics.mean_task_s()? * (FIXED_SHARE + (1.0 - FIXED_SHARE) * scale))
    }

    /// The pieces that a task covers, in a merge once for each range, because its parts may be unequal.
    fn size_of(&self, task: u32) -> u64 {
        let ranges = if self.is_merge() { self.ranges_of(task).count() } else { 1 };
        u64::from(self.pieces_of(task)) * u64::from(ranges)
    }

    pub fn reader_of(&self, task: u32) -> Option<u32> {
        Some(self.readers[task as usize]).filter(|&batch| batch != NO_BATCH)
    }

    pub(super) fn set_reader(&mut self, task: u32, batch: u32) {
        let old = std::mem::replace(&mut self.readers[task as usize], batch);
        assert_eq!(old, NO_BATCH, "a task joins one batch");
    }

    pub fn group_of(&self, task: u32) -> usize {
        match self.batch_of(task) {
            Some(batch) => batch.group as usize,
            None => self.split_groups.group_of(task),
        }
    }

    /// Moves a span of a map stage's splits to another group, and queues its ready tasks there.
    pub fn move_splits(&mut self, span: usize, group: u32) {
        let splits = self.split_groups.splits_of(span, self.tasks().end);
        let ready: Vec<u32> = splits.filter(|&split| self.state(split) == TaskState::Ready).collect();
        // The change of state moves each task from the old group's count of ready tasks to the new one's.
        ready.iter().for_each(|&split| self.set_state(split, TaskState::Blocked));
        self.split_groups.set_group(span, group);
        for split in ready {
            self.set_state(split, TaskState::Ready);
            let kind = if self.metrics.was_accepted(split) { QueueKind::Recovery } else { QueueKind::Shared };
            self.groups[group as usize].queue(kind).push(split);
        }
    }

    /// Which of this stage's slices of the hash space a task reads.
    fn part_of(&self, task: u32) -> u32 {
        match self.shape.node.kind {
            StageKind::Map => 0,
            StageKind::Merge { .. } => {
                self.batch_of(task).map_or(0, |it| it.part) * self.shape.width + task % self.shape.width
            }
            StageKind::Reduce { .. } => task,
        }
    }

    pub fn ranges_of(&self, task: u32) -> HashRanges {
        self.shape.ranges_of_part(self.part_of(task))
    }

    /// How many pieces a task's run covers, for its readers.
    pub fn pieces_of(&self, task: u32) -> u32 {
        self.batch_of(task).filter(|_| self.is_merge()).map_or(1, |batch| batch.pieces)
    }

    pub fn batches(&self) -> &[RunBatch] {
        &self.batches
    }

    pub fn batch(&self, number: u32) -> &RunBatch {
        &self.batches[number as usize]
    }

    /// Returns the batch that a group's new runs from one source set join, and creates it if there is none.
    pub fn open_batch(&mut self, group: usize, source_set: usize) -> u32 {
        let open = self.groups[group].open_batches[source_set];
        let batch =
            open.unwrap_or_else(|| self.add_batch(self.groups[group].part(), group as u32, source_set));
        self.groups[group].open_batches[source_set] = Some(batch);
        batch
    }

    pub fn close_batch(&mut self, number: u32) {
        let batch = &mut self.batches[number as usize];
        batch.closed = true;
        batch.inputs.shrink_to_fit();
    }

    /// Adds a task of a producer, whose run covers this many pieces, to a batch.
    pub(super) fn add_input(&mut self, number: u32, input: u32, pieces: u32, run_bytes: u64) {
        let batch = &mut self.batches[number as usize];
        assert!(!batch.closed, "a closed batch never changes its inputs");
        if batch.inputs.len() == batch.inputs.capacity() {
            // All the batches of a reduce-side merge are open together, so doubling would waste much.
            batch.inputs.reserve_exact(4 + batch.inputs.len() / 8);
        }
        batch.inputs.push(input);
        batch.pieces += pieces;
        batch.bytes = batch.bytes.saturating_add(run_bytes);
        self.batched_pieces[batch.part as usize] += pieces;
    }

    pub fn mark_input_missing(&mut self, batch: u32) {
        self.batches[batch as usize].missing += 1;
    }

    pub fn mark_input_restored(&mut self, batch: u32) {
        self.batches[batch as usize].missing -= 1;
    }

    /// Returns whether every piece of one part of the previous level is in some batch.
    pub fn is_fully_batched(&self, part: u32) -> bool {
        self.unbatched_pieces(part) == 0
    }

    pub fn unbatched_pieces(&self, part: u32) -> u32 {
        self.shape.node.pieces - self.batched_pieces[part as usize]
    }

    /// Returns how many running tasks read from the same source set as this one.
    pub fn concurrent_readers(&self, task: u32) -> u32 {
        self.batch_of(task).map_or(0, |batch| self.running_by_source_set[usize::from(batch.source_set)])
    }

    /// The groups and source sets that have an open batch.
    pub fn open_batches(&self) -> impl Iterator<Item = (usize, usize)> + '_ {
        self.groups.iter().enumerate().flat_map(|(row, group)| {
            group.open_batches.iter().enumerate().filter_map(move |(set, batch)| batch.map(|_| (row, set)))
        })
    }

    pub fn pop(&mut self, group: usize, kind: QueueKind) -> Option<u32> {
        let mut queue = std::mem::take(self.groups[group].queue(kind));
        let task = queue.pop(|task| self.state(task) == TaskState::Ready && self.group_of(task) == group);
        *self.groups[group].queue(kind) = queue;
        task
    }

    /// Takes a ready task from any of a group's queues.
    pub fn pop_any(&mut self, group: usize) -> Option<u32> {
        let mut task = self.pop(group, QueueKind::Recovery).or_else(|| self.pop(group, QueueKind::Shared));
        while task.is_none() {
            task = self.pop(group, QueueKind::Member(self.groups[group].busiest_member(|_| true)?));
        }
        task
    }

    /// Counts a task's first acceptance, and returns whether this was the first.
    pub fn count_acceptance(&mut self, task: u32, run_bytes: u64) -> bool {
        self.metrics.record_acceptance(task, self.size_of(task), run_bytes)
    }

    /// Estimates how many tasks the stage will have, including those of the batches that are yet to be created.
    pub fn expected_tasks(&self) -> u32 {
        let StageShape { node: StageNode { pieces, .. }, batch_pieces, width, .. } = self.shape;
        let batches =
            self.batched_pieces.iter().map(|batched| (pieces - batched).div_ceil(batch_pieces.max(1)));
        let to_come = if self.is_merge() { batches.sum::<u32>().saturating_mul(width) } else { 0 };
        self.tasks().end.saturating_add(to_come)
    }

    /// Projects the total size of the stage's runs from those that have been accepted.
    pub fn projected_run_bytes(&self) -> f64 {
        if self.metrics.pieces() == 0 { 0.0 } else { self.metrics.run_bytes() as f64 / self.fraction_done() }
    }

    /// The share of its tasks' work that has been accepted at least once.
    pub fn fraction_done(&self) -> f64 {
        let all = match self.is_merge() {
            true => f64::from(self.shape.node.pieces) * f64::from(self.shape.ranges),
            false => f64::from(self.tasks().end),
        };
        self.metrics.pieces() as f64 / all
    }
}
