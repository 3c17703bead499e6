//! Infers the dialect, the columns and the types of text files from a sample. This runs in the client.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use arrow::datatypes::{DataType, Field, Schema};
use tidewater_fileio::{FileOpener, OpenFile, Result, ScanError, ScanMemory};
use tidewater_parquet::ambiguous_name;
use tidewater_parquet::parts::{inner_parts, is_within};
use tidewater_types::{
    Assumption, CsvOptions, Failure, InputFile, InputFormat, Notation, ReadOptions, RowPolicy, ValueOptions,
};

use super::csv::{self, CsvRows, FirstLine, StatedOptions};
use super::doubts::DoubtfulHeader;
use super::evidence::{ColumnEvidence, MIN_ROWS_PER_FILE, Sampling};
use super::json::{self, JsonRows};
use super::lookalikes::Lookalikes;
use super::notation::is_date_format;
use super::rows::{TextRows, unless_too_large};
use super::verdict::{self, Conventions};
use crate::merge::{MergedColumn, SchemaMerger, name_matching};
use crate::read_files::read_all;
use crate::spec::TableSpec;
use crate::table::DeferredChecks;

/// Types are inferred from about this many rows, shared among the files.
const INFERENCE_ROWS: usize = 40_960;
/// A table of up to this size is read to its end, for the columns whose types may still change.
const MAX_SMALL_TABLE_BYTES: u64 = 8 << 20;
/// The bytes that are read, over all files, to find the types of columns that are NULL in the first rows.
const MAX_SEARCHED_BYTES: u64 = 64 << 20;
/// The evidence of this many files is held at once.
const FILES_PER_BATCH: usize = 64;

/// What the first rows of one file show.
pub(super) struct FileSample {
    pub columns: Vec<(String, ColumnEvidence)>,
    /// If the first line is taken for a header without being said to be one: its fields, and what the types say of it.
    pub header: Option<(Vec<String>, FirstLine)>,
    pub empty_rows: RowPolicy,
}

pub(crate) struct TextInference {
    format: InputFormat,
    csv: CsvOptions,
    stated: StatedOptions,
    sampling: Sampling,
    /// The size of all the files, if they are small enough to be read to their ends.
    small_size: Option<u64>,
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
        let count = |value: &str| {
            if value == "all" { Some(usize::MAX) } else { value.parse().ok().filter(|&n| n > 0) }
        };
        let rows = spec.take_parsed("sample_rows", "a number of rows, or all", count)?;
        let date_format = spec.take_parsed(
            "date_format",
            "a pattern of a date with no time, such as %d/%m/%Y. A time may follow the date in any case",
            |value| is_date_format(value).then(|| value.to_owned()),
        )?;
        let options = ValueOptions { null: spec.take("null"), date_format, ..ValueOptions::default() };
        let size = files.iter().map(|file| file.size.0).fold(0, u64::saturating_add);
        let mut inference = Self {
            format,
            csv: CsvOptions::default(),
            stated: StatedOptions::default(),
            sampling: Sampling { rows: rows.unwrap_or(rows_per_file(files)), bytes: 0, options },
            small_size: (rows.is_none() && (1..=MAX_SMALL_TABLE_BYTES).contains(&size)).then_some(size),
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

    /// Returns the table's columns, how to read them, what a query must be checked against, and the columns that are keys of nested objects.
    pub fn infer(
        &self,
        files: &[InputFile],
        stated: &[Field],
        open: &dyn FileOpener,
    ) -> Result<(Vec<Field>, ReadOptions, DeferredChecks, HashSet<String>), Failure> {
        let mut checks = DeferredChecks::default();
        let (mut columns, mut options) = self.merge_samples(files, stated, &mut checks, open)?;
        let stated = [stated, &inner_parts(stated)].concat();
        let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
        let position_of = |name: &str| options.find_column(names.iter().map(String::as_str), name);
        let mut stated_types = HashMap::new();
        for field in stated.iter().rev() {
            let name = position_of(field.name()).map_or(field.name(), |position| &names[position]);
            stated_types.insert(name.clone(), field.data_type().clone());
        }
        // A stated type says which fields an object has.
        columns.retain(|MergedColumn { name, column_type, .. }| {
            let is_around =
                |(outer, stated): (&String, &DataType)| stated.is_nested() && is_within(name, outer);
            !column_type.is_field() || stated_types.contains_key(name) || !stated_types.iter().any(is_around)
        });

        let is_untyped = |it: &&mut MergedColumn<ColumnEvidence>| {
            it.column_type.is_empty() && !stated_types.contains_key(&it.name)
        };
        let untyped = Vec::from_iter(columns.iter_mut().filter(is_untyped));
        let searched = Vec::from_iter(untyped.iter().map(|column| column.name.clone()));
        let found = find_values(files, self.format, &options, &searched, Extent::Start, open)?;
        untyped.into_iter().zip(found).for_each(|(column, evidence)| column.column_type.add(&evidence));

        let mut conventions = Conventions::default();
        conventions.delimiter = (self.format == InputFormat::Csv).then_some(self.csv.delimiter);
        conventions.stated_numbers = self.stated.numbers;
        conventions.has_date_format = options.values.date_format.is_some();
        for column in columns.iter().filter(|it| stated_types.get(&it.name) != Some(&DataType::Utf8)) {
            conventions.learn_from(&column.column_type);
        }
        let listed = columns.iter().map(|it| it.name.to_lowercase()).collect();
        let mut typer = Typer { conventions, stated_types, listed, checks, values: options.values };
        let field = |it: &MergedColumn<_>| {
            Field::new(&it.name, typer.type_of(&it.name, &it.column_type, false), true)
        };
        let fields = columns.iter().map(field).collect();
        options.values = typer.values;
        let nested = columns.into_iter().filter(|it| it.column_type.is_field()).map(|it| it.name);
        Ok((fields, options, typer.checks, nested.collect()))
    }

    fn merge_samples(
        &self,
        files: &[InputFile],
        stated: &[Field],
        checks: &mut DeferredChecks,
        open: &dyn FileOpener,
    ) -> Result<(Vec<MergedColumn<ColumnEvidence>>, ReadOptions), Failure> {
        let doubts = &mut checks.text;
        let mut lookalikes = Lookalikes::default();
        let mut merger = SchemaMerger::new();
        let mut empty_rows = RowPolicy::Keep;
        let mut known_names: HashSet<String> =
            stated.iter().map(|field| field.name().to_lowercase()).collect();
        for batch in files.chunks(FILES_PER_BATCH) {
            let samples = read_all(batch, open, |file, budget| self.sample(&file, budget))?;
            for (file, mut sample) in batch.iter().map(InputFile::name).zip(samples) {
                sample.columns.iter_mut().for_each(|(_, evidence)| evidence.set_file(&file));
                empty_rows = empty_rows.max(sample.empty_rows);
                let mut related = merger.check_related(&file, &sample.columns);
                merger.add(&file, &sample.columns);
                lookalikes.add_file(sample.columns.iter().map(|(name, _)| name));
                match sample.header {
                    Some((names, FirstLine::Header)) => known_names.extend(names),
                    Some((names, line)) if doubts.headers.last().is_none_or(|last| last.names != names) => {
                        let header =
                            DoubtfulHeader { names, is_like_a_row: line == FirstLine::LikeARow, file };
                        related = related
                            .map_err(|failure| if header.is_like_a_row { header.failure() } else { failure });
                        doubts.headers.push(header);
                    }
                    _ => {}
                }
                related?;
            }
        }
        doubts.settle_headers(known_names);
        let (columns, ignores_case) = merger.finish();
        checks
            .conflicts
            .extend(lookalikes.conflicts(&Vec::from_iter(columns.iter().map(|it| it.name.clone()))));
        let mut options = name_matching(&columns, ignores_case);
        options.values = self.sampling.options.clone();
        options.csv =
            CsvOptions { empty_rows: self.stated.empty_rows.unwrap_or(empty_rows), ..self.csv.clone() };
        if !self.stated.totals && columns.iter().any(|column| column.column_type.is_of_quantities()) {
            options.csv.totals = RowPolicy::Refuse;
        }
        if self.csv.has_header {
            options.csv.column_names = columns.iter().map(|column| column.name.clone()).collect();
        }
        Ok((columns, options))
    }

    fn sample(&self, file: &OpenFile, budget: &ScanMemory) -> Result<FileSample> {
        // This is more than a file's size, so it limits only a compressed one.
        let bytes = self.small_size.map_or(0, |total| MAX_SMALL_TABLE_BYTES * file.size / total);
        let sampling = Sampling { bytes, ..self.sampling.clone() };
        match self.format {
            InputFormat::Json => json::sample(file, &sampling, budget),
            _ => csv::sample(file, &self.csv, self.stated, &sampling, budget),
        }
    }
}

/// Gives each column a type, and each part of one. It records what those types assume.
struct Typer {
    conventions: Conventions,
    stated_types: HashMap<String, DataType>,
    /// The names of the table's columns, in lower case.
    listed: HashSet<String>,
    checks: DeferredChecks,
    values: ValueOptions,
}

impl Typer {
    fn type_of(&mut self, path: &str, evidence: &ColumnEvidence, is_in_array: bool) -> DataType {
        if evidence.has_several_depths() {
            self.checks.conflicts.push((path.into(), Failure::data(ambiguous_name(path))));
        }
        let mut doubts = Vec::new();
        let reading = if let Some(stated) = self.stated_types.get(path) {
            self.conventions.notation_for(path, evidence, stated).map(|it| (stated.clone(), it))
        } else if let Some(nested) = self.nested_type(path, evidence, is_in_array) {
            return nested;
        } else {
            self.checks.untyped_columns.extend(evidence.is_empty().then(|| path.into()));
            let inferred = match is_in_array {
                true => Ok((verdict::type_in_array(evidence), Notation::Standard)),
                false => self.conventions.infer(path, evidence),
            };
            inferred.inspect(|(data_type, _)| {
                doubts = self.conventions.limits(path, evidence, data_type);
                self.checks
                    .spellings
                    .extend(verdict::spelling(evidence, data_type).map(|it| (path.into(), it)));
                if let (DataType::Timestamp(..), &[&only]) =
                    (data_type, &Vec::from_iter(&evidence.time_separators)[..])
                    && !evidence.is_rewritten_as(data_type)
                {
                    self.checks.text.time_separators.push((path.into(), only));
                }
            })
        };
        let (data_type, notation) = reading.unwrap_or_else(|doubt| {
            doubts.push(doubt);
            (DataType::Utf8, Notation::Standard)
        });
        if data_type.is_numeric()
            && self.conventions.delimiter.is_some()
            && !self.stated_types.contains_key(path)
            && evidence.fractions.may_be_versions()
        {
            self.checks.text.fractions.push((path.into(), evidence.fractions.clone()));
        }
        if matches!(data_type, DataType::Timestamp(_, Some(_))) && !self.stated_types.contains_key(path) {
            self.checks.text.instants.push(path.into());
        }
        self.checks.text.columns.extend(doubts.into_iter().map(|doubt| (path.into(), doubt)));
        if notation != Notation::Standard {
            self.values.notations.push((path.into(), notation));
        } else if data_type.is_numeric()
            && self.stated_types.contains_key(path)
            && self.conventions.leaves_point_open(evidence)
        {
            self.values.assumptions.push((path.into(), Assumption::NoAmbiguousPoint));
        }
        data_type
    }

    /// A field that the table lists as a column is typed as that column, whose type later replaces the one here.
    fn nested_type(&mut self, path: &str, evidence: &ColumnEvidence, is_in_array: bool) -> Option<DataType> {
        let nested = evidence.containers.as_ref().filter(|_| evidence.values() == 0 && !evidence.has_gaps)?;
        nested.data_type(|step, part| {
            let path = format!("{path}.{step}");
            if self.listed.contains(&path.to_lowercase()) {
                DataType::Null
            } else {
                self.type_of(&path, part, is_in_array || nested.is_array())
            }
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

/// Searches the files to their ends for values under these paths, which had none in the sample and lie within the `used` columns.
/// Fails if they are not text.
pub(crate) fn check_untyped(
    files: &[InputFile],
    format: InputFormat,
    options: &ReadOptions,
    used: &Schema,
    paths: &[&String],
    open: &dyn FileOpener,
) -> Result<(), Failure> {
    let columns =
        Vec::from_iter(used.fields().iter().filter(|it| paths.iter().any(|path| is_within(path, it.name()))));
    let names = Vec::from_iter(columns.iter().map(|field| field.name().clone()));
    let found = find_values(files, format, options, &names, Extent::Whole, open)?;
    for (name, evidence) in with_parts(names, &found) {
        let is_text = !evidence.is_typed() && !evidence.is_of_quantities();
        let is_retyped = columns.iter().any(|it| *it.name() == name && *it.data_type() != DataType::Utf8);
        if paths.contains(&&name) && (!is_text || is_retyped && evidence.has_fields) {
            return Err(later_values(&name, evidence.type_in(Notation::Standard)));
        }
    }
    Ok(())
}

pub(crate) fn later_values(name: &str, data_type: Option<DataType>) -> Failure {
    let of_type = data_type.map_or(String::new(), |it| format!(" of type {it}"));
    Failure::invalid(format!(
        "column \"{name}\" is NULL in the rows that types are inferred from, and later has values{of_type}: state its type \
         after the table's path, as in PATH#types={name}:DOUBLE"
    ))
}

/// Searches the files to their ends, and returns the paths within these columns that have only NULL, and not even an empty string.
pub(crate) fn find_blank_paths(
    files: &[InputFile],
    format: InputFormat,
    options: &ReadOptions,
    columns: Vec<String>,
    open: &dyn FileOpener,
) -> Result<Vec<String>, Failure> {
    let found = find_values(files, format, options, &columns, Extent::UntilDamage, open)?;
    let blank = with_parts(columns, &found).filter(|(_, it)| it.is_empty() && !it.has_fields);
    Ok(blank.map(|(path, _)| path).collect())
}

fn with_parts(
    columns: Vec<String>,
    found: &[ColumnEvidence],
) -> impl Iterator<Item = (String, &ColumnEvidence)> {
    let mut pending = Vec::from_iter(columns.into_iter().zip(found));
    std::iter::from_fn(move || {
        let (name, evidence) = pending.pop()?;
        let parts = evidence.containers.iter().flat_map(|nested| nested.parts());
        pending.extend(parts.map(|(step, part)| (format!("{name}.{step}"), part)));
        Some((name, evidence))
    })
}

/// Searches the files to their ends for columns that the sample lacks, and returns one that has a value.
pub(crate) fn find_key(
    files: &[InputFile],
    format: InputFormat,
    options: &ReadOptions,
    names: &[String],
    are_pruned: bool,
    open: &dyn FileOpener,
) -> Result<Option<String>, Failure> {
    let options = ReadOptions { ignores_case: true, ..options.clone() };
    let extent = if are_pruned { Extent::UntilDamage } else { Extent::Whole };
    let found = find_values(files, format, &options, names, extent, open)?;
    Ok(names.iter().zip(found).find(|(_, evidence)| evidence.has_fields).map(|(name, _)| name.clone()))
}

/// Whether more values could change what a column, or one of its parts, is taken for.
fn needs_more(evidence: &ColumnEvidence, wanted: usize) -> bool {
    match &evidence.containers {
        Some(nested) => nested.parts().any(|(_, part)| needs_more(part, wanted)),
        None => {
            evidence.values()
                < if evidence.first_misfit.is_some() { wanted.min(MIN_ROWS_PER_FILE) } else { wanted }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Extent {
    /// Each file's share of [`MAX_SEARCHED_BYTES`].
    Start,
    Whole,
    /// A file that no scan reads may be half written.
    UntilDamage,
}

/// Observes columns whose first rows are all NULL. It reads each file until it has seen enough values, or as far as
/// `extent` allows.
fn find_values(
    files: &[InputFile],
    format: InputFormat,
    options: &ReadOptions,
    columns: &[String],
    extent: Extent,
    open: &dyn FileOpener,
) -> Result<Vec<ColumnEvidence>, Failure> {
    let mut total = vec![ColumnEvidence::default(); columns.len()];
    if columns.is_empty() {
        return Ok(total);
    }
    let max_bytes = if extent == Extent::Start { MAX_SEARCHED_BYTES } else { u64::MAX };
    let sampling = Sampling { rows: usize::MAX, bytes: 0, options: options.values.clone() };
    let needs_more = |evidence: &ColumnEvidence| needs_more(evidence, rows_per_file(files));
    let search = |file: OpenFile, budget: &ScanMemory| {
        let mut budget = budget.clone();
        if max_bytes == u64::MAX {
            budget.read_to_end();
        }
        let mut rows = open_rows(&file, 0..file.size, columns, format, options, &budget)?;
        let mut found = vec![ColumnEvidence::default(); columns.len()];
        let mut row = 0;
        let advance = |rows: &mut Box<dyn TextRows>| match rows.advance() {
            Err(error) if error.is_too_large() && max_bytes == u64::MAX => {
                Err(ScanError::InvalidData(format!(
                    "a row is too large for the memory cap under which the client searches for values of \"{0}\". State the type, \
                     as in PATH#types={0}:VARCHAR. The workers may need more memory for that row too",
                    columns[0]
                )))
            }
            Err(ScanError::OnLine(..) | ScanError::Corrupt(_)) if extent == Extent::UntilDamage => Ok(false),
            advanced => unless_too_large(advanced),
        };
        while found.iter().any(needs_more)
            && rows.stream().position() < max_bytes / files.len() as u64
            && advance(&mut rows)?
        {
            for (column, evidence) in found.iter_mut().enumerate().filter(|(_, it)| needs_more(it)) {
                if let Some(field) = rows.field(column) {
                    evidence.observe(field, rows.syntax(column), row, &sampling);
                }
            }
            row += 1;
        }
        Ok(found)
    };
    for batch in files.chunks(FILES_PER_BATCH) {
        for (file, found) in batch.iter().zip(read_all(batch, open, search)?) {
            for (total, mut evidence) in total.iter_mut().zip(found) {
                evidence.set_file(&file.name());
                total.add(&evidence);
            }
        }
    }
    Ok(total)
}
