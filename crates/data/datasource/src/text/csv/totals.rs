//! Recognizes the rows in which a report adds up other rows, by their labels.
//!
//! `All`, or a label in a later column, is as often a category or a brand. Such a row is judged by its numbers.

use tidewater_fileio::{OpenFile, Result, ScanMemory};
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

/// The numbers of one column, as one notation reads them.
#[derive(Clone, Copy)]
struct Numbers {
    sum: f64,
    min: f64,
    max: f64,
}

impl Numbers {
    /// A ledger may add up to zero, but zeros alone show nothing.
    fn add_up_to(self, total: f64, tolerance: f64) -> bool {
        let scale = if total == 0.0 { -self.min * tolerance } else { total.abs() };
        (total - self.sum).abs() < scale * tolerance
    }
}

/// What a total of the rows so far would hold.
pub(super) struct RowsAbove {
    /// Two for each column.
    numbers: Vec<Numbers>,
    rows: usize,
    /// The first field of the last row, for as long as those fields are sorted and none is a [`MARGIN`].
    sorted_key: Option<Vec<u8>>,
}

impl RowsAbove {
    pub fn new(columns: usize) -> Self {
        let none = Numbers { sum: 0.0, min: f64::INFINITY, max: f64::NEG_INFINITY };
        Self { numbers: vec![none; 2 * columns], rows: 0, sorted_key: Some(Vec::new()) }
    }

    pub fn add(&mut self, record: &RecordReader) {
        for (above, number) in self.numbers.iter_mut().zip(numbers_of(record)) {
            if let Some(it) = number {
                *above = Numbers { sum: above.sum + it, min: above.min.min(it), max: above.max.max(it) };
            }
        }
        let key = record.field(0);
        let follows = |last: &Vec<u8>| &last[..] <= key || last.len() < key.len() && key[0].is_ascii_digit();
        self.sorted_key =
            self.sorted_key.take().filter(|it| key != MARGIN && follows(it)).map(|_| key.into());
        self.rows += 1;
    }

    /// Whether the current record has a label, and in some column exactly the sum of these rows.
    pub fn are_summed_by(&self, record: &RecordReader) -> bool {
        const TOLERANCE: f64 = 1e-9;
        // An index counts 0, 1, 2, 3, and so has one such sum by chance.
        let is_sum = |(above, number): (Numbers, f64)| {
            number > self.rows as f64 + 1.0 && above.add_up_to(number, TOLERANCE)
        };
        self.rows > 1 && label_column(record).is_some() && self.beside(record, 0).any(is_sum)
    }

    /// The last row of a file needs less, since it alone could come near by chance.
    fn end_with(&self, record: &RecordReader) -> bool {
        /// A report may have rounded each row.
        const TOLERANCE: f64 = 0.01;
        let Some(label) = label_column(record) else { return false };
        // pandas sorts a pivot table, whose margin may also be a mean, an extreme or a distinct count.
        let may_be_margin =
            |(above, it): (Numbers, f64)| (above.min..=above.max.max(above.sum)).contains(&it);
        self.are_summed_by(record)
            || self.beside(record, label + 1).any(|(above, it)| above.add_up_to(it, TOLERANCE))
            || record.field(0) == MARGIN
                && self.sorted_key.is_some()
                && self.beside(record, 1).all(may_be_margin)
    }

    fn beside(&self, record: &RecordReader, first_column: usize) -> impl Iterator<Item = (Numbers, f64)> {
        let pairs = self.numbers.iter().zip(numbers_of(record)).skip(2 * first_column);
        pairs.filter_map(|(&above, number)| Some((above, number?)))
    }
}

fn numbers_of(record: &RecordReader) -> impl Iterator<Item = Option<f64>> {
    record.trimmed_fields().flat_map(|field| {
        let text = str::from_utf8(field).ok().filter(|it| it.ends_with(|last: char| last.is_ascii_digit()));
        [American, European].map(|notation| number(text?, notation)?.parse().ok())
    })
}

/// A scan adds up no rows, so the slice at the end of a file reads all of it if the last row may be a total.
pub(super) struct WholeFile {
    pub file: OpenFile,
    pub options: CsvOptions,
    pub budget: ScanMemory,
}

impl WholeFile {
    /// Whether the row at this offset sums up those before it.
    pub fn has_total_at(&self, start: u64, width: usize) -> Result<bool> {
        let Self { file, options, budget } = self;
        let mut records =
            RecordReader::at_start(TextStream::open(file, 0..file.size, budget)?, options, budget)?;
        if options.has_header {
            records.advance_past_blank_lines()?;
        }
        let mut above = RowsAbove::new(width);
        while records.advance_past_blank_lines()? {
            if records.start >= start {
                return Ok(above.end_with(&records));
            }
            above.add(&records);
        }
        Ok(false)
    }
}
