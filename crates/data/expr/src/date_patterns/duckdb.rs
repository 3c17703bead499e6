//! The date patterns of DuckDB's `strftime` and `strptime`, and a reader that takes the texts that DuckDB takes.
//!
//! Of two fields that contradict each other, DuckDB ignores one. Here such a text does not fit.

use chrono::format::Parsed;
use chrono::{Datelike, NaiveDate, TimeDelta};

use super::Number::*;
use super::parse::{Reading, date_of, read_fraction, read_name, set};
use super::{Direction, Field, HALVES_OF_DAY, MONTHS, Number, OffsetStyle, Spelling, WEEKDAYS, count};
use crate::cursor::{Cursor, is_space};

/// The year of a text that has none.
const DEFAULT_YEAR: i32 = 1900;

const COMPOSITES: [(&str, &str); 4] =
    [("%c", "%Y-%m-%d %H:%M:%S"), ("%x", "%Y-%m-%d"), ("%X", "%H:%M:%S"), ("%T", "%H:%M:%S")];
/// Spellings from C and from DataFusion, which DuckDB lacks.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, &str); 10] = [
    ("%F", "%Y-%m-%d"), ("%D", "%m/%d/%y"), ("%R", "%H:%M"), ("%r", "%I:%M:%S %p"),
    ("%3f", "%g"), ("%6f", "%f"), ("%9f", "%n"), ("%.3f", ".%g"), ("%.6f", ".%f"), ("%.9f", ".%n"),
];
/// These would be formatted differently from what they stand for.
const PARSING_ABBREVIATIONS: [(&str, &str); 6] =
    [("%e", "%d"), ("%k", "%H"), ("%l", "%I"), ("%P", "%p"), ("%:z", "%z"), ("%::z", "%z")];

pub(super) fn compile(
    pattern: &str,
    direction: Direction,
    takes_abbreviations: bool,
) -> Result<Vec<Field>, String> {
    if !pattern.contains('%') {
        return Err("has no field. Write it like '%Y-%m-%d', or use date_format or to_timestamp".into());
    }
    let parses = direction == Direction::Parse;
    let abbreviations = ABBREVIATIONS.iter().chain(PARSING_ABBREVIATIONS.iter().filter(|_| parses));
    let expansions = COMPOSITES.iter().chain(abbreviations.filter(|_| takes_abbreviations));
    let mut fields = Vec::new();
    let mut rest = Cursor(pattern);
    while !rest.0.is_empty() {
        let start = rest.0;
        if let Some((_, expansion)) = expansions.clone().find(|(short, _)| rest.skip_text(short)) {
            fields.extend(compile(expansion, direction, false)?);
        } else if takes_abbreviations && parses && rest.skip_text("%.f") {
            fields.push(Field::OptionalFraction);
        } else if rest.skip(&['%']) {
            let unknown = || format!("has a field that DuckDB's strftime lacks, at '{start:.10}'");
            fields.push(field(&mut rest).ok_or_else(unknown)?);
        } else {
            fields.extend(rest.next().map(Field::Literal));
        }
    }
    if parses && mixes_calendars(&fields) {
        return Err("gives the date in several ways. An ISO week date is '%G-%V-%u'".into());
    }
    Ok(fields)
}

/// Reads what follows a `%`.
fn field(pattern: &mut Cursor) -> Option<Field> {
    let is_padded = !pattern.skip(&['-']);
    let number = |number, width| Field::Number(number, if is_padded { width } else { 1 });
    Some(match pattern.next()? {
        'y' => number(YearOfCentury, 2),
        'm' => number(Month, 2),
        'd' => number(Day, 2),
        'j' => number(DayOfYear, 3),
        'H' => number(Hour, 2),
        'I' => number(Hour12, 2),
        'M' => number(Minute, 2),
        'S' => number(Second, 2),
        _ if !is_padded => return None,
        'Y' => number(Year, 4),
        'G' => number(IsoYear, 4),
        'U' => number(WeekFromSunday, 2),
        'W' => number(WeekFromMonday, 2),
        'V' => number(IsoWeek, 2),
        'w' => number(Weekday, 1),
        'u' => number(IsoWeekday, 1),
        'b' | 'h' => Field::MonthName(Spelling::Short),
        'B' => Field::MonthName(Spelling::Full),
        'a' => Field::WeekdayName(Spelling::Short),
        'A' => Field::WeekdayName(Spelling::Full),
        'p' => Field::HalfOfDay,
        'g' => Field::Fraction(3),
        'f' => Field::Fraction(6),
        'n' => Field::Fraction(9),
        'z' => Field::Offset(OffsetStyle { has_colon: true, omits_zero_minutes: true, has_z_for_utc: false }),
        'Z' => Field::ZoneName,
        '%' => Field::Literal('%'),
        _ => return None,
    })
}

/// Whether DuckDB fails for these fields, or ignores some of them, depends on their order.
fn mixes_calendars(fields: &[Field]) -> bool {
    let count = |numbers: &[Number]| count(fields, numbers);
    let others = [Year, YearOfCentury, Month, Day, DayOfYear, WeekFromSunday, WeekFromMonday];
    count(&[DayOfYear, WeekFromSunday, WeekFromMonday, IsoWeek]) > 1
        || count(&[IsoYear]).max(count(&[IsoWeekday])) > 1
        || count(&[IsoYear, IsoWeek]) > 0 && count(&others) > 0
}

pub(super) fn read(text: &str, fields: &[Field]) -> Option<Reading> {
    // DuckDB reads this word whatever the pattern. It also reads `infinity`, for which we have no value.
    if text.trim_matches(is_space).eq_ignore_ascii_case("epoch") {
        let has_zone = fields.iter().any(|field| matches!(field, Field::Offset(_) | Field::ZoneName));
        return Some(Reading {
            offset_seconds: has_zone.then_some(0),
            ..Reading::on(NaiveDate::default(), Parsed::new())?
        });
    }
    let mut reader = Reader { text: Cursor(text), parsed: Parsed::new(), weekday: Parsed::new(), zone: None };
    reader.text.take_while(is_space);
    let is_a_space = |field: &Field| matches!(*field, Field::Literal(it) if is_space(it));
    for run in fields.chunk_by(|field, next| is_a_space(field) && is_a_space(next)) {
        reader.read(run[0], fields)?;
    }
    let Reader { text, mut parsed, weekday, zone } = reader;
    if !text.0.chars().all(is_space) {
        return None;
    }
    if count(fields, &[Month, Day]) > 0 {
        // A week or a day of the year then only has to agree. Each of these changes nothing if the field has a value.
        let _ = (parsed.set_month(1), parsed.set_day(1));
    }
    let date = match parsed.day().is_none()
        && count(fields, &[WeekFromSunday, WeekFromMonday, IsoWeek, IsoYear]) > 0
    {
        true => date_in_week(&parsed, weekday.weekday(), fields)?,
        false => date_of(&mut parsed, DEFAULT_YEAR.into())?,
    };
    let zone = match zone {
        Some(name) if name.starts_with(char::is_alphabetic) => Some(name.parse().ok()?),
        Some(_) => return None,
        None => None,
    };
    Some(Reading { zone, ..Reading::on(date, parsed)? })
}

struct Reader<'a> {
    text: Cursor<'a>,
    parsed: Parsed,
    /// A day of the week counts only in a numbered week, so it is kept apart.
    weekday: Parsed,
    zone: Option<&'a str>,
}

impl Reader<'_> {
    fn read(&mut self, field: Field, all: &[Field]) -> Option<()> {
        let Self { text, parsed, weekday, zone } = self;
        match field {
            Field::Literal(space) if is_space(space) => (!text.take_while(is_space).is_empty()).then_some(()),
            Field::Literal(wanted) => text.skip(&[wanted]).then_some(()),
            Field::Number(number, _) => match (number, text.digits_up_to(max_digits(number)).parse().ok()?) {
                (Weekday | IsoWeekday, day) => set(weekday, number, day),
                (YearOfCentury, year) => set(parsed, Year, year + if year < 69 { 2000 } else { 1900 }),
                (Hour12, 0 | 13..) => None,
                // With AM or PM, even `%H` is an hour of that half of the day. Without, even `%I` is one of the whole day.
                (Hour | Hour12, hour) if all.contains(&Field::HalfOfDay) => {
                    set(parsed, Hour12, if hour == 0 { 12 } else { hour })
                }
                (Hour12, hour) => set(parsed, Hour, hour),
                (_, value) => set(parsed, number, value),
            },
            Field::MonthName(spelling) => set(parsed, Month, read_name(text, &MONTHS, spelling)? + 1),
            Field::WeekdayName(spelling) => {
                set(weekday, IsoWeekday, read_name(text, &WEEKDAYS, spelling)? + 1)
            }
            Field::HalfOfDay => parsed.set_ampm(read_name(text, &HALVES_OF_DAY, Spelling::Full)? == 1).ok(),
            Field::Fraction(places) => parsed.set_nanosecond(read_fraction(text, places)?).ok(),
            Field::OptionalFraction if text.skip(&['.']) => {
                parsed.set_nanosecond(read_fraction(text, 9)?).ok()
            }
            Field::OptionalFraction => Some(()),
            Field::Offset(_) => parsed.set_offset(read_offset(text)?).ok(),
            Field::ZoneName => {
                text.take_while(is_space);
                let name = text.take_while(|it| it.is_ascii_alphanumeric() || "_/+-:".contains(it));
                (*zone.get_or_insert(name) == name).then_some(())
            }
        }
    }
}

fn max_digits(number: Number) -> usize {
    match number {
        Year | IsoYear => 4,
        DayOfYear => 3,
        Weekday | IsoWeekday => 1,
        _ => 2,
    }
}

/// DuckDB heeds only `%u` in an ISO week, and only `%w` in another. The date may lie outside the week's year.
fn date_in_week(parsed: &Parsed, weekday: Option<chrono::Weekday>, fields: &[Field]) -> Option<NaiveDate> {
    use chrono::Weekday::{Mon, Sun};
    // Week 1 is the one that has this day of January.
    let (year, week, first, day_in_week_1, heeded) = match (parsed.week_from_sun(), parsed.week_from_mon()) {
        (Some(week), _) => (parsed.year(), week, Sun, 7, Weekday),
        (_, Some(week)) => (parsed.year(), week, Mon, 7, Weekday),
        _ => (parsed.isoyear(), parsed.isoweek().unwrap_or(1), Mon, 4, IsoWeekday),
    };
    let weekday = Some(weekday.unwrap_or(first)).filter(|it| *it == first || count(fields, &[heeded]) > 0)?;
    let start =
        NaiveDate::from_ymd_opt(year.unwrap_or(DEFAULT_YEAR), 1, day_in_week_1)?.week(first).first_day();
    let date = start + TimeDelta::days((i64::from(week) - 1) * 7 + i64::from(weekday.days_since(first)));
    parsed.month().is_none_or(|month| month == date.month()).then_some(date)
}

/// Reads hours, which minutes may follow, and then seconds after a colon.
pub(crate) fn read_offset(text: &mut Cursor) -> Option<i64> {
    let sign = text.next().filter(|sign| matches!(sign, '+' | '-'))?;
    let mut seconds = text.two_digits()? * 3600;
    if text.skip(&[':']) {
        seconds += text.two_digits()? * 60;
        if text.skip(&[':']) {
            seconds += text.two_digits()?;
        }
    } else {
        seconds += text.two_digits().unwrap_or(0) * 60;
    }
    Some(if sign == '-' { -seconds } else { seconds })
}
