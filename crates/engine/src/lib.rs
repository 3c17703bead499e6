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
mod scans;

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_format::{Allowed, Open};
use tidewater_machine::{Cancel, process};
use tidewater_model::{
    AttemptId, ByteCount, Coverage, JobId, JobPlan, MemoryPlan, Sealed, Stage, Task, TaskError,
};
use tidewater_net::{Connection, Dialer};
use tidewater_plan::Work;
use tidewater_run::RunMemory;
use tidewater_scans::Night;
use tidewater_shuffle::{HeldRun, Holdings, Shuffle};
use tidewater_store::Store;

use crate::attempt::{Attempt, Job, Made};

const ROOMY_TASK: ByteCount = ByteCount::mib(100);

pub struct EngineConfig {
    /// Where runs go. Whatever is there is removed, since runs do not outlive their process.
    pub folder: PathBuf,
    pub memory: MemoryPlan,
    pub store: Arc<Store>,
    /// What plans may read besides the store.
    pub allowed: Allowed,
    pub dialer: Dialer,
    /// The runtime that carries data.
    pub runtime: tokio::runtime::Handle,
}

pub struct Engine {
    folder: PathBuf,
    memory: MemoryPlan,
    run_memory: RunMemory,
    store: Arc<Store>,
    inputs: Arc<dyn Open>,
    shuffle: Shuffle,
    jobs: Mutex<Jobs>,
}

/// Each with the memory that it was prepared for.
type Jobs = HashMap<JobId, (MemoryPlan, Arc<Prepared>)>;

enum Prepared {
    Query(Box<Job>),
    Scans(Night),
}

impl Engine {
    pub fn new(config: EngineConfig) -> io::Result<Arc<Self>> {
        let EngineConfig { folder, memory, store, allowed, dialer, runtime } = config;
        if folder.exists() {
            std::fs::remove_dir_all(&folder)?;
        }
        std::fs::create_dir_all(&folder)?;
        let shuffle = Shuffle::new(Holdings::new(memory.serving.as_usize()), dialer, runtime);
        let run_memory = RunMemory::new(memory.runs.as_usize());
        let inputs = allowed.except(&folder).guard(store.clone());
        Ok(Arc::new(Self { folder, memory, run_memory, store, inputs, shuffle, jobs: Mutex::default() }))
    }

    /// Runs one attempt on this thread. Its run is served from then on, until it is dropped. `plans` is
    /// the size of all the plans that this worker holds.
    pub fn run(
        &self,
        plan: &Arc<JobPlan>,
        plans: ByteCount,
        task: &Task,
        cancel: &Cancel,
    ) -> Result<Sealed, TaskError> {
        let stage = plan.stage(task.stage);
        let made = match &*self.prepare(task.job, plan, self.memory.beside_plans(plans), cancel)? {
            Prepared::Query(job) => Attempt::new(self, job, task, cancel).run(stage),
            Prepared::Scans(night) => scans::run(night, task, &self.store, cancel),
        };
        // The next task may want in one piece what this one left in the allocator. With room, it can spare that.
        if self.memory.task < ROOMY_TASK {
            process::release_free_memory();
        }
        let Made { covers, run, files, mut stats } = made?;
        if let Some(run) = run {
            stats.run_bytes.0 = run.bytes();
            let is_reduce = matches!(stage, Stage::Reduce { .. });
            let covers = if is_reduce { Coverage::span(task.ranges.iter()) } else { covers.clone() };
            let _jobs = self.lock_jobs(cancel)?;
            self.shuffle.holdings.insert(task.job, task.attempt, HeldRun { run, stage: task.stage, covers });
        }
        Ok(Sealed { attempt: task.attempt, stage: task.stage, ranges: task.ranges, covers, files, stats })
    }

    /// A job's attempts are called off before it is dropped, so nothing done under this lock outlives it.
    fn lock_jobs(&self, cancel: &Cancel) -> Result<MutexGuard<'_, Jobs>, TaskError> {
        let jobs = self.jobs.lock();
        if cancel.is_cancelled() { Err(TaskError::Cancelled) } else { Ok(jobs) }
    }

    fn prepare(
        &self,
        id: JobId,
        plan: &Arc<JobPlan>,
        memory: MemoryPlan,
        cancel: &Cancel,
    ) -> Result<Arc<Prepared>, TaskError> {
        let mut jobs = self.lock_jobs(cancel)?;
        if let Some((_, prepared)) = jobs.get(&id).filter(|(then, _)| *then == memory) {
            return Ok(prepared.clone());
        }
        let prepared = Arc::new(match Work::of(plan, self.memory.task)? {
            Work::Query(program) => Prepared::Query(Job::prepare(plan.clone(), *program, memory).into()),
            Work::Scans(night) => Prepared::Scans(night),
        });
        jobs.insert(id, (memory, prepared.clone()));
        Ok(prepared)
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
        self.shuffle.drop_job(job);
    }
}
