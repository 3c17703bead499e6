//! Exports a table or a result as Parquet files. Readers see all of the files or none.
//!
//! This is the client's side of the protocol in [`tidewater_export`]. It creates a staging area, has the tasks run
//! (`dispatch`), and publishes their files in the way that the storage allows (`folder`, `replace` and `s3`).
//! For a Delta table, a commit follows (`delta`). A job may also have staged the files itself (`direct`).

mod access;
mod baseline;
mod checksums;
mod columns;
mod delta;
mod direct;
mod dispatch;
mod enclosing;
mod fence;
mod files;
mod folder;
mod intent;
mod lake;
mod old_digests;
mod origin;
mod overwrite;
mod owner;
mod partition_key;
mod partitions;
mod past_partitions;
mod permit;
mod receipts;
mod replace;
mod s3;
mod seal;
mod staging;
mod statement_output;
mod tasks;
mod text_files;
mod upload_notes;
mod write_mode;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use tidewater_control::protocol::{IntendedExport, RequestFingerprint};
use tidewater_datasource::{PARTITION_TYPE_PREFIX, PathOpener, is_utc};
use tidewater_export::{check_partition_columns, with_offset_in_names, with_time_zone};
use tidewater_s3::S3Url;
use tidewater_types::{ByteCount, Cause, Failure, FailureKind, JobId};

use self::delta::DeltaTable;
pub use self::direct::JobStaging;
pub(crate) use self::direct::not_stored;
use self::dispatch::ExportDispatcher;
pub use self::dispatch::ExportSummary;
use self::files::FileOutput;
use self::folder::Replaces;
pub(crate) use self::intent::finish_own_replacement;
pub(crate) use self::lake::{LakeTarget, WrittenSwap, commit_id, open_lake_table};
pub(crate) use self::origin::JobOrigin;
use self::origin::{FirstSight, Submission};
pub use self::owner::OutputRequest;
use self::owner::Owner;
use self::permit::Permit;
pub use self::statement_output::StatementOutput;
use self::tasks::{ExportSources, OutputLayout};
use self::write_mode::WriteMode;
use crate::environment::UTC;
use crate::{Error, PublicationRecord, Result, TableSnapshot, provenance, run_blocking};

#[derive(Clone, Debug, Default)]
pub struct OutputOptions {
    /// A folder on this machine, or an `s3://` URL.
    pub path: PathBuf,
    /// What to create, if the user has said so. An existing Delta table is recognized whatever this is.
    pub format: Option<OutputFormat>,
    /// The columns whose values name Hive-style folders, starting with the outermost.
    pub partition_by: Vec<String>,
    /// Whether the output may exist already. The partitions that the result has rows for are then replaced.
    pub replace_partitions: bool,
    /// Whether a Delta table gains the columns that only the result has.
    pub add_columns: bool,
    /// Present if the statement itself names the output, which is then a plain folder.
    pub statement: Option<StatementOutput>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputFormat {
    Parquet,
    Delta,
}

/// A place that was available for output when it was checked.
#[derive(Clone)]
pub struct OutputLocation {
    storage: Storage,
    partition_by: Vec<String>,
    /// The zone of the result's local times. It is `None` if that is not known.
    time_zone: Option<String>,
    /// Whether it gets a whole table, from `table get`.
    is_backup: bool,
    intended: IntendedExport,
    record: PublicationRecord,
    first_sight: Option<FirstSight>,
    /// Present if this client has begun the request, and has submitted its job.
    submission: Option<Submission>,
}

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a command has one output")]
enum Storage {
    Files(FileOutput),
    Delta(Box<DeltaTable>),
}

impl OutputLocation {
    /// Checks that the place is available, and publishes nothing new. `owner` describes what will be
    /// written, such as "job 7". The same owner may return to the place, and never writes there twice.
    pub async fn check(options: OutputOptions, owner: String, record: PublicationRecord) -> Result<Self> {
        let OutputOptions { path, format, partition_by, replace_partitions, add_columns, statement } =
            options;
        if let Some(text) = path.to_str()
            && tidewater_datasource::TableSpec::parse(text)?.path != text
        {
            return Err(Failure::invalid(
                "--output takes no options after a #. For a Delta table, give --output-format delta",
            )
            .into());
        }
        let owner = Owner::new(owner).writing(WriteMode::new(replace_partitions, &partition_by));
        run_blocking(move || {
            let intended = IntendedExport {
                output: origin::digest_path(&path),
                replaces_partitions: replace_partitions,
            };
            let replaces = match &statement {
                _ if replace_partitions => Replaces::Partitions,
                Some(statement) if statement.overwrites => Replaces::Everything,
                _ => Replaces::Nothing,
            };
            let files = FileOutput::check(&path, owner.clone(), replaces);
            // A place that is free for a new folder is empty, so it cannot be a table.
            let may_be_table = replace_partitions
                || files
                    .as_ref()
                    .is_err_and(|it| matches!(it, Error::Failed(it) if it.kind == FailureKind::Invalid));
            let storage = if format == Some(OutputFormat::Delta)
                || may_be_table && statement.is_none() && delta::is_table(&path).map_err(Failure::for_now)?
            {
                let table = DeltaTable::check(&path, owner, replace_partitions, add_columns)
                    .map_err(Error::for_now)?;
                if table.is_complete() {
                    table.writer.check_partition_by(&partition_by)?;
                }
                Storage::Delta(Box::new(table))
            } else if add_columns {
                return Err(Failure::invalid("--add-columns is for a Delta table").into());
            } else if replace_partitions && partition_by.is_empty() {
                return Err(Failure::invalid(
                    "--replace-partitions needs --partition-by, except for a partitioned Delta table",
                )
                .into());
            } else {
                let mut files = files?.checked_as_plain_folder()?;
                if let FileOutput::Folder(folder) = &mut files {
                    folder.text = statement.and_then(|it| Some((it.text?, UTC.into())));
                }
                let is_new = matches!(&files, FileOutput::Folder(folder) if folder.is_new());
                if replace_partitions && is_new && format.is_none() {
                    return Err(needs_format(&path).into());
                }
                Storage::Files(files)
            };
            Ok(Self {
                storage,
                partition_by,
                time_zone: Some(UTC.into()),
                is_backup: false,
                intended,
                record,
                first_sight: None,
                submission: None,
            })
        })
        .await
    }

    /// Like [`Self::check`], for the new folder of `table get`. It refuses a Delta table, as it does any folder that is not empty.
    pub async fn check_new_folder(path: PathBuf, owner: String, record: PublicationRecord) -> Result<Self> {
        let (files, output) = run_blocking(move || {
            let files =
                FileOutput::check(&path, Owner::new(owner), Replaces::Nothing)?.checked_as_plain_folder()?;
            Ok((files, origin::digest_path(&path)))
        })
        .await?;
        Ok(Self {
            storage: Storage::Files(files),
            partition_by: Vec::new(),
            time_zone: None,
            is_backup: true,
            intended: IntendedExport { output, replaces_partitions: false },
            record,
            first_sight: None,
            submission: None,
        })
    }

    pub fn intended_export(&self) -> IntendedExport {
        self.intended
    }

    fn owner_mut(&mut self) -> &mut Owner {
        match &mut self.storage {
            Storage::Files(FileOutput::Folder(folder)) => &mut folder.owner,
            Storage::Files(FileOutput::S3(folder)) => &mut folder.owner,
            Storage::Delta(table) => &mut table.owner,
        }
    }

    /// Sets the zone in which the result was computed, or that it is not known. The default is UTC.
    pub fn set_time_zone(&mut self, zone: Option<&str>) {
        self.time_zone = zone.map(String::from);
        if let Storage::Files(FileOutput::Folder(folder)) = &mut self.storage
            && let (Some((_, of_text)), Some(zone)) = (&mut folder.text, zone)
        {
            *of_text = zone.into();
        }
    }

    /// Checks that a result with these columns can be written here.
    pub fn check_schema(&self, schema: &Schema) -> Result<()> {
        if self.is_complete() { Ok(()) } else { Ok(self.layout(schema).map(drop)?) }
    }

    /// Records which request the owner's job serves. This refuses a place that a different request wrote to under the
    /// same request id, on another cluster or before this one forgot the id. The write itself checks that again.
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        // `job wait` takes on the options that it lacks, and must not add this one.
        if let OutputRequest::Accepted { original: Some(original), retry: None } = request
            && self.intended.replaces_partitions
            && let Some(difference) = original.bound.and_then(|it| it.export?.difference_to(self.intended))
        {
            return Err(write_mode::refusal("the job's statement", difference).into());
        }
        match &mut self.storage {
            Storage::Files(FileOutput::Folder(folder)) => folder.bind_to_request(request),
            Storage::Files(FileOutput::S3(folder)) => folder.bind_to_request(request),
            Storage::Delta(table) => table.bind_to_request(request),
        }
    }

    /// Call this before [`Self::bind_to_request`] if the request reads this output, whose files the write will change.
    /// The fingerprint leaves those files out. Returns whether the request has been published here already.
    pub fn bind_to_own_reader(&mut self, without_output: RequestFingerprint) -> bool {
        match &mut self.storage {
            Storage::Files(FileOutput::Folder(folder)) => folder.bind_to_own_reader(without_output),
            Storage::Files(FileOutput::S3(folder)) => folder.bind_to_own_reader(without_output),
            Storage::Delta(table) => table.bind_to_own_reader(without_output),
        }
    }

    /// Returns whether an attempt under the owner's name, for whichever request, was interrupted during its swaps.
    pub fn is_partly_written(&self) -> bool {
        matches!(&self.storage, Storage::Files(FileOutput::Folder(folder)) if folder.is_partly_written())
    }

    /// Call this if the result replaces rows of this output, and the query has read it since it was checked. The write then fails if
    /// those rows have changed, because the result may lack that change. A replacement of a plain folder's partitions is refused.
    pub fn expect_unchanged_partitions(&mut self) -> Result<()> {
        match &mut self.storage {
            Storage::Files(FileOutput::Folder(folder)) => return folder.expect_unchanged(),
            Storage::Files(FileOutput::S3(_)) => {}
            Storage::Delta(table) => table.replaces_own_input = true,
        }
        Ok(())
    }

    /// Call this if the result is appended to this output, and the query has read it since it was checked. A Delta commit then
    /// passes only blind appends, and is not one itself.
    pub fn expect_only_appends(&mut self) {
        if let Storage::Delta(table) = &mut self.storage {
            table.appends_to_input = true;
        }
    }

    /// Takes what the script's own statement `id` has committed here as if it had come before the check.
    pub async fn accept_commit_of(&mut self, id: JobId) -> Result<()> {
        if let Storage::Delta(table) = &mut self.storage {
            let writer = table.writer.clone();
            table.writer =
                run_blocking(move || writer.after_own_commit(&commit_id(id)).map_err(Error::from)).await?;
        }
        Ok(())
    }

    /// Counts changes from the moment of an earlier check of the same place, `path`.
    pub fn backdate_to(&mut self, earlier: Self, path: &Path) -> Result<()> {
        match (&mut self.storage, earlier.storage) {
            (Storage::Delta(table), Storage::Delta(earlier)) => table.writer = earlier.writer,
            _ => return Err(changed_meanwhile(path).into()),
        }
        Ok(())
    }

    /// Like [`Self::expect_unchanged_partitions`] or [`Self::expect_only_appends`], for the result of a job that was planned
    /// before this output was checked. If the job has read the output, this fails unless that still has the same files.
    pub async fn protect_input_of(&mut self, result: &TableSnapshot, given: &OutputOptions) -> Result<()> {
        let (path, schema) = (given.path.to_string_lossy().into_owned(), result.manifest().schema.clone());
        let replaces_partitions = given.replace_partitions;
        let mut output = self.clone();
        let protecting = run_blocking(move || {
            let inputs = provenance::inputs_in(&path, &schema);
            if !inputs.is_empty() {
                match replaces_partitions {
                    true => output.expect_unchanged_partitions()?,
                    false => output.expect_only_appends(),
                }
                provenance::check_unchanged(&path, &inputs)?;
                if let Storage::Delta(table) = &mut output.storage {
                    table.has_files_of_input = true;
                }
            }
            Ok(output)
        });
        *self = protecting.await?;
        Ok(())
    }

    /// Adds the likely cause to a failure for a missing file, if the output's surroundings show it.
    pub fn explain(&self, failure: Failure) -> Failure {
        let is_for_missing_file =
            failure.message.contains(&std::io::Error::from(rustix::io::Errno::NOENT).to_string());
        match &self.storage {
            Storage::Files(FileOutput::Folder(folder))
                if is_for_missing_file && let Some(parent) = folder.replaced_parent() =>
            {
                let parent = parent.display();
                failure.reworded(format!("another writer has overwritten or removed {parent}, and with it the rows that were staged there ({failure})"))
            }
            _ => failure,
        }
    }

    pub fn is_delta(&self) -> bool {
        matches!(self.storage, Storage::Delta(_))
    }

    /// Returns whether the owner has already written all of the output.
    pub fn is_complete(&self) -> bool {
        match &self.storage {
            Storage::Files(FileOutput::Folder(folder)) => folder.is_complete(),
            Storage::Files(FileOutput::S3(folder)) => folder.is_complete,
            Storage::Delta(table) => table.is_complete(),
        }
    }

    /// Call this if the output [is complete](Self::is_complete). The attempt that wrote it may have died before it could tell the cluster.
    pub async fn confirm(&self) -> Result<()> {
        let permit = Permit::new(self.record.clone(), self.intended.output, false);
        run_blocking(move || {
            permit.confirm();
            Ok(())
        })
        .await
    }

    /// Writes rows that were computed on this machine. The iterator is driven on a blocking thread.
    pub async fn write_batches(
        &self,
        schema: SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
    ) -> Result<()> {
        let result = run_blocking(move || ExportSources::spool(schema, batches)).await?;
        let dispatcher = ExportDispatcher::local(Arc::new(PathOpener));
        self.write(result, &dispatcher, &|_| {}, false).await
    }

    async fn write(
        &self,
        result: ExportSources,
        dispatcher: &ExportDispatcher<'_>,
        progress: &(dyn Fn(ByteCount) + Sync),
        is_copy: bool,
    ) -> Result<()> {
        if self.is_complete() {
            self.record.record_published();
            return Ok(());
        }
        let layout = self.layout(&result.schema)?;
        let task_layout = self.with_time_zones(&layout, &result.schema)?;
        let permit = Permit::new(self.record.clone(), self.intended.output, is_copy);
        match self.storage.clone() {
            Storage::Files(output) => {
                output.write(result, &task_layout, dispatcher, progress, permit).await.map(drop)
            }
            Storage::Delta(table) => {
                let new = table.new_data_folder();
                // An upload cannot be completed under another name.
                let of_job = result.staged.as_ref().and_then(|(job, _)| direct::s3_folder(job));
                let of_job = of_job.filter(|url| Path::new(url).parent() == new.parent());
                let shared = of_job.map(S3Url::parse).transpose()?.flatten();
                let folder = of_job.map_or(new, PathBuf::from);
                if !table.writer.exists() {
                    delta::create_log_folder(&table.path).await?;
                }
                let files = write_data_folder(&folder, result, &task_layout, dispatcher, progress).await?;
                run_blocking(move || {
                    let files = match &shared {
                        Some(url) => s3::with_published_sizes(url, files)?,
                        None => files,
                    };
                    permit.publish(|permit| table.commit(&folder, &layout, &files, shared.is_some(), permit))
                })
                .await
            }
        }
    }

    /// Names the result's zone in each column that converts local times to instants, or the reverse.
    fn with_time_zones(&self, layout: &OutputLayout, result: &Schema) -> Result<OutputLayout, Failure> {
        let mut fields = Vec::new();
        for (from, to) in result.fields().iter().zip(layout.schema.fields()) {
            let zone = match time_that_changes_kind(from.data_type(), to.data_type()) {
                Some(DataType::Timestamp(_, Some(zone))) => &**zone,
                Some(_) => {
                    self.time_zone.as_deref().ok_or_else(|| {
                        Failure::invalid(format!(
                            "the output has \"{}\" as an instant, and the cluster does not know the time zone of the \
                             job's local times, since the job is old: repeat the \
                             original command",
                            to.name()
                        ))
                    })?
                }
                None => UTC,
            };
            let field = to.as_ref().clone();
            fields.push(if zone.eq_ignore_ascii_case(UTC) { field } else { with_time_zone(field, zone) });
        }
        let schema = Schema::new_with_metadata(fields, layout.schema.metadata().clone());
        Ok(OutputLayout { schema, partition_columns: layout.partition_columns.clone() })
    }

    /// The positions of the partition columns among these. Columns that do not suit the output are reported elsewhere.
    pub fn partition_columns(&self, schema: &Schema) -> Vec<usize> {
        // The layout of a plain folder takes a footer of each partition.
        let of_folder = check_partition_columns(schema, &self.partition_by).ok().filter(|_| !self.is_delta());
        of_folder.or_else(|| Some(self.layout(schema).ok()?.partition_columns)).unwrap_or_default()
    }

    fn layout(&self, schema: &Schema) -> Result<OutputLayout, Failure> {
        let layout = self.layout_as_typed(schema).or_else(|refusal| {
            // A folder's names give no type to a partition column.
            let partition_by = if self.is_delta() { &[][..] } else { &self.partition_by };
            self.layout_as_typed(&crate::empty_columns::with_null_types(schema, partition_by).ok_or(refusal)?)
        });
        // The columns of an output that exists can change, unlike those that the options name.
        let exists = match &self.storage {
            Storage::Delta(table) => table.writer.exists(),
            Storage::Files(FileOutput::Folder(folder)) => !folder.is_new(),
            Storage::Files(FileOutput::S3(_)) => false,
        };
        let may_pass = || exists && check_partition_columns(schema, &self.partition_by).is_ok();
        layout.map_err(|refusal| if may_pass() { refusal.for_now() } else { refusal })
    }

    fn layout_as_typed(&self, schema: &Schema) -> Result<OutputLayout, Failure> {
        if let Storage::Delta(table) = &self.storage {
            let columns = Vec::from_iter(schema.fields().iter().map(crate::written_types::as_in_lake));
            return table
                .layout(&Schema::new_with_metadata(columns, schema.metadata().clone()), &self.partition_by);
        }
        let partition_columns = check_partition_columns(schema, &self.partition_by)?;
        let mut layout = OutputLayout { schema: schema.clone(), partition_columns };
        // A folder keeps the spelling that it has, so that its readers treat all of its partitions alike.
        let existing = match &self.storage {
            Storage::Files(FileOutput::Folder(folder)) => folder.existing_partitions(&layout)?,
            _ => None,
        };
        if let Some(existing) = &existing {
            layout = existing.conform(layout)?;
        }
        let mut fields = Vec::from_iter(layout.schema.fields().iter().map(|field| field.as_ref().clone()));
        let mut metadata = schema.metadata().clone();
        for (level, &column) in layout.partition_columns.iter().enumerate() {
            let padded_to = tidewater_datasource::StringLength::of(&fields[column]).map(|it| it.characters);
            if let Some(length) = padded_to.or(tidewater_sql::char_length(schema.field(column))) {
                metadata.insert(
                    format!("{PARTITION_TYPE_PREFIX}{}", fields[column].name()),
                    format!("char({length})"),
                );
            } else if let Some(existing) =
                existing.as_ref().filter(|_| fields[column].data_type().is_temporal())
            {
                fields[column] =
                    existing.conform_time(level, self.time_zone.as_deref().is_some_and(is_utc))?;
            } else if matches!(fields[column].data_type(), DataType::Timestamp(_, Some(_))) {
                fields[column] = with_offset_in_names(fields[column].clone());
            }
        }
        Ok(OutputLayout { schema: Schema::new_with_metadata(fields, metadata), ..layout })
    }
}

/// Writes a result to a new folder in a lake table. No reader sees that before the commit, so this publishes nothing.
async fn write_data_folder(
    folder: &Path,
    result: ExportSources,
    layout: &OutputLayout,
    dispatcher: &ExportDispatcher<'_>,
    progress: &(dyn Fn(ByteCount) + Sync),
) -> Result<Vec<tidewater_export::StagedFile>> {
    let path = folder.to_owned();
    let output = run_blocking(move || {
        FileOutput::check(&path, Owner::new("a Delta commit".into()), Replaces::Nothing)
    })
    .await?;
    let written = output.write(result, layout, dispatcher, progress, Permit::default());
    written.await.map_err(|error| match error {
        Error::OutputUnknown(cause) => Failure::new(FailureKind::Faults, cause).into(),
        other => other,
    })
}

fn needs_format(place: &Path) -> Failure {
    Failure::invalid(format!(
        "--replace-partitions would create {}, so it needs --output-format. Give --output-format delta, whose readers \
         always find every partition. With --output-format parquet, another program that reads the folder during a \
         replacement can miss a partition",
        place.display()
    )).for_now()
}

fn changed_meanwhile(place: &Path) -> Failure {
    Failure::invalid(format!(
        "the query reads {}, and another writer has changed a partition that it would replace, so nothing was \
         written. Run the statement again, with a new request id if it has one. Do not export this job with `job wait`",
        place.display()
    )).because(Cause::Undeliverable)
}

impl TableSnapshot {
    /// Writes the rows to `output`, and calls `progress` with the size of each part of the snapshot that is done.
    pub async fn export(
        &self,
        output: &OutputLocation,
        progress: impl Fn(ByteCount) + Sync,
    ) -> Result<ExportSummary> {
        let mut output = output.clone();
        output.owner_mut().delivery = self.delivery_to(&output);
        let dispatcher = ExportDispatcher::for_snapshot(self).await?;
        let mut sources = ExportSources::of_snapshot(self).await?;
        sources.is_backup = output.is_backup;
        let written = output.write(sources, &dispatcher, &progress, self.is_copied_to(&output)).await;
        written.map_err(|error| self.in_doubt_if_old(error, &output))?;
        if let Some(job) = self.direct.clone() {
            run_blocking(move || {
                direct::discard(&job);
                Ok(())
            })
            .await?;
        }
        Ok(dispatcher.into_summary())
    }

    /// Whether the plain folder at `output` has the files that the job has staged itself.
    pub async fn is_published_in(&self, output: &Path) -> Result<bool> {
        let Some((_, files)) = ExportSources::of_snapshot(self).await?.staged else { return Ok(false) };
        let output = output.to_owned();
        run_blocking(move || Ok(!files.is_empty() && files.iter().all(|it| output.join(&it.path).is_file())))
            .await
    }

    /// Whether the first export that succeeds removes the rows, which another export may be in the middle of.
    pub fn is_exported_once(&self) -> bool {
        self.direct.is_some()
    }
}

/// The first leaf of `from` that is an instant where `to` has a local time, or the reverse.
fn time_that_changes_kind<'a>(from: &'a DataType, to: &DataType) -> Option<&'a DataType> {
    if let (DataType::Timestamp(_, own), DataType::Timestamp(_, wanted)) = (from, to) {
        return (own.is_some() != wanted.is_some()).then_some(from);
    }
    let mut children = tidewater_nested::children(from).iter().zip(tidewater_nested::children(to));
    children.find_map(|(from, to)| time_that_changes_kind(from.data_type(), to.data_type()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use arrow::array::Int64Array;

    use super::*;

    /// Exports three rows, and calls `damage` with the bytes of the staged file before it is published.
    async fn export(damage: fn(&mut [u8])) -> Result<()> {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("out");
        let options = OutputOptions { path: path.clone(), ..OutputOptions::default() };
        let output = OutputLocation::check(options, "job 1".into(), PublicationRecord::default()).await?;
        let batch =
            RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![1, 2, 3])) as _)]).unwrap();
        let result = ExportSources::spool(batch.schema(), [Ok(batch)].into_iter())?;
        let after_staging = |_| {
            let staging = fs::read_dir(root.path()).unwrap().next().unwrap().unwrap().path();
            let files = fs::read_dir(staging).unwrap().map(|entry| entry.unwrap().path());
            let staged = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
            let mut bytes = fs::read(&staged).unwrap();
            damage(&mut bytes);
            fs::write(staged, bytes).unwrap();
        };
        let dispatcher = ExportDispatcher::local(Arc::new(PathOpener));
        let outcome = output.write(result, &dispatcher, &after_staging, false).await;
        assert_eq!(path.exists(), outcome.is_ok());
        outcome
    }

    #[tokio::test]
    async fn a_staged_file_that_has_changed_anywhere_is_not_published() {
        export(|_| {}).await.unwrap();
        let in_a_page_header: fn(&mut [u8]) = |bytes| bytes[5] ^= 1;
        let in_the_footer: fn(&mut [u8]) = |bytes| bytes[bytes.len() - 20] ^= 1;
        for damage in [in_a_page_header, in_the_footer] {
            assert!(export(damage).await.unwrap_err().to_string().contains("damaged"));
        }
    }
}
