//! Gives a new folder the access rights of the one that it is to replace, which a rename would otherwise lose.

use std::fs::{self, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use tempfile::TempDir;

const OWNER_BITS: u32 = 0o700;
const GROUP_BITS: u32 = 0o070;
const OTHER_BITS: u32 = 0o007;
const SHARED_WRITE_BITS: u32 = 0o022;
const MODE_BITS: u32 = 0o7777;
const ACL_ATTRIBUTES: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];
/// The kernel's limit on the value of an extended attribute.
const MAX_ACL_BYTES: usize = 64 << 10;

/// Creates the staging folder of `output`, with that folder's rights if it exists.
///
/// A partition may be more private than its table, and both its new and its old files pass through the staging folder.
/// So only those who may write there may enter it. The others keep its read bits, from which workers take a file's.
pub(super) fn create_staging(
    output: &Path,
    create: impl FnOnce(Permissions) -> io::Result<TempDir>,
) -> io::Result<TempDir> {
    let old_mode = folder_metadata(output)?.map(|output| output.mode());
    // The umask narrows this, as for any new folder.
    let folder =
        create(Permissions::from_mode(old_mode.map_or(0o777, closed_to_readers) & 0o777 | OWNER_BITS))?;
    copy_rights(output, folder.path(), closed_to_readers)?;
    Ok(folder)
}

/// Clears the search bit of the group and of others, unless they have the write bit, which is the next higher one.
fn closed_to_readers(mode: u32) -> u32 {
    mode & !((!mode & SHARED_WRITE_BITS) >> 1)
}

/// Copies the group, the ACLs and the narrowed mode of `old`, if that exists. The owner of `new` keeps all rights.
fn copy_rights(old: &Path, new: &Path, narrow: fn(u32) -> u32) -> io::Result<()> {
    let Some(wanted) = folder_metadata(old)? else { return Ok(()) };
    let mut mode = narrow(wanted.mode()) & MODE_BITS | OWNER_BITS;
    if new.metadata()?.gid() != wanted.gid() && chown(new, None, Some(wanted.gid())).is_err() {
        // This user is not in that group, and the folder's own group must get no more than everyone has.
        mode = mode & !GROUP_BITS | (mode & OTHER_BITS) << 3;
    }
    for name in ACL_ATTRIBUTES {
        match (read_acl(old, name)?, read_acl(new, name)?) {
            (wanted, present) if wanted == present => {}
            (Some(acl), _) => setxattr(new, name, &acl, XattrFlags::empty())?,
            (None, _) => removexattr(new, name)?,
        }
    }
    // Some file systems give all folders one mode, and refuse to set any.
    let present = new.metadata()?.mode() & MODE_BITS;
    if present != mode
        && let Err(error) = fs::set_permissions(new, Permissions::from_mode(mode))
        && narrow(present) != mode
    {
        return Err(error);
    }
    Ok(())
}

/// Like [`copy_rights`], but also copies the owner if this user may do so. `new` must be complete.
pub(super) fn copy_rights_and_owner(old: &Path, new: &Path) -> io::Result<()> {
    copy_rights(old, new, |mode| mode)?;
    if let Some(wanted) = folder_metadata(old)? {
        let _ = chown(new, Some(wanted.uid()), None);
    }
    Ok(())
}

fn folder_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        metadata => Ok(Some(metadata?).filter(Metadata::is_dir)),
    }
}

fn read_acl(folder: &Path, name: &str) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = vec![0; MAX_ACL_BYTES];
    match getxattr(folder, name, &mut buffer[..]) {
        Ok(length) => Ok(Some(buffer[..length].to_vec())),
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOENT) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
