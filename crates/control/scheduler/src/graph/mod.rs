//! A job's stages and tasks, the state of each task, and which runs each task reads.

mod fragments;
mod locality;
mod reduce_side;
mod stage;

use std::ops::{Index, IndexMut, Range};

use tidewater_types::{self as model, AttemptId, Coverage, StageId, TaskKey};

use self::fragments::SplitTasks;
pub use self::fragments::{InputId, SecondStep, SplitPlan};
pub use self::locality::{LocalityGroup, MemberQueue, Membership, QueueKind};
pub use self::stage::{StageState, TaskId, TaskRecord, TaskState};
use crate::workers::WorkerIdx;

/// The stages of a job and their tasks. Stages form a chain, so the tasks of stage `n` read runs of stage `n
/// - 1`.
#[derive(Debug)]
pub struct TaskGraph {
    /// This is empty if the plan was refused.
    stages: Vec<StageState>,
    splits: SplitTasks,
    /// The leader's term. A task's record gives the term of its attempt relative to this.
    term: u32,
}

impl TaskGraph {
    pub fn new(stages: Vec<StageState>, term: u32) -> Self {
        Self { stages, splits: SplitTasks::default(), term }
    }

    pub fn stages(&self) -> &[StageState] {
        &self.stages
    }

    pub fn stage_count(&self) -> usize {
        self.stages.len()
    }

    /// All but the last stage, whose tasks write the result's files instead of runs.
    pub fn stages_with_runs(&self) -> Range<usize> {
        0..self.stages.len() - 1
    }

    pub fn is_last(&self, stage: usize) -> bool {
        stage + 1 == self.stages.len()
    }

    /// Whether a task's output is files of the result, and not a run.
    pub fn writes_result(&self, task: TaskId) -> bool {
        self.is_last(task.stage) && !self.is_repartition(task)
    }

    pub fn record(&self, task: TaskId) -> TaskRecord {
        match task.is_fragment() {
            true => self.fragment(task).record,
            false => self[task.stage].records[task.index as usize],
        }
    }

    /// Records which attempt at a task has been accepted. The caller changes the task's state separately.
    pub fn set_attempt(&mut self, task: TaskId, holder: WorkerIdx, serial: u32, age: u8) {
        let record = match task.is_fragment() {
            true => &mut self.fragment_mut(task).record,
            false => &mut self[task.stage].records[task.index as usize],
        };
        *record = TaskRecord { serial, age, holder, ..*record };
    }

    pub fn state(&self, task: TaskId) -> TaskState {
        self.record(task).state
    }

    /// Whether an attempt at a task could be accepted now.
    pub fn awaits_output(&self, task: TaskId) -> bool {
        self.state(task) != TaskState::Done && !self.is_split(task)
    }

    pub fn set_state(&mut self, task: TaskId, state: TaskState) {
        match task.is_fragment() {
            true => self.set_fragment_state(task, state),
            false => self[task.stage].set_state(task.index, state),
        }
    }

    /// Whether an attempt of the task has had a slot. One that was cancelled in a worker's queue did no work.
    pub fn was_started(&self, task: TaskId) -> bool {
        match task.is_fragment() {
            true => self.fragment(task).was_started,
            false => self[task.stage].started.contains(task.index),
        }
    }

    pub fn mark_started(&mut self, task: TaskId) {
        match task.is_fragment() {
            true => self.fragment_mut(task).was_started = true,
            false => _ = self[task.stage].started.insert(task.index),
        }
    }

    pub fn group_of(&self, task: TaskId) -> usize {
        self[task.stage].group_of(task.index)
    }

    pub fn group(&self, membership: Membership) -> &LocalityGroup {
        &self[usize::from(membership.stage)].groups[membership.group as usize]
    }

    /// Returns how many terms ago an attempt was started, or `None` if that does not fit in a task's record.
    pub fn age_of(&self, attempt: AttemptId) -> Option<u8> {
        self.term.checked_sub(attempt.term)?.try_into().ok()
    }

    /// The accepted attempt at a task and the worker that holds its run, unless that has been lost. A split
    /// task has none of its own.
    pub fn accepted(&self, task: TaskId) -> Option<(WorkerIdx, AttemptId)> {
        let record = self.record(task);
        let attempt = AttemptId { term: self.term - u32::from(record.age), serial: record.serial };
        (record.state == TaskState::Done && !self.is_split(task)).then_some((record.holder, attempt))
    }

    /// The tasks and fragments whose accepted runs a worker holds, stage by stage. It reads every task's
    /// record, which is cheaper than keeping an index.
    pub fn runs_held_by(&self, worker: WorkerIdx) -> Vec<(TaskId, AttemptId)> {
        let whole = self.stages_with_runs().flat_map(|stage| {
            let records = (0..).zip(&self[stage].records);
            records
                .filter(move |(_, it)| it.holder == worker)
                .map(move |(index, _)| TaskId::whole(stage, index))
        });
        let fragments = self.split_tasks().flat_map(|task| self.fragments(task));
        let held = whole.chain(fragments.filter(|&task| !self.writes_result(task))).filter_map(|task| {
            self.accepted(task).filter(|&(holder, _)| holder == worker).map(|(_, run)| (task, run))
        });
        let mut held: Vec<_> = held.collect();
        held.sort_unstable();
        held
    }

    /// The whole tasks in the batch that a task reads.
    pub fn inputs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let inputs = self[task.stage].batch_of(task.index).map_or(&[][..], |batch| &batch.inputs);
        inputs.iter().map(move |&index| TaskId::whole(task.stage - 1, index))
    }

    /// The tasks and fragments whose runs a task reads.
    pub fn input_runs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let inputs =
            if task.is_fragment() { self.fragment_inputs(task) } else { self.inputs(task).collect() };
        inputs.into_iter().flat_map(|input| self.outputs(input))
    }

    /// Estimates how many bytes a task will read from its input runs.
    pub fn input_bytes(&self, task: TaskId) -> u64 {
        let stage = &self[task.stage];
        match task.is_fragment() {
            true => self.fragment(task).input_bytes,
            false => stage.input_bytes(task.index),
        }
    }

    /// Returns whether all the runs that a task reads exist. A running task may be waiting for a lost one.
    pub fn has_inputs(&self, task: TaskId) -> bool {
        match self.is_second_step(task) {
            true => self.is_first_step_done(task),
            false => self[task.stage].batch_of(task.index).is_none_or(|batch| batch.missing == 0),
        }
    }

    /// Whether a task's run has yet to be read.
    pub fn is_needed(&self, task: TaskId) -> bool {
        let reader = self[task.stage].reader_of(task.index);
        reader.is_none_or(|batch| self[task.stage + 1].batches[batch as usize].wanted > 0)
    }

    pub fn covers(&self, task: TaskId) -> Coverage {
        let stage = &self[task.stage];
        match stage.kind {
            _ if task.is_fragment() && !self.is_second_step(task) => self.first_step_covers(task),
            model::StageKind::Map => Coverage::one(task.index),
            model::StageKind::Reduce { .. } => Coverage::all(stage.pieces),
            model::StageKind::Merge { .. } => {
                let mut pieces = Vec::new();
                self.gather_pieces(task, &mut pieces);
                Coverage::from_pieces(pieces).expect("a task joins one batch")
            }
        }
    }

    fn gather_pieces(&self, merge: TaskId, pieces: &mut Vec<u32>) {
        match self[merge.stage - 1].is_merge() {
            true => self.inputs(merge).for_each(|input| self.gather_pieces(input, pieces)),
            false => pieces.extend(self.inputs(merge).map(|input| input.index)),
        }
    }

    /// Makes a task an input of a batch of the next stage.
    pub fn join_batch(&mut self, task: TaskId, batch: u32, run_bytes: u64) {
        let producers = &mut self[task.stage];
        producers.set_reader(task.index, batch);
        let pieces = producers.pieces_of(task.index);
        let is_done = producers.state(task.index) == TaskState::Done;
        let readers = &mut self[task.stage + 1];
        let batch = &mut readers.batches[batch as usize];
        batch.inputs.push(task.index);
        batch.pieces += pieces;
        batch.bytes = batch.bytes.saturating_add(run_bytes);
        batch.missing += u32::from(!is_done);
        readers.batched[batch.part as usize] += pieces;
    }

    pub fn key_of(&self, task: TaskId) -> TaskKey {
        let stage = &self[task.stage];
        let position = if stage.is_map() { task.index } else { stage.ranges_of(task.index).start };
        TaskKey { stage: StageId(task.stage as u8), position }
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
