//! The threads that do blocking work for the control plane: running attempts, writing the log and deleting data.
//!
//! Submitting work never blocks, and results come back as [`ControlEvent`]s. The queues need no limits, because the
//! control plane starts only one log write at a time and one attempt for each slot, and deletes only things that
//! exist.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_consensus::LogWrite;
use tidewater_control::protocol::CatalogVersion;
use tidewater_control::{ControlEvent, SavedRun, WorkerResources};
use tidewater_data_folder::MarkedLog;
use tidewater_executor::{AttemptHandle, ExecutorPool, TaskSlot};
use tidewater_storage::ReplicaStore;
use tidewater_sys::{Waits, process};
use tidewater_types::{
    AttemptId, ByteCount, FileId, IoLimits, JobId, JobPlan, Redirect, StoredFile, TaskDescription, TaskError,
    WorkerId,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedSender;

use crate::export::{ExportService, QueuedExport};
use crate::spill_store::StoreAccess;

const VITALS_INTERVAL: Duration = Duration::from_secs(1);
const LOG_RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) type EventSender = UnboundedSender<Box<ControlEvent>>;

pub(crate) fn send_event(events: &EventSender, event: ControlEvent) {
    // The driver is gone only when the process is ending.
    let _ = events.send(Box::new(event));
}

pub(crate) enum CleanupTask {
    DropRun(JobId, AttemptId),
    DropJob(JobId),
    DeleteFiles(Vec<FileId>),
}

#[expect(clippy::large_enum_variant, reason = "nearly all work is attempts")]
enum SlotWork {
    Attempt(QueuedAttempt),
    Export(QueuedExport),
}

struct QueuedAttempt {
    plan: Arc<JobPlan>,
    plans: ByteCount,
    tables: ByteCount,
    accepted: CatalogVersion,
    task: TaskDescription,
    handle: AttemptHandle,
}

struct ThreadContext {
    executors: Arc<ExecutorPool>,
    store: Arc<ReplicaStore>,
    events: EventSender,
    io_limits: IoLimits,
    spill_store: Option<StoreAccess>,
    running: Mutex<HashMap<(JobId, AttemptId), AttemptHandle>>,
}

pub(crate) struct WorkerThreads {
    shared: Arc<ThreadContext>,
    attempts: crossbeam_channel::Sender<SlotWork>,
    extra_attempts: crossbeam_channel::Sender<SlotWork>,
    cleanups: Sender<CleanupTask>,
    writes: Sender<LogWrite>,
    data_runtime: Handle,
}

impl WorkerThreads {
    #[expect(clippy::too_many_arguments, reason = "each is a resource that some thread needs")]
    pub fn start(
        slots: u32,
        extra_slots: u32,
        executors: Arc<ExecutorPool>,
        store: Arc<ReplicaStore>,
        log: Option<MarkedLog>,
        data_runtime: Handle,
        events: EventSender,
        io_limits: IoLimits,
        spill_store: Option<StoreAccess>,
    ) -> io::Result<Self> {
        let shared = Arc::new(ThreadContext {
            executors,
            store,
            events,
            io_limits,
            spill_store,
            running: Mutex::default(),
        });
        shared.report_vitals();
        let named = |name: &str| thread::Builder::new().name(name.into());

        let start_slots = |numbers: std::ops::Range<u32>| {
            let (attempts, waiting) = crossbeam_channel::unbounded();
            for number in numbers {
                let slot = TaskSlot::new(shared.executors.clone(), number);
                let shared = shared.clone();
                let waiting = waiting.clone();
                named("slot").spawn(move || shared.run_attempts(slot, &waiting))?;
            }
            io::Result::Ok(attempts)
        };
        let attempts = start_slots(0..slots)?;
        let extra_attempts = start_slots(slots..slots + extra_slots)?;

        let (cleanups, waiting) = mpsc::channel();
        let for_cleanup = shared.clone();
        named("cleanup").spawn(move || for_cleanup.run_cleanups(&waiting))?;

        let (writes, waiting) = mpsc::channel();
        let events = shared.events.clone();
        if let Some(log) = log {
            named("log").spawn(move || write_log(log, &waiting, &events))?;
        }

        Ok(Self { shared, attempts, extra_attempts, cleanups, writes, data_runtime })
    }

    pub fn run(
        &self,
        plan: Arc<JobPlan>,
        plans: ByteCount,
        tables: ByteCount,
        accepted: CatalogVersion,
        task: TaskDescription,
        is_extra: bool,
    ) {
        let TaskDescription { job, attempt, .. } = task;
        let events = self.shared.events.clone();
        let report = move |error| send_event(&events, ControlEvent::InputLost { job, attempt, error });
        let events = self.shared.events.clone();
        let report_stall = move || send_event(&events, ControlEvent::AttemptStalled { job, attempt });
        let handle = AttemptHandle {
            report_lost_run: Some(Arc::new(report)),
            report_stall: Some(Arc::new(report_stall)),
            ..AttemptHandle::default()
        };
        self.shared.running.lock().insert((task.job, task.attempt), handle.clone());
        let queue = if is_extra { &self.extra_attempts } else { &self.attempts };
        queue
            .send(SlotWork::Attempt(QueuedAttempt { plan, plans, tables, accepted, task, handle }))
            .expect("task threads outlive their queue");
    }

    pub fn export_service(&self, slots: u32) -> ExportService {
        let queue = self.attempts.clone();
        ExportService::new(slots, move |export| {
            queue.send(SlotWork::Export(export)).expect("task threads outlive their queue")
        })
    }

    pub fn announce(&self, job: JobId, attempt: AttemptId, next: Arc<TaskDescription>) {
        if let Some(handle) = self.shared.running.lock().get(&(job, attempt)) {
            *handle.successor.lock() = Some(next);
        }
    }

    pub fn cancel(&self, job: JobId, attempt: AttemptId) {
        if let Some(handle) = self.shared.running.lock().get(&(job, attempt)) {
            handle.cancel.cancel();
        }
    }

    pub fn redirect(&self, job: JobId, attempt: AttemptId, redirect: Redirect) {
        if let Some(handle) = self.shared.running.lock().get(&(job, attempt)) {
            handle.redirects.add(redirect);
        }
    }

    pub fn cleanup(&self, cleanup: CleanupTask) {
        self.cleanups.send(cleanup).expect("the thread outlives its queue");
    }

    pub fn write(&self, write: LogWrite) {
        self.writes.send(write).expect("the thread outlives its queue");
    }

    pub fn check_runs(&self, job: JobId, runs: Vec<AttemptId>) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            let checked = runs.len();
            let lost = shared.executors.find_lost_runs(job, runs).await;
            tracing::info!(%job, checked, lost = lost.len(), "checked the job's runs, because some were lost");
            send_event(&shared.events, ControlEvent::RunsChecked { job, lost });
        });
    }

    pub fn copy_run(&self, job: JobId, accepted: CatalogVersion, run: AttemptId, holder: WorkerId) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            let outcome = shared.executors.copy_run(job, run, holder).await;
            let output =
                outcome.inspect_err(|error| tracing::debug!(%job, %run, %error, "could not copy a run")).ok();
            send_event(&shared.events, ControlEvent::CopyEnded { job, run, output });
            tokio::task::spawn_blocking(move || shared.executors.keep_run(job, accepted.0, run));
        });
    }

    pub fn save_run(&self, saved: SavedRun) {
        let shared = self.shared.clone();
        let SavedRun { job, run, .. } = saved;
        self.data_runtime.spawn(async move {
            let saving =
                async { shared.executors.shuffle().runs().save(shared.job_folder(saved)?, job, run).await };
            let outcome =
                saving.await.inspect_err(|error| tracing::debug!(%job, %run, %error, "could not save a run"));
            send_event(&shared.events, ControlEvent::SaveEnded { job, run, has_succeeded: outcome.is_ok() });
        });
    }

    pub fn open_run(&self, saved: SavedRun) {
        let shared = self.shared.clone();
        let SavedRun { job, run, .. } = saved;
        self.data_runtime.spawn(async move {
            let opening = async { shared.executors.open_run(shared.job_folder(saved)?, job, run).await };
            let outcome = opening
                .await
                .inspect_err(|error| tracing::warn!(%job, %run, %error, "could not open a saved run"));
            send_event(&shared.events, ControlEvent::CopyEnded { job, run, output: outcome.ok() });
        });
    }

    pub fn spill_store(&self) -> Option<&StoreAccess> {
        self.shared.spill_store.as_ref()
    }

    pub fn fetch(&self, file: StoredFile) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            let outcome = shared.store.fetch(&file).await;
            match &outcome {
                Ok(()) => tracing::info!(file = %file.id, "fetched a replica"),
                Err(error) => tracing::warn!(file = %file.id, %error, "could not fetch a replica"),
            }
            let ended = ControlEvent::FetchEnded { file: file.id, has_succeeded: outcome.is_ok() };
            send_event(&shared.events, ended);
        });
    }

    pub fn rebuild(&self, file: StoredFile) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            let outcome = shared.store.rebuild(&file).await;
            match &outcome {
                Ok(()) => tracing::info!(file = %file.id, "rebuilt a corrupt surplus replica"),
                Err(error) => {
                    tracing::warn!(file = %file.id, %error, "could not rebuild a corrupt surplus replica")
                }
            }
            let ended = ControlEvent::FetchEnded { file: file.id, has_succeeded: outcome.is_ok() };
            send_event(&shared.events, ended);
        });
    }

    pub fn verify(&self, file: FileId, size: ByteCount) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            let outcome = shared.store.verify(file, size).await;
            if let Err(error) = &outcome {
                tracing::warn!(%file, %error, "could not verify its replica, so another worker keeps a surplus one");
            }
            let ended = ControlEvent::VerificationEnded { file, are_intact: outcome.is_ok() };
            send_event(&shared.events, ended);
        });
    }
}

impl ThreadContext {
    fn job_folder(&self, run: SavedRun) -> io::Result<Arc<tidewater_spill_store::JobFolder>> {
        let store =
            self.spill_store.as_ref().ok_or_else(|| io::Error::other("this worker has no spill store"))?;
        Ok(store.job_folder(run))
    }

    fn run_attempts(&self, mut slot: TaskSlot, waiting: &crossbeam_channel::Receiver<SlotWork>) {
        // The executor inherits this priority.
        process::lower_thread_priority();
        loop {
            let next = match slot.poll_idle() {
                Some(interval) => waiting.recv_timeout(interval),
                None => waiting.recv().map_err(Into::into),
            };
            let QueuedAttempt { plan, plans, tables, accepted, task, handle } = match next {
                Ok(SlotWork::Attempt(attempt)) => attempt,
                Ok(SlotWork::Export(export)) => {
                    export.run(&mut slot, &|| !waiting.is_empty());
                    continue;
                }
                Err(crossbeam_channel::RecvTimeoutError::Timeout) => continue,
                Err(crossbeam_channel::RecvTimeoutError::Disconnected) => return,
            };
            let job = task.job;
            let attempt = task.attempt;
            let started = Instant::now();
            // The attempt finds its job's folder in the spill store for as long as this is held.
            let _folder =
                self.spill_store.as_ref().map(|it| it.job_folder(SavedRun { job, accepted, run: attempt }));
            let result = slot.run(&plan, plans, tables, &task, &handle);
            match &result {
                Ok(output) => {
                    tracing::debug!(%job, %attempt, stage = task.stage.0, position = task.key().position, took = ?started.elapsed(), blocked_ms = output.stats.blocked_milliseconds, received = output.stats.received_bytes.0, waits = %Waits::take(), "an attempt succeeded")
                }
                Err(TaskError::Cancelled) => tracing::debug!(%job, %attempt, "an attempt was cancelled"),
                Err(TaskError::InputTooLarge { .. }) => {
                    tracing::debug!(%job, %attempt, "a task is too large, and is returned to be split")
                }
                Err(error) => tracing::warn!(%job, %attempt, %error, "an attempt failed"),
            }
            self.running.lock().remove(&(job, attempt));
            self.report_vitals();
            send_event(&self.events, ControlEvent::AttemptEnded { job, attempt, result });
            self.executors.keep_run(job, accepted.0, attempt);
        }
    }

    fn run_cleanups(&self, waiting: &Receiver<CleanupTask>) {
        let mut vitals_due = Instant::now() + VITALS_INTERVAL;
        loop {
            match waiting.recv_timeout(vitals_due.saturating_duration_since(Instant::now())) {
                Ok(cleanup) => self.run_cleanup(cleanup),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= vitals_due {
                self.report_vitals();
                vitals_due = Instant::now() + VITALS_INTERVAL;
            }
        }
    }

    fn run_cleanup(&self, cleanup: CleanupTask) {
        match cleanup {
            CleanupTask::DropRun(job, attempt) => self.executors.drop_run(job, attempt),
            CleanupTask::DropJob(job) => {
                self.executors.drop_job(job);
                self.store.drop_job(job);
                process::release_free_memory();
            }
            CleanupTask::DeleteFiles(files) => {
                for file in files {
                    if let Err(error) = self.store.delete(file) {
                        tracing::warn!(%file, %error, "could not delete a replica");
                    }
                }
            }
        }
    }

    /// A disk that cannot report its free space is reported as full.
    fn report_vitals(&self) {
        let disk = self.store.disk_space().unwrap_or_default();
        let memory = self.executors.memory_usage();
        let vitals = WorkerResources {
            device: file_system_id(self.store.device().unwrap_or_default()),
            free_disk: ByteCount(disk.free_bytes),
            disk_size: ByteCount(disk.size_bytes),
            rss: memory.now,
            peak_rss: memory.peak,
            io_limits: self.io_limits,
            store: self.spill_store.as_ref().map(StoreAccess::current_use).unwrap_or_default(),
            ..WorkerResources::default()
        };
        send_event(&self.events, ControlEvent::Resources(vitals));
    }
}

static BOOT_ID: LazyLock<Vec<u8>> =
    LazyLock::new(|| std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// Runs are not fsynced and have no format version, so they are valid only for one boot of the machine, and one build.
pub(crate) fn run_stamp(source_hash: u64) -> u64 {
    if BOOT_ID.is_empty() {
        rand::random()
    } else {
        xxhash_rust::xxh3::xxh3_64_with_seed(&BOOT_ID, source_hash)
    }
}

/// Device numbers repeat from one machine to the next, so the id includes the kernel's boot id.
fn file_system_id(device: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&BOOT_ID, device)
}

/// A failed write is retried until it succeeds. Meanwhile consensus sees a stalled disk, the worker deletes its
/// runs to free space, and the cluster continues without it.
fn write_log(mut log: MarkedLog, writes: &Receiver<LogWrite>, events: &EventSender) {
    for write in writes {
        let mut failures = 0u64;
        while let Err(error) = log.write(&write) {
            failures += 1;
            if failures.is_power_of_two() {
                tracing::error!(%error, failures, "could not write the log");
            }
            thread::sleep(LOG_RETRY_DELAY);
        }
        send_event(events, ControlEvent::LogWritten);
    }
}
