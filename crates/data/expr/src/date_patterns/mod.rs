//! Formats and parses times by patterns.
//!
//! A pattern is written for Spark, as `yyyy-MM-dd` is, or for DuckDB, as `%Y-%m-%d` is. Both compile to the same
//! fields, and a field that is not listed is refused. The engines differ in which texts fit a field, so each has a
//! reader of its own. No pattern reaches a library, which would give it a third meaning.

pub(crate) mod duckdb;
pub(crate) mod format;
pub(crate) mod parse;
mod spark;

use datafusion_common::{Result, exec_datafusion_err};

use crate::Engine;

/// A compiled pattern is many times larger than its text, and no budget counts it.
const MAX_PATTERN_BYTES: usize = 1000;

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November", "December",
];
const WEEKDAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
const HALVES_OF_DAY: [&str; 2] = ["AM", "PM"];

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Format,
    Parse,
}

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Literal(char),
    /// With the width to which zeros pad it.
    Number(Number, usize),
    MonthName(Spelling),
    WeekdayName(Spelling),
    HalfOfDay,
    /// So many decimal places of a second.
    Fraction(usize),
    /// A point and its decimal places, if the text has them.
    OptionalFraction,
    Offset(OffsetStyle),
    ZoneName,
}

#[derive(Clone, Copy, PartialEq)]
enum Number {
    Year,
    YearOfCentury,
    IsoYear,
    Quarter,
    Month,
    Day,
    DayOfYear,
    WeekFromSunday,
    WeekFromMonday,
    IsoWeek,
    /// Sunday is 0.
    Weekday,
    /// Monday is 1.
    IsoWeekday,
    Hour,
    Hour12,
    Minute,
    Second,
}

#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    Short,
    Full,
}

impl Spelling {
    fn of(self, name: &str) -> &str {
        if self == Self::Short { &name[..3] } else { name }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct OffsetStyle {
    has_colon: bool,
    omits_zero_minutes: bool,
    has_z_for_utc: bool,
}

pub struct DatePattern {
    engine: Engine,
    fields: Vec<Field>,
}

impl DatePattern {
    /// Without an engine, a pattern with a `%` is DuckDB's, and may have abbreviations. Any other is then Spark's.
    pub fn new(pattern: &str, engine: Option<Engine>, direction: Direction) -> Result<Self> {
        let takes_abbreviations = engine.is_none();
        let engine = engine.unwrap_or(if pattern.contains('%') { Engine::DuckDb } else { Engine::Spark });
        let fields = match engine {
            _ if pattern.len() > MAX_PATTERN_BYTES => {
                Err(format!("is longer than {MAX_PATTERN_BYTES} bytes"))
            }
            Engine::Spark => spark::compile(pattern, direction),
            Engine::DuckDb => duckdb::compile(pattern, direction, takes_abbreviations),
        };
        let fields = fields.map_err(|why| exec_datafusion_err!("the date pattern '{pattern:.100}' {why}"))?;
        Ok(Self { engine, fields })
    }

    pub fn has_zone(&self) -> bool {
        self.fields.iter().any(|field| matches!(field, Field::Offset(_) | Field::ZoneName))
    }

    pub fn has_nanoseconds(&self) -> bool {
        self.fields.contains(&Field::Fraction(9))
    }

    fn is_time_of_day(&self) -> bool {
        use Number::{Hour, Hour12, Minute, Second};
        self.fields.iter().all(|field| {
            matches!(
                field,
                Field::Literal(_)
                    | Field::HalfOfDay
                    | Field::Fraction(_)
                    | Field::Number(Hour | Hour12 | Minute | Second, _)
            )
        })
    }
}

/// Counts the fields that are one of these numbers.
fn count(fields: &[Field], numbers: &[Number]) -> usize {
    fields
        .iter()
        .filter(|field| matches!(field, Field::Number(number, _) if numbers.contains(number)))
        .count()
}

/// Compiles a row's pattern, unless the row before had the same.
struct LastPattern<'a> {
    engine: Option<Engine>,
    direction: Direction,
    last: Option<(&'a str, DatePattern)>,
}

impl<'a> LastPattern<'a> {
    fn new(engine: Option<Engine>, direction: Direction) -> Self {
        Self { engine, direction, last: None }
    }

    fn get(&mut self, pattern: &'a str) -> Result<&DatePattern> {
        if self.last.as_ref().is_none_or(|(last, _)| *last != pattern) {
            self.last = Some((pattern, DatePattern::new(pattern, self.engine, self.direction)?));
        }
        Ok(&self.last.as_ref().expect("it was just compiled").1)
    }
}
