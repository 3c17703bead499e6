//! CSV as in RFC 4180, with a choice of delimiter, quote, escape and NULL marker.
//!
//! Empty lines are skipped, unless there is only one column. Each file's header says where its columns are, so files
//! may order them differently, and may lack some.

mod dialect;
mod quotes;
mod records;
mod split;

use std::collections::HashSet;
use std::ops::Range;

use arrow::datatypes::Field;
use tidewater_fileio::{OpenFile, Result, ScanError, ScanMemory};
use tidewater_types::{CsvOptions, Failure, ReadOptions};

use self::records::RecordReader;
pub(super) use self::split::find_split_points;
use super::rows::{TextRows, unless_too_large};
use super::sniff;
use super::stream::TextStream;
use super::types::TypeEvidence;
use crate::spec::TableSpec;

/// The options that the user has stated, which the files' content is not checked against.
#[derive(Clone, Copy, Default)]
pub(super) struct StatedOptions {
    delimiter: bool,
    header: bool,
}

/// Takes the CSV options from `spec`. The types in the option `columns` are added to `stated_types`.
pub(super) fn take_options(
    spec: &mut TableSpec,
    stated_types: &mut Vec<Field>,
) -> Result<(CsvOptions, StatedOptions), Failure> {
    const CHARACTER: &str = "one ASCII character, or tab";
    let character = |value: &str| match value.as_bytes() {
        b"tab" | b"\\t" => Some(b'\t'),
        &[byte] => (byte != b'\n' && byte != b'\r').then_some(byte),
        _ => None,
    };
    let optional = |value: &str| if value.is_empty() { Some(None) } else { character(value).map(Some) };
    let defaults = CsvOptions::default();
    let delimiter = spec.take_parsed("delimiter", CHARACTER, character)?;
    let quote = spec.take_parsed("quote", CHARACTER, optional)?.unwrap_or(defaults.quote);
    let escape = spec.take_parsed("escape", CHARACTER, optional)?.flatten().filter(|&it| Some(it) != quote);
    let header = spec.take_parsed("header", "true or false", |value| value.parse().ok())?;
    let columns = spec.take_columns("columns")?;
    if header == Some(true) && !columns.is_empty() {
        return Err(
            spec.invalid("the option columns is for files without a header: use types to state types")
        );
    }
    if delimiter.is_some() && [quote, escape].contains(&delimiter) {
        return Err(spec.invalid("the delimiter must differ from the quote and the escape"));
    }
    let names = Vec::from_iter(columns.iter().map(|(name, _)| name.as_str()));
    let options = CsvOptions {
        delimiter: delimiter.unwrap_or(defaults.delimiter),
        quote,
        escape,
        has_header: header.unwrap_or(columns.is_empty()),
        null_value: spec.take("null").unwrap_or_default(),
        column_names: unique_names(&names),
    };
    let typed = options.column_names.iter().zip(columns);
    stated_types.extend(typed.filter_map(|(name, (_, data_type))| Some(Field::new(name, data_type?, true))));
    Ok((options, StatedOptions { delimiter: delimiter.is_some(), header: header.is_some() }))
}

/// Completes the options from a file's first lines. Returns `None` if it has no lines.
pub(super) fn detect_options(
    file: &OpenFile,
    mut options: CsvOptions,
    stated: StatedOptions,
    is_tsv: bool,
    budget: &ScanMemory,
) -> Result<Option<CsvOptions>> {
    let mut stream = TextStream::open_start(file, budget)?;
    let lines = sniff::check_csv(&mut stream)?;
    if !stated.delimiter {
        options.delimiter = if is_tsv { b'\t' } else { dialect::detect_delimiter(&lines)?.unwrap_or(b',') };
    }
    let mut records = RecordReader::new(stream, &options, budget);
    if !records.advance()? {
        return Ok(None);
    }
    if !options.has_header && options.column_names.is_empty() {
        options.column_names = unique_names(&vec![""; records.fields]);
    }
    Ok(Some(options))
}

/// Returns a file's column names, and what its first `rows` rows show about their types.
pub(super) fn infer_columns(
    file: &OpenFile,
    options: &CsvOptions,
    stated: StatedOptions,
    rows: usize,
    budget: &ScanMemory,
) -> Result<Vec<(String, TypeEvidence)>> {
    let mut stream = TextStream::open_start(file, budget)?;
    let lines = sniff::check_csv(&mut stream)?;
    if !stated.delimiter {
        dialect::check_delimiter(&lines, options.delimiter)?;
    }
    let mut records = RecordReader::new(stream, options, budget);
    let names = read_names(&mut records, options)?;
    let first_line = records.to_fields();
    let mut reader = CsvRows::new(records, names.len(), (0..names.len()).map(Some).collect(), options);
    let mut evidence = vec![TypeEvidence::default(); names.len()];
    let mut second_line = Vec::new();
    let mut recurrences = vec![dialect::Recurrence::default(); names.len()];
    let mut sampled_rows = 0;
    for row in 0..rows {
        if !unless_too_large(reader.advance())? {
            break;
        }
        if row == 0 {
            second_line = reader.records.to_fields();
        }
        evidence.iter_mut().enumerate().for_each(|(column, evidence)| reader.observe(column, evidence));
        let repeats =
            |column: usize| first_line.get(column).is_some_and(|it| reader.field(column) == Some(it));
        // Files that were concatenated repeat their whole header.
        if !(0..names.len()).all(repeats) {
            for (column, recurrence) in recurrences.iter_mut().enumerate() {
                recurrence.observe(reader.field(column), repeats(column));
            }
        }
        sampled_rows += 1;
    }
    if options.has_header && !stated.header {
        let is_repeated = dialect::is_repeated(&first_line, &recurrences, sampled_rows);
        dialect::check_header(&first_line, &second_line, &evidence, is_repeated, &options.null_value)?;
    }
    Ok(names.into_iter().zip(evidence).collect())
}

/// Returns a file's column names, and leaves `records` before the first row. An empty file has no columns.
fn read_names(records: &mut RecordReader, options: &CsvOptions) -> Result<Vec<String>> {
    if !options.has_header {
        return Ok(options.column_names.clone());
    }
    if !records.advance()? {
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
    null_value: Vec<u8>,
    has_header: bool,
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
        let mut records = RecordReader::new(TextStream::open(file, slice.clone(), budget)?, csv, budget);
        let names = match slice.start {
            0 => read_names(&mut records, csv)?,
            _ => read_names(&mut RecordReader::new(TextStream::open_start(file, budget)?, csv, budget), csv)?,
        };
        let find = |column: &String| options.find_column(names.iter().map(String::as_str), column);
        // The client checks only a sample of a large table's files.
        if !names.is_empty() && !csv.column_names.iter().any(|column| find(column).is_some()) {
            return Err(ScanError::InvalidData("its header has none of the table's columns".into()));
        }
        if let Some(allowed) = options.allowed_columns() {
            allowed.check(names.iter().map(String::as_str)).map_err(ScanError::InvalidData)?;
        }
        Ok(Self::new(records, names.len(), columns.iter().map(find).collect(), csv))
    }

    fn new(
        mut records: RecordReader,
        width: usize,
        positions: Vec<Option<usize>>,
        options: &CsvOptions,
    ) -> Self {
        records.keeps_empty_lines = width == 1;
        let null_value = options.null_value.clone().into_bytes();
        Self { records, width, positions, null_value, has_header: options.has_header }
    }
}

impl TextRows for CsvRows {
    fn advance(&mut self) -> Result<bool> {
        let has_row = self.records.advance()?;
        let fields = self.records.fields;
        if has_row && fields != self.width {
            let plural = if fields == 1 { "" } else { "s" };
            let expected = if self.has_header { "the header" } else { "the table" };
            let message = format!("it has {fields} field{plural}, but {expected} has {}", self.width);
            return Err(self.stream().with_line_number(self.records.start, ScanError::InvalidData(message)));
        }
        Ok(has_row)
    }

    fn field(&self, column: usize) -> Option<&[u8]> {
        Some(self.records.field(self.positions[column]?)).filter(|field| *field != self.null_value)
    }

    fn has_column(&self, column: usize) -> bool {
        self.positions[column].is_some()
    }

    fn is_string(&self, _: usize) -> bool {
        false
    }

    fn observe(&self, column: usize, evidence: &mut TypeEvidence) {
        evidence.observe(self.field(column).unwrap_or_default());
    }

    fn row_start(&self) -> u64 {
        self.records.start
    }

    fn stream(&self) -> &TextStream {
        &self.records.reader
    }
}
