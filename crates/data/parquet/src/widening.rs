//! Type widening, for a column whose type differs between the files of a table.
//!
//! The client gives the column the [`common_type`] of the files that it has seen, and a worker converts each file's
//! values to it. A conversion never changes a value: one that the table's type cannot hold exactly fails the scan.

use arrow::array::ArrayRef;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Fields};
use tidewater_fileio::{Result, ScanError};
use tidewater_nested::{children, struct_of, with_children};

/// Returns the narrowest type that holds the values of both types, or `None` if they conflict.
///
/// DOUBLE is the common type of BIGINT and DOUBLE, because pandas writes an integer column that has a NULL as
/// doubles. It holds only the integers up to 2^53, and the conversion refuses the others.
pub fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (Struct(left), Struct(right)) => common_struct(left, right),
        (List(_), List(_)) | (Map(..), Map(..)) => {
            let pairs = children(left).iter().zip(children(right));
            with_children(
                left,
                pairs
                    .map(|(left, right)| common_type(left.data_type(), right.data_type()))
                    .collect::<Option<_>>()?,
            )
        }
        _ if left.is_integer() && right.is_integer() => common_integer_type(left, right),
        _ if is_binary_number(left) && is_binary_number(right) => Float64,
        (Timestamp(unit, zone), Timestamp(other, other_zone)) if zone.is_some() == other_zone.is_some() => {
            Timestamp(*unit.max(other), zone.clone())
        }
        (Date32, Timestamp(unit, None)) | (Timestamp(unit, None), Date32) => Timestamp(*unit, None),
        (Time32(_), Time64(unit)) | (Time64(unit), Time32(_)) => Time64(*unit),
        (Duration(unit), Duration(other)) => Duration(*unit.max(other)),
        (Time64(unit), Time64(other)) => Time64(*unit.max(other)),
        _ => {
            let (left_whole, left_scale) = decimal_digits(left)?;
            let (right_whole, right_scale) = decimal_digits(right)?;
            let scale = left_scale.max(right_scale);
            let precision = left_whole.max(right_whole) + scale;
            Decimal128(precision.min(DECIMAL128_MAX_PRECISION), scale as i8)
        }
    })
}

/// Has the fields of both. A field whose types conflict keeps the first, so that only a query that reads it fails.
fn common_struct(left: &Fields, right: &Fields) -> DataType {
    let mut fields = Vec::from_iter(left.iter().map(|field| (field.name(), field.data_type().clone())));
    for field in right {
        let is_alike =
            |name: &str| name.to_lowercase() == field.name().to_lowercase() && right.find(name).is_none();
        let exact = left.find(field.name()).map(|(at, _)| at);
        match exact.or_else(|| left.iter().position(|it| is_alike(it.name()))).map(|at| &mut fields[at].1) {
            Some(known) => *known = common_type(known, field.data_type()).unwrap_or(known.clone()),
            None => fields.push((field.name(), field.data_type().clone())),
        }
    }
    struct_of(fields)
}

fn is_binary_number(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_floating()
}

fn common_integer_type(left: &DataType, right: &DataType) -> DataType {
    let width = |integer: &DataType| integer.primitive_width().expect("an integer has a width");
    if left.is_signed_integer() == right.is_signed_integer() {
        return std::cmp::max_by_key(left, right, |integer| width(integer)).clone();
    }
    let signed_width = |integer: &DataType| width(integer) << usize::from(integer.is_unsigned_integer());
    match signed_width(left).max(signed_width(right)) {
        2 => DataType::Int16,
        4 => DataType::Int32,
        8 => DataType::Int64,
        _ => DataType::Decimal128(20, 0),
    }
}

/// Returns the number of digits before and after the point, for integers and decimals.
fn decimal_digits(data_type: &DataType) -> Option<(u8, u8)> {
    use DataType::*;
    Some(match *data_type {
        Int8 | UInt8 => (3, 0),
        Int16 | UInt16 => (5, 0),
        Int32 | UInt32 => (10, 0),
        Int64 => (19, 0),
        UInt64 => (20, 0),
        Decimal128(precision, scale @ 0..) => (precision.checked_sub(scale as u8)?, scale as u8),
        _ => return None,
    })
}

/// Converts values to the table's type, and fails if that would change one.
pub(crate) fn convert(values: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    // A FLOAT always fits a DOUBLE, but the bits of a NaN need not survive the way back.
    let is_exact = |converted: &ArrayRef| {
        *data_type == DataType::Utf8
            || (values.data_type(), data_type) == (&DataType::Float32, &DataType::Float64)
            || cast_with_options(converted, values.data_type(), &strict).is_ok_and(|back| *back == **values)
    };
    cast_with_options(values, data_type, &strict).ok().filter(is_exact).ok_or_else(|| {
        ScanError::InvalidData(format!(
            "it has a value that the table's type for the column, {data_type}, cannot hold exactly. \
             State a type that holds the values of all files, as in PATH#types=COLUMN:DECIMAL(38,2)"
        ))
    })
}
