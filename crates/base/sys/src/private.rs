//! Keeps files and folders from the machine's other users.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

/// Makes everything private that this process and its children create from now on.
pub fn set_private_umask() {
    // SAFETY: `umask` takes no pointer, and cannot fail.
    unsafe { libc::umask(GROUP_AND_OTHERS) };
}

/// Creates a folder that only its owner can enter, or takes all rights to an existing one from the other users.
///
/// Returns false if the mode cannot be changed, because the folder is another user's or its file system has no modes.
pub fn make_private_folder(folder: &Path) -> io::Result<bool> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mode = folder.metadata()?.permissions().mode();
    Ok(mode & GROUP_AND_OTHERS == 0
        || fs::set_permissions(folder, Permissions::from_mode(mode & !GROUP_AND_OTHERS)).is_ok())
}
