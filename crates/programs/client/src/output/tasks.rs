//! Divides a result's files into export tasks.
//!
//! The division depends only on the result, so two exports of one result give their files the same names and rows.

use std::env::temp_dir;
use std::io;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use tempfile::NamedTempFile;
use tidewater_datasource::{
    FileOpener, ResultWriter, StoredAs, encode_schema, have_same_written_types, schema_with_description,
};
use tidewater_export::{DirectOutput, ExportTask, FileName, Rewrite, StagedFile, StagingArea};
use tidewater_sql::DeclaredType;
use tidewater_sys::HashingWriter;
use tidewater_types::{ByteCount, FileId, FileLocation, InputFile, TaskError};

use super::direct::read_listings;
use super::dispatch::MAX_LOCAL_ATTEMPTS;
use crate::{Error, Result, TableSnapshot, backup_names, run_blocking};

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
    /// Whether a column's metadata asks for its values to be converted or checked, or for a field id.
    fn has_column_options(&self) -> bool {
        let mut unmarked = self.schema.fields().iter().map(|field| StoredAs::mark_leaves(field, |_| None));
        unmarked.any(|field| {
            // The files of a sum record its type themselves.
            let is_of_sum =
                matches!(DeclaredType::of(&field), Some(DeclaredType::BigInt | DeclaredType::Decimal(_)));
            let options = field
                .metadata()
                .keys()
                .filter(|key| key.starts_with("tidewater.") || *key == "PARQUET:field_id");
            options.count() > usize::from(is_of_sum)
        })
    }

    /// Whether rows with these columns need no conversion.
    pub fn has_same_columns(&self, rows: &Schema) -> bool {
        let is_unchanged = |(from, to): (&FieldRef, &FieldRef)| {
            (from.name(), from.data_type()) == (to.name(), to.data_type())
                && StoredAs::of_leaves(from) == StoredAs::of_leaves(to)
                && (to.is_nullable() || !from.is_nullable())
        };
        rows.fields().iter().zip(self.schema.fields()).all(is_unchanged)
    }

    pub fn rewrite_of(&self, result: &Schema) -> Rewrite {
        Rewrite {
            result_schema: encode_schema(result),
            output_schema: encode_schema(&self.schema),
            partition_columns: self.partition_columns.clone(),
        }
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
    /// Whether the files get [the names of a backup](backup_names).
    pub is_backup: bool,
    /// The files that the job has staged itself, if there are any. `files` then has only the remaining rows.
    pub staged: Option<(DirectOutput, Vec<StagedFile>)>,
    pub spool: Option<Spool>,
}

/// The temporary file of rows that the client has computed. It must be kept until the tasks have ended.
pub(super) struct Spool {
    file: NamedTempFile,
    hash: u64,
}

impl Spool {
    /// A task may have copied the bytes without decoding them. This blocks.
    pub fn verify(self) -> Result<()> {
        let mut read = HashingWriter::new(io::sink());
        let failed = |error| Error::local(self.file.path(), error);
        self.file.reopen().and_then(|mut file| io::copy(&mut file, &mut read)).map_err(failed)?;
        if read.finish().1 == self.hash {
            Ok(())
        } else {
            Err(failed(io::Error::other("the file was damaged")))
        }
    }
}

struct ExportSource {
    id: FileId,
    file: InputFile,
    rows: u64,
    /// If staged files come just before it, a name that sorts after theirs.
    name: Option<FileName>,
}

impl ExportSources {
    pub async fn of_snapshot(snapshot: &TableSnapshot) -> Result<Self> {
        // An upload stores a file as it is, with types such as INT96, which Tidewater never writes. The files of 0.3.0
        // declare no types.
        let table = snapshot.schema();
        let has_mixed_types = !snapshot.is_from_a_query
            && (snapshot.manifest().files.len() > 1
                || table.fields().iter().any(|it| DeclaredType::of(it).is_some()))
            && !inspect(snapshot, move |files, open| have_same_written_types(files, &table, &*open)).await?;
        let listings =
            if snapshot.direct.is_some() { inspect(snapshot, read_listings).await? } else { Vec::new() };
        let direct = snapshot.direct.clone().filter(|_| listings.iter().any(Option::is_some));
        let mut listings = listings.into_iter();
        let mut name = direct.as_ref().map(|direct| DirectOutput::first_name(direct.tag).after(1));
        let mut files = Vec::new();
        let mut staged = Vec::new();
        for (stored, file) in snapshot.manifest().files.iter().zip(snapshot.source().files.to_vec()) {
            match listings.next().flatten() {
                Some(listing) => {
                    name = Some(listing.next_name);
                    staged.extend(listing.files);
                }
                None => {
                    files.push(ExportSource { id: stored.id, file, rows: stored.rows, name: name.take() })
                }
            }
        }
        Ok(Self {
            schema: snapshot.schema(),
            files,
            has_mixed_types,
            is_backup: false,
            staged: direct.map(|it| (it, staged)),
            spool: None,
        })
    }

    /// Writes rows to a temporary file.
    pub fn spool(schema: SchemaRef, batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<Self> {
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
        let files = vec![ExportSource { id: FileId(hash), file, rows, name: None }];
        Ok(Self {
            schema,
            files,
            has_mixed_types: false,
            is_backup: false,
            staged: None,
            spool: Some(Spool { file: spooled, hash }),
        })
    }

    pub fn into_tasks(self, layout: &OutputLayout, staging: &StagingArea) -> Vec<ExportTask> {
        // Only a rewrite can make the one empty file of a result that has none.
        let is_copy = layout.partition_columns.is_empty()
            && layout.has_same_columns(&self.schema)
            && !self.has_mixed_types
            && !layout.has_column_options()
            && !self.files.is_empty();
        let rewrite = (!is_copy).then(|| layout.rewrite_of(&self.schema));
        let mut groups = group(self.files, if is_copy { 1 } else { MAX_FILES_PER_TASK });
        groups.retain(|group| self.staged.is_none() || !group.is_empty());
        // A file without rows has the table's description, so that the others can still be copied.
        let described = schema_with_description(&layout.schema, &self.schema)
            .filter(|_| self.is_backup)
            .map(|schema| OutputLayout { schema, ..layout.clone() }.rewrite_of(&self.schema));
        if described.is_some() && !groups.iter().any(Vec::is_empty) {
            groups.push(Vec::new());
        }
        let mut last_name = None::<FileName>;
        let task = |(group, index): (Vec<ExportSource>, u32)| {
            let id = FileId(group.iter().fold(0, |id: u64, file| id.rotate_left(1) ^ file.id.0));
            let id = if self.is_backup { backup_names::marked(id) } else { id };
            last_name = group.first().and_then(|file| file.name).or(last_name.map(|name| name.after(1)));
            let rewrite = described.clone().filter(|_| group.is_empty()).or_else(|| rewrite.clone());
            ExportTask {
                name: last_name.unwrap_or(FileName { index, id }),
                rows: group.iter().map(|file| file.rows).sum(),
                files: group.into_iter().map(|file| file.file).collect(),
                rewrite,
                staging: staging.clone(),
            }
        };
        groups.into_iter().zip(0..).map(task).collect()
    }
}

/// Reads from a snapshot's files, and tries again if their holders may only be restarting.
async fn inspect<T: Send + 'static>(
    snapshot: &TableSnapshot,
    read: impl Fn(&[InputFile], Arc<dyn FileOpener>) -> Result<T, TaskError> + Clone + Send + 'static,
) -> Result<T> {
    let mut attempts = 1;
    loop {
        let (files, open) = (snapshot.source().files.to_vec(), snapshot.client.file_opener());
        let read = read.clone();
        match snapshot.lease.guard(run_blocking(move || Ok(read(&files, open)))).await? {
            Err(TaskError::FileUnreadable { .. }) if attempts < MAX_LOCAL_ATTEMPTS => {
                snapshot.lease.guard(snapshot.lease.next_renewal()).await?
            }
            outcome => return Ok(outcome?),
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
        let is_full = current.len() == max_files || size + file.file.size > TASK_SIZE;
        if !current.is_empty() && (is_full || file.name.is_some()) {
            groups.push(std::mem::take(&mut current));
            size = ByteCount(0);
        }
        size += file.file.size;
        current.push(file);
    }
    groups.push(current);
    groups
}
