//! The runs that are no longer accepted, but that running attempts may still have among their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::AttemptId;

use crate::graph::{InputRun, TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::work;

/// The stale runs of each batch that has some, by stage and batch number.
pub type StaleRuns = BTreeMap<(usize, u32), StaleBatch>;

#[derive(Debug, Default)]
pub struct StaleBatch {
    /// Each lost run, with its position in `losses`. A job may lose all its runs at once, so these entries are small.
    lost: BTreeMap<StaleRun, u32>,
    /// When runs were lost, in order.
    losses: Vec<Duration>,
    /// How many of the lost runs each worker held.
    lost_by_holder: BTreeMap<WorkerIdx, u32>,
    /// The runs of workers that are leaving, by holder. Once a run's task has another, the value is the sequence number of the last
    /// attempt that may have been given this one.
    readable: BTreeMap<(WorkerIdx, StaleRun), Option<u64>>,
    /// The same runs, by task.
    readable_by_task: BTreeSet<StaleRun>,
    has_new_loss: bool,
    /// Since when some task of the batch has lacked a lost run, without a break.
    blocked_since: Option<Duration>,
    /// Whether every run that was lost by then has been recomputed.
    has_waited_enough: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StaleRun {
    input: InputRun,
    pub run: AttemptId,
    pub holder: WorkerIdx,
}

#[derive(Clone, Copy, Debug)]
pub enum Staleness {
    Lost {
        at: Duration,
    },
    /// Its holder is leaving, and serves it until its readers have ended.
    Readable,
}

impl StaleRun {
    pub fn new(task: TaskId, run: AttemptId, holder: WorkerIdx) -> Self {
        Self { input: InputRun::of(task), run, holder }
    }

    /// It sorts before all the runs of a task.
    fn first_of(task: TaskId) -> Self {
        Self::new(task, AttemptId { term: 0, serial: 0 }, 0)
    }

    pub fn task(&self) -> TaskId {
        self.input.task()
    }

    fn is_replaced(&self, graph: &TaskGraph) -> bool {
        graph.state(self.task()) == TaskState::Done
    }
}

impl StaleBatch {
    pub fn is_empty(&self) -> bool {
        self.lost.is_empty() && self.readable.is_empty()
    }

    pub fn insert(&mut self, run: StaleRun, staleness: Staleness) {
        work::count(2 * work::TREE_OPERATION);
        let Staleness::Lost { at } = staleness else {
            // A run can come back to the holder that had lost it. Its readers are still owed the news of that.
            if !self.lost.contains_key(&run) {
                self.readable.insert((run.holder, run), None);
                self.readable_by_task.insert(run);
            }
            return;
        };
        if self.readable_by_task.remove(&run) {
            self.readable.remove(&(run.holder, run));
        }
        if self.losses.last() != Some(&at) {
            self.losses.push(at);
        }
        if self.lost.insert(run, self.losses.len() as u32 - 1).is_none() {
            *self.lost_by_holder.entry(run.holder).or_default() += 1;
        }
        self.has_new_loss = true;
    }

    fn readable_on(&self, holder: WorkerIdx) -> impl Iterator<Item = StaleRun> {
        let first = (holder, StaleRun::first_of(TaskId::whole(0, 0)));
        self.readable.range(first..).map(|(&(_, run), _)| run).take_while(move |run| run.holder == holder)
    }

    pub fn holder_lost(&mut self, holder: WorkerIdx, now: Duration) {
        for run in Vec::from_iter(self.readable_on(holder)) {
            self.insert(run, Staleness::Lost { at: now });
        }
    }

    pub fn has_readable(&self) -> bool {
        !self.readable.is_empty()
    }

    pub fn is_read_from(&self, holder: WorkerIdx) -> bool {
        self.readable_on(holder).next().is_some()
    }

    /// Returns a former run of a task. An attempt that is given it will be redirected, if that becomes necessary.
    pub fn run_of(&self, task: TaskId) -> Option<(WorkerIdx, AttemptId)> {
        let readable =
            self.readable_by_task.range(StaleRun::first_of(task)..).next().filter(|it| it.task() == task);
        let stale = self.lost_run_of(task).into_iter().chain(readable).min()?;
        Some((stale.holder, stale.run))
    }

    pub fn lost_run_of(&self, task: TaskId) -> Option<&StaleRun> {
        work::count(work::TREE_OPERATION);
        self.lost.range(StaleRun::first_of(task)..).next().map(|(it, _)| it).filter(|it| it.task() == task)
    }

    /// The former holders of the lost runs of whose replacements the readers have not been told.
    pub fn lost_holders(&self) -> impl Iterator<Item = WorkerIdx> {
        self.lost_by_holder.keys().copied()
    }

    /// The lost runs that nothing replaces yet.
    pub fn missing(&self, graph: &TaskGraph) -> impl Iterator<Item = &StaleRun> {
        self.lost.keys().filter(|stale| !stale.is_replaced(graph))
    }

    /// Whether the batch's tasks may start although some inputs are not done.
    pub fn has_waited_enough(&self) -> bool {
        self.has_waited_enough
    }

    /// Forgets the readable runs that no attempt reads. `oldest_reader` is the lowest sequence number of the batch's attempts.
    /// Returns whether some run must no longer be given to new attempts.
    pub fn forget_unread(
        &mut self,
        graph: &TaskGraph,
        oldest_reader: Option<u64>,
        latest_attempt: u64,
    ) -> bool {
        let mut has_closed_one = false;
        self.readable.retain(|(_, stale), last_reader| {
            let is_replaced = stale.is_replaced(graph);
            has_closed_one |= is_replaced && last_reader.is_none();
            *last_reader = is_replaced.then(|| last_reader.unwrap_or(latest_attempt));
            last_reader.is_none_or(|last| oldest_reader.is_some_and(|oldest| oldest <= last))
                || !self.readable_by_task.remove(stale)
        });
        has_closed_one
    }

    /// Returns the lost runs that have been replaced, and forgets them, if it is time to tell the readers. That is at each
    /// loss, and when all the runs of one loss have been replaced.
    pub fn take_replaced(&mut self, graph: &TaskGraph, now: Duration) -> Option<Vec<(TaskId, AttemptId)>> {
        // For each loss that has runs left, whether some are yet to be replaced.
        let mut is_open = vec![None; self.losses.len()];
        for (stale, &loss) in &self.lost {
            let is_open = is_open[loss as usize].get_or_insert(false);
            *is_open = *is_open || !stale.is_replaced(graph);
        }
        work::count(self.lost.len());
        let oldest = is_open.iter().position(|&it| it == Some(true)).map(|loss| self.losses[loss]);
        self.blocked_since = oldest.map(|_| self.blocked_since.unwrap_or(now));
        self.has_waited_enough = oldest.is_none() || oldest > self.blocked_since;
        if !std::mem::take(&mut self.has_new_loss) && !is_open.contains(&Some(false)) {
            return None;
        }
        let mut replaced = Vec::new();
        for (stale, _) in self.lost.extract_if(.., |stale, _| stale.is_replaced(graph)) {
            work::count(work::TREE_OPERATION);
            self.lost_by_holder.entry(stale.holder).and_modify(|count| *count -= 1);
            replaced.push((stale.task(), stale.run));
        }
        self.lost_by_holder.retain(|_, count| *count > 0);
        if self.lost.is_empty() {
            self.losses.clear();
        }
        // A run may have been lost with several holders.
        replaced.dedup();
        Some(replaced)
    }
}
