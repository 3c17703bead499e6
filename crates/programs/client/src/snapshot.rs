//! Reads a cluster table or a job's result from the workers that store it.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_control::protocol::{CatalogVersion, ClientReply, ClientRequest, ReadTarget, ReaderId};
use tidewater_datasource::{
    FileOpener, InputTable, cast_to_schema, decode_schema, prefetch_files, scan_file, without_null_types,
};
use tidewater_export::DirectOutput;
use tidewater_expr::PruningPredicate;
use tidewater_types::{
    Cause, Failure, InputFile, InputFormat, JobId, StoredFile, TableManifest, TableState, TaskError,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::column_threads::ColumnThreads;
use crate::lease::Lease;
use crate::output::JobOrigin;
use crate::upload::READER_MEMORY_PER_COLUMN;
use crate::{Client, Result, no_table, small_query, unexpected_reply};

const READER_MEMORY: usize = 64 << 20;

/// One version of a table, or a job's result. A lease keeps its files until the snapshot is closed or
/// dropped, even if the table is replaced.
pub struct TableSnapshot {
    pub(crate) client: Client,
    pub(crate) version: CatalogVersion,
    /// The name under which the catalog had the table. A result has none.
    pub(crate) name: Option<String>,
    /// The number of replicas with which it was saved, if the leader has said.
    pub(crate) wanted_replicas: Option<u8>,
    /// Whether all files are known to have been written for one query.
    pub(crate) is_from_a_query: bool,
    /// If this is present, some files may list staged files in place of rows.
    pub(crate) direct: Option<DirectOutput>,
    pub(crate) logged_job: Option<JobId>,
    pub(crate) origin: Option<JobOrigin>,
    manifest: TableManifest,
    schema: SchemaRef,
    pub(crate) lease: Lease,
    opener: Arc<dyn FileOpener>,
}

impl TableSnapshot {
    pub async fn open(client: &Client, what: ReadTarget) -> Result<Self> {
        let name = if let ReadTarget::Table(name) = &what { Some(name.clone()) } else { None };
        Self::try_open(client, what.clone(), name).await?.ok_or_else(|| match what {
            ReadTarget::Table(name) => no_table(&name),
            ReadTarget::State(_) => Failure::data("the table has been dropped or replaced").into(),
            ReadTarget::Result(id) => {
                let message = format!("the result of job {id} has been fetched or replaced, or has expired");
                Failure::data(message).because(Cause::ResultGone).into()
            }
        })
    }

    /// Opens the rows that this client has saved as a table, without those of later inserts. It fails if the table has
    /// been replaced since.
    pub async fn open_saved(client: &Client, table: &str, saved: &TableManifest) -> Result<Self> {
        let mut snapshot = Self::open(client, ReadTarget::Table(table.into())).await?;
        let own: HashSet<_> = saved.files.iter().map(|file| file.id).collect();
        snapshot.manifest.files.retain(|file| own.contains(&file.id));
        if snapshot.manifest.files.len() != own.len() || snapshot.manifest.schema != saved.schema {
            snapshot.close().await;
            return Err(Failure::data(format!("the table \"{table}\" has been replaced since")).into());
        }
        snapshot.is_from_a_query = true;
        Ok(snapshot)
    }

    pub(crate) async fn try_open(
        client: &Client,
        what: ReadTarget,
        name: Option<String>,
    ) -> Result<Option<Self>> {
        let mut logged_job = if let ReadTarget::Result(job) = what { Some(job) } else { None };
        let reader = ReaderId(rand::random());
        let request = ClientRequest::Open { what: what.clone(), reader };
        let mut wanted_replicas = None;
        let (version, manifest, lease, opener) = match (client.leader.call(&request).await?, what) {
            (ClientReply::Opened { version, manifest, replicas }, _) => {
                wanted_replicas = Some(replicas).filter(|&it| it > 0);
                let lease = Lease::start(
                    client,
                    ClientRequest::Renew { version, reader },
                    ClientRequest::Close { version, reader },
                );
                // The members are fetched after the manifest, so that the address of every replica is known.
                client.cluster().await?;
                (version, manifest, lease, client.file_opener() as _)
            }
            (ClientReply::UnloggedResult(manifest), ReadTarget::Result(job)) => {
                logged_job = None;
                let lease = Lease::start(client, request, ClientRequest::Release(job));
                let opener = small_query::download(client, &manifest).await?;
                (CatalogVersion::default(), manifest, lease, opener)
            }
            (ClientReply::NotFound, _) => return Ok(None),
            _ => return Err(unexpected_reply()),
        };
        let mut schema = decode_schema(&manifest.schema)?.as_ref().clone();
        let direct = DirectOutput::remove_from(&mut schema)?.filter(|_| name.is_none());
        let schema = if name.is_some() { without_null_types(&schema) } else { schema.into() };
        let is_from_a_query = name.is_none();
        Ok(Some(Self {
            client: client.clone(),
            version,
            name,
            wanted_replicas,
            is_from_a_query,
            direct,
            logged_job,
            origin: logged_job.and_then(|job| JobOrigin::of_result(job, &manifest.schema)),
            manifest,
            schema,
            lease,
            opener,
        }))
    }

    /// Opens a table as it was when its name was resolved. Returns `None` if that state is no longer to be had.
    pub(crate) async fn open_at(client: &Client, name: &str, state: TableState) -> Result<Option<Self>> {
        let what = ReadTarget::State(state);
        let Some(mut snapshot) = Self::try_open(client, what, Some(name.into())).await? else {
            return Ok(None);
        };
        snapshot.manifest.files.truncate(state.files as usize);
        if snapshot.state() != state {
            snapshot.close().await;
            return Ok(None);
        }
        Ok(Some(snapshot))
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    pub fn manifest(&self) -> &TableManifest {
        &self.manifest
    }

    /// Identifies these columns and rows among all versions of all tables, in any cluster.
    pub fn digest(&self) -> u64 {
        let mut digest = Xxh3Default::new();
        digest.update(&self.manifest.schema);
        self.manifest.files.iter().for_each(|file| digest.update(&file.id.0.to_le_bytes()));
        digest.digest()
    }

    pub(crate) fn state(&self) -> TableState {
        TableState { version: self.version.0, files: self.manifest.files.len() as u32 }
    }

    pub async fn close(self) {
        self.lease.release().await;
    }

    /// Returns the rows in order. The iterator blocks, so do not drive it on the runtime's own threads.
    pub fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let refusal = self.direct.as_ref().map(|_| Err(crate::output::not_stored()));
        let mut source = self.source();
        let files = std::mem::take(&mut source.files).to_vec();
        let open = prefetch_files(&files, self.opener.clone());
        let rows = files.into_iter().flat_map(move |file| -> Box<dyn Iterator<Item = _> + Send> {
            match ColumnThreads::start(&source, &file, &open) {
                Some(threads) => Box::new(threads),
                None => Box::new(read_file(&source, file, None, open.clone())),
            }
        });
        refusal.into_iter().chain(rows).map(|batch| Ok(batch?))
    }

    pub(crate) fn source(&self) -> InputTable {
        let files = self.manifest.files.iter().map(StoredFile::as_input);
        InputTable::new(InputFormat::Parquet, Vec::from_iter(files), self.schema())
    }
}

/// Reads the files in order, and casts their columns to the table's logical types.
pub(crate) fn read(
    mut source: InputTable,
    pruning: Option<PruningPredicate>,
    open: Arc<dyn FileOpener>,
) -> impl Iterator<Item = Result<RecordBatch, Failure>> + Send {
    let files = std::mem::take(&mut source.files).to_vec();
    let pruning = pruning.map(Arc::new);
    let open = prefetch_files(&files, open);
    files.into_iter().flat_map(move |file| read_file(&source, file, pruning.clone(), open.clone()))
}

fn reader_memory(schema: &SchemaRef) -> usize {
    READER_MEMORY.max(READER_MEMORY_PER_COLUMN * tidewater_datasource::leaf_count(schema))
}

pub(crate) fn read_file(
    table: &InputTable,
    file: InputFile,
    pruning: Option<Arc<PruningPredicate>>,
    open: Arc<dyn FileOpener>,
) -> impl Iterator<Item = Result<RecordBatch, Failure>> + Send + use<> {
    let schema = table.schema.clone();
    let mut scan = scan_file(table, file, reader_memory(&schema), open);
    if let Some(pruning) = pruning {
        scan = scan.with_pruning(Box::new(move |extents| pruning.may_match(extents)));
    }
    scan.with_spill_dir(&std::env::temp_dir())
        .map(move |batch| cast_to_schema(&batch.map_err(TaskError::into_client_failure)?, &schema))
}
