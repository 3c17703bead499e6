//! Lossless parsers for the fields of text files.
//!
//! Each parser returns `None` unless its type preserves the value. Type inference and the scan use the
//! same parsers, so a value is held to the same rule inside and outside the sampled rows. Arrow's parsers
//! do the conversions, but they round, truncate and accept more spellings, so each is guarded here.

use std::iter;

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::{Parser, string_to_datetime, string_to_time_nanoseconds};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, Date32Type, Float64Type, TimeUnit};
use chrono::{TimeZone, Utc};

pub(super) const MAX_DECIMAL_DIGITS: usize = DECIMAL128_MAX_PRECISION as usize;
/// The exact decimal expansion of a double has at most this many significant digits.
const MAX_DOUBLE_DIGITS: usize = 767;
/// The length of `2027-01-31`.
const DATE_LENGTH: usize = 10;

/// A number in decimal notation, such as `-12.50e3`.
///
/// A plus sign or a leading zero marks an identifier such as a phone number or a postal code, so text
/// with either is not a numeral.
pub(super) struct Numeral<'a> {
    is_negative: bool,
    /// The digits before the point. Empty for `0.5` as well as `.5`.
    whole: &'a str,
    fraction: Option<&'a str>,
    exponent: Option<i32>,
}

impl<'a> Numeral<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, rest) = split_digits(unsigned);
        let (fraction, rest) = match rest.strip_prefix('.').map(split_digits) {
            Some((fraction, rest)) => (Some(fraction), rest),
            None => (None, rest),
        };
        let exponent = match rest {
            "" => None,
            _ => Some(rest.strip_prefix(['e', 'E'])?.parse().ok()?),
        };
        let has_digits = !whole.is_empty() || fraction.is_some_and(|fraction| !fraction.is_empty());
        if !has_digits || has_leading_zero(whole) {
            return None;
        }
        let whole = if whole == "0" { "" } else { whole };
        Some(Self { is_negative: unsigned.len() < text.len(), whole, fraction, exponent })
    }

    /// The number of digits before the point when it is written without an exponent.
    pub fn whole_digits(&self) -> usize {
        (self.precision() as i64 + self.last_digit_power()).max(0) as usize
    }

    /// The number of digits after the point when it is written without an exponent, including trailing zeros.
    pub fn scale(&self) -> usize {
        (self.fraction.map_or(0, str::len) as i64 - i64::from(self.exponent.unwrap_or(0))).max(0) as usize
    }

    /// As [`Numeral::scale`], without the trailing zeros.
    pub fn significant_scale(&self) -> usize {
        (-self.last_digit_power()).max(0) as usize
    }

    /// The power of ten that the last significant digit stands for. It is zero for the number zero.
    fn last_digit_power(&self) -> i64 {
        let exponent = i64::from(self.exponent.unwrap_or(0));
        let fraction = self.fraction.unwrap_or_default().trim_end_matches('0');
        match (self.whole, fraction) {
            ("", "") => 0,
            (whole, "") => exponent + (whole.len() - whole.trim_end_matches('0').len()) as i64,
            (_, fraction) => exponent - fraction.len() as i64,
        }
    }

    pub fn is_integer(&self) -> bool {
        self.fraction.is_none() && self.exponent.is_none()
    }

    /// The digits from the first to the last that is not zero, in two parts: before and after the point.
    fn significant_parts(&self) -> (&'a str, &'a str) {
        let fraction = self.fraction.unwrap_or_default().trim_end_matches('0');
        match (self.whole, fraction) {
            ("", fraction) => ("", fraction.trim_start_matches('0')),
            (whole, "") => (whole.trim_end_matches('0'), ""),
            parts => parts,
        }
    }

    fn significant_digits(&self) -> impl Iterator<Item = u8> {
        let (whole, fraction) = self.significant_parts();
        whole.bytes().chain(fraction.bytes())
    }

    fn precision(&self) -> usize {
        let (whole, fraction) = self.significant_parts();
        whole.len() + fraction.len()
    }

    fn has_digits_of(&self, text: &str) -> bool {
        Numeral::parse(text).is_some_and(|other| other.significant_digits().eq(self.significant_digits()))
    }
}

pub(super) fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

pub(super) fn has_leading_zero(digits: &str) -> bool {
    digits.len() > 1 && digits.starts_with('0')
}

/// `T`, `F`, `yes` and `NO` are not booleans, because they are just as often codes.
pub(super) fn boolean(text: &str) -> Option<bool> {
    let is_true = text.eq_ignore_ascii_case("true");
    (is_true || text.eq_ignore_ascii_case("false")).then_some(is_true)
}

pub(super) fn integer(text: &str) -> Option<i64> {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    if unsigned.starts_with('+') || has_leading_zero(unsigned) {
        return None;
    }
    text.parse().ok()
}

/// The unscaled value of a DECIMAL(38, `scale`).
pub(super) fn decimal(text: &str, scale: usize) -> Option<i128> {
    let numeral = Numeral::parse(text)?;
    let padding = usize::try_from(numeral.last_digit_power() + scale as i64).ok()?;
    if numeral.whole_digits() + scale > MAX_DECIMAL_DIGITS {
        return None;
    }
    let digits = numeral.significant_digits().chain(iter::repeat_n(b'0', padding));
    let magnitude = digits.fold(0, |value, digit| value * 10 + i128::from(digit - b'0'));
    Some(if numeral.is_negative { -magnitude } else { magnitude })
}

/// Accepts a number only if it round-trips: printing the double gives every significant digit back.
///
/// That holds for any number of up to 15 digits, and for whatever a program printed from a double, either
/// in the shortest form or with a fixed precision such as `%.17g`.
pub(super) fn double(text: &str) -> Option<f64> {
    let value = Float64Type::parse(text)?;
    let Some(numeral) = Numeral::parse(text) else {
        // These are the spellings of infinity and NaN.
        return (!has_digit(text)).then_some(value);
    };
    let is_short = text.len() <= f64::DIGITS as usize && value.is_normal();
    (is_short || round_trips(text, &numeral, value)).then_some(value)
}

/// Tries the cheapest tests first.
fn round_trips(text: &str, numeral: &Numeral, value: f64) -> bool {
    let precision = numeral.precision();
    if precision == 0 || (precision <= f64::DIGITS as usize && value.is_normal()) {
        return true;
    }
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format(value);
    shortest == text
        || numeral.has_digits_of(shortest)
        || (precision <= MAX_DOUBLE_DIGITS && numeral.has_digits_of(&format!("{value:.*e}", precision - 1)))
        // Of two equally near shortest forms, Ryu prints the even one, and other algorithms the larger.
        || numeral.has_digits_of(&format!("{value:e}"))
}

pub(super) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}

pub(super) fn date(text: &str) -> Option<i32> {
    // Arrow would also take `20270131`, drop the time of a timestamp, and ignore the `x` in `2027-01-3x`.
    let is_date = text.len() <= DATE_LENGTH
        && text.as_bytes().get(4) == Some(&b'-')
        && text.ends_with(|last: char| last.is_ascii_digit());
    is_date.then(|| Date32Type::parse(text))?
}

/// The time since midnight, in microseconds or nanoseconds.
pub(super) fn time(text: &str, unit: TimeUnit) -> Option<i64> {
    let nanoseconds = string_to_time_nanoseconds(text).ok().filter(|_| has_exact_seconds(text, unit))?;
    Some(if unit == TimeUnit::Nanosecond { nanoseconds } else { nanoseconds / 1000 })
}

/// Whether it is a date, a time or a timestamp in the standard form.
pub(super) fn is_temporal(text: &str) -> bool {
    match text.as_bytes() {
        [_, _, _, _, b'-', ..] => {
            date(text).is_some() || timestamp(text, TimeUnit::Microsecond, true, None).is_some()
        }
        [_, b':', ..] | [_, _, b':', ..] => time(text, TimeUnit::Nanosecond).is_some(),
        _ => false,
    }
}

/// The time since the epoch, in microseconds or nanoseconds. A value with no offset is in the `local` zone, or else in UTC.
pub(super) fn timestamp(text: &str, unit: TimeUnit, allows_offset: bool, local: Option<Tz>) -> Option<i64> {
    if !text.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    let time_and_zone = text.get(DATE_LENGTH + 1..).unwrap_or_default();
    let time_length =
        time_and_zone.bytes().take_while(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')).count();
    let (time, zone) = time_and_zone.split_at(time_length);
    let zone = zone.trim_ascii_start();
    // A named zone is not read, because its local times are ambiguous when the clocks go back.
    let is_offset = matches!(zone, "Z" | "z" | "UTC") || zone.starts_with(['+', '-']);
    let has_valid_time =
        time.is_empty() || (time.bytes().any(|byte| byte == b':') && has_exact_seconds(time, unit));
    if !has_valid_time || !(zone.is_empty() || (allows_offset && is_offset)) {
        return None;
    }
    let instant = match local {
        // As in a cast, a local time that the clocks repeat is the earlier instant.
        Some(local) if zone.is_empty() => {
            local.from_local_datetime(&string_to_datetime(&Utc, text).ok()?.naive_utc()).earliest()?.to_utc()
        }
        _ => string_to_datetime(&Utc, text).ok()?,
    };
    if unit == TimeUnit::Nanosecond {
        instant.timestamp_nanos_opt()
    } else {
        Some(instant.timestamp_micros())
    }
}

/// The `T` or the space between the date and the time of a timestamp in the standard form.
pub(super) fn time_separator(field: &[u8]) -> Option<u8> {
    field.trim_ascii().get(DATE_LENGTH).copied().filter(|it| b"Tt ".contains(it))
}

/// Whether what follows the minus in `2027-01-31 08:00-10:00` may be the end of a period, and not an offset. Programs that
/// leave out the seconds write a `T` before the time, and no zone is more than 12 hours behind UTC.
pub(super) fn may_be_period(text: &str) -> bool {
    let Some((start, end)) = text.get(DATE_LENGTH..).and_then(|times| times.split_once('-')) else {
        return false;
    };
    let has_minutes_only = |time: &str| time.matches(':').count() == 1;
    end.contains(':') && (start.starts_with(' ') && has_minutes_only(start) || end > "12:00")
}

/// Whether a timestamp in the standard form ends in an offset or a zone other than UTC.
pub(super) fn has_other_zone(text: &str) -> bool {
    let time = text.get(DATE_LENGTH + 1..).unwrap_or_default();
    let zone = time.trim_start_matches(|it: char| it.is_ascii_digit() || ":. ".contains(it));
    !["", "Z", "z", "UTC", "GMT"].contains(&zone.trim_start_matches(['+', '-', '0', ':', ' ']))
}

/// Whether the unit can hold the seconds of `hh:mm:ss.fff`. No unit holds a leap second.
fn has_exact_seconds(time: &str, unit: TimeUnit) -> bool {
    let max_fraction_digits = match unit {
        TimeUnit::Nanosecond => 9,
        TimeUnit::Microsecond => 6,
        TimeUnit::Millisecond | TimeUnit::Second => return false,
    };
    // A search for a character costs more than the rest of this function.
    let after_minutes = time.as_bytes().splitn(3, |&byte| byte == b':').nth(2).map_or(0, <[u8]>::len);
    let (seconds, rest) = split_digits(&time[time.len() - after_minutes..]);
    let (fraction, _) = split_digits(rest.strip_prefix('.').unwrap_or_default());
    seconds != "60" && fraction.trim_end_matches('0').len() <= max_fraction_digits
}
