//! Stores files on the workers under a lease, and publishes them together as a table.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_control::protocol::{ClientReply, ClientRequest, UploadRequest};
use tidewater_storage::ReplicaMeta;
use tidewater_types::{
    ByteCount, Cause, FileId, JobId, SaveMode, StoredFile, TableManifest, TaskError, WorkerId,
};
use tokio::time::sleep;

use crate::lease::Lease;
use crate::target::mode_to_send;
use crate::{Client, Error, Result, unexpected_reply};

/// The most replicas that the cluster lets a file have.
pub(crate) const MAX_REPLICAS: u8 = 4;
/// The attempts together last longer than it takes to declare a worker dead, after which it is not offered
/// again.
const MAX_ATTEMPTS: u32 = 12;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this many failures of a worker, files go without it if they have [`MIN_REPLICAS`]. Repair adds the rest.
const MAX_FAILURES_OF_HOLDER: u32 = 3;
const MIN_REPLICAS: usize = 2;

pub(crate) struct OpenUpload {
    client: Client,
    request: UploadRequest,
    next_copyset: AtomicU64,
    /// How often each worker has failed to take a file of this upload.
    failures: Mutex<BTreeMap<WorkerId, u32>>,
}

impl OpenUpload {
    /// Asks the leader for room for `replicas` replicas of about `size` bytes. It waits while too many uploads are open, each
    /// of which ends with its client's lease at the latest.
    pub async fn begin(client: &Client, size: ByteCount, replicas: u8) -> Result<Self> {
        let id = JobId(rand::random());
        let request = loop {
            let as_of = client.cluster().await?.as_of;
            let request = UploadRequest::new(id, as_of, replicas, size);
            match client.leader.call(&ClientRequest::Upload(request.clone())).await {
                Err(Error::Failed(refusal)) if refusal.cause == Cause::QueueFull => {
                    sleep(RETRY_DELAY.mul_f64(0.5 + rand::random::<f64>())).await
                }
                reply => break reply.map(|_| request)?,
            }
        };
        Ok(Self {
            client: client.clone(),
            request,
            next_copyset: AtomicU64::new(0),
            failures: Mutex::default(),
        })
    }

    pub fn id(&self) -> JobId {
        self.request.id
    }

    /// Keeps the upload open while `store_all` stores its files, and then publishes them.
    pub async fn publish(
        &self,
        name: Option<String>,
        scope: tidewater_types::NameScope,
        mode: SaveMode,
        store_all: impl Future<Output = Result<TableManifest>>,
    ) -> Result<TableManifest> {
        let id = self.id();
        let lease = Lease::start(
            &self.client,
            ClientRequest::Upload(self.request.clone()),
            ClientRequest::Abandon(id),
        );
        match lease.guard(store_all).await {
            Ok(manifest) => {
                let mode = mode_to_send(name.as_deref(), mode);
                let publish = ClientRequest::Publish { id, name, manifest: manifest.clone(), mode, scope };
                self.client.change(publish, unexpected_reply).await?;
                Ok(manifest)
            }
            Err(error) => {
                lease.release().await;
                Err(error)
            }
        }
    }

    /// Uploads one file. Each attempt has its own copyset and file id. The replicas of a failed attempt are in no
    /// manifest, so the workers delete them.
    pub async fn store(
        &self,
        size: ByteCount,
        rows: u64,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()> + Clone + Send + Sync + 'static,
    ) -> Result<StoredFile> {
        let mut attempts = 1;
        loop {
            let id = FileId(rand::random());
            let holders = self.without_failing(self.copyset(size).await?);
            let replica = ReplicaMeta { id, owner: self.id(), size };
            match self.client.replicas.upload(replica, read_at.clone(), &holders).await {
                Ok(()) => return Ok(StoredFile { id, size, rows, holders }),
                Err(TaskError::Peer { peer, .. } | TaskError::Unresponsive { peer, .. })
                    if attempts < MAX_ATTEMPTS =>
                {
                    *self.failures.lock().entry(peer).or_default() += 1;
                    attempts += 1;
                }
                Err(error) => return Err(error.into()),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn without_failing(&self, mut holders: Vec<WorkerId>) -> Vec<WorkerId> {
        let failures = self.failures.lock();
        let count = |holder: &WorkerId| failures.get(holder).copied().unwrap_or(0);
        holders.sort_by_key(count);
        let usable = holders.partition_point(|holder| count(holder) < MAX_FAILURES_OF_HOLDER);
        holders.truncate(usable.max(MIN_REPLICAS));
        holders
    }

    async fn copyset(&self, file_size: ByteCount) -> Result<Vec<WorkerId>> {
        let first_file = self.next_copyset.fetch_add(1, Ordering::Relaxed);
        let failed = self.failures.lock().keys().copied().collect();
        let request =
            ClientRequest::Upload(UploadRequest { first_file, files: 1, file_size, failed, ..self.request });
        match self.client.leader.call(&request).await? {
            ClientReply::Copysets(mut copysets) => copysets.pop().ok_or_else(unexpected_reply),
            _ => Err(unexpected_reply()),
        }
    }
}
