//! The operator that turns the elements of lists into rows. Its output comes in pieces, so one list may give any number of rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Int64Type;
use tidewater_expr::relation::GenerateSpec;
use tidewater_types::{Failure, TaskError};

use crate::{RowSizes, Sink, SizeLimit, batch_of, nulls_unless};

/// The position in a row that an outer generator gives for a list without elements.
const NO_ELEMENT: i64 = -1;

/// The number of elements in each row of the source.
fn lengths(source: &ArrayRef) -> Vec<i64> {
    match source.as_list_opt::<i32>() {
        Some(lists) => (0..lists.len())
            .map(|row| i64::from(lists.value_length(row)) * i64::from(lists.is_valid(row)))
            .collect(),
        None => source.as_primitive::<Int64Type>().iter().map(|count| count.unwrap_or(0).max(0)).collect(),
    }
}

pub fn generated_rows(spec: GenerateSpec, batch: &RecordBatch) -> f64 {
    lengths(batch.column(spec.source)).into_iter().map(|length| length.max(spec.is_outer.into()) as f64).sum()
}

pub fn generate(
    spec: GenerateSpec,
    kept_columns: usize,
    batch: &RecordBatch,
    limit: SizeLimit,
    sink: &mut Sink,
) -> Result<(), TaskError> {
    let (source, kept) = (batch.column(spec.source), &batch.columns()[..kept_columns]);
    let sizes = RowSizes::of_arrays(kept);
    let mut piece = Piece::default();
    for (row, length) in lengths(source).into_iter().enumerate() {
        let row_bytes = sizes.bytes(row).max(1);
        for position in if length == 0 && spec.is_outer { NO_ELEMENT..0 } else { 0..length } {
            piece.rows.push(row as u32);
            piece.positions.push(position);
            piece.bytes += row_bytes;
            if piece.rows.len() >= limit.rows || piece.bytes >= limit.bytes {
                sink(&std::mem::take(&mut piece).into_batch(kept, source)?)?;
            }
        }
    }
    if piece.rows.is_empty() { Ok(()) } else { sink(&piece.into_batch(kept, source)?) }
}

#[derive(Default)]
struct Piece {
    rows: Vec<u32>,
    positions: Vec<i64>,
    bytes: usize,
}

impl Piece {
    fn into_batch(self, kept: &[ArrayRef], source: &ArrayRef) -> Result<RecordBatch, Failure> {
        let nulls = nulls_unless(&self.positions, |position| position != NO_ELEMENT);
        let positions = Int64Array::new(self.positions.into(), nulls.clone());
        let rows = UInt32Array::from(self.rows);
        let elements = source.as_list_opt::<i32>().map(|lists| {
            let place = |(&row, &position): (&u32, &i64)| {
                (i64::from(lists.value_offsets()[row as usize]) + position).max(0) as u32
            };
            let places = rows.values().iter().zip(positions.values()).map(place);
            take(lists.values(), &UInt32Array::new(places.collect(), nulls), None)
        });
        let positions: ArrayRef = Arc::new(positions);
        let own = [elements.unwrap_or_else(|| Ok(positions.clone())), Ok(positions)];
        let columns =
            kept.iter().map(|column| take(column, &rows, None)).chain(own).collect::<Result<_, _>>();
        Ok(batch_of(
            rows.len(),
            columns.map_err(|error| Failure::internal(format!("cannot generate rows: {error}")))?,
        ))
    }
}
