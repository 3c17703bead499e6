//! The threads that do the control plane's blocking work.
//!
//! Giving them work never waits, and each tells of its outcome with an [`Event`]. Their queues need
//! no limits of their own, because the control plane starts one write at a time and one attempt for
//! each slot, and asks only for the removal of things that exist.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_consensus::Write;
use tidewater_control::{Event, Vitals};
use tidewater_executor::{AttemptHandle, ExecutorPool, TaskSlot};
use tidewater_storage::Store;
use tidewater_sys::process;
use tidewater_types::{
    AttemptId, ByteCount, FileId, JobId, JobPlan, RunMove, Speeds, StoredFile, Task, TaskError,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedSender;

use crate::startup::MarkedLog;

const VITALS_EVERY: Duration = Duration::from_secs(1);
const LOG_RETRY: Duration = Duration::from_millis(200);

pub(crate) type Events = UnboundedSender<Box<Event>>;

pub(crate) fn tell(events: &Events, event: Event) {
    // The driver is gone only when the process is ending.
    let _ = events.send(Box::new(event));
}

pub(crate) enum Chore {
    DropRun(JobId, AttemptId),
    DropJob(JobId),
    DeleteFiles(Vec<FileId>),
}

struct Attempt {
    plan: Arc<JobPlan>,
    plans: ByteCount,
    task: Task,
    handle: AttemptHandle,
}

struct Shared {
    executors: Arc<ExecutorPool>,
    store: Arc<Store>,
    events: Events,
    speeds: Speeds,
    running: Mutex<HashMap<(JobId, AttemptId), AttemptHandle>>,
}

pub(crate) struct Hands {
    shared: Arc<Shared>,
    attempts: crossbeam_channel::Sender<Attempt>,
    chores: Sender<Chore>,
    writes: Sender<Write>,
    data_runtime: Handle,
}

impl Hands {
    pub fn start(
        slots: u32,
        executors: Arc<ExecutorPool>,
        store: Arc<Store>,
        log: MarkedLog,
        data_runtime: Handle,
        events: Events,
        speeds: Speeds,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared { executors, store, events, speeds, running: Mutex::default() });
        shared.tell_vitals();
        let named = |name: &str| thread::Builder::new().name(name.into());

        let (attempts, waiting) = crossbeam_channel::unbounded();
        for number in 0..slots {
            let slot = TaskSlot::new(shared.executors.clone(), number);
            let shared = shared.clone();
            let waiting = waiting.clone();
            named("slot").spawn(move || shared.run_attempts(slot, &waiting))?;
        }

        let ((chores, waiting), doer) = (mpsc::channel(), shared.clone());
        named("chores").spawn(move || doer.do_chores(&waiting))?;

        let ((writes, waiting), events) = (mpsc::channel(), shared.events.clone());
        named("log").spawn(move || write_log(log, &waiting, &events))?;

        Ok(Self { shared, attempts, chores, writes, data_runtime })
    }

    pub fn run(&self, plan: Arc<JobPlan>, plans: ByteCount, task: Task) {
        let handle = AttemptHandle::default();
        self.shared.running.lock().insert((task.job, task.attempt), handle.clone());
        self.attempts.send(Attempt { plan, plans, task, handle }).expect("task threads outlive their queue");
    }

    pub fn cancel(&self, job: JobId, attempt: AttemptId) {
        if let Some(handle) = self.shared.running.lock().get(&(job, attempt)) {
            handle.cancel.cancel();
        }
    }

    pub fn redirect(&self, job: JobId, attempt: AttemptId, moves: Arc<[RunMove]>) {
        if let Some(handle) = self.shared.running.lock().get(&(job, attempt)) {
            handle.redirects.add(moves);
        }
    }

    pub fn chore(&self, chore: Chore) {
        self.chores.send(chore).expect("the thread outlives its queue");
    }

    pub fn write(&self, write: Write) {
        self.writes.send(write).expect("the thread outlives its queue");
    }

    pub fn fetch(&self, file: StoredFile) {
        let shared = self.shared.clone();
        self.data_runtime.spawn(async move {
            match shared.store.fetch(&file).await {
                Ok(()) => tracing::info!(file = %file.id, "fetched a copy"),
                Err(error) => tracing::warn!(file = %file.id, %error, "could not fetch a copy"),
            }
            tell(&shared.events, Event::FetchEnded(file.id));
        });
    }
}

impl Shared {
    fn run_attempts(&self, mut slot: TaskSlot, waiting: &crossbeam_channel::Receiver<Attempt>) {
        // The executor inherits this priority.
        process::yield_to_control();
        loop {
            let next = match slot.poll_idle() {
                Some(interval) => waiting.recv_timeout(interval),
                None => waiting.recv().map_err(Into::into),
            };
            let Attempt { plan, plans, task, handle } = match next {
                Ok(attempt) => attempt,
                Err(crossbeam_channel::RecvTimeoutError::Timeout) => continue,
                Err(crossbeam_channel::RecvTimeoutError::Disconnected) => return,
            };
            let (job, attempt, started) = (task.job, task.attempt, Instant::now());
            let result = slot.run(&plan, plans, &task, &handle);
            match &result {
                Ok(_) => {
                    tracing::debug!(%job, %attempt, stage = task.stage.0, took = ?started.elapsed(), "sealed")
                }
                Err(TaskError::Cancelled) => tracing::debug!(%job, %attempt, "an attempt was called off"),
                Err(TaskError::Oversize { .. }) => tracing::debug!(%job, %attempt, "a task is handed back"),
                Err(error) => tracing::warn!(%job, %attempt, %error, "an attempt failed"),
            }
            self.running.lock().remove(&(job, attempt));
            self.tell_vitals();
            tell(&self.events, Event::AttemptEnded { job, attempt, result });
        }
    }

    fn do_chores(&self, waiting: &Receiver<Chore>) {
        let mut vitals_due = Instant::now() + VITALS_EVERY;
        loop {
            match waiting.recv_timeout(vitals_due.saturating_duration_since(Instant::now())) {
                Ok(chore) => self.do_chore(chore),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= vitals_due {
                self.tell_vitals();
                vitals_due = Instant::now() + VITALS_EVERY;
            }
        }
    }

    fn do_chore(&self, chore: Chore) {
        match chore {
            Chore::DropRun(job, attempt) => self.executors.drop_run(job, attempt),
            Chore::DropJob(job) => {
                self.executors.drop_job(job);
                process::release_free_memory();
            }
            Chore::DeleteFiles(files) => {
                for file in files {
                    if let Err(error) = self.store.delete(file) {
                        tracing::warn!(%file, %error, "could not delete a copy");
                    }
                }
            }
        }
    }

    /// A disk that cannot say how much room it has is taken to have none.
    fn tell_vitals(&self) {
        let disk = self.store.disk().unwrap_or_default();
        let memory = self.executors.memory_usage();
        let vitals = Vitals {
            device: self.store.device().unwrap_or_default(),
            free_disk: ByteCount(disk.free_bytes),
            disk_size: ByteCount(disk.size_bytes),
            rss: memory.now,
            peak_rss: memory.peak,
            speeds: self.speeds,
        };
        tell(&self.events, Event::Vitals(vitals));
    }
}

/// A write that fails is tried until it works. Meanwhile consensus sees a stalled disk, the
/// worker gives up its runs to make room, and the cluster goes on without it.
fn write_log(mut log: MarkedLog, writes: &Receiver<Write>, events: &Events) {
    for write in writes {
        let mut failures = 0u64;
        while let Err(error) = log.write(&write) {
            failures += 1;
            if failures.is_power_of_two() {
                tracing::error!(%error, failures, "could not write the log");
            }
            thread::sleep(LOG_RETRY);
        }
        tell(events, Event::Written);
    }
}
