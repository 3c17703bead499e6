//! From a path or an `s3://` location to its data files, each as it is now. This runs in the client.
//!
//! Either may name a file, a folder with all below it, or a glob. Below what was named, hidden names
//! are passed over, as are files that are neither Parquet nor CSV.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use glob::{MatchOptions, Pattern};
use tidewater_model::{ByteCount, Failure, Format, InputFile, Location};
use tidewater_s3::{ErrorKind, Listed, Url};

use crate::open::modified_ns;
use crate::parallel::{THREADS, in_parallel};
use crate::parquet::MAGIC;

/// In S3, an export writes this before its files, and [`SUCCESS`] after them.
pub const STARTED: &str = "_STARTED";
pub const SUCCESS: &str = "_SUCCESS";

/// Folders within folders. A loop of links ends here.
const DEEPEST_FOLDER: u32 = 32;
const WILDCARDS: [char; 3] = ['*', '?', '['];
const AS_A_SHELL: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

pub(crate) struct Found {
    pub format: Format,
    pub file: InputFile,
    /// Its path as it was given or found, without the working folder.
    pub path: String,
}

/// In the order of their names.
pub(crate) fn list(given: &str) -> Result<Vec<Found>, Failure> {
    let mut found = match Url::parse(given)? {
        Some(url) => list_objects(&url)?,
        None => list_files(given)?,
    };
    // A glob such as `**/*` matches a file both by itself and through its folder.
    found.sort_by_cached_key(|found| found.file.name());
    found.dedup_by(|one, other| one.file == other.file);
    Ok(found)
}

/// As in Spark, the folder of a column whose name starts with `_` is not hidden.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// By its name, or failing that by its first bytes. To pass over compressed data would lose rows.
fn format_of(
    path: &str,
    start: impl FnOnce() -> Result<Vec<u8>, Failure>,
) -> Result<Option<Format>, Failure> {
    let name = path.rsplit('/').next().unwrap_or(path).to_lowercase();
    match name.rsplit('.').take(2).collect::<Vec<_>>()[..] {
        ["parquet" | "parq" | "pq", _] => Ok(Some(Format::Parquet)),
        ["csv", _] => Ok(Some(Format::Csv)),
        ["gz" | "zst" | "bz2" | "xz" | "zip" | "lz4", "csv" | "parquet"] => {
            Err(Failure::invalid(format!("{path} is compressed as a whole: unpack it first")))
        }
        _ => Ok((start()? == MAGIC).then_some(Format::Parquet)),
    }
}

fn list_files(given: &str) -> Result<Vec<Found>, Failure> {
    let (mut found, path) = (Vec::new(), Path::new(given));
    if path.is_file() {
        found.push(pin_file(path, format_of_file(path)?.unwrap_or(Format::Csv))?);
    } else if path.exists() || !given.contains(WILDCARDS) {
        let passed_over = walk(path, 0, &mut found)?;
        if found.is_empty() && passed_over > 0 {
            return Err(Failure::invalid(format!("{given} holds no Parquet or CSV file")));
        }
    } else {
        let matches = glob::glob_with(given, AS_A_SHELL);
        for entry in matches.map_err(|error| Failure::invalid(format!("{given}: {error}")))? {
            let entry = entry.map_err(|error| unreadable(error.path(), error.error()))?;
            if !is_hidden_by_wildcard(given, &entry.to_string_lossy()) {
                walk(&entry, 0, &mut found)?;
            }
        }
        if found.is_empty() {
            return Err(Failure::invalid(format!("no Parquet or CSV file matches {given}")));
        }
    }
    Ok(found)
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

/// Adds the data files at or below `path`, and counts the other files.
fn walk(path: &Path, depth: u32, found: &mut Vec<Found>) -> Result<usize, Failure> {
    let metadata = fs::metadata(path).map_err(|error| unreadable(path, &error))?;
    if !metadata.is_dir() {
        let format = if metadata.is_file() { format_of_file(path)? } else { None };
        found.extend(format.map(|format| pin_file(path, format)).transpose()?);
        return Ok(format.is_none().into());
    }
    if depth == DEEPEST_FOLDER {
        return Err(Failure::invalid(format!("{} is too deep: its links may form a loop", path.display())));
    }
    let entries = fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|error| unreadable(path, &error))?;
    let shown = entries.iter().filter(|entry| !is_hidden(&entry.file_name().to_string_lossy()));
    shown.map(|entry| walk(&entry.path(), depth + 1, found)).sum()
}

fn format_of_file(path: &Path) -> Result<Option<Format>, Failure> {
    format_of(&path.to_string_lossy(), || {
        let mut start = Vec::new();
        let read = File::open(path).and_then(|file| file.take(MAGIC.len() as u64).read_to_end(&mut start));
        read.map(|_| start).map_err(|error| unreadable(path, &error))
    })
}

fn pin_file(path: &Path, format: Format) -> Result<Found, Failure> {
    // Workers do not share the client's working folder.
    let absolute: PathBuf = std::path::absolute(path).map_err(|error| unreadable(path, &error))?;
    let metadata = fs::metadata(path).map_err(|error| unreadable(path, &error))?;
    let name =
        absolute.to_str().ok_or_else(|| Failure::invalid(format!("{} is not UTF-8", path.display())))?;
    let location = Location::Path { path: name.into(), modified_ns: modified_ns(&metadata) };
    let file = InputFile { location, size: ByteCount(metadata.len()), cuts: Vec::new() };
    Ok(Found { format, file, path: path.to_string_lossy().into() })
}

fn unreadable(path: &Path, error: &io::Error) -> Failure {
    Failure::invalid(match error.kind() {
        io::ErrorKind::NotFound => format!("{} does not exist", path.display()),
        _ => format!("cannot read {}: {error}", path.display()),
    })
}

fn list_objects(url: &Url) -> Result<Vec<Found>, Failure> {
    let key = url.key();
    let listed = match key.find(WILDCARDS) {
        Some(wildcard) => url.list_from(&key[..wildcard]),
        None => url.list(),
    };
    // An object's own name lists nothing, and some may read an object who may not list its bucket.
    let may_be_an_object = match &listed {
        Ok(listed) => listed.is_empty(),
        Err(error) => error.kind == ErrorKind::Refused,
    };
    if may_be_an_object && !key.is_empty() {
        match url.head() {
            Ok(object) => return Ok(Vec::from_iter(pin_object(object.into(), Some(Format::Csv))?)),
            Err(error) if error.kind == ErrorKind::Unavailable => return Err(error.of_argument()),
            Err(_) => {}
        }
    }
    let matched = matching(url, listed.map_err(tidewater_s3::Error::of_argument)?)?;
    let shares = in_parallel(matched.chunks(matched.len().div_ceil(THREADS).max(1)), |share| {
        share.iter().map(|listed| pin_object(listed.clone(), None)).collect::<Result<Vec<_>, _>>()
    });
    let found: Vec<Found> = shares?.into_iter().flatten().flatten().collect();
    if found.is_empty() {
        return Err(Failure::invalid(format!("no Parquet or CSV file is at {url}")));
    }
    Ok(found)
}

/// The objects that a folder or a glob stands for, unless one is part of an export that has not ended.
fn matching(url: &Url, mut listed: Vec<Listed>) -> Result<Vec<Listed>, Failure> {
    fn folder(listed: &Listed) -> &str {
        listed.url.key().strip_suffix(listed.url.name()).unwrap_or_default()
    }
    let folders_with = |name| listed.iter().filter(move |listed| listed.url.name() == name).map(folder);
    let ended: HashSet<&str> = folders_with(SUCCESS).collect();
    let unended: HashSet<String> =
        folders_with(STARTED).filter(|folder| !ended.contains(folder)).map(String::from).collect();

    let pattern = Pattern::new(url.key()).map_err(|error| Failure::invalid(format!("{url}: {error}")))?;
    listed.retain(|Listed { url: object, size, .. }| {
        let key = object.key();
        let mut ends = key.match_indices('/').map(|(slash, _)| slash).chain([0, key.len()]);
        // Tools stand an empty object in for a folder.
        *size > 0
            && ends.any(|end| pattern.matches_with(&key[..end], AS_A_SHELL))
            && !is_hidden_by_wildcard(url.key(), key)
    });
    match listed.iter().find(|listed| unended.contains(folder(listed))) {
        Some(part) => Err(Failure::invalid(format!(
            "{} is part of an output that is not whole: it has no {SUCCESS} beside it yet",
            part.url
        ))),
        None => Ok(listed),
    }
}

/// `otherwise` is the format of an object that shows none.
fn pin_object(listed: Listed, otherwise: Option<Format>) -> Result<Option<Found>, Failure> {
    let object = listed.pin().map_err(tidewater_s3::Error::of_argument)?;
    let path = object.url.to_string();
    let format = format_of(&path, || {
        let mut start = vec![0; object.size.min(MAGIC.len() as u64) as usize];
        object.read(0, &mut start).map(|()| start).map_err(tidewater_s3::Error::of_argument)
    })?;
    let location = Location::Object { url: path.as_str().into(), etag: object.etag.into() };
    let file = InputFile { location, size: ByteCount(object.size), cuts: Vec::new() };
    Ok(format.or(otherwise).map(|format| Found { format, file, path }))
}
