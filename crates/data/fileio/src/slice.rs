//! The interface that the reader of each file format implements.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch};

use crate::error::Result;

/// Decides whether a file or a row group may contain a matching row, from the bounds of each wanted column.
///
/// A column's bounds are an array with a lower bound, an upper bound, and a NULL if the column may have any. An array
/// of one row is the column's only value. `None` means that nothing is known.
pub type PruningFn<'a> = dyn Fn(&[Option<ArrayRef>]) -> bool + Send + 'a;

/// Lets a scan decode the columns of a filter first, and skip the others where it rejects a whole batch
/// (late materialization). This helps where statistics cannot, as with Spark's INT96 timestamps.
#[derive(Clone, Copy)]
pub struct RowFilter<'a> {
    /// For each wanted column, whether the filter reads it.
    pub reads: &'a [bool],
    /// Receives a row count and at least the columns that the filter reads. Returning true is always safe.
    pub may_keep_any: &'a MayKeepAny<'a>,
}

type MayKeepAny<'a> = dyn Fn(usize, &[Option<ArrayRef>]) -> bool + 'a;

/// Some consecutive rows of a scan.
pub enum ScanOutput<T = RecordBatch> {
    Rows(T),
    /// The [`RowFilter`] rejected this many rows. Even without a filter, a reader skips zero rows to show that it is at work.
    Skipped(usize),
}

impl<T> ScanOutput<T> {
    /// The rows of a scan that was given no filter.
    pub fn unfiltered(self) -> T {
        match self {
            Self::Rows(rows) => rows,
            Self::Skipped(_) => unreachable!("only a filter skips rows"),
        }
    }
}

pub struct DecodedColumns {
    pub rows: usize,
    pub arrays: Vec<ArrayRef>,
}

/// What the files that a scan has opened show about the input: their size, their rows and their wanted bytes.
#[derive(Clone, Copy, Default)]
pub struct ScanStats {
    pub file_bytes: u64,
    pub rows: u64,
    pub wanted_bytes: u64,
    /// The largest total size of the wanted columns' dictionaries.
    pub dictionary_bytes: usize,
    /// The smallest mean row group size of any file.
    pub row_group_bytes: Option<u64>,
}

impl ScanStats {
    pub fn merge(self, other: Self) -> Self {
        Self {
            file_bytes: self.file_bytes + other.file_bytes,
            rows: self.rows.saturating_add(other.rows),
            wanted_bytes: self.wanted_bytes.saturating_add(other.wanted_bytes),
            dictionary_bytes: self.dictionary_bytes.max(other.dictionary_bytes),
            row_group_bytes: self.row_group_bytes.into_iter().chain(other.row_group_bytes).min(),
        }
    }
}

/// The reader for one slice of a file. Each format implements it.
pub trait SliceReader: Send {
    /// The filter is for the columns that are read from the file. A reader is free to ignore it.
    fn next(&mut self, filter: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>>;

    fn stats(&self) -> ScanStats;
}

/// Where a file's footer describes which row groups. The reader of the first slice fills it, so that those of later slices
/// decode only their own part of the footer.
pub type FooterIndex = Arc<OnceLock<Vec<FooterPart>>>;

/// Some row groups that are consecutive in the footer.
pub struct FooterPart {
    /// It contains the midpoint of each.
    pub midpoints: Range<u64>,
    /// The file offset at which their descriptions end.
    pub end: u64,
    /// The rows of this part and of all before it.
    pub rows_so_far: u64,
}
