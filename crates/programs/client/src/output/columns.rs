//! Fits a result to the columns of the folder whose partitions it replaces, as it would be fitted to a Delta table.
//!
//! Readers take a column that a file lacks for NULL, so a partition with other columns would give wrong totals.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use tidewater_datasource::{StoredAs, StringLength, columns_of_files, modified_ns, retain_committed_in};
use tidewater_sql::{char_length, declare_like};
use tidewater_types::{ByteCount, Failure, FileLocation, InputFile};

use super::partitions::{unusable, visible_children};
use super::receipts::if_found;
use super::tasks::OutputLayout;

/// The columns come from an even sample of at most this many partitions, and of as many of their files.
const MAX_SAMPLED: usize = 1000;

/// Gives the stored columns of `result` the names and the types that they have in the `partitions` of `table`.
/// `is_padded` says whether the name of some folder at a level ends in a space.
pub(super) fn conform(
    table: &Path,
    partitions: Vec<&PathBuf>,
    is_padded: impl Fn(usize) -> bool,
    result: OutputLayout,
) -> Result<OutputLayout, Failure> {
    let refuse = |why: String| {
        Failure::invalid(format!(
            "the output folder {} {why}. A partition needs the folder's columns and types: change the query, or \
             write a new folder. CSV and JSON input take the option types",
            table.display()
        ))
    };
    let mut columns = columns_of_files(&sample_files(partitions)?)?;
    let mut fields = result.schema.fields().to_vec();
    for (level, &position) in result.partition_columns.iter().enumerate() {
        let is_declared = |it: &&Field| has_same_name(it, &fields[position]) && char_length(it).is_some();
        if let Some(column) = columns.iter().find(is_declared) {
            if let Some((own, wanted)) = char_length(&fields[position]).zip(char_length(column))
                && own != wanted
                && !is_padded(level)
            {
                let name = column.name();
                return Err(refuse(format!(
                    "has \"{name}\" as CHAR({wanted}), and the result has CHAR({own})"
                )));
            }
            // Without padding, the folder's values mean the same as plain text, so the result's need not change.
            let fit = if is_padded(level) { pad_like } else { declare_like };
            fit(Arc::make_mut(&mut fields[position]), column);
        }
    }
    // Some writers store the partition columns in the files too.
    let partition_fields = result.partition_fields();
    columns.retain(|column| !partition_fields.iter().any(|it| has_same_name(it, column)));
    if columns.is_empty() {
        return Ok(result);
    }
    let listed = Schema::new(columns.clone());
    columns.retain(|column| !tidewater_nested::is_field(&listed, column.name()));
    for (_, field) in fields.iter_mut().enumerate().filter(|(at, _)| !result.partition_columns.contains(at)) {
        let position = columns
            .iter()
            .position(|it| it.name() == field.name())
            .or_else(|| columns.iter().position(|it| has_same_name(it, field)))
            .ok_or_else(|| refuse(format!("has no column \"{}\"", field.name())))?;
        let column = columns.remove(position);
        if let Some((found, wanted)) = StoredAs::conflicting_units(field, &column) {
            let name = column.name();
            return Err(refuse(format!(
                "has \"{name}\" with the unit {wanted:?}, and the result has {found:?}"
            )));
        }
        let found = StoredAs::with_null_types(field);
        let wanted = with_types_for_nulls(column.data_type(), field.data_type());
        if !is_convertible(&found, &wanted) {
            return Err(refuse(format!("has \"{}\" as {wanted}, and the result has {found}", column.name())));
        }
        let [own, result] = [&column, &**field].map(|it| HashMap::<_, _>::from_iter(StoredAs::of_leaves(it)));
        let stored_as =
            |path: &str| *own.get(path).filter(|it| **it != Some(StoredAs::Null)).or(result.get(path))?;
        let mut fitted = StoredAs::mark_leaves(&column.clone().with_data_type(wanted), stored_as);
        // Readers heed a declared type only if every file has it. But one file's TIMESTAMP would speak for the others.
        if fitted.data_type() == field.data_type() && !fitted.data_type().is_temporal() {
            declare_like(&mut fitted, field);
        }
        pad_like(&mut fitted, &column);
        *field = fitted.into();
    }
    match columns.first() {
        Some(column) => Err(refuse(format!("has the column \"{}\", which the result lacks", column.name()))),
        None => Ok(OutputLayout { schema: Schema::new(fields), ..result }),
    }
}

/// Converts text to the `CHAR(n)` that the folder's column is, if it is one.
fn pad_like(field: &mut Field, column: &Field) {
    if let (Some(characters), DataType::Utf8) = (char_length(column), field.data_type()) {
        *field = StringLength { characters, is_padded: true }.apply_to(field.clone());
        declare_like(field, column);
    }
}

/// A part of the folder's column that has had no values takes the result's type.
fn with_types_for_nulls(column: &DataType, result: &DataType) -> DataType {
    let leaf = |own: &DataType, other: &DataType| Some(if own.is_null() { other } else { own }.clone());
    tidewater_nested::combine(column, result, &leaf).unwrap_or_else(|| column.clone())
}

fn has_same_name(one: &Field, other: &Field) -> bool {
    one.name().to_lowercase() == other.name().to_lowercase()
}

/// Whether the two types hold the same kind of value. Each value is checked when it is converted.
fn is_convertible(from: &DataType, to: &DataType) -> bool {
    use DataType::{Null, Time32, Time64, Timestamp};
    if from.is_nested() {
        return tidewater_nested::fits(from, to, &is_convertible);
    }
    from == to
        || from.is_numeric() && to.is_numeric()
        || matches!(
            (from, to),
            (Null, _) | (Timestamp(..), Timestamp(..)) | (Time32(_) | Time64(_), Time32(_) | Time64(_))
        )
}

fn sample_files(partitions: Vec<&PathBuf>) -> Result<Vec<InputFile>, Failure> {
    let mut paths = Vec::new();
    for partition in even_sample(&partitions) {
        let mut children = match visible_children(partition) {
            // A partition may be private to another user.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Vec::new(),
            children => children.map_err(|error| unusable(partition, &error))?,
        };
        retain_committed_in(partition, &mut children);
        paths.extend(children);
    }
    let is_text = |name: &str| {
        let name = name.to_lowercase();
        let inner = name.trim_end_matches(".gz").trim_end_matches(".zst");
        [".csv", ".tsv", ".json", ".jsonl", ".ndjson"].iter().any(|suffix| inner.ends_with(suffix))
    };
    if let Some((_, path)) = paths.iter().find(|(name, _)| is_text(name)) {
        let path = path.display();
        return Err(Failure::invalid(format!(
            "{path} is not Parquet, so its folder's partitions cannot be replaced"
        )));
    }
    let mut files = Vec::new();
    for (_, path) in even_sample(&paths) {
        let metadata = if_found(path.metadata()).map_err(|error| unusable(path, &error))?;
        if let (Some(metadata), Some(path)) = (metadata.filter(|it| it.is_file()), path.to_str()) {
            let location = FileLocation::Path { path: path.into(), modified_ns: modified_ns(&metadata) };
            files.push(InputFile::new(location, ByteCount(metadata.len())));
        }
    }
    Ok(files)
}

/// The sample has the first item and the last.
fn even_sample<T>(items: &[T]) -> impl Iterator<Item = &T> {
    let count = items.len().min(MAX_SAMPLED);
    (0..count).map(move |index| &items[index * (items.len() - 1) / (count - 1).max(1)])
}
