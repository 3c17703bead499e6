//! The live workers that keep losing their runs, as one with a faulty disk does.
//!
//! A reader that finds a run corrupt may itself be at fault, so one report counts against both ends of the link. Once a
//! second worker has reported a loss there, only the holder is blamed. Its successes do not clear it, because a run
//! that it has just made may be lost as well.
//!
//! Several readers can be at fault too. So if only a minority of the workers reports losses, one that keeps finding them on
//! different holders, and never reads its input, is excluded. Its reports are then forgotten. That needs evidence against
//! a minority of faulty holders, because they look the same to the readers of a stage that has few tasks.
//!
//! If most workers lose runs, excluding some would only slow the job, and so give its runs more time to be lost. Only a
//! worker that loses far more than the median is excluded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::exclusion::count_candidates;
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::Workers;

const WINDOW: Duration = Duration::from_secs(120);
/// A worker that has restarted has no runs either, and the leader learns of that within this time.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The runs must be of different tasks, since one task's output may be unreadable wherever it is made.
const MIN_LOST_TASKS: usize = 3;
/// A reader may be at fault once it has reported this many losses in a row.
const MIN_REPORTS_OF_FAULTY_READER: usize = 4;

#[derive(Debug)]
pub struct LostRun {
    pub task: TaskId,
    pub reader: WorkerIdx,
    pub at: Duration,
    pub error: String,
}

#[derive(Debug, Default)]
pub struct LostRuns {
    /// Each holder's recent losses, oldest first.
    recent: BTreeMap<WorkerIdx, Vec<LostRun>>,
    /// When each worker began its latest attempt that has read all of its runs.
    last_reads: BTreeMap<WorkerIdx, Duration>,
}

impl LostRuns {
    pub fn record(&mut self, holder: WorkerIdx, lost: LostRun) {
        self.recent.entry(holder).or_default().push(lost);
    }

    pub fn expire(&mut self, now: Duration) {
        self.recent.retain(|_, losses| {
            losses.retain(|lost| now < lost.at + WINDOW);
            !losses.is_empty()
        });
    }

    pub fn forget_recent(&mut self, holder: WorkerIdx) {
        self.recent.remove(&holder);
    }

    pub fn record_read(&mut self, reader: WorkerIdx, at: Duration) {
        self.last_reads.insert(reader, at);
    }

    pub fn forget_reports_of(&mut self, reader: WorkerIdx) {
        self.recent.retain(|_, losses| {
            losses.retain(|lost| lost.reader != reader);
            !losses.is_empty()
        });
    }

    /// Returns a usable worker that seems to be the cause of the losses that it reports, with one of them.
    pub fn faulty_reader(&self, workers: &Workers) -> Option<&LostRun> {
        let first_loss = self.recent.values().map(|losses| losses[0].at).min()?;
        let has_any_read_since = self.last_reads.values().any(|&read| read >= first_loss);
        if !has_any_read_since && 2 * self.recent.len() < count_candidates(workers) {
            return None;
        }
        let mut reports = BTreeMap::<WorkerIdx, Vec<(WorkerIdx, &LostRun)>>::new();
        for (&holder, losses) in &self.recent {
            for lost in losses.iter().filter(|lost| workers[lost.reader].is_usable()) {
                let is_since_last_read = self.last_reads.get(&lost.reader).is_none_or(|&read| lost.at > read);
                reports.entry(lost.reader).or_default().extend(is_since_last_read.then_some((holder, lost)));
            }
        }
        let in_a_row = reports.values().find(|in_a_row| {
            in_a_row.len() >= MIN_REPORTS_OF_FAULTY_READER
                && in_a_row.iter().any(|&(holder, _)| holder != in_a_row[0].0)
        })?;
        (2 * reports.len() < workers.usable().count()).then_some(in_a_row[0].1)
    }

    /// Returns the workers that have lost a run recently.
    pub fn holders(&self) -> impl Iterator<Item = WorkerIdx> {
        self.recent.keys().copied()
    }

    /// Returns a worker's recent losses, oldest first.
    pub fn of(&self, holder: WorkerIdx) -> &[LostRun] {
        self.recent.get(&holder).map_or(&[], Vec::as_slice)
    }

    /// Whether the holder's recent losses cannot be the fault of one reader.
    pub fn is_to_blame(&self, holder: WorkerIdx) -> bool {
        let losses = self.of(holder);
        losses.iter().any(|lost| lost.reader == holder || lost.reader != losses[0].reader)
    }

    pub fn keeps_losing_runs(&self, holder: WorkerIdx, now: Duration) -> bool {
        let losses = self.of(holder);
        self.is_to_blame(holder)
            && now >= losses[0].at + GRACE_PERIOD
            && BTreeSet::from_iter(losses.iter().map(|lost| lost.task)).len() >= MIN_LOST_TASKS
    }

    /// Whether most of the usable workers have lost several runs.
    pub fn are_widespread(&self, workers: &Workers) -> bool {
        !self.recent.is_empty() && self.median(workers) >= MIN_LOST_TASKS
    }

    /// Returns the worker that has lost the most runs, if that is far more than the median and its runs are still read.
    pub fn outlier(&self, workers: &Workers, now: Duration) -> Option<WorkerIdx> {
        let is_candidate = |&holder: &WorkerIdx| {
            workers[holder].state().serves_runs() && self.keeps_losing_runs(holder, now)
        };
        let worst = self.recent.keys().copied().filter(is_candidate).max_by_key(|&it| self.of(it).len())?;
        (self.of(worst).len() >= 2 * self.median(workers) + MIN_LOST_TASKS).then_some(worst)
    }

    fn median(&self, workers: &Workers) -> usize {
        let mut counts = Vec::from_iter(workers.usable().map(|worker| self.of(worker).len()));
        counts.sort_unstable();
        counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
