//! What one task reads, and the check that its sources hold exactly that.

use std::ops::Range;

use tidewater_types::{Coverage, Failure, HashRanges, JobId, RunSource, RunTag, TaskDescription, TaskError};

use crate::protocol::RunSelection;

/// Identifies the runs that one stage reads, and one task's ranges in them.
#[derive(Clone, Copy)]
pub(crate) struct FetchTarget {
    pub job: JobId,
    pub tag: RunTag,
    pub ranges: HashRanges,
}

impl FetchTarget {
    pub fn new(task: &TaskDescription) -> Self {
        Self { job: task.job, tag: task.input_tag(), ranges: task.ranges }
    }

    pub fn select(self, source: &RunSource, buckets: Range<u32>) -> RunSelection {
        RunSelection { job: self.job, tag: self.tag, runs: source.runs.clone(), buckets }
    }

    /// Joins what some runs say that they cover. No piece may be in two of them.
    pub fn join<'a>(self, runs: impl IntoIterator<Item = &'a Coverage>) -> Result<Coverage, TaskError> {
        Coverage::disjoint_union(runs).map_err(|overlap| self.overlap(overlap))
    }

    pub fn overlap(self, detail: impl std::fmt::Display) -> TaskError {
        Failure::internal(format!("the runs for {} overlap: {detail}", self.ranges)).into()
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
