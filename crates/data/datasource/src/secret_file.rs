//! Recognizes a key or a token under any of its names: through a symbolic link, a hard link or a bind mount.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::open::modified_ns;

/// No key is larger, so a larger file is not compared with the secret's current version, which takes a lookup.
const MAX_SECRET_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SecretFile {
    path: PathBuf,
    /// The version that this process has loaded. A secret manager may have installed another since.
    loaded_path: PathBuf,
    loaded: FileIdentity,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileIdentity {
    device: u64,
    inode: u64,
    /// This tells a deleted secret from a later file that has been given its inode.
    modified_ns: i64,
}

impl SecretFile {
    /// Returns `None` if there is no file at the path.
    pub fn at(path: &Path) -> Option<Self> {
        let metadata = path.metadata().ok().filter(Metadata::is_file)?;
        Some(Self {
            path: std::path::absolute(path).ok()?,
            loaded_path: path.canonicalize().ok()?,
            loaded: FileIdentity::of(&metadata),
        })
    }

    /// Whether this is the file with this real path and this metadata.
    pub fn is(&self, real: &Path, metadata: &Metadata) -> bool {
        let identity = FileIdentity::of(metadata);
        let is_current = || self.path.metadata().is_ok_and(|current| FileIdentity::of(&current) == identity);
        real == self.loaded_path
            || identity == self.loaded
            || (metadata.len() <= MAX_SECRET_BYTES && is_current())
    }
}

impl FileIdentity {
    fn of(metadata: &Metadata) -> Self {
        Self { device: metadata.dev(), inode: metadata.ino(), modified_ns: modified_ns(metadata) }
    }
}
