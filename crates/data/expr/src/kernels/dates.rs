//! Arithmetic on timestamps in a named unit, such as `month`.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Date32Array, Int64Array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::try_binary;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike, Days, NaiveDateTime};
use datafusion_common::{HashMap, Result, exec_err};

use super::convert;
use super::operands::{Integers, Texts};
use crate::casts::{NamedZone, OffsetLookup};
use crate::zones;

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Takes a date and the name of a day of the week. As in Spark, an unknown name fails.
pub fn next_day(operands: &[ArrayRef]) -> Result<ArrayRef> {
    /// 1970 began on a Thursday.
    const DAYS: [&str; 7] = ["thursday", "friday", "saturday", "sunday", "monday", "tuesday", "wednesday"];
    let dates = convert(&operands[0], &DataType::Date32)?;
    let names = convert(&operands[1], &DataType::Utf8)?;
    let next = |date: i32, name: &str| {
        let is_named =
            |day: &&str| [&day[..2], &day[..3], day].iter().any(|it| it.eq_ignore_ascii_case(name));
        let Some(day) = DAYS.iter().position(is_named) else {
            return exec_err!("'{name:.100}' is not a day of the week, such as 'TU', 'Tue' or 'Tuesday'");
        };
        match date.checked_add(7 - (date.rem_euclid(7) - day as i32).rem_euclid(7)) {
            Some(next) => Ok(next),
            None => exec_err!("the next {name} is beyond the range of dates"),
        }
    };
    let rows = dates.as_primitive::<Date32Type>().iter().zip(names.as_string::<i32>());
    let results = rows.map(|(date, name)| date.zip(name).map(|(date, name)| next(date, name)).transpose());
    Ok(Arc::new(results.collect::<Result<Date32Array>>()?))
}

/// Takes the results of adding a length of time by the calendar and as elapsed time, and fails unless they are equal.
pub fn same_instant(operands: &[ArrayRef]) -> Result<ArrayRef> {
    if distinct(&operands[0], &operands[1])?.true_count() > 0 {
        return exec_err!(
            "a length of time that mixes days of the calendar with elapsed time is added across a change of the clocks: \
             add each of them to the timestamp by itself, as in t + INTERVAL 1 DAY + (b - a), or choose between two \
             such timestamps"
        );
    }
    Ok(operands[0].clone())
}

pub fn from_utc(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    add_offsets(operands, rows, zones::offset_at_instant, 1)
}

pub fn to_utc(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    add_offsets(operands, rows, zones::offset_at_local, -1)
}

/// As in DuckDB, a time that the clocks repeat is the later of the two.
pub fn to_latest_utc(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let latest = |zone, seconds| {
        zones::offsets_at_local(zone, seconds)?.latest().or_else(|| zones::offset_at_local(zone, seconds))
    };
    add_offsets(operands, rows, latest, -1)
}

/// Takes a timestamp in microseconds, and the name of a zone.
fn add_offsets(operands: &[ArrayRef], rows: usize, lookup: OffsetLookup, sign: i64) -> Result<ArrayRef> {
    let times = Integers::of(&operands[0])?;
    let names = Texts::of(&operands[1])?;
    let (mut last, mut parsed) = (("", None), HashMap::new());
    let shifted = (0..rows).map(|row| {
        let Some((time, name)) = times.at(row).zip(names.at(row)) else { return Ok(None) };
        if last.0 != name {
            last = (name, *parsed.entry(name).or_insert_with(|| NamedZone::parse(name)));
        }
        let Some(zone) = last.1 else {
            return exec_err!("'{name:.60}' is not a time zone: give a name such as Europe/Oslo, or an offset such as +02:00");
        };
        let offset = zone.offset(lookup, time.div_euclid(1_000_000));
        Ok(Some(offset.and_then(|seconds| time.checked_add(sign * seconds * 1_000_000)).ok_or_else(out_of_range)?))
    });
    convert(&(Arc::new(shifted.collect::<Result<Int64Array>>()?) as ArrayRef), operands[0].data_type())
}

#[derive(Clone, Copy)]
enum Unit {
    Months(i64),
    Days(i64),
    Microseconds(i64),
}

impl Unit {
    /// The planner allows only a constant, so every row has the same name.
    fn of(names: &ArrayRef) -> Result<Self> {
        let names = convert(&names.slice(0, names.len().min(1)), &DataType::Utf8)?;
        let name = names.as_string::<i32>().iter().next().unwrap_or(Some("day")).unwrap_or("NULL");
        Ok(match name.to_lowercase().trim_end_matches('s') {
            "year" => Self::Months(12),
            "quarter" => Self::Months(3),
            "month" => Self::Months(1),
            "week" => Self::Days(7),
            "day" | "dayofyear" => Self::Days(1),
            "hour" => Self::Microseconds(3_600_000_000),
            "minute" => Self::Microseconds(60_000_000),
            "second" => Self::Microseconds(1_000_000),
            "millisecond" => Self::Microseconds(1000),
            "microsecond" => Self::Microseconds(1),
            _ => return exec_err!("'{name:.40}' is not a unit of time from microsecond to year"),
        })
    }
}

/// Takes a unit and a count.
pub fn interval_of(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let unit = Unit::of(&operands[0])?;
    let interval = |count: i64| {
        Some(match unit {
            Unit::Months(each) => IntervalMonthDayNano::new(count.checked_mul(each)?.try_into().ok()?, 0, 0),
            Unit::Days(each) => IntervalMonthDayNano::new(0, count.checked_mul(each)?.try_into().ok()?, 0),
            Unit::Microseconds(each) => IntervalMonthDayNano::new(0, 0, count.checked_mul(each * 1000)?),
        })
    };
    let counts = convert(&operands[1], &DataType::Int64)?;
    let counts = counts.as_primitive::<Int64Type>();
    Ok(Arc::new(
        counts
            .try_unary::<_, IntervalMonthDayNanoType, _>(|count| interval(count).ok_or_else(out_of_range))?,
    ))
}

/// Takes a unit, a start and an end. Counts the units that have passed completely, as Spark's `timestampdiff` does.
pub fn whole_units_between(operands: &[ArrayRef]) -> Result<ArrayRef> {
    between(operands, |unit, start, end| match unit {
        Unit::Months(each) => {
            let [start, end] = [calendar(start)?, calendar(end)?];
            // As in Java, an incomplete last day is dropped first, even if that moves the end to another month.
            let end = match (end.date().cmp(&start.date()), end.time().cmp(&start.time())) {
                (Ordering::Greater, Ordering::Less) => end.checked_sub_days(Days::new(1))?,
                (Ordering::Less, Ordering::Greater) => end.checked_add_days(Days::new(1))?,
                _ => end,
            };
            let months = month_number(end) - month_number(start);
            // The last month is incomplete if the end is earlier in its month than the start was.
            let order_in_month = end.day().cmp(&start.day()) as i64;
            Some((if order_in_month == -months.signum() { months + order_in_month } else { months }) / each)
        }
        Unit::Days(each) => Some(end.checked_sub(start)? / (each * MICROSECONDS_PER_DAY)),
        Unit::Microseconds(each) => Some(end.checked_sub(start)? / each),
    })
}

/// Like [`whole_units_between`], but counts how often a new unit begins, as DuckDB's `date_diff` does. The units of instants
/// begin by the clocks of their zone, but an hour that those skip does not count.
pub fn boundaries_between(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let zone: Option<Tz> = match operands[1].data_type() {
        DataType::Timestamp(_, Some(zone)) if &**zone != "UTC" => Some(zone.parse()?),
        _ => None,
    };
    let local = |time: i64| {
        let Some(zone) = zone else { return Some(time) };
        let offset = zones::offset_at_instant(zone, time.div_euclid(1_000_000))?;
        time.checked_add(i64::from(offset.local_minus_utc()) * 1_000_000)
    };
    between(operands, |unit, start, end| {
        let difference = |number: &dyn Fn(i64) -> Option<i64>| number(end)?.checked_sub(number(start)?);
        match unit {
            Unit::Months(each) => {
                difference(&|time| Some(month_number(calendar(local(time)?)?).div_euclid(each)))
            }
            // A week is any seven days, wherever they begin.
            Unit::Days(each) => {
                Some(difference(&|time| Some(local(time)?.div_euclid(MICROSECONDS_PER_DAY)))? / each)
            }
            Unit::Microseconds(each) => {
                Some(difference(&|time| time.checked_sub(local(time)?.rem_euclid(each)))? / each)
            }
        }
    })
}

/// Takes a timestamp and a number of its ticks, to a multiple of which it is rounded. As in DuckDB, a tie goes away from 1970.
pub fn round_time(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let times = convert(&operands[0], &DataType::Int64)?;
    let steps = convert(&operands[1], &DataType::Int64)?;
    let round = |time: i64, step: i64| {
        time.checked_add(time.signum() * (step / 2))?.checked_div(step)?.checked_mul(step)
    };
    let [times, steps] = [&times, &steps].map(|it| it.as_primitive::<Int64Type>());
    let rounded = try_binary::<_, _, _, Int64Type>(times, steps, |time, step| {
        round(time, step).ok_or_else(out_of_range)
    })?;
    convert(&(Arc::new(rounded) as ArrayRef), operands[0].data_type())
}

fn between(operands: &[ArrayRef], count: impl Fn(Unit, i64, i64) -> Option<i64>) -> Result<ArrayRef> {
    let unit = Unit::of(&operands[0])?;
    let [starts, ends] = [1, 2].map(|at| convert(&operands[at], &TimestampMicrosecondType::DATA_TYPE));
    let (starts, ends) = (starts?, ends?);
    let [starts, ends] = [&starts, &ends].map(|times| times.as_primitive::<TimestampMicrosecondType>());
    Ok(Arc::new(try_binary::<_, _, _, Int64Type>(starts, ends, |start, end| {
        count(unit, start, end).ok_or_else(out_of_range)
    })?))
}

fn calendar(microseconds: i64) -> Option<NaiveDateTime> {
    DateTime::from_timestamp_micros(microseconds).map(|time| time.naive_utc())
}

fn month_number(time: NaiveDateTime) -> i64 {
    i64::from(time.year()) * 12 + i64::from(time.month0())
}

fn out_of_range() -> ArrowError {
    ArrowError::ArithmeticOverflow("a time or an interval is out of range".into())
}
