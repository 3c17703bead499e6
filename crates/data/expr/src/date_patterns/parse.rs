//! The kernel that parses times, and what the readers of both engines share.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, Int64Builder};
use arrow::datatypes::DataType;
use chrono::format::Parsed;
use chrono::{NaiveDate, NaiveDateTime, Timelike, Weekday};
use datafusion_common::{Result, exec_datafusion_err, exec_err};

use super::{Direction, LastPattern, Number, Spelling, duckdb, spark};
use crate::casts::ticks_per_second;
use crate::cursor::Cursor;
use crate::kernels::convert;
use crate::kernels::operands::{Texts, engine_of};
use crate::{Engine, zones};

/// Takes a NULL of the result's type, the patterns' engine or NULL, a text, and patterns. The first pattern that fits is
/// used. A time without a zone or an offset is in the result's zone.
pub fn parse_time(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let [result, engine, texts, patterns @ ..] = operands else {
        return exec_err!("parse_time takes a type, an engine, a text and patterns");
    };
    let result_type = result.data_type();
    let zone: Option<Tz> = match result_type {
        DataType::Timestamp(_, zone) => Some(zone.as_deref().unwrap_or("+00:00").parse()?),
        DataType::Time64(_) => None,
        other => return exec_err!("parse_time cannot give {other}"),
    };
    let per_second = ticks_per_second(result_type);
    let engine = engine_of(engine)?;
    let texts = Texts::of(texts)?;
    let patterns = patterns.iter().map(Texts::of).collect::<Result<Vec<_>>>()?;
    let mut compiled = Vec::from_iter(patterns.iter().map(|_| LastPattern::new(engine, Direction::Parse)));
    let mut parse = |text: &str, row| {
        let mut first = None;
        for (patterns, compiled) in patterns.iter().zip(&mut compiled) {
            let Some(written) = patterns.at(row) else { continue };
            let pattern = compiled.get(written)?;
            let reading = match pattern.engine {
                Engine::Spark => spark::read(text, &pattern.fields),
                Engine::DuckDb => duckdb::read(text, &pattern.fields),
            };
            if let Some(reading) = reading {
                let out_of_range = || exec_datafusion_err!("'{text:.100}' is out of range for {result_type}");
                return reading.ticks(zone, per_second).map(Some).ok_or_else(out_of_range);
            }
            first.get_or_insert(written);
        }
        first.map_or(Ok(None), |first| exec_err!("'{text:.100}' is not a time like '{first:.100}'"))
    };
    let mut ticks = Int64Builder::with_capacity(rows);
    for row in 0..rows {
        ticks.append_option(texts.at(row).map_or(Ok(None), |text| parse(text, row))?);
    }
    convert(&(Arc::new(ticks.finish()) as ArrayRef), result_type)
}

/// What a text says.
pub(super) struct Reading {
    pub local: NaiveDateTime,
    pub offset_seconds: Option<i32>,
    pub zone: Option<Tz>,
}

impl Reading {
    /// The fields of the time of day that were not read are 0.
    pub fn on(date: NaiveDate, mut parsed: Parsed) -> Option<Self> {
        // Each of these fails, and changes nothing, if the field has another value.
        let _ = (parsed.set_ampm(false), parsed.set_hour12(12), parsed.set_minute(0), parsed.set_second(0));
        let local = date.and_time(parsed.to_naive_time().ok()?);
        Some(Self { local, offset_seconds: parsed.offset(), zone: None })
    }

    /// Counts from 1970, or from midnight if there is no default zone.
    fn ticks(&self, default_zone: Option<Tz>, per_second: i64) -> Option<i64> {
        let local = self.local.and_utc().timestamp();
        let seconds = match (default_zone, self.offset_seconds, self.zone) {
            (None, ..) => self.local.num_seconds_from_midnight().into(),
            (_, Some(offset), _) => local - i64::from(offset),
            // Only DuckDB's patterns name a zone. It takes the second of two times that the clocks repeat.
            (_, _, Some(zone)) => {
                let later = zones::offsets_at_local(zone, local)?.latest();
                local - i64::from(later.or_else(|| zones::offset_at_local(zone, local))?.local_minus_utc())
            }
            (Some(zone), ..) => local - i64::from(zones::offset_at_local(zone, local)?.local_minus_utc()),
        };
        let fraction = i64::from(self.local.nanosecond()) / (1_000_000_000 / per_second);
        (i128::from(seconds) * i128::from(per_second) + i128::from(fraction)).try_into().ok()
    }
}

/// A missing month or day is the first.
pub(super) fn date_of(parsed: &mut Parsed, default_year: i64) -> Option<NaiveDate> {
    // Each of these fails, and changes nothing, if the field has another value.
    let _ = parsed.set_year(default_year);
    if parsed.ordinal().is_none() {
        let _ = (parsed.set_month(1), parsed.set_day(1));
    }
    parsed.to_naive_date().ok()
}

/// Fails if the value is out of range, or if the field has another already. A year must have its century.
pub(super) fn set(parsed: &mut Parsed, number: Number, value: i64) -> Option<()> {
    let after_monday = |days: i64| Weekday::try_from(u8::try_from(days).ok()?).ok();
    let outcome = match number {
        Number::Year | Number::YearOfCentury => parsed.set_year(value),
        Number::IsoYear => parsed.set_isoyear(value),
        Number::Quarter => parsed.set_quarter(value),
        Number::Month => parsed.set_month(value),
        Number::Day => parsed.set_day(value),
        Number::DayOfYear => parsed.set_ordinal(value),
        Number::WeekFromSunday => parsed.set_week_from_sun(value),
        Number::WeekFromMonday => parsed.set_week_from_mon(value),
        Number::IsoWeek => parsed.set_isoweek(value),
        Number::Weekday => parsed.set_weekday(after_monday(value)?.pred()),
        Number::IsoWeekday => parsed.set_weekday(after_monday(value - 1)?),
        Number::Hour => parsed.set_hour(value),
        Number::Hour12 => parsed.set_hour12(value),
        Number::Minute => parsed.set_minute(value),
        // Neither engine has leap seconds.
        Number::Second => parsed.set_second(Some(value).filter(|it| *it < 60)?),
    };
    outcome.ok()
}

/// Reads from one digit to this many places, and returns nanoseconds.
pub(super) fn read_fraction(text: &mut Cursor, places: usize) -> Option<i64> {
    let digits = text.digits_up_to(places);
    Some(digits.parse::<i64>().ok()? * 10i64.pow(9 - digits.len() as u32))
}

/// Returns the position of the name that comes next, in any case.
pub(super) fn read_name(text: &mut Cursor, names: &[&str], spelling: Spelling) -> Option<i64> {
    (0..).zip(names).find_map(|(position, name)| {
        let name = spelling.of(name);
        let (start, rest) = text.0.split_at_checked(name.len())?;
        start.eq_ignore_ascii_case(name).then(|| text.0 = rest).map(|()| position)
    })
}
