//! Lets scans in the client read the files of cluster tables.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_datasource::{FileOpener, PathOpener, ReadAt};
use tidewater_storage::ReplicaClient;
use tidewater_types::{FileId, FileLocation, InputFile, TaskError, WorkerId};

/// Opens a cluster table's file at its holders, and any other file by its path.
pub(crate) struct ClusterFileOpener(pub ReplicaClient);

impl FileOpener for ClusterFileOpener {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let FileLocation::Stored { id, holders } = &file.location else { return PathOpener.open(file) };
        Ok(Arc::new(ReplicaFile { replicas: self.0.clone(), id: *id, holders: Mutex::new(holders.clone()) }))
    }
}

struct ReplicaFile {
    replicas: ReplicaClient,
    id: FileId,
    /// The holders that have been found since the table was opened, and then those that it had.
    holders: Mutex<Vec<WorkerId>>,
}

impl ReadAt for ReplicaFile {
    /// A lease keeps a file, but not where it is. So when no known holder serves it, the other workers are asked.
    /// The workers that are shown as down come last.
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let mut holders = self.holders.lock().clone();
        // A holder may be shown as down before the read, after it, or both.
        let mut down = self.replicas.marked_dead();
        loop {
            let error = match self.replicas.read_at(self.id, &holders, bytes.clone(), buffer) {
                Err(error @ TaskError::FileUnreadable { .. }) => error,
                outcome => return outcome,
            };
            down.extend(self.replicas.marked_dead());
            let Some(found) = self.replicas.find_holder(self.id, &holders) else {
                down.extend(self.replicas.marked_dead());
                return self
                    .replicas
                    .read_from_marked_dead(self.id, &holders, &down, bytes, buffer)
                    .ok_or(error);
            };
            holders.insert(0, found);
            self.holders.lock().clone_from(&holders);
        }
    }

    fn has_own_timeout(&self) -> bool {
        true
    }
}
