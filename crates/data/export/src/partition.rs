//! The names of Hive-style partition folders, such as `day=2027-01-01/city=Oslo`.
//!
//! Names are escaped as Hive and Spark escape them. Different values always get different names.

use std::fmt::Write;

use arrow::array::{Array, ArrayRef};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tidewater_datasource::HIVE_NULL;
use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_128;

const ESCAPED: &str = "\"#%'*/:=?\\{[]^";
/// The longest name that Linux's file systems allow.
const MAX_FOLDER_NAME_BYTES: usize = 255;
/// A key in a column's metadata. A lake table's columns lack it, and so do those of a folder whose names have no offset.
const OFFSET_IN_NAMES: &str = "tidewater.offset_in_names";
/// A key in a schema's metadata.
const PLAIN_NAMES: &str = "tidewater.plain_folder_names";
const MAX_PLAIN_LETTERS: usize = 64;

/// The value of each partition column as text, or `None` for NULL.
pub type PartitionValues = Vec<Option<String>>;

/// Returns the positions of the partition columns, or the reason why the result cannot be partitioned by them.
pub fn check_partition_columns(schema: &Schema, names: &[String]) -> Result<Vec<usize>, Failure> {
    let mut positions = Vec::new();
    for name in names {
        let refuse = |why: &str| Failure::invalid(format!("cannot partition by \"{name}\": {why}"));
        let matches = |field: &&str| field.to_lowercase() == name.to_lowercase();
        let columns: Vec<&str> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        let position = match columns.iter().copied().filter(matches).count() {
            0 => return Err(refuse(&format!("the result's columns are {}", columns.join(", ")))),
            1 => columns.iter().position(matches).expect("one matches"),
            _ => return Err(refuse("the result has several columns of that name")),
        };
        let data_type = schema.field(position).data_type();
        if !has_exact_text(data_type) {
            return Err(refuse(&format!("a folder's name cannot hold a {data_type}. Cast it in the query")));
        } else if name.is_empty() || name.starts_with(['_', '.']) && !has_plain_folder_names(schema) {
            return Err(refuse("readers skip folders whose names start with _ or a dot. Rename it with AS"));
        } else if positions.contains(&position) {
            return Err(refuse("it is given twice"));
        }
        positions.push(position);
    }
    if !names.is_empty() && positions.len() == schema.fields().len() {
        return Err(Failure::invalid("cannot partition by every column, since the files would have none"));
    }
    Ok(positions)
}

fn has_exact_text(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date32, Decimal128, Timestamp, Utf8};
    data_type.is_integer() || matches!(data_type, Boolean | Utf8 | Date32 | Timestamp(..) | Decimal128(..))
}

/// Formats one value. A timestamp is written in UTC.
pub(crate) fn format_value(column: &ArrayRef, row: usize) -> Result<Option<String>, ArrowError> {
    if column.is_null(row) {
        return Ok(None);
    }
    let mut value = column.slice(row, 1);
    if let DataType::Timestamp(unit, Some(_)) = value.data_type() {
        value = cast(&value, &DataType::Timestamp(*unit, None))?;
    }
    let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f"));
    ArrayFormatter::try_new(&value, &options)?.value(0).try_to_string().map(Some)
}

/// Makes the folders of a timestamp column end in `Z`. Readers take a time without an offset for their own local time.
pub fn with_offset_in_names(column: Field) -> Field {
    column.with_metadata([(OFFSET_IN_NAMES, "true")])
}

pub fn has_offset_in_names(column: &Field) -> bool {
    column.metadata().contains_key(OFFSET_IN_NAMES)
}

/// Keeps whatever a URI might escape out of the names of folders. A Delta table needs that, because its engines escape differently
/// and compare paths as text. Its readers get the values from the log.
pub fn with_plain_folder_names(mut schema: Schema) -> Schema {
    schema.metadata.insert(PLAIN_NAMES, "true");
    schema
}

pub(crate) fn has_plain_folder_names(schema: &Schema) -> bool {
    schema.metadata().contains_key(PLAIN_NAMES)
}

/// If anything had to be left out, a hash keeps the names of different values apart.
pub(crate) fn plain_folder_name(column: &str, value: Option<&str>) -> String {
    let plain = |text: &str| -> String {
        let letter = |it: char| if it.is_ascii_alphanumeric() || ".-".contains(it) { it } else { '_' };
        text.chars().map(letter).take(MAX_PLAIN_LETTERS).collect()
    };
    let mut name = format!("{}={}", plain(column), plain(value.unwrap_or(HIVE_NULL)));
    if name.starts_with(['_', '.']) {
        // VACUUM would skip a hidden folder.
        name.insert(0, 'p');
    }
    match value {
        Some(text) if text == HIVE_NULL || plain(text) != text => {
            format!("{name}={:032x}", xxh3_128(text.as_bytes()))
        }
        _ => name,
    }
}

/// The name of the folder for a value of a partition column, escaped as Hive does it.
pub fn folder_name(column: &Field, value: Option<&str>) -> Result<String, Failure> {
    let offset = if has_offset_in_names(column) { "Z" } else { "" };
    let column = column.name();
    let value = match value {
        None => HIVE_NULL.into(),
        // This string is Hive's name for NULL, so one of its characters is escaped to tell them apart.
        Some(HIVE_NULL) => HIVE_NULL.replacen('_', "%5F", 1),
        Some(text) => escape(text) + offset,
    };
    match format!("{}={value}", escape(column)) {
        name if name.len() <= MAX_FOLDER_NAME_BYTES => Ok(name),
        name => Err(Failure::data(format!(
            "a value of \"{column}\" is too long for a folder's name: {name:.60}…"
        ))
        .because(tidewater_types::Cause::Undeliverable)),
    }
}

fn escape(text: &str) -> String {
    let mut escaped = String::new();
    for letter in text.chars() {
        if letter.is_ascii_control() || ESCAPED.contains(letter) {
            write!(escaped, "%{:02X}", letter as u8).expect("a string has room");
        } else {
            escaped.push(letter);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_names_differ_and_need_no_escapes() {
        let long = ["a", "b"].map(|last| "ø".repeat(300) + last);
        let values = [HIVE_NULL, "", "Troms_", "Tromsø", "Tromsö", "a/b %2F", &long[0], &long[1]];
        let names = values.map(Some).into_iter().chain([None]).map(|value| plain_folder_name("år", value));
        let names = std::collections::BTreeSet::from_iter(names);
        assert_eq!(names.len(), values.len() + 1);
        for name in names {
            assert!(name.starts_with("p_r=") && name.len() <= MAX_FOLDER_NAME_BYTES, "{name}");
            assert!(name.chars().all(|it| it.is_ascii_alphanumeric() || "._-=".contains(it)), "{name}");
        }
    }

    #[test]
    fn every_value_comes_back_from_its_folders_name() {
        for value in [None, Some(HIVE_NULL), Some(""), Some("a/b=c%2F"), Some(".."), Some("Tromsø \n06:00")]
        {
            let name = folder_name(&Field::new("a=b", DataType::Utf8, true), value).unwrap();
            assert!(!name.contains(['/', '\n']), "{name}");
            assert_eq!(
                tidewater_datasource::parse_partition_folder(&name),
                Some(("a=b".into(), value.map(String::from)))
            );
        }
        assert!(folder_name(&Field::new("k", DataType::Utf8, true), Some(&"x".repeat(254))).is_err());
    }
}
