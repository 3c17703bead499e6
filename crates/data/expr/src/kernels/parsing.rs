//! Parses times by Spark's patterns and by strftime's.
//!
//! A plan gives each pattern twice: translated to strftime's, and then as it was written. Only the second is read here.
//! A worker of 0.2.0 takes the two for alternatives, of which the second fits no text that the first does not.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, TimeUnit};
use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{DateTime, FixedOffset, NaiveDate, Utc};
use datafusion_common::{Result, exec_datafusion_err, exec_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion_physical_expr::PhysicalExprRef;

use super::{convert, duckdb_times, java_times, patterns};
use crate::casts::ticks_per_second;
use crate::scalar::as_literal;
use crate::zones;

const SECONDS_PER_DAY: i64 = 86_400;
/// The year of a text that has none.
const SPARK_DEFAULT_YEAR: i64 = 1970;

/// Takes a NULL of the result's type, whether a date is wanted, a text, and pairs of patterns. The first pattern that fits
/// is used. A time without a zone or an offset is in the result's zone.
pub fn parse_instant(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let Some((result_type @ DataType::Timestamp(_, Some(zone)), [is_date, texts, pairs @ ..])) =
        operands.split_first().map(|(result, rest)| (result.data_type(), rest))
    else {
        return exec_err!("parse_instant takes an instant, a truth value, a text and patterns");
    };
    let (pairs, []) = pairs.as_chunks() else {
        return exec_err!("parse_instant takes each pattern twice");
    };
    let zone: Tz = zone.parse()?;
    let is_date = convert(is_date, &DataType::Boolean)?.as_boolean().true_count() > 0;
    let written = pairs.iter().map(|[_, it]| convert(it, &DataType::Utf8)).collect::<Result<Vec<_>>>()?;
    let written = Vec::from_iter(written.iter().map(|it| it.as_string::<i32>()));
    let of_row = |row| written.iter().filter(move |it| it.is_valid(row)).map(move |it| it.value(row));
    let ticks =
        parse_rows(texts, of_row, result_type, |text, pattern| parse_in(zone, text, pattern, is_date))?;
    convert(&(Arc::new(ticks) as ArrayRef), result_type)
}

/// Returns a function to call in place of DataFusion's of this name, if that has a text and pairs of constant patterns.
/// Plans keep DataFusion's names, so that workers of 0.2.0 can run them. A plan of 0.2.0 has no pairs, and keeps its meaning.
pub fn function(name: &str, operands: &[PhysicalExprRef], types: Vec<DataType>) -> Option<Arc<ScalarUDF>> {
    let (unit, result_type) = match name {
        "to_date" => (TimeUnit::Second, Some(DataType::Date32)),
        "to_time" => (TimeUnit::Nanosecond, Some(DataType::Time64(TimeUnit::Nanosecond))),
        "to_unixtime" => (TimeUnit::Second, Some(DataType::Int64)),
        "to_timestamp_seconds" => (TimeUnit::Second, None),
        "to_timestamp_millis" => (TimeUnit::Millisecond, None),
        "to_timestamp_micros" => (TimeUnit::Microsecond, None),
        "to_timestamp_nanos" => (TimeUnit::Nanosecond, None),
        _ => return None,
    };
    if types.len() < 2 || !types.iter().all(DataType::is_string) {
        return None;
    }
    let written = written_patterns(&operands[1..])?;
    let timestamp = DataType::Timestamp(unit, None);
    let result_type = result_type.unwrap_or(timestamp.clone());
    let declared = result_type.clone();
    let (is_date, is_time) = (name == "to_date", name == "to_time");
    let utc: Tz = "+00:00".parse().ok()?;
    let body = move |operands: &[ColumnarValue]| -> Result<ColumnarValue> {
        let texts = ColumnarValue::values_to_arrays(&operands[..1])?;
        let parse = |text: &str, pattern: &str| match is_time {
            true => parse_time_of_day(text, pattern),
            false => parse_in(utc, text, pattern, is_date),
        };
        let mut ticks = parse_rows(&texts[0], |_| written.iter().map(String::as_str), &timestamp, parse)?;
        if is_date {
            ticks = ticks.unary(|seconds| seconds.div_euclid(SECONDS_PER_DAY));
        }
        Ok(ColumnarValue::Array(convert(&(Arc::new(ticks) as ArrayRef), &result_type)?))
    };
    Some(Arc::new(create_udf(name, types, declared, Volatility::Immutable, Arc::new(body))))
}

/// Returns the second of each pair that is not NULL, if the first is its translation in all of them.
fn written_patterns(operands: &[PhysicalExprRef]) -> Option<Vec<String>> {
    let texts = operands.iter().map(|it| as_literal(it)?.try_as_str()).collect::<Option<Vec<_>>>()?;
    let (pairs, []) = texts.as_chunks() else { return None };
    let is_pair = |[first, second]: &[Option<&str>; 2]| {
        let Some(written) = second else { return first.is_none() };
        let mut translated = String::new();
        patterns::for_parsing_dates(written, &mut translated).is_ok() && *first == Some(translated.as_str())
    };
    pairs.iter().all(is_pair).then(|| pairs.iter().filter_map(|[_, it]| it.map(str::to_owned)).collect())
}

/// Returns the ticks of each row's time. `parse` takes a text and a pattern.
fn parse_rows<'a, Patterns: Iterator<Item = &'a str>>(
    texts: &ArrayRef,
    patterns_of_row: impl Fn(usize) -> Patterns,
    timestamp: &DataType,
    parse: impl Fn(&str, &str) -> Option<DateTime<Utc>>,
) -> Result<Int64Array> {
    let per_second = ticks_per_second(timestamp);
    let texts = convert(texts, &DataType::Utf8)?;
    let rows = texts.as_string::<i32>().iter().enumerate().map(|(row, text)| {
        let Some((text, first)) = text.zip(patterns_of_row(row).next()) else { return Ok(None) };
        let Some(time) = patterns_of_row(row).find_map(|pattern| parse(text, pattern)) else {
            return exec_err!(
                "'{text:.100}' is not a time like '{:.100}'",
                unmarked(patterns::without_mark(first))
            );
        };
        let fraction = i64::from(time.timestamp_subsec_nanos()) / (1_000_000_000 / per_second);
        let ticks = i128::from(time.timestamp()) * i128::from(per_second) + i128::from(fraction);
        let out_of_range = |_| exec_datafusion_err!("'{text:.100}' is out of range for {timestamp}");
        i64::try_from(ticks).map(Some).map_err(out_of_range)
    });
    rows.collect()
}

fn unmarked(pattern: &str) -> Cow<'_, str> {
    match pattern.contains('E') {
        true => pattern.replace("%Ey", "%y").replace("%-Ey", "%-y").into(),
        false => pattern.into(),
    }
}

/// Returns that time on the first day of 1970.
fn parse_time_of_day(text: &str, pattern: &str) -> Option<DateTime<Utc>> {
    let parsed = if pattern.contains('%') {
        read_strftime(text, pattern)?
    } else {
        let mut parsed = java_times::read(text, pattern, false)?;
        // This fails, and changes nothing, if the seconds have another value.
        let _ = parsed.set_second(0);
        parsed
    };
    Some(NaiveDate::default().and_time(parsed.to_naive_time().ok()?).and_utc())
}

/// A zone's name is read only at the end, after a space. `%Ey` is `%y`, except that 69 is 1969.
fn parse_in(zone: Tz, text: &str, pattern: &str, is_date: bool) -> Option<DateTime<Utc>> {
    if !pattern.contains('%') {
        return resolve(java_times::read(text, pattern, is_date)?, zone, SPARK_DEFAULT_YEAR);
    }
    let is_strptime = pattern.ends_with(patterns::DUCKDB_MARK);
    let read = if is_strptime { duckdb_times::read } else { read_strftime };
    let pattern = patterns::without_mark(pattern);
    if is_strptime && duckdb_times::is_epoch(text) {
        let has_zone = pattern.split("%%").any(|part| part.contains("%z") || part.contains("%Z"));
        return if has_zone { Some(DateTime::UNIX_EPOCH) } else { resolve(Parsed::new(), zone, 1970) };
    }
    let (zone, text, pattern) = match pattern.trim_end().strip_suffix(" %Z") {
        Some(start) => {
            let (time, name) = text.trim_end().rsplit_once(' ')?;
            (name.parse().ok()?, time, start)
        }
        None => (zone, text, pattern),
    };
    // chrono would skip the name.
    if pattern.contains('Z') && pattern.split("%%").any(|part| part.contains("%Z")) {
        return None;
    }
    let plain = unmarked(pattern);
    let mut parsed = read(text, &plain)?;
    if plain != pattern && parsed.year_mod_100() == Some(69) && parsed.year().is_none() {
        // This changes nothing if the text has a century.
        let _ = parsed.set_year_div_100(19);
    }
    if parsed.timestamp().is_some() {
        return Some(parsed.to_datetime().ok()?.to_utc());
    }
    resolve(parsed, zone, duckdb_times::DEFAULT_YEAR.into())
}

/// The fields of the time of day that were not read are 0.
fn resolve(mut parsed: Parsed, zone: Tz, default_year: i64) -> Option<DateTime<Utc>> {
    complete_date(&mut parsed, default_year);
    // Each of these fails, and changes nothing, if the field has another value.
    let _ = (parsed.set_ampm(false), parsed.set_hour12(12), parsed.set_minute(0), parsed.set_second(0));
    let local = parsed.to_naive_datetime_with_offset(0).ok()?;
    let offset = match parsed.offset() {
        Some(seconds) => FixedOffset::east_opt(seconds)?,
        None => zones::offset_at_local(zone, local.and_utc().timestamp())?,
    };
    Some(local.checked_sub_offset(offset)?.and_utc())
}

/// A missing month or day is the first. A date that is given in other terms, such as weeks, is left as it is.
fn complete_date(parsed: &mut Parsed, default_year: i64) {
    let weeks_or_quarter =
        [parsed.week_from_sun(), parsed.week_from_mon(), parsed.isoweek(), parsed.quarter()];
    let other_years = [parsed.isoyear(), parsed.isoyear_mod_100(), parsed.year_div_100()];
    let has_year = parsed.year().or(parsed.year_mod_100()).is_some();
    if parsed.weekday().is_some()
        || weeks_or_quarter.iter().any(Option::is_some)
        || !has_year && other_years.iter().any(Option::is_some)
    {
        return;
    }
    if !has_year {
        let _ = parsed.set_year(default_year);
    }
    if parsed.ordinal().is_none() {
        // Each of these fails, and changes nothing, if the field has another value.
        let _ = (parsed.set_month(1), parsed.set_day(1));
    }
}

fn read_strftime(text: &str, pattern: &str) -> Option<Parsed> {
    let mut parsed = Parsed::new();
    parse(&mut parsed, text, StrftimeItems::new(pattern)).ok()?;
    Some(parsed)
}
