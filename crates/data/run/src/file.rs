//! The files that hold the blocks of runs.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, OnceLock};

use tidewater_spill_store::Blob;
use tidewater_sys::DirectFile;

/// A worker may hold any number of runs, so their files may take only a quarter of its descriptors.
static MAX_KEPT_OPEN: LazyLock<usize> = LazyLock::new(|| tidewater_sys::process::open_file_limit() / 4);
static KEPT_OPEN: AtomicUsize = AtomicUsize::new(0);

/// A file of blocks, which is removed when its last reference is dropped.
#[derive(Debug)]
pub(crate) struct RunFile {
    pub path: PathBuf,
    /// While this is empty, the file is opened for each read.
    opened: OnceLock<Arc<DirectFile>>,
    /// If it has one, its bytes are in the spill store and not at the path.
    blob: Option<Box<Blob>>,
}

impl RunFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, opened: OnceLock::new(), blob: None }
    }

    pub fn in_store(blob: Blob) -> Self {
        Self { path: PathBuf::new(), opened: OnceLock::new(), blob: Some(blob.into()) }
    }

    pub fn blob(&self) -> Option<&Blob> {
        self.blob.as_deref()
    }

    /// Call this once the writer has created the file. It stays open if the process has descriptors to spare.
    pub fn open(&self) -> io::Result<()> {
        if self.opened.get().is_none() && KEPT_OPEN.load(Relaxed) < *MAX_KEPT_OPEN {
            let file = Arc::new(DirectFile::open(&self.path)?);
            KEPT_OPEN.fetch_add(self.opened.set(file).is_ok().into(), Relaxed);
        }
        Ok(())
    }

    pub fn is_open(&self) -> bool {
        self.opened.get().is_some()
    }

    pub fn reader(&self) -> io::Result<Arc<DirectFile>> {
        self.opened.get().map_or_else(|| DirectFile::open(&self.path).map(Arc::new), |file| Ok(file.clone()))
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        KEPT_OPEN.fetch_sub(self.is_open().into(), Relaxed);
        // A file that cannot be removed now is removed when the worker next starts.
        let _ = std::fs::remove_file(&self.path);
    }
}
