//! Reads a text by a pattern of `strptime`, as DuckDB does. The pattern has been translated to chrono's.
//!
//! chrono by itself takes a signed year, a short name for a long one and spaces almost anywhere, but no short fraction.

use std::iter::once;

use chrono::Weekday;
use chrono::format::{Fixed, Item, Numeric, Pad, Parsed, StrftimeItems, parse, parse_and_remainder};

use super::java_times::{leading_digits, read_fraction, read_name};

pub fn read(text: &str, pattern: &str) -> Option<Parsed> {
    let fractions =
        [("%3f", 3), ("%6f", 6), ("%9f", 9)].map(|(it, places)| (StrftimeItems::new(it).next(), places));
    let mut parsed = Parsed::new();
    // A day of the week counts only in a numbered week, so it is kept apart.
    let mut weekday = Parsed::new();
    let mut text = skip_spaces(text);
    for item in StrftimeItems::new(pattern) {
        text = match &item {
            Item::Space(_) => skip_spaces(text.strip_prefix(is_space)?),
            Item::Numeric(field, padding) if *field != Numeric::Timestamp => {
                let (fields, width) = match field {
                    Numeric::NumDaysFromSun | Numeric::WeekdayFromMon => (&mut weekday, 1),
                    Numeric::Year | Numeric::IsoYear => (&mut parsed, 4),
                    Numeric::Ordinal => (&mut parsed, 3),
                    Numeric::Nanosecond => (&mut parsed, 9),
                    _ => (&mut parsed, 2),
                };
                let text = if *padding == Pad::Space { skip_spaces(text) } else { text };
                let (digits, rest) = text.split_at(leading_digits(text).min(width));
                parse(fields, digits, once(&item)).ok()?;
                rest
            }
            Item::Fixed(name @ (Fixed::ShortWeekdayName | Fixed::LongWeekdayName)) => {
                read_name(&mut weekday, text, name.clone())?
            }
            Item::Fixed(Fixed::LongMonthName) => read_name(&mut parsed, text, Fixed::LongMonthName)?,
            Item::Fixed(Fixed::TimezoneOffset) => read_offset(&mut parsed, text)?,
            _ if let Some((_, places)) = fractions.iter().find(|(it, _)| it.as_ref() == Some(&item)) => {
                read_fraction(&mut parsed, text, *places)?
            }
            _ => parse_and_remainder(&mut parsed, text, once(&item)).ok()?,
        };
    }
    if parsed.isoyear().is_some() && parsed.year().or(parsed.year_mod_100()).is_none() {
        // This fails, and changes nothing, if the week has another value.
        let _ = parsed.set_isoweek(1);
    }
    if parsed.week_from_sun().or(parsed.week_from_mon()).or(parsed.isoweek()).is_some() {
        let first = if parsed.week_from_sun().is_some() { Weekday::Sun } else { Weekday::Mon };
        let has_day = parsed.day().or(parsed.ordinal()).is_some();
        if let Some(day) = weekday.weekday().or((!has_day).then_some(first)) {
            parsed.set_weekday(day).ok()?;
        }
    }
    (skip_spaces(text).is_empty() && parsed.second() != Some(60)).then_some(parsed)
}

fn is_space(character: char) -> bool {
    character.is_ascii() && character.is_whitespace()
}

fn skip_spaces(text: &str) -> &str {
    text.trim_start_matches(is_space)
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
