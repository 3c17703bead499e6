//! Reads a text by a pattern of `strptime`, as DuckDB does. The pattern has been translated to chrono's.
//!
//! chrono by itself takes a signed year, a short name for a long one and spaces almost anywhere, but no short fraction.

use std::iter::once;

use chrono::format::{Fixed, Item, Numeric, Pad, Parsed, StrftimeItems, parse, parse_and_remainder};
use chrono::{Datelike, NaiveDate, TimeDelta, Weekday};

use super::java_times::{leading_digits, read_fraction, read_name};

/// The year of a text that has none.
pub const DEFAULT_YEAR: i32 = 1900;
const WEEKS: [Numeric; 3] = [Numeric::WeekFromSun, Numeric::WeekFromMon, Numeric::IsoWeek];

pub fn read(text: &str, pattern: &str) -> Option<Parsed> {
    let fractions =
        [("%3f", 3), ("%6f", 6), ("%9f", 9)].map(|(it, places)| (StrftimeItems::new(it).next(), places));
    let mut parsed = Parsed::new();
    // A day of the week counts only in a numbered week, so it is kept apart.
    let mut weekday = Parsed::new();
    // So are the other fields of the date, if it is counted in weeks: it may lie in another year.
    let mut weeks = Parsed::new();
    let is_counted = counts_weeks(pattern);
    let mut text = skip_spaces(text);
    for item in StrftimeItems::new(pattern) {
        text = match &item {
            Item::Space(spaces) => read_spaces(text, spaces)?,
            Item::Numeric(field, padding) if *field != Numeric::Timestamp => {
                let (fields, width) = match field {
                    Numeric::NumDaysFromSun | Numeric::WeekdayFromMon => (&mut weekday, 1),
                    Numeric::Year | Numeric::IsoYear => {
                        (if is_counted { &mut weeks } else { &mut parsed }, 4)
                    }
                    Numeric::YearDiv100 | Numeric::YearMod100 if is_counted => (&mut weeks, 2),
                    _ if is_counted && WEEKS.contains(field) => (&mut weeks, 2),
                    Numeric::Ordinal => (&mut parsed, 3),
                    Numeric::Nanosecond => (&mut parsed, 9),
                    _ => (&mut parsed, 2),
                };
                let text = if *padding == Pad::Space { skip_spaces(text) } else { text };
                let (digits, rest) = text.split_at(leading_digits(text).min(width));
                match digits.parse() {
                    Ok(hour @ 0..=12) if *field == Numeric::Hour && has_half_of_day(pattern) => {
                        fields.set_hour12(if hour == 0 { 12 } else { hour }).ok()?
                    }
                    _ => parse(fields, digits, once(&item)).ok()?,
                }
                rest
            }
            Item::Fixed(name @ (Fixed::ShortWeekdayName | Fixed::LongWeekdayName)) => {
                read_name(&mut weekday, text, name.clone())?
            }
            Item::Fixed(name @ (Fixed::ShortMonthName | Fixed::LongMonthName)) => {
                read_name(if is_counted { &mut weeks } else { &mut parsed }, text, name.clone())?
            }
            Item::Fixed(Fixed::TimezoneOffset) => read_offset(&mut parsed, text)?,
            _ if let Some((_, places)) = fractions.iter().find(|(it, _)| it.as_ref() == Some(&item)) => {
                read_fraction(&mut parsed, text, *places)?
            }
            _ => parse_and_remainder(&mut parsed, text, once(&item)).ok()?,
        };
    }
    if is_counted {
        let date = count_days(&weeks, weekday.weekday(), pattern)?;
        parsed.set_year(date.year().into()).and(parsed.set_ordinal(date.ordinal().into())).ok()?;
    } else if parsed
        .week_from_sun()
        .or(parsed.week_from_mon())
        .or(parsed.isoweek())
        .or(parsed.ordinal())
        .is_some()
        && has_number(pattern, &[Numeric::Month, Numeric::Day])
    {
        // A week or a day of the year then only has to agree with the date.
        if parsed.year().or(parsed.year_mod_100()).is_none() {
            parsed.set_year(DEFAULT_YEAR.into()).ok()?;
        }
        // Each of these fails, and changes nothing, if the field has another value.
        let _ = (parsed.set_month(1), parsed.set_day(1));
    }
    (skip_spaces(text).is_empty() && parsed.second() != Some(60)).then_some(parsed)
}

/// DuckDB reads this word whatever the pattern. It also reads `infinity`, for which we have no value.
pub fn is_epoch(text: &str) -> bool {
    text.trim_matches(is_space).eq_ignore_ascii_case("epoch")
}

fn has_number(pattern: &str, fields: &[Numeric]) -> bool {
    StrftimeItems::new(pattern).any(|item| matches!(item, Item::Numeric(field, _) if fields.contains(&field)))
}

/// With AM or PM, even `%H` is an hour of that half of the day.
fn has_half_of_day(pattern: &str) -> bool {
    pattern.contains('p') && StrftimeItems::new(pattern).any(|item| item == Item::Fixed(Fixed::UpperAmPm))
}

/// Whether the date is given by a week's number, which is 1 for an ISO year alone. A month's number or a day overrides that.
fn counts_weeks(pattern: &str) -> bool {
    let has = |fields: &[Numeric]| has_number(pattern, fields);
    pattern.contains(['U', 'W', 'V', 'G'])
        && (has(&WEEKS) || has(&[Numeric::IsoYear]) && !has(&[Numeric::Year, Numeric::YearMod100]))
        && !has(&[Numeric::Month, Numeric::Day, Numeric::Ordinal])
}

/// DuckDB heeds only `%u` in an ISO week, and only `%w` in another. A text that otherwise names a later day than the
/// week's first is refused, because DuckDB's answer would contradict it.
fn count_days(weeks: &Parsed, weekday: Option<Weekday>, pattern: &str) -> Option<NaiveDate> {
    let with_century = |year| year + 100 * weeks.year_div_100().unwrap_or(if year < 69 { 20 } else { 19 });
    let year = weeks.year().or(weeks.year_mod_100().map(with_century));
    let is_iso = year.is_none() && (weeks.isoyear().is_some() || weeks.isoweek().is_some());
    let (year, week, first) = match (weeks.week_from_sun(), weeks.week_from_mon()) {
        (Some(week), None) if !is_iso => (year, week, Weekday::Sun),
        (None, Some(week)) if !is_iso => (year, week, Weekday::Mon),
        (None, None) if is_iso => (weeks.isoyear(), weeks.isoweek().unwrap_or(1), Weekday::Mon),
        _ => return None,
    };
    // Week 1 is the one that has this day of January.
    let (day, heeded) = if is_iso { (4, Numeric::WeekdayFromMon) } else { (7, Numeric::NumDaysFromSun) };
    let weekday =
        Some(weekday.unwrap_or(first)).filter(|it| *it == first || has_number(pattern, &[heeded]))?;
    let start = NaiveDate::from_ymd_opt(year.unwrap_or(DEFAULT_YEAR), 1, day)?.week(first).first_day();
    let date = start + TimeDelta::days((i64::from(week) - 1) * 7 + i64::from(weekday.days_since(first)));
    let iso = date.iso_week();
    let fits_iso = weeks.isoyear().is_none_or(|it| it == iso.year())
        && weeks.isoweek().is_none_or(|it| it == iso.week());
    ((is_iso || fits_iso) && weeks.month().is_none_or(|it| it == date.month())).then_some(date)
}

fn is_space(character: char) -> bool {
    character.is_ascii() && character.is_whitespace()
}

fn skip_spaces(text: &str) -> &str {
    text.trim_start_matches(is_space)
}

/// A run of ASCII's spaces fits any such run. Another space, such as a no-break one, fits only itself.
fn read_spaces<'a>(mut text: &'a str, mut spaces: &str) -> Option<&'a str> {
    while let Some(first) = spaces.chars().next() {
        (text, spaces) = match is_space(first) {
            true => (skip_spaces(text.strip_prefix(is_space)?), skip_spaces(spaces)),
            false => (text.strip_prefix(first)?, &spaces[first.len_utf8()..]),
        };
    }
    Some(text)
}

/// Reads hours, which minutes may follow, and then seconds after a colon.
fn read_offset<'a>(parsed: &mut Parsed, text: &'a str) -> Option<&'a str> {
    let two_digits = |text: &'a str| {
        let (digits, rest) = text.split_at_checked(2).filter(|(digits, _)| leading_digits(digits) == 2)?;
        Some((digits.parse::<i64>().ok()?, rest))
    };
    let (hours, rest) = two_digits(text.strip_prefix(['+', '-'])?)?;
    let (minutes, seconds, rest) = match rest.strip_prefix(':') {
        Some(rest) => {
            let (minutes, rest) = two_digits(rest)?;
            let (seconds, rest) = rest.strip_prefix(':').map_or(Some((0, rest)), two_digits)?;
            (minutes, seconds, rest)
        }
        None => two_digits(rest).map_or((0, 0, rest), |(minutes, rest)| (minutes, 0, rest)),
    };
    let seconds = hours * 3600 + minutes * 60 + seconds;
    parsed.set_offset(if text.starts_with('-') { -seconds } else { seconds }).ok().map(|()| rest)
}
