//! Classifies a field by its look, whether or not any type can hold it. A column that no type holds is real text or
//! damaged numbers, and the shapes of its fields tell which.

use std::net::Ipv4Addr;

use chrono::Month;
use tidewater_types::Notation::{American, European};

use super::notation::{self, DateParts};
use super::values::{self, Numeral};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// `1200`, which may stand among codes too.
    Digits,
    /// `1.10`, which may stand among versions too.
    Fraction,
    /// Any other number, date or time, even one that cannot be read: `-3`, `$1,200`, `2027-02-30`, `5/1/27`.
    Quantity,
    /// `+47`, `912 345 678` or `10.100.200.250`: a number among other numbers, but a code among its like.
    QuantityOrCode,
    /// `007` or `+4712345678`.
    Padded,
    /// `1.2.3` or `01.11`.
    DottedCode,
    /// `A12`, `12b` or `12-345`.
    Code,
    /// `-`, `?` or `#REF!`, which may stand for a value of any type.
    Placeholder,
    Word,
}

impl Shape {
    pub const COUNT: usize = Self::Word as usize + 1;

    /// The field must be trimmed.
    pub fn of(text: &str) -> Self {
        const MIN_PHONE_NUMBER_BYTES: usize = 9;
        const MAX_QUANTITY_BYTES: usize = 80;
        let consists_of = |others: &[u8]| text.bytes().all(|it| it.is_ascii_digit() || others.contains(&it));
        if Numeral::parse(text).is_some() {
            let unsigned = if consists_of(b"") { Self::Digits } else { Self::Fraction };
            if consists_of(b".") { unsigned } else { Self::Quantity }
        } else if text.starts_with('#') && text.ends_with(['!', '?']) || !text.contains(char::is_alphanumeric)
        {
            Self::Placeholder
        } else if text.len() > MAX_QUANTITY_BYTES || !values::has_digit(text) {
            Self::Word
        } else if consists_of(b"")
            || (text.len() >= MIN_PHONE_NUMBER_BYTES && text.starts_with('+') && consists_of(b"+ "))
        {
            Self::Padded
        } else if is_quantity(text) {
            let is_phone_number = text.starts_with('+') && consists_of(b"+ ")
                || consists_of(b" ") && text.split(' ').all(|group| group.len() == 3);
            if is_phone_number || text.parse::<Ipv4Addr>().is_ok() {
                Self::QuantityOrCode
            } else {
                Self::Quantity
            }
        } else if !is_code(text) {
            Self::Word
        } else if text.contains('.') {
            Self::DottedCode
        } else {
            Self::Code
        }
    }

    pub fn is_quantity(self) -> bool {
        matches!(self, Self::Digits | Self::Fraction | Self::Quantity | Self::QuantityOrCode)
    }
}

fn is_quantity(text: &str) -> bool {
    values::is_temporal(text)
        || is_amount(text)
        || [American, European].into_iter().any(|it| notation::date_and_time(text, it, None).is_some())
        || DateParts::split(text).is_some_and(is_date_with_a_short_year)
}

/// Whether it is a number, perhaps with a currency, a percent sign, or an accountant's sign.
fn is_amount(text: &str) -> bool {
    let bare = text.trim_matches(|it: char| it.is_whitespace() || "+-\u{2212}()%$€£¥₹".contains(it));
    let is_padded = bare == text && values::has_leading_zero(values::split_digits(text).0);
    !is_padded && [American, European].into_iter().any(|it| notation::number(bare, it).is_some())
}

fn is_date_with_a_short_year(DateParts { parts, separator, rest }: DateParts) -> bool {
    let is_up_to =
        |part: &str, max| part.len() <= 2 && part.parse().is_ok_and(|it: u8| (1..=max).contains(&it));
    let is_month = |part: &str| is_up_to(part, 12) && separator != " " || part.parse::<Month>().is_ok();
    let [first, second, year] = parts;
    let is_version = separator == "." && first.len() + second.len() < 4;
    let has_day = is_month(first) && is_up_to(second, 31) || is_up_to(first, 31) && is_month(second);
    has_day && year.len() == 2 && !is_version && (rest.is_empty() || notation::time_and_zone(rest).is_some())
}

/// Whether a field with a digit is one identifier. Letters after a number are a unit, as in `12kg`, unless they are
/// hexadecimal digits.
fn is_code(text: &str) -> bool {
    let suffix = text.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let is_unit =
        suffix.bytes().all(|it| it.is_ascii_alphabetic()) && !suffix.bytes().all(|it| it.is_ascii_hexdigit());
    let separators = if text.contains(char::is_alphabetic) { "-_/.#" } else { "-_/.#+() " };
    !is_unit && text.chars().all(|it| it.is_ascii_alphanumeric() || separators.contains(it))
}
