//! Makes one value of several, for `count(DISTINCT (a, b))` and for grouping by the fields of an interval.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use arrow::row::{RowConverter, SortField};
use datafusion_common::Result;

use super::convert;

/// Encodes each row in Arrow's row format. The result is never NULL, and two results are equal exactly when their
/// operands are, bit for bit.
pub fn encode(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let fields = operands.iter().map(|operand| SortField::new(operand.data_type().clone()));
    Ok(Arc::new(RowConverter::new(fields.collect())?.convert_columns(operands)?.try_into_binary()?))
}

pub fn pack_interval(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let intervals = convert(&operands[0], &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let pack = |it: IntervalMonthDayNano| {
        [&it.months.to_be_bytes()[..], &it.days.to_be_bytes(), &it.nanoseconds.to_be_bytes()].concat()
    };
    let packed =
        intervals.as_primitive::<IntervalMonthDayNanoType>().iter().map(|interval| interval.map(pack));
    Ok(Arc::new(BinaryArray::from_iter(packed)))
}

/// Gives NULL for bytes that [`pack_interval`] cannot have made.
pub fn unpack_interval(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let unpack = |bytes: &[u8]| {
        let (months, rest) = bytes.split_first_chunk()?;
        let (days, nanoseconds) = rest.split_first_chunk()?;
        let nanoseconds = i64::from_be_bytes(nanoseconds.try_into().ok()?);
        Some(IntervalMonthDayNano::new(i32::from_be_bytes(*months), i32::from_be_bytes(*days), nanoseconds))
    };
    let packed = convert(&operands[0], &DataType::Binary)?;
    Ok(Arc::new(IntervalMonthDayNanoArray::from_iter(
        packed.as_binary::<i32>().iter().map(|it| it.and_then(unpack)),
    )))
}
