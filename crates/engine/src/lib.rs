//! What a worker's tasks do.
//!
//! ```text
//! map       input -> filter, keys -> lanes ------------------> combiner -> run
//! merge     a part of some runs -----------------------------> combiner -> run
//! distinct  a range of all runs -> each value counted once --> combiner -> run
//! group     a range of all runs -> complete groups -> HAVING -> result, or top rows -> run
//! order     all runs -> sorted ------------------------------> result
//! ```
//!
//! Each task runs on one thread, in the memory that the plan gives it, and shares nothing with others.

mod attempt;
mod map;
mod merge;
mod outlet;
mod reduce;

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_machine::{Cancel, process};
use tidewater_model::{AttemptId, Coverage, JobId, JobPlan, MemoryPlan, Sealed, Stage, Task, TaskError};
use tidewater_net::{Connection, Dialer};
use tidewater_run::RunMemory;
use tidewater_shuffle::{HeldRun, Holdings, Shuffle};
use tidewater_store::Store;

use crate::attempt::{Attempt, Job, Made};

pub struct EngineConfig {
    /// Where runs go. Whatever is there is removed, since runs do not outlive their process.
    pub folder: PathBuf,
    pub memory: MemoryPlan,
    pub store: Arc<Store>,
    pub dialer: Dialer,
    /// The runtime that carries data.
    pub runtime: tokio::runtime::Handle,
}

pub struct Engine {
    folder: PathBuf,
    memory: MemoryPlan,
    run_memory: RunMemory,
    store: Arc<Store>,
    shuffle: Shuffle,
    jobs: Mutex<HashMap<JobId, Arc<Job>>>,
}

impl Engine {
    pub fn new(config: EngineConfig) -> io::Result<Arc<Self>> {
        let EngineConfig { folder, memory, store, dialer, runtime } = config;
        if folder.exists() {
            std::fs::remove_dir_all(&folder)?;
        }
        std::fs::create_dir_all(&folder)?;
        let shuffle = Shuffle { holdings: Holdings::new(memory.serving.as_usize()), dialer, runtime };
        let run_memory = RunMemory::new(memory.runs.as_usize());
        Ok(Arc::new(Self { folder, memory, run_memory, store, shuffle, jobs: Mutex::default() }))
    }

    /// Runs one attempt on this thread. Its run is served from then on, until it is dropped.
    pub fn run(&self, plan: &Arc<JobPlan>, task: &Task, cancel: &Cancel) -> Result<Sealed, TaskError> {
        let job = self.job(task.job, plan, cancel)?;
        let attempt = Attempt::new(self, &job, task, cancel);
        let stage = plan.stage(task.stage);
        let made = match stage {
            Stage::Map => map::run(&attempt),
            Stage::Merge { exchange, level } => merge::run(&attempt, exchange, level),
            Stage::Reduce { exchange } => reduce::run(&attempt, exchange),
        };
        process::release_free_memory();
        let Made { covers, run, files, mut stats } = made?;
        stats.spilled_bytes = attempt.spilled();
        if let Some(run) = run {
            stats.run_bytes.0 = run.bytes();
            let is_reduce = matches!(stage, Stage::Reduce { .. });
            let covers = if is_reduce { Coverage::span(task.ranges.iter()) } else { covers.clone() };
            // A job's attempts are called off before it is dropped, so under the lock no run slips in after.
            let _jobs = self.jobs.lock();
            attempt.check()?;
            self.shuffle.holdings.insert(task.job, task.attempt, HeldRun { run, stage: task.stage, covers });
        }
        Ok(Sealed { attempt: task.attempt, stage: task.stage, ranges: task.ranges, covers, files, stats })
    }

    fn job(&self, id: JobId, plan: &Arc<JobPlan>, cancel: &Cancel) -> Result<Arc<Job>, TaskError> {
        let mut jobs = self.jobs.lock();
        if cancel.is_cancelled() {
            return Err(TaskError::Cancelled);
        }
        if let Some(job) = jobs.get(&id) {
            return Ok(job.clone());
        }
        let job = Arc::new(Job::prepare(plan.clone(), self.memory.task)?);
        jobs.insert(id, job.clone());
        Ok(job)
    }

    /// Answers a connection for [`tidewater_net::Service::Shuffle`] until it ends.
    pub async fn serve(&self, connection: Connection) {
        self.shuffle.holdings.serve(connection).await;
    }

    /// It blocks.
    pub fn drop_run(&self, job: JobId, attempt: AttemptId) {
        self.shuffle.holdings.remove(job, |held| held == attempt);
    }

    /// Call off the job's attempts first. It blocks.
    pub fn drop_job(&self, job: JobId) {
        self.jobs.lock().remove(&job);
        self.shuffle.holdings.remove(job, |_| true);
    }
}
