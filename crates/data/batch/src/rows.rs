//! Rows in plain columns, and their conversion from and to Arrow.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use tidewater_types::{Failure, TaskError};

use crate::column::Column;
use crate::sizes::{RowSizes, SizeLimit};

#[derive(Clone, Debug, Default)]
pub struct Rows {
    pub count: usize,
    pub columns: Vec<Column>,
}

impl Rows {
    /// No rows, in the layout of a schema. It fails if that has a type without a layout.
    pub fn empty(schema: &SchemaRef) -> Result<Self, Failure> {
        Self::of(&RecordBatch::new_empty(schema.clone()), schema)
    }

    /// Decoding a dictionary can make a batch far larger. [`Self::for_each_piece`] is safe from that.
    pub fn of(batch: &RecordBatch, schema: &Schema) -> Result<Self, Failure> {
        assert_eq!(batch.num_columns(), schema.fields().len());
        let columns = batch.columns().iter().zip(schema.fields());
        let columns = columns.map(|(array, field)| Column::of(array, field.data_type()));
        Ok(Self { count: batch.num_rows(), columns: columns.collect::<Result<_, _>>()? })
    }

    /// Converts a batch in pieces within a limit.
    pub fn for_each_piece(
        batch: &RecordBatch,
        schema: &Schema,
        limit: SizeLimit,
        mut visit: impl FnMut(Self) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let sizes = RowSizes::of_arrays(batch.columns());
        sizes.pieces(batch.num_rows(), limit, |row| row).try_for_each(|piece| {
            match piece.len() == batch.num_rows() {
                true => visit(Self::of(batch, schema)?),
                false => visit(Self::of(&batch.slice(piece.start, piece.len()), schema)?),
            }
        })
    }

    pub fn into_batch(self, schema: &SchemaRef) -> RecordBatch {
        let columns = self.columns.into_iter().zip(schema.fields());
        let arrays = columns.map(|(column, field)| column.into_array(field.data_type())).collect();
        batch_with(schema.clone(), self.count, arrays)
    }

    pub fn bytes(&self) -> usize {
        self.columns.iter().map(Column::bytes).sum()
    }

    /// The slice keeps all of the rows in memory.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self {
            count: rows.len(),
            columns: self.columns.iter().map(|column| column.slice(rows.clone())).collect(),
        }
    }

    pub fn take(&self, rows: &[u32]) -> Self {
        Self { count: rows.len(), columns: self.columns.iter().map(|column| column.take(rows)).collect() }
    }

    /// Slices within a limit.
    pub fn pieces(&self, limit: SizeLimit) -> impl Iterator<Item = Self> {
        let pieces = Vec::from_iter(RowSizes::of(&self.columns).pieces(self.count, limit, |row| row));
        pieces.into_iter().map(|piece| self.slice(piece))
    }

    pub fn project(&self, columns: &[usize]) -> Self {
        Self {
            count: self.count,
            columns: columns.iter().map(|&column| self.columns[column].clone()).collect(),
        }
    }

    /// Whether one of its rows is not distinct from one of some others with the same types.
    #[inline]
    pub fn equals(&self, row: usize, other: &Self, other_row: usize) -> bool {
        self.columns.iter().zip(&other.columns).all(|(column, other)| column.equals(row, other, other_row))
    }
}

/// Operators find columns by position, and accept any of their physical types. So this batch has no names.
pub fn batch_of(rows: usize, columns: Vec<ArrayRef>) -> RecordBatch {
    let fields =
        Vec::from_iter(columns.iter().map(|column| Field::new("", column.data_type().clone(), true)));
    batch_with(Arc::new(Schema::new(fields)), rows, columns)
}

fn batch_with(schema: SchemaRef, rows: usize, columns: Vec<ArrayRef>) -> RecordBatch {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).expect("the columns fit their schema")
}
