//! The data folder.
//!
//! ```text
//! lock     held for as long as a worker uses the folder
//! log/     who the worker is, and its part of the replicated log
//! files/   its copies of table files
//! runs/    runs and spills, which do not outlive the process
//! left     present once the worker has left its cluster, until it is started again
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::NodeError;

/// The file which says that the worker of this folder was drained or removed, and is not to be restarted
/// unless someone asks for it.
pub fn departure_mark(data: &Path) -> PathBuf {
    data.join("left")
}

pub(crate) struct DataFolder {
    root: PathBuf,
    _lock: File,
}

impl DataFolder {
    pub fn take(root: &Path) -> Result<Self, NodeError> {
        let unusable = |source| NodeError::Folder { folder: root.into(), source };
        let lock = make_durably(root).and_then(|()| File::create(root.join("lock"))).map_err(unusable)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(NodeError::FolderInUse(root.into())),
            Err(TryLockError::Error(source)) => return Err(unusable(source)),
        }
        let folder = Self { root: root.into(), _lock: lock };
        make_durably(&folder.files()).map_err(unusable)?;
        let _ = fs::remove_file(departure_mark(root));
        Ok(folder)
    }

    pub fn log(&self) -> PathBuf {
        self.root.join("log")
    }

    pub fn files(&self) -> PathBuf {
        self.root.join("files")
    }

    pub fn runs(&self) -> PathBuf {
        self.root.join("runs")
    }

    pub fn unusable(&self, source: io::Error) -> NodeError {
        NodeError::Folder { folder: self.root.clone(), source }
    }

    /// A courtesy on the way out. The next start removes whatever this misses.
    pub fn discard_runs(&self) {
        let _ = fs::remove_dir_all(self.runs());
    }

    pub fn mark_departure(&self) -> Result<(), NodeError> {
        File::create(departure_mark(&self.root)).map(drop).map_err(|source| self.unusable(source))
    }

    /// Makes the next start that of a new worker. Its copies stay until the cluster says otherwise.
    pub fn forget_identity(&self) -> Result<(), NodeError> {
        fs::remove_dir_all(self.log()).map_err(|source| self.unusable(source))
    }
}

/// A file that is fsynced is still lost in a power cut if a folder above it is.
fn make_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make_durably(parent)?;
    fs::create_dir_all(&folder)?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_worker_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("a/b");
        let first = DataFolder::take(&root).unwrap();
        assert!(matches!(DataFolder::take(&root), Err(NodeError::FolderInUse(_))));
        drop(first);
        DataFolder::take(&root).unwrap();
    }
}
