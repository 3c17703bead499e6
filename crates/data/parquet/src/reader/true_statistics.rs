//! Compares a file's statistics with its rows, before it is stored where they will be believed.

use std::cell::RefCell;

use arrow::array::{Array, ArrayRef, Scalar};
use arrow::compute::kernels::cmp::{gt, lt};
use arrow::compute::{cast, filter, is_not_null};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use tidewater_fileio::{DecodedColumns, OpenFile, Result, ScanMemory, SliceReader};
use tidewater_types::{ReadOptions, StatisticsPolicy};

use super::{ParquetSlice, Pruning};

/// Decodes these columns, and returns the number of rows if every bound that a scan could prune by encloses its row group's values.
pub fn rows_within_statistics(
    file: OpenFile,
    columns: &SchemaRef,
    options: &ReadOptions,
    budget: &ScanMemory,
) -> Result<Option<u64>> {
    let claims = RefCell::new(Vec::new());
    let record = |bounds: Vec<Option<ArrayRef>>| {
        claims.borrow_mut().push(bounds);
        true
    };
    let pruning = Pruning { may_match: &record, policy: StatisticsPolicy::Trust };
    let whole = 0..file.size;
    let mut slice = ParquetSlice::open(file, &whole, columns, options, Some(pruning), budget)?;
    let claims = claims.into_inner();
    if slice.chunks.iter().any(|chunks| chunks.len() != claims.len()) {
        return Ok(None);
    }
    let mut total = 0;
    // A batch stays within its row group.
    while let (bounds, Some(batch)) = (claims.get(slice.row_group), slice.next(None)?) {
        let Some(bounds) = bounds else { return Ok(None) };
        let DecodedColumns { rows, arrays } = batch.unfiltered();
        total += rows as u64;
        let mut claimed =
            bounds.iter().zip(&arrays).filter_map(|(bounds, values)| Some((bounds.as_ref()?, values)));
        if !claimed.all(|(bounds, values)| encloses(bounds, values).unwrap_or(false)) {
            return Ok(None);
        }
    }
    Ok(Some(total))
}

/// The bounds are as for a [`PruningFn`](tidewater_fileio::PruningFn): the least value, the greatest, and NULL if there may be one.
fn encloses(bounds: &ArrayRef, values: &ArrayRef) -> Result<bool, ArrowError> {
    let values = cast(values, bounds.data_type())?;
    let nulls = values.logical_null_count();
    let known = filter(bounds, &is_not_null(bounds)?)?;
    let Some(last) = known.len().checked_sub(1) else { return Ok(nulls == values.len()) };
    Ok((nulls == 0 || bounds.null_count() > 0)
        && lt(&values, &Scalar::new(known.slice(0, 1)))?.true_count() == 0
        && gt(&values, &Scalar::new(known.slice(last, 1)))?.true_count() == 0)
}
