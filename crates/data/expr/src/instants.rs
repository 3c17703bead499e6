//! Adds an interval to an instant as Spark does: the months and the days to its local time, and the rest to the instant.
//!
//! Arrow does the same, but fails if the clocks skip or repeat the local time that it arrives at.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{
    DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use arrow::error::ArrowError;
use chrono::{DateTime, MappedLocalTime, Months, TimeDelta};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, Operator, ScalarUDF, Volatility, create_udf};

use crate::zones;

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// Returns the function for this operator, or `None` if Arrow's will do.
pub fn function(left: &DataType, operator: Operator, right: &DataType) -> Option<Arc<ScalarUDF>> {
    let (
        DataType::Timestamp(unit, Some(zone)),
        Operator::Plus | Operator::Minus,
        DataType::Interval(IntervalUnit::MonthDayNano),
    ) = (left, operator, right)
    else {
        return None;
    };
    let zone: Tz = zone.parse().ok().filter(|_| &**zone != "UTC")?;
    let ticks_per_second = match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => NANOSECONDS_PER_SECOND,
    };
    let body = move |operands: &[ColumnarValue]| -> Result<ColumnarValue> {
        let operands = ColumnarValue::values_to_arrays(operands)?;
        let ticks = cast(&operands[0], &DataType::Int64)?;
        let intervals = operands[1].as_primitive::<IntervalMonthDayNanoType>();
        let sums: Int64Array =
            try_binary(ticks.as_primitive::<Int64Type>(), intervals, |ticks, interval| {
                let signed =
                    if operator == Operator::Minus { interval.checked_neg() } else { Some(interval) };
                let sum = signed.and_then(|interval| add(ticks, ticks_per_second, zone, interval));
                sum.ok_or_else(|| ArrowError::ComputeError("Timestamp out of range".into()))
            })?;
        Ok(ColumnarValue::Array(cast(&(Arc::new(sums) as ArrayRef), operands[0].data_type())?))
    };
    let operands = vec![left.clone(), right.clone()];
    Some(Arc::new(create_udf("add_interval", operands, left.clone(), Volatility::Immutable, Arc::new(body))))
}

fn add(ticks: i64, ticks_per_second: i64, zone: Tz, interval: IntervalMonthDayNano) -> Option<i64> {
    let start = DateTime::from_timestamp(ticks.div_euclid(ticks_per_second), 0)?.naive_utc();
    let start_offset = zones::offset_at_instant(zone, start.and_utc().timestamp())?;
    let local = start.checked_add_offset(start_offset)?;
    let months = Months::new(interval.months.unsigned_abs());
    let local =
        if interval.months < 0 { local.checked_sub_months(months) } else { local.checked_add_months(months) };
    let local = local?.checked_add_signed(TimeDelta::days(interval.days.into()))?;
    let offset = match zones::offsets_at_local(zone, local.and_utc().timestamp())? {
        MappedLocalTime::Single(offset) => offset,
        // A time that is repeated keeps the offset of the start if it can.
        MappedLocalTime::Ambiguous(_, later) if later == start_offset => later,
        MappedLocalTime::Ambiguous(earlier, _) => earlier,
        // A time that is skipped is read by the clocks as they were before, and so moves forwards.
        MappedLocalTime::None => zones::offset_at_instant(
            zone,
            local.checked_sub_signed(TimeDelta::days(1))?.and_utc().timestamp(),
        )?,
    };
    let seconds = (local.checked_sub_offset(offset)? - start).num_seconds();
    let rest = interval.nanoseconds / (NANOSECONDS_PER_SECOND / ticks_per_second);
    ticks.checked_add(seconds.checked_mul(ticks_per_second)?)?.checked_add(rest)
}
