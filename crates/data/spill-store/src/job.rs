//! The objects of one job, and the count of this worker's requests for them.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytes::Bytes;
use tidewater_types::{AttemptId, ClusterId, JobId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blob::{BlobWriter, WritePolicy};
use crate::health::Access;
use crate::location::{RequestError, StoreLocation};
use crate::store::SpillStore;

const MAX_MANIFEST_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct JobFolder {
    pub(crate) store: Arc<SpillStore>,
    pub(crate) location: StoreLocation,
    pub(crate) submission: u64,
    pub(crate) cluster: ClusterId,
    job: JobId,
    /// The latest term in which this worker has worked for the job.
    term: AtomicU32,
    writes: RequestCount,
    pub(crate) reads: RequestCount,
}

#[derive(Debug, Default)]
pub(crate) struct RequestCount {
    pub requests: AtomicU64,
    pub bytes: AtomicU64,
}

impl RequestCount {
    fn add(&self, bytes: usize) {
        self.requests.fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }
}

/// Two jobs of one id, such as a failed request and its retry, differ in their submission.
pub(crate) fn folder_name(job: JobId, submission: u64) -> String {
    format!("{job}-{submission}")
}

impl JobFolder {
    pub(crate) fn new(store: Arc<SpillStore>, cluster: ClusterId, job: JobId, submission: u64) -> Self {
        Self {
            location: store.root.join(&cluster.to_string()).join(&folder_name(job, submission)),
            store,
            submission,
            cluster,
            job,
            term: AtomicU32::new(0),
            writes: RequestCount::default(),
            reads: RequestCount::default(),
        }
    }

    pub(crate) fn record_term(&self, term: u32) {
        self.term.fetch_max(term, Relaxed);
    }

    pub(crate) fn term(&self) -> u32 {
        self.term.load(Relaxed)
    }

    /// Returns a writer for up to `bytes` that would go to `path`, if that disk is short of room. It waits out an outage, but
    /// stops waiting for anything once the blob `is_unwanted`.
    pub fn overflow(
        self: &Arc<Self>,
        path: &Path,
        bytes: u64,
        is_unwanted: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Option<BlobWriter> {
        let writer = || BlobWriter::new(self.clone(), WritePolicy::WaitForStore, Box::new(is_unwanted));
        self.store.should_take(path, bytes).then(writer)
    }

    /// Returns a writer for bytes that have another place too. It fails as soon as the store does.
    pub fn copy(self: &Arc<Self>) -> BlobWriter {
        BlobWriter::new(self.clone(), WritePolicy::FailFast, Box::new(|| false))
    }

    pub fn write_manifest(&self, run: AttemptId, mut manifest: Vec<u8>) -> io::Result<()> {
        manifest.extend(self.checksum(run, &manifest));
        if manifest.len() > MAX_MANIFEST_BYTES {
            return Err(io::Error::other("the run's manifest is too large"));
        }
        self.put(&format!("run-{run}"), manifest.into())
    }

    /// Returns a run's manifest, if it is intact and was written for this very run.
    pub fn read_manifest(&self, run: AttemptId) -> io::Result<Vec<u8>> {
        let mut stored = vec![0; MAX_MANIFEST_BYTES];
        let length = self.read(&format!("run-{run}"), 0, &mut stored)?;
        match stored[..length].split_last_chunk() {
            Some((manifest, checksum)) if *checksum == self.checksum(run, manifest) => Ok(manifest.into()),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "its manifest fails its checksum")),
        }
    }

    fn checksum(&self, run: AttemptId, manifest: &[u8]) -> [u8; 8] {
        let name = format!("{}/{}/{run}", self.cluster, folder_name(self.job, self.submission));
        xxh3_64_with_seed(manifest, xxh3_64_with_seed(name.as_bytes(), 0)).to_le_bytes()
    }

    pub(crate) fn put(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.store.request(Access::Write, content.len(), |patience| {
            self.writes.add(content.len());
            // It is then the bucket or the mount that is absent.
            self.location
                .join(name)
                .put(content, patience)
                .map_err(|error| RequestError::Refused(error.to_string()))
        })
    }

    pub(crate) fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let count =
            self.store.read(xxh3_64_with_seed(name.as_bytes(), offset), buffer.len(), |patience| {
                self.location.join(name).read(offset, buffer, patience)
            })?;
        self.reads.add(count);
        Ok(count)
    }
}

impl Drop for JobFolder {
    fn drop(&mut self) {
        let [writes, written_bytes, reads, read_bytes] =
            [&self.writes.requests, &self.writes.bytes, &self.reads.requests, &self.reads.bytes]
                .map(|count| count.load(Relaxed));
        if writes + reads > 0 {
            tracing::info!(job = %self.job, writes, written_bytes, reads, read_bytes, "used the spill store");
        }
    }
}
