//! Lets scans in the client read the files of cluster tables.

use std::ops::Range;
use std::sync::Arc;

use tidewater_datasource::{FileOpener, PathOpener, ReadAt};
use tidewater_storage::ReplicaClient;
use tidewater_types::{FileId, FileLocation, InputFile, TaskError, WorkerId};

/// Opens a cluster table's file at its holders, and any other file by its path.
pub(crate) struct ClusterFileOpener(pub ReplicaClient);

impl FileOpener for ClusterFileOpener {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let FileLocation::Stored { id, holders } = &file.location else { return PathOpener.open(file) };
        Ok(Arc::new(ReplicaFile { replicas: self.0.clone(), id: *id, holders: holders.clone() }))
    }
}

struct ReplicaFile {
    replicas: ReplicaClient,
    id: FileId,
    holders: Vec<WorkerId>,
}

impl ReadAt for ReplicaFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        self.replicas.read_at(self.id, &self.holders, bytes, buffer)
    }
}
