//! The runs that one task reads, as they stand after the redirects that it has been sent.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{
    Coverage, Failure, HashRanges, JobId, RunRedirect, RunSource, SourceList, StageId, TaskDescription,
    TaskError,
};

use crate::protocol::RunSelection;

/// Identifies the runs of one stage, and one task's ranges in them.
#[derive(Clone, Copy)]
pub(crate) struct FetchTarget {
    pub job: JobId,
    pub stage: StageId,
    pub ranges: HashRanges,
}

impl FetchTarget {
    pub fn new(task: &TaskDescription) -> Self {
        Self { job: task.job, stage: task.input_stage(), ranges: task.ranges }
    }

    pub fn select(self, source: &RunSource, buckets: Range<u32>) -> RunSelection {
        RunSelection { job: self.job, stage: self.stage, runs: source.runs.clone(), buckets }
    }

    /// Joins what some runs say that they cover. No piece may be in two of them.
    pub fn join<'a>(self, runs: impl IntoIterator<Item = &'a Coverage>) -> Result<Coverage, TaskError> {
        Coverage::disjoint_union(runs).map_err(|overlap| {
            Failure::internal(format!("the runs for {} overlap: {overlap}", self.ranges)).into()
        })
    }

    pub fn check(self, found: &Coverage, wanted: &Coverage) -> Result<(), TaskError> {
        if found != wanted {
            return Err(Failure::internal(format!(
                "the runs for {} cover {found} and not {wanted}",
                self.ranges
            ))
            .into());
        }
        Ok(())
    }
}

/// What one worker holds for a task, and what is known of it so far.
pub(crate) struct SourceState {
    pub source: RunSource,
    /// The size of each of the task's spans.
    pub span_bytes: Option<Vec<u64>>,
    /// What the runs themselves say that they cover.
    pub covers: Option<Arc<Coverage>>,
    /// Whether the task has had all of it for the current span.
    pub is_read: bool,
}

impl SourceState {
    pub fn new(source: RunSource) -> Self {
        Self { source, span_bytes: None, covers: None, is_read: false }
    }

    /// The inputs that take its place, if any of its runs has moved.
    pub fn redirected(&self, moves: &[Arc<[RunRedirect]>]) -> Option<Vec<Self>> {
        let own = SourceList::new([self.source.clone()].into(), 0);
        let moved = redirected(&own, moves);
        let replace = |source: &RunSource| Self { is_read: self.is_read, ..Self::new(source.clone()) };
        (moved != own).then(|| moved.iter().map(replace).collect())
    }
}

pub(crate) fn redirected(sources: &SourceList, moves: &[Arc<[RunRedirect]>]) -> SourceList {
    moves.iter().fold(sources.clone(), |sources, moves| sources.redirected(moves))
}
