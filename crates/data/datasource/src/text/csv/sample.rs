//! Reads the first rows of CSV files, to find their dialect and to observe their columns.

use tidewater_fileio::{OpenFile, Result, ScanError, ScanMemory};
use tidewater_types::{CsvOptions, Notation, RowPolicy};

use super::delimiter::{check_delimiter, choose_delimiter, detect_delimiter};
use super::records::{RecordReader, skip_preamble};
use super::totals::RowsAbove;
use super::{CsvRows, MAY_BE_A_TOTAL, SEEMS_A_TOTAL, StatedOptions, header, read_names, unique_names};
use crate::text::evidence::{ColumnEvidence, Sampling, Syntax};
use crate::text::infer::FileSample;
use crate::text::rows::{TextRows, unless_too_large};
use crate::text::sniff;
use crate::text::stream::{SMALL_READ_BYTES, TextStream};

/// A header is looked for in this many lines.
const MAX_TITLE_LINES: usize = 32;

/// Completes the options from a file's first lines. Returns `None` if it has no lines.
pub(in crate::text) fn detect_options(
    file: &OpenFile,
    mut options: CsvOptions,
    stated: StatedOptions,
    is_tsv: bool,
    budget: &ScanMemory,
) -> Result<Option<CsvOptions>> {
    let mut stream = TextStream::open_start(file, budget)?;
    let named = skip_preamble(&mut stream, &options)?.or(is_tsv.then_some(b'\t'));
    let lines = sniff::check_csv(&mut stream)?;
    let delimiter = match stated.delimiter.then_some(options.delimiter).or(named) {
        None => choose_delimiter(&lines, options.has_header, stated.numbers == Some(Notation::European))?,
        known => known,
    };
    options.delimiter = delimiter.unwrap_or(b',');
    options.may_be_unquoted = !stated.quote && !b",;".contains(&options.delimiter);
    let mut records = RecordReader::new(stream, &options, budget);
    if !records.advance_past_blank_lines()? {
        return Ok(None);
    }
    if !options.has_header && options.column_names.is_empty() {
        options.column_names = unique_names(&vec![""; records.fields]);
    }
    if options.has_header && !stated.skip {
        // A title need not have the delimiter of the lines below it.
        let later = || (1..lines.len()).find_map(|first| detect_delimiter(&lines[first..]));
        let delimiter = delimiter.or_else(|| later().filter(|_| records.fields == 1)).unwrap_or(b',');
        drop(records);
        check_title(file, &CsvOptions { delimiter, ..options.clone() }, budget)?;
    }
    Ok(Some(options))
}

/// Refuses a file whose data does not start on the line after its first.
fn check_title(file: &OpenFile, options: &CsvOptions, budget: &ScanMemory) -> Result<()> {
    let mut records = RecordReader::at_start(TextStream::open_start(file, budget)?, options, budget)?;
    let mut lines = Vec::new();
    let mut starts = Vec::new();
    while lines.len() < MAX_TITLE_LINES && records.start < SMALL_READ_BYTES as u64 {
        match records.advance_past_blank_lines() {
            Ok(true) => lines.push(records.to_fields()),
            Err(error @ ScanError::Task(_)) => return Err(error),
            // The sample reports a malformed line, with the table's own delimiter.
            _ => break,
        }
        starts.push(records.start);
    }
    if lines.get(1).is_some_and(header::is_underline) {
        return Err(ScanError::WrongFormat(
            "its second line seems to underline the header. Give PATH#skip=2&columns=NAME,NAME to leave both out, or \
             PATH#skip=0 if it is a row. sqlcmd also ends a file with a count of its rows, unless it gets SET NOCOUNT ON"
                .into(),
        ));
    }
    let Some(position) = header::find_later_header(&lines) else { return Ok(()) };
    drop(records);
    let mut stream = TextStream::open_start(file, budget)?;
    let mut above = 0;
    while stream.position() < starts[position] && stream.skip_line()? {
        above += 1;
    }
    let line = above + 1;
    Err(ScanError::WrongFormat(format!(
        "line {line} looks like a header, so there seems to be a title above it, or a header of several lines. Give \
         PATH#skip={above} if line {line} names the columns, or PATH#skip={line}&columns=NAME,NAME to name them \
         yourself, or PATH#skip=0 if it is a row"
    )))
}

pub(in crate::text) fn sample(
    file: &OpenFile,
    options: &CsvOptions,
    stated: StatedOptions,
    sampling: &Sampling,
    budget: &ScanMemory,
) -> Result<FileSample> {
    let mut stream = TextStream::open_sample(file, sampling, budget)?;
    let named = skip_preamble(&mut stream, options)?;
    let lines = sniff::check_csv(&mut stream)?;
    if !stated.delimiter && named != Some(options.delimiter) {
        check_delimiter(&lines, options.delimiter)?;
    }
    let mut records = RecordReader::new(stream, options, budget);
    records.has_separator_line = named.is_some();
    let names = read_names(&mut records, options)?;
    let first_line = records.to_fields();
    let width = names.len();
    let positions = (0..width).map(Some).collect();
    let mut reader = CsvRows::new(records, first_line, width, positions, options, &sampling.options);
    let mut evidence = vec![ColumnEvidence::default(); width];
    let mut second_line = Vec::new();
    let mut last_total = None;
    let mut above = RowsAbove::new(width, &reader.header);
    let mut recurs = vec![false; width];
    let mut row = 0;
    while sampling.covers(row, reader.stream().position()) {
        if !unless_too_large(reader.advance())? {
            match last_total.filter(|_| row > 1 && !stated.totals) {
                Some(start) if evidence.iter().any(ColumnEvidence::is_of_quantities) => {
                    return Err(reader.refuse(start, SEEMS_A_TOTAL));
                }
                _ => break,
            }
        }
        if !reader.records.is_blank() {
            if second_line.is_empty() {
                second_line = reader.records.to_fields();
            }
            for (column, evidence) in evidence.iter_mut().enumerate() {
                if let Some(field) = reader.field(column) {
                    evidence.observe(field, Syntax::Bare, row, sampling);
                    recurs[column] |= reader.header.get(column).is_some_and(|name| name == field);
                }
            }
            last_total =
                reader.label().filter(|_| above.end_with(&reader.records, true)).map(|_| reader.row_start());
            let keeps_totals = stated.totals && options.totals == RowPolicy::Keep;
            if !keeps_totals && above.are_summed_by(&reader.records) {
                let message = if last_total.is_some() { SEEMS_A_TOTAL } else { MAY_BE_A_TOTAL };
                return Err(reader.refuse(reader.row_start(), message));
            }
            above.add(&reader.records);
        }
        row += 1;
    }
    let header = (width > 0 && options.has_header && !stated.header).then(|| {
        let given = reader.header.iter().map(|it| String::from_utf8_lossy(it.trim_ascii()).to_lowercase());
        let verdict = header::judge(&reader.header, &second_line, &evidence, &recurs, sampling);
        (given.filter(|name| !name.is_empty()).collect(), verdict)
    });
    let empty_rows = if width <= 1 { RowPolicy::Keep } else { RowPolicy::Refuse };
    Ok(FileSample { columns: names.into_iter().zip(evidence).collect(), header, empty_rows })
}
