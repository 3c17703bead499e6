//! The files that one stage writes for later ones.
//!
//! They are Parquet files, like those of a result. But only tasks read them, so a value that Parquet would convert or
//! refuse, such as an interval, is stored as its bits.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, SchemaRef};
use tidewater_batch::{Column, Sink, batch_of};
use tidewater_datasource::{InputTable, scan_file};
use tidewater_expr::ColumnDef;
use tidewater_memory::OperatorBudgets;
use tidewater_types::{Failure, InputFormat, StoredFile, TaskError};

use crate::context::TaskContext;

fn stored_type(data_type: &DataType) -> DataType {
    match (data_type, data_type.primitive_width()) {
        (DataType::Null, _) => DataType::UInt8,
        (_, None) => data_type.clone(),
        (DataType::Decimal128(..) | DataType::Float32 | DataType::Float64, _) => data_type.clone(),
        _ if data_type.is_integer() => data_type.clone(),
        (_, Some(2)) => DataType::Int16,
        (_, Some(4)) => DataType::Int32,
        (_, Some(8)) => DataType::Int64,
        _ => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
    }
}

/// Columns are named by their positions, because their own names may repeat.
pub fn schema(columns: &[ColumnDef]) -> SchemaRef {
    let field =
        |(at, it): (usize, &ColumnDef)| Field::new(at.to_string(), stored_type(&it.data_type.0), true);
    Arc::new(Schema::new(Vec::from_iter(columns.iter().enumerate().map(field))))
}

pub fn to_stored(batch: &RecordBatch, columns: &[ColumnDef]) -> Result<RecordBatch, Failure> {
    convert(batch, columns, |array, own, stored| Ok(Column::of(array, own)?.into_array(stored)))
}

pub fn read(
    attempt: &TaskContext,
    files: &[StoredFile],
    columns: &[ColumnDef],
    budget: OperatorBudgets,
    sink: &mut Sink,
) -> Result<(), TaskError> {
    let table = InputTable::new(InputFormat::Parquet, Vec::new(), schema(columns));
    for file in files {
        let scan = scan_file(&table, file.as_input(), budget.input, attempt.services.input_files());
        for batch in scan.with_spill_dir(attempt.temp_dir) {
            attempt.report_progress();
            sink(&convert(&batch?, columns, |array, own, stored| {
                Ok(Column::of(array, stored)?.into_array(own))
            })?)?;
        }
    }
    Ok(())
}

/// Applies `reinterpret` to each column that is stored as another type, with its own type and that one.
fn convert(
    batch: &RecordBatch,
    columns: &[ColumnDef],
    reinterpret: impl Fn(&ArrayRef, &DataType, &DataType) -> Result<ArrayRef, Failure>,
) -> Result<RecordBatch, Failure> {
    let arrays = batch.columns().iter().zip(columns).map(|(array, ColumnDef { data_type, .. })| {
        let stored = stored_type(&data_type.0);
        if stored == data_type.0 { Ok(array.clone()) } else { reinterpret(array, &data_type.0, &stored) }
    });
    Ok(batch_of(batch.num_rows(), arrays.collect::<Result<_, _>>()?))
}
