//! The request ids of the lost cluster's writes. `table put` passes them on with a table, so that no retry writes twice.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidewater_control::protocol::WriteFilterPiece;
use tidewater_datasource::{TableSpec, resolve_table};
use tidewater_s3::{S3ErrorKind, S3Url};
use tidewater_types::{FailureKind, format};

pub(crate) const REQUEST_IDS_FILE: &str = "tidewater-request-ids";
/// This one also has the writes that no log shows to be committed.
pub(crate) const UNCONFIRMED_REQUEST_IDS_FILE: &str = "tidewater-request-ids-unconfirmed";

/// Returns the request ids that go with the table at `location`. There are none unless its files are in a recovery's output.
pub fn request_ids_beside(location: &str) -> io::Result<Vec<WriteFilterPiece>> {
    let mut pieces = Vec::new();
    for path in BTreeSet::from_iter(folders_of(location)?.iter().filter_map(|folder| file_for(folder))) {
        let bytes = match read(&path) {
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

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let Some(url) = S3Url::parse(&path.to_string_lossy()).map_err(io::Error::other)? else {
        return fs::read(path);
    };
    let download = url.head().and_then(|object| {
        let mut bytes = vec![0; object.size as usize];
        object.read(0, &mut bytes).map(|()| bytes)
    });
    download.map_err(|error| match error.kind {
        S3ErrorKind::NotFound => ErrorKind::NotFound.into(),
        _ => io::Error::other(error),
    })
}

/// Returns the folders that a table's files are in, on disk or in S3. An invalid location has none, and cannot be loaded either.
fn folders_of(location: &str) -> io::Result<BTreeSet<PathBuf>> {
    let path = TableSpec::parse(location).map(|table| table.path).unwrap_or_default();
    let files = match fs::canonicalize(&path) {
        Ok(folder) if folder.is_dir() => return Ok([folder].into()),
        Ok(file) => vec![file],
        // It is a glob, a list or a URL.
        Err(_) => match resolve_table(location) {
            Ok(table) => table.files.iter().map(|file| file.name().into()).collect(),
            Err(failure) if failure.kind == FailureKind::Invalid => Vec::new(),
            Err(failure) => return Err(io::Error::other(failure)),
        },
    };
    let folders = BTreeSet::from_iter(files.iter().filter_map(|file| file.parent()));
    let (remote, local): (Vec<_>, _) = folders.into_iter().partition(|folder| folder.starts_with("s3:"));
    // A client may have no right to read above any other folder in S3.
    let is_recovered = |folder: &&Path| {
        folder.parent().is_some_and(|parent| parent.ends_with("tables") || parent.ends_with("unconfirmed"))
    };
    let remote = remote.into_iter().filter(is_recovered).map(|folder| Ok(folder.into()));
    local.into_iter().map(Path::canonicalize).chain(remote).collect()
}

fn file_for(folder: &Path) -> Option<PathBuf> {
    let parent = folder.parent()?;
    // Only a `.previous` version has an extension.
    let is_unconfirmed = parent.ends_with("unconfirmed") && folder.extension().is_none();
    Some(parent.parent()?.join(if is_unconfirmed { UNCONFIRMED_REQUEST_IDS_FILE } else { REQUEST_IDS_FILE }))
}
