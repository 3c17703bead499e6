//! The interface through which scans read files, wherever the files are.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{InputFile, TaskError};

use crate::memory::ScanMemory;

/// An open file, on this machine or another.
pub trait ReadAt: Send + Sync {
    /// Reads like [`tidewater_sys::DirectFile::read`]. `buffer` is aligned and at least
    /// [`tidewater_sys::DirectFile::buffer_len_for`] bytes long, and the result says where in it the bytes are.
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError>;

    /// Whether these bytes are known to be in this machine's memory, so that reading them does not wait.
    fn is_cached(&self, _bytes: &Range<u64>) -> bool {
        false
    }

    /// Whether a read ends by itself, and may rightly spend minutes in the queue of a busy worker.
    fn has_own_timeout(&self) -> bool {
        false
    }

    /// Returns the file's object store side, if each read of it is a request with a high latency.
    fn remote(&self) -> Option<&dyn RemoteFile> {
        None
    }
}

/// A file in an object store.
pub trait RemoteFile {
    /// Fills `buffer` from `offset` with one request, which has its own timeout.
    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), TaskError>;

    /// Returns the same file, which downloads these ranges ahead of their readers. A range is listed once for
    /// each time that it will be read.
    fn stage(&self, ranges: Vec<Range<u64>>, budget: &ScanMemory) -> Result<Arc<dyn ReadAt>, TaskError>;
}

pub trait FileOpener: Send + Sync {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError>;
}
