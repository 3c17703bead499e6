//! What a data folder itself shows about whether its log may lack entries that its worker once acknowledged.
//!
//! Two kinds of empty file beside the log record that:
//!
//! - `cut` is created before a damaged log is cut short, because the rest passes every checksum.
//! - `origin-FILE-RECORD` names itself, by what no program can copy: its inode number and its birth time. It also names
//!   the log's last record, so it is renamed after each write. A restore, even one that overwrites files in place, must
//!   create the backup's marker anew, and that then names another file. If it leaves the later marker, that names a
//!   record which the log lacks. A snapshot of a whole device cannot be told from the original.
//!   After a rollback, release 0.3.0 may compact that record away. So the marker also has its commit index, and a log that
//!   has committed more is later, not older.
//!
//! Both kinds of doubt last until the worker has caught up, however often it restarts.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use tidewater_consensus::PersistentState;
use tidewater_sys::sync_folder;

use crate::folder::{DataFolderLayout, names_in};
use crate::log_file::RecordId;

const CUT_MARKER: &str = "cut";
const ORIGIN_PREFIX: &str = "origin-";
/// How often to look for a marker that a running worker keeps renaming.
const MAX_SEARCHES: usize = 100;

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
    pub fn of(layout: &DataFolderLayout, saved: &PersistentState) -> io::Result<Self> {
        let folder = layout.log_folder();
        if folder.join(CUT_MARKER).try_exists()? {
            return Ok(Self::Cut);
        }
        for _ in 0..MAX_SEARCHES {
            let markers = origin_markers(&folder)?;
            if markers.is_empty() || markers.iter().any(|marker| vouches_for(marker, &layout.log(), saved)) {
                return Ok(Self::Original);
            }
            if markers == origin_markers(&folder)? {
                break;
            }
        }
        Ok(Self::Copy)
    }

    /// Whether no release after 0.3.0 has run on this folder.
    pub fn is_unrecorded(layout: &DataFolderLayout) -> bool {
        origin_markers(&layout.log_folder()).is_ok_and(|markers| markers.is_empty())
    }
}

pub(crate) fn mark_cut(folder: &Path) -> io::Result<()> {
    File::create(folder.join(CUT_MARKER))?;
    sync_folder(folder)
}

/// The origin marker of the log that this process writes.
pub(crate) struct OriginMarker {
    path: PathBuf,
    /// The part of the name that identifies the marker itself.
    stem: String,
}

impl OriginMarker {
    /// The caller syncs the folder.
    pub fn create(folder: &Path, last: RecordId) -> io::Result<Self> {
        let path = folder.join("origin.new");
        remove_if_present(&path)?;
        let stem = stem_of(&File::create_new(&path)?.metadata()?);
        Self { path, stem }.advance(last)
    }

    /// The record must be durable. The rename need not be, since an earlier name still names a record of the log.
    pub fn advance(self, last: RecordId) -> io::Result<Self> {
        let path = self
            .path
            .with_file_name(format!("{}{}-{}-{}", self.stem, last.offset, last.checksum, last.commit_index));
        fs::rename(&self.path, &path)?;
        Ok(Self { path, ..self })
    }

    pub fn remove_other_markers(&self, folder: &Path) -> io::Result<()> {
        for other in origin_markers(folder)?.iter().filter(|marker| **marker != self.path) {
            // A backup made of hard links shares this very file.
            revoke(other);
            remove_if_present(other)?;
        }
        remove_if_present(&folder.join(CUT_MARKER))
    }
}

/// Keeps the markers in a copy from vouching for it when it has committed more than they name, and has not yet caught up.
pub(crate) fn revoke_origin_markers(folder: &Path) -> io::Result<()> {
    origin_markers(folder)?.iter().for_each(|marker| revoke(marker));
    Ok(())
}

/// Only an empty marker counts.
fn revoke(marker: &Path) {
    let _ = File::options().write(true).open(marker).and_then(|file| file.set_len(1));
}

fn vouches_for(marker: &Path, log: &Path, saved: &PersistentState) -> bool {
    let named_record = || {
        let file = fs::metadata(marker).ok().filter(|file| file.len() == 0)?;
        let name = marker.file_name()?.to_str()?;
        let mut fields = name.strip_prefix(&stem_of(&file))?.split('-');
        let mut next = || fields.next()?.parse().ok();
        Some(RecordId { offset: next()?, checksum: next()?, commit_index: next()? })
    };
    named_record().is_some_and(|record| record.is_in(log) || saved.commit_index() > record.commit_index)
}

fn stem_of(marker: &Metadata) -> String {
    format!("{ORIGIN_PREFIX}{}-", file_identity(marker))
}

/// Returns a text that stays the same for one file or folder, and that no copy of it shares.
fn file_identity(file: &Metadata) -> String {
    // Not every file system keeps a birth time.
    let birth = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{}.{}", file.ino(), birth.unwrap_or_default().as_nanos())
}

fn origin_markers(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let names =
        names_in(folder)?.into_iter().filter(|name| name.to_string_lossy().starts_with(ORIGIN_PREFIX));
    Ok(names.map(|name| folder.join(name)).collect())
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
