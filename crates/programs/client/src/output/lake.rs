//! The Delta or Iceberg table that a statement changes. The rows of its last job are exported to a new folder in the table,
//! and one commit then swaps them for the files that they replace.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_control::protocol::change_conflict;
use tidewater_datasource::{LakeVersion, PathOpener};
use tidewater_export::check_partition_columns;
use tidewater_lake::{
    ChangeIntent, CommitOutcome, FileSwap, LakeLayout, LakeWriter, Rejection, WrittenStatistics,
};
use tidewater_types::{Failure, JobId};
use xxhash_rust::xxh3::xxh3_64;

use super::delta::{
    check_free_for_table, create_log_folder, data_files, has_data_folder, nonce_of, remove_folder,
    transaction_id,
};
use super::dispatch::{ExportDispatcher, ExportSummary};
use super::tasks::{ExportSources, OutputLayout};
use super::{JobStaging, write_data_folder};
use crate::planner::ChangeEffect;
use crate::{
    Error, Planner, PreparedJob, PublicationRecord, QueryEnvironment, Result, TableSnapshot, run_blocking,
};

/// A table that was opened before the statement read it, and that allows its change.
pub(crate) struct LakeTarget {
    pub name: String,
    writer: LakeWriter,
    pub intent: ChangeIntent,
    layout: LakeLayout,
    pub partition_columns: Vec<usize>,
    folder: PathBuf,
    staging: Option<JobStaging>,
}

/// Files that no reader sees yet.
pub(crate) struct WrittenSwap {
    pub swap: Arc<FileSwap>,
    read: Option<LakeVersion>,
    pub export: Option<ExportSummary>,
    folder: PathBuf,
    /// Whether the folder exists, if only until the commit.
    has_folder: bool,
}

impl WrittenSwap {
    pub fn changes_table(&self) -> bool {
        self.swap.intent.defines_table() || !self.swap.added.is_empty() || !self.swap.removed.is_empty()
    }

    fn parent(&self) -> &Path {
        self.folder.parent().expect("it is in the table")
    }

    fn digest_of_parent(&self) -> [u8; 8] {
        xxh3_64(self.parent().as_os_str().as_encoded_bytes()).to_le_bytes()
    }

    /// Names the folder that has the new files, or is empty if there is none. The cluster stores this, so its layout never changes.
    pub fn trace(&self) -> Result<Vec<u8>> {
        Ok(match self.has_folder {
            false => Vec::new(),
            true => [self.digest_of_parent(), nonce_of(&self.folder)?.to_le_bytes()].concat(),
        })
    }

    /// Whether the attempt with this [trace](Self::trace) wrote its files beside these, and they are gone.
    pub async fn finds_removed(&self, trace: &[u8]) -> Result<bool> {
        let Some(&nonce) = trace.strip_prefix(&self.digest_of_parent()).and_then(<[u8]>::first_chunk) else {
            return Ok(false);
        };
        let parent = self.parent().to_owned();
        run_blocking(move || Ok(!has_data_folder(&parent, u64::from_le_bytes(nonce))?)).await
    }

    pub async fn discard(&self) {
        let folder = self.folder.clone();
        _ = tokio::task::spawn_blocking(move || remove_folder(&folder)).await;
    }
}

pub(crate) async fn open_lake_table(
    path: &str,
    environment: &QueryEnvironment,
) -> Result<Option<LakeWriter>> {
    let path = path.to_owned();
    environment.look_at_storage(move |allowed| Ok(LakeWriter::open(&path, &allowed)?)).await
}

/// The id under which a table records the commit of a statement. An export of that job would have the same.
pub(crate) fn commit_id(job: JobId) -> String {
    transaction_id(&format!("job {job}"))
}

impl LakeTarget {
    pub async fn prepare(
        name: String,
        mut writer: LakeWriter,
        intent: ChangeIntent,
        environment: &QueryEnvironment,
    ) -> Result<Self> {
        environment
            .look_at_storage(move |_| {
                let layout = writer.prepare(&intent)?;
                if matches!(&writer, LakeWriter::Delta(table) if !table.exists()) {
                    check_free_for_table(Path::new(&writer.data_folder()?))?;
                }
                let partition_columns = check_partition_columns(&layout.schema, &layout.partition_by)?;
                let folder = Path::new(&writer.data_folder()?).join(writer.data_folder_name(rand::random()));
                Ok(Self { name, writer, intent, layout, partition_columns, folder, staging: None })
            })
            .await
    }

    /// The version that the table had when it was opened.
    pub fn version(&self) -> Option<LakeVersion> {
        self.writer.version()
    }

    fn output_layout(&self) -> OutputLayout {
        OutputLayout { schema: self.layout.schema.clone(), partition_columns: self.partition_columns.clone() }
    }

    /// Lets the job write its rows straight to the table's folder. No other client comes for them, since a retry runs its own job.
    pub async fn stage_directly(&mut self, job: &mut PreparedJob) -> Result<()> {
        let layout = self.output_layout();
        self.staging = JobStaging::create(job, self.folder.clone(), |_| Ok(layout), true).await?;
        Ok(())
    }

    pub async fn discard_staging(&mut self) {
        if let Some(staging) = self.staging.take() {
            _ = staging.discard().await;
        }
    }

    pub async fn write(
        &self,
        rows: Option<&TableSnapshot>,
        effect: ChangeEffect,
        job: JobId,
        digest: i64,
    ) -> Result<WrittenSwap> {
        let root = self.writer.data_folder()?;
        let folder = self.folder.clone();
        let layout = self.output_layout();
        let mut added = Vec::new();
        let mut export = None;
        let is_delta = matches!(self.writer, LakeWriter::Delta(_));
        // A retry goes on only if it finds this folder, so even a write without rows has it until its commit.
        let needs_folder = digest != 0 && (is_delta || self.version().is_none());
        if is_delta && self.version().is_none() {
            create_log_folder(Path::new(&root)).await?;
        }
        if let Some(rows) = rows.filter(|rows| rows.manifest().rows() > 0) {
            let dispatcher = ExportDispatcher::for_snapshot(rows).await?;
            let sources = ExportSources::of_snapshot(rows).await?;
            added = data_files(
                &folder,
                &write_data_folder(&folder, sources, &layout, &dispatcher, &|_| {}).await?,
            );
            added.retain(|file| file.rows > 0);
            export = Some(dispatcher.into_summary());
        } else if needs_folder || is_delta {
            // Even an empty export creates the table's folder, and checks that S3 has the conditional writes that a commit needs.
            let schema = Arc::new(layout.schema.clone());
            let sources = run_blocking(move || ExportSources::spool(schema, std::iter::empty())).await?;
            write_data_folder(
                &folder,
                sources,
                &layout,
                &ExportDispatcher::local(Arc::new(PathOpener)),
                &|_| {},
            )
            .await?;
        }
        let (intent, layout) = (self.intent.clone(), self.layout.clone());
        run_blocking(move || {
            let has_folder = needs_folder || !added.is_empty();
            if !has_folder {
                remove_folder(&folder);
            }
            if let Some(balance) = &effect.balance {
                balance
                    .check(added.iter().map(|file| file.rows).sum())
                    .inspect_err(|_| remove_folder(&folder))?;
            }
            let statistics =
                WrittenStatistics::read(&root, &added, &layout).inspect_err(|_| remove_folder(&folder))?;
            let ChangeEffect { removed_files: removed, read, .. } = effect;
            let swap = FileSwap {
                intent,
                layout,
                id: commit_id(job),
                digest,
                reads_table: read.is_some(),
                removed,
                added,
                statistics,
            };
            Ok(WrittenSwap { swap: swap.into(), read, export, folder, has_folder })
        })
        .await
    }

    pub fn keeps_abandoned_commits(&self) -> bool {
        matches!(self.writer, LakeWriter::Iceberg(_))
    }

    /// Refuses a request that has [an abandoned commit](LakeWriter::abandoned_commit).
    pub async fn check_not_rolled_back(&self, written: &WrittenSwap) -> Result<()> {
        let (writer, swap) = (self.writer.clone(), written.swap.clone());
        let found = run_blocking(move || Ok(writer.abandoned_commit(&swap.id)?)).await;
        let Some(location) = found.map_err(Error::for_now)? else { return Ok(()) };
        Err(Error::AlreadyPublished(format!(
            "\"{}\" does not record this request, but {location} does. Either an earlier attempt has committed and older \
             metadata has been registered since, or that commit has failed in the catalog. This attempt changed nothing, and \
             nor will a retry. Only if it should run again, use a new request id",
            self.name
        )))
    }

    /// See [`LakeWriter::note_request`].
    pub async fn note_request(&self, written: &WrittenSwap) {
        let (writer, swap) = (self.writer.clone(), written.swap.clone());
        _ = tokio::task::spawn_blocking(move || writer.note_request(&swap.id)).await;
    }

    /// Returns the digest that another attempt has recorded, if one was faster. `planner` has the statement. `withdrawal` runs
    /// if no attempt is known to have committed, and this one certainly has not.
    pub async fn commit(
        &self,
        written @ WrittenSwap { swap, read, .. }: &WrittenSwap,
        planner: &Planner,
        record: &PublicationRecord,
        accepts_existing: bool,
        withdrawal: impl Future<Output = ()>,
    ) -> Result<Option<i64>> {
        // A request that changes nothing is recorded too, since a retry might find rows to change.
        if !written.changes_table() && swap.digest == 0 {
            return Ok(None);
        }
        let mut read = read.clone();
        let mut revalidations = 0;
        let rejection = loop {
            let pending = record.begin()?;
            let (writer, sent) = (self.writer.clone(), swap.clone());
            let rejection = match run_blocking(move || Ok(writer.commit(&sent, read.as_ref()))).await? {
                CommitOutcome::Applied => {
                    pending.settle(true);
                    if written.has_folder && swap.added.is_empty() {
                        written.discard().await;
                    }
                    return Ok(None);
                }
                CommitOutcome::NotApplied(rejection) => rejection,
                CommitOutcome::Unknown(failure) => return Err(unknown(&failure, swap)),
            };
            pending.settle(false);
            if rejection != Rejection::Overtaken
                || self.intent.defines_table()
                || revalidations == MAX_REVALIDATIONS
            {
                break rejection;
            }
            revalidations += 1;
            read = planner.revalidate_change().await.unwrap_or(None);
            if read.is_none() {
                break rejection;
            }
        };
        match rejection {
            Rejection::NameTaken => {}
            Rejection::Recorded(_) => written.discard().await,
            _ => withdrawal.await,
        }
        match rejection {
            Rejection::Recorded(digest) => Ok(Some(digest)),
            // A proxy may have sent the creation twice, and the first table may have been renamed in between.
            Rejection::NameTaken if !accepts_existing => Err(Error::CommitUnknown(format!(
                "the table \"{}\" exists already. Another client has most likely created it first, but this statement's own \
                 table may have been created and renamed. Look for that before you run it under another name",
                self.name
            ))),
            Rejection::Overtaken | Rejection::Redefined | Rejection::NameTaken => {
                Err(change_conflict(&self.name).into())
            }
            Rejection::Failed(failure) => Err(failure.into()),
        }
    }
}

/// How many changes to other files a commit lets pass before its statement starts again.
const MAX_REVALIDATIONS: u32 = 100;

fn unknown(failure: &Failure, swap: &FileSwap) -> Error {
    Error::CommitUnknown(match swap.digest {
        0 => format!(
            "{failure}. Without --request-id, running the statement again could apply it twice. It was applied if the table's \
             history has \"{}\". If some of that history has expired, look at the rows",
            swap.id
        ),
        _ => format!("{failure}. Repeating it is safe"),
    })
}
