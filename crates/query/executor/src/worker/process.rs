//! One executor's process: how the worker starts it, exchanges messages with it, watches it, and finds out why it
//! died.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Child;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_memory::WorkerBudget;
use tidewater_sys::child::{self, CapturedStderr, ChildFailure};
use tidewater_sys::{CancellationToken, SharedMemory, process};
use tidewater_types::{ByteCount, JobPlan, StageId, TaskDescription, TaskError, TaskStats};

use super::memory::MemoryMonitor;
use super::usage::{Registration, UsageMonitor};
use crate::protocol::{ARGUMENT, ExecutorCall, ExecutorSetup, Launch, LaunchTask, SharedLayout};

/// How often a wait for the executor is interrupted to check on it.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The processor time that a task may use between two signs of progress. Time spent waiting, paused or
/// preempted does not count, so a slow disk or a busy machine never trips this.
const MAX_CPU_WITHOUT_PROGRESS: Duration = Duration::from_secs(30);
/// An export that neither computes nor reports progress for this long leaves its slot to work that waits.
const MAX_BLOCKED_TIME: Duration = Duration::from_secs(10);
/// Sorting a full buffer is one step, so a task gets one more second for each this many bytes of its memory.
const SORTED_BYTES_PER_SECOND: u64 = 16 << 20;
/// How long an executor that has closed its socket is given to finish dying.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The threads that read input need little stack, and all of it counts against the executor's limit.
const THREAD_STACK_BYTES: usize = 256 << 10;

/// Why an executor did not finish its attempt.
#[derive(Debug)]
pub enum ExecutorLoss {
    NotStarted(io::Error),
    Cancelled,
    /// The task used this much processor time without progress.
    Stalled(Duration),
    /// The task was blocked while other work waited for its slot.
    Blocked,
    OutOfMemory,
    Crashed(String),
    /// Something other than its worker killed the process.
    Killed,
}

/// A running executor. Dropping it kills the process, and waits until its memory is free.
pub struct Executor {
    child: Child,
    socket: UnixStream,
    stderr: CapturedStderr,
    shared: SharedMemory,
    memory: WorkerBudget,
    temp_dir: PathBuf,
    monitor: Arc<MemoryMonitor>,
    _registration: Registration,
    /// The plan that the executor holds, and the stage of its latest attempt.
    latest: Option<(Weak<JobPlan>, StageId)>,
    /// The pages that the executor kept for reuse after that attempt.
    spare_bytes: u64,
    /// What else it kept, within the budget of that job's tasks.
    job_bytes: u64,
    /// It receives the next attempt's input in the shared memory.
    pub early_fetcher: Option<tidewater_shuffle::EarlyFetcher>,
}

impl Executor {
    pub fn start(
        setup: &ExecutorSetup,
        monitor: Arc<MemoryMonitor>,
        usage_monitor: &Arc<UsageMonitor>,
    ) -> io::Result<Self> {
        // The data folder is not made again if it was deleted, since it would lack the marker that makes it a worker's.
        for folder in setup.temp_dir.parent().into_iter().chain([&*setup.temp_dir]) {
            match std::fs::create_dir(folder) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                created => created?,
            }
        }
        let (shared, shared_file) = SharedMemory::create(SharedLayout::new(&setup.memory).transfers.end)?;
        let (mut command, socket, stderr) = child::command(ARGUMENT)?;
        socket.set_read_timeout(Some(WATCH_INTERVAL))?;
        socket.set_write_timeout(Some(WATCH_INTERVAL))?;
        let child =
            command.env("RUST_MIN_STACK", THREAD_STACK_BYTES.to_string()).stdout(shared_file).spawn()?;
        drop(command);
        monitor.add(child.id());
        let temp_dir = setup.temp_dir.clone();
        let executor = Self {
            _registration: usage_monitor.register(child.id(), shared.clone()),
            child,
            socket,
            stderr,
            shared,
            memory: setup.memory,
            temp_dir,
            monitor,
            latest: None,
            spare_bytes: 0,
            job_bytes: 0,
            early_fetcher: None,
        };
        child::send(&mut &executor.socket, setup)?;
        Ok(executor)
    }

    pub fn if_alive(mut self) -> Option<Self> {
        matches!(self.child.try_wait(), Ok(None)).then_some(self)
    }

    /// Whether it still has so much allocated after a task that the next one, of `plan`, should get a new executor.
    ///
    /// The heap can shrink only from its top, so one small allocation can keep all of it mapped. Those pages count
    /// against the limit, and are of no use for a task's large buffers, which are mappings of their own.
    pub fn is_bloated(&self, plan: Option<&Arc<JobPlan>>) -> bool {
        let job_bytes = if plan.is_some_and(|plan| self.holds(plan)) { self.job_bytes } else { 0 };
        process::private_memory(self.child.id()).saturating_sub(self.spare_bytes).saturating_sub(job_bytes)
            > self.memory.max_leftover().0
    }

    fn holds(&self, plan: &Arc<JobPlan>) -> bool {
        self.latest.as_ref().is_some_and(|(held, _)| held.as_ptr() == Arc::as_ptr(plan))
    }

    pub fn shared_memory(&self) -> &SharedMemory {
        &self.shared
    }

    /// Runs an attempt. `answer` returns the encoded answer to each of its calls.
    pub fn run(
        &mut self,
        plan: &Arc<JobPlan>,
        task: &TaskDescription,
        budget: ByteCount,
        limit: ByteCount,
        cancel: &CancellationToken,
        answer: impl FnMut(ExecutorCall) -> Vec<u8>,
    ) -> Result<Result<TaskStats, TaskError>, ExecutorLoss> {
        let is_new_plan = !self.holds(plan);
        let previous = self.latest.replace((Arc::downgrade(plan), task.stage));
        let is_new_stage = previous.as_ref().is_none_or(|&(_, stage)| is_new_plan || stage != task.stage);
        if is_new_stage && previous.is_some() {
            // SAFETY: the last attempt's session has ended, and this one's has not started to fetch.
            unsafe { self.shared.release_from(SharedLayout::new(&self.memory).transfers.start) };
        }
        if is_new_stage && self.memory.must_unmap_code {
            // The worker would otherwise keep the code of every request and every stage that it has ever handled.
            process::release_program_text();
        }
        let launch = Launch::Task(LaunchTask { task: task.clone(), is_new_plan, budget, limit });
        let plan = is_new_plan.then_some(&**plan);
        match self.converse(&launch, plan, budget, cancel, &|| false, answer)? {
            ExecutorCall::Finished { outcome, spare_bytes, job_bytes } => {
                self.job_bytes = job_bytes;
                self.spare_bytes = spare_bytes;
                Ok(outcome)
            }
            _ => Err(wrong_ending()),
        }
    }

    /// Runs an export task, and returns its encoded outcome. The executor must not hold a job's plan or pages.
    /// The leader cannot preempt it, so a task that is blocked gives way by itself if its slot `is_wanted`.
    pub fn export(
        &mut self,
        task: Bytes,
        limit: ByteCount,
        cancel: &CancellationToken,
        is_wanted: &dyn Fn() -> bool,
        answer: impl FnMut(ExecutorCall) -> Vec<u8>,
    ) -> Result<Result<Vec<u8>, TaskError>, ExecutorLoss> {
        assert!(!self.has_run_tasks());
        match self.converse(&Launch::Export { task, limit }, None, limit, cancel, is_wanted, answer)? {
            ExecutorCall::Exported(outcome) => Ok(outcome),
            _ => Err(wrong_ending()),
        }
    }

    pub fn has_run_tasks(&self) -> bool {
        self.latest.is_some()
    }

    /// Starts the work and answers its calls, until the call that ends it.
    fn converse(
        &mut self,
        launch: &Launch,
        plan: Option<&JobPlan>,
        budget: ByteCount,
        cancel: &CancellationToken,
        gives_way: &dyn Fn() -> bool,
        mut answer: impl FnMut(ExecutorCall) -> Vec<u8>,
    ) -> Result<ExecutorCall, ExecutorLoss> {
        let max_call_bytes = self.memory.max_call_bytes();
        let mut socket = WatchedSocket {
            socket: &self.socket,
            cancel,
            gives_way,
            pid: self.child.id(),
            max_cpu: MAX_CPU_WITHOUT_PROGRESS + Duration::from_secs(budget.0 / SORTED_BYTES_PER_SECOND),
            cpu_at_silence: None,
            kill_reason: None,
        };
        let mut exchange_messages = || -> io::Result<_> {
            child::send(&mut socket, launch)?;
            if let Some(plan) = plan {
                child::send(&mut socket, plan)?;
            }
            loop {
                match child::receive(&mut socket, max_call_bytes)? {
                    ExecutorCall::Progress => {}
                    end @ (ExecutorCall::Finished { .. } | ExecutorCall::Exported(_)) => return Ok(end),
                    call => socket.write_all(&answer(call))?,
                }
            }
        };
        let outcome = exchange_messages();
        let kill_reason = socket.kill_reason;
        self.monitor.record_peak_of(self.child.id());
        outcome.map_err(|error| kill_reason.unwrap_or_else(|| self.loss_reason(&error)))
    }

    fn loss_reason(&mut self, error: &io::Error) -> ExecutorLoss {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        let mut status = None;
        while error.kind() != ErrorKind::InvalidData && status.is_none() && Instant::now() < deadline {
            status = self.child.try_wait().ok().flatten();
            std::thread::sleep(Duration::from_millis(1));
        }
        match self.stderr.explain(error, status) {
            ChildFailure::OutOfMemory => ExecutorLoss::OutOfMemory,
            ChildFailure::Killed => ExecutorLoss::Killed,
            ChildFailure::Crashed(cause) => ExecutorLoss::Crashed(cause),
        }
    }
}

fn wrong_ending() -> ExecutorLoss {
    ExecutorLoss::Crashed("it ended other work than it was given".into())
}

impl Drop for Executor {
    fn drop(&mut self) {
        // This must happen before the process is reaped, after which its id may be reused.
        self.monitor.remove(self.child.id());
        let _ = self.child.kill();
        let _ = self.child.wait();
        let _ = std::fs::remove_dir_all(&self.temp_dir);
    }
}

/// A socket whose calls fail when the attempt is cancelled, or when the executor computes for too long.
struct WatchedSocket<'a> {
    socket: &'a UnixStream,
    cancel: &'a CancellationToken,
    /// Whether to end an executor that is blocked.
    gives_way: &'a dyn Fn() -> bool,
    pid: u32,
    max_cpu: Duration,
    /// The first check after the executor's last message, and its processor time then.
    cpu_at_silence: Option<(Instant, Duration)>,
    kill_reason: Option<ExecutorLoss>,
}

impl WatchedSocket<'_> {
    fn watch(&mut self, mut io: impl FnMut(&UnixStream) -> io::Result<usize>) -> io::Result<usize> {
        while self.kill_reason.is_none() {
            if self.cancel.is_cancelled() {
                self.kill_reason = Some(ExecutorLoss::Cancelled);
                break;
            }
            match io(self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.check_cpu_time(),
                outcome => {
                    self.cpu_at_silence = None;
                    return outcome;
                }
            }
        }
        Err(ErrorKind::ConnectionAborted.into())
    }

    fn check_cpu_time(&mut self) {
        // If the process has ended, the socket is about to say so.
        let Ok(cpu) = process::cpu_time(self.pid) else { return };
        let (since, earlier_cpu) = *self.cpu_at_silence.get_or_insert((Instant::now(), cpu));
        let silent_cpu = cpu.saturating_sub(earlier_cpu);
        if silent_cpu > self.max_cpu {
            self.kill_reason = Some(ExecutorLoss::Stalled(silent_cpu));
        } else if since.elapsed() > MAX_BLOCKED_TIME + 10 * silent_cpu && (self.gives_way)() {
            self.kill_reason = Some(ExecutorLoss::Blocked);
        }
    }
}

impl Read for WatchedSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.watch(|mut socket| socket.read(buffer))
    }
}

impl Write for WatchedSocket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.watch(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
