//! Conversions between a column's logical type, its type in Parquet files, and the physical type that a scan returns.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use serde::de::IgnoredAny;
use tidewater_nested::{convert, leaf_arrays, row_offsets};
use tidewater_types::Failure;

use crate::StoredAs;

/// Casts a scan's dictionaries and narrow decimals to the schema's logical types.
pub fn cast_to_schema(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, Failure> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        convert(column, field.data_type(), &cast_leaf)
            .map_err(|error| Failure::data(format!("column \"{}\": {error}", field.name())))
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
        .map_err(|error| Failure::internal(format!("rows do not fit their schema: {error}")))
}

/// A query sees a FLOAT16 as a FLOAT, so it can put any FLOAT into such a column. The same goes for other [`StoredAs`].
fn cast_leaf(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if to.is_null() && values.logical_null_count() == values.len() {
        return Ok(new_null_array(to, values.len()));
    }
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let converted = cast_with_options(values, to, &strict).map_err(|error| match to {
        DataType::FixedSizeBinary(bytes) => ArrowError::CastError(format!(
            "each value's length must be {bytes} bytes. Convert a UUID's text with decode(replace(x, '-', ''), 'hex')"
        )),
        _ => error,
    })?;
    let (seen, stored) = match (values.data_type(), to) {
        (_, DataType::Float16) => (&DataType::Float32, "as FLOAT16"),
        (seen @ DataType::Time64(_), DataType::Time32(_)) => (seen, "in milliseconds"),
        _ => return Ok(converted),
    };
    if *cast(&converted, seen)? != *cast(values, seen)? {
        return Err(ArrowError::CastError(format!(
            "it is stored {stored}, in which a value would be rounded"
        )));
    }
    Ok(converted)
}

/// Text that is stored as JSON must be valid, or other readers would fail on the whole file.
pub(crate) fn check_json(batch: &RecordBatch, column: usize, leaf: usize) -> Result<(), Failure> {
    let name = batch.schema_ref().field(column).name();
    let refuse = |why: String| Failure::data(format!("column \"{name}\": {why}"));
    let texts = cast(&leaf_arrays(batch.column(column))[leaf], &DataType::Utf8);
    for text in texts.map_err(|error| refuse(error.to_string()))?.as_string::<i32>().iter().flatten() {
        serde_json::from_str::<IgnoredAny>(text)
            .map_err(|error| refuse(format!("it holds JSON, and a value is not valid JSON ({error})")))?;
    }
    Ok(())
}

/// The length of an array's longest string or nested value, or else zero. Every value of a dictionary counts.
pub fn max_value_len(array: &dyn Array) -> usize {
    let offsets = match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().offsets(),
        DataType::Binary => array.as_binary::<i32>().offsets(),
        DataType::Dictionary(..) => return max_value_len(array.as_any_dictionary().values()),
        nested if nested.is_nested() => &row_offsets(array),
        _ => return 0,
    };
    offsets.lengths().max().unwrap_or(0)
}

/// The mark that a written field keeps. It tells our reader to show such a duration as a number again.
pub(crate) fn kept_mark(field: &Field) -> Option<StoredAs> {
    StoredAs::of(field).filter(|it| matches!(it, StoredAs::Duration(_)))
}

/// The type of the arrays that are encoded for a field.
pub(crate) fn encoded_type(field: &Field) -> DataType {
    StoredAs::of(field).map_or_else(|| stored_type(field.data_type()), StoredAs::array_type)
}

/// Returns the type that Parquet stores for a logical type. Parquet has no unit of seconds, and only one date type.
/// The parts of a list and a map get the names that its specification gives them.
pub(crate) fn stored_type(logical: &DataType) -> DataType {
    let stored =
        |it: &FieldRef| StoredAs::mark(it.as_ref().clone().with_data_type(encoded_type(it)), kept_mark(it));
    match logical {
        DataType::List(element) | DataType::LargeList(element) | DataType::FixedSizeList(element, _) => {
            DataType::List(stored(element).with_name("element").into())
        }
        DataType::Map(entries, _) => DataType::Map(stored(entries).with_name("key_value").into(), false),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(stored).collect()),
        DataType::Timestamp(TimeUnit::Second, zone) => {
            DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
        }
        DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
        DataType::Date64 => DataType::Date32,
        other => other.clone(),
    }
}

/// Returns the message for a name such as `a.b` that has two meanings in one table.
pub fn ambiguous_name(name: &str) -> String {
    format!("\"{name}\" is both a field of a struct and a column with a dot in its name: rename one of them")
}
