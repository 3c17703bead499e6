//! Detects folders that belong to a table format such as Delta Lake or Iceberg.
//!
//! Such a folder keeps the files of old versions and of failed writes, and records deleted rows elsewhere.
//! Only its metadata says which rows are current, so reading its Parquet files would give a wrong answer.
//! A listing is refused if any of its files lies below the root of such a table, even if that root is
//! above the path that was given. A single file that is named directly is read as it is.

use std::fmt::Display;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use tidewater_types::Failure;

/// A subfolder that marks its parent as the root of a table.
pub(super) struct TableMarker {
    pub format: &'static str,
    pub folder: &'static str,
    /// For a folder with an ordinary name, the test that one of its files must pass.
    pub required_file: Option<fn(&str) -> bool>,
}

/// How Iceberg's manifest lists and Paimon's snapshots start. Any number of other names may sort before them.
pub(super) const SNAPSHOT_PREFIX: &str = "snap";

const UUID_LENGTH: usize = 36;
const DELTA: &str = "a Delta Lake table";
const ICEBERG: &str = "an Iceberg table";

pub(super) static MARKERS: [TableMarker; 5] = [
    TableMarker { format: DELTA, folder: "_delta_log", required_file: None },
    TableMarker { format: "a Hudi table", folder: ".hoodie", required_file: None },
    TableMarker { format: ICEBERG, folder: "metadata", required_file: Some(is_iceberg_metadata) },
    TableMarker { format: "a Paimon table", folder: "snapshot", required_file: Some(is_paimon_snapshot) },
    TableMarker {
        format: "the output of Spark Structured Streaming",
        folder: "_spark_metadata",
        required_file: None,
    },
];

impl TableMarker {
    /// Whether a file of this name in the marker's folder shows that there is a table.
    pub fn is_confirmed_by(&self, name: &str) -> bool {
        self.required_file.is_none_or(|is_required| is_required(name))
    }
}

/// Returns the format of the table whose root is this local folder. It is for a caller that will delete files, so a
/// marker that cannot be looked up is an error.
pub fn table_format_at(root: &Path) -> io::Result<Option<&'static str>> {
    for marker in &MARKERS {
        let entries = match fs::read_dir(root.join(marker.folder)) {
            Ok(entries) => entries,
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
            // A folder with an ordinary name may be anybody's, far above the caller's own.
            Err(error) if error.kind() == ErrorKind::PermissionDenied && marker.required_file.is_some() => {
                continue;
            }
            Err(error) => return Err(error),
        };
        if marker.required_file.is_none() {
            return Ok(Some(marker.format));
        }
        for entry in entries {
            if marker.is_confirmed_by(&entry?.file_name().to_string_lossy()) {
                return Ok(Some(marker.format));
            }
        }
    }
    Ok(None)
}

/// Returns whether a file's path shows that it belongs to a table whose metadata is in a catalog.
pub fn is_catalog_data_file(path: &Path) -> bool {
    check_data_file(&path.to_string_lossy()).is_err()
}

/// Returns whether a folder's name alone shows a table format, whatever it holds.
pub fn is_table_format_folder(name: &str) -> bool {
    is_hive_acid_folder(name) || MARKERS.iter().any(|it| it.folder == name && it.required_file.is_none())
}

fn is_iceberg_metadata(name: &str) -> bool {
    name.ends_with(".metadata.json")
        || name.ends_with(".metadata.json.gz")
        || name == "version-hint.text"
        || (name.starts_with("snap-") && name.ends_with(".avro"))
        || is_iceberg_manifest(name)
}

/// Matches `UUID-m0.avro`.
fn is_iceberg_manifest(name: &str) -> bool {
    let parts = name.strip_suffix(".avro").and_then(|stem| stem.rsplit_once("-m"));
    parts.is_some_and(|(uuid, number)| uuid.len() >= UUID_LENGTH && is_number(number))
}

fn is_paimon_snapshot(name: &str) -> bool {
    name.strip_prefix("snapshot-").is_some_and(is_number)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Refuses a data file of the formats that keep their metadata in a catalog, which only names reveal.
pub(super) fn check_data_file(path: &str) -> Result<(), Failure> {
    let (folders, name) = path.rsplit_once('/').unwrap_or(("", path));
    if folders.split('/').any(is_hive_acid_folder) {
        return Err(refusal(path, "part of a Hive ACID table"));
    }
    if is_ducklake_file(name) {
        return Err(refusal(path, "part of a DuckLake table"));
    }
    Ok(())
}

/// Matches `base_0000005` and `delta_0000006_0000006_0000`, but not a date such as `base_20270101`.
fn is_hive_acid_folder(name: &str) -> bool {
    const WRITE_ID_DIGITS: usize = 7;
    let is_write_id = |part: &str| part.len() == WRITE_ID_DIGITS && is_number(part);
    let mut parts = name.strip_prefix("delete_").unwrap_or(name).split('_');
    matches!(parts.next(), Some("base" | "delta")) && parts.next().is_some_and(is_write_id)
}

/// Matches `ducklake-` followed by a UUID.
fn is_ducklake_file(name: &str) -> bool {
    let uuid = name.strip_prefix("ducklake-").and_then(|rest| rest.get(..UUID_LENGTH));
    uuid.is_some_and(|uuid| uuid.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'))
}

pub(super) fn refusal(location: impl Display, format: &str) -> Failure {
    let advice = match [DELTA, ICEBERG].contains(&format) {
        true => "Give that folder itself as the table's path",
        false => "The format is not supported, so export its current rows as plain Parquet first",
    };
    Failure::invalid(format!(
        "{location} is {format}. Reading its files directly could count rows that were deleted, overwritten or never \
         committed. {advice}"
    ))
}
