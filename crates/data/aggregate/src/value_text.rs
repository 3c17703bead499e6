//! Values as text, for printed results and for the names of hot keys.
//!
//! Arrow's formatter covers less than its types can hold: about 262,000 years either way, and times
//! before 24:00. For any other value it writes an error message in the value's place. This writes the value.

use std::fmt::{self, Write};

use arrow::array::{Array, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tidewater_types::zone_rules::cycles_past_the_end;

const SECONDS_PER_DAY: i64 = 86_400;
/// The Gregorian calendar repeats exactly after this many years, which have this many days.
const CYCLE_YEARS: i64 = 400;
const CYCLE_DAYS: i64 = 146_097;
/// Arrow can format any date within this many cycles of 1970, in any time zone.
const MAX_CYCLES: i64 = 500;

pub struct ValueFormatter<'a> {
    array: &'a dyn Array,
    options: &'a FormatOptions<'a>,
    arrow: ArrayFormatter<'a>,
    /// For dates, times and durations, the integers that they are stored as.
    counts: Option<Int64Array>,
}

impl<'a> ValueFormatter<'a> {
    pub fn new(array: &'a dyn Array, options: &'a FormatOptions<'a>) -> Result<Self, ArrowError> {
        let counts = match ticks_per_day(array.data_type()) {
            Some(_) => Some(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone()),
            None => None,
        };
        Ok(Self { array, options, arrow: ArrayFormatter::try_new(array, options)?, counts })
    }

    pub fn text(&self, row: usize) -> Result<String, ArrowError> {
        let mut text = String::new();
        self.write(row, &mut text)?;
        Ok(text)
    }

    /// Returns an error for a value that cannot be formatted, and never writes a message in its place.
    pub fn write(&self, row: usize, out: &mut dyn Write) -> Result<(), ArrowError> {
        let count =
            self.counts.as_ref().filter(|counts| counts.is_valid(row)).map(|counts| counts.value(row));
        let data_type = self.array.data_type();
        let Some((count, per_day)) = count.zip(ticks_per_day(data_type)) else {
            return self.arrow.value(row).write(out);
        };
        let days = count.div_euclid(per_day);
        let is_far = days.abs() > MAX_CYCLES * CYCLE_DAYS;
        let written = match data_type {
            DataType::Time32(_) | DataType::Time64(_) if days != 0 => write_time(count, per_day, out),
            DataType::Duration(_) if is_far => write_duration(count, per_day, out),
            DataType::Timestamp(_, Some(_))
                if let cycles @ 1.. = cycles_past_the_end(count / (per_day / SECONDS_PER_DAY)) =>
            {
                out.write_str(&self.far_date(count, per_day, cycles)?)
            }
            _ if is_far => {
                let cycles = count / per_day / CYCLE_DAYS - count.signum() * (MAX_CYCLES - 1);
                out.write_str(&self.far_date(count, per_day, cycles)?)
            }
            _ => return self.arrow.value(row).write(out),
        };
        written.map_err(|_| ArrowError::CastError("the text of a value could not be written".into()))
    }

    /// Formats the same day of a nearer cycle of the calendar, and then corrects the year.
    fn far_date(&self, count: i64, per_day: i64, cycles: i64) -> Result<String, ArrowError> {
        let nearer = Int64Array::from(vec![count - cycles * CYCLE_DAYS * per_day]);
        let nearer = cast(&nearer, self.array.data_type())?;
        let text = ArrayFormatter::try_new(&nearer, self.options)?.value(0).try_to_string()?;
        // A year this far off always has a sign.
        let year_end = text.match_indices('-').map(|(at, _)| at).find(|&at| at > 0).unwrap_or(0);
        let (year, rest) = text.split_at(year_end);
        let year: i64 =
            year.parse().map_err(|_| ArrowError::CastError(format!("{text} starts with no year")))?;
        Ok(format!("{:+}{rest}", year + cycles * CYCLE_YEARS))
    }
}

fn ticks_per_day(data_type: &DataType) -> Option<i64> {
    use DataType::*;
    let unit = match data_type {
        Date32 => return Some(1),
        Date64 => &TimeUnit::Millisecond,
        Timestamp(unit, _) | Time32(unit) | Time64(unit) | Duration(unit) => unit,
        _ => return None,
    };
    let per_second = match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    };
    Some(per_second * SECONDS_PER_DAY)
}

/// The sign, the whole seconds, and the fraction with its point if there is one.
fn split_seconds(count: i64, per_day: i64) -> (&'static str, u64, String) {
    let per_second = (per_day / SECONDS_PER_DAY).unsigned_abs();
    let fraction = match count.unsigned_abs() % per_second {
        0 => String::new(),
        ticks => format!(".{ticks:0digits$}", digits = per_second.ilog10() as usize),
    };
    (if count < 0 { "-" } else { "" }, count.unsigned_abs() / per_second, fraction)
}

/// DuckDB and PostgreSQL write times of 24:00:00.
fn write_time(count: i64, per_day: i64, out: &mut dyn Write) -> fmt::Result {
    let (sign, seconds, fraction) = split_seconds(count, per_day);
    write!(out, "{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

fn write_duration(count: i64, per_day: i64, out: &mut dyn Write) -> fmt::Result {
    let (sign, seconds, fraction) = split_seconds(count, per_day);
    write!(out, "{sign}PT{seconds}{fraction}S")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(count: i64, data_type: &str) -> String {
        let array = cast(&Int64Array::from(vec![count]), &data_type.parse().unwrap()).unwrap();
        ValueFormatter::new(&array, &FormatOptions::new()).unwrap().text(0).unwrap()
    }

    /// The dates are as `java.time` gives them.
    #[test]
    fn the_ends_of_every_type_are_values() {
        assert_eq!(text(i64::MAX, "Timestamp(µs)"), "+294247-01-10T04:00:54.775807");
        assert_eq!(text(i64::MIN, "Timestamp(µs, \"+00:00\")"), "-290308-12-21T19:59:05.224192Z");
        assert_eq!(
            text(i64::MAX, "Timestamp(s, \"Australia/Sydney\")"),
            "+292277026596-12-05T02:30:07+11:00"
        );
        assert_eq!(text(i64::MAX, "Timestamp(ms, \"Europe/Oslo\")"), "+292278994-08-17T09:12:55.807+02:00");
        assert_eq!(text(i64::MAX, "Timestamp(ms)"), "+292278994-08-17T07:12:55.807");
        assert_eq!(text(i64::MAX, "Timestamp(s)"), "+292277026596-12-04T15:30:07");
        assert_eq!(text(i64::MIN, "Timestamp(s)"), "-292277022657-01-27T08:29:52");
        assert_eq!(text(i64::MAX, "Timestamp(ns)"), "2262-04-11T23:47:16.854775807");
        assert_eq!(text(i32::MAX.into(), "Date32"), "+5881580-07-11");
        assert_eq!(text(i32::MIN.into(), "Date32"), "-5877641-06-23");
        assert_eq!(text(86_400_000_000, "Time64(µs)"), "24:00:00");
        assert_eq!(text(-1, "Time64(µs)"), "-00:00:00.000001");
        assert_eq!(text(i64::MIN, "Duration(s)"), "-PT9223372036854775808S");
    }

    #[test]
    fn far_dates_agree_with_arrow_where_it_has_them() {
        for days in (MAX_CYCLES * CYCLE_DAYS..600 * CYCLE_DAYS).step_by(9973).flat_map(|days| [days, -days]) {
            let array = arrow::array::Date32Array::from(vec![days as i32]);
            assert_eq!(text(days, "Date32"), arrow::util::display::array_value_to_string(&array, 0).unwrap());
        }
    }
}
