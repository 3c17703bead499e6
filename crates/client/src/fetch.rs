//! Reading a table or a job's result: as rows, or as Parquet files.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_control::protocol::{Readable, Reader, Reply, Request, Version};
use tidewater_format::{Open, ResultWriter, Source, conform, decode_schema, scan};
use tidewater_model::{ByteCount, Failure, Format, Input, InputFile, Location, Manifest, Slice, StoredFile};

use crate::lease::Lease;
use crate::{Client, Error, OutputFolder, Result, blocking, no_table, wrong_reply};

const DOWNLOADS_AT_ONCE: usize = 8;
const READER_MEMORY: usize = 64 << 20;

/// One version of a table, or a job's result. Its files stay until this is closed or dropped, even
/// if the table is replaced.
pub struct Snapshot {
    client: Client,
    pub(crate) version: Version,
    manifest: Manifest,
    schema: SchemaRef,
    pub(crate) lease: Lease,
}

impl Client {
    pub async fn open(&self, what: Readable) -> Result<Snapshot> {
        self.try_open(what.clone()).await?.ok_or_else(|| match what {
            Readable::Table(name) => no_table(&name),
            Readable::Result(id) => {
                Failure::data(format!("the result of job {id} has been fetched or replaced, or has expired"))
                    .into()
            }
        })
    }

    pub(crate) async fn try_open(&self, what: Readable) -> Result<Option<Snapshot>> {
        let reader = Reader(rand::random());
        let (version, manifest) = match self.leader.ask(&Request::Open { what, reader }).await? {
            Reply::Opened { version, manifest } => (version, manifest),
            Reply::NotFound => return Ok(None),
            _ => return Err(wrong_reply()),
        };
        let lease = Lease::keep(self, Request::Renew { version, reader }, Request::Close { version, reader });
        // Asked second, so that every holder's address is known.
        self.cluster().await?;
        let schema = decode_schema(&manifest.schema)?;
        Ok(Some(Snapshot { client: self.clone(), version, manifest, schema, lease }))
    }
}

impl Snapshot {
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub async fn close(self) {
        self.lease.end().await;
    }

    /// The rows, in order. The iterator blocks, so drive it outside the runtime's own threads.
    pub fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        read(self.source(), self.client.remote.clone())
    }

    /// Writes the files into `output`, all of them or none, and calls `fetched` with the size of each.
    pub async fn export(&self, output: &OutputFolder, fetched: impl Fn(ByteCount)) -> Result<()> {
        let staged = output.stage()?;
        if self.manifest.files.is_empty() {
            self.write_no_rows(&staged.file(0))?;
        }
        let (staging, fetched) = (&staged, &fetched);
        let downloads = stream::iter(self.manifest.files.iter().enumerate()).map(Ok).try_for_each_concurrent(
            DOWNLOADS_AT_ONCE,
            |(index, file)| async move {
                self.download(file, &staging.file(index)).await.map(|()| fetched(file.size))
            },
        );
        self.lease.guard(downloads).await?;
        staged.publish()
    }

    async fn download(&self, stored: &StoredFile, path: &Path) -> Result<()> {
        let file = File::create(path).map_err(|error| Error::local(path, error))?;
        self.client.remote.download(stored, &file).await?;
        let path = path.to_owned();
        blocking(move || file.sync_all().map_err(|error| Error::local(&path, error))).await
    }

    /// Readers take a folder with no files for a mistake, and could not learn the columns from it.
    fn write_no_rows(&self, path: &Path) -> Result<()> {
        let local = |error| Error::local(path, error);
        let writer = ResultWriter::new(File::create(path).map_err(local)?, self.schema(), READER_MEMORY)?;
        writer.finish()?.sync_all().map_err(local)
    }

    /// The snapshot as a query's input.
    pub(crate) fn source(&self) -> Source {
        let files = self.manifest.files.iter().map(|file| InputFile {
            location: Location::Stored { id: file.id, holders: file.holders.clone() },
            size: file.size,
            cuts: Vec::new(),
        });
        Source { format: Format::Parquet, files: files.collect(), schema: self.schema() }
    }
}

/// The files one after another, in the logical types of the source's columns.
pub(crate) fn read(source: Source, open: Arc<dyn Open>) -> impl Iterator<Item = Result<RecordBatch>> + Send {
    let Source { format, files, schema } = source;
    files.into_iter().flat_map(move |file| {
        let whole = vec![Slice { file: 0, bytes: 0..file.size.0 }];
        let input = Input { format, split_size: file.size, files: [file].into_iter().collect() };
        let schema = schema.clone();
        scan(&input, whole, schema.clone(), READER_MEMORY, open.clone())
            .spilling_to(&std::env::temp_dir())
            .map(move |batch| Ok(conform(&batch?, &schema)?))
    })
}
