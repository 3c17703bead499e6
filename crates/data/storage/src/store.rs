//! A worker's replica store. It serves replicas to peers and local tasks, fetches replicas for repair, and scrubs
//! them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_memory::{DiskReserve, StoreBudget};
use tidewater_rpc::{Connection, Dialer, IO_TIMEOUT, NO_WORKER};
use tidewater_sys::{ALIGN, CancellationToken, PageBuffer};
use tidewater_types::{ByteCount, FileId, JobId, StoredFile, TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::buffers::{TransferBuffers, run_blocking};
use crate::candidates::Candidates;
use crate::checksum::ChecksumWriter;
use crate::client::ReplicaClient;
use crate::folder::{ReplicaEvent, ReplicaFolder, ReplicaMeta, ReplicaStatus, TempReplica};
use crate::local::LocalReplica;
use crate::scrub_position::ScrubPosition;
use crate::transfer::{
    MAX_MESSAGE_BYTES, Section, StoreRequest, StoreResponse, TransferError, receive_into_replica, send_body,
};
use crate::writer::{Holders, ReplicatedWriter};

/// What a transfer holds between blocks: a page of checksums, and less than a page of data.
const TRANSFER_BYTES: usize = 2 * ALIGN;
/// The buffer for assembling a file from several replicas. It is held while waiting for peers, so it is not pooled.
const ASSEMBLY_BYTES: usize = 64 << 10;
/// A holder verifies this much for one request, so that even a slow disk answers before the request times out.
const VERIFIED_PIECE_BYTES: u64 = 4 << 20;

const SCRUB_BYTES_PER_S: f64 = (4 << 20) as f64;
/// Damage tends to come in clusters, so a disk that has shown any is scrubbed at this rate until a pass finds none.
const SUSPECT_SCRUB_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The pause before each scrub pass. If the previous pass took longer, the pause is that long instead.
const SCRUB_INTERVAL: Duration = Duration::from_secs(20);
/// The pause before the damaged replicas are read again. Repair usually replaces them sooner.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

pub struct ReplicaStoreConfig {
    pub folder: PathBuf,
    /// The memory budget of all transfers together.
    pub memory: ByteCount,
    pub disk_reserve: DiskReserve,
    pub dialer: Dialer,
    /// The data runtime.
    pub runtime: Handle,
    /// Called for each event in order, before any peer learns of it. It must not block or call the store.
    pub on_change: Box<dyn Fn(ReplicaEvent) + Send + Sync>,
}

pub struct ReplicaStore {
    replicas: Arc<ReplicaFolder>,
    replica_client: ReplicaClient,
    /// This pool is separate from `incoming`, so that receiving a replica never waits for sending one.
    outgoing: TransferBuffers,
    incoming: TransferBuffers,
    /// The buffers of `outgoing`, in whose queue all clients count as one reader.
    outgoing_to_clients: TransferBuffers,
    /// Limits the transfers being served. Requesters hold no permit, so workers cannot wait for each other in a
    /// cycle.
    permits: Semaphore,
    /// A client's read needs one of these first. There are fewer, so a crowd of clients never keeps a task waiting.
    client_permits: Semaphore,
    request_memory: Semaphore,
    relocated: Mutex<BTreeMap<FileId, Vec<WorkerId>>>,
}

impl ReplicaStore {
    /// Opens the store, and creates its folder if necessary. It blocks.
    pub fn new(config: ReplicaStoreConfig) -> io::Result<Arc<Self>> {
        let budget = StoreBudget::new(config.memory);
        let outgoing = TransferBuffers::with_memory(budget.buffers_each_way);
        let transfers = (budget.transfer_state / TRANSFER_BYTES).max(1);
        Ok(Arc::new(Self {
            replicas: ReplicaFolder::open(
                config.folder,
                config.disk_reserve,
                config.dialer.clone(),
                config.on_change,
            )?,
            replica_client: ReplicaClient::new(config.dialer, config.runtime),
            outgoing_to_clients: outgoing.for_group(),
            outgoing,
            incoming: TransferBuffers::with_memory(budget.buffers_each_way),
            permits: Semaphore::new(transfers),
            client_permits: Semaphore::new(transfers - transfers / 4),
            request_memory: Semaphore::new(MAX_MESSAGE_BYTES),
            relocated: Mutex::default(),
        }))
    }

    /// Returns every durable replica, in order of id. It does not access the disk.
    pub fn inventory(&self) -> Vec<ReplicaStatus> {
        self.replicas.inventory()
    }

    /// Where this worker's replica of a file is, if it has one. It does not touch the disk.
    pub fn local_replica(&self, id: FileId) -> Option<LocalReplica> {
        self.replicas.find(id).map(|status| self.replicas.locate(status.meta))
    }

    /// Like [`ReplicaClient::read_at`], but tries this worker's own replica first, and the holders that are marked dead
    /// last, because they may only be cut off from the leader. `holders` are those that the job's plan names. It blocks.
    pub fn read_at(
        &self,
        file: FileId,
        holders: &[WorkerId],
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Result<Range<usize>, TaskError> {
        if let Some(status) = self.replicas.find(file)
            && let Ok(replica) = self.replicas.read(status.meta, 1)
            && let Ok(position) = replica.read(bytes.clone(), buffer)
        {
            return Ok(position);
        }
        let relocated = self.relocated.lock().get(&file).cloned();
        let holders = relocated.as_deref().unwrap_or(holders);
        self.replica_client.read_at(file, holders, bytes.clone(), buffer).or_else(|error| {
            self.replica_client.read_from_marked_dead_holders(file, holders, bytes, buffer).ok_or(error)
        })
    }

    /// Removes a replica if it exists. Reads in progress continue. It blocks.
    pub fn delete(&self, id: FileId) -> io::Result<()> {
        self.replicas.delete(id)
    }

    /// Returns the size and free space of the store's file system. It blocks.
    pub fn disk_space(&self) -> io::Result<tidewater_sys::DiskSpace> {
        self.replicas.space.measure()
    }

    /// Returns the device number of the store's file system. It blocks.
    pub fn device(&self) -> io::Result<u64> {
        Ok(self.replicas.folder.metadata()?.dev())
    }

    /// Sets the current holders of files that have moved since their jobs were planned. It replaces the previous
    /// map.
    pub fn relocate(&self, holders: BTreeMap<FileId, Vec<WorkerId>>) {
        *self.relocated.lock() = holders;
    }

    /// Sets the open jobs that save no table. Their results may take a part of the disk's reserve.
    pub fn set_queries(&self, queries: BTreeSet<JobId>) {
        self.replicas.space.set_queries(queries);
    }

    /// Creates a file of a job's result, on each of `targets`, and on this worker unless it `skips_local_replica`. It blocks.
    ///
    /// The writer goes on without a target for which `is_dropped` becomes true, as long as it has another.
    pub fn create(
        &self,
        job: JobId,
        targets: &[WorkerId],
        skips_local_replica: bool,
        is_dropped: impl Fn(WorkerId) -> bool + Send + Sync + 'static,
        memory: usize,
        cancel: &CancellationToken,
    ) -> Result<ReplicatedWriter, TaskError> {
        let is_local = !skips_local_replica && !self.replica_client.dialer.worker_id().is_elastic();
        ReplicatedWriter::new(
            self.replicas.clone(),
            self.replica_client.clone(),
            job,
            Holders::Replicas { targets, is_local },
            Arc::new(is_dropped),
            memory,
            cancel,
        )
    }

    /// Creates a file that has no replica, is not fsynced, and lasts until [`Self::drop_job`]. It blocks.
    pub fn create_transient(
        &self,
        job: JobId,
        memory: usize,
        cancel: &CancellationToken,
    ) -> Result<ReplicatedWriter, TaskError> {
        /// Such a file is expected to be small.
        const MAX_MEMORY: usize = 1 << 20;
        let client = self.replica_client.clone();
        ReplicatedWriter::new(
            self.replicas.clone(),
            client,
            job,
            Holders::Transient,
            Arc::new(|_| false),
            memory.min(MAX_MEMORY),
            cancel,
        )
    }

    /// Removes a job's transient files. It blocks.
    pub fn drop_job(&self, job: JobId) {
        self.replicas.delete_transient(job);
    }

    /// Copies a file from its holders and fsyncs it, unless this worker already has a replica whose every page it can read.
    pub async fn fetch(&self, file: &StoredFile) -> Result<(), TaskError> {
        if let Some(status) = self.replicas.find(file.id).filter(|status| !status.is_damaged)
            && self
                .read_through(status.meta, 0..status.meta.size.0, || f64::INFINITY)
                .await
                .is_ok_and(|is_whole| is_whole)
        {
            return Ok(());
        }
        // A copy that cannot fit would take the last of the disk from jobs until it failed.
        let (space, size) = (self.replicas.space.clone(), file.size.0);
        run_blocking(move || space.check(None, size)).await.map_err(|error| not_stored(file.id, &error))?;
        let me = self.replica_client.dialer.worker_id();
        let others: Vec<_> = file.holders.iter().copied().filter(|&holder| holder != me).collect();
        let mut candidates = Candidates::new(file.id, &others);
        let is_replacement = self.replicas.find(file.id).is_some();
        match self.copy_from_one_holder(file, &mut candidates).await {
            Err(TaskError::FileUnreadable { .. }) if candidates.may_have_met_bad_page() => {
                candidates.restore();
                // This worker serves its own damaged replica as it does to any reader.
                candidates.holders.extend(self.replicas.find(file.id).map(|_| me));
                self.assemble(file, &mut candidates).await
            }
            outcome => outcome,
        }?;
        // A disk that could not read the last copy may not read this one. The leader then hears that the replica is missing.
        if is_replacement {
            self.verify(file.id, file.size).await.map_err(|error| not_stored(file.id, &error))?;
        }
        Ok(())
    }

    /// Reads every page of this worker's replica, and fails unless all are intact. A bad page is also reported.
    pub async fn verify(&self, id: FileId, size: ByteCount) -> io::Result<()> {
        for offset in (0..size.0.max(1)).step_by(VERIFIED_PIECE_BYTES as usize) {
            if timeout(IO_TIMEOUT, self.verify_piece(id, offset)).await??.size != size {
                return Err(io::Error::other("its replica has another size"));
            }
        }
        Ok(())
    }

    /// Replaces this worker's corrupt replica if each page is intact here or on some live worker, listed or not.
    pub async fn rebuild(&self, file: &StoredFile) -> Result<(), TaskError> {
        let mut found = vec![self.replica_client.dialer.worker_id()];
        while let Some(worker) = self.replica_client.search(file.id, &found).await {
            found.push(worker);
        }
        if found.len() == 1 {
            return Err(TaskError::FileUnreadable { file: file.id, detail: "no other worker has it".into() });
        }
        self.assemble(file, &mut Candidates::new(file.id, &found)).await
    }

    /// Makes a replica of pages that are each intact on some holder.
    async fn assemble(&self, file: &StoredFile, candidates: &mut Candidates) -> Result<(), TaskError> {
        let id = file.id;
        let not_stored = |error| not_stored(id, &error);
        let replicas = self.replicas.clone();
        let (temp, mut writer) =
            run_blocking(move || replicas.create_temp(id, None)).await.map_err(not_stored)?;
        let mut buffer = PageBuffer::new(ASSEMBLY_BYTES);
        let mut offset = 0;
        let meta = loop {
            let count = (file.size.0 - offset).min(ASSEMBLY_BYTES as u64) as usize;
            let meta = self.replica_client.read(candidates, offset, &mut buffer[..count]).await?;
            candidates.restore();
            ChecksumWriter::pad(&mut buffer, count);
            let appending = run_blocking(move || writer.append(&buffer, count).map(|()| (writer, buffer)));
            (writer, buffer) = appending.await.map_err(not_stored)?;
            offset += count as u64;
            if offset == file.size.0 {
                break ReplicaMeta { id, size: file.size, ..meta };
            }
        };
        run_blocking(move || writer.finish().and_then(|_| temp.commit(meta))).await.map_err(not_stored)
    }

    async fn copy_from_one_holder(
        &self,
        file: &StoredFile,
        candidates: &mut Candidates,
    ) -> Result<(), TaskError> {
        loop {
            let (mut connection, meta) =
                self.replica_client.first_to_answer(candidates, 0..file.size.0).await?;
            let replicas = self.replicas.clone();
            let meta = ReplicaMeta { id: file.id, size: file.size, ..meta };
            let receiving = async {
                let (temp, writer) = run_blocking(move || replicas.create_temp(meta.id, None)).await?;
                commit_or_discard(
                    temp,
                    receive_into_replica(&mut connection, &self.incoming, writer, meta.size.0).await,
                    meta,
                )
                .await
            };
            match receiving.await {
                Ok(()) => {
                    self.replica_client.dialer.release(connection);
                    return Ok(());
                }
                Err(TransferError::Disk(error)) => return Err(not_stored(file.id, &error)),
                Err(error) => candidates.body_failed(connection.peer(), &error),
            }
        }
    }

    /// Answers a connection for [`tidewater_rpc::Service::Store`] until it ends.
    pub async fn serve(&self, mut connection: Connection) {
        while let Ok(Some(request)) = connection.next_request(MAX_MESSAGE_BYTES, &self.request_memory).await {
            // The futures are boxed, so that an idle connection does not hold the memory of a transfer.
            let served = match request {
                StoreRequest::Read { file, bytes } => {
                    Box::pin(self.serve_read(&mut connection, file, bytes)).await
                }
                // Nothing would ever delete a replica that was stored here.
                StoreRequest::Upload(_) if self.replica_client.dialer.worker_id().is_elastic() => return,
                StoreRequest::Upload(meta) => Box::pin(self.serve_upload(&mut connection, meta)).await,
                StoreRequest::Verify { .. } => return,
            };
            if let Err(error) = served {
                return tracing::debug!(peer = %connection.peer(), %error, "a transfer failed");
            }
        }
    }

    async fn permit(&self) -> Result<SemaphorePermit<'_>, TransferError> {
        let permit = timeout(IO_TIMEOUT, self.permits.acquire()).await.ok().and_then(Result::ok);
        permit.ok_or_else(|| TransferError::Peer("it has too many transfers in progress".into()))
    }

    async fn serve_read(
        &self,
        connection: &mut Connection,
        id: FileId,
        bytes: Range<u64>,
    ) -> Result<(), TransferError> {
        let is_client = connection.peer() == NO_WORKER;
        let permits = async {
            (self.client_permits.acquire_many(is_client.into()).await, self.permits.acquire().await)
        };
        // The reader decides how long it queues. It closes the connection if another holder answers first.
        let _permits = tokio::select! {
            biased;
            permits = permits => permits,
            () = connection.closed() => return Err(TransferError::Peer("it gave up waiting".into())),
        };
        let replicas = self.replicas.clone();
        let status = self.replicas.find(id);
        let opened = match status {
            Some(ReplicaStatus { meta, .. }) => {
                run_blocking(move || Ok((replicas.read(meta, 1)?, meta))).await
            }
            None => Err(io::Error::other("it holds no replica")),
        };
        let (replica, meta) = report_disk_error(connection, opened.map_err(TransferError::Disk)).await?;
        let source = Arc::new(move |bytes, buffer: &mut [u8]| replica.read(bytes, buffer));
        let buffers = if is_client { &self.outgoing_to_clients } else { &self.outgoing };
        send_body(connection, buffers, source, bytes, Some(meta)).await
    }

    async fn verify_piece(&self, id: FileId, offset: u64) -> io::Result<ReplicaMeta> {
        let not_held = || io::Error::other("it holds no intact replica");
        let meta = self.replicas.find(id).filter(|status| !status.is_damaged).ok_or_else(not_held)?.meta;
        let bytes = offset..offset.saturating_add(VERIFIED_PIECE_BYTES).min(meta.size.0);
        self.read_through(meta, bytes, || f64::INFINITY).await?.then_some(meta).ok_or_else(not_held)
    }

    async fn serve_upload(
        &self,
        connection: &mut Connection,
        meta: ReplicaMeta,
    ) -> Result<(), TransferError> {
        let replicas = self.replicas.clone();
        let created = run_blocking(move || {
            let job = Some(meta.owner);
            replicas.space.check(job, meta.size.0).and_then(|()| replicas.create_temp(meta.id, job))
        });
        let (temp, writer) =
            report_disk_error(connection, created.await.map_err(TransferError::Disk)).await?;
        let received = self.receive_sections(connection, meta.owner, writer).await;
        report_disk_error(connection, commit_or_discard(temp, received, meta).await).await?;
        Ok(connection.send_message(&StoreResponse::Ok(())).await?)
    }

    /// An upload can last as long as the task that writes it, so it holds a permit only while a section is
    /// arriving.
    async fn receive_sections(
        &self,
        connection: &mut Connection,
        owner: JobId,
        mut writer: ChecksumWriter,
    ) -> Result<ChecksumWriter, TransferError> {
        connection.send_message(&StoreResponse::Ok(())).await?;
        loop {
            let Section { bytes, is_last } = connection.receive_message(MAX_MESSAGE_BYTES).await?;
            if !is_last && !bytes.is_multiple_of(ALIGN as u64) {
                return Err(TransferError::Peer("a section ends inside a page".into()));
            }
            let _permit = self.permit().await?;
            let space = self.replicas.space.clone();
            run_blocking(move || space.check(Some(owner), bytes)).await?;
            writer = receive_into_replica(connection, &self.incoming, writer, bytes).await?;
            if is_last {
                return Ok(writer);
            }
        }
    }

    /// Verifies every replica periodically, so that damage is found while other replicas are still intact. It runs
    /// until it is dropped, and goes on from where the last process stopped if it is given a file for its position.
    pub async fn scrub(&self, position_file: Option<PathBuf>) {
        let recheck = async {
            loop {
                sleep(RECHECK_INTERVAL).await;
                self.recheck_damaged().await;
            }
        };
        let position = ScrubPosition::load(position_file).await;
        futures::join!(self.scrub_intact(position), recheck);
    }

    async fn scrub_intact(&self, mut position: ScrubPosition) {
        let mut last_pass = Duration::ZERO;
        loop {
            let next_pass = Instant::now() + SCRUB_INTERVAL.max(last_pass);
            while Instant::now() < next_pass && !self.replicas.is_suspect.load(Ordering::Relaxed) {
                sleep(Duration::from_secs(1)).await;
            }
            let started = Instant::now();
            self.scrub_from(&mut position).await;
            last_pass = started.elapsed();
        }
    }

    /// Makes one rate-limited pass over the replicas that are not known to be damaged.
    pub async fn scrub_once(&self) {
        self.scrub_from(&mut ScrubPosition::load(None).await).await;
    }

    async fn scrub_from(&self, position: &mut ScrubPosition) {
        let was_suspect = self.replicas.is_suspect.swap(false, Ordering::Relaxed);
        let mut inventory = self.inventory();
        let read_lately = inventory.partition_point(|status| status.meta.id <= position.last);
        inventory.rotate_left(read_lately);
        for status in inventory.into_iter().filter(|status| !status.is_damaged) {
            // The reader reports any damage that it finds, so the result is not needed.
            let _ = self.read_slowly(status.meta, was_suspect).await;
            position.advance_to(status.meta.id).await;
        }
    }

    /// Reads the damaged replicas again. An error may have passed, and there may be no other holder to fetch from.
    pub async fn recheck_damaged(&self) {
        for meta in self.replicas.damaged() {
            if self.read_slowly(meta, false).await.is_ok_and(|is_whole| is_whole) {
                self.replicas.record_intact(meta.id);
            }
        }
    }

    async fn read_slowly(&self, meta: ReplicaMeta, was_suspect: bool) -> io::Result<bool> {
        let is_suspect = || was_suspect || self.replicas.is_suspect.load(Ordering::Relaxed);
        self.read_through(meta, 0..meta.size.0, || {
            if is_suspect() { SUSPECT_SCRUB_BYTES_PER_S } else { SCRUB_BYTES_PER_S }
        })
        .await
    }

    /// Returns whether it read all of these bytes. It stops if the replica is deleted.
    async fn read_through(
        &self,
        meta: ReplicaMeta,
        bytes: Range<u64>,
        bytes_per_s: impl Fn() -> f64,
    ) -> io::Result<bool> {
        let replicas = self.replicas.clone();
        let mut replica = run_blocking(move || replicas.read(meta, 1)).await?;
        let mut offset = bytes.start;
        while offset < bytes.end && self.replicas.find(meta.id).is_some() {
            let mut buffer = self.outgoing.acquire().await?;
            let count = (bytes.end - offset).min(buffer.len() as u64);
            replica =
                run_blocking(move || replica.read(offset..offset + count, &mut buffer).map(|_| replica))
                    .await?;
            offset += count;
            sleep(Duration::from_secs_f64(count as f64 / bytes_per_s())).await;
        }
        Ok(offset == bytes.end)
    }
}

fn not_stored(file: FileId, error: &io::Error) -> TaskError {
    TaskError::Local(format!("could not store a replica of file {file}: {error}"))
}

/// Commits a replica that arrived completely, and removes any other. Both run on the blocking pool.
async fn commit_or_discard(
    temp: TempReplica,
    received: Result<ChecksumWriter, TransferError>,
    meta: ReplicaMeta,
) -> Result<(), TransferError> {
    let ending = move || match received {
        Ok(mut writer) => temp.commit(ReplicaMeta { size: ByteCount(writer.finish()?), ..meta }).map(Ok),
        Err(error) => Ok(Err(error)),
    };
    run_blocking(ending).await?
}

/// Sends a disk error to the requester before returning it.
async fn report_disk_error<T>(
    connection: &mut Connection,
    outcome: Result<T, TransferError>,
) -> Result<T, TransferError> {
    if let Err(TransferError::Disk(error)) = &outcome {
        connection.send_message(&StoreResponse::<()>::Err(error.to_string())).await?;
    }
    outcome
}
