//! The operators that a worker's tasks run: partitioned hash aggregation with map-side combining.
//!
//! ```text
//! map       input -> filter, keys -> column vectors ---------> combiner -> run
//! merge     a part of some runs -----------------------------> combiner -> run
//! distinct  a range of all runs -> each value counted once --> combiner -> run
//! group     a range of all runs -> complete groups -> HAVING -> result, or top rows -> run
//! order     all runs -> sorted ------------------------------> result
//! ```
//!
//! When the leader splits a reduce task, `repartition` first sorts its range into new buckets.
//!
//! Each task runs on one thread, within the memory that the plan gives it, and shares nothing with other tasks. It
//! reaches the rest of the cluster only through [`WorkerServices`].

mod context;
mod map;
mod merge;
mod reader;
mod reduce;
mod repartition;
mod services;
mod writer;

use std::path::Path;
use std::sync::Arc;

use tidewater_memory::WorkerBudget;
use tidewater_physical_plan::PhysicalPlan;
use tidewater_types::{ByteCount, Fragment, JobPlan, StageKind, TaskDescription, TaskError, TaskStats};

use crate::context::{JobContext, TaskContext};
pub use crate::services::{InputStats, ResultFile, ShuffleInput, ShuffleTransfer, WorkerServices};

/// A job's plan, validated and prepared for any of its tasks.
pub struct PreparedJob(JobContext);

impl PreparedJob {
    /// The plan is checked against the worker's `memory`. Its tasks divide `budget` among their buffers.
    pub fn new(plan: Arc<JobPlan>, memory: WorkerBudget, budget: ByteCount) -> Result<Self, TaskError> {
        let physical = PhysicalPlan::decode(&plan, memory.task)?;
        Ok(Self(JobContext::prepare(plan, physical, budget)))
    }

    /// The memory that a task may allocate, if its process may have this much in all.
    pub fn allocation_limit(&self, memory: ByteCount) -> ByteCount {
        let program_text = ByteCount(self.0.physical.query.footprint().program_text as u64);
        tidewater_memory::TaskBudget::allocation_limit(memory, program_text)
    }

    /// Runs one attempt on this thread. Its temporary files go in the folder `temp_dir`.
    pub fn run(
        &self,
        task: &TaskDescription,
        services: &dyn WorkerServices,
        temp_dir: &Path,
    ) -> Result<TaskStats, TaskError> {
        let job = &self.0;
        let attempt = TaskContext::new(job, task, services, temp_dir);
        let stats = match job.plan.stage(task.stage) {
            StageKind::Map => map::run(&attempt),
            StageKind::Merge { exchange, level } => merge::run(&attempt, exchange, level),
            StageKind::Reduce { exchange } => match task.fragment {
                Some(Fragment::Repartition(partitioning)) => {
                    repartition::run(&attempt, exchange, partitioning)
                }
                _ => reduce::run(&attempt, exchange),
            },
        }?;
        Ok(TaskStats { spilled_bytes: attempt.spilled(), ..stats })
    }
}
