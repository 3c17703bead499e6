//! Converts a row's columns to one byte string and back, bit for bit, with Arrow's row format.

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use tidewater_types::Failure;

pub fn encode(rows: &RecordBatch) -> Result<BinaryArray, Failure> {
    let payloads =
        converter(rows.schema_ref()).and_then(|converter| converter.convert_columns(rows.columns()));
    payloads.and_then(|payloads| payloads.try_into_binary()).map_err(failure)
}

/// `payloads` must come from [`encode`], for rows with this schema. The caller must have checked that they are
/// intact.
pub fn decode(schema: SchemaRef, payloads: &BinaryArray) -> Result<RecordBatch, Failure> {
    let converter = converter(&schema).map_err(failure)?;
    let columns = converter.convert_rows(&converter.from_binary(payloads.clone()));
    columns.and_then(|columns| RecordBatch::try_new(schema, columns)).map_err(failure)
}

fn converter(schema: &Schema) -> Result<RowConverter, ArrowError> {
    RowConverter::new(schema.fields().iter().map(|field| SortField::new(field.data_type().clone())).collect())
}

fn failure(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot convert rows for sorting: {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Decimal128Array, Float64Array, StringArray, TimestampMillisecondArray};

    use super::*;

    #[test]
    fn rows_come_back_bit_for_bit() {
        let columns: [(&str, ArrayRef); 4] = [
            ("f", Arc::new(Float64Array::from(vec![Some(-0.0), Some(f64::NAN), None]))),
            ("s", Arc::new(StringArray::from(vec![Some(""), None, Some("Zürich\0")]))),
            (
                "d",
                Arc::new(
                    Decimal128Array::from(vec![-1, 0, 1 << 100]).with_precision_and_scale(38, 2).unwrap(),
                ),
            ),
            ("t", Arc::new(TimestampMillisecondArray::from(vec![1, 2, 3]).with_timezone("UTC"))),
        ];
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let payloads = encode(&rows).unwrap();
        assert_eq!(decode(rows.schema(), &payloads).unwrap(), rows);
        assert_eq!(decode(rows.schema(), &payloads.slice(1, 2)).unwrap(), rows.slice(1, 2));
    }
}
