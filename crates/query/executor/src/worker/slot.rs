//! One slot, which runs attempts in its executor and retries those that run out of memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_memory::WorkerBudget;
use tidewater_shuffle::{AttemptHandle, StoredRun};
use tidewater_sys::{CancellationToken, PagePoolReservation};
use tidewater_types::{ByteCount, Failure, JobId, JobPlan, TaskDescription, TaskError, TaskOutput, format};

use super::permits::MemoryPermit;
use super::pool::ExecutorPool;
use super::process::{Executor, ExecutorLoss};
use super::session::{AttemptOutput, AttemptSession, TableFileReader};
use crate::protocol::ExecutorSetup;

/// Starting an executor takes only milliseconds, so an idle one is stopped after this long to free its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often an idle slot checks whether its memory has been claimed.
const CLAIM_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long a task that wants the whole worker's memory waits for the other slots' tasks, and holds up new ones.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// The runs' memory is borrowed in this many steps, between which the task can be cancelled.
const LOAN_STEPS: usize = 32;

/// Runs one attempt at a time. Its executor is started on demand, and dies with the thread that started it.
///
/// A slot whose number is beyond those of the worker's budget is an *extra slot*. It borrows its memory from the runs. If that fails or
/// is too little, its attempt ends as cancelled.
pub struct TaskSlot {
    worker: Arc<ExecutorPool>,
    number: u32,
    executor: Option<Executor>,
    /// This permit is held whenever there is an executor, and is dropped after it.
    permit: Option<MemoryPermit>,
    /// What an extra slot holds in place of a permit.
    loans: Vec<PagePoolReservation>,
    idle_since: Instant,
    /// The latest job whose output could not be written. Its tasks store their rows instead.
    failed_output: Option<JobId>,
}

impl TaskSlot {
    pub fn new(worker: Arc<ExecutorPool>, number: u32) -> Self {
        Self {
            worker,
            number,
            executor: None,
            permit: None,
            loans: Vec::new(),
            idle_since: Instant::now(),
            failed_output: None,
        }
    }

    /// Call this while the slot has no attempt. It returns how soon to call it again, or `None` once the slot has
    /// released its memory.
    pub fn poll_idle(&mut self) -> Option<Duration> {
        if self.idle_since.elapsed() >= IDLE_TIMEOUT || self.worker.slot_memory.is_claimed() {
            self.release_memory();
        }
        (self.permit.is_some() || !self.loans.is_empty()).then_some(CLAIM_CHECK_INTERVAL)
    }

    fn release_memory(&mut self) {
        self.executor = None;
        self.permit = None;
        self.loans.clear();
    }

    fn is_extra(&self) -> bool {
        self.number >= self.worker.memory.slots
    }

    /// Runs one attempt. Its run is served from then on, until it is dropped. `plans` is the size of all
    /// the plans that this worker holds, and `tables` that of the tables in its catalog.
    pub fn run(
        &mut self,
        plan: &Arc<JobPlan>,
        plans: ByteCount,
        tables: ByteCount,
        task: &TaskDescription,
        handle: &AttemptHandle,
    ) -> Result<TaskOutput, TaskError> {
        *self.worker.plans.lock() = plans;
        let started = Instant::now();
        let failed_before = self.failed_output;
        let mut output = self.compute(plan, self.budget_beside(plans), tables, task, handle);
        if let Err(error) = &output
            && self.failed_output != failed_before
        {
            // A full or broken output must fail only the export, which can be repeated.
            tracing::warn!(job = %task.job, %error, "a task could not write its output, and stores its rows instead");
            output = self.compute(plan, self.budget_beside(plans), tables, task, handle);
        }
        self.idle_since = Instant::now();
        let mut output = output?;
        output.stats.milliseconds = started.elapsed().as_millis() as u32;
        self.task_output(plan, task, output, &handle.cancel)
    }

    fn budget_beside(&self, plans: ByteCount) -> WorkerBudget {
        self.worker.memory.reserve_for_worker_code().reserve_for_plans(plans)
    }

    /// A task that runs out of memory is tried again with smaller buffers, and then with the whole worker's memory.
    fn compute(
        &mut self,
        plan: &Arc<JobPlan>,
        memory: WorkerBudget,
        tables: ByteCount,
        task: &TaskDescription,
        handle: &AttemptHandle,
    ) -> Result<AttemptOutput, TaskError> {
        let TaskDescription { job, attempt, .. } = task;
        self.acquire_own_share(&handle.cancel)?;
        let mut limit = memory.task;
        let budget = first_budget(&memory, tables);
        let mut outcome = self.launch(plan, task, budget, limit, handle);
        if budget < memory.usual_task() && matches!(outcome, Ok(Err(TaskError::Fatal(_)))) {
            // Smaller buffers may not hold a very long record, and the catalog's size must not fail a job.
            tracing::info!(%job, %attempt, %budget, "a task failed beside a large catalog, and is retried with the usual buffers");
            outcome = self.launch(plan, task, memory.usual_task(), limit, handle);
        }
        if let Err(ExecutorLoss::OutOfMemory) = outcome {
            // The planner's estimates were too low, or an earlier task left something in the executor.
            tracing::warn!(%job, %attempt, %limit, "a task ran out of memory, and is retried with smaller buffers");
            outcome = self.launch(plan, task, memory.reduced_task(), limit, handle);
        }
        if matches!(outcome, Err(ExecutorLoss::OutOfMemory)) && self.is_extra() {
            return Err(TaskError::Cancelled);
        }
        if matches!(outcome, Err(ExecutorLoss::OutOfMemory)) && memory.has_memory_to_lend() {
            let _loans;
            (limit, _loans) = self.claim_whole_worker(memory, &handle.cancel)?;
            tracing::warn!(%job, %attempt, %limit, "a task ran out of memory again, and gets all that the worker has");
            outcome = self.launch(plan, task, memory.reduced_task(), limit, handle);
            self.release_memory();
        }
        outcome.map_err(|loss| to_task_error(loss, limit))?
    }

    fn acquire_own_share(&mut self, cancel: &CancellationToken) -> Result<(), TaskError> {
        if self.is_extra() {
            if self.loans.is_empty() {
                let step = self.worker.memory.task.as_usize().div_ceil(LOAN_STEPS);
                let loans = self.borrow(step, cancel);
                self.loans = (loans.len() == LOAN_STEPS).then_some(loans).ok_or(TaskError::Cancelled)?;
            }
        } else if self.permit.is_none() || self.worker.slot_memory.is_claimed() {
            self.release_memory();
            self.permit = Some(self.worker.shuffle.block_on(self.worker.slot_memory.own_share(), cancel)?);
        }
        Ok(())
    }

    /// Takes the other slots' memory if their tasks end soon enough, and as much of the runs' as can be evicted.
    /// Returns the total, and the loans from the runs.
    fn claim_whole_worker(
        &mut self,
        memory: WorkerBudget,
        cancel: &CancellationToken,
    ) -> Result<(ByteCount, Vec<PagePoolReservation>), TaskError> {
        // Release first, because two slots that each kept their share would deadlock.
        self.release_memory();
        let ExecutorPool { slot_memory, shuffle, .. } = &*self.worker;
        let claim = async {
            match tokio::time::timeout(CLAIM_TIMEOUT, slot_memory.claim(memory.slots)).await {
                Ok(all) => all,
                Err(_) => slot_memory.own_share().await,
            }
        };
        let slots = self.permit.insert(shuffle.block_on(claim, cancel)?).num_permits();
        let step = memory.runs.as_usize() / LOAN_STEPS;
        let loans = self.borrow(step, cancel);
        Ok((ByteCount(memory.task.0 * slots as u64 + (step * loans.len()) as u64), loans))
    }

    /// Borrows [`LOAN_STEPS`] times `step` bytes from the runs, or as many steps as they can give.
    fn borrow(&self, step: usize, cancel: &CancellationToken) -> Vec<PagePoolReservation> {
        let memory = self.worker.run_memory.cancelled_by(cancel);
        let borrow = |_| (!cancel.is_cancelled()).then(|| memory.reclaim(step)).flatten();
        (0..LOAN_STEPS).map_while(borrow).collect()
    }

    fn launch(
        &mut self,
        plan: &Arc<JobPlan>,
        task: &TaskDescription,
        budget: ByteCount,
        limit: ByteCount,
        handle: &AttemptHandle,
    ) -> Result<Result<AttemptOutput, TaskError>, ExecutorLoss> {
        let cancel = &handle.cancel;
        if cancel.is_cancelled() {
            return Err(ExecutorLoss::Cancelled);
        }
        let mut executor = self.take_executor(Some(plan))?;
        let worker = &*self.worker;
        let early = executor.early_fetcher.take().filter(|early| early.is_for(task));
        let shared = executor.shared_memory().clone();
        let mut session = AttemptSession::new(worker, plan, task, handle, shared, early);
        session.has_output_failed = self.failed_output == Some(task.job);
        let outcome = executor.run(plan, task, budget, limit, cancel, |call| session.answer(call));
        if session.has_output_failed {
            self.failed_output = Some(task.job);
        }
        match outcome {
            Ok(finished) => {
                let mut output = session.finish(finished);
                executor.early_fetcher = output.as_mut().ok().and_then(|output| output.successor.take());
                // After a failure, one of the task's threads may still be making calls.
                self.executor = output.is_ok().then_some(executor);
                Ok(output)
            }
            Err(loss) => {
                // Kill the executor first, so that it cannot create the run's file after the session removes it.
                drop(executor);
                Err(loss)
            }
        }
    }

    /// Returns an executor for a task of `plan`, or for an export.
    fn take_executor(&mut self, plan: Option<&Arc<JobPlan>>) -> Result<Executor, ExecutorLoss> {
        self.worker.trim_heap();
        self.executor.take_if(|executor| executor.is_bloated(plan));
        if let Some(executor) = self.executor.take().and_then(Executor::if_alive) {
            return Ok(executor);
        }
        let worker = &*self.worker;
        let temp_dir = worker.folder.join(format!("slot-{}", self.number));
        let setup = ExecutorSetup {
            memory: worker.memory,
            allowed: worker.allowed.clone(),
            temp_dir,
            disk_reserve: tidewater_sys::reserved_disk(),
        };
        Executor::start(&setup, worker.monitor.clone(), &worker.usage_monitor)
            .map_err(ExecutorLoss::NotStarted)
    }

    /// Runs a client's encoded export task, and returns the encoded outcome. It fails if it is blocked while the slot `is_wanted`.
    pub fn export(
        &mut self,
        task: Bytes,
        cancel: &CancellationToken,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<u8>, TaskError> {
        self.acquire_own_share(cancel)?;
        self.executor.take_if(|executor| executor.has_run_tasks());
        let limit = self.budget_beside(*self.worker.plans.lock()).task;
        let outcome = self.take_executor(None).and_then(|mut executor| {
            let files = TableFileReader::new(&self.worker, executor.shared_memory().clone(), cancel);
            let outcome = executor.export(task, limit, cancel, is_wanted, |call| files.answer(call))?;
            self.executor = outcome.is_ok().then_some(executor);
            Ok(outcome)
        });
        self.idle_since = Instant::now();
        outcome.map_err(|loss| to_task_error(loss, limit))?
    }

    fn task_output(
        &self,
        plan: &JobPlan,
        task: &TaskDescription,
        output: AttemptOutput,
        cancel: &CancellationToken,
    ) -> Result<TaskOutput, TaskError> {
        let AttemptOutput { coverage, run, files, mut stats, .. } = output;
        // Evictions belong to no task, so each is reported by the job's next attempt to end.
        stats.spilled_bytes += ByteCount(self.worker.run_memory.take_evicted_bytes(task.job));
        if let Some((run, tag)) = run.zip(task.output_tag()) {
            stats.run_bytes = ByteCount(run.bytes());
            let output =
                format::encode_oldest(&TaskOutput::new(task, coverage.clone(), Vec::new(), stats.clone()))
                    .into();
            let coverage = task.output_coverage(plan.stage(task.stage), &coverage);
            let _sealing = self.worker.sealing.lock();
            if cancel.is_cancelled() {
                return Err(TaskError::Cancelled);
            }
            self.worker.shuffle.runs().insert(
                task.job,
                task.attempt,
                StoredRun { run, tag, coverage, output },
            );
        }
        Ok(TaskOutput::new(task, coverage, files, stats))
    }
}

/// Classifies the loss of an executor as a possible fault of the task or of this machine.
fn to_task_error(loss: ExecutorLoss, limit: ByteCount) -> TaskError {
    match loss {
        ExecutorLoss::Cancelled => TaskError::Cancelled,
        ExecutorLoss::NotStarted(error) => {
            TaskError::Local(format!("could not start a process for the task: {error}"))
        }
        ExecutorLoss::Killed => {
            TaskError::Local("the task's process was killed by the system or an operator".into())
        }
        ExecutorLoss::Blocked => TaskError::Local("it was blocked, and other jobs needed its slot".into()),
        ExecutorLoss::OutOfMemory => TaskError::Crashed(Failure::data(format!(
            "it needs more than the {limit} of memory that a task may use: give the workers more memory, \
             or simplify the query"
        ))),
        ExecutorLoss::Crashed(cause) => TaskError::Crashed(Failure::internal(format!("it crashed: {cause}"))),
        ExecutorLoss::Stalled(cpu_time) => TaskError::Fatal(Failure::data(format!(
            "a task computed for {} s without finishing one batch of rows, and was stopped: an expression \
             in the query is too slow on these values",
            cpu_time.as_secs()
        ))),
    }
}

/// Returns the budget for the first try of a task. On a small worker, the program's code has taken the memory that is
/// budgeted for the catalog, so a large catalog makes the buffers smaller. The task's limit stays the same.
fn first_budget(memory: &WorkerBudget, tables: ByteCount) -> ByteCount {
    /// The tables are in the catalog and in the snapshot, and the entries since that may take as much again.
    const COPIES: u64 = 3;
    /// The catalog is charged in whole steps, so a small one changes nothing, and the budget rarely changes.
    const STEP: u64 = 1 << 20;
    let held = if memory.must_unmap_code { COPIES * tables.0 / STEP * STEP } else { 0 };
    ByteCount(memory.usual_task().0.saturating_sub(held / u64::from(memory.slots))).max(memory.reduced_task())
}
