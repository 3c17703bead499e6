//! Reads a cluster table or a job's result from the workers that store it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_control::protocol::{CatalogVersion, ClientReply, ClientRequest, ReadTarget, ReaderId};
use tidewater_datasource::{
    FileOpener, InputTable, cast_to_schema, decode_schema, prefetch_files, scan_file,
};
use tidewater_expr::PruningPredicate;
use tidewater_types::{Failure, FileLocation, InputFile, InputFormat, TableManifest};

use crate::error::to_failure;
use crate::lease::Lease;
use crate::upload::READER_MEMORY_PER_COLUMN;
use crate::{Client, Result, no_table, unexpected_reply};

const READER_MEMORY: usize = 64 << 20;

/// One version of a table, or a job's result. A lease keeps its files until the snapshot is closed or
/// dropped, even if the table is replaced.
pub struct TableSnapshot {
    pub(crate) client: Client,
    pub(crate) version: CatalogVersion,
    manifest: TableManifest,
    schema: SchemaRef,
    pub(crate) lease: Lease,
}

impl Client {
    pub async fn open(&self, what: ReadTarget) -> Result<TableSnapshot> {
        self.try_open(what.clone()).await?.ok_or_else(|| match what {
            ReadTarget::Table(name) => no_table(&name),
            ReadTarget::Result(id) => {
                Failure::data(format!("the result of job {id} has been fetched or replaced, or has expired"))
                    .into()
            }
        })
    }

    pub(crate) async fn try_open(&self, what: ReadTarget) -> Result<Option<TableSnapshot>> {
        let reader = ReaderId(rand::random());
        let (version, manifest) = match self.leader.call(&ClientRequest::Open { what, reader }).await? {
            ClientReply::Opened { version, manifest } => (version, manifest),
            ClientReply::NotFound => return Ok(None),
            _ => return Err(unexpected_reply()),
        };
        let lease = Lease::start(
            self,
            ClientRequest::Renew { version, reader },
            ClientRequest::Close { version, reader },
        );
        // The members are fetched after the manifest, so that the address of every replica is known.
        self.cluster().await?;
        let schema = decode_schema(&manifest.schema)?;
        Ok(Some(TableSnapshot { client: self.clone(), version, manifest, schema, lease }))
    }
}

impl TableSnapshot {
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    pub fn manifest(&self) -> &TableManifest {
        &self.manifest
    }

    pub async fn close(self) {
        self.lease.release().await;
    }

    /// Returns the rows in order. The iterator blocks, so do not drive it on the runtime's own threads.
    pub fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        read(self.source(), None, self.client.file_opener()).map(|batch| Ok(batch?))
    }

    pub(crate) fn source(&self) -> InputTable {
        let files = self.manifest.files.iter().map(|file| {
            InputFile::new(FileLocation::Stored { id: file.id, holders: file.holders.clone() }, file.size)
        });
        InputTable::new(InputFormat::Parquet, files.collect(), self.schema())
    }
}

/// Reads the files in order, and casts their columns to the table's logical types.
pub(crate) fn read(
    source: InputTable,
    sieve: Option<PruningPredicate>,
    open: Arc<dyn FileOpener>,
) -> impl Iterator<Item = Result<RecordBatch, Failure>> + Send {
    let mut source = source;
    let files = std::mem::take(&mut source.files);
    let sieve = sieve.map(Arc::new);
    let open = prefetch_files(&files, open);
    files.into_iter().flat_map(move |file| {
        let schema = source.schema.clone();
        let memory = READER_MEMORY.max(READER_MEMORY_PER_COLUMN * schema.fields().len());
        let mut scan = scan_file(&source, file, memory, open.clone());
        if let Some(sieve) = sieve.clone() {
            scan = scan.with_pruning(Box::new(move |extents| sieve.may_match(extents)));
        }
        scan.with_spill_dir(&std::env::temp_dir())
            .map(move |batch| cast_to_schema(&batch.map_err(to_failure)?, &schema))
    })
}
