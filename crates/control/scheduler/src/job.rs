//! The facts about a job that do not change while one leader runs it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{ByteCount, JobId, JobInput, JobPlan, JobSplits, Split};

use crate::graph::TaskGraph;
use crate::ids::TaskId;

#[derive(Debug)]
pub struct JobInfo {
    pub id: JobId,
    pub plan: Arc<JobPlan>,
    pub splits: JobSplits,
    pub input_size: ByteCount,
    pub created: Duration,
    pub timeout: Duration,
    /// How many times the usual one that timeout is. The timeouts of its attempts grow with it.
    pub timeout_factor: u32,
}

impl JobInfo {
    pub fn new(id: JobId, plan: Arc<JobPlan>, workers: usize, now: Duration) -> Self {
        let input_size = plan.input_size();
        let usual = plan.default_time_limit(workers);
        let timeout = plan.time_limit_s.map_or(usual, |seconds| Duration::from_secs(seconds.into()));
        let timeout_factor = (timeout.as_secs() / usual.as_secs()).max(1) as u32;
        let splits = JobSplits::new(&plan.inputs);
        Self { id, splits, plan, input_size, created: now, timeout, timeout_factor }
    }

    /// Returns about how much a map task reads, and zero for any other.
    pub fn split_bytes(&self, graph: &TaskGraph, task: TaskId) -> u64 {
        match graph[task.stage].node().scanned {
            Some(stage) => graph[stage].metrics.mean_run_bytes(),
            None => self.split(graph, task).map_or(0, |(input, slices)| input.size_of(&slices)),
        }
    }

    /// The leader does not know where the files of a stored list are.
    pub fn may_read_objects(&self, graph: &TaskGraph, task: TaskId) -> bool {
        self.split(graph, task).is_some_and(|(input, slices)| {
            input.stored_list.is_some()
                || input.first_file(&slices).is_some_and(|file| file.is_object_store())
        })
    }

    fn split(&self, graph: &TaskGraph, task: TaskId) -> Option<(&JobInput, Split)> {
        let (input, slices) =
            self.splits.get(&self.plan.inputs, graph[task.stage].node().first_split? + task.index);
        Some((&self.plan.inputs[input], slices))
    }

    /// Returns the name by which messages refer to a task.
    pub fn describe(&self, graph: &TaskGraph, task: TaskId) -> String {
        let stage = &graph[task.stage];
        let file = self.split(graph, task).and_then(|(input, slices)| input.first_file(&slices));
        let subject = file.map_or_else(|| stage.ranges_of(task.index).to_string(), |file| file.name());
        format!("the {} task for {subject}", stage.node().name)
    }
}

/// Returns the time to process `bytes`. It is capped at about eight years, so that no size in a plan or a
/// report can overflow a sum of durations.
pub fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs((bytes / bytes_per_second).min(1 << 28))
}
