//! How a column's numbers and dates are spelled, whether or not one type holds them all.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use tidewater_types::Assumption;
use tidewater_types::Notation::{American, European};

use super::notation::{date_and_time, number};
use super::shape::Shape;

/// Outside these years, `6.1.7601` is more likely a version or a shelf than a date.
const LIKELY_YEARS: RangeInclusive<&str> = "1800"..="2199";
/// Databases write these for "since always" and "for ever".
const END_DATES: [&str; 5] = ["0001-01-01", "1753-01-01", "2999-12-31", "4712-12-31", "9999-12-31"];

/// A *local* number or date is one that a cast cannot read, as `2,5` and `31.01.2027` are.
#[derive(Clone, Copy, Default)]
pub(super) struct Spellings {
    pub has_local_dates: bool,
    /// This describes the local dates, unless an option gives their format.
    pub has_unlikely_years: bool,
    /// It has an entry for each notation.
    pub has_local_numbers: [bool; 3],
    /// Whether it has a value like `1.200`, which a cast reads as a fraction.
    pub may_have_thousands_points: bool,
}

impl Spellings {
    /// The field must be trimmed.
    pub fn observe(&mut self, text: &str, shape: Shape, date_format: Option<&str>) {
        if shape == Shape::Digits || !shape.is_quantity() && date_format.is_none() {
            return;
        }
        for notation in [American, European] {
            if number(text, notation).is_some_and(|standard| standard != text) {
                match text.parse::<f64>() {
                    Ok(_) => self.may_have_thousands_points = true,
                    Err(_) => self.has_local_numbers[notation as usize] = true,
                }
            } else if let Some(standard) = date_and_time(text, notation, date_format)
                && let Some(date) = standard.split(' ').next().filter(|date| !text.starts_with(date))
            {
                self.has_local_dates = true;
                self.has_unlikely_years |= date_format.is_none() && is_unlikely(date);
            }
        }
    }

    pub fn add(&mut self, other: Self) {
        self.has_local_dates |= other.has_local_dates;
        self.has_unlikely_years |= other.has_unlikely_years;
        self.has_local_numbers.iter_mut().zip(other.has_local_numbers).for_each(|(own, other)| *own |= other);
        self.may_have_thousands_points |= other.may_have_thousands_points;
    }
}

/// Whether a value in the standard form starts with a date of an unlikely year.
pub(super) fn is_unlikely(value: &str) -> bool {
    let date = value
        .get(..END_DATES[0].len())
        .filter(|date| date.as_bytes()[4] == b'-' && date.as_bytes()[7] == b'-');
    date.is_some_and(|date| !LIKELY_YEARS.contains(&&date[..4]) && !END_DATES.contains(&date))
}

/// The distinct fractions of a column that has few, as a column of versions has. Each is kept without its trailing zeros,
/// with the least and the greatest length at which it was written.
#[derive(Clone, Default)]
pub(super) struct Fractions {
    lengths: HashMap<u64, (usize, usize)>,
    /// Whether one is like `-1.5` or `3.00`, as no version is.
    has_amounts: bool,
}

impl Fractions {
    const MAX_COUNT: usize = 256;

    pub fn observe(&mut self, text: &str) {
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let parts = text.trim_start_matches('-').split_once('.');
        if !parts.is_some_and(|(whole, fraction)| is_digits(whole) && is_digits(fraction)) {
            return;
        }
        self.has_amounts |= text.starts_with('-') || text.ends_with(".00");
        self.note(Self::hash(text), (text.len(), text.len()));
    }

    pub fn add(&mut self, other: &Self) {
        self.has_amounts |= other.has_amounts;
        other.lengths.iter().for_each(|(&number, &lengths)| self.note(number, lengths));
    }

    fn note(&mut self, number: u64, (least, greatest): (usize, usize)) {
        if self.lengths.len() <= Self::MAX_COUNT {
            let known = self.lengths.entry(number).or_insert((least, greatest));
            *known = (known.0.min(least), known.1.max(greatest));
        }
    }

    fn hash(text: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64(text.trim_end_matches('0').as_bytes())
    }

    /// What a later value must agree with, if these may be versions.
    pub fn assumption(&self) -> Option<Assumption> {
        let mut spellings = Vec::from_iter(self.lengths.iter().map(|(&number, lengths)| (number, lengths.0)));
        spellings.sort_unstable();
        let may_be_versions = !self.has_amounts && (1..=Self::MAX_COUNT).contains(&spellings.len());
        may_be_versions.then_some(Assumption::OnlySpellings(spellings))
    }

    pub fn is_respelled(text: &str, spellings: &[(u64, usize)]) -> bool {
        spellings
            .binary_search_by_key(&Self::hash(text), |it| it.0)
            .is_ok_and(|at| spellings[at].1 != text.len())
    }

    pub fn has_two_spellings(&self) -> bool {
        !self.has_amounts
            && self.lengths.len() <= Self::MAX_COUNT
            && self.lengths.values().any(|(least, greatest)| least != greatest)
    }
}
