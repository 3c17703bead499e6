//! Swaps files of a Delta or an Iceberg table in one conditional commit.
//!
//! A commit is conditional on the version that it was built on. If another writer is faster, it is built again on the new
//! version, as long as that one has only appended rows which it did not compute from the table. The result is then the same as
//! if those appends had come afterwards. Delta calls this level of isolation *WriteSerializable*.

use std::collections::BTreeSet;

use arrow::datatypes::Schema;
use tidewater_datasource::{AllowedPaths, LakeVersion, TableSpec};
use tidewater_types::{Alteration, Failure, FailureKind, TableDescription, TableOperation};

use crate::commit::{CommitOutcome, CommitRecord, Rejection, Reply, TableHistory, commit};
use crate::delta::{DataFile, DeltaVacuum, DeltaWriter};
use crate::iceberg::{IcebergVacuum, IcebergWriter};
use crate::written_statistics::WrittenStatistics;
use crate::{TableFormat, Vacuum, detect_format};

/// A table that may not exist yet, as it was when it was opened.
#[derive(Clone)]
pub enum LakeWriter {
    Delta(Box<DeltaWriter>),
    Iceberg(Box<IcebergWriter>),
}

/// How a result's rows must be stored in a table.
#[derive(Clone, Debug, PartialEq)]
pub struct LakeLayout {
    /// The result's columns in their own order, with the table's names, types and nullability. Any
    /// [computed](tidewater_export::computed_column) partition columns follow them.
    pub schema: Schema,
    pub partition_by: Vec<String>,
}

/// What a statement does to a table, as far as that is known before it runs.
#[derive(Clone)]
pub struct ChangeIntent {
    pub operation: TableOperation,
    /// The columns of the rows that it writes, or those that it adds to the table.
    pub columns: Schema,
    /// Each partition's column and transform: those of a new table, or those that an overwrite of partitions takes the table to have.
    pub partition_by: Vec<(String, String)>,
    /// The columns that the statement takes for plain partition columns of the table.
    pub named_partition_columns: Vec<String>,
    /// Whether it inserts rows without giving every column a value.
    pub needs_defaults: bool,
    /// The comments and the properties of a new table, or the comments of new columns.
    pub description: TableDescription,
    /// It has one if its operation is [`TableOperation::Alter`].
    pub alteration: Option<Alteration>,
    /// Where a catalog is to put a new table.
    pub location: Option<String>,
}

impl ChangeIntent {
    /// Whether it changes the table even if it has no rows.
    pub fn defines_table(&self) -> bool {
        matches!(self.operation, TableOperation::Create | TableOperation::Replace | TableOperation::Alter)
    }

    /// An overwrite of partitions would erase other rows than its user expects, if its columns were not those of the table's partitions.
    pub(crate) fn check_overwritten(&self, partitions: &[(String, String)]) -> Result<(), String> {
        let folded = |fields: &[(String, String)]| {
            BTreeSet::from_iter(fields.iter().map(|(column, it)| (column.to_lowercase(), it.clone())))
        };
        let is_plain =
            |name: &&String| folded(partitions).contains(&(name.to_lowercase(), "identity".into()));
        if let Some(name) = self.named_partition_columns.iter().find(|name| !is_plain(name)) {
            return Err(format!("has no plain partition column {name}, which PARTITION names"));
        } else if self.operation != TableOperation::Overwrite
            || self.partition_by.is_empty()
            || folded(&self.partition_by) == folded(partitions)
        {
            return Ok(());
        }
        let describe = |(column, transform): &(String, String)| match transform.as_str() {
            "identity" => column.clone(),
            _ => format!("{transform}({column})"),
        };
        Err(format!(
            "is partitioned by ({}). If a column in PARTITION has no value, that clause must name exactly the plain columns that \
             partition the table. Give each a value, or use MERGE",
            Vec::from_iter(partitions.iter().map(describe)).join(", ")
        ))
    }
}

pub struct FileSwap {
    pub intent: ChangeIntent,
    pub layout: LakeLayout,
    pub id: String,
    /// A digest of the request, if it has an id that may be used again. Otherwise it is zero.
    pub digest: i64,
    pub reads_table: bool,
    /// As [`tidewater_types::InputFile::name`] has them.
    pub removed: BTreeSet<String>,
    /// Their paths are relative to the [data folder](LakeWriter::data_folder) of the table as it was opened.
    pub added: Vec<DataFile>,
    pub statistics: WrittenStatistics,
}

impl FileSwap {
    pub(crate) fn record(&self) -> CommitRecord<'_> {
        CommitRecord { id: &self.id, digest: self.digest }
    }
}

/// What a format provides for a swap.
pub(crate) trait SwapTarget: TableHistory {
    /// See [`LakeWriter::prepare`].
    fn prepare(&mut self, intent: &ChangeIntent) -> Result<LakeLayout, Failure>;

    /// Whether every commit since `read` is an append that the table's level of isolation lets this operation overlook.
    fn has_only_appends_since(&self, read: Option<i64>, operation: TableOperation) -> Result<bool, Failure>;

    /// Whether a statement has put another table in the place of the one that was `opened`, and has kept its UUID. A format
    /// whose layout shows that need not say so.
    fn was_replaced_since(&self, _opened: &Self) -> Result<bool, Failure> {
        Ok(false)
    }

    /// The swap's files were written for the table as it was `opened`.
    fn send_swap(&self, swap: &FileSwap, opened: &Self) -> Result<Reply, Failure>;
}

impl LakeWriter {
    /// Returns `None` unless the path is that of a lake table, or says which kind to create there.
    pub fn open(path: &str, allowed: &AllowedPaths) -> Result<Option<Self>, Failure> {
        let mut spec = TableSpec::parse(path)?;
        let Some(format) = detect_format(&spec, allowed)? else { return Ok(None) };
        spec.take("format");
        let times = crate::delta::TimeOptions::take_from(&mut spec)?;
        let [catalog, warehouse] = ["catalog", "warehouse"].map(|name| spec.take(name));
        spec.finish("a table that is changed")?;
        Ok(Some(match (format, catalog) {
            (TableFormat::Delta, _) => {
                let mut writer = DeltaWriter::open_unchecked(&spec.path, allowed)?;
                writer.times = times;
                Self::Delta(writer.into())
            }
            (TableFormat::Both, _) => {
                return Err(spec.invalid(
                    "it has both a Delta log and Iceberg metadata, and a change would leave one out of date",
                ));
            }
            (TableFormat::Iceberg, Some(uri)) if crate::iceberg::is_rest_catalog(&uri) => {
                Self::Iceberg(IcebergWriter::open(&uri, warehouse, &spec.path, allowed)?.into())
            }
            (TableFormat::Iceberg, _) => {
                return Err(spec.invalid(
                    "an Iceberg table can be changed only through a REST catalog: give NAME#catalog=URL",
                ));
            }
        }))
    }

    pub fn exists(&self) -> bool {
        match self {
            Self::Delta(table) => table.exists() && !table.is_dropped(),
            Self::Iceberg(table) => table.exists(),
        }
    }

    /// Returns `None` if it has no history, which a dropped Delta table still has.
    pub fn version(&self) -> Option<LakeVersion> {
        match self {
            Self::Delta(table) => {
                Some(LakeVersion { uuid: table.uuid()?, snapshot: Some(table.next_version() - 1) })
            }
            Self::Iceberg(table) => Some(LakeVersion { uuid: table.uuid()?, snapshot: table.snapshot_id() }),
        }
    }

    /// Lists the table's files and reads its history, and changes nothing.
    pub fn plan_vacuum(self, retain_s: Option<u64>, allowed: &AllowedPaths) -> Result<Vacuum, Failure> {
        match self {
            Self::Delta(table) => Vacuum::plan(Box::new(DeltaVacuum::new(*table)), retain_s, allowed),
            Self::Iceberg(table) => Vacuum::plan(Box::new(IcebergVacuum::new(*table)?), retain_s, allowed),
        }
    }

    /// Returns the digest that was recorded with this id, if the table has it. It fails if only a dropped or renamed Iceberg table
    /// of that name has it.
    pub fn recorded(&self, id: &str) -> Result<Option<i64>, Failure> {
        match self {
            Self::Delta(table) => table.recorded(id),
            Self::Iceberg(table) => match table.recorded(id)? {
                None => table.check_not_applied_before(id).map(|()| None),
                recorded => Ok(recorded),
            },
        }
    }

    /// Returns the location of a commit with this id that the table may have had, before it was put back to an earlier state. One that has
    /// lost a race looks the same, so an attempt asks only before it sends its first. A Delta table's restored log has no such trace.
    pub fn abandoned_commit(&self, id: &str) -> Result<Option<String>, Failure> {
        match self {
            Self::Delta(_) => Ok(None),
            Self::Iceberg(table) => table.abandoned_commit(id),
        }
    }

    /// Notes outside the table that the request with this commit id is for it, if the catalog allows that. A retry then leaves the
    /// table's successor alone, whoever drops it. A Delta table is its folder, so it has no such place.
    pub fn note_request(&self, id: &str) {
        if let Self::Iceberg(table) = self {
            _ = table.note_request(id);
        }
    }

    /// Refuses a change that the table's features do not allow, or else says how its rows must be written.
    pub fn prepare(&mut self, intent: &ChangeIntent) -> Result<LakeLayout, Failure> {
        match self {
            Self::Delta(table) => table.prepare(intent),
            Self::Iceberg(table) => table.prepare(intent),
        }
    }

    /// The local path or the `s3://` location under which a prepared change puts its files.
    pub fn data_folder(&self) -> Result<String, Failure> {
        match self {
            Self::Delta(table) => table.folder(),
            Self::Iceberg(table) => crate::storage::normalize(&table.data_location()),
        }
    }

    /// Names a new folder for the files of a prepared change.
    pub fn data_folder_name(&self, nonce: u64) -> String {
        match self {
            Self::Delta(table) => table.data_folder_name(nonce),
            Self::Iceberg(table) => table.own_files().folder_name(nonce),
        }
    }

    /// If the swap reads the table, `read` is the latest version for which it is known to be right.
    pub fn commit(&self, swap: &FileSwap, read: Option<&LakeVersion>) -> CommitOutcome {
        if swap.digest != 0 && swap.intent.operation == TableOperation::Create {
            match self.idle_creation(&swap.id) {
                Ok(None) => {}
                Ok(Some(digest)) => return CommitOutcome::NotApplied(Rejection::Recorded(digest)),
                Err(failure) => return CommitOutcome::NotApplied(failure.into()),
            }
        }
        match self {
            Self::Delta(table) => commit_swap(&**table, swap, read),
            // The name may have been given to this table since the request's id was looked for.
            Self::Iceberg(_)
                if swap.digest != 0
                    && let Err(failure) = self.recorded(&swap.id) =>
            {
                CommitOutcome::NotApplied(failure.into())
            }
            Self::Iceberg(table) => commit_swap(&**table, swap, read),
        }
    }
}

fn commit_swap<T: SwapTarget>(opened: &T, swap: &FileSwap, read: Option<&LakeVersion>) -> CommitOutcome {
    assert_eq!(swap.reads_table, read.is_some());
    commit(opened, swap.record(), |mut latest| {
        let uuid = latest.uuid();
        if uuid != opened.uuid() || read.is_some_and(|read| Some(&read.uuid) != uuid.as_ref()) {
            return Err(Rejection::Redefined);
        }
        match latest.prepare(&swap.intent) {
            Ok(layout) if layout == swap.layout => {}
            Err(failure) if failure.kind == FailureKind::Faults => return Err(failure.into()),
            _ => return Err(Rejection::Redefined),
        }
        // A layout matches columns by name, but the statement may have filled them by position.
        if !swap.intent.defines_table() && latest.was_replaced_since(opened)? {
            return Err(Rejection::Redefined);
        }
        if let Some(read) = read
            && !latest.has_only_appends_since(read.snapshot, swap.intent.operation)?
        {
            return Err(Rejection::Overtaken);
        }
        Ok(latest.send_swap(swap, opened)?)
    })
}
