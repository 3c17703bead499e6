//! The version of the log file's framing, which is recorded in the name of a file beside the log.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// The name of an empty file that states how the log is divided into records. Earlier numbers are those of builds before
/// release 0.2.0. What a record holds has a format version of its own, so this number need not change again.
pub(crate) const FORMAT_MARKER: &str = "format-8";

/// Marks the logs in this folder as having this version's format.
pub(crate) fn mark_format(folder: &Path) -> io::Result<()> {
    File::create(folder.join(FORMAT_MARKER)).map(drop)
}

/// Whether the log's folder has the marker of another format, and not that of this one. A marker that is missing or
/// cannot be listed is treated as damage instead.
pub(crate) fn is_marked_as_other_format(log: &Path) -> bool {
    let entries = log.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten().flatten();
    let names = Vec::from_iter(entries.map(|entry| entry.file_name()));
    names.iter().any(|name| name.as_encoded_bytes().starts_with(b"format-"))
        && !names.iter().any(|name| name == FORMAT_MARKER)
}

pub(crate) fn other_version(log: &Path) -> io::Error {
    io::Error::other(format!(
        "{} was written by a version of Tidewater with another format, and folders from before release 0.2.0 cannot \
         be upgraded: run that version to `table get` what you need, and give this one an empty folder",
        log.display()
    ))
}
