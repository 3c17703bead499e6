//! Dates and timestamps in Spark's legacy calendar.
//!
//! Parquet counts days in the proleptic Gregorian calendar. Spark 2, and later versions in their `LEGACY`
//! rebase mode, count in the Julian calendar before 1582-10-15, and say so in the footer's key-value
//! metadata. Such values are *rebased*, as Spark does, to the Gregorian day with the same year, month and day.
//!
//! Timestamps before 1900 also depend on the writer's time zone, whose offset Java's two date libraries
//! disagree on. They are rebased if that zone was UTC, and refused otherwise.
//!
//! Spark states its version only from 2.4.6 on. In a file that has Spark's schema and no version, the early values
//! are refused, because the mark that tells the calendars apart is missing.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, min};
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use parquet::basic::Type;
use tidewater_fileio::{Result, ScanError, corrupt};

/// 1582-10-15, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1900-01-01, from which timestamps are the same in both calendars and in every time zone.
const FIRST_UNAMBIGUOUS_DAY: i64 = -25_567;
const SECONDS_PER_DAY: i64 = 86_400;

const UNKNOWN_TIME_ZONE: &str = "it has a timestamp before 1900 in Spark's legacy calendar, whose meaning depends on the writer's time zone";
const UNKNOWN_CALENDAR: &str = "it has a date before 1582-10-15 or a timestamp before 1900, and seems to come from \
    Spark 2, whose calendar Spark reads only with its rebase modes set to LEGACY";

/// What a file's footer says about its calendar. The default is the proleptic Gregorian one.
#[derive(Clone, Copy, Default)]
pub(super) struct Calendar {
    has_legacy_dates: bool,
    has_legacy_int96: bool,
    is_utc: bool,
    has_spark_schema: bool,
    has_spark_version: bool,
}

impl Calendar {
    /// Takes an entry of the footer's `key_value_metadata`.
    pub fn add(&mut self, key: &[u8], value: &str) {
        match key.strip_prefix(b"org.apache.spark.").unwrap_or_default() {
            b"legacyDateTime" => self.has_legacy_dates = true,
            b"legacyINT96" => self.has_legacy_int96 = true,
            b"timeZone" => {
                self.is_utc = matches!(value, "UTC" | "Etc/UTC" | "GMT" | "Etc/GMT" | "Z" | "+00:00")
            }
            b"sql.parquet.row.metadata" => self.has_spark_schema = true,
            b"version" => {
                self.has_spark_version = true;
                let mut numbers = value.split('.').map(|number| number.parse::<u32>().ok());
                if let Some(version) = numbers.next().flatten().zip(numbers.next().flatten()) {
                    self.has_legacy_dates |= version < (3, 0);
                    self.has_legacy_int96 |= version < (3, 1);
                }
            }
            _ => {}
        }
    }

    /// What must be done to the values of a column, if anything. Timestamps without a zone came to Spark
    /// after the change of calendar, and are never in the old one.
    pub fn rebase_for(self, physical: Type, logical: &DataType) -> Option<Rebase> {
        let is_int96 = physical == Type::INT96;
        let is_legacy = if is_int96 { self.has_legacy_int96 } else { self.has_legacy_dates };
        let is_unknown = !is_legacy && self.has_spark_schema && !self.has_spark_version;
        let refusal = is_unknown.then_some(UNKNOWN_CALENDAR);
        let units_per_second = match logical {
            _ if !is_legacy && !is_unknown => return None,
            DataType::Date32 => return Some(Rebase { units_per_day: 1, refusal }),
            DataType::Timestamp(_, None) if !is_int96 => return None,
            DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000,
            DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000_000,
            _ => return None,
        };
        let refusal = refusal.or((!self.is_utc).then_some(UNKNOWN_TIME_ZONE));
        Some(Rebase { units_per_day: SECONDS_PER_DAY * units_per_second, refusal })
    }
}

/// The conversion of one column from the legacy calendar.
#[derive(Clone, Copy)]
pub(super) struct Rebase {
    units_per_day: i64,
    /// Why the values cannot be converted, if they cannot.
    refusal: Option<&'static str>,
}

impl Rebase {
    /// Whether all of these values are so recent that they need no conversion.
    pub fn keeps(self, values: &ArrayRef) -> bool {
        let depends_on_zone = self.refusal.is_some() && self.units_per_day > 1;
        let first_day = if depends_on_zone { FIRST_UNAMBIGUOUS_DAY } else { FIRST_GREGORIAN_DAY };
        cast(values, &DataType::Int64).is_ok_and(|numbers| {
            min(numbers.as_primitive::<Int64Type>())
                .is_none_or(|earliest| earliest >= first_day * self.units_per_day)
        })
    }

    pub fn apply(self, values: ArrayRef) -> Result<ArrayRef> {
        if self.keeps(&values) {
            return Ok(values);
        }
        if let Some(refusal) = self.refusal {
            return Err(ScanError::InvalidData(format!(
                "{refusal}: rewrite the file with Spark 3.1 or later, with \
                 spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED"
            )));
        }
        let rebase = |value: i64| {
            let shift = days_to_add(value.div_euclid(self.units_per_day)) * self.units_per_day;
            value + shift
        };
        if let Some(dates) = values.as_primitive_opt::<Date32Type>() {
            return Ok(Arc::new(dates.unary::<_, Date32Type>(|day| rebase(day.into()) as i32)));
        }
        let numbers = cast(&values, &DataType::Int64).map_err(corrupt)?;
        let rebased = numbers.as_primitive::<Int64Type>().unary::<_, Int64Type>(rebase);
        cast(&rebased, values.data_type()).map_err(corrupt)
    }
}

/// The difference between a Julian day and the Gregorian day with the same year, month and day. A leap day
/// that only the Julian calendar has becomes the first of March. In the distant past the difference is
/// positive, so adding it cannot overflow.
fn days_to_add(day: i64) -> i64 {
    /// The Julian 0000-03-01, in days since 1970.
    const JULIAN_EPOCH: i64 = -719_470;
    const DAYS_PER_JULIAN_CENTURY: i64 = 36_525;
    if day >= FIRST_GREGORIAN_DAY {
        return 0;
    }
    // The Gregorian calendar leaves out the last leap day of three centuries in four.
    let centuries = (day - JULIAN_EPOCH).div_euclid(DAYS_PER_JULIAN_CENTURY);
    2 - centuries + centuries.div_euclid(4)
}

#[cfg(test)]
mod tests {
    use chrono::{Days, NaiveDate};

    use super::*;

    #[test]
    fn every_julian_day_keeps_its_year_month_and_day() {
        let mut julian = FIRST_GREGORIAN_DAY;
        for year in (-500..=1582).rev() {
            let february = if year % 4 == 0 { 29 } else { 28 };
            let lengths = [31, february, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
            let days =
                (1..13).zip(lengths).flat_map(|(month, length)| (0..length).map(move |day| (month, day)));
            for (month, day) in
                Vec::from_iter(days).into_iter().rev().filter(|&it| year < 1582 || it < (10, 4))
            {
                julian -= 1;
                let date = NaiveDate::from_ymd_opt(year, month, 1).unwrap() + Days::new(day);
                assert_eq!(julian + days_to_add(julian), (date - NaiveDate::default()).num_days(), "{date}");
            }
        }
    }

    #[test]
    fn early_days_are_refused_if_spark_has_not_stated_its_version() {
        let read = |calendar: Calendar, day: i32| {
            let days: ArrayRef = Arc::new(arrow::array::Date32Array::from(vec![day]));
            calendar.rebase_for(Type::INT32, &DataType::Date32).is_none_or(|it| it.apply(days).is_ok())
        };
        let mut calendar = Calendar::default();
        assert!(read(calendar, -719_164));
        calendar.add(b"org.apache.spark.sql.parquet.row.metadata", "");
        assert!(!read(calendar, -719_164));
        assert!(read(calendar, FIRST_GREGORIAN_DAY as i32));
        assert!(
            calendar.rebase_for(Type::INT96, &DataType::Timestamp(TimeUnit::Microsecond, None)).is_some()
        );
        calendar.add(b"org.apache.spark.version", "3.5.0");
        assert!(read(calendar, -719_164));
    }

    #[test]
    fn old_versions_of_spark_need_no_mark() {
        for (version, dates, int96) in
            [("2.4.8", true, true), ("3.0.3", false, true), ("10.0.0", false, false)]
        {
            let mut calendar = Calendar::default();
            calendar.add(b"org.apache.spark.version", version);
            assert_eq!((calendar.has_legacy_dates, calendar.has_legacy_int96), (dates, int96), "{version}");
        }
    }
}
