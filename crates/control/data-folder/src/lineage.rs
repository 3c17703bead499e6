//! What a data folder itself shows about whether its log may lack entries that its worker once acknowledged.
//!
//! Two kinds of empty file beside the log record that:
//!
//! - `cut` is created before a damaged log is cut short, because the rest passes every checksum.
//! - `origin-ID` identifies the very file that the worker writes, by what no program can copy: its inode number and
//!   its birth time. A restore that overwrites files in place keeps both, so the name also has the change time of
//!   the format marker, which the worker never touches. A snapshot of a whole device cannot be told from the original.
//!
//! Both kinds of doubt last until the worker has caught up, however often it restarts.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use tidewater_sys::sync_folder;

use crate::folder::{DataFolderLayout, names_in};
use crate::format::FORMAT_MARKER;

const CUT_MARKER: &str = "cut";
const ORIGIN_PREFIX: &str = "origin-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogLineage {
    /// Nothing shows that the log lacks anything. Release 0.3.0 and earlier ones recorded no origin.
    Original,
    /// The log is a copy, which may be an old one.
    Copy,
    /// The log is the start of a damaged one.
    Cut,
}

impl LogLineage {
    pub fn of(layout: &DataFolderLayout) -> io::Result<Self> {
        let folder = layout.log_folder();
        if folder.join(CUT_MARKER).try_exists()? {
            return Ok(Self::Cut);
        }
        let origins = origin_markers(&folder)?;
        let own = origin_marker(&layout.log())?.into_os_string();
        let is_own =
            |marker: &PathBuf| marker.as_os_str().as_encoded_bytes().starts_with(own.as_encoded_bytes());
        let is_original = origins.is_empty() || origins.iter().any(is_own);
        Ok(if is_original { Self::Original } else { Self::Copy })
    }
}

pub(crate) fn mark_cut(folder: &Path) -> io::Result<()> {
    File::create(folder.join(CUT_MARKER))?;
    sync_folder(folder)
}

/// Marks a file as original under any name in its folder. The caller syncs the folder.
pub(crate) fn mark_original(log: &Path) -> io::Result<()> {
    File::create(origin_marker(log)?).map(drop)
}

/// Removes every marker but the one that [`mark_original`] made for this log.
pub(crate) fn remove_other_markers(layout: &DataFolderLayout) -> io::Result<()> {
    let folder = layout.log_folder();
    let own = origin_marker(&layout.log())?;
    let origins = origin_markers(&folder)?.into_iter().filter(|marker| *marker != own);
    origins.chain([folder.join(CUT_MARKER)]).try_for_each(|marker| match fs::remove_file(marker) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    })
}

fn origin_markers(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let names =
        names_in(folder)?.into_iter().filter(|name| name.to_string_lossy().starts_with(ORIGIN_PREFIX));
    Ok(names.map(|name| folder.join(name)).collect())
}

/// If the format marker has been lost, this is only the start of the name.
fn origin_marker(log: &Path) -> io::Result<PathBuf> {
    let file = fs::metadata(log)?;
    // Not every file system keeps a birth time.
    let birth = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    let changed = match fs::metadata(log.with_file_name(FORMAT_MARKER)) {
        Ok(marker) => format!("{}.{:09}", marker.ctime(), marker.ctime_nsec()),
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        Err(error) => return Err(error),
    };
    Ok(log.with_file_name(format!("{ORIGIN_PREFIX}{}-{}-{changed}", file.ino(), birth.as_nanos())))
}
