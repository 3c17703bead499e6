//! Reads a text by one of Spark's patterns, as strictly as Java does.
//!
//! A translation to strftime's would not do, because chrono skips spaces, and takes a field with fewer digits than its pattern has.

use std::iter::once;

use chrono::format::{Fixed, Item, Parsed, parse_and_remainder};

use super::patterns::{copy_quoted, split_run};

const MAX_OFFSET_SECONDS: i64 = 18 * 3600;

/// With `takes_short_year`, `yyyy` may have fewer digits in a whole date.
pub fn read(mut text: &str, mut pattern: &str, takes_short_year: bool) -> Option<Parsed> {
    let mut parsed = Parsed::new();
    let mut has_short_year = false;
    while let Some(first) = pattern.chars().next() {
        if first == '\'' {
            let mut literal = String::new();
            pattern = copy_quoted(pattern, &mut literal)?;
            text = skip(text, &literal)?;
            continue;
        }
        let field;
        (field, pattern) = split_run(pattern);
        text = match field {
            "yyyy" if (1..4).contains(&leading_digits(text)) && reserved_digits(pattern) == 0 => {
                has_short_year = true;
                read_number(&mut parsed, text, "y", 0)?
            }
            "MMM" => read_name(&mut parsed, text, Fixed::ShortMonthName)?,
            "MMMM" => read_name(&mut parsed, text, Fixed::LongMonthName)?,
            "E" | "EE" | "EEE" => read_name(&mut parsed, text, Fixed::ShortWeekdayName)?,
            "EEEE" => read_name(&mut parsed, text, Fixed::LongWeekdayName)?,
            "a" => read_name(&mut parsed, text, Fixed::UpperAmPm)?,
            "X" | "XX" | "XXX" | "Z" | "xx" | "xxx" => read_offset(&mut parsed, text, field)?,
            "SSS" | "SSSSSS" | "SSSSSSSSS" => read_fraction(&mut parsed, text, field.len())?,
            _ if first.is_ascii_alphabetic() => {
                read_number(&mut parsed, text, field, reserved_digits(pattern))?
            }
            _ => skip(text, field)?,
        };
    }
    let is_whole = parsed.month().and(parsed.day()).or(parsed.ordinal()).is_some();
    (text.is_empty() && (!has_short_year || takes_short_year && is_whole)).then_some(parsed)
}

/// Returns the text after a literal, whose case does not matter.
fn skip<'a>(text: &'a str, literal: &str) -> Option<&'a str> {
    let mut rest = text.chars();
    let is_next = |wanted: char| {
        rest.next().is_some_and(|it| it == wanted || it.to_lowercase().eq(wanted.to_lowercase()))
    };
    literal.chars().all(is_next).then_some(rest.as_str())
}

pub fn leading_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

fn fixed_width(field: &str) -> Option<usize> {
    matches!(field, "MM" | "dd" | "DDD" | "HH" | "hh" | "mm" | "ss").then_some(field.len())
}

/// Counts the digits of the fields of fixed width at the start of a pattern.
fn reserved_digits(mut pattern: &str) -> usize {
    // No more fields than these can differ, and the limit keeps a long pattern from taking quadratic time.
    const MAX_FIELDS: usize = 16;
    let widths = (0..MAX_FIELDS).map_while(|_| {
        let field;
        (field, pattern) = split_run(pattern);
        fixed_width(field)
    });
    widths.sum()
}

/// A number without a fixed width takes all digits but those `reserved` for the next fields.
fn read_number<'a>(parsed: &mut Parsed, text: &'a str, field: &str, reserved: usize) -> Option<&'a str> {
    const MAX_DIGITS: usize = 19;
    let (sign, unsigned) = text.split_at(usize::from(text.starts_with(['+', '-'])));
    let available = unsigned.bytes().take(MAX_DIGITS + reserved).take_while(u8::is_ascii_digit).count();
    let width = fixed_width(field).or(available.checked_sub(reserved)).filter(|width| *width <= available)?;
    let (digits, rest) = unsigned.split_at(width);
    let number: i64 = digits.parse().ok()?;
    let outcome = match (field, sign, width) {
        ("yyyy", "", 4) | ("yyyy", "+", 5..) | ("y", "", _) => parsed.set_year(number),
        ("yyyy", "-", 4..) | ("y", "-", _) if number != 0 => parsed.set_year(-number),
        ("M" | "MM", "", _) => parsed.set_month(number),
        ("d" | "dd", "", _) => parsed.set_day(number),
        ("DDD", "", _) => parsed.set_ordinal(number),
        ("H" | "HH", "", _) => parsed.set_hour(number),
        ("h" | "hh", "", _) => parsed.set_hour12(number),
        ("m" | "mm", "", _) => parsed.set_minute(number),
        ("s" | "ss", "", _) if number < 60 => parsed.set_second(number),
        _ => return None,
    };
    outcome.ok().map(|()| rest)
}

/// Reads from one digit to this many places.
pub fn read_fraction<'a>(parsed: &mut Parsed, text: &'a str, places: usize) -> Option<&'a str> {
    let (digits, rest) = text.split_at(leading_digits(text).min(places));
    let nanoseconds = digits.parse::<i64>().ok()? * 10i64.pow(9 - digits.len() as u32);
    parsed.set_nanosecond(nanoseconds).ok().map(|()| rest)
}

pub fn read_name<'a>(parsed: &mut Parsed, text: &'a str, name: Fixed) -> Option<&'a str> {
    let is_long = matches!(name, Fixed::LongMonthName | Fixed::LongWeekdayName);
    let rest = parse_and_remainder(parsed, text, once(Item::Fixed(name))).ok()?;
    // chrono takes the short name for the long one.
    let spelling = &text[..text.len() - rest.len()];
    (!is_long || spelling.len() > 3 || spelling.eq_ignore_ascii_case("may")).then_some(rest)
}

fn read_offset<'a>(parsed: &mut Parsed, text: &'a str, field: &str) -> Option<&'a str> {
    if let Some(rest) = skip(text, "Z").filter(|_| field.starts_with('X')) {
        return parsed.set_offset(0).ok().map(|()| rest);
    }
    let two_digits = |text: &'a str| {
        let (digits, rest) = text.split_at_checked(2).filter(|(digits, _)| leading_digits(digits) == 2)?;
        Some((digits.parse::<i64>().ok().filter(|it| *it < 60)?, rest))
    };
    let (hours, rest) = two_digits(text.strip_prefix(['+', '-'])?)?;
    let (minutes, rest) = match field {
        "X" => two_digits(rest).unwrap_or((0, rest)),
        "XXX" | "xxx" => two_digits(rest.strip_prefix(':')?)?,
        _ => two_digits(rest)?,
    };
    let seconds = Some(hours * 3600 + minutes * 60).filter(|it| *it <= MAX_OFFSET_SECONDS)?;
    parsed.set_offset(if text.starts_with('-') { -seconds } else { seconds }).ok().map(|()| rest)
}
