//! Runs export tasks on the workers, and on the client when the workers cannot.
//!
//! A task goes to a worker that stores its first file, if one is free. If that attempt fails, other workers are tried,
//! and finally the client runs the task itself. So an export succeeds whenever the client could have written it alone,
//! and only the client's error is ever reported.
//!
//! Two builds may convert a value differently. So only the workers of the client's own build rewrite files, and the others
//! only copy them.
//!
//! A worker whose mount or disk hangs still answers pings. So an attempt that takes far longer than the others gets a
//! speculative attempt beside it, and the first to succeed is accepted.
//!
//! An attempt goes only to a worker that has a slot which this export is not using. It would otherwise wait there, fail,
//! and cost the export a healthy worker. If all are busy, a task waits for one, and a speculative attempt runs in the client.

use std::collections::BTreeMap;
use std::env::temp_dir;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_control::protocol::WorkerLiveness;
use tidewater_datasource::{AllowedPaths, FileOpener, prefetch_files};
use tidewater_export::{
    ExportContext, ExportOutcome, ExportTask, MAX_OUTCOME_BYTES, MAX_TASKS_AT_ONCE, StagedFile, StagingArea,
};
use tidewater_rpc::{Dialer, NetError, Service};
use tidewater_sys::CancellationToken;
use tidewater_types::format::Build;
use tidewater_types::{ByteCount, FileLocation, TaskError, WorkerId};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

use crate::upload::{CancelOnDrop, READER_MEMORY_PER_COLUMN};
use crate::{Result, TableSnapshot, run_blocking};

/// The client writes a result of up to this size itself, which is faster than waiting for the workers' slots.
const MAX_LOCAL_RESULT: ByteCount = ByteCount::mib(4);
const MAX_WORKER_ATTEMPTS: usize = 3;
/// An attempt is a straggler after this long, which is twice the time for which it may wait for a worker's slot.
const MIN_STRAGGLER_TIME: Duration = Duration::from_secs(20);
/// It must also have taken this many times as long as the slowest attempt that has succeeded on a worker.
const STRAGGLER_FACTOR: u32 = 4;
/// Storage that is slow for everyone makes all tasks look like stragglers, and must not get twice the load.
const MAX_SPECULATIVE_TASKS: usize = 8;
/// How often the client tries a task whose file no holder returns. The holders may only be restarting.
pub(super) const MAX_LOCAL_ATTEMPTS: usize = 3;
/// This keeps the client's connections well within the usual limit on open files.
const MAX_CONCURRENT_TASKS: usize = 256;
/// The memory for all the tasks that the client runs at once, in MiB.
const LOCAL_MEMORY_MIB: u32 = 160;
/// What a task that copies holds at least and at most: a connection, and then a buffer and a part of an upload.
const COPY_MEMORY_MIB: (u32, u32) = (2, 10);
const REWRITE_MEMORY_MIB: u32 = 40;
/// A rewrite that meets a longer value than its memory holds runs again, alone, with this much.
const LARGE_REWRITE_MEMORY_MIB: [u32; 2] = [320, 2560];
/// A task's reader gets a fifth of its memory.
const REWRITE_MEMORY_PER_COLUMN: usize = 5 * READER_MEMORY_PER_COLUMN;

/// How much of an export the client wrote itself, and why.
#[derive(Clone, Debug, Default)]
pub struct ExportSummary {
    pub bytes_by_client: ByteCount,
    /// The latest reason why a worker did not finish a task.
    pub worker_error: Option<String>,
}

impl ExportSummary {
    pub fn warning(&self) -> Option<String> {
        let (Some(cause), bytes @ ByteCount(1..)) = (&self.worker_error, self.bytes_by_client) else {
            return None;
        };
        Some(format!(
            "{bytes} of the output went through this client, since the workers could not write it ({cause})."
        ))
    }
}

pub(super) struct ExportDispatcher<'a> {
    snapshot: Option<&'a TableSnapshot>,
    opener: Arc<dyn FileOpener>,
    workers: Mutex<ExportWorkers>,
    /// The workers whose build is not the client's.
    other_builds: Vec<(WorkerId, Build)>,
    /// Signalled when a worker has got a slot back, or has been given up.
    workers_changed: Notify,
    speculative_tasks: Semaphore,
    local_memory: Semaphore,
    summary: Mutex<ExportSummary>,
}

/// The workers that may be given tasks.
#[derive(Default)]
struct ExportWorkers {
    /// The number of further attempts that each can run at once.
    free_slots: BTreeMap<WorkerId, u32>,
    failures: usize,
    has_succeeded: bool,
    slowest_success: Duration,
}

/// Where a task's next attempt can run.
#[derive(Debug, PartialEq, Eq)]
enum Placement {
    Worker(WorkerId),
    /// The workers that it has not tried have no free slot.
    Busy,
    Client,
}

impl ExportWorkers {
    fn choose(&mut self, holders: &[WorkerId], tried: &[WorkerId]) -> Placement {
        // Probably no worker can reach the output, so the remaining tasks do not try.
        if self.failures >= MAX_WORKER_ATTEMPTS && !self.has_succeeded || tried.len() == MAX_WORKER_ATTEMPTS {
            return Placement::Client;
        }
        let untried = self.free_slots.iter_mut().filter(|(worker, _)| !tried.contains(worker));
        match untried.max_by_key(|(worker, free)| (**free > 0 && holders.contains(worker), **free)) {
            None => Placement::Client,
            Some((_, 0)) => Placement::Busy,
            Some((worker, free)) => {
                *free -= 1;
                Placement::Worker(*worker)
            }
        }
    }

    fn release(&mut self, worker: WorkerId) {
        self.free_slots.entry(worker).and_modify(|free| *free += 1);
    }

    /// Ends the attempts that are still `running` when a task succeeds. They are in the order in which they began, and
    /// one that a later attempt has overtaken counts as failed. The `winner` is `None` for the client.
    fn end_losers(&mut self, running: &[WorkerId], winner: Option<WorkerId>) {
        let mut running = running.iter().copied();
        running.by_ref().take_while(|&it| Some(it) != winner).for_each(|it| self.record(it, false));
        running.for_each(|it| self.release(it));
    }

    /// A worker that has failed gets no more tasks.
    fn record(&mut self, worker: WorkerId, has_succeeded: bool) {
        self.has_succeeded |= has_succeeded;
        if has_succeeded {
            self.release(worker);
        } else {
            self.free_slots.remove(&worker);
            self.failures += 1;
        }
    }
}

impl<'a> ExportDispatcher<'a> {
    pub fn local(opener: Arc<dyn FileOpener>) -> Self {
        Self {
            snapshot: None,
            opener,
            workers: Mutex::default(),
            other_builds: Vec::new(),
            workers_changed: Notify::new(),
            speculative_tasks: Semaphore::new(MAX_SPECULATIVE_TASKS),
            local_memory: Semaphore::new(LOCAL_MEMORY_MIB as usize),
            summary: Mutex::default(),
        }
    }

    pub async fn for_snapshot(snapshot: &'a TableSnapshot) -> Result<Self> {
        let mut dispatcher = Self { snapshot: Some(snapshot), ..Self::local(snapshot.client.file_opener()) };
        if snapshot.manifest().size() > MAX_LOCAL_RESULT {
            let workers = snapshot.client.cluster().await?.workers;
            let others = workers.iter().filter(|it| it.build != Build::CURRENT);
            dispatcher.other_builds = others.map(|it| (it.member.id, it.build)).collect();
            let usable = workers
                .into_iter()
                .filter(|it| it.state != WorkerLiveness::Down && !it.draining && it.slowness.is_none());
            dispatcher.workers.get_mut().free_slots =
                usable.map(|it| (it.member.id, tidewater_memory::slots(&it.member))).collect();
        }
        Ok(dispatcher)
    }

    pub fn into_summary(self) -> ExportSummary {
        self.summary.into_inner()
    }

    /// Runs the tasks until one fails. It returns the files that were staged even then, so that they can be discarded.
    pub async fn run(
        &self,
        tasks: Vec<ExportTask>,
        progress: &(dyn Fn(ByteCount) + Sync),
    ) -> (Vec<StagedFile>, Result<()>) {
        if tasks.iter().any(|task| task.rewrite.is_some()) {
            self.exclude_other_builds();
        }
        let mut staged = Vec::new();
        let batches = batches(tasks, self.workers.lock().free_slots.values().sum());
        let running = async {
            let attempts = stream::iter(batches).map(|batch| self.run_batch(batch, progress));
            let mut attempts = attempts.buffer_unordered(MAX_CONCURRENT_TASKS);
            while let Some(files) = attempts.next().await {
                staged.extend(files?);
            }
            Ok(())
        };
        let outcome = match self.snapshot {
            Some(snapshot) => snapshot.lease.guard(running).await,
            None => running.await,
        };
        (staged, outcome)
    }

    fn exclude_other_builds(&self) {
        let mut workers = self.workers.lock();
        for (worker, build) in &self.other_builds {
            if workers.free_slots.remove(worker).is_some() {
                self.summary.lock().worker_error = Some(format!(
                    "{worker} runs release {}, and this client {}",
                    build.release,
                    Build::CURRENT.release
                ));
            }
        }
    }

    /// The tasks succeed or fail together, like one task.
    async fn run_batch(
        &self,
        tasks: Vec<ExportTask>,
        progress: &(dyn Fn(ByteCount) + Sync),
    ) -> Result<Vec<StagedFile>> {
        let size = tasks.iter().map(ExportTask::size).sum();
        let holders = match tasks[0].files.first().map(|file| &file.location) {
            Some(FileLocation::Stored { holders, .. }) => Some(&holders[..]),
            _ => None,
        };
        let mut speculation = None;
        let mut attempts = FuturesUnordered::new();
        let mut tried = Vec::new();
        let mut running = Vec::new();
        // The client's own attempt is the last.
        let mut has_tried_locally = false;
        let mut local_error = None;
        loop {
            let is_speculative = !running.is_empty();
            let next_worker = async {
                if is_speculative {
                    self.wait_until_straggling().await;
                    if speculation.is_none() {
                        speculation = Some(self.speculative_tasks.acquire().await);
                    }
                }
                self.take_slot(holders?, &tried, is_speculative).await
            };
            let ended = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                worker = next_worker, if !has_tried_locally => {
                    has_tried_locally = worker.is_none();
                    tried.extend(worker);
                    running.extend(worker);
                    attempts.push(self.attempt(worker, &tasks));
                    continue;
                }
                else => return Err(local_error.expect("the client has made an attempt")),
            };
            self.workers_changed.notify_waiters();
            match ended {
                (winner, Ok(files)) => {
                    self.workers.lock().end_losers(&running, winner);
                    if winner.is_none() {
                        self.summary.lock().bytes_by_client += size;
                    }
                    progress(size);
                    return Ok(files);
                }
                (Some(worker), Err(_)) => running.retain(|&it| it != worker),
                (None, Err(error)) => local_error = Some(error),
            }
        }
    }

    /// Returns the worker for a task's next attempt, or `None` for the client.
    async fn take_slot(
        &self,
        holders: &[WorkerId],
        tried: &[WorkerId],
        is_speculative: bool,
    ) -> Option<WorkerId> {
        loop {
            let changed = self.workers_changed.notified();
            let placement = self.workers.lock().choose(holders, tried);
            match placement {
                Placement::Worker(worker) => return Some(worker),
                // The busy workers may all hang too.
                Placement::Busy if !is_speculative => changed.await,
                Placement::Busy | Placement::Client => return None,
            }
        }
    }

    async fn wait_until_straggling(&self) {
        let started = Instant::now();
        loop {
            let allowed = MIN_STRAGGLER_TIME.max(STRAGGLER_FACTOR * self.workers.lock().slowest_success);
            if started.elapsed() >= allowed {
                return;
            }
            sleep_until(started + allowed).await;
        }
    }

    /// Runs a task on a worker, or else on the client. Dropping the future cancels the attempt.
    async fn attempt(
        &self,
        worker: Option<WorkerId>,
        tasks: &[ExportTask],
    ) -> (Option<WorkerId>, Result<Vec<StagedFile>>) {
        let outcome = match worker.zip(self.snapshot) {
            Some((worker, snapshot)) => {
                self.run_on_worker(&snapshot.client.leader.dialer, worker, tasks).await
            }
            None => {
                let cancel = CancelOnDrop(CancellationToken::default());
                try_join_all(tasks.iter().map(|task| self.run_locally(task, &cancel.0)))
                    .await
                    .map(|it| it.concat())
            }
        };
        (worker, outcome)
    }

    async fn run_on_worker(
        &self,
        dialer: &Dialer,
        worker: WorkerId,
        tasks: &[ExportTask],
    ) -> Result<Vec<StagedFile>> {
        let started = Instant::now();
        let outcome = call(dialer, worker, tasks).await;
        let outcome = outcome.unwrap_or_else(|error| Err(TaskError::Local(error.kind.to_string())));
        let mut workers = self.workers.lock();
        workers.record(worker, outcome.is_ok());
        match &outcome {
            Ok(_) => workers.slowest_success = workers.slowest_success.max(started.elapsed()),
            Err(error) => self.summary.lock().worker_error = Some(format!("{worker}: {error}")),
        }
        Ok(outcome?)
    }

    /// After an attempt that could reach no replica, this waits until a majority has answered again.
    async fn run_locally(&self, task: &ExportTask, cancel: &CancellationToken) -> Result<Vec<StagedFile>> {
        for _ in 1..MAX_LOCAL_ATTEMPTS {
            match (self.attempt_locally(task, cancel).await?, self.snapshot) {
                (Err(TaskError::FileUnreadable { .. }), Some(snapshot)) => {
                    snapshot.lease.next_renewal().await?
                }
                (outcome, _) => return Ok(outcome?),
            }
        }
        Ok(self.attempt_locally(task, cancel).await??)
    }

    async fn attempt_locally(&self, task: &ExportTask, cancel: &CancellationToken) -> Result<ExportOutcome> {
        let memory_mib = match &task.rewrite {
            None => {
                (2 * (task.size().0 >> 20)).clamp(COPY_MEMORY_MIB.0.into(), COPY_MEMORY_MIB.1.into()) as u32
            }
            Some(rewrite) => {
                let schema = tidewater_datasource::decode_schema(&rewrite.result_schema)?;
                let columns = tidewater_datasource::leaf_count(&schema);
                REWRITE_MEMORY_MIB.max(((columns * REWRITE_MEMORY_PER_COLUMN) >> 20) as u32)
            }
        };
        let mut outcome = self.attempt_within(task.clone(), memory_mib, cancel.clone()).await?;
        for larger in LARGE_REWRITE_MEMORY_MIB.into_iter().filter(|&larger| larger > memory_mib) {
            if matches!(&outcome, Err(TaskError::Fatal(failure)) if failure.is_lack_of_memory()) {
                outcome = self.attempt_within(task.clone(), larger, cancel.clone()).await?;
            }
        }
        Ok(outcome)
    }

    async fn attempt_within(
        &self,
        task: ExportTask,
        memory_mib: u32,
        cancel: CancellationToken,
    ) -> Result<ExportOutcome> {
        let _memory = self.local_memory.acquire_many(memory_mib.min(LOCAL_MEMORY_MIB)).await;
        // A copy to S3 fills its limit with parts. For a copy to a folder, the limit only spaces out the flushes.
        let limit_mib = match task.staging {
            StagingArea::Folder(_) => memory_mib.max(REWRITE_MEMORY_MIB),
            _ => memory_mib,
        };
        let opener = self.opener.clone();
        run_blocking(move || {
            let context = ExportContext {
                opener: if task.rewrite.is_some() { prefetch_files(&task.files, opener) } else { opener },
                allowed: &AllowedPaths::unrestricted(),
                memory: ByteCount::mib(limit_mib.into()),
                temp_dir: &temp_dir(),
                report_progress: &|| if cancel.is_cancelled() { Err(TaskError::Cancelled) } else { Ok(()) },
            };
            Ok(task.run(&context))
        })
        .await
    }
}

/// Puts small uploads together, as far as there are more tasks than the workers have slots.
fn batches(tasks: Vec<ExportTask>, slots: u32) -> Vec<Vec<ExportTask>> {
    let size = if slots == 0 { 1 } else { tasks.len().div_ceil(slots as usize).clamp(1, MAX_TASKS_AT_ONCE) };
    let alike =
        tasks.chunk_by(|one, next| one.small_upload_memory().and(next.small_upload_memory()).is_some());
    alike.flat_map(|tasks| tasks.chunks(size)).map(Vec::from).collect()
}

/// The wait ends if the worker is declared dead or stops answering pings. Closing the connection cancels the attempt.
async fn call(dialer: &Dialer, worker: WorkerId, tasks: &[ExportTask]) -> Result<ExportOutcome, NetError> {
    let mut connection = dialer.call(worker, Service::Export, &tasks).await?;
    let outcome = connection.receive_message(MAX_OUTCOME_BYTES).await?;
    dialer.release(connection);
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewater_datasource::PathOpener;
    use tidewater_export::FileName;
    use tidewater_types::{FileId, InputFile};

    use super::*;

    #[test]
    fn only_small_uploads_share_a_slot_and_only_if_slots_are_short() {
        let task = |mib| ExportTask {
            name: FileName { index: 0, id: FileId(0) },
            files: vec![InputFile::new(
                FileLocation::Stored { id: FileId(0), holders: vec![] },
                ByteCount::mib(mib),
            )],
            rows: 1,
            rewrite: None,
            staging: StagingArea::S3("s3://lake/out".into()),
        };
        let tasks = [1, 1, 1, 1, 50, 1].map(task);
        let sizes = |slots| Vec::from_iter(batches(tasks.to_vec(), slots).iter().map(Vec::len));
        assert_eq!(sizes(2), [3, 1, 1, 1]);
        assert_eq!([sizes(0), sizes(6)], [[1; 6]; 2]);
    }

    #[test]
    fn no_attempt_goes_to_a_worker_whose_slots_the_export_fills() {
        let dispatcher = ExportDispatcher::local(Arc::new(PathOpener));
        let [one, two] = [1, 2].map(WorkerId);
        dispatcher.workers.lock().free_slots = [(one, 1), (two, 1)].into();
        let take = |tried: &[WorkerId], is_speculative| {
            dispatcher.take_slot(&[one], tried, is_speculative).now_or_never()
        };
        assert_eq!([take(&[], false), take(&[], false)], [Some(Some(one)), Some(Some(two))]);
        assert_eq!(take(&[one], true), Some(None), "a speculative attempt runs in the client");

        dispatcher.workers.lock().record(one, false);
        assert_eq!(take(&[one], false), None, "the slot of a failed worker is no slot on another");
        dispatcher.workers.lock().record(two, true);
        assert_eq!(take(&[one], false), Some(Some(two)));
    }
}
