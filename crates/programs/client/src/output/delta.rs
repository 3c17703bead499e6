//! Output to a Delta table: an ordinary export to a new folder in the table, and then one commit that adds its files.
//!
//! Readers see only the files that the log lists. So an export that never commits changes nothing, and `VACUUM` removes
//! what a killed client has left.
//!
//! The log says which jobs have committed, but `rm -r table/*` removes it. So a request also leaves a
//! hidden receipt, after its commit. A job that has a receipt and no commit is older than the table that is there now.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use arrow::datatypes::Schema;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::{RECEIPT_PREFIX, table_format_above};
use tidewater_export::{STAGING_PREFIX, StagedFile, check_partition_columns};
use tidewater_lake::delta::{DataFile, DeltaCommit, DeltaWriter, LOG_FOLDER};
use tidewater_lake::{CommitOutcome, LakeLayout, Rejection, WrittenStatistics};
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Cause, Failure};

use super::arrival;
use super::order::{LateDelivery, PartitionAge, RequestOrder, may_be_newer};
use super::owner::{Digests, OutputRequest, Owner};
use super::partitions::{belongs_to_table, check_not_table_format};
use super::receipts::{self, Receipts};
use super::tasks::OutputLayout;
use crate::fingerprint::resolved;
use crate::{Error, Result};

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
    /// Whether the result is computed from the table, and replaces partitions of it.
    pub replaces_own_input: bool,
    /// Whether the result is computed from the table, and is appended to it.
    pub appends_to_input: bool,
}

/// When a local table came to its path. The log does not show that, since it moves with the table.
struct TableArrival {
    folder_ms: u64,
    log_ms: u64,
}

impl TableArrival {
    fn of(table: &Path, late: &LateDelivery) -> Result<Self, Failure> {
        let find = || {
            let folder_ms = arrival::table_came_ms(table)?.max(late.relinked_ms()?);
            io::Result::Ok(Self { folder_ms, log_ms: arrival::moved_ms(&table.join(LOG_FOLDER))? })
        };
        find().map_err(|error| {
            Failure::unusable_path(&error, format!("{} cannot be used: {error}", table.display()))
        })
    }

    /// Whether it came after both the job and a file that the log has with this modification time.
    fn is_after(&self, late: &LateDelivery, modified_ms: i64) -> bool {
        let modified_ms = modified_ms.try_into().unwrap_or_default();
        match modified_ms <= late.submitted_ms() {
            true => self.folder_ms.max(self.log_ms) > late.submitted_ms(),
            // A new table's log is created just after the time of its first files.
            false => self.folder_ms > modified_ms,
        }
    }
}

fn is_local(path: &Path) -> bool {
    matches!(S3Url::parse(&path.to_string_lossy()), Ok(None))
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

pub(super) fn new_data_folder(table: &Path) -> PathBuf {
    table.join(format!("{DATA_FOLDER_PREFIX}{:016x}", rand::random::<u64>()))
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
    pub fn check(
        path: &Path,
        owner: Owner,
        replaces_partitions: bool,
        adds_columns: bool,
    ) -> Result<Self, Failure> {
        let mut writer = DeltaWriter::open(&path.to_string_lossy(), replaces_partitions)?;
        writer.adds_columns = adds_columns;
        let path = &PathBuf::from(writer.folder()?);
        if !writer.exists() {
            check_free_for_table(path)?;
        }
        if writer.exists() && is_local(path) {
            arrival::record_table(path);
        }
        let transaction_id = transaction_id(&owner.name);
        let committed_version = writer.transaction_version(&transaction_id)?;
        if writer.exists()
            && committed_version.is_none()
            && let Some(failure) = late_retry_failure(path, &owner)
        {
            return Err(failure);
        }
        if committed_version.and_then(digests_in).is_some() {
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
            replaces_own_input: false,
            appends_to_input: false,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.committed_version.is_some()
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.owner.bind(request);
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
        self.owner.check_bits(&format_args!("the Delta table {}", self.path.display()), digests, DIGEST_MASK)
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

    /// Chooses a folder in the table for the files of one export. The name of a replacement's folder ends in its label.
    pub fn new_data_folder(&self) -> PathBuf {
        let mut folder = new_data_folder(&self.path).into_os_string();
        if let Some(order) = self.owner.order.filter(|_| self.replaces_partitions && !self.replaces_own_input)
        {
            folder.push(format!("-{order}"));
        }
        folder.into()
    }

    /// Leaves out the files of the partitions that a later request has replaced.
    fn due_files(&self, layout: &LakeLayout, files: Vec<DataFile>) -> Result<Vec<DataFile>, Failure> {
        let Some(late) = self.owner.late.as_ref().filter(|_| self.replaces_partitions) else {
            return Ok(files);
        };
        let is_later = |path: &str, modified_ms| age_of(late, path, modified_ms) == PartitionAge::Superseded;
        self.writer.without_partitions_that_have(is_later, layout, files)
    }

    /// Adds the files, which have been published in `folder`, to the table. If the folder `is_shared`, another attempt
    /// may commit the same files, so they are never removed.
    pub fn commit(
        &self,
        folder: &Path,
        layout: &OutputLayout,
        files: &[StagedFile],
        is_shared: bool,
    ) -> Result<()> {
        let clean_up = || {
            if !is_shared {
                remove_folder(folder)
            }
        };
        let layout = LakeLayout { schema: layout.schema.clone(), partition_by: layout.partition_names() };
        let files = self.due_files(&layout, data_files(folder, files)).inspect_err(|_| clean_up())?;
        let statistics = WrittenStatistics::read(&self.path.to_string_lossy(), &files, &layout);
        let statistics = statistics.inspect_err(|_| clean_up())?;
        let receipts = list_receipts(&self.path).inspect_err(|_| clean_up())?;
        if is_local(&self.path) {
            // The check has not recorded a table that this commit creates.
            arrival::record_table(&self.path);
        }
        let arrived = OnceCell::new();
        let check_replaced = |path: &str, modified_ms| {
            if let Some(late) = self.owner.late.as_ref().filter(|_| is_local(&self.path)) {
                let arrived = arrived.get_or_init(|| TableArrival::of(&self.path, late));
                if arrived.as_ref().map_err(Failure::clone)?.is_after(late, modified_ms) {
                    return Err(may_be_newer(&self.path));
                }
            }
            match self.owner.late.as_ref().map(|late| age_of(late, path, modified_ms)) {
                None | Some(PartitionAge::NotNewer) => Ok(()),
                // The receipts order the jobs that fill a table again.
                Some(PartitionAge::Unknown) if receipts.has_any(&self.owner) => Ok(()),
                Some(_) => Err(may_be_newer(&self.path.join(path))),
            }
        };
        let outcome = self.writer.commit(&DeltaCommit {
            transaction_id: &self.transaction_id,
            transaction_version: self.transaction_version(),
            layout: &layout,
            files: &files,
            statistics: &statistics,
            check_replaced: &check_replaced,
            submitted_ms: self
                .owner
                .late
                .as_ref()
                .filter(|_| !receipts.has_any(&self.owner))
                .map(LateDelivery::submitted_ms),
            if_table_exists: late_retry_failure(&self.path, &self.owner),
            if_partition_exists: rerun_failure(&self.path, &self.owner, &receipts),
            older_versions: older_versions(&self.path, &self.owner, &receipts),
            appends_to_input: self.appends_to_input,
            if_partition_changed: self.replaces_own_input.then(|| super::changed_meanwhile(&self.path)),
        });
        if matches!(outcome, CommitOutcome::NotApplied(_)) {
            clean_up();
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

/// `path` is that of a data file in the table's log.
fn age_of(late: &LateDelivery, path: &str, modified_ms: i64) -> PartitionAge {
    let label =
        || RequestOrder::parse(path.strip_prefix(DATA_FOLDER_PREFIX)?.split_once('/')?.0.split_once('-')?.1);
    late.age_of_file(label(), modified_ms.try_into().unwrap_or_default())
}

/// A job that wrote to the folder before it was a table may only create the table. One that exists may have the job's
/// rows already, or newer ones, and its log would not say so.
fn late_retry_failure(path: &Path, owner: &Owner) -> Option<Failure> {
    Receipts::list(path).is_ok_and(|it| it.has_written_plain_files(owner)).then(|| {
        Failure::invalid(format!(
            "{} wrote to {} before that became a Delta table, whose rows may be newer: use a new request id to \
             write there again",
            owner.name,
            path.display()
        )).because(Cause::Undeliverable)
    })
}

/// A job whose commit is no longer in the log may only fill partitions that have no rows, unless all rows are older.
fn rerun_failure(path: &Path, owner: &Owner, receipts: &Receipts) -> Option<Failure> {
    receipts.has_any(owner).then(|| {
        Failure::invalid(format!(
            "{} wrote to {} before, which the table's log no longer shows, and the rows that its partitions have now \
             may be newer: use a new request id to write there again",
            owner.name,
            path.display()
        )).because(Cause::Undeliverable)
    })
}

/// Counts the table's versions, from the first on, that were committed by jobs which first wrote here before the owner
/// did. The count ends at a version that cannot be read.
fn older_versions(path: &Path, owner: &Owner, receipts: &Receipts) -> u64 {
    let older: HashSet<_> = receipts.jobs_before(owner).map(transaction_id).collect();
    let names_older_job = |line: &str| {
        let id = line.strip_prefix(r#"{"txn":{"appId":""#).and_then(|rest| rest.split_once('"'));
        id.is_some_and(|(id, _)| older.contains(id))
    };
    let is_older = |version: &u64| {
        read_text(&path.join(LOG_FOLDER).join(format!("{version:020}.json")))
            .is_some_and(|commit| commit.lines().any(names_older_job))
    };
    (0..older.len() as u64).take_while(is_older).count() as u64
}

pub(super) fn transaction_id(job: &str) -> String {
    format!("Tidewater {job}")
}

fn read_text(path: &Path) -> Option<String> {
    match S3Url::parse(&path.to_string_lossy()).ok()? {
        Some(url) => url.read_version().ok().map(|(text, _)| text),
        None => fs::read_to_string(path).ok(),
    }
}

pub(super) fn list_receipts(path: &Path) -> Result<Receipts> {
    match S3Url::parse(&path.to_string_lossy())? {
        Some(url) => Ok(Receipts::list_in_s3(&url)?),
        None => Ok(Receipts::list(path).unwrap_or_default()),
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
