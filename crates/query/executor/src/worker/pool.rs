//! The state that all of a worker's slots share: its runs, its memory and its monitors.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_datasource::AllowedPaths;
use tidewater_memory::WorkerBudget;
use tidewater_rpc::{Connection, Dialer};
use tidewater_run::RunMemory;
use tidewater_shuffle::{KeptRun, RunStore, ShuffleService};
use tidewater_spill_store::{JobFolder, SpillStore};
use tidewater_storage::ReplicaStore;
use tidewater_types::{AttemptId, ByteCount, JobId, TaskError, TaskOutput, WorkerId, format};
use tokio::runtime::Handle;

use super::memory::MemoryMonitor;
use super::memory::MemoryUsage;
use super::permits::SlotMemory;
use super::usage::ResourceUsage;
use super::usage::UsageMonitor;

/// Expressions are decoded and evaluated by recursion, on an executor's main thread.
const MAX_STACK_BYTES: u64 = 4 << 20;
/// Trimming the heap takes a system call for each large hole in it, so short tasks share one trim.
const HEAP_TRIM_INTERVAL: Duration = Duration::from_secs(1);

pub struct ExecutorPoolConfig {
    /// The folder for runs. Call [`ExecutorPool::reopen_runs`] before it is used.
    pub folder: PathBuf,
    /// A run is kept through a restart only if this is the same afterwards.
    pub run_stamp: u64,
    pub memory: WorkerBudget,
    pub store: Arc<ReplicaStore>,
    pub spill_store: Option<Arc<SpillStore>>,
    /// The paths that plans may read, besides cluster tables.
    pub allowed: AllowedPaths,
    pub dialer: Dialer,
    /// The runtime that carries data.
    pub runtime: Handle,
}

/// The state that all of a worker's slots share.
pub struct ExecutorPool {
    pub(super) folder: PathBuf,
    run_stamp: u64,
    pub(super) memory: WorkerBudget,
    pub(super) slot_memory: SlotMemory,
    pub(super) run_memory: RunMemory,
    pub(super) store: Arc<ReplicaStore>,
    pub(super) spill_store: Option<Arc<SpillStore>>,
    pub(super) allowed: AllowedPaths,
    pub(super) shuffle: ShuffleService,
    pub(super) runtime: Handle,
    pub(super) monitor: Arc<MemoryMonitor>,
    pub(super) usage_monitor: Arc<UsageMonitor>,
    /// Held while a run is added or a job is dropped. A job's attempts are cancelled before it is dropped,
    /// so none of them can add a run afterwards.
    pub(super) sealing: Mutex<()>,
    /// The size of all the plans that the worker held when it last started an attempt.
    pub(super) plans: Mutex<ByteCount>,
    heap_trimmed_at: Mutex<Option<Instant>>,
}

impl ExecutorPool {
    pub fn new(config: ExecutorPoolConfig) -> io::Result<Arc<Self>> {
        let ExecutorPoolConfig { folder, run_stamp, memory, store, spill_store, allowed, dialer, runtime } =
            config;
        // Executors inherit this. If they set it themselves, the runtime would not recognise a stack overflow.
        tidewater_sys::process::limit_main_stack(MAX_STACK_BYTES)?;
        std::fs::create_dir_all(&folder)?;
        let run_memory = RunMemory::with_background_eviction(memory.runs.as_usize())?;
        let runs = RunStore::new(memory.serving.as_usize());
        if let Some(spill_store) = &spill_store {
            let lender = run_memory.clone();
            spill_store.borrow_from(move |bytes| lender.reclaim(bytes));
            runs.expect_saved_runs();
        }
        Ok(Arc::new(Self {
            memory,
            slot_memory: SlotMemory::new(memory.slots),
            run_memory,
            spill_store,
            store,
            allowed: allowed.deny(&folder),
            shuffle: ShuffleService::new(runs, dialer, runtime.clone()),
            runtime,
            folder,
            run_stamp,
            monitor: Arc::default(),
            usage_monitor: Arc::default(),
            sealing: Mutex::default(),
            plans: Mutex::default(),
            heap_trimmed_at: Mutex::default(),
        }))
    }

    /// Call this before an executor gets work. The allocator keeps the pages that a burst of messages and connections has
    /// freed, and a small worker cannot hold both those and a task.
    pub(super) fn trim_heap(&self) {
        let mut trimmed_at = self.heap_trimmed_at.lock();
        if self.memory.must_unmap_code && trimmed_at.is_none_or(|at| at.elapsed() >= HEAP_TRIM_INTERVAL) {
            tidewater_sys::process::release_free_memory();
            *trimmed_at = Some(Instant::now());
        }
    }

    /// Serves the runs that an earlier process has kept, and deletes whatever else it has left.
    pub fn reopen_runs(&self) -> io::Result<Vec<KeptRun>> {
        self.shuffle.runs().reopen(&self.folder, self.run_stamp, &self.run_memory)
    }

    /// See [`RunStore::keep`].
    pub fn keep_run(&self, job: JobId, submission: u64, run: AttemptId) {
        self.shuffle.runs().keep(job, submission, run, self.run_stamp);
    }

    /// Answers a connection for [`tidewater_rpc::Service::Shuffle`] until it ends.
    pub async fn serve(&self, connection: Connection) {
        self.shuffle.runs().serve(connection).await;
    }

    /// Reads these runs, and returns those that are corrupt or gone.
    pub async fn find_lost_runs(&self, job: JobId, runs: Vec<AttemptId>) -> Vec<AttemptId> {
        self.shuffle.runs().find_lost(job, runs).await
    }

    /// Copies another worker's run, serves it until it is dropped, and returns the output of its attempt.
    pub async fn copy_run(
        &self,
        job: JobId,
        run: AttemptId,
        holder: WorkerId,
    ) -> Result<TaskOutput, TaskError> {
        // An earlier copy of the same run deletes its file only when its last reader has finished.
        static COPIES: AtomicU64 = AtomicU64::new(0);
        let path =
            self.folder.join(format!("{job}-{run}-copy-{}.run", COPIES.fetch_add(1, Ordering::Relaxed)));
        let output = self.shuffle.copy_run(job, run, holder, path, self.run_memory.clone()).await?;
        format::decode(&output).map_err(|error| TaskError::Peer { peer: holder, detail: error.to_string() })
    }

    /// Serves a run from the spill store until it is dropped, and returns the output of its attempt.
    pub async fn open_run(
        &self,
        folder: Arc<JobFolder>,
        job: JobId,
        run: AttemptId,
    ) -> io::Result<TaskOutput> {
        let output = self.shuffle.runs().open_saved(folder, job, run, self.run_memory.clone()).await?;
        format::decode(&output).map_err(|error| io::Error::other(error.to_string()))
    }

    /// Deletes one attempt's run. This method blocks.
    pub fn drop_run(&self, job: JobId, attempt: AttemptId) {
        self.shuffle.runs().remove(job, |held| held == attempt);
    }

    /// Deletes a job's runs. The caller must cancel the job's attempts first. This method blocks.
    pub fn drop_job(&self, job: JobId) {
        drop(self.sealing.lock());
        self.shuffle.drop_job(job);
    }

    /// Stops every executor as soon as it has no task, and waits until all have stopped.
    pub async fn stop_executors(&self) {
        drop(self.slot_memory.claim(self.memory.slots).await);
    }

    pub fn shuffle(&self) -> &ShuffleService {
        &self.shuffle
    }

    pub fn slot_memory(&self) -> &SlotMemory {
        &self.slot_memory
    }

    /// The resources that the worker and its executors have used since the last call.
    pub fn take_usage(&self) -> ResourceUsage {
        self.usage_monitor.take()
    }

    /// The memory of the worker and its executors together.
    pub fn memory_usage(&self) -> MemoryUsage {
        self.monitor.measure()
    }
}
