//! Hive-style partition columns, whose values are in folder names such as `day=2027-01-01/city=Oslo/`.
//!
//! The client infers their names and types. A worker parses each value from the file's own path, so partition values
//! do not make a plan larger. A file that is under no folder of a column has its own values, or NULL.
//!
//! As in Spark, a folder that the listing finds overrides a file's column of that name, and one in the path that was
//! given does not. The latter then gives a default, for a file that lacks the column.
//!
//! The files of an explicit list or of a lake table carry their partition values instead.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, Date32Array, DictionaryArray, Int32Array, TimestampMicrosecondArray,
    new_null_array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit};
use bytes::Bytes;
use tidewater_fileio::{Result, ScanError, corrupt};
use tidewater_types::format;
use tidewater_types::{Failure, InputFile, PartitionColumns, ReadOptions};

use crate::text::parse_stated;

pub const HIVE_NULL: &str = "__HIVE_DEFAULT_PARTITION__";
/// How other writers name the folder of NULL. In a column of text, these are ordinary values.
pub(crate) const NULL_WORDS: [&str; 3] = ["NULL", "null", "None"];

/// A partition column whose name starts like this has the location of its file.
pub(crate) const FILE_NAME_PREFIX: &str = "input_file_name()";

/// A file's location as Spark gives it.
fn uri_of(name: &str) -> String {
    let escape = |it: char| match it.is_ascii_control() || " \"#%<>?[\\]^`{|}".contains(it) {
        true => format!("%{:02X}", it as u8),
        false => it.into(),
    };
    let scheme = if name.starts_with('/') { "file://" } else { "" };
    scheme.to_owned() + &String::from_iter(name.chars().map(escape))
}

/// Returns the partition names and values in a file's path, starting with the outermost folder.
pub(crate) fn partition_values(path: &str) -> impl Iterator<Item = (String, Option<String>)> {
    let mut folders = Vec::new();
    for name in path.rsplit_once('/').map_or("", |(folders, _)| folders).split('/') {
        match name {
            "" | "." => {}
            // A relative path is joined to the working folder, which it may then leave.
            ".." => _ = folders.pop(),
            _ => folders.push(name),
        }
    }
    folders.into_iter().filter_map(parse_partition_folder).filter(|(name, _)| !name.is_empty())
}

/// Returns the column and the value in a folder's name. Writers differ in what they escape, so folders must be
/// compared in this form.
pub fn parse_partition_folder(name: &str) -> Option<(String, Option<String>)> {
    let (column, value) = name.split_once('=')?;
    Some((unescape(column), (value != HIVE_NULL).then(|| unescape(value))))
}

/// Decodes percent escapes. Text that would not decode to UTF-8 was never escaped, and is kept as it is.
fn unescape(text: &str) -> String {
    percent_encoding::percent_decode_str(text).decode_utf8().map_or_else(|_| text.into(), String::from)
}

/// Refuses `Day=1` beside `day=2`. As two columns, each would be NULL for the other's rows.
pub(crate) fn check_names(names: &[String]) -> Result<(), Failure> {
    let mut seen = HashMap::new();
    for name in names {
        if let Some(other) = seen.insert(name.to_lowercase(), name) {
            return Err(Failure::invalid(format!(
                "the partition columns \"{other}\" and \"{name}\" differ only in case: \
                 rename the folders to use one spelling"
            )));
        }
    }
    Ok(())
}

/// A partition column's value as text, or `None` for NULL.
pub(crate) type ValueText = Option<String>;

/// Encodes [`InputFile::partition_values`]: the name of each column, and its value as text or `None` for NULL. A
/// partition column that is left out is read from the file.
pub fn encode_partition_values(values: &[(&str, Option<String>)]) -> Bytes {
    if values.is_empty() {
        return Bytes::new();
    }
    format::encode_oldest(values).into_boxed_slice().into()
}

pub(crate) fn add_value(file: &mut InputFile, column: &str, value: String) {
    let mut values: Vec<(String, ValueText)> = match file.partition_values.is_empty() {
        true => Vec::new(),
        false => format::decode(&file.partition_values).expect("this process has encoded them"),
    };
    values.push((column.into(), Some(value)));
    file.partition_values = format::encode_oldest(&values).into();
}

/// Makes a file carry its folders' values, with the local times of these columns as instants.
pub(crate) fn with_instants(
    mut file: InputFile,
    columns: &[String],
    zone: &str,
) -> Result<InputFile, Failure> {
    let name = file.name();
    let mut values = Vec::from_iter(partition_values(&name));
    for (column, value) in &mut values {
        if let Some(text) =
            value.as_mut().filter(|_| columns.iter().any(|it| it.to_lowercase() == column.to_lowercase()))
        {
            let refusal =
                || Failure::data(format!("{name}: its partition value {text:?} is not an instant in {zone}"));
            *text = crate::text::instant_in(text, zone).ok_or_else(refusal)?;
        }
    }
    file.partition_values = format::encode_oldest(&values).into();
    Ok(file)
}

/// Returns, for each wanted column that is a partition column of this file, its value as text.
pub(crate) fn texts(
    file: &InputFile,
    wanted: &Schema,
    columns: &PartitionColumns,
) -> Result<Vec<Option<ValueText>>> {
    let values: Vec<(String, ValueText)> = if !file.partition_values.is_empty() {
        format::decode(&file.partition_values).map_err(|_| corrupt("its partition values are invalid"))?
    } else if columns.are_listed || columns.names.is_empty() {
        Vec::new()
    } else {
        partition_values(&file.name()).collect()
    };
    let text = |name: &String| {
        if name.starts_with(FILE_NAME_PREFIX) && columns.names.contains(name) {
            return Some(Some(uri_of(&file.name())));
        }
        let is_named = |column: &String| match columns.are_listed {
            true => column == name,
            // The files may spell the column in another case than the folders.
            false => {
                columns.names.contains(name)
                    && (column == name || column.to_lowercase() == name.to_lowercase())
            }
        };
        // If several folders name the column, the innermost one applies.
        values.iter().rfind(|(column, _)| is_named(column)).map(|(_, value)| value.clone())
    };
    Ok(wanted.fields().iter().map(|field| text(field.name())).collect())
}

/// Returns, for each wanted column that a folder of this file names, the value that it has if the file lacks it.
pub(crate) fn folder_defaults(
    file: &InputFile,
    wanted: &Schema,
    columns: &PartitionColumns,
    options: &ReadOptions,
) -> Vec<Option<ValueText>> {
    let mut folders = Vec::new();
    // Spark takes no value from a folder that is not a partition of the table.
    if !columns.are_listed && !options.values.follows_spark {
        folders.extend(partition_values(&file.name()));
    }
    let text = |name: &String| {
        let innermost_first = folders.iter().rev().map(|(column, _)| column.as_str());
        options.find_column(innermost_first, name).map(|depth| folders[folders.len() - 1 - depth].1.clone())
    };
    wanted.fields().iter().map(|field| text(field.name())).collect()
}

/// Parses the result of [`texts`] into arrays of one row.
pub(crate) fn parse(texts: &[Option<ValueText>], wanted: &Schema) -> Result<Vec<Option<ArrayRef>>> {
    let columns = texts.iter().zip(wanted.fields());
    columns.map(|(text, column)| text.as_ref().map(|text| parse_one(text, column)).transpose()).collect()
}

pub(crate) fn parse_one(text: &ValueText, column: &Field) -> Result<ArrayRef> {
    if let Some(value) = text.as_ref().and_then(|text| parse_remote_year(text, column.data_type())) {
        return Ok(value);
    }
    parse_stated(BinaryArray::from_iter([text.as_ref()]), column.data_type()).or_else(|_| {
        let text = text.as_deref().unwrap_or_default();
        if NULL_WORDS.contains(&text) {
            return Ok(new_null_array(column.data_type(), 1));
        }
        let message = format!("its partition value {text:?} is not of type {}", column.data_type());
        Err(ScanError::InvalidData(message).in_column(column.name()))
    })
}

/// Parses a date or a timestamp whose year has a sign, as Spark writes those before 0 and after 9999.
fn parse_remote_year(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    /// The calendar repeats itself after this many years.
    const CYCLE_YEARS: i64 = 400;
    const CYCLE_DAYS: i128 = 146_097;
    let units_per_day = match data_type {
        DataType::Date32 => 1,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 86_400_000_000,
        _ => return None,
    };
    let (digits, rest) =
        text.strip_prefix(['+', '-'])?.split_once('-').filter(|(digits, _)| digits.len() >= 4)?;
    let since_2000 = i64::from(text[..=digits.len()].parse::<i32>().ok()?) - 2000;
    let near = format!("{}-{rest}", 2000 + since_2000.rem_euclid(CYCLE_YEARS));
    let near = parse_stated(BinaryArray::from_iter_values([near]), data_type).ok()?;
    let near = cast(&near, &DataType::Int64).ok()?.as_primitive::<Int64Type>().value(0);
    let value =
        i128::from(near) + i128::from(since_2000.div_euclid(CYCLE_YEARS)) * CYCLE_DAYS * units_per_day;
    Some(match data_type {
        DataType::Date32 => Arc::new(Date32Array::from_value(value.try_into().ok()?, 1)),
        _ => Arc::new(
            TimestampMicrosecondArray::from_value(value.try_into().ok()?, 1)
                .with_data_type(data_type.clone()),
        ),
    })
}

/// Returns an array that repeats `value` for `rows` rows.
pub(crate) fn repeat(value: &ArrayRef, rows: usize) -> ArrayRef {
    let first = if value.is_null(0) { Int32Array::new_null(rows) } else { Int32Array::from_value(0, rows) };
    match value.data_type() {
        DataType::Utf8 if !value.is_null(0) => Arc::new(DictionaryArray::new(first, value.clone())),
        _ => take(value, &first, None).expect("an array of one row"),
    }
}

#[cfg(test)]
mod tests {
    use arrow::util::display::array_value_to_string;
    use tidewater_types::{ByteCount, FileLocation};

    use super::*;

    #[track_caller]
    fn check(folders: [&str; 2], kind: &str, values: [&str; 2]) {
        let paths = folders.map(|folder| format!("/lake/{folder}/k=not a folder.parquet"));
        let columns = crate::partition_types::folder_columns("/lake", paths.iter().map(String::as_str));
        let columns =
            Vec::from_iter(columns.iter().map(|it| Field::new(&it.name, it.data_type().unwrap(), true)));
        let schema = Schema::new(columns.clone());
        let partitions = PartitionColumns { names: vec!["k".into()], ..PartitionColumns::default() };
        let value = |path| {
            let file = InputFile::new(FileLocation::unversioned(path), ByteCount(0));
            parse(&texts(&file, &schema, &partitions).unwrap(), &schema).unwrap().remove(0).unwrap()
        };
        let show = |path: String| match value(path) {
            null if null.is_null(0) => "NULL".into(),
            value => array_value_to_string(&value, 0).unwrap(),
        };
        assert_eq!((columns.len(), &*columns[0].data_type().to_string()), (1, kind));
        assert_eq!(paths.map(show), values);
    }

    #[test]
    fn a_value_is_typed_only_where_that_loses_nothing() {
        check(["k=2027-01-01", "k=__HIVE_DEFAULT_PARTITION__"], "Date32", ["2027-01-01", "NULL"]);
        check(["k=-7", "k=0"], "Int64", ["-7", "0"]);
        check(["k=1/k=2", "k=3"], "Int64", ["2", "3"]);
        check(["k=true", "k=false"], "Boolean", ["true", "false"]);
        check(
            ["k=2027-01-01 06%3A00%3A00", "k=2027-01-02"],
            "Timestamp(µs)",
            ["2027-01-01T06:00:00", "2027-01-02T00:00:00"],
        );
        for values in [["NO", "T"], ["1.10", "1.1"], ["007", "7"], ["+47", "47"], ["", "1"], ["100%", "%FF"]]
        {
            check([&format!("k={}", values[0]), &format!("k={}", values[1])], "Utf8", values);
        }
        check(["k=2027-01-1", "k=2027-01-01"], "Utf8", ["2027-01-1", "2027-01-01"]);
        check(["k=2027-01-01%20", "k=2027-01-01"], "Utf8", ["2027-01-01 ", "2027-01-01"]);
        check(["k=a%2Fb=c", "k=Troms%C3%B8+"], "Utf8", ["a/b=c", "Tromsø+"]);
    }
}
