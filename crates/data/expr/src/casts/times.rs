//! Casts of dates and timestamps, among themselves and to and from text and numbers of seconds.

use std::fmt::{self, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit};
use chrono::{DateTime, Datelike, FixedOffset, NaiveDate};
use datafusion_common::Result;

use super::{format, numbers, parse, reinterpret};
use crate::cursor::{Cursor, is_space};
use crate::date_patterns::duckdb::read_offset;
use crate::zones;

const SECONDS_PER_DAY: i64 = 86_400;
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// The Gregorian calendar repeats after 400 years.
const DAYS_PER_400_YEARS: i64 = 146_097;
const MAX_OFFSET_SECONDS: i64 = 18 * 3600;

/// How many decimal places of a second a time has.
fn scale_of(time: &DataType) -> u32 {
    match time {
        DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) => match unit {
            TimeUnit::Second => 0,
            TimeUnit::Millisecond => 3,
            TimeUnit::Microsecond => 6,
            TimeUnit::Nanosecond => 9,
        },
        other => unreachable!("{other} is not a time"),
    }
}

pub fn ticks_per_second(time: &DataType) -> i64 {
    10i64.pow(scale_of(time))
}

/// The stored counts of days or of ticks.
pub fn ticks(times: &ArrayRef) -> Result<Int64Array> {
    let stored =
        if times.data_type().primitive_width() == Some(4) { DataType::Int32 } else { DataType::Int64 };
    Ok(cast(&reinterpret(times, &stored)?, &DataType::Int64)?.as_primitive().clone())
}

/// Returns the zone of an instant, unless that is UTC.
fn zone_of(time: &DataType) -> Result<Option<Tz>> {
    match time {
        DataType::Timestamp(_, Some(zone)) if &**zone != "UTC" => Ok(Some(zone.parse()?)),
        _ => Ok(None),
    }
}

/// Like [`ticks`], but an instant becomes the local time in its zone.
fn local_ticks(times: &ArrayRef) -> Result<Int64Array> {
    let Some(zone) = zone_of(times.data_type())? else { return ticks(times) };
    let per_second = ticks_per_second(times.data_type());
    Ok(ticks(times)?.unary_opt(|instant| {
        let offset = zones::offset_at_instant(zone, instant.div_euclid(per_second))?;
        instant.checked_add(i64::from(offset.local_minus_utc()) * per_second)
    }))
}

/// Returns a zone's offset from UTC at a local time, in seconds.
fn offset_at_local(zone: Tz, local_seconds: i64) -> Option<i64> {
    Some(zones::offset_at_local(zone, local_seconds)?.local_minus_utc().into())
}

/// Converts between dates and timestamps of any unit. It rounds toward the past.
pub fn rescale(times: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let per_day =
        |it: &DataType| if *it == DataType::Date32 { 1 } else { SECONDS_PER_DAY * ticks_per_second(it) };
    let old = per_day(times.data_type());
    let new = per_day(to);
    let is_between_instants =
        matches!((times.data_type(), to), (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, Some(_))));
    let ticks = if is_between_instants { ticks(times)? } else { local_ticks(times)? };
    let mut ticks = match old.cmp(&new) {
        std::cmp::Ordering::Equal => ticks,
        std::cmp::Ordering::Less => ticks.unary_opt(|ticks| ticks.checked_mul(new / old)),
        std::cmp::Ordering::Greater => ticks.unary(|ticks| ticks.div_euclid(old / new)),
    };
    if let Some(zone) = zone_of(to)?.filter(|_| !is_between_instants) {
        let per_second = ticks_per_second(to);
        ticks = ticks.unary_opt(|local| {
            local.checked_sub(offset_at_local(zone, local.div_euclid(per_second))? * per_second)
        });
    }
    match to {
        DataType::Date32 => reinterpret(&cast(&ticks, &DataType::Int32)?, to),
        _ => reinterpret(&ticks, to),
    }
}

pub fn timestamp_to_seconds(timestamps: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let per_second = ticks_per_second(timestamps.data_type());
    let ticks = ticks(timestamps)?;
    if to.is_integer() {
        return Ok(cast(&ticks.unary::<_, Int64Type>(|ticks| ticks.div_euclid(per_second)), to)?);
    }
    if to.is_decimal() {
        let decimals = ticks.unary::<_, Decimal128Type>(i128::from);
        return Ok(cast(
            &decimals.with_precision_and_scale(19, scale_of(timestamps.data_type()) as i8)?,
            to,
        )?);
    }
    Ok(cast(&ticks.unary::<_, Float64Type>(|ticks| ticks as f64 / per_second as f64), to)?)
}

/// Converts seconds since 1970 to timestamps, and truncates any fraction of a tick.
pub fn seconds_to_timestamp(seconds: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let per_second = ticks_per_second(to);
    let ticks: Int64Array = match *seconds.data_type() {
        DataType::Float32 | DataType::Float64 => cast(seconds, &DataType::Float64)?
            .as_primitive::<Float64Type>()
            .unary_opt(|seconds| numbers::truncate(seconds * per_second as f64)),
        DataType::Decimal128(_, scale) => {
            let factor = 10i128.pow(scale_of(to).saturating_sub(scale as u32));
            let divisor = 10i128.pow((scale as u32).saturating_sub(scale_of(to)));
            let decimals = seconds.as_primitive::<Decimal128Type>();
            decimals.unary_opt(|seconds| (seconds.checked_mul(factor)? / divisor).try_into().ok())
        }
        _ => cast(seconds, &DataType::Int64)?
            .as_primitive::<Int64Type>()
            .unary_opt(|it| it.checked_mul(per_second)),
    };
    reinterpret(&ticks, to)
}

pub fn format_date(days: i64, out: &mut String) -> fmt::Result {
    // Only the day within its 400 years goes to chrono, whose range is smaller than a date's.
    let within = DateTime::from_timestamp(days.rem_euclid(DAYS_PER_400_YEARS) * SECONDS_PER_DAY, 0)
        .ok_or(fmt::Error)?;
    let year = i64::from(within.year()) + 400 * days.div_euclid(DAYS_PER_400_YEARS);
    let sign = match year {
        ..0 => "-",
        0..=9999 => "",
        _ => "+",
    };
    write!(out, "{sign}{:04}-{:02}-{:02}", year.abs(), within.month(), within.day())
}

/// Writes a timestamp as `2027-01-01 06:00:00.5`, and a time of day as the second part of that.
pub fn time_to_text(times: &ArrayRef, _: &DataType) -> Result<ArrayRef> {
    let has_date = matches!(times.data_type(), DataType::Timestamp(..));
    let places = scale_of(times.data_type()) as usize;
    let per_second = ticks_per_second(times.data_type());
    format::<Int64Type>(&(Arc::new(local_ticks(times)?) as ArrayRef), |ticks, out| {
        let days = ticks.div_euclid(per_second).div_euclid(SECONDS_PER_DAY);
        if has_date {
            format_date(days, out)?;
            out.push(' ');
        } else if days != 0 {
            return Err(fmt::Error);
        }
        let seconds = ticks.div_euclid(per_second).rem_euclid(SECONDS_PER_DAY);
        write!(out, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
        if ticks % per_second != 0 {
            write!(out, ".{:0places$}", ticks.rem_euclid(per_second))?;
            out.truncate(out.trim_end_matches('0').len());
        }
        Ok(())
    })
}

impl Cursor<'_> {
    /// A separator and one or two digits. If the text has ended, the field has its least value.
    fn field(&mut self, separators: &[char], allowed: RangeInclusive<i64>) -> Option<i64> {
        match self.0.is_empty() {
            true => Some(*allowed.start()),
            false => self.skip(separators).then(|| self.number(1..=2))?.filter(|it| allowed.contains(it)),
        }
    }

    /// Reads any decimal places of a second, and gives nanoseconds.
    fn fraction(&mut self) -> i64 {
        let digits = if self.skip(&['.']) { self.digits() } else { "" };
        digits.bytes().chain([b'0'; 9]).take(9).fold(0, |all, digit| all * 10 + i64::from(digit - b'0'))
    }

    /// Reads `yyyy`, `yyyy-m` or `yyyy-m-d`, and gives the days since 1970.
    fn date(&mut self, max_year_digits: usize) -> Option<i64> {
        let sign = if self.0.starts_with('-') { -1 } else { 1 };
        self.skip(&['+', '-']);
        let year = sign * self.number(4..=max_year_digits)?;
        let month = self.field(&['-'], 1..=12)?;
        let day = self.field(&['-'], 1..=31)?;
        let within = NaiveDate::from_ymd_opt(year.rem_euclid(400) as i32, month as u32, day as u32)?;
        Some(i64::from(within.to_epoch_days()) + DAYS_PER_400_YEARS * year.div_euclid(400))
    }
}

/// Parses a date, and ignores whatever follows a space or a `T` after the day.
pub fn parse_date(text: &str) -> Option<i32> {
    let mut cursor = Cursor(text);
    let days = cursor.date(7)?;
    (cursor.0.is_empty() || cursor.skip(&[' ', 'T'])).then_some(days)?.try_into().ok()
}

/// A type with no zone ignores a zone in the text, as Spark's TIMESTAMP_NTZ does.
pub fn text_to_timestamp(text: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let per_second = ticks_per_second(to);
    let is_instant = matches!(to, DataType::Timestamp(_, Some(_)));
    let zone = zone_of(to)?;
    parse::<Int64Type>(text, to, |text| {
        let mut cursor = Cursor(text);
        let mut seconds = cursor.date(6)? * SECONDS_PER_DAY;
        seconds += cursor.field(&[' ', 'T'], 0..=23)? * 3600;
        seconds += cursor.field(&[':'], 0..=59)? * 60;
        seconds += cursor.field(&[':'], 0..=59)?;
        let nanoseconds = cursor.fraction();
        if !cursor.0.is_empty() {
            let offset = NamedZone::parse(cursor.0.trim_start_matches(' '))?
                .offset(zones::offset_at_local, seconds)?;
            seconds -= if is_instant { offset } else { 0 };
        } else if let Some(zone) = zone {
            seconds -= offset_at_local(zone, seconds)?;
        }
        let ticks = i128::from(seconds) * i128::from(per_second);
        (ticks + i128::from(nanoseconds / (NANOSECONDS_PER_SECOND / per_second))).try_into().ok()
    })
}

/// Reads `h:m` or `h:m:s`. As in DuckDB, a date before the second form and an offset after it are ignored.
pub fn text_to_time_of_day(texts: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let per_second = ticks_per_second(to);
    let parse_one = |text: &str| {
        let mut cursor = Cursor(text.trim_start_matches(is_space));
        let mut dated = cursor;
        let has_date = !cursor.0.starts_with('+') && dated.date(4).is_some() && dated.skip(&[' ', 'T']);
        if has_date {
            cursor = dated;
        }
        let hours = cursor.number(1..=2).filter(|hours| *hours < 24 && !cursor.0.is_empty())?;
        let seconds = hours * 3600 + cursor.field(&[':'], 0..=59)? * 60 + cursor.field(&[':'], 0..=59)?;
        let nanoseconds = cursor.fraction();
        if cursor.0.starts_with(['+', '-']) {
            read_offset(&mut cursor).filter(|seconds| seconds.abs() < 16 * 3600)?;
        } else if has_date {
            cursor.skip(&['Z']);
        }
        let ticks = seconds * per_second + nanoseconds / (NANOSECONDS_PER_SECOND / per_second);
        cursor.0.chars().all(is_space).then_some(ticks)
    };
    let ticks: Int64Array = texts.as_string::<i32>().iter().map(|text| parse_one(text?)).collect();
    match to {
        DataType::Time32(_) => reinterpret(&cast(&ticks, &DataType::Int32)?, to),
        _ => reinterpret(&ticks, to),
    }
}

/// A zone as Spark names it, such as `Z`, `-05:00`, `UTC+1` or `Asia/Tokyo`.
#[derive(Clone, Copy)]
pub enum NamedZone {
    /// Seconds east of UTC.
    Fixed(i64),
    Region(Tz),
}

/// Finds a zone's offset at an instant, or at a local time, in seconds since 1970.
pub type OffsetLookup = fn(Tz, i64) -> Option<FixedOffset>;

impl NamedZone {
    pub fn offset(self, lookup: OffsetLookup, seconds: i64) -> Option<i64> {
        match self {
            Self::Fixed(offset) => Some(offset),
            Self::Region(zone) => Some(lookup(zone, seconds)?.local_minus_utc().into()),
        }
    }

    pub fn parse(zone: &str) -> Option<Self> {
        let offset = ["UTC", "GMT", "UT"].iter().find_map(|prefix| zone.strip_prefix(prefix));
        if zone == "Z" || offset == Some("") {
            return Some(Self::Fixed(0));
        }
        let offset = offset.unwrap_or(zone);
        let mut cursor = Cursor(offset);
        if !cursor.skip(&['+', '-']) {
            return zone.parse().ok().map(Self::Region);
        }
        let digits = cursor.digits();
        let number: i64 = digits.parse().ok()?;
        let [hours, minutes, seconds] = match digits.len() {
            1 | 2 => [number, cursor.field(&[':'], 0..=59)?, cursor.field(&[':'], 0..=59)?],
            4 => [number / 100, number % 100, 0],
            6 => [number / 10_000, number / 100 % 100, number % 100],
            _ => return None,
        };
        // Before seconds, only the hours may have one digit.
        if offset.matches(':').count() == 2 && offset.len() != "+".len() + digits.len() + ":00:00".len() {
            return None;
        }
        let total = hours * 3600 + minutes * 60 + seconds;
        let is_valid = cursor.0.is_empty() && minutes.max(seconds) < 60 && total <= MAX_OFFSET_SECONDS;
        is_valid.then_some(Self::Fixed(if offset.starts_with('-') { -total } else { total }))
    }
}
