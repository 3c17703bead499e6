//! The files that hold the blocks of runs.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;

use tidewater_sys::DirectFile;

/// A file of blocks, which is removed when its last reference is dropped.
#[derive(Debug)]
pub(crate) struct RunFile {
    pub path: PathBuf,
    /// This is empty until the writer has created the file.
    opened: OnceLock<DirectFile>,
}

impl RunFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, opened: OnceLock::new() }
    }

    pub fn open(&self) -> io::Result<()> {
        if self.opened.get().is_none() {
            let _ = self.opened.set(DirectFile::open(&self.path)?);
        }
        Ok(())
    }

    pub fn reader(&self) -> &DirectFile {
        self.opened.get().expect("a file is opened before anything refers to its bytes")
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        // A file that cannot be removed now is removed when the worker next starts.
        let _ = std::fs::remove_file(&self.path);
    }
}
