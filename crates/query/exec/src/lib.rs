//! The tasks that a worker runs.
//!
//! A task of a `stage` takes rows from a source, passes them through a `pipeline`, and gives them to a sink:
//!
//! ```text
//! a split of a table (`scan`)       -+                             +-> an aggregation (`mapper`)
//! earlier files (`materialized`)     |   filters, projections,     |
//! a range of plain `rows`, joined    +-> broadcast joins, windows -+-> an exchange of plain `rows`
//! an aggregation's result (`reduce`) |   and sorts                 |
//! constants                         -+                             +-> `files`
//! ```
//!
//! An aggregation is a partitioned hash aggregation with map-side combining, and has stages of its own:
//!
//! ```text
//! map       rows -> filter, keys -> column vectors ----------> combiner -> run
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
mod direct;
mod exchange;
mod files;
mod local;
mod mapper;
mod materialized;
mod merge;
mod next_split;
mod pipeline;
mod reader;
mod reduce;
mod repartition;
mod rows;
mod scan;
mod services;
mod stage;
mod writer;

use std::path::Path;
use std::sync::Arc;

use tidewater_memory::WorkerBudget;
use tidewater_physical_plan::{ExchangeContent, PhysicalPlan};
use tidewater_types::{ByteCount, Fragment, JobPlan, StageKind, TaskDescription, TaskError, TaskStats};

use crate::context::{JobContext, TaskContext};
pub use crate::local::LocalJob;
pub use crate::pipeline::compile_join;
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

    /// The memory of the broadcasts, the downloads and the dictionaries that are kept for the job's later tasks.
    pub fn cached_bytes(&self) -> usize {
        let downloads = self.0.read_ahead.borrow().as_ref().map_or(0, |(_, it)| it.memory_bytes());
        self.0.broadcasts.borrow().memory_bytes() + downloads + self.0.compact_bytes
    }

    /// Runs one attempt on this thread. Its temporary files go in the folder `temp_dir`.
    pub fn run(
        &self,
        task: &TaskDescription,
        services: &dyn WorkerServices,
        temp_dir: &Path,
    ) -> Result<TaskStats, TaskError> {
        tidewater_types::ensure_valid(task.wave.is_none(), "waves have been removed, so drop --waves")?;
        self.0.read_ahead.borrow_mut().take_if(|(stage, _)| *stage != task.stage);
        let attempt = TaskContext::new(&self.0, task, services, temp_dir);
        let stats = dispatch(&attempt)?;
        Ok(TaskStats { spilled_bytes: attempt.spilled(), ..stats })
    }
}

fn dispatch(attempt: &TaskContext) -> Result<TaskStats, TaskError> {
    let TaskContext { job, task, .. } = *attempt;
    let position = job.plan.position_of(task.stage);
    let has_pipeline = !job.physical.stages[position].branches.is_empty()
        && !matches!(task.fragment, Some(Fragment::Repartition(_)));
    let (exchange, level) = match job.plan.stage(task.stage) {
        StageKind::Merge { exchange, level } => (exchange, Some(level)),
        StageKind::Reduce { exchange } if !has_pipeline => (exchange, None),
        StageKind::Map | StageKind::Reduce { .. } => return stage::run(attempt, position),
    };
    job.broadcasts.borrow_mut().evict(&[], job.physical.broadcast_bytes.as_usize());
    let hashed = match job.physical.exchanges[exchange] {
        ExchangeContent::Aggregation { aggregation, step } => {
            Some((attempt.for_aggregation(aggregation), step))
        }
        ExchangeContent::Rows(ref rows) => match task.fragment {
            Some(Fragment::Repartition(partitioning)) => {
                return rows::split::repartition(attempt, rows, partitioning);
            }
            _ => None,
        },
    };
    let hashed = hashed.filter(|(it, step)| it.aggregation.physical.exchanges[*step].kind.is_splittable());
    match (hashed, level, &task.fragment) {
        (None, Some(level), _) => rows::merge(attempt, &job.exchanges[exchange], level),
        (None, None, _) => unreachable!("in a valid plan, only hashed records are repartitioned"),
        (Some((attempt, step)), Some(level), _) => merge::run(&attempt, step, level),
        (Some((attempt, step)), None, &Some(Fragment::Repartition(partitioning))) => {
            repartition::run(&attempt, step, partitioning)
        }
        (Some((attempt, step)), None, _) => reduce::run(&attempt, step),
    }
}
