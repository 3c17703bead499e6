//! The kernel that formats times.

use std::fmt::{self, Write};
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, StringBuilder};
use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, NaiveDateTime, Timelike, Weekday};
use datafusion_common::{Result, exec_datafusion_err, exec_err};

use super::{
    DatePattern, Direction, Field, HALVES_OF_DAY, LastPattern, MONTHS, Number, OffsetStyle, WEEKDAYS,
};
use crate::casts::{ticks, ticks_per_second};
use crate::kernels::operands::{Integers, Texts, engine_of};
use crate::{Engine, zones};

const SECONDS_PER_DAY: i64 = 86_400;

/// Takes a time, a pattern, the pattern's engine or NULL, and the name of the session's zone.
pub fn format_time(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let time_type = operands[0].data_type();
    let is_time_of_day = match time_type {
        DataType::Time32(_) | DataType::Time64(_) => true,
        DataType::Date32 | DataType::Timestamp(..) => false,
        other => return exec_err!("{other} cannot be formatted"),
    };
    let times = Integers(ticks(&operands[0])?);
    let patterns = Texts::of(&operands[1])?;
    let mut compiled = LastPattern::new(engine_of(&operands[2])?, Direction::Format);
    let zone_name = Texts::of(&operands[3])?;
    let zone_name = zone_name.first().unwrap_or("UTC");
    let zone: Tz = zone_name.parse()?;
    let shown_zone = if matches!(time_type, DataType::Timestamp(_, Some(_))) { zone_name } else { "" };
    let mut results = StringBuilder::with_capacity(rows, 0);
    let mut text = String::new();
    for row in 0..rows {
        let Some((ticks, written)) = times.at(row).zip(patterns.at(row)) else {
            results.append_null();
            continue;
        };
        let pattern = compiled.get(written)?;
        if is_time_of_day && !pattern.is_time_of_day() {
            return exec_err!("the date pattern '{written:.100}' has a field that a time of day lacks");
        }
        let time = LocalTime::of(ticks, time_type, zone, pattern)
            .ok_or_else(|| exec_datafusion_err!("a time is out of range for formatting"))?;
        text.clear();
        pattern
            .fields
            .iter()
            .try_for_each(|field| time.write(*field, pattern.engine, shown_zone, &mut text))?;
        results.append_value(&text);
    }
    Ok(Arc::new(results.finish()))
}

struct LocalTime {
    local: NaiveDateTime,
    offset_seconds: i32,
}

impl LocalTime {
    fn of(ticks: i64, time_type: &DataType, zone: Tz, pattern: &DatePattern) -> Option<Self> {
        let is_date = *time_type == DataType::Date32;
        let (seconds, nanoseconds) = if is_date {
            (ticks * SECONDS_PER_DAY, 0)
        } else {
            let per_second = ticks_per_second(time_type);
            (ticks.div_euclid(per_second), ticks.rem_euclid(per_second) * (1_000_000_000 / per_second))
        };
        let instant = match time_type {
            DataType::Timestamp(_, Some(_)) => Some(seconds),
            // To Spark, a date is the start of its day, which is not midnight if the clocks skip that.
            _ if pattern.engine == Engine::Spark && (is_date || pattern.has_zone()) => {
                Some(seconds - i64::from(zones::offset_at_local(zone, seconds)?.local_minus_utc()))
            }
            _ => None,
        };
        let offset_seconds = match instant {
            Some(instant) => zones::offset_at_instant(zone, instant)?.local_minus_utc(),
            None => 0,
        };
        let local_seconds = instant.unwrap_or(seconds) + i64::from(offset_seconds);
        Some(Self {
            local: DateTime::from_timestamp(local_seconds, nanoseconds as u32)?.naive_utc(),
            offset_seconds,
        })
    }

    fn write(&self, field: Field, engine: Engine, zone_name: &str, out: &mut String) -> fmt::Result {
        let local = self.local;
        match field {
            Field::Literal(character) => out.write_char(character),
            Field::Number(number, width) => match (engine, self.number(number)) {
                (Engine::Spark, year @ ..0) => write!(out, "-{:0width$}", -year),
                (Engine::Spark, year @ 10_000..) if width == 4 => write!(out, "+{year}"),
                (Engine::DuckDb, year @ ..0) => write!(out, "{year}"),
                (_, value) => write!(out, "{value:0width$}"),
            },
            Field::MonthName(spelling) => out.write_str(spelling.of(MONTHS[local.month0() as usize])),
            Field::WeekdayName(spelling) => {
                out.write_str(spelling.of(WEEKDAYS[local.weekday().num_days_from_monday() as usize]))
            }
            Field::HalfOfDay => out.write_str(HALVES_OF_DAY[usize::from(local.hour12().0)]),
            Field::Fraction(places) => {
                write!(out, "{:0places$}", local.nanosecond() / 10u32.pow(9 - places as u32))
            }
            Field::OptionalFraction => unreachable!("only a pattern for parsing has it"),
            Field::Offset(style) => self.write_offset(style, engine, out),
            Field::ZoneName => out.write_str(zone_name),
        }
    }

    fn number(&self, number: Number) -> i32 {
        let local = self.local;
        let week_from = |first| (local.ordinal0() + 7 - local.weekday().days_since(first)) / 7;
        let unsigned = match number {
            Number::Year => return local.year(),
            Number::IsoYear => return local.iso_week().year(),
            Number::YearOfCentury => local.year().unsigned_abs() % 100,
            Number::Quarter => local.quarter(),
            Number::Month => local.month(),
            Number::Day => local.day(),
            Number::DayOfYear => local.ordinal(),
            Number::WeekFromSunday => week_from(Weekday::Sun),
            Number::WeekFromMonday => week_from(Weekday::Mon),
            Number::IsoWeek => local.iso_week().week(),
            Number::Weekday => local.weekday().num_days_from_sunday(),
            Number::IsoWeekday => local.weekday().number_from_monday(),
            Number::Hour => local.hour(),
            Number::Hour12 => local.hour12().1,
            Number::Minute => local.minute(),
            Number::Second => local.second(),
        };
        unsigned as i32
    }

    /// Spark drops an offset's seconds.
    fn write_offset(&self, style: OffsetStyle, engine: Engine, out: &mut String) -> fmt::Result {
        let offset =
            if engine == Engine::Spark { self.offset_seconds / 60 * 60 } else { self.offset_seconds };
        if offset == 0 && style.has_z_for_utc {
            return out.write_char('Z');
        }
        let seconds = offset.abs();
        write!(out, "{}{:02}", if offset < 0 { '-' } else { '+' }, seconds / 3600)?;
        if seconds % 3600 != 0 || !style.omits_zero_minutes {
            write!(out, "{}{:02}", if style.has_colon { ":" } else { "" }, seconds / 60 % 60)?;
        }
        if seconds % 60 != 0 {
            write!(out, ":{:02}", seconds % 60)?;
        }
        Ok(())
    }
}
