//! CSV as in RFC 4180, with a choice of delimiter, quote, escape and NULL marker.
//!
//! Blank lines and copies of the header are skipped, unless there is only one column. Each file's header says where its
//! columns are, so files may order them differently, and may lack some.

mod delimiter;
mod header;
mod options;
mod quotes;
mod records;
mod sample;
mod split;
mod sums;
mod totals;

use std::collections::HashSet;
use std::ops::Range;

use tidewater_fileio::{ByteStream, OpenFile, Result, ScanError, ScanMemory};
use tidewater_types::{CsvOptions, ReadOptions, RowPolicy, ValueOptions};

pub(super) use self::header::FirstLine;
pub(super) use self::options::{StatedOptions, take_options};
use self::records::RecordReader;
pub(super) use self::sample::{detect_options, sample};
pub(super) use self::split::find_split_points;
use self::totals::{Label, LastRowCheck, RowsAbove, WholeFile, has_id_and_time, has_subtotal, label_column};
use super::evidence::Syntax;
use super::rows::TextRows;
use super::stream::TextStream;

/// What databases write for NULL. Unlike `NA` or `NULL`, it is no word, so it is NULL in a column of text too.
const ESCAPED_NULL: &[u8] = b"\\N";

const SEEMS_A_TOTAL: &str =
    "it seems to hold the totals of other rows. Give PATH#totals=skip or PATH#totals=keep";

/// For a row that `totals=skip` does not leave out.
const MAY_BE_A_TOTAL: &str = "it may be the total of a group, or a row whose name has such a word. Give \
                              PATH#totals=keep, and leave out the totals with WHERE";

const MAY_BE_A_SEPARATOR_LINE: &str =
    "it may be a row, or the sep= line of another file. Delete the line, or put its first field in quotes";

/// Returns a file's column names, and leaves `records` before the first row. An empty file has no columns.
fn read_names(records: &mut RecordReader, options: &CsvOptions) -> Result<Vec<String>> {
    if !options.has_header {
        return Ok(options.column_names.clone());
    }
    if !records.advance_past_blank_lines()? {
        return Ok(Vec::new());
    }
    let fields = (0..records.fields).map(|index| str::from_utf8(records.field(index).trim_ascii()));
    let given = fields.collect::<Result<Vec<_>, _>>();
    let given = given.map_err(|_| ScanError::WrongFormat("its header is not text in UTF-8".into()))?;
    Ok(unique_names(&given))
}

/// Names an unnamed column like `column3` and a repeated one like `city_1`, as DuckDB does.
/// A generated name differs from every given one, in any case, so that a query cannot confuse them.
fn unique_names(given: &[&str]) -> Vec<String> {
    let mut taken: HashSet<String> = given.iter().map(|name| name.to_lowercase()).collect();
    let mut seen = HashSet::new();
    let unique_name = |(index, &name): (usize, &&str)| {
        if !name.is_empty() && seen.insert(name.to_owned()) {
            return name.to_owned();
        }
        let base = if name.is_empty() { format!("column{index}") } else { name.to_owned() };
        let mut names = [base.clone()].into_iter().chain((1..).map(|copy| format!("{base}_{copy}")));
        names.find(|name| taken.insert(name.to_lowercase())).expect("endless names")
    };
    given.iter().enumerate().map(unique_name).collect()
}

pub(super) struct CsvRows {
    records: RecordReader,
    /// The number of fields that every row must have.
    width: usize,
    /// The position of each wanted column among the fields, if the file has it.
    positions: Vec<Option<usize>>,
    null: Option<Vec<u8>>,
    /// The fields of the file's header, if it has one.
    header: Vec<Vec<u8>>,
    /// Whether the header has a space after every delimiter, so that such a space is no part of a field.
    is_spaced: bool,
    empty_rows: RowPolicy,
    totals: RowPolicy,
    /// The files' options, if they are a table of Spark's.
    of_spark: Option<CsvOptions>,
    /// Whether a row has been read, here or by an earlier slice.
    has_rows: bool,
    /// It is set if these rows end their file, and its last row must be checked.
    whole_file: Option<WholeFile>,
    last_row_check: Option<LastRowCheck>,
    /// The start of the current row, unless it is the first of the file.
    later_row: Option<u64>,
    /// The start of the first row, if it is a total. That is an error once a second row follows.
    first_total: Option<u64>,
    /// The start of the current row, if it is like Excel's `sep=;`. That is an error if the header follows it, or may.
    separator_like_row: Option<u64>,
    ends_file: bool,
}

impl CsvRows {
    pub fn open(
        file: &OpenFile,
        slice: Range<u64>,
        columns: &[String],
        options: &ReadOptions,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let csv = &options.csv;
        let mut stream = TextStream::open(file, slice.clone(), budget)?;
        // Spark's header, which is skipped, is the first line that is not blank.
        let skips_header = options.values.follows_spark && slice.start == 0 && csv.skipped_lines > 0;
        while skips_header && stream.fill(1)?.first().is_some_and(u8::is_ascii_whitespace) {
            stream.consume(1);
        }
        let (mut records, mut first_records) = match slice.start {
            // For Spark, a first line `sep=,` is a row like any other.
            0 if options.values.follows_spark && csv.skipped_lines == 0 => {
                (RecordReader::new(stream, csv, budget), None)
            }
            0 => (RecordReader::at_start(stream, csv, budget)?, None),
            _ => {
                let first = RecordReader::at_start(TextStream::open_start(file, budget)?, csv, budget)?;
                (RecordReader::new(stream, csv, budget), Some(first))
            }
        };
        let first_records = first_records.as_mut().unwrap_or(&mut records);
        let names = read_names(first_records, csv)?;
        let header = first_records.to_fields();
        let header_end = first_records.reader.position();
        records.has_separator_line = first_records.has_separator_line;
        let find = |column: &String| options.find_column(names.iter().map(String::as_str), column);
        // The client checks only a sample of a large table's files.
        if !names.is_empty() && !csv.column_names.iter().any(|column| find(column).is_some()) {
            return Err(ScanError::InvalidData("its header has none of the table's columns".into()));
        }
        options.check_columns(names.iter().map(String::as_str)).map_err(ScanError::InvalidData)?;
        let mut rows =
            Self::new(records, header, names.len(), columns.iter().map(find).collect(), csv, &options.values);
        rows.has_rows = slice.start > header_end + "\r\n".len() as u64;
        rows.ends_file = slice.end >= file.size;
        if rows.ends_file && csv.totals != RowPolicy::Keep {
            let options = CsvOptions { column_names: Vec::new(), ..*csv };
            rows.whole_file = Some(WholeFile { file: file.clone(), options, budget: budget.clone() });
        }
        Ok(rows)
    }

    fn new(
        mut records: RecordReader,
        header: Vec<Vec<u8>>,
        width: usize,
        positions: Vec<Option<usize>>,
        options: &CsvOptions,
        values: &ValueOptions,
    ) -> Self {
        records.keeps_empty_lines = width == 1 || values.follows_spark && options.quote.is_none();
        let null = values.null.clone().map(String::into_bytes);
        let CsvOptions { empty_rows, totals, .. } = *options;
        let is_spaced = header.len() > 1 && header[1..].iter().all(|name| name.starts_with(b" "));
        Self {
            records,
            width,
            positions,
            null,
            header,
            is_spaced,
            empty_rows,
            totals,
            of_spark: values.follows_spark.then(|| CsvOptions { column_names: Vec::new(), ..*options }),
            has_rows: false,
            whole_file: None,
            last_row_check: None,
            later_row: None,
            first_total: None,
            separator_like_row: None,
            ends_file: true,
        }
    }

    /// Whether the current record is a row of the table. The error says why it may not be skipped either.
    fn is_row(&self) -> Result<bool> {
        let ambiguous = |message: &str| Err(ScanError::Ambiguous(message.into()));
        let fields = self.records.fields;
        if let Some(options) = &self.of_spark {
            // Only Hive's files have no quotes, and each of their lines is a row.
            let has_text =
                fields > 1 && !options.delimiter.is_ascii_whitespace() || self.records.quotes.opening > 0;
            if options.quote.is_some() && self.records.is_blank() && !has_text {
                return Ok(false);
            }
            self.check_quotes_as_spark()?;
        } else if self.records.is_blank() {
            return match self.empty_rows {
                _ if fields != self.width => Ok(false),
                RowPolicy::Keep => Ok(true),
                RowPolicy::Skip => Ok(false),
                RowPolicy::Refuse => ambiguous(
                    "all of its fields are empty, so it may be a blank line or a row of NULLs. \
                                          Give PATH#empty_rows=skip or PATH#empty_rows=keep",
                ),
            };
        }
        let has_gaps = || (0..fields).any(|index| self.records.field(index).is_empty());
        let label = if self.totals == RowPolicy::Keep { None } else { self.label() };
        match (self.totals, label) {
            (RowPolicy::Skip, Some(Label::Qualified))
            | (RowPolicy::Refuse, Some(Label::Total | Label::Word))
                if has_id_and_time(&self.records, &self.header) => {}
            (RowPolicy::Skip, None) if has_subtotal(&self.records) => return Ok(false),
            (RowPolicy::Skip, Some(Label::Qualified)) => return ambiguous(MAY_BE_A_TOTAL),
            (RowPolicy::Skip, Some(_)) => return Ok(false),
            (_, Some(Label::Subtotal)) => return ambiguous(SEEMS_A_TOTAL),
            (_, Some(Label::Total)) if self.has_rows => return ambiguous(SEEMS_A_TOTAL),
            (_, Some(Label::Total | Label::Word)) if has_gaps() => return ambiguous(SEEMS_A_TOTAL),
            _ => {}
        }
        if fields == 2 && self.is_separator_line_again()? {
            return Ok(false);
        } else if fields != self.width {
            let plural = if fields == 1 { "" } else { "s" };
            let expected = if self.header.is_empty() { "the table" } else { "the header" };
            return Err(ScanError::InvalidData(format!(
                "it has {fields} field{plural}, but {expected} has {}",
                self.width
            )));
        }
        if self.records.may_be_several_rows() {
            return ambiguous(
                "a quote joins it with the next line, though each has the fields of a whole row. Give \
                        PATH#quote= if fields are never quoted, or PATH#quote=%22 if they are",
            );
        }
        Ok(!self.is_header_again())
    }

    fn check_quotes_as_spark(&self) -> Result<()> {
        let quotes = &self.records.quotes;
        let empty_fields =
            || (0..self.records.fields).filter(|&index| self.records.field(index).is_empty()).count();
        let problem = if quotes.doubled > 0 {
            "it has a doubled quote, but Spark's escape is \\\""
        } else if quotes.opening > 0 && memchr::memchr2(b'\n', b'\r', self.records.content()).is_some() {
            "it has a line end in quotes, at which Spark would end the row"
        } else if quotes.empty > 0
            && self.null.as_ref().is_some_and(|it| !it.is_empty())
            && quotes.empty < empty_fields()
        {
            "it has empty fields both with and without quotes, which is not supported with nullValue"
        } else {
            return Ok(());
        };
        Err(ScanError::InvalidData(problem.into()))
    }

    /// Files that were joined with `cat` repeat their header, each with its byte order mark if it had one.
    fn is_header_again(&self) -> bool {
        let [first, others @ ..] = &self.header[..] else { return false };
        let is_first = |field: &[u8]| match field.strip_prefix("\u{FEFF}".as_bytes()) {
            Some([b'"', name @ .., b'"'] | name) => name == first,
            None => field == first,
        };
        !others.is_empty()
            && others.iter().zip(1..).all(|(name, index)| self.records.field(index) == name)
            && is_first(self.records.field(0))
    }

    /// They also repeat Excel's `sep=;`. A byte order mark or the file's first line shows that it is such a line.
    fn is_separator_line_again(&self) -> Result<bool> {
        match self.is_like_separator_line() {
            true if self.records.field(0).starts_with("\u{FEFF}".as_bytes()) => Ok(true),
            true if self.records.has_separator_line && self.width == 2 => {
                Err(ScanError::Ambiguous(MAY_BE_A_SEPARATOR_LINE.into()))
            }
            is_alike => Ok(is_alike && self.records.has_separator_line),
        }
    }

    fn is_like_separator_line(&self) -> bool {
        let records = &self.records;
        let is_named =
            |it: &[u8]| it.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(it).eq_ignore_ascii_case(b"sep=");
        records.fields == 2
            && records.field(1).is_empty()
            && records.quotes.opening == 0
            && self.of_spark.is_none()
            && is_named(records.field(0))
    }

    fn refuse(&self, start: u64, message: &str) -> ScanError {
        self.stream().with_line_number(start, ScanError::Ambiguous(message.into()))
    }

    /// The label in the first field that is not empty, apart from an index without a name.
    fn label(&self) -> Option<Label> {
        let mut fields = self.records.trimmed_fields().peekable();
        let index = fields.next_if(|index| {
            self.header.first().is_some_and(Vec::is_empty) && index.iter().all(u8::is_ascii_digit)
        });
        let first = fields.find(|field| !field.is_empty())?;
        // Most rows start with an id or a date, and need no closer look.
        let is_numeric = first[0].is_ascii_digit() && first[first.len() - 1].is_ascii_digit();
        let label = if is_numeric { None } else { Label::of(first) };
        // Behind an index it may well be data, so it never lets a row be skipped.
        label.map(|it| if index.is_some() && self.totals == RowPolicy::Skip { Label::Qualified } else { it })
    }
}

impl TextRows for CsvRows {
    fn advance(&mut self) -> Result<bool> {
        while self.records.advance()? {
            if self.is_row().map_err(|error| self.stream().with_line_number(self.records.start, error))? {
                if let Some(start) = self.first_total {
                    return Err(self.refuse(start, SEEMS_A_TOTAL));
                }
                let is_checked = self.totals == RowPolicy::Refuse
                    && !self.has_rows
                    && !has_id_and_time(&self.records, &self.header);
                self.first_total =
                    (is_checked && self.label() == Some(Label::Total)).then_some(self.records.start);
                self.later_row = std::mem::replace(&mut self.has_rows, true).then_some(self.records.start);
                self.separator_like_row = self.is_like_separator_line().then_some(self.records.start);
                return Ok(true);
            } else if let Some(start) = self.separator_like_row
                && self.records.fields == self.width
                && self.is_header_again()
            {
                return Err(self.refuse(start, MAY_BE_A_SEPARATOR_LINE));
            }
        }
        if let Some(start) = self.separator_like_row.filter(|_| !self.ends_file && !self.header.is_empty()) {
            return Err(self.refuse(start, MAY_BE_A_SEPARATOR_LINE));
        }
        let Some((start, slice)) = self.later_row.zip(self.whole_file.take()) else { return Ok(false) };
        if label_column(&self.records).is_some() {
            let above = RowsAbove::new(self.width, &self.header);
            let starts_with_label = self.totals == RowPolicy::Refuse && self.label().is_some();
            self.last_row_check = Some(slice.check_row_at(start, above, starts_with_label)?);
        }
        Ok(false)
    }

    fn check_end(&mut self) -> Result<bool> {
        let Some(mut check) = self.last_row_check.take() else { return Ok(true) };
        match check.step()? {
            Some(true) if check.starts_with_label => return Err(self.refuse(check.start, SEEMS_A_TOTAL)),
            Some(true) => return Err(self.refuse(check.start, MAY_BE_A_TOTAL)),
            Some(false) => {}
            None => self.last_row_check = Some(check),
        }
        Ok(self.last_row_check.is_none())
    }

    fn field(&self, column: usize) -> Option<&[u8]> {
        let position = self.positions[column]?;
        let field = match self.records.field(position) {
            [b' ', rest @ ..] if self.is_spaced && position > 0 => rest,
            field => field,
        };
        Some(field).filter(|field| match &self.null {
            // Whatever else stands for NULL in Spark's CSV, so does an empty field without quotes.
            _ if field.is_empty()
                && self.records.quotes.empty == 0
                && self.of_spark.as_ref().is_some_and(|it| it.quote.is_some()) =>
            {
                false
            }
            Some(null) => field != null,
            None => !field.is_empty() && *field != ESCAPED_NULL,
        })
    }

    fn has_column(&self, column: usize) -> bool {
        self.positions[column].is_some()
    }

    fn syntax(&self, _: usize) -> Syntax {
        Syntax::Bare
    }

    fn row_start(&self) -> u64 {
        self.records.start
    }

    fn stream(&self) -> &TextStream {
        &self.records.reader
    }
}
