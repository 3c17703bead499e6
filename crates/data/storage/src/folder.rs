//! The folder of replicas, and an in-memory inventory of it.
//!
//! A replica's file name holds all its metadata, so the folder is the only persistent record, and a rename commits
//! a replica. Temporary files that are found at startup were left by a crash, and are removed.

use std::collections::BTreeMap;
use std::fs::{self};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_memory::{DiskReserve, FileMap};
use tidewater_rpc::Dialer;
use tidewater_sys::{DirectFile, sync_folder};
use tidewater_types::{ByteCount, ClusterId, FileId, JobId};

use crate::checksum::ChecksumWriter;
use crate::local::{LocalReplica, ReplicaReader};
use crate::offline::ReplicaName;
use crate::reserve::SpaceGuard;

/// The metadata of a replica, which is encoded in its file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMeta {
    pub id: FileId,
    /// The job or upload that wrote the file. While that lasts, the file may be in no manifest.
    pub owner: JobId,
    pub size: ByteCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub meta: ReplicaMeta,
    /// A damaged replica is still served, because its valid pages may exist nowhere else.
    pub is_damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaEvent {
    /// A valid replica has been fsynced on this worker.
    Stored(ReplicaMeta),
    /// A replica could not be read.
    Damaged(FileId),
    Deleted(FileId),
}

const TEMP_EXTENSION: &str = "draft";

pub(crate) struct ReplicaFolder {
    pub folder: PathBuf,
    pub space: Arc<SpaceGuard>,
    /// The cluster of the replicas that were found at startup. The worker cannot join any other.
    found_cluster: Option<ClusterId>,
    /// Supplies the cluster id once the worker has joined, which happens before any replica is written.
    dialer: Dialer,
    /// Whether damage has been found since the start of the last scrub pass.
    pub is_suspect: AtomicBool,
    /// This lock is never held during a disk call. It is always held while `on_change` runs, which keeps events in
    /// order.
    inventory: Mutex<FileMap<ReplicaStatus>>,
    on_change: Box<dyn Fn(ReplicaEvent) + Send + Sync>,
    /// The files of jobs that want no replicas. They keep their temporary names, and are not in the inventory.
    transient: Mutex<BTreeMap<FileId, (ReplicaMeta, PathBuf)>>,
}

impl ReplicaFolder {
    pub fn open(
        folder: PathBuf,
        reserve: DiskReserve,
        dialer: Dialer,
        on_change: Box<dyn Fn(ReplicaEvent) + Send + Sync>,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(&folder)?;
        let mut inventory = FileMap::default();
        let mut found_cluster = None;
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == TEMP_EXTENSION) {
                fs::remove_file(&path)?;
            } else if let Some(ReplicaName { cluster, meta }) = ReplicaName::parse(&path) {
                let first = *found_cluster.get_or_insert(cluster);
                if first != cluster {
                    let message = format!("it holds table files of two clusters, {first} and {cluster}");
                    return Err(io::Error::other(message));
                }
                inventory.insert(meta.id, ReplicaStatus { meta, is_damaged: false });
            }
        }
        // The last process may have died between a rename and its fsync.
        if !inventory.is_empty() {
            sync_folder(&folder)?;
        }
        Ok(Arc::new(Self {
            space: Arc::new(SpaceGuard::new(folder.clone(), reserve)),
            folder,
            found_cluster,
            dialer,
            is_suspect: AtomicBool::new(false),
            inventory: Mutex::new(inventory),
            on_change,
            transient: Mutex::default(),
        }))
    }

    fn path_of(&self, meta: ReplicaMeta) -> PathBuf {
        let cluster = self.found_cluster.unwrap_or_else(|| self.dialer.identity().cluster);
        self.folder.join(ReplicaName { cluster, meta }.to_string())
    }

    /// In the order of their ids.
    pub fn inventory(&self) -> Vec<ReplicaStatus> {
        let mut all = Vec::from_iter(self.inventory.lock().values().copied());
        all.sort_unstable_by_key(|status| status.meta.id);
        all
    }

    pub fn damaged(&self) -> Vec<ReplicaMeta> {
        self.inventory.lock().values().filter(|status| status.is_damaged).map(|status| status.meta).collect()
    }

    pub fn find(&self, id: FileId) -> Option<ReplicaStatus> {
        let transient = || Some(ReplicaStatus { meta: self.transient.lock().get(&id)?.0, is_damaged: false });
        self.inventory.lock().get(&id).copied().or_else(transient)
    }

    pub fn delete_transient(&self, owner: JobId) {
        let files = Vec::from_iter(self.transient.lock().extract_if(.., |_, (meta, _)| meta.owner == owner));
        files.into_iter().for_each(|(_, (_, path))| _ = fs::remove_file(path));
    }

    /// Reports the deletion only once the file is gone. The last one is fsynced, because it can end a drain, and a
    /// replica that came back after a loss of power would tie the folder to this cluster.
    pub fn delete(&self, id: FileId) -> io::Result<()> {
        let unlisted = self.inventory.lock().remove(&id);
        let removed = match unlisted.map(|status| fs::remove_file(self.path_of(status.meta))) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        };
        let is_empty = self.inventory.lock().is_empty();
        let synced = if is_empty { sync_folder(&self.folder) } else { Ok(()) };
        let inventory = self.inventory.lock();
        (self.on_change)(ReplicaEvent::Deleted(id));
        if let Some(stored_again) = inventory.get(&id) {
            (self.on_change)(ReplicaEvent::Stored(stored_again.meta));
        }
        removed.and(synced)
    }

    /// Creates a temporary replica, which is invisible until it is committed. `job` is `None` for repair.
    pub fn create_temp(
        self: &Arc<Self>,
        id: FileId,
        job: Option<JobId>,
    ) -> io::Result<(TempReplica, ChecksumWriter)> {
        let path = self.folder.join(format!("{:016x}.{TEMP_EXTENSION}", rand::random::<u64>()));
        let file = Arc::new(DirectFile::create(&path)?);
        let writer = ChecksumWriter::new(file.clone(), id, job, self.space.clone());
        Ok((TempReplica { replicas: self.clone(), path, file }, writer))
    }

    /// Opens a replica. The reader caches up to `cached` pages of checksums.
    pub fn read(self: &Arc<Self>, meta: ReplicaMeta, cached: usize) -> io::Result<OpenReplica> {
        let reader =
            self.locate(meta).open_caching(cached).inspect_err(|error| self.record_error(meta.id, error))?;
        Ok(OpenReplica { replicas: self.clone(), reader })
    }

    pub fn locate(&self, meta: ReplicaMeta) -> LocalReplica {
        let transient = self.transient.lock().get(&meta.id).map(|(_, path)| path.clone());
        LocalReplica { path: transient.unwrap_or_else(|| self.path_of(meta)), file: meta.id, size: meta.size }
    }

    /// Call it after every page of a damaged replica has been verified.
    pub fn record_intact(&self, id: FileId) {
        let mut inventory = self.inventory.lock();
        if let Some(replica) = inventory.get_mut(&id).filter(|replica| replica.is_damaged) {
            replica.is_damaged = false;
            tracing::info!(file = %id, "a replica that could not be read is intact after all");
            (self.on_change)(ReplicaEvent::Stored(replica.meta));
        }
    }

    fn record_error(&self, id: FileId, error: &io::Error) {
        if !is_damage(error) {
            return;
        }
        let mut inventory = self.inventory.lock();
        if let Some(replica) = inventory.get_mut(&id).filter(|replica| !replica.is_damaged) {
            replica.is_damaged = true;
            self.is_suspect.store(true, Ordering::Relaxed);
            tracing::warn!(file = %id, %error, "a replica is damaged");
            (self.on_change)(ReplicaEvent::Damaged(id));
        }
    }
}

/// File systems report corruption in many ways, such as EUCLEAN and EBADMSG. So every error is damage, except a shortage
/// that passes and a request for bytes that the file does not have.
fn is_damage(error: &io::Error) -> bool {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    const ENOBUFS: i32 = 105;
    let passes =
        matches!(error.kind(), ErrorKind::OutOfMemory | ErrorKind::Interrupted | ErrorKind::WouldBlock)
            || matches!(error.raw_os_error(), Some(ENFILE | EMFILE | ENOBUFS));
    let is_bad_request = error.kind() == ErrorKind::InvalidInput && error.raw_os_error().is_none();
    !passes && !is_bad_request
}

/// A replica that is being written. Its file is removed if this is dropped before it is committed.
pub(crate) struct TempReplica {
    replicas: Arc<ReplicaFolder>,
    path: PathBuf,
    pub file: Arc<DirectFile>,
}

impl TempReplica {
    /// Makes the finished file readable until its job is dropped or the process ends.
    pub fn keep_transient(mut self, meta: ReplicaMeta) {
        self.replicas.transient.lock().insert(meta.id, (meta, std::mem::take(&mut self.path)));
    }

    /// Makes the finished replica durable and adds it to the inventory. It replaces any earlier replica of the
    /// file.
    pub fn commit(self, meta: ReplicaMeta) -> io::Result<()> {
        self.file.file().sync_all()?;
        let path = self.replicas.path_of(meta);
        fs::rename(&self.path, &path)?;
        sync_folder(&self.replicas.folder)?;
        let mut inventory = self.replicas.inventory.lock();
        inventory.insert(meta.id, ReplicaStatus { meta, is_damaged: false });
        (self.replicas.on_change)(ReplicaEvent::Stored(meta));
        Ok(())
    }
}

impl Drop for TempReplica {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// A replica that is open for reading. A read that finds damage reports it.
pub(crate) struct OpenReplica {
    replicas: Arc<ReplicaFolder>,
    reader: ReplicaReader,
}

impl OpenReplica {
    pub fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        self.reader
            .read(bytes, buffer)
            .inspect_err(|error| self.replicas.record_error(self.reader.file, error))
    }
}
