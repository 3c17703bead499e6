//! Commits Parquet files to a Delta table, as one version that appends them or replaces their partitions.
//!
//! A commit is a conditional put of the next file of the log. If another writer has taken that version, the commit is
//! built again on the new snapshot. That is serializable if what it writes does not depend on the table's rows.
//! Otherwise it fails if the partitions that it replaces have changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::Schema;
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::engine_data::FilteredEngineData;
use delta_kernel::scan::state::{DvInfo, ScanFile};
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::table_features::{ColumnMappingMode, TableFeature};
use delta_kernel::transaction::create_table::{CreateTableTransaction, create_table};
use delta_kernel::transaction::data_layout::DataLayout;
use delta_kernel::transaction::{CommitResult, Transaction, UpdateTableOperation};
use delta_kernel::{KernelError, KernelResult};
use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, TableOperation};

use super::add_actions::{NewFiles, is_lost_by_vacuum};
use super::committer::CountingCommitter;
use super::definition::Definition;
use super::dropped::without_stale_mark;
use super::engine::DeltaEngine;
use super::features::{needs_local_times, protocol_with, unsupported_feature, with_protocol};
use super::late_delivery::LateDelivery;
use super::layout::kernel_schema;
use super::local_times::TimeOptions;
use super::partition_set::PartitionSet;
use crate::change::SwapTarget;
use crate::commit::{self, CommitOutcome, CommitRecord, Rejection, Reply, SentCommit, TableHistory};
use crate::own_files::OwnFiles;
use crate::{LakeLayout, WrittenStatistics};

pub(super) const ENGINE_INFO: &str = concat!("Tidewater/", env!("CARGO_PKG_VERSION"));
/// The settings that change what any commit must contain.
const COMMIT_SETTINGS: [&str; 6] = [
    super::COLUMN_MAPPING_SETTING,
    "delta.enableInCommitTimestamps",
    "delta.enableRowTracking",
    "delta.enableIcebergCompatV1",
    "delta.enableIcebergCompatV2",
    "delta.enableIcebergCompatV3",
];
/// Spark honors the older name too.
const CHANGE_FEED_SETTINGS: [&str; 2] = ["delta.enableChangeDataFeed", "delta.enableChangeDataCapture"];
const CHANGE_FEED_COLUMNS: [&str; 3] = ["_change_type", "_commit_version", "_commit_timestamp"];
/// The settings that forbid replacing partitions.
const REMOVAL_SETTINGS: [&str; 2] = ["delta.appendOnly", "delta.enableChangeDataFeed"];

const LOCAL_TIMES: [TableFeature; 1] = [TableFeature::TimestampWithoutTimezone];

/// The path of each data file, with its deletion vector and its modification time.
pub(super) type LiveFiles = BTreeMap<String, (DvInfo, i64)>;

pub struct DataFile {
    /// The path relative to the table, as it is in the storage.
    pub path: String,
    /// The value of each of the layout's partition columns.
    pub partition: Vec<Option<String>>,
    pub rows: u64,
    pub size: u64,
}

pub struct DeltaCommit<'a> {
    pub transaction_id: &'a str,
    /// This is recorded with the id. See [`DeltaWriter::transaction_version`].
    pub transaction_version: i64,
    pub layout: &'a LakeLayout,
    pub files: &'a [DataFile],
    pub statistics: &'a WrittenStatistics,
    /// Present if a client that has not begun the request replaces partitions.
    pub late: Option<LateDelivery>,
    /// If the rows were computed from the table, this is how the commit fails if a partition that it replaces has
    /// changed since the table was opened.
    pub if_partition_changed: Option<Failure>,
    /// Whether it appends rows that were computed from the table, since that was opened.
    pub appends_to_input: bool,
}

/// A table that may not exist yet, with the snapshot that it had when it was opened.
#[derive(Clone)]
pub struct DeltaWriter {
    pub(super) table: DeltaEngine,
    pub(super) snapshot: Option<SnapshotRef>,
    pub(super) is_dropped: bool,
    /// The id that the table gets if this writer creates it. Its first files are named for that.
    pub(super) new_id: String,
    /// An export then replaces the partitions that it has files for.
    pub(super) removes_files: bool,
    /// Whether it rewrites rows that another engine has accepted, perhaps by laxer rules than Spark's.
    pub(super) copies_rows: bool,
    /// Whether the table gains the columns that only a result has.
    pub adds_columns: bool,
    pub(crate) times: TimeOptions,
}

/// What a commit to an existing table declares about itself.
pub(super) struct UpdateKind<'a> {
    pub operation: UpdateTableOperation,
    pub is_blind_append: bool,
    /// The table gains those that it lacks.
    pub columns: Option<&'a Schema>,
}

impl UpdateKind<'_> {
    pub(super) const WRITE: Self =
        Self { operation: UpdateTableOperation::Write, is_blind_append: false, columns: None };
}

impl DeltaWriter {
    /// Fails if the table has a feature that this writer would not honor.
    pub fn open(path: &str, replaces_partitions: bool) -> Result<Self, Failure> {
        let writer = Self {
            removes_files: replaces_partitions,
            ..Self::open_unchecked(path, &AllowedPaths::unrestricted())?
        };
        writer.check_not_dropped()?;
        writer.check_features()?;
        writer.rehearse_removal()?;
        Ok(writer)
    }

    pub(crate) fn open_unchecked(path: &str, allowed: &AllowedPaths) -> Result<Self, Failure> {
        Self {
            table: DeltaEngine::open(path, allowed)?,
            snapshot: None,
            is_dropped: false,
            new_id: crate::storage::new_uuid(),
            removes_files: false,
            copies_rows: false,
            adds_columns: false,
            times: TimeOptions::default(),
        }
        .reopened()
    }

    /// Where the table was when it was opened, even if a link in its path has been changed since.
    pub fn folder(&self) -> Result<String, Failure> {
        self.table.folder()
    }

    pub(crate) fn allowed(&self) -> &AllowedPaths {
        &self.table.allowed
    }

    pub(crate) fn next_version(&self) -> i64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.version() as i64 + 1)
    }

    /// The kernel says only in a commit whether it can remove a table's files, so this makes one that is never sent.
    pub(super) fn rehearse_removal(&self) -> Result<(), Failure> {
        let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.removes_files) else { return Ok(()) };
        let rehearse = || {
            let mut update = self.begin_update(snapshot, UpdateKind::WRITE, &CountingCommitter::dry_run())?;
            for metadata in snapshot
                .clone()
                .scan_builder()
                .without_row_transforms()
                .build()?
                .scan_metadata(&*self.table.engine)?
                .take(1)
            {
                update.remove_files(metadata?.scan_files);
            }
            update.commit(&*self.table.engine).map(drop)
        };
        rehearse().map_err(|error| self.table.failure(error))
    }

    /// Refuses a table to which no commit can be made, even one without files.
    pub(super) fn check_protocol(&self) -> Result<(), Failure> {
        let Some(snapshot) = &self.snapshot else { return Ok(()) };
        self.table.check_settings(snapshot, &COMMIT_SETTINGS)?;
        let refusal =
            |feature| self.refuse(&format!("has the writer feature {feature}, which is not supported"));
        unsupported_feature(snapshot).map(refusal).map_or(Ok(()), Err)
    }

    pub(super) fn check_features(&self) -> Result<(), Failure> {
        let Some(snapshot) = &self.snapshot else { return Ok(()) };
        self.check_protocol()?;
        if self.removes_files {
            self.table.check_settings(snapshot, &REMOVAL_SETTINGS)?;
        }
        let properties = snapshot.table_properties();
        if snapshot.table_configuration().column_mapping_mode() != ColumnMappingMode::None {
            return Err(self.refuse("uses column mapping, which Tidewater cannot write"));
        } else if self.removes_files && properties.append_only == Some(true) {
            return Err(self.refuse("is append-only, so none of its rows can be replaced or deleted"));
        } else if self.removes_files && self.has_change_feed() {
            return Err(self.refuse("has a change data feed, to which Tidewater can only append"));
        }
        let failure = |error| self.table.failure(error);
        let clustering = snapshot.get_physical_clustering_columns(&*self.table.engine).map_err(failure)?;
        if clustering.is_some_and(|columns| !columns.is_empty()) {
            return Err(self.refuse("is clustered (CLUSTER BY), which Tidewater cannot write"));
        }
        let update = self.begin_update(snapshot, UpdateKind::WRITE, &CountingCommitter::default());
        update.and_then(|update| update.write_state()).map(drop).map_err(failure)
    }

    fn has_change_feed(&self) -> bool {
        self.snapshot.iter().flat_map(|it| it.metadata_configuration()).any(|(key, value)| {
            CHANGE_FEED_SETTINGS.iter().any(|it| it.eq_ignore_ascii_case(key))
                && value.eq_ignore_ascii_case("true")
        })
    }

    /// Refuses a name for a column with which no engine would read the table.
    pub(super) fn check_column_name(&self, name: &str) -> Result<(), Failure> {
        match CHANGE_FEED_COLUMNS.iter().any(|it| it.eq_ignore_ascii_case(name)) && self.has_change_feed() {
            true => Err(self.refuse(&format!("has a change data feed, which reserves the name \"{name}\""))),
            false => Ok(()),
        }
    }

    pub(super) fn was_created_by_us(&self) -> Result<bool, Failure> {
        Ok(self.table.commit_info(0)?["engineInfo"].as_str().is_some_and(|it| it.starts_with("Tidewater/")))
    }

    /// Names a new folder for data files, so that VACUUM can tell that they are this table's. It keeps what a failed creation
    /// leaves, since that has an id which is never used.
    pub fn data_folder_name(&self, nonce: u64) -> String {
        self.own_files().folder_name(nonce)
    }

    pub(super) fn own_files(&self) -> OwnFiles {
        // No file is within a folder that cannot be spelled.
        OwnFiles::new(self.uuid().unwrap_or(self.new_id.clone()), self.folder().unwrap_or_default(), None)
    }

    pub fn exists(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Returns the version that was recorded with a transaction id, if the table has that id.
    pub fn transaction_version(&self, id: &str) -> Result<Option<i64>, Failure> {
        let Some(snapshot) = &self.snapshot else { return Ok(None) };
        snapshot.get_app_id_version(id, &*self.table.engine).map_err(|error| self.table.failure(error))
    }

    /// Commits on the table's latest version, and creates the table if it has none.
    pub fn commit(&self, commit: &DeltaCommit) -> CommitOutcome {
        let record = CommitRecord { id: commit.transaction_id, digest: commit.transaction_version };
        commit::commit(self, record, |latest| {
            let read =
                self.snapshot.as_ref().filter(|_| commit.appends_to_input).map(|it| it.version() as i64);
            if read.is_some()
                && (self.is_replaced_by(&latest)
                    || !latest.has_only_appends_since(read, TableOperation::Insert)?)
            {
                return Err(Rejection::Overtaken);
            }
            Ok(self.send_export(&latest, commit, record)?)
        })
    }

    fn send_export(
        &self,
        latest: &Self,
        commit: &DeltaCommit,
        record: CommitRecord,
    ) -> Result<Reply, Failure> {
        latest.check_not_dropped()?;
        latest.check_features()?;
        if latest.layout(&commit.layout.schema, &commit.layout.partition_by)? != *commit.layout {
            return Err(self.refuse("changed its columns or its partitioning while the job was running"));
        }
        let added = NewFiles {
            layout: commit.layout,
            files: commit.files,
            statistics: commit.statistics,
            local_times: Default::default(),
        };
        let failure = |error| self.table.failure(error);
        let Some(snapshot) = &latest.snapshot else {
            latest.check_late_delivery(commit, false)?;
            return latest.send_creation(record, &added, None);
        };
        let committer = &CountingCommitter::default();
        let is_blind_append = !self.removes_files && !commit.appends_to_input && !commit.files.is_empty();
        let kind = UpdateKind { is_blind_append, columns: Some(&commit.layout.schema), ..UpdateKind::WRITE };
        let mut update = self.begin_update(snapshot, kind, committer).map_err(failure)?;
        let mut removed = LiveFiles::new();
        // A local time may or may not be that of a partition to replace.
        self.check_local_times(snapshot, &added, &removed)?;
        if self.removes_files {
            removed =
                self.files_in_partitions(snapshot, commit, |it| update.remove_files(it)).map_err(failure)?;
            if let Some(changed) = &commit.if_partition_changed
                && (self.is_replaced_by(latest)
                    || removed != self.files_when_opened(commit).map_err(failure)?)
            {
                return Err(changed.clone());
            }
            latest.check_late_delivery(commit, !removed.is_empty())?;
        }
        self.check_kept_paths(snapshot, &removed)?;
        latest.send(update, committer, record, &added)
    }

    /// Refuses a commit after which the table would still have a file that Spark's VACUUM deletes.
    pub(super) fn check_kept_paths(
        &self,
        snapshot: &SnapshotRef,
        removed: &LiveFiles,
    ) -> Result<(), Failure> {
        if snapshot.table_configuration().logical_partition_columns().is_empty() {
            return Ok(());
        }
        let is_at_risk =
            |file: &ScanFile| Ok(is_lost_by_vacuum(&file.path) && !removed.contains_key(&file.path));
        let at_risk =
            self.select_files(snapshot, is_at_risk, drop).map_err(|error| self.table.failure(error))?;
        let Some(path) = at_risk.keys().next() else { return Ok(()) };
        Err(self.refuse(&format!(
            "has live files that Spark's VACUUM would delete, because of how release 0.2 escaped their paths, such as \
             {path}. First rewrite it, here or in Spark: INSERT OVERWRITE t SELECT * FROM t"
        )))
    }

    /// Without a `definition`, the table has only what its layout says.
    pub(super) fn send_creation(
        &self,
        record: CommitRecord,
        added: &NewFiles,
        definition: Option<Definition>,
    ) -> Result<Reply, Failure> {
        let committer = CountingCommitter::default();
        let plain =
            || Definition::new(added.layout, &Default::default(), None).map_err(|why| self.refuse(&why));
        let definition = definition.map_or_else(plain, Ok)?;
        let features = definition.features();
        let mut metadata = definition.into_action();
        metadata["id"] = self.new_id.as_str().into();
        committer.set_metadata(metadata);
        match self.begin_create(added.layout, &features, &committer) {
            Ok(create) => self.send(create, &committer, record, added),
            Err(_) if self.table.latest_snapshot()?.is_some() => Ok(Reply::Conflict(self.sent_commit())),
            Err(error) => Err(self.table.failure(error)),
        }
    }

    /// A local put has ended when it returns. S3's client may have given up on an earlier request for the same put.
    fn sent_commit(&self) -> SentCommit {
        SentCommit {
            table: self.uuid(),
            position: self.next_version(),
            may_be_in_flight: self.table.is_in_s3(),
            is_remote: self.table.is_in_s3(),
        }
    }

    /// The transaction must have been begun on this version, with this committer.
    pub(super) fn send<STATE>(
        &self,
        mut transaction: Transaction<STATE>,
        committer: &CountingCommitter,
        record: CommitRecord,
        added: &NewFiles,
    ) -> Result<Reply, Failure> {
        if !added.files.is_empty() {
            crate::vacuum::check_not_abandoned(&self.folder()?, added.files)?;
            let actions = added.actions(&transaction.stats_columns()).map_err(|why| self.refuse(&why))?;
            transaction.add_files(Box::new(ArrowEngineData::new(actions)));
        }
        self.send_without_files(transaction, committer, record)
    }

    /// Like [`Self::send`], for a transaction that needs no more files.
    pub(super) fn send_without_files<STATE>(
        &self,
        transaction: Transaction<STATE>,
        committer: &CountingCommitter,
        record: CommitRecord,
    ) -> Result<Reply, Failure> {
        let error = match transaction
            .with_transaction_id(record.id.into(), record.digest)
            .commit(&*self.table.engine)
        {
            Ok(CommitResult::Committed(commit)) => {
                if let Some(failure) =
                    self.snapshot.as_ref().and_then(|it| self.table.find_stray_commit(it, record))
                {
                    return Ok(Reply::Misplaced(failure));
                }
                // The commit stands without it, and the next one tries again.
                _ = self.table.write_checkpoint_if_due(&commit);
                return Ok(Reply::Confirmed);
            }
            Ok(CommitResult::Conflicted(_)) => return Ok(Reply::Conflict(self.sent_commit())),
            Ok(CommitResult::Retryable(retryable)) => retryable.error,
            Err(error) => error,
        };
        let failure = self.table.failure(error);
        if committer.puts() > 0 { Ok(Reply::Failed(self.sent_commit(), failure)) } else { Err(failure) }
    }

    fn begin_create(
        &self,
        layout: &LakeLayout,
        features: &[TableFeature],
        committer: &CountingCommitter,
    ) -> KernelResult<CreateTableTransaction> {
        let mut builder =
            create_table(&self.table.url, Arc::new(kernel_schema(&layout.schema)?), ENGINE_INFO, true);
        builder = builder
            .with_table_properties(features.iter().map(|it| (format!("delta.feature.{it}"), "supported")));
        if !layout.partition_by.is_empty() {
            builder = builder.with_data_layout(DataLayout::partitioned(&layout.partition_by));
        }
        builder.build(&*self.table.engine, Box::new(committer.clone()))
    }

    pub(super) fn begin_update(
        &self,
        snapshot: &SnapshotRef,
        kind: UpdateKind,
        committer: &CountingCommitter,
    ) -> KernelResult<Transaction> {
        let changes_rows = kind.operation != UpdateTableOperation::Optimize;
        let columns = kind.columns.into_iter().flat_map(|columns| columns.fields().iter());
        let missing =
            Vec::from_iter(columns.filter(|it| snapshot.schema().field(it.name()).is_none()).cloned());
        let mut snapshot = snapshot.clone();
        if missing.iter().any(|column| needs_local_times(&snapshot, column)) {
            // The writer's own snapshot lacks the features that the table does not use.
            let logged = self.table.snapshot_at(snapshot.version()).map_err(KernelError::generic)?;
            committer.set_protocol(protocol_with(logged.table_configuration(), &LOCAL_TIMES)?);
            snapshot =
                with_protocol(&snapshot, protocol_with(snapshot.table_configuration(), &LOCAL_TIMES)?)?;
        }
        let missing = kernel_schema(&Schema::new(missing))?;
        let unmarked = without_stale_mark(&snapshot);
        let mut builder = snapshot.update_table(kind.operation, ENGINE_INFO, changes_rows);
        if let Some(mut definition) = unmarked {
            definition.append_columns(&missing);
            committer.set_metadata(definition.into_action());
        } else if kind.is_blind_append && missing.num_fields() == 0 {
            builder = builder.with_blind_append();
        }
        for column in missing.fields() {
            builder = builder.add_column(column.clone());
        }
        builder.build(&*self.table.engine, Box::new(committer.clone()))
    }

    /// Whether another table has taken the place of the one that was opened. A snapshot reads its log only when it is
    /// scanned, so the old one would then list the new table's files.
    pub(super) fn is_replaced_by(&self, latest: &Self) -> bool {
        self.exists() && self.uuid() != latest.uuid()
    }

    fn files_when_opened(&self, commit: &DeltaCommit) -> KernelResult<LiveFiles> {
        let Some(snapshot) = &self.snapshot else { return Ok(LiveFiles::new()) };
        self.files_in_partitions(snapshot, commit, drop)
    }

    /// Returns the files in the partitions that the commit has files for, and passes their log entries to `visit`.
    fn files_in_partitions(
        &self,
        snapshot: &SnapshotRef,
        commit: &DeltaCommit,
        visit: impl FnMut(FilteredEngineData),
    ) -> KernelResult<LiveFiles> {
        let replaced = PartitionSet::of_commit(snapshot, commit)?;
        self.select_files(snapshot, |file| replaced.contains(&file.partition_values), visit)
    }

    /// Returns the files that are `wanted`, and passes their log entries to `visit`.
    pub(super) fn select_files(
        &self,
        snapshot: &SnapshotRef,
        mut wanted: impl FnMut(&ScanFile) -> KernelResult<bool>,
        mut visit: impl FnMut(FilteredEngineData),
    ) -> KernelResult<LiveFiles> {
        let mut found = LiveFiles::new();
        let scan = snapshot.clone().scan_builder().without_row_transforms().build()?;
        for metadata in scan.scan_metadata(&*self.table.engine)? {
            let metadata = metadata?;
            let files =
                metadata.visit_scan_files(Vec::new(), |files: &mut Vec<ScanFile>, file| files.push(file))?;
            let (rows, mut selection) = metadata.scan_files.into_parts();
            // `files` has one entry for each selected row, in order. Rows beyond the selection vector count
            // as selected.
            selection.resize(rows.len(), true);
            assert_eq!(selection.iter().filter(|&&is_selected| is_selected).count(), files.len());
            for (is_selected, file) in selection.iter_mut().filter(|is_selected| **is_selected).zip(files) {
                *is_selected = wanted(&file)?;
                if *is_selected {
                    found.insert(file.path, (file.dv_info, file.modification_time));
                }
            }
            if selection.contains(&true) {
                visit(FilteredEngineData::try_new(rows, selection)?);
            }
        }
        Ok(found)
    }

    pub(super) fn refuse(&self, why: &str) -> Failure {
        Failure::invalid(format!("the Delta table {} {why}", self.table.name))
    }
}
