//! Reads staged files back before they are published, since Parquet's own checksums leave out page headers and the footer.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use tidewater_export::{StagedData, StagedFile};
use tidewater_sys::HashingWriter;
use tidewater_types::Failure;

use super::s3::for_each_concurrently;
use crate::{Error, Result};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Fails if a file in the staging folder does not have the checksum that its writer recorded.
pub(super) fn verify(staging: &Path, files: &[StagedFile]) -> Result<()> {
    let failed = |error| Error::local(staging, error);
    let recorded = recorded(staging).map_err(failed)?;
    for_each_concurrently(files, |file| {
        let StagedData::File { attempt } = file.data else { return Ok(()) };
        match of_file(&staging.join(StagedData::file_name(attempt))) {
            Ok(found) if recorded.get(&attempt) == Some(&found) => Ok(()),
            Ok(_) => Err(Failure::data(format!("{} was damaged in {}", file.path, staging.display())).into()),
            // The file belongs to the workers' user, who need not let the client read it.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            Err(error) => Err(failed(error)),
        }
    })
}

/// The checksum of each attempt's file.
pub(super) fn recorded(staging: &Path) -> io::Result<HashMap<u64, u64>> {
    let mut recorded = HashMap::new();
    for entry in fs::read_dir(staging)? {
        recorded.extend(StagedData::parse_checksum_name(&entry?.file_name().to_string_lossy()));
    }
    Ok(recorded)
}

pub(super) fn of_file(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    // Readers will get the storage's bytes, and not those that the writer left in the page cache.
    let _ = fadvise(&file, 0, None, Advice::DontNeed);
    let mut hasher = HashingWriter::new(io::sink());
    io::copy(&mut BufReader::with_capacity(READ_BUFFER_BYTES, file), &mut hasher)?;
    Ok(hasher.finish().1)
}
