//! The layout of a worker's data folder, and the lock on it.
//!
//! ```text
//! tidewater-data   marks the folder as Tidewater's, which allows a worker to delete and overwrite its contents
//! cluster-ID       names the worker's cluster, in case the log is lost
//! lock             is locked while a worker uses the folder
//! log/             holds the worker's identity and its Raft log
//! files/           holds its replicas of table files
//! runs/            holds runs and spills, which do not outlive the process
//! crash-note       lists the running tasks, in case the process crashes
//! scrub-position   names the replica that the scrub read last
//! quarantine/      holds damaged logs and the replicas that were found with them, until an operator removes it
//! left             exists after the worker has left its cluster, until it is started again
//! ```

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::format::other_version;
use crate::log_file::LogContents;
use tidewater_sys::make_private_folder;
use tidewater_types::{ClusterId, WorkerId};

/// The file that every data folder has.
pub const OWNERSHIP_MARKER: &str = "tidewater-data";
/// The subfolder for shuffle data and spills.
pub const RUNS_FOLDER: &str = "runs";
const CLUSTER_MARKER_PREFIX: &str = "cluster-";
pub(crate) const QUARANTINED_LOG_PREFIX: &str = "log-";

/// Returns the path of the file which records that this folder's worker was drained or removed, and must not be
/// restarted automatically.
pub fn departure_marker(data: &Path) -> PathBuf {
    data.join("left")
}

/// Creates the [`departure_marker`], and the data folder too if that has been lost.
pub fn mark_departure(data: &Path) -> io::Result<()> {
    DataFolderLayout::new(data).claim()?;
    File::create(departure_marker(data)).map(drop)
}

/// The paths within a data folder.
#[derive(Clone, Debug)]
pub struct DataFolderLayout {
    root: PathBuf,
}

impl DataFolderLayout {
    pub fn new(root: &Path) -> Self {
        Self { root: root.into() }
    }

    pub(crate) fn departure_marker(&self) -> PathBuf {
        departure_marker(&self.root)
    }

    pub fn log(&self) -> PathBuf {
        self.log_folder().join("log")
    }

    pub fn files(&self) -> PathBuf {
        self.root.join("files")
    }

    pub fn quarantined_files(&self) -> PathBuf {
        self.quarantine().join("files")
    }

    pub fn quarantined_logs(&self) -> io::Result<Vec<PathBuf>> {
        let names = names_in(&self.quarantine())?.into_iter();
        let logs = names.filter(|name| name.to_string_lossy().starts_with(QUARANTINED_LOG_PREFIX));
        Ok(logs.map(|name| self.quarantine().join(name)).collect())
    }

    pub(crate) fn quarantine(&self) -> PathBuf {
        self.root.join("quarantine")
    }

    pub(crate) fn log_folder(&self) -> PathBuf {
        self.root.join("log")
    }

    /// Present while the log is missing because the worker itself discarded it, on leaving its cluster.
    pub(crate) fn discarded_log_marker(&self) -> PathBuf {
        self.log_folder().join("discarded")
    }

    pub(crate) fn remove_log(&self) -> io::Result<()> {
        match fs::remove_file(self.log()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    pub fn read_log(&self) -> io::Result<LogContents> {
        LogContents::read(&self.log())
    }

    /// Returns the id in the folder's log, if that can be read.
    pub fn worker_id(&self) -> Option<WorkerId> {
        Some(self.read_log().ok()?.saved?.id())
    }

    pub fn marked_clusters(&self) -> io::Result<Vec<ClusterId>> {
        let parse = |name: OsString| {
            u64::from_str_radix(name.to_str()?.strip_prefix(CLUSTER_MARKER_PREFIX)?, 16).ok().map(ClusterId)
        };
        Ok(names_in(&self.root)?.into_iter().filter_map(parse).collect())
    }

    /// Records that the folder has a log of this cluster. A failure does not stop the worker, because
    /// every table file names its cluster too, and the next start tries again.
    pub(crate) fn mark_member(&self, cluster: ClusterId) {
        let _ = fs::remove_file(self.discarded_log_marker());
        if let Err(error) = File::create(self.cluster_marker(cluster)) {
            tracing::warn!(%error, "could not mark the data folder with its cluster");
        }
    }

    fn cluster_marker(&self, cluster: ClusterId) -> PathBuf {
        self.root.join(format!("{CLUSTER_MARKER_PREFIX}{cluster}"))
    }

    /// Marks a new or empty folder as Tidewater's. It refuses a folder that has other contents and no marker.
    fn claim(&self) -> io::Result<()> {
        create_dir_durably(&self.root)?;
        let names = names_in(&self.root)?;
        if names.iter().any(|name| name == OWNERSHIP_MARKER) {
            return Ok(());
        }
        // An empty volume has such entries, and no worker ever touches them.
        let is_harmless = |name: &OsString| name == "lost+found" || name.as_encoded_bytes().starts_with(b".");
        let Some(name) = names.iter().find(|name| !is_harmless(name)) else {
            return File::create(self.root.join(OWNERSHIP_MARKER)).map(drop);
        };
        let log_names = names_in(&self.log_folder()).unwrap_or_default();
        if log_names.iter().any(|name| name.to_string_lossy().starts_with("format-")) {
            return Err(other_version(&self.log()));
        }
        Err(io::Error::other(format!(
            "it is not a Tidewater data folder, and is not empty (it holds {name:?}): give --data a new or \
             empty folder"
        )))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DataFolderError {
    #[error("another worker is using the data folder {}", .0.display())]
    InUse(PathBuf),
    #[error("could not use the data folder {}: {source}", folder.display())]
    Unusable { folder: PathBuf, source: io::Error },
}

/// A data folder that this process has locked.
pub struct DataFolder {
    pub layout: DataFolderLayout,
    _lock: FolderLock,
}

struct FolderLock(File);

impl Drop for FolderLock {
    /// Closing the file is not enough while another thread is starting a process, which has a copy until its `exec`.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl DataFolder {
    pub fn lock(root: &Path) -> Result<Self, DataFolderError> {
        let unusable = |source| DataFolderError::Unusable { folder: root.into(), source };
        let layout = DataFolderLayout::new(root);
        let lock = layout.claim().and_then(|()| File::create(root.join("lock"))).map_err(unusable)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(DataFolderError::InUse(root.into())),
            Err(TryLockError::Error(source)) => return Err(unusable(source)),
        }
        let folder = Self { layout, _lock: FolderLock(lock) };
        // In a new folder, this also makes the ownership marker durable.
        create_dir_durably(&folder.files()).map_err(unusable)?;
        folder.make_private().map_err(unusable)?;
        Ok(folder)
    }

    /// The root of a volume often belongs to another user, so the subfolders do not rely on its mode.
    fn make_private(&self) -> io::Result<()> {
        let is_root_private = make_private_folder(&self.layout.root)?;
        for folder in [self.files(), self.runs(), self.layout.log_folder(), self.layout.quarantine()] {
            if folder.is_dir() && !make_private_folder(&folder)? && !is_root_private {
                tracing::warn!(folder = %folder.display(), "other users have rights to a folder whose mode this worker cannot change");
            }
        }
        Ok(())
    }

    pub fn files(&self) -> PathBuf {
        self.layout.files()
    }

    pub fn runs(&self) -> PathBuf {
        self.layout.root.join(RUNS_FOLDER)
    }

    pub fn scrub_position(&self) -> PathBuf {
        self.layout.root.join("scrub-position")
    }

    pub fn unusable(&self, source: io::Error) -> DataFolderError {
        DataFolderError::Unusable { folder: self.layout.root.clone(), source }
    }

    /// Prepares the folder for an elastic worker. It refuses a member's folder, whose cluster counts on its vote and its
    /// replicas.
    pub fn claim_for_elastic_worker(&self) -> Result<(), DataFolderError> {
        let claim = || {
            if self.layout.log().try_exists()? || !tidewater_storage::list_replicas(&self.files())?.is_empty()
            {
                return Err(io::Error::other(
                    "it holds a member's log or replicas: remove --elastic, or give --data an empty folder",
                ));
            }
            match fs::remove_file(self.layout.departure_marker()) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                removed => removed,
            }
        };
        claim().map_err(|source| self.unusable(source))
    }

    /// Removes the runs before exiting. A failure is harmless, because the next start removes them too. Their folder stays,
    /// since the disk may by then be too full to create it.
    pub fn discard_runs(&self) {
        for path in names_in(&self.runs()).unwrap_or_default().iter().map(|name| self.runs().join(name)) {
            let _ = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
        }
    }

    /// Records the departure. This also frees the folder for another cluster, unless it still holds replicas of
    /// this one.
    pub fn mark_departure(&self) -> Result<(), DataFolderError> {
        let depart = || {
            for cluster in self.layout.marked_clusters()? {
                fs::remove_file(self.layout.cluster_marker(cluster))?;
            }
            mark_departure(&self.layout.root)
        };
        depart().map_err(|source| self.unusable(source))
    }

    /// Removes the log, so the next start is that of a new worker. The replicas stay until the leader has them
    /// deleted.
    pub fn forget_identity(&self) -> Result<(), DataFolderError> {
        // If the marker cannot be created, as on a full disk, the next start only quarantines the replicas.
        let _ = File::create(self.layout.discarded_log_marker());
        self.layout.remove_log().map_err(|source| self.unusable(source))
    }
}

/// A folder that does not exist has no entries.
pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<OsString>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name())).collect(),
    }
}

/// Creates a folder and its ancestors, and fsyncs their parents. Otherwise a power failure could lose a new folder,
/// together with the fsynced files in it.
pub(crate) fn create_dir_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_dir_durably(parent)?;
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
        let first = DataFolder::lock(&root).unwrap();
        assert!(matches!(DataFolder::lock(&root), Err(DataFolderError::InUse(_))));
        drop(first);
        DataFolder::lock(&root).unwrap();
    }

    #[test]
    fn an_empty_volume_is_accepted() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("lost+found")).unwrap();
        fs::create_dir(root.path().join(".snapshot")).unwrap();
        DataFolder::lock(root.path()).unwrap();
    }
}
