//! Divides a result's files into export tasks.
//!
//! The division depends only on the result, so two exports of one result give their files the same names and rows.

use std::env::temp_dir;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use tempfile::NamedTempFile;
use tidewater_datasource::{ResultWriter, StoredAs, encode_schema, have_same_written_types};
use tidewater_export::{ExportTask, Rewrite, StagingArea};
use tidewater_sys::HashingWriter;
use tidewater_types::{ByteCount, FileId, FileLocation, InputFile, TaskError};

use super::dispatch::MAX_LOCAL_ATTEMPTS;
use crate::{Error, Result, TableSnapshot, run_blocking};

/// A task that rewrites takes files up to this size in all. Larger tasks make fewer files, and use fewer workers.
const TASK_SIZE: ByteCount = ByteCount::mib(64);
/// A worker fetches a task's files one at a time, so a task has at most this many.
const MAX_FILES_PER_TASK: usize = 256;
const SPOOL_WRITER_MEMORY: usize = 64 << 20;

/// The columns of the output, in the order of the result's.
#[derive(Clone)]
pub(super) struct OutputLayout {
    pub schema: Schema,
    pub partition_columns: Vec<usize>,
}

impl OutputLayout {
    /// Whether a column's metadata asks for its values to be converted or checked.
    fn has_column_options(&self) -> bool {
        let mut unmarked =
            self.schema.fields().iter().map(|field| StoredAs::mark(field.as_ref().clone(), None));
        unmarked.any(|field| field.metadata().keys().any(|key| key.starts_with("tidewater.")))
    }

    /// Whether rows with these columns need no conversion.
    pub fn has_same_columns(&self, rows: &Schema) -> bool {
        let is_unchanged = |(from, to): (&FieldRef, &FieldRef)| {
            (from.name(), from.data_type()) == (to.name(), to.data_type())
                && StoredAs::of(from) == StoredAs::of(to)
                && (to.is_nullable() || !from.is_nullable())
        };
        rows.fields().iter().zip(self.schema.fields()).all(is_unchanged)
    }

    pub fn partition_fields(&self) -> Vec<Field> {
        self.partition_columns.iter().map(|&column| self.schema.field(column).clone()).collect()
    }

    pub fn partition_names(&self) -> Vec<String> {
        self.partition_columns.iter().map(|&column| self.schema.field(column).name().clone()).collect()
    }
}

/// The Parquet files that hold a result, in the order of its rows.
pub(super) struct ExportSources {
    pub schema: SchemaRef,
    files: Vec<ExportSource>,
    /// Whether other readers would see different types in the files, which must then be rewritten.
    has_mixed_types: bool,
}

struct ExportSource {
    id: FileId,
    file: InputFile,
    rows: u64,
}

impl ExportSources {
    pub async fn of_snapshot(snapshot: &TableSnapshot) -> Result<Self> {
        let has_mixed_types = snapshot.lease.guard(has_mixed_types(snapshot)).await?;
        let files = snapshot.manifest().files.iter().zip(snapshot.source().files);
        let files = files.map(|(stored, file)| ExportSource { id: stored.id, file, rows: stored.rows });
        Ok(Self { schema: snapshot.schema(), files: files.collect(), has_mixed_types })
    }

    /// Writes rows to a temporary file, which must be kept until the export has ended.
    pub fn spool(
        schema: SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>>,
    ) -> Result<(NamedTempFile, Self)> {
        let failed = |error| Error::local(&temp_dir(), error);
        let out = HashingWriter::new(NamedTempFile::new().map_err(failed)?);
        let mut writer = ResultWriter::new(out, schema.clone(), SPOOL_WRITER_MEMORY)?;
        let mut rows = 0;
        for batch in batches {
            let batch = batch?;
            rows += batch.num_rows() as u64;
            writer.write(&batch)?;
        }
        let (spooled, hash) = writer.finish()?.finish();
        let metadata = spooled.as_file().metadata().map_err(failed)?;
        let modified_ns = tidewater_datasource::modified_ns(&metadata);
        let location = FileLocation::Path { path: spooled.path().to_string_lossy().into(), modified_ns };
        let file = InputFile::new(location, ByteCount(metadata.len()));
        let files = vec![ExportSource { id: FileId(hash), file, rows }];
        Ok((spooled, Self { schema, files, has_mixed_types: false }))
    }

    pub fn into_tasks(self, layout: &OutputLayout, staging: &StagingArea) -> Vec<ExportTask> {
        // Only a rewrite can make the one empty file of a result that has none.
        let is_copy = layout.partition_columns.is_empty()
            && layout.has_same_columns(&self.schema)
            && !self.has_mixed_types
            && !layout.has_column_options()
            && !self.files.is_empty();
        let rewrite = (!is_copy).then(|| Rewrite {
            result_schema: encode_schema(&self.schema),
            output_schema: encode_schema(&layout.schema),
            partition_columns: layout.partition_columns.clone(),
        });
        let groups = group(self.files, if is_copy { 1 } else { MAX_FILES_PER_TASK });
        let task = |(group, index): (Vec<ExportSource>, u32)| ExportTask {
            index,
            id: FileId(group.iter().fold(0, |id: u64, file| id.rotate_left(1) ^ file.id.0)),
            rows: group.iter().map(|file| file.rows).sum(),
            files: group.into_iter().map(|file| file.file).collect(),
            rewrite: rewrite.clone(),
            staging: staging.clone(),
        };
        groups.into_iter().zip(0..).map(task).collect()
    }
}

/// An upload stores a file as it is, with types such as INT96 or the null type, which Tidewater never writes.
async fn has_mixed_types(snapshot: &TableSnapshot) -> Result<bool> {
    if snapshot.is_from_a_query || snapshot.manifest().files.len() < 2 {
        return Ok(false);
    }
    let mut attempts = 1;
    loop {
        let (files, open) = (snapshot.source().files, snapshot.client.file_opener());
        match run_blocking(move || Ok(have_same_written_types(&files, &*open))).await? {
            Err(TaskError::FileUnreadable { .. }) if attempts < MAX_LOCAL_ATTEMPTS => {
                snapshot.lease.next_renewal().await?
            }
            outcome => return Ok(!outcome?),
        }
        attempts += 1;
    }
}

/// Groups consecutive files. There is always at least one group.
fn group(files: Vec<ExportSource>, max_files: usize) -> Vec<Vec<ExportSource>> {
    let mut groups = Vec::new();
    let mut current = Vec::new();
    let mut size = ByteCount(0);
    for file in files {
        if !current.is_empty() && (current.len() == max_files || size + file.file.size > TASK_SIZE) {
            groups.push(std::mem::take(&mut current));
            size = ByteCount(0);
        }
        size += file.file.size;
        current.push(file);
    }
    groups.push(current);
    groups
}
