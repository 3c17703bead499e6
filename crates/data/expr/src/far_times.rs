//! Lets `date_trunc` take any year. DataFusion's computes in nanoseconds, and follows a zone's rules only up to 2199.
//!
//! A far time is moved to a year that has the same calendar and the same offsets, is truncated there, and is moved back.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::compute::kernels::numeric::{add, sub};
use arrow::datatypes::{DataType, Int64Type, Schema};
use chrono::{DateTime, Datelike, NaiveDate};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion_physical_expr::PhysicalExprRef;

use crate::budget::apply_to_values;
use crate::casts::ticks_per_second;
use crate::scalar::as_literal;

/// The years 1700 to 2199.
const NEAR_SECONDS: Range<i64> = -8_520_336_000..7_258_118_400;
/// Each of these has every calendar. No zone had changed its offset by the first, and each follows its last rule in the second.
const EARLY_YEARS: Range<i32> = 1702..1730;
const LATE_YEARS: Range<i32> = 2102..2130;

/// Returns a function to call in place of a compiled `date_trunc`, if that has a constant unit and a timestamp.
pub fn date_trunc(
    compiled: &PhysicalExprRef,
    operands: &[PhysicalExprRef],
    input: &Schema,
) -> Result<Option<Arc<ScalarUDF>>> {
    let types = operands.iter().map(|operand| operand.data_type(input)).collect::<Result<Vec<_>>>()?;
    if !matches!(types[..], [_, DataType::Timestamp(..)]) || as_literal(&operands[0]).is_none() {
        return Ok(None);
    }
    let result_type = compiled.data_type(input)?;
    let compiled = compiled.clone();
    let body = Arc::new(move |operands: &[ColumnarValue]| truncate(&compiled, operands));
    Ok(Some(Arc::new(create_udf("in_any_year", types, result_type, Volatility::Immutable, body))))
}

fn truncate(compiled: &PhysicalExprRef, operands: &[ColumnarValue]) -> Result<ColumnarValue> {
    let times = ColumnarValue::values_to_arrays(&operands[1..])?.remove(0);
    let rows = times.len();
    let apply = |times: ArrayRef| apply_to_values(compiled, rows, vec![operands[0].clone(), times.into()]);
    let per_second = ticks_per_second(times.data_type());
    let near = NEAR_SECONDS.start * per_second..NEAR_SECONDS.end * per_second;
    let ticks = cast(&times, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    if ticks.values().iter().all(|it| near.contains(it)) {
        return apply(times);
    }
    let distances: Int64Array = ticks.unary(|time| {
        let far = (!near.contains(&time)).then(|| time.div_euclid(per_second));
        far.and_then(seconds_from_like_year).unwrap_or(0) * per_second
    });
    let truncated = apply(cast(&sub(ticks, &distances)?, times.data_type())?)?.into_array(rows)?;
    Ok(cast(&add(&cast(&truncated, &DataType::Int64)?, &distances)?, truncated.data_type())?.into())
}

/// Returns `None` outside chrono's calendar.
fn seconds_from_like_year(seconds: i64) -> Option<i64> {
    let start_of = |year| NaiveDate::from_yo_opt(year, 1);
    let own = start_of(DateTime::from_timestamp(seconds, 0)?.year())?;
    // The local time may still be in the year before.
    let calendar =
        |start: &NaiveDate| (start.weekday(), start.leap_year(), start.pred_opt().map(|it| it.leap_year()));
    let mut candidates = if seconds < 0 { EARLY_YEARS } else { LATE_YEARS }.filter_map(start_of);
    let like = candidates.find(|it| calendar(it) == calendar(&own))?;
    Some((own - like).num_seconds())
}
