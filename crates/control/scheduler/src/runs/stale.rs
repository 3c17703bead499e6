//! The runs that are no longer accepted, but that running attempts may still have among their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::AttemptId;

use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};

/// The stale runs of each batch that has some, by stage and batch number.
pub type StaleRuns = BTreeMap<(usize, u32), StaleBatch>;

#[derive(Debug, Default)]
pub struct StaleBatch {
    runs: BTreeMap<StaleRun, Staleness>,
    has_new_loss: bool,
    /// Since when some task of the batch has lacked a lost run, without a break.
    blocked_since: Option<Duration>,
    /// Whether every run that was lost by then has been recomputed.
    has_waited_enough: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StaleRun {
    pub task: TaskId,
    pub run: AttemptId,
    pub holder: WorkerIdx,
}

#[derive(Clone, Copy, Debug)]
pub enum Staleness {
    Lost {
        at: Duration,
    },
    /// Its holder is leaving, and serves it until its readers have ended. Once the task has another run, `last_reader` is
    /// the sequence number of the last attempt that may have been given this one.
    Readable {
        last_reader: Option<u64>,
    },
}

fn is_done(graph: &TaskGraph, stale: &StaleRun) -> bool {
    graph.state(stale.task) == TaskState::Done
}

impl StaleBatch {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn insert(&mut self, run: StaleRun, staleness: Staleness) {
        self.has_new_loss |= matches!(staleness, Staleness::Lost { .. });
        self.runs.insert(run, staleness);
    }

    pub fn holder_lost(&mut self, holder: WorkerIdx, now: Duration) {
        for (_, staleness) in self.runs.iter_mut().filter(|(stale, _)| stale.holder == holder) {
            if matches!(staleness, Staleness::Readable { .. }) {
                *staleness = Staleness::Lost { at: now };
                self.has_new_loss = true;
            }
        }
    }

    pub fn is_read_from(&self, holder: WorkerIdx) -> bool {
        self.runs.iter().any(|(stale, it)| stale.holder == holder && matches!(it, Staleness::Readable { .. }))
    }

    /// Returns a former run of a task. An attempt that is given it will be redirected, if that becomes necessary.
    pub fn run_of(&self, task: TaskId) -> Option<(WorkerIdx, AttemptId)> {
        let first = StaleRun { task, run: AttemptId { term: 0, serial: 0 }, holder: 0 };
        let (stale, _) = self.runs.range(first..).next()?;
        (stale.task == task).then_some((stale.holder, stale.run))
    }

    fn lost(&self) -> impl Iterator<Item = (&StaleRun, Duration)> {
        self.runs.iter().filter_map(|(stale, staleness)| match *staleness {
            Staleness::Lost { at } => Some((stale, at)),
            Staleness::Readable { .. } => None,
        })
    }

    /// The lost runs that nothing replaces yet.
    pub fn missing(&self, graph: &TaskGraph) -> impl Iterator<Item = &StaleRun> {
        self.lost().map(|(stale, _)| stale).filter(|stale| !is_done(graph, stale))
    }

    /// Whether the batch's tasks may start although some inputs are not done.
    pub fn has_waited_enough(&self) -> bool {
        self.has_waited_enough
    }

    /// Forgets the readable runs that no attempt reads. `oldest_reader` is the lowest sequence number of the batch's attempts.
    pub fn forget_unread(&mut self, graph: &TaskGraph, oldest_reader: Option<u64>, latest_attempt: u64) {
        self.runs.retain(|stale, staleness| {
            let Staleness::Readable { last_reader } = staleness else { return true };
            *last_reader = is_done(graph, stale).then(|| last_reader.unwrap_or(latest_attempt));
            last_reader.is_none_or(|last| oldest_reader.is_some_and(|oldest| oldest <= last))
        });
    }

    /// Returns the lost runs that have been replaced, and forgets them, if it is time to tell the readers. That is at each
    /// loss, and when all the runs of one loss have been replaced.
    pub fn take_replaced(
        &mut self,
        graph: &TaskGraph,
        now: Duration,
    ) -> Option<BTreeSet<(TaskId, AttemptId)>> {
        let open_losses =
            BTreeSet::from_iter(self.lost().filter(|(stale, _)| !is_done(graph, stale)).map(|(_, at)| at));
        self.blocked_since = open_losses.first().map(|_| self.blocked_since.unwrap_or(now));
        self.has_waited_enough = open_losses.first().is_none_or(|&oldest| Some(oldest) > self.blocked_since);
        if !std::mem::take(&mut self.has_new_loss) && self.lost().all(|(_, at)| open_losses.contains(&at)) {
            return None;
        }
        let replaced = self
            .runs
            .extract_if(.., |stale, it| matches!(it, Staleness::Lost { .. }) && is_done(graph, stale));
        Some(replaced.map(|(stale, _)| (stale.task, stale.run)).collect())
    }
}
