//! Infers the dialect, the columns and the types of text files from their first rows. This runs in the client.

use std::ops::Range;

use arrow::datatypes::Field;
use tidewater_fileio::{FileOpener, OpenFile, Result, ScanMemory};
use tidewater_types::{CsvOptions, Failure, InputFile, InputFormat, ReadOptions};

use super::csv::{self, CsvRows, StatedOptions};
use super::json::{self, JsonRows};
use super::rows::{TextRows, unless_too_large};
use super::types::TypeEvidence;
use crate::read_files::read_all;
use crate::spec::TableSpec;

/// Types are inferred from about this many rows, shared among the files.
const INFERENCE_ROWS: usize = 40_960;
const MIN_ROWS_PER_FILE: usize = 256;

pub(crate) struct TextInference {
    pub format: InputFormat,
    pub csv: CsvOptions,
    stated: StatedOptions,
    rows_per_file: usize,
}

impl TextInference {
    /// Takes the format's options from `spec`, and detects the others from the first file that is not empty. The
    /// option `columns` may add to `stated_types`, and `declared` columns take its place.
    pub fn new(
        format: InputFormat,
        spec: &mut TableSpec,
        stated_types: &mut Vec<Field>,
        declared: Option<Vec<Field>>,
        files: &[InputFile],
        open: &dyn FileOpener,
    ) -> Result<Self, Failure> {
        let mut inference = Self {
            format,
            csv: CsvOptions::default(),
            stated: StatedOptions::default(),
            rows_per_file: rows_per_file(files),
        };
        if format != InputFormat::Csv {
            return Ok(inference);
        }
        (inference.csv, inference.stated) = csv::take_options(spec, stated_types)?;
        if let Some(fields) = declared.filter(|_| !inference.csv.has_header) {
            inference.csv.column_names = fields.iter().map(|field| field.name().clone()).collect();
        }
        for file in files.iter().filter(|file| file.size.0 > 0) {
            let name = file.name().to_lowercase();
            let is_tsv = !name.ends_with(".csv") && name.rsplit('.').take(2).any(|suffix| suffix == "tsv");
            let detect = |file: OpenFile, budget: &ScanMemory| {
                csv::detect_options(&file, inference.csv.clone(), inference.stated, is_tsv, budget)
            };
            if let Some(options) = read_all(std::slice::from_ref(file), open, detect)?.remove(0) {
                inference.csv = options;
                break;
            }
        }
        Ok(inference)
    }

    /// Returns each file's columns, and what its first rows show about their types.
    pub fn sample(
        &self,
        files: &[InputFile],
        open: &dyn FileOpener,
    ) -> Result<Vec<Vec<(String, TypeEvidence)>>, Failure> {
        read_all(files, open, |file, budget| match self.format {
            InputFormat::Json => json::infer_columns(&file, self.rows_per_file, budget),
            _ => csv::infer_columns(&file, &self.csv, self.stated, self.rows_per_file, budget),
        })
    }
}

fn rows_per_file(files: &[InputFile]) -> usize {
    (INFERENCE_ROWS / files.len().max(1)).max(MIN_ROWS_PER_FILE)
}

pub(super) fn open_rows(
    file: &OpenFile,
    slice: Range<u64>,
    columns: &[String],
    format: InputFormat,
    options: &ReadOptions,
    budget: &ScanMemory,
) -> Result<Box<dyn TextRows>> {
    Ok(match format {
        InputFormat::Json => Box::new(JsonRows::open(file, slice, columns, options, budget)?),
        _ => Box::new(CsvRows::open(file, slice, columns, options, budget)?),
    })
}

/// Infers the types of columns whose first rows are all NULL. It reads each file until it has seen enough values, or
/// has read that file's share of `max_bytes`.
pub(crate) fn find_values(
    files: &[InputFile],
    format: InputFormat,
    options: &ReadOptions,
    columns: &[String],
    max_bytes: u64,
    open: &dyn FileOpener,
) -> Result<Vec<TypeEvidence>, Failure> {
    let mut total = vec![TypeEvidence::default(); columns.len()];
    if columns.is_empty() {
        return Ok(total);
    }
    let values = rows_per_file(files);
    let search = |file: OpenFile, budget: &ScanMemory| {
        let mut budget = budget.clone();
        budget.reads_to_end = max_bytes == u64::MAX;
        let mut rows = open_rows(&file, 0..file.size, columns, format, options, &budget)?;
        let mut found = vec![TypeEvidence::default(); columns.len()];
        while found.iter().any(|evidence| !evidence.is_conclusive(values))
            && rows.stream().position() < max_bytes / files.len() as u64
            && unless_too_large(rows.advance())?
        {
            for (column, evidence) in found.iter_mut().enumerate().filter(|(_, it)| !it.is_conclusive(values))
            {
                rows.observe(column, evidence);
            }
        }
        Ok(found)
    };
    for found in read_all(files, open, search)? {
        total.iter_mut().zip(&found).for_each(|(total, evidence)| total.add(evidence));
    }
    Ok(total)
}
