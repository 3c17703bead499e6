//! Prunes the files of a lake table by the bounds in its log or its manifests.
//!
//! Those bounds have no checksum, and their writer is mostly unknown. So they only nominate a file: it is skipped if its own footer
//! rules out every row group too. See `journal/confirming-statistics.md`.

use std::collections::{HashMap, HashSet};
use std::fmt::{self, Debug};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};

use arrow::array::ArrayRef;
use arrow::datatypes::{Schema, SchemaRef};
use tidewater_fileio::{FileOpener, OpenFile, Result, ScanMemory};
use tidewater_parquet::{ParquetSlice, Pruning};
use tidewater_types::{Failure, InputFile, StatisticsPolicy};

use crate::read_files::read_footers;
use crate::scan::{interleave, without_partition_columns};
use crate::{InputTable, partition_columns};

/// The footers of this many files are asked for together. It limits the memory of their unpacked descriptions.
const FILES_PER_BATCH: usize = 16_384;

/// The minimum and maximum values that a table's metadata records for each file.
pub trait FileStatistics: Debug + Send + Sync {
    /// Calls `visit` with the name of each file that `is_wanted`, and its bounds of these columns in the form that a
    /// [`FileFilter`] takes. It may leave out files. The bounds of a million files are not kept in memory, so each
    /// call reads the metadata again.
    fn visit(
        &self,
        columns: &Schema,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
        visit: &mut dyn FnMut(&str, Vec<Option<ArrayRef>>),
    ) -> Result<(), Failure>;

    /// Identifies each file's partition, by the file's name, in a table whose partitions are not only values of its columns.
    fn hidden_partitions(&self) -> Result<HashMap<String, String>, Failure> {
        Ok(Default::default())
    }
}

/// A scan's filter, as it is asked about whole files.
pub struct FileFilter<'a> {
    pub columns: &'a Schema,
    /// Like [`PruningFn`](crate::PruningFn), for these columns.
    pub may_match: &'a (dyn Fn(&[Option<ArrayRef>]) -> bool + Sync),
    /// A hash of the condition, which is the same for equal filters.
    pub digest: u64,
}

pub struct LoggedStatistics {
    pub log: Box<dyn FileStatistics>,
    open: Arc<dyn FileOpener>,
    /// Hashes of a filter and a file whose footer rules it out. A statement prunes its tables several times.
    confirmed: Mutex<HashSet<u64>>,
    hasher: RandomState,
}

impl Debug for LoggedStatistics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.log.fmt(f)
    }
}

impl LoggedStatistics {
    pub fn new(log: impl FileStatistics + 'static, open: &Arc<dyn FileOpener>) -> Arc<Self> {
        let log = Box::new(log);
        Arc::new(Self { log, open: open.clone(), confirmed: Mutex::default(), hasher: RandomState::new() })
    }

    /// Returns whether each of the table's files may have a row that passes the filter.
    pub(crate) fn matching_files(&self, table: &InputTable, filter: &FileFilter) -> Vec<bool> {
        match table.options.statistics {
            StatisticsPolicy::Ignore => vec![true; table.files.len()],
            StatisticsPolicy::Trust => self.matching_in_log(table, filter),
            StatisticsPolicy::Confirm => self.confirm(table, filter, self.matching_in_log(table, filter)),
        }
    }

    fn matching_in_log(&self, table: &InputTable, filter: &FileFilter) -> Vec<bool> {
        let positions: HashMap<String, usize> = table.files.iter().map(|file| file.name()).zip(0..).collect();
        let mut may_match = vec![true; table.files.len()];
        // If the metadata cannot be read again, the remaining files are kept, which costs only time.
        let _ = self.log.visit(filter.columns, &|name| positions.contains_key(name), &mut |name, bounds| {
            let position = positions[name];
            let Ok(values) = partition_values(table, &table.files.get(position as u32), filter) else {
                return;
            };
            let bounds = values.into_iter().zip(bounds).map(|(value, bounds)| value.or(bounds));
            may_match[position] = (filter.may_match)(&Vec::from_iter(bounds));
        });
        may_match
    }

    /// Takes back each `false` that the file's footer does not support.
    fn confirm(&self, table: &InputTable, filter: &FileFilter, mut may_match: Vec<bool>) -> Vec<bool> {
        let mut confirmed = self.confirmed.lock().expect("a panic ends the process");
        let key = |file: &InputFile| self.hasher.hash_one((filter.digest, file.name()));
        let nominated = Vec::from_iter((0..may_match.len()).filter(|&position| !may_match[position]));
        for batch in nominated.chunks(FILES_PER_BATCH) {
            let files = batch.iter().map(|&position| (position, table.files.get(position as u32)));
            let (positions, files): (Vec<_>, Vec<_>) =
                files.filter(|(_, file)| !confirmed.contains(&key(file))).unzip();
            let ask = |file: &InputFile, opened, budget: &ScanMemory| {
                footer_may_match(table, filter, file, opened, budget)
            };
            // A file whose footer cannot be read is kept, so that its scan reports why.
            let answers = read_footers(&files, &*self.open, ask, |answer| Ok(answer.unwrap_or(true)));
            let answers = answers.unwrap_or_else(|_| vec![true; files.len()]);
            for ((position, file), answer) in positions.into_iter().zip(&files).zip(answers) {
                may_match[position] = answer;
                confirmed.extend((!answer).then(|| key(file)));
            }
        }
        may_match
    }
}

fn partition_values(
    table: &InputTable,
    file: &InputFile,
    filter: &FileFilter,
) -> Result<Vec<Option<ArrayRef>>> {
    let texts = partition_columns::texts(file, filter.columns, &table.partition_columns)?;
    partition_columns::parse(&texts, filter.columns)
}

fn footer_may_match(
    table: &InputTable,
    filter: &FileFilter,
    file: &InputFile,
    opened: OpenFile,
    budget: &ScanMemory,
) -> Result<bool> {
    let values = partition_values(table, file, filter)?;
    let in_file: SchemaRef = without_partition_columns(filter.columns, &values);
    let may_match = |bounds| (filter.may_match)(&interleave(&values, bounds, |value| Some(value.clone())));
    // The log is the second source, so the pages' statistics are not needed.
    let pruning = Pruning { may_match: &may_match, policy: StatisticsPolicy::Trust };
    let slice =
        ParquetSlice::open(opened, &(0..file.size.0), &in_file, &table.options, Some(pruning), budget)?;
    Ok(slice.row_ranges.iter().any(|rows| !rows.is_empty()))
}
