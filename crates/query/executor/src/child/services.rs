//! The worker's services, as a task in the executor sees them.
//!
//! Some calls make the worker allocate buffers for the task. The executor first maps as many bytes itself,
//! and never touches them. That uses no memory, but it counts against the executor's limit, so a task and
//! its buffers in the worker stay within that limit together.

use std::cell::Cell;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_datasource::{AllowedPaths, FileOpener, PathOpener, ReadAt};
use tidewater_exec::{InputStats, ResultFile, ShuffleInput, ShuffleTransfer, WorkerServices};
use tidewater_run::{Buckets, SpillSink, SpillSummary};
use tidewater_storage::{LocalReplica, ReplicaReader};
use tidewater_sys::{DirectFile, PageBuffer, SharedSlice, align_down, process, retained_page_bytes};
use tidewater_types::{ByteCount, FileLocation, InputFile, TaskDescription, TaskError};

use super::channel::WorkerChannel;
use crate::protocol::{Delivery, ExecutorCall};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// The buffer that joins the Parquet writer's small writes into fewer calls.
const RESULT_BUFFER_BYTES: usize = 64 << 10;

pub struct RemoteServices {
    channel: Arc<WorkerChannel>,
    files: Arc<ExecutorFileOpener>,
    allowed: AllowedPaths,
    input_files: Arc<dyn FileOpener>,
    last_progress: Cell<Instant>,
    /// The limit with which the spans of the coming fetch were planned.
    max_span_bytes: Cell<Option<u64>>,
    /// Whether the current task unmaps the code that built its expressions, before it runs them.
    pub unmaps_setup_code: Cell<bool>,
    /// What the kernel lets this process allocate during the current task.
    pub allocation_limit: Cell<ByteCount>,
}

impl RemoteServices {
    pub fn new(files: Arc<ExecutorFileOpener>, allowed: AllowedPaths) -> Self {
        Self {
            channel: files.channel.clone(),
            input_files: allowed.clone().wrap(files.clone()),
            files,
            allowed,
            last_progress: Cell::new(Instant::now()),
            max_span_bytes: Cell::new(None),
            unmaps_setup_code: Cell::new(false),
            allocation_limit: Cell::new(ByteCount(u64::MAX)),
        }
    }
}

impl WorkerServices for RemoteServices {
    fn input_files(&self) -> Arc<dyn FileOpener> {
        self.input_files.clone()
    }

    fn input_stats(&self, buckets: Range<u32>, ahead: u32) -> Result<InputStats, TaskError> {
        let (packed_sizes, estimated_rows, is_extrapolated) =
            self.channel.call(&ExecutorCall::InputStats { buckets: buckets.clone(), ahead })?;
        Ok(InputStats { buckets, packed_sizes, estimated_rows, is_extrapolated })
    }

    fn plan_spans(&self, input: &InputStats, bytes: u64) -> Vec<Range<u32>> {
        self.max_span_bytes.set(Some(bytes));
        input.spans(bytes)
    }

    fn fetch(&self, spans: &[Range<u32>], memory: usize) -> Result<Box<dyn ShuffleInput + '_>, TaskError> {
        let reservation = PageBuffer::sparse(memory);
        let max_span_bytes = self.max_span_bytes.take();
        self.channel.call::<()>(&ExecutorCall::StartFetch {
            spans: spans.to_vec(),
            memory,
            max_span_bytes,
        })?;
        Ok(Box::new(Fetch { channel: &self.channel, delivered: None, _reservation: reservation }))
    }

    fn create_run(&self, buckets: Buckets) -> Result<(PathBuf, Box<dyn SpillSink + '_>), TaskError> {
        // A task that evaluates rows creates its run after it has built its expressions.
        if self.unmaps_setup_code.take() {
            process::release_program_text();
        }
        Ok((
            self.channel.call(&ExecutorCall::CreateRun(buckets))?,
            Box::new(OutputRun { channel: &self.channel, appended: 0 }),
        ))
    }

    fn output_paths(&self, uses_s3: bool) -> Option<&AllowedPaths> {
        self.channel.call(&ExecutorCall::MayWriteOutput).ok().filter(|&may_write| may_write)?;
        self.files.uses_s3.fetch_or(uses_s3, Relaxed);
        Some(&self.allowed)
    }

    fn output_failed(&self) {
        _ = self.channel.call::<()>(&ExecutorCall::OutputFailed);
    }

    fn create_result_file(&self, memory: usize) -> Result<Box<dyn ResultFile>, TaskError> {
        let reservation = PageBuffer::sparse(memory);
        self.channel.call::<()>(&ExecutorCall::CreateResultFile { memory })?;
        let writer = BufWriter::with_capacity(RESULT_BUFFER_BYTES, ResultBytes(self.channel.clone()));
        Ok(Box::new(RemoteResultFile { writer, _reservation: reservation }))
    }

    fn next_task(&self) -> Option<TaskDescription> {
        self.channel.call(&ExecutorCall::NextTask).ok()?
    }

    fn unused_memory(&self) -> Option<ByteCount> {
        let used = process::private_memory(std::process::id()).saturating_sub(retained_page_bytes() as u64);
        Some(ByteCount(self.allocation_limit.get().0.saturating_sub(used)))
    }

    fn report_progress(&self) {
        let now = Instant::now();
        if now >= self.last_progress.get() + PROGRESS_INTERVAL {
            self.last_progress.set(now);
            self.channel.notify(&ExecutorCall::Progress);
        }
    }
}

struct Fetch<'a> {
    channel: &'a WorkerChannel,
    delivered: Option<SharedSlice>,
    _reservation: PageBuffer,
}

impl ShuffleInput for Fetch<'_> {
    fn next_transfer(&mut self) -> Result<Option<ShuffleTransfer<'_>>, TaskError> {
        self.delivered = None;
        let Some(delivery) = self.channel.call::<Option<Delivery>>(&ExecutorCall::NextTransfer)? else {
            return Ok(None);
        };
        // SAFETY: the slice is dropped above before the next call, or with `self` before the task finishes.
        let mut bytes = &self.delivered.insert(unsafe { self.channel.delivered_bytes(&delivery) })[..];
        let pieces = delivery.pieces.iter().map(|piece| {
            (piece.run, bytes.split_off(..piece.bytes as usize).expect("the worker has checked the sizes"))
        });
        let Delivery { holder, is_last_of_source, .. } = delivery;
        Ok(Some(ShuffleTransfer { holder, pieces: pieces.collect(), is_last_of_source }))
    }
}

struct OutputRun<'a> {
    channel: &'a WorkerChannel,
    /// The bytes of the current spill that have been sent.
    appended: usize,
}

impl SpillSink for OutputRun<'_> {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        self.appended = 0;
        self.channel.call(&ExecutorCall::ReserveSpillMemory(bytes))
    }

    fn append(&mut self, blocks: &[u8], mut bucket_ends: &[u32]) -> Result<(), TaskError> {
        self.channel.write(blocks, |bytes| {
            self.appended += bytes;
            let passed;
            (passed, bucket_ends) =
                bucket_ends.split_at(bucket_ends.partition_point(|&end| end as usize <= self.appended));
            ExecutorCall::AppendSpill { bytes, bucket_ends: passed.to_vec() }
        })
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        self.channel.call(&ExecutorCall::FinishSpill(spill))
    }
}

struct ResultBytes(Arc<WorkerChannel>);

impl Write for ResultBytes {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes, ExecutorCall::WriteResultFile).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct RemoteResultFile {
    writer: BufWriter<ResultBytes>,
    _reservation: PageBuffer,
}

impl Write for RemoteResultFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl ResultFile for RemoteResultFile {
    fn save(mut self: Box<Self>, rows: u64) -> Result<(), TaskError> {
        self.flush().map_err(|error| TaskError::Local(format!("cannot write the result: {error}")))?;
        self.writer.get_ref().0.call(&ExecutorCall::SaveResultFile { rows })
    }
}

/// Opens the files of cluster tables, and objects in S3.
pub struct ExecutorFileOpener {
    pub channel: Arc<WorkerChannel>,
    /// Whether the current job has opened an object.
    pub uses_s3: AtomicBool,
}

impl FileOpener for ExecutorFileOpener {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        self.uses_s3.fetch_or(file.is_object_store(), Relaxed);
        let FileLocation::Stored { id, .. } = &file.location else { return PathOpener.open(file) };
        let replica: Option<LocalReplica> = self.channel.call(&ExecutorCall::FindReplica(*id))?;
        let local = replica.and_then(|replica| replica.open().ok());
        Ok(Arc::new(StoredFileReader { channel: self.channel.clone(), file: file.clone(), local }))
    }
}

/// A replica on this machine is read directly. If there is none, or it fails, the worker reads the bytes
/// instead: it reports the damage, and asks the other holders.
struct StoredFileReader {
    channel: Arc<WorkerChannel>,
    file: InputFile,
    local: Option<ReplicaReader>,
}

impl ReadAt for StoredFileReader {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        if let Some(Ok(filled)) = self.local.as_ref().map(|local| local.read(bytes.clone(), buffer)) {
            return Ok(filled);
        }
        let filled = DirectFile::position_in_buffer(&bytes);
        let mut unfilled = &mut buffer[filled.clone()];
        let mut start = bytes.start;
        while start < bytes.end {
            let end = bytes.end.min(align_down(start) + self.channel.staging_bytes() as u64);
            let chunk = unfilled.split_off_mut(..(end - start) as usize).expect("within the wanted bytes");
            self.channel
                .read(&ExecutorCall::ReadTableFile { file: self.file.clone(), bytes: start..end }, chunk)?;
            start = end;
        }
        Ok(filled)
    }
}
