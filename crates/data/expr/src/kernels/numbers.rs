//! Division, powers, rounding, buckets, the length of an interval, and the range of the calendar.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, PrimitiveArray};
use arrow::compute::{max, min, try_binary};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, DurationMicrosecondType, Float64Type, Int64Type, IntervalMonthDayNanoType,
    TimeUnit,
};
use arrow::error::ArrowError;
use datafusion_common::{Result, exec_err};

use super::convert;

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
/// Arrow can take apart any date within this many days of 1970, in any time zone.
const MAX_DAYS: i64 = 95_000_000;
/// As in DuckDB and PostgreSQL.
const DAYS_PER_MONTH: i64 = 30;
/// Every double from this one up is a whole number.
const MIN_ALWAYS_WHOLE: f64 = (1u64 << 52) as f64;

fn as_type<T: ArrowPrimitiveType>(array: &ArrayRef, data_type: &DataType) -> Result<PrimitiveArray<T>> {
    Ok(convert(array, data_type)?.as_primitive().clone())
}

fn pairwise<T: ArrowPrimitiveType>(
    operands: &[ArrayRef],
    data_type: DataType,
    operation: impl Fn(T::Native, T::Native) -> Result<T::Native, ArrowError>,
) -> Result<ArrayRef> {
    let left = as_type::<T>(&operands[0], &data_type)?;
    let right = as_type::<T>(&operands[1], &data_type)?;
    Ok(Arc::new(try_binary::<_, _, _, T>(&left, &right, operation)?.with_data_type(data_type)))
}

/// Divides integers as doubles. Unlike the division of floats, it fails if the divisor is zero.
pub fn divide(operands: &[ArrayRef]) -> Result<ArrayRef> {
    pairwise::<Float64Type>(operands, DataType::Float64, |dividend, divisor| dividend.div_checked(divisor))
}

/// Like [`divide`], but computes the remainder.
pub fn remainder(operands: &[ArrayRef]) -> Result<ArrayRef> {
    pairwise::<Float64Type>(operands, DataType::Float64, |dividend, divisor| dividend.mod_checked(divisor))
}

/// Integer division, which truncates toward zero.
pub fn quotient(operands: &[ArrayRef]) -> Result<ArrayRef> {
    pairwise::<Int64Type>(operands, DataType::Int64, i64::div_checked)
}

/// Follows Java, which unlike C returns NaN for 1 raised to a power that is not finite.
pub fn power(operands: &[ArrayRef]) -> Result<ArrayRef> {
    pairwise::<Float64Type>(operands, DataType::Float64, |base, exponent| {
        Ok(if base.abs() == 1.0 && !exponent.is_finite() { f64::NAN } else { base.powf(exponent) })
    })
}

/// Follows Java, in which a zero keeps its sign.
pub fn signum(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let values = as_type::<Float64Type>(&operands[0], &DataType::Float64)?;
    Ok(Arc::new(values.unary::<_, Float64Type>(|it| if it == 0.0 { it } else { it.signum() })))
}

pub fn first_greatest(operands: &[ArrayRef]) -> Result<ArrayRef> {
    first_extreme(operands, is_greater)
}

pub fn first_least(operands: &[ArrayRef]) -> Result<ArrayRef> {
    first_extreme(operands, |next, best| is_greater(best, next))
}

/// As in SQL, NaN is the greatest value.
fn is_greater(left: f64, right: f64) -> bool {
    left > right || left.is_nan() && !right.is_nan()
}

/// Skips NULLs. Of equal values, such as -0 and 0, it gives the first.
fn first_extreme(operands: &[ArrayRef], wins: impl Fn(f64, f64) -> bool) -> Result<ArrayRef> {
    let mut best = as_type::<Float64Type>(&operands[0], &DataType::Float64)?;
    for operand in &operands[1..] {
        let next = as_type::<Float64Type>(operand, &DataType::Float64)?;
        let choose = |pair| match pair {
            (Some(best), Some(next)) if wins(next, best) => Some(next),
            (best, next) => Option::or(best, next),
        };
        best = best.iter().zip(&next).map(choose).collect();
    }
    Ok(Arc::new(best))
}

/// Returns NaN for a negative number, as Spark does. DataFusion's `sqrt` fails instead.
pub fn square_root(operands: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(as_type::<Float64Type>(&operands[0], &DataType::Float64)?.unary::<_, Float64Type>(f64::sqrt)))
}

/// Gives NULL for a number that has no logarithm, as Spark does.
pub fn if_positive(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let floats = as_type::<Float64Type>(&operands[0], &DataType::Float64)?;
    Ok(Arc::new(floats.unary_opt::<_, Float64Type>(|float| (float > 0.0 || float.is_nan()).then_some(float))))
}

/// Converts a whole float to the nearest BIGINT, as Spark's `floor` and `ceil` do. NaN becomes 0.
pub fn saturate(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let floats = as_type::<Float64Type>(&operands[0], &DataType::Float64)?;
    Ok(Arc::new(floats.unary::<_, Int64Type>(|float| float as i64)))
}

/// Takes the value and the number of decimal places.
pub fn round(operands: &[ArrayRef]) -> Result<ArrayRef> {
    pairwise::<Float64Type>(operands, DataType::Float64, |value, places| {
        Ok(round_half_up(value, places as i32))
    })
}

/// Rounds a double as it is printed, as Spark does: 1.005 is a tie, although its binary value is less.
fn round_half_up(value: f64, places: i32) -> f64 {
    let power = 10f64.powi(places.saturating_abs().min(f64::MAX_10_EXP));
    let unscaled = |scaled: f64| if places < 0 { scaled * power } else { scaled / power };
    let scaled = if places < 0 { value.abs() / power } else { value.abs() * power };
    if scaled.is_nan() || scaled >= MIN_ALWAYS_WHOLE {
        return value;
    }
    // With about 16 digits, the midpoint below is itself rounded, and may equal a value that needs no rounding.
    if [scaled.floor(), scaled.ceil()].map(unscaled).contains(&value.abs()) {
        return value + 0.0;
    }
    let below = scaled.floor();
    let rounded = if value.abs() >= unscaled(below + 0.5) { below + 1.0 } else { below };
    // Adding 0 turns -0 into 0.
    unscaled(rounded).copysign(value) + 0.0
}

/// Takes the value, the two bounds and the number of buckets. It multiplies before it divides, as Spark does, since
/// a rounded width would put 0.3 in the third of ten buckets from 0 to 1.
pub fn width_bucket(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let [values, firsts, lasts] =
        [0, 1, 2].map(|at| as_type::<Float64Type>(&operands[at], &DataType::Float64));
    let (values, firsts, lasts) = (values?, firsts?, lasts?);
    let counts = as_type::<Int64Type>(&operands[3], &DataType::Int64)?;
    let bucket = |value: f64, first: f64, last: f64, count: i64| {
        if !(1..i64::MAX).contains(&count)
            || value.is_nan()
            || first == last
            || !first.is_finite()
            || !last.is_finite()
        {
            return None;
        }
        let [value, first, last] = [value, first, last].map(|it| if first < last { it } else { -it });
        Some(match value {
            _ if value < first => 0,
            _ if value >= last => count + 1,
            _ => {
                let (scaled, range) = (count as f64 * (value - first), last - first);
                let before = match scaled.is_finite() && range.is_finite() {
                    true => scaled / range,
                    false => count as f64 * ((value / 2.0 - first / 2.0) / (last / 2.0 - first / 2.0)),
                };
                (before as i64).min(count) + 1
            }
        })
    };
    let rows = values.iter().zip(&firsts).zip(&lasts).zip(&counts);
    let buckets = rows.map(|(((value, first), last), count)| bucket(value?, first?, last?, count?));
    Ok(Arc::new(PrimitiveArray::<Int64Type>::from_iter(buckets)))
}

/// Converts intervals to durations. Arrow compares intervals field by field, which would make a day longer
/// than any number of hours.
pub fn interval_length(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let intervals = as_type::<IntervalMonthDayNanoType>(&operands[0], &IntervalMonthDayNanoType::DATA_TYPE)?;
    let lengths = intervals.try_unary::<_, DurationMicrosecondType, _>(|interval| {
        let days = i64::from(interval.months) * DAYS_PER_MONTH + i64::from(interval.days);
        days.mul_checked(MICROSECONDS_PER_DAY)?.add_checked(interval.nanoseconds / 1000)
    });
    Ok(Arc::new(lengths?))
}

/// Returns its input unchanged, but fails on a value outside Arrow's calendar, whose fields would be NULL.
pub fn in_calendar(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let times = &operands[0];
    let ticks_per_day = |unit: &TimeUnit| match unit {
        TimeUnit::Second => MICROSECONDS_PER_DAY / 1_000_000,
        TimeUnit::Millisecond => MICROSECONDS_PER_DAY / 1000,
        TimeUnit::Microsecond => MICROSECONDS_PER_DAY,
        TimeUnit::Nanosecond => MICROSECONDS_PER_DAY * 1000,
    };
    let calendar = |per_day: i64| per_day.saturating_mul(-MAX_DAYS)..=per_day.saturating_mul(MAX_DAYS);
    let allowed = match times.data_type() {
        DataType::Date32 => calendar(1),
        DataType::Timestamp(unit, _) => calendar(ticks_per_day(unit)),
        DataType::Time64(unit) => 0..=ticks_per_day(unit) - 1,
        other => return exec_err!("{other} is not a date or a time"),
    };
    let ticks = as_type::<Int64Type>(times, &DataType::Int64)?;
    if [min(&ticks), max(&ticks)].iter().flatten().any(|end| !allowed.contains(end)) {
        return exec_err!("a date is over 260,000 years from 1970, or a time of day is not before 24:00");
    }
    Ok(times.clone())
}

pub fn bitmap_count(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let bitmaps = convert(&operands[0], &DataType::Binary)?;
    Ok(Arc::new(PrimitiveArray::<Int64Type>::from_unary(
        bitmaps.as_binary::<i32>(),
        tidewater_aggregate::bitmap_count,
    )))
}
