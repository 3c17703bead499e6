//! CSV as in RFC 4180, with a header.
//!
//! An empty field is NULL, quoted or not. Empty lines are passed over, unless there is only one
//! column. Types are inferred in the client from the first rows of every file, and a later value that
//! does not fit its column's type fails the job: it is never made NULL or rounded.
//! The client also refuses files that only look like CSV, such as JSON lines or tab-separated values.

mod quotes;
mod records;
mod sniff;
mod types;
mod values;

use std::collections::HashSet;
use std::ops::Range;

use arrow::array::BinaryBuilder;
use arrow::datatypes::{DataType, SchemaRef};
use tidewater_fileio::{
    BATCH_ROWS, DecodedColumns, OpenFile, Result, RowFilter, ScanError, ScanMemory, ScanOutput, ScanStats,
    SliceReader,
};

use self::records::RecordReader;
pub(crate) use self::records::find_split_points;
pub(crate) use self::types::{TypeEvidence, parse};

/// The read buffer for a file's first lines.
const HEADER_READ_BYTES: usize = 128 << 10;

/// Returns a file's column names, and what its first `rows` rows show about their types.
pub(crate) fn infer_columns(
    file: &OpenFile,
    rows: usize,
    budget: &ScanMemory,
) -> Result<Vec<(String, TypeEvidence)>> {
    let mut records = RecordReader::open(file, 0..file.size, HEADER_READ_BYTES, budget)?;
    let remaining_bytes = file.size - records.position();
    let start = records.peek()?;
    sniff::check_content(start, start.len() as u64 == remaining_bytes)?;
    let names = names(&mut records)?;
    let mut evidence = vec![TypeEvidence::default(); names.len()];
    let mut first_line = evidence.clone();
    first_line.iter_mut().enumerate().for_each(|(index, column)| column.observe(records.field(index)));
    for _ in 0..rows {
        if !next_sampled_row(&mut records, names.len())? {
            break;
        }
        evidence.iter_mut().enumerate().for_each(|(index, column)| column.observe(records.field(index)));
    }
    sniff::check_header(&first_line, &evidence)?;
    Ok(names.into_iter().zip(evidence).collect())
}

/// Infers the types of columns whose first rows are all NULL. It reads until it has seen `values` values of each,
/// which may take it to the end of the file.
pub(crate) fn find_values(
    file: &OpenFile,
    columns: &[String],
    values: usize,
    budget: &ScanMemory,
) -> Result<Vec<(String, TypeEvidence)>> {
    let mut budget = budget.clone();
    budget.reads_to_end = true;
    let all = 0..file.size;
    let mut records =
        RecordReader::open(&file.stage_ranges([[all.clone()]], &budget)?, all, budget.read_ahead, &budget)?;
    let names = names(&mut records)?;
    let positions = (0..names.len()).filter(|&position| columns.contains(&names[position]));
    let mut found = Vec::from_iter(positions.map(|position| (position, TypeEvidence::default())));
    while found.iter().any(|(_, evidence)| !evidence.is_conclusive(values))
        && next_sampled_row(&mut records, names.len())?
    {
        for (position, evidence) in found.iter_mut().filter(|(_, evidence)| !evidence.is_conclusive(values)) {
            evidence.observe(records.field(*position));
        }
    }
    Ok(found.into_iter().map(|(position, evidence)| (names[position].clone(), evidence)).collect())
}

/// A line that is too long ends the sample. Only the workers, which may have more memory, can fail the job for it.
fn next_sampled_row(records: &mut RecordReader, columns: usize) -> Result<bool> {
    match next_row(records, columns) {
        Err(error) if error.is_too_large() => Ok(false),
        outcome => outcome,
    }
}

/// Returns the column names, and a reader at the first row.
fn read_header(file: &OpenFile, budget: &ScanMemory) -> Result<(Vec<String>, RecordReader)> {
    let mut records = RecordReader::open(file, 0..file.size, HEADER_READ_BYTES, budget)?;
    Ok((names(&mut records)?, records))
}

fn names(records: &mut RecordReader) -> Result<Vec<String>> {
    if !records.advance().map_err(|error| records.with_line_number(records.start, error))? {
        return Ok(Vec::new());
    }
    records.keeps_empty_lines = records.fields == 1;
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

fn next_row(records: &mut RecordReader, columns: usize) -> Result<bool> {
    let error = match records.advance() {
        Ok(true) if records.fields != columns => {
            let (fields, plural) = (records.fields, if records.fields == 1 { "" } else { "s" });
            ScanError::InvalidData(format!("it has {fields} field{plural}, but the header has {columns}"))
        }
        Ok(is_row) => return Ok(is_row),
        Err(error) => error,
    };
    Err(records.with_line_number(records.start, error))
}

pub(crate) struct CsvSlice {
    records: RecordReader,
    columns: usize,
    wanted: SchemaRef,
    /// The position of each wanted column among the file's columns.
    positions: Vec<usize>,
    batch_bytes: usize,
    stats: ScanStats,
}

impl CsvSlice {
    pub fn open(
        file: &OpenFile,
        slice: &Range<u64>,
        wanted: &SchemaRef,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let mut records = RecordReader::open(
            &file.stage_ranges([[slice.clone()]], budget)?,
            slice.clone(),
            budget.read_ahead,
            budget,
        )?;
        let names = if slice.start == 0 { names(&mut records)? } else { read_header(file, budget)?.0 };
        records.keeps_empty_lines = names.len() == 1;
        let positions =
            wanted.fields().iter().map(|field| match names.iter().position(|name| name == field.name()) {
                // A file with no header has no rows either.
                None if names.is_empty() => Ok(0),
                None => {
                    Err(ScanError::InvalidData("the file has no such column".into()).in_column(field.name()))
                }
                Some(position) => Ok(position),
            });
        Ok(Self {
            positions: positions.collect::<Result<_>>()?,
            records,
            columns: names.len(),
            wanted: wanted.clone(),
            batch_bytes: budget.batch / 3,
            stats: ScanStats::default(),
        })
    }
}

impl SliceReader for CsvSlice {
    fn next(&mut self, _: Option<RowFilter>) -> Result<Option<ScanOutput<DecodedColumns>>> {
        let mut texts: Vec<_> = self.positions.iter().map(|_| BinaryBuilder::with_capacity(0, 0)).collect();
        let (mut starts, mut bytes, from) = (Vec::new(), 0, self.records.position());
        while starts.len() < BATCH_ROWS
            && bytes < self.batch_bytes
            && next_row(&mut self.records, self.columns)?
        {
            starts.push(self.records.start);
            for (text, &position) in texts.iter_mut().zip(&self.positions) {
                let field = self.records.field(position);
                text.append_option((!field.is_empty()).then_some(field));
                bytes += field.len() + size_of::<i64>();
            }
        }
        let (rows, file_bytes) = (starts.len(), self.records.position() - from);
        let read =
            ScanStats { file_bytes, rows: rows as u64, wanted_bytes: file_bytes, ..ScanStats::default() };
        self.stats = self.stats.merge(read);
        let arrays = texts.iter_mut().zip(self.wanted.fields()).map(|(text, field)| {
            let (text, data_type) = (text.finish(), field.data_type());
            types::parse(text.clone(), data_type).map_err(|row| {
                let value = String::from_utf8_lossy(&text.value(row)[..text.value(row).len().min(80)]);
                let message = match data_type {
                    DataType::Utf8 => format!("{value:?} is not text in UTF-8"),
                    _ if !types::has_lossless_type(text.value(row)) => format!(
                        "{value:?} is a number that neither DOUBLE nor a DECIMAL of 38 digits holds exactly. \
                         Round it or, if the column is an identifier, give its first value a letter"
                    ),
                    _ => format!(
                        "{value:?} is not a value of type {data_type}, which the first rows gave the column, \
                         or would change if it were read as one. Correct it, or move its line to just \
                         after the header so that the column gets a type that holds it. If it is there already, \
                         no type holds all of the column's values exactly"
                    ),
                };
                self.records.with_line_number(starts[row], ScanError::InvalidData(message).in_column(field.name()))
            })
        });
        Ok(Some(DecodedColumns { rows, arrays: arrays.collect::<Result<_>>()? })
            .filter(|_| rows > 0)
            .map(ScanOutput::Rows))
    }

    fn stats(&self) -> ScanStats {
        self.stats
    }
}
