//! The batches that pass from one operator to the next.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use tidewater_types::TaskError;

/// Receives a pipeline's output. A batch without rows may lack columns too. It is a sign of progress, which an
/// operator gives after each piece of work that produced nothing.
pub type RowSink<'a> = dyn FnMut(&RecordBatch) -> Result<(), TaskError> + 'a;

/// Evaluators find columns by position, and accept any of their physical types. So the batch has no names.
pub fn batch_of(rows: usize, columns: Vec<ArrayRef>) -> RecordBatch {
    let fields: Vec<_> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
        .expect("every column has that many rows")
}
