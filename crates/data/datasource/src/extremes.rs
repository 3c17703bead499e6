//! Reads the least and greatest values of a Parquet slice from its statistics, in place of its rows.
//!
//! Only bounds that are whole numbers inside are taken for values. Those of strings may be truncated, and those of floats
//! leave out NaN. The other doubts about statistics are the same as for pruning.

use std::cell::RefCell;
use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::compute::concat;
use arrow::datatypes::{DataType, SchemaRef};
use tidewater_fileio::{
    BATCH_ROWS, DecodedColumns, OpenFile, Result, RowFilter, ScanMemory, ScanOutput, ScanStats, SliceReader,
};
use tidewater_parquet::ParquetSlice;
use tidewater_types::ReadOptions;

/// Two rows for each row group: the lower bound of each column, and the upper.
pub(crate) struct Extremes {
    rows: Option<DecodedColumns>,
    stats: ScanStats,
    pub row_groups: u64,
}

impl Extremes {
    /// Returns `None` unless every row group of the slice has reliable bounds for all the columns.
    pub fn read(
        file: OpenFile,
        bytes: &Range<u64>,
        columns: &SchemaRef,
        options: &ReadOptions,
        budget: &ScanMemory,
    ) -> Result<Option<Self>> {
        let has_exact_bounds = |kind: &DataType| kind.is_integer() || kind.is_decimal() || kind.is_temporal();
        if columns.fields().is_empty() || !columns.fields().iter().all(|it| has_exact_bounds(it.data_type()))
        {
            return Ok(None);
        }
        // If the end of the footer shows that bounds are unreliable, the row groups are visited again without them.
        let seen = RefCell::new(Some(Vec::<Vec<ArrayRef>>::new()));
        let collect = |bounds: Vec<Option<ArrayRef>>| {
            let mut seen = seen.borrow_mut();
            match (&mut *seen, bounds.into_iter().collect::<Option<Vec<_>>>()) {
                (Some(seen), Some(bounds)) if 2 * (seen.len() + 1) * bounds.len() <= BATCH_ROWS => {
                    seen.push(bounds)
                }
                _ => *seen = None,
            }
            false
        };
        let slice = ParquetSlice::open(file, bytes, columns, options, Some(&collect), budget)?;
        let Some(seen) = seen.into_inner() else { return Ok(None) };
        let column = |at: usize| {
            let ends =
                |bounds: &Vec<ArrayRef>| [0, 1].map(|end| bounds[at].slice(end.min(bounds[at].len() - 1), 1));
            let ends = Vec::from_iter(seen.iter().flat_map(ends));
            concat(&Vec::from_iter(ends.iter().map(AsRef::as_ref))).expect("a column's bounds have its type")
        };
        let rows = (!seen.is_empty()).then(|| DecodedColumns {
            rows: 2 * seen.len(),
            arrays: (0..columns.fields().len()).map(column).collect(),
        });
        Ok(Some(Self { rows, stats: slice.stats(), row_groups: slice.pruned_row_groups }))
    }
}

impl SliceReader for Extremes {
    fn next(&mut self, _: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>> {
        Ok(self.rows.take().map(ScanOutput::Rows))
    }

    fn stats(&self) -> ScanStats {
        self.stats
    }
}
