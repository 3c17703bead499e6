//! Text formats: CSV and JSON lines, plain or compressed.
//!
//! Both split a row into fields of text, and share everything after that. The client infers how to read a table from a
//! sample: it gathers each column's [`evidence`], reaches a [`verdict`], and keeps what is left open as [`doubts`]. The
//! workers guess nothing. A later value that does not fit its column's type fails the job, and is never rounded.

mod column;
mod csv;
mod doubts;
mod evidence;
mod infer;
mod json;
mod lookalikes;
mod notation;
mod rows;
mod shape;
mod sniff;
mod spark;
mod spellings;
mod stream;
mod types;
mod values;
mod verdict;

use std::ops::Range;

use arrow::array::{ArrayRef, BinaryArray, BinaryBuilder, BooleanArray, Scalar};
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, SchemaRef};
use tidewater_fileio::{
    BATCH_ROWS, DecodedColumns, OpenFile, Result, RowFilter, ScanError, ScanMemory, ScanOutput, ScanStats,
    SliceReader, corrupt,
};
use tidewater_types::{CsvOptions, InputFormat, ReadOptions, ValueOptions};

use self::column::ColumnParser;
pub(crate) use self::doubts::TextDoubts;
use self::infer::open_rows;
pub(crate) use self::infer::{TextInference, check_untyped, find_blank_paths, find_key, later_values};
use self::rows::TextRows;
use self::stream::TextStream;
pub(crate) use self::types::{TypeEvidence, parse_stated};
use crate::partition_columns::{self, ValueText};

/// Parses one value of a stated type, as an array of one row.
pub fn parse_value(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    parse_stated(BinaryArray::from_iter_values([text]), data_type)
        .ok()
        .filter(|it| it.data_type() == data_type)
}

/// Writes a time of this zone with an offset. Returns `None` if it is no time, or if the clocks skip it.
pub(crate) fn instant_in(text: &str, zone: &str) -> Option<String> {
    let microseconds =
        values::timestamp(text, arrow::datatypes::TimeUnit::Microsecond, true, Some(zone.parse().ok()?))?;
    Some(chrono::DateTime::from_timestamp_micros(microseconds)?.to_rfc3339())
}

/// Returns the offsets of rows that are about `spacing` bytes apart. A compressed file has none.
pub(crate) fn find_split_points(
    file: &OpenFile,
    format: InputFormat,
    csv: &CsvOptions,
    spacing: u64,
    budget: &ScanMemory,
) -> Result<Vec<u64>> {
    if TextStream::open_start(file, budget)?.is_compressed() {
        return Ok(Vec::new());
    }
    match format {
        InputFormat::Json => json::find_split_points(file, spacing, budget),
        _ => csv::find_split_points(file, csv, spacing, budget),
    }
}

pub(crate) struct TextSlice {
    rows: Box<dyn TextRows>,
    parsers: Vec<ColumnParser>,
    options: ValueOptions,
    format: InputFormat,
    /// For each wanted column, whether an empty field is NULL even if that is not the file's marker for NULL.
    is_empty_null: Vec<bool>,
    /// For each wanted column, its value in a row that lacks it, if a folder gives one.
    defaults: Vec<Option<ValueText>>,
    batch_bytes: usize,
    start: u64,
    rows_read: u64,
    /// The last batch waits here while its last row is checked, since a LIMIT would not ask for another.
    unchecked: Option<DecodedColumns>,
}

impl TextSlice {
    pub fn open(
        file: &OpenFile,
        slice: &Range<u64>,
        wanted: &SchemaRef,
        format: InputFormat,
        options: &ReadOptions,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let parsers = wanted
            .fields()
            .iter()
            .map(|field| Ok(ColumnParser::new(field, options)?.in_format(format)))
            .collect::<Result<Vec<_>>>()?;
        let names = Vec::from_iter(wanted.fields().iter().map(|field| field.name().clone()));
        let is_empty_null = |parser: &ColumnParser| {
            format == InputFormat::Csv
                && *parser.field.data_type() != DataType::Utf8
                && !parser.must_print_as_written
        };
        Ok(Self {
            rows: open_rows(file, slice.clone(), &names, format, options, budget)?,
            is_empty_null: parsers.iter().map(is_empty_null).collect(),
            parsers,
            options: options.values.clone(),
            format,
            defaults: vec![None; wanted.fields().len()],
            batch_bytes: budget.batch / 3,
            start: slice.start,
            rows_read: 0,
            unchecked: None,
        })
    }

    pub fn with_defaults(self, defaults: Vec<Option<ValueText>>) -> Self {
        Self { defaults, ..self }
    }

    /// Puts a column's default into the rows that lack the column. `is_missing` is empty if it has no default.
    fn fill_missing(&self, column: usize, values: ArrayRef, is_missing: Vec<bool>) -> Result<ArrayRef> {
        match &self.defaults[column] {
            Some(text) if is_missing.contains(&true) => {
                let default = Scalar::new(partition_columns::parse_one(text, &self.parsers[column].field)?);
                zip(&BooleanArray::from(is_missing), &default, &values).map_err(corrupt)
            }
            _ => Ok(values),
        }
    }

    fn parse(&self, column: usize, text: BinaryArray, row_starts: &[u64]) -> Result<ArrayRef> {
        let parser = &self.parsers[column];
        parser.parse(&text, &self.options).map_err(|row| {
            self.rows
                .stream()
                .with_line_number(row_starts[row], parser.refuse(text.value(row), &self.options))
        })
    }

    fn check_as_spark(&self, column: usize, field: &[u8]) -> Result<()> {
        let parser = &self.parsers[column];
        let syntax = (self.format == InputFormat::Json).then(|| self.rows.syntax(column));
        if parser.is_lenient || spark::is_read_alike(field, syntax, parser.field.data_type()) {
            return Ok(());
        }
        let problem = format!("{:.80?} {}", String::from_utf8_lossy(field), spark::READ_OTHERWISE);
        let error = ScanError::InvalidData(problem).in_column(parser.field.name());
        Err(self.rows.stream().with_line_number(self.rows.row_start(), error))
    }

    fn check_not_a_string(&self, column: usize, field: &[u8]) -> Result<()> {
        let is_null = self.options.null.as_ref().is_some_and(|null| null.as_bytes() == field.trim_ascii());
        if is_null || self.rows.syntax(column) != evidence::Syntax::JsonString {
            return Ok(());
        }
        let error = self.parsers[column].refuse(field, &self.options);
        Err(self.rows.stream().with_line_number(self.rows.row_start(), error))
    }

    fn read_batch(&mut self) -> Result<Option<DecodedColumns>> {
        let mut texts = Vec::from_iter(self.parsers.iter().map(|_| BinaryBuilder::with_capacity(0, 0)));
        let mut is_missing = vec![Vec::new(); texts.len()];
        let mut row_starts = Vec::new();
        let mut bytes = 0;
        while row_starts.len() < BATCH_ROWS && bytes < self.batch_bytes && self.rows.advance()? {
            row_starts.push(self.rows.row_start());
            for (column, text) in texts.iter_mut().enumerate() {
                let field =
                    self.rows.field(column).filter(|it| !(it.is_empty() && self.is_empty_null[column]));
                if let Some(field) = field.filter(|_| self.options.follows_spark) {
                    self.check_as_spark(column, field)?;
                } else if let Some(field) = field.filter(|_| self.parsers[column].takes_no_strings()) {
                    self.check_not_a_string(column, field)?;
                }
                text.append_option(field);
                bytes += self.parsers[column].parsed_bytes(field.unwrap_or_default());
                if let Some(default) = &self.defaults[column] {
                    is_missing[column].push(!self.rows.has_column(column));
                    bytes += default.as_ref().map_or(0, String::len);
                }
            }
        }
        if row_starts.is_empty() {
            return Ok(None);
        }
        self.rows_read += row_starts.len() as u64;
        let arrays = texts.iter_mut().zip(is_missing).enumerate().map(|(column, (text, is_missing))| {
            self.fill_missing(column, self.parse(column, text.finish(), &row_starts)?, is_missing)
        });
        Ok(Some(DecodedColumns { rows: row_starts.len(), arrays: arrays.collect::<Result<_>>()? }))
    }
}

impl SliceReader for TextSlice {
    fn next(&mut self, _: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>> {
        if self.unchecked.is_none() {
            self.unchecked = self.read_batch()?;
        }
        Ok(match self.rows.check_end()? {
            true => self.unchecked.take().map(ScanOutput::Rows),
            false => Some(ScanOutput::Skipped(0)),
        })
    }

    fn stats(&self) -> ScanStats {
        let file_bytes = self.rows.stream().file_position() - self.start;
        ScanStats { file_bytes, rows: self.rows_read, wanted_bytes: file_bytes, ..ScanStats::default() }
    }
}
