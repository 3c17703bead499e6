//! The services that a task needs from its worker.
//!
//! A task only computes. Its worker does all the networking, and stores what the task produces.

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use tidewater_datasource::{AllowedPaths, FileOpener};
use tidewater_run::{Buckets, SpillSink};
use tidewater_types::{AttemptId, ByteCount, TaskDescription, TaskError, WorkerId};

/// The services for one attempt.
pub trait WorkerServices {
    /// Opens the files of the job's input.
    fn input_files(&self) -> Arc<dyn FileOpener>;

    /// Asks the task's sources for the sizes of `buckets`, and checks their coverage. The worker's next tasks are
    /// likely to want the buckets up to `ahead`.
    fn input_stats(&self, buckets: Range<u32>, ahead: u32) -> Result<InputStats, TaskError>;

    /// Joins the task's buckets into spans of up to `bytes`. The slot's next task is expected to do the same, so its first
    /// transfers may arrive in this task's memory for fetching. This task must not put that memory to any other use.
    fn plan_spans(&self, input: &InputStats, bytes: u64) -> Vec<Range<u32>> {
        input.spans(bytes)
    }

    /// Starts fetching the task's buckets into `memory` bytes, as `spans` that must be read in that order.
    /// A task that has not asked for [`WorkerServices::input_stats`] gives all its buckets as one span.
    fn fetch(&self, spans: &[Range<u32>], memory: usize) -> Result<Box<dyn ShuffleInput + '_>, TaskError>;

    /// Starts the attempt's output run. Returns the path of its file, and the sink for its spills.
    fn create_run(&self, buckets: Buckets) -> Result<(PathBuf, Box<dyn SpillSink + '_>), TaskError>;

    /// Returns where the task may stage files of the job's output, if anywhere.
    fn output_paths(&self, _uses_s3: bool) -> Option<&AllowedPaths> {
        None
    }

    /// Says that the attempt is about to fail because it could not write to the job's output.
    fn output_failed(&self) {}

    /// Starts a file of the result, with `memory` bytes of buffers for writing it and its replicas.
    fn create_result_file(&self, memory: usize) -> Result<Box<dyn ResultFile>, TaskError>;

    /// Returns the task of the same job that this executor is likely to run next, if one is queued yet. It is only a
    /// hint for reading ahead: that task may be cancelled, or may run in another slot.
    fn next_task(&self) -> Option<TaskDescription> {
        None
    }

    /// How much more the task's process may allocate, if it has a limit.
    fn unused_memory(&self) -> Option<ByteCount> {
        None
    }

    /// Reports that the task has finished a batch of work. A task that stops reporting is killed.
    fn report_progress(&self);
}

/// The amount of data that a task's sources hold in its buckets.
#[derive(Clone, Debug)]
pub struct InputStats {
    pub buckets: Range<u32>,
    /// The approximate size of each bucket's records when they are packed but not compressed.
    pub packed_sizes: Vec<u64>,
    pub estimated_rows: u64,
    /// Whether a lost source's sizes were estimated from the others'. A bucket may then be far larger than it seems.
    pub is_extrapolated: bool,
}

impl InputStats {
    pub fn spans(&self, bytes: u64) -> Vec<Range<u32>> {
        tidewater_run::coalesce_buckets(self.buckets.start, &self.packed_sizes, bytes)
    }

    pub(crate) fn bytes_in(&self, span: &Range<u32>) -> u64 {
        self.packed_sizes[(span.start - self.buckets.start) as usize..][..span.len()].iter().sum()
    }
}

pub trait ShuffleInput {
    /// The next transfer of the current span. After the span's last, it returns `None` once and moves on.
    fn next_transfer(&mut self) -> Result<Option<ShuffleTransfer<'_>>, TaskError>;
}

/// Consecutive bytes of the runs that one worker holds.
pub struct ShuffleTransfer<'a> {
    pub holder: WorkerId,
    pub pieces: Vec<(AttemptId, &'a [u8])>,
    /// If this is false, the last piece may end inside a block, which the next transfer continues.
    pub is_last_of_source: bool,
}

/// A file of the result. It is discarded if it is dropped before it is saved.
pub trait ResultFile: Write + Send {
    /// Returns once the file and its replicas are fsynced.
    fn save(self: Box<Self>, rows: u64) -> Result<(), TaskError>;
}
