//! Swaps files of a Delta or an Iceberg table in one conditional commit.
//!
//! A commit is conditional on the version that it was built on. If another writer is faster, it is built again on the new
//! version, as long as that one has only appended rows which it did not compute from the table. The result is then the same as
//! if those appends had come afterwards. Delta calls this level of isolation *WriteSerializable*.
//!
//! Each commit records an id in the table, and is skipped if the table has that id. So it can be repeated when its outcome is unknown.

use std::collections::BTreeSet;
use std::time::Duration;

use arrow::datatypes::Schema;
use tidewater_datasource::{AllowedPaths, TableSpec};
use tidewater_types::{Failure, FailureKind, TableOperation};

use crate::delta::{CommitError, DataFile, DeltaWriter};
use crate::iceberg::IcebergWriter;
use crate::written_statistics::WrittenStatistics;
use crate::{TableFormat, detect_format};

/// A lost race means that another writer has made progress, so many are tolerated.
const MAX_LOST_RACES: u32 = 100;
const MAX_STORAGE_FAILURES: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);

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
    /// For a new table, each partition's column and transform.
    pub partition_by: Vec<(String, String)>,
    /// Whether it inserts rows without giving every column a value.
    pub needs_defaults: bool,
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
    /// Their paths are relative to the [data folder](LakeWriter::data_folder).
    pub added: Vec<DataFile>,
    pub statistics: WrittenStatistics,
}

pub enum SwapOutcome {
    /// The table has the id, and may refer to the added files.
    Committed,
    /// Another attempt has recorded the id, with this digest. Like the outcomes below, this has changed nothing.
    Recorded(i64),
    /// Rows have changed. The swap may be committed through this writer, if it would have read the same there.
    Overtaken(LakeWriter),
    /// The table has been created, dropped or altered.
    Redefined,
}

/// How far an attempt at a commit got.
pub(crate) enum Attempt {
    Committed,
    /// The table has a later version. That may be this very commit, if it was sent twice.
    LostRace,
    /// It was sent, and may yet take effect.
    Unanswered(Failure),
}

impl LakeWriter {
    /// Returns `None` unless the path is that of a lake table, or says which kind to create there.
    pub fn open(path: &str, allowed: &AllowedPaths) -> Result<Option<Self>, Failure> {
        let mut spec = TableSpec::parse(path)?;
        let Some(format) = detect_format(&spec, allowed)? else { return Ok(None) };
        spec.take("format");
        let [catalog, warehouse] = ["catalog", "warehouse"].map(|name| spec.take(name));
        spec.finish("a table that is changed")?;
        Ok(Some(match (format, catalog) {
            (TableFormat::Delta, _) => Self::Delta(DeltaWriter::open_unchecked(&spec.path, allowed)?.into()),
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
            Self::Delta(table) => table.exists(),
            Self::Iceberg(table) => table.exists(),
        }
    }

    /// Returns the digest that was recorded with this id, if the table has it.
    pub fn recorded(&self, id: &str) -> Result<Option<i64>, Failure> {
        match self {
            Self::Delta(table) => table.transaction_version(id),
            Self::Iceberg(table) => Ok(table.recorded(id)),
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
        crate::storage::normalize(&match self {
            Self::Delta(table) => table.path().into(),
            Self::Iceberg(table) => table.data_location(),
        })
    }

    /// The table must have been opened before the statement read it. `was_sent` is set once a commit has named the added files.
    pub fn commit(&self, swap: &FileSwap, was_sent: &mut bool) -> Result<SwapOutcome, CommitError> {
        let mut lost_races = 0;
        let mut storage_failures = 0;
        let mut unanswered = None;
        loop {
            let attempt = match self.rebase(swap) {
                Ok(Ok(Self::Delta(latest))) => latest.send_swap(swap),
                Ok(Ok(Self::Iceberg(latest))) => latest.send_swap(swap),
                Ok(Err(SwapOutcome::Recorded(digest))) if *was_sent && digest == swap.digest => {
                    Ok(Attempt::Committed)
                }
                Ok(Err(outcome)) => {
                    return unanswered.map_or(Ok(outcome), |it| Err(CommitError::Unknown(it)));
                }
                Err(failure) => Err(failure),
            };
            *was_sent |= attempt.is_ok();
            let failure = match attempt {
                Ok(Attempt::Committed) => return Ok(SwapOutcome::Committed),
                Ok(Attempt::LostRace) if lost_races < MAX_LOST_RACES => {
                    lost_races += 1;
                    continue;
                }
                Ok(Attempt::LostRace) => {
                    Failure::new(FailureKind::Faults, "other writers keep changing the table")
                }
                Ok(Attempt::Unanswered(failure)) => {
                    unanswered.insert(Failure::new(FailureKind::Faults, failure.message)).clone()
                }
                Err(failure) => failure,
            };
            storage_failures += 1;
            if failure.kind != FailureKind::Faults || storage_failures == MAX_STORAGE_FAILURES {
                return Err(if *was_sent {
                    CommitError::Unknown(failure)
                } else {
                    CommitError::Failed(failure)
                });
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Returns the table's latest version if the swap can be built on it, or else why not.
    fn rebase(&self, swap: &FileSwap) -> Result<Result<Self, SwapOutcome>, Failure> {
        let mut latest = match self {
            Self::Delta(table) => Self::Delta(table.reopened()?.into()),
            Self::Iceberg(table) => Self::Iceberg(table.reopened()?.into()),
        };
        if let Some(digest) = latest.recorded(&swap.id)? {
            return Ok(Err(SwapOutcome::Recorded(digest)));
        }
        let has_same_layout = latest.exists() == self.exists()
            && match latest.prepare(&swap.intent) {
                Err(failure) if failure.kind == FailureKind::Faults => return Err(failure),
                layout => layout.is_ok_and(|layout| layout == swap.layout),
            };
        let has_only_appends = || match (&latest, self) {
            (Self::Delta(latest), Self::Delta(opened)) => latest.has_only_appends_since(opened),
            (Self::Iceberg(latest), Self::Iceberg(opened)) => latest.has_only_appends_since(opened),
            _ => unreachable!("a table is reopened in its own format"),
        };
        Ok(match has_same_layout {
            false => Err(SwapOutcome::Redefined),
            true if swap.reads_table && !has_only_appends() => Err(SwapOutcome::Overtaken(latest)),
            true => Ok(latest),
        })
    }
}
