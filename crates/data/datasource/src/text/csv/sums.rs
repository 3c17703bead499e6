//! Adds up the columns of CSV rows, to tell whether another row holds their sums.

use std::convert::identity;

use tidewater_types::Notation::{American, European};

use super::records::RecordReader;
use crate::text::notation::number;

/// A report may have rounded each row to tens or hundreds.
const ROUGH: f64 = 0.01;
/// What doubles may lose of a sum.
const EXACT: f64 = 1e-9;

#[derive(Clone, Copy)]
struct Number {
    value: f64,
    /// Half a unit of its last digit, which a report may have rounded away.
    rounding: f64,
}

impl Number {
    fn parse(standard: &str) -> Option<Self> {
        let places = standard.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        Some(Self { value: standard.parse().ok()?, rounding: 0.5 / 10f64.powi(places as i32) })
    }

    /// These are the same in every notation. Rewriting them too would make a check take many times as long as its scan.
    fn of_digits(field: &[u8]) -> Option<Self> {
        let append =
            |value: f64, byte: &u8| byte.is_ascii_digit().then(|| 10.0 * value + f64::from(byte - b'0'));
        let value = field.iter().try_fold(0.0, append).filter(|_| !field.is_empty())?;
        Some(Self { value, rounding: 0.5 })
    }
}

/// The numbers of one column, as one notation reads them.
#[derive(Clone, Copy)]
struct Numbers {
    sum: f64,
    rounding: f64,
    min: f64,
    max: f64,
}

impl Numbers {
    const NONE: Self = Self { sum: 0.0, rounding: 0.0, min: f64::INFINITY, max: f64::NEG_INFINITY };

    fn add(&mut self, number: Option<Number>) {
        let Some(Number { value, rounding }) = number else { return };
        self.sum += value;
        self.rounding += rounding;
        self.min = self.min.min(value);
        self.max = self.max.max(value);
    }

    /// How far rounding may have moved the sum from its total. Halves are not rounded both ways, so the bound is never reached.
    fn slack(self, total: Number) -> f64 {
        let bound = (self.rounding + total.rounding) * (1.0 - EXACT);
        bound.min(self.sum.abs().max(total.value.abs()) / 2.0)
    }

    fn add_up_to(self, total: Number, tolerance: f64) -> bool {
        let Self { sum, min, max, .. } = self;
        // Many small numbers could have been rounded from almost any sum, so only a total that is unlike them gets that slack.
        let is_beyond_rows = min <= max && (total.value.min(sum) > max || total.value.max(sum) < min);
        let rounding = if is_beyond_rows { self.slack(total) } else { 0.0 };
        let scale = if total.value == 0.0 { (-min).max(0.0) * tolerance } else { total.value.abs() };
        (total.value - sum).abs() <= rounding.max(scale * tolerance)
    }
}

/// What a total of some rows would hold.
pub(super) struct Sums {
    /// Each column in both notations.
    columns: Vec<[Numbers; 2]>,
    pub rows: usize,
}

impl Sums {
    pub fn new(columns: usize) -> Self {
        Self { columns: vec![[Numbers::NONE; 2]; columns], rows: 0 }
    }

    /// Adds a record to both sums, and parses it only once.
    pub fn add_to_both(&mut self, other: &mut Self, record: &RecordReader) {
        for ((own, theirs), [first, second]) in
            self.columns.iter_mut().zip(&mut other.columns).zip(numbers_of(record))
        {
            for [american, european] in [own, theirs] {
                american.add(first);
                european.add(second);
            }
        }
        self.rows += 1;
        other.rows += 1;
    }

    /// Whether the record has the sum of several rows in any column.
    pub fn are_in(&self, record: &RecordReader) -> bool {
        // An index counts 0, 1, 2, 3, and so has one such sum by chance.
        let is_sum =
            |above: Numbers, it: Number| it.value > self.rows as f64 + 1.0 && above.add_up_to(it, EXACT);
        self.rows > 1 && self.judge(record, 0, is_sum).any(identity)
    }

    /// Whether a sum follows the label that is unlike any of its rows, and so is more than a rare value's second use.
    pub fn stand_out_after(&self, record: &RecordReader, label: usize) -> bool {
        let is_sum = |above: Numbers, it: Number| {
            !(above.min..=above.max).contains(&it.value) && above.add_up_to(it, EXACT)
        };
        self.rows > 1 && self.judge(record, label + 1, is_sum).any(identity)
    }

    pub fn are_roughly_after(&self, record: &RecordReader, label: usize) -> bool {
        // A ledger adds up to zero, whatever stands beside it.
        let is_sum =
            |above: Numbers, it: Number| (it.value != 0.0 || above.min < 0.0) && above.add_up_to(it, ROUGH);
        self.judge(record, label + 1, is_sum).any(identity)
    }

    pub fn is_roughly_at(&self, record: &RecordReader, column: usize) -> bool {
        let numbers = numbers_of(record).nth(column).into_iter().flatten();
        self.rows > 1
            && numbers
                .zip(self.columns[column])
                .any(|(it, above)| it.is_some_and(|it| above.add_up_to(it, ROUGH)))
    }

    /// Whether every number after the label may be a sum, a mean, an extreme or a distinct count.
    pub fn may_be_aggregated_after(&self, record: &RecordReader, label: usize) -> bool {
        self.judge(record, label + 1, |above, it| (above.min..=above.max.max(above.sum)).contains(&it.value))
            .all(identity)
    }

    /// Whether a number after the label is clearly not the sum of its column.
    pub fn differ_after(&self, record: &RecordReader, label: usize) -> bool {
        !self.judge(record, label + 1, |above, it| above.add_up_to(it, ROUGH)).all(identity)
    }

    /// For each column in which the record has a number, whether that passes the test in either notation.
    fn judge(
        &self,
        record: &RecordReader,
        first_column: usize,
        test: impl Fn(Numbers, Number) -> bool,
    ) -> impl Iterator<Item = bool> {
        self.columns.iter().zip(numbers_of(record)).skip(first_column).filter_map(move |(above, numbers)| {
            above.iter().zip(numbers).filter_map(|(&above, number)| Some(test(above, number?))).max()
        })
    }
}

fn numbers_of(record: &RecordReader) -> impl Iterator<Item = [Option<Number>; 2]> {
    record.trimmed_fields().map(|field| {
        if let Some(whole) = Number::of_digits(field) {
            return [Some(whole); 2];
        }
        let text = str::from_utf8(field).ok().filter(|it| it.ends_with(|last: char| last.is_ascii_digit()));
        [American, European].map(|notation| Number::parse(&number(text?, notation)?))
    })
}
