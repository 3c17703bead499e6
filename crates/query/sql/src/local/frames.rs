//! Gives the offsets of a RANGE frame their types.
//!
//! DataFusion keeps an offset as text, and would cast that to the key's type or to an interval. That rounds the offset
//! of a decimal, treats one beyond a narrow integer as unbounded, and takes a number beside a date for months.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalMonthDayNano};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::{WindowFrame, WindowFrameBound};
use tidewater_expr::parse_interval;

use super::scalar::Value;
use crate::coerce;
use crate::rules::TIMESTAMP;

/// No partition has this many rows or groups. DataFusion overflows when it adds a position to a far larger offset.
const MAX_COUNT: u64 = 1 << 62;

/// Types the offsets of a frame, and returns its key in a type to which they can be added exactly.
pub fn type_offsets(frame: &mut WindowFrame, key: &Value) -> Result<Value> {
    let mut offsets = Vec::new();
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
            continue;
        };
        match offset.clone() {
            ScalarValue::Utf8(Some(text)) => offsets.push((offset, text)),
            ScalarValue::UInt64(Some(count)) => *offset = count.min(MAX_COUNT).into(),
            _ => {}
        }
    }
    match key.storage {
        _ if offsets.is_empty() => Ok(key.clone()),
        DataType::Date32 | DataType::Timestamp(..) => {
            let mut has_time_of_day = false;
            for (offset, text) in offsets {
                let interval = interval_of(&text, &key.storage)?;
                has_time_of_day |= interval.nanoseconds != 0;
                *offset = ScalarValue::IntervalMonthDayNano(Some(interval));
            }
            match key.storage {
                DataType::Date32 if has_time_of_day => key.map(|key| key.cast(&TIMESTAMP)),
                _ => key.map(coerce::at_least_microseconds),
            }
        }
        _ if key.storage.is_integer() || key.storage.is_decimal() => {
            let places = offsets.iter().map(|(_, text)| decimal_places(text)).collect::<Result<Vec<_>>>()?;
            let own_places = if let DataType::Decimal128(_, scale) = key.storage { scale } else { 0 };
            // DataFusion takes a bound that overflows to be unbounded, so even a BIGINT is widened.
            let wide =
                DataType::Decimal128(DECIMAL128_MAX_PRECISION, places.into_iter().fold(own_places, i8::max));
            key.map(|key| key.cast(&wide))
        }
        _ => Ok(key.clone()),
    }
}

fn interval_of(text: &str, key: &DataType) -> Result<IntervalMonthDayNano> {
    let days = text.parse().ok().filter(|_| *key == DataType::Date32);
    let Some(interval) =
        days.map(|days| IntervalMonthDayNano::new(0, days, 0)).or_else(|| parse_interval(text))
    else {
        return plan_err!("the offset {text} of a RANGE frame needs a unit, as in INTERVAL '{text}' DAY");
    };
    if interval.months < 0 || interval.days < 0 || interval.nanoseconds < 0 {
        return plan_err!("the offset {text} of a RANGE frame is negative");
    }
    Ok(interval)
}

fn decimal_places(text: &str) -> Result<i8> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_plain = whole.chars().chain(fraction.chars()).all(|it| it.is_ascii_digit());
    if !is_plain || fraction.len() > DECIMAL128_MAX_PRECISION.into() {
        return plan_err!("the offset of a RANGE frame over numbers must be a plain number, unlike {text}");
    }
    Ok(fraction.len() as i8)
}
