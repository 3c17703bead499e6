//! The bounds of a sort's partitions, from a sample that the job itself has taken.

use tidewater_batch::{MAX_BATCH_ROWS, Rows, SizeLimit};
use tidewater_expr::relation::SortColumn;
use tidewater_expr::{ColumnDef, schema_of};
use tidewater_record::BATCH_BYTES;
use tidewater_sort::{RangeBounds, RowOrder};
use tidewater_types::TaskError;

use crate::context::TaskContext;
use crate::materialized;

/// Every task reads the same rows from `stage`, so all agree on the bounds.
pub fn from_sample(
    attempt: &TaskContext,
    stage: usize,
    columns: &[ColumnDef],
    order: &[SortColumn],
    partitions: u32,
) -> Result<RangeBounds, TaskError> {
    let schema = schema_of(columns);
    let order = RowOrder::new(&schema, order);
    let budget = attempt.job.broadcast_scan_budget(columns.len());
    let mut keys = Vec::new();
    materialized::read(attempt, attempt.broadcast_files(stage)?, columns, budget, &mut |batch| {
        Rows::for_each_piece(batch, &schema, SizeLimit { rows: MAX_BATCH_ROWS, bytes: BATCH_BYTES }, |rows| {
            keys.extend((0..rows.count).map(|row| order.bound_at(&rows, row)));
            Ok(())
        })
    })?;
    keys.sort_unstable();
    let bounds = (1..partitions as usize).filter_map(|at| keys.get(at * keys.len() / partitions as usize));
    Ok(RangeBounds::new(order, &Vec::from_iter(bounds)))
}
