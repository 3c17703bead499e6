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
    /// Whether one is like `31.01.2027`.
    pub has_dotted_dates: bool,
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
                self.has_dotted_dates |= text.matches('.').count() > 1;
                self.has_unlikely_years |= date_format.is_none() && is_unlikely(date);
            }
        }
    }

    pub fn add(&mut self, other: Self) {
        self.has_local_dates |= other.has_local_dates;
        self.has_dotted_dates |= other.has_dotted_dates;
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

/// The distinct fractions of a column that has few, as a column of versions has, by their [hashes](Fraction::hash).
#[derive(Clone, Debug, Default)]
pub(super) struct Fractions {
    numbers: HashMap<u64, Places>,
    /// Whether one is like `-1.5` or `3.00`, as no version is.
    has_amounts: bool,
}

/// The decimal places with which one number is written.
#[derive(Clone, Copy, Debug)]
struct Places {
    least: usize,
    greatest: usize,
    /// Its places without the last zeros.
    needed: usize,
    /// Whether it ends in `.1` or `.10`, which is where versions are first taken for each other.
    is_tenth: bool,
}

struct Fraction<'a> {
    text: &'a str,
    digits: &'a str,
}

impl<'a> Fraction<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let (whole, digits) = text.trim_start_matches('-').split_once('.')?;
        (is_digits(whole) && is_digits(digits)).then_some(Self { text, digits })
    }

    fn is_amount(&self) -> bool {
        self.text.starts_with('-') || self.digits == "00"
    }

    /// It leaves out the last zeros. That of a number like 1.1 is its whole part, which takes less room in a plan.
    fn hash(&self) -> u64 {
        let number = self.text.trim_end_matches('0');
        let whole = number.strip_suffix(".1").and_then(|whole| whole.parse().ok());
        whole.unwrap_or_else(|| xxhash_rust::xxh3::xxh3_64(number.as_bytes()))
    }
}

impl Fractions {
    const MAX_COUNT: usize = 256;

    pub fn observe(&mut self, text: &str) {
        let Some(fraction) = Fraction::parse(text) else { return };
        self.has_amounts |= fraction.is_amount();
        let places = fraction.digits.len();
        let is_tenth = matches!(fraction.digits, "1" | "10");
        let needed = fraction.digits.trim_end_matches('0').len();
        self.note(fraction.hash(), Places { least: places, greatest: places, needed, is_tenth });
    }

    pub fn add(&mut self, other: &Self) {
        self.has_amounts |= other.has_amounts;
        other.numbers.iter().for_each(|(&number, &places)| self.note(number, places));
    }

    fn note(&mut self, number: u64, places: Places) {
        if self.numbers.len() <= Self::MAX_COUNT {
            let known = self.numbers.entry(number).or_insert(places);
            known.least = known.least.min(places.least);
            known.greatest = known.greatest.max(places.greatest);
            known.is_tenth &= places.is_tenth;
        }
    }

    pub fn may_be_versions(&self) -> bool {
        !self.has_amounts && (1..=Self::MAX_COUNT).contains(&self.numbers.len())
    }

    /// With `of_any`, this and [`Self::assumption`] are about every number, and otherwise only about those like 1.1.
    pub fn has_two_spellings(&self, of_any: bool) -> bool {
        self.may_be_versions()
            && self.numbers.values().any(|it| it.least != it.greatest && (of_any || it.is_tenth))
    }

    /// What a later value must agree with. Since all tasks allow a number the same one spelling, no two can pass unseen.
    pub fn assumption(&self, of_any: bool) -> Option<Assumption> {
        // Unless the sample shows padding, its writer is taken to use the shortest form, as most do for doubles.
        let is_padded = self.numbers.values().any(|it| it.greatest > it.needed.max(1));
        let min_places =
            self.numbers.values().map(|it| if is_padded { it.least } else { 1 }).min().filter(|_| of_any);
        // Leaving out what `min_places` implies keeps the plan of a wide table small.
        let is_listed = |it: &Places| min_places.map_or(it.is_tenth, |min| it.least != it.needed.max(min));
        let known = self.numbers.iter().filter(|it| is_listed(it.1));
        let mut known = Vec::from_iter(known.map(|(&number, places)| (number, places.least)));
        known.sort_unstable();
        (of_any || !known.is_empty()).then_some(Assumption::OnlySpellings { known, min_places })
    }

    pub fn is_respelled(text: &str, known: &[(u64, usize)], min_places: Option<usize>) -> bool {
        let Some(fraction) = Fraction::parse(text).filter(|it| !it.is_amount()) else { return false };
        let places = match known.binary_search_by_key(&fraction.hash(), |it| it.0) {
            Ok(position) => Some(known[position].1),
            Err(_) => min_places.map(|it| it.max(fraction.digits.trim_end_matches('0').len())),
        };
        places.is_some_and(|it| it != fraction.digits.len())
    }
}
