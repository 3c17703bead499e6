//! The types that the engine holds, and what its aggregates make of them.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use datafusion_common::{Result, plan_err};
use tidewater_model::Function;

/// The type in which a key, an argument or a result is held, if there is one.
pub fn logical(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match data_type {
        Null => Int32,
        Float16 => Float32,
        LargeUtf8 | Utf8View => Utf8,
        LargeBinary | BinaryView | FixedSizeBinary(_) => Binary,
        Date64 => Date32,
        Time32(_) => Time64(TimeUnit::Microsecond),
        Dictionary(_, values) => return logical(values),
        // Parquet has no negative scale.
        Decimal32(precision, scale)
        | Decimal64(precision, scale)
        | Decimal128(precision, scale)
        | Decimal256(precision, scale) => {
            let digits = precision.saturating_add(scale.min(&0).unsigned_abs());
            Decimal128(
                digits.min(DECIMAL128_MAX_PRECISION),
                (*scale).clamp(0, DECIMAL128_MAX_PRECISION as i8),
            )
        }
        Boolean | Float32 | Float64 | Utf8 | Binary | Date32 | Time64(_) | Timestamp(..) | Duration(_) => {
            data_type.clone()
        }
        _ if data_type.is_integer() => data_type.clone(),
        _ => return None,
    })
}

/// See [`Function`].
pub fn result_of(function: Function, argument: &DataType) -> Result<DataType> {
    let argument = logical(argument).unwrap_or_else(|| argument.clone());
    let is_whole = argument.is_integer() || argument == DataType::Boolean;
    Ok(match (function, &argument) {
        (Function::Count, _) => DataType::Int64,
        (Function::Min | Function::Max, _) => argument,
        (Function::Sum, _) if is_whole => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
        (Function::Sum, DataType::Decimal128(_, scale)) => {
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale)
        }
        _ if is_whole || argument.is_numeric() => DataType::Float64,
        _ => return plan_err!("sum and avg take numbers, not {argument}"),
    })
}
