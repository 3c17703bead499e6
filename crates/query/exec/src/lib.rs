//! What a worker's tasks compute.
//!
//! ```text
//! map       input -> filter, keys -> lanes ------------------> combiner -> run
//! merge     a part of some runs -----------------------------> combiner -> run
//! distinct  a range of all runs -> each value counted once --> combiner -> run
//! group     a range of all runs -> complete groups -> HAVING -> result, or top rows -> run
//! order     all runs -> sorted ------------------------------> result
//! ```
//!
//! A reduce task that has been split first has its range sorted into new buckets, by `repartition`.
//!
//! Each task runs on one thread, in the memory that the plan gives it, and shares nothing with others. It
//! reaches the rest of the cluster only through [`WorkerServices`].

mod attempt;
mod input;
mod map;
mod merge;
mod outlet;
mod reduce;
mod repartition;
mod scans;
mod services;

use std::path::Path;
use std::sync::Arc;

use tidewater_datagen::Night;
use tidewater_plan::Work;
use tidewater_types::{ByteCount, Fragment, JobPlan, MemoryPlan, Stage, Task, TaskError, TaskStats};

use crate::attempt::{Attempt, Job};
pub use crate::services::{InputStats, ResultFile, ShuffleInput, Transfer, WorkerServices};

/// A job's plan, checked and made ready for any of its tasks.
pub struct PreparedJob(Prepared);

enum Prepared {
    Query(Box<Job>),
    Scans(Night),
}

impl PreparedJob {
    /// The plan is checked against the worker's `memory`. Its tasks divide `budget` among their buffers.
    pub fn new(plan: Arc<JobPlan>, memory: MemoryPlan, budget: ByteCount) -> Result<Self, TaskError> {
        Ok(Self(match Work::of(&plan, memory.task)? {
            Work::Query(program) => Prepared::Query(Job::prepare(plan, *program, budget).into()),
            Work::Scans(night) => Prepared::Scans(night),
        }))
    }

    /// What a task may allocate, if its process may have this much in all.
    pub fn allocation_limit(&self, memory: ByteCount) -> ByteCount {
        match &self.0 {
            Prepared::Query(job) => tidewater_types::TaskBudget::allocation_limit(
                memory,
                ByteCount(job.program.query.footprint().program_text as u64),
            ),
            Prepared::Scans(_) => memory,
        }
    }

    /// Runs one attempt on this thread. Its temporary files go in the folder `scratch`.
    pub fn run(
        &self,
        task: &Task,
        services: &dyn WorkerServices,
        scratch: &Path,
    ) -> Result<TaskStats, TaskError> {
        let job = match &self.0 {
            Prepared::Query(job) => job,
            Prepared::Scans(night) => return scans::run(night, task, services),
        };
        let attempt = Attempt::new(job, task, services, scratch);
        let stats = match job.plan.stage(task.stage) {
            Stage::Map => map::run(&attempt),
            Stage::Merge { exchange, level } => merge::run(&attempt, exchange, level),
            Stage::Reduce { exchange } => match task.fragment {
                Some(Fragment::Repartition(partitioning)) => {
                    repartition::run(&attempt, exchange, partitioning)
                }
                _ => reduce::run(&attempt, exchange),
            },
        }?;
        Ok(TaskStats { spilled_bytes: attempt.spilled(), ..stats })
    }
}
