//! The messages between a worker and one of its executors, and the layout of the memory that they share.
//!
//! The worker sends a [`ExecutorSetup`] once, and a [`Launch`] for each attempt. The executor then sends
//! [`ExecutorCall`]s, one at a time, and ends with [`ExecutorCall::Finished`]. Both ends are the same program.

use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::AllowedPaths;
use tidewater_memory::WorkerBudget;
use tidewater_run::{Buckets, SpillSummary};
use tidewater_shuffle::RunSegment;
use tidewater_sys::{ALIGN, DISK_METER_BYTES};
use tidewater_types::{ByteCount, FileId, InputFile, TaskDescription, TaskError, TaskStats, WorkerId};

/// When this is the program's only argument, the program must call [`crate::main`].
pub const ARGUMENT: &str = "executor";

#[derive(Serialize, Deserialize)]
pub struct ExecutorSetup {
    /// The worker's memory plan when it holds no job's plan.
    pub memory: WorkerBudget,
    pub allowed: AllowedPaths,
    /// A folder for temporary files, which the worker removes when the executor ends.
    pub temp_dir: PathBuf,
    /// The free disk that runs and other temporary files must leave.
    pub disk_reserve: u64,
}

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every launch is of a task")]
pub enum Launch {
    Task(LaunchTask),
    /// An encoded export task, with the memory that the executor may use in all. It ends with
    /// [`ExecutorCall::Exported`].
    Export {
        task: Bytes,
        limit: ByteCount,
    },
}

#[derive(Serialize, Deserialize)]
pub struct LaunchTask {
    pub task: TaskDescription,
    /// If this is true, the job's plan follows as a separate message. Otherwise the last attempt's plan applies.
    pub is_new_plan: bool,
    /// The memory that the task divides among its buffers.
    pub budget: ByteCount,
    /// The memory that the executor may allocate in all.
    pub limit: ByteCount,
}

/// A request from the executor. Unless noted, the answer is a `Result<T, TaskError>`, and each variant's comment
/// gives `T`.
#[derive(Serialize, Deserialize)]
pub enum ExecutorCall {
    /// This call has no answer. Any other call counts as progress too.
    Progress,
    /// `Option<TaskDescription>`.
    NextTask,
    /// `(Vec<u64>, u64, bool)`: each bucket's packed size, the number of rows, and whether those are extrapolated.
    InputStats { buckets: Range<u32>, ahead: u32 },
    /// `()`. The worker uses the first `memory` bytes of [`SharedLayout::transfers`]. Without an earlier
    /// [`ExecutorCall::InputStats`], there must be exactly one span. With `max_span_bytes`, the worker goes on to the next task's.
    StartFetch { spans: Vec<Range<u32>>, memory: usize, max_span_bytes: Option<u64> },
    /// `Option<Delivery>`. It gives the last delivery's bytes back to the worker.
    NextTransfer,
    /// `PathBuf`: the run's file.
    CreateRun(Buckets),
    /// `bool`.
    ReserveSpillMemory(usize),
    /// `()`. This many bytes are in [`SharedLayout::staging`].
    AppendSpill { bytes: usize, bucket_ends: Vec<u32> },
    /// `()`.
    FinishSpill(SpillSummary),
    /// `Option<LocalReplica>`.
    FindReplica(FileId),
    /// `Range<usize>`: where in [`SharedLayout::staging`] the bytes are.
    ReadTableFile { file: InputFile, bytes: Range<u64> },
    /// `bool`: whether the job's result may be written straight to its output.
    MayWriteOutput,
    /// `()`. Such a write has failed.
    OutputFailed,
    /// `()`.
    CreateResultFile { memory: usize },
    /// `()`. This many bytes are in [`SharedLayout::staging`].
    WriteResultFile(usize),
    /// `()`.
    SaveResultFile { rows: u64 },
    /// This call has no answer. `spare_bytes` counts the pages that the executor keeps for any next task. `job_bytes` is
    /// what it keeps that only this job's tasks have a budget for: dimension tables, a compact shuffle's tables and the S3 client.
    Finished { outcome: Result<TaskStats, TaskError>, spare_bytes: u64, job_bytes: u64 },
    /// This call has no answer. It has the encoded outcome for the client.
    Exported(Result<Vec<u8>, TaskError>),
}

/// A shuffle transfer that the executor may now read.
#[derive(Serialize, Deserialize)]
pub struct Delivery {
    pub holder: WorkerId,
    pub pieces: Vec<RunSegment>,
    /// The transfer's position in the shared memory.
    pub buffer: Range<usize>,
    pub is_last_of_source: bool,
}

/// The two parts of the shared memory that follow the executor's disk meter.
pub struct SharedLayout {
    /// The area for the data of one call. It belongs to the worker from when a call is sent until it is answered,
    /// and to the executor otherwise.
    pub staging: Range<usize>,
    /// The area for shuffle transfers. It belongs to the worker, except for the latest [`Delivery`].
    pub transfers: Range<usize>,
}

impl SharedLayout {
    pub fn new(memory: &WorkerBudget) -> Self {
        let staging_end = DISK_METER_BYTES + memory.staging().as_usize().next_multiple_of(ALIGN);
        // Only the part that a task asks for is ever touched.
        Self {
            staging: DISK_METER_BYTES..staging_end,
            transfers: staging_end..staging_end + memory.task.as_usize(),
        }
    }
}
