//! Compares the values in the names of partition folders, which each writer spells in its own way.
//!
//! The parse is exact. One that rounded, or that read a string as a number, would replace another partition.

use arrow::datatypes::{DataType, Field};
use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};
use tidewater_sql::char_length;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PartitionKey {
    Null,
    Text(String),
    Boolean(bool),
    /// `digits` times ten to the `exponent`. The digits neither start nor end with a zero.
    Number {
        is_negative: bool,
        digits: String,
        exponent: i64,
    },
    /// In UTC, if the column has a zone.
    Time(NaiveDateTime),
}

impl PartitionKey {
    /// Returns `None` if the text is not a value of the column's type.
    pub fn parse(text: Option<&str>, column: &Field) -> Option<Self> {
        let Some(text) = text else { return Some(Self::Null) };
        match column.data_type() {
            DataType::Boolean => text.to_lowercase().parse().ok().map(Self::Boolean),
            DataType::Date32 => {
                parse_time(text, false).filter(|it| it.time() == NaiveTime::MIN).map(Self::Time)
            }
            DataType::Timestamp(_, zone) => parse_time(text, zone.is_some()).map(Self::Time),
            number if number.is_numeric() => parse_number(text),
            // Not every writer pads the values of a `CHAR`.
            _ if char_length(column).is_some() => Some(Self::Text(text.trim_end_matches(' ').into())),
            _ => Some(Self::Text(text.into())),
        }
    }

    /// A text that only equal keys share. Stored digests depend on it, so it never changes.
    pub fn canonical(&self) -> String {
        match self {
            Self::Null => String::new(),
            Self::Text(text) => format!("'{text}"),
            Self::Boolean(value) => value.to_string(),
            Self::Number { is_negative, digits, exponent } => {
                format!("{}{digits}e{exponent}", if *is_negative { "-" } else { "" })
            }
            Self::Time(time) => {
                format!("@{}.{}", time.and_utc().timestamp(), time.and_utc().timestamp_subsec_nanos())
            }
        }
    }

    /// If this is a time in text, says whether it has an offset.
    pub fn text_has_offset(&self) -> Option<bool> {
        let Self::Text(text) = self else { return None };
        parse_time(text, true).map(|_| has_offset(text))
    }

    /// The value for which a reader that infers the column's type may take this one.
    pub fn inferred(&self) -> Self {
        let Self::Text(text) = self else { return self.clone() };
        parse_number(text)
            .or_else(|| parse_time(text, true).map(Self::Time))
            .or_else(|| text.to_lowercase().parse().ok().map(Self::Boolean))
            .unwrap_or_else(|| self.clone())
    }
}

pub(super) fn has_offset(time: &str) -> bool {
    time.split_once([' ', 'T']).is_some_and(|(_, time)| time.contains(['Z', 'z', '+', '-']))
}

fn parse_number(text: &str) -> Option<PartitionKey> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all_digits = format!("{whole}{fraction}");
    if all_digits.is_empty() || !all_digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let trailing_zeros = all_digits.len() - all_digits.trim_end_matches('0').len();
    let exponent = i64::from(exponent.parse::<i32>().ok()?) + trailing_zeros as i64 - fraction.len() as i64;
    Some(match all_digits.trim_matches('0') {
        "" => PartitionKey::Number { is_negative: false, digits: String::new(), exponent: 0 },
        digits => {
            PartitionKey::Number { is_negative: text.starts_with('-'), digits: digits.into(), exponent }
        }
    })
}

/// For a column without a zone, an offset other than zero is ambiguous.
fn parse_time(text: &str, has_zone: bool) -> Option<NaiveDateTime> {
    const MAX_FRACTION_DIGITS: usize = 9;
    let fraction = text.split_once('.').map_or("", |(_, rest)| rest);
    if fraction.bytes().take_while(u8::is_ascii_digit).skip(MAX_FRACTION_DIGITS).any(|digit| digit != b'0') {
        return None;
    }
    let text = text.replacen('T', " ", 1);
    for format in ["%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%d %H:%M"] {
        if let Ok(time) = NaiveDateTime::parse_from_str(&text, format) {
            return Some(time);
        } else if let Ok(time) = DateTime::parse_from_str(&text, &format!("{format}%#z")) {
            return (has_zone || time.naive_utc() == time.naive_local()).then(|| time.naive_utc());
        }
    }
    NaiveDate::parse_from_str(&text, "%Y-%m-%d").ok().map(NaiveDateTime::from)
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::TimeUnit::Microsecond;

    use super::*;

    #[track_caller]
    fn check(data_type: DataType, same: &[&str], different: &[&str], invalid: &[&str]) {
        let parse = |text: &&str| PartitionKey::parse(Some(text), &Field::new("", data_type.clone(), true));
        let key = parse(&same[0]).unwrap();
        same.iter().for_each(|text| assert_eq!(parse(text).as_ref(), Some(&key), "{text}"));
        different.iter().for_each(|text| assert!(parse(text).is_some_and(|it| it != key), "{text}"));
        invalid.iter().for_each(|text| assert_eq!(parse(text), None, "{text}"));
    }

    #[test]
    fn only_spellings_of_one_value_are_equal() {
        check(
            DataType::Int64,
            &["10", "010", "+10", "10.0", "1E+1"],
            &["1", "-10", "10.4"],
            &["", "ten", "NULL"],
        );
        check(DataType::Decimal128(9, 2), &["0.00", "0", "-0", "0E-8"], &["0.001"], &[".", "1e"]);
        check(DataType::Utf8, &["1"], &["01", "1.0", ""], &[]);
        check(DataType::Boolean, &["true", "True"], &["FALSE"], &["1"]);
        let midnight = ["2027-01-01", "2027-1-1", "2027-01-01 00:00:00"];
        check(
            DataType::Date32,
            &midnight,
            &["+10000-01-01", "-0001-01-01"],
            &["2027-01-01 06:00:00", "20270101"],
        );
        let six = [
            "2027-01-01 06:00:00",
            "2027-01-01 06:00:00.000000",
            "2027-01-01T06:00Z",
            "2027-01-01 06:00:00+00",
        ];
        let in_oslo = "2027-01-01 07:00:00+01:00";
        check(DataType::Timestamp(Microsecond, None), &six, &["2027-01-01 06:00:00.0000001"], &[in_oslo]);
        check(DataType::Timestamp(Microsecond, Some("UTC".into())), &[six[0], in_oslo], &[midnight[0]], &[]);
    }
}
