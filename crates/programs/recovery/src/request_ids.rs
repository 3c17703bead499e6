//! The request ids of the lost cluster's writes. `table put` passes them on with a table, so that no retry writes twice.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidewater_control::protocol::WriteFilterPiece;
use tidewater_datasource::{TableSpec, resolve_table};
use tidewater_types::format;

pub(crate) const REQUEST_IDS_FILE: &str = "tidewater-request-ids";
/// This one also has the writes that no log shows to be committed.
pub(crate) const UNCONFIRMED_REQUEST_IDS_FILE: &str = "tidewater-request-ids-unconfirmed";

/// Returns the request ids that go with the table at `location`. There are none unless its files are in a recovery's output.
pub fn request_ids_beside(location: &str) -> io::Result<Vec<WriteFilterPiece>> {
    let mut pieces = Vec::new();
    for path in BTreeSet::from_iter(folders_of(location).iter().filter_map(|folder| file_for(folder))) {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            bytes => bytes?,
        };
        pieces.extend(
            format::decode::<Vec<_>>(&bytes)
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?,
        );
    }
    Ok(pieces)
}

/// Returns the local folders that a table's files are in. A location that cannot be listed has none, and cannot be loaded either.
fn folders_of(location: &str) -> BTreeSet<PathBuf> {
    let path = TableSpec::parse(location).map(|table| table.path).unwrap_or_default();
    let files = match fs::canonicalize(&path) {
        Ok(folder) if folder.is_dir() => return [folder].into(),
        Ok(file) => vec![file],
        Err(_) if path.contains("://") => Vec::new(),
        // It is a glob or a list.
        Err(_) => resolve_table(location)
            .map_or(Vec::new(), |table| table.files.to_vec().iter().map(|file| file.name().into()).collect()),
    };
    let folders = BTreeSet::from_iter(files.iter().filter_map(|file| file.parent()));
    folders.into_iter().filter_map(|folder| folder.canonicalize().ok()).collect()
}

fn file_for(folder: &Path) -> Option<PathBuf> {
    let parent = folder.parent()?;
    // Only a `.previous` version has an extension.
    let is_unconfirmed = parent.ends_with("unconfirmed") && folder.extension().is_none();
    Some(parent.parent()?.join(if is_unconfirmed { UNCONFIRMED_REQUEST_IDS_FILE } else { REQUEST_IDS_FILE }))
}
