//! Output to a Delta table: an ordinary export to a new folder in the table, and then one commit that adds its files.
//!
//! Readers see only the files that the log lists. So an export that never commits changes nothing, and `VACUUM` removes
//! what a killed client has left.
//!
//! The log says which jobs have committed, but `rm -r table/*` removes it. So a request also leaves a
//! hidden receipt, after its commit. A job that has a receipt and no commit is older than the table that is there now, and is refused.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use arrow::datatypes::Schema;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::{RECEIPT_PREFIX, table_format_above};
use tidewater_export::{STAGING_PREFIX, StagedFile, check_partition_columns};
use tidewater_lake::delta::{DataFile, DeltaCommit, DeltaWriter, LOG_FOLDER, LateDelivery};
use tidewater_lake::{CommitOutcome, LakeLayout, Rejection, WrittenStatistics};
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Cause, Failure};

use super::baseline::{self, Baseline};
use super::owner::{Delivery, Digests, OutputRequest, Owner};
use super::partitions::{belongs_to_table, check_not_table_format, unusable};
use super::permit::{Permit, published_before};
use super::receipts::{self, Receipts};
use super::tasks::OutputLayout;
use crate::fingerprint::resolved;
use crate::{Error, Result, run_blocking};

const DATA_FOLDER_PREFIX: &str = "tidewater-";
/// A transaction's version holds this many bits of each of the request's two digests.
const DIGEST_BITS: u32 = 31;
const DIGEST_MASK: u64 = (1 << DIGEST_BITS) - 1;
/// The version of an append without a request id. That of a replacement is zero, as both were in release 0.3.1.
const PLAIN_APPEND: i64 = 1;

/// Every method blocks.
#[derive(Clone)]
pub(super) struct DeltaTable {
    /// Its links are resolved, so that the files go to the table that gets the commit.
    pub path: PathBuf,
    pub writer: DeltaWriter,
    transaction_id: String,
    replaces_partitions: bool,
    pub owner: Owner,
    /// The version with which the owner had already committed when the table was checked.
    committed_version: Option<i64>,
    /// Whether the owner had a receipt here, and no commit.
    has_lost_commit: bool,
    /// Whether the result is computed from the table, and replaces partitions of it.
    pub replaces_own_input: bool,
    /// Whether the result is computed from the table, and is appended to it.
    pub appends_to_input: bool,
    /// Whether the job has read the table, and found exactly the files that it had when it was checked. Those are then its baseline.
    pub has_files_of_input: bool,
}

/// Lists the names in a local folder or in S3, or at least the first of them. A missing folder has none.
fn children(path: &Path) -> Result<Vec<String>, Failure> {
    let Some(url) = S3Url::parse(&path.to_string_lossy())? else {
        return match fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Ok(entries) => {
                Ok(entries.iter().map(|entry| entry.file_name().to_string_lossy().into()).collect())
            }
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(Vec::new())
            }
            Err(error) => Err(Failure::invalid(format!("{} cannot be used: {error}", path.display()))),
        };
    };
    let prefix = if url.key().is_empty() { String::new() } else { format!("{}/", url.key()) };
    Ok(url.list_children(&prefix).map_err(S3Error::into_client_failure)?.names)
}

pub(super) fn is_table(path: &Path) -> Result<bool, Failure> {
    Ok(!children(&path.join(LOG_FOLDER))?.is_empty())
}

pub(super) fn check_free_for_table(path: &Path) -> Result<(), Failure> {
    // An earlier attempt to create the table may have left its own folders, and an emptied folder keeps its receipts.
    let is_ours = |name: &String| {
        [LOG_FOLDER, DATA_FOLDER_PREFIX, STAGING_PREFIX, RECEIPT_PREFIX].iter().any(|it| name.starts_with(it))
    };
    if !children(path)?.iter().all(is_ours) {
        let path = path.display();
        return Err(Failure::invalid(format!(
            "the output folder {path} is not empty, and is not a Delta table"
        )));
    }
    check_not_inside_a_table(path)
}

/// Comes before a new table's first data folder, which readers would otherwise take for plain files. In S3, its name and marker show it.
pub(super) async fn create_log_folder(table: &Path) -> Result<()> {
    if S3Url::parse(&table.to_string_lossy())?.is_some() {
        return Ok(());
    }
    let table = table.to_owned();
    run_blocking(move || {
        let created =
            fs::create_dir_all(table.join(LOG_FOLDER)).and_then(|()| tidewater_sys::sync_folder(&table));
        Ok(created.map_err(|error| unusable(&table, &error))?)
    })
    .await
}

/// The random number in the name of a data folder.
pub(super) fn nonce_of(folder: &Path) -> Result<u64, Failure> {
    let name = folder.file_name().expect("it is in the table").to_string_lossy();
    tidewater_lake::data_folder_nonce(&name)
        .ok_or_else(|| Failure::internal(format!("{name} is not the name of a data folder")))
}

pub(super) fn has_data_folder(parent: &Path, nonce: u64) -> Result<bool> {
    let start = tidewater_lake::data_folder_start(nonce);
    Ok(match S3Url::parse(&parent.to_string_lossy())? {
        Some(url) => !url.list_prefix(url.join(&start).key())?.is_empty(),
        None => children(parent)?.iter().any(|name| name.starts_with(&start)),
    })
}

/// Describes the files of a data folder, with paths from its parent.
pub(super) fn data_files(folder: &Path, files: &[StagedFile]) -> Vec<DataFile> {
    let name = folder.file_name().expect("it is in the table").to_string_lossy();
    let describe = |file: &StagedFile| DataFile {
        path: format!("{name}/{}", file.path),
        partition: file.partition.clone(),
        rows: file.rows,
        size: file.size.0,
    };
    files.iter().map(describe).collect()
}

/// The outer table would ignore the files of the new one, and its clean-up would delete them.
fn check_not_inside_a_table(path: &Path) -> Result<(), Failure> {
    let path = path.to_string_lossy();
    let Some(url) = S3Url::parse(&path)? else { return check_not_table_format(resolved(&path).parent()) };
    let parent = path.trim_end_matches('/').rsplit_once('/').filter(|_| !url.key().is_empty());
    if let Some((parent, _)) = parent
        && let Some(parent) = S3Url::parse(parent)?
        && let Some((root, format)) = table_format_above(&parent)?
    {
        return Err(belongs_to_table(&root, format));
    }
    Ok(())
}

impl DeltaTable {
    pub fn check(path: &Path, owner: Owner, replaces_partitions: bool, adds_columns: bool) -> Result<Self> {
        // A receipt follows its commit, so in this order none is found without that commit.
        let has_receipt = list_receipts(path).map(|it| it.has_any(&owner));
        let mut writer = DeltaWriter::open(&path.to_string_lossy(), replaces_partitions)?;
        writer.adds_columns = adds_columns;
        let path = &PathBuf::from(writer.folder()?);
        if !writer.exists() {
            check_free_for_table(path)?;
        }
        let transaction_id = transaction_id(&owner.name);
        let committed_version = writer.transaction_version(&transaction_id)?;
        let has_lost_commit = committed_version.is_none() && has_receipt.clone()?;
        if matches!(has_receipt, Ok(false)) && committed_version.and_then(digests_in).is_some() {
            // The attempt that committed may have been killed before its receipt. This one may lack the right to write.
            _ = record_commit(path, &owner, true);
        }
        Ok(Self {
            path: path.into(),
            writer,
            transaction_id,
            replaces_partitions,
            owner,
            committed_version,
            has_lost_commit,
            replaces_own_input: false,
            appends_to_input: false,
            has_files_of_input: false,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.committed_version.is_some()
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.owner.bind(request);
        if self.has_lost_commit {
            return Err(published_before(&self.shown()));
        }
        self.committed_version.map_or(Ok(()), |version| self.check_request(version))
    }

    /// See [`super::OutputLocation::bind_to_own_reader`].
    pub fn bind_to_own_reader(&mut self, without_output: RequestFingerprint) -> bool {
        self.owner.set_lasting_digest(without_output);
        self.owner.has_lasting_digest(self.committed_version.and_then(digests_in), DIGEST_MASK)
    }

    /// Identifies the request, if the owner is a job with a request id.
    fn transaction_version(&self) -> i64 {
        let Some(digests) = self.owner.digests() else {
            return if self.replaces_partitions { 0 } else { PLAIN_APPEND };
        };
        let [high, low] = digests.map(|digest| digest & DIGEST_MASK);
        (high << DIGEST_BITS | low) as i64
    }

    fn check_request(&self, transaction_version: i64) -> Result<()> {
        if transaction_version == PLAIN_APPEND && self.replaces_partitions {
            let first = format!("the command that delivered this job to {}", self.path.display());
            return Err(super::write_mode::refusal(&first, "did not have --replace-partitions").into());
        }
        let digests = digests_in(transaction_version);
        if self.owner.has_lasting_digest(digests, DIGEST_MASK) {
            return Ok(());
        }
        self.owner.check_bits(&self.shown(), digests, DIGEST_MASK)
    }

    fn shown(&self) -> String {
        format!("the Delta table {}", self.path.display())
    }

    pub fn layout(&self, result: &Schema, partition_by: &[String]) -> Result<OutputLayout, Failure> {
        let LakeLayout { schema, partition_by } = self.writer.layout(result, partition_by)?;
        if self.replaces_partitions && partition_by.is_empty() {
            return Err(Failure::invalid(format!(
                "the Delta table {} has no partitions, so --replace-partitions would replace all of its rows. To do \
                 that, use INSERT OVERWRITE. A new table gets partitions from --partition-by",
                self.path.display()
            )));
        }
        Ok(OutputLayout { partition_columns: check_partition_columns(&schema, &partition_by)?, schema })
    }

    /// Chooses a folder in the table for the files of one export.
    pub fn new_data_folder(&self) -> PathBuf {
        self.path.join(self.writer.data_folder_name(rand::random()))
    }

    /// Says what a late replacement must find, or fails if the request has found no Delta table here but other rows.
    fn late_delivery(&self) -> Result<Option<LateDelivery>, Failure> {
        let (Delivery::Late(first), true) = (&self.owner.delivery, self.replaces_partitions) else {
            return Ok(None);
        };
        let (since, refusal) = match first {
            Baseline::Unknown if self.has_files_of_input => return Ok(None),
            Baseline::Unknown => (None, baseline::unproven(&self.path)),
            Baseline::Delta(state) => (state.clone(), baseline::changed(&self.path)),
            Baseline::Folder(state) if state.is_empty() => (None, baseline::changed(&self.path)),
            Baseline::Folder(_) => return Err(baseline::changed(&self.path)),
        };
        Ok(Some(LateDelivery { since, refusal }))
    }

    /// Gets the permit to commit the files in `folder`. The transaction id keeps two attempts from both committing to one log. So an
    /// earlier attempt's ticket can be taken over for as long as the table has that attempt's files.
    fn obtain_permit(&self, folder: &Path, permit: &mut Permit) -> Result<()> {
        if list_receipts(&self.path)?.has_any(&self.owner) {
            return Err(published_before(&self.shown()));
        }
        permit.obtain(&self.shown(), [nonce_of(folder)?, 0], |earlier| {
            has_data_folder(&self.path, earlier.folder)
        })
    }

    /// Adds the files, which have been published in `folder`, to the table. If the folder `is_shared`, another attempt
    /// may commit the same files, so they are never removed.
    pub fn commit(
        &self,
        folder: &Path,
        layout: &OutputLayout,
        files: &[StagedFile],
        is_shared: bool,
        permit: &mut Permit,
    ) -> Result<()> {
        let clean_up = || {
            if !is_shared {
                remove_folder(folder)
            }
        };
        let layout = LakeLayout { schema: layout.schema.clone(), partition_by: layout.partition_names() };
        let files = data_files(folder, files);
        let statistics = WrittenStatistics::read(&self.path.to_string_lossy(), &files, &layout);
        let statistics = statistics.inspect_err(|_| clean_up())?;
        let late = self.late_delivery().inspect_err(|_| clean_up())?;
        match self.obtain_permit(folder, permit) {
            Err(refusal @ Error::Failed(_)) => return Err(refusal).inspect_err(|_| clean_up()),
            Err(refusal @ Error::AlreadyPublished(_)) => {
                clean_up();
                let latest = DeltaWriter::open(&self.path.to_string_lossy(), false)?;
                return self.check_request(latest.transaction_version(&self.transaction_id)?.ok_or(refusal)?);
            }
            outcome => outcome?,
        }
        let outcome = self.writer.commit(&DeltaCommit {
            transaction_id: &self.transaction_id,
            transaction_version: self.transaction_version(),
            layout: &layout,
            files: &files,
            statistics: &statistics,
            late,
            appends_to_input: self.appends_to_input,
            if_partition_changed: self.replaces_own_input.then(|| super::changed_meanwhile(&self.path)),
        });
        // The cluster keeps the ticket of an attempt that has followed another, so a retry will look for these files.
        let may_be_retried =
            |failure: &Failure| permit.has_taken_over() && failure.cause != Cause::Undeliverable;
        match &outcome {
            CommitOutcome::NotApplied(Rejection::Failed(failure)) if may_be_retried(failure) => {}
            CommitOutcome::NotApplied(_) => clean_up(),
            _ => {}
        }
        match outcome {
            CommitOutcome::Applied => {}
            CommitOutcome::NotApplied(Rejection::Recorded(version)) => self.check_request(version)?,
            CommitOutcome::NotApplied(Rejection::Failed(failure)) => return Err(failure.into()),
            CommitOutcome::NotApplied(Rejection::Overtaken | Rejection::Redefined | Rejection::NameTaken) => {
                return Err(Failure::invalid(format!(
                    "the query reads {}, and another writer has changed its rows, so nothing was written. Run the \
                     statement again, with a new request id if it has one, or use INSERT, which starts again by itself",
                    self.path.display()
                )).because(Cause::Undeliverable).into());
            }
            CommitOutcome::Unknown(failure) => {
                return Err(Error::CommitUnknown(format!("{failure}. {}", self.how_to_repeat())));
            }
        }
        if self.owner.digests().is_none() {
            return Ok(());
        }
        record_commit(&self.path, &self.owner, false)
    }

    fn how_to_repeat(&self) -> String {
        if self.owner.digests().is_some() {
            return "Repeating it is safe".into();
        }
        format!(
            "Without --request-id, running the statement again could add its rows twice. The commit was made if the \
             table's log has the transaction \"{}\"{}",
            self.transaction_id,
            // That command would not notice what others have written since the query read the table.
            if self.replaces_own_input || self.appends_to_input {
                ""
            } else {
                ", which `job wait --output` checks"
            }
        )
    }
}

pub(super) fn transaction_id(job: &str) -> String {
    format!("Tidewater {job}")
}

fn list_receipts(path: &Path) -> Result<Receipts> {
    match S3Url::parse(&path.to_string_lossy())? {
        Some(url) => Ok(Receipts::list_in_s3(&url).map_err(S3Error::into_client_failure)?),
        None => Ok(Receipts::list(path).map_err(|error| unusable(path, &error))?),
    }
}

fn record_commit(path: &Path, owner: &Owner, is_late: bool) -> Result<()> {
    match S3Url::parse(&path.to_string_lossy())? {
        Some(url) => receipts::record_delta_commit_in_s3(&url, owner, is_late)
            .map_err(|error| Error::OutputUnknown(error.to_string())),
        None => {
            receipts::record_delta_commit(path, owner, is_late).map_err(|error| Error::unknown(path, error))
        }
    }
}

fn digests_in(transaction_version: i64) -> Option<Digests> {
    let version = transaction_version as u64;
    (transaction_version > PLAIN_APPEND).then_some([version >> DIGEST_BITS, version & DIGEST_MASK])
}

/// Errors are ignored, since no reader sees these files.
pub(super) fn remove_folder(folder: &Path) {
    match S3Url::parse(&folder.to_string_lossy()) {
        Ok(Some(url)) => {
            _ = url.list().and_then(|objects| objects.iter().try_for_each(|object| object.url.delete()))
        }
        _ => _ = fs::remove_dir_all(folder),
    }
}
