//! Parses times by strftime's patterns, to which Spark's have been translated.
//!
//! chrono is lenient: it skips spaces, and takes a field with fewer digits than its pattern has. That is harmless if the
//! result is a whole date of our era. Otherwise it hides mistakes, such as `27-07` for `yyyy-MM`. So there the text must
//! fit its pattern as it must in Java.

use std::borrow::Cow;
use std::iter::once;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, TimeUnit};
use chrono::format::{Fixed, Item, Numeric, Pad, Parsed, StrftimeItems, parse, parse_and_remainder};
use chrono::{DateTime, FixedOffset, Utc};
use datafusion_common::{Result, exec_datafusion_err, exec_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

use super::convert;
use crate::casts::ticks_per_second;
use crate::zones;

const SECONDS_PER_DAY: i64 = 86_400;
const MAX_OFFSET_SECONDS: i32 = 18 * 3600;
/// The year of a text that has none.
const SPARK_DEFAULT_YEAR: i64 = 1970;
const DUCKDB_DEFAULT_YEAR: i64 = 1900;

/// Reads the fields of a text by a pattern.
type ReadFields = fn(&str, &str) -> Option<Parsed>;

/// Takes a NULL of the result's type, a text, and pairs of a pattern and of whether it was written as strftime's. The first
/// pattern that fits is used. A time without a zone or an offset is in the result's zone.
pub fn parse_instant(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let Some((result_type @ DataType::Timestamp(_, Some(zone)), [texts, pairs @ ..])) =
        operands.split_first().map(|(result, rest)| (result.data_type(), rest))
    else {
        return exec_err!("parse_instant takes an instant, a text and patterns");
    };
    let (pairs, []) = pairs.as_chunks() else {
        return exec_err!("parse_instant takes the dialect of each pattern");
    };
    let zone: Tz = zone.parse()?;
    let patterns = Vec::from_iter(pairs.iter().map(|[pattern, _]| pattern.clone()));
    let is_strftime =
        pairs.iter().map(|[_, it]| convert(it, &DataType::Boolean)).collect::<Result<Vec<_>>>()?;
    let ticks =
        parse_rows(texts, &patterns, result_type, |text, pattern, position, row| {
            match is_strftime[position].as_boolean().value(row) {
                true => parse_in(zone, text, pattern, read_leniently, Some(DUCKDB_DEFAULT_YEAR)),
                false => parse_in(zone, text, pattern, read_leniently, None)
                    .or_else(|| parse_in(zone, text, pattern, read_exactly, Some(SPARK_DEFAULT_YEAR))),
            }
        })?;
    convert(&(Arc::new(ticks) as ArrayRef), result_type)
}

/// Returns a function to call in place of DataFusion's of this name, if that would parse a text by patterns. DataFusion
/// parses a time into nanoseconds, which end in 2262. Plans keep its names, so that workers of 0.2.0 can run them.
pub fn function(name: &str, operands: Vec<DataType>) -> Option<Arc<ScalarUDF>> {
    let (unit, result_type) = match name {
        "to_date" => (TimeUnit::Second, Some(DataType::Date32)),
        "to_unixtime" => (TimeUnit::Second, Some(DataType::Int64)),
        "to_timestamp_seconds" => (TimeUnit::Second, None),
        "to_timestamp_millis" => (TimeUnit::Millisecond, None),
        "to_timestamp_micros" => (TimeUnit::Microsecond, None),
        "to_timestamp_nanos" => (TimeUnit::Nanosecond, None),
        _ => return None,
    };
    if operands.len() < 2 || !operands.iter().all(DataType::is_string) {
        return None;
    }
    let timestamp = DataType::Timestamp(unit, None);
    let result_type = result_type.unwrap_or(timestamp.clone());
    let declared = result_type.clone();
    let is_date = result_type == DataType::Date32;
    let utc: Tz = "+00:00".parse().ok()?;
    let body = move |operands: &[ColumnarValue]| -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(operands)?;
        let mut ticks = parse_rows(&arrays[0], &arrays[1..], &timestamp, |text, pattern, _, _| {
            parse_in(utc, text, pattern, read_leniently, None)
                .filter(|time| is_date || time.timestamp_nanos_opt().is_some())
                .or_else(|| parse_in(utc, text, pattern, read_exactly, None))
        })?;
        if is_date {
            ticks = ticks.unary(|seconds| seconds.div_euclid(SECONDS_PER_DAY));
        }
        Ok(ColumnarValue::Array(convert(&(Arc::new(ticks) as ArrayRef), &result_type)?))
    };
    Some(Arc::new(create_udf(name, operands, declared, Volatility::Immutable, Arc::new(body))))
}

/// Returns the ticks of each row's time. `parse` takes a text, a pattern, that pattern's position, and the row.
fn parse_rows(
    texts: &ArrayRef,
    patterns: &[ArrayRef],
    timestamp: &DataType,
    parse: impl Fn(&str, &str, usize, usize) -> Option<DateTime<Utc>>,
) -> Result<Int64Array> {
    let per_second = ticks_per_second(timestamp);
    let texts = convert(texts, &DataType::Utf8)?;
    let patterns = patterns.iter().map(|it| convert(it, &DataType::Utf8)).collect::<Result<Vec<_>>>()?;
    let patterns = Vec::from_iter(patterns.iter().map(|it| it.as_string::<i32>()));
    let rows = texts.as_string::<i32>().iter().enumerate().map(|(row, text)| {
        let valid = patterns.iter().enumerate().filter(|(_, it)| it.is_valid(row));
        let mut patterns = valid.map(|(position, it)| (position, it.value(row)));
        let Some((text, (_, first))) = text.zip(patterns.clone().next()) else { return Ok(None) };
        let Some(time) = patterns.find_map(|(position, pattern)| parse(text, pattern, position, row)) else {
            return exec_err!("'{text:.100}' is not a time like '{:.100}'", unmarked(first));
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

/// A zone's name is read only at the end, after a space. The fields of the time of day that are not read are 0.
/// `%Ey` is `%y`, except that 69 is 1969. Without a default year, the date must be whole.
fn parse_in(
    zone: Tz,
    text: &str,
    pattern: &str,
    read: ReadFields,
    default_year: Option<i64>,
) -> Option<DateTime<Utc>> {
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
    if let Some(year) = default_year {
        complete_date(&mut parsed, year);
    }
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

fn read_leniently(text: &str, pattern: &str) -> Option<Parsed> {
    let mut parsed = Parsed::new();
    parse(&mut parsed, text, StrftimeItems::new(pattern)).ok()?;
    Some(parsed)
}

/// Reads a text as Spark does.
fn read_exactly(mut text: &str, pattern: &str) -> Option<Parsed> {
    let fractions =
        [("%3f", 3), ("%6f", 6), ("%9f", 9)].map(|(it, places)| (StrftimeItems::new(it).next(), places));
    let mut parsed = Parsed::new();
    let mut items = StrftimeItems::new(pattern);
    while let Some(item) = items.next() {
        text = match &item {
            Item::Literal(literal) | Item::Space(literal) => {
                let (start, rest) = text.split_at_checked(literal.len())?;
                start.eq_ignore_ascii_case(literal).then_some(rest)?
            }
            Item::Numeric(..) if fixed_width(&item).is_some() => read_number(&mut parsed, text, &item, 0)?,
            Item::Numeric(..) => {
                let reserved = items.clone().map_while(|later| fixed_width(&later)).sum();
                read_number(&mut parsed, text, &item, reserved)?
            }
            _ if let Some((_, places)) = fractions.iter().find(|(it, _)| it.as_ref() == Some(&item)) => {
                let (digits, rest) = text.split_at(leading_digits(text).min(*places));
                parsed
                    .set_nanosecond(digits.parse::<i64>().ok()? * 10i64.pow(9 - digits.len() as u32))
                    .ok()?;
                rest
            }
            _ => {
                let rest = parse_and_remainder(&mut parsed, text, once(&item)).ok()?;
                is_exact_spelling(&item, &text[..text.len() - rest.len()]).then_some(rest)?
            }
        };
    }
    let is_valid =
        parsed.second() != Some(60) && parsed.offset().is_none_or(|it| it.abs() <= MAX_OFFSET_SECONDS);
    (text.is_empty() && is_valid).then_some(parsed)
}

fn leading_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

fn fixed_width(item: &Item) -> Option<usize> {
    use Numeric::*;
    match item {
        Item::Numeric(Month | Day | Hour | Hour12 | Minute | Second | YearMod100, Pad::Zero) => Some(2),
        Item::Numeric(Ordinal, Pad::Zero) => Some(3),
        _ => None,
    }
}

/// Returns the rest of the text. A number without a fixed width takes all digits but those `reserved` for the next fields.
fn read_number<'a>(parsed: &mut Parsed, text: &'a str, item: &Item, reserved: usize) -> Option<&'a str> {
    let (sign, unsigned) = text.split_at(usize::from(text.starts_with(['+', '-'])));
    let available = leading_digits(unsigned);
    let width = fixed_width(item).or(available.checked_sub(reserved)).filter(|width| *width <= available)?;
    let (digits, rest) = unsigned.split_at(width);
    let number: i64 = digits.parse().ok()?;
    match (item, sign, width) {
        (Item::Numeric(Numeric::Year, Pad::Zero), "", 4)
        | (Item::Numeric(Numeric::Year, Pad::Zero), "+", 5..)
        | (Item::Numeric(Numeric::Year, Pad::None), "", _) => parsed.set_year(number).ok()?,
        (Item::Numeric(Numeric::Year, Pad::Zero), "-", 4..)
        | (Item::Numeric(Numeric::Year, Pad::None), "-", _)
            if number != 0 =>
        {
            parsed.set_year(-number).ok()?
        }
        (Item::Numeric(Numeric::Year | Numeric::IsoYear, _), ..) => return None,
        (_, "", _) => parse(parsed, &number.to_string(), once(item)).ok()?,
        _ => return None,
    }
    Some(rest)
}

/// Checks a name or an offset that chrono has read.
fn is_exact_spelling(item: &Item, text: &str) -> bool {
    match item {
        _ if !text.is_ascii() || text.contains(char::is_whitespace) || text.contains("::") => false,
        // Spark cannot parse these.
        Item::Fixed(Fixed::ShortWeekdayName | Fixed::LongWeekdayName) => false,
        Item::Fixed(Fixed::LongMonthName) => text.len() > 3 || text.eq_ignore_ascii_case("may"),
        Item::Fixed(Fixed::TimezoneOffset) => !text.contains(':'),
        Item::Fixed(Fixed::TimezoneOffsetColon) => text.contains(':'),
        _ => !text.ends_with(':'),
    }
}
