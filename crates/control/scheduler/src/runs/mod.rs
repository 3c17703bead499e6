//! [`RunTable`], which knows what each run covers and where it is.
//!
//! A run has a set of holders. Readers are sent to one of them, and the others are *spare*. A place that readers are no
//! longer sent to is *stale* until those that had it have been redirected. A task is recomputed only while none of its
//! run's holders can be read.
//!
//! | Operation | Effect |
//! |---|---|
//! | [`RunTable::accept`] | Readers are sent to this run, at this holder |
//! | [`RunTable::copy`] | The run has one more spare holder |
//! | [`RunTable::lose`] | The place that readers were sent to becomes stale |
//! | `release_*` | Spare or stale places are forgotten |

mod batch_inputs;
pub mod coverage;
mod invariants;
mod records;
mod saved;
mod sources;
mod spares;
mod stale;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::AttemptId;

pub use self::batch_inputs::BatchInputs;
use self::batch_inputs::BatchInputsCache;
pub use self::invariants::InvariantChecks;
use self::records::{Output, Record, Records};
pub use self::saved::SavedRuns;
use self::spares::SpareHolders;
pub use self::stale::{StaleBatch, Staleness};
use self::stale::{StaleRun, StaleRuns};
use crate::graph::{InputRun, TaskGraph};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::{WorkerState, Workers};

#[derive(Debug, Default)]
pub struct RunTable {
    /// The leader's term. A record gives the term of its attempt relative to this.
    term: u32,
    records: Records,
    /// How many accepted runs each worker holds.
    counts: BTreeMap<WorkerIdx, u32>,
    spares: SpareHolders,
    /// The runs that were taken from each worker which cannot be read for now.
    suspended: BTreeMap<WorkerIdx, Vec<(InputRun, AttemptId)>>,
    pub saved: SavedRuns,
    stale: StaleRuns,
    batch_inputs: BatchInputsCache,
    /// How often a run has gained or lost a holder.
    changes: u64,
}

impl RunTable {
    pub fn new(term: u32, max_cached_entries: usize) -> Self {
        Self { term, batch_inputs: BatchInputsCache::new(max_cached_entries), ..Self::default() }
    }

    /// Makes an attempt's output that of a task which has none. [`Self::age_of`] must know the attempt.
    pub fn accept(&mut self, graph: &TaskGraph, task: TaskId, holder: WorkerIdx, run: AttemptId) {
        let age = self.age_of(run).expect("the attempt's term has been checked");
        let output = if graph.writes_files(task) { Output::Files } else { Output::Run };
        self.changes += 1;
        *self.counts.entry(holder).or_default() += u32::from(output == Output::Run);
        self.saved.accepted(task, self.last_accepted(task) == run);
        self.records.set(graph, task, Record { serial: run.serial, age, holder, output });
    }

    /// Places a split task with its last fragment's holder, which decides which row of a grid reads all the fragments.
    pub fn accept_split(&mut self, graph: &TaskGraph, last: TaskId) {
        self.saved.forget(last.parent());
        self.records.set(graph, last.parent(), Record { output: Output::None, ..self.records.get(last) });
    }

    pub fn copy(&mut self, task: TaskId, holder: WorkerIdx, run: AttemptId) {
        self.changes += 1;
        self.spares.insert(task, holder, run);
    }

    pub fn lose(&mut self, graph: &TaskGraph, task: TaskId, staleness: Staleness) {
        let (holder, run) = self.accepted(task).expect("only an accepted run becomes stale");
        let record = self.records.get(task);
        self.changes += 1;
        *self.counts.entry(holder).or_default() -= u32::from(record.output == Output::Run);
        self.records.set(graph, task, Record { output: Output::None, ..record });
        let reader = graph[task.stage].reader_of(task.index);
        if let Some(batch) = reader.filter(|_| !graph.fragments().is_repartition(task)) {
            let stage = graph.consumer(task.stage);
            self.batch_inputs.remove(stage, batch);
            self.stale.entry((stage, batch)).or_default().insert(StaleRun::new(task, run, holder), staleness);
        }
    }

    /// Records that a worker no longer serves even its stale runs.
    pub fn lose_stale(&mut self, holder: WorkerIdx, now: Duration) {
        self.stale.values_mut().for_each(|stale| stale.holder_lost(holder, now));
    }

    /// Removes and returns the healthiest of a task's spare holders that can be read.
    pub fn release_best_spare(&mut self, task: TaskId, workers: &Workers) -> Option<(WorkerIdx, AttemptId)> {
        self.spares.take_readable(task, workers)
    }

    /// Remembers the runs of a worker that cannot be read, since it may return.
    pub fn suspend(&mut self, holder: WorkerIdx, runs: &[(TaskId, AttemptId)]) {
        let runs = runs.iter().map(|&(task, run)| (InputRun::of(task), run));
        self.suspended.entry(holder).or_default().extend(runs);
    }

    /// Removes and returns a worker's spare and suspended runs.
    pub fn release_spares_on(&mut self, holder: WorkerIdx) -> Vec<(TaskId, AttemptId)> {
        let suspended = self.suspended.remove(&holder).unwrap_or_default();
        let mut runs = self.spares.take_held_by(holder);
        runs.extend(suspended.into_iter().map(|(input, run)| (input.task(), run)));
        runs.sort_unstable();
        runs
    }

    pub fn release_spares_of_dead(&mut self, workers: &Workers) {
        let is_alive = |holder: WorkerIdx| workers[holder].state() != WorkerState::Dead;
        self.suspended.retain(|&holder, _| is_alive(holder));
        self.spares.retain_holders(is_alive);
    }

    pub fn release_spares_of_stage(&mut self, stage: usize) -> Vec<(WorkerIdx, AttemptId)> {
        let mut runs = self.spares.take_of_stage(stage);
        for (&holder, suspended) in &mut self.suspended {
            let of_stage = suspended.extract_if(.., |(input, _)| input.task().stage == stage);
            runs.extend(of_stage.map(|(_, run)| (holder, run)));
        }
        runs
    }

    /// Forgets the stale inputs of the stages that have no reader left to be redirected.
    pub fn release_stale_inputs(&mut self, has_no_reader: impl Fn(usize) -> bool) {
        for ((stage, batch), _) in self.stale.extract_if(.., |&(stage, _), _| has_no_reader(stage)) {
            self.batch_inputs.remove(stage, batch);
        }
    }

    /// Forgets the stale inputs of a batch that are unread or replaced, and returns those of which its readers must be told.
    /// The attempts are given by their sequence numbers.
    pub fn release_replaced(
        &mut self,
        graph: &TaskGraph,
        (stage, batch): (usize, u32),
        oldest_reader: Option<u64>,
        latest_attempt: u64,
        now: Duration,
    ) -> Option<Vec<(TaskId, AttemptId)>> {
        let stale = self.stale.get_mut(&(stage, batch))?;
        let has_closed_one = stale.forget_unread(graph, oldest_reader, latest_attempt);
        let replaced =
            (graph[stage].batch(batch).wanted > 0).then(|| stale.take_replaced(graph, now)).flatten();
        if stale.is_empty() {
            self.stale.remove(&(stage, batch));
        }
        // A cached list may name a stale run only while its readers would still be told of the replacement.
        if has_closed_one || replaced.is_some() {
            self.batch_inputs.remove(stage, batch);
        }
        replaced
    }

    /// Returns how many terms ago an attempt was started, or `None` if that does not fit in a record.
    pub fn age_of(&self, attempt: AttemptId) -> Option<u8> {
        self.term.checked_sub(attempt.term)?.try_into().ok()
    }

    /// The accepted attempt at a task and the worker that holds its run, unless that has been lost. A split
    /// task has none of its own.
    pub fn accepted(&self, task: TaskId) -> Option<(WorkerIdx, AttemptId)> {
        let record = self.records.get(task);
        (record.output != Output::None).then(|| (record.holder, record.attempt(self.term)))
    }

    /// The latest attempt that has been accepted at a task, even if its run is lost.
    pub fn last_accepted(&self, task: TaskId) -> AttemptId {
        self.records.get(task).attempt(self.term)
    }

    /// The holder that a task's readers were last sent to, even if its run is lost.
    pub fn last_holder(&self, task: TaskId) -> WorkerIdx {
        self.records.get(task).holder
    }

    /// Every accepted run, with its task or fragment and its holder. This reads every record, which is cheaper than
    /// keeping an index.
    pub fn accepted_runs(&self) -> impl Iterator<Item = (TaskId, WorkerIdx, AttemptId)> {
        let runs = self.records.iter().filter(|(_, record)| record.output == Output::Run);
        runs.map(|(task, record)| (task, record.holder, record.attempt(self.term)))
    }

    /// The tasks and fragments whose accepted runs a worker holds, stage by stage.
    pub fn held_by(&self, worker: WorkerIdx) -> Vec<(TaskId, AttemptId)> {
        if self.count_on(worker) == 0 {
            return Vec::new();
        }
        let held = self.records.naming(worker).filter(|(_, record)| record.output == Output::Run);
        let mut held = Vec::from_iter(held.map(|(task, record)| (task, record.attempt(self.term))));
        held.sort_unstable();
        held
    }

    pub fn count_on(&self, worker: WorkerIdx) -> u32 {
        self.counts.get(&worker).copied().unwrap_or(0)
    }

    pub fn spares(&self) -> &SpareHolders {
        &self.spares
    }

    pub fn stale(&self) -> &StaleRuns {
        &self.stale
    }
}
