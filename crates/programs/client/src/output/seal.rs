//! Lets the clients of a job recognize a new folder that one of them has published without a [receipt](super::receipts).
//!
//! The seal is an extended attribute of the folder, which no reader sees. It has digests of the job's name and of the files' paths and sizes,
//! so it no longer counts once the folder has other files.

use std::io;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, setxattr};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::owner::Owner;
use super::receipts::entries_of;

const ATTRIBUTE: &str = "user.tidewater.seal";

pub(super) fn apply(folder: &Path, owner: &Owner) -> io::Result<()> {
    let seal = [xxh3_64(owner.name.as_bytes()), digest_of_paths(folder)?].map(u64::to_le_bytes);
    Ok(setxattr(folder, ATTRIBUTE, seal.as_flattened(), XattrFlags::empty())?)
}

pub(super) fn is_intact(folder: &Path, owner: &Owner) -> bool {
    let mut seal = [[0; 8]; 2];
    getxattr(folder, ATTRIBUTE, seal.as_flattened_mut()).is_ok()
        && seal[0] == xxh3_64(owner.name.as_bytes()).to_le_bytes()
        && digest_of_paths(folder).is_ok_and(|digest| seal[1] == digest.to_le_bytes())
}

fn digest_of_paths(folder: &Path) -> io::Result<u64> {
    entries_of(folder)?.iter().try_fold(0, |all, entry| {
        let inner = if entry.file_type()?.is_dir() {
            digest_of_paths(&entry.path())?
        } else {
            entry.metadata()?.len()
        };
        Ok(all ^ xxh3_64_with_seed(entry.file_name().as_encoded_bytes(), inner))
    })
}
