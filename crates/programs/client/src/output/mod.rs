//! Exports a table or a result as Parquet files. Readers see all of the files or none.
//!
//! This is the client's side of the protocol in [`tidewater_export`]. It creates a staging area, has the tasks run
//! (`dispatch`), and publishes their files in the way that the storage allows (`folder`, `partitions` and `s3`).

mod dispatch;
mod folder;
mod partitions;
mod s3;
mod tasks;

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::PathOpener;
use tidewater_export::{StagedFile, StagingArea, check_partition_columns};
use tidewater_s3::S3Url;
use tidewater_types::{ByteCount, Failure};

use self::dispatch::Dispatcher;
pub use self::dispatch::ExportSummary;
use self::folder::{LocalFolder, StagingFolder};
use self::s3::S3Folder;
use self::tasks::{OutputLayout, ResultFiles};
use crate::{Result, TableSnapshot, run_blocking};

#[derive(Clone, Debug, Default)]
pub struct OutputOptions {
    /// A folder on this machine, or an `s3://` URL.
    pub path: PathBuf,
    /// The columns whose values name Hive-style folders, starting with the outermost.
    pub partition_by: Vec<String>,
    /// Whether the output may exist already. The partitions that the result has rows for are then replaced.
    pub replace_partitions: bool,
}

/// A place that was available for output when it was checked.
#[derive(Clone, Debug)]
pub struct OutputLocation {
    storage: Storage,
    partition_by: Vec<String>,
}

#[derive(Clone, Debug)]
enum Storage {
    Folder(LocalFolder),
    S3(S3Folder),
}

/// An export that has begun, and has published nothing.
enum Staging {
    Folder(StagingFolder),
    S3(S3Folder),
}

impl OutputLocation {
    /// Checks that the place is available, and changes nothing. `owner` describes what will be written, such as
    /// "job 7". In S3, the same owner may return to a folder that it has started or finished.
    pub async fn check(options: OutputOptions, owner: String) -> Result<Self> {
        run_blocking(move || {
            let storage = Storage::check(&options, owner)?;
            Ok(Self { storage, partition_by: options.partition_by })
        })
        .await
    }

    /// Checks that a result with these columns can be written here.
    pub fn check_schema(&self, schema: &Schema) -> Result<()> {
        Ok(self.layout(schema).map(drop)?)
    }

    /// Records which request the owner's job serves. If the job `is_new`, this refuses a place that a different
    /// request wrote to under the same request id, on another cluster or before this one forgot the id.
    pub fn bind_to_request(&mut self, fingerprint: RequestFingerprint, is_new: bool) -> Result<()> {
        match &mut self.storage {
            Storage::S3(folder) => Ok(folder.bind_to_request(fingerprint, is_new)?),
            Storage::Folder(_) => Ok(()),
        }
    }

    /// Returns whether the owner has already written all of the output.
    pub fn is_complete(&self) -> bool {
        matches!(&self.storage, Storage::S3(folder) if folder.is_complete)
    }

    /// Writes rows that were computed on this machine. The iterator is driven on a blocking thread.
    pub async fn write_batches(
        &self,
        schema: SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
    ) -> Result<()> {
        let (_spooled, result) = run_blocking(move || ResultFiles::spool(schema, batches)).await?;
        let dispatcher = Dispatcher::local(Arc::new(PathOpener));
        self.write(result, &dispatcher, &|_| {}).await
    }

    async fn write(
        &self,
        result: ResultFiles,
        dispatcher: &Dispatcher<'_>,
        progress: &dyn Fn(ByteCount),
    ) -> Result<()> {
        let layout = self.layout(&result.schema)?;
        let storage = self.storage.clone();
        let staging = run_blocking(move || storage.begin()).await?;
        let tasks = result.into_tasks(&layout, &staging.area());
        let (files, outcome) = dispatcher.run(tasks, progress).await;
        run_blocking(move || match outcome {
            Ok(()) => staging.commit(&files),
            Err(error) => {
                staging.abort(&files);
                Err(error)
            }
        })
        .await
    }

    fn layout(&self, schema: &Schema) -> Result<OutputLayout, Failure> {
        let partition_columns = check_partition_columns(schema, &self.partition_by)?;
        let layout = OutputLayout { schema: schema.clone(), partition_columns };
        if let Storage::Folder(folder) = &self.storage {
            folder.check_partitioning(&layout.partition_names())?;
        }
        Ok(layout)
    }
}

impl Storage {
    fn check(options: &OutputOptions, owner: String) -> Result<Self, Failure> {
        if options.replace_partitions && options.partition_by.is_empty() {
            return Err(Failure::invalid(
                "--replace-partitions needs --partition-by, except for a Delta table",
            ));
        }
        match S3Url::parse(&options.path.to_string_lossy())? {
            Some(url) if options.replace_partitions => {
                Err(partitions::not_atomic(&url, "S3 cannot rename a folder"))
            }
            Some(url) => S3Folder::check(url, owner).map(Self::S3),
            None => LocalFolder::check(&options.path, options.replace_partitions).map(Self::Folder),
        }
    }

    fn begin(self) -> Result<Staging> {
        match self {
            Self::Folder(folder) => folder.stage().map(Staging::Folder),
            Self::S3(folder) => folder.claim().map(|()| Staging::S3(folder)),
        }
    }
}

impl Staging {
    fn area(&self) -> StagingArea {
        match self {
            Self::Folder(folder) => StagingArea::Folder(folder.path().into()),
            Self::S3(folder) => StagingArea::S3(folder.url().to_string()),
        }
    }

    fn commit(self, files: &[StagedFile]) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.commit(files),
            Self::S3(folder) => folder.commit(files),
        }
    }

    fn abort(self, files: &[StagedFile]) {
        match self {
            Self::Folder(folder) => drop(folder),
            Self::S3(folder) => folder.abort(files),
        }
    }
}

impl TableSnapshot {
    /// Writes the rows to `output`, and calls `progress` with the size of each part of the snapshot that is done.
    pub async fn export(
        &self,
        output: &OutputLocation,
        progress: impl Fn(ByteCount),
    ) -> Result<ExportSummary> {
        let dispatcher = Dispatcher::for_snapshot(self).await?;
        output.write(ResultFiles::of_snapshot(self), &dispatcher, &progress).await?;
        Ok(dispatcher.into_summary())
    }
}
