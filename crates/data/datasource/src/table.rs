//! Resolves a path to a table: its files, its schema and its split points. This runs in the client.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_fileio::{FileOpener, OpenFile, PruningFn, ReadPool, Result, ScanError, ScanMemory};
use tidewater_parquet::Footer;
use tidewater_types::{ByteCount, Failure, InputFile, InputFormat, JobInput, PartitionColumns};

use crate::csv::{self, TypeEvidence};
use crate::error::{into_client_failure, retry_local};
use crate::listing::list;
use crate::open::PathOpener;
use crate::parallel::{THREADS, parallel_map};
use crate::partition_columns;

/// CSV types are inferred from about this many rows, shared among the files.
const INFERENCE_ROWS: usize = 40_960;
/// The columns of this many files are held at once.
const FILES_PER_BATCH: usize = 256;

/// A table's files, and its columns with their logical types.
#[derive(Clone, Debug)]
pub struct InputTable {
    pub format: InputFormat,
    pub files: Vec<InputFile>,
    /// The partition columns come last.
    pub schema: SchemaRef,
    pub folders: PartitionColumns,
}

/// Lists a file, a folder with everything below it, or a glob, on this machine or in S3, and checks that the files
/// have the same columns.
pub fn resolve_table(path: &str) -> Result<InputTable, Failure> {
    resolve_table_with(path, &PathOpener, |table| Ok(((), table.schema.clone()))).map(|(table, ())| table)
}

/// As [`resolve_table`], but through `open`, and `plan` may [`InputTable::prune`] first.
/// Parquet files that it rules out are never opened.
///
/// `plan` also returns the columns that it uses. If one of them is a CSV column whose sampled rows are all NULL,
/// the files are read further for its type, and `plan` is called again.
pub fn resolve_table_with<T>(
    path: &str,
    open: &dyn FileOpener,
    plan: impl Fn(&mut InputTable) -> Result<(T, SchemaRef), Failure>,
) -> Result<(InputTable, T), Failure> {
    let found = list(path)?;
    let format = found.first().map_or(InputFormat::Parquet, |found| found.format);
    if let Some(other) = found.iter().find(|other| other.format != format) {
        let names = format!("{} and {}", found[0].file.name(), other.file.name());
        return Err(Failure::invalid(format!(
            "{path} mixes Parquet and CSV, such as {names}: pick one with a glob"
        )));
    }
    let mut partition_fields = partition_columns::columns(found.iter().map(|found| found.path.as_str()));
    let files: Vec<InputFile> = found.into_iter().map(|found| found.file).collect();
    // Types never depend on the filter: if the first file does not settle them, all are read.
    let mut first = Vec::from_iter(files.first().cloned());
    let mut untyped = Vec::new();
    let mut columns = if format == InputFormat::Parquet {
        parquet_columns(&first, open)?
    } else {
        let columns = csv_evidence(&files, open, csv::infer_columns)?;
        untyped
            .extend(columns.iter().filter(|(_, evidence)| evidence.is_empty()).map(|(name, _)| name.clone()));
        columns.into_iter().map(|(name, evidence)| (name, evidence.data_type())).collect()
    };
    if format == InputFormat::Csv {
        first.clear();
    } else if columns.iter().any(|(_, data_type)| data_type.is_null()) {
        (columns, first) = (parquet_columns(&files, open)?, Vec::new());
    }
    partition_fields.retain(|field| !columns.iter().any(|(name, _)| name.eq_ignore_ascii_case(field.name())));
    partition_columns::check_names(&partition_fields)?;
    let folders = PartitionColumns {
        names: partition_fields.iter().map(|field| field.name().clone()).collect(),
        ..PartitionColumns::default()
    };
    let fields = columns
        .into_iter()
        .map(|(name, data_type)| Field::new(name, data_type, true))
        .chain(partition_fields);
    let mut table =
        InputTable { format, files, schema: Arc::new(Schema::new(Vec::from_iter(fields))), folders };
    if !untyped.is_empty() {
        // A plan that fails may do so because it takes one of these columns for text.
        if let Ok((_, used)) = plan(&mut table.clone()) {
            untyped.retain(|name| used.index_of(name).is_ok());
        }
        table.infer_from_later_rows(&untyped, open)?;
    }
    let planned = plan(&mut table);
    if let Some(first) = first.pop() {
        let others = table.files.iter().filter(|file| **file != first).cloned();
        parquet_columns(&[first.clone()].into_iter().chain(others).collect::<Vec<_>>(), open)?;
    }
    Ok((table, planned?.0))
}

impl InputTable {
    fn infer_from_later_rows(&mut self, columns: &[String], open: &dyn FileOpener) -> Result<(), Failure> {
        if columns.is_empty() {
            return Ok(());
        }
        let find =
            |file: &OpenFile, values, budget: &ScanMemory| csv::find_values(file, columns, values, budget);
        let found = csv_evidence(&self.files, open, find)?;
        let fields = self.schema.fields().iter().map(|field| {
            match found.iter().find(|(name, _)| name == field.name()) {
                Some((name, evidence)) => Arc::new(Field::new(name, evidence.data_type(), true)),
                None => field.clone(),
            }
        });
        self.schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Ok(())
    }

    /// Removes the files whose partition values `pruning` rules out. It receives the bounds of the `wanted` columns.
    pub fn prune(&mut self, wanted: &Schema, pruning: &PruningFn) {
        let PartitionColumns { names: columns, pruned_files, pruned_bytes } = &mut self.folders;
        if columns.is_empty() {
            return;
        }
        self.files.retain(|file| {
            let is_kept =
                partition_columns::values(file, wanted, columns).map_or(true, |values| pruning(&values));
            if !is_kept {
                *pruned_files += 1;
                *pruned_bytes += file.size;
            }
            is_kept
        });
    }
}

/// Makes a job's input. A CSV file of more than one split is read from end to end for it.
pub fn build_input(
    table: &InputTable,
    split_size: ByteCount,
    open: &dyn FileOpener,
) -> Result<JobInput, Failure> {
    let mut files = table.files.clone();
    if table.format == InputFormat::Csv {
        let spacing = split_size.0.max(1);
        let mut large: Vec<_> = files.iter_mut().filter(|file| file.size.0 / 3 * 2 > spacing).collect();
        let pinned: Vec<InputFile> = large.iter().map(|file| (**file).clone()).collect();
        let cuts = map_files(&pinned, open, |file, budget| csv::find_split_points(&file, spacing, budget))?;
        large.iter_mut().zip(cuts).for_each(|(file, cuts)| file.split_offsets = cuts);
    }
    Ok(JobInput {
        format: table.format,
        files: files.into_iter().collect(),
        split_size,
        partition_columns: table.folders.clone().into(),
    })
}

fn parquet_columns(files: &[InputFile], open: &dyn FileOpener) -> Result<Vec<(String, DataType)>, Failure> {
    let read = |mut file: OpenFile, budget: &ScanMemory| {
        let columns = Footer::read(&mut file, budget)?.columns;
        let mut names = HashSet::new();
        if let Some(repeated) = columns.iter().find(|column| !names.insert(&column.name)) {
            let message = format!("it has two columns named \"{}\": rename one of them", repeated.name);
            return Err(ScanError::WrongFormat(message));
        }
        Ok(columns.iter().map(|column| (column.name.clone(), column.logical.clone())).collect())
    };
    // A writer that saw only NULLs in a column may have given it no type.
    merge_schemas(files, open, read, |known: &mut DataType, other| {
        if known.is_null() {
            known.clone_from(other);
        }
        (!other.is_null() && !known.equals_datatype(other)).then(|| [known.to_string(), other.to_string()])
    })
}

/// Adds up what `read` finds in each file, given that file's share of the rows to sample.
fn csv_evidence(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(&OpenFile, usize, &ScanMemory) -> Result<Vec<(String, TypeEvidence)>> + Sync,
) -> Result<Vec<(String, TypeEvidence)>, Failure> {
    let rows = (INFERENCE_ROWS / files.len()).max(256);
    let read = |file: OpenFile, budget: &ScanMemory| read(&file, rows, budget);
    merge_schemas(files, open, read, |known: &mut TypeEvidence, other| {
        known.add(other);
        None
    })
}

/// Returns the columns that all the files have, in any order. `merge` names the two types if they conflict.
fn merge_schemas<T: Send>(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(OpenFile, &ScanMemory) -> Result<Vec<(String, T)>> + Sync,
    merge: impl Fn(&mut T, &T) -> Option<[String; 2]>,
) -> Result<Vec<(String, T)>, Failure> {
    let (mut known, mut first): (Vec<(String, T)>, String) = (Vec::new(), String::new());
    let disagree = |column: &str, how: String| {
        Failure::data(format!("the files' schemas disagree: column \"{column}\" {how}"))
    };
    for some in files.chunks(FILES_PER_BATCH) {
        for (file, mut columns) in some.iter().zip(map_files(some, open, &read)?) {
            let name = file.name();
            if known.is_empty() {
                (known, first) = (columns, name);
                continue;
            } else if columns.is_empty() {
                continue;
            }
            // From the back, so that columns in the same order are each found at once.
            for (column, data_type) in known.iter_mut().rev() {
                let position = columns.iter().rposition(|(other, _)| other == column);
                let position =
                    position.ok_or_else(|| disagree(column, format!("is in {first}, but not in {name}")))?;
                if let Some([here, there]) = merge(data_type, &columns.remove(position).1) {
                    return Err(disagree(column, format!("is {here} in {first}, but {there} in {name}")));
                }
            }
            if let Some((column, _)) = columns.first() {
                return Err(disagree(column, format!("is in {name}, but not in {first}")));
            }
        }
    }
    Ok(known)
}

/// Opens and reads the files concurrently. Returns the results in order, or the earliest error.
fn map_files<T: Send>(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(OpenFile, &ScanMemory) -> Result<T> + Sync,
) -> Result<Vec<T>, Failure> {
    let chunks = parallel_map(files.chunks(files.len().div_ceil(THREADS).max(1)), |chunk| {
        let (read_pool, budget) = (ReadPool::default(), ScanMemory::for_sampling());
        let one = |file: &InputFile| {
            retry_local(|| {
                read(OpenFile::new(file, open, &read_pool)?, &budget)
                    .map_err(|error| error.in_file(&file.name()))
            })
        };
        chunk.iter().map(one).collect::<Result<Vec<T>, _>>()
    });
    Ok(chunks.map_err(into_client_failure)?.into_iter().flatten().collect())
}
