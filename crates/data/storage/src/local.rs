//! Reading a replica from this machine's disk, in any process.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_sys::DirectFile;
use tidewater_types::{ByteCount, FileId};

use crate::checksum::ChecksumReader;

/// A scan jumps between the columns of a row group, which may span a few segments.
const CHECKSUM_PAGES_FOR_SCANS: usize = 4;

/// The location of a replica on this machine. It can be sent to an executor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalReplica {
    pub(crate) path: PathBuf,
    pub(crate) file: FileId,
    pub(crate) size: ByteCount,
}

impl LocalReplica {
    /// Opens the replica for a scan.
    pub fn open(&self) -> io::Result<ReplicaReader> {
        self.open_caching(CHECKSUM_PAGES_FOR_SCANS)
    }

    pub(crate) fn open_caching(&self, checksum_pages: usize) -> io::Result<ReplicaReader> {
        let pages = ChecksumReader::new(Arc::new(DirectFile::open(&self.path)?), self.file, checksum_pages);
        Ok(ReplicaReader { file: self.file, size: self.size, pages })
    }
}

pub struct ReplicaReader {
    pub(crate) file: FileId,
    size: ByteCount,
    pages: ChecksumReader,
}

impl ReplicaReader {
    /// As [`DirectFile::read`], and every page is checked.
    pub fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        if bytes.start > bytes.end || bytes.end > self.size.0 {
            let message = format!("bytes {bytes:?} are not within a file of {}", self.size.0);
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        self.pages.read(bytes, buffer)
    }
}
