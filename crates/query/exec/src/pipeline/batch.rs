//! The batches that pass from one operator to the next.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Int32Type, Schema};
use tidewater_datasource::max_value_len;
use tidewater_types::TaskError;

/// Receives a pipeline's output. A batch without rows may lack columns too. It is a sign of progress, which an
/// operator gives after each piece of work that produced nothing.
pub type PipelineSink<'a> = dyn FnMut(&RecordBatch) -> Result<(), TaskError> + 'a;

/// Evaluators find columns by position, and accept any of their physical types. So the batch has no names.
pub fn batch_of(rows: usize, columns: Vec<ArrayRef>) -> RecordBatch {
    let fields: Vec<_> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
        .expect("every column has that many rows")
}

/// An upper bound on the size of each row of some columns.
#[derive(Default)]
pub struct RowSizes {
    /// What the columns without long strings take at most.
    fixed_bytes: usize,
    /// The other columns are measured row by row, so that a few long strings do not make every row count as long.
    long_columns: Vec<ArrayRef>,
}

impl RowSizes {
    /// The size that is assumed for a value, apart from the bytes of a string.
    const VALUE_BYTES: usize = 8;
    const MAX_SHORT_STRING_BYTES: usize = 128;

    pub fn of(columns: &[ArrayRef]) -> Self {
        let mut sizes = Self { fixed_bytes: Self::VALUE_BYTES * columns.len(), long_columns: Vec::new() };
        for column in columns {
            match max_value_len(column) {
                short @ ..=Self::MAX_SHORT_STRING_BYTES => sizes.fixed_bytes += short,
                _ => sizes.long_columns.push(column.clone()),
            }
        }
        sizes
    }

    #[inline]
    pub fn bytes(&self, row: usize) -> usize {
        self.fixed_bytes + self.long_columns.iter().map(|column| string_len(column, row)).sum::<usize>()
    }
}

fn string_len(column: &dyn Array, row: usize) -> usize {
    if column.is_null(row) {
        return 0;
    }
    match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().value_length(row) as usize,
        DataType::Binary => column.as_binary::<i32>().value_length(row) as usize,
        _ => column
            .as_dictionary_opt::<Int32Type>()
            .map_or(0, |encoded| string_len(encoded.values(), encoded.keys().value(row) as usize)),
    }
}
