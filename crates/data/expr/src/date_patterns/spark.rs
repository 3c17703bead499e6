//! Spark's date patterns, which are Java's, and a reader that is as strict as Java's.

use chrono::format::Parsed;

use super::Number::*;
use super::parse::{Reading, date_of, read_fraction, read_name, set};
use super::{Direction, Field, HALVES_OF_DAY, MONTHS, Number, OffsetStyle, Spelling, count};
use crate::cursor::Cursor;

/// The year of a text that has none.
const DEFAULT_YEAR: i64 = 1970;
const MAX_OFFSET_SECONDS: i64 = 18 * 3600;

pub(super) fn compile(pattern: &str, direction: Direction) -> Result<Vec<Field>, String> {
    let mut fields = Vec::new();
    let mut rest = Cursor(pattern);
    while let Some(first) = rest.peek() {
        if first == '\'' {
            read_quoted(&mut rest, &mut fields).ok_or("has an unclosed quote")?;
        } else if first.is_ascii_alphabetic() || "[]{}#".contains(first) {
            let run = rest.take_while(|it| it == first);
            fields.push(field(first, run.len(), direction).ok_or_else(|| {
                format!(
                    "has '{run:.20}', which is not supported. Write it as in Spark, like 'yyyy-MM-dd HH:mm:ss', or as \
                     in DuckDB, like '%a %Y-%m-%d %H:%M:%S'"
                )
            })?);
        } else {
            fields.extend(rest.next().map(Field::Literal));
        }
    }
    // These are valid in Java, but whoever writes them has PostgreSQL's or Oracle's patterns in mind.
    if count(&fields, &[Minute]) > 0 && count(&fields, &[Hour, Hour12, Second]) == 0 {
        return Err("has minutes (mm) without hours or seconds, and months are MM".into());
    }
    if ["hh24", "hh12"].iter().any(|hours| pattern.to_lowercase().contains(hours)) {
        return Err("has HH24 or HH12, and hours are HH or hh".into());
    }
    if direction == Direction::Parse && count(&fields, &[Hour12]) > 0 && !fields.contains(&Field::HalfOfDay) {
        return Err("has only part of a time of day: write HH for the hour, or add 'a' for AM and PM".into());
    }
    // Spark loses this quote.
    let has_fraction = fields.iter().any(|field| matches!(field, Field::Fraction(_)));
    if direction == Direction::Parse && has_fraction && pattern.ends_with("''") {
        return Err("has a fraction and ends with two quotes, which is not supported".into());
    }
    Ok(fields)
}

/// Two quotes stand for one.
fn read_quoted(pattern: &mut Cursor, fields: &mut Vec<Field>) -> Option<()> {
    if !pattern.0.starts_with("'''") && pattern.skip_text("''") {
        fields.push(Field::Literal('\''));
        return Some(());
    }
    pattern.next();
    loop {
        fields.extend(pattern.take_until("'")?.chars().map(Field::Literal));
        if !pattern.skip(&['\'']) {
            return Some(());
        }
        fields.push(Field::Literal('\''));
    }
}

fn field(letter: char, count: usize, direction: Direction) -> Option<Field> {
    let formats = direction == Direction::Format;
    let offset = |count| OffsetStyle {
        has_colon: count == 3,
        omits_zero_minutes: count == 1,
        has_z_for_utc: letter == 'X',
    };
    Some(match (letter, count) {
        ('y', 1 | 4) => Field::Number(Year, count),
        ('y', 2) => Field::Number(YearOfCentury, count),
        ('Q' | 'q', 1) if formats => Field::Number(Quarter, count),
        ('M', 1 | 2) => Field::Number(Month, count),
        ('M', 3) => Field::MonthName(Spelling::Short),
        ('M', 4) => Field::MonthName(Spelling::Full),
        ('d', 1 | 2) => Field::Number(Day, count),
        ('D', 3) => Field::Number(DayOfYear, count),
        ('E', 1..=3) if formats => Field::WeekdayName(Spelling::Short),
        ('E', 4) if formats => Field::WeekdayName(Spelling::Full),
        ('a', 1) => Field::HalfOfDay,
        ('H', 1 | 2) => Field::Number(Hour, count),
        ('h', 1 | 2) => Field::Number(Hour12, count),
        ('m', 1 | 2) => Field::Number(Minute, count),
        ('s', 1 | 2) => Field::Number(Second, count),
        ('S', 3 | 6 | 9) => Field::Fraction(count),
        ('Z', 1) => Field::Offset(offset(2)),
        ('X' | 'x', 1..=3) => Field::Offset(offset(count)),
        _ => return None,
    })
}

pub(super) fn read(text: &str, fields: &[Field]) -> Option<Reading> {
    let mut parsed = Parsed::new();
    let text = &mut Cursor(text);
    for (position, field) in fields.iter().enumerate() {
        match *field {
            Field::Literal(wanted) => {
                text.next().filter(|it| *it == wanted || it.to_lowercase().eq(wanted.to_lowercase()))?;
            }
            Field::Number(number, width) => {
                let value = read_number(text, number, width, &fields[position + 1..])?;
                let century = if number == YearOfCentury { 2000 } else { 0 };
                set(&mut parsed, number, century + value)?;
            }
            Field::MonthName(spelling) => set(&mut parsed, Month, read_name(text, &MONTHS, spelling)? + 1)?,
            Field::HalfOfDay => {
                parsed.set_ampm(read_name(text, &HALVES_OF_DAY, Spelling::Full)? == 1).ok()?
            }
            Field::Fraction(places) => parsed.set_nanosecond(read_fraction(text, places)?).ok()?,
            Field::Offset(style) => parsed.set_offset(read_offset(text, style)?).ok()?,
            Field::WeekdayName(_) | Field::OptionalFraction | Field::ZoneName => return None,
        }
    }
    text.0.is_empty().then(|| Reading::on(date_of(&mut parsed, DEFAULT_YEAR)?, parsed))?
}

fn fixed_width(field: &Field) -> Option<usize> {
    match *field {
        Field::Number(number, width @ 2..) if number != Year => Some(width),
        _ => None,
    }
}

/// A number without a fixed width takes all digits but those of the fixed fields that directly follow it.
fn read_number(text: &mut Cursor, number: Number, width: usize, following: &[Field]) -> Option<i64> {
    const MAX_DIGITS: usize = 19;
    if fixed_width(&Field::Number(number, width)).is_some() {
        return Some(text.digits_up_to(width)).filter(|digits| digits.len() == width)?.parse().ok();
    }
    let sign = text.peek().filter(|_| text.skip(&['+', '-']));
    let reserved: usize = following.iter().map_while(fixed_width).sum();
    let available = text.clone().digits_up_to(MAX_DIGITS + reserved).len();
    let digits = text.digits_up_to(available.checked_sub(reserved)?);
    let value: i64 = digits.parse().ok()?;
    match (width, sign, digits.len()) {
        (1, None, _) | (4, None, 4) | (4, Some('+'), 5..) => Some(value),
        (_, Some('-'), length) if length >= width && value != 0 => Some(-value),
        _ => None,
    }
}

fn read_offset(text: &mut Cursor, style: OffsetStyle) -> Option<i64> {
    // Java looks for the spelling of UTC first, so under `x` it never gets to the minutes of +0030.
    let is_utc = if style.has_z_for_utc {
        text.skip(&['Z', 'z'])
    } else {
        style.omits_zero_minutes && text.skip_text("+00")
    };
    if is_utc {
        return Some(0);
    }
    let sign = text.next().filter(|sign| matches!(sign, '+' | '-'))?;
    let hours = text.two_digits()?;
    if style.has_colon && !text.skip(&[':']) {
        return None;
    }
    let minutes = text.two_digits().or(style.omits_zero_minutes.then_some(0)).filter(|it| *it < 60)?;
    let seconds = Some(hours * 3600 + minutes * 60).filter(|it| *it <= MAX_OFFSET_SECONDS)?;
    Some(if sign == '-' { -seconds } else { seconds })
}
