//! Tasks that have been split, and their fragments.
//!
//! A split task keeps its place in its batch and in its reader's. It is done when its *output fragments* are,
//! and its readers then get their runs in place of one. A split is never undone, and a lost fragment is
//! recomputed exactly as it was.
//!
//! | Step   | In a merge stage       | In a reduce stage                      |
//! |--------|------------------------|----------------------------------------|
//! | first  | merges some inputs     | repartitions some inputs               |
//! | second | none                   | reduces some buckets of the first step |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{Fragment, Partitioning};

use super::task::TaskState;
use crate::ids::TaskId;
use crate::work;

/// The fragments of all of a job's split tasks.
#[derive(Debug, Default)]
pub struct FragmentTable {
    /// The split tasks, by the id of the whole task.
    tasks: BTreeMap<TaskId, SplitTask>,
    ready: BTreeSet<TaskId>,
}

/// A [`TaskId`] in half the space, for the long lists of runs that split tasks read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct InputRun {
    stage: u16,
    index: u32,
    fragment: u16,
}

impl InputRun {
    pub fn of(TaskId { stage, index, fragment }: TaskId) -> Self {
        Self { index, fragment, stage: stage as u16 }
    }

    pub fn task(&self) -> TaskId {
        TaskId { stage: self.stage.into(), index: self.index, fragment: self.fragment }
    }
}

/// Some positions in a list of inputs. The list is known by its address, and is never freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct InputSpan {
    list: usize,
    start: u32,
    end: u32,
}

/// How a task is to be split.
#[derive(Debug)]
pub struct SplitPlan {
    /// All the runs that the task reads. The split tasks of one batch share this list.
    pub inputs: Arc<[InputRun]>,
    /// For each fragment of the first step: its positions in `inputs`, and about how many bytes it reads.
    pub first_step: Vec<(Range<u32>, u64)>,
    /// Only a reduce task has a second step.
    pub second_step: Option<SecondStep>,
    /// See [`tidewater_types::TaskDescription::guide`].
    pub guide: Bytes,
}

/// The plan for a second step. Its fragments are created once the first step has shown how much data there
/// is.
#[derive(Clone, Copy, Debug)]
pub struct SecondStep {
    pub partitioning: Partitioning,
    pub fragment_bytes: u64,
    pub max_fragments: u32,
}

#[derive(Debug)]
struct SplitTask {
    inputs: Arc<[InputRun]>,
    guide: Bytes,
    second_step: Option<SecondStep>,
    /// The fragments of the first step, followed by those of the second. A fragment's number is its position
    /// plus one.
    fragments: Vec<FragmentRecord>,
    first_step_len: usize,
    /// For each step, the number of its fragments that are not done.
    missing: [usize; 2],
    /// What the first step reads, and what those of its fragments read that are not done. Each counts at least a byte.
    first_step_bytes: u128,
    unread_bytes: u128,
}

#[derive(Debug)]
struct FragmentRecord {
    state: TaskState,
    /// The positions in the task's inputs that the fragment reads. In the second step, these are buckets.
    span: Range<u32>,
    input_bytes: u64,
    was_started: bool,
    /// The size of its run, which is known once it has first been accepted.
    run_bytes: Option<u64>,
}

impl FragmentRecord {
    fn weight(&self) -> u128 {
        self.input_bytes.max(1).into()
    }

    fn new((span, input_bytes): (Range<u32>, u64)) -> Self {
        Self { state: TaskState::Blocked, span, input_bytes, was_started: false, run_bytes: None }
    }
}

impl SplitTask {
    fn is_second_step(&self, fragment: TaskId) -> bool {
        usize::from(fragment.fragment) > self.first_step_len
    }

    /// The positions of the output fragments. A reduce task has none until its first step is done.
    fn outputs(&self) -> Range<usize> {
        self.second_step.map_or(0, |_| self.first_step_len)..self.fragments.len()
    }

    /// Returns the total size of these fragments' runs, or `None` unless all of them have been accepted.
    fn run_bytes(&self, positions: Range<usize>) -> Option<u64> {
        self.fragments[positions].iter().try_fold(0, |sum: u64, it| Some(sum.saturating_add(it.run_bytes?)))
    }

    fn add_second_step(&mut self, step: SecondStep, bytes: u64) {
        let buckets = step.partitioning.buckets;
        let count =
            bytes.div_ceil(step.fragment_bytes).clamp(1, step.max_fragments.min(buckets).into()) as u32;
        let spans = (0..count).map(|at| at * buckets / count..(at + 1) * buckets / count);
        self.fragments.extend(spans.map(|span| FragmentRecord::new((span, bytes / u64::from(count)))));
        self.missing[1] = count as usize;
    }
}

fn ids(task: TaskId, positions: Range<usize>) -> impl Iterator<Item = TaskId> {
    positions.map(move |position| TaskId { fragment: position as u16 + 1, ..task })
}

impl FragmentTable {
    pub(super) fn split(&mut self, task: TaskId, plan: SplitPlan) {
        let SplitPlan { inputs, first_step, second_step, guide } = plan;
        let fragments: Vec<_> = first_step.into_iter().map(FragmentRecord::new).collect();
        let first_step_len = fragments.len();
        let first_step_bytes = fragments.iter().map(FragmentRecord::weight).sum();
        let split = SplitTask {
            first_step_bytes,
            unread_bytes: first_step_bytes,
            inputs,
            guide,
            second_step,
            fragments,
            first_step_len,
            missing: [first_step_len, 0],
        };
        assert!(self.tasks.insert(task, split).is_none(), "a task is split at most once");
    }

    /// Returns the list of inputs of the first split task among `tasks`, which are those of one batch.
    pub(super) fn shared_inputs(&self, tasks: Range<TaskId>) -> Option<Arc<[InputRun]>> {
        self.tasks.range(tasks).next().map(|(_, split)| split.inputs.clone())
    }

    /// Whether this is a whole task that has been split.
    pub fn is_split(&self, task: TaskId) -> bool {
        self.tasks.contains_key(&task)
    }

    pub fn split_tasks(&self) -> impl Iterator<Item = TaskId> + '_ {
        self.tasks.keys().copied()
    }

    /// Returns the fragments that are ready to run, those of the earliest stage first.
    pub fn ready(&self) -> &BTreeSet<TaskId> {
        &self.ready
    }

    /// A task's fragments, if it has been split.
    pub fn of(&self, task: TaskId) -> impl Iterator<Item = TaskId> + use<> {
        ids(task, 0..self.tasks.get(&task).map_or(0, |split| split.fragments.len()))
    }

    /// Returns the tasks that read a whole task's inputs: the task itself, or the fragments of its first
    /// step.
    pub fn first_step(&self, task: TaskId) -> impl Iterator<Item = TaskId> + use<> {
        let split = self.tasks.get(&task);
        ids(task, 0..split.map_or(0, |it| it.first_step_len)).chain(split.is_none().then_some(task))
    }

    /// Returns the tasks that produce a task's output: the task itself, or its output fragments.
    pub fn outputs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + use<> {
        let split = self.tasks.get(&task);
        ids(task, split.map_or(0..0, SplitTask::outputs)).chain(split.is_none().then_some(task))
    }

    /// Returns whether a task reads the runs of its own first step, instead of those of its stage's producers.
    pub fn is_second_step(&self, task: TaskId) -> bool {
        task.is_fragment() && self.split_of(task).is_second_step(task)
    }

    /// Returns whether a task is a fragment whose run is read only by the second step of the same task.
    pub fn is_repartition(&self, task: TaskId) -> bool {
        task.is_fragment() && self.split_of(task).second_step.is_some() && !self.is_second_step(task)
    }

    pub fn is_first_step_done(&self, task: TaskId) -> bool {
        self.split_of(task).missing[0] == 0
    }

    /// Returns each split task of a stage, with about what share of its input its first step has yet to read.
    pub fn shares_left(&self, stage: usize) -> impl Iterator<Item = (TaskId, f64)> {
        let tasks = self.tasks.range(TaskId::whole(stage, 0)..TaskId::whole(stage + 1, 0));
        tasks.map(|(&task, split)| (task, split.unread_bytes as f64 / split.first_step_bytes as f64))
    }

    /// The size of a split task's output, if all its output fragments are done.
    pub fn completed_bytes(&self, task: TaskId) -> Option<u64> {
        let split = self.split_of(task);
        let is_complete = split.missing[usize::from(split.second_step.is_some())] == 0;
        self.accepted_bytes(task).filter(|_| is_complete)
    }

    /// Returns the description of a fragment that its worker receives, or `None` for a whole task.
    pub fn describe(&self, task: TaskId) -> Option<Fragment> {
        let split = task.is_fragment().then(|| self.split_of(task))?;
        Some(match split.second_step {
            None => Fragment::Merge,
            Some(step) if split.is_second_step(task) => {
                Fragment::Reduce(step.partitioning, self.fragment(task).span.clone())
            }
            Some(step) => Fragment::Repartition(step.partitioning),
        })
    }

    pub fn guide(&self, task: TaskId) -> Bytes {
        if task.is_fragment() { self.split_of(task).guide.clone() } else { Bytes::new() }
    }

    pub(super) fn state(&self, task: TaskId) -> TaskState {
        self.fragment(task).state
    }

    pub(super) fn was_started(&self, task: TaskId) -> bool {
        self.fragment(task).was_started
    }

    pub(super) fn mark_started(&mut self, task: TaskId) {
        self.fragment_mut(task).was_started = true;
    }

    /// Records the size of a fragment's run, and returns whether this is its first acceptance. The last
    /// repartitioning fragment to be accepted creates the second step.
    pub(super) fn record_acceptance(&mut self, task: TaskId, run_bytes: u64) -> bool {
        if self.fragment(task).run_bytes.is_some() {
            return false;
        }
        self.fragment_mut(task).run_bytes = Some(run_bytes);
        let is_repartition = self.is_repartition(task);
        let split = self.split_mut(task);
        if let Some(step) = split.second_step.filter(|_| is_repartition)
            && let Some(bytes) = split.run_bytes(0..split.first_step_len)
        {
            split.add_second_step(step, bytes);
        }
        true
    }

    /// Returns the size of a split task's output, once each output fragment has been accepted at some time.
    pub(super) fn accepted_bytes(&self, task: TaskId) -> Option<u64> {
        let split = self.split_of(task);
        split.run_bytes(split.outputs()).filter(|_| !split.outputs().is_empty())
    }

    pub(super) fn input_bytes(&self, task: TaskId) -> u64 {
        self.fragment(task).input_bytes
    }

    /// Returns the tasks that a fragment reads. Some of them may have been split since it was created.
    pub(super) fn inputs_of(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let split = self.split_of(task);
        let Range { start, end } = self.fragment(task).span;
        let (first_step, span) = match split.is_second_step(task) {
            true => (0..split.first_step_len, 0..0),
            false => (0..0, start as usize..end as usize),
        };
        ids(task, first_step).chain(split.inputs[span].iter().map(InputRun::task))
    }

    /// Identifies the inputs of a fragment of a first step. The tasks of a batch are mostly split alike.
    pub fn input_span(&self, task: TaskId) -> InputSpan {
        let Range { start, end } = self.fragment(task).span;
        InputSpan { list: self.split_of(task).inputs.as_ptr().addr(), start, end }
    }

    fn fragment(&self, task: TaskId) -> &FragmentRecord {
        &self.split_of(task).fragments[usize::from(task.fragment - 1)]
    }

    fn fragment_mut(&mut self, task: TaskId) -> &mut FragmentRecord {
        &mut self.split_mut(task).fragments[usize::from(task.fragment - 1)]
    }

    pub(super) fn set_state(&mut self, task: TaskId, new: TaskState) {
        let old = std::mem::replace(&mut self.fragment_mut(task).state, new);
        let weight = self.fragment(task).weight();
        let split = self.split_mut(task);
        if !split.is_second_step(task) {
            split.unread_bytes += weight * u128::from(old == TaskState::Done);
            split.unread_bytes -= weight * u128::from(new == TaskState::Done);
        }
        let missing = &mut split.missing[usize::from(split.is_second_step(task))];
        *missing = *missing + usize::from(old == TaskState::Done) - usize::from(new == TaskState::Done);
        match new {
            TaskState::Ready => self.ready.insert(task),
            _ => self.ready.remove(&task),
        };
    }

    fn split_of(&self, task: TaskId) -> &SplitTask {
        work::count(work::TREE_OPERATION);
        &self.tasks[&task.parent()]
    }

    fn split_mut(&mut self, task: TaskId) -> &mut SplitTask {
        self.tasks.get_mut(&task.parent()).expect("a split is never undone")
    }
}
