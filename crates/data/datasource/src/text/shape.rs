//! Classifies a field by its look, whether or not any type can hold it. A column that no type holds is real text or
//! damaged numbers, and the shapes of its fields tell which.

use std::net::Ipv4Addr;

use chrono::{Month, Weekday};
use tidewater_types::Notation::{American, European};

use super::notation::{self, DateParts};
use super::values::{self, Numeral};

/// The currencies that are written with letters. Any other word beside a number may be a name, as in `Gate 12`.
const CURRENCIES: &[&str] = &[
    "AED", "AUD", "BRL", "CAD", "CHF", "CNY", "CZK", "DKK", "EUR", "GBP", "HKD", "HUF", "INR", "JPY", "KRW",
    "MXN", "NOK", "NZD", "PLN", "RUB", "SEK", "SGD", "USD", "ZAR", "A$", "C$", "CA$", "HK$", "NT$", "NZ$",
    "R$", "S$", "US$", "Ft", "Kč", "kr", "lei", "Rp", "Rs", "TL", "zł", "руб", "円", "元",
];
/// The words of dates and times, besides the names of months, days and zones.
const DATE_WORDS: &[&str] =
    &["AM", "PM", "am", "pm", "at", "de", "st", "nd", "rd", "th", "年", "月", "日", "년", "월", "일"];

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
    /// `5.1.27`: a date among its like, but a version among other versions.
    DottedDate,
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
        } else if DateParts::split(text)
            .is_some_and(|it| is_like_a_version(&it) && is_date_with_a_short_year(it))
        {
            Self::DottedDate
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
        || is_date_in_another_form(text)
        || is_month_and_year(text)
        || is_elapsed_time(text)
}

/// Whether it is a number, perhaps with a currency, a percent sign, or an accountant's sign.
fn is_amount(text: &str) -> bool {
    let is_sign = |it: char| it.is_whitespace() || "+-\u{2212}()".contains(it);
    let is_symbol = |it: char| matches!(it, '%' | '$' | '¢'..='¥' | '฿' | '￥' | '\u{20A0}'..='\u{20CF}');
    let unit = text.trim_matches(|it: char| is_sign(it) || it.is_ascii_digit() || ".,'\u{2019}".contains(it));
    let is_currency = |it: char| CURRENCIES.contains(&unit) && unit.contains(it);
    let bare = text.trim_matches(|it| is_sign(it) || is_symbol(it) || is_currency(it));
    // This is the point of an abbreviation, as in `kr. 5` and `5 kr.`
    let bare = bare.strip_prefix(". ").or_else(|| bare.strip_suffix(" kr.")).unwrap_or(bare);
    // `01.11` and `003.21` are codes, but `0012.50` may be an amount in a field of fixed width.
    let (whole, fraction) = values::split_digits(text);
    let is_padded =
        bare == text && values::has_leading_zero(whole) && (whole.len() < 4 || fraction.is_empty());
    !is_padded && [American, European].into_iter().any(|it| notation::number(bare, it).is_some())
}

fn is_like_a_version(DateParts { parts: [first, second, _], separator, rest }: &DateParts) -> bool {
    *separator == "." && first.len() + second.len() < 4 && rest.is_empty()
}

/// Whether it is like `Jan-27`, `27-Jan`, `January 2027` or `01/2027`, none of which sorts as text as it does in time.
fn is_month_and_year(text: &str) -> bool {
    let is_number = |part: &str| part.bytes().all(|it| it.is_ascii_digit());
    let is_year = |part: &str| is_number(part) && part.len() == 4 && matches!(&part[..2], "19" | "20");
    let fits = |month: &str, other: &str| {
        month.parse::<Month>().is_ok() && (is_year(other) || is_number(other) && other.len() <= 2)
    };
    text.split_once(['-', ' ', '/']).is_some_and(|(first, second)| fits(first, second) || fits(second, first))
        || text.split_once('/').is_some_and(|(month, year)| is_up_to(month, 12) && is_year(year))
}

fn is_date_with_a_short_year(DateParts { parts, separator, rest }: DateParts) -> bool {
    let is_month = |part: &str| is_up_to(part, 12) && separator != " " || part.parse::<Month>().is_ok();
    let [first, second, year] = parts;
    let has_day = is_month(first) && is_up_to(second, 31) || is_up_to(first, 31) && is_month(second);
    has_day && year.len() == 2 && (rest.is_empty() || notation::time_and_zone(rest).is_some())
}

/// Whether it has a day, a month and a year, and no word that a timestamp could not have, as in `5. 1. 2027`,
/// `2027年1月5日` and `Tue, 05 Jan 2027 10:00:00 GMT`.
fn is_date_in_another_form(text: &str) -> bool {
    let runs = |is_part: fn(char) -> bool| text.split(move |it| !is_part(it)).filter(|it| !it.is_empty());
    let numbers = Vec::from_iter(runs(|it| it.is_ascii_digit()));
    let words = Vec::from_iter(runs(char::is_alphabetic));
    let is_year = |part: &str| part.len() == 4 && (part.starts_with("19") || part.starts_with("20"));
    let is_month = |word: &&str| word.parse::<Month>().is_ok();
    let belongs = |word: &&str| {
        let is_zone = text.contains(':') && word.len() <= 4 && word.bytes().all(|it| it.is_ascii_uppercase());
        is_month(word) || is_zone || word.parse::<Weekday>().is_ok() || DATE_WORDS.contains(word)
    };
    let starts_with_digit = text.starts_with(|it: char| it.is_ascii_digit());
    match numbers[..] {
        // The month may be in any language.
        [day, year] if starts_with_digit && text.contains(' ') && text.ends_with(year) => {
            let mut names = words.iter().filter(|word| !DATE_WORDS.contains(word));
            let is_name = |word: &&str| {
                // Unlike the street in `12 George 2000`.
                is_month(word)
                    || word.len() >= 3 && (text.contains('.') || word.starts_with(char::is_lowercase))
            };
            is_up_to(day, 31) && is_year(year) && names.next().is_some_and(is_name) && names.next().is_none()
        }
        _ if !words.iter().all(belongs) => false,
        [first, _, ..] if words.iter().any(is_month) => is_up_to(first, 31),
        // `2027-01-05-0001` and `2027.1.2` are codes.
        [first, second, third, ..] if text.contains(' ') || text.ends_with('.') || !text.is_ascii() => {
            let fits = |year, month, day| is_year(year) && is_up_to(month, 12) && is_up_to(day, 31);
            // Two dates are a period, which no type holds.
            let is_period = numbers[3..].iter().any(|it| is_year(it));
            !is_period
                && (fits(first, second, third) || fits(third, second, first) || fits(third, first, second))
        }
        _ => false,
    }
}

/// Whether it is like `100:30:00`, whose hours may be too many for a TIME.
fn is_elapsed_time(text: &str) -> bool {
    let (hours, rest) = values::split_digits(text.strip_prefix('-').unwrap_or(text));
    !hours.is_empty()
        && matches!(rest.as_bytes(), [b':', b'0'..=b'5', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9'])
}

fn is_up_to(part: &str, max: u8) -> bool {
    part.len() <= 2 && part.parse().is_ok_and(|it: u8| (1..=max).contains(&it))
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
