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
const ACCESS_ACL: &str = "system.posix_acl_access";
const DEFAULT_ACL: &str = "system.posix_acl_default";
/// An ACL has a header of four bytes, and then entries. Each has a tag of two bytes before its rights.
const FIRST_ACL_RIGHTS_OFFSET: usize = 6;
const ACL_ENTRY_BYTES: usize = 8;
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
pub(super) fn copy_rights(old: &Path, new: &Path, narrow: fn(u32) -> u32) -> io::Result<()> {
    let Some(wanted) = folder_metadata(old)? else { return Ok(()) };
    let mut mode = narrow(wanted.mode()) & MODE_BITS | OWNER_BITS;
    if new.metadata()?.gid() != wanted.gid() && chown(new, None, Some(wanted.gid())).is_err() {
        // This user is not in that group, and the folder's own group must get no more than everyone has.
        mode = mode & !GROUP_BITS | (mode & OTHER_BITS) << 3;
    }
    // With an ACL, the group's bits are only a mask, so each entry must be narrowed too.
    let mut access = read_acl(old, ACCESS_ACL)?;
    for rights in access.iter_mut().flatten().skip(FIRST_ACL_RIGHTS_OFFSET).step_by(ACL_ENTRY_BYTES) {
        *rights = narrow((*rights).into()) as u8;
    }
    for (name, wanted) in [(ACCESS_ACL, access), (DEFAULT_ACL, read_acl(old, DEFAULT_ACL)?)] {
        match (wanted, read_acl(new, name)?) {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives these rights to the owner, a user, the group, the mask and others.
    fn acl(rights: [u8; 5]) -> Vec<u8> {
        let entry = |(tag, rights): (u8, u8)| {
            let id = if tag == 2 { 1234 } else { u32::MAX };
            [[tag, 0, rights, 0], id.to_le_bytes()].concat()
        };
        [2, 0, 0, 0].into_iter().chain([1, 2, 4, 16, 32].into_iter().zip(rights).flat_map(entry)).collect()
    }

    #[test]
    fn an_acl_that_lets_the_workers_write_does_not_let_the_group_enter() {
        let output = tempfile::tempdir().unwrap();
        match setxattr(output.path(), ACCESS_ACL, &acl([7, 7, 5, 7, 5]), XattrFlags::empty()) {
            Err(Errno::NOTSUP) => return,
            outcome => outcome.unwrap(),
        }
        let create = |permissions| tempfile::Builder::new().permissions(permissions).tempdir();
        let staging = create_staging(output.path(), create).unwrap();
        assert_eq!(read_acl(staging.path(), ACCESS_ACL).unwrap(), Some(acl([7, 7, 4, 7, 4])));
        copy_rights_and_owner(output.path(), staging.path()).unwrap();
        assert_eq!(read_acl(staging.path(), ACCESS_ACL).unwrap(), Some(acl([7, 7, 5, 7, 5])));
    }
}
