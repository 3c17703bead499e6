//! Direct output: the tasks of a job's last stage write their rows to the staging area themselves.
//!
//! In place of its rows, a task saves a *listing* of the files that it has staged. That is an ordinary file of the result, so
//! the scheduler accepts one attempt's listing, and the job's commit fixes which staged files count. A listing is not Parquet,
//! so whoever takes one for rows gets an error.
//!
//! A task stores its rows as usual if its worker cannot reach the staging area. It also stores the rest of them once they fall
//! in so many partitions that its files would be tiny, or could not all be open. The client exports those rows after the job.

use std::path::Path;
use std::rc::Rc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tidewater_datasource::AllowedPaths;
use tidewater_s3::MultipartWriter;
use tidewater_types::{ByteCount, Failure, FileId, TaskError, format};

use crate::rewrite::Conversion;
use crate::staging::{Place, StagingLimits};
use crate::writer::PartitionedWriter;
use crate::{FileName, MAX_PART_MEMORY, Rewrite, StagedFile, StagingArea};

/// A key in the metadata of a result's schema.
const DESCRIPTION: &str = "tidewater.direct_output";
const LISTING_MAGIC: &[u8] = b"TWLISTING";
pub const MAX_LISTING_SIZE: ByteCount = ByteCount::mib(2);
/// A task stores the rest of its rows after this many files, which keeps its listing small.
const MAX_FILES_PER_TASK: usize = 256;
const MIN_MEAN_FILE_SIZE: ByteCount = ByteCount::mib(1);
const MAX_FILE_SIZE: ByteCount = ByteCount::mib(512);
/// A partition that has had none of this many rows has probably ended, as a day does in rows that are in the order of time.
const ROWS_UNTIL_IDLE: usize = 64 << 10;

/// Where and how a job's tasks stage its result. It travels in the result's schema, so every later client finds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectOutput {
    /// A random number, which is part of the name of each file.
    pub tag: u32,
    /// How much each task is expected to write.
    pub task_size: ByteCount,
    pub rewrite: Rewrite,
    pub staging: StagingArea,
}

/// The files that one attempt has staged.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    pub files: Vec<StagedFile>,
    /// A name that sorts after theirs, and before those of the next task.
    pub next_name: FileName,
}

impl DirectOutput {
    /// The least memory that a writer needs for a part of an upload, and for row groups beside it.
    pub const MIN_S3_MEMORY: usize = MultipartWriter::MIN_MEMORY + (2 << 20);

    pub fn add_to(&self, schema: &mut Schema) {
        schema.metadata.insert(DESCRIPTION, BASE64_STANDARD.encode(format::encode_oldest(self)));
    }

    pub fn remove_from(schema: &mut Schema) -> Result<Option<Self>, Failure> {
        let decode = |text: String| {
            let decoded = BASE64_STANDARD.decode(text).ok().and_then(|bytes| format::decode(&bytes).ok());
            decoded.ok_or_else(|| Failure::invalid("the description of the job's output cannot be read"))
        };
        schema.metadata.remove(DESCRIPTION).map(decode).transpose()
    }

    /// A name that sorts before those of all tasks.
    pub fn first_name(tag: u32) -> FileName {
        FileName { index: 0, id: FileId(u64::from(tag) << 32) }
    }

    /// Whether a file at this path belongs to the output with this tag.
    pub fn is_tagged(path: &str, tag: u32) -> bool {
        path.rsplit_once('-').is_some_and(|(_, id)| id.starts_with(&format!("{tag:08x}")))
    }

    pub fn is_in_s3(&self) -> bool {
        !matches!(self.staging, StagingArea::Folder(_))
    }

    /// Fails if this worker cannot write in the staging area.
    pub fn open(&self, allowed: &AllowedPaths) -> Result<ReachableOutput, TaskError> {
        Ok(ReachableOutput {
            first_name: Self::first_name(self.tag),
            max_partitions: (self.task_size.0 / MIN_MEAN_FILE_SIZE.0) as usize,
            conversion: Conversion::new(&self.rewrite)?.into(),
            place: Place::open(&self.staging, allowed)?,
        })
    }
}

impl Listing {
    pub fn encode(&self) -> Result<Vec<u8>, TaskError> {
        let bytes = [LISTING_MAGIC, &format::encode_oldest(self)].concat();
        if bytes.len() > MAX_LISTING_SIZE.as_usize() {
            return Err(TaskError::Local("a task has too many partitions to list".into()));
        }
        Ok(bytes)
    }

    /// Returns `None` for a file of rows.
    pub fn decode(file: &[u8]) -> Result<Option<Self>, Failure> {
        let decoded = file.strip_prefix(LISTING_MAGIC).map(format::decode).transpose();
        decoded.map_err(|error| Failure::data(format!("a list of staged files cannot be read: {error}")))
    }
}

/// A direct output that this worker has been found to reach.
#[derive(Clone)]
pub struct ReachableOutput {
    first_name: FileName,
    max_partitions: usize,
    conversion: Rc<Conversion>,
    place: Place,
}

impl ReachableOutput {
    /// Starts the files of a task, or of the `fragment` of one.
    pub fn writer(&self, task: u32, fragment: u16, memory: usize, temp_dir: &Path) -> DirectWriter {
        let (dirty_bytes, upload_memory) = match self.place {
            Place::Folder(_) => (memory / 8 * 3, 0),
            Place::S3(_) => {
                (memory / 8, (memory / 4).clamp(MultipartWriter::MIN_MEMORY, MAX_PART_MEMORY as usize))
            }
        };
        let memory = memory - dirty_bytes - upload_memory;
        let stager = self.place.clone().with_limits(StagingLimits {
            dirty_bytes,
            upload_memory,
            temp_dir: temp_dir.into(),
        });
        let id = FileId(self.first_name.id.0 | u64::from(fragment) << 16);
        let first_name = FileName { index: task + 1, id };
        let mut names = (0..).map(move |number| first_name.after(number).to_string());
        let next_name = move || names.next().expect("they never end");
        let keys = self.conversion.keys.clone();
        let files = PartitionedWriter::new(stager, keys, memory, MAX_FILE_SIZE, next_name);
        DirectWriter {
            conversion: self.conversion.clone(),
            max_partitions: self.max_partitions,
            first_name,
            files,
        }
    }
}

pub struct DirectWriter {
    conversion: Rc<Conversion>,
    first_name: FileName,
    /// The most that one batch may have rows of.
    max_partitions: usize,
    files: PartitionedWriter,
}

impl DirectWriter {
    /// If this returns false, the caller finishes the writer, and stores these rows and all later ones.
    pub fn try_write(&mut self, rows: &RecordBatch) -> Result<bool, TaskError> {
        let rows = self.conversion.apply(rows)?;
        let mut assigned = self.files.assign(&rows)?;
        if !assigned.refused.is_empty() {
            self.files.close_files(|file| file.idle_rows >= ROWS_UNTIL_IDLE)?;
            assigned = self.files.assign(&rows)?;
        }
        let fits = assigned.refused.is_empty()
            && assigned.partitions() <= self.max_partitions
            && self.files.staged.len() < MAX_FILES_PER_TASK;
        if fits {
            self.files.write_assigned(&rows, assigned)?;
            self.files.close_files(|file| file.writer.is_full() || file.writer.size() >= MAX_FILE_SIZE)?;
        }
        Ok(fits)
    }

    pub fn finish(self) -> Result<Listing, TaskError> {
        let files = self.files.finish()?;
        Ok(Listing { next_name: self.first_name.after(files.len() as u64), files })
    }
}
