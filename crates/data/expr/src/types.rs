//! The storage types that the engine supports, and the argument and result types of its aggregates.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use datafusion_common::{Result, plan_err};
use tidewater_aggregate::{AggregateFunctionRef, ParameterType};
use tidewater_nested::{MAX_DEPTH, depth, try_map_leaves};

/// Returns the storage type of a key, an argument or a result, or `None` if the type is not supported.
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
        List(_) | Map(..) | Struct(_) if (1..=MAX_DEPTH).contains(&depth(data_type)) => {
            return try_map_leaves(data_type, &logical);
        }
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

/// Returns the types to which an aggregate's arguments are coerced. `call` names the call in error messages.
pub fn arguments_of(
    function: AggregateFunctionRef,
    call: &str,
    arguments: &[DataType],
) -> Result<Vec<DataType>> {
    let parameters = function.parameters();
    if arguments.len() != parameters.len() {
        return match parameters.len() {
            1 => plan_err!("{} takes one argument", function.name()),
            count => plan_err!("{} takes {count} arguments", function.name()),
        };
    }
    let storage = |(parameter, argument): (&ParameterType, &DataType)| match (
        parameter,
        logical(argument).unwrap_or_else(|| argument.clone()),
    ) {
        (ParameterType::Any, storage) => Ok(storage),
        (ParameterType::Boolean, DataType::Boolean) => Ok(DataType::Boolean),
        (ParameterType::Boolean, _) => plan_err!("{call} needs a condition, but its argument is {argument}"),
        (ParameterType::Binary, DataType::Binary) => Ok(DataType::Binary),
        (ParameterType::Binary, _) => plan_err!("{call} needs binary, but its argument is {argument}"),
        (ParameterType::Number, DataType::Boolean) => Ok(DataType::UInt8),
        (ParameterType::Number, storage) if storage.is_numeric() => Ok(storage),
        (ParameterType::Number, _) => plan_err!("{call} needs a number, but its argument is {argument}"),
    };
    parameters.iter().zip(arguments).map(storage).collect()
}

pub fn result_of(function: AggregateFunctionRef, arguments: &[DataType]) -> Result<DataType> {
    Ok(function.result_type(&arguments_of(function, function.name(), arguments)?))
}
