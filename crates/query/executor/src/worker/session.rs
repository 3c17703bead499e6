//! Answers one attempt's calls, and collects what the attempt produces.
//!
//! An executor may be faulty, so a call that is out of order or out of range fails the attempt, and never the
//! worker.

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;

use serde::Serialize;
use tidewater_run::{Buckets, ChecksumSeed, Run, RunBuilder, SpillSink};
use tidewater_shuffle::{AttemptHandle, EarlyFetcher, MapOutputStats, ShuffleFetcher};
use tidewater_storage::ReplicatedWriter;
use tidewater_sys::{CancellationToken, DirectFile, SharedMemory, SharedSlice};
use tidewater_types::{
    AttemptId, Coverage, Failure, FileLocation, InputFile, JobPlan, StoredFile, TaskDescription, TaskError,
    TaskStats,
};

use super::pool::ExecutorPool;
use crate::protocol::{Delivery, ExecutorCall, SharedLayout};

/// What an attempt produced: a run, or in the last stage the result's files.
pub struct AttemptOutput {
    /// For a task that reads runs, this is the coverage that those runs themselves report.
    pub coverage: Coverage,
    pub run: Option<Run>,
    pub files: Vec<StoredFile>,
    pub stats: TaskStats,
    pub successor: Option<EarlyFetcher>,
}

pub struct AttemptSession<'a> {
    worker: &'a ExecutorPool,
    plan: &'a JobPlan,
    task: &'a TaskDescription,
    attempt: &'a AttemptHandle,
    shared: SharedMemory,
    layout: SharedLayout,
    files: TableFileReader<'a>,
    input: Option<MapOutputStats>,
    is_measured: bool,
    fetcher: Option<ShuffleFetcher>,
    /// What the slot's previous attempt has begun to fetch for this one.
    early: Option<EarlyFetcher>,
    /// The number and the size of the attempt's shuffle transfers.
    traffic: TaskStats,
    /// The runs of the latest transfer whose bytes came from the spill store.
    from_store: Vec<AttemptId>,
    run: Option<RunBuilder>,
    open_file: Option<ReplicatedWriter>,
    saved_files: Vec<StoredFile>,
    /// Whether this attempt or an earlier one could not write to the job's output.
    pub has_output_failed: bool,
}

fn invalid_call() -> TaskError {
    Failure::internal("a task made an invalid call to its worker").into()
}

fn require(is_valid: bool) -> Result<(), TaskError> {
    if is_valid { Ok(()) } else { Err(invalid_call()) }
}

fn encode<T: Serialize>(answer: Result<T, TaskError>) -> Vec<u8> {
    let mut frame = Vec::new();
    tidewater_sys::child::send(&mut frame, &answer).expect("plain data");
    frame
}

impl<'a> AttemptSession<'a> {
    pub fn new(
        worker: &'a ExecutorPool,
        plan: &'a JobPlan,
        task: &'a TaskDescription,
        attempt: &'a AttemptHandle,
        shared: SharedMemory,
        early: Option<EarlyFetcher>,
    ) -> Self {
        Self {
            early,
            worker,
            plan,
            task,
            attempt,
            files: TableFileReader::new(worker, shared.clone(), &attempt.cancel),
            shared,
            layout: SharedLayout::new(&worker.memory),
            input: None,
            is_measured: false,
            fetcher: None,
            traffic: TaskStats::default(),
            from_store: Vec::new(),
            run: None,
            open_file: None,
            saved_files: Vec::new(),
            has_output_failed: false,
        }
    }

    /// Returns the frame to send back.
    pub fn answer(&mut self, call: ExecutorCall) -> Vec<u8> {
        match call {
            ExecutorCall::NextTask => encode(Ok(self.attempt.successor.lock().as_deref())),
            ExecutorCall::InputStats { buckets, ahead } => encode(self.input_stats(buckets, ahead)),
            ExecutorCall::StartFetch { spans, memory, max_span_bytes } => {
                encode(self.start_fetch(spans, memory, max_span_bytes))
            }
            ExecutorCall::NextTransfer => encode(self.next_transfer()),
            ExecutorCall::CreateRun(buckets) => encode(self.create_run(buckets)),
            ExecutorCall::ReserveSpillMemory(bytes) => {
                encode(self.run().and_then(|run| run.reserve_memory(bytes)))
            }
            ExecutorCall::AppendSpill { bytes, bucket_ends } => {
                encode(self.files.staged(bytes).and_then(|blocks| self.run()?.append(&blocks, &bucket_ends)))
            }
            ExecutorCall::FinishSpill(spill) => encode(self.run().and_then(|run| run.finish_spill(spill))),
            ExecutorCall::MayWriteOutput => encode(Ok(!self.has_output_failed)),
            ExecutorCall::OutputFailed => {
                self.has_output_failed = true;
                encode(Ok(()))
            }
            ExecutorCall::CreateResultFile { memory } => encode(self.create_result_file(memory)),
            ExecutorCall::WriteResultFile(bytes) => encode(self.write_result_file(bytes)),
            ExecutorCall::SaveResultFile { rows } => encode(self.save_result_file(rows)),
            call => self.files.answer(call),
        }
    }

    pub fn finish(self, mut outcome: Result<TaskStats, TaskError>) -> Result<AttemptOutput, TaskError> {
        // The leader must not blame the holder's disk for a checksum that the store has failed.
        if let Err(TaskError::RunLost { run, detail, is_in_store, .. }) = &mut outcome
            && self.from_store.contains(run)
        {
            *is_in_store = true;
            detail.push_str(", in the spill store");
        }
        let TaskStats { received_bytes, transfers, .. } = self.traffic;
        Ok(AttemptOutput {
            stats: TaskStats { received_bytes, transfers, ..outcome? },
            coverage: self
                .fetcher
                .as_ref()
                .map_or(Ok(&self.task.coverage), ShuffleFetcher::coverage)?
                .clone(),
            successor: self.fetcher.and_then(ShuffleFetcher::into_successor),
            run: self.run.map(RunBuilder::finish),
            files: self.saved_files,
        })
    }

    fn input_stats(&mut self, buckets: Range<u32>, ahead: u32) -> Result<(Vec<u64>, u64, bool), TaskError> {
        require(!self.task.sources.is_empty() && buckets.len() <= self.worker.memory.max_call_bytes())?;
        let memory = self.worker.memory.source_sizes();
        self.is_measured = true;
        let input = self.worker.shuffle.map_output_stats(
            self.task,
            buckets,
            ahead,
            memory,
            self.attempt,
            self.early.as_ref(),
        )?;
        let input = self.input.insert(input);
        Ok((input.packed_sizes.clone(), input.estimated_rows, input.is_extrapolated()))
    }

    fn start_fetch(
        &mut self,
        spans: Vec<Range<u32>>,
        memory: usize,
        max_span_bytes: Option<u64>,
    ) -> Result<(), TaskError> {
        require(!self.task.sources.is_empty() && self.fetcher.take().is_none_or(|last| last.is_finished()))?;
        require((1..=self.layout.transfers.len()).contains(&memory))?;
        let resume = |early: EarlyFetcher| early.resume(self.input.as_ref()?, &spans, memory, self.attempt);
        let mut fetcher = match self.early.take().and_then(resume) {
            Some(fetcher) => fetcher,
            None => self.new_fetcher(spans, memory)?,
        };
        // A small task that writes files needs those pages back.
        let keeps_pages = !self.worker.memory.is_tight() || self.task.consumer.is_some();
        if let (Some(input), Some(bytes), None) = (&self.input, max_span_bytes, &self.task.fragment)
            && keeps_pages
        {
            fetcher.look_ahead(input, bytes);
        }
        self.fetcher = Some(fetcher);
        Ok(())
    }

    fn new_fetcher(&self, spans: Vec<Range<u32>>, memory: usize) -> Result<ShuffleFetcher, TaskError> {
        let start = self.layout.transfers.start;
        // SAFETY: every earlier fetcher of this or another attempt has been dropped. The executor reads only
        // the buffer of the latest delivery, which the fetcher leaves alone until the next.
        let buffers = unsafe { self.shared.slice(start..start + memory) };
        let shuffle = &self.worker.shuffle;
        Ok(match (&self.input, &spans[..]) {
            (Some(input), _) => {
                require(spans.iter().all(|span| span.start <= span.end))?;
                shuffle.fetch_spans(self.task, input, spans, buffers, self.attempt)
            }
            // A task that has been told that it is too large reads only a sample.
            (None, [buckets]) if self.is_measured => {
                let task = TaskDescription { max_input_bytes: None, ..self.task.clone() };
                shuffle.fetch_all(&task, buckets.clone(), buffers, self.attempt)
            }
            (None, [buckets]) => shuffle.fetch_all(self.task, buckets.clone(), buffers, self.attempt),
            (None, _) => return Err(invalid_call()),
        })
    }

    fn next_transfer(&mut self) -> Result<Option<Delivery>, TaskError> {
        // A fetcher that has failed is not put back, so it is never asked again.
        let mut fetcher = self.fetcher.take().ok_or_else(invalid_call)?;
        let delivery = fetcher.next(&mut self.traffic)?.map(|transfer| Delivery {
            holder: transfer.holder,
            pieces: transfer.segments.clone(),
            buffer: transfer.data.range(),
            is_last_of_source: transfer.is_last_of_source,
        });
        let pieces = delivery.iter().flat_map(|it| &it.pieces);
        self.from_store = pieces.filter(|it| it.is_from_store).map(|it| it.run).collect();
        if fetcher.is_finished() && !fetcher.is_fetching_ahead() && self.worker.memory.is_tight() {
            // The task's limit counts these pages only while it fetches, and a sort goes on to write its result.
            // SAFETY: no request is in flight, and the executor gave up its last delivery before this call.
            unsafe { self.shared.release_from(self.layout.transfers.start) };
        }
        self.fetcher = Some(fetcher);
        Ok(delivery)
    }

    fn create_run(&mut self, buckets: Buckets) -> Result<PathBuf, TaskError> {
        require(self.run.is_none())?;
        let TaskDescription { job, attempt, stage, .. } = *self.task;
        let path = self.worker.folder.join(format!("{job}-{attempt}.run"));
        let memory = self.worker.run_memory.cancelled_by(&self.attempt.cancel);
        let run = RunBuilder::new(path.clone(), ChecksumSeed::new(job, attempt), buckets, memory);
        let store = self
            .worker
            .spill_store
            .as_ref()
            .filter(|_| !self.task.avoids_store)
            .and_then(|store| store.job(job));
        self.run = Some(run.with_stage(job, stage, self.task.output_pass_id()).with_store(store));
        Ok(path)
    }

    fn run(&mut self) -> Result<&mut RunBuilder, TaskError> {
        self.run.as_mut().ok_or_else(invalid_call)
    }

    fn create_result_file(&mut self, memory: usize) -> Result<(), TaskError> {
        require(self.open_file.is_none())?;
        if self.plan.destination.replicas == 0 {
            self.open_file =
                Some(self.worker.store.create_transient(self.task.job, memory, &self.attempt.cancel)?);
            return Ok(());
        }
        let redirects = self.attempt.redirects.clone();
        self.open_file = Some(self.worker.store.create(
            self.task.job,
            &self.task.replica_targets,
            self.task.skips_local_replica,
            move |target| redirects.has_dropped_target(target),
            memory,
            &self.attempt.cancel,
        )?);
        Ok(())
    }

    fn write_result_file(&mut self, bytes: usize) -> Result<(), TaskError> {
        let staged = self.files.staged(bytes)?;
        let file = self.open_file.as_mut().ok_or_else(invalid_call)?;
        file.write_all(&staged).map_err(|error| TaskError::Local(format!("cannot write the result: {error}")))
    }

    fn save_result_file(&mut self, rows: u64) -> Result<(), TaskError> {
        self.saved_files.push(self.open_file.take().ok_or_else(invalid_call)?.save(rows)?);
        Ok(())
    }
}

/// Answers the calls that read cluster tables, which are the only ones that an export makes.
pub struct TableFileReader<'a> {
    worker: &'a ExecutorPool,
    shared: SharedMemory,
    layout: SharedLayout,
    cancel: &'a CancellationToken,
}

impl<'a> TableFileReader<'a> {
    pub fn new(worker: &'a ExecutorPool, shared: SharedMemory, cancel: &'a CancellationToken) -> Self {
        Self { worker, shared, layout: SharedLayout::new(&worker.memory), cancel }
    }

    /// Returns the frame to send back.
    pub fn answer(&self, call: ExecutorCall) -> Vec<u8> {
        match call {
            ExecutorCall::FindReplica(file) => encode(Ok(self.worker.store.local_replica(file))),
            ExecutorCall::ReadTableFile { file, bytes } => encode(self.read_table_file(file, bytes)),
            _ => encode::<()>(Err(invalid_call())),
        }
    }

    /// The first `bytes` of the staging area.
    fn staged(&self, bytes: usize) -> Result<SharedSlice, TaskError> {
        require(bytes <= self.layout.staging.len())?;
        let start = self.layout.staging.start;
        // SAFETY: the staging area is the worker's until it answers the call, and no caller keeps the slice
        // longer unless the executor is about to be killed.
        Ok(unsafe { self.shared.slice(start..start + bytes) })
    }

    /// The read runs on another thread, so that an unresponsive holder does not delay a cancellation.
    fn read_table_file(&self, file: InputFile, bytes: Range<u64>) -> Result<Range<usize>, TaskError> {
        let is_in_file = bytes.start <= bytes.end && bytes.end <= file.size.0;
        require(is_in_file)?;
        let FileLocation::Stored { id, holders } = file.location else { return Err(invalid_call()) };
        let mut buffer = self.staged(DirectFile::buffer_len_for(&bytes))?;
        let store = self.worker.store.clone();
        let reading =
            self.worker.runtime.spawn_blocking(move || store.read_at(id, &holders, bytes, &mut buffer));
        self.worker.shuffle.block_on(reading, self.cancel)?.unwrap_or(Err(TaskError::Cancelled))
    }
}
