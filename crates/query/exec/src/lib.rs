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
//! Rows pass through a `pipeline` of filters and joins before the map encodes them. In an aggregation of an
//! aggregation, a group task passes its rows to the next aggregation as if it were a map task.
//!
//! When the leader splits a reduce task, `repartition` first sorts its range into new buckets.
//!
//! Each task runs on one thread, within the memory that the plan gives it, and shares nothing with other tasks. It
//! reaches the rest of the cluster only through [`WorkerServices`].

mod context;
mod exchange;
mod map;
mod mapper;
mod merge;
mod pipeline;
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

use crate::context::{AggregationTask, JobContext, TaskContext};
pub use crate::pipeline::{
    DimensionTables, JoinTable, LoadProgress, PipelineEvaluator, PipelineSink, SideInputs,
};
pub use crate::services::{InputStats, ResultFile, ShuffleInput, ShuffleTransfer, WorkerServices};

/// A job's plan, validated and prepared for any of its tasks.
pub struct ExecutableJob(JobContext);

impl ExecutableJob {
    /// The plan is checked against the worker's `memory`. Its tasks divide `budget` among their buffers.
    pub fn new(plan: Arc<JobPlan>, memory: WorkerBudget, budget: ByteCount) -> Result<Self, TaskError> {
        let physical = PhysicalPlan::decode(&plan, memory.task)?;
        Ok(Self(JobContext::prepare(plan, physical, budget)))
    }

    /// The memory that a task may allocate, if its process may have this much in all.
    pub fn allocation_limit(&self, memory: ByteCount) -> ByteCount {
        tidewater_memory::TaskBudget::allocation_limit(memory, self.0.program_text)
    }

    /// The estimated size of the code of the query's functions.
    pub fn program_text(&self) -> ByteCount {
        self.0.program_text
    }

    /// The memory of the dimension tables that are kept for the job's later tasks.
    pub fn cached_bytes(&self) -> usize {
        self.0.dimensions.borrow().memory_bytes()
    }

    /// Runs one attempt on this thread. Its temporary files go in the folder `temp_dir`.
    pub fn run(
        &self,
        task: &TaskDescription,
        services: &dyn WorkerServices,
        temp_dir: &Path,
    ) -> Result<TaskStats, TaskError> {
        let stage = self.0.plan.stage(task.stage);
        let (aggregation, exchange) = self.0.locate(match stage {
            StageKind::Map => 0,
            StageKind::Merge { exchange, .. } | StageKind::Reduce { exchange } => exchange,
        });
        let context = &TaskContext::new(&self.0, task, services, temp_dir);
        let attempt = AggregationTask { context, aggregation };
        let stats = match (stage, &task.fragment) {
            (StageKind::Map, _) => map::run(&attempt),
            (StageKind::Merge { level, .. }, _) => merge::run(&attempt, exchange, level),
            (StageKind::Reduce { .. }, &Some(Fragment::Repartition(partitioning))) => {
                repartition::run(&attempt, exchange, partitioning)
            }
            (StageKind::Reduce { .. }, _) => reduce::run(&attempt, exchange),
        }?;
        Ok(TaskStats { spilled_bytes: attempt.spilled(), ..stats })
    }
}
