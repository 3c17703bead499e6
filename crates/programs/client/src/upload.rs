//! Creates a cluster table from files on the client's machine or in S3.
//!
//! The input is divided into splits, and each becomes one file of the table. Every row is decoded before
//! anything is published, so a table that exists is readable. A split that is one whole local Parquet file is
//! stored byte for byte. Any other split (CSV, part of a huge file, many tiny files) is rewritten. So is a
//! file whose columns are not exactly the table's, one whose statistics are false, and a file in S3, to download it only once.

use std::env::temp_dir;
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidewater_datasource::{
    AllowedPaths, DESCRIPTION_KEY, FileOpener, InputTable, PathOpener, ResultWriter, SCHEMA_PART, TableSpec,
    build_input, descriptions_in, encode_schema, is_exported_file_name, pad_chars, rows_within_statistics,
    scan, without_null_types,
};
use tidewater_sql::{declare_char, declare_like};
use tidewater_sys::{CancellationToken, ScratchFile};
use tidewater_types::{
    ByteCount, CharColumn, Failure, FailureKind, InputFile, InputFormat, InputSplits, JobInput,
    OutputDestination, QuorumRisk, Split, StoredFile, TableManifest, TaskError,
};

use crate::open_upload::OpenUpload;
use crate::written_types::{description_in, with_description};

use crate::{Client, Error, Result, backup_names, run_blocking};

/// Files of this size spread well and are quick to repair, and a terabyte of them still fits in a manifest.
const FILE_SIZE: ByteCount = ByteCount::mib(128);
/// Each split holds a reader and a writer, so this and the next constant bound the client's memory.
const MAX_CONCURRENT_SPLITS: usize = 6;
const READER_OR_WRITER_MEMORY: usize = 12 << 20;
/// One split at a time may be read again with this much.
const LARGE_READER_MEMORY: usize = 512 << 20;
/// An upload reads every column, and each needs buffers of its own.
pub(crate) const READER_MEMORY_PER_COLUMN: usize = 128 << 10;
/// An upload starts again if a file loses its holders before the commit, up to this many times in all.
const MAX_ATTEMPTS: u32 = 3;

struct Uploader {
    upload: OpenUpload,
    input: JobInput,
    schema: SchemaRef,
    stored_schema: Bytes,
    /// If a whole local file can be stored as it is, the columns and fields by whose statistics the table's scans will prune.
    copied_columns: Option<SchemaRef>,
    char_columns: Vec<CharColumn>,
    large_reader: Mutex<()>,
    cancel: CancellationToken,
}

/// A local Parquet file whose rows have all been decoded.
struct ValidatedFile {
    rows: u64,
    contents: Arc<FileContents>,
}

enum FileContents {
    Original(InputFile, File),
    Rewritten(ScratchFile),
}

impl FileContents {
    fn size(&self) -> ByteCount {
        match self {
            Self::Original(pinned, _) => pinned.size,
            Self::Rewritten(file) => ByteCount(file.size()),
        }
    }

    fn read_exact_at(&self, out: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            Self::Original(_, file) => file.read_exact_at(out, offset),
            Self::Rewritten(file) => file.read_exact_at(out, offset),
        }
    }
}

/// Stops the decoding threads when the upload fails or is dropped.
pub(crate) struct CancelOnDrop(pub CancellationToken);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// Stores the files at `path` as a table, in one commit, and then calls
/// [`Client::confirm_save`]. After each split, `progress` receives its size and that of the whole input.
/// A column of instants in a text file may have times without an offset, which are in `time_zone`.
pub async fn upload_files(
    client: &Client,
    destination: OutputDestination,
    path: &str,
    time_zone: Option<String>,
    progress: impl Fn(ByteCount, ByteCount),
) -> Result<(TableManifest, Option<QuorumRisk>)> {
    upload_declared(client, destination, path, time_zone, &Schema::empty(), progress).await
}

async fn upload_declared(
    client: &Client,
    destination: OutputDestination,
    path: &str,
    time_zone: Option<String>,
    declared: &Schema,
    progress: impl Fn(ByteCount, ByteCount),
) -> Result<(TableManifest, Option<QuorumRisk>)> {
    let OutputDestination { table, scope, replicas, mode, .. } = destination;
    let path = path.to_owned();
    let mut declared = declared.clone();
    let (input, schema, copied_columns, char_columns, description) = run_blocking(move || {
        let mut table =
            tidewater_lake::open_table(&path, &AllowedPaths::unrestricted(), &(Arc::new(PathOpener) as _))?;
        time_zone.iter().for_each(|zone| table.set_time_zone(zone));
        table.char_columns.retain(|column| !column.is_field);
        let mut columns = tidewater_nested::top_level(&table.schema).fields().to_vec();
        if is_backup(&TableSpec::parse(&path)?.path, &table.files.to_vec()) {
            columns.retain(|column| !table.partition_columns.names.contains(column.name()));
        }
        let schema = with_chars(
            &Schema::new_with_metadata(columns, table.schema.metadata().clone()),
            &table.char_columns,
        );
        let copied_columns = table.has_self_contained_files().then(|| table.schema.clone());
        table.refuse_other_columns();
        table.settle_doubts(&tidewater_types::ColumnUses::of_copy(
            table.schema.fields().iter().map(|it| it.name()),
        ));
        table.check_columns(&schema, &PathOpener)?;
        let description = backed_up_description(&table)?;
        let input = build_input(&table, FILE_SIZE, &PathOpener)?;
        Ok((input, schema, copied_columns, table.char_columns, description))
    })
    .await?;
    if let Some(description) = description {
        declared.metadata.insert(DESCRIPTION_KEY, description);
    }
    let stop = CancelOnDrop(CancellationToken::default());
    let mut attempts = 1;
    loop {
        let uploader = Arc::new(Uploader {
            upload: OpenUpload::begin(client, input.size(), replicas).await?,
            input: input.clone(),
            schema: schema.clone(),
            stored_schema: stored_schema(&schema, &declared),
            copied_columns: copied_columns.clone(),
            char_columns: char_columns.clone(),
            large_reader: Mutex::default(),
            cancel: stop.0.clone(),
        });
        let mut stored = Vec::new();
        let storing = uploader
            .store_all(|size, total| progress(if attempts == 1 { size } else { ByteCount(0) }, total))
            .inspect_ok(|manifest| stored.clone_from(&manifest.files));
        match uploader.upload.publish(table.clone(), scope, mode, storing).await {
            Ok(manifest) => return Ok((manifest, client.confirm_save().await?)),
            // Only this error says that nothing has been published, nor can be.
            // The holders may be up by now: the leader that gave the upload up may only have lost its links to them.
            Err(Error::Failed(Failure { kind: FailureKind::Faults, .. }))
                if attempts < MAX_ATTEMPTS && !stored.is_empty() =>
            {
                attempts += 1
            }
            Err(error) => return Err(error),
        }
    }
}

/// Whether `path` is the folder of an export without partitions. A folder above it, such as `day=2027-01-09`, is then no part of the table.
/// Nor is its own name, if `table get` has written it.
fn is_backup(path: &str, files: &[InputFile]) -> bool {
    let below_last_parent = path.rsplit("../").next().unwrap_or(path);
    let given = PathBuf::from_iter(
        Path::new(below_last_parent).components().filter(|it| matches!(it, Component::Normal(_))),
    );
    // The path may also be one file of a backup, or a glob of them.
    let parent = given.ancestors().skip(1).find(|it| !it.ends_with("**"));
    let parent = parent.filter(|it| it.file_name().is_some()).unwrap_or(&given);
    let is_part = |file: &InputFile| {
        file.name().rsplit_once('/').is_some_and(|(folder, name)| {
            let is_plain =
                |given: &Path| given.file_name().is_some_and(|it| !it.to_string_lossy().contains('='));
            let is_exported =
                |given| is_exported_file_name(name) && (backup_names::is_marked(name) || is_plain(given));
            [&given, parent].into_iter().any(|given| {
                Path::new(folder).ends_with(given) && (name == SCHEMA_PART || is_exported(given))
            })
        })
    };
    given.file_name().is_some() && files.iter().all(is_part)
}

/// Returns the comments and the properties of the table that these files are a backup of.
fn backed_up_description(table: &InputTable) -> Result<Option<String>, Failure> {
    let is_candidate = |file: &InputFile| backup_names::may_have_description(&file.name());
    let files = table.files.iter().filter(|file| table.format == InputFormat::Parquet && is_candidate(file));
    let mut descriptions = descriptions_in(&Vec::from_iter(files), &PathOpener)?;
    descriptions.dedup();
    if descriptions.len() > 1 {
        return Err(Failure::invalid(
            "the files are backups of tables with different comments or properties: load one of them, and INSERT the others",
        ));
    }
    Ok(descriptions.pop())
}

fn stored_schema(schema: &Schema, declared: &Schema) -> Bytes {
    let mut fields = without_null_types(schema).fields().to_vec();
    for (field, declared) in fields.iter_mut().zip(declared.fields()) {
        declare_like(Arc::make_mut(field), declared);
    }
    encode_schema(&with_description(&Schema::new(fields), &description_in(declared)))
}

/// The files record each `CHAR` too, so that a backup of them keeps it.
fn with_chars(schema: &Schema, chars: &[CharColumn]) -> SchemaRef {
    let mut fields = schema.fields().to_vec();
    for field in &mut fields {
        if let Some(column) = chars.iter().find(|it| it.name == *field.name()) {
            declare_char(Arc::make_mut(field), column.length);
        }
    }
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

/// Stores rows as a table, as [`upload_files`] stores files. They pass through the temporary folder.
pub(crate) async fn upload_rows(
    client: &Client,
    destination: OutputDestination,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
) -> Result<(TableManifest, Option<QuorumRisk>)> {
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    let folder = folder.map_err(|error| Error::local(&temp_dir(), error))?;
    let path = folder.path().join("rows.parquet");
    // In a list, the names of the folders above the file are not taken for partition columns.
    let list = folder.path().join("list.json");
    let text = format!("@{}", list.display());
    let declared = schema.clone();
    run_blocking(move || {
        let listed = serde_json::json!({"format": "parquet", "files": [{"path": path.to_string_lossy()}]});
        std::fs::write(&list, listed.to_string()).map_err(|error| Error::local(&list, error))?;
        let file = File::create(&path).map_err(|error| Error::local(&path, error))?;
        let mut writer = ResultWriter::new(file, schema, READER_OR_WRITER_MEMORY)?;
        for batch in batches {
            writer.write(&batch?)?;
        }
        Ok(writer.finish().map(drop)?)
    })
    .await?;
    upload_declared(client, destination, &text, None, &declared, |_, _| {}).await
}

impl Uploader {
    async fn store_all(self: &Arc<Self>, progress: impl Fn(ByteCount, ByteCount)) -> Result<TableManifest> {
        let splits = &InputSplits::new(&self.input);
        let progress = &progress;
        let storing = stream::iter(0..splits.count()).map(|index| async move {
            let split = splits.get(&self.input, index);
            let size = ByteCount(split.iter().map(|slice| slice.bytes.end - slice.bytes.start).sum());
            let this = self.clone();
            let checked = run_blocking(move || this.check(split)).await?;
            let stored = if checked.rows > 0 { Some(self.store(&checked).await?) } else { None };
            progress(size, self.input.size());
            Ok::<_, Error>((index, stored))
        });
        let mut files: Vec<_> = storing.buffer_unordered(MAX_CONCURRENT_SPLITS).try_collect().await?;
        files.sort_by_key(|(index, _)| *index);
        let files = files.into_iter().filter_map(|(_, file)| file).collect();
        Ok(TableManifest { schema: self.stored_schema.clone(), files })
    }

    /// A table may have longer values than a reader's usual memory holds, and its backup must be restored all the same.
    fn check(&self, split: Split) -> Result<ValidatedFile> {
        match self.check_within(split.clone(), READER_OR_WRITER_MEMORY) {
            Err(Error::Failed(Failure { kind: FailureKind::Data | FailureKind::Refused, .. })) => {
                let _alone = self.large_reader.lock().expect("no reader panics");
                self.check_within(split, LARGE_READER_MEMORY)
            }
            outcome => outcome,
        }
    }

    fn check_within(&self, split: Split, memory: usize) -> Result<ValidatedFile> {
        let memory = memory.max(READER_MEMORY_PER_COLUMN * tidewater_datasource::leaf_count(&self.schema));
        let whole = match (&split[..], &self.copied_columns) {
            ([slice], Some(columns)) => Some(self.input.files.get(slice.file))
                .filter(|file| slice.bytes == (0..file.size.0) && !file.is_object_store())
                .and_then(|file| {
                    let rows =
                        rows_within_statistics(&file, columns, &self.input.options, memory, &PathOpener)?;
                    Some((file, rows))
                }),
            _ => None,
        };
        let mut batches = scan(&self.input, split, self.schema.clone(), memory, Arc::new(PathOpener))
            .with_spill_dir(&temp_dir())
            .map(|batch| if self.cancel.is_cancelled() { Err(TaskError::Cancelled) } else { batch });
        if let Some((file, rows)) = whole {
            // Its rows have all been decoded, but a scan also checks its footer against the table.
            batches.next().transpose()?;
            let name = file.name();
            let opened = File::open(&name).map_err(|error| Error::local(Path::new(&name), error))?;
            return Ok(ValidatedFile { rows, contents: Arc::new(FileContents::Original(file, opened)) });
        }
        let file = ScratchFile::create_in(&temp_dir()).map_err(|error| Error::local(&temp_dir(), error))?;
        let mut writer = ResultWriter::new(file, self.schema.clone(), READER_OR_WRITER_MEMORY)?;
        let mut rows = 0;
        for batch in batches {
            let batch = batch?;
            rows += batch.num_rows() as u64;
            writer.write(&pad_chars(batch, &self.char_columns)?)?;
        }
        Ok(ValidatedFile { rows, contents: Arc::new(FileContents::Rewritten(writer.finish()?)) })
    }

    async fn store(&self, checked: &ValidatedFile) -> Result<StoredFile> {
        let contents = checked.contents.clone();
        let read_at = move |out: &mut [u8], offset| contents.read_exact_at(out, offset);
        let stored = self.upload.store(checked.contents.size(), checked.rows, read_at).await?;
        if let FileContents::Original(file, _) = &*checked.contents {
            // Reopening fails if the file has changed, in which case the bytes sent may not be those validated.
            PathOpener.open(file)?;
        }
        Ok(stored)
    }
}
