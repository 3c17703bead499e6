//! Rewrites numbers and dates as people write them into the standard form, such as `1234.5` and `2027-01-31 09:30`.
//!
//! Only the standard form is ever parsed, so every [`Notation`] is held to the same rules of exactness. Inference and
//! the scan both rewrite with [`standardize`].

use std::borrow::Cow;

use chrono::{Datelike, Month, NaiveDate};
use tidewater_types::{NULL_MARKERS, Notation, ValueOptions};

use super::values::split_digits;

/// These stand between thousands beside either decimal mark.
const SPACES_AND_APOSTROPHES: [char; 5] = [' ', '\u{A0}', '\u{202F}', '\'', '\u{2019}'];

/// Whether this trimmed field is NULL, in a column that is not text.
pub(super) fn is_missing(text: &str, options: &ValueOptions) -> bool {
    text.is_empty() || options.null.as_ref().map_or_else(|| NULL_MARKERS.contains(&text), |null| null == text)
}

/// Returns the standard form of a trimmed field, or else the field itself. Returns `None` if that would be misread, as
/// `1.5` would be among decimal commas.
pub(super) fn standardize<'a>(
    text: &'a str,
    notation: Notation,
    date_format: Option<&str>,
) -> Option<Cow<'a, str>> {
    match number(text, notation).or_else(|| date_and_time(text, notation, date_format)) {
        Some(rewritten) => Some(rewritten.into()),
        None if notation == Notation::European && text.contains('.') && text.parse::<f64>().is_ok() => None,
        None => Some(text.into()),
    }
}

pub(super) fn number(text: &str, notation: Notation) -> Option<String> {
    let (mark, thousands) = match notation {
        Notation::Standard => return None,
        Notation::American => ('.', ','),
        Notation::European => (',', '.'),
    };
    let (sign, unsigned) = text.strip_prefix(['-', '\u{2212}']).map_or(("", text), |rest| ("-", rest));
    if !unsigned.starts_with(|first: char| first.is_ascii_digit() || first == mark) {
        return None;
    }
    let (whole, fraction) =
        unsigned.split_once(mark).map_or((unsigned, None), |(whole, it)| (whole, Some(it)));
    let (first, mut rest) = split_digits(whole);
    let mut standard = [sign, first].concat();
    if let Some(separator) = rest.chars().next() {
        let is_separator = separator == thousands || SPACES_AND_APOSTROPHES.contains(&separator);
        if !is_separator || !(1..=3).contains(&first.len()) || first.starts_with('0') {
            return None;
        }
        // In India, only the last group has three digits, as in `12,34,567`.
        let is_indian = separator == ',' && first.len() < 3 && split_digits(&rest[1..]).0.len() == 2;
        while !rest.is_empty() {
            let group;
            (group, rest) = split_digits(rest.strip_prefix(separator)?);
            let length = if is_indian && !rest.is_empty() { 2 } else { 3 };
            standard.push_str((group.len() == length).then_some(group)?);
        }
    }
    if let Some(fraction) = fraction {
        let (digits, rest) = split_digits(fraction);
        let has_exponent = rest.strip_prefix(['e', 'E']).is_some_and(|it| it.parse::<i32>().is_ok());
        if digits.is_empty() || !(rest.is_empty() || has_exponent) {
            return None;
        }
        standard.extend([".", fraction]);
    }
    Some(standard)
}

/// The result has the shape of a date or a timestamp, but may not exist, or may have a zone that cannot be read.
pub(super) fn date_and_time(text: &str, notation: Notation, date_format: Option<&str>) -> Option<String> {
    let ((year, month, day), rest) = match date_format {
        Some(format) => formatted_date(text, format).or_else(|| date(text, Notation::Standard))?,
        None => date(text, notation)?,
    };
    let time = if rest.is_empty() { String::new() } else { time_and_zone(rest)? };
    (month <= 12 && day <= 31).then(|| format!("{year:04}-{month:02}-{day:02}{time}"))
}

type YearMonthDay = (u32, u32, u32);

fn formatted_date<'a>(text: &'a str, format: &str) -> Option<(YearMonthDay, &'a str)> {
    let (date, rest) = NaiveDate::parse_and_remainder(text, format).ok()?;
    // `%Y` would take `27` for a year of the first century.
    let year = u32::try_from(date.year())
        .ok()
        .filter(|year| format.contains("%y") || text.contains(&format!("{year:04}")))?;
    Some(((year, date.month(), date.day()), rest))
}

/// Whether this `strftime` pattern gives a whole date, and nothing else.
pub(super) fn is_date_format(format: &str) -> bool {
    let fields = Vec::from_iter(format.split('%').skip(1).map(|field| field.trim_start_matches('-')));
    let count = |letters: &[char]| fields.iter().filter(|field| field.starts_with(letters)).count();
    let parts = [count(&['Y', 'y']), count(&['m', 'b', 'B']), count(&['d', 'e'])];
    parts == [1; 3] && fields.len() == parts.len() + count(&['a', 'A'])
}

/// Reads a date with a year of four digits from the start of the text.
fn date(text: &str, notation: Notation) -> Option<(YearMonthDay, &str)> {
    let DateParts { parts: [first, second, third], separator, rest } = DateParts::split(text)?;
    let is_name = |part: &str| part.starts_with(|it: char| it.is_ascii_alphabetic());
    let (year, month, day) = match notation {
        // `2027.1.2` is more likely a version.
        _ if first.len() == 4 && separator == "." && second.len() + third.len() < 4 => return None,
        _ if first.len() == 4 && !is_name(first) => (first, second, third),
        _ if is_name(first) => (third, first, second),
        // No country that writes points puts the month first.
        _ if is_name(second) || separator == "." => (third, second, first),
        Notation::American => (third, first, second),
        Notation::European => (third, second, first),
        Notation::Standard => return None,
    };
    let month = match is_name(month) {
        true => month.parse::<Month>().ok()?.number_from_month(),
        false => month.parse().ok().filter(|_| month.len() <= 2 && separator != " ")?,
    };
    (year.len() == 4 && day.len() <= 2).then_some(((year.parse().ok()?, month, day.parse().ok()?), rest))
}

/// Three numbers or words with one kind of separator between them, as in `31/1/27` and `Jan 31, 2027`.
pub(super) struct DateParts<'a> {
    pub parts: [&'a str; 3],
    pub separator: &'a str,
    pub rest: &'a str,
}

impl<'a> DateParts<'a> {
    pub fn split(text: &'a str) -> Option<Self> {
        let part = |text: &'a str| match split_digits(text) {
            ("", _) => text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count()),
            digits => digits,
        };
        let (first, rest) = part(text);
        let separator = rest.get(..1).filter(|it| "-/. ".contains(it))?;
        let (second, rest) = part(&rest[1..]);
        let (third, rest) = part(rest.strip_prefix(',').unwrap_or(rest).strip_prefix(separator)?);
        Some(Self { parts: [first, second, third], separator, rest })
    }
}

/// Rewrites what follows a date: `, 9:30 PM Z` becomes ` 21:30Z`.
pub(super) fn time_and_zone(text: &str) -> Option<String> {
    let (hour, rest) =
        split_digits(text.strip_prefix(',').unwrap_or(text).strip_prefix(['T', 't', ' '])?.trim_start());
    let mut hour: u8 = hour.parse().ok().filter(|_| hour.len() <= 2 && rest.starts_with(':'))?;
    let length = rest.bytes().take_while(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.' | b',')).count();
    let (minutes, rest) = rest.split_at(length);
    let mut words = rest.split_whitespace().peekable();
    if let Some(half) = words.next_if(|word| ["AM", "PM"].iter().any(|it| it.eq_ignore_ascii_case(word))) {
        let is_afternoon = half.eq_ignore_ascii_case("PM");
        hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * u8::from(is_afternoon))?;
    }
    let zone = words.next().unwrap_or_default();
    words.next().is_none().then(|| format!(" {hour:02}{}{zone}", minutes.replace(',', ".")))
}
