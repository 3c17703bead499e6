//! Recognizes the rows in which a report adds up other rows, by their labels.
//!
//! `All`, or a label in a later column, is as often a category or a brand. Such a row is judged by its numbers.
//! A labelled row is data if its label is an ordinary value above it, or if its ids and times are filled in.

use std::collections::HashSet;

use tidewater_fileio::{BATCH_ROWS, OpenFile, Result, ScanMemory};
use tidewater_types::CsvOptions;
use tidewater_types::Notation::{American, European};

use super::records::RecordReader;
use super::sums::Sums;
use crate::text::notation::date_and_time;
use crate::text::stream::TextStream;
use crate::text::values;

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
    let is_numeric =
        |field: &[u8]| [field.first(), field.last()].iter().flatten().all(|it| it.is_ascii_digit());
    record
        .trimmed_fields()
        .position(|field| !is_numeric(field) && (field == MARGIN || Label::of(field).is_some()))
}

/// Whether a field is `Subtotal` and no more, which is a label in any column.
pub(super) fn has_subtotal(record: &RecordReader) -> bool {
    let is_subtotal = |field: &[u8]| SUBTOTALS.iter().any(|it| it.as_bytes() == field);
    record.trimmed_fields().any(|field| is_subtotal(field.strip_suffix(b":").unwrap_or(field)))
}

fn is_time(field: &[u8]) -> bool {
    str::from_utf8(field).is_ok_and(|text| {
        values::is_temporal(text)
            || [American, European].iter().any(|&it| date_and_time(text, it, None).is_some())
    })
}

fn is_id_name(name: &[u8]) -> bool {
    let name = name.trim_ascii();
    let last_word = name.rsplit(|byte| !byte.is_ascii_alphanumeric()).next();
    last_word.is_some_and(|it| it.eq_ignore_ascii_case(b"id")) || name.ends_with(b"Id")
}

fn has_digit(field: &[u8]) -> bool {
    field.iter().any(u8::is_ascii_digit)
}

/// Whether the record shows by itself that it is data. A slice must decide alike wherever it starts.
pub(super) fn has_id_and_time(record: &RecordReader, header: &[Vec<u8>]) -> bool {
    record.trimmed_fields().zip(header).any(|(field, name)| is_id_name(name) && has_digit(field))
        && record.trimmed_fields().any(is_time)
}

/// Beyond this many, further labels are not known to be ordinary values.
const MAX_ORDINARY_LABELS: usize = 4096;

/// What the rows so far say about a labelled row that follows them.
pub(super) struct RowsAbove {
    header: Vec<Vec<u8>>,
    all: Sums,
    /// The rows since the last labelled one, which a subtotal would add up.
    group: Sums,
    previous: Vec<Vec<u8>>,
    /// The hashes of the labels that rows of data have had.
    ordinary_labels: HashSet<u64>,
    /// Whether a row starts with [`MARGIN`], which is then a category.
    has_margin: bool,
}

impl RowsAbove {
    pub fn new(columns: usize, header: &[Vec<u8>]) -> Self {
        Self {
            header: header.to_vec(),
            all: Sums::new(columns),
            group: Sums::new(columns),
            previous: vec![Vec::new(); columns],
            ordinary_labels: HashSet::new(),
            has_margin: false,
        }
    }

    pub fn add(&mut self, record: &RecordReader) {
        let label = label_column(record);
        if let Some(label) = label
            && self.ordinary_labels.len() < MAX_ORDINARY_LABELS
            && !self.ordinary_labels.contains(&label_hash(record, label))
            && self.shows_an_ordinary_label(record, label)
        {
            self.ordinary_labels.insert(label_hash(record, label));
        }
        self.all.add_to_both(&mut self.group, record);
        if label.is_some() {
            self.group = Sums::new(self.previous.len());
        }
        for (previous, field) in self.previous.iter_mut().zip(record.trimmed_fields()) {
            field.clone_into(previous);
        }
        self.has_margin |= record.field(0) == MARGIN;
    }

    /// Whether the current record may be the total of these rows, or of their last group.
    pub fn are_summed_by(&self, record: &RecordReader) -> bool {
        let Some(label) = label_column(record) else { return false };
        has_subtotal(record)
            || (self.all.are_in(record) || self.closes_group(record, label)) && !self.is_data(record, label)
    }

    /// The last row of a file needs less, since it alone could come near by chance. A label that it starts with is enough.
    pub fn end_with(&self, record: &RecordReader, starts_with_label: bool) -> bool {
        let Some(label) = label_column(record) else { return false };
        let may_be_margin =
            record.field(0) == MARGIN && !self.has_margin && self.all.may_be_aggregated_after(record, label);
        self.are_summed_by(record)
            || may_be_margin && !has_id_and_time(record, &self.header)
            || (starts_with_label || self.all.are_roughly_after(record, label))
                && !self.is_data(record, label)
    }

    /// Whether it is like `North,Total,3` or `North,North Total,3` below the rows of `North`.
    fn closes_group(&self, record: &RecordReader, label: usize) -> bool {
        let text = record.field(label).trim_ascii();
        let keys = || self.beside_previous(record).take(label);
        let names_a_key =
            keys().any(|(key, _)| !key.is_empty() && (text.starts_with(key) || text.ends_with(key)));
        let has_sum = match Label::of(text) {
            Some(Label::Qualified) if !names_a_key => false,
            Some(_) => self.group.are_roughly_after(record, label),
            None => self.group.stand_out_after(record, label),
        };
        has_sum && label > 0 && keys().all(|(key, previous)| key == previous)
    }

    /// Whether its label is an ordinary value above, or its ids and times are filled in.
    fn is_data(&self, record: &RecordReader, label: usize) -> bool {
        let is_ordinary = self.ordinary_labels.contains(&label_hash(record, label));
        let has_own_key = self.has_own_key(record, label);
        let sums = [&self.all, &self.group];
        let stands_out = sums.iter().any(|it| it.stand_out_after(record, label));
        if self.lacks_a_key(record) {
            false
        } else if is_name(record, label) {
            // A group's total may repeat the group's day.
            let is_dated = record.trimmed_fields().any(is_time)
                && !sums.iter().any(|it| it.are_roughly_after(record, label));
            is_ordinary || has_own_key || is_dated
        } else if stands_out {
            // A report may number or date its total, and a file with the brand Total may have a total too.
            is_ordinary && has_own_key
        } else {
            is_ordinary || has_own_key
        }
    }

    fn shows_an_ordinary_label(&self, record: &RecordReader, label: usize) -> bool {
        let has_sum = [&self.all, &self.group].iter().any(|it| it.are_roughly_after(record, label));
        let is_no_sum = !has_sum && (is_name(record, label) || self.group.differ_after(record, label));
        self.is_data(record, label) || is_no_sum && !self.lacks_a_key(record)
    }

    /// Whether it leaves out its first field, an id or a time, which the previous row has.
    fn lacks_a_key(&self, record: &RecordReader) -> bool {
        self.beside_previous(record).enumerate().any(|(column, (field, previous))| {
            let is_key = column == 0 || self.is_id_column(column) || is_time(previous);
            field.is_empty() && !previous.is_empty() && is_key
        })
    }

    /// Whether it has another id or time than the previous row. A total repeats those of its group, or has none.
    fn has_own_key(&self, record: &RecordReader, label: usize) -> bool {
        let whole = |field: &[u8]| str::from_utf8(field).ok()?.parse::<u64>().ok().map(u128::from);
        let is_name = is_name(record, label);
        let is_key = |column: usize, field: &[u8], previous: &[u8]| {
            let counts_on = whole(previous).is_some_and(|it| whole(field) == Some(it + 1));
            // After a bare `Total`, a number or a time may be an aggregate.
            let is_in_place =
                column < label || self.is_id_column(column) || is_name && (counts_on || is_time(field));
            // pandas numbers a total too, in an index without a name.
            let is_index = self.header.get(column).is_some_and(Vec::is_empty);
            is_in_place
                && !is_index
                && (counts_on && column < label || !self.all.is_roughly_at(record, column))
        };
        self.beside_previous(record).enumerate().any(|(column, (field, previous))| {
            column != label
                && field != previous
                && has_digit(field)
                && has_digit(previous)
                && is_key(column, field, previous)
                && (column < label || !self.group.is_roughly_at(record, column))
        })
    }

    fn is_id_column(&self, column: usize) -> bool {
        self.header.get(column).is_some_and(|name| is_id_name(name))
    }

    fn beside_previous<'a>(&'a self, record: &'a RecordReader) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        record.trimmed_fields().zip(self.previous.iter().map(Vec::as_slice))
    }
}

/// Whether the label has other words too, as `Total Fitness` has.
fn is_name(record: &RecordReader, label: usize) -> bool {
    Label::of(record.field(label).trim_ascii()) == Some(Label::Qualified)
}

fn label_hash(record: &RecordReader, label: usize) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(record.field(label).trim_ascii(), label as u64)
}

/// A scan adds up no rows, so the slice at the end of a file reads all of it if the last row may be a total.
pub(super) struct WholeFile {
    pub file: OpenFile,
    pub options: CsvOptions,
    pub budget: ScanMemory,
}

impl WholeFile {
    pub fn check_row_at(
        &self,
        start: u64,
        above: RowsAbove,
        starts_with_label: bool,
    ) -> Result<LastRowCheck> {
        let Self { file, options, budget } = self;
        let mut records =
            RecordReader::at_start(TextStream::open(file, 0..file.size, budget)?, options, budget)?;
        if options.has_header {
            records.advance_past_blank_lines()?;
        }
        Ok(LastRowCheck { records, above, start, starts_with_label })
    }
}

/// It takes one batch of rows at a time, so that its task shows progress.
pub(super) struct LastRowCheck {
    records: RecordReader,
    above: RowsAbove,
    /// The offset of the last row.
    pub start: u64,
    pub starts_with_label: bool,
}

impl LastRowCheck {
    /// Once it has reached the last row, returns whether that sums up the others.
    pub fn step(&mut self) -> Result<Option<bool>> {
        for _ in 0..BATCH_ROWS {
            if !self.records.advance_past_blank_lines()? {
                return Ok(Some(false));
            } else if self.records.start >= self.start {
                return Ok(Some(self.above.end_with(&self.records, self.starts_with_label)));
            }
            self.above.add(&self.records);
        }
        Ok(None)
    }
}
