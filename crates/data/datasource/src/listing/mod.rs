//! Lists the data files of a path or an `s3://` location, with their current sizes and versions. This runs in the
//! client.
//!
//! The path may name a file, a folder with everything below it, or a glob. Only hidden names, empty files and
//! documentation such as `README.md` are skipped. Any other file that is neither Parquet nor CSV is refused, because
//! it may hold rows. So are a file that is reached by two paths, and a folder that belongs to a table format such as
//! Delta Lake.

mod local;
mod objects;
mod table_format;
mod wildcards;

use glob::{MatchOptions, Pattern};
use tidewater_parquet::MAGIC;
use tidewater_s3::S3Url;
use tidewater_types::{Failure, InputFile, InputFormat};

/// In S3, an export writes this marker before its files, and [`SUCCESS_MARKER`] after them.
pub const STARTED_MARKER: &str = "_STARTED";
pub const SUCCESS_MARKER: &str = "_SUCCESS";

const COMPRESSION_SUFFIXES: [&str; 10] =
    ["gz", "gzip", "zst", "bz2", "xz", "zip", "lz4", "deflate", "snappy", "br"];
const WILDCARDS: [char; 3] = ['*', '?', '['];
const SHELL_MATCH_OPTIONS: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

pub(crate) struct ListedFile {
    pub format: InputFormat,
    pub file: InputFile,
    /// The path as it was given or found, without the working folder.
    pub path: String,
}

/// Returns the files in the order of their names.
pub(crate) fn list(given: &str) -> Result<Vec<ListedFile>, Failure> {
    let mut found = match S3Url::parse(given)? {
        Some(url) => objects::list(&url)?,
        None => local::list(given)?,
    };
    found.sort_by_cached_key(|found| found.file.name());
    Ok(found)
}

/// As in Spark, the folder of a column whose name starts with `_` is not hidden.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Whether a path has a hidden part that the pattern does not spell out, such as the `_temporary` in
/// which Spark keeps the files of attempts that may never count.
fn is_hidden_by_wildcard(pattern: &str, path: &str) -> bool {
    let spells = |name: &str| {
        let matches = |part: &str| part == name || Pattern::new(part).is_ok_and(|part| part.matches(name));
        pattern.split('/').any(|part| is_hidden(part) && matches(part))
    };
    path.split('/').any(|name| is_hidden(name) && !spells(name))
}

fn lowercase_name(path: &str) -> String {
    path.rsplit('/').next().unwrap_or(path).to_lowercase()
}

/// Detects a file's format from its name, or else from its first bytes.
fn format_of(
    path: &str,
    start: impl FnOnce() -> Result<Vec<u8>, Failure>,
) -> Result<Option<InputFormat>, Failure> {
    if let Some(format) = format_by_suffix(path) {
        return Ok(Some(format));
    }
    let name = lowercase_name(path);
    if let Some((inner, suffix)) = name.rsplit_once('.')
        && COMPRESSION_SUFFIXES.contains(&suffix)
        && format_by_suffix(inner) == Some(InputFormat::Csv)
    {
        return Err(Failure::invalid(format!("{path} is compressed as a whole: unpack it first")));
    }
    Ok((start()? == MAGIC).then_some(InputFormat::Parquet))
}

fn format_by_suffix(path: &str) -> Option<InputFormat> {
    match lowercase_name(path).rsplit_once('.')?.1 {
        "parquet" | "parq" | "pq" => Some(InputFormat::Parquet),
        "csv" => Some(InputFormat::Csv),
        _ => None,
    }
}

/// Succeeds if a file that is neither Parquet nor CSV can be left out of a table without losing rows.
fn check_skippable(path: &str, size: u64) -> Result<(), Failure> {
    let name = lowercase_name(path);
    let stem = [".md", ".txt", ".rst"].iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(&name);
    if size == 0 || matches!(stem, "readme" | "license" | "notice" | "changelog") {
        return Ok(());
    }
    Err(Failure::invalid(format!(
        "{path} is not Parquet and its name does not end in .csv, and skipping it could lose rows. \
         Convert or rename it, or leave it out with a glob such as *.parquet or *.csv"
    )))
}
