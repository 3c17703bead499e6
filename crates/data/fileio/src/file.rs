//! The interface through which scans read files, wherever the files are.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{InputFile, TaskError};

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

    /// Whether the file fetches bytes ahead of its readers by itself, so that they should ask only for what they need now.
    fn reads_ahead(&self) -> bool {
        false
    }

    /// Tells a file that reads ahead that a reader has moved past these bytes without reading them.
    fn skip(&self, _bytes: Range<u64>) {}

    /// Returns the file's object store side, if each read of it is a request with a high latency.
    fn remote(&self) -> Option<Arc<dyn RemoteFile>> {
        None
    }
}

/// A file in an object store.
pub trait RemoteFile: Send + Sync {
    /// Starts to download these bytes in the background, with one request that has its own timeout.
    fn download(&self, bytes: Range<u64>, sink: Box<dyn DownloadSink>);
}

pub trait DownloadSink: Send {
    /// Takes the next bytes. An error ends the download.
    fn receive(&mut self, bytes: &[u8]) -> Result<(), TaskError>;

    /// Ends every download. It has succeeded only if exactly the wanted bytes were received.
    fn finish(self: Box<Self>, outcome: Result<(), TaskError>);
}

pub trait FileOpener: Send + Sync {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError>;
}
