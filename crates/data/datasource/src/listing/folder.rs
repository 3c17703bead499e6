//! The errors of a walk through local folders.

use std::io;
use std::path::Path;

use tidewater_types::Failure;

/// The limit on nested folders, which ends a loop of symbolic links.
const MAX_FOLDER_DEPTH: u32 = 32;

pub(super) fn check_depth(folder: &Path, depth: u32) -> Result<(), Failure> {
    if depth == MAX_FOLDER_DEPTH {
        return Err(Failure::invalid(format!("{} is too deep: its links may form a loop", folder.display())));
    }
    Ok(())
}

pub(super) fn unreadable(path: &Path, error: &io::Error) -> Failure {
    Failure::invalid(match error.kind() {
        io::ErrorKind::NotFound => format!("{} does not exist", path.display()),
        _ => format!("cannot read {}: {error}", path.display()),
    })
}
