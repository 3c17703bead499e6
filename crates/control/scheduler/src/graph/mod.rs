//! A job's stages and tasks, the state of each task, and which runs each task reads.
//!
//! | Module | Holds |
//! |---|---|
//! | `task` | One task's state |
//! | `shape` | How a stage divides the hash space |
//! | `stage` | A stage's tasks and run batches |
//! | `locality` | The groups of workers in whose queues tasks wait |
//! | `fragments` | The tasks that have been split |
//! | `metrics` | A stage's counts and times |

mod fragments;
mod locality;
mod metrics;
mod shape;
mod stage;
mod task;

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use tidewater_types::{Fragment, Pass, StageId, TaskKey};

pub use self::fragments::{FragmentTable, InputRun, InputSpan, SecondStep, SplitPlan};
pub use self::locality::{LocalityGroup, MemberQueue, QueueKind};
pub use self::metrics::StageMetrics;
pub use self::shape::{MemoryLimits, StageShape};
pub use self::stage::{RunBatch, StageState};
pub use self::task::TaskState;
use crate::ids::{GroupMembership, TaskId};

/// The stages of a job and their tasks. Each stage comes after all those whose output it reads.
#[derive(Debug)]
pub struct TaskGraph {
    /// This is empty if the plan was refused.
    stages: Vec<StageState>,
    fragments: FragmentTable,
}

impl TaskGraph {
    pub fn new(shapes: Vec<StageShape>) -> Self {
        let stages = shapes.into_iter().map(StageState::new).collect();
        Self { stages, fragments: FragmentTable::default() }
    }

    pub fn stages(&self) -> &[StageState] {
        &self.stages
    }

    pub fn stage_count(&self) -> usize {
        self.stages.len()
    }

    /// The stages whose tasks write runs, and not files.
    pub fn stages_with_runs(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.stages.len()).filter(|&stage| self[stage].node().consumer.is_some())
    }

    /// The stages whose runs a stage reads.
    pub fn producers(&self, stage: usize) -> impl Iterator<Item = &StageState> {
        self[stage].node().producers.iter().map(|&producer| &self[producer])
    }

    /// The stage that reads the runs of a stage which writes some.
    pub fn consumer(&self, stage: usize) -> usize {
        self[stage].node().consumer.expect("the stage writes runs")
    }

    /// The stage that reduces the exchange which a stage writes or merges.
    pub fn reducer_after(&self, stage: usize) -> Option<usize> {
        std::iter::successors(self[stage].node().consumer, |&it| self[it].node().consumer)
            .find(|&it| !self[it].is_merge())
    }

    /// The pass of the runs that a stage reads.
    pub fn input_pass(&self, stage: usize) -> Option<&Arc<Pass>> {
        self[if self[stage].is_merge() { self.reducer_after(stage)? } else { stage }].pass.as_ref()
    }

    /// The pass of the runs that a stage's tasks write, or those of them that are this `fragment`.
    pub fn output_pass(&self, stage: usize, fragment: &Option<Fragment>) -> Option<&Arc<Pass>> {
        let consumer = self.stages.get(stage)?.node().consumer?;
        self.input_pass(consumer).filter(|_| !matches!(fragment, Some(Fragment::Repartition(_))))
    }

    /// The merge level whose runs a stage reads, unless it is the first stage of its exchange.
    pub fn level_before(&self, stage: usize) -> Option<usize> {
        self[stage].node().producers.first().copied().filter(|&producer| self[producer].is_merge())
    }

    /// The stages that read a stage's materialized output.
    pub fn readers_of_files(&self, stage: usize) -> Vec<usize> {
        let reads_it =
            |&reader: &usize| self[reader].node().materialized_inputs().any(|input| input == stage);
        (stage + 1..self.stages.len()).filter(reads_it).collect()
    }

    /// The task that has this number among the tasks of a stage's producers.
    pub fn input_task(&self, stage: usize, number: u32) -> TaskId {
        let first_piece = |producer: usize| self[producer].node().first_piece;
        let producers = &self[stage].node().producers;
        let producer = producers[producers.partition_point(|&producer| first_piece(producer) <= number) - 1];
        TaskId::whole(producer, number - first_piece(producer))
    }

    /// Whether a task's output is replicated files, and not a run.
    pub fn writes_files(&self, task: TaskId) -> bool {
        self[task.stage].node().consumer.is_none() && !self.fragments.is_repartition(task)
    }

    /// Returns whether an attempt at the task has had a slot. One that was cancelled in a worker's queue did no work.
    pub fn was_started(&self, task: TaskId) -> bool {
        match task.is_fragment() {
            true => self.fragments.was_started(task),
            false => self[task.stage].metrics.was_started(task.index),
        }
    }

    pub fn mark_started(&mut self, task: TaskId) {
        match task.is_fragment() {
            true => self.fragments.mark_started(task),
            false => self[task.stage].metrics.mark_started(task.index),
        }
    }

    /// Records the size of an accepted run, and returns whether its rows are accepted for the first time. A split
    /// task counts as accepted with its last output fragment.
    pub fn count_acceptance(&mut self, task: TaskId, run_bytes: u64) -> bool {
        if !task.is_fragment() {
            return self[task.stage].count_acceptance(task.index, run_bytes);
        }
        let was_whole_accepted = self[task.stage].metrics.was_accepted(task.index);
        let is_first = self.fragments.record_acceptance(task, run_bytes);
        if let Some(bytes) = self.fragments.accepted_bytes(task) {
            self[task.stage].count_acceptance(task.index, bytes);
        }
        is_first && !was_whole_accepted
    }

    pub fn fragments(&self) -> &FragmentTable {
        &self.fragments
    }

    pub fn split(&mut self, task: TaskId, plan: SplitPlan) {
        self.fragments.split(task, plan);
        self.set_state(task, TaskState::Split);
    }

    /// Returns the list of inputs of another split task in the same batch, so that it can be shared.
    pub fn shared_inputs(&self, task: TaskId) -> Option<Arc<[InputRun]>> {
        let shape = self[task.stage].shape();
        let batch = shape.tasks_of(shape.batch_number(task.index));
        self.fragments
            .shared_inputs(TaskId::whole(task.stage, batch.start)..TaskId::whole(task.stage, batch.end))
    }

    pub fn state(&self, task: TaskId) -> TaskState {
        match task.is_fragment() {
            true => self.fragments.state(task),
            false => self[task.stage].state(task.index),
        }
    }

    /// Whether an attempt at a task could be accepted now.
    pub fn awaits_output(&self, task: TaskId) -> bool {
        self.state(task) != TaskState::Done && !self.fragments.is_split(task)
    }

    pub fn set_state(&mut self, task: TaskId, state: TaskState) {
        match task.is_fragment() {
            true => self.fragments.set_state(task, state),
            false => self[task.stage].set_state(task.index, state),
        }
    }

    pub fn group_of(&self, task: TaskId) -> usize {
        self[task.stage].group_of(task.index)
    }

    pub fn group(&self, membership: GroupMembership) -> &LocalityGroup {
        &self[usize::from(membership.stage)].groups[membership.group as usize]
    }

    /// The whole tasks in the batch that a task reads.
    pub fn inputs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let inputs = self[task.stage].batch_of(task.index).map_or(&[][..], |batch| &batch.inputs);
        inputs.iter().map(move |&number| self.input_task(task.stage, number))
    }

    /// The tasks and fragments whose runs a task reads.
    pub fn input_runs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        self.direct_inputs(task).flat_map(|input| self.fragments.outputs(input))
    }

    /// Like [`Self::input_runs`], but an input that has been split since it became one is not replaced by its fragments.
    pub fn direct_inputs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let of_fragment = task.is_fragment().then(|| self.fragments.inputs_of(task));
        let of_whole = (!task.is_fragment()).then(|| self.inputs(task));
        of_fragment.into_iter().flatten().chain(of_whole.into_iter().flatten())
    }

    /// Returns whether all the materialized files that a stage reads exist.
    pub fn has_files(&self, stage: usize) -> bool {
        self[stage].node().materialized_inputs().all(|input| self[input].is_complete())
    }

    /// Estimates how many bytes a task will read from its input runs.
    pub fn input_bytes(&self, task: TaskId) -> u64 {
        let stage = &self[task.stage];
        match task.is_fragment() {
            true => self.fragments.input_bytes(task),
            false => stage.input_bytes(task.index),
        }
    }

    /// Returns whether all the runs and files that a task reads exist. A running task may be waiting for a lost run.
    pub fn has_inputs(&self, task: TaskId) -> bool {
        match self.fragments.is_second_step(task) {
            _ if !self.has_files(task.stage) || self[task.stage].is_deferred(task.index) => false,
            true => self.fragments.is_first_step_done(task),
            false => self[task.stage].batch_of(task.index).is_none_or(|batch| batch.missing == 0),
        }
    }

    /// Returns whether a fragment, or a task of the first `open_stages` stages, waits only for a slot.
    pub fn has_ready_tasks(&self, open_stages: usize) -> bool {
        let mut groups = self.stages.iter().take(open_stages).flat_map(|stage| &stage.groups);
        groups.any(|group| group.ready() > 0) || !self.fragments.ready().is_empty()
    }

    /// Whether a task's run has yet to be read.
    pub fn is_needed(&self, task: TaskId) -> bool {
        let reader = self[task.stage].reader_of(task.index);
        reader.is_none_or(|batch| self[self.consumer(task.stage)].batch(batch).wanted > 0)
    }

    /// The inverse of [`Self::input_task`].
    pub fn input_number(&self, task: TaskId) -> u32 {
        self[task.stage].node().first_piece + task.index
    }

    /// Makes a task an input of a batch of its consumer.
    pub fn join_batch(&mut self, task: TaskId, batch: u32, run_bytes: u64) {
        self[task.stage].set_reader(task.index, batch);
        let pieces = self[task.stage].pieces_of(task.index);
        let consumer = self.consumer(task.stage);
        let number = self.input_number(task);
        self[consumer].add_input(batch, number, pieces, run_bytes);
        if self.state(task) != TaskState::Done {
            self[consumer].mark_input_missing(batch);
        }
    }

    pub fn key_of(&self, task: TaskId) -> TaskKey {
        let stage = &self[task.stage];
        let position = if stage.is_map() { task.index } else { stage.ranges_of(task.index).start };
        TaskKey { stage: StageId(task.stage as u16), position }
    }

    /// Returns the tasks that have this key. Outside merge stages there is exactly one, and its index is the
    /// key's position.
    pub fn tasks_with_key(&self, key: TaskKey) -> Vec<TaskId> {
        let number = usize::from(key.stage.0);
        let Some(stage) = self.stages.get(number) else { return Vec::new() };
        let mut candidates = stage.tasks();
        if !stage.is_merge() {
            candidates = key.position..candidates.end.min(key.position.saturating_add(1));
        }
        candidates
            .map(|index| TaskId::whole(number, index))
            .filter(|&task| self.key_of(task) == key)
            .collect()
    }
}

impl Index<usize> for TaskGraph {
    type Output = StageState;

    fn index(&self, stage: usize) -> &StageState {
        &self.stages[stage]
    }
}

impl IndexMut<usize> for TaskGraph {
    fn index_mut(&mut self, stage: usize) -> &mut StageState {
        &mut self.stages[stage]
    }
}
