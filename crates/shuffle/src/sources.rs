//! The runs that one task reads.

use std::ops::Range;

use tidewater_model::{Coverage, Failure, JobId, Ranges, Source, SourceList, StageId, Task, TaskError};

use crate::protocol::Selection;

/// A task's sources, and the stage that sealed their runs.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Sources {
    pub job: JobId,
    stage: StageId,
    list: SourceList,
}

impl Sources {
    pub fn of(task: &Task) -> Self {
        Self { job: task.job, stage: StageId(task.stage.0 - 1), list: task.sources.clone() }
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn get(&self, position: usize) -> &Source {
        self.list.get(position)
    }

    pub fn selection(&self, position: usize, buckets: Range<u32>) -> Selection {
        Selection { job: self.job, stage: self.stage, runs: self.get(position).runs.clone(), buckets }
    }
}

/// Joins what some runs say that they cover. No piece may be in two of them.
pub(crate) fn join_coverage<'a>(
    ranges: Ranges,
    runs: impl IntoIterator<Item = &'a Coverage>,
) -> Result<Coverage, TaskError> {
    Coverage::disjoint_union(runs)
        .map_err(|overlap| Failure::internal(format!("the runs for {ranges} overlap: {overlap}")).into())
}

pub(crate) fn check_coverage(ranges: Ranges, found: &Coverage, wanted: &Coverage) -> Result<(), TaskError> {
    if found != wanted {
        return Err(Failure::internal(format!("the runs for {ranges} cover {found} and not {wanted}")).into());
    }
    Ok(())
}
