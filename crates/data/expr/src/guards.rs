//! Guards for the arguments on which DataFusion, Arrow or chrono would panic, or that they would misread.
//!
//! A panic ends the process, so it cannot be caught. The SQL front end's tests find such arguments by calling everything with
//! every combination of extreme values, and will find new ones when those libraries are upgraded.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion_common::{Result, exec_err};

use crate::scalar::Operation;

/// A function of one array that keeps its type.
pub(crate) type Guard = fn(&ArrayRef) -> Result<ArrayRef>;

/// The seconds since 1970 that chrono can move to any time zone. That is its range, less two days at each end.
const ZONED_SECONDS: RangeInclusive<i64> = -8_334_601_056_000..=8_210_266_703_999;

/// Returns the guard that the operand at this position needs, if any.
pub(crate) fn guard(operation: &Operation, position: usize, operand: &DataType) -> Option<Guard> {
    let has_zone = |data_type: &DataType| matches!(data_type, DataType::Timestamp(_, Some(_)));
    let is_zoned_cast = |to: &DataType| has_zone(operand) && crate::casts::find(operand, to).is_none();
    match operation {
        Operation::Call(name) => match (name.as_str(), position, operand) {
            ("lpad" | "rpad", 1, DataType::Int64) | ("substr", 2, DataType::Int64) => Some(at_least_zero),
            ("timezone", _, DataType::Timestamp(..)) => Some(check_zoned_range),
            _ => None,
        },
        Operation::Cast(to) if is_zoned_cast(&to.0) => Some(check_zoned_range),
        Operation::TryCast(to) if is_zoned_cast(&to.0) => Some(null_outside_zoned_range),
        _ => None,
    }
}

/// A negative length gives an empty string, as a length of zero does.
fn at_least_zero(lengths: &ArrayRef) -> Result<ArrayRef> {
    Ok(Arc::new(lengths.as_primitive::<Int64Type>().unary::<_, Int64Type>(|length| length.max(0))))
}

pub(crate) fn check_zoned_range(timestamps: &ArrayRef) -> Result<ArrayRef> {
    if outside_zoned_range(timestamps)?.true_count() > 0 {
        return exec_err!(
            "a timestamp is out of range: time zones apply only to the years -262143 to 262142"
        );
    }
    Ok(timestamps.clone())
}

fn null_outside_zoned_range(timestamps: &ArrayRef) -> Result<ArrayRef> {
    Ok(nullif(timestamps, &outside_zoned_range(timestamps)?)?)
}

fn outside_zoned_range(timestamps: &ArrayRef) -> Result<BooleanArray> {
    let per_second = match timestamps.data_type() {
        DataType::Timestamp(TimeUnit::Second, _) => 1,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000_000,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => 1_000_000_000,
        other => unreachable!("{other} is not a timestamp"),
    };
    let range =
        ZONED_SECONDS.start().saturating_mul(per_second)..=ZONED_SECONDS.end().saturating_mul(per_second);
    let ticks = cast(timestamps, &DataType::Int64)?;
    Ok(BooleanArray::from_unary(ticks.as_primitive::<Int64Type>(), |ticks| !range.contains(&ticks)))
}
