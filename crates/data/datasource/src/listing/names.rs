//! What the name of a file says about it: whether it is hidden, and which format it has.

use std::collections::HashSet;

use glob::{MatchOptions, Pattern};
use tidewater_parquet::MAGIC;
use tidewater_types::{Failure, FileId, InputFile, InputFormat};

/// In S3, an export writes this marker before its files, and [`SUCCESS_MARKER`] after them.
pub const STARTED_MARKER: &str = "_STARTED";
pub const SUCCESS_MARKER: &str = "_SUCCESS";

const READABLE_COMPRESSION: [&str; 4] = ["gz", "gzip", "zst", "zstd"];
const OTHER_COMPRESSION: [&str; 7] = ["bz2", "xz", "zip", "lz4", "deflate", "snappy", "br"];
pub(crate) const WILDCARDS: [char; 3] = ['*', '?', '['];
const SHELL_MATCH_OPTIONS: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

#[derive(Clone)]
pub(super) struct ListedFile {
    pub format: InputFormat,
    pub file: InputFile,
    /// The path as it was given or found, without the working folder.
    pub path: String,
    /// Whether its folder has the commit markers of Databricks, or the listing could not have seen them.
    pub may_be_beside_commits: bool,
    /// Present for an [unfinished upload](format_of_upload), which must be pruned and never read.
    pub refusal: Option<Failure>,
}

/// Returns whether a file's name is one that an export writes. Spark's names start with `part-` too.
pub fn is_exported_file_name(name: &str) -> bool {
    let stem = name.strip_prefix("part-").and_then(|name| name.strip_suffix(".parquet"));
    let is_index = |text: &str| text.len() >= 6 && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_id = |text: &str| text.parse::<FileId>().is_ok_and(|id| id.to_string() == text);
    stem.and_then(|stem| stem.split_once('-')).is_some_and(|(index, id)| is_index(index) && is_id(id))
}

/// A file without rows that `recover` adds to a table's folder. It has the table's columns, and declares their types for all
/// the files beside it, which an older release may have written.
pub const SCHEMA_PART: &str = "part-empty.parquet";

/// Returns whether an export can have written a file at this path within its folder.
pub fn is_exported_path(path: &str) -> bool {
    let mut names = path.rsplit('/');
    names.next().is_some_and(is_exported_file_name) && names.all(|folder| folder.contains('='))
}

/// Returns the paths that an export has listed in [`SUCCESS_MARKER`]. Spark replaces the marker when it appends to a
/// folder, but not by a multipart upload.
pub(super) fn exported_paths(marker: &str) -> Option<HashSet<&str>> {
    marker.lines().all(is_exported_path).then(|| marker.lines().collect())
}

/// As in Spark, the folder of a column whose name starts with `_` is not hidden.
pub(super) fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// A file is no partition, so an `=` in its name makes no difference.
pub(super) fn is_hidden_file(name: &str) -> bool {
    name.starts_with(['.', '_'])
}

/// Whether a part of a glob matches this file's name without spelling out what hides it.
pub(super) fn skips_file(part: &str, name: &str) -> bool {
    is_hidden_file(name) && !is_hidden_file(part)
}

/// Parses the part of a glob between two slashes.
pub(super) fn parse_glob_part(part: &str) -> Result<Pattern, String> {
    // A shell and Spark take `[^a]` for any character but `a`, and the library for `^` or `a`.
    if part.contains("[^") {
        return Err("[^ is ambiguous in a glob: write [!a] for any character but a".into());
    }
    Pattern::new(part).map_err(|error| error.to_string())
}

/// Whether one part of a glob matches a name. It must spell out what makes a name hidden, such as the `_temporary` in
/// which Spark keeps the files of attempts that may never count.
pub(super) fn matches_name(part: &Pattern, name: &str) -> bool {
    part.matches_with(name, SHELL_MATCH_OPTIONS) && (!is_hidden(name) || is_hidden(part.as_str()))
}

fn lowercase_name(path: &str) -> String {
    path.rsplit('/').next().unwrap_or(path).to_lowercase()
}

/// Detects a file's format from its name, or else from its first bytes. `stated` is the user's word for all the
/// files that are not documentation.
pub(super) fn format_of(
    path: &str,
    size: u64,
    stated: Option<InputFormat>,
    start: impl FnOnce() -> Result<Vec<u8>, Failure>,
) -> Result<Option<InputFormat>, Failure> {
    let name = lowercase_name(path);
    let (inner, suffix) = name.rsplit_once('.').unwrap_or((&name, ""));
    let inner_format = format_by_suffix(inner).filter(|&format| format != InputFormat::Parquet);
    if OTHER_COMPRESSION.contains(&suffix) && inner_format.is_some() {
        return Err(Failure::invalid(format!(
            "{path} is compressed, and only gzip and zstd are supported: decompress it first"
        )));
    }
    let named = if READABLE_COMPRESSION.contains(&suffix) { inner_format } else { format_by_suffix(&name) };
    Ok(match (stated, named) {
        (_, Some(named)) => Some(stated.unwrap_or(named)),
        (Some(stated), None) => check_skippable(path, size).is_err().then_some(stated),
        (None, None) => (start()? == MAGIC).then_some(InputFormat::Parquet),
    })
}

pub(super) fn format_by_suffix(path: &str) -> Option<InputFormat> {
    match lowercase_name(path).rsplit_once('.')?.1 {
        "parquet" | "parq" | "pq" => Some(InputFormat::Parquet),
        "csv" | "tsv" => Some(InputFormat::Csv),
        "json" | "jsonl" | "ndjson" => Some(InputFormat::Json),
        _ => None,
    }
}

pub(super) fn parse_format(name: &str) -> Option<InputFormat> {
    format_by_suffix(&format!(".{name}"))
}

/// For a file of no known format. If its name is like `a.csv.part`, this returns the format that it will have, and the error of a
/// query that needs it. It returns `None` if the file can be skipped.
pub(super) fn format_of_upload(path: &str, size: u64) -> Result<Option<(InputFormat, Failure)>, Failure> {
    let Err(refusal) = check_skippable(path, size) else { return Ok(None) };
    match lowercase_name(path).split('.').skip(1).find_map(parse_format) {
        Some(format) => Ok(Some((format, refusal))),
        None => Err(refusal),
    }
}

/// Succeeds if a file of no known format can be left out of a table without losing rows.
pub(super) fn check_skippable(path: &str, size: u64) -> Result<(), Failure> {
    let name = lowercase_name(path);
    let stem = [".md", ".txt", ".rst"].iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(&name);
    if size == 0 || matches!(stem, "readme" | "license" | "notice" | "changelog") {
        return Ok(());
    }
    Err(Failure::invalid(format!(
        "{path} is not Parquet and its name does not end in .csv or .json, and skipping it could lose rows. \
         Give the format after the path, as in PATH#format=csv, or leave the file out with a glob such as *.parquet"
    )))
}
