//! Recognizes the rows in which a report adds up other rows, by their labels.
//!
//! `All`, or a label in a later column, is as often a category or a brand. Such a row is judged by its numbers.

use std::convert::identity;

use tidewater_fileio::{BATCH_ROWS, OpenFile, Result, ScanMemory};
use tidewater_types::CsvOptions;
use tidewater_types::Notation::{American, European};

use super::records::RecordReader;
use crate::text::notation::number;
use crate::text::stream::TextStream;

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "gesamtergebnis", "totaal", "eindtotaal",
    "totale", "totalt", "total général", "total general", "total geral", "合計", "総計", "合计", "总计",
];
/// With this capital, they are hardly ever data.
const SUBTOTALS: &[&str] =
    &["Subtotal", "SUBTOTAL", "Sub-total", "Zwischensumme", "Sous-total", "小計", "小计"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Label {
    /// `Subtotal` or `Subtotal Oslo`.
    Subtotal,
    /// `Total`, which may also be a name or a category.
    Total,
    /// `total` or `sum`, which any list of words has.
    Word,
    /// `Oslo Total`, or the name `Total Logistics`.
    Qualified,
}

impl Label {
    pub fn of(field: &[u8]) -> Option<Self> {
        let label = field.strip_suffix(b":").unwrap_or(field);
        let mut words = label.split(|&byte| byte == b' ');
        let ends = [words.next(), words.next_back()].into_iter().flatten();
        let is_total = |text: &[u8]| WORDS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(text));
        if ends.clone().any(|word| SUBTOTALS.iter().any(|it| it.as_bytes() == word)) {
            Some(Self::Subtotal)
        } else if is_total(label) {
            Some(if label[0].is_ascii_lowercase() { Self::Word } else { Self::Total })
        } else {
            ends.into_iter().any(is_total).then_some(Self::Qualified)
        }
    }
}

/// What pandas calls the margins of a pivot table.
const MARGIN: &[u8] = b"All";

/// The first column in which the current record has a label.
pub(super) fn label_column(record: &RecordReader) -> Option<usize> {
    record.trimmed_fields().position(|field| field == MARGIN || Label::of(field).is_some())
}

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

/// What a total of the rows so far would hold.
pub(super) struct RowsAbove {
    /// Each column in both notations.
    columns: Vec<[Numbers; 2]>,
    rows: usize,
    /// Whether a row starts with [`MARGIN`], which is then a category.
    has_margin: bool,
}

impl RowsAbove {
    pub fn new(columns: usize) -> Self {
        Self { columns: vec![[Numbers::NONE; 2]; columns], rows: 0, has_margin: false }
    }

    pub fn add(&mut self, record: &RecordReader) {
        for ([american, european], [first, second]) in self.columns.iter_mut().zip(numbers_of(record)) {
            american.add(first);
            european.add(second);
        }
        self.has_margin |= record.field(0) == MARGIN;
        self.rows += 1;
    }

    /// Whether the current record has a label, and in some column the sum of these rows.
    pub fn are_summed_by(&self, record: &RecordReader) -> bool {
        // An index counts 0, 1, 2, 3, and so has one such sum by chance.
        let is_sum =
            |above: Numbers, it: Number| it.value > self.rows as f64 + 1.0 && above.add_up_to(it, EXACT);
        self.rows > 1 && label_column(record).is_some() && self.judge(record, 0, is_sum).any(identity)
    }

    /// The last row of a file needs less, since it alone could come near by chance.
    fn end_with(&self, record: &RecordReader) -> bool {
        /// A report may have rounded each row to tens or hundreds.
        const TOLERANCE: f64 = 0.01;
        let Some(label) = label_column(record) else { return false };
        let after_label = |test: fn(Numbers, Number) -> bool| self.judge(record, label + 1, test);
        // A ledger adds up to zero, whatever stands beside it.
        let has_sum =
            after_label(|above, it| (it.value != 0.0 || above.min < 0.0) && above.add_up_to(it, TOLERANCE))
                .any(identity);
        // The margin of a pivot table may also be a mean, an extreme or a distinct count.
        let may_be_margin = record.field(0) == MARGIN
            && !self.has_margin
            && after_label(|above, it| (above.min..=above.max.max(above.sum)).contains(&it.value))
                .all(identity);
        self.are_summed_by(record) || has_sum || may_be_margin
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

/// A scan adds up no rows, so the slice at the end of a file reads all of it if the last row may be a total.
pub(super) struct WholeFile {
    pub file: OpenFile,
    pub options: CsvOptions,
    pub budget: ScanMemory,
}

impl WholeFile {
    pub fn check_row_at(&self, start: u64, width: usize) -> Result<LastRowCheck> {
        let Self { file, options, budget } = self;
        let mut records =
            RecordReader::at_start(TextStream::open(file, 0..file.size, budget)?, options, budget)?;
        if options.has_header {
            records.advance_past_blank_lines()?;
        }
        Ok(LastRowCheck { records, above: RowsAbove::new(width), start })
    }
}

/// It takes one batch of rows at a time, so that its task shows progress.
pub(super) struct LastRowCheck {
    records: RecordReader,
    above: RowsAbove,
    /// The offset of the last row.
    pub start: u64,
}

impl LastRowCheck {
    /// Once it has reached the last row, returns whether that sums up the others.
    pub fn step(&mut self) -> Result<Option<bool>> {
        for _ in 0..BATCH_ROWS {
            if !self.records.advance_past_blank_lines()? {
                return Ok(Some(false));
            } else if self.records.start >= self.start {
                return Ok(Some(self.above.end_with(&self.records)));
            }
            self.above.add(&self.records);
        }
        Ok(None)
    }
}
