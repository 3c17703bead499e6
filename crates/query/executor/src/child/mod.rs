//! The executor's main loop.
//!
//! [`tidewater_sys::child`] describes its connection to the worker.

mod allocator;
mod channel;
mod services;

use std::collections::HashMap;
use std::io;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_exec::{ExecutableJob, WorkerServices};
use tidewater_export::ExportContext;
use tidewater_memory::{TaskBudget, WorkerBudget};
use tidewater_sys::{SharedMemory, child, page_ceiling, process, retain_free_pages, retained_page_bytes};
use tidewater_types::{ByteCount, Failure, JobId, JobPlan, StageId, TaskDescription, TaskError, TaskStats};

pub use self::allocator::ExecutorAllocator;
use self::channel::WorkerChannel;
use self::services::{ExecutorFileOpener, RemoteServices};
use crate::protocol::{ExecutorCall, ExecutorSetup, Launch, LaunchTask, SharedLayout};

/// The code that an export runs: the Parquet reader and writer, and the S3 client.
const EXPORT_PROGRAM_TEXT: ByteCount = ByteCount::mib(10);
/// Above this, a small worker does not keep both the code that builds a query's expressions and the code that runs them.
const MUCH_PROGRAM_TEXT: ByteCount = ByteCount::mib(6);

/// A kind of job other than a query, which the program adds to its executors.
///
/// The cluster schedules, retries and commits such a job like any other, so `run` must be deterministic.
#[derive(Clone, Copy)]
pub struct Extension {
    /// The value of [`JobPlan::extension`] that selects it.
    pub name: &'static str,
    /// Runs one attempt. The plan comes from a client, and has not been validated.
    pub run: fn(&JobPlan, &TaskDescription, &dyn WorkerServices) -> Result<TaskStats, TaskError>,
}

/// Runs attempts until the worker disconnects. Call it before any thread is started.
pub fn main(extensions: &[Extension]) -> ExitCode {
    process::limit_fault_around();
    child::run(c"tidewater-task", |socket| serve(socket, extensions))
}

fn serve(mut socket: UnixStream, extensions: &[Extension]) -> io::Result<()> {
    ExecutorAllocator::abort_on_failure();
    let shared = SharedMemory::map(&child::take_passed_file()?)?;
    tidewater_sys::DiskStats::publish_in(shared.clone());
    let ExecutorSetup { memory, allowed, temp_dir, disk_reserve } = child::receive(&mut socket, usize::MAX)?;
    tidewater_s3::use_one_thread();
    tidewater_sys::reserve_disk(disk_reserve);
    // A larger limit is not meant for this worker alone, and may well cover the client too.
    if tidewater_sys::cgroup_memory_limit().is_some_and(|limit| limit / 2 < memory.cap().0) {
        tidewater_export::avoid_tmpfs();
    }
    process::configure_allocator(1, memory.retained_heap().as_usize());

    let channel = Arc::new(WorkerChannel::new(socket, shared, SharedLayout::new(&memory)));
    let files = Arc::new(ExecutorFileOpener { channel: channel.clone(), uses_s3: false.into() });
    let services = RemoteServices::new(files.clone(), allowed.clone());
    let mut job = None;
    let mut last_stage = None;
    // Map and merge tasks take turns on one executor, so each stage of the job keeps its own ceiling.
    let mut page_ceilings = HashMap::<(JobId, StageId, ByteCount), usize>::new();
    let mut socket = channel.lock();
    loop {
        let LaunchTask { task, is_new_plan, budget, limit } = match child::receive(&mut *socket, usize::MAX)?
        {
            Launch::Task(launch) => launch,
            Launch::Export { task, limit } => {
                drop(socket);
                let memory = TaskBudget::allocation_limit(limit, EXPORT_PROGRAM_TEXT);
                process::limit_private_memory(memory.0)?;
                let report_progress = &|| {
                    channel.notify(&ExecutorCall::Progress);
                    Ok(())
                };
                let context = ExportContext {
                    opener: services.input_files(),
                    allowed: &allowed,
                    memory,
                    temp_dir: &temp_dir,
                    report_progress,
                };
                let outcome = tidewater_export::run_encoded(&task, &context);
                socket = channel.lock();
                child::send(&mut *socket, &ExecutorCall::Exported(outcome))?;
                continue;
            }
        };
        if last_stage.replace((task.job, task.stage, limit)) != Some((task.job, task.stage, limit)) {
            // Spare pages count against the limit like any others, so they need no memory of their own.
            page_ceilings.retain(|&(job, ..), _| job == task.job);
            retain_free_pages(limit.as_usize(), page_ceilings.get(&(task.job, task.stage, limit)).copied());
            if memory.must_unmap_code {
                process::release_program_text();
            }
        }
        if is_new_plan {
            // Drop the old plan first, so that two are never held at once.
            drop(job.take());
            tidewater_s3::take_traffic();
            files.uses_s3.store(false, Relaxed);
            job =
                Some(CachedJob { plan: Arc::new(child::receive(&mut *socket, usize::MAX)?), prepared: None });
        }
        drop(socket);
        if is_new_plan {
            // This limit is provisional: the share of the program text is known only once the plan has been
            // decoded.
            process::limit_private_memory(limit.0)?;
        }
        let job = job.as_mut().expect("the first attempt comes with its plan");
        let mut outcome = match &job.plan.extension {
            Some(name) => match extensions.iter().find(|extension| extension.name == name) {
                Some(extension) => (extension.run)(&job.plan, &task, &services),
                None => {
                    Err(Failure::invalid("the plan is for a kind of job that this worker does not know")
                        .into())
                }
            },
            None => job.prepare(&memory, budget).and_then(|job| {
                process::limit_private_memory(job.allocation_limit(limit).0)
                    .expect("a soft limit can be changed");
                services.allocation_limit.set(job.allocation_limit(limit));
                let has_much_code = memory.must_unmap_code && job.program_text() > MUCH_PROGRAM_TEXT;
                if memory.must_unmap_code {
                    process::halve_fault_around();
                }
                if has_much_code && is_new_plan {
                    // The last job's spare pages may be more than this limit, which stops only new allocations.
                    tidewater_sys::release_retained_pages();
                }
                if has_much_code {
                    process::release_program_text();
                }
                services.unmaps_setup_code.set(has_much_code);
                time_waits(|| job.run(&task, &services, &temp_dir))
            }),
        };
        if let Ok(stats) = &mut outcome {
            stats.object_store = tidewater_s3::take_traffic();
        }
        page_ceilings.insert((task.job, task.stage, limit), page_ceiling());
        // The next task may need the heap's free memory as one large mapping.
        if memory.is_tight() {
            process::release_free_memory();
        }
        let cached_bytes = job.prepared.as_ref().map_or(0, |(_, prepared)| prepared.cached_bytes());
        let job_bytes =
            cached_bytes as u64 + u64::from(files.uses_s3.load(Relaxed)) * TaskBudget::S3_CLIENT.0;
        let spare_bytes = retained_page_bytes() as u64;
        socket = channel.lock();
        child::send(&mut *socket, &ExecutorCall::Finished { outcome, spare_bytes, job_bytes })?;
    }
}

/// The latest job's plan, prepared once for all of its tasks that have the same budget.
struct CachedJob {
    plan: Arc<JobPlan>,
    prepared: Option<(ByteCount, ExecutableJob)>,
}

impl CachedJob {
    fn prepare(&mut self, memory: &WorkerBudget, budget: ByteCount) -> Result<&ExecutableJob, TaskError> {
        let prepared = match self.prepared.take().filter(|(prepared_for, _)| *prepared_for == budget) {
            Some((_, prepared)) => prepared,
            None => ExecutableJob::new(self.plan.clone(), *memory, budget)?,
        };
        Ok(&self.prepared.insert((budget, prepared)).1)
    }
}

/// Runs a task on the main thread, and records for how long it was blocked.
fn time_waits(task: impl FnOnce() -> Result<TaskStats, TaskError>) -> Result<TaskStats, TaskError> {
    let runnable_time = || process::runnable_time(std::process::id()).unwrap_or_default();
    let (started, before) = (std::time::Instant::now(), runnable_time());
    let stats = task()?;
    let blocked = started.elapsed().saturating_sub(runnable_time().saturating_sub(before));
    Ok(TaskStats { blocked_milliseconds: blocked.as_millis() as u32, ..stats })
}
