//! Tables: immutable sets of replicated Parquet files.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ByteCount, FileId, FileLocation, InputFile, WorkerId};

/// One version of a table, or a job's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableManifest {
    /// The Arrow schema, in Arrow's IPC encoding.
    pub schema: Bytes,
    /// The files are in row order, if the query has an ORDER BY.
    pub files: Vec<StoredFile>,
}

/// A Parquet file that is fsynced on each of its holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFile {
    pub id: FileId,
    pub size: ByteCount,
    pub rows: u64,
    pub holders: Vec<WorkerId>,
}

impl StoredFile {
    pub fn as_input(&self) -> InputFile {
        InputFile::new(FileLocation::Stored { id: self.id, holders: self.holders.clone() }, self.size)
    }
}

impl TableManifest {
    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows).fold(0, u64::saturating_add)
    }

    pub fn size(&self) -> ByteCount {
        self.files.iter().map(|file| file.size).sum()
    }
}
