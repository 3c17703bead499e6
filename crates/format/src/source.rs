//! From a path to a job's input: which files, with what columns, cut where. This runs in the client.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_model::{ByteCount, Failure, Format, Input, InputFile, Location};

use crate::budget::Budget;
use crate::csv::{self, Evidence};
use crate::lane::{OpenFile, ReadAhead};
use crate::open::{Open, Paths, modified_ns};
use crate::parallel::{THREADS, in_parallel};
use crate::parquet::{Footer, MAGIC};
use crate::trouble::{Result, for_good};

/// Folders within folders. A loop of links ends here.
const DEEPEST_FOLDER: u32 = 32;
/// CSV types are inferred from about this many rows, shared among the files.
const INFERENCE_ROWS: usize = 40_960;
/// The columns of this many files are held at once.
const FILES_AT_ONCE: usize = 256;

/// A table's files, and its columns with their logical types.
#[derive(Clone, Debug)]
pub struct Source {
    pub format: Format,
    pub files: Vec<InputFile>,
    pub schema: SchemaRef,
}

/// Lists a file, a folder with all below it, or a glob, and makes sure that the files agree on their
/// columns. In a folder, names that start with `.` or `_` are passed over, as are other kinds of file.
pub fn pin(path: &str) -> Result<Source, Failure> {
    if path.starts_with("s3://") {
        return Err(Failure::invalid(format!("{path}: S3 is not supported yet, so give a local path")));
    }
    let found = list(path)?;
    let format = found.first().map_or(Format::Parquet, |(format, _)| *format);
    if let Some((_, other)) = found.iter().find(|(other, _)| *other != format) {
        let names = format!("{} and {}", found[0].1.name(), other.name());
        return Err(Failure::invalid(format!(
            "{path} mixes Parquet and CSV, such as {names}: pick one with a glob"
        )));
    }
    let files: Vec<InputFile> = found.into_iter().map(|(_, file)| file).collect();
    let columns = match format {
        Format::Parquet => parquet_columns(&files)?,
        Format::Csv => csv_columns(&files)?,
    };
    let fields: Vec<Field> = columns.into_iter().map(|(name, kind)| Field::new(name, kind, true)).collect();
    Ok(Source { format, files, schema: Arc::new(Schema::new(fields)) })
}

/// Makes a job's input. A CSV file of more than one split is read from end to end for it.
pub fn cut(source: &Source, split_size: ByteCount, open: &dyn Open) -> Result<Input, Failure> {
    let mut files = source.files.clone();
    if source.format == Format::Csv {
        let spacing = split_size.0.max(1);
        let mut large: Vec<_> = files.iter_mut().filter(|file| file.size.0 / 3 * 2 > spacing).collect();
        let pinned: Vec<InputFile> = large.iter().map(|file| (**file).clone()).collect();
        let cuts = each_file(&pinned, open, |file, budget| csv::find_cuts(&file, spacing, budget))?;
        large.iter_mut().zip(cuts).for_each(|(file, cuts)| file.cuts = cuts);
    }
    Ok(Input { format: source.format, files: files.into_iter().collect(), split_size })
}

fn list(given: &str) -> Result<Vec<(Format, InputFile)>, Failure> {
    let (mut found, path) = (Vec::new(), Path::new(given));
    if path.is_file() {
        found.push(pin_file(path, format_of(path)?.unwrap_or(Format::Csv))?);
    } else if path.exists() || !given.contains(['*', '?', '[']) {
        let passed_over = walk(path, 0, &mut found)?;
        if found.is_empty() && passed_over > 0 {
            return Err(Failure::invalid(format!("{given} holds no Parquet or CSV file")));
        }
    } else {
        let options = glob::MatchOptions { require_literal_leading_dot: true, ..glob::MatchOptions::new() };
        let matches =
            glob::glob_with(given, options).map_err(|error| Failure::invalid(format!("{given}: {error}")))?;
        for entry in matches {
            let entry = entry.map_err(|error| unreadable(error.path(), error.error()))?;
            walk(&entry, 0, &mut found)?;
        }
        if found.is_empty() {
            return Err(Failure::invalid(format!("no Parquet or CSV file matches {given}")));
        }
    }
    // A glob such as `**/*` matches a file both by itself and through its folder.
    found.sort_by_cached_key(|(_, file)| file.name());
    found.dedup();
    Ok(found)
}

/// Adds the data files at or below `path`, and counts the other files.
fn walk(path: &Path, depth: u32, found: &mut Vec<(Format, InputFile)>) -> Result<usize, Failure> {
    let metadata = fs::metadata(path).map_err(|error| unreadable(path, &error))?;
    if !metadata.is_dir() {
        let format = if metadata.is_file() { format_of(path)? } else { None };
        found.extend(format.map(|format| pin_file(path, format)).transpose()?);
        return Ok(format.is_none().into());
    }
    if depth == DEEPEST_FOLDER {
        return Err(Failure::invalid(format!("{} is too deep: its links may form a loop", path.display())));
    }
    let entries = fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|error| unreadable(path, &error))?;
    let shown =
        entries.iter().filter(|entry| !matches!(entry.file_name().as_encoded_bytes(), [b'.' | b'_', ..]));
    shown.map(|entry| walk(&entry.path(), depth + 1, found)).sum()
}

/// By its name, or failing that by its first bytes. To pass over compressed data would lose rows.
fn format_of(path: &Path) -> Result<Option<Format>, Failure> {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    match name.rsplit('.').take(2).collect::<Vec<_>>()[..] {
        ["parquet" | "parq" | "pq", _] => return Ok(Some(Format::Parquet)),
        ["csv", _] => return Ok(Some(Format::Csv)),
        ["gz" | "zst" | "bz2" | "xz" | "zip" | "lz4", "csv" | "parquet"] => {
            return Err(Failure::invalid(format!(
                "{} is compressed as a whole: unpack it first",
                path.display()
            )));
        }
        _ => {}
    }
    let mut start = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAGIC.len() as u64).read_to_end(&mut start));
    read.map_err(|error| unreadable(path, &error))?;
    Ok((start == MAGIC).then_some(Format::Parquet))
}

fn pin_file(path: &Path, format: Format) -> Result<(Format, InputFile), Failure> {
    // Workers do not share the client's working folder.
    let absolute: PathBuf = std::path::absolute(path).map_err(|error| unreadable(path, &error))?;
    let metadata = fs::metadata(path).map_err(|error| unreadable(path, &error))?;
    let name =
        absolute.to_str().ok_or_else(|| Failure::invalid(format!("{} is not UTF-8", path.display())))?;
    let location = Location::Path { path: name.into(), modified_ns: modified_ns(&metadata) };
    Ok((format, InputFile { location, size: ByteCount(metadata.len()), cuts: Vec::new() }))
}

fn unreadable(path: &Path, error: &io::Error) -> Failure {
    Failure::invalid(match error.kind() {
        io::ErrorKind::NotFound => format!("{} does not exist", path.display()),
        _ => format!("cannot read {}: {error}", path.display()),
    })
}

fn parquet_columns(files: &[InputFile]) -> Result<Vec<(String, DataType)>, Failure> {
    let read = |mut file: OpenFile, budget: &Budget| {
        let columns = Footer::read(&mut file, budget)?.columns;
        Ok(columns.into_iter().map(|column| (column.name, column.logical)).collect())
    };
    // A writer that saw only NULLs in a column may have given it no type.
    agree(files, read, |known: &mut DataType, other| {
        if known.is_null() {
            known.clone_from(other);
        }
        (!other.is_null() && !known.equals_datatype(other)).then(|| [known.to_string(), other.to_string()])
    })
}

fn csv_columns(files: &[InputFile]) -> Result<Vec<(String, DataType)>, Failure> {
    let rows = (INFERENCE_ROWS / files.len()).max(256);
    let read = |file: OpenFile, budget: &Budget| csv::glance(&file, rows, budget);
    let columns = agree(files, read, |known: &mut Evidence, other| {
        known.add(other);
        None
    })?;
    Ok(columns.into_iter().map(|(name, evidence)| (name, evidence.data_type())).collect())
}

/// The columns that all the files have, in any order. `merge` names the two types if they clash.
fn agree<T: Send>(
    files: &[InputFile],
    read: impl Fn(OpenFile, &Budget) -> Result<Vec<(String, T)>> + Sync,
    merge: impl Fn(&mut T, &T) -> Option<[String; 2]>,
) -> Result<Vec<(String, T)>, Failure> {
    let (mut known, mut first): (Vec<(String, T)>, String) = (Vec::new(), String::new());
    let disagree = |column: &str, how: String| {
        Failure::data(format!("the files' schemas disagree: column \"{column}\" {how}"))
    };
    for some in files.chunks(FILES_AT_ONCE) {
        for (file, mut columns) in some.iter().zip(each_file(some, &Paths, &read)?) {
            let name = file.name();
            if known.is_empty() {
                (known, first) = (columns, name);
                continue;
            } else if columns.is_empty() {
                continue;
            }
            // From the back, so that columns in the same order are each found at once.
            for (column, kind) in known.iter_mut().rev() {
                let position = columns.iter().rposition(|(other, _)| other == column);
                let position =
                    position.ok_or_else(|| disagree(column, format!("is in {first}, but not in {name}")))?;
                if let Some([here, there]) = merge(kind, &columns.remove(position).1) {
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

/// Opens and reads each file, several at once. The answers, and the error if any, are in their order.
fn each_file<T: Send>(
    files: &[InputFile],
    open: &dyn Open,
    read: impl Fn(OpenFile, &Budget) -> Result<T> + Sync,
) -> Result<Vec<T>, Failure> {
    let shares = in_parallel(files.chunks(files.len().div_ceil(THREADS).max(1)), |share| {
        let (read_ahead, budget) = (ReadAhead::start()?, Budget::for_a_glance());
        let one = |file: &InputFile| {
            read(read_ahead.open(file, open)?, &budget).map_err(|error| error.in_file(&file.name()))
        };
        share.iter().map(one).collect::<Result<Vec<T>, _>>()
    });
    Ok(shares.map_err(for_good)?.into_iter().flatten().collect())
}
