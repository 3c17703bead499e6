//! Lists one local folder, and has the errors of a walk through them.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tidewater_types::Failure;

/// The limit on nested folders, which ends a loop of symbolic links.
const MAX_FOLDER_DEPTH: u32 = 32;

const MAX_LISTING_ATTEMPTS: usize = 3;

/// Lists a folder that a writer may be swapping with another. The listing of one that was swapped out and deleted
/// meanwhile would be empty or partial, without any error.
pub(super) fn entries(folder: &Path) -> Result<Vec<DirEntry>, Failure> {
    let list = || {
        for _ in 0..MAX_LISTING_ATTEMPTS {
            // While the folder is open, no other can get its inode number.
            let opened = File::open(folder)?;
            let entries = fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
            let before = opened.metadata()?;
            let after = fs::metadata(folder)?;
            if (before.dev(), before.ino()) == (after.dev(), after.ino()) {
                return entries;
            }
        }
        Err(io::Error::other("it keeps being replaced"))
    };
    list().map_err(|error| unreadable(folder, &error))
}

pub(super) fn check_depth(folder: &Path, depth: u32) -> Result<(), Failure> {
    if depth == MAX_FOLDER_DEPTH {
        return Err(Failure::invalid(format!("{} is too deep: its links may form a loop", folder.display())));
    }
    Ok(())
}

pub(super) fn unreadable(path: &Path, error: &io::Error) -> Failure {
    let path = tidewater_s3::without_passwords(&path.to_string_lossy());
    Failure::invalid(match error.kind() {
        io::ErrorKind::NotFound => format!("{path} does not exist"),
        _ => format!("cannot read {path}: {error}"),
    })
}
