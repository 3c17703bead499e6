//! The facts about a job that do not change while one leader runs it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{ByteCount, JobId, JobPlan, JobSplits};

use crate::graph::TaskGraph;
use crate::ids::TaskId;

/// A job's timeout is this minimum, plus the time for each worker to process its input at this rate.
const MIN_JOB_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Debug)]
pub struct JobInfo {
    pub id: JobId,
    pub plan: Arc<JobPlan>,
    pub splits: JobSplits,
    pub input_size: ByteCount,
    pub created: Duration,
    pub timeout: Duration,
}

impl JobInfo {
    pub fn new(id: JobId, plan: Arc<JobPlan>, workers: usize, now: Duration) -> Self {
        let input_size = plan.input_size();
        let bytes_per_worker = input_size.0 / workers.max(1) as u64;
        let work = bytes_per_worker.saturating_mul(plan.work_factor.max(1).into());
        let timeout = MIN_JOB_TIMEOUT + time_for(work, MIN_BYTES_PER_SECOND);
        Self { id, splits: JobSplits::new(&plan.inputs), plan, input_size, created: now, timeout }
    }

    pub fn split_bytes(&self, split: u32) -> u64 {
        let (input, slices) = self.splits.get(&self.plan.inputs, split);
        self.plan.inputs[input].size_of(&slices)
    }

    /// Returns the name by which messages refer to a task.
    pub fn describe(&self, graph: &TaskGraph, task: TaskId) -> String {
        let stage = &graph[task.stage];
        let split = stage.is_map().then(|| self.splits.get(&self.plan.inputs, task.index));
        let file = split.and_then(|(input, slices)| self.plan.inputs[input].first_file(&slices));
        let subject = file.map_or_else(|| stage.ranges_of(task.index).to_string(), |file| file.name());
        format!("the {} task for {subject}", self.plan.stage_name(stage.shape().kind))
    }
}

/// Returns the time to process `bytes`. It is capped at about eight years, so that no size in a plan or a
/// report can overflow a sum of durations.
pub fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs((bytes / bytes_per_second).min(1 << 28))
}
