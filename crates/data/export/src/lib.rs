//! Writes part of a result to an output folder or to S3, for a client to commit.
//!
//! An export follows the two-phase protocol of Hadoop's output committers. The client divides a result's files into
//! [`ExportTask`]s, and sends each to a worker, or runs it itself. An attempt only *stages* its files, where no reader
//! can see them. The client accepts one attempt of each task, and publishes the files of those attempts.
//!
//! | Output   | An attempt writes                                  | The client publishes by | As in                  |
//! |----------|----------------------------------------------------|-------------------------|------------------------|
//! | A folder | a file with a random name, in a hidden folder      | renaming it             | `FileOutputCommitter`  |
//! | S3       | the parts of a multipart upload, to its final name | completing the upload   | S3A's magic committer  |
//!
//! An attempt that was given up can therefore never change the output, however late it ends.
//!
//! Every attempt puts the same rows in the file of a given name. Attempts differ at most in how they encode
//! those rows.
//!
//! A job can also stage its result itself, which saves storing and reading it. See [`DirectOutput`].

mod direct;
mod length;
mod local_time;
mod partition;
mod rewrite;
mod staging;
mod transform;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::{fmt, thread};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::{AllowedPaths, FileOpener};
use tidewater_s3::MultipartWriter;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::format;
use tidewater_types::{ByteCount, FileId, FileLocation, InputFile, TaskError, ensure_valid};

pub use crate::direct::{DirectOutput, DirectWriter, Listing, MAX_LISTING_SIZE, ReachableOutput};
pub use crate::local_time::with_time_zone;
pub use crate::partition::{
    PartitionValues, check_partition_columns, folder_name, has_offset_in_names, with_offset_in_names,
    with_plain_folder_names,
};
pub use crate::staging::{
    ATTEMPT_PREFIX, STAGING_PREFIX, StagedData, StagingArea, StagingLimits, avoid_tmpfs,
};
use crate::staging::{Place, Stager};
pub use crate::transform::computed_column;

/// The limit on an encoded [`ExportTask`], which a worker must hold while the task waits for a slot.
pub const MAX_TASK_BYTES: usize = 256 << 10;
/// The limit on an encoded [`ExportOutcome`]. It is enough for about ten thousand partitions in one task.
pub const MAX_OUTCOME_BYTES: usize = 1 << 20;
/// The size of the reads that copy a file. A read from another machine takes one round trip.
const COPY_BUFFER_BYTES: u64 = 4 << 20;
/// What a copy needs besides the parts of its upload: its buffer, the S3 client and the connections.
const COPY_OVERHEAD_BYTES: u64 = COPY_BUFFER_BYTES + (5 << 20);
/// The parts that fit in this are sent as fast as a disk can read them.
const MAX_PART_MEMORY: u64 = 40 << 20;
/// A small upload mostly waits for its three requests, so a slot runs up to this many together.
pub const MAX_TASKS_AT_ONCE: usize = 8;
const STACK_BYTES: usize = 512 << 10;
const SMALL_COPY_BUFFER_BYTES: u64 = 512 << 10;
const MEMORY_PER_DIRTY_BYTE: usize = 5;

/// Consecutive files of a result, which become one output file in each partition that they have rows for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportTask {
    pub name: FileName,
    pub files: Vec<InputFile>,
    pub rows: u64,
    /// Without this, the task has one file, and copies it byte for byte.
    pub rewrite: Option<Rewrite>,
    pub staging: StagingArea,
}

/// The name of a file of the output. Names sort in the order of the rows. See [`tidewater_datasource::is_exported_file_name`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileName {
    /// The position in the result of the task that wrote it.
    pub index: u32,
    /// Tells the file from those of other results, and from the task's other files in its partition.
    pub id: FileId,
}

impl FileName {
    pub fn after(self, files: u64) -> Self {
        Self { id: FileId(self.id.0.wrapping_add(files)), ..self }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "part-{:06}-{}.parquet", self.index, self.id)
    }
}

/// How to decode a result and encode it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewrite {
    pub result_schema: Bytes,
    /// The same columns, with the types that the output must have. A value that would change fails the task. Any
    /// [computed columns](computed_column) follow them.
    pub output_schema: Bytes,
    /// The positions of the columns whose values go in folder names instead of in the files.
    pub partition_columns: Vec<usize>,
}

/// A file that an attempt has written, and that is not visible yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedFile {
    /// The file's final path within the output, such as `day=1/part-000000-….parquet`.
    pub path: String,
    pub partition: PartitionValues,
    pub rows: u64,
    pub size: ByteCount,
    pub data: StagedData,
}

pub type ExportOutcome = Result<Vec<StagedFile>, TaskError>;

/// What an attempt needs from the process that runs it.
pub struct ExportContext<'a> {
    pub opener: Arc<dyn FileOpener>,
    pub allowed: &'a AllowedPaths,
    pub memory: ByteCount,
    pub temp_dir: &'a Path,
    /// This is called after each batch of work. An error stops the attempt.
    pub report_progress: &'a dyn Fn() -> Result<(), TaskError>,
}

impl ExportTask {
    pub fn size(&self) -> ByteCount {
        self.files.iter().map(|file| file.size).sum()
    }

    /// If the task only uploads one part, returns the memory that it needs beside other such tasks.
    pub fn small_upload_memory(&self) -> Option<u64> {
        let is_upload = self.rewrite.is_none() && matches!(self.staging, StagingArea::S3(_));
        let size = self.size().0;
        (is_upload && size <= MultipartWriter::MIN_MEMORY as u64)
            .then(|| size + 2 * SMALL_COPY_BUFFER_BYTES + STACK_BYTES as u64)
    }

    /// Runs one attempt on this thread.
    pub fn run(&self, context: &ExportContext) -> ExportOutcome {
        let for_copy = context.memory.0.saturating_sub(COPY_OVERHEAD_BYTES).min(MAX_PART_MEMORY) as usize;
        let stager = Place::open(&self.staging, context.allowed)?.with_limits(StagingLimits {
            dirty_bytes: context.memory.as_usize() / MEMORY_PER_DIRTY_BYTE,
            upload_memory: if self.rewrite.is_some() { 0 } else { for_copy },
            temp_dir: context.temp_dir.into(),
        });
        let files = match &self.rewrite {
            Some(rewrite) => rewrite::run(self, rewrite, stager, context)?,
            None => vec![self.copy(&stager, context)?],
        };
        ensure_valid(
            files.iter().map(|file| file.rows).sum::<u64>() == self.rows,
            "its files have other rows",
        )?;
        Ok(files)
    }

    fn copy(&self, stager: &Stager, context: &ExportContext) -> Result<StagedFile, TaskError> {
        ensure_valid(self.files.len() == 1, "a copy has one file")?;
        let size = self.files[0].size.0;
        let source = context.opener.open(&self.files[0])?;
        let mut writer = stager.create(self.name.to_string(), self.size(), 1)?;
        let step =
            if self.small_upload_memory().is_some() { SMALL_COPY_BUFFER_BYTES } else { COPY_BUFFER_BYTES };
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&(0..size.min(step))));
        for start in (0..size).step_by(step as usize) {
            let filled = source.read(start..size.min(start + step), &mut buffer)?;
            writer.append(&buffer[filled])?;
            (context.report_progress)()?;
        }
        writer.finish(PartitionValues::new(), self.rows)
    }
}

/// Runs an attempt at each of a batch of tasks for a worker, which passes them and the outcome on without decoding them.
pub fn run_encoded(tasks: &[u8], context: &ExportContext) -> Result<Vec<u8>, TaskError> {
    let tasks: Vec<ExportTask> = format::decode(tasks)
        .map_err(|error| TaskError::Local(format!("the export task cannot be read: {error}")))?;
    // Without this check, a client could have a worker copy any file under `--allow-path`, even one that no
    // query can parse.
    let is_stored = |file: &InputFile| matches!(file.location, FileLocation::Stored { .. });
    let are_stored = tasks.iter().flat_map(|task| &task.files).all(is_stored);
    ensure_valid(are_stored, "a worker exports only the cluster's own files")?;
    let each = tasks.iter().map(|task| task.small_upload_memory().unwrap_or(u64::MAX)).max().unwrap_or(1);
    let at_once =
        (context.memory.0.saturating_sub(COPY_OVERHEAD_BYTES) / each).clamp(1, MAX_TASKS_AT_ONCE as u64);
    let mut files = Vec::new();
    for tasks in tasks.chunks(at_once as usize) {
        files.extend(run_together(tasks, context)?);
    }
    let outcome = encode_outcome(&Ok(files));
    if outcome.len() > MAX_OUTCOME_BYTES {
        return Err(TaskError::Local("a task has too many partitions to list".into()));
    }
    Ok(outcome)
}

fn run_together(tasks: &[ExportTask], context: &ExportContext) -> ExportOutcome {
    let &ExportContext { ref opener, allowed, memory, temp_dir, .. } = context;
    let run = |task: &ExportTask| {
        task.run(&ExportContext {
            opener: opener.clone(),
            allowed,
            memory,
            temp_dir,
            report_progress: &|| Ok(()),
        })
    };
    thread::scope(|scope| {
        let spawn = |task| {
            (task, thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || run(task)))
        };
        let others = Vec::from_iter(tasks[1..].iter().map(spawn));
        let mut files = tasks[0].run(context)?;
        for (task, thread) in others {
            files.extend(
                thread
                    .map_or_else(|_| task.run(context), |it| it.join().expect("a panic ends the process"))?,
            );
        }
        Ok(files)
    })
}

/// An older version would drop a failure's cause, so an error has the oldest version that keeps all of it.
pub fn encode_outcome(outcome: &ExportOutcome) -> Vec<u8> {
    let Err(error) = outcome else { return format::encode_oldest(outcome) };
    let is_whole =
        |bytes: &Vec<u8>| matches!(format::decode(bytes), Ok(ExportOutcome::Err(it)) if it == *error);
    let mut encodings =
        format::VersionRange::CURRENT.iter().flat_map(|version| format::encode(version, outcome));
    encodings.find(is_whole).expect("the newest version holds any value")
}

#[test]
fn the_cause_of_a_failure_reaches_the_client() {
    use tidewater_types::{Cause, Failure};

    let error = TaskError::Fatal(Failure::data("any words").because(Cause::FileTouched));
    let decoded: ExportOutcome = format::decode(&encode_outcome(&Err(error.clone()))).unwrap();
    assert_eq!(decoded.err(), Some(error));
}

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("export", |formats| {
        formats.add::<ExportTask>("task");
        formats.add::<ExportOutcome>("outcome");
    });
}
