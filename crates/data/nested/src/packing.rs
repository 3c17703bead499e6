//! Values as byte strings, in Arrow's row format.
//!
//! The strings are equal exactly when the values are, bit for bit. They sort as Spark sorts nested values: part by part, with a
//! NULL part first, and a list before any longer one that starts with it.

use arrow::array::{Array, ArrayRef, BinaryArray, new_null_array};
use arrow::datatypes::DataType;
use arrow::error::Result;
use arrow::row::{RowConverter, SortField};

/// The result is NULL where the array is. Such a row still has a string, which differs from that of any value.
pub fn pack(array: &ArrayRef) -> Result<BinaryArray> {
    let rows = converter(array.data_type())?.convert_columns(std::slice::from_ref(array))?;
    let (offsets, bytes, _) = rows.try_into_binary()?.into_parts();
    Ok(BinaryArray::new(offsets, bytes, array.logical_nulls()))
}

/// The strings must come from [`pack`], for values of this type.
pub fn unpack<'a>(
    strings: impl IntoIterator<Item = Option<&'a [u8]>>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let converter = converter(data_type)?;
    let null = converter.convert_columns(&[new_null_array(data_type, 1)])?;
    let parser = converter.parser();
    let rows = strings.into_iter().map(|string| string.map_or(null.row(0), |string| parser.parse(string)));
    Ok(converter.convert_rows(rows)?.remove(0))
}

fn converter(data_type: &DataType) -> Result<RowConverter> {
    RowConverter::new(vec![SortField::new(data_type.clone())])
}
